//! The part of a volume that a load touches.
//!
//! Scattering a few gibibytes over terabytes of volumes gives a node the metadata of a real one.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use voldrain_types::BLOCK_SIZE;

use super::workload::{Access, Workload};

/// The fractional part of the golden ratio, whose multiples spread evenly over `u64`.
const FIBONACCI_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkingSetOptions {
    /// The data of all volumes together, scattered over them. Busier volumes get more [default: every
    /// block]
    #[arg(long, value_name = "SIZE")]
    pub working_set: Option<ByteSize>,

    /// The contiguous pieces of the working set, and so the largest request. A power of two
    #[arg(long, value_name = "SIZE", default_value = "16KiB", requires = "working_set", value_parser = parse_fragment_size)]
    pub fragment_size: ByteSize,
}

fn parse_fragment_size(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    let is_valid = size.0.is_power_of_two() && size.0 >= BLOCK_SIZE as u64;
    is_valid.then_some(size).ok_or_else(|| "expected a power of two of at least 4KiB".to_owned())
}

impl WorkingSetOptions {
    /// Returns the largest request, if the working set limits it.
    pub fn get_fragment_blocks(&self) -> Option<u64> {
        self.working_set.map(|_| self.fragment_size.0 / BLOCK_SIZE as u64)
    }

    /// Returns the working set of each volume. Half of the data is shared evenly and half by rate, so
    /// that the busiest volumes do not fit in a cache.
    pub fn divide_working_set(
        &self,
        volume_size: ByteSize,
        workloads: &[Workload],
    ) -> Result<Vec<WorkingSet>> {
        let size_blocks = volume_size.0 / BLOCK_SIZE as u64;
        let (Some(total_size), Some(fragment_blocks)) = (self.working_set, self.get_fragment_blocks()) else {
            return Ok(vec![WorkingSet::new_contiguous(size_blocks); workloads.len()]);
        };
        let slot_count = size_blocks / fragment_blocks;
        let total_count = total_size.0 / self.fragment_size.0;
        ensure!(
            slot_count > 0 && total_count <= slot_count * workloads.len() as u64,
            "--working-set {total_size} in fragments of {} does not fit in {} volumes of {volume_size}",
            self.fragment_size,
            workloads.len()
        );
        let even_share = 1.0 / workloads.len() as f64;
        let total_iops: f64 = workloads.iter().map(Workload::get_iops).sum();
        let create_working_set = |workload: &Workload| {
            let rate_share = if total_iops > 0.0 { workload.get_iops() / total_iops } else { even_share };
            let fragment_count = (total_count as f64 * (even_share + rate_share) / 2.0).round() as u64;
            let fragment_count = fragment_count.clamp(1, slot_count);
            WorkingSet { fragment_blocks, fragment_count, slots_per_fragment: slot_count / fragment_count }
        };
        Ok(workloads.iter().map(create_working_set).collect())
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Scenarios second-crash and copy")]
pub struct MissedWriteOptions {
    /// The data that is written while nodes are away, beside the load: to one volume before a second crash, or over all
    /// volumes before a catch-up [default: 1GiB, or half of their size]
    #[arg(long, value_name = "SIZE")]
    missed_size: Option<ByteSize>,

    /// The contiguous pieces of that data. A power of two
    #[arg(long, value_name = "SIZE", default_value = "4KiB", value_parser = parse_fragment_size)]
    missed_fragment_size: ByteSize,
}

impl MissedWriteOptions {
    /// Returns the blocks to write to each of `volume_count` volumes.
    pub fn scatter_writes(&self, volume_size: ByteSize, volume_count: usize) -> Result<WorkingSet> {
        let (fragment_size, volume_count) = (self.missed_fragment_size, volume_count as u64);
        let default_bytes = volume_size.0.saturating_mul(volume_count).min(ByteSize::gib(2).0) / 2;
        let size = self.missed_size.unwrap_or(ByteSize(default_bytes));
        let (fragment_count, slot_count) =
            ((size.0 / volume_count / fragment_size.0).max(1), volume_size.0 / fragment_size.0);
        ensure!(
            fragment_count <= slot_count,
            "--missed-size {size} in fragments of {fragment_size} does not fit in {volume_count} volumes of {volume_size}"
        );
        let fragment_blocks = fragment_size.0 / BLOCK_SIZE as u64;
        Ok(WorkingSet { fragment_blocks, fragment_count, slots_per_fragment: slot_count / fragment_count })
    }
}

/// Equal fragments, each in a pseudo-random slot of its own part of the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkingSet {
    fragment_blocks: u64,
    fragment_count: u64,
    slots_per_fragment: u64,
}

impl WorkingSet {
    pub fn new_contiguous(size_blocks: u64) -> Self {
        Self { fragment_blocks: size_blocks, fragment_count: 1, slots_per_fragment: 1 }
    }

    pub fn get_block_count(self) -> u64 {
        self.fragment_blocks * self.fragment_count
    }

    fn get_fragment_start(self, index: u64) -> u64 {
        let slot = (index.wrapping_mul(FIBONACCI_MULTIPLIER) >> 32) % self.slots_per_fragment;
        (index * self.slots_per_fragment + slot) * self.fragment_blocks
    }

    /// Converts an access to `0..get_block_count()` into an access to the volume, inside one fragment.
    pub fn map_access(self, access: Access) -> Access {
        let block_count = self.fragment_blocks.min(access.block_count.into());
        let offset = (access.first_block % self.fragment_blocks).min(self.fragment_blocks - block_count);
        let first_block = self.get_fragment_start(access.first_block / self.fragment_blocks) + offset;
        Access { first_block, block_count: block_count as u32, ..access }
    }

    pub fn list_blocks(self) -> RoaringBitmap {
        let mut blocks = RoaringBitmap::new();
        for start in (0..self.fragment_count).map(|index| self.get_fragment_start(index)) {
            // The largest volume has 2^31 blocks.
            blocks.insert_range(start as u32..(start + self.fragment_blocks) as u32);
        }
        blocks
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::load::{Mix, create_skewed_workloads};

    fn build_options(working_set: ByteSize) -> WorkingSetOptions {
        WorkingSetOptions { working_set: Some(working_set), fragment_size: ByteSize::kib(16) }
    }

    #[test]
    fn accesses_stay_in_fragments_that_span_the_volume() {
        let mut random = StdRng::seed_from_u64(1);
        let workloads = create_skewed_workloads(20, 1000.0, Mix::Applications, &mut random);
        let size_blocks = ByteSize::gib(48).0 / BLOCK_SIZE as u64;
        let sets =
            build_options(ByteSize::mib(64)).divide_working_set(ByteSize::gib(48), &workloads).unwrap();
        assert!(sets.iter().map(|set| set.get_block_count()).sum::<u64>().abs_diff(16384) <= 40);
        for (set, workload) in sets.into_iter().zip(workloads) {
            let (blocks, mut cursor) = (set.list_blocks(), 0);
            assert_eq!(blocks.len(), set.get_block_count());
            assert!((size_blocks * 9 / 10..size_blocks).contains(&blocks.max().unwrap().into()));
            for _ in 0..1000 {
                let access = workload.pattern.choose_access(set.get_block_count(), &mut cursor, &mut random);
                let Access { first_block, block_count, .. } = set.map_access(access);
                assert!(blocks.contains_range(first_block as u32..first_block as u32 + block_count));
            }
        }
    }

    #[test]
    fn a_working_set_larger_than_the_volumes_is_refused() {
        let result =
            build_options(ByteSize::mib(3)).divide_working_set(ByteSize::mib(1), &[Workload::default(); 2]);
        assert!(result.unwrap_err().to_string().contains("--working-set"));
    }
}
