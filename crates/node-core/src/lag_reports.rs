//! Limits what a node asks of the leader, however many of its members are late.
//!
//! One message with requests is unanswered at a time, and later requests are batched behind it. Messages and requests
//! each have a budget. A request without one waits, oldest first, and its target withdraws it when the member answers.
//! So on a noisy network the budget goes to the longest stalls. A message that the leader answers late costs more, so
//! the requests of a whole fleet cannot keep a queue ahead of its heartbeats. A report without a request waits for the
//! next heartbeat or status report.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::control::NodeMessage;
use voldrain_types::{LagReport, Timestamp, VolumeId};

/// After its burst, a node waits for verdicts for at most one part in this many of the time.
const ROUND_TRIP_COST_FACTOR: u32 = 5;
/// One stall of the leader must leave most of the burst.
const MAX_MESSAGE_COST: Duration = Duration::from_secs(1);

/// Gains a token every `INTERVAL_MS`, up to `CAPACITY`.
#[derive(Default)]
struct TokenBucket<const INTERVAL_MS: u64, const CAPACITY: u32> {
    /// When all tokens will have returned.
    refilled_at: Timestamp,
}

impl<const INTERVAL_MS: u64, const CAPACITY: u32> TokenBucket<INTERVAL_MS, CAPACITY> {
    const INTERVAL: Duration = Duration::from_millis(INTERVAL_MS);

    fn get_next_token_time(&self) -> Timestamp {
        self.refilled_at.saturating_sub(Self::INTERVAL * (CAPACITY - 1))
    }

    fn take_token(&mut self, now: Timestamp) -> bool {
        let has_token = self.get_next_token_time() <= now;
        if has_token {
            self.refilled_at = self.refilled_at.max(now) + Self::INTERVAL;
        }
        has_token
    }

    /// Raises the cost of the last token to `cost`, if that is more than `INTERVAL`.
    fn raise_cost(&mut self, cost: Duration) {
        self.refilled_at += cost.saturating_sub(Self::INTERVAL);
    }
}

#[derive(Default)]
pub(crate) struct LagReports {
    /// The latest report of each volume, and its position in the order of arrival.
    unsent: BTreeMap<VolumeId, (u64, LagReport)>,
    arrival_count: u64,
    /// When the unanswered message was sent.
    requested_at: Option<Timestamp>,
    message_budget: TokenBucket<50, 100>,
    /// The budget's capacity covers all targets of a node whose own disk stalls twice.
    request_budget: TokenBucket<5, 400>,
}

impl LagReports {
    /// Call it for each new stream. The shards then report again.
    pub fn discard_reports(&mut self) {
        self.unsent.clear();
        self.requested_at = None;
    }

    pub fn add_reports(&mut self, reports: Vec<LagReport>) {
        for report in reports {
            self.arrival_count += 1;
            self.unsent.insert(report.volume, (self.arrival_count, report));
        }
    }

    pub fn handle_verdicts(&mut self, now: Timestamp) {
        let round_trip = now.saturating_sub(self.requested_at.take().unwrap_or(now));
        self.message_budget.raise_cost((round_trip * ROUND_TRIP_COST_FACTOR).min(MAX_MESSAGE_COST));
    }

    fn iter_requests(&self) -> impl Iterator<Item = &(u64, LagReport)> {
        self.unsent.values().filter(|(_, report)| report.requested_node.is_some())
    }

    /// Returns when the budget allows the next message with requests, if any waits for nothing else.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        (self.requested_at.is_none() && self.iter_requests().next().is_some())
            .then(|| self.message_budget.get_next_token_time().max(self.request_budget.get_next_token_time()))
    }

    /// Returns the message to send, if a request is due, or if `should_flush` and there is another report.
    pub fn take_message(&mut self, now: Timestamp, should_flush: bool) -> Option<NodeMessage> {
        let mut reports = Vec::new();
        if self.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            self.requested_at = self.message_budget.take_token(now).then_some(now);
            let mut requests =
                Vec::from_iter(self.iter_requests().map(|(index, report)| (*index, report.volume)));
            requests.sort_unstable();
            let admitted = requests.into_iter().take_while(|_| self.request_budget.take_token(now));
            reports.extend(admitted.filter_map(|(_, volume)| Some(self.unsent.remove(&volume)?.1)));
        }
        if should_flush || !reports.is_empty() {
            let others = self.unsent.extract_if(.., |_, (_, report)| report.requested_node.is_none());
            reports.extend(others.map(|(_, (_, report))| report));
        }
        (!reports.is_empty()).then_some(NodeMessage::LagReports { reports })
    }
}

#[cfg(test)]
mod tests {
    use voldrain_types::NodeId;

    use super::*;

    fn build_reports(volumes: std::ops::Range<u64>, requested_node: Option<NodeId>) -> Vec<LagReport> {
        Vec::from_iter(volumes.map(|volume| LagReport {
            volume: VolumeId(volume),
            epoch: Default::default(),
            membership_version: Default::default(),
            counter: 1,
            lagging_nodes: Vec::new(),
            requested_node,
        }))
    }

    /// Returns the number of reports in the next message, and the volumes of its requests.
    fn take_requests(queue: &mut LagReports, now: Timestamp, should_flush: bool) -> (usize, Vec<u64>) {
        let Some(NodeMessage::LagReports { reports }) = queue.take_message(now, should_flush) else {
            return (0, Vec::new());
        };
        let requests = reports.iter().filter(|report| report.requested_node.is_some());
        (reports.len(), requests.map(|report| report.volume.0).collect())
    }

    #[test]
    fn requests_are_batched_behind_an_unanswered_message() {
        let mut queue = LagReports::default();
        queue.add_reports(build_reports(0..1, Some(NodeId(1))));
        assert_eq!(take_requests(&mut queue, Timestamp::ZERO, false), (1, vec![0]));
        queue.add_reports([build_reports(1..4, Some(NodeId(1))), build_reports(4..6, None)].concat());
        assert_eq!(take_requests(&mut queue, Timestamp::ZERO, false), (0, vec![]));
        assert_eq!(take_requests(&mut queue, Timestamp::ZERO, true), (2, vec![]));
        queue.handle_verdicts(Timestamp::ZERO);
        assert_eq!(take_requests(&mut queue, Timestamp::ZERO, false), (3, vec![1, 2, 3]));
    }

    #[test]
    fn requests_beyond_the_budget_wait_oldest_first_unless_they_are_withdrawn() {
        let mut queue = LagReports::default();
        queue.add_reports([100..510, 0..100].map(|volumes| build_reports(volumes, Some(NodeId(1)))).concat());
        assert_eq!(take_requests(&mut queue, Timestamp::ZERO, false), (400, Vec::from_iter(100..500)));
        queue.handle_verdicts(Timestamp::ZERO);
        queue.add_reports(build_reports(500..509, None));
        assert_eq!(queue.get_next_deadline(), Some(Duration::from_millis(5)));
        assert_eq!(take_requests(&mut queue, Duration::from_millis(15), false), (12, vec![509, 0, 1]));
    }

    #[test]
    fn node_sends_twenty_messages_with_requests_a_second_after_its_burst() {
        let mut queue = LagReports::default();
        let mut count_messages = |times_ms: std::ops::Range<u64>| {
            let is_sent = |time_ms: &u64| {
                queue.add_reports(build_reports(0..1, Some(NodeId(1))));
                queue.handle_verdicts(Duration::from_millis(*time_ms));
                queue.take_message(Duration::from_millis(*time_ms), false).is_some()
            };
            times_ms.filter(is_sent).count()
        };
        assert_eq!([0..1000, 1000..2000].map(&mut count_messages), [119, 20]);
    }

    #[test]
    fn node_sends_fewer_messages_to_a_leader_that_answers_late() {
        for (round_trip_ms, expected_count) in [(5, 200), (20, 100), (100, 20), (500, 10)] {
            let (mut queue, mut answer_time_ms) = (LagReports::default(), 0);
            let mut count_messages = |times_ms: std::ops::Range<u64>| {
                let is_sent = |time_ms: &u64| {
                    let now = Duration::from_millis(*time_ms);
                    if *time_ms == answer_time_ms {
                        queue.handle_verdicts(now);
                    }
                    queue.add_reports(build_reports(0..1, Some(NodeId(1))));
                    queue
                        .take_message(now, false)
                        .inspect(|_| answer_time_ms = time_ms + round_trip_ms)
                        .is_some()
                };
                times_ms.filter(is_sent).count()
            };
            let [_, count] = [0..20_000, 20_000..30_000].map(&mut count_messages);
            assert_eq!(count, expected_count, "round trip of {round_trip_ms} ms");
        }
    }
}
