//! Helpers that run a store's requests inline.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use voldrain_disk_io::{Buffer, MemoryDisk, OpenMode};
use voldrain_engine::{Disk, FileLocation, Store, StoreConfig, StoreError};
use voldrain_storage::*;
use voldrain_types::{
    BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, Snapshot, SnapshotKind, Timestamp, VolumeId,
};

pub const REPLICA: ReplicaId = ReplicaId(1);
pub const OTHER_REPLICA: ReplicaId = ReplicaId(2);
pub const MIB: u64 = 1 << 20;

pub fn try_open_with(disk: &MemoryDisk, config: StoreConfig) -> Result<Store, StoreError> {
    Store::open_or_create(disk.open_root(), Disk::new_unpaced(), config)
}

pub fn try_open_store(disk: &MemoryDisk) -> Result<Store, StoreError> {
    try_open_with(disk, StoreConfig::new_small())
}

pub fn open_store(disk: &MemoryDisk) -> Store {
    try_open_store(disk).unwrap()
}

/// Returns a new disk and its store, which has `REPLICA`.
pub fn create_store_with(seed: u64, config: StoreConfig) -> (MemoryDisk, Store) {
    let disk = MemoryDisk::new(seed);
    let mut store = try_open_with(&disk, config).unwrap();
    store.create_replica(REPLICA, VolumeId(1));
    run_until_idle(&mut store);
    (disk, store)
}

pub fn create_store(seed: u64) -> (MemoryDisk, Store) {
    create_store_with(seed, StoreConfig::new_small())
}

pub fn reopen_after_power_loss(disk: &MemoryDisk, store: Store) -> Store {
    drop(store);
    disk.lose_power();
    open_store(disk)
}

pub fn stop_store(mut store: Store) {
    store.begin_shutdown();
    store.run_requests();
    assert!(store.is_stopped());
}

/// Returns blocks that repeat `pattern`.
pub fn build_data(pattern: u64, block_count: u64) -> Bytes {
    pattern.to_le_bytes().repeat(block_count as usize * BLOCK_SIZE / 8).into()
}

pub fn build_write(first_block: u64, block_count: u64, pattern: u64) -> Operation {
    Operation::Write { first_block, data: build_data(pattern, block_count) }
}

pub fn build_entry(store: &Store, replica: ReplicaId, operation: Operation) -> Entry {
    let sequence = store.get_state(replica).unwrap().get_last_position().sequence.next();
    Entry { position: Position { epoch: Epoch(1), sequence }, operation }
}

/// Adds an entry to the tail without committing it.
pub fn append_operation(store: &mut Store, replica: ReplicaId, operation: Operation) -> Entry {
    let entry = build_entry(store, replica, operation);
    store.submit_record(replica, Record::Append { entry: entry.clone(), committed: SequenceNumber(0) });
    entry
}

pub fn commit_operation(store: &mut Store, replica: ReplicaId, operation: Operation) -> LogIndex {
    let entry = build_entry(store, replica, operation);
    store.submit_record(replica, Record::Append { committed: entry.position.sequence, entry })
}

pub fn commit_write(store: &mut Store, replica: ReplicaId, first_block: u64, pattern: u64) -> LogIndex {
    commit_operation(store, replica, build_write(first_block, 1, pattern))
}

pub fn install_extent(store: &mut Store, blocks: Range<u64>, stamp: u64, content: ExtentContent) -> LogIndex {
    let extents = vec![Extent { blocks, stamp: SequenceNumber(stamp), content }];
    store.submit_record(REPLICA, Record::Install { extents, progress: None, source: None })
}

/// Installs `data` from a source that has no later write of `blocks` than number 1.
pub fn install_repair(store: &mut Store, blocks: Range<u64>, data: Bytes) {
    let extents = vec![Extent { blocks, stamp: SequenceNumber(1), content: ExtentContent::Data(data) }];
    let source = Some(CopySource { covered_through: SequenceNumber(u64::MAX), ..CopySource::default() });
    store.submit_record(REPLICA, Record::Install { extents, progress: None, source });
}

pub fn take_events(store: &mut Store) -> Vec<StoreEvent> {
    std::iter::from_fn(|| store.poll_event()).collect()
}

pub fn run_until_idle(store: &mut Store) -> Vec<StoreEvent> {
    store.run_requests();
    take_events(store)
}

/// Advances `now` by `duration`, and wakes the store only when its timeout says so.
pub fn run_for(store: &mut Store, now: &mut Timestamp, duration: Duration) -> Vec<StoreEvent> {
    let (end, mut events) = (*now + duration, Vec::new());
    loop {
        store.set_time(*now);
        events.extend(run_until_idle(store));
        match store.get_timeout().filter(|timeout| *now + *timeout <= end) {
            Some(timeout) => *now += timeout.max(Duration::from_micros(1)),
            None => break,
        }
    }
    *now = end;
    events
}

pub fn write_checkpoint(store: &mut Store) -> Vec<StoreEvent> {
    store.request_checkpoint();
    run_until_idle(store)
}

pub fn is_durable(events: &[StoreEvent], expected_replica: ReplicaId, expected_index: LogIndex) -> bool {
    events.iter().any(|event| {
        matches!(event, StoreEvent::ReplicaDurable { replica, index, .. } if *replica == expected_replica && *index >= expected_index)
    })
}

pub fn list_failed_replicas(events: &[StoreEvent]) -> Vec<ReplicaId> {
    let get_replica = |event: &StoreEvent| match event {
        StoreEvent::Failed { replica, .. } => Some(*replica),
        _ => None,
    };
    events.iter().filter_map(get_replica).collect()
}

pub fn read_blocks(store: &mut Store, replica: ReplicaId, blocks: Range<u64>) -> Result<Bytes, Vec<u64>> {
    store.start_read(0, replica, blocks);
    let get_result = |event| match event {
        StoreEvent::ReadFinished { result, .. } => Some(result),
        _ => None,
    };
    run_until_idle(store).into_iter().find_map(get_result).unwrap()
}

pub fn scan_prefix(
    store: &mut Store,
    replica: ReplicaId,
    blocks: Range<u64>,
    mode: ScanMode,
    max_bytes: usize,
) -> ScanResult {
    store.start_scan(0, replica, blocks, mode, max_bytes, Urgency::Normal);
    let get_result = |event| match event {
        StoreEvent::ScanFinished { result, .. } => Some(result),
        _ => None,
    };
    run_until_idle(store).into_iter().find_map(get_result).unwrap()
}

fn list_scan_results(store: &mut Store, replica: ReplicaId, mode: ScanMode) -> Vec<ScanResult> {
    let (mut results, mut block) = (Vec::new(), 0);
    while block < ALL_BLOCKS.end {
        let result = scan_prefix(store, replica, block..ALL_BLOCKS.end, mode, 21 * BLOCK_SIZE);
        assert!(result.next_block > block);
        block = result.next_block;
        results.push(result);
    }
    results
}

pub fn scan_all_blocks(store: &mut Store, replica: ReplicaId, mode: ScanMode) -> Vec<Extent> {
    list_scan_results(store, replica, mode).into_iter().flat_map(|result| result.extents).collect()
}

pub fn scan_older_versions(store: &mut Store, replica: ReplicaId, mode: ScanMode) -> OlderVersions {
    let mut versions = OlderVersions::default();
    for ScanResult { older_versions, .. } in list_scan_results(store, replica, mode) {
        versions.extents.extend(older_versions.extents);
        versions.losses.extend(older_versions.losses);
    }
    versions
}

pub fn build_snapshot(sequence: SequenceNumber) -> Snapshot {
    let (uuid, name) = (uuid::Uuid::from_u64_pair(1, sequence.0), format!("snapshot-{sequence}"));
    Snapshot {
        sequence,
        uuid,
        name,
        created_at_ms: 1000 + sequence.0,
        size_bytes: 1 << 30,
        epoch: Epoch(1),
        kind: SnapshotKind::Scheduled,
    }
}

pub fn select_changes_after(sequence: u64) -> ScanMode {
    ScanMode::Changes { after: SequenceNumber(sequence), through: SequenceNumber(u64::MAX) }
}

/// Overwrites bytes within one block of a file, durably.
pub fn overwrite_file(disk: &MemoryDisk, name: &str, offset: u64, data: &[u8]) {
    let file = disk.open_root().open_file(name, OpenMode::Existing).unwrap();
    let block_offset = offset / BLOCK_SIZE as u64 * BLOCK_SIZE as u64;
    let mut block = Buffer::copy_from(&file.read_bytes(block_offset, BLOCK_SIZE).unwrap());
    block[(offset - block_offset) as usize..][..data.len()].copy_from_slice(data);
    file.write_durably_at(&[block.freeze()], block_offset).unwrap();
}

pub fn erase_block(disk: &MemoryDisk, location: &FileLocation) {
    overwrite_file(disk, &location.file_name, location.offset, &[0; BLOCK_SIZE]);
}
