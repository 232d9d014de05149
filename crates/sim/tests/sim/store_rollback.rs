//! A control store that is restored from a backup after the volume has left the backup's replicas.

use std::time::Duration;

use voldrain_history::Operation;
use voldrain_sim::Machine::Node;
use voldrain_sim::{Settings, World};

use crate::script::*;

/// Rebuilds the volume from nodes 0 to 2 on nodes 3 to 5, after a backup. Node 2 is down meanwhile, so
/// it keeps a replica that lacks the last write.
fn replace_replicas_after_backup(world: &mut World) -> Outcome {
    world.run_for(seconds(2))?;
    world.back_up_store();
    world.cut_power(2);
    world.evacuate(&[0, 1, 2])?;
    world.wait_for_volume(|volume| {
        volume.ready && volume.replicas.iter().all(|replica| replica.node.as_str() > "node-2")
    })?;
    write_block(world, 0)
}

fn restore_and_recover(world: &mut World) -> Outcome {
    assert!(world.restore_store()?);
    world.recover_store()
}

#[test]
fn recovery_adopts_the_record_of_running_nodes_without_waiting_for_other_nodes() {
    check_script(|world| {
        replace_replicas_after_backup(world)?;
        restore_and_recover(world)?;
        read_block(world, 1)
    });
}

#[test]
fn recovery_adopts_the_newer_replicas_of_restarted_nodes() {
    check_script(|world| {
        replace_replicas_after_backup(world)?;
        (0..6).for_each(|index| world.cut_power(index));
        (0..6).for_each(|index| world.start_node(index));
        restore_and_recover(world)?;
        world.wait_for_healthy_volumes()?;
        read_block(world, 1)
    });
}

#[test]
fn volume_waits_for_the_nodes_that_may_hold_newer_replicas_across_a_leader_change() {
    check_script(|world| {
        replace_replicas_after_backup(world)?;
        (3..6).for_each(|index| world.cut_power(index));
        world.start_node(2);
        restore_and_recover(world)?;
        // With a heartbeat the nodes attest the store, so that only the quarantine stalls the read.
        world.run_for(seconds(1))?;
        world.kill_controller(0);
        world.start_controller(0);
        check_stall(world, 1, Operation::Read)?;
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(message.contains("a newer replica may be on node-3, node-4, node-5"), "{message}");
        Ok(())
    });
}

/// Nodes 1 and 2 lose power before a write. The store is then restored with only them and `others` running.
fn restore_beside_outdated_nodes(world: &mut World, others: &[usize]) -> Outcome {
    world.run_for(seconds(2))?;
    world.back_up_store();
    [1, 2].iter().chain(others).for_each(|index| world.cut_power(*index));
    write_block(world, 0)?;
    (0..6).for_each(|index| world.cut_power(index));
    world.replace_store(seconds(0))?;
    [1, 2].iter().chain(others).for_each(|index| world.start_node(*index));
    Ok(())
}

#[test]
fn nodes_that_have_been_down_since_the_backup_serve_no_old_data() {
    // In the second case they are a majority.
    for others in [&[][..], &[3, 4]] {
        check_script(|world| {
            restore_beside_outdated_nodes(world, others)?;
            check_stall(world, 1, Operation::Read)?;
            (0..6).for_each(|index| world.start_node(index));
            world.wait_for_rollback_detection()?;
            world.recover_store()
        });
    }
}

#[test]
fn rollback_that_the_operator_declares_quarantines_the_volume() {
    check_script(|world| {
        restore_beside_outdated_nodes(world, &[])?;
        world.run_for(seconds(3))?;
        world.recover_store()?;
        check_stall(world, 1, Operation::Read)
    });
}

/// Nodes 1 and 2 are cut off 15 s before the controllers stop for `downtime`, and miss a write.
fn restore_beside_isolated_nodes(world: &mut World, downtime: Duration, is_marked: bool) -> Outcome {
    world.run_for(seconds(2))?;
    world.back_up_store();
    world.isolate_machines(&[Node(1), Node(2)]);
    write_block(world, 0)?;
    world.run_for(seconds(15))?;
    [0, 3, 4, 5].into_iter().for_each(|index| world.cut_power(index));
    if is_marked {
        world.mark_backup_restored();
    }
    world.replace_store(downtime)?;
    // Beyond the timeout after which a leader declares most of the nodes offline.
    world.run_for(seconds(40))
}

#[test]
fn nodes_that_have_been_cut_off_since_the_backup_do_not_attest_it() {
    check_script(|world| {
        restore_beside_isolated_nodes(world, seconds(30), false)?;
        check_stall(world, 1, Operation::Read)?;
        world.start_node(0);
        world.wait_for_rollback_detection()?;
        world.recover_store()
    });
}

#[test]
fn marked_store_serves_no_old_data_beside_nodes_that_would_attest_it() {
    check_script(|world| {
        restore_beside_isolated_nodes(world, Duration::ZERO, true)?;
        world.recover_store()?;
        check_stall(world, 1, Operation::Read)
    });
    let unmarked = run_script(create_settings(0), |world| {
        restore_beside_isolated_nodes(world, Duration::ZERO, false)?;
        read_block(world, 1)
    });
    let failure = unmarked.unwrap_err();
    assert!(failure.is_safety_violation, "{failure}");
}

#[test]
fn quarantined_volume_copies_no_block_as_corrupt_that_an_unlisted_delta_holds() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = World::new(create_settings(seed));
        world.create_volumes(&[create_shape(&[0, 1])])?;
        world.run_for(seconds(2))?;
        world.back_up_store();
        world.kill_node(1);
        write_blocks(&mut world, 0..BLOCK_COUNT)?;
        let delta_node = find_delta_node(&world);
        world.run_for(seconds(2))?;
        world.kill_node(delta_node);
        corrupt_block(&mut world, 0);
        // The resync of node 1 waits for the delta, which the backup does not list.
        world.start_node(1);
        world.run_for(seconds(5))?;
        for index in (0..6).filter(|index| *index != delta_node) {
            world.kill_node(index);
            world.start_node(index);
        }
        restore_and_recover(&mut world)?;
        world.run_for(seconds(10))?;
        world.check_recovery()
    })
}

#[test]
fn recovery_continues_when_a_delta_has_replaced_the_only_in_sync_replica_of_the_backup() -> Outcome {
    (0..5).try_for_each(|seed| {
        let mut world = World::new(Settings { node_count: 4, ..create_settings(seed) });
        world.create_volumes(&[create_shape(&[0, 1])])?;
        world.kill_node(1);
        write_blocks(&mut world, 0..BLOCK_COUNT)?;
        world.run_for(seconds(2))?;
        world.back_up_store();
        world.start_node(1);
        world.evacuate(&[0])?;
        world.wait_for_volume(|volume| volume.replicas.iter().all(|replica| replica.node != "node-0"))?;
        world.wait_for_healthy_volumes()?;
        // Node 0 is then the only node that can take a delta.
        let replicas = world.get_volume(0).unwrap().replicas;
        let new_node = if replicas.iter().any(|replica| replica.node == "node-2") { 2 } else { 3 };
        world.drain(&[5 - new_node], false)?;
        world.cancel_evacuation(&[0])?;
        world.kill_node(new_node);
        write_blocks(&mut world, 0..4)?;
        assert_eq!(find_delta_node(&world), 0);
        // Without its saved records, the recovery has only the backup's.
        for index in 0..4 {
            world.kill_node(index);
            world.erase_inventory(index);
        }
        world.erase_disk(new_node);
        (0..4).for_each(|index| world.start_node(index));
        restore_and_recover(&mut world)?;
        world.check_recovery()
    })
}
