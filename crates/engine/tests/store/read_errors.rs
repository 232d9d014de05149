//! A failed, slow or outdated read never loses data or returns another block.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use voldrain_disk_io::{AccessKind, Fault, MemoryDisk};
use voldrain_engine::{Store, StoreConfig, StoreError};
use voldrain_storage::*;
use voldrain_types::DiskKey::DataDirectory;
use voldrain_types::{BLOCK_SIZE, ReplicaId, Timestamp, VolumeId};

use crate::support::*;
use crate::weak_checksums::{build_checksummed_block, weaken_logged_checksums};

/// Returns a disk whose store crashed with checkpointed blocks, logged overwrites and a bypassed tail.
fn create_crashed_disk() -> MemoryDisk {
    let (disk, mut store) = create_store(1);
    (0..4).for_each(|region| _ = commit_operation(&mut store, REPLICA, build_write(region * 256, 4, 7)));
    write_checkpoint(&mut store);
    for region in 0..4 {
        commit_write(&mut store, REPLICA, region * 256, 8);
        run_until_idle(&mut store);
    }
    append_operation(&mut store, REPLICA, build_write(100, 8, 9));
    run_until_idle(&mut store);
    drop(store);
    disk.lose_power();
    disk
}

#[test]
fn read_errors_during_recovery_and_writeback_lose_nothing() {
    let crashed_disk = create_crashed_disk();
    let recover_store = |disk: &MemoryDisk| match try_open_store(disk) {
        Ok(mut store) => {
            run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
            store.get_failure().is_none()
        }
        Err(StoreError::Unreadable(_)) => false,
        Err(error) => panic!("{error}"),
    };
    let healthy_disk = crashed_disk.clone_disk();
    assert!(recover_store(&healthy_disk));
    for first_index in 0..healthy_disk.get_counts().read_count - crashed_disk.get_counts().read_count {
        for error_count in [1, 2, 3, 4, 8, 20, 1 << 30] {
            let (disk, read_count) = (crashed_disk.clone_disk(), AtomicU64::new(0));
            let failed_reads = first_index..first_index + error_count;
            println!("reads {failed_reads:?} fail");
            disk.set_fault_rule(move |access| {
                (access.kind == AccessKind::Read
                    && failed_reads.contains(&read_count.fetch_add(1, Ordering::Relaxed)))
                .then_some(Fault::Fail)
            });
            assert!(recover_store(&disk) || error_count > 2);
            disk.clear_fault_rule();
            let mut store = open_store(&disk);
            let state = store.get_state(REPLICA).unwrap();
            assert!(!store.is_damaged(REPLICA) && !state.has_lost_records);
            assert_eq!(state.tail[0].operation, build_write(100, 8, 9));
            for block in (0..4).map(|region| region * 256) {
                assert_eq!(read_blocks(&mut store, REPLICA, block..block + 1), Ok(build_data(8, 1)));
                assert_eq!(read_blocks(&mut store, REPLICA, block + 1..block + 4), Ok(build_data(7, 3)));
            }
        }
    }
}

fn write_checksummed_region(store: &mut Store, replica: ReplicaId, pattern: u64) {
    let data = build_checksummed_block(pattern).repeat(256).into();
    commit_operation(store, replica, Operation::Write { first_block: 0, data });
    run_until_idle(store);
    write_checkpoint(store);
}

#[test]
fn address_is_not_reused_while_it_is_read() {
    let (_disk, mut store) = create_store_with(1, StoreConfig::default());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    write_checksummed_region(&mut store, REPLICA, 1);
    store.start_read(5, REPLICA, 7..8);
    let slow_read = store.poll_request().unwrap();
    write_checksummed_region(&mut store, REPLICA, 2);
    write_checksummed_region(&mut store, OTHER_REPLICA, 3);
    let used_bytes = store.get_statistics().space.used_bytes;
    store.handle_completion(slow_read.execute());
    let expected =
        StoreEvent::ReadFinished { tag: 5, result: Ok(build_checksummed_block(1)), weak_blocks: Vec::new() };
    assert_eq!(run_until_idle(&mut store), [expected]);
    assert!(store.get_statistics().space.used_bytes <= used_bytes - MIB);
}

#[test]
fn lost_overwrite_of_a_block_with_its_own_checksum_is_corrupt() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    write_checksummed_region(&mut store, REPLICA, 2);
    let location = store.locate_block(REPLICA, 0).unwrap().data;
    overwrite_file(&disk, &location.file_name, location.offset, &build_checksummed_block(1));
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Err(vec![0]));
}

#[test]
fn misplaced_block_with_its_own_checksum_needs_a_comparison_if_release_0_2_0_wrote_the_original() {
    let (disk, mut store) = create_store(1);
    let block = build_checksummed_block(1);
    commit_operation(&mut store, REPLICA, Operation::Write { first_block: 0, data: block.repeat(4).into() });
    run_until_idle(&mut store);
    drop(store);
    weaken_logged_checksums(&disk, &block.repeat(4));
    let mut store = open_store(&disk);
    write_checkpoint(&mut store);
    let location = store.locate_block(REPLICA, 0).unwrap().data;
    overwrite_file(&disk, &location.file_name, location.offset, &build_checksummed_block(2));
    // The second read finds the blocks in the cache.
    for _ in 0..2 {
        store.start_read(0, REPLICA, 0..2);
        let weak_blocks = run_until_idle(&mut store).into_iter().find_map(|event| match event {
            StoreEvent::ReadFinished { weak_blocks, .. } => Some(weak_blocks),
            _ => None,
        });
        let Some([misplaced, intact]) = weak_blocks.as_deref() else {
            panic!("another block passed the checksum")
        };
        assert_eq!((misplaced.block, intact.block), (0, 1));
    }
}

#[test]
fn verification_reads_cached_pages_from_the_disk() {
    for is_leaf in [false, true] {
        let (disk, mut store) =
            create_store_with(1, StoreConfig { max_pending_regions: 0, ..StoreConfig::default() });
        write_checksummed_region(&mut store, REPLICA, 1);
        let location = store.locate_block(REPLICA, 0).unwrap();
        erase_block(&disk, &if is_leaf { location.leaf } else { location.group_page.unwrap() });
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_checksummed_block(1)));
        let result = scan_prefix(&mut store, REPLICA, 0..1, ScanMode::Checksums, BLOCK_SIZE);
        assert_eq!(result.extents[0].content, ExtentContent::Corrupt);
    }
}

#[test]
fn hashes_tell_blocks_with_their_own_checksums_apart() {
    let scan_block = |pattern, mode| {
        let (_disk, mut store) = create_store_with(1, StoreConfig::default());
        write_checksummed_region(&mut store, REPLICA, pattern);
        scan_prefix(&mut store, REPLICA, 0..1, mode, BLOCK_SIZE)
    };
    assert_eq!(scan_block(1, ScanMode::Checksums), scan_block(2, ScanMode::Checksums));
    assert_ne!(scan_block(1, ScanMode::Hashes), scan_block(2, ScanMode::Hashes));
}

#[test]
fn bad_sector_in_the_log_changes_nothing_until_it_is_given_up() {
    let (crashed_disk, mut unreadable_count) = (create_crashed_disk(), 0);
    let expected = open_store(&crashed_disk.clone_disk()).get_state(REPLICA).cloned().unwrap();
    for (name, block) in
        ["journal-0", "journal-1"].into_iter().flat_map(|name| (0..16).map(move |block| (name, block)))
    {
        println!("block {block} of {name} is unreadable");
        let disk = crashed_disk.clone_disk();
        disk.set_bad_sector(name, block * BLOCK_SIZE as u64);
        let mut store = open_store(&disk);
        run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
        assert_eq!(store.get_failure().is_some(), store.has_unreadable_log(DataDirectory));
        unreadable_count += usize::from(store.has_unreadable_log(DataDirectory));
        let healthy_disk = disk.clone_disk();
        healthy_disk.clear_fault_rule();
        assert_eq!(open_store(&healthy_disk).get_state(REPLICA), Some(&expected));

        store.discard_unreadable_log(DataDirectory);
        assert_eq!(store.get_failure(), None);
        let state = store.get_state(REPLICA).cloned().unwrap();
        assert!(state.has_lost_records || state == expected);
        let index = store.submit_record(REPLICA, Record::Fence(voldrain_types::Epoch(9)));
        assert!(is_durable(&run_until_idle(&mut store), REPLICA, index));
        let state = store.get_state(REPLICA).cloned();
        disk.clear_fault_rule();
        assert_eq!(reopen_after_power_loss(&disk, store).get_state(REPLICA).cloned(), state);
    }
    assert!((5..20).contains(&unreadable_count), "{unreadable_count} sectors held frames");
}

#[test]
fn bad_sector_in_the_data_of_a_frame_affects_only_the_replica_of_that_write() {
    let (crashed_disk, mut store) = create_store(1);
    let replicas = [REPLICA, OTHER_REPLICA];
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    // Each frame has a write of both replicas, and the last one is not committed.
    for block in 0..3 {
        replicas.iter().for_each(|replica| _ = commit_write(&mut store, *replica, block, replica.0 + 1));
        run_until_idle(&mut store);
    }
    replicas.iter().for_each(|replica| _ = append_operation(&mut store, *replica, build_write(3, 1, 9)));
    run_until_idle(&mut store);
    let expected_states = replicas.map(|replica| store.get_state(replica).cloned());
    drop(store);
    crashed_disk.lose_power();
    let mut unaffected_counts = [0; 2];
    for block in 0..32 {
        let disk = crashed_disk.clone_disk();
        disk.set_bad_sector("journal-0", block * BLOCK_SIZE as u64);
        let mut store = open_store(&disk);
        if !store.has_unreadable_log(DataDirectory) {
            continue;
        }
        let are_affected = replicas.map(|replica| store.may_have_unreadable_records(replica));
        assert_ne!(are_affected, [false; 2], "block {block} affects no replica");
        let check_replica = |store: &mut Store, index: usize| {
            let replica = replicas[index];
            assert_eq!(store.get_state(replica), expected_states[index].as_ref(), "block {block}");
            assert!(read_blocks(store, replica, 0..3) == Ok(build_data(replica.0 + 1, 3)), "block {block}");
        };
        let healthy_disk = disk.clone_disk();
        healthy_disk.clear_fault_rule();
        (0..2).for_each(|index| check_replica(&mut open_store(&healthy_disk), index));
        store.discard_unreadable_log(DataDirectory);
        let mut store = reopen_after_power_loss(&disk, store);
        assert!(!store.has_unreadable_log(DataDirectory), "block {block} is needed again");
        for index in (0..2).filter(|index| !are_affected[*index]) {
            check_replica(&mut store, index);
            unaffected_counts[index] += 1;
        }
    }
    assert_eq!(unaffected_counts, [4; 2]);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "a replica that is created later has failed too")]
fn unreadable_log_fails_only_a_replica_that_has_no_other_copy() {
    let disk = create_crashed_disk();
    disk.set_fault_rule(|access| {
        (access.kind == AccessKind::Read && access.path.starts_with("journal")).then_some(Fault::Fail)
    });
    let mut store = open_store(&disk);
    assert!(store.has_unreadable_log(DataDirectory));
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    let failed_replicas = list_failed_replicas(&run_until_idle(&mut store));
    assert!(failed_replicas == [REPLICA], "a replica that is created later has failed too");
}

#[test]
fn unreadable_container_header_is_rewritten() {
    let disk = create_crashed_disk();
    disk.set_bad_sector("container-0", 0);
    let mut store = open_store(&disk);
    assert_eq!(store.list_damage().len(), 1);
    assert_eq!(read_blocks(&mut store, REPLICA, 1..4), Ok(build_data(7, 3)));
    write_checkpoint(&mut store);
    assert!(reopen_after_power_loss(&disk, store).list_damage().is_empty());
}

#[test]
fn writeback_replaces_an_unreadable_leaf_only_after_all_its_blocks_are_copied() {
    for copied_block_count in [0, 255, 256] {
        let (disk, mut store) = create_store_with(1, StoreConfig::default());
        write_checksummed_region(&mut store, REPLICA, 1);
        let leaf = store.locate_block(REPLICA, 0).unwrap().leaf;
        store.evict_caches();
        disk.set_bad_sector(&leaf.file_name, leaf.offset);
        commit_write(&mut store, REPLICA, 0, 2);
        let expected = StoreEvent::BlocksUnreadable { replica: REPLICA, volume: VolumeId(1), blocks: 0..256 };
        assert!(write_checkpoint(&mut store).contains(&expected));
        let data = build_checksummed_block(1).repeat(copied_block_count as usize).into();
        install_repair(&mut store, 0..copied_block_count, data);
        let events = run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
        assert_eq!(list_failed_replicas(&events).is_empty(), copied_block_count == 256);
        disk.clear_fault_rule();
        let mut store = reopen_after_power_loss(&disk, store);
        assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(2, 1)));
        assert_eq!(read_blocks(&mut store, REPLICA, 255..256), Ok(build_checksummed_block(1)));
    }
}

#[test]
fn older_sweep_never_replaces_a_catalog_copy_that_becomes_unreadable() {
    let (disk, mut store) =
        create_store_with(1, StoreConfig { min_sweep_bytes: 0, ..StoreConfig::new_small() });
    for pattern in 1..=6 {
        commit_write(&mut store, REPLICA, 0, pattern);
        run_until_idle(&mut store);
        if pattern == 6 {
            // The last sweep reaches only copy a. A failed write may change its sectors, so they are restored.
            let files =
                ["catalog-b-0", "catalog-b-1"].map(|name| (name, disk.open_root().read_file(name).unwrap()));
            disk.set_fault_rule(|access| access.path.starts_with("catalog-b").then_some(Fault::Fail));
            write_checkpoint(&mut store);
            disk.clear_fault_rule();
            files.iter().for_each(|(name, contents)| disk.open_root().replace_file(name, contents).unwrap());
        }
        write_checkpoint(&mut store);
    }
    let mut unreadable_count = 0;
    for successful_read_count in 0..10 {
        let (disk, read_count) = (disk.clone_disk(), AtomicU64::new(0));
        disk.set_fault_rule(move |access| {
            (access.kind == AccessKind::Read
                && access.path.starts_with("catalog-a")
                && read_count.fetch_add(1, Ordering::Relaxed) >= successful_read_count)
                .then_some(Fault::Fail)
        });
        match try_open_store(&disk) {
            Err(StoreError::Unreadable(_)) => unreadable_count += 1,
            result => assert_eq!(read_blocks(&mut result.unwrap(), REPLICA, 0..1), Ok(build_data(6, 1))),
        }
        disk.clear_fault_rule();
        assert_eq!(read_blocks(&mut open_store(&disk), REPLICA, 0..1), Ok(build_data(6, 1)));
    }
    assert!(unreadable_count > 0, "copy b always had the last sweep");
}
