//! Old disks that `replace node` accepts without `--accept-data-loss`, whose only other copy then fails.

use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_replication::Safeguard;
use voldrain_sim::{Failure, Settings, World};

use crate::script::*;

/// Requires `script` to pass, and to lose a write without the mark of an old disk.
fn check_old_disk_script(script: impl Fn(Settings) -> Outcome) {
    for seed in 0..4 {
        let settings = Settings { node_count: 3, ..create_settings(seed) };
        script(settings).unwrap_or_else(|failure| panic!("{failure}"));
        let result = script(Settings { removed_safeguard: Some(Safeguard::OutdatedSuccessor), ..settings });
        assert!(result.is_err_and(|failure| failure.is_safety_violation), "seed {seed} loses no write");
    }
}

/// Returns a world whose node 0 has a superseded disk that lacks the last writes, and no longer runs on it.
fn supersede_first_disk(settings: Settings) -> Result<World, Failure> {
    let mut world = start_world(settings)?;
    write_blocks(&mut world, 0..4)?;
    world.run_for(seconds(2))?;
    world.evict_caches(1);
    world.mount_empty_disk(0);
    world.run_for(seconds(2))?;
    world.declare_disk_lost(0)?;
    world.wait_for_healthy_volumes()?;
    Ok(world)
}

/// Leaves nodes 0 and 1 as the only members with some writes, which node 1 has only in its log.
fn write_without_third_member(world: &mut World) -> Outcome {
    world.kill_node(2);
    wait_for_role(world, 2, Role::Stale)?;
    write_blocks(world, 0..4)
}

/// Accepts the refused disk of node 0, which starts again only after node 1 has lost its log.
fn accept_disk_and_lose_other_log(world: &mut World) -> Outcome {
    world.run_for(seconds(2))?;
    world.declare_disk_lost(0)?;
    world.cut_power(0);
    world.restart_with_unreadable_log(1);
    [0, 2].into_iter().for_each(|node| world.start_node(node));
    world.run_for(seconds(5))?;
    check_stall(world, 0, Operation::Read)
}

#[test]
fn superseded_disk_does_not_vouch_for_a_member_whose_log_is_unreadable() {
    check_old_disk_script(|settings| {
        let mut world = supersede_first_disk(settings)?;
        write_without_third_member(&mut world)?;
        world.mount_earlier_disk(0);
        accept_disk_and_lose_other_log(&mut world)
    });
}

#[test]
fn superseded_disk_catches_up_and_then_counts_as_a_copy() -> Outcome {
    let mut world = supersede_first_disk(Settings { node_count: 3, ..create_settings(0) })?;
    write_without_third_member(&mut world)?;
    world.mount_earlier_disk(0);
    world.run_for(seconds(2))?;
    world.declare_disk_lost(0)?;
    world.wait_for_volume(|volume| volume.ready)?;
    world.run_for(seconds(2))?;
    world.cut_power(0);
    world.restart_with_unreadable_log(1);
    [0, 2].into_iter().for_each(|node| world.start_node(node));
    read_blocks(&mut world)
}

/// Returns a world whose node 0 is refused on its latest disk, after volume 0 has caught up and served on an image.
fn serve_from_image(settings: Settings, has_single_replica_volume: bool) -> Result<World, Failure> {
    let mut world = World::new(settings);
    let shapes = [create_shape(&[0, 1, 2]), create_shape(&[0])];
    world.create_volumes(&shapes[..1 + usize::from(has_single_replica_volume)])?;
    world.run_for(seconds(1))?;
    world.copy_disk(0);
    write_blocks(&mut world, 0..4)?;
    if has_single_replica_volume {
        world.submit_request(1, 1, Operation::Write, 0);
    }
    world.run_for(seconds(2))?;
    world.evict_caches(1);
    world.mount_disk_image(0);
    world.run_for(seconds(2))?;
    write_without_third_member(&mut world)?;
    world.mount_earlier_disk(0);
    Ok(world)
}

#[test]
fn disk_whose_image_has_served_does_not_vouch_for_a_member_whose_log_is_unreadable() {
    check_old_disk_script(|settings| accept_disk_and_lose_other_log(&mut serve_from_image(settings, false)?));
}

#[test]
fn latest_disk_of_one_volume_is_refused_while_another_requires_its_image() -> Outcome {
    let mut world = serve_from_image(Settings { node_count: 3, ..create_settings(0) }, true)?;
    world.run_for(seconds(2))?;
    let failure = world.declare_disk_lost(0).unwrap_err();
    assert!(failure.message.contains("still requires its replica on the recorded disk"), "{failure}");
    world.start_node(2);
    wait_for_role(&mut world, 0, Role::Stale)?;
    world.declare_disk_lost(0)?;
    world.check_recovery()
}
