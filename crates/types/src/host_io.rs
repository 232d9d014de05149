//! The boundary between the NVMe target and replication.

use bytes::Bytes;

use crate::{Epoch, HostId, Timestamp, VolumeId, WaitCause};

/// What a node tells hosts about its path to a volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PathState {
    #[default]
    Inaccessible,
    /// A prepared destination. Commands are held, not executed.
    NonOptimized,
    /// Older epochs have stopped. An association's writes may be submitted in `epoch` after a
    /// round trip with its host that began after this state was first reported for `epoch`.
    Optimized { epoch: Epoch },
}

/// Offsets and lengths are multiples of the volume's logical block size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HostOperation {
    Read {
        offset_bytes: u64,
        length_bytes: u32,
    },
    Write {
        offset_bytes: u64,
        data: Bytes,
    },
    /// Write Zeroes and Deallocate: the range reads as zeros and its space is freed.
    Zero {
        offset_bytes: u64,
        length_bytes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostRequest {
    /// Chosen by the caller and returned in the response. It is below 2^62.
    pub tag: u64,
    pub host: HostId,
    pub volume: VolumeId,
    /// The epoch of the `PathState::Optimized` under which the command was admitted.
    pub epoch: Epoch,
    /// When the command reached this node. The host's timeout has been running since then.
    pub received_at: Timestamp,
    /// What the command mostly waited for between `received_at` and its submission.
    pub delay_cause: WaitCause,
    /// The host may report a write as timed out from then on, so it must not get its sequence after a later request.
    pub deadline: Option<Timestamp>,
    pub operation: HostOperation,
    /// The request is a further range of the same Deallocate command, which rate limits count once.
    pub is_continuation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostError {
    /// Retry on a usable path. A write may have taken effect, but cannot land after its retry.
    Inaccessible,
    /// Like `Inaccessible`, but the path still serves: the request would have exceeded its host's timeout.
    Busy,
    /// The range is misaligned or exceeds the volume.
    OutOfRange,
    /// A block failed its checksum on every in-sync replica.
    UnrecoverableRead,
}

/// Every request receives exactly one response.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostResponse {
    pub tag: u64,
    /// The data of a read. Empty for other operations.
    pub result: Result<Bytes, HostError>,
}
