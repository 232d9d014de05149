//! Decides which nodes form the next wave, and whether it may start now.
//!
//! A node that is not available in its turn stays pending with its wave's number. Such nodes form further waves
//! at the end.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{HoldReason, RolloutState};
use voldrain_types::{NodeId, VolumeId};

use super::gate::{Gate, is_node_down, is_node_out_of_service};
use super::hold::{Hold, VolumeCause};
use super::measurements::FleetMeasurements;
use super::stop_conditions::find_volume_for_delta;
use super::timers::NodeCondition;
use super::waves::{WaveRules, choose_waves};
use super::window::check_window;
use super::{ACTOR, Pass};
use crate::drain::dry_run::{forecast_drain, list_exposed_volumes};
use crate::moves::blockers::BlockerCause;
use crate::redundancy::is_exposed_by_wave;
use crate::state::{ClusterState, Node};
use crate::{RolloutEntry, RolloutRecord, RolloutStep};

/// The checks visit many volumes, so a hold and the copies for the next wave are reconsidered only this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A shorter hold is not logged.
const HOLD_LOG_DELAY: Duration = Duration::from_secs(2);

/// Returns the drain label by which somebody other than the rollout `label` holds `node`, with its details.
fn describe_foreign_label(node: &Node, label: &str) -> Option<String> {
    let name = node.record.drain_labels.keys().find(|name| *name != label)?;
    let details = node.record.label_details.get(name);
    let owner = details.map(|details| format!(" of {}", details.owner)).unwrap_or_default();
    let reason = details.and_then(|details| details.reason.as_ref()).map(|reason| format!(" ({reason})"));
    Some(format!("it has the label {name}{owner}{}", reason.unwrap_or_default()))
}

/// Names the nodes that are about to report or to be declared offline, unless an operator knows about them.
pub(crate) fn describe_undecided_nodes(cluster: &ClusterState) -> Option<String> {
    let undecided =
        cluster.nodes.values().filter(|node| node.is_undecided() && !is_node_out_of_service(node));
    let names = cluster.abbreviate_node_names(undecided.map(|node| node.record.id));
    (!names.is_empty()).then(|| format!("these nodes have yet to report: {names}"))
}

/// Whether the rollout cannot end, and no wave waits, until the node of `entry` is available.
fn is_awaited_at_end(entry: &RolloutEntry) -> bool {
    entry.step == RolloutStep::Pending || entry.is_deferred
}

/// Tells which pending nodes a rollout must pass over now.
pub(crate) struct Availability<'a> {
    cluster: &'a ClusterState,
    measurements: &'a FleetMeasurements,
    pub control_plane_nodes: BTreeSet<NodeId>,
    max_exposed_volumes: Option<u64>,
}

impl<'a> Availability<'a> {
    pub fn new(
        cluster: &'a ClusterState,
        measurements: &'a FleetMeasurements,
        rollout: &RolloutRecord,
    ) -> Self {
        Self {
            cluster,
            measurements,
            max_exposed_volumes: rollout.settings.max_exposed_volumes,
            control_plane_nodes: match rollout.settings.daemon_only {
                true => BTreeSet::new(),
                false => {
                    measurements.find_control_plane_nodes(cluster, &rollout.settings.control_plane_hosts)
                }
            },
        }
    }

    pub fn describe_wait_reason(&self, rollout: &RolloutRecord, id: NodeId) -> Option<String> {
        let node = self.cluster.nodes.get(&id)?;
        if let Some(description) = describe_foreign_label(node, &rollout.label) {
            Some(description)
        } else if is_node_down(node) {
            Some("it is offline or stopping".into())
        } else if !self.control_plane_nodes.contains(&id) {
            None
        } else {
            let others = self
                .control_plane_nodes
                .iter()
                .filter(|other| **other != id)
                .map(|other| &self.cluster.nodes[other]);
            // Of two nodes that this rollout has retired, the first to start its command holds the other.
            let awaits_command = |other: &Node| {
                rollout.entries.iter().any(|entry| entry.node == other.record.id && entry.awaits_command())
            };
            let reason =
                (self.measurements.describe_missing_spare(others, awaits_command)).or_else(|| {
                    self.measurements.describe_missing_controllers(&rollout.baseline.controller_names)
                })?;
            Some(format!("it {reason}"))
        }
    }

    pub fn choose_waves(&self, nodes: Vec<NodeId>, wave_size: u32, has_canary: bool) -> Vec<Vec<NodeId>> {
        let control_plane_nodes = &self.control_plane_nodes;
        // A node that stops while no controller leads can show its SIGTERM only by a file that outlasts the reboot.
        let lacks_stop_marker =
            nodes.iter().map(|id| &self.cluster.nodes[id]).any(|node| node.record.has_ephemeral_disks);
        let isolated_nodes = BTreeSet::from_iter(control_plane_nodes.iter().copied().filter(|id| {
            lacks_stop_marker && self.measurements.includes_only_controller(self.cluster, &[*id])
        }));
        choose_waves(
            self.cluster,
            nodes,
            &WaveRules {
                wave_size: wave_size as usize,
                has_canary,
                max_shared_count: self.max_exposed_volumes,
                control_plane_nodes,
                isolated_nodes,
            },
        )
    }

    /// Returns the number and the nodes of the next wave, unless no pending node is available.
    fn select_wave(&self, rollout: &RolloutRecord) -> Option<(u32, Vec<NodeId>)> {
        let available = rollout
            .iter_pending_entries()
            .filter(|entry| self.describe_wait_reason(rollout, entry.node).is_none());
        let is_planned = |entry: &&RolloutEntry| entry.has_turn_after(rollout.wave);
        let planned_wave = available.clone().filter(is_planned).map(|entry| entry.wave).min();
        let nodes = available.filter(|entry| planned_wave.is_none_or(|wave| wave == entry.wave));
        let nodes = Vec::from_iter(nodes.map(|entry| entry.node));
        // This splits a planned wave only if its canary was passed over, or the control plane has changed.
        let wave_size = if planned_wave.is_some() { nodes.len() as u32 } else { rollout.wave_size };
        let has_canary =
            rollout.settings.canary && rollout.entries.iter().all(|entry| entry.step != RolloutStep::Done);
        let is_whole = planned_wave.is_some()
            && !has_canary
            && nodes.iter().filter(|node| self.control_plane_nodes.contains(node)).count() <= 1;
        let nodes = if is_whole {
            nodes
        } else {
            self.choose_waves(nodes, wave_size, has_canary).into_iter().next()?
        };
        Some((planned_wave.unwrap_or(rollout.get_last_wave() + 1), nodes))
    }
}

impl Pass<'_> {
    pub(super) fn get_gate(&self) -> Gate<'_> {
        Gate { cluster: self.cluster, measurements: self.measurements }
    }

    fn is_check_due(&mut self) -> bool {
        let is_due = self.cluster.now >= self.progress.next_check_at;
        if is_due {
            self.progress.next_check_at = self.cluster.now + CHECK_INTERVAL;
        }
        is_due
    }

    /// Prepares the wave after the one in progress.
    pub(super) fn prepare_next_wave(&mut self, rollout: &RolloutRecord) {
        if !rollout.is_runner_missing()
            && self.is_check_due()
            && let Some(wave) = rollout.find_pending_wave(rollout.wave + 1)
        {
            let entries = rollout.iter_pending_entries().filter(|entry| entry.wave == wave);
            self.copy_enclosed_volumes(rollout, &Vec::from_iter(entries.map(|entry| entry.node)));
        }
    }

    /// Starts the next wave, or records what holds it. No wave is in progress.
    pub(super) fn start_next_wave(&mut self, rollout: &mut RolloutRecord) {
        if !rollout.entries.iter().any(is_awaited_at_end) {
            return self.set_rollout_state(None, rollout, RolloutState::Rebalancing, None);
        }
        let hold = self.progress.hold.as_ref();
        if hold.is_some_and(|hold| hold.reason == HoldReason::NodesUnavailable) {
            self.skip_unavailable_nodes(rollout);
        }
        if self.progress.hold.is_some() && !self.is_check_due() {
            return;
        }
        let result = self.check_next_wave(rollout);
        self.record_hold(rollout, result.as_ref().err().cloned());
        let Ok((wave, nodes)) = result else { return };
        rollout.wave = wave;
        rollout.wave_started_at_ms = Some(self.cluster.get_unix_time_ms());
        let availability = Availability::new(self.cluster, self.measurements, rollout);
        for index in 0..rollout.entries.len() {
            let entry = &rollout.entries[index];
            if nodes.contains(&entry.node) {
                let entry = &mut rollout.entries[index];
                (entry.step, entry.wave, entry.message) = (RolloutStep::Draining, wave, None);
                self.retire(entry.node, &rollout.label);
            } else if entry.step == RolloutStep::Pending
                && entry.wave <= wave
                && entry.message.is_none()
                && let Some(wait_reason) = availability.describe_wait_reason(rollout, entry.node)
            {
                self.log(
                    None,
                    Some(entry.node),
                    format!("rollout {} passes over the node: {wait_reason}", rollout.label),
                );
                rollout.entries[index].message = Some(format!("passed over: {wait_reason}"));
            }
        }
    }

    /// Leaves the last nodes behind once the rollout has waited for them for its `late_node_timeout`.
    fn skip_unavailable_nodes(&mut self, rollout: &mut RolloutRecord) {
        let Some(timeout) = rollout.late_node_timeout else { return };
        for index in 0..rollout.entries.len() {
            let (entry, timers) = (&rollout.entries[index], &mut self.progress.timers);
            if is_awaited_at_end(entry)
                && timers.measure_duration(entry.node, NodeCondition::Unavailable, self.cluster.now)
                    >= timeout
            {
                let result = self.skip_node(ACTOR, rollout, index);
                rollout.entries[index].message = Some(
                    result.map_or_else(|error| error.message, |()| "it was not available in time".into()),
                );
            }
        }
    }

    fn check_next_wave(&mut self, rollout: &RolloutRecord) -> Result<(u32, Vec<NodeId>), Hold> {
        let cluster = self.cluster;
        if rollout.is_runner_missing() {
            let message = "the rollout has no runner; `voldrain rollout run` continues it";
            return Err(Hold::new(HoldReason::NoRunner, message.into()));
        }
        let result = self.check_fleet(rollout);
        match (check_window(cluster, rollout), result) {
            // Whatever has used up the window is what the operator must know in the morning.
            (Err(window), Err(other)) if other.reason != HoldReason::Settling => {
                Err(other.prefix_with(window))
            }
            (window, result) => window.and(result),
        }
    }

    fn check_fleet(&mut self, rollout: &RolloutRecord) -> Result<(u32, Vec<NodeId>), Hold> {
        let cluster = self.cluster;
        if let Some(message) = describe_undecided_nodes(cluster) {
            return Err(Hold::new(HoldReason::Settling, message));
        }
        let availability = Availability::new(cluster, self.measurements, rollout);
        let Some((wave, nodes)) = availability.select_wave(rollout) else {
            let awaited = rollout.entries.iter().filter(|entry| is_awaited_at_end(entry));
            let nodes = Vec::from_iter(awaited.map(|entry| entry.node));
            let wait_reason =
                nodes.first().and_then(|&id| Some((id, availability.describe_wait_reason(rollout, id)?)));
            let cause = wait_reason
                .map(|(id, wait_reason)| format!("{}: {wait_reason}; ", cluster.get_node_name(id)));
            let names = cluster.abbreviate_node_names(nodes.iter().copied());
            let message =
                format!("{}the rollout waits for its last nodes: {names}", cause.unwrap_or_default());
            return Err(Hold::new(HoldReason::NodesUnavailable, message).with_nodes(nodes));
        };
        let nodes = match rollout.settings.max_exposed_volumes {
            Some(max_count) => limit_exposed_volumes(cluster, &nodes, max_count)?,
            None => nodes,
        };
        self.check_wave(rollout, &nodes)?;
        Ok((wave, nodes))
    }

    fn check_wave(&mut self, rollout: &RolloutRecord, nodes: &[NodeId]) -> Result<(), Hold> {
        let cluster = self.cluster;
        if !rollout.settings.health_gate_disabled {
            // Until then the measurements also cover the catch-up, which would be logged as a hold in most waves.
            let settle_time = rollout.settings.get_settle_time();
            if self.progress.settling_since.is_some_and(|since| cluster.now - since < settle_time) {
                let message = format!("the restarted nodes first serve load for {settle_time:?}");
                return Err(Hold::new(HoldReason::Settling, message));
            }
            self.get_gate()
                .find_hold(rollout, nodes, self.progress.excessive_pauses.as_ref())
                .map_or(Ok(()), Err)?;
        }
        // The wave would release such a node at once.
        if let Some(volume) = nodes.iter().find_map(|&id| find_volume_for_delta(cluster, id)) {
            let message = "a node of the wave must first take the delta of an unavailable volume";
            let volumes = std::iter::once((volume.get_record().id, VolumeCause::Health));
            return Err(Hold::new(HoldReason::Blocked, message.into()).with_volumes(volumes));
        }
        let copying = self.copy_enclosed_volumes(rollout, nodes);
        if !copying.is_empty() {
            let message = format!("{} volumes lie wholly inside it, and are being copied", copying.len());
            let cause = VolumeCause::Measured("a replica is being moved out of the wave".into());
            return Err(Hold::new(HoldReason::Copying, message)
                .with_volumes(copying.into_iter().map(|id| (id, cause.clone()))));
        }
        check_wave_can_retire(cluster, nodes)
    }

    pub(super) fn record_hold(&mut self, rollout: &RolloutRecord, hold: Option<Hold>) {
        let (now, progress) = (self.cluster.now, &mut *self.progress);
        let reason = hold.as_ref().map(|hold| hold.reason);
        if progress.hold.as_ref().map(|hold| hold.reason) != reason {
            progress.held_since = now;
        }
        progress.hold = hold;
        let message = match &progress.hold {
            Some(hold) if matches!(hold.reason, HoldReason::NoRunner | HoldReason::Settling) => return,
            _ if progress.logged_hold_reason == reason => return,
            Some(hold) if now - progress.held_since < HOLD_LOG_DELAY && hold.reason != HoldReason::Window => {
                return;
            }
            Some(hold) => hold.describe(self.cluster),
            None => "the hold has ended".into(),
        };
        progress.logged_hold_reason = reason;
        self.log(None, None, format!("rollout {}: {message}", rollout.label));
    }
}

/// Returns the part of `wave` that exposes at most `max_count` volumes now. The other nodes keep their turn.
fn limit_exposed_volumes(
    cluster: &ClusterState,
    wave: &[NodeId],
    max_count: u64,
) -> Result<Vec<NodeId>, Hold> {
    let exposed = list_exposed_volumes(cluster, wave);
    let mut nodes = Vec::new();
    for &id in wave {
        nodes.push(id);
        let is_exposed = |id: &&VolumeId| is_exposed_by_wave(cluster, &cluster.volumes[id], &nodes);
        if exposed.iter().filter(is_exposed).count() as u64 > max_count {
            nodes.pop();
        }
    }
    if !nodes.is_empty() {
        return Ok(nodes);
    }
    let message = format!(
        "each of its nodes would leave more than {max_count} volumes with one full replica (--max-exposed-volumes)"
    );
    let causes = exposed.into_iter().map(|id| (id, VolumeCause::Health));
    Err(Hold::new(HoldReason::Redundancy, message).with_volumes(causes))
}

/// Other blockers end while the drain is in progress.
fn check_wave_can_retire(cluster: &ClusterState, nodes: &[NodeId]) -> Result<(), Hold> {
    let mut blockers = forecast_drain(cluster, nodes, true).blockers;
    blockers.retain(|(_, cause)| {
        matches!(
            cause,
            BlockerCause::VolumeUnavailable
                | BlockerCause::NoDestination
                | BlockerCause::NoDeltaNode
                | BlockerCause::EphemeralDisk(_)
                | BlockerCause::ReplicasDiffer
        )
    });
    if blockers.is_empty() {
        return Ok(());
    }
    let names = cluster.abbreviate_node_names(nodes.iter().copied());
    let message = format!("{} volumes cannot do without {names}", blockers.len());
    let causes = blockers.into_iter().map(|(id, cause)| (id, VolumeCause::Blocker(cause)));
    Err(Hold::new(HoldReason::Blocked, message).with_volumes(causes))
}
