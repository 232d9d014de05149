//! The durable state machine of a rollout: retire a wave, offer its nodes to the runner, wait for
//! their restart and catch-up, uncordon them, go on, and rebalance at the end.
//!
//! Invariants:
//! - A rollout's next wave starts only when its previous one is complete.
//! - No two unfinished rollouts have yet to restart the same node.
//! - A command's start is committed, under the runner's claim, before the command runs.
//! - A node whose command may have started stays retired until the command has succeeded and the node has restarted,
//!   or an operator decides. If the command's runner is lost, or the command has lost its connection, a later
//!   restart stands for its result only with evidence: a check or, after a lost connection, a new release.
//! - Any other node is released when the rollout is paused, has lost its runner or has no time left, and when
//!   the node could no longer be chosen for a wave.
//! - A start is repeated only after its runner has reported the outcome, or on an operator's order.

mod abort;
mod claim;
mod commands;
mod copies;
mod entries;
mod gate;
mod hold;
mod measurements;
mod schedule;
mod start;
mod stop_conditions;
mod timers;
mod tolerance;
mod waves;
mod window;

use std::collections::BTreeMap;

use voldrain_api::{self as api, ApiError, ErrorKind, HoldReason, NodeState, RolloutState};
use voldrain_types::{LongWait, NodeId, Timestamp, VolumeId, WaitCause, WaitSource};

pub(crate) use self::abort::describe_abort;
use self::claim::ClaimTimer;
use self::gate::ExcessivePauses;
pub(crate) use self::hold::{Hold, VolumeCause};
pub use self::measurements::{FleetMeasurements, SlowVolume};
pub(crate) use self::schedule::{Availability, describe_undecided_nodes};
pub(crate) use self::start::prepare_rollout;
use self::timers::ConditionTimers;
pub(crate) use self::waves::is_volume_inside;
pub(crate) use self::window::estimate_wave_duration;
use crate::disks::DiskAdmission;
use crate::moves::Moves;
use crate::moves::rebalance::Rebalancer;
use crate::rollback::RollbackRecovery;
use crate::state::{ClusterState, Outage};
use crate::validation::quote_text;
use crate::{LabelDetails, RolloutRecord, RolloutStep};

/// How close to the mean the final rebalance brings each node's target count. Fewer waves leave a larger
/// share of the nodes empty, and the lower tolerance would then exceed 1.5 moves a volume.
const LONG_ROLLOUT_TOLERANCE_PERCENT: u64 = 10;
const SHORT_ROLLOUT_TOLERANCE_PERCENT: u64 = 20;
const MIN_LONG_ROLLOUT_WAVE_COUNT: u32 = 20;
/// Bounds the outages that are kept for a driver that does not take them.
const MAX_BUFFERED_OUTAGE_COUNT: usize = 100_000;
pub(crate) const MAX_ROLLOUT_COUNT: usize = 16;
pub(crate) const ACTOR: &str = voldrain_api::ROLLOUT_ACTOR;

#[derive(Default)]
pub(crate) struct Rollouts {
    is_dirty: bool,
    pub measurements: FleetMeasurements,
    /// The outages that the driver has not taken, by their target's node.
    pub outage_waits: Vec<(NodeId, LongWait)>,
    /// By the rollout's id.
    pub progress: BTreeMap<u64, Progress>,
}

/// The part of a rollout's progress that a new leader starts again.
#[derive(Default)]
pub(crate) struct Progress {
    timers: ConditionTimers,
    claim_timer: ClaimTimer,
    /// Set once the final rebalance is requested, to the number of moves that were abandoned before it.
    abandoned_count_before_rebalance: Option<u64>,
    hold: Option<Hold>,
    held_since: Timestamp,
    logged_hold_reason: Option<HoldReason>,
    next_check_at: Timestamp,
    /// When a node last returned to a fleet under load.
    settling_since: Option<Timestamp>,
    excessive_pauses: Option<ExcessivePauses>,
}

impl Rollouts {
    /// A new leader has no measurements yet, so each rollout that has restarted nodes waits for its settle time.
    pub fn new(cluster: &ClusterState) -> Self {
        let build_progress = |rollout: &RolloutRecord| Progress {
            settling_since: (rollout.wave > 0).then_some(cluster.now),
            excessive_pauses: ExcessivePauses::from_record(rollout, cluster.now),
            ..Default::default()
        };
        Self {
            progress: cluster
                .iter_active_rollouts()
                .map(|rollout| (rollout.id, build_progress(rollout)))
                .collect(),
            ..Default::default()
        }
    }

    pub fn mark_dirty(&mut self) {
        self.is_dirty = true;
    }

    /// Returns the ids of the rollouts that need a pass.
    pub fn take_dirty_rollouts(&mut self, cluster: &ClusterState) -> Vec<u64> {
        if !std::mem::take(&mut self.is_dirty) {
            return Vec::new();
        }
        let ids = Vec::from_iter(cluster.iter_active_rollouts().map(|rollout| rollout.id));
        self.progress.retain(|id, _| ids.contains(id));
        ids
    }

    pub fn set_measurements(&mut self, cluster: &ClusterState, measurements: FleetMeasurements) {
        self.measurements = measurements;
        self.record_pauses(cluster, |gate, rollout| gate.find_excessive_pauses(rollout));
    }

    /// A target returns its requests to their hosts after 2 s, so no measurement of a node shows a longer outage.
    pub fn record_outages(&mut self, cluster: &ClusterState, outages: Vec<Outage>) {
        self.record_pauses(cluster, |gate, rollout| gate.find_excessive_outages(rollout, &outages));
        self.outage_waits.extend(outages.into_iter().map(|outage| {
            let wait = LongWait {
                volume_name: Some(outage.volume_name),
                ended_at_ms: cluster.get_unix_time_ms(),
                duration: outage.duration,
                source: WaitSource { cause: WaitCause::Activation, node: outage.target_node },
                ..Default::default()
            };
            (outage.target_node, wait)
        }));
        self.outage_waits.truncate(MAX_BUFFERED_OUTAGE_COUNT);
    }

    fn record_pauses(
        &mut self,
        cluster: &ClusterState,
        find_pauses: impl Fn(&gate::Gate, &RolloutRecord) -> Option<ExcessivePauses>,
    ) {
        let gate = gate::Gate { cluster, measurements: &self.measurements };
        for rollout in cluster.iter_active_rollouts() {
            if let Some(pauses) = find_pauses(&gate, rollout) {
                self.progress.entry(rollout.id).or_default().excessive_pauses = Some(pauses);
                self.is_dirty = true;
            }
        }
    }

    pub fn build_runner_view(&self, rollout: &RolloutRecord) -> Option<api::RolloutRunner> {
        let claim = rollout.claim.as_ref()?;
        let timer = self.progress.get(&rollout.id).map(|progress| &progress.claim_timer);
        Some(timer.unwrap_or(&ClaimTimer::default()).build_view(claim))
    }

    pub fn get_hold(&self, rollout: &RolloutRecord) -> Option<&Hold> {
        self.progress.get(&rollout.id)?.hold.as_ref().filter(|_| !rollout.has_wave_in_progress())
    }
}

/// What a rollout asks the reconciler to do, in order.
pub(crate) enum Action {
    Retire { node: NodeId, label: String, details: LabelDetails },
    ReleaseRetirement { node: NodeId, label: String },
    RemoveLabel { actor: String, node: NodeId, label: String },
    Log { actor: Option<String>, node: Option<NodeId>, message: String },
    Rebalance { tolerance_percent: u64 },
    MoveReplica { volume: VolumeId, source: NodeId, destination: crate::placement::Location },
    Save(Box<RolloutRecord>),
}

/// One command, or one pass over an unfinished rollout. It works on a copy of the record and collects actions, so
/// it does not see their effects, and a refused command has none.
pub(crate) struct Pass<'a> {
    pub cluster: &'a ClusterState,
    pub disks: &'a DiskAdmission,
    pub recovery: &'a RollbackRecovery,
    pub moves: &'a Moves,
    pub rebalancer: &'a Rebalancer,
    pub measurements: &'a FleetMeasurements,
    pub progress: &'a mut Progress,
    pub actions: Vec<Action>,
}

pub fn find_rollout<'a>(cluster: &'a ClusterState, label: &str) -> Result<&'a RolloutRecord, ApiError> {
    let rollout = cluster.rollouts.values().rev().find(|rollout| rollout.label == label);
    rollout
        .ok_or_else(|| ApiError::new(ErrorKind::NotFound, format!("rollout {} not found", quote_text(label))))
}

fn reject_action<T>(kind: ErrorKind, message: String) -> Result<T, ApiError> {
    Err(ApiError::new(kind, message))
}

impl Pass<'_> {
    fn log(&mut self, actor: Option<&str>, node: Option<NodeId>, message: String) {
        self.actions.push(Action::Log { actor: actor.map(str::to_owned), node, message });
    }

    fn retire(&mut self, node: NodeId, label: &str) {
        let claim = find_rollout(self.cluster, label).ok().and_then(|rollout| rollout.claim.as_ref());
        let details = LabelDetails {
            crashed_run: None,
            owner: claim.map_or(ACTOR, |claim| &claim.actor).to_owned(),
            reason: Some("a rollout restarts the node".into()),
            created_at_ms: self.cluster.get_unix_time_ms(),
        };
        self.actions.push(Action::Retire { node, label: label.to_owned(), details });
    }

    fn remove_label(&mut self, actor: &str, node: NodeId, label: &str) {
        self.actions.push(Action::RemoveLabel { actor: actor.to_owned(), node, label: label.to_owned() });
    }

    fn set_rollout_state(
        &mut self,
        actor: Option<&str>,
        rollout: &mut RolloutRecord,
        state: RolloutState,
        message: Option<String>,
    ) {
        let cause = message.as_ref().map(|message| format!(": {message}")).unwrap_or_default();
        self.log(actor, None, format!("rollout {} is {state}{cause}", rollout.label));
        rollout.state = state;
        rollout.message = message;
        (self.progress.hold, self.progress.abandoned_count_before_rebalance) = (None, None);
        if rollout.is_finished() {
            rollout.claim = None;
        }
    }

    /// Leaves a node behind, unless its command may still stop it, or it is down and a volume needs it.
    fn skip_node(&mut self, actor: &str, rollout: &mut RolloutRecord, index: usize) -> Result<(), ApiError> {
        let entry = &rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        let name = &node.record.name;
        if let Some(risk) = abort::describe_stop_risk(self.cluster, rollout, entry) {
            return reject_action(ErrorKind::Unsafe, format!("node {name} cannot be left behind: {risk}"));
        }
        if !node.is_reachable() {
            let volumes = self.cluster.iter_node_volumes(node);
            let mut unavailable = volumes.filter(|volume| volume.health == api::VolumeHealth::Unavailable);
            if let Some(volume) = unavailable.next() {
                let message = format!(
                    "node {name} cannot be left behind: volume {} is unavailable",
                    volume.get_record().name
                );
                return reject_action(ErrorKind::Unsafe, message);
            }
        }
        let release = rollout.get_patched_release(&node.record).to_owned();
        let (entry, label) = (&mut rollout.entries[index], &rollout.label);
        (entry.step, entry.is_deferred) = (RolloutStep::Skipped, false);
        entry.unpatched_release.get_or_insert(release);
        self.remove_label(actor, entry.node, label);
        self.log(Some(actor), Some(entry.node), format!("rollout {label} left the node behind"));
        Ok(())
    }

    pub fn advance(mut self, id: u64) -> Vec<Action> {
        let mut rollout = self.cluster.rollouts[&id].clone();
        self.progress.timers.start_pass();
        self.expire_claim(&mut rollout);
        self.get_gate().remove_recovered_exemptions(&mut rollout);
        let pauses = self.progress.excessive_pauses.as_ref();
        rollout.excessive_pauses =
            pauses.map(|pauses| pauses.list_stored_volumes(self.cluster.now)).unwrap_or_default();
        for index in 0..rollout.entries.len() {
            let entry = &mut rollout.entries[index];
            if !self.cluster.nodes.contains_key(&entry.node) {
                if entry.step != RolloutStep::Done {
                    (entry.step, entry.is_deferred) = (RolloutStep::Skipped, false);
                }
            } else {
                self.defer_slow_catch_up(&mut rollout, index);
                self.advance_entry(&mut rollout, index);
            }
        }
        if rollout.is_aborting {
            self.advance_abort(ACTOR, &mut rollout);
        }
        if rollout.state != RolloutState::Running || rollout.is_runner_missing() {
            rollout.wave_started_at_ms = None;
        }
        let has_stop_condition = self.check_stop_conditions(&mut rollout);
        if rollout.state == RolloutState::Running && !has_stop_condition {
            self.advance_wave(&mut rollout);
        }
        if rollout.state == RolloutState::Rebalancing {
            self.advance_final_rebalance(&mut rollout);
        }
        self.actions.push(Action::Save(Box::new(rollout)));
        self.actions
    }

    fn expire_claim(&mut self, rollout: &mut RolloutRecord) {
        // Until then renewals are refused or wait.
        if self.recovery.is_collecting() || self.recovery.is_listening() {
            return;
        }
        let timer = &mut self.progress.claim_timer;
        timer.advance_time(self.cluster.now);
        if let Some(claim) = rollout.claim.take_if(|claim| timer.has_expired(claim)) {
            let message = format!("the claim of {} on rollout {} expired", claim.description, rollout.label);
            self.log(None, None, message);
        }
    }

    fn advance_wave(&mut self, rollout: &mut RolloutRecord) {
        if rollout.has_wave_in_progress() {
            let mut draining: Vec<_> =
                rollout.entries.iter_mut().filter(|entry| entry.step == RolloutStep::Draining).collect();
            if draining.iter().all(|entry| self.cluster.nodes[&entry.node].get_state() == NodeState::Retired)
            {
                draining.retain(|entry| entry.message.is_none());
                draining.iter_mut().for_each(|entry| entry.step = RolloutStep::Ready);
            }
            return self.prepare_next_wave(rollout);
        }
        window::record_wave_end(self.cluster, rollout);
        // Until this pass has removed its labels, the gate would exempt the wave that has just ended.
        if !self.cluster.rollouts[&rollout.id].has_wave_in_progress() {
            self.start_next_wave(rollout);
        }
    }

    fn advance_final_rebalance(&mut self, rollout: &mut RolloutRecord) {
        let abandoned_count = self.moves.get_abandoned_count();
        match self.progress.abandoned_count_before_rebalance {
            // A new leader first hears from the nodes.
            None if describe_undecided_nodes(self.cluster).is_some()
                || self.rebalancer.check_capacity().is_err() => {}
            None => {
                let tolerance_percent = if rollout.wave >= MIN_LONG_ROLLOUT_WAVE_COUNT {
                    LONG_ROLLOUT_TOLERANCE_PERCENT
                } else {
                    SHORT_ROLLOUT_TOLERANCE_PERCENT
                };
                self.progress.abandoned_count_before_rebalance = Some(abandoned_count);
                self.actions.push(Action::Rebalance { tolerance_percent });
            }
            Some(_) if self.rebalancer.has_rollout_job() || self.cluster.count_pending_moves() > 0 => {}
            Some(count_before) => {
                let message = (abandoned_count > count_before).then(|| {
                    let count = abandoned_count - count_before;
                    format!("the final rebalance abandoned {count} moves; run `voldrain rebalance`")
                });
                self.set_rollout_state(None, rollout, RolloutState::Completed, message);
            }
        }
    }
}
