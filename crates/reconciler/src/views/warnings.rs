//! Warnings that name the offline nodes, and the rollouts and upgrades that need an operator.

use voldrain_api::RolloutState;
use voldrain_types::FEATURE_LEVEL;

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

/// Warns, while nodes await their upgrade, of the volumes that may have the weak checksums of release 0.2.0. Later
/// releases record a time of verification when they create a volume.
pub(super) fn describe_unconverted_volumes(cluster: &ClusterState) -> Option<String> {
    if cluster.record.common_feature_level >= FEATURE_LEVEL {
        return None;
    }
    let count = cluster.volumes.values().filter(|volume| volume.stored.verified_at_ms == 0).count();
    (count > 0).then(|| {
        format!(
            "run `voldrain verify --all` before you upgrade the nodes: volumes of release 0.2.0 or earlier have never \
             been verified ({count} in all), and each read of their blocks uses every replica until those are rewritten"
        )
    })
}
