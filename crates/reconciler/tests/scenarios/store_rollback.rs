use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState};
use voldrain_reconciler::{Command, LoadError, Record};

use crate::model::{Model, ModelNode};
use crate::operator::*;

/// Returns a cluster whose store was replaced by a backup, and the highest epoch used before that.
fn restore_backup() -> (Model, u64) {
    let mut model = Model::new(4, 4);
    model.create_fleet(300);
    let backup = model.store.clone();
    model.drain(&[0], "patch", false);
    model.wait_for_state(&[0], NodeState::Drained);
    let highest_epoch = model.list_volumes().iter().map(|volume| volume.epoch).max().unwrap();
    model.store = backup;
    model.restart_controller();
    (model, highest_epoch)
}

fn build_recovery(accept_rollback: bool) -> Command {
    Command::RecoverStore(api::RecoverStoreRequest { accept_rollback, assume_current: false })
}

/// Returns the stored records without the list of unheard nodes, which every election writes.
fn decode_store(model: &Model) -> Vec<Record> {
    let mut records = Vec::from_iter(model.store.values().map(|bytes| Record::decode(bytes).unwrap()));
    if let Record::Cluster(cluster) = &mut records[0] {
        cluster.unheard_nodes.clear();
    }
    records
}

#[test]
fn rolled_back_store_commits_nothing_and_sends_nothing() {
    let (mut model, _) = restore_backup();
    let (store, assignments) = (decode_store(&model), model.nodes[1].assignments.clone());
    model.run_for(Duration::from_secs(60));
    assert!(model.core.get_summary().store_rollback.is_some());
    assert_eq!(model.apply(vec![build_spec("new", &[])]).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(model.execute(build_recovery(false)).unwrap_err().kind, ErrorKind::Unsafe);
    assert!(decode_store(&model) == store && model.nodes[1].assignments == assignments);
}

#[test]
fn recovery_uses_no_old_epoch_even_if_the_leader_restarts_during_it() {
    let (mut model, highest_epoch) = restore_backup();
    model.run_for(Duration::from_secs(1));
    model.submit(build_recovery(true));
    model.run_for(Duration::from_millis(10));
    model.restart_controller();
    model.run_for(Duration::from_secs(1));
    assert!(model.core.get_summary().store_rollback.unwrap().contains("interrupted"));
    model.execute(build_recovery(true)).unwrap();
    model.wait_until("every node has a snapshot", |model| {
        model.nodes.iter().all(|node| node.refusal.is_none())
    });
    assert!(model.nodes.iter().flat_map(|node| node.assignments.values()).all(|assignment| {
        assignment.record.epoch.0 > highest_epoch && assignment.record.requires_full_comparison
    }));
    model.wait_until_healthy();
}

#[test]
fn empty_store_refuses_the_nodes_of_the_previous_cluster() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.store.clear();
    model.restart_controller();
    model.run_for(Duration::from_secs(1));
    assert!(
        model.nodes.iter().all(|node| node.refusal.as_ref().unwrap().contains("belongs to cluster")
            && node.assignments.len() == 1)
    );
}

#[test]
fn record_of_an_unknown_format_version_is_refused() {
    let mut bytes = Model::new(1, 1).store.pop_first().unwrap().1;
    assert!(matches!(Record::decode(&bytes[..3]), Err(LoadError::Corrupt(_))));
    bytes[0] = 99;
    assert!(matches!(Record::decode(&bytes), Err(LoadError::UnknownVersion(99))));
}

/// Restores a backup after which `volume` moved to other nodes, `newer` was created for a new host,
/// and `reused` was deleted and created again. Returns the volumes as they were before the restore.
fn restore_backup_after_changes(model: &mut Model) -> Vec<api::Volume> {
    model.create_volumes(vec![build_spec("volume", &[0, 1, 2]), build_spec("reused", &[0, 1, 2])]);
    let backup = model.store.clone();
    model.execute(Command::DeleteVolume { volume: "reused".into(), force: true }).unwrap();
    model
        .execute(Command::Evacuate(api::EvacuateRequest { nodes: get_names(&[0, 1, 2]), cancel: false }))
        .unwrap();
    model.wait_until("the nodes are empty", |model| (0..3).all(|index| model.get_role(index).is_none()));
    let newer = api::VolumeSpec { hosts: vec![get_host_nqn(1)], ..build_spec("newer", &[]) };
    model.create_volumes(vec![newer, build_spec("reused", &[])]);
    let volumes = model.list_volumes();
    model.store = backup;
    model.restart_controller();
    volumes
}

#[test]
fn recovery_adopts_the_changes_that_running_nodes_know() {
    let mut model = Model::new(6, 6);
    let expected = restore_backup_after_changes(&mut model);
    model.run_for(Duration::from_secs(1));
    model.execute(build_recovery(true)).unwrap();
    model.restart_controller();
    model.wait_until_healthy();
    for volume in expected {
        let actual = model.core.get_volume(&volume.name).unwrap();
        assert_eq!(
            (actual.uuid, actual.replicas, actual.attachments),
            (volume.uuid, volume.replicas, volume.attachments)
        );
    }
    assert!(model.core.get_volume("reused.deleted-2").is_ok());
}

#[test]
fn recovery_preserves_the_replicas_that_no_node_can_describe() {
    let mut model = Model::new(6, 6);
    restore_backup_after_changes(&mut model);
    let assignments = model.nodes[3].assignments.clone();
    model.nodes.iter_mut().for_each(|node| node.inventory = None);
    (0..6).for_each(|index| model.start_node(index));
    model.run_for(Duration::from_secs(1));
    assert_eq!(model.execute(build_recovery(true)).unwrap_err().kind, ErrorKind::Unavailable);
    model.run_for(Duration::from_secs(3));
    model.execute(build_recovery(true)).unwrap();
    model.wait_until("the node has a snapshot", |model| model.nodes[3].refusal.is_none());
    model.run_for(Duration::from_secs(1));
    let kept = Vec::from_iter(model.nodes[3].replicas.values());
    assert!(assignments.len() == 3 && assignments.keys().all(|volume| kept.contains(&volume)));
}

/// Recovers the store after all nodes have restarted, except `dead_node`.
fn recover_with_dead_node(dead_node: usize) -> Model {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    let backup = model.store.clone();
    model.create_volumes(vec![build_spec("newer", &[1, 2, 3])]);
    model.store = backup;
    model.restart_controller();
    (0..5).for_each(|index| model.start_node(index));
    model.kill_node(dead_node);
    model.run_for(Duration::from_secs(4));
    model.execute(build_recovery(true)).unwrap();
    model.run_for(Duration::from_secs(10));
    let message = model.get_volume().message.unwrap();
    assert!(message.contains(&format!("a newer replica may be on {};", get_name(dead_node))), "{message}");
    model
}

#[test]
fn forced_removal_of_the_dead_node_ends_the_quarantine() {
    for dead_node in [0, 4] {
        let mut model = recover_with_dead_node(dead_node);
        model.execute(Command::RemoveNode { node: get_name(dead_node), force: true }).unwrap();
        model.wait_until_healthy();
    }
}

#[test]
fn volume_override_ends_the_quarantine() {
    let mut model = recover_with_dead_node(4);
    let request = api::RecoverRequest { from_node: get_name(1), accept_data_loss: true };
    for volume in ["volume", "newer"] {
        model.execute(Command::Recover { volume: volume.into(), request: request.clone() }).unwrap();
    }
    model.wait_until_healthy();
}

#[test]
fn recovery_adopts_the_volumes_that_restarted_nodes_saved() {
    let mut model = Model::new(6, 6);
    let expected = restore_backup_after_changes(&mut model);
    (0..6).for_each(|index| model.start_node(index));
    model.run_for(Duration::from_secs(1));
    model.execute(build_recovery(true)).unwrap();
    model.wait_until_healthy();
    for volume in expected {
        let actual = model.core.get_volume(&volume.name).unwrap();
        assert_eq!((actual.uuid, actual.size_bytes), (volume.uuid, volume.size_bytes));
    }
}

#[test]
fn quarantine_waits_for_a_node_that_joined_after_the_backup() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let backup = model.store.clone();
    model.nodes.push(ModelNode::default());
    model.nodes[3].name = get_name(3);
    model.start_node(3);
    model.run_for(Duration::from_secs(1));
    model.kill_node(3);
    model.store = backup;
    model.restart_controller();
    (0..3).for_each(|index| model.start_node(index));
    model.run_for(Duration::from_secs(4));
    model.execute(build_recovery(true)).unwrap();
    model.run_for(Duration::from_secs(10));
    let message = model.get_volume().message.unwrap();
    assert!(message.contains("a newer replica may be on node-3;"), "{message}");
}

/// Cuts the power of a cluster with a volume on nodes 0 to 2, and starts the controller and `started_nodes`.
fn restart_cluster(model: &mut Model, started_nodes: &[usize]) {
    (0..model.nodes.len()).for_each(|index| model.kill_node(index));
    model.restart_controller();
    started_nodes.iter().for_each(|index| model.start_node(*index));
    model.run_for(Duration::from_secs(10));
}

fn create_cluster(node_count: usize) -> Model {
    let mut model = Model::new(node_count, node_count);
    model.create_volume(&[0, 1, 2]);
    model
}

fn build_override() -> Command {
    Command::RecoverStore(api::RecoverStoreRequest { accept_rollback: false, assume_current: true })
}

#[test]
fn cluster_resumes_after_a_power_loss_without_nodes_that_cannot_have_continued_alone() {
    let cases = [(6, Vec::from_iter(1..6)), (6, Vec::from_iter(0..3)), (30, Vec::from_iter(1..28))];
    for (node_count, started_nodes) in cases {
        let mut model = create_cluster(node_count);
        restart_cluster(&mut model, &started_nodes);
        assert!(model.get_volume().ready, "{started_nodes:?}");
    }
}

#[test]
fn unattested_store_is_unchanged_until_the_operator_assumes_it_current() {
    let mut model = create_cluster(6);
    let before = model.get_volume().epoch;
    restart_cluster(&mut model, &[1, 2, 3, 4]);
    let error = model.apply(vec![build_spec("new", &[])]).unwrap_err();
    assert!(error.message.contains("waits for node-0, node-5 to show"), "{error}");
    assert_eq!(model.core.get_summary().warnings[0], error.message);
    assert_eq!((model.get_volume().epoch, model.core.get_summary().online_node_count), (before, 0));
    model.execute(build_override()).unwrap();
    model.wait_until("the volume serves", |model| model.get_volume().ready);
}

#[test]
fn one_running_node_attests_the_store_after_an_election() {
    let mut model = create_cluster(6);
    // The leader fails right after this node's snapshot.
    model.kill_node(1);
    model.start_node(1);
    model.wait_until("the node is online", |model| model.get_node(1).online);
    [0, 3, 4, 5].into_iter().for_each(|index| model.kill_node(index));
    model.kill_node(2);
    model.restart_controller();
    let duration =
        model.wait_until("the node is online", |model| model.core.get_summary().online_node_count == 1);
    assert!(duration < Duration::from_millis(200), "{duration:?}");
}

#[test]
fn late_node_reveals_a_rollback_after_later_transactions_and_elections() {
    let mut model = create_cluster(6);
    let backup = model.store.clone();
    (0..4).for_each(|index| model.kill_node(index));
    model.run_for(Duration::from_secs(1));
    model.drain(&[5], "patch", false);
    model.run_for(Duration::from_secs(1));
    model.store = backup;
    restart_cluster(&mut model, &[0, 1, 2, 3]);
    for index in 0..20 {
        model.drain(&[3], &format!("label-{}", index % 2), false);
        model.uncordon(&[3], &format!("label-{}", index % 2));
    }
    model.restart_controller();
    model.run_for(Duration::from_secs(1));
    assert!(model.core.get_summary().store_rollback.is_none());
    // No update was addressed to this node, so only heartbeats told it of the lost revision.
    model.start_node(4);
    model.run_for(Duration::from_secs(1));
    assert!(model.core.get_summary().store_rollback.is_some());
    assert_eq!(model.execute(build_override()).unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn no_node_is_drained_or_evacuated_by_the_records_of_a_backup() {
    let mut model = create_cluster(4);
    model.drain(&[3], "patch", true);
    let backup = model.store.clone();
    model.uncordon(&[3], "patch");
    model.create_volumes(vec![build_spec("newer", &[3, 0, 1])]);
    model.store = backup;
    model.restart_controller();
    let conditions = [
        api::Condition::NodesDrained { nodes: get_names(&[3]), retire: true },
        api::Condition::NodesEvacuated { nodes: get_names(&[3]) },
    ];
    model.wait_until("the rollback is detected", |model| {
        assert!(conditions.iter().all(|condition| !model.core.check_condition(condition).unwrap().satisfied));
        model.core.get_summary().store_rollback.is_some()
    });
}

#[test]
fn node_with_a_target_is_draining_after_an_interrupted_recovery() {
    let mut model = Model::new(3, 3);
    model.create_fleet(300);
    model.cordon(&[1, 2], "other");
    model.drain(&[0], "patch", true);
    let backup = model.store.clone();
    model.cordon(&[1], "later");
    model.run_for(Duration::from_secs(1));
    model.store = backup;
    model.restart_controller();
    model.run_for(Duration::from_secs(1));
    model.submit(build_recovery(true));
    model.run_for(Duration::from_millis(10));
    model.restart_controller();
    assert!(model.core.get_summary().store_rollback.unwrap().contains("interrupted"));
    assert_eq!((model.get_node(0).state, model.count_unavailable()), (NodeState::Draining, 300));
}

#[test]
fn second_recovery_from_one_backup_reuses_no_node_identifier() {
    let mut model = create_cluster(3);
    let backup = model.store.clone();
    model.cordon(&[0], "later");
    model.run_for(Duration::from_secs(1));
    for index in [3, 4] {
        model.store = backup.clone();
        model.restart_controller();
        model.run_for(Duration::from_secs(1));
        model.execute(build_recovery(true)).unwrap();
        model.nodes.push(ModelNode::default());
        model.nodes[index].name = get_name(index);
        model.start_node(index);
        model.run_for(Duration::from_secs(1));
        assert_eq!(model.core.get_summary().node_count, index as u64 + 1);
    }
}
