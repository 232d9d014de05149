//! Warnings that name the offline nodes, and the rollouts and upgrades that need an operator.

use std::collections::BTreeSet;

use voldrain_api::RolloutState;
use voldrain_types::{FEATURE_LEVEL, Feature, NodeId};

use crate::state::{ClusterState, Node};
use crate::{Reconciler, RolloutEntry, RolloutRecord, RolloutStep};

/// Whether the node is retired, and had not crashed before that.
fn is_absence_expected(node: &Node) -> bool {
    let record = &node.record;
    let has_crashed = |label| {
        record.label_details.get(label).is_some_and(|details| details.crashed_run == Some(record.run))
    };
    node.is_retiring() && (record.is_shutdown_requested || !record.iter_retire_labels().all(has_crashed))
}

/// A node whose absence is expected has a sentence of its own.
pub(super) fn describe_offline_nodes(cluster: &ClusterState) -> impl Iterator<Item = String> {
    [(false, "offline"), (true, "offline for maintenance")].into_iter().filter_map(
        |(is_expected, condition)| {
            let is_listed = |node: &&Node| node.is_offline() && is_absence_expected(node) == is_expected;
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
            let names = cluster.abbreviate_node_names(list_unpatched_nodes(cluster, rollout).into_iter());
            (!names.is_empty())
                .then(|| format!("rollout {label} left behind {names}; patch them with another rollout"))
        }
        _ => None,
    }
}

/// Returns the nodes that a completed `rollout` has left behind, unless a later one or another release shows their patch.
fn list_unpatched_nodes(cluster: &ClusterState, rollout: &RolloutRecord) -> Vec<NodeId> {
    let is_unpatched = |entry: &&RolloutEntry| {
        let Some(node) = cluster.nodes.get(&entry.node) else { return false };
        let is_away = node.is_offline() || node.record.drain_labels.contains_key(&rollout.label);
        let later = (cluster.rollouts.values()).filter(|later| {
            later.id > rollout.id && (rollout.settings.daemon_only || !later.settings.daemon_only)
        });
        let is_repeated = (later.flat_map(|later| &later.entries))
            .any(|other| other.node == entry.node && other.step == RolloutStep::Done);
        // A daemon that has returned has restarted, perhaps with only another configuration.
        let release = entry.unpatched_release.as_ref().filter(|_| !rollout.settings.daemon_only);
        !is_repeated
            && release.map_or(is_away, |release| release == rollout.get_patched_release(&node.record))
    };
    let entries = rollout.entries.iter().filter(|_| rollout.state == RolloutState::Completed);
    Vec::from_iter(
        entries
            .filter(|entry| entry.step == RolloutStep::Skipped)
            .filter(is_unpatched)
            .map(|entry| entry.node),
    )
}

impl Reconciler {
    pub fn count_unpatched_nodes(&self) -> u64 {
        let cluster = &self.cluster;
        let nodes = cluster.rollouts.values().flat_map(|rollout| list_unpatched_nodes(cluster, rollout));
        BTreeSet::from_iter(nodes).len() as u64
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

/// Without TLS there are no identities, and so nothing to warn of.
pub(super) fn describe_unowned_volumes(cluster: &ClusterState) -> Option<String> {
    let count = cluster.index.unowned_volumes.len();
    (count > 0 && cluster.leader_credentials.is_some() && cluster.check_feature(Feature::AccessControl).is_ok()).then(|| {
        format!(
            "volumes of an earlier release have no owner ({count} in all), so every `volumes` identity may change \
             them; run `voldrain set owner IDENTITY --unowned`"
        )
    })
}
