use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState};
use voldrain_reconciler::{Command, LoadError, Record};

use crate::model::Model;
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
    Command::RecoverStore(api::RecoverStoreRequest { accept_rollback })
}

#[test]
fn rolled_back_store_commits_nothing_and_sends_nothing() {
    let (mut model, _) = restore_backup();
    let (store, assignments) = (model.store.clone(), model.nodes[1].assignments.clone());
    model.run_for(Duration::from_secs(60));
    assert!(model.core.get_summary().store_rollback.is_some());
    assert_eq!(model.apply(vec![build_spec("new", &[])]).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(model.execute(build_recovery(false)).unwrap_err().kind, ErrorKind::Unsafe);
    assert!(model.store == store && model.nodes[1].assignments == assignments);
}

#[test]
fn recovery_uses_no_old_epoch_even_if_the_leader_restarts_during_it() {
    let (mut model, highest_epoch) = restore_backup();
    model.run_for(Duration::from_secs(1));
    model.execute(build_recovery(true)).unwrap();
    model.restart_controller();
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
