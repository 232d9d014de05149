//! The disks that a node has beside its data directory. Each is admitted, reported and given up by itself.

use voldrain_schema::{DecodeError, Scalar};

use crate::control::{DiskHealth, DiskSpace};
use crate::{DiskClaim, DiskId, DiskRecord};

/// The most disks of one node, beside its data directory.
pub const MAX_ADDITIONAL_DISK_COUNT: usize = 32;
pub const MAX_DISK_PATH_BYTES: usize = 255;

/// A path appears as it is in messages and in the labels of metrics.
pub fn is_valid_disk_path(path: &str) -> bool {
    path.len() <= MAX_DISK_PATH_BYTES
        && !path.contains(|character: char| character.is_control() || "\"\\".contains(character))
}

/// One of the disks of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DiskKey {
    /// Whichever disk holds the node's identity.
    #[default]
    DataDirectory,
    Additional(DiskId),
}

/// The data directory is the empty string, which is the default of a field.
impl Scalar for DiskKey {
    type Wire = <DiskId as Scalar>::Wire;

    fn to_scalar(&self) -> Self::Wire {
        match self {
            Self::DataDirectory => Self::Wire::default(),
            Self::Additional(id) => id.to_scalar(),
        }
    }

    fn from_scalar(wire: Self::Wire) -> Result<Self, DecodeError> {
        if wire.is_empty() {
            Ok(Self::DataDirectory)
        } else {
            DiskId::from_scalar(wire).map(Self::Additional)
        }
    }
}

/// What the cluster has recorded about a disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AdditionalDisk {
    pub identity: DiskRecord,
    /// Where the node last found it. It is a label.
    pub path: String,
    /// An operator has given it up. The record remains while a member names it, or the node lists its path.
    pub is_lost: bool,
}

/// What a node finds at one path of its `disks` setting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoundDisk {
    pub path: String,
    /// `None` if the path cannot be read.
    pub claim: Option<DiskClaim>,
    /// Why the path or its stores cannot be opened.
    pub error: Option<String>,
}

/// An additional disk that is open in every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskStatistics {
    pub id: DiskId,
    pub space: DiskSpace,
    pub health: DiskHealth,
}

impl AdditionalDisk {
    pub fn get_key(&self) -> DiskKey {
        DiskKey::Additional(self.identity.id)
    }

    /// Whether the node may serve from `claim`. A copy of the disk has another last token.
    pub fn is_admitted(&self, claim: &DiskClaim) -> bool {
        !self.is_lost && claim.id == self.identity.id && claim.tokens.last() == Some(&self.identity.token)
    }
}
