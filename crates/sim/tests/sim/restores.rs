//! A volume whose last full replica has crashed in mid wave serves while it is restored.

use rayon::prelude::*;
use voldrain_api::{NodeState, Role, VolumeHealth};
use voldrain_history::Operation;
use voldrain_replication::Safeguard;
use voldrain_sim::{Coverage, Settings, World, run_restore_faults};

use crate::script::*;

/// Crashes node 0 while nodes 1 and 2 are away, which have missed different writes. Only fetches reach their sources.
fn crash_last_full_replica(world: &mut World) -> Outcome {
    write_blocks(world, 0..BLOCK_COUNT)?;
    for node in [2, 1] {
        retire_node(world, node)?;
        world.cut_power(node);
        write_blocks(world, 8 * node as u64 - 8..8 * node as u64 + 4)?;
    }
    world.cut_power(0);
    world.run_for(seconds(5))?;
    world.set_copies_dropped(true);
    Ok(())
}

fn release_nodes(world: &mut World, nodes: &[usize]) -> Outcome {
    nodes.iter().for_each(|node| world.start_node(*node));
    world.uncordon(nodes)
}

fn start_serving_restore(world: &mut World) -> Outcome {
    crash_last_full_replica(world)?;
    release_nodes(world, &[1, 2])?;
    world.wait_for_volume(|volume| volume.health == VolumeHealth::Degraded)?;
    write_blocks(world, 2..6)
}

fn list_nodes(world: &World, role: Role) -> Vec<usize> {
    let replicas = world.get_volume(0).unwrap().replicas.into_iter().filter(|replica| replica.role == role);
    replicas.map(|replica| replica.node.trim_start_matches("node-").parse().unwrap()).collect()
}

#[test]
fn a_volume_serves_its_latest_writes_before_its_restore_has_copied_a_block() {
    check_counterexample(Safeguard::FetchBeforeRead, |world| {
        crash_last_full_replica(world)?;
        release_nodes(world, &[1, 2])?;
        let released_at = world.get_time();
        world.wait_for_volume(|volume| volume.health == VolumeHealth::Degraded)?;
        assert!(world.get_time() < released_at + seconds(2));
        write_blocks(world, 2..6)?;
        read_blocks(world)?;
        assert_eq!((list_nodes(world, Role::InSync).len(), list_nodes(world, Role::Delta).len()), (0, 2));
        Ok(())
    });
}

#[test]
fn a_target_on_an_empty_replica_fetches_from_retired_replicas_and_the_delta() {
    check_script(|world| {
        crash_last_full_replica(world)?;
        (1..3).for_each(|node| world.start_node(node));
        write_block(world, 0)?;
        read_blocks(world)?;
        assert_eq!(list_nodes(world, Role::InSync).len(), 0);
        world.wait_for_node_state(&[1, 2], NodeState::Retired)
    });
}

#[test]
fn the_retired_sources_of_a_serving_restore_are_ok_to_stop_only_after_its_end() {
    check_script(|world| {
        crash_last_full_replica(world)?;
        (1..3).for_each(|node| world.start_node(node));
        write_block(world, 0)?;
        world.wait_for_volume(|volume| volume.health == VolumeHealth::Degraded)?;
        world.wait_for_node_state(&[1, 2], NodeState::Retired)?;
        let answer = world.check_ok_to_stop(&[1, 2]).unwrap();
        assert_eq!(Vec::from_iter(answer.at_risk.iter().map(|risk| &*risk.reason)), ["restore-in-progress"]);
        assert_eq!(world.list_retirement_blockers(1), Some(vec!["restore-in-progress".to_owned()]));
        world.set_copies_dropped(false);
        world.wait_for_volume(|volume| volume.replicas.iter().any(|replica| replica.role == Role::InSync))?;
        assert!(world.check_ok_to_stop(&[1, 2]).unwrap().ok);
        assert_eq!(world.list_retirement_blockers(1), None);
        Ok(())
    });
}

#[test]
fn a_wave_that_is_released_soon_after_its_return_gets_no_additional_replica() {
    check_script(|world| {
        crash_last_full_replica(world)?;
        (1..3).for_each(|node| world.start_node(node));
        world.run_for(seconds(1) / 2)?;
        world.uncordon(&[1, 2])?;
        write_block(world, 0)?;
        let mut nodes = list_nodes(world, Role::Syncing);
        nodes.sort_unstable();
        assert_eq!(nodes, [1, 2]);
        Ok(())
    });
}

#[test]
fn the_last_full_replica_stays_required_while_the_sources_leave_a_hole() {
    check_script(|world| {
        crash_last_full_replica(world)?;
        release_nodes(world, &[2])?;
        check_stall(world, 0, Operation::Write)?;
        assert_eq!(list_nodes(world, Role::InSync), [0]);
        Ok(())
    });
}

#[test]
fn writes_during_a_restore_survive_the_loss_of_any_one_disk() {
    for index in 0..5 {
        check_script(|world| {
            start_serving_restore(world)?;
            let lost_node = [vec![0, 1, 2], list_nodes(world, Role::Delta)].concat()[index];
            world.lose_disk(lost_node);
            (0..6).for_each(|node| world.cut_power(node));
            world.stop_faults();
            world.declare_disk_lost(lost_node)?;
            world.wait_for_volume(|volume| volume.ready)?;
            read_blocks(world)
        });
    }
}

#[test]
fn every_promise_holds_under_random_faults_during_a_restore() {
    let run =
        |seed| run_restore_faults(Settings::from_seed(seed)).unwrap_or_else(|failure| panic!("{failure}"));
    let results: Vec<Coverage> = (0..100).into_par_iter().map(run).collect();
    let serving_count = results.iter().filter(|coverage| coverage.serving_restore_count > 0).count();
    assert!(serving_count >= 50, "only {serving_count} seeds served during a restore");
}
