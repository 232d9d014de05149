//! Measures how busy the node's CPUs are, and the CPU time that the hypervisor withholds, which many kernels count as
//! the running thread's own.

use std::time::Duration;

use procfs::{CpuTime, CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};
use voldrain_types::Timestamp;

/// Under half of the time in which a severe symptom gets its verdict.
const BUSY_INTERVAL: Duration = Duration::from_millis(250);
const STEAL_INTERVAL: Duration = Duration::from_secs(1);

/// The share of one counter's growth in that of two.
#[derive(Default)]
struct TickShare {
    next_sample_at: Timestamp,
    ticks: [u64; 2],
    percent: u32,
}

impl TickShare {
    fn record_ticks(&mut self, now: Timestamp, interval: Duration, ticks: [u64; 2]) {
        if now >= self.next_sample_at {
            let [part, rest] = [0, 1].map(|index| ticks[index].saturating_sub(self.ticks[index]));
            let percent = (100 * part / (part + rest).max(1)) as u32;
            *self = Self { next_sample_at: now + interval, ticks, percent };
        }
    }
}

#[derive(Default)]
pub(super) struct MachineCpuMeter {
    steal: TickShare,
    busy: TickShare,
}

fn sum_work_ticks(cpu: &CpuTime) -> u64 {
    cpu.user + cpu.system + cpu.irq.unwrap_or_default() + cpu.softirq.unwrap_or_default()
}

impl MachineCpuMeter {
    pub fn update(&mut self, now: Timestamp) {
        if now < self.busy.next_sample_at {
            return;
        }
        let (Ok(KernelStats { total, cpu_time, .. }), Ok(affinity)) =
            (KernelStats::current(), sched_getaffinity(None))
        else {
            return;
        };
        let ticks = [total.steal.unwrap_or_default(), sum_work_ticks(&total) + total.nice];
        self.steal.record_ticks(now, STEAL_INTERVAL, ticks);
        let cpus =
            cpu_time.iter().take(CpuSet::MAX_CPU).enumerate().filter(|(index, _)| affinity.is_set(*index));
        // Work at a low priority yields to the node.
        let ticks = cpus.fold([0; 2], |[busy, spare], (_, cpu)| {
            let spare_ticks = cpu.idle + cpu.nice + cpu.iowait.unwrap_or_default();
            [busy + sum_work_ticks(cpu) + cpu.steal.unwrap_or_default(), spare + spare_ticks]
        });
        self.busy.record_ticks(now, BUSY_INTERVAL, ticks);
    }

    /// Returns the stolen share of the time for which the machine's CPUs had work in the last sample.
    pub fn get_steal_percent(&self) -> u32 {
        self.steal.percent
    }

    /// Returns the share of the last sample in which the CPUs that the node may use had no time to spare.
    pub fn get_busy_percent(&self) -> u32 {
        self.busy.percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_covers_only_the_last_sample() {
        let mut share = TickShare::default();
        for (second, (ticks, expected_percent)) in
            (0..).zip([([0, 1000], 0), ([60, 1040], 60), ([60, 1040], 0)])
        {
            share.record_ticks(Duration::from_secs(second), STEAL_INTERVAL, ticks);
            assert_eq!(share.percent, expected_percent);
        }
    }
}
