//! How much a disk's file system can store, and how much of that volumes may be given.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use voldrain_engine::StoreConfig;
use voldrain_types::control::DiskSpace;

pub(crate) const MEASUREMENT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(2);
/// The share of the usable space that only delta replicas may take.
const DELTA_HEADROOM: f64 = 0.05;

#[derive(Clone, Copy)]
pub(crate) struct FileSystemUsage {
    pub device: u64,
    total_bytes: u64,
    /// By the files of this disk.
    used_bytes: u64,
    free_bytes: u64,
}

/// Blocks on the file system.
pub(crate) fn measure_usage(path: &Path) -> Result<FileSystemUsage> {
    let describe_error = || format!("cannot read the size of {}", path.display());
    let statistics = rustix::fs::statvfs(path).with_context(describe_error)?;
    let device = std::fs::metadata(path).with_context(describe_error)?.dev();
    // A file may be deleted during the walk.
    let files = walkdir::WalkDir::new(path).into_iter().flatten();
    let used_bytes = files.filter_map(|entry| entry.metadata().ok()).map(|file| file.blocks() * 512).sum();
    let [total_bytes, free_bytes] =
        [statistics.f_blocks, statistics.f_bavail].map(|count| count.saturating_mul(statistics.f_frsize));
    Ok(FileSystemUsage { device, total_bytes, used_bytes, free_bytes })
}

pub(crate) struct SpacePolicy {
    pub store_config: StoreConfig,
    pub store_count: u16,
    pub configured_capacity_bytes: Option<u64>,
    pub overcommit_ratio: f64,
}

impl SpacePolicy {
    /// Returns the space of one of `disk_count` disks on the file system.
    pub fn compute_space(&self, usage: FileSystemUsage, disk_count: usize) -> DiskSpace {
        let [total_bytes, free_bytes] =
            [usage.total_bytes, usage.free_bytes].map(|bytes| bytes / disk_count.max(1) as u64);
        let reserved_bytes = self.store_config.get_set_aside_bytes(total_bytes, self.store_count.into());
        let usable_bytes = total_bytes - reserved_bytes;
        let default_capacity_bytes = usable_bytes as f64 * (1.0 - DELTA_HEADROOM) * self.overcommit_ratio;
        DiskSpace {
            capacity_bytes: self.configured_capacity_bytes.unwrap_or(default_capacity_bytes as u64).max(1),
            usable_bytes,
            storable_bytes: usage.used_bytes.saturating_add(free_bytes).saturating_sub(reserved_bytes),
            used_bytes: usage.used_bytes,
            free_bytes,
        }
    }
}
