//! Converts the blocks of release 0.2.0, whose *weak* checksum is a CRC-32C, to XXH3.
//!
//! All blocks that end with their own CRC-32C of one seed have the same CRC-32C, so only another replica can tell that a
//! disk has returned a misplaced one. Installing a block gives it a new checksum, which would certify a wrong one.
//!
//! The first weak block that a replica meets starts a *walk*, which rewrites its blocks in the background. Until then each
//! read and each copy of a weak block waits for a `Ballot`, and gets a disputed block as a corrupt one. So the read path,
//! the catch-up and the salvage need no rule of their own. A replica without weak blocks never runs any of this.

mod ballot;

use std::time::Duration;

use bytes::Bytes;
use voldrain_storage::{
    ALL_BLOCKS, CopySource, Extent, ExtentContent, LogIndex, Record, ScanMode, Urgency, WeakBlock,
};
use voldrain_types::{
    BLOCK_SIZE, Member, Position, ReplicaId, Role, SequenceNumber, Timestamp, VolumeRecord,
};

use self::ballot::{Ballot, mark_corrupt};
use crate::Reply;
use crate::catch_up::CatchUp;
use crate::context::{Context, RequestedScan};
use crate::message::{ScanReply, ScanRequest};
use crate::replica::Replica;

/// The data that one step of the walk reads, compares and rewrites.
const STEP_BYTES: u32 = 256 << 10;
/// How long the walk waits after a refused scan.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// What waits for a ballot.
enum Subject {
    /// The read with this store tag.
    Read(u64),
    /// The reply of `source` to the catch-up's scan `tag`.
    Copy { tag: u64, source: ReplicaId, reply: ScanReply },
    /// This replica's reply to a scan of the walk, which started when its `ReplicaState::gap_end` was `gap_end`.
    Walk { reply: ScanReply, gap_end: Position },
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum WalkStep {
    #[default]
    Idle,
    Scanning {
        tag: u64,
        gap_end: Position,
    },
    Voting,
    Installing(LogIndex),
}

/// The outcome of the ballot for a read.
pub(crate) enum ReadVerdict {
    Confirmed,
    /// Some blocks have no equal copy, perhaps because a write has overtaken the votes.
    Unconfirmed {
        disputed_blocks: Vec<u64>,
    },
    /// An in-sync member has refused its vote, so the read needs another ballot.
    Refused,
}

#[derive(Default)]
pub(crate) struct Conversion {
    ballots: Vec<(Subject, Ballot)>,
    /// The verdicts since the volume last advanced, each with the store tag of its read.
    pub read_verdicts: Vec<(u64, ReadVerdict)>,
    /// The reads whose verdict is a retry, which the next tick announces.
    refused_reads: Vec<u64>,
    /// Where the next step of the walk starts, unless the current one continues at a lower block.
    next_block: Option<u64>,
    has_started: bool,
    step: WalkStep,
    step_first_block: u64,
    retry_at: Timestamp,
}

/// Whether the walk may rewrite blocks. A full replica that cannot vote may have the intact copy.
fn can_walk(record: &VolumeRecord) -> bool {
    record.members.iter().all(|member| !member.is_full() || member.role == Role::InSync)
}

fn is_in_sync(member: &Member) -> bool {
    member.role == Role::InSync
}

impl Conversion {
    /// Makes the walk cover the blocks from `first_block` on. Without `may_restart` that happens once in a run, because
    /// a disputed block stays weak, and the walks of two replicas would restart each other with their votes.
    pub fn start_walk(&mut self, first_block: u64, may_restart: bool) {
        if !std::mem::replace(&mut self.has_started, true) || may_restart {
            self.continue_at(first_block);
        }
    }

    fn continue_at(&mut self, block: u64) {
        self.next_block = self.next_block.into_iter().chain((block < ALL_BLOCKS.end).then_some(block)).min();
    }

    /// Starts the ballot for `weak_blocks` of the read `store_tag`, whose `data` starts at `first_block`.
    pub fn check_read(
        &mut self,
        context: &mut Context,
        (record, replica): (&VolumeRecord, &Replica),
        store_tag: u64,
        (first_block, data): (u64, Bytes),
        weak_blocks: &[WeakBlock],
    ) {
        self.start_walk(weak_blocks.first().map_or(first_block, |weak| weak.block), true);
        let extents = Vec::from_iter(weak_blocks.iter().map(|&WeakBlock { block, stamp }| {
            let offset = (block - first_block) as usize * BLOCK_SIZE;
            let content = ExtentContent::Data(data.slice(offset..offset + BLOCK_SIZE));
            Extent { blocks: block..block + 1, stamp, content }
        }));
        let mut ballot = Ballot::new(replica.id, &extents, true);
        ballot.ask_members(context, record, replica, is_in_sync);
        self.ballots.push((Subject::Read(store_tag), ballot));
    }

    /// Holds the `reply` of `source` to the copy `tag`, and delivers it again after its ballot.
    pub fn check_copy(
        &mut self,
        context: &mut Context,
        (record, replica): (&VolumeRecord, &Replica),
        tag: u64,
        (source, reply): (ReplicaId, ScanReply),
        is_repair: bool,
    ) {
        let mut ballot = Ballot::new(source, &reply.result.extents, is_repair);
        // The controller may be unable to drop a faulty member until this copy has ended.
        ballot.ask_members(context, record, replica, |_| record.is_salvaging());
        self.ballots.push((Subject::Copy { tag, source, reply }, ballot));
    }

    /// Handles the reply to the scan `tag`, or returns it if that scan is not one of this job.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        (record, replica): (&VolumeRecord, &Replica),
        tag: u64,
        reply: Option<ScanReply>,
    ) -> Option<Option<ScanReply>> {
        if let Some((_, ballot)) = self.ballots.iter_mut().find(|(_, ballot)| ballot.has_scan(tag)) {
            ballot.count_votes(context, record, replica, tag, reply);
            return None;
        }
        let WalkStep::Scanning { tag: scan_tag, gap_end } = self.step else { return Some(reply) };
        match reply {
            _ if scan_tag != tag => return Some(reply),
            Some(reply) if reply.result.has_weak_checksums == Some(true) => {
                let mut ballot = Ballot::new(replica.id, &reply.result.extents, false);
                ballot.ask_members(context, record, replica, |_| false);
                self.ballots.push((Subject::Walk { reply, gap_end }, ballot));
                self.step = WalkStep::Voting;
            }
            Some(reply) if reply.result.has_weak_checksums.is_some() => {
                self.finish_step(reply.result.next_block)
            }
            _ => self.retry_step(context.now),
        }
        None
    }

    fn finish_step(&mut self, next_block: u64) {
        self.step = WalkStep::Idle;
        self.continue_at(next_block);
    }

    fn retry_step(&mut self, now: Timestamp) {
        self.retry_at = now + RETRY_DELAY;
        self.finish_step(self.step_first_block);
    }

    /// Returns whether the walk has waited for `durable`.
    pub fn handle_durable(&mut self, durable: LogIndex) -> bool {
        let is_awaited = matches!(self.step, WalkStep::Installing(index) if index <= durable);
        if is_awaited {
            self.step = WalkStep::Idle;
        }
        is_awaited
    }

    pub fn has_timeouts(&self, record: &VolumeRecord) -> bool {
        !self.refused_reads.is_empty() || self.next_block.is_some() && can_walk(record)
    }

    /// Returns whether the volume must advance.
    pub fn handle_tick(&mut self, record: &VolumeRecord) -> bool {
        let has_timeouts = self.has_timeouts(record);
        let retries = self.refused_reads.drain(..).map(|store_tag| (store_tag, ReadVerdict::Refused));
        self.read_verdicts.extend(retries);
        has_timeouts
    }

    /// Acts on the finished ballots, and starts the next step of the walk.
    pub fn advance(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &mut Replica,
        catch_up: &mut CatchUp,
    ) {
        while let Some(index) = self.ballots.iter().position(|(_, ballot)| ballot.is_finished()) {
            match self.ballots.remove(index) {
                (Subject::Read(store_tag), ballot) if ballot.lacks_vote(record, is_in_sync) => {
                    self.refused_reads.push(store_tag)
                }
                (Subject::Read(store_tag), ballot) => {
                    let verdict = match ballot.is_confirmed() {
                        true => ReadVerdict::Confirmed,
                        false => {
                            ReadVerdict::Unconfirmed { disputed_blocks: ballot.list_rejected_blocks(false) }
                        }
                    };
                    self.read_verdicts.push((store_tag, verdict));
                }
                (Subject::Copy { tag, .. }, ballot)
                    if ballot.lacks_vote(record, |_| record.is_salvaging()) =>
                {
                    deliver_copy(context, replica, tag, None)
                }
                (Subject::Copy { tag, source, mut reply }, ballot) => {
                    // A repair asks its own replica only for a stamp, and must not certify the block.
                    let rejected_blocks = ballot.list_rejected_blocks(source == replica.id);
                    reply.result.extents = mark_corrupt(reply.result.extents, &rejected_blocks);
                    deliver_copy(context, replica, tag, Some(reply));
                }
                (Subject::Walk { reply, gap_end }, ballot) => {
                    // After a skip, another member's version of a block may have replaced the one that was scanned.
                    let is_current = replica.get_state(context).is_some_and(|state| state.gap_end == gap_end);
                    if !is_current || ballot.lacks_vote(record, Member::is_full) {
                        self.retry_step(context.now);
                        continue;
                    }
                    let disputed_blocks = ballot.list_rejected_blocks(false);
                    for &block in &disputed_blocks {
                        tracing::warn!(volume = %record.name, block, "replicas have different data with the same checksum");
                        replica.has_status_change |= catch_up.repairs.request_repair(block..block + 1);
                    }
                    self.install_step(context, replica, reply, &disputed_blocks);
                }
            }
        }
        if let Some(first_block) = self.next_block.filter(|_| self.step == WalkStep::Idle && can_walk(record))
        {
            self.start_step(context, record, replica, first_block);
        }
    }

    /// Rewrites the data of `reply`, except for `disputed_blocks`.
    fn install_step(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        reply: ScanReply,
        disputed_blocks: &[u64],
    ) {
        self.finish_step(reply.result.next_block);
        let mut extents = mark_corrupt(reply.result.extents, disputed_blocks);
        extents.retain(|extent| matches!(extent.content, ExtentContent::Data(_)));
        let source = Some(CopySource { covered_through: reply.covered_through, positions: Vec::new() });
        self.step = WalkStep::Installing(
            replica.submit(context, Record::Install { extents, progress: None, source }),
        );
    }

    fn start_step(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &Replica,
        first_block: u64,
    ) {
        let Some((state, member)) = replica.get_state(context).zip(record.find_member(context.node)) else {
            return self.next_block = None;
        };
        if context.now < self.retry_at
            || !state.gaps.is_empty()
            || context.store.is_disk_congested(member.disk, Urgency::Deferrable)
        {
            return;
        }
        let scan = ScanRequest {
            blocks: first_block..ALL_BLOCKS.end,
            mode: ScanMode::Changes { after: SequenceNumber(0), through: state.committed.sequence },
            known_committed: state.committed,
            max_bytes: STEP_BYTES,
            accepts_holes: true,
            prefers_hashes: false,
            is_deferrable: true,
            is_immediate: false,
        };
        (self.step_first_block, self.next_block) = (first_block, None);
        let (gap_end, epoch) = (state.gap_end, record.epoch.max(state.fenced_epoch));
        self.step = WalkStep::Scanning { tag: context.request_scan(record.id, epoch, member, scan), gap_end };
    }

    /// Ends the job, and fails the copies that it holds.
    pub fn abort(&mut self, context: &mut Context, replica: &Replica) {
        for (subject, _) in std::mem::take(self).ballots {
            if let Subject::Copy { tag, .. } = subject {
                deliver_copy(context, replica, tag, None);
            }
        }
    }
}

/// Sends `result` to the catch-up as the reply to its scan `tag`, without a source whose blocks need a ballot.
fn deliver_copy(context: &mut Context, replica: &Replica, tag: u64, result: Option<ScanReply>) {
    let scan = RequestedScan { volume: replica.volume, source: None, link: None, sent_at: context.now };
    context.requested_scans.insert(tag, scan);
    context.local_replies.push_back(Reply::Scan { tag, result });
}
