//! Moves the blocks that a snapshot has redirected back into the runs of their regions, once its deletion has freed those
//! addresses. It costs one read and one write for each such block, within the disk's budget.
//!
//! A move is a copy of the same version that bypasses the log and has no record there. The last checkpoint keeps the old
//! address, and lists the new one as unreferenced, so a crash only loses the move.
//!
//! Invariant: a block moves only while it has no change in memory, and its leaf is the one from which it was read. Its stamp
//! is not enough, because a salvage or a repair may replace a version with other data of the same stamp.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use voldrain_disk_io::Output;
use voldrain_types::ReplicaId;

use crate::cache::PageKind;
use crate::changes::{Change, Content};
use crate::context::Context;
use crate::depth::BASE_DEPTH;
use crate::devices::{Devices, LoadedPage, PageKey, Pins, Waiter};
use crate::format::checksum::has_data_checksum;
use crate::format::pages::{BlockContent, BlockEntry, LeafSummary, Region, list_block_entries};
use crate::format::{Address, BLOCK_BYTES, GROUP_REGIONS, REGION_BLOCKS, push_range};
use crate::io::{Lane, Purpose};
use crate::map::MapId;
use crate::replica::Health;

/// Fewer blocks that have stayed in one run are not worth restoring it.
const MIN_RUN_BLOCK_COUNT: usize = 8;
/// A run is also restored up to this many blocks beyond those that have stayed in it.
const MAX_EDGE_BLOCK_COUNT: u64 = 8;
/// Bounds the time of one call of `advance`.
const MAX_REGIONS_PER_CALL: usize = 16;
/// The leaf and the group page that the moves within a region may need.
const PAGES_PER_REGION: u64 = 2;

/// A mask of regions for each live map and group.
#[derive(Default)]
pub struct RegionSet(BTreeMap<(MapId, u64), u128>);

const _: () = assert!(GROUP_REGIONS == u128::BITS as u64);

impl RegionSet {
    pub fn insert_regions(&mut self, map: MapId, group: u64, mask: u128) {
        if mask != 0 {
            *self.0.entry((map, group)).or_default() |= mask;
        }
    }

    pub fn insert_all(&mut self, other: Self) {
        other.0.into_iter().for_each(|((map, group), mask)| self.insert_regions(map, group, mask));
    }

    fn pop_region(&mut self) -> Option<(MapId, u64)> {
        let ((map, group), mask) = self.0.pop_first()?;
        self.insert_regions(map, group, mask & (mask - 1));
        Some((map, group * GROUP_REGIONS + u64::from(mask.trailing_zeros())))
    }
}

struct Move {
    block: u64,
    entry: BlockEntry,
    destination: Address,
    data: Option<Bytes>,
}

struct Task {
    map: MapId,
    region: u64,
    pins: Pins,
    /// Set once the leaf has been examined.
    leaf: Option<LeafSummary>,
    moves: Vec<Move>,
    read_count: usize,
}

#[derive(Default)]
pub struct Relocator {
    /// The regions in which a checkpoint has freed versions of a deleted snapshot.
    pub regions: RegionSet,
    task: Option<Task>,
    /// The next task waits until the writes of the last one have started.
    has_queued_writes: bool,
    pub moved_block_count: u64,
}

/// Returns the index of each block that lies outside a longer run of `leaf`, with its address in that run if `is_free`.
fn plan_moves(leaf: &[u8], is_free: impl Fn(Address) -> bool) -> Vec<(u64, BlockEntry, Address)> {
    let entries = (0..).zip(list_block_entries(leaf));
    let stored = Vec::from_iter(
        entries.filter_map(|(index, entry): (u64, _)| Some((index, entry, entry.get_address()?))),
    );
    // The blocks of a run have the same difference between address and index.
    let mut runs = BTreeMap::<Address, Vec<u64>>::new();
    stored
        .iter()
        .for_each(|(index, _, address)| runs.entry(address.wrapping_sub(*index)).or_default().push(*index));
    let mut long_runs =
        Vec::from_iter(runs.iter().filter(|(_, indexes)| indexes.len() >= MIN_RUN_BLOCK_COUNT));
    long_runs.sort_by_key(|(_, indexes)| std::cmp::Reverse(indexes.len()));
    let find_move = |(index, entry, address): (u64, BlockEntry, Address)| {
        let own_count = runs[&address.wrapping_sub(index)].len();
        let mut destinations = long_runs.iter().filter_map(|(base, indexes)| {
            let span = indexes[0].saturating_sub(MAX_EDGE_BLOCK_COUNT)
                ..=indexes[indexes.len() - 1] + MAX_EDGE_BLOCK_COUNT;
            (indexes.len() > own_count && span.contains(&index)).then(|| base.wrapping_add(index))
        });
        Some((index, entry, destinations.find(|destination| is_free(*destination))?))
    };
    stored.iter().copied().filter_map(find_move).collect()
}

impl Task {
    /// Returns the region's current leaf, if the replica is usable and that leaf has more than one run.
    fn find_leaf(&self, context: &Context) -> Result<Option<(ReplicaId, LeafSummary)>, PageKey> {
        let is_usable = |id: &ReplicaId| {
            context.replicas.get_replica(*id).is_some_and(|replica| replica.health == Health::Usable)
        };
        let Some(id) = context.replicas.find_map_owner(self.map).filter(is_usable) else { return Ok(None) };
        let Some(group) = context.tree.maps[&self.map].get_group(self.region / GROUP_REGIONS) else {
            return Ok(None);
        };
        Ok(match group.find_region(self.region, &context.devices, &self.pins)? {
            Region::Leaf(leaf)
                if leaf.get_all_addresses().is_none()
                    && usize::from(leaf.stored_block_count) > MIN_RUN_BLOCK_COUNT =>
            {
                Some((id, leaf))
            }
            _ => None,
        })
    }

    fn start_reads(&mut self, devices: &mut Devices, leaf: LeafSummary) -> Result<(), PageKey> {
        let page = devices.find_page(&self.pins, PageKind::Leaf, leaf.page)?;
        let moves = page.map(|page| plan_moves(page, |address| devices.allocator.is_free(address)));
        self.leaf = Some(leaf);
        for (index, entry, destination) in moves.into_iter().flatten() {
            let address = entry.get_address().expect("only a stored block moves");
            if !devices.containers.is_block_lost(address) && devices.get_unwritten_block(address).is_none() {
                self.moves.push(Move {
                    block: self.region * REGION_BLOCKS + index,
                    entry,
                    destination,
                    data: None,
                });
                self.read_count += 1;
                devices.read_blocks(address..address + 1, Lane::Paced, Purpose::Relocation { address });
            }
        }
        Ok(())
    }

    /// Returns the number of blocks that have moved.
    fn write_blocks(&mut self, context: &mut Context, id: ReplicaId) -> u64 {
        let mut moved_count = 0;
        for Move { block, entry, destination, data } in self.moves.drain(..) {
            let (Some(data), BlockContent::Stored { checksum, .. }) = (data, entry.content) else { continue };
            let replica = context.replicas.get_replica(id).expect("the replica has the leaf");
            let layers = [&replica.changes, &context.tree.maps[&self.map].frozen_changes];
            let addresses = destination..destination + 1;
            if layers.iter().any(|changes| changes.find_changes(block..block + 1).next().is_some())
                || !has_data_checksum(&data, checksum)
                || !context.has_space_for_new_data(1 + PAGES_PER_REGION)
                || context.devices.containers.is_block_lost(destination)
                || !context.devices.allocator.allocate_block(destination)
            {
                continue;
            }
            context.tree.add_container(self.map, context.devices.containers.get_index(destination));
            context.devices.write_block(destination, data);
            push_range(&mut context.replicas.generation.bypassed, addresses);
            let content =
                Content::Bypassed { address: destination, checksums: checksum.to_le_bytes().to_vec().into() };
            let change = Change::new_version(block..block + 1, entry.stamp, content);
            context.replicas.update_replica(id, |replica, freed| {
                replica.snapshots.handle_copy(&change);
                replica.snapshots.insert_live_change(&mut replica.changes, change, freed)
            });
            context.replicas.generation.unlogged_bytes += BLOCK_BYTES;
            context.replicas.mark_changed(context.devices.io.now, id, BLOCK_BYTES);
            moved_count += 1;
        }
        moved_count
    }

    /// Returns the number of moved blocks once the task has ended.
    fn advance(&mut self, context: &mut Context) -> Result<Option<u64>, PageKey> {
        let Some((id, leaf)) = self.find_leaf(context)? else { return Ok(Some(0)) };
        match self.leaf {
            None => {
                self.start_reads(&mut context.devices, leaf).map(|()| (self.read_count == 0).then_some(0))
            }
            Some(examined) if examined == leaf => Ok(Some(self.write_blocks(context, id))),
            Some(_) => Ok(Some(0)),
        }
    }
}

impl Relocator {
    pub fn advance(&mut self, context: &mut Context) {
        // Hosts keep most of each generation.
        let max_generation_bytes = context.config.get_max_generation_bytes() / 4;
        for _ in 0..MAX_REGIONS_PER_CALL {
            if self.has_queued_writes {
                context.devices.start_writes(BASE_DEPTH);
                self.has_queued_writes = context.devices.get_queued_write_count() > 0;
            }
            if self.has_queued_writes {
                return;
            } else if self.task.is_none()
                && context.replicas.generation.unlogged_bytes >= max_generation_bytes
            {
                let is_waiting = !self.regions.0.is_empty();
                context.has_more_work |= is_waiting && !context.needs_checkpoint;
                return context.needs_checkpoint |= is_waiting;
            }
            let mut start_task = || {
                let (map, region) = self.regions.pop_region()?;
                Some(Task {
                    map,
                    region,
                    pins: Pins::default(),
                    leaf: None,
                    moves: Vec::new(),
                    read_count: 0,
                })
            };
            let Some(task) = self.task.take().or_else(&mut start_task) else { return };
            let task = self.task.insert(task);
            if task.pins.is_loading() || task.read_count > 0 {
                return;
            }
            match task.advance(context) {
                Ok(Some(moved_count)) => {
                    self.moved_block_count += moved_count;
                    self.task = None;
                    self.has_queued_writes = moved_count > 0;
                }
                Ok(None) => return,
                Err(key) => {
                    return context.devices.load_page(key, Lane::Paced, Waiter::Relocation, &mut task.pins);
                }
            }
        }
        context.has_more_work = true;
    }

    pub fn handle_page(&mut self, loaded: &LoadedPage) {
        self.task.as_mut().expect("a task waits for its page").pins.add_page(loaded);
    }

    /// A block that cannot be read stays where it is, and its next reader has it repaired.
    pub fn handle_data(&mut self, address: Address, result: io::Result<Output>) {
        let task = self.task.as_mut().expect("a task waits for its reads");
        task.read_count -= 1;
        if let Some(planned) =
            task.moves.iter_mut().find(|planned| planned.entry.get_address() == Some(address))
        {
            planned.data = result.ok().map(|output| output.into_data().freeze());
        }
    }
}
