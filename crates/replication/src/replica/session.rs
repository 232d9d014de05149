//! A replica's session with a target: fencing (I2), logging and replies.
//!
//! Every reply that promises durability waits for the log. A revocation does not wait, so it is
//! always ahead of the next barrier reply on its connection (I5).

use std::collections::VecDeque;
use std::time::Duration;

use voldrain_storage::{LogIndex, Record, ReplicaState};
use voldrain_types::{BLOCK_SIZE, Epoch, SequenceNumber, Timestamp};

use super::Replica;
use super::snapshots::summarize_snapshots;
use crate::context::Context;
use crate::flow::{CONTENTION_DURATION, Intensity};
use crate::message::{LogSummary, OpenMode, Revocation, SessionId, SessionReply, SessionRequest};
use crate::{ConnectionId, Reply, Safeguard};

/// A target of release 0.2.0 drops a member whose writes are slow for 10 s without such a notice.
const BUSY_NOTICE_INTERVAL: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionPhase {
    /// Older epochs are fenced. Entries are ignored until the target says where the log continues.
    Opened,
    /// `Complete` is due once the log reaches `complete_at` and no gap remains.
    Converging {
        complete_at: SequenceNumber,
    },
    Complete,
}

pub(super) struct Session {
    connection: ConnectionId,
    epoch: Epoch,
    id: SessionId,
    pub phase: SessionPhase,
    intensity: Intensity,
    next_contention_notice: Timestamp,

    next_busy_notice: Timestamp,
    /// The `DiskActivity::write_count` above which the disk has made progress that the target does not know of.
    write_count: u64,
    last_working_notice: Timestamp,
    pending_replies: VecDeque<PendingReply>,
}

/// A reply that waits until the store is durable up to `index`.
struct PendingReply {
    index: LogIndex,
    queued_at: Timestamp,
    body: SessionReply,
}

impl Replica {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        epoch: Epoch,
        id: SessionId,
        request: SessionRequest,
    ) {
        if let SessionRequest::Open(mode) = request {
            return self.open_session(context, connection, epoch, id, mode);
        }
        let Some(state) = self.get_state(context) else { return };
        let (committed, last) = (state.committed.sequence, state.get_last_position().sequence);
        let committed_position = state.committed;
        let is_current = |session: &&mut Session| {
            (session.connection, session.epoch, session.id) == (connection, epoch, id)
        };
        let Some(session) = self.session.as_mut().filter(is_current) else { return };
        assert!(
            epoch >= state.fenced_epoch || !context.config.has_safeguard(Safeguard::Fencing),
            "I2: replica {} has a session in epoch {epoch} behind its fence",
            self.id
        );
        match request {
            SessionRequest::Close => self.session = None,
            // Sent in the expectation that `OpenMode::ResumeAt` would match.
            SessionRequest::Append { .. } | SessionRequest::Commit(_)
                if session.phase == SessionPhase::Opened => {}
            SessionRequest::Append { entry, committed } if entry.position.sequence == last.next() => {
                context.last_foreground_at = context.now;
                let length_bytes = entry.operation.get_data_length();
                if connection != ConnectionId::LOCAL {
                    context.grants.record_entry(connection, length_bytes.max(BLOCK_SIZE));
                }
                let depth = last.0.saturating_sub(committed.0) as usize;
                let class =
                    session.intensity.classify_request(&context.config, context.now, length_bytes, depth);
                if length_bytes > 0
                    && context.credits.record_request(context.now, self.volume, class)
                    && context.now >= session.next_contention_notice
                {
                    session.next_contention_notice = context.now + CONTENTION_DURATION / 4;
                    let body = SessionReply::Contended;
                    context.send_reply(connection, Reply::Session { volume: self.volume, session: id, body });
                }
                self.submit(context, Record::Append { entry, committed });
                self.queue_reply(context.now, SessionReply::Durable(last.next()));
                self.check_completion(context);
            }
            SessionRequest::Append { entry, .. }
                if entry.position.sequence <= last
                    && !context.config.has_safeguard(Safeguard::TailTruncation) =>
            {
                self.queue_reply(context.now, SessionReply::Durable(entry.position.sequence));
            }
            SessionRequest::Commit(sequence) => {
                context.store.submit_record(self.id, Record::Commit(sequence));
            }
            SessionRequest::Resume { keep_through, complete_at }
                if (committed..=last).contains(&keep_through) =>
            {
                let has_truncation = context.config.has_safeguard(Safeguard::TailTruncation);
                self.submit(context, Record::Truncate(if has_truncation { keep_through } else { last }));
                self.start_accepting(context, keep_through, complete_at);
            }
            SessionRequest::ReleaseSnapshot(sequence) => _ = self.release_snapshot(context, sequence),
            SessionRequest::MarkDiverged => self.mark_forked(context),
            // A target of release 0.3.0 leaves the comparison to the replica.
            SessionRequest::Skip { to, lineage, .. }
                if lineage.rejects_position(to, committed_position)
                    && context.config.has_safeguard(Safeguard::Lineage) =>
            {
                self.mark_forked(context);
            }
            SessionRequest::Skip {
                to,
                delta_start,
                known_committed,
                complete_at,
                lineage,
                mut snapshots,
                fill_progress,
            } if committed <= to.sequence => {
                // The skip discards the tail, and no other member may have its damaged entries.
                for known in
                    known_committed.into_iter().chain([to]).filter(|known| known.sequence <= to.sequence)
                {
                    self.commit_proven_entries(context, known, Some(to));
                }
                if self
                    .get_state(context)
                    .is_some_and(|state| lineage.starts_after_position(to, state.committed))
                {
                    self.require_comparison(context, Epoch::default());
                }
                let delta_start = delta_start.filter(|_| !self.is_full);
                if !context.config.has_safeguard(Safeguard::SkippedSnapshots) {
                    snapshots = self.get_state(context).map_or(snapshots, |state| state.snapshots.clone());
                }
                self.submit(context, Record::Skip { to, delta_start, lineage, snapshots, fill_progress });
                if !context.config.has_safeguard(Safeguard::CatchUp) {
                    self.discard_gaps(context);
                }
                self.set_trusted(false);
                self.start_accepting(context, to.sequence, complete_at);
            }
            _ => self.revoke_session(context, Revocation::Superseded),
        }
    }

    fn open_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        epoch: Epoch,
        id: SessionId,
        mode: OpenMode,
    ) {
        let has_fencing = context.config.has_safeguard(Safeguard::Fencing);
        let result = match context.store.get_state(self.id) {
            None => Err(SessionReply::Revoked(Revocation::StorageFailed)),
            Some(state) if has_fencing && epoch < state.fenced_epoch => {
                Err(SessionReply::Revoked(Revocation::Fenced))
            }
            Some(state) if self.is_failed() => Err(match mode {
                // It holds nothing of this history, like an empty disk.
                OpenMode::ReturnTail if self.is_diverged() => {
                    SessionReply::Failed(Box::new(self.build_summary(&ReplicaState::default(), mode)))
                }
                OpenMode::ReturnTail => SessionReply::Failed(Box::new(self.build_summary(state, mode))),
                _ => SessionReply::Revoked(Revocation::StorageFailed),
            }),
            Some(_) if has_fencing && (epoch, id) <= self.newest_session => {
                Err(SessionReply::Revoked(Revocation::Superseded))
            }
            Some(state) => Ok(self.build_summary(state, mode)),
        };
        let summary = match result {
            Ok(summary) => summary,
            Err(body) => {
                return context
                    .send_reply(connection, Reply::Session { volume: self.volume, session: id, body });
            }
        };
        let is_fence = has_fencing && epoch > self.newest_session.0;
        self.revoke_session(context, if is_fence { Revocation::Fenced } else { Revocation::Superseded });
        self.newest_session = (epoch, id);
        self.session = Some(Session {
            connection,
            epoch,
            id,
            // The entry after the expected position is the one that starts the epoch.
            phase: match summary.is_resumed {
                true => SessionPhase::Converging { complete_at: summary.get_last_position().sequence.next() },
                false => SessionPhase::Opened,
            },
            intensity: Intensity::default(),
            next_contention_notice: Timestamp::ZERO,

            next_busy_notice: Timestamp::ZERO,
            write_count: 0,
            last_working_notice: Timestamp::ZERO,
            pending_replies: VecDeque::new(),
        });
        self.submit(context, Record::Fence(epoch));
        self.queue_reply(context.now, SessionReply::Opened(Box::new(summary)));
    }

    fn build_summary(&self, state: &ReplicaState, mode: OpenMode) -> LogSummary {
        let is_resumed =
            mode == OpenMode::ResumeAt(state.get_last_position()) && state.first_damaged_entry.is_none();
        let intact_count = state.tail.partition_point(|entry| state.is_entry_intact(entry.position.sequence));
        let intact_entries = state.tail.range(..intact_count);
        LogSummary {
            committed: state.committed,
            tail_positions: intact_entries.clone().map(|entry| entry.position).collect(),
            damaged_positions: state.tail.range(intact_count..).map(|entry| entry.position).collect(),
            tail_entries: intact_entries.filter(|_| mode == OpenMode::ReturnTail).cloned().collect(),
            has_gaps: !state.is_complete(),
            is_trusted: self.is_trusted(),
            is_supported_release: true,
            is_resumed,
            lineage: if is_resumed { Default::default() } else { state.lineage.clone() },
            needs_comparison: state.needs_comparison(),
            salvage_bounds: state.salvage_bounds,
            snapshots: summarize_snapshots(state, is_resumed),
        }
    }

    fn start_accepting(&mut self, context: &mut Context, last: SequenceNumber, complete_at: SequenceNumber) {
        if let Some(session) = &mut self.session {
            session.phase = SessionPhase::Converging { complete_at };
        }
        self.queue_reply(context.now, SessionReply::Durable(last));
        self.check_completion(context);
    }

    /// Reports `Complete` once the log has reached the session's goal and no gap remains.
    pub fn check_completion(&mut self, context: &mut Context) {
        let Some(Session { phase: SessionPhase::Converging { complete_at }, .. }) = self.session else {
            return;
        };
        if self.has_abandoned_source(context) {
            return self.mark_forked(context);
        }
        let Some(state) = self.get_state(context) else { return };
        if state.gaps.is_empty()
            && !state.needs_comparison()
            && state.get_last_position().sequence >= complete_at
        {
            let delta_start = state.delta_start;
            if state.has_lost_records {
                self.submit(context, Record::ClearLostRecords);
            }
            if !self.is_trusted() {
                self.set_trusted(true);
            }
            self.queue_reply(context.now, SessionReply::Complete { delta_start });
            if let Some(session) = &mut self.session {
                session.phase = SessionPhase::Complete;
            }
        }
    }

    /// Queues `reply` behind the last record submitted, which must be from the same call.
    fn queue_reply(&mut self, now: Timestamp, body: SessionReply) {
        if let Some(session) = &mut self.session {
            session.pending_replies.push_back(PendingReply { index: self.last_index, queued_at: now, body });
        }
    }

    pub fn handle_durable(&mut self, context: &mut Context, durable: LogIndex) {
        let (Some(session), Some(disk)) = (&mut self.session, self.disk) else { return };
        let send_reply = |context: &mut Context, body| {
            context.send_reply(
                session.connection,
                Reply::Session { volume: self.volume, session: session.id, body },
            );
        };
        while let Some(reply) = session.pending_replies.pop_front_if(|reply| reply.index <= durable) {
            let was_delayed = context.now > reply.queued_at + context.config.slow_latency / 2;
            if context.now >= session.next_busy_notice && context.disk_monitors.is_busy(disk, was_delayed) {
                session.next_busy_notice = context.now + BUSY_NOTICE_INTERVAL;
                send_reply(context, SessionReply::Busy);
            }
            let is_durable_notice = |reply: &PendingReply| matches!(reply.body, SessionReply::Durable(_));
            let is_superseded = is_durable_notice(&reply)
                && session
                    .pending_replies
                    .front()
                    .is_some_and(|next| next.index <= durable && is_durable_notice(next));
            if !is_superseded {
                send_reply(context, reply.body);
            }
        }
    }

    /// Sends `body` to the target at once, if there is a session.
    pub fn send_notice(&self, context: &mut Context, body: SessionReply) {
        if let Some(session) = &self.session {
            context.send_reply(
                session.connection,
                Reply::Session { volume: self.volume, session: session.id, body },
            );
        }
    }

    pub fn has_pending_replies(&self) -> bool {
        self.session.as_ref().is_some_and(|session| !session.pending_replies.is_empty())
    }

    /// Tells the target that a late reply waits behind other work. A disk that finishes nothing says nothing,
    /// and so runs into the member timeout.
    pub fn report_progress(&mut self, context: &mut Context) {
        let (Some(session), Some(disk)) = (&mut self.session, self.disk) else { return };
        let Some(oldest) = session.pending_replies.front() else { return };
        let interval = context.config.member_timeout / 4;
        let write_count = context.store.get_disk_activity(disk).write_count;
        if context.now < oldest.queued_at + interval / 2 {
            session.write_count = write_count;
        } else if context.now >= session.last_working_notice + interval
            && !context.disk_monitors.is_hung(disk)
        {
            let body = if context.store.is_waiting_for_space(self.id) {
                SessionReply::WaitingForSpace
            } else if write_count > session.write_count {
                session.write_count = write_count;
                SessionReply::Working { is_busy: context.disk_monitors.is_busy(disk, true) }
            } else {
                return;
            };
            session.last_working_notice = context.now;
            context.send_reply(
                session.connection,
                Reply::Session { volume: self.volume, session: session.id, body },
            );
        }
    }

    pub fn revoke_session(&mut self, context: &mut Context, revocation: Revocation) {
        if let Some(session) = self.session.take()
            && context.config.has_safeguard(Safeguard::SessionRevocation)
            && (session.connection != ConnectionId::LOCAL
                || context.config.has_safeguard(Safeguard::LocalConfirmation))
        {
            let body = SessionReply::Revoked(revocation);
            context.send_reply(
                session.connection,
                Reply::Session { volume: self.volume, session: session.id, body },
            );
        }
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        self.session.take_if(|session| session.connection == connection);
    }
}
