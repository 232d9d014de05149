//! Creation and recovery.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use super::checksum_cache::ChecksumCache;
use super::replica::{Replica, validate_record};
use super::{DiskStore, Flusher};
use crate::LogDamage;
use crate::checkpoint::{CHECKPOINT_NAME, Checkpoint};
use crate::disk::Disk;
use crate::error::add_context;
use crate::log::{
    LogRecord, LogWriter, RecoveredLog, ReplayItem, SEGMENT_PREFIX, Segment, get_segment_name,
    has_frames_with_salt,
};
use crate::replica::{FILE_PREFIX, read_extents};
use crate::{ALL_BLOCKS, Extent, FileSystem, Job, Record, StoreConfig, StoreError, StoreEvent};

impl DiskStore {
    /// Locks the directory and recovers the store in it, or creates one. Blocks.
    ///
    /// A store that can be read but not written opens with every replica failed. One that has lost a copy
    /// of its checkpoint or a part of its log opens with what remains.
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
        let (segments, missing_segment) = open_segments(&disk, &mut checkpoint, &names)?;
        let log = RecoveredLog::read_segments(&disk, segments, checkpoint.log_start)?;

        let mut store = Self::restore_checkpoint(Arc::new(disk), checkpoint);
        // What a crashed process left in the page cache must be durable before anything depends on it.
        let sync_result =
            store.disk.file_system.sync_directory().map_err(add_context("sync", "the storage directory"));
        let sync_result = sync_result.and_then(|()| log.rewrite_tail());
        let mut damage = LogDamage::default();
        log.replay_records(|item| store.replay_item(&mut damage, item, sync_result.is_ok()))?;
        if let Some(name) = missing_segment {
            // It may have held the end of the log.
            store.add_hole(&mut damage, format!("{name} is missing"));
        }
        store.log = log.into_writer(&store.disk);
        store.log.count_bypassed_bytes(std::mem::take(&mut store.statistics.bypassed_bytes));
        store.removals.clear();
        match sync_result {
            Ok(()) => store.remove_orphan_files()?,
            Err(error) => store.fail_store(&error),
        }
        if let Some(reason) = damage.reason {
            tracing::error!("the log is damaged: {reason}; replicas that may have lost writes must catch up");
            // New records must never be replayed behind the hole.
            store.request_checkpoint();
            store.run_jobs();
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
            replica.file_generation = image.file_generation;
            let check_result =
                replica.file.check_integrity(&store.disk, &replica.index, image.file_generation);
            if check_result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                replica.file.set_missing();
            }
            store.replicas.insert(image.replica, replica);
            if let Err(error) = check_result {
                store.handle_file_error(image.replica, &error);
            }
        }
        store
    }

    fn add_hole(&mut self, damage: &mut LogDamage, reason: String) {
        damage.add_hole(reason, self.replicas.iter_mut().map(|(id, replica)| (*id, &mut replica.state)));
    }

    fn replay_item(
        &mut self,
        damage: &mut LogDamage,
        item: ReplayItem,
        can_flush: bool,
    ) -> Result<(), String> {
        let mut record = match item {
            ReplayItem::Record(record) => record,
            ReplayItem::Hole(reason) => {
                self.add_hole(damage, reason);
                return Ok(());
            }
        };
        if let LogRecord::ApplyFromFile { replica, record: Record::Install { extents, .. } } = &mut record
            && let Some(replica) = self.replicas.get(replica)
        {
            *extents = read_extents(&self.disk, &replica.file, std::mem::take(extents));
            self.statistics.bypassed_bytes +=
                extents.iter().map(Extent::get_data_length).sum::<usize>() as u64;
        }
        if damage.reason.is_none() {
            return self.replay_record(record, can_flush);
        }
        match record {
            LogRecord::Apply { replica, record } | LogRecord::ApplyFromFile { replica, record } => {
                // The hole held the creation of an unknown replica.
                let Some(known) = self.replicas.get(&replica) else { return Ok(()) };
                let mut records = damage.translate_record(replica, &known.state, record).into_iter();
                records.try_for_each(|record| {
                    self.replay_record(LogRecord::Apply { replica, record }, can_flush)
                })
            }
            // The hole may have held the deletion that precedes a creation.
            LogRecord::Create { replica, .. } | LogRecord::Delete { replica } => {
                damage.remove_replica(replica);
                self.replay_record(LogRecord::Delete { replica }, can_flush)?;
                self.replay_record(record, can_flush)
            }
        }
    }

    fn replay_record(&mut self, record: LogRecord, can_flush: bool) -> Result<(), String> {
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
    if let Some(copies) = Checkpoint::read_copies(file_system, names) {
        return choose_checkpoint(file_system, names, copies);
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

/// Returns the newest intact copy that belongs to this store, and rewrites the other one if it differs.
fn choose_checkpoint(
    file_system: &dyn FileSystem,
    names: &[String],
    copies: [Result<Checkpoint, StoreError>; 2],
) -> Result<Checkpoint, StoreError> {
    let checkpoint = match copies {
        [Ok(first), Ok(second)]
            if (first.salt, first.get_version()) == (second.salt, second.get_version()) =>
        {
            return Ok(first);
        }
        [Ok(first), Ok(second)] if first.salt == second.salt => {
            std::cmp::max_by_key(first, second, Checkpoint::get_version)
        }
        // One belongs to another store. A store that has written no frame has no replica either.
        [Ok(first), Ok(second)] => std::cmp::max_by_key(first, second, |checkpoint| {
            (has_frames_with_salt(file_system, names, checkpoint.salt), checkpoint.log_start.last_frame == 0)
        }),
        [Ok(checkpoint), Err(error)] | [Err(error), Ok(checkpoint)] => {
            tracing::warn!("replacing a copy of the checkpoint with the other: {}", error.describe_cause());
            checkpoint
        }
        [Err(error), Err(_)] => return Err(error),
    };
    // On a full disk the store still opens, and the next checkpoint writes both copies.
    if let Err(error) = checkpoint.write_file(file_system) {
        tracing::warn!("the checkpoint has only one current copy: {error}");
    }
    Ok(checkpoint)
}

/// Returns the segments, and the name of one that was missing and has been created again.
fn open_segments(
    disk: &Disk,
    checkpoint: &mut Checkpoint,
    names: &[String],
) -> Result<(Vec<Segment>, Option<String>), StoreError> {
    let indexes: BTreeSet<usize> =
        names.iter().filter_map(|name| name.strip_prefix(SEGMENT_PREFIX)?.parse().ok()).collect();
    // A segment that has frames although the checkpoint counts none means that the checkpoint is outdated.
    if checkpoint.segment_count == 0 && !has_frames_with_salt(&*disk.file_system, names, disk.salt) {
        let segment = Segment::create_file(disk, 0)?;
        checkpoint.segment_count = 1;
        checkpoint.write_file(&*disk.file_system)?;
        return Ok((vec![segment], None));
    }
    let (mut segments, mut missing_segment) = (Vec::new(), None);
    // One more index than the files fill is enough for one missing segment, and ignores a stray name.
    let listed_count = indexes.range(..=indexes.len()).next_back().map_or(0, |index| index + 1);
    for index in 0..checkpoint.segment_count.max(listed_count) {
        segments.push(if indexes.contains(&index) {
            Segment::open_file(disk, index, false)?
        } else {
            missing_segment = Some(get_segment_name(index));
            Segment::create_file(disk, index)?
        });
    }
    Ok((segments, missing_segment))
}
