//! `recover volume` gives up the replicas that cannot be read, and continues with all the others. `recover store`
//! tells the leader whether its store is a backup, or rebuilds a lost one.

use voldrain_api::{self as api, ApiError, ErrorKind, RecoverStoreRequest, VolumeHealth};
use voldrain_types::{Member, NodeId, Role};

use super::{Accepted, accept_volume};
use crate::ClusterRecord;
use crate::absent_targets::check_target_stopped;
use crate::disks::DiskAdmission;
use crate::leases::revoke_leases;
use crate::redundancy::is_retirement_final;
use crate::rollback::cold_start::end_cold_start;
use crate::rollback::confirmation::{add_orphans, adopt_orphans, assume_store_current, collect_orphans};
use crate::rollback::witnesses::reset_witnesses;
use crate::rollback::{Rollback, RollbackRecovery, describe_unreported_nodes};
use crate::state::{ClusterState, Priority, Volume};
use crate::validation::{find_node, find_volume, reject_argument};
use crate::views::remedies::describe_rollback;

/// Starts a salvage, in which the replica on `request.from_node` merges the writes of every other
/// reachable member.
pub fn recover_volume(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: &api::RecoverRequest,
) -> Result<Accepted, ApiError> {
    let (id, source) = (find_volume(cluster, &name)?, find_node(cluster, &request.from_node)?);
    let (volume, orphans) = (&cluster.volumes[&id], collect_orphans(cluster));
    // The volume adopts its orphans only once the request has passed every check.
    let adopted = orphans.contains_key(&id).then(|| add_orphans(volume.get_record(), &orphans)).flatten();
    let record = adopted.unwrap_or_else(|| volume.get_record().clone());
    if !record.find_member(source).is_some_and(Member::is_full) {
        return reject_argument(format!("volume {name} has no full replica on node {}", request.from_node));
    }
    if !request.accept_data_loss {
        let message = "acknowledged writes that no reachable replica holds are lost; pass --accept-data-loss to confirm that";
        return Err(ApiError::new(ErrorKind::Unsafe, message));
    }
    let powered_off_nodes = request
        .powered_off_nodes
        .iter()
        .map(|name| find_node(cluster, name))
        .collect::<Result<Vec<_>, _>>()?;
    // Histories are never merged, so a return to an abandoned one gives up every other member.
    let is_source_diverged = record.find_member(source).is_some_and(|member| volume.is_diverged(member));
    // Its node then gives up a log that it cannot read. After any other failure the salvage waits for the repair.
    let is_only_copy = |member: &Member| record.members.len() == 1 && !volume.is_damaged(member);
    let is_readable = |member: &Member| {
        cluster.nodes[&member.node].is_reachable()
            && if is_source_diverged {
                member.node == source
            } else {
                !volume.has_storage_failed(member) || is_only_copy(member)
            }
    };
    let (mut members, abandoned): (Vec<Member>, Vec<Member>) =
        record.members.iter().partition(|member| is_readable(member));
    // The source's node may have found it diverged only after the previous command.
    let changes_history = is_source_diverged && record.history_epoch != Default::default();
    let adds_consent = request.accept_unproven_replicas && !record.lifecycle.accepts_unproven_replicas();
    let is_repeated = volume.health != VolumeHealth::Unavailable
        || (record.is_salvaging() && abandoned.is_empty() && !changes_history && !adds_consent);
    if record.target_node == source && is_repeated && !cluster.is_unconfirmed(id) {
        return accept_volume(id, name);
    }
    check_recoverable(cluster, volume, source, &abandoned)?;
    check_target_stopped(cluster, volume, &record, &members, &powered_off_nodes)?;
    members.iter_mut().filter(|member| member.node == source).for_each(|member| member.role = Role::InSync);
    let offline_members = Vec::from_iter(
        abandoned.iter().copied().filter(|member| !cluster.nodes[&member.node].is_reachable()),
    );
    if orphans.contains_key(&id) {
        adopt_orphans(cluster, id, &orphans);
    }
    cluster.cancel_move(id);
    cluster.confirm_volume(id);
    revoke_leases(cluster, &offline_members);
    cluster.update_volume(id, Priority::Urgent, |record| {
        record.members = members;
        record.target_node = source;
        if is_source_diverged {
            record.history_epoch = Default::default();
        }
        record.lifecycle.start_salvage(&offline_members);
        if request.accept_unproven_replicas || is_source_diverged {
            record.lifecycle.accept_unproven_replicas();
        }
    });
    cluster.start_epoch(id, source, None, Priority::Urgent);
    let message = match cluster.join_node_names(abandoned.iter().map(|member| member.node)) {
        names if names.is_empty() => "continuing with the writes of all replicas".to_owned(),
        names => format!("continuing without the replicas on {names}"),
    };
    cluster.log_event("recover", Some(actor), Some(source), Some(id), message);
    accept_volume(id, name)
}

fn check_recoverable(
    cluster: &ClusterState,
    volume: &Volume,
    source: NodeId,
    abandoned: &[Member],
) -> Result<(), ApiError> {
    let record = volume.get_record();
    let (name, source_name) = (&record.name, cluster.get_node_name(source));
    let find_node_name = |predicate: &dyn Fn(&Member) -> bool| {
        abandoned.iter().find(|member| predicate(member)).map(|member| cluster.get_node_name(member.node))
    };
    let is_reachable = |member: &Member| cluster.nodes[&member.node].is_reachable();
    let (kind, message) = if matches!(volume.health, VolumeHealth::Healthy | VolumeHealth::Degraded) {
        (ErrorKind::Unsafe, format!("volume {name} is serving, so it needs no recovery"))
    } else if let Some(node) =
        find_node_name(&|member| !is_reachable(member) && !cluster.nodes[&member.node].is_offline())
    {
        (
            ErrorKind::Unavailable,
            format!(
                "volume {name} may still be serving on {node}; try again once that node is declared offline"
            ),
        )
    } else if abandoned.iter().any(|member| member.node == source) {
        (ErrorKind::Conflict, format!("the replica on node {source_name} is offline or failed"))
    } else if let Some(node) = find_node_name(&|member| {
        is_reachable(member)
            && volume.has_storage_failed(member)
            && !volume.is_damaged(member)
            && !cluster.is_disk_lost(member)
    }) {
        (
            ErrorKind::Unsafe,
            format!(
                "the replica on node {node} is intact, but its storage has failed; repair the storage and \
                 restart the node, or stop the node or run `voldrain delete disk` to give up that replica"
            ),
        )
    } else if is_retirement_final(cluster, source) {
        (ErrorKind::Unsafe, format!("node {source_name} is retired and may lose power; uncordon it first"))
    } else {
        return Ok(());
    };
    Err(ApiError::new(kind, message))
}

/// The operator's word on a store that the leader cannot judge. Returns the rollback to recover from.
pub fn recover_store(
    cluster: &mut ClusterState,
    recovery: &mut RollbackRecovery,
    disks: &mut DiskAdmission,
    actor: &str,
    request: &RecoverStoreRequest,
) -> Result<Option<Rollback>, ApiError> {
    if [request.accept_rollback, request.assume_current, request.from_nodes]
        .iter()
        .filter(|&&is_set| is_set)
        .count()
        != 1
    {
        return Err(ApiError::new(
            ErrorKind::Unsafe,
            "exactly one of accept_rollback, assume_current and from_nodes must be true: the first makes each \
             volume wait for its members, the second serves old data if the store is a backup, and the third \
             rebuilds an empty store",
        ));
    }
    if request.from_nodes {
        return start_rebuild(cluster, disks, actor);
    }
    if request.accept_rollback && recovery.authenticator.accept_refused_nodes() {
        let message = "records without a valid tag are adopted from the refused nodes".to_owned();
        cluster.log_event("records-accepted", Some(actor), None, None, message);
        return Ok(None);
    }
    if request.accept_rollback {
        let is_new = cluster.record.history.is_suspected
            || !cluster.record.history.has_unreported_nodes() && cluster.index.unconfirmed_volumes.is_empty();
        return Ok(is_new.then(|| Rollback {
            evidence: format!("{actor} has declared it a backup"),
            highest_seen: None,
        }));
    }
    if !cluster.record.history.has_unreported_nodes() && reset_witnesses(cluster) {
        let message = "members are promoted without the nodes that are offline or cannot save".to_owned();
        cluster.log_event("store-assumed-current", Some(actor), None, None, message);
    }
    if end_cold_start(cluster) {
        let message =
            "volumes continue without the nodes that have not reported since the restart".to_owned();
        cluster.log_event("store-assumed-current", Some(actor), None, None, message);
        if cluster.record.history.recovery.is_some_and(|recovery| recovery.is_proven) {
            return Ok(None);
        }
    }
    let Some(description) =
        describe_rollback(cluster, recovery).or_else(|| describe_unreported_nodes(cluster))
    else {
        return Ok(None);
    };
    if cluster.record.history.recovery.is_some_and(|recovery| recovery.is_proven) {
        let message = format!("a node has seen a revision that the store lacks, so {description}");
        return Err(ApiError::new(ErrorKind::Conflict, message));
    }
    if recovery.is_collecting() {
        return Err(ApiError::new(
            ErrorKind::Unavailable,
            "nodes are still reporting their volumes; try again",
        ));
    }
    assume_store_current(cluster, actor);
    Ok(None)
}

/// Makes an empty store a backup, of nothing, of the cluster whose nodes are connecting.
fn start_rebuild(
    cluster: &mut ClusterState,
    disks: &mut DiskAdmission,
    actor: &str,
) -> Result<Option<Rollback>, ApiError> {
    let foreign_clusters = disks.list_foreign_clusters();
    let (kind, message) = match Vec::from_iter(&foreign_clusters)[..] {
        [] if cluster.record.history.recovery.is_some() => return Ok(None),
        _ if !cluster.volumes.is_empty() || !cluster.hosts.is_empty() => (
            ErrorKind::Unsafe,
            "the control store has volumes or hosts, and only an empty one is rebuilt".to_owned(),
        ),
        _ if !cluster.nodes.is_empty() => (
            ErrorKind::Unsafe,
            format!(
                "{} joined this store, and only an empty one is rebuilt; stop each, and run `voldrain delete node`",
                cluster.abbreviate_node_names(cluster.index.node_names.values().copied())
            ),
        ),
        [] => (ErrorKind::Unavailable, "no node is connecting; start the nodes, and try again".to_owned()),
        [_] if !cluster.list_queued_removals().is_empty() => {
            (ErrorKind::Unavailable, "a deletion is not committed yet; try again".to_owned())
        }
        [(&id, (_, seen_revision))] => {
            let highest_seen = Some(cluster.record.revision.max(*seen_revision).0);
            let origin = cluster.record.history.origin;
            cluster.record = ClusterRecord::new(id);
            cluster.record.history.origin = origin;
            cluster.clear_tombstones();
            cluster.remove_oldest_rollouts(0);
            *disks = DiskAdmission::default();
            return Ok(Some(Rollback {
                evidence: format!("{actor} rebuilds it from the nodes"),
                highest_seen,
            }));
        }
        ref clusters => {
            let names = Vec::from_iter(clusters.iter().map(|(id, (name, _))| format!("{id} ({name})")));
            let names = names.join(", ");
            (
                ErrorKind::Conflict,
                format!("nodes of the clusters {names} are connecting; stop all but those of one"),
            )
        }
    };
    Err(ApiError::new(kind, message))
}
