//! Reads a store of release 0.1.0, without writing to it.
//!
//! It has a checkpoint, a log in segment files, and a sparse file for each replica. The log is replayed
//! into memory, on top of the replica files. What a crash tore in those files lies under a replayed change.
//!
//! The encoding of `ReplicaState` and `Record` is part of this format. The fixtures of the tests detect a
//! change to it.

mod changes;
mod layout;
mod log;
mod replica_reader;

use std::collections::BTreeMap;
use std::io;

use serde::Deserialize;
use voldrain_disk_io::{Directory, FileHandle, OpenMode};
use voldrain_storage::{LogDamage, Record, ReplicaState};
use voldrain_types::ReplicaId;

use self::changes::ChangeMap;
use self::layout::FileIndex;
use self::log::{LogItem, LogRecord, LogStart};
pub use self::replica_reader::ReplicaReader;
use super::MigrationError;

pub const SEGMENT_PREFIX: &str = "log-";
pub const REPLICA_PREFIX: &str = "replica-";

#[derive(Deserialize)]
pub struct Checkpoint {
    salt: u64,
    log_start: LogStart,
    segment_count: usize,
    next_file_number: u64,
    replicas: Vec<ReplicaImage>,
}

#[derive(Deserialize)]
struct ReplicaImage {
    replica: ReplicaId,
    file_number: u64,
    state: ReplicaState,
    index: FileIndex,
    /// Committed changes that could not be written to the file.
    changes: Option<ChangeMap>,
}

pub struct Replica {
    pub state: ReplicaState,
    pub file_name: String,
    /// Binds the checksums of the file's metadata to the file.
    key: u64,
    index: FileIndex,
    changes: ChangeMap,
}

impl Replica {
    fn new(id: ReplicaId, salt: u64, file_number: u64, state: ReplicaState) -> Self {
        Self {
            state,
            file_name: format!("{REPLICA_PREFIX}{id}-{file_number}"),
            key: salt.wrapping_add(file_number),
            index: FileIndex::default(),
            changes: ChangeMap::default(),
        }
    }

    /// Returns `None` if the file does not exist.
    pub fn open_file(&self, directory: &dyn Directory) -> io::Result<Option<FileHandle>> {
        match directory.open_file(&self.file_name, OpenMode::Existing) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns why `file` does not hold this replica's blocks, if so.
    pub fn find_damage(&self, file: Option<&FileHandle>) -> io::Result<Option<&'static str>> {
        Ok(match file {
            _ if self.index.file_length == 0 => None,
            None => Some("is missing"),
            Some(file) if file.get_length()? < self.index.file_length => Some("is truncated"),
            Some(file) => (!file.read_bytes(0, 1)?.starts_with(&layout::build_file_header(self.key)))
                .then_some("has an invalid header"),
        })
    }

    /// Returns the number of data blocks that are not in the file yet, and of the changes that hold them.
    pub fn count_changes(&self) -> (u64, u64) {
        self.changes.count_blocks_and_changes()
    }
}

/// The replicas after the replay of the log.
pub struct Store {
    pub replicas: BTreeMap<ReplicaId, Replica>,
    salt: u64,
    next_file_number: u64,
    pub damage: LogDamage,
}

impl Store {
    pub fn read(directory: &dyn Directory, checkpoint: Checkpoint) -> Result<Self, MigrationError> {
        let Checkpoint { salt, log_start, segment_count, next_file_number, replicas } = checkpoint;
        let restore_image = |ReplicaImage { replica, file_number, state, index, changes }| {
            let changes = changes.unwrap_or_default();
            (replica, Replica { index, changes, ..Replica::new(replica, salt, file_number, state) })
        };
        let replicas = replicas.into_iter().map(restore_image).collect();
        let mut store = Self { replicas, salt, next_file_number, damage: LogDamage::default() };
        log::replay_log(directory, salt, log_start, segment_count, |item| store.apply_item(directory, item))?;
        Ok(store)
    }

    fn apply_item(&mut self, directory: &dyn Directory, item: LogItem) -> io::Result<()> {
        match item {
            LogItem::Hole(reason) => {
                self.damage.add_hole(
                    reason,
                    self.replicas.iter_mut().map(|(id, replica)| (*id, &mut replica.state)),
                );
            }
            LogItem::Record(LogRecord::Create { replica, volume }) => {
                let state = ReplicaState { volume, ..ReplicaState::default() };
                self.damage.remove_replica(replica);
                self.replicas.insert(replica, Replica::new(replica, self.salt, self.next_file_number, state));
                self.next_file_number += 1;
            }
            LogItem::Record(LogRecord::Delete { replica }) => {
                self.damage.remove_replica(replica);
                self.replicas.remove(&replica);
            }
            LogItem::Record(LogRecord::Apply { replica, record }) => self.apply_record(replica, record),
            LogItem::Record(LogRecord::ApplyFromFile { replica: id, mut record }) => {
                if let (Some(replica), Record::Install { extents, .. }) =
                    (self.replicas.get(&id), &mut record)
                {
                    let file = replica.open_file(directory)?;
                    *extents = replica_reader::load_bypassed_data(file.as_ref(), std::mem::take(extents))?;
                }
                self.apply_record(id, record);
            }
        }
        Ok(())
    }

    fn apply_record(&mut self, id: ReplicaId, record: Record) {
        // A hole held the creation of an unknown replica.
        let Some(Replica { state, changes, .. }) = self.replicas.get_mut(&id) else { return };
        for record in self.damage.translate_record(id, state, record) {
            state.apply(&record, |entry| changes.insert_entry(entry));
            if let Record::Install { extents, .. } = record {
                extents.into_iter().for_each(|extent| changes.insert_copy(extent));
            }
        }
    }
}
