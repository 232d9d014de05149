//! A disk that returns as an earlier image of itself supplies no old data.

use std::time::Duration;

use voldrain_api::{DiskAction, DiskRequest};
use voldrain_history::Operation;
use voldrain_sim::{Failure, Machine, Settings, World};

use crate::script::*;

/// Cuts the power of nodes 0 to 2, after writes that the images on `image_nodes` lack.
fn restore_images(world: &mut World, image_nodes: &[usize]) -> Outcome {
    image_nodes.iter().for_each(|node| world.copy_disk(*node));
    write_blocks(world, 0..8)?;
    world.run_for(seconds(5))?;
    (0..3).for_each(|node| world.cut_power(node));
    image_nodes.iter().for_each(|node| world.restore_disk_image(*node));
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

/// Requires the volume to wait and to name the image, and to serve once an operator accepts the loss.
fn check_image_waits(world: &mut World) -> Outcome {
    world.run_for(seconds(10))?;
    check_stall(world, 0, Operation::Read)?;
    assert!(get_message(world).contains("its disk is an earlier copy"), "{}", get_message(world));
    world.allow_data_loss();
    world.recover_volume(0)?;
    world.check_recovery()
}

#[test]
fn images_of_all_members_are_not_served() -> Outcome {
    // The positions come from the leader's memory, from other nodes, and from the control store.
    for (seed, (has_outage, has_power_loss)) in
        (0..9).zip([(false, false), (true, false), (false, true)].into_iter().cycle())
    {
        let mut world = start_world(Settings { shard_count: 1 + seed as u16 % 2, ..create_settings(seed) })?;
        if has_outage {
            world.kill_controller(0);
        }
        (0..3).for_each(|node| world.copy_disk(node));
        write_blocks(&mut world, 0..8)?;
        world.run_for(seconds(if has_power_loss { 6 } else { 1 }))?;
        let node_count = if has_power_loss { 6 } else { 3 };
        (0..node_count).for_each(|node| world.cut_power(node));
        if has_power_loss {
            world.kill_controller(0);
        }
        (0..3).for_each(|node| world.restore_disk_image(node));
        world.start_controller(0);
        (0..node_count).for_each(|node| world.start_node(node));
        check_image_waits(&mut world)?;
    }
    Ok(())
}

#[test]
fn stale_replica_does_not_vouch_for_images_after_a_restore_of_the_store() -> Outcome {
    let mut world = start_world(create_settings(0))?;
    world.kill_node(2);
    write_blocks(&mut world, 0..1)?;
    wait_for_role(&mut world, 2, voldrain_types::Role::Stale)?;
    world.back_up_store();
    restore_images(&mut world, &[0, 1])?;
    world.restore_store(voldrain_sim::RestoreKind::Detected);
    (0..3).for_each(|node| world.start_node(node));
    check_image_waits(&mut world)
}

#[test]
fn replica_that_became_stale_after_the_backup_does_not_vouch_for_images() -> Outcome {
    let mut world = restore_backup_with_images(start_world(create_settings(0))?)?;
    check_stall(&mut world, 0, Operation::Read)?;
    assert!(get_message(&world).contains("voldrain recover volume"), "{}", get_message(&world));
    world.allow_data_loss();
    world.recover_volume(0)?;
    world.check_recovery()
}

/// Restores the store and images of nodes 0 and 1 from before node 2 missed some writes.
fn restore_backup_with_images(mut world: World) -> Result<World, Failure> {
    world.back_up_store();
    world.run_for(seconds(2))?;
    (0..2).for_each(|node| world.copy_disk(node));
    world.kill_node(2);
    write_blocks(&mut world, 0..8)?;
    world.run_for(seconds(2))?;
    (0..2).for_each(|node| world.cut_power(node));
    (0..2).for_each(|node| world.restore_disk_image(node));
    world.restore_store(voldrain_sim::RestoreKind::Detected);
    (0..3).for_each(|node| world.start_node(node));
    world.run_for(seconds(10))?;
    Ok(world)
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the wait omits the remedy without loss")]
fn wait_for_images_beside_a_required_replica_names_their_latest_disks() {
    let world = restore_backup_with_images(start_world(create_settings(0)).unwrap()).unwrap();
    assert!(!world.get_volume(0).unwrap().ready);
    assert!(get_message(&world).contains("latest disk"), "the wait omits the remedy without loss");
}

/// See docs/known-issues.md. The monitor fails as soon as the old log replaces an acknowledged entry.
#[test]
#[should_panic(expected = "I7: entry 3 of volume 1 was committed from epochs")]
fn replica_that_a_delta_replaced_after_the_backup_does_not_vouch_for_images() {
    let mut world = World::new(Settings { node_count: 3, failure_domain_count: 3, ..create_settings(0) });
    world.create_volumes(&[create_shape(&[0, 2])]).unwrap();
    world.run_for(seconds(1)).unwrap();
    write_block(&mut world, 0).unwrap();
    let world = restore_backup_with_images(world).unwrap();
    assert!(!world.get_volume(0).unwrap().ready, "a replica that a delta has replaced vouches for images");
}

#[test]
fn complete_replica_serves_beside_two_erased_disks_after_a_restore_of_the_store() {
    for seed in 0..5 {
        let mut world = start_world(create_settings(seed)).unwrap();
        (0..600).try_for_each(|_| write_blocks(&mut world, 0..8)).unwrap();
        world.back_up_store();
        (0..3).for_each(|node| world.cut_power(node));
        (0..2).for_each(|node| world.erase_disk(node));
        world.restore_store(voldrain_sim::RestoreKind::Detected);
        (0..3).for_each(|node| world.start_node(node));
        // A volume of real size is not copied before the controller's next decision.
        world.set_copies_dropped(true);
        world.run_for(seconds(10)).unwrap();
        world.set_copies_dropped(false);
        world.run_for(seconds(30)).unwrap();
        let message = get_message(&world);
        assert!(
            !message.contains("no replica is known to hold"),
            "the volume waits beside a complete replica"
        );
        assert!(world.get_volume(0).unwrap().ready, "{message}");
    }
}

#[test]
fn image_is_still_recognized_after_its_node_has_served_other_volumes_and_restarted() -> Outcome {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[0]), create_shape(&[0, 1, 2])])?;
    write_blocks(&mut world, 0..8)?;
    world.run_for(seconds(2))?;
    world.copy_disk(0);
    write_blocks(&mut world, 0..1)?;
    world.run_for(Duration::from_millis(250))?;
    world.cut_power(0);
    world.restore_disk_image(0);
    world.start_node(0);
    world.run_for(seconds(10))?;
    (0..BLOCK_COUNT).for_each(|block| world.submit_request(1, 1, Operation::Write, block));
    world.wait_for_idle_hosts()?;
    world.run_for(seconds(1))?;
    world.cut_power(0);
    world.start_node(0);
    check_stall(&mut world, 0, Operation::Read)
}

#[test]
fn image_that_lacks_no_write_serves_by_itself() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        (0..3).for_each(|node| world.copy_disk(node));
        world.run_for(seconds(30))?;
        (0..3).for_each(|node| world.cut_power(node));
        (0..3).for_each(|node| world.restore_disk_image(node));
        Ok(())
    });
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
        world.restore_disk_image(0);
        world.start_node(0);
        check_stall(&mut world, 0, Operation::Read)?;
        assert!(get_message(&world).contains("its disk is an earlier copy"), "{}", get_message(&world));
        world.allow_data_loss();
        world.recover_volume(0)?;
        world.check_recovery()?;
    }
    Ok(())
}

/// Returns a world whose single replica starts on an image from a time without a leader. Its peers, which have its
/// position, reach the leader 1 s after it does.
fn restore_image_before_peers_report() -> Result<World, Failure> {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[0])])?;
    write_blocks(&mut world, 0..8)?;
    world.run_for(seconds(2))?;
    for node in (0..6).map(Machine::Node) {
        world.block_traffic(node, Machine::Controller(0));
        world.block_traffic(Machine::Controller(0), node);
    }
    world.reset_connections(Machine::Controller(0));
    world.copy_disk(0);
    write_blocks(&mut world, 0..8)?;
    world.run_for(seconds(2))?;
    world.cut_power(0);
    world.restore_disk_image(0);
    world.unblock_traffic(Machine::Node(0), Machine::Controller(0));
    world.start_node(0);
    world.run_for(seconds(1))?;
    world.heal_network();
    Ok(world)
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn image_that_reaches_the_leader_before_its_peers_is_not_served() {
    check_image_waits(&mut restore_image_before_peers_report().unwrap()).unwrap();
}

#[test]
fn images_that_rejoin_before_their_peers_after_a_restore_of_the_store_are_not_served() -> Outcome {
    (0..10).try_for_each(|seed| {
        let mut world = start_world(create_settings(seed))?;
        world.back_up_store();
        restore_images(&mut world, &[0, 1, 2])?;
        world.restore_store(voldrain_sim::RestoreKind::Detected);
        (0..3).for_each(|node| world.start_node(node));
        check_image_waits(&mut world)
    })
}

#[test]
fn single_replica_serves_by_itself_after_a_power_loss() -> Outcome {
    (0..20)
        .try_for_each(|seed| crash_single_replica(seed, Duration::from_millis(400 * seed))?.check_recovery())
}

#[test]
fn image_of_a_single_replica_from_its_last_second_is_not_served() -> Outcome {
    (0..10).try_for_each(|seed| {
        let mut world = crash_single_replica(seed, Duration::from_millis(200))?;
        world.restore_disk_image(0);
        world.start_node(0);
        check_image_waits(&mut world)
    })
}

/// See the assumptions in docs/guarantees.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn image_that_lacks_only_unreported_writes_is_not_served() {
    for seed in 0..10 {
        let mut world = crash_single_replica(seed, Duration::ZERO).unwrap();
        world.restore_disk_image(0);
        world.start_node(0);
        // The volume waits if a heartbeat has left during the writes.
        world.run_for(seconds(10)).unwrap();
        world.submit_request(0, 0, Operation::Read, 0);
        world.run_for(seconds(5)).unwrap();
    }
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
    world.abandon_disk(0)?;
    read_blocks(&mut world)?;
    world.check_no_lost_write()
}

#[test]
fn latest_disk_is_accepted_without_data_loss_after_an_image() {
    let mut world = mount_latest_disk_after_image().unwrap();
    if !world.get_volume(0).unwrap().ready {
        let result = world.declare_disk_lost(0);
        assert!(result.is_ok(), "the latest disk needs --accept-data-loss: {result:?}");
    }
    read_blocks(&mut world).unwrap();
}

#[test]
fn latest_disk_is_accepted_without_data_loss_after_an_image_has_caught_up_and_restarted() -> Outcome {
    for (has_restart, has_election) in [(true, false), (false, true), (true, true)] {
        let mut world = World::new(create_settings(0));
        world.create_volumes(&[create_shape(&[0]), create_shape(&[0, 1, 2])])?;
        world.run_for(seconds(2))?;
        world.copy_disk(0);
        write_blocks(&mut world, 0..8)?;
        world.run_for(seconds(7))?;
        world.mount_disk_image(0);
        world.run_for(seconds(10))?;
        if has_restart {
            world.cut_power(0);
            world.start_node(0);
            world.run_for(seconds(10))?;
        }
        world.mount_earlier_disk(0);
        if has_election {
            world.kill_controller(0);
            world.start_controller(0);
        }
        world.run_for(seconds(15))?;
        let result = world.declare_disk_lost(0);
        assert!(result.is_ok(), "the latest disk needs --accept-data-loss: {result:?}");
        read_blocks(&mut world)?;
        world.check_no_lost_write()?;
    }
    Ok(())
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the latest disk needs --accept-data-loss")]
fn latest_disk_of_a_replicated_volume_is_accepted_without_data_loss_after_an_election() {
    let mut world = start_world(create_settings(0)).unwrap();
    (0..3).for_each(|node| world.copy_disk(node));
    write_blocks(&mut world, 0..8).unwrap();
    world.run_for(seconds(7)).unwrap();
    (0..3).for_each(|node| world.mount_disk_image(node));
    world.run_for(seconds(15)).unwrap();
    assert!(get_message(&world).contains("its disk is an earlier copy"), "{}", get_message(&world));
    world.mount_earlier_disk(0);
    world.kill_controller(0);
    world.start_controller(0);
    world.run_for(seconds(15)).unwrap();
    let result = world.declare_disk_lost(0);
    assert!(result.is_ok(), "the latest disk needs --accept-data-loss: {result:?}");
}

#[test]
fn image_that_starts_repeatedly_before_it_reaches_a_leader_is_not_served() -> Outcome {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[0])])?;
    write_blocks(&mut world, 0..8)?;
    // The volume's record then gets no position, so only that of the store exposes the image.
    world.kill_controller(0);
    world.copy_disk(0);
    write_blocks(&mut world, 0..8)?;
    world.run_for(seconds(2))?;
    world.cut_power(0);
    world.restore_disk_image(0);
    for _ in 0..40 {
        world.start_node(0);
        world.run_for(Duration::from_millis(100))?;
        world.cut_power(0);
    }
    world.start_controller(0);
    world.start_node(0);
    check_image_waits(&mut world)
}

/// Returns a world whose single replica has just begun to serve from an image.
fn recover_image(seed: u64) -> Result<World, Failure> {
    let mut world = crash_single_replica(seed, seconds(7))?;
    world.restore_disk_image(0);
    world.start_node(0);
    world.run_for(seconds(10))?;
    world.allow_data_loss();
    world.recover_volume(0)?;
    world.wait_for_volume(|volume| volume.ready)?;
    Ok(world)
}

fn cut_cluster_power(world: &mut World) {
    world.kill_controller(0);
    (0..6).for_each(|node| world.cut_power(node));
}

fn start_cluster(world: &mut World) {
    world.start_controller(0);
    (0..6).for_each(|node| world.start_node(node));
}

#[test]
fn recovered_image_serves_after_a_crash_that_follows_the_recovery_at_once() -> Outcome {
    (0..10).try_for_each(|seed| {
        let mut world = recover_image(seed)?;
        // A twentieth of the heartbeat interval.
        world.run_for(Duration::from_millis(5))?;
        world.cut_power(0);
        world.start_node(0);
        world.run_for(seconds(10))?;
        assert!(world.get_volume(0).unwrap().ready, "{}", get_message(&world));
        Ok(())
    })
}

#[test]
fn recovered_image_serves_after_a_power_loss_within_the_interval_of_its_positions() -> Outcome {
    let mut world = World::new(Settings { shard_count: 2, ..create_settings(0) });
    world.create_volumes(&[create_shape(&[0]), create_shape(&[0, 1, 2])])?;
    world.run_for(seconds(2))?;
    world.copy_disk(0);
    (0..20).try_for_each(|_| write_blocks(&mut world, 0..8))?;
    world.run_for(seconds(7))?;
    world.cut_power(0);
    world.restore_disk_image(0);
    world.start_node(0);
    world.run_for(seconds(20))?;
    // The other shard's position starts the interval.
    world.submit_request(1, 1, Operation::Write, 0);
    world.run_for(seconds(1))?;
    world.allow_data_loss();
    world.recover_volume(0)?;
    world.wait_for_volume(|volume| volume.ready)?;
    world.run_for(seconds(1))?;
    cut_cluster_power(&mut world);
    start_cluster(&mut world);
    world.run_for(seconds(20))?;
    assert!(world.get_volume(0).unwrap().ready, "{}", get_message(&world));
    Ok(())
}

#[test]
fn recovered_image_serves_after_a_power_loss_of_the_cluster_that_follows_the_recovery_at_once() -> Outcome {
    for (seed, delay_ms) in (0..).zip([0, 1, 2, 5, 10, 20, 30, 50, 75, 100, 150]) {
        let mut world = recover_image(seed)?;
        world.run_for(Duration::from_millis(delay_ms))?;
        cut_cluster_power(&mut world);
        start_cluster(&mut world);
        world.run_for(seconds(20))?;
        assert!(world.get_volume(0).unwrap().ready, "after {delay_ms} ms: {}", get_message(&world));
    }
    Ok(())
}

/// Returns a world that has lost power `delay` after writes that the restored image of node 0 lacks.
fn restore_image_after_power_loss(seed: u64, delay: Duration) -> Result<World, Failure> {
    let mut world = World::new(create_settings(seed));
    world.create_volumes(&[create_shape(&[0])])?;
    world.run_for(seconds(6))?;
    write_blocks(&mut world, 0..8)?;
    // Each seed writes at another offset into the interval between two writes of the positions.
    world.run_for(seconds(1) + Duration::from_millis(100 * seed))?;
    write_blocks(&mut world, 0..8)?;
    world.run_for(Duration::from_millis(250))?;
    world.copy_disk(0);
    write_blocks(&mut world, 0..8)?;
    world.run_for(delay)?;
    cut_cluster_power(&mut world);
    world.restore_disk_image(0);
    Ok(world)
}

#[test]
fn image_from_the_last_seconds_before_a_power_loss_of_the_cluster_is_not_served() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = restore_image_after_power_loss(seed, seconds(1))?;
        start_cluster(&mut world);
        check_image_waits(&mut world)
    })
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn image_whose_position_only_the_memory_of_a_powerless_cluster_had_is_not_served() {
    for seed in 0..5 {
        let mut world = restore_image_after_power_loss(seed, Duration::from_millis(200)).unwrap();
        start_cluster(&mut world);
        // The volume waits if the interval has ended after the writes.
        world.run_for(seconds(10)).unwrap();
        world.submit_request(0, 0, Operation::Read, 0);
        world.run_for(seconds(5)).unwrap();
    }
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn images_are_not_served_after_a_power_loss_and_a_restore_of_the_store() {
    let mut world = start_world(create_settings(0)).unwrap();
    world.back_up_store();
    restore_images(&mut world, &[0, 1, 2]).unwrap();
    (3..6).for_each(|node| world.cut_power(node));
    world.restore_store(voldrain_sim::RestoreKind::Detected);
    (0..6).for_each(|node| world.start_node(node));
    check_image_waits(&mut world).unwrap();
}

#[test]
fn second_image_that_is_accepted_in_place_of_the_first_is_not_served() -> Outcome {
    let mut world = crash_single_replica(0, Duration::from_millis(200))?;
    world.restore_disk_image(0);
    world.copy_disk(0);
    world.start_node(0);
    world.run_for(seconds(10))?;
    world.mount_disk_image(0);
    world.run_for(seconds(10))?;
    world.declare_disk_lost(0)?;
    check_image_waits(&mut world)
}

#[test]
fn latest_disk_needs_consent_once_the_image_has_served() -> Outcome {
    let mut world = crash_single_replica(0, seconds(7))?;
    world.mount_disk_image(0);
    world.run_for(seconds(10))?;
    world.allow_data_loss();
    world.recover_volume(0)?;
    write_blocks(&mut world, 0..8)?;
    world.mount_earlier_disk(0);
    world.run_for(seconds(10))?;
    assert!(world.declare_disk_lost(0).unwrap_err().message.contains("--accept-data-loss"));
    world.kill_controller(0);
    world.start_controller(0);
    world.run_for(seconds(15))?;
    assert!(world.declare_disk_lost(0).unwrap_err().message.contains("--accept-data-loss"));
    Ok(())
}

/// Returns a world whose single replica is on an additional disk, with writes that `copy_disk` lacks.
fn copy_additional_disk() -> Result<World, Failure> {
    let mut world = World::new(Settings { additional_disk_count: 1, ..create_settings(0) });
    world.run_for(seconds(5))?;
    world.update_disk(
        0,
        DiskRequest {
            disk: "data_dir".into(),
            action: DiskAction::Evacuate,
            accept_data_loss: false,
            powered_off: false,
        },
    )?;
    world.create_volumes(&[create_shape(&[0])])?;
    world.run_for(seconds(2))?;
    world.copy_disk(0);
    write_blocks(&mut world, 0..8)?;
    world.run_for(seconds(7))?;
    Ok(world)
}

fn replace_additional_disk(world: &mut World, accept_data_loss: bool) -> Outcome {
    world.run_for(seconds(5))?;
    world.update_disk(
        0,
        DiskRequest {
            disk: "/disk-0".into(),
            action: DiskAction::Replace,
            accept_data_loss,
            powered_off: false,
        },
    )
}

#[test]
fn latest_additional_disk_is_accepted_without_data_loss_after_an_image() -> Outcome {
    let mut world = copy_additional_disk()?;
    world.swap_additional_disk_image(0, 0);
    world.run_for(seconds(10))?;
    check_stall(&mut world, 0, Operation::Read)?;
    world.swap_additional_disk_image(0, 0);
    replace_additional_disk(&mut world, false)?;
    read_blocks(&mut world)?;
    world.check_no_lost_write()
}

#[test]
fn latest_additional_disk_is_accepted_without_data_loss_if_the_node_restarts_to_get_it() -> Outcome {
    let mut world = copy_additional_disk()?;
    for _ in 0..2 {
        world.cut_power(0);
        world.swap_additional_disk_image(0, 0);
        world.start_node(0);
        world.run_for(seconds(10))?;
    }
    replace_additional_disk(&mut world, false)?;
    read_blocks(&mut world)?;
    world.check_no_lost_write()
}

/// Lets node 0 catch up from an image that lacks `write_count` writes, and loses the other disk of the idle volume.
fn check_caught_up_image_is_a_copy(write_count: usize) {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[1, 0])]).unwrap();
    write_blocks(&mut world, 0..8).unwrap();
    world.run_for(seconds(2)).unwrap();
    world.copy_disk(0);
    (0..write_count).for_each(|_| write_blocks(&mut world, 0..1).unwrap());
    world.run_for(seconds(2)).unwrap();
    world.cut_power(0);
    world.restore_disk_image(0);
    world.start_node(0);
    world.run_for(seconds(30)).unwrap();
    check_node_0_has_a_copy(&mut world);
}

/// Restarts node 0, and loses the disk of node 1.
fn check_node_0_has_a_copy(world: &mut World) {
    (0..2).for_each(|node| world.cut_power(node));
    world.lose_disk(1);
    world.start_node(0);
    world.run_for(seconds(15)).unwrap();
    let result = world.declare_disk_lost(1);
    assert!(result.is_ok(), "the replica counts as an image again: {result:?}");
    read_blocks(world).unwrap();
}

#[test]
fn image_whose_catch_up_has_passed_its_position_is_a_copy_after_a_restart() {
    check_caught_up_image_is_a_copy(1);
}

#[test]
fn image_whose_catch_up_was_shorter_than_its_lost_log_is_a_copy_after_a_restart() {
    check_caught_up_image_is_a_copy(200);
}

#[test]
fn replica_that_is_rebuilt_on_an_image_without_replicas_is_a_copy_after_a_restart() -> Outcome {
    let mut world = World::new(Settings { node_count: 3, ..create_settings(0) });
    world.run_for(seconds(5))?;
    world.copy_disk(0);
    world.create_volumes(&[create_shape(&[1, 0])])?;
    (0..25).try_for_each(|_| write_blocks(&mut world, 0..8))?;
    world.evacuate(&[0])?;
    world.run_for(seconds(30))?;
    world.cut_power(0);
    world.restore_disk_image(0);
    world.start_node(0);
    world.cancel_evacuation(&[0])?;
    world.evacuate(&[2])?;
    world.run_for(seconds(30))?;
    world.cancel_evacuation(&[2])?;
    check_node_0_has_a_copy(&mut world);
    Ok(())
}

#[test]
fn image_of_an_additional_disk_serves_once_it_is_accepted_with_data_loss() -> Outcome {
    let mut world = copy_additional_disk()?;
    for is_mounted in [false, true] {
        world.set_mounted(0, 0, is_mounted);
        world.run_for(seconds(5))?;
    }
    world.swap_additional_disk_image(0, 0);
    world.allow_data_loss();
    assert!(replace_additional_disk(&mut world, false).unwrap_err().message.contains("--accept-data-loss"));
    replace_additional_disk(&mut world, true)?;
    world.wait_for_volume(|volume| volume.ready)
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "was committed from epochs")]
fn image_of_a_node_that_reached_no_other_machine_is_not_served() {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[0])]).unwrap();
    write_blocks(&mut world, 0..8).unwrap();
    world.kill_controller(0);
    (1..6).for_each(|node| world.cut_power(node));
    world.copy_disk(0);
    write_blocks(&mut world, 0..8).unwrap();
    world.run_for(seconds(1)).unwrap();
    world.cut_power(0);
    world.restore_disk_image(0);
    world.check_recovery().unwrap();
}

#[test]
fn image_of_a_single_replica_from_a_controller_outage_is_not_served() {
    let mut world = World::new(create_settings(0));
    world.create_volumes(&[create_shape(&[0])]).unwrap();
    write_blocks(&mut world, 0..8).unwrap();
    world.kill_controller(0);
    world.copy_disk(0);
    write_blocks(&mut world, 0..8).unwrap();
    world.run_for(seconds(60)).unwrap();
    world.cut_power(0);
    world.restore_disk_image(0);
    world.start_controller(0);
    world.start_node(0);
    check_image_waits(&mut world).unwrap();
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

#[test]
fn single_replica_on_an_absent_node_does_not_stop_its_replicated_volumes() -> Outcome {
    (0..5).try_for_each(|seed| {
        run_script(create_settings(seed), |world| {
            world.create_volumes(&[create_shape(&[0, 1, 2]), create_shape(&[2])])?;
            world.submit_request(0, 1, Operation::Write, 0);
            restore_images(world, &[])?;
            (0..2).for_each(|node| world.start_node(node));
            world.run_for(seconds(15))?;
            check_stall(world, 0, Operation::Read)?;
            assert!(get_message(world).contains("`voldrain evacuate node-2`"), "{}", get_message(world));
            assert!(world.declare_disk_lost(2).unwrap_err().message.contains("--accept-data-loss"));
            world.evacuate(&[2])?;
            read_blocks(world)?;
            assert!(!world.get_volume(1).unwrap().ready);
            world.cancel_evacuation(&[2])
        })
    })
}
