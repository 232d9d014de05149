//! Mounts. Every function blocks, and can be repeated after an interruption.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use procfs::process::{MountInfo, Process};
use rustix::fs::{
    AtFlags, CWD, FsWord, StatVfsMountFlags, Statx, StatxAttributes, StatxFlags, makedev, statfs, statvfs,
    statx,
};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

use super::formatting::prepare_file_system;
use crate::csi::FileSystem;

const XFS_MAGIC: FsWord = 0x5846_5342;

pub(super) fn run_program(command: &mut Command, is_success: impl Fn(i32) -> bool) -> Result<Output> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let message =
        String::from_utf8_lossy(if output.stderr.is_empty() { &output.stdout } else { &output.stderr });
    ensure!(
        output.status.code().is_some_and(is_success),
        "{command:?} failed with {}: {}",
        output.status,
        message.trim()
    );
    Ok(output)
}

pub(super) fn run_checked(command: &mut Command) -> Result<()> {
    run_program(command, |code| code == 0).map(drop)
}

/// Returns the attributes of the topmost mount at `path`. A file system whose device is gone may count as none.
fn find_mount(path: &Path) -> Result<Option<Statx>> {
    match statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::INO) {
        Ok(status) => Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT).then_some(status)),
        Err(Errno::NOENT | Errno::NOTDIR | Errno::IO) => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot examine {}", path.display())),
    }
}

/// Whether `path` is a mount of the file system on `device`, or of the device file itself. A host that was
/// detached keeps the mount of a device that no longer exists.
pub fn is_mounted(path: &Path, device: &Path) -> Result<bool> {
    let Some(mount) = find_mount(path)? else { return Ok(false) };
    let (number, device) = (makedev(mount.stx_dev_major, mount.stx_dev_minor), fs::metadata(device)?);
    Ok(number == device.rdev() || (number, mount.stx_ino) == (device.dev(), device.ino()))
}

pub fn is_read_only(path: &Path) -> Result<bool> {
    Ok(statvfs(path)?.f_flag.contains(StatVfsMountFlags::RDONLY))
}

fn is_mount_of(mount: &MountInfo, device: &Path, number: u64) -> bool {
    // The root of a device file's mount ends in "//deleted" once the device is gone.
    mount.majmin == format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number))
        || (mount.fs_type == "devtmpfs"
            && device.strip_prefix("/dev") == Path::new(&mount.root).strip_prefix("/"))
}

/// Whether `device` is mounted anywhere but at `own_paths`. Only this function reads all of the machine's mounts.
pub fn is_mounted_elsewhere(device: &Path, own_paths: [&Path; 2]) -> Result<bool> {
    let own_paths = Vec::from_iter(own_paths.into_iter().filter_map(|path| {
        let path = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
        // The kernel escapes these characters in /proc/self/mountinfo.
        Some(['\\', ' ', '\t', '\n'].iter().fold(path.to_string_lossy().into_owned(), |text, &character| {
            text.replace(character, &format!("\\{:03o}", character as u32))
        }))
    }));
    let is_own = |mount: &MountInfo| own_paths.iter().any(|path| mount.mount_point == Path::new(path));
    let number = fs::metadata(device)?.rdev();
    Ok(Process::myself()?
        .mountinfo()?
        .iter()
        .any(|mount| is_mount_of(mount, device, number) && !is_own(mount)))
}

pub fn unmount_all(path: &Path) -> Result<()> {
    loop {
        match unmount(path, UnmountFlags::NOFOLLOW) {
            Ok(()) => {}
            // The path is no mount point, or does not exist.
            Err(Errno::INVAL | Errno::NOENT | Errno::NOTDIR) => return Ok(()),
            Err(error) => return Err(error).with_context(|| format!("cannot unmount {}", path.display())),
        }
    }
}

/// Unmounts `path` and removes its file or empty directory.
pub fn remove_mount_point(path: &Path) -> Result<()> {
    unmount_all(path)?;
    match if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Mounts `device`, after creating the file system if the device has no signature of any kind.
pub fn mount_device(device: &Path, path: &Path, file_system: FileSystem, flags: &[String]) -> Result<()> {
    if is_mounted(path, device)? {
        return Ok(());
    }
    unmount_all(path)?;
    let (name, is_read_only) = (file_system.get_name(), flags.iter().any(|flag| flag == "ro"));
    prepare_file_system(device, file_system, is_read_only)?;
    // XFS refuses the UUID of a dead mount that a process still holds.
    let own_flags = if file_system == FileSystem::Xfs { "nouuid" } else { "defaults" };
    let options = [&[own_flags.to_owned()], flags].concat().join(",");
    fs::create_dir_all(path)?;
    run_checked(Command::new("mount").args(["--types", name, "--options", &options]).arg(device).arg(path))
}

/// A read-only mount of a device file does not prevent writes to the device.
pub fn set_read_only(device: &Path, is_read_only: bool) -> Result<()> {
    run_checked(Command::new("blockdev").arg(if is_read_only { "--setro" } else { "--setrw" }).arg(device))
}

/// Makes the directory or device file `source` appear at `path`, in place of any other mount.
pub fn bind_mount(source: &Path, path: &Path, is_read_only: bool) -> Result<()> {
    unmount_all(path)?;
    let result = if source.is_dir() { fs::create_dir_all(path) } else { File::create(path).map(drop) };
    result.with_context(|| format!("cannot create {}", path.display()))?;
    let options = if is_read_only { "bind,ro" } else { "bind" };
    run_checked(Command::new("mount").args(["--options", options]).arg(source).arg(path))
}

/// Grows the file system that is mounted at `path` to the size of `device`. Raw block needs nothing.
pub fn grow_file_system(device: &Path, path: &Path) -> Result<()> {
    if !is_mounted(path, device)? || !path.is_dir() {
        return Ok(());
    }
    match statfs(path)?.f_type == XFS_MAGIC {
        true => run_checked(Command::new("xfs_growfs").arg("-d").arg(path)),
        false => run_checked(Command::new("resize2fs").arg(device)),
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::path::PathBuf;

    use tempfile::TempDir;

    use super::*;

    /// A loop device of 320 MiB, with a directory for its mounts.
    pub struct LoopDevice {
        pub path: PathBuf,
        directory: TempDir,
    }

    impl LoopDevice {
        pub fn create() -> Self {
            let directory = TempDir::new().unwrap();
            let image = directory.path().join("image");
            File::create(&image).unwrap().set_len(320 << 20).unwrap();
            let output =
                run_program(Command::new("losetup").args(["--find", "--show"]).arg(image), |code| code == 0);
            Self { path: String::from_utf8(output.unwrap().stdout).unwrap().trim().into(), directory }
        }

        pub fn grow_image(&self, size_bytes: u64) {
            let image = File::options().write(true).open(self.directory.path().join("image"));
            image.unwrap().set_len(size_bytes).unwrap();
            run_checked(Command::new("losetup").arg("--set-capacity").arg(&self.path)).unwrap();
        }
    }

    impl Drop for LoopDevice {
        fn drop(&mut self) {
            for entry in fs::read_dir(self.directory.path()).unwrap() {
                _ = unmount_all(&entry.unwrap().path());
            }
            _ = run_checked(Command::new("losetup").arg("--detach").arg(&self.path));
        }
    }

    #[test]
    #[ignore = "needs root and xfsprogs"]
    fn privileged_mounts_are_told_apart_by_device_and_removed_even_after_a_shutdown() {
        let (device, other) = (LoopDevice::create(), LoopDevice::create());
        let [staging, target, file] =
            ["staging 1", "target", "file"].map(|name| device.directory.path().join(name));
        assert!(!is_mounted(&staging, &device.path).unwrap());
        mount_device(&device.path, &staging, FileSystem::Xfs, &[]).unwrap();
        assert!(!is_mounted_elsewhere(&device.path, [&staging, &target]).unwrap());
        bind_mount(&staging, &target, true).unwrap();
        bind_mount(&device.path, &file, false).unwrap();
        assert!(is_mounted_elsewhere(&device.path, [&staging, &target]).unwrap());
        fs::create_dir(staging.join("directory")).unwrap();
        assert!(!is_mounted(&staging.join("directory"), &device.path).unwrap());
        for path in [&staging, &target, &file] {
            assert!(is_mounted(path, &device.path).unwrap() && !is_mounted(path, &other.path).unwrap());
            assert_eq!(is_read_only(path).unwrap(), *path == target);
        }

        device.grow_image(640 << 20);
        grow_file_system(&device.path, &staging).unwrap();
        let usage = statvfs(&staging).unwrap();
        assert!(usage.f_blocks * usage.f_frsize > 500 << 20);

        run_checked(Command::new("xfs_io").args(["-x", "-c", "shutdown"]).arg(&staging)).unwrap();
        for path in [&staging, &target, &file] {
            assert!(!is_mounted(path, &other.path).unwrap());
            remove_mount_point(path).unwrap();
            assert!(!path.exists());
        }
    }
}
