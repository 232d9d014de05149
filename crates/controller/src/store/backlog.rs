//! The committed log entries whose writes have not all reached their `record/` keys.

use std::collections::{HashMap, VecDeque};

use super::backend::{MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES, Write};
use super::layout::{LogEntry, RECORD_PREFIX};

/// A flush also writes the checkpoint.
const MAX_FLUSH_WRITE_COUNT: usize = MAX_OPERATION_COUNT - 1;

#[derive(Default)]
pub struct Backlog {
    /// Consecutive. The first may have lost writes to earlier flushes.
    entries: VecDeque<LogEntry>,
    /// The last entry that writes each key, as of `indexed_sequence`. A flush extends it, so that a
    /// commit does not wait for it.
    last_sequences: HashMap<String, u64>,
    indexed_sequence: u64,
}

impl Backlog {
    pub fn push_entry(&mut self, entry: LogEntry) {
        self.entries.push_back(entry);
    }

    pub fn count_entries(&self) -> u64 {
        self.entries.len() as u64
    }

    /// Removes the oldest writes, and returns those that no later entry replaces, with their keys in
    /// the store.
    pub fn take_flush(&mut self) -> Vec<Write> {
        for entry in &self.entries {
            let sequence = entry.head.sequence;
            if sequence > self.indexed_sequence {
                self.last_sequences.extend(entry.writes.iter().map(|write| (write.key.clone(), sequence)));
                self.indexed_sequence = sequence;
            }
        }
        let (mut writes, mut size_bytes) = (Vec::new(), 0);
        while let Some(entry) = self.entries.front_mut() {
            if !entry.writes.is_empty()
                && (writes.len() == MAX_FLUSH_WRITE_COUNT || size_bytes > MAX_TRANSACTION_BYTES)
            {
                break;
            }
            let Some(Write { key, value }) = entry.writes.pop() else {
                self.entries.pop_front();
                continue;
            };
            if self.last_sequences.get(&key) == Some(&entry.head.sequence) {
                self.last_sequences.remove(&key);
                size_bytes += value.as_ref().map_or(0, |value| value.len());
                writes.push(Write { key: [RECORD_PREFIX, &key].concat(), value });
            }
        }
        writes
    }
}
