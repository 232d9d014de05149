//! The block maps of a store, by identifier. Snapshots can make them tens of thousands.

use std::collections::BTreeSet;
use std::ops::Index;

use rustc_hash::FxHashMap;

use crate::map::{BlockMap, MapId};

/// Each request looks up its map, so that is a hash lookup. Only the sweep and the leak collector need the order.
#[derive(Default)]
pub struct MapTable {
    maps: FxHashMap<MapId, Box<BlockMap>>,
    ids: BTreeSet<MapId>,
}

impl MapTable {
    pub fn is_empty(&self) -> bool {
        self.maps.is_empty()
    }

    pub fn get(&self, id: &MapId) -> Option<&BlockMap> {
        self.maps.get(id).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: &MapId) -> Option<&mut BlockMap> {
        self.maps.get_mut(id).map(Box::as_mut)
    }

    pub fn insert(&mut self, id: MapId, map: BlockMap) {
        self.ids.insert(id);
        self.maps.insert(id, Box::new(map));
    }

    pub fn remove(&mut self, id: &MapId) {
        self.ids.remove(id);
        self.maps.remove(id);
    }

    /// Returns the maps from `first_id` on, ascending.
    pub fn list_maps(&self, first_id: MapId) -> impl Iterator<Item = (MapId, &BlockMap)> {
        self.ids.range(first_id..).map(|id| (*id, &self[id]))
    }
}

impl Index<&MapId> for MapTable {
    type Output = BlockMap;

    fn index(&self, id: &MapId) -> &BlockMap {
        &self.maps[id]
    }
}
