//! Scenarios on a disk that returns what was written.

use std::sync::Arc;
use std::time::Duration;

use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, ReplicaId, SequenceNumber, VolumeId};

use crate::support::*;

const BLOCKS_IN_100_GIB: u64 = (100 << 30) / BLOCK_SIZE as u64;

#[test]
fn second_open_of_a_directory_is_refused() {
    let (disk, store) = create_store(1);
    assert!(matches!(try_open_store(&disk), Err(StoreError::Locked)));
    drop(store);
    assert!(try_open_store(&disk).is_ok());
}

#[test]
fn creating_replicas_takes_one_sync_and_no_file() {
    let disk = MemoryFileSystem::new(1);
    let mut store = open_store(&disk);
    (0..450).for_each(|id| store.create_replica(ReplicaId(id), VolumeId(id)));
    assert_eq!(run_until_idle(&mut store), [StoreEvent::Durable(LogIndex(450))]);
    assert_eq!(store.get_statistics().log_sync_count, 1);
    write_checkpoint(&mut store);
    assert_eq!(disk.get_allocated_bytes("replica-"), 0);
}

#[test]
fn commit_record_is_written_but_not_synced() {
    let (disk, mut store) = create_store(1);
    let entry = build_entry(&store, REPLICA, Operation::Write { first_block: 0, data: build_data(7, 1) });
    store.submit_record(REPLICA, Record::Append { entry, committed: SequenceNumber(0) });
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(0, 1)));
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(1)));
    assert_eq!(run_until_idle(&mut store), []);
    drop(store);
    assert_eq!(read_blocks(&mut open_store(&disk), REPLICA, 0..1), Ok(build_data(7, 1)));
}

#[test]
fn commit_record_waits_for_the_write_delay() {
    let commit_write_delay = Duration::from_secs(1);
    let config = StoreConfig { commit_write_delay, ..StoreConfig::new_small() };
    let mut store = DiskStore::open(Arc::new(MemoryFileSystem::new(1)), config).unwrap();
    store.create_replica(REPLICA, VolumeId(1));
    store.run_jobs();
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(0)));
    assert!(store.poll_job().is_none());
    assert_eq!(store.get_timeout(), Some(commit_write_delay));
    store.set_time(commit_write_delay);
    assert!(store.poll_job().is_some());
    assert_eq!(store.get_timeout(), None);
}

#[test]
fn shutdown_makes_a_commit_record_durable() {
    for seed in 0..20 {
        let (disk, mut store) = create_store(seed);
        let entry = build_entry(&store, REPLICA, Operation::StartEpoch);
        store.submit_record(REPLICA, Record::Append { entry, committed: SequenceNumber(0) });
        store.run_jobs();
        store.submit_record(REPLICA, Record::Commit(SequenceNumber(1)));
        store.begin_shutdown();
        store.run_jobs();
        assert!(reopen_after_power_loss(&disk, store).get_state(REPLICA).unwrap().tail.is_empty());
    }
}

#[test]
fn stalled_replica_does_not_pin_the_log() {
    let (disk, mut store) = create_store(1);
    let entry = build_entry(&store, REPLICA, Operation::Write { first_block: 0, data: build_data(7, 1) });
    store.submit_record(REPLICA, Record::Append { entry: entry.clone(), committed: SequenceNumber(0) });
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    for pattern in 0..2000 {
        commit_write(&mut store, OTHER_REPLICA, 0, pattern);
        run_until_idle(&mut store);
    }
    assert!(disk.get_allocated_bytes("log-") <= 3 * StoreConfig::new_small().min_checkpoint_bytes);
    assert_eq!(reopen_after_power_loss(&disk, store).get_state(REPLICA).unwrap().tail, [entry]);
}

#[test]
fn log_shrinks_after_a_burst() {
    let disk = MemoryFileSystem::new(1);
    let config =
        StoreConfig { min_checkpoint_bytes: u64::MAX, max_log_bytes: u64::MAX, ..StoreConfig::new_small() };
    let mut store = DiskStore::open(Arc::new(disk.clone()), config).unwrap();
    store.create_replica(REPLICA, VolumeId(1));
    for write_count in [500].into_iter().chain([10; 70]) {
        for pattern in 0..write_count {
            commit_write(&mut store, REPLICA, 0, pattern);
            run_until_idle(&mut store);
        }
        write_checkpoint(&mut store);
    }
    assert!(disk.get_allocated_bytes("log-") < 500 << 10);
    assert_eq!(read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 0..1), Ok(build_data(9, 1)));
}

#[test]
fn durable_events_wait_while_flushing_is_behind() {
    let (_disk, mut store) = create_store(1);
    let mut background_jobs = Vec::new();
    let mut last_index = LogIndex(0);
    for block in 0..100 {
        last_index = commit_write(&mut store, REPLICA, block, 1);
        while let Some(job) = store.poll_job() {
            if job.is_foreground() { store.handle_job_result(job.run()) } else { background_jobs.push(job) }
        }
        if store.poll_event().is_none() {
            break;
        }
    }
    assert!(store.is_congested());
    assert!(store.get_statistics().dirty_bytes < StoreConfig::new_small().max_dirty_bytes + 8192);
    background_jobs.into_iter().for_each(|job| store.handle_job_result(job.run()));
    assert_eq!(run_until_idle(&mut store), [StoreEvent::Durable(last_index)]);
    assert!(!store.is_congested());
}

#[test]
fn zeroing_a_volume_frees_its_space_and_is_a_change() {
    let (disk, mut store) = create_store(1);
    for block in (0..BLOCKS_IN_100_GIB).step_by(100_000) {
        commit_write(&mut store, REPLICA, block, 7);
    }
    write_checkpoint(&mut store);
    let last_write = store.get_state(REPLICA).unwrap().committed.sequence;
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: BLOCKS_IN_100_GIB });
    write_checkpoint(&mut store);
    assert_eq!(disk.get_allocated_bytes("replica-"), 4096);
    let expected =
        Extent { blocks: 0..BLOCKS_IN_100_GIB, stamp: last_write.next(), content: ExtentContent::Zeros };
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(last_write.0)), [expected]);
}

#[test]
fn zeroing_frees_space_without_a_later_write() {
    let (disk, mut store) = create_store(1);
    for block in 0..64 {
        commit_write(&mut store, REPLICA, block, 7);
    }
    write_checkpoint(&mut store);
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: 64 });
    run_until_idle(&mut store);
    assert!(disk.get_allocated_bytes("replica-") < 8 * BLOCK_SIZE as u64);
}

#[test]
fn one_scan_finds_the_only_change_in_a_large_replica() {
    let (_disk, mut store) = create_store(1);
    for block in (0..BLOCKS_IN_100_GIB).step_by(20_000) {
        commit_write(&mut store, REPLICA, block, 7);
    }
    let after = store.get_state(REPLICA).unwrap().committed.sequence;
    commit_write(&mut store, REPLICA, 12_345_678, 8);
    write_checkpoint(&mut store);
    let extents = vec![Extent {
        blocks: 12_345_678..12_345_679,
        stamp: after.next(),
        content: ExtentContent::Data(build_data(8, 1)),
    }];
    let result = scan_prefix(&mut store, REPLICA, ALL_BLOCKS, select_changes_after(after.0), 1 << 20);
    assert_eq!(result, ScanResult { extents, next_block: ALL_BLOCKS.end });
}

#[test]
fn scans_select_by_stamp_in_memory_and_in_the_file() {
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
fn deleting_a_replica_frees_its_space() {
    let (disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    write_checkpoint(&mut store);
    store.delete_replica(REPLICA);
    store.create_replica(REPLICA, VolumeId(1));
    run_until_idle(&mut store);
    assert_eq!(disk.get_allocated_bytes("replica-"), 0);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(run_until_idle(&mut store), []);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(0, 1)));
}

#[test]
fn full_disk_fails_the_replica_and_loses_nothing() {
    let (disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    run_until_idle(&mut store);
    disk.set_full(true);
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut store)), [REPLICA]);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
    disk.set_full(false);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut store)), []);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
}

#[test]
fn scan_that_overlaps_a_failed_flush_reports_no_corruption() {
    let (disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    write_checkpoint(&mut store);
    store.start_scan(0, REPLICA, 0..1, ScanMode::Contents, BLOCK_SIZE);
    let scan_job = store.poll_job().unwrap();
    commit_write(&mut store, REPLICA, 0, 8);
    run_until_idle(&mut store);
    // The data is overwritten, but its leaf is not.
    disk.set_operation_limit(Some(1));
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut store)), [REPLICA]);
    store.handle_job_result(scan_job.run());
    assert_eq!(store.poll_event(), None);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(8, 1)));
}

#[test]
fn write_beyond_the_file_size_limit_fails_only_its_replica() {
    let (disk, mut store) = create_store(1);
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    commit_write(&mut store, REPLICA, 1 << 60, 7);
    commit_write(&mut store, OTHER_REPLICA, 0, 8);
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut store)), [REPLICA]);
    assert_eq!(store.get_statistics().checkpoint_count, 1);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, 1 << 60..(1 << 60) + 1), Ok(build_data(7, 1)));
}

#[test]
fn failed_log_sync_is_never_reported_durable() {
    let (disk, mut store) = create_store(1);
    disk.fail_next_sync();
    commit_write(&mut store, REPLICA, 0, 7);
    assert!(matches!(run_until_idle(&mut store)[..], [StoreEvent::Failed { replica: REPLICA, .. }]));
    commit_write(&mut store, REPLICA, 0, 8);
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    assert!(matches!(run_until_idle(&mut store)[..], [StoreEvent::Failed { replica: OTHER_REPLICA, .. }]));
}

#[test]
fn restart_after_a_failed_sync_does_not_trust_the_page_cache() {
    let (disk, mut store) = create_store(1);
    disk.fail_next_sync();
    commit_write(&mut store, REPLICA, 0, 7);
    store.run_jobs();
    drop(store);
    let mut store = open_store(&disk);
    commit_write(&mut store, REPLICA, 1, 7);
    store.run_jobs();
    assert_eq!(read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 0..2), Ok(build_data(7, 2)));
}

#[test]
fn block_reverted_by_a_failed_writeback_is_never_read_and_is_recovered_from_the_log() {
    let (disk, mut store) = create_store(1);
    let write_blocks = |store: &mut DiskStore, pattern| {
        commit_operation(store, REPLICA, Operation::Write { first_block: 0, data: build_data(pattern, 8) });
        run_until_idle(store);
    };
    write_blocks(&mut store, 1);
    write_checkpoint(&mut store);
    write_blocks(&mut store, 2);
    disk.fail_writeback("replica-");
    store.start_read(0, REPLICA, 0..8);
    let events = write_checkpoint(&mut store);
    assert!(
        !events.iter().any(|event| matches!(event, StoreEvent::ReadFinished { .. })),
        "the read finished"
    );
    assert_eq!(list_failed_replicas(&events), [REPLICA]);
    assert_eq!(read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 0..8), Ok(build_data(2, 8)));
}

#[test]
fn malformed_record_fails_its_replica_and_is_not_logged() {
    let (disk, mut store) = create_store(1);
    commit_operation(&mut store, REPLICA, Operation::Write { first_block: 0, data: vec![1; 5000].into() });
    assert_eq!(list_failed_replicas(&run_until_idle(&mut store)), [REPLICA]);
    assert_eq!(reopen_after_power_loss(&disk, store).get_state(REPLICA).unwrap().committed.sequence.0, 0);
}

#[test]
fn creation_recovers_from_a_power_loss_after_any_operation() {
    for seed in 0..200 {
        let disk = MemoryFileSystem::new(seed);
        disk.set_operation_limit(Some(seed % 20));
        drop(try_open_store(&disk));
        disk.lose_power();
        disk.set_operation_limit(None);
        assert_eq!(open_store(&disk).get_failure(), None);
    }
}
