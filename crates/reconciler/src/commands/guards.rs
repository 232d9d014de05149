//! Refuses a command while the records that it reads or changes may still be replaced by newer ones.
//!
//! After a rollback, a name that the store lacks may exist on a node that has not reported.

use voldrain_api::{ApiError, DiskAction, ErrorKind, RevocationRequest, RolloutAction};

use super::Command;
use crate::rollback::cold_start::{check_no_hidden_records, check_volume_witnessed};
use crate::rollback::{RollbackRecovery, describe_unreported_nodes};
use crate::state::ClusterState;
use crate::validation::{find_node, find_snapshot_volume, find_volume};
use crate::views::plans::check_nodes_collected;
use crate::views::remedies::describe_unconfirmed_volume;

/// Refuses a host that may exist, or whose secret may have changed, in a lost history. A confirmed volume rules that out.
pub fn check_host_confirmed(cluster: &ClusterState, nqn: &str) -> Result<(), ApiError> {
    let cause = match cluster.index.host_names.get(nqn).map(|id| &cluster.hosts[id]) {
        Some(host)
            if !cluster.record.history.is_before_recovery(host.record.secret_revision)
                || host.namespaces.values().any(|volume| !cluster.is_unconfirmed(*volume)) =>
        {
            return Ok(());
        }
        Some(_) => {
            "may have a secret that is not known yet (set or remove its secret with `voldrain host-secret` to attach \
             it now)"
        }
        None => "may have a record that is not known yet",
    };
    check_all_nodes_reported(cluster)
        .map_err(|error| ApiError::new(error.kind, format!("host {nqn} {cause}: {error}")))
}

fn check_all_nodes_reported(cluster: &ClusterState) -> Result<(), ApiError> {
    if !cluster.record.history.has_unreported_nodes() {
        return Ok(());
    }
    let message =
        describe_unreported_nodes(cluster).unwrap_or_else(|| "nodes are still reporting; try again".into());
    Err(ApiError::new(ErrorKind::Unavailable, message))
}

fn check_name_known(cluster: &ClusterState, is_known: bool) -> Result<(), ApiError> {
    if is_known { Ok(()) } else { check_all_nodes_reported(cluster) }
}

pub fn check_volume_confirmed(cluster: &ClusterState, name: &str) -> Result<(), ApiError> {
    match find_snapshot_volume(cluster, name) {
        Ok(id) if cluster.is_unconfirmed(id) => {
            let cause = describe_unconfirmed_volume(cluster, &cluster.volumes[&id]);
            Err(ApiError::new(ErrorKind::Unavailable, format!("volume {name} cannot change now: {cause}")))
        }
        result => check_name_known(cluster, result.is_ok()),
    }
}

/// Refuses a command whose records the absent nodes of a cold start may replace. `apply_volumes` checks its own changes,
/// so that a request which is satisfied already succeeds.
pub fn check_records_witnessed(cluster: &ClusterState, command: &Command) -> Result<(), ApiError> {
    match command {
        Command::DeleteVolume { volume, force: true } if find_volume(cluster, volume).is_ok() => Ok(()),
        Command::DeleteVolume { volume, .. }
        | Command::DeleteVolumeKeepingSnapshots { volume }
        | Command::Revert { volume, .. }
        | Command::Grow { volume, .. }
        | Command::Detach { volume, .. }
        | Command::SetVolume { volume, .. }
        | Command::RequestBackup { volume, .. }
        | Command::CancelBackup { volume }
        | Command::MoveReplica { volume, .. }
        | Command::Move { volume, .. } => match find_volume(cluster, volume) {
            Ok(id) => check_volume_witnessed(cluster, id),
            Err(_) => check_no_hidden_records(cluster),
        },
        Command::SetHostSecret(request) if cluster.index.host_names.contains_key(&request.host_nqn) => Ok(()),
        Command::SetHostSecret(_)
        | Command::DeleteHost { .. }
        | Command::SetQuota(_)
        | Command::RevokeCertificate(_) => check_no_hidden_records(cluster),
        _ => Ok(()),
    }
}

/// The match has no wildcard, so that each new command states what it relies on.
pub fn check_records_confirmed(
    cluster: &ClusterState,
    recovery: &RollbackRecovery,
    command: &Command,
) -> Result<(), ApiError> {
    match command {
        Command::RecoverStore(_) => Ok(()),
        _ if recovery.is_collecting() => check_nodes_collected(cluster, recovery),
        Command::StartRollout(_)
        | Command::UpdateRollout {
            action: RolloutAction::Resume | RolloutAction::Release { .. } | RolloutAction::Skip { .. },
            ..
        }
        | Command::DeleteHostConflict { .. }
        // The cluster's settings have one version, so this would override a lost history's other quotas or revocations.
        | Command::SetQuota(_)
        | Command::RevokeCertificate(RevocationRequest { undo: true, .. })
        // A volume that the store lacks may be attached to the host.
        | Command::DeleteHost { .. } => check_all_nodes_reported(cluster),
        Command::Apply(request) => {
            request.volumes.iter().try_for_each(|spec| check_volume_confirmed(cluster, &spec.name))
        }
        Command::DeleteVolume { volume, force: false }
        | Command::DeleteVolumeKeepingSnapshots { volume }
        | Command::Revert { volume, .. }
        | Command::CreateSnapshot(voldrain_api::SnapshotRequest { volume, .. })
        | Command::DeleteSnapshot { volume, .. }
        | Command::ListAllocation { volume, .. }
        | Command::Grow { volume, .. }
        | Command::Attach { volume, .. }
        | Command::Detach { volume, .. }
        | Command::SetVolume { volume, .. }
        | Command::RequestBackup { volume, .. }
        | Command::CancelBackup { volume }
        | Command::MoveReplica { volume, .. }
        | Command::Move { volume, .. } => check_volume_confirmed(cluster, volume),
        Command::DeleteVolume { volume, force: true } | Command::Recover { volume, .. } | Command::Verify { volume } => {
            check_name_known(cluster, find_volume(cluster, volume).is_ok())
        }
        Command::SetHostSecret(request) => {
            check_name_known(cluster, cluster.index.host_names.contains_key(&request.host_nqn))
        }
        Command::RemoveNode { node, .. } => check_name_known(cluster, cluster.index.node_names.contains_key(node)),
        // The disk would be reported empty.
        Command::UpdateDisk { node, request } if request.action == DiskAction::Evacuate => {
            check_name_known(cluster, find_node(cluster, node).is_ok_and(|id| cluster.nodes[&id].has_reported()))
        }
        // `DiskLoss` and `delete_orphan` refuse what an unreported node may need.
        Command::ReplaceNode { .. } | Command::UpdateDisk { .. } | Command::DeleteOrphan { .. } => Ok(()),
        // Their changes get newer versions than any lost history has, and their waits include the unreported nodes.
        Command::Cordon(_)
        | Command::Uncordon(_)
        | Command::Drain(_)
        | Command::Evacuate(_)
        | Command::SetBackground(_) => Ok(()),
        // They use no record.
        Command::ListBackups(_) | Command::DeleteBackup(_) => Ok(()),
        // The unreported node may be the stolen one.
        Command::RevokeCertificate(_) => Ok(()),
        // No rollout advances while a node is unreported, and nothing moves an unconfirmed volume.
        Command::UpdateRollout { .. } | Command::Rebalance(_) | Command::RebalanceReplicas(_) => Ok(()),
    }
}
