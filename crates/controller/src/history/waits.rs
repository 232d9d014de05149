//! Saved long waits. New ones extend the last segment until it has `OPEN_WAIT_COUNT`. Beyond `MAX_SEGMENT_COUNT`, two
//! neighbours are merged, without loss if possible, and otherwise the two that cover the shortest time. So a flood
//! thins out itself, and leaves the rest of the week whole.

use std::cmp::Reverse;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use voldrain_api::{LongWait, LongWaitQuery, WaitCause};
use voldrain_schema::Schema;
use voldrain_types::VolumeId;

use super::segment::{Contents, Segment, Segments, compress_items, hash_term};
use crate::activity::describe_wait_cause;

pub const KEY_PREFIX: &str = "history/waits/";
/// The most waits in one transaction. The others follow later.
pub const MAX_SAVED_WAIT_COUNT: usize = 2 * MAX_SEGMENT_WAIT_COUNT;
/// Each new wait rewrites the last segment, so that stays small.
const OPEN_WAIT_COUNT: u64 = 128;
const MAX_SEGMENT_WAIT_COUNT: usize = 1024;
const MAX_SEGMENT_COUNT: usize = if cfg!(test) { 32 } else { 768 };
/// Waits expire by segment, so none covers much more than this, unless a merge has no alternative.
const MAX_SPAN_MS: u64 = 86_400_000;

/// A `LongWait` that a later volume of the same name does not inherit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SavedWait {
    pub volume: VolumeId,
    target_node: String,
    ended_at_ms: u64,
    duration_us: u64,
    is_read: bool,
    request_count: u64,
    /// The text of a `WaitCause`.
    cause: String,
    node: String,
}

struct WaitList {
    waits: Vec<SavedWait>,
}

mod schema {
    voldrain_schema::define_schema! {
        message WaitList for super::WaitList {
            1 => waits: Vec<SavedWait>,
        }

        message SavedWait for super::SavedWait {
            1 => volume: u64,
            2 => target_node: String,
            3 => ended_at_ms: u64,
            4 => duration_us: u64,
            5 => is_read: bool,
            6 => request_count: u64,
            7 => cause: String,
            8 => node: String,
        }
    }
}

impl SavedWait {
    pub fn new(volume: VolumeId, wait: LongWait) -> Self {
        let LongWait { target_node, ended_at_ms, duration_us, is_read, request_count, cause, node, .. } =
            wait;
        Self {
            volume,
            target_node,
            ended_at_ms,
            duration_us,
            is_read,
            request_count,
            cause: cause.to_string(),
            node,
        }
    }

    pub fn describe(&self, volume_name: String) -> LongWait {
        let Self { target_node, ended_at_ms, duration_us, is_read, request_count, node, .. } = self.clone();
        let cause = self.cause.parse().unwrap_or(WaitCause::Unknown);
        let message = describe_wait_cause(cause, &target_node, &node);
        LongWait {
            volume: volume_name,
            target_node,
            ended_at_ms,
            duration_us,
            is_read,
            request_count,
            cause,
            node,
            message,
        }
    }

    fn get_start_ms(&self) -> u64 {
        self.ended_at_ms.saturating_sub(self.duration_us / 1000)
    }

    fn is_rate_limited(&self) -> bool {
        self.cause == WaitCause::RateLimit.as_str()
    }

    /// Orders by duration. Waits behind a rate limit are intended, so they are below all others.
    fn get_rank(&self) -> u64 {
        self.duration_us.min(u64::MAX >> 1) | u64::from(!self.is_rate_limited()) << 63
    }
}

fn decode_waits(segment: &Segment) -> Vec<SavedWait> {
    segment.decode_items(|bytes| Ok(schema::WaitList::decode_value(bytes).map(|list: WaitList| list.waits)?))
}

/// Sorts by descending rank, and keeps one of the copies of a wait that a node has reported to two leaders.
fn rank_waits(waits: &mut Vec<SavedWait>) {
    let get_key = |wait: &SavedWait| (Reverse(wait.get_rank()), wait.volume, wait.ended_at_ms, wait.is_read);
    waits.sort_by_key(get_key);
    waits.dedup_by_key(|wait| get_key(wait));
}

/// Of too many `waits`, it keeps each volume's longest before any volume's second.
fn build_contents(mut waits: Vec<SavedWait>) -> Contents {
    rank_waits(&mut waits);
    let max_rank = waits.first().map_or(0, SavedWait::get_rank);
    let mut volumes = FxHashSet::default();
    let mut waits = Vec::from_iter(waits.into_iter().map(|wait| (!volumes.insert(wait.volume), wait)));
    waits.sort_by_key(|(is_repetition, wait)| (wait.is_rate_limited(), *is_repetition));
    let mut waits = Vec::from_iter(waits.into_iter().map(|(_, wait)| wait).take(MAX_SEGMENT_WAIT_COUNT));
    waits.sort_by_key(|wait| wait.ended_at_ms);
    Contents {
        first_ms: waits.iter().map(SavedWait::get_start_ms).min().unwrap_or_default(),
        last_ms: waits.last().map_or(0, |wait| wait.ended_at_ms),
        item_count: waits.len() as u64,
        max_rank,
        compressed_items: compress_items(&schema::WaitList::encode_value(&WaitList { waits })),
    }
}

pub fn add_waits(segments: &mut Segments, mut waits: Vec<SavedWait>) {
    let Some(last_ms) = waits.iter().map(|wait| wait.ended_at_ms).max() else { return };
    let mut first_key = 0;
    if let Some((&key, last)) = segments.by_key.last_key_value() {
        let is_open = last.contents.item_count < OPEN_WAIT_COUNT
            && last_ms.abs_diff(last.contents.first_ms) < MAX_SPAN_MS;
        if is_open {
            waits.extend(decode_waits(last));
        }
        first_key = key + u64::from(!is_open);
    }
    waits.sort_by_key(|wait| wait.ended_at_ms);
    for (key, waits) in (first_key..).zip(waits.chunks(MAX_SEGMENT_WAIT_COUNT)) {
        segments.insert(key, build_contents(waits.to_vec()));
    }
    while segments.by_key.len() > MAX_SEGMENT_COUNT {
        merge_neighbours(segments);
    }
}

fn merge_neighbours(segments: &mut Segments) {
    let pairs = segments.by_key.iter().zip(segments.by_key.iter().skip(1));
    let pair = pairs.min_by_key(|((_, first), (_, second))| {
        let (first, second) = (&first.contents, &second.contents);
        let span_ms = first.last_ms.max(second.last_ms).saturating_sub(first.first_ms.min(second.first_ms));
        let is_lossy = first.item_count.saturating_add(second.item_count) > MAX_SEGMENT_WAIT_COUNT as u64;
        (span_ms > MAX_SPAN_MS, is_lossy, span_ms)
    });
    let ((&first_key, first), (&second_key, second)) = pair.expect("there are several segments");
    let contents = build_contents([decode_waits(first), decode_waits(second)].concat());
    segments.insert(first_key, contents);
    segments.remove(second_key);
}

/// Returns the `limit` highest-ranked of `recent` and of the saved waits that match `query`. `volume` stands for
/// `query.volume`, and `is_selected` must imply it.
pub fn list_waits(
    mut segments: Vec<Arc<Segment>>,
    query: &LongWaitQuery,
    volume: Option<VolumeId>,
    is_selected: impl Fn(VolumeId) -> bool,
    recent: Vec<SavedWait>,
    limit: usize,
) -> Vec<SavedWait> {
    let hashes = Vec::from_iter(volume.map(hash_term).into_iter().chain(query.node.as_ref().map(hash_term)));
    segments.retain(|segment| {
        segment.overlaps(query.since_ms, query.until_ms) && segment.may_have_terms(&hashes)
    });
    segments.sort_by_key(|segment| Reverse(segment.contents.max_rank));
    let mut waits = recent;
    rank_waits(&mut waits);
    for segment in segments {
        let min_rank = waits.get(limit.saturating_sub(1)).map(SavedWait::get_rank);
        if min_rank >= Some(segment.contents.max_rank) {
            break;
        }
        let saved = decode_waits(&segment);
        segment.index_terms(saved.iter().flat_map(|wait| [hash_term(wait.volume), hash_term(&wait.node)]));
        waits.extend(saved.into_iter().filter(|wait| {
            Some(wait.get_rank()) > min_rank
                && is_selected(wait.volume)
                && query.node.as_ref().is_none_or(|node| *node == wait.node)
                && query.since_ms.is_none_or(|time| wait.ended_at_ms >= time)
                && query.until_ms.is_none_or(|time| wait.get_start_ms() <= time)
        }));
        rank_waits(&mut waits);
        waits.truncate(limit);
    }
    waits
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::store::{Records, count_value_bytes};

    const HOUR_MS: u64 = 3_600_000;

    fn build_wait(volume: u64, ended_at_ms: u64, duration_ms: u64) -> SavedWait {
        SavedWait {
            volume: VolumeId(volume),
            target_node: format!("store-{}", volume % 300),
            ended_at_ms,
            duration_us: duration_ms * 1000 + ended_at_ms % 997,
            request_count: 1,
            cause: "disk".into(),
            node: format!("store-{}", volume % 7),
            is_read: false,
        }
    }

    fn query_waits(
        segments: &Segments,
        query: LongWaitQuery,
        volume: Option<u64>,
        limit: usize,
    ) -> Vec<SavedWait> {
        let (all, volume) = (segments.by_key.values().cloned().collect(), volume.map(VolumeId));
        list_waits(all, &query, volume, |id| volume.is_none_or(|volume| volume == id), Vec::new(), limit)
    }

    #[test]
    fn flood_stays_bounded_keeps_its_longest_wait_and_displaces_no_quiet_time() {
        let (mut records, mut rng) = (Records::new(), StdRng::seed_from_u64(1));
        let mut segments = Segments::extract_from(&mut records, KEY_PREFIX);
        let quiet_waits = Vec::from_iter((1..100).map(|hour| build_wait(1, hour * HOUR_MS, 100)));
        quiet_waits.iter().for_each(|wait| add_waits(&mut segments, vec![wait.clone()]));
        let longest = build_wait(2, 200 * HOUR_MS + 10_000, 9000);
        for time_ms in (0..100).map(|index| 200 * HOUR_MS + index * 2000) {
            let mut waits = Vec::from_iter((1..MAX_SAVED_WAIT_COUNT).map(|_| {
                let ended_at_ms = time_ms - rng.random_range(0..2000);
                build_wait(rng.random_range(2..45_000), ended_at_ms, rng.random_range(200..2000))
            }));
            waits.extend((time_ms == longest.ended_at_ms).then(|| longest.clone()));
            add_waits(&mut segments, waits);
            let previous_records = records.clone();
            segments.reload(&mut records);
            let changed = records.iter().filter(|(key, value)| previous_records.get(*key) != Some(value));
            assert!(changed.map(|(_, value)| value.len()).sum::<usize>() < 96 << 10);
        }
        let mut segments = segments.reload(&mut records);
        println!("{} segments have {} bytes", records.len(), segments.get_size_bytes());
        assert_eq!(records.len(), MAX_SEGMENT_COUNT);
        assert_eq!(query_waits(&segments, LongWaitQuery::default(), None, 1), [longest]);
        let mut kept_waits = query_waits(&segments, LongWaitQuery::default(), Some(1), 1000);
        kept_waits.sort_by_key(|wait| wait.ended_at_ms);
        assert_eq!(kept_waits, quiet_waits);

        add_waits(&mut segments, Vec::new());
        assert_eq!(count_value_bytes(&segments.take_writes()), 0);
    }

    #[test]
    fn queries_equal_a_search_of_all_waits_without_repeated_reports() {
        let mut rng = StdRng::seed_from_u64(2);
        let mut segments = Segments::extract_from(&mut Records::new(), KEY_PREFIX);
        let mut all =
            Vec::from_iter((1..3000).map(|second| {
                build_wait(rng.random_range(1..500), second * 1000, rng.random_range(100..5000))
            }));
        all.chunks(50)
            .chain(all.chunks(50).take(3))
            .for_each(|waits| add_waits(&mut segments, waits.to_vec()));
        rank_waits(&mut all);
        for _ in 0..200 {
            let since_ms = rng.random_bool(0.5).then(|| rng.random_range(0..1_500_000));
            let until_ms = rng.random_bool(0.5).then(|| rng.random_range(1_500_000..3_000_000));
            let (volume, node) =
                (rng.random_bool(0.5).then(|| rng.random_range(1..500)), rng.random_bool(0.3));
            let expected = all.iter().filter(|wait| {
                volume.is_none_or(|volume| wait.volume.0 == volume)
                    && (!node || wait.node == "store-3")
                    && Some(wait.ended_at_ms) >= since_ms
                    && wait.get_start_ms() <= until_ms.unwrap_or(u64::MAX)
            });
            let query = LongWaitQuery {
                since_ms,
                until_ms,
                node: node.then(|| "store-3".into()),
                ..Default::default()
            };
            assert_eq!(query_waits(&segments, query, volume, 20), Vec::from_iter(expected.take(20).cloned()));
        }
    }
}
