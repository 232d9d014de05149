use std::time::Duration;

use voldrain_api::{NodeState, Role, VolumeHealth};
use voldrain_types::control::NodeMessage;

use crate::model::Model;
use crate::operator::*;

/// Returns a cluster whose volume runs on node 0 and a delta, with nodes 1 and 2 retired.
fn retire_two_replicas() -> (Model, usize) {
    let mut model = Model::new(6, 6);
    model.create_volume_without_demotion(&[0, 1, 2]);
    model.drain(&[1, 2], "patch", true);
    model.wait_for_state(&[1, 2], NodeState::Retired);
    let delta = model.find_node_with_role(Role::Delta).unwrap();
    (model, delta)
}

#[test]
fn retirement_outlasts_restarts_of_the_controller_and_the_node() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[0], "patch", true);
    model.wait_for_state(&[0], NodeState::Retired);
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    assert_eq!((model.get_node(0).state, model.get_role(0)), (NodeState::Retired, Some(Role::Stale)));
    model.kill_node(0);
    model.start_node(0);
    model.run_for(Duration::from_secs(10));
    assert_eq!((model.get_node(0).state, model.get_role(0)), (NodeState::Retired, Some(Role::Stale)));
    let message = model.get_volume().message.unwrap();
    assert!(message.contains("node-0 catches up once these labels are removed: patch"), "{message}");
    model.uncordon(&[0], "patch");
    model.wait_until_healthy();
}

#[test]
fn retirement_lasts_until_the_last_label_that_asked_for_it_is_removed() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[1], "kernel", true);
    model.drain(&[1], "firmware", true);
    model.drain(&[1], "firmware", false);
    model.drain(&[1], "inspection", false);
    model.wait_for_state(&[1], NodeState::Retired);
    model.uncordon(&[1], "kernel");
    model.run_for(Duration::from_secs(2));
    assert_eq!(model.get_node(1).state, NodeState::Retired);
    model.uncordon(&[1], "firmware");
    model.wait_until_healthy();
    assert_eq!(model.get_node(1).state, NodeState::Drained);
}

#[test]
fn node_is_not_retired_until_the_target_has_seen_the_drop() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.nodes[0].is_cut_off = true;
    model.drain(&[1], "patch", true);
    model.run_for(Duration::from_millis(400));
    assert_eq!((model.get_role(1), model.get_node(1).state), (Some(Role::Stale), NodeState::Drained));
    model.nodes[0].is_cut_off = false;
    model.wait_for_state(&[1], NodeState::Retired);
}

#[test]
fn delta_is_kept_until_two_full_replicas_are_in_sync() {
    let (mut model, delta) = retire_two_replicas();
    model.is_copying_stalled = true;
    model.uncordon(&[1], "patch");
    model.run_for(Duration::from_secs(5));
    assert_eq!((model.get_role(1), model.get_role(delta)), (Some(Role::Syncing), Some(Role::Delta)));
    model.resume_copying();
    model.wait_until("the delta is removed", |model| model.get_role(delta).is_none());
    assert_eq!((model.get_role(1), model.get_counters().rebuild_count), (Some(Role::InSync), 0));
}

#[test]
fn lost_delta_is_replaced_and_kept() {
    let (mut model, delta) = retire_two_replicas();
    model.kill_node(delta);
    model.wait_until("the delta is replaced", |model| model.find_node_with_role(Role::Delta) != Some(delta));
    model.start_node(delta);
    model.run_for(Duration::from_secs(5));
    assert_eq!(
        (model.get_role(delta), model.get_volume().health),
        (Some(Role::Stale), VolumeHealth::Degraded)
    );
    model.uncordon(&[1, 2], "patch");
    model.wait_until_healthy();
}

#[test]
fn node_with_a_delta_retires_by_replacing_it() {
    let (mut model, delta) = retire_two_replicas();
    assert!(!model.check_ok_to_stop(&[delta]).ok);
    model.drain(&[delta], "next", true);
    model.wait_for_state(&[delta], NodeState::Retired);
    assert!(model.check_ok_to_stop(&[1, 2, delta]).ok);
    assert_eq!(model.get_role(delta), Some(Role::Stale));
}

#[test]
fn lost_survivor_is_restored_from_a_stale_replica_and_the_delta() {
    let (mut model, _) = retire_two_replicas();
    [1, 2, 0].into_iter().for_each(|index| model.kill_node(index));
    model.run_for(Duration::from_secs(5));
    assert_eq!(model.get_volume().health, VolumeHealth::Unavailable);
    assert!(model.get_volume().message.unwrap().contains("node-0"));
    model.uncordon(&[2], "patch");
    model.start_node(2);
    model.wait_until("the volume serves", |model| model.get_volume().ready);
    assert_eq!((model.get_role(2), model.get_role(0)), (Some(Role::InSync), Some(Role::Stale)));
    model.run_for(Duration::from_millis(100));
    assert!(model.events.iter().any(|event| event.kind == "restore"));
}

#[test]
fn restore_copies_from_retired_nodes_to_a_new_replica() {
    let (mut model, _) = retire_two_replicas();
    model.kill_node(0);
    model.wait_until("the volume serves elsewhere", |model| {
        for index in [1, 2] {
            assert_eq!(
                (model.get_node(index).state, model.get_role(index)),
                (NodeState::Retired, Some(Role::Stale))
            );
        }
        model.get_volume().ready && model.get_volume().target_node != get_name(0)
    });
}

#[test]
fn restore_without_a_spare_node_waits_for_the_release_of_a_retired_one() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[1, 2], "patch", true);
    model.wait_for_state(&[1, 2], NodeState::Retired);
    model.kill_node(0);
    model.run_for(Duration::from_secs(10));
    assert_eq!((model.get_role(1), model.get_role(2)), (Some(Role::Stale), Some(Role::Stale)));
    let message = model.get_volume().message.unwrap();
    assert!(message.contains("uncordon node-1, node-2"), "{message}");
    model.uncordon(&[2], "patch");
    model.wait_until("the volume serves", |model| model.get_volume().ready);
    assert_eq!(model.get_role(1), Some(Role::Stale));
}

/// The failover finds no node for a new replica, while the target still reports and the membership needs none.
#[test]
fn leader_keeps_running_while_a_restore_from_a_failed_target_has_no_spare_node() {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut model = Model::new(4, 4);
        model.create_volume(&[0, 1, 2]);
        model.drain(&[1, 2], "patch", true);
        model.wait_for_state(&[1, 2], NodeState::Retired);
        model.change_node(0, |node| node.has_failed_storage = true);
        model.run_for(Duration::from_secs(10));
        model.uncordon(&[2], "patch");
        model.wait_until("the volume serves", |model| model.get_volume().ready);
        sender.send(()).unwrap();
    });
    receiver.recv_timeout(Duration::from_secs(120)).expect("the reconciler's pass ends");
}

#[test]
fn stalled_volume_does_not_take_back_a_retired_node() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[2], "patch", true);
    model.wait_for_state(&[2], NodeState::Retired);
    model.kill_node(1);
    model.restart_controller();
    model.run_for(Duration::from_secs(20));
    assert_eq!((model.get_node(2).state, model.get_role(2)), (NodeState::Retired, Some(Role::Stale)));
    let message = model.get_volume().message.unwrap();
    assert!(message.contains("uncordon node-2") && message.contains("missing: node-1"), "{message}");
    model.uncordon(&[2], "patch");
    model.wait_until("the volume serves", |model| model.get_volume().ready);
}

#[test]
fn survivor_is_not_retired_while_the_others_are_away() {
    let (mut model, _) = retire_two_replicas();
    model.is_copying_stalled = true;
    model.kill_node(1);
    model.kill_node(2);
    model.drain(&[0], "next", true);
    model.run_for(Duration::from_secs(20));
    assert_eq!(model.get_node(0).state, NodeState::Draining);
    assert_eq!(model.check_ok_to_stop(&[0]).at_risk[0].reason, "no-replica-left");
    model.resume_copying();
    model.wait_for_state(&[0], NodeState::Retired);
    assert!(model.check_ok_to_stop(&[0]).ok);
}

#[test]
fn retirement_without_a_node_for_the_delta_is_blocked() {
    let mut model = Model::new(3, 3);
    model.create_fleet(30);
    model.drain(&[1, 2], "patch", true);
    model.run_for(Duration::from_secs(5));
    assert_eq!((model.get_node(1).state, model.get_node(2).state), (NodeState::Retired, NodeState::Drained));
    assert_eq!(model.list_blocker_reasons(2), vec!["no-delta-node"; 30]);
}

#[test]
fn ok_to_stop_answers_for_nodes_that_are_not_drained() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    let answer = model.check_ok_to_stop(&[0, 3]);
    assert_eq!((answer.ok, answer.pausing_volume_count), (true, 1));
    assert_eq!(model.check_ok_to_stop(&[0, 1]).at_risk[0].reason, "too-few-copies");
    assert_eq!(model.check_ok_to_stop(&[0, 1, 2]).at_risk[0].volume, "volume");
}

#[test]
fn shutdown_is_permitted_once_the_run_is_retired() {
    let mut model = Model::new(5, 5);
    model.create_fleet(50);
    model.send_message(0, NodeMessage::ShutdownRequested);
    model.wait_until("the shutdown is permitted", |model| model.nodes[0].is_shutdown_permitted);
    assert_eq!(model.get_node(0).state, NodeState::Retired);
    model.kill_node(0);
    model.start_node(0);
    model.wait_until_healthy();
    assert_eq!((model.get_node(0).state, model.get_counters().failover_count), (NodeState::Schedulable, 0));
}

#[test]
fn shutdown_of_the_whole_cluster_moves_nothing() {
    let mut model = Model::new(5, 5);
    model.create_fleet(50);
    for index in 0..5 {
        model.send_message(index, NodeMessage::ShutdownRequested);
        model.run_for(Duration::from_millis(20));
    }
    model.wait_until("all may exit", |model| model.nodes.iter().all(|node| node.is_shutdown_permitted));
    assert!(
        model.list_volumes().iter().all(|volume| volume.epoch == 1 && volume.health == VolumeHealth::Healthy)
    );
}

#[test]
fn shutdown_is_permitted_when_waiting_gains_nothing() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.kill_node(2);
    model.run_for(Duration::from_secs(1));
    model.send_message(1, NodeMessage::ShutdownRequested);
    let elapsed = model.wait_until("the shutdown is permitted", |model| model.nodes[1].is_shutdown_permitted);
    assert!(elapsed < Duration::from_secs(1));
    assert_eq!(model.get_node(1).state, NodeState::Drained);
}

#[test]
fn least_redundant_volumes_resync_first() {
    let config = voldrain_reconciler::Config { max_resyncs_per_node: 5, ..Default::default() };
    let mut model = Model::with_config(6, 6, config);
    let build =
        |index: usize| build_spec(&format!("volume-{index}"), &[0, 1, if index < 20 { 3 } else { 2 }]);
    model.create_volumes((0..25).map(build).collect());
    model.drain(&[1, 2], "patch", true);
    model.wait_for_state(&[1, 2], NodeState::Retired);
    model.is_copying_stalled = true;
    model.uncordon(&[1], "patch");
    model.run_for(Duration::from_secs(1));
    for volume in model.list_volumes() {
        let is_syncing = volume.replicas.iter().any(|replica| replica.role == Role::Syncing);
        let in_sync_count = volume.replicas.iter().filter(|replica| replica.role == Role::InSync).count();
        assert_eq!(is_syncing, in_sync_count == 1, "{}", volume.name);
    }
}

#[test]
fn deleting_a_volume_retires_its_node_only_once_the_deletion_is_committed() {
    let mut model = Model::new(2, 2);
    model.create_volume(&[0, 1]);
    model.drain(&[1], "patch", true);
    model.run_for(Duration::from_secs(1));
    assert_eq!(model.list_blocker_reasons(1), ["no-delta-node"]);
    model.store_latency = Duration::from_secs(1);
    model.submit(voldrain_reconciler::Command::DeleteVolume { volume: "volume".into(), force: true });
    model.run_for(Duration::from_millis(500));
    assert_eq!(model.get_node(1).state, NodeState::Drained);
    model.wait_for_state(&[1], NodeState::Retired);
}
