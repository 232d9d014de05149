//! The records of the store, which backups and nodes keep in the same format.

use voldrain_api::NodeState;
use voldrain_reconciler::Record;

use crate::model::Model;

#[test]
fn fuzzed_record_round_trips_or_is_rejected() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[0, 1], "patch", true);
    model.wait_for_state(&[0, 1], NodeState::Retired);
    let samples = Vec::from_iter(model.store.values().map(|bytes| Record::decode(bytes).unwrap()));
    let format_version = samples[0].encode()[0];
    voldrain_fuzz::fuzz_round_trip(
        20_000,
        &samples,
        |record| record.encode().split_off(1),
        |input| Record::decode_known(&[&[format_version], input].concat()).ok()?,
    );
}
