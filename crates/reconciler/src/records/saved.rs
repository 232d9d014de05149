//! The form in which nodes save records.

use bytes::Bytes;
use voldrain_types::control::{HostEntry, HostSecret, Peer, SavedKey};

use super::{DeletedId, HostRecord, NodeRecord, Record, RecordKey};

/// Nodes save `HostRecord::last_nsid` rounded down to this, which is far less than a recovery skips.
const NSID_STEP: u32 = 1024;

impl RecordKey {
    pub(crate) fn get_saved_key(self) -> SavedKey {
        let (kind, id) = match self {
            Self::Cluster => return SavedKey::CLUSTER,
            Self::Node(id) => (1, id.0.into()),
            Self::Host(id) => (2, id.0.into()),
            Self::Volume(id) => (3, id.0),
            Self::Rollout(id) => (4, id),
            Self::Deletion(id) => (5, id.0),
            Self::Tombstone(DeletedId::Node(id)) => (6, id.0.into()),
            Self::Tombstone(DeletedId::Host(id)) => (7, id.0.into()),
            Self::Tombstone(DeletedId::Volume(id)) => (8, id.0),
        };
        SavedKey { kind, id }
    }
}

impl NodeRecord {
    pub(crate) fn from_peer(peer: &Peer) -> Self {
        let Peer { id, name, run, shard_count, replication_endpoint, nvme_endpoint, disks, .. } =
            peer.clone();
        let (has_unverified_disk, defaults) = (disks.replacement_number > 0, Self::default());
        Self {
            id,
            name,
            run,
            shard_count,
            replication_endpoint,
            nvme_endpoint,
            disks,
            has_unverified_disk,
            ..defaults
        }
    }
}

impl HostRecord {
    pub(crate) fn from_entry(entry: &HostEntry) -> Self {
        let HostEntry { id, host_nqn, subsystem_nqn, secret, secret_revision, .. } = entry.clone();
        let mut host = Self::new(id, host_nqn, subsystem_nqn);
        host.set_secret(secret, secret_revision);
        host
    }
}

impl Record {
    /// Omits the secrets, the store positions and the counters that a recovery skips, whose changes then cost no
    /// save. Returns `None` for deletion orders, because a recovery orders no deletion.
    pub(crate) fn encode_for_nodes(&self) -> Option<Bytes> {
        let bytes = match self {
            Self::Cluster(cluster) => Self::Cluster(cluster.clone_settings()).encode(),
            Self::Host(host) => {
                let mut saved =
                    HostRecord { last_nsid: host.last_nsid / NSID_STEP * NSID_STEP, ..host.clone() };
                let secret = host.secret.as_ref().map(|_| HostSecret::create_lost().into());
                saved.set_secret(secret, host.secret_revision);
                Self::Host(saved).encode()
            }
            Self::Deletion(_) => return None,
            Self::Node(node) => {
                let (store_positions, missed_store_positions) = Default::default();
                Self::Node(Box::new(NodeRecord { store_positions, missed_store_positions, ..*node.clone() }))
                    .encode()
            }
            Self::Volume(_) | Self::Rollout(_) | Self::Tombstone(_) => self.encode(),
        };
        Some(bytes.into_boxed_slice().into())
    }
}
