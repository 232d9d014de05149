//! Creates a file system only on a device that is proven to have none. An error never means "empty".

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use super::mounts::{run_checked, run_program};
use crate::csi::FileSystem;

/// The exit code with which blkid reports that it found no signature, or could not read the device.
const BLKID_NOT_FOUND: i32 = 2;
/// Exit codes of e2fsck below this mean that the file system is, or was made, consistent.
const E2FSCK_UNCORRECTED: i32 = 4;
/// The signatures that blkid knows are within this distance of either end.
pub(super) const PROBED_BYTES: u64 = 5 << 20;
/// The allocator of each thread that has formatted a volume keeps a buffer of this size.
const READ_BYTES: usize = 256 << 10;
/// The superblocks of ext4 and XFS and most other signatures are here. mkfs.ext4 writes its own last.
const HEADER_BYTES: usize = 2048;
/// Proves that a run of mkfs.xfs by this driver has not ended. `sb_inprogress` alone does not, because a repair
/// may copy it from a secondary superblock. The marker is in free space, and is erased before the first mount.
const MARKER: &[u8] = b"voldrain: mkfs.xfs has begun, and this file system has never been mounted\n";
const MARKER_OFFSET: u64 = (1 << 20) - 4096;
const XFS_IN_PROGRESS_OFFSET: usize = 126;

/// Returns the type of the signature or partition table that blkid finds on `device`.
fn run_blkid(device: &Path) -> Result<Option<String>> {
    let mut command = Command::new("blkid");
    command
        .args(["--probe", "--match-tag", "TYPE", "--match-tag", "PTTYPE", "--output", "value"])
        .arg(device);
    let output = run_program(&mut command, |code| code == 0 || code == BLKID_NOT_FOUND)?;
    Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned()))
}

fn read_bytes(file: &impl FileExt, offset: u64, length: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset)
        .with_context(|| format!("cannot read {length} bytes of the volume at offset {offset}"))?;
    Ok(bytes)
}

/// Returns `None` only if `probe` finds nothing on a device whose probed ranges are readable and whose header is zero.
fn find_signature(
    file: &impl FileExt,
    size_bytes: u64,
    probe: impl Fn() -> Result<Option<String>>,
) -> Result<Option<String>> {
    if let Some(found) = probe()? {
        return Ok(Some(found));
    }
    // While `file` is open, these reads stay in the page cache for the second probe.
    let length = PROBED_BYTES.min(size_bytes);
    for start in [0, size_bytes - length] {
        for offset in (0..length).step_by(READ_BYTES) {
            read_bytes(file, start + offset, READ_BYTES.min((length - offset) as usize))?;
        }
    }
    let header = read_bytes(file, 0, HEADER_BYTES.min(length as usize))?;
    let found = probe()?;
    ensure!(
        found.is_some() || header.iter().all(|&byte| byte == 0),
        "the volume has data without a known signature, so it is not formatted; repair its file system, or erase \
         it with blkdiscard"
    );
    Ok(found)
}

/// Returns `None` only for a device that is proven to have no file system or other format.
pub(super) fn find_device_signature(device: &Path) -> Result<Option<String>> {
    let mut file = File::open(device).with_context(|| format!("cannot open {}", device.display()))?;
    let size_bytes = std::io::Seek::seek(&mut file, std::io::SeekFrom::End(0))?;
    find_signature(&file, size_bytes, || run_blkid(device))
}

fn write_marker(device: &Path, contents: &[u8]) -> Result<()> {
    let file = File::options().write(true).open(device);
    file.and_then(|file| file.write_all_at(contents, MARKER_OFFSET).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot write to {}", device.display()))
}

fn create_xfs(device: &Path) -> Result<()> {
    write_marker(device, MARKER)?;
    run_checked(Command::new("mkfs.xfs").args(["-q", "-K", "-f"]).arg(device))?;
    erase_marker(device)
}

fn has_marker(device: &Path) -> Result<bool> {
    Ok(read_bytes(&File::open(device)?, MARKER_OFFSET, MARKER.len())? == MARKER)
}

fn erase_marker(device: &Path) -> Result<()> {
    if has_marker(device)? { write_marker(device, &[0; MARKER.len()]) } else { Ok(()) }
}

/// Makes `device` ready for a mount of `file_system`. It can be repeated after an interruption.
pub fn prepare_file_system(device: &Path, file_system: FileSystem, is_read_only: bool) -> Result<()> {
    let name = file_system.get_name();
    match (find_device_signature(device)?, file_system) {
        (Some(found), _) if found != name => bail!("the volume holds {found:?}, and {name} was requested"),
        (None, _) if is_read_only => bail!("the volume has no file system, and is requested read-only"),
        (Some(_), _) if is_read_only => Ok(()),
        // A new volume holds no blocks to discard.
        (None, FileSystem::Ext4) => {
            run_checked(Command::new("mkfs.ext4").args(["-q", "-m0", "-Enodiscard"]).arg(device))
        }
        (Some(_), FileSystem::Ext4) => {
            run_program(Command::new("e2fsck").arg("-p").arg(device), |code| code < E2FSCK_UNCORRECTED)
                .map(drop)
        }
        (None, FileSystem::Xfs) => create_xfs(device),
        (Some(_), FileSystem::Xfs) => {
            let is_in_progress =
                read_bytes(&File::open(device)?, 0, HEADER_BYTES)?[XFS_IN_PROGRESS_OFFSET] != 0;
            if is_in_progress && has_marker(device)? { create_xfs(device) } else { erase_marker(device) }
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    const SIZE_BYTES: u64 = 512 << 20;

    /// Reads as zeros, except for one unreadable offset.
    struct DamagedDevice(u64);

    impl FileExt for DamagedDevice {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<usize> {
            let is_damaged = (offset..offset + buffer.len() as u64).contains(&self.0);
            if is_damaged { Err(rustix::io::Errno::IO.into()) } else { Ok(buffer.len()) }
        }

        fn write_at(&self, _: &[u8], _: u64) -> std::io::Result<usize> {
            unreachable!("a probe only reads")
        }
    }

    fn create_device() -> NamedTempFile {
        let device = NamedTempFile::new().unwrap();
        device.as_file().set_len(SIZE_BYTES).unwrap();
        device
    }

    fn read_header(device: &NamedTempFile) -> Vec<u8> {
        read_bytes(device.as_file(), 0, HEADER_BYTES).unwrap()
    }

    #[test]
    fn device_with_an_unreadable_probed_block_is_not_empty() {
        for offset in [0, 1 << 20, 2 << 20, 4 << 20, SIZE_BYTES - (512 << 10), SIZE_BYTES - 1] {
            let error = find_signature(&DamagedDevice(offset), SIZE_BYTES, || Ok(None)).unwrap_err();
            assert!(error.to_string().contains("cannot read"), "{error}");
        }
        assert_eq!(find_signature(&DamagedDevice(SIZE_BYTES / 2), SIZE_BYTES, || Ok(None)).unwrap(), None);
    }

    #[test]
    fn superblock_that_blkid_misses_is_not_empty() {
        let device = create_device();
        device.as_file().write_all_at(&0xEF53_u16.to_le_bytes(), 1080).unwrap();
        let error = find_signature(device.as_file(), SIZE_BYTES, || Ok(None)).unwrap_err();
        assert!(error.to_string().contains("is not formatted"), "{error}");
    }

    #[test]
    #[ignore = "needs xfsprogs and strace"]
    fn mkfs_that_is_killed_at_any_write_is_repeated() {
        for (file_system, checker) in
            [(FileSystem::Xfs, ["xfs_repair", "-n"]), (FileSystem::Ext4, ["e2fsck", "-fn"])]
        {
            let mut interruption_count = 0;
            for write_index in (1..).map(|step| step * step) {
                let device = create_device();
                if file_system == FileSystem::Xfs {
                    write_marker(device.path(), MARKER).unwrap();
                }
                let mut mkfs = Command::new("strace");
                mkfs.args([
                    "-o",
                    "/dev/null",
                    &format!("--inject=pwrite64,write:signal=KILL:when={write_index}"),
                ]);
                mkfs.args([&format!("mkfs.{}", file_system.get_name()), "-q"]);
                mkfs.arg(if file_system == FileSystem::Xfs { "-K" } else { "-Enodiscard" });
                let is_complete = mkfs.arg(device.path()).status().unwrap().success();
                prepare_file_system(device.path(), file_system, false).unwrap();
                run_checked(Command::new(checker[0]).arg(checker[1]).arg(device.path())).unwrap();
                assert!(!has_marker(device.path()).unwrap());
                if is_complete {
                    break;
                }
                interruption_count += 1;
            }
            assert!(interruption_count >= 3, "only {interruption_count} runs were interrupted");
        }
    }

    #[test]
    #[ignore = "needs xfsprogs"]
    fn xfs_that_another_program_has_marked_in_progress_is_not_formatted() {
        let device = create_device();
        prepare_file_system(device.path(), FileSystem::Xfs, false).unwrap();
        run_checked(
            Command::new("xfs_db").args(["-x", "-c", "sb 0", "-c", "write inprogress 1"]).arg(device.path()),
        )
        .unwrap();
        let header = read_header(&device);
        assert_eq!(header[XFS_IN_PROGRESS_OFFSET], 1);
        prepare_file_system(device.path(), FileSystem::Xfs, false).unwrap();
        assert_eq!(read_header(&device), header);
    }
}
