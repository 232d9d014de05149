//! A single-replica volume that is newer than the backup, and whose node misses the recovery.

use voldrain_api as api;
use voldrain_reconciler::{Command, StoreHistory};
use voldrain_types::control::Inventory;

use crate::model::{Model, ModelNode};
use crate::operator::*;
use crate::saved_records::{SETTLE_TIME, Store};

/// Returns a backup from before the volume, whose only replica is on node 4. That node is down.
fn create_volume_after_backup(is_node_new: bool) -> (Model, Store) {
    let mut model = Model::new(if is_node_new { 4 } else { 5 }, 5);
    let backup = model.store.clone();
    model.nodes.resize_with(5, ModelNode::default);
    model.nodes[4].name = get_name(4);
    model.kill_node(4);
    model.start_node(4);
    model.run_for(SETTLE_TIME);
    model.create_volume(&[4]);
    model.kill_node(4);
    (model, backup)
}

fn abandon_node(model: &mut Model) {
    let request = api::ReplaceNodeRequest { accept_data_loss: true, powered_off: true };
    model.execute(Command::ReplaceNode { node: get_name(4), request }).unwrap();
    model.run_for(SETTLE_TIME);
}

#[track_caller]
fn assert_volume_serves(model: &Model) {
    let volumes = model.list_volumes();
    assert!(volumes.len() == 1 && volumes[0].ready, "the volume is not adopted: {volumes:?}");
}

#[test]
fn volume_is_adopted_whenever_its_node_returns() {
    let verdicts: [fn(&mut StoreHistory); 3] =
        [StoreHistory::mark_restored, StoreHistory::mark_suspected, |_| {}];
    for (is_node_new, is_given_up) in [(false, false), (true, false), (false, true), (true, true)] {
        for mark_history in verdicts {
            let (mut model, backup) = create_volume_after_backup(is_node_new);
            model.store = backup;
            model.restart_with_verdict(mark_history);
            model.run_for(SETTLE_TIME);
            if is_given_up {
                abandon_node(&mut model);
            }
            model.restart_controller();
            model.start_node(4);
            model.run_for(SETTLE_TIME);
            if is_given_up {
                abandon_node(&mut model);
            }
            assert_volume_serves(&model);
        }
    }
}

#[test]
fn volume_is_adopted_although_its_node_has_lost_its_inventory() {
    let (mut model, backup) = create_volume_after_backup(false);
    model.roll_back_inventory(4, Inventory::default());
    model.restore_store(&backup);
    model.start_node(4);
    model.run_for(SETTLE_TIME);
    assert_volume_serves(&model);
}
