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

use super::{Scope, Target};
use crate::Safeguard;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

enum ReadState {
    /// Waiting for the target to serve.
    Held,
    Reading,
    Repairing,
    Finished(Result<Bytes, HostError>),
}

struct Read {
    /// Ascending within the queue.
    store_tag: u64,
    /// `None` when the read is for the first queued write, which covers part of a block.
    host_tag: Option<u64>,
    bytes: Range<u64>,
    arrived_at: Timestamp,
    /// The barrier that confirms the read, or 0 if it needs none.
    barrier: u64,
    state: ReadState,
    repair_count: u8,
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
    pub fn fail_queued_writes(&mut self, scope: &mut Scope) {
        self.is_merging = false;
        self.reads.retain(|read| read.host_tag.is_some());
        for write in self.queued_writes.drain(..).filter(|write| write.is_last_part) {
            scope.context.respond_to_host(write.host_tag, Err(HostError::Inaccessible));
        }
    }

    pub fn fail_all(&mut self, scope: &mut Scope) {
        self.fail_queued_writes(scope);
        let read_tags = self.reads.drain(..).filter_map(|read| read.host_tag);
        for tag in read_tags.chain(self.logged_writes.drain(..).map(|(_, tag, _)| tag)) {
            scope.context.respond_to_host(tag, Err(HostError::Inaccessible));
        }
    }

    fn push_read(&mut self, scope: &mut Scope, host_tag: Option<u64>, bytes: Range<u64>, barrier: u64) {
        self.reads.push_back(Read {
            store_tag: scope.context.allocate_tag(),
            host_tag,
            bytes,
            arrived_at: scope.context.now,
            barrier,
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
    pub fn handle_host_request(&mut self, scope: &mut Scope, request: HostRequest) {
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
            return scope.context.respond_to_host(tag, Err(HostError::Inaccessible));
        } else if !is_aligned || !(1..=max_length).contains(&length) || bytes.end > self.record.size_bytes {
            return scope.context.respond_to_host(tag, Err(HostError::OutOfRange));
        }
        let arrived_at = scope.context.now;
        match operation {
            HostOperation::Read { .. } => {
                scope.context.note_request(self.record.id, length as usize, self.queues.reads.len());
                let barrier = if self.use_leases(scope) { 0 } else { scope.context.links.get_next_barrier() };
                self.queues.push_read(scope, Some(tag), bytes, barrier);
            }
            HostOperation::Write { data, .. } => {
                let write =
                    QueuedWrite { host_tag: tag, is_last_part: true, bytes, data: Some(data), arrived_at };
                self.queues.queued_writes.push_back(write);
            }
            HostOperation::Zero { .. } => self.queues.push_zeroing(tag, bytes, arrived_at),
        }
    }

    /// Returns whether leases from all awaited members show that no newer epoch has served.
    fn use_leases(&self, scope: &mut Scope) -> bool {
        let context = &mut *scope.context;
        context.config.has_read_leases
            && self.sessions.iter().filter(|session| session.is_awaited()).all(|session| {
                session.is_complete
                    && session
                        .link
                        .is_none_or(|key| context.links.use_lease(context.now, key, self.record.id))
            })
    }

    /// Moves queued writes into the log, as far as the window allows.
    pub(super) fn log_queued_writes(&mut self, scope: &mut Scope) {
        // On slow disks a deep queue would not pass through the contended window within the hold limit.
        let is_overdue =
            |write: &QueuedWrite| scope.context.now > write.arrived_at + scope.context.config.hold_limit / 8;
        let is_contended = scope.context.now < self.contended_until
            && !self.queues.queued_writes.front().is_some_and(is_overdue);
        while !self.queues.is_merging && !self.log.is_full(&scope.context.config, is_contended) {
            let Some(write) = self.queues.queued_writes.front() else { return };
            let blocks = get_covering_blocks(&write.bytes);
            if !(write.bytes.start | write.bytes.end).is_multiple_of(BLOCK_BYTES) {
                // The rest of the block comes from the store, so no uncommitted entry may change it.
                // Later writes wait behind this one until it is merged.
                let mut logged_blocks = self.log.entries.iter().map(|entry| entry.operation.get_blocks());
                if !logged_blocks.any(|logged| logged.start < blocks.end && blocks.start < logged.end) {
                    self.queues.is_merging = true;
                    self.queues.push_read(
                        scope,
                        None,
                        blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES,
                        0,
                    );
                }
                return;
            }
            let max_bytes =
                if is_contended { scope.context.config.contended_window_bytes } else { usize::MAX };
            let Some(write) = self.queues.take_write_part(max_bytes) else { return };
            let operation = match write.data {
                Some(data) => Operation::Write { first_block: blocks.start, data },
                None => Operation::Zero { first_block: blocks.start, block_count: blocks.end - blocks.start },
            };
            let sequence = self.append(scope, operation);
            if write.is_last_part {
                self.queues.logged_writes.push_back((sequence, write.host_tag, write.arrived_at));
            }
        }
    }

    pub(super) fn acknowledge_writes(&mut self, scope: &mut Scope, copy_count: usize) {
        let committed = self.log.committed.sequence;
        while let Some((_, tag, _)) =
            self.queues.logged_writes.pop_front_if(|(sequence, ..)| *sequence <= committed)
        {
            scope.context.statistics.single_copy_write_count +=
                u64::from(copy_count < 2 && self.record.replica_count > 1);
            scope.context.respond_to_host(tag, Ok(Bytes::new()));
        }
    }

    pub fn handle_read_result(&mut self, scope: &mut Scope, store_tag: u64, result: Result<Bytes, Vec<u64>>) {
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
                    scope.catch_up.request_repair(block..block + 1);
                }
                scope.replica.has_status_change = true;
                read.repair_count += 1;
                ReadState::Repairing
            }
        };
        if read.host_tag.is_none()
            && matches!(read.state, ReadState::Finished(_))
            && let Some(Read { state: ReadState::Finished(result), bytes, .. }) =
                self.queues.reads.remove(index)
        {
            self.merge_partial_write(scope, bytes, result);
        }
    }

    /// Widens the first queued write to `whole_bytes`, whose current contents are `contents`.
    fn merge_partial_write(
        &mut self,
        scope: &mut Scope,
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
                scope.context.respond_to_host(*host_tag, Err(error));
                while self.queues.queued_writes.pop_front().is_some_and(|part| !part.is_last_part) {}
            }
        }
    }

    /// Requests barriers, starts reads if `is_serving`, and answers those that are confirmed.
    pub(super) fn advance_reads(&mut self, scope: &mut Scope, is_serving: bool) {
        let Some(needed_barrier) =
            self.queues.reads.iter().filter_map(|read| read.host_tag.map(|_| read.barrier)).max()
        else {
            return self.start_reads(scope, is_serving);
        };
        let links = &mut scope.context.links;
        let (mut confirmed_barrier, mut has_new_barrier) = (u64::MAX, false);
        for session in self.sessions.iter_mut().filter(|session| session.is_awaited()) {
            if let Some(key) = session.link.filter(|_| session.is_streaming()) {
                if session.requested_barrier < needed_barrier {
                    session.requested_barrier = links.get_next_barrier();
                    links.request_barrier(key, self.record.id);
                    has_new_barrier = true;
                }
                confirmed_barrier = confirmed_barrier.min(links.get_confirmed_barrier(key));
            }
            if !session.is_complete {
                confirmed_barrier = 0;
            }
        }
        if !scope.context.config.has_safeguard(Safeguard::ReadConfirmation) {
            confirmed_barrier = u64::MAX;
        }
        if has_new_barrier && scope.context.defers_reads {
            scope.context.deferred_readers.push(self.record.id);
        } else {
            self.start_reads(scope, is_serving);
        }
        self.queues.reads.retain_mut(|read| match (&mut read.state, read.host_tag) {
            (ReadState::Finished(result), Some(tag)) if read.barrier <= confirmed_barrier => {
                scope.context.respond_to_host(tag, std::mem::replace(result, Err(HostError::Inaccessible)));
                false
            }
            _ => true,
        });
    }

    fn start_reads(&mut self, scope: &mut Scope, is_serving: bool) {
        for read in self.queues.reads.iter_mut().filter(|_| is_serving) {
            if matches!(read.state, ReadState::Held)
                || (matches!(read.state, ReadState::Repairing) && !scope.catch_up.has_repairs())
            {
                read.state = ReadState::Reading;
                scope.context.reads.insert(read.store_tag, self.record.id);
                scope.context.store.start_read(
                    read.store_tag,
                    scope.replica.id,
                    get_covering_blocks(&read.bytes),
                );
            }
        }
    }
}
