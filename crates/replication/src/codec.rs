//! The wire format of replication links.
//!
//! A frame is two little-endian `u32` lengths, a postcard-encoded message, and a payload. The payload
//! is the data of an appended write, which is kept apart so that neither side copies it.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use voldrain_storage::{Entry, Operation};
use voldrain_types::BLOCK_SIZE;

use crate::message::{Reply, Request, SessionRequest};

/// The version of the messages and their encoding, negotiated when a link opens.
pub const PROTOCOL_VERSION: u16 = 2;

/// Above the largest message, which is a tail of one window.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

const PREFIX_BYTES: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum CodecError {
    #[error("replication frame of {0} bytes exceeds the limit of {MAX_FRAME_BYTES}")]
    Oversized(usize),
    #[error("malformed replication message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("replication frame has an invalid payload of {0} bytes")]
    InvalidPayload(usize),
}

/// A message that can be framed.
pub trait WireMessage: Serialize + DeserializeOwned {
    /// Returns the field that travels as the payload, if the message has one.
    #[doc(hidden)]
    fn get_payload_mut(&mut self) -> Option<&mut Bytes> {
        None
    }

    /// Appends the frame to `output`, except for the returned payload, which must be sent next.
    fn encode(mut self, output: &mut BytesMut) -> Option<Bytes> {
        let payload = self.get_payload_mut().map(std::mem::take);
        let start = output.len();
        output.put_u32_le(0);
        output.put_u32_le(payload.as_ref().map_or(0, Bytes::len) as u32);
        postcard::to_io(&self, (&mut *output).writer()).expect("writing to memory cannot fail");
        let message_length = (output.len() - start - PREFIX_BYTES) as u32;
        output[start..start + 4].copy_from_slice(&message_length.to_le_bytes());
        payload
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

    /// Removes one frame from `input` if it is complete. The payload shares `input`'s allocation.
    fn decode(input: &mut BytesMut) -> Result<Option<Self>, CodecError> {
        let Some(frame_length) = Self::get_frame_length(input)?.filter(|length| *length <= input.len())
        else {
            return Ok(None);
        };
        let message_end = PREFIX_BYTES + (&input[..]).get_u32_le() as usize;
        let mut message: Self = postcard::from_bytes(&input[PREFIX_BYTES..message_end])?;
        input.advance(message_end);
        let payload_length = frame_length - message_end;
        match message.get_payload_mut() {
            Some(payload) if payload_length > 0 && payload_length.is_multiple_of(BLOCK_SIZE) => {
                *payload = input.split_to(payload_length).freeze();
            }
            None if payload_length == 0 => {}
            _ => return Err(CodecError::InvalidPayload(payload_length)),
        }
        Ok(Some(message))
    }
}

impl WireMessage for Request {
    fn get_payload_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Session {
                body:
                    SessionRequest::Append {
                        entry: Entry { operation: Operation::Write { data, .. }, .. }, ..
                    },
                ..
            } => Some(data),
            _ => None,
        }
    }
}

impl WireMessage for Reply {}
