//! The level-triggered loop. It gives each component its turn, and applies the actions that they return.

use std::time::Duration;

use voldrain_types::control::ControllerMessage;
use voldrain_types::{Timestamp, VolumeId};

use crate::commands::Accepted;
use crate::degradation::links::degrade_link;
use crate::drain::{
    LabelKind, add_label, find_shutdown_reason, is_awaiting_shutdown, release_retirement, remove_label,
};
use crate::failover::reconcile_target;
use crate::failure_detector::{FailureDetector, apply_verdicts, is_leader_isolated};
use crate::moves::rebalance::{FinishedRebalance, Requester};
use crate::rollback::cold_start::advance_cold_start;
use crate::rollback::confirmation::confirm_volume_by_members;
use crate::state::LinkEvidence;
use crate::{Reconciler, Reply, rollout};

/// After a node's failure, one call reconciles this many volumes. The store and the nodes then work on
/// the first decisions while the others are still being made. The same applies while many nodes join.
const VOLUMES_PER_STEP: usize = 128;

/// How the dirty volumes are reconciled, until none is left.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    /// All in one call.
    #[default]
    Immediate,
    /// In steps, once no node waits for its snapshot.
    AfterSnapshots,
    /// In steps, without waiting for snapshots, and in the order in which I/O is likely to wait for them.
    AfterFailure,
}

impl Reconciler {
    /// Handles expired timers and everything that earlier inputs made dirty.
    pub fn process(&mut self, now: Timestamp) {
        self.advance_time(now);
        self.reconcile();
        // Last, so that each destination is checked against the state that the next transaction commits.
        if !self.cluster.writes.is_in_flight() {
            self.moves.start_switchovers(&mut self.cluster);
        }
    }

    /// Reports that the transaction in flight is durable.
    pub fn handle_transaction_committed(&mut self, now: Timestamp) {
        self.advance_time(now);
        let latency = self.cluster.finish_transaction();
        self.moves.pacer.record_store_latency(self.cluster.now, latency);
        self.commands.forget_committed_keys(&self.cluster);
        self.admit_joining_nodes();
        self.reconcile();
        self.finish_committed_commands();
    }

    /// Whether `process` has left snapshots or dirty volumes to its next call, which is due at once.
    /// Until then views may describe those volumes as they were before a node failed or joined.
    pub fn has_unfinished_work(&self) -> bool {
        self.streams.has_waiting_snapshots
            || self.mode != Mode::Immediate
            || self.cluster.work.has_new_failure
    }

    /// Whether most nodes have fallen silent, so that another controller may do better.
    pub fn is_isolated(&self) -> bool {
        is_leader_isolated(&self.cluster)
    }

    /// Whether most nodes have never connected to this leader, and some nodes reach a standby instead.
    pub fn is_unreached_beside_standby(&self) -> bool {
        let nodes = &self.cluster.nodes;
        let missing_count = nodes.values().filter(|node| !node.observed.has_joined).count();
        missing_count > nodes.len() / 2 && self.rollouts.measurements.do_nodes_reach_standby
    }

    /// Returns the latest time at which to call `process` and `poll_transaction` again.
    pub fn get_next_deadline(&self) -> Timestamp {
        let cluster = &self.cluster;
        [
            self.has_unfinished_work().then(|| cluster.now + Duration::from_micros(1)),
            cluster.work.get_next_timer(),
            self.rebalancer.get_next_deadline(),
            Some(cluster.wave.deadline),
            Some(cluster.writes.next_batch_at),
        ]
        .into_iter()
        .flatten()
        .filter(|&deadline| deadline > cluster.now)
        .fold(self.detector.get_next_check_time(), Timestamp::min)
    }

    pub(crate) fn advance_time(&mut self, now: Timestamp) {
        self.cluster.now = self.cluster.now.max(now);
        self.detector.discount_own_pause(&self.cluster);
    }

    fn reconcile(&mut self) {
        if self.cluster.now >= self.detector.get_next_check_time() {
            self.run_periodic_checks();
        }
        self.advance_snapshot_commands();
        if self.streams.has_waiting_snapshots {
            self.admit_joining_nodes();
        }
        self.announce_lease_waiver();
        self.advance_rebalance();
        self.cluster.advance_witness_progress();
        self.cluster.work.expire_timers(self.cluster.now);
        while self.reconcile_dirty_volumes() {
            self.moves.plan_wave(&mut self.cluster);
            self.reconcile_waiting_volumes();
            self.reconcile_changed_nodes();
            let outages = self.cluster.take_finished_outages();
            self.rollouts.record_outages(&self.cluster, outages);
            // An outdated rollout would remove the label of a node that is about to lose power.
            let is_current = !self.cluster.record.history.has_unreported_nodes();
            for id in self.rollouts.take_dirty_rollouts(&self.cluster).into_iter().filter(|_| is_current) {
                let actions = self.start_rollout_pass(id).advance(id);
                self.apply_rollout_actions(actions);
            }
            if !self.cluster.work.has_dirty_volumes() {
                break;
            }
        }
        self.cluster.flush_updates(&mut self.outputs);
        self.finish_saved_commands();
    }

    fn run_periodic_checks(&mut self) {
        let (had_delayed_snapshots, was_collecting) = (
            self.has_delayed_snapshots() || self.recovery.continuity.has_reconnections(),
            self.recovery.is_collecting(),
        );
        self.check_continuity();
        self.recovery.advance(&mut self.cluster);
        advance_cold_start(&mut self.cluster, &self.rollouts.measurements);
        if had_delayed_snapshots {
            self.admit_joining_nodes();
        }
        if was_collecting && !self.recovery.is_collecting() {
            // The collection refused every node, which is no evidence of a failure.
            self.detector.restart(&self.cluster);
        }
        self.detector.schedule_next_check(self.cluster.now);
        self.send_heartbeats();
        self.recovery.settle_revision(&mut self.cluster);
        if self.recovery.is_collecting() {
            return;
        }
        self.disks.run_periodic_checks(&mut self.cluster);
        crate::reactions::update_fleet_limits(&mut self.cluster);
        for check in FailureDetector::CHECKS {
            let verdicts = check(&mut self.detector, &self.cluster);
            apply_verdicts(&mut self.cluster, verdicts);
        }
        for (id, evidence) in self.detector.check_failed_links(&self.cluster) {
            self.degradation.exclude_node(&mut self.cluster, id, evidence);
        }
        for ends in self.detector.list_cut_links(&self.cluster) {
            degrade_link(&mut self.cluster, ends, LinkEvidence::Cut);
        }
        self.degradation.run_periodic_checks(&mut self.cluster);
        self.shedder.run_periodic_checks(&mut self.cluster);
        crate::record_holders::update_holders(&mut self.cluster);
        crate::rollback::witnesses::update_witnesses(&mut self.cluster);
        self.cluster.merge_tombstones();
        self.cluster.write_store_positions();
        self.cluster.complete_applied_fences();
        self.cluster.work.retry_unplaced_volumes();
        self.membership.resyncs.expire_slots(self.cluster.now);
        let stopping = self.cluster.nodes.values().filter(|node| is_awaiting_shutdown(node));
        self.cluster.work.changed_nodes.extend(stopping.map(|node| node.record.id));
        self.outputs.extend(self.commands.verifications.expire(self.cluster.now));
        self.outputs.extend(self.commands.allocations.expire_queries(self.cluster.now));
        self.outputs.extend(self.commands.repositories.expire_queries(&self.cluster));
        self.host_access.advance_initiators(&mut self.cluster);
        self.start_background_work();
        self.host_access.finish_rotations(&mut self.cluster);
        for (host, node) in self.host_access.take_revoked_associations(&self.cluster) {
            self.send_message(node, ControllerMessage::EndUnassignedAssociation { host });
        }
        self.rollouts.mark_dirty();
    }

    fn start_background_work(&mut self) {
        crate::demotion::apply_default_setting(&mut self.cluster);
        self.upgrade_groups.advance(&mut self.cluster);
        self.background_moves.advance(&mut self.cluster);
        for id in self
            .verification_schedule
            .list_due_volumes(&self.cluster, self.commands.verifications.iter_volumes())
        {
            // A volume that cannot be compared now stays due.
            if let Ok((node, message)) = self.commands.verifications.start(&mut self.cluster, None, id) {
                self.send_message(node, message);
            }
        }
    }

    /// Returns false if some are left for the next call.
    fn reconcile_dirty_volumes(&mut self) -> bool {
        let mut count = 0;
        loop {
            if std::mem::take(&mut self.cluster.work.has_new_failure) {
                self.mode = Mode::AfterFailure;
                self.cluster.sort_dirty_volumes();
            }
            if self.streams.has_waiting_snapshots && self.mode != Mode::AfterFailure {
                // Each member's admission and first report dirty a volume again, so waiting merges that work.
                self.mode = Mode::AfterSnapshots;
                return false;
            }
            if self.mode != Mode::Immediate
                && count >= VOLUMES_PER_STEP
                && self.cluster.work.has_dirty_volumes()
            {
                return false;
            }
            let Some(id) = self.cluster.work.pop_dirty_volume() else { break };
            self.reconcile_volume(id);
            count += 1;
        }
        self.mode = Mode::Immediate;
        true
    }

    /// Continues the volumes that have waited for a resync slot or for room in the write queue.
    fn reconcile_waiting_volumes(&mut self) {
        for node in self.membership.resyncs.list_waiting_nodes() {
            while let Some(id) = self.membership.resyncs.admit_next(&self.cluster, node) {
                self.reconcile_volume(id);
            }
        }
        while let Some(id) = self.membership.pop_deferred_volume(&self.cluster) {
            self.reconcile_volume(id);
        }
    }

    /// Every decision about one volume, the most urgent first.
    fn reconcile_volume(&mut self, id: VolumeId) {
        let cluster = &mut self.cluster;
        self.background_moves.index_volume(cluster, id);
        self.verification_schedule.index_volume(cluster, id);
        cluster.witness_progress.waiting_volumes.remove(&id);
        if !cluster.volumes.contains_key(&id) {
            return self.membership.resyncs.forget_volume(id);
        }
        cluster.change_count += 1;
        confirm_volume_by_members(cluster, id);
        let (volume, mut message, mut is_expired) = (&cluster.volumes[&id], None, false);
        if volume.is_in_store && !self.recovery.is_volume_frozen(cluster, volume) {
            let placement_failure = volume.placement_failure;
            let verdicts = self.detector.record_member_failures(cluster, id);
            apply_verdicts(cluster, verdicts);
            crate::min_positions::record_min_position(cluster, id);
            crate::min_positions::record_unused_epoch(cluster, id);
            cluster.forget_applied_detaches(id);
            reconcile_target(cluster, id);
            self.moves.reconcile_volume(cluster, id);
            crate::replica_moves::reconcile_volume(cluster, id);
            crate::demotion::reconcile_volume(cluster, id);
            self.membership.reconcile_volume(cluster, id);
            crate::growth::reconcile_volume(cluster, id);
            crate::snapshot_space::reconcile_volume(cluster, id);
            message = crate::fills::reconcile_volume(cluster, id);
            is_expired = self.commands.snapshots.is_volume_expired(cluster, id);
            // The failover and the membership both set it, so only a change over the whole pass ever settles.
            if cluster.volumes[&id].placement_failure != placement_failure {
                cluster.work.mark_dirty(id);
            }
        }
        cluster.refresh_volume(id);
        if is_expired {
            crate::commands::remove_volume(cluster, None, id, "deleted with its last snapshot".into());
        } else if let Some((node, message)) = message {
            self.send_message(node, message);
        }
    }

    fn reconcile_changed_nodes(&mut self) {
        for id in std::mem::take(&mut self.cluster.work.changed_nodes) {
            if !self.cluster.nodes.contains_key(&id) {
                continue;
            }
            self.cluster.announce_node_state(id);
            self.rollouts.mark_dirty();
            if let Some(reason) = find_shutdown_reason(&self.cluster, &self.cluster.nodes[&id])
                && !self.streams.lease_waiver.is_pending()
            {
                self.cluster.observe_node(id).is_shutdown_permitted = true;
                self.send_message(id, ControllerMessage::ShutdownPermitted);
                self.cluster.log_node_event("shutdown-permitted", id, reason.into());
            }
        }
    }

    fn advance_rebalance(&mut self) {
        match self.rebalancer.advance(&mut self.cluster) {
            Some(FinishedRebalance::Command(id, plan)) => {
                self.accept_command(id, Accepted::with_reply(Reply::Plan(plan)))
            }
            Some(FinishedRebalance::Rollout) => self.rollouts.mark_dirty(),
            None => {}
        }
    }

    pub(crate) fn start_rollout_pass(&mut self, id: u64) -> rollout::Pass<'_> {
        let Self { cluster, rollouts, disks, recovery, moves, rebalancer, .. } = self;
        let (measurements, progress) = (&rollouts.measurements, rollouts.progress.entry(id).or_default());
        rollout::Pass {
            cluster,
            disks,
            recovery,
            moves,
            rebalancer,
            measurements,
            progress,
            actions: Vec::new(),
        }
    }

    pub(crate) fn apply_rollout_actions(&mut self, actions: Vec<rollout::Action>) {
        for action in actions {
            let cluster = &mut self.cluster;
            match action {
                rollout::Action::Retire { node, label, details } => {
                    add_label(cluster, rollout::ACTOR, node, &label, LabelKind::Retire, details)
                }
                rollout::Action::ReleaseRetirement { node, label } => {
                    release_retirement(cluster, rollout::ACTOR, node, &label)
                }
                rollout::Action::RemoveLabel { actor, node, label } => {
                    remove_label(cluster, &actor, node, &label)
                }
                rollout::Action::Log { actor, node, message } => {
                    cluster.log_event("rollout", actor.as_deref(), node, None, message)
                }
                rollout::Action::MoveReplica { volume, source, destination } => {
                    let reason = "all its replicas are in one wave of a rollout";
                    crate::replica_moves::move_replica(cluster, volume, source, destination, None, reason)
                }
                rollout::Action::Save(record) => {
                    if cluster.put_rollout(*record) {
                        cluster.remove_oldest_rollouts(rollout::MAX_ROLLOUT_COUNT);
                        self.rollouts.mark_dirty();
                    }
                }
                rollout::Action::Rebalance { tolerance_percent } => {
                    self.rebalancer.enqueue(Requester::Rollout { tolerance_percent });
                    self.advance_rebalance();
                }
            }
        }
    }
}
