//! The replica's side of the protocol: fencing (I2), logging, and serving scans.
//!
//! Every reply that promises durability waits for the log. A revocation does not wait, so it is
//! always ahead of the next barrier reply on its connection (I5).

use std::collections::VecDeque;
use std::time::Duration;

use voldrain_storage::{ALL_BLOCKS, Gap, LogIndex, Record, ReplicaState, ScanMode, ScanResult};
use voldrain_types::{
    BLOCK_SIZE, DiskKey, Epoch, Member, Position, ReplicaId, SequenceNumber, Timestamp, VolumeId,
    VolumeRecord,
};

use crate::block_limit::BlockLimit;
use crate::context::{Context, ServedScan};
use crate::flow::{CONTENTION_DURATION, Intensity};
use crate::message::{
    LogSummary, OpenMode, Revocation, ScanReply, ScanRequest, SessionId, SessionReply, SessionRequest,
};
use crate::target::SEQUENCE_JUMP;
use crate::{ConnectionId, Reply, Safeguard};

/// A target of release 0.2.0 drops a member whose writes are slow for 10 s without such a notice.
const BUSY_NOTICE_INTERVAL: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SessionPhase {
    /// Older epochs are fenced. Entries are ignored until the target says where the log continues.
    Opened,
    /// `Complete` is due once the log reaches `complete_at` and no gap remains.
    Converging {
        complete_at: SequenceNumber,
    },
    Complete,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Condition {
    /// I9: its disk may be old, because it has not been made identical to a chosen log in this run.
    Untrusted,
    Trusted,
    /// Final for this run. It only describes its log.
    Failed,
    /// Its log is not in the volume's history. It changes nothing, and describes its log as empty.
    Diverged {
        has_storage_failed: bool,
        /// A target's lineage has shown it, and the record does not.
        is_forked: bool,
    },
}

struct Session {
    connection: ConnectionId,
    epoch: Epoch,
    id: SessionId,
    phase: SessionPhase,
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

pub(crate) struct Replica {
    pub id: ReplicaId,
    pub volume: VolumeId,
    /// `None` while its disk is absent.
    pub disk: Option<DiskKey>,
    condition: Condition,
    /// Whether anything in its `ReplicaStatus` or its gaps may have changed.
    pub has_status_change: bool,
    pub block_limit: BlockLimit,
    /// Whether the record here makes it a full member.
    is_full: bool,
    session: Option<Session>,
    /// The newest session that was opened. An `Open` delayed on an older connection is refused.
    newest_session: (Epoch, SessionId),
    last_index: LogIndex,
}

impl Replica {
    /// Opens or creates the replica. Its disk may be older than any fence it once had, so it starts
    /// fenced at `epoch`, which the controller read after this process started (I9).
    pub fn open(
        context: &mut Context,
        member: &Member,
        record: &VolumeRecord,
        epoch: Epoch,
        is_failed: bool,
    ) -> Self {
        let (id, volume) = (member.replica, record.id);
        context.store.open_replica(id, volume, member.disk);
        let mut replica = Self {
            id,
            disk: context.store.get_state(id).map(|_| context.store.get_disk(id)),
            volume,
            condition: match is_failed || context.store.get_state(id).is_none() {
                true => Condition::Failed,
                false if context.config.has_safeguard(Safeguard::Verification) => Condition::Untrusted,
                false => Condition::Trusted,
            },
            has_status_change: true,
            block_limit: BlockLimit::default(),
            is_full: false,
            session: None,
            newest_session: Default::default(),
            last_index: LogIndex::default(),
        };
        if context.config.has_safeguard(Safeguard::StartupFence) {
            replica.submit(context, Record::Fence(epoch));
        }
        if !replica.is_in_history(context, record) {
            replica.mark_diverged(false);
        }
        replica
    }

    fn mark_diverged(&mut self, is_forked: bool) {
        tracing::warn!(volume = %self.volume, replica = %self.id, "the replica belongs to an abandoned history");
        self.condition = Condition::Diverged { has_storage_failed: self.is_failed(), is_forked };
        self.has_status_change = true;
    }

    /// Opens the replica after its disk has returned. The disk may be old, so it is fenced at every epoch that
    /// it has answered in this run.
    pub fn reopen(
        &mut self,
        context: &mut Context,
        member: &Member,
        record: &VolumeRecord,
        epoch: Epoch,
        is_failed: bool,
    ) {
        let newest_session = self.newest_session;
        *self = Self {
            newest_session,
            ..Self::open(context, member, record, epoch.max(newest_session.0), is_failed)
        };
    }

    pub fn is_in_history(&self, context: &Context, record: &VolumeRecord) -> bool {
        // Only `recover volume --from-node` returns to the history of a forked replica.
        let is_chosen =
            record.is_salvaging() && record.target_node == context.node && record.members.len() == 1;
        if matches!(self.condition, Condition::Diverged { is_forked: true, .. }) && !is_chosen {
            return false;
        }
        context
            .store
            .get_state(self.id)
            .is_none_or(|state| record.is_in_history(state.get_last_position().epoch))
    }

    /// Whether this log includes `source`, the committed position of a copy's source, or is going to. A source omits
    /// the blocks that its later entries have overwritten, so those entries must arrive here too.
    pub fn may_copy_from(&self, context: &Context, source: Position, is_source_required: bool) -> bool {
        let Some(state) = self.get_state(context) else { return true };
        let is_ahead_in_older_epoch =
            source > state.committed && !state.contains(source) && source.epoch < state.fenced_epoch;
        // The next target chooses the most advanced log of the required members.
        let may_be_chosen = is_source_required
            && self.session.as_ref().is_none_or(|session| session.phase == SessionPhase::Opened);
        let may_be_abandoned = is_ahead_in_older_epoch
            && !may_be_chosen
            && context.config.has_safeguard(Safeguard::SourceLineage);
        !may_be_abandoned && !state.lineage.excludes_position(state.committed, source)
    }

    pub fn is_diverged(&self) -> bool {
        matches!(self.condition, Condition::Diverged { .. })
    }

    pub fn has_storage_failed(&self) -> bool {
        matches!(self.condition, Condition::Failed | Condition::Diverged { has_storage_failed: true, .. })
    }

    pub fn is_trusted(&self) -> bool {
        self.condition == Condition::Trusted
    }

    pub fn is_failed(&self) -> bool {
        self.condition == Condition::Failed || self.is_diverged()
    }

    pub fn set_trusted(&mut self, is_trusted: bool) {
        if !self.is_failed() {
            self.condition = if is_trusted { Condition::Trusted } else { Condition::Untrusted };
        }
        self.has_status_change = true;
    }

    pub fn mark_failed(&mut self) {
        self.condition = match self.condition {
            Condition::Diverged { is_forked, .. } => {
                Condition::Diverged { has_storage_failed: true, is_forked }
            }
            _ => Condition::Failed,
        };
        self.has_status_change = true;
    }

    /// Returns `None` once the replica has failed.
    pub fn get_state<'a>(&self, context: &'a Context) -> Option<&'a ReplicaState> {
        context.store.get_state(self.id).filter(|_| !self.is_failed())
    }

    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn submit(&mut self, context: &mut Context, record: Record) -> LogIndex {
        if !self.is_failed() {
            self.block_limit.include_record(&record);
            self.last_index = context.store.submit_record(self.id, record);
        }
        self.last_index
    }

    /// Commits the part of the tail that the committed position `known` proves.
    pub fn commit_known(&mut self, context: &mut Context, known: Position) {
        if let Some(proven) = self.get_state(context).and_then(|state| state.find_proven_sequence(known)) {
            // A lone commit is not synced, so no reply may wait for its index.
            context.store.submit_record(self.id, Record::Commit(proven));
        }
    }

    /// Declares the blocks complete as they are, for an operator's override.
    pub fn discard_gaps(&mut self, context: &mut Context) {
        let progress = Gap { blocks: ALL_BLOCKS, after: SequenceNumber(u64::MAX) };
        self.submit(context, Record::Install { extents: Vec::new(), progress: Some(progress) });
        self.has_status_change = true;
    }

    /// Follows the record. A full member is a delta on disk only if that disk predates its backfill.
    pub fn set_full(&mut self, context: &mut Context, is_full: bool) {
        self.is_full = is_full;
        if is_full && self.get_state(context).is_some_and(|state| state.delta_start.is_some()) {
            self.submit(context, Record::ConvertDelta { is_backfilled: false });
            self.revoke_session(context, Revocation::Superseded);
            self.set_trusted(false);
        }
    }

    /// Records that this delta holds every earlier write too, and tells the target once that is durable.
    pub fn finish_backfill(&mut self, context: &mut Context) {
        self.submit(context, Record::ConvertDelta { is_backfilled: true });
        if let Some(session) = self.session.as_mut().filter(|session| session.phase == SessionPhase::Complete)
        {
            session.phase = SessionPhase::Converging { complete_at: SequenceNumber(0) };
        }
    }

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
            SessionRequest::Skip { to, lineage, .. }
                if lineage.excludes_position(to, committed_position)
                    && context.config.has_safeguard(Safeguard::Lineage) =>
            {
                self.mark_diverged(true);
                self.revoke_session(context, Revocation::StorageFailed);
            }
            SessionRequest::Skip { to, delta_start, known_committed, complete_at, lineage }
                if committed <= to.sequence =>
            {
                for known in
                    known_committed.into_iter().chain([to]).filter(|known| known.sequence <= to.sequence)
                {
                    self.commit_known(context, known);
                }
                let delta_start = delta_start.filter(|_| !self.is_full);
                self.submit(context, Record::Skip { to, delta_start, lineage });
                // The members of a salvage may have used the same stamps for different writes, so all blocks are copied.
                if self.is_full && to.sequence.0 - committed.0 >= SEQUENCE_JUMP {
                    self.submit(context, Record::ConvertDelta { is_backfilled: false });
                }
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
        let is_resumed = mode == OpenMode::ResumeAt(state.get_last_position());
        LogSummary {
            committed: state.committed,
            tail_positions: state.tail.iter().map(|entry| entry.position).collect(),
            tail_entries: state.tail.iter().filter(|_| mode == OpenMode::ReturnTail).cloned().collect(),
            has_gaps: !state.is_complete(),
            is_trusted: self.is_trusted(),
            is_resumed,
            lineage: if is_resumed { Default::default() } else { state.lineage.clone() },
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
        let Some(state) = self.get_state(context) else { return };
        if state.gaps.is_empty() && state.get_last_position().sequence >= complete_at {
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
            && write_count > session.write_count
            && !context.disk_monitors.is_hung(disk)
            && !context.store.is_waiting_for_space(self.id)
        {
            (session.write_count, session.last_working_notice) = (write_count, context.now);
            let body = SessionReply::Working { is_busy: context.disk_monitors.is_busy(disk, true) };
            context.send_reply(
                session.connection,
                Reply::Session { volume: self.volume, session: session.id, body },
            );
        }
    }

    pub fn revoke_session(&mut self, context: &mut Context, revocation: Revocation) {
        if let Some(session) = self.session.take()
            && context.config.has_safeguard(Safeguard::SessionRevocation)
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

    /// Starts a scan for another member. Returns false if this replica cannot serve it.
    pub fn serve_scan(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        epoch: Epoch,
        request_tag: u64,
        scan: ScanRequest,
    ) -> bool {
        let scan =
            ScanRequest { mode: if scan.prefers_hashes { ScanMode::Hashes } else { scan.mode }, ..scan };
        self.commit_known(context, scan.known_committed);
        let Some(state) = self.get_state(context) else { return false };
        let covered_after = state.delta_start.unwrap_or_default().sequence;
        let mut covered_through =
            state.gaps.iter().map(|gap| gap.after).min().unwrap_or(state.committed.sequence);
        let is_covered = match scan.mode {
            ScanMode::Changes { .. } if scan.accepts_holes => {
                // Until the target has made it skip, its tail may hold writes that the scan would miss.
                if state.committed.sequence < scan.known_committed.sequence {
                    return false;
                }
                true
            }
            ScanMode::Changes { through, .. } if !context.config.has_safeguard(Safeguard::SourceCoverage) => {
                covered_through = through;
                true
            }
            ScanMode::Changes { after, .. } => (covered_after..covered_through).contains(&after),
            ScanMode::Contents | ScanMode::Checksums | ScanMode::Hashes => {
                covered_after.0 == 0 && self.is_trusted() && covered_through >= scan.known_committed.sequence
            }
        };
        let (committed, known) = (state.committed, scan.known_committed);
        let precedes_salvage = known.sequence.0.saturating_sub(committed.sequence.0) >= SEQUENCE_JUMP;
        let is_other_history = precedes_salvage || state.lineage.excludes_position(committed, known);
        if epoch < state.fenced_epoch || scan.blocks.is_empty() || is_other_history {
            return false;
        }
        if !is_covered {
            // Unlike a refusal, an empty reply tells the requester not to wait for this replica.
            let ScanMode::Changes { after, .. } = scan.mode else { return false };
            let next_block = scan.blocks.start;
            let is_lacking = state.get_last_position().sequence <= after
                || (after < state.gap_end.sequence
                    && state.gaps.iter().any(|gap| gap.blocks.contains(&next_block) && gap.after <= after));
            if is_lacking {
                let reply = ScanReply {
                    result: ScanResult { extents: Vec::new(), next_block, has_read_error: false },
                    covered_through: after,
                    committed: Some(committed),
                };
                context.send_reply(connection, Reply::Scan { tag: request_tag, result: Some(reply) });
            }
            return is_lacking;
        }
        let tag = context.allocate_tag();
        context.served_scans.insert(
            tag,
            ServedScan {
                volume: self.volume,
                connection,
                request_tag,
                covered_through,
                committed,
                mode: scan.mode,
            },
        );
        let max_bytes = context.config.copy_bytes.min(scan.max_bytes as usize);
        context.store.start_scan(tag, self.id, scan.blocks, scan.mode, max_bytes);
        true
    }
}
