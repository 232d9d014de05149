//! What snapshots cost, and what they do on a full or damaged disk. `simulation.rs` checks their contents.

use std::time::Duration;

use voldrain_disk_io::{AccessKind, Fault, MemoryDisk};
use voldrain_engine::{FileLocation, Store};
use voldrain_storage::*;
use voldrain_types::{Epoch, MAX_SNAPSHOT_COUNT, Position, SequenceNumber, Timestamp, VolumeId};

use crate::model::{Value, find_version};
use crate::space::{build_config, commit_durably, write_sequentially};
use crate::support::*;

const GROUP_BLOCKS: u64 = 32_768;

fn create_snapshot(store: &mut Store) -> SequenceNumber {
    let sequence = store.get_state(REPLICA).unwrap().get_last_position().sequence.next();
    commit_operation(store, REPLICA, Operation::CreateSnapshot(Box::new(build_snapshot(sequence))));
    sequence
}

fn read_snapshot_block(store: &mut Store, sequence: SequenceNumber, block: u64) -> Value {
    let mode = ScanMode::Snapshot { sequence, after: SequenceNumber(0) };
    let result = scan_prefix(store, REPLICA, block..block + 1, mode, 0);
    find_version(&result.extents, block).map_or(Value::Pattern(0), |(_, value)| value)
}

fn get_used_blocks(store: &Store) -> u64 {
    store.get_statistics().space.used_bytes / 4096
}

fn finish_background_work(store: &mut Store, now: &mut Timestamp) {
    run_for(store, now, Duration::from_secs(120));
}

/// Returns a store whose snapshot keeps pattern 7 in the first 10 MiB, which are discarded, and the
/// locations of block 0 and its pages. A whole group keeps its pages when it moves.
fn create_discarded_snapshot() -> (MemoryDisk, Store, SequenceNumber, [FileLocation; 3]) {
    let (disk, mut store) = create_store_with(1, build_config());
    assert!(write_sequentially(&mut store, REPLICA, 10, 7));
    write_checkpoint(&mut store);
    let location = store.locate_block(REPLICA, 0).unwrap();
    let snapshot = create_snapshot(&mut store);
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: GROUP_BLOCKS });
    write_checkpoint(&mut store);
    store.evict_caches();
    (disk, store, snapshot, [location.data, location.leaf, location.group_page.unwrap()])
}

/// Installs the older versions of the first group of the store of `create_discarded_snapshot`.
fn repair_snapshot(store: &mut Store) {
    let build_extent = |index: u64| Extent {
        blocks: index * 256..index * 256 + 256,
        stamp: SequenceNumber(index + 1),
        content: ExtentContent::Data(build_data(7, 256)),
    };
    let versions = OlderVersions { extents: (0..10).map(build_extent).collect(), ..Default::default() };
    store.submit_record(REPLICA, Record::InstallOlderVersions { versions, repaired_blocks: 0..GROUP_BLOCKS });
    write_checkpoint(store);
}

#[test]
fn each_of_the_most_snapshots_keeps_its_version_of_one_block() {
    let (disk, mut store) = create_store_with(1, build_config());
    let mut snapshots = Vec::new();
    for pattern in 1..=MAX_SNAPSHOT_COUNT as u64 {
        commit_write(&mut store, REPLICA, 5, pattern);
        snapshots.push((create_snapshot(&mut store), pattern));
        if pattern % 3 == 0 {
            write_checkpoint(&mut store);
        }
    }
    assert!(commit_durably(&mut store, REPLICA, build_write(5, 1, 100)));
    let mut store = reopen_after_power_loss(&disk, store);
    for (snapshot, pattern) in snapshots {
        assert_eq!(read_snapshot_block(&mut store, snapshot, 5), Value::Pattern(pattern));
    }
    let result = scan_prefix(&mut store, REPLICA, ALL_BLOCKS, select_changes_after(0), 0);
    assert_eq!((result.extents.len(), result.older_versions.extents.len()), (1, MAX_SNAPSHOT_COUNT));
}

#[test]
fn snapshot_takes_only_the_overwritten_blocks_and_its_deletion_frees_them() {
    let ((_, mut store), mut now) = (create_store_with(1, build_config()), Timestamp::ZERO);
    assert!(write_sequentially(&mut store, REPLICA, 4, 7));
    write_checkpoint(&mut store);
    let (used_count, snapshot) = (get_used_blocks(&store), create_snapshot(&mut store));
    for pattern in 8..11 {
        (0..10).for_each(|block| _ = commit_write(&mut store, REPLICA, block * 3, pattern));
        write_checkpoint(&mut store);
        assert_eq!(get_used_blocks(&store), used_count + 11);
    }
    assert_eq!(store.get_snapshot_bytes(REPLICA, snapshot), 11 * 4096);
    assert_eq!(store.get_replica_bytes(REPLICA), Some((used_count + 11) * 4096));
    commit_operation(&mut store, REPLICA, Operation::DeleteSnapshot(snapshot));
    finish_background_work(&mut store, &mut now);
    assert_eq!(get_used_blocks(&store), used_count);
}

#[test]
fn deleted_snapshot_is_merged_over_several_checkpoints_and_a_restart_without_copying_data() {
    let ((disk, mut store), mut now) = (create_store_with(1, build_config()), Timestamp::ZERO);
    let write_regions = |store: &mut Store, offset: u64, pattern| {
        assert!((0..5000).all(|region| commit_durably(
            store,
            REPLICA,
            build_write(region * 256 + offset, 1, pattern)
        )));
    };
    write_regions(&mut store, 0, 1);
    let first_snapshot = create_snapshot(&mut store);
    write_regions(&mut store, 1, 2);
    let second_snapshot = create_snapshot(&mut store);
    (0..2).for_each(|offset| write_regions(&mut store, offset, 3));
    write_checkpoint(&mut store);
    let (used_count, written_bytes) = (get_used_blocks(&store), store.get_statistics().io.written_bytes);
    commit_operation(&mut store, REPLICA, Operation::DeleteSnapshot(second_snapshot));
    write_checkpoint(&mut store);
    let merged_count = store.get_snapshot_bytes(REPLICA, first_snapshot) / 4096 / 2;
    assert!((1000..2500).contains(&merged_count), "{merged_count} regions were merged");
    assert!(store.get_statistics().io.written_bytes - written_bytes < merged_count * 5000);

    drop(store);
    let mut store = try_open_with(&disk, build_config()).unwrap();
    assert_eq!(read_snapshot_block(&mut store, first_snapshot, 4999 * 256), Value::Pattern(1));
    finish_background_work(&mut store, &mut now);
    assert_eq!(get_used_blocks(&store), used_count - 5000);
    assert_eq!(store.get_snapshot_bytes(REPLICA, first_snapshot), 2 * 5000 * 4096);
    assert_eq!(read_snapshot_block(&mut store, first_snapshot, 4999 * 256), Value::Pattern(1));
    assert_eq!(store.get_timeout(), None);
}

#[test]
fn discard_moves_an_unchanged_group_without_reading_a_page() {
    let (_, mut store) = create_store_with(1, build_config());
    assert!(write_sequentially(&mut store, REPLICA, 10, 7));
    let snapshot = create_snapshot(&mut store);
    write_checkpoint(&mut store);
    store.evict_caches();
    let (used_count, read_bytes) = (get_used_blocks(&store), store.get_statistics().io.read_bytes);
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: 1 << 40 });
    write_checkpoint(&mut store);
    assert_eq!((get_used_blocks(&store), store.get_statistics().io.read_bytes), (used_count, read_bytes));
    assert_eq!(read_snapshot_block(&mut store, snapshot, 300), Value::Pattern(7));
}

#[test]
fn discard_of_many_changed_regions_takes_several_checkpoints_and_survives_a_restart() {
    let ((disk, mut store), mut now) = (create_store_with(1, build_config()), Timestamp::ZERO);
    assert!((0..5000).all(|region| commit_durably(&mut store, REPLICA, build_write(region * 256, 1, 7))));
    let snapshot = create_snapshot(&mut store);
    assert!((0..40).all(|group| commit_durably(
        &mut store,
        REPLICA,
        build_write(group * GROUP_BLOCKS + 1, 1, 8)
    )));
    write_checkpoint(&mut store);
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: 1 << 40 });
    write_checkpoint(&mut store);
    assert!(store.get_snapshot_bytes(REPLICA, snapshot) < 5000 * 4096);
    drop(store);
    let mut store = try_open_with(&disk, build_config()).unwrap();
    for _ in 0..2 {
        assert_eq!(read_blocks(&mut store, REPLICA, 4999 * 256..4999 * 256 + 1), Ok(build_data(0, 1)));
        assert_eq!(read_snapshot_block(&mut store, snapshot, 4999 * 256), Value::Pattern(7));
        finish_background_work(&mut store, &mut now);
    }
    assert_eq!(store.get_snapshot_bytes(REPLICA, snapshot), 2 * 5000 * 4096);
    assert_eq!(store.get_replica_bytes(REPLICA), Some(2 * 5000 * 4096));
}

#[test]
fn map_of_an_older_snapshot_moves_its_regions_from_the_catalog_to_a_page() {
    let (_, mut store) = create_store_with(1, build_config());
    assert!(write_sequentially(&mut store, REPLICA, 4, 7));
    let snapshot = create_snapshot(&mut store);
    (0..4).for_each(|region| _ = commit_write(&mut store, REPLICA, region * 256, 8));
    write_checkpoint(&mut store);
    let used_count = get_used_blocks(&store);
    create_snapshot(&mut store);
    write_checkpoint(&mut store);
    assert_eq!(get_used_blocks(&store), used_count + 1);
    assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Pattern(7));
}

#[test]
fn first_overwrite_waits_on_a_full_disk_until_a_release_passes_it() {
    let ((disk, mut store), mut now) = (create_store_with(1, build_config()), Timestamp::ZERO);
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    assert!(
        write_sequentially(&mut store, OTHER_REPLICA, 1, 1) && write_sequentially(&mut store, REPLICA, 40, 7)
    );
    let snapshot = create_snapshot(&mut store);
    write_checkpoint(&mut store);
    disk.set_full(true);
    assert!(!(0..40 * 256).all(|block| commit_durably(&mut store, REPLICA, build_write(block, 1, 8))));
    assert!(commit_durably(&mut store, OTHER_REPLICA, build_write(0, 4, 2)));
    assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Pattern(7));
    let index = store.submit_record(REPLICA, Record::ReleaseSnapshot(snapshot));
    assert!(is_durable(&run_for(&mut store, &mut now, Duration::from_secs(1)), REPLICA, index));
    assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Corrupt);
    assert!(write_sequentially(&mut store, REPLICA, 40, 9));
}

#[test]
fn repair_of_a_block_outlasts_an_overwrite_in_the_same_generation() {
    let (disk, mut store) = create_store_with(1, build_config());
    commit_write(&mut store, REPLICA, 0, 7);
    let snapshot = create_snapshot(&mut store);
    write_checkpoint(&mut store);
    erase_block(&disk, &store.locate_block(REPLICA, 0).unwrap().data);
    install_repair(&mut store, 0..1, build_data(7, 1));
    commit_write(&mut store, REPLICA, 0, 8);
    for _ in 0..2 {
        assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Pattern(7));
        write_checkpoint(&mut store);
        store.evict_caches();
    }
}

#[test]
fn corrupt_block_or_page_of_a_snapshot_reads_as_corrupt_until_it_is_repaired() {
    for index in 0..3 {
        let (disk, mut store, snapshot, locations) = create_discarded_snapshot();
        let (used_count, mut now) = (get_used_blocks(&store), Timestamp::ZERO);
        erase_block(&disk, &locations[index]);
        assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Corrupt);
        write_checkpoint(&mut store);
        drop(store);
        let mut store = try_open_with(&disk, build_config()).unwrap();
        assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Corrupt);
        assert_eq!(store.find_damaged_snapshot_blocks(REPLICA, 0), Some(0..[1, 256, GROUP_BLOCKS][index]));
        let losses = scan_older_versions(&mut store, REPLICA, select_changes_after(0)).losses;
        assert_eq!(losses.is_empty(), index == 0);
        assert_eq!(store.find_lost_blocks(REPLICA, 0), None);

        repair_snapshot(&mut store);
        finish_background_work(&mut store, &mut now);
        assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Pattern(7));
        assert_eq!(store.find_damaged_snapshot_blocks(REPLICA, 0), None);
        assert_eq!(get_used_blocks(&store), used_count, "location {index}");
    }
}

#[test]
fn overwrite_of_a_block_whose_live_leaf_is_corrupt_marks_its_older_versions_as_lost() {
    for operation in
        [build_write(0, 1, 8), build_write(0, 256, 8), Operation::Zero { first_block: 0, block_count: 256 }]
    {
        let (disk, mut store, snapshot) = create_store_with_lost_leaf();
        commit_operation(&mut store, REPLICA, operation);
        assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Corrupt);
        write_checkpoint(&mut store);
        let mut store = reopen_after_power_loss(&disk, store);
        assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Corrupt);
        commit_operation(&mut store, REPLICA, Operation::DeleteSnapshot(snapshot));
        run_until_idle(&mut store);
        assert_eq!(store.find_damaged_snapshot_blocks(REPLICA, 0), None);
    }
}

/// Returns a store with one snapshot, whose first leaf is unreadable.
fn create_store_with_lost_leaf() -> (MemoryDisk, Store, SequenceNumber) {
    let (disk, mut store) = create_store_with(1, build_config());
    assert!(write_sequentially(&mut store, REPLICA, 1, 7));
    let snapshot = create_snapshot(&mut store);
    write_checkpoint(&mut store);
    erase_block(&disk, &store.locate_block(REPLICA, 0).unwrap().leaf);
    store.evict_caches();
    (disk, store, snapshot)
}

#[test]
fn scan_reports_lost_versions_only_if_it_starts_below_their_stamps() {
    let (disk, mut store, snapshot) = create_store_with_lost_leaf();
    commit_operation(&mut store, REPLICA, build_write(0, 256, 8));
    create_snapshot(&mut store);
    write_checkpoint(&mut store);
    let mut store = reopen_after_power_loss(&disk, store);
    let count_lost_blocks = |after| {
        let losses = scan_older_versions(&mut store, REPLICA, select_changes_after(after)).losses;
        losses.into_iter().flat_map(|lost| lost.blocks).count()
    };
    assert_eq!([0, snapshot.0].map(count_lost_blocks), [256, 0]);
}

#[test]
fn later_write_to_a_lost_leaf_does_not_raise_the_stamps_of_its_other_blocks() {
    let (disk, mut store, first_snapshot) = create_store_with_lost_leaf();
    commit_write(&mut store, REPLICA, 0, 8);
    let second_snapshot = create_snapshot(&mut store);
    write_checkpoint(&mut store);
    commit_operation(&mut store, REPLICA, build_write(0, 256, 9));
    for _ in 0..2 {
        assert_eq!(
            scan_older_versions(&mut store, REPLICA, select_changes_after(first_snapshot.0)).losses,
            []
        );
        let values = [(first_snapshot, 0), (second_snapshot, 0), (second_snapshot, 1)]
            .map(|(snapshot, block)| read_snapshot_block(&mut store, snapshot, block));
        assert_eq!(values, [Value::Corrupt, Value::Pattern(8), Value::Corrupt]);
        write_checkpoint(&mut store);
        store = reopen_after_power_loss(&disk, store);
    }
}

#[test]
fn repair_from_a_damaged_source_leaves_only_the_stamps_that_both_have_lost() {
    let (disk, mut store) = create_store_with(1, build_config());
    let snapshots = [7, 8, 9].map(|pattern| {
        commit_write(&mut store, REPLICA, 0, pattern);
        create_snapshot(&mut store)
    });
    commit_write(&mut store, REPLICA, 0, 10);
    let own_stamps = StampRange { after: snapshots[0], through: snapshots[2] };
    for (stamps, repaired_blocks, expected) in [
        (own_stamps, 0..0, [Value::Pattern(7), Value::Corrupt, Value::Corrupt]),
        (StampRange::new_through(snapshots[1]), 0..1, [Value::Pattern(7), Value::Corrupt, Value::Pattern(9)]),
        (StampRange::new_through(snapshots[0]), 0..1, [7, 8, 9].map(Value::Pattern)),
    ] {
        let versions =
            OlderVersions { extents: Vec::new(), losses: vec![LostVersions { blocks: 0..1, stamps }] };
        store.submit_record(REPLICA, Record::InstallOlderVersions { versions, repaired_blocks });
        run_until_idle(&mut store);
        store = reopen_after_power_loss(&disk, store);
        assert_eq!(snapshots.map(|snapshot| read_snapshot_block(&mut store, snapshot, 0)), expected);
    }
    assert_eq!(store.find_damaged_snapshot_blocks(REPLICA, 0), None);
}

#[test]
fn unreadable_leaf_of_a_snapshot_fails_no_replica_and_is_replaced_only_after_its_repair() {
    let (disk, mut store, snapshot, [_, leaf, _]) = create_discarded_snapshot();
    disk.set_fault_rule(move |access| {
        let is_leaf = access.path == leaf.file_name && access.range.contains(&leaf.offset);
        (access.kind == AccessKind::Read && is_leaf).then_some(Fault::Fail)
    });
    let mut now = Timestamp::ZERO;
    repair_snapshot(&mut store);
    assert_eq!(list_failed_replicas(&run_for(&mut store, &mut now, Duration::from_secs(60))), []);
    assert_eq!(store.find_damaged_snapshot_blocks(REPLICA, 0), Some(0..256));
    assert_eq!(scan_older_versions(&mut store, REPLICA, select_changes_after(1)).losses, []);
    for _ in 0..2 {
        repair_snapshot(&mut store);
        finish_background_work(&mut store, &mut now);
    }
    assert_eq!(store.find_damaged_snapshot_blocks(REPLICA, 0), None);
    assert_eq!(read_snapshot_block(&mut store, snapshot, 0), Value::Pattern(7));
}

#[test]
fn lost_container_of_a_snapshot_damages_its_replica() {
    let (disk, mut store) = create_store(1);
    assert!(write_sequentially(&mut store, REPLICA, 3, 7));
    let snapshot = create_snapshot(&mut store);
    write_checkpoint(&mut store);
    let file_name = store.locate_block(REPLICA, 300).unwrap().data.file_name;
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: 1 << 40 });
    write_checkpoint(&mut store);
    assert_eq!(read_snapshot_block(&mut store, snapshot, 300), Value::Pattern(7));
    stop_store(store);
    disk.open_root().remove_file(&file_name).unwrap();
    assert!(open_store(&disk).is_damaged(REPLICA));
}

/// Applies each of `frames` in a log frame of its own after a checkpoint, and loses the first of them.
fn reopen_without_first_frame(disk: &MemoryDisk, mut store: Store, frames: &[&dyn Fn(&mut Store)]) -> Store {
    for write_frame in frames {
        write_frame(&mut store);
        store.run_requests();
    }
    drop(store);
    // After the first checkpoint, the second file starts with an empty frame.
    overwrite_file(disk, "journal-1", 4096 + 30, &[0xff; 4]);
    let store = try_open_with(disk, build_config()).unwrap();
    assert!(store.get_state(REPLICA).unwrap().has_lost_records);
    store
}

#[test]
fn replay_keeps_a_snapshot_whose_creation_is_in_a_corrupt_log_frame() {
    let (disk, mut store) = create_store_with(1, build_config());
    commit_write(&mut store, REPLICA, 0, 7);
    write_checkpoint(&mut store);
    let mut store = reopen_without_first_frame(
        &disk,
        store,
        &[&|store| _ = create_snapshot(store), &|store| _ = commit_write(store, REPLICA, 0, 8)],
    );
    assert_eq!(store.get_state(REPLICA).unwrap().snapshots, [build_snapshot(SequenceNumber(2))]);
    assert_eq!(read_snapshot_block(&mut store, SequenceNumber(2), 0), Value::Pattern(7));
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(8, 1)));
}

#[test]
fn replay_releases_a_snapshot_whose_deletion_is_in_a_corrupt_log_frame() {
    let (disk, mut store) = create_store_with(1, build_config());
    commit_write(&mut store, REPLICA, 0, 7);
    let snapshot = create_snapshot(&mut store);
    write_checkpoint(&mut store);
    let delete_snapshot =
        |store: &mut Store| _ = commit_operation(store, REPLICA, Operation::DeleteSnapshot(snapshot));
    let store = reopen_without_first_frame(
        &disk,
        store,
        &[&delete_snapshot, &|store| _ = commit_write(store, REPLICA, 0, 8)],
    );
    assert_eq!(store.get_state(REPLICA).unwrap().released_snapshots, [snapshot]);
}

#[test]
fn replay_drops_the_copies_after_a_lost_skip_that_named_a_snapshot() {
    let (disk, mut store) = create_store_with(1, build_config());
    commit_write(&mut store, REPLICA, 0, 7);
    write_checkpoint(&mut store);
    let skip_to_snapshot = |store: &mut Store| {
        let to = Position { epoch: Epoch(1), sequence: SequenceNumber(9) };
        let snapshots = vec![build_snapshot(SequenceNumber(5))];
        store.submit_record(
            REPLICA,
            Record::Skip {
                to,
                delta_start: None,
                lineage: Lineage::default(),
                snapshots,
                fill_progress: Default::default(),
            },
        );
    };
    let install_copy =
        |store: &mut Store| _ = install_extent(store, 0..1, 8, ExtentContent::Data(build_data(8, 1)));
    let mut store = reopen_without_first_frame(&disk, store, &[&skip_to_snapshot, &install_copy]);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(7, 1)));
}
