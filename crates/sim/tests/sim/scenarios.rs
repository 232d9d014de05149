//! Faults that other replicated block stores have had, and the life of a delta replica. Every
//! scenario ends with a healed cluster, identical replicas and a checked read of every block.

use std::time::Duration;

use rayon::prelude::*;
use voldrain_api::{NodeState, Role};
use voldrain_history::Operation;
use voldrain_sim::Machine::{Controller, Host, Node};
use voldrain_sim::{Settings, VolumeShape, World};

use crate::script::*;

/// Runs `script` with each of `step_count` delays, so that its fault hits every step of an operation.
fn check_each_step(step_count: u32, step: Duration, script: impl Fn(&mut World, Duration) -> Outcome + Sync) {
    (0..step_count).into_par_iter().for_each(|index| {
        let outcome = run_script(create_settings(index.into()), |world| script(world, step * index));
        outcome.unwrap_or_else(|failure| panic!("{failure}"));
    });
}

fn run_load(world: &mut World, duration: Duration) -> Outcome {
    world.set_loading(true);
    world.run_for(duration)
}

#[test]
fn an_old_target_cannot_drop_the_replica_that_replaced_it() {
    check_script(|world| {
        world.drain(&[2], false)?;
        world.isolate_machines(&[Node(0), Host(0)]);
        world.unblock_traffic(Node(0), Node(2));
        world.block_traffic(Node(1), Node(2));
        world.wait_for_volume(|volume| volume.target_node != "node-0")?;
        check_stall(world, 0, Operation::Write)
    });
}

#[test]
fn a_replica_that_fails_amid_writes_rejoins_identical() {
    check_each_step(20, Duration::from_millis(7), |world, delay| {
        run_load(world, delay)?;
        world.cut_power(1);
        world.run_for(seconds(3))?;
        world.start_node(1);
        // A second outage interrupts the catch-up, which live writes straddle.
        wait_for_role(world, 1, Role::Syncing)?;
        world.run_for(delay / 10)?;
        world.cut_power(1);
        world.run_for(seconds(1))?;
        world.check_no_error_within(seconds(3))
    });
}

#[test]
fn the_first_replica_to_fail_is_not_served_when_it_returns_first() {
    check_script(|world| {
        for node in 0..2 {
            world.kill_node(node);
            write_block(world, 0)?;
            world.run_for(seconds(2))?;
        }
        world.kill_node(2);
        world.start_node(0);
        check_stall(world, 0, Operation::Read)
    });
}

#[test]
fn a_half_built_replica_is_not_trusted_and_replaces_no_good_one() {
    check_each_step(30, Duration::from_millis(1), |world, delay| {
        run_load(world, seconds(1))?;
        world.set_loading(false);
        world.drain(&[0, 1, 2], false)?;
        world.wait_for_volume(|volume| volume.replicas.len() > 3)?;
        world.run_for(delay)?;
        (0..3).for_each(|node| world.cut_power(node));
        world.submit_request(0, 0, Operation::Read, 0);
        world.run_for(seconds(20))
    });
}

#[test]
fn a_rebuild_survives_the_loss_of_its_destination_at_any_step() {
    check_each_step(40, Duration::from_millis(2), |world, delay| {
        run_load(world, seconds(1))?;
        world.drain(&[0, 1, 2], false)?;
        world.wait_for_volume(|volume| volume.replicas.len() > 3)?;
        let destination = world.get_volume(0).unwrap().replicas.pop().unwrap().node;
        world.run_for(delay)?;
        world.kill_node(destination.trim_start_matches("node-").parse().unwrap());
        world.wait_for_node_state(&[0, 1, 2], NodeState::Drained)?;
        world.check_no_error_within(seconds(5))
    });
}

#[test]
fn a_switchover_survives_lost_replies_and_restarts_at_any_step() {
    for fault in [World::reset_connections, |world: &mut World, machine| {
        let Node(index) = machine else { return };
        world.kill_node(index);
        world.start_node(index);
    }] {
        for machine in [Node(0), Node(1), Controller(0)] {
            check_each_step(25, Duration::from_micros(400), |world, delay| {
                run_load(world, Duration::from_millis(50))?;
                world.submit_move(0, 1);
                world.run_for(delay)?;
                fault(world, machine);
                world.run_for(seconds(5))?;
                let epoch = world.get_volume(0).unwrap().epoch;
                assert!(epoch <= 3, "one move and one fault took {epoch} epochs");
                world.check_no_error_within(seconds(5))
            });
        }
    }
}

#[test]
fn a_thousand_moves_leave_the_sockets_as_they_were() {
    let outcome = run_script(create_settings(0), |world| {
        run_load(world, seconds(2))?;
        let socket_count = world.get_open_socket_count();
        (1..=1000).try_for_each(|index| world.move_volume(index % 3))?;
        assert!(world.get_open_socket_count() <= socket_count + 2, "{socket_count} sockets grew");
        assert_eq!(world.get_coverage().switchover_count, 1000);
        world.check_no_error_within(seconds(5))
    });
    outcome.unwrap();
}

#[test]
fn a_node_that_is_down_can_be_drained_and_retired() {
    check_script(|world| {
        world.cut_power(0);
        retire_node(world, 0)?;
        write_block(world, 0)
    });
}

#[test]
fn a_target_fails_over_when_only_its_data_ports_are_blocked() {
    check_script(|world| {
        world.block_data_ports(0);
        write_block(world, 0)?;
        wait_for_failover(world)
    });
}

#[test]
fn a_target_follows_hosts_that_are_cut_off_from_its_node() {
    check_script(|world| {
        for host in 0..2 {
            world.block_traffic(Host(host), Node(0));
            world.block_traffic(Node(0), Host(host));
        }
        wait_for_failover(world)?;
        write_block(world, 0)
    });
}

#[test]
fn a_host_frozen_through_a_drain_finds_the_new_target() {
    check_script(|world| {
        world.set_paused(Host(0), true);
        retire_node(world, 0)?;
        world.cut_power(0);
        write_block(world, 1)?;
        world.set_paused(Host(0), false);
        read_block(world, 0)?;
        world.check_no_error_within(seconds(5))
    });
}

#[test]
fn a_move_that_waits_for_a_frozen_host_does_not_delay_a_drop() {
    check_script(|world| {
        world.set_paused(Host(1), true);
        world.submit_move(0, 1);
        world.run_for(Duration::from_millis(50))?;
        world.kill_node(2);
        write_block(world, 0)?;
        world.check_no_error_within(seconds(1))
    });
}

#[test]
fn one_failure_causes_one_failover() {
    check_script(|world| {
        run_load(world, seconds(1))?;
        world.cut_power(0);
        world.run_for(seconds(10))?;
        assert_eq!(world.get_coverage().failover_count, 1);
        world.check_no_error_within(seconds(3))
    });
}

#[test]
fn a_node_is_not_retired_while_no_node_can_take_a_delta() {
    let outcome = run_script(Settings { node_count: 3, ..create_settings(0) }, |world| {
        retire_node(world, 2)?;
        world.cut_power(2);
        world.drain(&[1], true)?;
        world.run_for(seconds(10))?;
        let drain = world.get_drain(1).unwrap();
        assert_eq!((drain.state, drain.blockers.len()), (NodeState::Drained, 1), "{drain:?}");
        write_block(world, 0)
    });
    outcome.unwrap();
}

#[test]
fn a_stalled_volume_does_not_block_the_others_on_its_association() {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[0, 1, 2]), create_shape(&[0, 3, 4])]).unwrap();
    world.run_for(seconds(1)).unwrap();
    world.kill_controller(0);
    world.kill_node(1);
    (0..200).for_each(|index| world.submit_request(0, 0, Operation::Write, index % 32));
    world.run_for(seconds(1)).unwrap();
    world.submit_request(0, 1, Operation::Write, 0);
    world.run_for(seconds(2)).unwrap();
    assert_eq!(world.count_requests_in_flight(0), 200);
    world.check_recovery().unwrap();
}

#[test]
fn a_persistently_slow_replica_is_dropped() {
    check_script(|world| {
        run_load(world, seconds(1))?;
        world.set_disk_delay(2, Duration::from_millis(150)..Duration::from_millis(200));
        wait_for_role(world, 2, Role::Stale)?;
        world.check_no_error_within(seconds(5))
    });
}

#[test]
fn rare_latency_spikes_on_a_quiet_volume_drop_no_replica() {
    check_script(|world| {
        for _ in 0..3 {
            world.set_disk_delay(2, Duration::from_millis(150)..Duration::from_millis(200));
            write_block(world, 0)?;
            world.set_disk_delay(2, Duration::from_micros(100)..Duration::from_millis(2));
            world.run_for(seconds(12))?;
            let volume = world.get_volume(0).unwrap();
            assert!(volume.replicas.iter().all(|replica| replica.role == Role::InSync), "{volume:?}");
        }
        Ok(())
    });
}

/// Runs the volume on node 0 and a delta, with nodes 1 and 2 off. Returns the delta's node.
fn start_delta(world: &mut World) -> Result<usize, voldrain_sim::Failure> {
    run_load(world, seconds(1))?;
    world.drain(&[1, 2], true)?;
    world.wait_for_node_state(&[1, 2], NodeState::Retired)?;
    (1..3).for_each(|node| world.cut_power(node));
    world.run_for(seconds(1))?;
    Ok(find_delta_node(world))
}

#[test]
fn a_lost_delta_is_replaced() {
    check_script(|world| {
        let delta_node = start_delta(world)?;
        world.cut_power(delta_node);
        write_block(world, 0)?;
        wait_for_role(world, delta_node, Role::Stale)?;
        assert_ne!(find_delta_node(world), delta_node);
        world.check_no_error_within(seconds(3))
    });
}

#[test]
fn a_wiped_survivor_is_restored_from_a_chain_of_deltas() {
    check_script(|world| {
        let first_delta_node = start_delta(world)?;
        retire_node(world, first_delta_node)?;
        world.cut_power(first_delta_node);
        world.run_for(seconds(1))?;
        world.set_loading(false);
        world.wait_for_idle_hosts()?;
        world.cut_power(0);
        world.erase_disk(0);
        world.start_node(0);
        check_stall(world, 1, Operation::Read)
    });
}

/// Cuts the power of the only required full replica, on node 0, while the retired nodes 1 and 2 still run.
fn crash_last_full_replica(world: &mut World) -> Outcome {
    world.drain(&[1, 2], true)?;
    world.wait_for_node_state(&[1, 2], NodeState::Retired)?;
    write_blocks(world, 0..8)?;
    world.cut_power(0);
    Ok(())
}

#[test]
fn a_volume_is_restored_from_running_retired_nodes_after_its_last_full_replica_crashes() {
    check_script(|world| {
        crash_last_full_replica(world)?;
        write_block(world, 0)?;
        read_blocks(world)
    });
}

/// The copy to the spare node would take 30 s, and the retired nodes reboot during it.
#[test]
fn a_restore_on_a_spare_node_yields_to_a_replica_that_returns_from_its_wave() {
    check_script(|world| {
        write_blocks(world, 0..BLOCK_COUNT)?;
        crash_last_full_replica(world)?;
        let delta_node = find_delta_node(world);
        let spare_nodes = (3..6).filter(|node| *node != delta_node);
        spare_nodes.clone().for_each(|node| world.set_disk_bandwidth(node, 4 << 10));
        wait_for_target_change(world)?;
        (1..3).for_each(|node| world.cut_power(node));
        world.run_for(seconds(2))?;
        (1..3).for_each(|node| world.start_node(node));
        world.uncordon(&[1, 2])?;
        write_block(world, 0)?;
        let target_node = world.get_volume(0).unwrap().target_node;
        assert!(["node-1", "node-2"].contains(&target_node.as_str()), "{target_node}");
        spare_nodes.for_each(|node| world.set_disk_bandwidth(node, 1 << 30));
        read_blocks(world)
    });
}

fn wait_for_target_change(world: &mut World) -> Outcome {
    world.wait_for_volume(|volume| volume.target_node != "node-0")
}

/// Node 1 cannot retire, because a second volume has no node for its delta.
#[test]
fn a_volume_without_a_spare_node_resumes_on_a_node_whose_retirement_has_not_finished() -> Outcome {
    let mut world = World::new(Settings { node_count: 4, ..create_settings(0) });
    let blocking_shape = VolumeShape { min_copies: Some(3), ..create_shape(&[3, 0, 1]) };
    world.create_volumes(&[create_shape(&[0, 1, 2]), blocking_shape])?;
    world.drain(&[1, 2], true)?;
    (1..3).try_for_each(|node| wait_for_role(&mut world, node, Role::Stale))?;
    write_blocks(&mut world, 0..8)?;
    assert_eq!(find_delta_node(&world), 3);
    world.cut_power(0);
    write_block(&mut world, 0)?;
    read_blocks(&mut world)?;
    world.check_recovery()
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the volume stalls although its retired nodes run")]
fn a_volume_without_a_spare_node_resumes_after_its_last_full_replica_crashes() {
    let mut world = start_world(Settings { node_count: 4, ..create_settings(0) }).unwrap();
    crash_last_full_replica(&mut world).unwrap();
    let result = write_block(&mut world, 0);
    assert!(result.is_ok(), "the volume stalls although its retired nodes run: {result:?}");
}

#[test]
fn a_volume_without_a_spare_node_resumes_once_a_retired_node_is_uncordoned() -> Outcome {
    run_script(Settings { node_count: 4, ..create_settings(0) }, |world| {
        crash_last_full_replica(world)?;
        world.run_for(seconds(10))?;
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(message.contains("uncordon node-1"), "{message}");
        world.uncordon(&[1])?;
        write_block(world, 0)?;
        read_blocks(world)
    })
}

#[test]
fn a_volume_resumes_when_its_survivor_returns() {
    check_script(|world| {
        start_delta(world)?;
        world.cut_power(0);
        world.run_for(seconds(5))?;
        world.start_node(0);
        world.wait_for_volume(|volume| volume.ready)?;
        world.check_no_error_within(seconds(10))
    });
}

#[test]
fn writes_of_a_displaced_host_never_take_effect() {
    check_each_step(20, Duration::from_millis(3), |world, delay| {
        run_load(world, delay)?;
        // The old target never hears of the detach, and still reaches the host and one replica.
        world.isolate_machines(&[Node(0), Host(0)]);
        world.unblock_traffic(Node(0), Node(2));
        world.force_detach(0)?;
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(seconds(2))?;
        world.heal_network();
        world.run_for(seconds(5))?;
        assert!(world.get_coverage().displaced_write_count > 0);
        Ok(())
    });
}
