//! Finds the blocks that `recover volume` cannot bring back, whose reads must fail until they are written again.
//!
//! Writeback overwrites blocks in place, so a replica that has lost a part of its log has neither version of the
//! blocks that this part changed. They are destroyed once the operator has accepted the loss of all other copies.

use std::collections::BTreeMap;

use voldrain_engine::Store;
use voldrain_history::Operation;
use voldrain_storage::{ExtentContent, ReplicaStore};
use voldrain_types::{BLOCK_SIZE, Member, Timestamp, VolumeRecord};

use crate::host::get_history_key;
use crate::operator::SETTLE_TIMEOUT;
use crate::process::get_node_name;
use crate::replica_contents::scan_replica;
use crate::{Failure, Machine, World};

/// The time in which requests for a destroyed block may fail.
#[derive(Clone, Copy)]
pub struct DestroyedBlock {
    pub noted_at: Timestamp,
    /// When a later write of the whole block was acknowledged.
    pub rewritten_at: Option<Timestamp>,
}

impl World {
    /// Notes each block of the volume whose latest version is corrupt in a replica with lost records, and intact
    /// in no member. Returns their number. It notes none unless the loss of data is allowed.
    fn note_blocks_without_copy(&mut self, stores: &mut [Store], record: &VolumeRecord) -> usize {
        let destroyed = DestroyedBlock { noted_at: self.environment.now, rewritten_at: None };
        let monitor = &mut self.environment.monitor;
        if !monitor.allows_data_loss {
            return 0;
        }
        // For each block, the highest stamp and whether a read must return that version.
        let mut latest_versions = BTreeMap::new();
        for store in stores {
            for member in &record.members {
                let Some(state) = store.get_state(member.replica).cloned() else { continue };
                if !record.is_in_history(state.get_last_position().epoch) {
                    continue;
                }
                for extent in scan_replica(store, record, member.replica).unwrap_or_default() {
                    let is_destroyed = state.has_lost_records && extent.content == ExtentContent::Corrupt;
                    for block in extent.blocks {
                        let latest = latest_versions.entry(block).or_default();
                        *latest = (extent.stamp, !is_destroyed).max(*latest);
                    }
                }
            }
        }
        latest_versions.retain(|_, (_, is_readable)| !*is_readable);
        monitor
            .destroyed_blocks
            .extend(latest_versions.keys().map(|block| ((record.uuid, *block), destroyed)));
        latest_versions.len()
    }

    /// Call it before `recover volume`, which gives up the members that are absent.
    pub fn note_destroyed_blocks(&mut self, volume_name: &str) -> usize {
        let record =
            self.environment.monitor.records.values().find(|record| record.name == volume_name).cloned();
        record.map_or(0, |record| self.note_blocks_without_copy(&mut self.open_store_copies(), &record))
    }

    /// Notes the blocks whose other copies are lost to rollbacks, once a store has given up its log, a disk has changed
    /// or a replica has opened on a node for which the operator has accepted a loss.
    pub(crate) fn observe_lost_logs(&mut self, has_disk_changed: bool) {
        if !self.environment.monitor.allows_data_loss {
            return;
        }
        let failed_count = self.nodes.values().filter(|node| node.has_failed_store()).count();
        let has_store_resumed = std::mem::replace(&mut self.failed_store_count, failed_count) > failed_count;
        self.has_any_store_resumed |= has_store_resumed;
        let open_count = (self.nodes.iter())
            .filter(|(index, _)| {
                self.environment.monitor.allowed_losses.is_node_replaced(&get_node_name(**index))
            })
            .map(|(_, node)| node.replica_statuses.len())
            .sum();
        let has_replica_opened = std::mem::replace(&mut self.open_replica_count, open_count) < open_count;
        if !(has_store_resumed || has_disk_changed || (has_replica_opened && self.has_any_store_resumed)) {
            return;
        }
        let mut stores = self.open_store_copies();
        for record in self.environment.monitor.records.clone().values() {
            let is_present =
                |member: &Member| stores.iter().any(|store| store.get_state(member.replica).is_some());
            let is_allowed =
                self.environment.monitor.allowed_losses.includes_volume(get_history_key(record.uuid));
            if is_allowed && record.iter_required_members().all(is_present) {
                self.note_blocks_without_copy(&mut stores, record);
            }
        }
    }

    /// Writes the destroyed blocks again, after which no request may fail because of them.
    pub fn overwrite_destroyed_blocks(&mut self) -> Result<(), Failure> {
        if self.environment.monitor.destroyed_blocks.is_empty() {
            return Ok(());
        }
        self.set_loading(false);
        self.wait_for_idle_hosts()?;
        self.attach_detached_volumes()?;
        self.environment.monitor.destroyed_blocks.retain(|_, destroyed| destroyed.rewritten_at.is_none());
        for (uuid, block) in self.environment.monitor.destroyed_blocks.clone().into_keys() {
            let find_namespace =
                |index| Some((index, self.list_namespaces(index).into_iter().find(|(_, id)| *id == uuid)?));
            let Some((index, namespace)) = (0..self.hosts.len()).find_map(find_namespace) else { continue };
            self.run_until(SETTLE_TIMEOUT, |world| {
                let is_found =
                    world.hosts[&index].volumes.values().any(|info| (info.nsid, info.uuid) == namespace);
                (!is_found).then(|| format!("host {index} does not find volume {uuid}"))
            })?;
            let host = self.hosts.get_mut(&index).expect("the host exists");
            let (&key, info) = host
                .volumes
                .iter()
                .find(|(_, info)| (info.nsid, info.uuid) == namespace)
                .expect("it was found");
            let count = BLOCK_SIZE as u32 / info.block_size;
            host.submit_request(
                &mut self.environment,
                key,
                Operation::Write,
                block * u64::from(count),
                count,
            );
            self.wake_machine(Machine::Host(index));
        }
        self.wait_for_idle_hosts()?;
        self.environment.monitor.destroyed_blocks.clear();
        Ok(())
    }
}
