//! A map page that can be neither read nor copied fails only its replica, and loses none of its writes.

use std::ops::Range;
use std::time::Duration;

use voldrain_disk_io::MemoryDisk;
use voldrain_engine::{Store, StoreConfig};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, SequenceNumber, Timestamp};

use crate::lost_blocks::{REGION_COUNT, check_space, create_interleaved_store, reopen_store};
use crate::support::*;

const LAST_REGION_START: u64 = (REGION_COUNT - 1) * 256;

/// Returns a store whose writeback has given up a page of the last region of `REPLICA`. Each region has a new write, and the
/// last one also a bypassed write and a discard.
fn create_failed_replica(is_leaf: bool) -> (MemoryDisk, Store) {
    let (disk, mut store) = create_interleaved_store(StoreConfig::default());
    let location = store.locate_block(REPLICA, LAST_REGION_START).unwrap();
    let page = if is_leaf { location.leaf } else { location.group_page.unwrap() };
    store.evict_caches();
    disk.set_bad_sector(&page.file_name, page.offset);
    (0..REGION_COUNT).for_each(|region| _ = commit_write(&mut store, REPLICA, region * 256, 7));
    commit_operation(&mut store, REPLICA, build_write(LAST_REGION_START + 1, 64, 8));
    commit_operation(
        &mut store,
        REPLICA,
        Operation::Zero { first_block: LAST_REGION_START + 65, block_count: 1 },
    );
    write_checkpoint(&mut store);
    // This write is in the next generation.
    commit_write(&mut store, REPLICA, LAST_REGION_START + 1, 9);
    let events = run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
    assert_eq!(list_failed_replicas(&events), [REPLICA]);
    (disk, store)
}

/// Overwrites both files of the log.
fn write_other_replica(store: &mut Store) {
    for _ in 0..3 {
        let index = commit_write(store, OTHER_REPLICA, 0, OTHER_REPLICA.0);
        assert!(is_durable(&write_checkpoint(store), OTHER_REPLICA, index));
    }
}

fn check_writes(store: &mut Store) {
    let mut expected =
        Vec::from_iter((0..REGION_COUNT * 256).map(|block| if block % 256 == 0 { 7 } else { REPLICA.0 }));
    let last_region = &mut expected[LAST_REGION_START as usize..];
    last_region[1..65].fill(8);
    (last_region[1], last_region[65]) = (9, 0);
    for (block, pattern) in (0..).zip(expected) {
        assert!(
            read_blocks(store, REPLICA, block..block + 1) == Ok(build_data(pattern, 1)),
            "block {block} differs"
        );
    }
}

#[test]
fn page_that_can_be_neither_read_nor_copied_fails_only_its_replica() {
    for is_leaf in [true, false] {
        let (disk, mut store) = create_failed_replica(is_leaf);
        write_other_replica(&mut store);
        // The second run fails in the same way.
        let mut store = reopen_store(&disk, store);
        commit_write(&mut store, REPLICA, LAST_REGION_START, 7);
        let events = run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
        assert_eq!(list_failed_replicas(&events), [REPLICA]);
        write_other_replica(&mut store);

        disk.clear_fault_rule();
        let mut store = reopen_store(&disk, store);
        check_writes(&mut store);
        commit_write(&mut store, REPLICA, LAST_REGION_START + 65, 0);
        check_space(&mut store, &[REPLICA, OTHER_REPLICA]);
        check_writes(&mut reopen_store(&disk, store));
    }
}

#[test]
fn leak_collection_keeps_deferred_changes() {
    let (disk, store) = create_failed_replica(true);
    disk.clear_fault_rule();
    let mut store = reopen_store(&disk, store);
    store.request_leak_collection();
    let used_bytes = store.get_statistics().space.used_bytes;
    run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(120));
    assert_eq!(store.get_statistics().space.used_bytes, used_bytes);
}

#[test]
fn deletion_frees_deferred_changes() {
    for has_restart in [false, true] {
        let (disk, store) = create_failed_replica(true);
        let mut store = if has_restart { reopen_store(&disk, store) } else { store };
        store.delete_replica(REPLICA);
        check_space(&mut store, &[OTHER_REPLICA]);
    }
}

#[test]
fn older_copy_does_not_hide_a_block_that_is_ahead_of_the_log_while_its_leaf_is_unreadable() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    commit_write(&mut store, REPLICA, 0, 1);
    install_extent(&mut store, 0..1, 5, ExtentContent::Data(build_data(5, 1)));
    write_checkpoint(&mut store);
    let leaf = store.locate_block(REPLICA, 0).unwrap().leaf;
    store.evict_caches();
    disk.set_bad_sector(&leaf.file_name, leaf.offset);
    let stamp = SequenceNumber(1);
    let extents = vec![Extent { blocks: 0..1, stamp, content: ExtentContent::Data(build_data(1, 1)) }];
    let source = Some(CopySource { covered_through: stamp, positions: Vec::new() });
    store.submit_record(REPLICA, Record::Install { extents, progress: None, source });
    assert!(read_blocks(&mut store, REPLICA, 0..1) == Err(vec![0]), "the read returned the older copy");
}

#[test]
fn repair_of_an_unreadable_page_spans_checkpoints() {
    let (disk, mut store) = create_interleaved_store(StoreConfig::default());
    let (leaf, mut now) = (store.locate_block(REPLICA, 0).unwrap().leaf, Timestamp::default());
    disk.set_bad_sector(&leaf.file_name, leaf.offset);
    commit_write(&mut store, REPLICA, 255, REPLICA.0);
    write_checkpoint(&mut store);
    for first_block in (0..256).step_by(64) {
        let checkpoint_count = store.get_statistics().checkpoint_count;
        install_repair(&mut store, first_block..first_block + 64, build_data(REPLICA.0, 64));
        store.request_checkpoint();
        run_for(&mut store, &mut now, Duration::from_secs(1));
        assert!(
            store.get_statistics().checkpoint_count > checkpoint_count,
            "the checkpoint waits for the repair"
        );
    }
    let mut store = reopen_store(&disk, store);
    assert!(read_blocks(&mut store, REPLICA, 0..256) == Ok(build_data(REPLICA.0, 256)));
    assert_ne!(store.locate_block(REPLICA, 0).unwrap().leaf.offset, leaf.offset);
    check_space(&mut store, &[REPLICA, OTHER_REPLICA]);
}

#[test]
fn copies_of_a_salvage_do_not_replace_an_unreadable_leaf() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    (1..3).for_each(|pattern| _ = commit_operation(&mut store, REPLICA, build_write(0, 256, pattern)));
    write_checkpoint(&mut store);
    let leaf = store.locate_block(REPLICA, 0).unwrap().leaf;
    store.evict_caches();
    disk.set_bad_sector(&leaf.file_name, leaf.offset);
    // Two stale members supply the first write.
    for _ in 0..2 {
        install_extent(&mut store, 0..256, 1, ExtentContent::Data(build_data(1, 256)));
        write_checkpoint(&mut store);
    }
    run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
    disk.clear_fault_rule();
    let result = read_blocks(&mut reopen_store(&disk, store), REPLICA, 0..256);
    assert!(result == Ok(build_data(2, 256)), "the earlier write has replaced the leaf");
}

/// Returns a store whose first leaf of `REPLICA` is unreadable, and has the stamp 1 in every block.
fn create_unreadable_leaf() -> (MemoryDisk, Store) {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    commit_operation(&mut store, REPLICA, build_write(0, 256, 1));
    write_checkpoint(&mut store);
    let leaf = store.locate_block(REPLICA, 0).unwrap().leaf;
    store.evict_caches();
    disk.set_bad_sector(&leaf.file_name, leaf.offset);
    (disk, store)
}

/// Copies `blocks` as corrupt. Returns whether the replica fails within the next minute.
fn install_corrupt_blocks(store: &mut Store, blocks: Range<u64>, stamp: SequenceNumber) -> bool {
    let extents = vec![Extent { blocks: blocks.clone(), stamp, content: ExtentContent::Corrupt }];
    let source = Some(CopySource { covered_through: stamp, positions: Vec::new() });
    let progress = Some(Gap { blocks, after: stamp });
    store.submit_record(REPLICA, Record::Install { extents, progress, source });
    !list_failed_replicas(&run_for(store, &mut Timestamp::default(), Duration::from_secs(60))).is_empty()
}

#[test]
fn unreadable_leaf_is_replaced_once_a_salvage_has_marked_all_its_blocks_corrupt() {
    let (disk, mut store) = create_unreadable_leaf();
    let has_failed = install_corrupt_blocks(&mut store, 0..256, SequenceNumber(2));
    assert!(!has_failed, "the replica fails on a page that its volume has given up");
    let mut store = reopen_store(&disk, store);
    assert!(read_blocks(&mut store, REPLICA, 0..256) == Err(Vec::from_iter(0..256)));
}

#[test]
fn corrupt_copies_do_not_replace_an_unreadable_leaf_that_may_have_an_intact_block() {
    for (blocks, stamp, intact_block) in [(0..256, 1, 7), (0..255, 2, 255), (1..256, 2, 0)] {
        let (disk, mut store) = create_unreadable_leaf();
        install_corrupt_blocks(&mut store, blocks, SequenceNumber(stamp));
        disk.clear_fault_rule();
        let result = read_blocks(&mut reopen_store(&disk, store), REPLICA, intact_block..intact_block + 1);
        assert!(result == Ok(build_data(1, 1)), "block {intact_block} is lost");
    }
}

#[test]
fn unreadable_leaf_is_replaced_once_a_host_has_overwritten_all_its_blocks() {
    let (disk, mut store) = create_unreadable_leaf();
    (0..256).for_each(|block| _ = commit_write(&mut store, REPLICA, block, 2));
    let events = run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
    assert_eq!(list_failed_replicas(&events), []);
    // The blocks of the replaced leaf are free again.
    assert_eq!(store.get_statistics().space.used_bytes, 257 * BLOCK_SIZE as u64);
    let mut store = reopen_store(&disk, store);
    assert!(read_blocks(&mut store, REPLICA, 0..256) == Ok(build_data(2, 256)));
}
