//! Flushes and checkpoints.
//!
//! A flush freezes the changes of all replicas, waits until their frames are durable, and writes them
//! to the page cache. A checkpoint records the states when a flush begins and syncs the files when it
//! ends. Later flushes run beside that sync.

use voldrain_types::{ReplicaId, Timestamp};

use super::DiskStore;
use crate::ALL_BLOCKS;
use crate::checkpoint::{Checkpoint, CheckpointWriter, ReplicaImage};
use crate::job::{FlushOutcome, Task};

/// Bounds the time for which a throttled writer waits for a flush job.
const FLUSH_JOB_BYTES: u64 = 4 << 20;

struct Flush {
    /// The frame that must be durable first.
    last_frame: u64,
    remaining_replicas: Vec<ReplicaId>,
    /// Lacks the indexes until the flush ends.
    checkpoint: Option<Checkpoint>,
}

struct RunningCheckpoint {
    last_frame: u64,
    total_log_bytes: u64,
    progress: f64,
    /// `Some` between steps.
    writer: Option<CheckpointWriter>,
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
    checkpoint: Option<RunningCheckpoint>,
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

    /// Returns the log size above which `Durable` events wait. It rises with the progress of a
    /// checkpoint, so that writers who outrun it wait for single steps and never for all of it.
    pub(super) fn get_log_limit(&self) -> u64 {
        let max_bytes = self.disk.config.max_log_bytes;
        let Some(checkpoint) = &self.flusher.checkpoint else { return max_bytes };
        let start_bytes =
            (checkpoint.total_log_bytes - self.flusher.checkpointed_log_bytes).max(max_bytes / 2);
        max_bytes - (max_bytes.saturating_sub(start_bytes) as f64 * 0.75 * (1.0 - checkpoint.progress)) as u64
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
        if let Some(writer) = self.flusher.checkpoint.as_mut().and_then(|checkpoint| checkpoint.writer.take())
        {
            return Some(Task::CheckpointStep(writer));
        }
        while !self.flusher.is_job_running {
            if self.flusher.flush.is_none() {
                self.begin_flush();
            }
            let flush = self.flusher.flush.as_mut()?;
            if self.log.get_durable_frame() < flush.last_frame {
                self.log.request_sync(flush.last_frame);
                return None;
            }
            let (mut flushes, mut remaining_bytes) =
                (Vec::new(), FLUSH_JOB_BYTES.min(self.disk.config.flush_bytes).max(1));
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
                return Some(Task::CheckpointStep(self.build_checkpoint_writer(checkpoint)));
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
        self.flusher.checkpoint = Some(RunningCheckpoint {
            progress: 0.0,
            writer: None,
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

    fn build_checkpoint_writer(&mut self, mut checkpoint: Checkpoint) -> CheckpointWriter {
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
        CheckpointWriter::new(checkpoint, unsynced_files, surplus_segments)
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
                Err(error) => self.fail_replica(id, &error.to_string()),
            }
        }
    }

    pub(super) fn finish_checkpoint_step(&mut self, writer: CheckpointWriter) {
        let checkpoint = self.flusher.checkpoint.as_mut().expect("a checkpoint step was running");
        if !writer.is_finished() {
            checkpoint.progress = writer.get_progress();
            checkpoint.writer = Some(writer);
            return;
        }
        self.statistics.checkpoint_count += 1;
        self.log.release_frames(checkpoint.last_frame);
        self.flusher.checkpointed_log_bytes = checkpoint.total_log_bytes;
        self.flusher.is_removing_segments = false;
        self.flusher.checkpoint = None;
    }
}
