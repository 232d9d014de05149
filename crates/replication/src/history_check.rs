//! Compares a replica with another one, where no position proves that its blocks belong to the volume's history.
//!
//! That happens if the target's lineage starts after the replica's position. Until the end, the replica is not
//! complete and supplies no block. Without another complete replica it waits, and only a salvage can waive the comparison.

use voldrain_storage::ReplicaState;
use voldrain_types::{Backoff, Member, Role, Timestamp, VolumeRecord};

use crate::context::Context;
use crate::message::ScanReply;
use crate::replica::Replica;
use crate::verify::Verification;

#[derive(Default)]
pub(crate) struct HistoryCheck {
    verification: Option<Verification>,
    /// The blocks below this one have been found equal.
    next_block: u64,
    /// Selects the next source.
    failure_count: usize,
    backoff: Backoff<20, 1000>,
    retry_at: Timestamp,
}

impl HistoryCheck {
    /// Returns the state of `replica` if nothing but a comparison keeps it from being complete.
    pub fn find_due_state<'a>(context: &'a Context, replica: &Replica) -> Option<&'a ReplicaState> {
        replica.get_state(context).filter(|state| state.needs_comparison() && state.gaps.is_empty())
    }

    /// Starts or resumes the comparison.
    pub fn advance(&mut self, context: &mut Context, record: &VolumeRecord, replica: &Replica) {
        let is_due = self.verification.is_none() && context.now >= self.retry_at && replica.has_session();
        let (Some(state), Some(own)) = (replica.get_state(context), record.find_member(context.node)) else {
            return;
        };
        // A copy omits a block that its source has overwritten since. Only the target is sure to have committed that write,
        // whose stamp exempts the block from the comparison.
        let is_target_source = (record.find_member(record.target_node))
            .is_some_and(|target| target.role == Role::InSync && target.replica != own.replica);
        let is_source = |member: &&Member| {
            member.replica != own.replica
                && (member.node == record.target_node || (member.role == Role::InSync && !is_target_source))
                && context.links.is_peer_online(member.node)
        };
        let sources = Vec::from_iter(record.members.iter().filter(is_source));
        if is_due && sources.is_empty() {
            self.record_failure(context.now);
        } else if is_due {
            let (members, committed) =
                (vec![*own, *sources[self.failure_count % sources.len()]], state.committed);
            self.verification =
                Some(Verification::compare_members(context, record, committed, members, self.next_block));
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &mut Replica,
        tag: u64,
        reply: Option<ScanReply>,
    ) {
        let committed = Self::find_due_state(context, replica).map(|state| state.committed);
        let (Some(verification), Some(committed)) = (&mut self.verification, committed) else {
            return;
        };
        let result = verification.handle_reply(context, record, committed, tag, reply);
        let (next_block, has_mismatch) = verification.get_progress();
        if std::mem::replace(&mut self.next_block, next_block) < next_block {
            self.backoff.reset();
        }
        match result {
            _ if has_mismatch => replica.mark_forked(context),
            Some(Ok(_)) => replica.end_comparison(context),
            Some(Err(_)) => self.record_failure(context.now),
            None => {}
        }
    }

    fn record_failure(&mut self, now: Timestamp) {
        (self.verification, self.retry_at) = (None, now + self.backoff.record_failure());
        self.failure_count += 1;
    }

    /// Whether several attempts have made no progress.
    pub fn has_no_source(&self) -> bool {
        self.backoff.is_at_maximum()
    }

    pub fn has_scan(&self, tag: u64) -> bool {
        self.verification.as_ref().is_some_and(|verification| verification.has_scan(tag))
    }
}
