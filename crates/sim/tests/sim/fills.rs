//! Clones and reverts. `World::check_fills` compares their contents.

use std::time::Duration;

use rayon::prelude::*;
use voldrain_api::{Role, VolumeSource};
use voldrain_replication::Safeguard;
use voldrain_sim::{Machine, RestoreKind, Settings, World, run_fill_faults};

use crate::random::run_seeds;
use crate::script::*;

const SEED_COUNT: u64 = 8;

fn run_fill_script(
    seed: u64,
    removed_safeguard: Option<Safeguard>,
    script: &impl Fn(&mut World) -> Outcome,
) -> Outcome {
    let (snapshot_interval, shard_count) = (Some(seconds(1)), 1 + (seed % 2) as u16);
    run_script(
        Settings { snapshot_interval, removed_safeguard, shard_count, ..create_settings(seed) },
        script,
    )
}

fn check_fill_script(script: impl Fn(&mut World) -> Outcome + Sync) {
    let results = (0..SEED_COUNT).into_par_iter().map(|seed| run_fill_script(seed, None, &script));
    results.for_each(|result| result.unwrap_or_else(|failure| panic!("{failure}")));
}

fn check_fill_safeguard(safeguard: Safeguard, script: impl Fn(&mut World) -> Outcome + Sync) {
    check_fill_script(&script);
    let is_exposed = (0..SEED_COUNT).any(|seed| {
        run_fill_script(seed, Some(safeguard), &script).is_err_and(|failure| failure.is_safety_violation)
    });
    assert!(is_exposed, "the script passes without {safeguard:?}");
}

fn write_around_snapshot(world: &mut World) -> Outcome {
    write_blocks(world, 0..BLOCK_COUNT - 4)?;
    world.create_snapshot("snapshot")?;
    write_blocks(world, 4..BLOCK_COUNT)
}

fn build_source() -> VolumeSource {
    VolumeSource::Snapshot("volume-0@snapshot".into())
}

#[test]
fn clones_and_reverts_match_their_snapshots_under_random_faults() {
    for allows_demotion in [false, true] {
        let coverage = run_seeds(20, |settings| {
            run_fill_faults(Settings {
                allows_demotion,
                shard_count: 1 + (settings.seed % 2) as u16,
                ..settings
            })
        });
        assert!(
            coverage.compared_fill_block_count >= 10_000 && coverage.interrupted_fill_count >= 20,
            "{coverage:?}"
        );
    }
}

#[test]
fn clone_reads_its_parent_on_its_own_node_and_on_others() {
    check_fill_script(|world| {
        write_around_snapshot(world)?;
        world.create_clone("near", build_source(), &[0, 1, 2])?;
        world.create_clone("far", VolumeSource::Volume("volume-0".into()), &[3, 4, 5])?;
        world.check_fills()?;
        assert_eq!(world.get_coverage().compared_fill_block_count, 6 * BLOCK_COUNT);
        Ok(())
    });
}

#[test]
fn clone_does_not_read_a_replica_that_lists_the_snapshot_and_lacks_its_blocks() {
    check_fill_safeguard(Safeguard::SnapshotSource, |world| {
        world.kill_node(2);
        wait_for_role(world, 2, Role::Stale)?;
        write_around_snapshot(world)?;
        world.run_for(seconds(15))?;
        // The returning replica skips to the snapshot, and its copies take longer than the first reads of the clone.
        (0..2).for_each(|node| {
            world.set_disk_delay(node, Duration::from_millis(300)..Duration::from_millis(400))
        });
        world.start_node(2);
        world.wait_for_listed_snapshot(2)?;
        [0, 1].into_iter().for_each(|node| world.block_traffic(Machine::Node(3), Machine::Node(node)));
        [0, 1].into_iter().for_each(|node| world.block_traffic(Machine::Node(2), Machine::Node(node)));
        world.create_clone("clone", build_source(), &[3, 4, 5])?;
        world.run_for(seconds(30))?;
        world.heal_network();
        world.check_fills()
    });
}

#[test]
fn next_target_resumes_a_clone_without_skipping_a_block() {
    check_fill_safeguard(Safeguard::FillOrder, |world| {
        write_around_snapshot(world)?;
        world.run_for(seconds(15))?;
        (0..3).for_each(|node| {
            world.set_disk_delay(node, Duration::from_millis(100)..Duration::from_millis(900))
        });
        world.create_clone("clone", build_source(), &[3, 4, 5])?;
        world.run_for(Duration::from_millis(600))?;
        world.kill_node(3);
        world.run_for(seconds(5))?;
        world.start_node(3);
        world.check_fills()
    });
}

#[test]
fn restored_control_store_does_not_repeat_a_finished_revert() {
    check_fill_safeguard(Safeguard::FinishedFill, |world| {
        write_around_snapshot(world)?;
        world.start_revert("snapshot")?;
        world.back_up_store();
        world.check_fills()?;
        world.overwrite_reverted_volume()?;
        // No node has a newer record than the backup.
        (0..6).for_each(|node| world.kill_node(node));
        (0..6).for_each(|node| world.erase_inventory(node));
        world.restore_store(RestoreKind::Detected);
        (0..6).for_each(|node| world.start_node(node));
        world.wait_for_volume(|volume| volume.ready)
    });
}

#[test]
fn drain_moves_the_targets_of_a_revert_and_a_clone() {
    check_fill_script(|world| {
        write_around_snapshot(world)?;
        (0..6).for_each(|node| {
            world.set_disk_delay(node, Duration::from_millis(20)..Duration::from_millis(40))
        });
        world.create_clone("clone", build_source(), &[0, 4, 5])?;
        world.start_revert("snapshot")?;
        retire_node(world, 0)?;
        world.uncordon(&[0])?;
        world.check_fills()?;
        world.overwrite_reverted_volume()
    });
}
