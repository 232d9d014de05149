//! The committed changes that a replica file may lack.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use voldrain_storage::{Entry, Extent, ExtentContent, Operation};
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

#[derive(Clone, Deserialize)]
pub struct Change {
    pub blocks: Range<u64>,
    stamp: SequenceNumber,
    /// `None` for zeros.
    data: Option<Bytes>,
    /// Whether the change skips blocks that have a higher stamp.
    is_conditional: bool,
    is_corrupt: bool,
}

impl Change {
    /// Whether the change replaces a block that has `stamp`. A corrupt copy never replaces another copy
    /// of the same write.
    pub fn replaces(&self, stamp: SequenceNumber) -> bool {
        !self.is_conditional || stamp.0 <= self.stamp.0.saturating_sub(self.is_corrupt.into())
    }

    /// Returns the part of the change within `blocks`, which must intersect it.
    fn slice_blocks(&self, blocks: Range<u64>) -> Self {
        let blocks = blocks.start.max(self.blocks.start)..blocks.end.min(self.blocks.end);
        let get_offset = |block| (block - self.blocks.start) as usize * BLOCK_SIZE;
        let data =
            self.data.as_ref().map(|data| data.slice(get_offset(blocks.start)..get_offset(blocks.end)));
        Self { blocks, data, ..*self }
    }

    /// Returns the part of the change within `blocks`, which must intersect it.
    pub fn build_extent(&self, blocks: Range<u64>) -> Extent {
        let Self { blocks, stamp, data, is_corrupt, .. } = self.slice_blocks(blocks);
        let content = if is_corrupt {
            ExtentContent::Corrupt
        } else {
            data.map_or(ExtentContent::Zeros, ExtentContent::Data)
        };
        Extent { blocks, stamp, content }
    }
}

/// Disjoint changes with the same effect as the inserted ones in order.
#[derive(Default, Deserialize)]
pub struct ChangeMap {
    /// Keyed by the end of the block range.
    changes: BTreeMap<u64, Change>,
    _size_bytes: u64,
}

impl ChangeMap {
    /// Returns the changes that intersect the non-empty `blocks`, ascending and unclipped.
    pub fn find_changes(&self, blocks: Range<u64>) -> impl Iterator<Item = &Change> {
        let candidates = self.changes.range(blocks.start + 1..).map(|(_, change)| change);
        candidates.take_while(move |change| change.blocks.start < blocks.end)
    }

    pub fn count_blocks_and_changes(&self) -> (u64, u64) {
        let data_bytes: usize =
            self.changes.values().filter_map(|change| change.data.as_ref()).map(Bytes::len).sum();
        ((data_bytes / BLOCK_SIZE) as u64, self.changes.len() as u64)
    }

    pub fn insert_entry(&mut self, entry: Entry) {
        let (blocks, stamp) = (entry.operation.get_blocks(), entry.position.sequence);
        let data = match entry.operation {
            Operation::Write { data, .. } => Some(data),
            _ => None,
        };
        if !blocks.is_empty() {
            self.overwrite_blocks(Change { blocks, stamp, data, is_conditional: false, is_corrupt: false });
        }
    }

    pub fn insert_copy(&mut self, Extent { blocks, stamp, content }: Extent) {
        let (data, is_corrupt) = match content {
            _ if blocks.is_empty() => return,
            ExtentContent::Checksums(_) | ExtentContent::Omitted => return,
            ExtentContent::Data(data) => (Some(data), false),
            ExtentContent::Zeros => (None, false),
            ExtentContent::Corrupt => (None, true),
        };
        let change = Change { blocks, stamp, data, is_conditional: true, is_corrupt };
        let (mut parts, mut next_block) = (Vec::new(), change.blocks.start);
        for existing in self.find_changes(change.blocks.clone()) {
            if next_block < existing.blocks.start {
                parts.push(change.slice_blocks(next_block..existing.blocks.start));
            }
            if change.replaces(existing.stamp) {
                let part = change.slice_blocks(existing.blocks.clone());
                parts.push(Change { is_conditional: existing.is_conditional, ..part });
            }
            next_block = existing.blocks.end;
        }
        if next_block < change.blocks.end {
            parts.push(change.slice_blocks(next_block..change.blocks.end));
        }
        parts.into_iter().for_each(|part| self.overwrite_blocks(part));
    }

    fn overwrite_blocks(&mut self, change: Change) {
        let Range { start, end } = change.blocks;
        let overlapping: Vec<Change> = self.find_changes(start..end).cloned().collect();
        for existing in overlapping {
            self.changes.remove(&existing.blocks.end);
            for remainder in [existing.blocks.start..start, end..existing.blocks.end] {
                if !remainder.is_empty() {
                    self.changes.insert(remainder.end, existing.slice_blocks(remainder));
                }
            }
        }
        self.changes.insert(end, change);
    }
}
