//! Restricts a node's requests to the volumes of which it is a member, according to the record here.
//!
//! A new target may contact a replica before that has the record of its epoch. It was a full member
//! before, so any full member may claim a later epoch, and no pause waits for a record. Only the source of a
//! switchover opens a session in an earlier one. The nodes of a clone may also read snapshots of its parent.

use voldrain_storage::{ReplicaStore, ScanMode};

use super::Replicator;
use crate::message::SessionRequest;
use crate::{ConnectionId, Request, Safeguard};

impl<S: ReplicaStore + 'static> Replicator<S> {
    pub(super) fn is_permitted(&self, connection: ConnectionId, request: &Request) -> bool {
        let (volume, target_epoch) = match request {
            // A replica takes entries only from the connection that opened its session.
            Request::Barrier(_)
            | Request::Lease { .. }
            | Request::Session { body: SessionRequest::Append { .. } | SessionRequest::Commit(_), .. } => {
                return true;
            }
            _ if connection == ConnectionId::LOCAL => return true,
            Request::StorePosition(position) => {
                return self.connection_sources.get(&connection) == Some(&position.node);
            }
            Request::Session { address, body: SessionRequest::Open(_), .. }
                if self.held_volumes.contains(&address.volume) =>
            {
                return false;
            }
            Request::Session { address, .. } => (address.volume, Some(address.epoch)),
            Request::Handoff { volume, epoch } => (*volume, Some(*epoch)),
            Request::Scan { address, .. } => (address.volume, None),
        };
        let (Some(volume), Some(&source)) =
            (self.volumes.get(&volume), self.connection_sources.get(&connection))
        else {
            return false;
        };
        let record = &volume.record;
        if let Request::Session { address, body: SessionRequest::Open(_), .. } = request
            && address.epoch < record.epoch
            && record.handoff_node != Some(source)
            && self.context.config.has_safeguard(Safeguard::StartupFence)
            // The replica refuses this one itself, with the reply that stops a replaced target.
            && self.context.store.get_state(volume.replica.id).is_some_and(|state| state.fenced_epoch <= address.epoch)
        {
            return false;
        }
        if let Request::Scan { scan, .. } = request
            && matches!(scan.mode, ScanMode::Snapshot { .. } | ScanMode::SnapshotRanges { .. })
            && record.snapshot_use.clone_nodes.contains(&source)
        {
            return true;
        }
        record.find_member(source).is_some_and(|member| match target_epoch {
            Some(epoch) if epoch == record.epoch => source == record.target_node,
            Some(_) => member.is_full(),
            None => true,
        })
    }
}
