//! The blocking file operations that the store needs, within one directory.
//!
//! The store assumes that a power loss keeps any subset of the unsynced writes, torn at 512-byte
//! sectors, and any subset of the unsynced directory operations.

mod memory;
mod real;
mod sparse;

use std::any::Any;
use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use memory::MemoryFileSystem;
pub use real::RealFileSystem;

/// The alignment of buffers, offsets and lengths for a file opened with `is_direct`.
pub(crate) const PAGE_SIZE: usize = 4096;

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    /// Creates the file if it is missing.
    pub should_create: bool,
    /// Bypasses the page cache. Buffers, offsets and lengths must be multiples of 4,096.
    pub is_direct: bool,
}

pub trait FileSystem: Send + Sync {
    /// Locks the directory until the result is dropped. Fails with `WouldBlock` if it is locked.
    fn lock_directory(&self) -> io::Result<Box<dyn Any + Send + Sync>>;
    /// Returns the file names in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn open_file(&self, name: &str, options: OpenOptions) -> io::Result<Arc<dyn File>>;
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns a number that hosts cannot predict.
    fn generate_salt(&self) -> u64;
}

pub trait File: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    /// Fills `buffer`, with zeros beyond the end of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Like `read_at`, but fails rather than wait for the device.
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Starts reading `range` into the page cache, without waiting.
    fn prefetch(&self, _range: Range<u64>) {}
    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
    /// Writes `data` and syncs it, but not necessarily earlier writes.
    fn write_durably_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
    /// Frees `range`, which then reads as zeros. The length of the file stays.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;
    /// Starts writing the dirty pages of `range` to the device. Guarantees no durability.
    fn start_writeback(&self, range: Range<u64>) -> io::Result<()>;
    /// Waits for the writeback of `range` that has started. An error counts as a failed sync.
    fn wait_for_writeback(&self, range: Range<u64>) -> io::Result<()>;
    /// Makes earlier writes durable. After a failure they may be lost although they can be read.
    fn sync_data(&self) -> io::Result<()>;
}

/// Returns `length` page-aligned bytes of `storage`, which grows with zeros as needed.
pub(crate) fn get_aligned_slice(storage: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if storage.len() < length + PAGE_SIZE {
        *storage = vec![0; length + PAGE_SIZE];
    }
    let start = storage.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
    &mut storage[start..start + length]
}
