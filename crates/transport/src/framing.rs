//! Messages as postcard, each behind a big-endian `u32` length.

use std::io;
use std::marker::PhantomData;

use bytes::BytesMut;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::codec::{Decoder, Encoder, Framed, LengthDelimitedCodec};

use crate::Stream;

/// A node's snapshot takes about 200 bytes a replica, so this allows more than 100,000 replicas a node.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 64 << 20;

/// A `futures::Stream` of `io::Result<Incoming>` and a `futures::Sink` of `Outgoing`.
pub type MessageStream<Incoming, Outgoing> = Framed<Stream, MessageCodec<Incoming, Outgoing>>;

/// Frames a control stream whose preambles have been exchanged.
pub fn frame_messages<Incoming, Outgoing>(stream: Stream) -> MessageStream<Incoming, Outgoing> {
    Framed::new(stream, MessageCodec::new(MAX_CONTROL_MESSAGE_BYTES))
}

/// Fails on a message above the size limit in either direction, before buffering an incoming one.
#[derive(Debug)]
pub struct MessageCodec<Incoming, Outgoing> {
    frame_codec: LengthDelimitedCodec,
    message_types: PhantomData<fn(Outgoing) -> Incoming>,
}

impl<Incoming, Outgoing> MessageCodec<Incoming, Outgoing> {
    pub fn new(max_message_bytes: usize) -> Self {
        let frame_codec = LengthDelimitedCodec::builder().max_frame_length(max_message_bytes).new_codec();
        Self { frame_codec, message_types: PhantomData }
    }
}

impl<Incoming: DeserializeOwned, Outgoing> Decoder for MessageCodec<Incoming, Outgoing> {
    type Item = Incoming;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Incoming>> {
        let frame = self.frame_codec.decode(buffer)?;
        frame.map(|frame| postcard::from_bytes(&frame)).transpose().map_err(convert_error)
    }
}

impl<Incoming, Outgoing: Serialize> Encoder<Outgoing> for MessageCodec<Incoming, Outgoing> {
    type Error = io::Error;

    fn encode(&mut self, message: Outgoing, buffer: &mut BytesMut) -> io::Result<()> {
        let frame = postcard::to_stdvec(&message).map_err(convert_error)?;
        self.frame_codec.encode(bytes::Bytes::from(frame), buffer)
    }
}

fn convert_error(error: postcard::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("malformed message: {error}"))
}
