//! Converts a store of release 0.1.0 in its own directory, one way.
//!
//! The old checkpoint and log stay unchanged until the end, so each start derives the same replicas from
//! them. Blocks move in batches of three steps, each durable before the next: the new store takes them,
//! the file `checkpoint` records the progress, and their old space is freed. After a crash, the migration
//! repeats at most one batch.

mod checkpoint_file;
mod conversion;
mod destination;
mod version_1;

use std::io;

use bytesize::ByteSize;
use voldrain_disk_io::{Directory, DirectoryHandle, IoQueue, OpenMode};
use voldrain_types::ReplicaId;

use self::checkpoint_file::{Contents, Progress, write_progress};
use self::conversion::{Conversion, ProgressReporter};
use self::destination::Destination;
use crate::{Store, StoreConfig, StoreError, estimate_disk_bytes};

const PROBE_FILE_NAME: &str = "allocation-probe";
const MAX_BATCH_BYTES: u64 = 256 << 20;

#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    #[error(
        "converting the replicas of release 0.1.0 needs {} of free space, but the file system has {}; nothing \
         was changed: free some space or enlarge the file system, and start the node again",
        ByteSize(*required_bytes),
        ByteSize(*available_bytes)
    )]
    InsufficientSpace { required_bytes: u64, available_bytes: u64 },
    #[error("{0}; nothing is lost, and the conversion continues at the next start")]
    WriteFailed(String),
    #[error("{0}; the file system must support fallocate; the replicas of release 0.1.0 were not changed")]
    AllocationFailed(io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl MigrationError {
    fn new_corrupt(file: &str, reason: impl ToString) -> Self {
        StoreError::new_corrupt(file, reason).into()
    }
}

impl From<io::Error> for MigrationError {
    fn from(error: io::Error) -> Self {
        Self::Store(if error.kind() == io::ErrorKind::WouldBlock { StoreError::Locked } else { error.into() })
    }
}

enum Stage {
    /// The conversion will need `required_bytes` of free space.
    NotStarted {
        required_bytes: u64,
    },
    Started(Progress),
}

/// A directory that has files of release 0.1.0.
pub struct Migration {
    directory: DirectoryHandle,
    config: StoreConfig,
    stage: Stage,
    /// The space of the replica files.
    data_bytes: u64,
}

fn is_old_file(name: &str) -> bool {
    [version_1::SEGMENT_PREFIX, version_1::REPLICA_PREFIX].iter().any(|prefix| name.starts_with(prefix))
        || (name.starts_with(checkpoint_file::NAME) && name != checkpoint_file::NAME)
}

/// Fails if `migrations`, which share a file system, lack the space to run at once. Changes nothing.
pub fn check_free_space<'a>(
    migrations: impl IntoIterator<Item = &'a Migration>,
) -> Result<(), MigrationError> {
    let (mut required_bytes, mut available_bytes) = (0, 0);
    for migration in migrations {
        // Release 0.1.0 can no longer start, so a refusal would gain nothing.
        let Stage::NotStarted { required_bytes: store_bytes } = migration.stage else { return Ok(()) };
        required_bytes += store_bytes;
        available_bytes = migration.directory.get_space()?.available_bytes;
    }
    if required_bytes > available_bytes {
        return Err(MigrationError::InsufficientSpace { required_bytes, available_bytes });
    }
    Ok(())
}

impl Migration {
    /// Returns `None` if `directory` has nothing to convert. Changes nothing.
    pub fn plan(directory: DirectoryHandle, config: &StoreConfig) -> Result<Option<Self>, MigrationError> {
        let names = directory.list_files()?;
        let old_name = names.iter().find(|name| is_old_file(name));
        let is_new_file = |name: &String| Store::is_store_file(name);
        match (old_name, names.iter().any(|name| name == checkpoint_file::NAME)) {
            (None, false) => return Ok(None),
            (None, true) if names.iter().any(is_new_file) => return Ok(None),
            // Release 0.1.0 crashed while it created the store.
            (Some(_), false) if names == ["checkpoint.new"] => return Ok(None),
            (Some(name), false) => {
                let reason = format!("it is missing although {name} exists");
                return Err(MigrationError::new_corrupt(checkpoint_file::NAME, reason));
            }
            (_, true) => {}
        }
        let _lock = directory.lock()?;
        let mut data_bytes = 0;
        for name in names.iter().filter(|name| name.starts_with(version_1::REPLICA_PREFIX)) {
            data_bytes += directory.open_file(name, OpenMode::Existing)?.get_allocated_bytes()?;
        }
        let stage = match checkpoint_file::read_file(&*directory, checkpoint_file::NAME)? {
            Contents::Progress(progress) => Stage::Started(progress),
            Contents::Version1(_) if names.iter().any(is_new_file) => {
                let reason = "it is of release 0.1.0, but the directory also holds a newer store";
                return Err(MigrationError::new_corrupt(checkpoint_file::NAME, reason));
            }
            Contents::Version1(checkpoint) => {
                let source = version_1::Store::read(&*directory, checkpoint)?;
                let checkpoint_bytes =
                    directory.open_file(checkpoint_file::NAME, OpenMode::Existing)?.get_length()?;
                Stage::NotStarted {
                    required_bytes: checkpoint_bytes + estimate_required_bytes(&source, data_bytes, config),
                }
            }
        };
        Ok(Some(Self { directory, config: config.clone(), stage, data_bytes }))
    }

    /// Fails if the file system cannot allocate space ahead of writes, as the new store does.
    pub fn probe_allocation(&self) -> Result<(), MigrationError> {
        let file = self.directory.open_file(PROBE_FILE_NAME, OpenMode::CreateIfMissing)?;
        let result = file.allocate(0..crate::format::BLOCK_BYTES);
        self.directory.remove_file(PROBE_FILE_NAME)?;
        result.map_err(MigrationError::AllocationFailed)
    }

    /// Converts the store, and removes the old files. The queues must be idle and belong to its disk.
    pub fn run(
        self,
        read_queue: &mut dyn IoQueue,
        write_queue: &mut dyn IoQueue,
    ) -> Result<(), MigrationError> {
        let directory = &*self.directory;
        tracing::info!(
            "converting {} of replicas from the format of release 0.1.0",
            ByteSize(self.data_bytes)
        );
        // What a killed process left unsynced must be durable before anything depends on it.
        directory.sync()?;
        let progress = match self.stage {
            Stage::NotStarted { .. } => begin_conversion(directory)?,
            Stage::Started(progress) => progress,
        };
        if let Progress::Converting { replica, block } = progress {
            let mut destination =
                Destination::open(self.directory.clone(), self.config.clone(), write_queue)?;
            let mut source = read_source(directory)?;
            let mut conversion = Conversion {
                directory,
                read_queue,
                destination: &mut destination,
                batch_bytes: get_batch_bytes(self.data_bytes, &self.config),
                reporter: ProgressReporter::new(self.data_bytes),
            };
            for (id, source_replica) in source.replicas.split_off(&replica) {
                conversion.convert_replica(id, source_replica, if id == replica { block } else { 0 })?;
            }
            destination.close()?;
            write_progress(directory, Progress::Finished)?;
        }
        for name in directory.list_files()?.iter().filter(|name| is_old_file(name)) {
            directory.remove_file(name)?;
        }
        tracing::info!("the conversion is complete");
        Ok(())
    }
}

/// A block takes no more space in the new format than in a replica file, whose space is freed. What
/// remains is the data that only the log or the checkpoint holds, and the new store's own needs.
fn estimate_required_bytes(source: &version_1::Store, data_bytes: u64, config: &StoreConfig) -> u64 {
    let unwritten_bytes: u64 = source
        .replicas
        .values()
        .map(|replica| {
            let (block_count, change_count) = replica.count_changes();
            let tail_bytes: usize =
                replica.state.tail.iter().map(|entry| entry.operation.get_data_length()).sum();
            // A change may begin and end within a region. The catalog holds a tail in up to four files.
            estimate_disk_bytes(block_count, block_count / crate::format::REGION_BLOCKS + 2 * change_count)
                + 4 * tail_bytes as u64
        })
        .sum();
    let total_bytes = data_bytes + unwritten_bytes;
    let log_bytes = config.max_log_bytes.min(2 * total_bytes + config.min_headroom_bytes);
    // The containers keep up to 1.5 times their headroom, and have partly used extents. The catalog is smaller.
    unwritten_bytes
        + log_bytes
        + get_batch_bytes(data_bytes, config)
        + 4 * config.get_headroom_bytes(total_bytes)
}

/// Each batch costs a few flushes, and is stored twice for a moment.
fn get_batch_bytes(data_bytes: u64, config: &StoreConfig) -> u64 {
    (data_bytes / 16).min(MAX_BATCH_BYTES).max(config.max_bypass_bytes)
}

/// Makes the source durable, and then makes release 0.1.0 refuse the directory.
fn begin_conversion(directory: &dyn Directory) -> io::Result<Progress> {
    let _lock = directory.lock()?;
    for name in directory.list_files()?.iter().filter(|name| name.starts_with(version_1::SEGMENT_PREFIX)) {
        directory.open_file(name, OpenMode::Existing)?.flush()?;
    }
    directory.replace_file(checkpoint_file::SOURCE_NAME, &directory.read_file(checkpoint_file::NAME)?)?;
    let progress = Progress::Converting { replica: ReplicaId(0), block: 0 };
    write_progress(directory, progress)?;
    Ok(progress)
}

fn read_source(directory: &dyn Directory) -> Result<version_1::Store, MigrationError> {
    let Contents::Version1(checkpoint) = checkpoint_file::read_file(directory, checkpoint_file::SOURCE_NAME)?
    else {
        return Err(MigrationError::new_corrupt(checkpoint_file::SOURCE_NAME, "its version is not 1"));
    };
    let source = version_1::Store::read(directory, checkpoint)?;
    if let Some(reason) = &source.damage.reason {
        tracing::error!("the log is damaged: {reason}; replicas that may have lost writes must catch up");
    }
    Ok(source)
}
