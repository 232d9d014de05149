//! Reads the source of an import as segments. The holes of a file are not read.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use rustix::fs::OFlags;
use rustix::io::Errno;
use tokio::sync::mpsc;
use voldrain_types::BLOCK_SIZE;

use super::CHUNK_BYTES;
use super::segments::{Segment, split_chunk};

/// Zeros are sent in segments of at most this size, so that they proceed in parallel and show progress.
const MAX_ZERO_SEGMENT_BYTES: u64 = 256 << 20;

/// The first bytes of files that users mistake for raw images, each with its format and remedy.
const FOREIGN_FORMATS: [(&[u8], &str, &str); 7] = [
    (b"QFI\xfb", "a qcow2 image", CONVERSION_REMEDY),
    (b"KDMV", "a VMDK image", CONVERSION_REMEDY),
    (b"vhdxfile", "a VHDX image", CONVERSION_REMEDY),
    (b"conectix", "a VHD image", CONVERSION_REMEDY),
    (b"\x1f\x8b\x08", "a gzip file", DECOMPRESSION_REMEDY),
    (b"\xfd7zXZ\x00", "an xz file", DECOMPRESSION_REMEDY),
    (b"\x28\xb5\x2f\xfd", "a zstd file", DECOMPRESSION_REMEDY),
];
const CONVERSION_REMEDY: &str = "convert it with `qemu-img convert -O raw`";
const DECOMPRESSION_REMEDY: &str = "decompress it into `voldrain import VOLUME -`";

/// Opens a block device exclusively, which Linux refuses while it is mounted.
pub fn open_device(path: &Path, is_writable: bool) -> Result<File> {
    let flags = OFlags::EXCL.bits() as i32;
    let result = File::options().read(true).write(is_writable).custom_flags(flags).open(path);
    result.with_context(|| format!("cannot open {} exclusively; it must not be mounted", path.display()))
}

pub struct Image {
    file: File,
    metadata: std::fs::Metadata,
    /// `None` for a pipe.
    pub size_bytes: Option<u64>,
    /// Whether `file` is a regular file whose offsets equal those of the image.
    can_skip_holes: bool,
    first_chunk: Option<Vec<u8>>,
}

impl Image {
    /// Unless `is_raw`, it refuses a file in one of `FOREIGN_FORMATS`.
    pub fn open(path: &Path, is_raw: bool) -> Result<Self> {
        let name = path.display();
        let mut file = match path.metadata() {
            _ if path.as_os_str() == "-" => File::from(std::io::stdin().as_fd().try_clone_to_owned()?),
            Ok(metadata) if metadata.file_type().is_block_device() => open_device(path, false)?,
            _ => File::open(path).with_context(|| format!("cannot open {name}"))?,
        };
        let metadata = file.metadata()?;
        let is_device = metadata.file_type().is_block_device();
        let (mut size_bytes, mut can_skip_holes) = (None, false);
        if is_device || metadata.is_file() {
            // Another program may have consumed the start of stdin, such as a header.
            let start_offset = file.stream_position()?;
            size_bytes = Some(file.seek(SeekFrom::End(0))?.saturating_sub(start_offset));
            file.seek(SeekFrom::Start(start_offset))?;
            can_skip_holes = metadata.is_file() && start_offset == 0;
        }
        let first_chunk = read_chunk(&mut file).with_context(|| format!("cannot read {name}"))?;
        ensure!(!first_chunk.is_empty(), "{name} is empty");
        if let Some((_, format, remedy)) =
            FOREIGN_FORMATS.iter().find(|(magic, ..)| first_chunk.starts_with(magic))
            && !is_raw
            && !is_device
        {
            bail!("{name} is {format}, expected a raw image; {remedy}, or pass --raw");
        }
        Ok(Self { file, metadata, size_bytes, can_skip_holes, first_chunk: Some(first_chunk) })
    }

    /// Sends the segments in order. The last block is padded with zeros.
    pub fn send_segments(mut self, sender: &mpsc::Sender<Result<Segment>>) -> Result<()> {
        let send = |segment| sender.blocking_send(Ok(segment)).ok().context("the import has ended");
        let send_zeros = |start: u64, end: u64| {
            (start..end).step_by(MAX_ZERO_SEGMENT_BYTES as usize).try_for_each(|offset_bytes| {
                send(Segment::Zeros {
                    offset_bytes,
                    length_bytes: MAX_ZERO_SEGMENT_BYTES.min(end - offset_bytes),
                })
            })
        };
        // Everything from `sent_bytes` to `read_bytes` is zero.
        let (mut sent_bytes, mut read_bytes) = (0, 0);
        loop {
            let next_chunk = self.first_chunk.take().map_or_else(|| read_chunk(&mut self.file), Ok);
            let mut chunk =
                next_chunk.with_context(|| format!("cannot read the image at offset {read_bytes}"))?;
            let is_last = chunk.len() < CHUNK_BYTES;
            chunk.resize(chunk.len().next_multiple_of(BLOCK_SIZE), 0);
            let chunk_offset = read_bytes;
            read_bytes += chunk.len() as u64;
            for segment in split_chunk(chunk_offset, Bytes::from(chunk)) {
                if let Segment::Data { offset_bytes, .. } = segment {
                    send_zeros(sent_bytes, offset_bytes)?;
                    sent_bytes = offset_bytes + segment.get_length();
                    send(segment)?;
                }
            }
            if is_last {
                break;
            }
            read_bytes = self.skip_hole(read_bytes)?;
            if read_bytes - sent_bytes >= MAX_ZERO_SEGMENT_BYTES {
                send_zeros(std::mem::replace(&mut sent_bytes, read_bytes), read_bytes)?;
            }
        }
        send_zeros(sent_bytes, read_bytes)?;
        let metadata = self.file.metadata()?;
        ensure!(
            !metadata.is_file()
                || (metadata.len(), metadata.modified()?) == (self.metadata.len(), self.metadata.modified()?),
            "the image has changed during the import"
        );
        Ok(())
    }

    /// Moves to the first block from `offset_bytes` on that may have data, and returns its offset.
    fn skip_hole(&mut self, offset_bytes: u64) -> Result<u64> {
        if !self.can_skip_holes {
            return Ok(offset_bytes);
        }
        let data_offset = match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(offset_bytes)) {
            Err(Errno::NXIO) => self.metadata.len().max(offset_bytes),
            result => result?,
        };
        Ok(self.file.seek(SeekFrom::Start(data_offset - data_offset % BLOCK_SIZE as u64))?)
    }
}

/// Returns fewer than `CHUNK_BYTES` only at the end of `file`.
fn read_chunk(file: &mut File) -> std::io::Result<Vec<u8>> {
    let mut chunk = Vec::with_capacity(CHUNK_BYTES);
    file.take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
    Ok(chunk)
}
