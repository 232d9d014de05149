//! Chooses the next job and takes in results. Each kind of job has its own concurrency limit.

use std::time::Duration;

use super::{DiskStore, ReadRequest};
use crate::job::{Outcome, Task};
use crate::{Job, JobResult, StoreEvent};

const MAX_SCAN_JOBS: usize = 2;
const MAX_BYPASS_JOBS: usize = 4;

impl DiskStore {
    /// Returns disk work. Call it until it returns `None`, once per batch of changes and results.
    pub fn poll_job(&mut self) -> Option<Job> {
        let task = self
            .poll_write_task()
            .or_else(|| self.poll_read_task())
            .or_else(|| self.poll_removal_task())
            .or_else(|| self.poll_scan_task())?;
        Some(Job { disk: self.disk.clone(), task })
    }

    /// Runs jobs on this thread until none is left.
    pub fn run_jobs(&mut self) {
        while let Some(job) = self.poll_job() {
            self.handle_job_result(job.run());
        }
    }

    fn poll_write_task(&mut self) -> Option<Task> {
        if self.failure.is_some() {
            return None;
        }
        if let Some(task) = self.poll_log_task() {
            return Some(task);
        }
        if self.bypass_job_count < MAX_BYPASS_JOBS
            && let Some(bypass) = self.bypasses.pop_front()
        {
            self.bypass_job_count += 1;
            return Some(Task::Bypass(bypass));
        }
        if self.is_shutting_down {
            return None;
        }
        if !self.is_creating_segment && !self.checkpointer.is_removing_segment && self.log.needs_segment() {
            self.is_creating_segment = true;
            return Some(Task::CreateSegment { index: self.log.get_segment_count() });
        }
        // A flush may have requested a log sync.
        self.poll_flush_task().or_else(|| self.poll_checkpoint_task()).or_else(|| self.poll_log_task())
    }

    fn poll_log_task(&mut self) -> Option<Task> {
        if self.log.can_delay_write()
            && self.now
                < *self.commit_write_time.get_or_insert(self.now + self.disk.config.commit_write_delay)
        {
            return None;
        }
        self.commit_write_time = None;
        self.log.start_write().map(Task::WriteFrame)
    }

    /// Returns how long after the last `set_time` a job becomes due without any other input.
    pub fn get_timeout(&self) -> Option<Duration> {
        self.commit_write_time.filter(|_| self.failure.is_none()).map(|time| time.saturating_sub(self.now))
    }

    fn poll_read_task(&mut self) -> Option<Task> {
        if self.read_job_count >= self.disk.config.max_read_jobs.max(1) {
            return None;
        }
        let ReadRequest { tag, replica, blocks } = self.reads.pop_front()?;
        self.read_job_count += 1;
        self.statistics.disk_read_count += 1;
        Some(Task::Read { tag, snapshot: self.replicas[&replica].take_snapshot(blocks) })
    }

    fn poll_scan_task(&mut self) -> Option<Task> {
        if self.scan_job_count >= MAX_SCAN_JOBS {
            return None;
        }
        let (ReadRequest { tag, replica, blocks }, mode, max_bytes) = self.scans.pop_front()?;
        self.scan_job_count += 1;
        Some(Task::Scan {
            tag,
            snapshot: self.replicas[&replica].take_bounded_snapshot(blocks),
            mode,
            max_bytes,
        })
    }

    fn poll_removal_task(&mut self) -> Option<Task> {
        // A failed store cannot log a deletion, but the space may be what it needs to recover. The
        // replica then reappears at the next `open`, as failed.
        let durable_frame = if self.failure.is_some() { u64::MAX } else { self.log.get_durable_frame() };
        let count = self.removals.partition_point(|(frame, _)| *frame <= durable_frame);
        if count == 0 || self.is_removing_files {
            return None;
        }
        self.is_removing_files = true;
        Some(Task::RemoveFiles(self.removals.drain(..count).map(|(_, file)| file).collect()))
    }

    /// Takes the result of a job of this store. Events and further jobs may follow.
    pub fn handle_job_result(&mut self, result: JobResult) {
        match result.0 {
            Outcome::FrameWritten(Ok(write)) => {
                if self.log.finish_write(write) {
                    self.statistics.log_sync_count += 1;
                    self.statistics.throttled_sync_count += u64::from(self.is_throttled());
                }
            }
            Outcome::Bypassed(Ok((reservation, record))) => {
                self.bypass_job_count -= 1;
                self.log.fill_reservation(reservation, record);
            }
            Outcome::SegmentCreated(Ok(segment)) => {
                self.is_creating_segment = false;
                self.log.add_segment(segment);
            }
            Outcome::FrameWritten(Err(error))
            | Outcome::Bypassed(Err(error))
            | Outcome::SegmentCreated(Err(error))
            | Outcome::CheckpointStepped(Err(error)) => self.fail_store(&error),
            Outcome::Flushed(outcomes) => self.finish_flush_job(outcomes),
            Outcome::CheckpointStepped(Ok(steps)) => self.finish_checkpoint_step(steps),
            Outcome::FilesRemoved => self.is_removing_files = false,
            Outcome::Read(event) => {
                self.read_job_count -= 1;
                self.events.extend(event);
            }
            Outcome::Scanned(event) => {
                self.scan_job_count -= 1;
                self.events.extend(event);
            }
        }
        if self.reported_index < self.log.get_durable_index() && !self.is_throttled() {
            self.reported_index = self.log.get_durable_index();
            self.events.push_back(StoreEvent::Durable(self.reported_index));
        }
    }

    /// Whether `Durable` events wait. Writers have a bounded number of changes in flight, so this
    /// bounds memory and the log.
    fn is_throttled(&self) -> bool {
        let config = &self.disk.config;
        !self.is_shutting_down
            && (self.flusher.dirty_bytes > config.max_dirty_bytes
                || self.get_log_bytes() > self.get_log_limit())
    }
}
