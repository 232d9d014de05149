//! Facts about this machine, its disk and its processes, to stand beside a result.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::process::Process;
use procfs::{CpuInfo, Current, Meminfo};
use rand::prelude::*;
use rustix::fs::OFlags;
use serde::Serialize;
use voldrain_types::BLOCK_SIZE;

use crate::load::LatencyHistogram;

/// The machine on which the benchmark's coordinator ran.
#[derive(Clone, Debug, Serialize)]
pub struct Machine {
    pub cpu_model: String,
    pub core_count: usize,
    pub memory_bytes: u64,
    pub kernel: String,
    /// The medium of a local cluster.
    pub medium: Option<Medium>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Medium {
    pub file_system: String,
    /// The median latency of a synced 4 KiB write at depth 1, before the load.
    pub sync_latency_ms: f64,
}

impl Machine {
    pub fn inspect(data_directory: Option<&Path>) -> Result<Self> {
        Ok(Self {
            cpu_model: CpuInfo::current()?.model_name(0).unwrap_or("unknown processor").to_owned(),
            core_count: std::thread::available_parallelism()?.get(),
            memory_bytes: Meminfo::current()?.mem_total,
            kernel: procfs::sys::kernel::Version::current()
                .map(|version| format!("Linux {}.{}", version.major, version.minor))?,
            medium: data_directory.map(inspect_medium).transpose()?,
        })
    }
}

impl std::fmt::Display for Machine {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let memory = bytesize::ByteSize(self.memory_bytes);
        write!(formatter, "{} cores of {}, {memory}, {}", self.core_count, self.cpu_model, self.kernel)?;
        let Some(medium) = &self.medium else { return Ok(()) };
        write!(formatter, "; {}, synced write {:.3} ms", medium.file_system, medium.sync_latency_ms)
    }
}

pub fn inspect_medium(directory: &Path) -> Result<Medium> {
    let directory = directory.canonicalize()?;
    let mounts =
        Process::myself()?.mountinfo()?.into_iter().filter(|mount| directory.starts_with(&mount.mount_point));
    let mount = mounts.max_by_key(|mount| mount.mount_point.as_os_str().len());
    let result = DiskFile::create(&directory, 1 << 20, false)?.measure_requests(
        true,
        BLOCK_SIZE,
        1,
        Duration::from_millis(200),
    )?;
    Ok(Medium {
        file_system: mount.map(|mount| mount.fs_type).unwrap_or_default(),
        sync_latency_ms: result.p50_ms,
    })
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DiskResult {
    pub iops: f64,
    pub p50_ms: f64,
}

/// An unlinked, fully written file whose writes are synced.
pub struct DiskFile {
    file: File,
    size_bytes: usize,
}

/// Returns a block-aligned part of `storage`, as O_DIRECT requires, filled with random bytes.
fn allocate_aligned(storage: &mut Vec<u8>, length_bytes: usize) -> &mut [u8] {
    storage.resize(length_bytes + BLOCK_SIZE, 0);
    rand::rng().fill_bytes(storage);
    let offset = storage.as_ptr().align_offset(BLOCK_SIZE);
    &mut storage[offset..][..length_bytes]
}

impl DiskFile {
    /// `size_bytes` is a multiple of 1 MiB.
    pub fn create(directory: &Path, size_bytes: usize, is_direct: bool) -> Result<Self> {
        let flags = OFlags::DSYNC | if is_direct { OFlags::DIRECT } else { OFlags::empty() };
        let path = tempfile::NamedTempFile::new_in(directory)?.into_temp_path();
        let file = (File::options().read(true).write(true).custom_flags(flags.bits() as i32).open(&path))
            .with_context(|| format!("cannot open a file in {} with {flags:?}", directory.display()))?;
        let mut storage = Vec::new();
        let buffer = allocate_aligned(&mut storage, 1 << 20);
        (0..size_bytes)
            .step_by(buffer.len())
            .try_for_each(|offset| file.write_all_at(buffer, offset as u64))?;
        Ok(Self { file, size_bytes })
    }

    /// Runs random requests of `length_bytes` from `depth` threads.
    pub fn measure_requests(
        &self,
        is_write: bool,
        length_bytes: usize,
        depth: u32,
        duration: Duration,
    ) -> Result<DiskResult> {
        let start_time = Instant::now();
        let run_requests = || {
            let (mut storage, mut latencies) = (Vec::new(), LatencyHistogram::default());
            let buffer = allocate_aligned(&mut storage, length_bytes);
            while start_time.elapsed() < duration {
                let offset = (rand::random_range(0..self.size_bytes / length_bytes) * length_bytes) as u64;
                let request_time = Instant::now();
                if is_write {
                    self.file.write_all_at(buffer, offset)?
                } else {
                    self.file.read_exact_at(buffer, offset)?
                }
                latencies.record_many(request_time.elapsed().as_micros() as u64, 1);
            }
            Ok(latencies)
        };
        let histograms: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..depth).map(|_| scope.spawn(run_requests)).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("the thread does not panic"))
                .collect::<Result<_>>()
        })?;
        let latencies: LatencyHistogram = histograms.iter().collect();
        let iops = latencies.get_count() as f64 / start_time.elapsed().as_secs_f64();
        Ok(DiskResult { iops, p50_ms: latencies.get_quantile_ms(0.5) })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_time: Duration,
    /// Resident memory that is not page cache.
    pub anonymous_bytes: u64,
}

/// Returns `None` if the process has exited.
pub fn read_process_usage(pid: u32) -> Option<ProcessUsage> {
    let process = Process::new(pid as i32).ok()?;
    let stat = process.stat().ok()?;
    Some(ProcessUsage {
        cpu_time: Duration::from_secs_f64(
            (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
        ),
        anonymous_bytes: process.status().ok()?.rssanon? << 10,
    })
}
