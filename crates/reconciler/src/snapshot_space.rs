//! Reserves capacity for the snapshots of a volume on each of its full replicas.
//!
//! The reservation is the volume's snapshot space while it has a snapshot or a schedule of them, and follows their size beyond that. It may
//! exceed a disk's capacity, because no write is refused for it. Such a disk takes no new replica.

use bytesize::ByteSize;
use voldrain_api::{ApiError, ErrorKind, SCOPED_IDENTITY_PREFIX, VolumeSpec};
use voldrain_types::VolumeId;

use crate::placement::Reservations;
use crate::state::{ClusterState, Priority, Volume, describe_disk};
use crate::validation::quote_text;

/// Returns the space of the snapshots that users see, or `None` without any.
pub(crate) fn sum_used_bytes(volume: &Volume) -> Option<u64> {
    let statuses =
        volume.observed.snapshots.iter().flatten().filter(|status| status.snapshot.kind.is_listed());
    statuses.map(|status| status.used_bytes).reduce(u64::saturating_add)
}

/// The margins keep a changing size from causing many writes to the store.
fn choose_reserved_bytes(reserved_bytes: u64, space_bytes: u64, used_bytes: u64) -> u64 {
    if (space_bytes.max(used_bytes)..=space_bytes.max(used_bytes.saturating_mul(2))).contains(&reserved_bytes)
    {
        reserved_bytes
    } else if used_bytes > space_bytes {
        used_bytes.saturating_add(used_bytes / 4)
    } else {
        space_bytes
    }
}

pub(crate) fn reconcile_volume(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let (record, current) = (volume.get_record(), volume.get_record().snapshot_use.reserved_bytes);
    let space_bytes = record.get_snapshot_space();
    let used_bytes = sum_used_bytes(volume).or(record.has_snapshot_schedule().then_some(0));
    let reserved_bytes = used_bytes.map_or(0, |used| choose_reserved_bytes(current, space_bytes, used));
    if volume.observed.snapshots.is_none() || reserved_bytes == current {
        return;
    }
    cluster
        .update_volume(id, Priority::Planned, |record| record.snapshot_use.reserved_bytes = reserved_bytes);
    if reserved_bytes > current.max(space_bytes) {
        let (space, reserved) = (ByteSize(space_bytes), ByteSize(reserved_bytes));
        let message =
            format!("its snapshots exceed their space of {space}, so each replica now reserves {reserved}");
        cluster.log_event("snapshot", None, None, Some(id), message);
    }
}

/// Keeps a `volumes` identity from reserving a disk's capacity for a small volume.
pub(crate) fn check_requested_space(actor: &str, spec: &VolumeSpec) -> Result<(), ApiError> {
    if actor.starts_with(SCOPED_IDENTITY_PREFIX)
        && spec.snapshot_space.is_some_and(|space| space.0 > spec.size.0)
    {
        let (name, size) = (quote_text(&spec.name), ByteSize(spec.size.0));
        let message =
            format!("only an admin may set `snapshot_space` of volume {name} above its size of {size}");
        return Err(ApiError::new(ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

/// Refuses a manual snapshot if a disk lacks the capacity for the first reservation, or for a further raise of it.
pub(crate) fn check_snapshot_capacity(cluster: &ClusterState, volume: &Volume) -> Result<(), ApiError> {
    let (record, used_bytes) = (volume.get_record(), sum_used_bytes(volume).unwrap_or(0));
    let (name, space_bytes) = (&record.name, record.get_snapshot_space());
    let needed_bytes = space_bytes.saturating_sub(record.snapshot_use.reserved_bytes);
    for member in record.members.iter().filter(|member| member.is_full()) {
        let node = &cluster.nodes[&member.node];
        // A disk that is absent or has failed must not prevent a snapshot.
        if !node.is_reachable() || node.get_disk_space(member.disk).is_none() {
            continue;
        }
        let free_bytes = Reservations::default().get_free_bytes(node, member.disk);
        let disk = describe_disk(node, member.disk);
        let message = if free_bytes < needed_bytes {
            format!(
                "the snapshots of volume {name} reserve {}, and {disk} has {} of free capacity; move a replica, or run \
                 `voldrain set volume {name} --snapshot-space SIZE` with less",
                ByteSize(space_bytes),
                ByteSize(free_bytes)
            )
        } else if free_bytes == 0 && used_bytes > space_bytes {
            format!(
                "the snapshots of volume {name} take {}, and {disk} has no free capacity; delete one, or move a replica",
                ByteSize(used_bytes)
            )
        } else {
            continue;
        };
        return Err(ApiError::new(ErrorKind::InsufficientCapacity, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_covers_the_space_and_the_snapshots_and_changes_seldom() {
        let (mut reserved_bytes, mut change_count) = (0, 0);
        for used_bytes in (0..=1000).chain((0..1000).rev()) {
            let next = choose_reserved_bytes(reserved_bytes, 100, used_bytes);
            assert!(next >= used_bytes.max(100), "{next} for {used_bytes}");
            change_count += usize::from(std::mem::replace(&mut reserved_bytes, next) != next);
        }
        assert_eq!(reserved_bytes, 100);
        assert!(change_count < 20, "{change_count}");
    }
}
