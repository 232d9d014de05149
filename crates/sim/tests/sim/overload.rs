//! Load is not failure, a faulty disk is, and a catch-up uses what the hosts leave.

use std::time::Duration;

use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_sim::{Failure, Machine, Settings, VolumeShape, World};

use crate::script::*;

const OVERLOAD_SEED_COUNT: u64 = 3;
const KIB: u64 = 1 << 10;

fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Starts a volume on each of `placements`. Host 0 has all but the last, which host 1 has.
fn start_volumes(seed: u64, placements: &[[usize; 3]]) -> Result<World, Failure> {
    voldrain_sim::init_logging();
    // The smallest window is scaled down like the bandwidths.
    let mut world = World::new(Settings { min_window_bytes: Some(8 << 10), ..create_settings(seed) });
    let shapes = placements.iter().enumerate().map(|(index, nodes)| VolumeShape {
        hosts: vec![usize::from(index + 1 == placements.len())],
        ..create_shape(nodes)
    });
    world.create_volumes(&Vec::from_iter(shapes))?;
    world.run_for(seconds(3))?;
    Ok(world)
}

/// Overloads the cluster that `limit_bandwidth` has prepared, beside a light volume. Requires requests to wait
/// for longer than the member timeout, nothing to be taken for a failure, and normal latency afterwards.
fn check_overload(
    placements: &[[usize; 3]],
    depth: usize,
    block_count: u32,
    limit_bandwidth: fn(&mut World),
) {
    let run_seed = |seed| -> Outcome {
        let mut world = start_volumes(seed, placements)?;
        let light_volume = placements.len() - 1;
        limit_bandwidth(&mut world);
        world.set_deep_writes(0, &Vec::from_iter(0..light_volume), depth, block_count);
        for _ in 0..60 {
            world.submit_request(1, light_volume, Operation::Write, 0);
            world.submit_request(1, light_volume, Operation::Read, 1);
            world.run_for(milliseconds(200))?;
        }
        world.set_deep_writes(0, &[], 0, 0);
        world.wait_for_idle_hosts()?;
        world.check_no_failure_handling()?;
        world.check_no_error_within(seconds(30))?;
        assert!(world.take_max_latency() > seconds(1), "seed {seed} did not overload the cluster");
        world.run_for(seconds(2))?;
        world.submit_request(1, light_volume, Operation::Write, 0);
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(milliseconds(500))?;
        world.check_recovery()?;
        world.check_no_failure_handling()
    };
    (0..OVERLOAD_SEED_COUNT).for_each(|seed| run_seed(seed).unwrap_or_else(|failure| panic!("{failure}")));
}

fn rotate_over_three_nodes(volume_count: usize) -> Vec<[usize; 3]> {
    (0..volume_count).map(|index| [index % 3, (index + 1) % 3, (index + 2) % 3]).collect()
}

/// Node 0 has a replica of every volume, and the others share the rest.
const HOT_NODE_PLACEMENTS: [[usize; 3]; 7] =
    [[1, 2, 0], [3, 4, 0], [5, 1, 0], [0, 2, 3], [4, 5, 0], [2, 3, 0], [4, 1, 0]];

#[test]
fn deep_large_writes_on_saturated_disks_change_no_membership() {
    check_overload(&rotate_over_three_nodes(10), 8, 16, |world| {
        (0..3).for_each(|node| world.set_disk_bandwidth(node, 2048 * KIB));
    });
}

#[test]
fn deep_small_writes_on_saturated_disks_change_no_membership() {
    check_overload(&rotate_over_three_nodes(7), 64, 1, |world| {
        (0..3).for_each(|node| world.set_disk_bandwidth(node, 1024 * KIB));
    });
}

#[test]
fn saturated_links_change_no_membership() {
    check_overload(&rotate_over_three_nodes(10), 8, 8, |world| {
        (0..3).for_each(|node| world.set_link_bandwidth(node, 1024 * KIB));
    });
}

#[test]
fn one_saturated_disk_among_idle_ones_keeps_its_replicas() {
    check_overload(&HOT_NODE_PLACEMENTS, 12, 16, |world| world.set_disk_bandwidth(0, 2048 * KIB));
}

#[test]
fn one_saturated_link_among_idle_ones_keeps_its_replicas() {
    check_overload(&HOT_NODE_PLACEMENTS, 12, 16, |world| world.set_link_bandwidth(0, 2048 * KIB));
}

#[test]
fn a_stall_of_all_disks_drops_no_replica() {
    check_script(|world| {
        // Only node 2 has a write in flight when the stall begins, and it is the last to recover.
        world.set_disk_hung(2, true);
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(milliseconds(50))?;
        (0..2).for_each(|node| world.set_disk_hung(node, true));
        world.run_for(seconds(3))?;
        (0..2).for_each(|node| world.set_disk_hung(node, false));
        world.run_for(milliseconds(700))?;
        world.set_disk_hung(2, false);
        world.wait_for_idle_hosts()?;
        world.run_for(seconds(2))?;
        world.check_no_failure_handling()
    });
}

#[test]
fn a_hung_disk_or_a_frozen_member_pauses_a_volume_for_under_two_seconds() {
    let faults: [fn(&mut World); 3] = [
        |world| world.set_disk_hung(0, true),
        |world| world.set_disk_hung(2, true),
        |world| world.set_paused(Machine::Node(2), true),
    ];
    for inject_fault in faults {
        check_script(|world| {
            inject_fault(world);
            write_block(world, 0)?;
            world.check_no_error_within(milliseconds(1800))
        });
    }
}

#[test]
fn a_target_that_only_reads_leaves_its_hung_disk_and_the_replica_is_rebuilt() {
    let script = |world: &mut World| {
        world.locate_block(0, 0);
        world.set_disk_hung(0, true);
        read_block(world, 0)?;
        world.wait_for_volume(|volume| volume.replicas.iter().all(|replica| replica.node != "node-0"))
    };
    for seed in 0..OVERLOAD_SEED_COUNT {
        let settings = Settings { rebuild_after: seconds(10), ..create_settings(seed) };
        run_script(settings, script).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn a_disk_with_200_ms_of_latency_pauses_no_volume_for_seconds() {
    for node in [0, 2] {
        check_script(|world| {
            world.set_loading(true);
            // A durable write takes three steps.
            world.set_disk_delay(node, milliseconds(65)..milliseconds(70));
            wait_for_role(world, node, Role::Stale)?;
            world.run_for(seconds(5))?;
            world.check_no_error_within(milliseconds(1500))
        });
    }
}

#[test]
fn a_returning_replica_is_required_only_when_its_node_keeps_up() {
    check_script(|world| {
        retire_node(world, 2)?;
        write_blocks(world, 0..4)?;
        world.set_disk_delay(2, milliseconds(65)..milliseconds(70));
        world.uncordon(&[2])?;
        wait_for_role(world, 2, Role::Syncing)?;
        world.run_for(seconds(5))?;
        world.take_max_latency();
        write_blocks(world, 0..4)?;
        world.check_no_error_within(milliseconds(50))?;
        world.set_disk_delay(2, Duration::ZERO..milliseconds(2));
        let start = world.get_time();
        wait_for_role(world, 2, Role::InSync)?;
        assert!(world.get_time() < start + seconds(3), "the promotion took {:?}", world.get_time() - start);
        Ok(())
    });
}

#[test]
fn a_slow_replica_is_required_when_min_copies_needs_it() {
    check_script(|world| {
        retire_node(world, 2)?;
        world.set_disk_delay(2, milliseconds(65)..milliseconds(70));
        world.uncordon(&[2])?;
        world.run_for(seconds(3))?;
        world.kill_node(1);
        write_block(world, 0)?;
        wait_for_role(world, 2, Role::InSync)
    });
}

#[test]
fn a_copy_reads_from_all_its_sources_at_once() {
    const SOURCE_BYTES_PER_SECOND: u64 = 16 * KIB;
    let script = |world: &mut World| {
        retire_node(world, 2)?;
        write_blocks(world, 0..BLOCK_COUNT)?;
        world.run_for(seconds(2))?;
        (0..2).for_each(|node| world.set_link_bandwidth(node, SOURCE_BYTES_PER_SECOND));
        world.uncordon(&[2])?;
        let start = world.get_time();
        wait_for_role(world, 2, Role::InSync)?;
        let (copy_time, one_source_time) =
            (world.get_time() - start, seconds(BLOCK_COUNT * 4 * KIB / SOURCE_BYTES_PER_SECOND));
        assert!(copy_time < one_source_time * 3 / 4, "the copy took {copy_time:?}");
        (0..2).for_each(|node| world.set_link_bandwidth(node, u64::MAX));
        Ok(())
    };
    check_script(script);
}

/// The seed has so little buffer memory that in-capsule writes are returned throughout the cycle.
#[test]
fn retries_of_returned_writes_do_not_starve_in_a_patch_cycle() {
    let settings = voldrain_sim::Settings::from_seed(332_435);
    let coverage = voldrain_sim::run_patch_cycle(settings).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(coverage.returned_write_count >= 10, "{coverage:?}");
}

#[test]
fn catch_up_ends_on_a_disk_with_half_the_bandwidth_that_deep_writes_use() {
    let run_seed = |seed| -> Outcome {
        let mut world = start_volumes(seed, &[[0, 1, 2]; 5])?;
        retire_node(&mut world, 2)?;
        (0..2).for_each(|node| world.set_disk_bandwidth(node, 8192 * KIB));
        world.set_disk_bandwidth(2, 4096 * KIB);
        world.set_deep_writes(0, &[0, 1, 2, 3], 32, 1);
        world.run_for(seconds(2))?;
        world.uncordon(&[2])?;
        world.run_until(seconds(20), |world| {
            let mut replicas = (0..5).flat_map(|index| world.get_volume(index).unwrap().replicas);
            replicas
                .any(|replica| replica.role != Role::InSync)
                .then(|| "a replica is not in sync".to_owned())
        })?;
        world.set_deep_writes(0, &[], 0, 0);
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(seconds(1))
    };
    (0..OVERLOAD_SEED_COUNT).for_each(|seed| run_seed(seed).unwrap_or_else(|failure| panic!("{failure}")));
}

/// Returns node 2 with a disk of 400 KiB/s, under 400 KiB/s of writes that it must log and write back.
fn catch_up_on_slow_disk(rebuild_after: Duration) -> Outcome {
    let mut world = World::new(Settings { rebuild_after, ..create_settings(0) });
    world.create_volumes(&[[0, 1, 2], [3, 4, 2], [5, 0, 2], [1, 3, 2]].map(|nodes| create_shape(&nodes)))?;
    retire_node(&mut world, 2)?;
    world.set_disk_bandwidth(2, 400 * KIB);
    for step in 0..6200 {
        if step == 200 {
            world.uncordon(&[2])?;
        }
        world.submit_request(0, step % 4, Operation::Write, step as u64 / 4 % BLOCK_COUNT);
        world.run_for(milliseconds(10))?;
    }
    for index in 0..4 {
        let replicas = world.get_volume(index).unwrap().replicas;
        let in_sync_count = replicas.iter().filter(|replica| replica.role == Role::InSync).count();
        assert_eq!(
            in_sync_count,
            3,
            "volume {index} lacks a replica after 60 s: {:?}",
            world.list_warnings()
        );
    }
    Ok(())
}

#[test]
fn replicas_on_a_disk_that_is_slower_than_its_load_are_rebuilt_elsewhere() -> Outcome {
    catch_up_on_slow_disk(seconds(20))
}

fn is_node_2_degraded(world: &World) -> bool {
    world.list_warnings().iter().any(|warning| warning.contains("node-2 is degraded"))
}

/// Writes to `volume_count` volumes in turn for 1 s, 25 times to each.
fn run_open_loop_second(world: &mut World, volume_count: usize) -> Outcome {
    (0..25 * volume_count).try_for_each(|step| {
        world.submit_request(0, step % volume_count, Operation::Write, (step / volume_count) as u64);
        world.run_for(milliseconds(40) / volume_count as u32)
    })
}

/// Gives node 2 a disk that is slower than its load from `healthy_seconds` after each recovery until its next verdict.
/// Returns the number of verdicts, and whether node 2 has lost its replicas after 90 s, with a `rebuild_after` of 60 s.
fn run_relapses(healthy_seconds: usize) -> Result<(usize, bool), Failure> {
    let mut world = World::new(Settings { rebuild_after: seconds(60), ..create_settings(0) });
    world.create_volumes(&[[0, 1, 2], [3, 4, 2], [5, 0, 2], [1, 3, 2]].map(|nodes| create_shape(&nodes)))?;
    let (mut verdict_count, mut was_degraded, mut relapse_second) = (0, false, 0);
    for second in 0..90 {
        let is_degraded = is_node_2_degraded(&world);
        verdict_count += usize::from(is_degraded && !was_degraded);
        was_degraded = is_degraded;
        if is_degraded {
            relapse_second = second + 1 + healthy_seconds;
        }
        world.set_disk_bandwidth(2, if second < relapse_second { 1 << 30 } else { 400 * KIB });
        run_open_loop_second(&mut world, 4)?;
    }
    let replicas = Vec::from_iter((0..4).flat_map(|index| world.get_volume(index).unwrap().replicas));
    let is_rebuilt = replicas.iter().all(|replica| replica.node != "node-2" && replica.role == Role::InSync);
    Ok((verdict_count, is_rebuilt))
}

#[test]
fn replicas_on_a_disk_that_relapses_after_each_probe_are_rebuilt_elsewhere() -> Outcome {
    let (verdict_count, is_rebuilt) = run_relapses(0)?;
    assert!(verdict_count >= 3 && is_rebuilt, "{verdict_count} verdicts, rebuilt: {is_rebuilt}");
    Ok(())
}

#[test]
fn replicas_stay_on_a_disk_that_is_in_sync_for_most_of_the_time_between_verdicts() -> Outcome {
    let (verdict_count, is_rebuilt) = run_relapses(20)?;
    assert!(verdict_count >= 3 && !is_rebuilt, "{verdict_count} verdicts, rebuilt: {is_rebuilt}");
    Ok(())
}

/// Limits six equal disks to `bandwidth_kib` KiB/s. Node 2 has four volumes, and the median node has three.
fn is_busiest_disk_degraded(seed: u64, bandwidth_kib: u64) -> bool {
    let mut world = World::new(create_settings(seed));
    let placements = [[0, 1, 2], [3, 4, 2], [5, 0, 2], [1, 3, 2], [4, 5, 0], [1, 3, 4]];
    world.create_volumes(&placements.map(|nodes| create_shape(&nodes))).unwrap();
    (0..10).try_for_each(|_| run_open_loop_second(&mut world, 6)).unwrap();
    (0..6).for_each(|node| world.set_disk_bandwidth(node, bandwidth_kib * KIB));
    (0..60).any(|_| {
        run_open_loop_second(&mut world, 6).unwrap();
        is_node_2_degraded(&world)
    })
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the busiest of six equal disks is degraded")]
fn disk_that_saturates_first_among_equal_ones_is_not_degraded() {
    for seed in 0..40 {
        for bandwidth_kib in [1100, 1050, 1150, 1000, 1200] {
            assert!(
                !is_busiest_disk_degraded(seed, bandwidth_kib),
                "the busiest of six equal disks is degraded at {bandwidth_kib} KiB/s with seed {seed}"
            );
        }
    }
}
