//! Copies blocks into a replica: to fill its gaps (resync, rebuild and restore), to repair blocks that
//! failed a checksum, and to backfill a delta.
//!
//! Only committed blocks are copied, and the store keeps whichever version has the higher stamp. So
//! copies need no ordering with live writes, and any member that covers a gap can be the source.
//!
//! Copies that fill gaps run concurrently, on disjoint ranges. After a failure they run one at a time until one
//! succeeds, so that every source is asked for the same block. A new repair goes first, and asks each source once.
//! If that fails, it waits for the gaps and for a backoff.

mod awaited;
mod salvage;
mod sources;
mod stride;
mod task;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use voldrain_storage::{ALL_BLOCKS, CopySource, Extent, Gap, LogIndex, Record, ReplicaState, Urgency};
use voldrain_types::{BLOCK_SIZE, Backoff, Member, ReplicaId, Role, SequenceNumber, Timestamp, VolumeRecord};

use self::salvage::Salvage;
use self::sources::SourceHistory;
use self::stride::{Stride, find_unrequested_range};
pub(crate) use self::task::is_repair_scan;
use self::task::{PendingCopy, Task};
use crate::context::Context;
use crate::message::{ScanReply, ScanRequest};
use crate::replica::Replica;
use crate::{LinkClass, Safeguard};

/// Further corrupt ranges are found again by the next read or verification.
const MAX_REPAIR_COUNT: usize = 1024;

/// Exceeds the time in which the other members give up the same blocks.
const REPAIR_SUPPRESSION_DURATION: std::time::Duration = std::time::Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct CatchUp {
    /// Until then another member's repair starts none here. Otherwise the repairs of a block that is corrupt
    /// on every replica would start each other without end.
    pub repairs_suppressed_until: Timestamp,
    /// The blocks that repairs have found on no member, since the volume last advanced.
    pub lost_blocks: Vec<u64>,
    /// Set by the target of a salvage: each member with the last copy of some writes, and the highest stamp that it had.
    pub last_copies: Vec<(ReplicaId, SequenceNumber)>,
    /// The sources whose blocks were refused since the last progress, because the replica's lineage starts after them.
    pub unproven_sources: BTreeSet<ReplicaId>,
    /// Sorted by their first block.
    copies: Vec<PendingCopy>,
    /// Set while copies may run concurrently.
    stride: Option<Stride>,
    salvage: Option<Box<Salvage>>,
    /// Gaps are filled from this block on, so that a corrupt block does not delay the later ones.
    first_gap_block: u64,
    repairs: VecDeque<Range<u64>>,
    /// The repairs that every source has failed. They return to `repairs` one at a time.
    waiting_repairs: VecDeque<Range<u64>>,
    /// The blocks of `repairs` that are waited for.
    awaited_ranges: VecDeque<Range<u64>>,
    is_backfilling: bool,
    /// What a backfill has yet to copy. It is no gap, because the delta stays complete and required
    /// meanwhile. A restart continues at `ReplicaState::backfilled_block_count`.
    backfill_ranges: VecDeque<Range<u64>>,
    /// See `get_history_index`.
    sources: [SourceHistory; 2],
    backoff: Backoff<20, 1000>,
    retry_at: Timestamp,
}

impl CatchUp {
    /// Returns false if the queue has no room for `blocks`.
    pub fn request_repair(&mut self, blocks: Range<u64>) -> bool {
        let max_count = MAX_REPAIR_COUNT.saturating_sub(self.waiting_repairs.len());
        includes_range(&self.waiting_repairs, &blocks) || push_range(&mut self.repairs, &blocks, max_count)
    }

    /// Whether the queue has room for the corrupt blocks of any one read.
    pub fn has_repair_capacity(&self) -> bool {
        self.repairs.len() + self.waiting_repairs.len() <= MAX_REPAIR_COUNT / 2
    }

    pub fn is_repairing(&self, blocks: &Range<u64>) -> bool {
        self.repairs
            .iter()
            .chain(&self.waiting_repairs)
            .any(|repair| repair.start < blocks.end && blocks.start < repair.end)
    }

    pub fn set_backfilling(&mut self, is_backfilling: bool, state: Option<&ReplicaState>) {
        self.is_backfilling = is_backfilling;
        if is_backfilling && self.backfill_ranges.is_empty() {
            self.backfill_ranges
                .push_back(state.map_or(0, |state| state.backfilled_block_count)..ALL_BLOCKS.end);
        }
    }

    pub fn has_repairs(&self) -> bool {
        !self.repairs.is_empty() || !self.waiting_repairs.is_empty()
    }

    /// Whether the backoff allows the next copy.
    pub fn is_due(&self, now: Timestamp) -> bool {
        now >= self.retry_at || (!self.repairs.is_empty() && self.salvage.is_none())
    }

    /// Whether the copy `tag` is a repair, for which a host read may wait.
    pub fn is_repair(&self, tag: u64) -> bool {
        let is_repair = |task| matches!(task, Task::Repair { .. } | Task::RepairWrite { .. });
        self.copies.iter().any(|copy| copy.tag == tag && is_repair(copy.task))
    }

    pub fn get_copy_count(&self) -> usize {
        self.copies.len()
    }

    /// Whether the next copy must wait for a reply.
    pub fn is_blocked(&self) -> bool {
        let is_serial = self.stride.is_none() && self.repairs.is_empty();
        let is_exclusive = |copy: &PendingCopy| is_serial || !matches!(copy.task, Task::FillGap { .. });
        self.get_salvage_tag().is_some() || self.copies.iter().any(is_exclusive)
    }

    fn get_salvage_tag(&self) -> Option<u64> {
        self.salvage.as_ref()?.pending_tag
    }

    /// Whether several rounds over all members have made no progress.
    pub fn has_no_source(&self) -> bool {
        self.backoff.is_at_maximum()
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
        let is_salvaging =
            record.is_salvaging() && record.target_node == context.node && !state.gaps.is_empty();
        if record.is_salvaging() && self.is_backfilling && !state.gaps.is_empty() {
            // The salvage may change the blocks that were copied before it.
            self.backfill_ranges = VecDeque::from_iter(std::iter::once(ALL_BLOCKS));
        }
        self.salvage.take_if(|salvage| !is_salvaging || salvage.gap_end != state.gap_end);
        if is_salvaging && !self.copies.is_empty() {
            return None;
        } else if is_salvaging {
            let salvage = self.salvage.get_or_insert_with(|| Box::new(Salvage::new(state.gap_end)));
            return salvage.advance(context, record, replica, max_bytes);
        }
        let repair_sources = &self.sources[get_history_index(Task::Repair { committed: state.committed })];
        if !repair_sources.is_in_round() {
            self.promote_awaited_repair();
        }
        let (task, blocks) = self.select_task(state, record.size_bytes.div_ceil(BLOCK_SIZE as u64))?;
        let (first_block, epoch) = (blocks.start, record.epoch.max(state.fenced_epoch));
        let sources = &mut self.sources[get_history_index(task)];
        sources.note_absent_members(context, record);
        if matches!(task, Task::Repair { .. })
            && sources.is_repair_impossible(record, replica.id, first_block)
        {
            tracing::error!(volume = %record.name, block = first_block, "block is corrupt on every replica");
            *sources = SourceHistory::default();
            self.lost_blocks.push(first_block);
            self.repairs_suppressed_until = context.now + REPAIR_SUPPRESSION_DURATION;
            advance_first_range(&mut self.repairs, first_block + 1);
            return None;
        }
        let get_rank = |member: &Member| {
            let link = context.links.get_key(member.node, record.id, LinkClass::Live);
            (
                !context.links.is_peer_online(member.node) || context.links.has_failed(link),
                member.role != Role::InSync,
                member.replica == replica.id,
                !member.role.is_required(),
                context.links.is_peer_degraded(member.node, member.disk),
                self.copies.iter().filter(|copy| copy.source == member.replica).count(),
                member.node == record.target_node,
            )
        };
        let is_corrupt = sources.is_corrupt_on_any(first_block);
        let write = sources.get_corrupt_write(first_block);
        // A member that is not in sync is asked for one stamp, which this replica knows if no other tells it.
        let needs_stamp = matches!(task, Task::Repair { .. })
            && write.is_none()
            && record.members.iter().any(|member| member.role != Role::InSync);
        let candidates = (record.members.iter())
            .filter(|member| member.replica != replica.id || (needs_stamp && member.role == Role::InSync))
            .filter(|member| !sources.has_failed(member.replica))
            .filter_map(|member| {
                let task = task.adapt_to_source(member, write);
                Some((member, task, task.limit_blocks(member, blocks.clone(), is_corrupt)?))
            });
        let Some((source, task, blocks)) = candidates.min_by_key(|(member, ..)| get_rank(member)) else {
            self.schedule_retry(task, is_corrupt.then_some(first_block));
            // A repair that goes ahead of the gaps does not delay them.
            if !matches!(task, Task::Repair { .. }) || state.gaps.is_empty() {
                self.delay_retry(context.now);
            }
            return None;
        };
        let is_deferrable = get_copy_urgency(context, record, replica.id) == Urgency::Deferrable;
        let scan = ScanRequest { is_deferrable, ..task.build_scan(blocks.clone(), max_bytes) };
        let tag = context.request_scan(record.id, epoch, source, scan);
        let index = self.copies.partition_point(|copy| copy.blocks.start < first_block);
        let copy =
            PendingCopy { tag, task, source: source.replica, destination: replica.id, blocks, max_bytes };
        self.copies.insert(index, copy);
        Some(tag)
    }

    /// Gaps come before `waiting_repairs`, which need a complete source that may not exist until then.
    fn select_task(&mut self, state: &ReplicaState, volume_block_count: u64) -> Option<(Task, Range<u64>)> {
        if self.repairs.is_empty()
            && state.gaps.is_empty()
            && self.copies.is_empty()
            && let Some(blocks) = self.waiting_repairs.front()
        {
            // Until a copy succeeds, each backoff retries one block.
            let end = if self.backoff.get_delay().is_zero() { blocks.end } else { blocks.start + 1 };
            self.repairs.push_back(blocks.start..end);
            advance_first_range(&mut self.waiting_repairs, end);
        }
        if let Some(blocks) = self.repairs.front() {
            return Some((Task::Repair { committed: state.committed }, blocks.clone()));
        }
        if state.gaps.last().is_none_or(|gap| gap.blocks.end <= self.first_gap_block) {
            self.first_gap_block = 0;
        }
        let unrequested = state.gaps.iter().find_map(|gap| {
            let blocks = gap.blocks.start.max(self.first_gap_block)..gap.blocks.end;
            Some((gap, find_unrequested_range(blocks, self.copies.iter().map(|copy| copy.blocks.clone()))?))
        });
        if let Some((gap, blocks)) = unrequested {
            let blocks = match self.stride {
                Some(stride) => stride.limit_blocks(blocks, volume_block_count),
                None => blocks,
            };
            Some((Task::FillGap { after: gap.after, end: state.gap_end }, blocks))
        } else if !self.copies.is_empty() {
            None
        } else {
            let end = state.delta_start.filter(|_| self.is_backfilling)?;
            Some((Task::Backfill { end }, self.backfill_ranges.front()?.clone()))
        }
    }

    /// Ends a round in which every source failed. The next round takes `corrupt_block` last.
    fn schedule_retry(&mut self, task: Task, corrupt_block: Option<u64>) {
        match (task, corrupt_block) {
            (Task::Backfill { .. }, Some(block)) => {
                advance_first_range(&mut self.backfill_ranges, block + 1);
                self.backfill_ranges.push_back(block..block + 1);
            }
            (Task::Backfill { .. }, None) => {}
            (Task::Repair { .. } | Task::RepairWrite { .. }, _) => {
                let blocks = corrupt_block.map_or(self.repairs[0].clone(), |block| block..block + 1);
                advance_first_range(&mut self.repairs, blocks.end);
                // `request_repair` has accepted these blocks, so they must stay queued.
                push_range(&mut self.waiting_repairs, &blocks, usize::MAX);
            }
            (Task::FillGap { .. }, _) => {
                self.first_gap_block = corrupt_block.map_or(0, |block| block + 1);
            }
        }
        self.sources[get_history_index(task)].forget_failures();
    }

    fn delay_retry(&mut self, now: Timestamp) {
        self.retry_at = now + self.backoff.record_failure();
    }

    /// Installs the reply to the copy `tag`. Returns the index of the record, if one was submitted.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &mut Replica,
        tag: u64,
        reply: Option<ScanReply>,
    ) -> Option<LogIndex> {
        if let Some(salvage) = &mut self.salvage
            && salvage.pending_tag.take_if(|pending| *pending == tag).is_some()
        {
            let Some(reply) = reply.filter(|reply| {
                !salvage.awaits_own_page(record, replica.id, &reply.result)
                    && !salvage.needs_retry(context.now, &reply.result, &self.last_copies)
            }) else {
                self.delay_retry(context.now);
                return None;
            };
            self.backoff.reset();
            return Some(salvage.install_result(context, replica, reply.result, &self.last_copies));
        }
        let copy = self.copies.remove(self.copies.iter().position(|copy| copy.tag == tag)?);
        let sources = &mut self.sources[get_history_index(copy.task)];
        sources.has_session = replica.has_session();
        sources.note_absent_members(context, record);
        let is_required = record.iter_required_members().any(|member| member.replica == copy.source);
        let source = reply.as_ref().map(|reply| CopySource {
            covered_through: match copy.task {
                _ if !context.config.has_safeguard(Safeguard::LostStampCoverage) => SequenceNumber(u64::MAX),
                Task::RepairWrite { write, .. } => write.covered_through,
                _ => reply.covered_through,
            },
            positions: reply.source_positions.iter().copied().chain(reply.committed).collect(),
        });
        let is_in_history = (source.iter().flat_map(|source| &source.positions))
            .all(|position| replica.may_copy_from(context, *position, is_required));
        // A reply that covers no block only says that its source lacks a write.
        let is_unproven = reply.as_ref().is_some_and(|reply| {
            reply.result.next_block > copy.blocks.start
                && reply.committed.is_some_and(|position| replica.has_lineage_after(context, position))
        });
        self.unproven_sources.extend(is_unproven.then_some(copy.source));
        let Some((result, progress)) = reply
            .filter(|_| is_in_history && !is_unproven)
            .and_then(|reply| copy.accept_reply(sources, record, reply))
        else {
            sources.note_failure(copy.source);
            sources.retry_confirmed_loss(record, replica.id);
            self.stride.take_if(|_| matches!(copy.task, Task::FillGap { .. }));
            return None;
        };
        *sources = SourceHistory::default();
        self.unproven_sources.clear();
        self.backoff.reset();
        self.stride = match copy.task {
            Task::FillGap { .. } => Stride::adapt(self.stride, &copy.blocks, copy.max_bytes, &result),
            Task::Repair { .. } | Task::RepairWrite { .. } => self.stride,
            _ => None,
        };
        let progress = match copy.task {
            Task::Backfill { end } => {
                advance_first_range(&mut self.backfill_ranges, result.next_block);
                let next_block = self.backfill_ranges.iter().map(|blocks| blocks.start).min();
                next_block.map(|next_block| Gap { blocks: 0..next_block, after: end.sequence })
            }
            _ => progress,
        };
        let data_bytes = result.extents.iter().map(Extent::get_data_length).sum::<usize>() as u64;
        let index = replica.submit(context, Record::Install { extents: result.extents, progress, source });
        match copy.task {
            Task::FillGap { .. } => context.statistics.catch_up_bytes += data_bytes,
            Task::Repair { .. } | Task::RepairWrite { .. } => {
                context.statistics.repaired_block_count += result.next_block - copy.blocks.start;
                advance_first_range(&mut self.repairs, result.next_block);
            }
            Task::Backfill { .. } => {
                context.statistics.catch_up_bytes += data_bytes;
                if self.backfill_ranges.is_empty() {
                    replica.finish_backfill(context);
                }
            }
        }
        replica.check_completion(context);
        Some(index)
    }
}

/// Whether the copies into `replica` restore no redundancy.
pub(crate) fn is_additional_replica(record: &VolumeRecord, replica: ReplicaId) -> bool {
    record.members.iter().any(|member| member.replica == replica && member.role == Role::Syncing)
        && record.count_in_sync_members() >= usize::from(record.replica_count)
}

/// `move_bytes_per_second` replaces the deferral.
pub(crate) fn get_copy_urgency(context: &Context, record: &VolumeRecord, replica: ReplicaId) -> Urgency {
    let is_deferrable = record.deferrable_replica == Some(replica)
        && context.config.move_bytes_per_second.is_none()
        && is_additional_replica(record, replica);
    if is_deferrable { Urgency::Deferrable } else { Urgency::Normal }
}

/// Repairs have a `SourceHistory` of their own, because they run between the copies into gaps.
fn get_history_index(task: Task) -> usize {
    usize::from(matches!(task, Task::Repair { .. } | Task::RepairWrite { .. }))
}

fn includes_range(ranges: &VecDeque<Range<u64>>, blocks: &Range<u64>) -> bool {
    ranges.iter().any(|range| range.start <= blocks.start && blocks.end <= range.end)
}

/// Adds `blocks` to `ranges`, unless one of them includes it. Returns false if that would exceed `max_count` ranges.
fn push_range(ranges: &mut VecDeque<Range<u64>>, blocks: &Range<u64>, max_count: usize) -> bool {
    if includes_range(ranges, blocks) {
        return true;
    }
    let is_full = ranges.len() >= max_count;
    match ranges.back_mut() {
        Some(last) if last.end == blocks.start => last.end = blocks.end,
        _ if is_full => return false,
        _ => ranges.push_back(blocks.clone()),
    }
    true
}

/// Removes the blocks below `next_block` from the first of `ranges`.
fn advance_first_range(ranges: &mut VecDeque<Range<u64>>, next_block: u64) {
    if let Some(range) = ranges.front_mut() {
        range.start = next_block;
    }
    ranges.pop_front_if(|range| range.is_empty());
}
