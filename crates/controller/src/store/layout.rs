//! The keys of the store, format 1.
//!
//! | Key | Value |
//! |---|---|
//! | `format` | The format version, in decimal |
//! | `leader` | The leader's term and name, in text |
//! | `heartbeat` | The term and a counter that the leader increments, in text |
//! | `head` | The term and sequence number of the last transaction, in text |
//! | `log/N` | Transaction N modulo `LOG_LENGTH`, for standbys |
//! | `records/KEY` | A record of the reconciler, which versions its encoding |

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::backend::{StoreError, Write};

pub const FORMAT_KEY: &str = "format";
pub const LEADER_KEY: &str = "leader";
pub const HEARTBEAT_KEY: &str = "heartbeat";
pub const HEAD_KEY: &str = "head";
pub const RECORD_PREFIX: &str = "records/";
pub const FORMAT_VERSION: &str = "1";
pub const LOG_LENGTH: u64 = 128;

/// Identifies a transaction. The term tells apart histories that diverged in a restore from backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Chosen at random for each tenure of a leader.
    pub term: u64,
    pub sequence: u64,
}

impl Head {
    /// The head of an empty store is an absent key.
    pub fn encode(self) -> Option<Bytes> {
        (self != Self::default()).then(|| encode_term_value(self.term, self.sequence))
    }

    pub fn decode(value: Option<&[u8]>) -> Result<Self, StoreError> {
        let Some(value) = value else { return Ok(Self::default()) };
        decode_term_value(value)
            .and_then(|(term, sequence)| Some(Self { term, sequence: sequence.parse().ok()? }))
            .ok_or_else(|| StoreError::Fatal(format!("the store's key {HEAD_KEY:?} is corrupt")))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub previous: Head,
    pub head: Head,
    /// The keys lack `RECORD_PREFIX`.
    pub writes: Vec<Write>,
}

pub fn get_log_key(sequence: u64) -> String {
    format!("log/{}", sequence % LOG_LENGTH)
}

pub fn encode_term_value(term: u64, value: impl std::fmt::Display) -> Bytes {
    format!("{term:016x} {value}").into()
}

pub fn decode_term_value(value: &[u8]) -> Option<(u64, &str)> {
    let (term, value) = str::from_utf8(value).ok()?.split_once(' ')?;
    Some((u64::from_str_radix(term, 16).ok()?, value))
}

pub fn check_format(value: Option<&[u8]>) -> Result<(), StoreError> {
    match value {
        Some(value) if value != FORMAT_VERSION.as_bytes() => Err(StoreError::Fatal(format!(
            "the store has format {:?} and this release reads format {FORMAT_VERSION}: run the release that wrote it",
            String::from_utf8_lossy(value)
        ))),
        _ => Ok(()),
    }
}
