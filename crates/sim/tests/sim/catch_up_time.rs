//! A returning node is in sync after few round trips, also if it is noisy or slow, or the network is congested.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_sim::{Failure, Machine, Settings, VolumeShape, World};

use crate::gray_failures::MILLISECOND;
use crate::script::*;

const NODE_COUNT: usize = 12;
const RETURNING_NODE: usize = 0;
const ROUND_TRIP: Duration = Duration::from_millis(20);
const STEP_DURATION: Duration = Duration::from_millis(10);
const MAX_REQUESTS_IN_FLIGHT: usize = 512;

struct Fleet {
    world: World,
    volume_count: usize,
    random: SmallRng,
}

impl Fleet {
    /// Starts `volume_count` volumes, and retires the node that has a replica of each. It misses one block of most,
    /// and all blocks of every tenth.
    fn start(settings: Settings, volume_count: usize) -> Result<Self, Failure> {
        voldrain_sim::init_logging();
        let mut world =
            World::new(Settings { node_count: NODE_COUNT, failure_domain_count: NODE_COUNT, ..settings });
        let shapes = (0..volume_count).map(|index| {
            let peer_count = NODE_COUNT - 1;
            let follower = index + 1 + index / peer_count % (peer_count - 1);
            let nodes = [1 + index % peer_count, 1 + follower % peer_count, RETURNING_NODE];
            VolumeShape { hosts: vec![0], ..create_shape(&nodes) }
        });
        world.create_volumes(&Vec::from_iter(shapes))?;
        world.pause_background_work()?;
        retire_node(&mut world, RETURNING_NODE)?;
        world.kill_node(RETURNING_NODE);
        for volume in 0..volume_count {
            let block_count = if volume % 10 == 0 { BLOCK_COUNT } else { 1 };
            (0..block_count).for_each(|block| world.submit_request(0, volume, Operation::Write, block));
            world.run_for(MILLISECOND)?;
        }
        world.wait_for_idle_hosts()?;
        world.set_round_trip(ROUND_TRIP);
        world.start_node(RETURNING_NODE);
        world.run_for(seconds(2))?;
        Ok(Self { world, volume_count, random: SmallRng::seed_from_u64(settings.seed) })
    }

    /// Offers `request_count` random requests, of which half are writes, in one `STEP_DURATION`.
    fn run_step(&mut self, request_count: u32) -> Outcome {
        for _ in 0..request_count {
            let operation = if self.random.random() { Operation::Write } else { Operation::Read };
            let (volume, block) =
                (self.random.random_range(0..self.volume_count), self.random.random_range(0..BLOCK_COUNT));
            if self.world.count_requests_in_flight(0) < MAX_REQUESTS_IN_FLIGHT {
                self.world.submit_request(0, volume, operation, block);
            }
            self.world.run_for(STEP_DURATION / request_count)?;
        }
        Ok(())
    }

    fn count_in_sync_replicas(&self) -> usize {
        let roles = self.world.list_member_roles(RETURNING_NODE);
        roles.iter().filter(|(_, role)| *role == Role::InSync).count()
    }

    /// Starts a catch-up of 30 volumes on a slow disk, and runs until many of them lack no block.
    fn start_long_catch_up() -> Result<Self, Failure> {
        let mut fleet = Self::start(create_settings(0), 30)?;
        fleet.world.set_disk_bandwidth(RETURNING_NODE, 100 << 10);
        fleet.world.uncordon(&[RETURNING_NODE])?;
        fleet.world.run_until(seconds(20), |world| {
            (world.get_coverage().catch_up_bytes <= 40 * 4096).then(|| "too few blocks are copied".to_owned())
        })?;
        fleet.world.run_for(seconds(1))?;
        Ok(fleet)
    }

    /// Uncordons the node, and requires it to be in sync within `timeout` and without a reaction of the controller.
    fn check_catch_up(
        &mut self,
        timeout: Duration,
        request_count: u32,
        mut prepare_step: impl FnMut(&mut Self),
    ) -> Outcome {
        let (start, dropped_count) = (self.world.get_time(), self.world.get_coverage().dropped_replica_count);
        self.world.submit_uncordon(&[RETURNING_NODE]);
        loop {
            let count = self.count_in_sync_replicas();
            let elapsed = self.world.get_time() - start;
            if count == self.volume_count {
                println!("in sync after {elapsed:?}");
                let coverage = self.world.get_coverage();
                assert_eq!((coverage.failover_count, coverage.dropped_replica_count), (0, dropped_count));
                return Ok(());
            }
            assert!(
                elapsed < timeout,
                "{count} of {} replicas are in sync after {elapsed:?}",
                self.volume_count
            );
            for _ in 0..5 {
                prepare_step(self);
                self.run_step(request_count)?;
            }
        }
    }
}

#[test]
fn catch_up_of_450_replicas_takes_few_round_trips() -> Outcome {
    Fleet::start(create_settings(0), 450)?.check_catch_up(ROUND_TRIP * 75, 4, |_| {})
}

#[test]
fn catch_up_of_a_node_with_cpu_steal_has_no_long_tail() -> Outcome {
    let mut fleet = Fleet::start(create_settings(0), 450)?;
    let (mut is_paused, mut switch_at) = (false, Duration::ZERO);
    // The node is stopped for 57% of the time, in periods of up to 200 ms.
    fleet.check_catch_up(seconds(6), 4, |fleet| {
        let now = fleet.world.get_time();
        if now >= switch_at {
            is_paused = !is_paused;
            switch_at = now + MILLISECOND * fleet.random.random_range(10..if is_paused { 200 } else { 150 });
            fleet.world.set_paused(Machine::Node(RETURNING_NODE), is_paused);
        }
    })
}

#[test]
fn catch_up_of_a_slow_node_without_a_verdict_has_a_bound() -> Outcome {
    let mut fleet = Fleet::start(create_settings(0), 150)?;
    fleet.world.set_machine_delay(RETURNING_NODE, MILLISECOND * 60);
    fleet.check_catch_up(seconds(11), 4, |_| {})
}

/// Cuts one source off from the returning node, once the catch-up has copied `copied_bytes`.
fn check_catch_up_beside_silent_source(copied_bytes: u64) -> Outcome {
    let (source, returning) = (Machine::Node(3), Machine::Node(RETURNING_NODE));
    let mut fleet = Fleet::start(create_settings(0), 150)?;
    // No link between them is needed but for copies.
    for volume in 0..fleet.volume_count {
        let volume_view = fleet.world.get_volume(volume).unwrap();
        if volume_view.target_node == "node-3" {
            let other = volume_view
                .replicas
                .iter()
                .find(|replica| replica.role == Role::InSync && replica.node != "node-3");
            fleet.world.submit_move(volume, other.unwrap().node["node-".len()..].parse().unwrap());
        }
    }
    fleet.world.run_for(seconds(1))?;
    fleet.check_catch_up(seconds(3), 4, |fleet| {
        if fleet.world.get_coverage().catch_up_bytes >= copied_bytes {
            fleet.world.block_traffic(source, returning);
        }
    })
}

#[test]
fn catch_up_avoids_a_source_whose_link_does_not_open() -> Outcome {
    check_catch_up_beside_silent_source(0)
}

#[test]
fn catch_up_does_not_wait_for_a_source_that_falls_silent() -> Outcome {
    check_catch_up_beside_silent_source(100 * 4096)
}

#[test]
fn catch_up_finishes_on_a_congested_network() -> Outcome {
    // The smallest window is scaled down like the bandwidth, which carries a quarter of the offered load.
    let mut fleet = Fleet::start(Settings { min_window_bytes: Some(32 << 10), ..create_settings(0) }, 150)?;
    (0..NODE_COUNT).for_each(|node| fleet.world.set_egress_bandwidth(node, Some(300 << 10)));
    (0..300).try_for_each(|_| fleet.run_step(24))?;
    fleet.check_catch_up(seconds(16), 24, |_| {})
}

#[test]
fn hosts_do_not_wait_for_a_returning_node_until_its_copies_end() -> Outcome {
    let mut fleet = Fleet::start_long_catch_up()?;
    assert_eq!(fleet.count_in_sync_replicas(), 0);
    fleet.world.take_max_latency();
    (0..4).for_each(|volume| fleet.world.submit_request(0, volume, Operation::Write, 0));
    fleet.world.wait_for_idle_hosts()?;
    fleet.world.check_no_error_within(ROUND_TRIP * 10)?;
    fleet.world.check_recovery()
}

#[test]
fn replica_of_a_copying_node_is_promoted_once_its_volume_needs_it() -> Outcome {
    let mut fleet = Fleet::start_long_catch_up()?;
    // Volume 1 has its target on node 2 and its other replica on node 3.
    fleet.world.kill_node(3);
    fleet.world.run_for(seconds(2))?;
    let replicas = fleet.world.get_volume(1).unwrap().replicas;
    assert!(
        replicas.iter().any(|replica| replica.node == "node-0" && replica.role == Role::InSync),
        "{replicas:?}"
    );
    assert!(fleet.count_in_sync_replicas() < 10);
    fleet.world.start_node(3);
    fleet.world.check_recovery()
}
