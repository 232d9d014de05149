//! What the sources of a replica's copies have answered since the last progress.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_types::{Member, ReplicaId, Role, SequenceNumber, VolumeRecord};

use crate::context::Context;

/// The latest write of a block that a complete replica has reported corrupt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CorruptWrite {
    pub stamp: SequenceNumber,
    /// The block has no later write up to this number.
    pub covered_through: SequenceNumber,
}

#[derive(Default)]
pub(super) struct SourceHistory {
    /// The sources that have been tried in this round.
    failed_sources: Vec<ReplicaId>,
    /// Each source that has reported a corrupt block, with that block.
    corrupt_blocks: BTreeSet<(ReplicaId, u64)>,
    /// Likewise, each that has reported that it lacks the first write of a block's gap, or its `CorruptWrite`.
    lacking_blocks: BTreeSet<(ReplicaId, u64)>,
    /// The entries of `corrupt_blocks` whose last read failed, so that they may be intact.
    unreadable_blocks: BTreeSet<(ReplicaId, u64)>,
    corrupt_writes: BTreeMap<u64, CorruptWrite>,
    /// The source, the block and the stamp of the last corrupt write that another member might have had.
    unconfirmed_loss: Option<(ReplicaId, u64, SequenceNumber)>,
    /// The members whose disks an operator has given up.
    lost_sources: Vec<ReplicaId>,
    /// A target uses the replica. Otherwise the record may be from a restored store, and lack members.
    pub has_session: bool,
}

impl SourceHistory {
    pub fn note_failure(&mut self, source: ReplicaId) {
        self.failed_sources.push(source);
    }

    pub fn note_absent_members(&mut self, context: &Context, record: &VolumeRecord) {
        let lost_members = record.members.iter().filter(|member| context.links.is_peer_disk_lost(member));
        self.lost_sources = lost_members.map(|member| member.replica).collect();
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
    }

    pub fn is_in_round(&self) -> bool {
        !self.failed_sources.is_empty()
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

    /// Whether no member can repair `block`. A delta can only if the block's stamp is known.
    pub fn is_repair_impossible(&self, record: &VolumeRecord, destination: ReplicaId, block: u64) -> bool {
        let stamp = self.get_corrupt_write(block).map(|write| write.stamp);
        // The destination is the last to be asked.
        let is_destination_pending = !self.has_failed(destination)
            && record
                .members
                .iter()
                .any(|member| member.replica == destination && member.role == Role::InSync);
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
