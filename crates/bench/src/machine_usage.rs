//! What the processors and disks of the machines that generate load did, according to their kernels.
//! It includes the work of other programs.

use std::collections::BTreeMap;
use std::path::Path;

use bytesize::ByteSize;
use procfs::{CurrentSI, KernelStats, ProcResult};
use serde::{Deserialize, Serialize};

/// The unit of /proc/diskstats, whatever the sector size of a device.
const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Counter {
    TotalTicks,
    BusyTicks,
    StealTicks,
    /// Summed over the disks, like those below.
    DiskBusyMs,
    Reads,
    ReadSectors,
    Writes,
    WrittenSectors,
    Flushes,
}

/// The counters of each machine, by boot identifier, so that a machine with several workers counts once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineCounters(BTreeMap<String, BTreeMap<Counter, u64>>);

pub fn list_disks() -> ProcResult<Vec<procfs::DiskStat>> {
    let mut disks = procfs::diskstats()?;
    // Partitions, loop devices and mapped devices have no `device`, and repeat the work of a disk.
    disks.retain(|disk| Path::new("/sys/block").join(&disk.name).join("device").exists());
    Ok(disks)
}

impl MachineCounters {
    /// Reads this machine's counters.
    pub fn sample() -> ProcResult<Self> {
        let cpu = KernelStats::current()?.total;
        let steal_ticks = cpu.steal.unwrap_or_default();
        let interrupt_ticks = cpu.irq.unwrap_or_default() + cpu.softirq.unwrap_or_default();
        let busy_ticks = cpu.user + cpu.nice + cpu.system + interrupt_ticks;
        let idle_ticks = cpu.idle + cpu.iowait.unwrap_or_default();
        let disks = list_disks()?;
        let sum = |get_value: fn(&procfs::DiskStat) -> u64| disks.iter().map(get_value).sum();
        let counters = [
            (Counter::TotalTicks, busy_ticks + steal_ticks + idle_ticks),
            (Counter::BusyTicks, busy_ticks),
            (Counter::StealTicks, steal_ticks),
            (Counter::DiskBusyMs, sum(|disk| disk.time_in_progress)),
            (Counter::Reads, sum(|disk| disk.reads)),
            (Counter::ReadSectors, sum(|disk| disk.sectors_read)),
            (Counter::Writes, sum(|disk| disk.writes)),
            (Counter::WrittenSectors, sum(|disk| disk.sectors_written)),
            (Counter::Flushes, sum(|disk| disk.flushes.unwrap_or_default())),
        ];
        Ok(Self([(procfs::sys::kernel::random::boot_id()?, counters.into())].into()))
    }

    fn combine(mut self, other: &Self, operation: fn(u64, u64) -> u64) -> Self {
        for (machine, counters) in &other.0 {
            let own_counters = self.0.entry(machine.clone()).or_default();
            for (&counter, &value) in counters {
                let own_value = own_counters.entry(counter).or_default();
                *own_value = operation(*own_value, value);
            }
        }
        self
    }

    pub fn get_increase_since(self, earlier: &Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }

    /// Adds the increases of another period.
    pub fn add_period(self, other: &Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    /// Adds the machines that another worker measured in the same period.
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }

    /// Summarizes the increases of a period in which hosts completed `request_count` requests.
    /// `covers_nodes` says whether every node runs on one of the machines.
    pub fn summarize(&self, duration_s: f64, request_count: u64, covers_nodes: bool) -> MachineUsage {
        let iter_values = |counter| self.0.values().map(move |counters| counters[&counter] as f64);
        let get_max_percent = |counter| {
            let shares = iter_values(counter).zip(iter_values(Counter::TotalTicks));
            shares.map(|(ticks, total_ticks)| 100.0 * ticks / total_ticks.max(1.0)).fold(0.0, f64::max)
        };
        let get_per_request = |counter| iter_values(counter).sum::<f64>() / request_count.max(1) as f64;
        MachineUsage {
            machine_count: self.0.len(),
            max_cpu_percent: get_max_percent(Counter::BusyTicks),
            max_steal_percent: get_max_percent(Counter::StealTicks),
            node_disks: covers_nodes.then(|| DiskUsage {
                max_disk_busy_percent: iter_values(Counter::DiskBusyMs).fold(0.0, f64::max)
                    / 10.0
                    / duration_s,
                device_reads_per_request: get_per_request(Counter::Reads),
                device_read_bytes_per_request: get_per_request(Counter::ReadSectors) * SECTOR_BYTES as f64,
                device_writes_per_request: get_per_request(Counter::Writes),
                device_written_bytes_per_request: get_per_request(Counter::WrittenSectors)
                    * SECTOR_BYTES as f64,
                device_flushes_per_request: get_per_request(Counter::Flushes),
            }),
        }
    }
}

/// Each maximum is over the machines. The device figures are their sum.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct MachineUsage {
    pub machine_count: usize,
    pub max_cpu_percent: f64,
    pub max_steal_percent: f64,
    /// `None` unless every node runs on a machine that generates load.
    #[serde(flatten)]
    pub node_disks: Option<DiskUsage>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DiskUsage {
    /// The time with a request in progress. Several disks of one machine add up.
    pub max_disk_busy_percent: f64,
    pub device_reads_per_request: f64,
    pub device_read_bytes_per_request: f64,
    pub device_writes_per_request: f64,
    pub device_written_bytes_per_request: f64,
    pub device_flushes_per_request: f64,
}

impl MachineUsage {
    pub fn format_utilization(&self) -> String {
        let disk = match self.node_disks {
            Some(disks) => format!(", disk {:.0}%", disks.max_disk_busy_percent),
            None => " (load generators only)".to_owned(),
        };
        format!("CPU {:.0}%, steal {:.1}%{disk}", self.max_cpu_percent, self.max_steal_percent)
    }

    pub fn format_device_work(&self) -> String {
        let Some(disks) = self.node_disks else {
            return "not measured: a node's machine has no worker".to_owned();
        };
        format!(
            "{:.2} reads of {} in all, {:.2} writes of {} in all, {:.2} flushes",
            disks.device_reads_per_request,
            ByteSize(disks.device_read_bytes_per_request as u64),
            disks.device_writes_per_request,
            ByteSize(disks.device_written_bytes_per_request as u64),
            disks.device_flushes_per_request
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_counters(machine: &str, busy_ticks: u64, read_count: u64) -> MachineCounters {
        let mut counters = MachineCounters::sample().unwrap().0.pop_first().unwrap().1;
        counters.extend([
            (Counter::TotalTicks, 200),
            (Counter::BusyTicks, busy_ticks),
            (Counter::StealTicks, 0),
            (Counter::Reads, read_count),
        ]);
        MachineCounters([(machine.to_owned(), counters)].into())
    }

    #[test]
    fn machines_without_nodes_give_no_disk_figures() {
        let usage = build_counters("a", 50, 300).summarize(1.0, 100, false);
        assert_eq!(usage.format_utilization(), "CPU 25%, steal 0.0% (load generators only)");
        assert!(usage.format_device_work().starts_with("not measured"));
        assert!(!serde_json::to_string(&usage).unwrap().contains("disk"));
    }

    #[test]
    fn a_machine_with_several_workers_counts_once() {
        let mut counters = build_counters("a", 50, 300);
        counters.merge(&build_counters("a", 50, 300));
        counters.merge(&build_counters("b", 120, 100));
        let usage = counters.summarize(1.0, 100, true);
        assert_eq!(
            (usage.machine_count, usage.max_cpu_percent, usage.node_disks.unwrap().device_reads_per_request),
            (2, 60.0, 4.0)
        );
    }
}
