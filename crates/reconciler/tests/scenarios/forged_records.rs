//! A node that lies about the records of a restored store.

use std::sync::Arc;
use std::time::Duration;

use voldrain_api as api;
use voldrain_reconciler::{Command, Record};
use voldrain_types::control::{HostSecret, Inventory};
use voldrain_types::{DiskId, NodeId, StoreRevision};

use crate::model::Model;
use crate::saved_records::lose_store;
use crate::store_rollback::has_warning;

/// Restores a backup that precedes a volume on node 3, after `forge` has changed the inventory of the holder on node 0.
/// Returns the volume's true size.
fn restore_beside_forged_inventory(forge: impl Fn(&mut Inventory, &Model)) -> (Model, u64) {
    let mut model = Model::new(7, 7);
    let backup = model.store.clone();
    model.create_volume(&[3]);
    model.run_for(Duration::from_secs(1));
    let (size_bytes, mut inventory) = (model.get_volume().size_bytes, model.nodes[0].inventory.clone());
    forge(&mut inventory, &model);
    model.nodes[0].inventory = inventory;
    lose_store(&mut model, Some(&backup));
    (model, size_bytes)
}

/// Lets the holder double the size of the volume, and claim its replica if `claims_replica`.
fn check_forged_record(claims_replica: bool) {
    let (model, size_bytes) = restore_beside_forged_inventory(|inventory, _| {
        for bytes in inventory.records.values_mut() {
            if let Ok(Record::Volume(mut stored)) = Record::decode(bytes) {
                let record = Arc::make_mut(&mut stored.record);
                (record.size_bytes, record.revision) = (2 * record.size_bytes, record.revision.next());
                if claims_replica {
                    (record.members[0].node, record.target_node) = (inventory.node, inventory.node);
                }
                *bytes = Record::Volume(stored).encode().into();
            }
        }
    });
    assert_eq!(
        model.get_volume().size_bytes,
        size_bytes,
        "the leader has adopted a record that no leader wrote"
    );
}

#[test]
fn record_holder_cannot_change_a_volume_of_other_nodes_after_a_restore() {
    check_forged_record(false);
}

#[test]
fn record_holder_cannot_claim_a_volume_of_other_nodes_after_a_restore() {
    check_forged_record(true);
}

#[test]
fn node_cannot_change_a_volume_of_other_nodes_by_an_unsaved_record() {
    let (model, size_bytes) = restore_beside_forged_inventory(|inventory, model| {
        let mut record =
            Arc::unwrap_or_clone(model.nodes[3].inventory.volumes.values().next().unwrap().clone());
        (record.size_bytes, record.revision) = (2 * record.size_bytes, record.revision.next());
        inventory.records.retain(|_, bytes| !matches!(Record::decode(bytes), Ok(Record::Volume(_))));
        inventory.volumes.insert(record.id, record.into());
    });
    assert_eq!(model.get_volume().size_bytes, size_bytes);
}

#[test]
fn node_cannot_delete_a_volume_of_other_nodes() {
    for claims_identifier in [false, true] {
        let (model, size_bytes) = restore_beside_forged_inventory(|inventory, model| {
            let owner = &model.nodes[3].inventory;
            let revision = StoreRevision(inventory.revision.0 + 100);
            inventory.deleted_volumes.extend(owner.volumes.keys().map(|id| (*id, revision)));
            if claims_identifier {
                inventory.node = owner.node;
            }
        });
        assert_eq!(model.get_volume().size_bytes, size_bytes);
    }
}

#[test]
fn node_cannot_invent_a_node_replace_its_disks_or_set_a_secret() {
    let (model, _) = restore_beside_forged_inventory(|inventory, model| {
        let peer = inventory.peers.get_mut(&model.nodes[3].inventory.node).unwrap();
        peer.disks.replacement_number += 1;
        peer.disks.current[0].id = DiskId(uuid::Uuid::max());
        let invented =
            voldrain_types::control::Peer { id: NodeId(99), name: "invented".into(), ..peer.clone() };
        inventory.peers.insert(invented.id, invented);
        let mut entry = model.nodes[3].inventory.hosts.values().next().unwrap().clone();
        (entry.secret, entry.secret_revision) =
            (Some(HostSecret("forged".into()).into()), inventory.revision.next());
        inventory.secret_revisions.insert(entry.id, entry.secret_revision);
        inventory.hosts.insert(entry.id, entry);
    });
    assert!(model.get_volume().ready);
    let inventory = &model.nodes[3].inventory;
    assert_eq!(inventory.peers.len(), 7);
    assert!(inventory.peers.values().all(|peer| peer.disks.replacement_number == 0));
    assert!(inventory.hosts.values().map(|entry| &entry.secret).eq([&None]));
}

#[test]
fn backup_from_before_a_rebuild_adopts_its_history_once_two_nodes_report_it() {
    check_backup_from_before_a_rebuild(|model| {
        [0, 1, 2, 4, 5, 6].into_iter().for_each(|index| model.start_node(index))
    });
}

#[test]
fn operator_accepts_the_only_node_that_reports_the_history_of_a_rebuilt_store() {
    check_backup_from_before_a_rebuild(|model| {
        let request = api::RecoverStoreRequest { accept_rollback: true, ..Default::default() };
        model.execute(Command::RecoverStore(request)).unwrap();
    });
}

fn check_backup_from_before_a_rebuild(remedy: impl Fn(&mut Model)) {
    let mut model = Model::new(7, 7);
    let backup = model.store.clone();
    lose_store(&mut model, None);
    model.create_volume(&[3]);
    model.run_for(Duration::from_secs(1));
    [0, 1, 2, 4, 5, 6].into_iter().for_each(|index| model.kill_node(index));
    lose_store(&mut model, Some(&backup));
    assert!(model.events.iter().any(|event| event.kind == "records-refused"));
    assert!(has_warning(&model, "--accept-rollback") && model.list_volumes().is_empty());
    remedy(&mut model);
    model.run_for(Duration::from_secs(10));
    assert!(model.get_volume().ready && !has_warning(&model, "--accept-rollback"));
}
