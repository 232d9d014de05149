//! The events that have left, or will soon leave, the event log. A segment's key is its last sequence number.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use voldrain_api::{Event, EventQuery};

use super::segment::{Contents, Segment, Segments, compress_items, hash_term};
use crate::store::events::{decode_events, encode_events};

pub const KEY_PREFIX: &str = "history/events/";
pub const EVENTS_PER_SEGMENT: usize = 4096;
const MAX_SIZE_BYTES: usize = 16 << 20;

pub fn add_events(segments: &mut Segments, events: Vec<Arc<Event>>) {
    let Some(last_sequence) = events.last().map(|event| event.sequence) else { return };
    let times = events.iter().map(|event| event.time_ms);
    let contents = Contents {
        first_ms: times.clone().min().unwrap_or_default(),
        last_ms: times.max().unwrap_or_default(),
        item_count: events.len() as u64,
        max_rank: 0,
        compressed_items: compress_items(&encode_events(events)),
    };
    segments.insert(last_sequence, contents);
    while segments.get_size_bytes() > MAX_SIZE_BYTES
        && let Some((&oldest, _)) = segments.by_key.first_key_value()
    {
        segments.remove(oldest);
    }
}

fn hash_terms(
    [node, volume, kind]: [Option<&str>; 3],
    has_volume: Option<bool>,
) -> impl Iterator<Item = u32> {
    let texts = [("node", node), ("volume", volume), ("kind", kind)].into_iter();
    texts.filter(|(_, text)| text.is_some()).map(hash_term).chain(has_volume.map(hash_term))
}

fn list_matches(segment: &Segment, query: &EventQuery) -> Vec<Event> {
    let texts = [&query.node, &query.volume, &query.kind].map(Option::as_deref);
    if !segment.overlaps(query.since_ms, query.until_ms)
        || !segment.may_have_terms(&Vec::from_iter(hash_terms(texts, query.has_volume)))
    {
        return Vec::new();
    }
    let events = segment.decode_items(|bytes| Ok(decode_events(bytes)?));
    segment.index_terms(events.iter().flat_map(|event| {
        let texts = [event.node.as_deref(), event.volume.as_deref(), Some(&*event.kind)];
        hash_terms(texts, Some(event.volume.is_some()))
    }));
    events.into_iter().filter(|event| query.matches(event)).map(Arc::unwrap_or_clone).collect()
}

/// See `History::list_events`. An event of `recent` wins, because it may have gained its pause.
pub fn list_events(
    segments: &BTreeMap<u64, Arc<Segment>>,
    query: &EventQuery,
    recent: Vec<Event>,
    count: usize,
) -> Vec<Event> {
    let mut events = BTreeMap::from_iter(recent.into_iter().map(|event| (event.sequence, event)));
    let mut segments = segments.range((Bound::Excluded(query.after.unwrap_or(0)), Bound::Unbounded));
    let is_newest_first = query.last.is_some();
    while let Some((&last_sequence, segment)) =
        if is_newest_first { segments.next_back() } else { segments.next() }
    {
        if is_newest_first && events.range(last_sequence..).count() >= count {
            break;
        }
        for event in list_matches(segment, query) {
            events.entry(event.sequence).or_insert(event);
        }
        if !is_newest_first && events.range(..=last_sequence).count() >= count {
            break;
        }
    }
    let skipped_count = if is_newest_first { events.len().saturating_sub(count) } else { 0 };
    events.into_values().skip(skipped_count).take(count).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::segment::RETENTION_MS;
    use super::*;
    use crate::store::Records;

    /// Returns switchovers of 45,000 volumes with names from the CSI driver, a millisecond apart.
    fn build_events(sequences: std::ops::Range<u64>) -> Vec<Arc<Event>> {
        let mut rng = StdRng::seed_from_u64(sequences.start);
        let build_event = |sequence: u64| {
            let uuid = uuid::Uuid::from_u128(StdRng::seed_from_u64(sequence % 45_000).random());
            let [source, destination] = [rng.random_range(0..300), rng.random_range(0..300)];
            Arc::new(Event {
                sequence,
                time_ms: sequence,
                kind: "switchover".into(),
                actor: "controller".into(),
                node: Some(format!("store-{destination}")),
                volume: Some(format!("pvc-{uuid}")),
                message: format!("target moves from store-{source} to store-{destination} for a drain"),
                epoch: Some(rng.random_range(2..100)),
                pause_us: Some(rng.random_range(500..20_000)),
            })
        };
        sequences.map(build_event).collect()
    }

    #[test]
    fn pages_of_segments_and_log_equal_those_of_all_events() {
        let (mut records, all) = (Records::new(), build_events(1..1001));
        let mut segments = Segments::extract_from(&mut records, KEY_PREFIX);
        all[..800].chunks(100).for_each(|events| add_events(&mut segments, events.to_vec()));
        let segments = segments.reload(&mut records);
        let filters = [
            EventQuery::default(),
            EventQuery { node: all[5].node.clone(), ..Default::default() },
            EventQuery { volume: all[150].volume.clone(), ..Default::default() },
            EventQuery {
                since_ms: Some(200),
                until_ms: Some(750),
                has_volume: Some(true),
                ..Default::default()
            },
            EventQuery { after: Some(300), kind: Some("switchover".into()), ..Default::default() },
        ];
        // The log has the newest events, and a few older ones.
        let log = Vec::from_iter(all.iter().filter(|event| event.sequence > 700 || event.sequence % 90 == 0));
        for (filter, count) in
            filters.iter().flat_map(|filter| [1, 100, 450, 2000].map(|count| (filter, count)))
        {
            for query in [filter.clone(), EventQuery { last: Some(count), ..filter.clone() }] {
                let select_page = |events: Vec<&Arc<Event>>| {
                    let matches = Vec::from_iter(events.into_iter().filter(|event| query.matches(event)));
                    let skipped_count = query.last.map_or(0, |count| matches.len().saturating_sub(count));
                    Vec::from_iter(
                        matches.into_iter().skip(skipped_count).take(count).map(|event| Event::clone(event)),
                    )
                };
                let expected = select_page(all.iter().collect());
                assert!(!expected.is_empty());
                assert!(
                    list_events(&segments.by_key, &query, select_page(log.clone()), count) == expected,
                    "{query:?}"
                );
            }
        }
    }

    #[test]
    fn flood_displaces_the_oldest_events_only_beyond_two_patch_nights_and_the_rest_expires() {
        let mut records = Records::new();
        let mut segments = Segments::extract_from(&mut records, KEY_PREFIX);
        let mut event_count = 0;
        while event_count == 0 || segments.by_key.contains_key(&(EVENTS_PER_SEGMENT as u64)) {
            add_events(
                &mut segments,
                build_events(event_count + 1..event_count + 1 + EVENTS_PER_SEGMENT as u64),
            );
            event_count += EVENTS_PER_SEGMENT as u64;
        }
        println!("{event_count} events fill {MAX_SIZE_BYTES} bytes");
        // A night moves each of 45,000 targets away and back.
        assert!(event_count > 4 * 45_000, "{event_count}");
        assert!(segments.reload(&mut records).get_size_bytes() <= MAX_SIZE_BYTES);
        segments.remove_expired(event_count + RETENTION_MS);
        assert_eq!(Vec::from_iter(segments.reload(&mut records).by_key.into_keys()), [event_count]);
    }
}
