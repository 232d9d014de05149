//! Rows by key, split into the shards that the slots of a report store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub const SHARD_COUNT: u64 = 256;

/// When a changed row reaches the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// With the transaction that caused the change.
    Immediate,
    /// With the next periodic write. The nodes repeat their recent measurements to a new leader.
    Periodic,
}

/// A clone shares its shards with the original, so a reader takes one in microseconds.
#[derive(Clone)]
pub struct Table<Row> {
    shards: Vec<Arc<BTreeMap<u64, Row>>>,
}

impl<Row: Clone> Table<Row> {
    pub fn get_row(&self, key: u64) -> Option<&Row> {
        self.shards[(key % SHARD_COUNT) as usize].get(&key)
    }

    /// In no particular order.
    pub fn iter_rows(&self) -> impl Iterator<Item = (u64, &Row)> {
        self.shards.iter().flat_map(|shard| shard.iter()).map(|(key, row)| (*key, row))
    }

    pub fn count_rows(&self) -> usize {
        self.shards.iter().map(|shard| shard.len()).sum()
    }

    fn get_shard_mut(&mut self, key: u64) -> &mut BTreeMap<u64, Row> {
        Arc::make_mut(&mut self.shards[(key % SHARD_COUNT) as usize])
    }
}

/// A table that knows which of its rows the store lacks.
pub struct TrackedTable<Row> {
    pub rows: Table<Row>,
    /// Indexed by `Durability`.
    changed_keys: [BTreeSet<u64>; 2],
}

impl<Row> Default for TrackedTable<Row> {
    fn default() -> Self {
        let shards = (0..SHARD_COUNT).map(|_| Arc::default()).collect();
        Self { rows: Table { shards }, changed_keys: Default::default() }
    }
}

impl<Row: Clone + Default> TrackedTable<Row> {
    /// Adds rows that are in the store, or that a new leader would derive again.
    pub fn load_rows(&mut self, rows: impl IntoIterator<Item = (u64, Row)>) {
        for (key, row) in rows {
            self.rows.get_shard_mut(key).insert(key, row);
        }
    }

    /// Creates the row if it does not exist.
    pub fn update_row(&mut self, key: u64, durability: Durability) -> &mut Row {
        self.changed_keys[durability as usize].insert(key);
        self.rows.get_shard_mut(key).entry(key).or_default()
    }

    /// Whether a write of `durability` has a row to store. A periodic write takes both kinds.
    pub fn has_changes(&self, durability: Durability) -> bool {
        self.changed_keys[..=durability as usize].iter().any(|keys| !keys.is_empty())
    }

    /// Returns all rows of `shard`, and changed rows until `take_budget` refuses one.
    pub fn take_rows(
        &mut self,
        shard: u64,
        durability: Durability,
        mut take_budget: impl FnMut(&Row) -> bool,
    ) -> BTreeMap<u64, Row> {
        let mut rows = BTreeMap::clone(&self.rows.shards[shard as usize]);
        for key in rows.keys() {
            self.changed_keys.iter_mut().for_each(|keys| _ = keys.remove(key));
        }
        for index in 0..=durability as usize {
            while let Some(&key) = self.changed_keys[index].first() {
                let row = self.rows.get_row(key).expect("no row is removed");
                if !take_budget(row) {
                    return rows;
                }
                rows.insert(key, row.clone());
                self.changed_keys.iter_mut().for_each(|keys| _ = keys.remove(&key));
            }
        }
        rows
    }
}
