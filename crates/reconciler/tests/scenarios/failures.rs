//! Times in these tests are simulated, so they check the detector's rules and not the machine.

use std::time::Duration;

use voldrain_api::{self as api, NodeState, Role, VolumeHealth};
use voldrain_reconciler::{Command, Config};

use crate::model::Model;
use crate::operator::*;

fn create_cluster() -> Model {
    let mut model = Model::new(9, 9);
    model.create_fleet(180);
    model.run_for(Duration::from_secs(3));
    model
}

fn wait_until_replaced(model: &mut Model, index: usize) -> Duration {
    model.wait_until("the node's volumes serve without it", |model| {
        let node = model.get_node(index);
        node.out_of_sync_replica_count == node.replica_count && model.count_unavailable() == 0
    })
}

fn assert_undisturbed(model: &Model) {
    assert_eq!(model.get_counters().failover_count, 0);
    assert!(
        model.list_volumes().iter().all(|volume| volume.health == VolumeHealth::Healthy && volume.epoch == 1)
    );
    assert!(!model.events.iter().any(|event| event.kind == "node-offline"));
}

#[test]
fn killed_node_fails_over_once_without_waiting_for_a_timeout() {
    let mut model = create_cluster();
    let target_count = model.get_node(0).target_count;
    model.kill_node(0);
    assert!(wait_until_replaced(&mut model, 0) < Duration::from_millis(100));
    model.start_node(0);
    model.wait_until_healthy();
    assert_eq!((model.get_counters().failover_count, model.get_counters().rebuild_count), (target_count, 0));
}

#[test]
fn killed_node_that_no_target_observes_fails_over_without_waiting_for_a_timeout() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.kill_node(0);
    assert!(wait_until_replaced(&mut model, 0) < Duration::from_millis(100));
}

#[test]
fn frozen_node_fails_over_after_the_heartbeat_timeout() {
    let mut model = create_cluster();
    let now = model.now;
    model.change_node(0, |node| node.frozen_since = Some(now));
    let elapsed = wait_until_replaced(&mut model, 0);
    assert!((Duration::from_secs(1)..Duration::from_millis(1800)).contains(&elapsed), "{elapsed:?}");
    model.change_node(0, |node| node.frozen_since = None);
    model.wait_until_healthy();
}

#[test]
fn reset_controller_link_causes_no_failover() {
    let mut model = create_cluster();
    model.close_stream(0);
    model.run_for(Duration::from_secs(5));
    assert_undisturbed(&model);
}

#[test]
fn paused_controller_causes_no_failover() {
    let mut model = create_cluster();
    model.now += Duration::from_secs(60);
    model.nodes[0].is_cut_off = true;
    model.run_for(Duration::from_millis(500));
    model.nodes[0].is_cut_off = false;
    model.run_for(Duration::from_secs(5));
    assert_undisturbed(&model);
}

#[test]
fn new_leader_waits_for_nodes_to_find_it() {
    let mut model = create_cluster();
    model.nodes[0].is_cut_off = true;
    model.restart_controller();
    model.run_for(Duration::from_millis(2500));
    model.nodes[0].is_cut_off = false;
    model.run_for(Duration::from_secs(5));
    assert_undisturbed(&model);
}

#[test]
fn new_leader_gives_a_slow_node_time_for_a_heartbeat() {
    for is_returning in [true, false] {
        let mut model = create_cluster();
        model.nodes[0].is_cut_off = true;
        model.restart_controller();
        model.change_node(0, |node| node.has_silent_links = true);
        model.run_for(Duration::from_secs(1));
        model.nodes[0].is_cut_off = !is_returning;
        model.change_node(0, |node| node.has_silent_links = !is_returning);
        model.run_for(Duration::from_secs(1));
        assert_eq!(model.events.iter().any(|event| event.kind == "node-offline"), !is_returning);
    }
}

#[test]
fn losing_sight_of_much_of_the_fleet_causes_no_failover() {
    for count in [4, 9] {
        let mut model = create_cluster();
        (0..count).for_each(|index| model.nodes[index].is_cut_off = true);
        model.run_for(Duration::from_secs(20));
        assert!(!model.core.get_summary().warnings.is_empty());
        for index in 0..count {
            model.nodes[index].is_cut_off = false;
            model.run_for(Duration::from_millis(300));
        }
        model.run_for(Duration::from_secs(5));
        assert_undisturbed(&model);
    }
}

#[test]
fn real_loss_of_many_nodes_still_fails_over() {
    let mut model = Model::new(9, 3);
    model.create_fleet(180);
    [0, 3, 6, 1].into_iter().for_each(|index| model.kill_node(index));
    assert!(wait_until_replaced(&mut model, 0) < Duration::from_millis(200));
    assert!(model.get_counters().delta_count > 0);
}

#[test]
fn node_with_a_blocked_replication_port_loses_its_targets() {
    let mut model = create_cluster();
    model.change_node(0, |node| node.blocks_inbound_links = true);
    assert!(wait_until_replaced(&mut model, 0) < Duration::from_secs(1));
    model.run_for(Duration::from_secs(60));
    assert_eq!((model.get_node(0).online, model.get_counters().rebuild_count), (true, 0));
    model.change_node(0, |node| node.blocks_inbound_links = false);
    model.wait_until_healthy();
}

#[test]
fn target_that_reaches_no_member_is_replaced_and_drops_none() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.change_node(0, |node| node.blocks_outbound_links = true);
    model.wait_until("the target is replaced", |model| {
        model.get_volume().epoch == 2 && model.get_volume().ready
    });
    assert_eq!((model.get_volume().health, model.get_counters().delta_count), (VolumeHealth::Healthy, 0));
}

#[test]
fn target_follows_hosts_that_cannot_reach_it() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.set_hosts_blocked(0, true);
    model.wait_until("the target moves", |model| model.get_volume().epoch == 2 && model.get_volume().ready);
    assert_eq!(model.get_counters().switchover_count, 1);
}

#[test]
fn target_stays_if_its_host_reaches_it_before_the_move_is_prepared() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.frozen_host = Some(voldrain_types::HostId(1));
    model.set_hosts_blocked(0, true);
    let is_preparing = |model: &Model| {
        model
            .nodes
            .iter()
            .flat_map(|node| node.assignments.values())
            .any(|assignment| assignment.should_prepare)
    };
    model.wait_until("the move is being prepared", is_preparing);
    model.set_hosts_blocked(0, false);
    model.run_for(Duration::from_millis(100));
    assert!(!is_preparing(&model));
    assert_eq!(model.get_counters().switchover_count, 0);
}

#[test]
fn failing_replica_is_retried_with_backoff() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.change_node(2, |node| node.blocks_inbound_links = true);
    let before = model.transaction_count;
    model.run_for(Duration::from_secs(120));
    assert!((6..40).contains(&(model.transaction_count - before)));
    assert_eq!(model.get_volume().health, VolumeHealth::Degraded);
}

#[test]
fn failover_uses_a_draining_node_only_as_a_last_resort() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[1], "patch", false);
    model.kill_node(0);
    wait_until_replaced(&mut model, 0);
    assert_eq!(model.get_volume().target_node, "node-2");
    model.kill_node(2);
    wait_until_replaced(&mut model, 2);
    assert_eq!(
        (model.get_volume().target_node.as_str(), model.get_node(1).state),
        ("node-1", NodeState::Draining)
    );
}

#[test]
fn destination_that_restarts_during_a_move_leaves_one_working_target() {
    for step_count in 0..8 {
        let mut model = Model::new(3, 3);
        model.create_volume(&[0, 1, 2]);
        model
            .submit(Command::Move { volume: "volume".into(), request: api::MoveRequest { to: get_name(1) } });
        (0..step_count).for_each(|_| model.step());
        model.kill_node(1);
        model.start_node(1);
        model.run_for(Duration::from_secs(5));
        let volume = model.get_volume();
        assert!(
            volume.ready
                && volume.moving_to.is_none()
                && volume.health == VolumeHealth::Healthy
                && volume.epoch <= 3
        );
        assert!(
            model
                .nodes
                .iter()
                .flat_map(|node| node.assignments.values())
                .all(|assignment| !assignment.should_prepare)
        );
    }
}

#[test]
fn replicas_of_a_long_absent_node_are_rebuilt_elsewhere() {
    let mut model =
        Model::with_config(4, 4, Config { rebuild_after: Duration::from_secs(20), ..Config::default() });
    model.create_volume_without_demotion(&[0, 1, 2]);
    model.is_copying_stalled = true;
    model.kill_node(2);
    let elapsed = model.wait_until("the rebuild starts", |model| model.get_role(3).is_some());
    model.run_for(Duration::from_secs(5));
    assert!(elapsed >= Duration::from_secs(20));
    assert_eq!(model.get_role(2), Some(Role::Stale));
    model.resume_copying();
    model.wait_until_healthy();
    assert_eq!(model.get_role(2), None);
}

#[test]
fn failed_storage_fails_over_and_is_rebuilt_at_once() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.change_node(0, |node| node.has_failed_storage = true);
    model.wait_until("the replica is replaced", |model| model.get_role(0).is_none());
    assert_eq!(model.get_role(3), Some(Role::InSync));
}

#[test]
fn rebuild_continues_elsewhere_when_its_destination_fails() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.is_copying_stalled = true;
    model.execute(Command::Evacuate(api::EvacuateRequest { nodes: get_names(&[2]), cancel: false })).unwrap();
    model.wait_until("the rebuild starts", |model| model.find_node_with_role(Role::Syncing).is_some());
    model.kill_node(model.find_node_with_role(Role::Syncing).unwrap());
    model.resume_copying();
    model.wait_until("the node is empty", |model| model.get_role(2).is_none());
    model.wait_until_healthy();
    assert_eq!(model.get_volume().replicas.len(), 3);
}

#[test]
fn whole_cluster_killed_during_a_drain_heals_in_any_order() {
    for controller_position in 0..=6 {
        let mut model = Model::new(6, 6);
        model.create_fleet(90);
        model.drain(&[0, 1], "patch", true);
        model.run_for(Duration::from_millis(160 + 10 * controller_position as u64));
        (0..6).for_each(|index| model.kill_node(index));
        for position in 0..=6 {
            if position == controller_position {
                model.restart_controller();
            }
            if position < 6 {
                model.start_node((position * 5 + controller_position) % 6);
                model.run_for(Duration::from_millis(700));
            }
        }
        model.wait_for_state(&[0, 1], NodeState::Retired);
        model.wait_until("every volume serves", |model| {
            model.list_volumes().iter().all(|volume| volume.ready)
        });
        model.drain(&[0, 1], "other", false);
        model.uncordon(&[0, 1], "patch");
        model.wait_until_healthy();
        model.wait_for_state(&[0, 1], NodeState::Drained);
    }
}

#[test]
fn target_leaves_a_node_that_its_hosts_never_reached() {
    let mut model = Model::new(3, 3);
    model.set_hosts_blocked(0, true);
    model.create_volume(&[0, 1, 2]);
    model.wait_until("the target moves", |model| model.get_volume().epoch == 2 && model.get_volume().ready);
    model.run_for(Duration::from_secs(20));
    assert_eq!(model.get_counters().switchover_count, 1);
}

#[test]
fn unobserved_target_fails_over_when_it_dies_with_another_node() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.kill_node(0);
    model.kill_node(4);
    assert!(wait_until_replaced(&mut model, 0) < Duration::from_secs(2));
}

#[test]
fn long_outage_of_the_whole_cluster_starts_no_rebuild() {
    let mut model =
        Model::with_config(6, 6, Config { rebuild_after: Duration::from_secs(20), ..Config::default() });
    model.create_fleet(60);
    for index in 0..6 {
        model.kill_node(index);
        model.run_for(Duration::from_millis(100));
    }
    model.run_for(Duration::from_secs(60));
    for index in 0..6 {
        model.start_node(index);
        model.run_for(Duration::from_secs(2));
    }
    model.wait_until_healthy();
    assert_eq!(model.get_counters().rebuild_count, 0);
}

#[test]
fn returning_node_whose_links_connect_slowly_is_not_degraded() {
    let mut model = create_cluster();
    model.kill_node(0);
    wait_until_replaced(&mut model, 0);
    model.start_node(0);
    model.change_node(0, |node| node.blocks_inbound_links = true);
    model.run_for(Duration::from_secs(3));
    model.change_node(0, |node| node.blocks_inbound_links = false);
    model.wait_until_healthy();
    assert!(!model.events.iter().any(|event| event.kind == "node-degraded"));
}

#[test]
fn links_of_new_volumes_get_time_to_connect_before_a_verdict() {
    for (delay_seconds, is_verdict_expected) in [(2, false), (14, false), (17, true)] {
        let mut model = Model::new(9, 9);
        model.run_for(Duration::from_secs(3));
        model.change_node(0, |node| node.blocks_inbound_links = true);
        let specs = (1..4).map(|target| build_spec(&format!("volume-{target}"), &[target, 0, 8]));
        model.apply(specs.collect()).unwrap();
        model.run_for(Duration::from_secs(delay_seconds));
        let has_verdict = model.events.iter().any(|event| event.kind == "node-degraded");
        assert_eq!(has_verdict, is_verdict_expected, "after {delay_seconds} s");
    }
}

#[test]
fn volume_whose_nodes_are_all_out_of_contact_is_unavailable_and_not_yet_recoverable() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    (0..3).for_each(|index| model.kill_node(index));
    model.run_for(Duration::from_secs(3));
    assert_eq!((model.get_counters().failover_count, model.count_unavailable()), (0, 1));
    assert!(model.get_volume().message.unwrap().contains("lost contact with the target on node-0"));
    assert!(!model.core.check_condition(&api::Condition::VolumesHealthy).unwrap().satisfied);
    model.start_node(1);
    model.run_for(Duration::from_secs(1));
    let condition = api::Condition::NodesInSync { nodes: get_names(&[1]) };
    assert!(!model.core.check_condition(&condition).unwrap().satisfied);
    let request =
        api::RecoverRequest { from_node: get_name(1), accept_data_loss: true, ..Default::default() };
    let recover = Command::Recover { volume: "volume".into(), request };
    assert_eq!(model.execute(recover).unwrap_err().kind, api::ErrorKind::Unavailable);
    model.wait_until("the volume serves again", |model| model.get_volume().ready);
}
