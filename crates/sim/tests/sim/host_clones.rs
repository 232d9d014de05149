//! Two machines with one host NQN.

use std::collections::BTreeSet;

use voldrain_history::Operation;
use voldrain_sim::{Failure, Machine, World};

use crate::script::*;

/// Has the NQN of host 0.
const CLONE: usize = 2;

fn wait_for_admission(world: &mut World, host: usize) -> Outcome {
    world.run_until(seconds(15), |world| {
        (!world.was_host_admitted(host)).then(|| format!("host {host} is refused"))
    })
}

#[test]
fn clone_is_refused_whatever_restarts() {
    check_script(|world| {
        world.start_host(CLONE);
        world.run_for(seconds(8))?;
        // The clone is alone on the target's node.
        world.block_traffic(Machine::Host(0), Machine::Node(0));
        world.run_for(seconds(20))?;
        world.heal_network();
        world.kill_controller(0);
        (0..3).for_each(|node| world.kill_node(node));
        world.start_controller(0);
        (0..3).for_each(|node| world.start_node(node));
        world.run_for(seconds(25))?;
        assert!(!world.was_host_admitted(CLONE));
        world.cut_host_power(CLONE);
        write_block(world, 0)
    });
}

#[test]
fn incumbent_reconnects_without_a_controller() {
    check_script(|world| {
        world.kill_controller(0);
        world.start_host(CLONE);
        for _ in 0..3 {
            world.reset_connections(Machine::Host(0));
            write_block(world, 0)?;
            world.run_for(seconds(3))?;
        }
        assert!(!world.was_host_admitted(CLONE));
        world.cut_host_power(CLONE);
        Ok(())
    });
}

#[test]
fn silent_incumbent_is_fenced_until_it_reboots() {
    check_script(|world| {
        // Its target cannot be told.
        world.isolate_machines(&[Machine::Host(0), Machine::Node(0)]);
        world.start_host(CLONE);
        wait_for_admission(world, CLONE)?;
        write_block(world, CLONE)?;
        check_stall(world, 0, Operation::Write)?;
        world.heal_network();
        check_stall(world, 0, Operation::Write)?;
        read_block(world, CLONE)?;
        world.cut_host_power(CLONE);
        check_stall(world, 0, Operation::Write)?;
        world.run_for(seconds(30))?;
        world.cut_host_power(0);
        world.start_host(0);
        wait_for_admission(world, 0)?;
        read_block(world, 0)
    });
}

/// All simulated hosts have one source address.
const FILE_HOST_ID: Option<uuid::Uuid> = Some(uuid::Uuid::from_u128(7));

/// Restarts host 0 with `FILE_HOST_ID`.
fn record_file_host_id(world: &mut World) -> Outcome {
    world.cut_host_power(0);
    world.start_host_with_id(0, FILE_HOST_ID);
    wait_for_admission(world, 0)
}

/// Returns the hosts that can write before or after the target's node fails.
fn list_writers(world: &mut World) -> Result<BTreeSet<usize>, Failure> {
    let mut writers = BTreeSet::new();
    for _ in 0..2 {
        [0, CLONE].into_iter().for_each(|host| world.submit_request(host, 0, Operation::Write, 0));
        world.run_for(seconds(8))?;
        writers.extend([0, CLONE].into_iter().filter(|host| world.count_requests_in_flight(*host) == 0));
        world.wait_for_idle_hosts()?;
        world.kill_node(0);
    }
    Ok(writers)
}

#[test]
fn identical_clones_that_divide_the_paths_do_not_both_write() {
    check_script(|world| {
        record_file_host_id(world)?;
        world.cut_host_power(0);
        world.run_for(seconds(30))?;
        for (host, node) in [(0, 1), (0, 2), (CLONE, 0)] {
            world.block_traffic(Machine::Host(host), Machine::Node(node));
        }
        [0, CLONE].into_iter().for_each(|host| world.start_host_with_id(host, FILE_HOST_ID));
        [0, CLONE].into_iter().try_for_each(|host| wait_for_admission(world, host))?;
        world.heal_network();
        world.run_for(seconds(60))?;
        let connected_nodes = world.list_nodes_with_all_hosts();
        assert_eq!(connected_nodes.len(), 1);
        world.kill_controller(0);
        world.start_controller(0);
        world.run_for(seconds(10))?;
        let evicted_node = if connected_nodes == [1] { 2 } else { 1 };
        world.kill_node(evicted_node);
        world.start_node(evicted_node);
        world.run_for(seconds(10))?;
        assert_eq!(world.list_nodes_with_all_hosts(), connected_nodes);
        assert!(list_writers(world)?.len() <= 1);
        world.start_node(0);
        [0, CLONE].into_iter().for_each(|host| world.cut_host_power(host));
        world.run_for(seconds(35))?;
        world.delete_host_conflict(0)?;
        world.start_host_with_id(0, FILE_HOST_ID);
        wait_for_admission(world, 0)
    });
}

#[test]
fn identical_clone_takes_no_established_path_from_the_incumbent() {
    check_script(|world| {
        record_file_host_id(world)?;
        world.run_for(seconds(20))?;
        world.start_host_with_id(CLONE, FILE_HOST_ID);
        world.run_for(seconds(10))?;
        world.kill_node(0);
        world.start_node(0);
        write_block(world, 0)?;
        world.run_for(seconds(40))?;
        assert!(!world.was_host_admitted(CLONE));
        world.cut_host_power(CLONE);
        world.run_for(seconds(35))
    });
}

/// Lets a clone take the one path that the owner lacks after `start_outage`, and be refused on the others.
fn connect_clone_during_outage(world: &mut World, start_outage: impl FnOnce(&mut World)) -> Outcome {
    world.block_traffic(Machine::Host(0), Machine::Node(2));
    record_file_host_id(world)?;
    world.run_for(seconds(30))?;
    start_outage(world);
    world.start_host_with_id(CLONE, FILE_HOST_ID);
    wait_for_admission(world, CLONE)?;
    world.run_for(seconds(3))?;
    // Like `nvme connect-all`, it does not repeat a Connect that was refused.
    (0..2).for_each(|node| world.block_traffic(Machine::Host(CLONE), Machine::Node(node)));
    Ok(())
}

#[test]
fn identical_clone_that_connects_without_a_controller_is_evicted_later() {
    for outage_seconds in [14, 50] {
        check_script(|world| {
            connect_clone_during_outage(world, |world| world.kill_controller(0))?;
            world.run_for(seconds(outage_seconds))?;
            assert_eq!(world.list_nodes_with_all_hosts(), [0, 1, 2]);
            world.start_controller(0);
            world.run_for(seconds(10))?;
            assert_eq!(world.list_nodes_with_all_hosts(), [0, 1], "the clone keeps its path");
            write_block(world, 0)?;
            end_conflict(world)
        });
    }
}

/// Stops both machines, and lets host 0 connect again.
fn end_conflict(world: &mut World) -> Outcome {
    world.cut_host_power(CLONE);
    world.heal_network();
    world.run_for(seconds(5))?;
    world.cut_host_power(0);
    world.run_for(seconds(35))?;
    world.delete_host_conflict(0)?;
    world.start_host_with_id(0, FILE_HOST_ID);
    wait_for_admission(world, 0)
}

#[test]
fn identical_clone_is_evicted_if_the_leader_stops_before_it_commits_the_eviction() {
    check_script(|world| {
        let block_clone = |world: &mut World| {
            (0..2).for_each(|node| world.block_traffic(Machine::Host(CLONE), Machine::Node(node)))
        };
        // The clone gets its path before the first refusal, which the leader acknowledges at once.
        connect_clone_during_outage(world, block_clone)?;
        world.cut_off_store(0, seconds(10));
        (0..2).for_each(|node| world.unblock_traffic(Machine::Host(CLONE), Machine::Node(node)));
        world.run_for(seconds(3))?;
        block_clone(world);
        world.kill_controller(0);
        world.run_for(seconds(50))?;
        world.start_controller(0);
        world.run_for(seconds(10))?;
        assert_eq!(world.list_nodes_with_all_hosts(), [0, 1], "the clone keeps its path");
        end_conflict(world)
    });
}

#[test]
fn identical_clones_do_not_both_keep_a_path_if_the_refusing_nodes_restart_without_a_leader() {
    check_script(|world| {
        connect_clone_during_outage(world, |world| world.kill_controller(0))?;
        restart_refusing_nodes(world)
    });
}

/// See the assumptions in docs/guarantees.md.
#[test]
#[should_panic(expected = "both machines have a path")]
fn identical_clones_do_not_both_keep_a_path_if_the_refusing_nodes_crash_before_their_saves() {
    check_script(|world| {
        connect_clone_during_outage(world, |world| {
            world.kill_controller(0);
            (0..2).for_each(|node| world.set_save_delay(node, seconds(60)));
        })?;
        restart_refusing_nodes(world)
    });
}

fn restart_refusing_nodes(world: &mut World) -> Outcome {
    (0..2).for_each(|node| world.kill_node(node));
    world.run_for(seconds(20))?;
    (0..2).for_each(|node| world.start_node(node));
    world.start_controller(0);
    world.run_for(seconds(60))?;
    assert_eq!(world.list_nodes_with_all_hosts(), [2], "both machines have a path");
    end_conflict(world)
}

#[test]
fn node_that_returns_after_the_end_of_a_conflict_evicts_no_path() {
    for delay_seconds in [1, 10] {
        check_script(|world| {
            record_file_host_id(world)?;
            world.run_for(seconds(20))?;
            world.start_host_with_id(CLONE, FILE_HOST_ID);
            world.run_for(seconds(delay_seconds))?;
            world.kill_node(2);
            world.cut_host_power(CLONE);
            world.run_for(seconds(40))?;
            world.start_node(2);
            world.run_for(seconds(15))?;
            assert_eq!(world.list_nodes_with_all_hosts(), [0, 1, 2]);
            Ok(())
        });
    }
}

#[test]
fn successor_of_identical_clones_inherits_no_eviction_from_an_absent_node() {
    check_script(|world| {
        record_file_host_id(world)?;
        world.run_for(seconds(20))?;
        world.kill_node(2);
        world.start_host_with_id(CLONE, FILE_HOST_ID);
        world.run_for(seconds(5))?;
        [0, CLONE].into_iter().for_each(|host| world.cut_host_power(host));
        world.start_host_with_id(0, Some(uuid::Uuid::from_u128(8)));
        wait_for_admission(world, 0)?;
        world.run_for(seconds(40))?;
        world.start_node(2);
        world.run_for(seconds(15))?;
        assert_eq!(world.list_nodes_with_all_hosts(), [0, 1, 2], "the successor lacks a path");
        Ok(())
    });
}

/// Starts a clone of host 0, which has had all its paths with `host_id` for 20 s.
fn start_late_clone(world: &mut World, host_id: Option<uuid::Uuid>) -> Outcome {
    world.cut_host_power(0);
    world.start_host_with_id(0, host_id);
    wait_for_admission(world, 0)?;
    world.run_for(seconds(20))?;
    world.start_host_with_id(CLONE, host_id);
    world.run_for(seconds(5))
}

#[test]
fn refused_clone_stays_refused_after_the_owner_has_lost_every_path() {
    for restarts_controller in [false, true] {
        check_script(|world| {
            start_late_clone(world, FILE_HOST_ID)?;
            if restarts_controller {
                world.kill_controller(0);
            }
            (0..3).for_each(|node| world.kill_node(node));
            (0..3).for_each(|node| world.start_node(node));
            world.start_controller(0);
            // The clone would win every node.
            (0..3).for_each(|node| world.block_traffic(Machine::Host(0), Machine::Node(node)));
            world.run_for(seconds(50))?;
            assert!(!world.was_host_admitted(CLONE), "the refused clone is admitted");
            world.cut_host_power(CLONE);
            world.heal_network();
            world.delete_host_conflict(0)?;
            write_block(world, 0)
        });
    }
}

fn check_memory_clone_is_refused(host_id: uuid::Uuid) {
    check_script(|world| {
        start_late_clone(world, Some(host_id))?;
        world.kill_node(2);
        world.start_node(2);
        world.run_for(seconds(10))?;
        assert!(!world.was_host_admitted(CLONE), "the clone is admitted");
        world.cut_host_power(CLONE);
        world.run_for(seconds(35))
    });
}

#[test]
fn clone_of_a_running_machine_with_an_identifier_for_its_boot_is_refused() {
    check_memory_clone_is_refused(voldrain_types::create_instance_id([7; 16]));
}

#[test]
fn clone_of_a_running_program_with_the_same_address_is_refused() {
    check_memory_clone_is_refused(voldrain_types::create_process_id([7; 16]));
}
