//! One slow or lossy node is named and excluded, and symptoms that all nodes share exclude none.

use std::time::Duration;

use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_sim::{Machine, Settings, VolumeShape, World};
use voldrain_types::DiskKey;

use crate::script::*;

const SEED_COUNT: u64 = 2;
pub const NODE_COUNT: usize = 8;
const FAULTY_NODE: usize = 0;
pub const MILLISECOND: Duration = Duration::from_millis(1);
const NORMAL_LATENCY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    SlowDisk,
    CpuShortage,
    OutboundLoss,
    InboundLoss,
    TwoWayLoss,
}

/// Starts one volume for each node, with its replicas on that node and the next two.
pub fn check_fleet(node_count: usize, script: impl Fn(&mut World) -> Outcome) {
    check_fleet_with_disks(node_count, 0, script);
}

fn check_fleet_with_disks(
    node_count: usize,
    additional_disk_count: usize,
    script: impl Fn(&mut World) -> Outcome,
) {
    voldrain_sim::init_logging();
    let run_seed = |seed| {
        let mut world = World::new(Settings {
            node_count,
            failure_domain_count: node_count,
            additional_disk_count,
            ..create_settings(seed)
        });
        let shapes = (0..node_count).map(|index| VolumeShape {
            hosts: vec![0],
            ..create_shape(&[0, 1, 2].map(|offset| (index + offset) % node_count))
        });
        world.create_volumes(&Vec::from_iter(shapes))?;
        world.run_for(seconds(2))?;
        run_load(&mut world, None, 4)?;
        script(&mut world)?;
        world.check_recovery()
    };
    (0..SEED_COUNT).for_each(|seed| run_seed(seed).unwrap_or_else(|failure| panic!("{failure}")));
}

/// Sends 100 requests a second to each of `NODE_COUNT` volumes, while `FAULTY_NODE` has `fault` and no other.
fn run_load(world: &mut World, fault: Option<Fault>, second_count: u64) -> Outcome {
    let disk_delay = if fault == Some(Fault::SlowDisk) { 15..25 } else { 0..2 };
    world.set_disk_delay(FAULTY_NODE, MILLISECOND * disk_delay.start..MILLISECOND * disk_delay.end);
    for machine in world.list_machines() {
        let get_probability =
            |loss| if fault == Some(loss) || fault == Some(Fault::TwoWayLoss) { 0.1 } else { 0.0 };
        world.set_packet_loss(Machine::Node(FAULTY_NODE), machine, get_probability(Fault::OutboundLoss));
        world.set_packet_loss(machine, Machine::Node(FAULTY_NODE), get_probability(Fault::InboundLoss));
    }
    send_requests(world, second_count, |world, step| {
        // A cgroup's quota of 10 ms in each 100 ms.
        world.set_paused(Machine::Node(FAULTY_NODE), fault == Some(Fault::CpuShortage) && step % 10 != 9);
    })
}

pub fn send_requests(
    world: &mut World,
    second_count: u64,
    prepare_step: impl Fn(&mut World, u64),
) -> Outcome {
    for step in 0..second_count * 100 {
        prepare_step(world, step);
        let operation = if step % 2 == 0 { Operation::Write } else { Operation::Read };
        for volume in 0..NODE_COUNT {
            world.submit_request(0, volume, operation, step / 2 % BLOCK_COUNT);
            world.run_for(MILLISECOND * 10 / NODE_COUNT as u32)?;
        }
    }
    Ok(())
}

fn assert_excluded(world: &mut World, fault: Fault, expected_evidence: &str) -> Outcome {
    run_load(world, Some(fault), 4)?;
    let warnings = world.list_warnings();
    assert!(
        warnings
            .iter()
            .any(|warning| warning.starts_with("node node-0 is degraded")
                && warning.contains(expected_evidence)),
        "{fault:?}: {warnings:?}"
    );
    let latency = world.take_max_latency();
    assert!(latency < MILLISECOND * 750, "{fault:?}: a request took {latency:?} before the verdict");
    // Long enough for two probes, which must fail without any host waiting for them.
    run_load(world, Some(fault), 30)?;
    let latency = world.take_max_latency();
    assert!(latency < NORMAL_LATENCY, "{fault:?}: a request took {latency:?} after the verdict");
    assert_eq!(world.list_degraded_nodes(), ["node-0"], "{fault:?}");
    Ok(())
}

fn check_fault(fault: Fault, expected_evidence: &str) {
    check_fleet(NODE_COUNT, |world| {
        assert_excluded(world, fault, expected_evidence)?;
        run_load(world, None, 30)?;
        assert_eq!(world.list_warnings(), [""; 0], "{fault:?} has ended");
        world.wait_for_healthy_volumes()?;
        // The fault returns while a wave has taken another replica of volume 0.
        retire_node(world, 1)?;
        world.cut_power(1);
        run_load(world, None, 4)?;
        assert_excluded(world, fault, expected_evidence)?;
        wait_for_role(world, find_delta_node(world), Role::Delta)?;
        run_load(world, None, 1)
    });
}

#[test]
fn node_with_a_slow_disk_is_excluded_until_it_passes_a_probe() {
    check_fault(Fault::SlowDisk, "late on its disk");
}

#[test]
fn node_short_of_cpu_stays_in_service_while_it_keeps_up() {
    check_fleet(NODE_COUNT, |world| {
        run_load(world, Some(Fault::CpuShortage), 10)?;
        run_load(world, None, 1)?;
        world.check_no_failure_handling()?;
        world.check_no_error_within(MILLISECOND * 750)
    });
}

#[test]
fn node_that_loses_sent_packets_is_excluded_until_it_passes_a_probe() {
    check_fault(Fault::OutboundLoss, "packets from it");
}

#[test]
fn node_that_loses_received_packets_is_excluded_until_it_passes_a_probe() {
    check_fault(Fault::InboundLoss, "packets to it");
}

#[test]
fn disk_that_keeps_up_with_batched_writes_but_not_with_its_usual_rate_fails_its_probes() {
    check_fleet(NODE_COUNT, |world| {
        run_load(world, None, 10)?;
        run_load(world, Some(Fault::SlowDisk), 4)?;
        world.set_disk_iops(FAULTY_NODE, DiskKey::DataDirectory, Some(240));
        run_load(world, None, 25)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        world.set_disk_iops(FAULTY_NODE, DiskKey::DataDirectory, None);
        run_load(world, None, 30)?;
        assert_eq!(world.list_warnings(), [""; 0]);
        Ok(())
    });
}

#[test]
fn disk_that_falls_behind_is_excluded_before_a_request_takes_400_ms() {
    check_fleet(NODE_COUNT, |world| {
        world.set_disk_iops(FAULTY_NODE, DiskKey::DataDirectory, Some(40));
        run_load(world, None, 2)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        world.set_disk_iops(FAULTY_NODE, DiskKey::DataDirectory, None);
        world.check_no_error_within(MILLISECOND * 400)
    });
}

#[test]
fn node_that_loses_packets_both_ways_is_excluded_within_two_seconds() {
    check_fleet(NODE_COUNT, |world| {
        run_load(world, Some(Fault::TwoWayLoss), 2)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        run_load(world, None, 1)
    });
}

#[test]
fn volume_whose_only_full_replica_is_on_the_degraded_node_is_named() {
    check_fleet(NODE_COUNT, |world| {
        retire_node(world, 1)?;
        retire_node(world, 2)?;
        run_load(world, Some(Fault::SlowDisk), 6)?;
        let expected = format!(
            "1 volumes still wait for the degraded node node-0, such as {}",
            world.get_volume(0).unwrap().name
        );
        assert!(world.list_warnings().contains(&expected), "{:?}", world.list_warnings());
        run_load(world, None, 1)
    });
}

#[test]
fn targets_of_a_node_that_still_works_switch_over() {
    check_fleet(NODE_COUNT, |world| {
        run_load(world, Some(Fault::OutboundLoss), 8)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        let coverage = world.get_coverage();
        assert_eq!((coverage.switchover_count, coverage.failover_count), (1, 0));
        run_load(world, None, 1)
    });
}

#[test]
fn mild_slowness_of_over_a_second_excludes_nothing() {
    check_fleet(NODE_COUNT, |world| {
        send_requests(world, 12, |world, step| {
            // A durable write takes three steps, so it is late for half of its time.
            let delay_ms = if step % 400 < 150 { 6..8 } else { 0..2 };
            world.set_disk_delay(FAULTY_NODE, MILLISECOND * delay_ms.start..MILLISECOND * delay_ms.end);
        })?;
        world.check_no_failure_handling()
    });
}

#[test]
fn slow_additional_disk_costs_only_its_own_replicas() {
    check_fleet_with_disks(NODE_COUNT, 2, |world| {
        let (slow_disk, _) =
            *world.list_member_roles(FAULTY_NODE).iter().max_by_key(|(disk, _)| disk).unwrap();
        world.set_disk_iops(FAULTY_NODE, slow_disk, Some(10));
        run_load(world, None, 4)?;
        world.take_max_latency();
        run_load(world, None, 20)?;
        assert!(world.take_max_latency() < NORMAL_LATENCY);
        let warnings = world.list_warnings();
        assert!(
            warnings
                .iter()
                .any(|warning| warning.starts_with("the disk ") && warning.contains("node-0 is degraded")),
            "{warnings:?}"
        );
        let roles = world.list_member_roles(FAULTY_NODE);
        assert!(roles.iter().any(|(_, role)| *role == Role::InSync), "{roles:?}");
        assert!(roles.iter().all(|&(disk, role)| (role == Role::InSync) == (disk != slow_disk)), "{roles:?}");
        world.set_disk_iops(FAULTY_NODE, slow_disk, None);
        run_load(world, None, 30)?;
        assert_eq!(world.list_warnings(), [""; 0]);
        Ok(())
    });
}

#[test]
fn slow_disk_is_excluded_under_a_light_load() {
    check_fleet(NODE_COUNT, |world| {
        world.set_disk_delay(FAULTY_NODE, MILLISECOND * 8..MILLISECOND * 10);
        for step in 0..8 * NODE_COUNT {
            world.submit_request(0, step % NODE_COUNT, Operation::Write, 0);
            world.run_for(seconds(1) / NODE_COUNT as u32)?;
        }
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        run_load(world, None, 1)
    });
}

#[test]
fn disk_that_finishes_few_requests_is_excluded() {
    for delay_ms in [100, 1000] {
        check_fleet(NODE_COUNT, |world| {
            world.set_disk_delay(FAULTY_NODE, MILLISECOND * delay_ms..MILLISECOND * (delay_ms + 50));
            send_requests(world, 3, |_, _| {})?;
            assert_eq!(world.list_degraded_nodes(), ["node-0"]);
            world.check_no_error_within(seconds(1))?;
            run_load(world, None, 1)
        });
    }
}

#[test]
fn very_slow_disk_is_excluded_although_all_round_trips_are_late() {
    check_fleet(NODE_COUNT, |world| {
        world.set_disk_delay(FAULTY_NODE, MILLISECOND * 250..MILLISECOND * 300);
        // Each node stops for 50 ms of every 80 ms, at its own phase.
        send_requests(world, 5, |world, step| {
            (0..NODE_COUNT)
                .for_each(|node| world.set_paused(Machine::Node(node), (step + node as u64) % 8 < 5));
        })?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        (0..NODE_COUNT).for_each(|node| world.set_paused(Machine::Node(node), false));
        run_load(world, None, 1)
    });
}

#[test]
fn single_stalls_of_one_disk_or_process_exclude_nothing() {
    check_fleet(NODE_COUNT, |world| {
        // The stalls last 300 ms, and drift through the controller's rounds.
        send_requests(world, 20, |world, step| {
            world.set_disk_hung(FAULTY_NODE, step % 213 < 30);
            world.set_paused(Machine::Node(4), step % 157 < 30);
        })?;
        world.check_no_failure_handling()
    });
}

#[test]
fn slow_disks_on_all_nodes_exclude_none() {
    check_fleet(NODE_COUNT, |world| {
        (0..NODE_COUNT).for_each(|node| world.set_disk_delay(node, MILLISECOND * 15..MILLISECOND * 25));
        send_requests(world, 5, |_, _| {})?;
        // The last disk recovers 2 s after the others.
        (1..NODE_COUNT).for_each(|node| world.set_disk_delay(node, Duration::ZERO..MILLISECOND * 2));
        send_requests(world, 2, |_, _| {})?;
        run_load(world, None, 3)?;
        world.check_no_failure_handling()
    });
}

#[test]
fn loss_and_cpu_steal_on_all_nodes_exclude_none() {
    check_fleet(NODE_COUNT, |world| {
        for source in world.list_machines() {
            world.list_machines().into_iter().for_each(|other| world.set_packet_loss(source, other, 0.01));
        }
        // Each node stops for 210 ms of every 350 ms, at its own phase.
        send_requests(world, 15, |world, step| {
            (0..NODE_COUNT)
                .for_each(|node| world.set_paused(Machine::Node(node), (step + 13 * node as u64) % 35 < 21));
        })?;
        (0..NODE_COUNT).for_each(|node| world.set_paused(Machine::Node(node), false));
        send_requests(world, 10, |_, _| {})?;
        world.check_no_failure_handling()
    });
}

#[test]
fn second_slow_disk_exceeds_the_cap_but_a_hung_disk_does_not() {
    check_fleet(NODE_COUNT, |world| {
        run_load(world, Some(Fault::SlowDisk), 3)?;
        world.set_disk_delay(4, MILLISECOND * 15..MILLISECOND * 25);
        run_load(world, Some(Fault::SlowDisk), 2)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        assert!(
            world.list_warnings().iter().any(|warning| warning.starts_with("node node-4 stays in service"))
        );
        world.set_disk_hung(4, true);
        run_load(world, Some(Fault::SlowDisk), 8)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0", "node-4"]);
        Ok(())
    });
}

#[test]
fn disk_with_a_long_backlog_is_excluded_beyond_the_cap() {
    check_fleet(NODE_COUNT, |world| {
        run_load(world, Some(Fault::SlowDisk), 2)?;
        world.set_disk_iops(4, DiskKey::DataDirectory, Some(60));
        run_load(world, Some(Fault::SlowDisk), 3)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0", "node-4"]);
        world.set_disk_iops(4, DiskKey::DataDirectory, None);
        run_load(world, None, 1)
    });
}

#[test]
fn slow_target_stays_while_its_host_cannot_reach_the_other_replica() {
    check_fleet(NODE_COUNT, |world| {
        retire_node(world, 2)?;
        world.block_traffic(Machine::Node(1), Machine::Host(0));
        world.block_traffic(Machine::Host(0), Machine::Node(1));
        run_load(world, None, 11)?;
        run_load(world, Some(Fault::SlowDisk), 2)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        assert_eq!(world.get_volume(0).unwrap().target_node, "node-0");
        run_load(world, None, 1)
    });
}

#[test]
fn ten_power_losses_during_a_wave_all_fail_over() {
    check_fleet(33, |world| {
        retire_node(world, 1)?;
        world.cut_power(1);
        (1..=10).for_each(|index| world.cut_power(3 * index));
        run_load(world, None, 5)?;
        world.wait_for_idle_hosts()?;
        assert!((0..33).all(|index| world.get_volume(index).unwrap().ready));
        assert_eq!((world.get_coverage().failover_count, world.list_degraded_nodes().len()), (10, 0));
        world.check_no_error_within(seconds(3))
    });
}

#[test]
fn volumes_heal_in_time_after_the_longest_exclusion() {
    check_fleet(NODE_COUNT, |world| {
        // Each hang doubles the next exclusion.
        for is_hung in [true, false].repeat(6) {
            world.set_disk_hung(FAULTY_NODE, is_hung);
            write_block(world, 0)?;
            world.run_for(seconds(8))?;
        }
        run_load(world, None, 4)?;
        run_load(world, Some(Fault::SlowDisk), 4)?;
        run_load(world, None, 1)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        let start = world.get_time();
        world.wait_for_healthy_volumes()?;
        assert!(world.get_time() > start + seconds(100), "the exclusion was not the longest");
        Ok(())
    });
}
