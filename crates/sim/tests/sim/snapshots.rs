//! Snapshots keep their contents through every kind of catch-up. `World::compare_replica_contents` checks them.

use std::time::Duration;

use rayon::prelude::*;
use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_replication::Safeguard;
use voldrain_sim::{Coverage, Failure, Settings, World};

use crate::random::run_seeds;
use crate::script::*;

const SCRIPT_SEED_COUNT: u64 = 6;
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(300);

/// Runs `scenario` beside random creations and deletions.
fn run_with_snapshots(seed_count: u64, scenario: fn(Settings) -> Result<Coverage, Failure>) -> Coverage {
    let snapshot_interval = Some(SNAPSHOT_INTERVAL);
    let coverage = run_seeds(seed_count, |settings| scenario(Settings { snapshot_interval, ..settings }));
    assert!(coverage.compared_snapshot_block_count >= 200 * seed_count, "{coverage:?}");
    assert!(
        coverage.corrupt_snapshot_block_count <= coverage.compared_snapshot_block_count / 50,
        "{coverage:?}"
    );
    coverage
}

/// Returns settings in which the simulator checks snapshots. It changes none, because no host has a load.
fn create_snapshot_settings(seed: u64, removed_safeguard: Option<Safeguard>) -> Settings {
    Settings { snapshot_interval: Some(seconds(1)), removed_safeguard, ..create_settings(seed) }
}

fn check_snapshot_script(script: impl Fn(&mut World) -> Outcome + Sync) {
    let results = (0..SCRIPT_SEED_COUNT)
        .into_par_iter()
        .map(|seed| run_script(create_snapshot_settings(seed, None), &script));
    results.for_each(|result| result.unwrap_or_else(|failure| panic!("{failure}")));
}

/// Requires `script` to pass, and a replica to get a wrong snapshot without any one of `safeguards`.
fn check_snapshot_safeguards(safeguards: &[Safeguard], script: impl Fn(&mut World) -> Outcome + Sync) {
    check_snapshot_script(&script);
    for &safeguard in safeguards {
        let is_exposed = (0..SCRIPT_SEED_COUNT).any(|seed| {
            let result = run_script(create_snapshot_settings(seed, Some(safeguard)), &script);
            result.is_err_and(|failure| failure.is_safety_violation && failure.message.contains("Snapshot {"))
        });
        assert!(is_exposed, "the script passes without {safeguard:?}");
    }
}

fn list_names(world: &mut World) -> Result<Vec<String>, Failure> {
    Ok(world.list_snapshots()?.into_iter().map(|snapshot| snapshot.name).collect())
}

fn make_node_2_stale(world: &mut World) -> Outcome {
    world.run_for(seconds(1))?;
    world.kill_node(2);
    wait_for_role(world, 2, Role::Stale)
}

/// Leaves an older version of some blocks in each of the snapshots `names`.
fn write_between_snapshots(world: &mut World, names: &[&str]) -> Outcome {
    for (index, name) in (0..).zip(names) {
        write_blocks(world, index..index + 4)?;
        world.create_snapshot(name)?;
    }
    write_blocks(world, 0..8)
}

fn wait_for_all_replicas(world: &mut World) -> Outcome {
    world.wait_for_healthy_volumes()?;
    world.run_for(seconds(1))?;
    world.compare_replica_contents()
}

#[test]
fn snapshots_match_their_logs_under_random_faults() {
    let coverage = run_with_snapshots(60, voldrain_sim::run_random_faults);
    assert!(
        [coverage.restore_count, coverage.store_rollback_count, coverage.salvage_count]
            .iter()
            .all(|count| *count > 0),
        "{coverage:?}"
    );
}

#[test]
fn snapshots_match_their_logs_under_faults_during_a_catch_up() {
    // Half of the seeds destroy blocks on all replicas. The scenario requires intact snapshots after each round of the others.
    let snapshot_interval = Some(SNAPSHOT_INTERVAL);
    let coverage = run_seeds(20, |settings| {
        voldrain_sim::run_catch_up_faults(Settings { snapshot_interval, ..settings })
    });
    assert!(coverage.compared_snapshot_block_count >= 20_000, "{coverage:?}");
}

#[test]
fn snapshots_match_their_logs_while_a_volume_serves_during_its_restore() {
    assert!(run_with_snapshots(20, voldrain_sim::run_restore_faults).serving_restore_count > 0);
}

#[test]
fn snapshots_match_their_logs_under_random_recovery_commands() {
    assert!(run_with_snapshots(40, voldrain_sim::run_recovery_commands).salvage_count > 0);
}

#[test]
fn snapshots_match_their_logs_while_replicas_move() {
    run_with_snapshots(10, |settings| Ok(voldrain_sim::run_replica_moves(settings)?.0));
}

#[test]
fn patch_cycle_fails_no_change_of_a_snapshot_and_no_request() {
    let coverage = run_with_snapshots(20, voldrain_sim::run_patch_cycle);
    assert!(coverage.snapshot_change_count >= 500 && coverage.delta_count > 0, "{coverage:?}");
    assert_eq!((coverage.failed_snapshot_change_count, coverage.corrupt_snapshot_block_count), (0, 0));
}

#[test]
fn resync_brings_the_snapshots_that_were_created_and_drops_those_that_were_deleted() {
    check_snapshot_safeguards(&[Safeguard::SkippedSnapshots, Safeguard::OlderVersions], |world| {
        write_between_snapshots(world, &["kept", "deleted"])?;
        make_node_2_stale(world)?;
        write_between_snapshots(world, &["new", "temporary", "newest"])?;
        ["deleted", "temporary"].into_iter().try_for_each(|name| world.delete_snapshot(name))?;
        world.start_node(2);
        wait_for_all_replicas(world)?;
        world.move_volume(2)?;
        assert_eq!(list_names(world)?, ["kept", "new", "newest"]);
        world.wait_for_intact_snapshots()
    });
}

#[test]
fn rebuild_on_an_empty_disk_brings_every_snapshot() {
    check_snapshot_safeguards(&[Safeguard::OlderVersions], |world| {
        write_between_snapshots(world, &["first", "second"])?;
        make_node_2_stale(world)?;
        world.erase_disk(2);
        world.start_node(2);
        wait_for_all_replicas(world)?;
        world.wait_for_intact_snapshots()
    });
}

#[test]
fn restore_takes_snapshots_from_a_stale_replica_and_a_delta() {
    check_snapshot_safeguards(&[Safeguard::OlderVersions], |world| {
        write_between_snapshots(world, &["before"])?;
        world.drain(&[1, 2], true)?;
        world.wait_for_node_state(&[1, 2], voldrain_api::NodeState::Retired)?;
        write_between_snapshots(world, &["first", "second"])?;
        world.cut_power(0);
        world.erase_disk(0);
        world.uncordon(&[1, 2])?;
        wait_for_failover(world)?;
        assert_eq!(list_names(world)?, ["before", "first", "second"]);
        world.run_for(seconds(1))?;
        world.wait_for_intact_snapshots()
    });
}

#[test]
fn version_that_is_corrupt_on_the_only_full_replica_is_copied_from_the_delta() {
    let script = |world: &mut World| {
        world.drain(&[1, 2], true)?;
        world.wait_for_node_state(&[1, 2], voldrain_api::NodeState::Retired)?;
        write_blocks(world, 0..8)?;
        world.create_snapshot("snapshot")?;
        let locations = [1, 5].map(|block| world.locate_block(0, block).data);
        write_blocks(world, 0..8)?;
        world.run_for(seconds(1))?;
        locations.iter().for_each(|location| corrupt_page(world, 0, location));
        world.uncordon(&[1, 2])?;
        wait_for_all_replicas(world)?;
        world.wait_for_intact_snapshots()
    };
    check_snapshot_script(script);
    let failure =
        run_script(create_snapshot_settings(0, Some(Safeguard::DeltaVersions)), script).unwrap_err();
    assert!(failure.message.contains("a snapshot stays corrupt"), "{failure}");
}

#[test]
fn delta_stays_until_a_repair_that_outlasts_the_catch_up_has_asked_it() {
    let script = |world: &mut World| {
        world.drain(&[1, 2], true)?;
        world.wait_for_node_state(&[1, 2], voldrain_api::NodeState::Retired)?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.create_snapshot("snapshot")?;
        let locations =
            Vec::from_iter((0..BLOCK_COUNT).step_by(2).map(|block| world.locate_block(0, block).data));
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.run_for(seconds(15))?;
        locations.iter().for_each(|location| corrupt_page(world, 0, location));
        let delay = Duration::from_millis(300);
        (3..6).for_each(|node| world.set_disk_delay(node, delay..2 * delay));
        world.uncordon(&[1, 2])?;
        wait_for_role(world, 2, Role::InSync)?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.run_for(seconds(60))?;
        world.wait_for_intact_snapshots()?;
        assert_eq!(world.get_volume(0).unwrap().replicas.len(), 3, "the delta is never removed");
        Ok(())
    };
    check_snapshot_script(script);
    let is_exposed = (0..SCRIPT_SEED_COUNT).any(|seed| {
        run_script(create_snapshot_settings(seed, Some(Safeguard::DeltaForRepair)), script)
            .is_err_and(|failure| failure.message.contains("a snapshot stays corrupt"))
    });
    assert!(is_exposed, "the script passes without DeltaForRepair");
}

#[test]
fn verification_finds_a_corrupt_version_and_its_replica_repairs_it() {
    check_snapshot_script(|world| {
        write_blocks(world, 0..4)?;
        world.create_snapshot("snapshot")?;
        let locations = [1, 2].map(|node| (node, world.locate_block(node, node as u64).data));
        write_blocks(world, 0..4)?;
        world.run_for(seconds(1))?;
        locations.iter().for_each(|(node, location)| corrupt_page(world, *node, location));
        world.compare_replica_contents()?;
        assert_eq!(world.get_coverage().corrupt_snapshot_block_count, 2);
        world.submit_verification();
        world.wait_for_intact_snapshots()
    });
}

#[test]
fn versions_that_are_lost_with_a_live_leaf_are_copied_from_another_replica() {
    check_snapshot_script(|world| {
        write_blocks(world, 0..8)?;
        world.create_snapshot("snapshot")?;
        let leaf = world.locate_block(1, 0).leaf;
        corrupt_page(world, 1, &leaf);
        write_blocks(world, 0..4)?;
        world.run_for(seconds(15))?;
        world.wait_for_intact_snapshots()
    });
}

/// Destroys the first leaf of nodes 0 and 1, overwrites its blocks, and resyncs the stale node 2.
fn resync_after_losing_versions(world: &mut World) -> Outcome {
    for node in 0..2 {
        let leaf = world.locate_block(node, 0).leaf;
        corrupt_page(world, node, &leaf);
    }
    write_blocks(world, 0..BLOCK_COUNT)?;
    world.run_for(seconds(15))?;
    world.start_node(2);
    wait_for_role(world, 2, Role::InSync)?;
    world.run_for(seconds(1))?;
    world.compare_replica_contents()
}

#[test]
fn copy_passes_on_that_its_source_has_lost_a_version() {
    check_snapshot_safeguards(&[Safeguard::LostVersions], |world| {
        make_node_2_stale(world)?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.create_snapshot("snapshot")?;
        resync_after_losing_versions(world)?;
        world.delete_snapshot("snapshot")
    });
}

/// Both in-sync replicas lose the versions of a snapshot while the third is away, and then take the snapshots `names`.
fn resync_from_damaged_replicas(world: &mut World, names: &[&str]) -> Outcome {
    write_blocks(world, 0..BLOCK_COUNT)?;
    world.create_snapshot("before")?;
    let leaves = [0, 1].map(|node| world.locate_block(node, 0).leaf);
    make_node_2_stale(world)?;
    (0..2).for_each(|node| corrupt_page(world, node, &leaves[node]));
    write_blocks(world, 0..BLOCK_COUNT)?;
    world.run_for(seconds(15))?;
    names.iter().try_for_each(|name| world.create_snapshot(name))?;
    write_blocks(world, 0..4)?;
    world.start_node(2);
    wait_for_role(world, 2, Role::InSync)?;
    world.wait_for_intact_snapshots()
}

#[test]
fn replica_that_has_a_version_keeps_it_through_a_resync_from_one_that_has_lost_it() {
    check_snapshot_script(|world| resync_from_damaged_replicas(world, &[]));
}

#[test]
fn replica_keeps_its_version_although_a_later_snapshot_lies_in_its_gap() {
    check_snapshot_script(|world| resync_from_damaged_replicas(world, &["during"]));
}

#[test]
fn snapshot_from_before_a_gap_stays_intact_although_every_source_has_lost_versions_of_the_gap() {
    let script = |world: &mut World| {
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.create_snapshot("before")?;
        make_node_2_stale(world)?;
        write_blocks(world, 0..4)?;
        world.create_snapshot("during")?;
        resync_after_losing_versions(world)?;
        world.delete_snapshot("during")?;
        world.submit_verification();
        world.wait_for_intact_snapshots()
    };
    check_snapshot_script(script);
    let failure = run_script(create_snapshot_settings(0, Some(Safeguard::LostStamps)), script).unwrap_err();
    assert!(failure.message.contains("a snapshot stays corrupt"), "{failure}");
}

#[test]
fn repair_from_beyond_a_snapshot_keeps_the_version_of_that_snapshot() {
    check_snapshot_safeguards(&[Safeguard::RepairAheadOfSnapshot], |world| {
        write_blocks(world, 0..4)?;
        world.run_for(seconds(1))?;
        retire_node(world, 2)?;
        world.create_snapshot("snapshot")?;
        // The second write carries the commit of the first to each source.
        write_blocks(world, CORRUPT_BLOCK..CORRUPT_BLOCK + 2)?;
        world.run_for(seconds(1))?;
        // The stale replica gets the new version of its corrupt block before it hears of the snapshot.
        corrupt_block(world, 2);
        world.scan_block(2, CORRUPT_BLOCK);
        world.run_for(seconds(15))?;
        assert_eq!(world.get_coverage().repaired_block_count, 1);
        world.uncordon(&[2])?;
        wait_for_all_replicas(world)?;
        world.wait_for_intact_snapshots()
    });
}

#[test]
fn snapshot_that_the_source_of_a_copy_has_released_is_deleted() {
    check_snapshot_safeguards(&[Safeguard::ReleasePropagation], |world| {
        make_node_2_stale(world)?;
        write_between_snapshots(world, &["snapshot"])?;
        (0..2).for_each(|node| world.release_snapshots(node));
        world.start_node(2);
        wait_for_all_replicas(world)?;
        assert_eq!(list_names(world)?, [""; 0]);
        Ok(())
    });
}

#[test]
fn salvage_keeps_only_the_snapshots_that_its_members_cover() {
    check_snapshot_safeguards(&[Safeguard::SnapshotCoverage], |world| {
        world.allow_data_loss();
        write_between_snapshots(world, &["covered", "deleted"])?;
        make_node_2_stale(world)?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        retire_node(world, 1)?;
        write_between_snapshots(world, &["uncovered"])?;
        world.delete_snapshot("deleted")?;
        world.run_for(seconds(1))?;
        (0..2).for_each(|node| world.cut_power(node));
        world.start_node(2);
        world.run_for(seconds(15))?;
        world.recover_volume(2)?;
        world.wait_for_volume(|volume| volume.ready)?;
        world.run_for(seconds(1))?;
        world.wait_for_intact_snapshots()?;
        assert_eq!(list_names(world)?, ["covered"]);
        Ok(())
    });
}

#[test]
fn deletion_of_a_snapshot_ends_the_wait_of_a_write_on_full_disks() {
    check_snapshot_script(|world| {
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.run_for(seconds(30))?;
        (0..3).for_each(|node| world.damage_disk(node, |disk| disk.set_full(true)));
        let mut names = Vec::new();
        for block in (0..BLOCK_COUNT).cycle().take(2000) {
            if block == 0 {
                names.push(format!("snapshot-{}", names.len()));
                world.create_snapshot(&names[names.len() - 1])?;
            }
            world.submit_request(0, 0, Operation::Write, block);
            if world
                .run_until(seconds(1), |world| (world.count_requests_in_flight(0) > 0).then(String::new))
                .is_err()
            {
                break;
            }
        }
        assert_eq!(world.count_requests_in_flight(0), 1, "the disks have space for all snapshots");
        names.iter().try_for_each(|name| world.delete_snapshot(name))?;
        world.wait_for_idle_hosts()?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.check_no_error_within(seconds(10))
    });
}

#[test]
fn restored_control_store_lists_the_snapshots_that_were_created_after_its_backup() {
    check_snapshot_script(|world| {
        world.back_up_store();
        write_between_snapshots(world, &["first", "second"])?;
        world.restore_store(voldrain_sim::RestoreKind::Detected);
        world.wait_for_healthy_volumes()?;
        assert_eq!(list_names(world)?, ["first", "second"]);
        world.delete_snapshot("first")
    });
}
