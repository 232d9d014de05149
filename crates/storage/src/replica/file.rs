//! The handle of a replica file, which the event loop and the jobs share.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use voldrain_types::{BLOCK_SIZE, ReplicaId};
use zerocopy::{FromZeros, IntoBytes};

use super::FileIndex;
use super::layout::{FILE_MAGIC, FileHeader, get_data_offset};
use crate::disk::{Disk, FORMAT_VERSION, compute_bound_checksum, compute_checksum};
use crate::error::add_context;
use crate::{File, OpenOptions};

pub const FILE_PREFIX: &str = "replica-";
/// The generation and its checksum have a sector of the header page to themselves.
const GENERATION_OFFSET: u64 = 512;

pub struct ReplicaFile {
    pub name: String,
    /// Distinguishes the file from that of an earlier replica with the same id.
    pub number: u64,
    /// Binds the metadata checksums to this file.
    pub(super) key: u64,
    /// The index as of the last successful flush. A flush holds the lock, so the event loop never takes it.
    pub(super) latest_index: Mutex<Arc<FileIndex>>,
    /// Never locked across I/O.
    descriptor: Mutex<Option<Arc<dyn File>>>,
    is_removed: AtomicBool,
    is_missing: AtomicBool,
    has_write_failed: AtomicBool,
    has_bypass_failed: AtomicBool,
    is_name_durable: AtomicBool,
}

impl ReplicaFile {
    pub fn new(disk: &Disk, replica: ReplicaId, number: u64, index: Arc<FileIndex>) -> Arc<Self> {
        Arc::new(Self {
            name: format!("{FILE_PREFIX}{replica}-{number}"),
            number,
            key: disk.salt.wrapping_add(number),
            latest_index: Mutex::new(index),
            descriptor: Mutex::new(None),
            is_removed: AtomicBool::new(false),
            is_missing: AtomicBool::new(false),
            has_write_failed: AtomicBool::new(false),
            has_bypass_failed: AtomicBool::new(false),
            is_name_durable: AtomicBool::new(false),
        })
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::SeqCst)
    }

    /// Whether something other than the store has removed the file.
    pub fn is_missing(&self) -> bool {
        self.is_missing.load(Ordering::SeqCst)
    }

    pub fn set_missing(&self) {
        self.is_missing.store(true, Ordering::SeqCst);
    }

    pub fn has_write_failed(&self) -> bool {
        self.has_write_failed.load(Ordering::SeqCst)
    }

    pub(super) fn set_write_failed(&self) {
        self.has_write_failed.store(true, Ordering::SeqCst);
    }

    /// Whether the file may lack the data of a change that has `is_in_file`.
    pub fn has_bypass_failed(&self) -> bool {
        self.has_bypass_failed.load(Ordering::SeqCst)
    }

    pub(super) fn set_bypass_failed(&self) {
        self.has_bypass_failed.store(true, Ordering::SeqCst);
    }

    /// Returns the descriptor once the file's name is durable.
    pub(super) fn open_durable_descriptor(self: &Arc<Self>, disk: &Disk) -> io::Result<Arc<dyn File>> {
        let descriptor = self.open_descriptor(disk, !self.is_removed())?;
        if !self.is_name_durable.load(Ordering::SeqCst) {
            disk.file_system.sync_directory()?;
            self.is_name_durable.store(true, Ordering::SeqCst);
        }
        Ok(descriptor)
    }

    pub fn get_open_descriptor(&self) -> Option<Arc<dyn File>> {
        self.descriptor.lock().clone()
    }

    /// Returns the descriptor, and closes the oldest one if more than `max_open_files` are open.
    pub fn open_descriptor(self: &Arc<Self>, disk: &Disk, should_create: bool) -> io::Result<Arc<dyn File>> {
        if let Some(descriptor) = self.get_open_descriptor() {
            return Ok(descriptor);
        }
        let descriptor =
            disk.file_system.open_file(&self.name, OpenOptions { should_create, is_direct: false })?;
        let previous = self.descriptor.lock().replace(descriptor.clone());
        if previous.is_none() {
            let mut open_files = disk.open_files.lock();
            // The entry of a deleted replica keeps the allocation of its `ReplicaFile`.
            open_files.retain(|file| file.strong_count() > 0);
            open_files.push_back(Arc::downgrade(self));
            if open_files.len() > disk.config.max_open_files
                && let Some(oldest) = open_files.pop_front().and_then(|file| file.upgrade())
            {
                oldest.close_descriptor();
            }
        }
        Ok(descriptor)
    }

    /// Returns the data of `block` if it is in the page cache and matches `checksum`.
    pub fn read_cached_block(&self, block: u64, checksum: u32) -> Option<Bytes> {
        let mut data = vec![0; BLOCK_SIZE];
        self.get_open_descriptor()?.read_cached_at(&mut data, get_data_offset(block)).ok()?;
        (compute_checksum(&data) == checksum).then(|| data.into())
    }

    fn close_descriptor(&self) {
        let descriptor = self.descriptor.lock().take();
        drop(descriptor);
    }

    pub(super) fn build_header(&self) -> FileHeader {
        FileHeader { magic: FILE_MAGIC, version: FORMAT_VERSION.into(), key: self.key.into() }
    }

    fn encode_generation(&self, generation: u64) -> Vec<u8> {
        let bytes = generation.to_le_bytes();
        [&bytes[..], &compute_bound_checksum(self.key, GENERATION_OFFSET, &bytes).to_le_bytes()].concat()
    }

    /// Records that the file has every change of the checkpoint that covers log frame `generation`. An older
    /// copy of the file has valid checksums throughout, so only this number tells it from the current one.
    pub fn write_generation(self: &Arc<Self>, disk: &Disk, generation: u64) -> io::Result<()> {
        match self.open_descriptor(disk, false) {
            // The sync that follows reports the missing file.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result
                .and_then(|descriptor| {
                    descriptor.write_at(&self.encode_generation(generation), GENERATION_OFFSET)
                })
                .map_err(add_context("write", &self.name)),
        }
    }

    /// Returns 0 if the file has no valid generation.
    fn read_generation(&self, descriptor: &dyn File) -> io::Result<u64> {
        let mut bytes = [0; 12];
        descriptor.read_at(&mut bytes, GENERATION_OFFSET)?;
        let generation = u64::from_le_bytes(*bytes.first_chunk().expect("bytes has 12 elements"));
        Ok(if self.encode_generation(generation) == bytes { generation } else { 0 })
    }

    /// Checks that the file exists, is this replica's, is as long as `index` says and has at least
    /// `min_generation`.
    pub fn check_integrity(
        self: &Arc<Self>,
        disk: &Disk,
        index: &FileIndex,
        min_generation: u64,
    ) -> io::Result<()> {
        let check = || {
            let descriptor = self.open_descriptor(disk, false)?;
            let (length, expected_length) = (descriptor.get_length()?, index.file_length);
            if length < expected_length {
                return Err(build_damage_error(format!(
                    "its length is {length} bytes, expected {expected_length}"
                )));
            }
            let mut header = FileHeader::new_zeroed();
            descriptor.read_at(header.as_mut_bytes(), 0)?;
            if header.as_bytes() != self.build_header().as_bytes() {
                return Err(build_damage_error(format!(
                    "its header (format version {}) is not that of this replica in version {FORMAT_VERSION}",
                    header.version
                )));
            }
            match self.read_generation(&*descriptor)? {
                generation if generation < min_generation => Err(build_damage_error(format!(
                    "it is outdated or corrupt: its generation is {generation}, expected {min_generation}"
                ))),
                _ => Ok(()),
            }
        };
        if index.file_length == 0 { Ok(()) } else { check().map_err(add_context("use", &self.name)) }
    }

    /// Removes the file. If that fails, the next `DiskStore::open` removes it as an orphan.
    pub fn remove_file(&self, disk: &Disk) {
        let _flush_lock = self.latest_index.lock();
        self.is_removed.store(true, Ordering::SeqCst);
        self.close_descriptor();
        let _ = disk.file_system.remove_file(&self.name);
    }
}

fn build_damage_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
