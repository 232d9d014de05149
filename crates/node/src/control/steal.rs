//! Measures the CPU time that the hypervisor withholds, which many kernels count as the running thread's own.

use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use voldrain_types::Timestamp;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct StealMeter {
    next_sample_at: Timestamp,
    steal_ticks: u64,
    busy_ticks: u64,
    percent: u32,
}

impl StealMeter {
    /// Returns the stolen share of the time for which the machine's CPUs had work in the last sample.
    pub fn measure_percent(&mut self, now: Timestamp) -> u32 {
        if now >= self.next_sample_at {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            if let Ok(KernelStats { total: cpu, .. }) = KernelStats::current() {
                let interrupt_ticks = cpu.irq.unwrap_or_default() + cpu.softirq.unwrap_or_default();
                self.record_ticks(
                    cpu.steal.unwrap_or_default(),
                    cpu.user + cpu.nice + cpu.system + interrupt_ticks,
                );
            }
        }
        self.percent
    }

    fn record_ticks(&mut self, steal_ticks: u64, busy_ticks: u64) {
        let stolen = steal_ticks.saturating_sub(std::mem::replace(&mut self.steal_ticks, steal_ticks));
        let busy = busy_ticks.saturating_sub(std::mem::replace(&mut self.busy_ticks, busy_ticks));
        self.percent = (100 * stolen / (stolen + busy).max(1)) as u32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_covers_only_the_last_sample() {
        let mut meter = StealMeter::default();
        for (steal_ticks, busy_ticks, expected_percent) in [(0, 1000, 0), (60, 1040, 60), (60, 1040, 0)] {
            meter.record_ticks(steal_ticks, busy_ticks);
            assert_eq!(meter.percent, expected_percent);
        }
    }
}
