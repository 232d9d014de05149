//! Starts clones and reverts. `crate::fills` ends them.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use voldrain_api::{self as api, ApiError, ErrorKind, VolumeSource, VolumeSpec, split_snapshot_reference};
use voldrain_types::{CloneSource, Fill, FillSource, VolumeId};

use super::apply::apply_volumes;
use super::guards::check_volume_confirmed;
use super::snapshots::{SnapshotCommands, check_strong_checksums};
use super::writers::{fence_detached_hosts, list_attached_nqns};
use super::{Accepted, accept_volume};
use crate::fills::{build_clone_source, iter_clones};
use crate::state::{ClusterState, Priority, generate_uuid};
use crate::validation::{find_snapshot_volume, find_volume, reject_argument};

fn reject_conflict<T>(message: String) -> Result<T, ApiError> {
    Err(ApiError::new(ErrorKind::Conflict, message))
}

/// Applies `request`, and gives each new volume with a source its fill in the same record.
pub fn apply_with_sources(
    cluster: &mut ClusterState,
    snapshots: &mut SnapshotCommands,
    actor: &str,
    mut request: api::ApplyRequest,
) -> Result<Accepted, ApiError> {
    let (mut fills, mut live_snapshots) = (Vec::new(), BTreeMap::new());
    for (index, spec) in request.volumes.iter_mut().enumerate() {
        let source = resolve_source(cluster, snapshots, actor, spec, &mut live_snapshots)
            .map_err(|error| ApiError::new(error.kind, format!("volume {}: {error}", spec.name)))?;
        fills.extend(source.map(|source| (index, source)));
    }
    if !fills.is_empty() {
        cluster.check_feature(voldrain_types::Feature::Snapshots).or_else(reject_conflict)?;
    }
    let accepted = apply_volumes(cluster, actor, &request)?;
    for (index, source) in fills.into_iter().filter(|_| !request.dry_run) {
        snapshots.enable_snapshots(cluster).or_else(reject_conflict)?;
        let spec = &request.volumes[index];
        let id = find_volume(cluster, &spec.name)?;
        start_fill(cluster, id, source);
        cluster.update_volume_intent(id, Priority::Command, |stored| stored.source = spec.source.clone());
        let message = spec.source.iter().map(|source| format!("copying from {source}")).collect();
        cluster.log_event("fill", Some(actor), None, Some(id), message);
    }
    Ok(accepted)
}

/// Completes `spec` from its source, and returns what a new volume is filled from. The clones of one live volume share the
/// snapshot in `live_snapshots`, so they get the same contents.
fn resolve_source(
    cluster: &mut ClusterState,
    snapshots: &SnapshotCommands,
    actor: &str,
    spec: &mut VolumeSpec,
    live_snapshots: &mut BTreeMap<VolumeId, uuid::Uuid>,
) -> Result<Option<FillSource>, ApiError> {
    let Some(source) = &spec.source else {
        return if spec.size.0 == 0 {
            reject_argument("it needs a size above 0, or a source".into())
        } else {
            Ok(None)
        };
    };
    if let Some(existing) = cluster.index.volume_names.get(&spec.name).map(|id| &cluster.volumes[id]) {
        if existing.stored.source.as_ref() != Some(source) {
            return reject_conflict(format!("it exists, and was not created from {source}"));
        } else if spec.size.0 == 0 {
            spec.size.0 = existing.stored.pending_size_bytes.unwrap_or(existing.get_record().size_bytes);
        }
        return Ok(None);
    }
    let (parent, snapshot) = match source {
        VolumeSource::Snapshot(reference) | VolumeSource::SnapshotView(reference) => {
            let (parent, name) = split_snapshot_reference(reference).or_else(reject_argument)?;
            (parent, Some(name))
        }
        VolumeSource::Volume(parent) => (parent.as_str(), None),
        VolumeSource::Backup(_) if spec.size.0 == 0 => {
            return reject_argument("a restore needs a size, such as the `size_bytes` of its backup".into());
        }
        VolumeSource::Backup(id) => {
            return Ok(Some(FillSource::External(api::parse_own_backup_id(actor, id)?.to_string())));
        }
    };
    check_volume_confirmed(cluster, parent)?;
    let id = find_snapshot_volume(cluster, parent)?;
    if cluster.volumes[&id].get_record().is_view() {
        return reject_conflict(format!(
            "volume {parent} is a view of a snapshot; clone that snapshot instead"
        ));
    }
    let snapshot = match snapshot {
        Some(name) => snapshots.find_source_snapshot(cluster, &cluster.volumes[&id], name)?.uuid,
        None if cluster.volumes[&id].stored.is_kept_for_snapshots => {
            return Err(ApiError::new(ErrorKind::NotFound, format!("volume {parent} is deleted")));
        }
        None => {
            check_strong_checksums(&cluster.volumes[&id])?;
            *live_snapshots.entry(id).or_insert_with(|| generate_uuid(&mut cluster.rng))
        }
    };
    let parent = &cluster.volumes[&id];
    let (clone, block_size) = (build_clone_source(parent, snapshot), parent.get_record().logical_block_size);
    if spec.size.0 == 0 {
        spec.size.0 = clone.size_bytes;
    } else if spec.size.0 < clone.size_bytes {
        let (size, needed) = (ByteSize(spec.size.0), ByteSize(clone.size_bytes));
        return reject_argument(format!("its size of {size} is below the {needed} of {source}"));
    }
    if *spec.logical_block_size.get_or_insert(block_size) != block_size {
        return reject_argument(format!("logical_block_size must be {block_size}, like that of {source}"));
    }
    Ok(Some(FillSource::Clone(CloneSource {
        is_view: matches!(source, VolumeSource::SnapshotView(_)),
        ..clone
    })))
}

fn start_fill(cluster: &mut ClusterState, id: VolumeId, source: FillSource) {
    // The revision rises across rollbacks of the store, too.
    let min_id = cluster.record.revision.next().0;
    cluster.update_volume(id, Priority::Command, |record| {
        let id = record.fill.as_ref().map_or(min_id, |fill| min_id.max(fill.id + 1));
        record.fill = Some(Box::new(Fill { id, source }));
    });
}

pub fn revert_volume(
    cluster: &mut ClusterState,
    snapshots: &SnapshotCommands,
    actor: &str,
    name: &str,
    request: &api::RevertRequest,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, name)?;
    let volume = &cluster.volumes[&id];
    let current = volume.get_record().fill.as_ref().map(|fill| &fill.source);
    if matches!(current, Some(FillSource::Clone(_) | FillSource::External(_))) {
        return reject_conflict(format!("volume {name} is still being copied from its source"));
    }
    let (source, message) = match (&request.snapshot, request.cancel) {
        (Some(reference), false) => {
            let snapshot = snapshots.find_source_snapshot(cluster, volume, reference)?;
            (
                FillSource::Revert { snapshot: snapshot.uuid },
                format!("reverting to the snapshot {}", snapshot.name),
            )
        }
        (None, true) if current.is_none() => return accept_volume(id, name.to_owned()),
        (None, true) => (FillSource::Cancelled, "cancelling the revert".to_owned()),
        _ => return reject_argument("a revert needs either `snapshot` or `cancel`".into()),
    };
    if current == Some(&source) {
        return accept_volume(id, name.to_owned());
    }
    // The hosts that were attached during a revert have not had access.
    let hosts = list_attached_nqns(cluster, id).join(", ");
    if !hosts.is_empty() && current.is_none() {
        let message = format!("volume {name} is attached to {hosts}; unmount and detach it before a revert");
        return Err(ApiError::new(ErrorKind::Unsafe, message));
    }
    if let Some((clone, _)) =
        iter_clones(cluster, volume).find(|(_, source)| source.position.is_none() && current.is_none())
    {
        let message = format!(
            "volume {} has yet to take its snapshot of volume {name}; try again",
            clone.get_record().name
        );
        return Err(ApiError::new(ErrorKind::Unavailable, message));
    }
    start_fill(cluster, id, source);
    // The target finds the changed blocks at the start of its epoch, which follows every write of a former host.
    fence_detached_hosts(cluster, id);
    cluster.log_event("revert", Some(actor), None, Some(id), message);
    accept_volume(id, name.to_owned())
}
