//! The hosts that may still reach a volume although no record attaches them.

use uuid::Uuid;
use voldrain_types::{ReplicaId, StoreRevision};

const MAX_DETACHED_HOST_COUNT: usize = 64;

/// A set of host NQNs, which outlast the records of their hosts. A full set stands for every host.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DetachedHosts {
    pub nqns: Vec<String>,
}

impl DetachedHosts {
    pub(crate) fn is_empty(&self) -> bool {
        self.nqns.is_empty()
    }

    pub(crate) fn may_contain(&self, nqn: &str) -> bool {
        self.nqns.len() >= MAX_DETACHED_HOST_COUNT || self.nqns.iter().any(|other| other == nqn)
    }

    pub(crate) fn insert(&mut self, nqn: &str) {
        if !self.may_contain(nqn) {
            self.nqns.push(nqn.to_owned());
        }
    }
}

/// A deleted volume that a target which is cut off may still serve.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeletionFence {
    pub name: String,
    pub uuid: Uuid,
    pub hosts: DetachedHosts,
    /// No request completes without each of these, so the fence ends once the node of one has applied `revision`.
    pub required_replicas: Vec<ReplicaId>,
    /// The revision that deleted the volume. `None` until the deletion is in a transaction.
    pub revision: Option<StoreRevision>,
}

impl DeletionFence {
    /// `reference` is `NAME` or `NAME=UUID`.
    pub(crate) fn has_reference(&self, reference: &str) -> bool {
        is_volume_reference(reference, &self.name, self.uuid)
    }
}

pub(crate) fn is_volume_reference(reference: &str, name: &str, uuid: Uuid) -> bool {
    match reference.split_once('=') {
        None => reference == name,
        Some((other_name, other_uuid)) => other_name == name && other_uuid.parse() == Ok(uuid),
    }
}
