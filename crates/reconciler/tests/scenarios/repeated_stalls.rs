//! Targets leave a node that stalls repeatedly, and its replicas stay.

use std::time::Duration;

use voldrain_api::{NodeState, RebalanceRequest, Role};
use voldrain_reconciler::Command;

use crate::model::Model;
use crate::operator::*;
use crate::store_rollback::has_warning;

const SECOND: Duration = Duration::from_secs(1);

fn create_cluster() -> Model {
    let mut model = Model::new(6, 6);
    model.create_fleet(60);
    model
}

/// Freezes `nodes` `count` times, for less than the time after which a single stall costs a node its targets.
fn stall_nodes(model: &mut Model, nodes: &[usize], count: usize) {
    for _ in 0..count {
        let now = model.now;
        nodes.iter().for_each(|&index| model.nodes[index].frozen_since = Some(now));
        model.run_for(Duration::from_millis(290));
        nodes.iter().for_each(|&index| model.nodes[index].frozen_since = None);
        model.run_for(2 * SECOND);
    }
}

fn rebalance_targets(model: &mut Model) {
    model.execute(Command::Rebalance(RebalanceRequest { dry_run: false })).unwrap();
    model.run_for(3 * SECOND);
}

#[test]
fn targets_leave_after_the_sixth_stall_and_may_return_a_minute_after_the_last() {
    let mut model = create_cluster();
    let target_count = model.get_node(0).target_count;
    stall_nodes(&mut model, &[0], 5);
    assert_eq!(model.get_counters().switchover_count, 0);
    stall_nodes(&mut model, &[0], 1);
    rebalance_targets(&mut model);
    assert!(target_count > 0 && model.get_node(0).target_count == 0);
    assert!(has_warning(&model, "targets are kept off node-0"));
    let mut replicas = model.list_volumes().into_iter().flat_map(|volume| volume.replicas);
    assert!(replicas.all(|replica| replica.role == Role::InSync));
    assert_eq!(model.get_counters().failover_count, 0);

    model.run_for(60 * SECOND);
    rebalance_targets(&mut model);
    assert!(model.get_node(0).target_count > 0 && !has_warning(&model, "repeated stalls"));
}

#[test]
fn drain_prefers_a_destination_that_does_not_stall() {
    let mut model = Model::new(3, 3);
    model.create_volumes((0..10).map(|index| build_spec(&format!("volume-{index}"), &[0, 1, 2])).collect());
    stall_nodes(&mut model, &[1], 6);
    model.drain(&[0], "patch", false);
    model.wait_for_state(&[0], NodeState::Drained);
    assert_eq!((model.get_node(2).target_count, model.get_counters().switchover_count), (10, 10));
}

#[test]
fn no_target_moves_if_most_nodes_stall() {
    let mut model = create_cluster();
    for nodes in [[0, 1], [2, 3]].repeat(8) {
        stall_nodes(&mut model, &nodes, 1);
    }
    assert_eq!(model.get_counters().switchover_count, 0);
}

#[test]
fn target_without_demotion_stays_because_it_would_wait_for_that_node_anyway() {
    let mut model = Model::new(3, 3);
    model.create_volume_without_demotion(&[0, 1, 2]);
    stall_nodes(&mut model, &[0], 8);
    assert_eq!(model.get_counters().switchover_count, 0);
}
