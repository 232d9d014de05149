//! The history file.
//!
//! An 8-byte magic number and a 32-bit format version are followed by chunks: a 32-bit length, the
//! CRC-32C of the payload, and postcard-encoded pairs of a time increment and an [`Event`]. An empty
//! chunk ends the file and no byte may follow it, so part of a history is never taken for all of it.

use std::io::{self, Read, Write};
use std::time::Duration;

use crate::Event;

const MAGIC: [u8; 8] = *b"VDHISTRY";
const FORMAT_VERSION: u32 = 1;
const CHUNK_BYTES: usize = 256 << 10;
const MAX_CHUNK_BYTES: usize = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("not a voldrain history file")]
    WrongMagic,
    #[error("history format version {0} is not supported; this build reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the history is truncated: its writer did not finish")]
    Truncated,
    #[error("the history chunk at byte offset {0} is corrupt")]
    CorruptChunk(u64),
    #[error("data follows the end marker at byte offset {0}: the file is damaged or concatenated")]
    TrailingData(u64),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for HistoryError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Truncated } else { Self::Io(error) }
    }
}

pub struct HistoryWriter<W> {
    output: W,
    chunk: Vec<u8>,
    previous_time_us: u64,
}

impl<W: Write> HistoryWriter<W> {
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(&MAGIC)?;
        output.write_all(&FORMAT_VERSION.to_le_bytes())?;
        Ok(Self { output, chunk: Vec::new(), previous_time_us: 0 })
    }

    /// Appends `event`. `time` orders it against the events of other files and must not decrease.
    pub fn append_event(&mut self, time: Duration, event: &Event) -> io::Result<()> {
        let increment_us = (time.as_micros() as u64).saturating_sub(self.previous_time_us);
        self.previous_time_us += increment_us;
        postcard::to_io(&(increment_us, event), &mut self.chunk).map_err(io::Error::other)?;
        if self.chunk.len() >= CHUNK_BYTES { self.write_chunk() } else { Ok(()) }
    }

    /// Writes the end marker and returns the output.
    pub fn finish(mut self) -> io::Result<W> {
        if !self.chunk.is_empty() {
            self.write_chunk()?;
        }
        self.write_chunk()?;
        self.output.flush()?;
        Ok(self.output)
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        let header = [self.chunk.len() as u32, crc_fast::crc32_iscsi(&self.chunk)].map(u32::to_le_bytes);
        self.output.write_all(header.as_flattened())?;
        self.output.write_all(&self.chunk)?;
        self.chunk.clear();
        Ok(())
    }
}

pub struct HistoryReader<R> {
    input: R,
    chunk: Vec<u8>,
    consumed_bytes: usize,
    chunk_offset: u64,
    next_chunk_offset: u64,
    time_us: u64,
}

fn read_u32(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes)?;
    Ok(u32::from_le_bytes(bytes))
}

impl<R: Read> HistoryReader<R> {
    pub fn new(mut input: R) -> Result<Self, HistoryError> {
        let mut magic = Vec::new();
        input.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic != MAGIC {
            return Err(HistoryError::WrongMagic);
        }
        let version = read_u32(&mut input)?;
        if version != FORMAT_VERSION {
            return Err(HistoryError::UnsupportedVersion(version));
        }
        Ok(Self {
            input,
            chunk: Vec::new(),
            consumed_bytes: 0,
            chunk_offset: 0,
            next_chunk_offset: 12,
            time_us: 0,
        })
    }

    /// Returns the next event with its time, or `None` at the end marker.
    pub fn read_event(&mut self) -> Result<Option<(Duration, Event)>, HistoryError> {
        if self.consumed_bytes == self.chunk.len() {
            self.read_chunk()?;
            if self.chunk.is_empty() {
                // A range of zeros reads as an end marker too.
                let has_trailing_data = self.input.by_ref().take(1).read_to_end(&mut Vec::new())? > 0;
                return if has_trailing_data {
                    Err(HistoryError::TrailingData(self.chunk_offset))
                } else {
                    Ok(None)
                };
            }
        }
        let ((increment_us, event), remainder) =
            postcard::take_from_bytes::<(u64, Event)>(&self.chunk[self.consumed_bytes..])
                .map_err(|_| HistoryError::CorruptChunk(self.chunk_offset))?;
        self.consumed_bytes = self.chunk.len() - remainder.len();
        self.time_us = self.time_us.saturating_add(increment_us);
        Ok(Some((Duration::from_micros(self.time_us), event)))
    }

    fn read_chunk(&mut self) -> Result<(), HistoryError> {
        self.chunk_offset = self.next_chunk_offset;
        let length_bytes = read_u32(&mut self.input)? as usize;
        let checksum = read_u32(&mut self.input)?;
        if length_bytes > MAX_CHUNK_BYTES {
            return Err(HistoryError::CorruptChunk(self.chunk_offset));
        }
        self.chunk.resize(length_bytes, 0);
        self.consumed_bytes = 0;
        self.input.read_exact(&mut self.chunk)?;
        if crc_fast::crc32_iscsi(&self.chunk) != checksum {
            return Err(HistoryError::CorruptChunk(self.chunk_offset));
        }
        self.next_chunk_offset += 8 + length_bytes as u64;
        Ok(())
    }
}
