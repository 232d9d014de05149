//! The conditions that hold a running rollout's next wave. Unlike a hazard, a hold ends by itself.

use voldrain_api::RolloutState;

use crate::state::ClusterState;
use crate::{RolloutRecord, RolloutStep};

/// Returns why the next wave must not start. Only nodes that the rollout has restarted are judged, so a node
/// that was dead before it does not hold it. A cordon shows that an operator knows about the node.
pub fn describe_hold(cluster: &ClusterState, rollout: &RolloutRecord) -> Option<String> {
    let wave = rollout.find_next_wave().filter(|_| rollout.state == RolloutState::Running)?;
    if rollout.is_runner_missing() {
        return Some(format!("wave {wave} has no runner; `voldrain rollout run` continues the rollout"));
    }
    let restarted = rollout.entries.iter().filter(|entry| entry.step == RolloutStep::Done);
    let unhealthy = restarted
        .filter_map(|entry| cluster.nodes.get(&entry.node))
        .filter(|node| !node.is_healthy() && !node.is_cordoned());
    let names = cluster.abbreviate_node_names(unhealthy.map(|node| node.record.id));
    (!names.is_empty())
        .then(|| format!("wave {wave} is held until these restarted nodes are healthy or cordoned: {names}"))
}
