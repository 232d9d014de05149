//! A disk that others saturate has a long latency, and may leave a store less bandwidth than its hosts need.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_disk_io::{MemoryDisk, Operation as DiskOperation, Request};
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_storage::*;
use voldrain_types::{ReplicaId, VolumeId};

use crate::support::*;

const REPLICA_COUNT: u64 = 450;

#[derive(Debug, Default)]
struct Waits {
    /// From a write until it is durable.
    max_latency: Duration,
    /// The longest time in which a replica had a write and none became durable.
    max_pause: Duration,
}

fn count_written_bytes(request: &Request) -> usize {
    match &request.operation {
        DiskOperation::Write { data, .. } | DiskOperation::WriteDurably { data, .. } => {
            data.iter().map(|part| part.len()).sum()
        }
        _ => 0,
    }
}

/// Writes 13 MB/s, unevenly over the replicas, for 8 s on a fast disk. For `slow_duration` more, the disk
/// writes `slow_bytes_per_second` in the order of submission, and adds `slow_latency` to each request.
fn measure_waits(slow_latency: Duration, slow_bytes_per_second: f64, slow_duration: Duration) -> Waits {
    let mut store =
        Store::open_or_create(MemoryDisk::new(1).open_root(), Disk::new(), StoreConfig::default()).unwrap();
    (0..REPLICA_COUNT).for_each(|id| store.create_replica(ReplicaId(id), VolumeId(id)));
    let (mut random, slow_start) = (SmallRng::seed_from_u64(1), Duration::from_secs(8));
    let (mut in_flight, mut writes, mut waits) = (VecDeque::new(), BTreeMap::new(), Waits::default());
    let (mut now, mut busy_until) = (Duration::ZERO, Duration::ZERO);
    let mut progress_times = [now; REPLICA_COUNT as usize];
    while now < slow_start + slow_duration || !writes.is_empty() {
        now += Duration::from_millis(1);
        store.set_time(now);
        if now < slow_start + slow_duration {
            let replica = ReplicaId((random.random::<f64>().powi(3) * REPLICA_COUNT as f64) as u64);
            let block_count = [1, 1, 1, 1, 2, 2, 2, 4, 4, 14][random.random_range(0..10)];
            let write = build_write(random.random_range(0..256 - block_count), block_count, 1);
            writes.insert((replica, commit_operation(&mut store, replica, write)), now);
        }
        while let Some((_, request)) = in_flight.pop_front_if(|(time, _)| *time <= now) {
            store.handle_completion(Request::execute(request));
        }
        let is_slow = (slow_start..slow_start + slow_duration).contains(&now);
        while let Some(request) = store.poll_request() {
            let transfer_seconds = count_written_bytes(&request) as f64 / slow_bytes_per_second;
            busy_until =
                if is_slow { busy_until.max(now) + Duration::from_secs_f64(transfer_seconds) } else { now };
            in_flight.push_back((if is_slow { busy_until + slow_latency } else { now }, request));
        }
        for event in take_events(&mut store) {
            let StoreEvent::ReplicaDurable { replica, index, .. } = event else { continue };
            for (_, start) in writes.extract_if((replica, LogIndex(0))..=(replica, index), |_, _| true) {
                let progress_time = std::mem::replace(&mut progress_times[replica.0 as usize], now);
                waits.max_latency = waits.max_latency.max(now - start);
                waits.max_pause = waits.max_pause.max(now - start.max(progress_time));
            }
        }
    }
    waits
}

#[test]
fn write_waits_for_a_few_requests_of_a_disk_with_a_long_latency() {
    for (latency_ms, seconds) in [(120, 10), (200, 4)] {
        let latency = Duration::from_millis(latency_ms);
        let waits = measure_waits(latency, f64::INFINITY, Duration::from_secs(seconds));
        assert!(waits.max_latency < 4 * latency, "{waits:?} at a latency of {latency:?}");
    }
}

#[test]
fn every_replica_makes_progress_on_a_disk_with_too_little_bandwidth() {
    // The log and writeback together need about 25 MB/s.
    for bytes_per_second in [22e6, 17e6] {
        let waits = measure_waits(Duration::from_millis(10), bytes_per_second, Duration::from_secs(12));
        println!("{waits:?} at {bytes_per_second} bytes a second");
        assert!(
            waits.max_pause < Duration::from_millis(1500),
            "{waits:?} at {bytes_per_second} bytes a second"
        );
    }
}

#[test]
fn no_replica_pauses_for_5_s_on_a_disk_with_a_fifth_of_the_bandwidth() {
    let waits = measure_waits(Duration::from_millis(10), 5e6, Duration::from_secs(25));
    assert!(waits.max_pause < Duration::from_millis(4500), "{waits:?}");
}

#[test]
fn late_time_is_that_of_the_disk_whichever_stores_wait() {
    let disk = Disk::new();
    let mut stores = [1, 2].map(|seed| {
        Store::open_or_create(MemoryDisk::new(seed).open_root(), disk.clone(), StoreConfig::default())
            .unwrap()
    });
    // Each store waits for 110 ms, of which 100 are late. The late periods overlap by 50 ms.
    let mut requests = [Vec::new(), Vec::new()];
    for now_ms in 0..300 {
        for (index, store) in stores.iter_mut().enumerate() {
            store.set_time(Duration::from_millis(now_ms));
            let start_ms = 50 + 50 * index as u64;
            if now_ms == 0 {
                store.create_replica(ReplicaId(1), VolumeId(1));
            } else if now_ms == start_ms {
                commit_operation(store, ReplicaId(1), build_write(0, 1, 1));
            }
            requests[index].extend(std::iter::from_fn(|| store.poll_request()));
            if !(start_ms..start_ms + 110).contains(&now_ms) {
                requests[index].drain(..).for_each(|request| store.handle_completion(request.execute()));
            }
        }
    }
    for store in &stores {
        let late_ms = store.get_disk_activity(Default::default()).late_time.as_millis();
        assert!((145..=150).contains(&late_ms), "{late_ms} ms");
    }
}
