//! Rollouts in the API's types.

use voldrain_api::{self as api, ApiError, HoldReason, RolloutNodePhase as Phase, RolloutState};
use voldrain_types::{LongWait, NodeId};

use super::blockers::{build_blocker, describe_volume, iter_blockers};
use crate::rollout::{
    Hold, VolumeCause, describe_abort, describe_undecided_nodes, estimate_wave_duration, find_rollout,
};
use crate::state::ClusterState;
use crate::{Reconciler, RolloutEntry, RolloutRecord, RolloutStep};

const MAX_HELD_VOLUME_COUNT: usize = 20;

impl Reconciler {
    /// Returns the latest rollout with this label.
    pub fn get_rollout(&self, label: &str) -> Result<api::Rollout, ApiError> {
        let cluster = &self.cluster;
        Ok(self.build_rollout_view(find_rollout(cluster, label)?))
    }

    pub fn list_rollouts(&self) -> Vec<api::Rollout> {
        let cluster = &self.cluster;
        cluster.rollouts.values().map(|rollout| self.build_rollout_view(rollout)).collect()
    }

    /// Returns each outage of a volume under load that has ended since the last call, as a wait at its target's node.
    pub fn take_outage_waits(&mut self) -> Vec<(NodeId, LongWait)> {
        std::mem::take(&mut self.rollouts.outage_waits)
    }

    /// Names the unresolved starts, and the holds that the fleet's health causes.
    pub(super) fn list_rollout_warnings(&self) -> Vec<String> {
        use HoldReason::{Blocked, Latency, Pause, Redundancy, UnhealthyNode};
        let (cluster, mut warnings) = (&self.cluster, Vec::new());
        for rollout in cluster.iter_active_rollouts() {
            warnings.extend(describe_unresolved_starts(cluster, rollout));
            let hold = self.rollouts.get_hold(rollout);
            let hold = hold
                .filter(|hold| matches!(hold.reason, UnhealthyNode | Redundancy | Latency | Pause | Blocked));
            warnings
                .extend(hold.map(|hold| format!("rollout {}: {}", rollout.label, hold.describe(cluster))));
        }
        warnings
    }

    fn build_rollout_view(&self, rollout: &RolloutRecord) -> api::Rollout {
        let cluster = &self.cluster;
        let nodes = rollout.entries.iter().map(|entry| api::RolloutNode {
            name: cluster.get_node_name(entry.node).to_owned(),
            phase: rollout.get_phase(entry),
            wave: Some(entry.wave),
            message: entry.message.clone(),
        });
        let in_progress: Vec<&RolloutEntry> =
            rollout.entries.iter().filter(|entry| !rollout.is_finished() && entry.is_in_progress()).collect();
        let draining = in_progress.iter().filter(|entry| entry.step == RolloutStep::Draining);
        let waiting = (!in_progress.is_empty()).then(|| {
            let describe_entry = |entry: &&RolloutEntry| {
                let detail = entry.message.as_ref().map(|message| format!(": {message}")).unwrap_or_default();
                format!("{} ({}{detail})", cluster.get_node_name(entry.node), rollout.get_phase(entry))
            };
            let nodes = Vec::from_iter(in_progress.iter().map(describe_entry)).join(", ");
            let advice = describe_unresolved_starts(cluster, rollout)
                .map(|advice| format!(": {advice}"))
                .unwrap_or_default();
            format!("waiting for {nodes}{advice}")
        });
        let hold = self.rollouts.get_hold(rollout).map(|hold| build_hold_view(cluster, hold));
        api::Rollout {
            label: rollout.label.clone(),
            state: rollout.state,
            wave_size: rollout.wave_size,
            wave: rollout.wave,
            nodes: nodes.collect(),
            blockers: draining
                .filter_map(|entry| cluster.nodes.get(&entry.node))
                .flat_map(|node| iter_blockers(cluster, node))
                .collect(),
            message: describe_abort(cluster, rollout)
                .or_else(|| rollout.message.clone())
                .or(waiting)
                .or_else(|| {
                    describe_undecided_nodes(cluster).filter(|_| rollout.state == RolloutState::Rebalancing)
                })
                .or_else(|| hold.as_ref().map(|hold| hold.message.clone())),
            started_at_ms: rollout.started_at_ms,
            runner: self.rollouts.build_runner_view(rollout),
            settings: rollout.settings.clone(),
            hold,
            expected_wave_duration_ms: estimate_wave_duration(cluster, rollout)
                .map(|duration| duration.as_millis() as u64),
        }
    }
}

fn build_hold_view(cluster: &ClusterState, hold: &Hold) -> api::RolloutHold {
    let volumes = hold.volumes.iter().filter_map(|(id, cause)| {
        let volume = cluster.volumes.get(id)?;
        let (reason, message) = match cause {
            VolumeCause::Blocker(cause) => return Some(build_blocker(cluster, volume, *cause)),
            VolumeCause::Health => {
                (volume.health.as_str(), describe_volume(cluster, volume).unwrap_or_default())
            }
            VolumeCause::Measured(message) => (hold.reason.as_str(), message.clone()),
        };
        Some(api::Blocker { volume: volume.get_record().name.clone(), reason: reason.to_owned(), message })
    });
    api::RolloutHold {
        reason: hold.reason,
        message: hold.describe(cluster),
        nodes: hold.nodes.iter().map(|id| cluster.get_node_name(*id).to_owned()).collect(),
        volume_count: hold.volumes.len() as u64,
        volumes: volumes.take(MAX_HELD_VOLUME_COUNT).collect(),
    }
}

/// Returns what an operator must decide, if `rollout` has unresolved starts.
fn describe_unresolved_starts(cluster: &ClusterState, rollout: &RolloutRecord) -> Option<String> {
    if rollout.is_finished() {
        return None;
    }
    let unresolved = rollout.entries.iter().filter(|entry| rollout.get_phase(entry) == Phase::Unresolved);
    let names = cluster.abbreviate_node_names(unresolved.map(|entry| entry.node));
    (!names.is_empty()).then(|| {
        format!(
            "rollout {} has no result for the command that was started on {names}; \
             once the command is certain not to be running, `voldrain rollout retry` runs it \
             again, and `voldrain rollout release` returns the node to service",
            rollout.label
        )
    })
}
