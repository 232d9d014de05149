//! The runner's maintenance window, and the expected duration of a wave.

use std::time::Duration;

use voldrain_api::HoldReason;

use super::hold::Hold;
use crate::RolloutRecord;
use crate::state::ClusterState;

const MAX_MEASURED_WAVE_COUNT: usize = 10;

/// Returns what is left of the runner's window, if it has one.
fn get_remaining_time(cluster: &ClusterState, rollout: &RolloutRecord) -> Option<Duration> {
    let ends_at_ms = rollout.claim.as_ref()?.window_ends_at_ms?;
    Some(Duration::from_millis(ends_at_ms.saturating_sub(cluster.get_unix_time_ms())))
}

/// Returns the longest of the latest waves, except for one outlier in five. Before the first wave it uses
/// `wave_time_ms`, or else the latest rollout with the same command.
pub(crate) fn estimate_wave_duration(cluster: &ClusterState, rollout: &RolloutRecord) -> Option<Duration> {
    if let Some(wave_time_ms) = rollout.settings.wave_time_ms.filter(|_| rollout.wave_durations.is_empty()) {
        return Some(Duration::from_millis(wave_time_ms));
    }
    let earlier =
        cluster.rollouts.values().rev().filter(|other| other.settings.command == rollout.settings.command);
    let measured = [rollout].into_iter().chain(earlier).find(|rollout| !rollout.wave_durations.is_empty())?;
    let mut durations = measured.wave_durations.clone();
    durations.sort_unstable();
    Some(durations[durations.len() - 1 - durations.len() / 5])
}

pub(super) fn record_wave_end(cluster: &ClusterState, rollout: &mut RolloutRecord) {
    if let Some(started_at_ms) = rollout.wave_started_at_ms.take() {
        let durations = &mut rollout.wave_durations;
        durations.push(Duration::from_millis(cluster.get_unix_time_ms().saturating_sub(started_at_ms)));
        durations.drain(..durations.len().saturating_sub(MAX_MEASURED_WAVE_COUNT));
    }
}

pub(super) fn check_window(cluster: &ClusterState, rollout: &RolloutRecord) -> Result<(), Hold> {
    let Some(remaining_time) = get_remaining_time(cluster, rollout) else { return Ok(()) };
    let message = match estimate_wave_duration(cluster, rollout) {
        _ if remaining_time.is_zero() => "the window has ended".to_owned(),
        Some(duration) if duration > remaining_time => {
            format!("it is expected to take {duration:.1?}, and the window ends in {remaining_time:.1?}")
        }
        _ => return Ok(()),
    };
    Err(Hold::new(HoldReason::Window, message))
}

/// Whether the window has ended, or the wave in progress is overdue and another would no longer fit.
pub(super) fn is_wave_too_late(cluster: &ClusterState, rollout: &RolloutRecord) -> bool {
    let Some(remaining_time) = get_remaining_time(cluster, rollout) else { return false };
    let elapsed_ms =
        rollout.wave_started_at_ms.map(|time_ms| cluster.get_unix_time_ms().saturating_sub(time_ms));
    let is_overdue =
        |duration| elapsed_ms.is_none_or(|elapsed_ms| Duration::from_millis(elapsed_ms) > duration);
    remaining_time.is_zero()
        || estimate_wave_duration(cluster, rollout)
            .is_some_and(|duration| duration > remaining_time && is_overdue(duration))
}
