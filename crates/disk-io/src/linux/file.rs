//! A file of a Linux file system.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::FallocateFlags;
use rustix::io::{ReadWriteFlags, retry_on_intr};
use smallvec::SmallVec;

use crate::buffer::assert_aligned;
use crate::error::add_context;
use crate::{ALIGNMENT, File};

/// The most buffers in one system call, `UIO_MAXIOV`.
pub(super) const MAX_PART_COUNT: usize = 1024;
/// btrfs frees the space of one `fallocate` call only once all of it is a hole.
const BTRFS_ALLOCATION_BYTES: u64 = 1 << 20;
/// tmpfs locks a file while it allocates its pages, which takes 0.3 ms for each MiB, and a write waits for that lock.
const TMPFS_ALLOCATION_BYTES: u64 = 256 << 10;
/// Without a pause between two calls, the second takes the lock again before a waiting write has woken up.
const TMPFS_ALLOCATION_PAUSE: Duration = Duration::from_micros(20);

#[derive(Debug)]
pub(super) struct RealFile {
    pub file: std::fs::File,
    pub name: String,
    pub path: PathBuf,
    pub is_direct: bool,
    /// Whether the kernel writes its pages back later, and reports a failure to whichever sync comes next.
    pub has_writeback: bool,
    /// If `has_writeback`, a second open file for one durable write at a time while no other can be opened.
    pub spare_file: Option<Mutex<std::fs::File>>,
    pub is_btrfs: bool,
    pub is_tmpfs: bool,
    /// The running writes through `file`, to which an allocation on tmpfs gives way.
    pub write_count: AtomicUsize,
}

/// Opens the file of `descriptor` again, for writing.
pub(super) fn reopen_file(descriptor: BorrowedFd) -> io::Result<std::fs::File> {
    std::fs::File::options().write(true).open(format!("/proc/self/fd/{}", descriptor.as_raw_fd()))
}

fn write_all_at(
    file: &std::fs::File,
    data: &[Bytes],
    mut offset: u64,
    flags: ReadWriteFlags,
) -> io::Result<()> {
    assert_aligned(offset, data.iter().map(|part| &part[..]));
    let mut slices: SmallVec<[_; 4]> =
        data.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
    let mut slices = &mut slices[..];
    while !slices.is_empty() {
        let parts = &slices[..slices.len().min(MAX_PART_COUNT)];
        let length = retry_on_intr(|| rustix::io::pwritev2(file, parts, offset, flags))?;
        if length == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, length);
        offset += length as u64;
    }
    Ok(())
}

impl RealFile {
    fn count_write<T>(&self, write: impl FnOnce() -> T) -> T {
        self.write_count.fetch_add(1, Ordering::Relaxed);
        let result = write();
        self.write_count.fetch_sub(1, Ordering::Relaxed);
        result
    }

    fn change_allocation(&self, flags: FallocateFlags, range: Range<u64>) -> rustix::io::Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        retry_on_intr(|| rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start))
    }
}

impl File for RealFile {
    fn get_name(&self) -> &str {
        &self.name
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(add_context("stat", self.path.display()))?.len())
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(add_context("stat", self.path.display()))?.blocks() * 512)
    }

    fn read_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        assert_aligned(offset, [&*buffer]);
        while !buffer.is_empty() {
            let length = retry_on_intr(|| rustix::io::pread(&self.file, &mut *buffer, offset))
                .map_err(add_context("read", self.path.display()))?;
            buffer = &mut buffer[length..];
            offset += length as u64;
            // Only the end of the file cuts a direct read at an unaligned length.
            if length == 0 || (self.is_direct && !length.is_multiple_of(ALIGNMENT)) {
                buffer.fill(0);
                break;
            }
        }
        Ok(())
    }

    fn write_at(&self, data: &[Bytes], offset: u64) -> io::Result<()> {
        self.count_write(|| write_all_at(&self.file, data, offset, ReadWriteFlags::empty()))
            .map_err(add_context("write", self.path.display()))
    }

    fn write_durably_at(&self, data: &[Bytes], offset: u64) -> io::Result<()> {
        let write_through = |file: &std::fs::File| write_all_at(file, data, offset, ReadWriteFlags::DSYNC);
        // Linux reports a writeback error once for each open file. With a file of its own, this write cannot
        // consume the error that a flush or another write must see.
        let result = match &self.spare_file {
            Some(spare_file) => match reopen_file(self.file.as_fd()) {
                Ok(file) => write_through(&file),
                Err(_) => write_through(&spare_file.lock()),
            },
            None => self.count_write(|| write_through(&self.file)),
        };
        result.map_err(add_context("write", self.path.display()))
    }

    fn flush(&self) -> io::Result<()> {
        self.file.sync_data().map_err(add_context("flush", self.path.display()))
    }

    fn allocate(&self, mut range: Range<u64>) -> io::Result<()> {
        let unit_bytes = match self {
            Self { is_btrfs: true, .. } => BTRFS_ALLOCATION_BYTES,
            Self { is_tmpfs: true, .. } => TMPFS_ALLOCATION_BYTES,
            _ => u64::MAX,
        };
        while !range.is_empty() {
            let end = range.end.min((range.start + 1).next_multiple_of(unit_bytes));
            self.change_allocation(FallocateFlags::empty(), range.start..end)
                .map_err(add_context("allocate space in", self.path.display()))?;
            range.start = end;
            if self.is_tmpfs && self.write_count.load(Ordering::Relaxed) > 0 {
                std::thread::sleep(TMPFS_ALLOCATION_PAUSE);
            }
        }
        Ok(())
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.change_allocation(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, range)
            .map_err(add_context("punch a hole in", self.path.display()))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length).map_err(add_context("set the length of", self.path.display()))
    }
}
