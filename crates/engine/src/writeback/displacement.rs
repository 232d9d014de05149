//! Moves the versions that a step of writeback displaces to the frozen changes of snapshot maps. No data is copied.

use std::ops::Range;
use std::sync::Arc;

use voldrain_storage::{LostVersions, StampRange, find_retaining_snapshot};
use voldrain_types::SequenceNumber;

use crate::changes::{Change, Content, Precedence};
use crate::context::Context;
use crate::format::pages::{BlockContent, BlockEntry};
use crate::format::{GROUP_BLOCKS, get_length, get_unit_blocks};
use crate::map::{Group, GroupLookup, MapId};
use crate::snapshot_changes::{Displaced, place_versions};
use crate::tree::Tree;

/// What happens to a group that zeros replace as a whole.
pub enum GroupFate {
    Freed,
    /// The map of this snapshot takes it as it is.
    Moved(SequenceNumber),
    /// The group's regions must be examined.
    Divided,
}

/// The versions that leave one map.
pub struct Displacement {
    pub live_map: MapId,
    /// `None` for the live map.
    map_snapshot: Option<SequenceNumber>,
    snapshots: Arc<[SequenceNumber]>,
    versions: Vec<Displaced>,
    /// Entries of a leaf, each with its block and the snapshot that retains it.
    entries: Vec<(u64, BlockEntry, SequenceNumber)>,
    pub losses: Vec<LostVersions>,
}

impl Displacement {
    pub fn new(tree: &Tree, map: MapId) -> Self {
        let (live_map, map_snapshot) = tree.locate_map(map);
        Self {
            live_map,
            map_snapshot,
            snapshots: tree.maps[&live_map].frozen_snapshots.clone(),
            versions: Vec::new(),
            entries: Vec::new(),
            losses: Vec::new(),
        }
    }

    pub fn has_snapshots(&self) -> bool {
        !self.snapshots.is_empty()
    }

    pub fn is_snapshot_map(&self) -> bool {
        self.map_snapshot.is_some()
    }

    /// Whether the map belongs to a retained snapshot that is not the newest.
    pub fn is_old_snapshot_map(&self) -> bool {
        self.map_snapshot
            .is_some_and(|snapshot| self.snapshots.iter().rev().skip(1).any(|old| *old == snapshot))
    }

    /// Returns the only snapshot to which `change` can move the versions that it replaces. A deleted snapshot's map has
    /// only the change that empties it.
    pub fn find_destination(&self, change: &Change) -> Option<SequenceNumber> {
        let deleted_snapshot = self.map_snapshot.filter(|snapshot| !self.snapshots.contains(snapshot));
        find_retaining_snapshot(&self.snapshots, SequenceNumber(1), deleted_snapshot.unwrap_or(change.stamp))
    }

    /// `change` is zeros, and covers `group`, which has `index`.
    pub fn decide_group_fate(
        &self,
        context: &Context,
        change: &Change,
        index: u64,
        group: &Group,
    ) -> GroupFate {
        if !change.replaces_stamp(group.max_stamp) {
            return GroupFate::Divided;
        }
        let Some(snapshot) = self.find_destination(change) else { return GroupFate::Freed };
        let is_vacant = context.tree.maps[&self.live_map].snapshot_maps.get(&snapshot).is_none_or(|map| {
            let map = &context.tree.maps[&map.id];
            matches!(map.find_group(index), GroupLookup::Zeros { stamp: SequenceNumber(0), .. })
                && map.frozen_changes.find_changes(get_unit_blocks(index, GROUP_BLOCKS)).next().is_none()
        });
        // The leak collector may have passed the destination, and only the group's leaves have its addresses.
        match is_vacant && group.max_stamp <= snapshot && !context.devices.allocator.is_marking() {
            true => GroupFate::Moved(snapshot),
            false => GroupFate::Divided,
        }
    }

    /// Takes `version`, instead of which `next_stamp` stays in the map.
    pub fn add_version(&mut self, version: Change, next_stamp: SequenceNumber) {
        self.versions.push((version, next_stamp));
    }

    /// Takes the `entry` of `block`, which `snapshot` retains.
    pub fn add_entry(&mut self, block: u64, entry: BlockEntry, snapshot: SequenceNumber) {
        self.entries.push((block, entry, snapshot));
    }

    pub fn add_loss(&mut self, blocks: Range<u64>, stamps: StampRange) {
        match self.losses.last_mut() {
            Some(last) if (last.blocks.end, last.stamps) == (blocks.start, stamps) => {
                last.blocks.end = blocks.end
            }
            _ if self.snapshots.is_empty() => {}
            _ => self.losses.push(LostVersions { blocks, stamps }),
        }
    }

    /// Moves or frees the versions. Returns by how much that raises the work and the reserved blocks of frozen changes.
    pub fn move_versions(&mut self, context: &mut Context) -> (u64, u64) {
        let runs = self.entries.chunk_by(|(block, entry, snapshot), (next_block, next, next_snapshot)| {
            let is_continuation = match (entry.get_address(), next.get_address()) {
                (Some(address), Some(next_address)) => address + 1 == next_address,
                _ => entry.content == next.content,
            };
            is_continuation && (block + 1, entry.stamp, snapshot) == (*next_block, next.stamp, next_snapshot)
        });
        let mut versions = std::mem::take(&mut self.versions);
        versions.extend(runs.map(|run| (build_version(run), run[0].2.next())));
        let Context { tree, devices, .. } = context;
        let (mut freed, mut added_work, mut added_block_count) = (std::mem::take(&mut tree.freed), 0, 0);
        place_versions(versions, &self.snapshots, &mut freed, |snapshot, change, displaced| {
            if let Content::Bypassed { address, .. } = change.content {
                devices.allocator.mark_reachable(address..address + get_length(&change.blocks));
            }
            let id = tree.get_or_create_snapshot_map(self.live_map, snapshot);
            let changes = &mut tree.get_map_mut(id).frozen_changes;
            let (work, block_count) = (changes.get_work(), changes.get_reserved_block_count());
            changes.merge_change(change, Precedence::Existing, &mut |change, stamp| {
                displaced.push((change, stamp))
            });
            added_work += changes.get_work() as i64 - work as i64;
            added_block_count += changes.get_reserved_block_count() as i64 - block_count as i64;
        });
        tree.freed = freed;
        context.checkpoint_reserved_block_count =
            (context.checkpoint_reserved_block_count as i64 + added_block_count) as u64;
        (added_work.max(0) as u64, added_block_count.max(0) as u64)
    }
}

/// `run` has consecutive blocks with one stamp and one kind of content.
fn build_version(run: &[(u64, BlockEntry, SequenceNumber)]) -> Change {
    let (first_block, first_entry, _) = run[0];
    let checksums = run.iter().filter_map(|(_, entry, _)| match entry.content {
        BlockContent::Stored { checksum, .. } => Some(checksum.to_le_bytes()),
        BlockContent::Zeros | BlockContent::Corrupt => None,
    });
    let content = match first_entry.content {
        BlockContent::Zeros => Content::Zeros,
        BlockContent::Corrupt => Content::Corrupt,
        BlockContent::Stored { address, .. } => {
            Content::Bypassed { address, checksums: checksums.flatten().collect() }
        }
    };
    Change::new_version(first_block..first_block + run.len() as u64, first_entry.stamp, content)
}
