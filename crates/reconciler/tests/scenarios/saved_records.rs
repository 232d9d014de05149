//! The newest version of every record survives a restore and a rebuild, or the cluster fails closed.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState, RolloutAction, RolloutState};
use voldrain_reconciler::{Command, HostRecord, Record, RecordKey, StoreHistory};
use voldrain_types::control::{HostSecret, UnassignedReplica};
use voldrain_types::{ReplicaId, Role};

use crate::model::{Model, build_disk};
use crate::operator::*;
use crate::store_rollback::{delete_unreported_node, has_warning, wait_for_recovery};

pub type Store = BTreeMap<RecordKey, Vec<u8>>;

const SECRET: &str = "DHHC-1:00:ia6zGodOr4SEG0Zzaw398rpY0wqipUWj4jWjUh4HWUz6aQ2n:";
pub const SETTLE_TIME: Duration = Duration::from_secs(10);

fn build_rebuild() -> Command {
    Command::RecoverStore(api::RecoverStoreRequest { from_nodes: true, ..Default::default() })
}

/// Restores `backup`, or rebuilds the store without one.
pub fn lose_store(model: &mut Model, backup: Option<&Store>) {
    if let Some(backup) = backup {
        model.restore_store(backup);
    } else {
        model.store.clear();
        model.restart_controller();
        model.run_for(Duration::from_secs(1));
        model.execute(build_rebuild()).unwrap();
    }
    model.run_for(SETTLE_TIME);
}

/// Returns a backup as release 0.4.0 would have left it, whose restore adopts records without tags.
pub fn back_up_older_store(model: &Model) -> Store {
    let mut backup = model.store.clone();
    let bytes = backup.get_mut(&RecordKey::Cluster).unwrap();
    let Ok(Record::Cluster(mut cluster)) = Record::decode(bytes) else { panic!("no cluster record") };
    (cluster.common_feature_level, cluster.history.record_tag_key) =
        (voldrain_types::MIN_FEATURE_LEVEL, Default::default());
    *bytes = Record::Cluster(cluster).encode();
    backup
}

/// Runs `scenario` with a restore and with a rebuild. The volume is on the nodes 3 to 5, and 0 to 2 are holders.
fn run_with_and_without_backup(scenario: impl Fn(&mut Model, Option<&Store>)) {
    for has_backup in [true, false] {
        let mut model = Model::new(7, 7);
        model.create_volume(&[3, 4, 5]);
        assert_eq!(list_holders(&model), [0, 1, 2]);
        let backup = model.store.clone();
        scenario(&mut model, has_backup.then_some(&backup));
    }
}

fn list_holders(model: &Model) -> Vec<usize> {
    (0..model.nodes.len()).filter(|index| model.nodes[*index].inventory.is_record_holder()).collect()
}

/// Creates a single-replica volume of which no holder has a record, as under a leader of release 0.3.0.
pub fn create_volume_known_only_to(model: &mut Model, index: usize) {
    model.create_volume(&[index]);
    model.run_for(Duration::from_secs(1));
    let is_volume = |bytes: &[u8]| matches!(Record::decode(bytes), Ok(Record::Volume(_)));
    for node in model.nodes.iter_mut().filter(|node| node.name != get_name(index)) {
        node.inventory.records.retain(|_, bytes| !is_volume(bytes));
    }
}

pub fn kill_nodes(model: &mut Model, nodes: impl IntoIterator<Item = usize>) {
    nodes.into_iter().for_each(|index| model.kill_node(index));
}

pub fn restart_nodes(model: &mut Model, nodes: impl IntoIterator<Item = usize>) {
    for index in nodes {
        model.kill_node(index);
        model.start_node(index);
    }
    model.run_for(SETTLE_TIME);
}

fn iter_records(model: &Model) -> impl Iterator<Item = Record> {
    model.store.values().map(|bytes| Record::decode(bytes).unwrap())
}

pub fn find_host(model: &Model, index: usize) -> Option<HostRecord> {
    iter_records(model).find_map(|record| match record {
        Record::Host(host) if host.host_nqn == get_host_nqn(index) => Some(host),
        _ => None,
    })
}

pub fn set_secret(model: &mut Model, host: usize) {
    let secret = Some(HostSecret(SECRET.to_owned()));
    let request = api::HostSecretRequest { host_nqn: get_host_nqn(host), secret, revoke_previous: true };
    model.execute(Command::SetHostSecret(request)).unwrap();
}

fn detach_host(model: &mut Model) {
    let request = api::DetachRequest { host_nqn: get_host_nqn(0), force: true };
    model.execute(Command::Detach { volume: "volume".into(), request }).unwrap();
}

#[test]
fn volume_on_nodes_that_were_reinstalled_under_their_old_names_survives() {
    run_with_and_without_backup(|model, backup| {
        for index in 0..3 {
            model.kill_node(index);
            model.run_for(SETTLE_TIME);
            model.execute(Command::RemoveNode { node: get_name(index), force: true }).unwrap();
            model.erase_node(index);
            restart_nodes(model, [index]);
        }
        model.create_volumes(vec![build_spec("newer", &[0, 1, 2])]);
        let expected = model.core.get_volume("newer").unwrap();
        lose_store(model, backup);
        model.wait_until_healthy();
        assert_eq!(model.core.get_volume("newer").unwrap().replicas, expected.replicas);
        let summary = model.core.get_summary();
        assert_eq!((summary.node_count, summary.warnings), (7, Vec::new()));
    });
}

#[test]
fn idle_host_is_not_attached_until_the_holders_of_its_secret_report() {
    run_with_and_without_backup(|model, backup| {
        set_secret(model, 0);
        detach_host(model);
        model.run_for(Duration::from_secs(1));
        kill_nodes(model, 0..3);
        lose_store(model, backup);
        let error = model.apply(vec![build_spec("volume", &[])]).unwrap_err();
        assert!(error.kind == ErrorKind::Unavailable && error.message.contains("node-0, node-1"), "{error}");
        restart_nodes(model, 0..3);
        model.apply(vec![build_spec("volume", &[])]).unwrap();
        assert!(find_host(model, 0).unwrap().is_secret_lost);
        set_secret(model, 0);
        assert!(!find_host(model, 0).unwrap().is_secret_lost);
    });
}

#[test]
fn new_host_keeps_its_attachment_and_is_refused_if_its_nodes_have_restarted() {
    run_with_and_without_backup(|model, backup| {
        model.create_volumes(vec![api::VolumeSpec {
            hosts: vec![get_host_nqn(1)],
            ..build_spec("newer", &[3, 4, 5])
        }]);
        set_secret(model, 1);
        let expected = model.core.get_volume("newer").unwrap().attachments;
        restart_nodes(model, 3..6);
        let mut saved_records = model.nodes.iter().flat_map(|node| node.inventory.records.values());
        assert!(saved_records.all(|bytes| !String::from_utf8_lossy(bytes).contains(SECRET)));
        kill_nodes(model, 0..3);
        (3..6).for_each(|index| model.start_node(index));
        lose_store(model, backup);
        assert_eq!(model.core.get_volume("newer").unwrap().attachments, expected);
        assert!(find_host(model, 1).unwrap().is_secret_lost);
        assert!(has_warning(model, "its secret changed after the backup"));
    });
}

#[test]
fn running_node_supplies_the_secret_and_the_admitted_machine() {
    run_with_and_without_backup(|model, backup| {
        set_secret(model, 0);
        let initiator = voldrain_types::Initiator { id: uuid::Uuid::max(), addresses: Vec::new() };
        let host = find_host(model, 0).unwrap().id;
        let status =
            voldrain_types::HostStatus { candidates: vec![initiator.clone()], host, ..Default::default() };
        let report = voldrain_types::control::Report { hosts: vec![status], ..Default::default() };
        model.send_message(3, voldrain_types::control::NodeMessage::Report(report));
        model.run_for(Duration::from_secs(1));
        kill_nodes(model, 0..3);
        lose_store(model, backup);
        let host = find_host(model, 0).unwrap();
        assert_eq!((host.initiator, host.secret), (Some(initiator), Some(HostSecret(SECRET.into()).into())));
    });
}

#[test]
fn retired_node_stays_retired_although_the_holders_are_down() {
    run_with_and_without_backup(|model, backup| {
        model.kill_node(3);
        model.drain(&[3], "patch", true);
        model.wait_for_state(&[3], NodeState::Retired);
        kill_nodes(model, 0..3);
        lose_store(model, backup);
        restart_nodes(model, [3]);
        assert_eq!(model.get_node(3).drain_labels, ["patch"]);
        restart_nodes(model, 0..3);
        assert_eq!(model.get_node(3).state, NodeState::Retired);
        assert_eq!(model.get_role(3), Some(api::Role::Stale));
    });
}

#[test]
fn store_that_was_rolled_back_in_place_reports_no_retirement_before_the_nodes_connect() {
    let mut model = Model::new(7, 7);
    model.create_volume(&[3, 4, 5]);
    model.drain(&[6], "patch", true);
    model.wait_for_state(&[6], NodeState::Retired);
    let backup = model.store.clone();
    model.uncordon(&[6], "patch");
    model.create_volumes(vec![build_spec("newer", &[6, 4, 5])]);
    model.store = backup;
    model.restart_controller();
    model.wait_until("the label is removed", |model| {
        assert_ne!(model.get_node(6).state, NodeState::Retired);
        model.get_node(6).drain_labels.is_empty()
    });
}

#[test]
fn labels_that_change_before_the_holders_report_merge_with_theirs() {
    let mut model = Model::new(7, 7);
    model.cordon(&[6], "removed");
    let backup = model.store.clone();
    model.kill_node(6);
    model.uncordon(&[6], "removed");
    model.cordon(&[6], "added");
    model.cordon(&[6], "superseded");
    kill_nodes(&mut model, 0..3);
    lose_store(&mut model, Some(&backup));
    restart_nodes(&mut model, [6]);
    model.cordon(&[6], "latest");
    model.uncordon(&[6], "superseded");
    model.restart_controller();
    restart_nodes(&mut model, 0..3);
    assert_eq!(model.get_node(6).cordon_labels, ["added", "latest"]);
}

#[test]
fn removal_of_an_unknown_label_overrides_an_old_disk_that_returns_after_the_recovery() {
    let mut model = Model::new(4, 4);
    let (backup, inventories) =
        (model.store.clone(), Vec::from_iter(model.nodes.iter().map(|node| node.inventory.clone())));
    model.cordon(&[3], "patch");
    let labelled_inventory = model.nodes[0].inventory.clone();
    kill_nodes(&mut model, 0..4);
    model.nodes.iter_mut().zip(inventories).for_each(|(node, inventory)| node.inventory = inventory);
    lose_store(&mut model, Some(&backup));
    restart_nodes(&mut model, 0..4);
    assert!(model.get_node(3).cordon_labels.is_empty());
    model.uncordon(&[3], "patch");
    model.kill_node(0);
    model.nodes[0].inventory = labelled_inventory;
    lose_store(&mut model, Some(&backup));
    restart_nodes(&mut model, [0]);
    assert!(model.get_node(3).cordon_labels.is_empty());
}

#[test]
fn deleted_volume_host_and_node_stay_deleted() {
    run_with_and_without_backup(|model, backup| {
        // No member hears of the deletion.
        kill_nodes(model, 3..7);
        model.run_for(SETTLE_TIME);
        model.execute(Command::DeleteVolume { volume: "volume".into(), force: true }).unwrap();
        model.execute(Command::DeleteHost { host_nqn: get_host_nqn(0), force: true }).unwrap();
        model.execute(Command::RemoveNode { node: get_name(6), force: true }).unwrap();
        for _ in 0..2 {
            lose_store(model, backup);
            model.restart_controller();
            restart_nodes(model, 3..6);
            let summary = model.core.get_summary();
            assert_eq!((summary.volumes.total, summary.host_count, summary.node_count), (0, 0, 6));
        }
    });
}

#[test]
fn deletion_that_all_members_missed_applies_when_its_holders_return_unless_a_command_used_the_volume() {
    for is_used in [false, true] {
        run_with_and_without_backup(|model, backup| {
            (3..6).for_each(|index| model.change_node(index, |node| node.is_cut_off = true));
            model.restart_controller();
            model.run_for(SETTLE_TIME);
            model.execute(Command::DeleteVolume { volume: "volume".into(), force: true }).unwrap();
            kill_nodes(model, 0..3);
            for _ in 0..2 {
                lose_store(model, backup);
                (3..6).for_each(|index| model.change_node(index, |node| node.is_cut_off = false));
                model.run_for(SETTLE_TIME);
                assert!(model.get_volume().ready);
            }
            if is_used {
                model.apply(vec![build_spec("volume", &[])]).unwrap();
            }
            model.restart_controller();
            restart_nodes(model, 0..3);
            assert_eq!(model.list_volumes().len(), usize::from(is_used));
        });
    }
}

#[test]
fn command_that_no_node_has_saved_is_not_confirmed() {
    let mut model = Model::new(3, 3);
    let request = api::LabelRequest { nodes: get_names(&[0]), label: "patch".into(), reason: None };
    kill_nodes(&mut model, 0..3);
    model.run_for(SETTLE_TIME);
    let error = model.execute(Command::Cordon(request.clone())).unwrap_err();
    assert!(
        error.kind == ErrorKind::Unavailable && error.message.contains("too few nodes have saved"),
        "{error}"
    );
    restart_nodes(&mut model, 1..3);
    model.execute(Command::Cordon(request)).unwrap();
    lose_store(&mut model, None);
    assert_eq!(model.get_node(0).cordon_labels, ["patch"]);
}

#[test]
fn volume_that_is_deleted_after_a_recovery_is_not_adopted_from_an_old_disk_by_a_later_leader() {
    run_with_and_without_backup(|model, backup| {
        model.create_volumes(vec![build_spec("newer", &[3, 4, 5])]);
        let old_inventory = model.nodes[3].inventory.clone();
        model.kill_node(6);
        lose_store(model, backup);
        model.execute(Command::DeleteVolume { volume: "newer".into(), force: true }).unwrap();
        model.run_for(SETTLE_TIME);
        model.kill_node(3);
        model.restart_controller();
        model.nodes[3].inventory = old_inventory;
        restart_nodes(model, [3]);
        assert_eq!(model.list_volumes().len(), 1);
    });
}

#[test]
fn fields_that_an_older_node_drops_are_kept() {
    run_with_and_without_backup(|model, backup| {
        model.apply(vec![api::VolumeSpec { max_iops: Some(500), ..build_spec("volume", &[]) }]).unwrap();
        model.execute(Command::SetBackground(api::BackgroundRequest { paused: true })).unwrap();
        model.run_for(Duration::from_secs(1));
        // Release 0.2.0 saved no records.
        model.nodes[3].inventory.records.clear();
        for record in model.nodes[3].inventory.volumes.values_mut() {
            std::sync::Arc::make_mut(record).rate_limits = Default::default();
        }
        let find_volume = |model: &Model| {
            iter_records(model).find_map(|record| match record {
                Record::Volume(stored) => Some((stored.record.rate_limits, stored.verified_at_ms)),
                _ => None,
            })
        };
        let expected = find_volume(model);
        kill_nodes(model, 4..6);
        lose_store(model, backup);
        restart_nodes(model, 4..6);
        assert_eq!(find_volume(model), expected);
        assert!(expected.unwrap().0.max_iops.is_some() && model.core.get_background().paused);
    });
}

#[test]
fn rollout_is_paused_until_the_holders_report_and_restarts_no_node_twice() {
    run_with_and_without_backup(|model, backup| {
        let update = |action| Command::UpdateRollout { label: "patch".into(), action };
        let start = || {
            Command::StartRollout(api::RolloutRequest {
                label: "patch".into(),
                wave_size: 1,
                nodes: get_names(&[3]),
                ..Default::default()
            })
        };
        let get_phase = |model: &Model| model.core.get_rollout("patch").unwrap().nodes[0].phase;
        model.execute(start()).unwrap();
        model.wait_until("the node is ready", |model| get_phase(model) == api::RolloutNodePhase::Ready);
        let backup = backup.map(|_| model.store.clone());
        let build_start = || update(RolloutAction::CommandStarted { node: get_name(3), runner: None });
        model.execute(build_start()).unwrap();
        model.execute(update(RolloutAction::CommandSucceeded { node: get_name(3), runner: None })).unwrap();
        kill_nodes(model, 0..4);
        lose_store(model, backup.as_ref());
        restart_nodes(model, [3]);
        for command in [start(), update(RolloutAction::Resume), build_start()] {
            model.execute(command).unwrap_err();
        }
        assert_eq!(model.get_node(3).drain_labels, ["patch"]);
        restart_nodes(model, 0..3);
        assert_eq!(model.core.get_rollout("patch").unwrap().state, RolloutState::Paused);
        model.execute(update(RolloutAction::Resume)).unwrap();
        model.wait_until("the rollout completes", |model| {
            assert_ne!(get_phase(model), api::RolloutNodePhase::Ready);
            model.core.get_rollout("patch").unwrap().state == RolloutState::Completed
        });
    });
}

#[test]
fn suspected_restore_pauses_the_rollout_only_if_a_node_proves_it() {
    for is_restored in [false, true] {
        let model = &mut Model::new(7, 7);
        model.create_volume(&[3, 4, 5]);
        let request = api::RolloutRequest {
            label: "patch".into(),
            wave_size: 1,
            nodes: get_names(&[3]),
            ..Default::default()
        };
        model.execute(Command::StartRollout(request)).unwrap();
        let get_rollout = |model: &Model| model.core.get_rollout("patch").unwrap();
        model.wait_until("the node is ready", |model| {
            get_rollout(model).nodes[0].phase == api::RolloutNodePhase::Ready
        });
        let update = |action| Command::UpdateRollout { label: "patch".into(), action };
        let build_start = || update(RolloutAction::CommandStarted { node: get_name(3), runner: None });
        model.run_for(Duration::from_secs(1));
        let backup = model.store.clone();
        if is_restored {
            (1..7).for_each(|index| model.change_node(index, |node| node.is_cut_off = true));
            let error = model.execute(build_start()).unwrap_err();
            assert!(error.message.contains("the change is committed"), "{error}");
        }
        kill_nodes(model, 0..7);
        (1..7).for_each(|index| model.nodes[index].is_cut_off = false);
        model.store = backup;
        model.restart_with_verdict(StoreHistory::mark_suspected);
        restart_nodes(model, 1..7);
        model.restart_controller();
        model.run_for(SETTLE_TIME);
        assert_eq!(model.core.get_summary().unreported_nodes, get_names(&[0]));
        model.execute(build_start()).unwrap_err();
        restart_nodes(model, [0]);
        assert_eq!((model.core.get_summary().store_rollback, model.count_unavailable()), (None, 0));
        if is_restored {
            assert_eq!(get_rollout(model).state, RolloutState::Paused);
            model.execute(update(RolloutAction::Resume)).unwrap();
        }
        assert_eq!(model.execute(build_start()).is_err(), is_restored);
        model.execute(update(RolloutAction::CommandSucceeded { node: get_name(3), runner: None })).unwrap();
        restart_nodes(model, [3]);
        model
            .wait_until("the rollout completes", |model| get_rollout(model).state == RolloutState::Completed);
    }
}

#[test]
fn orphan_on_a_retired_node_is_adopted_as_stale() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[3], "patch", true);
    model.wait_for_state(&[3], NodeState::Retired);
    let volume = *model.nodes[0].inventory.volumes.keys().next().unwrap();
    kill_nodes(&mut model, [2, 4]);
    let backup = model.store.clone();
    lose_store(&mut model, Some(&backup));
    // Without this member the volume waits for every node, and then adopts the orphans.
    delete_unreported_node(&mut model, 2);
    let orphan = UnassignedReplica {
        disk: Default::default(),
        volume,
        replica: ReplicaId(1000),
        delta_start: None,
        has_data: true,
        last_epoch: None,
    };
    model.nodes[3].report.get_or_insert_default().unassigned_replicas.push(orphan);
    model.run_for(Duration::from_secs(1));
    model.start_node(4);
    model.wait_until("the orphan is adopted", |model| model.get_role(3).is_some());
    assert_eq!(model.get_role(3), Some(Role::Stale));
}

#[test]
fn retirement_names_the_unreported_node_that_it_waits_for() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[0, 1, 2]);
    let backup = model.store.clone();
    model.kill_node(5);
    lose_store(&mut model, Some(&backup));
    model.run_for(SETTLE_TIME);
    model.drain(&[2], "patch", true);
    model.run_for(SETTLE_TIME);
    let list_blockers = |model: &Model| model.core.list_drains().remove(0).blockers;
    assert_eq!(model.get_node(2).state, NodeState::Drained);
    let blockers = list_blockers(&model);
    assert!(blockers.iter().any(|blocker| blocker.message.contains("node-5; start each")), "{blockers:?}");
    restart_nodes(&mut model, [5]);
    model.wait_for_state(&[2], NodeState::Retired);
    assert_eq!(list_blockers(&model), []);
}

#[test]
fn rebuild_names_the_absent_nodes_and_their_volumes_wait() {
    let mut model = Model::new(7, 7);
    model.create_volumes(vec![
        build_spec("volume", &[3, 4, 5]),
        build_spec("hidden", &[0, 1, 2]),
        build_spec("waiting", &[2, 3, 4]),
    ]);
    let (expected, cluster_id) = (model.list_volumes(), model.core.get_cluster_id());
    assert_eq!(model.execute(build_rebuild()).unwrap_err().kind, ErrorKind::Unsafe);
    kill_nodes(&mut model, 0..3);
    lose_store(&mut model, None);
    model.execute(build_rebuild()).unwrap();
    let summary = model.core.get_summary();
    assert_eq!((summary.cluster_id, summary.unreported_nodes), (cluster_id, get_names(&[0, 1, 2])));
    assert!(model.get_volume().ready && !model.core.get_volume("waiting").unwrap().ready);
    assert_eq!(model.apply(vec![build_spec("hidden", &[])]).unwrap_err().kind, ErrorKind::Unavailable);
    let deletion = Command::DeleteVolume { volume: "hidden".into(), force: true };
    assert_eq!(model.execute(deletion).unwrap_err().kind, ErrorKind::Unavailable);
    restart_nodes(&mut model, 0..3);
    wait_for_recovery(&mut model);
    assert_eq!(model.list_volumes().len(), expected.len());
    for (actual, expected) in model.list_volumes().into_iter().zip(expected) {
        assert!(actual.epoch > expected.epoch);
        assert_eq!(
            (actual.uuid, actual.replicas, actual.attachments),
            (expected.uuid, expected.replicas, expected.attachments)
        );
    }
}

#[test]
fn empty_disk_takes_no_name_while_a_rebuild_knows_no_node() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    kill_nodes(&mut model, 0..4);
    model.nodes[3].inventory = Default::default();
    model.store.clear();
    model.restart_controller();
    restart_nodes(&mut model, [3]);
    model.execute(build_rebuild()).unwrap();
    model.kill_node(3);
    model.erase_node(2);
    model.nodes[2].disk = Some(build_disk(9, None));
    restart_nodes(&mut model, [2]);
    assert_eq!(model.core.get_summary().node_count, 0);
    restart_nodes(&mut model, 0..2);
    assert_eq!(model.core.get_summary().node_count, 4);
    assert_eq!(model.get_node(2).refused_disks.len(), 1);
}

#[test]
fn holders_are_in_different_failure_domains_and_no_command_waits_for_a_silent_one() {
    let mut model = Model::new(9, 3);
    model.change_node(0, |node| node.is_cut_off = true);
    let start_time = model.now;
    model.cordon(&[8], "patch");
    assert!(model.now - start_time < Duration::from_millis(50));
    model.drain(&[1], "patch", true);
    model.run_for(SETTLE_TIME);
    model.change_node(0, |node| node.is_cut_off = false);
    model.restart_controller();
    model.run_for(SETTLE_TIME);
    let mut domains = Vec::from_iter(list_holders(&model).into_iter().map(|index| index % 3));
    domains.sort_unstable();
    assert!(domains == [0, 1, 2] && !list_holders(&model).contains(&1), "{:?}", list_holders(&model));
}

fn delete_host(model: &mut Model, index: usize) {
    model.submit(Command::DeleteHost { host_nqn: get_host_nqn(index), force: true });
}

/// Creates and deletes enough hosts for all earlier tombstones to be merged.
fn delete_many_hosts(model: &mut Model) {
    for batch in 1..=18 {
        let indexes = batch * 1000..(batch + 1) * 1000;
        for host_nqn in indexes.clone().map(get_host_nqn) {
            let secret = Some(HostSecret(SECRET.to_owned()));
            model.submit(Command::SetHostSecret(api::HostSecretRequest {
                host_nqn,
                secret,
                revoke_previous: true,
            }));
        }
        model.run_for(Duration::from_secs(1));
        indexes.for_each(|index| delete_host(model, index));
        model.run_for(Duration::from_secs(1));
    }
    model.run_for(SETTLE_TIME);
}

#[test]
fn no_deleted_record_returns_however_many_deletions_follow() {
    run_with_and_without_backup(|model, backup| {
        let names = ["deleted-0", "deleted-1", "kept", "deleted-2", "deleted-3"];
        for name in names {
            model.create_volumes(vec![build_spec(name, &[3, 4, 5])]);
            // Each leader skips identifiers.
            model.restart_controller();
            model.run_for(SETTLE_TIME);
        }
        (0..4).for_each(|host| set_secret(model, host));
        let backup = backup.map(|_| model.store.clone());
        // This node keeps the records of the volumes, and of the attachment and its host.
        kill_nodes(model, [5, 6]);
        model.run_for(SETTLE_TIME);
        for name in names.into_iter().filter(|name| *name != "kept") {
            model.execute(Command::DeleteVolume { volume: name.into(), force: true }).unwrap();
        }
        detach_host(model);
        [1, 2].into_iter().for_each(|host| delete_host(model, host));
        model.execute(Command::RemoveNode { node: get_name(6), force: true }).unwrap();
        delete_many_hosts(model);
        let tombstone_count = model.store.keys().filter(|key| matches!(key, RecordKey::Tombstone(_))).count();
        assert_eq!(tombstone_count, 16_384 + 5, "two ranges of volumes, two of hosts, and the node");
        assert_eq!(
            model.nodes[0].inventory.records.keys().filter(|key| key.kind >= 6).count(),
            tombstone_count
        );
        model.nodes.iter_mut().for_each(|node| node.inventory.deleted_volumes.clear());

        // The node with the old records reports before the holders.
        kill_nodes(model, 0..3);
        model.start_node(5);
        lose_store(model, backup.as_ref());
        assert_eq!(model.list_volumes().len(), 6);
        restart_nodes(model, 0..3);
        model.wait_until_healthy();
        let volumes = model.list_volumes().into_iter().map(|volume| (volume.name, volume.attachments.len()));
        assert_eq!(Vec::from_iter(volumes), [("kept".to_owned(), 1), ("volume".to_owned(), 0)]);
        assert_eq!([0, 1, 2, 3].map(|index| find_host(model, index).is_some()), [true, false, false, true]);
        assert_eq!(model.core.get_summary().node_count, 6);
    });
}

#[test]
fn host_that_was_deleted_without_a_tombstone_returns_without_its_secret() {
    let mut model = Model::new(3, 3);
    (0..2).for_each(|host| set_secret(&mut model, host));
    let backup = back_up_older_store(&model);
    delete_host(&mut model, 0);
    model.run_for(SETTLE_TIME);
    model.store.retain(|key, _| !matches!(key, RecordKey::Tombstone(_)));
    // The leader adds the missing tombstone once every node has reported.
    model.kill_node(2);
    model.restart_controller();
    model.run_for(SETTLE_TIME);
    lose_store(&mut model, Some(&backup));
    assert_eq!([0, 1].map(|index| find_host(&model, index).unwrap().is_secret_lost), [true, false]);
}

#[test]
fn range_of_deletions_survives_a_newer_tombstone_of_another_history_under_its_key() {
    use voldrain_reconciler::{DeletedId, Tombstone};

    for order in [[0, 1], [1, 0]] {
        let mut model = Model::new(3, 3);
        (0..4).for_each(|host| set_secret(&mut model, host));
        let (backup, id) = (model.store.clone(), find_host(&model, 2).unwrap().id);
        let mut tombstones = Vec::new();
        for preceding_count in [2, 0] {
            model.cordon(&[0], &format!("label-{preceding_count}"));
            let revision = model.nodes[0].inventory.revision;
            tombstones.push(Tombstone { id: DeletedId::Host(id), preceding_count, revision });
        }
        for (index, tombstone) in order.into_iter().zip(tombstones) {
            let key = voldrain_types::control::SavedKey { kind: 7, id: id.0.into() };
            model.nodes[index].inventory.records.insert(key, Record::Tombstone(tombstone).encode().into());
        }
        // The second restore has only the tombstones that the first has committed.
        for _ in 0..2 {
            lose_store(&mut model, Some(&backup));
            assert_eq!(
                [0, 1, 2, 3].map(|index| find_host(&model, index).is_some()),
                [false, false, false, true]
            );
        }
    }
}

#[test]
fn no_removed_label_returns_however_many_removals_follow() {
    let mut model = Model::new(3, 3);
    ["kept", "removed"].into_iter().for_each(|label| model.cordon(&[0], label));
    let backup = model.store.clone();
    model.uncordon(&[0], "removed");
    for label in (0..20).map(|index| format!("patch-{index}")) {
        model.cordon(&[0], &label);
        model.uncordon(&[0], &label);
    }
    lose_store(&mut model, Some(&backup));
    assert_eq!(model.get_node(0).cordon_labels, ["kept"]);
}

#[test]
fn fleet_is_rebuilt_while_a_wave_is_away() {
    let mut model = Model::new(60, 6);
    model.create_fleet(3000);
    let wave = Vec::from_iter((0..60).step_by(6));
    model.drain(&wave, "patch", true);
    model.wait_for_state(&wave, NodeState::Retired);
    kill_nodes(&mut model, wave.clone());
    lose_store(&mut model, None);
    let summary = model.core.get_summary();
    assert_eq!((summary.volumes.total, summary.unreported_nodes.len()), (3000, 10));
    restart_nodes(&mut model, wave.clone());
    model.wait_for_state(&wave, NodeState::Retired);
    assert_eq!(model.core.get_summary().volumes.unavailable, 0);
}
