//! The durable state machine of a rollout: retire a wave, offer its nodes to the runner, wait for
//! their restart and catch-up, uncordon them, go on, and rebalance at the end.
//!
//! Invariants:
//! - At most one rollout is unfinished. Its next wave starts only when the previous one is complete.
//! - A command's start is committed, under the runner's claim, before the command runs.
//! - A node whose command may have started stays retired until it restarts or an operator decides.
//! - A start is repeated only after its runner has reported the outcome, or on an operator's order.

mod claim;
mod commands;
mod holds;
mod record;
mod timers;
mod view;

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{self as api, ApiError, ErrorKind, NodeState, RolloutNodePhase as Phase, RolloutState};

use self::claim::ClaimTimer;
pub use self::record::{RolloutEntry, RolloutRecord, RolloutStep, RunnerClaim};
use self::timers::{ConditionTimers, NodeCondition};
use crate::commands::quote_text;
use crate::commit::Priority;
use crate::node::Node;
use crate::rebalance::Requester;
use crate::{Reconciler, RecordKey};

/// How long a node that has caught up waits for its hosts to reconnect, so that it is a destination
/// in the next wave.
const HOST_RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How close to the mean the final rebalance brings each node's target count. Fewer waves leave a larger
/// share of the nodes empty, and the lower tolerance would then exceed 1.5 moves a volume.
const LONG_ROLLOUT_TOLERANCE_PERCENT: u64 = 10;
const SHORT_ROLLOUT_TOLERANCE_PERCENT: u64 = 20;
const MIN_LONG_ROLLOUT_WAVE_COUNT: u32 = 20;
const ACTOR: &str = "rollout";

/// The part of a rollout's progress that a new leader starts again.
#[derive(Default)]
pub(crate) struct RolloutProgress {
    pub is_dirty: bool,
    timers: ConditionTimers,
    claim_timer: ClaimTimer,
    /// Set once the final rebalance is requested, to the number of moves that were abandoned before it.
    abandoned_count_before_rebalance: Option<u64>,
}

fn reject_action<T>(kind: ErrorKind, message: String) -> Result<T, ApiError> {
    Err(ApiError::new(kind, message))
}

impl Reconciler {
    fn find_active_rollout(&self) -> Option<&RolloutRecord> {
        self.rollouts.values().next_back().filter(|rollout| !rollout.is_finished())
    }

    fn find_rollout(&self, label: &str) -> Result<&RolloutRecord, ApiError> {
        let rollout = self.rollouts.values().rev().find(|rollout| rollout.label == label);
        rollout.ok_or_else(|| {
            ApiError::new(ErrorKind::NotFound, format!("rollout {} not found", quote_text(label)))
        })
    }

    /// Tells the planner when the active rollout drains each node.
    pub(crate) fn index_rollout_waves(&mut self) {
        let entries = self.find_active_rollout().into_iter().flat_map(|rollout| &rollout.entries);
        let last_wave = entries.clone().map(|entry| entry.wave).max().unwrap_or(1);
        let pending: BTreeMap<_, _> = entries
            .filter(|entry| entry.step == RolloutStep::Pending)
            .map(|entry| (entry.node, entry.wave))
            .collect();
        for (id, node) in &mut self.nodes {
            node.pending_rollout_percent = pending.get(id).map(|wave| 100 * wave / last_wave);
        }
    }

    fn save_rollout(&mut self, rollout: RolloutRecord) {
        if self.rollouts.get(&rollout.id) != Some(&rollout) {
            // Queued after the labels that it refers to, so it is never committed before them.
            self.writes.enqueue_last(RecordKey::Rollout(rollout.id), Priority::Command);
            self.rollouts.insert(rollout.id, rollout);
            self.index_rollout_waves();
            self.rollout_progress.is_dirty = true;
            self.change_count += 1;
        }
    }

    fn set_rollout_state(
        &mut self,
        actor: Option<&str>,
        rollout: &mut RolloutRecord,
        state: RolloutState,
        message: Option<String>,
    ) {
        let cause = message.as_ref().map(|message| format!(": {message}")).unwrap_or_default();
        self.log_event("rollout", actor, None, None, format!("rollout {} is {state}{cause}", rollout.label));
        rollout.state = state;
        rollout.message = message;
        if rollout.is_finished() {
            rollout.claim = None;
        }
    }

    /// Leaves a node behind, unless it is down and a volume needs it.
    fn skip_node(&mut self, actor: &str, label: &str, entry: &mut RolloutEntry) -> Result<(), ApiError> {
        let node = &self.nodes[&entry.node];
        let name = &node.record.name;
        if !node.is_reachable() {
            let volumes = node.volumes.iter().map(|id| &self.volumes[id]);
            let mut unavailable = volumes.filter(|volume| volume.health == api::VolumeHealth::Unavailable);
            if let Some(volume) = unavailable.next() {
                let message = format!(
                    "node {name} cannot be left behind: volume {} is unavailable",
                    volume.get_record().name
                );
                return reject_action(ErrorKind::Unsafe, message);
            }
        }
        entry.step = RolloutStep::Skipped;
        self.remove_label(actor, entry.node, label);
        self.log_event(
            "rollout",
            Some(actor),
            Some(entry.node),
            None,
            format!("rollout {label} left the node behind"),
        );
        Ok(())
    }

    pub(crate) fn advance_rollout(&mut self) {
        if !std::mem::take(&mut self.rollout_progress.is_dirty) {
            return;
        }
        let Some(mut rollout) = self.find_active_rollout().cloned() else { return };
        self.rollout_progress.timers.start_pass();
        self.expire_claim(&mut rollout);
        for index in 0..rollout.entries.len() {
            let entry = &mut rollout.entries[index];
            if !self.nodes.contains_key(&entry.node) {
                if entry.step != RolloutStep::Done {
                    entry.step = RolloutStep::Skipped;
                }
            } else if entry.step.is_in_progress() {
                self.advance_entry(&mut rollout, index);
            }
        }
        let has_hazard = self.check_hazards(&mut rollout);
        if rollout.state == RolloutState::Running && !has_hazard {
            self.advance_wave(&mut rollout);
        }
        if rollout.state == RolloutState::Rebalancing {
            self.advance_final_rebalance(&mut rollout);
        }
        self.save_rollout(rollout);
    }

    fn expire_claim(&mut self, rollout: &mut RolloutRecord) {
        // Until then renewals are refused or wait.
        if self.rollback.is_collecting() || self.rollback.is_listening() {
            return;
        }
        let timer = &mut self.rollout_progress.claim_timer;
        timer.advance_time(self.now);
        if let Some(claim) = rollout.claim.take_if(|claim| timer.has_expired(claim)) {
            let message = format!("the claim of {} on rollout {} expired", claim.description, rollout.label);
            self.log_event("rollout", None, None, None, message);
        }
    }

    fn advance_entry(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let is_unresolved = rollout.get_phase(&rollout.entries[index]) == Phase::Unresolved;
        let entry = &mut rollout.entries[index];
        let node = &self.nodes[&entry.node];
        match entry.step {
            RolloutStep::Draining | RolloutStep::Ready => {
                if !node.record.drain_labels.contains_key(&rollout.label) {
                    entry.step = RolloutStep::Draining;
                    if rollout.state == RolloutState::Running {
                        let message =
                            format!("its label was removed from {}; resume or abort it", node.record.name);
                        self.set_rollout_state(None, rollout, RolloutState::Paused, Some(message));
                    }
                } else if node.get_state() != NodeState::Retired
                    || !node.record.is_retiring_for(&rollout.label)
                {
                    entry.step = RolloutStep::Draining;
                    self.add_drain_label(ACTOR, entry.node, &rollout.label, true);
                }
            }
            RolloutStep::Started { run, .. }
            | RolloutStep::Failed { run }
            | RolloutStep::Restarting { run } => {
                let is_restarting = matches!(entry.step, RolloutStep::Restarting { .. });
                if node.record.run != run {
                    // The label stays, so the node catches up and gets no target yet.
                    self.release_retirement(ACTOR, entry.node, &rollout.label);
                    if is_restarting || is_unresolved {
                        entry.step = RolloutStep::CatchingUp;
                    }
                } else if is_restarting || (is_unresolved && !node.is_reachable()) {
                    self.skip_late_node(rollout, index, NodeCondition::NotRestarted);
                }
            }
            RolloutStep::CatchingUp => {
                // The migration of a store may have marked every label of the node as retiring.
                self.release_retirement(ACTOR, entry.node, &rollout.label);
                self.advance_catch_up(rollout, index);
            }
            RolloutStep::Pending | RolloutStep::Done | RolloutStep::Skipped => {}
        }
    }

    fn advance_catch_up(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let entry = &mut rollout.entries[index];
        let node = &self.nodes[&entry.node];
        if !node.is_reachable() {
            return self.skip_late_node(rollout, index, NodeCondition::OfflineDuringCatchUp);
        }
        let other_labels = Vec::from_iter(node.record.iter_retire_labels()).join(", ");
        entry.message = if !other_labels.is_empty() {
            Some(format!("it restarted, and catches up once these labels are removed: {other_labels}"))
        } else if !self.is_node_in_sync(node) {
            return;
        } else if self.has_all_host_paths(node) {
            None
        } else {
            let condition = NodeCondition::HostsNotReconnected;
            if self.rollout_progress.timers.measure_duration(entry.node, condition, self.now)
                < HOST_RECONNECT_TIMEOUT
            {
                return;
            }
            Some(format!(
                "it is in sync, but a host had not reconnected to it after {HOST_RECONNECT_TIMEOUT:?}"
            ))
        };
        entry.step = RolloutStep::Done;
        self.remove_label(ACTOR, entry.node, &rollout.label);
    }

    fn has_all_host_paths(&self, node: &Node) -> bool {
        node.volumes.iter().map(|id| &self.volumes[id]).all(|volume| {
            let record = volume.get_record();
            record.find_member(node.record.id).is_some_and(|member| !member.is_full())
                || self.find_host_without_path(volume, record.target_node, node.record.id).is_none()
        })
    }

    /// Leaves the node behind once `condition` has held for the rollout's `late_node_timeout`.
    fn skip_late_node(&mut self, rollout: &mut RolloutRecord, index: usize, condition: NodeCondition) {
        let duration =
            self.rollout_progress.timers.measure_duration(rollout.entries[index].node, condition, self.now);
        // A skip would hide the hazard, and the next wave would meet it too.
        if rollout.late_node_timeout.is_none_or(|timeout| duration < timeout)
            || self.find_hazard(rollout.entries[index].node).is_some()
        {
            return;
        }
        let entry = &mut rollout.entries[index];
        entry.message = Some(match self.skip_node(ACTOR, &rollout.label, entry) {
            Err(error) => error.message,
            Ok(()) if condition == NodeCondition::NotRestarted => "it did not restart in time".into(),
            Ok(()) => "it restarted, went offline again, and did not return in time".into(),
        });
    }

    fn advance_wave(&mut self, rollout: &mut RolloutRecord) {
        if rollout.entries.iter().any(|entry| entry.step.is_in_progress()) {
            let mut draining: Vec<_> =
                rollout.entries.iter_mut().filter(|entry| entry.step == RolloutStep::Draining).collect();
            if draining.iter().all(|entry| self.nodes[&entry.node].get_state() == NodeState::Retired) {
                draining.iter_mut().for_each(|entry| entry.step = RolloutStep::Ready);
            }
            return;
        }
        let Some(wave) = rollout.find_next_wave() else {
            return self.set_rollout_state(None, rollout, RolloutState::Rebalancing, None);
        };
        rollout.wave = wave;
        for entry in rollout
            .entries
            .iter_mut()
            .filter(|entry| entry.wave == wave && entry.step == RolloutStep::Pending)
        {
            entry.step = RolloutStep::Draining;
            self.add_drain_label(ACTOR, entry.node, &rollout.label, true);
        }
    }

    fn advance_final_rebalance(&mut self, rollout: &mut RolloutRecord) {
        let abandoned_count = self.moves.abandoned_count;
        match self.rollout_progress.abandoned_count_before_rebalance {
            // A new leader first hears from the nodes.
            None if self.nodes.values().any(Node::is_undecided) => {}
            None => {
                let tolerance_percent = if rollout.wave >= MIN_LONG_ROLLOUT_WAVE_COUNT {
                    LONG_ROLLOUT_TOLERANCE_PERCENT
                } else {
                    SHORT_ROLLOUT_TOLERANCE_PERCENT
                };
                let is_queued = self.rebalances.enqueue(Requester::Rollout { tolerance_percent }).is_ok();
                self.rollout_progress.abandoned_count_before_rebalance = is_queued.then_some(abandoned_count);
                self.advance_rebalance();
            }
            Some(_) if self.rebalances.has_rollout_job() || self.count_pending_moves() > 0 => {}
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
