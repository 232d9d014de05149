//! A cluster of four nodes that has lost two, so that only the delta's node can take a rebuild.

use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_sim::{Failure, Settings, World};

use crate::script::*;

/// Returns a world with the survivor on node 0 and a delta on node 3. Blocks 1 to 31 precede the delta.
fn lose_two_nodes(seed: u64) -> Result<World, Failure> {
    let mut world = start_world(Settings { node_count: 4, ..create_settings(seed) })?;
    write_blocks(&mut world, 0..BLOCK_COUNT)?;
    (1..3).for_each(|node| world.kill_node(node));
    wait_for_role(&mut world, 3, Role::Delta)?;
    write_block(&mut world, 0)?;
    Ok(world)
}

/// Erases every other disk, so that the final check reads what node 3 holds.
fn check_node_3_has_all_data(mut world: World) -> Outcome {
    wait_for_role(&mut world, 3, Role::InSync)?;
    world.run_for(seconds(5))?;
    world.cancel_evacuation(&[1])?;
    world.kill_node(0);
    (0..3).for_each(|node| world.erase_disk(node));
    world.check_recovery()
}

#[test]
fn a_delta_becomes_a_full_replica_without_a_pause() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = lose_two_nodes(seed)?;
        world.evacuate(&[1])?;
        write_blocks(&mut world, 0..4)?;
        wait_for_role(&mut world, 3, Role::InSync)?;
        world.check_no_error_within(seconds(1))?;
        check_node_3_has_all_data(world)
    })
}

#[test]
fn a_backfill_survives_a_power_loss_at_any_step() -> Outcome {
    (0..30).try_for_each(|step| {
        let mut world = lose_two_nodes(step)?;
        world.evacuate(&[1])?;
        world.run_for(seconds(step) / 200)?;
        world.cut_power(3);
        world.start_node(3);
        check_node_3_has_all_data(world)
    })
}

#[test]
fn a_disk_from_before_the_backfill_is_not_taken_for_a_full_replica() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = lose_two_nodes(seed)?;
        world.copy_disk(3);
        world.evacuate(&[1])?;
        wait_for_role(&mut world, 3, Role::InSync)?;
        world.run_for(seconds(1))?;
        world.cut_power(3);
        world.roll_back_disk(3);
        world.start_node(3);
        world.submit_request(0, 0, Operation::Read, 1);
        world.run_for(seconds(10))?;
        check_node_3_has_all_data(world)
    })
}

#[test]
fn a_backfill_waits_for_a_corrupt_block_until_it_is_written_again() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = lose_two_nodes(seed)?;
        corrupt_block(&mut world, 0);
        world.evacuate(&[1])?;
        world.run_for(seconds(30))?;
        assert_eq!(find_delta_node(&world), 3);
        assert_eq!(
            world.get_coverage().catch_up_bytes,
            (BLOCK_COUNT - 2) * 4096,
            "all other blocks are copied"
        );
        write_blocks(&mut world, CORRUPT_BLOCK..CORRUPT_BLOCK + 1)?;
        check_node_3_has_all_data(world)
    })
}

#[test]
fn a_backfill_keeps_its_progress_across_a_restart() -> Outcome {
    let volume_bytes = BLOCK_COUNT * 4096;
    let mut world = lose_two_nodes(0)?;
    world.locate_block(0, 1);
    world.set_disk_delay(0, seconds(1) / 10..seconds(1) / 9);
    world.evacuate(&[1])?;
    world.run_until(seconds(30), |world| {
        (world.get_coverage().catch_up_bytes < volume_bytes / 2).then(|| "half is not copied".to_owned())
    })?;
    world.kill_node(3);
    let previous_bytes = world.get_coverage().catch_up_bytes;
    world.start_node(3);
    wait_for_role(&mut world, 3, Role::InSync)?;
    let copied_bytes = world.get_coverage().catch_up_bytes - previous_bytes;
    assert!((1..=volume_bytes * 3 / 4).contains(&copied_bytes), "{copied_bytes} bytes after the restart");
    check_node_3_has_all_data(world)
}
