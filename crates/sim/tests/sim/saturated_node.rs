//! One node with many peers cannot carry its load. Each of its volumes still completes requests at short intervals.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_sim::{Settings, VolumeShape, World};

use crate::gray_failures::MILLISECOND;
use crate::script::*;

const PEER_COUNT: usize = 24;
/// Node 0 has the target of every other volume, and a replica of the rest.
const VOLUME_COUNT: usize = 96;
/// The reads and the writes of a volume pause separately.
const FLOW_COUNT: u32 = 2 * VOLUME_COUNT as u32;
const DEPTH: usize = 8;
const MEASURED_DURATION: Duration = Duration::from_secs(12);
const STEP: Duration = Duration::from_millis(50);

/// What limits node 0, in each direction.
#[derive(Clone, Copy, Debug)]
struct Limits {
    bytes_per_second: u64,
    packets_per_second: u32,
    /// A packet that would wait for longer is dropped.
    queue_capacity: Duration,
    /// A delay that the node's traffic does not cause, as under CPU steal, varies between zero and this.
    max_foreign_delay: Duration,
}

const LOOSE_LIMITS: Limits = Limits {
    bytes_per_second: 100 << 20,
    packets_per_second: 1 << 20,
    queue_capacity: Duration::MAX,
    max_foreign_delay: Duration::ZERO,
};

/// Requires the longest pause to be within a multiple of the interval between a flow's completions at an equal share.
fn check_pauses(limits: Limits) -> Outcome {
    voldrain_sim::init_logging();
    let node_count = PEER_COUNT + 1;
    let settings =
        Settings { node_count, failure_domain_count: node_count, host_count: 4, ..create_settings(0) };
    let mut world = World::new(settings);
    let shapes = (0..VOLUME_COUNT).map(|index| {
        let [first, second] = [0, 1 + index / PEER_COUNT].map(|offset| 1 + (index / 2 + offset) % PEER_COUNT);
        let nodes = if index % 2 == 0 { [0, first, second] } else { [first, 0, second] };
        VolumeShape { hosts: vec![index / 2 % 4], ..create_shape(&nodes) }
    });
    world.create_volumes(&Vec::from_iter(shapes))?;
    world.run_for(seconds(2))?;
    // No reaction may take load off the node.
    world.kill_controller(0);
    world.set_egress_bandwidth(0, Some(limits.bytes_per_second));
    world.set_ingress_bandwidth(0, Some(limits.bytes_per_second));
    world.set_packet_rate(limits.packets_per_second);
    world.set_queue_capacity(limits.queue_capacity);
    let mut random = SmallRng::seed_from_u64(0);
    let mut run_with_foreign_delay = |world: &mut World, duration: Duration| {
        (0..duration.as_millis() / STEP.as_millis()).try_for_each(|_| {
            world.set_machine_delay(0, limits.max_foreign_delay.mul_f64(random.random()) / 2);
            world.run_for(STEP)
        })
    };
    for (depth, volume_count) in [(1, 8), (1, 24), (1, VOLUME_COUNT), (DEPTH, VOLUME_COUNT)] {
        for host in 0..4 {
            let volumes = Vec::from_iter((0..volume_count).filter(|index| index / 2 % 4 == host));
            world.set_deep_mix(host, &volumes, depth, BLOCK_COUNT as u32);
        }
        run_with_foreign_delay(&mut world, seconds(1))?;
    }
    world.take_completed_count();
    run_with_foreign_delay(&mut world, MEASURED_DURATION)?;
    let (max_pause, completed_count) = (world.take_max_pause(), world.take_completed_count());
    let fair_interval = MEASURED_DURATION * FLOW_COUNT / completed_count as u32;
    assert!(
        max_pause < seconds(1) + 6 * fair_interval,
        "a pause of {max_pause:?} at a fair interval of {fair_interval:?}"
    );
    world.check_no_error_within(seconds(30))
}

#[test]
fn limit_on_bytes_starves_no_volume() -> Outcome {
    check_pauses(Limits { bytes_per_second: 3 << 20, ..LOOSE_LIMITS })
}

#[test]
fn limit_on_packets_starves_no_volume() -> Outcome {
    check_pauses(Limits { packets_per_second: 1500, ..LOOSE_LIMITS })
}

#[test]
fn foreign_delay_starves_no_volume() -> Outcome {
    check_pauses(Limits { packets_per_second: 5000, max_foreign_delay: MILLISECOND * 500, ..LOOSE_LIMITS })
}
