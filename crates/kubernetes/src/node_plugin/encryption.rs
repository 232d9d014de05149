//! LUKS2 on a volume's device. Every function blocks, and can be repeated after an interruption.
//!
//! Invariants:
//! - A header is written only to a device that is proven empty, and becomes visible only once it is complete.
//! - A mapping's name has the device's number, so the dead mapping of an earlier attachment is never reused.
//! - The passphrase reaches cryptsetup through a pipe, and appears in no argument, file or message.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::OFlags;
use tonic::Status;
use uuid::Uuid;

use super::formatting::{PROBED_BYTES, find_device_signature};
use super::mounts::{run_checked, run_program};
use crate::csi::{LUKS_HEADER_BYTES, parse_encryption};

const PASSPHRASE_KEY: &str = "passphrase";
/// A pipe holds this much without a reader.
const MAX_PASSPHRASE_BYTES: usize = 4096;
const MAPPING_DIRECTORY: &str = "/dev/mapper";
const LUKS_SIGNATURE: &str = "crypto_LUKS";
/// The two copies of LUKS2's binary header, which have the signature.
const SIGNATURE_OFFSETS: [usize; 2] = [0, 16 << 10];
const BLOCK_BYTES: usize = 4096;
const WRONG_PASSPHRASE_EXIT_CODE: i32 = 2;

pub struct Passphrase(String);

pub enum Encryption {
    None,
    /// A mapping that is open needs no passphrase.
    Luks(Option<Passphrase>),
}

impl Encryption {
    pub fn parse(
        volume_context: &BTreeMap<String, String>,
        secrets: &BTreeMap<String, String>,
    ) -> Result<Self, Status> {
        // A Secret that is made from a file often has a byte order mark or a line ending.
        let text = secrets
            .get(PASSPHRASE_KEY)
            .map(|text| text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']));
        match (parse_encryption(volume_context)?, text) {
            (false, None) => Ok(Self::None),
            (false, Some(_)) => Err(Status::invalid_argument(
                "the volume's Secret has a passphrase, but its StorageClass lacked encrypted: \"true\", so it is not used",
            )),
            (true, Some(text)) if text.len() > MAX_PASSPHRASE_BYTES => Err(Status::invalid_argument(
                format!("the passphrase has {} bytes, and the limit is {MAX_PASSPHRASE_BYTES}", text.len()),
            )),
            (true, text) => {
                Ok(Self::Luks(text.filter(|text| !text.is_empty()).map(|text| Passphrase(text.into()))))
            }
        }
    }

    pub fn is_enabled(&self) -> bool {
        matches!(self, Self::Luks(_))
    }

    /// Returns the device that has the plain data of the volume `uuid` on `device`, after formatting an empty one.
    pub fn open_device(&self, uuid: Uuid, device: &Path, is_read_only: bool) -> Result<PathBuf> {
        let Self::Luks(passphrase) = self else { return Ok(device.to_owned()) };
        let name = format_mapping_name(uuid, device)?;
        // An interrupted call may have left a mapping without its device file. This fails if there is no mapping.
        run_program(build_command("dmsetup").args(["mknodes", &name]), |_| true)?;
        if let Some(mapping) = find_mapping(uuid, device)? {
            return Ok(mapping);
        }
        let passphrase = passphrase.as_ref().ok_or_else(|| {
            Status::failed_precondition(format!(
                "the volume is encrypted, and its Secret is not set or has no key {PASSPHRASE_KEY:?}: see the \
                 node-stage-secret and node-publish-secret parameters of its StorageClass"
            ))
        })?;
        match find_device_signature(device)? {
            Some(found) if found == LUKS_SIGNATURE => {}
            Some(found) => bail!("the volume holds {found:?} without encryption, and is not formatted"),
            None if is_read_only => bail!("the volume has no LUKS header, and is requested read-only"),
            None => write_header(device, passphrase)?,
        }
        // Without the keyring, a resize needs no passphrase.
        let mut command =
            build_cryptsetup_command(passphrase, ["open", "--disable-keyring", "--allow-discards"])?;
        let output = run_program(command.arg(device).arg(&name), |code| {
            [0, WRONG_PASSPHRASE_EXIT_CODE].contains(&code)
        })?;
        if !output.status.success() {
            bail!(Status::permission_denied("the passphrase in the volume's Secret does not unlock it"));
        }
        Ok(Path::new(MAPPING_DIRECTORY).join(name))
    }
}

/// The machine's udev cannot signal a container, so the programs create the device files themselves.
fn build_command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env("DM_DISABLE_UDEV", "1");
    command
}

fn build_cryptsetup_command<'a>(
    passphrase: &Passphrase,
    arguments: impl IntoIterator<Item = &'a str>,
) -> Result<Command> {
    let (reader, mut writer) = std::io::pipe()?;
    writer.write_all(passphrase.0.as_bytes())?;
    let mut command = build_command("cryptsetup");
    command.args(arguments).args(["--batch-mode", "--type=luks2", "--key-file=-"]).stdin(reader);
    Ok(command)
}

fn format_mapping_prefix(uuid: Uuid) -> String {
    format!("voldrain-{uuid}-")
}

fn format_mapping_name(uuid: Uuid, device: &Path) -> Result<String> {
    Ok(format!("{}{}", format_mapping_prefix(uuid), fs::metadata(device)?.rdev()))
}

/// Returns the open mapping of the volume `uuid` on `device`.
pub fn find_mapping(uuid: Uuid, device: &Path) -> Result<Option<PathBuf>> {
    let path = Path::new(MAPPING_DIRECTORY).join(format_mapping_name(uuid, device)?);
    Ok(path.try_exists()?.then_some(path))
}

/// Reads past the page cache, which writes through a mapping do not update.
fn read_uncached(device: &Path, offset: u64, length: usize) -> Result<Vec<u8>> {
    let mut buffer = vec![0; length + BLOCK_BYTES];
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    let bytes = &mut buffer[start..start + length];
    let file = File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(device);
    file.and_then(|file| file.read_exact_at(bytes, offset))
        .with_context(|| format!("cannot read {length} bytes of the volume at offset {offset}"))?;
    Ok(bytes.to_vec())
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

fn measure_size(mut file: &File) -> Result<u64> {
    Ok(std::io::Seek::seek(&mut file, std::io::SeekFrom::End(0))?)
}

/// Builds the header in a file, because cryptsetup writes the signature before the key.
fn write_header(device: &Path, passphrase: &Passphrase) -> Result<()> {
    let target = File::options().write(true).open(device)?;
    let data_bytes = measure_size(&target)?.saturating_sub(LUKS_HEADER_BYTES);
    ensure!(data_bytes > 0, "the volume is no larger than a LUKS header of {LUKS_HEADER_BYTES} bytes");
    ensure!(
        is_zero(&read_uncached(device, LUKS_HEADER_BYTES, data_bytes.min(PROBED_BYTES) as usize)?),
        "the volume has data without a LUKS header, so it is not formatted; restore it, or erase it with blkdiscard"
    );
    let file = tempfile::NamedTempFile::new()?;
    file.as_file().set_len(LUKS_HEADER_BYTES + BLOCK_BYTES as u64)?;
    // Argon2 would take up to 1 GiB for each volume that a machine stages at once.
    let options = [
        "luksFormat",
        "--cipher=aes-xts-plain64",
        "--key-size=512",
        "--pbkdf=pbkdf2",
        "--pbkdf-force-iterations=200000",
    ];
    let mut command = build_cryptsetup_command(passphrase, options)?;
    command.arg(format!("--offset={}", LUKS_HEADER_BYTES / 512));
    command.arg(format!("--sector-size={}", rustix::fs::ioctl_blksszget(&target)?));
    run_checked(command.arg(file.path()))?;
    let header = &fs::read(file.path())?[..LUKS_HEADER_BYTES as usize];
    let mut unsigned = header.to_vec();
    SIGNATURE_OFFSETS.iter().for_each(|&offset| unsigned[offset..][..BLOCK_BYTES].fill(0));
    let signatures = SIGNATURE_OFFSETS.map(|offset| (offset, &header[offset..][..BLOCK_BYTES]));
    for (offset, bytes) in [(0, &unsigned[..])].into_iter().chain(signatures) {
        (target.write_all_at(bytes, offset as u64).and_then(|()| target.sync_all()))
            .context("cannot write the LUKS header")?;
    }
    Ok(())
}

/// A block that was never written decrypts to noise, which `prepare_file_system` would take for data. If the first one
/// is such a block, this makes all those in the probed ranges read as zeros, and that one last.
pub fn zero_unwritten_blocks(device: &Path, mapping: &Path) -> Result<()> {
    if !is_zero(&read_uncached(device, LUKS_HEADER_BYTES, BLOCK_BYTES)?) {
        return Ok(());
    }
    let file = File::options().write(true).open(mapping)?;
    let size_bytes = measure_size(&file)?;
    ensure!(
        measure_size(&File::open(device)?)? == LUKS_HEADER_BYTES + size_bytes,
        "the volume's LUKS header does not have {LUKS_HEADER_BYTES} bytes, or the volume has just grown"
    );
    let length = PROBED_BYTES.min(size_bytes);
    for start in [size_bytes - length, 0] {
        let ciphertext = read_uncached(device, LUKS_HEADER_BYTES + start, length as usize)?;
        let blocks = (start..).step_by(BLOCK_BYTES).zip(ciphertext.chunks(BLOCK_BYTES));
        for (offset, block) in blocks.filter(|(offset, block)| *offset > 0 && is_zero(block)) {
            file.write_all_at(block, offset)?;
        }
        file.sync_all()?;
    }
    file.write_all_at(&[0; BLOCK_BYTES], 0)?;
    Ok(file.sync_all()?)
}

/// Makes `mapping` as large as its device allows.
pub fn grow_mapping(mapping: &Path) -> Result<()> {
    run_checked(build_command("cryptsetup").arg("resize").arg(mapping))
}

/// Removes the mappings of the volume `uuid`, and with them its key from the kernel.
pub fn close_mappings(uuid: Uuid) -> Result<()> {
    let entries = match fs::read_dir(MAPPING_DIRECTORY) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    let prefix = format_mapping_prefix(uuid);
    for entry in entries {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&prefix) {
            // `cryptsetup close` would read the device, which may be gone. A leftover file has no mapping to remove.
            let result =
                run_checked(build_command("dmsetup").args(["remove", "--retry"]).arg(entry.file_name()));
            run_program(build_command("dmsetup").arg("mknodes").arg(entry.file_name()), |_| true)?;
            if entry.path().exists() {
                result?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::mounts::tests::LoopDevice;
    use super::*;

    fn parse_secret(encrypted: Option<&str>, passphrase: Option<&str>) -> Result<Option<String>, Status> {
        let build_map = |key: &str, value: Option<&str>| {
            value.map(|value| (key.into(), value.into())).into_iter().collect()
        };
        match Encryption::parse(&build_map("encrypted", encrypted), &build_map(PASSPHRASE_KEY, passphrase))? {
            Encryption::Luks(passphrase) => {
                Ok(Some(passphrase.map(|passphrase| passphrase.0).unwrap_or_default()))
            }
            Encryption::None => Ok(None),
        }
    }

    #[test]
    fn passphrase_from_a_file_equals_the_typed_one_and_is_never_ignored() {
        for text in [" pass word ", " pass word \n", "\u{feff} pass word \r\n"] {
            assert_eq!(parse_secret(Some("true"), Some(text)).unwrap().unwrap(), " pass word ");
        }
        assert_eq!(parse_secret(None, None).unwrap(), None);
        let error = parse_secret(None, Some("secret-text")).unwrap_err();
        assert!(error.message().contains("encrypted") && !error.message().contains("secret-text"));
        assert!(parse_secret(Some("true"), Some(&"x".repeat(4097))).is_err());
    }

    #[test]
    #[ignore = "needs root"]
    fn privileged_device_whose_header_is_lost_is_not_formatted() {
        let device = LoopDevice::create();
        let file = File::options().write(true).open(&device.path).unwrap();
        file.write_all_at(&[7; BLOCK_BYTES], LUKS_HEADER_BYTES).and_then(|()| file.sync_all()).unwrap();
        let error = write_header(&device.path, &Passphrase("secret".into())).unwrap_err();
        assert!(error.to_string().contains("is not formatted"), "{error}");
        assert!(is_zero(&read_uncached(&device.path, 0, LUKS_HEADER_BYTES as usize).unwrap()));
    }

    /// A second device stands in for the mapping, and has ones wherever that would decrypt something.
    #[test]
    #[ignore = "needs root"]
    fn privileged_only_unwritten_blocks_are_zeroed_and_only_before_the_first_is_written() {
        let (device, mapping) = (LoopDevice::create(), LoopDevice::create());
        device.grow_image((320 << 20) + LUKS_HEADER_BYTES);
        let write_blocks = |device: &LoopDevice, offset: u64, block_count: usize| {
            let file = File::options().write(true).open(&device.path).unwrap();
            file.write_all_at(&vec![1; block_count * BLOCK_BYTES], offset)
                .and_then(|()| file.sync_all())
                .unwrap();
        };
        let list_zeroed_blocks = || {
            write_blocks(&mapping, 0, 3);
            zero_unwritten_blocks(&device.path, &mapping.path).unwrap();
            Vec::from_iter(
                read_uncached(&mapping.path, 0, 3 * BLOCK_BYTES).unwrap().chunks(BLOCK_BYTES).map(is_zero),
            )
        };
        write_blocks(&device, LUKS_HEADER_BYTES + BLOCK_BYTES as u64, 1);
        assert_eq!(list_zeroed_blocks(), [true, false, true]);
        write_blocks(&device, LUKS_HEADER_BYTES, 1);
        assert_eq!(list_zeroed_blocks(), [false; 3]);
    }
}
