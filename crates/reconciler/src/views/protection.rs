//! Shows a volume's schedules and backups, and which schedules are overdue.

use voldrain_api as api;
use voldrain_types::{BackupSummary, Protection, SnapshotKind};

use crate::Reconciler;
use crate::state::{ClusterState, Volume};

fn build_backup_view(backup: &BackupSummary) -> api::BackupSummary {
    let BackupSummary { id, created_at_ms, changed_bytes, uploaded_bytes } = backup.clone();
    api::BackupSummary { id, created_at_ms, changed_bytes, uploaded_bytes }
}

/// A schedule whose results this leader has not heard of does not count.
fn is_overdue(cluster: &ClusterState, volume: &Volume, protection: &Protection) -> bool {
    let (observed, now_ms) = (&volume.observed, cluster.get_unix_time_ms());
    let snapshots =
        protection.snapshot_schedule.zip(observed.snapshots.as_ref()).map(|(schedule, statuses)| {
            let newest = statuses.iter().rfind(|status| status.snapshot.kind == SnapshotKind::Scheduled);
            (schedule, newest.map(|status| status.snapshot.created_at_ms))
        });
    let backups = (protection.backup_schedule.zip(observed.protection.as_ref())).map(|(schedule, status)| {
        (schedule, status.scheduled_backup.as_ref().map(|backup| backup.created_at_ms))
    });
    snapshots.into_iter().chain(backups).any(|(schedule, newest_ms)| schedule.is_overdue(newest_ms, now_ms))
}

fn describe_failure(volume: &Volume, protection: &Protection) -> Option<String> {
    let status = volume.observed.protection.as_ref()?;
    let backup_error = protection.backup_schedule.and(status.backup_error.as_ref());
    let snapshot_error = protection.snapshot_schedule.and(status.snapshot_error.as_ref());
    (backup_error.map(|error| format!("scheduled backups fail: {error}")))
        .or_else(|| snapshot_error.map(|error| format!("scheduled snapshots fail: {error}")))
}

pub(super) fn build_protection_view(cluster: &ClusterState, volume: &Volume) -> Option<api::Protection> {
    let (protection, status) =
        (volume.get_record().protection.as_ref()?, volume.observed.protection.as_ref());
    let requested_backup = protection.outcome.as_ref().and_then(|outcome| outcome.backup.as_ref());
    let backups =
        requested_backup.into_iter().chain(status.and_then(|status| status.scheduled_backup.as_ref()));
    let ended = protection.outcome.iter().map(|outcome| api::BackupRequestStatus {
        request_id: outcome.uuid,
        backup: outcome.backup.as_ref().map(build_backup_view),
        error: outcome.error.clone(),
    });
    let pending = (protection.request.iter()).map(|request| api::BackupRequestStatus {
        request_id: request.uuid,
        backup: None,
        error: None,
    });
    let is_active = protection.request.is_some() || protection.backup_schedule.is_some();
    Some(api::Protection {
        schedules: api::Schedules {
            snapshot_interval: protection.snapshot_schedule.map(|schedule| api::Interval(schedule.interval)),
            snapshot_count: protection.snapshot_schedule.map(|schedule| schedule.retained_count),
            backup_interval: protection.backup_schedule.map(|schedule| api::Interval(schedule.interval)),
            backup_count: protection.backup_schedule.map(|schedule| schedule.retained_count),
            repository: protection.repository.clone(),
        },
        last_backup: backups.max_by_key(|backup| backup.created_at_ms).map(build_backup_view),
        requests: ended.chain(pending).collect(),
        finished_bytes: status.filter(|_| is_active).and_then(|status| status.finished_bytes),
        overdue: is_overdue(cluster, volume, protection),
        message: describe_failure(volume, protection),
    })
}

impl Reconciler {
    /// Adds the volumes whose schedules are overdue or fail.
    pub(super) fn summarize_schedules(&self, summary: &mut api::ClusterSummary) {
        let cluster = &self.cluster;
        let (mut failing_count, mut example) = (0, None);
        for volume in cluster.volumes.values() {
            let Some(protection) = &volume.get_record().protection else { continue };
            let is_overdue = is_overdue(cluster, volume, protection);
            let cause =
                describe_failure(volume, protection).or_else(|| is_overdue.then(|| "it is overdue".into()));
            summary.overdue_volume_count += u64::from(is_overdue);
            failing_count += u64::from(cause.is_some());
            example = example.or(cause.map(|cause| (&volume.get_record().name, cause)));
        }
        summary.warnings.extend(example.map(|(name, cause)| match failing_count {
            1 => format!("the schedule of volume {name} needs attention: {cause}"),
            count => {
                format!("the schedules of {count} volumes need attention, such as that of {name}: {cause}")
            }
        }));
    }
}
