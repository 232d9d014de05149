//! NVMe/TCP protocol data units.

use bytes::Bytes;

use super::layout::define_layout;
use super::{Command, Completion};

/// The CRC-32C digests in effect on a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digests {
    pub header: bool,
    pub data: bool,
}

/// The fields of ICReq and ICResp. The format version is always 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ConnectionParameters {
    pub digests: Digests,
    /// The sender needs received data at PDU offsets that are multiples of `4 * (alignment + 1)`.
    pub alignment: u8,
    /// ICReq: the R2Ts outstanding for one command, minus 1. ICResp: the data bytes of one H2CData PDU.
    pub limit: u32,
}

define_layout! {
    /// The header of R2T, H2CData and C2HData: a range of one command's data.
    #[derive(Copy)]
    pub struct DataRange[16] {
        command_id: u16 = [0..2],
        /// Chosen in R2T and repeated in H2CData.
        transfer_tag: u16 = [2..4],
        offset: u32 = [4..8],
        length: u32 = [8..12],
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pdu {
    /// ICReq
    InitializeRequest(ConnectionParameters),
    /// ICResp
    InitializeResponse(ConnectionParameters),
    /// H2CTermReq
    HostTermination(ProtocolError),
    /// C2HTermReq
    ControllerTermination(ProtocolError),
    /// CapsuleCmd
    Command { command: Command, data: Bytes },
    /// CapsuleResp
    Response(Completion),
    /// H2CData. `range.length` equals the length of `data`.
    HostData { range: DataRange, is_last: bool, data: Bytes },
    /// C2HData. With `is_success` the command is complete and no response follows.
    ControllerData { range: DataRange, is_last: bool, is_success: bool, data: Bytes },
    /// R2T
    ReadyToTransfer(DataRange),
}

/// An error that ends a connection: the fatal error status of a termination PDU.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("invalid PDU header field at byte {offset}")]
    InvalidHeaderField { offset: u32 },
    #[error("PDU sequence error")]
    Sequence,
    #[error("header digest mismatch")]
    HeaderDigest,
    #[error("data transfer out of range")]
    DataOutOfRange,
    #[error("data transfer limit exceeded")]
    DataLimitExceeded,
    #[error("unsupported parameter at byte {offset}")]
    UnsupportedParameter { offset: u32 },
    /// Has no status of its own: it is sent as an invalid PDU length.
    #[error("data digest mismatch")]
    DataDigest,
    #[error("fatal error status {0:#x}")]
    Other(u16),
}

impl ProtocolError {
    pub(super) fn to_fields(self) -> (u16, u32) {
        match self {
            Self::InvalidHeaderField { offset } => (1, offset),
            Self::DataDigest => (1, 4),
            Self::Sequence => (2, 0),
            Self::HeaderDigest => (3, 0),
            Self::DataOutOfRange => (4, 0),
            Self::DataLimitExceeded => (5, 0),
            Self::UnsupportedParameter { offset } => (6, offset),
            Self::Other(status) => (status, 0),
        }
    }

    pub(super) fn from_fields(status: u16, offset: u32) -> Self {
        match status {
            1 => Self::InvalidHeaderField { offset },
            2 => Self::Sequence,
            3 => Self::HeaderDigest,
            4 => Self::DataOutOfRange,
            5 => Self::DataLimitExceeded,
            6 => Self::UnsupportedParameter { offset },
            _ => Self::Other(status),
        }
    }
}

/// Constants of the common header. Hosts send even types and controllers send odd types.
pub(super) mod header {
    pub const INITIALIZE_REQUEST: u8 = 0;
    pub const INITIALIZE_RESPONSE: u8 = 1;
    pub const HOST_TERMINATION: u8 = 2;
    pub const CONTROLLER_TERMINATION: u8 = 3;
    pub const COMMAND: u8 = 4;
    pub const RESPONSE: u8 = 5;
    pub const HOST_DATA: u8 = 6;
    pub const CONTROLLER_DATA: u8 = 7;
    pub const READY_TO_TRANSFER: u8 = 9;

    pub const HAS_HEADER_DIGEST: u8 = 1;
    pub const HAS_DATA_DIGEST: u8 = 2;
    pub const IS_LAST: u8 = 4;
    pub const IS_SUCCESS: u8 = 8;

    pub const COMMON_BYTES: usize = 8;
    pub const DIGEST_BYTES: usize = 4;

    /// Initialization and termination PDUs never carry digests.
    pub fn allows_digests(pdu_type: u8) -> bool {
        pdu_type >= COMMAND
    }

    pub fn compute_digest(bytes: &[u8]) -> [u8; DIGEST_BYTES] {
        (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_le_bytes()
    }
}
