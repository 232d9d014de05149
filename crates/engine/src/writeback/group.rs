//! Stores the new entry of a region in its group: in the catalog, or in a new group page.

use bytes::Bytes;
use voldrain_storage::StampRange;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use super::displacement::Displacement;
use crate::cache::PageKind;
use crate::context::Context;
use crate::format::messages::CatalogChange;
use crate::format::pages::Region;
use crate::format::{GROUP_BLOCKS, GROUP_REGIONS, REGION_BLOCKS, get_unit_blocks};
use crate::map::{Group, GroupBase, MAX_OLD_PENDING_REGIONS, MapId};

/// Replaces `old_entry` of `region` with `entry`. `group_page` is `None` if the group has no page or has lost it.
pub fn store_region(
    context: &mut Context,
    map_id: MapId,
    region: u64,
    (old_entry, entry): (Region, Region),
    group_page: Option<Bytes>,
    displacement: &mut Displacement,
) {
    let (index, map) = (region / GROUP_REGIONS, context.tree.get_map_mut(map_id));
    map.frozen_changes.release_page();
    let is_group_finished =
        map.frozen_changes.find_changes(get_unit_blocks(index, GROUP_BLOCKS)).next().is_none();
    if is_group_finished {
        map.frozen_changes.release_page();
    }
    let group = map.update_group(index, |group| {
        group.set_region(region, entry);
        group.block_count += entry.get_allocated_block_count() as u32;
        group.block_count -= old_entry.get_allocated_block_count() as u32;
    });
    let group = group.expect("the group exists or was just inserted");
    let mut max_pending_count = context.config.max_pending_regions;
    if displacement.is_old_snapshot_map() {
        max_pending_count = max_pending_count.min(MAX_OLD_PENDING_REGIONS);
    }
    let has_lost_snapshot_page =
        displacement.is_snapshot_map() && group.get_page_address().is_some() && group_page.is_none();
    let has_excess_regions = group.pending_regions.len() > max_pending_count;
    let needs_new_base = has_excess_regions || has_lost_snapshot_page;
    if is_group_finished && (needs_new_base || group.block_count == 0) {
        // The new group also covers the earlier regions of this checkpoint that got no catalog entry.
        let mut regions = group.list_regions(group_page.as_deref());
        for (region, entry) in get_unit_blocks(index, GROUP_REGIONS).zip(&mut regions) {
            if displacement.is_snapshot_map() && matches!(entry, Region::Unreadable { .. }) {
                let stamps = StampRange::new_through(entry.get_max_stamp());
                displacement.add_loss(get_unit_blocks(region, REGION_BLOCKS), stamps);
                *entry = Region::Zeros { stamp: SequenceNumber(0) };
            }
        }
        let pageless_group = Group::from_regions(&regions, max_pending_count);
        if needs_new_base || pageless_group.is_some() {
            let old_group = Group { pending_regions: Vec::new(), ..*group };
            let new_group = pageless_group.unwrap_or_else(|| write_group_page(context, map_id, &regions));
            return replace_group(context, map_id, index, &old_group, new_group);
        }
    }
    if !has_excess_regions {
        let change = group.describe_regions(index, &[((region % GROUP_REGIONS) as u8, entry)]);
        context.tree.add_entry(map_id, CatalogChange::PutGroup(change));
    }
}

fn write_group_page(context: &mut Context, map: MapId, regions: &[Region]) -> Group {
    let mut page = context.devices.io.pool.allocate(BLOCK_SIZE);
    regions.iter().enumerate().for_each(|(index, entry)| entry.write_to(&mut page, index));
    let pointer = context.devices.write_page(PageKind::Group, page);
    context.tree.add_container(map, context.devices.containers.get_index(pointer.address));
    Group::new_with_base(GroupBase::Page(pointer), regions)
}

fn replace_group(context: &mut Context, map: MapId, index: u64, old_group: &Group, new_group: Group) {
    if let GroupBase::Page(pointer) = old_group.base {
        context.devices.cache.remove_page(PageKind::Group, pointer);
        context.tree.free_later(pointer.address..pointer.address + 1);
    }
    match new_group.base {
        GroupBase::Zeros { stamp } if new_group.pending_regions.is_empty() => {
            context.tree.zero_groups(map, index..index + 1, stamp)
        }
        _ => context.tree.insert_group(map, index, new_group),
    }
}
