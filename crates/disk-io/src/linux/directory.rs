//! A directory of a Linux file system.

use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, Mode, OFlags};

use super::file::RealFile;
use crate::error::add_context;
use crate::{Directory, DirectoryHandle, DirectoryLock, FileHandle, OpenMode, Space};

#[derive(Debug)]
pub struct RealDirectory {
    path: PathBuf,
    descriptor: std::fs::File,
    is_direct: bool,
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
        let is_tmpfs = rustix::fs::fstatfs(&descriptor)?.f_type == libc::TMPFS_MAGIC;
        Ok(Arc::new(Self { path, descriptor, is_direct: is_direct && !is_tmpfs }))
    }

    pub fn get_path(&self) -> &Path {
        &self.path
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
        Ok(Arc::new(RealFile {
            file: descriptor.into(),
            name: name.to_owned(),
            path,
            is_direct: self.is_direct,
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

    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}
