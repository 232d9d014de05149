//! The level-triggered loop: dirty volumes, timers, and the state that is derived from each volume.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use voldrain_api::{NodeState, VolumeHealth};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{HostId, NodeId, Role, TargetPhase, Timestamp, VolumeId};

use crate::index::get_health_counter;
use crate::retirement::is_member_needed;
use crate::volume::Volume;
use crate::{Reconciler, RecordKey};

/// A resync that takes longer stops counting against its node's limit, so that a stuck volume
/// cannot keep the others out.
const RESYNC_SLOT_TIMEOUT: Duration = Duration::from_secs(10);
/// After a node's failure, one call reconciles this many volumes. The store and the nodes then work on
/// the first decisions while the others are still being made. The same applies while many nodes join.
const VOLUMES_PER_STEP: usize = 128;

/// How the dirty volumes are reconciled, until none is left.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Mode {
    /// All in one call.
    #[default]
    Immediate,
    /// In steps, once no node waits for its snapshot.
    AfterSnapshots,
    /// In steps, without waiting for snapshots, and in the order in which I/O is likely to wait for them.
    AfterFailure { is_sorted: bool },
}

#[derive(Default)]
pub(crate) struct WorkQueues {
    dirty_volumes: VecDeque<VolumeId>,
    mode: Mode,
    timers: BTreeSet<(Timestamp, VolumeId)>,
    /// Nodes whose state may have changed.
    pub changed_nodes: BTreeSet<NodeId>,
    /// Volumes with a planned change that waits for the write queue, or for the wave to be complete.
    pub deferred_volumes: BTreeSet<VolumeId>,
    /// Volumes that need a node for a new member.
    pub unplaced_volumes: BTreeSet<VolumeId>,
    /// Some node may have become eligible for `unplaced_volumes`.
    pub has_new_capacity: bool,
    pub nodes_with_waiting_resyncs: BTreeSet<NodeId>,
}

impl WorkQueues {
    pub fn get_next_timer(&self) -> Option<Timestamp> {
        self.timers.first().map(|&(time, _)| time)
    }

    /// Whether one call may leave dirty volumes to the next.
    pub fn is_stepwise(&self) -> bool {
        self.mode != Mode::Immediate
    }

    pub fn record_node_failure(&mut self) {
        self.mode = Mode::AfterFailure { is_sorted: false };
    }

    fn mark_dirty(&mut self, volume: &mut Volume) {
        if !std::mem::replace(&mut volume.is_dirty, true) {
            self.dirty_volumes.push_back(volume.get_record().id);
        }
    }
}

fn set_membership(set: &mut BTreeSet<VolumeId>, id: VolumeId, is_member: bool) -> bool {
    if is_member { set.insert(id) } else { set.remove(&id) }
}

impl Reconciler {
    pub(crate) fn mark_dirty(&mut self, id: VolumeId) {
        if let Some(volume) = self.volumes.get_mut(&id) {
            self.work.mark_dirty(volume);
        }
    }

    pub(crate) fn mark_node_dirty(&mut self, id: NodeId) {
        for volume in &self.nodes[&id].volumes {
            self.work.mark_dirty(self.volumes.get_mut(volume).expect("indexed volumes exist"));
        }
        self.work.changed_nodes.insert(id);
        self.work.has_new_capacity = true;
    }

    /// Marks the volumes of `host` that have a member on `node`.
    pub(crate) fn mark_path_dirty(&mut self, host: HostId, node: NodeId) {
        let node_volumes = &self.nodes[&node].volumes;
        let attached = self.hosts.get(&host).into_iter().flat_map(|host| host.namespaces.values());
        for id in attached.filter(|id| node_volumes.contains(id)) {
            self.work.mark_dirty(self.volumes.get_mut(id).expect("indexed volumes exist"));
        }
    }

    /// Reconciles the volume again no later than `time`.
    pub(crate) fn set_timer(&mut self, id: VolumeId, time: Timestamp) {
        let volume = self.get_volume_mut(id);
        if volume.timer.is_none_or(|current| time < current) {
            if let Some(previous) = volume.timer.replace(time) {
                self.work.timers.remove(&(previous, id));
            }
            self.work.timers.insert((time, id));
        }
    }

    pub(crate) fn retry_waiting_work(&mut self) {
        if std::mem::take(&mut self.work.has_new_capacity) {
            for id in std::mem::take(&mut self.work.unplaced_volumes) {
                self.mark_dirty(id);
            }
        }
        for (&id, node) in &mut self.nodes {
            node.active_resyncs.retain(|_, started_at| self.now < *started_at + RESYNC_SLOT_TIMEOUT);
            if node.record.is_shutdown_requested && !node.is_shutdown_permitted {
                self.work.changed_nodes.insert(id);
            }
        }
        self.expire_verifications();
        self.finish_secret_rotations();
        self.rollout_progress.is_dirty = true;
    }

    pub(crate) fn reconcile_all(&mut self) {
        while let Some(&(time, id)) = self.work.timers.first()
            && time <= self.now
        {
            self.work.timers.pop_first();
            if let Some(volume) = self.volumes.get_mut(&id) {
                volume.timer = None;
                self.work.mark_dirty(volume);
            }
        }
        loop {
            if !self.reconcile_dirty_volumes() {
                return;
            }
            self.plan_drain_moves();
            self.admit_resyncs();
            while self.can_write_planned_change()
                && let Some(id) = self.work.deferred_volumes.pop_first()
            {
                if self.volumes.contains_key(&id) {
                    self.reconcile_volume(id);
                }
            }
            self.check_changed_nodes();
            self.advance_rollout();
            if self.work.dirty_volumes.is_empty() {
                return;
            }
        }
    }

    /// Returns false if some are left for the next call.
    fn reconcile_dirty_volumes(&mut self) -> bool {
        if self.has_waiting_snapshots && !matches!(self.work.mode, Mode::AfterFailure { .. }) {
            // Each member's admission and first report dirty a volume again, so waiting merges that work.
            self.work.mode = Mode::AfterSnapshots;
            return false;
        }
        let mut count = 0;
        while !self.work.dirty_volumes.is_empty() {
            if self.work.is_stepwise() && count >= VOLUMES_PER_STEP {
                return false;
            }
            if let Mode::AfterFailure { is_sorted: is_sorted @ false } = &mut self.work.mode {
                *is_sorted = true;
                self.sort_dirty_volumes();
            }
            let id = self.work.dirty_volumes.pop_front().expect("the queue is not empty");
            if let Some(volume) = self.volumes.get_mut(&id) {
                volume.is_dirty = false;
                self.reconcile_volume(id);
            }
            count += 1;
        }
        self.work.mode = Mode::Immediate;
        true
    }

    /// Puts the busiest volumes first, and then failovers, which leave the nodes more to do than drops.
    fn sort_dirty_volumes(&mut self) {
        self.work.dirty_volumes.make_contiguous().sort_by_cached_key(|id| {
            let volume = self.volumes.get(id)?;
            Some((Reverse(volume.load_iops), !self.nodes[&volume.get_record().target_node].is_offline()))
        });
    }

    pub(crate) fn can_write_planned_change(&self) -> bool {
        self.has_planned_capacity() && self.is_wave_complete()
    }

    fn reconcile_volume(&mut self, id: VolumeId) {
        self.change_count += 1;
        self.confirm_volume_by_members(id);
        if self.volumes[&id].is_in_store && !self.is_volume_frozen(&self.volumes[&id]) {
            self.record_member_failures(id);
            self.reconcile_target(id);
            self.reconcile_move(id);
            self.reconcile_members(id);
        }
        self.refresh_volume(id);
    }

    /// Starts waiting resyncs, those of the least redundant volumes first.
    fn admit_resyncs(&mut self) {
        let (now, limit) = (self.now, self.config.max_resyncs_per_node);
        for node_id in std::mem::take(&mut self.work.nodes_with_waiting_resyncs) {
            while let Some(node) = self.nodes.get_mut(&node_id)
                && node.active_resyncs.len() < limit
                && let Some((_, id)) = node.waiting_resyncs.pop_first()
            {
                if node.volumes.contains(&id) {
                    node.active_resyncs.insert(id, now);
                    self.reconcile_volume(id);
                }
            }
            if self.nodes.get(&node_id).is_some_and(|node| !node.waiting_resyncs.is_empty()) {
                self.work.nodes_with_waiting_resyncs.insert(node_id);
            }
        }
    }

    /// Recomputes the volume's health, and its part in the state of its members' nodes.
    pub(crate) fn refresh_volume(&mut self, id: VolumeId) {
        let health = self.compute_health(&self.volumes[&id]);
        let volume = self.volumes.get_mut(&id).expect("the caller found the volume");
        *get_health_counter(&mut self.volume_counts, std::mem::replace(&mut volume.health, health)) -= 1;
        *get_health_counter(&mut self.volume_counts, health) += 1;
        let record = volume.get_record();
        for member in &record.members {
            let node = self.nodes.get_mut(&member.node).expect("members are on registered nodes");
            let is_move_pending = node.is_draining()
                && (member.node == record.target_node
                    || (!volume.has_served() && volume.stored.previous_targets.contains(&member.node)));
            let is_retirement_pending = node.is_retiring()
                && self.config.mechanisms.retirement
                && is_member_needed(volume, member, node);
            if set_membership(&mut node.pending_moves, id, is_move_pending)
                | set_membership(&mut node.pending_retirements, id, is_retirement_pending)
            {
                self.work.changed_nodes.insert(member.node);
            }
            if member.role.is_required() {
                node.active_resyncs.remove(&id);
            }
        }
    }

    fn compute_health(&self, volume: &Volume) -> VolumeHealth {
        let record = volume.get_record();
        // A switchover in progress is judged by the report of the old target.
        let status = if self.pacer.is_in_flight(record.id) { volume.status.as_ref() } else { None };
        let status = status.filter(|status| status.epoch < record.epoch).or(volume.get_epoch_status());
        if !record.is_initialized || status.is_some_and(|status| !status.is_initialized) {
            return VolumeHealth::Creating;
        }
        let is_serving = self.pacer.is_in_flight(record.id)
            || (self.is_target_running(volume)
                // A report outlasts its node for as long as a mass loss delays the verdict.
                && self.nodes[&record.target_node].is_reachable()
                && status.is_some_and(|status| status.phase == TargetPhase::Serving));
        let is_stalled = record
            .iter_required_members()
            .any(|member| volume.is_member_faulty(member) || self.nodes[&member.node].is_offline());
        if !is_serving || is_stalled {
            VolumeHealth::Unavailable
        } else if volume.count_members(Role::InSync) < usize::from(record.replica_count) {
            VolumeHealth::Degraded
        } else {
            VolumeHealth::Healthy
        }
    }

    /// Whether the process that owns the current epoch is not known to be gone.
    pub(crate) fn is_target_running(&self, volume: &Volume) -> bool {
        let node = &self.nodes[&volume.get_record().target_node];
        !node.is_offline() && node.record.run == volume.get_record().target_run
    }

    fn check_changed_nodes(&mut self) {
        for id in std::mem::take(&mut self.work.changed_nodes) {
            let Some(node) = self.nodes.get_mut(&id) else { continue };
            self.change_count += 1;
            self.rollout_progress.is_dirty = true;
            let state = node.get_state();
            let previous = node.logged_state.replace(state);
            if node.has_snapshot && previous != Some(state) && state >= NodeState::Drained {
                self.log_node_event(state.as_str(), id, format!("the node is {state}"));
            }
            self.check_shutdown(id);
        }
    }

    /// Lets a node exit once it is retired, or once waiting cannot retire it.
    fn check_shutdown(&mut self, id: NodeId) {
        let node = &self.nodes[&id];
        if !node.record.is_shutdown_requested || node.is_shutdown_permitted || !node.is_reachable() {
            return;
        }
        let reason =
            if self.nodes.values().all(|other| other.record.is_shutdown_requested || other.is_offline()) {
                "all nodes are stopping"
            } else if self.writes.is_pending(RecordKey::Node(id)) {
                return;
            } else if node.get_state() == NodeState::Retired {
                "it is retired"
            } else if self.is_wave_complete() && self.is_drain_stuck(node) {
                "its remaining volumes cannot leave it"
            } else {
                return;
            };
        self.get_node_mut(id).is_shutdown_permitted = true;
        self.send_message(id, ControllerMessage::ShutdownPermitted);
        self.log_node_event("shutdown-permitted", id, reason.into());
    }
}
