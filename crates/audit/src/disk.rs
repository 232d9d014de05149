//! A daemon's private file system: tmpfs, or ext4 on a loop device, which can lose unsynced writes.

use std::cell::Cell;
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::Result;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::shell::run_command;

const SIZE: u64 = 4 << 30;

pub struct Disk {
    pub mount_point: String,
    is_ext4: bool,
    /// The disk's data was erased or restored, and the cluster has not accepted it since.
    pub is_swapped: Cell<bool>,
    /// The disk holds a restored copy, and the cluster has not accepted it since.
    pub is_outdated: Cell<bool>,
    /// The disk was erased, restored or unmounted since the last recovery check.
    pub may_be_refused: Cell<bool>,
}

impl Disk {
    pub fn new(mount_point: String, is_ext4: bool) -> Self {
        Self {
            mount_point,
            is_ext4,
            is_swapped: Cell::default(),
            is_outdated: Cell::default(),
            may_be_refused: Cell::default(),
        }
    }

    /// From now on, a refusal of this disk gets no remedy.
    pub fn mark_accepted(&self) {
        [&self.is_swapped, &self.is_outdated, &self.may_be_refused].iter().for_each(|flag| flag.set(false));
    }

    pub async fn create(&self) -> Result<()> {
        fs::create_dir(&self.mount_point)?;
        if self.is_ext4 {
            File::create(self.get_image_file())?.set_len(SIZE)?;
            run_command(&["mkfs.ext4", "-q", "-m", "0", &self.get_image_file()]).await?;
        }
        self.mount().await?;
        self.create_data_directory().await
    }

    async fn create_data_directory(&self) -> Result<()> {
        fs::create_dir(self.get_data_directory())?;
        self.sync_file_system().await
    }

    async fn sync_file_system(&self) -> Result<()> {
        run_command(&["sync", "--file-system", &self.mount_point]).await
    }

    /// Covers the mount point with an empty file system, as if the disk had not been mounted.
    pub async fn hide_data(&self) -> Result<()> {
        self.may_be_refused.set(true);
        run_command(&["mount", "-t", "tmpfs", "tmpfs", &self.mount_point]).await
    }

    pub async fn unmount(&self) -> Result<()> {
        run_command(&["umount", &self.mount_point]).await
    }

    /// Makes all I/O fail, and discards what has not reached the device. Needs ext4.
    pub async fn shut_down(&self) -> Result<()> {
        run_command(&["xfs_io", "-x", "-c", "shutdown", &self.mount_point]).await
    }

    /// Recovers from `shut_down`, as a reboot does. No process may use the file system.
    pub async fn remount(&self) -> Result<()> {
        self.unmount().await?;
        self.mount().await
    }

    /// Leaves no free space. The usage must not change meanwhile.
    pub async fn fill(&self) -> Result<()> {
        let usage = statvfs(&self.mount_point)?;
        if !self.is_ext4 {
            return self.resize_tmpfs((usage.f_blocks - usage.f_bfree).max(1) * usage.f_frsize).await;
        }
        // The allocation ends with ENOSPC, and keeps the blocks that it got.
        let result = fallocate(File::create(self.get_filler_file())?, FallocateFlags::empty(), 0, SIZE);
        anyhow::ensure!(result == Err(rustix::io::Errno::NOSPC), "fallocate returned {result:?}");
        Ok(())
    }

    pub async fn undo_fill(&self) -> Result<()> {
        if self.is_ext4 {
            fs::remove_file(self.get_filler_file())?;
            // Otherwise a power loss that follows brings the filler back.
            run_command(&["sync", &self.mount_point]).await
        } else {
            self.resize_tmpfs(SIZE).await
        }
    }

    /// Lists the files of all shards whose names start with `prefix`.
    pub fn list_shard_files(&self, prefix: &str) -> Vec<PathBuf> {
        let list_entries = |directory: PathBuf| fs::read_dir(directory).into_iter().flatten().flatten();
        let shards = list_entries(self.get_data_directory().into());
        let entries = shards.flat_map(|shard| list_entries(shard.path()));
        let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
        entries.map(|entry| entry.path()).collect()
    }

    pub fn get_data_directory(&self) -> String {
        format!("{}/data", self.mount_point)
    }

    pub async fn erase_data(&self) -> Result<()> {
        self.is_swapped.set(true);
        self.is_outdated.set(false);
        self.may_be_refused.set(true);
        run_command(&["rm", "-rf", &self.get_data_directory()]).await?;
        self.create_data_directory().await
    }

    /// Copies the data directory. Its daemon must be frozen or stopped.
    pub async fn back_up_data(&self) -> Result<()> {
        run_command(&["cp", "--archive", &self.get_data_directory(), &self.get_backup_directory()]).await
    }

    pub async fn restore_data(&self) -> Result<()> {
        self.erase_data().await?;
        self.is_outdated.set(true);
        fs::rename(self.get_backup_directory(), self.get_data_directory())?;
        self.sync_file_system().await
    }

    async fn mount(&self) -> Result<()> {
        if self.is_ext4 {
            run_command(&["mount", "-o", "loop", &self.get_image_file(), &self.mount_point]).await
        } else {
            run_command(&["mount", "-t", "tmpfs", "-o", &format!("size={SIZE}"), "tmpfs", &self.mount_point])
                .await
        }
    }

    async fn resize_tmpfs(&self, size: u64) -> Result<()> {
        run_command(&["mount", "-o", &format!("remount,size={size}"), &self.mount_point]).await
    }

    fn get_image_file(&self) -> String {
        format!("{}.ext4", self.mount_point)
    }

    fn get_filler_file(&self) -> String {
        format!("{}/filler", self.mount_point)
    }

    fn get_backup_directory(&self) -> String {
        format!("{}/backup", self.mount_point)
    }
}
