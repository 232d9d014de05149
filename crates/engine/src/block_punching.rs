//! Decides when the free blocks of partly used extents return to the file system.
//!
//! Replicas that are written at the same time share extents, so discarding one of them frees few whole extents. A hole
//! fragments its file, and the next start allocates it again, so a store keeps a moderate amount of such blocks.

use std::time::Duration;

use voldrain_types::Timestamp;

use crate::allocator::Allocator;

/// Punching starts and stops when the free blocks of partly used extents are these fractions of the used blocks. The
/// first is above what the allocator tolerates, so that steady writes cause no holes.
const START_FRACTION: f64 = 0.25;
const STOP_FRACTION: f64 = 0.125;
const START_DELAY: Duration = Duration::from_secs(10);
/// Bounds the work of the next start, unless the disk is full.
const MAX_EXTENTS_WITH_HOLES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BlockPunching {
    Off,
    Scheduled {
        start_time: Timestamp,
    },
    Paced,
    /// From when another store finds the disk full, until this one has no surplus.
    Urgent,
}

impl BlockPunching {
    pub fn get_start_time(self) -> Option<Timestamp> {
        match self {
            Self::Scheduled { start_time } => Some(start_time),
            Self::Off | Self::Paced | Self::Urgent => None,
        }
    }

    /// Returns the extent to punch next, which has at most `surplus_block_count` free blocks.
    pub fn poll_extent(
        &mut self,
        now: Timestamp,
        allocator: &Allocator,
        surplus_block_count: u64,
    ) -> Option<u32> {
        let exceeds_fraction = |fraction| {
            allocator.get_fragmented_block_count() as f64 > allocator.get_used_block_count() as f64 * fraction
                && allocator.count_extents_with_holes() < MAX_EXTENTS_WITH_HOLES
        };
        let is_needed = match self {
            Self::Off | Self::Scheduled { .. } => exceeds_fraction(START_FRACTION),
            Self::Paced => exceeds_fraction(STOP_FRACTION),
            Self::Urgent => true,
        };
        // Punching the rest of an unused extent removes its holes, so no threshold applies.
        let emptiest = (allocator.find_unused_extent_with_holes())
            .or_else(|| is_needed.then(|| allocator.find_emptiest_extent()).flatten());
        let extent = emptiest.filter(|(_, count)| *count <= surplus_block_count).map(|(extent, _)| extent);
        *self = match *self {
            _ if extent.is_none() => Self::Off,
            Self::Off => Self::Scheduled { start_time: now + START_DELAY },
            Self::Scheduled { start_time } if now >= start_time => Self::Paced,
            state => state,
        };
        extent.filter(|_| self.get_start_time().is_none())
    }
}
