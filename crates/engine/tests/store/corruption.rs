//! Damaged files never yield wrong data, and cost as little as possible.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_disk_io::{AccessKind, Fault, MemoryDisk, OpenMode};
use voldrain_engine::{BlockLocation, FileLocation, Store, StoreConfig, StoreError};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, SequenceNumber, VolumeId};

use crate::support::*;

const CATALOG_FILES: [&str; 4] = ["catalog-a-0", "catalog-a-1", "catalog-b-0", "catalog-b-1"];

/// Returns a store with empty caches whose block 0 has pattern 7 and stamp 1, under a group page.
fn create_checkpointed_store() -> (MemoryDisk, Store, BlockLocation) {
    let (disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    commit_write(&mut store, REPLICA, 256, 7);
    write_checkpoint(&mut store);
    store.evict_caches();
    let location = store.locate_block(REPLICA, 0).unwrap();
    (disk, store, location)
}

/// Returns a disk whose log holds, in one frame each, writes of pattern `block + 1` to `block_count` blocks.
fn create_logged_disk(seed: u64, block_count: u64) -> MemoryDisk {
    let (disk, mut store) =
        create_store_with(seed, StoreConfig { max_log_bytes: 4 * MIB, ..StoreConfig::new_small() });
    for block in 0..block_count {
        commit_write(&mut store, REPLICA, block, block + 1);
        store.run_requests();
    }
    // This frame shows that the last write was complete.
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(0)));
    store.run_requests();
    drop(store);
    disk
}

/// Requires the first `block_count` writes of `create_logged_disk` to be intact and known to be so.
fn check_complete_replay(store: &mut Store, block_count: u64) {
    let state = store.get_state(REPLICA).unwrap();
    assert!(state.is_complete() && state.committed.sequence.0 == block_count, "{state:?}");
    let expected: Vec<u8> = (1..=block_count).flat_map(|pattern| build_data(pattern, 1)).collect();
    assert!(read_blocks(store, REPLICA, 0..block_count).unwrap() == expected);
}

fn copy_file(source: &MemoryDisk, source_name: &str, destination: &MemoryDisk, name: &str) {
    destination.open_root().replace_file(name, &source.open_root().read_file(source_name).unwrap()).unwrap();
}

fn remove_file(disk: &MemoryDisk, name: &str) {
    disk.open_root().remove_file(name).unwrap();
    disk.open_root().sync().unwrap();
}

fn truncate_file(disk: &MemoryDisk, name: &str, length: u64) {
    let file = disk.open_root().open_file(name, OpenMode::Existing).unwrap();
    file.set_length(length).unwrap();
    file.flush().unwrap();
}

#[test]
fn zeroed_data_or_metadata_is_corrupt_until_it_is_repaired() {
    for level in 0..3 {
        let (disk, mut store, location) = create_checkpointed_store();
        erase_block(&disk, &[location.data, location.leaf, location.group_page.unwrap()][level]);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
        for mode in [ScanMode::Contents, ScanMode::Checksums, select_changes_after(0)] {
            assert_eq!(
                scan_prefix(&mut store, REPLICA, 0..1, mode, 4096).extents[0].content,
                ExtentContent::Corrupt
            );
        }
        install_extent(&mut store, 0..1, 1, ExtentContent::Data(build_data(7, 1)));
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
        write_checkpoint(&mut store);
        assert_eq!(
            read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 0..1),
            Ok(build_data(7, 1))
        );
    }
}

/// Copies the first write of `create_checkpointed_store` from a source that knows of no later one.
fn install_first_write(store: &mut Store, covered_through: Option<u64>) {
    let content = ExtentContent::Data(build_data(7, 1));
    let extents = vec![Extent { blocks: 0..1, stamp: SequenceNumber(1), content }];
    let source = covered_through
        .map(|sequence| CopySource { covered_through: SequenceNumber(sequence), positions: Vec::new() });
    store.submit_record(REPLICA, Record::Install { extents, progress: None, source });
    run_until_idle(store);
}

#[test]
fn stale_copy_never_replaces_a_newer_write_whose_stamp_is_lost() {
    let cases = [(Some(2), false), (Some(2), true), (None, true)];
    for ((covered_through, is_replayed), level) in cases.into_iter().flat_map(|case| [(case, 0), (case, 1)]) {
        let (disk, mut store, _) = create_checkpointed_store();
        [0, 256].into_iter().for_each(|block| _ = commit_write(&mut store, REPLICA, block, 8));
        write_checkpoint(&mut store);
        let location = store.locate_block(REPLICA, 0).unwrap();
        install_first_write(&mut store, covered_through);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(8, 1)));
        erase_block(&disk, &[location.leaf, location.group_page.unwrap()][level]);
        store.evict_caches();
        if is_replayed {
            store = reopen_after_power_loss(&disk, store);
        }
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1).err(), Some(vec![0]));
        write_checkpoint(&mut store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1).err(), Some(vec![0]));
    }
}

#[test]
fn copy_that_covers_a_lost_leaf_repairs_it_beside_later_writes_and_stale_copies() {
    let (disk, mut store, location) = create_checkpointed_store();
    erase_block(&disk, &location.leaf);
    commit_write(&mut store, REPLICA, 1, 8);
    write_checkpoint(&mut store);
    commit_write(&mut store, REPLICA, 2, 8);
    install_first_write(&mut store, Some(3));
    install_first_write(&mut store, Some(1));
    for is_written_back in [false, true] {
        if is_written_back {
            write_checkpoint(&mut store);
        }
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
        store = reopen_after_power_loss(&disk, store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
    }
}

#[test]
fn inverted_bit_in_a_page_costs_nothing() {
    let (disk, mut store, location) = create_checkpointed_store();
    for FileLocation { file_name, offset } in [location.leaf, location.group_page.unwrap()] {
        disk.corrupt_bit(&file_name, offset + 9, 3);
    }
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
    assert_eq!(store.get_statistics().corrected_page_count, 2);
}

#[test]
fn scan_checks_the_device_although_the_block_is_cached() {
    let (disk, mut store, location) = create_checkpointed_store();
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
    erase_block(&disk, &location.data);
    assert_eq!(
        scan_prefix(&mut store, REPLICA, 0..1, ScanMode::Checksums, 4096).extents[0].content,
        ExtentContent::Corrupt
    );
}

#[test]
fn unreadable_sector_costs_only_its_block() {
    let (disk, mut store) = create_store(1);
    commit_operation(&mut store, REPLICA, build_write(0, 8, 7));
    run_until_idle(&mut store);
    write_checkpoint(&mut store);
    let offset = store.locate_block(REPLICA, 5).unwrap().data.offset;
    disk.set_fault_rule(move |access| {
        (access.kind == AccessKind::Read && access.range.contains(&offset)).then_some(Fault::Fail)
    });
    assert_eq!(read_blocks(&mut store, REPLICA, 0..8), Err(vec![5]));
}

#[test]
fn lost_writes_of_a_block_and_its_leaf_are_corrupt_not_old_data() {
    let (disk, mut store, _) = create_checkpointed_store();
    let old_disk = disk.clone_disk();
    commit_write(&mut store, REPLICA, 0, 8);
    write_checkpoint(&mut store);
    store.evict_caches();
    let location = store.locate_block(REPLICA, 0).unwrap();
    for FileLocation { file_name, offset } in [location.data, location.leaf] {
        let old_file = old_disk.open_root().open_file(&file_name, OpenMode::Existing).unwrap();
        overwrite_file(&disk, &file_name, offset, &old_file.read_bytes(offset, BLOCK_SIZE).unwrap());
    }
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
}

#[test]
fn block_installed_as_corrupt_keeps_its_stamp_and_fails_until_it_is_repaired() {
    let (disk, mut store, _) = create_checkpointed_store();
    install_extent(&mut store, 0..1, 5, ExtentContent::Corrupt);
    for is_written_back in [false, true] {
        if is_written_back {
            write_checkpoint(&mut store);
        }
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
        store = reopen_after_power_loss(&disk, store);
        let expected = Extent { blocks: 0..1, stamp: SequenceNumber(5), content: ExtentContent::Corrupt };
        assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(4)), [expected]);
        assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(5)), []);
    }
    install_extent(&mut store, 0..1, 5, ExtentContent::Data(build_data(8, 1)));
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(8, 1)));
}

#[test]
fn block_installed_without_a_stamp_is_in_every_scan_until_any_copy_repairs_it() {
    let (_disk, mut store) = create_store(1);
    install_extent(&mut store, 0..300, 0, ExtentContent::Corrupt);
    write_checkpoint(&mut store);
    let expected = Extent { blocks: 0..300, stamp: SequenceNumber(0), content: ExtentContent::Corrupt };
    assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(1000)), [expected]);
    install_extent(&mut store, 0..300, 1, ExtentContent::Zeros);
    write_checkpoint(&mut store);
    assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(1000)), []);
}

#[test]
fn block_installed_as_corrupt_does_not_replace_an_intact_copy_of_the_same_write() {
    for is_written_back in [false, true] {
        let (_, mut store) = create_store(1);
        commit_write(&mut store, REPLICA, 0, 7);
        if is_written_back {
            write_checkpoint(&mut store);
        }
        install_extent(&mut store, 0..1, 1, ExtentContent::Corrupt);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
        write_checkpoint(&mut store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
    }
}

#[test]
fn write_does_not_hide_the_lost_metadata_of_a_neighbour() {
    for is_group_page in [false, true] {
        let (disk, mut store, location) = create_checkpointed_store();
        erase_block(&disk, &if is_group_page { location.group_page.unwrap() } else { location.leaf });
        [1, 600].into_iter().for_each(|block| _ = commit_write(&mut store, REPLICA, block, 8));
        write_checkpoint(&mut store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..2), Err(vec![0]));
        assert_eq!(read_blocks(&mut store, REPLICA, 256..257).is_err(), is_group_page);
    }
}

#[test]
fn leaf_and_block_at_the_wrong_address_are_corrupt() {
    let (disk, mut store, source) = create_checkpointed_store();
    let destination = store.locate_block(REPLICA, 256).unwrap();
    for (from, to) in [(source.leaf, destination.leaf), (source.data, destination.data)] {
        let file = disk.open_root().open_file(&from.file_name, OpenMode::Existing).unwrap();
        overwrite_file(&disk, &to.file_name, to.offset, &file.read_bytes(from.offset, BLOCK_SIZE).unwrap());
    }
    assert_eq!(read_blocks(&mut store, REPLICA, 256..257), Err(vec![256]));
}

#[test]
fn damaged_container_fails_its_replicas_until_it_is_put_back_or_they_are_deleted() {
    for damage_index in 0..5 {
        let (disk, mut store, BlockLocation { data: FileLocation { file_name: name, offset }, .. }) =
            create_checkpointed_store();
        let old_disk = disk.clone_disk();
        commit_write(&mut store, REPLICA, 0, 8);
        store.create_replica(OTHER_REPLICA, VolumeId(2));
        stop_store(store);
        let intact_disk = disk.clone_disk();
        match damage_index {
            0 => remove_file(&disk, &name),
            1 => truncate_file(&disk, &name, offset),
            2 => copy_file(&old_disk, &name, &disk, &name),
            3 => copy_file(&create_store(2).0, &name, &disk, &name),
            _ => copy_file(&old_disk, "journal-0", &disk, &name),
        }
        let mut store = open_store(&disk);
        assert_eq!(list_failed_replicas(&run_until_idle(&mut store)), [REPLICA]);
        assert!(store.is_damaged(REPLICA) && store.list_damage()[0].contains(&name));
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
        commit_write(&mut store, OTHER_REPLICA, 0, 9);
        run_until_idle(&mut store);
        write_checkpoint(&mut store);

        let restored_disk = disk.clone_disk();
        copy_file(&intact_disk, &name, &restored_disk, &name);
        assert_eq!(read_blocks(&mut open_store(&restored_disk), REPLICA, 0..1), Ok(build_data(8, 1)));

        store.delete_replica(REPLICA);
        (0..2).for_each(|_| drop(write_checkpoint(&mut store)));
        let mut store = reopen_after_power_loss(&disk, store);
        assert_eq!((store.list_damage().len(), store.get_statistics().space.used_bytes), (0, 2 * 4096));
        assert_eq!(read_blocks(&mut store, OTHER_REPLICA, 0..1), Ok(build_data(9, 1)));
    }
}

#[test]
fn container_that_is_removed_while_in_use_fails_only_its_replicas() {
    let (disk, mut store, location) = create_checkpointed_store();
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    remove_file(&disk, &location.data.file_name);
    commit_write(&mut store, REPLICA, 0, 8);
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut store)), [REPLICA]);
    assert!(store.is_damaged(REPLICA));
    store.delete_replica(REPLICA);
    store.create_replica(REPLICA, VolumeId(1));
    commit_operation(&mut store, REPLICA, build_write(0, 256, 9));
    (0..3).for_each(|_| drop(write_checkpoint(&mut store)));
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(store.list_damage(), [""; 0]);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..256), Ok(build_data(9, 256)));
}

#[test]
fn tail_whose_data_is_lost_is_cut_and_marked() {
    for block_count in [1, 8] {
        let (disk, mut store, location) = create_checkpointed_store();
        append_operation(&mut store, REPLICA, build_write(0, block_count, 8));
        stop_store(store);
        for name in disk.open_root().list_files().unwrap().iter().filter(|name| name.starts_with("container"))
        {
            truncate_file(&disk, name, location.data.offset);
        }
        let store = open_store(&disk);
        let state = store.get_state(REPLICA).unwrap();
        assert!(store.is_damaged(REPLICA) && state.has_lost_records && state.tail.is_empty());
    }
}

#[test]
fn damaged_copy_of_the_catalog_is_repaired_from_the_other() {
    let foreign_disk = create_logged_disk(3, 2);
    for damage_index in 0..5 {
        let disk = create_logged_disk(2, 20);
        let old_disk = disk.clone_disk();
        write_checkpoint(&mut open_store(&disk));
        for name in CATALOG_FILES.into_iter().chain(CATALOG_FILES) {
            match damage_index {
                0 => remove_file(&disk, name),
                1 => overwrite_file(&disk, name, 30, &[0xff; 4]),
                2 => truncate_file(&disk, name, 4096),
                3 => copy_file(&old_disk, name, &disk, name),
                _ => copy_file(&foreign_disk, name, &disk, name),
            }
            check_complete_replay(&mut open_store(&disk), 20);
        }
    }
}

#[test]
fn store_without_an_intact_catalog_is_refused() {
    let (disk, store, _) = create_checkpointed_store();
    drop(store);
    for name in CATALOG_FILES {
        overwrite_file(&disk, name, 30, &[0xff; 4]);
    }
    assert!(matches!(try_open_store(&disk), Err(StoreError::Corrupt { .. })));
    CATALOG_FILES.into_iter().chain(["journal-0", "journal-1"]).for_each(|name| remove_file(&disk, name));
    assert!(matches!(try_open_store(&disk), Err(StoreError::Corrupt { .. })));
}

#[test]
fn unknown_format_version_is_refused() {
    let disk = create_logged_disk(1, 0);
    let mut header = disk.open_root().read_file(CATALOG_FILES[0]).unwrap()[..56].to_vec();
    header[8] = 9;
    header.extend(crc_fast::crc64_nvme(&header).to_le_bytes());
    overwrite_file(&disk, CATALOG_FILES[0], 0, &header);
    assert!(matches!(try_open_store(&disk), Err(StoreError::UnsupportedVersion { version: 9, .. })));
}

#[test]
fn log_is_not_needed_after_a_clean_stop() {
    let disk = create_logged_disk(1, 20);
    stop_store(open_store(&disk));
    ["journal-0", "journal-1"].into_iter().for_each(|name| remove_file(&disk, name));
    check_complete_replay(&mut open_store(&disk), 20);
}

#[test]
fn lost_log_file_marks_the_replica_durably() {
    let disk = create_logged_disk(1, 20);
    write_checkpoint(&mut open_store(&disk));
    remove_file(&disk, "journal-1");
    let mut store = reopen_after_power_loss(&disk, open_store(&disk));
    assert!(store.get_state(REPLICA).unwrap().has_lost_records);
    store.submit_record(REPLICA, Record::ClearLostRecords);
    run_until_idle(&mut store);
    check_complete_replay(&mut reopen_after_power_loss(&disk, store), 20);
}

#[test]
fn replaced_log_file_is_noticed_while_the_previous_generation_is_written_back() {
    let foreign_disk = create_logged_disk(2, 3);
    for foreign_name in ["journal-0", "journal-1"] {
        let disk = create_logged_disk(1, 20);
        let mut store = open_store(&disk);
        store.request_checkpoint();
        // The checkpoint never finishes, because its writeback fails.
        disk.set_fault_rule(|access| {
            (access.kind == AccessKind::Write
                && access.path.starts_with("container")
                && access.range.start > 0)
                .then_some(Fault::Fail)
        });
        store.run_requests();
        drop(store);
        disk.clear_fault_rule();
        copy_file(&foreign_disk, foreign_name, &disk, "journal-1");
        assert!(open_store(&disk).get_state(REPLICA).unwrap().has_lost_records);
    }
}

#[test]
fn corrupt_log_frame_costs_only_its_own_write() {
    let (disk, mut store) = create_store(1);
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    for (replica, block) in [(REPLICA, 0), (OTHER_REPLICA, 0), (REPLICA, 1), (OTHER_REPLICA, 1), (REPLICA, 2)]
    {
        commit_write(&mut store, replica, block, block + 1);
        store.run_requests();
    }
    drop(store);
    // The first two frames have one block each, and each write has two.
    overwrite_file(&disk, "journal-0", 6 * 4096 + 30, &[0xff; 4]);
    let mut store = reopen_after_power_loss(&disk, open_store(&disk));
    assert!(store.get_state(OTHER_REPLICA).unwrap().is_complete());
    let state = store.get_state(REPLICA).unwrap();
    assert!(state.has_lost_records);
    assert_eq!(state.gaps, [Gap { blocks: ALL_BLOCKS, after: SequenceNumber(1) }]);
    assert_eq!((state.gap_end.sequence.0, state.committed.sequence.0), (2, 3));
    assert_eq!(read_blocks(&mut store, REPLICA, 2..3), Ok(build_data(3, 1)));
}

/// Returns a store that has lost the frame of entry 2. Its log ends with entry 3, which commits through `committed`.
fn open_store_with_entry_after_hole(committed: SequenceNumber) -> Store {
    let (disk, mut store) = create_store(1);
    for (block, committed) in [(0, SequenceNumber(0)), (1, SequenceNumber(1)), (2, committed)] {
        let entry = build_entry(&store, REPLICA, build_write(block, 1, block + 1));
        store.submit_record(REPLICA, Record::Append { entry, committed });
        store.run_requests();
    }
    drop(store);
    // The first two frames have one block each, and each write has two.
    overwrite_file(&disk, "journal-0", 4 * 4096 + 30, &[0xff; 4]);
    reopen_after_power_loss(&disk, open_store(&disk))
}

#[test]
fn uncommitted_entry_after_a_corrupt_log_frame_stays_in_the_tail() {
    let mut store = open_store_with_entry_after_hole(SequenceNumber(2));
    let state = store.get_state(REPLICA).unwrap();
    assert_eq!((state.committed.sequence.0, state.get_last_position().sequence.0), (2, 3));
    assert!(state.has_lost_records);
    assert_eq!(state.gaps, [Gap { blocks: ALL_BLOCKS, after: SequenceNumber(1) }]);
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(3)));
    assert_eq!(read_blocks(&mut store, REPLICA, 2..3), Ok(build_data(3, 1)));
}

#[test]
fn entry_of_a_corrupt_log_frame_counts_as_committed_only_if_a_later_record_says_so() {
    let store = open_store_with_entry_after_hole(SequenceNumber(1));
    assert!(store.get_state(REPLICA).unwrap().committed.sequence < SequenceNumber(2));
}

#[test]
fn entry_that_was_in_flight_beside_that_of_a_corrupt_log_frame_is_kept_for_a_salvage() {
    let store = open_store_with_entry_after_hole(SequenceNumber(1));
    assert_eq!(
        store.get_state(REPLICA).unwrap().get_last_position().sequence.0,
        3,
        "the intact entry is lost"
    );
}

#[test]
fn entry_that_was_in_flight_beside_an_epoch_start_in_a_corrupt_log_frame_is_kept_for_a_salvage() {
    let (disk, mut store) = create_store(1);
    for (block, epoch, committed) in [(0, 1, 0), (1, 2, 1), (2, 2, 1)] {
        let mut entry = build_entry(&store, REPLICA, build_write(block, 1, block + 1));
        entry.position.epoch = voldrain_types::Epoch(epoch);
        store.submit_record(REPLICA, Record::Append { entry, committed: SequenceNumber(committed) });
        store.run_requests();
    }
    drop(store);
    overwrite_file(&disk, "journal-0", 4 * 4096 + 30, &[0xff; 4]);
    let last_position = open_store(&disk).get_state(REPLICA).unwrap().get_last_position();
    assert_eq!(last_position.sequence.0, 3, "the intact entry is lost");
}

#[test]
fn gap_covers_the_committed_entries_of_corrupt_log_frames_and_placeholders_the_others() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    // The last write bypasses the log.
    for (block, block_count, committed) in [(0, 1, 0), (1, 1, 1), (2, 1, 1), (3, 256, 2)] {
        let entry = build_entry(&store, REPLICA, build_write(block, block_count, block + 1));
        store.submit_record(REPLICA, Record::Append { entry, committed: SequenceNumber(committed) });
        store.run_requests();
    }
    drop(store);
    [4, 6].into_iter().for_each(|block| overwrite_file(&disk, "journal-0", block * 4096 + 30, &[0xff; 4]));
    let mut store = reopen_after_power_loss(&disk, open_store(&disk));
    let state = store.get_state(REPLICA).unwrap();
    assert_eq!((state.committed.sequence.0, state.get_last_position().sequence.0), (2, 4));
    assert_eq!(state.gaps, [Gap { blocks: ALL_BLOCKS, after: SequenceNumber(1) }]);
    assert_eq!(state.first_damaged_entry, Some(SequenceNumber(3)));
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(4)));
    store.run_requests();
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(1, 1)));
    assert_eq!(read_blocks(&mut store, REPLICA, 3..259), Ok(build_data(4, 256)));
}

#[test]
fn entry_of_a_replica_whose_creation_is_in_a_corrupt_log_frame_is_kept_for_a_salvage() {
    let (disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 1);
    store.run_requests();
    drop(store);
    // The second frame creates the replica.
    overwrite_file(&disk, "journal-0", 4096 + 30, &[0xff; 4]);
    let mut store = reopen_after_power_loss(&disk, open_store(&disk));
    assert!(store.get_state(REPLICA).is_some(), "the intact entry is lost");
    store.open_replica(REPLICA, VolumeId(1), Default::default());
    stop_store(store);
    let mut store = open_store(&disk);
    let state = store.get_state(REPLICA).unwrap();
    assert_eq!((state.volume, state.has_lost_records), (VolumeId(1), true));
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(1, 1)));
}

/// Returns the gaps of a delta that starts at 9, after the loss of the frame in block `lost_block` of the log.
fn list_delta_gaps_after_hole(lost_block: u64) -> Vec<Gap> {
    let (disk, mut store) = create_store(1);
    let to = voldrain_types::Position { epoch: voldrain_types::Epoch(1), sequence: SequenceNumber(9) };
    store.submit_record(
        REPLICA,
        Record::Skip {
            to,
            delta_start: Some(to),
            lineage: Default::default(),
            snapshots: Vec::new(),
            fill_progress: Default::default(),
        },
    );
    store.run_requests();
    commit_write(&mut store, REPLICA, 0, 1);
    store.run_requests();
    drop(store);
    overwrite_file(&disk, "journal-0", lost_block * 4096 + 30, &[0xff; 4]);
    let store = open_store(&disk);
    let state = store.get_state(REPLICA).unwrap();
    assert_eq!(state.committed.sequence.0, 10);
    state.gaps.clone()
}

#[test]
fn delta_whose_creation_is_in_a_corrupt_log_frame_copies_no_earlier_write() {
    assert_eq!(list_delta_gaps_after_hole(1), []);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the delta copies the whole volume")]
fn delta_whose_start_is_in_a_corrupt_log_frame_copies_no_earlier_write() {
    assert_eq!(list_delta_gaps_after_hole(2), [], "the delta copies the whole volume");
}

#[test]
fn image_with_a_damaged_tail_lacks_its_position_after_repeated_starts() {
    let (disk, mut store) = create_store(1);
    append_operation(&mut store, REPLICA, build_write(0, 1, 1));
    store.run_requests();
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    store.run_requests();
    let image = disk.clone_disk();
    commit_write(&mut store, OTHER_REPLICA, 0, 2);
    store.run_requests();
    let frame_end = store.get_written_frame_end(Default::default());
    // The third frame has the tail's data in its second block.
    overwrite_file(&image, "journal-0", 3 * 4096, &[0xff; 4]);
    (0..3).for_each(|_| drop(open_store(&image)));
    let mut store = open_store(&image);
    assert!(store.get_state(REPLICA).unwrap().first_damaged_entry.is_some());
    assert!(store.mark_lost_frames(Default::default(), frame_end), "the starts have passed the position");
}

#[test]
fn damaged_replica_of_an_image_keeps_its_mark_after_its_container_is_put_back() {
    for has_checkpoint in [false, true] {
        let (disk, store, BlockLocation { data: FileLocation { file_name: name, .. }, .. }) =
            create_checkpointed_store();
        stop_store(store);
        let intact_disk = disk.clone_disk();
        remove_file(&disk, &name);
        let mut store = open_store(&disk);
        assert!(store.mark_lost_frames(Default::default(), u64::MAX) && store.is_damaged(REPLICA));
        assert!(store.get_state(REPLICA).unwrap().has_lost_records, "the damaged replica has no mark");
        store.run_requests();
        if has_checkpoint {
            write_checkpoint(&mut store);
        }
        drop(reopen_after_power_loss(&disk, store));
        copy_file(&intact_disk, &name, &disk, &name);
        let mut store = open_store(&disk);
        assert!(store.get_state(REPLICA).unwrap().has_lost_records && !store.is_damaged(REPLICA));
        assert!(read_blocks(&mut store, REPLICA, 0..1).is_ok());
    }
}

#[test]
fn corrupt_block_of_a_committed_damaged_tail_is_still_lost_after_a_crash() {
    let (disk, mut store) = create_store(1);
    append_operation(&mut store, REPLICA, build_write(0, 64, 8));
    store.run_requests();
    drop(store);
    let container = disk.open_root().read_file("container-0").unwrap();
    let index = container.chunks(BLOCK_SIZE).position(|block| block == build_data(8, 1)).unwrap();
    disk.corrupt_bit("container-0", (index * BLOCK_SIZE) as u64, 0);
    let mut store = open_store(&disk);
    store.submit_record(REPLICA, Record::Commit(SequenceNumber(1)));
    commit_write(&mut store, REPLICA, 100, 9);
    store.run_requests();
    assert_eq!(store.find_lost_blocks(REPLICA, 0), Some(0..1));
    let store = reopen_after_power_loss(&disk, store);
    assert_eq!(store.find_lost_blocks(REPLICA, 0), Some(0..1), "the replay has forgotten the block");
}

#[test]
fn frames_after_a_long_damaged_range_of_the_log_are_found() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    for index in 0..100 {
        commit_operation(&mut store, REPLICA, build_write(index * 32, 32, index + 1));
        store.run_requests();
    }
    drop(store);
    (MIB..10 * MIB).step_by(4096).for_each(|offset| overwrite_file(&disk, "journal-0", offset, &[0; 4096]));
    let mut store = try_open_with(&disk, StoreConfig::default()).unwrap();
    let state = store.get_state(REPLICA).unwrap();
    assert!(state.has_lost_records, "the damage passed as the end of the log");
    assert_eq!(state.committed.sequence.0, 100);
    assert_eq!(read_blocks(&mut store, REPLICA, 99 * 32..100 * 32), Ok(build_data(100, 32)));
}

#[test]
fn store_without_a_catalog_file_starts_on_a_full_disk_and_rewrites_it_later() {
    for name in CATALOG_FILES {
        let disk = create_logged_disk(1, 20);
        remove_file(&disk, name);
        disk.set_full(true);
        let (mut store, mut now) = (open_store(&disk), Default::default());
        run_for(&mut store, &mut now, Duration::from_secs(30));
        assert_eq!(store.get_failure(), None, "without {name}");
        check_complete_replay(&mut store, 20);
        let crashed_disk = disk.clone_disk();
        crashed_disk.lose_power();
        check_complete_replay(&mut open_store(&crashed_disk), 20);

        disk.set_full(false);
        commit_write(&mut store, REPLICA, 20, 21);
        run_for(&mut store, &mut now, Duration::from_secs(30));
        assert_eq!(store.get_statistics().dirty_bytes, 0);
        check_complete_replay(&mut reopen_after_power_loss(&disk, store), 21);
    }
}

#[test]
fn bad_sector_anywhere_in_one_copy_of_the_catalog_prevents_no_start() {
    let crashed_disk = create_logged_disk(1, 20);
    for (name, block) in CATALOG_FILES.into_iter().flat_map(|name| (0..8).map(move |block| (name, block))) {
        println!("block {block} of {name} is unreadable");
        let disk = crashed_disk.clone_disk();
        disk.set_bad_sector(name, block * 4096);
        let mut store = open_store(&disk);
        assert_eq!(store.get_failure(), None);
        check_complete_replay(&mut store, 20);
        write_checkpoint(&mut store);
        check_complete_replay(&mut reopen_after_power_loss(&disk, store), 20);
    }
}

#[test]
fn unreadable_frame_is_not_overwritten_if_the_other_copy_is_damaged_too() {
    let disk = create_logged_disk(1, 20);
    (0..3).for_each(|_| drop(open_store(&disk)));
    // Each start has added a frame, so later ones follow these.
    overwrite_file(&disk, "catalog-b-1", 4096, &[0; 4096]);
    disk.set_bad_sector("catalog-a-1", 4096);
    assert!(matches!(try_open_store(&disk), Err(StoreError::Unreadable(_))));
    disk.clear_fault_rule();
    check_complete_replay(&mut open_store(&disk), 20);
}

#[test]
fn unfinished_checkpoint_in_an_unreadable_sector_never_takes_effect() {
    // The first write of copy b that fails selects the frame that only copy a has.
    for write_count in 0..6 {
        let disk = create_logged_disk(1, 20);
        let mut store = open_store(&disk);
        let (remaining_count, offset) = (AtomicI64::new(write_count), Arc::new(AtomicU64::new(0)));
        let failed_offset = offset.clone();
        disk.set_fault_rule(move |access| {
            let is_failing = access.path == "catalog-b-1"
                && access.kind == AccessKind::Write
                && remaining_count.fetch_sub(1, Ordering::Relaxed) == 0;
            is_failing
                .then(|| failed_offset.store(access.range.start, Ordering::Relaxed))
                .map(|()| Fault::Fail)
        });
        write_checkpoint(&mut store);
        drop(store);
        let offset = offset.load(Ordering::Relaxed);
        disk.clear_fault_rule();
        overwrite_file(&disk, "catalog-b-1", offset, &[0; 4096]);
        if offset > 0 {
            disk.set_bad_sector("catalog-a-1", offset);
        }
        let store = open_store(&disk);
        disk.clear_fault_rule();
        check_complete_replay(&mut reopen_after_power_loss(&disk, store), 20);
    }
}

/// Returns the number of corrupt blocks among those of `create_logged_disk`, which must not be wrong.
fn count_corrupt_blocks(store: &mut Store, block_count: u64) -> usize {
    let is_corrupt = |block: &u64| {
        read_blocks(store, REPLICA, *block..block + 1)
            .map(|data| assert_eq!(data, build_data(block + 1, 1)))
            .is_err()
    };
    (0..block_count).filter(is_corrupt).count()
}

#[test]
fn inverted_bit_in_any_file_costs_at_most_the_block_that_it_hits() {
    let logged_disk = create_logged_disk(1, 8);
    let stopped_disk = logged_disk.clone_disk();
    stop_store(open_store(&stopped_disk));
    let mut total_count = 0;
    for seed in 0..1500 {
        let (disk, mut random) =
            ([&logged_disk, &stopped_disk][seed as usize % 2].clone_disk(), SmallRng::seed_from_u64(seed));
        disk.set_seed(seed);
        // Most of a block of metadata is padding, so half of the bits are moved to the start of theirs.
        let (name, offset) = {
            let copy = disk.clone_disk();
            (0..100).find_map(|_| copy.corrupt_random_bit("")).unwrap()
        };
        let offset = if random.random() { offset } else { offset / 4096 * 4096 + offset % 128 };
        disk.corrupt_bit(&name, offset, random.random_range(0..8));
        let mut store = open_store(&disk);
        assert!(store.get_state(REPLICA).unwrap().is_complete() && !store.is_damaged(REPLICA), "seed {seed}");
        write_checkpoint(&mut store);
        let corrupt_count = count_corrupt_blocks(&mut store, 8);
        assert!(corrupt_count <= 1, "seed {seed}");
        total_count += corrupt_count;
    }
    assert!(total_count > 100);
}

#[test]
fn fuzzed_log_is_replayed_without_a_wrong_block_or_marks_the_replica() {
    let (mut marked_count, mut replayed_count) = (0, 0);
    let original = create_logged_disk(1, 20);
    for seed in 0..2000 {
        let (disk, mut random) = (original.clone_disk(), SmallRng::seed_from_u64(seed));
        let mut data = vec![0; 1 << random.random_range(0..13)];
        let choose_offset = |random: &mut SmallRng, length: usize| {
            let block_offset =
                [0, random.random_range(0..64), random.random_range(0..4096)][random.random_range(0..3)];
            random.random_range(0..42) * 4096 + block_offset.min(4096 - length)
        };
        match random.random_range(0..3) {
            0 => random.fill(&mut data[..]),
            1 => {
                let (offset, length) = (choose_offset(&mut random, data.len()), data.len());
                data.copy_from_slice(&disk.open_root().read_file("journal-0").unwrap()[offset..][..length]);
            }
            _ => {}
        }
        overwrite_file(&disk, "journal-0", choose_offset(&mut random, data.len()) as u64, &data);
        let mut store = open_store(&disk);
        // The replica is absent if its creation was lost.
        if store.get_state(REPLICA).is_some_and(ReplicaState::is_complete) {
            replayed_count += 1;
            assert_eq!(store.get_state(REPLICA).unwrap().committed.sequence.0, 20, "seed {seed}");
            assert!(count_corrupt_blocks(&mut store, 20) <= 1, "seed {seed}");
        } else {
            marked_count += 1;
        }
    }
    assert!(marked_count > 100 && replayed_count > 100);
}

#[test]
fn exchange_of_any_two_files_of_the_catalog_and_the_log_loses_no_write() {
    let names = [&CATALOG_FILES[..], &["journal-0", "journal-1"]].concat();
    let write_blocks = |store: &mut Store, blocks: std::ops::Range<u64>| {
        for block in blocks {
            if block % 2 == 1 {
                write_checkpoint(store);
            }
            commit_write(store, REPLICA, block, block + 1);
            store.submit_record(REPLICA, Record::Commit(SequenceNumber(0)));
            store.run_requests();
        }
    };
    for block_count in 1..8 {
        let (intact_disk, mut store) = create_store(block_count);
        write_blocks(&mut store, 0..block_count);
        drop(store);
        for (first, second) in
            (0..names.len()).flat_map(|first| (0..first).map(move |second| (first, second)))
        {
            println!("{block_count} blocks, {} and {}", names[first], names[second]);
            let disk = intact_disk.clone_disk();
            copy_file(&intact_disk, names[first], &disk, names[second]);
            copy_file(&intact_disk, names[second], &disk, names[first]);
            let mut store = open_store(&disk);
            // The files keep their exchanged names through later checkpoints and starts.
            for block in block_count..block_count + 6 {
                check_complete_replay(&mut store, block);
                write_blocks(&mut store, block..block + 1);
                store = reopen_after_power_loss(&disk, store);
            }
        }
    }
}

#[test]
fn catalog_file_that_is_overwritten_by_another_loses_no_write() {
    for checkpoint_count in 0..4 {
        let intact_disk = create_logged_disk(1, 3);
        let mut store = open_store(&intact_disk);
        (0..checkpoint_count).for_each(|_| drop(write_checkpoint(&mut store)));
        drop(reopen_after_power_loss(&intact_disk, store));
        for (source, destination) in
            CATALOG_FILES.iter().flat_map(|source| CATALOG_FILES.map(|name| (source, name)))
        {
            let disk = intact_disk.clone_disk();
            copy_file(&intact_disk, source, &disk, destination);
            check_complete_replay(&mut open_store(&disk), 3);
        }
    }
}
