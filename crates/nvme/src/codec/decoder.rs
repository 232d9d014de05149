//! The incremental PDU parser.
//!
//! Lengths are checked as soon as the 8-byte common header has arrived, so an incomplete PDU never
//! holds more than the configured data limit and one header. The decoder never allocates.

use bytes::{Buf, Bytes, BytesMut};

use super::layout::Field;
use super::pdu::header::{self, COMMON_BYTES, DIGEST_BYTES, compute_digest};
use super::{Command, Completion, ConnectionParameters, DataRange, Digests, Pdu, ProtocolError};

/// The end of the connection that sent the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    Host,
    Controller,
}

/// The header bytes that a termination PDU may quote.
const MAX_TERMINATION_DATA_BYTES: usize = 128;

/// Parses one direction of one connection. It takes the digests from the initialization PDU, which
/// must come first. After an error the connection must be closed.
#[derive(Clone, Debug)]
pub struct Decoder {
    sender: Sender,
    max_data_bytes: usize,
    /// `None` until the initialization PDU has been decoded.
    digests: Option<Digests>,
    missing_bytes: usize,
}

/// The validated positions of the parts of one PDU.
struct Frame {
    header_bytes: usize,
    data_offset: usize,
    data_bytes: usize,
    total_bytes: usize,
    digests: Digests,
}

fn invalid_field(offset: u32) -> ProtocolError {
    ProtocolError::InvalidHeaderField { offset }
}

impl Decoder {
    /// Creates a decoder that refuses PDUs with more than `max_data_bytes` of data.
    pub fn new(sender: Sender, max_data_bytes: usize) -> Self {
        Self { sender, max_data_bytes, digests: None, missing_bytes: 0 }
    }

    pub fn set_max_data_bytes(&mut self, max_data_bytes: usize) {
        self.max_data_bytes = max_data_bytes;
    }

    /// Returns the bytes that the incomplete PDU lacked in the last call of `decode`. Reserving
    /// them in the buffer before the next read avoids moving a large PDU more than once.
    pub fn get_missing_bytes(&self) -> usize {
        self.missing_bytes
    }

    /// Removes the first PDU from `buffer`, or returns `None` if it is incomplete. The PDU's data
    /// shares the allocation of `buffer`.
    #[inline]
    pub fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Pdu>, ProtocolError> {
        self.missing_bytes = 0;
        let Some(common) = buffer.first_chunk() else { return Ok(None) };
        let frame = self.parse_frame(common)?;
        if buffer.len() < frame.total_bytes {
            self.missing_bytes = frame.total_bytes - buffer.len();
            return Ok(None);
        }
        let (header, after_header) = buffer.split_at(frame.header_bytes);
        if frame.digests.header && after_header[..DIGEST_BYTES] != compute_digest(header) {
            return Err(ProtocolError::HeaderDigest);
        }
        let (data, data_digest) = buffer[frame.data_offset..frame.total_bytes].split_at(frame.data_bytes);
        if frame.digests.data && data_digest != compute_digest(data) {
            return Err(ProtocolError::DataDigest);
        }
        let mut pdu = parse_header(header, frame.data_bytes)?;
        match &mut pdu {
            Pdu::Command { data, .. } | Pdu::HostData { data, .. } | Pdu::ControllerData { data, .. }
                if frame.data_bytes > 0 =>
            {
                buffer.advance(frame.data_offset);
                *data = buffer.split_to(frame.data_bytes).freeze();
                buffer.advance(frame.total_bytes - frame.data_offset - frame.data_bytes);
            }
            Pdu::InitializeRequest(parameters) | Pdu::InitializeResponse(parameters) => {
                self.digests = Some(parameters.digests);
                buffer.advance(frame.total_bytes);
            }
            _ => buffer.advance(frame.total_bytes),
        }
        Ok(Some(pdu))
    }

    #[inline]
    fn parse_frame(&self, common: &[u8; COMMON_BYTES]) -> Result<Frame, ProtocolError> {
        let [pdu_type, flags, stated_header_bytes, stated_data_offset, ..] = *common;
        let total_bytes = u32::read_field(&common[4..]) as usize;
        if (pdu_type % 2 == 0) != (self.sender == Sender::Host) {
            return Err(invalid_field(0));
        }
        let (header_bytes, max_data_bytes) = match pdu_type {
            header::INITIALIZE_REQUEST | header::INITIALIZE_RESPONSE => (128, 0),
            header::HOST_TERMINATION | header::CONTROLLER_TERMINATION => (24, MAX_TERMINATION_DATA_BYTES),
            header::COMMAND => (72, self.max_data_bytes),
            header::HOST_DATA | header::CONTROLLER_DATA => (24, self.max_data_bytes),
            header::RESPONSE | header::READY_TO_TRANSFER => (24, 0),
            _ => return Err(invalid_field(0)),
        };
        if usize::from(stated_header_bytes) != header_bytes {
            return Err(invalid_field(2));
        }
        let allows_digests = header::allows_digests(pdu_type);
        let mut digests = match self.digests {
            Some(digests) if allows_digests => digests,
            None if allows_digests => return Err(ProtocolError::Sequence),
            Some(_) if pdu_type <= header::INITIALIZE_RESPONSE => return Err(ProtocolError::Sequence),
            _ => Digests::default(),
        };
        let header_end = header_bytes + DIGEST_BYTES * usize::from(digests.header);
        let has_data = total_bytes > header_end;
        digests.data &= has_data;
        let has_flag = |flag: u8| flags & flag != 0;
        if has_flag(header::HAS_HEADER_DIGEST) != digests.header
            || (has_data && has_flag(header::HAS_DATA_DIGEST) != digests.data)
        {
            return Err(invalid_field(1));
        }
        let data_offset = if has_data && allows_digests { stated_data_offset.into() } else { header_end };
        if data_offset < header_end {
            return Err(invalid_field(3));
        }
        let data_bytes = total_bytes
            .checked_sub(data_offset + DIGEST_BYTES * usize::from(digests.data))
            .ok_or(invalid_field(4))?;
        if data_bytes > max_data_bytes {
            return Err(ProtocolError::DataLimitExceeded);
        }
        Ok(Frame { header_bytes, data_offset, data_bytes, total_bytes, digests })
    }
}

/// Parses a header whose type and length are valid. The PDU's data is left empty.
#[inline]
fn parse_header(bytes: &[u8], data_bytes: usize) -> Result<Pdu, ProtocolError> {
    let (flags, fields) = (bytes[1], &bytes[COMMON_BYTES..]);
    let (is_last, is_success) = (flags & header::IS_LAST != 0, flags & header::IS_SUCCESS != 0);
    let parse_parameters = || match *fields {
        [0, 0, alignment @ 0..32, digests, ..] => Ok(ConnectionParameters {
            digests: Digests { header: digests & 1 != 0, data: digests & 2 != 0 },
            alignment,
            limit: u32::read_field(&fields[4..8]),
        }),
        [0, 0, ..] => Err(invalid_field(10)),
        _ => Err(ProtocolError::UnsupportedParameter { offset: 8 }),
    };
    let parse_error =
        || ProtocolError::from_fields(u16::read_field(&fields[..2]), u32::read_field(&fields[2..6]));
    let parse_range = || DataRange::decode(fields).map_err(|_| invalid_field(2));
    let parse_data_range = || match parse_range()? {
        range if range.length as usize == data_bytes && data_bytes > 0 => Ok(range),
        _ => Err(invalid_field(16)),
    };
    let data = Bytes::new();
    Ok(match bytes[0] {
        header::INITIALIZE_REQUEST => Pdu::InitializeRequest(parse_parameters()?),
        header::INITIALIZE_RESPONSE => Pdu::InitializeResponse(parse_parameters()?),
        header::HOST_TERMINATION => Pdu::HostTermination(parse_error()),
        header::CONTROLLER_TERMINATION => Pdu::ControllerTermination(parse_error()),
        header::COMMAND => {
            Pdu::Command { command: Command::decode(fields).map_err(|_| invalid_field(2))?, data }
        }
        header::RESPONSE => Pdu::Response(Completion::decode(fields).map_err(|_| invalid_field(2))?),
        header::HOST_DATA => Pdu::HostData { range: parse_data_range()?, is_last, data },
        header::CONTROLLER_DATA if is_success && !is_last => return Err(invalid_field(1)),
        header::CONTROLLER_DATA => {
            Pdu::ControllerData { range: parse_data_range()?, is_last, is_success, data }
        }
        _ => Pdu::ReadyToTransfer(parse_range()?),
    })
}
