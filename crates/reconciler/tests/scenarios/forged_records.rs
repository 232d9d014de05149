//! A node that lies about the records of a restored store.

use std::time::Duration;

use voldrain_reconciler::Record;

use crate::model::Model;
use crate::saved_records::lose_store;

/// Lets the holder on node 0 double the size of a volume on node 3, and claim its replica if `claims_replica`.
fn check_forged_record(claims_replica: bool) {
    let mut model = Model::new(7, 7);
    let backup = model.store.clone();
    model.create_volume(&[3]);
    model.run_for(Duration::from_secs(1));
    let size_bytes = model.get_volume().size_bytes;
    let holder = model.nodes[0].inventory.node;
    for bytes in model.nodes[0].inventory.records.values_mut() {
        if let Ok(Record::Volume(mut stored)) = Record::decode(bytes) {
            let record = std::sync::Arc::make_mut(&mut stored.record);
            (record.size_bytes, record.revision) = (2 * size_bytes, record.revision.next());
            if claims_replica {
                (record.members[0].node, record.target_node) = (holder, holder);
            }
            *bytes = Record::Volume(stored).encode().into();
        }
    }
    lose_store(&mut model, Some(&backup));
    assert_eq!(
        model.get_volume().size_bytes,
        size_bytes,
        "the leader has adopted a record that no leader wrote"
    );
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the leader has adopted a record that no leader wrote")]
fn record_holder_cannot_change_a_volume_of_other_nodes_after_a_restore() {
    check_forged_record(false);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the leader has adopted a record that no leader wrote")]
fn record_holder_cannot_claim_a_volume_of_other_nodes_after_a_restore() {
    check_forged_record(true);
}
