//! The rule for every automatic reaction to a node that still runs: a drop, a move, a failover, a delta or a rebuild.
//!
//! Each adds load, so one that overload has caused must not cause the next. A reaction needs three things:
//! - Evidence that stands out from the fleet. `state/network.rs` extends the timeouts, and `failed_links.rs` and
//!   `degradation/` compare a node with the others.
//! - A destination that is doing better, if the volume can serve where it is.
//! - Room in a budget for the whole fleet.
//!
//! An offline node, a restart and a failed or hung disk are facts and not suspicions, so they need none of these. Nor
//! does a volume that has stopped serving wait for the budget. See journal/bounded-reactions.md.

use std::time::Duration;

use voldrain_types::health::LATE_DISK_LATENCY;
use voldrain_types::{FailureReason, MemberHealth, NodeId, TargetPhase};

use crate::failed_links::get_grace_extension;
use crate::state::{ClusterState, Evidence, Volume};

/// The budget covers one faulty node in this many, rounded up.
const NODES_PER_FAULT: usize = 100;
/// A degraded node costs a drop for each replica and a move for each target, and may have twice the mean of both.
const REACTIONS_PER_REPLICA: usize = 3;
const MIN_REACTION_COUNT: usize = 64;
/// The hold limit of a target on a quiet network.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// In an overloaded fleet, a disk is slow only if its requests reach this age, and it has a critical backlog or is late
/// for `ALWAYS_LATE_PERCENT` of the time.
const MIN_OVERLOAD_REQUEST_AGE: Duration = Duration::from_millis(100);
const ALWAYS_LATE_PERCENT: u8 = 90;
/// A volume that has found no room asks again after this time.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Updates what the rule compares with, from the present fleet.
pub fn update_fleet_limits(cluster: &mut ClusterState) {
    let (now, nodes) = (cluster.now, &cluster.nodes);
    let has_verdict = |id| nodes[&id].is_shedding() || nodes[&id].is_degraded();
    cluster.network.update_fleet(now, |id| nodes.contains_key(&id), has_verdict);
    let replica_count: usize = nodes.values().map(|node| node.index.volumes.len()).sum();
    let count_per_fault = REACTIONS_PER_REPLICA * replica_count / nodes.len().max(1);
    let reaction_count = (count_per_fault * nodes.len().div_ceil(NODES_PER_FAULT)).max(MIN_REACTION_COUNT);
    cluster.reaction_budget.set_capacity(reaction_count as u32);
}

/// Whether the wait of node `id` for a CPU, or an overload of the whole fleet, can cause `evidence`. In an overload the
/// nodes that would take the work are no faster.
pub fn is_explained_by_load(cluster: &ClusterState, id: NodeId, evidence: Evidence) -> bool {
    let (now, network) = (cluster.now, &cluster.network);
    // A thread that waits for a CPU also sees its disk's completions late, but loses no packet.
    let (request_age, explained_age) = network.get_disk_delays(now, id);
    if evidence.get_slow_disk().is_some() && explained_age > request_age.max(2 * LATE_DISK_LATENCY) {
        return true;
    }
    let is_overloaded =
        network.is_fleet_congested(now) || (!evidence.is_loss() && network.is_fleet_short_of_cpu(now));
    let is_always_late = matches!(evidence, Evidence::SlowDisk { percent: ALWAYS_LATE_PERCENT.., .. });
    is_overloaded && !((is_always_late || evidence.is_critical()) && request_age >= MIN_OVERLOAD_REQUEST_AGE)
}

/// Whether the volume's target answers requests, however slowly.
pub fn is_volume_serving(volume: &Volume) -> bool {
    volume.get_epoch_status().is_some_and(|status| status.phase == TargetPhase::Serving && !status.is_stalled)
}

/// Whether the budget allows a reaction for `volume` now.
pub fn has_reaction_budget(cluster: &ClusterState, volume: &Volume) -> bool {
    !cluster.reaction_budget.is_exhausted(cluster.now)
        || !is_volume_serving(volume)
        || has_lasting_stall(cluster, volume)
}

/// Whether a required member has failed for so long that the target would have given up. One that its hosts cannot
/// reach has no request, and so reports no stall.
fn has_lasting_stall(cluster: &ClusterState, volume: &Volume) -> bool {
    let record = volume.get_record();
    record.iter_required_members().any(|member| {
        let timeout = STALL_TIMEOUT + get_grace_extension(cluster, [record.target_node, member.node]);
        let mut failures = volume.observed.failed_since.iter();
        volume.get_member_health(member) != MemberHealth::Failed(FailureReason::Slow)
            && failures.any(|(replica, since)| *replica == member.replica && cluster.now >= *since + timeout)
    })
}

/// Whether `id` can take a target that could also stay where it is. A drain would have to move it again, and a
/// congested node would only serve it as slowly.
pub fn is_better_destination(cluster: &ClusterState, id: NodeId) -> bool {
    !cluster.nodes[&id].is_draining() && !cluster.network.is_node_congested(cluster.now, id)
}

/// Returns the warnings of `status` about congestion and the budget.
pub fn list_overload_warnings(cluster: &ClusterState) -> Vec<String> {
    let is_congested = |id: &NodeId| cluster.network.is_node_congested(cluster.now, *id);
    let congested_nodes = || cluster.index.node_ids.iter().copied().filter(is_congested);
    let congestion = congested_nodes().next().map(|_| {
        let names = cluster.abbreviate_node_names(congested_nodes());
        format!("the network or the CPU of {names} is saturated, so busy volumes there are slowed down")
    });
    let budget = cluster.reaction_budget.is_exhausted(cluster.now.saturating_sub(RETRY_INTERVAL)).then(|| {
        "many running nodes are suspected at once, so volumes that still serve wait before they leave them".to_owned()
    });
    congestion.into_iter().chain(budget).collect()
}
