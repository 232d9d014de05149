//! Standing deltas (R12). A volume that allows demotion and lacks a replica gets one delta beyond `min_copies`, so that
//! one member can still be demoted. Safety never depends on it: it delays a retirement by at most `READY_TIMEOUT`,
//! and gives its space to any member that another volume needs.

use std::time::Duration;

use voldrain_types::{Member, MemberKind, Role, Timestamp, VolumeId};

use crate::placement::{Placement, Reservations, build_placement, choose_node};
use crate::redundancy::{count_copies, is_member_leaving};
use crate::state::{ClusterState, Node, Volume};

/// How long a retirement waits for a new standing delta. In a large wave some delta of every node takes all of it.
const READY_TIMEOUT: Duration = Duration::from_secs(1);
/// After a failure the delta follows the drop this much later, so that it competes with no failover.
const FAILURE_DELAY: Duration = Duration::from_secs(2);
/// How long a volume does without a standing delta that found no node, or that has given up its space.
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// What a volume does about its standing delta now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct StandingDelta {
    /// The volume keeps one delta beyond those for `min_copies`.
    pub is_kept: bool,
    /// The standing delta is not required yet.
    pub is_missing: bool,
    pub should_add: bool,
    pub delays_retirement: bool,
    pub timer: Option<Timestamp>,
}

impl StandingDelta {
    /// `is_settled` says that the volume serves and no drain moves its target. Until then it only keeps what it has.
    pub fn decide(cluster: &ClusterState, volume: &Volume, members: &[Member], is_settled: bool) -> Self {
        let (record, observed, now) = (volume.get_record(), &volume.observed, cluster.now);
        let is_leaving = |member: &Member| is_member_leaving(cluster, volume, member);
        let desired_count = usize::from(record.min_copies) + 1;
        if !record.allows_demotion
            || desired_count > record.replica_count.into()
            || count_copies(volume, members, |member| !member.is_full() || is_leaving(member))
                >= desired_count
        {
            return Self::default();
        } else if now < observed.standing_delta_retry_at {
            return Self { timer: Some(observed.standing_delta_retry_at), ..Self::default() };
        }
        let is_unready =
            |member: &Member| is_leaving(member) || (!member.is_full() && member.role != Role::Delta);
        let mut absent = members.iter().filter(|member| member.is_full() && is_leaving(member));
        // A replica that is catching up returns too soon to be worth a new delta.
        if !is_settled
            || record.requires_full_comparison()
            || !record.is_initialized()
            || absent.clone().next().is_none()
            || count_copies(volume, members, is_unready) >= desired_count
        {
            return Self { is_kept: true, ..Self::default() };
        }
        let is_planned = absent.any(|member| cluster.nodes[&member.node].is_retiring());
        let since = observed.standing_delta_missing_since.unwrap_or(now);
        let deadline = since + if is_planned { READY_TIMEOUT } else { FAILURE_DELAY };
        Self {
            is_kept: true,
            is_missing: true,
            should_add: count_copies(volume, members, is_leaving) < desired_count
                && (is_planned || now >= deadline),
            delays_retirement: is_planned && now < deadline,
            timer: Some(deadline).filter(|deadline| now < *deadline),
        }
    }
}

/// Logs no event, because a wave adds thousands.
pub(super) fn add_standing_delta(cluster: &mut ClusterState, id: VolumeId, members: &mut Vec<Member>) {
    let kind = MemberKind::Delta { start: None };
    let placement =
        Placement { is_optional: true, ..build_placement(cluster, &cluster.volumes[&id], members, kind) };
    let location = choose_node(cluster, &placement, &Reservations::default());
    match location.filter(|location| !placement.avoided_nodes.contains(&location.node)) {
        Some(location) => {
            members.push(location.build_member(cluster.allocate_replica_id(), Role::Syncing, kind));
            cluster.counters.standing_delta_count += 1;
        }
        None => postpone_standing_delta(cluster, id),
    }
}

fn postpone_standing_delta(cluster: &mut ClusterState, id: VolumeId) {
    cluster.observe_volume(id).standing_delta_retry_at = cluster.now + RETRY_DELAY;
    cluster.work.mark_dirty(id);
}

/// Whether `volume` has `min_copies` without its delta `member`.
fn is_spare_delta(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    let is_left_out =
        |other: &Member| other.replica == member.replica || is_member_leaving(cluster, volume, other);
    !member.is_full()
        && !member.is_backfilling()
        && count_copies(volume, &volume.get_record().members, is_left_out)
            >= volume.get_record().min_copies.into()
}

/// Gives up enough standing deltas on one disk for a member of `kind`, which no node can take now.
pub(super) fn release_standing_deltas(
    cluster: &mut ClusterState,
    id: VolumeId,
    members: &[Member],
    kind: MemberKind,
) {
    let placement = build_placement(cluster, &cluster.volumes[&id], members, kind);
    find_obstructing_volumes(cluster, &placement)
        .into_iter()
        .flatten()
        .for_each(|id| postpone_standing_delta(cluster, id));
}

/// Returns the volumes without whose standing deltas some disk has room for `placement`.
fn find_obstructing_volumes(cluster: &ClusterState, placement: &Placement) -> Option<Vec<VolumeId>> {
    let list_volumes = |node: &Node, disk| {
        let available_bytes = Reservations::default().get_available_bytes(node, disk, placement.is_delta);
        let mut missing_bytes = placement.size_bytes.saturating_sub(available_bytes);
        if !node.is_disk_schedulable(disk)
            || !(1..=node.get_disk_allocation(disk).delta_bytes).contains(&missing_bytes)
        {
            return None;
        }
        let mut volumes = Vec::new();
        for volume in cluster.iter_node_volumes(node) {
            let member = volume.get_record().find_member(node.record.id)?;
            if missing_bytes > 0 && member.disk == disk && is_spare_delta(cluster, volume, member) {
                missing_bytes = missing_bytes.saturating_sub(volume.get_record().size_bytes);
                volumes.push(volume.get_record().id);
            }
        }
        (missing_bytes == 0).then_some(volumes)
    };
    let nodes = cluster.iter_nodes();
    let mut nodes =
        nodes.filter(|node| node.is_schedulable() && !placement.excluded_nodes.contains(&node.record.id));
    nodes.find_map(|node| node.iter_disks().find_map(|disk| list_volumes(node, disk)))
}
