//! No daemon of an older release drops a field that it cannot read.

use std::sync::Arc;
use std::time::Duration;

use uuid::Uuid;
use voldrain_api::{HoldReason, RolloutAction};
use voldrain_reconciler::{Record, RecordKey};
use voldrain_types::{DiskClaim, DiskId, DiskKey, FoundDisk};

use crate::model::{Model, ModelNode, build_disk};
use crate::operator::*;
use crate::store_rollback::wait_for_recovery;

pub const DISK_PATH: &str = "/mnt/a";

impl Model {
    /// Restarts the node with one additional disk, which takes all its new replicas.
    pub fn add_disk(&mut self, index: usize) {
        let claim =
            DiskClaim { id: DiskId(Uuid::from_u128(1000 + index as u128)), ..build_disk(index, None) };
        self.restart_node_with(index, |node| {
            node.additional_disks =
                vec![FoundDisk { path: DISK_PATH.into(), claim: Some(claim), error: None }];
            node.disk_space = Some(Default::default());
        });
    }

    pub fn restart_node_with(&mut self, index: usize, change: impl FnOnce(&mut ModelNode)) {
        self.kill_node(index);
        change(&mut self.nodes[index]);
        self.start_node(index);
        self.run_for(Duration::from_secs(4));
    }
}

/// Releases 0.2.0 and 0.3.0 refuse to lead if the first byte of any record is not 2.
fn can_older_controller_lead(model: &Model) -> bool {
    model.store.values().all(|bytes| bytes[0] == 2)
}

/// Returns a cluster whose nodes have never run a later release than 0.3.0.
pub fn create_previous_cluster(node_count: usize) -> Model {
    let mut model = Model::new(0, 1);
    for index in 0..node_count {
        model.nodes.push(ModelNode::default());
        model.nodes[index].name = get_name(index);
        model.restart_node_with(index, |node| node.feature_level = Some(1));
    }
    model
}

#[test]
fn older_controller_can_lead_until_every_node_is_upgraded_and_never_afterwards() {
    let mut model = create_previous_cluster(3);
    model.create_volume(&[0, 1, 2]);
    for index in 0..3 {
        assert!(can_older_controller_lead(&model), "{index} nodes are upgraded");
        model.restart_node_with(index, |node| node.feature_level = None);
    }
    assert!(!can_older_controller_lead(&model));
    model.restart_node_with(0, |node| node.feature_level = Some(1));
    model.restart_controller();
    model.wait_until_healthy();
    assert!(!can_older_controller_lead(&model));
}

#[test]
fn older_controller_cannot_lead_once_an_upgraded_node_has_an_additional_disk() {
    let mut model = create_previous_cluster(3);
    model.add_disk(0);
    assert!(can_older_controller_lead(&model));
    model.restart_node_with(0, |node| node.feature_level = None);
    assert!(!can_older_controller_lead(&model));
}

#[test]
fn node_of_release_0_2_0_is_refused_once_a_disk_is_recorded() {
    let mut model = Model::new(2, 2);
    model.add_disk(0);
    model.nodes.push(ModelNode::default());
    model.nodes[2].name = get_name(2);
    for index in [1, 2] {
        model.restart_node_with(index, |node| node.is_old_release = true);
        let refusal = model.nodes[index].refusal.clone().expect("the node is refused");
        assert!(refusal.contains("upgrade"), "{refusal}");
        model.restart_node_with(index, |node| node.is_old_release = false);
        assert!(model.get_node(index).online);
    }
}

fn list_member_disks(model: &Model) -> Vec<DiskKey> {
    let (_, bytes) = model.store.iter().find(|(key, _)| matches!(key, RecordKey::Volume(_))).unwrap();
    let Ok(Record::Volume(stored)) = Record::decode(bytes) else { panic!("the record is invalid") };
    stored.record.members.iter().map(|member| member.disk).collect()
}

#[test]
fn inventory_of_release_0_2_0_erases_no_disk_of_a_member() {
    for (is_in_backup, is_old_inventory_first) in [(true, false), (false, false), (false, true)] {
        let mut model = Model::new(3, 3);
        (0..2).for_each(|index| model.add_disk(index));
        let early_backup = model.store.clone();
        model.create_volume(&[0, 1, 2]);
        let backup = if is_in_backup { model.store.clone() } else { early_backup };
        let expected = list_member_disks(&model);
        assert_ne!(expected[0], DiskKey::DataDirectory);
        // The first inventory has a newer record than the others.
        if is_old_inventory_first {
            (0..2).for_each(|index| model.nodes[index].is_cut_off = true);
            model.submit(build_detach(true));
            model.run_for(Duration::from_millis(50));
        }
        let inventory = &mut model.nodes[2].inventory;
        inventory.records.clear();
        for record in inventory.volumes.values_mut() {
            Arc::make_mut(record).members.iter_mut().for_each(|member| member.disk = DiskKey::DataDirectory);
        }
        model.nodes[2].is_cut_off = !is_old_inventory_first;
        model.restore_store(&backup);
        model.run_for(Duration::from_millis(500));
        model.nodes.iter_mut().for_each(|node| node.is_cut_off = false);
        wait_for_recovery(&mut model);
        assert_eq!(list_member_disks(&model), expected, "{is_in_backup} {is_old_inventory_first}");
    }
}

#[test]
fn volume_advises_the_upgrade_of_a_node_whose_replica_is_refused() {
    let mut model = create_previous_cluster(3);
    model.create_volume(&[0, 1, 2]);
    model.change_node(2, |node| node.has_refused_replicas = true);
    for _ in 0..2 {
        model.run_for(Duration::from_secs(90));
        let message = model.get_volume().message.unwrap();
        assert!(message.contains("upgrade node-2"), "{message}");
        model.restart_controller();
    }
    model.restart_node_with(2, |node| (node.feature_level, node.has_refused_replicas) = (None, false));
    model.wait_until_healthy();
    assert_eq!(model.get_volume().message, None);
}

#[test]
fn retirement_advises_the_upgrade_of_a_node_whose_replica_is_refused() {
    let mut model = create_previous_cluster(3);
    model.create_volume(&[0, 1, 2]);
    model.change_node(2, |node| node.has_refused_replicas = true);
    model.run_for(Duration::from_secs(90));
    model.drain(&[1], "upgrade", true);
    model.run_for(Duration::from_secs(5));
    let blockers = format!("{:?}", model.core.get_drain(&get_name(1)).unwrap().blockers);
    assert!(blockers.contains("upgrade node-2"), "{blockers}");
}

#[test]
fn rollout_takes_the_node_whose_replica_is_refused_first() {
    let mut model = create_previous_cluster(3);
    model.create_volume(&[0, 1, 2]);
    model.change_node(2, |node| node.has_refused_replicas = true);
    model.run_for(Duration::from_secs(90));
    model.start_rollout(1);
    model.run_for(Duration::from_secs(60));
    let ready_nodes = model.list_nodes_in_phase(voldrain_api::RolloutNodePhase::Ready);
    assert_eq!(ready_nodes, [2], "the rollout waits in an earlier wave");
    model.restart_controller();
    (model.nodes[2].feature_level, model.nodes[2].has_refused_replicas) = (None, false);
    assert_eq!(model.finish_rollout(), [[2], [1], [0]]);
}

#[test]
fn replica_that_is_refused_in_mid_rollout_holds_the_gate_until_that_is_accepted() {
    let mut model = create_previous_cluster(3);
    model.create_volume(&[0, 1, 2]);
    model.start_rollout(1);
    let first_node = model.wait_for_wave()[0];
    let refused_node = if first_node == 2 { 0 } else { 2 };
    model.stop_wave(&[first_node]);
    model.update_rollout(RolloutAction::Pause).unwrap();
    model.start_node(first_node);
    model.wait_until_healthy();
    model.change_node(refused_node, |node| node.has_refused_replicas = true);
    model.run_for(Duration::from_secs(10));
    model.update_rollout(RolloutAction::Resume).unwrap();
    let hold = format!("{:?}", model.expect_hold(HoldReason::Redundancy));
    assert!(hold.contains(&format!("upgrade node-{refused_node}")), "{hold}");
    model.update_rollout(RolloutAction::Accept).unwrap();
    assert_eq!(model.wait_for_wave(), [refused_node]);
}
