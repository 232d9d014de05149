//! What the jobs of one store share.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::replica::ReplicaFile;
use crate::{FileSystem, StoreConfig};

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
    /// Held until the last job has finished.
    pub _directory_lock: Box<dyn Any + Send + Sync>,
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
