//! Applies the frozen changes of one step to its map.

use std::ops::Range;

use voldrain_storage::StampRange;
use voldrain_types::SequenceNumber;

use super::displacement::{Displacement, GroupFate};
use super::group::store_region;
use super::leaf::LeafBuilder;
use crate::cache::PageKind;
use crate::changes::{Change, Content};
use crate::context::Context;
use crate::deferred_changes::defer_changes;
use crate::devices::{PageKey, Pins};
use crate::format::messages::DeferredChange;
use crate::format::pages::Region;
use crate::format::{GROUP_BLOCKS, GROUP_REGIONS, REGION_BLOCKS, count_whole_units, get_unit_blocks};
use crate::map::{Group, GroupBase, GroupLookup, MapId};

/// The cost of a region with a leaf, beside an eighth of its stored blocks. Any other region costs 1.
const LEAF_COST: u64 = 16;

/// The changes within one region, or a range of zeros that spans several.
pub struct Step {
    pub map: MapId,
    pub blocks: Range<u64>,
    pub pins: Pins,
    /// The blocks whose changes the step defers next.
    pub deferred_blocks: Option<Range<u64>>,
}

pub enum WaitReason {
    Page(PageKey),
    Space { block_count: u64 },
}

impl From<PageKey> for WaitReason {
    fn from(key: PageKey) -> Self {
        Self::Page(key)
    }
}

/// Waits for the new blocks that the frozen changes of `map` within the `blocks` of one step may need.
pub fn check_space(context: &Context, map: MapId, blocks: &Range<u64>) -> Result<(), WaitReason> {
    let changes = context.tree.maps[&map].frozen_changes.find_changes(blocks.clone());
    let block_count = changes.map(Change::get_logged_block_count).sum::<u64>().min(REGION_BLOCKS) + 2;
    if context.devices.can_allocate(block_count) { Ok(()) } else { Err(WaitReason::Space { block_count }) }
}

/// Defers the changes of `blocks`. The caller has checked the space for their data.
pub fn defer_blocks(context: &mut Context, map: MapId, blocks: &Range<u64>) -> Vec<DeferredChange> {
    let changes = defer_changes(context, map, blocks);
    // Other regions of this checkpoint may have left their catalog entries to the group's last step.
    let mut indexes = vec![blocks.start / GROUP_BLOCKS, (blocks.end - 1) / GROUP_BLOCKS];
    indexes.dedup();
    for index in indexes {
        let block_map = &context.tree.maps[&map];
        if block_map.frozen_changes.find_changes(get_unit_blocks(index, GROUP_BLOCKS)).next().is_none()
            && let Some(group) = block_map.get_group(index)
        {
            context.tree.add_entry(map, group.describe_group(index));
        }
    }
    changes
}

/// Returns the groups that `change` zeroes as a whole, if it starts with one.
pub fn find_zeroed_groups(change: &Change) -> Option<Range<u64>> {
    let groups = change.blocks.start / GROUP_BLOCKS..count_whole_units(change.blocks.end, GROUP_BLOCKS);
    let is_aligned = change.blocks.start.is_multiple_of(GROUP_BLOCKS);
    (matches!(change.content, Content::Zeros) && is_aligned && !groups.is_empty()).then_some(groups)
}

/// Applies the first remaining changes of `step`: to a range of whole groups, or else to one region. Returns the cost of
/// a region that zeros cover as a whole, and otherwise 0.
pub fn apply_next_unit(
    context: &mut Context,
    step: &Step,
    garbage: &mut Option<MapId>,
    displacement: &mut Displacement,
) -> Result<u64, WaitReason> {
    let map = &context.tree.maps[&step.map];
    let Some(change) = map.frozen_changes.find_changes(step.blocks.clone()).next() else { return Ok(0) };
    let change = change.slice_blocks(step.blocks.clone());
    let Some(groups) = find_zeroed_groups(&change) else {
        return apply_to_region(context, step, &change, garbage, displacement);
    };
    let (end, old_stamp, destination) = match map.find_group(groups.start) {
        GroupLookup::Zeros { stamp, end } => (end.min(groups.end), stamp, None),
        GroupLookup::Mapped(group) => {
            match displacement.decide_group_fate(context, &change, groups.start, group) {
                GroupFate::Freed => (groups.start + 1, SequenceNumber(0), None),
                GroupFate::Moved(snapshot) => (groups.start + 1, SequenceNumber(0), Some(snapshot)),
                GroupFate::Divided => return apply_to_region(context, step, &change, garbage, displacement),
            }
        }
    };
    let (map, blocks) =
        (context.tree.get_map_mut(step.map), change.blocks.start..end.saturating_mul(GROUP_BLOCKS));
    map.frozen_changes.take_first_change(blocks.clone());
    if !change.replaces_stamp(old_stamp) {
        displacement.add_version(change.slice_blocks(blocks), old_stamp);
        return Ok(0);
    }
    match (map.remove_group(groups.start), destination) {
        (Some(group), Some(snapshot)) => {
            let id = context.tree.get_or_create_snapshot_map(displacement.live_map, snapshot);
            context.tree.insert_group(id, groups.start, group);
        }
        (Some(group), None) => context.tree.discard_group(step.map, garbage, group),
        (None, _) => {
            if let Some(snapshot) = displacement.find_destination(&change) {
                displacement
                    .add_version(Change::new_version(blocks, old_stamp, Content::Zeros), snapshot.next());
            }
        }
    }
    context.tree.zero_groups(step.map, groups.start..end, change.stamp);
    Ok(0)
}

/// Applies the changes within the region of `first_change`.
fn apply_to_region(
    context: &mut Context,
    step: &Step,
    first_change: &Change,
    garbage: &mut Option<MapId>,
    displacement: &mut Displacement,
) -> Result<u64, WaitReason> {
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
    let is_covered = first_change.blocks.start == blocks.start && first_change.blocks.end >= blocks.end;
    let may_be_retained = displacement.find_destination(first_change).is_some()
        && old_entry != Region::Zeros { stamp: SequenceNumber(0) };
    // Only a leaf tells which blocks of a snapshot map are lost.
    let may_be_lost =
        displacement.is_snapshot_map() && matches!(old_entry, Region::Leaf(_) | Region::Unreadable { .. });
    let is_replaced_whole = is_covered
        && first_change.replaces_stamp(old_entry.get_max_stamp())
        && !may_be_retained
        && !may_be_lost;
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

    let has_old_leaf = old_leaf.is_some();
    let new_entry = if is_zeroed_whole {
        context.tree.get_map_mut(step.map).frozen_changes.take_first_change(blocks);
        Some(Region::Zeros { stamp: first_change.stamp })
    } else {
        let mut leaf = LeafBuilder::new(context, step.map, old_entry, old_leaf);
        if may_be_lost && leaf.remove_lost_entries() {
            displacement.add_loss(blocks.clone(), StampRange::new_through(old_entry.get_max_stamp()));
        }
        while let Some(change) =
            context.tree.get_map_mut(step.map).frozen_changes.take_first_change(blocks.clone())
        {
            leaf.apply_change(context, change, displacement);
        }
        leaf.is_changed.then(|| leaf.write_leaf(context))
    };
    if let (Region::Leaf(leaf), Some(_)) = (old_entry, new_entry) {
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
                context.tree.free_later(addresses.filter(|_| !has_old_leaf).unwrap_or_default());
            }
        }
    }

    if let Some(group) = new_group {
        context.tree.insert_group(step.map, group_index, group);
    }
    store_region(
        context,
        step.map,
        region,
        (old_entry, new_entry.unwrap_or(old_entry)),
        group_page,
        displacement,
    );
    Ok(match old_entry {
        _ if !is_covered || !matches!(first_change.content, Content::Zeros) => 0,
        Region::Leaf(leaf) => LEAF_COST + u64::from(leaf.stored_block_count) / 8,
        _ => 1,
    })
}
