//! What the sources of a replica's copies have answered since the last progress.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_storage::ScanResult;
use voldrain_types::{Member, ReplicaId, Role, SequenceNumber, VolumeRecord};

use super::task::{PendingCopy, Task};
use super::votes::Votes;
use crate::LinkClass;
use crate::context::Context;

/// The latest write of a block that a complete replica has reported corrupt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CorruptWrite {
    pub stamp: SequenceNumber,
    /// The block has no later write up to this number.
    pub covered_through: SequenceNumber,
}

#[derive(Default)]
pub(super) struct SourceHistory {
    /// The sources that have been tried in this round.
    failed_sources: Vec<ReplicaId>,
    /// Those of them whose replies only lack a second vote. They are asked again after another source has failed.
    unconfirmed_sources: Vec<ReplicaId>,
    votes: Votes,
    /// Each source that has reported a corrupt block, with that block.
    corrupt_blocks: BTreeSet<(ReplicaId, u64)>,
    /// Likewise, each that has reported that it lacks the first write of a block's gap, or its `CorruptWrite`.
    lacking_blocks: BTreeSet<(ReplicaId, u64)>,
    /// Those of `corrupt_blocks` whose last read failed, so that they may be intact.
    unreadable_blocks: BTreeSet<(ReplicaId, u64)>,
    corrupt_writes: BTreeMap<u64, CorruptWrite>,
    /// The source, the block and the stamp of the last corrupt write that another member might have had.
    unconfirmed_loss: Option<(ReplicaId, u64, SequenceNumber)>,
    /// The members whose disks an operator has given up.
    lost_sources: Vec<ReplicaId>,
    /// The members that are offline, degraded or behind a failed link. Each scan of one could take seconds.
    faulty_sources: Vec<ReplicaId>,
    /// A target uses the replica. Otherwise the record may be from a restored store, and lack members.
    pub has_session: bool,
}

impl SourceHistory {
    pub fn note_failure(&mut self, source: ReplicaId) {
        if !self.unconfirmed_sources.contains(&source) {
            let unconfirmed_sources = std::mem::take(&mut self.unconfirmed_sources);
            self.failed_sources.retain(|failed| !unconfirmed_sources.contains(failed));
        }
        self.failed_sources.push(source);
    }

    /// Reduces `result` to what two sources agree on, if its checksums are weak. Returns false if another in-sync member
    /// must be asked first. If the destination's copy `is_readable`, a member that is absent or has failed must vote too.
    pub fn confirm_result(
        &mut self,
        record: &VolumeRecord,
        copy: &PendingCopy,
        result: &mut ScanResult,
        is_readable: bool,
    ) -> bool {
        let is_compared = self.votes.compare_result(copy.source, copy.blocks.start, result);
        let is_untried_voter = |member: &Member| {
            member.role == Role::InSync
                && member.replica != copy.source
                && (member.replica == copy.destination || !self.faulty_sources.contains(&member.replica))
                && (member.replica != copy.destination || matches!(copy.task, Task::Repair { .. }))
                && (!self.has_failed(member.replica) || self.unconfirmed_sources.contains(&member.replica))
        };
        let needs_vote = is_readable
            && match copy.source == copy.destination {
                true => result.has_weak_checksums == Some(true),
                false => !self.corrupt_blocks.contains(&(copy.destination, copy.blocks.start)),
            };
        let is_awaited_voter = |member: &Member| {
            needs_vote
                && member.is_full()
                && member.replica != copy.source
                && !self.lacks_write(member, copy.blocks.start, SequenceNumber::default())
        };
        let is_confirmed = is_compared
            || !record.members.iter().any(|member| is_untried_voter(member) || is_awaited_voter(member));
        self.unconfirmed_sources.retain(|source| *source != copy.source);
        self.unconfirmed_sources.extend((!is_confirmed).then_some(copy.source));
        is_confirmed
    }

    pub fn note_absent_members(&mut self, context: &Context, record: &VolumeRecord) {
        let lost_members = record.members.iter().filter(|member| context.links.is_peer_disk_lost(member));
        self.lost_sources = lost_members.map(|member| member.replica).collect();
        let is_faulty = |member: &&Member| {
            let link = context.links.get_key(member.node, record.id, LinkClass::Live);
            !context.links.is_peer_online(member.node)
                || context.links.is_peer_degraded(member.node, member.disk)
                || context.links.has_failed(link)
        };
        self.faulty_sources = record.members.iter().filter(is_faulty).map(|member| member.replica).collect();
    }

    pub fn note_corrupt_block(&mut self, source: ReplicaId, block: u64, has_read_error: bool) {
        self.corrupt_blocks.insert((source, block));
        match has_read_error {
            true => self.unreadable_blocks.insert((source, block)),
            false => self.unreadable_blocks.remove(&(source, block)),
        };
    }

    pub fn note_lacking_block(&mut self, source: ReplicaId, block: u64) {
        self.lacking_blocks.insert((source, block));
    }

    pub fn note_corrupt_write(&mut self, block: u64, write: CorruptWrite) {
        let latest = self.corrupt_writes.entry(block).or_insert(write);
        *latest = write.max(*latest);
    }

    pub fn note_unconfirmed_loss(&mut self, source: ReplicaId, block: u64, stamp: SequenceNumber) {
        self.unconfirmed_loss = Some((source, block, stamp));
    }

    /// Asks the source of `note_unconfirmed_loss` again in this round, once no member has that write. Its next reply
    /// copies the block as corrupt.
    pub fn retry_confirmed_loss(&mut self, record: &VolumeRecord, destination: ReplicaId) {
        if let Some((source, block, stamp)) = self.unconfirmed_loss
            && self.is_write_lost(record, destination, block, stamp)
        {
            self.unconfirmed_loss = None;
            self.failed_sources.retain(|failed| *failed != source);
        }
    }

    pub fn get_corrupt_write(&self, block: u64) -> Option<CorruptWrite> {
        self.corrupt_writes.get(&block).copied()
    }

    pub fn forget_failures(&mut self) {
        self.failed_sources.clear();
        self.unconfirmed_sources.clear();
    }

    pub fn is_in_round(&self) -> bool {
        !self.failed_sources.is_empty()
    }

    /// Whether a reply of this round waits for a second vote.
    pub fn lacks_vote(&self) -> bool {
        !self.unconfirmed_sources.is_empty()
    }

    pub fn has_failed(&self, source: ReplicaId) -> bool {
        self.failed_sources.contains(&source)
    }

    pub fn is_corrupt_on_any(&self, block: u64) -> bool {
        self.corrupt_blocks.iter().any(|(_, corrupt_block)| *corrupt_block == block)
    }

    /// Whether `member` has reported `block` corrupt or lacking, has lost its disk, or is a delta that starts after the write `stamp`.
    fn lacks_write(&self, member: &Member, block: u64, stamp: SequenceNumber) -> bool {
        self.corrupt_blocks.contains(&(member.replica, block))
            || self.lacking_blocks.contains(&(member.replica, block))
            || self.lost_sources.contains(&member.replica)
            || member.get_delta_start().is_some_and(|start| start.sequence >= stamp)
    }

    /// Whether no member can repair `block`. A delta can only if the block's stamp is known, and `destination` itself
    /// only if it `has_weak_checksums`.
    pub fn is_repair_impossible(
        &self,
        record: &VolumeRecord,
        destination: ReplicaId,
        block: u64,
        has_weak_checksums: bool,
    ) -> bool {
        let stamp = self.get_corrupt_write(block).map(|write| write.stamp);
        // The destination is the last to be asked.
        let is_destination_pending = !self.has_failed(destination)
            && record
                .members
                .iter()
                .any(|member| member.replica == destination && member.role == Role::InSync);
        if is_destination_pending
            && has_weak_checksums
            && !self.corrupt_blocks.contains(&(destination, block))
        {
            return false;
        }
        let is_stamp_pending = stamp.is_none() && is_destination_pending;
        let mut sources = (record.members.iter()).filter(|member| {
            member.replica != destination && (member.is_full() || member.get_delta_start().is_some())
        });
        sources.all(|member| {
            (member.is_full() || !is_stamp_pending)
                && self.lacks_write(member, block, stamp.unwrap_or_default())
        })
    }

    /// Whether every member other than `destination` lacks the write `stamp` of `block`. An absent or unreadable member
    /// may have the last intact copy, and would be removed once `destination` is in sync.
    pub fn is_write_lost(
        &self,
        record: &VolumeRecord,
        destination: ReplicaId,
        block: u64,
        stamp: SequenceNumber,
    ) -> bool {
        self.has_session
            && self.unreadable_blocks.iter().all(|(_, unreadable_block)| *unreadable_block != block)
            && record
                .members
                .iter()
                .filter(|member| member.replica != destination)
                .all(|member| self.lacks_write(member, block, stamp))
    }
}
