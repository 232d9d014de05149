use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, Role, Size, VolumeHealth, VolumeSpec};
use voldrain_reconciler::{Command, RecordKey, Reply};
use voldrain_types::VerifyReport;
use voldrain_types::control::NodeMessage;

use crate::model::{Model, NODE_CAPACITY, build_disk};
use crate::operator::*;

#[test]
fn replicas_are_spread_evenly_and_over_failure_domains() {
    let mut model = Model::new(40, 4);
    model.create_fleet(2000);
    for volume in model.list_volumes() {
        let domains =
            volume.replicas.iter().map(|replica| model.core.get_node(&replica.node).unwrap().failure_domain);
        assert_eq!(BTreeSet::from_iter(domains).len(), 3);
    }
    assert!(
        (0..40)
            .map(|index| model.get_node(index))
            .all(|node| node.replica_count.abs_diff(150) <= 3 && node.target_count.abs_diff(50) <= 5)
    );
}

#[test]
fn invalid_entry_refuses_the_whole_request() {
    let mut model = Model::new(4, 4);
    model.cordon(&[3], "other");
    let base = build_spec("second", &[]);
    let cases = [
        (VolumeSpec { name: "".into(), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { name: "a/b".into(), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { name: "first".into(), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { name: "x".repeat(254), ..base.clone() }, ErrorKind::LimitExceeded),
        (VolumeSpec { size: Size(0), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { size: Size(4097), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { size: Size(u64::MAX), ..base.clone() }, ErrorKind::LimitExceeded),
        (VolumeSpec { size: Size(NODE_CAPACITY), ..base.clone() }, ErrorKind::InsufficientCapacity),
        (VolumeSpec { replicas: Some(0), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { replicas: Some(4), ..base.clone() }, ErrorKind::InsufficientCapacity),
        (VolumeSpec { min_copies: Some(4), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { logical_block_size: Some(1024), ..base.clone() }, ErrorKind::InvalidArgument),
        (VolumeSpec { hosts: vec!["host".into()], ..base.clone() }, ErrorKind::InvalidArgument),
        (build_spec("second", &[0, 0, 1]), ErrorKind::InvalidArgument),
        (build_spec("second", &[0, 1, 9]), ErrorKind::NotFound),
        (build_spec("second", &[0, 1, 3]), ErrorKind::Conflict),
    ];
    for (spec, expected) in cases {
        assert_eq!(
            model.apply(vec![build_spec("first", &[]), spec.clone()]).unwrap_err().kind,
            expected,
            "{spec:?}"
        );
        assert!(model.list_volumes().is_empty());
        assert!(
            (0..4)
                .map(|index| model.get_node(index))
                .all(|node| node.allocated_bytes + node.target_count == 0)
        );
    }
}

#[test]
fn apply_is_idempotent_and_only_grows() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[]);
    let apply = |model: &mut Model, size| match model
        .apply(vec![VolumeSpec { size: Size(size), ..build_spec("volume", &[]) }])
    {
        Ok(Reply::Applied(result)) => {
            Ok((result.created_count, result.updated_count, result.unchanged_count))
        }
        other => Err(other.unwrap_err().kind),
    };
    assert_eq!(apply(&mut model, VOLUME_SIZE), Ok((0, 0, 1)));
    assert_eq!(apply(&mut model, 2 * VOLUME_SIZE), Ok((0, 1, 0)));
    assert_eq!(apply(&mut model, 2 * VOLUME_SIZE), Ok((0, 0, 1)));
    model.wait_until("the growth", |model| model.get_volume().size_bytes == 2 * VOLUME_SIZE);
    assert_eq!(apply(&mut model, VOLUME_SIZE), Err(ErrorKind::Conflict));
    assert_eq!(apply(&mut model, 2 * NODE_CAPACITY), Err(ErrorKind::InsufficientCapacity));
    assert_eq!(model.get_node(0).allocated_bytes, 2 * VOLUME_SIZE);
}

#[test]
fn command_is_answered_only_after_all_its_records_are_committed() {
    let mut model = Model::new(3, 3);
    model.store_latency = Duration::from_millis(100);
    model.apply((0..500).map(|index| build_spec(&format!("volume-{index}"), &[])).collect()).unwrap();
    model.restart_controller();
    assert_eq!(model.list_volumes().len(), 500);
    model.wait_until_healthy();
}

#[test]
fn volume_is_created_although_a_replica_fails() {
    let mut model = Model::new(3, 3);
    model.submit(Command::Apply(api::ApplyRequest {
        volumes: vec![build_spec("volume", &[0, 1, 2])],
        dry_run: false,
    }));
    model.kill_node(0);
    model.wait_until("the volume is ready", |model| model.get_volume().ready);
    assert_eq!(model.get_role(0), Some(Role::Stale));
}

#[test]
fn deleted_volume_leaves_no_replica_on_a_node_that_was_away() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.kill_node(2);
    for expected in [true, false] {
        let reply = model.execute(Command::DeleteVolume { volume: "volume".into(), force: true });
        assert!(matches!(reply, Ok(Reply::Deleted(api::Deletion { existed, .. })) if existed == expected));
    }
    model.start_node(2);
    model
        .wait_until("no replica is left", |model| model.nodes.iter().all(|node| node.assignments.is_empty()));
}

#[test]
fn namespace_identifier_is_not_reused_after_a_detach_and_a_restart() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.execute(build_detach(false)).unwrap();
    model.restart_controller();
    model.wait_until_healthy();
    model.execute(build_attach()).unwrap();
    assert_eq!((model.get_volume().attachments[0].nsid, model.get_volume().epoch), (2, 2));
}

#[test]
fn forced_detach_is_complete_only_in_a_new_epoch() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.nodes[0].is_cut_off = true;
    model.execute(build_detach(true)).unwrap();
    assert!(!model.get_volume().ready);
    model.wait_until("the volume is ready", |model| model.get_volume().ready);
    assert!(model.get_volume().attachments.is_empty() && model.get_volume().target_node != "node-0");
}

#[test]
fn move_needs_an_in_sync_replica_on_a_schedulable_node() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.cordon(&[2], "other");
    let build_move =
        |index| Command::Move { volume: "volume".into(), request: api::MoveRequest { to: get_name(index) } };
    assert_eq!(model.execute(build_move(2)).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(model.execute(build_move(3)).unwrap_err().kind, ErrorKind::Conflict);
    for index in [1, 1, 0] {
        model.execute(build_move(index)).unwrap();
        let condition = api::Condition::VolumeMoved { volume: "volume".into(), node: get_name(index) };
        model.wait_until("the volume has moved", |model| {
            model.core.check_condition(&condition).unwrap().satisfied
        });
    }
    assert_eq!(model.get_volume().epoch, 3);
}

#[test]
fn override_continues_from_a_stale_replica_only_with_consent() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    let build_recover = |accept_data_loss| Command::Recover {
        volume: "volume".into(),
        request: api::RecoverRequest { from_node: get_name(2), accept_data_loss, ..Default::default() },
    };
    assert_eq!(model.execute(build_recover(true)).unwrap_err().kind, ErrorKind::Unsafe);
    model.kill_node(2);
    model.run_for(Duration::from_secs(1));
    model.kill_node(0);
    model.kill_node(1);
    model.start_node(2);
    model.run_for(Duration::from_secs(40));
    assert_eq!(
        (model.get_volume().health, model.get_role(2)),
        (VolumeHealth::Unavailable, Some(Role::Stale))
    );
    assert_eq!(model.execute(build_recover(false)).unwrap_err().kind, ErrorKind::Unsafe);
    assert_eq!(model.execute(build_recover(true)).unwrap_err().kind, ErrorKind::Unsafe);
    model.recover_volume(2, &[0, 1]).unwrap();
    model.wait_until_healthy();
    assert!((2..5).all(|index| model.get_role(index) == Some(Role::InSync)));
}

#[test]
fn node_is_removed_after_its_evacuation_and_cannot_return_with_its_old_data() {
    let mut model = Model::new(5, 5);
    model.create_fleet(50);
    let remove = Command::RemoveNode { node: get_name(0), force: false };
    assert_eq!(model.execute(remove.clone()).unwrap_err().kind, ErrorKind::Unsafe);
    model.execute(Command::Evacuate(api::EvacuateRequest { nodes: get_names(&[0]), cancel: false })).unwrap();
    model.wait_until("the node is empty", |model| model.get_node(0).replica_count == 0);
    model.kill_node(0);
    model.execute(remove).unwrap();
    model.restart_controller();
    model.start_node(0);
    model.wait_until_healthy();
    assert_eq!(model.core.get_summary().node_count, 4);
    assert!(model.nodes[0].refusal.as_ref().unwrap().contains("no node is named"));
}

#[test]
fn completed_evacuation_survives_the_loss_of_the_leader() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.store_latency = Duration::from_millis(50);
    model.execute(Command::Evacuate(api::EvacuateRequest { nodes: get_names(&[0]), cancel: false })).unwrap();
    let condition = api::Condition::NodesEvacuated { nodes: get_names(&[0]) };
    model
        .wait_until("the evacuation ends", |model| model.core.check_condition(&condition).unwrap().satisfied);
    model.restart_controller();
    assert_eq!(model.get_node(0).replica_count, 0);
}

#[test]
fn forced_removal_of_a_dead_node_rebuilds_its_replicas() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.kill_node(0);
    model.run_for(Duration::from_secs(1));
    model.execute(Command::RemoveNode { node: get_name(0), force: true }).unwrap();
    model.wait_until_healthy();
    assert_eq!(model.get_role(3), Some(Role::InSync));
}

#[test]
fn second_process_with_the_name_of_a_live_node_is_refused() {
    let mut model = Model::new(2, 2);
    model.kill_node(1);
    model.nodes[1].name = get_name(0);
    model.nodes[1].disk = Some(build_disk(0, model.nodes[0].cluster));
    model.start_node(1);
    model.run_for(Duration::from_secs(2));
    assert!(model.nodes[1].refusal.as_ref().unwrap().contains("another process"));
    assert!(model.get_node(0).online);
}

#[test]
fn verification_returns_the_report_or_fails_with_the_stream() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let ids = [(); 2].map(|()| model.submit(Command::Verify { volume: "volume".into() }));
    model.step();
    let result = Ok(VerifyReport { mismatched_block_count: 1, ..Default::default() });
    model.send_message(0, NodeMessage::VerifyFinished { request_id: model.verify_requests[0].1, result });
    model.kill_node(0);
    model.step();
    assert!(matches!(&model.results[&ids[0]], Ok(Reply::Verified(verification)) if !verification.identical));
    assert_eq!(model.results[&ids[1]].as_ref().unwrap_err().kind, ErrorKind::Unavailable);
}

#[test]
fn new_leader_asks_for_a_retry_until_nodes_have_connected() {
    let mut model = Model::new(3, 3);
    model.restart_controller();
    assert_eq!(model.apply(vec![build_spec("volume", &[])]).unwrap_err().kind, ErrorKind::Unavailable);
}

#[test]
fn rebuild_that_only_a_delta_node_could_take_names_that_node() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    (1..3).for_each(|index| model.kill_node(index));
    model.wait_until("the delta is required", |model| model.get_role(3) == Some(Role::Delta));
    model.is_copying_stalled = true;
    model.execute(Command::RemoveNode { node: get_name(1), force: true }).unwrap();
    model.wait_until("the volume names the delta's node", |model| {
        model.get_volume().message.is_some_and(|message| message.contains("the delta on node-3"))
    });
    model.resume_copying();
    model.start_node(2);
    model.wait_until_healthy();
    assert_eq!(model.get_role(3), Some(Role::InSync));
}

#[test]
fn failover_is_committed_while_a_rebalance_is_planned() {
    let mut model = Model::new(100, 100);
    model.create_fleet(45_000);
    let id = model.submit(Command::Rebalance(api::RebalanceRequest { dry_run: false }));
    model.step();
    model.kill_node(0);
    model.wait_until("a failover is committed", |model| {
        model.events.iter().any(|event| event.kind == "failover")
    });
    assert!(!model.results.contains_key(&id));
    model.wait_until("the rebalance is planned", |model| model.results.get(&id).is_some_and(Result::is_ok));
}

#[test]
fn store_never_holds_a_removed_node_beside_a_new_one_with_its_name() {
    let mut model = Model::new(4, 4);
    model.create_fleet(600);
    model.kill_node(0);
    model.run_for(Duration::from_secs(1));
    model.store_latency = Duration::from_millis(100);
    model.submit(Command::RemoveNode { node: get_name(0), force: true });
    model.erase_node(0);
    model.start_node(0);
    model.wait_until("the new node is online", |model| {
        assert!(model.store.keys().filter(|key| matches!(key, RecordKey::Node(_))).count() <= 4);
        model.core.get_node(&get_name(0)).is_ok_and(|node| node.online)
    });
}
