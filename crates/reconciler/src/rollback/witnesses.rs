//! Limits what a history can change without leaving evidence on many nodes.
//!
//! A member is promoted, and `min_copies` is lowered, only after a quorum of the *witnesses* has saved a revision whose
//! record shows that intent. An earlier store either has the intent too, or lacks a revision that the quorum has saved.
//! A new volume serves only after that too, and none is created or attached while no quorum is running.
//! Failovers and drops need no quorum. The end of a salvage waits for one, unless too few witnesses are running.
//!
//! The witnesses are the nodes that are expected to run. They change by joint consensus, so the first of these changes
//! after any store is saved by a quorum of the witnesses in that store.

use std::collections::BTreeSet;

use voldrain_types::{MIN_FEATURE_LEVEL, NodeId};

use crate::Witnesses;
use crate::state::{ClusterState, Liveness, Node, Volume, get_quorum_size};

const QUORUM_RULE: &str = "a new volume serves, a replica becomes required, and min_copies is lowered, only once half of the nodes have saved that change";
const OVERRIDE_REMEDY: &str = "run `voldrain recover store --assume-current` to count only the running nodes, if the store was not rolled back";

fn can_save_revision(node: &Node) -> bool {
    node.is_reachable() && !node.is_unable_to_save()
}

/// The witnesses do not shrink below this count, because the quorum of fewer is one node.
const MIN_WITNESS_COUNT: usize = 4;

/// A node that is merely offline stays among the `current` witnesses, so that a power loss does not shrink the quorum.
fn choose_witnesses(cluster: &ClusterState, current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let is_running = |node: &Node| node.has_reported() && can_save_revision(node);
    // Without volumes the list changes without a quorum, so an absent node must not leave it.
    let is_expected = |node: &&Node| {
        cluster.volumes.is_empty()
            || node.record.iter_retire_labels().next().is_none()
                && !node.record.is_evacuating
                && node.liveness != Liveness::Lost
    };
    let candidates = cluster.nodes.values().filter(|node| {
        !node.record.disks.is_lost() && (is_running(node) || current.contains(&node.record.id))
    });
    let (expected, mut others): (Vec<&Node>, Vec<&Node>) = candidates.partition(is_expected);
    others.sort_by_key(|node| (!is_running(node), !current.contains(&node.record.id), node.record.id));
    others.truncate(MIN_WITNESS_COUNT.saturating_sub(expected.len()));
    expected.into_iter().chain(others).map(|node| node.record.id).collect()
}

/// Adds the nodes that have reported, and removes those that are retired, evacuated, lost or deleted.
pub fn update_witnesses(cluster: &mut ClusterState) {
    let default = Witnesses::default();
    let current = cluster.record.history.witnesses.as_ref().unwrap_or(&default);
    // A node that last ran a release before 0.4.0 has saved no revision. No history can lose a write of a store without
    // volumes.
    if cluster.record.common_feature_level < MIN_FEATURE_LEVEL
        || !current.previous_nodes.is_empty() && !cluster.volumes.is_empty()
    {
        return;
    }
    let nodes = choose_witnesses(cluster, &current.nodes);
    if nodes != current.nodes || !current.previous_nodes.is_empty() {
        let previous_nodes = if cluster.volumes.is_empty() { BTreeSet::new() } else { current.nodes.clone() };
        cluster.replace_witnesses(nodes, previous_nodes);
    }
}

/// Returns the witnesses that cannot save a revision, if no quorum remains without them.
fn list_missing_witnesses(cluster: &ClusterState) -> Option<Vec<NodeId>> {
    let witnesses = cluster.record.history.witnesses.as_ref()?;
    [&witnesses.previous_nodes, &witnesses.nodes].into_iter().find_map(|ids| {
        let present = cluster.iter_witnesses(ids).filter(|node| can_save_revision(node));
        let present = BTreeSet::from_iter(present.map(|node| node.record.id));
        (present.len() < get_quorum_size(ids.len())).then(|| ids.difference(&present).copied().collect())
    })
}

pub fn has_running_quorum(cluster: &ClusterState) -> bool {
    list_missing_witnesses(cluster).is_none()
}

/// Makes the running nodes the witnesses if they are no quorum, and returns whether it did. No node then
/// reveals a rollback to an earlier store, so this needs the operator's consent.
pub fn reset_witnesses(cluster: &mut ClusterState) -> bool {
    let is_needed = !has_running_quorum(cluster);
    if is_needed {
        cluster.replace_witnesses(choose_witnesses(cluster, &BTreeSet::new()), BTreeSet::new());
    }
    is_needed
}

/// Whether the witnesses that `is_counted` are too few for a quorum.
fn lacks_quorum(cluster: &ClusterState, is_counted: impl Fn(&Node) -> bool) -> bool {
    let mut lists =
        cluster.record.history.witnesses.iter().flat_map(|lists| [&lists.nodes, &lists.previous_nodes]);
    lists.any(|ids| {
        let nodes = ids.iter().filter_map(|id| cluster.nodes.get(id));
        nodes.filter(|node| is_counted(node)).count() < get_quorum_size(ids.len())
    })
}

fn has_abandoned_quorum(cluster: &ClusterState) -> bool {
    lacks_quorum(cluster, |node| !node.record.disks.is_lost())
}

/// Returns why the deletion of node `id` needs an override of the quorum first. The deleted witnesses may only be cut
/// off, and would vouch for an earlier store.
pub fn describe_deletion_risk(cluster: &ClusterState, id: NodeId) -> Option<String> {
    // `--assume-current` is refused during a recovery, and a warning names it afterwards.
    let is_refused = !cluster.volumes.is_empty()
        && !cluster.record.history.has_unreported_nodes()
        && lacks_quorum(cluster, |node| node.record.id != id);
    is_refused.then(|| {
        format!(
            "{QUORUM_RULE}, and too few of them would remain without {}; start it, or {OVERRIDE_REMEDY}",
            cluster.get_node_name(id)
        )
    })
}

/// Call it at the end of a recovery. If the lost history has deleted most witnesses of the backup, their quorum or an
/// operator had agreed to that.
pub fn replace_deleted_witnesses(cluster: &mut ClusterState) {
    let has_abandoned_node =
        cluster.record.history.recovery.is_some_and(|recovery| recovery.has_abandoned_node);
    if !has_abandoned_node && lacks_quorum(cluster, |_| true) {
        reset_witnesses(cluster);
    }
}

fn describe_missing_witnesses(cluster: &ClusterState) -> Option<String> {
    let mut missing = list_missing_witnesses(cluster)?;
    // `--assume-current` would also end the wait of a recovery.
    let remedy = match cluster.record.history.has_unreported_nodes() {
        true => "end the recovery of the store with `voldrain replace node` for each disk that is lost",
        false => OVERRIDE_REMEDY,
    };
    if has_abandoned_quorum(cluster) {
        return Some(format!("{QUORUM_RULE}, and too many of them were deleted or declared lost; {remedy}"));
    }
    missing.retain(|id| cluster.nodes.contains_key(id));
    missing.sort_by_key(|id| cluster.get_node_name(*id));
    let names = cluster.abbreviate_node_names(missing.into_iter());
    Some(format!("{QUORUM_RULE}, and {names} are offline or cannot save; start them, or {remedy}"))
}

/// Returns why a change of `volume` waits, unless the quorum is about to save it.
pub fn describe_quorum_wait(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let is_waiting = cluster.witness_progress.waiting_volumes.contains(&volume.get_record().id);
    is_waiting.then(|| describe_missing_witnesses(cluster))?
}

/// Returns why a new name or namespace identifier would leave no evidence on a quorum. A recovery has its own guards.
pub fn describe_unwitnessed_names(cluster: &ClusterState) -> Option<String> {
    let cause =
        describe_missing_witnesses(cluster).filter(|_| !cluster.record.history.has_unreported_nodes())?;
    Some(format!("no volume is created or attached: {cause}"))
}

pub fn describe_missing_quorum(cluster: &ClusterState) -> Option<String> {
    let subject = match cluster.witness_progress.waiting_volumes.iter().find_map(|id| cluster.volumes.get(id))
    {
        Some(volume) => format!("volumes such as {} wait", volume.get_record().name),
        None if has_abandoned_quorum(cluster) && !cluster.record.history.has_unreported_nodes() => {
            "the next failure of a node can stall its volumes".to_owned()
        }
        None => return describe_unwitnessed_names(cluster),
    };
    Some(format!("{subject}: {}", describe_missing_witnesses(cluster)?))
}
