//! A volume's record as release 0.1.0 wrote it to the store and to a node's inventory.
//!
//! These types are frozen, because postcard encodes fields and variants by position.

use serde::Deserialize;
use uuid::Uuid;
use voldrain_schema::Flatten;

use crate::{
    Attachment, Epoch, HostId, Member, MembershipVersion, NodeId, Position, ReplicaId, RunId, SequenceNumber,
    StoreRevision, VolumeId,
};

#[derive(Deserialize)]
pub struct VolumeRecord {
    id: VolumeId,
    name: String,
    uuid: Uuid,
    size_bytes: u64,
    logical_block_size: u32,
    replica_count: u8,
    min_copies: u8,
    epoch: Epoch,
    target_node: NodeId,
    target_run: RunId,
    handoff_node: Option<NodeId>,
    membership_version: MembershipVersion,
    members: Vec<(ReplicaId, NodeId, Role, MemberKind)>,
    /// Each is a host and a namespace identifier.
    attachments: Vec<(HostId, u32)>,
    is_initialized: bool,
    requires_full_comparison: bool,
}

#[derive(Deserialize)]
enum Role {
    InSync,
    Syncing,
    Stale,
    Delta,
}

#[derive(Deserialize)]
enum MemberKind {
    Full,
    Delta(Option<(Epoch, SequenceNumber)>),
    BackfillingDelta((Epoch, SequenceNumber)),
}

impl VolumeRecord {
    pub fn is_quarantined(&self) -> bool {
        self.requires_full_comparison && self.target_run == RunId::VERSION_1_QUARANTINE
    }

    /// Returns the current form of a record that was current at `revision`.
    pub fn convert(self, revision: StoreRevision) -> crate::VolumeRecord {
        crate::VolumeRecord {
            id: self.id,
            name: self.name,
            uuid: self.uuid,
            size_bytes: self.size_bytes,
            logical_block_size: self.logical_block_size,
            replica_count: self.replica_count,
            min_copies: self.min_copies,
            epoch: self.epoch,
            target_node: self.target_node,
            target_run: self.target_run,
            handoff_node: self.handoff_node,
            membership_version: self.membership_version,
            members: self.members.into_iter().map(convert_member).collect(),
            is_shared: self.attachments.len() > 1,
            attachments: self.attachments.into_iter().map(|(host, nsid)| Attachment { host, nsid }).collect(),
            lifecycle: Flatten::join_parts((
                self.is_initialized,
                self.requires_full_comparison,
                false,
                Vec::new(),
                Vec::new(),
                false,
                false,
            )),
            rate_limits: Default::default(),
            protection: None,
            deferrable_replica: None,
            fill: None,
            snapshot_use: Default::default(),
            allows_demotion: false,
            lagging_nodes: Vec::new(),
            is_size_withheld: false,
            is_size_withheld_by_standbys: false,
            history_epoch: Default::default(),
            min_position: Default::default(),
            revision,
        }
    }
}

fn convert_member((replica, node, role, kind): (ReplicaId, NodeId, Role, MemberKind)) -> Member {
    let convert_position = |(epoch, sequence)| Position { epoch, sequence };
    let role = match role {
        Role::InSync => crate::Role::InSync,
        Role::Syncing => crate::Role::Syncing,
        Role::Stale => crate::Role::Stale,
        Role::Delta => crate::Role::Delta,
    };
    let kind = match kind {
        MemberKind::Full => crate::MemberKind::Full,
        MemberKind::Delta(start) => crate::MemberKind::Delta { start: start.map(convert_position) },
        MemberKind::BackfillingDelta(start) => {
            crate::MemberKind::BackfillingDelta { start: convert_position(start) }
        }
    };
    Member { replica, node, disk: Default::default(), role, kind }
}
