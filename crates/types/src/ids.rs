//! Identifier and counter newtypes.

use serde::{Deserialize, Serialize};
use voldrain_schema::{DecodeError, Scalar};

macro_rules! define_integer_newtypes {
    ($($(#[$doc:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the successor of this value.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl Scalar for $name {
            type Wire = $integer;

            fn to_scalar(&self) -> $integer {
                self.0
            }

            fn from_scalar(wire: $integer) -> Result<Self, DecodeError> {
                Ok(Self(wire))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_integer_newtypes! {
    /// Identifies a volume. Never reused.
    VolumeId(u64);
    /// Identifies a node. Never reused.
    NodeId(u32);
    /// Identifies one replica of one volume on one node. Never reused.
    ReplicaId(u64);
    /// Identifies a host NQN. Never reused.
    HostId(u32);
    /// Identifies one run of a node process. Chosen at random when the process starts.
    RunId(u64);
    /// Increases whenever a node's disks are admitted with a new token, so at least with every start.
    DiskGeneration(u64);
    /// Tells copies of one disk apart. Chosen at random, and saved on the disk before the store has it.
    GenerationToken(u64);
    /// The term of one target. The first epoch of a volume is 1.
    Epoch(u64);
    /// Increases with every change of a volume's members or their roles, across epochs.
    MembershipVersion(u64);
    /// Numbers a volume's log entries from 1, continuously across epochs.
    SequenceNumber(u64);
    /// Counts the transactions committed to the control store, independently of its backend.
    StoreRevision(u64);
}

/// Identifies a log entry. Two logs that contain the same position are identical up to it.
/// The ordering defines which of two logs is more advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The epoch in which the entry was numbered.
    pub epoch: Epoch,
    pub sequence: SequenceNumber,
}

impl VolumeId {
    /// Returns the index of the shard that owns this volume on a node with `shard_count` shards.
    pub fn get_shard_index(self, shard_count: u16) -> u16 {
        (self.0 % u64::from(shard_count.max(1))) as u16
    }
}

impl HostId {
    /// Returns the index of the shard that owns this host's association on a node with `shard_count` shards.
    pub fn get_shard_index(self, shard_count: u16) -> u16 {
        (self.0 % u32::from(shard_count.max(1))) as u16
    }
}

impl RunId {
    /// The `target_run` of a record that release 0.1.0 quarantined.
    pub(crate) const VERSION_1_QUARANTINE: Self = Self(0);
}
