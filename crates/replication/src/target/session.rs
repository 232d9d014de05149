//! The target's view of one member: its session, its progress and its health.

use std::time::Duration;

use voldrain_storage::Entry;
use voldrain_types::{
    Epoch, FailureReason, Member, MemberHealth, MemberKind, MemberStatus, MembershipVersion, Position,
    SequenceNumber, Timestamp,
};

use super::Scope;
use super::log::Log;
use crate::context::Context;
use crate::message::{Address, LogSummary, OpenMode, SessionId, SessionRequest};
use crate::{ConnectionId, LinkClass, LinkKey, Output, Request};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(PartialEq)]
pub(super) enum SessionState {
    Closed,
    /// `is_streaming`: entries are sent already, in the expectation that the logs match.
    Opening {
        is_streaming: bool,
    },
    /// Open, and waiting for the target to choose a log.
    Described(Box<LogSummary>),
    Streaming,
}

/// One request whose latency is being measured.
#[derive(Clone, Copy)]
struct Probe {
    sequence: SequenceNumber,
    sent_at: Timestamp,
}

pub(super) struct Session {
    pub member: Member,
    epoch: Epoch,
    pub id: SessionId,
    /// `None` for the replica on this node.
    pub link: Option<LinkKey>,
    pub state: SessionState,
    pub failure: Option<FailureReason>,
    /// The log that the member described, in this epoch, after its storage had failed.
    pub failed_log: Option<Box<LogSummary>>,
    /// I4: the newest version under which this member may have been reported ready without being
    /// required. A change that requires it may commit until a newer version exists.
    pub provisional_version: Option<MembershipVersion>,
    /// The member's log is durable up to here.
    pub durable: SequenceNumber,
    /// The member holds every committed write up to `durable`.
    pub is_complete: bool,
    /// The member lacked committed writes when the session opened.
    was_behind: bool,
    delta_start: Option<Position>,
    /// The last barrier requested for this member.
    pub requested_barrier: u64,
    pub sent_committed: SequenceNumber,
    sent: SequenceNumber,
    probe: Option<Probe>,
    /// The bytes sent up to the probe and after it, which bound the unacknowledged bytes.
    backlog_bytes: [usize; 2],
    pub latency: Duration,
    pub slow_since: Option<Timestamp>,
    /// Consecutive slow latency samples.
    pub slow_sample_count: u8,
    /// When the session opened, or when it closed.
    changed_at: Timestamp,
    retry_delay: Duration,
}

impl Session {
    pub fn new(member: Member, epoch: Epoch, now: Timestamp) -> Self {
        Self {
            member,
            epoch,
            id: SessionId::default(),
            link: None,
            state: SessionState::Closed,
            failure: None,
            failed_log: None,
            provisional_version: None,
            durable: SequenceNumber::default(),
            is_complete: false,
            was_behind: false,
            delta_start: None,
            requested_barrier: 0,
            sent_committed: SequenceNumber::default(),
            sent: SequenceNumber::default(),
            probe: None,
            backlog_bytes: [0; 2],
            latency: Duration::ZERO,
            slow_since: None,
            slow_sample_count: 0,
            changed_at: now,
            retry_delay: Duration::ZERO,
        }
    }

    /// Whether acknowledgements and reads wait for this member.
    pub fn is_awaited(&self) -> bool {
        self.member.role.is_required() || self.provisional_version.is_some()
    }

    pub fn is_streaming(&self) -> bool {
        matches!(self.state, SessionState::Streaming | SessionState::Opening { is_streaming: true })
    }

    pub fn is_behind(&self) -> bool {
        self.was_behind && !self.is_complete
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog_bytes.iter().sum()
    }

    pub fn get_status(&self, committed: SequenceNumber, is_promotable: bool) -> MemberStatus {
        let health = match self.failure {
            Some(reason) => MemberHealth::Failed(reason),
            None if self.is_complete && is_promotable && self.durable >= committed => MemberHealth::Ready,
            None if self.is_behind() => MemberHealth::Behind,
            None => MemberHealth::Pending,
        };
        MemberStatus {
            replica: self.member.replica,
            health,
            is_provisional: self.provisional_version.is_some(),
            delta_start: (!self.member.is_full() && self.is_complete)
                .then(|| self.delta_start.unwrap_or_default()),
        }
    }

    /// Opens the session if it is closed, its retry is due and its link is up.
    pub fn try_open(&mut self, scope: &mut Scope, mode: OpenMode) {
        let context = &mut *scope.context;
        if self.state != SessionState::Closed || context.now < self.changed_at + self.retry_delay {
            return;
        }
        let node = self.member.node;
        self.link = (node != context.node)
            .then(|| context.links.get_key(node, scope.replica.volume, LinkClass::Live));
        if let Some(key) = self.link.filter(|key| !context.links.is_up(*key)) {
            context.links.open(context.now, key, &mut context.outputs);
            if context.links.has_failed(key)
                || context.get_age(self.changed_at) > context.config.member_timeout
            {
                self.failure = Some(FailureReason::Unreachable);
            }
            return;
        }
        // The link works again. Other failures stand until the member answers.
        self.failure.take_if(|reason| *reason == FailureReason::Unreachable);
        self.id = SessionId(context.allocate_tag());
        self.state = SessionState::Opening { is_streaming: matches!(mode, OpenMode::ResumeAt(_)) };
        self.changed_at = context.now;
        self.send(scope, SessionRequest::Open(mode));
    }

    pub fn send(&self, scope: &mut Scope, body: SessionRequest) {
        match self.link {
            None => {
                scope.replica.handle_request(scope.context, ConnectionId::LOCAL, self.epoch, self.id, body)
            }
            Some(key) => {
                let address =
                    Address { volume: scope.replica.volume, replica: self.member.replica, epoch: self.epoch };
                let request = Request::Session { address, session: self.id, body };
                scope.context.outputs.push_back(Output::SendRequest(key, request));
            }
        }
    }

    pub fn send_entry(&mut self, scope: &mut Scope, entry: &Entry, committed: SequenceNumber) {
        self.sent = entry.position.sequence;
        self.sent_committed = committed;
        self.backlog_bytes[usize::from(self.probe.is_some())] += entry.operation.get_data_length();
        self.probe.get_or_insert(Probe { sequence: self.sent, sent_at: scope.context.now });
        self.send(scope, SessionRequest::Append { entry: entry.clone(), committed });
    }

    pub fn send_commit(&mut self, scope: &mut Scope, committed: SequenceNumber) {
        if self.is_streaming() && self.sent_committed < committed {
            self.sent_committed = committed;
            self.send(scope, SessionRequest::Commit(committed));
        }
    }

    /// Makes the member's log, described by `summary`, identical to `log` (I7).
    pub fn start_streaming(
        &mut self,
        scope: &mut Scope,
        summary: &LogSummary,
        log: &Log,
        known_committed: Vec<Position>,
    ) {
        self.state = SessionState::Streaming;
        self.was_behind = summary.has_gaps;
        if summary.is_resumed {
            return;
        }
        let verified_at = log.get_last_position().sequence;
        let mut positions = summary.tail_positions.iter().rev().chain([&summary.committed]);
        let shared = positions.find(|position| log.contains(**position));
        let request = if let Some(shared) = shared {
            SessionRequest::Resume { keep_through: shared.sequence, verified_at }
        } else {
            self.was_behind = true;
            let delta_start = match self.member.kind {
                MemberKind::Full => None,
                _ => Some(self.member.get_delta_start().unwrap_or(log.committed)),
            };
            SessionRequest::Skip { to: log.committed, delta_start, known_committed, verified_at }
        };
        self.send(scope, request);
        let start = shared.unwrap_or(&log.committed).sequence;
        self.sent = start;
        self.sent_committed = SequenceNumber::default();
        self.backlog_bytes = [0; 2];
        self.probe = Some(Probe { sequence: start, sent_at: scope.context.now });
        for entry in log.entries.iter().filter(|entry| entry.position.sequence > start) {
            self.send_entry(scope, entry, log.committed.sequence);
        }
        // The log may have committed the local replica's tail while this session was closed, and reads
        // see only what that replica has committed.
        if self.link.is_none() {
            self.send_commit(scope, log.committed.sequence);
        }
    }

    /// Returns whether this completed a latency measurement.
    pub fn handle_durable(&mut self, now: Timestamp, sequence: SequenceNumber) -> bool {
        self.durable = sequence.min(self.sent);
        let Some(probe) = self.probe.take_if(|probe| probe.sequence <= sequence) else { return false };
        self.latency = now.saturating_sub(probe.sent_at);
        self.probe = (self.durable < self.sent).then_some(Probe { sequence: self.sent, sent_at: now });
        self.backlog_bytes = [if self.probe.is_some() { self.backlog_bytes[1] } else { 0 }, 0];
        true
    }

    pub fn handle_complete(&mut self, delta_start: Option<Position>) {
        self.is_complete = true;
        self.delta_start = delta_start;
        self.retry_delay = Duration::ZERO;
    }

    /// Returns how long the oldest unanswered request has waited, counting barriers if `has_reads`.
    pub fn get_wait_time(&self, context: &Context, has_reads: bool) -> Option<Duration> {
        let start = match self.state {
            SessionState::Closed | SessionState::Described(_) => None,
            SessionState::Opening { .. } => Some(self.changed_at),
            SessionState::Streaming => {
                let barrier_link = self.link.filter(|_| has_reads && self.is_awaited());
                let barrier_time = barrier_link.and_then(|key| context.links.get_oldest_barrier_time(key));
                self.probe.map(|probe| probe.sent_at).into_iter().chain(barrier_time).min()
            }
        };
        start.map(|start| context.get_age(start))
    }

    /// Ends a session that the replica no longer has. It reopens after a backoff.
    pub fn reset(&mut self, now: Timestamp, failure: Option<FailureReason>) {
        *self = Self {
            link: self.link,
            failure,
            failed_log: self.failed_log.take(),
            provisional_version: self.provisional_version,
            retry_delay: (self.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
            ..Self::new(self.member, self.epoch, now)
        };
    }

    /// Whether the session has been reset so often that the cause is unlikely to be a race.
    pub fn has_exhausted_retries(&self) -> bool {
        self.retry_delay == MAX_RETRY_DELAY
    }

    /// Returns when a closed session retries, if that is in the future.
    pub fn get_retry_time(&self, now: Timestamp) -> Option<Timestamp> {
        Some(self.changed_at + self.retry_delay)
            .filter(|time| self.state == SessionState::Closed && *time > now)
    }

    /// Tells the member what is committed, so that it has less to copy later, and ends the session.
    pub fn close(&mut self, scope: &mut Scope, committed: SequenceNumber) {
        if self.state != SessionState::Closed {
            self.send_commit(scope, committed);
            self.send(scope, SessionRequest::Close);
        }
    }
}
