//! Writes schedules and requests for backups into a volume's record. A scheduled run changes no record.

use std::sync::Arc;
use std::time::Duration;

use humantime::format_duration;
use voldrain_api::limits::check_limit;
use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::{
    BackupRequest, Feature, MAX_SNAPSHOT_COUNT, NodeId, Protection, ProtectionStatus, RequestOutcome,
    Schedule, VolumeId, check_repository_name,
};

use super::snapshots::check_strong_checksums;
use super::{Accepted, accept_volume};
use crate::state::{ClusterState, Priority, generate_uuid};
use crate::validation::{find_volume, quote_text, reject_argument};
use crate::views::snapshots::get_snapshots;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(365 * 86_400);
const DEFAULT_SNAPSHOT_COUNT: u32 = 24;
const DEFAULT_BACKUP_COUNT: u32 = 30;
/// Leaves room for the next scheduled snapshot, for those of two backups and for that of a clone.
const MAX_SCHEDULED_SNAPSHOT_COUNT: usize = MAX_SNAPSHOT_COUNT - 4;
/// Each backup reads the manifests of all that are kept.
const MAX_SCHEDULED_BACKUP_COUNT: usize = 1000;
const MAX_ERROR_LENGTH: usize = 1000;

fn merge_schedule(
    subject: &str,
    current: Option<Schedule>,
    (interval, count): (Option<api::Interval>, Option<u32>),
    (default_count, max_count): (u32, usize),
    now_ms: u64,
) -> Result<Option<Schedule>, ApiError> {
    let interval = match interval.map(|interval| interval.0).or(current.map(|current| current.interval)) {
        None if count.is_some() => {
            return reject_argument(format!("{subject}_count needs {subject}_interval"));
        }
        None | Some(Duration::ZERO) => return Ok(None),
        Some(interval) => interval,
    };
    let retained_count = count.or(current.map(|current| current.retained_count)).unwrap_or(default_count);
    check_limit(&format!("{subject}_count"), retained_count as usize, max_count)?;
    if retained_count == 0 {
        return reject_argument(format!(
            "{subject}_count is 0; end the schedule with the {subject}_interval 0s"
        ));
    } else if !(MIN_INTERVAL..=MAX_INTERVAL).contains(&interval) {
        return reject_argument(format!(
            "{subject}_interval is {}, expected 1s to 365d",
            format_duration(interval)
        ));
    }
    let since_ms =
        current.filter(|current| current.interval == interval).map_or(now_ms, |current| current.since_ms);
    Ok(Some(Schedule { interval, retained_count, since_ms }))
}

/// Returns `current` with the fields that `request` states.
fn merge_schedules(
    current: &Protection,
    request: &api::Schedules,
    now_ms: u64,
) -> Result<Protection, ApiError> {
    request.repository.as_deref().map_or(Ok(()), check_repository_name).or_else(reject_argument)?;
    let snapshot_schedule = merge_schedule(
        "snapshot",
        current.snapshot_schedule,
        (request.snapshot_interval, request.snapshot_count),
        (DEFAULT_SNAPSHOT_COUNT, MAX_SCHEDULED_SNAPSHOT_COUNT),
        now_ms,
    )?;
    let backup_schedule = merge_schedule(
        "backup",
        current.backup_schedule,
        (request.backup_interval, request.backup_count),
        (DEFAULT_BACKUP_COUNT, MAX_SCHEDULED_BACKUP_COUNT),
        now_ms,
    )?;
    let repository = request.repository.clone().or(current.repository.clone());
    match (backup_schedule, repository) {
        (Some(_), None) => reject_argument("backup_interval needs a repository".into()),
        (None, Some(_)) if request.repository.is_some() && request.backup_interval.is_none() => {
            reject_argument("repository needs backup_interval".into())
        }
        (_, repository) => {
            let repository = backup_schedule.and(repository);
            Ok(Protection { snapshot_schedule, backup_schedule, repository, ..current.clone() })
        }
    }
}

fn get_protection(cluster: &ClusterState, id: VolumeId) -> Arc<Protection> {
    cluster.volumes[&id].get_record().protection.clone().unwrap_or_default()
}

pub(super) fn has_schedules(current: Option<&Protection>, request: &api::Schedules) -> bool {
    let current = current.cloned().unwrap_or_default();
    request.is_empty() || merge_schedules(&current, request, 0).is_ok_and(|merged| merged == current)
}

/// `existing` is `None` for a new volume.
pub(super) fn check_schedules(
    cluster: &ClusterState,
    existing: Option<VolumeId>,
    request: &api::Schedules,
) -> Result<(), ApiError> {
    if request.is_empty() {
        return Ok(());
    }
    let merged =
        merge_schedules(&existing.map(|id| get_protection(cluster, id)).unwrap_or_default(), request, 0)?;
    merged
        .snapshot_schedule
        .or(merged.backup_schedule)
        .map_or(Ok(()), |_| check_snapshots_allowed(cluster, existing))
}

fn check_snapshots_allowed(cluster: &ClusterState, existing: Option<VolumeId>) -> Result<(), ApiError> {
    existing.map_or(Ok(()), |id| check_strong_checksums(&cluster.volumes[&id]))?;
    cluster.check_feature(Feature::Snapshots).map_err(|message| ApiError::new(ErrorKind::Conflict, message))
}

fn set_protection(cluster: &mut ClusterState, id: VolumeId, protection: Protection) {
    let (protection, owner) =
        (Protection { owner: None, ..protection }, cluster.volumes[&id].stored.owner.clone());
    let protection =
        (protection != Protection::default()).then(|| Arc::new(Protection { owner, ..protection }));
    cluster.update_volume(id, Priority::Command, |record| {
        record.protection = protection;
        // Otherwise the first scheduled snapshot would write the record.
        if record.has_snapshot_schedule() {
            record.snapshot_use.reserved_bytes =
                record.snapshot_use.reserved_bytes.max(record.get_snapshot_space());
        }
    });
}

/// Passes a change of the volume's owner on to its later backups.
pub(super) fn copy_owner(cluster: &mut ClusterState, id: VolumeId) {
    if let Some(protection) = cluster.volumes[&id].get_record().protection.as_deref().cloned() {
        set_protection(cluster, id, protection);
    }
}

/// `check_snapshots_allowed` has passed. The cluster's record is committed no later than the volume's.
fn enable_snapshots(cluster: &mut ClusterState) {
    _ = cluster.require_feature(Feature::Snapshots);
    cluster.record.has_had_snapshots = true;
}

/// `check_schedules` has accepted `request`.
pub(super) fn set_schedules(cluster: &mut ClusterState, actor: &str, id: VolumeId, request: &api::Schedules) {
    if has_schedules(cluster.volumes[&id].get_record().protection.as_deref(), request) {
        return;
    }
    let merged = merge_schedules(&get_protection(cluster, id), request, cluster.get_unix_time_ms());
    let merged = merged.expect("the request was checked");
    let describe_schedule = |schedule: Option<Schedule>| {
        schedule.map_or("none".to_owned(), |schedule| {
            format!("every {}, keeping {}", format_duration(schedule.interval), schedule.retained_count)
        })
    };
    let [snapshots, backups] = [merged.snapshot_schedule, merged.backup_schedule].map(describe_schedule);
    let destination = merged.repository.as_ref().map(|name| format!(" in {name}")).unwrap_or_default();
    let message = format!("scheduled snapshots: {snapshots}; scheduled backups: {backups}{destination}");
    cluster.log_event("schedule", Some(actor), None, Some(id), message);
    enable_snapshots(cluster);
    set_protection(cluster, id, merged);
}

pub(super) fn request_backup(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: api::BackupVolumeRequest,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, &name)?;
    check_repository_name(&request.repository).or_else(reject_argument)?;
    let (uuid, current) =
        (request.request_id.unwrap_or_else(|| generate_uuid(&mut cluster.rng)), get_protection(cluster, id));
    let pending_uuid = current.request.as_ref().map(|pending| pending.uuid);
    if pending_uuid == Some(uuid) || current.outcome.as_ref().is_some_and(|outcome| outcome.uuid == uuid) {
        return accept_volume(id, name);
    } else if pending_uuid.is_some() {
        return Err(ApiError::new(
            ErrorKind::Conflict,
            format!("another backup of volume {name} has not ended"),
        ));
    }
    check_snapshots_allowed(cluster, Some(id))?;
    let find_snapshot = |snapshot_name: &String| {
        let mut snapshots =
            get_snapshots(cluster, &cluster.volumes[&id])?.iter().map(|status| &status.snapshot);
        let snapshot =
            snapshots.find(|snapshot| snapshot.kind.is_listed() && snapshot.name == *snapshot_name);
        snapshot.map(|snapshot| snapshot.uuid).ok_or_else(|| {
            ApiError::new(
                ErrorKind::NotFound,
                format!("volume {name} has no snapshot {}", quote_text(snapshot_name)),
            )
        })
    };
    let snapshot = request.snapshot.as_ref().map(find_snapshot).transpose()?;
    cluster.log_event(
        "backup",
        Some(actor),
        None,
        Some(id),
        format!("requested a backup in {}", request.repository),
    );
    enable_snapshots(cluster);
    let request =
        Some(BackupRequest { uuid, repository: request.repository, snapshot, is_full: request.full });
    set_protection(cluster, id, Protection { request, ..Protection::clone(&current) });
    accept_volume(id, name)
}

/// Does nothing unless the volume's pending request is that of `outcome`.
fn finish_request(
    cluster: &mut ClusterState,
    actor: Option<&str>,
    id: VolumeId,
    mut outcome: RequestOutcome,
) {
    let current = get_protection(cluster, id);
    if current.request.as_ref().is_none_or(|request| request.uuid != outcome.uuid) {
        return;
    }
    outcome.error = outcome.error.map(|error| error.chars().take(MAX_ERROR_LENGTH).collect());
    let message = match &outcome.backup {
        Some(backup) => format!("backed up as {}", backup.id),
        None => format!("the backup has failed: {}", outcome.error.as_deref().unwrap_or_default()),
    };
    cluster.log_event("backup", actor, None, Some(id), message);
    set_protection(
        cluster,
        id,
        Protection { request: None, outcome: Some(outcome), ..Protection::clone(&current) },
    );
}

pub(super) fn cancel_backup(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, &name)?;
    if let Some(request) = &get_protection(cluster, id).request {
        let outcome =
            RequestOutcome { uuid: request.uuid, backup: None, error: Some("it was cancelled".into()) };
        finish_request(cluster, Some(actor), id, outcome);
    }
    accept_volume(id, name)
}

pub(crate) fn record_protection_status(
    cluster: &mut ClusterState,
    node: NodeId,
    mut status: ProtectionStatus,
) {
    let id = status.volume;
    if cluster.volumes.get(&id).is_none_or(|volume| volume.get_record().target_node != node) {
        return;
    }
    // The target repeats its status when it gets the confirmed record.
    if let Some(outcome) = status.outcome.take().filter(|_| !cluster.is_unconfirmed(id)) {
        finish_request(cluster, None, id, outcome);
    }
    let observed = &mut cluster.observe_volume(id).protection;
    // A new target may not reach the repository.
    status.scheduled_backup =
        status.scheduled_backup.or(observed.take().and_then(|previous| previous.scheduled_backup));
    *observed = Some(Box::new(status));
}
