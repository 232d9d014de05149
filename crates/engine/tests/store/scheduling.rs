//! Backpressure and pacing, on a simulated clock.

use std::time::Duration;

use voldrain_disk_io::{MemoryDisk, Operation as DiskOperation, Priority, Request};
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, Timestamp, VolumeId};

use crate::support::*;

/// Runs the requests for which `is_held` is false, and returns the others.
fn run_requests_except(store: &mut Store, is_held: impl Fn(&Request) -> bool) -> Vec<Request> {
    let (mut held, mut idle_count) = (Vec::new(), 0);
    loop {
        match store.poll_request() {
            Some(request) if is_held(&request) => held.push(request),
            Some(request) => store.handle_completion(request.execute()),
            None => {
                // The store may have stopped only to let the event loop run.
                idle_count += 1;
                store.set_time(Timestamp::ZERO);
                if idle_count == 100 {
                    return held;
                }
            }
        }
    }
}

fn is_container_write(request: &Request) -> bool {
    matches!(&request.operation, DiskOperation::Write { file, offset: 1.., .. } | DiskOperation::WriteDurably { file, offset: 1.., .. } if file.get_name().starts_with("container"))
}

#[test]
fn heavy_writer_waits_for_writeback_while_a_light_one_goes_on() {
    let config = StoreConfig { max_log_bytes: 4 * MIB, ..StoreConfig::default() };
    let (_disk, mut store) = create_store_with(1, config.clone());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    let mut held = Vec::new();
    let blocked_index = (0..10_000).find_map(|index| {
        let index = commit_write(&mut store, REPLICA, index * 300, 1);
        held.extend(run_requests_except(&mut store, is_container_write));
        (!is_durable(&take_events(&mut store), REPLICA, index)).then_some(index)
    });
    assert!(store.is_congested(Urgency::Normal));
    assert!(store.get_statistics().dirty_bytes < config.max_log_bytes);
    for block in 0..4 {
        let index = commit_write(&mut store, OTHER_REPLICA, block, 2);
        held.extend(run_requests_except(&mut store, is_container_write));
        assert!(is_durable(&take_events(&mut store), OTHER_REPLICA, index));
    }
    held.into_iter().for_each(|request| store.handle_completion(request.execute()));
    assert!(is_durable(&run_until_idle(&mut store), REPLICA, blocked_index.unwrap()));
    assert!(!store.is_congested(Urgency::Normal));
}

#[test]
fn large_write_delays_only_its_own_replica_and_is_visible_at_once() {
    let (_disk, mut store) = create_store(1);
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    let large_index = commit_operation(&mut store, REPLICA, build_write(0, 8, 7));
    let other_index = commit_write(&mut store, OTHER_REPLICA, 0, 8);
    store.start_read(1, REPLICA, 0..8);
    let held = run_requests_except(&mut store, is_container_write);
    let events = take_events(&mut store);
    assert!(is_durable(&events, OTHER_REPLICA, other_index) && !is_durable(&events, REPLICA, large_index));
    assert!(events.contains(&StoreEvent::ReadFinished {
        tag: 1,
        result: Ok(build_data(7, 8)),
        weak_blocks: Vec::new()
    }));
    held.into_iter().for_each(|request| store.handle_completion(request.execute()));
    assert!(is_durable(&run_until_idle(&mut store), REPLICA, large_index));
}

fn create_paced_store(config: StoreConfig) -> Store {
    let mut store = Store::open_or_create(MemoryDisk::new(1).open_root(), Disk::new(), config).unwrap();
    store.create_replica(REPLICA, VolumeId(1));
    store
}

#[test]
fn writeback_follows_the_hosts_without_a_burst() {
    let mut store = create_paced_store(StoreConfig { max_log_bytes: 16 * MIB, ..StoreConfig::default() });
    let mut max_written_bytes = 0;
    for millisecond in 0..4000 {
        let written_bytes = store.get_statistics().io.written_bytes;
        store.set_time(Duration::from_millis(millisecond));
        commit_write(&mut store, REPLICA, millisecond * 7919 % 4000 * 300, 1);
        run_until_idle(&mut store);
        // The log grows during the first generations.
        if millisecond > 2000 {
            max_written_bytes =
                max_written_bytes.max(store.get_statistics().io.written_bytes - written_bytes);
        }
    }
    assert!(store.get_statistics().checkpoint_count >= 5);
    assert!(max_written_bytes <= MIB / 2, "{max_written_bytes} bytes were written in one millisecond");
}

#[test]
fn scan_waits_for_the_budget_only_while_hosts_use_the_disk() {
    let mut store = create_paced_store(StoreConfig::default());
    (0..8).for_each(|index| _ = commit_operation(&mut store, REPLICA, build_write(index * 256, 256, 1)));
    run_until_idle(&mut store);
    let mut now = Duration::from_secs(1);
    let count_scanned_bytes = |store: &mut Store, now: Timestamp, has_host_write| {
        store.set_time(now);
        if has_host_write {
            commit_write(store, REPLICA, 1 << 20, 2);
            run_until_idle(store);
        }
        let read_bytes = store.get_statistics().io.read_bytes;
        store.start_scan(0, REPLICA, 0..2048, ScanMode::Checksums, 2048 * BLOCK_SIZE, Urgency::Normal);
        store.run_requests();
        store.get_statistics().io.read_bytes - read_bytes
    };
    assert_eq!(count_scanned_bytes(&mut store, now, false), 8 * MIB);
    now += Duration::from_secs(1);
    assert!(count_scanned_bytes(&mut store, now, true) <= MIB);
    let events = run_for(&mut store, &mut now, Duration::from_secs(1));
    assert!(events.iter().any(|event| matches!(event, StoreEvent::ScanFinished { .. })));
}

#[test]
fn disk_reports_the_age_of_a_hung_request_and_the_backlog() {
    let disk = Disk::new();
    let mut store =
        Store::open_or_create(MemoryDisk::new(1).open_root(), disk.clone(), StoreConfig::default()).unwrap();
    store.create_replica(REPLICA, VolumeId(1));
    store.run_requests();
    store.set_time(Duration::from_secs(5));
    commit_write(&mut store, REPLICA, 0, 1);
    let held = run_requests_except(&mut store, |request| request.priority == Priority::Foreground);
    let status = disk.get_status(Duration::from_secs(8));
    assert_eq!(
        (held.len(), status.oldest_request_age, status.backlog_bytes),
        (1, Some(Duration::from_secs(3)), 4096)
    );
}

#[test]
fn scan_waits_for_the_budget_while_a_slow_host_write_is_in_flight() {
    let mut store = create_paced_store(StoreConfig::default());
    (0..8).for_each(|index| _ = commit_operation(&mut store, REPLICA, build_write(index * 256, 256, 1)));
    run_until_idle(&mut store);
    commit_write(&mut store, REPLICA, 1 << 20, 2);
    let held = run_requests_except(&mut store, |request| request.priority == Priority::Foreground);
    assert_eq!(held.len(), 1);
    store.set_time(Duration::from_secs(1));
    let read_bytes = store.get_statistics().io.read_bytes;
    store.start_scan(0, REPLICA, 0..2048, ScanMode::Checksums, 2048 * BLOCK_SIZE, Urgency::Normal);
    store.run_requests();
    assert!(store.get_statistics().io.read_bytes - read_bytes <= MIB);
}

#[test]
fn slow_punches_are_small_and_rare_only_while_hosts_use_the_disk() {
    let mut store = create_paced_store(StoreConfig::default());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    for index in 0..150 {
        commit_operation(&mut store, OTHER_REPLICA, build_write(index * 256, 256, 1));
        run_until_idle(&mut store);
    }
    store.delete_replica(OTHER_REPLICA);
    let (mut now, mut punch_times) = (Timestamp::ZERO, Vec::new());
    while punch_times.len() < 20 {
        assert!(now < Duration::from_secs(100), "only {} punches have started", punch_times.len());
        now += Duration::from_millis(20);
        store.set_time(now);
        commit_write(&mut store, REPLICA, 0, 1);
        while let Some(request) = store.poll_request() {
            if let DiskOperation::PunchHole { range, .. } = &request.operation {
                assert_eq!(range.end - range.start, MIB);
                punch_times.push(now);
                now += Duration::from_millis(5);
                store.set_time(now);
            }
            store.handle_completion(request.execute());
        }
    }
    assert!(punch_times.windows(2).all(|pair| pair[1] - pair[0] >= Duration::from_millis(100)));
    assert!(store.get_statistics().space.allocated_bytes > 100 * MIB);
    run_for(&mut store, &mut now, Duration::from_millis(300));
    assert!(store.get_statistics().space.allocated_bytes < 50 * MIB);
}

#[test]
fn deferrable_scans_use_the_spare_budget_and_yield_to_other_scans() {
    // Returns the blocks that one scan after another covers in a second, for each of `urgencies`.
    let measure_scans = |urgencies: &[Urgency], has_host_writes: bool| {
        let mut store = create_paced_store(StoreConfig::default());
        commit_operation(&mut store, REPLICA, build_write(0, 256, 1));
        run_until_idle(&mut store);
        let (mut block_counts, mut idle_tags) =
            (vec![0; urgencies.len()], Vec::from_iter(0..urgencies.len()));
        for millisecond in 1000..2000 {
            store.set_time(Duration::from_millis(millisecond));
            if has_host_writes {
                commit_write(&mut store, REPLICA, 1 << 20, 2);
            }
            for tag in idle_tags.drain(..) {
                store.start_scan(tag as u64, REPLICA, 0..256, ScanMode::Hashes, MIB as usize, urgencies[tag]);
            }
            store.run_requests();
            for event in take_events(&mut store) {
                let StoreEvent::ScanFinished { tag, result } = event else { continue };
                block_counts[tag as usize] += result.next_block;
                idle_tags.push(tag as usize);
            }
        }
        block_counts
    };
    assert_eq!(measure_scans(&[Urgency::Deferrable], false), measure_scans(&[Urgency::Normal], false));
    let (normal_count, deferrable_count) =
        (measure_scans(&[Urgency::Normal], true)[0], measure_scans(&[Urgency::Deferrable], true)[0]);
    assert!(
        (normal_count / 5 + 1..normal_count).contains(&deferrable_count),
        "{deferrable_count} blocks, against {normal_count}"
    );
    let counts =
        measure_scans(&[Urgency::Deferrable, Urgency::Normal, Urgency::Normal, Urgency::Normal], true);
    assert!((1..normal_count / 50).contains(&counts[0]), "{counts:?} blocks, against {normal_count}");
}
