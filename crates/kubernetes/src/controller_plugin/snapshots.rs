//! CSI's snapshots, and the sources of new volumes.
//!
//! A snapshot's identifier is `VOLUME_UUID@SNAPSHOT_UUID`, because a volume's handle can already fill CSI's 128 bytes.

use tonic::{Code, Status};
use uuid::Uuid;
use voldrain_api::{self as api, VolumeSource};

use super::parameters::RESERVED_PREFIX;
use super::{ControllerService, convert_error, ignore_missing};
use crate::csi::list_snapshots_response::Entry;
use crate::csi::*;

/// A malformed `snapshot_id` names no snapshot, so the error is `NotFound`.
fn parse_snapshot_id(snapshot_id: &str) -> Result<(Uuid, Uuid), Status> {
    let parts = require_field("snapshot_id", snapshot_id)?.split_once('@');
    let uuids = parts.and_then(|(volume, snapshot)| Some((volume.parse().ok()?, snapshot.parse().ok()?)));
    uuids.ok_or_else(|| Status::not_found(format!("the snapshot handle {snapshot_id:?} is not UUID@UUID")))
}

fn build_snapshot(snapshot: api::Snapshot) -> Snapshot {
    let (seconds, milliseconds) = (snapshot.created_at_ms / 1000, snapshot.created_at_ms % 1000);
    Snapshot {
        size_bytes: snapshot.size_bytes as i64,
        snapshot_id: format!("{}@{}", snapshot.volume_uuid, snapshot.uuid),
        source_volume_id: VolumeHandle::new(&snapshot.volume, snapshot.volume_uuid).reference,
        creation_time: Some(Timestamp { seconds: seconds as i64, nanos: milliseconds as i32 * 1_000_000 }),
        ready_to_use: true,
    }
}

pub fn parse_content_source(source: &VolumeContentSource) -> Result<VolumeSource, Status> {
    match &source.r#type {
        Some(volume_content_source::Type::Snapshot(source)) => {
            let (volume, snapshot) = parse_snapshot_id(&source.snapshot_id)?;
            Ok(VolumeSource::Snapshot(format!("{volume}@{snapshot}")))
        }
        Some(volume_content_source::Type::Volume(source)) => {
            Ok(VolumeSource::Volume(VolumeHandle::parse(&source.volume_id)?.reference))
        }
        None => Err(Status::invalid_argument("volume_content_source has neither a snapshot nor a volume")),
    }
}

impl ControllerService {
    async fn get_snapshot(&self, snapshot_id: &str) -> Result<api::Snapshot, Status> {
        let (volume, uuid) = parse_snapshot_id(snapshot_id)?;
        let query = api::SnapshotQuery { volume: Some(volume.to_string()), ..Default::default() };
        let mut snapshots = self.client.list_snapshots(&query).await.map_err(convert_error)?.into_iter();
        let snapshot = snapshots.find(|snapshot| snapshot.uuid == uuid);
        snapshot.ok_or_else(|| Status::not_found(format!("snapshot {snapshot_id} does not exist")))
    }

    /// Returns the size of what `parse_content_source` has returned.
    pub(super) async fn get_source_size(&self, source: &VolumeSource) -> Result<u64, Status> {
        match source {
            VolumeSource::Snapshot(snapshot_id) => Ok(self.get_snapshot(snapshot_id).await?.size_bytes),
            VolumeSource::Volume(volume_id) => Ok(self.get_volume(volume_id).await?.size_bytes),
            VolumeSource::Backup(_) | VolumeSource::SnapshotView(_) => unreachable!("CSI has no such source"),
        }
    }

    /// The sidecar repeats the call after `Unavailable` and `DeadlineExceeded`, the only codes of one that may take effect.
    pub(super) async fn take_snapshot(&self, request: CreateSnapshotRequest) -> Result<Snapshot, Status> {
        let name = convert_to_snapshot_name(require_field("name", &request.name)?);
        let handle = VolumeHandle::parse(require_field("source_volume_id", &request.source_volume_id)?)?;
        if let Some(key) = request.parameters.keys().find(|key| !key.starts_with(RESERVED_PREFIX)) {
            return Err(Status::invalid_argument(format!("unknown parameter {key:?}: a snapshot has none")));
        }
        let query = api::SnapshotQuery { name: Some(name.clone()), ..Default::default() };
        let namesakes = self.client.list_snapshots(&query).await.map_err(convert_error)?;
        match (namesakes.iter().find(|snapshot| snapshot.volume_uuid == handle.uuid), namesakes.first()) {
            (Some(existing), _) => Ok(build_snapshot(existing.clone())),
            (None, Some(other)) => {
                Err(Status::already_exists(format!("the snapshot {name} is one of volume {}", other.volume)))
            }
            (None, None) => {
                let request = api::SnapshotRequest { name, volume: handle.reference };
                self.client.create_snapshot(&request).await.map(build_snapshot).map_err(convert_error)
            }
        }
    }

    pub(super) async fn remove_snapshot(&self, snapshot_id: &str) -> Result<(), Status> {
        if let Some((volume, snapshot)) = ignore_missing(parse_snapshot_id(snapshot_id))? {
            self.check_store().await?;
            self.client.delete_snapshot(&format!("{volume}@{snapshot}")).await.map_err(convert_error)?;
        }
        Ok(())
    }

    pub(super) async fn find_snapshots(
        &self,
        request: ListSnapshotsRequest,
    ) -> Result<ListSnapshotsResponse, Status> {
        let (snapshots, next_token) =
            ignore_missing(self.list_snapshot_page(request).await)?.unwrap_or_default();
        let entries =
            snapshots.into_iter().map(|snapshot| Entry { snapshot: Some(build_snapshot(snapshot)) });
        Ok(ListSnapshotsResponse { entries: entries.collect(), next_token })
    }

    async fn list_snapshot_page(
        &self,
        request: ListSnapshotsRequest,
    ) -> Result<(Vec<api::Snapshot>, String), Status> {
        let max_count = usize::try_from(request.max_entries)
            .map_err(|_| Status::invalid_argument("max_entries is negative"))?;
        let volume_id = Some(&request.source_volume_id).filter(|id| !id.is_empty());
        let volume_uuid = volume_id.map(|id| VolumeHandle::parse(id)).transpose()?.map(|handle| handle.uuid);
        if !request.snapshot_id.is_empty() {
            let snapshot = self.get_snapshot(&request.snapshot_id).await?;
            let is_selected = volume_uuid.is_none_or(|uuid| uuid == snapshot.volume_uuid);
            return Ok((Vec::from_iter(is_selected.then_some(snapshot)), String::new()));
        }
        let query = api::SnapshotQuery {
            volume: volume_uuid.map(|uuid| uuid.to_string()),
            name: None,
            after: Some(request.starting_token).filter(|token| !token.is_empty()),
            limit: Some(if max_count == 0 {
                api::limits::MAX_PAGE_SIZE
            } else {
                max_count.min(api::limits::MAX_PAGE_SIZE)
            }),
        };
        match self.client.list_snapshot_page(&query).await.map_err(convert_error) {
            Ok(page) => Ok((page.items, page.next.unwrap_or_default())),
            Err(status) if status.code() == Code::InvalidArgument => Err(Status::aborted(status.message())),
            Err(status) => Err(status),
        }
    }
}
