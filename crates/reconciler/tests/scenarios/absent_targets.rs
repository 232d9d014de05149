//! A command gives up nodes on which a target may still serve only if a required member stops it, or they are powered off.

use std::time::Duration;

use voldrain_api::{self as api, ApiError, ErrorKind, Role};
use voldrain_reconciler::{Command, Reply};
use voldrain_types::ReplicaCondition;

use crate::model::Model;
use crate::older_releases::DISK_PATH;
use crate::operator::{get_name, get_names};

const OFFLINE_TIME: Duration = Duration::from_secs(40);

impl Model {
    pub fn recover_volume(&mut self, source: usize, powered_off: &[usize]) -> Result<Reply, ApiError> {
        let request = api::RecoverRequest {
            from_node: get_name(source),
            accept_data_loss: true,
            powered_off_nodes: get_names(powered_off),
            accept_unproven_replicas: false,
        };
        self.execute(Command::Recover { volume: "volume".into(), request })
    }
}

/// Loses both required members, and starts the stale node 2.
fn lose_required_members() -> Model {
    let mut model = Model::new(7, 7);
    model.create_volume(&[0, 1, 2]);
    model.kill_node(2);
    model.wait_until("node 2 is stale", |model| model.get_role(2) == Some(Role::Stale));
    (0..2).for_each(|index| model.kill_node(index));
    model.run_for(OFFLINE_TIME);
    model.start_node(2);
    model.run_for(Duration::from_secs(5));
    model
}

#[track_caller]
fn assert_statement_is_required(model: &mut Model) {
    for powered_off in [&[][..], &[0]] {
        let error = model.recover_volume(2, powered_off).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unsafe);
        assert!(error.message.ends_with("--powered-off node-0,node-1"), "{error}");
    }
    model.recover_volume(2, &[0, 1]).unwrap();
    let duration = model.wait_until("the volume serves", |model| model.get_volume().ready);
    assert!(duration < Duration::from_secs(5), "the salvage has waited for a lease");
}

#[test]
fn salvage_needs_a_statement_however_long_the_nodes_are_offline() {
    let mut model = lose_required_members();
    model.run_for(10 * OFFLINE_TIME);
    assert_statement_is_required(&mut model);
}

#[test]
fn salvage_needs_a_statement_from_a_leader_that_has_not_seen_the_nodes() {
    let mut model = lose_required_members();
    model.restart_controller();
    model.run_for(OFFLINE_TIME);
    assert_statement_is_required(&mut model);
}

#[test]
fn damaged_required_member_replaces_the_statement_only_while_its_node_is_connected() {
    for is_connected in [true, false] {
        let mut model = lose_required_members();
        model.nodes[1].replica_condition = Some(ReplicaCondition::Damaged);
        model.start_node(1);
        model.run_for(Duration::from_secs(5));
        if is_connected {
            model.recover_volume(2, &[]).unwrap();
        } else {
            model.kill_node(1);
            model.run_for(OFFLINE_TIME);
            assert_statement_is_required(&mut model);
        }
    }
}

#[test]
fn only_the_last_required_member_is_declared_lost_with_a_statement() {
    let mut model = lose_required_members();
    let mut replace_node = |index, powered_off| {
        let request = api::ReplaceNodeRequest { accept_data_loss: true, powered_off };
        model.execute(Command::ReplaceNode { node: get_name(index), request })
    };
    replace_node(0, false).unwrap();
    let error = replace_node(1, false).unwrap_err();
    assert!(error.kind == ErrorKind::Unsafe && error.message.ends_with("--powered-off"), "{error}");
    replace_node(1, true).unwrap();
}

#[test]
fn disk_of_an_absent_node_with_the_last_required_member_is_deleted_only_with_a_statement() {
    let mut model = Model::new(3, 3);
    model.add_disk(0);
    model.create_volume(&[0]);
    model.kill_node(0);
    model.run_for(OFFLINE_TIME);
    let mut delete_disk = |powered_off| {
        let (disk, action) = (DISK_PATH.into(), api::DiskAction::Delete);
        let request = api::DiskRequest { disk, action, accept_data_loss: true, powered_off };
        model.execute(Command::UpdateDisk { node: get_name(0), request })
    };
    let error = delete_disk(false).unwrap_err();
    assert!(error.kind == ErrorKind::Unsafe && error.message.ends_with("--powered-off"), "{error}");
    delete_disk(true).unwrap();
}
