//! Blocking access to a directory and its files.

use std::any::Any;
use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use bytes::Bytes;

use crate::Buffer;

pub type DirectoryHandle = Arc<dyn Directory>;
pub type FileHandle = Arc<dyn File>;
/// Unlocks the directory when it is dropped.
pub type DirectoryLock = Box<dyn Any + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Fails with `NotFound` if the file is missing.
    Existing,
    CreateIfMissing,
}

/// The space of the file system that holds a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

pub trait Directory: Any + Debug + Send + Sync {
    /// Fails with `WouldBlock` if another process or handle has locked the directory. Call it before
    /// opening any file, because it waits for the handles and the writes of the previous holder.
    fn lock(&self) -> io::Result<DirectoryLock>;
    /// Returns the names of the files, without subdirectories, in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Opens a subdirectory, which is created durably if it is missing.
    fn open_subdirectory(&self, name: &str) -> io::Result<DirectoryHandle>;
    /// Opens a file for direct reads and writes.
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<FileHandle>;
    /// Atomically replaces `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes the earlier creations, renames and removals in this directory durable.
    fn sync(&self) -> io::Result<()>;
    fn get_space(&self) -> io::Result<Space>;
    /// Whether a hole of any size returns its space. If not, only one that covers an aligned MiB does.
    fn can_free_single_blocks(&self) -> bool;
    /// Returns a number that hosts cannot predict. The crash model derives it from its seed.
    fn generate_salt(&self) -> u64;

    /// Returns the contents of a file.
    fn read_file(&self, name: &str) -> io::Result<Bytes> {
        let file = self.open_file(name, OpenMode::Existing)?;
        let length = usize::try_from(file.get_length()?).map_err(io::Error::other)?;
        Ok(file.read_bytes(0, length)?.slice(..length))
    }

    /// Atomically and durably replaces a file with `data`, padded with zeros to the alignment. The
    /// temporary file has the suffix `.new`.
    fn replace_file(&self, name: &str, data: &[u8]) -> io::Result<()> {
        let temporary_name = format!("{name}.new");
        let file = self.open_file(&temporary_name, OpenMode::CreateIfMissing)?;
        file.set_length(0)?;
        file.write_at(&[Buffer::copy_from(data).freeze()], 0)?;
        file.flush()?;
        self.rename_file(&temporary_name, name)?;
        self.sync()
    }
}

/// Buffers, and the offsets of reads, writes and holes, must be aligned to [`crate::ALIGNMENT`].
pub trait File: Any + Debug + Send + Sync {
    /// Returns the name under which the file was opened.
    fn get_name(&self) -> &str;
    /// Returns `None` for a file of the crash model.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>>;
    fn get_length(&self) -> io::Result<u64>;
    /// Returns the space that the file takes, without its holes.
    fn get_allocated_bytes(&self) -> io::Result<u64>;
    /// Fills `buffer`, with zeros beyond the end of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes the concatenation of `data`.
    fn write_at(&self, data: &[Bytes], offset: u64) -> io::Result<()>;
    /// Like `write_at`, and makes that range durable.
    fn write_durably_at(&self, data: &[Bytes], offset: u64) -> io::Result<()>;
    /// Makes the earlier changes to the file durable.
    fn flush(&self) -> io::Result<()>;
    /// Reserves space for `range` and extends the file to its end. Holes still read as zeros, and data
    /// stays. A failure may leave a part of `range` allocated.
    fn allocate(&self, range: Range<u64>) -> io::Result<()>;
    /// Frees `range`, which then reads as zeros. The length of the file stays.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Reads `length` bytes, rounded up to the alignment, into a new buffer.
    fn read_bytes(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = Buffer::new_zeroed(length);
        self.read_at(&mut buffer, offset)?;
        Ok(buffer.freeze())
    }
}
