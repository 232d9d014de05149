//! Ends finished fills, and keeps the records of an unfinished clone and of its parent in step.
//!
//! A clone's record lists the parent's replicas. The parent's record pins the snapshot, and admits the clone's nodes. Each
//! volume changes only its own record, and marks the other as dirty.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use uuid::Uuid;
use voldrain_api as api;
use voldrain_types::control::ControllerMessage;
use voldrain_types::{
    BLOCK_SIZE, CloneSource, FillError, FillSource, FillStatus, NodeId, Snapshot, SnapshotChange,
    SnapshotKind, VolumeId,
};

use crate::RecordKey;
use crate::state::{ClusterState, Priority, Volume};

/// A request for the snapshot of a clone is repeated at this interval until the target's list shows its effect.
const SNAPSHOT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) fn iter_snapshots(volume: &Volume) -> impl Iterator<Item = &Snapshot> {
    volume.observed.snapshots.iter().flatten().map(|status| &status.snapshot)
}

fn find_parent<'a>(cluster: &'a ClusterState, source: &CloneSource) -> Option<&'a Volume> {
    cluster.index.volume_uuids.get(&source.volume_uuid).map(|id| &*cluster.volumes[id])
}

/// Returns each unfinished clone of `parent` with its source.
pub(crate) fn iter_clones<'a>(
    cluster: &'a ClusterState,
    parent: &Volume,
) -> impl Iterator<Item = (&'a Volume, &'a CloneSource)> {
    let clones = cluster.iter_clones(parent.get_record().uuid).map(|id| &*cluster.volumes[&id]);
    clones.filter_map(|clone| Some((clone, clone.get_record().get_clone_source()?)))
}

/// Returns the source with which a clone reads `snapshot` of `parent`. The snapshot may not exist yet.
pub(crate) fn build_clone_source(parent: &Volume, snapshot: Uuid) -> CloneSource {
    let (record, listed) =
        (parent.get_record(), iter_snapshots(parent).find(|listed| listed.uuid == snapshot));
    CloneSource {
        volume: record.id,
        volume_uuid: record.uuid,
        snapshot,
        position: listed.map(Snapshot::get_position),
        size_bytes: listed.map_or(record.size_bytes, |listed| listed.size_bytes),
        members: record.members.iter().copied().filter(|member| member.is_full()).collect(),
        is_view: false,
    }
}

/// Returns what `source` must become, if it is outdated. Its snapshot never changes once it is known.
fn find_source_update(parent: &Volume, source: &CloneSource) -> Option<CloneSource> {
    let mut current = CloneSource { is_view: source.is_view, ..build_clone_source(parent, source.snapshot) };
    if source.position.is_some() {
        (current.position, current.size_bytes) = (source.position, source.size_bytes);
    }
    (current != *source).then_some(current)
}

fn get_fill_status(volume: &Volume) -> Option<&FillStatus> {
    volume.get_epoch_status()?.fill.as_deref()
}

/// Returns why the fill of `volume` makes no progress.
pub(crate) fn find_fill_error(cluster: &ClusterState, volume: &Volume) -> Option<FillError> {
    let record = volume.get_record();
    let find_clone_failure = |source: &CloneSource| {
        let Some(parent) = find_parent(cluster, source) else {
            return (!cluster.record.history.has_unreported_nodes())
                .then_some("its source volume was deleted");
        };
        let is_gone = source.position.is_some()
            && parent.observed.snapshots.is_some()
            && iter_snapshots(parent).all(|snapshot| snapshot.uuid != source.snapshot);
        let has_grown = source.size_bytes > record.size_bytes;
        (is_gone.then_some("its source snapshot is gone"))
            .or(has_grown.then_some("its source has grown beyond its size; grow it too"))
    };
    let (fill, status) = (record.fill.as_ref()?, get_fill_status(volume));
    let failure = record.get_clone_source().and_then(find_clone_failure);
    let failure = failure.filter(|_| status.is_none_or(|status| !status.progress.has_finished(fill.id)));
    failure.map(|message| FillError { message: message.into(), is_final: true }).or(status?.error.clone())
}

pub(crate) fn build_fill_view(cluster: &ClusterState, volume: &Volume) -> Option<api::Fill> {
    let record = volume.get_record();
    let fill = record.fill.as_ref().filter(|_| record.bars_hosts())?;
    let progress = volume.observed.status.as_ref().and_then(|status| Some(status.fill.as_ref()?.progress));
    let next_block =
        progress.filter(|progress| progress.id == fill.id).map_or(0, |progress| progress.next_block);
    Some(api::Fill {
        filled_bytes: next_block.saturating_mul(BLOCK_SIZE as u64).min(record.size_bytes),
        error: find_fill_error(cluster, volume).map(|error| error.message),
    })
}

pub(crate) fn describe_fill(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let record = volume.get_record();
    if record.is_view() {
        return Some(match find_fill_error(cluster, volume) {
            Some(error) => format!("it is a view of a snapshot, and {}; delete it", error.message),
            None => "it is a view of a snapshot, for an export".to_owned(),
        });
    }
    let view = build_fill_view(cluster, volume)?;
    let (subject, remedy) = match record.fill.as_ref()?.source {
        FillSource::Revert { .. } | FillSource::Cancelled => (
            "its revert",
            format!("revert to another snapshot, or run `voldrain revert {} --cancel`", record.name),
        ),
        FillSource::Clone(_) | FillSource::External(_) => ("the copy of its source", "delete it".to_owned()),
    };
    let percent = u128::from(view.filled_bytes) * 100 / u128::from(record.size_bytes);
    Some(match view.error {
        Some(error) => format!("{subject} has stopped at {percent}%: {error}; if that lasts, {remedy}"),
        None => format!("{subject} is at {percent}%, and hosts get access after it"),
    })
}

/// Returns a warning about the fills that have failed. Their volumes count as healthy, so that no drain waits for them.
pub(crate) fn describe_failed_fills(cluster: &ClusterState) -> Option<String> {
    let volumes = cluster.index.fills.iter().map(|id| &*cluster.volumes[id]);
    let mut failed =
        volumes.filter(|volume| find_fill_error(cluster, volume).is_some_and(|error| error.is_final));
    let first = failed.next()?;
    let others = match failed.count() {
        0 => String::new(),
        count => format!("; {count} other volumes have a failed copy too"),
    };
    Some(format!(
        "volume {} takes no I/O: {}{others}",
        first.get_record().name,
        describe_fill(cluster, first)?
    ))
}

/// Returns a message for the volume's target, if one is due.
pub(crate) fn reconcile_volume(
    cluster: &mut ClusterState,
    id: VolumeId,
) -> Option<(NodeId, ControllerMessage)> {
    reconcile_fill(cluster, id);
    reconcile_pins(cluster, id);
    let volume = &cluster.volumes[&id];
    let change = find_snapshot_change(cluster, volume)?;
    // The commit excludes the releases without snapshots, and gives the target its pins.
    if cluster.writes.is_uncommitted(RecordKey::Volume(id)) {
        cluster.work.set_timer(id, cluster.now + COMMIT_POLL_INTERVAL);
        return None;
    }
    let (node, due_at) = (volume.get_record().target_node, volume.observed.next_snapshot_change_at);
    if cluster.now < due_at {
        cluster.work.set_timer(id, due_at);
        return None;
    }
    let retry_at = cluster.now + SNAPSHOT_RETRY_INTERVAL;
    cluster.observe_volume(id).next_snapshot_change_at = retry_at;
    cluster.work.set_timer(id, retry_at);
    Some((node, ControllerMessage::ChangeSnapshots { request_id: cluster.rng.random(), volume: id, change }))
}

fn reconcile_fill(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let Some(fill) = &volume.get_record().fill else { return };
    if get_fill_status(volume).is_some_and(|status| status.progress.has_finished(fill.id)) {
        let message = match fill.source {
            FillSource::Revert { .. } => "finished the revert",
            FillSource::Cancelled => "cancelled the revert",
            FillSource::Clone(_) | FillSource::External(_) => "finished the copy of its source",
        };
        cluster.update_volume(id, Priority::Command, |record| record.fill = None);
        cluster.log_event("fill", None, None, Some(id), message.into());
    } else if let FillSource::Clone(source) = &fill.source
        && let Some(source) =
            find_parent(cluster, source).and_then(|parent| find_source_update(parent, source))
    {
        cluster.update_volume(id, Priority::Command, |record| {
            record.fill.iter_mut().for_each(|fill| fill.source = FillSource::Clone(source.clone()))
        });
    }
}

fn reconcile_pins(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let (mut snapshots, mut nodes, mut outdated_clones) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for (clone, source) in iter_clones(cluster, volume) {
        snapshots.insert(source.snapshot);
        nodes.extend(
            clone.get_record().members.iter().filter(|member| member.is_full()).map(|member| member.node),
        );
        outdated_clones.extend(find_source_update(volume, source).map(|_| clone.get_record().id));
    }
    let current = &volume.get_record().snapshot_use;
    // A node that has not reported since a rollback may have the only record of a clone.
    if cluster.record.history.has_unreported_nodes() {
        snapshots.extend(&current.pinned_snapshots);
    }
    if !snapshots.iter().eq(&current.pinned_snapshots) || !nodes.iter().eq(&current.clone_nodes) {
        cluster.update_volume(id, Priority::Command, |record| {
            record.snapshot_use.pinned_snapshots = Vec::from_iter(snapshots);
            record.snapshot_use.clone_nodes = Vec::from_iter(nodes);
        });
    }
    outdated_clones.into_iter().for_each(|clone| cluster.work.mark_dirty(clone));
}

/// Returns the deletion of a snapshot that no clone of the live `volume` needs, or the creation of one that is needed.
fn find_snapshot_change(cluster: &ClusterState, volume: &Volume) -> Option<SnapshotChange> {
    let record = volume.get_record();
    let is_unused = |snapshot: &&Snapshot| {
        snapshot.kind == SnapshotKind::CloneSource && !record.is_snapshot_pinned(snapshot.uuid)
    };
    if let Some(snapshot) = iter_snapshots(volume).find(is_unused) {
        return Some(SnapshotChange::Delete { name: snapshot.name.clone() });
    }
    let (_, source) = iter_clones(cluster, volume).find(|(_, source)| {
        source.position.is_none() && iter_snapshots(volume).all(|snapshot| snapshot.uuid != source.snapshot)
    })?;
    let (uuid, created_at_ms) = (source.snapshot, cluster.get_unix_time_ms());
    Some(SnapshotChange::Create {
        uuid,
        name: format!("clone@{uuid}"),
        created_at_ms,
        kind: SnapshotKind::CloneSource,
    })
}
