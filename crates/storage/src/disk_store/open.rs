//! Creation and recovery.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use super::checksum_cache::ChecksumCache;
use super::replica::{Replica, validate_record};
use super::{DiskStore, Flusher};
use crate::checkpoint::{CHECKPOINT_NAME, Checkpoint};
use crate::disk::Disk;
use crate::error::add_context;
use crate::log::{LogRecord, LogWriter, RecoveredLog, SEGMENT_PREFIX, Segment, get_segment_name};
use crate::replica::{FILE_PREFIX, read_extents};
use crate::{ALL_BLOCKS, Extent, FileSystem, Job, Record, StoreConfig, StoreError, StoreEvent};

impl DiskStore {
    /// Locks the directory and recovers the store in it, or creates one. Blocks.
    ///
    /// A store that can be read but not written opens with every replica failed.
    pub fn open(file_system: Arc<dyn FileSystem>, config: StoreConfig) -> Result<Self, StoreError> {
        let directory_lock = file_system.lock_directory().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => StoreError::Locked,
            _ => add_context("lock", "the storage directory")(error).into(),
        })?;
        let names = file_system.list_files().map_err(add_context("list", "the storage directory"))?;
        let mut checkpoint = load_checkpoint(&*file_system, &names)?;
        let disk = Disk {
            file_system,
            config,
            salt: checkpoint.salt,
            open_files: Default::default(),
            writeback_error: Default::default(),
            writeback_lock: Default::default(),
            _directory_lock: directory_lock,
        };
        let segments = open_segments(&disk, &mut checkpoint, &names)?;
        let log = RecoveredLog::read_segments(&disk, segments, checkpoint.log_start)?;

        let mut store = Self::restore_checkpoint(Arc::new(disk), checkpoint);
        // What a crashed process left in the page cache must be durable before anything depends on it.
        let sync_result =
            store.disk.file_system.sync_directory().map_err(add_context("sync", "the storage directory"));
        let sync_result = sync_result.and_then(|()| log.rewrite_tail());
        log.replay_records(|record| store.replay_record(record, sync_result.is_ok()))?;
        store.log = log.into_writer(&store.disk);
        store.log.count_bypassed_bytes(std::mem::take(&mut store.statistics.bypassed_bytes));
        store.removals.clear();
        match sync_result {
            Ok(()) => store.remove_orphan_files()?,
            Err(error) => store.fail_store(&error),
        }
        Ok(store)
    }

    fn restore_checkpoint(disk: Arc<Disk>, checkpoint: Checkpoint) -> Self {
        let mut store = Self {
            checksums: ChecksumCache::new(disk.config.cached_checksum_count),
            disk,
            replicas: Default::default(),
            next_file_number: checkpoint.next_file_number,
            // An empty log during replay: no flush waits for a frame, and no checkpoint is due.
            log: LogWriter::default(),
            flusher: Flusher::default(),
            checkpointer: Default::default(),
            events: VecDeque::new(),
            reported_index: Default::default(),
            reads: VecDeque::new(),
            scans: VecDeque::new(),
            removals: VecDeque::new(),
            bypasses: VecDeque::new(),
            bypass_job_count: 0,
            read_job_count: 0,
            scan_job_count: 0,
            is_creating_segment: false,
            is_removing_files: false,
            is_shutting_down: false,
            failure: None,
            now: Default::default(),
            commit_write_time: None,
            statistics: Default::default(),
        };
        for image in checkpoint.replicas {
            let mut replica =
                Replica::new(&store.disk, image.replica, image.file_number, image.state, image.index);
            if let Some(changes) = image.changes {
                replica.changes = Arc::unwrap_or_clone(changes);
                replica.used_blocks.insert_range(ALL_BLOCKS);
                store.flusher.dirty_bytes += replica.get_dirty_bytes();
                store.flusher.dirty_replicas.push(image.replica);
            }
            let check_result = replica.file.check_integrity(&store.disk, &replica.index);
            replica.is_file_missing =
                check_result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
            store.replicas.insert(image.replica, replica);
            if let Err(error) = check_result {
                store.fail_replica(image.replica, &error.to_string());
            }
        }
        store
    }

    fn replay_record(&mut self, mut record: LogRecord, can_flush: bool) -> Result<(), String> {
        if let LogRecord::ApplyFromFile { replica, record: Record::Install { extents, .. } } = &mut record
            && let Some(replica) = self.replicas.get(replica)
        {
            *extents = read_extents(&self.disk, &replica.file, std::mem::take(extents));
            self.statistics.bypassed_bytes +=
                extents.iter().map(Extent::get_data_length).sum::<usize>() as u64;
        }
        match &record {
            LogRecord::Apply { replica, record } | LogRecord::ApplyFromFile { replica, record } => {
                let replica =
                    self.replicas.get(replica).ok_or_else(|| format!("replica {replica} does not exist"))?;
                validate_record(&replica.state, record)?;
            }
            LogRecord::Create { replica, .. } if self.replicas.contains_key(replica) => {
                return Err(format!("replica {replica} already exists"));
            }
            LogRecord::Create { .. } => {}
            // The file of a deleted replica is expected to be missing.
            LogRecord::Delete { replica: deleted } => {
                self.events.retain(
                    |event| !matches!(event, StoreEvent::Failed { replica, .. } if replica == deleted),
                );
            }
        }
        self.apply_record(&record);
        if can_flush && self.flusher.dirty_bytes > self.disk.config.max_dirty_bytes / 8 {
            while let Some(task) = self.poll_flush_task() {
                self.handle_job_result(Job { disk: self.disk.clone(), task }.run());
            }
        }
        Ok(())
    }

    fn remove_orphan_files(&self) -> io::Result<()> {
        let file_system = &self.disk.file_system;
        let used_names: BTreeSet<_> = self.replicas.values().map(|replica| &replica.file.name).collect();
        for name in file_system.list_files()? {
            if name.starts_with(FILE_PREFIX) && !used_names.contains(&name) {
                file_system.remove_file(&name).map_err(add_context("remove", &name))?;
            }
        }
        Ok(())
    }
}

fn load_checkpoint(file_system: &dyn FileSystem, names: &[String]) -> Result<Checkpoint, StoreError> {
    if names.iter().any(|name| name == CHECKPOINT_NAME) {
        return Checkpoint::read_file(file_system);
    }
    if let Some(name) =
        names.iter().find(|name| name.starts_with(SEGMENT_PREFIX) || name.starts_with(FILE_PREFIX))
    {
        return Err(StoreError::new_corrupt(
            CHECKPOINT_NAME,
            format!("it is missing although {name} exists"),
        ));
    }
    let checkpoint = Checkpoint { salt: file_system.generate_salt(), ..Checkpoint::default() };
    checkpoint.write_file(file_system)?;
    Ok(checkpoint)
}

fn open_segments(
    disk: &Disk,
    checkpoint: &mut Checkpoint,
    names: &[String],
) -> Result<Vec<Segment>, StoreError> {
    if checkpoint.segment_count == 0 {
        let segment = Segment::create_file(disk, 0)?;
        checkpoint.segment_count = 1;
        checkpoint.write_file(&*disk.file_system)?;
        return Ok(vec![segment]);
    }
    let indexes: BTreeSet<usize> =
        names.iter().filter_map(|name| name.strip_prefix(SEGMENT_PREFIX)?.parse().ok()).collect();
    (0..checkpoint.segment_count.max(indexes.len()))
        .map(|index| {
            if !indexes.contains(&index) {
                return Err(StoreError::new_corrupt(&get_segment_name(index), "it is missing"));
            }
            Ok(Segment::open_file(disk, index, false)?)
        })
        .collect()
}
