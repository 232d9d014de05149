//! Which members are given up and replaced. The decision to rebuild and the placement of the new replica both ask this.

use std::time::Duration;

use voldrain_types::{Member, Role, Timestamp};

use crate::state::{ClusterState, Volume};

/// A rebuild continues elsewhere after this many failures, or after its node is offline this long.
const MAX_REBUILD_FAILURES: u32 = 3;
const REBUILD_OFFLINE_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns when the stale `member` is lost unless its node recovers, if that is not the node's own timer.
pub fn find_loss_time(cluster: &ClusterState, volume: &Volume, member: &Member) -> Option<Timestamp> {
    let (node, record) = (&cluster.nodes[&member.node], volume.get_record());
    // A planned reboot keeps the progress of a copy that no volume needs for its redundancy.
    let is_awaited = node.is_retiring() && record.count_in_sync_members() >= record.replica_count.into();
    match node.is_offline() {
        true => (volume.is_unfinished(member) && !is_awaited)
            .then(|| node.liveness_since.max(node.observed.released_at) + REBUILD_OFFLINE_TIMEOUT),
        false => node.observed.inventory_stalled_since.map(|since| since + cluster.config.rebuild_after),
    }
}

pub fn is_member_lost(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    let node = &cluster.nodes[&member.node];
    let failures = volume.observed.get_member_failures(member.node);
    // The node of an abandoned resync may be online and report no fault, as with a disk that stays full.
    let is_abandoned = (failures.count_failures(cluster.now) >= MAX_REBUILD_FAILURES
        && (volume.is_unfinished(member) || failures.get_duration() >= cluster.config.rebuild_after))
        || find_loss_time(cluster, volume, member).is_some_and(|time| cluster.now >= time);
    node.is_rebuild_due()
        || (node.get_shedding().is_some_and(|shedding| shedding.is_rebuild_due)
            && cluster.is_member_shed(volume, member))
        || cluster.is_disk_lost(member)
        || node.record.is_evacuating
        || node.is_disk_abandoned(member.disk)
        || volume
            .find_replica_status(member)
            .is_some_and(|status| status.is_failed() && !status.is_disk_closed())
        || (is_abandoned && member.role == Role::Stale)
}
