//! `recover volume` keeps every write that a remaining member holds, and stops the members that it gives up.

use std::time::Duration;

use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_sim::Machine::{self, Controller, Host, Node};
use voldrain_sim::{Settings, World};
use voldrain_types::control::TARGET_LEASE_DURATION;

use crate::script::*;

#[test]
fn salvage_keeps_a_write_in_the_tail_of_a_stale_member_beside_an_unfinished_rebuild() {
    check_script(|world| {
        // Node 2 logs this write, and does not hear of its commit.
        write_block(world, 0)?;
        world.kill_node(2);
        wait_for_role(world, 2, Role::Stale)?;
        world.move_volume(1)?;
        // The new replica gets its gap, and its disk returns none of the blocks.
        world.drain(&[4, 5], false)?;
        for node in 0..2 {
            let data = world.locate_block(node, 0).data;
            world.damage_disk(node, |disk| disk.set_bad_sector(&data.file_name, data.offset));
        }
        world.evacuate(&[2])?;
        wait_for_role(world, 3, Role::Syncing)?;
        world.run_for(seconds(2))?;
        (0..2).for_each(|node| world.cut_power(node));
        world.cancel_evacuation(&[2])?;
        world.start_node(2);
        world.run_for(seconds(15))?;
        world.recover_volume(2)?;
        read_block(world, 1)
    });
}

#[test]
fn volume_is_not_ready_while_its_salvage_waits_for_a_full_replica_beside_a_delta() {
    check_script(|world| {
        make_member_stale(world)?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        retire_node(world, 1)?;
        write_block(world, 0)?;
        // No restore is possible without the first delta.
        world.run_for(seconds(1))?;
        write_blocks(world, 1..2)?;
        let first_delta_node = find_delta_node(world);
        world.cut_power(first_delta_node);
        write_blocks(world, 1..2)?;
        write_blocks(world, 0..2)?;
        world.cut_power(0);
        world.uncordon(&[1])?;
        world.start_node(2);
        world.run_for(seconds(15))?;
        let other_nodes = (2..6).filter(|node| *node != find_delta_node(world)).collect::<Vec<_>>();
        other_nodes.iter().for_each(|node| world.set_disk_bandwidth(*node, 64 << 10));
        world.recover_volume(1)?;
        world.wait_for_volume(|volume| volume.ready)?;
        world.submit_request(0, 0, Operation::Read, 0);
        world.run_for(seconds(1))?;
        assert_eq!(world.count_requests_in_flight(0), 0, "the ready volume does not serve");
        other_nodes.iter().for_each(|node| world.set_disk_bandwidth(*node, 1 << 30));
        Ok(())
    });
}

fn make_member_stale(world: &mut World) -> Outcome {
    world.kill_node(2);
    wait_for_role(world, 2, Role::Stale)?;
    world.run_for(seconds(2))
}

/// Separates nodes 0 and 1 from `unreachable_machines`.
fn block_daemon_traffic(world: &mut World, unreachable_machines: &[Machine]) {
    for (node, machine) in (0..2).flat_map(|node| unreachable_machines.iter().map(move |other| (node, other)))
    {
        world.block_traffic(Node(node), *machine);
        world.block_traffic(*machine, Node(node));
    }
}

/// Leaves the controller with the stale node 2, while nodes 0 and 1 run and do not reach `unreachable_machines`.
fn partition_required_members(world: &mut World, unreachable_machines: &[Machine]) -> Outcome {
    make_member_stale(world)?;
    block_daemon_traffic(world, unreachable_machines);
    // Otherwise the host library finds the path of the later epoch.
    world.block_traffic(Host(0), Node(2));
    world.start_node(2);
    world.run_for(seconds(15))
}

/// Requires `recover volume` from node 2 to be refused, because nodes 0 and 1 may run.
fn check_recovery_refused(world: &mut World) -> Outcome {
    let error = world.find_recovery_error(2)?.expect("the salvage has started beside a running target");
    assert!(error.message.ends_with("--powered-off node-0,node-1"), "{error}");
    Ok(())
}

/// Recovers the volume with a wrong `--powered-off` after `partition_required_members`, and writes from host 0 after `delay`.
fn write_after_recovery(world: &mut World, unreachable_machines: &[Machine], delay: Duration) -> Outcome {
    partition_required_members(world, unreachable_machines)?;
    check_recovery_refused(world)?;
    world.recover_with_statement(2, &[0, 1])?;
    // The command line waits for this.
    world.wait_for_volume(|volume| volume.ready)?;
    world.run_for(delay)?;
    world.submit_request(0, 0, Operation::Write, 0);
    world.run_for(seconds(3))
}

#[test]
fn salvage_fences_the_members_that_only_the_controller_does_not_reach() {
    check_script(|world| write_after_recovery(world, &[Controller(0)], Duration::ZERO));
}

#[test]
fn salvage_fences_the_members_that_only_hosts_reach() {
    check_script(|world| write_after_recovery(world, &[Controller(0), Node(2)], TARGET_LEASE_DURATION));
}

#[test]
fn salvage_fences_the_members_that_reach_no_other_daemon() {
    let unreachable_machines = [Controller(0), Node(2), Node(3), Node(4), Node(5)];
    check_script(|world| write_after_recovery(world, &unreachable_machines, Duration::ZERO));
}

/// Recovers the volume from node 2, while nodes 0 and 1 serve until the operator powers them off.
fn write_after_refused_recovery(world: &mut World) -> Outcome {
    partition_required_members(world, &[Controller(0), Node(2), Node(5)])?;
    world.run_for(seconds(35))?;
    check_recovery_refused(world)?;
    read_block(world, 0)?;
    recover_after_power_off(world)
}

fn recover_after_power_off(world: &mut World) -> Outcome {
    (0..2).for_each(|node| world.cut_power(node));
    world.recover_volume(2)?;
    world.heal_network();
    world.wait_for_volume(|volume| volume.ready)?;
    write_block(world, 1)
}

#[test]
fn salvage_fences_the_members_in_a_partition_with_most_nodes() {
    check_script(|world| {
        for node in [3, 4] {
            world.block_traffic(Node(node), Controller(0));
            world.block_traffic(Controller(0), Node(node));
        }
        write_after_refused_recovery(world)
    });
}

#[test]
fn salvage_fences_the_members_whose_leases_were_waived() {
    check_script(|world| {
        (3..5).for_each(|node| world.kill_node(node));
        world.run_for(seconds(35))?;
        write_after_refused_recovery(world)
    });
}

#[test]
fn lease_stays_revoked_across_a_change_of_leader() {
    check_script(|world| {
        partition_required_members(world, &[Controller(0), Node(2)])?;
        write_block(world, 0)?;
        world.recover_with_statement(2, &[0, 1])?;
        world.kill_controller(0);
        world.start_controller(0);
        world.wait_for_volume(|volume| volume.ready)?;
        world.run_for(TARGET_LEASE_DURATION)?;
        write_block(world, 1)?;
        check_stall(world, 0, Operation::Read)
    });
}

/// Pauses nodes 0 and 1, and cuts them off from every other daemon.
fn pause_required_members(world: &mut World) -> Outcome {
    make_member_stale(world)?;
    (0..2).for_each(|node| world.set_paused(Node(node), true));
    // Heartbeats accumulate in their sockets.
    world.run_for(seconds(1))?;
    block_daemon_traffic(world, &[Controller(0), Node(2), Node(3), Node(4), Node(5)]);
    world.block_traffic(Host(0), Node(2));
    world.start_node(2);
    world.run_for(seconds(15))
}

#[test]
fn paused_members_serve_nothing_when_they_resume_after_a_salvage() {
    check_script(|world| {
        pause_required_members(world)?;
        world.recover_with_statement(2, &[0, 1])?;
        world.wait_for_volume(|volume| volume.ready)?;
        (0..2).for_each(|node| world.set_paused(Node(node), false));
        check_stall(world, 0, Operation::Write)
    });
}

#[test]
fn salvage_loses_no_write_of_a_target_whose_clock_was_stopped() {
    check_script(|world| {
        pause_required_members(world)?;
        check_recovery_refused(world)?;
        (0..2).for_each(|node| world.resume_with_stopped_clock(node));
        // A salvage would have lost this write, which the check of the history requires.
        write_block(world, 0)
    });
}

#[test]
fn salvage_from_a_stale_member_needs_no_statement_beside_a_damaged_required_member() {
    check_script(|world| {
        make_member_stale(world)?;
        let file_name = world.locate_block(1, 0).data.file_name;
        world.isolate_machines(&[Node(0), Host(0)]);
        world.damage_disk(1, |disk| disk.open_root().remove_file(&file_name).unwrap());
        world.kill_node(1);
        (1..3).for_each(|node| world.start_node(node));
        world.run_for(seconds(15))?;
        // A required member is listed so if it is damaged.
        wait_for_role(world, 1, Role::Stale)?;
        world.unblock_traffic(Node(0), Node(1));
        world.unblock_traffic(Node(1), Node(0));
        assert_eq!(world.find_recovery_error(2)?.map(|error| error.message), None);
        check_stall(world, 0, Operation::Write)?;
        check_stall(world, 0, Operation::Read)
    });
}

#[test]
fn degraded_volume_serves_through_an_outage_of_the_control_plane() {
    // Nodes 0 and 1 are a majority only with the nodes that share no volume with them, or the leader waives the lease.
    for (earlier_failures, later_failures) in [(&[][..], &[][..]), (&[], &[3]), (&[3, 4, 5], &[])] {
        check_script(|world| {
            earlier_failures.iter().for_each(|node| world.kill_node(*node));
            make_member_stale(world)?;
            world.run_for(seconds(35))?;
            world.kill_controller(0);
            later_failures.iter().for_each(|node| world.kill_node(*node));
            for _ in 0..60 {
                let started_at = world.get_time();
                write_block(world, 0)?;
                read_block(world, 1)?;
                assert!(world.get_time() - started_at < seconds(1), "a request waited for the lease");
                world.run_for(seconds(1))?;
            }
            Ok(())
        });
    }
}

#[test]
fn degraded_volume_without_a_lease_resumes_when_it_reaches_most_nodes() {
    check_script(|world| {
        make_member_stale(world)?;
        world.kill_controller(0);
        block_daemon_traffic(world, &[Node(3), Node(4), Node(5)]);
        world.run_for(seconds(10))?;
        check_stall(world, 0, Operation::Write)?;
        world.heal_network();
        world.wait_for_idle_hosts()
    });
}

#[test]
fn leases_are_waived_before_the_node_beside_the_only_controller_may_stop() {
    for seed in 0..20 {
        let settings = Settings { node_count: 4, failure_domain_count: 4, ..create_settings(seed) };
        let outcome = run_script(settings, |world| {
            make_member_stale(world)?;
            world.request_shutdown(3);
            world.run_until(seconds(10), |world| {
                (!world.is_shutdown_permitted(3)).then(|| "node 3 waits".to_owned())
            })?;
            world.kill_node(3);
            world.kill_controller(0);
            world.run_for(seconds(20))?;
            write_block(world, 0)
        });
        outcome.unwrap_or_else(|failure| panic!("{failure}"));
    }
}
