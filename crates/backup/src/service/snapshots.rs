//! Takes a volume's scheduled snapshots, and deletes the oldest.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use voldrain_types::{Schedule, SnapshotChange, SnapshotKind, SnapshotOutcome};

use super::{VolumeTask, VolumeView, get_unix_time_ms, wait_for_change};

const RETRY_DELAY_MS: u64 = 10_000;

/// Two targets give one run the same name, so it takes one snapshot.
fn format_snapshot_name(slot_ms: u64) -> String {
    let time = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(slot_ms));
    format!("scheduled-{}", time.to_string().replace(['-', ':'], ""))
}

impl VolumeTask {
    pub(super) async fn run_snapshot_schedule(self: Arc<Self>) {
        let (mut receiver, mut taken_at_ms) = (self.view.clone(), None);
        loop {
            let view = receiver.borrow_and_update().clone();
            let result = match view.get_protection().snapshot_schedule {
                Some(schedule) => self.advance_snapshots(&view, schedule, &mut taken_at_ms).await,
                None => Ok(u64::MAX),
            };
            self.update_status(|status| status.snapshot_error = result.clone().err());
            wait_for_change(&mut receiver, result.unwrap_or(get_unix_time_ms() + RETRY_DELAY_MS)).await;
        }
    }

    /// Returns when it must be called again. `taken_at_ms` keeps it from replacing one that somebody has deleted.
    async fn advance_snapshots(
        &self,
        view: &VolumeView,
        schedule: Schedule,
        taken_at_ms: &mut Option<u64>,
    ) -> Result<u64, String> {
        let scheduled =
            Vec::from_iter(view.iter_snapshots().filter(|snapshot| snapshot.kind == SnapshotKind::Scheduled));
        let (uuid, now_ms) = (view.record.uuid, get_unix_time_ms());
        // A time in the future comes from a wrong clock, and must not stop the schedule.
        let times = scheduled.iter().map(|snapshot| snapshot.created_at_ms).chain(*taken_at_ms);
        let due_ms = schedule.get_due_ms(uuid, times.filter(|&time_ms| time_ms <= now_ms).max());
        if due_ms <= now_ms {
            let name = format_snapshot_name(schedule.get_slot_ms(uuid, now_ms));
            self.create_snapshot(&name, SnapshotKind::Scheduled).await?;
            *taken_at_ms = Some(now_ms);
            return Ok(now_ms);
        }
        let backup_source = view.get_protection().request.as_ref().and_then(|request| request.snapshot);
        let expired = scheduled.iter().rev().skip(schedule.retained_count as usize);
        let mut deadline_ms = due_ms;
        for snapshot in expired.filter(|snapshot| Some(snapshot.uuid) != backup_source) {
            // The target refuses it for as long as a clone or a revert reads the snapshot, which must not stop the schedule.
            let deletion = SnapshotChange::Delete { name: snapshot.name.clone() };
            if self.shared.node.change_snapshots(self.id, deletion).await == SnapshotOutcome::Unavailable {
                deadline_ms = due_ms.min(now_ms + RETRY_DELAY_MS);
            }
        }
        Ok(deadline_ms)
    }
}
