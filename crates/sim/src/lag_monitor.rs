//! Checks that at most one required member lacks an acknowledged write, and that the current leader knows (I11).

use std::collections::BTreeMap;

use voldrain_api::OkToStopRequest;
use voldrain_reconciler::Reconciler;
use voldrain_types::control::NodeMessage;
use voldrain_types::{
    Epoch, Member, MembershipVersion, ReplicaId, Role, SequenceNumber, VolumeId, VolumeRecord,
};

use crate::host::get_history_key;
use crate::monitor::Monitor;
use crate::network::{Message, Packet};
use crate::process::{Process, get_node_name};
use crate::{Machine, World};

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

    /// Checks that `min_copies` of the required members of `record` other than `leaving` have each acknowledged write.
    fn check_remaining_copies(&mut self, record: &VolumeRecord, leaving: &[ReplicaId]) {
        let Some(&(history_epoch, sequence)) = self.lag.acknowledged.get(&record.id) else { return };
        if self.may_lack_acknowledged_entry(record, history_epoch) {
            return;
        }
        let remaining = record.iter_required_members().filter(|member| !leaving.contains(&member.replica));
        let copy_count = remaining.filter(|member| self.has_logged(member.replica, sequence)).count();
        self.require(copy_count >= record.min_copies.into(), || {
            format!(
                "I3: without {leaving:?}, {copy_count} required members have entry {sequence} of {record:?}"
            )
        });
    }

    /// Checks the members that remain if `record` drops one that `previous` requires.
    pub(crate) fn observe_drops(&mut self, previous: &VolumeRecord, record: &VolumeRecord) {
        let dropped = (record.members.iter())
            .filter(|member| member.role == Role::Stale)
            .map(|member| member.replica)
            .filter(|replica| previous.iter_required_members().any(|member| member.replica == *replica));
        let dropped = Vec::from_iter(dropped);
        if !dropped.is_empty() {
            self.check_remaining_copies(record, &dropped);
        }
    }

    /// A salvage or a full comparison assumes nothing about roles. Where several disks are rolled back, the acknowledged
    /// entry itself may be lost.
    fn may_lack_acknowledged_entry(&self, record: &VolumeRecord, history_epoch: Epoch) -> bool {
        record.requires_full_comparison()
            || record.history_epoch != history_epoch
            || self.allowed_losses.includes_volume(get_history_key(record.uuid))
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
        // A store that is rolled back is behind.
        if *version < (record.epoch, record.membership_version)
            || self.may_lack_acknowledged_entry(record, history_epoch)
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

impl World {
    /// Delivers the first lag reports that controller `index` has received once more. TCP never does that.
    pub fn repeat_first_lag_reports(&mut self, index: usize) {
        let controller = self.controllers.get_mut(&index).expect("the controller runs");
        let (socket, reports) = controller.first_lag_reports.clone().expect("a target has reported");
        let message = Message::FromNode(Box::new(NodeMessage::LagReports { reports }));
        controller.handle_packet(&mut self.environment, socket, Packet::Data(message));
        self.wake_machine(Machine::Controller(index));
    }

    /// Applies to the nodes that start afterwards.
    pub fn declare_ephemeral_disks(&mut self) {
        self.environment.has_ephemeral_disks = true;
    }

    /// Asks `controller`, which may be deposed, whether `node` may stop. If so, the other members must have `min_copies`
    /// copies of each acknowledged write, because the stop erases its disk.
    pub fn check_stop_of_ephemeral_node(&mut self, controller: usize, node: usize) {
        let reconciler = self.controllers[&controller].reconciler.as_ref().expect("the controller has led");
        let request = OkToStopRequest { nodes: vec![get_node_name(node)] };
        if !reconciler.check_ok_to_stop(&request).expect("the node exists").ok {
            return;
        }
        let replicas = Vec::from_iter(self.nodes[&node].replica_statuses.keys().copied());
        let monitor = &mut self.environment.monitor;
        for record in Vec::from_iter(monitor.records.values().cloned()) {
            monitor.check_remaining_copies(&record, &replicas);
        }
    }
}
