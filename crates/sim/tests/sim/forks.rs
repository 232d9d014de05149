//! A replica whose committed writes were abandoned is recognized however late it returns, and by a salvage too.

use voldrain_api::{DiskAction, DiskRequest, Role};
use voldrain_history::Operation;
use voldrain_replication::Safeguard;
use voldrain_sim::{Settings, World};

use crate::histories::wait_for_orphan;
use crate::script::*;

/// Leaves node 2 without power, with committed writes that the other members have lost.
pub fn fork_node_2(world: &mut World) -> Outcome {
    world.allow_data_loss();
    (0..2).for_each(|node| world.copy_disk(node));
    (0..3).try_for_each(|_| write_blocks(world, 0..8))?;
    world.run_for(seconds(2))?;
    world.cut_power(2);
    wait_for_role(world, 2, Role::Stale)?;
    (0..2).for_each(|node| world.cut_power(node));
    (0..2).for_each(|node| world.roll_back_disk(node));
    (0..2).for_each(|node| world.start_node(node));
    world.run_for(seconds(5))?;
    world.wait_for_volume(|volume| volume.ready)
}

fn run_switchovers(world: &mut World, count: usize) -> Outcome {
    (0..count).try_for_each(|index| world.move_volume(index % 2))
}

#[test]
fn forked_member_is_kept_as_an_orphan_after_any_number_of_epochs() {
    for switchover_count in [40, 300] {
        let result = run_script(create_settings(0), |world| {
            fork_node_2(world)?;
            write_blocks(world, 8..BLOCK_COUNT)?;
            run_switchovers(world, switchover_count)?;
            world.start_node(2);
            wait_for_orphan(world, 2)
        });
        result.unwrap_or_else(|failure| panic!("{switchover_count} switchovers: {failure}"));
    }
}

#[test]
fn member_that_has_missed_200_epochs_resynchronizes() {
    let result = run_script(create_settings(0), |world| {
        world.kill_node(2);
        wait_for_role(world, 2, Role::Stale)?;
        write_blocks(world, 0..8)?;
        run_switchovers(world, 200)?;
        world.start_node(2);
        wait_for_role(world, 2, Role::InSync)?;
        assert_eq!(world.list_orphans().len(), 0);
        Ok(())
    });
    result.unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn salvage_does_not_merge_a_forked_member_that_no_target_has_contacted() {
    check_counterexample(Safeguard::Lineage, |world| {
        fork_node_2(world)?;
        // The abandoned writes of these blocks have higher stamps.
        write_blocks(world, 0..8)?;
        world.run_for(seconds(2))?;
        (0..2).for_each(|node| world.cut_power(node));
        (1..3).for_each(|node| world.start_node(node));
        world.run_for(seconds(15))?;
        world.recover_volume(1)?;
        read_blocks(world)?;
        world.check_no_lost_write()?;
        wait_for_orphan(world, 2)
    });
}

/// Restores the volume on the absent node 2, whose position precedes the lineage of the delta. Node 1 is retired and
/// supplies the writes before the delta's start.
fn restore_on_unproven_replica(world: &mut World) -> Outcome {
    world.move_volume(1)?;
    world.move_volume(0)?;
    // The abandoned writes of blocks 0 to 7 have lower stamps than these, and no successor.
    (0..2).try_for_each(|_| write_blocks(world, 8..BLOCK_COUNT))?;
    world.set_lineages_omitted(true);
    retire_node(world, 1)?;
    world.set_lineages_omitted(false);
    write_blocks(world, 8..12)?;
    (0..2).for_each(|node| world.cut_power(node));
    world.start_node(2);
    world.wait_for_volume(|volume| volume.target_node == "node-2")?;
    world.start_node(1);
    check_stall(world, 0, Operation::Read)?;
    wait_for_unproven_replica(world)
}

fn wait_for_unproven_replica(world: &mut World) -> Outcome {
    let expected = ["the replica on node-2 may hold writes", "--accept-unproven-replicas"];
    world.wait_for_volume(|volume| {
        volume.message.as_ref().is_some_and(|message| expected.iter().all(|text| message.contains(text)))
    })
}

fn drop_node_2(world: &mut World) -> Outcome {
    world.run_for(seconds(2))?;
    world.cut_power(2);
    wait_for_role(world, 2, Role::Stale)
}

#[test]
fn restore_from_a_forked_replica_waits_until_a_retired_replica_is_compared_with_it() {
    check_script(|world| {
        fork_node_2(world)?;
        restore_on_unproven_replica(world)?;
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(message.contains("start node-0") && message.contains("uncordon node-1"), "{message}");
        assert!(message.contains("a stale replica may be unproven too"), "{message}");
        world.uncordon(&[1])?;
        read_blocks(world)?;
        world.start_node(0);
        wait_for_orphan(world, 2)
    });
}

#[test]
fn restore_from_an_unproven_replica_resumes_when_the_last_full_replica_returns() {
    check_script(|world| {
        drop_node_2(world)?;
        restore_on_unproven_replica(world)?;
        world.start_node(0);
        read_blocks(world)?;
        wait_for_role(world, 2, Role::InSync)
    });
}

#[test]
fn salvage_merges_an_unproven_replica_only_with_consent() {
    check_script(|world| {
        drop_node_2(world)?;
        restore_on_unproven_replica(world)?;
        world.recover_volume(2)?;
        check_stall(world, 1, Operation::Read)?;
        wait_for_unproven_replica(world)?;
        world.run_recovery(2, true)?;
        read_blocks(world)
    });
}

#[test]
fn loss_is_a_violation_in_a_volume_that_no_allowed_fault_has_affected() {
    let result = run_script(create_settings(0), |world| {
        [0, 1, 2, 5].into_iter().for_each(|node| world.copy_disk(node));
        write_blocks(world, 0..8)?;
        [0, 1, 2, 5].into_iter().for_each(|node| world.cut_power(node));
        (0..3).for_each(|node| world.roll_back_disk(node));
        world.allow_data_loss();
        world.roll_back_disk(5);
        Ok(())
    });
    assert!(result.is_err_and(|failure| failure.is_safety_violation));
}

#[test]
fn loss_is_a_violation_in_a_volume_on_another_disk_than_the_one_that_is_given_up() -> Outcome {
    let mut world = World::new(Settings { additional_disk_count: 1, ..create_settings(0) });
    let build_request = |action, accept_data_loss| DiskRequest {
        disk: "/disk-0".into(),
        action,
        accept_data_loss,
        powered_off: true,
    };
    world.run_for(seconds(5))?;
    world.update_disk(0, build_request(DiskAction::Evacuate, false))?;
    world.create_volumes(&[create_shape(&[0, 1, 2])])?;
    (0..3).for_each(|node| world.copy_disk(node));
    write_blocks(&mut world, 0..8)?;
    (0..3).for_each(|node| world.cut_power(node));
    (0..3).for_each(|node| world.roll_back_disk(node));
    world.allow_data_loss();
    world.update_disk(0, build_request(DiskAction::Delete, true))?;
    (0..3).for_each(|node| world.start_node(node));
    assert!(read_blocks(&mut world).is_err_and(|failure| failure.is_safety_violation));
    Ok(())
}
