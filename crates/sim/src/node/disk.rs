//! A simulated node's disk, and the delayed execution of its store's jobs.

use voldrain_node_core::{HistorySave, Save, SavedHistory, SavedIdentity};
use voldrain_storage::{Job, JobResult, MemoryFileSystem};
use voldrain_types::StoreRevision;
use voldrain_types::control::Inventory;

use super::NodeProcess;
use crate::process::Environment;

/// What survives a node's process.
#[derive(Clone)]
pub struct NodeDisk {
    pub file_system: MemoryFileSystem,
    pub identity: SavedIdentity,
    pub seen_revision: StoreRevision,
    pub inventory: Option<Inventory>,
    /// A fault has corrupted it or failed its writes, so it may not open again.
    pub is_damaged: bool,
}

impl NodeDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            file_system: MemoryFileSystem::new(seed),
            identity: SavedIdentity::default(),
            seen_revision: StoreRevision::default(),
            inventory: None,
            is_damaged: false,
        }
    }

    pub(super) fn load_history(&self) -> SavedHistory {
        SavedHistory { seen_revision: self.seen_revision, inventory: self.inventory.clone() }
    }

    fn apply_save(&mut self, save: Save) {
        match save {
            Save::Identity(identity) => self.identity = identity,
            Save::History(HistorySave::WriteRevision(revision)) => self.seen_revision = revision,
            Save::History(HistorySave::SyncRevision) => {}
            Save::History(HistorySave::Inventory(inventory)) => self.inventory = Some(*inventory),
        }
    }
}

pub(super) enum DiskWork {
    Queued(Job),
    Finished(JobResult),
}

impl NodeProcess {
    pub(super) fn start_save(&mut self, environment: &mut Environment, save: Save) {
        self.disk.apply_save(save.clone());
        self.core.handle_save_result(environment.now, save, Ok(()));
    }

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
