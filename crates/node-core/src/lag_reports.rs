//! Limits what a node asks of the leader, however many of its members are late.
//!
//! One message with requests is unanswered at a time, and later requests are batched behind it. Each request costs a
//! token. A report without a request waits for the next heartbeat or status report.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::control::NodeMessage;
use voldrain_types::{DemotionVerdict, LagReport, Timestamp, VolumeId};

/// One token is added in this time.
const TOKEN_INTERVAL: Duration = Duration::from_millis(50);
/// Covers all targets of a node whose own disk stalls.
const MAX_TOKEN_COUNT: u32 = 200;

#[derive(Default)]
pub(crate) struct LagReports {
    unsent: BTreeMap<VolumeId, LagReport>,
    is_awaiting_verdicts: bool,
    /// When all tokens will have returned.
    refilled_at: Timestamp,
}

impl LagReports {
    /// Call it for each new stream. The shards then report again.
    pub fn discard_reports(&mut self) {
        self.unsent.clear();
        self.is_awaiting_verdicts = false;
    }

    pub fn add_reports(&mut self, reports: Vec<LagReport>) {
        self.unsent.extend(reports.into_iter().map(|report| (report.volume, report)));
    }

    pub fn handle_verdicts(&mut self) {
        self.is_awaiting_verdicts = false;
    }

    fn take_token(&mut self, now: Timestamp) -> bool {
        let refilled_at = self.refilled_at.max(now) + TOKEN_INTERVAL;
        let has_token = refilled_at <= now + TOKEN_INTERVAL * MAX_TOKEN_COUNT;
        if has_token {
            self.refilled_at = refilled_at;
        }
        has_token
    }

    /// Returns the message to send, if any is due or `should_flush`, and the refusals of the requests without a token.
    pub fn take_message(
        &mut self,
        now: Timestamp,
        should_flush: bool,
    ) -> (Option<NodeMessage>, Vec<DemotionVerdict>) {
        let (mut refusals, mut has_request) = (Vec::new(), false);
        let mut unsent = std::mem::take(&mut self.unsent);
        for report in unsent.values_mut().filter(|report| report.requested_node.is_some()) {
            if self.is_awaiting_verdicts {
                break;
            } else if self.take_token(now) {
                has_request = true;
            } else {
                report.requested_node = None;
                refusals.push(report.build_verdict(false));
            }
        }
        let is_due = |report: &LagReport| has_request || should_flush && report.requested_node.is_none();
        let reports =
            Vec::from_iter(unsent.extract_if(.., |_, report| is_due(report)).map(|(_, report)| report));
        self.unsent = unsent;
        self.is_awaiting_verdicts |= has_request;
        ((!reports.is_empty()).then_some(NodeMessage::LagReports { reports }), refusals)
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

    /// Returns the numbers of reports, requests and refusals.
    fn count_items(queue: &mut LagReports, now: Timestamp, should_flush: bool) -> [usize; 3] {
        let (message, refusals) = queue.take_message(now, should_flush);
        let reports =
            if let Some(NodeMessage::LagReports { reports }) = message { reports } else { Vec::new() };
        [
            reports.len(),
            reports.iter().filter(|report| report.requested_node.is_some()).count(),
            refusals.len(),
        ]
    }

    #[test]
    fn requests_are_batched_behind_an_unanswered_message() {
        let mut queue = LagReports::default();
        queue.add_reports(build_reports(0..1, Some(NodeId(1))));
        assert_eq!(count_items(&mut queue, Timestamp::ZERO, false), [1, 1, 0]);
        queue.add_reports([build_reports(1..4, Some(NodeId(1))), build_reports(4..6, None)].concat());
        assert_eq!(count_items(&mut queue, Timestamp::ZERO, false), [0, 0, 0]);
        assert_eq!(count_items(&mut queue, Timestamp::ZERO, true), [2, 0, 0]);
        queue.handle_verdicts();
        assert_eq!(count_items(&mut queue, Timestamp::ZERO, false), [3, 3, 0]);
    }

    #[test]
    fn requests_beyond_the_budget_are_refused() {
        let mut queue = LagReports::default();
        for (now, request_count) in [(Duration::ZERO, 200), (Duration::from_secs(1), 20)] {
            queue.add_reports(build_reports(0..300, Some(NodeId(1))));
            assert_eq!(count_items(&mut queue, now, false), [300, request_count, 300 - request_count]);
            queue.handle_verdicts();
        }
    }
}
