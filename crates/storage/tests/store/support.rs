//! Helpers that run a store's jobs inline.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, VolumeId};

pub const REPLICA: ReplicaId = ReplicaId(1);
pub const OTHER_REPLICA: ReplicaId = ReplicaId(2);

pub fn try_open_store(disk: &MemoryFileSystem) -> Result<DiskStore, StoreError> {
    DiskStore::open(Arc::new(disk.clone()), StoreConfig::new_small())
}

pub fn open_store(disk: &MemoryFileSystem) -> DiskStore {
    try_open_store(disk).unwrap()
}

/// Returns a new disk and its store, which has `REPLICA`.
pub fn create_store(seed: u64) -> (MemoryFileSystem, DiskStore) {
    let disk = MemoryFileSystem::new(seed);
    let mut store = open_store(&disk);
    store.create_replica(REPLICA, VolumeId(1));
    run_until_idle(&mut store);
    (disk, store)
}

pub fn reopen_after_power_loss(disk: &MemoryFileSystem, store: DiskStore) -> DiskStore {
    drop(store);
    disk.lose_power();
    open_store(disk)
}

/// Returns blocks that repeat `pattern`.
pub fn build_data(pattern: u64, block_count: u64) -> Bytes {
    pattern.to_le_bytes().repeat(block_count as usize * BLOCK_SIZE / 8).into()
}

pub fn build_entry(store: &DiskStore, replica: ReplicaId, operation: Operation) -> Entry {
    let sequence = store.get_state(replica).unwrap().get_last_position().sequence.next();
    Entry { position: Position { epoch: Epoch(1), sequence }, operation }
}

pub fn commit_operation(store: &mut DiskStore, replica: ReplicaId, operation: Operation) -> LogIndex {
    let entry = build_entry(store, replica, operation);
    store.submit_record(replica, Record::Append { committed: entry.position.sequence, entry })
}

pub fn commit_write(store: &mut DiskStore, replica: ReplicaId, first_block: u64, pattern: u64) -> LogIndex {
    commit_operation(store, replica, Operation::Write { first_block, data: build_data(pattern, 1) })
}

pub fn run_until_idle(store: &mut DiskStore) -> Vec<StoreEvent> {
    store.run_jobs();
    std::iter::from_fn(|| store.poll_event()).collect()
}

pub fn write_checkpoint(store: &mut DiskStore) -> Vec<StoreEvent> {
    store.request_checkpoint();
    run_until_idle(store)
}

pub fn list_failed_replicas(events: &[StoreEvent]) -> Vec<ReplicaId> {
    let get_replica = |event: &StoreEvent| match event {
        StoreEvent::Failed { replica, .. } => Some(*replica),
        _ => None,
    };
    events.iter().filter_map(get_replica).collect()
}

pub fn read_blocks(store: &mut DiskStore, replica: ReplicaId, blocks: Range<u64>) -> Result<Bytes, Vec<u64>> {
    store.start_read(0, replica, blocks);
    let get_result = |event| match event {
        StoreEvent::ReadFinished { result, .. } => Some(result),
        _ => None,
    };
    run_until_idle(store).into_iter().find_map(get_result).unwrap()
}

pub fn scan_prefix(
    store: &mut DiskStore,
    replica: ReplicaId,
    blocks: Range<u64>,
    mode: ScanMode,
    max_bytes: usize,
) -> ScanResult {
    store.start_scan(0, replica, blocks, mode, max_bytes);
    let get_result = |event| match event {
        StoreEvent::ScanFinished { result, .. } => Some(result),
        _ => None,
    };
    run_until_idle(store).into_iter().find_map(get_result).unwrap()
}

pub fn scan_all_blocks(store: &mut DiskStore, replica: ReplicaId, mode: ScanMode) -> Vec<Extent> {
    let (mut extents, mut block) = (Vec::new(), 0);
    while block < ALL_BLOCKS.end {
        let result = scan_prefix(store, replica, block..ALL_BLOCKS.end, mode, 5 * BLOCK_SIZE);
        assert!(result.next_block > block);
        block = result.next_block;
        extents.extend(result.extents);
    }
    extents
}

pub fn select_changes_after(sequence: u64) -> ScanMode {
    ScanMode::Changes { after: SequenceNumber(sequence), through: SequenceNumber(u64::MAX) }
}
