//! The target's view of one member: its session, its progress and its health.

use std::collections::VecDeque;

use voldrain_types::{
    Backoff, DeltaCoverage, DiskKey, Epoch, FailureReason, LatencySummary, Member, MemberHealth, MemberKind,
    MemberStatus, MembershipVersion, Position, SequenceNumber, Timestamp,
};

use super::TargetEnv;
use super::lag::CatchUpPace;
use super::latency::LatencyMeter;
use super::log::Log;
use crate::context::Context;
use crate::flow::{Charge, Class, Resource, Turn};
use crate::message::{Address, LogSummary, OpenMode, SessionId, SessionRequest};
use crate::{ConnectionId, LinkClass, LinkKey, Output, Request, Safeguard};

/// A store that takes its replicas in turn also commits small batches, so only a larger one shows that it does not.
const MIN_BATCH_ENTRY_COUNT: usize = 16;

pub(super) enum SessionState {
    Closed,
    /// `is_streaming`: entries are sent already, in the expectation that the logs match.
    Opening {
        id: SessionId,
        is_streaming: bool,
    },
    /// Open, and waiting for the target to choose a log.
    Described {
        id: SessionId,
        summary: Box<LogSummary>,
    },
    Streaming {
        id: SessionId,
        progress: Progress,
    },
}

/// Which committed writes a streaming member holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// The member lacks at most entries that the target still has in its log.
    Converging,
    /// The member lacks committed writes, and copies them from other members.
    Behind,
    /// The member holds every committed write up to `MemberState::durable`. A delta holds those after its start.
    Complete { delta_start: Option<Position> },
}

pub(super) struct MemberState {
    pub record: Member,
    epoch: Epoch,
    /// `None` for the replica on this node.
    pub link: Option<LinkKey>,
    /// Whose window holds `charges`. It stays the same when `record` changes.
    disk: DiskKey,
    pub state: SessionState,
    pub failure: Option<FailureReason>,
    /// The log that the member described, in this epoch, after its storage had failed.
    pub failed_log: Option<Box<LogSummary>>,
    /// Until it is complete, its blocks may be of an abandoned history.
    pub is_unproven: bool,
    /// I4: the newest version under which this member may have been reported ready without being
    /// required. A change that requires it may commit until a newer version exists.
    pub provisional_version: Option<MembershipVersion>,
    /// Requests complete without it, under a grant. It is still awaited, so commits and timeouts apply to it.
    pub is_demoted: bool,
    pub catch_up_pace: CatchUpPace,
    /// The member's log is durable up to here.
    pub durable: SequenceNumber,
    /// The last barrier requested for this member.
    pub requested_barrier: u64,
    pub sent_committed: SequenceNumber,
    sent: SequenceNumber,
    /// The credit of each entry that was sent and is not durable yet.
    charges: VecDeque<(SequenceNumber, Charge)>,
    /// The time and the entry count of the last two advances of `durable`, oldest first.
    group_commits: [(Timestamp, usize); 2],
    /// From its notice until all that it was sent is durable. Those entries hold no credit, so no more may follow
    /// while it is awaited.
    pub is_waiting_for_space: bool,
    /// The member has made an entry of this session durable.
    has_durable_entry: bool,
    pub latency: LatencyMeter,
    /// When the replica last answered, or said that it is working.
    pub progress_at: Timestamp,
    /// When a barrier last proved that the replica has the requests that it has not answered.
    pub delivered_at: Timestamp,
    /// The member has said that its disk works and is not busy, and has not finished the sampled entry since.
    pub is_late_without_load: bool,
    /// See `SessionReply::Copying`.
    pub is_node_copying: bool,
    /// Since when it has been complete and has not been awaited, because it does not keep up.
    pub lagging_since: Option<Timestamp>,
    /// The samples and waits while it was awaited, until the node takes them for its report.
    pub reported_latencies: LatencySummary,
    /// When the session opened, or when it closed.
    changed_at: Timestamp,
    backoff: Backoff<2, 500>,
}

impl MemberState {
    pub fn new(record: Member, epoch: Epoch, now: Timestamp) -> Self {
        Self {
            record,
            epoch,
            link: None,
            disk: record.disk,
            state: SessionState::Closed,
            failure: None,
            failed_log: None,
            is_unproven: false,
            provisional_version: None,
            is_demoted: false,
            catch_up_pace: CatchUpPace::default(),
            durable: SequenceNumber::default(),

            requested_barrier: 0,
            sent_committed: SequenceNumber::default(),
            sent: SequenceNumber::default(),
            charges: VecDeque::new(),
            group_commits: Default::default(),
            is_waiting_for_space: false,
            has_durable_entry: false,
            latency: LatencyMeter::default(),
            progress_at: Timestamp::ZERO,
            delivered_at: Timestamp::ZERO,
            is_late_without_load: false,
            is_node_copying: false,
            lagging_since: None,
            reported_latencies: LatencySummary::default(),
            changed_at: now,
            backoff: Backoff::default(),
        }
    }

    /// Whether commits wait for this member, and unless it `is_demoted` acknowledgements and reads.
    pub fn is_awaited(&self) -> bool {
        self.record.role.is_required() || self.provisional_version.is_some()
    }

    /// Records for the node's report how long writes have been waiting for this member, which may never answer.
    pub fn record_current_wait(&mut self, now: Timestamp) {
        let start = if self.is_streaming() { self.latency.get_sample_start() } else { Some(self.changed_at) };
        if let Some(start) = start.filter(|_| self.is_awaited()) {
            self.reported_latencies.record_wait(now.saturating_sub(start));
        }
    }

    pub fn get_session_id(&self) -> Option<SessionId> {
        match self.state {
            SessionState::Closed => None,
            SessionState::Opening { id, .. }
            | SessionState::Described { id, .. }
            | SessionState::Streaming { id, .. } => Some(id),
        }
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.state, SessionState::Closed)
    }

    pub fn is_streaming(&self) -> bool {
        matches!(
            self.state,
            SessionState::Streaming { .. } | SessionState::Opening { is_streaming: true, .. }
        )
    }

    pub fn is_behind(&self) -> bool {
        matches!(self.state, SessionState::Streaming { progress: Progress::Behind, .. })
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.state, SessionState::Streaming { progress: Progress::Complete { .. }, .. })
    }

    /// Whether the member needs nothing but the entries that the target has.
    pub fn can_follow_log(&self) -> bool {
        self.is_streaming() && !self.is_behind()
    }

    /// Returns the last entry that is durable on the member, if it lacks no earlier write.
    pub fn get_complete_sequence(&self) -> Option<SequenceNumber> {
        self.is_complete().then_some(self.durable)
    }

    /// Returns the last barrier after which its session was known to stand. The local one needs no barrier.
    pub fn get_confirmed_barrier(&self, context: &Context) -> Option<u64> {
        self.is_complete().then(|| self.link.map_or(u64::MAX, |key| context.links.get_confirmed_barrier(key)))
    }

    pub fn get_resource(&self) -> Resource {
        self.link.map_or(Resource::LocalWrites(self.disk), |key| Resource::Link(key, self.disk))
    }

    pub fn get_status(&self, needed: SequenceNumber, is_promotable: bool) -> MemberStatus {
        let health = match self.failure {
            Some(reason) => MemberHealth::Failed(reason),
            None if self.is_complete() && is_promotable && self.durable >= needed => MemberHealth::Ready,
            None if self.is_behind() => MemberHealth::Behind,
            None => MemberHealth::Pending,
        };
        MemberStatus {
            replica: self.record.replica,
            health,
            is_provisional: self.provisional_version.is_some(),
            delta_coverage: match self.state {
                SessionState::Streaming { progress: Progress::Complete { delta_start }, .. }
                    if !self.record.is_full() =>
                {
                    Some(delta_start.map_or(DeltaCoverage::All, DeltaCoverage::After))
                }
                _ => None,
            },
        }
    }

    /// Opens the session if it is closed, its retry is due and its link is up.
    pub fn try_open(&mut self, env: &mut TargetEnv, mode: OpenMode) {
        let context = &mut *env.context;
        if !self.is_closed() || context.now < self.changed_at + self.backoff.get_delay() {
            return;
        }
        let node = self.record.node;
        self.link =
            (node != context.node).then(|| context.links.get_key(node, env.replica.volume, LinkClass::Live));
        if let Some(key) = self.link.filter(|key| !context.links.is_up(*key)) {
            context.links.open(context.now, key, &mut context.outputs);
            if context.links.has_failed(key)
                || context.get_age(self.changed_at)
                    > context.config.member_timeout
                        + context.links.round_trips.get_timeout_extension(context.now, node)
            {
                self.failure = Some(FailureReason::Unreachable);
            }
            return;
        }
        // The link works again. Other failures stand until the member answers.
        self.failure.take_if(|reason| *reason == FailureReason::Unreachable);
        let id = SessionId(context.allocate_tag());
        self.state = SessionState::Opening { id, is_streaming: matches!(mode, OpenMode::ResumeAt(_)) };
        if let OpenMode::ResumeAt(position) = mode {
            self.sent = position.sequence;
        }
        self.changed_at = context.now;
        self.send(env, SessionRequest::Open(mode));
    }

    pub fn send(&self, env: &mut TargetEnv, body: SessionRequest) {
        let Some(id) = self.get_session_id() else { return };
        match self.link {
            None => env.replica.handle_request(env.context, ConnectionId::LOCAL, self.epoch, id, body),
            Some(key) => {
                let address =
                    Address { volume: env.replica.volume, replica: self.record.replica, epoch: self.epoch };
                let request = Request::Session { address, session: id, body };
                env.context.outputs.push_back(Output::SendRequest(key, request));
            }
        }
    }

    /// Returns when the oldest entry that is not durable yet was sent.
    pub fn get_oldest_send_time(&self) -> Option<Timestamp> {
        Some(self.charges.front()?.1.sent_at)
    }

    /// Returns `get_oldest_send_time` if the store defers entries: the last two group commits have omitted that entry,
    /// and were no large batches. One commit proves nothing, as it may predate the entry.
    pub fn get_backlog_start(&self) -> Option<Timestamp> {
        self.get_oldest_send_time()
            .filter(|sent_at| *sent_at < self.group_commits[0].0 && !self.is_batching())
    }

    /// Whether the last two group commits covered more than `MIN_BATCH_ENTRY_COUNT` entries.
    pub fn is_batching(&self) -> bool {
        let [(_, first_count), (_, second_count)] = self.group_commits;
        first_count + second_count > MIN_BATCH_ENTRY_COUNT
    }

    /// Returns the credit that its entries hold, apart from the first `skipped_count`.
    pub fn sum_bytes_in_flight(&self, skipped_count: usize) -> usize {
        self.charges.iter().skip(skipped_count).map(|(_, charge)| charge.cost_bytes).sum()
    }

    /// Whether the member is streaming and has not been sent all of `log`.
    pub fn has_unsent_entries(&self, log: &Log) -> bool {
        self.is_streaming() && self.sent < log.get_last_position().sequence
    }

    /// Whether entries of `class` need credit from this member's window.
    ///
    /// Heavy writes need it from a syncing member too, or a member that is slower than the others would fall ever
    /// further behind. One that has failed, has made no entry durable yet or has stalled delays nothing.
    pub fn needs_credit(&self, context: &Context, class: Class) -> bool {
        let is_responsive = || {
            let stall_start = context.credits.get_stall_start(self.get_resource());
            self.has_durable_entry
                && self.failure.is_none()
                && !self.is_waiting_for_space
                && stall_start.is_none_or(|start| context.get_age(start) <= context.config.member_timeout / 4)
        };
        self.is_awaited() || (class != Class::Light && is_responsive())
    }

    /// Returns the class in which the member's window has room for an entry of `class`, if there is one.
    pub fn find_room(&self, context: &mut Context, class: Class, turn: Turn) -> Option<Class> {
        if !self.needs_credit(context, class) {
            return Some(Class::Unawaited);
        }
        context.credits.get_window(self.get_resource()).find_room(class, turn)
    }

    /// Sends the first entry of `log` that the member has not been sent, and returns its length.
    pub fn send_next_entry(&mut self, env: &mut TargetEnv, log: &Log, class: Class) -> usize {
        let entry = log.get_successor(self.sent).expect("the member has unsent entries").clone();
        let (now, length_bytes, committed) =
            (env.context.now, entry.operation.get_data_length(), log.committed.sequence);
        self.sent = entry.position.sequence;
        self.sent_committed = committed;
        self.charges.push_back((
            self.sent,
            env.context.credits.charge(now, self.get_resource(), class, length_bytes),
        ));
        self.latency.start_sample(now, self.sent);
        self.send(env, SessionRequest::Append { entry, committed });
        length_bytes
    }

    /// Sends the entries up to `sequence` whether or not the window has room, in `class` if it has.
    pub fn send_entries_through(
        &mut self,
        env: &mut TargetEnv,
        log: &Log,
        sequence: SequenceNumber,
        class: Class,
    ) {
        // A starved entry has had its turn.
        let turn = if class == Class::Starved { Turn::First } else { Turn::Unscheduled };
        while self.is_streaming() && self.sent < sequence {
            let class = self.find_room(env.context, class, turn).unwrap_or(Class::Heavy);
            self.send_next_entry(env, log, class);
        }
    }

    /// Returns the credit of the entries that the member will not acknowledge.
    fn abandon_charges(&mut self, context: &mut Context) {
        let resource = self.get_resource();
        self.charges.drain(..).for_each(|(_, charge)| context.credits.release(resource, charge, None));
    }

    /// Leaves the window to other volumes, whose overwrites and discards need no space.
    pub fn handle_space_wait(&mut self, context: &mut Context) {
        self.is_waiting_for_space |= !self.charges.is_empty();
        // The charges of a member that is not awaited limit how far it falls behind.
        let resource = self.get_resource();
        self.charges.retain(|(_, charge)| {
            let is_kept = charge.class == Class::Unawaited;
            if !is_kept {
                context.credits.release(resource, *charge, None);
            }
            is_kept
        });
    }

    pub fn send_commit(&mut self, env: &mut TargetEnv, committed: SequenceNumber) {
        if self.is_streaming() && self.sent_committed < committed {
            self.sent_committed = committed;
            self.send(env, SessionRequest::Commit(committed));
        }
    }

    /// Makes the member's log, described by `summary`, a prefix of `log` (I7). The rest follows as credit allows.
    pub fn start_streaming(
        &mut self,
        env: &mut TargetEnv,
        summary: &LogSummary,
        log: &Log,
        known_committed: Vec<Position>,
    ) {
        let Some(id) = self.get_session_id() else { return };
        let progress = if summary.has_gaps { Progress::Behind } else { Progress::Converging };
        self.state = SessionState::Streaming { id, progress };
        if summary.is_resumed {
            return;
        }
        let complete_at = match env.context.config.has_safeguard(Safeguard::InSyncTrust) {
            true => log.get_last_position().sequence,
            false => log.committed.sequence,
        };
        let mut positions = summary.tail_positions.iter().rev().chain([&summary.committed]);
        let shared = positions.find(|position| log.contains(**position));
        let request = if let Some(shared) = shared {
            SessionRequest::Resume { keep_through: shared.sequence, complete_at }
        } else {
            self.state = SessionState::Streaming { id, progress: Progress::Behind };
            self.build_skip(log, known_committed)
        };
        self.send(env, request);
        let start = shared.unwrap_or(&log.committed).sequence;
        (self.sent, self.is_waiting_for_space) = (start, false);
        self.sent_committed = SequenceNumber::default();
        self.abandon_charges(env.context);
        self.latency = LatencyMeter::default();
        self.latency.start_sample(env.context.now, start);
        // The log may have committed the local replica's tail while this session was closed, and reads
        // see only what that replica has committed.
        if self.link.is_none() {
            self.send_commit(env, log.committed.sequence);
        }
    }

    /// Returns the request that continues the member's log at the committed position of `log`.
    pub fn build_skip(&self, log: &Log, known_committed: Vec<Position>) -> SessionRequest {
        let delta_start = match self.record.kind {
            MemberKind::Full => None,
            _ => Some(self.record.get_delta_start().unwrap_or(log.committed)),
        };
        let (complete_at, lineage) = (log.get_last_position().sequence, log.lineage.clone());
        SessionRequest::Skip {
            to: log.committed,
            delta_start,
            known_committed,
            complete_at,
            lineage,
            snapshots: log.snapshots.clone(),
            fill_progress: log.fill_progress,
        }
    }

    /// Returns whether this completed a latency measurement.
    pub fn handle_durable(&mut self, context: &mut Context, sequence: SequenceNumber) -> bool {
        let now = context.now;
        self.durable = sequence.min(self.sent);
        self.is_waiting_for_space &= self.durable < self.sent;
        let mut last_sent_at = None;
        while let Some((_, charge)) = self.charges.pop_front_if(|(sent, _)| *sent <= sequence) {
            last_sent_at = Some(charge.sent_at);
            context.credits.release(self.get_resource(), charge, Some(now));
            self.has_durable_entry = true;
            if now > self.group_commits[1].0 {
                self.group_commits = [self.group_commits[1], (now, 0)];
            }
            self.group_commits[1].1 += 1;
        }
        let sample_start = self.latency.get_sample_start();
        let is_measured = self.latency.finish_sample(now, sequence);
        if let Some(start) = sample_start.filter(|_| is_measured && self.is_awaited()) {
            self.reported_latencies.record_completion(now.saturating_sub(start));
        }
        if is_measured {
            if let Some(sent_at) = last_sent_at.filter(|_| self.is_demoted) {
                self.catch_up_pace
                    .record_latency(now.saturating_sub(sent_at), context.config.window_entry_count);
            }
            context.masking.record_write_latency(self.latency.latest);
        }
        self.is_late_without_load &= !is_measured;
        if self.durable < self.sent {
            self.latency.start_sample(now, self.sent);
        }
        is_measured
    }

    pub fn handle_complete(&mut self, delta_start: Option<Position>) {
        if let SessionState::Streaming { progress, .. } = &mut self.state {
            *progress = Progress::Complete { delta_start };
            self.backoff.reset();
        }
    }

    /// Returns since when the member has owed a reply and shown no progress. While the volume waits for
    /// credit, from `blocked_since`, the entries of other volumes count as its own.
    pub fn get_wait_start(&self, context: &Context, blocked_since: Option<Timestamp>) -> Option<Timestamp> {
        let start = match self.state {
            SessionState::Closed | SessionState::Described { .. } => None,
            SessionState::Opening { .. } => Some(self.changed_at),
            SessionState::Streaming { .. } => self.latency.get_sample_start().or_else(|| {
                let since = blocked_since.filter(|_| self.is_awaited())?;
                Some(since.max(context.credits.get_stall_start(self.get_resource())?))
            }),
        };
        Some(start?.max(self.progress_at))
    }

    /// Ends a session that the replica no longer has. It reopens after a backoff.
    pub fn reset(&mut self, context: &mut Context, failure: Option<FailureReason>) {
        self.abandon_charges(context);
        self.backoff.record_failure();
        *self = Self {
            link: self.link,
            failure,
            failed_log: self.failed_log.take(),
            provisional_version: self.provisional_version,
            is_demoted: self.is_demoted,
            backoff: self.backoff,
            reported_latencies: self.reported_latencies,
            ..Self::new(self.record, self.epoch, context.now)
        };
    }

    /// Ends the session of a member whose history the volume's log does not include.
    pub fn reject_history(&mut self, env: &mut TargetEnv) {
        self.send(env, SessionRequest::MarkDiverged);
        self.refuse_session(env);
    }

    /// Ends the session, and reports the member failed.
    pub fn refuse_session(&mut self, env: &mut TargetEnv) {
        self.send(env, SessionRequest::Close);
        self.reset(env.context, Some(FailureReason::Refused));
    }

    /// Whether the session has been reset so often that the cause is unlikely to be a race.
    pub fn has_exhausted_retries(&self) -> bool {
        self.backoff.is_at_maximum()
    }

    /// Returns when a closed session retries, if that is in the future.
    pub fn get_retry_time(&self, now: Timestamp) -> Option<Timestamp> {
        Some(self.changed_at + self.backoff.get_delay()).filter(|time| self.is_closed() && *time > now)
    }

    /// Tells the member what is committed, so that it has less to copy later, and ends the session.
    pub fn close(&mut self, env: &mut TargetEnv, committed: SequenceNumber) {
        self.send_commit(env, committed);
        self.send(env, SessionRequest::Close);
        self.abandon_charges(env.context);
    }
}
