//! A node that cannot carry its share sheds load while the fleet has room, and gets it back slowly.

use std::time::Duration;

use rayon::prelude::*;
use voldrain_api::NodeState;
use voldrain_history::Operation;
use voldrain_sim::{Failure, Machine, Settings, VolumeShape, World};

use crate::script::*;

const NODE_COUNT: usize = 12;
const VOLUMES_PER_NODE: usize = 8;
/// The shares of a node's targets in its requests.
const VOLUME_WEIGHTS: [usize; VOLUMES_PER_NODE] = [10, 5, 3, 2, 1, 1, 1, 1];
/// Half are reads. All have 4 KiB, so a node sends and receives `DEMAND_BYTES_PER_SECOND` each.
const REQUESTS_PER_SECOND: usize = 100 * NODE_COUNT;
const DEMAND_BYTES_PER_SECOND: u64 = 600 << 10;
const MAX_REQUESTS_IN_FLIGHT: usize = 1024;

struct Fleet {
    world: World,
    request_count: usize,
    /// It runs for 25 ms of every 300 ms.
    starved_node: Option<usize>,
}

impl Fleet {
    fn start(settings: Settings) -> Result<Self, Failure> {
        voldrain_sim::init_logging();
        let mut world = World::new(Settings {
            node_count: NODE_COUNT,
            failure_domain_count: NODE_COUNT,
            min_window_bytes: Some(32 << 10),
            ..settings
        });
        let shapes = (0..NODE_COUNT * VOLUMES_PER_NODE).map(|index| {
            let round = index / NODE_COUNT;
            let nodes = [0, 1 + round, 11 - round % 3].map(|offset| (index + offset) % NODE_COUNT);
            VolumeShape { hosts: vec![0], ..create_shape(&nodes) }
        });
        world.create_volumes(&Vec::from_iter(shapes))?;
        world.run_for(seconds(2))?;
        let mut fleet = Self { world, request_count: 0, starved_node: None };
        (0..NODE_COUNT).for_each(|node| fleet.set_capacity(node, 200));
        fleet.offer_load(3)?;
        Ok(fleet)
    }

    /// Limits both directions of `node` to `percent` of what it needs.
    fn set_capacity(&mut self, node: usize, percent: u64) {
        let bytes_per_second = Some(DEMAND_BYTES_PER_SECOND * percent / 100);
        self.world.set_egress_bandwidth(node, bytes_per_second);
        self.world.set_ingress_bandwidth(node, bytes_per_second);
    }

    /// Returns the longest latency of the requests that have completed.
    fn offer_load(&mut self, second_count: usize) -> Result<Duration, Failure> {
        let rounds =
            Vec::from_iter((0..VOLUMES_PER_NODE).flat_map(|round| vec![round; VOLUME_WEIGHTS[round]]));
        for step in self.request_count..self.request_count + second_count * REQUESTS_PER_SECOND {
            let (node, turn) = (step % NODE_COUNT, step / NODE_COUNT);
            let volume = node + NODE_COUNT * rounds[(turn * 7 + node * 5) % rounds.len()];
            let operation = [Operation::Write, Operation::Read][(turn + turn / rounds.len()) % 2];
            if self.world.count_requests_in_flight(0) < MAX_REQUESTS_IN_FLIGHT {
                self.world.submit_request(0, volume, operation, (turn % 31) as u64);
            }
            if let Some(node) = self.starved_node {
                self.world.set_paused(Machine::Node(node), step % 360 >= 30);
            }
            self.world.run_for(seconds(1) / REQUESTS_PER_SECOND as u32)?;
        }
        self.request_count += second_count * REQUESTS_PER_SECOND;
        Ok(self.world.take_max_latency())
    }

    fn list_shedding_nodes(&self) -> Vec<usize> {
        (0..NODE_COUNT).filter(|node| self.world.get_node(*node).unwrap().shedding.is_some()).collect()
    }

    /// Returns the node's targets, and its replicas that are out of sync.
    fn get_counts(&self, node: usize) -> (u64, u64) {
        let node = self.world.get_node(node).unwrap();
        (node.target_count, node.out_of_sync_replica_count)
    }

    fn finish(mut self) -> Outcome {
        (0..NODE_COUNT).for_each(|node| self.set_capacity(node, 10_000));
        self.world.wait_for_idle_hosts()?;
        self.world.check_no_error_within(seconds(15))?;
        assert_eq!(self.world.get_coverage().failover_count, 0);
        self.world.check_recovery()
    }
}

fn start_fleet(allows_demotion: bool) -> Result<Fleet, Failure> {
    Fleet::start(Settings { allows_demotion, ..create_settings(0) })
}

#[test]
fn slow_nodes_shed_their_targets_and_busiest_replicas() -> Outcome {
    let cases = [(false, 60, &[0][..]), (true, 60, &[0]), (true, 30, &[0, 5])];
    cases.into_par_iter().try_for_each(|(allows_demotion, percent, slow_nodes)| {
        let mut fleet = start_fleet(allows_demotion)?;
        slow_nodes.iter().for_each(|node| fleet.set_capacity(*node, percent));
        let latency = fleet.offer_load(8)?;
        assert!(latency < seconds(5), "a request took {latency:?} before the relief");
        let latency = fleet.offer_load(2)?;
        assert!(latency < Duration::from_millis(200), "a request took {latency:?} after the relief");
        assert_eq!(fleet.list_shedding_nodes(), slow_nodes);
        let (target_count, shed_count) = fleet.get_counts(0);
        assert!(
            target_count == 0 && (1..3 * VOLUMES_PER_NODE as u64).contains(&shed_count),
            "{shed_count} are shed"
        );
        fleet.finish()
    })
}

#[test]
fn node_that_rarely_gets_a_cpu_sheds_load() -> Outcome {
    let mut fleet = start_fleet(true)?;
    (0..NODE_COUNT).for_each(|node| fleet.set_capacity(node, 10_000));
    fleet.starved_node = Some(0);
    fleet.offer_load(6)?;
    assert_eq!((fleet.list_shedding_nodes(), fleet.get_counts(0).0), (vec![0], 0));
    fleet.starved_node = None;
    fleet.world.set_paused(Machine::Node(0), false);
    fleet.finish()
}

#[test]
fn drain_completes_beside_a_node_that_sheds_load() -> Outcome {
    let mut fleet = start_fleet(true)?;
    fleet.set_capacity(0, 60);
    fleet.offer_load(5)?;
    // Node 0 has the only other replica of a busy volume of these two.
    fleet.world.drain(&[11, 10], true)?;
    fleet.offer_load(8)?;
    assert_eq!([10, 11].map(|node| fleet.world.get_drain(node).unwrap().state), [NodeState::Retired; 2]);
    fleet.world.uncordon(&[11, 10])?;
    fleet.finish()
}

#[test]
fn drain_copies_a_volume_whose_only_destination_has_shed_it() -> Outcome {
    // With twice their demand, the nine remaining nodes are so full that a second one may have to shed load.
    let cases = [(200, seconds(5)), (400, seconds(1))].map(|case| [0, 1].map(|seed| (case, seed)));
    cases.concat().into_par_iter().try_for_each(|((percent, max_latency), seed)| {
        let mut fleet = Fleet::start(Settings { allows_demotion: true, ..create_settings(seed) })?;
        (0..NODE_COUNT).for_each(|node| fleet.set_capacity(node, if node == 0 { 25 } else { percent }));
        fleet.offer_load(12)?;
        fleet.world.drain(&[11, 10], true)?;
        for _ in 0..10 {
            let latency = fleet.offer_load(1)?;
            assert!(latency < max_latency, "a request took {latency:?} at {percent}% with seed {seed}");
            assert_eq!(fleet.get_counts(0).0, 0, "node 0 got a target at {percent}% with seed {seed}");
        }
        assert_eq!([10, 11].map(|node| fleet.world.get_drain(node).unwrap().state), [NodeState::Retired; 2]);
        fleet.world.uncordon(&[11, 10])?;
        fleet.finish()
    })
}

#[test]
fn fleet_that_is_overloaded_everywhere_sheds_nothing() -> Outcome {
    let mut fleet = start_fleet(true)?;
    (0..NODE_COUNT).for_each(|node| fleet.set_capacity(node, 50 + 2 * node as u64));
    fleet.offer_load(5)?;
    assert_eq!((fleet.list_shedding_nodes().len(), fleet.world.get_coverage().switchover_count), (0, 0));
    fleet.world.check_no_failure_handling()
}
