//! Mounts. Every function blocks, and can be repeated after an interruption.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use procfs::process::{MountInfo, Process};
use rustix::mount::{UnmountFlags, unmount};

use super::formatting::prepare_file_system;
use crate::csi::FileSystem;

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

/// Returns the topmost mount at `path`. It does not access the mount, which fails if its device is gone.
pub fn find_mount(path: &Path) -> Result<Option<MountInfo>> {
    let (Some(parent), Some(name)) = (path.parent().filter(|parent| parent.exists()), path.file_name())
    else {
        return Ok(None);
    };
    let path = parent.canonicalize()?.join(name);
    // The kernel escapes these characters in /proc/self/mountinfo.
    let escaped_path =
        ['\\', ' ', '\t', '\n'].iter().fold(path.to_string_lossy().into_owned(), |text, &character| {
            text.replace(character, &format!("\\{:03o}", character as u32))
        });
    Ok(Process::myself()?
        .mountinfo()?
        .into_iter()
        .rfind(|mount| mount.mount_point == Path::new(&escaped_path)))
}

/// Whether `path` is a mount of the file system on `device`, or of the device file itself. A host that was
/// detached keeps the mount of a device that no longer exists.
pub fn is_mounted(path: &Path, device: &Path) -> Result<bool> {
    let Some(mount) = find_mount(path)? else { return Ok(false) };
    Ok(is_mount_of(&mount, device, fs::metadata(device)?.rdev()))
}

fn is_mount_of(mount: &MountInfo, device: &Path, number: u64) -> bool {
    // The root of a device file's mount ends in "//deleted" once the device is gone.
    mount.majmin == format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number))
        || (mount.fs_type == "devtmpfs"
            && device.strip_prefix("/dev") == Path::new(&mount.root).strip_prefix("/"))
}

/// Whether `device` is mounted anywhere but at `own_paths`.
pub fn is_mounted_elsewhere(device: &Path, own_paths: [&Path; 2]) -> Result<bool> {
    let own_mounts: Vec<_> = own_paths.into_iter().map(find_mount).collect::<Result<_>>()?;
    let is_own =
        |mount: &MountInfo| own_mounts.iter().flatten().any(|own| own.mount_point == mount.mount_point);
    let number = fs::metadata(device)?.rdev();
    Ok(Process::myself()?
        .mountinfo()?
        .iter()
        .any(|mount| is_mount_of(mount, device, number) && !is_own(mount)))
}

pub fn unmount_all(path: &Path) -> Result<()> {
    while find_mount(path)?.is_some() {
        unmount(path, UnmountFlags::NOFOLLOW)
            .with_context(|| format!("cannot unmount {}", path.display()))?;
    }
    Ok(())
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
    match find_mount(path)?.and_then(|mount| FileSystem::parse(&mount.fs_type)) {
        Some(FileSystem::Ext4) if path.is_dir() => run_checked(Command::new("resize2fs").arg(device)),
        Some(FileSystem::Xfs) if path.is_dir() => run_checked(Command::new("xfs_growfs").arg("-d").arg(path)),
        _ => Ok(()),
    }
}
