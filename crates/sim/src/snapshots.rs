//! Creates and deletes snapshots amid any scenario, and compares each replica's snapshots with the log that made them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
use voldrain_api as api;
use voldrain_engine::Store;
use voldrain_reconciler::{Command, CommandId};
use voldrain_storage::{
    Entry, ExtentContent, Operation, Record, ReplicaState, ReplicaStore, ScanMode, Urgency,
};
use voldrain_types::{BLOCK_SIZE, Position, ReplicaId, SequenceNumber, Snapshot, VolumeId, VolumeRecord};

use crate::host::get_history_key;
use crate::operator::get_volume_name;
use crate::replica_contents::scan_replica_in_mode;
use crate::{Failure, Machine, World};

/// Few names make requests meet existing snapshots, and bound their number.
const NAME_COUNT: u32 = 6;

/// Every entry that was in some replica's tail, with its predecessor there.
#[derive(Default)]
pub struct LogHistory(BTreeMap<(VolumeId, Position), (Position, Entry)>);

/// A log, from its last entry back to its first or to the skip of a salvage.
struct KnownLog<'a> {
    entries: Vec<&'a Entry>,
    /// Whether it reaches the first entry.
    is_whole: bool,
}

impl LogHistory {
    pub fn observe_tail(&mut self, state: &ReplicaState) {
        for (index, entry) in state.tail.iter().enumerate().rev() {
            let predecessor =
                index.checked_sub(1).map_or(state.committed, |index| state.tail[index].position);
            let key = (state.volume, entry.position);
            if self.0.contains_key(&key) || !state.is_entry_intact(entry.position.sequence) {
                break;
            }
            self.0.insert(key, (predecessor, entry.clone()));
        }
    }

    fn find_log(&self, volume: VolumeId, mut position: Position) -> KnownLog<'_> {
        let mut entries = Vec::new();
        while let Some((predecessor, entry)) = self.0.get(&(volume, position)) {
            entries.push(entry);
            position = *predecessor;
        }
        KnownLog { entries, is_whole: position.sequence.0 == 0 }
    }

    /// Returns each log whose last entry creates `snapshot`. A repeated request may have made one in each epoch.
    fn list_snapshot_logs(&self, volume: VolumeId, snapshot: &Snapshot) -> Vec<KnownLog<'_>> {
        let creations = self.0.iter().filter(|((other, _), (_, entry))| {
            *other == volume
                && matches!(&entry.operation, Operation::CreateSnapshot(created) if **created == *snapshot)
        });
        creations.map(|((_, position), _)| self.find_log(volume, *position)).collect()
    }
}

impl LogHistory {
    /// Returns the blocks in `blocks` that differ from the snapshot `uuid`, or `None` if no log has created it.
    pub fn list_wrong_blocks(
        &self,
        uuid: uuid::Uuid,
        blocks: &BTreeMap<u64, Option<Bytes>>,
    ) -> Option<Vec<u64>> {
        let creations = self.0.iter().filter(|(_, (_, entry))| {
            matches!(&entry.operation, Operation::CreateSnapshot(created) if created.uuid == uuid)
        });
        let list_wrong = |log: KnownLog| {
            Vec::from_iter(
                blocks
                    .iter()
                    .filter(|(block, data)| !log.allows_data(**block, data.as_ref()))
                    .map(|(block, _)| *block),
            )
        };
        creations
            .map(|((volume, position), _)| list_wrong(self.find_log(*volume, *position)))
            .min_by_key(Vec::len)
    }
}

impl KnownLog<'_> {
    /// Whether `block` may have `data` at the end of this log. `None` stands for zeros.
    fn allows_data(&self, block: u64, data: Option<&Bytes>) -> bool {
        match self
            .entries
            .iter()
            .map(|entry| &entry.operation)
            .find(|operation| operation.get_blocks().contains(&block))
        {
            Some(Operation::Write { first_block, data: written }) => data.is_some_and(|data| {
                *data == written[(block - first_block) as usize * BLOCK_SIZE..][..BLOCK_SIZE]
            }),
            Some(_) => data.is_none(),
            None => data.is_none() || !self.is_whole,
        }
    }
}

/// Returns the data of each block that is not corrupt, in a `mode` that omits only zeros. Zeros have none.
pub(crate) fn read_blocks(
    store: &mut Store,
    record: &VolumeRecord,
    replica: ReplicaId,
    mode: ScanMode,
) -> Option<BTreeMap<u64, Option<Bytes>>> {
    let mut blocks =
        BTreeMap::from_iter((0..record.size_bytes / BLOCK_SIZE as u64).map(|block| (block, None)));
    for extent in scan_replica_in_mode(store, record, replica, mode)? {
        for (index, block) in extent.blocks.enumerate() {
            match &extent.content {
                ExtentContent::Data(data) => {
                    _ = blocks.insert(block, Some(data.slice(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)))
                }
                ExtentContent::Corrupt => _ = blocks.remove(&block),
                ExtentContent::Zeros | ExtentContent::Checksums(_) | ExtentContent::Omitted => {}
            }
        }
    }
    Some(blocks)
}

impl World {
    /// Submits a random creation or deletion if one is due, while a host has a load.
    pub(crate) fn submit_random_snapshot_change(&mut self) {
        let Some(interval) = self.environment.settings.snapshot_interval else { return };
        let environment = &mut self.environment;
        if environment.now < self.next_snapshot_change || self.hosts.values().all(|host| !host.is_loading) {
            return;
        }
        let random = &mut environment.random;
        self.next_snapshot_change = environment.now + interval.mul_f64(random.random_range(0.0..2.0));
        let Some(volume) =
            environment.monitor.records.values().choose(random).map(|record| record.name.clone())
        else {
            return;
        };
        let name = format!("snapshot-{}", random.random_range(0..NAME_COUNT));
        let command = match random.random_bool(0.6) {
            true => Command::CreateSnapshot(api::SnapshotRequest { name, volume }),
            false => Command::DeleteSnapshot { volume, name },
        };
        let id = self.submit_command(command);
        self.snapshot_commands.extend(id);
    }

    /// Returns how many of the random creations and deletions have succeeded, and how many have failed.
    pub(crate) fn count_snapshot_results(&self) -> (u64, u64) {
        let results = self.snapshot_commands.iter().filter_map(|id| self.environment.command_results.get(id));
        results.fold((0, 0), |(successes, failures), result| {
            (successes + u64::from(result.is_ok()), failures + u64::from(result.is_err()))
        })
    }

    /// Makes the replicas on `node` release their snapshots, as for a deletion that was lost with its target.
    pub fn release_snapshots(&mut self, node: usize) {
        let store = self.nodes.get_mut(&node).expect("the node is running").write_checkpoint();
        for replica in store.list_replicas() {
            let sequences = Vec::from_iter(
                store.get_state(replica).into_iter().flat_map(ReplicaState::list_retained_snapshots),
            );
            sequences
                .into_iter()
                .for_each(|sequence| _ = store.submit_record(replica, Record::ReleaseSnapshot(sequence)));
        }
        self.wake_machine(Machine::Node(node));
    }

    /// Makes the store on `node` read `block` of its replicas, so that it notices whether that is corrupt.
    pub fn scan_block(&mut self, node: usize, block: u64) {
        let store = self.nodes.get_mut(&node).expect("the node is running").write_checkpoint();
        for replica in store.list_replicas() {
            store.start_scan(
                u64::MAX,
                replica,
                block..block + 1,
                ScanMode::Hashes,
                BLOCK_SIZE,
                Urgency::Normal,
            );
        }
        self.wake_machine(Machine::Node(node));
    }

    /// Waits until a replica on `node` has a snapshot in its list.
    pub fn wait_for_listed_snapshot(&mut self, node: usize) -> Result<(), Failure> {
        for _ in 0..30_000 {
            let mut stores = self.nodes[&node].shards.iter().map(|shard| shard.core.replicator.get_store());
            if stores.any(|store| {
                store
                    .list_replicas()
                    .into_iter()
                    .filter_map(|replica| store.get_state(replica))
                    .any(|state| !state.snapshots.is_empty())
            }) {
                return Ok(());
            }
            self.run_for(Duration::from_millis(1))?;
        }
        Err(self.build_failure(false, format!("node {node} lists no snapshot")))
    }

    /// Starts a comparison of the first volume's replicas.
    pub fn submit_verification(&mut self) {
        self.submit_command(Command::Verify { volume: get_volume_name(0) });
    }

    /// Creates a snapshot of the first volume.
    pub fn create_snapshot(&mut self, name: &str) -> Result<(), Failure> {
        let request = api::SnapshotRequest { name: name.to_owned(), volume: get_volume_name(0) };
        self.run_command(|world| world.submit_command(Command::CreateSnapshot(request.clone()))).map(drop)
    }

    pub fn submit_snapshot_deletion(&mut self, name: &str) -> Option<CommandId> {
        self.submit_command(Command::DeleteSnapshot { volume: get_volume_name(0), name: name.to_owned() })
    }

    pub fn delete_snapshot(&mut self, name: &str) -> Result<(), Failure> {
        self.run_command(|world| world.submit_snapshot_deletion(name)).map(drop)
    }

    /// Returns what the leader lists for the first volume.
    pub fn list_snapshots(&mut self) -> Result<Vec<api::Snapshot>, Failure> {
        let query = api::SnapshotQuery { volume: Some(get_volume_name(0)), ..Default::default() };
        self.wait_for_reconciler(|reconciler| {
            reconciler.list_snapshots(&query, 0).err().map(|error| error.message)
        })?;
        Ok(self
            .get_reconciler()
            .and_then(|reconciler| reconciler.list_snapshots(&query, usize::MAX).ok())
            .unwrap_or_default())
    }

    /// Waits until no replica of a running node has a corrupt block in a snapshot.
    pub fn wait_for_intact_snapshots(&mut self) -> Result<(), Failure> {
        for _ in 0..20 {
            if self.check_snapshots(&mut self.open_store_copies())? == 0 {
                return Ok(());
            }
            self.run_for(Duration::from_secs(1))?;
        }
        Err(self.build_failure(false, "a snapshot stays corrupt".to_owned()))
    }

    /// Requires each member in `stores` that could serve snapshots to have those of its log, with their contents. Returns
    /// the number of corrupt blocks in them.
    pub(crate) fn check_snapshots(&mut self, stores: &mut [Store]) -> Result<u64, Failure> {
        let mut corrupt_count = 0;
        for record in self.environment.monitor.records.clone().into_values() {
            for member in &record.members {
                for store in stores.iter_mut() {
                    match self.check_replica_snapshots(store, &record, member.replica) {
                        Ok(count) => corrupt_count += count,
                        Err(message) => {
                            return Err(self.build_failure(
                                true,
                                format!("replica {} of {} {message}", member.replica, record.name),
                            ));
                        }
                    }
                }
            }
        }
        self.environment.monitor.coverage.corrupt_snapshot_block_count += corrupt_count;
        Ok(corrupt_count)
    }

    fn check_replica_snapshots(
        &mut self,
        store: &mut Store,
        record: &VolumeRecord,
        replica: ReplicaId,
    ) -> Result<u64, String> {
        let monitor = &mut self.environment.monitor;
        let is_complete = |state: &&ReplicaState| {
            state.is_complete() && state.delta_start.is_none() && state.source_positions.is_empty()
        };
        let Some(state) =
            store.get_state(replica).filter(is_complete).filter(|_| !store.is_damaged(replica)).cloned()
        else {
            return Ok(0);
        };
        // Until a target has compared it, a replica may belong to a history that an accepted loss has abandoned.
        if monitor.allowed_losses.includes_volume(get_history_key(record.uuid))
            && (state.committed.epoch != record.epoch || record.is_salvaging())
        {
            return Ok(0);
        }
        let log = monitor.log_history.find_log(record.id, state.committed);
        let mut expected = Vec::new();
        log.entries.iter().rev().for_each(|entry| entry.update_snapshots(&mut expected));
        let first_sequence =
            log.entries.last().map_or(state.committed.sequence.next(), |entry| entry.position.sequence);
        // A replay past a hole lists a deleted snapshot as released.
        let is_unexpected = |snapshot: &&Snapshot| {
            snapshot.sequence >= first_sequence
                && !expected.contains(snapshot)
                && !state.released_snapshots.contains(&snapshot.sequence)
        };
        if expected.iter().any(|snapshot| !state.snapshots.contains(snapshot))
            || state.snapshots.iter().any(|snapshot| is_unexpected(&snapshot))
        {
            return Err(format!("has the snapshots {:?} instead of {expected:?}", state.snapshots));
        }
        let mut corrupt_count = 0;
        for snapshot in
            state.snapshots.iter().filter(|snapshot| !state.released_snapshots.contains(&snapshot.sequence))
        {
            let mode = ScanMode::Snapshot { sequence: snapshot.sequence, after: SequenceNumber(0) };
            let Some(blocks) = read_blocks(store, record, replica, mode) else { continue };
            let find_wrong_block = |log: &KnownLog| {
                blocks
                    .iter()
                    .find(|(block, data)| !log.allows_data(**block, data.as_ref()))
                    .map(|(block, _)| *block)
            };
            let logs = monitor.log_history.list_snapshot_logs(record.id, snapshot);
            if let Some(wrong_blocks) = logs.iter().map(find_wrong_block).collect::<Option<Vec<u64>>>() {
                return Err(format!("has wrong data in the blocks {wrong_blocks:?} of {snapshot:?}"));
            }
            monitor.coverage.compared_snapshot_block_count += blocks.len() as u64;
            corrupt_count += record.size_bytes / BLOCK_SIZE as u64 - blocks.len() as u64;
        }
        Ok(corrupt_count)
    }
}
