//! Messages, each behind a big-endian `u32` length.

use std::io;
use std::marker::PhantomData;

use bytes::BytesMut;
use tokio_util::codec::{Decoder, Encoder, Framed, LengthDelimitedCodec};
use voldrain_schema::StreamMessage;

use crate::{Preamble, Stream, exchange_preamble};

/// A node's snapshot takes about 200 bytes a replica, so this allows more than 100,000 replicas a node.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 64 << 20;

/// A `futures::Stream` of `io::Result<Incoming>` and a `futures::Sink` of `Outgoing`.
pub type MessageStream<Incoming, Outgoing> = Framed<Stream, MessageCodec<Incoming, Outgoing>>;

/// Exchanges the preambles of a control stream, and frames it for the negotiated version.
pub async fn open_control_stream<Incoming, Outgoing>(
    mut stream: Stream,
) -> io::Result<MessageStream<Incoming, Outgoing>> {
    let version = exchange_preamble(&mut stream, Preamble::CONTROL).await?;
    Ok(Framed::new(stream, MessageCodec::new(version)))
}

/// Skips incoming messages of unknown kinds. Fails on a message above the size limit in either
/// direction, before buffering an incoming one.
#[derive(Debug)]
pub struct MessageCodec<Incoming, Outgoing> {
    frame_codec: LengthDelimitedCodec,
    version: u16,
    message_types: PhantomData<fn(Outgoing) -> Incoming>,
}

impl<Incoming, Outgoing> MessageCodec<Incoming, Outgoing> {
    /// `version` is the negotiated protocol version.
    pub fn new(version: u16) -> Self {
        let frame_codec =
            LengthDelimitedCodec::builder().max_frame_length(MAX_CONTROL_MESSAGE_BYTES).new_codec();
        Self { frame_codec, version, message_types: PhantomData }
    }
}

impl<Incoming: StreamMessage, Outgoing> Decoder for MessageCodec<Incoming, Outgoing> {
    type Item = Incoming;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Incoming>> {
        while let Some(frame) = self.frame_codec.decode(buffer)? {
            let message = Incoming::decode(&frame).map_err(|error| {
                io::Error::new(io::ErrorKind::InvalidData, format!("malformed message: {error}"))
            })?;
            if message.is_some() {
                return Ok(message);
            }
            tracing::debug!(size_bytes = frame.len(), "skipped a message of an unknown kind");
        }
        Ok(None)
    }
}

impl<Incoming, Outgoing: StreamMessage> Encoder<Outgoing> for MessageCodec<Incoming, Outgoing> {
    type Error = io::Error;

    fn encode(&mut self, message: Outgoing, buffer: &mut BytesMut) -> io::Result<()> {
        let (min_version, version) = (message.get_min_version(), self.version);
        if min_version > version {
            let reason = format!(
                "a message needs protocol version {min_version}, and the peer supports {version}: upgrade it"
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, reason));
        }
        self.frame_codec.encode(bytes::Bytes::from(message.encode()), buffer)
    }
}
