//! A simulated node's disk, and the delayed execution of its store's requests.

use std::time::Duration;

use voldrain_disk_io::{MemoryDisk, Operation, StagedRequest, Step};
use voldrain_engine::Store;
use voldrain_node_core::Save;
use voldrain_types::control::Inventory;
use voldrain_types::{BLOCK_SIZE, DiskClaim, DiskId, DiskOrigin, Timestamp};

use super::NodeProcess;
use crate::RollbackSafeguard;
use crate::process::Environment;

/// What survives a node's process.
#[derive(Clone)]
pub struct NodeDisk {
    pub device: MemoryDisk,
    pub identity: DiskClaim,
    /// The operator accepts it with `replace node`, if it is kept out.
    pub is_approved: bool,
    pub inventory: Inventory,
    /// Every save of the inventory fails.
    pub is_inventory_unwritable: bool,
    /// A fault has corrupted it or failed its writes, so it may not open again.
    pub is_damaged: bool,
}

impl NodeDisk {
    pub fn new(node_name: String, seed: u64) -> Self {
        let id = DiskId(uuid::Uuid::from_u128(seed.into()));
        Self {
            device: MemoryDisk::new(seed),
            identity: DiskClaim { id, node_name, origin: DiskOrigin::Empty, tokens: Vec::new() },
            is_approved: false,
            inventory: Inventory::default(),
            is_inventory_unwritable: false,
            is_damaged: false,
        }
    }

    pub fn clone_after_power_loss(&self) -> Self {
        let copy = Self { device: self.device.clone_disk(), ..self.clone() };
        copy.device.lose_power();
        copy
    }

    pub(super) fn apply_save(&mut self, save: Save) -> Result<(), String> {
        match save {
            Save::Identity(mut disks) => self.identity = disks.remove(0),
            Save::Inventory(_) if self.is_inventory_unwritable => return Err("the disk is full".to_owned()),
            Save::Inventory(inventory) => self.inventory = *inventory,
        }
        Ok(())
    }
}

pub(super) enum DiskWork {
    Request(StagedRequest),
    QueuedSave(Save),
    FinishedSave(Save, Result<(), String>),
}

impl DiskWork {
    /// Returns the bytes that the next step moves to or from the disk, if it moves any.
    fn get_transfer_bytes(&self) -> Option<usize> {
        match self {
            Self::Request(request) => match request.get_unstarted_operation()? {
                Operation::Read { buffer, .. } => Some(buffer.len()),
                Operation::Write { data, .. } | Operation::WriteDurably { data, .. } => {
                    Some(data.iter().map(|part| part.len()).sum())
                }
                _ => None,
            },
            Self::QueuedSave(_) => Some(BLOCK_SIZE),
            Self::FinishedSave(..) => None,
        }
    }
}

impl NodeProcess {
    pub(crate) fn set_disk_hung(&mut self, now: Timestamp, is_hung: bool) {
        if is_hung {
            self.hung_requests.get_or_insert_default();
            return;
        }
        for request in self.hung_requests.take().unwrap_or_default() {
            self.disk_work_count += 1;
            self.disk_work.insert((now, self.disk_work_count), DiskWork::Request(request));
        }
    }

    pub(super) fn start_save(&mut self, environment: &mut Environment, save: Save) {
        let removed_safeguard = environment.settings.removed_rollback_safeguard;
        // The first record of a volume is saved even so, or the node would confirm none.
        if let Save::Inventory(inventory) = &save
            && removed_safeguard == Some(RollbackSafeguard::DurableRecords)
            && inventory.volumes.keys().eq(self.disk.inventory.volumes.keys())
        {
            return self.core.handle_save_result(environment.now, save, Ok(()));
        }
        self.queue_disk_work(environment, DiskWork::QueuedSave(save));
    }

    pub(super) fn run_disk_work(&mut self, environment: &mut Environment) {
        while let Some(entry) = self.disk_work.first_entry().filter(|entry| entry.key().0 <= environment.now)
        {
            match entry.remove() {
                DiskWork::Request(request) => match request.advance() {
                    Step::InFlight(request) => self.queue_disk_work(environment, DiskWork::Request(request)),
                    Step::Completed(completion) => self.engine.get_store_mut().handle_completion(completion),
                },
                DiskWork::QueuedSave(save) => {
                    let result = self.disk.apply_save(save.clone());
                    self.queue_disk_work(environment, DiskWork::FinishedSave(save, result));
                }
                DiskWork::FinishedSave(save, result) => {
                    self.core.handle_save_result(environment.now, save, result)
                }
            }
        }
    }

    /// Finishes the store's requests and a checkpoint at once.
    pub fn write_checkpoint(&mut self) -> &mut Store {
        let store = self.engine.get_store_mut();
        for (_, work) in self.disk_work.extract_if(.., |_, work| matches!(work, DiskWork::Request(_))) {
            if let DiskWork::Request(request) = work {
                store.handle_completion(request.finish());
            }
        }
        store.request_checkpoint();
        store.run_requests();
        store
    }

    pub(super) fn queue_disk_work(&mut self, environment: &mut Environment, work: DiskWork) {
        let work = match (work, &mut self.hung_requests) {
            (DiskWork::Request(request), Some(hung_requests)) => return hung_requests.push(request),
            (work, _) => work,
        };
        let transferred_at = match work.get_transfer_bytes() {
            Some(size_bytes) => self.disk_bandwidth.reserve(environment.now, size_bytes),
            None => environment.now,
        };
        self.disk_work_count += 1;
        let due_at = transferred_at
            + self.disk_delay.start
            + if matches!(work, DiskWork::QueuedSave(_)) { self.save_delay } else { Duration::ZERO }
            + environment.choose_delay(self.disk_delay.end - self.disk_delay.start);
        self.disk_work.insert((due_at, self.disk_work_count), work);
    }
}
