//! The work for a replica's snapshot maps that no record causes.

use voldrain_storage::ALL_BLOCKS;

use crate::changes::Change;
use crate::context::Context;
use crate::format::{GROUP_REGIONS, REGION_BLOCKS, get_unit_blocks};
use crate::map::{MAX_OLD_PENDING_REGIONS, MapId};

/// The most group pages of one old snapshot map that a checkpoint writes only to shorten the catalog.
const MAX_GROUP_REWRITE_COUNT: usize = 256;

/// Frees the maps of deleted snapshots or adds the frozen changes that merge them, and those that move the pending
/// regions of old snapshot maps to pages.
pub fn plan_snapshot_work(context: &mut Context, live_map: MapId) {
    let tree = &mut context.tree;
    let retained = tree.maps[&live_map].frozen_snapshots.clone();
    tree.discard_snapshot_maps(live_map, |snapshot, map| {
        !retained.contains(&snapshot)
            && (map.is_empty() || retained.first().is_none_or(|oldest| *oldest > snapshot))
    });
    for (snapshot, id) in tree.maps[&live_map].snapshot_maps.clone() {
        let map = tree.get_map_mut(id);
        let mut changes = Vec::new();
        if !retained.contains(&snapshot) {
            changes.push(Change { is_conditional: false, ..Change::new_page_rewrite(ALL_BLOCKS) });
        } else if retained.last() == Some(&snapshot) {
            map.has_few_pending_regions = false;
        } else if !map.has_few_pending_regions && !context.devices.containers.is_full() {
            let groups = map.list_groups(0..u64::MAX);
            let groups = groups.filter(|(_, group)| group.pending_regions.len() > MAX_OLD_PENDING_REGIONS);
            changes.extend(groups.take(MAX_GROUP_REWRITE_COUNT).map(|(index, _)| {
                Change::new_page_rewrite(get_unit_blocks(index * GROUP_REGIONS, REGION_BLOCKS))
            }));
            map.has_few_pending_regions = changes.is_empty();
        }
        // They replace no frozen version, so they free nothing.
        changes.into_iter().for_each(|change| map.frozen_changes.insert_change(change, &mut Vec::new()));
    }
}
