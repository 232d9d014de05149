//! Warnings that name the offline nodes and the rollouts that need an operator.

use voldrain_api::RolloutState;

use crate::state::{ClusterState, Node};
use crate::{RolloutRecord, RolloutStep};

/// A retired node is expected to be away, so it has a sentence of its own.
pub(super) fn describe_offline_nodes(cluster: &ClusterState) -> impl Iterator<Item = String> {
    [(false, "offline"), (true, "offline for maintenance")].into_iter().filter_map(
        |(is_retiring, condition)| {
            let is_listed = |node: &&Node| node.is_offline() && node.is_retiring() == is_retiring;
            let nodes = Vec::from_iter(cluster.iter_nodes().filter(is_listed).map(|node| node.record.id));
            let names = cluster.abbreviate_node_names(nodes.iter().copied());
            match nodes.len() {
                0 => None,
                1 => Some(format!("node {names} is {condition}")),
                count => Some(format!("{count} nodes are {condition}: {names}")),
            }
        },
    )
}

pub(super) fn describe_stopped_rollouts(cluster: &ClusterState) -> impl Iterator<Item = String> {
    cluster.rollouts.values().filter_map(|rollout| describe_stopped_rollout(cluster, rollout))
}

fn describe_stopped_rollout(cluster: &ClusterState, rollout: &RolloutRecord) -> Option<String> {
    let label = &rollout.label;
    match rollout.state {
        RolloutState::Failed => {
            Some(format!("rollout {label} has failed: {}", rollout.message.as_deref().unwrap_or("no cause")))
        }
        RolloutState::Completed => {
            let skipped = rollout.entries.iter().filter(|entry| entry.step == RolloutStep::Skipped);
            let is_still_away =
                |node: &Node| node.is_offline() || node.record.drain_labels.contains_key(label);
            let nodes =
                skipped.map(|entry| entry.node).filter(|id| cluster.nodes.get(id).is_some_and(is_still_away));
            let names = cluster.abbreviate_node_names(nodes);
            (!names.is_empty()).then(|| format!("rollout {label} left behind {names}"))
        }
        _ => None,
    }
}
