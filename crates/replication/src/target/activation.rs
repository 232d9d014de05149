//! How a new epoch chooses its log (I7, I9). Switchover, failover and restore differ only in what
//! precedes this step and in which members answer.
//!
//! A trusted in-sync member holds every acknowledged write, and once it is fenced no older epoch
//! can acknowledge another. Its log is therefore a safe choice without hearing from anyone else. At most one
//! member lags, so the same holds for the more advanced of any two trusted required members.
//!
//! Any restarted member may be old. So without a trusted one, all required members are compared. A member whose
//! storage has failed still answers, and a disk that is declared lost counts like one that returns empty.

use std::time::Duration;

use voldrain_storage::{Operation, ReplicaState};
use voldrain_types::quorum::{LogAnswer, Quorum};
use voldrain_types::{Member, Position, ReplicaId, SequenceNumber, TargetPhase};

use super::fill::merge_fill_progress;
use super::log::Log;
use super::member::{MemberState, SessionState};
use super::salvage::{list_forked_replicas, list_last_copies, list_unproven_replicas, plan_salvage};
use super::snapshots::list_salvaged_snapshots;
use super::{Admission, Stage, Target, TargetEnv};
use crate::flow::Class;
use crate::message::{LogSummary, OpenMode};
use crate::{Output, Safeguard};

fn build_answer(member: &Member, summary: &LogSummary) -> LogAnswer {
    let is_empty = summary.get_last_position().sequence.0 == 0;
    LogAnswer { member: *member, is_trusted: summary.is_trusted, has_gaps: summary.has_gaps, is_empty }
}

/// What a target keeps from the start of its epoch.
#[derive(Default)]
pub(super) struct Activation {
    /// The number of the epoch's first entry, once a log is chosen.
    pub first_sequence: Option<SequenceNumber>,
    /// How long it held I/O. Set once it serves.
    pub duration: Option<Duration>,
    /// The positions that a salvage has declared committed.
    salvaged_positions: Vec<Position>,
    /// The members whose blocks that salvage merges.
    salvaged_replicas: Vec<ReplicaId>,
    /// See `TargetStatus::unproven_replicas`.
    pub unproven_replicas: Vec<ReplicaId>,
}

impl Target {
    /// Returns the rules by which a log is chosen.
    fn get_choice_quorum(&self, env: &TargetEnv) -> Quorum<'_> {
        match env.context.config.has_safeguard(Safeguard::LaggingLogChoice) {
            true => self.get_quorum(),
            false => Quorum { record: &self.record, lagging_nodes: Some(&[]) },
        }
    }

    /// Fences the members. If the local replica can be trusted, also starts the epoch on its log.
    pub(super) fn activate(&mut self, env: &mut TargetEnv) {
        if env.replica.is_failed() {
            return self.stop(env);
        }
        self.stage = Stage::Choosing;
        self.has_status_change = true;
        let is_required =
            self.record.find_member(env.context.node).is_some_and(|member| member.role.is_required());
        if is_required && !self.record.is_initialized() {
            env.replica.discard_gaps(env.context);
        }
        let is_trusted = self
            .get_choice_quorum(env)
            .can_choose_early(self.record.find_member(env.context.node).into_iter())
            && (env.replica.is_trusted() || !self.record.is_initialized());
        let Some(state) =
            env.replica.get_state(env.context).filter(|state| is_trusted && state.gaps.is_empty())
        else {
            return self.open_sessions(env);
        };
        // The local session opens in this same call, so no older epoch can extend the log just read.
        self.log = Log::new(
            state.committed,
            state.lineage.clone(),
            state.snapshots.clone(),
            state.fill_progress,
            state.tail.clone(),
        );
        let mode = OpenMode::ResumeAt(self.log.get_last_position());
        for member in self.members.iter_mut() {
            member.try_open(env, mode);
        }
        self.start_epoch(env);
    }

    /// Chooses the most advanced log among the members that have answered, once they are enough.
    pub(super) fn try_choose_log(&mut self, env: &mut TargetEnv) {
        let mut logs = Vec::new();
        let mut have_all_answered = true;
        for member in self.iter_candidate_members() {
            match (&member.state, &member.failed_log) {
                (SessionState::Described { summary, .. }, _) | (_, Some(summary)) => {
                    logs.push((&member.record, &**summary))
                }
                _ => {
                    let disks = env.context.links.get_peer_disks(member.record.node);
                    have_all_answered &= env.context.links.is_peer_disk_lost(&member.record)
                        || disks.is_some_and(|disks| disks.is_comparison_waived)
                            && !self.record.requires_full_comparison()
                }
            }
        }
        if self.record.is_salvaging() {
            // A diverged member describes an empty log, and a restart would erase its mark. The new log has no
            // lineage to mark it again, so the salvage waits until the record drops that member.
            let has_diverged_member = self.members.iter().any(|member| {
                member.is_closed()
                    && member
                        .failed_log
                        .as_ref()
                        .is_some_and(|log| !log.has_gaps && log.get_last_position().sequence.0 == 0)
            });
            if !have_all_answered || logs.is_empty() || has_diverged_member {
                return;
            }
            let mut forked_replicas = list_forked_replicas(&logs);
            forked_replicas.retain(|_| env.context.config.has_safeguard(Safeguard::Lineage));
            let mut unproven_replicas = list_unproven_replicas(&logs);
            unproven_replicas.retain(|_| {
                !self.record.lifecycle.accepts_unproven_replicas()
                    && env.context.config.has_safeguard(Safeguard::Lineage)
            });
            if !forked_replicas.is_empty() {
                let is_forked = |member: &&mut MemberState| forked_replicas.contains(&member.record.replica);
                self.members.iter_mut().filter(is_forked).for_each(|member| member.reject_history(env));
                self.has_status_change = true;
            } else if !unproven_replicas.is_empty() {
                self.set_unproven_replicas(unproven_replicas);
            } else {
                env.catch_up.last_copies = list_last_copies(&logs);
                let snapshots = list_salvaged_snapshots(
                    &logs,
                    !env.context.config.has_safeguard(Safeguard::SnapshotCoverage),
                );
                let fill_progress = merge_fill_progress(&logs);
                let start;
                (start, self.activation.salvaged_positions) = plan_salvage(&logs);
                self.adopt_log(
                    env,
                    Log::new(start, Default::default(), snapshots, fill_progress, Default::default()),
                );
                self.activation.salvaged_replicas =
                    self.record.members.iter().map(|member| member.replica).collect();
            }
            return;
        }
        let answers = logs.iter().map(|(_, summary)| summary);
        let mut quorum_answers =
            Vec::from_iter(logs.iter().map(|(member, summary)| build_answer(member, summary)));
        if !env.context.config.has_safeguard(Safeguard::TrustedAnswers) && logs.len() >= 2 {
            quorum_answers.iter_mut().for_each(|answer| (answer.is_trusted, answer.is_empty) = (true, false));
        }
        let mut quorum = self.get_choice_quorum(env);
        if have_all_answered && !env.context.config.has_safeguard(Safeguard::NonEmptyAnswers) {
            quorum.lagging_nodes = Some(&[]);
        }
        let is_conclusive = quorum.can_choose_log(&quorum_answers, have_all_answered);
        // An old disk can have the latest epoch in its tail, and lack an entry that another member has committed.
        let candidates =
            answers.filter(|summary| !logs.iter().any(|(_, other)| summary.lacks_committed(other.committed)));
        // Such a disk is no evidence that an incomplete member has kept the end of its log.
        let has_complete_candidate = candidates.clone().any(|summary| !summary.has_gaps)
            || !self.record.is_initialized()
            || !env.context.config.has_safeguard(Safeguard::CompleteCandidate);
        let Some(source) = candidates
            .max_by_key(|summary| summary.get_last_position())
            .filter(|_| is_conclusive && has_complete_candidate)
        else {
            return;
        };
        if self.record.replica_count == 1 && source.get_last_position() < self.record.min_position {
            return;
        }
        let log = Log::new(
            source.committed,
            source.lineage.clone(),
            source.snapshots.committed.clone(),
            source.snapshots.fill_progress,
            source.tail_entries.iter().cloned().collect(),
        );
        self.adopt_log(env, log);
    }

    fn adopt_log(&mut self, env: &mut TargetEnv, log: Log) {
        self.log = log;
        self.members.iter_mut().for_each(|member| member.failed_log = None);
        self.start_epoch(env);
        for index in 0..self.members.len() {
            if let Some(MemberState { state: SessionState::Described { summary, .. }, .. }) =
                self.members.get(index)
            {
                self.converge_member(env, index, &summary.clone());
            }
        }
    }

    fn start_epoch(&mut self, env: &mut TargetEnv) {
        self.stage = Stage::Running(Admission::Open);
        self.activation.first_sequence = Some(self.append(env, Operation::StartEpoch, Class::Light));
    }

    pub(super) fn finish_activation(&mut self, env: &mut TargetEnv) {
        let hold_time = env.context.now.saturating_sub(self.started_at);
        self.activation.duration = Some(hold_time);
        self.has_status_change = true;
        if self.record.handoff_node.is_some() {
            env.context.outputs.push_back(Output::SwitchoverFinished { volume: self.record.id, hold_time });
        }
    }

    /// Starts streaming the chosen log to the member of `self.members[index]`.
    pub(super) fn converge_member(&mut self, env: &mut TargetEnv, index: usize, summary: &LogSummary) {
        if !summary.is_resumed
            && summary.committed > self.log.committed
            && !self.log.contains(summary.committed)
        {
            return self.abandon_log(env, summary);
        }
        if !summary.is_resumed
            && self.log.lineage.rejects_position(self.log.committed, summary.committed)
            && env.context.config.has_safeguard(Safeguard::Lineage)
        {
            return self.members[index].reject_history(env);
        }
        let is_salvaged = self.record.is_salvaging()
            && self.activation.salvaged_replicas.contains(&self.members[index].record.replica);
        if is_salvaged && summary.get_last_position().epoch < self.record.epoch {
            // It may be on another disk than the one that was merged. The next epoch merges all members again.
            return self.stop(env);
        }
        self.members[index].is_unproven = summary.needs_comparison
            || self.log.lineage.starts_after_position(self.log.committed, summary.get_last_position());
        self.snapshots.add_released(&summary.snapshots.released);
        let mut known_committed = summary.list_tail_proofs(&self.log.lineage, self.log.committed);
        known_committed.extend(
            self.record.iter_delta_starts().chain(self.activation.salvaged_positions.iter().copied()),
        );
        self.members[index].start_streaming(env, summary, &self.log, known_committed);
    }

    /// Stops, because a member has committed beyond the chosen log. The members that lack the position in `summary`
    /// skip to it: with the first entry of this epoch or an earlier one they would otherwise win the next comparison.
    fn abandon_log(&mut self, env: &mut TargetEnv, summary: &LogSummary) {
        tracing::warn!(volume = %self.record.name, committed = ?summary.committed, "a member has committed beyond this target's log");
        let log = Log::new(
            summary.committed,
            summary.lineage.clone(),
            summary.snapshots.committed.clone(),
            summary.snapshots.fill_progress,
            Default::default(),
        );
        let lacks_position = |member: &&MemberState| match &member.state {
            SessionState::Streaming { .. } => true,
            SessionState::Described { summary: other, .. } => other.lacks_committed(summary.committed),
            SessionState::Closed | SessionState::Opening { .. } => false,
        };
        for member in self.members.iter().filter(lacks_position) {
            member.send(env, member.build_skip(&log, Vec::new()));
        }
        env.replica.set_trusted(false);
        self.stop(env);
    }

    /// Returns the members that a restore cannot use until they have been compared with a complete replica.
    pub(super) fn list_unproven_sources(&self, env: &TargetEnv) -> Vec<ReplicaId> {
        if !self.is_restoring() || self.record.is_salvaging() {
            return Vec::new();
        }
        let needs_comparison = env.replica.get_state(env.context).is_some_and(ReplicaState::needs_comparison);
        let is_unproven = |replica: &ReplicaId| {
            (*replica == env.replica.id && needs_comparison)
                || env.catch_up.get_unproven_sources().contains(replica)
                || self.members.iter().any(|member| {
                    member.record.replica == *replica && member.is_unproven && !member.is_complete()
                })
        };
        self.record.members.iter().map(|member| member.replica).filter(is_unproven).collect()
    }

    pub(super) fn set_unproven_replicas(&mut self, replicas: Vec<ReplicaId>) {
        self.has_status_change |= self.activation.unproven_replicas != replicas;
        self.activation.unproven_replicas = replicas;
    }

    /// Returns the members whose logs may be chosen.
    fn iter_candidate_members(&self) -> impl Iterator<Item = &MemberState> {
        self.members.iter().filter(|member| self.get_quorum().is_candidate(&member.record))
    }

    pub(super) fn get_choosing_phase(&self) -> TargetPhase {
        let is_settled = |member: &MemberState| {
            member.failure.is_some() || matches!(member.state, SessionState::Described { .. })
        };
        if self.iter_candidate_members().all(is_settled) {
            TargetPhase::Unverified
        } else {
            TargetPhase::Activating
        }
    }
}
