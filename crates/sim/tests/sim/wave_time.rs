//! A wave on noisy machines has no long tail, although a saturated node lags in many volumes.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_api::{NodeState, Role};
use voldrain_history::Operation;
use voldrain_sim::{Failure, Machine, Settings, VolumeShape, World};

use crate::gray_failures::MILLISECOND;
use crate::script::*;

const NODE_COUNT: usize = 10;
const VOLUME_COUNT: usize = 40;
const WAVE: [usize; 2] = [0, 1];
/// It runs for a quarter of the time, and its network is slow.
const SLOW_NODE: usize = 5;
const SLOW_BYTES_PER_SECOND: u64 = 1000 << 10;
/// The first volumes keep `BUSY_DEPTH` writes in flight, which saturates `SLOW_NODE`.
const BUSY_VOLUME_COUNT: usize = 8;
const BUSY_DEPTH: usize = 8;

struct Fleet {
    world: World,
    random: SmallRng,
    /// Whether each node is paused, and until when that stays so.
    pauses: [(bool, Duration); NODE_COUNT],
    step: u64,
}

impl Fleet {
    /// No volume has two replicas in `WAVE`. Each busy one has one there, and one on `SLOW_NODE`.
    fn start(seed: u64) -> Result<Self, Failure> {
        voldrain_sim::init_logging();
        let mut random = SmallRng::seed_from_u64(seed);
        let mut world = World::new(Settings {
            node_count: NODE_COUNT,
            failure_domain_count: NODE_COUNT,
            allows_demotion: true,
            max_store_delay: MILLISECOND * 40,
            ..create_settings(seed)
        });
        let shapes = Vec::from_iter((0..VOLUME_COUNT).map(|index| {
            let mut nodes = vec![index % NODE_COUNT];
            if index < BUSY_VOLUME_COUNT {
                nodes = vec![WAVE[index % 2], SLOW_NODE];
            }
            while nodes.len() < 3 {
                let node = random.random_range(0..NODE_COUNT);
                let is_in_wave = |node: &usize| WAVE.contains(node);
                if !(nodes.contains(&node) || is_in_wave(&node) && nodes.iter().any(is_in_wave)) {
                    nodes.push(node);
                }
            }
            VolumeShape { hosts: vec![0], ..create_shape(&nodes) }
        }));
        world.create_volumes(&shapes)?;
        world.pause_background_work()?;
        world.set_round_trip(MILLISECOND * 6);
        world.set_machine_delay(SLOW_NODE, MILLISECOND * 10);
        world.set_ingress_bandwidth(SLOW_NODE, Some(SLOW_BYTES_PER_SECOND));
        world.set_egress_bandwidth(SLOW_NODE, Some(SLOW_BYTES_PER_SECOND));
        world.set_deep_writes(0, &Vec::from_iter(0..BUSY_VOLUME_COUNT), BUSY_DEPTH, 1);
        let mut fleet = Self { world, random, pauses: [(false, Duration::ZERO); NODE_COUNT], step: 0 };
        (0..2000).try_for_each(|_| fleet.run_step())?;
        Ok(fleet)
    }

    /// Runs for a millisecond.
    fn run_step(&mut self) -> Outcome {
        let Self { world, random, .. } = self;
        let now = world.get_time();
        for (node, (is_paused, switch_at)) in self.pauses.iter_mut().enumerate() {
            if now >= *switch_at {
                *is_paused = !*is_paused;
                let max_ms = match (node == SLOW_NODE, *is_paused) {
                    (true, true) => 300,
                    (true, false) => 100,
                    (false, true) => 40,
                    (false, false) => 240,
                };
                *switch_at = now + MILLISECOND * random.random_range(1..max_ms);
                world.set_paused(Machine::Node(node), *is_paused);
            }
        }
        self.step += 1;
        let operation = if random.random() { Operation::Write } else { Operation::Read };
        let volume = random.random_range(BUSY_VOLUME_COUNT..VOLUME_COUNT);
        if self.step.is_multiple_of(8) {
            world.submit_request(0, volume, operation, random.random_range(0..BLOCK_COUNT));
        }
        world.run_for(MILLISECOND)
    }

    /// Requires `count_remaining` to return zero within `timeout`.
    fn check_phase(&mut self, timeout: Duration, count_remaining: impl Fn(&World) -> usize) -> Outcome {
        let start = self.world.get_time();
        loop {
            (0..100).try_for_each(|_| self.run_step())?;
            let (count, elapsed) = (count_remaining(&self.world), self.world.get_time() - start);
            if count == 0 {
                println!("finished after {elapsed:?}");
                return Ok(());
            }
            assert!(elapsed < timeout, "{count} nodes or replicas remain after {elapsed:?}");
        }
    }

    fn check_retirement(&mut self, timeout: Duration) -> Outcome {
        self.world.submit_drain(&WAVE, true);
        self.check_phase(timeout, |world| {
            let states = WAVE.iter().map(|node| world.get_drain(*node).unwrap().state);
            states.filter(|state| *state != NodeState::Retired).count()
        })
    }

    fn check_reboot(&mut self, timeout: Duration) -> Outcome {
        WAVE.into_iter().for_each(|node| self.world.kill_node(node));
        (0..1000).try_for_each(|_| self.run_step())?;
        WAVE.into_iter().for_each(|node| self.world.start_node(node));
        self.world.submit_uncordon(&WAVE);
        self.check_phase(timeout, |world| {
            let roles = WAVE.iter().flat_map(|node| world.list_member_roles(*node));
            roles.filter(|(_, role)| matches!(role, Role::Stale | Role::Syncing)).count()
        })
    }
}

#[test]
fn wave_does_not_wait_for_the_backlog_of_a_saturated_member() -> Outcome {
    let mut fleet = Fleet::start(0)?;
    let mut busy_volumes = (0..BUSY_VOLUME_COUNT).filter_map(|index| fleet.world.get_volume(index));
    assert!(busy_volumes.any(|volume| volume.lag.is_some()));
    fleet.check_retirement(seconds(5))?;
    fleet.check_reboot(seconds(5))?;
    fleet.world.check_no_error_within(seconds(5))
}

#[test]
fn target_moves_and_serves_while_the_third_member_stalls() -> Outcome {
    (0..4).try_for_each(|seed| {
        run_script(Settings { allows_demotion: true, ..create_settings(seed) }, |world| {
            world.set_paused(Machine::Node(2), true);
            write_block(world, 0)?;
            world.submit_move(0, 1);
            world.run_for(MILLISECOND * 400)?;
            write_block(world, 1)?;
            let volume = world.get_volume(0).unwrap();
            assert_eq!(
                (&*volume.target_node, volume.lag.unwrap().nodes),
                ("node-1", vec!["node-2".to_owned()])
            );
            world.set_paused(Machine::Node(2), false);
            world.check_no_failure_handling()?;
            world.check_no_error_within(MILLISECOND * 100)
        })
    })
}

#[test]
fn new_target_does_not_wait_for_the_whole_backlog_of_a_slow_member() -> Outcome {
    run_script(Settings { allows_demotion: true, ..create_settings(0) }, |world| {
        // The stall fills the window of 512 entries, which then takes the member 4 s.
        world.set_deep_writes(0, &[0], 8, 1);
        world.set_paused(Machine::Node(2), true);
        world.run_for(MILLISECOND * 400)?;
        world.set_ingress_bandwidth(2, Some(512 << 10));
        world.set_paused(Machine::Node(2), false);
        world.run_for(MILLISECOND * 500)?;
        world.take_max_latency();
        world.submit_move(0, 1);
        world.run_for(MILLISECOND * 500)?;
        let volume = world.get_volume(0).unwrap();
        assert_eq!((&*volume.target_node, volume.lag.unwrap().nodes), ("node-1", vec!["node-2".to_owned()]));
        world.run_for(seconds(1))?;
        world.set_deep_writes(0, &[], 0, 0);
        world.wait_for_idle_hosts()?;
        world.check_no_failure_handling()?;
        world.set_ingress_bandwidth(2, None);
        world.check_no_error_within(seconds(1))
    })
}
