//! Applies the frozen changes of a generation to the block maps, in steps of one region.
//!
//! Logged data overwrites its block in place, or goes to a new block. Leaves and group pages always go to
//! new blocks, so the last checkpoint stays intact.
//!
//! The first **pass** covers the live maps. Each later one covers, for each replica, the newest snapshot map that has
//! changes, because a version moves only to an older map.
//!
//! Invariant: no step runs before the generation is durable in the log, which repairs a torn overwrite.

mod displacement;
mod group;
mod leaf;
mod snapshot_work;
mod step;

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;
use voldrain_storage::LostVersions;

use self::displacement::{Displacement, GroupFate};
use self::snapshot_work::plan_snapshot_work;
use self::step::{Step, WaitReason, apply_next_unit, check_space, defer_blocks, find_zeroed_groups};
use crate::changes::{Change, Content};
use crate::context::Context;
use crate::devices::{LoadedPage, Pins, Waiter};
use crate::format::messages::DeferredChange;
use crate::format::pages::{PagePointer, Region};
use crate::format::{GROUP_BLOCKS, REGION_BLOCKS, count_whole_units, get_unit_blocks};
use crate::io::Lane;
use crate::map::{GroupLookup, MapId};
use crate::replica::FrozenReplica;

/// Bounds the time of one call of `advance`, in regions and ranges of groups.
const MAX_UNITS_PER_CALL: usize = 16;
/// A host's request waits for the call, and a unit that writes a leaf takes longest. So their limit rises from this count
/// only with the depth, when writeback lags or no host uses the disk.
const MIN_WRITING_UNITS_PER_CALL: usize = 4;
/// What one checkpoint spends on the whole regions within the zeros of replicas with snapshots, in the units of
/// `apply_next_unit`. It defers the others, because one discard or deleted snapshot can move a million leaves.
const ZEROS_BUDGET: u64 = 32_768;
/// The checkpoint also defers them while fewer blocks are available, because nothing has reserved their pages.
const MIN_ZEROS_BLOCK_COUNT: i64 = 16;

pub struct Writeback {
    /// The maps with changes that no step covers yet, and the first such block of the first map.
    remaining_maps: VecDeque<MapId>,
    next_block: u64,
    /// The live maps of the replicas that may need a further pass.
    live_maps_with_snapshots: Vec<MapId>,
    /// What remains of the pages that those replicas have reserved for stored versions.
    reserved_page_count: u64,
    /// What remains of `ZEROS_BUDGET`.
    zeros_budget: u64,
    steps: FxHashMap<u64, Step>,
    ready_steps: VecDeque<u64>,
    next_step_id: u64,
    total_work: u64,
    started_work: u64,
    /// The map that takes what each map discards.
    garbage_maps: FxHashMap<MapId, Option<MapId>>,
    /// The free blocks that the first ready step waits for.
    pub required_block_count: u64,
    /// What the checkpoint must add to the states of its replicas, by live map.
    pub deferred_changes: Vec<(MapId, Vec<DeferredChange>)>,
    pub lost_versions: Vec<(MapId, LostVersions)>,
}

impl Writeback {
    pub fn new(context: &mut Context, replicas: &[FrozenReplica]) -> Self {
        let remaining_maps: VecDeque<MapId> = replicas.iter().map(|replica| replica.map).collect();
        remaining_maps.iter().for_each(|live_map| plan_snapshot_work(context, *live_map));
        let tree = &context.tree;
        let list_changes = || {
            let maps = remaining_maps.iter().flat_map(|live_map| tree.list_changed_maps(*live_map));
            maps.map(|id| &tree.maps[&id].frozen_changes)
        };
        let total_work = list_changes().map(|changes| changes.get_work()).sum();
        let reserved_page_count = replicas.iter().map(|replica| replica.reserved_page_count).sum();
        context.checkpoint_reserved_block_count =
            list_changes().map(|changes| changes.get_reserved_block_count()).sum::<u64>()
                + reserved_page_count;
        let has_snapshots = |live_map: &MapId| !tree.maps[live_map].frozen_snapshots.is_empty();
        Self {
            live_maps_with_snapshots: remaining_maps.iter().copied().filter(has_snapshots).collect(),
            remaining_maps,
            next_block: 0,
            reserved_page_count,
            // Each write can divide a deferred range of zeros, so a larger generation must apply more of them.
            zeros_budget: ZEROS_BUDGET + total_work,
            steps: FxHashMap::default(),
            ready_steps: VecDeque::new(),
            next_step_id: 0,
            total_work,
            started_work: 0,
            garbage_maps: FxHashMap::default(),
            required_block_count: 0,
            deferred_changes: Vec::new(),
            lost_versions: Vec::new(),
        }
    }

    pub fn get_progress(&self) -> f64 {
        if self.remaining_maps.is_empty() && self.live_maps_with_snapshots.is_empty() {
            1.0
        } else {
            (self.started_work as f64 / self.total_work.max(1) as f64).min(1.0)
        }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining_maps.is_empty()
            && self.steps.is_empty()
            && self.live_maps_with_snapshots.is_empty()
            && self.reserved_page_count == 0
    }

    /// Returns the map and a block of the region for which the step needs its page.
    pub fn locate_step(&self, context: &Context, step_id: u64) -> (MapId, u64) {
        let Step { map, blocks, .. } = &self.steps[&step_id];
        let change = context.tree.maps[map].frozen_changes.find_changes(blocks.clone()).next();
        (*map, change.map_or(blocks.start, |change| change.blocks.start.max(blocks.start)))
    }

    /// Whether `pointer` is the leaf of the step's region, and its changes replace every block that the leaf may have,
    /// and no snapshot may need one.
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
        leaf.page == pointer && replaced_count == REGION_BLOCKS && map.frozen_snapshots.is_empty()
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
        let mut remaining_count = (depth / 2).max(MIN_WRITING_UNITS_PER_CALL);
        for _ in 0..MAX_UNITS_PER_CALL {
            if remaining_count == 0 {
                break;
            }
            if context.devices.get_queued_write_count() >= depth {
                return;
            }
            if self.remaining_maps.is_empty() && self.steps.is_empty() {
                self.start_pass(context);
            }
            let is_due = target_progress >= 1.0 || self.get_progress() < target_progress;
            if self.ready_steps.is_empty() {
                if !is_due || self.steps.len() >= depth || self.remaining_maps.is_empty() {
                    return;
                } else if !self.start_step(context) {
                    continue;
                }
            }
            let step_id = self.ready_steps[0];
            let unwritten_count = context.devices.count_unwritten_blocks();
            let result = self.run_step(context, step_id);
            remaining_count -= usize::from(context.devices.count_unwritten_blocks() > unwritten_count);
            match result {
                Ok(false) => continue,
                Ok(true) => drop(self.steps.remove(&step_id)),
                Err(WaitReason::Page(key)) => {
                    let pins = &mut self.steps.get_mut(&step_id).expect("a ready step exists").pins;
                    context.devices.load_page(key, Lane::Writeback, Waiter::WritebackStep(step_id), pins)
                }
                Err(WaitReason::Space { block_count }) => {
                    self.required_block_count = block_count;
                    return;
                }
            }
            self.ready_steps.pop_front();
        }
        context.has_more_work = true;
    }

    /// Returns whether the step has finished.
    fn run_step(&mut self, context: &mut Context, step_id: u64) -> Result<bool, WaitReason> {
        let step = self.steps.get_mut(&step_id).expect("a ready step exists");
        let (map, blocks) = (step.map, step.blocks.clone());
        if let Some(deferred_blocks) = step.deferred_blocks.clone() {
            check_space(context, map, &deferred_blocks)?;
            step.deferred_blocks = None;
            self.defer_blocks(context, map, &deferred_blocks);
        } else {
            let reserved_count = context.tree.maps[&map].frozen_changes.get_reserved_block_count();
            let mut displacement = Displacement::new(&context.tree, map);
            let cost =
                apply_next_unit(context, step, self.garbage_maps.entry(map).or_default(), &mut displacement)?;
            release_reservation(context, map, reserved_count);
            let (added_work, added_block_count) = displacement.move_versions(context);
            let covered_count = added_block_count.min(self.reserved_page_count);
            self.reserved_page_count -= covered_count;
            context.checkpoint_reserved_block_count -= covered_count;
            self.total_work += added_work;
            if displacement.has_snapshots() {
                self.zeros_budget = self.zeros_budget.saturating_sub(cost);
            }
            self.lost_versions
                .extend(displacement.losses.into_iter().map(|lost| (displacement.live_map, lost)));
        }
        Ok(context.tree.maps[&map].frozen_changes.find_changes(blocks).next().is_none())
    }

    fn defer_blocks(&mut self, context: &mut Context, map: MapId, blocks: &Range<u64>) {
        let reserved_count = context.tree.maps[&map].frozen_changes.get_reserved_block_count();
        self.deferred_changes.push((context.tree.locate_map(map).0, defer_blocks(context, map, blocks)));
        release_reservation(context, map, reserved_count);
    }

    fn start_pass(&mut self, context: &mut Context) {
        let tree = &context.tree;
        self.live_maps_with_snapshots.retain(|live_map| {
            let map = tree.list_changed_maps(*live_map).find(|id| !tree.maps[id].frozen_changes.is_empty());
            self.remaining_maps.extend(map);
            map.is_some()
        });
        if self.remaining_maps.is_empty() {
            context.checkpoint_reserved_block_count -= std::mem::take(&mut self.reserved_page_count);
        }
    }

    /// Returns false if the pass has no further step, or if it has deferred a change instead.
    fn start_step(&mut self, context: &mut Context) -> bool {
        while let Some(&id) = self.remaining_maps.front() {
            let tree = &mut context.tree;
            let containers = &tree.maps[&tree.locate_map(id).0].containers;
            if containers.iter().any(|index| context.devices.containers.is_damaged(*index)) {
                // The replica is marked as damaged, and its blocks may lie in a file that must not change.
                let changes = &mut tree.maps.get_mut(&id).expect("a frozen map exists").frozen_changes;
                context.checkpoint_reserved_block_count -= changes.get_reserved_block_count();
                changes.discard_all(&mut tree.freed);
            }
            let changes = &context.tree.maps[&id].frozen_changes;
            let Some(change) = changes.find_changes(self.next_block..u64::MAX).next() else {
                self.remaining_maps.pop_front();
                self.next_block = 0;
                continue;
            };
            let (blocks, is_deferred) = self.choose_blocks(context, id, change);
            for change in changes.find_changes(blocks.clone()) {
                let block_count = change.blocks.end.min(blocks.end) - change.blocks.start.max(blocks.start);
                self.started_work += u64::from(change.blocks.end <= blocks.end)
                    + change.get_logged_block_count().min(block_count);
            }
            self.next_block = blocks.end;
            if is_deferred {
                self.defer_blocks(context, id, &blocks);
                return false;
            }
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

    /// Returns the blocks of the next step, whose first change is `change`, and whether they must be deferred.
    fn choose_blocks(&self, context: &Context, map: MapId, change: &Change) -> (Range<u64>, bool) {
        let region = get_unit_blocks(change.blocks.start.max(self.next_block) / REGION_BLOCKS, REGION_BLOCKS);
        if !matches!(change.content, Content::Zeros)
            || change.blocks.start > region.start
            || change.blocks.end < region.end
        {
            return (region, false);
        }
        let whole_regions =
            region.start..count_whole_units(change.blocks.end, REGION_BLOCKS).saturating_mul(REGION_BLOCKS);
        let displacement = Displacement::new(&context.tree, map);
        if !displacement.has_snapshots() {
            return (whole_regions, false);
        } else if self.zeros_budget == 0 || context.get_available_block_count() < MIN_ZEROS_BLOCK_COUNT {
            return (whole_regions, true);
        }
        // Regions that must be examined get a step each, so that their leaves are read concurrently.
        let (index, change) = (region.start / GROUP_BLOCKS, change.slice_blocks(whole_regions.clone()));
        let group_end = match context.tree.maps[&map].find_group(index) {
            GroupLookup::Zeros { end, .. } => end,
            GroupLookup::Mapped(group)
                if find_zeroed_groups(&change).is_none()
                    || matches!(
                        displacement.decide_group_fate(context, &change, index, group),
                        GroupFate::Divided
                    ) =>
            {
                return (region, false);
            }
            GroupLookup::Mapped(_) => index + 1,
        };
        (region.start..whole_regions.end.min(group_end.saturating_mul(GROUP_BLOCKS)), false)
    }
}

/// Releases what the frozen changes of `map` no longer reserve of `previous_block_count`.
fn release_reservation(context: &mut Context, map: MapId, previous_block_count: u64) {
    context.checkpoint_reserved_block_count -=
        previous_block_count - context.tree.maps[&map].frozen_changes.get_reserved_block_count();
}
