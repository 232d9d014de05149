//! The file or block device that an export writes.
//!
//! A file is written as `NAME.partial`, and gets its name once it is complete. Each checkpoint syncs the destination,
//! reads the new data back, and notes in `NAME.progress` how far the file has come.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use rustix::fs::{Advice, FallocateFlags};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use voldrain_transport::write_file_atomically;

use super::image::open_device;
use super::segments::Segment;

const CHECKPOINT_INTERVAL_BYTES: u64 = 256 << 20;
/// An image has the volume's data, so only its owner reads it.
const FILE_MODE: u32 = 0o600;

/// Contents that do not change.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// Names a backup's snapshot, or one attachment, during which no other host has written to the volume.
    pub identity: String,
    pub size_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    source: Source,
    durable_bytes: u64,
}

struct WrittenRange {
    offset_bytes: u64,
    length_bytes: usize,
    hash: u64,
}

pub struct ExportFile {
    file: File,
    /// The final name of a file. `None` for a block device.
    path: Option<PathBuf>,
    progress: Progress,
    written_bytes: u64,
    unverified_ranges: Vec<WrittenRange>,
}

impl ExportFile {
    /// Changes no existing data.
    pub fn open(path: &Path, size_bytes: u64) -> Result<Self> {
        let name = path.display();
        let (file, path) = match path.metadata().map(|metadata| metadata.file_type()) {
            Ok(file_type) if file_type.is_block_device() => {
                let mut device = open_device(path, true)?;
                let device_bytes = device.seek(SeekFrom::End(0))?;
                ensure!(
                    device_bytes >= size_bytes,
                    "{name} has {device_bytes} bytes, and the volume {size_bytes}"
                );
                (device, None)
            }
            Ok(file_type) if !file_type.is_file() => {
                bail!("{name} is neither a regular file nor a block device; pass - to write to a pipe")
            }
            _ if path.as_os_str().as_encoded_bytes().ends_with(b"/") => {
                bail!("{name} ends with a slash, expected the name of a file")
            }
            _ => {
                // A symbolic link keeps pointing to the image.
                let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
                let partial_path = path.with_added_extension("partial");
                let file = File::options()
                    .read(true)
                    .write(true)
                    .create(true)
                    .truncate(false)
                    .mode(FILE_MODE)
                    .open(&partial_path);
                let file = file.with_context(|| format!("cannot create {}", partial_path.display()))?;
                file.try_lock().with_context(|| format!("another export writes {name}"))?;
                (file, Some(path))
            }
        };
        Ok(Self {
            file,
            path,
            progress: Progress::default(),
            written_bytes: 0,
            unverified_ranges: Vec::new(),
        })
    }

    pub fn can_resume(&self) -> bool {
        self.path.is_some()
    }

    /// Returns the offset at which to continue, which is 0 unless an earlier export of `source` has left a part.
    pub fn start(&mut self, source: Source) -> Result<u64> {
        self.progress.source = source;
        let Some(path) = &self.path else { return Ok(0) };
        let saved = fs::read(path.with_added_extension("progress")).ok();
        let saved = saved.and_then(|bytes| serde_json::from_slice::<Progress>(&bytes).ok());
        let file_bytes = self.file.metadata()?.len();
        let is_valid =
            |saved: &Progress| saved.source == self.progress.source && saved.durable_bytes <= file_bytes;
        self.written_bytes = saved.filter(is_valid).map_or(0, |saved| saved.durable_bytes);
        // The former progress must not outlast the data that it describes.
        self.write_checkpoint()?;
        self.file.set_len(self.written_bytes)?;
        self.file.set_len(self.progress.source.size_bytes)?;
        Ok(self.written_bytes)
    }

    /// The segments arrive in order, without a gap.
    pub fn write_segment(&mut self, segment: &Segment) -> Result<()> {
        match segment {
            Segment::Data { offset_bytes, data } => {
                self.file.write_all_at(data, *offset_bytes)?;
                let (length_bytes, hash) = (data.len(), XxHash3_64::oneshot(data));
                self.unverified_ranges.push(WrittenRange { offset_bytes: *offset_bytes, length_bytes, hash });
            }
            &Segment::Zeros { offset_bytes, length_bytes } if self.path.is_none() => {
                let flags = FallocateFlags::ZERO_RANGE | FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(&self.file, flags, offset_bytes, length_bytes)?;
            }
            Segment::Zeros { .. } => {}
        }
        self.written_bytes += segment.get_length();
        if self.written_bytes >= self.progress.durable_bytes + CHECKPOINT_INTERVAL_BYTES {
            self.write_checkpoint()?;
        }
        Ok(())
    }

    fn write_checkpoint(&mut self) -> Result<()> {
        self.file.sync_data()?;
        rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?;
        let mut buffer = Vec::new();
        for WrittenRange { offset_bytes, length_bytes, hash } in self.unverified_ranges.drain(..) {
            buffer.resize(length_bytes, 0);
            self.file.read_exact_at(&mut buffer, offset_bytes)?;
            ensure!(
                XxHash3_64::oneshot(&buffer) == hash,
                "it returns other data at offset {offset_bytes} than was written"
            );
        }
        self.progress.durable_bytes = self.written_bytes;
        if let Some(path) = &self.path {
            let contents = serde_json::to_vec(&self.progress)?;
            write_file_atomically(&path.with_added_extension("progress"), &contents, FILE_MODE)?;
        }
        Ok(())
    }

    /// Gives a complete file its name. An incomplete one keeps its progress.
    pub fn finish(mut self) -> Result<()> {
        self.write_checkpoint()?;
        ensure!(self.written_bytes == self.progress.source.size_bytes, "the export has ended early");
        if let Some(path) = &self.path {
            fs::remove_file(path.with_added_extension("progress"))?;
            fs::rename(path.with_added_extension("partial"), path)?;
            File::open(path.parent().context("it has no directory")?)?.sync_all()?;
        }
        Ok(())
    }
}

impl Drop for ExportFile {
    /// Leaves no file behind if the export was refused before its start.
    fn drop(&mut self) {
        let is_unused = self.file.metadata().is_ok_and(|metadata| metadata.len() == 0);
        if let Some(path) = self.path.as_ref().filter(|_| is_unused) {
            _ = fs::remove_file(path.with_added_extension("partial"));
        }
    }
}
