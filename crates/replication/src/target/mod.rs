//! The target of one volume in one epoch.
//!
//! Handlers only record what happened. `advance` then commits, acknowledges and reports, once for a
//! whole batch of events.

mod activation;
mod host_io;
mod log;
mod membership;
mod salvage;
mod session;

use std::sync::Arc;
use std::time::Duration;

use voldrain_storage::Operation;
use voldrain_types::{
    Epoch, FailureReason, PathState, Position, ReplicaId, SequenceNumber, TargetPhase, TargetStatus,
    Timestamp, VolumeRecord,
};

use self::host_io::HostQueues;
use self::log::Log;
use self::session::{Session, SessionState};
use crate::message::SessionRequest;
use crate::volume::Scope;
use crate::{ConnectionId, LinkClass, LinkKey, Output, Reply, Request, Safeguard};

/// Members keep entries in memory until they hear of the commit, so a commit this large does not wait for
/// `EngineConfig::commit_delay`.
const MIN_ANNOUNCED_COMMIT_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitingHandoff(LinkKey),
    /// Collecting the members' logs.
    Choosing,
    Running,
    /// Final (I1).
    Stopped,
}

pub(crate) struct Target {
    record: Arc<VolumeRecord>,
    stage: Stage,
    started_at: Timestamp,
    activation_time: Option<Duration>,
    log: Log,
    /// The positions that a salvage has declared committed.
    salvaged_positions: Vec<Position>,
    sessions: Vec<Session>,
    queues: HostQueues,
    /// A host request exceeded the hold limit, and the cause has not cleared.
    is_stalled: bool,
    /// A newer epoch has asked for a handoff, so no more requests are admitted.
    is_handing_off: bool,
    /// Where to report that the writes in flight have finished.
    handoff_requester: Option<(ConnectionId, Epoch)>,
    /// A member that was reported slow, and until when it is not awaited again.
    excluded_member: Option<(ReplicaId, Timestamp)>,
    committed_at: Timestamp,
    contended_until: Timestamp,
    pub has_status_change: bool,
    reported_status: Option<TargetStatus>,
}

impl Target {
    pub fn start(scope: &mut Scope, record: Arc<VolumeRecord>) -> Self {
        let (context, volume, epoch) = (&mut *scope.context, record.id, record.epoch);
        let handoff_link = record
            .handoff_node
            .filter(|node| *node != context.node && context.links.is_peer_online(*node))
            .map(|node| context.links.get_key(node, volume, LinkClass::Live))
            .filter(|key| context.links.is_up(*key));
        let mut target = Self {
            record: record.clone(),
            stage: Stage::Stopped,
            started_at: context.now,
            activation_time: None,
            log: Log::default(),
            salvaged_positions: Vec::new(),
            sessions: Vec::new(),
            queues: HostQueues::default(),
            is_stalled: false,
            is_handing_off: false,
            handoff_requester: None,
            excluded_member: None,
            committed_at: context.now,
            contended_until: Timestamp::ZERO,
            has_status_change: true,
            reported_status: None,
        };
        target.update_record(scope, record);
        if let Some(key) = handoff_link {
            target.stage = Stage::AwaitingHandoff(key);
            scope.context.outputs.push_back(Output::SendRequest(key, Request::Handoff { volume, epoch }));
        } else {
            target.activate(scope);
        }
        target
    }

    pub fn get_epoch(&self) -> Epoch {
        self.record.epoch
    }

    pub fn get_record(&self) -> &VolumeRecord {
        &self.record
    }

    pub fn is_stopped(&self) -> bool {
        self.stage == Stage::Stopped
    }

    /// Returns the committed position, once this epoch has committed an entry.
    pub fn get_committed(&self) -> Option<Position> {
        Some(self.log.committed).filter(|position| position.epoch == self.record.epoch && !self.is_stopped())
    }

    pub fn get_path_state(&self) -> PathState {
        match self.stage {
            Stage::AwaitingHandoff(_) => PathState::NonOptimized,
            Stage::Running
                if self.record.is_initialized
                    && !self.is_stalled
                    && !self.is_handing_off
                    && !self.is_restoring() =>
            {
                PathState::Optimized { epoch: self.record.epoch }
            }
            _ => PathState::Inaccessible,
        }
    }

    fn get_local_session(&self) -> Option<&Session> {
        self.sessions.iter().find(|session| session.link.is_none() && session.state != SessionState::Closed)
    }

    /// Whether the local replica lacks committed writes, or may come to lack them.
    fn is_restoring(&self) -> bool {
        self.get_local_session().is_none_or(|session| !session.is_awaited() || session.is_behind())
    }

    pub fn stop(&mut self, scope: &mut Scope) {
        self.stage = Stage::Stopped;
        self.has_status_change = true;
        scope.set_path_state(PathState::Inaccessible);
        self.queues.fail_all(scope);
        for mut session in self.sessions.drain(..) {
            session.close(scope, self.log.committed.sequence);
        }
        self.log = Log::default();
        self.finish_handoff(scope);
    }

    /// Starts the pause of a switchover to `epoch`.
    pub fn handle_handoff(&mut self, scope: &mut Scope, connection: ConnectionId, epoch: Epoch) {
        self.is_handing_off = true;
        self.handoff_requester = Some((connection, epoch));
        scope.set_path_state(PathState::Inaccessible);
        self.queues.fail_queued_writes(scope);
        for session in self.sessions.iter().filter(|session| session.state != SessionState::Closed) {
            if session.link.is_some_and(|key| !scope.context.links.get_lease_end(key).is_zero()) {
                session.send(scope, SessionRequest::ReleaseLease);
            }
        }
        if self.stage != Stage::Running || self.is_stalled {
            self.stop(scope);
        }
    }

    fn finish_handoff(&mut self, scope: &mut Scope) {
        if let Some((connection, epoch)) = self.handoff_requester.take() {
            scope.context.send_reply(connection, Reply::HandoffFinished { volume: self.record.id, epoch });
        }
    }

    pub fn handle_handoff_finished(&mut self, scope: &mut Scope, epoch: Epoch) {
        if matches!(self.stage, Stage::AwaitingHandoff(_)) && epoch == self.record.epoch {
            self.activate(scope);
        }
    }

    pub fn handle_link_down(&mut self, scope: &mut Scope, key: LinkKey) {
        let is_affected =
            |session: &&mut Session| session.link == Some(key) && session.state != SessionState::Closed;
        for session in self.sessions.iter_mut().filter(is_affected) {
            session.reset(scope.context.now, Some(FailureReason::Unreachable));
            self.has_status_change = true;
        }
        if self.stage == Stage::AwaitingHandoff(key) {
            self.activate(scope);
        }
        self.open_sessions(scope);
    }

    fn append(&mut self, scope: &mut Scope, operation: Operation) -> SequenceNumber {
        let entry = self.log.append(self.record.epoch, operation);
        for session in self.sessions.iter_mut().filter(|session| session.is_streaming()) {
            session.send_entry(scope, &entry, self.log.committed.sequence);
        }
        if !scope.context.config.has_safeguard(Safeguard::CommittedReads) && self.record.is_initialized {
            scope.replica.commit_known(scope.context, entry.position);
        }
        entry.position.sequence
    }

    /// Returns the number up to which all awaited members are durable, if they are enough (I3).
    fn get_durable_sequence(&self, scope: &Scope) -> Option<SequenceNumber> {
        if self.record.iter_required_members().count() < usize::from(self.record.min_copies) {
            return None;
        }
        let awaited_sessions = self.sessions.iter().filter(|session| session.is_awaited());
        let sequences = awaited_sessions.map(|session| session.is_complete.then_some(session.durable));
        if scope.context.config.has_safeguard(Safeguard::WaitForAllMembers) {
            sequences.min()?
        } else {
            sequences.max()?
        }
    }

    pub fn advance(&mut self, scope: &mut Scope) {
        if self.stage == Stage::Running {
            if self.has_status_change {
                self.await_synced_members(scope);
            }
            let durable = self.get_durable_sequence(scope);
            // Nothing commits before initialization, so that until then any log can replace any other.
            if let Some(durable) =
                durable.filter(|durable| self.record.is_initialized && *durable > self.log.committed.sequence)
            {
                self.commit(scope, durable);
            }
            let is_serving = durable.is_some() && !self.is_restoring();
            if is_serving && self.activation_time.is_none() {
                self.finish_activation(scope);
            }
            self.is_stalled &= !(is_serving && self.log.entries.is_empty() && !self.has_failed_member());
            scope.set_path_state(self.get_path_state());
            self.log_queued_writes(scope);
            self.advance_reads(scope, self.get_committed().is_some() && !self.is_restoring());
            if self.log.entries.is_empty() {
                self.finish_handoff(scope);
            }
        }
        if std::mem::take(&mut self.has_status_change) {
            self.report_status(scope);
        }
    }

    fn has_failed_member(&self) -> bool {
        self.sessions
            .iter()
            .any(|session| session.is_awaited() && session.failure == Some(FailureReason::Timeout))
    }

    fn commit(&mut self, scope: &mut Scope, sequence: SequenceNumber) {
        let committed_bytes = self.log.commit_through(sequence);
        let is_announced = committed_bytes >= MIN_ANNOUNCED_COMMIT_BYTES && self.log.entries.is_empty();
        self.committed_at = scope.context.now;
        // The local replica commits before any acknowledgement, so that later reads see the write.
        for session in self.sessions.iter_mut().filter(|session| session.link.is_none() || is_announced) {
            session.send_commit(scope, sequence);
        }
        let copy_count =
            self.sessions.iter().filter(|session| session.is_complete && session.durable >= sequence).count();
        self.acknowledge_writes(scope, copy_count);
    }

    fn finish_activation(&mut self, scope: &mut Scope) {
        let hold_time = scope.context.now.saturating_sub(self.started_at);
        self.activation_time = Some(hold_time);
        self.has_status_change = true;
        if self.record.handoff_node.is_some() {
            scope.context.outputs.push_back(Output::SwitchoverFinished { volume: self.record.id, hold_time });
        }
    }

    /// Makes the next `advance` report the status, whether or not it has changed.
    pub fn forget_reported_status(&mut self) {
        self.reported_status = None;
        self.has_status_change = true;
    }

    fn report_status(&mut self, scope: &mut Scope) {
        let phase = match self.stage {
            Stage::AwaitingHandoff(_) => TargetPhase::Activating,
            Stage::Choosing => self.get_choosing_phase(),
            Stage::Running if self.is_restoring() => TargetPhase::Restoring,
            Stage::Running if self.activation_time.is_some() => TargetPhase::Serving,
            Stage::Running => TargetPhase::Converging,
            Stage::Stopped => TargetPhase::Stopped,
        };
        let is_wait_needed = scope.context.config.has_safeguard(Safeguard::ProvisionalMembership);
        let get_status = |session: &Session| {
            session.get_status(self.log.committed.sequence, session.is_awaited() || !is_wait_needed)
        };
        let status = TargetStatus {
            volume: self.record.id,
            epoch: self.record.epoch,
            membership_version: self.record.membership_version,
            phase,
            is_initialized: self.record.is_initialized,
            members: self.sessions.iter().map(get_status).collect(),
            activation_time: self.activation_time,
        };
        if self.reported_status.as_ref() != Some(&status) {
            self.reported_status = Some(status.clone());
            scope.context.outputs.push_back(Output::TargetStatus(status));
        }
    }

    /// Returns the earliest deadline that is too urgent for the periodic tick.
    pub fn get_urgent_deadline(&self, scope: &Scope) -> Option<Timestamp> {
        match self.stage {
            Stage::AwaitingHandoff(_) => Some(self.started_at + scope.context.config.handoff_timeout),
            _ => self.sessions.iter().filter_map(|session| session.get_retry_time(scope.context.now)).min(),
        }
    }

    /// Applies all timeouts. Returns whether any is still running.
    pub fn handle_tick(&mut self, scope: &mut Scope) -> bool {
        let now = scope.context.now;
        match self.stage {
            Stage::Stopped => return false,
            Stage::AwaitingHandoff(_) if now < self.started_at + scope.context.config.handoff_timeout => {
                return true;
            }
            Stage::AwaitingHandoff(_) => self.activate(scope),
            Stage::Choosing => {
                self.open_sessions(scope);
                // The disk of a member that has not answered may have been declared lost.
                self.try_choose_log(scope);
            }
            Stage::Running => self.open_sessions(scope),
        }
        let mut is_waiting = self.check_member_timeouts(scope);
        if let Some(arrived_at) = self.queues.get_oldest_arrival() {
            is_waiting = true;
            if scope.context.get_age(arrived_at) > scope.context.config.hold_limit {
                self.is_stalled = true;
                scope.set_path_state(PathState::Inaccessible);
                self.queues.fail_all(scope);
            }
        }
        let committed = self.log.committed.sequence;
        for session in self.sessions.iter_mut().filter(|session| session.is_streaming()) {
            if now >= self.committed_at + scope.context.config.commit_delay {
                session.send_commit(scope, committed);
            }
            is_waiting |= session.sent_committed < committed;
        }
        self.has_status_change |= self.excluded_member.is_some();
        is_waiting || self.excluded_member.is_some()
    }
}
