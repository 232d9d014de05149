//! Compares the blocks of in-sync replicas on their disks, without the product's `verify`.

use std::collections::BTreeMap;

use bytes::Bytes;
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_storage::{Extent, ExtentContent, ReplicaStore, ScanMode, StoreEvent, Urgency};
use voldrain_types::{BLOCK_SIZE, ReplicaId, Role, SequenceNumber, VolumeRecord};

use crate::{Failure, World};

struct Contents {
    replica: ReplicaId,
    committed: SequenceNumber,
    /// The stamp and the data of each block that is not corrupt. Zeros have no data.
    blocks: BTreeMap<u64, (SequenceNumber, Option<Bytes>)>,
}

pub(crate) fn scan_replica(
    store: &mut Store,
    record: &VolumeRecord,
    replica: ReplicaId,
) -> Option<Vec<Extent>> {
    scan_replica_in_mode(store, record, replica, ScanMode::Contents)
}

pub(crate) fn scan_replica_in_mode(
    store: &mut Store,
    record: &VolumeRecord,
    replica: ReplicaId,
    mode: ScanMode,
) -> Option<Vec<Extent>> {
    let mut extents = Vec::new();
    let (mut next_block, end) = (0, record.size_bytes / BLOCK_SIZE as u64);
    while next_block < end {
        store.start_scan(0, replica, next_block..end, mode, 1 << 20, Urgency::Normal);
        store.run_requests();
        let result = std::iter::from_fn(|| store.poll_event()).find_map(|event| match event {
            StoreEvent::ScanFinished { result, .. } => Some(result),
            _ => None,
        })?;
        next_block = result.next_block;
        extents.extend(result.extents);
    }
    Some(extents)
}

/// Returns `None` unless the replica is complete and has committed an entry of the record's epoch.
fn read_contents(store: &mut Store, record: &VolumeRecord, replica: ReplicaId) -> Option<Contents> {
    let state =
        store.get_state(replica).filter(|state| state.is_complete() && state.delta_start.is_none())?;
    if state.committed.epoch != record.epoch || record.is_salvaging() || store.is_damaged(replica) {
        return None;
    }
    // A catch-up omits a block that a later entry overwrites.
    let pending_blocks = Vec::from_iter(state.tail.iter().map(|entry| entry.operation.get_blocks()));
    let mut contents = Contents { replica, committed: state.committed.sequence, blocks: BTreeMap::new() };
    for extent in scan_replica(store, record, replica)? {
        for (index, block) in extent.blocks.enumerate() {
            let data = match &extent.content {
                ExtentContent::Data(data) => Some(data.slice(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)),
                ExtentContent::Zeros => None,
                ExtentContent::Corrupt | ExtentContent::Checksums(_) | ExtentContent::Omitted => continue,
            };
            contents.blocks.insert(block, (extent.stamp, data));
        }
    }
    contents.blocks.retain(|block, _| !pending_blocks.iter().any(|blocks| blocks.contains(block)));
    Some(contents)
}

/// Returns a block that differs although neither replica has changed it after the other's committed position.
fn find_difference(first: &Contents, second: &Contents) -> Option<String> {
    let shared_end = first.committed.min(second.committed);
    first.blocks.iter().find_map(|(block, version)| {
        let other = second.blocks.get(block)?;
        let is_comparable = version.0.max(other.0) <= shared_end;
        (is_comparable && version != other).then(|| {
            format!(
                "block {block} has stamp {} in replica {} and stamp {} in replica {}",
                version.0, first.replica, other.0, second.replica
            )
        })
    })
}

impl World {
    /// Opens a copy, without read errors, of each store of the running nodes.
    pub(crate) fn open_store_copies(&self) -> Vec<Store> {
        let open_copy = |device: &voldrain_disk_io::MemoryDisk| {
            let device = device.clone_disk();
            device.clear_fault_rule();
            Store::open(device.open_root(), Disk::new_unpaced(), StoreConfig::new_small()).ok()
        };
        Vec::from_iter(self.nodes.values().flat_map(|node| node.iter_open_devices()).filter_map(open_copy))
    }

    /// Requires the in-sync replicas on the running nodes to be identical, as far as their logs are committed.
    pub fn compare_replica_contents(&mut self) -> Result<(), Failure> {
        let mut stores = self.open_store_copies();
        if self.environment.settings.snapshot_interval.is_some() {
            self.check_snapshots(&mut stores)?;
        }
        for record in self.environment.monitor.records.clone().into_values() {
            let mut replicas = Vec::new();
            for member in record.members.iter().filter(|member| member.role == Role::InSync) {
                replicas.extend(
                    stores.iter_mut().find_map(|store| read_contents(store, &record, member.replica)),
                );
            }
            for (index, first) in replicas.iter().enumerate() {
                for second in &replicas[index + 1..] {
                    self.environment.monitor.coverage.compared_replica_count += 1;
                    if let Some(difference) = find_difference(first, second) {
                        let message = format!("the in-sync replicas of {} differ: {difference}", record.name);
                        return Err(self.build_failure(true, message));
                    }
                }
            }
        }
        Ok(())
    }
}
