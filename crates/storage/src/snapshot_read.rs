//! Reads of a snapshot by backups, clones and reverts.

use std::ops::Range;

use uuid::Uuid;
use voldrain_types::Position;

use crate::Extent;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotRead {
    pub snapshot: Uuid,
    pub blocks: Range<u64>,
    /// Selects the blocks that were written or discarded after this position, usually that of an earlier snapshot, which
    /// need not exist any more. The default selects all that ever were.
    pub base: Position,
    /// The most data in the result, which has at least one block. Sources have a limit of their own.
    pub max_bytes: u32,
    /// Returns `ExtentContent::Omitted` instead of data, and reads none.
    pub omits_data: bool,
}

/// The selected blocks of a prefix of the requested range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotData {
    /// Ascending, and `Data`, `Zeros` or `Omitted`.
    pub extents: Vec<Extent>,
    /// The end of the prefix, which is above the requested start.
    pub next_block: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotReadError {
    /// The volume's target has no such snapshot.
    NotFound,
    /// `SnapshotRead::base` is not known to precede the snapshot in the volume's history.
    UnknownBase,
    /// No member can serve the read now.
    Unavailable,
    /// The first requested block is corrupt on every member that has the snapshot, and no other is in sync.
    Corrupt { block: u64 },
}

impl std::fmt::Display for SnapshotReadError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::NotFound => write!(formatter, "the snapshot does not exist"),
            Self::UnknownBase => write!(formatter, "the base position is not in the snapshot's history"),
            Self::Unavailable => write!(formatter, "no reachable replica has the whole snapshot"),
            Self::Corrupt { block } => {
                write!(formatter, "block {block} of the snapshot is corrupt on every replica")
            }
        }
    }
}

impl std::error::Error for SnapshotReadError {}
