//! Fences the members that `recover volume` has given up.
//!
//! Their nodes are offline to the controller, and may still serve the previous epoch. Their records name this node
//! as a full member, so they accept its later epoch.

use super::member::MemberState;
use super::{Target, TargetEnv};
use crate::message::{SessionId, SessionReply, SessionRequest};

impl Target {
    /// Whether an abandoned member has not answered, and has had less than `ReplicationConfig::link_timeout` for it.
    pub(super) fn awaits_abandoned_member(&self, env: &TargetEnv) -> bool {
        !self.unfenced_members.is_empty()
            && env.context.get_age(self.started_at) < env.context.config.link_timeout
    }

    /// Any answer to an `Open` shows that the replica has no session of an older epoch.
    pub(super) fn handle_abandoned_reply(
        &mut self,
        env: &mut TargetEnv,
        id: SessionId,
        reply: &SessionReply,
    ) {
        let is_answered = |member: &mut MemberState| member.get_session_id() == Some(id);
        if matches!(reply, SessionReply::Opened(_) | SessionReply::Revoked(_)) {
            for member in self.unfenced_members.extract_if(.., is_answered) {
                member.send(env, SessionRequest::Close);
            }
        }
    }
}
