//! The stores of one shard, one on each disk of the node, as one `ReplicaStore`.
//!
//! A replica is in one store, and every call and event for it concerns that store alone. So a disk that
//! fails, hangs or is absent affects no replica of another disk.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;
use voldrain_types::{DiskKey, ReplicaId, SequenceNumber, VolumeId};

use crate::{DiskActivity, LogIndex, Record, ReplicaState, ReplicaStore, ScanMode, StoreEvent, Urgency};

pub struct StoreSet<S> {
    /// The first is that of the data directory.
    stores: Vec<(DiskKey, S)>,
    /// The index in `stores` of each replica.
    store_indexes: FxHashMap<ReplicaId, usize>,
    /// The failures of the replicas of removed stores.
    events: VecDeque<StoreEvent>,
}

impl<S: ReplicaStore> StoreSet<S> {
    pub fn new(data_directory_store: S) -> Self {
        let mut set = Self { stores: Vec::new(), store_indexes: Default::default(), events: VecDeque::new() };
        set.add_store(DiskKey::DataDirectory, data_directory_store);
        set
    }

    pub fn add_store(&mut self, disk: DiskKey, store: S) {
        assert!(self.find_store(disk).is_none(), "{disk:?} has two stores in one shard");
        for replica in store.list_replicas() {
            self.store_indexes.entry(replica).or_insert(self.stores.len());
        }
        self.stores.push((disk, store));
    }

    /// Returns the store of an additional disk. Each of its replicas fails.
    pub fn remove_store(&mut self, disk: DiskKey) -> Option<S> {
        let removed_index = self.find_index(disk).filter(|_| disk != DiskKey::DataDirectory)?;
        let removed = self.store_indexes.extract_if(|_, index| *index == removed_index);
        let mut replicas = Vec::from_iter(removed.map(|(replica, _)| replica));
        replicas.sort_unstable();
        let build_event = |replica| StoreEvent::Failed { replica, reason: "its disk was closed".to_owned() };
        self.events.extend(replicas.into_iter().map(build_event));
        self.store_indexes.values_mut().for_each(|index| *index -= usize::from(*index > removed_index));
        Some(self.stores.remove(removed_index).1)
    }

    pub fn find_store(&self, disk: DiskKey) -> Option<&S> {
        self.find_index(disk).map(|index| &self.stores[index].1)
    }

    pub fn find_store_mut(&mut self, disk: DiskKey) -> Option<&mut S> {
        self.find_index(disk).map(|index| &mut self.stores[index].1)
    }

    pub fn iter_stores_mut(&mut self) -> impl Iterator<Item = (DiskKey, &mut S)> {
        self.stores.iter_mut().map(|(disk, store)| (*disk, store))
    }

    fn find_index(&self, disk: DiskKey) -> Option<usize> {
        self.stores.iter().position(|(other, _)| *other == disk)
    }

    /// The data directory's store answers for a replica that no store has.
    fn get_index(&self, replica: ReplicaId) -> usize {
        self.store_indexes.get(&replica).copied().unwrap_or_default()
    }

    fn get_store(&self, replica: ReplicaId) -> &S {
        &self.stores[self.get_index(replica)].1
    }

    fn get_store_mut(&mut self, replica: ReplicaId) -> &mut S {
        let index = self.get_index(replica);
        &mut self.stores[index].1
    }
}

impl<S: ReplicaStore> ReplicaStore for StoreSet<S> {
    fn list_replicas(&self) -> Vec<ReplicaId> {
        let mut replicas = Vec::from_iter(self.store_indexes.keys().copied());
        replicas.sort_unstable();
        replicas
    }

    fn get_state(&self, replica: ReplicaId) -> Option<&ReplicaState> {
        self.stores[*self.store_indexes.get(&replica)?].1.get_state(replica)
    }

    fn is_damaged(&self, replica: ReplicaId) -> bool {
        self.get_store(replica).is_damaged(replica)
    }

    fn find_lost_blocks(&self, replica: ReplicaId, first_block: u64) -> Option<Range<u64>> {
        self.get_store(replica).find_lost_blocks(replica, first_block)
    }

    fn has_weak_checksums(&self, replica: ReplicaId) -> bool {
        self.get_store(replica).has_weak_checksums(replica)
    }

    fn find_damaged_snapshot_blocks(&self, replica: ReplicaId, first_block: u64) -> Option<Range<u64>> {
        self.get_store(replica).find_damaged_snapshot_blocks(replica, first_block)
    }

    fn get_snapshot_bytes(&self, replica: ReplicaId, snapshot: SequenceNumber) -> u64 {
        self.get_store(replica).get_snapshot_bytes(replica, snapshot)
    }

    fn get_used_bytes(&self, replica: ReplicaId) -> u64 {
        self.get_store(replica).get_used_bytes(replica)
    }

    fn find_nonzero_blocks(&self, replica: ReplicaId, blocks: Range<u64>) -> Range<u64> {
        self.get_store(replica).find_nonzero_blocks(replica, blocks)
    }

    fn create_replica(&mut self, replica: ReplicaId, volume: VolumeId) {
        self.open_replica(replica, volume, DiskKey::DataDirectory);
    }

    /// A record that has passed through an older release lacks its disk, so a replica is used where it exists.
    fn open_replica(&mut self, replica: ReplicaId, volume: VolumeId, disk: DiskKey) {
        let Some(index) = self.find_index(disk) else { return };
        let store = &mut self.stores[index].1;
        if store.get_state(replica).is_some() || !self.store_indexes.contains_key(&replica) {
            store.open_replica(replica, volume, disk);
            self.store_indexes.insert(replica, index);
        }
    }

    fn delete_replica(&mut self, replica: ReplicaId) -> Option<LogIndex> {
        let index = self.store_indexes.remove(&replica)?;
        self.stores[index].1.delete_replica(replica)
    }

    fn submit_record(&mut self, replica: ReplicaId, record: Record) -> LogIndex {
        match self.store_indexes.get(&replica) {
            Some(&index) => self.stores[index].1.submit_record(replica, record),
            None => LogIndex(u64::MAX),
        }
    }

    fn start_read(&mut self, tag: u64, replica: ReplicaId, blocks: Range<u64>) {
        if let Some(&index) = self.store_indexes.get(&replica) {
            self.stores[index].1.start_read(tag, replica, blocks);
        }
    }

    fn start_scan(
        &mut self,
        tag: u64,
        replica: ReplicaId,
        blocks: Range<u64>,
        mode: ScanMode,
        max_bytes: usize,
        urgency: Urgency,
    ) {
        self.get_store_mut(replica).start_scan(tag, replica, blocks, mode, max_bytes, urgency);
    }

    fn is_congested(&self, urgency: Urgency) -> bool {
        self.is_disk_congested(DiskKey::DataDirectory, urgency)
    }

    fn get_activity(&self) -> DiskActivity {
        self.get_disk_activity(DiskKey::DataDirectory)
    }

    fn list_disks(&self) -> Vec<DiskKey> {
        self.stores.iter().map(|(disk, _)| *disk).collect()
    }

    fn get_disk(&self, replica: ReplicaId) -> DiskKey {
        self.stores[self.get_index(replica)].0
    }

    fn is_disk_congested(&self, disk: DiskKey, urgency: Urgency) -> bool {
        self.find_store(disk).is_some_and(|store| store.is_congested(urgency))
    }

    fn get_disk_activity(&self, disk: DiskKey) -> DiskActivity {
        self.find_store(disk).map(S::get_activity).unwrap_or_default()
    }

    fn set_probe_rate(&mut self, disk: DiskKey, iops: u32) {
        if let Some(store) = self.find_store_mut(disk) {
            store.set_probe_rate(disk, iops);
        }
    }

    fn set_awaited(&mut self, replica: ReplicaId, is_awaited: bool) {
        self.get_store_mut(replica).set_awaited(replica, is_awaited);
    }

    fn is_waiting_for_space(&self, replica: ReplicaId) -> bool {
        self.get_store(replica).is_waiting_for_space(replica)
    }

    fn has_unreadable_log(&self, disk: DiskKey) -> bool {
        self.find_store(disk).is_some_and(|store| store.has_unreadable_log(disk))
    }

    fn may_have_unreadable_records(&self, replica: ReplicaId) -> bool {
        self.get_store(replica).may_have_unreadable_records(replica)
    }

    fn discard_unreadable_log(&mut self, disk: DiskKey) {
        self.find_store_mut(disk).into_iter().for_each(|store| store.discard_unreadable_log(disk));
    }

    fn get_written_frame_end(&self, disk: DiskKey) -> u64 {
        self.find_store(disk).map_or(0, |store| store.get_written_frame_end(disk))
    }

    fn mark_lost_frames(&mut self, disk: DiskKey, frame_end: u64) -> bool {
        self.find_store_mut(disk).is_some_and(|store| store.mark_lost_frames(disk, frame_end))
    }

    fn poll_event(&mut self) -> Option<StoreEvent> {
        if let Some(event) = self.events.pop_front() {
            return Some(event);
        }
        for (index, (_, store)) in self.stores.iter_mut().enumerate() {
            while let Some(event) = store.poll_event() {
                let (StoreEvent::ReplicaDurable { replica, .. } | StoreEvent::Failed { replica, .. }) =
                    &event
                else {
                    return Some(event);
                };
                // An unused copy of the replica on another disk says nothing about the one in use.
                if self.store_indexes.get(replica).is_none_or(|used_index| *used_index == index) {
                    return Some(event);
                }
            }
        }
        None
    }
}
