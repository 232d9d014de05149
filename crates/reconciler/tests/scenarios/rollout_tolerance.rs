//! A rollout goes on beside a few running nodes that are degraded or slow to catch up.

use std::time::Duration;

use voldrain_api::{HoldReason, NodeState, RolloutNodePhase as Phase, RolloutSettings};
use voldrain_reconciler::Command;

use crate::model::Model;
use crate::operator::*;
use crate::rollout_gate::build_request;

/// Starts a rollout of 100 nodes, which tolerates two, and stops its first wave of ten.
fn stop_first_wave(settings: RolloutSettings) -> (Model, Vec<usize>) {
    let mut model = Model::new(100, 100);
    model.create_fleet(1000);
    model.execute(Command::StartRollout(build_request(10, settings))).unwrap();
    let wave = model.wait_for_wave();
    model.stop_wave(&wave);
    (model, wave)
}

fn start_wave(model: &mut Model, wave: &[usize], slow_count: usize) {
    wave[..slow_count].iter().for_each(|&index| model.nodes[index].is_copying_stalled = true);
    wave.iter().for_each(|&index| model.start_node(index));
}

fn assert_wave_waits(model: &mut Model) {
    model.run_for(Duration::from_secs(30));
    assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 90);
}

#[test]
fn node_that_catches_up_slowly_holds_only_the_end_of_the_rollout() {
    let (mut model, wave) = stop_first_wave(Default::default());
    start_wave(&mut model, &wave, 1);
    let start = model.now;
    model.wait_for_wave();
    assert!(model.now - start < Duration::from_secs(7), "{:?}", model.now - start);
    model.restart_controller();
    (0..9).for_each(|_| assert_eq!(model.restart_wave().len(), 10));
    assert_eq!(model.expect_hold(HoldReason::NodesUnavailable).nodes, [get_name(wave[0])]);
    assert_eq!(model.get_node(wave[0]).state, NodeState::Drained);
    model.change_node(wave[0], |node| node.is_copying_stalled = false);
    assert_eq!(model.finish_rollout().len(), 0);
    assert_eq!(model.get_node(wave[0]).state, NodeState::Schedulable);
}

#[test]
fn two_slow_nodes_among_the_first_ten_hold_the_rollout() {
    let (mut model, wave) = stop_first_wave(Default::default());
    start_wave(&mut model, &wave, 2);
    assert_wave_waits(&mut model);
}

#[test]
fn setting_replaces_both_default_limits() {
    let build_settings = |count| RolloutSettings { max_unhealthy_nodes: Some(count), ..Default::default() };
    let (mut model, wave) = stop_first_wave(build_settings(0));
    start_wave(&mut model, &wave, 1);
    assert_wave_waits(&mut model);
    let (mut model, wave) = stop_first_wave(build_settings(3));
    start_wave(&mut model, &wave, 3);
    assert_eq!(model.wait_for_wave().len(), 10);
}

#[test]
fn slow_node_that_then_dies_holds_the_next_wave() {
    let (mut model, wave) = stop_first_wave(Default::default());
    start_wave(&mut model, &wave, 1);
    model.wait_for_wave();
    model.kill_node(wave[0]);
    model.restart_wave();
    model.run_for(Duration::from_secs(30));
    assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 80);
    model.nodes[wave[0]].is_copying_stalled = false;
    model.start_node(wave[0]);
    assert_eq!(model.wait_for_wave().len(), 10);
}

#[test]
fn degraded_nodes_hold_the_rollout_only_beyond_the_limit() {
    for (degraded_count, is_held) in [(2, false), (3, true)] {
        let (mut model, wave) = stop_first_wave(Default::default());
        let pending = model.list_nodes_in_phase(Phase::Pending);
        let get_group = |index: usize| model.get_node(index).upgrade_group;
        let last_group = pending.iter().copied().filter(|&index| get_group(index) == get_group(pending[89]));
        let degraded = Vec::from_iter(last_group.take(degraded_count));
        for &index in &degraded {
            model.change_node(index, |node| {
                (node.blocks_inbound_links, node.blocks_outbound_links) = (true, true)
            });
        }
        model.run_for(Duration::from_secs(5));
        assert!(degraded.iter().all(|&index| model.get_node(index).out_of_sync_replica_count > 1));
        start_wave(&mut model, &wave, 0);
        match is_held {
            true => assert_eq!(model.expect_hold(HoldReason::Redundancy).nodes.len(), degraded_count),
            false => assert_eq!(model.wait_for_wave().len(), 10),
        }
    }
}

#[test]
fn symptoms_of_pending_nodes_do_not_count_toward_the_limit() {
    let (mut model, wave) = stop_first_wave(Default::default());
    let pending = model.list_nodes_in_phase(Phase::Pending);
    start_wave(&mut model, &wave, 1);
    for step_index in 0..100 {
        for (index, node) in model.nodes.iter_mut().enumerate() {
            // Each disk is late for long enough to be suspected, and too briefly for a verdict.
            let is_late = pending[78..].contains(&index) && (step_index + index) % 30 < 15;
            node.disk_latency = Some(Duration::from_millis(if is_late { 15 } else { 1 }));
        }
        model.run_for(Duration::from_millis(100));
    }
    assert_eq!(model.core.get_summary().degraded_nodes, [""; 0]);
    assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 80);
}

#[test]
fn node_with_a_few_failed_links_holds_no_wave() {
    let (mut model, wave) = stop_first_wave(Default::default());
    let pending = model.list_nodes_in_phase(Phase::Pending);
    let index = pending[89];
    model.change_node(index, |node| node.blocked_sources = pending[..30].to_vec());
    model.wait_until("the node is degraded", |model| !model.core.get_summary().degraded_nodes.is_empty());
    start_wave(&mut model, &wave, 0);
    model.run_for(Duration::from_secs(4));
    let hold = model.get_rollout().hold;
    assert!(hold.as_ref().is_none_or(|hold| !hold.message.contains("still waits")), "{hold:?}");
    assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 80);
}
