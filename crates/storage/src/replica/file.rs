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
use crate::disk::{Disk, FORMAT_VERSION, compute_checksum};
use crate::error::add_context;
use crate::{File, OpenOptions};

pub const FILE_PREFIX: &str = "replica-";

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
            has_write_failed: AtomicBool::new(false),
            has_bypass_failed: AtomicBool::new(false),
            is_name_durable: AtomicBool::new(false),
        })
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::SeqCst)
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

    /// Checks that the file exists, is this replica's and is as long as `index` says.
    pub fn check_integrity(self: &Arc<Self>, disk: &Disk, index: &FileIndex) -> io::Result<()> {
        let check = || {
            let descriptor = self.open_descriptor(disk, false)?;
            let (length, expected_length) = (descriptor.get_length()?, index.file_length);
            if length < expected_length {
                return Err(io::Error::other(format!(
                    "its length is {length} bytes, expected {expected_length}"
                )));
            }
            let mut header = FileHeader::new_zeroed();
            descriptor.read_at(header.as_mut_bytes(), 0)?;
            if header.as_bytes() != self.build_header().as_bytes() {
                return Err(io::Error::other(format!(
                    "its header (format version {}) is not that of this replica in version {FORMAT_VERSION}",
                    header.version
                )));
            }
            Ok(())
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
