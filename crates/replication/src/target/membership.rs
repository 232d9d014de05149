//! Follows the record's members, and assesses their health for the controller (I4).
//!
//! The target never drops a member on its own. It waits for every member that the store may require,
//! and reports which of them keep it waiting.

use std::sync::Arc;
use std::time::Duration;

use voldrain_types::{FailureReason, Member, Role, VolumeRecord};

use super::member::{MemberState, SessionState, SlowPeriod};
use super::{Stage, Target, TargetEnv};
use crate::Safeguard;
use crate::flow::Direction;
use crate::message::{OpenMode, Revocation, SessionId, SessionReply};

/// When no member answers, the fault is probably not theirs, so they get this many member timeouts.
const SHARED_STALL_FACTOR: u32 = 5;
const SLOW_LATENCY_FACTOR: u32 = 10;
/// On a quiet volume, two unrelated latency spikes can be consecutive samples `slow_duration` apart.
const MIN_SLOW_SAMPLE_COUNT: u8 = 8;
/// How many times `slow_duration` a member that was dropped as slow waits to be awaited again.
const SLOW_EXCLUSION_FACTOR: u32 = 6;

impl Target {
    /// Follows a record of this target's epoch.
    pub fn update_record(&mut self, env: &mut TargetEnv, record: Arc<VolumeRecord>) {
        assert!(
            record.epoch == self.record.epoch && record.membership_version >= self.record.membership_version,
            "I4: the target of volume {} got an older record, or one of another epoch",
            record.name
        );
        let is_contacted = |member: &&Member| member.role != Role::Stale || record.is_compared(member);
        let committed = self.log.committed.sequence;
        self.members.retain_mut(|member| {
            let mut members = record.members.iter().filter(is_contacted);
            let Some(listed) = members.find(|listed| listed.replica == member.record.replica) else {
                member.close(env, committed);
                return false;
            };
            member.record = *listed;
            if member.provisional_version.is_some_and(|version| version < record.membership_version) {
                let is_candidate =
                    !listed.role.is_required() && member.is_complete() && member.failure.is_none();
                member.provisional_version = is_candidate.then_some(record.membership_version);
            }
            true
        });
        for listed in record.members.iter().filter(is_contacted) {
            if !self.members.iter().any(|member| member.record.replica == listed.replica) {
                self.members.push(MemberState::new(*listed, record.epoch, env.context.now));
            }
        }
        self.rate_limiter.set_limits(record.rate_limits);
        env.context.credits.request_schedule(Direction::Write);
        self.record = record;
        self.has_status_change = true;
        self.open_sessions(env);
        // The record may have removed the only member that had not answered.
        if matches!(self.stage, Stage::Choosing) && self.record.requires_full_comparison {
            self.try_choose_log(env);
        }
    }

    pub fn open_sessions(&mut self, env: &mut TargetEnv) {
        let mode = match self.stage {
            Stage::Choosing => OpenMode::ReturnTail,
            Stage::Running(_) => OpenMode::Describe,
            Stage::AwaitingHandoff(_) | Stage::Stopped => return,
        };
        for member in self.members.iter_mut().filter(|member| member.is_closed()) {
            member.try_open(env, mode);
            self.has_status_change = true;
        }
    }

    pub fn handle_session_reply(&mut self, env: &mut TargetEnv, id: SessionId, reply: SessionReply) {
        let Some(index) = self.members.iter().position(|member| member.get_session_id() == Some(id)) else {
            return;
        };
        let now = env.context.now;
        let member = &mut self.members[index];
        match reply {
            SessionReply::Durable(sequence) => {
                self.has_status_change |= !member.record.role.is_required();
                if member.handle_durable(env.context, sequence) {
                    self.check_latency(env, index);
                }
                return;
            }
            SessionReply::Contended => {
                return env.context.credits.get_window(member.get_resource()).mark_contended(now);
            }
            SessionReply::Opened(summary) => {
                member.failure = None;
                match self.stage {
                    Stage::Running(_) => self.converge_member(env, index, &summary),
                    _ => {
                        member.state = SessionState::Described { id, summary };
                        self.try_choose_log(env);
                    }
                }
            }
            SessionReply::Failed(summary) => {
                member.reset(env.context, Some(FailureReason::Refused));
                if self.stage == Stage::Choosing {
                    member.failed_log = Some(summary);
                    self.try_choose_log(env);
                }
            }
            SessionReply::Complete { delta_start } => member.handle_complete(delta_start),
            SessionReply::Revoked(Revocation::Fenced) => self.stop(env),
            SessionReply::Revoked(revocation) => {
                // A new member's node may not have received its assignment yet.
                let is_refused = revocation == Revocation::StorageFailed || member.has_exhausted_retries();
                member.reset(env.context, is_refused.then_some(FailureReason::Refused));
            }
        }
        self.has_status_change = true;
    }

    /// Updates the health of `self.members[index]` from the latency just measured.
    fn check_latency(&mut self, env: &mut TargetEnv, index: usize) {
        let (config, now) = (&env.context.config, env.context.now);
        let latency = self.members[index].latency;
        let is_much_faster =
            |other: &MemberState| other.is_complete() && other.latency * SLOW_LATENCY_FACTOR < latency;
        let is_slow = latency > config.slow_latency && self.members.iter().any(is_much_faster);
        let member = &mut self.members[index];
        let previous = member.slow_period.unwrap_or(SlowPeriod { start: now, sample_count: 0 });
        member.slow_period =
            is_slow.then(|| SlowPeriod { sample_count: previous.sample_count.saturating_add(1), ..previous });
        // The duration counts from the end of the first sample.
        let is_persistently_slow = member.slow_period.is_some_and(|period| {
            period.sample_count >= MIN_SLOW_SAMPLE_COUNT && now > period.start + config.slow_duration
        });
        let failure = (is_persistently_slow && member.is_awaited()).then_some(FailureReason::Slow);
        if failure.is_some() {
            self.excluded_member =
                Some((member.record.replica, now + config.slow_duration * SLOW_EXCLUSION_FACTOR));
        }
        self.has_status_change |= member.failure != failure;
        member.failure = failure;
    }

    /// Starts waiting for each syncing member that has caught up, so that it can be reported ready.
    pub(super) fn await_synced_members(&mut self, env: &mut TargetEnv) {
        let context = &*env.context;
        if !context.config.has_safeguard(Safeguard::ProvisionalMembership) {
            return;
        }
        let awaited_members = self.members.iter().filter(|member| member.is_awaited());
        let awaited_latency = awaited_members.clone().map(|member| member.latency).max().unwrap_or_default();
        let is_blocked =
            awaited_members.clone().any(|member| member.failure.is_some() || !member.is_complete());
        self.excluded_member.take_if(|(_, until)| context.now >= *until);
        for member in self.members.iter_mut().filter(|member| member.record.role == Role::Syncing) {
            let is_excluded =
                self.excluded_member.is_some_and(|(replica, _)| replica == member.record.replica);
            let keeps_up = member.durable >= self.log.committed.sequence
                || member.latency < context.config.slow_latency.min(awaited_latency * 4);
            let is_healthy = member.is_complete() && member.failure.is_none();
            if !member.is_awaited() && is_healthy && keeps_up && (is_blocked || !is_excluded) {
                member.provisional_version = Some(self.record.membership_version);
            }
        }
    }

    /// Applies the member timeout. Returns whether any request is outstanding.
    pub(super) fn check_member_timeouts(&mut self, env: &mut TargetEnv) -> bool {
        let (has_reads, blocked_since) =
            (self.has_reads(), self.flows[Direction::Write as usize].waiting_since);
        let timeout = env.context.config.member_timeout;
        let get_wait_time = |member: &MemberState, env: &TargetEnv| {
            member.get_wait_time(env.context, has_reads, blocked_since)
        };
        let is_shared_stall = self
            .members
            .iter()
            .all(|member| get_wait_time(member, env).is_some_and(|time| time > timeout / 2));
        let timeout = if is_shared_stall { timeout * SHARED_STALL_FACTOR } else { timeout };
        let mut is_waiting = false;
        for member in &mut self.members {
            let wait_time = get_wait_time(member, env);
            is_waiting |= wait_time.is_some() || member.is_closed() || member.failure.is_some();
            let is_overdue = wait_time.unwrap_or(Duration::ZERO) > timeout;
            let previous_failure = member.failure;
            if is_overdue && let Some(key) = member.link {
                // A barrier tells a dead link, which is reconnected, from a slow disk.
                if env.context.links.get_oldest_barrier_time(key).is_none() {
                    env.context.links.request_barrier(key, self.record.id);
                }
            }
            if is_overdue {
                member.failure = Some(FailureReason::Timeout);
            } else if matches!(member.state, SessionState::Streaming { .. }) && wait_time.is_none() {
                member.failure.take_if(|reason| *reason == FailureReason::Timeout);
            }
            if is_overdue && member.is_streaming() && !member.is_awaited() {
                member.close(env, self.log.committed.sequence);
                member.reset(env.context, Some(FailureReason::Timeout));
            }
            self.has_status_change |= member.failure != previous_failure;
        }
        is_waiting
    }
}
