//! A power loss and a cut link are found quickly, and a noisy network or a frozen process more slowly.

use voldrain_sim::{Machine, World};

use crate::gray_failures::{MILLISECOND, NODE_COUNT, check_fleet, send_requests};
use crate::script::*;

/// Sends requests for `second_count` seconds. Each node is cut off while `is_silent` holds for it and the step.
fn run_with_silences(world: &mut World, second_count: u64, is_silent: impl Fn(u64, u64) -> bool) -> Outcome {
    send_requests(world, second_count, |world, step| {
        for node in 0..NODE_COUNT {
            world.set_machine_stalled(node, is_silent(node as u64, step));
        }
    })
}

#[test]
fn power_loss_delays_no_request_for_over_400_ms() {
    check_fleet(NODE_COUNT, |world| {
        world.cut_power(0);
        send_requests(world, 3, |_, _| {})?;
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(MILLISECOND * 400)
    });
}

#[test]
fn cut_between_two_nodes_delays_no_request_for_over_750_ms() {
    check_fleet(NODE_COUNT, |world| {
        world.block_traffic(Machine::Node(0), Machine::Node(1));
        world.block_traffic(Machine::Node(1), Machine::Node(0));
        send_requests(world, 20, |_, _| {})?;
        world.wait_for_idle_hosts()?;
        assert_eq!((world.get_coverage().failover_count, world.list_degraded_nodes().len()), (0, 0));
        world.check_no_error_within(MILLISECOND * 750)?;
        check_link_is_avoided(world, "it delivered nothing")
    });
}

/// Requires the link between nodes 0 and 1 to be named, and every volume to have all its copies without using it.
fn check_link_is_avoided(world: &mut World, expected_evidence: &str) -> Outcome {
    let warnings = world.list_warnings();
    assert!(
        matches!(&warnings[..], [warning] if warning.contains(expected_evidence)
            && ["the link between", "node-0", "node-1"].iter().all(|text| warning.contains(text))),
        "{warnings:?}"
    );
    world.wait_for_healthy_volumes()?;
    assert_eq!(world.get_volume(0).unwrap().target_node, "node-2");
    world.take_max_latency();
    send_requests(world, 5, |_, _| {})?;
    world.check_no_error_within(MILLISECOND * 20)?;
    world.run_for(seconds(60))?;
    assert_eq!(world.list_warnings(), [""; 0]);
    Ok(())
}

#[test]
fn targets_leave_a_lossy_link_and_drop_no_replica() {
    check_fleet(NODE_COUNT, |world| {
        world.set_packet_loss(Machine::Node(0), Machine::Node(1), 0.1);
        send_requests(world, 10, |_, _| {})?;
        check_link_is_avoided(world, "packets were lost")?;
        world.check_no_failure_handling()
    });
}

#[test]
fn process_that_is_frozen_for_700_ms_keeps_its_targets() {
    check_fleet(NODE_COUNT, |world| {
        send_requests(world, 3, |world, step| world.set_paused(Machine::Node(0), step < 70))?;
        world.check_no_failure_handling()
    });
}

#[test]
fn noisy_network_gets_slower_detection_and_no_failover() {
    check_fleet(NODE_COUNT, |world| {
        // Each machine stalls once in 4 s: for 150 ms at first, and then for 350 ms.
        for stall_step_count in [15, 35, 35] {
            run_with_silences(world, 4, |node, step| {
                (node * 45..node * 45 + stall_step_count).contains(&step)
            })?;
        }
        world.check_no_failure_handling()?;
        world.cut_power(0);
        send_requests(world, 3, |_, _| {})?;
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(seconds(2))
    });
}

/// Has the first `stalled_count` idle nodes of 40 stall for 250 ms, one after the other, and then lets 20 s pass.
fn check_large_fleet_after_stalls(stalled_count: usize, script: impl Fn(&mut World) -> Outcome) {
    check_fleet(40, |world| {
        for node in 20..20 + stalled_count {
            send_requests(world, 1, |world, step| world.set_machine_stalled(node, step < 25))?;
        }
        world.run_for(seconds(20))?;
        world.take_max_latency();
        script(world)
    });
}

#[test]
fn stalls_of_two_nodes_in_a_large_fleet_keep_a_longer_stall_of_a_third_from_causing_a_failover() {
    check_large_fleet_after_stalls(2, |world| {
        run_with_silences(world, 4, |node, step| node == 2 && step < 43)?;
        world.check_no_failure_handling()?;
        world.cut_power(5);
        send_requests(world, 3, |_, _| {})?;
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(seconds(1))
    });
}

#[test]
fn stall_of_one_node_does_not_delay_the_detection_of_a_power_loss() {
    check_large_fleet_after_stalls(1, |world| {
        world.cut_power(2);
        send_requests(world, 3, |_, _| {})?;
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(MILLISECOND * 400)
    });
}
