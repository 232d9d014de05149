//! The store's state machine. After `open` its only I/O is reading cached pages.
//!
//! Invariants:
//! - A change reaches a replica file only after its log frame is durable. Data for unused blocks
//!   may precede the frame, but its metadata may not.
//! - A frame is overwritten only after a durable checkpoint covers it.
//! - After a failed sync nothing more is written, so the log and the last checkpoint stay valid.

mod checkpoint;
mod checksum_cache;
mod flush;
mod open;
mod read;
mod replica;
mod schedule;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use voldrain_types::{ReplicaId, Timestamp, VolumeId};

use self::checkpoint::Checkpointer;
use self::checksum_cache::ChecksumCache;
use self::flush::Flusher;
use self::replica::{Failure, Replica};
use crate::disk::Disk;
use crate::error::is_damage;
use crate::job::Bypass;
use crate::log::{LogRecord, LogWriter};
use crate::replica::ReplicaFile;
use crate::{
    Entry, Extent, ExtentContent, Gap, LogIndex, Operation, Record, ReplicaState, ReplicaStore, ScanMode,
    StoreEvent,
};

/// The size from which data is assumed to fill most of its allocation.
const MIN_SHARED_BYTES: usize = 64 << 10;

/// Counters since the store was opened, and current sizes.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatistics {
    pub log_sync_count: u64,
    pub checkpoint_count: u64,
    /// Reads that finished within `start_read`.
    pub cached_read_count: u64,
    /// The cached reads that needed no metadata from the file.
    pub checksum_hit_count: u64,
    pub disk_read_count: u64,
    /// Log syncs whose `Durable` event waited for a flush or a checkpoint.
    pub throttled_sync_count: u64,
    /// Copied data that was sent to replica files instead of the log.
    pub bypassed_bytes: u64,
    /// Committed data that is only in memory and in the log.
    pub dirty_bytes: u64,
}

struct ReadRequest {
    tag: u64,
    replica: ReplicaId,
    blocks: Range<u64>,
}

/// The production [`ReplicaStore`].
pub struct DiskStore {
    disk: Arc<Disk>,
    replicas: FxHashMap<ReplicaId, Replica>,
    next_file_number: u64,
    log: LogWriter,
    checksums: ChecksumCache,
    flusher: Flusher,
    checkpointer: Checkpointer,
    events: VecDeque<StoreEvent>,
    reported_index: LogIndex,
    reads: VecDeque<ReadRequest>,
    scans: VecDeque<(ReadRequest, ScanMode, usize)>,
    /// The files of deleted replicas, each with the frame that deletes it.
    removals: VecDeque<(u64, Arc<ReplicaFile>)>,
    bypasses: VecDeque<Bypass>,
    bypass_job_count: usize,
    read_job_count: usize,
    scan_job_count: usize,
    is_creating_segment: bool,
    is_removing_files: bool,
    is_shutting_down: bool,
    failure: Option<String>,
    now: Timestamp,
    /// When a frame with only commit records is written.
    commit_write_time: Option<Timestamp>,
    statistics: StoreStatistics,
}

impl DiskStore {
    /// Sets the time for `checkpoint_interval` and `commit_write_delay` of `StoreConfig`.
    pub fn set_time(&mut self, now: Timestamp) {
        self.now = now;
    }

    /// Returns why the whole store has failed. It takes no more changes until it is opened again.
    pub fn get_failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        StoreStatistics { dirty_bytes: self.flusher.dirty_bytes, ..self.statistics }
    }

    /// Starts no more background work. Once no job is left, every submitted change is durable.
    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
        self.scans.clear();
        // The first frame syncs all others. The second records that they are durable,
        // so that damage to them cannot pass as a torn write.
        self.log.append_empty_frame();
        self.log.append_empty_frame();
    }

    /// Changes the state in memory, for a submitted or a replayed record.
    fn apply_record(&mut self, record: &LogRecord) {
        match record {
            LogRecord::Create { replica, volume } => {
                let state = ReplicaState { volume: *volume, ..ReplicaState::default() };
                let created =
                    Replica::new(&self.disk, *replica, self.next_file_number, state, Arc::default());
                self.replicas.insert(*replica, created);
                self.next_file_number += 1;
            }
            LogRecord::Delete { replica } => {
                if let Some(deleted) = self.replicas.remove(replica) {
                    self.flusher.dirty_bytes -= deleted.get_dirty_bytes();
                    let frame = self.log.get_open_frame();
                    self.flusher.delay_checkpoint(frame);
                    self.removals.push_back((frame, deleted.file));
                }
            }
            LogRecord::Apply { replica, record } | LogRecord::ApplyFromFile { replica, record } => {
                self.apply_replica_record(*replica, record, false)
            }
        }
    }

    fn apply_replica_record(&mut self, id: ReplicaId, record: &Record, is_in_file: bool) {
        let Some(replica) = self.replicas.get_mut(&id) else { return };
        let (was_clean, previous_bytes) = (replica.changes.is_empty(), replica.get_dirty_bytes());
        self.flusher.zeroed_block_count = replica
            .apply_record(record, is_in_file, &mut self.checksums)
            .saturating_add(self.flusher.zeroed_block_count);
        self.flusher.dirty_bytes += replica.get_dirty_bytes() - previous_bytes;
        if was_clean && !replica.changes.is_empty() {
            self.flusher.dirty_replicas.push(id);
        }
    }

    /// Submits a copy, whose data bypasses the log if that is safe and worth another sync.
    fn submit_install(&mut self, id: ReplicaId, extents: Vec<Extent>, progress: Option<Gap>) -> LogIndex {
        let replica = &self.replicas[&id];
        if replica.file.has_bypass_failed()
            || !replica.used_blocks.can_bypass_log(&extents, self.disk.config.min_bypass_bytes)
        {
            let record = Record::Install { extents, progress };
            return self.submit_log_record(LogRecord::Apply { replica: id, record }, true);
        }
        let file = replica.file.clone();
        let data_bytes = extents.iter().map(Extent::get_data_length).sum::<usize>() as u64;
        self.statistics.bypassed_bytes += data_bytes;
        self.apply_replica_record(
            id,
            &Record::Install { extents: extents.clone(), progress: progress.clone() },
            true,
        );
        let reservation = self.log.reserve_record(data_bytes);
        self.bypasses.push_back(Bypass { replica: id, file, extents, progress, reservation });
        self.log.get_last_index()
    }

    fn submit_log_record(&mut self, record: LogRecord, needs_sync: bool) -> LogIndex {
        self.apply_record(&record);
        if self.failure.is_some() {
            self.log.get_last_index()
        } else {
            self.log.append_record(record, needs_sync)
        }
    }

    fn handle_file_error(&mut self, id: ReplicaId, error: &std::io::Error) {
        let failure = if is_damage(error) { Failure::Damaged } else { Failure::Unwritable };
        self.fail_replica(id, failure, &error.to_string());
    }

    fn fail_replica(&mut self, id: ReplicaId, failure: Failure, reason: &str) {
        if let Some(replica) = self.replicas.get_mut(&id).filter(|replica| replica.failure.is_none()) {
            self.flusher.dirty_bytes -= replica.get_dirty_bytes();
            replica.failure = Some(failure);
            self.events.push_back(StoreEvent::Failed { replica: id, reason: reason.to_owned() });
        }
    }

    fn fail_store(&mut self, error: &std::io::Error) {
        let reason = self.failure.get_or_insert_with(|| error.to_string()).clone();
        for replica in self.list_replicas() {
            self.fail_replica(replica, Failure::Unwritable, &reason);
        }
    }
}

/// Copies small data, because a slice of a socket buffer would retain the whole buffer.
fn copy_small_data(data: &mut Bytes) {
    if data.len() < MIN_SHARED_BYTES {
        *data = Bytes::copy_from_slice(data);
    }
}

fn copy_record_data(record: &mut Record) {
    match record {
        Record::Append { entry: Entry { operation: Operation::Write { data, .. }, .. }, .. } => {
            copy_small_data(data)
        }
        Record::Install { extents, .. } => {
            for extent in extents {
                if let ExtentContent::Data(data) = &mut extent.content {
                    copy_small_data(data);
                }
            }
        }
        _ => {}
    }
}

impl ReplicaStore for DiskStore {
    fn list_replicas(&self) -> Vec<ReplicaId> {
        let mut replicas: Vec<_> = self.replicas.keys().copied().collect();
        replicas.sort_unstable();
        replicas
    }

    fn get_state(&self, replica: ReplicaId) -> Option<&ReplicaState> {
        self.replicas.get(&replica).map(|replica| &replica.state)
    }

    fn is_file_missing(&self, replica: ReplicaId) -> bool {
        self.replicas.get(&replica).is_some_and(|replica| replica.file.is_missing())
    }

    fn is_damaged(&self, replica: ReplicaId) -> bool {
        self.failure.is_none()
            && self.replicas.get(&replica).is_some_and(|replica| replica.failure == Some(Failure::Damaged))
    }

    fn create_replica(&mut self, replica: ReplicaId, volume: VolumeId) {
        if !self.replicas.contains_key(&replica) {
            self.submit_log_record(LogRecord::Create { replica, volume }, true);
            if let Some(reason) = self.failure.clone() {
                self.fail_replica(replica, Failure::Unwritable, &reason);
            }
        }
    }

    fn delete_replica(&mut self, replica: ReplicaId) -> Option<LogIndex> {
        self.replicas.get(&replica)?;
        self.reads.retain(|request| request.replica != replica);
        self.scans.retain(|(request, ..)| request.replica != replica);
        let index = self.submit_log_record(LogRecord::Delete { replica }, true);
        self.failure.is_none().then_some(index)
    }

    fn submit_record(&mut self, replica: ReplicaId, mut record: Record) -> LogIndex {
        let Some(state) = self
            .replicas
            .get(&replica)
            .filter(|replica| replica.failure.is_none())
            .map(|replica| &replica.state)
        else {
            return self.log.get_last_index();
        };
        // In the log, an invalid record would make every later replay fail.
        if let Err(reason) = replica::validate_record(state, &record) {
            self.fail_replica(replica, Failure::Unwritable, &reason);
            return self.log.get_last_index();
        }
        copy_record_data(&mut record);
        if let Record::Install { extents, progress } = record {
            return self.submit_install(replica, extents, progress);
        }
        let needs_sync = !matches!(record, Record::Commit(_));
        self.submit_log_record(LogRecord::Apply { replica, record }, needs_sync)
    }

    fn start_read(&mut self, tag: u64, replica: ReplicaId, blocks: Range<u64>) {
        match self.read_cached_blocks(replica, blocks.clone()) {
            Some(data) => {
                self.statistics.cached_read_count += 1;
                self.events.push_back(StoreEvent::ReadFinished { tag, result: Ok(data) });
            }
            None if self.replicas.contains_key(&replica) => {
                self.reads.push_back(ReadRequest { tag, replica, blocks })
            }
            None => {}
        }
    }

    fn start_scan(
        &mut self,
        tag: u64,
        replica: ReplicaId,
        blocks: Range<u64>,
        mode: ScanMode,
        max_bytes: usize,
    ) {
        if self.replicas.contains_key(&replica) {
            self.scans.push_back((ReadRequest { tag, replica, blocks }, mode, max_bytes));
        }
    }

    fn is_congested(&self) -> bool {
        let config = &self.disk.config;
        self.failure.is_none()
            && (self.log.get_queued_bytes() > config.max_frame_bytes
                || self.flusher.dirty_bytes > config.max_dirty_bytes / 4
                || self.get_log_bytes() > self.get_log_limit() - config.max_log_bytes / 16)
    }

    fn poll_event(&mut self) -> Option<StoreEvent> {
        if let Some(message) = self.disk.writeback_error.get() {
            let error = std::io::Error::other(message.clone());
            self.events.retain(|event| matches!(event, StoreEvent::Durable(_) | StoreEvent::Failed { .. }));
            if self.failure.is_none() {
                self.fail_store(&error);
            }
        }
        self.events.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use voldrain_types::{BLOCK_SIZE, Epoch, Position, SequenceNumber};

    use super::*;
    use crate::{MemoryFileSystem, StoreConfig};

    #[test]
    fn deleted_replicas_do_not_accumulate_in_the_list_of_open_files() {
        let mut store = DiskStore::open(Arc::new(MemoryFileSystem::new(1)), StoreConfig::default()).unwrap();
        for replica in (0..10).map(ReplicaId) {
            let position = Position { epoch: Epoch(1), sequence: SequenceNumber(1) };
            let operation = Operation::Write { first_block: 0, data: vec![1; BLOCK_SIZE].into() };
            let entry = Entry { position, operation };
            store.create_replica(replica, VolumeId(0));
            store.submit_record(replica, Record::Append { entry, committed: position.sequence });
            store.request_checkpoint();
            store.run_jobs();
            assert_eq!(store.disk.open_files.lock().len(), 1, "with replica {replica}");
            store.delete_replica(replica);
            store.request_checkpoint();
            store.run_jobs();
        }
    }
}
