//! Follows the record's members and their replies (I4).
//!
//! The target never drops a member on its own. It waits for every member that the store may require,
//! and reports which of them keep it waiting.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use voldrain_types::{FailureReason, Member, Role, VolumeRecord};

use super::member::{MemberState, SessionState};
use super::{Stage, Target, TargetEnv};
use crate::flow::Direction;
use crate::message::{OpenMode, Revocation, SessionId, SessionReply};

/// The members that the target contacts: all but the stale ones, unless it compares those.
#[derive(Default)]
pub(super) struct Members(Vec<MemberState>);

impl Deref for Members {
    type Target = Vec<MemberState>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Members {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Members {
    pub fn iter_awaited(&self) -> impl Iterator<Item = &MemberState> + Clone {
        self.iter().filter(|member| member.is_awaited())
    }

    /// Returns the members that requests wait for.
    pub fn iter_blocking(&self) -> impl Iterator<Item = &MemberState> + Clone {
        self.iter_awaited().filter(|member| !member.is_demoted)
    }

    pub fn get_demoted(&self) -> Option<&MemberState> {
        self.iter().find(|member| member.is_demoted)
    }

    /// Returns the replica on this node, unless its session is closed.
    pub fn get_local(&self) -> Option<&MemberState> {
        self.iter().find(|member| member.link.is_none() && !member.is_closed())
    }

    pub fn has_stalled_member(&self) -> bool {
        self.iter_blocking().any(|member| member.failure.is_some_and(FailureReason::is_stall))
    }
}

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
            member.is_demoted &= listed.role.is_required();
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
        self.unfenced_members
            .retain(|member| record.lifecycle.get_abandoned_members().contains(&member.record));
        self.rate_limiter.set_limits(record.rate_limits);
        env.context.credits.request_schedule(Direction::Write);
        self.demotion.follow_record(&record);
        self.record = record;
        self.has_status_change = true;
        self.open_sessions(env);
        // The record may have removed the only member that had not answered.
        if matches!(self.stage, Stage::Choosing) && self.record.requires_full_comparison() {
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
        self.unfenced_members.iter_mut().for_each(|member| member.try_open(env, OpenMode::Describe));
    }

    pub fn handle_session_reply(&mut self, env: &mut TargetEnv, id: SessionId, reply: SessionReply) {
        let Some(index) = self.members.iter().position(|member| member.get_session_id() == Some(id)) else {
            return self.handle_abandoned_reply(env, id, &reply);
        };
        let now = env.context.now;
        let member = &mut self.members[index];
        if !matches!(reply, SessionReply::Contended | SessionReply::Busy | SessionReply::WaitingForSpace) {
            member.progress_at = now;
        }
        match reply {
            SessionReply::Working { is_busy } => {
                self.has_status_change |= member.failure.take_if(|reason| reason.is_stall()).is_some();
                env.context.credits.get_window(member.get_resource()).record_progress(now);
                member.is_late_without_load = !is_busy;
                return;
            }
            SessionReply::Busy => return member.is_late_without_load = false,
            SessionReply::WaitingForSpace => {
                member.handle_space_wait(env.context);
                return self.release_deleted_snapshots(env, index);
            }
            SessionReply::SnapshotReleased(sequence) => self.snapshots.add_released(&[sequence]),
            SessionReply::Durable(sequence) => {
                self.has_status_change |= !member.record.role.is_required();
                if member.handle_durable(env.context, sequence) {
                    self.has_status_change |= member.failure.take().is_some();
                }
                return;
            }
            SessionReply::Copying { is_active } => member.is_node_copying = is_active,
            SessionReply::Contended => {
                return env.context.credits.get_window(member.get_resource()).mark_contended(now);
            }
            SessionReply::Opened(summary) if !summary.is_supported_release => member.refuse_session(env),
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
}
