use voldrain_api::{ActivityOrder, SlowCause};
use voldrain_types::LatencySummary;

use super::*;

const NODE_COUNT: u32 = 5;

fn build_latencies(count: u64, latency_ms: u64) -> LatencySummary {
    let latency = Duration::from_millis(latency_ms);
    LatencySummary { count, total: latency * count as u32, longest: latency }
}

/// Node `N` has the target of `volume-N`, with `N + 1` IOPS and further replicas on the next two nodes.
struct Fixture {
    targets: Vec<TargetActivity>,
    disks: Vec<DiskLatency>,
}

impl Fixture {
    /// `get_latency_ms` takes the indexes of a target's node and of a member's node.
    fn new(get_latency_ms: impl Fn(u32, u32) -> u64) -> Self {
        let build_target = |index: u32| {
            let nodes = (index..index + 3).map(|node| node % NODE_COUNT);
            let latency_ms = nodes.clone().map(|node| get_latency_ms(index, node)).max().unwrap();
            TargetActivity {
                volume_name: format!("volume-{index}"),
                window: ACTIVITY_WINDOW,
                writes: build_latencies(10 * u64::from(index + 1), latency_ms),
                members: nodes
                    .map(|node| (NodeId(node), build_latencies(10, get_latency_ms(index, node))))
                    .collect(),
                ..Default::default()
            }
        };
        let disk = DiskLatency { mean_write: Some(Duration::from_micros(500)), ..Default::default() };
        Self { targets: (0..NODE_COUNT).map(build_target).collect(), disks: vec![disk; NODE_COUNT as usize] }
    }

    fn summarize_fleet(&self, report_age: Duration) -> FleetActivity {
        let (store, now) = (ActivityStore::default(), Instant::now());
        for (index, (target, disk)) in (0..).zip(self.targets.iter().zip(&self.disks)) {
            store.add_node(NodeId(index), &format!("node-{index}"));
            let shard = ShardActivity { shard_index: 0, targets: vec![target.clone()] };
            store.record_heartbeat(now, NodeId(index), vec![shard], *disk);
        }
        store.summarize_fleet(now + report_age)
    }

    /// Returns `VOLUME: CAUSE NODE` for each slow volume.
    fn list_causes(&self) -> Vec<String> {
        let volumes = self.summarize_fleet(Duration::ZERO).rank_volumes(ActivityOrder::Bandwidth, None, 10);
        (volumes.into_iter())
            .filter_map(|volume| {
                volume.slowness.map(|slow| format!("{}: {} {}", volume.name, slow.cause, slow.node))
            })
            .collect()
    }
}

fn build_slow_replica_fixture(latency_ms: u64) -> Fixture {
    Fixture::new(|_, node| if node == 2 { latency_ms } else { 1 })
}

#[test]
fn slow_replica_is_attributed_to_its_disk_if_that_is_slow_and_else_to_its_node() {
    let mut fixture = build_slow_replica_fixture(80);
    assert_eq!(fixture.list_causes(), [0, 1, 2].map(|index| format!("volume-{index}: node node-2")));
    fixture.disks[2].mean_write = Some(Duration::from_millis(70));
    assert_eq!(fixture.list_causes(), [0, 1, 2].map(|index| format!("volume-{index}: disk node-2")));

    let fleet = fixture.summarize_fleet(Duration::ZERO);
    let slowness = fleet.describe_volume("volume-0".into(), "node-0".into()).slowness.unwrap();
    assert_eq!(
        slowness.message,
        "requests take 80.0ms on average: the disk of node-2 takes 70.0ms on average"
    );
    let node = fleet.rank_nodes(ActivityOrder::Iops, Some("node-2"), 10).remove(0);
    assert_eq!((node.slowed_volume_count, node.replicas.write_latency_us), (3, Some(80_000)));
}

#[test]
fn queue_behind_a_slow_disk_is_attributed_to_that_disk() {
    let mut fixture = build_slow_replica_fixture(30);
    fixture.targets[0].writes = build_latencies(10, 400);
    fixture.disks[2].mean_write = Some(Duration::from_millis(25));
    assert_eq!(fixture.list_causes()[0], "volume-0: disk node-2");
}

#[test]
fn hung_disk_is_named_although_no_slow_request_has_completed() {
    let mut fixture = Fixture::new(|_, _| 1);
    let age = Duration::from_secs(3);
    fixture.targets[0].writes.record_wait(age);
    fixture.targets[0].members[1].1.record_wait(age);
    fixture.disks[1].oldest_request_age = Some(age);
    assert_eq!(fixture.list_causes(), ["volume-0: disk node-1"]);
}

#[test]
fn replica_that_is_slow_for_one_target_only_is_attributed_to_the_link() {
    let fixture = Fixture::new(|target, node| if (target, node) == (0, 2) { 50 } else { 1 });
    assert_eq!(fixture.list_causes(), ["volume-0: link node-2"]);
}

#[test]
fn stalled_target_does_not_blame_its_peers() {
    // Only its write to node-3 was in flight during its stall.
    let fixture =
        Fixture::new(|target, node| if (node == 2) != (target == 2) && node != 4 { 300 } else { 1 });
    assert_eq!(fixture.list_causes(), [0, 1, 2].map(|index| format!("volume-{index}: node node-2")));
}

#[test]
fn stall_that_only_its_peers_measure_is_attributed_to_the_target() {
    let fixture = Fixture::new(|target, node| if node == 2 && target != 2 { 300 } else { 1 });
    assert_eq!(fixture.list_causes(), [0, 1, 2].map(|index| format!("volume-{index}: node node-2")));
    let nodes = fixture.summarize_fleet(Duration::ZERO).rank_nodes(ActivityOrder::Latency, None, 1);
    assert_eq!(nodes[0].name, "node-2");
}

#[test]
fn volume_with_fast_replicas_is_attributed_to_its_limit_its_disk_reads_or_its_target() {
    let mut fixture = Fixture::new(|_, _| 1);
    assert_eq!(fixture.list_causes(), [""; 0]);
    fixture.targets[..3].iter_mut().for_each(|target| target.reads = build_latencies(10, 30));
    fixture.targets[0].is_rate_limited = true;
    fixture.disks[1].mean_read = Some(Duration::from_millis(28));
    assert_eq!(
        fixture.list_causes(),
        ["volume-0: rate-limit node-0", "volume-1: disk node-1", "volume-2: target node-2"]
    );
    let counts = fixture.summarize_fleet(Duration::ZERO).count_slow_volumes();
    assert_eq!(Vec::from_iter(counts.by_node.keys()), ["node-1", "node-2"]);
    assert_eq!(counts.by_cause[&SlowCause::RateLimit], 1);
}

#[test]
fn rankings_are_sorted_filtered_and_limited() {
    let mut fixture = build_slow_replica_fixture(5);
    let list_names = |fixture: &Fixture, order, node| -> Vec<String> {
        let volumes = fixture.summarize_fleet(Duration::ZERO).rank_volumes(order, node, 2);
        volumes.into_iter().map(|volume| volume.name).collect()
    };
    assert_eq!(list_names(&fixture, ActivityOrder::Iops, None), ["volume-4", "volume-3"]);
    assert_eq!(list_names(&fixture, ActivityOrder::Latency, None), ["volume-0", "volume-1"]);
    assert_eq!(list_names(&fixture, ActivityOrder::Iops, Some("node-1")), ["volume-4", "volume-1"]);
    assert_eq!(list_names(&fixture, ActivityOrder::Iops, Some("never-connected")), [""; 0]);
    fixture.targets[3].volume_name = "volume-4".into();
    assert_eq!(list_names(&fixture, ActivityOrder::Iops, None), ["volume-4", "volume-2"]);
}

#[test]
fn reports_of_a_silent_node_expire() {
    let fixture = build_slow_replica_fixture(80);
    assert_eq!(fixture.summarize_fleet(REPORT_LIFETIME).rank_volumes(ActivityOrder::Iops, None, 10), []);
    assert_eq!(fixture.summarize_fleet(ACTIVITY_WINDOW).rank_nodes(ActivityOrder::Iops, None, 10), []);
}

#[test]
fn gate_measures_neither_rate_limits_nor_single_waits() {
    let mut fixture = build_slow_replica_fixture(200);
    fixture.targets[0].is_rate_limited = true;
    fixture.targets[1].writes = build_latencies(1, 200);
    let measurements = fixture.summarize_fleet(Duration::ZERO).add_measurements(Default::default());
    let volumes = measurements.slow_volumes.iter();
    let volumes =
        volumes.map(|volume| (volume.name.as_str(), volume.mean_latency.as_millis(), volume.node.as_str()));
    assert_eq!(Vec::from_iter(volumes), [("volume-1", 0, "node-2"), ("volume-2", 200, "node-2")]);
}
