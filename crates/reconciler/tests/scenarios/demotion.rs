//! The leader's part of demotion: its grants, and what it refuses while a member lags.

use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState, Role};
use voldrain_reconciler::{Command, Record};
use voldrain_types::control::NodeMessage;
use voldrain_types::{LagReport, MIN_FEATURE_LEVEL, NodeId, VolumeId, VolumeRecord};

use crate::model::Model;
use crate::operator::*;
use crate::proven_copies::build_empty_disk;

const SECOND: Duration = Duration::from_secs(1);

fn get_node_id(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

/// Returns `node_count` nodes, and a volume on the first three with its target on node 0.
fn create_cluster(node_count: usize) -> Model {
    let mut model = Model::new(node_count, node_count);
    model.create_volumes(vec![api::VolumeSpec { demotion: Some(true), ..build_spec("volume", &[0, 1, 2]) }]);
    model
}

fn build_set_demotion(is_allowed: bool) -> Command {
    let request = api::SetVolumeRequest { demotion: Some(is_allowed), ..Default::default() };
    Command::SetVolume { volume: "volume".into(), request }
}

impl Model {
    fn send_lag_report(&mut self, report: LagReport) {
        self.send_message(0, NodeMessage::LagReports { reports: vec![report] });
        self.run_for(Duration::from_millis(10));
    }

    /// Returns whether the target on node 0 gets the grant for node `index`, with a report that `change` has altered.
    fn request_demotion_with(&mut self, index: usize, change: impl FnOnce(&mut LagReport)) -> bool {
        let mut report =
            LagReport { requested_node: Some(get_node_id(index)), ..self.build_lag_report(0, VolumeId(1)) };
        change(&mut report);
        self.send_lag_report(report);
        let is_granted = self.demotion_verdicts.pop().expect("each request is answered").is_granted;
        if is_granted {
            self.nodes.iter_mut().for_each(|node| node.lagging_nodes = vec![get_node_id(index)]);
        }
        is_granted
    }

    fn request_demotion(&mut self, index: usize) -> bool {
        self.request_demotion_with(index, |_| ())
    }

    fn readmit_member(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.lagging_nodes.clear());
        let report = self.build_lag_report(0, VolumeId(1));
        self.send_lag_report(report);
    }

    fn list_lagging_nodes(&self) -> Vec<String> {
        self.get_volume().lag.map(|lag| lag.nodes).unwrap_or_default()
    }

    fn read_stored_record(&self) -> VolumeRecord {
        let mut records = self.store.values().map(|bytes| Record::decode(bytes).unwrap());
        let volume =
            records.find_map(|record| if let Record::Volume(volume) = record { Some(volume) } else { None });
        VolumeRecord::clone(&volume.unwrap().record)
    }
}

#[test]
fn grant_and_readmission_change_no_record() {
    let mut model = create_cluster(3);
    let record = model.read_stored_record();
    assert!(model.request_demotion(2));
    model.run_for(5 * SECOND);
    assert_eq!(
        (model.list_lagging_nodes(), model.get_volume().health),
        (get_names(&[2]), api::VolumeHealth::Healthy)
    );
    assert_eq!(model.core.count_lagging_replicas(), [(get_names(&[2]).remove(0), 1)].into());
    model.readmit_member();
    assert_eq!((model.list_lagging_nodes(), model.read_stored_record()), (Vec::new(), record));
    assert!(model.core.count_lagging_replicas().is_empty());
}

#[test]
fn second_member_is_demoted_only_after_the_readmission_of_the_first() {
    let mut model = create_cluster(3);
    assert!(model.request_demotion(2) && !model.request_demotion(1));
    model.readmit_member();
    assert!(model.request_demotion(1));
}

#[test]
fn outdated_report_gets_no_grant() {
    let changes: [fn(&mut LagReport); 3] = [
        |report| report.epoch.0 -= 1,
        |report| report.membership_version.0 -= 1,
        |report| report.counter = 1,
    ];
    for change in changes {
        let mut model = create_cluster(3);
        assert!(!model.request_demotion_with(2, change));
        assert!(model.request_demotion(2));
    }
}

#[test]
fn older_report_does_not_end_a_grant() {
    let mut model = create_cluster(3);
    let older_report = model.build_lag_report(0, VolumeId(1));
    assert!(model.request_demotion(2));
    model.send_lag_report(older_report);
    assert_eq!(model.list_lagging_nodes(), get_names(&[2]));
}

#[test]
fn two_copies_remain_whatever_min_copies_is() {
    let mut model = Model::new(2, 2);
    model.create_volumes(vec![api::VolumeSpec {
        demotion: Some(true),
        min_copies: Some(1),
        ..build_spec("volume", &[0, 1])
    }]);
    assert!(!model.request_demotion(1));
}

#[test]
fn new_leader_calls_no_member_in_sync_until_the_target_reports() {
    let mut model = create_cluster(3);
    model.nodes[0].is_cut_off = true;
    model.restart_controller();
    assert_eq!(model.list_lagging_nodes(), get_names(&[0, 1, 2]));
    model.wait_until("the volume fails over", |model| {
        model.get_volume().ready && model.get_volume().target_node != "node-0"
    });
    assert_eq!(model.list_lagging_nodes(), get_names(&[]));
}

#[test]
fn failover_prefers_the_member_in_sync_and_records_the_lagging_one() {
    for lagging_index in 1..3 {
        let mut model = create_cluster(3);
        assert!(model.request_demotion(lagging_index));
        model.kill_node(0);
        model.run_for(10 * SECOND);
        assert_eq!(model.get_volume().target_node, get_name(3 - lagging_index));
        assert_eq!(model.read_stored_record().lagging_nodes, [get_node_id(lagging_index)]);
        assert_eq!(
            model.read_stored_record().iter_required_members().count(),
            3,
            "one member would be in sync"
        );
    }
}

#[test]
fn retirement_waits_for_the_readmission_and_allows_no_further_grant() {
    let mut model = create_cluster(3);
    assert!(model.request_demotion(2));
    model.drain(&[1], "patch", true);
    model.run_for(5 * SECOND);
    assert_eq!(
        (model.get_role(1), model.list_blocker_reasons(1)),
        (Some(Role::InSync), vec!["pending".to_owned()])
    );
    assert!(!model.request_demotion(2));
    model.readmit_member();
    model.wait_for_state(&[1], NodeState::Retired);
}

#[test]
fn switchover_waits_for_the_readmission_of_its_only_destination_and_allows_no_further_grant() {
    let mut model = create_cluster(3);
    assert!(model.request_demotion(2));
    model.drain(&[1], "firmware", false);
    model.drain(&[0], "patch", false);
    model.run_for(2 * SECOND);
    assert_eq!(model.read_stored_record().target_node, get_node_id(0));
    assert_eq!(model.list_blocker_reasons(0), ["pending"]);
    assert!(!model.request_demotion(2));
    model.readmit_member();
    model.run_for(SECOND);
    assert_ne!(model.read_stored_record().target_node, get_node_id(0));
}

#[test]
fn empty_ephemeral_disk_is_accepted_after_a_power_loss_beside_a_lagging_member() {
    let mut model = Model::new(3, 3);
    model.nodes[1].has_ephemeral_disks = true;
    model.add_disk(1);
    model.create_volume(&[0, 1, 2]);
    assert!(model.request_demotion(2));
    (0..3).for_each(|index| model.kill_node(index));
    model.run_for(40 * SECOND);
    model.restart_node_with(1, |node| node.additional_disks[0].claim = Some(build_empty_disk(1)));
    [0, 2].into_iter().for_each(|index| model.start_node(index));
    model.wait_until("the disk is accepted", |model| {
        model.events.iter().any(|event| event.kind == "disk-replaced")
    });
}

#[test]
fn drain_prefers_the_destination_that_is_in_sync() {
    for (lagging_index, expected_index) in [(1, 2), (2, 1)] {
        let mut model = create_cluster(3);
        assert!(model.request_demotion(lagging_index));
        model.drain(&[0], "patch", false);
        model.run_for(SECOND);
        let record = model.read_stored_record();
        assert_eq!(record.target_node, get_node_id(expected_index));
        assert_eq!(record.lagging_nodes, [get_node_id(lagging_index)]);
    }
}

#[test]
fn drain_replaces_a_destination_that_starts_to_lag() {
    let mut model = create_cluster(3);
    model.drain(&[0], "patch", false);
    model.wait_until("the plan", |model| model.get_volume().moving_to.is_some());
    let (lagging_index, expected_index) =
        if model.get_volume().moving_to == Some(get_name(1)) { (1, 2) } else { (2, 1) };
    // The report of a grant that preceded the plan.
    model.nodes.iter_mut().for_each(|node| node.lagging_nodes = vec![get_node_id(lagging_index)]);
    let report = model.build_lag_report(0, VolumeId(1));
    model.send_lag_report(report);
    model.run_for(SECOND);
    assert_eq!(model.read_stored_record().target_node, get_node_id(expected_index));
}

#[test]
fn ok_to_stop_ignores_a_demotion_of_under_a_second() {
    let mut model = create_cluster(3);
    assert!(model.request_demotion(2));
    assert!(model.check_ok_to_stop(&[1]).ok);
    model.run_for(2 * SECOND);
    assert!(!model.check_ok_to_stop(&[1]).ok && model.check_ok_to_stop(&[2]).ok);
}

#[test]
fn recovery_from_the_lagging_member_alone_needs_the_others_powered_off() {
    let mut model = create_cluster(7);
    assert!(model.request_demotion(2));
    (0..2).for_each(|index| model.kill_node(index));
    model.run_for(10 * SECOND);
    let build_recovery = |powered_off_nodes| {
        let request = api::RecoverRequest {
            from_node: get_name(2),
            accept_data_loss: true,
            powered_off_nodes,
            accept_unproven_replicas: false,
        };
        Command::Recover { volume: "volume".into(), request }
    };
    let error = model.execute(build_recovery(Vec::new())).unwrap_err();
    assert!(
        error.kind == ErrorKind::Unsafe && error.message.contains("--powered-off node-0,node-1"),
        "{error}"
    );
    model.execute(build_recovery(get_names(&[0, 1]))).unwrap();
}

#[test]
fn disallowed_demotion_keeps_the_lagging_member_in_the_record_until_its_readmission() {
    let mut model = create_cluster(3);
    assert!(model.request_demotion(2));
    model.execute(build_set_demotion(false)).unwrap();
    model.restart_controller();
    assert_eq!(model.list_lagging_nodes(), get_names(&[2]));
    model.run_for(10 * SECOND);
    model.readmit_member();
    model.run_for(SECOND);
    assert_eq!(model.read_stored_record().lagging_nodes, []);
    assert!(!model.request_demotion(2));
}

/// Returns three nodes, of which node 2 runs release 0.4.0, and a volume without a setting for demotion.
fn create_cluster_before_upgrade() -> Model {
    let mut model = Model::new(3, 3);
    model.restart_node_with(2, |node| node.feature_level = Some(MIN_FEATURE_LEVEL));
    model.run_for(SECOND);
    model.create_volumes(vec![api::VolumeSpec { demotion: None, ..build_spec("volume", &[0, 1, 2]) }]);
    model
}

impl Model {
    fn finish_upgrade(&mut self) {
        self.restart_node_with(2, |node| node.feature_level = None);
        self.wait_until_healthy();
        self.run_for(SECOND);
    }
}

#[test]
fn new_volume_allows_demotion_by_default() {
    let mut model = Model::new(3, 3);
    model.create_volumes(vec![api::VolumeSpec { demotion: None, ..build_spec("volume", &[0, 1, 2]) }]);
    assert!(model.request_demotion(2));
    assert!(model.store.values().any(|bytes| bytes[0] == 4), "release 0.4.0 could lead");
}

#[test]
fn demotion_is_allowed_only_once_every_node_is_upgraded() {
    let mut model = create_cluster_before_upgrade();
    let error = model.execute(build_set_demotion(true)).unwrap_err();
    assert!(error.message.contains("upgrade voldrain on node-2"), "{error}");
    model.run_for(SECOND);
    assert!(!model.request_demotion(2));
    assert!(model.store.values().all(|bytes| bytes[0] < 4), "release 0.4.0 could not lead");
    model.finish_upgrade();
    assert!(model.request_demotion(2));
    assert!(model.store.values().any(|bytes| bytes[0] == 4), "release 0.4.0 could lead");
}

#[test]
fn demotion_that_is_disallowed_before_the_upgrade_stays_so() {
    let mut model = create_cluster_before_upgrade();
    model.execute(build_set_demotion(false)).unwrap();
    model.finish_upgrade();
    assert!(!model.request_demotion(2));
    model.execute(build_set_demotion(true)).unwrap();
    model.run_for(SECOND);
    assert!(model.request_demotion(2));
}

#[test]
fn record_that_is_adopted_after_a_restore_keeps_its_own_lagging_set() {
    let mut model = create_cluster(3);
    let backup = model.store.clone();
    model.drain(&[2], "patch", true);
    model.wait_for_state(&[2], NodeState::Retired);
    // A second report of the same record would replace it again.
    (1..3).for_each(|index| model.kill_node(index));
    model.restore_store(&backup);
    model
        .wait_until("it is adopted", |model| model.read_stored_record().iter_required_members().count() == 2);
    assert_eq!(model.read_stored_record().lagging_nodes, []);
}

#[test]
fn readmission_reconciles_its_volume_only_if_a_pass_has_seen_the_grant() {
    for has_pass in [false, true] {
        let mut model = create_cluster(3);
        model.run_for(10 * SECOND);
        assert!(model.request_demotion(2));
        if has_pass {
            model.change_node(1, |_| ());
            model.run_for(Duration::from_millis(200));
        }
        let change_count = model.core.get_change_count();
        model.readmit_member();
        assert_eq!(model.core.get_change_count() > change_count, has_pass);
    }
}

#[test]
fn volume_that_serves_without_a_member_is_degraded_if_that_has_failed() {
    let mut model = Model::new(3, 3);
    // With this `min_copies` the member is not dropped.
    model.create_volumes(vec![api::VolumeSpec { min_copies: Some(3), ..build_spec("volume", &[0, 1, 2]) }]);
    model.change_node(2, |node| node.has_pending_replicas = true);
    model.run_for(SECOND);
    assert_eq!(model.get_volume().health, api::VolumeHealth::Healthy);
    model.change_node(2, |node| node.has_failed_storage = true);
    model.run_for(SECOND / 10);
    let volume = model.get_volume();
    assert_eq!(model.get_role(2), Some(Role::InSync));
    assert_eq!(volume.health, api::VolumeHealth::Degraded, "{volume:?}");
}
