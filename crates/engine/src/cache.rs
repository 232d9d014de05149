//! Caches of pages and data blocks. Neither needs invalidation: each key or value names one version.

use bytes::Bytes;
use quick_cache::UnitWeighter;
use quick_cache::unsync::DefaultLifecycle;
use rustc_hash::FxBuildHasher;
use voldrain_types::SequenceNumber;

use crate::StoreConfig;
use crate::format::BLOCK_BYTES;
use crate::format::pages::PagePointer;
use crate::map_id::MapId;

/// The memory of one cached block, with its key and bookkeeping.
const ITEM_BYTES: u64 = BLOCK_BYTES + 192;

type Table<Key, Value> = quick_cache::unsync::Cache<Key, Value, UnitWeighter, FxBuildHasher>;

fn create_table<Key: Eq + std::hash::Hash, Value>(item_count: u64) -> Table<Key, Value> {
    Table::with(item_count, UnitWeighter, FxBuildHasher, DefaultLifecycle::default())
}

/// Returns how many group pages, leaves and blocks the caches may hold.
fn get_capacities(config: &StoreConfig) -> [u64; 3] {
    let leaf_bytes = config.cache_bytes / 4;
    [config.map_cache_bytes, leaf_bytes, config.cache_bytes - leaf_bytes]
        .map(|size_bytes| size_bytes / ITEM_BYTES)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageKind {
    Group,
    Leaf,
}

struct CachedBlock {
    stamp: SequenceNumber,
    checksum: u32,
    data: Bytes,
}

pub struct Cache {
    /// By `PageKind`.
    pages: [Table<PagePointer, Bytes>; 2],
    blocks: Table<(MapId, u64), CachedBlock>,
    has_block_capacity: bool,
}

impl Cache {
    pub fn new(config: &StoreConfig) -> Self {
        let [group_count, leaf_count, block_count] = get_capacities(config);
        Self {
            pages: [group_count, leaf_count].map(create_table),
            blocks: create_table(block_count),
            has_block_capacity: block_count > 0,
        }
    }

    /// Evicts what exceeds the sizes in `config`.
    pub fn set_capacity(&mut self, config: &StoreConfig) {
        let [group_count, leaf_count, block_count] = get_capacities(config);
        self.pages[PageKind::Group as usize].set_capacity(group_count);
        self.pages[PageKind::Leaf as usize].set_capacity(leaf_count);
        self.blocks.set_capacity(block_count);
        self.has_block_capacity = block_count > 0;
    }

    pub fn get_page(&self, kind: PageKind, pointer: PagePointer) -> Option<&Bytes> {
        self.pages[kind as usize].get(&pointer)
    }

    pub fn insert_page(&mut self, kind: PageKind, pointer: PagePointer, page: Bytes) {
        self.pages[kind as usize].insert(pointer, page);
    }

    pub fn remove_page(&mut self, kind: PageKind, pointer: PagePointer) {
        self.pages[kind as usize].remove(&pointer);
    }

    pub fn get_block(&self, map: MapId, block: u64, stamp: SequenceNumber, checksum: u32) -> Option<&Bytes> {
        let cached = self.blocks.get(&(map, block))?;
        (cached.stamp == stamp && cached.checksum == checksum).then_some(&cached.data)
    }

    /// Copies `data`, because a slice would retain its whole buffer.
    pub fn insert_block(
        &mut self,
        map: MapId,
        block: u64,
        stamp: SequenceNumber,
        checksum: u32,
        data: &[u8],
    ) {
        if self.has_block_capacity {
            self.blocks
                .insert((map, block), CachedBlock { stamp, checksum, data: Bytes::copy_from_slice(data) });
        }
    }
}
