//! What hosts may learn of a volume's size, and which paths they are known to have.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{self as api, NodeState};
use voldrain_reconciler::Command;
use voldrain_types::control::MAX_SIZE_WITHHOLDING_DURATION;
use voldrain_types::{HostId, HostStatus, VolumeId};

use crate::model::Model;
use crate::operator::*;

const SECOND: Duration = Duration::from_secs(1);
const GROWN_SIZE_BYTES: u64 = 64 << 30;

impl Model {
    fn grow_volume(&mut self) {
        let spec = api::VolumeSpec { size: api::Size(GROWN_SIZE_BYTES), ..build_spec("volume", &[0, 1, 2]) };
        self.apply(vec![spec]).unwrap();
    }

    fn may_report_growth(&self, index: usize) -> bool {
        let mut records = self.nodes[index].assignments.values().map(|assignment| &assignment.record);
        records.any(|record| record.size_bytes == GROWN_SIZE_BYTES && !record.is_size_withheld)
    }

    fn may_standby_report_growth(&self, index: usize) -> bool {
        self.may_report_growth(index)
            && !self.nodes[index].assignments[&VolumeId(1)].record.is_size_withheld_by_standbys
    }

    /// Returns the size that the node would report if its clock had stopped, so that its lease never ends.
    fn find_reportable_size(&self, index: usize) -> Option<u64> {
        let record = &self.nodes[index].assignments.get(&VolumeId(1))?.record;
        (!record.is_size_withheld).then_some(record.size_bytes)
    }

    fn expect_growth_to_wait_for(&mut self, index: usize) {
        self.run_for(60 * SECOND);
        assert_eq!(self.find_reportable_size(0), Some(VOLUME_SIZE));
        let volume = self.get_volume();
        assert_eq!(volume.pending_size_bytes, Some(GROWN_SIZE_BYTES));
        let message = volume.message.unwrap();
        assert!(message.contains(&format!("confirmed the growth: {};", get_name(index))), "{message}");
    }

    fn set_unidentified(&mut self, index: usize, is_unidentified: bool) {
        let unidentified_volumes = Vec::from_iter(is_unidentified.then_some(VolumeId(1)));
        let status = HostStatus { host: HostId(1), unidentified_volumes, ..HostStatus::default() };
        self.nodes[index].report.get_or_insert_default().hosts.push(status);
    }
}

#[test]
fn growth_is_announced_at_once_when_every_member_has_it() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.grow_volume();
    let elapsed = model
        .wait_until("it is announced", |model| (0..3).all(|index| model.may_standby_report_growth(index)));
    assert!(elapsed < SECOND / 5, "{elapsed:?}");
}

#[test]
fn growth_is_withheld_while_the_target_lacks_it_also_by_the_next_leader() {
    let mut model = Model::new(3, 3);
    model.create_volume_without_demotion(&[0, 1, 2]);
    model.grow_volume();
    model.wait_until("the growth is decided", |model| model.get_volume().size_bytes == GROWN_SIZE_BYTES);
    model.change_node(0, |node| node.is_cut_off = true);
    for _ in 0..2 {
        model.wait_until("the growth arrives", |model| {
            model.nodes[1].assignments[&VolumeId(1)].record.size_bytes == GROWN_SIZE_BYTES
        });
        model.run_for(SECOND / 2);
        assert!(model.get_volume().target_node == "node-0" && !model.may_report_growth(1));
        model.restart_controller();
    }
    model.change_node(0, |node| node.is_cut_off = false);
    model.wait_until("it is announced", |model| (0..3).all(|index| model.may_report_growth(index)));
}

#[test]
fn growth_of_a_single_replica_is_withheld_by_a_member_that_joins_before_the_target_has_it() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0]);
    model.change_node(0, |node| node.is_cut_off = true);
    let spec = api::VolumeSpec { size: api::Size(GROWN_SIZE_BYTES), ..build_spec("volume", &[0]) };
    model.apply(vec![spec]).unwrap();
    let request = api::MoveReplicaRequest { from: get_name(0), to: Some(get_name(1)) };
    model.execute(Command::MoveReplica { volume: "volume".into(), request }).unwrap();
    model.wait_until("node 1 is a member", |model| !model.nodes[1].assignments.is_empty());
    model.run_for(SECOND / 2);
    assert!(!model.may_report_growth(1), "the new member reports a size that the target lacks");
    model.change_node(0, |node| node.is_cut_off = false);
    model.wait_until("it is announced", |model| model.may_standby_report_growth(1));
}

#[test]
fn growth_waits_for_an_unreported_member_while_the_others_report_the_former_size() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.change_node(2, |node| node.is_cut_off = true);
    model.grow_volume();
    model.expect_growth_to_wait_for(2);
    model.change_node(2, |node| node.is_cut_off = false);
    model.wait_until("it is announced", |model| (0..3).all(|index| model.may_standby_report_growth(index)));
}

#[test]
fn growth_waits_for_a_disk_that_is_opening_and_moves_no_replica() {
    for node_count in [3, 4] {
        let mut model = Model::new(node_count, node_count);
        model.add_disk(2);
        model.create_volume(&[0, 1, 2]);
        model.restart_node_with(2, |node| node.is_opening_disks = true);
        model.grow_volume();
        model.run_for(5 * SECOND);
        assert_eq!(model.get_volume().pending_size_bytes, Some(GROWN_SIZE_BYTES));
        model.change_node(2, |node| node.is_opening_disks = false);
        model.wait_until("it is announced", |model| (0..3).all(|index| model.may_report_growth(index)));
        assert_eq!(model.core.get_summary().counters.replica_move_count, 0);
    }
}

#[test]
fn no_node_may_report_the_former_size_beside_the_new_one_whenever_a_member_is_cut_off() {
    for (index, step_count) in (0..3).flat_map(|index| (0..60).map(move |count| (index, count))) {
        let mut model = Model::new(4, 4);
        model.create_volume(&[0, 1, 2]);
        let request = api::GrowRequest { size: api::Size(GROWN_SIZE_BYTES) };
        model.submit(Command::Grow { volume: "volume".into(), request });
        (0..step_count).for_each(|_| model.step());
        // A node that is only cut off still receives the updates on its stream.
        model.change_node(index, |node| node.is_cut_off = true);
        model.close_stream(index);
        let check_sizes = |model: &Model| {
            let sizes = BTreeSet::from_iter((0..3).filter_map(|index| model.find_reportable_size(index)));
            assert!(sizes.len() <= 1, "node {index} was cut off after {step_count} steps: {sizes:?}");
        };
        let end_time = model.now + 2 * MAX_SIZE_WITHHOLDING_DURATION;
        model.wait_until("the timeout", |model| {
            check_sizes(model);
            model.now >= end_time
        });
        assert!(model.find_reportable_size((index + 1) % 3).is_some(), "the size stays withheld");
        model.change_node(index, |node| node.is_cut_off = false);
        model.wait_until("it is announced", |model| {
            check_sizes(model);
            (0..3).all(|index| model.may_standby_report_growth(index))
        });
    }
}

#[test]
fn growth_waits_for_an_unreported_former_member_until_it_is_deleted() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.change_node(2, |node| node.is_cut_off = true);
    model.wait_until("node 2 is stale", |model| model.get_role(2) == Some(api::Role::Stale));
    let request = api::SetVolumeRequest { replicas: Some(2), ..Default::default() };
    model.execute(Command::SetVolume { volume: "volume".into(), request }).unwrap();
    model.wait_until("node 2 is removed", |model| model.get_role(2).is_none());
    let spec = api::VolumeSpec { size: api::Size(GROWN_SIZE_BYTES), ..build_spec("volume", &[0, 1]) };
    model.apply(vec![spec]).unwrap();
    model.expect_growth_to_wait_for(2);
    model.kill_node(2);
    model.execute(Command::RemoveNode { node: get_name(2), force: true }).unwrap();
    model.wait_until("it is announced", |model| model.may_report_growth(0));
}

#[test]
fn growth_proceeds_beside_a_former_member_that_is_online_and_has_not_deleted_its_replica() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.change_node(2, |node| node.defers_deletions = true);
    let request = api::MoveReplicaRequest { from: get_name(2), to: Some(get_name(3)) };
    model.execute(Command::MoveReplica { volume: "volume".into(), request }).unwrap();
    model.wait_until("node 2 is removed", |model| model.get_role(2).is_none());
    let request = api::GrowRequest { size: api::Size(GROWN_SIZE_BYTES) };
    model.execute(Command::Grow { volume: "volume".into(), request }).unwrap();
    let elapsed = model.wait_until("it is announced", |model| model.may_report_growth(0));
    assert!(elapsed < SECOND, "{elapsed:?}");
}

#[test]
fn standbys_withhold_a_growth_until_the_host_has_identified_it_at_the_target_or_for_5_minutes() {
    for is_identified in [true, false] {
        let mut model = Model::new(3, 3);
        model.create_volume(&[0, 1, 2]);
        model.run_for(SECOND);
        model.set_unidentified(0, true);
        model.grow_volume();
        model.wait_until("the target may report it", |model| model.may_report_growth(0));
        model.run_for(290 * SECOND);
        assert!(!model.may_standby_report_growth(1));
        model.set_unidentified(0, !is_identified);
        model.run_for(if is_identified { SECOND } else { 11 * SECOND });
        assert!(model.may_standby_report_growth(1));
    }
}

#[test]
fn standbys_report_a_growth_once_the_host_has_reported_the_target_as_silent() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.run_for(SECOND);
    (0..3).for_each(|index| model.set_unidentified(index, true));
    model.grow_volume();
    model.wait_until("the target may report it", |model| model.may_report_growth(0));
    let silent_nodes = vec![model.nodes[0].assignments[&VolumeId(1)].record.target_node];
    let status = HostStatus {
        host: HostId(1),
        silent_nodes,
        unidentified_volumes: vec![VolumeId(1)],
        ..HostStatus::default()
    };
    model.nodes[1].report.get_or_insert_default().hosts.push(status);
    model.run_for(SECOND / 5);
    assert!(model.may_standby_report_growth(1));
}

#[test]
fn nodes_of_the_hosts_other_volumes_learn_of_a_detach() {
    let mut model = Model::new(3, 3);
    model.create_volumes(vec![build_spec("volume", &[0, 1]), build_spec("other", &[2])]);
    let nsid = model.get_volume().attachments[0].nsid;
    assert_eq!(model.nodes[2].detached_nsids[&HostId(1)], [0; 0]);
    model.execute(build_detach(false)).unwrap();
    model.run_for(SECOND);
    assert_eq!(model.nodes[2].detached_nsids[&HostId(1)], [nsid]);
}

#[test]
fn drain_waits_until_a_connected_host_has_identified_the_volume_on_the_destination() {
    let mut model = Model::new(2, 2);
    model.create_volume(&[0]);
    model.is_copying_stalled = true;
    model.drain(&[0], "patch", true);
    model.wait_until("the copy starts", |model| model.get_role(1).is_some());
    model.set_unidentified(1, true);
    model.resume_copying();
    model.run_for(60 * SECOND);
    assert_eq!(model.list_blocker_reasons(0), ["host-has-no-path"]);
    assert_eq!((model.get_volume().target_node.as_str(), model.get_volume().replicas.len()), ("node-0", 2));
    model.set_unidentified(1, false);
    model.wait_for_state(&[0], NodeState::Retired);
    model.wait_until("the old replica is removed", |model| model.get_volume().replicas.len() == 1);
}

#[test]
fn old_replica_stays_while_a_host_that_has_left_it_has_not_identified_the_new_one() {
    let mut model = Model::new(2, 2);
    model.create_volume(&[0]);
    model.run_for(SECOND);
    model.set_hosts_blocked(0, true);
    model.set_unidentified(1, true);
    model.drain(&[0], "patch", true);
    model.wait_for_state(&[0], NodeState::Retired);
    model.run_for(60 * SECOND);
    assert_eq!(model.get_volume().replicas.len(), 2);
    model.set_unidentified(1, false);
    model.wait_until("the old replica is removed", |model| model.get_volume().replicas.len() == 1);
}

#[test]
fn last_replica_that_a_cut_off_host_knows_stays_when_all_are_evacuated() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[0, 1, 2]);
    model.run_for(SECOND);
    (0..6).for_each(|index| model.set_hosts_blocked(index, true));
    model
        .execute(Command::Evacuate(api::EvacuateRequest { nodes: get_names(&[0, 1, 2]), cancel: false }))
        .unwrap();
    model.run_for(120 * SECOND);
    let count_old_replicas = |model: &Model| (0..3).filter_map(|index| model.get_role(index)).count();
    assert_eq!((count_old_replicas(&model), model.get_volume().replicas.len()), (1, 4));
    (3..6).for_each(|index| model.set_hosts_blocked(index, false));
    model.wait_until("the old replica is removed", |model| count_old_replicas(model) == 0);
}

#[test]
fn silent_path_report_does_not_undo_a_later_move() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let silent_nodes = vec![model.nodes[0].assignments[&VolumeId(1)].record.target_node];
    let status = HostStatus { host: HostId(1), silent_nodes, ..HostStatus::default() };
    model.nodes[1].report.get_or_insert_default().hosts.push(status);
    model.wait_until("the target leaves", |model| model.get_volume().target_node != "node-0");
    model.run_for(SECOND);
    model
        .execute(Command::Move { volume: "volume".into(), request: api::MoveRequest { to: get_name(0) } })
        .unwrap();
    model.run_for(5 * SECOND);
    assert_eq!(model.get_volume().target_node, "node-0");
}

#[test]
fn move_of_the_target_replica_ends_when_the_silent_path_reports_of_its_destinations_expire() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.is_copying_stalled = true;
    let request = api::MoveReplicaRequest { from: get_name(0), to: Some(get_name(3)) };
    model.execute(Command::MoveReplica { volume: "volume".into(), request }).unwrap();
    model.run_for(SECOND);
    let record = &model.nodes[0].assignments[&VolumeId(1)].record;
    let member_nodes = record.members.iter().map(|member| member.node);
    let silent_nodes = member_nodes.filter(|node| *node != record.target_node).collect();
    let status = HostStatus { host: HostId(1), silent_nodes, ..HostStatus::default() };
    model.nodes[0].report.get_or_insert_default().hosts.push(status);
    model.run_for(SECOND);
    model.resume_copying();
    model.run_for(5 * SECOND);
    assert_eq!(model.get_volume().target_node, "node-0");
    model.wait_until("the source is removed", |model| model.get_role(0).is_none());
}
