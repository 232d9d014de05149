//! Reads the records from the store's checkpoint and log.

use bytes::Bytes;

use super::backend::{Records, StoreError, Write};
use super::checksum::{ChecksummedStore, Digest};
use super::layout::*;

/// Reads all records as of one transaction.
pub(super) async fn read_records(store: &ChecksummedStore) -> Result<(Head, Records), StoreError> {
    let values = store.scan_keys().await?;
    let get_value = |key: &str| values.get(key).map(Bytes::as_ref);
    let head = Head::decode(get_value(HEAD_KEY))?;
    let mut unflushed_writes = Vec::new();
    for sequence in list_unflushed_sequences(get_value(CHECKPOINT_KEY), head)? {
        let key = get_log_key(sequence);
        let entry =
            LogEntry::decode(get_value(&key), sequence).ok_or_else(|| StoreError::new_corrupt_key(&key))?;
        unflushed_writes.extend(entry.writes);
    }
    // Copying releases the large response buffers, which one surviving value would pin.
    let mut records = Records::from_iter(values.into_iter().filter_map(|(key, value)| {
        Some((key.strip_prefix(RECORD_PREFIX)?.to_owned(), Bytes::copy_from_slice(&value)))
    }));
    apply_writes(&mut records, unflushed_writes);
    head.digest.check(Digest::from_records(&records))?;
    Ok((head, records))
}

pub(super) fn apply_writes(records: &mut Records, writes: Vec<Write>) {
    for write in writes {
        match write.value {
            Some(value) => records.insert(write.key, value),
            None => records.remove(&write.key),
        };
    }
}
