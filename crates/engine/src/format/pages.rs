//! Leaves and group pages.
//!
//! A page has no header. Its parent holds its address and checksum, and it is never changed in place, so
//! a lost or misdirected write of a page cannot pass as an older version.

use std::ops::Range;

use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use super::{Address, GROUP_REGIONS, REGION_BLOCKS};

/// A stamp has 56 bits.
pub const MAX_STAMP: SequenceNumber = SequenceNumber((1 << 56) - 1);
/// An address has 37 bits, so a store holds at most 512 TiB.
pub const ADDRESS_LIMIT: Address = 1 << 37;
pub const REGION_ENTRY_BYTES: usize = 32;
const BLOCK_ENTRY_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PagePointer {
    pub address: Address,
    pub checksum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockContent {
    Zeros,
    Stored {
        address: Address,
        checksum: u32,
    },
    /// The data is lost. So is the stamp, if it is 0.
    Corrupt,
}

/// An entry of a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockEntry {
    pub stamp: SequenceNumber,
    pub content: BlockContent,
}

impl BlockEntry {
    pub const UNREADABLE: Self = Self { stamp: SequenceNumber(0), content: BlockContent::Corrupt };

    /// Bits 0 to 55 are the stamp, 56 to 87 the checksum, 88 to 124 the address, and 126 and 127 the
    /// kind. Bit 125 is reserved to mark a block that a snapshot shares.
    pub fn read_from(leaf: &[u8], index: usize) -> Self {
        let bits = u128::from_le_bytes(leaf.as_chunks::<BLOCK_ENTRY_BYTES>().0[index]);
        let content = match bits >> 126 {
            0 => BlockContent::Zeros,
            1 => BlockContent::Stored {
                address: (bits >> 88) as u64 & (ADDRESS_LIMIT - 1),
                checksum: (bits >> 56) as u32,
            },
            _ => BlockContent::Corrupt,
        };
        Self { stamp: SequenceNumber(bits as u64 & MAX_STAMP.0), content }
    }

    pub fn write_to(self, leaf: &mut [u8], index: usize) {
        leaf.as_chunks_mut().0[index] = self.encode();
    }

    pub fn fill_leaf(self, leaf: &mut [u8]) {
        leaf.as_chunks_mut().0.fill(self.encode());
    }

    fn encode(self) -> [u8; BLOCK_ENTRY_BYTES] {
        assert!(self.stamp <= MAX_STAMP, "stamp {} does not fit in a leaf", self.stamp);
        let content_bits = match self.content {
            BlockContent::Zeros => 0,
            BlockContent::Stored { address, checksum } => {
                1 << 126 | u128::from(address) << 88 | u128::from(checksum) << 56
            }
            BlockContent::Corrupt => 2 << 126,
        };
        (content_bits | u128::from(self.stamp.0)).to_le_bytes()
    }

    pub fn get_address(self) -> Option<Address> {
        match self.content {
            BlockContent::Stored { address, .. } => Some(address),
            BlockContent::Zeros | BlockContent::Corrupt => None,
        }
    }
}

/// Fills `leaf` with `BlockEntry::UNREADABLE`. Bits 56 to 111 of each entry keep `max_stamp`, the bound of the lost
/// stamps, because later writes to other blocks raise the bound of the whole leaf.
pub fn fill_lost_leaf(leaf: &mut [u8], max_stamp: SequenceNumber) {
    let bits =
        u128::from_le_bytes(BlockEntry::UNREADABLE.encode()) | u128::from(max_stamp.min(MAX_STAMP).0) << 56;
    leaf.as_chunks_mut().0.fill(bits.to_le_bytes());
}

/// Returns the bound in an entry that is `BlockEntry::UNREADABLE`, if it has one.
pub fn read_max_lost_stamp(leaf: &[u8], index: usize) -> Option<SequenceNumber> {
    let bits = u128::from_le_bytes(leaf.as_chunks::<BLOCK_ENTRY_BYTES>().0[index]);
    Some(SequenceNumber((bits >> 56) as u64 & MAX_STAMP.0)).filter(|stamp| stamp.0 > 0)
}

pub fn list_block_entries(leaf: &[u8]) -> impl Iterator<Item = BlockEntry> {
    (0..BLOCK_SIZE / BLOCK_ENTRY_BYTES).map(|index| BlockEntry::read_from(leaf, index))
}

/// The longest run of a region's blocks that have consecutive addresses. It lets a read fetch data and
/// leaf at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Run {
    pub address: Address,
    pub first_index: u8,
    pub block_count: u16,
}

impl Run {
    pub fn get_addresses(self) -> Range<Address> {
        self.address..self.address + u64::from(self.block_count)
    }

    pub fn find_address(self, block: u64) -> Option<Address> {
        let offset = (block % REGION_BLOCKS).checked_sub(self.first_index.into())?;
        (offset < self.block_count.into()).then_some(self.address + offset)
    }
}

/// What the parent of a leaf knows about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeafSummary {
    pub page: PagePointer,
    /// No block has a higher stamp, not even one whose stamp is lost.
    pub max_stamp: SequenceNumber,
    pub stored_block_count: u16,
    pub longest_run: Run,
}

impl LeafSummary {
    /// Returns the addresses of all the stored blocks, if they are known without the leaf.
    pub fn get_all_addresses(&self) -> Option<Range<Address>> {
        (self.longest_run.block_count == self.stored_block_count).then(|| self.longest_run.get_addresses())
    }
}

/// An entry of a group page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Region {
    Zeros {
        stamp: SequenceNumber,
    },
    /// Zeros with `stamp`, apart from those from `first_index` to `last_index`, which have `range_stamp`. So a
    /// discard within an unwritten region needs no leaf.
    SplitZeros {
        stamp: SequenceNumber,
        range_stamp: SequenceNumber,
        first_index: u8,
        last_index: u8,
    },
    Leaf(LeafSummary),
    /// The entry was lost with an earlier page.
    Unreadable {
        max_stamp: SequenceNumber,
    },
}

impl Region {
    /// Returns the entry that can replace `leaf`, if there is one.
    pub fn from_zeroed_leaf(leaf: &[u8]) -> Option<Self> {
        let mut runs: Vec<(SequenceNumber, u8)> = Vec::new();
        for (index, entry) in (0..=u8::MAX).zip(list_block_entries(leaf)) {
            if entry.content != BlockContent::Zeros {
                return None;
            } else if runs.last().is_none_or(|(stamp, _)| *stamp != entry.stamp) {
                runs.push((entry.stamp, index));
            }
        }
        match runs[..] {
            [(stamp, _)] => Some(Self::Zeros { stamp }),
            [(stamp, _), (range_stamp, first_index)] => {
                Some(Self::SplitZeros { stamp, range_stamp, first_index, last_index: u8::MAX })
            }
            [(stamp, _), (range_stamp, first_index), (last_stamp, end)] if last_stamp == stamp => {
                Some(Self::SplitZeros { stamp, range_stamp, first_index, last_index: end - 1 })
            }
            _ => None,
        }
    }

    pub fn get_max_stamp(&self) -> SequenceNumber {
        match *self {
            Self::Zeros { stamp: max_stamp } | Self::Unreadable { max_stamp } => max_stamp,
            Self::Leaf(leaf) => leaf.max_stamp,
            Self::SplitZeros { stamp, range_stamp, .. } => stamp.max(range_stamp),
        }
    }

    /// Returns the number of blocks that the region takes, with its leaf.
    pub fn get_allocated_block_count(&self) -> u64 {
        match self {
            Self::Leaf(leaf) => u64::from(leaf.stored_block_count) + 1,
            Self::Zeros { .. } | Self::SplitZeros { .. } | Self::Unreadable { .. } => 0,
        }
    }

    /// The entry is four words: the stamp and the kind; the leaf's checksum; the leaf's address and the
    /// stored block count; the run. Bits 57 to 63 of the third word are reserved for flags. `SplitZeros` has
    /// its other three fields in the last three words.
    pub fn decode(entry: &[u8; REGION_ENTRY_BYTES]) -> Self {
        let words: [u64; 4] = std::array::from_fn(|index| u64::from_le_bytes(entry.as_chunks().0[index]));
        let max_stamp = SequenceNumber(words[0] & MAX_STAMP.0);
        match words[0] >> 56 {
            0 => Self::Zeros { stamp: max_stamp },
            1 => Self::Leaf(LeafSummary {
                page: PagePointer { address: words[2] & (ADDRESS_LIMIT - 1), checksum: words[1] },
                max_stamp,
                stored_block_count: (words[2] >> 48) as u16 & 0x1ff,
                longest_run: Run {
                    address: words[3] & (ADDRESS_LIMIT - 1),
                    first_index: (words[3] >> 40) as u8,
                    block_count: (words[3] >> 48) as u16,
                },
            }),
            3 => Self::SplitZeros {
                stamp: max_stamp,
                range_stamp: SequenceNumber(words[1] & MAX_STAMP.0),
                first_index: words[2] as u8,
                last_index: words[3] as u8,
            },
            _ => Self::Unreadable { max_stamp },
        }
    }

    pub fn encode(&self) -> [u8; REGION_ENTRY_BYTES] {
        let words = match *self {
            Self::Zeros { stamp } => [stamp.0, 0, 0, 0],
            Self::Leaf(LeafSummary { page, max_stamp, stored_block_count, longest_run: run }) => [
                max_stamp.0 | 1 << 56,
                page.checksum,
                page.address | u64::from(stored_block_count) << 48,
                run.address | u64::from(run.first_index) << 40 | u64::from(run.block_count) << 48,
            ],
            Self::Unreadable { max_stamp } => [max_stamp.0 | 2 << 56, 0, 0, 0],
            Self::SplitZeros { stamp, range_stamp, first_index, last_index } => {
                [stamp.0 | 3 << 56, range_stamp.0, first_index.into(), last_index.into()]
            }
        };
        let mut entry = [0; REGION_ENTRY_BYTES];
        entry.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        entry
    }

    /// `group_page` may be a result of `pack_group_page`.
    pub fn read_from(group_page: &[u8], index: usize) -> Self {
        let (entries, index) = match group_page.len() {
            BLOCK_SIZE => (group_page, index),
            _ => (&group_page[GROUP_REGIONS as usize..], group_page[index].into()),
        };
        Self::decode(&entries.as_chunks().0[index])
    }

    pub fn write_to(&self, group_page: &mut [u8], index: usize) {
        group_page.as_chunks_mut().0[index] = self.encode();
    }
}

/// Returns the form in which the cache holds `page`: for each region the index of its entry, and then the entries, of
/// which regions of zeros share one. If that is not shorter, it returns a copy of `page`.
pub fn pack_group_page(page: &[u8]) -> Box<[u8]> {
    let (mut indexes, mut entries) = (Vec::new(), Vec::new());
    let mut last_zeros = None;
    for entry in page.as_chunks::<REGION_ENTRY_BYTES>().0 {
        let index = last_zeros.filter(|index| entries[*index] == *entry).unwrap_or_else(|| {
            entries.push(*entry);
            entries.len() - 1
        });
        if matches!(Region::decode(entry), Region::Zeros { .. }) {
            last_zeros = Some(index);
        }
        indexes.push(index as u8);
    }
    if indexes.len() + entries.as_flattened().len() < BLOCK_SIZE {
        [&indexes, entries.as_flattened()].concat().into()
    } else {
        page.into()
    }
}
