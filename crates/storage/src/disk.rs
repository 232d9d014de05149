//! What the jobs of one store share.

use std::any::Any;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

use crate::replica::ReplicaFile;
use crate::{File, FileSystem, StoreConfig};

/// The version of the checkpoint, log and replica file formats.
pub(crate) const FORMAT_VERSION: u32 = 1;

pub(crate) struct Disk {
    pub file_system: Arc<dyn FileSystem>,
    pub config: StoreConfig,
    /// A random number in every metadata checksum, so that neither host data nor another store's
    /// file passes as metadata.
    pub salt: u64,
    /// The replica files that have a descriptor, oldest first.
    pub open_files: Mutex<VecDeque<Weak<ReplicaFile>>>,
    /// A failed writeback of a replica file. Linux reports it once, to whichever call asks first.
    pub writeback_error: OnceLock<String>,
    /// Held from asking for that error until it is recorded.
    pub writeback_lock: Mutex<()>,
    /// Held until the last job has finished.
    pub _directory_lock: Box<dyn Any + Send + Sync>,
}

impl Disk {
    /// Records a writeback error of `file`, after it has been read. A page whose writeback failed
    /// reverts when it is evicted, and an old block with its old checksum would pass as current.
    pub fn record_writeback_error(&self, file: &ReplicaFile) {
        if let Some(descriptor) = file.get_open_descriptor() {
            self.record_descriptor_error(&*descriptor, &file.name);
        }
    }

    /// Records a writeback error that `descriptor` of the file `name` has not reported yet.
    pub fn record_descriptor_error(&self, descriptor: &dyn File, name: &str) {
        /// No page is this far out, so the call reports errors and waits for nothing.
        const UNUSED_OFFSET: u64 = 1 << 62;
        let _lock = self.writeback_lock.lock();
        if let Err(error) = descriptor.wait_for_writeback(UNUSED_OFFSET..UNUSED_OFFSET + 1) {
            self.writeback_error.get_or_init(|| format!("cannot write back {name}: {error}"));
        }
    }

    /// Fails if a read has taken an error that a sync would otherwise have reported.
    pub fn check_writeback(&self) -> io::Result<()> {
        let _lock = self.writeback_lock.lock();
        self.writeback_error.get().map_or(Ok(()), |message| Err(io::Error::other(message.clone())))
    }
}

pub(crate) fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

/// Returns the checksum of at most 56 bytes of metadata, bound to `salt` and to its `address`.
pub(crate) fn compute_bound_checksum(salt: u64, address: u64, metadata: &[u8]) -> u32 {
    let mut buffer = [0; 72];
    let length = 16 + metadata.len();
    buffer[..8].copy_from_slice(&salt.to_le_bytes());
    buffer[8..16].copy_from_slice(&address.to_le_bytes());
    buffer[16..length].copy_from_slice(metadata);
    compute_checksum(&buffer[..length])
}
