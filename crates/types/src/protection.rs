//! A volume's schedules and backups. The node of its target carries them out.

use std::time::Duration;

use uuid::Uuid;

use crate::VolumeId;

/// A schedule is overdue once it has had no result for two intervals and this long.
const OVERDUE_MARGIN: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Schedule {
    pub interval: Duration,
    /// The newest results that are kept.
    pub retained_count: u32,
    /// When the interval was set, in milliseconds since the Unix epoch.
    pub since_ms: u64,
}

impl Schedule {
    /// Returns the latest time up to `now_ms` at which the volume's schedule has run. The UUID spreads volumes evenly.
    pub fn get_slot_ms(&self, volume_uuid: Uuid, now_ms: u64) -> u64 {
        let interval_ms = (self.interval.as_millis() as u64).max(1);
        let offset_ms = (volume_uuid.as_u128() % u128::from(interval_ms)) as u64;
        now_ms.saturating_sub(now_ms.saturating_sub(offset_ms) % interval_ms)
    }

    /// Returns when the result after the one of `newest_ms` is due. Missed runs are made up by one.
    pub fn get_due_ms(&self, volume_uuid: Uuid, newest_ms: Option<u64>) -> u64 {
        let previous_ms = self.since_ms.max(newest_ms.unwrap_or(0));
        self.get_slot_ms(volume_uuid, previous_ms).saturating_add(self.interval.as_millis() as u64)
    }

    pub fn is_overdue(&self, newest_ms: Option<u64>, now_ms: u64) -> bool {
        let age = Duration::from_millis(now_ms.saturating_sub(self.since_ms.max(newest_ms.unwrap_or(0))));
        age > self.interval.saturating_mul(2).saturating_add(OVERDUE_MARGIN)
    }
}

/// A backup that a user has asked for. It stays in the record until it has ended, so each new target continues it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupRequest {
    pub uuid: Uuid,
    pub repository: String,
    /// Without it, the backup takes a temporary snapshot.
    pub snapshot: Option<Uuid>,
    /// The backup depends on no earlier backup.
    pub is_full: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupSummary {
    /// The text of a `BackupId`.
    pub id: String,
    /// The time of its snapshot.
    pub created_at_ms: u64,
    pub changed_bytes: u64,
    pub uploaded_bytes: u64,
}

/// How a `BackupRequest` has ended. It has either a backup or an error.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequestOutcome {
    pub uuid: Uuid,
    pub backup: Option<BackupSummary>,
    pub error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Protection {
    pub snapshot_schedule: Option<Schedule>,
    pub backup_schedule: Option<Schedule>,
    /// The repository of the scheduled backups.
    pub repository: Option<String>,
    pub request: Option<BackupRequest>,
    /// The outcome of the previous request.
    pub outcome: Option<RequestOutcome>,
    /// The volume's owner, which its backups record.
    pub owner: Option<String>,
}

/// What the node of a volume's target knows. Each replaces the previous one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProtectionStatus {
    pub volume: VolumeId,
    /// The newest scheduled backup in `Protection::repository`.
    pub scheduled_backup: Option<BackupSummary>,
    /// Why the latest scheduled snapshot has failed.
    pub snapshot_error: Option<String>,
    /// Why the latest scheduled backup, or the deletion of expired ones, has failed.
    pub backup_error: Option<String>,
    /// The offset that the running backup has reached.
    pub finished_bytes: Option<u64>,
    pub outcome: Option<RequestOutcome>,
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const SCHEDULE: Schedule =
        Schedule { interval: Duration::from_secs(3600), retained_count: 1, since_ms: 100 * HOUR_MS };

    #[test]
    fn each_volume_runs_once_an_interval_at_its_own_offset() {
        let uuid = Uuid::from_u128(u128::from(7 * HOUR_MS + 1234));
        let first_ms = SCHEDULE.get_due_ms(uuid, None);
        assert_eq!(first_ms, 100 * HOUR_MS + 1234);
        for delay_ms in [0, 1, HOUR_MS - 1] {
            assert_eq!(SCHEDULE.get_due_ms(uuid, Some(first_ms + delay_ms)), first_ms + HOUR_MS);
        }
        assert_eq!(SCHEDULE.get_due_ms(Uuid::from_u128(5), Some(3)), 100 * HOUR_MS + 5);
    }

    #[test]
    fn schedule_is_overdue_after_two_intervals_without_a_result() {
        assert!(!SCHEDULE.is_overdue(None, 102 * HOUR_MS));
        assert!(SCHEDULE.is_overdue(Some(0), 103 * HOUR_MS));
        assert!(!SCHEDULE.is_overdue(Some(101 * HOUR_MS), 103 * HOUR_MS));
    }
}
