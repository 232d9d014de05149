//! After a restore, only a tombstone proves a deletion, and no counter says what the lost history has used.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{self as api, ErrorKind};
use voldrain_reconciler::{Command, Config, DeletedId, Record, RecordKey, StoreHistory, Tombstone};
use voldrain_types::control::{SavedKey, UnassignedReplica};
use voldrain_types::{DiskClaim, DiskId, HostId, ReplicaId, VolumeId};

use crate::model::{Model, ModelNode, build_disk};
use crate::older_releases::DISK_PATH;
use crate::operator::*;
use crate::saved_records::{
    SETTLE_TIME, create_volume_known_only_to, find_host, kill_nodes, lose_store, restart_nodes, set_secret,
};
use crate::store_rollback::has_warning;

/// Describes what an operator has asked for.
fn list_intent(model: &Model) -> Vec<String> {
    let (node_query, host_query) = Default::default();
    let nodes = model.core.iter_nodes(&node_query);
    let nodes = nodes.map(|node| format!("{} {:?} {:?}", node.name, node.cordon_labels, node.drain_labels));
    let hosts = model.core.iter_hosts(&host_query);
    let hosts = hosts.map(|host| format!("{} {}", host.host_nqn, host.subsystem_nqn));
    let volumes = model.list_volumes().into_iter().map(|volume| {
        let attachments = volume.attachments.iter().map(|attachment| (&attachment.host_nqn, attachment.nsid));
        format!("{} {} {} {:?}", volume.name, volume.uuid, volume.size_bytes, Vec::from_iter(attachments))
    });
    nodes.chain(hosts).chain(volumes).collect()
}

/// Restores the backup from after each transaction of `change`, which follows `prepare`.
fn check_backup_after_each_transaction(prepare: fn(&mut Model), change: fn(&mut Model)) {
    for backup_index in 0.. {
        // Each transaction ends after one record.
        let config = Config { max_transaction_record_bytes: 0, ..Config::default() };
        let mut model = Model::with_config(6, 6, config);
        model.checks_transitions = false;
        model.create_uneven_fleet(4, 0);
        prepare(&mut model);
        model.run_for(Duration::from_secs(5));
        change(&mut model);
        let (mut backups, end) = (Vec::new(), model.now + Duration::from_secs(2));
        while model.now < end {
            model.step();
            if backups.last() != Some(&model.store) {
                backups.push(model.store.clone());
            }
        }
        assert!(model.results.values().all(Result::is_ok), "{:?}", model.results);
        assert!(backups.len() > 3, "the change took {} transactions", backups.len() - 1);
        let Some(backup) = backups.get(backup_index) else { return };
        let expected = list_intent(&model);
        model.restore_store(backup);
        model.run_for(Duration::from_secs(5));
        assert_eq!(list_intent(&model), expected, "backup {backup_index}");
        assert_eq!(model.core.get_summary().unreported_nodes, [""; 0], "backup {backup_index}");
    }
}

fn build_hosted_spec(index: usize) -> api::VolumeSpec {
    api::VolumeSpec { hosts: vec![get_host_nqn(index)], ..build_spec(&format!("hosted-{index}"), &[]) }
}

#[test]
fn backup_during_an_apply_loses_no_host_or_attachment() {
    check_backup_after_each_transaction(
        |_| {},
        |model| {
            let volumes = (1..5).map(build_hosted_spec).collect();
            model.submit(Command::Apply(api::ApplyRequest { volumes, dry_run: false }));
        },
    );
}

#[test]
fn backup_during_the_deletion_of_a_node_does_not_revive_it() {
    check_backup_after_each_transaction(
        |model| {
            model
                .create_volumes((0..4).map(|index| build_spec(&format!("on-{index}"), &[3, 4, 5])).collect());
            model.kill_node(5);
        },
        |model| _ = model.submit(Command::RemoveNode { node: get_name(5), force: true }),
    );
}

#[test]
fn backup_during_the_deletion_of_volumes_and_hosts_revives_none() {
    check_backup_after_each_transaction(
        |model| (1..4).for_each(|host| set_secret(model, host)),
        |model| {
            for index in 1..4 {
                model.submit(Command::DeleteVolume { volume: format!("volume-{index}"), force: true });
                model.submit(Command::DeleteHost { host_nqn: get_host_nqn(index), force: true });
            }
        },
    );
}

#[test]
fn backup_during_a_drain_loses_no_label() {
    check_backup_after_each_transaction(
        |_| {},
        |model| {
            let (nodes, label) = (get_names(&[0, 1, 2]), "patch".to_owned());
            model.submit(Command::Drain(api::DrainRequest { nodes, label, retire: false, reason: None }));
        },
    );
}

#[test]
fn backup_while_nodes_join_loses_none() {
    check_backup_after_each_transaction(
        |_| {},
        |model| {
            for index in 6..10 {
                model.nodes.push(ModelNode::default());
                model.nodes[index].name = get_name(index);
                model.start_node(index);
            }
            model.step();
            let request = api::LabelRequest { nodes: get_names(&[9]), label: "new".into(), reason: None };
            model.submit(Command::Cordon(request));
        },
    );
}

#[test]
fn backup_during_a_recovery_loses_nothing() {
    check_backup_after_each_transaction(
        |model| {
            let backup = model.store.clone();
            model.create_volumes((1..4).map(build_hosted_spec).collect());
            model.store = backup;
        },
        |model| model.restart_with_verdict(StoreHistory::mark_restored),
    );
}

/// Attaches and detaches a volume, and returns its NSID.
fn use_next_nsid(model: &mut Model) -> u32 {
    model.execute(build_attach()).unwrap();
    let nsid = model.get_volume().attachments[0].nsid;
    model.execute(build_detach(true)).unwrap();
    nsid
}

#[test]
fn no_nsid_is_reused_however_many_restores_follow() {
    for reuses_backup in [false, true] {
        let mut model = Model::new(3, 3);
        model.create_volumes(vec![build_spec("volume", &[0, 1, 2]), build_spec("kept", &[0, 1, 2])]);
        model.execute(build_detach(true)).unwrap();
        let (mut backup, mut highest_nsid) = (model.store.clone(), 2);
        for round in 0..8 {
            if !reuses_backup {
                backup = model.store.clone();
            }
            model.create_volumes(vec![build_spec(&format!("attached-{round}"), &[0, 1, 2])]);
            highest_nsid = highest_nsid.max(use_next_nsid(&mut model));
            lose_store(&mut model, Some(&backup));
            let nsid = use_next_nsid(&mut model);
            assert!(nsid > highest_nsid, "round {round} assigned NSID {nsid} after {highest_nsid}");
            highest_nsid = nsid;
        }
    }
}

#[test]
fn nsids_do_not_wrap() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.execute(build_detach(true)).unwrap();
    for last_nsid in [1 << 16, (1 << 24) - 1] {
        let host = voldrain_reconciler::HostRecord { last_nsid, ..find_host(&model, 0).unwrap() };
        model.store.insert(RecordKey::Host(host.id), Record::Host(host).encode());
        model.restart_controller();
        model.run_for(SETTLE_TIME);
        assert_eq!(use_next_nsid(&mut model), last_nsid + 1);
    }
    let error = model.execute(build_attach()).unwrap_err();
    assert!(error.message.contains("voldrain delete host"), "{error}");
    model.execute(Command::DeleteHost { host_nqn: get_host_nqn(0), force: true }).unwrap();
    assert_eq!(use_next_nsid(&mut model), 1);
}

#[test]
fn unknown_name_is_neither_created_nor_deleted_until_every_node_has_reported() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[3, 4, 5]);
    set_secret(&mut model, 2);
    let backup = model.store.clone();
    let build_newer = || api::VolumeSpec { hosts: vec![get_host_nqn(1)], ..build_spec("newer", &[0, 1, 2]) };
    model.create_volumes(vec![build_newer()]);
    let expected = list_intent(&model);
    kill_nodes(&mut model, 0..3);
    lose_store(&mut model, Some(&backup));
    let secret = api::HostSecretRequest { host_nqn: get_host_nqn(1), secret: None, revoke_previous: false };
    let volumes = vec![build_spec("newer", &[])];
    for command in [
        Command::Apply(api::ApplyRequest { volumes, dry_run: false }),
        Command::SetHostSecret(secret.clone()),
        Command::DeleteHost { host_nqn: get_host_nqn(1), force: true },
        // It may be attached to a volume that the store lacks.
        Command::DeleteHost { host_nqn: get_host_nqn(2), force: true },
        Command::RemoveNode { node: get_name(9), force: true },
    ] {
        let error = model.execute(command.clone()).expect_err(&format!("{command:?}"));
        assert!(error.kind == ErrorKind::Unavailable && error.message.contains("node-0, node-1"), "{error}");
    }
    restart_nodes(&mut model, 0..3);
    model.apply(vec![build_newer()]).unwrap();
    model.execute(Command::SetHostSecret(secret)).unwrap();
    assert_eq!(list_intent(&model), expected);
    model.create_volumes(vec![build_hosted_spec(3)]);
}

#[test]
fn unconfirmed_volume_is_deleted_only_by_force() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[3, 4, 5]);
    model.execute(build_detach(true)).unwrap();
    let backup = model.store.clone();
    model.execute(build_attach()).unwrap();
    kill_nodes(&mut model, 3..6);
    lose_store(&mut model, Some(&backup));
    let build_deletion = || Command::DeleteVolume { volume: "volume".into(), force: false };
    assert_eq!(model.execute(build_deletion()).unwrap_err().kind, ErrorKind::Unavailable);
    restart_nodes(&mut model, 3..6);
    assert!(model.execute(build_deletion()).unwrap_err().message.contains("is attached"));
    model.execute(build_detach(true)).unwrap();
    model.execute(build_deletion()).unwrap();
}

/// Lets node `index` report an orphan of `volume` that holds data.
fn report_orphan(model: &mut Model, index: usize, volume: VolumeId) -> ReplicaId {
    let replica = ReplicaId(1000 + volume.0);
    let disk = Default::default();
    let orphan =
        UnassignedReplica { disk, volume, replica, delta_start: None, has_data: true, last_epoch: None };
    model.nodes[index].report.get_or_insert_default().unassigned_replicas.push(orphan);
    model.run_for(Duration::from_secs(1));
    replica
}

#[test]
fn orphan_whose_volume_has_no_tombstone_is_deleted_only_by_force() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    let deleted = *model.nodes[0].inventory.volumes.keys().next().unwrap();
    model.execute(Command::DeleteVolume { volume: "volume".into(), force: true }).unwrap();
    model.kill_node(3);
    let backup = model.store.clone();
    lose_store(&mut model, Some(&backup));
    for (volume, needs_force) in [(deleted, false), (deleted.next(), true)] {
        let replica = report_orphan(&mut model, 0, volume);
        let build_deletion = |force| Command::DeleteOrphan { node: get_name(0), replica, force };
        let result = model.execute(build_deletion(false));
        assert_eq!(result.err().map(|error| error.kind), needs_force.then_some(ErrorKind::Unsafe));
        model.execute(build_deletion(true)).unwrap();
    }
}

#[test]
fn deletion_order_of_a_backup_spares_a_replica_that_a_later_record_names() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    let early_backup = model.store.clone();
    kill_nodes(&mut model, 0..3);
    model.run_for(SETTLE_TIME);
    let holder_inventory = model.nodes[3].inventory.clone();
    model.submit(Command::DeleteVolume { volume: "volume".into(), force: true });
    model.run_for(SETTLE_TIME);
    let backup = model.store.clone();
    // No node keeps a trace of the deletion, so the earlier backup undoes it.
    model.kill_node(3);
    model.nodes[3].inventory = holder_inventory;
    lose_store(&mut model, Some(&early_backup));
    restart_nodes(&mut model, 0..4);
    model.apply(vec![build_spec("volume", &[])]).unwrap();
    let expected = model.get_volume().replicas;
    lose_store(&mut model, Some(&backup));
    assert_eq!(model.core.get_volume("volume").ok().map(|volume| volume.replicas), Some(expected));
    assert!((0..3).all(|index| model.nodes[index].replicas.len() == 1));
}

#[test]
fn tombstone_of_a_lost_history_deletes_no_host_that_is_created_later() {
    let mut model = Model::new(3, 3);
    let backup = crate::saved_records::back_up_older_store(&model);
    model.cordon(&[0], "later");
    model.uncordon(&[0], "later");
    let (id, revision) = (HostId(1 << 30), model.nodes[0].inventory.revision);
    let tombstone = Tombstone { id: DeletedId::Host(id), preceding_count: (1 << 30) - 1, revision };
    let key = SavedKey { kind: 7, id: id.0.into() };
    model.nodes[0].inventory.records.insert(key, Record::Tombstone(tombstone).encode().into());
    lose_store(&mut model, Some(&backup));
    let backup = model.store.clone();
    model.create_volume(&[0, 1, 2]);
    lose_store(&mut model, Some(&backup));
    assert_eq!(model.get_volume().attachments.len(), 1);
}

#[test]
fn repeated_secret_survives_a_restore() {
    let mut model = Model::new(3, 3);
    set_secret(&mut model, 0);
    let backup = model.store.clone();
    set_secret(&mut model, 0);
    lose_store(&mut model, Some(&backup));
    assert!(!find_host(&model, 0).unwrap().is_secret_lost);
}

#[test]
fn proven_restore_stays_proven_in_a_second_recovery() {
    let mut model = Model::new(4, 4);
    let backup = model.store.clone();
    model.create_volume(&[0, 1, 2]);
    model.kill_node(0);
    lose_store(&mut model, Some(&backup));
    model.restart_with_verdict(StoreHistory::mark_suspected);
    model.run_for(SETTLE_TIME);
    let request = api::RecoverStoreRequest { assume_current: true, ..Default::default() };
    assert_eq!(model.execute(Command::RecoverStore(request)).unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn deleted_node_does_not_join_again_after_a_restore() {
    for has_backup in [true, false] {
        let mut model = Model::new(4, 4);
        let backup = model.store.clone();
        model.create_volume(&[0, 1, 2]);
        model.kill_node(3);
        model.run_for(SETTLE_TIME);
        model.execute(Command::RemoveNode { node: get_name(3), force: false }).unwrap();
        model.start_node(3);
        lose_store(&mut model, has_backup.then_some(&backup));
        assert_eq!(model.core.get_summary().node_count, 3);
        assert!(model.nodes[3].refusal.as_ref().unwrap().contains("empty data directory"));
        model.kill_node(3);
        model.erase_node(3);
        restart_nodes(&mut model, [3]);
        assert!(model.get_node(3).online);
    }
}

#[test]
fn node_and_host_that_were_deleted_before_tombstones_existed_stay_deleted() {
    let mut model = Model::new(4, 4);
    (0..3).for_each(|host| set_secret(&mut model, host));
    let backup = model.store.clone();
    model.kill_node(2);
    model.run_for(SETTLE_TIME);
    model.execute(Command::RemoveNode { node: get_name(2), force: false }).unwrap();
    model.execute(Command::DeleteHost { host_nqn: get_host_nqn(1), force: true }).unwrap();
    let list_names = |model: &Model| BTreeSet::from_iter(list_intent(model));
    let expected = list_names(&model);
    model.store.retain(|key, _| !matches!(key, RecordKey::Tombstone(_)));
    model.restart_controller();
    model.run_for(SETTLE_TIME);
    lose_store(&mut model, Some(&backup));
    assert_eq!(list_names(&model), expected);
}

#[test]
fn running_node_with_a_replaced_disk_confirms_its_volumes() {
    let mut model = Model::new(5, 5);
    let single = api::VolumeSpec { hosts: Vec::new(), ..build_spec("unfinished", &[2]) };
    model.create_volumes(vec![build_spec("volume", &[0, 1, 2]), single]);
    let disk = DiskClaim { id: DiskId(uuid::Uuid::from_u128(100)), ..build_disk(2, None) };
    model.restart_node_with(2, |node| {
        node.disk = Some(disk);
        // The node's replacement stays unfinished.
        node.replica_condition = Some(voldrain_types::ReplicaCondition::Untrusted);
    });
    let request = api::ReplaceNodeRequest { accept_data_loss: true, powered_off: false };
    model.execute(Command::ReplaceNode { node: get_name(2), request }).unwrap();
    model.wait_until_healthy();
    model.kill_node(4);
    let backup = model.store.clone();
    lose_store(&mut model, Some(&backup));
    assert!(model.get_volume().ready, "{:?}", model.get_volume().message);
}

#[test]
fn recovery_names_the_missing_disk_of_a_running_node_and_its_remedy_ends_the_wait() {
    let mut model = Model::new(4, 4);
    model.add_disk(3);
    model.create_volume(&[0, 1, 2]);
    let backup = model.store.clone();
    kill_nodes(&mut model, 0..4);
    model.nodes[3].additional_disks[0].claim = None;
    model.nodes[0].fence_lead = 1;
    model.restore_store(&backup);
    restart_nodes(&mut model, 0..4);
    let (message, remedy) = (model.get_volume().message.unwrap(), format!("node-3:{DISK_PATH}"));
    assert!(message.contains(&remedy) && message.contains("voldrain delete disk"), "{message}");
    assert!(!message.contains("replace node") && has_warning(&model, &format!("known to {remedy};")));
    model.nodes[0].fence_lead = 0;
    let request = api::DiskRequest {
        disk: DISK_PATH.into(),
        action: api::DiskAction::Delete,
        accept_data_loss: false,
        powered_off: false,
    };
    model.execute(Command::UpdateDisk { node: get_name(3), request }).unwrap();
    model.wait_until_healthy();
}

#[test]
fn command_that_only_one_node_has_saved_is_not_confirmed() {
    let mut model = Model::new(4, 4);
    let request = api::LabelRequest { nodes: get_names(&[0]), label: "patch".into(), reason: None };
    kill_nodes(&mut model, 0..3);
    model.run_for(SETTLE_TIME);
    let error = model.execute(Command::Cordon(request.clone())).unwrap_err();
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains("is committed"), "{error}");
    restart_nodes(&mut model, [1]);
    model.execute(Command::Cordon(request)).unwrap();
    model.kill_node(3);
    model.erase_node(3);
    lose_store(&mut model, None);
    assert_eq!(model.get_node(0).cordon_labels, ["patch"]);
}

#[test]
fn unreported_node_is_neither_drained_nor_evacuated() {
    let mut model = Model::new(4, 4);
    let backup = model.store.clone();
    create_volume_known_only_to(&mut model, 3);
    model.kill_node(3);
    lose_store(&mut model, Some(&backup));
    let request = api::DiskRequest {
        disk: api::DATA_DIRECTORY_NAME.into(),
        action: api::DiskAction::Evacuate,
        accept_data_loss: false,
        powered_off: false,
    };
    let error = model.execute(Command::UpdateDisk { node: get_name(3), request }).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    model.execute(Command::Evacuate(api::EvacuateRequest { nodes: get_names(&[3]), cancel: false })).unwrap();
    let conditions = [
        api::Condition::NodesDrained { nodes: get_names(&[3]), retire: false },
        api::Condition::NodesEvacuated { nodes: get_names(&[3]) },
    ];
    let is_satisfied = |model: &Model, condition| model.core.check_condition(condition).unwrap().satisfied;
    assert!(!conditions.iter().any(|condition| is_satisfied(&model, condition)));
    assert_eq!(model.get_node(3).state, api::NodeState::Draining);
    assert_eq!((model.get_node(3).replica_count, model.get_node(3).may_hold_replicas()), (0, true));
    model.start_node(3);
    model.wait_until("the node is empty", |model| {
        conditions.iter().all(|condition| is_satisfied(model, condition))
    });
    assert_eq!((model.get_volume().ready, model.get_role(3)), (true, None));
    assert!(!model.get_node(3).may_hold_replicas());
}

#[test]
fn refused_recovery_of_a_volume_adopts_no_orphan() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    let (backup, volume) = (model.store.clone(), *model.nodes[0].inventory.volumes.keys().next().unwrap());
    model.kill_node(0);
    lose_store(&mut model, Some(&backup));
    report_orphan(&mut model, 3, volume);
    for index in [4, 0] {
        model.recover_volume(index, &[0]).unwrap_err();
        assert_eq!(model.get_role(3), None);
    }
    model.recover_volume(3, &[0]).unwrap();
    assert_eq!(model.get_volume().target_node, get_name(3));
}

#[test]
fn late_node_reveals_a_rollback_after_any_number_of_elections() {
    for election_count in [40, 600] {
        let mut model = Model::new(4, 4);
        let backup = model.store.clone();
        kill_nodes(&mut model, 0..3);
        model.run_for(SETTLE_TIME);
        model.assume_store_current();
        create_volume_known_only_to(&mut model, 3);
        model.kill_node(3);
        model.store = backup;
        (0..3).for_each(|index| model.start_node(index));
        for _ in 0..election_count {
            model.restart_controller();
            model.run_for(Duration::from_millis(200));
        }
        restart_nodes(&mut model, [3]);
        assert_eq!(model.list_volumes().len(), 1, "{election_count} elections");
        let Ok(Record::Cluster(cluster)) = Record::decode(&model.store[&RecordKey::Cluster]) else {
            unreachable!()
        };
        assert_eq!(cluster.history.skipped_ranges.len(), 32);
    }
}

#[test]
fn runner_keeps_its_claim_while_one_of_two_nodes_is_down() {
    let mut model = Model::new(2, 2);
    let request = api::RolloutRequest {
        label: "patch".into(),
        wave_size: 1,
        runner: Some(api::ClaimRequest {
            id: "runner".into(),
            description: "runner".into(),
            timeout_ms: 60_000,
            window_ms: None,
        }),
        ..Default::default()
    };
    model.execute(Command::StartRollout(request)).unwrap();
    model.kill_node(0);
    model.run_for(Duration::from_secs(2));
    let action = api::RolloutAction::RenewClaim { runner: "runner".into() };
    model.execute(Command::UpdateRollout { label: "patch".into(), action }).unwrap();
}
