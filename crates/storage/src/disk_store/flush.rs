//! Flushes.
//!
//! A flush freezes the changes of all replicas, waits until their frames are durable, and writes them
//! to the page cache.

use voldrain_types::{BLOCK_SIZE, ReplicaId};

use super::DiskStore;
use crate::ALL_BLOCKS;
use crate::checkpoint::Checkpoint;
use crate::job::{FlushOutcome, Task};

/// Changes that are spread over replicas wait for up to this many times `flush_bytes`, so that more of
/// them share their metadata writes.
const MAX_FLUSH_MULTIPLE: usize = 4;

struct Flush {
    /// The frame that must be durable first.
    last_frame: u64,
    remaining_replicas: Vec<ReplicaId>,
    /// Lacks the indexes until the flush ends.
    checkpoint: Option<Checkpoint>,
}

#[derive(Default)]
pub struct Flusher {
    /// The sum of `Replica::get_dirty_bytes`.
    pub dirty_bytes: u64,
    /// Blocks zeroed since the last flush began. They take no memory, but only a flush frees their space.
    pub zeroed_block_count: u64,
    /// The replicas whose `changes` are not empty, and possibly deleted ones.
    pub dirty_replicas: Vec<ReplicaId>,
    flush: Option<Flush>,
    is_job_running: bool,
}

impl Flusher {
    /// Makes a checkpoint that has begun wait for `deletion_frame`. It lists the deleted replica, whose
    /// blocks will be neither flushed nor synced.
    pub fn delay_checkpoint(&mut self, deletion_frame: u64) {
        if let Some(flush) = self.flush.as_mut().filter(|flush| flush.checkpoint.is_some()) {
            flush.last_frame = deletion_frame;
        }
    }
}

impl DiskStore {
    /// Returns the next flush task.
    pub(super) fn poll_flush_task(&mut self) -> Option<Task> {
        while !self.flusher.is_job_running {
            if self.flusher.flush.is_none() {
                self.begin_flush();
            }
            let flush = self.flusher.flush.as_mut()?;
            if self.log.get_durable_frame() < flush.last_frame {
                self.log.request_sync(flush.last_frame);
                return None;
            }
            let (mut flushes, mut remaining_bytes) = (Vec::new(), self.disk.config.flush_bytes.max(1));
            while remaining_bytes > 0
                && let Some(id) = flush.remaining_replicas.pop()
            {
                if let Some(part) =
                    self.replicas.get(&id).and_then(|replica| replica.start_flush(id, remaining_bytes))
                {
                    remaining_bytes = remaining_bytes.saturating_sub(part.size_bytes);
                    flush.remaining_replicas.extend((part.blocks.end < ALL_BLOCKS.end).then_some(id));
                    flushes.push(part);
                }
            }
            if !flushes.is_empty() {
                self.flusher.is_job_running = true;
                return Some(Task::Flush(flushes));
            }
            if let Some(checkpoint) = self.flusher.flush.take()?.checkpoint {
                self.queue_checkpoint_steps(checkpoint);
            }
        }
        None
    }

    /// Begins a flush if one is due.
    fn begin_flush(&mut self) {
        let (config, is_checkpoint_due) = (&self.disk.config, self.is_checkpoint_due());
        let replica_count = self.flusher.dirty_replicas.len().clamp(1, MAX_FLUSH_MULTIPLE) as u64;
        if !is_checkpoint_due
            && self.flusher.zeroed_block_count <= config.flush_bytes / BLOCK_SIZE as u64
            && self.flusher.dirty_bytes
                <= (config.flush_bytes * replica_count).min(config.max_dirty_bytes / 4)
        {
            return;
        }
        self.flusher.zeroed_block_count = 0;
        let mut remaining_replicas = std::mem::take(&mut self.flusher.dirty_replicas);
        remaining_replicas.sort_unstable();
        remaining_replicas.dedup();
        for id in &remaining_replicas {
            if let Some(replica) = self.replicas.get_mut(id).filter(|replica| !replica.changes.is_empty()) {
                replica.freeze_changes();
            }
        }
        let checkpoint = is_checkpoint_due.then(|| self.begin_checkpoint());
        self.flusher.flush =
            Some(Flush { last_frame: self.log.get_last_frame(), remaining_replicas, checkpoint });
    }

    pub(super) fn finish_flush_job(&mut self, outcomes: Vec<FlushOutcome>) {
        self.flusher.is_job_running = false;
        for FlushOutcome { flush, dirty_ranges, result } in outcomes {
            let (id, file_number) = (flush.replica, flush.file.number);
            let Some(replica) =
                self.replicas.get_mut(&id).filter(|replica| replica.file.number == file_number)
            else {
                continue;
            };
            match result {
                Ok(index) => {
                    self.flusher.dirty_bytes -= replica.get_dirty_bytes();
                    replica.finish_flush(&flush, index, dirty_ranges);
                    self.flusher.dirty_bytes += replica.get_dirty_bytes();
                }
                Err(error) => self.handle_file_error(id, &error),
            }
        }
    }
}
