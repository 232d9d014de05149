//! The identity of disks: what a disk says about itself, and what the cluster has recorded about it.

use uuid::Uuid;
use voldrain_schema::{DecodeError, Scalar};

use crate::{AdditionalDisk, DiskGeneration, DiskKey, GenerationToken};

/// Bounds `NodeDisks::superseded`. A disk that has left the list is unknown, and so still refused.
const MAX_SUPERSEDED_COUNT: usize = 8;
/// Bounds `NodeDisks::deleted`. A disk that has left the list joins as a new one, and its replicas are orphans.
const MAX_DELETED_COUNT: usize = crate::MAX_ADDITIONAL_DISK_COUNT;
/// Bounds the tokens of a disk whose starts reach no controller. The confirmed one is always kept.
const MAX_TOKEN_COUNT: usize = 64;

/// Identifies a data directory. Chosen at random when it is formatted, so its copies share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiskId(pub Uuid);

impl Scalar for DiskId {
    type Wire = <Uuid as Scalar>::Wire;

    fn to_scalar(&self) -> Self::Wire {
        self.0.to_scalar()
    }

    fn from_scalar(wire: Self::Wire) -> Result<Self, DecodeError> {
        Uuid::from_scalar(wire).map(Self)
    }
}

impl std::fmt::Display for DiskId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOrigin {
    /// The disk has never joined a cluster, so it holds no replica.
    Empty,
    /// The disk holds data, but every copy of its identity was lost and it has a new id.
    Unidentified,
    /// `generation` is the last one that the cluster has confirmed to it.
    Joined { cluster: Uuid, generation: DiskGeneration },
}

/// What a disk says about itself. It is durable on the disk before a controller hears it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskClaim {
    pub id: DiskId,
    /// The name under which it was formatted or last admitted.
    pub node_name: String,
    pub origin: DiskOrigin,
    /// The token of the last confirmed generation and those proposed since, oldest first. The store
    /// holds one of them, unless a copy of this disk has been admitted.
    pub tokens: Vec<GenerationToken>,
}

/// A disk that the cluster trusts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskRecord {
    pub id: DiskId,
    pub generation: DiskGeneration,
    pub token: GenerationToken,
}

/// The disks of one node. A node that release 0.1.0 registered has none until it next connects.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeDisks {
    pub current: Vec<DiskRecord>,
    /// Oldest first.
    pub superseded: Vec<DiskId>,
    /// Rises each time the node's disks are replaced or declared lost.
    pub replacement_number: u64,
    /// The highest generation of any of its disks. It outlasts a replacement, so no earlier copy is ahead.
    pub last_generation: DiskGeneration,
    /// The other fields describe the data directory. Each change of these raises `last_generation`.
    pub additional: Vec<AdditionalDisk>,
    /// The lost disks that have left `additional`, oldest first.
    pub deleted: Vec<AdditionalDisk>,
    /// An operator has evacuated the node while it was offline, so no new epoch waits for its logs until it connects.
    pub is_comparison_waived: bool,
}

impl DiskClaim {
    pub fn add_token(&mut self, token: GenerationToken) {
        if self.tokens.len() >= MAX_TOKEN_COUNT {
            self.tokens.remove(MAX_TOKEN_COUNT / 2);
        }
        self.tokens.push(token);
    }

    /// Whether both are of one disk and one proposed generation, which no other copy of the disk is.
    pub fn has_last_token_of(&self, other: &Self) -> bool {
        self.id == other.id && self.tokens.last() == other.tokens.last()
    }

    pub fn get_cluster(&self) -> Option<Uuid> {
        match self.origin {
            DiskOrigin::Joined { cluster, .. } => Some(cluster),
            DiskOrigin::Empty | DiskOrigin::Unidentified => None,
        }
    }

    pub fn get_generation(&self) -> Option<DiskGeneration> {
        match self.origin {
            DiskOrigin::Joined { generation, .. } => Some(generation),
            DiskOrigin::Empty | DiskOrigin::Unidentified => None,
        }
    }
}

impl NodeDisks {
    /// Whether the node's disks were superseded, and no successor has been admitted.
    pub fn is_lost(&self) -> bool {
        self.current.is_empty() && self.replacement_number > 0
    }

    /// Whether an operator has given up the disk, or the whole node.
    pub fn is_disk_lost(&self, key: DiskKey) -> bool {
        self.is_lost() || self.find_additional(key).is_some_and(|disk| disk.is_lost)
    }

    pub fn find_record(&self, key: DiskKey) -> Option<&DiskRecord> {
        match key {
            DiskKey::DataDirectory => self.current.first(),
            DiskKey::Additional(_) => self.find_additional(key).map(|disk| &disk.identity),
        }
    }

    pub fn has_disk(&self, id: DiskId) -> bool {
        self.find_current(id).is_some() || self.find_additional(DiskKey::Additional(id)).is_some()
    }

    pub fn find_additional(&self, key: DiskKey) -> Option<&AdditionalDisk> {
        self.additional.iter().find(|disk| disk.get_key() == key)
    }

    pub fn remove_additional(&mut self, key: DiskKey) {
        let removed = self.additional.extract_if(.., |disk| disk.get_key() == key);
        self.deleted.extend(removed.filter(|disk| disk.is_lost));
        self.deleted.drain(..self.deleted.len().saturating_sub(MAX_DELETED_COUNT));
        self.last_generation = self.last_generation.next();
    }

    /// Whether no disk has ever been recorded for the node.
    pub fn is_unrecorded(&self) -> bool {
        self.current.is_empty() && self.replacement_number == 0
    }

    pub fn find_current(&self, id: DiskId) -> Option<&DiskRecord> {
        self.current.iter().find(|disk| disk.id == id)
    }

    /// Orders the records of one node's disks, also across restores.
    pub fn get_version(&self) -> (u64, DiskGeneration) {
        (self.replacement_number, self.last_generation)
    }

    /// Makes `claims` the current disks. Each new token starts a generation above all earlier ones.
    pub fn admit(&mut self, claims: &[DiskClaim]) {
        let latest = claims.iter().filter_map(DiskClaim::get_generation).fold(self.last_generation, Ord::max);
        let generation = DiskGeneration(latest.0.saturating_add(1));
        let build_record = |claim: &DiskClaim| {
            let token = *claim.tokens.last().expect("an admitted disk has a token");
            let unchanged = self.find_current(claim.id).filter(|disk| disk.token == token);
            unchanged.copied().unwrap_or(DiskRecord { id: claim.id, generation, token })
        };
        self.current = claims.iter().map(build_record).collect();
        self.is_comparison_waived = false;
        self.last_generation =
            self.current.iter().map(|disk| disk.generation).fold(self.last_generation, Ord::max);
    }

    /// Supersedes the current disks by `successors`. Without any, the node's disks are lost.
    pub fn replace(&mut self, successors: &[DiskClaim]) {
        self.superseded.extend(self.current.drain(..).map(|disk| disk.id));
        self.admit(successors);
        self.superseded.retain(|id| self.current.iter().all(|disk| disk.id != *id));
        self.superseded.drain(..self.superseded.len().saturating_sub(MAX_SUPERSEDED_COUNT));
        self.replacement_number += 1;
    }
}
