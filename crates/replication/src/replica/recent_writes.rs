//! Keeps copied blocks that a live write has superseded out of the log.
//!
//! The store skips such a block by its stamp, unless the leaf with that stamp is corrupt by then, which includes a
//! later replay of the log. The old block would then look intact.

use std::collections::VecDeque;
use std::ops::Range;

use voldrain_storage::{Entry, Extent, ExtentContent, Record, ReplicaState};
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

const MAX_WRITE_COUNT: usize = 16_384;

/// The blocks of the latest entries in the replica's log, in ascending order of their sequence numbers.
pub(crate) struct RecentWrites(VecDeque<(SequenceNumber, Range<u64>)>);

impl RecentWrites {
    pub fn new(state: &ReplicaState) -> Self {
        let mut writes = Self(VecDeque::new());
        state.tail.iter().for_each(|entry| writes.add_entry(entry));
        writes
    }

    fn add_entry(&mut self, entry: &Entry) {
        if self.0.len() == MAX_WRITE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((entry.position.sequence, entry.operation.get_blocks()));
    }

    /// `committed` is the replica's before `record`.
    pub fn include_record(&mut self, record: &Record, committed: SequenceNumber) {
        match record {
            Record::Append { entry, .. } => self.add_entry(entry),
            Record::Truncate(last) => self.0.retain(|(sequence, _)| sequence <= last),
            Record::Skip { .. } => self.0.retain(|(sequence, _)| *sequence <= committed),
            _ => {}
        }
    }

    /// Removes from `extents` the blocks that the entries above `after` and up to `committed` have overwritten.
    pub fn remove_superseded_blocks(
        &self,
        extents: &mut Vec<Extent>,
        after: SequenceNumber,
        committed: SequenceNumber,
    ) {
        for (sequence, blocks) in self.0.iter().rev().take_while(|(sequence, _)| *sequence > after) {
            let is_superseded = |extent: &Extent| {
                extent.stamp < *sequence
                    && extent.blocks.start.max(blocks.start) < extent.blocks.end.min(blocks.end)
            };
            while *sequence <= committed
                && let Some(index) = extents.iter().position(is_superseded)
            {
                let extent = extents[index].clone();
                let parts = [extent.blocks.start..blocks.start, blocks.end..extent.blocks.end];
                let parts = parts.into_iter().filter(|part| !part.is_empty());
                extents.splice(index..=index, parts.map(|part| slice_extent(&extent, part)));
            }
        }
    }
}

fn slice_extent(extent: &Extent, blocks: Range<u64>) -> Extent {
    let get_offset = |block| (block - extent.blocks.start) as usize * BLOCK_SIZE;
    let content = match &extent.content {
        ExtentContent::Data(data) => {
            ExtentContent::Data(data.slice(get_offset(blocks.start)..get_offset(blocks.end)))
        }
        content => content.clone(),
    };
    Extent { blocks, stamp: extent.stamp, content }
}

#[cfg(test)]
mod tests {
    use voldrain_storage::Operation;
    use voldrain_types::{Epoch, Position};

    use super::*;

    #[test]
    fn only_committed_entries_of_the_log_supersede_copied_blocks() {
        let build_position = |sequence| Position { epoch: Epoch(1), sequence: SequenceNumber(sequence) };
        let build_append = |sequence, first_block| Record::Append {
            entry: Entry {
                position: build_position(sequence),
                operation: Operation::Zero { first_block, block_count: 1 },
            },
            committed: SequenceNumber(0),
        };
        let build_extent = |blocks: Range<u64>| Extent {
            content: ExtentContent::Data(
                blocks.clone().flat_map(|block| [block as u8; BLOCK_SIZE]).collect(),
            ),
            blocks,
            stamp: SequenceNumber(1),
        };
        let mut writes = RecentWrites::new(&ReplicaState::default());
        for record in [
            build_append(2, 0),
            Record::Skip { to: build_position(9), delta_start: None, lineage: Default::default() },
            build_append(10, 1),
            Record::Truncate(SequenceNumber(9)),
            build_append(10, 2),
            build_append(11, 5),
            build_append(12, 3),
        ] {
            writes.include_record(&record, SequenceNumber(1));
        }
        let mut extents = vec![build_extent(0..6)];
        writes.remove_superseded_blocks(&mut extents, SequenceNumber(1), SequenceNumber(11));
        assert_eq!(extents, [build_extent(0..2), build_extent(3..5)]);
    }
}
