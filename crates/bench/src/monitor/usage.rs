//! Samples what a machine's processors, disks and network interfaces do, and which programs run.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use procfs::process::{Process, Stat, StatFlags};
use procfs::{CurrentSI, KernelStats, ProcResult};
use serde::{Deserialize, Serialize};

use super::{MachineRecord, Recorder, compute_overlap, get_unix_time};
use crate::machine_usage::list_disks;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SUBCOMMANDS: [&str; 4] = ["node", "controller", "worker", "bench"];

/// Amounts for each second. The processor figures are in cores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// User time.
    pub computing_cores: f32,
    /// System and interrupt time, which is mostly the network stack and the submission of disk requests.
    pub kernel_cores: f32,
    /// Idle, while a thread waits for a disk.
    pub disk_wait_cores: f32,
    pub idle_cores: f32,
    pub steal_cores: f32,
    /// The time with a request in progress. Several disks add up.
    pub disk_busy_share: f32,
    pub sent_packets: f32,
    pub sent_bytes: f32,
    /// User and system time.
    pub program_cores: BTreeMap<String, f32>,
}

impl Usage {
    /// Adds `other` times `weight`.
    pub fn add_weighted(&mut self, other: &Self, weight: f32) {
        self.computing_cores += other.computing_cores * weight;
        self.kernel_cores += other.kernel_cores * weight;
        self.disk_wait_cores += other.disk_wait_cores * weight;
        self.idle_cores += other.idle_cores * weight;
        self.steal_cores += other.steal_cores * weight;
        self.disk_busy_share += other.disk_busy_share * weight;
        self.sent_packets += other.sent_packets * weight;
        self.sent_bytes += other.sent_bytes * weight;
        for (program, cores) in &other.program_cores {
            *self.program_cores.entry(program.clone()).or_default() += cores * weight;
        }
    }

    /// Returns the weighted mean, or `None` if the weights add up to zero.
    pub fn compute_mean<'a>(usages: impl Iterator<Item = (&'a Self, f32)> + Clone) -> Option<Self> {
        let total_weight: f32 = usages.clone().map(|(_, weight)| weight).sum();
        (total_weight > 0.0).then(|| {
            let mut mean = Self::default();
            usages.for_each(|(usage, weight)| mean.add_weighted(usage, weight / total_weight));
            mean
        })
    }

    /// Returns `cores` in percent of all cores.
    pub fn convert_to_percent(&self, cores: f32) -> f32 {
        let total = self.computing_cores + self.kernel_cores + self.disk_wait_cores + self.idle_cores;
        100.0 * cores / (total + self.steal_cores).max(f32::MIN_POSITIVE)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageSample {
    pub unix_period: Range<Duration>,
    pub usage: Usage,
}

impl MachineRecord {
    /// Returns `None` if no sample overlaps one of `unix_periods`.
    pub fn compute_mean_usage(&self, unix_periods: &[Range<Duration>]) -> Option<Usage> {
        let weighted = self.samples.iter().map(|UsageSample { unix_period, usage }| {
            let get_overlap = |period| compute_overlap(period, unix_period);
            (usage, unix_periods.iter().map(get_overlap).sum::<Duration>().as_secs_f32())
        });
        Usage::compute_mean(weighted.filter(|(_, weight)| *weight > 0.0))
    }
}

/// The totals since the boot, in the order of the fields of `Usage`.
fn read_counters(cpus: &[usize], counts_loopback: bool) -> ProcResult<[u64; 8]> {
    let cpu_times = KernelStats::current()?.cpu_time;
    let sum_ticks = |get_ticks: fn(&procfs::CpuTime) -> u64| {
        cpus.iter().filter_map(|cpu| cpu_times.get(*cpu)).map(get_ticks).sum()
    };
    let mut interfaces = procfs::net::dev_status()?;
    // A local proxy can send more packets over loopback than the machine sends to others.
    interfaces.retain(|name, _| counts_loopback || name != "lo");
    // Tunnels and bridges repeat the traffic of a device, so only the busiest interface counts.
    let interface = interfaces.drain().map(|(_, status)| status).max_by_key(|status| status.sent_packets);
    Ok([
        sum_ticks(|time| time.user + time.nice),
        sum_ticks(|time| time.system + time.irq.unwrap_or_default() + time.softirq.unwrap_or_default()),
        sum_ticks(|time| time.iowait.unwrap_or_default()),
        sum_ticks(|time| time.idle),
        sum_ticks(|time| time.steal.unwrap_or_default()),
        list_disks()?.iter().map(|disk| disk.time_in_progress).sum(),
        interface.as_ref().map_or(0, |status| status.sent_packets),
        interface.map_or(0, |status| status.sent_bytes),
    ])
}

fn get_program_name(process: &Process, stat: &Stat) -> String {
    if stat.flags & StatFlags::PF_KTHREAD.bits() != 0 {
        return "kernel threads".to_owned();
    }
    let arguments = stat.comm.starts_with("voldrain").then(|| process.cmdline().ok()).flatten();
    let has_argument = |name: &&str| arguments.iter().flatten().any(|argument| argument == name);
    SUBCOMMANDS
        .into_iter()
        .find(has_argument)
        .map_or_else(|| stat.comm.clone(), |name| format!("voldrain {name}"))
}

struct Sampler {
    cpus: Vec<usize>,
    counts_loopback: bool,
    unix_time: Duration,
    counters: [u64; 8],
    /// By pid and start time.
    process_ticks: HashMap<(i32, u64), u64>,
}

impl Sampler {
    fn take_sample(&mut self) -> ProcResult<UsageSample> {
        let (unix_time, counters) = (get_unix_time(), read_counters(&self.cpus, self.counts_loopback)?);
        let duration_s = unix_time.saturating_sub(self.unix_time).as_secs_f32().max(f32::MIN_POSITIVE);
        let ticks_per_second = procfs::ticks_per_second() as f32;
        let (mut program_cores, mut process_ticks) = (BTreeMap::new(), HashMap::new());
        // A process may exit at any time.
        for process in procfs::process::all_processes()?.flatten() {
            let Ok(stat) = process.stat() else { continue };
            let (key, ticks) = ((stat.pid, stat.starttime), stat.utime + stat.stime);
            let increase = ticks.saturating_sub(self.process_ticks.get(&key).copied().unwrap_or_default());
            process_ticks.insert(key, ticks);
            if increase > 0 && stat.processor.is_some_and(|cpu| self.cpus.contains(&(cpu as usize))) {
                *program_cores.entry(get_program_name(&process, &stat)).or_default() +=
                    increase as f32 / ticks_per_second / duration_s;
            }
        }
        let get_rate =
            |index: usize| counters[index].saturating_sub(self.counters[index]) as f32 / duration_s;
        let usage = Usage {
            computing_cores: get_rate(0) / ticks_per_second,
            kernel_cores: get_rate(1) / ticks_per_second,
            disk_wait_cores: get_rate(2) / ticks_per_second,
            idle_cores: get_rate(3) / ticks_per_second,
            steal_cores: get_rate(4) / ticks_per_second,
            disk_busy_share: get_rate(5) / 1000.0,
            sent_packets: get_rate(6),
            sent_bytes: get_rate(7),
            program_cores,
        };
        let unix_period = self.unix_time..unix_time;
        (self.unix_time, self.counters, self.process_ticks) = (unix_time, counters, process_ticks);
        Ok(UsageSample { unix_period, usage })
    }
}

/// Samples only `cpus`, and the processes whose main thread last ran on them.
pub(super) fn start_sampler(recorder: &Recorder, cpus: Vec<usize>, counts_loopback: bool) -> Result<()> {
    let mut sampler = Sampler {
        cpus,
        counts_loopback,
        unix_time: Duration::ZERO,
        counters: [0; _],
        process_ticks: HashMap::new(),
    };
    sampler.take_sample()?;
    recorder.spawn_probe("usage-sampler", move |recorder| {
        while recorder.is_open() {
            std::thread::sleep(SAMPLE_INTERVAL);
            // After a failure, the next sample covers this interval too.
            if let Ok(sample) = sampler.take_sample() {
                recorder.update_record(|record| record.samples.push(sample));
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_is_weighted_by_its_overlap_with_the_periods() {
        let build_period = |start_s, end_s| Duration::from_secs(start_s)..Duration::from_secs(end_s);
        let build_sample = |unix_period, steal_cores| UsageSample {
            unix_period,
            usage: Usage { steal_cores, ..Usage::default() },
        };
        let samples = vec![build_sample(build_period(0, 4), 1.0), build_sample(build_period(4, 8), 3.0)];
        let record = MachineRecord { samples, ..MachineRecord::default() };
        assert_eq!(record.compute_mean_usage(&[build_period(1, 5)]).unwrap().steal_cores, 1.5);
        assert_eq!(record.compute_mean_usage(&[build_period(8, 9)]), None);
    }
}
