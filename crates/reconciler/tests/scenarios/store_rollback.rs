use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState};
use voldrain_reconciler::{Command, LoadError, Record, RecordKey};
use voldrain_types::control::HostSecret;

use crate::model::{Model, ModelNode};
use crate::operator::*;

fn create_cluster(node_count: usize) -> Model {
    let mut model = Model::new(node_count, node_count);
    model.create_volume(&[0, 1, 2]);
    model
}

fn build_override() -> Command {
    Command::RecoverStore(api::RecoverStoreRequest { assume_current: true, ..Default::default() })
}

pub fn wait_for_recovery(model: &mut Model) {
    model.run_for(Duration::from_secs(1));
    model.wait_until("the recovery ends", |model| model.core.get_summary().store_rollback.is_none());
    model.wait_until_healthy();
}

/// Deletes a node that has not reported since a restore, which needs consent to the loss of data.
pub fn delete_unreported_node(model: &mut Model, index: usize) {
    let (node, request) =
        (get_name(index), api::ReplaceNodeRequest { accept_data_loss: true, powered_off: true });
    let removal = Command::RemoveNode { node: node.clone(), force: true };
    assert_eq!(model.execute(removal.clone()).unwrap_err().kind, ErrorKind::Unsafe);
    model.submit(Command::ReplaceNode { node, request });
    model.execute(removal).unwrap();
}

fn assert_message_contains(model: &Model, fragment: &str) {
    let message = model.get_volume().message.unwrap();
    assert!(message.contains(fragment), "{message}");
}

#[test]
fn recovery_uses_no_old_epoch_whenever_the_leader_restarts_during_it() {
    for delay_ms in [0, 10, 200, 1250, 1300, 1350, 1400, 1450] {
        let mut model = Model::new(4, 4);
        model.create_fleet(300);
        let backup = model.store.clone();
        model.drain(&[0], "patch", false);
        model.wait_for_state(&[0], NodeState::Drained);
        let highest_epoch = model.list_volumes().iter().map(|volume| volume.epoch).max().unwrap();
        model.store = backup;
        model.restart_controller();
        model.run_for(Duration::from_millis(delay_ms));
        model.restart_controller();
        wait_for_recovery(&mut model);
        assert!(
            model
                .list_volumes()
                .iter()
                .all(|volume| volume.epoch > highest_epoch && volume.target_node != "node-0")
        );
    }
}

#[test]
fn unconfirmed_volume_is_not_changed() {
    let mut model = create_cluster(4);
    let backup = model.store.clone();
    model.kill_node(0);
    model.restore_store(&backup);
    model.run_for(Duration::from_secs(3600));
    let request = api::DetachRequest { host_nqn: get_host_nqn(0), force: true };
    let error = model.execute(Command::Detach { volume: "volume".into(), request }).unwrap_err();
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains("may be on node-0;"), "{error}");
    model.drain(&[1], "patch", true);
    model.run_for(Duration::from_secs(10));
    let key = model.store.keys().find(|key| matches!(key, RecordKey::Volume(_))).unwrap();
    assert_eq!(model.store[key], backup[key]);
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
    assert!(has_warning(&model, "`voldrain controller restore`"));
    assert!(!has_warning(&model, "empty data directory"));
    let wait_error = model.core.check_condition(&api::Condition::VolumesHealthy).unwrap_err();
    let deletion = Command::DeleteVolume { volume: "volume".into(), force: true };
    for error in [wait_error, model.execute(deletion).unwrap_err()] {
        assert!(error.kind == ErrorKind::Unsafe && error.message.contains("store may be lost"), "{error}");
    }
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
    wait_for_recovery(&mut model);
    for volume in expected {
        let actual = model.core.get_volume(&volume.name).unwrap();
        assert_eq!(
            (actual.uuid, actual.replicas, actual.attachments),
            (volume.uuid, volume.replicas, volume.attachments)
        );
    }
    assert_eq!(model.list_volumes().len(), 3);
}

/// Restores a backup after all nodes have restarted, except `dead_node`. Node 1 has lost its records.
fn recover_with_dead_node(dead_node: usize) -> Model {
    let mut model = create_cluster(5);
    let backup = model.store.clone();
    (0..5).for_each(|index| model.start_node(index));
    model.nodes[1].inventory = Default::default();
    model.kill_node(dead_node);
    model.restore_store(&backup);
    model.run_for(Duration::from_secs(10));
    assert_message_contains(&model, &format!("may be on {};", get_name(dead_node)));
    model
}

#[test]
fn forced_removal_of_the_dead_node_ends_the_wait_for_all_nodes() {
    for dead_node in [0, 4] {
        let mut model = recover_with_dead_node(dead_node);
        delete_unreported_node(&mut model, dead_node);
        model.wait_until_healthy();
    }
}

#[test]
fn volume_override_ends_the_wait_for_all_nodes() {
    let mut model = recover_with_dead_node(4);
    assert!(model.recover_volume(2, &[]).unwrap_err().message.ends_with("--powered-off node-4"));
    model.recover_volume(2, &[4]).unwrap();
    model.wait_until_healthy();
}

#[test]
fn volume_whose_member_was_removed_waits_for_all_nodes() {
    let mut model = create_cluster(5);
    let backup = model.store.clone();
    [0, 4].into_iter().for_each(|index| model.kill_node(index));
    model.restore_store(&backup);
    model.run_for(Duration::from_secs(10));
    delete_unreported_node(&mut model, 0);
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    assert_message_contains(&model, "may be on node-4;");
}

#[test]
fn later_fence_makes_a_volume_wait_for_all_nodes() {
    for has_later_fence in [false, true] {
        let mut model = create_cluster(4);
        model.kill_node(3);
        model.run_for(Duration::from_secs(1));
        model.nodes[1].fence_lead = u64::from(has_later_fence);
        model.restore_store(&model.store.clone());
        model.run_for(Duration::from_secs(10));
        assert_eq!(model.get_volume().ready, !has_later_fence);
    }
}

#[test]
fn recovery_adopts_the_volumes_that_restarted_nodes_saved() {
    let mut model = Model::new(6, 6);
    let expected = restore_backup_after_changes(&mut model);
    (0..6).for_each(|index| model.start_node(index));
    wait_for_recovery(&mut model);
    for volume in expected {
        let actual = model.core.get_volume(&volume.name).unwrap();
        assert_eq!((actual.uuid, actual.size_bytes), (volume.uuid, volume.size_bytes));
    }
}

#[test]
fn wait_for_all_nodes_includes_a_node_that_joined_after_the_backup() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let backup = model.store.clone();
    model.nodes.push(ModelNode::default());
    model.nodes[3].name = get_name(3);
    model.start_node(3);
    model.run_for(Duration::from_secs(1));
    model.kill_node(3);
    model.nodes[1].inventory.is_outdated = true;
    model.restore_store(&backup);
    model.run_for(Duration::from_secs(10));
    assert_message_contains(&model, "may be on node-3;");
}

/// Cuts the power of a cluster with a volume on nodes 0 to 2, and starts the controller and `started_nodes`.
fn restart_cluster(model: &mut Model, started_nodes: &[usize]) {
    (0..model.nodes.len()).for_each(|index| model.kill_node(index));
    model.restart_controller();
    started_nodes.iter().for_each(|index| model.start_node(*index));
    model.run_for(Duration::from_secs(10));
}

#[test]
fn volume_resumes_after_a_power_loss_whichever_other_nodes_are_missing() {
    for (node_count, started_nodes) in [(6, [0, 1, 2].as_slice()), (6, &[1, 2]), (30, &[0, 2])] {
        let mut model = create_cluster(node_count);
        restart_cluster(&mut model, started_nodes);
        model.wait_until("the volume serves", |model| model.get_volume().ready);
    }
}

#[test]
fn operator_declares_a_rollback_that_nothing_shows_and_can_take_that_back() {
    let mut model = create_cluster(6);
    let request = api::RecoverStoreRequest { accept_rollback: true, ..Default::default() };
    model.kill_node(0);
    model.execute(Command::RecoverStore(request)).unwrap();
    model.run_for(Duration::from_secs(10));
    assert_message_contains(&model, "may be on node-0;");
    model.execute(build_override()).unwrap();
    model.wait_until("the volume serves", |model| model.get_volume().ready);
}

#[test]
fn rollback_is_declared_again_under_the_same_leader_once_its_recovery_has_ended() {
    let mut model = create_cluster(6);
    model.kill_node(0);
    for expected_count in [1, 2] {
        // The second command repeats the first.
        for _ in 0..2 {
            let request = api::RecoverStoreRequest { accept_rollback: true, ..Default::default() };
            model.execute(Command::RecoverStore(request)).unwrap();
            model.run_for(Duration::from_secs(10));
        }
        assert_eq!(
            model.events.iter().filter(|event| event.kind == "store-rollback").count(),
            expected_count
        );
        assert_message_contains(&model, "may be on node-0;");
        model.execute(build_override()).unwrap();
        model.wait_until("the volume serves", |model| model.get_volume().ready);
    }
}

#[test]
fn replica_of_a_history_that_diverged_is_not_resynchronized() {
    let mut model = create_cluster(5);
    let backup = model.store.clone();
    [1, 2].into_iter().for_each(|index| model.kill_node(index));
    model.run_for(Duration::from_secs(10));
    model.store = backup;
    restart_cluster(&mut model, &[1, 2]);
    model.wait_until("the replica is dropped", |model| model.get_role(0) == Some(api::Role::Stale));
    let get_replica = |model: &Model| {
        let node = &model.nodes[0];
        node.assignments
            .values()
            .next()
            .map(|assignment| assignment.record.find_member(node.inventory.node).unwrap().replica)
    };
    let diverged_replica = get_replica(&model);
    model.start_node(0);
    wait_for_recovery(&mut model);
    assert!(model.events.iter().any(|event| event.kind == "replica-diverged"));
    assert_ne!(get_replica(&model), diverged_replica);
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
    model.run_for(Duration::from_millis(500));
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
fn second_recovery_from_one_backup_reuses_no_node_identifier() {
    let mut model = create_cluster(3);
    let backup = model.store.clone();
    model.cordon(&[0], "later");
    model.run_for(Duration::from_secs(1));
    for index in [3, 4] {
        model.store = backup.clone();
        model.restart_controller();
        wait_for_recovery(&mut model);
        model.nodes.push(ModelNode::default());
        model.nodes[index].name = get_name(index);
        model.start_node(index);
        model.run_for(Duration::from_secs(1));
        assert_eq!(model.core.get_summary().node_count, index as u64 + 1);
    }
}

#[test]
fn second_recovery_from_one_backup_reuses_no_identifier_that_no_node_reports() {
    let mut model = create_cluster(6);
    let backup = model.store.clone();
    let mut used_numbers = Vec::new();
    // Each recovery is seen only by nodes that the other never hears from.
    for nodes in [[0, 1, 2], [3, 4, 5]] {
        (0..6).for_each(|index| model.kill_node(index));
        model.restore_store(&backup);
        nodes.into_iter().for_each(|index| model.start_node(index));
        model.run_for(Duration::from_secs(10));
        model.execute(build_override()).unwrap();
        model.apply(vec![build_spec("new", &nodes)]).unwrap();
        model.run_for(Duration::from_secs(1));
        let record = &model.nodes[nodes[0]].assignments.values().last().unwrap().record;
        used_numbers.push([
            record.id.0,
            record.members[0].replica.0,
            record.revision.0,
            record.attachments[0].nsid.into(),
        ]);
    }
    assert!(
        used_numbers[0].iter().zip(&used_numbers[1]).all(|(first, second)| first != second),
        "{used_numbers:?}"
    );
}

#[test]
fn volume_that_was_deleted_after_the_backup_does_not_return_from_a_replica_that_missed_the_deletion() {
    for is_created_after_backup in [false, true] {
        let mut model = Model::new(3, 3);
        let early_backup = model.store.clone();
        model.create_volume(&[0, 1, 2]);
        let backup = if is_created_after_backup { early_backup } else { model.store.clone() };
        model.kill_node(2);
        model.execute(Command::DeleteVolume { volume: "volume".into(), force: true }).unwrap();
        model.run_for(Duration::from_secs(1));
        // The nodes remember the deletion across restarts and the snapshots of the first recovery.
        for _ in 0..2 {
            model.restore_store(&backup);
            (0..3).for_each(|index| model.start_node(index));
            wait_for_recovery(&mut model);
            assert_eq!(model.list_volumes(), []);
            assert_eq!(model.nodes[2].replicas.len(), 1, "the replica is kept as an orphan");
        }
    }
}

#[test]
fn no_node_is_retired_before_every_node_has_reported_to_one_leader() {
    let mut model = create_cluster(5);
    model.kill_node(4);
    model.restore_store(&model.store.clone());
    wait_for_recovery(&mut model);
    model.drain(&[3], "patch", true);
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    assert_eq!(model.get_node(3).state, NodeState::Drained);
    assert!(has_warning(&model, "may be known to node-4;"));
    delete_unreported_node(&mut model, 4);
    model.wait_for_state(&[3], NodeState::Retired);
}

pub fn has_warning(model: &Model, fragment: &str) -> bool {
    model.core.get_summary().warnings.iter().any(|warning| warning.contains(fragment))
}

#[test]
fn secret_that_was_set_after_the_backup_refuses_the_host_until_a_running_node_reports_it() {
    let mut model = create_cluster(3);
    let backup = model.store.clone();
    let secret = HostSecret("DHHC-1:00:ia6zGodOr4SEG0Zzaw398rpY0wqipUWj4jWjUh4HWUz6aQ2n:".to_owned());
    let request = api::HostSecretRequest {
        host_nqn: get_host_nqn(0),
        secret: Some(secret.clone()),
        revoke_previous: true,
    };
    model.execute(Command::SetHostSecret(request)).unwrap();
    model.run_for(Duration::from_secs(1));
    let get_secret = |model: &Model| model.nodes[0].inventory.hosts.values().next().unwrap().secret.clone();
    model.change_node(2, |node| node.is_cut_off = true);
    model.restore_store(&backup);
    (0..2).for_each(|index| model.start_node(index));
    model.run_for(Duration::from_secs(10));
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    assert_eq!(get_secret(&model), Some(HostSecret::create_lost().into()));
    assert!(has_warning(&model, "its secret changed after the backup"));
    model.change_node(2, |node| node.is_cut_off = false);
    wait_for_recovery(&mut model);
    assert_eq!(get_secret(&model), Some(secret.into()));
    assert!(!has_warning(&model, "its secret changed after the backup"));
}
