//! A volume that allows demotion keeps three disks for each write while a replica is away.

use std::time::Duration;

use voldrain_api::{self as api, NodeState, Role, VolumeSpec};
use voldrain_reconciler::Record;

use crate::model::{Model, NODE_CAPACITY};
use crate::operator::*;

fn build_demoting_spec(name: &str, nodes: &[usize]) -> VolumeSpec {
    VolumeSpec { demotion: Some(true), ..build_spec(name, nodes) }
}

fn create_model(node_count: usize) -> Model {
    let mut model = Model::new(node_count, node_count);
    model.create_volumes(vec![build_demoting_spec("volume", &[0, 1, 2])]);
    model.run_for(Duration::from_secs(1));
    model
}

/// Returns the fewest required members of a committed volume.
fn count_required_members(model: &Model) -> usize {
    let counts = model.store.values().filter_map(|bytes| match Record::decode(bytes).unwrap() {
        Record::Volume(stored) => Some(stored.record.iter_required_members().count()),
        _ => None,
    });
    counts.min().unwrap()
}

fn count_deltas(model: &Model) -> u64 {
    model.get_counters().delta_count + model.get_counters().standing_delta_count
}

#[test]
fn three_members_are_required_throughout_a_wave() {
    for (wave, delta_count) in [(&[0][..], 1), (&[1], 1), (&[0, 1], 2)] {
        let mut model = create_model(5);
        model.drain(wave, "patch", true);
        let duration = model.wait_until("the retirement", |model| {
            assert!(count_required_members(model) >= 3);
            wave.iter().all(|&index| model.get_node(index).state == NodeState::Retired)
        });
        assert!(duration < Duration::from_secs(1), "{duration:?}");
        model.restart_controller();
        model.run_for(Duration::from_secs(10));
        model.uncordon(wave, "patch");
        model.wait_until("the deltas are gone", |model| {
            assert!(count_required_members(model) >= 3);
            model.get_volume().replicas.len() == 3
        });
        let event_count = model.events.iter().filter(|event| event.kind == "delta").count();
        assert_eq!(event_count, delta_count - 1, "only the delta that min_copies needs is logged");
    }
}

#[test]
fn drain_without_retirement_adds_no_delta() {
    let mut model = create_model(5);
    model.drain(&[0], "patch", false);
    model.run_for(Duration::from_secs(10));
    assert_eq!((model.get_node(0).state, count_deltas(&model)), (NodeState::Drained, 0));
}

#[test]
fn retirement_does_not_wait_for_a_delta_that_no_node_can_take() {
    let mut model = create_model(3);
    model.drain(&[1], "patch", true);
    assert!(model.wait_for_state(&[1], NodeState::Retired) < Duration::from_secs(1));
}

#[test]
fn retirement_waits_only_briefly_for_a_delta_that_never_becomes_ready() {
    let mut model = create_model(4);
    model.change_node(3, |node| node.has_silent_links = true);
    model.drain(&[1], "patch", true);
    let duration = model.wait_for_state(&[1], NodeState::Retired);
    assert!((Duration::from_secs(1)..Duration::from_secs(2)).contains(&duration), "{duration:?}");
    model.run_for(Duration::from_secs(60));
    assert!(count_deltas(&model) <= 3, "{:?}", model.get_counters());
}

#[test]
fn delta_follows_the_drop_of_a_failed_replica() {
    let mut model = create_model(5);
    model.kill_node(1);
    model.wait_until("the drop", |model| model.get_role(1) == Some(Role::Stale));
    model.run_for(Duration::from_secs(1));
    assert_eq!(count_deltas(&model), 0);
    model.wait_until("the delta", |model| model.find_node_with_role(Role::Delta).is_some());
    model.start_node(1);
    model.wait_until_healthy();
    assert_eq!(count_deltas(&model), 1);
}

#[test]
fn standing_delta_gives_its_space_to_a_delta_that_min_copies_needs() {
    let mut model = Model::new(6, 6);
    let size = api::Size(NODE_CAPACITY / 8 * 5);
    let two_replicas = VolumeSpec { size, ..build_spec("other", &[3, 4]) };
    model
        .create_volumes(vec![VolumeSpec { size, ..build_demoting_spec("volume", &[0, 1, 2]) }, two_replicas]);
    model.run_for(Duration::from_secs(1));
    model.drain(&[1], "patch", true);
    model.wait_for_state(&[1], NodeState::Retired);
    assert_eq!(model.get_role(5), Some(Role::Delta));
    model.kill_node(4);
    let duration = model.wait_until("the other volume has the node", |model| {
        model.core.get_volume("other").unwrap().replicas.iter().any(|replica| replica.role == Role::Delta)
    });
    assert!(duration < Duration::from_secs(1) && model.get_role(5).is_none(), "{duration:?}");
    assert_eq!(model.count_unavailable(), 0);
}
