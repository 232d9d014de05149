//! Follows the record's members, and assesses their health for the controller (I4).
//!
//! The target never drops a member on its own. It waits for every member that the store may require,
//! and reports which of them keep it waiting.

use std::sync::Arc;
use std::time::Duration;

use voldrain_types::{FailureReason, Member, Role, VolumeRecord};

use super::session::{Session, SessionState};
use super::{Scope, Stage, Target};
use crate::Safeguard;
use crate::context::CONTENTION_DURATION;
use crate::message::{OpenMode, Revocation, SessionId, SessionReply};

/// A member that is not awaited loses its session when this much data is unacknowledged.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// When no member answers, the fault is probably not theirs, so they get this many member timeouts.
const SHARED_STALL_FACTOR: u32 = 5;
const SLOW_LATENCY_FACTOR: u32 = 10;
/// On a quiet volume, two unrelated latency spikes can be consecutive samples `slow_duration` apart.
const MIN_SLOW_SAMPLE_COUNT: u8 = 8;
/// How many times `slow_duration` a member that was dropped as slow waits to be awaited again.
const SLOW_EXCLUSION_FACTOR: u32 = 6;

impl Target {
    /// Follows a record of this target's epoch.
    pub fn update_record(&mut self, scope: &mut Scope, record: Arc<VolumeRecord>) {
        let is_contacted = |member: &&Member| member.role != Role::Stale || record.is_compared(member);
        let committed = self.log.committed.sequence;
        self.sessions.retain_mut(|session| {
            let mut members = record.members.iter().filter(is_contacted);
            let Some(member) = members.find(|member| member.replica == session.member.replica) else {
                session.close(scope, committed);
                return false;
            };
            session.member = *member;
            if session.provisional_version.is_some_and(|version| version < record.membership_version) {
                let is_candidate =
                    !member.role.is_required() && session.is_complete && session.failure.is_none();
                session.provisional_version = is_candidate.then_some(record.membership_version);
            }
            true
        });
        for member in record.members.iter().filter(is_contacted) {
            if !self.sessions.iter().any(|session| session.member.replica == member.replica) {
                self.sessions.push(Session::new(*member, record.epoch, scope.context.now));
            }
        }
        self.record = record;
        self.has_status_change = true;
        self.open_sessions(scope);
        // The record may have removed the only member that had not answered.
        if matches!(self.stage, Stage::Choosing) && self.record.requires_full_comparison {
            self.try_choose_log(scope);
        }
    }

    pub fn open_sessions(&mut self, scope: &mut Scope) {
        let mode = match self.stage {
            Stage::Choosing => OpenMode::ReturnTail,
            Stage::Running => OpenMode::Describe,
            Stage::AwaitingHandoff(_) | Stage::Stopped => return,
        };
        for session in self.sessions.iter_mut().filter(|session| session.state == SessionState::Closed) {
            session.try_open(scope, mode);
            self.has_status_change = true;
        }
    }

    pub fn handle_session_reply(&mut self, scope: &mut Scope, id: SessionId, reply: SessionReply) {
        let Some(index) = self.sessions.iter().position(|session| session.id == id) else { return };
        let now = scope.context.now;
        let session = &mut self.sessions[index];
        match reply {
            SessionReply::Durable(sequence) => {
                self.has_status_change |= !session.member.role.is_required();
                if session.handle_durable(now, sequence) {
                    self.check_latency(scope, index);
                }
                return;
            }
            SessionReply::Contended => return self.contended_until = now + CONTENTION_DURATION,
            SessionReply::Opened(summary) => {
                session.failure = None;
                match self.stage {
                    Stage::Running => self.converge_member(scope, index, &summary),
                    _ => {
                        session.state = SessionState::Described(summary);
                        self.try_choose_log(scope);
                    }
                }
            }
            SessionReply::Failed(summary) => {
                session.reset(now, Some(FailureReason::Refused));
                if self.stage == Stage::Choosing {
                    session.failed_log = Some(summary);
                    self.try_choose_log(scope);
                }
            }
            SessionReply::Complete { delta_start } => session.handle_complete(delta_start),
            SessionReply::Revoked(Revocation::Fenced) => self.stop(scope),
            SessionReply::Revoked(revocation) => {
                // A new member's node may not have received its assignment yet.
                let is_refused = revocation == Revocation::StorageFailed || session.has_exhausted_retries();
                session.reset(now, is_refused.then_some(FailureReason::Refused));
            }
        }
        self.has_status_change = true;
    }

    /// Updates the health of `self.sessions[index]` from the latency just measured.
    fn check_latency(&mut self, scope: &mut Scope, index: usize) {
        let (config, now) = (&scope.context.config, scope.context.now);
        let latency = self.sessions[index].latency;
        let is_much_faster =
            |other: &Session| other.is_complete && other.latency * SLOW_LATENCY_FACTOR < latency;
        let is_slow = latency > config.slow_latency && self.sessions.iter().any(is_much_faster);
        let session = &mut self.sessions[index];
        session.slow_since = is_slow.then(|| session.slow_since.unwrap_or(now));
        session.slow_sample_count = if is_slow { session.slow_sample_count.saturating_add(1) } else { 0 };
        // The duration counts from the end of the first sample.
        let is_persistently_slow = session.slow_sample_count >= MIN_SLOW_SAMPLE_COUNT
            && session.slow_since.is_some_and(|since| now > since + config.slow_duration);
        let failure = (is_persistently_slow && session.is_awaited()).then_some(FailureReason::Slow);
        if failure.is_some() {
            self.excluded_member =
                Some((session.member.replica, now + config.slow_duration * SLOW_EXCLUSION_FACTOR));
        }
        self.has_status_change |= session.failure != failure;
        session.failure = failure;
    }

    /// Starts waiting for each syncing member that has caught up, so that it can be reported ready.
    pub(super) fn await_synced_members(&mut self, scope: &mut Scope) {
        let context = &*scope.context;
        if !context.config.has_safeguard(Safeguard::ProvisionalMembership) {
            return;
        }
        let awaited_sessions = self.sessions.iter().filter(|session| session.is_awaited());
        let awaited_latency =
            awaited_sessions.clone().map(|session| session.latency).max().unwrap_or_default();
        let is_blocked =
            awaited_sessions.clone().any(|session| session.failure.is_some() || !session.is_complete);
        self.excluded_member.take_if(|(_, until)| context.now >= *until);
        for session in self.sessions.iter_mut().filter(|session| session.member.role == Role::Syncing) {
            let is_excluded =
                self.excluded_member.is_some_and(|(replica, _)| replica == session.member.replica);
            let keeps_up = session.durable >= self.log.committed.sequence
                || session.latency < context.config.slow_latency.min(awaited_latency * 4);
            let is_healthy = session.is_complete && session.failure.is_none();
            if !session.is_awaited() && is_healthy && keeps_up && (is_blocked || !is_excluded) {
                session.provisional_version = Some(self.record.membership_version);
            }
        }
    }

    /// Applies the member timeout. Returns whether any request is outstanding.
    pub(super) fn check_member_timeouts(&mut self, scope: &mut Scope) -> bool {
        let has_reads = self.has_reads();
        let timeout = scope.context.config.member_timeout;
        let get_wait_time =
            |session: &Session, scope: &Scope| session.get_wait_time(scope.context, has_reads);
        let is_shared_stall = self
            .sessions
            .iter()
            .all(|session| get_wait_time(session, scope).is_some_and(|time| time > timeout / 2));
        let timeout = if is_shared_stall { timeout * SHARED_STALL_FACTOR } else { timeout };
        let mut is_waiting = false;
        for session in &mut self.sessions {
            let wait_time = get_wait_time(session, scope);
            is_waiting |=
                wait_time.is_some() || session.state == SessionState::Closed || session.failure.is_some();
            let is_overdue = wait_time.unwrap_or(Duration::ZERO) > timeout;
            let previous_failure = session.failure;
            if is_overdue && let Some(key) = session.link {
                // A barrier tells a dead link, which is reconnected, from a slow disk.
                if scope.context.links.get_oldest_barrier_time(key).is_none() {
                    scope.context.links.request_barrier(key, self.record.id);
                }
            }
            if is_overdue {
                session.failure = Some(FailureReason::Timeout);
            } else if session.state == SessionState::Streaming && wait_time.is_none() {
                session.failure.take_if(|reason| *reason == FailureReason::Timeout);
            }
            let has_backlog = is_overdue || session.get_backlog_bytes() > MAX_BACKLOG_BYTES;
            if has_backlog && session.is_streaming() && !session.is_awaited() {
                session.close(scope, self.log.committed.sequence);
                session.reset(scope.context.now, Some(FailureReason::Timeout));
            }
            self.has_status_change |= session.failure != previous_failure;
        }
        is_waiting
    }
}
