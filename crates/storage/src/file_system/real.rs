//! The Linux file system.

use std::any::Any;
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, AtFlags, FallocateFlags, Mode, OFlags};
use rustix::io::ReadWriteFlags;

use super::{File, FileSystem, OpenOptions};
use crate::error::add_context;

/// One directory of the local file system.
pub struct RealFileSystem {
    path: PathBuf,
    directory: std::fs::File,
    /// tmpfs has no device, and refuses `RWF_NOWAIT` and (before Linux 6.6) `O_DIRECT`.
    is_tmpfs: bool,
}

impl RealFileSystem {
    /// Opens the directory at `path`, which is created durably if it is missing.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let name = path.display().to_string();
        create_directory(&path).map_err(add_context("create", &name))?;
        let directory = std::fs::File::open(&path).map_err(add_context("open", &name))?;
        let is_tmpfs = rustix::fs::fstatfs(&directory)?.f_type == libc::TMPFS_MAGIC;
        Ok(Self { path, directory, is_tmpfs })
    }
}

fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    std::fs::File::open(parent)?.sync_all()
}

impl FileSystem for RealFileSystem {
    fn lock_directory(&self) -> io::Result<Box<dyn Any + Send + Sync>> {
        let directory = std::fs::File::open(&self.path)?;
        directory.try_lock()?;
        Ok(Box::new(directory))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = std::fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn open_file(&self, name: &str, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        // An access time update would make a cached read wait for the file system's journal.
        let mut flags = OFlags::RDWR | OFlags::CLOEXEC | OFlags::NOATIME;
        flags.set(OFlags::CREATE, options.should_create);
        flags.set(OFlags::DIRECT, options.is_direct && !self.is_tmpfs);
        let descriptor = rustix::fs::openat(&self.directory, name, flags, Mode::RUSR | Mode::WUSR)?;
        // Readahead would fill the page cache with the zeros of holes.
        rustix::fs::fadvise(&descriptor, 0, None, Advice::Random)?;
        Ok(Arc::new(RealFile { file: descriptor.into(), is_tmpfs: self.is_tmpfs }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.directory, from, &self.directory, to)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.directory, name, AtFlags::empty())?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}

struct RealFile {
    file: std::fs::File,
    is_tmpfs: bool,
}

impl RealFile {
    #[allow(unsafe_code)]
    fn sync_range(&self, range: Range<u64>, flags: libc::c_uint) -> io::Result<()> {
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        match unsafe { libc::sync_file_range(self.file.as_raw_fd(), offset, length, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl File for RealFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            let length = rustix::io::retry_on_intr(|| rustix::io::pread(&self.file, &mut *buffer, offset))?;
            if length == 0 {
                buffer.fill(0);
                break;
            }
            buffer = &mut buffer[length..];
            offset += length as u64;
        }
        Ok(())
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.is_tmpfs {
            return self.read_at(buffer, offset);
        }
        let length =
            rustix::io::preadv2(&self.file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)?;
        if length == buffer.len() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn prefetch(&self, range: Range<u64>) {
        if !self.is_tmpfs {
            let length = std::num::NonZero::new(range.end - range.start);
            let _ = rustix::fs::fadvise(&self.file, range.start, length, Advice::WillNeed);
        }
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(data, offset)
    }

    fn write_durably_at(&self, mut data: &[u8], mut offset: u64) -> io::Result<()> {
        while !data.is_empty() {
            let write =
                || rustix::io::pwritev2(&self.file, &[IoSlice::new(data)], offset, ReadWriteFlags::DSYNC);
            let length = rustix::io::retry_on_intr(write)?;
            if length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            data = &data[length..];
            offset += length as u64;
        }
        Ok(())
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start)?)
    }

    fn start_writeback(&self, range: Range<u64>) -> io::Result<()> {
        self.sync_range(range, libc::SYNC_FILE_RANGE_WRITE)
    }

    fn wait_for_writeback(&self, range: Range<u64>) -> io::Result<()> {
        if self.is_tmpfs { Ok(()) } else { self.sync_range(range, libc::SYNC_FILE_RANGE_WAIT_BEFORE) }
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
