//! The additional disks of a simulated node. It opens each one as soon as the controller has admitted it.

use rand::Rng;
use voldrain_disk_io::MemoryDisk;
use voldrain_engine::Store;
use voldrain_types::control::{DiskHealth, DiskSpace, NodeStatistics};
use voldrain_types::{DiskClaim, DiskId, DiskKey, DiskOrigin, DiskStatistics, FoundDisk, GenerationToken};

use super::NodeProcess;
use super::disk::{DiskWork, clone_after_power_loss, open_stores};
use crate::Settings;
use crate::process::Environment;

const DISK_BYTES: u64 = 1 << 40;
const DISK_SPACE: DiskSpace = DiskSpace {
    capacity_bytes: DISK_BYTES,
    usable_bytes: DISK_BYTES,
    storable_bytes: DISK_BYTES,
    used_bytes: 0,
    free_bytes: DISK_BYTES,
};

pub fn get_disk_path(slot: usize) -> String {
    format!("/disk-{slot}")
}

#[derive(Clone)]
pub struct AdditionalDevice {
    /// One for each shard.
    pub devices: Vec<MemoryDisk>,
    pub identity: DiskClaim,
    pub is_mounted: bool,
    pub(super) is_open: bool,
    open_error: Option<String>,
}

impl AdditionalDevice {
    pub fn new(settings: &Settings, node_name: String, seed: u64) -> Self {
        let id = DiskId(uuid::Uuid::from_u128(seed.into()));
        Self {
            devices: (0..settings.shard_count)
                .map(|index| MemoryDisk::new(seed ^ u64::from(index)))
                .collect(),
            identity: DiskClaim { id, node_name, origin: DiskOrigin::Empty, tokens: Vec::new() },
            is_mounted: true,
            is_open: false,
            open_error: None,
        }
    }

    pub fn get_key(&self) -> DiskKey {
        DiskKey::Additional(self.identity.id)
    }

    pub fn clone_after_power_loss(&self) -> Self {
        Self { devices: self.devices.iter().map(clone_after_power_loss).collect(), ..self.clone() }
    }

    /// What a node does when it finds the disk.
    pub(super) fn add_token(&mut self, environment: &mut Environment) {
        (self.is_open, self.open_error) = (false, None);
        if self.is_mounted {
            self.identity.add_token(GenerationToken(environment.random.random()));
        }
    }
}

impl NodeProcess {
    pub(super) fn report_found_disks(&mut self) {
        let found_disks = self.disk.additional.iter().enumerate().map(|(slot, disk)| FoundDisk {
            path: get_disk_path(slot),
            claim: disk.is_mounted.then(|| disk.identity.clone()),
            error: if disk.is_mounted {
                disk.open_error.clone()
            } else {
                Some("it is not mounted".to_owned())
            },
        });
        self.core.handle_found_disks(found_disks.collect());
    }

    pub(super) fn apply_admitted_disks(&mut self, environment: &mut Environment) {
        self.receive_all_messages(environment);
        for slot in 0..self.disk.additional.len() {
            let disk = &mut self.disk.additional[slot];
            let mut claims = self.admitted_disks.iter().filter(|_| disk.is_mounted);
            let Some(claim) = claims.find(|claim| claim.has_last_token_of(&disk.identity)) else {
                self.close_disk(environment, slot);
                continue;
            };
            disk.identity = claim.clone();
            if disk.is_open || disk.open_error.is_some() {
                continue;
            }
            match open_stores(disk.devices.iter()) {
                Ok(stores) => {
                    disk.is_open = true;
                    for (shard, mut store) in self.shards.iter_mut().zip(stores) {
                        store.set_time(environment.now);
                        shard.core.replicator.add_disk(environment.now, claim.id, store);
                    }
                }
                Err(error) => disk.open_error = Some(error.to_string()),
            }
        }
        self.drain_replicator(environment);
        self.report_found_disks();
    }

    fn close_disk(&mut self, environment: &mut Environment, slot: usize) {
        let disk = &mut self.disk.additional[slot];
        if std::mem::take(&mut disk.is_open) {
            let (key, id) = (disk.get_key(), disk.identity.id);
            self.disk_work
                .retain(|_, work| !matches!(work, DiskWork::Request(store, _) if store.disk == key));
            self.hung_requests.remove(&key);
            self.observe_replicas(environment);
            self.shards
                .iter_mut()
                .for_each(|shard| drop(shard.core.replicator.remove_disk(environment.now, id)));
            self.drain_replicator(environment);
        }
    }

    /// Pulls the disk in `slot` out, which loses its unsynced writes, and returns it.
    pub fn swap_additional_disk(
        &mut self,
        environment: &mut Environment,
        slot: usize,
        mut successor: AdditionalDevice,
    ) -> AdditionalDevice {
        self.close_disk(environment, slot);
        self.disk.additional[slot].devices.iter().for_each(MemoryDisk::lose_power);
        successor.add_token(environment);
        let previous = std::mem::replace(&mut self.disk.additional[slot], successor);
        self.report_found_disks();
        previous
    }

    fn get_disk_health(&self, disk: DiskKey) -> DiskHealth {
        let mut stores =
            self.shards.iter().filter_map(|shard| shard.core.replicator.get_store().find_store(disk));
        let is_hung = self.shards.iter().any(|shard| shard.core.replicator.is_disk_hung(disk));
        DiskHealth::new(stores.any(|store: &Store| store.get_failure().is_some()), is_hung)
    }

    fn iter_open_disks(&self) -> impl Iterator<Item = &AdditionalDevice> {
        self.disk.additional.iter().filter(|disk| disk.is_open)
    }

    pub fn iter_open_devices(&self) -> impl Iterator<Item = &MemoryDisk> {
        self.disk.iter_devices().chain(self.iter_open_disks().flat_map(|disk| &disk.devices))
    }

    pub fn has_failed_store(&self) -> bool {
        let mut disks = self.iter_open_disks().map(AdditionalDevice::get_key).chain([DiskKey::DataDirectory]);
        disks.any(|disk| self.get_disk_health(disk) == DiskHealth::Failed)
    }

    pub(super) fn build_statistics(&self) -> NodeStatistics {
        let additional_disks = self.iter_open_disks().map(|disk| DiskStatistics {
            id: disk.identity.id,
            space: DISK_SPACE,
            health: self.get_disk_health(disk.get_key()),
        });
        NodeStatistics {
            disk_health: self.get_disk_health(DiskKey::DataDirectory),
            // Without it, a node stands for one of release 0.2.0.
            disk_space: (!self.disk.additional.is_empty()).then_some(DISK_SPACE),
            additional_disks: additional_disks.collect(),
            ..NodeStatistics::default()
        }
    }
}
