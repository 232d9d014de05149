//! The depth of a volume's log on disks whose latency does not depend on their load.

use super::*;

const QUEUE_DEPTH: usize = 128;
const THINK_TIME: Duration = Duration::from_millis(50);

pub struct FixedLatencyDisks {
    latencies: [Duration; 3],
    queues: [VecDeque<(Timestamp, voldrain_disk_io::Request)>; 3],
}

impl FixedLatencyDisks {
    pub fn new(latencies: [Duration; 3]) -> Self {
        Self { latencies, queues: Default::default() }
    }

    /// Completes the disk requests that are due, and runs each replicator once.
    pub fn run_replicators(&mut self, cluster: &mut Cluster) {
        let now = cluster.now;
        for (index, queue) in self.queues.iter_mut().enumerate() {
            let store = cluster.replicators[index].get_store_mut();
            store.set_time(now);
            queue.extend(std::iter::from_fn(|| Some((now + self.latencies[index], store.poll_request()?))));
            while let Some((_, request)) = queue.pop_front_if(|(time, _)| *time <= now) {
                store.handle_completion(request.execute());
            }
            // Keeps `run_replicator` from completing the other requests.
            cluster.stalled_index = Some(index);
            cluster.run_replicator(index);
        }
    }
}

/// Runs `QUEUE_DEPTH` writers for 40 s, and returns the longest time that a write took, including its retries.
fn measure_max_latency(disk_latencies: [Duration; 3], max_iops: Option<u64>) -> Duration {
    let mut cluster = Cluster::start();
    cluster.records[0].rate_limits.max_iops = max_iops.and_then(std::num::NonZeroU64::new);
    cluster.send_records();
    let mut disks = FixedLatencyDisks::new(disk_latencies);
    let mut start_times = Vec::from_iter((0..QUEUE_DEPTH as u32).map(|tag| cluster.now + tag * MILLISECOND));
    let mut is_submitted = [false; QUEUE_DEPTH];
    let mut max_latency = Duration::ZERO;
    for _ in 0..40_000 {
        cluster.now += MILLISECOND;
        let now = cluster.now;
        for tag in (0..QUEUE_DEPTH).filter(|tag| start_times[*tag] <= now) {
            max_latency = max_latency.max(now - start_times[tag]);
            if !std::mem::replace(&mut is_submitted[tag], true) {
                let request = cluster.build_request(1, 0, build_write(BLOCK_SIZE));
                cluster.replicators[0].handle_host_request(now, HostRequest { tag: tag as u64, ..request });
            }
        }
        disks.run_replicators(&mut cluster);
        for response in cluster.responses.drain(..) {
            is_submitted[response.tag as usize] = false;
            if response.result.is_ok() {
                start_times[response.tag as usize] = now + THINK_TIME;
            }
        }
    }
    max_latency
}

/// A write waits for the frame in flight and then for its own. Without any limit on the depth, the worst takes four frames.
#[test]
fn deep_writer_does_not_starve_on_disks_with_a_high_fixed_latency() {
    let results = [[1100; 3], [1100, 1130, 1170], [1, 1, 1100], [1500, 1530, 1570]].map(|latencies_ms| {
        let disk_latencies = latencies_ms.map(Duration::from_millis);
        (disk_latencies[2], measure_max_latency(disk_latencies, None))
    });
    assert!(
        results.iter().all(|(disk_latency, max_latency)| *max_latency < 5 * *disk_latency),
        "disk latencies and the longest waits of a write: {results:?}"
    );
}

/// A write waits up to 5 s for the rate limit, and then for two frames.
fn check_rate_limited_writer(disk_latencies_ms: [u64; 3]) {
    let max_latency = measure_max_latency(disk_latencies_ms.map(Duration::from_millis), Some(10));
    assert!(max_latency < Duration::from_secs(10), "a write took {max_latency:?} on {disk_latencies_ms:?}");
}

#[test]
fn rate_limited_write_takes_under_10_s_on_disks_with_a_high_fixed_latency() {
    check_rate_limited_writer([1100; 3]);
    check_rate_limited_writer([1, 1, 1100]);
}

#[test]
fn rate_limited_write_takes_under_10_s_on_disks_with_unequal_high_latencies() {
    check_rate_limited_writer([1100, 1130, 1170]);
}
