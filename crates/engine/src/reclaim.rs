//! Frees the blocks of deleted replicas and discarded ranges, one group at a time, within the disk's budget.

use std::ops::Range;

use voldrain_types::SequenceNumber;

use crate::cache::PageKind;
use crate::checkpoint::MAX_FREED_RANGES;
use crate::context::Context;
use crate::devices::{Devices, LoadedPage, PageKey, Pins, Waiter};
use crate::format::pages::{BlockEntry, Region, list_block_entries};
use crate::format::{Address, GROUP_REGIONS, push_range};
use crate::io::Lane;
use crate::map::Group;

/// Bounds the time of one call of `advance`.
pub const MAX_GROUPS_PER_CALL: usize = 16;

#[derive(Default)]
pub struct Reclaimer {
    pins: Pins,
}

/// Returns the addresses of the group's pages and blocks, or the pages that are needed to find them.
/// The blocks of an unreadable page cannot be found, and are left to the `LeakCollector`.
pub fn list_addresses(
    group: &Group,
    devices: &Devices,
    pins: &Pins,
) -> Result<Vec<Range<Address>>, Vec<PageKey>> {
    let mut pages: Vec<Address> = group.get_page_address().into_iter().collect();
    let (mut runs, mut missing_keys) = (Vec::new(), Vec::new());
    for region in 0..GROUP_REGIONS {
        let Region::Leaf(leaf) = group.find_region(region, devices, pins).map_err(|key| vec![key])? else {
            continue;
        };
        pages.push(leaf.page.address);
        if let Some(addresses) = leaf.get_all_addresses() {
            push_range(&mut runs, addresses);
            continue;
        }
        match devices.find_page(pins, PageKind::Leaf, leaf.page) {
            Ok(page) => {
                let entries = page.into_iter().flat_map(|page| list_block_entries(page));
                entries
                    .filter_map(BlockEntry::get_address)
                    .for_each(|address| push_range(&mut runs, address..address + 1));
            }
            Err(key) => missing_keys.push(key),
        }
    }
    pages.sort_unstable();
    pages.into_iter().for_each(|address| push_range(&mut runs, address..address + 1));
    if missing_keys.is_empty() { Ok(runs) } else { Err(missing_keys) }
}

impl Reclaimer {
    pub fn advance(&mut self, context: &mut Context) {
        let Context { tree, devices, .. } = context;
        for _ in 0..MAX_GROUPS_PER_CALL {
            let Some(&id) = tree.garbage.first() else { return };
            if self.pins.is_loading() || tree.freed.len() >= MAX_FREED_RANGES {
                return;
            }
            let Some((index, group)) = tree.maps[&id].find_next_group(0) else {
                tree.remove_map(id);
                // The checkpointer has run already, and must schedule the checkpoint that frees the blocks.
                context.has_more_work = true;
                continue;
            };
            match list_addresses(group, devices, &self.pins) {
                Ok(runs) => {
                    if let Some(live_map) = tree.maps[&id].former_live_map {
                        let has_leaf = |region: &u64| {
                            matches!(group.find_region(*region, devices, &self.pins), Ok(Region::Leaf(_)))
                        };
                        let mask =
                            (0..GROUP_REGIONS).filter(has_leaf).fold(0, |mask, region| mask | 1 << region);
                        tree.freed_regions.insert_regions(live_map, index, mask);
                    }
                    tree.zero_groups(id, index..index + 1, SequenceNumber(0));
                    runs.into_iter().for_each(|run| tree.free_later(run));
                    self.pins = Pins::default();
                }
                Err(keys) => {
                    // On a full disk, hosts may be waiting for this space.
                    let lane = if devices.containers.is_full() { Lane::Writeback } else { Lane::Paced };
                    return keys
                        .into_iter()
                        .for_each(|key| devices.load_page(key, lane, Waiter::Reclaim, &mut self.pins));
                }
            }
        }
        context.has_more_work = true;
    }

    pub fn handle_page(&mut self, loaded: &LoadedPage) {
        self.pins.add_page(loaded);
    }
}
