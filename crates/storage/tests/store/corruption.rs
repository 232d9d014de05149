//! Damaged files never yield wrong data.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_storage::*;
use voldrain_types::{SequenceNumber, VolumeId};

use crate::support::*;

const REPLICA_FILE: &str = "replica-1-0";
const SUMMARY_OFFSET: u64 = 4096;
const LEAF_OFFSET: u64 = 3 * 4096;
const DATA_OFFSET: u64 = LEAF_OFFSET + (512 << 10);

fn overwrite_file(disk: &MemoryFileSystem, name: &str, offset: u64, data: &[u8]) {
    let file = disk.open_file(name, OpenOptions::default()).unwrap();
    file.write_at(data, offset).unwrap();
    file.sync_data().unwrap();
}

/// Returns a store whose file has pattern 7 in block 0, with stamp 1.
fn create_checkpointed_store() -> (MemoryFileSystem, DiskStore) {
    let (disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    write_checkpoint(&mut store);
    (disk, store)
}

/// Returns a disk whose log holds, in one frame each, writes of pattern `block + 1` to `block_count` blocks.
fn create_logged_disk(seed: u64, block_count: u64) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(seed);
    let config = StoreConfig { min_checkpoint_bytes: u64::MAX, ..StoreConfig::new_small() };
    let mut store = DiskStore::open(Arc::new(disk.clone()), config).unwrap();
    store.create_replica(REPLICA, VolumeId(1));
    for block in 0..block_count {
        commit_write(&mut store, REPLICA, block, block + 1);
        store.run_jobs();
    }
    store.begin_shutdown();
    store.run_jobs();
    disk
}

#[test]
fn zeroed_data_or_metadata_is_corrupt_until_it_is_repaired() {
    for offsets in [&[DATA_OFFSET][..], &[LEAF_OFFSET], &[SUMMARY_OFFSET, LEAF_OFFSET, DATA_OFFSET]] {
        let (disk, mut store) = create_checkpointed_store();
        offsets.iter().for_each(|offset| overwrite_file(&disk, REPLICA_FILE, *offset, &[0; 4096]));
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
        for mode in [ScanMode::Contents, ScanMode::Checksums, select_changes_after(0)] {
            assert_eq!(
                scan_prefix(&mut store, REPLICA, 0..1, mode, 4096).extents[0].content,
                ExtentContent::Corrupt
            );
        }
        let extent =
            Extent { blocks: 0..1, stamp: SequenceNumber(1), content: ExtentContent::Data(build_data(7, 1)) };
        store.submit_record(REPLICA, Record::Install { extents: vec![extent], progress: None });
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
        write_checkpoint(&mut store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
    }
}

fn install_block(store: &mut DiskStore, stamp: u64, content: ExtentContent) {
    let extents = vec![Extent { blocks: 0..1, stamp: SequenceNumber(stamp), content }];
    store.submit_record(REPLICA, Record::Install { extents, progress: None });
}

#[test]
fn block_installed_as_corrupt_keeps_its_stamp_and_fails_until_it_is_repaired() {
    let (disk, mut store) = create_checkpointed_store();
    install_block(&mut store, 5, ExtentContent::Corrupt);
    for is_flushed in [false, true] {
        if is_flushed {
            write_checkpoint(&mut store);
        }
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
        store = reopen_after_power_loss(&disk, store);
        let expected = Extent { blocks: 0..1, stamp: SequenceNumber(5), content: ExtentContent::Corrupt };
        assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(4)), [expected]);
        assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(5)), []);
    }
    install_block(&mut store, 5, ExtentContent::Data(build_data(8, 1)));
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(8, 1)));
}

#[test]
fn block_installed_as_corrupt_does_not_replace_an_intact_copy_of_the_same_write() {
    for is_flushed in [false, true] {
        let (_, mut store) = create_store(1);
        commit_write(&mut store, REPLICA, 0, 7);
        if is_flushed {
            write_checkpoint(&mut store);
        }
        install_block(&mut store, 1, ExtentContent::Corrupt);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
        write_checkpoint(&mut store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
    }
}

#[test]
fn write_does_not_hide_the_lost_metadata_of_a_neighbour() {
    let (disk, mut store) = create_checkpointed_store();
    overwrite_file(&disk, REPLICA_FILE, SUMMARY_OFFSET, &[0; 3 * 4096]);
    commit_write(&mut store, REPLICA, 1, 8);
    write_checkpoint(&mut store);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..2), Err(vec![0]));
}

#[test]
fn block_at_the_wrong_index_is_corrupt() {
    let (disk, mut store) = create_checkpointed_store();
    commit_write(&mut store, REPLICA, 1, 8);
    write_checkpoint(&mut store);
    let mut leaf = [0; 16];
    disk.open_file(REPLICA_FILE, OpenOptions::default()).unwrap().read_at(&mut leaf, LEAF_OFFSET).unwrap();
    overwrite_file(&disk, REPLICA_FILE, LEAF_OFFSET + 16, &leaf);
    overwrite_file(&disk, REPLICA_FILE, DATA_OFFSET + 4096, &build_data(7, 1));
    assert_eq!(read_blocks(&mut store, REPLICA, 0..2), Err(vec![1]));
}

#[test]
fn lost_or_emptied_replica_file_fails_the_replica() {
    for should_create in [false, true] {
        let (disk, store) = create_checkpointed_store();
        drop(store);
        disk.remove_file(REPLICA_FILE).unwrap();
        drop(disk.open_file(REPLICA_FILE, OpenOptions { should_create, is_direct: false }));
        let mut store = open_store(&disk);
        assert_eq!(list_failed_replicas(&run_until_idle(&mut store)), [REPLICA]);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
    }
}

#[test]
fn inverted_bits_in_a_replica_file_never_read_as_data() {
    let mut corrupt_count = 0;
    for seed in 0..100 {
        let disk = create_logged_disk(seed, 8);
        let mut store = open_store(&disk);
        write_checkpoint(&mut store);
        (0..4).for_each(|_| assert!(disk.corrupt_random_bit("replica-").is_some()));
        for block in 0..8 {
            match read_blocks(&mut store, REPLICA, block..block + 1) {
                Ok(data) => assert_eq!(data, build_data(block + 1, 1)),
                Err(_) => corrupt_count += 1,
            }
        }
    }
    assert!(corrupt_count > 0);
}

/// Requires the first `block_count` writes of `create_logged_disk` to be intact and known to be so.
fn check_complete_replay(store: &mut DiskStore, block_count: u64) {
    let state = store.get_state(REPLICA).unwrap();
    assert!(state.is_complete() && state.committed.sequence.0 == block_count, "{state:?}");
    let expected: Vec<u8> = (1..=block_count).flat_map(|pattern| build_data(pattern, 1)).collect();
    assert!(read_blocks(store, REPLICA, 0..block_count).unwrap() == expected);
}

fn copy_file(source: &MemoryFileSystem, destination: &MemoryFileSystem, name: &str) {
    let file = source.open_file(name, OpenOptions::default()).unwrap();
    let mut content = vec![0; file.get_length().unwrap() as usize];
    file.read_at(&mut content, 0).unwrap();
    destination.remove_file(name).unwrap();
    drop(destination.open_file(name, OpenOptions { should_create: true, is_direct: false }));
    overwrite_file(destination, name, 0, &content);
}

#[test]
fn damaged_copy_of_the_checkpoint_is_repaired_from_the_other() {
    let (foreign_disk, _store) = create_checkpointed_store();
    for damage_index in 0..4 {
        let disk = create_logged_disk(2, 20);
        let old_disk = disk.clone_disk();
        write_checkpoint(&mut open_store(&disk));
        for name in ["checkpoint", "checkpoint-copy", "checkpoint"] {
            match damage_index {
                0 => disk.remove_file(name).unwrap(),
                1 => overwrite_file(&disk, name, 30, &[0xff; 4]),
                2 => copy_file(&old_disk, &disk, name),
                _ => copy_file(&foreign_disk, &disk, name),
            }
            check_complete_replay(&mut open_store(&disk), 20);
        }
    }
}

#[test]
fn store_without_an_intact_checkpoint_is_refused() {
    let (disk, store) = create_checkpointed_store();
    drop(store);
    overwrite_file(&disk, "checkpoint", 30, &[0xff; 4]);
    disk.remove_file("checkpoint-copy").unwrap();
    assert!(matches!(try_open_store(&disk), Err(StoreError::Corrupt { .. })));
    disk.remove_file("checkpoint").unwrap();
    assert!(matches!(try_open_store(&disk), Err(StoreError::Corrupt { .. })));
}

#[test]
fn lost_log_segment_marks_the_replica_durably() {
    let disk = create_logged_disk(1, 20);
    disk.remove_file("log-1").unwrap();
    let mut store = reopen_after_power_loss(&disk, open_store(&disk));
    assert!(store.get_state(REPLICA).unwrap().has_lost_records);
    store.submit_record(REPLICA, Record::ClearLostRecords);
    run_until_idle(&mut store);
    assert!(!reopen_after_power_loss(&disk, store).get_state(REPLICA).unwrap().has_lost_records);
}

#[test]
fn corrupt_log_frame_costs_only_its_own_write() {
    let (disk, mut store) = create_store(1);
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    for (replica, block) in [(REPLICA, 0), (OTHER_REPLICA, 0), (REPLICA, 1), (OTHER_REPLICA, 1), (REPLICA, 2)]
    {
        commit_write(&mut store, replica, block, block + 1);
        store.run_jobs();
    }
    drop(store);
    // The first frame has one page, and each write has two.
    overwrite_file(&disk, "log-0", 5 * 4096 + 100, &[0xff; 4]);
    let mut store = reopen_after_power_loss(&disk, open_store(&disk));
    assert!(store.get_state(OTHER_REPLICA).unwrap().is_complete());
    let state = store.get_state(REPLICA).unwrap();
    assert!(state.has_lost_records);
    assert_eq!(state.gaps, [Gap { blocks: ALL_BLOCKS, after: SequenceNumber(1) }]);
    assert_eq!((state.gap_end.sequence.0, state.committed.sequence.0), (2, 3));
    assert_eq!(read_blocks(&mut store, REPLICA, 2..3), Ok(build_data(3, 1)));
}

#[test]
fn outdated_replica_file_fails_the_replica() {
    let (disk, mut store) = create_checkpointed_store();
    let old_disk = disk.clone_disk();
    commit_write(&mut store, REPLICA, 0, 8);
    write_checkpoint(&mut store);
    drop(store);
    copy_file(&old_disk, &disk, REPLICA_FILE);
    let mut store = open_store(&disk);
    assert_eq!(list_failed_replicas(&run_until_idle(&mut store)), [REPLICA]);
    assert!(store.is_damaged(REPLICA));
}

#[test]
fn replica_file_that_is_removed_while_in_use_fails_only_its_replica() {
    let (disk, mut store) = create_checkpointed_store();
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    disk.remove_file(REPLICA_FILE).unwrap();
    commit_write(&mut store, REPLICA, 0, 8);
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut store)), [REPLICA]);
    assert!(store.is_damaged(REPLICA));
}

#[test]
fn unknown_format_version_is_refused() {
    let disk = create_logged_disk(1, 0);
    overwrite_file(&disk, "checkpoint", 8, &[9]);
    overwrite_file(&disk, "checkpoint-copy", 8, &[9]);
    assert!(matches!(try_open_store(&disk), Err(StoreError::UnsupportedVersion { version: 9, .. })));
}

#[test]
fn fuzzed_log_is_replayed_completely_or_marks_the_replica() {
    let (mut marked_count, mut replayed_count) = (0, 0);
    let original = create_logged_disk(1, 20);
    for seed in 0..2000 {
        let (disk, mut random) = (original.clone_disk(), SmallRng::seed_from_u64(seed));
        let choose_location = |random: &mut SmallRng| {
            let offset = random.random_range(0..16) * 4096
                + [0, random.random_range(0..64), random.random_range(0..4096)][random.random_range(0..3)];
            (format!("log-{}", random.random_range(0..3)), offset)
        };
        let mut data = vec![0; 1 << random.random_range(0..13)];
        match random.random_range(0..3) {
            0 => random.fill(&mut data[..]),
            1 => {
                let (name, offset) = choose_location(&mut random);
                disk.open_file(&name, OpenOptions::default()).unwrap().read_at(&mut data, offset).unwrap();
            }
            _ => {}
        }
        let (name, offset) = choose_location(&mut random);
        overwrite_file(&disk, &name, offset, &data);
        let mut store = open_store(&disk);
        // The replica is absent if its creation was lost.
        if store.get_state(REPLICA).is_some_and(ReplicaState::is_complete) {
            replayed_count += 1;
            check_complete_replay(&mut store, 20);
        } else {
            marked_count += 1;
        }
    }
    assert!(marked_count > 100 && replayed_count > 100);
}

/// Reads `block` until a read uses its cached checksum.
fn cache_checksum(store: &mut DiskStore, block: u64) {
    let hit_count = store.get_statistics().checksum_hit_count;
    let is_cached = (0..100).any(|_| {
        read_blocks(store, REPLICA, block..block + 1).unwrap();
        store.get_statistics().checksum_hit_count > hit_count
    });
    assert!(is_cached);
}

#[test]
fn cached_checksum_does_not_hide_a_later_change() {
    let changes = [
        (Operation::Write { first_block: 0, data: build_data(2, 1) }, 2),
        (Operation::Zero { first_block: 0, block_count: 1 << 20 }, 0),
    ];
    for (operation, expected_pattern) in changes {
        let (_disk, mut store) = create_store(1);
        commit_write(&mut store, REPLICA, 0, 1);
        write_checkpoint(&mut store);
        cache_checksum(&mut store, 0);
        commit_operation(&mut store, REPLICA, operation);
        for _ in 0..10 {
            // No job runs, so the file keeps the old data.
            store.start_read(0, REPLICA, 0..1);
            let result = Ok(build_data(expected_pattern, 1));
            assert_eq!(store.poll_event(), Some(StoreEvent::ReadFinished { tag: 0, result }));
        }
    }
}

#[test]
fn block_with_a_cached_checksum_is_still_checked() {
    let (disk, mut store) = create_checkpointed_store();
    cache_checksum(&mut store, 0);
    overwrite_file(&disk, REPLICA_FILE, DATA_OFFSET, &[0xff]);
    for _ in 0..10 {
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
    }
}
