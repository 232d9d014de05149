//! A *fill* writes a detached volume from a snapshot or a backup. It implements reverts, clones and restores.

use uuid::Uuid;

use crate::{Member, Position, VolumeId};

/// While a volume's record has a fill, its target serves no host, unless the volume is a view.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fill {
    /// Above that of every earlier fill of the volume.
    pub id: u64,
    pub source: FillSource,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FillSource {
    /// A snapshot of the volume itself. Only the blocks that have changed since are written.
    Revert { snapshot: Uuid },
    /// A snapshot of another volume, into a new one.
    Clone(CloneSource),
    /// Data that the target's node fetches from elsewhere, into a new volume.
    External(String),
    /// Writes nothing. It replaces a cancelled revert, so that the log shows its end.
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CloneSource {
    pub volume: VolumeId,
    pub volume_uuid: Uuid,
    pub snapshot: Uuid,
    /// The position of the snapshot. `None` until the leader has taken the snapshot for a clone of a live volume.
    pub position: Option<Position>,
    pub size_bytes: u64,
    /// The full members of `volume`.
    pub members: Vec<Member>,
    /// The clone is a *view*: it is never filled, and its host reads the snapshot from those members.
    pub is_view: bool,
}

/// A log entry, and the latest such entry in a replica's state. It lets the next target resume the fill, and keeps an
/// old record from repeating a fill over later writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FillProgress {
    pub id: u64,
    /// Earlier entries have written all blocks below it.
    pub next_block: u64,
}

impl FillProgress {
    pub fn new_finished(id: u64) -> Self {
        Self { id, next_block: u64::MAX }
    }

    /// Whether the fill `id` has ended, or a later one has started.
    pub fn has_finished(self, id: u64) -> bool {
        self >= Self::new_finished(id)
    }
}

/// Why a fill makes no progress. The target retries in any case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FillError {
    pub message: String,
    /// Waiting is unlikely to help.
    pub is_final: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FillStatus {
    /// The latest committed one, which may be of an earlier fill.
    pub progress: FillProgress,
    pub error: Option<FillError>,
}
