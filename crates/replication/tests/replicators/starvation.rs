//! A volume behind a congested link completes writes at short intervals, and sends none of them twice.

use voldrain_types::health::LinkSample;

use super::*;

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const QUEUE_DEPTH: usize = 8;
/// The disk of node 1 finishes all its requests once in this time.
const LATENCY: Duration = Duration::from_millis(300);

/// Returns the longest pause of `QUEUE_DEPTH` writers of 1 MiB while the link to node 1 loses segments.
fn measure_pause_with_losses(allows_demotion: bool) -> Duration {
    let mut cluster = Cluster::start();
    cluster.records[0].allows_demotion = allows_demotion;
    cluster.send_records();
    let (mut max_pause, mut completed_at, mut missing_count) = (Duration::ZERO, cluster.now, QUEUE_DEPTH);
    for _ in 0..50 {
        (0..missing_count).for_each(|_| cluster.submit_request(0, 1, 0, build_write(MIB)));
        let sample = LinkSample { peer: NodeId(1), lost_segment_count: 1, ..LinkSample::default() };
        cluster.replicators[0].renew_lease(cluster.now, Some(cluster.now));
        cluster.stalled_index = Some(1);
        for _ in 0..3 {
            cluster.replicators[0].handle_link_samples(&[sample]);
            cluster.run_for(LATENCY / 3);
        }
        cluster.stalled_index = None;
        cluster.run_for(MILLISECOND);
        max_pause = max_pause.max(cluster.now - completed_at);
        if cluster.responses.iter().any(|response| response.result.is_ok()) {
            completed_at = cluster.now;
        }
        missing_count = cluster.responses.drain(..).count();
    }
    max_pause
}

/// The congestion window is 2 KiB, and a write in parts of 8 KiB would take 128 round trips.
#[test]
fn large_writes_behind_a_lossy_link_pause_for_a_few_round_trips() {
    let pauses = [false, true].map(measure_pause_with_losses);
    assert!(pauses.iter().all(|pause| *pause < 10 * LATENCY), "without and with demotion: {pauses:?}");
}

#[test]
fn write_that_gets_its_turn_shortly_before_the_timeout_is_not_returned() {
    let mut cluster = Cluster::start();
    // One write takes 1 s, so the tenth is still in flight after 9.5 s.
    cluster.slow_link = Some(SlowLink { bytes_per_millisecond: 1 << 10, ..SlowLink::default() });
    (0..10).for_each(|_| cluster.submit_request(0, 1, 0, build_write(MIB)));
    cluster.run_for(11 * SECOND);
    let results = Vec::from_iter(cluster.responses.iter().map(|response| response.result.clone().map(drop)));
    assert_eq!(results, [Ok(()); 10]);
}
