//! Caches of pages and data blocks. Neither needs invalidation: each key or value names one version.

use bytes::Bytes;
use quick_cache::unsync::DefaultLifecycle;
use quick_cache::{UnitWeighter, Weighter};
use rustc_hash::FxBuildHasher;
use voldrain_types::SequenceNumber;

use crate::StoreConfig;
use crate::format::BLOCK_BYTES;
use crate::format::pages::{PagePointer, pack_group_page};
use crate::map_id::MapId;

/// The memory of a cached item's key and bookkeeping.
const ITEM_OVERHEAD_BYTES: u64 = 192;
const BLOCK_ITEM_BYTES: u64 = BLOCK_BYTES + ITEM_OVERHEAD_BYTES;

#[derive(Clone)]
struct PageWeighter;

impl Weighter<PagePointer, Bytes> for PageWeighter {
    fn weight(&self, _: &PagePointer, page: &Bytes) -> u64 {
        page.len() as u64 + ITEM_OVERHEAD_BYTES
    }
}

type Table<Key, Value, Weight> = quick_cache::unsync::Cache<Key, Value, Weight, FxBuildHasher>;

/// Returns the bytes of group pages and of leaves, and the number of blocks, that the caches may hold.
fn get_capacities(config: &StoreConfig) -> [u64; 3] {
    let leaf_bytes = config.cache_bytes / 4;
    [config.map_cache_bytes, leaf_bytes, (config.cache_bytes - leaf_bytes) / BLOCK_ITEM_BYTES]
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
    pages: [Table<PagePointer, Bytes, PageWeighter>; 2],
    blocks: Table<(MapId, u64), CachedBlock, UnitWeighter>,
    has_block_capacity: bool,
}

impl Cache {
    pub fn new(config: &StoreConfig) -> Self {
        let [group_bytes, leaf_bytes, block_count] = get_capacities(config);
        Self {
            pages: [group_bytes, leaf_bytes].map(|size_bytes| {
                Table::with(size_bytes, PageWeighter, FxBuildHasher, DefaultLifecycle::default())
            }),
            blocks: Table::with(block_count, UnitWeighter, FxBuildHasher, DefaultLifecycle::default()),
            has_block_capacity: block_count > 0,
        }
    }

    /// Evicts what exceeds the sizes in `config`.
    pub fn set_capacity(&mut self, config: &StoreConfig) {
        let [group_bytes, leaf_bytes, block_count] = get_capacities(config);
        self.pages[PageKind::Group as usize].set_capacity(group_bytes);
        self.pages[PageKind::Leaf as usize].set_capacity(leaf_bytes);
        self.blocks.set_capacity(block_count);
        self.has_block_capacity = block_count > 0;
    }

    pub fn get_page(&self, kind: PageKind, pointer: PagePointer) -> Option<&Bytes> {
        self.pages[kind as usize].get(&pointer)
    }

    /// Copies `page`, because the allocator takes twice the size for an aligned buffer.
    pub fn insert_page(&mut self, kind: PageKind, pointer: PagePointer, page: &[u8]) {
        let page = if kind == PageKind::Group { pack_group_page(page) } else { page.into() };
        self.pages[kind as usize].insert(pointer, page.into());
    }

    pub fn remove_page(&mut self, kind: PageKind, pointer: PagePointer) {
        self.pages[kind as usize].remove(&pointer);
    }

    pub fn get_block(&self, map: MapId, block: u64, stamp: SequenceNumber, checksum: u32) -> Option<&Bytes> {
        let cached = self.blocks.get(&(map, block))?;
        (cached.stamp == stamp && cached.checksum == checksum).then_some(&cached.data)
    }

    /// Copies `data`, because a slice would retain its whole buffer, and mimalloc takes 8 KiB for an aligned block.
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
