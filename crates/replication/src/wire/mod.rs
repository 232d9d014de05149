//! The wire format of replication links.
//!
//! A frame is the lengths of its header and its payload as little-endian `u32`, the header, and the
//! payload. The header's first byte is the kind of frame. The messages of the data path have kinds of their
//! own with a [`fixed`] layout, and the data of a write is the payload, so that neither side copies it.
//! Every other message is of `TAGGED_KIND`, in the Protocol Buffers encoding of [`schema`].
//!
//! A receiver skips a frame of an unknown kind, an unknown request or reply, and unknown fields.

mod fixed;
mod schema;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use voldrain_schema::DecodeError;

/// The newest and the oldest version of the messages that this release supports. A link uses the newest
/// version that both of its ends support. Release 0.4.0 supports version 2.
pub const PROTOCOL_VERSION: u16 = 3;
pub const MIN_PROTOCOL_VERSION: u16 = 2;

/// Above the largest message, which is a tail of one window.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

const PREFIX_BYTES: usize = 8;
const TAGGED_KIND: u8 = 0;

#[derive(Debug, thiserror::Error)]
pub enum CodecError {
    #[error("replication frame of {0} bytes exceeds the limit of {MAX_FRAME_BYTES}")]
    Oversized(usize),
    #[error("malformed replication message: {0}")]
    Malformed(#[from] DecodeError),
    #[error("replication frame has a truncated header of {0} bytes")]
    TruncatedHeader(usize),
    #[error("replication frame has an invalid payload of {0} bytes")]
    InvalidPayload(usize),
    #[error("a message needs protocol version {min_version}, and the peer supports {version}: upgrade it")]
    UnsupportedByPeer { min_version: u16, version: u16 },
}

/// A message that can be framed.
pub trait WireMessage: Sized {
    /// Appends the frame to `output`, and returns its payload.
    #[doc(hidden)]
    fn write_frame(self, output: &mut BytesMut) -> Option<Bytes>;

    /// Returns `None` for an unknown message. The data of a write is left empty.
    #[doc(hidden)]
    fn read_header(kind: u8, header: &[u8]) -> Result<Option<Self>, CodecError>;

    /// Like `read_header` for a frame of `TAGGED_KIND`. The message's block data shares the allocation of `header`.
    #[doc(hidden)]
    fn read_tagged_header(header: Bytes) -> Result<Option<Self>, DecodeError>;

    /// Completes the message with the payload of its frame.
    #[doc(hidden)]
    fn attach_payload(&mut self, payload: Bytes) -> Result<(), CodecError>;

    /// Returns the oldest protocol version with which a peer handles this message correctly.
    fn get_min_version(&self) -> u16 {
        MIN_PROTOCOL_VERSION
    }

    /// Appends the frame to `output`, except for the returned payload, which must be sent next. `version`
    /// is the one that the link has negotiated.
    #[inline]
    fn encode(self, version: u16, output: &mut BytesMut) -> Result<Option<Bytes>, CodecError> {
        match self.get_min_version() {
            min_version if min_version > version => {
                Err(CodecError::UnsupportedByPeer { min_version, version })
            }
            _ => Ok(self.write_frame(output)),
        }
    }

    /// Returns the length of the frame at the start of `input`, once its prefix has arrived.
    fn get_frame_length(mut input: &[u8]) -> Result<Option<usize>, CodecError> {
        if input.len() < PREFIX_BYTES {
            return Ok(None);
        }
        match PREFIX_BYTES + input.get_u32_le() as usize + input.get_u32_le() as usize {
            length if length > MAX_FRAME_BYTES => Err(CodecError::Oversized(length)),
            length => Ok(Some(length)),
        }
    }

    /// Removes the next known message from `input` if it is complete. The payload shares `input`'s allocation.
    fn decode(input: &mut BytesMut) -> Result<Option<Self>, CodecError> {
        while let Some(frame_length) = Self::get_frame_length(input)?.filter(|length| *length <= input.len())
        {
            let header_end = PREFIX_BYTES + (&input[..]).get_u32_le() as usize;
            let (&kind, header) =
                input[PREFIX_BYTES..header_end].split_first().ok_or(CodecError::TruncatedHeader(0))?;
            let message = if kind == TAGGED_KIND {
                let header = input.split_to(header_end).freeze().slice(PREFIX_BYTES + 1..);
                skip_unknown_body(Self::read_tagged_header(header))?
            } else {
                let message = Self::read_header(kind, header)?;
                input.advance(header_end);
                message
            };
            let Some(mut message) = message else {
                tracing::debug!(kind, frame_length, "skipped a replication message of an unknown kind");
                input.advance(frame_length - header_end);
                continue;
            };
            match frame_length - header_end {
                0 => message.attach_payload(Bytes::new())?,
                payload_length => message.attach_payload(input.split_to(payload_length).freeze())?,
            }
            return Ok(Some(message));
        }
        Ok(None)
    }
}

/// A new variant of a session's request or reply is a new kind of message too.
fn skip_unknown_body<T>(result: Result<Option<T>, DecodeError>) -> Result<Option<T>, DecodeError> {
    match result {
        Err(DecodeError::UnknownVariant("SessionRequest" | "SessionReply")) => Ok(None),
        result => result,
    }
}

fn write_tagged_frame(message: &impl prost::Message, output: &mut BytesMut) {
    let header_length = 1 + message.encoded_len();
    output.reserve(PREFIX_BYTES + header_length);
    output.put_u32_le(header_length as u32);
    output.put_u32_le(0);
    output.put_u8(TAGGED_KIND);
    message.encode(output).expect("the buffer grows");
}
