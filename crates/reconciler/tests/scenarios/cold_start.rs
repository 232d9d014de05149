//! A leader that has followed no other cannot tell a power loss from a store that was rolled back in place.

use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState, Role};
use voldrain_reconciler::{Command, Config, FleetMeasurements, Reconciler, StreamId};
use voldrain_types::ReplicaCondition;

use crate::model::{Model, ModelNode, build_disk};
use crate::operator::*;
use crate::saved_records::{Store, kill_nodes, restart_nodes};
use crate::store_rollback::{has_warning, wait_for_recovery};

/// Exceeds every timeout of the leader, except `rebuild_after`.
pub const LONG_TIME: Duration = Duration::from_secs(120);
pub const REMEDY: &str = "`voldrain recover store --assume-current`";

impl Model {
    /// Starts a new process as the leader, on the machine of `control_plane_nodes`.
    pub fn start_cold_controller(&mut self, control_plane_nodes: &[usize]) {
        self.config.is_cold_start = true;
        self.restart_controller();
        self.config.is_cold_start = false;
        let control_plane_hosts = get_names(control_plane_nodes);
        self.core.set_measurements(FleetMeasurements { control_plane_hosts, ..Default::default() });
    }

    /// Cuts the power of all machines, and starts the controller on `store` with `started_nodes`.
    pub fn restart_on_store(&mut self, store: Store, control_plane_nodes: &[usize], started_nodes: &[usize]) {
        kill_nodes(self, 0..self.nodes.len());
        self.store = store;
        self.start_cold_controller(control_plane_nodes);
        for &index in started_nodes {
            self.nodes[index].replica_condition = Some(ReplicaCondition::Untrusted);
            self.start_node(index);
        }
        self.run_for(LONG_TIME);
    }

    pub fn freeze_two_members(&mut self) {
        for index in 0..2 {
            let now = self.now;
            self.change_node(index, |node| node.frozen_since = Some(now));
            self.close_stream(index);
        }
    }

    /// Lets the volume continue on node 2 and a delta on node 3 while nodes 0 and 1 are frozen, and cuts the power of
    /// the former two.
    fn continue_without_running_members(&mut self) {
        self.freeze_two_members();
        self.wait_until("a delta is required", |model| model.find_node_with_role(Role::Delta) == Some(3));
        self.run_for(Duration::from_secs(1));
        kill_nodes(self, 2..4);
        (0..2).for_each(|index| self.change_node(index, |node| node.frozen_since = None));
    }

    /// Replaces the leader, and returns it as a snapshot of its memory would have it.
    fn suspend_controller(&mut self) -> Reconciler {
        let placeholder = Reconciler::new(self.config.clone(), 0, Vec::new(), self.now).unwrap();
        let snapshot = std::mem::replace(&mut self.core, placeholder);
        self.restart_controller();
        snapshot
    }

    /// The streams of `snapshot` either fail at once or stay silent.
    fn resume_controller(&mut self, snapshot: Reconciler, store: Store, are_streams_reset: bool) {
        self.restart_controller();
        (self.core, self.store) = (snapshot, store);
        for stream in (0..100).filter(|_| are_streams_reset) {
            self.core.handle_stream_closed(self.now, StreamId(stream));
        }
    }

    #[track_caller]
    pub fn assert_volume_waits(&self, epoch: u64, node_names: &str) {
        let volume = self.get_volume();
        assert_eq!(
            (volume.ready, volume.epoch),
            (false, epoch),
            "the volume continues from an outdated record"
        );
        let message = volume.message.unwrap();
        assert!(message.contains(&format!("on {node_names};")) && message.contains(REMEDY), "{message}");
        assert!(has_warning(self, REMEDY));
    }

    /// Lets the volume continue on node 2 and a delta. Returns the store from before that, and the volume's epoch in it.
    fn continue_without_two_members(&mut self) -> (Store, u64) {
        let earlier = (self.store.clone(), self.get_volume().epoch);
        kill_nodes(self, 0..2);
        self.wait_until("a delta is required", |model| model.find_node_with_role(Role::Delta).is_some());
        self.run_for(Duration::from_secs(1));
        earlier
    }
}

pub fn create_cluster(node_count: usize) -> Model {
    let mut model = Model::new(node_count, node_count);
    model.create_volume(&[2, 0, 1]);
    model
}

pub fn build_replacement(index: usize) -> Command {
    Command::ReplaceNode { node: get_name(index), request: Default::default() }
}

#[test]
fn members_that_missed_a_lost_history_do_not_continue_under_any_later_leader() {
    let mut model = create_cluster(4);
    let (backup, epoch) = model.continue_without_two_members();
    model.restart_on_store(backup, &[], &[0, 1]);
    model.assert_volume_waits(epoch, "node-2, node-3");
    model.restart_controller();
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2, node-3");
    model.start_node(3);
    model.wait_until("the delta reveals the rollback", |model| {
        model.core.get_summary().store_rollback.is_some()
    });
    model.start_node(2);
    wait_for_recovery(&mut model);
    assert!(model.events.iter().all(|event| event.kind != "replica-diverged"));
}

#[test]
fn node_that_is_given_up_is_no_witness() {
    let mut model = create_cluster(4);
    let (backup, epoch) = model.continue_without_two_members();
    model.restart_on_store(backup, &[], &[0, 1]);
    assert_eq!(model.execute(build_replacement(2)).unwrap_err().kind, ErrorKind::Unsafe);
    model.execute(build_replacement(3)).unwrap();
    model.execute(Command::RemoveNode { node: get_name(3), force: false }).unwrap();
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2");
    assert_eq!(model.execute(build_replacement(2)).unwrap_err().kind, ErrorKind::Unsafe);
}

#[test]
fn node_that_was_rolled_back_with_the_machine_of_the_controller_is_no_witness() {
    for (rolled_back_node, absent_node) in [(2, 3), (3, 2)] {
        let mut model = create_cluster(4);
        let inventory = model.nodes[rolled_back_node].inventory.clone();
        let (backup, epoch) = model.continue_without_two_members();
        model.roll_back_inventory(rolled_back_node, inventory);
        model.restart_on_store(backup, &[rolled_back_node], &[0, 1, rolled_back_node]);
        model.assert_volume_waits(epoch, &get_name(absent_node));
    }
}

#[test]
fn node_that_reports_before_its_standby_is_known_is_no_witness() {
    let mut model = create_cluster(4);
    let inventory = model.nodes[2].inventory.clone();
    let (backup, epoch) = model.continue_without_two_members();
    model.roll_back_inventory(2, inventory);
    kill_nodes(&mut model, 0..4);
    model.store = backup;
    model.start_cold_controller(&[]);
    model
        .core
        .set_measurements(FleetMeasurements { is_control_plane_incomplete: true, ..Default::default() });
    (0..3).for_each(|index| model.start_node(index));
    model.run_for(Duration::from_secs(2));
    model
        .core
        .set_measurements(FleetMeasurements { registered_hosts: get_names(&[2]), ..Default::default() });
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-3");
}

#[test]
fn node_that_was_rolled_back_on_another_machine_is_no_witness() {
    let mut model = create_cluster(4);
    let (inventory, backup, epoch) =
        (model.nodes[3].inventory.clone(), model.store.clone(), model.get_volume().epoch);
    model.continue_without_running_members();
    model.roll_back_inventory(3, inventory);
    model.store = backup;
    model.start_cold_controller(&[]);
    model.start_node(3);
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2");
    model.start_node(2);
    wait_for_recovery(&mut model);
}

#[test]
fn leader_that_is_resumed_from_a_snapshot_waits_for_witnesses() {
    for are_streams_reset in [true, false] {
        let mut model = create_cluster(4);
        model.run_for(Duration::from_secs(10));
        let (backup, epoch) = (model.store.clone(), model.get_volume().epoch);
        let snapshot = model.suspend_controller();
        model.continue_without_running_members();
        model.resume_controller(snapshot, backup, are_streams_reset);
        model.run_for(LONG_TIME);
        model.assert_volume_waits(epoch, "node-2, node-3");
        model.start_node(3);
        model.wait_until("the delta reveals the rollback", |model| {
            model.core.get_summary().store_rollback.is_some()
        });
        model.start_node(2);
        wait_for_recovery(&mut model);
    }
}

#[test]
fn node_that_reconnects_beside_an_open_stream_starts_no_wait() {
    let mut model = create_cluster(5);
    model.kill_node(4);
    model.run_for(Duration::from_secs(10));
    model.close_stream(0);
    model.run_for(Duration::from_millis(500));
    assert!(model.get_node(0).online);
    model.kill_node(2);
    model.wait_until("the volume fails over", |model| model.get_counters().failover_count > 0);
}

#[test]
fn member_is_awaited_if_its_delta_may_be_on_a_node_that_joined_in_the_lost_history() {
    let mut model = create_cluster(3);
    let (backup, epoch) = (model.store.clone(), model.get_volume().epoch);
    model.nodes.push(ModelNode::default());
    model.nodes[3].name = get_name(3);
    model.start_node(3);
    model.continue_without_running_members();
    model.store = backup;
    model.start_cold_controller(&[]);
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2");
}

#[test]
fn lost_history_that_lowered_min_copies_is_awaited_on_its_only_node() {
    let mut model = create_cluster(3);
    let (backup, epoch) = (model.store.clone(), model.get_volume().epoch);
    model.freeze_two_members();
    let request = api::SetVolumeRequest { min_copies: Some(1), ..Default::default() };
    model.execute(Command::SetVolume { volume: model.get_volume().name, request }).unwrap();
    model.wait_until("node 2 serves alone", |model| model.get_role(1) == Some(Role::Stale));
    model.kill_node(2);
    (0..2).for_each(|index| model.change_node(index, |node| node.frozen_since = None));
    model.store = backup;
    model.start_cold_controller(&[]);
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2");
}

#[test]
fn member_that_was_rolled_back_on_another_machine_waits_for_the_delta() {
    let mut model = create_cluster(4);
    let inventory = model.nodes[2].inventory.clone();
    let (backup, epoch) = model.continue_without_two_members();
    model.roll_back_inventory(2, inventory);
    model.restart_on_store(backup, &[], &[0, 1, 2]);
    model.assert_volume_waits(epoch, "node-3");
}

/// See the assumptions in docs/guarantees.md.
#[test]
#[should_panic(expected = "the volume continues from an outdated record")]
fn two_nodes_that_were_rolled_back_on_other_machines_are_no_witnesses() {
    let mut model = create_cluster(5);
    model.run_for(Duration::from_secs(1));
    let inventories = Vec::from_iter(model.nodes.iter().map(|node| node.inventory.clone()));
    let (backup, epoch) = model.continue_without_two_members();
    let delta_node = model.find_node_with_role(Role::Delta).unwrap();
    let started_nodes = Vec::from_iter((0..5).filter(|index| *index != delta_node));
    started_nodes.iter().for_each(|&index| model.roll_back_inventory(index, inventories[index].clone()));
    model.restart_on_store(backup, &[], &started_nodes);
    model.assert_volume_waits(epoch, &get_name(delta_node));
}

#[test]
fn volume_resumes_after_a_power_loss_once_the_absent_nodes_and_one_other_are_no_quorum() {
    for (node_count, mut started_nodes) in
        [(30, Vec::from_iter(0..17)), (6, vec![0, 1, 3, 4, 5]), (5, vec![0, 1, 2, 3]), (3, vec![0, 2, 1])]
    {
        let mut model = create_cluster(node_count);
        model.run_for(Duration::from_secs(1));
        let last_node = started_nodes.pop().unwrap();
        model.restart_on_store(model.store.clone(), &[], &started_nodes);
        assert!(has_warning(&model, REMEDY), "{node_count} nodes");
        model.nodes[last_node].replica_condition = Some(ReplicaCondition::Untrusted);
        model.start_node(last_node);
        model.run_for(Duration::from_secs(5));
        assert!(model.get_volume().ready && !has_warning(&model, REMEDY), "{node_count} nodes");
    }
}

#[test]
fn wait_after_a_power_loss_ends_with_a_further_witness_or_on_the_word_of_an_operator() {
    for has_witness in [true, false] {
        let mut model = create_cluster(4);
        let epoch = model.get_volume().epoch;
        model.restart_on_store(model.store.clone(), &[], &[0, 1]);
        model.assert_volume_waits(epoch, "node-2, node-3");
        if has_witness {
            model.start_node(3);
        } else {
            let request = api::RecoverStoreRequest { assume_current: true, ..Default::default() };
            model.execute(Command::RecoverStore(request)).unwrap();
        }
        model.wait_until("the volume serves", |model| model.get_volume().ready);
    }
}

#[test]
fn only_dead_node_is_replaced_without_consent_beside_a_node_of_the_control_plane() {
    let mut model = create_cluster(4);
    model.restart_on_store(model.store.clone(), &[0], &[0, 1, 3]);
    model.execute(build_replacement(2)).unwrap();
    model.wait_until_healthy();
}

#[test]
fn restart_of_the_controller_in_a_wave_beside_a_dead_node_delays_nothing() {
    let mut model = Model::new(9, 9);
    model.create_fleet(60);
    model.kill_node(8);
    model.run_for(Duration::from_secs(10));
    model.drain(&[0, 1], "patch", true);
    model.wait_for_state(&[0, 1], NodeState::Retired);
    kill_nodes(&mut model, 0..2);
    model.start_cold_controller(&[0]);
    restart_nodes(&mut model, [0]);
    model.uncordon(&[0], "patch");
    let condition = api::Condition::NodesInSync { nodes: get_names(&[0]) };
    model.wait_until("node 0 catches up", |model| model.core.check_condition(&condition).unwrap().satisfied);
    assert_eq!((model.count_unavailable(), has_warning(&model, REMEDY)), (0, false));
    model.drain(&[2], "patch", true);
    model.wait_for_state(&[2], NodeState::Retired);
    model.kill_node(3);
    model.wait_until("its targets fail over", |model| model.get_counters().failover_count > 0);
}

#[test]
fn erased_ephemeral_disks_are_not_awaited_as_witnesses() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    for index in [2, 3] {
        model.nodes[index].has_ephemeral_disks = true;
        restart_nodes(&mut model, [index]);
    }
    model.run_for(Duration::from_secs(10));
    let epoch = model.get_volume().epoch;
    kill_nodes(&mut model, 0..5);
    for index in [2, 3] {
        model.erase_node(index);
        model.nodes[index].has_ephemeral_disks = true;
        model.nodes[index].disk = Some(build_disk(100 + index, None));
    }
    model.restart_on_store(model.store.clone(), &[], &[0, 1, 2, 3]);
    model.assert_volume_waits(epoch, "node-4");
    model.start_node(4);
    model.wait_until("the volume serves", |model| model.get_volume().ready);
}

/// Creates the volume `new` on nodes 3 to 5, while the others are down if `are_others_down`. Then returns the store to
/// before that, and starts only the others.
fn roll_back_creation(node_count: usize, are_others_down: bool) -> Model {
    let mut model = create_cluster(node_count);
    model.run_for(Duration::from_secs(1));
    let (backup, other_nodes) = (model.store.clone(), Vec::from_iter((0..3).chain(6..node_count)));
    if are_others_down {
        kill_nodes(&mut model, other_nodes.clone());
        model.run_for(Duration::from_secs(40));
    }
    model.apply(vec![api::VolumeSpec { hosts: Vec::new(), ..build_spec("new", &[3, 4, 5]) }]).unwrap();
    model.wait_until("the new volume serves", |model| model.core.get_volume("new").unwrap().ready);
    model.restart_on_store(backup, &[], &other_nodes);
    model
}

#[test]
fn no_volume_is_created_or_attached_while_the_absent_nodes_may_hide_a_quorum() {
    let mut model = roll_back_creation(6, true);
    for spec in [api::VolumeSpec { hosts: Vec::new(), ..build_spec("new", &[]) }, build_second_attachment()] {
        let error = model.apply(vec![spec]).unwrap_err();
        assert!(error.kind == ErrorKind::Unavailable && error.message.contains(REMEDY), "{error}");
    }
    model.apply(vec![build_spec("volume", &[])]).unwrap();
    restart_nodes(&mut model, 3..6);
    wait_for_recovery(&mut model);
    assert!(model.core.get_volume("new").unwrap().ready);
    model.apply(vec![build_spec("next", &[])]).unwrap();
}

/// Returns 12 nodes, of which only the first `running_count` respond. The leader has not noticed that yet.
fn create_cluster_without_quorum(running_count: usize) -> Model {
    let mut model = create_cluster(12);
    model.run_for(Duration::from_secs(1));
    model.freeze_nodes(running_count..12);
    model
}

fn build_second_attachment() -> api::VolumeSpec {
    api::VolumeSpec { hosts: vec![get_host_nqn(1)], shared: Some(true), ..build_spec("volume", &[]) }
}

/// The absent nodes would vouch for a store from before that.
#[test]
fn no_volume_is_created_or_attached_until_a_quorum_can_save_that() {
    for has_further_node in [true, false] {
        let mut model = create_cluster_without_quorum(5);
        model.run_for(Duration::from_secs(40));
        let specs = [build_spec("new", &[]), build_second_attachment()];
        for spec in specs.clone() {
            let error = model.apply(vec![spec]).expect_err("a name or namespace is taken without a quorum");
            assert!(error.kind == ErrorKind::Unavailable && error.message.contains(REMEDY), "{error}");
        }
        assert!(has_warning(&model, "no volume is created or attached"));
        model.apply(vec![build_spec("volume", &[])]).unwrap();
        if has_further_node {
            model.nodes[5].frozen_since = None;
            restart_nodes(&mut model, [5]);
        } else {
            model.assume_store_current();
        }
        model.create_volumes(specs.into());
        assert!(!has_warning(&model, REMEDY));
    }
}

#[test]
fn volume_that_is_created_as_most_nodes_fail_serves_only_once_a_quorum_has_saved_it() {
    for has_further_node in [true, false] {
        let mut model = create_cluster_without_quorum(5);
        model.apply(vec![build_spec("new", &[2, 3, 4])]).unwrap();
        model.restart_controller();
        model.run_for(LONG_TIME);
        let volume = model.core.get_volume("new").unwrap();
        assert!(!volume.ready, "a rollback would lose the volume's writes unnoticed");
        assert!(volume.message.as_ref().unwrap().contains(REMEDY), "{:?}", volume.message);
        if has_further_node {
            model.nodes[5].frozen_since = None;
        } else {
            model.assume_store_current();
        }
        model.wait_until_healthy();
    }
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "a namespace identifier that the store lacks is used again")]
fn namespace_that_was_attached_as_most_nodes_failed_is_not_reused_after_a_rollback() {
    let mut model = create_cluster_without_quorum(4);
    let backup = model.store.clone();
    let inventories = Vec::from_iter(model.nodes.iter().map(|node| node.inventory.clone()));
    if model.apply(vec![build_second_attachment()]).is_ok() {
        // A frozen node of the model still receives updates.
        for (index, inventory) in inventories.into_iter().enumerate().skip(4) {
            model.nodes[index].frozen_since = None;
            model.roll_back_inventory(index, inventory);
        }
        model.restart_on_store(backup, &[], &Vec::from_iter(4..12));
        let result =
            model.apply(vec![api::VolumeSpec { hosts: vec![get_host_nqn(1)], ..build_spec("new", &[]) }]);
        assert!(result.is_err(), "a namespace identifier that the store lacks is used again");
    }
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "an empty volume takes the name of one that the store lacks")]
fn name_is_not_reused_after_a_rollback_beside_half_of_the_nodes_that_were_cut_off() {
    let mut model = create_cluster(6);
    model.run_for(Duration::from_secs(1));
    let backup = model.store.clone();
    for index in 0..3 {
        model.nodes[index].is_cut_off = true;
        model.close_stream(index);
    }
    model.apply(vec![build_spec("new", &[3, 4, 5])]).unwrap();
    model.wait_until("the new volume serves", |model| model.core.get_volume("new").unwrap().ready);
    kill_nodes(&mut model, 3..6);
    (0..3).for_each(|index| model.nodes[index].is_cut_off = false);
    model.store = backup;
    model.start_cold_controller(&[]);
    model.run_for(LONG_TIME);
    let result = model.apply(vec![build_spec("new", &[])]);
    assert!(result.is_err(), "an empty volume takes the name of one that the store lacks");
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the salvaged volume waits again")]
fn salvaged_volume_stays_exempt_from_the_wait_after_a_restart_of_the_controller() {
    let mut model = create_cluster(4);
    model.restart_on_store(model.store.clone(), &[], &[0, 1, 2]);
    model.recover_volume(0, &[3]).unwrap();
    model.wait_until("the volume serves", |model| model.get_volume().ready);
    model.start_cold_controller(&[]);
    model.run_for(LONG_TIME);
    assert!(!has_warning(&model, "do not fail over"), "the salvaged volume waits again");
}

#[test]
fn status_warns_while_new_volumes_are_refused_after_a_salvage() {
    let mut model = create_cluster(4);
    model.restart_on_store(model.store.clone(), &[], &[0, 1, 2]);
    model.recover_volume(0, &[3]).unwrap();
    model.wait_until("the volume serves", |model| model.get_volume().ready);
    let error = model.apply(vec![build_spec("new", &[])]).unwrap_err();
    assert!(error.message.contains(REMEDY), "{error}");
    assert!(has_warning(&model, REMEDY), "the status omits the refusal of new volumes");
    model.assume_store_current();
    assert!(!has_warning(&model, REMEDY));
}

#[test]
fn witnesses_reveal_a_rollback_to_before_a_creation() {
    let error = roll_back_creation(12, false).apply(vec![build_spec("new", &[])]).unwrap_err();
    assert!(error.message.contains("may be known to node-3, node-4, node-5"), "{error}");
}

#[test]
fn witnesses_reveal_a_rollback_to_before_an_attachment() {
    let mut model = Model::new(12, 12);
    let known_host = api::VolumeSpec { hosts: vec![get_host_nqn(1)], ..build_spec("other", &[3, 4, 5]) };
    let detached = api::VolumeSpec { hosts: Vec::new(), ..build_spec("volume", &[3, 4, 5]) };
    model.create_volumes(vec![known_host, detached]);
    model.run_for(Duration::from_secs(1));
    let backup = model.store.clone();
    model.create_volumes(vec![api::VolumeSpec { hosts: vec![get_host_nqn(1)], ..build_spec("volume", &[]) }]);
    // The holders of records are absent too.
    model.restart_on_store(backup, &[], &[7, 8, 9, 10, 11]);
    assert!(model.core.get_summary().store_rollback.is_some());
}

#[test]
fn wait_names_an_offline_node_whose_stream_stays_open_without_a_report() {
    let mut model = create_cluster(4);
    let epoch = model.get_volume().epoch;
    kill_nodes(&mut model, 0..4);
    model.start_cold_controller(&[]);
    // Its snapshot is delayed while the leader listens for the other nodes.
    model.start_node(3);
    model.run_for(Duration::from_millis(300));
    let now = model.now;
    model.change_node(3, |node| node.frozen_since = Some(now));
    restart_nodes(&mut model, 0..3);
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-3");
}

#[test]
fn no_volume_is_attached_after_a_cold_start_until_the_nodes_are_known_to_have_kept_running() {
    for (node_count, running_nodes, restarted_nodes, is_refused) in [
        (6, 0..0, 0..0, true),
        (6, 0..0, 3..6, true),
        (6, 0..2, 0..0, true),
        (6, 0..4, 0..0, false),
        (3, 0..0, 0..2, true),
        (3, 0..2, 0..0, false),
    ] {
        let mut model = create_cluster(node_count);
        model.create_volumes(vec![api::VolumeSpec { hosts: Vec::new(), ..build_spec("single", &[0]) }]);
        model.run_for(Duration::from_secs(1));
        kill_nodes(&mut model, running_nodes.end..node_count);
        model.start_cold_controller(&[]);
        restart_nodes(&mut model, restarted_nodes);
        model.run_for(Duration::from_secs(10));
        let spec = api::VolumeSpec { hosts: vec![get_host_nqn(1)], ..build_spec("single", &[]) };
        let error = model.apply(vec![spec]).err();
        assert!(
            error.iter().all(|error| error.message.contains("no volume is created or attached")),
            "{error:?}"
        );
        let error_kind = error.map(|error| error.kind);
        assert_eq!(
            error_kind,
            is_refused.then_some(ErrorKind::Unavailable),
            "{node_count} {running_nodes:?}"
        );
    }
}

#[test]
fn name_is_not_reused_after_a_rollback_to_a_store_without_volumes() {
    let mut model = Model::new(6, 6);
    let backup = model.store.clone();
    kill_nodes(&mut model, 0..3);
    model.run_for(Duration::from_secs(40));
    model.create_volume(&[3, 4, 5]);
    model.restart_on_store(backup, &[], &[0, 1, 2]);
    let result = model.apply(vec![build_spec("volume", &[])]);
    assert!(result.is_err(), "an empty volume takes the name of one that the store lacks");
    assert!(has_warning(&model, REMEDY));
    restart_nodes(&mut model, 3..6);
    wait_for_recovery(&mut model);
    assert!(model.get_volume().ready);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "an empty volume takes the name of one that the store lacks")]
fn name_is_not_reused_after_a_rollback_to_before_the_absent_nodes_joined() {
    let mut model = Model::new(3, 3);
    let backup = model.store.clone();
    kill_nodes(&mut model, 0..3);
    for index in 3..6 {
        model.nodes.push(ModelNode::default());
        (model.nodes[index].name, model.nodes[index].failure_domain) =
            (get_name(index), format!("domain-{index}"));
        model.start_node(index);
    }
    model.run_for(Duration::from_secs(40));
    model.create_volume(&[3, 4, 5]);
    model.restart_on_store(backup, &[], &[0, 1, 2]);
    let result = model.apply(vec![build_spec("volume", &[])]);
    assert!(result.is_err(), "an empty volume takes the name of one that the store lacks");
}

#[test]
fn first_volume_needs_a_quorum_that_includes_the_lost_nodes() {
    let mut model = Model::with_config(12, 12, Config { rebuild_after: LONG_TIME / 2, ..Default::default() });
    kill_nodes(&mut model, 4..12);
    model.run_for(LONG_TIME);
    model.apply(vec![build_spec("volume", &[])]).expect_err("a name is taken without a quorum");
    model.assume_store_current();
    model.create_volume(&[]);
}

#[test]
fn first_volume_is_created_after_a_restart_of_the_controller_or_of_most_nodes() {
    for (node_count, running_count, has_lost_power) in
        [(3, 3, true), (6, 5, true), (4, 3, false), (6, 4, false)]
    {
        let mut model = Model::new(node_count, node_count);
        kill_nodes(&mut model, if has_lost_power { 0 } else { running_count }..node_count);
        model.start_cold_controller(&[]);
        (0..running_count).filter(|_| has_lost_power).for_each(|index| model.start_node(index));
        model.run_for(Duration::from_secs(1));
        model.create_volume(&[0, 1, 2]);
        assert!(!has_warning(&model, REMEDY));
    }
}
