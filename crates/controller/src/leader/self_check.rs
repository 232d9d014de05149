//! Finds faults of the leader's own machine that leave it able to renew its leadership.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::LeaderHandle;

const TIMER_INTERVAL: Duration = Duration::from_millis(20);
const PERIOD: Duration = Duration::from_millis(500);
/// The process is short of CPU if its timers are late for most of this many consecutive periods. One pause is
/// only one period, and the work of the reconciler, which has its own thread, delays no timer.
const LATE_PERIOD_COUNT: u32 = 6;
/// Nodes that are running find a new leader well within this time.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns why another controller should lead.
pub async fn wait_for_own_fault(leader: &LeaderHandle) -> &'static str {
    tokio::select! {
        () = wait_for_cpu_shortage() => "it is short of CPU",
        () = wait_for_isolation(leader) => "most nodes are out of contact with it",
        () = wait_for_missing_nodes(leader) => "most nodes have not connected to it",
    }
}

#[derive(Default)]
struct TimerMonitor {
    period_duration: Duration,
    period_timer_count: u32,
    late_period_count: u32,
}

impl TimerMonitor {
    /// Takes the actual `duration` of a timer. Returns whether the process is short of CPU.
    fn record_timer(&mut self, duration: Duration) -> bool {
        self.period_duration += duration;
        self.period_timer_count += 1;
        if self.period_duration >= PERIOD {
            let is_late = self.period_duration > TIMER_INTERVAL * self.period_timer_count * 2;
            *self = Self {
                late_period_count: if is_late { self.late_period_count + 1 } else { 0 },
                ..Self::default()
            };
        }
        self.late_period_count >= LATE_PERIOD_COUNT
    }
}

async fn wait_for_cpu_shortage() {
    let mut monitor = TimerMonitor::default();
    loop {
        let start_time = Instant::now();
        sleep(TIMER_INTERVAL).await;
        if monitor.record_timer(start_time.elapsed()) {
            return;
        }
    }
}

async fn wait_for_isolation(leader: &LeaderHandle) {
    while !leader.read_state(|state| Ok(state.reconciler.is_isolated())).await.unwrap_or(false) {
        sleep(PERIOD).await;
    }
}

/// The nodes may also be down, so this needs a standby that could do better.
async fn wait_for_missing_nodes(leader: &LeaderHandle) {
    sleep(CONNECTION_TIMEOUT).await;
    while !leader
        .read_state(|state| Ok(state.reconciler.is_unreached_beside_standby()))
        .await
        .unwrap_or(false)
    {
        sleep(PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn detect_shortage(durations_ms: impl IntoIterator<Item = u64>) -> bool {
        let mut monitor = TimerMonitor::default();
        durations_ms.into_iter().any(|duration_ms| monitor.record_timer(Duration::from_millis(duration_ms)))
    }

    #[test]
    fn cpu_quota_is_a_shortage_and_single_pauses_are_not() {
        assert!(detect_shortage([100; 30]));
        assert!(!detect_shortage((0..2000).map(|index| if index % 100 == 0 { 5000 } else { 25 })));
    }
}
