//! Replicas of an abandoned history never join the current one, and are kept as orphans.

use std::time::Duration;

use voldrain_replication::Safeguard;
use voldrain_sim::Machine::Node;
use voldrain_sim::RestoreKind::{Detected, InPlace};
use voldrain_sim::World;

use crate::forks::fork_node_2;
use crate::script::*;

fn list_orphans(world: &World) -> Vec<(String, u64)> {
    world.list_orphans().into_iter().map(|orphan| (orphan.node, orphan.replica_id)).collect()
}

pub fn wait_for_orphan(world: &mut World, node: usize) -> Outcome {
    world.wait_for_healthy_volumes()?;
    world.run_for(seconds(2))?;
    world.compare_replica_contents()?;
    world.run_until(seconds(30), |world| {
        let orphans = list_orphans(world);
        let has_orphan = orphans.iter().any(|(name, _)| *name == format!("node-{node}"));
        (!has_orphan).then(|| format!("node {node} has none of the orphans {orphans:?}"))
    })
}

/// Leaves all members without power, and only node 2 with the last writes.
fn roll_back_two_disks(world: &mut World) -> Outcome {
    (0..2).for_each(|node| world.copy_disk(node));
    write_blocks(world, 0..8)?;
    world.run_for(seconds(2))?;
    (0..3).for_each(|node| world.cut_power(node));
    (0..2).for_each(|node| world.roll_back_disk(node));
    Ok(())
}

fn create_forked_orphan(world: &mut World) -> Outcome {
    fork_node_2(world)?;
    write_blocks(world, 8..BLOCK_COUNT)?;
    world.start_node(2);
    wait_for_orphan(world, 2)
}

#[test]
fn member_that_returns_after_two_old_disks_have_served_is_kept_as_an_orphan() {
    check_counterexample(Safeguard::Lineage, create_forked_orphan);
}

#[test]
fn two_old_disks_lose_no_write_that_a_slower_member_still_has() {
    check_script(|world| {
        roll_back_two_disks(world)?;
        world.run_for(seconds(5))?;
        world.start_node(0);
        world.run_for(seconds(1))?;
        world.start_node(2);
        world.set_disk_hung(2, true);
        world.run_for(Duration::from_millis(300))?;
        world.start_node(1);
        world.run_for(Duration::from_millis(200))?;
        world.set_disk_hung(2, false);
        world.wait_for_volume(|volume| volume.ready)
    });
}

#[test]
fn recovery_after_two_old_disks_loses_no_write_that_a_reachable_member_has() {
    check_script(|world| {
        roll_back_two_disks(world)?;
        world.run_for(seconds(5))?;
        (0..3).for_each(|node| world.block_data_ports(node));
        (0..3).for_each(|node| world.start_node(node));
        world.run_for(seconds(1))?;
        world.recover_volume(0)?;
        assert_eq!(world.get_coverage().salvage_count, 1);
        Ok(())
    });
}

#[test]
fn disk_that_returns_during_a_salvage_is_merged_or_kept_as_an_orphan() {
    for delay_ms in [0, 50, 100, 200, 400, 800] {
        check_script(|world| {
            world.allow_data_loss();
            world.kill_node(0);
            write_blocks(world, 0..BLOCK_COUNT)?;
            world.run_for(seconds(2))?;
            for node in [1, 2] {
                world.mount_empty_disk(node);
                world.approve_disk(node);
            }
            world.start_node(0);
            world.run_for(seconds(10))?;
            world.set_disk_delay(0, Duration::from_millis(20)..Duration::from_millis(21));
            world.recover_volume(0)?;
            world.run_for(Duration::from_millis(delay_ms))?;
            world.mount_earlier_disk(1);
            world.approve_disk(1);
            world.run_for(seconds(10))
        });
    }
}

#[test]
fn later_restore_neither_adopts_nor_deletes_the_orphan_of_a_rollback_in_place() {
    check_script(|world| {
        world.allow_data_loss();
        world.run_for(seconds(2))?;
        world.back_up_store();
        world.isolate_machines(&[Node(1), Node(2)]);
        write_blocks(world, 0..8)?;
        world.run_for(seconds(15))?;
        [0, 3, 4, 5].into_iter().for_each(|node| world.cut_power(node));
        world.restore_store(InPlace);
        world.heal_network();
        world.run_for(seconds(40))?;
        world.wait_for_volume(|volume| volume.ready)?;
        write_blocks(world, 8..BLOCK_COUNT)?;
        world.stop_faults();
        wait_for_orphan(world, 0)?;
        world.run_for(seconds(10))?;
        let orphans = list_orphans(world);
        world.back_up_store();
        (0..6).for_each(|node| world.cut_power(node));
        world.restore_store(Detected);
        world.check_recovery()?;
        world.run_for(seconds(10))?;
        assert_eq!(list_orphans(world), orphans);
        Ok(())
    });
}

#[test]
fn copy_is_repeated_if_a_rollback_removes_the_writes_for_which_its_source_omitted_blocks() {
    check_rollback_of_omitted_writes(|world| world.reset_connections(Node(2)));
}

#[test]
fn destination_knows_after_a_restart_that_its_source_omitted_blocks() {
    check_rollback_of_omitted_writes(|world| {
        world.reset_connections(Node(2));
        world.cut_power(2);
    });
}

fn check_rollback_of_omitted_writes(disconnect_destination: fn(&mut World)) {
    check_counterexample(Safeguard::SourcePositions, |world| {
        world.allow_data_loss();
        world.kill_node(2);
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.run_for(seconds(2))?;
        (0..2).for_each(|node| world.copy_disk(node));
        // Node 2 gets its gap, misses the next writes, and then copies from node 1.
        world.block_traffic(Node(2), Node(1));
        world.start_node(2);
        wait_for_role(world, 2, voldrain_api::Role::Syncing)?;
        world.run_for(Duration::from_millis(30))?;
        world.set_paused(voldrain_sim::Machine::Controller(0), true);
        world.block_traffic(Node(0), Node(2));
        write_blocks(world, 0..8)?;
        world.unblock_traffic(Node(2), Node(1));
        world.run_for(seconds(3))?;
        for node in 0..2 {
            world.cut_power(node);
            world.roll_back_disk(node);
        }
        disconnect_destination(world);
        world.run_for(seconds(20))
    });
}

/// A source omits the blocks that it has overwritten later, and here those writes never reach the destination.
#[test]
fn stale_member_that_is_ahead_of_the_chosen_log_is_no_source() {
    check_counterexample(Safeguard::SourceLineage, |world| {
        world.allow_data_loss();
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.run_for(seconds(2))?;
        let data = world.locate_block(0, CORRUPT_BLOCK).data;
        world.copy_disk(0);
        write_blocks(world, 0..8)?;
        world.run_for(seconds(2))?;
        retire_node(world, 2)?;
        (0..2).for_each(|node| world.cut_power(node));
        world.roll_back_disk(0);
        world.erase_disk(1);
        (0..2).for_each(|node| world.start_node(node));
        world.damage_disk(0, |disk| disk.set_bad_sector(&data.file_name, data.offset));
        world.run_for(seconds(10))
    });
}

#[test]
fn retired_node_that_is_deleted_returns_as_a_new_node() {
    check_script(|world| {
        retire_node(world, 2)?;
        world.kill_node(2);
        world.run_for(seconds(20))?;
        world.force_delete_node(2)?;
        world.start_with_empty_disk(2);
        world.run_for(seconds(5))
    });
}

#[test]
fn deletion_of_an_orphan_resumes_its_store_without_the_unreadable_log() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        // The checkpoint puts the replica into the catalog.
        world.locate_block(2, 0);
        create_forked_orphan(world)?;
        world.create_volumes(&[create_shape(&[0, 1, 2]), create_shape(&[1, 0, 2])])?;
        // A start writes a frame, so the log is not empty.
        world.kill_node(2);
        world.start_node(2);
        world.restart_with_unreadable_log(2);
        world.run_for(seconds(20))?;
        assert!(world.has_failed_store(2));
        world.delete_orphan(&world.list_orphans()[0])?;
        world.run_for(seconds(5))?;
        assert!(!world.has_failed_store(2));
        Ok(())
    });
}
