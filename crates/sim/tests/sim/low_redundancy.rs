//! Volumes that depend on one full replica, which the random runs do not create or do not corrupt.

use voldrain_api::{NodeState, Role};
use voldrain_history::Operation;
use voldrain_sim::{Failure, VolumeShape, World};

use crate::script::*;

/// Runs `script` on a fully written volume on `replica_nodes`, and then requires it to heal.
fn check_volume_script(replica_nodes: &[usize], script: impl Fn(&mut World) -> Outcome) {
    for seed in 0..5 {
        let run_seed = || {
            let mut world = World::new(create_settings(seed));
            world.create_volumes(&[create_shape(replica_nodes)])?;
            write_blocks(&mut world, 0..BLOCK_COUNT)?;
            script(&mut world)?;
            world.check_recovery()
        };
        run_seed().unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn a_corrupt_block_does_not_block_the_drain_of_a_single_replica() {
    check_volume_script(&[0], |world| {
        corrupt_block(world, 0);
        world.drain(&[0], false)?;
        world.wait_for_node_state(&[0], NodeState::Drained)?;
        write_blocks(world, CORRUPT_BLOCK..CORRUPT_BLOCK + 1)
    });
}

#[test]
fn a_corrupt_block_on_the_last_in_sync_replica_does_not_block_a_rebuild() {
    check_volume_script(&[0, 1], |world| {
        corrupt_block(world, 0);
        world.cut_power(1);
        world.erase_disk(1);
        wait_for_role(world, 1, Role::Stale)?;
        world.start_node(1);
        world.wait_for_healthy_volumes()?;
        write_blocks(world, CORRUPT_BLOCK..CORRUPT_BLOCK + 1)
    });
}

#[test]
fn two_rebuilds_do_not_wait_for_each_other_to_supply_a_corrupt_block() {
    check_volume_script(&[0, 1, 2], |world| {
        corrupt_block(world, 0);
        for node in 1..3 {
            world.kill_node(node);
            world.erase_disk(node);
            wait_for_role(world, node, Role::Stale)?;
        }
        (1..3).for_each(|node| world.start_node(node));
        world.wait_for_healthy_volumes()?;
        write_blocks(world, CORRUPT_BLOCK..CORRUPT_BLOCK + 1)
    });
}

#[test]
fn corrupt_metadata_beyond_the_end_of_the_volume_does_not_block_a_rebuild() {
    // The volume ends within its first leaf, so a corrupt leaf also loses the blocks beyond its end.
    check_volume_script(&[0, 1], |world| {
        let leaf = world.locate_block(0, 0).leaf;
        corrupt_page(world, 0, &leaf);
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.cut_power(1);
        world.erase_disk(1);
        wait_for_role(world, 1, Role::Stale)?;
        world.start_node(1);
        world.wait_for_healthy_volumes()
    });
}

#[test]
fn a_rebuild_takes_a_corrupt_block_from_a_delta() {
    check_volume_script(&[0, 1], |world| {
        world.kill_node(1);
        world.erase_disk(1);
        wait_for_role(world, 1, Role::Stale)?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        corrupt_block(world, 0);
        world.start_node(1);
        world.wait_for_healthy_volumes()
    });
}

#[test]
fn a_rebuild_waits_for_an_absent_replica_that_has_the_last_intact_copy() {
    check_volume_script(&[0, 1, 2], |world| {
        corrupt_block(world, 0);
        for node in 1..3 {
            world.kill_node(node);
            wait_for_role(world, node, Role::Stale)?;
        }
        world.erase_disk(1);
        world.start_node(1);
        world.run_for(seconds(30))?;
        assert_eq!(world.get_volume(0).unwrap().replicas[1].role, Role::Syncing);
        assert_eq!(
            world.get_coverage().catch_up_bytes,
            (BLOCK_COUNT - 1) * 4096,
            "all other blocks are copied"
        );
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(
            message.contains("on node-1 lacks a block") && message.contains("start node-2,"),
            "{message}"
        );
        Ok(())
    });
}

#[test]
fn a_single_replica_volume_survives_moves_and_power_losses() {
    check_volume_script(&[0], |world| {
        world.set_loading(true);
        for round in 0..12 {
            let target = world.get_volume(0).unwrap().target_node;
            let node = target.trim_start_matches("node-").parse().unwrap();
            world.drain(&[node], false)?;
            world.run_for(seconds(round) / 100)?;
            (0..6).for_each(|node| world.cut_power(node));
            (0..6).for_each(|node| world.start_node(node));
            world.wait_for_node_state(&[node], NodeState::Drained)?;
            world.uncordon(&[node])?;
        }
        Ok(())
    });
}

#[test]
fn an_override_continues_from_an_unverified_replica() {
    check_volume_script(&[0, 1], |world| {
        (0..2).for_each(|node| world.cut_power(node));
        world.start_node(1);
        check_stall(world, 0, Operation::Read)?;
        world.recover_volume(1)?;
        world.wait_for_healthy_volumes()
    });
}

#[test]
fn an_override_survives_a_power_loss_at_any_step() {
    for step in 0..12 {
        check_volume_script(&[0, 1], |world| {
            (0..2).for_each(|node| world.cut_power(node));
            world.start_node(1);
            world.run_for(seconds(8))?;
            world.recover_volume(1)?;
            world.run_for(seconds(step * step) / 500)?;
            world.cut_power(1);
            world.run_for(seconds(60))
        });
    }
}

/// Returns a world whose volume has `min_copies` 1, and writes on node 0 alone after a copy of its disk.
fn write_on_sole_replica(seed: u64) -> Result<World, Failure> {
    let mut world = World::new(create_settings(seed));
    world.create_volumes(&[VolumeShape { min_copies: Some(1), ..create_shape(&[0, 1]) }])?;
    world.kill_node(1);
    write_blocks(&mut world, 0..1)?;
    world.copy_disk(0);
    write_blocks(&mut world, 0..1)?;
    world.cut_power(0);
    Ok(world)
}

#[test]
fn the_old_disk_of_a_sole_required_replica_is_not_served() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = write_on_sole_replica(seed)?;
        world.roll_back_disk(0);
        (0..2).for_each(|node| world.start_node(node));
        check_stall(&mut world, 1, Operation::Read)?;
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(message.contains("the only required replica, on node-0, has restarted"), "{message}");
        Ok(())
    })
}

#[test]
fn an_override_continues_from_a_restarted_sole_replica_with_every_write() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = write_on_sole_replica(seed)?;
        world.start_node(0);
        world.run_for(seconds(5))?;
        world.recover_volume(0)?;
        world.check_recovery()
    })
}

/// A delta would start after the gap of node 2, and leave the target's disk as its only source.
#[test]
fn salvaged_volume_survives_a_rollback_of_the_target_disk() {
    check_script(|world| {
        world.kill_node(2);
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.cut_power(0);
        world.kill_node(1);
        [1, 2].into_iter().for_each(|node| world.start_node(node));
        world.run_for(seconds(10))?;
        world.copy_disk(1);
        world.set_disk_delay(2, seconds(1) / 20..seconds(1) / 10);
        world.recover_volume(1)?;
        write_block(world, 0)?;
        assert_eq!(world.get_coverage().salvage_count, 1);
        world.cut_power(1);
        world.roll_back_disk(1);
        Ok(())
    });
}
