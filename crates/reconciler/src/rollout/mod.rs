//! The durable state machine of a rollout: retire a wave, offer its nodes to the client, wait for
//! their restart and catch-up, uncordon them, go on, and rebalance at the end.
//!
//! At most one rollout is unfinished. Its next wave starts only when the previous one is complete.

mod commands;

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{self as api, ApiError, ErrorKind, NodeState, RolloutNodePhase as Phase, RolloutState};
use voldrain_types::{NodeId, Timestamp};

use crate::commands::quote_text;
use crate::commit::Priority;
use crate::node::Node;
use crate::rebalance::Requester;
use crate::{Reconciler, RecordKey, RolloutEntry, RolloutRecord};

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
    /// When each node entered a phase that has a timeout.
    phase_times: BTreeMap<(NodeId, Phase), Timestamp>,
    is_rebalance_started: bool,
}

fn is_finished(rollout: &RolloutRecord) -> bool {
    matches!(rollout.state, RolloutState::Completed | RolloutState::Aborted)
}

fn is_in_progress(entry: &RolloutEntry) -> bool {
    !matches!(entry.phase, Phase::Pending | Phase::Done | Phase::Skipped)
}

fn reject_action<T>(kind: ErrorKind, message: String) -> Result<T, ApiError> {
    Err(ApiError::new(kind, message))
}

impl Reconciler {
    fn find_active_rollout(&self) -> Option<&RolloutRecord> {
        self.rollouts.values().next_back().filter(|rollout| !is_finished(rollout))
    }

    fn find_rollout(&self, label: &str) -> Result<&RolloutRecord, ApiError> {
        let rollout = self.rollouts.values().rev().find(|rollout| rollout.label == label);
        rollout.ok_or_else(|| {
            ApiError::new(ErrorKind::NotFound, format!("rollout {} not found", quote_text(label)))
        })
    }

    /// Returns the latest rollout with this label.
    pub fn get_rollout(&self, label: &str) -> Result<api::Rollout, ApiError> {
        Ok(self.build_rollout_view(self.find_rollout(label)?))
    }

    pub fn list_rollouts(&self) -> Vec<api::Rollout> {
        self.rollouts.values().map(|rollout| self.build_rollout_view(rollout)).collect()
    }

    fn build_rollout_view(&self, rollout: &RolloutRecord) -> api::Rollout {
        let nodes = rollout.entries.iter().map(|entry| api::RolloutNode {
            name: self.get_node_name(entry.node).to_owned(),
            phase: entry.phase,
            wave: Some(entry.wave),
            message: entry.message.clone(),
        });
        let in_progress =
            || rollout.entries.iter().filter(|entry| !is_finished(rollout) && is_in_progress(entry));
        let draining = in_progress().filter(|entry| entry.phase == Phase::Draining);
        let waiting: Vec<_> = in_progress()
            .map(|entry| format!("{} ({})", self.get_node_name(entry.node), entry.phase))
            .collect();
        api::Rollout {
            label: rollout.label.clone(),
            state: rollout.state,
            wave_size: rollout.wave_size,
            wave: rollout.wave,
            nodes: nodes.collect(),
            blockers: draining
                .filter_map(|entry| self.nodes.get(&entry.node))
                .flat_map(|node| self.iter_blockers(node))
                .collect(),
            message: rollout
                .message
                .clone()
                .or_else(|| (!waiting.is_empty()).then(|| format!("waiting for {}", waiting.join(", ")))),
            started_at_ms: rollout.started_at_ms,
        }
    }

    /// Tells the planner when the active rollout drains each node.
    pub(crate) fn index_rollout_waves(&mut self) {
        let entries = self.find_active_rollout().into_iter().flat_map(|rollout| &rollout.entries);
        let last_wave = entries.clone().map(|entry| entry.wave).max().unwrap_or(1);
        let pending: BTreeMap<_, _> = entries
            .filter(|entry| entry.phase == Phase::Pending)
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
        entry.phase = Phase::Skipped;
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
        for index in 0..rollout.entries.len() {
            if !self.nodes.contains_key(&rollout.entries[index].node) {
                let phase = &mut rollout.entries[index].phase;
                *phase = if *phase == Phase::Done { Phase::Done } else { Phase::Skipped };
            } else if is_in_progress(&rollout.entries[index]) {
                self.advance_entry(&mut rollout, index);
            }
        }
        if rollout.state == RolloutState::Running {
            self.advance_wave(&mut rollout);
        }
        if rollout.state == RolloutState::Rebalancing {
            self.advance_final_rebalance(&mut rollout);
        }
        self.save_rollout(rollout);
    }

    fn has_phase_lasted(&mut self, entry: &RolloutEntry, duration: Duration) -> bool {
        let since = *self.rollout_progress.phase_times.entry((entry.node, entry.phase)).or_insert(self.now);
        self.now - since >= duration
    }

    fn advance_entry(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let entry = &mut rollout.entries[index];
        let node = &self.nodes[&entry.node];
        match entry.phase {
            Phase::Draining | Phase::Ready if !node.record.drain_labels.contains(&rollout.label) => {
                entry.phase = Phase::Draining;
                if rollout.state == RolloutState::Running {
                    let message =
                        format!("its label was removed from {}; resume or abort it", node.record.name);
                    self.set_rollout_state(None, rollout, RolloutState::Paused, Some(message));
                }
            }
            // A node that restarts before its command has run must retire again.
            Phase::Draining | Phase::Ready if node.get_state() != NodeState::Retired => {
                entry.phase = Phase::Draining;
                self.add_drain_label(ACTOR, entry.node, &rollout.label, true);
            }
            Phase::Restarting | Phase::CatchingUp
                if node.is_reachable() && node.record.run != entry.retired_run =>
            {
                entry.phase = Phase::CatchingUp;
                if !self.is_node_in_sync(node) {
                    return;
                }
                let has_all_paths = node.volumes.iter().map(|id| &self.volumes[id]).all(|volume| {
                    let record = volume.get_record();
                    record.find_member(entry.node).is_some_and(|member| !member.is_full())
                        || self.find_host_without_path(volume, record.target_node, entry.node).is_none()
                });
                if has_all_paths || self.has_phase_lasted(entry, HOST_RECONNECT_TIMEOUT) {
                    entry.phase = Phase::Done;
                    entry.message = None;
                    self.remove_label(ACTOR, entry.node, &rollout.label);
                }
            }
            Phase::Restarting | Phase::CatchingUp => {
                entry.phase = Phase::Restarting;
                if rollout.late_node_timeout.is_some_and(|timeout| self.has_phase_lasted(entry, timeout)) {
                    let result = self.skip_node(ACTOR, &rollout.label, entry);
                    entry.message = Some(
                        result.map_or_else(|error| error.message, |()| "it did not restart in time".into()),
                    );
                }
            }
            _ => {}
        }
    }

    fn advance_wave(&mut self, rollout: &mut RolloutRecord) {
        if rollout.entries.iter().any(is_in_progress) {
            let mut draining: Vec<_> =
                rollout.entries.iter_mut().filter(|entry| entry.phase == Phase::Draining).collect();
            if draining.iter().all(|entry| self.nodes[&entry.node].get_state() == NodeState::Retired) {
                draining.iter_mut().for_each(|entry| entry.phase = Phase::Ready);
            }
            return;
        }
        let pending = rollout.entries.iter().filter(|entry| entry.phase == Phase::Pending);
        let Some(wave) = pending.map(|entry| entry.wave).min() else {
            return self.set_rollout_state(None, rollout, RolloutState::Rebalancing, None);
        };
        rollout.wave = wave;
        for entry in
            rollout.entries.iter_mut().filter(|entry| (entry.wave, entry.phase) == (wave, Phase::Pending))
        {
            entry.phase = Phase::Draining;
            self.add_drain_label(ACTOR, entry.node, &rollout.label, true);
        }
    }

    fn advance_final_rebalance(&mut self, rollout: &mut RolloutRecord) {
        if !self.rollout_progress.is_rebalance_started {
            // A new leader first hears from the nodes.
            if self.nodes.values().any(Node::is_undecided) {
                return;
            }
            let tolerance_percent = if rollout.wave >= MIN_LONG_ROLLOUT_WAVE_COUNT {
                LONG_ROLLOUT_TOLERANCE_PERCENT
            } else {
                SHORT_ROLLOUT_TOLERANCE_PERCENT
            };
            self.rollout_progress.is_rebalance_started =
                self.rebalances.enqueue(Requester::Rollout { tolerance_percent }).is_ok();
            self.advance_rebalance();
        } else if !self.rebalances.has_rollout_job() && self.count_pending_moves() == 0 {
            self.set_rollout_state(None, rollout, RolloutState::Completed, None);
        }
    }
}
