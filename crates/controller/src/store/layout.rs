//! The keys of the store, format 2. Each value ends with a checksum.
//!
//! | Key | Value |
//! |---|---|
//! | `format` | The format version, in decimal |
//! | `leader` | The leader's term and name, in text |
//! | `head` | The term and sequence number of the last transaction and the digest of the records after it, in text |
//! | `entry/N` | Transaction N modulo `LOG_LENGTH` |
//! | `checkpoint` | The term, the last transaction that is not needed from the log, and a counter, in text |
//! | `unerased` | Present after a migration, until the secrets that format 1 held in clear text are erased |
//! | `standbys` | The standbys that have registered. Older releases ignore it |
//! | `record/KEY` | A record of the reconciler, which versions its encoding. A later log entry may replace it |

use std::ops::RangeInclusive;

use bytes::Bytes;
use voldrain_schema::Schema;

use super::backend::{StoreError, Write};
use super::checksum::{Digest, strip_checksum};

pub const FORMAT_KEY: &str = "format";
pub const LEADER_KEY: &str = "leader";
pub const HEAD_KEY: &str = "head";
pub const CHECKPOINT_KEY: &str = "checkpoint";
pub const UNERASED_KEY: &str = "unerased";
pub const STANDBYS_KEY: &str = "standbys";
pub const RECORD_PREFIX: &str = "record/";
pub const FORMAT_VERSION: &str = "2";
pub const LOG_LENGTH: u64 = 128;

/// Identifies a transaction. The term tells apart histories that diverged in a restore from backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// Chosen at random for each term of a leader.
    pub term: u64,
    pub sequence: u64,
    pub digest: Digest,
}

impl Head {
    /// The head of an empty store is an absent key.
    pub fn encode(self) -> Option<Bytes> {
        (self != Self::default()).then(|| self.format_text())
    }

    pub fn format_text(self) -> Bytes {
        let Self { term, sequence, digest: Digest { record_count, checksum_sum } } = self;
        encode_term_value(term, format_args!("{sequence} {record_count} {checksum_sum}"))
    }

    pub fn decode(value: Option<&[u8]>) -> Result<Self, StoreError> {
        let Some(value) = value else { return Ok(Self::default()) };
        let parse_text = |(term, text): (u64, &str)| {
            let mut numbers = text.split(' ').map_while(|number| number.parse().ok());
            let sequence = numbers.next().filter(|sequence| *sequence < u64::MAX)?;
            let digest = Digest { record_count: numbers.next()?, checksum_sum: numbers.next()? };
            Some(Self { term, sequence, digest })
        };
        decode_term_value(value).and_then(parse_text).ok_or_else(|| StoreError::new_corrupt_key(HEAD_KEY))
    }
}

#[derive(Debug)]
pub struct LogEntry {
    pub previous: Head,
    pub head: Head,
    /// The keys lack `RECORD_PREFIX`.
    pub writes: Vec<Write>,
}

mod schema {
    voldrain_schema::define_schema! {
        message LogEntry for super::LogEntry {
            1 => previous: Head,
            2 => head: Head,
            3 => writes: Vec<Write>,
        }

        message Head for super::Head {
            1 => term: u64,
            2 => sequence: u64,
            3 => digest: Digest,
        }

        message Digest for super::Digest {
            1 => record_count: u64,
            2 => checksum_sum: u64,
        }

        message Write for super::Write {
            1 => key: String,
            2 => value: Option<Bytes>,
        }
    }
}

impl LogEntry {
    pub fn encode(&self) -> Bytes {
        schema::LogEntry::encode_value(self).into()
    }

    /// Returns `None` unless `value` is the entry of transaction `sequence`.
    pub fn decode(value: Option<&[u8]>, sequence: u64) -> Option<Self> {
        schema::LogEntry::decode_value(value?).ok().filter(|entry: &Self| entry.head.sequence == sequence)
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
        .ok_or_else(|| StoreError::new_corrupt_key(CHECKPOINT_KEY))?;
    Ok(sequence + 1..=head.sequence)
}

pub fn get_log_key(sequence: u64) -> String {
    format!("entry/{}", sequence % LOG_LENGTH)
}

pub fn encode_term_value(term: u64, value: impl std::fmt::Display) -> Bytes {
    format!("{term:016x} {value}").into()
}

pub fn decode_term_value(value: &[u8]) -> Option<(u64, &str)> {
    let (term, value) = str::from_utf8(value).ok()?.split_once(' ')?;
    Some((u64::from_str_radix(term, 16).ok()?, value))
}

/// Takes the value of `FORMAT_KEY` with its checksum, which only an empty store lacks.
pub fn check_format(stored: Option<&Bytes>, is_store_empty: bool) -> Result<(), StoreError> {
    match stored.map(|stored| strip_checksum(FORMAT_KEY, stored.clone())).transpose()? {
        None if !is_store_empty => Err(StoreError::new_corrupt_key(FORMAT_KEY)),
        Some(value) if value != FORMAT_VERSION.as_bytes() => Err(StoreError::Fatal(format!(
            "the store has format {:?} and this release reads format {FORMAT_VERSION}: run the release that wrote it",
            String::from_utf8_lossy(&value)
        ))),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzzed_log_entry_round_trips_or_is_rejected() {
        let decode = |input: &[u8]| Some(Vec::from(LogEntry::decode(Some(input), 0)?.encode()));
        voldrain_fuzz::fuzz_round_trip(10_000, &[], Vec::clone, decode);
    }

    #[test]
    fn fuzzed_head_and_checkpoint_give_a_bounded_log_or_are_rejected() {
        let samples = vec![Head::default().format_text().into()];
        voldrain_fuzz::fuzz_parser(10_000, samples, voldrain_fuzz::mutate_text, |input| {
            let head = Head::decode(Some(input)).ok()?;
            assert_eq!(Head::decode(Some(&head.format_text())).unwrap(), head);
            assert!(list_unflushed_sequences(Some(input), head).ok()?.count() as u64 <= LOG_LENGTH);
            Some(input.to_vec())
        });
    }
}
