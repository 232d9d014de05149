//! How a new epoch chooses its log (I7, I9). Switchover, failover and restore differ only in what
//! precedes this step and in which members answer.
//!
//! A verified required member holds every acknowledged write, and once it is fenced no older epoch
//! can acknowledge another. Its log is therefore a safe choice without hearing from anyone else.
//!
//! A restarted member may be old, but only one disk of a volume is faulty at a time. So it is compared with
//! a second required member. A member whose storage has failed can still be that one, and a disk that is
//! declared lost is the faulty one, like a disk that returns empty.

use voldrain_storage::Operation;
use voldrain_types::TargetPhase;

use super::log::Log;
use super::salvage::plan_salvage;
use super::session::{Session, SessionState};
use super::{Scope, Stage, Target};
use crate::message::{LogSummary, OpenMode};

impl Target {
    /// Fences the members. If the local replica can be trusted, also starts the epoch on its log.
    pub(super) fn activate(&mut self, scope: &mut Scope) {
        if scope.replica.is_failed {
            return self.stop(scope);
        }
        self.stage = Stage::Choosing;
        self.has_status_change = true;
        let is_required =
            self.record.find_member(scope.context.node).is_some_and(|member| member.role.is_required());
        if is_required && !self.record.is_initialized {
            scope.replica.discard_gaps(scope.context);
        }
        let is_trusted = is_required
            && !self.record.requires_full_comparison
            && (scope.replica.is_verified || !self.record.is_initialized);
        let Some(state) =
            scope.replica.get_state(scope.context).filter(|state| is_trusted && state.gaps.is_empty())
        else {
            return self.open_sessions(scope);
        };
        // The local session opens in this same call, so no older epoch can extend the log just read.
        self.log = Log::new(state.committed, state.tail.clone());
        let mode = OpenMode::ResumeAt(self.log.get_last_position());
        for session in &mut self.sessions {
            session.try_open(scope, mode);
        }
        self.start_epoch(scope);
    }

    /// Chooses the most advanced log among the members that have answered, once they are enough.
    pub(super) fn try_choose_log(&mut self, scope: &mut Scope) {
        let mut logs = Vec::new();
        let (mut candidate_count, mut have_all_answered) = (0, true);
        for session in self.iter_candidate_sessions() {
            candidate_count += 1;
            match (&session.state, &session.failed_log) {
                (SessionState::Described(summary), _) | (_, Some(summary)) => {
                    logs.push((&session.member, &**summary))
                }
                _ => have_all_answered &= scope.context.links.is_peer_disk_lost(session.member.node),
            }
        }
        if self.record.is_salvaging {
            if have_all_answered && !logs.is_empty() {
                let start;
                (start, self.salvaged_positions) = plan_salvage(&logs);
                self.adopt_log(scope, Log::new(start, Default::default()));
            }
            return;
        }
        let answers = logs.iter().map(|(_, summary)| summary);
        let usable_logs =
            answers.clone().filter(|summary| !summary.has_gaps && summary.get_last_position().sequence.0 > 0);
        // At most one disk is old or empty, so one of any two members has every acknowledged write.
        // Only a single-replica volume trusts a restarted replica alone.
        let is_conclusive = if have_all_answered {
            let is_comparable = candidate_count >= 2 || self.record.replica_count == 1;
            usable_logs.clone().any(|summary| is_comparable || summary.is_verified)
                || !self.record.is_initialized
        } else {
            !self.record.requires_full_comparison
                && (usable_logs.clone().count() >= 2
                    || usable_logs.clone().any(|summary| summary.is_verified))
        };
        let Some(source) =
            answers.max_by_key(|summary| summary.get_last_position()).filter(|_| is_conclusive)
        else {
            return;
        };
        let log = Log::new(source.committed, source.tail_entries.iter().cloned().collect());
        self.adopt_log(scope, log);
    }

    fn adopt_log(&mut self, scope: &mut Scope, log: Log) {
        self.log = log;
        self.sessions.iter_mut().for_each(|session| session.failed_log = None);
        self.start_epoch(scope);
        for index in 0..self.sessions.len() {
            if let Some(Session { state: SessionState::Described(summary), .. }) = self.sessions.get(index) {
                self.converge_member(scope, index, &summary.clone());
            }
        }
    }

    fn start_epoch(&mut self, scope: &mut Scope) {
        self.stage = Stage::Running;
        self.append(scope, Operation::StartEpoch);
    }

    /// Starts streaming the chosen log to the member of `self.sessions[index]`.
    pub(super) fn converge_member(&mut self, scope: &mut Scope, index: usize, summary: &LogSummary) {
        let has_unknown_commit = !summary.is_resumed
            && summary.committed.sequence >= self.log.committed.sequence
            && !self.log.contains(summary.committed);
        if has_unknown_commit {
            // The chosen log was not the latest after all. The next epoch compares the members.
            tracing::warn!(volume = %self.record.name, committed = ?summary.committed, "a member has committed beyond this target's log");
            scope.replica.is_verified = false;
            scope.replica.has_status_change = true;
            return self.stop(scope);
        }
        let known_committed =
            self.record.iter_delta_starts().chain(self.salvaged_positions.iter().copied()).collect();
        self.sessions[index].start_streaming(scope, summary, &self.log, known_committed);
    }

    /// Returns the members whose logs may be chosen.
    fn iter_candidate_sessions(&self) -> impl Iterator<Item = &Session> {
        self.sessions
            .iter()
            .filter(|session| session.member.role.is_required() || self.record.is_compared(&session.member))
    }

    pub(super) fn get_choosing_phase(&self) -> TargetPhase {
        let is_settled = |session: &Session| {
            session.failure.is_some() || matches!(session.state, SessionState::Described(_))
        };
        if self.iter_candidate_sessions().all(is_settled) {
            TargetPhase::Unverified
        } else {
            TargetPhase::Activating
        }
    }
}
