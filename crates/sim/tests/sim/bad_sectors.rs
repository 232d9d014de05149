//! A sector that stays unreadable is repaired from another replica, and left as it is without one.

use voldrain_api::{Role, VolumeHealth};
use voldrain_disk_io::{AccessKind, Fault};
use voldrain_history::Operation;
use voldrain_sim::{Settings, World};
use voldrain_types::BLOCK_SIZE;

use crate::script::*;

/// Runs `script` on three nodes, so that no replica can be rebuilt elsewhere.
fn check_three_nodes(replica_nodes: &[usize], script: impl Fn(&mut World) -> Outcome) {
    voldrain_sim::init_logging();
    for seed in 0..5 {
        let run_seed = || {
            let mut world = World::new(Settings { node_count: 3, ..create_settings(seed) });
            world.create_volumes(&[create_shape(replica_nodes)])?;
            write_blocks(&mut world, 0..BLOCK_COUNT)?;
            script(&mut world)?;
            world.check_recovery()
        };
        run_seed().unwrap_or_else(|failure| panic!("{failure}"));
    }
}

fn make_leaf_unreadable(world: &mut World, node: usize) {
    let leaf = world.locate_block(node, 0).leaf;
    world.damage_disk(node, |disk| disk.set_bad_sector(&leaf.file_name, leaf.offset));
}

#[test]
fn writes_of_an_unreadable_log_are_copied_from_other_replicas() {
    for node in [0, 1] {
        check_three_nodes(&[0, 1, 2], |world| {
            world.restart_with_unreadable_log(node);
            world.run_for(seconds(1))?;
            world.wait_for_healthy_volumes()?;
            assert!(world.get_coverage().catch_up_bytes > 0);
            world.check_identical_replicas()
        });
    }
}

#[test]
fn unreadable_logs_without_another_copy_give_back_every_write_later() {
    for nodes in [&[0][..], &[0, 1, 2]] {
        check_three_nodes(nodes, |world| {
            world.set_paused(voldrain_sim::Machine::Controller(0), true);
            nodes.iter().for_each(|node| world.restart_with_unreadable_log(*node));
            world.set_paused(voldrain_sim::Machine::Controller(0), false);
            check_stall(world, 1, Operation::Read)
        });
    }
}

#[test]
fn restored_store_does_not_continue_from_a_stale_replica_while_the_required_logs_are_unreadable() {
    check_three_nodes(&[0, 1], |world| {
        world.kill_node(1);
        write_blocks(world, 0..4)?;
        world.run_for(seconds(2))?;
        [0, 2].into_iter().for_each(|node| drop(world.locate_block(node, 0)));
        // Only the logs of node 0 and of the delta have this write.
        write_block(world, 0)?;
        world.restart_with_unreadable_log(0);
        world.block_data_ports(2);
        world.start_node(1);
        world.wait_for_volume(|volume| volume.target_node == "node-1")?;
        world.restart_with_unreadable_log(2);
        world.heal_network();
        world.run_for(seconds(2))?;
        world.back_up_store();
        world.restore_store(voldrain_sim::RestoreKind::Detected);
        check_stall(world, 1, Operation::Read)
    });
}

#[test]
fn unreadable_leaf_is_repaired_while_its_replica_stays_in_sync() {
    for node in [0, 1] {
        check_three_nodes(&[0, 1, 2], |world| {
            make_leaf_unreadable(world, node);
            write_blocks(world, 0..1)?;
            world.run_for(seconds(30))?;
            let coverage = world.get_coverage();
            assert!(coverage.repaired_block_count >= BLOCK_COUNT, "{coverage:?}");
            assert_eq!((coverage.dropped_replica_count, coverage.failover_count), (0, 0));
            Ok(())
        });
    }
}

#[test]
fn unreadable_leaves_without_another_copy_give_back_every_block_later() {
    for nodes in [&[0][..], &[0, 1, 2]] {
        check_three_nodes(nodes, |world| {
            world.run_for(seconds(2))?;
            nodes.iter().for_each(|node| make_leaf_unreadable(world, *node));
            write_blocks(world, 0..1)?;
            world.wait_for_volume(|volume| volume.health == VolumeHealth::Unavailable)
        });
    }
}

fn recover_single_replica_with_unreadable_leaf(world: &mut World) -> Outcome {
    world.run_for(seconds(2))?;
    make_leaf_unreadable(world, 0);
    write_blocks(world, 0..1)?;
    world.wait_for_volume(|volume| volume.health == VolumeHealth::Unavailable)?;
    world.recover_volume(0)?;
    world.run_for(seconds(30))
}

#[test]
fn recovery_of_a_single_replica_keeps_the_blocks_of_a_leaf_that_is_readable_later() {
    check_three_nodes(&[0], recover_single_replica_with_unreadable_leaf);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the volume still waits for the page")]
fn recovery_of_a_single_replica_gives_up_a_leaf_that_stays_unreadable() {
    check_three_nodes(&[0], |world| {
        recover_single_replica_with_unreadable_leaf(world)?;
        if let Err(failure) = world.wait_for_volume(|volume| volume.ready) {
            panic!("the volume still waits for the page: {failure}");
        }
        Ok(())
    });
}

#[test]
fn evacuation_keeps_the_only_copy_of_an_unreadable_block() {
    check_three_nodes(&[0], |world| {
        let data = world.locate_block(0, CORRUPT_BLOCK).data;
        world.damage_disk(0, |disk| disk.set_bad_sector(&data.file_name, data.offset));
        world.evacuate(&[0])?;
        world.run_for(seconds(30))?;
        let replicas = world.get_volume(0).unwrap().replicas;
        assert_eq!(
            Vec::from_iter(replicas.iter().map(|replica| replica.role)),
            [Role::InSync, Role::Syncing]
        );
        world.damage_disk(0, |disk| disk.clear_fault_rule());
        world.wait_for_volume(|volume| volume.replicas.len() == 1 && volume.target_node != "node-0")
    });
}

#[test]
fn unreadable_log_of_a_stale_replica_is_kept_while_a_delta_depends_on_it() {
    check_three_nodes(&[0, 1], |world| {
        retire_node(world, 1)?;
        write_blocks(world, 0..4)?;
        // Otherwise the delta would become a full replica.
        world.drain(&[2], false)?;
        world.restart_with_unreadable_log(1);
        world.run_for(seconds(5))?;
        assert_eq!(find_delta_node(world), 2);
        assert!(world.has_failed_store(1));
        Ok(())
    });
}

#[test]
fn blocks_that_a_lost_log_overwrote_fail_after_the_accepted_loss_of_their_other_copies() {
    let destroyed_count = std::cell::Cell::new(0);
    check_three_nodes(&[0, 1, 2], |world| {
        world.allow_data_loss();
        world.run_for(seconds(2))?;
        world.locate_block(2, 0);
        // Writeback overwrites the blocks, and its checkpoint never ends.
        world.damage_disk(2, |disk| {
            disk.set_fault_rule(|access| (access.kind == AccessKind::Flush).then_some(Fault::Fail))
        });
        write_blocks(world, 0..BLOCK_COUNT)?;
        wait_for_role(world, 2, Role::Stale)?;
        retire_node(world, 2)?;
        world.restart_with_unreadable_log(2);
        world.run_for(seconds(2))?;
        for node in [0, 1] {
            world.mount_empty_disk(node);
            world.approve_disk(node);
        }
        world.run_for(seconds(10))?;
        world.uncordon(&[2])?;
        let count = world.note_destroyed_blocks("volume-0");
        destroyed_count.set(destroyed_count.get() + count);
        world.recover_volume(2)?;
        world.wait_for_healthy_volumes()?;
        assert_eq!(world.check_identical_replicas().is_ok(), count == 0);
        (0..BLOCK_COUNT).for_each(|block| world.submit_request(0, 0, Operation::Read, block));
        world.overwrite_destroyed_blocks()
    });
    assert!(destroyed_count.get() > 0);
}

#[test]
fn recovery_of_a_single_replica_volume_resumes_its_store_without_the_unreadable_log() {
    check_three_nodes(&[0], |world| {
        // The checkpoint leaves no write in the log.
        world.run_for(seconds(2))?;
        world.locate_block(0, 0);
        world.create_volumes(&[create_shape(&[0]), create_shape(&[1, 0, 2])])?;
        world.restart_with_unreadable_log(0);
        world.run_for(seconds(20))?;
        assert!(world.has_failed_store(0));
        world.recover_volume(0)?;
        world.wait_for_healthy_volumes()
    });
}

/// Writes a block of volume 0, and restarts node 0 with a bad sector where its log has that block's data.
fn restart_with_unreadable_write(world: &mut World) -> Outcome {
    let read_log = |world: &mut World| {
        let mut files = Vec::new();
        world.damage_disk(0, |disk| {
            files.extend(
                ["journal-0", "journal-1"].map(|name| (name, disk.open_root().read_file(name).unwrap())),
            )
        });
        files
    };
    world.run_for(seconds(2))?;
    let previous_files = read_log(world);
    write_block(world, 0)?;
    let mut new_data =
        read_log(world).into_iter().zip(previous_files).filter_map(|((name, log), (_, previous))| {
            let mut blocks = log.chunks(BLOCK_SIZE).zip(previous.chunks(BLOCK_SIZE));
            let index =
                blocks.position(|(block, previous)| block != previous && !block.starts_with(b"VOLDRWAL"))?;
            Some((name, (index * BLOCK_SIZE) as u64))
        });
    let (name, offset) = new_data.next().expect("the write is in the log");
    world.damage_disk(0, |disk| disk.set_bad_sector(name, offset));
    world.kill_node(0);
    world.start_node(0);
    world.run_for(seconds(20))
}

#[test]
fn single_replica_volume_does_not_wait_for_the_unreadable_write_of_another_volume() {
    check_three_nodes(&[0, 1, 2], |world| {
        world.create_volumes(&[create_shape(&[0, 1, 2]), create_shape(&[0])])?;
        restart_with_unreadable_write(world)?;
        assert!(!world.has_failed_store(0), "the store waits for the single-replica volume");
        world.wait_for_healthy_volumes()?;
        world.check_identical_replicas()
    });
}

#[test]
fn unreadable_write_of_a_single_replica_volume_is_given_back_later() {
    check_three_nodes(&[0], |world| {
        world.create_volumes(&[create_shape(&[0]), create_shape(&[1, 0, 2])])?;
        restart_with_unreadable_write(world)?;
        assert!(world.has_failed_store(0));
        check_stall(world, 1, Operation::Read)
    });
}

#[test]
fn drain_names_the_block_that_its_only_source_cannot_read() {
    check_three_nodes(&[0], |world| {
        world.run_for(seconds(2))?;
        let data = world.locate_block(0, CORRUPT_BLOCK).data;
        world.damage_disk(0, |disk| disk.set_bad_sector(&data.file_name, data.offset));
        world.drain(&[0], false)?;
        world.run_for(seconds(10))?;
        let blockers = world.get_drain(0).unwrap().blockers;
        assert!(blockers[0].message.contains("write the block again"), "{blockers:?}");
        write_blocks(world, CORRUPT_BLOCK..CORRUPT_BLOCK + 1)?;
        world.wait_for_volume(|volume| volume.target_node != "node-0")
    });
}

#[test]
fn lowering_to_one_replica_first_repairs_the_replica_that_remains() {
    check_three_nodes(&[0, 1, 2], |world| {
        world.run_for(seconds(2))?;
        corrupt_block(world, 0);
        world.set_replica_count(1)?;
        world.run_for(seconds(1))?;
        read_blocks(world)
    });
}

#[test]
fn block_that_is_corrupt_everywhere_does_not_prevent_lowering_to_one_replica() {
    check_three_nodes(&[0, 1, 2], |world| {
        world.run_for(seconds(2))?;
        (0..3).for_each(|node| corrupt_block(world, node));
        world.set_replica_count(1)?;
        write_blocks(world, 0..BLOCK_COUNT)
    });
}

#[test]
fn volume_whose_only_disk_hangs_is_unavailable() {
    check_three_nodes(&[0], |world| {
        world.set_disk_hung(0, true);
        check_stall(world, 0, Operation::Write)?;
        let volume = world.get_volume(0).unwrap();
        assert_eq!(volume.health, VolumeHealth::Unavailable);
        assert!(volume.message.is_some_and(|message| message.contains("disks of node-0")));
        Ok(())
    });
}

#[test]
fn lowering_to_one_replica_resumes_a_volume_that_lacks_min_copies() {
    check_three_nodes(&[0, 1], |world| {
        (1..3).for_each(|node| world.kill_node(node));
        world.run_for(seconds(10))?;
        world.set_replica_count(1)?;
        write_block(world, 0)
    });
}
