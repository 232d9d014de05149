//! Applies changes to the leaf of one region.

use std::ops::Range;

use bytes::Bytes;
use voldrain_disk_io::Buffer;
use voldrain_storage::StampRange;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use super::displacement::Displacement;
use crate::cache::PageKind;
use crate::changes::{Change, Content, get_checksum};
use crate::context::Context;
use crate::format::checksum::compute_data_checksum;
use crate::format::pages::{
    BlockContent, BlockEntry, LeafSummary, MAX_STAMP, Region, Run, fill_lost_leaf, list_block_entries,
    read_max_lost_stamp,
};
use crate::format::{REGION_BLOCKS, get_length};
use crate::map::MapId;

/// Larger writes are not worth a place in the cache until they are read.
const MAX_CACHED_WRITE_BLOCKS: u64 = 16;

/// The next version of a leaf.
pub struct LeafBuilder {
    map: MapId,
    page: Buffer,
    /// An upper bound of the stamps that are lost.
    max_lost_stamp: SequenceNumber,
    /// Blocks that need addresses, each with its index, stamp and checksum.
    new_blocks: Vec<(usize, SequenceNumber, u32)>,
    new_data: Vec<Bytes>,
    /// Whether the leaf must be written. It need not be if every change was older than its block.
    pub is_changed: bool,
}

impl LeafBuilder {
    pub fn new(context: &Context, map: MapId, old_entry: Region, old_leaf: Option<Bytes>) -> Self {
        let (mut page, is_changed) = (context.devices.io.pool.allocate(BLOCK_SIZE), old_leaf.is_none());
        match (old_entry, old_leaf) {
            (_, Some(old_leaf)) => page.copy_from_slice(&old_leaf),
            (Region::Zeros { stamp }, None) => {
                BlockEntry { stamp, content: BlockContent::Zeros }.fill_leaf(&mut page)
            }
            (Region::SplitZeros { stamp, range_stamp, first_index, last_index }, None) => {
                BlockEntry { stamp, content: BlockContent::Zeros }.fill_leaf(&mut page);
                let entry = BlockEntry { stamp: range_stamp, content: BlockContent::Zeros };
                (first_index..=last_index).for_each(|index| entry.write_to(&mut page, index.into()));
            }
            (Region::Leaf(_) | Region::Unreadable { .. }, None) => {
                fill_lost_leaf(&mut page, old_entry.get_max_stamp())
            }
        }
        Self {
            map,
            page,
            max_lost_stamp: old_entry.get_max_stamp(),
            new_blocks: Vec::new(),
            new_data: Vec::new(),
            is_changed,
        }
    }

    /// Removes the entries whose stamps are lost, and returns whether there were any. A snapshot map keeps none, because
    /// no copy could tell that such a block has no version there.
    pub fn remove_lost_entries(&mut self) -> bool {
        let indexes = (0..REGION_BLOCKS as usize)
            .filter(|index| BlockEntry::read_from(&self.page, *index) == BlockEntry::UNREADABLE);
        let (indexes, entry) =
            (Vec::from_iter(indexes), BlockEntry { stamp: SequenceNumber(0), content: BlockContent::Zeros });
        indexes.iter().for_each(|index| entry.write_to(&mut self.page, *index));
        self.is_changed |= !indexes.is_empty();
        !indexes.is_empty()
    }

    pub fn apply_change(&mut self, context: &mut Context, change: Change, displacement: &mut Displacement) {
        let (stamp, destination) = (change.stamp, displacement.find_destination(&change));
        let map = context.tree.maps.get_mut(&self.map).expect("the map of a leaf exists");
        let (checkpointed, block_count) = (map.get_checkpointed_sequence(), get_length(&change.blocks));
        let is_cached = matches!(change.content, Content::Logged(_))
            && block_count <= MAX_CACHED_WRITE_BLOCKS
            && map.unread_block_count < context.config.max_unread_block_count
            && !displacement.is_snapshot_map()
            // A copy would displace the blocks that hosts use.
            && !change.is_conditional;
        map.unread_block_count += if is_cached { block_count } else { 0 };
        let replaces_lost_stamp = change.replaces_lost_stamp(self.max_lost_stamp.min(checkpointed));
        self.is_changed |= stamp.0 == 0;
        // The blocks that keep their entries, with the stamps of those.
        let mut kept_runs: Vec<(Range<u64>, SequenceNumber)> = Vec::new();
        for (offset, block) in (0..).zip(change.blocks.clone()) {
            let index = (block % REGION_BLOCKS) as usize;
            let old = BlockEntry::read_from(&self.page, index);
            let is_lost = old == BlockEntry::UNREADABLE;
            let is_kept = !change.replaces_stamp(old.stamp) || (is_lost && !replaces_lost_stamp);
            if is_lost {
                let max_stamp = read_max_lost_stamp(&self.page, index).unwrap_or(self.max_lost_stamp);
                let through = match destination {
                    // A change that does not replace the lost version is dropped.
                    _ if is_kept => Some(max_stamp.max(stamp)),
                    // A salvage's copy may be older than the version that it replaces.
                    _ if stamp < max_stamp
                        && change.is_conditional
                        && change.covered_through >= MAX_STAMP =>
                    {
                        Some(max_stamp)
                    }
                    destination => destination.map(|snapshot| snapshot.min(max_stamp)),
                };
                if let Some(through) = through {
                    displacement.add_loss(block..block + 1, StampRange::new_through(through));
                }
            }
            if is_kept {
                match kept_runs.last_mut() {
                    Some((blocks, kept_stamp)) if (blocks.end, *kept_stamp) == (block, old.stamp) => {
                        blocks.end += 1
                    }
                    _ => kept_runs.push((block..block + 1, old.stamp)),
                }
                continue;
            }
            self.is_changed = true;
            let mut old_address = old.get_address();
            if let Some(snapshot) = destination.filter(|snapshot| old.stamp.0 > 0 && old.stamp <= *snapshot) {
                displacement.add_entry(block, old, snapshot);
                old_address = None;
            }
            let content = match &change.content {
                Content::Zeros => BlockContent::Zeros,
                Content::Corrupt => {
                    if stamp == BlockEntry::UNREADABLE.stamp {
                        self.max_lost_stamp = MAX_STAMP;
                    }
                    BlockContent::Corrupt
                }
                Content::Bypassed { address, checksums } => BlockContent::Stored {
                    address: address + offset,
                    checksum: get_checksum(checksums, offset),
                },
                Content::Logged(data) => {
                    let data = data.slice(offset as usize * BLOCK_SIZE..(offset as usize + 1) * BLOCK_SIZE);
                    let checksum = compute_data_checksum(&data);
                    if is_cached {
                        context.devices.cache.insert_block(self.map, block, stamp, checksum, &data);
                    }
                    // A snapshot map's block may have a write of this checkpoint in flight.
                    if let Some(address) = old_address.take_if(|_| !displacement.is_snapshot_map()) {
                        context.devices.write_block(address, data);
                        BlockContent::Stored { address, checksum }
                    } else {
                        self.new_blocks.push((index, stamp, checksum));
                        self.new_data.push(data);
                        // `write_leaf` replaces it.
                        BlockContent::Zeros
                    }
                }
            };
            let entry = BlockEntry { stamp, content };
            if let Some(address) = old_address.filter(|address| Some(*address) != entry.get_address()) {
                context.tree.free_later(address..address + 1);
            }
            entry.write_to(&mut self.page, index);
        }
        kept_runs
            .into_iter()
            .for_each(|(blocks, stamp)| displacement.add_version(change.slice_blocks(blocks), stamp));
    }

    /// Writes the new blocks and the leaf, and returns the region's entry.
    pub fn write_leaf(mut self, context: &mut Context) -> Region {
        let live_map = context.tree.locate_map(self.map).0;
        let (devices, map) = (&mut context.devices, context.tree.get_map_mut(live_map));
        for (address, (index, stamp, checksum)) in
            devices.write_new_blocks(self.new_data).into_iter().zip(self.new_blocks)
        {
            map.containers.insert(devices.containers.get_index(address));
            BlockEntry { stamp, content: BlockContent::Stored { address, checksum } }
                .write_to(&mut self.page, index);
        }
        let (mut max_stamp, mut stored_block_count) = (SequenceNumber(0), 0);
        let (mut run, mut longest_run) = (Run::default(), Run::default());
        for (index, entry) in list_block_entries(&self.page).enumerate() {
            max_stamp = max_stamp.max(if entry == BlockEntry::UNREADABLE {
                self.max_lost_stamp
            } else {
                entry.stamp
            });
            let Some(address) = entry.get_address() else { continue };
            stored_block_count += 1;
            if run.get_addresses().end != address
                || usize::from(run.first_index) + usize::from(run.block_count) != index
            {
                run = Run { address, first_index: index as u8, block_count: 0 };
            }
            run.block_count += 1;
            if run.block_count > longest_run.block_count {
                longest_run = run;
            }
        }
        if stored_block_count == 0
            && let Some(region) = Region::from_zeroed_leaf(&self.page)
        {
            return region;
        }
        let page = devices.write_page(PageKind::Leaf, self.page);
        map.containers.insert(devices.containers.get_index(page.address));
        Region::Leaf(LeafSummary { page, max_stamp, stored_block_count, longest_run })
    }
}
