//! Converts a store of format 1 (release 0.1.0) to the current format.
//!
//! The formats keep their records under different prefixes, and the key `format` says which copy counts:
//!
//! | `format` | Valid copy | Work |
//! |---|---|---|
//! | `1` | format 1 | Convert all records in memory. A store that fails here stays untouched |
//! | `2 copying` | format 1 | Write the converted records. Release 0.1.0 refuses the store from here on |
//! | `2 cleaning` | format 2 | Delete the keys of format 1 |
//! | `2` | format 2 | |
//!
//! After a crash, any controller repeats the current step. Each transaction is conditional on the key
//! `heartbeat` and changes it, so one controller migrates at a time.

mod records;
mod version_1;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::backend::{Backend, Condition, MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES, StoreError, Write};
use super::checksum::{Digest, append_checksum};
use super::layout::*;

const HEARTBEAT_KEY: &str = "heartbeat";
const COPYING_FORMAT: &str = "2 copying";
const CLEANING_FORMAT: &str = "2 cleaning";
/// The keys that a leader of format 1 or a migration changes while it runs.
const ACTIVITY_KEYS: [&str; 4] = [FORMAT_KEY, LEADER_KEY, HEARTBEAT_KEY, HEAD_KEY];

fn encode_format(format: &str) -> Bytes {
    append_checksum(FORMAT_KEY, format.as_bytes())
}

/// Whether `format`, the stored value of its key, calls for [`migrate_store`].
pub fn is_migration_pending(format: Option<&Bytes>) -> bool {
    let pending_formats = [
        Bytes::from_static(version_1::FORMAT),
        encode_format(COPYING_FORMAT),
        encode_format(CLEANING_FORMAT),
    ];
    format.is_some_and(|format| pending_formats.contains(format))
}

/// Completes the migration. Fails with `Unavailable` while another controller leads or migrates the store.
pub async fn migrate_store(
    backend: &dyn Backend,
    name: &str,
    leader_timeout: Duration,
) -> Result<(), StoreError> {
    let observed = backend.read_keys(&ACTIVITY_KEYS.map(str::to_owned)).await?;
    let conditions: Vec<_> = (ACTIVITY_KEYS.iter().zip(observed))
        .map(|(key, value)| Condition { key: (*key).to_owned(), value })
        .collect();
    let has_leader =
        conditions.iter().any(|condition| condition.key == LEADER_KEY && condition.value.is_some());
    if has_leader && backend.is_shared() {
        tokio::time::sleep(leader_timeout).await;
    }
    let values: BTreeMap<_, _> = backend.scan_keys().await?.into_iter().collect();
    if conditions.iter().any(|condition| values.get(&condition.key) != condition.value.as_ref()) {
        return Err(build_conflict_error());
    }
    if !is_migration_pending(values.get(FORMAT_KEY)) {
        return Ok(());
    }
    let mut migration = Migration { backend, term: rand::random(), transaction_count: 0, conditions };
    let leader = build_put(LEADER_KEY, &encode_term_value(migration.term, name));
    if values[FORMAT_KEY] == encode_format(CLEANING_FORMAT) {
        migration.commit_writes(vec![leader]).await?;
    } else {
        migration.copy_records(&values, leader).await?;
    }
    let old_keys =
        values.keys().filter(|key| version_1::PREFIXES.iter().any(|prefix| key.starts_with(prefix)));
    migration.commit_in_batches(old_keys.map(|key| build_delete(key)).collect()).await?;
    let writes = [
        build_put(FORMAT_KEY, FORMAT_VERSION.as_bytes()),
        build_delete(LEADER_KEY),
        build_delete(HEARTBEAT_KEY),
    ];
    // If it is not applied, the caller finds the migration still pending.
    backend.apply_transaction(&migration.conditions, &writes).await?;
    tracing::info!("migrated the store from format 1 to format {FORMAT_VERSION}");
    Ok(())
}

struct Migration<'a> {
    backend: &'a dyn Backend,
    term: u64,
    transaction_count: u64,
    /// The conditions hold until another controller writes.
    conditions: Vec<Condition>,
}

impl Migration<'_> {
    /// Takes the store from format 1 to `CLEANING_FORMAT`. `leader` deposes a frozen leader of format 1.
    async fn copy_records(
        &mut self,
        values: &BTreeMap<String, Bytes>,
        leader: Write,
    ) -> Result<(), StoreError> {
        let (sequence, old_records) = version_1::read_records(values)?;
        let records = records::convert_records(old_records)?;
        self.commit_writes(vec![leader, build_put(FORMAT_KEY, COPYING_FORMAT.as_bytes())]).await?;
        let is_leftover =
            |key: &&String| key.strip_prefix(RECORD_PREFIX).is_some_and(|key| !records.contains_key(key));
        let deletes = values.keys().filter(is_leftover).map(|key| build_delete(key));
        let puts = records.iter().map(|(key, value)| build_put(&[RECORD_PREFIX, key].concat(), value));
        self.commit_in_batches(deletes.chain(puts).collect()).await?;
        let head = Head { term: self.term, sequence, digest: Digest::from_records(&records) };
        self.commit_writes(vec![
            build_put(FORMAT_KEY, CLEANING_FORMAT.as_bytes()),
            build_put(UNERASED_KEY, b"secrets"),
            build_put(HEAD_KEY, &head.format_text()),
            build_put(CHECKPOINT_KEY, &encode_checkpoint(self.term, sequence, 0)),
        ])
        .await
    }

    async fn commit_in_batches(&mut self, writes: Vec<Write>) -> Result<(), StoreError> {
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        for write in writes {
            size_bytes += write.value.as_ref().map_or(0, Bytes::len);
            batch.push(write);
            // Each transaction also writes the heartbeat.
            if batch.len() == MAX_OPERATION_COUNT - 1 || size_bytes > MAX_TRANSACTION_BYTES {
                self.commit_writes(std::mem::take(&mut batch)).await?;
                size_bytes = 0;
            }
        }
        self.commit_writes(batch).await
    }

    async fn commit_writes(&mut self, mut writes: Vec<Write>) -> Result<(), StoreError> {
        self.transaction_count += 1;
        let heartbeat = build_put(HEARTBEAT_KEY, &encode_term_value(self.term, self.transaction_count));
        writes.push(heartbeat.clone());
        let Write { key, value } = heartbeat;
        if !self.backend.apply_transaction(&self.conditions, &writes).await?
            && self.backend.read_keys(std::slice::from_ref(&key)).await? != [value.clone()]
        {
            return Err(build_conflict_error());
        }
        self.conditions = vec![Condition { key, value }];
        Ok(())
    }
}

fn build_put(key: &str, value: &[u8]) -> Write {
    Write { key: key.to_owned(), value: Some(append_checksum(key, value)) }
}

fn build_delete(key: &str) -> Write {
    Write { key: key.to_owned(), value: None }
}

fn build_conflict_error() -> StoreError {
    StoreError::Unavailable(
        "it has the format of release 0.1.0, and another controller is migrating or leading it; stop every \
         controller of release 0.1.0"
            .to_owned(),
    )
}
