//! A control store that is restored from a backup, and the records that nodes save against that.

use rayon::prelude::*;
use voldrain_api::{NodeState, RecoverStoreRequest, Role};
use voldrain_history::Operation;
use voldrain_sim::Machine::{Controller, Node};
use voldrain_sim::RestoreKind::{Detected, InPlace};
use voldrain_sim::{RollbackSafeguard, Settings, World, run_store_rollbacks};

use crate::script::*;

fn cut_power(world: &mut World, nodes: impl IntoIterator<Item = usize>) {
    nodes.into_iter().for_each(|index| world.cut_power(index));
}

fn start_nodes(world: &mut World, nodes: impl IntoIterator<Item = usize>) {
    nodes.into_iter().for_each(|index| world.start_node(index));
}

fn wait_until_ready(world: &mut World) -> Outcome {
    world.wait_for_volume(|volume| volume.ready)
}

fn assert_message_contains(world: &World, fragment: &str) {
    let message = world.get_volume(0).unwrap().message.unwrap();
    assert!(message.contains(fragment), "{message}");
}

#[test]
fn random_rollbacks_expose_each_removed_safeguard() {
    for safeguard in [RollbackSafeguard::RestoreDetection, RollbackSafeguard::DurableRecords] {
        let is_exposed = (0..1000).into_par_iter().any(|seed| {
            let settings =
                Settings { removed_rollback_safeguard: Some(safeguard), ..Settings::from_seed(seed) };
            run_store_rollbacks(settings).is_err_and(|failure| failure.is_safety_violation)
        });
        assert!(is_exposed, "no seed fails without {safeguard:?}");
    }
}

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
    world.run_for(seconds(1))?;
    write_block(world, 0)
}

#[test]
fn volume_continues_from_its_running_members_whichever_other_nodes_are_missing() {
    for kind in [Detected, InPlace] {
        check_script(|world| {
            replace_replicas_after_backup(world)?;
            cut_power(world, 0..3);
            world.restore_store(kind);
            world.run_for(seconds(5))?;
            wait_until_ready(world)
        });
    }
}

#[test]
fn volume_with_a_restarted_member_waits_until_each_node_has_reported_or_is_declared_lost() {
    for kind in [Detected, InPlace] {
        check_script(|world| {
            replace_replicas_after_backup(world)?;
            cut_power(world, 0..6);
            world.restore_store(kind);
            start_nodes(world, 1..6);
            check_stall(world, 1, Operation::Read)?;
            assert_message_contains(world, "may be on node-0;");
            world.abandon_disk(0)?;
            wait_until_ready(world)?;
            world.erase_disk(0);
            Ok(())
        });
    }
}

/// Node 0 is the target of a full comparison between three outdated members and three adopted ones.
#[test]
fn comparison_ends_although_its_target_and_two_other_members_are_outdated() {
    check_script(|world| {
        replace_replicas_after_backup(world)?;
        cut_power(world, 0..6);
        (0..6).for_each(|index| world.erase_inventory(index));
        world.restore_store(Detected);
        start_nodes(world, 0..6);
        wait_until_ready(world)
    });
}

/// After a backup, `writer` becomes the target, drops the two other members and writes to a delta. Then its
/// disk returns to the time of the backup. Every node but those two members is left without power.
fn roll_back_disk_of_only_informed_member(world: &mut World, writer: usize) -> Outcome {
    world.run_for(seconds(2))?;
    world.back_up_store();
    world.copy_disk(writer);
    let outdated_members = Vec::from_iter((0..3).filter(|index| *index != writer).map(Node));
    world.isolate_machines(&outdated_members);
    // Their streams time out, so no heartbeat with a later revision is still to be delivered.
    world.run_for(seconds(15))?;
    write_block(world, 0)?;
    cut_power(world, [writer, 3, 4, 5]);
    world.roll_back_disk(writer);
    Ok(())
}

#[test]
fn member_whose_disk_was_rolled_back_with_the_store_confirms_no_record_and_no_old_target() {
    for writer in [0, 1] {
        check_script(|world| {
            roll_back_disk_of_only_informed_member(world, writer)?;
            // By the second leader and the second restore, the member is a running process with a snapshot.
            for _ in 0..2 {
                world.restore_store(Detected);
                world.heal_network();
                world.start_node(writer);
                world.submit_request(1, 0, Operation::Read, 0);
                world.run_for(seconds(8))?;
                world.kill_controller(0);
                world.start_controller(0);
                world.submit_request(1, 0, Operation::Read, 0);
                world.run_for(seconds(8))?;
                assert_message_contains(world, "may be on node-3, node-4, node-5;");
            }
            Ok(())
        });
    }
}

#[test]
fn node_that_is_no_member_is_heard_before_a_member_that_was_rolled_back_in_place_with_the_store() {
    // Shortly after the controller's start, a node's connection attempt may still be backing off.
    let delays = [(seconds(10), seconds(3) / 4), (seconds(0), seconds(5))];
    for (writer, (writer_delay, delta_delay)) in
        [0, 1].into_iter().flat_map(|writer| delays.map(|pair| (writer, pair)))
    {
        check_script(|world| {
            roll_back_disk_of_only_informed_member(world, writer)?;
            let delta_node = find_delta_node(world);
            world.restore_store(InPlace);
            world.run_for(writer_delay)?;
            world.heal_network();
            world.start_node(writer);
            world.submit_request(1, 0, Operation::Read, 0);
            world.run_for(delta_delay)?;
            world.start_node(delta_node);
            check_stall(world, 1, Operation::Read)
        });
    }
}

#[test]
fn members_that_recover_volume_abandoned_after_the_backup_wait_for_the_stale_replica_that_it_chose() {
    check_script(|world| {
        world.kill_node(2);
        wait_for_role(world, 2, Role::Stale)?;
        world.run_for(seconds(2))?;
        world.back_up_store();
        world.isolate_machines(&[Node(0), Node(1)]);
        world.run_for(seconds(40))?;
        world.start_node(2);
        world.run_for(seconds(5))?;
        // No host reaches them.
        world.recover_with_statement(2, &[0, 1])?;
        wait_until_ready(world)?;
        cut_power(world, 2..6);
        world.restore_store(Detected);
        world.heal_network();
        world.run_for(seconds(15))?;
        assert_message_contains(world, "may be on node-2;");
        Ok(())
    });
}

#[test]
fn no_node_is_retired_while_an_orphan_on_it_may_still_be_adopted() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        world.back_up_store();
        world.drain(&[4, 5], false)?;
        world.evacuate(&[2])?;
        wait_for_role(world, 3, Role::InSync)?;
        world.wait_for_healthy_volumes()?;
        cut_power(world, 0..6);
        (0..6).for_each(|index| world.erase_inventory(index));
        world.restore_store(Detected);
        start_nodes(world, 0..5);
        world.run_for(seconds(8))?;
        world.drain(&[3], true)?;
        world.run_for(seconds(2))?;
        world.start_node(5);
        wait_until_ready(world)?;
        world.wait_for_node_state(&[3], NodeState::Retired)
    });
}

#[test]
fn disk_whose_acceptance_no_other_node_recorded_needs_replace_node_again() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        world.back_up_store();
        world.copy_disk(5);
        cut_power(world, 0..6);
        world.erase_disk(5);
        world.start_node(5);
        world.run_for(seconds(5))?;
        world.cut_power(5);
        world.roll_back_disk(5);
        world.restore_store(Detected);
        start_nodes(world, 0..6);
        world.check_disks()
    });
}

#[test]
fn former_members_confirm_no_record_to_any_leader() {
    check_script(|world| {
        replace_replicas_after_backup(world)?;
        cut_power(world, 3..6);
        world.start_node(2);
        world.restore_store(Detected);
        world.run_for(seconds(8))?;
        world.kill_controller(0);
        world.start_controller(0);
        check_stall(world, 1, Operation::Read)?;
        assert_message_contains(world, "may be on node-3, node-4, node-5;");
        Ok(())
    });
}

/// Nodes 1 and 2 are cut off after a backup, and miss a write. The store is restored with only them running.
fn restore_beside_outdated_members(world: &mut World) -> Outcome {
    world.run_for(seconds(2))?;
    world.back_up_store();
    world.isolate_machines(&[Node(1), Node(2)]);
    write_block(world, 0)?;
    // Their streams time out, so no heartbeat with a later revision is still to be delivered.
    world.run_for(seconds(15))?;
    cut_power(world, [0, 3, 4, 5]);
    world.restore_store(Detected);
    world.heal_network();
    // Beyond the timeout after which a leader declares most of the nodes offline.
    world.run_for(seconds(40))
}

/// Requires `script` to end in a stalled read, and in a stale one without `safeguard`.
fn check_stale_read_is_prevented(safeguard: RollbackSafeguard, script: impl Fn(&mut World) -> Outcome) {
    check_script(|world| script(world).and_then(|()| check_stall(world, 1, Operation::Read)));
    let settings = Settings { removed_rollback_safeguard: Some(safeguard), ..create_settings(0) };
    let failure =
        run_script(settings, |world| script(world).and_then(|()| read_block(world, 1))).unwrap_err();
    assert!(failure.is_safety_violation, "{failure}");
}

#[test]
fn forged_record_is_adopted_only_without_the_tags() -> Outcome {
    for removed_rollback_safeguard in [None, Some(RollbackSafeguard::RecordTags)] {
        let world = &mut start_world(Settings { removed_rollback_safeguard, ..create_settings(0) })?;
        world.run_for(seconds(2))?;
        world.back_up_store();
        let size_bytes = world.get_volume(0).unwrap().size_bytes;
        world.cut_power(2);
        write_block(world, 0)?;
        world.forge_records(2);
        world.restore_store(Detected);
        world.start_node(2);
        world.run_for(seconds(20))?;
        let is_adopted = world.get_volume(0).unwrap().size_bytes != size_bytes;
        assert_eq!(is_adopted, removed_rollback_safeguard.is_some());
    }
    Ok(())
}

#[test]
fn members_that_were_cut_off_since_the_backup_serve_no_old_data() {
    check_stale_read_is_prevented(RollbackSafeguard::RestoreDetection, restore_beside_outdated_members);
}

#[test]
fn deletion_of_a_node_does_not_let_the_target_of_an_unconfirmed_record_serve_old_data() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        world.back_up_store();
        // Node 2 and a delta continue, while the old target waits for node 2.
        world.isolate_machines(&[Node(0), Node(1)]);
        world.run_for(seconds(15))?;
        write_block(world, 0)?;
        cut_power(world, 2..6);
        world.restore_store(Detected);
        world.heal_network();
        world.run_for(seconds(40))?;
        world.abandon_disk(2)?;
        world.force_delete_node(2)?;
        check_stall(world, 1, Operation::Read)?;
        world.erase_disk(2);
        Ok(())
    });
}

#[test]
fn second_leader_reuses_no_epoch_that_a_rollback_in_place_removed_without_a_trace() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        world.back_up_store();
        // The failover is committed, and no node saves it.
        (0..6).for_each(|index| world.set_save_delay(index, seconds(60)));
        world.kill_node(0);
        world.wait_for_volume(|volume| volume.target_node != "node-0")?;
        world.run_for(seconds(1) / 10)?;
        (0..6).for_each(|index| world.set_inventory_unwritable(index, true));
        cut_power(world, 0..6);
        (0..6).for_each(|index| world.set_inventory_unwritable(index, false));
        world.restore_store(InPlace);
        Ok(())
    });
}

#[test]
fn recovery_that_is_rolled_back_in_place_reuses_no_epoch() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        world.back_up_store();
        cut_power(world, 0..6);
        world.restore_store(Detected);
        start_nodes(world, 0..5);
        world.run_for(seconds(10))?;
        world.back_up_store();
        // The volume's first epoch is committed, and no member saves it.
        (0..5).for_each(|index| world.set_paused(Node(index), true));
        world.start_node(5);
        world.wait_for_volume(|volume| volume.epoch > 1)?;
        world.run_for(seconds(1) / 10)?;
        cut_power(world, 0..6);
        world.erase_inventory(5);
        world.restore_store(InPlace);
        Ok(())
    });
}

#[test]
fn target_may_act_on_a_record_whose_save_ends_after_a_rollback_in_place() {
    check_script(|world| {
        world.run_for(seconds(2))?;
        world.back_up_store();
        (0..6).for_each(|index| world.set_save_delay(index, seconds(1)));
        world.kill_node(2);
        wait_for_role(world, 2, Role::Stale)?;
        world.run_for(seconds(1) / 10)?;
        world.restore_store(InPlace);
        write_block(world, 0)
    });
}

#[test]
fn restarted_target_reports_the_record_with_which_it_dropped_the_other_members() {
    check_script(|world| {
        restore_beside_outdated_members(world)?;
        world.start_node(0);
        check_stall(world, 1, Operation::Read)?;
        assert!(find_delta_node(world) > 2);
        assert_message_contains(world, "may be on node-3, node-4, node-5;");
        start_nodes(world, 3..6);
        wait_until_ready(world)
    });
}

#[test]
fn syncing_members_must_confirm_because_they_can_continue_alone() {
    check_script(|world| {
        // The target reports nodes 3 and 4 ready, and hears of neither promotion.
        (3..6).for_each(|index| world.set_save_delay(index, seconds(1) / 2));
        world.evacuate(&[1, 2])?;
        world.wait_for_volume(|volume| volume.replicas.len() == 5)?;
        let new_nodes = world.get_volume(0).unwrap().replicas.split_off(3);
        let new_nodes = Vec::from_iter(new_nodes.iter().map(|replica| replica.node[5..].parse().unwrap()));
        world.wait_for_saved_member_count(0, 5)?;
        world.back_up_store();
        (0..3).for_each(|index| world.set_inventory_unwritable(index, true));
        // The controller reads both reports at once.
        world.set_paused(Controller(0), true);
        world.run_for(seconds(3))?;
        world.set_paused(Controller(0), false);
        for index in &new_nodes {
            wait_for_role(world, *index, Role::InSync)?;
        }
        cut_power(world, 0..3);
        world.wait_for_volume(|volume| volume.ready && volume.target_node.as_str() > "node-2")?;
        world.run_for(seconds(5))?;
        write_block(world, 0)?;
        cut_power(world, 0..6);
        world.restore_store(Detected);
        (0..3).for_each(|index| world.set_inventory_unwritable(index, false));
        start_nodes(world, 0..3);
        world.run_for(seconds(40))?;
        check_stall(world, 1, Operation::Read)
    });
}

#[test]
fn target_keeps_serving_while_its_record_waits_for_retired_members() {
    check_script(|world| {
        retire_node(world, 1)?;
        retire_node(world, 2)?;
        world.back_up_store();
        cut_power(world, [1, 2]);
        world.restore_store(Detected);
        world.run_for(seconds(8))?;
        assert_message_contains(world, "may be on node-1, node-2;");
        write_block(world, 0)?;
        read_block(world, 1)
    });
}

#[test]
fn volume_serves_after_a_power_loss_with_only_its_members_if_the_store_was_not_restored() {
    check_script(|world| {
        cut_power(world, 0..6);
        world.kill_controller(0);
        world.start_controller(0);
        start_nodes(world, [1, 2]);
        check_stall(world, 1, Operation::Read)?;
        world.wait_for_volume(|volume| {
            volume.message.as_ref().is_some_and(|message| message.contains("node-0"))
        })?;
        start_nodes(world, [0]);
        wait_until_ready(world)?;
        read_block(world, 0)
    });
}

#[test]
fn store_that_was_only_moved_continues_without_a_member_on_the_word_of_the_operator() {
    check_script(|world| {
        world.kill_controller(0);
        world.back_up_store();
        world.cut_power(0);
        world.restore_store(Detected);
        check_stall(world, 1, Operation::Read)?;
        assert_message_contains(world, "--assume-current");
        world.recover_store(RecoverStoreRequest { assume_current: true, ..Default::default() })?;
        wait_until_ready(world)
    });
}

#[test]
fn member_that_connects_a_little_later_reveals_a_rollback_in_place() {
    check_script(|world| {
        world.move_volume(1)?;
        world.back_up_store();
        [1, 2].into_iter().for_each(|index| world.kill_node(index));
        write_block(world, 0)?;
        (0..6).for_each(|index| world.kill_node(index));
        world.restore_store(InPlace);
        world.run_for(seconds(5))?;
        start_nodes(world, [1, 2]);
        world.run_for(seconds(3) / 4)?;
        world.start_node(0);
        check_stall(world, 1, Operation::Read)
    });
}

#[test]
fn node_that_cannot_save_its_records_blocks_no_failover_and_no_drop() {
    for (unwritable_node, failed_node) in [(1, 0), (2, 0), (0, 1)] {
        check_script(|world| {
            world.set_inventory_unwritable(unwritable_node, true);
            world.kill_node(failed_node);
            write_block(world, 0)?;
            assert_ne!(world.get_volume(0).unwrap().target_node, format!("node-{unwritable_node}"));
            Ok(())
        });
    }
}

#[test]
fn slow_save_adds_nothing_to_the_pause_of_a_switchover() {
    check_script(|world| {
        (0..3).for_each(|index| world.set_save_delay(index, seconds(1) * (1 + index as u32 % 2 * 2) / 4));
        world.set_loading(true);
        world.move_volume(1)?;
        world.move_volume(2)?;
        world.check_no_error_within(seconds(1) / 10)
    });
}

#[test]
fn unconfirmed_volume_copies_no_block_as_corrupt_that_an_unlisted_delta_holds() -> Outcome {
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
            world.erase_inventory(index);
            world.start_node(index);
        }
        world.restore_store(Detected);
        world.run_for(seconds(15))?;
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
        world.restore_store(Detected);
        world.check_recovery()
    })
}

#[test]
fn disk_rollback_does_not_restore_a_volume_deleted_while_a_node_has_not_reported() {
    for seed in 0..10 {
        delete_volume_and_roll_back_disk(seed, &[5]).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn disk_rollback_does_not_restore_a_volume_deleted_after_a_store_recovery() {
    for seed in 0..10 {
        delete_volume_and_roll_back_disk(seed, &[]).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

/// While one of `absent_nodes` stays down after the restore, the leader adopts volumes that the store lacks.
fn delete_volume_and_roll_back_disk(seed: u64, absent_nodes: &[usize]) -> Outcome {
    let world = &mut start_world(create_settings(seed))?;
    world.back_up_store();
    world.move_volume(1)?;
    world.run_for(seconds(2))?;
    world.copy_disk(2);
    cut_power(world, absent_nodes.iter().copied());
    world.restore_store(Detected);
    world.run_for(seconds(8))?;
    wait_until_ready(world)?;
    world.submit_delete(0);
    world.run_for(seconds(5))?;
    assert_eq!(world.get_coverage().deleted_volume_count, 1);
    world.cut_power(2);
    world.roll_back_disk(2);
    world.start_node(2);
    world.run_for(seconds(5))?;
    assert_eq!(world.list_orphans().len(), 1, "seed {seed}: the old disk has not brought the replica back");
    assert!(world.get_volume(0).is_none(), "seed {seed}: the deleted volume was adopted");
    Ok(())
}
