//! A segment is one record of the store: many items, compressed with DEFLATE, behind a summary that lets a query skip it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::io::{Read, Write as _};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use bytes::Bytes;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use rustc_hash::FxBuildHasher;
use voldrain_schema::Schema;

use crate::store::envelope::{unwrap_payload, wrap_payload};
use crate::store::{Records, Write};

/// A day more than a week, so that a patch night can be compared with the previous one.
pub const RETENTION_MS: u64 = 8 * 86_400_000;
/// Far more than any segment that a leader writes.
const MAX_DECODED_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct Contents {
    /// All items are within these Unix times.
    pub first_ms: u64,
    pub last_ms: u64,
    pub item_count: u64,
    /// No item has a higher rank.
    pub max_rank: u64,
    pub compressed_items: Bytes,
}

mod schema {
    voldrain_schema::define_schema! {
        message Contents for super::Contents {
            1 => first_ms: u64,
            2 => last_ms: u64,
            3 => item_count: u64,
            4 => max_rank: u64,
            5 => compressed_items: Bytes,
        }
    }
}

pub struct Segment {
    pub contents: Contents,
    /// The sorted hashes of its items' search terms, once a query has decoded it.
    term_hashes: OnceLock<Box<[u32]>>,
}

pub fn hash_term(term: impl Hash) -> u32 {
    FxBuildHasher.hash_one(term) as u32
}

pub fn compress_items(encoded_items: &[u8]) -> Bytes {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::default());
    encoder
        .write_all(encoded_items)
        .and_then(|()| encoder.finish())
        .expect("a vector takes every write")
        .into()
}

impl Segment {
    pub fn overlaps(&self, since_ms: Option<u64>, until_ms: Option<u64>) -> bool {
        since_ms.is_none_or(|time| self.contents.last_ms >= time)
            && until_ms.is_none_or(|time| self.contents.first_ms <= time)
    }

    /// False only if no item has one of the terms with `hashes`.
    pub fn may_have_terms(&self, hashes: &[u32]) -> bool {
        self.term_hashes.get().is_none_or(|own| hashes.iter().all(|hash| own.binary_search(hash).is_ok()))
    }

    pub fn index_terms(&self, hashes: impl Iterator<Item = u32>) {
        self.term_hashes.get_or_init(|| {
            let mut hashes = Vec::from_iter(hashes);
            hashes.sort_unstable();
            hashes.dedup();
            hashes.into()
        });
    }

    /// An unreadable segment counts as empty, because it must not hide the others.
    pub fn decode_items<T>(&self, decode: impl FnOnce(&[u8]) -> Result<Vec<T>>) -> Vec<T> {
        let mut bytes = Vec::new();
        let mut reader = DeflateDecoder::new(&self.contents.compressed_items[..]).take(MAX_DECODED_BYTES);
        let result = reader.read_to_end(&mut bytes).map_err(anyhow::Error::from).and_then(|_| decode(&bytes));
        result
            .inspect_err(|error| tracing::error!(%error, "cannot read a segment of the history"))
            .unwrap_or_default()
    }
}

/// The segments of one kind, and the writes that make the store equal to them.
pub struct Segments {
    key_prefix: &'static str,
    /// Oldest first.
    pub by_key: BTreeMap<u64, Arc<Segment>>,
    writes: BTreeMap<String, Option<Bytes>>,
}

impl Segments {
    /// An unreadable segment is deleted, because it must not keep a controller from leading.
    pub fn extract_from(records: &mut Records, key_prefix: &'static str) -> Self {
        let mut segments = Self { key_prefix, by_key: BTreeMap::new(), writes: BTreeMap::new() };
        for (key, value) in records.extract_if(.., |key, _| key.starts_with(key_prefix)) {
            let decode = || -> Result<_> {
                Ok((
                    key[key_prefix.len()..].parse()?,
                    schema::Contents::decode_value(unwrap_payload(&value)?)?,
                ))
            };
            match decode().inspect_err(|error| tracing::error!(key, %error, "deleting an unreadable segment"))
            {
                Ok((number, contents)) => {
                    _ = segments
                        .by_key
                        .insert(number, Arc::new(Segment { contents, term_hashes: OnceLock::new() }))
                }
                Err(_) => _ = segments.writes.insert(key, None),
            }
        }
        segments
    }

    pub fn insert(&mut self, key: u64, contents: Contents) {
        let value = wrap_payload(schema::Contents::encode_value(&contents).into());
        self.writes.insert(format!("{}{key}", self.key_prefix), Some(value));
        self.by_key.insert(key, Arc::new(Segment { contents, term_hashes: OnceLock::new() }));
    }

    pub fn remove(&mut self, key: u64) {
        self.writes.insert(format!("{}{key}", self.key_prefix), None);
        self.by_key.remove(&key);
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        let expired = self
            .by_key
            .iter()
            .filter(|(_, segment)| now_ms.saturating_sub(segment.contents.last_ms) > RETENTION_MS);
        for key in Vec::from_iter(expired.map(|(key, _)| *key)) {
            self.remove(key);
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.by_key.values().map(|segment| segment.contents.compressed_items.len()).sum()
    }

    pub fn take_writes(&mut self) -> Vec<Write> {
        std::mem::take(&mut self.writes).into_iter().map(|(key, value)| Write { key, value }).collect()
    }

    /// Applies the writes to `records`, and returns what a new leader loads from those.
    #[cfg(test)]
    pub fn reload(&mut self, records: &mut Records) -> Self {
        for Write { key, value } in self.take_writes() {
            match value {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
        }
        Self::extract_from(&mut records.clone(), self.key_prefix)
    }
}
