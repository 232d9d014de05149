//! The bounded, durable event log.
//!
//! Events are stored in rings of chunks, written in the transaction that they describe. A ring overwrites its oldest
//! chunk, so the log needs no deletions and its size in the store is fixed.
//!
//! One ring has every event. All but the controller's decisions about single volumes are also in the ring of their
//! class, so that a flood of one class never displaces another. The log is the union of the rings. `History` keeps
//! older events.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use anyhow::{Context, Result};
use voldrain_api::limits::{MAX_EVENT_COUNT, MAX_RETAINED_EVENT_COUNT};
use voldrain_api::{Event, EventQuery};
use voldrain_reconciler::Pause;

use crate::history::EVENTS_PER_SEGMENT;
use crate::store::envelope::{unwrap_payload, wrap_payload};
use crate::store::events::{EVENT_KEY_PREFIX, decode_events, encode_events};
use crate::store::{Records, Write, count_value_bytes};

/// The reconciler's 256 events a transaction then touch at most 5 chunks of a ring.
const CHUNK_LENGTH: usize = 64;
/// Once a transaction has this much of the log, it rewrites no further chunk only to add pauses.
const MAX_AMENDED_BYTES: usize = 128 << 10;

/// The history gets an event after this many newer ones: late enough for its pause, and long before its ring drops it.
const ARCHIVE_DELAY_COUNT: u64 = 8192;

struct RingLayout {
    key_prefix: &'static str,
    min_event_count: usize,
    is_member: fn(&Event) -> bool,
}

/// The first ring has the keys and the encoding of release 0.2.0.
const LAYOUTS: [RingLayout; 4] = [
    RingLayout { key_prefix: EVENT_KEY_PREFIX, min_event_count: MAX_EVENT_COUNT, is_member: |_| true },
    RingLayout {
        key_prefix: "retained-events/operator/",
        min_event_count: MAX_RETAINED_EVENT_COUNT,
        is_member: |event| event.is_by_operator() && event.volume.is_none(),
    },
    RingLayout {
        key_prefix: "retained-events/volume/",
        min_event_count: MAX_RETAINED_EVENT_COUNT,
        is_member: |event| event.is_by_operator() && event.volume.is_some(),
    },
    RingLayout {
        key_prefix: "retained-events/node/",
        min_event_count: MAX_RETAINED_EVENT_COUNT,
        is_member: |event| !event.is_by_operator() && event.volume.is_none(),
    },
];

struct Chunk {
    /// The last part of its key.
    slot: usize,
    sequences: Vec<u64>,
}

#[derive(Default)]
pub struct EventLog {
    /// The union of the rings, with the events of the transaction in flight.
    events: BTreeMap<u64, Arc<Event>>,
    /// The chunks of each layout, oldest first. None is empty.
    rings: [VecDeque<Chunk>; LAYOUTS.len()],
    committed_sequence: u64,
    /// The last event that the history has.
    pub archived_sequence: u64,
    /// The latest change of target of each volume, if it has no pause yet.
    unmeasured_moves: HashMap<String, u64>,
    /// The events whose pause is not in the store yet.
    amended_sequences: BTreeSet<u64>,
}

fn find_chunk(ring: &VecDeque<Chunk>, sequence: u64) -> Option<usize> {
    let index = ring.partition_point(|chunk| chunk.sequences[0] <= sequence).checked_sub(1)?;
    ring[index].sequences.binary_search(&sequence).is_ok().then_some(index)
}

impl EventLog {
    /// Removes the log's chunks from `records` and decodes them.
    pub fn extract_from(records: &mut Records) -> Result<Self> {
        let mut log = Self::default();
        for (ring_index, layout) in LAYOUTS.iter().enumerate() {
            for (key, value) in records.extract_if(.., |key, _| key.starts_with(layout.key_prefix)) {
                let decode_chunk = || -> Result<_> {
                    let payload = if ring_index == 0 { value } else { unwrap_payload(&value)? };
                    Ok((key[layout.key_prefix.len()..].parse()?, decode_events(&payload)?))
                };
                let (slot, events) =
                    decode_chunk().with_context(|| format!("the record {key:?} is corrupt"))?;
                let sequences = Vec::from_iter(events.iter().map(|event| event.sequence));
                log.rings[ring_index].extend((!sequences.is_empty()).then_some(Chunk { slot, sequences }));
                for event in events {
                    log.events.entry(event.sequence).or_insert(event);
                }
            }
            log.rings[ring_index].make_contiguous().sort_by_key(|chunk| chunk.sequences[0]);
        }
        let unmeasured = log.events.values().filter(|event| event.is_move() && event.pause_us.is_none());
        log.unmeasured_moves =
            unmeasured.filter_map(|event| Some((event.volume.clone()?, event.sequence))).collect();
        log.commit_events();
        Ok(log)
    }

    /// Numbers `events` and returns the writes that store them. They are visible after [`Self::commit_events`].
    pub fn stage_events(&mut self, events: &mut [Event], time_ms: u64) -> Vec<Write> {
        let mut changed_slots = BTreeSet::new();
        for (event, sequence) in events.iter_mut().zip(self.committed_sequence + 1..) {
            (event.sequence, event.time_ms) = (sequence, time_ms);
            if let Some(volume) = event.volume.as_ref().filter(|_| event.is_move()) {
                self.unmeasured_moves.insert(volume.clone(), sequence);
            }
            self.events.insert(sequence, event.clone().into());
            for ring_index in (0..LAYOUTS.len()).filter(|&index| (LAYOUTS[index].is_member)(event)) {
                changed_slots.insert((ring_index, self.append_to_ring(ring_index, sequence)));
            }
        }
        let mut writes = Vec::from_iter(
            changed_slots.iter().map(|&(ring_index, slot)| self.encode_chunk(ring_index, slot)),
        );
        while count_value_bytes(&writes) < MAX_AMENDED_BYTES
            && let Some(sequence) = self.amended_sequences.pop_first()
        {
            for (ring_index, ring) in self.rings.iter().enumerate() {
                let slot = find_chunk(ring, sequence).map(|index| ring[index].slot);
                let slot = slot.filter(|&slot| changed_slots.insert((ring_index, slot)));
                writes.extend(slot.map(|slot| self.encode_chunk(ring_index, slot)));
            }
        }
        writes
    }

    /// Returns the slot of the chunk that took `sequence`.
    fn append_to_ring(&mut self, ring_index: usize, sequence: u64) -> usize {
        let ring = &mut self.rings[ring_index];
        // Release 0.2.0 computes the slot of an event from its sequence number.
        let is_boundary = ring_index == 0 && sequence.is_multiple_of(CHUNK_LENGTH as u64);
        if let Some(chunk) =
            ring.back_mut().filter(|chunk| chunk.sequences.len() < CHUNK_LENGTH && !is_boundary)
        {
            chunk.sequences.push(sequence);
            return chunk.slot;
        }
        let slot_count = LAYOUTS[ring_index].min_event_count.div_ceil(CHUNK_LENGTH) + 1;
        let slot = ring.back().map_or(0, |chunk| (chunk.slot + 1) % slot_count);
        let replaced = ring.iter().position(|chunk| chunk.slot == slot).and_then(|index| ring.remove(index));
        ring.push_back(Chunk { slot, sequences: vec![sequence] });
        for sequence in replaced.into_iter().flat_map(|chunk| chunk.sequences) {
            if self.rings.iter().all(|ring| find_chunk(ring, sequence).is_none())
                && let Some(Event { volume: Some(volume), .. }) = self.events.remove(&sequence).as_deref()
                && self.unmeasured_moves.get(volume) == Some(&sequence)
            {
                self.unmeasured_moves.remove(volume);
            }
        }
        slot
    }

    fn encode_chunk(&self, ring_index: usize, slot: usize) -> Write {
        let chunk = self.rings[ring_index].iter().rfind(|chunk| chunk.slot == slot);
        let sequences = &chunk.expect("a changed slot has a chunk").sequences;
        let payload = encode_events(sequences.iter().map(|sequence| self.events[sequence].clone()).collect());
        let value = if ring_index == 0 { payload } else { wrap_payload(payload) };
        Write { key: format!("{}{slot}", LAYOUTS[ring_index].key_prefix), value: Some(value) }
    }

    pub fn commit_events(&mut self) {
        self.committed_sequence = self.events.last_key_value().map_or(0, |(&sequence, _)| sequence);
    }

    /// Adds `pause` to the event of its move. The store gets it with a coming transaction.
    pub fn record_pause(&mut self, pause: &Pause) {
        if let Some(event) =
            self.unmeasured_moves.get(&pause.volume_name).and_then(|id| self.events.get_mut(id))
            && pause.add_to_event(Arc::make_mut(event))
        {
            self.amended_sequences.insert(event.sequence);
            self.unmeasured_moves.remove(&pause.volume_name);
        }
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.committed_sequence
    }

    /// Applies the filters of `query` and its `after` parameter.
    pub fn iter_matches(&self, query: &EventQuery) -> impl DoubleEndedIterator<Item = &Event> {
        self.iter_after(query.after.unwrap_or(0)).filter(|event| query.matches(event))
    }

    /// Returns the next segment's events once `ARCHIVE_DELAY_COUNT` newer ones are committed.
    pub fn take_archivable_events(&mut self) -> Option<Vec<Arc<Event>>> {
        let last = self.committed_sequence.checked_sub(ARCHIVE_DELAY_COUNT)?;
        if last.saturating_sub(self.archived_sequence) < EVENTS_PER_SEGMENT as u64 {
            return None;
        }
        let events = self.events.range(self.archived_sequence + 1..=last).take(EVENTS_PER_SEGMENT);
        let events = Vec::from_iter(events.map(|(_, event)| event.clone()));
        self.archived_sequence = events.last()?.sequence;
        Some(events)
    }

    pub fn iter_after(&self, sequence: u64) -> impl DoubleEndedIterator<Item = &Event> {
        let last = self.committed_sequence;
        self.events
            .range((Bound::Excluded(sequence.min(last)), Bound::Included(last)))
            .map(|(_, event)| &**event)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use voldrain_reconciler::PauseKind;
    use voldrain_types::{Epoch, VolumeId};

    use super::*;

    fn build_event(kind: &str, actor: &str, volume: Option<&str>) -> Event {
        let volume = volume.map(str::to_owned);
        Event { kind: kind.into(), actor: actor.into(), volume, epoch: Some(2), ..Event::default() }
    }

    fn append_events(log: &mut EventLog, records: &mut Records, mut events: Vec<Event>) -> usize {
        let writes = log.stage_events(&mut events, 1);
        let write_count = writes.len();
        records.extend(writes.into_iter().map(|write| (write.key, write.value.unwrap())));
        log.commit_events();
        write_count
    }

    #[test]
    fn staged_events_are_invisible_until_committed() {
        let mut log = EventLog::default();
        log.stage_events(&mut [Event::default()], 1);
        assert_eq!(log.iter_after(0).count(), 0);
        log.commit_events();
        assert_eq!(log.iter_after(0).count(), 1);
        assert_eq!(log.iter_after(7).count(), 0);
    }

    #[test]
    fn reloading_a_wrapped_log_yields_the_newest_events_in_order() {
        let (mut log, mut records) = (EventLog::default(), Records::new());
        let mut total_count = 0;
        for event_count in [1, 62, 1, 256, 7, 200].into_iter().cycle().take(500) {
            let events = vec![build_event("switchover", "controller", Some("db")); event_count];
            assert!(append_events(&mut log, &mut records, events) <= 5);
            total_count += event_count as u64;
        }
        assert_eq!(records.len(), MAX_EVENT_COUNT.div_ceil(CHUNK_LENGTH) + 1);
        let reloaded = EventLog::extract_from(&mut records).unwrap();
        let kept_count = reloaded.events.len();
        assert!((MAX_EVENT_COUNT..=MAX_EVENT_COUNT + 2 * CHUNK_LENGTH).contains(&kept_count));
        let sequences = reloaded.iter_after(0).map(|event| event.sequence);
        assert!(sequences.eq(total_count - kept_count as u64 + 1..=total_count));
        assert_eq!(reloaded.events, log.events);
    }

    #[test]
    fn each_event_is_archived_once_before_its_ring_drops_it() {
        let (mut log, mut records, mut archived_sequences) =
            (EventLog::default(), Records::new(), Vec::new());
        for index in 0..200 {
            append_events(
                &mut log,
                &mut records,
                vec![build_event("switchover", "controller", Some("db")); 256],
            );
            // A leader fails before it has saved what it has taken.
            if index % 16 == 15 {
                log = EventLog::extract_from(&mut records.clone()).unwrap();
                log.archived_sequence = archived_sequences.last().copied().unwrap_or(0);
                continue;
            }
            archived_sequences
                .extend(log.take_archivable_events().iter().flatten().map(|event| event.sequence));
        }
        let archived_count = archived_sequences.len();
        assert!(archived_count + MAX_EVENT_COUNT > 200 * 256);
        assert!(archived_sequences.into_iter().eq(1..=archived_count as u64));
    }

    #[test]
    fn flood_of_one_class_displaces_no_event_of_another() {
        let classes = [
            build_event("rollout", "alice", None),
            build_event("create", "alice", Some("db")),
            build_event("node-offline", "controller", None),
            build_event("switchover", "controller", Some("db")),
        ];
        for flood in &classes {
            let (mut log, mut records) = (EventLog::default(), Records::new());
            append_events(&mut log, &mut records, classes.to_vec());
            for _ in 0..256 {
                append_events(&mut log, &mut records, vec![flood.clone(); 256]);
            }
            let reloaded = EventLog::extract_from(&mut records).unwrap();
            assert_eq!(reloaded.events, log.events);
            let oldest_kinds = reloaded.events.range(..=4).map(|(_, event)| &event.kind);
            let expected_kinds =
                classes[..3].iter().map(|event| &event.kind).filter(|kind| **kind != flood.kind);
            assert_eq!(Vec::from_iter(oldest_kinds), Vec::from_iter(expected_kinds));
        }
    }

    #[test]
    fn next_leader_adds_the_pause_to_the_event_of_its_epoch() {
        let (mut log, mut records) = (EventLog::default(), Records::new());
        append_events(&mut log, &mut records, vec![build_event("switchover", "alice", Some("db"))]);
        let mut log = EventLog::extract_from(&mut records.clone()).unwrap();
        for (epoch, duration_ms) in [(1, 5), (2, 7)] {
            log.record_pause(&Pause {
                volume: VolumeId(1),
                volume_name: "db".into(),
                epoch: Epoch(epoch),
                kind: PauseKind::Inherited,
                duration: Duration::from_millis(duration_ms),
            });
        }
        assert_eq!(append_events(&mut log, &mut records, Vec::new()), 2);
        let reloaded = EventLog::extract_from(&mut records).unwrap();
        assert_eq!(Vec::from_iter(reloaded.iter_after(0).map(|event| event.pause_us)), [Some(7000)]);
    }
}
