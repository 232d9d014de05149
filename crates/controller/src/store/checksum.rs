//! Detects damage: a checksum on each value, and a digest of the set of records.
//!
//! A checksum covers the key too, so a value under another key is invalid. The digest detects what no
//! single value shows: a record that has disappeared, has reappeared, or has an older valid value.

use std::sync::Arc;

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use rustc_hash::FxHashMap;

use super::backend::{Backend, Condition, Records, StoreError, Write};

/// A space and eight hexadecimal digits, so that a value in text stays text.
const SUFFIX_BYTES: usize = 9;

fn compute_checksum(key: &str, value: &[u8]) -> u32 {
    let mut digest = crc_fast::Digest::new(CrcAlgorithm::Crc32Iscsi);
    for part in [&(key.len() as u32).to_le_bytes(), key.as_bytes(), value] {
        digest.update(part);
    }
    digest.finalize() as u32
}

fn format_suffix(key: &str, value: &[u8]) -> String {
    format!(" {:08x}", compute_checksum(key, value))
}

/// Returns `value` as the database holds it under `key`.
pub fn append_checksum(key: &str, value: &[u8]) -> Bytes {
    [value, format_suffix(key, value).as_bytes()].concat().into()
}

/// The inverse of [`append_checksum`].
pub fn strip_checksum(key: &str, mut stored: Bytes) -> Result<Bytes, StoreError> {
    let suffix = stored.split_off(stored.len().saturating_sub(SUFFIX_BYTES));
    if suffix != format_suffix(key, &stored) {
        return Err(StoreError::new_damaged(format_args!("the key {key:?} fails its checksum")));
    }
    Ok(stored)
}

fn strip_checksums(keys: &[String], values: Vec<Option<Bytes>>) -> Result<Vec<Option<Bytes>>, StoreError> {
    keys.iter()
        .zip(values)
        .map(|(key, value)| value.map(|value| strip_checksum(key, value)).transpose())
        .collect()
}

/// A view of a database that appends a checksum to each value that it writes, and verifies each that it reads.
#[derive(Clone)]
pub struct ChecksummedStore {
    pub backend: Arc<dyn Backend>,
}

impl ChecksummedStore {
    pub async fn read_keys(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        strip_checksums(keys, self.backend.read_keys(keys).await?)
    }

    pub async fn read_keys_through_log(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        strip_checksums(keys, self.backend.read_keys_through_log(keys).await?)
    }

    pub async fn scan_keys(&self) -> Result<Records, StoreError> {
        let entries = self.backend.scan_keys().await?.into_iter();
        entries.map(|(key, value)| strip_checksum(&key, value).map(|value| (key, value))).collect()
    }

    pub async fn apply_transaction(
        &self,
        conditions: &[Condition],
        writes: &[Write],
    ) -> Result<bool, StoreError> {
        let append =
            |key: &str, value: &Option<Bytes>| value.as_ref().map(|value| append_checksum(key, value));
        let conditions: Vec<_> = conditions
            .iter()
            .map(|Condition { key, value }| Condition { key: key.clone(), value: append(key, value) })
            .collect();
        let writes: Vec<_> = writes
            .iter()
            .map(|Write { key, value }| Write { key: key.clone(), value: append(key, value) })
            .collect();
        self.backend.apply_transaction(&conditions, &writes).await
    }
}

/// Summarizes a set of records, whatever the order in which they were written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    pub record_count: u64,
    pub checksum_sum: u64,
}

impl Digest {
    pub fn from_records(records: &Records) -> Self {
        let checksums = records.iter().map(|(key, value)| u64::from(compute_checksum(key, value)));
        Self { record_count: records.len() as u64, checksum_sum: checksums.sum() }
    }

    /// Fails unless `actual`, the digest of the records that were read, equals this committed digest.
    pub fn check(self, actual: Self) -> Result<(), StoreError> {
        if actual == self {
            return Ok(());
        }
        Err(StoreError::new_damaged(format_args!(
            "a record is missing, extra or outdated: the key \"head\" expects {} records with the digest {:x}, and \
             there are {} with the digest {:x}",
            self.record_count, self.checksum_sum, actual.record_count, actual.checksum_sum
        )))
    }
}

/// The checksum of each record, from which a leader derives the digest after each transaction.
#[derive(Default)]
pub struct DigestTracker {
    checksums: FxHashMap<String, u32>,
    checksum_sum: u64,
}

impl DigestTracker {
    pub fn from_records(records: &Records) -> Self {
        let checksums: FxHashMap<_, _> =
            records.iter().map(|(key, value)| (key.clone(), compute_checksum(key, value))).collect();
        Self { checksum_sum: checksums.values().copied().map(u64::from).sum(), checksums }
    }

    pub fn apply_writes(&mut self, writes: &[Write]) {
        for Write { key, value } in writes {
            let checksum = value.as_ref().map(|value| compute_checksum(key, value));
            let previous = match checksum {
                Some(checksum) => self.checksums.insert(key.clone(), checksum),
                None => self.checksums.remove(key),
            };
            self.checksum_sum += u64::from(checksum.unwrap_or(0));
            self.checksum_sum -= u64::from(previous.unwrap_or(0));
        }
    }

    pub fn get_digest(&self) -> Digest {
        Digest { record_count: self.checksums.len() as u64, checksum_sum: self.checksum_sum }
    }
}
