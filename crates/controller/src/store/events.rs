//! The encoding of a chunk of the event log.

use std::sync::Arc;

use bytes::Bytes;
use voldrain_api as api;
use voldrain_schema::{DecodeError, Schema, define_schema};

pub const EVENT_KEY_PREFIX: &str = "events/";

struct EventChunk {
    events: Vec<Arc<api::Event>>,
}

define_schema! {
    message Chunk for EventChunk {
        1 => events: Vec<Event>,
    }

    message Event for api::Event {
        1 => sequence: u64,
        2 => time_ms: u64,
        3 => kind: String,
        4 => actor: String,
        5 => node: Option<String>,
        6 => volume: Option<String>,
        7 => message: String,
        8 => epoch: Option<u64>,
        9 => pause_us: Option<u64>,
    }
}

pub fn encode_events(events: Vec<Arc<api::Event>>) -> Bytes {
    Chunk::encode_value(&EventChunk { events }).into()
}

pub fn decode_events(value: &[u8]) -> Result<Vec<Arc<api::Event>>, DecodeError> {
    Chunk::decode_value(value).map(|chunk: EventChunk| chunk.events)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzzed_events_round_trip_or_are_rejected() {
        let encode = |events: &Vec<Arc<api::Event>>| encode_events(events.clone()).into();
        voldrain_fuzz::fuzz_round_trip(10_000, &[], encode, |input| decode_events(input).ok());
    }
}
