//! The loss of one disk or file: what resumes by itself, what a waiting volume advises, and `recover volume`.

use voldrain_api::{NodeState, Role, VolumeHealth};
use voldrain_disk_io::{AccessKind, Fault};
use voldrain_engine::FileLocation;
use voldrain_history::Operation;
use voldrain_replication::Safeguard;
use voldrain_sim::{Settings, World};

use crate::script::*;

/// Runs `script` on a volume on `replica_nodes` whose files a checkpoint lists, and then requires it to heal.
fn check_cluster_script(node_count: usize, replica_nodes: &[usize], script: impl Fn(&mut World) -> Outcome) {
    voldrain_sim::init_logging();
    for seed in 0..5 {
        let run_seed = || {
            let mut world = World::new(Settings { node_count, ..create_settings(seed) });
            world.create_volumes(&[create_shape(replica_nodes)])?;
            (0..8).try_for_each(|_| write_blocks(&mut world, 0..BLOCK_COUNT))?;
            script(&mut world)?;
            world.check_recovery()
        };
        run_seed().unwrap_or_else(|failure| panic!("{failure}"));
    }
}

fn delete_container(world: &mut World, node: usize) {
    world.damage_disk(node, |disk| disk.open_root().remove_file("container-0").unwrap());
}

fn restart_nodes(world: &mut World, nodes: &[usize]) {
    nodes.iter().for_each(|node| world.kill_node(*node));
    nodes.iter().for_each(|node| world.start_node(*node));
}

fn get_message(world: &World) -> String {
    world.get_volume(0).unwrap().message.unwrap()
}

#[test]
fn damaged_replica_is_rebuilt_in_place_on_three_nodes() {
    for node in [0, 1] {
        check_cluster_script(3, &[0, 1, 2], |world| {
            delete_container(world, node);
            restart_nodes(world, &[node]);
            world.wait_for_healthy_volumes()
        });
    }
}

#[test]
fn replica_whose_file_is_deleted_while_in_use_is_rebuilt_without_a_restart() {
    check_cluster_script(3, &[0, 1, 2], |world| {
        delete_container(world, 1);
        (0..8).try_for_each(|_| write_blocks(world, 0..BLOCK_COUNT))?;
        world.wait_for_healthy_volumes()?;
        world.damage_disk(1, |disk| assert!(disk.get_allocated_bytes("container-") > 0));
        Ok(())
    });
}

#[test]
fn volume_resumes_when_one_of_its_two_restarted_replicas_is_damaged() {
    // With two nodes the damaged replica cannot be dropped, and is rebuilt while it is required.
    for (node_count, damaged_node) in [(2, 0), (2, 1), (4, 0), (4, 1)] {
        check_cluster_script(node_count, &[0, 1], |world| {
            corrupt_page(
                world,
                damaged_node,
                &FileLocation { file_name: "container-0".to_owned(), offset: 0 },
            );
            restart_nodes(world, &[0, 1]);
            world.wait_for_healthy_volumes()
        });
    }
}

#[test]
fn replica_on_a_failed_disk_is_kept_and_shows_that_the_other_is_old() {
    check_cluster_script(2, &[0, 1], |world| {
        world.copy_disk(1);
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.cut_power(1);
        world.roll_back_disk(1);
        // A single failure could hit a write that is in flight at the restart.
        world.damage_disk(0, |disk| {
            disk.set_fault_rule(|access| (access.kind == AccessKind::FlushWrite).then_some(Fault::Fail))
        });
        restart_nodes(world, &[0, 1]);
        check_stall(world, 1, Operation::Read)?;
        let message = get_message(world);
        assert!(message.contains("without loss, repair the storage of and restart node-0"), "{message}");
        Ok(())
    });
}

#[test]
fn replica_on_a_failed_disk_is_not_rebuilt_in_place() {
    check_cluster_script(3, &[0, 1, 2], |world| {
        world.damage_disk(1, |disk| disk.set_next_flush_failing(true));
        write_blocks(world, 0..2)?;
        world.run_for(seconds(30))?;
        restart_nodes(world, &[1]);
        world.wait_for_healthy_volumes()?;
        assert!(world.get_coverage().catch_up_bytes <= 2 * 4096, "{:?}", world.get_coverage());
        Ok(())
    });
}

/// Retires and stops nodes 0 and 1, and overwrites blocks 0 to 3 on node 2 and a delta on node 3.
fn write_during_wave(world: &mut World) -> Outcome {
    world.drain(&[0, 1], true)?;
    world.wait_for_node_state(&[0, 1], NodeState::Retired)?;
    (0..2).for_each(|node| world.cut_power(node));
    write_blocks(world, 0..4)
}

/// Stops node 2 and restarts the delta's node, which leaves no verified replica, and ends the wave.
fn lose_survivor(world: &mut World) -> Outcome {
    let delta_node = find_delta_node(world);
    world.cut_power(2);
    restart_nodes(world, &[delta_node, 0, 1]);
    world.uncordon(&[0, 1])?;
    world.run_for(seconds(10))
}

#[test]
fn waiting_volume_names_its_stale_replicas_before_the_recovery() {
    check_cluster_script(4, &[0, 1, 2], |world| {
        write_during_wave(world)?;
        world.kill_node(2);
        world.run_for(seconds(10))?;
        let message = get_message(world);
        let expected =
            "needs the replica on node-2; to resume without loss, start node-2, or start node-0, node-1 ";
        assert!(message.starts_with(expected), "{message}");
        Ok(())
    });
}

#[test]
fn recovery_from_a_stale_replica_keeps_the_writes_of_the_delta() {
    for node in [0, 1] {
        check_cluster_script(4, &[0, 1, 2], |world| {
            write_during_wave(world)?;
            lose_survivor(world)?;
            world.recover_volume(node)?;
            world.wait_for_healthy_volumes()
        });
    }
}

#[test]
fn recovery_keeps_the_writes_that_follow_a_lost_delta() {
    check_cluster_script(6, &[0, 1, 2], |world| {
        write_during_wave(world)?;
        let first_delta_node = find_delta_node(world);
        world.cut_power(first_delta_node);
        wait_for_role(world, first_delta_node, Role::Stale)?;
        // Hides the writes that are lost with the first delta from the check of the history.
        write_blocks(world, 0..8)?;
        lose_survivor(world)?;
        world.recover_volume(0)?;
        world.wait_for_healthy_volumes()
    });
}

#[test]
fn recovery_from_a_stale_replica_keeps_the_writes_of_a_restarted_one() {
    check_cluster_script(3, &[0, 1, 2], |world| {
        world.kill_node(2);
        write_blocks(world, 0..4)?;
        world.cut_power(0);
        restart_nodes(world, &[1, 2]);
        world.run_for(seconds(10))?;
        world.recover_volume(2)?;
        world.wait_for_volume(|volume| volume.ready)
    });
}

#[test]
fn recovery_keeps_an_acknowledged_write_that_a_stale_replica_has_only_in_its_tail() {
    check_cluster_script(6, &[0, 1, 2], |world| {
        // Node 1 never learns that block 31 is committed, and the delta starts in a later epoch.
        world.cut_power(1);
        wait_for_role(world, 1, Role::Stale)?;
        world.move_volume(2)?;
        write_blocks(world, 0..2)?;
        world.cut_power(0);
        write_blocks(world, 0..4)?;
        let delta_node = find_delta_node(world);
        world.cut_power(2);
        world.kill_node(delta_node);
        world.run_for(seconds(10))?;
        restart_nodes(world, &[1, delta_node]);
        world.run_for(seconds(10))?;
        world.recover_volume(1)?;
        world.wait_for_healthy_volumes()
    });
}

#[test]
fn recovery_continues_without_a_replica_that_is_damaged_after_its_start() {
    check_cluster_script(4, &[0, 1, 2], |world| {
        // The recovery waits for node 0, which is still listed as online.
        world.block_data_ports(0);
        world.kill_node(1);
        world.kill_node(2);
        world.start_node(1);
        world.start_node(2);
        world.wait_for_volume(|volume| !volume.ready && volume.health == VolumeHealth::Unavailable)?;
        world.recover_volume(2)?;
        delete_container(world, 1);
        restart_nodes(world, &[0, 1, 2]);
        assert_eq!(world.get_coverage().salvage_count, 1);
        Ok(())
    });
}

#[test]
fn copies_that_waited_for_a_removed_disk_block_no_other_catch_up() -> Outcome {
    (0..20).try_for_each(|seed| {
        let mut world =
            World::new(Settings { node_count: 3, additional_disk_count: 1, ..create_settings(seed) });
        world.create_volumes(&[create_shape(&[0, 1, 2]), create_shape(&[0, 1, 2])])?;
        world.kill_node(2);
        for (volume, block) in (0..2).flat_map(|volume| (0..BLOCK_COUNT).map(move |block| (volume, block))) {
            world.submit_request(0, volume, Operation::Write, block);
        }
        world.wait_for_idle_hosts()?;
        world.start_node(2);
        world.run_until(seconds(60), |world| {
            (world.get_coverage().catch_up_bytes == 0).then(|| "no copy has arrived".to_owned())
        })?;
        world.set_additional_disk_hung(2, 0, true);
        world.run_for(seconds(1) / 20)?;
        world.submit_delete(seed as usize % 2);
        world.run_for(seconds(1) / 20)?;
        world.set_mounted(2, 0, false);
        world.set_additional_disk_hung(2, 0, false);
        world.run_for(seconds(1))?;
        world.set_mounted(2, 0, true);
        world.check_recovery()
    })
}

#[test]
fn old_disk_does_not_vouch_for_a_member_whose_log_is_unreadable() {
    let run = |removed_safeguard| {
        let mut world = start_world(Settings { node_count: 3, removed_safeguard, ..create_settings(0) })?;
        world.copy_disk(0);
        write_blocks(&mut world, 0..4)?;
        world.run_for(seconds(2))?;
        // The checkpoint of node 1 has what the dropped replica on node 2 has, which can therefore supply its blocks.
        world.evict_caches(1);
        world.kill_node(2);
        write_blocks(&mut world, 0..4)?;
        world.cut_power(0);
        world.roll_back_disk(0);
        world.restart_with_unreadable_log(1);
        [0, 2].into_iter().for_each(|node| world.start_node(node));
        world.run_for(seconds(5))?;
        check_stall(&mut world, 1, Operation::Read)
    };
    run(None).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(run(Some(Safeguard::CompleteCandidate)).is_err_and(|failure| failure.is_safety_violation));
}
