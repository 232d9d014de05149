//! Disturbances that come and go on all machines, as CPU steal does, cause no verdict and hide no fault.

use std::cell::RefCell;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_sim::{Machine, World};

use crate::gray_failures::{MILLISECOND, NODE_COUNT, check_fleet, send_requests};
use crate::script::*;

/// Each node has a burst of steal about every 10 s, of up to `max_step_count` steps of 10 ms, in which it runs for one
/// step in `period`. `slow_node` runs that little all the time.
fn run_with_steal(
    world: &mut World,
    second_count: u64,
    (max_step_count, period): (u64, u64),
    slow_node: Option<usize>,
) -> Outcome {
    let state =
        RefCell::new((SmallRng::seed_from_u64(world.get_time().as_micros() as u64), [(0, 0); NODE_COUNT]));
    let outcome = send_requests(world, second_count, |world, step| {
        let (random, bursts) = &mut *state.borrow_mut();
        for (node, (start, end)) in bursts.iter_mut().enumerate() {
            if step > *end + 50 && random.random_ratio(1, 1000) {
                (*start, *end) = (step, step + random.random_range(max_step_count / 2..=max_step_count));
            }
            let is_slow = step < *end || slow_node == Some(node);
            world.set_paused(Machine::Node(node), is_slow && (step - *start + 1) % period != 0);
        }
    });
    (0..NODE_COUNT).for_each(|node| world.set_paused(Machine::Node(node), false));
    outcome
}

#[test]
fn steal_excludes_no_node_that_keeps_up() {
    check_fleet(NODE_COUNT, |world| {
        run_with_steal(world, 20, (35, 5), None)?;
        run_with_steal(world, 10, (70, 5), None)?;
        run_with_steal(world, 40, (200, 5), None)?;
        world.check_no_failure_handling()?;
        run_with_steal(world, 15, (200, 5), Some(0))?;
        world.check_no_failure_handling()?;
        world.check_no_error_within(MILLISECOND * 1500)
    });
}

#[test]
fn first_burst_of_steal_on_one_node_excludes_nothing() {
    check_fleet(NODE_COUNT, |world| {
        send_requests(world, 3, |world, step| {
            world.set_paused(Machine::Node(0), step < 150 && step % 7 != 6)
        })?;
        world.check_no_failure_handling()
    });
}

#[test]
fn stalls_of_all_nodes_move_no_target_but_a_cut_from_the_host_does() {
    check_fleet(NODE_COUNT, |world| {
        run_with_steal(world, 20, (35, 1000), None)?;
        run_with_steal(world, 40, (75, 1000), None)?;
        world.check_no_failure_handling()?;
        assert_eq!(world.get_coverage().switchover_count, 0);
        world.block_traffic(Machine::Node(0), Machine::Host(0));
        run_with_steal(world, 5, (75, 1000), None)?;
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(seconds(4))
    });
}
