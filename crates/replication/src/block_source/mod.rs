//! Reads ranges of a volume's committed blocks from whichever member can supply them.
//!
//! A job decides which blocks it needs, and what to do with them. Its `BlockSource` chooses the member, checks that
//! the reply belongs to the replica's history, and remembers the members that have failed. In a *round* every member
//! is asked at most once, and any progress starts a new one.

mod history;
mod task;

use std::collections::BTreeSet;
use std::ops::Range;

use voldrain_storage::{CopySource, Extent, Gap, LogIndex, Record, ScanResult, Urgency};
use voldrain_types::{Member, ReplicaId, Role, SequenceNumber, VolumeRecord};

use self::history::SourceHistory;
use self::task::PendingCopy;
pub(crate) use self::task::{Task, is_repair_scan};
use crate::context::Context;
use crate::message::{ScanReply, ScanRequest, SourceSnapshots};
use crate::replica::Replica;
use crate::{LinkClass, LinkKey, Safeguard};

/// The shard's shared state, and the volume and the replica for which blocks are read.
pub(crate) struct CopyEnv<'a> {
    pub context: &'a mut Context,
    pub record: &'a VolumeRecord,
    pub replica: &'a mut Replica,
}

/// The size and the urgency of one request.
#[derive(Clone, Copy)]
pub(crate) struct CopyOptions {
    pub max_bytes: usize,
    pub urgency: Urgency,
}

/// Every member has failed, and the next request starts a new round.
pub(crate) struct FailedRound {
    /// The first requested block, if a member has reported it corrupt.
    pub corrupt_block: Option<u64>,
}

/// A prefix of the requested blocks.
pub(crate) struct CopiedBlocks {
    pub task: Task,
    pub requested_blocks: Range<u64>,
    pub max_bytes: usize,
    pub result: ScanResult,
    /// What `result` covers of the gap of a `Task::FillGap`.
    pub progress: Option<Gap>,
    source: CopySource,
    source_snapshots: SourceSnapshots,
}

impl CopiedBlocks {
    /// Stores the blocks and `self.progress` in the replica.
    pub fn install(self, env: &mut CopyEnv) -> LogIndex {
        let Self { task, requested_blocks, mut result, progress, source, source_snapshots, .. } = self;
        let statistics = &mut env.context.statistics;
        if task.is_repair() {
            statistics.repaired_block_count += result.next_block - requested_blocks.start;
        } else {
            statistics.catch_up_bytes +=
                result.extents.iter().map(Extent::get_data_length).sum::<usize>() as u64;
        }
        env.replica.install_older_versions(env.context, &mut result, &source_snapshots);
        env.replica
            .submit(env.context, Record::Install { extents: result.extents, progress, source: Some(source) })
    }
}

#[derive(Default)]
pub(crate) struct BlockSource {
    /// Sorted by their first block.
    requests: Vec<PendingCopy>,
    history: SourceHistory,
    /// The members whose blocks were refused since the last progress, because the replica's lineage starts after them.
    pub unproven_members: BTreeSet<ReplicaId>,
}

impl BlockSource {
    pub fn has_request(&self, tag: u64) -> bool {
        self.requests.iter().any(|request| request.tag == tag)
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    /// Returns the blocks of the requests without a reply, sorted by their start.
    pub fn iter_requested_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.requests.iter().map(|request| request.blocks.clone())
    }

    /// Whether a member has failed since the last progress or `FailedRound`.
    pub fn is_in_round(&self) -> bool {
        self.history.is_in_round()
    }

    /// Returns true, and forgets the answers so far, if they show that no member can repair `block`.
    pub fn conclude_block_lost(&mut self, env: &CopyEnv, block: u64) -> bool {
        self.history.note_absent_members(env.context, env.record);
        let is_lost = self.history.is_repair_impossible(env.record, env.replica.id, block);
        if is_lost {
            self.history = SourceHistory::default();
        }
        is_lost
    }

    /// Asks the best member that has not failed for a prefix of `blocks`. Returns the tag of the reply.
    pub fn request_blocks(
        &mut self,
        env: &mut CopyEnv,
        task: Task,
        blocks: Range<u64>,
        options: CopyOptions,
    ) -> Result<u64, FailedRound> {
        let (record, destination, first_block) = (env.record, env.replica.id, blocks.start);
        let is_corrupt = self.history.is_corrupt_on_any(first_block);
        let write = self.history.get_corrupt_write(first_block);
        // A member that is not in sync is asked for one stamp, which this replica knows if no other tells it.
        let needs_stamp = task.is_repair()
            && write.is_none()
            && record.members.iter().any(|member| member.role != Role::InSync);
        let candidates = (record.members.iter())
            .filter(|member| member.replica != destination || (needs_stamp && member.role == Role::InSync))
            .filter(|member| !self.history.has_failed(member.replica))
            .filter_map(|member| {
                let task = task.adapt_to_source(member, write);
                Some((member, task, task.limit_blocks(member, blocks.clone(), is_corrupt)?))
            });
        let Some((member, task, blocks)) =
            candidates.min_by_key(|(member, task, _)| Self::rank_member(env, *task, member))
        else {
            self.history.forget_failures();
            return Err(FailedRound { corrupt_block: is_corrupt.then_some(first_block) });
        };
        let scan = ScanRequest {
            is_deferrable: options.urgency == Urgency::Deferrable,
            is_immediate: options.urgency == Urgency::Immediate,
            ..task.build_scan(blocks.clone(), options.max_bytes)
        };
        let fenced_epoch = env.replica.get_state(env.context).map(|state| state.fenced_epoch);
        let epoch = record.epoch.max(fenced_epoch.unwrap_or_default());
        let tag = env.context.request_scan(record.id, epoch, member, scan);
        let index = self.requests.partition_point(|request| request.blocks.start < first_block);
        let (source, max_bytes) = (member.replica, options.max_bytes);
        self.requests.insert(index, PendingCopy { tag, task, source, destination, blocks, max_bytes });
        Ok(tag)
    }

    /// Orders the members that may be asked, best first.
    fn rank_member(env: &CopyEnv, task: Task, member: &Member) -> impl Ord + use<> {
        let links = &env.context.links;
        let link = links.get_key(member.node, env.record.id, LinkClass::Live);
        let bulk_link = LinkKey { class: LinkClass::Bulk, ..link };
        (
            !links.is_peer_online(member.node) || links.has_failed(link),
            task.precedes_delta(member),
            member.role != Role::InSync,
            member.replica == env.replica.id,
            !member.role.is_required(),
            links.is_peer_degraded(member.node, member.disk),
            env.context.late_sources.is_late(env.context.now, member.node),
            // The requests of all volumes, so that a late source gets fewer.
            env.context.requested_scans.values().filter(|scan| scan.link == Some(bulk_link)).count(),
            // A new link takes four round trips and a handshake.
            !links.has_link(bulk_link),
            member.node == env.record.target_node,
        )
    }

    /// Takes the reply to the request `tag`. Returns `None`, and counts its member as failed, if it makes no progress.
    pub fn accept_reply(
        &mut self,
        env: &CopyEnv,
        tag: u64,
        reply: Option<ScanReply>,
    ) -> Option<CopiedBlocks> {
        let request = self.requests.remove(self.requests.iter().position(|request| request.tag == tag)?);
        self.history.has_session = env.replica.has_session();
        self.history.note_absent_members(env.context, env.record);
        let copied = reply.and_then(|reply| self.check_reply(env, &request, reply));
        if copied.is_some() {
            (self.history, self.unproven_members) = Default::default();
        } else {
            self.history.note_failure(request.source);
            self.history.retry_confirmed_loss(env.record, env.replica.id);
        }
        copied
    }

    fn check_reply(
        &mut self,
        env: &CopyEnv,
        request: &PendingCopy,
        reply: ScanReply,
    ) -> Option<CopiedBlocks> {
        let (context, replica) = (&*env.context, &*env.replica);
        let source = CopySource {
            covered_through: match request.task {
                _ if !context.config.has_safeguard(Safeguard::LostStampCoverage) => SequenceNumber(u64::MAX),
                Task::RepairWrite { write, .. } => write.covered_through,
                _ => reply.covered_through,
            },
            positions: reply.source_positions.iter().copied().chain(reply.committed).collect(),
        };
        // A reply that covers no block only says that its source lacks a write.
        if reply.result.next_block > request.blocks.start
            && reply.committed.is_some_and(|position| replica.has_lineage_after(context, position))
        {
            self.unproven_members.insert(request.source);
            return None;
        }
        let is_required = env.record.iter_required_members().any(|member| member.replica == request.source);
        if !source.positions.iter().all(|position| replica.may_copy_from(context, *position, is_required)) {
            return None;
        }
        let source_snapshots = reply.snapshots.clone();
        let (result, progress) = request.accept_reply(&mut self.history, env.record, reply)?;
        let PendingCopy { task, max_bytes, .. } = *request;
        Some(CopiedBlocks {
            task,
            requested_blocks: request.blocks.clone(),
            max_bytes,
            result,
            progress,
            source,
            source_snapshots,
        })
    }
}
