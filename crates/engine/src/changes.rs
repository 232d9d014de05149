//! Committed changes of blocks that no leaf holds yet.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use crate::format::{
    Address, GROUP_BLOCKS, REGION_BLOCKS, count_regions, get_length, get_unit_blocks, push_range,
};

#[derive(Clone, Debug)]
pub enum Content {
    Zeros,
    Corrupt,
    /// Data that is in the log, and is aligned for direct writes.
    Logged(Bytes),
    /// Data that is durable at consecutive addresses, with four bytes of checksum for each block.
    Bypassed {
        address: Address,
        checksums: Bytes,
    },
}

#[derive(Clone, Debug)]
pub struct Change {
    pub blocks: Range<u64>,
    pub stamp: SequenceNumber,
    pub content: Content,
    /// Whether the change skips blocks that have a higher stamp.
    pub is_conditional: bool,
    /// The blocks have no later write up to this number.
    pub covered_through: SequenceNumber,
}

pub fn get_checksum(checksums: &[u8], index: u64) -> u32 {
    u32::from_le_bytes(checksums.as_chunks().0[index as usize])
}

/// Which of two copies of one write stays in a `ChangeMap`. An intact one always replaces a corrupt one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    Inserted,
    /// The inserted copy comes from the disk, and the existing one may be its repair.
    Existing,
}

impl Change {
    /// Returns a copy of one write that says nothing about later ones.
    pub fn new_version(blocks: Range<u64>, stamp: SequenceNumber, content: Content) -> Self {
        Self { blocks, stamp, content, is_conditional: true, covered_through: stamp }
    }

    /// Returns a change that replaces no version, and makes writeback rewrite the pages of `blocks`.
    pub fn new_page_rewrite(blocks: Range<u64>) -> Self {
        Self::new_version(blocks, SequenceNumber(0), Content::Zeros)
    }

    /// Whether the change replaces a block with `stamp`. A corrupt block never replaces another copy of
    /// the same write.
    pub fn replaces_stamp(&self, stamp: SequenceNumber) -> bool {
        !self.is_conditional || stamp <= self.get_max_replaced_stamp()
    }

    /// Whether the change replaces a block whose stamp is lost, and was at most `max_stamp`.
    pub fn replaces_lost_stamp(&self, max_stamp: SequenceNumber) -> bool {
        max_stamp <= self.covered_through
    }

    pub fn get_max_replaced_stamp(&self) -> SequenceNumber {
        SequenceNumber(self.stamp.0.saturating_sub(matches!(self.content, Content::Corrupt).into()))
    }

    /// Returns the part of the change within `blocks`, which must intersect it.
    pub fn slice_blocks(&self, blocks: Range<u64>) -> Self {
        let blocks = blocks.start.max(self.blocks.start)..blocks.end.min(self.blocks.end);
        let slice_bytes = |bytes: &Bytes, bytes_per_block: usize| {
            let get_offset = |block| (block - self.blocks.start) as usize * bytes_per_block;
            bytes.slice(get_offset(blocks.start)..get_offset(blocks.end))
        };
        let content = match &self.content {
            Content::Logged(data) => Content::Logged(slice_bytes(data, BLOCK_SIZE)),
            Content::Bypassed { address, checksums } => Content::Bypassed {
                address: address + (blocks.start - self.blocks.start),
                checksums: slice_bytes(checksums, size_of::<u32>()),
            },
            content => content.clone(),
        };
        Self { blocks, content, ..*self }
    }

    pub fn get_logged_block_count(&self) -> u64 {
        if matches!(self.content, Content::Logged(_)) { get_length(&self.blocks) } else { 0 }
    }

    fn get_bypassed_block_count(&self) -> u64 {
        if matches!(self.content, Content::Bypassed { .. }) { get_length(&self.blocks) } else { 0 }
    }

    /// Adds the addresses that the change owns to `freed`.
    pub fn discard(self, freed: &mut Vec<Range<Address>>) {
        if let Content::Bypassed { address, .. } = self.content {
            push_range(freed, address..address + get_length(&self.blocks));
        }
    }
}

/// Disjoint changes with the same effect as the inserted ones in order.
#[derive(Debug, Default)]
pub struct ChangeMap {
    /// Keyed by the end of the block range.
    changes: BTreeMap<u64, Change>,
    logged_block_count: u64,
    bypassed_block_count: u64,
    /// An estimate of the leaves and group pages that writeback will write.
    page_count: u64,
}

impl ChangeMap {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn get_logged_block_count(&self) -> u64 {
        self.logged_block_count
    }

    pub fn get_data_block_count(&self) -> u64 {
        self.logged_block_count + self.bypassed_block_count
    }

    /// Returns the number of new blocks that writeback may need.
    pub fn get_reserved_block_count(&self) -> u64 {
        if self.is_empty() { 0 } else { self.logged_block_count + self.page_count }
    }

    /// Returns the work of writeback, as one unit for each change and one for each logged block.
    pub fn get_work(&self) -> u64 {
        self.changes.len() as u64 + self.logged_block_count
    }

    /// Returns the changes that intersect `blocks`, ascending and unclipped.
    pub fn find_changes(&self, blocks: Range<u64>) -> impl Iterator<Item = &Change> {
        let candidates = self.changes.range(blocks.start.saturating_add(1)..).map(|(_, change)| change);
        candidates.take_while(move |change| change.blocks.start < blocks.end && !blocks.is_empty())
    }

    fn count_new_pages(&self, change: &Change) -> u64 {
        let is_unchanged = |unit_blocks| {
            let unit = get_unit_blocks(change.blocks.start / unit_blocks, unit_blocks);
            // Zeros that cover the whole unit have reserved no page for it.
            self.find_changes(unit.clone()).next().is_none_or(|first| {
                matches!(first.content, Content::Zeros)
                    && first.blocks.start <= unit.start
                    && unit.end <= first.blocks.end
            })
        };
        match (count_regions(&change.blocks), &change.content) {
            (1, _) if is_unchanged(GROUP_BLOCKS) => 2,
            (1, _) => is_unchanged(REGION_BLOCKS).into(),
            // Only the two ends of a range of zeros have pages.
            (_, Content::Zeros) => 4,
            (region_count, _) => region_count + 2,
        }
    }

    /// Adds `change`, and adds the addresses of bypassed data that it displaces, or that is not new
    /// enough, to `freed`.
    pub fn insert_change(&mut self, change: Change, freed: &mut Vec<Range<Address>>) {
        self.merge_change(change, Precedence::Inserted, &mut |displaced, _| displaced.discard(freed));
    }

    /// Adds `change`. Passes what it displaces, or what of it is not new enough, with the stamp that stays instead.
    pub fn merge_change(
        &mut self,
        change: Change,
        precedence: Precedence,
        displace: &mut impl FnMut(Change, SequenceNumber),
    ) {
        if change.blocks.is_empty() {
            return;
        }
        self.page_count += self.count_new_pages(&change);
        if !change.is_conditional {
            return self.overwrite_blocks(change, displace);
        }
        let mut parts = Vec::new();
        let mut next_block = change.blocks.start;
        for existing in self.find_changes(change.blocks.clone()) {
            if next_block < existing.blocks.start {
                parts.push(change.slice_blocks(next_block..existing.blocks.start));
            }
            let part = change.slice_blocks(existing.blocks.clone());
            let has_precedence = precedence == Precedence::Inserted || !existing.replaces_stamp(change.stamp);
            if change.replaces_stamp(existing.stamp) && has_precedence {
                parts.push(Change {
                    is_conditional: existing.is_conditional,
                    covered_through: part.covered_through.max(existing.covered_through),
                    ..part
                });
            } else {
                displace(part, existing.stamp);
            }
            next_block = existing.blocks.end;
        }
        if next_block < change.blocks.end {
            parts.push(change.slice_blocks(next_block..change.blocks.end));
        }
        parts.into_iter().for_each(|part| self.overwrite_blocks(part, displace));
    }

    fn overwrite_blocks(&mut self, change: Change, displace: &mut impl FnMut(Change, SequenceNumber)) {
        while let Some(displaced) = self.take_first_change(change.blocks.clone()) {
            displace(displaced, change.stamp);
        }
        self.add_disjoint_change(change);
    }

    fn add_disjoint_change(&mut self, change: Change) {
        self.logged_block_count += change.get_logged_block_count();
        self.bypassed_block_count += change.get_bypassed_block_count();
        self.changes.insert(change.blocks.end, change);
    }

    /// Removes and returns the part within `blocks` of the first change that intersects them.
    pub fn take_first_change(&mut self, blocks: Range<u64>) -> Option<Change> {
        let key = self.find_changes(blocks.clone()).next()?.blocks.end;
        let change = self.changes.remove(&key)?;
        self.logged_block_count -= change.get_logged_block_count();
        self.bypassed_block_count -= change.get_bypassed_block_count();
        if blocks.start <= change.blocks.start && change.blocks.end <= blocks.end {
            return Some(change);
        }
        for remainder in [change.blocks.start..blocks.start, blocks.end..change.blocks.end] {
            if !remainder.is_empty() {
                self.add_disjoint_change(change.slice_blocks(remainder));
            }
        }
        Some(change.slice_blocks(blocks))
    }

    /// Notes that writeback has written one of the reserved pages.
    pub fn release_page(&mut self) {
        self.page_count = self.page_count.saturating_sub(1);
    }

    pub fn into_changes(self) -> impl Iterator<Item = Change> {
        self.changes.into_values()
    }

    pub fn discard_all(&mut self, freed: &mut Vec<Range<Address>>) {
        std::mem::take(self).into_changes().for_each(|change| change.discard(freed));
    }

    /// Inserts the parts of `later` that lie within `blocks`, without owning their addresses.
    pub fn copy_changes<'a>(&mut self, later: impl Iterator<Item = &'a Change>, blocks: &Range<u64>) {
        for change in
            later.filter(|change| change.blocks.start < blocks.end && blocks.start < change.blocks.end)
        {
            self.insert_change(change.slice_blocks(blocks.clone()), &mut Vec::new());
        }
    }
}
