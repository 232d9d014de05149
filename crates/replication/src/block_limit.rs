//! The end of the blocks that a replica may hold data in.
//!
//! A replica file has metadata for blocks beyond the end of its volume. If that is corrupt, a copy must
//! not wait for those blocks, because no host can write them again. The size in the record is no safe
//! limit by itself: the target may hear of a larger size, and write there, before this node does.

use voldrain_storage::{ExtentContent, LostVersions, Record, ScanResult};

/// Writes of earlier runs are within the first record of this run, which was read after they were logged.
#[derive(Default)]
pub(crate) struct BlockLimit(u64);

impl BlockLimit {
    pub fn raise_to(&mut self, block_count: u64) {
        self.0 = self.0.max(block_count);
    }

    pub fn include_record(&mut self, record: &Record) {
        match record {
            Record::Append { entry, .. } => self.raise_to(entry.operation.get_blocks().end),
            Record::Install { extents, .. } => {
                // Blocks with stamp 0 were never written.
                let last_written = extents.iter().rfind(|extent| extent.stamp.0 > 0);
                self.raise_to(last_written.map_or(0, |extent| extent.blocks.end));
            }
            Record::InstallOlderVersions { versions, .. } => {
                let ranges = versions
                    .extents
                    .iter()
                    .map(|extent| &extent.blocks)
                    .chain(versions.losses.iter().map(|lost| &lost.blocks));
                ranges.for_each(|blocks| self.raise_to(blocks.end));
            }
            _ => {}
        }
    }

    /// Removes the corrupt blocks beyond the limit from `result`, which then says that they were never written.
    pub fn remove_excess_corruption(&self, result: &mut ScanResult) {
        result.extents.retain_mut(|extent| {
            if extent.content == ExtentContent::Corrupt && extent.stamp.0 == 0 {
                extent.blocks.end = extent.blocks.end.min(self.0);
            }
            !extent.blocks.is_empty()
        });
        result.older_versions.losses.retain_mut(|LostVersions { blocks, .. }| {
            blocks.end = blocks.end.min(self.0);
            !blocks.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use voldrain_storage::{Entry, Extent, Operation};
    use voldrain_types::{Position, SequenceNumber};

    use super::*;

    fn build_extent(blocks: Range<u64>, stamp: u64, content: ExtentContent) -> Extent {
        Extent { blocks, stamp: SequenceNumber(stamp), content }
    }

    /// Returns what a volume of 10 blocks reports of the corrupt blocks 5 to 99 after `record`.
    fn filter_corruption_after(record: Record) -> Range<u64> {
        let mut limit = BlockLimit(10);
        limit.include_record(&record);
        let extents = vec![build_extent(5..100, 0, ExtentContent::Corrupt)];
        let mut result = ScanResult { extents, next_block: 100, ..ScanResult::default() };
        limit.remove_excess_corruption(&mut result);
        result.extents[0].blocks.clone()
    }

    #[test]
    fn write_beyond_the_known_size_stays_corrupt() {
        let operation = Operation::Zero { first_block: 20, block_count: 1 };
        let entry = Entry { position: Position::default(), operation };
        assert_eq!(filter_corruption_after(Record::Append { entry, committed: SequenceNumber(0) }), 5..21);
    }

    #[test]
    fn copy_beyond_the_known_size_stays_corrupt_unless_it_was_never_written() {
        let extents = vec![
            build_extent(20..30, 1, ExtentContent::Zeros),
            build_extent(30..50, 0, ExtentContent::Zeros),
        ];
        assert_eq!(filter_corruption_after(Record::Install { extents, progress: None, source: None }), 5..30);
    }
}
