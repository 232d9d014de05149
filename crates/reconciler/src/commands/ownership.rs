//! The owners of volumes and labels.
//!
//! Invariants:
//! - A `volumes` identity changes, and reads the data of, only its own volumes and those without an owner.
//! - Every new volume has an owner, and only an admin changes it.

use voldrain_api::{self as api, ApiError, ErrorKind, VolumeSource, VolumeSpec};
use voldrain_types::{Feature, VolumeId, is_valid_owner};

use super::Command;
use crate::state::{ClusterState, Priority};
use crate::validation::{
    find_nodes, find_snapshot_volume, find_volume, quote_text, reject_argument, validate_name,
};
use crate::{Reconciler, StoredVolume};

/// A volume that does not exist passes, so that the command itself reports that.
fn check_volume_owner(cluster: &ClusterState, actor: &str, name: &str) -> Result<(), ApiError> {
    // Some commands read `name` as a UUID.
    let mut ids = [find_volume(cluster, name), find_snapshot_volume(cluster, name)].into_iter().flatten();
    ids.try_for_each(|id| {
        api::check_owner(actor, cluster.volumes[&id].stored.owner.as_deref(), &format!("volume {name}"))
    })
}

/// Refuses a command that uses another owner's volume. The match has no wildcard, so that each new command names the
/// volumes that it changes or copies.
pub fn check_ownership(cluster: &ClusterState, actor: &str, command: &Command) -> Result<(), ApiError> {
    match command {
        Command::Apply(request) => request.volumes.iter().try_for_each(|spec| {
            api::check_owner(actor, spec.owner.as_deref(), &format!("volume {}", quote_text(&spec.name)))?;
            let parent = match &spec.source {
                Some(VolumeSource::Snapshot(reference) | VolumeSource::SnapshotView(reference)) => {
                    api::split_snapshot_reference(reference).ok().map(|(volume, _)| volume)
                }
                Some(VolumeSource::Volume(volume)) => Some(volume.as_str()),
                // `fills` checks the owner of a backup.
                Some(VolumeSource::Backup(_)) | None => None,
            };
            parent
                .into_iter()
                .chain([spec.name.as_str()])
                .try_for_each(|name| check_volume_owner(cluster, actor, name))
        }),
        Command::CreateSnapshot(api::SnapshotRequest { volume, .. })
        | Command::DeleteSnapshot { volume, .. }
        | Command::DeleteVolume { volume, .. }
        | Command::DeleteVolumeKeepingSnapshots { volume }
        | Command::Revert { volume, .. }
        | Command::Grow { volume, .. }
        | Command::Attach { volume, .. }
        | Command::Detach { volume, .. }
        | Command::SetVolume { volume, .. }
        | Command::RequestBackup { volume, .. }
        | Command::CancelBackup { volume }
        | Command::ListAllocation { volume, .. }
        | Command::Move { volume, .. }
        | Command::MoveReplica { volume, .. }
        | Command::Recover { volume, .. }
        | Command::Verify { volume } => check_volume_owner(cluster, actor, volume),
        // A `volumes` identity reaches these two only for the temporary host of its own import or export.
        Command::SetHostSecret(_) | Command::DeleteHost { .. } => Ok(()),
        // Their queries are confined to the identity's own backups.
        Command::ListBackups(_) | Command::DeleteBackup(_) => Ok(()),
        // Its role has none of these.
        Command::SetQuota(_)
        | Command::RevokeCertificate(_)
        | Command::RebalanceReplicas(_)
        | Command::SetBackground(_)
        | Command::DeleteHostConflict { .. }
        | Command::Cordon(_)
        | Command::Uncordon(_)
        | Command::Drain(_)
        | Command::Evacuate(_)
        | Command::RemoveNode { .. }
        | Command::UpdateDisk { .. }
        | Command::ReplaceNode { .. }
        | Command::DeleteOrphan { .. }
        | Command::Rebalance(_)
        | Command::RecoverStore(_)
        | Command::StartRollout(_)
        | Command::UpdateRollout { .. } => Ok(()),
    }
}

pub(super) fn validate_owner(owner: &str) -> Result<(), ApiError> {
    match is_valid_owner(owner) {
        true => Ok(()),
        false => reject_argument(format!(
            "the owner {} is not volumes/NAME or admin/NAME, with a name of ASCII letters, digits and . _ @ -",
            quote_text(owner)
        )),
    }
}

pub(super) fn validate_claim(claim: &str) -> Result<(), ApiError> {
    let Some((namespace, name)) = claim.split_once('/') else {
        return reject_argument(format!("the claim {} is not NAMESPACE/NAME", quote_text(claim)));
    };
    validate_name("claim's namespace", namespace).and_then(|()| validate_name("claim's name", name))
}

pub(super) fn require_access_control(cluster: &mut ClusterState, is_dry_run: bool) -> Result<(), ApiError> {
    let result = match is_dry_run {
        true => cluster.check_feature(Feature::AccessControl),
        false => cluster.require_feature(Feature::AccessControl),
    };
    result.map_err(|reason| {
        ApiError::new(ErrorKind::Conflict, format!("cannot set owners or quotas: {reason}"))
    })
}

/// Whether `stored` has the owner and the claim that `spec` states.
pub fn has_ownership(stored: &StoredVolume, spec: &VolumeSpec) -> bool {
    (spec.owner.is_none() || spec.owner == stored.owner)
        && (spec.claim.is_none() || spec.claim == stored.claim)
}

/// Call it once `request` is otherwise valid. A creation needs no feature, so that it works during an upgrade.
pub fn prepare_owner_changes(
    cluster: &mut ClusterState,
    request: &api::ApplyRequest,
) -> Result<(), ApiError> {
    let changes_owner = |spec: &VolumeSpec| {
        let existing = cluster.index.volume_names.get(&spec.name);
        spec.owner.is_some() && existing.is_some_and(|id| cluster.volumes[id].stored.owner != spec.owner)
    };
    match request.volumes.iter().any(changes_owner) {
        true => require_access_control(cluster, request.dry_run),
        false => Ok(()),
    }
}

/// Gives an existing volume the owner and the claim that `spec` states.
pub fn update_ownership(cluster: &mut ClusterState, actor: &str, id: VolumeId, spec: &VolumeSpec) {
    let stored = &cluster.volumes[&id].stored;
    if has_ownership(stored, spec) {
        return;
    }
    if let Some(owner) = spec.owner.as_ref().filter(|_| spec.owner != stored.owner) {
        cluster.log_event("owner", Some(actor), None, Some(id), format!("given to {owner}"));
    }
    cluster.update_volume_intent(id, Priority::Command, |stored| {
        stored.owner = spec.owner.clone().or(stored.owner.take());
        stored.claim = spec.claim.clone().or(stored.claim.take());
    });
    super::protection::copy_owner(cluster, id);
}

impl Reconciler {
    /// Refuses to remove the label of `request` if an identity other than `actor` has added it to one of the nodes.
    pub fn check_label_owner(&self, actor: &str, request: &api::LabelRequest) -> Result<(), ApiError> {
        // The command itself reports an unknown node.
        for id in find_nodes(&self.cluster, &request.nodes).unwrap_or_default() {
            let (node, label) = (&self.cluster.nodes[&id].record, &request.label);
            if let Some(details) = node.label_details.get(label).filter(|details| details.owner != actor) {
                let reason =
                    details.reason.as_ref().map(|reason| format!(" for {reason:?}")).unwrap_or_default();
                let message = format!(
                    "{} has added the label {label:?} to node {}{reason}; ask them to remove it, or use --force",
                    details.owner, node.name
                );
                return Err(ApiError::new(ErrorKind::Unsafe, message));
            }
        }
        Ok(())
    }

    /// Refuses `actor` if it may not use the volume `name`. A command needs no such call.
    pub fn check_volume_owner(&self, actor: &str, name: &str) -> Result<(), ApiError> {
        check_volume_owner(&self.cluster, actor, name)
    }
}
