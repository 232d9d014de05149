//! Gives an unconfirmed volume its first epoch after a rollback.
//!
//! That epoch compares the members' logs whatever their roles. A target of the lost history may still be
//! running, with a record that requires other members than this one does.

use std::collections::BTreeMap;

use voldrain_types::control::Update;
use voldrain_types::{Member, MemberKind, NodeId, ReplicaStatus, Role, VolumeId, VolumeRecord};

use super::cold_start::list_held_volumes;
use crate::redundancy::is_retirement_final;
use crate::state::{ClusterState, Node, Priority, Volume};

type Orphans = BTreeMap<VolumeId, Vec<Member>>;

/// Whether no record or replica on the node's disk can be unknown to this leader.
pub fn is_disk_known(node: &Node) -> bool {
    let is_open = |disk| node.get_disk_health(disk).is_some();
    (node.has_reported() && node.iter_disks().all(is_open)) || node.record.disks.is_lost()
}

/// Continues an unconfirmed volume if its members have confirmed its record.
pub fn confirm_volume_by_members(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    if !cluster.is_unconfirmed(id)
        || volume.stored.needs_all_nodes
        || iter_missing_members(cluster, volume).next().is_some()
    {
        return;
    }
    let record = volume.get_record();
    let is_omitted = |member: &&Member| {
        member.role == Role::Stale
            && !record.is_compared(member)
            && !(has_confirmed(cluster, volume, member) && cluster.nodes[&member.node].is_reachable())
    };
    let omitted_replicas = record.members.iter().filter(is_omitted).map(|member| member.replica).collect();
    cluster.update_volume(id, Priority::Urgent, |record| {
        record.lifecycle.start_comparison(omitted_replicas);
    });
    start_first_epoch(cluster, id);
}

/// Once every node has reported, continues the volumes whose newest record may be lost.
pub fn confirm_volumes_by_all_nodes(cluster: &mut ClusterState) {
    if cluster.index.unconfirmed_volumes.is_empty() {
        return;
    }
    let orphans = collect_orphans(cluster);
    for id in cluster.index.unconfirmed_volumes.clone() {
        if adopt_orphans(cluster, id, &orphans) {
            // An uninitialized record would make the target trust a replica that has gaps.
            let volume = &cluster.volumes[&id];
            let may_have_gaps = orphans.contains_key(&id)
                || may_lack_acknowledged_writes(&volume.observed.replicas, volume.get_record().min_copies);
            cluster.update_volume(id, Priority::Urgent, |record| {
                if may_have_gaps {
                    record.lifecycle.initialize();
                }
                record.lifecycle.start_comparison(Vec::new());
            });
            start_first_epoch(cluster, id);
        }
    }
}

/// Whether one of the `replicas` of a volume that was being created is incomplete, and a lost history may have
/// acknowledged writes. It has acknowledged none if too few members have ever logged an entry.
fn may_lack_acknowledged_writes(replicas: &[ReplicaStatus], min_copies: u8) -> bool {
    // A member without a status has no record, and would be an orphan if it held data.
    let used_count = replicas.iter().filter(|status| !status.is_empty() || status.is_incomplete()).count();
    let is_unwritten = min_copies >= 2 && used_count <= 1;
    !is_unwritten && replicas.iter().any(ReplicaStatus::is_incomplete)
}

fn start_first_epoch(cluster: &mut ClusterState, id: VolumeId) {
    cluster.confirm_volume(id);
    cluster.start_epoch(id, cluster.volumes[&id].get_record().target_node, None, Priority::Urgent);
    cluster.work.mark_dirty(id);
}

/// Returns the replicas of unconfirmed volumes that hold data and that no snapshot has assigned.
pub fn collect_orphans(cluster: &ClusterState) -> Orphans {
    let mut orphans = Orphans::new();
    for &node in &cluster.index.node_ids {
        for orphan in cluster.nodes[&node].observed.unassigned_replicas.values().filter(|kept| {
            kept.has_data
                && cluster.is_unconfirmed(kept.volume)
                && cluster.volumes[&kept.volume].get_record().may_adopt(kept.last_epoch)
                && !cluster.has_deletion_order(kept.volume, kept.replica)
        }) {
            let (role, kind) = match orphan.delta_start {
                None if is_retirement_final(cluster, node) => (Role::Stale, MemberKind::Full),
                None => (Role::InSync, MemberKind::Full),
                start => (Role::Stale, MemberKind::Delta { start }),
            };
            let member = Member { replica: orphan.replica, node, disk: orphan.disk, role, kind };
            orphans.entry(orphan.volume).or_default().push(member);
        }
    }
    orphans
}

/// Returns `record` with its `orphans` as members, or `None` if that would leave no full member.
pub fn add_orphans(record: &VolumeRecord, orphans: &Orphans) -> Option<VolumeRecord> {
    let orphans = orphans.get(&record.id).into_iter().flatten();
    let mut members = record.members.clone();
    // A replica that is older than every member was removed before this record.
    let oldest_replica = members.iter().map(|member| member.replica).min();
    for orphan in orphans.copied().filter(|orphan| Some(orphan.replica) > oldest_replica) {
        // A node holds one member of a volume, so the higher identifier has replaced the lower.
        match members.iter_mut().find(|member| member.node == orphan.node) {
            Some(member) if member.replica < orphan.replica => {
                // The number of required members must not fall below `min_copies`.
                let is_required_delta = member.role.is_required() && !orphan.is_full();
                *member =
                    Member { role: if is_required_delta { Role::Delta } else { orphan.role }, ..orphan };
            }
            Some(_) => {}
            None => members.push(orphan),
        }
    }
    // A delta has replaced the last in-sync member, so another full member caught up after this record.
    // The comparison ignores roles, and finds out which.
    if members.iter().all(|member| member.role != Role::InSync)
        && let Some(member) = members.iter_mut().find(|member| member.is_full())
    {
        member.role = Role::InSync;
    }
    let in_sync = members.iter().filter(|member| member.role == Role::InSync);
    let target_node = in_sync.map(|member| member.node).min_by_key(|&node| node != record.target_node)?;
    let mut record = record.clone();
    if members != record.members {
        (record.members, record.target_node) = (members, target_node);
        record.lifecycle.initialize();
    }
    Some(record)
}

/// Makes the volume's `orphans` members. Returns false if that would leave no full member.
pub fn adopt_orphans(cluster: &mut ClusterState, id: VolumeId, orphans: &Orphans) -> bool {
    let Some(record) = add_orphans(cluster.volumes[&id].get_record(), orphans) else { return false };
    if record != *cluster.volumes[&id].get_record() {
        cluster.update_volume(id, Priority::Urgent, |known| *known = record);
        let message = "adopted a replica that no record lists".to_owned();
        cluster.log_event("replica-adopted", None, None, Some(id), message);
    }
    true
}

/// Continues every volume from its record, on the operator's word that the store was only moved.
pub fn assume_store_current(cluster: &mut ClusterState, actor: &str) {
    cluster.record.history.skipped_ranges.iter_mut().for_each(|range| range.may_diverge = true);
    let mut volumes = Vec::from_iter(cluster.index.unconfirmed_volumes.iter().copied());
    volumes.retain(|id| !cluster.volumes[id].stored.needs_all_nodes);
    let message = format!("{} volumes continue without the confirmation of their members", volumes.len());
    cluster.log_event("store-assumed-current", Some(actor), None, None, message);
    volumes.into_iter().for_each(|id| start_first_epoch(cluster, id));
    super::end_recovery(cluster);
    super::witnesses::reset_witnesses(cluster);
}

fn has_record(cluster: &ClusterState, member: &Member) -> bool {
    let node = cluster.nodes.get(&member.node);
    node.is_some_and(|node| node.observed.recorded_replicas.contains(&member.replica))
}

/// Marks the unconfirmed records in `update`, and removes those that `node` must not receive.
///
/// They are kept from a node that has no record of its replica. It may have deleted the replica in the lost
/// history. Given the record, it would confirm it to the next leader, and its empty replica would let a
/// replaced target serve again. `node` is `None` if its stream is closed.
pub fn withhold_assignments(cluster: &ClusterState, node: Option<NodeId>, update: &mut Update) {
    update.held_volumes = node.map(|id| list_held_volumes(cluster, id)).unwrap_or_default();
    let Some(recovery) = cluster.record.history.recovery else { return };
    update.recovery_revision = Some(recovery.first_revision);
    update.assignments.retain(|assignment| {
        !cluster.record.history.is_before_recovery(assignment.record.revision)
            || (assignment.record.members.iter())
                .any(|member| Some(member.node) == node && has_record(cluster, member))
    });
}

/// Whether `member` has shown that it acted on no newer record than the volume's.
///
/// Only a process that has kept running can, because a disk may have been rolled back too. A replica that
/// has restarted is fenced beyond the epoch of every unconfirmed record, so it confirms none to any leader.
fn has_confirmed(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    let record = volume.get_record();
    let must_have_log = member.role.is_required() && record.is_initialized();
    has_record(cluster, member)
        && volume.find_replica_status(member).is_some_and(|status| {
            status.fenced_epoch <= record.epoch && !(status.is_failed() || must_have_log && status.is_empty())
        })
}

/// Returns the members of an unconfirmed volume that may know a newer record, and have not denied it.
///
/// The first target to act on a newer record knows it. That target was one of these:
/// - This record's target, or a required member.
/// - A syncing member, whose promotion no other member need have heard of.
/// - A stale full member, which `recover volume` can choose while all others are unreachable.
pub fn iter_missing_members<'a>(
    cluster: &'a ClusterState,
    volume: &'a Volume,
) -> impl Iterator<Item = &'a Member> {
    let record = volume.get_record();
    record.members.iter().filter(move |member| {
        let is_needed = member.role != Role::Stale || member.is_full() || record.is_compared(member);
        is_needed && !has_confirmed(cluster, volume, member)
    })
}

#[cfg(test)]
mod tests {
    use voldrain_types::ReplicaCondition::{Empty, Untrusted};
    use voldrain_types::{Epoch, ReplicaId};

    use super::*;

    #[test]
    fn new_volume_has_no_acknowledged_write_if_only_its_damaged_member_may_have_logged_one() {
        let (damaged, unused) = (Empty { has_lost_records: true }, Empty { has_lost_records: false });
        for (conditions, min_copies, expected) in [
            ([damaged, unused, unused], 2, false),
            ([damaged, unused, unused], 1, true),
            ([damaged, Untrusted, unused], 2, true),
            ([damaged, damaged, unused], 2, true),
        ] {
            let replicas = conditions.map(|condition| ReplicaStatus {
                volume: VolumeId(1),
                replica: ReplicaId(1),
                fenced_epoch: Epoch(1),
                condition,
                has_lost_blocks: false,
                is_repairing_snapshots: false,
            });
            assert_eq!(may_lack_acknowledged_writes(&replicas, min_copies), expected, "{conditions:?}");
        }
    }
}
