//! Which nodes a rollout takes together, and when.

use std::time::Duration;

use voldrain_api::{
    self as api, HoldReason, NodeState, RolloutAction, RolloutNodePhase as Phase, RolloutSettings,
};
use voldrain_reconciler::{Command, FleetMeasurements};

use crate::model::Model;
use crate::operator::*;
use crate::rollout::{build_rollout, start_small_rollout};
use crate::rollout_gate::build_request;

fn count_planned_copies(plan: &api::RolloutPlan) -> usize {
    plan.waves.iter().map(|wave| wave.copy_volumes.len()).sum()
}

#[test]
fn waves_enclose_no_volume_where_that_is_avoidable() {
    for (node_count, volume_count, wave_size) in [(30, 300, 5), (30, 1500, 3), (300, 45_000, 10)] {
        let mut model = Model::new(node_count, node_count);
        model.create_uneven_fleet(volume_count, 3);
        let plan = model.core.plan_rollout(&build_request(wave_size, Default::default())).unwrap();
        assert_eq!((plan.waves.len(), count_planned_copies(&plan)), (node_count / wave_size as usize, 0));
    }
}

#[test]
fn dry_run_changes_nothing_and_predicts_the_waves_and_deltas() {
    let mut model = Model::new(8, 8);
    model.create_uneven_fleet(80, 5);
    let plan = model.core.plan_rollout(&build_request(2, Default::default())).unwrap();
    assert_eq!((model.core.list_rollouts(), plan.expected_wave_duration_ms), (vec![], None));
    model.start_rollout(2);
    for planned in &plan.waves {
        let wave = get_names(&model.wait_for_wave());
        assert!(
            wave.len() == 2 && planned.nodes.iter().all(|name| wave.contains(name)),
            "{wave:?} {planned:?}"
        );
        // One delta of each volume is the standing one.
        let has_delta = |volume: &api::Volume| {
            volume.replicas.iter().filter(|replica| replica.role == api::Role::Delta).count() > 1
        };
        let mut names =
            Vec::from_iter(model.list_volumes().into_iter().filter(has_delta).map(|volume| volume.name));
        let mut expected = planned.delta_volumes.clone();
        names.sort();
        expected.sort();
        assert!(!names.is_empty() && names == expected, "{names:?} {expected:?}");
        model.restart_wave();
    }
}

#[test]
fn unavoidable_copy_is_made_before_its_wave_is_drained() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[0, 1, 2]);
    let request =
        api::RolloutRequest { nodes: get_names(&[0, 1, 2]), ..build_request(3, Default::default()) };
    assert_eq!(model.core.plan_rollout(&request).unwrap().waves[0].copy_volumes, ["volume"]);
    model.is_copying_stalled = true;
    model.execute(Command::StartRollout(request)).unwrap();
    assert_eq!(model.expect_hold(HoldReason::Copying).volumes[0].volume, "volume");
    model.resume_copying();
    assert_eq!(model.finish_rollout(), [[0, 1, 2]]);
    let counters = model.get_counters();
    assert_eq!((counters.replica_move_count, counters.rebuild_count), (1, 0));
}

/// Each such volume needs a copy before the wave, so a stream of them would hold it.
#[test]
fn new_volumes_avoid_a_wave_that_waits_for_copies() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1]);
    model.create_volumes(Vec::from_iter((0..8).map(|index| build_spec(&format!("other-{index}"), &[2, 3]))));
    model.is_copying_stalled = true;
    let request = api::RolloutRequest { nodes: get_names(&[0, 1]), ..build_request(2, Default::default()) };
    model.execute(Command::StartRollout(request)).unwrap();
    assert_eq!(model.expect_hold(HoldReason::Copying).volumes.len(), 1);
    model
        .apply(vec![api::VolumeSpec {
            replicas: Some(2),
            replica_nodes: Default::default(),
            ..build_spec("new", &[])
        }])
        .unwrap();
    model.run_for(Duration::from_secs(5));
    assert_eq!(
        model.expect_hold(HoldReason::Copying).volumes.len(),
        1,
        "a new volume lies wholly inside the next wave"
    );
    model.cordon(&[2, 3], "full");
    model.apply(vec![api::VolumeSpec { replicas: Some(2), ..build_spec("enclosed", &[]) }]).unwrap();
}

#[test]
fn copy_for_the_next_wave_overlaps_the_current_one() {
    let mut model = Model::new(4, 4);
    model.create_volumes(vec![build_spec("volume", &[1])]);
    model.execute(build_rollout("patch", &[0, 1])).unwrap();
    assert_eq!(model.wait_for_wave(), [0]);
    model.wait_until("the replica has left node 1", |model| model.get_role(1).is_none());
    assert_eq!(model.finish_rollout(), [[0], [1]]);
    assert_eq!(model.get_counters().replica_move_count, 1);
}

#[test]
fn single_replica_volume_whose_host_is_absent_does_not_delay_its_wave() {
    let mut model = Model::new(3, 3);
    model.create_volumes(vec![build_spec("volume", &[0])]);
    (0..3).for_each(|index| model.set_hosts_blocked(index, true));
    model.execute(build_rollout("patch", &[0])).unwrap();
    assert_eq!(model.finish_rollout(), [[0]]);
    // The host's only known path remains for its return.
    assert!(model.get_role(0).is_some());
}

#[test]
fn wave_that_could_never_retire_is_refused_before_any_label() {
    let mut model = Model::new(9, 9);
    model.create_fleet(30);
    let error = model.execute(Command::StartRollout(build_request(10, Default::default()))).unwrap_err();
    assert!(error.message.contains("leaves 0 of 9 nodes") && error.message.ends_with("at most 7"), "{error}");
    assert_eq!((model.core.list_rollouts(), model.core.list_drains()), (vec![], vec![]));
    model.start_rollout(7);
    assert_eq!(model.finish_rollout().concat().len(), 9);
}

#[test]
fn wave_that_cannot_retire_now_is_held_without_labels() {
    let mut model = Model::new(3, 3);
    model.create_fleet(10);
    model.drain(&[2], "firmware", true);
    model.wait_for_state(&[2], NodeState::Retired);
    model.execute(build_rollout("patch", &[0])).unwrap();
    assert_eq!(model.expect_hold(HoldReason::Blocked).volumes[0].reason, "no-delta-node");
    model.uncordon(&[2], "firmware");
    assert_eq!(model.finish_rollout(), [[0]]);
}

#[test]
fn rollout_passes_over_held_nodes_and_returns_to_them_in_one_wave() {
    let (mut model, first_wave) = start_small_rollout();
    let last_node = model.list_nodes_in_phase(Phase::Pending).pop().unwrap();
    let mut held = [first_wave[0], last_node];
    model.drain(&held, "firmware", true);
    model.wait_for_state(&held, NodeState::Retired);
    let mut restarted = Vec::new();
    while restarted.len() < 4 {
        restarted.extend(model.restart_wave());
    }
    assert!(restarted.iter().all(|index| !held.contains(index)), "{restarted:?}");
    let hold = model.expect_hold(HoldReason::NodesUnavailable);
    assert!(hold.message.contains("it has the label firmware of operator"), "{hold:?}");
    model.uncordon(&held, "firmware");
    let mut waves = model.finish_rollout();
    held.sort();
    waves[0].sort();
    assert_eq!(waves, [held]);
}

#[test]
fn node_that_stays_held_is_left_behind_after_the_late_node_timeout() {
    let mut model = Model::new(6, 6);
    model.create_fleet(30);
    model.drain(&[2], "firmware", false);
    model.start_rollout(2);
    assert_eq!(model.finish_rollout().concat().len(), 5);
    assert_eq!(
        (model.list_nodes_in_phase(Phase::Skipped), model.get_node(2).drain_labels),
        (vec![2], vec!["firmware".into()])
    );
}

#[test]
fn rollouts_over_different_nodes_coexist() {
    let mut model = Model::new(6, 6);
    model.create_fleet(60);
    model.execute(build_rollout("other", &[0, 1])).unwrap();
    model.wait_until("a node is retired", |model| model.core.list_drains()[0].state == NodeState::Retired);
    let error = model.execute(build_rollout("patch", &[1, 2])).unwrap_err();
    assert!(error.message.contains("rollout other is unfinished, and has yet to restart node-1;"), "{error}");
    model.execute(build_rollout("patch", &[2, 3])).unwrap();
    model.restart_controller();
    assert_eq!(model.finish_rollout().len(), 2);
    // Finished rollouts do not displace an unfinished one from the store.
    for index in 0..20 {
        let label = format!("aborted-{index}");
        model.execute(build_rollout(&label, &[5])).unwrap();
        model.execute(Command::UpdateRollout { label, action: RolloutAction::Abort }).unwrap();
    }
    model.restart_controller();
    assert_eq!(model.core.list_rollouts().len(), 16);
    assert_eq!(model.core.get_rollout("other").unwrap().state, api::RolloutState::Running);
}

#[test]
fn wave_takes_one_control_plane_machine_and_none_while_the_quorum_is_at_risk() {
    let mut model = Model::new(9, 3);
    model.create_fleet(45);
    let measure = |is_store_quorum_at_risk| FleetMeasurements {
        control_plane_hosts: vec!["node-0.example.com".into(), "node-3".into()],
        is_store_quorum_at_risk,
        ..Default::default()
    };
    model.core.set_measurements(measure(true));
    let settings = RolloutSettings { control_plane_hosts: get_names(&[6]), ..Default::default() };
    model.execute(Command::StartRollout(build_request(3, settings))).unwrap();
    let mut restarted = Vec::new();
    while restarted.len() < 6 {
        restarted.extend(model.restart_wave());
    }
    assert!(restarted.iter().all(|index| index % 3 != 0), "{restarted:?}");
    assert!(model.expect_hold(HoldReason::NodesUnavailable).message.contains("etcd cannot spare a member"));
    model.core.set_measurements(measure(false));
    model.run_for(Duration::from_secs(1));
    assert_eq!(Vec::from_iter(model.finish_rollout().iter().map(Vec::len)), [1, 1, 1]);
}

#[test]
fn rollout_of_daemons_alone_does_not_wait_for_the_control_plane() {
    let mut model = Model::new(9, 3);
    model.create_fleet(45);
    model.core.set_measurements(FleetMeasurements {
        control_plane_hosts: get_names(&[0, 3, 6]),
        is_store_quorum_at_risk: true,
        ..Default::default()
    });
    let settings = RolloutSettings { daemon_only: true, ..Default::default() };
    let mut request = build_request(3, settings);
    request.nodes = get_names(&[0, 3, 6]);
    model.execute(Command::StartRollout(request)).unwrap();
    let mut wave = model.wait_for_wave();
    wave.sort_unstable();
    assert_eq!(wave, [0, 3, 6]);
}

#[test]
fn machine_of_the_only_controller_is_ok_to_stop_only_once_it_is_retired() {
    let mut model = Model::new(4, 4);
    model.create_fleet(20);
    model.nodes[0].replication_endpoint.address = "192.0.2.1".into();
    model.close_stream(0);
    let control_plane_hosts = vec!["192.0.2.1".into()];
    model.core.set_measurements(FleetMeasurements {
        control_plane_hosts,
        is_only_controller: true,
        ..Default::default()
    });
    model.wait_until_healthy();
    model.run_for(Duration::from_secs(1));
    let answer = model.check_ok_to_stop(&[0]);
    assert!(!answer.ok && answer.control_plane_risk.unwrap().contains("node-0 runs the only controller"));
    model.drain(&[1], "patch", false);
    model.wait_for_state(&[1], NodeState::Drained);
    assert!(model.get_node(1).retire_labels.is_empty());
    model.drain(&[0, 1], "patch", false);
    model.wait_for_state(&[0, 1], NodeState::Retired);
    assert!(model.check_ok_to_stop(&[0, 1]).ok);
}

#[test]
fn disabled_health_gate_does_not_exempt_the_control_plane() {
    let mut model = Model::new(4, 4);
    model.create_fleet(20);
    let measure = |is_store_quorum_at_risk| FleetMeasurements {
        control_plane_hosts: get_names(&[0]),
        is_store_quorum_at_risk,
        ..Default::default()
    };
    model.core.set_measurements(measure(true));
    let settings = RolloutSettings { health_gate_disabled: true, ..Default::default() };
    let request = api::RolloutRequest { nodes: get_names(&[0]), ..build_request(1, settings) };
    model.execute(Command::StartRollout(request)).unwrap();
    model.expect_hold(HoldReason::NodesUnavailable);
    model.core.set_measurements(measure(false));
    assert_eq!(model.finish_rollout(), [[0]]);
}

#[test]
fn control_plane_machine_is_not_ok_to_stop_while_another_is_down_or_retired() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[3, 4, 5]);
    model.core.set_measurements(FleetMeasurements {
        control_plane_hosts: get_names(&[0, 1, 2]),
        ..Default::default()
    });
    let assert_refusal = |model: &mut Model, is_refused: bool| {
        model.run_for(Duration::from_secs(5));
        let answer = model.check_ok_to_stop(&[0]);
        assert_eq!(answer.ok, !is_refused);
        assert_eq!(answer.control_plane_risk.is_some_and(|risk| risk.contains("like node-1")), is_refused);
        assert!(model.check_ok_to_stop(&[3]).ok);
    };
    model.kill_node(1);
    assert_refusal(&mut model, true);
    model.start_node(1);
    assert_refusal(&mut model, false);
    model.drain(&[1], "firmware", true);
    assert_refusal(&mut model, true);
}

#[test]
fn machine_of_the_only_etcd_member_is_ok_to_stop_only_once_it_is_retired() {
    let mut model = Model::new(4, 4);
    model.create_fleet(20);
    model.core.set_measurements(FleetMeasurements {
        etcd_hosts: get_names(&[0]),
        is_only_etcd_member: true,
        ..Default::default()
    });
    assert!(model.check_ok_to_stop(&[0]).control_plane_risk.unwrap().contains("the only etcd member"));
    model.drain(&[0], "patch", false);
    model.wait_for_state(&[0], NodeState::Retired);
    assert!(model.check_ok_to_stop(&[0]).ok);
}

/// Such a node could not show that it got SIGTERM, so the exit code 255 would fail its command.
#[test]
fn machine_of_the_only_controller_shares_no_wave_with_a_node_that_keeps_no_stop_marker() {
    for (has_ephemeral_disks, expected) in [(false, 3), (true, 1)] {
        let mut model = Model::new(6, 6);
        model.nodes[1].has_ephemeral_disks = has_ephemeral_disks;
        model.kill_node(1);
        model.start_node(1);
        model.run_for(Duration::from_secs(10));
        model.create_fleet(20);
        model.core.set_measurements(FleetMeasurements {
            control_plane_hosts: get_names(&[0]),
            is_only_controller: true,
            ..Default::default()
        });
        let plan = model.core.plan_rollout(&build_request(3, Default::default())).unwrap();
        let wave = plan.waves.iter().find(|wave| wave.nodes.contains(&get_name(0))).unwrap();
        assert_eq!(wave.nodes.len(), expected, "the controller's wave is {:?}", wave.nodes);
    }
}
