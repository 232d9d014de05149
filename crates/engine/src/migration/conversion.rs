//! Moves the replicas into the new store, a batch at a time.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use voldrain_disk_io::{Directory, FileHandle, IoQueue};
use voldrain_storage::{Extent, ExtentContent};
use voldrain_types::ReplicaId;

use super::MigrationError;
use super::checkpoint_file::{Progress, write_progress};
use super::destination::Destination;
use super::version_1::{Replica, ReplicaReader};

/// The data that is read while the previous data is written.
const MAX_READ_BYTES: u64 = 16 << 20;
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Begins the new name of a file that cannot be converted.
const DAMAGED_PREFIX: &str = "damaged-";

/// Logs the progress. It counts the space that the old files have given up.
pub struct ProgressReporter {
    total_bytes: u64,
    freed_bytes: u64,
    start_time: Instant,
    report_time: Instant,
}

impl ProgressReporter {
    pub fn new(total_bytes: u64) -> Self {
        Self { total_bytes, freed_bytes: 0, start_time: Instant::now(), report_time: Instant::now() }
    }

    fn add_freed_bytes(&mut self, size_bytes: u64) {
        self.freed_bytes += size_bytes;
        if self.freed_bytes > 0 && self.report_time.elapsed() >= REPORT_INTERVAL {
            self.report_time = Instant::now();
            let bytes_per_second = self.freed_bytes as f64 / self.start_time.elapsed().as_secs_f64();
            tracing::info!(
                "converted {} of {} at {}/s; about {:.0} s remain",
                ByteSize(self.freed_bytes),
                ByteSize(self.total_bytes),
                ByteSize(bytes_per_second as u64),
                self.total_bytes.saturating_sub(self.freed_bytes) as f64 / bytes_per_second
            );
        }
    }
}

pub struct Conversion<'a, 'queue> {
    pub directory: &'a dyn Directory,
    pub read_queue: &'a mut dyn IoQueue,
    pub destination: &'a mut Destination<'queue>,
    /// The data that is held in both formats before the old copy is freed.
    pub batch_bytes: u64,
    pub reporter: ProgressReporter,
}

fn get_allocated_bytes(file: Option<&FileHandle>) -> std::io::Result<u64> {
    file.map_or(Ok(0), |file| file.get_allocated_bytes())
}

impl Conversion<'_, '_> {
    /// Converts the blocks of `replica` from `first_block` on, and then its state. Repeating any part has
    /// no effect.
    pub fn convert_replica(
        &mut self,
        id: ReplicaId,
        replica: Replica,
        first_block: u64,
    ) -> Result<(), MigrationError> {
        let file = replica.open_file(self.directory)?;
        if first_block == 0 {
            self.destination.create_replica(id, replica.state.volume);
        } else if !self.destination.has_replica(id) {
            return Err(MigrationError::new_corrupt(
                "catalog",
                format!("it lacks the partly converted replica {id}"),
            ));
        }
        if let Some(damage) = replica.find_damage(file.as_ref())? {
            return self.convert_damaged_replica(id, replica, damage, file.is_some());
        }
        if self.destination.is_damaged(id) {
            return self.convert_damaged_replica(
                id,
                replica,
                "was partly converted into damaged files",
                file.is_some(),
            );
        }
        self.convert_blocks(id, ReplicaReader::new(&replica, file.clone(), first_block), file.as_ref())?;
        self.destination.import_state(id, replica.state, None)?;
        write_progress(self.directory, Progress::Converting { replica: ReplicaId(id.0 + 1), block: 0 })?;
        if let Some(file) = file {
            self.reporter.add_freed_bytes(file.get_allocated_bytes()?);
            self.directory.remove_file(&replica.file_name)?;
        }
        Ok(())
    }

    /// Converts only the state. The file is kept, because it may hold the last copy of some blocks.
    fn convert_damaged_replica(
        &mut self,
        id: ReplicaId,
        replica: Replica,
        damage: &str,
        has_file: bool,
    ) -> Result<(), MigrationError> {
        let name = &replica.file_name;
        tracing::error!("{name} {damage}, so replica {id} must be rebuilt");
        self.destination.import_state(id, replica.state, Some(&format!("{name} {damage}")))?;
        if has_file {
            self.directory.rename_file(name, &format!("{DAMAGED_PREFIX}{name}"))?;
            self.directory.sync()?;
        }
        Ok(())
    }

    fn convert_blocks(
        &mut self,
        id: ReplicaId,
        mut reader: ReplicaReader,
        file: Option<&FileHandle>,
    ) -> Result<(), MigrationError> {
        let max_read_bytes = MAX_READ_BYTES.min(self.batch_bytes / 2) as usize;
        let (mut unfreed_bytes, mut last_index) = (0, None);
        loop {
            let mut extents = reader.read_extents(self.read_queue, max_read_bytes)?;
            let Some(end_block) = extents.last().map(|extent| extent.blocks.end) else { return Ok(()) };
            extents.retain(|extent| extent.stamp.0 > 0 || extent.content != ExtentContent::Zeros);
            unfreed_bytes += estimate_disk_bytes(&extents);
            let previous_index = last_index;
            last_index = self.destination.submit_extents(id, &extents)?.or(last_index);
            let is_batch_full = unfreed_bytes + max_read_bytes as u64 > self.batch_bytes;
            if let Some(index) = if is_batch_full { last_index } else { previous_index } {
                self.destination.wait_until_durable(index)?;
            }
            if is_batch_full {
                write_progress(self.directory, Progress::Converting { replica: id, block: end_block })?;
                let previous_bytes = get_allocated_bytes(file)?;
                reader.free_blocks(end_block)?;
                self.reporter.add_freed_bytes(previous_bytes.saturating_sub(get_allocated_bytes(file)?));
                unfreed_bytes = 0;
            }
        }
    }
}

fn estimate_disk_bytes(extents: &[Extent]) -> u64 {
    let get_region = |extent: &Extent| extent.blocks.start / crate::format::REGION_BLOCKS;
    let region_count = extents.chunk_by(|first, second| get_region(first) == get_region(second)).count();
    let data_bytes: usize = extents.iter().map(Extent::get_data_length).sum();
    crate::estimate_disk_bytes(data_bytes as u64 / crate::format::BLOCK_BYTES, region_count as u64)
}
