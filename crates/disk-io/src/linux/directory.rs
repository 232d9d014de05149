//! A directory of a Linux file system.

use std::fs::TryLockError;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, FlockOperation, IFlags, Mode, OFlags};

use super::file::RealFile;
use crate::error::add_context;
use crate::{Directory, DirectoryHandle, DirectoryLock, FileHandle, OpenMode, Space};

/// Longer than the 30 s after which Linux aborts an NVMe or SCSI command.
const UNUSED_FILE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct RealDirectory {
    path: PathBuf,
    descriptor: std::fs::File,
    is_direct: bool,
    is_tmpfs: bool,
    is_btrfs: bool,
}

impl RealDirectory {
    /// Opens the directory at `path`, which is created durably if it is missing.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Arc<Self>> {
        Self::open_with(path, true)
    }

    /// Like `open`, but files use the page cache unless `is_direct`. Some file systems lack `O_DIRECT`.
    pub fn open_with(path: impl AsRef<Path>, is_direct: bool) -> io::Result<Arc<Self>> {
        let path = std::path::absolute(path)?;
        create_directory(&path).map_err(add_context("create", path.display()))?;
        let descriptor = std::fs::File::open(&path).map_err(add_context("open", path.display()))?;
        // tmpfs has no device, and refuses `O_DIRECT` before Linux 6.6.
        let file_system = rustix::fs::fstatfs(&descriptor)?.f_type;
        let (is_tmpfs, is_btrfs) = (file_system == libc::TMPFS_MAGIC, file_system == libc::BTRFS_SUPER_MAGIC);
        disable_copy_on_write(&descriptor);
        Ok(Arc::new(Self { path, descriptor, is_direct: is_direct && !is_tmpfs, is_tmpfs, is_btrfs }))
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn is_tmpfs(&self) -> bool {
        self.is_tmpfs
    }

    /// Waits until no other handle of the file `name` exists.
    ///
    /// The io_uring writes of a killed process can outlive it and its lock on the directory, and would
    /// overwrite what the next process writes. Each holds its open file, and so that file's shared lock.
    fn wait_until_file_is_unused(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        let file = std::fs::File::open(&path).map_err(add_context("open", path.display()))?;
        let deadline = Instant::now() + UNUSED_FILE_TIMEOUT;
        loop {
            match file.try_lock() {
                Ok(()) => return file.unlock(),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(2));
                }
                Err(TryLockError::WouldBlock) => {
                    let reason =
                        format!("an earlier process still has I/O in flight after {UNUSED_FILE_TIMEOUT:?}");
                    return Err(add_context("lock", path.display())(io::Error::new(
                        io::ErrorKind::TimedOut,
                        reason,
                    )));
                }
                Err(TryLockError::Error(error)) => return Err(add_context("lock", path.display())(error)),
            }
        }
    }
}

/// On btrfs, lets the new files of `directory` be overwritten in place, which needs no free space. A failure
/// leaves the directory usable, so it is ignored.
pub fn disable_copy_on_write(directory: &std::fs::File) {
    if rustix::fs::fstatfs(directory).is_ok_and(|status| status.f_type == libc::BTRFS_SUPER_MAGIC)
        && let Ok(flags) = rustix::fs::ioctl_getflags(directory)
        && !flags.contains(IFlags::NOCOW)
    {
        _ = rustix::fs::ioctl_setflags(directory, flags | IFlags::NOCOW);
    }
}

fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    std::fs::File::open(parent)?.sync_all()
}

impl Directory for RealDirectory {
    fn lock(&self) -> io::Result<DirectoryLock> {
        let directory = std::fs::File::open(&self.path).map_err(add_context("open", self.path.display()))?;
        directory.try_lock().map_err(add_context("lock", self.path.display()))?;
        self.list_files()?.iter().try_for_each(|name| self.wait_until_file_is_unused(name))?;
        Ok(Box::new(directory))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in std::fs::read_dir(&self.path).map_err(add_context("list", self.path.display()))? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    fn open_subdirectory(&self, name: &str) -> io::Result<DirectoryHandle> {
        Ok(Self::open_with(self.path.join(name), self.is_direct)?)
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<FileHandle> {
        let path = self.path.join(name);
        // An access time update would make a read wait for the file system's journal.
        let mut flags = OFlags::RDWR | OFlags::CLOEXEC | OFlags::NOATIME;
        flags.set(OFlags::CREATE, mode == OpenMode::CreateIfMissing);
        flags.set(OFlags::DIRECT, self.is_direct);
        let descriptor = rustix::fs::openat(&self.descriptor, name, flags, Mode::RUSR | Mode::WUSR)
            .map_err(add_context("open", path.display()))?;
        // See `wait_until_file_is_unused`.
        rustix::io::retry_on_intr(|| rustix::fs::flock(&descriptor, FlockOperation::LockShared))
            .map_err(add_context("lock", path.display()))?;
        let has_writeback = !self.is_direct && !self.is_tmpfs;
        let spare_file =
            has_writeback.then(|| super::file::reopen_file(std::os::fd::AsFd::as_fd(&descriptor)));
        let spare_file = spare_file.transpose().map_err(add_context("open", path.display()))?;
        Ok(Arc::new(RealFile {
            file: descriptor.into(),
            name: name.to_owned(),
            path,
            is_direct: self.is_direct,
            has_writeback,
            spare_file: spare_file.map(parking_lot::Mutex::new),
            is_btrfs: self.is_btrfs,
            is_tmpfs: self.is_tmpfs,
            write_count: Default::default(),
        }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        rustix::fs::renameat(&self.descriptor, from, &self.descriptor, to)
            .map_err(add_context("rename", self.path.join(from).display()))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        rustix::fs::unlinkat(&self.descriptor, name, AtFlags::empty())
            .map_err(add_context("remove", self.path.join(name).display()))
    }

    fn sync(&self) -> io::Result<()> {
        self.descriptor.sync_all().map_err(add_context("sync", self.path.display()))
    }

    fn get_space(&self) -> io::Result<Space> {
        let status = rustix::fs::fstatvfs(&self.descriptor)
            .map_err(add_context("get the free space of", self.path.display()))?;
        Ok(Space {
            total_bytes: status.f_blocks * status.f_frsize,
            available_bytes: status.f_bavail * status.f_frsize,
        })
    }

    fn can_free_single_blocks(&self) -> bool {
        !self.is_btrfs
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}
