//! Committed block changes in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

/// The memory that one change is assumed to take beside its data.
const CHANGE_OVERHEAD_BYTES: u64 = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub blocks: Range<u64>,
    pub stamp: SequenceNumber,
    /// `None` for zeros.
    pub data: Option<Bytes>,
    /// Whether the change skips blocks that have a higher stamp.
    pub is_conditional: bool,
    /// Whether `data` is a placeholder that must fail its checksum, because the source's block did.
    pub is_corrupt: bool,
    /// Whether `data` has bypassed the log, so that a flush writes only its metadata.
    #[serde(skip)]
    pub is_in_file: bool,
}

impl Change {
    pub fn get_size_bytes(&self) -> u64 {
        CHANGE_OVERHEAD_BYTES + self.data.as_ref().map_or(0, |data| data.len() as u64)
    }

    /// Returns the highest stamp that a conditional change replaces. A corrupt block never replaces
    /// another copy of the same write.
    pub fn get_max_replaced_stamp(&self) -> SequenceNumber {
        SequenceNumber(self.stamp.0.saturating_sub(self.is_corrupt.into()))
    }

    /// Returns the part of the change within `blocks`, which must intersect it.
    pub fn slice_blocks(&self, blocks: Range<u64>) -> Self {
        let blocks = blocks.start.max(self.blocks.start)..blocks.end.min(self.blocks.end);
        let get_offset = |block| (block - self.blocks.start) as usize * BLOCK_SIZE;
        let data =
            self.data.as_ref().map(|data| data.slice(get_offset(blocks.start)..get_offset(blocks.end)));
        Self { blocks, data, ..*self }
    }
}

/// Disjoint changes with the same effect as the inserted ones in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangeMap {
    /// Keyed by the end of the block range.
    changes: BTreeMap<u64, Change>,
    /// Counts overwritten changes too, because a remaining slice retains the whole allocation.
    size_bytes: u64,
}

impl ChangeMap {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the changes that intersect `blocks`, ascending and unclipped.
    pub fn find_changes(&self, blocks: Range<u64>) -> impl Iterator<Item = &Change> {
        let candidates = self.changes.range(blocks.start.saturating_add(1)..).map(|(_, change)| change);
        candidates.take_while(move |change| change.blocks.start < blocks.end && !blocks.is_empty())
    }

    pub fn insert_change(&mut self, change: Change) {
        if change.blocks.is_empty() {
            return;
        }
        self.size_bytes += change.get_size_bytes();
        if !change.is_conditional {
            return self.overwrite_blocks(change);
        }
        let mut parts = Vec::new();
        let mut next_block = change.blocks.start;
        for existing in self.find_changes(change.blocks.clone()) {
            if next_block < existing.blocks.start {
                parts.push(change.slice_blocks(next_block..existing.blocks.start));
            }
            if existing.stamp <= change.get_max_replaced_stamp() {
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
        loop {
            let Some(key) = self.find_changes(start..end).next().map(|existing| existing.blocks.end) else {
                break;
            };
            let existing = self.changes.remove(&key).expect("a change is keyed by its end");
            for remainder in [existing.blocks.start..start, end..existing.blocks.end] {
                if !remainder.is_empty() {
                    self.changes.insert(remainder.end, existing.slice_blocks(remainder));
                }
            }
        }
        self.changes.insert(end, change);
    }

    /// Inserts the parts of the changes of `later` that lie within `blocks`.
    pub fn insert_range(&mut self, later: &Self, blocks: Range<u64>) {
        for change in later.find_changes(blocks.clone()) {
            self.insert_change(change.slice_blocks(blocks.clone()));
        }
    }
}
