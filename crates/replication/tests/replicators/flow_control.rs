//! Overload on a link of finite bandwidth, and rate limits. A response's tag is its volume.

use std::num::NonZeroU64;

use super::log_depth::FixedLatencyDisks;
use super::*;

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn start_with_slow_link(bytes_per_millisecond: usize) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.slow_link = Some(SlowLink { bytes_per_millisecond, ..SlowLink::default() });
    cluster
}

impl Cluster {
    fn submit_writes(&mut self, volume: u64, count: usize, length_bytes: usize) {
        let write = build_write(length_bytes);
        (0..count).for_each(|_| self.submit_request(0, 1, volume, write.clone()));
    }

    fn count_responses(&self, volume: u64, expected: Result<(), HostError>) -> usize {
        let responses = self.responses.iter().filter(|response| response.tag == volume);
        responses.filter(|response| response.result.clone().map(drop) == expected).count()
    }

    fn get_queued_link_bytes(&self) -> usize {
        self.slow_link.iter().flat_map(|link| &link.queue).map(|(_, length_bytes, _)| length_bytes).sum()
    }

    /// Returns the latency of one small write to volume 1.
    fn measure_light_write(&mut self) -> Duration {
        let (start, previous_count) = (self.now, self.count_responses(1, Ok(())));
        self.submit_writes(1, 1, 4096);
        while self.count_responses(1, Ok(())) == previous_count {
            self.run_for(MILLISECOND);
            assert!(self.now < start + SECOND, "the light write did not finish");
        }
        self.now - start
    }

    fn set_rate_limits(&mut self, max_iops: u64, max_bytes_per_second: u64) {
        let [max_iops, max_bytes_per_second] = [max_iops, max_bytes_per_second].map(NonZeroU64::new);
        self.records[0].rate_limits = RateLimits { max_iops, max_bytes_per_second };
        self.send_records();
    }
}

#[test]
fn light_writer_waits_for_a_few_parts_beside_large_or_deep_writers() {
    for (count, length_bytes) in [(100, MIB), (25_000, 4096)] {
        // A full window of 8 MiB would take 64 ms.
        let mut cluster = start_with_slow_link(128 << 10);
        cluster.submit_writes(0, count, length_bytes);
        let start = cluster.now;
        let latencies = Vec::from_iter((0..100).map(|_| cluster.measure_light_write()));
        assert!(latencies[20..].iter().all(|latency| *latency <= 4 * MILLISECOND), "{latencies:?}");
        let capacity_bytes = (cluster.now - start).as_millis() as usize * (128 << 10);
        let written_bytes = cluster.count_responses(0, Ok(())) * length_bytes;
        assert!(written_bytes > capacity_bytes * 9 / 10, "{written_bytes} of {capacity_bytes} bytes");
    }
}

#[test]
fn light_writer_leaves_a_bulk_writer_over_1_mib_in_flight_on_disks_with_a_latency_of_2_ms() {
    let (mut cluster, mut disks) = (Cluster::start(), FixedLatencyDisks::new([2 * MILLISECOND; 3]));
    // The windows learn a shorter latency, as they do from small writes on an idle disk.
    (0..20).for_each(|_| _ = cluster.measure_light_write());
    let (write, mut counts) = (build_write(MIB), [0; 2]);
    let mut submitted_count = 0;
    for step in 0..600 {
        cluster.now += MILLISECOND;
        let written_count = cluster.count_responses(0, Ok(()));
        let bulk_writes = (submitted_count..written_count + 8).map(|_| (0, write.clone()));
        for (volume, write) in bulk_writes.chain((step % 20 == 0).then(|| (1, build_write(4096)))) {
            let request = HostRequest { tag: volume, ..cluster.build_request(1, volume, write) };
            cluster.replicators[0].handle_host_request(cluster.now, request);
        }
        (submitted_count, counts[step / 300]) = (written_count + 8, written_count);
        disks.run_replicators(&mut cluster);
    }
    // A write takes up to 10 ms: a turn of the disk for its data, two for the log, and the steps of its messages.
    assert!(counts[1] - counts[0] > 300 / 10, "{counts:?} writes after 300 and 600 ms");
}

#[test]
fn lone_writer_gets_a_window_that_covers_a_long_round_trip() {
    let mut cluster = Cluster::start();
    cluster.submit_writes(0, 8192, 4096);
    // The disk of node 1 finishes everything once in 10 ms. The smallest window would need 128 rounds.
    for _ in 0..24 {
        cluster.stalled_index = Some(1);
        cluster.run_for(9 * MILLISECOND);
        cluster.stalled_index = None;
        cluster.run_for(MILLISECOND);
    }
    assert_eq!(cluster.count_responses(0, Ok(())), 8192);
}

#[test]
fn large_and_small_writers_share_a_link_equally_also_when_one_starts_late() {
    let mut cluster = start_with_slow_link(32 << 10);
    cluster.submit_writes(0, 100, MIB);
    cluster.run_for(SECOND);
    cluster.submit_writes(1, 8192, 4096);
    cluster.responses.clear();
    cluster.run_for(SECOND / 2);
    let written_bytes = [cluster.count_responses(0, Ok(())) * MIB, cluster.count_responses(1, Ok(())) * 4096];
    assert!(
        written_bytes.iter().all(|byte_count| (6 * MIB..=10 * MIB).contains(byte_count)),
        "{written_bytes:?}"
    );
}

#[test]
fn overloaded_volume_keeps_its_path_and_members_and_answers_everything_within_10_s() {
    // 100 MiB on a link of 4 MiB/s, where one full window of a volume would exceed the member timeout.
    let mut cluster = start_with_slow_link(4 << 10);
    let connect_count = cluster.connect_times.len();
    (0..2).for_each(|volume| cluster.submit_writes(volume, 50, MIB));
    for _ in 0..100 {
        cluster.run_for(SECOND / 10);
        assert!(cluster.get_queued_link_bytes() <= 2 * MIB, "{}", cluster.get_queued_link_bytes());
    }
    for volume in 0..2 {
        let [success_count, busy_count] =
            [Ok(()), Err(HostError::Busy)].map(|result| cluster.count_responses(volume, result));
        assert!(success_count >= 17 && success_count + busy_count == 50, "{success_count}, {busy_count}");
    }
    assert_eq!((cluster.failure_count, cluster.connect_times.len()), (0, connect_count));
}

#[test]
fn volume_that_waits_for_the_credit_of_a_dead_link_reports_it_and_gives_up_its_path() {
    let mut cluster = start_with_slow_link(0);
    cluster.submit_writes(1, 8, MIB);
    cluster.run_for(10 * MILLISECOND);
    cluster.submit_writes(0, 1, MIB);
    cluster.run_for(1200 * MILLISECOND);
    assert_eq!(cluster.failure_count, 2);
    cluster.run_for(SECOND);
    assert_eq!(cluster.count_responses(0, Err(HostError::Inaccessible)), 1);
}

#[test]
fn tail_is_sent_again_within_the_window_after_a_link_reopens() {
    let mut cluster = start_with_slow_link(32 << 10);
    let key = LinkKey { node: NodeId(1), shard: 0, class: LinkClass::Live };
    cluster.replicators[0].handle_link_down(cluster.now, key);
    // Meanwhile the other members take a full window of each volume.
    (0..2).for_each(|volume| cluster.submit_writes(volume, 64, 128 << 10));
    for _ in 0..1000 {
        cluster.run_for(MILLISECOND);
        assert!(cluster.get_queued_link_bytes() <= 3 * MIB, "{}", cluster.get_queued_link_bytes());
    }
    assert_eq!([0, 1].map(|volume| cluster.count_responses(volume, Ok(()))), [64; 2]);
}

#[test]
fn syncing_member_that_falls_behind_loses_its_session_and_slows_no_write() {
    let mut cluster = start_with_slow_link(0);
    cluster.records[0].members[1].role = Role::Stale;
    cluster.records[0].membership_version = MembershipVersion(2);
    cluster.send_records();
    assert!(cluster.try_request(0, 1, build_write(4096)));
    cluster.records[0].members[1].role = Role::Syncing;
    cluster.records[0].membership_version = MembershipVersion(3);

    cluster.slow_link.as_mut().unwrap().bytes_per_millisecond = 1;
    cluster.send_records();
    // Its session opens, and it has no time to catch up.
    cluster.run_for(MILLISECOND);
    cluster.submit_writes(0, 200, MIB);
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.count_responses(0, Ok(())), 200);
    assert!(
        (64 * MIB..=130 * MIB).contains(&cluster.get_queued_link_bytes()),
        "{}",
        cluster.get_queued_link_bytes()
    );
}

#[test]
fn split_write_is_acknowledged_once_and_reads_back_whole() {
    let mut cluster = start_with_slow_link(128 << 10);
    cluster.submit_writes(0, 20, MIB);
    (0..100).for_each(|_| _ = cluster.measure_light_write());
    cluster.run_for(100 * MILLISECOND);
    let data: Bytes = (0..900u32 << 10).map(|index| (index % 251) as u8).collect();
    (cluster.request_count, cluster.responses) = (0, Vec::new());
    cluster.submit_request(0, 1, 0, HostOperation::Write { offset_bytes: 8192, data: data.clone() });
    cluster.run_for(20 * MILLISECOND);
    assert!(cluster.request_count >= 2 * 4, "the write was not split");
    cluster.submit_request(0, 1, 0, HostOperation::Read { offset_bytes: 8192, length_bytes: 900 << 10 });
    cluster.run_for(5 * MILLISECOND);
    let results: Vec<_> = cluster.responses.drain(..).map(|response| response.result).collect();
    assert!(results == [Ok(Bytes::new()), Ok(data)]);
}

#[test]
fn each_rate_limit_holds_and_delays_no_other_volume() {
    for (max_iops, max_bytes_per_second) in [(1000, 0), (0, 4096 * 1000), (5000, 4096 * 1000)] {
        let mut cluster = Cluster::start();
        cluster.set_rate_limits(max_iops, max_bytes_per_second);
        for _ in 0..2500 {
            cluster.submit_writes(0, 1, 4096);
            cluster.submit_request(0, 1, 0, READ);
        }
        assert_eq!(cluster.measure_light_write(), MILLISECOND);
        cluster.run_for(3 * SECOND);
        // An idle volume may start with a tenth of a second of its limit.
        assert!((3080..=3110).contains(&cluster.count_responses(0, Ok(()))), "{}", cluster.responses.len());
        cluster.set_rate_limits(0, 0);
        cluster.run_for(10 * MILLISECOND);
        assert_eq!(cluster.count_responses(0, Ok(())), 5000);
    }
}

#[test]
fn rate_limit_yields_before_a_request_has_waited_10_s() {
    let mut cluster = Cluster::start();
    cluster.set_rate_limits(1, 0);
    cluster.submit_writes(0, 128, 4096);
    cluster.run_for(4 * SECOND + SECOND / 2);
    assert_eq!(cluster.count_responses(0, Ok(())), 5);
    cluster.run_for(SECOND);
    assert_eq!(cluster.count_responses(0, Ok(())), 128);
}

#[test]
fn switchover_returns_the_requests_behind_a_rate_limit() {
    let mut cluster = Cluster::start();
    cluster.set_rate_limits(1, 0);
    cluster.submit_writes(0, 10, 4096);
    cluster.move_target(1, Some(NodeId(0)));
    assert_eq!(
        [Ok(()), Err(HostError::Inaccessible)].map(|result| cluster.count_responses(0, result)),
        [1, 9]
    );
}

impl Cluster {
    /// Moves the target of volume 0, and submits each returned write again on the new path, as a host does.
    fn switch_over_with_retries(&mut self, source: u32, destination: u32) {
        self.move_target(destination, Some(NodeId(source)));
        let returned_count = self.count_responses(0, Err(HostError::Inaccessible));
        self.responses.retain(|response| response.result.is_ok());
        let epoch = self.records[0].epoch.0;
        (0..returned_count)
            .for_each(|_| self.submit_request(destination as usize, epoch, 0, build_write(4096)));
    }
}

#[test]
fn rate_limit_yields_after_5_s_however_often_the_target_moves() {
    for (move_count, interval) in [(1, 4 * SECOND), (4, SECOND)] {
        let mut cluster = Cluster::start();
        cluster.set_rate_limits(1, 0);
        cluster.submit_writes(0, 128, 4096);
        for index in 0..move_count {
            cluster.run_for(interval);
            cluster.switch_over_with_retries(index % 2, (index + 1) % 2);
        }
        cluster.run_for(SECOND / 2);
        assert!(cluster.count_responses(0, Ok(())) <= 10, "the rate limit yields before 5 s");
        cluster.run_for(SECOND);
        assert_eq!(cluster.count_responses(0, Ok(())), 128, "requests have waited 5.5 s for the rate limit");
    }
}

#[test]
fn rate_limit_yields_early_only_for_the_requests_that_a_switchover_has_returned() {
    let mut cluster = Cluster::start();
    cluster.set_rate_limits(1, 0);
    cluster.submit_writes(0, 25, 4096);
    cluster.run_for(4 * SECOND);
    cluster.switch_over_with_retries(0, 1);
    (0..100).for_each(|_| cluster.submit_request(1, 2, 0, build_write(4096)));
    cluster.run_for(SECOND + SECOND / 2);
    assert_eq!(cluster.count_responses(0, Ok(())), 25);
}

/// The host's next association waits until its abandoned writes are answered, and with it all its volumes here.
#[test]
fn abandoned_requests_that_wait_for_credit_are_answered_at_once() {
    let mut cluster = start_with_slow_link(4 << 10);
    cluster.submit_writes(0, 30, MIB);
    cluster.run_for(SECOND);
    cluster.replicators[0].cancel_host_requests(HostId(2), VolumeId(0));
    cluster.run_for(MILLISECOND);
    assert_eq!(cluster.count_responses(0, Err(HostError::Busy)), 0);
    cluster.replicators[0].cancel_host_requests(HostId(1), VolumeId(0));
    cluster.run_for(SECOND / 2);
    assert_eq!(cluster.responses.len(), 30, "abandoned writes are still queued");
    assert_eq!(cluster.run_request(build_write(4096)), Some(Ok(Bytes::new())));
}

#[test]
fn abandoned_reads_do_not_delay_their_retries() {
    let mut cluster = Cluster::start();
    assert!(cluster.try_request(0, 1, build_write(MIB)));
    let read = HostOperation::Read { offset_bytes: 0, length_bytes: MIB as u32 };
    (0..30).for_each(|_| cluster.submit_request(0, 1, 0, read.clone()));
    cluster.replicators[0].cancel_host_requests(HostId(1), VolumeId(0));
    cluster.submit_request(0, 1, 0, read);
    cluster.run_for(10 * MILLISECOND);
    assert_eq!([Ok(()), Err(HostError::Busy)].map(|result| cluster.count_responses(0, result)), [1, 30]);
}

#[test]
fn abandoned_requests_behind_a_rate_limit_are_answered_at_once() {
    let mut cluster = Cluster::start();
    cluster.set_rate_limits(1, 0);
    cluster.submit_writes(0, 30, 4096);
    for (host, expected_count) in [(HostId(2), 0), (HostId(1), 29)] {
        cluster.replicators[0].cancel_host_requests(host, VolumeId(0));
        cluster.run_for(MILLISECOND);
        assert_eq!(cluster.count_responses(0, Err(HostError::Busy)), expected_count);
    }
}

/// The small writer's usage decays before it reaches the length of the large write.
#[test]
fn large_write_is_overtaken_for_at_most_a_quarter_of_a_second() {
    let mut cluster = start_with_slow_link(1 << 10);
    cluster.submit_writes(1, 2000, 4096);
    cluster.run_for(2 * SECOND);
    cluster.submit_writes(0, 1, MIB);
    // The link needs 1 s for the write, and 250 ms for the window ahead of it.
    cluster.run_for(1600 * MILLISECOND);
    assert_eq!(cluster.count_responses(0, Ok(())), 1);
}
