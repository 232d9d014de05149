//! A simulated node's disk, and the delayed execution of its store's requests.

use std::time::Duration;

use voldrain_disk_io::{MemoryDisk, Operation, StagedRequest, Step};
use voldrain_engine::{Disk, Store, StoreConfig, StoreError};
use voldrain_node_core::Save;
use voldrain_types::control::Inventory;
use voldrain_types::{BLOCK_SIZE, DiskClaim, DiskId, DiskKey, DiskOrigin, Timestamp};

use super::{AdditionalDevice, NodeProcess};
use crate::process::Environment;
use crate::{RollbackSafeguard, Settings};

/// What survives a node's process.
#[derive(Clone)]
pub struct NodeDisk {
    /// The store of the first shard in the data directory, which is where faults of the data directory strike.
    pub device: MemoryDisk,
    pub other_shard_devices: Vec<MemoryDisk>,
    /// By the index in the path.
    pub additional: Vec<AdditionalDevice>,
    pub identity: DiskClaim,
    /// The operator accepts it with `replace node`, if it is refused.
    pub is_approved: bool,
    pub inventory: Inventory,
    /// Every save of the inventory fails.
    pub is_inventory_unwritable: bool,
    /// A fault has corrupted it or failed its writes, so it may not open again.
    pub is_damaged: bool,
}

impl NodeDisk {
    pub fn new(settings: &Settings, node_name: String, seed: u64) -> Self {
        let derive_seed = |index: usize| seed.rotate_left(17).wrapping_add(1000 * index as u64);
        let id = DiskId(uuid::Uuid::from_u128(seed.into()));
        Self {
            device: MemoryDisk::new(seed),
            other_shard_devices: (1..settings.shard_count.into())
                .map(|index| MemoryDisk::new(derive_seed(index)))
                .collect(),
            additional: (0..settings.additional_disk_count)
                .map(|slot| AdditionalDevice::new(settings, node_name.clone(), derive_seed(100 + slot)))
                .collect(),
            identity: DiskClaim { id, node_name, origin: DiskOrigin::Empty, tokens: Vec::new() },
            is_approved: false,
            inventory: Inventory::default(),
            is_inventory_unwritable: false,
            is_damaged: false,
        }
    }

    pub fn clone_after_power_loss(&self) -> Self {
        Self {
            device: clone_after_power_loss(&self.device),
            other_shard_devices: self.other_shard_devices.iter().map(clone_after_power_loss).collect(),
            additional: self.additional.iter().map(AdditionalDevice::clone_after_power_loss).collect(),
            ..self.clone()
        }
    }

    /// Returns the device of each shard in the data directory.
    pub fn iter_devices(&self) -> impl Iterator<Item = &MemoryDisk> {
        [&self.device].into_iter().chain(&self.other_shard_devices)
    }

    pub fn iter_all_devices(&self) -> impl Iterator<Item = &MemoryDisk> {
        self.iter_devices().chain(self.additional.iter().flat_map(|disk| &disk.devices))
    }

    pub(super) fn apply_save(&mut self, save: Save) -> Result<(), String> {
        match save {
            Save::Identity(mut disks) => self.identity = disks.remove(0),
            _ if self.is_inventory_unwritable => return Err("the disk is full".to_owned()),
            Save::Inventory(inventory) => self.inventory = *inventory,
            Save::InventoryChanges(changes) => self.inventory.merge_changes(*changes),
        }
        Ok(())
    }
}

pub(super) fn clone_after_power_loss(device: &MemoryDisk) -> MemoryDisk {
    let copy = device.clone_disk();
    copy.lose_power();
    copy
}

/// Opens the store of each shard on one disk.
pub(super) fn open_stores<'a>(
    devices: impl Iterator<Item = &'a MemoryDisk>,
) -> Result<Vec<Store>, StoreError> {
    let scheduler = Disk::new();
    devices
        .map(|device| Store::open_or_create(device.open_root(), scheduler.clone(), StoreConfig::new_small()))
        .collect()
}

#[derive(Clone, Copy)]
pub struct StoreKey {
    pub shard: usize,
    pub disk: DiskKey,
}

pub(super) enum DiskWork {
    Request(StoreKey, StagedRequest),
    QueuedSave(Save),
    FinishedSave(Save, Result<(), String>),
}

impl DiskWork {
    /// Returns the bytes that the next step moves to or from the disk, if it moves any.
    fn get_transfer_bytes(&self) -> Option<usize> {
        match self {
            Self::Request(_, request) => match request.get_unstarted_operation()? {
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
    pub(crate) fn set_disk_hung(&mut self, now: Timestamp, disk: DiskKey, is_hung: bool) {
        if is_hung {
            self.hung_requests.entry(disk).or_default();
            return;
        }
        for work in self.hung_requests.remove(&disk).unwrap_or_default() {
            self.disk_work_count += 1;
            self.disk_work.insert((now, self.disk_work_count), work);
        }
    }

    pub fn iter_stores(&mut self) -> impl Iterator<Item = (StoreKey, &mut Store)> {
        self.shards.iter_mut().enumerate().flat_map(|(shard, state)| {
            state
                .core
                .replicator
                .get_store_mut()
                .iter_stores_mut()
                .map(move |(disk, store)| (StoreKey { shard, disk }, store))
        })
    }

    fn get_store(&mut self, key: StoreKey) -> &mut Store {
        let stores = self.shards[key.shard].core.replicator.get_store_mut();
        stores.find_store_mut(key.disk).expect("the requests of a closed disk are dropped")
    }

    pub(super) fn submit_disk_requests(&mut self, environment: &mut Environment) {
        for key in Vec::from_iter(self.iter_stores().map(|(key, _)| key)) {
            let device =
                match self.disk.additional.iter().find(|disk| disk.is_open && disk.get_key() == key.disk) {
                    Some(disk) => disk.devices[key.shard].clone(),
                    None => self.disk.iter_devices().nth(key.shard).expect("each shard has a device").clone(),
                };
            while let Some(request) = self.get_store(key).poll_request() {
                self.queue_disk_work(
                    environment,
                    DiskWork::Request(key, StagedRequest::new(&device, request)),
                );
            }
        }
    }

    pub(super) fn start_save(&mut self, environment: &mut Environment, save: Save) {
        let removed_safeguard = environment.settings.removed_rollback_safeguard;
        // The first record of a volume is saved even so, or the node would confirm none.
        if let Save::Inventory(inventory) | Save::InventoryChanges(inventory) = &save
            && removed_safeguard == Some(RollbackSafeguard::DurableRecords)
            && inventory.volumes.keys().all(|id| self.disk.inventory.volumes.contains_key(id))
            && (matches!(save, Save::InventoryChanges(_))
                || inventory.volumes.len() == self.disk.inventory.volumes.len())
        {
            return self.core.handle_save_result(environment.now, save, Ok(()));
        }
        self.queue_disk_work(environment, DiskWork::QueuedSave(save));
    }

    pub(super) fn run_disk_work(&mut self, environment: &mut Environment) {
        while let Some(entry) = self.disk_work.first_entry().filter(|entry| entry.key().0 <= environment.now)
        {
            match entry.remove() {
                DiskWork::Request(key, request) => match request.advance() {
                    Step::InFlight(request) => {
                        self.queue_disk_work(environment, DiskWork::Request(key, request))
                    }
                    Step::Completed(completion) => self.get_store(key).handle_completion(completion),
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

    /// Finishes the requests of a node's only store, and a checkpoint, at once.
    pub fn write_checkpoint(&mut self) -> &mut Store {
        let store = self.shards[0]
            .core
            .replicator
            .get_store_mut()
            .find_store_mut(DiskKey::DataDirectory)
            .expect("it exists");
        for (_, work) in self.disk_work.extract_if(.., |_, work| matches!(work, DiskWork::Request(..))) {
            if let DiskWork::Request(_, request) = work {
                store.handle_completion(request.finish());
            }
        }
        store.request_checkpoint();
        store.run_requests();
        store
    }

    pub(super) fn queue_disk_work(&mut self, environment: &mut Environment, work: DiskWork) {
        if let DiskWork::Request(key, _) = &work
            && let Some(hung_requests) = self.hung_requests.get_mut(&key.disk)
        {
            return hung_requests.push(work);
        }
        let limit =
            if let DiskWork::Request(key, _) = &work { self.iops_limits.get_mut(&key.disk) } else { None };
        let transferred_at = match work.get_transfer_bytes() {
            Some(size_bytes) => (self.disk_bandwidth.reserve(environment.now, size_bytes))
                .max(limit.map_or(environment.now, |limit| limit.reserve(environment.now))),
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
