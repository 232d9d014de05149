//! Host reads and writes.
//!
//! Writes are numbered in arrival order, so a write that was answered `Inaccessible` while in the log
//! still precedes its retry. Reads see only committed blocks (I6) and wait for a barrier (I5).

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use voldrain_storage::Operation;
use voldrain_types::{
    BLOCK_SIZE, HostError, HostOperation, HostRequest, MAX_TRANSFER_BYTES, SequenceNumber, Timestamp,
};

use super::{Target, TargetEnv};
use crate::Safeguard;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

enum ReadState {
    /// Waiting for the target to serve.
    Held,
    Reading,
    Repairing,
    Finished(Result<Bytes, HostError>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadPurpose {
    /// Answered once every awaited member has confirmed `barrier` (I5).
    Host { tag: u64, barrier: u64 },
    /// Supplies the rest of the block for the first queued write, which covers only a part of it.
    Merge,
}

struct Read {
    /// Ascending within the queue.
    store_tag: u64,
    purpose: ReadPurpose,
    bytes: Range<u64>,
    arrived_at: Timestamp,

    state: ReadState,
    repair_count: u8,
}

impl Read {
    /// Returns the host's tag and the barrier.
    fn get_host_request(&self) -> Option<(u64, u64)> {
        match self.purpose {
            ReadPurpose::Host { tag, barrier } => Some((tag, barrier)),
            ReadPurpose::Merge => None,
        }
    }
}

/// A write, or one part of a split write or of a zeroing that covers partial blocks.
struct QueuedWrite {
    host_tag: u64,
    is_last_part: bool,
    bytes: Range<u64>,
    /// `None` zeroes whole blocks.
    data: Option<Bytes>,
    arrived_at: Timestamp,
}

#[derive(Default)]
pub(super) struct HostQueues {
    reads: VecDeque<Read>,
    queued_writes: VecDeque<QueuedWrite>,
    /// The first queued write is waiting for its read.
    is_merging: bool,
    /// The host tag and arrival time of each write in the log.
    logged_writes: VecDeque<(SequenceNumber, u64, Timestamp)>,
}

impl HostQueues {
    pub fn get_oldest_arrival(&self) -> Option<Timestamp> {
        let read = self.reads.front().map(|read| read.arrived_at);
        let queued = self.queued_writes.front().map(|write| write.arrived_at);
        let logged = self.logged_writes.front().map(|(_, _, arrived_at)| *arrived_at);
        [read, queued, logged].into_iter().flatten().min()
    }

    /// Fails the writes that have no sequence number yet.
    pub fn fail_queued_writes(&mut self, env: &mut TargetEnv) {
        self.is_merging = false;
        self.reads.retain(|read| read.purpose != ReadPurpose::Merge);
        for write in self.queued_writes.drain(..).filter(|write| write.is_last_part) {
            env.context.respond_to_host(write.host_tag, Err(HostError::Inaccessible));
        }
    }

    pub fn fail_all(&mut self, env: &mut TargetEnv) {
        self.fail_queued_writes(env);
        let read_tags = self.reads.drain(..).filter_map(|read| Some(read.get_host_request()?.0));
        for tag in read_tags.chain(self.logged_writes.drain(..).map(|(_, tag, _)| tag)) {
            env.context.respond_to_host(tag, Err(HostError::Inaccessible));
        }
    }

    fn push_read(&mut self, env: &mut TargetEnv, purpose: ReadPurpose, bytes: Range<u64>) {
        self.reads.push_back(Read {
            store_tag: env.context.allocate_tag(),
            purpose,
            bytes,
            arrived_at: env.context.now,
            state: ReadState::Held,
            repair_count: 0,
        });
    }

    /// Removes the first queued write, or its first `max_bytes` if it has more data.
    fn take_write_part(&mut self, max_bytes: usize) -> Option<QueuedWrite> {
        let write = self.queued_writes.front_mut()?;
        let Some(data) = write.data.as_mut().filter(|data| data.len() > max_bytes) else {
            return self.queued_writes.pop_front();
        };
        let (data, bytes) =
            (data.split_to(max_bytes), write.bytes.start..write.bytes.start + max_bytes as u64);
        write.bytes.start = bytes.end;
        Some(QueuedWrite { is_last_part: false, bytes, data: Some(data), ..*write })
    }

    fn push_zeroing(&mut self, host_tag: u64, bytes: Range<u64>, arrived_at: Timestamp) {
        let whole_start = bytes.start.next_multiple_of(BLOCK_BYTES).min(bytes.end);
        let whole_end = (bytes.end - bytes.end % BLOCK_BYTES).max(whole_start);
        let parts =
            [(bytes.start..whole_start, true), (whole_start..whole_end, false), (whole_end..bytes.end, true)];
        for (part, is_partial) in parts.into_iter().filter(|(part, _)| !part.is_empty()) {
            let data = is_partial.then(|| BytesMut::zeroed((part.end - part.start) as usize).freeze());
            let is_last_part = part.end == bytes.end;
            self.queued_writes.push_back(QueuedWrite {
                host_tag,
                is_last_part,
                bytes: part,
                data,
                arrived_at,
            });
        }
    }
}

fn get_covering_blocks(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
}

impl Target {
    pub(super) fn has_reads(&self) -> bool {
        !self.queues.reads.is_empty()
    }

    /// Queues a request that arrived while the path was optimized in this epoch.
    pub fn handle_host_request(&mut self, env: &mut TargetEnv, request: HostRequest) {
        let HostRequest { tag, host, operation, .. } = request;
        let (offset, length, max_length) = match &operation {
            HostOperation::Read { offset_bytes, length_bytes } => {
                (*offset_bytes, u64::from(*length_bytes), MAX_TRANSFER_BYTES as u64)
            }
            HostOperation::Write { offset_bytes, data } => {
                (*offset_bytes, data.len() as u64, MAX_TRANSFER_BYTES as u64)
            }
            HostOperation::Zero { offset_bytes, length_bytes } => (*offset_bytes, *length_bytes, u64::MAX),
        };
        let bytes = offset..offset.saturating_add(length);
        let is_aligned = (offset | length).is_multiple_of(u64::from(self.record.logical_block_size));
        if !self.record.is_attached(host) {
            return env.context.respond_to_host(tag, Err(HostError::Inaccessible));
        } else if !is_aligned || !(1..=max_length).contains(&length) || bytes.end > self.record.size_bytes {
            return env.context.respond_to_host(tag, Err(HostError::OutOfRange));
        }
        let arrived_at = env.context.now;
        match operation {
            HostOperation::Read { .. } => {
                env.context.note_request(self.record.id, length as usize, self.queues.reads.len());
                let barrier = env.context.links.get_next_barrier();
                self.queues.push_read(env, ReadPurpose::Host { tag, barrier }, bytes);
            }
            HostOperation::Write { data, .. } => {
                let write =
                    QueuedWrite { host_tag: tag, is_last_part: true, bytes, data: Some(data), arrived_at };
                self.queues.queued_writes.push_back(write);
            }
            HostOperation::Zero { .. } => self.queues.push_zeroing(tag, bytes, arrived_at),
        }
    }

    /// Moves queued writes into the log, as far as the window allows.
    pub(super) fn log_queued_writes(&mut self, env: &mut TargetEnv) {
        // On slow disks a deep queue would not pass through the contended window within the hold limit.
        let is_overdue =
            |write: &QueuedWrite| env.context.now > write.arrived_at + env.context.config.hold_limit / 8;
        let is_contended = env.context.now < self.contended_until
            && !self.queues.queued_writes.front().is_some_and(is_overdue);
        while !self.queues.is_merging && !self.log.is_full(&env.context.config, is_contended) {
            let Some(write) = self.queues.queued_writes.front() else { return };
            let blocks = get_covering_blocks(&write.bytes);
            if !(write.bytes.start | write.bytes.end).is_multiple_of(BLOCK_BYTES) {
                // The rest of the block comes from the store, so no uncommitted entry may change it.
                // Later writes wait behind this one until it is merged.
                let mut logged_blocks = self.log.entries.iter().map(|entry| entry.operation.get_blocks());
                if !logged_blocks.any(|logged| logged.start < blocks.end && blocks.start < logged.end) {
                    self.queues.is_merging = true;
                    self.queues.push_read(
                        env,
                        ReadPurpose::Merge,
                        blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES,
                    );
                }
                return;
            }
            let max_bytes = if is_contended { env.context.config.contended_window_bytes } else { usize::MAX };
            let Some(write) = self.queues.take_write_part(max_bytes) else { return };
            let operation = match write.data {
                Some(data) => Operation::Write { first_block: blocks.start, data },
                None => Operation::Zero { first_block: blocks.start, block_count: blocks.end - blocks.start },
            };
            let sequence = self.append(env, operation);
            if write.is_last_part {
                self.queues.logged_writes.push_back((sequence, write.host_tag, write.arrived_at));
            }
        }
    }

    pub(super) fn acknowledge_writes(&mut self, env: &mut TargetEnv, copy_count: usize) {
        let committed = self.log.committed.sequence;
        while let Some((_, tag, _)) =
            self.queues.logged_writes.pop_front_if(|(sequence, ..)| *sequence <= committed)
        {
            env.context.statistics.single_copy_write_count +=
                u64::from(copy_count < 2 && self.record.replica_count > 1);
            env.context.respond_to_host(tag, Ok(Bytes::new()));
        }
    }

    pub fn handle_read_result(
        &mut self,
        env: &mut TargetEnv,
        store_tag: u64,
        result: Result<Bytes, Vec<u64>>,
    ) {
        let Ok(index) = self.queues.reads.binary_search_by_key(&store_tag, |read| read.store_tag) else {
            return;
        };
        let read = &mut self.queues.reads[index];
        read.state = match result {
            Ok(data) => {
                let start = (read.bytes.start % BLOCK_BYTES) as usize;
                let length = (read.bytes.end - read.bytes.start) as usize;
                ReadState::Finished(Ok(if length == data.len() {
                    data
                } else {
                    data.slice(start..start + length)
                }))
            }
            // The second repair covers a block that the first one was too early for.
            Err(_) if read.repair_count >= 2 => ReadState::Finished(Err(HostError::UnrecoverableRead)),
            Err(corrupt_blocks) => {
                tracing::warn!(volume = %self.record.name, ?corrupt_blocks, "blocks failed their checksum");
                for block in corrupt_blocks {
                    env.catch_up.request_repair(block..block + 1);
                }
                env.replica.has_status_change = true;
                read.repair_count += 1;
                ReadState::Repairing
            }
        };
        if read.purpose == ReadPurpose::Merge
            && matches!(read.state, ReadState::Finished(_))
            && let Some(Read { state: ReadState::Finished(result), bytes, .. }) =
                self.queues.reads.remove(index)
        {
            self.merge_partial_write(env, bytes, result);
        }
    }

    /// Widens the first queued write to `whole_bytes`, whose current contents are `contents`.
    fn merge_partial_write(
        &mut self,
        env: &mut TargetEnv,
        whole_bytes: Range<u64>,
        contents: Result<Bytes, HostError>,
    ) {
        self.queues.is_merging = false;
        let Some(QueuedWrite { host_tag, bytes, data: Some(data), .. }) =
            self.queues.queued_writes.front_mut()
        else {
            return;
        };
        match contents {
            Ok(contents) => {
                let mut merged = BytesMut::from(contents);
                merged[(bytes.start - whole_bytes.start) as usize..][..data.len()].copy_from_slice(data);
                (*bytes, *data) = (whole_bytes, merged.freeze());
            }
            Err(error) => {
                env.context.respond_to_host(*host_tag, Err(error));
                while self.queues.queued_writes.pop_front().is_some_and(|part| !part.is_last_part) {}
            }
        }
    }

    /// Requests barriers, starts reads if `is_serving`, and answers those that are confirmed.
    pub(super) fn advance_reads(&mut self, env: &mut TargetEnv, is_serving: bool) {
        let Some(needed_barrier) =
            self.queues.reads.iter().rev().find_map(|read| Some(read.get_host_request()?.1))
        else {
            return self.start_reads(env, is_serving);
        };
        let links = &mut env.context.links;
        let (mut confirmed_barrier, mut has_new_barrier) = (u64::MAX, false);
        for member in self.members.iter_mut().filter(|member| member.is_awaited()) {
            if let Some(key) = member.link.filter(|_| member.is_streaming()) {
                if member.requested_barrier < needed_barrier {
                    member.requested_barrier = links.get_next_barrier();
                    links.request_barrier(key, self.record.id);
                    has_new_barrier = true;
                }
                confirmed_barrier = confirmed_barrier.min(links.get_confirmed_barrier(key));
            }
            if !member.is_complete() {
                confirmed_barrier = 0;
            }
        }
        if !env.context.config.has_safeguard(Safeguard::ReadConfirmation) {
            confirmed_barrier = u64::MAX;
        }
        if has_new_barrier && env.context.defers_reads {
            env.context.deferred_readers.push(self.record.id);
        } else {
            self.start_reads(env, is_serving);
        }
        self.queues.reads.retain_mut(|read| match (&mut read.state, read.purpose) {
            (ReadState::Finished(result), ReadPurpose::Host { tag, barrier })
                if barrier <= confirmed_barrier =>
            {
                env.context.respond_to_host(tag, std::mem::replace(result, Err(HostError::Inaccessible)));
                false
            }
            _ => true,
        });
    }

    fn start_reads(&mut self, env: &mut TargetEnv, is_serving: bool) {
        for read in self.queues.reads.iter_mut().filter(|_| is_serving) {
            if matches!(read.state, ReadState::Held)
                || (matches!(read.state, ReadState::Repairing) && !env.catch_up.has_repairs())
            {
                read.state = ReadState::Reading;
                env.context.reads.insert(read.store_tag, self.record.id);
                env.context.store.start_read(
                    read.store_tag,
                    env.replica.id,
                    get_covering_blocks(&read.bytes),
                );
            }
        }
    }
}
