//! A late member is masked, and every promise holds meanwhile.

use std::time::Duration;

use rayon::prelude::*;
use voldrain_api::{NodeState, Role};
use voldrain_history::Operation;
use voldrain_replication::Safeguard;
use voldrain_sim::Machine::{Controller, Host, Node};
use voldrain_sim::{Failure, Settings, World, run_stalls};

use crate::script::*;

const STALL: Duration = Duration::from_millis(300);

fn create_demotion_settings() -> Settings {
    Settings { allows_demotion: true, ..create_settings(0) }
}

fn check_script_with(settings: Settings, script: impl Fn(&mut World) -> Outcome + Sync) {
    (0..8).into_par_iter().for_each(|seed| {
        run_script(Settings { seed, ..settings }, &script).unwrap_or_else(|failure| panic!("{failure}"))
    });
}

/// Requires `script` to pass, and to give a wrong result once `safeguard` is removed.
fn check_counterexample_with(
    settings: Settings,
    safeguard: Safeguard,
    script: impl Fn(&mut World) -> Outcome + Sync,
) {
    check_script_with(settings, &script);
    let violation = (0..20).find_map(|seed| {
        let result = run_script(Settings { seed, removed_safeguard: Some(safeguard), ..settings }, &script);
        result.err().filter(|failure| failure.is_safety_violation)
    });
    println!("{}", violation.unwrap_or_else(|| panic!("the script passes without {safeguard:?}")));
}

fn check_demotion_script(script: impl Fn(&mut World) -> Outcome + Sync) {
    check_script_with(create_demotion_settings(), script);
}

fn check_demotion_counterexample(safeguard: Safeguard, script: impl Fn(&mut World) -> Outcome + Sync) {
    check_counterexample_with(create_demotion_settings(), safeguard, script);
}

fn list_lagging_nodes(world: &World) -> Vec<String> {
    world.get_volume(0).unwrap().lag.map(|lag| lag.nodes).unwrap_or_default()
}

/// Leaves node 2 cut off from the target, without an acknowledged write of block 0.
fn demote_node_2(world: &mut World) -> Outcome {
    world.block_traffic(Node(0), Node(2));
    write_block(world, 0)?;
    assert_eq!(list_lagging_nodes(world), ["node-2"]);
    Ok(())
}

fn fail_over_under_new_leader(world: &mut World) -> Outcome {
    world.kill_controller(0);
    world.cut_power(0);
    world.start_controller(0);
    wait_for_failover(world)?;
    read_block(world, 1)
}

fn check_stall_is_masked(set_stalled: impl Fn(&mut World, bool) + Sync) {
    check_demotion_script(|world| {
        write_blocks(world, 0..BLOCK_COUNT)?;
        // Only one read in twenty may be repeated.
        world.set_loading(true);
        world.run_for(seconds(8))?;
        (0..3).for_each(|node| world.evict_caches(node));
        let (coverage, epoch) = (world.get_coverage(), world.get_volume(0).unwrap().epoch);
        set_stalled(world, true);
        world.run_for(STALL)?;
        set_stalled(world, false);
        world.run_for(STALL)?;
        world.check_no_error_within(Duration::from_millis(30))?;
        world.set_loading(false);
        world.run_for(STALL)?;
        assert_eq!(world.get_coverage().dropped_replica_count, coverage.dropped_replica_count);
        assert_eq!(world.get_volume(0).unwrap().epoch, epoch);
        assert_eq!(list_lagging_nodes(world), Vec::<String>::new());
        Ok(())
    });
}

#[test]
fn stall_of_the_node_of_a_follower_is_masked() {
    check_stall_is_masked(|world, is_stalled| world.set_machine_stalled(2, is_stalled));
}

#[test]
fn stall_of_the_disk_of_a_follower_is_masked() {
    check_stall_is_masked(|world, is_stalled| world.set_disk_hung(2, is_stalled));
}

#[test]
fn stall_of_the_disk_of_the_target_is_masked() {
    check_stall_is_masked(|world, is_stalled| world.set_disk_hung(0, is_stalled));
}

#[test]
fn backlog_that_a_stall_leaves_on_a_busy_disk_is_masked() {
    const VOLUME_COUNT: usize = 60;
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = World::new(Settings { seed, ..create_demotion_settings() });
        let shapes =
            Vec::from_iter((0..VOLUME_COUNT).map(|index| create_shape(&[index % 2, 1 - index % 2, 2])));
        world.create_volumes(&shapes).unwrap();
        world.run_for(seconds(3)).unwrap();
        world.set_disk_bandwidth(2, 48 << 20);
        for step in 0..600 {
            world.set_disk_hung(2, (200..350).contains(&step));
            world.submit_request(
                0,
                step * step / 7 % VOLUME_COUNT,
                Operation::Write,
                step as u64 % BLOCK_COUNT,
            );
            world.run_for(Duration::from_millis(2)).unwrap();
        }
        world.wait_for_idle_hosts().unwrap();
        world.check_no_error_within(Duration::from_millis(20)).unwrap();
    });
}

#[test]
fn write_that_the_full_window_of_a_stalled_disk_refuses_is_masked() {
    const VOLUME_COUNT: usize = 16;
    (0..4).into_par_iter().for_each(|seed| {
        let mut world =
            World::new(Settings { seed, min_window_bytes: Some(4 << 10), ..create_demotion_settings() });
        world.create_volumes(&vec![create_shape(&[0, 1, 2]); VOLUME_COUNT]).unwrap();
        world.run_for(seconds(3)).unwrap();
        world.set_disk_hung(2, true);
        // Each volume is idle until its write arrives, so the later ones find the window full.
        for volume_index in 0..VOLUME_COUNT {
            world.submit_request(0, volume_index, Operation::Write, 0);
            world.run_for(STALL / VOLUME_COUNT as u32).unwrap();
        }
        world.set_disk_hung(2, false);
        world.wait_for_idle_hosts().unwrap();
        world.check_no_error_within(Duration::from_millis(15)).unwrap();
    });
}

/// Freezes `nodes` under load for `duration`, and returns the counts of failovers and of dropped replicas.
fn freeze_nodes(world: &mut World, nodes: &[usize], duration: Duration) -> Result<(u64, u64), Failure> {
    world.set_loading(true);
    world.run_for(seconds(3))?;
    nodes.iter().for_each(|node| world.set_paused(Node(*node), true));
    world.run_for(duration)?;
    nodes.iter().for_each(|node| world.set_paused(Node(*node), false));
    world.run_for(seconds(2))?;
    Ok((world.get_coverage().failover_count, world.get_coverage().dropped_replica_count))
}

#[test]
fn stalled_target_is_replaced_and_keeps_its_replica() {
    check_demotion_script(|world| {
        assert_eq!(freeze_nodes(world, &[0], seconds(1))?, (1, 0));
        world.check_no_error_within(Duration::from_millis(550))
    });
}

#[test]
fn target_stays_through_a_short_stall_and_one_that_another_node_shares() {
    for (nodes, duration) in [(&[0][..], Duration::from_millis(290)), (&[0, 5], 2 * STALL)] {
        check_demotion_script(|world| {
            assert_eq!(freeze_nodes(world, nodes, duration)?, (0, 0));
            Ok(())
        });
    }
}

#[test]
fn writes_wait_for_a_late_member_without_a_leader() {
    check_demotion_script(|world| {
        world.kill_controller(0);
        world.set_disk_hung(2, true);
        check_stall(world, 0, Operation::Write)
    });
}

#[test]
fn writes_wait_for_a_second_late_member() {
    check_demotion_script(|world| {
        demote_node_2(world)?;
        world.set_disk_hung(1, true);
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(STALL)?;
        assert_eq!(world.count_requests_in_flight(0), 1);
        Ok(())
    });
}

#[test]
fn read_sees_a_write_that_the_demoted_member_lacks() {
    check_demotion_counterexample(Safeguard::ReadOverlay, |world| {
        demote_node_2(world)?;
        read_block(world, 1)
    });
}

#[test]
fn demoted_member_does_not_continue_alone() {
    for safeguard in [Safeguard::InheritedLag, Safeguard::LaggingLogChoice] {
        check_demotion_counterexample(safeguard, |world| {
            world.drain(&[1], false)?;
            demote_node_2(world)?;
            // Node 1 has restarted, so node 2 is the only trusted member.
            (0..2).for_each(|node| world.cut_power(node));
            world.block_traffic(Node(2), Node(1));
            world.start_node(1);
            world.run_for(seconds(3))?;
            check_stall(world, 1, Operation::Read)
        });
    }
}

#[test]
fn demoted_member_does_not_continue_beside_an_empty_one() {
    check_demotion_counterexample(Safeguard::TrustedAnswers, |world| {
        demote_node_2(world)?;
        (0..2).for_each(|node| world.cut_power(node));
        world.erase_disk(1);
        world.start_node(1);
        world.run_for(seconds(3))?;
        check_stall(world, 1, Operation::Read)
    });
}

#[test]
fn volume_names_the_lagging_survivor_and_waits_for_another_member() {
    check_demotion_script(|world| {
        demote_node_2(world)?;
        (0..2).for_each(|node| world.cut_power(node));
        check_stall(world, 1, Operation::Read)?;
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(
            message.contains("the replica on node-2 lags") && !message.contains("replace node"),
            "{message}"
        );
        Ok(())
    });
}

#[test]
fn lost_disk_of_the_target_is_replaced_without_loss_beside_a_lagging_and_a_restarted_member() {
    check_demotion_script(|world| {
        demote_node_2(world)?;
        (0..2).for_each(|node| world.cut_power(node));
        world.start_node(1);
        check_stall(world, 1, Operation::Read)?;
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(message.contains("`voldrain replace node node-0`"), "{message}");
        world.lose_disk(0);
        world.declare_disk_lost(0)?;
        wait_for_failover(world)?;
        read_block(world, 1)
    });
}

#[test]
fn in_sync_survivor_resumes_alone() {
    check_demotion_script(|world| {
        demote_node_2(world)?;
        [0, 2].into_iter().for_each(|node| world.cut_power(node));
        wait_for_failover(world)?;
        read_block(world, 1)
    });
}

#[test]
fn new_leader_fails_over_with_two_members_although_the_target_has_not_reported() {
    check_demotion_counterexample(Safeguard::UnknownLagAfterElection, |world| {
        demote_node_2(world)?;
        fail_over_under_new_leader(world)
    });
}

#[test]
fn new_leader_knows_the_member_that_lagged_when_demotion_was_disallowed() {
    check_demotion_counterexample(Safeguard::RecordedLag, |world| {
        demote_node_2(world)?;
        world.disallow_demotion()?;
        fail_over_under_new_leader(world)
    });
}

#[test]
fn member_that_stalls_again_under_its_grant_is_still_reported() {
    check_demotion_counterexample(Safeguard::ReportEndsGrant, |world| {
        for duration in [STALL / 10, STALL] {
            world.set_machine_stalled(2, true);
            world.submit_request(0, 0, Operation::Write, 0);
            world.run_for(duration)?;
            world.set_machine_stalled(2, false);
            world.run_for(STALL / 20)?;
        }
        Ok(())
    });
}

#[test]
fn no_write_is_acknowledged_early_while_a_new_epoch_is_being_committed() {
    check_demotion_counterexample(Safeguard::DemotionGrant, |world| {
        let epoch = world.get_volume(0).unwrap().epoch;
        world.submit_move(0, 1);
        world.run_until(STALL, |world| {
            (world.get_volume(0)?.epoch == epoch).then(|| "the switchover has not started".to_owned())
        })?;
        world.cut_off_store(0, seconds(1));
        world.block_traffic(Node(0), Node(2));
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(STALL)
    });
}

#[test]
fn retirement_waits_for_the_readmission_of_another_member() {
    check_demotion_script(|world| {
        demote_node_2(world)?;
        world.drain(&[1], true)?;
        world.run_for(STALL)?;
        let replicas = world.get_volume(0).unwrap().replicas;
        let has_delta = replicas.iter().any(|replica| replica.role == Role::Delta);
        assert!(replicas[1].role == Role::InSync || has_delta, "{replicas:?}");
        world.heal_network();
        world.wait_for_node_state(&[1], NodeState::Retired)
    });
}

#[test]
fn busy_target_moves_to_a_slow_member_that_keeps_stalling() {
    check_demotion_script(|world| {
        world.set_machine_delay(2, STALL / 10);
        world.set_deep_writes(0, &[0], 8, 1);
        let has_moved = (0..20).try_fold(false, |has_moved, round| {
            if has_moved {
                return Ok(true);
            } else if round == 3 {
                assert_eq!(list_lagging_nodes(world), ["node-2"]);
                world.submit_move(0, 2);
            }
            world.run_for(STALL)?;
            world.set_paused(Node(2), true);
            world.run_for(STALL)?;
            world.set_paused(Node(2), false);
            Ok(world.get_volume(0).unwrap().target_node == "node-2")
        })?;
        assert!(
            has_moved,
            "{:?}",
            world.get_volume(0).map(|volume| (volume.lag, volume.moving_to, volume.message))
        );
        world.set_deep_writes(0, &[], 0, 0);
        Ok(())
    });
}

#[test]
fn no_write_is_acknowledged_before_the_grant_arrives() {
    check_demotion_counterexample(Safeguard::DemotionReply, |world| {
        world.block_traffic(Node(0), Controller(0));
        world.block_traffic(Node(0), Node(2));
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(STALL)
    });
}

#[test]
fn no_write_is_acknowledged_early_while_a_drop_is_being_committed() {
    check_demotion_counterexample(Safeguard::DemotionGrant, |world| {
        world.cut_off_store(0, seconds(1));
        world.submit_drain(&[1], true);
        world.run_for(STALL)?;
        world.block_traffic(Node(0), Node(2));
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(STALL)
    });
}

#[test]
fn grant_for_an_earlier_request_demotes_no_other_member() {
    check_demotion_counterexample(Safeguard::LatestGrant, |world| {
        world.set_paused(Controller(0), true);
        for node in [2, 1] {
            world.set_machine_stalled(node, true);
            world.submit_request(0, 0, Operation::Write, 0);
            world.run_for(STALL / 10)?;
            world.set_machine_stalled(2, false);
            world.run_for(STALL / 10)?;
        }
        world.set_paused(Controller(0), false);
        world.run_for(STALL)?;
        world.set_machine_stalled(1, false);
        Ok(())
    });
}

#[test]
fn member_lags_until_it_has_every_acknowledged_write() {
    check_demotion_counterexample(Safeguard::InSyncReadmission, |world| {
        demote_node_2(world)?;
        world.run_for(STALL)
    });
}

#[test]
fn member_is_promoted_only_with_every_acknowledged_write() {
    check_demotion_counterexample(Safeguard::InSyncPromotion, |world| {
        // The new member is too slow to be awaited, until the volume needs it.
        (3..6).for_each(|node| world.set_disk_delay(node, STALL / 3..STALL / 2));
        world.set_replica_count(4)?;
        world.run_for(seconds(3))?;
        (3..6).for_each(|node| world.block_traffic(Node(0), Node(node)));
        demote_node_2(world)?;
        (1..3).for_each(|node| world.kill_node(node));
        world.run_for(2 * STALL)
    });
}

#[test]
fn demoted_member_does_not_continue_beside_two_empty_ones() {
    let run = |removed_safeguard| {
        let mut world =
            start_world(Settings { allows_demotion: true, removed_safeguard, ..create_settings(0) })?;
        demote_node_2(&mut world)?;
        (0..2).for_each(|node| world.cut_power(node));
        for node in 0..2 {
            world.erase_disk(node);
            world.start_node(node);
        }
        world.heal_network();
        world.run_for(seconds(3))?;
        check_stall(&mut world, 1, Operation::Read)
    };
    run(None).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(run(Some(Safeguard::NonEmptyAnswers)).is_err_and(|failure| failure.is_safety_violation));
}

#[test]
fn old_disk_is_trusted_only_with_every_acknowledged_write() {
    check_demotion_counterexample(Safeguard::InSyncTrust, |world| {
        world.run_for(seconds(2))?;
        world.copy_disk(1);
        demote_node_2(world)?;
        world.kill_node(1);
        world.roll_back_disk(1);
        // The request that resumes the log of node 1 arrives, and the write behind it does not.
        world.set_link_bandwidth(1, 8 << 10);
        world.start_node(1);
        world.run_for(STALL)?;
        world.cut_power(0);
        world.reset_connections(Node(1));
        world.set_link_bandwidth(1, 1 << 30);
        world.submit_request(1, 0, Operation::Read, 0);
        world.run_for(seconds(5))
    });
}

#[test]
fn inherited_member_lags_until_it_has_the_first_entry_of_the_epoch() {
    check_demotion_counterexample(Safeguard::FirstEntryReadmission, |world| {
        demote_node_2(world)?;
        (0..2).for_each(|node| world.cut_power(node));
        world.block_traffic(Node(2), Node(1));
        world.start_node(1);
        world.run_for(seconds(3))?;
        check_stall(world, 1, Operation::Read)
    });
}

#[test]
fn one_of_four_members_is_demoted_at_a_time() {
    check_demotion_counterexample(Safeguard::SingleGrant, |world| {
        world.set_replica_count(4)?;
        world.wait_for_volume(|volume| {
            volume.replicas.iter().filter(|replica| replica.role == Role::InSync).count() == 4
        })?;
        demote_node_2(world)?;
        world.block_traffic(Node(0), Node(1));
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(STALL)
    });
}

#[test]
fn fenced_target_answers_no_read_that_only_a_follower_confirms() {
    check_demotion_counterexample(Safeguard::LocalConfirmation, |world| {
        // Node 2 takes the target. Node 0 learns that only from the fence of its replica, and node 1 not at all.
        world.drain(&[1], false)?;
        world.drop_handoffs();
        for host in 0..2 {
            world.block_traffic(Node(0), Host(host));
            world.submit_request(host, 0, Operation::Read, 1);
        }
        world.run_for(Duration::from_millis(420))?;
        world.block_connections(Node(0), Node(2));
        world.submit_request(0, 0, Operation::Write, 1);
        world.run_for(STALL / 10)?;
        (0..2).for_each(|node| world.block_traffic(Controller(0), Node(node)));
        for _ in 0..5000 {
            if world.get_volume(0).unwrap().target_node == "node-0" {
                world.run_for(Duration::from_micros(100))?;
            }
        }
        world.block_connections(Node(2), Node(1));
        world.block_connections(Host(1), Node(2));
        world.unblock_traffic(Host(1), Node(0));
        // The first write may still reach the old target.
        (0..2).try_for_each(|_| write_block(world, 0))?;
        world.submit_request(1, 0, Operation::Read, 0);
        world.run_for(STALL)
    });
}

#[test]
fn repeated_report_does_not_erase_a_later_grant() {
    check_demotion_counterexample(Safeguard::ReportCounter, |world| {
        demote_node_2(world)?;
        world.repeat_first_lag_reports(0);
        world.run_for(STALL)
    });
}

#[test]
fn lagging_member_does_not_count_when_another_is_dropped() {
    check_demotion_counterexample(Safeguard::InSyncDrop, |world| {
        demote_node_2(world)?;
        world.kill_node(1);
        world.run_for(STALL)
    });
}

/// Pauses controller 0, which believes that it still leads when controller 1 has replaced it.
fn depose_first_leader(world: &mut World) -> Outcome {
    world.cut_off_store(0, seconds(30));
    world.set_paused(Controller(0), true);
    world.run_for(seconds(4))
}

#[test]
fn target_gets_no_grant_from_a_deposed_leader() {
    let settings = Settings { controller_count: 2, ..create_demotion_settings() };
    check_counterexample_with(settings, Safeguard::SingleLeaderStream, |world| {
        (1..6).for_each(|node| world.block_traffic(Node(node), Controller(0)));
        depose_first_leader(world)?;
        world.set_paused(Controller(0), false);
        world.block_traffic(Node(0), Node(2));
        world.submit_request(0, 0, Operation::Write, 0);
        world.run_for(STALL)?;
        world.kill_controller(0);
        Ok(())
    });
}

#[test]
fn deposed_leader_lets_no_ephemeral_disk_go_that_a_later_grant_needs() {
    let settings = Settings { controller_count: 2, ..create_demotion_settings() };
    check_counterexample_with(settings, Safeguard::UncertainCopy, |world| {
        world.declare_ephemeral_disks();
        world.kill_node(1);
        world.start_node(1);
        world.run_for(seconds(3))?;
        world.wait_for_healthy_volumes()?;
        depose_first_leader(world)?;
        demote_node_2(world)?;
        world.check_stop_of_ephemeral_node(0, 1);
        world.kill_controller(0);
        world.run_for(STALL)
    });
}

#[test]
fn every_promise_holds_amid_stalls_crashes_and_changes_of_leader() {
    let run = |seed| run_stalls(Settings::from_seed(seed)).unwrap_or_else(|failure| panic!("{failure}"));
    let early_write_count: u64 = (0..30).into_par_iter().map(|seed| run(seed).early_write_count).sum();
    assert!(early_write_count >= 500, "only {early_write_count} writes were acknowledged early");
}

/// Returns the longest request and the request count of six busy volumes, all of which have a replica behind the slow link
/// of node 2.
fn measure_volumes_beside_slow_link(
    settings: Settings,
    depth: usize,
    block_count: u32,
) -> Result<(Duration, u64), Failure> {
    let mut world = World::new(settings);
    world
        .create_volumes(&Vec::from_iter((0..6).map(|index| create_shape(&[index % 2, 1 - index % 2, 2]))))?;
    world.run_for(seconds(3))?;
    for (node, bytes_per_second) in [(0, 8 << 20), (1, 8 << 20), (2, 1 << 20)] {
        world.set_link_bandwidth(node, bytes_per_second);
    }
    world.set_deep_writes(0, &Vec::from_iter(0..6), depth, block_count);
    world.run_for(seconds(10))?;
    world.set_deep_writes(0, &[], 0, 0);
    world.wait_for_idle_hosts()?;
    Ok((world.take_max_latency(), world.get_coverage().request_count))
}

#[test]
fn demotion_does_not_lengthen_the_pause_beside_a_saturated_link() {
    let loads = [(4, 1, Some(8 << 10)), (32, 1, None), (4, 8, None)];
    loads.into_par_iter().for_each(|load @ (depth, block_count, min_window_bytes)| {
        let [without, with] = [false, true].map(|allows_demotion| {
            let settings = Settings { allows_demotion, min_window_bytes, ..create_settings(0) };
            measure_volumes_beside_slow_link(settings, depth, block_count).unwrap()
        });
        assert!(
            with.0 < 2 * without.0 && with.1 * 100 >= without.1 * 95,
            "demotion has turned the longest request and the request count {without:?} into {with:?} for {load:?}"
        );
    });
}
