//! Copies blocks into a replica: to fill its gaps (resync, rebuild and restore), to repair blocks that
//! failed a checksum, and to backfill a delta.
//!
//! Only committed blocks are copied, and the store keeps whichever version has the higher stamp. So
//! copies need no ordering with live writes, and any member that covers a gap can be the source.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use voldrain_storage::{ALL_BLOCKS, Extent, ExtentContent, Gap, LogIndex, Record, ScanMode};
use voldrain_types::{Member, ReplicaId, Role, SequenceNumber, Timestamp, VolumeRecord};

use crate::context::Context;
use crate::message::{ScanReply, ScanRequest};
use crate::replica::Replica;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Further corrupt ranges are found again by the next read or verification.
const MAX_REPAIR_COUNT: usize = 1024;

struct Copy {
    tag: u64,
    source: ReplicaId,
    blocks: Range<u64>,
    mode: ScanMode,
    is_backfill: bool,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    copy: Option<Copy>,
    repairs: VecDeque<Range<u64>>,
    is_backfilling: bool,
    /// What a backfill has yet to copy. It is no gap, because the delta stays complete and required
    /// meanwhile, so a restart begins again.
    backfill_ranges: VecDeque<Range<u64>>,
    /// The sources that have failed since the last progress.
    failed_sources: Vec<ReplicaId>,
    /// The sources that have reported a corrupt block since the last progress, each with that block.
    corrupt_sources: Vec<(ReplicaId, u64)>,
    /// Likewise, those that have reported that they lack the first write of a block's gap.
    lacking_sources: Vec<(ReplicaId, u64)>,
    /// Gaps are filled from this block on, so that a corrupt block does not delay the later ones.
    first_block: u64,
    retry_delay: Duration,
    pub retry_at: Timestamp,
}

impl CatchUp {
    pub fn request_repair(&mut self, blocks: Range<u64>) {
        if self.repairs.iter().any(|repair| repair.start <= blocks.start && blocks.end <= repair.end) {
            return;
        }
        let is_full = self.repairs.len() >= MAX_REPAIR_COUNT;
        match self.repairs.back_mut() {
            Some(last) if last.end == blocks.start => last.end = blocks.end,
            _ if is_full => {}
            _ => self.repairs.push_back(blocks),
        }
    }

    pub fn set_backfilling(&mut self, is_backfilling: bool) {
        self.is_backfilling = is_backfilling;
        if is_backfilling && self.backfill_ranges.is_empty() {
            self.backfill_ranges.push_back(ALL_BLOCKS);
        }
    }

    pub fn has_repairs(&self) -> bool {
        !self.repairs.is_empty()
    }

    pub fn is_copying(&self) -> bool {
        self.copy.is_some()
    }

    /// Whether several rounds over all members have made no progress.
    pub fn has_no_source(&self) -> bool {
        self.retry_delay == MAX_RETRY_DELAY
    }

    pub fn has_work(&self, context: &Context, replica: &Replica) -> bool {
        replica.get_state(context).is_some_and(|state| {
            self.has_repairs()
                || !state.gaps.is_empty()
                || (self.is_backfilling && state.delta_start.is_some())
        })
    }

    /// Requests the next copy of at most `max_bytes`. Returns its tag, if a source is available.
    pub fn start_copy(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &mut Replica,
        max_bytes: usize,
    ) -> Option<u64> {
        let state = replica.get_state(context)?;
        let other_members = record.members.iter().filter(|member| member.replica != replica.id);
        if state.gaps.last().is_none_or(|gap| gap.blocks.end <= self.first_block) {
            self.first_block = 0;
        }
        let next_gap = state.gaps.iter().find(|gap| gap.blocks.end > self.first_block);
        let backfill_end =
            state.delta_start.filter(|_| self.is_backfilling && next_gap.is_none() && !self.has_repairs());
        let is_backfill = backfill_end.is_some();
        // A repair needs a complete source, which may not exist until the gaps here are filled.
        let (blocks, mode, known_committed) = if let Some(gap) = next_gap {
            let mode = ScanMode::Changes { after: gap.after, through: state.gap_end.sequence };
            (gap.blocks.start.max(self.first_block)..gap.blocks.end, mode, state.gap_end)
        } else if let Some(end) = backfill_end {
            let mode = ScanMode::Changes { after: SequenceNumber(0), through: end.sequence };
            (self.backfill_ranges.front()?.clone(), mode, end)
        } else {
            let blocks = self.repairs.front()?.clone();
            let mut full_members = other_members.clone().filter(|member| member.is_full());
            if full_members.all(|member| self.corrupt_sources.contains(&(member.replica, blocks.start))) {
                tracing::error!(volume = %record.name, block = blocks.start, "block is corrupt on every replica");
                self.finish_repair(blocks.start + 1);
                return None;
            }
            (blocks, ScanMode::Contents, state.committed)
        };
        let epoch = record.epoch.max(state.fenced_epoch);
        let get_rank = |member: &&Member| {
            (
                !context.links.is_peer_online(member.node),
                member.role != Role::InSync,
                member.node == record.target_node,
            )
        };
        // A backfill takes from a stale replica only a block that is corrupt elsewhere. Its other blocks
        // may be older than the delta's, and would replace one whose stamp is unreadable.
        let is_corrupt = self.corrupt_sources.iter().any(|(_, block)| *block == blocks.start);
        let is_limited = |member: &Member| is_backfill && member.role != Role::InSync;
        let untried_members = other_members.filter(|member| {
            !self.failed_sources.contains(&member.replica) && (is_corrupt || !is_limited(member))
        });
        let Some(source) = untried_members.min_by_key(get_rank) else {
            if !is_backfill {
                self.first_block = if is_corrupt { blocks.start + 1 } else { 0 };
            } else if is_corrupt {
                self.advance_backfill(blocks.start + 1);
                self.backfill_ranges.push_back(blocks.start..blocks.start + 1);
            }
            self.failed_sources.clear();
            self.retry_delay = (self.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            self.retry_at = context.now + self.retry_delay;
            replica.has_status_change = true;
            return None;
        };
        let blocks = if is_limited(source) { blocks.start..blocks.start + 1 } else { blocks };
        let scan = ScanRequest { blocks: blocks.clone(), mode, known_committed, max_bytes: max_bytes as u32 };
        let tag = context.request_scan(record.id, epoch, source, scan);
        self.copy = Some(Copy { tag, source: source.replica, blocks, mode, is_backfill });
        Some(tag)
    }

    /// Installs the reply to the copy `tag`. Returns the index of the record, if one was submitted.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &mut Replica,
        reply: Option<ScanReply>,
    ) -> Option<LogIndex> {
        let copy = self.copy.take()?;
        let Some(ScanReply { mut result, mut covered_through }) = reply else {
            self.failed_sources.push(copy.source);
            return None;
        };
        let source_block = (copy.source, copy.blocks.start);
        if result.next_block == copy.blocks.start
            && result.extents.is_empty()
            && !copy.is_backfill
            && !self.lacking_sources.contains(&source_block)
        {
            self.lacking_sources.push(source_block);
        }
        if let Some(index) = result.extents.iter().position(|extent| extent.content == ExtentContent::Corrupt)
        {
            let Extent { blocks: Range { start: block, .. }, stamp, .. } = result.extents[index];
            result.next_block = block;
            result.extents.truncate(index);
            if block == copy.blocks.start && !self.corrupt_sources.contains(&(copy.source, block)) {
                self.corrupt_sources.push((copy.source, block));
            }
            // Without its stamp, the block may be older than an intact copy that this replica has.
            if let ScanMode::Changes { after, .. } = copy.mode
                && block == copy.blocks.start
                && stamp > after
            {
                if stamp > after.next() && !copy.is_backfill {
                    // Older writes of the block are obsolete, so a delta may cover the rest of its gap.
                    result.next_block = block + 1;
                    covered_through = SequenceNumber(stamp.0 - 1);
                } else if self.is_write_lost(record, replica.id, block, stamp) {
                    tracing::error!(volume = %record.name, block, "copying a block as corrupt: no member has an intact copy");
                    result.next_block = block + 1;
                    result.extents.push(Extent {
                        blocks: block..block + 1,
                        stamp,
                        content: ExtentContent::Corrupt,
                    });
                }
            }
        }
        // A backfill keeps no record of partial coverage.
        let is_partial = matches!(copy.mode, ScanMode::Changes { through, .. } if covered_through < through);
        if result.next_block <= copy.blocks.start || (copy.is_backfill && is_partial) {
            self.failed_sources.push(copy.source);
            return None;
        }
        let progress = if let ScanMode::Changes { through, .. } = copy.mode {
            context.statistics.catch_up_bytes +=
                result.extents.iter().map(Extent::get_data_length).sum::<usize>() as u64;
            Some(Gap { blocks: copy.blocks.start..result.next_block, after: covered_through.min(through) })
                .filter(|_| !copy.is_backfill)
        } else {
            context.statistics.repaired_block_count += result.next_block - copy.blocks.start;
            self.finish_repair(result.next_block);
            None
        };
        self.failed_sources.clear();
        self.corrupt_sources.clear();
        self.lacking_sources.clear();
        self.retry_delay = Duration::ZERO;
        let index = replica.submit(context, Record::Install { extents: result.extents, progress });
        if copy.is_backfill {
            self.advance_backfill(result.next_block);
            if self.backfill_ranges.is_empty() {
                replica.finish_backfill(context);
            }
        }
        replica.has_status_change = true;
        replica.check_completion(context);
        Some(index)
    }

    /// Whether every member other than `replica` has reported `block` corrupt or lacking, or is a delta that
    /// starts after the write `stamp`. An absent member may have the last intact copy, and would be removed
    /// once this replica is in sync. So may a replica that a quarantined record does not list.
    fn is_write_lost(
        &self,
        record: &VolumeRecord,
        replica: ReplicaId,
        block: u64,
        stamp: SequenceNumber,
    ) -> bool {
        !record.is_quarantined()
            && record.members.iter().filter(|member| member.replica != replica).all(|member| {
                self.corrupt_sources.contains(&(member.replica, block))
                    || self.lacking_sources.contains(&(member.replica, block))
                    || member.get_delta_start().is_some_and(|start| start.sequence >= stamp)
            })
    }

    /// Removes the blocks below `next_block` from the first range of the backfill.
    fn advance_backfill(&mut self, next_block: u64) {
        if let Some(range) = self.backfill_ranges.front_mut() {
            range.start = next_block;
        }
        self.backfill_ranges.pop_front_if(|range| range.is_empty());
    }

    pub fn is_awaiting(&self, tag: u64) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.tag == tag)
    }

    /// Removes the blocks below `next_block` from the first repair.
    fn finish_repair(&mut self, next_block: u64) {
        self.corrupt_sources.clear();
        self.failed_sources.clear();
        if let Some(repair) = self.repairs.front_mut() {
            repair.start = next_block;
        }
        self.repairs.pop_front_if(|repair| repair.start >= repair.end);
    }
}
