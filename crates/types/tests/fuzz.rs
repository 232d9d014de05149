//! The corpus of each test grows from an empty message.

use voldrain_fuzz::fuzz_round_trip;
use voldrain_schema::StreamMessage;
use voldrain_types::control::{ControllerMessage, Inventory, NodeMessage};

#[test]
fn fuzzed_node_message_round_trips_or_is_rejected() {
    fuzz_round_trip(20_000, &[], NodeMessage::encode, |input| NodeMessage::decode(input).ok()?);
}

#[test]
fn fuzzed_controller_message_round_trips_or_is_rejected() {
    fuzz_round_trip(20_000, &[], ControllerMessage::encode, |input| ControllerMessage::decode(input).ok()?);
}

#[test]
fn fuzzed_inventory_round_trips_or_is_rejected() {
    fuzz_round_trip(20_000, &[], Inventory::encode, |input| Inventory::decode(input).ok());
}
