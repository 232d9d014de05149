//! The part of a replica's block map that is always in memory: one entry for each written group.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use voldrain_types::SequenceNumber;

use crate::cache::PageKind;
use crate::changes::ChangeMap;
use crate::devices::{Devices, PageKey, Pins};
use crate::format::messages::{self, CatalogChange};
use crate::format::pages::{PagePointer, REGION_ENTRY_BYTES, Region};
use crate::format::{Address, GROUP_REGIONS};
pub use crate::map_id::MapId;

/// The most pending regions of a group in the map of a snapshot that is not the newest, which rarely changes.
pub const MAX_OLD_PENDING_REGIONS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub enum GroupBase {
    Zeros { stamp: SequenceNumber },
    Page(PagePointer),
}

#[derive(Clone, Debug)]
pub struct Group {
    pub base: GroupBase,
    /// The regions that differ from `base`, by index within the group. Keeping a few here spares most
    /// writes a write of the group page.
    pub pending_regions: Vec<(u8, Region)>,
    /// No block has a higher stamp.
    pub max_stamp: SequenceNumber,
    /// The blocks and leaves of all regions.
    pub block_count: u32,
}

impl Group {
    pub fn new_zeros(stamp: SequenceNumber) -> Self {
        Self {
            base: GroupBase::Zeros { stamp },
            pending_regions: Vec::new(),
            max_stamp: stamp,
            block_count: 0,
        }
    }

    /// Returns the group whose `base` describes `regions`.
    pub fn new_with_base(base: GroupBase, regions: &[Region]) -> Self {
        Self {
            base,
            pending_regions: Vec::new(),
            max_stamp: regions.iter().map(Region::get_max_stamp).max().unwrap_or_default(),
            block_count: regions.iter().map(Region::get_allocated_block_count).sum::<u64>() as u32,
        }
    }

    /// Returns a group without a page, if all but `max_pending_count` of `regions` are zeros with one stamp.
    pub fn from_regions(regions: &[Region], max_pending_count: usize) -> Option<Self> {
        // One of the first `max_pending_count + 1` regions has that stamp.
        regions.iter().take(max_pending_count + 1).find_map(|base| {
            let Region::Zeros { stamp } = *base else { return None };
            let other_regions = (0..=u8::MAX).zip(regions.iter().copied()).filter(|(_, entry)| entry != base);
            other_regions.clone().nth(max_pending_count).is_none().then(|| {
                let mut pending_regions = Vec::from_iter(other_regions);
                pending_regions.shrink_to_fit();
                Self { pending_regions, ..Self::new_with_base(GroupBase::Zeros { stamp }, regions) }
            })
        })
    }

    /// Returns the entries of all regions. `page` is `None` if the group has no page or has lost it.
    pub fn list_regions(&self, page: Option<&[u8]>) -> [Region; GROUP_REGIONS as usize] {
        let mut regions = std::array::from_fn(|index| match (self.base, page) {
            (GroupBase::Zeros { stamp }, _) => Region::Zeros { stamp },
            (GroupBase::Page(_), Some(page)) => Region::read_from(page, index),
            (GroupBase::Page(_), None) => Region::Unreadable { max_stamp: self.max_stamp },
        });
        self.pending_regions.iter().for_each(|(index, entry)| regions[usize::from(*index)] = *entry);
        regions
    }

    /// Returns the entry of `region`, which may be its index in the group or in the replica.
    pub fn find_region(&self, region: u64, devices: &Devices, pins: &Pins) -> Result<Region, PageKey> {
        let index = (region % GROUP_REGIONS) as u8;
        if let Some((_, entry)) =
            self.pending_regions.iter().find(|(pending_index, _)| *pending_index == index)
        {
            return Ok(*entry);
        }
        Ok(match self.base {
            GroupBase::Zeros { stamp } => Region::Zeros { stamp },
            GroupBase::Page(pointer) => match devices.find_page(pins, PageKind::Group, pointer)? {
                Some(page) => Region::read_from(page, index.into()),
                None => Region::Unreadable { max_stamp: self.max_stamp },
            },
        })
    }

    /// Returns the first region after `region` whose highest stamp may fail `is_skipped`, or the first of the next group.
    pub fn find_unskipped_region(
        &self,
        region: u64,
        is_skipped: impl Fn(SequenceNumber) -> bool,
        devices: &Devices,
        pins: &Pins,
    ) -> u64 {
        let first_index = region % GROUP_REGIONS + 1;
        let pending_regions =
            self.pending_regions.iter().filter(|(_, entry)| !is_skipped(entry.get_max_stamp()));
        let pending_indexes = pending_regions.map(|(index, _)| u64::from(*index));
        let end_index = pending_indexes.filter(|index| *index >= first_index).min().unwrap_or(GROUP_REGIONS);
        let index = match self.base {
            GroupBase::Zeros { stamp } if is_skipped(stamp) => end_index,
            GroupBase::Page(pointer)
                if let Ok(Some(page)) = devices.find_page(pins, PageKind::Group, pointer) =>
            {
                let get_stamp = |index: u64| Region::read_from(page, index as usize).get_max_stamp();
                (first_index..end_index).find(|index| !is_skipped(get_stamp(*index))).unwrap_or(end_index)
            }
            GroupBase::Zeros { .. } | GroupBase::Page(_) => first_index,
        };
        region - region % GROUP_REGIONS + index
    }

    pub fn set_region(&mut self, region: u64, entry: Region) {
        let index = (region % GROUP_REGIONS) as u8;
        match self.pending_regions.iter_mut().find(|(pending_index, _)| *pending_index == index) {
            Some(pending) => pending.1 = entry,
            None => {
                // There are hundreds of thousands of groups, so spare capacity would add up.
                self.pending_regions.reserve_exact(1);
                self.pending_regions.push((index, entry));
            }
        }
        self.max_stamp = self.max_stamp.max(entry.get_max_stamp());
    }

    pub fn get_page_address(&self) -> Option<Address> {
        match self.base {
            GroupBase::Page(pointer) => Some(pointer.address),
            GroupBase::Zeros { .. } => None,
        }
    }

    /// Returns a catalog entry that adds `regions` to the existing group.
    pub fn describe_regions(&self, index: u64, regions: &[(u8, Region)]) -> messages::PutGroup {
        let mut bytes = Vec::with_capacity(regions.len() * (1 + REGION_ENTRY_BYTES));
        for (region_index, entry) in regions {
            bytes.push(*region_index);
            bytes.extend(entry.encode());
        }
        messages::PutGroup {
            index,
            max_stamp: self.max_stamp.0,
            block_count: self.block_count,
            regions: bytes.into(),
            base: None,
        }
    }

    pub fn describe_group(&self, index: u64) -> CatalogChange {
        let base = match self.base {
            GroupBase::Zeros { stamp } => messages::GroupBase::ZerosStamp(stamp.0),
            GroupBase::Page(PagePointer { address, checksum }) => {
                messages::GroupBase::Page(messages::PagePointer { address, checksum })
            }
        };
        CatalogChange::PutGroup(messages::PutGroup {
            base: Some(base),
            ..self.describe_regions(index, &self.pending_regions)
        })
    }
}

#[derive(Debug, Default)]
pub enum Owner {
    /// A replica that no checkpoint has covered yet. The catalog lacks the map.
    #[default]
    NewReplica,
    /// A replica, with its state at the latest checkpoint.
    Replica(Box<messages::Replica>),
    /// A snapshot of the replica that has `live_map`. If the replica does not retain it, it is being merged.
    Snapshot { live_map: MapId, sequence: SequenceNumber },
    /// Nobody: the blocks were deleted or discarded, and remain to be freed.
    Garbage,
}

#[derive(Clone, Copy, Debug)]
pub struct SnapshotMap {
    pub id: MapId,
    /// Whether no group has more than `MAX_OLD_PENDING_REGIONS`.
    pub has_few_pending_regions: bool,
}

impl From<MapId> for SnapshotMap {
    fn from(id: MapId) -> Self {
        Self { id, has_few_pending_regions: false }
    }
}

#[derive(Debug, Default)]
pub struct BlockMap {
    pub owner: Owner,
    groups: BTreeMap<u64, Group>,
    /// The stamps of whole groups of zeros, apart from stamp 0. Disjoint from `groups`.
    zero_groups: RangeMap<u64, SequenceNumber>,
    /// The containers that the map has ever used. A live map also lists those of its snapshot maps, which list none.
    pub containers: BTreeSet<u32>,
    /// The changes that the running checkpoint has yet to apply to this map.
    pub frozen_changes: ChangeMap,
    /// The replica's committed sequence number when changes were last frozen in this run.
    pub frozen_committed: SequenceNumber,
    /// The replica's retained snapshots at that time. A later deletion is not durable with the checkpoint.
    pub frozen_snapshots: Arc<[SequenceNumber]>,
    /// Whether `plan_snapshot_work` has found no work for those snapshots, so that checkpoints need not visit their maps.
    pub are_snapshot_maps_settled: bool,
    /// The maps of the replica's snapshots. A snapshot has none until it keeps a version.
    pub snapshot_maps: BTreeMap<SequenceNumber, SnapshotMap>,
    /// The `snapshot_maps` that may have frozen changes, so that a checkpoint need not visit the others.
    pub changed_snapshot_maps: BTreeMap<SequenceNumber, MapId>,
    /// For the garbage of a deleted snapshot: the live map whose blocks can then return to its addresses.
    pub former_live_map: Option<MapId>,
    /// The written blocks that have entered the cache since the last read of a host.
    pub unread_block_count: u64,
    block_count: u64,
    change_count: u64,
}

/// What a map holds from some group on.
pub enum GroupLookup<'a> {
    Mapped(&'a Group),
    /// Zeros with one stamp, up to the group index `end`.
    Zeros {
        stamp: SequenceNumber,
        end: u64,
    },
}

impl BlockMap {
    /// Returns the number of blocks and leaves.
    pub fn get_block_count(&self) -> u64 {
        self.block_count
    }

    /// Returns a number that changes whenever a group does.
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Returns the last entry that the latest checkpoint has applied to the map.
    pub fn get_checkpointed_sequence(&self) -> SequenceNumber {
        match &self.owner {
            Owner::Replica(replica) => SequenceNumber(replica.committed.sequence),
            Owner::NewReplica | Owner::Snapshot { .. } | Owner::Garbage => SequenceNumber(0),
        }
    }

    pub fn get_group(&self, index: u64) -> Option<&Group> {
        self.groups.get(&index)
    }

    pub fn find_next_group(&self, first_index: u64) -> Option<(u64, &Group)> {
        self.groups.range(first_index..).next().map(|(index, group)| (*index, group))
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.zero_groups.is_empty()
    }

    pub fn list_groups(&self, indexes: Range<u64>) -> impl Iterator<Item = (u64, &Group)> {
        self.groups.range(indexes).map(|(index, group)| (*index, group))
    }

    pub fn get_group_end(&self) -> u64 {
        self.groups.last_key_value().map_or(0, |(index, _)| index + 1)
    }

    pub fn find_group(&self, index: u64) -> GroupLookup<'_> {
        let next_index = match self.groups.range(index..).next() {
            Some((found_index, group)) if *found_index == index => return GroupLookup::Mapped(group),
            next => next.map_or(u64::MAX, |(next_index, _)| *next_index),
        };
        match self.zero_groups.overlapping(index..next_index).next() {
            Some((groups, stamp)) if groups.start <= index => {
                GroupLookup::Zeros { stamp: *stamp, end: groups.end }
            }
            next => GroupLookup::Zeros {
                stamp: SequenceNumber(0),
                end: next.map_or(next_index, |(groups, _)| groups.start),
            },
        }
    }

    pub fn insert_group(&mut self, index: u64, group: Group) {
        if self.zero_groups.contains_key(&index) {
            self.zero_groups.remove(index..index + 1);
        }
        self.change_count += 1;
        self.block_count += u64::from(group.block_count);
        self.block_count -= self.groups.insert(index, group).map_or(0, |old| u64::from(old.block_count));
    }

    pub fn remove_group(&mut self, index: u64) -> Option<Group> {
        let group = self.groups.remove(&index)?;
        self.change_count += 1;
        self.block_count -= u64::from(group.block_count);
        Some(group)
    }

    /// Changes the existing group `index`.
    pub fn update_group(&mut self, index: u64, update: impl FnOnce(&mut Group)) -> Option<&Group> {
        let group = self.groups.get_mut(&index)?;
        self.block_count -= u64::from(group.block_count);
        update(group);
        self.change_count += 1;
        self.block_count += u64::from(group.block_count);
        Some(group)
    }

    /// Replaces `groups` with zeros, and returns the catalog entry for that.
    pub fn zero_groups(&mut self, groups: Range<u64>, stamp: SequenceNumber) -> CatalogChange {
        while let Some((&index, _)) = self.groups.range(groups.clone()).next() {
            self.remove_group(index);
        }
        match stamp {
            SequenceNumber(0) => self.zero_groups.remove(groups.clone()),
            _ => self.zero_groups.insert(groups.clone(), stamp),
        }
        describe_zero_groups(&groups, stamp)
    }

    /// Replaces the owner, and returns the previous one. With `keeps_snapshots`, the new one takes over its list.
    pub fn replace_owner(&mut self, owner: Owner) -> Owner {
        let mut previous = std::mem::replace(&mut self.owner, owner);
        if let Owner::Replica(replica) = &mut self.owner
            && std::mem::take(&mut replica.keeps_snapshots)
            // Without one, a later entry of the same sweep has the list.
            && let Owner::Replica(previous) = &mut previous
        {
            replica.snapshots = std::mem::take(&mut previous.snapshots);
        }
        previous
    }

    /// Returns the catalog entry that makes `owner` the owner of this map.
    pub fn describe_owner(&self, owner: &Owner) -> Option<CatalogChange> {
        let replica = match owner {
            Owner::NewReplica => return None,
            Owner::Replica(replica) => Some(replica.clone()),
            Owner::Snapshot { live_map, sequence } => {
                let put = messages::PutSnapshotMap { live_map: live_map.0, sequence: sequence.0 };
                return Some(CatalogChange::PutSnapshotMap(put));
            }
            Owner::Garbage => None,
        };
        let build_change = match &replica {
            Some(replica) if replica.keeps_snapshots || !replica.snapshots.is_empty() => {
                CatalogChange::PutMapWithSnapshots
            }
            Some(replica) if !replica.deferred_changes.is_empty() => CatalogChange::PutDeferredMap,
            _ => CatalogChange::PutMap,
        };
        Some(build_change(messages::PutMap {
            replica,
            containers: self.containers.iter().copied().collect(),
        }))
    }

    /// Returns the first catalog entry for the groups from `index` on, and the index after it.
    pub fn describe_next_groups(&self, mut index: u64) -> Option<(CatalogChange, u64)> {
        loop {
            match self.find_group(index) {
                GroupLookup::Mapped(group) => return Some((group.describe_group(index), index + 1)),
                GroupLookup::Zeros { stamp: SequenceNumber(0), end: u64::MAX } => return None,
                GroupLookup::Zeros { stamp: SequenceNumber(0), end } => index = end,
                GroupLookup::Zeros { stamp, end } => {
                    return Some((describe_zero_groups(&(index..end), stamp), end));
                }
            }
        }
    }

    pub fn load_group(&mut self, entry: &messages::PutGroup) {
        let update = |group: &mut Group| {
            let (regions, _) = entry.regions.as_chunks::<{ 1 + REGION_ENTRY_BYTES }>();
            if group.pending_regions.is_empty() {
                group.pending_regions.reserve_exact(regions.len());
            }
            for [index, region @ ..] in regions {
                group.set_region((*index).into(), Region::decode(region));
            }
            (group.max_stamp, group.block_count) = (SequenceNumber(entry.max_stamp), entry.block_count);
        };
        let base = match entry.base {
            // If the group is missing, a later entry of the same sweep has all of it.
            None => {
                self.update_group(entry.index, update);
                return;
            }
            Some(messages::GroupBase::ZerosStamp(stamp)) => GroupBase::Zeros { stamp: SequenceNumber(stamp) },
            Some(messages::GroupBase::Page(messages::PagePointer { address, checksum })) => {
                GroupBase::Page(PagePointer { address, checksum })
            }
        };
        let mut group = Group { base, ..Group::new_zeros(SequenceNumber(0)) };
        update(&mut group);
        self.insert_group(entry.index, group);
    }
}

fn describe_zero_groups(groups: &Range<u64>, stamp: SequenceNumber) -> CatalogChange {
    CatalogChange::ZeroGroups(messages::ZeroGroups { groups: groups.into(), stamp: stamp.0 })
}
