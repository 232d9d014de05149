//! Schedules checkpoints, and paces them against the growth of the log.
//!
//! A checkpoint records the states when a flush begins and syncs the files when it ends. Later flushes
//! run beside those syncs.

use std::collections::VecDeque;

use voldrain_types::{ReplicaId, Timestamp};

use super::{DiskStore, Failure};
use crate::ReplicaStore;
use crate::checkpoint::{Checkpoint, ReplicaImage, Step};
use crate::job::Task;

/// The concurrency of a checkpoint that writers are waiting for. Concurrent syncs share cache flushes.
const MAX_CONCURRENT_STEPS: u64 = 16;
/// The least concurrency of a checkpoint that heavy writing has forced. Its syncs also write whatever
/// is flushed while it runs, so a slow one writes many blocks twice.
const FORCED_CONCURRENT_STEPS: u64 = 4;

#[derive(Default)]
struct RunningCheckpoint {
    last_frame: u64,
    total_log_bytes: u64,
    steps: VecDeque<Step>,
    /// `None` before the flush ends and once the step has started.
    commit_step: Option<Step>,
    running_count: u64,
    planned_count: usize,
    finished_count: usize,
}

#[derive(Default)]
pub struct Checkpointer {
    /// Whether the checkpoint removes a segment, whose name must not be reused meanwhile.
    pub is_removing_segment: bool,
    running: Option<RunningCheckpoint>,
    is_requested: bool,
    start_time: Timestamp,
    /// The part of `LogWriter::get_total_bytes` that the last checkpoint covers.
    covered_log_bytes: u64,
}

impl DiskStore {
    /// Starts a checkpoint of every change so far, whatever the size of the log.
    pub fn request_checkpoint(&mut self) {
        self.checkpointer.is_requested = true;
    }

    pub(super) fn get_log_bytes(&self) -> u64 {
        self.log.get_total_bytes() - self.checkpointer.covered_log_bytes
    }

    /// Returns the log size above which `Durable` events wait. It rises with the progress of a
    /// checkpoint, so that writers who outrun it wait for single steps and never for all of it.
    pub(super) fn get_log_limit(&self) -> u64 {
        let max_bytes = self.disk.config.max_log_bytes;
        let Some(checkpoint) = &self.checkpointer.running else { return max_bytes };
        let start_bytes =
            (checkpoint.total_log_bytes - self.checkpointer.covered_log_bytes).max(max_bytes / 2);
        let progress = checkpoint.finished_count as f64 / checkpoint.planned_count.max(1) as f64;
        max_bytes - (max_bytes.saturating_sub(start_bytes) as f64 * 0.75 * (1.0 - progress)) as u64
    }

    pub(super) fn is_checkpoint_due(&self) -> bool {
        let (config, log_bytes) = (&self.disk.config, self.get_log_bytes());
        // The salt spreads the checkpoints of stores that share a disk and start together.
        let interval = config.checkpoint_interval / 256 * (128 + u32::from(self.disk.salt as u8));
        self.checkpointer.running.is_none()
            && (self.checkpointer.is_requested
                || log_bytes > config.max_log_bytes / 2
                || (log_bytes > config.min_checkpoint_bytes
                    && self.now >= self.checkpointer.start_time + interval))
    }

    pub(super) fn begin_checkpoint(&mut self) -> Checkpoint {
        let log_start = self.log.seal_frame();
        self.checkpointer.is_requested = false;
        self.checkpointer.start_time = self.now;
        self.checkpointer.running = Some(RunningCheckpoint {
            last_frame: log_start.last_frame,
            total_log_bytes: self.log.get_total_bytes(),
            ..RunningCheckpoint::default()
        });
        let build_image = |(id, replica): (&ReplicaId, &super::Replica)| ReplicaImage {
            replica: *id,
            file_number: replica.file.number,
            state: replica.state.clone(),
            index: replica.index.clone(),
            changes: None,
            file_generation: replica.file_generation,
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

    pub(super) fn queue_checkpoint_steps(&mut self, mut checkpoint: Checkpoint) {
        let (mut unsynced_files, generation) = (Vec::new(), checkpoint.log_start.last_frame);
        for image in &mut checkpoint.replicas {
            if let Some(replica) = self
                .replicas
                .get_mut(&image.replica)
                .filter(|replica| replica.file.number == image.file_number)
            {
                image.index = replica.index.clone();
                image.changes = replica.frozen_changes.clone();
                if let Some(ranges) = replica.unsynced_ranges.take() {
                    unsynced_files.push((replica.file.clone(), ranges));
                    (replica.file_generation, image.file_generation) = (generation, generation);
                }
            }
        }
        let retained_bytes = 2 * (self.get_log_bytes() + self.disk.config.segment_bytes);
        // One segment at a time, because a file system that discards freed blocks stalls the device.
        let surplus_segment =
            if self.is_creating_segment { None } else { self.log.remove_surplus_segment(retained_bytes) };
        self.checkpointer.is_removing_segment = surplus_segment.is_some();
        checkpoint.segment_count = self.log.get_segment_count();
        let running = self.checkpointer.running.as_mut().expect("begin_checkpoint was called");
        running.steps.push_back(Step::Plan { files: unsynced_files, generation });
        running.commit_step = Some(Step::Commit { checkpoint, surplus_segment });
    }

    /// Returns the next step. They run one at a time unless the log is over half of its limit.
    pub(super) fn poll_checkpoint_task(&mut self) -> Option<Task> {
        self.checkpointer.running.as_ref()?;
        let bytes_per_step = (self.disk.config.max_log_bytes / 8 / MAX_CONCURRENT_STEPS).max(1);
        let headroom_bytes = self.get_log_limit().saturating_sub(self.get_log_bytes());
        let is_forced = self.get_log_bytes() > self.disk.config.max_log_bytes / 2;
        let min_running_count = if is_forced { FORCED_CONCURRENT_STEPS } else { 1 };
        let max_running_count =
            MAX_CONCURRENT_STEPS.saturating_sub(headroom_bytes / bytes_per_step).max(min_running_count);
        let running =
            self.checkpointer.running.as_mut().filter(|running| running.running_count < max_running_count)?;
        let step = running
            .steps
            .pop_front()
            .or_else(|| running.commit_step.take_if(|_| running.running_count == 0))?;
        running.running_count += 1;
        Some(Task::CheckpointStep(step))
    }

    pub(super) fn finish_checkpoint_step(&mut self, mut further_steps: VecDeque<Step>) {
        let running = self.checkpointer.running.as_mut().expect("a checkpoint step was running");
        running.running_count -= 1;
        running.planned_count += further_steps.len();
        running.finished_count = running.planned_count.min(running.finished_count + 1);
        running.steps.append(&mut further_steps);
        if running.commit_step.is_none() {
            self.statistics.checkpoint_count += 1;
            self.log.release_frames(running.last_frame);
            self.checkpointer.covered_log_bytes = running.total_log_bytes;
            self.checkpointer.is_removing_segment = false;
            self.checkpointer.running = None;
            self.fail_replicas_without_file();
        }
    }

    fn fail_replicas_without_file(&mut self) {
        for id in self.list_replicas() {
            let file = &self.replicas[&id].file;
            if file.is_missing() {
                self.fail_replica(id, Failure::Damaged, &format!("{} is missing", file.name));
            }
        }
    }
}
