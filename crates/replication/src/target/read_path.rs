//! Host reads, and the reads that complete a partial write.
//!
//! Reads see the committed blocks under the acknowledged entries (I6), and wait for a barrier (I5).
//! A corrupt block is repaired, and read again.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use voldrain_storage::{Operation, WeakBlock};
use voldrain_types::quorum::find_common_position;
use voldrain_types::{BLOCK_SIZE, HostError, HostId, Timestamp};

use super::host_io::{BLOCK_BYTES, RequestTimes, get_covering_blocks};
use super::log::Log;
use super::repeated_reads::Repeat;
use super::restore::fetch_missing_blocks;
use super::{Target, TargetEnv};
use crate::Safeguard;
use crate::catch_up::CatchUp;
use crate::conversion::ReadVerdict;
use crate::flow::{Direction, Turn, TurnOutcome};

/// A disk that still cannot return a block after this many repairs for one read has failed.
const MAX_REPAIRS_PER_BLOCK: u8 = 4;
/// See `RequestTimes::timeout_extension`. It is short, because the data may then wait 10 s for its host.
const STARTED_READ_EXTENSION: Duration = Duration::from_millis(500);

pub(super) enum ReadState {
    /// Waiting for the target to serve, or for credit.
    Held,
    Reading,
    /// Waiting for the other members' votes on the blocks with weak checksums in this data.
    Voting(Bytes),
    /// Waiting for the repairs of its blocks.
    Repairing,
    /// Waiting for room in the queue of repairs.
    AwaitingRepairCapacity,
    Finished(Result<Bytes, HostError>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadPurpose {
    /// Answered once every awaited member has confirmed `barrier` (I5).
    Host { tag: u64, barrier: u64 },
    /// Supplies the rest of the block for the first queued write, which covers only a part of it.
    Merge,
}

pub(super) struct Read {
    /// Ascending within the queue.
    store_tag: u64,
    host: HostId,
    purpose: ReadPurpose,
    pub bytes: Range<u64>,
    pub times: RequestTimes,
    pub state: ReadState,
    /// The acknowledged and uncommitted operations on its blocks, from its first attempt. They may leave the log while it runs.
    overlay: Option<Vec<Operation>>,
    pub repeat: Repeat,
    /// The first corrupt block of the last attempt, and how often it has been queued for repair.
    repaired_block: Option<(u64, u8)>,
    /// A block that a repair has found on no member.
    lost_block: Option<u64>,
    /// The data and the disputed blocks of a ballot that has not confirmed it, for the attempt that follows. That attempt
    /// sees a write that has overtaken the votes.
    unconfirmed: Option<(Bytes, Vec<u64>)>,
}

impl Read {
    /// Queues the repair of `corrupt_blocks`, and returns the state in which the read waits.
    fn request_repairs(&mut self, env: &mut TargetEnv, corrupt_blocks: &[u64]) -> ReadState {
        env.replica.has_status_change = true;
        env.catch_up.repairs.note_awaited_blocks(&get_covering_blocks(&self.bytes));
        let queued_count = corrupt_blocks
            .iter()
            .take_while(|block| env.catch_up.repairs.request_repair(**block..**block + 1))
            .count();
        let Some(&first) = corrupt_blocks[..queued_count].first() else {
            return ReadState::AwaitingRepairCapacity;
        };
        let previous = self.repaired_block.filter(|(block, _)| *block == first);
        self.repaired_block = Some((first, previous.map_or(1, |(_, count)| count + 1)));
        ReadState::Repairing
    }

    /// Call it before any replica is read. All attempts share one overlay, which is then no newer than their commits.
    pub fn capture_overlay(&mut self, log: &Log) {
        let blocks = get_covering_blocks(&self.bytes);
        let overlaps = |other: Range<u64>| other.start < blocks.end && blocks.start < other.end;
        self.overlay.get_or_insert_with(|| {
            let operations = log.iter_acknowledged().map(|entry| &entry.operation);
            operations.filter(|operation| overlaps(operation.get_blocks())).cloned().collect()
        });
    }

    /// Returns `data`, the committed contents of the covering blocks, with the overlay's writes.
    fn apply_overlay(&self, data: Bytes) -> Bytes {
        let Some(overlay) = self.overlay.as_ref().filter(|overlay| !overlay.is_empty()) else { return data };
        let (blocks, mut data) = (get_covering_blocks(&self.bytes), BytesMut::from(data));
        for operation in overlay {
            let changed = operation.get_blocks();
            let (start, end) = (changed.start.max(blocks.start), changed.end.min(blocks.end));
            let get_bytes = |first_block| {
                ((start - first_block) * BLOCK_BYTES) as usize..((end - first_block) * BLOCK_BYTES) as usize
            };
            let destination = &mut data[get_bytes(blocks.start)];
            match operation {
                Operation::Write { data, .. } => destination.copy_from_slice(&data[get_bytes(changed.start)]),
                Operation::Zero { .. } => destination.fill(0),
                _ => {}
            }
        }
        data.freeze()
    }

    /// Whether the read can go to the store.
    fn is_due(&self, catch_up: &CatchUp) -> bool {
        match self.state {
            ReadState::Held => true,
            ReadState::Repairing => !catch_up.repairs.is_repairing(&get_covering_blocks(&self.bytes)),
            ReadState::AwaitingRepairCapacity => catch_up.repairs.has_capacity(),
            ReadState::Reading | ReadState::Voting(_) | ReadState::Finished(_) => false,
        }
    }

    /// Returns the host's tag and the barrier.
    fn get_host_request(&self) -> Option<(u64, u64)> {
        match self.purpose {
            ReadPurpose::Host { tag, barrier } => Some((tag, barrier)),
            ReadPurpose::Merge => None,
        }
    }
}

#[derive(Default)]
pub(super) struct ReadPath {
    pub queue: VecDeque<Read>,
}

impl ReadPath {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn get_oldest_arrival(&self) -> Option<Timestamp> {
        Some(self.queue.front()?.times.queued_at)
    }

    pub fn get_oldest_barrier(&self) -> Option<u64> {
        self.queue.iter().find_map(|read| Some(read.get_host_request()?.1))
    }

    pub fn get_newest_length(&self) -> u64 {
        self.queue.back().map_or(0, |read| read.bytes.end - read.bytes.start)
    }

    /// Removes each read that `should_return` selects, and answers its host with `error`.
    pub fn return_reads(
        &mut self,
        env: &mut TargetEnv,
        error: HostError,
        should_return: impl Fn(HostId, RequestTimes) -> bool,
    ) {
        self.queue.retain(|read| {
            let is_returned = should_return(read.host, read.times);
            if let Some((tag, _)) = read.get_host_request().filter(|_| is_returned) {
                env.context.respond_to_host(tag, Err(error));
            }
            !is_returned
        });
    }

    pub fn cancel_merge(&mut self) {
        self.queue.retain(|read| read.purpose != ReadPurpose::Merge);
    }

    /// Whether the oldest read has its data, and so waits only for its barrier.
    pub fn is_first_read_finished(&self) -> bool {
        self.queue.front().is_some_and(|read| matches!(read.state, ReadState::Finished(_)))
    }

    pub fn push_read(
        &mut self,
        env: &mut TargetEnv,
        host: HostId,
        purpose: ReadPurpose,
        bytes: Range<u64>,
        times: RequestTimes,
    ) {
        env.context.masking.record_read(env.context.now);
        self.queue.push_back(Read {
            store_tag: env.context.allocate_tag(),
            host,
            purpose,
            bytes,
            times,
            state: ReadState::Held,
            overlay: None,
            repeat: Repeat::Possible,
            repaired_block: None,
            lost_block: None,
            unconfirmed: None,
        });
    }

    /// Repeats the reads that wait for the repair of `block`. They fail unless it has been written since.
    fn note_lost_block(&mut self, block: u64) {
        for read in self.queue.iter_mut().filter(|read| get_covering_blocks(&read.bytes).contains(&block)) {
            (read.lost_block, read.repaired_block) = (Some(block), None);
            if matches!(read.state, ReadState::Repairing) {
                read.state = ReadState::Held;
            }
        }
    }
}

impl Target {
    /// Returns an error if the local replica's disk does not return a block that has been repaired.
    pub fn handle_read_result(
        &mut self,
        env: &mut TargetEnv,
        store_tag: u64,
        result: Result<Bytes, Vec<u64>>,
        weak_blocks: Vec<WeakBlock>,
    ) -> Result<(), String> {
        let Ok(index) = self.queues.reads.queue.binary_search_by_key(&store_tag, |read| read.store_tag)
        else {
            return Ok(());
        };
        let read = &mut self.queues.reads.queue[index];
        // Another replica has answered first.
        if !matches!(read.state, ReadState::Reading) {
            return Ok(());
        }
        let first_block = read.bytes.start / BLOCK_BYTES;
        let is_same_data = |data: &Bytes, voted: &Bytes| {
            let mut offsets =
                weak_blocks.iter().map(|weak| ((weak.block - first_block) * BLOCK_BYTES) as usize);
            offsets.all(|offset| data[offset..][..BLOCK_SIZE] == voted[offset..][..BLOCK_SIZE])
        };
        let result = match (result, read.unconfirmed.take()) {
            (Ok(data), Some((voted, mut blocks))) if is_same_data(&data, &voted) => {
                blocks.retain(|block| weak_blocks.iter().any(|weak| weak.block == *block));
                if blocks.is_empty() { Ok(data) } else { Err(blocks) }
            }
            (Ok(data), _) if !weak_blocks.is_empty() => {
                let blocks = (first_block, data.clone());
                env.conversion.check_read(
                    env.context,
                    (&self.record, env.replica),
                    store_tag,
                    blocks,
                    &weak_blocks,
                );
                read.state = ReadState::Voting(data);
                return Ok(());
            }
            (result, _) => result,
        };
        self.finish_read_attempt(env, index, result)
    }

    fn apply_verdict(&mut self, env: &mut TargetEnv, store_tag: u64, verdict: ReadVerdict) {
        let queue = &mut self.queues.reads.queue;
        let Ok(index) = queue.binary_search_by_key(&store_tag, |read| read.store_tag) else { return };
        let ReadState::Voting(data) = std::mem::replace(&mut queue[index].state, ReadState::Held) else {
            unreachable!("the read {store_tag} waits for its ballot")
        };
        match verdict {
            ReadVerdict::Confirmed => {
                self.finish_read_attempt(env, index, Ok(data)).expect("only corrupt blocks fail a replica")
            }
            ReadVerdict::Unconfirmed { disputed_blocks } => {
                queue[index].unconfirmed = Some((data, disputed_blocks))
            }
            ReadVerdict::Refused => {}
        }
    }

    /// Gives `self.queues.reads.queue[index]` its data, or requests the repair of the blocks in `result`.
    pub(super) fn finish_read_attempt(
        &mut self,
        env: &mut TargetEnv,
        index: usize,
        result: Result<Bytes, Vec<u64>>,
    ) -> Result<(), String> {
        let read = &mut self.queues.reads.queue[index];
        read.state = match result {
            Ok(data) => {
                let has_overlay = env.context.config.has_safeguard(Safeguard::ReadOverlay);
                let data = if has_overlay { read.apply_overlay(data) } else { data };
                let start = (read.bytes.start % BLOCK_BYTES) as usize;
                let length = (read.bytes.end - read.bytes.start) as usize;
                ReadState::Finished(Ok(if length == data.len() {
                    data
                } else {
                    data.slice(start..start + length)
                }))
            }
            Err(corrupt_blocks) if read.lost_block.is_some_and(|block| corrupt_blocks.contains(&block)) => {
                ReadState::Finished(Err(HostError::UnrecoverableRead))
            }
            Err(corrupt_blocks) => {
                tracing::warn!(volume = %self.record.name, ?corrupt_blocks, "blocks failed their checksum");
                if let Some((block, MAX_REPAIRS_PER_BLOCK..)) = read.repaired_block
                    && corrupt_blocks.contains(&block)
                {
                    return Err(format!("block {block} is unreadable after {MAX_REPAIRS_PER_BLOCK} repairs"));
                }
                read.request_repairs(env, &corrupt_blocks)
            }
        };
        if read.purpose == ReadPurpose::Merge
            && matches!(read.state, ReadState::Finished(_))
            && let Some(Read { state: ReadState::Finished(result), bytes, .. }) =
                self.queues.reads.queue.remove(index)
        {
            self.merge_partial_write(env, bytes, result);
        }
        Ok(())
    }

    /// Asks each awaited member for a barrier from `needed_barrier` on, unless it has been. Returns whether any was asked.
    fn request_barriers(&mut self, env: &mut TargetEnv, needed_barrier: u64) -> bool {
        let (links, mut has_new_barrier) = (&mut env.context.links, false);
        for member in self.members.iter_mut().filter(|member| member.is_awaited() && member.is_streaming()) {
            if let Some(key) = member.link.filter(|_| member.requested_barrier < needed_barrier) {
                member.requested_barrier = links.get_next_barrier();
                links.request_barrier(key, self.record.id);
                has_new_barrier = true;
            }
        }
        has_new_barrier
    }

    /// Returns the barrier up to which reads may be answered (I5, I10).
    fn get_confirmed_barrier(&self, env: &TargetEnv) -> u64 {
        if !env.context.config.has_safeguard(Safeguard::ReadConfirmation) {
            return u64::MAX;
        }
        // A new epoch may have fenced only the local replica and the demoted one, so the local session always counts.
        let members =
            self.members.iter_awaited().filter(|member| !member.is_demoted || member.link.is_none());
        let barriers = members.map(|member| member.get_confirmed_barrier(env.context));
        find_common_position(barriers).filter(|_| !self.lacks_lease(env)).unwrap_or(0)
    }

    /// Requests barriers, starts reads, and answers those that are confirmed.
    pub(super) fn advance_reads(&mut self, env: &mut TargetEnv) {
        env.catch_up.repairs.lost_blocks.iter().for_each(|block| self.queues.reads.note_lost_block(*block));
        while let Some((store_tag, verdict)) = env.conversion.read_verdicts.pop() {
            self.apply_verdict(env, store_tag, verdict);
        }
        self.repeat_late_reads(env);
        let Some(needed_barrier) =
            self.queues.reads.queue.iter().rev().find_map(|read| Some(read.get_host_request()?.1))
        else {
            return self.start_requests(env, Direction::Read);
        };
        let has_new_barrier = self.request_barriers(env, needed_barrier);
        let confirmed_barrier = self.get_confirmed_barrier(env);
        if has_new_barrier && env.context.defers_reads {
            env.context.deferred_readers.push(self.record.id);
        } else {
            self.start_requests(env, Direction::Read);
        }
        self.queues.reads.queue.retain_mut(|read| match (&mut read.state, read.purpose) {
            (ReadState::Finished(result), ReadPurpose::Host { tag, barrier })
                if barrier <= confirmed_barrier =>
            {
                env.context.respond_to_host(tag, std::mem::replace(result, Err(HostError::Inaccessible)));
                self.flows[Direction::Read as usize].progress_at = env.context.now;
                false
            }
            _ => true,
        });
    }

    pub(super) fn start_reads(&mut self, env: &mut TargetEnv, turn: Turn) -> TurnOutcome {
        if self.queues.reads.queue.is_empty()
            || self.get_acknowledged().is_none()
            || self.is_blocked_by_restore()
        {
            return TurnOutcome::Finished;
        }
        let (resource, is_restoring) = (env.get_read_resource(), self.is_restoring());
        let (context, flow) = (&mut *env.context, &mut self.flows[Direction::Read as usize]);
        let now = context.now;
        let quantum_end = flow.usage.get_bytes(now) + context.credits.get_quantum_bytes();
        let length_bytes = self.queues.get_next_length(Direction::Read) as usize;
        let class = flow.intensity.classify_request(
            &context.config,
            now,
            length_bytes,
            self.queues.reads.queue.len(),
        );
        // Each replica does this for the writes that it receives.
        if context.credits.record_request(now, self.record.id, class) {
            context.credits.get_window(resource).mark_contended(now);
        }
        for read in &mut self.queues.reads.queue {
            let blocks = get_covering_blocks(&read.bytes);
            if !read.is_due(env.catch_up)
                || (is_restoring && !fetch_missing_blocks(env, self.log.committed, &blocks))
            {
                continue;
            }
            let context = &mut *env.context;
            // The quantum matters only beside other volumes, and each turn scans the queue from its start.
            if flow.waiting_since.is_some() && flow.usage.get_bytes(now) >= quantum_end {
                return TurnOutcome::Yielded;
            }
            if !flow.pass_egress(&mut context.credits) {
                return TurnOutcome::Blocked;
            }
            let class = context.credits.get_window(resource).find_room(class, turn);
            let Some(class) = class else {
                flow.record_refusal(turn, resource);
                return TurnOutcome::Blocked;
            };
            let length_bytes = (read.bytes.end - read.bytes.start) as usize;
            let charge = context.credits.charge(now, resource, class, length_bytes);
            flow.usage.add_request(now, length_bytes);
            read.state = ReadState::Reading;
            if read.purpose != ReadPurpose::Merge {
                read.times.timeout_extension = STARTED_READ_EXTENSION;
            }
            read.capture_overlay(&self.log);
            context.reads.insert(read.store_tag, (self.record.id, resource, charge));
            context.store.start_read(read.store_tag, env.replica.id, blocks);
        }
        TurnOutcome::Finished
    }
}
