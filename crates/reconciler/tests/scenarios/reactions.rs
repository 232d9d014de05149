//! A reaction to a running node needs evidence relative to the fleet, a better destination, and room in the budget.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{NodeState, Role};

use crate::model::Model;
use crate::operator::*;

const ROUND_TRIP: Duration = Duration::from_millis(300);
const REACTION_KINDS: [&str; 4] = ["replica-dropped", "failover", "delta", "rebuild"];

fn create_fleet(node_count: usize, volume_count: usize) -> Model {
    let mut model = Model::new(node_count, node_count);
    model.create_uneven_fleet(volume_count, 1);
    model.run_for(Duration::from_secs(3));
    model
}

fn count_events(model: &Model, kind: &str) -> usize {
    model.events.iter().filter(|event| event.kind == kind).count()
}

fn count_reactions(model: &Model) -> usize {
    REACTION_KINDS.iter().map(|kind| count_events(model, kind)).sum()
}

fn congest_nodes(model: &mut Model, indexes: impl Iterator<Item = usize>, round_trip: Option<Duration>) {
    indexes.for_each(|index| model.change_node(index, |node| node.congested_round_trip = round_trip));
    model.run_for(Duration::from_millis(500));
}

#[test]
fn suspicions_across_the_fleet_use_up_the_budget_and_a_dead_rack_does_not_wait_for_it() {
    // The budget is three times a node's 60 replicas, and refills by 3 a second.
    let mut model = create_fleet(30, 600);
    (0..10).for_each(|index| model.change_node(index, |node| node.has_slow_replicas = true));
    model.run_for(Duration::from_secs(5));
    let events = model.events.iter().filter(|event| REACTION_KINDS.contains(&event.kind.as_str()));
    let volume_count = BTreeSet::from_iter(events.map(|event| &event.volume)).len();
    assert!(
        (100..=200).contains(&volume_count),
        "{volume_count} of about 420 volumes with a slow replica reacted"
    );
    let warnings = model.core.get_summary().warnings;
    assert!(warnings.iter().any(|warning| warning.contains("suspected at once")), "{warnings:?}");
    let rack = [27, 28, 29];
    rack.iter().for_each(|index| model.kill_node(*index));
    model.run_for(Duration::from_millis(300));
    for volume in model.list_volumes() {
        let is_running = |name: &String| !get_names(&rack).contains(name);
        let has_successor =
            volume.replicas.iter().any(|replica| replica.role == Role::InSync && is_running(&replica.node));
        assert!(is_running(&volume.target_node) || !has_successor, "{volume:?}");
    }
}

#[test]
fn node_with_many_peers_is_degraded_only_if_many_of_its_links_fail() {
    for (failed_count, expected_verdict_count) in [(3, 0), (20, 1)] {
        let mut model = create_fleet(60, 3000);
        model.change_node(0, |node| node.blocked_sources = Vec::from_iter(1..=failed_count));
        model.run_for(Duration::from_millis(900));
        assert!(count_reactions(&model) > 0);
        assert_eq!(count_events(&model, "node-degraded"), expected_verdict_count, "{failed_count} links");
    }
}

#[test]
fn links_that_fail_for_a_second_cause_reactions_only_on_a_quiet_network() {
    for round_trip in [None, Some(ROUND_TRIP)] {
        let mut model = create_fleet(12, 120);
        congest_nodes(&mut model, 0..12, round_trip);
        model.change_node(0, |node| node.blocks_inbound_links = true);
        model.run_for(Duration::from_secs(1));
        assert_eq!(
            count_reactions(&model) + count_events(&model, "node-degraded") == 0,
            round_trip.is_some()
        );
        model.run_for(Duration::from_secs(2));
        assert_eq!(count_events(&model, "node-degraded"), 1);
    }
}

#[test]
fn heartbeat_timeout_follows_the_round_trips_of_the_fleet() {
    let mut model = create_fleet(12, 120);
    congest_nodes(&mut model, 1..12, Some(ROUND_TRIP));
    let now = model.now;
    model.change_node(0, |node| node.frozen_since = Some(now));
    model.run_for(Duration::from_secs(2));
    assert_eq!(count_events(&model, "node-offline"), 0);
    model.run_for(Duration::from_millis(700));
    assert_eq!(count_events(&model, "node-offline"), 1);
}

/// The volume has two other in-sync replicas, so the target may leave its own.
fn slow_down_target(model: &mut Model) {
    model.change_node(0, |node| node.has_slow_replicas = true);
    model.run_for(Duration::from_secs(5));
}

#[test]
fn drained_node_takes_a_target_back_only_if_no_other_replica_can_serve() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[1, 2, 0]);
    model.drain(&[1, 2], "patch", false);
    model.wait_for_state(&[1, 2], NodeState::Drained);
    slow_down_target(&mut model);
    assert_eq!((model.get_volume().target_node, model.get_counters().failover_count), (get_name(0), 0));
    model.kill_node(0);
    model.run_for(Duration::from_secs(1));
    assert_eq!(model.get_counters().failover_count, 1);
}

#[test]
fn slow_target_leaves_once_a_destination_is_no_longer_congested() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    congest_nodes(&mut model, 1..3, Some(ROUND_TRIP));
    slow_down_target(&mut model);
    assert_eq!(model.get_counters().failover_count, 0);
    congest_nodes(&mut model, 2..3, None);
    model.run_for(Duration::from_secs(5));
    assert_eq!(model.get_volume().target_node, get_name(2));
}

#[test]
fn late_disk_gets_no_verdict_while_most_nodes_are_short_of_cpu() {
    for (busy_count, expected_verdict_count) in [(4, 1), (7, 0)] {
        let mut model = create_fleet(12, 120);
        for index in 0..12 {
            model.change_node(index, |node| {
                node.busy_cpu_percent = if index < busy_count { 98 } else { 50 };
                node.disk_latency = Some(Duration::from_millis(1));
            });
        }
        model.run_for(Duration::from_secs(10));
        model.change_node(0, |node| node.disk_latency = Some(Duration::from_millis(60)));
        model.run_for(Duration::from_secs(6));
        assert_eq!(count_events(&model, "node-degraded"), expected_verdict_count, "{busy_count} busy nodes");
    }
}

#[test]
fn delta_goes_to_the_node_that_is_not_congested() {
    for quiet_index in 3..6 {
        let mut model = Model::new(6, 6);
        model.create_volume_without_demotion(&[0, 1, 2]);
        congest_nodes(&mut model, (3..6).filter(|index| *index != quiet_index), Some(ROUND_TRIP));
        model.drain(&[1, 2], "patch", true);
        model.wait_for_state(&[1, 2], NodeState::Retired);
        assert_eq!(model.find_node_with_role(Role::Delta), Some(quiet_index));
    }
}

#[test]
fn late_disk_gets_no_verdict_while_the_fleet_is_congested() {
    let mut model = create_fleet(12, 120);
    model.nodes.iter_mut().for_each(|node| node.disk_latency = Some(Duration::from_millis(1)));
    model.run_for(Duration::from_secs(10));
    congest_nodes(&mut model, 1..12, Some(ROUND_TRIP));
    model.change_node(0, |node| node.disk_latency = Some(Duration::from_millis(60)));
    model.run_for(Duration::from_secs(6));
    assert_eq!(count_events(&model, "node-degraded"), 0);
    congest_nodes(&mut model, 1..12, None);
    model.run_for(Duration::from_secs(6));
    assert_eq!(count_events(&model, "node-degraded"), 1);
}

#[test]
fn late_disk_gets_a_verdict_only_if_the_scheduling_delay_does_not_explain_it() {
    for (busy_cpu_percent, delay_ms, latency_ms, expected_verdict_count) in
        [(50, 5, 60, 1), (50, 30, 60, 0), (98, 30, 300, 1), (98, 100, 300, 0)]
    {
        let mut model = create_fleet(12, 120);
        for node in &mut model.nodes {
            (node.busy_cpu_percent, node.disk_latency) = (busy_cpu_percent, Some(Duration::from_millis(1)));
        }
        model.run_for(Duration::from_secs(10));
        model.change_node(0, |node| {
            node.scheduling_delay = Duration::from_millis(delay_ms);
            node.disk_latency = Some(Duration::from_millis(latency_ms));
        });
        model.run_for(Duration::from_secs(4));
        assert_eq!(
            count_events(&model, "node-degraded"),
            expected_verdict_count,
            "{delay_ms} ms, {latency_ms} ms"
        );
    }
}

#[test]
fn disk_of_14_ms_causes_no_failover_and_no_verdict_under_steal() {
    for (steal_percent, expected_verdict_count) in [(5, 1), (40, 0)] {
        // The node has too many targets for switchovers within 3 s.
        let mut model = create_fleet(6, 3000);
        model.nodes.iter_mut().for_each(|node| node.disk_latency = Some(Duration::from_millis(1)));
        model.run_for(Duration::from_secs(5));
        model.change_node(0, |node| {
            (node.steal_percent, node.disk_latency) = (steal_percent, Some(Duration::from_millis(14)));
        });
        model.run_for(Duration::from_secs(9));
        assert_eq!(
            ["node-degraded", "failover"].map(|kind| count_events(&model, kind)),
            [expected_verdict_count, 0]
        );
    }
}

#[test]
fn target_that_is_cut_off_without_requests_does_not_wait_for_an_empty_budget() {
    let mut model = create_fleet(30, 600);
    (0..10).for_each(|index| model.change_node(index, |node| node.has_slow_replicas = true));
    model.run_for(Duration::from_secs(2));
    let count_movable_targets = |model: &Model| {
        let slow_names = get_names(&Vec::from_iter(0..10));
        let volumes = model.list_volumes().into_iter().filter(|volume| volume.target_node == get_name(29));
        volumes
            .filter(|volume| volume.replicas.iter().all(|replica| !slow_names.contains(&replica.node)))
            .count()
    };
    assert!(count_movable_targets(&model) >= 5);
    model.change_node(29, |node| (node.blocks_inbound_links, node.blocks_outbound_links) = (true, true));
    model.run_for(Duration::from_millis(3500));
    assert_eq!(count_movable_targets(&model), 0);
}

#[test]
fn retirement_does_not_wait_for_an_empty_budget() {
    let mut model = create_fleet(30, 600);
    (0..10).for_each(|index| model.change_node(index, |node| node.has_slow_replicas = true));
    model.run_for(Duration::from_secs(2));
    // The volumes that have dropped a slow replica need a delta for the retirement, or a destination for their target.
    (0..10).for_each(|index| model.change_node(index, |node| node.has_slow_replicas = false));
    let wave = Vec::from_iter(24..30);
    let drop_count = count_events(&model, "replica-dropped");
    assert!(drop_count >= 100, "{drop_count} drops");
    model.drain(&wave, "patch", true);
    let duration = model.wait_for_state(&wave, NodeState::Retired);
    assert!(duration < Duration::from_secs(3), "{duration:?}");
}
