//! Lists the snapshots that targets have reported.

use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::{Snapshot, SnapshotKind, SnapshotStatus};

use super::blockers::describe_volume;
use crate::Reconciler;
use crate::state::{ClusterState, Volume};
use crate::validation::{find_snapshot_volume, quote_text, reject_argument};

/// Fails if the volume may have snapshots, and no target has listed them to this leader.
pub fn get_snapshots<'a>(
    cluster: &ClusterState,
    volume: &'a Volume,
) -> Result<&'a [SnapshotStatus], ApiError> {
    let record = volume.get_record();
    let may_have_snapshots =
        (cluster.record.has_had_snapshots && record.is_initialized()) || cluster.is_unconfirmed(record.id);
    match &volume.observed.snapshots {
        Some(snapshots) => Ok(snapshots),
        None if !may_have_snapshots => Ok(&[]),
        None => {
            let cause =
                describe_volume(cluster, volume).unwrap_or_else(|| "its target has not reported yet".into());
            let message = format!("the snapshots of volume {} are not known: {cause}", record.name);
            Err(ApiError::new(ErrorKind::Unavailable, message))
        }
    }
}

/// Returns the snapshot whose UUID, or else whose name, is `reference`. Users see no temporary snapshot.
pub fn find_snapshot<'a>(
    cluster: &ClusterState,
    volume: &'a Volume,
    reference: &str,
) -> Result<&'a Snapshot, ApiError> {
    let snapshots = get_snapshots(cluster, volume)?.iter().map(|status| &status.snapshot);
    let mut snapshots = snapshots.filter(|snapshot| snapshot.kind.is_listed());
    let by_uuid = snapshots.clone().find(|snapshot| reference.parse() == Ok(snapshot.uuid));
    by_uuid.or_else(|| snapshots.find(|snapshot| snapshot.name == reference)).ok_or_else(|| {
        let message =
            format!("volume {} has no snapshot {}", volume.get_record().name, quote_text(reference));
        ApiError::new(ErrorKind::NotFound, message)
    })
}

pub fn build_snapshot_view(volume: &Volume, status: &SnapshotStatus) -> api::Snapshot {
    let snapshot = &status.snapshot;
    api::Snapshot {
        name: snapshot.name.clone(),
        volume: volume.get_record().name.clone(),
        volume_uuid: volume.get_record().uuid,
        uuid: snapshot.uuid,
        scheduled: snapshot.kind == SnapshotKind::Scheduled,
        sequence: snapshot.sequence.0,
        created_at_ms: snapshot.created_at_ms,
        size_bytes: snapshot.size_bytes,
        used_bytes: status.used_bytes,
    }
}

/// Returns the volume and the sequence number in a result of `api::Snapshot::get_cursor`.
fn parse_cursor(cursor: &str) -> Result<(&str, u64), ApiError> {
    match cursor.rsplit_once('@').and_then(|(volume, sequence)| Some((volume, sequence.parse().ok()?))) {
        Some(position) => Ok(position),
        None => reject_argument(format!(
            "the parameter after is {}, which no page has returned",
            quote_text(cursor)
        )),
    }
}

impl Reconciler {
    /// Returns the first `count` matching snapshots. The caller applies `query.limit`.
    pub fn list_snapshots(
        &self,
        query: &api::SnapshotQuery,
        count: usize,
    ) -> Result<Vec<api::Snapshot>, ApiError> {
        let cluster = &self.cluster;
        let after = query.after.as_deref().map(parse_cursor).transpose()?.unwrap_or_default();
        let selected = query.volume.as_deref().map(|name| find_snapshot_volume(cluster, name)).transpose()?;
        selected.map(|id| get_snapshots(cluster, &cluster.volumes[&id])).transpose()?;
        let all_ids = cluster.index.volume_names.range(after.0.to_owned()..).map(|(_, id)| *id);
        let ids = selected.into_iter().chain(all_ids.take_while(|_| selected.is_none()));
        let snapshots = ids.map(|id| &cluster.volumes[&id]).flat_map(|volume| {
            (volume.observed.snapshots.iter().flatten())
                .filter(|status| status.snapshot.kind.is_listed())
                .filter(move |status| (volume.get_record().name.as_str(), status.snapshot.sequence.0) > after)
                .filter(|status| query.name.as_ref().is_none_or(|name| *name == status.snapshot.name))
                .map(|status| build_snapshot_view(volume, status))
        });
        Ok(snapshots.take(count).collect())
    }
}
