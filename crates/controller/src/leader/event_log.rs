//! The bounded, durable event log.
//!
//! Events are stored in a ring of chunks, written in the transaction that they describe. The
//! ring overwrites its oldest chunk, so the log needs no deletions and its size in the store is fixed.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use voldrain_api::limits::MAX_EVENT_COUNT;
use voldrain_api::{Event, EventQuery};

use crate::store::events::{EVENT_KEY_PREFIX, decode_events, encode_events};
use crate::store::{Records, Write};

/// The reconciler's 256 events a transaction then touch at most 5 chunks.
const CHUNK_LENGTH: u64 = 64;
const CHUNK_COUNT: u64 = (MAX_EVENT_COUNT as u64).div_ceil(CHUNK_LENGTH) + 1;

#[derive(Default)]
pub struct EventLog {
    /// Consecutive and committed.
    events: VecDeque<Event>,
    /// The events of the transaction in flight.
    uncommitted: Vec<Event>,
}

impl EventLog {
    /// Removes the log's chunks from `records` and decodes them.
    pub fn extract_from(records: &mut Records) -> Result<Self> {
        let mut log = Self::default();
        for (key, value) in records.extract_if(.., |key, _| key.starts_with(EVENT_KEY_PREFIX)) {
            let chunk = decode_events(&value).with_context(|| format!("the record {key:?} is corrupt"))?;
            log.events.extend(chunk);
        }
        log.events.make_contiguous().sort_by_key(|event| event.sequence);
        log.drop_oldest_events();
        Ok(log)
    }

    /// Numbers `events` and returns the writes that store them. They are visible after [`Self::commit_events`].
    pub fn stage_events(&mut self, mut events: Vec<Event>, time_ms: u64) -> Vec<Write> {
        if events.is_empty() {
            return Vec::new();
        }
        let first_sequence = self.get_last_sequence() + 1;
        for (event, sequence) in events.iter_mut().zip(first_sequence..) {
            (event.sequence, event.time_ms) = (sequence, time_ms);
        }
        self.uncommitted = events;
        let chunk_start = first_sequence - first_sequence % CHUNK_LENGTH;
        let events: Vec<_> =
            self.iter_after(chunk_start.saturating_sub(1)).chain(&self.uncommitted).collect();
        events
            .chunk_by(|left, right| left.sequence / CHUNK_LENGTH == right.sequence / CHUNK_LENGTH)
            .map(|chunk| Write {
                key: format!("{EVENT_KEY_PREFIX}{}", chunk[0].sequence / CHUNK_LENGTH % CHUNK_COUNT),
                value: Some(encode_events(chunk.iter().copied().cloned().collect())),
            })
            .collect()
    }

    pub fn commit_events(&mut self) {
        self.events.extend(self.uncommitted.drain(..));
        self.drop_oldest_events();
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.events.back().map_or(0, |event| event.sequence)
    }

    /// Applies the filters of `query` and its `after` parameter.
    pub fn iter_matches(&self, query: &EventQuery) -> impl DoubleEndedIterator<Item = &Event> {
        self.iter_after(query.after.unwrap_or(0)).filter(|event| {
            (query.node.is_none() || query.node == event.node)
                && (query.volume.is_none() || query.volume == event.volume)
                && query.kind.as_ref().is_none_or(|kind| *kind == event.kind)
        })
    }

    pub fn iter_after(&self, sequence: u64) -> impl DoubleEndedIterator<Item = &Event> {
        self.events.range(self.events.partition_point(|event| event.sequence <= sequence)..)
    }

    fn drop_oldest_events(&mut self) {
        self.events.drain(..self.events.len().saturating_sub(MAX_EVENT_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_events(log: &mut EventLog, records: &mut Records, event_count: usize) {
        let writes = log.stage_events(vec![Event::default(); event_count], 1);
        assert!(writes.len() <= 5);
        records.extend(writes.into_iter().map(|write| (write.key, write.value.unwrap())));
        log.commit_events();
    }

    #[test]
    fn staged_events_are_invisible_until_committed() {
        let mut log = EventLog::default();
        log.stage_events(vec![Event::default()], 1);
        assert_eq!(log.iter_after(0).count(), 0);
        log.commit_events();
        assert_eq!(log.iter_after(0).count(), 1);
    }

    #[test]
    fn reloading_a_wrapped_log_yields_the_newest_events_in_order() {
        let (mut log, mut records) = (EventLog::default(), Records::new());
        let mut total_count = 0;
        for event_count in [1, 62, 1, 256, 7, 200].into_iter().cycle().take(500) {
            append_events(&mut log, &mut records, event_count);
            total_count += event_count as u64;
        }
        assert_eq!(records.len() as u64, CHUNK_COUNT);
        let reloaded = EventLog::extract_from(&mut records).unwrap();
        let sequences = reloaded.iter_after(0).map(|event| event.sequence);
        assert!(sequences.eq(total_count - MAX_EVENT_COUNT as u64 + 1..=total_count));
        assert_eq!(reloaded.events, log.events);
    }
}
