//! Checks that at most one required member lacks an acknowledged write, and that the current leader knows (I11).

use std::collections::BTreeMap;

use voldrain_reconciler::Reconciler;
use voldrain_types::{Epoch, Member, MembershipVersion, ReplicaId, SequenceNumber, VolumeId, VolumeRecord};

use crate::host::get_history_key;
use crate::monitor::Monitor;

#[derive(Default)]
pub(crate) struct LagMonitor {
    /// Otherwise every required member must have each acknowledged write.
    pub is_enabled: bool,
    /// The last acknowledged entry of each volume, with the `history_epoch` of its record.
    acknowledged: BTreeMap<VolumeId, (Epoch, SequenceNumber)>,
    /// The version of the current leader's working record, and the members that it calls in sync.
    in_sync_members: BTreeMap<VolumeId, ((Epoch, MembershipVersion), Vec<ReplicaId>)>,
}

impl Monitor {
    /// `record` is the store's, and its target has acknowledged the entry `sequence`.
    pub(crate) fn observe_early_write(&mut self, record: &VolumeRecord, sequence: SequenceNumber) {
        let lacking = Vec::from_iter(
            record.iter_required_members().filter(|member| !self.has_logged(member.replica, sequence)),
        );
        self.coverage.early_write_count += u64::from(!lacking.is_empty());
        self.require(lacking.len() <= 1, || {
            format!("I11: volume {} acknowledged entry {sequence} without {lacking:?}", record.id)
        });
        self.lag.acknowledged.insert(record.id, (record.history_epoch, sequence));
        self.check_in_sync_members(record.id);
    }

    /// Call it whenever the controller that holds the store's current term has run.
    pub(crate) fn observe_leader(&mut self, reconciler: Option<&Reconciler>) {
        self.lag.in_sync_members.clear();
        for id in Vec::from_iter(self.lag.acknowledged.keys().copied()) {
            let Some(quorum) = reconciler.and_then(|reconciler| reconciler.get_quorum(id)) else { continue };
            let (record, members) = (quorum.record, quorum.record.members.iter());
            let replicas =
                members.filter(|member| quorum.is_in_sync(member)).map(|member| member.replica).collect();
            self.lag.in_sync_members.insert(id, ((record.epoch, record.membership_version), replicas));
            self.check_in_sync_members(id);
        }
    }

    fn has_logged(&self, replica: ReplicaId, sequence: SequenceNumber) -> bool {
        self.last_sequences.get(&replica).is_some_and(|last| *last >= sequence)
    }

    fn check_in_sync_members(&mut self, id: VolumeId) {
        let (Some(record), Some(&(history_epoch, sequence)), Some((version, replicas))) =
            (self.records.get(&id), self.lag.acknowledged.get(&id), self.lag.in_sync_members.get(&id))
        else {
            return;
        };
        // A store that is rolled back is behind, and a salvage or a full comparison assumes nothing about roles. Where
        // several disks are rolled back, the acknowledged entry itself may be lost.
        if *version < (record.epoch, record.membership_version)
            || record.requires_full_comparison()
            || record.history_epoch != history_epoch
            || self.allowed_losses.includes_volume(get_history_key(record.uuid))
        {
            return;
        }
        let is_lacking = |member: &&Member| {
            replicas.contains(&member.replica) && !self.has_logged(member.replica, sequence)
        };
        let lacking = record.iter_required_members().find(is_lacking).copied();
        self.require(lacking.is_none(), || {
            format!("I11: the leader calls {lacking:?} in sync, which lacks entry {sequence} of volume {id}")
        });
    }
}
