//! Where a block is stored, for tools and tests that examine or damage the files.

use voldrain_types::{BLOCK_SIZE, ReplicaId};

use crate::Store;
use crate::format::pages::{BlockEntry, Region};
use crate::format::{Address, GROUP_BLOCKS, GROUP_REGIONS, REGION_BLOCKS};
use crate::map::GroupBase;

/// The position of 4 KiB in the store's directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileLocation {
    pub file_name: String,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockLocation {
    pub data: FileLocation,
    pub leaf: FileLocation,
    /// `None` while the catalog holds the entry of the leaf.
    pub group_page: Option<FileLocation>,
}

impl Store {
    /// Returns where the last checkpoint stored the block, unless it has no data there. This blocks, checks
    /// no checksum, and may not be called while a checkpoint runs.
    pub fn locate_block(&self, replica: ReplicaId, block: u64) -> Option<BlockLocation> {
        let containers = &self.context.devices.containers;
        let read_page = |address: Address| {
            let (file, offset) = containers.locate_block(address)?;
            file.read_bytes(offset, BLOCK_SIZE).ok()
        };
        let locate_address = |address: Address| {
            let (file, offset) = containers.locate_block(address)?;
            Some(FileLocation { file_name: file.get_name().to_owned(), offset })
        };
        let map = &self.context.tree.maps[&self.context.replicas.get_replica(replica)?.map];
        let group = map.get_group(block / GROUP_BLOCKS)?;
        let region_index = block / REGION_BLOCKS % GROUP_REGIONS;
        let pending = group.pending_regions.iter().find(|(index, _)| u64::from(*index) == region_index);
        let (region, group_page) = match (pending, group.base) {
            (Some((_, region)), _) => (*region, None),
            (None, GroupBase::Page(page)) => (
                Region::read_from(&read_page(page.address)?, region_index as usize),
                locate_address(page.address),
            ),
            (None, GroupBase::Zeros { .. }) => return None,
        };
        let Region::Leaf(leaf) = region else { return None };
        let entry = BlockEntry::read_from(&read_page(leaf.page.address)?, (block % REGION_BLOCKS) as usize);
        Some(BlockLocation {
            data: locate_address(entry.get_address()?)?,
            leaf: locate_address(leaf.page.address)?,
            group_page,
        })
    }
}
