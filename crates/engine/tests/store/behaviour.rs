//! Scenarios on a disk that returns what was written.

use std::time::Duration;

use voldrain_disk_io::MemoryDisk;
use voldrain_engine::{Disk, Store, StoreConfig, StoreError};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, Epoch, FillProgress, Position, ReplicaId, SequenceNumber, VolumeId};

use crate::support::*;

pub const BLOCKS_IN_100_GIB: u64 = (100 << 30) / BLOCK_SIZE as u64;

#[test]
fn second_open_of_a_directory_is_refused() {
    let (disk, store) = create_store(1);
    assert!(matches!(try_open_store(&disk), Err(StoreError::Locked)));
    drop(store);
    assert!(try_open_store(&disk).is_ok());
}

#[test]
fn empty_directory_is_not_formatted_unless_that_is_requested() {
    let disk = MemoryDisk::new(1);
    let result = Store::open(disk.open_root(), Disk::new(), StoreConfig::new_small());
    assert!(matches!(result, Err(StoreError::NotFormatted)));
    assert_eq!(disk.open_root().list_files().unwrap(), [""; 0]);
}

#[test]
fn creating_replicas_takes_one_sync_and_no_block() {
    let mut store = open_store(&MemoryDisk::new(1));
    let sync_count = store.get_statistics().log_sync_count;
    (0..450).for_each(|id| store.create_replica(ReplicaId(id), VolumeId(id)));
    let events = run_until_idle(&mut store);
    assert!((0..450).all(|id| is_durable(&events, ReplicaId(id), LogIndex(id + 1))));
    assert_eq!(store.get_statistics().log_sync_count, sync_count + 1);
    write_checkpoint(&mut store);
    assert_eq!(store.get_statistics().space.used_bytes, 0);
}

#[test]
fn commit_record_is_written_without_an_event() {
    let (disk, mut store) = create_store(1);
    append_operation(&mut store, REPLICA, build_write(0, 1, 7));
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(0, 1)));
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(1)));
    assert_eq!(run_until_idle(&mut store), []);
    drop(store);
    assert_eq!(read_blocks(&mut open_store(&disk), REPLICA, 0..1), Ok(build_data(7, 1)));
}

#[test]
fn commit_record_waits_for_the_write_delay() {
    let commit_write_delay = Duration::from_secs(1);
    let (_disk, mut store) =
        create_store_with(1, StoreConfig { commit_write_delay, ..StoreConfig::new_small() });
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(0)));
    assert!(store.poll_request().is_none());
    assert_eq!(store.get_timeout(), Some(commit_write_delay));
    store.set_time(commit_write_delay);
    assert!(store.poll_request().is_some());
}

#[test]
fn idle_store_sets_no_timer() {
    let (_disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    run_for(&mut store, &mut Duration::default(), Duration::from_secs(60));
    assert_eq!((store.get_statistics().dirty_bytes, store.get_timeout()), (0, None));
}

#[test]
fn shutdown_makes_a_commit_record_durable() {
    for seed in 0..20 {
        let config = StoreConfig { commit_write_delay: Duration::from_secs(1), ..StoreConfig::new_small() };
        let (disk, mut store) = create_store_with(seed, config);
        append_operation(&mut store, REPLICA, Operation::StartEpoch);
        store.run_requests();
        store.submit_record(REPLICA, Record::Commit(SequenceNumber(1)));
        stop_store(store);
        disk.lose_power();
        assert!(open_store(&disk).get_state(REPLICA).unwrap().tail.is_empty());
    }
}

#[test]
fn stalled_replica_does_not_pin_the_log() {
    let (disk, mut store) = create_store(1);
    let entry = append_operation(&mut store, REPLICA, build_write(0, 1, 7));
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    for pattern in 0..2000 {
        let index = commit_write(&mut store, OTHER_REPLICA, 0, pattern);
        assert!(is_durable(&run_until_idle(&mut store), OTHER_REPLICA, index));
    }
    assert!(disk.get_allocated_bytes("journal-") <= StoreConfig::new_small().max_log_bytes + 32 * 1024);
    assert_eq!(reopen_after_power_loss(&disk, store).get_state(REPLICA).unwrap().tail, [entry]);
}

#[test]
fn one_scan_finds_the_only_change_in_a_large_replica_with_three_reads() {
    let (disk, mut store) = create_store(1);
    for block in (0..BLOCKS_IN_100_GIB).step_by(20_000) {
        commit_write(&mut store, REPLICA, block, 7);
    }
    let after = store.get_state(REPLICA).unwrap().committed.sequence;
    commit_write(&mut store, REPLICA, 12_345_678, 8);
    stop_store(store);
    let mut store = open_store(&disk);
    let content = ExtentContent::Data(build_data(8, 1));
    let extents = vec![Extent { blocks: 12_345_678..12_345_679, stamp: after.next(), content }];
    let result = scan_prefix(&mut store, REPLICA, ALL_BLOCKS, select_changes_after(after.0), 1 << 20);
    assert_eq!(
        result,
        ScanResult {
            older_versions: OlderVersions::default(),
            extents,
            next_block: ALL_BLOCKS.end,
            has_read_error: false,
            has_weak_checksums: Some(false)
        }
    );
    assert!(store.get_statistics().io.read_count <= 3);
}

#[test]
fn scans_select_by_stamp_in_memory_and_on_disk() {
    let (_disk, mut store) = create_store(1);
    (0..3).for_each(|block| _ = commit_write(&mut store, REPLICA, block, 7));
    let build_extent =
        |block: u64, content| Extent { blocks: block..block + 1, stamp: SequenceNumber(block + 1), content };
    let checksums = ExtentContent::Checksums(vec![crc_fast::crc32_iscsi(&build_data(7, 1))]);
    for _ in 0..2 {
        let mode = ScanMode::Changes { after: SequenceNumber(1), through: SequenceNumber(2) };
        assert_eq!(
            scan_all_blocks(&mut store, REPLICA, mode),
            [build_extent(1, ExtentContent::Data(build_data(7, 1)))]
        );
        assert_eq!(
            scan_all_blocks(&mut store, REPLICA, ScanMode::Checksums),
            [0, 1, 2].map(|block| build_extent(block, checksums.clone()))
        );
        assert_eq!(scan_prefix(&mut store, REPLICA, ALL_BLOCKS, ScanMode::Contents, 0).next_block, 1);
        write_checkpoint(&mut store);
    }
}

#[test]
fn uncached_read_fetches_data_and_leaf_at_once_and_then_needs_no_request() {
    let (_disk, mut store) = create_store(1);
    commit_operation(&mut store, REPLICA, build_write(10, 2, 7));
    write_checkpoint(&mut store);
    store.evict_caches();
    store.start_read(1, REPLICA, 10..12);
    let requests: Vec<_> = std::iter::from_fn(|| store.poll_request()).collect();
    assert_eq!(requests.len(), 2);
    requests.into_iter().for_each(|request| store.handle_completion(request.execute()));
    store.start_read(2, REPLICA, 10..12);
    assert_eq!(
        take_events(&mut store),
        [1, 2].map(|tag| StoreEvent::ReadFinished {
            tag,
            result: Ok(build_data(7, 2)),
            weak_blocks: Vec::new()
        })
    );
}

#[test]
fn writes_enter_the_cache_only_while_their_replica_is_read() {
    let config = StoreConfig { cache_bytes: 1 << 20, max_unread_block_count: 32, ..StoreConfig::new_small() };
    let (_disk, mut store) = create_store_with(1, config);
    // Writes `blocks`, and returns the number of disk reads for the last of them.
    let mut count_disk_reads = |blocks: std::ops::Range<u64>| {
        for first_block in blocks.clone().step_by(2) {
            commit_operation(&mut store, REPLICA, build_write(first_block, 2, 7));
        }
        write_checkpoint(&mut store);
        let previous_count = store.get_statistics().disk_read_count;
        assert!(read_blocks(&mut store, REPLICA, blocks.end - 1..blocks.end).is_ok());
        store.get_statistics().disk_read_count - previous_count
    };
    assert_eq!([0..32, 32..66, 66..68].map(&mut count_disk_reads), [0, 1, 0]);
}

#[test]
fn cache_does_not_hide_a_later_change() {
    let changes = [
        (build_write(0, 1, 2), 2),
        (build_write(0, 32, 3), 3),
        (Operation::Zero { first_block: 0, block_count: 1 << 20 }, 0),
    ];
    for (operation, expected_pattern) in changes {
        let (_disk, mut store) = create_store(1);
        commit_write(&mut store, REPLICA, 0, 1);
        write_checkpoint(&mut store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(1, 1)));
        commit_operation(&mut store, REPLICA, operation);
        for _ in 0..2 {
            assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(expected_pattern, 1)));
            write_checkpoint(&mut store);
        }
    }
}

#[test]
fn read_that_overlaps_writeback_reports_no_corruption() {
    let (_disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    write_checkpoint(&mut store);
    store.evict_caches();
    store.start_read(0, REPLICA, 0..1);
    let requests: Vec<_> = std::iter::from_fn(|| store.poll_request()).collect();
    for pattern in 8..12 {
        commit_write(&mut store, REPLICA, 0, pattern);
        write_checkpoint(&mut store);
    }
    requests.into_iter().for_each(|request| store.handle_completion(request.execute()));
    assert_eq!(
        run_until_idle(&mut store),
        [StoreEvent::ReadFinished { tag: 0, result: Ok(build_data(11, 1)), weak_blocks: Vec::new() }]
    );
}

#[test]
fn block_at_a_very_high_index_is_stored() {
    let (disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, u64::MAX - 1, 7);
    write_checkpoint(&mut store);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, u64::MAX - 1..u64::MAX), Ok(build_data(7, 1)));
}

#[test]
fn imported_state_survives_a_crash() {
    let (disk, mut store) = create_store(1);
    let get_position = |sequence| Position { epoch: Epoch(3), sequence: SequenceNumber(sequence) };
    let state = ReplicaState {
        fill_progress: FillProgress { id: 7, next_block: 9 },
        snapshots: vec![build_snapshot(SequenceNumber(2))],
        released_snapshots: vec![SequenceNumber(2)],
        volume: VolumeId(1),
        fenced_epoch: Epoch(4),
        committed: get_position(20),
        tail: [Entry { position: get_position(21), operation: build_write(0, 8, 7) }].into(),
        delta_start: Some(get_position(5)),
        gaps: vec![Gap { blocks: 3..9, after: SequenceNumber(6) }],
        gap_end: get_position(10),
        has_lost_records: true,
        source_positions: vec![get_position(30)],
        backfilled_block_count: 2,
        comparison_epoch: Some(Epoch(0)),
        first_damaged_entry: None,
        salvage_bounds: Some(SalvageBounds {
            covered_through: SequenceNumber(1),
            max_stamp: SequenceNumber(2),
        }),
        lineage: Lineage { epoch_ends: vec![Position::default()] },
    };
    let index = store.import_state(REPLICA, state.clone());
    assert!(is_durable(&run_until_idle(&mut store), REPLICA, index));
    for _ in 0..2 {
        store = reopen_after_power_loss(&disk, store);
        assert_eq!(store.get_state(REPLICA), Some(&state));
        write_checkpoint(&mut store);
    }
}

#[test]
fn failed_log_write_is_never_reported_durable() {
    let (disk, mut store) = create_store(1);
    disk.set_next_flush_failing(true);
    commit_write(&mut store, REPLICA, 0, 7);
    assert!(matches!(run_until_idle(&mut store)[..], [StoreEvent::Failed { replica: REPLICA, .. }]));
    assert!(!store.is_damaged(REPLICA));
    let write_count = disk.get_counts().write_count;
    commit_write(&mut store, REPLICA, 0, 8);
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    assert!(matches!(write_checkpoint(&mut store)[..], [StoreEvent::Failed { replica: OTHER_REPLICA, .. }]));
    assert_eq!(disk.get_counts().write_count, write_count);
}

#[test]
fn restart_after_a_failed_flush_does_not_trust_the_device_cache() {
    for seed in 0..20 {
        let (disk, mut store) = create_store(seed);
        disk.set_next_flush_failing(true);
        commit_write(&mut store, REPLICA, 0, 7);
        store.run_requests();
        drop(store);
        let mut store = open_store(&disk);
        commit_write(&mut store, REPLICA, 1, 7);
        store.run_requests();
        assert_eq!(
            read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 0..2),
            Ok(build_data(7, 2))
        );
    }
}

#[test]
fn malformed_record_fails_its_replica_and_is_not_logged() {
    let (disk, mut store) = create_store(1);
    commit_operation(&mut store, REPLICA, Operation::Write { first_block: 0, data: vec![1; 5000].into() });
    assert_eq!(list_failed_replicas(&run_until_idle(&mut store)), [REPLICA]);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(store.get_state(REPLICA).unwrap().committed.sequence.0, 0);
    install_extent(&mut store, 0..1, 1 << 56, ExtentContent::Zeros);
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut store)), [REPLICA]);
}

#[test]
fn creation_recovers_from_a_power_loss_after_any_operation() {
    for seed in 0..300 {
        let disk = MemoryDisk::new(seed);
        disk.set_operation_limit(Some(seed % 30));
        drop(try_open_store(&disk));
        disk.lose_power();
        disk.set_operation_limit(None);
        let store = open_store(&disk);
        assert_eq!((store.get_failure(), store.list_damage()), (None, &[][..]), "seed {seed}");
    }
}
