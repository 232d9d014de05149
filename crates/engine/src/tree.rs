//! The block maps of a store, and the catalog entries that make their changes durable.
//!
//! Each change of a map adds an entry to the next catalog frame. A *sweep* adds entries for the unchanged
//! state, a little at a time, so that older frames become obsolete without a burst of writes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use voldrain_types::SequenceNumber;

use crate::allocator::Allocator;
use crate::format::messages::{CatalogChange, CatalogEntry, Empty, append_message};
use crate::format::{Address, push_range};
use crate::map::{BlockMap, Group, MapId, Owner};
use crate::map_table::MapTable;
use crate::relocation::RegionSet;

/// The sweep writes this many bytes for each byte of changes, so a catalog file has at most 1.5 times the
/// size of the state.
const SWEEP_RATIO: usize = 2;

/// The next thing that the sweep describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SweepCursor {
    Map(MapId),
    Groups(MapId, u64),
    Extents(u32),
    Finished,
}

pub struct Tree {
    pub maps: MapTable,
    next_map: MapId,
    pub garbage: BTreeSet<MapId>,
    /// Addresses that the maps no longer refer to. The last checkpoint may, so they are free only after
    /// the next one.
    pub freed: Vec<Range<Address>>,
    /// The regions of live maps for which `freed` has versions of deleted snapshots.
    pub freed_regions: RegionSet,
    /// The descriptor of the next catalog frame.
    entries: Vec<u8>,
    /// The size of the entries since the last checkpoint, and of those among them that the sweep added.
    entry_bytes: usize,
    swept_bytes: usize,
    sweep_cursor: SweepCursor,
    min_sweep_bytes: usize,
}

impl Tree {
    pub fn new(mut maps: BTreeMap<MapId, BlockMap>, min_sweep_bytes: u64) -> Self {
        maps.retain(|_, map| !matches!(map.owner, Owner::NewReplica));
        let snapshot_maps = Vec::from_iter(maps.iter().filter_map(|(id, map)| match map.owner {
            Owner::Snapshot { live_map, sequence } => Some((live_map, sequence, *id)),
            _ => None,
        }));
        for (live_map, sequence, id) in snapshot_maps {
            maps.entry(live_map).or_default().snapshot_maps.insert(sequence, id.into());
        }
        let garbage =
            maps.iter().filter(|(_, map)| matches!(map.owner, Owner::Garbage)).map(|(id, _)| *id).collect();
        let next_map = MapId(maps.last_key_value().map_or(0, |(id, _)| id.0 + 1));
        let mut table = MapTable::default();
        maps.into_iter().for_each(|(id, map)| table.insert(id, map));
        Self {
            next_map,
            garbage,
            maps: table,
            freed: Vec::new(),
            freed_regions: RegionSet::default(),
            entries: Vec::new(),
            entry_bytes: 0,
            swept_bytes: 0,
            sweep_cursor: SweepCursor::Map(MapId(0)),
            min_sweep_bytes: min_sweep_bytes as usize,
        }
    }

    pub fn get_map_mut(&mut self, id: MapId) -> &mut BlockMap {
        self.maps.get_mut(&id).expect("a map exists until its blocks are freed")
    }

    pub fn create_map(&mut self) -> MapId {
        let id = self.next_map;
        self.next_map = MapId(id.0 + 1);
        self.maps.insert(id, BlockMap::default());
        id
    }

    /// Returns the live map of the replica that has the map `id`, and the snapshot of `id` if it has one.
    pub fn locate_map(&self, id: MapId) -> (MapId, Option<SequenceNumber>) {
        match self.maps[&id].owner {
            Owner::Snapshot { live_map, sequence } => (live_map, Some(sequence)),
            _ => (id, None),
        }
    }

    /// Notes that the map `id` has a block in the container `index`.
    pub fn add_container(&mut self, id: MapId, index: u32) {
        self.get_map_mut(self.locate_map(id).0).containers.insert(index);
    }

    /// The caller may give the map frozen changes.
    pub fn get_or_create_snapshot_map(&mut self, live_map: MapId, sequence: SequenceNumber) -> MapId {
        let id = self.maps[&live_map].snapshot_maps.get(&sequence).map(|map| map.id).unwrap_or_else(|| {
            let id = self.create_map();
            self.set_owner(id, Owner::Snapshot { live_map, sequence });
            let live = self.get_map_mut(live_map);
            live.snapshot_maps.insert(sequence, id.into());
            live.are_snapshot_maps_settled &= live.frozen_snapshots.last() == Some(&sequence);
            id
        });
        self.get_map_mut(live_map).changed_snapshot_maps.insert(sequence, id);
        id
    }

    /// Turns the maps of those snapshots of `live_map` that are not among its frozen ones and satisfy `is_obsolete` into
    /// garbage.
    pub fn discard_snapshot_maps(
        &mut self,
        live_map: MapId,
        is_obsolete: impl Fn(SequenceNumber, &BlockMap) -> bool,
    ) {
        let live = &self.maps[&live_map];
        let unretained = live
            .snapshot_maps
            .iter()
            .filter(|(sequence, _)| live.frozen_snapshots.binary_search(sequence).is_err());
        for (sequence, id) in Vec::from_iter(unretained.map(|(sequence, map)| (*sequence, map.id))) {
            if is_obsolete(sequence, &self.maps[&id]) {
                let live = self.get_map_mut(live_map);
                live.snapshot_maps.remove(&sequence);
                live.changed_snapshot_maps.remove(&sequence);
                self.get_map_mut(id).containers = self.maps[&live_map].containers.clone();
                self.get_map_mut(id).former_live_map = Some(live_map);
                self.set_owner(id, Owner::Garbage);
            }
        }
    }

    /// Returns `live_map`, and then its snapshot maps from the newest to the oldest.
    pub fn list_replica_maps(&self, live_map: MapId) -> impl Iterator<Item = MapId> {
        [live_map].into_iter().chain(self.maps[&live_map].snapshot_maps.values().rev().map(|map| map.id))
    }

    /// The same without the snapshot maps that are known to have no frozen changes.
    pub fn list_changed_maps(&self, live_map: MapId) -> impl Iterator<Item = MapId> {
        [live_map].into_iter().chain(self.maps[&live_map].changed_snapshot_maps.values().rev().copied())
    }

    pub fn add_entry(&mut self, map: MapId, change: CatalogChange) {
        let length = self.entries.len();
        append_message(&CatalogEntry { map: map.0, change: Some(change) }, &mut self.entries);
        self.entry_bytes += self.entries.len() - length;
    }

    /// Adds an entry that concerns no map.
    pub fn add_store_entry(&mut self, change: CatalogChange) {
        self.add_entry(MapId(0), change);
    }

    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn set_owner(&mut self, id: MapId, owner: Owner) {
        if matches!(owner, Owner::Garbage) {
            self.garbage.insert(id);
        }
        let map = self.get_map_mut(id);
        let change = map.describe_owner(&owner).expect("a map never becomes new again");
        let old_owner = map.replace_owner(owner);
        self.add_entry(id, change);
        if let Owner::Replica(replica) = old_owner {
            let copies = replica.tail.iter().filter(|entry| entry.is_copy);
            copies.flat_map(|entry| &entry.runs).for_each(|run| self.free_later(run.into()));
        }
    }

    pub fn remove_map(&mut self, id: MapId) {
        self.maps.remove(&id);
        self.garbage.remove(&id);
        self.add_entry(id, CatalogChange::RemoveMap(Empty {}));
    }

    pub fn insert_group(&mut self, id: MapId, index: u64, group: Group) {
        self.add_entry(id, group.describe_group(index));
        self.get_map_mut(id).insert_group(index, group);
    }

    pub fn zero_groups(&mut self, id: MapId, groups: Range<u64>, stamp: SequenceNumber) {
        let change = self.get_map_mut(id).zero_groups(groups, stamp);
        self.add_entry(id, change);
    }

    /// Hands `group`, which was part of the map `source`, to the map `garbage`, which is created if needed.
    pub fn discard_group(&mut self, source: MapId, garbage: &mut Option<MapId>, group: Group) {
        let id = garbage.filter(|id| self.maps.get(id).is_some()).unwrap_or_else(|| {
            let id = self.create_map();
            self.get_map_mut(id).containers = self.maps[&self.locate_map(source).0].containers.clone();
            self.set_owner(id, Owner::Garbage);
            id
        });
        *garbage = Some(id);
        self.insert_group(id, self.maps[&id].get_group_end(), group);
    }

    pub fn free_later(&mut self, addresses: Range<Address>) {
        push_range(&mut self.freed, addresses);
    }

    /// Adds at most `max_entry_count` entries of the sweep. Returns whether it has then done its share.
    pub fn advance_sweep(&mut self, allocator: &Allocator, max_entry_count: usize) -> bool {
        for _ in 0..max_entry_count {
            let length = self.entry_bytes;
            let share_bytes = ((length - self.swept_bytes) * SWEEP_RATIO).max(self.min_sweep_bytes);
            if self.sweep_cursor == SweepCursor::Finished || self.swept_bytes > share_bytes {
                return true;
            }
            self.sweep_cursor = self.add_sweep_entry(allocator);
            self.swept_bytes += self.entry_bytes - length;
        }
        false
    }

    fn add_sweep_entry(&mut self, allocator: &Allocator) -> SweepCursor {
        match self.sweep_cursor {
            SweepCursor::Map(first_id) => {
                let Some((id, map)) = self.maps.list_maps(first_id).next() else {
                    return SweepCursor::Extents(0);
                };
                if let Some(change) = map.describe_owner(&map.owner) {
                    self.add_entry(id, change);
                }
                SweepCursor::Groups(id, 0)
            }
            SweepCursor::Groups(id, index) => {
                match self.maps.get(&id).and_then(|map| map.describe_next_groups(index)) {
                    Some((change, end)) => {
                        self.add_entry(id, change);
                        SweepCursor::Groups(id, end)
                    }
                    None => SweepCursor::Map(MapId(id.0 + 1)),
                }
            }
            SweepCursor::Extents(start) => match allocator.describe_next_extents(start) {
                Some((change, end)) => {
                    self.add_store_entry(change);
                    SweepCursor::Extents(end)
                }
                None => SweepCursor::Finished,
            },
            SweepCursor::Finished => SweepCursor::Finished,
        }
    }

    /// Returns the entries so far, if they take at least `min_bytes`.
    pub fn take_partial_entries(&mut self, min_bytes: usize) -> Option<Vec<u8>> {
        (self.entries.len() >= min_bytes).then(|| std::mem::take(&mut self.entries))
    }

    /// Returns the last entries of a checkpoint, and whether they finish the sweep.
    pub fn take_final_entries(&mut self) -> (Vec<u8>, bool) {
        let is_finished = self.sweep_cursor == SweepCursor::Finished;
        if is_finished {
            self.sweep_cursor = SweepCursor::Map(MapId(0));
        }
        (self.entry_bytes, self.swept_bytes) = (0, 0);
        (std::mem::take(&mut self.entries), is_finished)
    }
}
