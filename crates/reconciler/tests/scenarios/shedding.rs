//! A node for which many volumes wait sheds load in steps, and gets it back slowly.

use std::time::Duration;

use voldrain_api::{Blocker, Condition, HoldReason, Role};
use voldrain_reconciler::{Command, Config};
use voldrain_types::control::{NodeMessage, NodeStatistics};
use voldrain_types::health::LinkSample;

use crate::model::Model;
use crate::operator::*;
use crate::rollout_gate::build_request;

const SECOND: Duration = Duration::from_secs(1);

fn create_cluster(config: Config) -> Model {
    let mut model = Model::with_config(10, 10, config);
    model.create_fleet(100);
    model.nodes.iter_mut().for_each(|node| node.disk_latency = Some(Duration::ZERO));
    model
}

/// Saturates node `index` until it has taken `step_count` further steps.
fn saturate_node(model: &mut Model, index: usize, step_count: usize) {
    let count_steps =
        |model: &Model| model.events.iter().filter(|event| event.kind == "node-shedding").count();
    let expected_count = count_steps(model) + step_count;
    model.nodes[index].total_wait = 10 * SECOND;
    let duration = model.wait_until("the steps", |model| count_steps(model) == expected_count);
    assert!(duration < SECOND * 3 / 2 * step_count as u32, "{step_count} steps took {duration:?}");
    model.nodes[index].total_wait = Duration::ZERO;
    model.run_for(SECOND);
}

fn count_shed_replicas(model: &Model, index: usize) -> u64 {
    model.get_node(index).out_of_sync_replica_count
}

/// Returns the time in seconds until node 0 has fewer replicas out of sync.
fn wait_for_relief(model: &mut Model) -> u64 {
    let count = count_shed_replicas(model, 0);
    model.wait_until("a step back", |model| count_shed_replicas(model, 0) < count).as_secs()
}

#[test]
fn targets_leave_first_and_then_the_busiest_replicas() {
    let mut model = create_cluster(Config::default());
    let busy_volumes = Vec::from_iter(
        model.nodes[0].assignments.values().take(2).map(|assignment| assignment.record.clone()),
    );
    for record in &busy_volumes {
        let index = model.nodes.iter().position(|node| node.id == Some(record.target_node));
        let statistics = NodeStatistics { volume_loads: vec![(record.id, 1000)], ..Default::default() };
        model.send_message(index.unwrap(), NodeMessage::Heartbeat(statistics));
    }
    saturate_node(&mut model, 0, 1);
    assert_eq!((model.get_node(0).target_count, count_shed_replicas(&model, 0)), (0, 0));
    assert!(model.get_node(0).shedding.unwrap().contains("cannot carry its load"));
    saturate_node(&mut model, 0, 1);
    let mut volumes = model.list_volumes();
    volumes.retain(|volume| volume.replicas.iter().any(|replica| replica.role == Role::Stale));
    let mut expected_names = Vec::from_iter(busy_volumes.iter().map(|record| &record.name));
    expected_names.sort();
    assert_eq!(Vec::from_iter(volumes.iter().map(|volume| &volume.name)), expected_names);
    saturate_node(&mut model, 0, 3);
    assert_eq!(count_shed_replicas(&model, 0), model.get_node(0).replica_count);
    assert_eq!(model.get_counters().failover_count, 0);
}

#[test]
fn node_beyond_the_cap_keeps_its_light_targets_until_the_last_step() {
    let mut model = create_cluster(Config::default());
    saturate_node(&mut model, 0, 1);
    let (node, target_count) = (&model.nodes[1], model.get_node(1).target_count);
    let mut records = node.assignments.values().map(|assignment| &assignment.record);
    let busy_volume = records.find(|record| Some(record.target_node) == node.id).unwrap().id;
    let statistics = NodeStatistics { volume_loads: vec![(busy_volume, 1000)], ..Default::default() };
    model.send_message(1, NodeMessage::Heartbeat(statistics));
    saturate_node(&mut model, 1, 1);
    assert_eq!((model.get_node(1).target_count, model.get_node(1).load_iops), (target_count - 1, 0));
    saturate_node(&mut model, 1, 4);
    assert_eq!(model.get_node(1).target_count, 0);
}

#[test]
fn load_returns_one_step_at_a_time_and_each_relapse_doubles_the_hold() {
    let mut model = create_cluster(Config::default());
    saturate_node(&mut model, 0, 3);
    assert!((18..=21).contains(&wait_for_relief(&mut model)));
    model.run_for(3 * SECOND);
    assert!(count_shed_replicas(&model, 0) > 0);
    saturate_node(&mut model, 0, 1);
    assert!((38..=41).contains(&wait_for_relief(&mut model)));
    model.wait_until("the end of the verdict", |model| model.get_node(0).shedding.is_none());
    model.wait_until_healthy();
}

#[test]
fn node_that_does_far_more_than_all_others_keeps_its_replicas() {
    let mut model = create_cluster(Config::default());
    model.change_node(0, |node| (node.total_wait, node.extra_work_bytes) = (10 * SECOND, 8192));
    model.run_for(10 * SECOND);
    assert_eq!((model.get_node(0).target_count, count_shed_replicas(&model, 0)), (0, 0));
}

#[test]
fn nothing_is_shed_for_short_waits_or_if_a_third_of_the_nodes_have_them() {
    let mut model = create_cluster(Config::default());
    for total_wait in [10 * SECOND, Duration::ZERO, Duration::ZERO, Duration::ZERO, Duration::ZERO].repeat(10)
    {
        model.nodes[0].total_wait = total_wait;
        model.run_for(SECOND / 2);
    }
    model.nodes[..4].iter_mut().for_each(|node| node.total_wait = 2 * SECOND);
    model.nodes[0].total_wait = 20 * SECOND;
    model.run_for(10 * SECOND);
    assert!(model.events.iter().all(|event| event.kind != "node-shedding"));
}

#[test]
fn slowest_of_three_nodes_sheds_load_only_if_its_round_trips_stand_out_and_cpus_are_idle() {
    for (late_nodes, busy_cpu_percent, is_expected) in
        [(0..0, 0, false), (0..3, 0, false), (0..1, 95, false), (0..1, 0, true)]
    {
        let mut model = Model::new(3, 3);
        model.create_fleet(30);
        let links = Vec::from_iter(model.nodes.iter().enumerate().map(|(index, node)| LinkSample {
            peer: node.id.unwrap(),
            round_trip_count: 10,
            late_round_trip_count: if late_nodes.contains(&index) { 10 } else { 0 },
            ..Default::default()
        }));
        for node in &mut model.nodes {
            node.links = links.iter().copied().filter(|link| Some(link.peer) != node.id).collect();
            (node.disk_latency, node.busy_cpu_percent) = (Some(Duration::ZERO), busy_cpu_percent);
        }
        model.nodes[0].total_wait = 10 * SECOND;
        model.run_for(5 * SECOND);
        assert_eq!(count_shed_replicas(&model, 0), 0);
        assert_eq!(
            model.get_node(0).shedding.is_some(),
            is_expected,
            "{late_nodes:?} at {busy_cpu_percent}%"
        );
    }
}

#[test]
fn replicas_that_stay_shed_are_rebuilt_elsewhere() {
    let mut model = create_cluster(Config { rebuild_after: 10 * SECOND, ..Config::default() });
    let replica_count = model.get_node(0).replica_count;
    saturate_node(&mut model, 0, 2);
    let shed_count = count_shed_replicas(&model, 0);
    model.run_for(15 * SECOND);
    assert!(shed_count > 0 && count_shed_replicas(&model, 0) == 0);
    assert_eq!(model.get_node(0).replica_count, replica_count - shed_count);
}

#[test]
fn rollout_proceeds_beside_a_node_that_shed_before_its_restart() {
    let mut model = create_cluster(Config::default());
    model.execute(Command::StartRollout(build_request(1, Default::default()))).unwrap();
    let first_wave = model.wait_for_wave();
    let index = (first_wave[0] + 1) % 10;
    saturate_node(&mut model, index, 3);
    model.nodes[index].total_wait = 10 * SECOND;
    model.stop_wave(&first_wave);
    model.start_node(first_wave[0]);
    assert_eq!(model.finish_rollout().len(), 9);
    assert!(count_shed_replicas(&model, index) > 0);
}

#[test]
fn wait_for_a_node_names_its_shed_replicas_once_nothing_else_remains() {
    let mut model = create_cluster(Config::default());
    saturate_node(&mut model, 0, 2);
    let list_blockers = |model: &Model, indexes: &[usize]| {
        let result =
            model.core.check_condition(&Condition::NodesInSync { nodes: get_names(indexes) }).unwrap();
        assert!(!result.satisfied && !result.blockers.is_empty());
        result.blockers
    };
    for blocker in list_blockers(&model, &[0, 1]) {
        assert_eq!(blocker.reason, Blocker::SHED_REASON);
        assert!(blocker.message.contains(&get_name(0)) && blocker.message.contains("cannot carry its load"));
    }
    model.kill_node(1);
    model.run_for(5 * SECOND);
    for blocker in list_blockers(&model, &[0, 1]) {
        assert!(
            blocker.reason != Blocker::SHED_REASON && blocker.message.contains(&get_name(1)),
            "{blocker:?}"
        );
    }
}

#[test]
fn drain_takes_back_a_shed_replica_only_if_no_node_can_take_a_copy() {
    for has_free_node in [true, false] {
        let mut model = create_cluster(Config::default());
        model.create_volumes(vec![build_spec("volume", &[1, 2, 0])]);
        saturate_node(&mut model, 0, 5);
        model.nodes[0].total_wait = 10 * SECOND;
        if !has_free_node {
            model.cordon(&Vec::from_iter(3..10), "full");
        }
        model.drain(&[1, 2], "patch", false);
        let is_moved = |model: &Model| ![1, 2].map(get_name).contains(&model.get_volume().target_node);
        model.wait_until("the move", is_moved);
        assert_eq!(model.get_volume().target_node != get_name(0), has_free_node);
    }
}

#[test]
fn node_that_starts_to_shed_replicas_after_its_restart_holds_the_rollout() {
    let mut model = create_cluster(Config::default());
    model.execute(Command::StartRollout(build_request(1, Default::default()))).unwrap();
    let index = model.restart_wave()[0];
    model.nodes[index].total_wait = 10 * SECOND;
    let wave = model.wait_for_wave();
    model.run_for(3 * SECOND);
    model.stop_wave(&wave);
    model.start_node(wave[0]);
    assert_eq!(model.expect_hold(HoldReason::UnhealthyNode).nodes, [get_name(index)]);
}

#[test]
fn new_volumes_get_no_target_on_a_node_that_sheds_load() {
    let mut model = create_cluster(Config::default());
    saturate_node(&mut model, 0, 1);
    let switchover_count = model.get_counters().switchover_count;
    let build_volume = |index| voldrain_api::VolumeSpec {
        target_node: None,
        ..build_spec(&format!("new-{index}"), &[0, 1, 2])
    };
    model.create_volumes((0..3).map(build_volume).collect());
    model.run_for(SECOND);
    assert_eq!(
        (model.get_node(0).target_count, model.get_counters().switchover_count),
        (0, switchover_count)
    );
}

#[test]
fn drain_keeps_its_new_replica_when_the_only_free_node_sheds_it() {
    let mut model = create_cluster(Config::default());
    model.create_volumes(vec![build_spec("volume", &[1, 2, 3])]);
    model.cordon(&Vec::from_iter(2..10), "full");
    model.is_copying_stalled = true;
    model.drain(&[1], "patch", false);
    model.run_for(SECOND);
    let rebuild_count = model.get_counters().rebuild_count;
    saturate_node(&mut model, 0, 5);
    model.nodes[0].total_wait = 10 * SECOND;
    model.run_for(5 * SECOND);
    assert_eq!(model.get_counters().rebuild_count, rebuild_count);
    model.resume_copying();
    model.wait_until("the move", |model| model.get_volume().target_node == get_name(0));
}
