//! Uses a shard's usual CPU time while its node is probed. Without targets it needs so little that a quota would not show.

use std::thread::JoinHandle;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Bounds the work that is left when a probe ends.
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(200);

pub(super) fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[derive(Default)]
pub(super) struct CpuProbe {
    /// It is not the shard's own, whose replies would then be late on a healthy machine too.
    thread: Option<JoinHandle<()>>,
}

impl CpuProbe {
    /// Uses what a sample's `cpu_time` lacks to be `percent` of its `duration`, unless an earlier call still runs.
    pub fn add_missing_load(&mut self, percent: u32, duration: Duration, cpu_time: Duration) {
        let missing_time =
            (duration.min(MAX_SAMPLE_DURATION) * percent.min(100) / 100).saturating_sub(cpu_time);
        if missing_time.is_zero() || self.thread.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return;
        }
        let thread = std::thread::Builder::new().name("cpu-probe".into()).spawn(move || {
            while get_thread_cpu_time() < missing_time {
                std::thread::yield_now();
            }
        });
        self.thread = thread.inspect_err(|error| tracing::debug!("cannot start the CPU probe: {error}")).ok();
    }
}
