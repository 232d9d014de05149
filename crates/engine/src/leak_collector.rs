//! Frees the blocks that only a lost page referred to, by marking all others while the store runs.
//!
//! Invariant: when the sweep begins, every block that is referenced or waits to be freed is marked.
//! - The first checkpoint marks what no map refers to, and the allocator marks each later allocation.
//! - A block leaves its group only to be freed or to enter a garbage map. So the walk finds it, or the last
//!   checkpoint, which waits until no garbage is left, lists it.
//! - The exception is a version that moves to a snapshot map, which writeback marks.
//! - A page that is unreadable or corrupt, and a damaged container, end the attempt.

use std::ops::Range;

use crate::checkpoint::MAX_FREED_RANGES;
use crate::context::Context;
use crate::devices::{Devices, LoadedPage, Pins, Waiter};
use crate::format::messages::{CatalogChange, DeferredContent};
use crate::format::pages::{PagePointer, Region};
use crate::format::{Address, GROUP_BLOCKS, GROUP_REGIONS, REGION_BLOCKS, get_unit_blocks};
use crate::io::Lane;
use crate::map::{MapId, Owner};
use crate::reclaim::{MAX_GROUPS_PER_CALL, list_addresses};
use crate::tree::Tree;

/// Bounds the time of one call of `advance`.
const MAX_EXTENTS_PER_CALL: u32 = 256;

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Idle,
    /// The next group to visit is the first from this map and index on.
    Marking(MapId, u64),
    Marked,
    Sweeping {
        next_extent: u32,
    },
}

#[derive(Default)]
pub struct LeakCollector {
    /// Part of each checkpoint, so that a start repeats an attempt that has not finished.
    pub may_have_leaks: bool,
    is_requested: bool,
    phase: Phase,
    pins: Pins,
}

impl LeakCollector {
    /// Starts an attempt at the next checkpoint after the current attempt.
    pub fn request_collection(&mut self) {
        (self.may_have_leaks, self.is_requested) = (true, true);
    }

    /// Whether the next step needs a checkpoint.
    pub fn needs_checkpoint(&self, context: &Context) -> bool {
        match self.phase {
            Phase::Idle => self.is_requested && !context.devices.containers.has_damage(),
            Phase::Marked => context.tree.garbage.is_empty(),
            Phase::Marking(..) | Phase::Sweeping { .. } => false,
        }
    }

    /// Takes the addresses that a checkpoint lists as used and that none of its maps or tails refers to.
    pub fn handle_checkpoint<'a>(
        &mut self,
        devices: &mut Devices,
        tree: &Tree,
        unreferenced: impl Iterator<Item = &'a Range<Address>>,
    ) {
        let allocator = &mut devices.allocator;
        self.phase = match self.phase {
            Phase::Idle if self.is_requested && !devices.containers.has_damage() => {
                self.is_requested = false;
                allocator.set_marking(true);
                for (_, map) in tree.maps.list_maps(MapId(0)) {
                    let Owner::Replica(replica) = &map.owner else { continue };
                    let runs = replica.tail.iter().flat_map(|entry| &entry.runs);
                    runs.for_each(|run| allocator.mark_reachable(run.into()));
                    for change in &replica.deferred_changes {
                        if let Some(DeferredContent::Run(run)) = &change.content {
                            allocator.mark_reachable(run.into());
                        }
                    }
                }
                Phase::Marking(MapId(0), 0)
            }
            Phase::Marked if tree.garbage.is_empty() => Phase::Sweeping { next_extent: 0 },
            _ => return,
        };
        unreferenced.for_each(|run| allocator.mark_reachable(run.clone()));
    }

    pub fn handle_page(&mut self, loaded: &LoadedPage) {
        self.pins.add_page(loaded);
    }

    /// Returns the map and the blocks of the page at `pointer`, if the group that is being marked still has it.
    pub fn locate_page(&self, context: &Context, pointer: PagePointer) -> Option<(MapId, Range<u64>)> {
        let Phase::Marking(map, index) = self.phase else { return None };
        let group = context.tree.maps.get(&map)?.get_group(index)?;
        if group.get_page_address() == Some(pointer.address) {
            return Some((map, get_unit_blocks(index, GROUP_BLOCKS)));
        }
        let region = get_unit_blocks(index, GROUP_REGIONS).find(|region| {
            let entry = group.find_region(*region, &context.devices, &self.pins);
            matches!(entry, Ok(Region::Leaf(leaf)) if leaf.page == pointer)
        })?;
        Some((map, get_unit_blocks(region, REGION_BLOCKS)))
    }

    pub fn advance(&mut self, context: &mut Context) {
        if matches!(self.phase, Phase::Idle) || self.pins.is_loading() {
            return;
        }
        if self.pins.has_missing_page() || context.devices.containers.has_damage() {
            // Whatever replaces the page or the container requests the next attempt.
            return self.end_attempt(context);
        }
        match self.phase {
            Phase::Marking(map, index) => self.mark_groups(context, map, index),
            Phase::Sweeping { next_extent } => self.sweep_extents(context, next_extent),
            Phase::Idle | Phase::Marked => {}
        }
    }

    fn end_attempt(&mut self, context: &mut Context) {
        (self.phase, self.pins) = Default::default();
        context.devices.allocator.set_marking(false);
        context.has_more_work = true;
    }

    fn mark_groups(&mut self, context: &mut Context, mut first_map: MapId, mut first_index: u64) {
        let Context { tree, devices, .. } = context;
        for _ in 0..MAX_GROUPS_PER_CALL {
            let mut maps =
                tree.maps.list_maps(first_map).filter(|(_, map)| !matches!(map.owner, Owner::Garbage));
            let next = maps.find_map(|(id, map)| {
                Some((id, map.find_next_group(if id == first_map { first_index } else { 0 })?))
            });
            let Some((id, (index, group))) = next else {
                self.phase = Phase::Marked;
                break;
            };
            match list_addresses(group, devices, &self.pins) {
                Ok(runs) => runs.into_iter().for_each(|run| devices.allocator.mark_reachable(run)),
                Err(keys) => {
                    self.phase = Phase::Marking(id, index);
                    let load_page =
                        |key| devices.load_page(key, Lane::Paced, Waiter::LeakCollector, &mut self.pins);
                    return keys.into_iter().for_each(load_page);
                }
            }
            (first_map, first_index) = (id, index + 1);
            (self.phase, self.pins) = (Phase::Marking(first_map, first_index), Pins::default());
        }
        context.has_more_work = true;
    }

    fn sweep_extents(&mut self, context: &mut Context, first_extent: u32) {
        let Context { tree, devices, .. } = context;
        if tree.freed.len() >= MAX_FREED_RANGES {
            return;
        }
        let next_extent = first_extent + MAX_EXTENTS_PER_CALL;
        let runs =
            (first_extent..next_extent).flat_map(|extent| devices.allocator.list_unmarked_runs(extent));
        runs.for_each(|run| tree.free_later(run));
        self.phase = Phase::Sweeping { next_extent };
        context.has_more_work = true;
        if next_extent >= devices.allocator.get_backed_end() {
            self.may_have_leaks = self.is_requested;
            // Any entry makes a checkpoint due, which frees the blocks.
            tree.add_store_entry(CatalogChange::DurableFrameEnd(context.log.get_durable_frame_end()));
            self.end_attempt(context);
        }
    }
}
