//! Writes or reads sets of blocks as fast as the cluster answers, for the prefill and the read-back.
//!
//! The volume with the most remaining blocks goes first, so that it does not finish long after the others. The
//! number of requests in flight grows until requests start to queue, so a long round trip gets a deep queue.

use std::collections::BinaryHeap;
use std::iter::Peekable;
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use roaring::RoaringBitmap;
use voldrain_history::Operation;

use super::generator::Generator;
use super::workload::Access;

const MIN_WINDOW: f64 = 16.0;
const MAX_WINDOW: f64 = 512.0;
/// The window grows by this share in each round trip in which no request has queued.
const WINDOW_GROWTH: f64 = 0.25;
/// A request has queued if it takes longer than this, and than twice the least latency of its volume.
const QUEUED_LATENCY: Duration = Duration::from_millis(50);
const MAX_IN_FLIGHT_BLOCKS: u64 = 4096;
const MAX_REQUEST_BLOCKS: u32 = 64;
const MAX_VOLUME_DEPTH: usize = 96;
/// The window is shared by at least this many volumes, so that a stalled one does not stop the others.
const MIN_SHARING_VOLUMES: usize = 4;

struct VolumeQueue {
    blocks: Peekable<roaring::bitmap::IntoIter>,
    remaining_count: u64,
    in_flight_count: usize,
    min_latency: Duration,
    /// The volume has remaining blocks, and has left `Schedule::ready_volumes` at its limit of requests in flight.
    is_parked: bool,
}

/// Decides which request is sent next.
struct Schedule {
    volumes: Vec<VolumeQueue>,
    /// Remaining block counts and volume indexes.
    ready_volumes: BinaryHeap<(u64, usize)>,
    unfinished_volume_count: usize,
    window: f64,
    in_flight_count: usize,
    in_flight_blocks: u64,
}

impl Schedule {
    fn new(block_sets: Vec<RoaringBitmap>) -> Self {
        let counts = block_sets.iter().map(RoaringBitmap::len).zip(0..);
        let ready_volumes: BinaryHeap<_> = counts.filter(|(count, _)| *count > 0).collect();
        let create_queue = |blocks: RoaringBitmap| VolumeQueue {
            remaining_count: blocks.len(),
            blocks: blocks.into_iter().peekable(),
            in_flight_count: 0,
            min_latency: Duration::MAX,
            is_parked: false,
        };
        Self {
            volumes: block_sets.into_iter().map(create_queue).collect(),
            unfinished_volume_count: ready_volumes.len(),
            ready_volumes,
            window: MIN_WINDOW,
            in_flight_count: 0,
            in_flight_blocks: 0,
        }
    }

    /// Returns a volume index, a first block and a block count.
    fn poll_request(&mut self) -> Option<(usize, u32, u32)> {
        if self.in_flight_count >= self.window as usize || self.in_flight_blocks >= MAX_IN_FLIGHT_BLOCKS {
            return None;
        }
        let (_, index) = self.ready_volumes.pop()?;
        let sharing_count = self.unfinished_volume_count.min(MIN_SHARING_VOLUMES);
        let max_depth = (self.window as usize).div_ceil(sharing_count).min(MAX_VOLUME_DEPTH);
        let volume = &mut self.volumes[index];
        let (first, mut count) = (volume.blocks.next().expect("a ready volume has a block"), 1);
        while count < MAX_REQUEST_BLOCKS && volume.blocks.next_if_eq(&(first + count)).is_some() {
            count += 1;
        }
        volume.remaining_count -= u64::from(count);
        volume.in_flight_count += 1;
        match volume.remaining_count {
            0 => self.unfinished_volume_count -= 1,
            _ if volume.in_flight_count >= max_depth => volume.is_parked = true,
            remaining_count => self.ready_volumes.push((remaining_count, index)),
        }
        self.in_flight_count += 1;
        self.in_flight_blocks += u64::from(count);
        Some((index, first, count))
    }

    fn handle_completion(&mut self, index: usize, block_count: u32, latency: Duration) {
        let volume = &mut self.volumes[index];
        volume.in_flight_count -= 1;
        if std::mem::take(&mut volume.is_parked) {
            self.ready_volumes.push((volume.remaining_count, index));
        }
        // A volume's first request has no reference.
        let reference = std::mem::replace(&mut volume.min_latency, latency);
        volume.min_latency = latency.min(reference);
        let has_queued = latency > QUEUED_LATENCY && (reference == Duration::MAX || latency > reference * 2);
        self.window =
            (self.window + if has_queued { -0.5 } else { WINDOW_GROWTH }).clamp(MIN_WINDOW, MAX_WINDOW);
        self.in_flight_count -= 1;
        self.in_flight_blocks -= u64::from(block_count);
    }
}

impl Generator {
    /// Applies `operation` to `block_sets`, which has one entry for each volume. A volume is abandoned at its first
    /// error, and all are once a window's worth of requests has failed, so that an unavailable cluster costs one
    /// I/O timeout. `Progress::remaining_block_count` counts the blocks that have not succeeded.
    pub async fn access_blocks(&self, operation: Operation, block_sets: Vec<RoaringBitmap>) {
        self.remaining_block_count.set(block_sets.iter().map(RoaringBitmap::len).sum());
        let (mut schedule, mut requests, mut error_count) =
            (Schedule::new(block_sets), FuturesUnordered::new(), 0);
        loop {
            while error_count < MIN_WINDOW as usize
                && let Some((index, first_block, block_count)) = schedule.poll_request()
            {
                requests.push(async move {
                    let (access, start_time) =
                        (Access { operation, first_block: first_block.into(), block_count }, Instant::now());
                    (index, block_count, self.execute_access(index, access).await, start_time.elapsed())
                });
            }
            let Some((index, block_count, is_successful, latency)) = requests.next().await else { return };
            schedule.handle_completion(index, block_count, latency);
            if is_successful {
                self.remaining_block_count.update(|count| count.saturating_sub(block_count.into()));
            } else {
                schedule.ready_volumes.retain(|(_, other)| *other != index);
                error_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Completes all requests in flight together after `latency`. Returns the number of round trips.
    fn count_round_trips(block_counts: &[u32], latency: Duration) -> usize {
        let build_set = |count: &u32| RoaringBitmap::from_iter((0..*count).map(|index| index * 2));
        let mut schedule = Schedule::new(block_counts.iter().map(build_set).collect());
        let mut accessed_blocks = vec![RoaringBitmap::new(); block_counts.len()];
        let mut round_trip_count = 0;
        loop {
            let requests = Vec::from_iter(std::iter::from_fn(|| schedule.poll_request()));
            if requests.is_empty() {
                assert_eq!(accessed_blocks, Vec::from_iter(block_counts.iter().map(build_set)));
                return round_trip_count;
            }
            round_trip_count += 1;
            for (index, first_block, block_count) in requests {
                assert!(block_count == 1 && accessed_blocks[index].insert(first_block));
                schedule.handle_completion(index, block_count, latency);
            }
        }
    }

    #[test]
    fn one_large_volume_among_small_ones_gets_a_deep_queue_on_a_slow_path_too() {
        let block_counts = [vec![20; 150], vec![20_000]].concat();
        for latency_ms in [5, 200] {
            let round_trip_count = count_round_trips(&block_counts, Duration::from_millis(latency_ms));
            assert!(round_trip_count < 20_000 / MAX_VOLUME_DEPTH + 30, "{round_trip_count}");
        }
    }

    #[test]
    fn the_window_shrinks_when_requests_queue() {
        let mut schedule = Schedule::new(vec![RoaringBitmap::from_iter((0..9000).step_by(2))]);
        let mut complete_requests = |latency_ms| {
            for _ in 0..1000 {
                let (index, _, block_count) = schedule.poll_request().unwrap();
                schedule.handle_completion(index, block_count, Duration::from_millis(latency_ms));
            }
            schedule.window
        };
        assert!(complete_requests(1) > 10.0 * MIN_WINDOW);
        assert_eq!(complete_requests(100), MIN_WINDOW);
    }
}
