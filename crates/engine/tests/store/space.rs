//! How much space a store takes, and what it does on a full disk.

use std::time::Duration;

use voldrain_disk_io::MemoryDisk;
use voldrain_engine::{Disk, Store, StoreConfig, estimate_disk_bytes};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, ReplicaId, SequenceNumber, Timestamp, VolumeId};

use crate::behaviour::BLOCKS_IN_100_GIB;
use crate::support::*;

pub fn build_config() -> StoreConfig {
    StoreConfig { max_log_bytes: 2 * MIB, ..StoreConfig::default() }
}

pub fn write_sequentially(store: &mut Store, replica: ReplicaId, size_mib: u64, pattern: u64) -> bool {
    (0..size_mib).all(|index| {
        let index = commit_operation(store, replica, build_write(index * 256, 256, pattern));
        is_durable(&run_until_idle(store), replica, index)
    })
}

#[test]
fn new_store_is_small() {
    let disk = MemoryDisk::new(1);
    let mut store = try_open_with(&disk, StoreConfig::default()).unwrap();
    store.run_requests();
    assert!(disk.get_allocated_bytes("") <= 2 * MIB);
    for id in 0..450 {
        store.create_replica(ReplicaId(id), VolumeId(id));
    }
    write_checkpoint(&mut store);
    assert!(disk.get_allocated_bytes("") <= 9 * MIB);
}

#[test]
fn discard_of_all_but_2_mib_leaves_less_than_8_mib() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    assert!(write_sequentially(&mut store, REPLICA, 64, 7));
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 256, block_count: 62 * 256 });
    run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
    assert!(disk.get_allocated_bytes("container") < 8 * MIB, "{:?}", store.get_statistics().space);
}

#[test]
fn scattered_blocks_take_two_blocks_each_and_the_totals_are_exact() {
    let (disk, mut store) = create_store_with(1, build_config());
    for index in 0..2000 {
        commit_write(&mut store, REPLICA, index * 7919 % 2000 * 1000, 7);
        store.run_requests();
    }
    write_checkpoint(&mut store);
    assert_eq!(store.get_replica_bytes(REPLICA), Some(2 * 2000 * BLOCK_SIZE as u64));
    let space = store.get_statistics().space;
    assert!(space.used_bytes <= estimate_disk_bytes(2000, 2000));
    assert!(space.allocated_bytes < space.used_bytes + 14 * MIB, "{space:?}");
    // Each container also has a header.
    assert_eq!(disk.get_allocated_bytes(""), space.allocated_bytes + BLOCK_SIZE as u64);
}

#[test]
fn zeroing_a_volume_frees_its_space_and_is_a_change() {
    let (disk, mut store) = create_store(1);
    for block in (0..BLOCKS_IN_100_GIB).step_by(100_000) {
        commit_write(&mut store, REPLICA, block, 7);
    }
    let last_write = store.get_state(REPLICA).unwrap().committed.sequence;
    run_until_idle(&mut store);
    write_checkpoint(&mut store);
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: BLOCKS_IN_100_GIB });
    run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
    assert_eq!(store.get_statistics().space.used_bytes, 0);
    let expected =
        Extent { blocks: 0..BLOCKS_IN_100_GIB, stamp: last_write.next(), content: ExtentContent::Zeros };
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(scan_all_blocks(&mut store, REPLICA, select_changes_after(last_write.0)), [expected]);
}

#[test]
fn deleted_replica_gives_its_space_back_to_the_file_system() {
    let (disk, mut store) = create_store_with(1, build_config());
    assert!(write_sequentially(&mut store, REPLICA, 64, 7));
    store.delete_replica(REPLICA);
    store.create_replica(REPLICA, VolumeId(1));
    run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
    assert!(disk.get_allocated_bytes("container-") < 10 * MIB);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..1), Ok(build_data(0, 1)));
}

#[test]
fn log_shrinks_after_a_burst() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    for write_count in [1000].into_iter().chain([4; 50]) {
        for pattern in 0..write_count {
            commit_write(&mut store, REPLICA, 0, pattern);
            store.run_requests();
        }
        assert!(write_count < 1000 || disk.get_allocated_bytes("journal-") > 8 * MIB);
        write_checkpoint(&mut store);
    }
    assert!(disk.get_allocated_bytes("journal-") <= 2 * MIB);
    assert_eq!(read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 0..1), Ok(build_data(3, 1)));
}

#[test]
fn full_disk_stops_only_new_blocks_and_recovers_without_a_restart() {
    let (disk, mut store) = create_store_with(1, build_config());
    let mut now = Timestamp::ZERO;
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    assert!(write_sequentially(&mut store, OTHER_REPLICA, 4, 1));
    disk.set_full(true);
    assert!(!write_sequentially(&mut store, REPLICA, 100, 7));
    let blocked_index = commit_write(&mut store, REPLICA, 1 << 20, 8);
    assert!(store.get_statistics().is_full);

    store.evict_caches();
    for pattern in 0..2000 {
        let index = commit_operation(
            &mut store,
            OTHER_REPLICA,
            build_write(pattern * 37 % 900, [1, 100][pattern as usize % 50 / 49], pattern),
        );
        let events = run_for(&mut store, &mut now, Duration::from_millis(1));
        assert!(
            is_durable(&events, OTHER_REPLICA, index) && !is_durable(&events, REPLICA, blocked_index),
            "write {pattern}"
        );
        assert_eq!(list_failed_replicas(&events), []);
    }
    assert_eq!(read_blocks(&mut store, REPLICA, 0..256), Ok(build_data(7, 256)));
    let mut restarted = try_open_with(&disk.clone_disk(), build_config()).unwrap();
    assert_eq!(list_failed_replicas(&write_checkpoint(&mut restarted)), []);

    disk.set_full(false);
    assert!(is_durable(&run_for(&mut store, &mut now, Duration::from_secs(1)), REPLICA, blocked_index));
    assert!(!store.get_statistics().is_full);
}

#[test]
fn large_overwrites_that_use_up_the_headroom_of_a_full_disk_leave_room_for_writeback() {
    for block_count in (64..128).step_by(4) {
        let (disk, mut store) = create_store_with(1, StoreConfig::default());
        let replicas = [REPLICA, OTHER_REPLICA];
        for replica in replicas {
            store.create_replica(replica, VolumeId(replica.0));
            assert!(write_sequentially(&mut store, replica, 16, 7));
        }
        write_checkpoint(&mut store);
        disk.set_full(true);
        store.request_checkpoint();
        let mut log_requests = Vec::from_iter(std::iter::from_fn(|| store.poll_request()));
        let indexes = replicas.map(|replica| {
            let overwrite = |index: u64| {
                commit_operation(
                    &mut store,
                    replica,
                    build_write(index * 128, if index == 0 { block_count } else { 64 }, 8),
                )
            };
            (0..32).map(overwrite).max().unwrap()
        });
        // The log is slow, so no writeback starts before the headroom is used up.
        while let Some(request) = store.poll_request() {
            match &request.operation {
                voldrain_disk_io::Operation::WriteDurably { file, .. }
                    if file.get_name().starts_with("journal") =>
                {
                    log_requests.push(request)
                }
                _ => store.handle_completion(request.execute()),
            }
        }
        log_requests.into_iter().for_each(|request| store.handle_completion(request.execute()));
        let events = run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
        for (replica, index) in replicas.into_iter().zip(indexes) {
            assert!(is_durable(&events, replica, index), "writes of {block_count} blocks wait for space");
        }
    }
}

#[test]
fn uncommitted_overwrites_that_exceed_the_headroom_of_a_full_disk_become_durable() {
    for (block_count, write_count) in [(256, 32), (32, 256)] {
        let (disk, mut store) = create_store_with(1, StoreConfig::default());
        assert!(write_sequentially(&mut store, REPLICA, 32, 7));
        write_checkpoint(&mut store);
        disk.set_full(true);
        let mut pending_writes = std::collections::VecDeque::from_iter((0..write_count).map(|index| {
            let entry = build_entry(&store, REPLICA, build_write(index * block_count, block_count, 8));
            let sequence = entry.position.sequence;
            (store.submit_record(REPLICA, Record::Append { entry, committed: SequenceNumber(0) }), sequence)
        }));
        let mut now = Timestamp::ZERO;
        // As a target does, this commits each entry once it is durable.
        while !pending_writes.is_empty() {
            let (events, mut committed) = (run_for(&mut store, &mut now, Duration::from_secs(2)), None);
            while let Some((_, sequence)) =
                pending_writes.pop_front_if(|(index, _)| is_durable(&events, REPLICA, *index))
            {
                committed = Some(sequence);
            }
            store.submit_record(REPLICA, Record::Commit(committed.expect("the overwrites wait for space")));
            let copy = try_open_with(&disk.clone_disk(), StoreConfig::default()).unwrap();
            let state = copy.get_state(REPLICA).unwrap();
            assert!(
                Some(state.committed.sequence) < committed
                    && Some(state.get_last_position().sequence) >= committed
            );
        }
        assert!(read_blocks(&mut store, REPLICA, 0..8192) == Ok(build_data(8, 8192)));
    }
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the fence waits for space")]
fn fence_passes_the_overwrites_that_wait_for_the_headroom_of_a_full_disk() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    assert!(write_sequentially(&mut store, REPLICA, 32, 7));
    write_checkpoint(&mut store);
    disk.set_full(true);
    (0..32).for_each(|index| _ = append_operation(&mut store, REPLICA, build_write(index * 256, 256, 8)));
    let index = store.submit_record(REPLICA, Record::Fence(voldrain_types::Epoch(2)));
    let events = run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
    assert!(is_durable(&events, REPLICA, index), "the fence waits for space");
}

#[test]
fn discard_makes_room_on_a_full_disk() {
    let (disk, mut store) = create_store_with(1, build_config());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    assert!(write_sequentially(&mut store, OTHER_REPLICA, 20, 1));
    disk.set_full(true);
    assert!(!write_sequentially(&mut store, REPLICA, 100, 7));
    let blocked_index = commit_write(&mut store, REPLICA, 1 << 20, 8);
    commit_operation(&mut store, OTHER_REPLICA, Operation::Zero { first_block: 0, block_count: 1 << 20 });
    assert!(is_durable(&run_until_idle(&mut store), REPLICA, blocked_index));
}

#[test]
fn what_is_not_set_aside_can_be_written_and_overwritten() {
    let (disk, config, disk_bytes) = (MemoryDisk::new(1), build_config(), 100 * MIB);
    disk.set_capacity(Some(disk_bytes));
    let size_mib = (disk_bytes - config.get_set_aside_bytes(disk_bytes, 1)) / MIB;
    let mut store = try_open_with(&disk, config).unwrap();
    store.create_replica(REPLICA, VolumeId(1));
    for index in 0..size_mib * 32 {
        let index =
            commit_operation(&mut store, REPLICA, build_write(index * 7919 % (size_mib * 32) * 8, 8, 1));
        assert!(is_durable(&run_until_idle(&mut store), REPLICA, index));
    }
    assert!((2..4).all(|pattern| write_sequentially(&mut store, REPLICA, size_mib, pattern)));
}

#[test]
fn store_on_a_full_disk_gets_the_space_that_another_has_freed() {
    let (memory, disk) = (MemoryDisk::new(1), Disk::new_unpaced());
    memory.set_capacity(Some(100 * MIB));
    let [mut first, mut second] = ["first", "second"].map(|name| {
        let directory = memory.open_root().open_subdirectory(name).unwrap();
        let mut store = Store::open_or_create(directory, disk.clone(), build_config()).unwrap();
        store.create_replica(REPLICA, VolumeId(1));
        store
    });
    assert!(write_sequentially(&mut first, REPLICA, 60, 1));
    assert!(!write_sequentially(&mut second, REPLICA, 60, 2));
    assert!(disk.get_status(Timestamp::ZERO).is_full);
    first.delete_replica(REPLICA);
    (0..2).for_each(|_| drop(write_checkpoint(&mut first)));
    second.set_time(Duration::from_secs(1));
    assert!(write_sequentially(&mut second, REPLICA, 60, 2));
    assert_eq!(
        disk.get_status(Timestamp::ZERO).space,
        first.get_statistics().space + second.get_statistics().space
    );
}

pub fn commit_durably(store: &mut Store, replica: ReplicaId, operation: Operation) -> bool {
    let index = commit_operation(store, replica, operation);
    is_durable(&run_until_idle(store), replica, index)
}

fn assert_deletion_frees_all_space(mut store: Store, mut now: Timestamp) {
    run_for(&mut store, &mut now, Duration::from_secs(60));
    store.list_replicas().into_iter().for_each(|replica| _ = store.delete_replica(replica));
    run_for(&mut store, &mut now, Duration::from_secs(600));
    assert_eq!(store.get_statistics().space.used_bytes, 0);
}

/// Returns a store with `size_mib` in `REPLICA`, an empty `OTHER_REPLICA`, and a log of its usual size.
fn create_used_store(size_mib: u64) -> (MemoryDisk, Store) {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    assert!(write_sequentially(&mut store, REPLICA, size_mib, 7));
    assert!((0..12_000).all(|block| commit_durably(&mut store, REPLICA, build_write(block, 1, 8))));
    write_checkpoint(&mut store);
    (disk, store)
}

#[test]
fn writes_under_a_pending_discard_reserve_their_pages() {
    let (disk, mut store) = create_used_store(500);
    disk.set_full(true);
    assert!(commit_durably(
        &mut store,
        OTHER_REPLICA,
        Operation::Zero { first_block: 0, block_count: 26 << 20 }
    ));
    assert!(!(0..6000).all(|index| commit_durably(
        &mut store,
        OTHER_REPLICA,
        build_write(index * 4001, 1, 9)
    )));
    assert_deletion_frees_all_space(store, Timestamp::ZERO);
}

#[test]
fn holes_are_not_free_space_after_a_crash() {
    let (disk, mut store) = create_used_store(200);
    store.delete_replica(REPLICA);
    run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(3600));
    drop(store);
    disk.set_full(true);
    let mut store = try_open_with(&disk, StoreConfig::default()).unwrap();
    assert!(store.get_statistics().space.free_bytes <= disk.get_allocated_bytes("container"));
    assert!(!(0..100).all(|index| commit_durably(&mut store, OTHER_REPLICA, build_write(index * 60, 60, 9))));
    assert_deletion_frees_all_space(store, Timestamp::ZERO);
}

#[test]
fn discard_of_scattered_blocks_on_a_full_disk_fits_in_the_catalog() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    for index in 0..400 * 256 {
        commit_write(&mut store, REPLICA, index * 7919 % (400 * 256), 7);
        if index % 32 == 0 {
            run_until_idle(&mut store);
        }
    }
    write_checkpoint(&mut store);
    disk.set_full(true);
    for region in 0..400 {
        commit_operation(
            &mut store,
            REPLICA,
            Operation::Zero { first_block: region * 256 + 1, block_count: 254 },
        );
    }
    assert_deletion_frees_all_space(store, Timestamp::ZERO);
}

#[test]
fn discard_whose_blocks_do_not_merge_fits_in_the_catalog_of_a_full_disk() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    let block_count = 400 * 256;
    // The two replicas alternate in every extent, and the blocks of a region lie in different extents.
    assert!(write_sequentially(&mut store, OTHER_REPLICA, 800, 7));
    for first_block in (0..2 * block_count).step_by(2) {
        commit_operation(&mut store, OTHER_REPLICA, Operation::Zero { first_block, block_count: 1 });
        if first_block % 512 == 0 {
            run_until_idle(&mut store);
        }
    }
    write_checkpoint(&mut store);
    for block in 0..block_count {
        commit_write(&mut store, REPLICA, block, 8);
        if block % 32 == 0 {
            run_until_idle(&mut store);
        }
    }
    write_checkpoint(&mut store);
    let used_bytes = store.get_statistics().space.used_bytes;
    disk.set_full(true);
    let written_bytes = disk.get_counts().written_bytes;
    for first_block in (1..block_count).step_by(256) {
        commit_operation(&mut store, REPLICA, Operation::Zero { first_block, block_count: 254 });
    }
    write_checkpoint(&mut store);
    assert!(
        store.get_statistics().space.used_bytes < used_bytes - 390 * MIB,
        "the checkpoint waits for space"
    );
    // The leaves take 1.6 MiB. The address of each freed block would add 2 MiB.
    assert!(disk.get_counts().written_bytes - written_bytes < 5 * MIB / 2);
    drop(store);
    disk.lose_power();
    let mut store = try_open_with(&disk, StoreConfig::default()).unwrap();
    assert_eq!(read_blocks(&mut store, REPLICA, 255..257), Ok(build_data(8, 2)));
    assert_deletion_frees_all_space(store, Timestamp::ZERO);
}

#[test]
fn space_that_was_allocated_after_the_last_checkpoint_serves_the_log_after_a_crash_on_a_full_xfs() {
    let (disk, mut store) = create_store_with(1, StoreConfig::default());
    disk.reserve_whole_allocations();
    assert!(write_sequentially(&mut store, REPLICA, 4, 7));
    write_checkpoint(&mut store);
    assert!((0..160).all(|index| commit_durably(&mut store, REPLICA, build_write(1024 + index * 32, 32, 8))));
    drop(store);
    disk.lose_power();
    disk.set_capacity(Some(disk.get_allocated_bytes("")));
    let mut store = try_open_with(&disk, StoreConfig::default()).unwrap();
    // Another store takes whatever this one has left.
    disk.set_full(true);
    write_checkpoint(&mut store);
    assert_eq!(store.get_statistics().dirty_bytes, 0, "the checkpoint waits for space");
    assert!(commit_durably(&mut store, REPLICA, build_write(0, 1, 9)));
    assert_eq!(read_blocks(&mut store, REPLICA, 1024..1056), Ok(build_data(8, 32)));
    assert_deletion_frees_all_space(store, Timestamp::ZERO);
}

#[test]
fn store_with_a_hole_in_its_log_starts_on_a_full_disk() {
    for (stored_mib, lacks_catalog_copy) in [(0, false), (4, false), (4, true)] {
        println!("{stored_mib} MiB are stored, and a copy of the catalog is missing: {lacks_catalog_copy}");
        let (disk, mut store) = create_store_with(1, StoreConfig::default());
        assert!(write_sequentially(&mut store, REPLICA, stored_mib, 7));
        write_checkpoint(&mut store);
        assert!((0..160).all(|index| commit_durably(
            &mut store,
            REPLICA,
            build_write(1024 + index * 32, 32, 8)
        )));
        drop(store);
        disk.lose_power();
        overwrite_file(&disk, "journal-1", BLOCK_SIZE as u64, &[0; BLOCK_SIZE]);
        if lacks_catalog_copy {
            ["catalog-a-0", "catalog-a-1"]
                .iter()
                .for_each(|name| disk.open_root().remove_file(name).unwrap());
        }
        disk.set_capacity(Some(disk.get_allocated_bytes("")));
        let mut store = try_open_with(&disk, StoreConfig::default()).unwrap();
        assert!(store.get_state(REPLICA).unwrap().has_lost_records);
        assert_eq!(store.get_failure(), None);
        assert_eq!(read_blocks(&mut store, REPLICA, 2048..2080), Ok(build_data(8, 32)));
        assert_deletion_frees_all_space(store, Timestamp::ZERO);
    }
}

#[test]
fn catalog_that_finds_the_disk_full_gets_space_from_the_headroom() {
    let (disk, mut store) = create_store_with(1, build_config());
    assert!(write_sequentially(&mut store, REPLICA, 16, 7));
    stop_store(store);
    ["catalog-a-0", "catalog-a-1"].iter().for_each(|name| disk.open_root().remove_file(name).unwrap());
    disk.set_capacity(Some(disk.get_allocated_bytes("")));
    assert_deletion_frees_all_space(try_open_with(&disk, build_config()).unwrap(), Timestamp::ZERO);
}

#[test]
fn extents_with_holes_return_to_the_file_system_once_they_are_unused() {
    // A third replica keeps the free blocks below the fraction at which punching starts.
    for kept_mib in [0, 400] {
        let (disk, mut store) = create_store_with(1, build_config());
        let (kept_replica, mut now) = (ReplicaId(3), Timestamp::ZERO);
        store.create_replica(OTHER_REPLICA, VolumeId(2));
        for first_block in (0..64 * 256).step_by(64) {
            for replica in [REPLICA, OTHER_REPLICA] {
                assert!(commit_durably(&mut store, replica, build_write(first_block, 64, 7)));
            }
        }
        store.delete_replica(REPLICA);
        run_for(&mut store, &mut now, Duration::from_secs(60));
        assert!(disk.get_allocated_bytes("container") < 90 * MIB);
        if kept_mib > 0 {
            store.create_replica(kept_replica, VolumeId(3));
            assert!(write_sequentially(&mut store, kept_replica, kept_mib, 8));
        }
        store.delete_replica(OTHER_REPLICA);
        run_for(&mut store, &mut now, Duration::from_secs(60));
        // The headroom is at most 1.5 sixteenths.
        let allocated_mib = disk.get_allocated_bytes("container") / MIB;
        assert!(allocated_mib <= kept_mib * 9 / 8, "{allocated_mib} MiB remain beside {kept_mib} MiB");
    }
}

/// Two stores on one disk of 311 MiB. The first has 264 MiB, of which 48 are freed in runs of 64 KiB. That is too
/// few to return to the file system before it is full.
struct FragmentedDisk {
    disk: MemoryDisk,
    stores: [Store; 2],
    now: Timestamp,
}

impl FragmentedDisk {
    fn open_stores(disk: &MemoryDisk) -> [Store; 2] {
        let scheduler = Disk::new_unpaced();
        ["first", "second"].map(|name| {
            let directory = disk.open_root().open_subdirectory(name).unwrap();
            Store::open_or_create(directory, scheduler.clone(), build_config()).unwrap()
        })
    }

    fn new(seed: u64) -> Self {
        let disk = MemoryDisk::new(seed);
        disk.set_capacity(Some(311 * MIB));
        let mut fixture = Self { stores: Self::open_stores(&disk), disk, now: Timestamp::ZERO };
        fixture.stores.iter_mut().for_each(|store| store.create_replica(REPLICA, VolumeId(1)));
        assert!(write_sequentially(&mut fixture.stores[0], REPLICA, 264, 7));
        for first_block in (0..64 * 256).step_by(64) {
            commit_operation(
                &mut fixture.stores[0],
                REPLICA,
                Operation::Zero { first_block, block_count: 48 },
            );
        }
        run_for(&mut fixture.stores[0], &mut fixture.now, Duration::from_secs(60));
        assert!(fixture.stores[0].get_statistics().space.fragmented_bytes > 40 * MIB);
        fixture
    }

    /// Returns whether the write of one MiB to store `index` became durable.
    fn write_mebibyte(&mut self, index: usize, first_block: u64) -> bool {
        let log_index = commit_operation(&mut self.stores[index], REPLICA, build_write(first_block, 256, 9));
        (0..20).any(|_| {
            run_for(&mut self.stores[1 - index], &mut self.now, Duration::from_millis(300));
            is_durable(
                &run_for(&mut self.stores[index], &mut self.now, Duration::from_millis(300)),
                REPLICA,
                log_index,
            )
        })
    }

    fn check_remaining_blocks(&mut self) {
        for first_block in (0..64 * 256).step_by(256) {
            let data = read_blocks(&mut self.stores[0], REPLICA, first_block..first_block + 256).unwrap();
            let mut expected = build_data(7, 256).to_vec();
            expected.chunks_mut(64 * BLOCK_SIZE).for_each(|run| run[..48 * BLOCK_SIZE].fill(0));
            assert!(data == expected, "the MiB at block {first_block} differs");
        }
    }
}

#[test]
#[should_panic(expected = "the other store waits for space")]
fn free_blocks_of_partly_used_extents_serve_another_store_on_btrfs() {
    let mut fixture = FragmentedDisk::new(0);
    fixture.disk.deny_freeing_single_blocks();
    assert!((0..55).all(|index| fixture.write_mebibyte(1, index * 256)), "the other store waits for space");
}

#[test]
fn free_blocks_of_partly_used_extents_serve_another_store_of_a_full_disk() {
    for seed in 0..4 {
        let mut fixture = FragmentedDisk::new(seed);
        let used_bytes = fixture.stores[0].get_statistics().space.used_bytes;
        assert!((0..55).all(|index| fixture.write_mebibyte(1, index * 256)));
        assert_eq!(fixture.stores[0].get_statistics().space.used_bytes, used_bytes);
        fixture.check_remaining_blocks();
        if seed % 2 == 0 {
            assert!(fixture.write_mebibyte(0, 1 << 20));
            write_checkpoint(&mut fixture.stores[0]);
        }

        // After a restart no write goes to a hole, for which the full disk would have no space.
        let FragmentedDisk { disk, stores, now } = fixture;
        drop(stores);
        disk.lose_power();
        let mut fixture = FragmentedDisk { stores: FragmentedDisk::open_stores(&disk), disk, now };
        let written_count =
            (0..64).take_while(|index| fixture.write_mebibyte(0, (300 + index) * 256)).count();
        assert!((1..64).contains(&written_count), "{written_count} MiB were written");
        assert!(fixture.stores.iter().all(|store| store.get_failure().is_none()));
        fixture.check_remaining_blocks();
    }
}

#[test]
fn discard_returns_nine_tenths_of_a_volume_that_was_written_beside_another() {
    use rand::{Rng, SeedableRng};
    const BLOCK_COUNT: u64 = 256 * 256;
    for write_block_count in [32, 64, 256] {
        let (disk, mut store) = create_store_with(1, StoreConfig::default());
        let (mut now, mut random) = (Timestamp::default(), rand::rngs::SmallRng::seed_from_u64(1));
        store.create_replica(OTHER_REPLICA, voldrain_types::VolumeId(2));
        let mut write_other_replica = |store: &mut voldrain_engine::Store, now: &mut Timestamp| {
            let (first_block, block_count) =
                (random.random_range(0..2048), random.random_range(1..=8_u64).pow(2));
            let operation = match random.random_range(0..10) {
                0 => Operation::Zero { first_block, block_count },
                _ => build_write(first_block, block_count, 2),
            };
            commit_operation(store, OTHER_REPLICA, operation);
            run_for(store, now, Duration::from_millis(20));
        };
        (0..500).for_each(|_| write_other_replica(&mut store, &mut now));
        for first_block in (0..BLOCK_COUNT).step_by(write_block_count as usize) {
            commit_operation(&mut store, REPLICA, build_write(first_block, write_block_count, 1));
            write_other_replica(&mut store, &mut now);
        }
        write_checkpoint(&mut store);
        let written_bytes = disk.get_allocated_bytes("container-");
        commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: BLOCK_COUNT });
        (0..3000).for_each(|_| write_other_replica(&mut store, &mut now));
        let freed_mebibytes = (written_bytes - disk.get_allocated_bytes("container-")) / MIB;
        println!("writes of {write_block_count} blocks: {freed_mebibytes} MiB were freed");
        assert!(freed_mebibytes > 256 * 9 / 10);
    }
}

#[test]
fn discard_returns_the_space_of_a_volume_that_shares_every_extent() {
    let (disk, mut store) = create_store_with(1, build_config());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    for first_block in (0..64 * 256).step_by(64) {
        for replica in [REPLICA, OTHER_REPLICA] {
            assert!(commit_durably(&mut store, replica, build_write(first_block, 64, first_block + 1)));
        }
    }
    write_checkpoint(&mut store);
    let written_bytes = disk.get_allocated_bytes("container-");
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block: 0, block_count: 64 * 256 });
    for restart_count in 0..2 {
        run_for(&mut store, &mut Timestamp::default(), Duration::from_secs(60));
        let freed_mib = (written_bytes - disk.get_allocated_bytes("container-")) / MIB;
        assert!(freed_mib >= 56, "{freed_mib} MiB were freed after {restart_count} restarts");
        store = reopen_after_power_loss(&disk, store);
    }
    for first_block in (0..64 * 256).step_by(64) {
        let data = read_blocks(&mut store, OTHER_REPLICA, first_block..first_block + 64);
        assert_eq!(data, Ok(build_data(first_block + 1, 64)));
    }
}

#[test]
fn discard_within_an_unwritten_mib_takes_no_leaf_and_keeps_its_stamp() {
    let (disk, mut store) = create_store_with(1, build_config());
    let mut expected = Vec::new();
    for region in 0..3000 {
        let (first_block, block_count) =
            (region * 256 + region % 256, 1 + region / 256 % (256 - region % 256));
        commit_operation(&mut store, REPLICA, Operation::Zero { first_block, block_count });
        store.run_requests();
        let (blocks, stamp) = (first_block..first_block + block_count, SequenceNumber(region + 1));
        expected.push(Extent { blocks, stamp, content: ExtentContent::Zeros });
    }
    write_checkpoint(&mut store);
    assert!(store.get_statistics().space.used_bytes < MIB / 4, "{:?}", store.get_statistics().space);
    // The first regions then get leaves.
    for region in 0..200 {
        commit_write(&mut store, REPLICA, region * 256 + 255, 7);
    }
    write_checkpoint(&mut store);
    let mut store = reopen_after_power_loss(&disk, store);
    let mut extents = scan_all_blocks(&mut store, REPLICA, select_changes_after(0));
    extents.retain(|extent| extent.content == ExtentContent::Zeros);
    assert_eq!(extents, expected);
}

#[test]
fn space_that_is_reclaimed_after_the_last_checkpoint_needs_no_further_input() {
    let (_disk, mut store) = create_store_with(1, StoreConfig { max_pending_regions: 0, ..build_config() });
    // An empty store would set a timer to return its free extents.
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    commit_write(&mut store, REPLICA, 0, 7);
    write_checkpoint(&mut store);
    store.evict_caches();
    store.delete_replica(REPLICA);
    store.request_checkpoint();
    let page_read = (0..10_000).find_map(|_| match store.poll_request()? {
        request if matches!(request.operation, voldrain_disk_io::Operation::Read { .. }) => Some(request),
        request => {
            store.handle_completion(request.execute());
            None
        }
    });
    let now = &mut Timestamp::default();
    run_for(&mut store, now, Duration::from_secs(60));
    store.handle_completion(page_read.unwrap().execute());
    assert!(store.poll_request().is_none() && store.get_timeout().is_some());
    run_for(&mut store, now, Duration::from_secs(60));
    assert_eq!(store.get_statistics().space.used_bytes, 0);
}
