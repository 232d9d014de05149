//! The work for a replica's snapshot maps that no record causes.

use voldrain_storage::ALL_BLOCKS;

use crate::changes::Change;
use crate::context::Context;
use crate::format::{GROUP_REGIONS, REGION_BLOCKS, get_unit_blocks};
use crate::map::{MAX_OLD_PENDING_REGIONS, MapId, SnapshotMap};

/// The most group pages of one old snapshot map that a checkpoint writes only to shorten the catalog.
const MAX_GROUP_REWRITE_COUNT: usize = 256;

/// Frees the maps of deleted snapshots or adds the frozen changes that merge them, and those that move the pending
/// regions of old snapshot maps to pages.
pub fn plan_snapshot_work(context: &mut Context, live_map: MapId) {
    let tree = &mut context.tree;
    if tree.maps[&live_map].are_snapshot_maps_settled {
        return;
    }
    let retained = tree.maps[&live_map].frozen_snapshots.clone();
    tree.discard_snapshot_maps(live_map, |snapshot, map| {
        map.is_empty() || retained.first().is_none_or(|oldest| *oldest > snapshot)
    });
    let mut snapshot_maps = std::mem::take(&mut tree.get_map_mut(live_map).snapshot_maps);
    let mut is_settled = true;
    for (&snapshot, SnapshotMap { id, has_few_pending_regions }) in &mut snapshot_maps {
        let mut changes = Vec::new();
        if retained.binary_search(&snapshot).is_err() {
            changes.push(Change { is_conditional: false, ..Change::new_page_rewrite(ALL_BLOCKS) });
        } else if retained.last() == Some(&snapshot) {
            *has_few_pending_regions = false;
        } else if !*has_few_pending_regions && !context.devices.containers.is_full() {
            let groups = tree.maps[id].list_groups(0..u64::MAX);
            let groups = groups.filter(|(_, group)| group.pending_regions.len() > MAX_OLD_PENDING_REGIONS);
            changes.extend(groups.take(MAX_GROUP_REWRITE_COUNT).map(|(index, _)| {
                Change::new_page_rewrite(get_unit_blocks(index * GROUP_REGIONS, REGION_BLOCKS))
            }));
            *has_few_pending_regions = changes.is_empty();
        }
        is_settled &= changes.is_empty() && (*has_few_pending_regions || retained.last() == Some(&snapshot));
        if !changes.is_empty() {
            tree.get_map_mut(live_map).changed_snapshot_maps.insert(snapshot, *id);
            let frozen_changes = &mut tree.get_map_mut(*id).frozen_changes;
            // They replace no frozen version, so they free nothing.
            changes.into_iter().for_each(|change| frozen_changes.insert_change(change, &mut Vec::new()));
        }
    }
    let live = tree.get_map_mut(live_map);
    (live.snapshot_maps, live.are_snapshot_maps_settled) = (snapshot_maps, is_settled);
}
