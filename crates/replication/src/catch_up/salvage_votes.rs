//! Compares the blocks of a salvage's source with those of the other members, if they may have the CRC-32C of release 0.2.0.
//!
//! The members may have used one stamp for different writes. So only a copy with the same stamp and the same CRC-32C
//! disputes a block, because a misplaced block passes no other checksum than that of the original.

use crc_fast::crc32_iscsi;
use voldrain_storage::{Extent, ExtentContent, ScanMode, ScanResult};
use voldrain_types::{BLOCK_SIZE, Member, ReplicaId, SequenceNumber, VolumeRecord};

use super::votes::{find_write, iter_data_blocks, truncate_result};

pub(super) struct SalvageVotes {
    source: ReplicaId,
    result: ScanResult,
    /// The replies of other members for the same blocks.
    votes: Vec<(ReplicaId, ScanResult)>,
}

impl SalvageVotes {
    pub fn new(source: ReplicaId, result: ScanResult) -> Self {
        Self { source, result, votes: Vec::new() }
    }

    pub fn get_end_block(&self) -> u64 {
        self.result.next_block
    }

    /// Selects only the stamps that lack a vote, because a voter may have far more blocks than a delta in the same range.
    pub fn build_scan_mode(&self) -> Option<ScanMode> {
        let unconfirmed = self.result.extents.iter().filter(|extent| !self.is_confirmed(extent));
        let stamps = Vec::from_iter(unconfirmed.map(|extent| extent.stamp));
        let after = SequenceNumber(stamps.iter().min()?.0.saturating_sub(1));
        Some(ScanMode::Changes { after, through: *stamps.iter().max()? })
    }

    fn iter_copies(&self, block: u64, stamp: SequenceNumber) -> impl Iterator<Item = &[u8]> {
        self.votes.iter().filter_map(move |(_, vote)| find_write(vote, block, stamp))
    }

    fn is_confirmed(&self, extent: &Extent) -> bool {
        iter_data_blocks(extent)
            .all(|(block, data)| self.iter_copies(block, extent.stamp).any(|copy| copy == data))
    }

    /// Returns the next member to ask, if a block may be misplaced. `target` is asked first, because it is local.
    pub fn find_voter<'a>(&self, record: &'a VolumeRecord, target: ReplicaId) -> Option<&'a Member> {
        // Releases before 0.4.0 do not say whether their checksums are weak.
        if self.result.has_weak_checksums == Some(false)
            || self.result.extents.iter().all(|extent| self.is_confirmed(extent))
        {
            return None;
        }
        let has_voted = |id| id == self.source || self.votes.iter().any(|(voter, _)| *voter == id);
        let voters = record.members.iter().filter(|member| !has_voted(member.replica));
        voters.min_by_key(|member| member.replica != target)
    }

    /// Ends the source's result with `vote`, if that is shorter.
    pub fn add_vote(&mut self, voter: ReplicaId, vote: ScanResult) {
        let end_block = vote.next_block.min(self.result.next_block);
        truncate_result(&mut self.result, end_block);
        self.votes.push((voter, vote));
    }

    /// Returns the source's result without the blocks that two other members outvote. Any other disputed block is corrupt.
    pub fn resolve_result(mut self) -> ScanResult {
        for extent in std::mem::take(&mut self.result.extents) {
            match self.votes.is_empty() || self.is_confirmed(&extent) {
                true => self.result.extents.push(extent),
                false => self.resolve_extent(extent),
            }
        }
        self.result
    }

    fn resolve_extent(&mut self, extent: Extent) {
        let (stamp, mut start) = (extent.stamp, extent.blocks.start);
        let ExtentContent::Data(extent_data) = &extent.content else { return };
        let get_offset = |block: u64| (block - extent.blocks.start) as usize * BLOCK_SIZE;
        let slice_extent = |start: u64, end: u64| {
            let content = ExtentContent::Data(extent_data.slice(get_offset(start)..get_offset(end)));
            (start < end).then_some(Extent { blocks: start..end, stamp, content })
        };
        for (block, data) in iter_data_blocks(&extent) {
            let has_same_crc = |copy: &&[u8]| crc32_iscsi(copy) == crc32_iscsi(data);
            let copies = Vec::from_iter(self.iter_copies(block, stamp).filter(has_same_crc));
            if copies.is_empty() || copies.contains(&data) {
                continue;
            }
            tracing::warn!(replica = %self.source, block, "replicas have different data with the same checksum");
            let is_outvoted = (1..copies.len()).any(|index| copies[..index].contains(&copies[index]));
            self.result.extents.extend(slice_extent(start, block));
            // A corrupt extent replaces only a lower stamp, and the target may have one of the disputed copies.
            let corrupt =
                Extent { blocks: block..block + 1, stamp: stamp.next(), content: ExtentContent::Corrupt };
            self.result.extents.extend((!is_outvoted).then_some(corrupt));
            start = block + 1;
        }
        self.result.extents.extend(slice_extent(start, extent.blocks.end));
    }
}
