//! Runs a volume's requested and scheduled backups, one at a time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;
use voldrain_types::{BackupRequest, BackupSummary, RequestOutcome, Schedule, Snapshot, SnapshotKind};

use super::source::TargetSource;
use super::{VolumeTask, VolumeView, get_unix_time_ms, wait_for_change};
use crate::error::{BackupError, Result};
use crate::{Backup, BackupDescription, Repository};

/// No user can give a snapshot such a name.
const SCHEDULED_SNAPSHOT_NAME: &str = "backup@scheduled";
/// A failed backup gives its packs up, so one that has made progress tries for about 7 minutes, and another for 3 s.
const MAX_ATTEMPT_COUNT: u32 = 12;
const MAX_INITIAL_ATTEMPT_COUNT: u32 = 3;
const MAX_ATTEMPT_DELAY: Duration = Duration::from_secs(60);
/// After a failure, the schedule waits for this long or for its interval.
const MAX_SCHEDULE_RETRY_DELAY: Duration = Duration::from_secs(300);
/// A time further in the future comes from a wrong clock, and must not stop the schedule.
const MAX_CLOCK_SKEW_MS: u64 = 3_600_000;

#[derive(Clone, PartialEq)]
enum Job {
    Requested(BackupRequest),
    Scheduled { repository: String },
}

impl Job {
    /// Returns the jobs that the record permits.
    fn list_permitted(view: &VolumeView) -> impl Iterator<Item = Self> {
        let protection = view.get_protection();
        let repository = protection.backup_schedule.and(protection.repository.clone());
        let scheduled = repository.map(|repository| Self::Scheduled { repository });
        scheduled.into_iter().chain(protection.request.clone().map(Self::Requested))
    }

    fn get_request(&self) -> Option<&BackupRequest> {
        if let Self::Requested(request) = self { Some(request) } else { None }
    }

    fn get_repository_name(&self) -> &str {
        let (Self::Requested(BackupRequest { repository, .. }) | Self::Scheduled { repository }) = self;
        repository
    }

    /// Returns the name of its temporary snapshot.
    fn get_snapshot_name(&self) -> String {
        self.get_request()
            .map_or(SCHEDULED_SNAPSHOT_NAME.into(), |request| format!("backup@{}", request.uuid))
    }
}

/// What this task knows of the scheduled backups.
#[derive(Default)]
struct ScheduleState {
    /// The repository whose newest scheduled backup is known, with the time of that.
    newest: Option<(String, Option<u64>)>,
    retry_at_ms: u64,
}

impl From<Backup> for BackupSummary {
    fn from(Backup { id, description, changed_bytes, uploaded_bytes, .. }: Backup) -> Self {
        Self { id: id.to_string(), created_at_ms: description.created_at_ms, changed_bytes, uploaded_bytes }
    }
}

impl VolumeTask {
    pub(super) async fn run_backups(self: Arc<Self>) {
        let (mut receiver, mut state, mut finished_request) =
            (self.view.clone(), ScheduleState::default(), None);
        loop {
            let view = receiver.borrow_and_update().clone();
            let jobs = Vec::from_iter(
                Job::list_permitted(&view).filter(|job| Some(job) != finished_request.as_ref()),
            );
            for snapshot in view.iter_snapshots().filter(|snapshot| snapshot.kind == SnapshotKind::Temporary)
            {
                if jobs.iter().all(|job| job.get_snapshot_name() != snapshot.name) {
                    _ = self.delete_snapshot(&snapshot.name).await;
                }
            }
            // An interrupted backup comes first, because a backup of an older snapshot than the previous one is full.
            let is_interrupted =
                view.iter_snapshots().any(|snapshot| snapshot.name == SCHEDULED_SNAPSHOT_NAME);
            let deadline_ms = match (&jobs[..], view.get_protection().backup_schedule) {
                ([Job::Scheduled { repository }, others @ ..], Some(schedule))
                    if others.is_empty() || (is_interrupted && state.retry_at_ms <= get_unix_time_ms()) =>
                {
                    self.advance_backup_schedule(repository, schedule, is_interrupted, &mut state).await
                }
                ([.., job @ Job::Requested(request)], _) => {
                    finished_request = self.run_request(job, request).await.then(|| job.clone());
                    0
                }
                _ => u64::MAX,
            };
            wait_for_change(&mut receiver, deadline_ms).await;
        }
    }

    /// Returns false if it was cancelled.
    async fn run_request(self: &Arc<Self>, job: &Job, request: &BackupRequest) -> bool {
        let Some(result) = self.run_job(job).await else { return false };
        let (backup, error) = match &result {
            Ok((_, backup)) => (Some(backup.clone().into()), None),
            Err(error) => (None, Some(error.to_string())),
        };
        self.update_status(|status| {
            status.outcome = Some(RequestOutcome { uuid: request.uuid, backup, error })
        });
        if let Ok((repository, backup)) = result
            && let Err(error) = repository.collect_garbage(&backup.id.series).await
        {
            tracing::warn!(volume = backup.description.volume_name, %error, "cannot delete unused packs");
        }
        true
    }

    /// Returns when it must be called again.
    async fn advance_backup_schedule(
        self: &Arc<Self>,
        name: &str,
        schedule: Schedule,
        is_interrupted: bool,
        state: &mut ScheduleState,
    ) -> u64 {
        if get_unix_time_ms() < state.retry_at_ms {
            return state.retry_at_ms;
        }
        let uuid = self.get_view().record.uuid;
        let record_backup = |backup: Option<Backup>| {
            let created_at_ms = backup.as_ref().map(|backup| backup.description.created_at_ms);
            self.update_status(|status| {
                (status.scheduled_backup, status.backup_error) = (backup.map(Into::into), None)
            });
            Some((name.to_owned(), created_at_ms))
        };
        let advance = async {
            let Some((_, newest_ms)) = state.newest.as_ref().filter(|(known_name, _)| known_name == name)
            else {
                let _permit = self.shared.lookup_permits.acquire().await;
                let repository = self.shared.config.open_repository(name).await?;
                state.newest = record_backup(
                    repository
                        .find_newest_backup(&self.get_view().get_series(), |backup| {
                            backup.request_uuid.is_none()
                        })
                        .await?,
                );
                return Ok(0);
            };
            let now_ms = get_unix_time_ms();
            let due_ms =
                schedule.get_due_ms(uuid, newest_ms.filter(|&time_ms| time_ms <= now_ms + MAX_CLOCK_SKEW_MS));
            if now_ms < due_ms && !is_interrupted {
                return Ok(due_ms);
            }
            if let Some(result) = self.run_job(&Job::Scheduled { repository: name.to_owned() }).await {
                let (repository, backup) = result?;
                let series = backup.id.series.clone();
                state.newest = record_backup(Some(backup));
                repository.expire_backups(&series, schedule.retained_count as usize).await?;
                repository.collect_garbage(&series).await?;
            }
            Ok(0)
        };
        advance.await.unwrap_or_else(|error: BackupError| {
            self.update_status(|status| status.backup_error = Some(error.to_string()));
            state.retry_at_ms =
                get_unix_time_ms() + schedule.interval.min(MAX_SCHEDULE_RETRY_DELAY).as_millis() as u64;
            state.retry_at_ms
        })
    }

    /// Returns `None` if the record has ceased to permit `job`.
    async fn run_job(self: &Arc<Self>, job: &Job) -> Option<Result<(Repository, Backup)>> {
        let mut receiver = self.view.clone();
        let volume = self.get_view().record.name.clone();
        let is_cancelled = |view: &VolumeView| Job::list_permitted(view).all(|permitted| permitted != *job);
        let result = tokio::select! {
            result = self.repeat_attempts(job) => Some(result),
            Ok(_) = async { receiver.wait_for(is_cancelled).await.map(drop) } => None,
        };
        match &result {
            Some(Ok((_, Backup { id, uploaded_bytes, .. }))) => {
                tracing::info!(volume, %id, uploaded_bytes, "backed up")
            }
            Some(Err(error)) => tracing::warn!(volume, %error, "the backup has failed"),
            None => tracing::info!(volume, "the backup is cancelled"),
        }
        let name = job.get_snapshot_name();
        if self.get_view().iter_snapshots().any(|snapshot| snapshot.name == name) {
            _ = self.delete_snapshot(&name).await;
        }
        self.update_status(|status| status.finished_bytes = None);
        result
    }

    async fn repeat_attempts(self: &Arc<Self>, job: &Job) -> Result<(Repository, Backup)> {
        let _permit = self.shared.backup_permits.acquire().await;
        self.update_status(|status| status.finished_bytes = Some(0));
        let mut attempt_count = 0;
        loop {
            let result = self.run_attempt(job).await;
            let has_progress = self.status.lock().expect("no holder panics").finished_bytes > Some(0);
            attempt_count += 1;
            match result {
                Err(error)
                    if error.is_transient()
                        && attempt_count
                            < if has_progress { MAX_ATTEMPT_COUNT } else { MAX_INITIAL_ATTEMPT_COUNT } => {}
                result => return result,
            }
            tokio::time::sleep(MAX_ATTEMPT_DELAY.min(Duration::from_secs(1 << (attempt_count - 1)))).await;
        }
    }

    async fn get_job_snapshot(&self, job: &Job) -> Result<Snapshot, String> {
        let Some(uuid) = job.get_request().and_then(|request| request.snapshot) else {
            return self.create_snapshot(&job.get_snapshot_name(), SnapshotKind::Temporary).await;
        };
        let snapshot = self.get_view().iter_snapshots().find(|snapshot| snapshot.uuid == uuid).cloned();
        snapshot.ok_or_else(|| "it was deleted".into())
    }

    async fn run_attempt(self: &Arc<Self>, job: &Job) -> Result<(Repository, Backup)> {
        let repository = self.shared.config.open_repository(job.get_repository_name()).await?;
        let (view, request_uuid) = (self.get_view(), job.get_request().map(|request| request.uuid));
        // An earlier target may have finished it, and deleted its snapshot.
        if request_uuid.is_some()
            && let Some(newest) = repository.find_newest_backup(&view.get_series(), |_| true).await?
            && newest.description.request_uuid == request_uuid
        {
            return Ok((repository, newest));
        }
        let snapshot = self.get_job_snapshot(job).await.map_err(BackupError::Snapshot)?;
        let description = BackupDescription {
            volume_name: view.record.name.clone(),
            size_bytes: snapshot.size_bytes,
            logical_block_size: view.record.logical_block_size,
            snapshot_uuid: snapshot.uuid,
            position: snapshot.get_position(),
            created_at_ms: snapshot.created_at_ms,
            request_uuid,
        };
        let source =
            Arc::new(TargetSource { task: self.clone(), next_report_at: Mutex::new(Instant::now()) });
        let is_incremental = job.get_request().is_none_or(|request| !request.is_full);
        // The owner is read after the snapshot, so that a former owner gets no data of its successor.
        let series = self.get_view().get_series();
        let backup = repository.upload_backup(&series, description, is_incremental, source).await?;
        Ok((repository, backup))
    }
}
