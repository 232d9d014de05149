//! The long waits that nodes have reported: for each volume the newest few and the longest few of the last day.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use voldrain_api::{self as api, LongWaitQuery};
use voldrain_types::{LongWait, NodeId, WaitCause, WaitSource};

/// How many of a volume's newest waits are kept, and how many of its longest.
const WAIT_COUNT: usize = 4;
const MAX_PAUSE_COUNT: usize = 64;
const RETENTION: Duration = Duration::from_secs(24 * 3600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(super) struct ReportedWait {
    received_at: Instant,
    target_node: NodeId,
    wait: LongWait,
}

#[derive(Default)]
pub(super) struct WaitHistory {
    /// By volume name, oldest first.
    volumes: HashMap<String, Vec<ReportedWait>>,
    /// When each node did not run, in milliseconds since the Unix epoch, oldest first.
    pauses: BTreeMap<NodeId, VecDeque<Range<u64>>>,
    swept_at: Option<Instant>,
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
            let waits = self.volumes.entry(name).or_default();
            if waits.len() == 2 * WAIT_COUNT {
                let shortest = (0..=WAIT_COUNT).min_by_key(|index| get_rank(&waits[*index].wait));
                waits.remove(shortest.expect("the range is not empty"));
            }
            waits.push(ReportedWait { received_at: now, target_node, wait });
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
        let get_name = |node| names.get(&node).cloned().unwrap_or_else(|| format!("#{node}"));
        let describe_wait = |(volume, ReportedWait { target_node, wait, .. }): (&String, &ReportedWait)| {
            let source = self.refine_source(wait);
            let (target_node, node) = (get_name(*target_node), get_name(source.node));
            let (cause, message) = describe_cause(source.cause, &target_node, &node);
            api::LongWait {
                volume: volume.clone(),
                target_node,
                ended_at_ms: wait.ended_at_ms,
                duration_us: wait.duration.as_micros() as u64,
                is_read: wait.is_read,
                request_count: wait.request_count,
                cause,
                node,
                message,
            }
        };
        waits.into_iter().map(describe_wait).collect()
    }
}

pub(super) fn describe_cause(cause: WaitCause, target_node: &str, node: &str) -> (api::WaitCause, String) {
    match cause {
        WaitCause::Unknown => (api::WaitCause::Unknown, format!("an unknown cause on {node}")),
        WaitCause::RateLimit => (api::WaitCause::RateLimit, "the volume's rate limit".to_owned()),
        WaitCause::Memory => (api::WaitCause::Memory, format!("the buffer memory of {node}")),
        WaitCause::Host => (api::WaitCause::Host, format!("the host's data or its reply to {node}")),
        WaitCause::Activation => (api::WaitCause::Activation, format!("the target on {node} to serve")),
        WaitCause::Queue => (api::WaitCause::Queue, format!("other requests to {node}")),
        WaitCause::Disk => (api::WaitCause::Disk, format!("the disk of {node}")),
        WaitCause::Link => (api::WaitCause::Link, format!("the link from {target_node} to {node}")),
        WaitCause::Peer => (api::WaitCause::Peer, format!("the disk of {node} or the link to it")),
        WaitCause::Process => (api::WaitCause::Process, format!("the process of {node}, which did not run")),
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
    fn longest_wait_outlives_newer_ones_for_a_day() {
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
