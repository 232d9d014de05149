//! Compares the blocks of a read that have only the CRC-32C of release 0.2.0 with another in-sync replica.
//!
//! All blocks that end with their own CRC of one seed have the same CRC-32C, and no block shows whether it is one of them.
//! So only another replica can tell that the disk has returned a misplaced block. The members are asked for hashes one at a
//! time, until each block has a vote or no member is left. The block keeps its checksum, so the next read compares it again.

use std::time::Duration;

use bytes::Bytes;
use voldrain_storage::{ExtentContent, ScanMode, WeakBlock};
use voldrain_types::{BLOCK_SIZE, NodeId, Role, SequenceNumber, Timestamp};

use super::member::MemberState;
use super::{Target, TargetEnv};
use crate::message::{ScanReply, ScanRequest};

/// The consecutive blocks for which the same member is asked first, so that only one caches their leaf.
const STRIPE_BLOCK_COUNT: u64 = 256;

/// How long a member whose vote was late is asked last. A verdict on its disk takes several seconds.
const LATE_VOTER_DURATION: Duration = Duration::from_secs(30);

pub(super) struct ReadComparison {
    pub data: Bytes,
    /// The index of the block at the start of `data`.
    first_block: u64,
    /// The blocks of `data` that have no vote yet, ascending.
    weak_blocks: Vec<WeakBlock>,
    /// The last committed entry when the read started.
    committed: SequenceNumber,
    /// The last of them has yet to answer `scan_tag`.
    pub asked_nodes: Vec<NodeId>,
    pub scan_tag: u64,
    /// Those of `asked_nodes` that have refused their scans, as with a hung disk.
    pub refusing_nodes: Vec<NodeId>,
    /// When the first member was asked, until another has been asked in its stead.
    first_request_at: Option<Timestamp>,
}

/// Why the data of a read must not be returned.
pub(super) enum Objection {
    /// A member has other data for the same writes of these blocks.
    Disputed(Vec<u64>),
    /// A member has a write that is newer than the read, so it cannot vote on the previous one.
    Overwritten,
}

impl ReadComparison {
    pub fn new(
        data: Bytes,
        first_block: u64,
        weak_blocks: Vec<WeakBlock>,
        committed: SequenceNumber,
        now: Timestamp,
    ) -> Self {
        Self {
            data,
            first_block,
            weak_blocks,
            committed,
            asked_nodes: Vec::new(),
            scan_tag: 0,
            refusing_nodes: Vec::new(),
            first_request_at: Some(now),
        }
    }

    /// Removes the blocks that `reply` confirms. A block that is corrupt on the member gets no vote.
    pub fn count_votes(&mut self, reply: &ScanReply) -> Option<Objection> {
        let (mut disputed_blocks, mut is_overwritten) = (Vec::new(), false);
        let previous_count = self.weak_blocks.len();
        self.weak_blocks.retain(|weak| {
            let Some(extent) = reply.result.find_extent(weak.block) else { return true };
            is_overwritten |= extent.stamp > weak.stamp.max(self.committed);
            let index = (weak.block - extent.blocks.start) as usize;
            let is_equal = match &extent.content {
                _ if extent.stamp != weak.stamp => None,
                ExtentContent::Checksums(hashes) => hashes.get(index).map(|hash| *hash == weak.hash),
                ExtentContent::Data(data) => data.chunks(BLOCK_SIZE).nth(index).map(|copy| {
                    self.data.chunks(BLOCK_SIZE).nth((weak.block - self.first_block) as usize) == Some(copy)
                }),
                ExtentContent::Zeros | ExtentContent::Corrupt => None,
            };
            disputed_blocks.extend((is_equal == Some(false)).then_some(weak.block));
            is_equal.is_none()
        });
        // The member may be asked again for the blocks that its reply has left out.
        if self.weak_blocks.len() < previous_count
            && self.weak_blocks.last().is_some_and(|weak| weak.block >= reply.result.next_block)
        {
            self.asked_nodes.pop();
        }
        match disputed_blocks.is_empty() {
            true => is_overwritten.then_some(Objection::Overwritten),
            false => Some(Objection::Disputed(disputed_blocks)),
        }
    }
}

impl Target {
    /// Asks another member, once, if the vote is late. The late one is asked again if no other votes.
    pub(super) fn replace_late_voter(&mut self, env: &mut TargetEnv, comparison: &mut ReadComparison) {
        let timeout = env.context.config.member_timeout / 2;
        if comparison.first_request_at.take_if(|time| env.context.get_age(*time) > timeout).is_none() {
            return;
        }
        let late_index = comparison.asked_nodes.len() - 1;
        for member in
            self.members.iter_mut().filter(|member| member.record.node == comparison.asked_nodes[late_index])
        {
            member.late_vote_at = Some(env.context.now);
        }
        if self.request_votes(env, comparison) {
            comparison.asked_nodes.remove(late_index);
        }
    }

    /// Whether a block has no vote, although a member that has refused its scan is still in sync.
    pub(super) fn lacks_refused_vote(&self, comparison: &ReadComparison) -> bool {
        let is_in_sync =
            |node: &NodeId| self.record.find_member(*node).is_some_and(|member| member.role == Role::InSync);
        !comparison.weak_blocks.is_empty() && comparison.refusing_nodes.iter().any(is_in_sync)
    }

    /// Asks the next member for the blocks without a vote. Returns false if there is no such block or member.
    pub(super) fn request_votes(&self, env: &mut TargetEnv, comparison: &mut ReadComparison) -> bool {
        let Some((first, last)) = comparison.weak_blocks.first().zip(comparison.weak_blocks.last()) else {
            return false;
        };
        // An older release paces the scan as background work, so it is asked only for a block that is known to be ambiguous.
        let has_crc_residue = comparison.weak_blocks.iter().any(|weak| weak.has_crc_residue);
        let voters = self.members.iter().filter(|member| {
            member.record.role == Role::InSync
                && member.record.node != env.context.node
                && (member.serves_immediate_scans || has_crc_residue)
                && !comparison.asked_nodes.contains(&member.record.node)
        });
        let mut voters = Vec::from_iter(voters);
        let rotation = (first.block / STRIPE_BLOCK_COUNT) as usize % voters.len().max(1);
        voters.rotate_left(rotation);
        let get_rank = |member: &&MemberState| {
            let late_at = member.late_vote_at.filter(|time| env.context.now < *time + LATE_VOTER_DURATION);
            let is_degraded = env.context.links.is_peer_degraded(member.record.node, member.record.disk);
            (late_at, is_degraded, !member.serves_immediate_scans)
        };
        let Some(voter) = voters.into_iter().min_by_key(get_rank) else { return false };
        // Release 0.2.0 computes no hashes.
        let (prefers_hashes, voter) = (voter.serves_immediate_scans, &voter.record);
        let scan = ScanRequest {
            blocks: first.block..last.block + 1,
            mode: if prefers_hashes { ScanMode::Hashes } else { ScanMode::Contents },
            known_committed: self.log.committed,
            max_bytes: (last.block + 1 - first.block) as u32 * BLOCK_SIZE as u32,
            accepts_holes: false,
            prefers_hashes,
            is_deferrable: false,
            is_immediate: true,
        };
        comparison.asked_nodes.push(voter.node);
        comparison.scan_tag = env.context.request_scan(self.record.id, self.record.epoch, voter, scan);
        true
    }
}
