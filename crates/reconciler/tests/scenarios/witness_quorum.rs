//! A volume gains a required member or a lower `min_copies` only after a quorum of nodes has saved that intent, so a cold
//! start that hears from the other nodes needs no further evidence.

use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState, Role};
use voldrain_reconciler::Command;
use voldrain_types::ReplicaCondition;

use crate::cold_start::{LONG_TIME, REMEDY, build_replacement, create_cluster};
use crate::model::{Model, ModelNode};
use crate::older_releases::convert_to_release_0_3_0;
use crate::operator::*;
use crate::saved_records::kill_nodes;
use crate::store_rollback::has_warning;

impl Model {
    pub fn assume_store_current(&mut self) {
        let request = api::RecoverStoreRequest { assume_current: true, ..Default::default() };
        self.execute(Command::RecoverStore(request)).unwrap();
    }

    fn request_one_copy(&mut self) {
        let request = api::SetVolumeRequest { min_copies: Some(1), ..Default::default() };
        self.execute(Command::SetVolume { volume: self.get_volume().name, request }).unwrap();
    }

    pub fn freeze_nodes(&mut self, indexes: std::ops::Range<usize>) {
        let now = self.now;
        indexes.for_each(|index| self.change_node(index, |node| node.frozen_since = Some(now)));
    }

    pub fn add_node(&mut self) {
        let index = self.nodes.len();
        self.nodes.push(ModelNode::default());
        self.nodes[index].name = get_name(index);
        self.start_node(index);
    }

    fn has_dropped_nodes_0_and_1(&self) -> bool {
        (0..2).all(|index| self.get_role(index).is_none_or(|role| role == Role::Stale))
    }

    #[track_caller]
    fn assert_volume_awaits_quorum(&self, node_names: &str) {
        assert!(!self.has_dropped_nodes_0_and_1(), "the volume continues without a quorum");
        let message = self.get_volume().message.unwrap();
        assert!(message.contains(node_names) && message.contains(REMEDY), "{message}");
        assert!(has_warning(self, REMEDY));
    }
}

fn build_evacuation(indexes: std::ops::Range<usize>) -> Command {
    Command::Evacuate(api::EvacuateRequest { nodes: indexes.map(get_name).collect(), cancel: false })
}

fn build_deletion(index: usize) -> Command {
    Command::RemoveNode { node: get_name(index), force: false }
}

fn create_settled_cluster(node_count: usize) -> Model {
    let mut model = create_cluster(node_count);
    model.run_for(Duration::from_secs(1));
    model
}

/// The lost history runs on nodes `2..live_end`. One of them is rolled back with the store, and the others stay absent.
#[test]
fn cold_start_never_continues_from_a_record_that_a_lost_history_has_replaced() {
    let mut lost_history_count = 0;
    for (node_count, live_end) in (3..8).flat_map(|count| (3..=count).map(move |end| (count, end))) {
        for (rolled_back_node, should_lower) in [(2, false), (2, true), (3, false), (3, true)] {
            if rolled_back_node >= live_end || live_end == 3 && !should_lower {
                continue;
            }
            let mut model = create_settled_cluster(node_count);
            let (backup, inventory) = (model.store.clone(), model.nodes[rolled_back_node].inventory.clone());
            let epoch = model.get_volume().epoch;
            // The old members keep running, so their replicas are trusted and wait for no comparison of logs.
            model.freeze_two_members();
            kill_nodes(&mut model, live_end..node_count);
            if should_lower {
                model.request_one_copy();
            }
            model.run_for(Duration::from_secs(40));
            if !model.has_dropped_nodes_0_and_1() {
                continue;
            }
            lost_history_count += 1;
            kill_nodes(&mut model, 2..live_end);
            (0..2).for_each(|index| model.change_node(index, |node| node.frozen_since = None));
            model.store = backup;
            model.start_cold_controller(&[]);
            (live_end..node_count).for_each(|index| model.start_node(index));
            // The only node of a lost history keeps its disk, or nothing would remain of that history.
            if live_end > 3 {
                model.roll_back_inventory(rolled_back_node, inventory);
                model.start_node(rolled_back_node);
            }
            model.run_for(LONG_TIME);
            let volume = model.get_volume();
            assert_eq!(
                (volume.ready, volume.epoch),
                (false, epoch),
                "node_count={node_count} live_end={live_end} rolled_back_node={rolled_back_node}"
            );
        }
    }
    assert_eq!(lost_history_count, 25);
}

#[test]
fn dead_member_fails_over_after_a_cold_start_beside_a_restarted_node() {
    let mut model = create_settled_cluster(6);
    kill_nodes(&mut model, [2, 4]);
    model.start_cold_controller(&[]);
    model.start_node(4);
    model.wait_until("the volume fails over", |model| model.get_counters().failover_count > 0);
}

#[test]
fn dead_member_is_awaited_after_a_cold_start_beside_a_restarted_member() {
    let mut model = create_settled_cluster(9);
    let (backup, inventory, epoch) =
        (model.store.clone(), model.nodes[1].inventory.clone(), model.get_volume().epoch);
    let now = model.now;
    model.change_node(0, |node| node.frozen_since = Some(now));
    model.close_stream(0);
    model.wait_until("node 0 is dropped", |model| model.get_role(0) == Some(Role::Stale));
    let inventories = Vec::from_iter((3..9).map(|index| model.nodes[index].inventory.clone()));
    kill_nodes(&mut model, 1..9);
    // A drop needs no quorum, so the other nodes need not have saved any revision of it.
    for (index, mut inventory) in (3..9).zip(inventories) {
        inventory.revision = Default::default();
        model.roll_back_inventory(index, inventory);
    }
    model.roll_back_inventory(1, inventory);
    model.change_node(0, |node| node.frozen_since = None);
    model.store = backup;
    model.start_cold_controller(&[]);
    model.nodes[1].replica_condition = Some(ReplicaCondition::Untrusted);
    [1].into_iter().chain(3..9).for_each(|index| model.start_node(index));
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2");
}

#[test]
fn volume_on_the_control_plane_resumes_after_a_power_loss_beside_absent_nodes() {
    let mut model = create_settled_cluster(20);
    model.restart_on_store(model.store.clone(), &[0, 1, 2], &Vec::from_iter(0..15));
    assert!(model.get_volume().ready && !has_warning(&model, REMEDY));
}

#[test]
fn dead_member_is_replaced_without_consent_beside_other_dead_nodes() {
    let mut model = create_settled_cluster(12);
    model.restart_on_store(model.store.clone(), &[], &Vec::from_iter((0..2).chain(3..10)));
    model.execute(build_replacement(2)).unwrap();
    model.wait_until_healthy();
}

#[test]
fn dead_member_of_four_nodes_is_replaced_without_consent_beside_a_retired_node() {
    let mut model = create_settled_cluster(4);
    model.drain(&[3], "patch", true);
    model.wait_for_state(&[3], NodeState::Retired);
    model.run_for(Duration::from_secs(1));
    model.restart_on_store(model.store.clone(), &[], &[0, 1, 3]);
    model.execute(build_replacement(2)).unwrap();
}

#[test]
fn delta_waits_for_a_quorum_under_any_leader_until_a_node_returns_or_an_operator_overrides_it() {
    for remedy in ["start", "assume"] {
        let mut model = create_settled_cluster(6);
        kill_nodes(&mut model, [0, 1, 4, 5]);
        for _ in 0..2 {
            model.run_for(LONG_TIME);
            model.assert_volume_awaits_quorum("node-0, node-1, node-4, node-5");
            model.restart_controller();
        }
        model.run_for(Duration::from_secs(10));
        match remedy {
            "start" => model.start_node(4),
            _ => model.assume_store_current(),
        }
        model.run_for(LONG_TIME);
        assert!(model.has_dropped_nodes_0_and_1() && !has_warning(&model, REMEDY), "{remedy}");
    }
}

#[test]
fn lower_min_copies_waits_for_a_quorum() {
    let mut model = create_settled_cluster(4);
    kill_nodes(&mut model, [0, 1, 3]);
    model.request_one_copy();
    model.run_for(LONG_TIME);
    model.assert_volume_awaits_quorum("node-0, node-1, node-3");
    model.start_node(3);
    model.wait_until("min_copies is 1", |model| model.get_volume().min_copies == 1);
}

#[test]
fn node_that_is_given_up_does_not_shrink_the_quorum() {
    for command in [build_replacement(3), build_deletion(3)] {
        let mut model = create_settled_cluster(4);
        kill_nodes(&mut model, [0, 1, 3]);
        model.run_for(Duration::from_secs(40));
        model.execute(command).unwrap();
        model.request_one_copy();
        model.run_for(LONG_TIME);
        model.assert_volume_awaits_quorum("node-0, node-1");
        model.assume_store_current();
        model.wait_until("min_copies is 1", |model| model.get_volume().min_copies == 1);
    }
}

#[test]
fn restored_store_needs_no_witness_that_was_deleted_since_the_backup() {
    let mut model = create_settled_cluster(9);
    let backup = model.store.clone();
    model.execute(build_evacuation(4..9)).unwrap();
    model.run_for(Duration::from_secs(1));
    kill_nodes(&mut model, 4..9);
    model.run_for(Duration::from_secs(40));
    for index in 4..9 {
        model.execute(build_deletion(index)).unwrap();
    }
    model.run_for(Duration::from_secs(1));
    model.store = backup;
    model.restart_controller();
    model.run_for(LONG_TIME);
    kill_nodes(&mut model, 0..2);
    model.run_for(LONG_TIME);
    assert!(model.has_dropped_nodes_0_and_1());
}

#[test]
fn retired_node_that_runs_replaces_a_stopped_one_as_a_witness() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[3, 4, 5]);
    model.drain(&[0, 1, 2, 3], "patch", true);
    model.wait_for_state(&[0, 1, 2, 3], NodeState::Retired);
    kill_nodes(&mut model, 0..4);
    (2..4).for_each(|index| model.start_node(index));
    model.run_for(Duration::from_secs(40));
    model.kill_node(5);
    model.run_for(Duration::from_secs(5));
    model.uncordon(&[2, 3], "patch");
    model.wait_until("node 3 catches up", |model| model.get_role(3) == Some(Role::InSync));
}

#[test]
fn cluster_that_has_deleted_most_of_its_witnesses_gets_new_ones() {
    let mut model = create_settled_cluster(9);
    kill_nodes(&mut model, 4..9);
    model.run_for(Duration::from_secs(40));
    (4..8).for_each(|index| _ = model.execute(build_deletion(index)).unwrap());
    let error = model.execute(build_deletion(8)).unwrap_err();
    assert!(error.kind == ErrorKind::Unsafe && error.message.contains(REMEDY), "{error}");
    model.assume_store_current();
    model.execute(build_deletion(8)).unwrap();
    model.start_cold_controller(&[]);
    model.run_for(Duration::from_secs(10));
    assert!(!has_warning(&model, REMEDY));
    kill_nodes(&mut model, 0..2);
    model.run_for(LONG_TIME);
    assert!(model.has_dropped_nodes_0_and_1());
}

#[test]
fn cluster_without_volumes_deletes_most_of_its_witnesses_without_consent() {
    let mut model = Model::new(9, 9);
    kill_nodes(&mut model, 4..9);
    model.run_for(Duration::from_secs(40));
    (4..9).for_each(|index| _ = model.execute(build_deletion(index)).unwrap());
    model.run_for(Duration::from_secs(1));
    model.create_volume(&[2, 0, 1]);
    kill_nodes(&mut model, 0..2);
    model.run_for(LONG_TIME);
    assert!(model.has_dropped_nodes_0_and_1());
}

#[test]
fn loss_of_most_witnesses_is_reported_before_a_volume_waits() {
    let mut model = create_settled_cluster(9);
    kill_nodes(&mut model, 4..9);
    model.run_for(Duration::from_secs(40));
    model.execute(build_deletion(4)).unwrap();
    (5..9).for_each(|index| _ = model.execute(build_replacement(index)).unwrap());
    for _ in 0..2 {
        model.run_for(Duration::from_secs(10));
        assert!(has_warning(&model, REMEDY) && !has_warning(&model, "removed node"));
        model.restart_controller();
    }
    model.run_for(Duration::from_secs(10));
    model.assume_store_current();
    kill_nodes(&mut model, 0..2);
    model.run_for(LONG_TIME);
    assert!(model.has_dropped_nodes_0_and_1() && !has_warning(&model, REMEDY));
}

/// Cuts off all of nine nodes but 2 and 3, and calls `abandon_nodes`. If the volume then continues, rolls the store back
/// while those two are absent, and lets the others return.
fn check_rollback_beside_abandoned_witnesses(abandon_nodes: impl Fn(&mut Model)) {
    let mut model = create_settled_cluster(9);
    let (backup, epoch) = (model.store.clone(), model.get_volume().epoch);
    let cut_off_nodes = Vec::from_iter((0..2).chain(4..9));
    kill_nodes(&mut model, cut_off_nodes.clone());
    model.run_for(Duration::from_secs(40));
    abandon_nodes(&mut model);
    model.run_for(LONG_TIME);
    if model.get_volume().ready {
        model.restart_on_store(backup, &[], &cut_off_nodes);
        return model.assert_volume_waits(epoch, "node-2, node-3");
    }
    assert!(model.get_volume().message.unwrap().contains(REMEDY) && has_warning(&model, REMEDY));
    model.assume_store_current();
    model.wait_until("the volume continues", |model| model.get_volume().ready);
}

#[test]
fn rollback_to_before_the_removal_of_most_witnesses_serves_no_stale_data() {
    for build_command in [build_deletion, build_replacement] {
        check_rollback_beside_abandoned_witnesses(|model| {
            (4..8).for_each(|index| _ = model.execute(build_command(index)).unwrap());
            // A refusal is safe too.
            _ = model.execute(build_command(8));
        });
    }
}

#[test]
fn rollback_to_before_a_recovery_without_most_witnesses_serves_no_stale_data() {
    check_rollback_beside_abandoned_witnesses(|model| {
        let request = api::RecoverStoreRequest { accept_rollback: true, ..Default::default() };
        model.execute(Command::RecoverStore(request)).unwrap();
        model.run_for(Duration::from_secs(40));
        for index in (0..2).chain(4..9) {
            let request = api::ReplaceNodeRequest { accept_data_loss: true, powered_off: true };
            model.execute(Command::ReplaceNode { node: get_name(index), request }).unwrap();
        }
    });
}

#[test]
fn evacuated_nodes_are_not_needed_for_a_quorum() {
    let mut model = create_settled_cluster(9);
    model.execute(build_evacuation(4..9)).unwrap();
    model.run_for(Duration::from_secs(1));
    kill_nodes(&mut model, (0..2).chain(4..9));
    model.run_for(LONG_TIME);
    assert!(model.has_dropped_nodes_0_and_1());
}

fn cut_power_beside_absent_node_of_release_0_3_0() -> Model {
    let mut model = Model::new(6, 6);
    model.create_volume(&[2, 0, 1]);
    model.run_for(Duration::from_secs(10));
    model.restart_on_store(convert_to_release_0_3_0(&model.store, 5), &[], &[0, 1, 2, 3, 4]);
    model
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the volume waits for an unrelated node")]
fn volume_resumes_after_a_power_loss_beside_an_absent_node_of_release_0_3_0() {
    let model = cut_power_beside_absent_node_of_release_0_3_0();
    assert!(
        model.get_volume().ready && !has_warning(&model, REMEDY),
        "the volume waits for an unrelated node"
    );
}

#[test]
fn wait_for_a_node_of_release_0_3_0_ends_with_its_report_or_an_override() {
    for remedy in [|model: &mut Model| model.start_node(5), Model::assume_store_current] {
        let mut model = cut_power_beside_absent_node_of_release_0_3_0();
        model.assert_volume_waits(model.get_volume().epoch, "node-5");
        remedy(&mut model);
        model.wait_until("the volume serves", |model| model.get_volume().ready);
    }
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "timeout: the volume fails over")]
fn dead_member_of_three_nodes_fails_over_after_a_cold_start() {
    let mut model = create_settled_cluster(3);
    model.kill_node(2);
    model.start_cold_controller(&[]);
    model.wait_until("the volume fails over", |model| model.get_counters().failover_count > 0);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the volume waits for a retired node")]
fn volume_on_the_control_plane_of_four_nodes_resumes_after_a_power_loss_beside_a_retired_node() {
    let mut model = create_settled_cluster(4);
    model.drain(&[3], "repair", true);
    model.wait_for_state(&[3], NodeState::Retired);
    model.restart_on_store(model.store.clone(), &[0, 1, 2], &[0, 1, 2]);
    assert!(model.get_volume().ready, "the volume waits for a retired node");
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "timeout: the volume fails over")]
fn dead_member_fails_over_after_a_cold_start_beside_a_restarted_member() {
    let mut model = create_settled_cluster(9);
    kill_nodes(&mut model, [1, 2]);
    model.start_cold_controller(&[]);
    model.start_node(1);
    model.wait_until("the volume fails over", |model| model.get_counters().failover_count > 0);
}

/// Lets `continue_volume` continue the volume on node 2 alone among six, and rolls the store back beside that absent node.
fn check_rollback_beside_last_node(mut model: Model, continue_volume: impl Fn(&mut Model)) {
    let (backup, epoch) = (model.store.clone(), model.get_volume().epoch);
    model.freeze_two_members();
    kill_nodes(&mut model, 3..6);
    model.run_for(LONG_TIME);
    model.request_one_copy();
    continue_volume(&mut model);
    model.wait_until("node 2 serves alone", Model::has_dropped_nodes_0_and_1);
    model.kill_node(2);
    (0..2).for_each(|index| model.change_node(index, |node| node.frozen_since = None));
    model.store = backup;
    model.start_cold_controller(&[]);
    (3..6).for_each(|index| model.start_node(index));
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2");
}

/// See the assumptions in docs/guarantees.md.
#[test]
#[should_panic(expected = "the volume continues from an outdated record")]
fn rollback_to_before_an_override_of_the_quorum_waits_for_the_last_node() {
    check_rollback_beside_last_node(create_settled_cluster(6), Model::assume_store_current);
}

impl Model {
    /// Lets the history continue on fewer than half of the nodes, as it could before every node ran 0.4.0.
    fn continue_without_quorum(&mut self) {
        self.run_for(Duration::from_secs(10));
        self.assume_store_current();
    }
}

/// Rolls the store and node 2 back to a time at which `upgraded_count` of six nodes ran 0.4.0.
fn check_rollback_into_the_upgrade(upgraded_count: usize) {
    let mut model = Model::new(6, 6);
    model.create_volume(&[2, 0, 1]);
    let (backup, epoch) = (convert_to_release_0_3_0(&model.store, upgraded_count), model.get_volume().epoch);
    let inventory = model.nodes[2].inventory.clone();
    kill_nodes(&mut model, [0, 1, 4, 5]);
    model.continue_without_quorum();
    model.wait_until("a delta replaces the members", Model::has_dropped_nodes_0_and_1);
    model.roll_back_inventory(2, inventory);
    model.restart_on_store(backup, &[], &[0, 1, 2, 4, 5]);
    model.assert_volume_waits(epoch, "node-3");
}

#[test]
fn rollback_to_before_the_upgrade_waits_for_the_last_node() {
    check_rollback_into_the_upgrade(0);
}

#[test]
fn rollback_to_the_middle_of_the_upgrade_waits_for_the_last_node() {
    check_rollback_into_the_upgrade(1);
}

#[test]
fn rollback_to_before_the_upgrade_waits_for_a_member_that_may_have_single_copy_writes() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[2, 0, 1]);
    let (backup, epoch) = (convert_to_release_0_3_0(&model.store, 0), model.get_volume().epoch);
    model.freeze_two_members();
    model.freeze_nodes(3..6);
    (3..6).for_each(|index| model.close_stream(index));
    model.request_one_copy();
    model.continue_without_quorum();
    model.wait_until("node 2 serves alone", Model::has_dropped_nodes_0_and_1);
    model.kill_node(2);
    (0..6).for_each(|index| model.change_node(index, |node| node.frozen_since = None));
    model.store = backup;
    model.start_cold_controller(&[]);
    model.run_for(LONG_TIME);
    model.assert_volume_waits(epoch, "node-2");
}

/// Returns seven nodes and a volume with `min_copies` 1, of which only the stale replica on node 0 is reachable.
fn create_cluster_before_salvage() -> Model {
    let mut model = Model::new(7, 7);
    model.create_volumes(vec![api::VolumeSpec { min_copies: Some(1), ..build_spec("volume", &[2, 0, 1]) }]);
    model.kill_node(0);
    model.wait_until("node 0 is dropped", |model| model.get_role(0) == Some(Role::Stale));
    kill_nodes(&mut model, 1..3);
    model.run_for(Duration::from_secs(10));
    model.start_node(0);
    model.run_for(Duration::from_secs(10));
    model
}

#[test]
fn witnesses_reveal_a_rollback_to_before_a_salvage() {
    let mut model = create_cluster_before_salvage();
    let backup = model.store.clone();
    model.recover_volume(0, &[1, 2]).unwrap();
    model.wait_until("the salvage has ended", |model| model.get_volume().ready);
    model.restart_on_store(backup, &[], &Vec::from_iter(1..7));
    assert!(!model.get_volume().ready, "the volume continues from an outdated record");
    assert!(model.core.get_summary().store_rollback.is_some());
}

#[test]
fn salvage_waits_for_the_witnesses_only_while_a_quorum_of_them_is_reachable() {
    let mut model = create_cluster_before_salvage();
    model.freeze_nodes(3..7);
    model.recover_volume(0, &[1, 2]).unwrap();
    model.run_for(Duration::from_millis(300));
    assert!(!model.get_volume().ready, "the volume serves before a quorum has saved its salvage");
    model.wait_until("the salvage has ended", |model| model.get_volume().ready);
}

/// See the assumptions in docs/guarantees.md.
#[test]
#[should_panic(expected = "the volume continues from an outdated record")]
fn rollback_to_before_a_salvage_without_a_quorum_waits_for_the_recovered_replica() {
    let mut model = create_settled_cluster(7);
    model.kill_node(0);
    model.wait_until("node 0 is dropped", |model| model.get_role(0) == Some(Role::Stale));
    model.run_for(Duration::from_secs(1));
    let (backup, epoch) = (model.store.clone(), model.get_volume().epoch);
    kill_nodes(&mut model, [1, 2, 4, 5, 6]);
    model.run_for(LONG_TIME);
    model.start_node(0);
    model.run_for(Duration::from_secs(10));
    model.recover_volume(0, &[1, 2]).unwrap();
    model.wait_until("the salvage has ended", |model| model.get_volume().ready);
    model.restart_on_store(backup, &[], &[1, 2, 4, 5, 6]);
    model.assert_volume_waits(epoch, "node-0, node-3");
}

#[test]
fn nodes_that_join_beside_a_minority_form_no_quorum() {
    let mut model = create_settled_cluster(4);
    kill_nodes(&mut model, [0, 1, 3]);
    (0..4).for_each(|_| model.add_node());
    model.run_for(LONG_TIME);
    model.assert_volume_awaits_quorum("node-0, node-1, node-3");
}

#[test]
fn retired_and_lost_nodes_are_not_needed_for_a_quorum() {
    for is_retired in [true, false] {
        let mut model = create_settled_cluster(10);
        let absent_nodes = Vec::from_iter(5..10);
        if is_retired {
            model.drain(&absent_nodes, "patch", true);
            model.wait_for_state(&absent_nodes, NodeState::Retired);
        }
        kill_nodes(&mut model, absent_nodes);
        if !is_retired {
            model.run_for(model.config.rebuild_after + LONG_TIME);
        }
        model.restart_controller();
        model.run_for(Duration::from_secs(10));
        kill_nodes(&mut model, 0..2);
        model.wait_until("a delta replaces the members", Model::has_dropped_nodes_0_and_1);
    }
}
