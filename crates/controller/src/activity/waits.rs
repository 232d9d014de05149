//! The long waits that nodes have reported: for each volume the newest few and the longest few of the last hour.
//! `History` saves them for longer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use voldrain_api::{self as api, LongWaitQuery};
use voldrain_types::{LongWait, NodeId, WaitCause, WaitSource};

/// How many of a volume's newest waits are kept, and how many of its longest.
const WAIT_COUNT: usize = 4;
/// A volume at its rate limit waits all the time, so one such wait is saved in each such period.
const RATE_LIMIT_PERIOD_MS: u64 = 60_000;
const MAX_PAUSE_COUNT: usize = 64;
const RETENTION: Duration = Duration::from_secs(3600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(super) struct ReportedWait {
    received_at: Instant,
    target_node: NodeId,
    wait: LongWait,
    needs_saving: bool,
}

#[derive(Default)]
pub(super) struct WaitHistory {
    /// By volume name, oldest first.
    volumes: HashMap<String, Vec<ReportedWait>>,
    /// When each node did not run, in milliseconds since the Unix epoch, oldest first.
    pauses: BTreeMap<NodeId, VecDeque<Range<u64>>>,
    swept_at: Option<Instant>,
    /// Has at least the volumes with a wait that needs saving.
    unsaved_volumes: HashSet<String>,
}

fn get_time_range(wait: &LongWait) -> Range<u64> {
    wait.ended_at_ms.saturating_sub(wait.duration.as_millis() as u64)..wait.ended_at_ms
}

/// Orders by duration. Waits behind a rate limit are intended, so they are below all others.
fn get_rank(wait: &LongWait) -> (bool, Duration) {
    (wait.source.cause != WaitCause::RateLimit, wait.duration)
}

impl WaitHistory {
    pub fn add_waits(&mut self, now: Instant, target_node: NodeId, waits: Vec<LongWait>) {
        if self.swept_at.is_none_or(|time| now >= time + SWEEP_INTERVAL) {
            self.swept_at = Some(now);
            self.volumes.retain(|_, waits| {
                waits.retain(|reported| now < reported.received_at + RETENTION);
                !waits.is_empty()
            });
        }
        for mut wait in waits {
            let Some(name) = wait.volume_name.take() else {
                let pauses = self.pauses.entry(target_node).or_default();
                pauses.drain(..(pauses.len() + 1).saturating_sub(MAX_PAUSE_COUNT));
                pauses.push_back(get_time_range(&wait));
                continue;
            };
            self.unsaved_volumes.insert(name.clone());
            let waits = self.volumes.entry(name).or_default();
            let find_period = |wait: &LongWait| {
                (wait.source.cause == WaitCause::RateLimit).then_some(wait.ended_at_ms / RATE_LIMIT_PERIOD_MS)
            };
            let needs_saving = find_period(&wait)
                .is_none_or(|period| waits.iter().all(|other| find_period(&other.wait) != Some(period)));
            if waits.len() == 2 * WAIT_COUNT {
                let shortest = (0..=WAIT_COUNT).min_by_key(|index| get_rank(&waits[*index].wait));
                waits.remove(shortest.expect("the range is not empty"));
            }
            waits.push(ReportedWait { received_at: now, target_node, wait, needs_saving });
        }
    }

    pub fn remove_volume(&mut self, name: &str) {
        self.volumes.remove(name);
    }

    /// A target cannot tell a node that does not run from its link or its disk, but that node reports its pauses.
    fn refine_source(&self, wait: &LongWait) -> WaitSource {
        let (time, WaitSource { cause, node }) = (get_time_range(wait), wait.source);
        let pauses = self.pauses.get(&node).into_iter().flatten();
        // The shards of a node report the same pause.
        let paused_ms =
            pauses.map(|pause| pause.end.min(time.end).saturating_sub(pause.start.max(time.start))).max();
        let is_paused =
            matches!(cause, WaitCause::Queue | WaitCause::Disk | WaitCause::Link | WaitCause::Peer)
                && paused_ms.is_some_and(|paused_ms| paused_ms > (time.end - time.start) / 2);
        WaitSource { cause: if is_paused { WaitCause::Process } else { cause }, node }
    }

    /// Returns the `limit` highest-ranked waits that match `query`, with the nodes' names from `names`.
    pub fn list_waits(
        &self,
        query: &LongWaitQuery,
        limit: usize,
        names: &BTreeMap<NodeId, String>,
    ) -> Vec<api::LongWait> {
        let volumes = match &query.volume {
            Some(name) => Vec::from_iter(self.volumes.get_key_value(name)),
            None => Vec::from_iter(&self.volumes),
        };
        let waits = volumes.into_iter().flat_map(|(name, waits)| waits.iter().map(move |wait| (name, wait)));
        let mut waits = Vec::from_iter(waits.filter(|(_, ReportedWait { wait, .. })| {
            query.since_ms.is_none_or(|time| wait.ended_at_ms >= time)
                && query.until_ms.is_none_or(|time| get_time_range(wait).start <= time)
                && (query.node.is_none() || query.node.as_ref() == names.get(&wait.source.node))
        }));
        let get_key = |(name, reported): &(_, &ReportedWait)| (Reverse(get_rank(&reported.wait)), *name);
        if waits.len() > limit {
            waits.select_nth_unstable_by_key(limit, get_key);
            waits.truncate(limit);
        }
        waits.sort_unstable_by_key(get_key);
        waits.into_iter().map(|(volume, reported)| self.describe_wait(volume, reported, names)).collect()
    }

    /// Returns the `limit` highest-ranked waits that have arrived by `time` and that no earlier call has returned.
    pub fn take_unsaved_waits(
        &mut self,
        time: Instant,
        limit: usize,
        names: &BTreeMap<NodeId, String>,
    ) -> Vec<api::LongWait> {
        let volumes = &self.volumes;
        (self.unsaved_volumes)
            .retain(|name| volumes.get(name).is_some_and(|waits| waits.iter().any(|wait| wait.needs_saving)));
        let mut candidates = Vec::from_iter(self.unsaved_volumes.iter().flat_map(|name| {
            let waits = volumes[name].iter().enumerate();
            let due_waits =
                waits.filter(|(_, reported)| reported.needs_saving && reported.received_at <= time);
            due_waits.map(move |(index, reported)| (Reverse(get_rank(&reported.wait)), name, index))
        }));
        if candidates.len() > limit {
            candidates.select_nth_unstable(limit);
            candidates.truncate(limit);
        }
        let mut waits = Vec::new();
        for (_, name, index) in candidates {
            self.volumes.get_mut(name).expect("a candidate has a volume")[index].needs_saving = false;
            waits.push(self.describe_wait(name, &self.volumes[name][index], names));
        }
        waits
    }

    fn describe_wait(
        &self,
        volume: &str,
        reported: &ReportedWait,
        names: &BTreeMap<NodeId, String>,
    ) -> api::LongWait {
        let get_name = |node| names.get(&node).cloned().unwrap_or_else(|| format!("#{node}"));
        let (wait, source) = (&reported.wait, self.refine_source(&reported.wait));
        let (target_node, node) = (get_name(reported.target_node), get_name(source.node));
        let cause = convert_cause(source.cause);
        api::LongWait {
            volume: volume.to_owned(),
            message: describe_wait_cause(cause, &target_node, &node),
            target_node,
            ended_at_ms: wait.ended_at_ms,
            duration_us: wait.duration.as_micros() as u64,
            is_read: wait.is_read,
            request_count: wait.request_count,
            cause,
            node,
        }
    }
}

pub(super) fn convert_cause(cause: WaitCause) -> api::WaitCause {
    match cause {
        WaitCause::Unknown => api::WaitCause::Unknown,
        WaitCause::RateLimit => api::WaitCause::RateLimit,
        WaitCause::Memory => api::WaitCause::Memory,
        WaitCause::Host => api::WaitCause::Host,
        WaitCause::Activation => api::WaitCause::Activation,
        WaitCause::Queue => api::WaitCause::Queue,
        WaitCause::Disk => api::WaitCause::Disk,
        WaitCause::Link => api::WaitCause::Link,
        WaitCause::Peer => api::WaitCause::Peer,
        WaitCause::Process => api::WaitCause::Process,
    }
}

pub fn describe_wait_cause(cause: api::WaitCause, target_node: &str, node: &str) -> String {
    match cause {
        api::WaitCause::Unknown => format!("an unknown cause on {node}"),
        api::WaitCause::RateLimit => "the volume's rate limit".to_owned(),
        api::WaitCause::Memory => format!("the buffer memory of {node}"),
        api::WaitCause::Host => format!("the host's data or its reply to {node}"),
        api::WaitCause::Activation => format!("the target on {node} to serve"),
        api::WaitCause::Queue => format!("other requests to {node}"),
        api::WaitCause::Disk => format!("the disk of {node}"),
        api::WaitCause::Link => format!("the link from {target_node} to {node}"),
        api::WaitCause::Peer => format!("the disk of {node} or the link to it"),
        api::WaitCause::Process => format!("the process of {node}, which did not run"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_wait(name: Option<&str>, ended_at_ms: u64, duration_ms: u64, cause: WaitCause) -> LongWait {
        LongWait {
            volume_name: name.map(str::to_owned),
            ended_at_ms,
            duration: Duration::from_millis(duration_ms),
            source: WaitSource { cause, node: NodeId(2) },
            ..Default::default()
        }
    }

    fn list_waits(history: &WaitHistory, query: LongWaitQuery) -> Vec<(u64, api::WaitCause)> {
        let waits = history.list_waits(&query, 20, &BTreeMap::new());
        waits.iter().map(|wait| (wait.duration_us / 1000, wait.cause)).collect()
    }

    #[test]
    fn longest_wait_outlives_newer_ones_until_it_expires() {
        let (mut history, now) = (WaitHistory::default(), Instant::now());
        let limited_waits =
            (1..100).map(|index| build_wait(Some("a"), index * 10_000, 8000, WaitCause::RateLimit));
        let waits = [build_wait(Some("a"), 1000, 300, WaitCause::Disk)].into_iter().chain(limited_waits);
        history.add_waits(now, NodeId(1), waits.collect());
        let waits = list_waits(&history, LongWaitQuery::default());
        assert_eq!((waits.len(), waits[0]), (2 * WAIT_COUNT, (300, api::WaitCause::Disk)));
        assert_eq!(
            list_waits(&history, LongWaitQuery { until_ms: Some(700), ..Default::default() }).len(),
            1
        );
        assert_eq!(
            list_waits(&history, LongWaitQuery { since_ms: Some(980_000), ..Default::default() }).len(),
            2
        );
        history.add_waits(now + RETENTION, NodeId(1), Vec::new());
        assert!(history.volumes.is_empty());
    }

    #[test]
    fn each_settled_wait_is_saved_once_longest_first_and_a_rate_limit_once_a_minute() {
        let (mut history, now) = (WaitHistory::default(), Instant::now());
        let limited = [1000, 3000, 61_000]
            .map(|end| build_wait(Some("a"), end, 500 + end / 1000, WaitCause::RateLimit));
        history.add_waits(now, NodeId(1), limited.into());
        history.add_waits(now, NodeId(1), vec![build_wait(Some("b"), 1000, 200, WaitCause::Disk)]);
        history.add_waits(
            now + SWEEP_INTERVAL,
            NodeId(1),
            vec![build_wait(Some("b"), 9000, 900, WaitCause::Disk)],
        );
        let mut take_duration = |time| {
            history.take_unsaved_waits(time, 1, &BTreeMap::new()).pop().map(|wait| wait.duration_us / 1000)
        };
        assert_eq!([now; 4].map(&mut take_duration), [Some(200), Some(561), Some(501), None]);
        assert_eq!([now + SWEEP_INTERVAL; 2].map(take_duration), [Some(900), None]);
    }

    #[test]
    fn pause_of_the_peer_replaces_its_link_as_the_cause() {
        let (mut history, now) = (WaitHistory::default(), Instant::now());
        let waits = [(1000, 400), (5000, 300)]
            .map(|(end, duration)| build_wait(Some("a"), end, duration, WaitCause::Link));
        history.add_waits(now, NodeId(1), waits.into());
        history.add_waits(now, NodeId(2), vec![build_wait(None, 990, 350, WaitCause::Process)]);
        let expected = [(400, api::WaitCause::Process), (300, api::WaitCause::Link)];
        assert_eq!(list_waits(&history, LongWaitQuery::default()), expected);
    }
}
