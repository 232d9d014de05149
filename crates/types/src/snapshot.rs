//! Snapshots of a volume.

use uuid::Uuid;

use crate::SequenceNumber;

pub const MAX_SNAPSHOT_COUNT: usize = 64;

/// A snapshot holds, of each block, the version with the highest stamp up to `sequence`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// The number of the log entry that created it.
    pub sequence: SequenceNumber,
    pub uuid: Uuid,
    /// Unique within the volume.
    pub name: String,
    /// By the controller's clock, in milliseconds since the Unix epoch.
    pub created_at_ms: u64,
    /// The size of the volume at that time.
    pub size_bytes: u64,
}
