//! What an operator can do for a volume that waits for a replica. Every remedy that loses nothing comes
//! before the one that may.

use voldrain_types::{Member, MemberHealth, NodeId, Role, TargetPhase};

use crate::certificates::describe_expired_nodes;
use crate::disks::DiskAdmission;
use crate::disks::loss::DiskLoss;
use crate::redundancy::is_retirement_final;
use crate::rollback::confirmation::{is_disk_known, iter_missing_members};
use crate::rollback::{RollbackRecovery, describe_unknown_disks};
use crate::state::{ClusterState, Volume, get_disk_name};

/// Returns the role to list. A volume that waits cannot drop a required member, whatever became of its data.
pub fn get_listed_role(
    cluster: &ClusterState,
    disks: &DiskAdmission,
    volume: &Volume,
    member: &Member,
) -> Role {
    if !member.role.is_required() || volume.health != voldrain_api::VolumeHealth::Unavailable {
        member.role
    } else if cluster.is_disk_lost(member)
        || volume.is_damaged(member)
        // The node has returned with an empty or different disk, which is refused.
|| (!cluster.nodes[&member.node].is_reachable() && disks.describe_refused_disk(cluster, member.node).is_some())
    {
        Role::Stale
    } else if volume.is_incomplete(member) {
        Role::Syncing
    } else {
        member.role
    }
}

/// Whether the volume's target, or the next one, cannot read from `member`.
pub fn is_absent(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    // A target that has ended leaves a report that no longer describes its members.
    let is_report_current = cluster.is_target_running(volume)
        && volume.get_epoch_status().is_some_and(|status| status.phase != TargetPhase::Stopped);
    !cluster.nodes[&member.node].is_reachable()
        || volume.has_storage_failed(member)
        || (is_report_current && matches!(volume.get_member_health(member), MemberHealth::Failed(_)))
}

/// Returns the remedies for a volume that has no log, or whose target has no source for its blocks.
pub fn describe_remedies(cluster: &ClusterState, volume: &Volume) -> String {
    let lossless = list_lossless_remedies(cluster, volume).join(", or ");
    let last_resort = describe_last_resort(cluster, volume);
    match lossless.is_empty() {
        true => last_resort,
        false => format!("to resume without loss, {lossless}; otherwise {last_resort}"),
    }
}

pub fn list_lossless_remedies(cluster: &ClusterState, volume: &Volume) -> Vec<String> {
    let record = volume.get_record();
    // A damaged replica that is offline still has the log that the volume must compare.
    let is_lost = |member: &Member| {
        cluster.is_disk_lost(member)
            || (volume.is_damaged(member) && cluster.nodes[&member.node].is_reachable())
    };
    let can_return = |member: &&Member| is_absent(cluster, volume, member) && !is_lost(member);
    let is_intact = |member: &&Member| !is_absent(cluster, volume, member) && !volume.is_incomplete(member);
    let is_disk_closed = |member: &Member| {
        let node = &cluster.nodes[&member.node];
        node.is_reachable() && node.get_disk_health(member.disk).is_none()
    };
    let describe_return = |members: Vec<&Member>| {
        let (failed, away): (Vec<&Member>, Vec<&Member>) = members.into_iter().partition(|member| {
            cluster.nodes[&member.node].is_reachable() && volume.has_storage_failed(member)
        });
        let (closed, failed): (Vec<&Member>, Vec<&Member>) =
            failed.into_iter().partition(|member| is_disk_closed(member));
        let (silent, away): (Vec<&Member>, Vec<&Member>) =
            away.into_iter().partition(|member| cluster.nodes[&member.node].is_reachable());
        let steps = [
            ("start", away),
            ("repair the network or disk of", silent),
            ("mount the missing disk of", closed),
            ("repair the storage of and restart", failed),
        ]
        .into_iter();
        let steps = steps.filter(|(_, members)| !members.is_empty()).map(|(verb, members)| {
            format!("{verb} {}", cluster.join_node_names(members.iter().map(|member| member.node)))
        });
        Vec::from_iter(steps).join(" and ")
    };
    let is_compared = |member: &&Member| member.role.is_required() || record.is_compared(member);
    let (required, others): (Vec<&Member>, Vec<&Member>) =
        record.members.iter().filter(can_return).partition(is_compared);
    let intact: Vec<&Member> = record.iter_required_members().filter(is_intact).collect();
    let is_trusted =
        |member: &&Member| volume.find_replica_status(member).is_some_and(|status| status.is_trusted());
    let quorum = volume.get_quorum();
    let has_trusted_log = quorum.includes_every_write(intact.iter().copied().filter(is_trusted));
    let mut remedies = Vec::new();
    match record.requires_full_comparison() || !has_trusted_log {
        true => remedies.extend((!required.is_empty()).then(|| describe_return(required.clone()))),
        false => remedies.extend(required.iter().map(|member| describe_return(vec![member]))),
    }

    // With every other required member intact, the absent ones may be the faulty disks.
    let is_running = |member: &Member| cluster.nodes[&member.node].is_reachable();
    let is_declarable = |member: &&Member| {
        member.role.is_required()
            && (!is_running(member) || is_disk_closed(member) || !volume.has_storage_failed(member))
    };
    let describe_declaration = |member: &&Member| {
        let node = cluster.get_node_name(member.node);
        let (command, loss) = match is_disk_closed(member) {
            true => (
                format!("delete disk {node}:{}", get_disk_name(&cluster.nodes[&member.node], member.disk)),
                DiskLoss::of_disk(member.node, member.disk),
            ),
            false => (format!("replace node {node}"), DiskLoss::of_node(member.node)),
        };
        let stop = if is_running(member) && !is_disk_closed(member) { "stop it and " } else { "" };
        if loss.risks_only_other_volumes(cluster, volume) && loss.may_waive_comparison(cluster) {
            return format!(
                "if {node} does not return soon, run `voldrain evacuate {node}`, which keeps its last copies"
            );
        }
        let caveat = match loss.risks_only_other_volumes(cluster, volume) {
            true => " (it refuses without --accept-data-loss, for the other volumes that it names)",
            false => "",
        };
        format!("if the disk of {node} is lost, {stop}run `voldrain {command}`{caveat}")
    };
    let lost_count = record.iter_required_members().filter(|member| cluster.is_disk_lost(member)).count();
    let may_declare = !required.is_empty()
        && required.iter().all(is_declarable)
        && intact.iter().any(|member| member.is_full() || required.len() + lost_count == 1)
        && intact.len() + required.len() + lost_count == record.iter_required_members().count()
        && quorum.includes_every_write(intact.iter().copied())
        && !has_trusted_log;
    let declaration =
        may_declare.then(|| Vec::from_iter(required.iter().map(describe_declaration)).join(", and "));
    // A delta has every recent write, and the stale members have those before its start.
    let needs_older_writes = !intact.iter().any(|member| member.is_full())
        && (volume.is_restoring() || intact.iter().any(|member| member.role == Role::Delta));
    let restore = (needs_older_writes && !others.is_empty()).then(|| {
        let suffix = if others.len() > 1 { " (one may be enough)" } else { "" };
        format!(
            "{}{suffix} to restore the volume from its stale replicas and deltas",
            describe_return(others)
        )
    });
    remedies.extend(match (declaration, restore) {
        (Some(declaration), Some(restore)) => Some(format!("{declaration} and {restore}")),
        (declaration, restore) => declaration.or(restore),
    });
    remedies
}

pub fn describe_last_resort(cluster: &ClusterState, volume: &Volume) -> String {
    let record = volume.get_record();
    let is_candidate = |member: &&Member| {
        member.is_full() && cluster.nodes[&member.node].is_reachable() && !volume.has_storage_failed(member)
    };
    let get_rank = |member: &&Member| (volume.is_incomplete(member), member.role != Role::InSync);
    let source = record.members.iter().filter(is_candidate).min_by_key(get_rank);
    let has_full_replica = record.members.iter().any(|member| member.is_full() && !volume.is_damaged(member));
    if !has_full_replica {
        return "put the replica's file back and restart its node, or delete the volume".to_owned();
    }
    format!(
        "run `voldrain recover volume {} --from-node {} --accept-data-loss`, which loses the writes that no \
         reachable replica holds",
        record.name,
        source.map_or("NODE", |member| cluster.get_node_name(member.node))
    )
}

/// Returns the blocker of a restore or a salvage whose target has reported `TargetStatus::unproven_replicas`.
pub fn describe_unproven_replicas(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let record = volume.get_record();
    let status = volume.get_epoch_status().filter(|_| cluster.is_target_running(volume))?;
    let (unproven, others): (Vec<&Member>, Vec<&Member>) =
        record.members.iter().partition(|member| status.unproven_replicas.contains(&member.replica));
    if unproven.is_empty() {
        return None;
    }
    let names = cluster.join_node_names(unproven.iter().map(|member| member.node));
    let remedy = if record.is_salvaging() {
        let has_full_replica = others.iter().any(|member| member.is_full());
        has_full_replica
            .then(|| format!("to continue without it, stop {names} and repeat `voldrain recover volume`"))
    } else {
        let mut remedies = list_lossless_remedies(cluster, volume);
        let retired_nodes = record.members.iter().filter(|member| member.is_full()).map(|member| member.node);
        let retired_names =
            cluster
                .join_node_names(retired_nodes.filter(|node| {
                    cluster.nodes[node].is_reachable() && is_retirement_final(cluster, *node)
                }));
        remedies.extend((!retired_names.is_empty()).then(|| format!("uncordon {retired_names}")));
        // Only the target's comparison of logs shows whether a further stale member is proven.
        let caveat = "(a stale replica may be unproven too, above all one that left in the same wave)";
        (!remedies.is_empty()).then(|| format!("to resume without loss, {} {caveat}", remedies.join(", or ")))
    };
    Some(format!(
        "the replica on {names} may hold writes that the volume lost earlier, and no in-sync replica can be compared \
         with it; {}run `voldrain recover volume {} --from-node {} --accept-data-loss --accept-unproven-replicas`, \
         which uses it, and loses the writes that no reachable replica holds",
        remedy.map(|remedy| format!("{remedy}; otherwise ")).unwrap_or_default(),
        record.name,
        cluster.get_node_name(record.target_node)
    ))
}

pub fn describe_unconfirmed_volume(cluster: &ClusterState, volume: &Volume) -> String {
    format!(
        "{}, and {}",
        cluster.record.history.describe_rollback(),
        describe_missing_confirmation(cluster, volume)
    )
}

pub fn describe_missing_confirmation(cluster: &ClusterState, volume: &Volume) -> String {
    if let Some(description) = describe_expired_nodes(cluster) {
        return description;
    }
    let is_silent = |id: &NodeId| !is_disk_known(&cluster.nodes[id]);
    let mut nodes = Vec::from_iter(iter_missing_members(cluster, volume).map(|member| member.node));
    // A member that has reported without confirming has restarted, or has lost its record or its replica.
    if volume.stored.needs_all_nodes || !nodes.iter().all(is_silent) {
        nodes = cluster.index.node_names.values().copied().filter(is_silent).collect();
    }
    nodes.sort_by_key(|id| cluster.get_node_name(*id));
    let last_resort = describe_last_resort(cluster, volume);
    if nodes.is_empty() {
        return format!("no current replica is known yet; if none appears, {last_resort}");
    }
    let is_proven = cluster.record.history.recovery.is_some_and(|recovery| recovery.is_proven);
    format!(
        "a newer record or replica may be on {}, {}or {last_resort}",
        describe_unknown_disks(cluster, &nodes),
        if is_proven {
            ""
        } else {
            "run `voldrain recover store --assume-current` if the store was only moved, "
        },
    )
}

/// Returns what the recovery from a rollback still waits for.
pub fn describe_rollback(cluster: &ClusterState, recovery: &RollbackRecovery) -> Option<String> {
    let cause = recovery.evidence.as_ref().map(|evidence| format!(" ({evidence})"));
    let prefix = format!("{}{}", cluster.record.history.describe_rollback(), cause.unwrap_or_default());
    if recovery.is_collecting() {
        return Some(format!("{prefix}, and the nodes are reporting their volumes"));
    }
    let unconfirmed_volumes = &cluster.index.unconfirmed_volumes;
    let volume = &cluster.volumes[unconfirmed_volumes.first()?];
    Some(format!(
        "{prefix}, and {} volumes wait for nodes to confirm their records, such as {}: {}",
        unconfirmed_volumes.len(),
        volume.get_record().name,
        describe_missing_confirmation(cluster, volume)
    ))
}
