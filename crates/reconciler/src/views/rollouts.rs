//! Rollouts in the API's types.

use voldrain_api::{self as api, ApiError, RolloutNodePhase as Phase};

use super::blockers::iter_blockers;
use crate::rollout::{describe_hold, find_rollout};
use crate::state::ClusterState;
use crate::{Reconciler, RolloutEntry, RolloutRecord, RolloutStep};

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

    fn build_rollout_view(&self, rollout: &RolloutRecord) -> api::Rollout {
        let cluster = &self.cluster;
        let nodes = rollout.entries.iter().map(|entry| api::RolloutNode {
            name: cluster.get_node_name(entry.node).to_owned(),
            phase: rollout.get_phase(entry),
            wave: Some(entry.wave),
            message: entry.message.clone(),
        });
        let in_progress: Vec<&RolloutEntry> = rollout
            .entries
            .iter()
            .filter(|entry| !rollout.is_finished() && entry.step.is_in_progress())
            .collect();
        let draining = in_progress.iter().filter(|entry| entry.step == RolloutStep::Draining);
        let waiting = (!in_progress.is_empty()).then(|| {
            let describe_entry = |entry: &&RolloutEntry| {
                format!("{} ({})", cluster.get_node_name(entry.node), rollout.get_phase(entry))
            };
            let nodes = Vec::from_iter(in_progress.iter().map(describe_entry)).join(", ");
            let advice =
                describe_unresolved_starts(cluster).map(|advice| format!(": {advice}")).unwrap_or_default();
            format!("waiting for {nodes}{advice}")
        });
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
            message: rollout.message.clone().or(waiting).or_else(|| describe_hold(cluster, rollout)),
            started_at_ms: rollout.started_at_ms,
            runner: rollout.claim.as_ref().map(|claim| self.rollouts.build_runner_view(claim)),
        }
    }
}

/// Returns what an operator must decide, if the unfinished rollout has unresolved starts.
pub fn describe_unresolved_starts(cluster: &ClusterState) -> Option<String> {
    let rollout = cluster.find_active_rollout()?;
    let unresolved = rollout.entries.iter().filter(|entry| rollout.get_phase(entry) == Phase::Unresolved);
    let names = cluster.abbreviate_node_names(unresolved.map(|entry| entry.node));
    (!names.is_empty()).then(|| {
        format!(
            "rollout {} has no result for the command that a former runner started on {names}, and waits for \
             the restart; once the command is certain not to be running, `voldrain rollout retry` runs it \
             again, and `voldrain rollout skip` leaves the node behind",
            rollout.label
        )
    })
}
