//! A disk that others saturate has a long latency and bandwidth to spare for a deeper queue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_disk_io::MemoryDisk;
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_storage::*;
use voldrain_types::{ReplicaId, VolumeId};

use crate::support::*;

const REPLICA_COUNT: u64 = 450;

/// Writes 13 MB/s, unevenly over the replicas, for 8 s on a fast disk and for `slow_duration` on one that takes
/// `slow_latency` for each request. Returns the longest time from a write until it was durable.
fn measure_longest_wait(slow_latency: Duration, slow_duration: Duration) -> Duration {
    let mut store =
        Store::open_or_create(MemoryDisk::new(1).open_root(), Disk::new(), StoreConfig::default()).unwrap();
    (0..REPLICA_COUNT).for_each(|id| store.create_replica(ReplicaId(id), VolumeId(id)));
    let (mut random, slow_start) = (SmallRng::seed_from_u64(1), Duration::from_secs(8));
    let (mut in_flight, mut writes) = (VecDeque::new(), BTreeMap::new());
    let (mut now, mut longest_wait) = (Duration::ZERO, Duration::ZERO);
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
            store.handle_completion(voldrain_disk_io::Request::execute(request));
        }
        let is_slow = (slow_start..slow_start + slow_duration).contains(&now);
        while let Some(request) = store.poll_request() {
            in_flight.push_back((if is_slow { now + slow_latency } else { now }, request));
        }
        for event in take_events(&mut store) {
            if let StoreEvent::ReplicaDurable { replica, index, .. } = event {
                let durable_writes =
                    writes.extract_if((replica, LogIndex(0))..=(replica, index), |_, _| true);
                longest_wait = durable_writes.map(|(_, start)| now - start).fold(longest_wait, Duration::max);
            }
        }
    }
    longest_wait
}

#[test]
fn write_waits_for_a_few_requests_of_a_disk_with_a_long_latency() {
    for (latency_ms, seconds) in [(120, 10), (200, 4)] {
        let latency = Duration::from_millis(latency_ms);
        let longest_wait = measure_longest_wait(latency, Duration::from_secs(seconds));
        assert!(longest_wait < 4 * latency, "a write waited {longest_wait:?} at a latency of {latency:?}");
    }
}
