//! What the sources of a replica's copies have answered since the last progress.

use std::collections::BTreeSet;

use voldrain_types::{ReplicaId, SequenceNumber, VolumeRecord};

#[derive(Default)]
pub(super) struct SourceHistory {
    /// The sources that have been tried in this round.
    failed_sources: Vec<ReplicaId>,
    /// Each source that has reported a corrupt block, with that block.
    corrupt_blocks: BTreeSet<(ReplicaId, u64)>,
    /// Likewise, each that has reported that it lacks the first write of a block's gap.
    lacking_blocks: BTreeSet<(ReplicaId, u64)>,
    /// Those of `corrupt_blocks` whose last read failed, so that they may be intact.
    unreadable_blocks: BTreeSet<(ReplicaId, u64)>,
    /// A target uses the replica. Otherwise the record may be from a restored store, and lack members.
    pub has_session: bool,
}

impl SourceHistory {
    pub fn note_failure(&mut self, source: ReplicaId) {
        self.failed_sources.push(source);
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

    pub fn forget_failures(&mut self) {
        self.failed_sources.clear();
    }

    pub fn forget_corrupt_blocks(&mut self) {
        self.corrupt_blocks.clear();
    }

    pub fn has_failed(&self, source: ReplicaId) -> bool {
        self.failed_sources.contains(&source)
    }

    pub fn is_corrupt_on_any(&self, block: u64) -> bool {
        self.corrupt_blocks.iter().any(|(_, corrupt_block)| *corrupt_block == block)
    }

    /// Whether every full member other than `destination` has reported `block` corrupt.
    pub fn is_corrupt_on_full_members(
        &self,
        record: &VolumeRecord,
        destination: ReplicaId,
        block: u64,
    ) -> bool {
        (record.members.iter())
            .filter(|member| member.replica != destination && member.is_full())
            .all(|member| self.corrupt_blocks.contains(&(member.replica, block)))
    }

    /// Whether every member other than `destination` has reported `block` corrupt or lacking, or is a delta
    /// that starts after the write `stamp`. An absent or unreadable member may have the last intact copy, and would be
    /// removed once `destination` is in sync.
    pub fn is_write_lost(
        &self,
        record: &VolumeRecord,
        destination: ReplicaId,
        block: u64,
        stamp: SequenceNumber,
    ) -> bool {
        self.has_session
            && self.unreadable_blocks.iter().all(|(_, unreadable_block)| *unreadable_block != block)
            && record.members.iter().filter(|member| member.replica != destination).all(|member| {
                self.corrupt_blocks.contains(&(member.replica, block))
                    || self.lacking_blocks.contains(&(member.replica, block))
                    || member.get_delta_start().is_some_and(|start| start.sequence >= stamp)
            })
    }
}
