//! The requests that a host accepts, and their limits.

use bytes::Bytes;

use crate::{Error, VolumeInfo};

/// The range of the 16-bit, zero-based block count of Read, Write and Write Zeroes.
const MAX_BLOCKS_PER_COMMAND: u64 = 1 << 16;

/// One request on a volume. Offsets and lengths are multiples of the volume's block size.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the field names give their meaning and unit")]
pub enum Operation {
    Read { offset_bytes: u64, length_bytes: u64 },
    Write { offset_bytes: u64, data: Bytes },
    WriteZeroes { offset_bytes: u64, length_bytes: u64 },
    Deallocate { offset_bytes: u64, length_bytes: u64 },
}

impl Operation {
    /// Returns the start of the affected range.
    pub fn get_offset_bytes(&self) -> u64 {
        let (Self::Read { offset_bytes, .. }
        | Self::Write { offset_bytes, .. }
        | Self::WriteZeroes { offset_bytes, .. }
        | Self::Deallocate { offset_bytes, .. }) = self;
        *offset_bytes
    }

    /// Returns the length of the affected range.
    pub fn get_length_bytes(&self) -> u64 {
        match self {
            Self::Write { data, .. } => data.len() as u64,
            Self::Read { length_bytes, .. }
            | Self::WriteZeroes { length_bytes, .. }
            | Self::Deallocate { length_bytes, .. } => *length_bytes,
        }
    }

    /// Returns the longest range that one command of this kind covers on `volume`.
    pub fn get_max_length_bytes(&self, volume: &VolumeInfo) -> u64 {
        match self {
            Self::Read { .. } | Self::Write { .. } => volume.max_transfer_bytes.into(),
            _ => MAX_BLOCKS_PER_COMMAND * u64::from(volume.block_size),
        }
    }

    /// Returns the number of payload bytes that cross the network.
    pub(crate) fn get_transfer_bytes(&self) -> usize {
        match self {
            Self::Read { .. } | Self::Write { .. } => self.get_length_bytes() as usize,
            _ => 0,
        }
    }

    pub(crate) fn check_range(&self, volume: &VolumeInfo) -> Result<(), Error> {
        let (offset_bytes, length_bytes) = (self.get_offset_bytes(), self.get_length_bytes());
        let VolumeInfo { block_size, size_bytes, .. } = *volume;
        if !(offset_bytes | length_bytes).is_multiple_of(block_size.into()) {
            return Err(Error::Misaligned { offset_bytes, length_bytes, block_size });
        }
        if offset_bytes.checked_add(length_bytes).is_none_or(|end| end > size_bytes) {
            return Err(Error::OutOfRange { offset_bytes, length_bytes, size_bytes });
        }
        Ok(())
    }

    /// Returns the same operation on `length_bytes` from `start_bytes` within this one's range.
    pub(crate) fn slice(&self, start_bytes: u64, length_bytes: u64) -> Self {
        let offset_bytes = self.get_offset_bytes() + start_bytes;
        match self {
            Self::Read { .. } => Self::Read { offset_bytes, length_bytes },
            Self::Write { data, .. } => {
                let data = data.slice(start_bytes as usize..(start_bytes + length_bytes) as usize);
                Self::Write { offset_bytes, data }
            }
            Self::WriteZeroes { .. } => Self::WriteZeroes { offset_bytes, length_bytes },
            Self::Deallocate { .. } => Self::Deallocate { offset_bytes, length_bytes },
        }
    }
}
