//! The replicas as of the last record in the log. Submitted and replayed records take the same path.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;
use voldrain_storage::{ALL_BLOCKS, Entry, Operation, Record, ReplicaState};
use voldrain_types::{ReplicaId, SequenceNumber, Timestamp};

use crate::changes::{Change, ChangeMap, Content};
use crate::containers::Containers;
use crate::format::{Address, count_regions, get_length, messages, push_range};
use crate::map::{MapId, Owner};
use crate::recent_snapshots::SnapshotRepetition;
use crate::record::{Action, DataSource, encode_state};
use crate::snapshot_changes::SnapshotChanges;
use crate::tree::Tree;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Usable,
    /// The replica takes no records, but its data is intact.
    Failed,
    Damaged,
}

pub struct Replica {
    pub map: MapId,
    pub state: ReplicaState,
    pub health: Health,
    /// Why the replica is damaged for good.
    pub damage: Option<String>,
    /// See `ReplicaStore::find_lost_blocks`.
    pub lost_blocks: RangeSet<u64>,
    /// See `ReplicaStore::has_weak_checksums`.
    pub has_weak_checksums: bool,
    /// See `ReplicaStore::set_awaited`.
    pub is_unawaited: bool,
    /// The sources of the tail's entries, apart from those that are intact in the log.
    pub tail_sources: BTreeMap<SequenceNumber, DataSource>,
    tail_reserved_block_count: u64,
    /// The changes of the current generation to the live map.
    pub changes: ChangeMap,
    pub snapshots: SnapshotChanges,
    pub snapshot_repetition: SnapshotRepetition,
    /// Whether `state.snapshots` is the list of the last generation that was frozen.
    are_snapshots_frozen: bool,
    /// False once `has_snapshot_work` has found no map of a deleted snapshot, until the snapshots change.
    may_have_deleted_maps: bool,
    /// The replica's share of the current generation, if it has a record there.
    pub generation_bytes: Option<u64>,
}

/// Returns the most blocks that an uncommitted entry needs: a checkpoint may copy its data, and its commit
/// may need new blocks, leaves and group pages.
pub fn count_reserved_blocks(entry: &Entry, is_bypassed: bool) -> u64 {
    let blocks = entry.operation.get_blocks();
    match entry.operation {
        Operation::StartEpoch
        | Operation::CreateSnapshot(_)
        | Operation::DeleteSnapshot(_)
        | Operation::FillProgress(_)
        | Operation::Zero { block_count: 0, .. } => 0,
        Operation::Zero { .. } => 4,
        Operation::Write { .. } => {
            count_regions(&blocks) + 2 + if is_bypassed { 0 } else { 2 * get_length(&blocks) }
        }
    }
}

impl Replica {
    pub fn new(
        map: MapId,
        state: ReplicaState,
        tail_sources: BTreeMap<SequenceNumber, DataSource>,
        damage: Option<String>,
    ) -> Self {
        let mut replica = Self {
            map,
            snapshot_repetition: SnapshotRepetition::new(&state),
            state,
            health: Health::Usable,
            damage,
            lost_blocks: RangeSet::new(),
            has_weak_checksums: false,
            is_unawaited: false,
            tail_sources,
            tail_reserved_block_count: 0,
            changes: ChangeMap::default(),
            snapshots: SnapshotChanges::default(),
            are_snapshots_frozen: false,
            may_have_deleted_maps: true,
            generation_bytes: None,
        };
        replica.recount_tail_reservation();
        replica.snapshots.handle_state(&replica.state, &mut Vec::new());
        replica.snapshots.take_changes(&replica.state);
        replica
    }

    fn recount_tail_reservation(&mut self) {
        let is_bypassed = |entry: &Entry| {
            matches!(self.tail_sources.get(&entry.position.sequence), Some(DataSource::Bypassed(_)))
        };
        self.tail_reserved_block_count =
            self.state.tail.iter().map(|entry| count_reserved_blocks(entry, is_bypassed(entry))).sum();
    }

    fn get_reserved_block_count(&self) -> u64 {
        self.tail_reserved_block_count
            + self.changes.get_reserved_block_count()
            + self.snapshots.get_reserved_block_count()
    }

    /// Adds `changes` before the current ones of the map of `snapshot`, or of the live map.
    pub fn insert_earlier_changes(
        &mut self,
        snapshot: Option<SequenceNumber>,
        changes: impl IntoIterator<Item = Change>,
        freed: &mut Vec<Range<Address>>,
    ) {
        if let Some(snapshot) = snapshot {
            return self.snapshots.insert_earlier_changes(snapshot, changes, freed);
        }
        for change in changes {
            let later_changes =
                Vec::from_iter(std::iter::from_fn(|| self.changes.take_first_change(change.blocks.clone())));
            for change in [change].into_iter().chain(later_changes) {
                self.snapshots.insert_live_change(&mut self.changes, change, freed);
            }
        }
    }

    /// Whether checkpoints have work for the replica's snapshots although it gets no record: a deleted snapshot's map, or
    /// deferred changes. No writeback may be running, because it can still create the map of a deleted snapshot.
    fn has_snapshot_work(&mut self, tree: &Tree) -> bool {
        let retained = self.snapshots.get_retained();
        let is_deleted = |snapshot: &SequenceNumber| retained.binary_search(snapshot).is_err();
        self.may_have_deleted_maps =
            self.may_have_deleted_maps && tree.maps[&self.map].snapshot_maps.keys().any(is_deleted);
        let has_changes = !self.changes.is_empty() || self.snapshots.list_changes().next().is_some();
        self.health == Health::Usable
            && (self.may_have_deleted_maps
                || (has_changes && !retained.is_empty() && self.generation_bytes.is_none()))
    }

    fn apply_record(&mut self, record: &Record, source: DataSource, freed: &mut Vec<Range<Address>>) {
        match (record, source) {
            (Record::Append { entry, .. }, source) => {
                self.tail_reserved_block_count +=
                    count_reserved_blocks(entry, matches!(source, DataSource::Bypassed(_)));
                self.snapshots.handle_append(entry);
                if matches!(entry.operation, Operation::CreateSnapshot(_) | Operation::DeleteSnapshot(_)) {
                    self.snapshot_repetition.handle_change();
                }
                if !matches!(source, DataSource::Logged) {
                    self.tail_sources.insert(entry.position.sequence, source);
                }
            }
            (Record::Install { progress, .. }, source) => {
                source.list_install_changes(record, &mut |change| {
                    // A copy into a gap may be older than the lost version.
                    update_lost_blocks(
                        &mut self.lost_blocks,
                        &mut self.snapshots,
                        &change,
                        &source,
                        progress.is_none(),
                    );
                    self.snapshots.handle_copy(&change);
                    self.snapshots.insert_live_change(&mut self.changes, change, freed)
                })
            }
            (Record::InstallOlderVersions { versions, repaired_blocks }, source) => {
                match repaired_blocks.is_empty() {
                    true => self.snapshots.add_losses(&versions.losses),
                    false => self.snapshots.apply_repair(repaired_blocks, &versions.losses),
                }
                source.list_install_changes(record, &mut |change| {
                    if matches!(change.content, Content::Corrupt) {
                        self.snapshots.add_corrupt_version(change.blocks.clone());
                    }
                    self.snapshots.handle_copy(&change);
                    self.snapshots.insert_live_change(&mut self.changes, change, freed)
                });
            }
            _ => {}
        }
        let drops_tail = matches!(record, Record::Truncate(_) | Record::Skip { .. });
        let had_snapshots =
            !self.state.snapshots.is_empty() || self.snapshots.get_newest_snapshot().is_some();
        let mut has_snapshot_change = drops_tail || matches!(record, Record::ReleaseSnapshot(_));
        let first_damaged = self.state.first_damaged_entry;
        self.state.apply(record, |entry| {
            let source = self.tail_sources.remove(&entry.position.sequence).unwrap_or(DataSource::Logged);
            self.tail_reserved_block_count -=
                count_reserved_blocks(&entry, matches!(source, DataSource::Bypassed(_)));
            let is_damaged = first_damaged.is_some_and(|first| first <= entry.position.sequence);
            let corrupt_blocks = if is_damaged { source.list_corrupt_blocks(&entry) } else { Vec::new() };
            has_snapshot_change |= self.snapshots.handle_commit(&entry, freed);
            source.list_entry_changes(entry, &mut |change| {
                update_lost_blocks(&mut self.lost_blocks, &mut self.snapshots, &change, &source, true);
                self.snapshots.insert_live_change(&mut self.changes, change, freed)
            });
            self.lost_blocks.extend(corrupt_blocks.into_iter().map(|block| block..block + 1));
        });
        if has_snapshot_change {
            (self.are_snapshots_frozen, self.may_have_deleted_maps) = (false, true);
            self.snapshots.handle_state(&self.state, freed);
            if had_snapshots || !self.state.snapshots.is_empty() {
                self.snapshot_repetition.handle_change();
            }
        }
        if drops_tail {
            let first_dropped =
                self.state.tail.back().map_or(SequenceNumber(0), |entry| entry.position.sequence.next());
            free_sources(self.tail_sources.split_off(&first_dropped), freed);
            self.recount_tail_reservation();
        }
    }
}

/// `is_current` says that `change` has the latest version of its blocks.
fn update_lost_blocks(
    lost_blocks: &mut RangeSet<u64>,
    snapshots: &mut SnapshotChanges,
    change: &Change,
    source: &DataSource,
    is_current: bool,
) {
    match (&change.content, source) {
        _ if change.blocks.is_empty() => {}
        (Content::Corrupt, DataSource::Damaged(_)) => lost_blocks.insert(change.blocks.clone()),
        (Content::Corrupt, _) => {}
        _ if !lost_blocks.is_empty() => {
            for lost in lost_blocks.overlapping(&change.blocks) {
                snapshots.add_corrupt_version(
                    lost.start.max(change.blocks.start)..lost.end.min(change.blocks.end),
                );
            }
            if is_current {
                lost_blocks.remove(change.blocks.clone());
            }
        }
        _ => {}
    }
}

fn free_sources(sources: BTreeMap<SequenceNumber, DataSource>, freed: &mut Vec<Range<Address>>) {
    for source in sources.into_values() {
        if let DataSource::Bypassed(bypass) = source {
            freed.extend(bypass.runs);
        }
    }
}

/// What has happened since the last checkpoint started.
#[derive(Default)]
pub struct Generation {
    /// The time of the first record.
    pub start_time: Option<Timestamp>,
    /// The replicas with records. A deleted one stays listed.
    pub changed_replicas: Vec<ReplicaId>,
    deleted_maps: Vec<MapId>,
    /// The addresses of all data that bypassed the log, and of such data that is obsolete.
    pub bypassed: Vec<Range<Address>>,
    freed: Vec<Range<Address>>,
    /// Stands for the work of records that take little log.
    pub unlogged_bytes: u64,
}

/// A replica's state at the end of a generation.
pub struct FrozenReplica {
    pub map: MapId,
    /// Lacks the tail.
    pub state: messages::Replica,
    pub tail: Vec<(Entry, DataSource)>,
    /// The pages that are reserved for moving its stored versions to snapshot maps.
    pub reserved_page_count: u64,
}

#[derive(Default)]
pub struct Replicas {
    table: FxHashMap<ReplicaId, Replica>,
    pub generation: Generation,
    reserved_block_count: u64,
}

impl Replicas {
    pub fn get_replica(&self, id: ReplicaId) -> Option<&Replica> {
        self.table.get(&id)
    }

    pub fn get_replica_mut(&mut self, id: ReplicaId) -> Option<&mut Replica> {
        self.table.get_mut(&id)
    }

    pub fn list_ids(&self) -> Vec<ReplicaId> {
        let mut ids: Vec<_> = self.table.keys().copied().collect();
        ids.sort_unstable();
        ids
    }

    pub fn list_live_maps(&self) -> impl Iterator<Item = MapId> {
        self.table.values().map(|replica| replica.map)
    }

    pub fn list_states_mut(&mut self) -> impl Iterator<Item = (ReplicaId, &mut ReplicaState)> {
        self.table.iter_mut().map(|(id, replica)| (*id, &mut replica.state))
    }

    /// Returns the number of new blocks that the tails and the current generation may need.
    pub fn get_reserved_block_count(&self) -> u64 {
        self.reserved_block_count
    }

    pub fn count_logged_blocks(&self) -> u64 {
        let changes = self.table.values().flat_map(|replica| {
            replica.snapshots.list_changes().map(|(_, changes)| changes).chain([&replica.changes])
        });
        changes.map(ChangeMap::get_logged_block_count).sum()
    }

    /// Returns `None` if the replica has been deleted.
    pub fn find_map_owner(&self, live_map: MapId) -> Option<ReplicaId> {
        self.table.iter().find(|(_, replica)| replica.map == live_map).map(|(id, _)| *id)
    }

    /// See `Replica::has_snapshot_work`.
    pub fn list_replicas_with_snapshot_work(&mut self, tree: &Tree) -> Vec<ReplicaId> {
        let ids =
            self.table.iter_mut().filter_map(|(id, replica)| replica.has_snapshot_work(tree).then_some(*id));
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        ids
    }

    /// Calls `update`, which may change what the replica reserves, with the replica and the list of freed addresses.
    pub fn update_replica(
        &mut self,
        id: ReplicaId,
        update: impl FnOnce(&mut Replica, &mut Vec<Range<Address>>),
    ) {
        let replica = self.table.get_mut(&id).expect("an updated replica exists");
        self.reserved_block_count -= replica.get_reserved_block_count();
        update(replica, &mut self.generation.freed);
        self.reserved_block_count += replica.get_reserved_block_count();
    }

    pub fn insert_replica(&mut self, id: ReplicaId, replica: Replica) {
        self.remove_replica(id);
        self.reserved_block_count += replica.get_reserved_block_count();
        self.table.insert(id, replica);
    }

    fn remove_replica(&mut self, id: ReplicaId) {
        let Some(mut replica) = self.table.remove(&id) else { return };
        self.reserved_block_count -= replica.get_reserved_block_count();
        replica.changes.discard_all(&mut self.generation.freed);
        replica.snapshots.discard_changes(&mut self.generation.freed);
        free_sources(replica.tail_sources, &mut self.generation.freed);
        self.generation.deleted_maps.push(replica.map);
    }

    /// Passes `changes` to `Replica::insert_earlier_changes`, or frees them if the replica has been deleted.
    pub fn insert_earlier_changes(
        &mut self,
        live_map: MapId,
        snapshot: Option<SequenceNumber>,
        changes: Vec<Change>,
    ) {
        match self.find_map_owner(live_map) {
            Some(id) => self.update_replica(id, |replica, freed| {
                replica.insert_earlier_changes(snapshot, changes, freed)
            }),
            None => changes.into_iter().for_each(|change| change.discard(&mut self.generation.freed)),
        }
    }

    /// Makes the next checkpoint save the replica, and adds `size_bytes` to its share of the generation.
    pub fn mark_changed(&mut self, now: Timestamp, id: ReplicaId, size_bytes: u64) {
        self.generation.start_time.get_or_insert(now);
        let Some(replica) = self.table.get_mut(&id) else { return };
        if replica.generation_bytes.is_none() {
            self.generation.changed_replicas.push(id);
        }
        *replica.generation_bytes.get_or_insert(0) += size_bytes;
    }

    /// The caller also calls `mark_changed`.
    pub fn apply_action(
        &mut self,
        tree: &mut Tree,
        containers: &Containers,
        id: ReplicaId,
        action: &Action,
        source: DataSource,
    ) {
        match action {
            Action::Create(volume) => {
                let state = ReplicaState { volume: *volume, ..ReplicaState::default() };
                return self
                    .insert_replica(id, Replica::new(tree.create_map(), state, BTreeMap::new(), None));
            }
            Action::Delete => return self.remove_replica(id),
            _ => {}
        }
        let replica = self.table.get_mut(&id).expect("a record's replica exists");
        if let DataSource::Bypassed(bypass) = &source {
            for run in &bypass.runs {
                tree.get_map_mut(replica.map).containers.insert(containers.get_index(run.start));
                push_range(&mut self.generation.bypassed, run.clone());
            }
        }
        self.reserved_block_count -= replica.get_reserved_block_count();
        match action {
            Action::Apply(record) => replica.apply_record(record, source, &mut self.generation.freed),
            Action::MarkLostRecords => replica.state.has_lost_records = true,
            Action::ImportState(state) => {
                (replica.state, replica.are_snapshots_frozen) = ((**state).clone(), false);
                replica.may_have_deleted_maps = true;
                replica.snapshots.handle_state(state, &mut self.generation.freed);
            }
            Action::MarkDamaged(reason) => replica.damage = Some(reason.clone()),
            Action::Create(_) | Action::Delete => {}
        }
        self.reserved_block_count += replica.get_reserved_block_count();
    }

    /// Ends the generation: moves its changes to the maps, and returns the states to save.
    pub fn freeze_generation(&mut self, tree: &mut Tree) -> Vec<FrozenReplica> {
        let Generation { changed_replicas, deleted_maps, freed, .. } = std::mem::take(&mut self.generation);
        tree.freed.extend(freed);
        for map in deleted_maps {
            tree.get_map_mut(map).frozen_snapshots = Default::default();
            tree.discard_snapshot_maps(map, |_, _| true);
            tree.set_owner(map, Owner::Garbage);
        }
        let freeze_replica = |id| {
            let replica = self.table.get_mut(&id)?;
            replica.generation_bytes.take()?;
            self.reserved_block_count -= replica.get_reserved_block_count();
            let map = tree.get_map_mut(replica.map);
            map.frozen_changes = std::mem::take(&mut replica.changes);
            map.changed_snapshot_maps.clear();
            map.frozen_committed = replica.state.committed.sequence;
            if *map.frozen_snapshots != *replica.snapshots.get_retained() {
                (map.frozen_snapshots, map.are_snapshot_maps_settled) =
                    (replica.snapshots.get_retained().into(), false);
            }
            replica.snapshot_repetition.end_generation(&replica.state);
            let (snapshot_changes, reserved_page_count) = replica.snapshots.take_changes(&replica.state);
            for (snapshot, changes) in snapshot_changes {
                let id = tree.get_or_create_snapshot_map(replica.map, snapshot);
                tree.get_map_mut(id).frozen_changes = changes;
            }
            self.reserved_block_count += replica.get_reserved_block_count();
            let get_source = |entry: &Entry| {
                replica.tail_sources.get(&entry.position.sequence).cloned().unwrap_or(DataSource::Logged)
            };
            let keeps_snapshots = std::mem::replace(&mut replica.are_snapshots_frozen, true)
                && !replica.state.snapshots.is_empty();
            Some(FrozenReplica {
                map: replica.map,
                state: messages::Replica {
                    lost_blocks: replica.lost_blocks.iter().map(Into::into).collect(),
                    lost_versions: replica
                        .snapshots
                        .lost_versions
                        .find_losses(ALL_BLOCKS)
                        .map(Into::into)
                        .collect(),
                    ..encode_state(id, &replica.state, replica.damage.clone(), keeps_snapshots)
                },
                tail: replica.state.tail.iter().map(|entry| (entry.clone(), get_source(entry))).collect(),
                reserved_page_count,
            })
        };
        changed_replicas.into_iter().filter_map(freeze_replica).collect()
    }
}
