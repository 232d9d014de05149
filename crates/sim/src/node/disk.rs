//! A simulated node's disk, and the delayed execution of its store's jobs.

use uuid::Uuid;
use voldrain_storage::{Job, JobResult, MemoryFileSystem};
use voldrain_types::StoreRevision;
use voldrain_types::control::Inventory;

use super::NodeProcess;
use crate::process::Environment;

/// What survives a node's process.
#[derive(Clone)]
pub struct NodeDisk {
    pub file_system: MemoryFileSystem,
    pub cluster: Option<Uuid>,
    pub seen_revision: StoreRevision,
    pub inventory: Option<Inventory>,
    /// A fault has corrupted it or failed its writes, so it may not open again.
    pub is_damaged: bool,
}

impl NodeDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            file_system: MemoryFileSystem::new(seed),
            cluster: None,
            seen_revision: StoreRevision::default(),
            inventory: None,
            is_damaged: false,
        }
    }
}

pub(super) enum DiskWork {
    Queued(Job),
    Finished(JobResult),
}

impl NodeProcess {
    pub(super) fn run_disk_work(&mut self, environment: &mut Environment) {
        while let Some(entry) = self.disk_work.first_entry().filter(|entry| entry.key().0 <= environment.now)
        {
            match entry.remove() {
                DiskWork::Queued(job) => self.queue_disk_work(environment, DiskWork::Finished(job.run())),
                DiskWork::Finished(result) => self.engine.get_store_mut().handle_job_result(result),
            }
        }
    }

    pub(super) fn queue_disk_work(&mut self, environment: &mut Environment, work: DiskWork) {
        self.disk_work_count += 1;
        let due_at = environment.now
            + self.disk_delay.start
            + environment.choose_delay(self.disk_delay.end - self.disk_delay.start);
        self.disk_work.insert((due_at, self.disk_work_count), work);
    }
}
