//! How much the node's file system can store, and how much of that volumes may be given.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use voldrain_engine::StoreConfig;
use voldrain_types::control::DiskSpace;

pub(crate) const MEASUREMENT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(2);
/// The share of the usable space that only delta replicas may take.
const DELTA_HEADROOM: f64 = 0.05;

#[derive(Clone)]
pub(crate) struct SpaceMeter {
    pub data_directory: PathBuf,
    pub store_config: StoreConfig,
    pub store_count: u16,
    pub configured_capacity_bytes: Option<u64>,
    pub overcommit_ratio: f64,
}

impl SpaceMeter {
    /// Blocks on the file system.
    pub fn measure_space(&self) -> Result<DiskSpace> {
        let statistics = rustix::fs::statvfs(&self.data_directory)
            .with_context(|| format!("cannot read the size of {}", self.data_directory.display()))?;
        // A file may be deleted during the walk.
        let files = walkdir::WalkDir::new(&self.data_directory).into_iter().flatten();
        let used_bytes =
            files.filter_map(|entry| entry.metadata().ok()).map(|file| file.blocks() * 512).sum();
        let [total_bytes, free_bytes] =
            [statistics.f_blocks, statistics.f_bavail].map(|count| count.saturating_mul(statistics.f_frsize));
        Ok(self.compute_space(total_bytes, used_bytes, free_bytes))
    }

    fn compute_space(&self, total_bytes: u64, used_bytes: u64, free_bytes: u64) -> DiskSpace {
        let reserved_bytes = self.store_config.get_set_aside_bytes(total_bytes, self.store_count.into());
        let usable_bytes = total_bytes - reserved_bytes;
        let default_capacity_bytes = usable_bytes as f64 * (1.0 - DELTA_HEADROOM) * self.overcommit_ratio;
        DiskSpace {
            capacity_bytes: self.configured_capacity_bytes.unwrap_or(default_capacity_bytes as u64).max(1),
            usable_bytes,
            storable_bytes: used_bytes.saturating_add(free_bytes).saturating_sub(reserved_bytes),
            used_bytes,
            free_bytes,
        }
    }
}
