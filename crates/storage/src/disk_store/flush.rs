//! Flushes and checkpoints.
//!
//! A flush freezes the changes of all replicas, waits until their frames are durable, and writes them
//! to the page cache. A checkpoint records the states when a flush begins and syncs the files when it
//! ends. Later flushes run beside that sync.

use std::io;

use voldrain_types::{ReplicaId, Timestamp};

use super::DiskStore;
use crate::checkpoint::{Checkpoint, CheckpointWrite, ReplicaImage};
use crate::job::{FlushOutcome, ReplicaFlush, Task};

struct Flush {
    /// The frame that must be durable first.
    last_frame: u64,
    remaining_replicas: Vec<ReplicaId>,
    /// Lacks the indexes until the flush ends.
    checkpoint: Option<Checkpoint>,
}

#[derive(Clone, Copy)]
struct CheckpointProgress {
    last_frame: u64,
    total_log_bytes: u64,
}

#[derive(Default)]
pub struct Flusher {
    /// The sum of `Replica::get_dirty_bytes`.
    pub dirty_bytes: u64,
    /// The replicas whose `changes` are not empty, and possibly deleted ones.
    pub dirty_replicas: Vec<ReplicaId>,
    /// Whether a checkpoint job is removing segments, whose names must not be reused meanwhile.
    pub is_removing_segments: bool,
    flush: Option<Flush>,
    is_job_running: bool,
    checkpoint: Option<CheckpointProgress>,
    is_checkpoint_requested: bool,
    checkpoint_time: Timestamp,
    /// The part of `LogWriter::get_total_bytes` that the last checkpoint covers.
    checkpointed_log_bytes: u64,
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
    /// Starts a checkpoint of every change so far, whatever the size of the log.
    pub fn request_checkpoint(&mut self) {
        self.flusher.is_checkpoint_requested = true;
    }

    pub(super) fn get_log_bytes(&self) -> u64 {
        self.log.get_total_bytes() - self.flusher.checkpointed_log_bytes
    }

    fn is_checkpoint_due(&self) -> bool {
        let (config, log_bytes) = (&self.disk.config, self.get_log_bytes());
        // The salt spreads the checkpoints of stores that share a disk and start together.
        let interval = config.checkpoint_interval / 256 * (128 + u32::from(self.disk.salt as u8));
        self.flusher.checkpoint.is_none()
            && (self.flusher.is_checkpoint_requested
                || log_bytes > config.max_log_bytes / 2
                || (log_bytes > config.min_checkpoint_bytes
                    && self.now >= self.flusher.checkpoint_time + interval))
    }

    /// Returns the next flush or checkpoint task.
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
            let (mut flushes, mut size_bytes) = (Vec::new(), 0);
            while size_bytes < self.disk.config.flush_bytes
                && let Some(id) = flush.remaining_replicas.pop()
            {
                if let Some(replica) = self.replicas.get(&id).filter(|replica| !replica.is_failed)
                    && let Some(changes) = replica.frozen_changes.clone()
                {
                    size_bytes += changes.get_size_bytes();
                    flushes.push(ReplicaFlush { replica: id, file: replica.file.clone(), changes });
                }
            }
            if !flushes.is_empty() {
                self.flusher.is_job_running = true;
                return Some(Task::Flush(flushes));
            }
            if let Some(checkpoint) = self.flusher.flush.take()?.checkpoint {
                return Some(Task::Checkpoint(self.build_checkpoint_write(checkpoint)));
            }
        }
        None
    }

    /// Begins a flush if one is due.
    fn begin_flush(&mut self) {
        let (config, is_checkpoint_due) = (&self.disk.config, self.is_checkpoint_due());
        if !is_checkpoint_due
            && self.flusher.dirty_bytes <= config.flush_bytes.min(config.max_dirty_bytes / 4)
        {
            return;
        }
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

    fn begin_checkpoint(&mut self) -> Checkpoint {
        let log_start = self.log.seal_frame();
        self.flusher.is_checkpoint_requested = false;
        self.flusher.checkpoint_time = self.now;
        self.flusher.checkpoint = Some(CheckpointProgress {
            last_frame: log_start.last_frame,
            total_log_bytes: self.log.get_total_bytes(),
        });
        let build_image = |(id, replica): (&ReplicaId, &super::Replica)| ReplicaImage {
            replica: *id,
            file_number: replica.file.number,
            state: replica.state.clone(),
            index: replica.index.clone(),
            changes: None,
        };
        let mut replicas: Vec<_> = self.replicas.iter().map(build_image).collect();
        replicas.sort_unstable_by_key(|image| image.replica);
        Checkpoint {
            salt: self.disk.salt,
            log_start,
            segment_count: 0,
            next_file_number: self.next_file_number,
            replicas,
        }
    }

    fn build_checkpoint_write(&mut self, mut checkpoint: Checkpoint) -> CheckpointWrite {
        let mut unsynced_files = Vec::new();
        for image in &mut checkpoint.replicas {
            if let Some(replica) = self
                .replicas
                .get_mut(&image.replica)
                .filter(|replica| replica.file.number == image.file_number)
            {
                image.index = replica.index.clone();
                image.changes = replica.frozen_changes.clone();
                unsynced_files
                    .extend(replica.unsynced_ranges.take().map(|ranges| (replica.file.clone(), ranges)));
            }
        }
        let retained_bytes = 2 * (self.get_log_bytes() + self.disk.config.segment_bytes);
        let surplus_segments = if self.is_creating_segment {
            Vec::new()
        } else {
            self.log.remove_surplus_segments(retained_bytes)
        };
        self.flusher.is_removing_segments = !surplus_segments.is_empty();
        checkpoint.segment_count = self.log.get_segment_count();
        CheckpointWrite { checkpoint, unsynced_files, surplus_segments }
    }

    pub(super) fn finish_flush_job(&mut self, outcomes: Vec<FlushOutcome>) {
        self.flusher.is_job_running = false;
        for FlushOutcome { replica: id, file_number, dirty_ranges, result } in outcomes {
            let Some(replica) =
                self.replicas.get_mut(&id).filter(|replica| replica.file.number == file_number)
            else {
                continue;
            };
            match result {
                Ok(index) => {
                    self.flusher.dirty_bytes -= replica.get_dirty_bytes();
                    replica.index = index;
                    replica.frozen_changes = None;
                    replica.unsynced_ranges.get_or_insert_default().extend(dirty_ranges);
                    self.flusher.dirty_bytes += replica.get_dirty_bytes();
                }
                Err(error) => self.fail_replica(id, &error.to_string()),
            }
        }
    }

    pub(super) fn finish_checkpoint(&mut self, result: io::Result<()>) {
        let progress = self.flusher.checkpoint.take().expect("a checkpoint job was running");
        self.flusher.is_removing_segments = false;
        if let Err(error) = result {
            return self.fail_store(&error);
        }
        self.statistics.checkpoint_count += 1;
        self.flusher.checkpointed_log_bytes = progress.total_log_bytes;
        self.log.release_frames(progress.last_frame);
    }
}
