//! Replica moves, failure-domain repair, balancing and scheduled verification.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{self as api, Condition, NodeState, VolumeHealth};
use voldrain_reconciler::{Command, Config, Record, Reply};
use voldrain_types::control::NodeMessage;
use voldrain_types::{Role, VerifyReport};

use crate::model::{Model, NODE_CAPACITY};
use crate::operator::{build_spec, get_name};

fn build_move(from: usize, to: Option<usize>) -> Command {
    let request = api::MoveReplicaRequest { from: get_name(from), to: to.map(get_name) };
    Command::MoveReplica { volume: "volume".into(), request }
}

fn wait_for_condition(model: &mut Model, condition: Condition) {
    model.wait_until("the condition", |model| model.core.check_condition(&condition).unwrap().satisfied);
}

fn wait_for_change(model: &mut Model) {
    wait_for_condition(model, Condition::ReplicaChangeEnded { volume: "volume".into() });
}

fn set_paused(model: &mut Model, paused: bool) {
    model.execute(Command::SetBackground(api::BackgroundRequest { paused })).unwrap();
}

#[test]
fn move_of_the_target_replica_survives_an_election_and_never_lowers_redundancy() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.is_copying_stalled = true;
    for _ in 0..2 {
        model.execute(build_move(0, Some(4))).unwrap();
    }
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    assert_eq!([model.get_role(0), model.get_role(4)], [Some(Role::InSync), Some(Role::Syncing)]);
    model.resume_copying();
    model.wait_until("the source is removed", |model| {
        assert_eq!(model.core.get_summary().volumes.by_in_sync_count[3], 1);
        model.get_role(0).is_none()
    });
    model.execute(build_move(0, Some(4))).unwrap();
    assert_eq!(model.execute(build_move(1, Some(2))).unwrap_err().kind, api::ErrorKind::Conflict);
    assert_eq!(model.execute(build_move(0, Some(3))).unwrap_err().kind, api::ErrorKind::Conflict);
}

#[test]
fn move_keeps_its_source_if_its_destination_dies() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.is_copying_stalled = true;
    model.execute(build_move(1, Some(4))).unwrap();
    model.kill_node(4);
    wait_for_change(&mut model);
    assert_eq!([model.get_role(1), model.get_role(4)], [Some(Role::InSync), None]);
}

#[test]
fn replica_count_changes_without_making_the_volume_unavailable() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0]);
    let request = api::SetVolumeRequest { replicas: Some(5), ..Default::default() };
    let error = model.execute(Command::SetVolume { volume: "volume".into(), request }).unwrap_err();
    assert_eq!(error.kind, api::ErrorKind::InsufficientCapacity);
    for (replica_count, min_copies) in [(3, 2), (2, 2), (1, 1)] {
        let request = api::SetVolumeRequest { replicas: Some(replica_count), ..Default::default() };
        model.execute(Command::SetVolume { volume: "volume".into(), request }).unwrap();
        if replica_count == 1 {
            for corrupt_block_count in [1, 0] {
                model.wait_until("a comparison", |model| !model.verify_requests.is_empty());
                assert_eq!(model.get_volume().replica_count, 2);
                let (_, request_id) = model.verify_requests.pop().unwrap();
                let result = Ok(VerifyReport { corrupt_block_count, ..Default::default() });
                model.send_message(0, NodeMessage::VerifyFinished { request_id, result });
            }
        }
        model.wait_until("the replica count", |model| {
            let volume = model.get_volume();
            assert_eq!(volume.health, VolumeHealth::Healthy);
            (volume.replicas.len(), volume.replica_count, volume.min_copies)
                == (replica_count.into(), replica_count, min_copies)
        });
    }
}

#[test]
fn lowering_to_one_replica_waits_for_a_disputed_block_but_not_for_another_mismatch() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let request = api::SetVolumeRequest { replicas: Some(1), ..Default::default() };
    model.execute(Command::SetVolume { volume: "volume".into(), request }).unwrap();
    for disputed_block_count in [1, 0] {
        model.run_for(Duration::from_secs(5));
        assert_eq!(model.get_volume().replicas.len(), 3, "the intact copies are deleted");
        let (_, request_id) = model.verify_requests.pop().unwrap();
        let result =
            Ok(VerifyReport { mismatched_block_count: 1, disputed_block_count, ..Default::default() });
        model.send_message(0, NodeMessage::VerifyFinished { request_id, result });
    }
    model.wait_until("one replica", |model| model.get_volume().replicas.len() == 1);
}

#[test]
fn volume_that_grows_on_a_full_node_is_moved_first() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    let size = api::Size(NODE_CAPACITY / 4 * 3);
    model.create_volumes(vec![api::VolumeSpec { size, ..build_spec("filler", &[1]) }]);
    model.execute(Command::Grow { volume: "volume".into(), request: api::GrowRequest { size } }).unwrap();
    wait_for_condition(&mut model, Condition::VolumesReady { volumes: vec!["volume".into()] });
    assert_eq!((model.get_volume().size_bytes, model.get_role(1)), (size.0, None));
}

#[test]
fn delta_is_not_placed_on_a_fully_allocated_node() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.create_volumes(vec![api::VolumeSpec {
        size: api::Size(NODE_CAPACITY),
        ..build_spec("filler", &[3])
    }]);
    model.cordon(&[4], "spare");
    model.drain(&[1, 2], "patch", true);
    model.run_for(Duration::from_secs(5));
    assert_eq!((model.get_role(3), model.list_blocker_reasons(2).len()), (None, 1));
    model.uncordon(&[4], "spare");
    model.wait_for_state(&[1, 2], NodeState::Retired);
    assert_eq!(model.get_role(4), Some(Role::Delta));
}

#[test]
fn background_move_is_deferrable_until_a_node_of_its_volume_drains() {
    let is_deferrable = |model: &Model| {
        model.store.values().any(|bytes| {
            matches!(Record::decode(bytes), Ok(Record::Volume(volume)) if volume.record.deferrable_replica.is_some())
        })
    };
    let mut model = Model::new(4, 3);
    model.create_volume(&[0, 1, 3]);
    model.is_copying_stalled = true;
    model.wait_until("the repair starts", is_deferrable);
    model.drain(&[1], "patch", false);
    model.wait_until("the deferral ends", |model| !is_deferrable(model));
    assert_eq!(model.get_role(2), Some(Role::Syncing));
}

/// Repairs a fleet of `node_count` nodes, and then adds a tenth more.
fn repair_and_grow_fleet(node_count: usize, volume_count: usize) {
    const DOMAIN_COUNT: usize = 10;
    let mut model = Model::new(node_count * 11 / 10, DOMAIN_COUNT);
    let new_nodes = Vec::from_iter(node_count..model.nodes.len());
    set_paused(&mut model, true);
    model.cordon(&new_nodes, "new");
    model.create_uneven_fleet_on(node_count, volume_count, 7);
    let count_misplaced = |model: &Model| -> u64 {
        let get_domain = |replica: &api::Replica| model.core.get_node(&replica.node).unwrap().failure_domain;
        let volumes = model.list_volumes().into_iter();
        volumes
            .map(|volume| 3 - BTreeSet::from_iter(volume.replicas.iter().map(get_domain)).len() as u64)
            .sum()
    };
    let min_move_count = count_misplaced(&model);
    model.run_for(Duration::from_secs(12));
    assert_eq!(model.get_counters().replica_move_count, 0);
    assert!(model.core.get_summary().warnings.iter().any(|warning| warning.contains("one failure domain")));
    set_paused(&mut model, false);
    model.wait_until("the repairs start", |model| model.core.get_background().replica_move_count > 0);
    wait_for_condition(&mut model, Condition::ReplicasBalanced);
    model.wait_until("the repair", |model| model.core.get_background().shared_domain_volume_count == 0);
    wait_for_condition(&mut model, Condition::ReplicasBalanced);
    let repair_count = model.get_counters().replica_move_count;
    assert_eq!((count_misplaced(&model), repair_count), (0, min_move_count));

    let domain = Vec::from_iter((0..node_count).step_by(DOMAIN_COUNT));
    model.drain(&domain, "patch", true);
    model.wait_for_state(&domain, NodeState::Retired);
    model.uncordon(&domain, "patch");
    model.wait_until_healthy();
    assert_eq!(model.get_counters().delta_count, 0);

    model.uncordon(&new_nodes, "new");
    let reply = model.execute(Command::RebalanceReplicas(Default::default())).unwrap();
    let Reply::ReplicaPlan(plan) = reply else { panic!("{reply:?}") };
    wait_for_condition(&mut model, Condition::ReplicasBalanced);
    let counts =
        Vec::from_iter((0..model.nodes.len()).map(|index| model.get_node(index).replica_count as f64));
    let mean = counts.iter().sum::<f64>() / counts.len() as f64;
    let deviation = counts.iter().map(|count| (count / mean - 1.0).abs()).fold(0.0, f64::max);
    let move_count = model.get_counters().replica_move_count - repair_count;
    println!(
        "{repair_count} repairs, {move_count} of {} planned moves, deviation {deviation}",
        plan.moves.len()
    );
    assert!(deviation <= 0.05 && move_count as usize <= plan.moves.len() * 11 / 10);
    assert_eq!(count_misplaced(&model), 0);
}

#[test]
fn uneven_fleet_is_repaired_with_the_fewest_moves_and_balanced_over_new_nodes() {
    let node_count = std::env::var("VOLDRAIN_NODE_COUNT").map(|count| count.parse().unwrap());
    node_count
        .map_or_else(|_| repair_and_grow_fleet(30, 900), |count| repair_and_grow_fleet(count, 150 * count));
}

#[test]
fn volume_whose_comparison_keeps_failing_does_not_stop_the_verification_of_others() {
    let config = Config { verify_interval: Duration::from_secs(20), ..Config::default() };
    let mut model = Model::with_config(3, 3, config);
    model.create_volumes(vec![build_spec("first", &[0, 1, 2]), build_spec("second", &[1, 0, 2])]);
    let mut streams = BTreeSet::new();
    for _ in 0..4 {
        model.wait_until("a comparison", |model| !model.verify_requests.is_empty());
        let (stream, request_id) = model.verify_requests.pop().unwrap();
        streams.insert(stream.0);
        for node in 0..2 {
            model.send_message(
                node,
                NodeMessage::VerifyFinished { request_id, result: Err("a scan failed".into()) },
            );
        }
    }
    assert_eq!(streams.len(), 2, "only the target of one volume was asked");
}

#[test]
fn scheduled_verification_that_finds_a_mismatch_degrades_the_volume_across_elections() {
    let config = Config { verify_interval: Duration::from_secs(20), ..Config::default() };
    let mut model = Model::with_config(3, 3, config);
    model.create_volume(&[0, 1, 2]);
    let compared_replicas = Vec::from_iter(model.nodes.iter().flat_map(|node| node.replicas.keys().copied()));
    for (mismatched_block_count, health) in [(2, VolumeHealth::Degraded), (0, VolumeHealth::Healthy)] {
        let delay = model.wait_until("a comparison", |model| !model.verify_requests.is_empty());
        assert!(delay > Duration::from_secs(5));
        let (_, request_id) = model.verify_requests.pop().unwrap();
        let report = VerifyReport {
            compared_replicas: compared_replicas.clone(),
            mismatched_block_count,
            ..Default::default()
        };
        model.send_message(0, NodeMessage::VerifyFinished { request_id, result: Ok(report) });
        model.run_for(Duration::from_secs(1));
        model.restart_controller();
        model.run_for(Duration::from_secs(8));
        assert_eq!(model.get_volume().health, health);
    }
}

fn finish_comparison(model: &mut Model, mismatched_block_count: u64) {
    model.wait_until("a comparison", |model| !model.verify_requests.is_empty());
    let (_, request_id) = model.verify_requests.pop().unwrap();
    let compared_replicas = model.nodes.iter().flat_map(|node| node.replicas.keys().copied()).collect();
    let report = VerifyReport { compared_replicas, mismatched_block_count, ..Default::default() };
    model.send_message(0, NodeMessage::VerifyFinished { request_id, result: Ok(report) });
    model.run_for(Duration::from_secs(1));
}

fn create_mismatched_volume() -> Model {
    let config = Config { verify_interval: Duration::from_secs(20), ..Config::default() };
    let mut model = Model::with_config(3, 3, config);
    model.create_volume(&[0, 1, 2]);
    finish_comparison(&mut model, 1);
    model
}

/// See docs/known-issues.md. The report does not say which replica differs, so either may.
#[test]
#[should_panic(expected = "a failover serves a replica that may differ")]
fn failover_serves_no_replica_that_may_differ() {
    let mut model = create_mismatched_volume();
    model.kill_node(0);
    model.run_for(Duration::from_secs(10));
    assert!(!model.get_volume().ready, "a failover serves a replica that may differ");
}

#[test]
fn target_stays_while_its_replicas_differ() {
    let mut model = create_mismatched_volume();
    let request = api::MoveRequest { to: get_name(2) };
    let result = model.execute(Command::Move { volume: "volume".into(), request });
    assert!(result.expect_err("the target moves").message.contains("blocks differ"));
    model.drain(&[0], "patch", true);
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    assert_eq!(model.get_volume().target_node, "node-0");
    let blockers = format!("{:?}", model.core.get_drain(&get_name(0)).unwrap().blockers);
    assert!(blockers.contains("blocks differ") && blockers.contains("uncordon"), "{blockers}");
    assert!(blockers.contains("evacuate --cancel"), "{blockers}");
    finish_comparison(&mut model, 0);
    model.wait_for_state(&[0], NodeState::Retired);
}

#[test]
fn volume_of_release_0_2_0_is_compared_soon_after_the_upgrade() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.run_for(Duration::from_secs(70));
    assert!(model.verify_requests.is_empty());
    // That release stored no time of a comparison.
    for bytes in model.store.values_mut() {
        if let Ok(Record::Volume(mut volume)) = Record::decode(bytes) {
            volume.verified_at_ms = 0;
            *bytes = Record::Volume(volume).encode();
        }
    }
    model.restart_controller();
    model.run_for(Duration::from_secs(70));
    assert_eq!(model.verify_requests.len(), 1);
}

#[test]
fn sparse_volumes_larger_than_the_disks_are_balanced_unless_their_data_may_not_fit() {
    let mut model = Model::new(2, 2);
    let size = api::Size(NODE_CAPACITY / 4);
    model.create_volumes(["a", "b"].map(|name| api::VolumeSpec { size, ..build_spec(name, &[0]) }).into());
    for (used_bytes, move_count, nodes_without_space) in
        [(1 << 20, 1, vec![]), (3 << 20, 0, vec![get_name(1)])]
    {
        let space = voldrain_types::control::DiskSpace {
            capacity_bytes: NODE_CAPACITY,
            usable_bytes: 4 << 20,
            storable_bytes: 4 << 20,
            used_bytes,
            free_bytes: (4 << 20) - used_bytes,
        };
        model.nodes.iter_mut().for_each(|node| node.disk_space = Some(space));
        model.run_for(Duration::from_secs(1));
        let reply =
            model.execute(Command::RebalanceReplicas(api::RebalanceRequest { dry_run: true })).unwrap();
        let Reply::ReplicaPlan(plan) = reply else { panic!("{reply:?}") };
        assert_eq!((plan.moves.len(), plan.nodes_without_space), (move_count, nodes_without_space));
    }
}
