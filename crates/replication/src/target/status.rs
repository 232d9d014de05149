//! What a target tells the controller.

use voldrain_types::{TargetPhase, TargetStatus};

use super::member::MemberState;
use super::{Admission, Stage, Target, TargetEnv};
use crate::{Output, Safeguard};

impl Target {
    /// Makes the next `advance` report the status, whether or not it has changed.
    pub fn forget_reported_status(&mut self) {
        self.reported_status = None;
        self.demotion.forget_report();
        self.has_status_change = true;
    }

    pub(super) fn report_status(&mut self, env: &mut TargetEnv) {
        let phase = match self.stage {
            Stage::AwaitingHandoff(_) => TargetPhase::Activating,
            Stage::Choosing => self.get_choosing_phase(),
            Stage::Running(_) if self.is_restoring() => TargetPhase::Restoring,
            Stage::Running(_) if self.activation.duration.is_some() => TargetPhase::Serving,
            Stage::Running(_) => TargetPhase::Converging,
            Stage::Stopped => TargetPhase::Stopped,
        };
        let is_wait_needed = env.context.config.has_safeguard(Safeguard::ProvisionalMembership);
        let get_status = |member: &MemberState| {
            // A required member may lag, and the lagging set says so. Any other must lack nothing when it is promoted.
            let needs_acknowledged = !member.record.role.is_required()
                && env.context.config.has_safeguard(Safeguard::InSyncPromotion);
            let needed = if needs_acknowledged { self.log.acknowledged } else { self.log.committed.sequence };
            member.get_status(needed, member.is_awaited() || !is_wait_needed)
        };
        let status = TargetStatus {
            volume: self.record.id,
            epoch: self.record.epoch,
            membership_version: self.record.membership_version,
            phase,
            is_initialized: self.record.is_initialized(),
            members: self.members.iter().map(get_status).collect(),
            activation_time: self.activation.duration,
            committed: self.reported_position.map(|(position, _)| position),
            is_stalled: self.stage == Stage::Running(Admission::Stalled),
            snapshots: self.snapshots.list.clone(),
            fill: self.build_fill_status(),
            unproven_replicas: self.activation.unproven_replicas.clone(),
            can_fetch_blocks: phase == TargetPhase::Restoring && self.can_fetch_blocks,
        };
        if self.reported_status.as_ref() != Some(&status) {
            self.reported_status = Some(status.clone());
            env.context.outputs.push_back(Output::TargetStatus(status));
        }
    }

    /// Reports the committed position of a single replica, at most once in `ReplicationConfig::commit_delay`. Returns
    /// whether a report is pending.
    pub(super) fn update_reported_position(&mut self, env: &TargetEnv) -> bool {
        let Some(committed) = self.get_committed().filter(|_| self.record.replica_count == 1) else {
            return false;
        };
        let now = env.context.now;
        match self.reported_position {
            Some((position, _)) if position == committed => return false,
            Some((_, reported_at)) if now < reported_at + env.context.config.commit_delay => return true,
            _ => (self.reported_position, self.has_status_change) = (Some((committed, now)), true),
        }
        false
    }
}
