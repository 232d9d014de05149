//! Stalls of a machine, and the probes of its processors and its disk.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};
use voldrain_types::BLOCK_SIZE;

use super::{MachineRecord, Recorder, compute_overlap, get_unix_time};

const CPU_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const DISK_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_STALL: Duration = Duration::from_millis(5);
/// Of the stalls of one kind that end in one such interval, only the longest is kept.
const BUCKET_MS: u128 = 200;
/// The number of latest stalls that may share a new stall's bucket.
const BUCKET_SEARCH_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StallKind {
    /// A timer expired late, because its processor did not run.
    Processor,
    /// A timer's thread waited behind other threads of its processor.
    RunQueue,
    /// No peer answered a datagram.
    Network,
    /// A synced write of one block.
    Disk,
}

impl StallKind {
    pub fn get_name(self) -> &'static str {
        ["processor", "run queue", "network", "disk"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub kind: StallKind,
    pub end_unix_time: Duration,
    pub duration: Duration,
}

impl Stall {
    /// Returns the length of its part that lies in `unix_period`.
    pub fn get_overlap(&self, unix_period: &Range<Duration>) -> Duration {
        compute_overlap(&(self.end_unix_time.saturating_sub(self.duration)..self.end_unix_time), unix_period)
    }

    fn get_bucket(&self) -> (StallKind, u128) {
        (self.kind, self.end_unix_time.as_millis() / BUCKET_MS)
    }
}

impl MachineRecord {
    fn add_stall(&mut self, stall: Stall) {
        let mut latest = self.stalls.iter_mut().rev().take(BUCKET_SEARCH_COUNT);
        match latest.find(|other| other.get_bucket() == stall.get_bucket()) {
            Some(other) if other.duration < stall.duration => *other = stall,
            Some(_) => {}
            None => self.stalls.push(stall),
        }
    }

    /// Returns the kind and the length of the longest part of a stall in `unix_period`.
    pub fn find_longest_stall(&self, unix_period: &Range<Duration>) -> Option<(StallKind, Duration)> {
        let overlaps = self.stalls.iter().map(|stall| (stall.kind, stall.get_overlap(unix_period)));
        // A stalled processor also delays the other probes, by about the same time.
        let get_rank = |&(kind, overlap): &(StallKind, Duration)| match kind {
            StallKind::Processor | StallKind::RunQueue => overlap * 5 / 4,
            StallKind::Network | StallKind::Disk => overlap,
        };
        overlaps.filter(|(_, overlap)| !overlap.is_zero()).max_by_key(get_rank)
    }
}

impl Recorder {
    /// Records a delay of `duration` that has just ended, if it is at least `MIN_STALL`.
    pub(super) fn record_delay(&self, kind: StallKind, duration: Duration) {
        if duration >= MIN_STALL {
            let stall = Stall { kind, end_unix_time: get_unix_time(), duration };
            self.update_record(|record| record.add_stall(stall));
        }
    }
}

/// Returns the second field of a thread's `schedstat`: its total time on a run queue.
fn read_run_queue_time(schedstat: &File) -> Option<Duration> {
    let mut buffer = [0; 96];
    let length = schedstat.read_at(&mut buffer, 0).ok()?;
    str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// A hypervisor stops each virtual processor separately, so each needs a probe.
pub(super) fn start_cpu_probe(recorder: &Recorder, cpu: usize) -> Result<()> {
    recorder.spawn_probe("cpu-probe", move |recorder| {
        let mut cpus = CpuSet::new();
        cpus.set(cpu);
        // Fails only if `cpu` has just left the cpuset. The thread then probes the others.
        let _ = sched_setaffinity(None, &cpus);
        // A kernel without CONFIG_SCHED_INFO lacks the file.
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let read_queue_time = || schedstat.as_ref().and_then(read_run_queue_time).unwrap_or_default();
        let (mut previous_time, mut previous_queue_time) = (Instant::now(), read_queue_time());
        while recorder.is_open() {
            std::thread::sleep(CPU_PROBE_INTERVAL);
            let (time, queue_time) = (Instant::now(), read_queue_time());
            let delay = (time - previous_time).saturating_sub(CPU_PROBE_INTERVAL);
            let is_queued = queue_time.saturating_sub(previous_queue_time) * 2 > delay;
            recorder.record_delay(if is_queued { StallKind::RunQueue } else { StallKind::Processor }, delay);
            (previous_time, previous_queue_time) = (time, queue_time);
        }
    })
}

pub(super) fn start_disk_probe(recorder: &Recorder, directory: &Path) -> Result<()> {
    let file = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot create the disk probe's file in {}", directory.display()))?;
    recorder.spawn_probe("disk-probe", move |recorder| {
        while recorder.is_open() {
            let start_time = Instant::now();
            // The duration of a failed write counts too.
            let _ = file.write_all_at(&[1; BLOCK_SIZE], 0).and_then(|()| file.sync_data());
            recorder.record_delay(StallKind::Disk, start_time.elapsed());
            std::thread::sleep(DISK_PROBE_INTERVAL);
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_record(stalls: &[(StallKind, u64, u64)]) -> MachineRecord {
        let mut record = MachineRecord::default();
        for &(kind, end_ms, duration_ms) in stalls {
            let [end_unix_time, duration] = [end_ms, duration_ms].map(Duration::from_millis);
            record.add_stall(Stall { kind, end_unix_time, duration });
        }
        record
    }

    #[test]
    fn a_bucket_keeps_the_longest_stall_of_each_kind() {
        let (processor, disk) = (StallKind::Processor, StallKind::Disk);
        let record = build_record(&[
            (processor, 1010, 8),
            (disk, 1020, 6),
            (processor, 1100, 70),
            (processor, 1150, 9),
        ]);
        assert_eq!(record.stalls, build_record(&[(processor, 1100, 70), (disk, 1020, 6)]).stalls);
    }

    #[test]
    fn only_the_part_of_a_stall_inside_the_period_counts() {
        let record = build_record(&[(StallKind::Network, 1000, 900), (StallKind::Disk, 1400, 100)]);
        let find = |start_ms, end_ms| {
            record.find_longest_stall(&(Duration::from_millis(start_ms)..Duration::from_millis(end_ms)))
        };
        assert_eq!(find(950, 2000), Some((StallKind::Disk, Duration::from_millis(100))));
        assert_eq!(find(500, 2000), Some((StallKind::Network, Duration::from_millis(500))));
        assert_eq!(find(1000, 1300), None);
    }
}
