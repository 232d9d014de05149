//! The record in which the leader names its web page, so that a standby can link to it.

use std::net::SocketAddr;

use bytes::Bytes;
use voldrain_schema::{Schema, define_schema};

use super::envelope::{unwrap_payload, wrap_payload};
use super::{Records, Write};

const KEY: &str = "leader-url";

struct LeaderUrl {
    name: String,
    url: String,
}

define_schema! {
    message LeaderUrlSchema for LeaderUrl {
        1 => name: String,
        2 => url: String,
    }
}

/// A controller that listens on all addresses is assumed to be named after its machine.
pub fn build_url_write(name: &str, address: SocketAddr, has_tls: bool) -> Write {
    let authority = if address.ip().is_unspecified() {
        format!("{name}:{}", address.port())
    } else {
        address.to_string()
    };
    let url = format!("{}://{authority}", if has_tls { "https" } else { "http" });
    let payload = Bytes::from(LeaderUrlSchema::encode_value(&LeaderUrl { name: name.to_owned(), url }));
    Write { key: KEY.to_owned(), value: Some(wrap_payload(payload)) }
}

/// Returns `None` until the leader `name` has written its record.
pub fn find_leader_url(records: &Records, name: &str) -> Option<String> {
    let leader: LeaderUrl = LeaderUrlSchema::decode_value(unwrap_payload(records.get(KEY)?).ok()?).ok()?;
    (leader.name == name).then_some(leader.url)
}
