//! Compares blocks that have only the CRC-32C of release 0.2.0 with the other members' copies.
//!
//! An equal copy confirms a block. Without one, a copy with the same stamp and CRC-32C but other data disputes it: one
//! of the two is misplaced. Any other copy is no vote, because members may have used one stamp for different writes.

use std::collections::BTreeMap;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use voldrain_storage::{Extent, ExtentContent, ScanMode};
use voldrain_types::{
    BLOCK_SIZE, MAX_TRANSFER_BYTES, Member, Position, ReplicaId, SequenceNumber, VolumeRecord,
};

use crate::context::Context;
use crate::message::{ScanReply, ScanRequest};
use crate::replica::Replica;

struct UnconfirmedBlock {
    stamp: SequenceNumber,
    data: Bytes,
    is_disputed: bool,
}

pub(super) struct Ballot {
    unconfirmed_blocks: BTreeMap<u64, UnconfirmedBlock>,
    /// The tag, the voter and the first block of each unanswered scan.
    scans: Vec<(u64, Member, u64)>,
    /// The source, and the members that have answered for every block.
    answered_replicas: Vec<ReplicaId>,
    /// A host's read waits for the result.
    is_immediate: bool,
}

fn iter_data_blocks(extent: &Extent) -> impl Iterator<Item = (u64, Bytes)> {
    let data = match &extent.content {
        ExtentContent::Data(data) => data.clone(),
        _ => Bytes::new(),
    };
    let offsets = (0..data.len()).step_by(BLOCK_SIZE);
    extent
        .blocks
        .clone()
        .zip(offsets.map(move |offset| data.slice(offset..data.len().min(offset + BLOCK_SIZE))))
}

impl Ballot {
    /// Takes the blocks of `extents`, which `source` has read.
    pub fn new(source: ReplicaId, extents: &[Extent], is_immediate: bool) -> Self {
        let blocks = extents.iter().flat_map(|extent| {
            iter_data_blocks(extent).map(|(block, data)| {
                (block, UnconfirmedBlock { stamp: extent.stamp, data, is_disputed: false })
            })
        });
        Self {
            unconfirmed_blocks: blocks.collect(),
            scans: Vec::new(),
            answered_replicas: vec![source],
            is_immediate,
        }
    }

    /// Asks the other members at once. A faulty one, whose scan could take seconds, is asked only if it `is_needed`.
    pub fn ask_members(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &Replica,
        is_needed: impl Fn(&Member) -> bool,
    ) {
        for member in &record.members {
            let is_available = member.replica == replica.id || !context.is_member_faulty(record.id, member);
            if !self.answered_replicas.contains(&member.replica) && (is_available || is_needed(member)) {
                self.request_votes(context, record, replica, *member, 0);
            }
        }
    }

    /// Asks `voter` for its copies of the unconfirmed blocks from `first_block` on.
    fn request_votes(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &Replica,
        voter: Member,
        first_block: u64,
    ) {
        let Some(state) = replica.get_state(context) else { return };
        let blocks = self.unconfirmed_blocks.range(first_block..);
        // A voter may have far more blocks than a delta in the same range, so the scan selects only their stamps.
        let stamps = blocks.clone().map(|(_, block)| block.stamp);
        let (Some((&first, _)), Some((&last, _)), Some(min_stamp), Some(through)) =
            (blocks.clone().next(), blocks.clone().next_back(), stamps.clone().min(), stamps.max())
        else {
            return self.answered_replicas.push(voter.replica);
        };
        let scan = ScanRequest {
            blocks: first..last + 1,
            mode: ScanMode::Changes { after: SequenceNumber(min_stamp.0.saturating_sub(1)), through },
            known_committed: match voter.role.is_required() || record.is_salvaging() {
                true => state.committed,
                false => Position::default(),
            },
            max_bytes: MAX_TRANSFER_BYTES as u32,
            accepts_holes: true,
            prefers_hashes: false,
            is_deferrable: false,
            is_immediate: self.is_immediate,
        };
        let tag = context.request_scan(record.id, record.epoch.max(state.fenced_epoch), &voter, scan);
        self.scans.push((tag, voter, first));
    }

    pub fn has_scan(&self, tag: u64) -> bool {
        self.scans.iter().any(|(scan_tag, ..)| *scan_tag == tag)
    }

    /// Counts the reply to the scan `tag`, and asks its voter for the blocks that it has left out.
    pub fn count_votes(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &Replica,
        tag: u64,
        reply: Option<ScanReply>,
    ) {
        let Some(index) = self.scans.iter().position(|(scan_tag, ..)| *scan_tag == tag) else { return };
        let (_, voter, first_block) = self.scans.remove(index);
        let Some(ScanReply { result, .. }) = reply else { return };
        for extent in &result.extents {
            for (index, copy) in iter_data_blocks(extent) {
                match self.unconfirmed_blocks.get_mut(&index).filter(|block| block.stamp == extent.stamp) {
                    Some(block) if block.data == copy => _ = self.unconfirmed_blocks.remove(&index),
                    Some(block) => block.is_disputed |= crc32_iscsi(&copy) == crc32_iscsi(&block.data),
                    None => {}
                }
            }
        }
        // A reply that covers no block says that the voter lacks these writes.
        let next_block = if result.next_block > first_block { result.next_block } else { u64::MAX };
        self.request_votes(context, record, replica, voter, next_block);
    }

    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed_blocks.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.is_confirmed() || self.scans.is_empty()
    }

    /// Whether a block is unconfirmed, and a member that `is_needed` has not answered.
    pub fn lacks_vote(&self, record: &VolumeRecord, is_needed: impl Fn(&Member) -> bool) -> bool {
        !self.unconfirmed_blocks.is_empty()
            && record
                .members
                .iter()
                .any(|member| is_needed(member) && !self.answered_replicas.contains(&member.replica))
    }

    /// Returns the disputed blocks in ascending order, and with `includes_unopposed` every unconfirmed one.
    pub fn list_rejected_blocks(&self, includes_unopposed: bool) -> Vec<u64> {
        let rejected =
            self.unconfirmed_blocks.iter().filter(|(_, block)| block.is_disputed || includes_unopposed);
        rejected.map(|(index, _)| *index).collect()
    }
}

/// Returns `extents` with a `Corrupt` extent for each of `rejected_blocks`, which are ascending.
pub(super) fn mark_corrupt(extents: Vec<Extent>, rejected_blocks: &[u64]) -> Vec<Extent> {
    let mut marked = Vec::new();
    for mut extent in extents {
        let (blocks, stamp) = (extent.blocks.clone(), extent.stamp);
        for &block in rejected_blocks.iter().filter(|block| blocks.contains(block)) {
            let ExtentContent::Data(data) = &mut extent.content else { break };
            let prefix = data.split_to((block - extent.blocks.start) as usize * BLOCK_SIZE);
            *data = data.slice(BLOCK_SIZE.min(data.len())..);
            marked.push(Extent {
                blocks: extent.blocks.start..block,
                stamp,
                content: ExtentContent::Data(prefix),
            });
            marked.push(Extent { blocks: block..block + 1, stamp, content: ExtentContent::Corrupt });
            extent.blocks.start = block + 1;
        }
        marked.push(extent);
    }
    marked.retain(|extent| !extent.blocks.is_empty());
    marked
}
