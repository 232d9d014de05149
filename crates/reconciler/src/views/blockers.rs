//! Explains what a volume or a drain waits for.

use bytesize::ByteSize;
use voldrain_api::{Blocker, NodeState, VolumeHealth};
use voldrain_types::{Member, Role, TargetPhase};

use super::placement::{describe_pending_growth, describe_replica_change};
use super::remedies::{
    describe_last_resort, describe_remedies, describe_unconfirmed_volume, describe_unproven_replicas,
    is_absent, list_lossless_remedies,
};
use crate::drain::blockers::iter_blocker_causes;
use crate::drain::dry_run::is_serving_restore;
use crate::moves::blockers::BlockerCause;
use crate::redundancy::is_retirement_final;
use crate::rollback::cold_start::describe_cold_start_wait;
use crate::rollback::describe_unreported_nodes;
use crate::rollback::witnesses::describe_quorum_wait;
use crate::state::{ClusterState, Node, Volume};

pub fn iter_blockers<'a>(cluster: &'a ClusterState, node: &'a Node) -> impl Iterator<Item = Blocker> {
    (iter_blocker_causes(cluster, node).map(|(volume, cause)| build_blocker(cluster, volume, cause)))
        .chain(find_recovery_blocker(cluster, node))
        .chain(iter_restore_blockers(cluster, node))
}

/// Returns the volumes that may fetch blocks from `node`, which is retired and runs. A retirement is never taken back,
/// but whoever waits for it is about to stop the node.
pub fn iter_restore_blockers<'a>(cluster: &'a ClusterState, node: &'a Node) -> impl Iterator<Item = Blocker> {
    let is_source = node.get_state() == NodeState::Retired && node.is_reachable();
    let volumes =
        is_source.then_some(&node.index.volumes).into_iter().flatten().map(|id| &cluster.volumes[id]);
    volumes
        .filter(|volume| is_serving_restore(volume))
        .map(|volume| build_restore_blocker(volume, &node.record.name))
}

pub fn build_restore_blocker(volume: &Volume, node_names: &str) -> Blocker {
    Blocker {
        volume: volume.get_record().name.clone(),
        reason: Blocker::RESTORE_REASON.to_owned(),
        message: format!(
            "the volume serves during its restore, and may need {node_names} until that has ended"
        ),
    }
}

/// Returns the blocker of a drain that waits for records which only unreported nodes may have. Any volume can be in those.
pub fn find_recovery_blocker(cluster: &ClusterState, node: &Node) -> Option<Blocker> {
    let is_deferred =
        node.observed.is_drain_deferred && (node.is_retiring() || node.is_draining() && !node.has_reported());
    let message = is_deferred.then(|| describe_unreported_nodes(cluster))??;
    Some(Blocker { volume: "*".into(), reason: "unreported-nodes".into(), message })
}

pub fn build_blocker(cluster: &ClusterState, volume: &Volume, cause: BlockerCause) -> Blocker {
    let record = volume.get_record();
    let get_name = |node| cluster.get_node_name(node);
    let (reason, message) = match cause {
        BlockerCause::VolumeUnavailable => {
            ("volume-unavailable", describe_volume(cluster, volume).unwrap_or_default())
        }
        BlockerCause::NoDestination => (
            "no-destination",
            format!(
                "no schedulable node has a replica, or {} of free capacity for a new one; uncordon, start or add a node",
                ByteSize(record.size_bytes)
            ),
        ),
        BlockerCause::NoReplicaNode => (
            "no-replica-node",
            format!(
                "no other schedulable node can hold a replica of {}; uncordon, start or add a node",
                ByteSize(record.size_bytes)
            ),
        ),
        BlockerCause::NoDeltaNode => (
            "no-delta-node",
            format!(
                "fewer than {} copies would remain, and no other schedulable node can hold a delta replica; \
                 uncordon, start or add a node, or retire fewer nodes at once",
                record.min_copies
            ),
        ),
        BlockerCause::EphemeralDisk(node) => (
            "ephemeral-disk",
            format!(
                "a reboot erases the disk of {}, and some writes would have fewer than {} copies; retire \
                 fewer nodes at once, or evacuate this one",
                get_name(node),
                record.min_copies
            ),
        ),
        BlockerCause::HostHasNoPath { host, destination }
            if cluster.nodes[&destination].observed.connected_hosts.contains(&host) =>
        {
            let (host_nqn, node) = (&cluster.hosts[&host].record.host_nqn, get_name(destination));
            let remedy = "wait for its scan, run `nvme ns-rescan` on it, or detach it";
            ("host-has-no-path", format!("host {host_nqn} has not found the volume on {node} yet; {remedy}"))
        }
        BlockerCause::HostHasNoPath { host, destination } => (
            "host-has-no-path",
            format!(
                "host {} is connected to {} but not to {}; connect it to all its paths, or detach it",
                cluster.hosts[&host].record.host_nqn,
                get_name(record.target_node),
                get_name(destination)
            ),
        ),
        BlockerCause::DestinationNotPrepared(node) => (
            "destination-not-prepared",
            format!(
                "a host has not read the path state on {}, or that node's links are down; check the hosts",
                get_name(node)
            ),
        ),
        BlockerCause::DestinationNotResponding(node) => (
            "destination-not-responding",
            format!("the replica on {} does not respond; check that node", get_name(node)),
        ),
        BlockerCause::WaitingForResync(node) => (
            "waiting-for-resync",
            format!("the replica on {} is catching up; the drain continues after that", get_name(node)),
        ),
        BlockerCause::WaitingForCopy(node) => (
            "waiting-for-copy",
            format!("a replica is being built on {}; the drain continues after that", get_name(node)),
        ),
        BlockerCause::WaitingForNode(node) => {
            ("waiting-for-node", describe_awaited_node(&cluster.nodes[&node]))
        }
        BlockerCause::Pending | BlockerCause::ReplicasDiffer => {
            let cause = describe_volume(cluster, volume)
                .or_else(|| super::lag::describe_readmission(cluster, volume));
            ("pending", cause.unwrap_or_else(|| format!("see `voldrain describe volume {}`", record.name)))
        }
    };
    Blocker { volume: record.name.clone(), reason: reason.to_owned(), message }
}

fn describe_awaited_node(node: &Node) -> String {
    let (name, labels) = (&node.record.name, node.record.list_labels());
    if !node.is_reachable() {
        format!("it waits for {name}, which is out of contact; start that node, or evacuate it")
    } else if !node.is_healthy() || labels.is_empty() {
        format!("it waits for its replica on {name}; check that node with `voldrain describe node {name}`")
    } else {
        let labels = Vec::from_iter(labels.into_iter().map(String::as_str)).join(", ");
        format!("it waits until these labels are removed from {name}: {labels}")
    }
}

/// Returns the remedy for a replica of a serving volume that cannot copy a block.
fn describe_missing_source(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let members = volume.get_record().members.iter();
    let waiting = members.clone().filter(|member| volume.lacks_copy_source(member));
    let waiting =
        Some(cluster.join_node_names(waiting.map(|member| member.node))).filter(|names| !names.is_empty())?;
    let offline = members.map(|member| member.node).filter(|node| !cluster.nodes[node].is_reachable());
    let advice = match cluster.join_node_names(offline) {
        offline if offline.is_empty() => offline,
        offline => {
            format!("start {offline}, run `voldrain delete node --force` for a disk that is lost, or ")
        }
    };
    Some(format!(
        "the replica on {waiting} lacks a block that no reachable replica has intact; {advice}write the block again \
         (`voldrain verify` names it)"
    ))
}

/// Returns what a volume that is not healthy waits for.
pub fn describe_volume(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    Some(
        describe_volume_state(cluster, volume)?
            + &super::lag::describe_lag(cluster, volume).unwrap_or_default(),
    )
}

fn describe_volume_state(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    if let Some(description) = describe_quorum_wait(cluster, volume) {
        return Some(description);
    }
    if volume.health == VolumeHealth::Healthy {
        return describe_missing_source(cluster, volume)
            .or_else(|| crate::fills::describe_fill(cluster, volume))
            .or_else(|| describe_replica_change(cluster, volume))
            .or_else(|| describe_pending_growth(cluster, volume));
    }
    if volume.health == VolumeHealth::Degraded && volume.stored.mismatched_block_count > 0 {
        return Some(format!(
            "{} blocks differ between its replicas; hosts read those of the target, which does not move until a \
             comparison finds none. To keep these, uncordon its node, end any evacuation of that node or disk (`voldrain \
             evacuate --cancel`), run `voldrain set volume` \
             with `--replicas 1` and then with the former count, and `voldrain verify`",
            volume.stored.mismatched_block_count
        ));
    }
    let record = volume.get_record();
    if cluster.is_unconfirmed(record.id) {
        return Some(describe_unconfirmed_volume(cluster, volume));
    } else if let Some(description) = describe_cold_start_wait(cluster, volume) {
        return Some(description);
    }
    let list_nodes = |predicate: &dyn Fn(&Member) -> bool| {
        cluster.join_node_names(
            record.members.iter().filter(|member| predicate(member)).map(|member| member.node),
        )
    };
    if volume.health == VolumeHealth::Degraded && volume.can_fetch_blocks() {
        let target = cluster.get_node_name(record.target_node);
        return Some(format!(
            "no replica is in sync; the target on {target} serves while it copies the blocks that it lacks"
        ));
    } else if volume.health == VolumeHealth::Degraded {
        let nodes = list_nodes(&|member| {
            member.is_full() && member.role != Role::InSync || volume.is_member_unverified(member)
        });
        let backfilling = list_nodes(&Member::is_backfilling);
        if let Some(description) = describe_missing_source(cluster, volume) {
            return Some(description);
        }
        let description = match (volume.placement_failure.for_replica, nodes.is_empty()) {
            _ if !backfilling.is_empty() => {
                format!("the delta on {backfilling} is becoming a full replica")
            }
            (true, _) => {
                "a replica must be rebuilt, and no node is eligible; uncordon, start or add a node".into()
            }
            (false, true) => "a replica is about to be rebuilt".into(),
            (false, false) => match describe_retire_labels(cluster, volume) {
                Some(cause) => format!("not in sync on {nodes}; {cause}"),
                None => format!("not in sync on {nodes}"),
            },
        };
        return Some(match describe_pending_growth(cluster, volume) {
            Some(growth) => format!("{description}; {growth}"),
            None => description,
        });
    }
    let absent = list_nodes(&|member| {
        is_absent(cluster, volume, member)
            && (member.role.is_required() || volume.is_restoring() || record.is_compared(member))
    });
    let damaged = list_nodes(&|member| member.role.is_required() && volume.is_damaged(member));
    let target = cluster.get_node_name(record.target_node);
    let phase =
        volume.get_epoch_status().filter(|_| cluster.is_target_running(volume)).map(|status| status.phase);
    let has_no_source =
        volume.find_replica_status(volume.get_target_member()).is_some_and(|status| status.has_no_source());
    if (has_no_source || phase == Some(TargetPhase::Unverified))
        && let Some(description) = describe_unproven_replicas(cluster, volume)
    {
        return Some(description);
    }
    // Without a chosen log and a source for its blocks, a further node is of no use.
    let has_log = matches!(phase, Some(TargetPhase::Converging | TargetPhase::Serving))
        || (phase == Some(TargetPhase::Restoring) && !has_no_source);
    let has_no_node =
        if has_log { volume.placement_failure.for_delta } else { volume.placement_failure.for_replica };
    if let Some(description) = has_no_node.then(|| describe_retired_replicas(cluster, volume)).flatten() {
        return Some(if absent.is_empty() {
            description
        } else {
            format!("{description} (missing: {absent})")
        });
    }
    Some(match phase {
        Some(TargetPhase::Serving) if !cluster.nodes[&record.target_node].is_reachable() => {
            format!("the controller has lost contact with the target on {target}, which may still be serving")
        }
        _ if (volume.placement_failure.for_delta && has_log)
            || (!record.is_initialized() && volume.placement_failure.for_replica) =>
        {
            format!(
                "fewer than {} copies are available, and no node can hold another; uncordon or add a node{}",
                record.min_copies,
                match list_lossless_remedies(cluster, volume).join(", or ") {
                    remedies if remedies.is_empty() => remedies,
                    remedies => format!(", or {remedies}"),
                }
            )
        }
        Some(TargetPhase::Converging | TargetPhase::Serving)
            if record.is_salvaging() && absent.is_empty() =>
        {
            format!(
                "the target on {target} has merged the replicas, and serves once the others have copied its blocks"
            )
        }
        Some(TargetPhase::Restoring) if !has_no_source => {
            // The target reports a missing source only after it has waited for every member.
            let sources = match absent.is_empty() {
                true => String::new(),
                false => format!(", and may need the replicas on {absent} for that; start those nodes"),
            };
            format!("the target on {target} is copying the blocks that it lacks{sources}")
        }
        Some(TargetPhase::Converging | TargetPhase::Serving)
            if !absent.is_empty()
                && record.iter_required_members().all(|member| is_absent(cluster, volume, member)) =>
        {
            format!(
                "no other replica has its blocks; check whether the disks of {absent} are full or hung, and repair them"
            )
        }
        Some(TargetPhase::Converging | TargetPhase::Serving) if !absent.is_empty() => {
            format!("replacing the replica on {absent}")
        }
        _ if !damaged.is_empty() && damaged == absent => {
            format!("the replica on {damaged} is damaged; {}", describe_remedies(cluster, volume))
        }
        _ if !absent.is_empty() => {
            format!("needs the replica on {absent}; {}", describe_remedies(cluster, volume))
        }
        Some(TargetPhase::Serving) if volume.get_epoch_status().is_some_and(|status| status.is_stalled) => {
            let nodes = list_nodes(&|member| member.role.is_required());
            format!("its writes make no progress; check whether the disks of {nodes} are full or hung")
        }
        Some(TargetPhase::Unverified)
            if record.replica_count == 1 && !volume.is_incomplete(volume.get_target_member())
                || record.iter_required_members().all(|member| {
                    volume.is_incomplete(member) && cluster.nodes[&member.node].is_disk_outdated(member.disk)
                }) =>
        {
            format!(
                "the replica on {target} may lack acknowledged writes, because its disk is an earlier copy or has lost \
                 the end of a log; start the node on its latest disk and accept that with `voldrain replace node` or \
                 `replace disk`; otherwise {}",
                describe_last_resort(cluster, volume)
            )
        }
        Some(TargetPhase::Unverified)
            if record.iter_required_members().count() == 1
                && !volume.is_incomplete(volume.get_target_member()) =>
        {
            format!(
                "the only required replica, on {target}, has restarted, and no other can show that its disk is \
                 current; if it is, nothing is lost when you {}",
                describe_last_resort(cluster, volume)
            )
        }
        Some(TargetPhase::Unverified | TargetPhase::Restoring) => {
            format!(
                "no replica is known to hold every acknowledged write; {}",
                describe_remedies(cluster, volume)
            )
        }
        _ => format!("waiting for the target on {target} to serve epoch {}", record.epoch),
    })
}

/// Returns why a replica of `volume` does not catch up although its node is online, if a label is the cause.
pub(super) fn describe_retire_labels(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let nodes = volume.get_record().members.iter().map(|member| &cluster.nodes[&member.node]);
    nodes.filter(|node| node.is_reachable()).find_map(|node| {
        let labels = Vec::from_iter(node.record.iter_retire_labels()).join(", ");
        (!labels.is_empty())
            .then(|| format!("{} catches up once these labels are removed: {labels}", node.record.name))
    })
}

/// Whether `member` is a full replica that only its node's retirement makes unusable.
fn is_retired_copy_source(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    member.is_full()
        && cluster.nodes[&member.node].is_reachable()
        && !volume.has_storage_failed(member)
        && is_retirement_final(cluster, member.node)
}

/// Returns the advice for a volume that lacks a node and could use one of its retired replicas.
fn describe_retired_replicas(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let members = volume.get_record().members.iter();
    let retired = members.filter(|member| is_retired_copy_source(cluster, volume, member));
    let names = cluster.join_node_names(retired.map(|member| member.node));
    (!names.is_empty()).then(|| {
        format!(
            "no node can hold another copy, and a retired node is never made required; uncordon {names} \
             once it is certain to keep its power, or start or add a node"
        )
    })
}
