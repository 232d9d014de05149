//! Finds the blocks that `recover volume` cannot bring back, whose reads must fail until they are written again.
//!
//! Writeback overwrites blocks in place, so a replica that has lost a part of its log has neither version of the
//! blocks that this part changed. They are destroyed once the operator has accepted the loss of all other copies.

use std::collections::BTreeMap;

use voldrain_history::Operation;
use voldrain_storage::{ExtentContent, ReplicaStore};
use voldrain_types::BLOCK_SIZE;

use crate::operator::SETTLE_TIMEOUT;
use crate::replica_contents::scan_replica;
use crate::{Failure, Machine, World};

impl World {
    /// Notes each block of the volume whose latest version is corrupt in a replica with lost records, and intact
    /// in no member. Returns their number. It notes none unless the loss of data is allowed.
    pub fn note_destroyed_blocks(&mut self, volume_name: &str) -> usize {
        let mut stores = self.open_store_copies();
        let monitor = &mut self.environment.monitor;
        let record = monitor.records.values().find(|record| record.name == volume_name);
        let Some(record) = record.filter(|_| monitor.allows_data_loss) else { return 0 };
        // For each block, the highest stamp and whether a read must return that version.
        let mut latest_versions = BTreeMap::new();
        for store in &mut stores {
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
        monitor.destroyed_blocks.extend(latest_versions.keys().map(|block| (record.uuid, *block)));
        latest_versions.len()
    }

    /// Writes the destroyed blocks again, after which no request may fail because of them.
    pub fn overwrite_destroyed_blocks(&mut self) -> Result<(), Failure> {
        if self.environment.monitor.destroyed_blocks.is_empty() {
            return Ok(());
        }
        self.set_loading(false);
        self.wait_for_idle_hosts()?;
        self.attach_detached_volumes()?;
        for (uuid, block) in self.environment.monitor.destroyed_blocks.clone() {
            let has_volume = |index: &usize| self.list_namespaces(*index).iter().any(|(_, id)| *id == uuid);
            let Some(index) = (0..self.hosts.len()).find(has_volume) else { continue };
            self.run_until(SETTLE_TIMEOUT, |world| {
                let is_found = world.hosts[&index].volumes.values().any(|info| info.uuid == uuid);
                (!is_found).then(|| format!("host {index} does not find volume {uuid}"))
            })?;
            let host = self.hosts.get_mut(&index).expect("the host exists");
            let (&key, info) =
                host.volumes.iter().rfind(|(_, info)| info.uuid == uuid).expect("it was found");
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
