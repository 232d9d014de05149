//! Owners and quotas.
//!
//! Invariants:
//! - A `volumes` identity changes, and reads the data of, only its own volumes and those without an owner.
//! - Every new volume has an owner, and only an admin changes it.
//! - No creation or growth takes an owner above its quota. A lower quota or a change of owner may.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use voldrain_api::limits::{MAX_QUOTA_COUNT, check_limit};
use voldrain_api::{self as api, ApiError, ErrorKind, SCOPED_IDENTITY_PREFIX, VolumeSource, VolumeSpec};
use voldrain_types::{Feature, VolumeId};

use super::{Accepted, Command, Reply};
use crate::state::{ClusterState, Priority};
use crate::validation::{
    find_nodes, find_snapshot_volume, find_volume, quote_text, reject_argument, validate_name,
};
use crate::{Quota, Reconciler, StoredVolume};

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
                Some(VolumeSource::Snapshot(reference)) => {
                    api::split_snapshot_reference(reference).ok().map(|(volume, _)| volume)
                }
                Some(VolumeSource::Volume(volume)) => Some(volume.as_str()),
                // The node checks the owner of a backup.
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

fn validate_owner(owner: &str) -> Result<(), ApiError> {
    match [SCOPED_IDENTITY_PREFIX, "admin/"].into_iter().find_map(|prefix| owner.strip_prefix(prefix)) {
        Some(name) => validate_name("owner's name", name),
        None => reject_argument(format!("the owner {} is not volumes/NAME or admin/NAME", quote_text(owner))),
    }
}

fn validate_claim(claim: &str) -> Result<(), ApiError> {
    let Some((namespace, name)) = claim.split_once('/') else {
        return reject_argument(format!("the claim {} is not NAMESPACE/NAME", quote_text(claim)));
    };
    validate_name("claim's namespace", namespace).and_then(|()| validate_name("claim's name", name))
}

fn require_access_control(cluster: &mut ClusterState, is_dry_run: bool) -> Result<(), ApiError> {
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

fn get_charged_bytes(stored: &StoredVolume) -> u64 {
    stored.pending_size_bytes.unwrap_or(stored.record.size_bytes)
}

/// Returns the usage of each owner that satisfies `is_selected`. It visits every volume.
fn sum_usage(
    cluster: &ClusterState,
    is_selected: impl Fn(Option<&str>) -> bool,
) -> BTreeMap<Option<&str>, api::Quota> {
    let mut rows = BTreeMap::<_, api::Quota>::new();
    for (owner, quota) in cluster.record.quotas.iter().filter(|(owner, _)| is_selected(Some(owner))) {
        let row = rows.entry(Some(owner.as_str())).or_default();
        (row.max_volumes, row.max_size_bytes) = (quota.max_volume_count, quota.max_size_bytes);
    }
    let volumes = cluster.volumes.values().map(|volume| &volume.stored);
    for stored in volumes.filter(|stored| is_selected(stored.owner.as_deref())) {
        let row = rows.entry(stored.owner.as_deref()).or_default();
        row.volume_count += 1;
        row.size_bytes += get_charged_bytes(stored);
    }
    rows.iter_mut().for_each(|(owner, row)| row.owner = owner.map(str::to_owned));
    rows
}

/// Refuses `specs` if an owner or a claim is invalid, or if their creations and growths together exceed a quota.
pub fn check_quotas(cluster: &ClusterState, actor: &str, specs: &[VolumeSpec]) -> Result<(), ApiError> {
    let mut additions = BTreeMap::<&str, (u64, u64)>::new();
    for spec in specs {
        spec.owner.as_deref().map_or(Ok(()), validate_owner)?;
        spec.claim.as_deref().map_or(Ok(()), validate_claim)?;
        let existing = cluster.index.volume_names.get(&spec.name).map(|id| &cluster.volumes[id].stored);
        existing.map_or_else(|| crate::snapshot_space::check_requested_space(actor, spec), |_| Ok(()))?;
        let owner = spec.owner.as_deref().or(existing.map_or(Some(actor), |stored| stored.owner.as_deref()));
        let growth_bytes = spec.size.0.saturating_sub(existing.map_or(0, get_charged_bytes));
        if let Some(owner) =
            owner.filter(|owner| growth_bytes > 0 && cluster.record.quotas.contains_key(*owner))
        {
            let (count, size_bytes) = additions.entry(owner).or_default();
            *count += u64::from(existing.is_none());
            *size_bytes = size_bytes.saturating_add(growth_bytes);
        }
    }
    if additions.is_empty() {
        return Ok(());
    }
    let usage = sum_usage(cluster, |owner| owner.is_some_and(|owner| additions.contains_key(owner)));
    for (owner, (added_count, added_bytes)) in additions.iter().map(|(owner, added)| (*owner, *added)) {
        let api::Quota { volume_count, max_volumes, size_bytes, max_size_bytes, .. } = usage[&Some(owner)];
        let excess = if let Some(limit) =
            max_volumes.filter(|&limit| added_count > 0 && volume_count + added_count > limit)
        {
            format!("{limit} volumes: it has {volume_count}, and the request adds {added_count}")
        } else if let Some(limit) =
            max_size_bytes.filter(|&limit| size_bytes.saturating_add(added_bytes) > limit)
        {
            let [limit, used, added] = [limit, size_bytes, added_bytes].map(ByteSize);
            format!("{limit}: its volumes have {used}, and the request adds {added}")
        } else {
            continue;
        };
        let message = format!("{owner} would exceed its quota of {excess}");
        return Err(ApiError::new(ErrorKind::InsufficientCapacity, message));
    }
    Ok(())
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

pub fn set_quota(
    cluster: &mut ClusterState,
    actor: &str,
    request: api::QuotaRequest,
) -> Result<Accepted, ApiError> {
    let api::QuotaRequest { owner, max_volumes, max_size } = request;
    validate_owner(&owner)?;
    let quota = Quota { max_volume_count: max_volumes, max_size_bytes: max_size.map(|size| size.0) };
    let previous = if quota == Quota::default() {
        cluster.record.quotas.remove(&owner)
    } else {
        let other_count = cluster.record.quotas.keys().filter(|other| **other != owner).count();
        check_limit("the number of quotas", other_count + 1, MAX_QUOTA_COUNT)?;
        require_access_control(cluster, false)?;
        cluster.record.quotas.insert(owner.clone(), quota)
    };
    if previous.unwrap_or_default() != quota {
        let count = max_volumes.map_or("any number of".to_owned(), |count| count.to_string());
        let size = max_size.map_or("any size".to_owned(), |size| format!("{} in all", ByteSize(size.0)));
        cluster.log_event(
            "quota",
            Some(actor),
            None,
            None,
            format!("{owner} may have {count} volumes of {size}"),
        );
    }
    let row = sum_usage(cluster, |other| other == Some(&owner)).into_values().next();
    Ok(Accepted::with_reply(Reply::Quota(
        row.unwrap_or(api::Quota { owner: Some(owner), ..Default::default() }),
    )))
}

impl Reconciler {
    /// Returns each owner that has a volume or a quota.
    pub fn list_quotas(&self) -> Vec<api::Quota> {
        sum_usage(&self.cluster, |_| true).into_values().collect()
    }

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
