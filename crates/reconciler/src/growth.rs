//! Lets the members of a volume that has grown tell hosts its size, once none of them can report the old one.
//!
//! The target must have applied the growth, because hosts use the new range at once. Any other member has either
//! applied it, or has lost the lease without which it reports no size.

use std::time::Duration;

use voldrain_types::control::MAX_SIZE_WITHHOLDING_DURATION;
use voldrain_types::{Member, VolumeId};

use crate::state::{ClusterState, Priority};

/// A node's applied revision makes no volume dirty, so it is polled, at intervals that grow with the wait.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn reconcile_volume(cluster: &mut ClusterState, id: VolumeId) {
    let (now, volume) = (cluster.now, &cluster.volumes[&id]);
    let record = volume.get_record();
    if !record.is_size_withheld {
        return;
    }
    let has_applied = |member: &Member| {
        let applied_revision = cluster.nodes[&member.node].observed.applied_revision;
        volume.definition_revision.is_some_and(|revision| applied_revision >= revision)
    };
    // The target's evidence also shows that the growth has been sent to the others.
    let applied_at =
        (volume.observed.growth_applied_at.or(Some(now))).filter(|_| has_applied(volume.get_target_member()));
    let is_announceable = applied_at.is_some_and(|applied_at| {
        record.members.iter().filter(|member| member.is_full() && !has_applied(member)).all(|member| {
            let node = &cluster.nodes[&member.node];
            let unheard_since =
                if node.is_offline() { node.liveness_since.min(applied_at) } else { applied_at };
            now >= unheard_since + MAX_SIZE_WITHHOLDING_DURATION
        })
    });
    let observed = cluster.observe_volume(id);
    observed.growth_applied_at = applied_at;
    observed.growth_poll_interval =
        (observed.growth_poll_interval * 5 / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
    let poll_at = now + observed.growth_poll_interval;
    if is_announceable {
        cluster.update_volume(id, Priority::Command, |record| record.is_size_withheld = false);
    } else {
        cluster.work.set_timer(id, poll_at);
    }
}
