//! Lets the members of a volume that has grown tell hosts its size, once none of them can report the old one.
//!
//! The target must have applied the growth, because hosts use the new range at once. Any other present or
//! former member has either applied it, or has lost the lease without which it reports no size.
//!
//! The target reports it first. The first path on which Linux finds a new size disables all others until it has scanned
//! them too, and on 6.1 that takes seconds for each rate-limited volume on the same node.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_types::control::MAX_SIZE_WITHHOLDING_DURATION;
use voldrain_types::{NodeId, VolumeId};

use crate::moves::silent_paths::is_target_reported;
use crate::state::{ClusterState, Priority, Volume};

/// A node's applied revision makes no volume dirty, so it is polled, at intervals that grow with the wait.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Standbys offer no new path meanwhile, so they wait no longer for a host that does not scan the target.
const TARGET_SCAN_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns the nodes that may offer the namespace of `volume`. A former member does until it hears of its removal.
fn collect_path_nodes(cluster: &ClusterState, volume: &Volume) -> BTreeSet<NodeId> {
    let record = volume.get_record();
    let members = record.members.iter().filter(|member| member.is_full()).map(|member| member.node);
    members.chain(cluster.iter_former_nodes(record.id)).collect()
}

/// Whether a host that is connected to the target has yet to identify the present size there. One that has reported
/// the target as silent cannot, and needs the standbys for a switchover.
fn is_target_scan_due(cluster: &ClusterState, volume: &Volume) -> bool {
    let target = volume.get_record().target_node;
    cluster.find_host_without_path(volume, target, target).is_some() && !is_target_reported(cluster, volume)
}

pub(crate) fn reconcile_volume(cluster: &mut ClusterState, id: VolumeId) {
    let (now, volume) = (cluster.now, &cluster.volumes[&id]);
    let record = volume.get_record();
    if !record.is_size_withheld && !record.is_size_withheld_by_standbys {
        return;
    }
    let has_applied = |node: NodeId| {
        let applied_revision = cluster.nodes[&node].observed.applied_revision;
        volume.definition_revision.is_some_and(|revision| applied_revision >= revision)
    };
    // The target's evidence also shows that the growth has been sent to the others.
    let applied_at =
        (volume.observed.growth_applied_at.or(Some(now))).filter(|_| has_applied(record.target_node));
    let is_announceable = applied_at.is_some_and(|applied_at| {
        collect_path_nodes(cluster, volume).into_iter().filter(|node| !has_applied(*node)).all(|node| {
            let node = &cluster.nodes[&node];
            let unheard_since =
                if node.is_offline() { node.liveness_since.min(applied_at) } else { applied_at };
            now >= unheard_since + MAX_SIZE_WITHHOLDING_DURATION
        })
    });
    let is_withheld = record.is_size_withheld && !is_announceable;
    let is_withheld_by_standbys = is_withheld
        || applied_at
            .is_none_or(|time| now < time + TARGET_SCAN_TIMEOUT && is_target_scan_due(cluster, volume));
    let has_changed = (is_withheld, is_withheld_by_standbys)
        != (record.is_size_withheld, record.is_size_withheld_by_standbys);
    let observed = cluster.observe_volume(id);
    observed.growth_applied_at = applied_at;
    observed.growth_poll_interval =
        (observed.growth_poll_interval * 5 / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
    let poll_at = now + observed.growth_poll_interval;
    if has_changed {
        cluster.update_volume(id, Priority::Command, |record| {
            (record.is_size_withheld, record.is_size_withheld_by_standbys) =
                (is_withheld, is_withheld_by_standbys)
        });
    }
    if is_withheld_by_standbys {
        cluster.work.set_timer(id, poll_at);
    }
}
