//! A disk that returns as an earlier image of itself supplies no old data.

use std::time::Duration;

use voldrain_history::Operation;
use voldrain_sim::{Failure, World};

use crate::script::*;

/// Cuts the power of nodes 0 to 2, after writes that the images on `image_nodes` lack.
fn restore_images(world: &mut World, image_nodes: &[usize]) -> Outcome {
    image_nodes.iter().for_each(|node| world.copy_disk(*node));
    write_blocks(world, 0..8)?;
    world.run_for(seconds(5))?;
    (0..3).for_each(|node| world.cut_power(node));
    image_nodes.iter().for_each(|node| world.roll_back_disk(*node));
    Ok(())
}

fn get_message(world: &World) -> String {
    world.get_volume(0).unwrap().message.unwrap_or_default()
}

#[test]
fn images_of_two_members_wait_for_the_third() {
    check_script(|world| {
        restore_images(world, &[0, 1])?;
        (0..2).for_each(|node| world.start_node(node));
        world.run_for(seconds(15))?;
        check_stall(world, 0, Operation::Read)?;
        assert!(get_message(world).contains("start node-2"), "{}", get_message(world));
        world.start_node(2);
        read_blocks(world)
    });
}

#[test]
fn member_that_stays_away_after_a_power_loss_is_awaited_until_its_disk_is_declared_lost() {
    check_script(|world| {
        restore_images(world, &[])?;
        world.lose_disk(2);
        (0..2).for_each(|node| world.start_node(node));
        world.run_for(seconds(15))?;
        check_stall(world, 0, Operation::Read)?;
        assert!(get_message(world).contains("`voldrain replace node node-2`"), "{}", get_message(world));
        world.declare_disk_lost(2)?;
        read_blocks(world)
    });
}

/// See the known issues in README.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn images_of_all_members_are_not_served() {
    check_script(|world| restore_images(world, &[0, 1, 2]));
}

/// Returns a volume whose only replica is on node 0, which has lost power `delay` after writes that `copy_disk` lacks.
fn crash_single_replica(seed: u64, delay: Duration) -> Result<World, Failure> {
    let mut world = World::new(create_settings(seed));
    world.create_volumes(&[create_shape(&[0])])?;
    write_blocks(&mut world, 0..8)?;
    world.run_for(seconds(2))?;
    world.copy_disk(0);
    write_blocks(&mut world, 0..8)?;
    world.run_for(delay)?;
    world.cut_power(0);
    Ok(world)
}

#[test]
fn image_of_a_single_replica_waits_for_the_latest_disk_or_an_operator() -> Outcome {
    // The leader has the position after a second, and the store after six.
    for (seed, (delay, has_election)) in (0..10).zip([(2, false), (7, true)].into_iter().cycle()) {
        let mut world = crash_single_replica(seed, seconds(delay))?;
        if has_election {
            world.kill_controller(0);
            world.start_controller(0);
        }
        world.roll_back_disk(0);
        world.start_node(0);
        check_stall(&mut world, 0, Operation::Read)?;
        assert!(get_message(&world).contains("its disk is an earlier copy"), "{}", get_message(&world));
        world.allow_data_loss();
        world.recover_volume(0)?;
        world.check_recovery()?;
    }
    Ok(())
}

#[test]
fn single_replica_serves_by_itself_after_a_power_loss() -> Outcome {
    (0..20)
        .try_for_each(|seed| crash_single_replica(seed, Duration::from_millis(400 * seed))?.check_recovery())
}

/// See the known issues in README.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn image_of_a_single_replica_from_its_last_second_is_not_served() {
    let mut world = crash_single_replica(0, Duration::ZERO).unwrap();
    world.roll_back_disk(0);
    world.check_recovery().unwrap();
}

/// Returns a world whose node 0 has started on an image, and then on its latest disk as the volume's message advises.
fn mount_latest_disk_after_image() -> Result<World, Failure> {
    let mut world = crash_single_replica(0, seconds(7))?;
    world.mount_disk_image(0);
    check_stall(&mut world, 0, Operation::Read)?;
    assert!(get_message(&world).contains("its disk is an earlier copy"), "{}", get_message(&world));
    world.mount_earlier_disk(0);
    world.run_for(seconds(10))?;
    Ok(world)
}

#[test]
fn latest_disk_that_is_accepted_with_data_loss_after_an_image_has_every_write() -> Outcome {
    let mut world = mount_latest_disk_after_image()?;
    world.give_up_disk(0)?;
    read_blocks(&mut world)?;
    world.check_no_lost_write()
}

/// See the known issues in README.md.
#[test]
#[should_panic(expected = "the latest disk needs --accept-data-loss")]
fn latest_disk_is_accepted_without_data_loss_after_an_image() {
    let mut world = mount_latest_disk_after_image().unwrap();
    if !world.get_volume(0).unwrap().ready {
        let result = world.declare_disk_lost(0);
        assert!(result.is_ok(), "the latest disk needs --accept-data-loss: {result:?}");
    }
    read_blocks(&mut world).unwrap();
}

/// See the known issues in README.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn image_of_a_single_replica_from_a_controller_outage_is_not_served() {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[0])]).unwrap();
    write_blocks(&mut world, 0..8).unwrap();
    world.kill_controller(0);
    world.copy_disk(0);
    write_blocks(&mut world, 0..8).unwrap();
    world.run_for(seconds(60)).unwrap();
    world.cut_power(0);
    world.roll_back_disk(0);
    world.start_controller(0);
    world.check_recovery().unwrap();
}

#[test]
fn two_members_that_stay_away_after_a_power_loss_are_both_named_for_a_declaration() {
    check_script(|world| {
        restore_images(world, &[])?;
        (1..3).for_each(|node| world.lose_disk(node));
        world.start_node(0);
        for node in 1..3 {
            let remedy = format!("`voldrain replace node node-{node}`");
            world.wait_for_volume(|volume| {
                volume.message.as_ref().is_some_and(|message| message.contains(&remedy))
            })?;
            world.declare_disk_lost(node)?;
        }
        read_blocks(world)?;
        (1..3).for_each(|node| world.start_with_empty_disk(node));
        Ok(())
    });
}

/// See the known issues in README.md.
#[test]
#[should_panic(expected = "no other node is known to hold a current copy of 1 volumes")]
fn single_replica_on_an_absent_node_does_not_stop_its_replicated_volumes() {
    let result = run_script(create_settings(0), |world| {
        world.create_volumes(&[create_shape(&[0, 1, 2]), create_shape(&[2])])?;
        restore_images(world, &[])?;
        (0..2).for_each(|node| world.start_node(node));
        world.declare_disk_lost(2)?;
        read_blocks(world)
    });
    result.unwrap();
}
