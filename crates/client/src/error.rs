//! The errors of the client library.

use std::time::Duration;

/// Why a request or a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A field of the [`HostConfig`](crate::HostConfig) is not valid.
    #[error("invalid host configuration: {0}")]
    InvalidConfig(String),
    /// The request was not sent.
    #[error(
        "offset {offset_bytes} and length {length_bytes} must be multiples of the block size {block_size}"
    )]
    Misaligned {
        /// The offset of the request.
        offset_bytes: u64,
        /// The length of the request.
        length_bytes: u64,
        /// The logical block size of the volume.
        block_size: u32,
    },
    /// The request was not sent.
    #[error("offset {offset_bytes} plus length {length_bytes} exceeds the volume size {size_bytes}")]
    OutOfRange {
        /// The offset of the request.
        offset_bytes: u64,
        /// The length of the request.
        length_bytes: u64,
        /// The size of the volume.
        size_bytes: u64,
    },
    /// A command given to the state machine is empty or too long. [`Volume`](crate::Volume) never
    /// returns this, because it splits requests.
    #[error("length {length_bytes} is outside 1 to {max_length_bytes}")]
    InvalidLength {
        /// The length of the command.
        length_bytes: u64,
        /// The longest command of its kind.
        max_length_bytes: u64,
    },
    /// A write may have taken effect, wholly or in part, but cannot overwrite a later write.
    #[error("the request did not complete within io_timeout ({0:?})")]
    Timeout(Duration),
    /// The target failed the command with a status that no other path can cure.
    #[error("the target failed the command with NVMe status {0:#05x}")]
    Status(u16),
    /// The volume is not attached to this host, or none of its nodes could be reached.
    #[error("volume not available: {0}")]
    Unavailable(String),
    /// Too many requests are waiting on this host. The request was not sent.
    #[error("the host already has its limit of {0} requests in progress")]
    Overloaded(usize),
    /// The host was closed. A write in progress may have taken effect.
    #[error("the host is closed")]
    Closed,
}
