//! The keys of the store, format 1.
//!
//! | Key | Value |
//! |---|---|
//! | `format` | The format version, in decimal |
//! | `leader` | The leader's term and name, in text |
//! | `heartbeat` | The term and a counter that the leader increments, in text |
//! | `head` | The term and sequence number of the last transaction, in text |
//! | `log/N` | Transaction N modulo `LOG_LENGTH` |
//! | `checkpoint` | The term, the last transaction that is not needed from the log, and a counter, in text |
//! | `records/KEY` | A record of the reconciler, which versions its encoding. A later log entry may replace it |

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::backend::{StoreError, Write};

pub const FORMAT_KEY: &str = "format";
pub const LEADER_KEY: &str = "leader";
pub const HEARTBEAT_KEY: &str = "heartbeat";
pub const HEAD_KEY: &str = "head";
pub const CHECKPOINT_KEY: &str = "checkpoint";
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

impl LogEntry {
    /// Returns `None` unless `value` is the entry of transaction `sequence`.
    pub fn decode(value: Option<&[u8]>, sequence: u64) -> Option<Self> {
        postcard::from_bytes::<Self>(value?).ok().filter(|entry| entry.head.sequence == sequence)
    }
}

/// `flush_count` makes the value of each flush in `term` unique.
pub fn encode_checkpoint(term: u64, sequence: u64, flush_count: u64) -> Bytes {
    encode_term_value(term, format_args!("{sequence} {flush_count}"))
}

/// Returns the transactions up to `head` that only the log may hold. Without a checkpoint there are none.
pub fn list_unflushed_sequences(
    checkpoint: Option<&[u8]>,
    head: Head,
) -> Result<RangeInclusive<u64>, StoreError> {
    let decode_sequence = |value| decode_term_value(value)?.1.split_once(' ')?.0.parse::<u64>().ok();
    let sequence = checkpoint
        .map_or(Some(head.sequence), decode_sequence)
        .filter(|sequence| head.sequence.checked_sub(*sequence).is_some_and(|count| count <= LOG_LENGTH))
        .ok_or_else(|| StoreError::Fatal(format!("the store's key {CHECKPOINT_KEY:?} is corrupt")))?;
    Ok(sequence + 1..=head.sequence)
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
