use std::time::Duration;

use voldrain_api::{self as api, NodeState, Role, VolumeHealth};
use voldrain_reconciler::{Command, Config, Reply};
use voldrain_types::HostId;

use crate::model::Model;
use crate::operator::*;

#[test]
fn drain_moves_every_target_and_copies_nothing() {
    let mut model = Model::new(9, 3);
    model.create_fleet(270);
    model.drain(&[0, 3], "kernel", false);
    model.drain(&[3, 6], "firmware", false);
    model.wait_for_state(&[0, 3, 6], NodeState::Drained);
    assert!([0, 3, 6].iter().all(|&index| model.get_node(index).target_count == 0));
    assert!(model.list_volumes().iter().all(|volume| volume.epoch <= 2 && volume.ready));
    let counters = model.get_counters();
    assert_eq!((counters.rebuild_count, counters.delta_count, counters.failover_count), (0, 0, 0));
    assert!(model.events.iter().any(|event| event.kind == "drain" && event.actor == "operator"));
    assert!(
        model
            .events
            .iter()
            .any(|event| event.kind == "switchover" && event.message.contains("firmware, kernel"))
    );
}

#[test]
fn removing_one_label_keeps_the_others() {
    let mut model = Model::new(4, 4);
    model.cordon(&[0], "x");
    model.drain(&[0], "y", false);
    model.drain(&[0], "y", false);
    assert_eq!(model.get_node(0).drain_labels, ["y"]);
    model.uncordon(&[0], "y");
    assert_eq!(
        (model.get_node(0).state, model.get_node(0).cordon_labels),
        (NodeState::Cordoned, vec!["x".into()])
    );
}

#[test]
fn drain_finishes_after_a_controller_restart_at_any_point() {
    for step_count in (0..60).step_by(3) {
        let mut model = Model::new(6, 6);
        model.create_fleet(60);
        model.drain(&[0, 1], "patch", true);
        (0..step_count).for_each(|_| model.step());
        model.restart_controller();
        assert_eq!(model.get_node(0).drain_labels, ["patch"]);
        model.wait_for_state(&[0, 1], NodeState::Retired);
        assert_eq!(model.get_counters().failover_count, 0);
        assert!(model.check_ok_to_stop(&[0, 1]).ok);
    }
}

#[test]
fn node_is_not_drained_until_the_new_target_serves() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.cordon(&[2], "other");
    model.drain(&[0], "patch", false);
    model.wait_until("the epoch is decided", |model| model.get_volume().epoch == 2);
    model.nodes[1].is_cut_off = true;
    model.run_for(Duration::from_millis(500));
    assert_eq!((model.get_node(0).target_count, model.get_node(0).state), (0, NodeState::Draining));
    model.nodes[1].is_cut_off = false;
    model.wait_for_state(&[0], NodeState::Drained);
}

#[test]
fn volume_without_a_destination_is_a_blocker_and_keeps_serving() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.cordon(&[1, 2], "other");
    model.drain(&[0], "patch", false);
    model.run_for(Duration::from_secs(10));
    assert_eq!(model.list_blocker_reasons(0), ["no-destination"]);
    assert_eq!(
        (model.get_node(0).state, model.get_volume().health),
        (NodeState::Draining, VolumeHealth::Healthy)
    );
    model.uncordon(&[2], "other");
    model.wait_for_state(&[0], NodeState::Drained);
    assert_eq!(model.get_volume().target_node, "node-2");
}

#[test]
fn host_without_a_path_blocks_the_destination() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.set_hosts_blocked(1, true);
    model.set_hosts_blocked(2, true);
    model.drain(&[0], "patch", false);
    model.run_for(Duration::from_secs(10));
    assert_eq!(model.list_blocker_reasons(0), ["host-has-no-path"]);
    model.set_hosts_blocked(2, false);
    model.wait_for_state(&[0], NodeState::Drained);
    assert_eq!((model.get_volume().target_node.as_str(), model.get_counters().rebuild_count), ("node-2", 0));
}

#[test]
fn frozen_host_delays_only_its_own_volumes() {
    let mut model = Model::new(4, 4);
    let build = |index: usize| api::VolumeSpec {
        hosts: vec![get_host_nqn(index / 300)],
        ..build_spec(&format!("volume-{index}"), &[0, 1, 2])
    };
    model.create_volumes((0..400).map(build).collect());
    model.frozen_host = Some(HostId(1));
    model.drain(&[0], "patch", false);
    let elapsed =
        model.wait_until("the other volumes have moved", |model| model.get_node(0).target_count == 300);
    assert!(elapsed < model.config.prepare_timeout);
    model.wait_for_state(&[0], NodeState::Drained);
}

#[test]
fn retirement_does_not_wait_for_a_move_between_other_nodes() {
    let mut model = Model::new(4, 4);
    model.create_volumes(vec![api::VolumeSpec {
        hosts: vec![get_host_nqn(0)],
        ..build_spec("volume", &[0, 1, 2])
    }]);
    model.frozen_host = Some(HostId(1));
    let request = api::MoveRequest { to: get_name(1) };
    model.execute(voldrain_reconciler::Command::Move { volume: "volume".into(), request }).unwrap();
    model.drain(&[2], "patch", true);
    model.wait_for_state(&[2], NodeState::Retired);
    assert_eq!(model.get_volume().moving_to, Some(get_name(1)));
}

#[test]
fn trapped_volume_is_built_moved_and_trimmed() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[0, 1, 2]);
    model.is_copying_stalled = true;
    model.drain(&[0, 1, 2], "patch", true);
    model.run_for(Duration::from_secs(2));
    assert!((0..3).all(|index| model.list_blocker_reasons(index) == ["waiting-for-copy"]));
    model.resume_copying();
    model.wait_for_state(&[0, 1, 2], NodeState::Retired);
    model.uncordon(&[0, 1, 2], "patch");
    model.wait_until_healthy();
    assert_eq!(model.get_volume().replicas.len(), 3);
    assert_eq!((model.get_counters().rebuild_count, model.get_counters().delta_count), (1, 1));
}

#[test]
fn trapped_volume_is_built_on_a_node_that_its_host_is_connected_to() {
    let mut model = Model::new(30, 30);
    model.create_volume(&[0, 1, 2]);
    model.create_volumes(vec![build_spec("other", &[17])]);
    model.drain(&[0, 1, 2], "patch", false);
    model.wait_for_state(&[0, 1, 2], NodeState::Drained);
    assert_eq!(model.get_node(17).target_count, 2);
}

#[test]
fn only_path_that_an_absent_host_knows_is_kept_until_it_returns() {
    let mut model = Model::new(2, 2);
    model.create_volume(&[0]);
    model.run_for(Duration::from_secs(1));
    (0..2).for_each(|index| model.set_hosts_blocked(index, true));
    model.drain(&[0], "patch", true);
    model.wait_for_state(&[0], NodeState::Retired);
    model.run_for(Duration::from_secs(60));
    assert_eq!(model.get_volume().replicas.len(), 2);
    model.set_hosts_blocked(1, false);
    let elapsed =
        model.wait_until("the old replica is removed", |model| model.get_volume().replicas.len() == 1);
    assert!(elapsed >= Duration::from_secs(4), "the host had only {elapsed:?} to add the new path");
}

#[test]
fn single_replica_volume_is_copied_and_moved() {
    let mut model = Model::new(2, 2);
    model.create_volume(&[0]);
    model.drain(&[0], "patch", true);
    model.wait_for_state(&[0], NodeState::Retired);
    model.wait_until("the old replica is removed", |model| model.get_volume().replicas.len() == 1);
    assert_eq!(model.get_role(1), Some(Role::InSync));
}

#[test]
fn cancelled_drain_removes_the_half_built_replica_only() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.is_copying_stalled = true;
    model.drain(&[0, 1, 2], "patch", false);
    model.wait_until("the copy starts", |model| model.get_role(3) == Some(Role::Syncing));
    model.uncordon(&[0, 1, 2], "patch");
    model.wait_until("the copy is removed", |model| model.get_role(3).is_none());
    assert!((0..3).all(|index| model.get_role(index) == Some(Role::InSync)));
}

#[test]
fn drain_waits_for_a_resync_instead_of_copying() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.is_copying_stalled = true;
    model.kill_node(2);
    model.wait_until("the replica is dropped", |model| model.get_role(2) == Some(Role::Stale));
    model.start_node(2);
    model.wait_until("the resync starts", |model| model.get_role(2) == Some(Role::Syncing));
    model.drain(&[0, 1], "patch", false);
    model.run_for(Duration::from_secs(2));
    assert_eq!(model.list_blocker_reasons(0), ["waiting-for-resync"]);
    model.resume_copying();
    model.wait_for_state(&[0], NodeState::Drained);
    assert_eq!((model.get_volume().target_node.as_str(), model.get_counters().rebuild_count), ("node-2", 0));
}

#[test]
fn node_that_is_already_down_drains_and_retires() {
    let mut model = Model::new(5, 5);
    model.create_fleet(50);
    model.kill_node(0);
    model.drain(&[0], "patch", true);
    model.wait_for_state(&[0], NodeState::Retired);
}

/// Returns a configuration in which only the window limits a batch.
fn build_window_config() -> Config {
    let mut config = Config::default();
    config.pacing.max_preparation_spread = Duration::ZERO;
    config
}

/// Returns the sizes of the batches in which 900 targets move.
fn measure_batches(config: Config, unloaded_pause: Duration, activation_time: Duration) -> Vec<usize> {
    measure_fleet_batches(Model::with_config(30, 3, config), unloaded_pause, activation_time)
}

fn measure_fleet_batches(
    mut model: Model,
    unloaded_pause: Duration,
    activation_time: Duration,
) -> Vec<usize> {
    model.create_fleet(2700);
    model.set_pauses(unloaded_pause, activation_time);
    let wave: Vec<usize> = (0..model.nodes.len()).step_by(3).collect();
    model.drain(&wave, "patch", false);
    model.wait_for_state(&wave, NodeState::Drained);
    model.switchover_batches
}

#[test]
fn wave_is_prepared_at_a_steady_rate() {
    let batches = measure_batches(Config::default(), Duration::from_millis(1), Duration::from_millis(1));
    assert!(batches.iter().all(|&size| size <= 32) && batches.len() <= 40, "{batches:?}");
}

#[test]
fn long_pauses_shrink_the_batches() {
    let config = build_window_config();
    let fast = measure_batches(config.clone(), Duration::from_millis(1), Duration::from_millis(1));
    let slow = measure_batches(config.clone(), Duration::from_millis(1), Duration::from_millis(100));
    assert!(*fast.iter().max().unwrap() > config.pacing.initial_window);
    assert_eq!(slow[slow.len() / 2], config.pacing.min_window);
}

#[test]
fn long_pauses_leave_a_large_fleet_one_move_for_every_two_nodes() {
    let batches = measure_fleet_batches(
        Model::with_config(180, 3, build_window_config()),
        Duration::from_millis(1),
        Duration::from_millis(100),
    );
    assert_eq!(batches[batches.len() / 2], 180 / 2, "{batches:?}");
}

#[test]
fn pauses_that_are_long_without_any_load_do_not_shrink_the_batches() {
    let batches =
        measure_batches(build_window_config(), Duration::from_millis(20), Duration::from_millis(30));
    assert!(*batches.iter().max().unwrap() > Config::default().pacing.initial_window);
}

#[test]
fn dry_run_predicts_the_drain_and_changes_nothing() {
    let mut model = Model::new(12, 12);
    model.create_uneven_fleet(600, 1);
    model.run_for(Duration::from_secs(1));
    let store = model.store.clone();
    let request = api::DrainRequest {
        nodes: get_names(&[0, 1, 2, 3]),
        label: "patch".into(),
        retire: true,
        reason: None,
    };
    let plan = model.core.plan_drain(&request).unwrap();
    model.run_for(Duration::from_secs(1));
    assert_eq!(model.store, store);
    model.drain(&[0, 1, 2, 3], "patch", true);
    model.wait_for_state(&[0, 1, 2, 3], NodeState::Retired);
    let counters = model.get_counters();
    assert!(counters.rebuild_count > 0 && plan.blockers.is_empty());
    assert_eq!(
        (plan.moves.len() as u64, plan.copy_volumes.len() as u64, plan.delta_volumes.len() as u64),
        (counters.switchover_count, counters.rebuild_count, counters.delta_count)
    );
}

#[test]
fn rebalance_evens_out_targets_by_switchovers_alone() {
    let mut model = Model::new(10, 10);
    model.create_fleet(500);
    model.drain(&[0, 1], "patch", false);
    model.wait_for_state(&[0, 1], NodeState::Drained);
    model.uncordon(&[0, 1], "patch");
    let Ok(Reply::Plan(plan)) = model.execute(Command::Rebalance(Default::default())) else { panic!() };
    model.wait_until("the moves finish", |model| model.core.get_summary().pending_move_count == 0);
    assert!((0..10).all(|index| model.get_node(index).target_count == 50));
    assert!(plan.moves.len() <= 110, "{} moves", plan.moves.len());
    assert_eq!(model.get_counters().rebuild_count, 0);
}

#[test]
fn idle_cluster_commits_nothing_and_reconciles_nothing() {
    let mut model = Model::new(6, 3);
    model.create_fleet(100);
    model.run_for(Duration::from_secs(1));
    let before = (model.transaction_count, model.core.get_change_count());
    model.run_for(Duration::from_secs(60));
    assert_eq!((model.transaction_count, model.core.get_change_count()), before);
}

#[test]
fn stream_of_commands_does_not_starve_a_drain() {
    let mut model = Model::new(4, 4);
    model.create_fleet(40);
    model.drain(&[0], "patch", true);
    for index in 0..100 {
        model.apply(vec![build_spec(&format!("extra-{index}"), &[])]).unwrap();
    }
    assert_eq!(model.get_node(0).state, NodeState::Retired);
}
