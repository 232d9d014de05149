//! Applies the frozen changes of a generation to the block maps, in steps of one region.
//!
//! Logged data overwrites its block in place, or goes to a new block. Leaves and group pages always go to
//! new blocks, so the last checkpoint stays intact.
//!
//! Invariant: no step runs before the generation is durable in the log, which repairs a torn overwrite.

mod group;
mod leaf;

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;
use voldrain_types::SequenceNumber;

use self::group::store_region;
use self::leaf::LeafBuilder;
use crate::cache::PageKind;
use crate::changes::{Change, Content};
use crate::context::Context;
use crate::deferred_changes::defer_changes;
use crate::devices::{LoadedPage, PageKey, Pins, Waiter};
use crate::format::messages::DeferredChange;
use crate::format::pages::{PagePointer, Region};
use crate::format::{GROUP_BLOCKS, GROUP_REGIONS, REGION_BLOCKS, count_whole_units, get_unit_blocks};
use crate::io::Lane;
use crate::map::{Group, GroupBase, GroupLookup, MapId};

/// Bounds the time of one call of `advance`, in regions and ranges of groups.
const MAX_UNITS_PER_CALL: usize = 16;

/// The changes within one region, or a range of zeros that spans several.
struct Step {
    map: MapId,
    blocks: Range<u64>,
    pins: Pins,
    /// The blocks whose changes the step defers next.
    deferred_blocks: Option<Range<u64>>,
}

enum WaitReason {
    Page(PageKey),
    Space { block_count: u64 },
}

impl From<PageKey> for WaitReason {
    fn from(key: PageKey) -> Self {
        Self::Page(key)
    }
}

pub struct Writeback {
    /// The maps with changes that no step covers yet, and the first such block of the first map.
    remaining_maps: VecDeque<MapId>,
    next_block: u64,
    steps: FxHashMap<u64, Step>,
    ready_steps: VecDeque<u64>,
    next_step_id: u64,
    total_work: u64,
    started_work: u64,
    /// The map that takes what each map discards.
    garbage_maps: FxHashMap<MapId, Option<MapId>>,
    /// The free blocks that the first ready step waits for.
    pub required_block_count: u64,
    /// What the checkpoint must add to the states of its replicas.
    pub deferred_changes: Vec<(MapId, Vec<DeferredChange>)>,
}

impl Writeback {
    pub fn new(context: &mut Context, maps: impl Iterator<Item = MapId>) -> Self {
        let remaining_maps: VecDeque<MapId> = maps.collect();
        let list_changes = || remaining_maps.iter().map(|id| &context.tree.maps[id].frozen_changes);
        let total_work = list_changes().map(|changes| changes.get_work()).sum();
        context.checkpoint_reserved_block_count =
            list_changes().map(|changes| changes.get_reserved_block_count()).sum();
        Self {
            remaining_maps,
            next_block: 0,
            steps: FxHashMap::default(),
            ready_steps: VecDeque::new(),
            next_step_id: 0,
            total_work,
            started_work: 0,
            garbage_maps: FxHashMap::default(),
            required_block_count: 0,
            deferred_changes: Vec::new(),
        }
    }

    pub fn get_progress(&self) -> f64 {
        if self.remaining_maps.is_empty() {
            1.0
        } else {
            (self.started_work as f64 / self.total_work.max(1) as f64).min(1.0)
        }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining_maps.is_empty() && self.steps.is_empty()
    }

    /// Returns the map and a block of the region for which the step needs its page.
    pub fn locate_step(&self, context: &Context, step_id: u64) -> (MapId, u64) {
        let Step { map, blocks, .. } = &self.steps[&step_id];
        let change = context.tree.maps[map].frozen_changes.find_changes(blocks.clone()).next();
        (*map, change.map_or(blocks.start, |change| change.blocks.start.max(blocks.start)))
    }

    /// Whether `pointer` is the leaf of the step's region, and its changes replace every block that the leaf may have.
    pub fn is_leaf_overwritten(&self, context: &Context, step_id: u64, pointer: PagePointer) -> bool {
        let (map, block) = self.locate_step(context, step_id);
        let (map, region) = (&context.tree.maps[&map], block / REGION_BLOCKS);
        let pins = &self.steps[&step_id].pins;
        let entry = map
            .get_group(block / GROUP_BLOCKS)
            .map(|group| group.find_region(region, &context.devices, pins));
        let Some(Ok(Region::Leaf(leaf))) = entry else { return false };
        let blocks = get_unit_blocks(region, REGION_BLOCKS);
        let changes = map.frozen_changes.find_changes(blocks.clone());
        let replaced_count: u64 = changes
            .filter(|change| {
                change.replaces_stamp(leaf.max_stamp) && change.replaces_lost_stamp(leaf.max_stamp)
            })
            .map(|change| change.blocks.end.min(blocks.end) - change.blocks.start.max(blocks.start))
            .sum();
        leaf.page == pointer && replaced_count == REGION_BLOCKS
    }

    /// `deferred_blocks` are those of the page, if it is unreadable and must not be replaced.
    pub fn handle_page(&mut self, step_id: u64, loaded: &LoadedPage, deferred_blocks: Option<Range<u64>>) {
        let step = self.steps.get_mut(&step_id).expect("a step waits for its page");
        step.pins.add_page(loaded);
        step.deferred_blocks = deferred_blocks
            .map(|blocks| blocks.start.max(step.blocks.start)..blocks.end.min(step.blocks.end));
        self.ready_steps.push_back(step_id);
    }

    /// Runs steps, and starts new ones up to `target_progress`. At most `depth` steps wait for a page, and
    /// about as many writes are queued.
    pub fn advance(&mut self, context: &mut Context, target_progress: f64, depth: usize) {
        self.required_block_count = 0;
        for _ in 0..MAX_UNITS_PER_CALL {
            if context.devices.get_queued_write_count() >= depth {
                return;
            }
            let is_due = target_progress >= 1.0 || self.get_progress() < target_progress;
            if self.ready_steps.is_empty()
                && !(is_due && self.steps.len() < depth && self.start_step(context))
            {
                return;
            }
            let step_id = self.ready_steps[0];
            let step = self.steps.get_mut(&step_id).expect("a ready step exists");
            let reserved_count = context.tree.maps[&step.map].frozen_changes.get_reserved_block_count();
            let result = match step.deferred_blocks.clone() {
                Some(blocks) => defer_blocks(context, step.map, &blocks).map(|changes| {
                    self.deferred_changes.push((step.map, changes));
                    step.deferred_blocks = None;
                }),
                None => apply_next_unit(context, step, self.garbage_maps.entry(step.map).or_default()),
            };
            let changes = &context.tree.maps[&step.map].frozen_changes;
            context.checkpoint_reserved_block_count -= reserved_count - changes.get_reserved_block_count();
            match result {
                Ok(()) if changes.find_changes(step.blocks.clone()).next().is_some() => continue,
                Ok(()) => drop(self.steps.remove(&step_id)),
                Err(WaitReason::Page(key)) => context.devices.load_page(
                    key,
                    Lane::Writeback,
                    Waiter::WritebackStep(step_id),
                    &mut step.pins,
                ),
                Err(WaitReason::Space { block_count }) => {
                    self.required_block_count = block_count;
                    return;
                }
            }
            self.ready_steps.pop_front();
        }
        context.has_more_work = true;
    }

    fn start_step(&mut self, context: &mut Context) -> bool {
        while let Some(&id) = self.remaining_maps.front() {
            let map = context.tree.maps.get_mut(&id).expect("a frozen map exists");
            if map.containers.iter().any(|index| context.devices.containers.is_damaged(*index)) {
                // The replica is marked as damaged, and its blocks may lie in a file that must not change.
                context.checkpoint_reserved_block_count -= map.frozen_changes.get_reserved_block_count();
                map.frozen_changes.discard_all(&mut context.tree.freed);
            }
            let Some(change) = map.frozen_changes.find_changes(self.next_block..u64::MAX).next() else {
                self.remaining_maps.pop_front();
                self.next_block = 0;
                continue;
            };
            let mut blocks =
                get_unit_blocks(change.blocks.start.max(self.next_block) / REGION_BLOCKS, REGION_BLOCKS);
            if matches!(change.content, Content::Zeros) && change.blocks.start <= blocks.start {
                let whole_regions_end =
                    count_whole_units(change.blocks.end, REGION_BLOCKS).saturating_mul(REGION_BLOCKS);
                blocks.end = blocks.end.max(whole_regions_end);
            }
            for change in map.frozen_changes.find_changes(blocks.clone()) {
                let block_count = change.blocks.end.min(blocks.end) - change.blocks.start.max(blocks.start);
                self.started_work += u64::from(change.blocks.end <= blocks.end)
                    + change.get_logged_block_count().min(block_count);
            }
            self.next_block = blocks.end;
            self.next_step_id += 1;
            self.steps.insert(
                self.next_step_id,
                Step { map: id, blocks, pins: Pins::default(), deferred_blocks: None },
            );
            self.ready_steps.push_back(self.next_step_id);
            return true;
        }
        false
    }
}

/// Waits for the new blocks that the frozen changes of `map` within the `blocks` of one step may need.
fn check_space(context: &Context, map: MapId, blocks: &Range<u64>) -> Result<(), WaitReason> {
    let changes = context.tree.maps[&map].frozen_changes.find_changes(blocks.clone());
    let block_count = changes.map(Change::get_logged_block_count).sum::<u64>().min(REGION_BLOCKS) + 2;
    if context.devices.can_allocate(block_count) { Ok(()) } else { Err(WaitReason::Space { block_count }) }
}

/// Defers the changes of `blocks`, which lie in one group.
fn defer_blocks(
    context: &mut Context,
    map: MapId,
    blocks: &Range<u64>,
) -> Result<Vec<DeferredChange>, WaitReason> {
    check_space(context, map, blocks)?;
    let changes = defer_changes(context, map, blocks);
    // Earlier regions of this checkpoint may have left their catalog entries to the group's last step.
    let (index, block_map) = (blocks.start / GROUP_BLOCKS, &context.tree.maps[&map]);
    if block_map.frozen_changes.find_changes(get_unit_blocks(index, GROUP_BLOCKS)).next().is_none()
        && let Some(group) = block_map.get_group(index)
    {
        context.tree.add_entry(map, group.describe_group(index));
    }
    Ok(changes)
}

/// Applies the first remaining changes of `step`: to a range of whole groups, or else to one region.
fn apply_next_unit(
    context: &mut Context,
    step: &Step,
    garbage: &mut Option<MapId>,
) -> Result<(), WaitReason> {
    let map = &context.tree.maps[&step.map];
    let Some(change) = map.frozen_changes.find_changes(step.blocks.clone()).next() else { return Ok(()) };
    let change = change.slice_blocks(step.blocks.clone());
    let groups = change.blocks.start / GROUP_BLOCKS..count_whole_units(change.blocks.end, GROUP_BLOCKS);
    if matches!(change.content, Content::Zeros)
        && change.blocks.start.is_multiple_of(GROUP_BLOCKS)
        && !groups.is_empty()
    {
        let (end, is_replaced) = match map.find_group(groups.start) {
            GroupLookup::Zeros { stamp, end } => (end.min(groups.end), change.replaces_stamp(stamp)),
            GroupLookup::Mapped(group) if change.replaces_stamp(group.max_stamp) => (groups.start + 1, true),
            GroupLookup::Mapped(_) => return apply_to_region(context, step, &change, garbage),
        };
        let map = context.tree.get_map_mut(step.map);
        map.frozen_changes.take_first_change(change.blocks.start..end.saturating_mul(GROUP_BLOCKS));
        if is_replaced {
            if let Some(group) = map.remove_group(groups.start) {
                context.tree.discard_group(step.map, garbage, group);
            }
            context.tree.zero_groups(step.map, groups.start..end, change.stamp);
        }
        return Ok(());
    }
    apply_to_region(context, step, &change, garbage)
}

/// Applies the changes within the region of `first_change`.
fn apply_to_region(
    context: &mut Context,
    step: &Step,
    first_change: &Change,
    garbage: &mut Option<MapId>,
) -> Result<(), WaitReason> {
    let region = first_change.blocks.start / REGION_BLOCKS;
    let (blocks, group_index) = (get_unit_blocks(region, REGION_BLOCKS), region / GROUP_REGIONS);
    let (map, devices) = (&context.tree.maps[&step.map], &context.devices);
    let (new_group, old_entry, group_page) = match map.find_group(group_index) {
        GroupLookup::Zeros { stamp, .. } => (Some(Group::new_zeros(stamp)), Region::Zeros { stamp }, None),
        GroupLookup::Mapped(group) => {
            let page = match group.base {
                GroupBase::Page(pointer) => devices.find_page(&step.pins, PageKind::Group, pointer)?.cloned(),
                GroupBase::Zeros { .. } => None,
            };
            (None, group.find_region(region, devices, &step.pins)?, page)
        }
    };
    let is_replaced_whole = first_change.blocks.start == blocks.start
        && first_change.blocks.end >= blocks.end
        && first_change.replaces_stamp(old_entry.get_max_stamp());
    let is_zeroed_whole = is_replaced_whole && matches!(first_change.content, Content::Zeros);
    // The old leaf is needed unless its blocks are all dropped, and it is not needed to free them.
    let is_one_run_replaced = is_replaced_whole
        && matches!(first_change.content, Content::Bypassed { .. })
        && matches!(old_entry, Region::Leaf(leaf) if leaf.get_all_addresses().is_some());
    let is_leaf_needed = !is_zeroed_whole && !is_one_run_replaced;
    let old_leaf = match old_entry {
        Region::Leaf(leaf) if is_leaf_needed => {
            devices.find_page(&step.pins, PageKind::Leaf, leaf.page)?.cloned()
        }
        _ => None,
    };
    check_space(context, step.map, &blocks)?;

    if let Region::Leaf(leaf) = old_entry {
        context.devices.cache.remove_page(PageKind::Leaf, leaf.page);
        match leaf.get_all_addresses() {
            None if !is_leaf_needed => {
                let mut group = Group::new_zeros(SequenceNumber(0));
                group.set_region(region, old_entry);
                group.block_count = old_entry.get_allocated_block_count() as u32;
                context.tree.discard_group(step.map, garbage, group);
            }
            addresses => {
                context.tree.free_later(leaf.page.address..leaf.page.address + 1);
                // Without a readable leaf, the other blocks of the region are left to the `LeakCollector`.
                context.tree.free_later(addresses.filter(|_| old_leaf.is_none()).unwrap_or_default());
            }
        }
    }
    let entry = if is_zeroed_whole {
        context.tree.get_map_mut(step.map).frozen_changes.take_first_change(blocks);
        Region::Zeros { stamp: first_change.stamp }
    } else {
        let mut leaf = LeafBuilder::new(context, step.map, old_entry, old_leaf);
        while let Some(change) =
            context.tree.get_map_mut(step.map).frozen_changes.take_first_change(blocks.clone())
        {
            leaf.apply_change(context, change);
        }
        leaf.write_leaf(context)
    };

    if let Some(group) = new_group {
        context.tree.insert_group(step.map, group_index, group);
    }
    store_region(context, step.map, region, (old_entry, entry), group_page);
    Ok(())
}
