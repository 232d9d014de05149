//! Two releases of one schema read each other's messages.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_schema::{DecodeError, Schema};

mod old {
    #[derive(Debug, PartialEq)]
    pub enum Message {
        Disk { id: u16, state: State, reason: Reason },
    }

    #[derive(Debug, PartialEq)]
    pub enum State {
        Online,
    }

    #[derive(Debug, PartialEq)]
    pub enum Reason {
        Other,
    }

    voldrain_schema::define_schema! {
        oneof MessageSchema for Message {
            1 => Disk {
                1 => id: u32,
                2 => state: StateSchema,
                3 => reason: enum ReasonSchema,
            },
        }
        oneof StateSchema for State { 1 => Online, }
        enum ReasonSchema for Reason { 1 => Other, } => Other
    }
}

mod new {
    use super::*;

    #[derive(Debug, PartialEq)]
    pub enum Message {
        Scrub,
        Disk { times: BTreeMap<String, Duration>, mode: Mode, reason: Reason, state: State, id: u32 },
    }

    #[derive(Debug, PartialEq)]
    pub enum State {
        Failed,
        Online { since_ms: Option<u64> },
    }

    #[derive(Debug, PartialEq)]
    pub enum Reason {
        Slow,
        Other,
    }

    #[derive(Debug, Default, PartialEq)]
    pub enum Mode {
        Direct,
        #[default]
        Buffered,
    }

    voldrain_schema::define_schema! {
        oneof MessageSchema for Message {
            1 => Disk {
                1 => id: u32,
                2 => state: StateSchema,
                3 => reason: enum ReasonSchema,
                4 => times: Vec<NamedTime>,
                5 => mode: OrDefault<enum ModeSchema>,
            },
            2 => Scrub,
        }
        oneof StateSchema for State {
            1 => Online { 1 => since_ms: Option<u64>, },
            2 => Failed,
        }
        enum ReasonSchema for Reason { 1 => Other, 2 => Slow, }
        enum ModeSchema for Mode { 1 => Direct, 2 => Buffered, }
        entry NamedTime for (String, Duration) { 1 => name: String, 2 => time: u64, }
    }
}

const OLD_MESSAGE: old::Message =
    old::Message::Disk { id: 7, state: old::State::Online, reason: old::Reason::Other };
const ONLINE: new::State = new::State::Online { since_ms: Some(0) };

fn build_new_message(id: u32, state: new::State) -> new::Message {
    let times = BTreeMap::from([("sync".to_owned(), Duration::from_nanos(1))]);
    new::Message::Disk { times, mode: new::Mode::Direct, reason: new::Reason::Slow, state, id }
}

fn send_to_old_release(message: new::Message) -> Result<Option<old::Message>, DecodeError> {
    old::MessageSchema::decode_known_value(&*new::MessageSchema::encode_value(&message))
}

#[test]
fn message_round_trips() {
    let message = build_new_message(7, ONLINE);
    let bytes = new::MessageSchema::encode_value(&message);
    assert_eq!(bytes.len(), new::MessageSchema::get_encoded_size(&message));
    assert_eq!(new::MessageSchema::decode_known_value(&*bytes).unwrap(), Some(message));
}

#[test]
fn new_release_gives_defaults_to_the_fields_that_the_old_one_lacks() {
    let bytes = old::MessageSchema::encode_value(&OLD_MESSAGE);
    let expected = new::Message::Disk {
        times: BTreeMap::new(),
        mode: new::Mode::Buffered,
        reason: new::Reason::Other,
        state: new::State::Online { since_ms: None },
        id: 7,
    };
    assert_eq!(new::MessageSchema::decode_known_value(&*bytes).unwrap(), Some(expected));
}

#[test]
fn old_release_skips_new_fields_and_substitutes_a_new_value() {
    assert_eq!(send_to_old_release(build_new_message(7, ONLINE)).unwrap(), Some(OLD_MESSAGE));
}

#[test]
fn old_release_skips_a_new_kind_of_message() {
    assert_eq!(send_to_old_release(new::Message::Scrub).unwrap(), None);
}

#[test]
fn value_that_the_old_release_cannot_represent_is_an_error() {
    let error = send_to_old_release(build_new_message(7, new::State::Failed)).unwrap_err();
    assert!(error.to_string().contains("StateSchema has an unknown variant"), "{error}");
    let error = send_to_old_release(build_new_message(1 << 16, ONLINE)).unwrap_err();
    assert!(error.to_string().contains("65536"), "{error}");
}
