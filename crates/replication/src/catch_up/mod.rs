//! Copies blocks into a replica. Each job is a state machine of its own, and `CatchUp` decides which one copies next.
//!
//! Only committed blocks are copied, and the store keeps whichever version has the higher stamp. So
//! copies need no ordering with live writes, and any member that covers a gap can be the source.
//!
//! A salvage excludes all other jobs. Otherwise new repairs come first, then the gaps, then the repairs that have failed,
//! which need a complete source, and last a backfill. Fetches run beside them all.

mod backfill;
mod fetches;
mod gap_fill;
mod ranges;
mod repairs;
mod salvage;
mod stride;

use std::collections::BTreeSet;

use voldrain_storage::{LogIndex, Urgency};
use voldrain_types::{Backoff, ReplicaId, Role, SequenceNumber, Timestamp, VolumeRecord};

use self::backfill::Backfill;
use self::fetches::{FETCH_OPTIONS, Fetches};
use self::gap_fill::GapFill;
use self::repairs::Repairs;
use self::salvage::Salvage;
use crate::block_source::{CopyEnv, CopyOptions};
use crate::context::Context;
use crate::message::ScanReply;
use crate::replica::Replica;

enum CopyStart {
    Requested {
        tag: u64,
    },
    /// The job has nothing to request now.
    Idle,
    /// No member has supplied its next blocks, so the next copy waits for a backoff.
    Failed,
}

trait CopyJob {
    fn start_copy(&mut self, env: &mut CopyEnv, options: CopyOptions) -> CopyStart;

    /// Installs the reply to the job's copy `tag`. Returns the index of the record, unless it makes no progress.
    fn handle_reply(&mut self, env: &mut CopyEnv, tag: u64, reply: Option<ScanReply>) -> Option<LogIndex>;
}

#[derive(Default)]
pub(crate) struct CatchUp {
    pub repairs: Repairs,
    pub backfill: Backfill,
    pub fetches: Fetches,
    gap_fill: GapFill,
    salvage: Option<Box<Salvage>>,
    /// Set by the target of a salvage: each member with the last copy of some writes, and the highest stamp that it had.
    pub last_copies: Vec<(ReplicaId, SequenceNumber)>,
    backoff: Backoff<20, 1000>,
    retry_at: Timestamp,
}

impl CatchUp {
    /// Returns the members that the gaps cannot be filled from, because their history is not proven.
    pub fn get_unproven_sources(&self) -> &BTreeSet<ReplicaId> {
        &self.gap_fill.source.unproven_members
    }

    /// Whether the backoff allows the next copy.
    pub fn is_due(&self, now: Timestamp) -> bool {
        now >= self.retry_at || (self.repairs.has_ready_work() && self.salvage.is_none())
    }

    /// Returns the copies in flight, apart from fetches and those of a salvage.
    pub fn get_copy_count(&self) -> usize {
        self.gap_fill.source.get_request_count() + self.count_serial_copies()
    }

    fn count_serial_copies(&self) -> usize {
        self.repairs.source.get_request_count() + self.backfill.source.get_request_count()
    }

    /// Whether the next copy must wait for a reply.
    pub fn is_blocked(&self) -> bool {
        self.salvage.as_ref().is_some_and(|salvage| salvage.pending_tag.is_some())
            || self.count_serial_copies() > 0
            || (self.gap_fill.is_blocked() && !self.repairs.has_ready_work())
    }

    /// Whether the next copy is the first into the gaps of `replica`.
    pub fn is_gap_size_unknown(&self, context: &Context, replica: &Replica) -> bool {
        !self.gap_fill.has_stride()
            && !self.repairs.has_work()
            && replica.get_state(context).is_some_and(|state| !state.gaps.is_empty())
    }

    /// Whether `tag` is a copy into a gap, in the first round over the sources since the last progress.
    pub fn is_in_first_round(&self, tag: u64) -> bool {
        self.gap_fill.source.has_request(tag) && self.backoff.get_delay().is_zero()
    }

    /// Whether several rounds over all members have made no progress.
    pub fn has_no_source(&self) -> bool {
        self.backoff.is_at_maximum()
    }

    /// Whether `start_copy` has anything to copy.
    pub fn has_work(&self, context: &Context, replica: &Replica) -> bool {
        replica.get_state(context).is_some_and(|state| {
            self.repairs.has_work() || !state.gaps.is_empty() || self.backfill.has_work(state)
        })
    }

    fn select_job(&mut self, env: &CopyEnv) -> Option<&mut dyn CopyJob> {
        let state = env.replica.get_state(env.context)?;
        let (has_gaps, has_copies) = (!state.gaps.is_empty(), self.get_copy_count() > 0);
        if has_gaps && env.record.is_salvaging() {
            // The salvage may change the blocks that were copied before it.
            self.backfill.discard_progress();
            self.fetches = Fetches::default();
        }
        let is_salvaging =
            has_gaps && env.record.is_salvaging() && env.record.target_node == env.context.node;
        self.salvage.take_if(|salvage| !is_salvaging || salvage.gap_end != state.gap_end);
        if is_salvaging && has_copies {
            return None;
        } else if is_salvaging {
            let salvage = self
                .salvage
                .get_or_insert_with(|| Box::new(Salvage::new(state.gap_end, self.last_copies.clone())));
            return Some(&mut **salvage);
        }
        self.repairs.promote_awaited_range();
        if !has_gaps && !has_copies {
            // Until a copy succeeds, each backoff retries one block.
            self.repairs.retry_failed_range(if self.backoff.get_delay().is_zero() { u64::MAX } else { 1 });
        }
        if self.repairs.has_ready_work() {
            Some(&mut self.repairs)
        } else if has_gaps {
            Some(&mut self.gap_fill)
        } else {
            (!has_copies).then_some(&mut self.backfill)
        }
    }

    /// Requests the next copy that is no fetch. Returns its tag, if a source is available.
    pub fn start_copy(&mut self, env: &mut CopyEnv, options: CopyOptions) -> Option<u64> {
        match self.select_job(env)?.start_copy(env, options) {
            CopyStart::Requested { tag } => return Some(tag),
            CopyStart::Idle => {}
            CopyStart::Failed => self.delay_retry(env.context.now),
        }
        None
    }

    /// Requests the next fetch, and returns its tag.
    pub fn start_fetch(&mut self, env: &mut CopyEnv) -> Option<u64> {
        match self.fetches.start_copy(env, FETCH_OPTIONS) {
            CopyStart::Requested { tag } => Some(tag),
            CopyStart::Idle | CopyStart::Failed => None,
        }
    }

    fn delay_retry(&mut self, now: Timestamp) {
        self.retry_at = now + self.backoff.record_failure();
    }

    /// Installs the reply to the copy `tag`. Returns the index of the record, if one was submitted.
    pub fn handle_reply(
        &mut self,
        env: &mut CopyEnv,
        tag: u64,
        reply: Option<ScanReply>,
    ) -> Option<LogIndex> {
        let index =
            if let Some(salvage) = self.salvage.as_mut().filter(|salvage| salvage.pending_tag == Some(tag)) {
                let index = salvage.handle_reply(env, tag, reply);
                if index.is_none() {
                    self.delay_retry(env.context.now);
                }
                index?
            } else if self.gap_fill.source.has_request(tag) {
                self.gap_fill.handle_reply(env, tag, reply)?
            } else if self.repairs.has_request(tag) {
                self.repairs.handle_reply(env, tag, reply)?
            } else if self.backfill.source.has_request(tag) {
                self.backfill.handle_reply(env, tag, reply)?
            } else {
                return self.fetches.handle_reply(env, tag, reply);
            };
        self.backoff.reset();
        env.replica.check_completion(env.context);
        Some(index)
    }
}

/// Whether the copies into `replica` restore no redundancy.
pub(crate) fn is_additional_replica(record: &VolumeRecord, replica: ReplicaId) -> bool {
    record.members.iter().any(|member| member.replica == replica && member.role == Role::Syncing)
        && record.count_in_sync_members() >= usize::from(record.replica_count)
}

/// Copies are immediate if the volume waits for them: they fill the gaps of its target or of another required member.
/// `move_bytes_per_second` replaces the deferral.
pub(crate) fn get_copy_urgency(context: &Context, record: &VolumeRecord, replica: &Replica) -> Urgency {
    let is_needed = record.target_node == context.node
        || record.iter_required_members().any(|member| member.replica == replica.id);
    if is_needed && replica.get_state(context).is_some_and(|state| !state.gaps.is_empty()) {
        Urgency::Immediate
    } else if record.deferrable_replica == Some(replica.id)
        && context.config.move_bytes_per_second.is_none()
        && is_additional_replica(record, replica.id)
    {
        Urgency::Deferrable
    } else {
        Urgency::Normal
    }
}
