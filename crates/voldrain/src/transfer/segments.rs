//! Splits data into runs of zero blocks and runs of other blocks.

use bytes::Bytes;
use voldrain_types::BLOCK_SIZE;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Segment {
    Data { offset_bytes: u64, data: Bytes },
    Zeros { offset_bytes: u64, length_bytes: u64 },
}

impl Segment {
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Data { data, .. } => data.len() as u64,
            Self::Zeros { length_bytes, .. } => *length_bytes,
        }
    }
}

/// `chunk` starts at `offset_bytes`, and is a multiple of the block size.
pub fn split_chunk(mut offset_bytes: u64, mut chunk: Bytes) -> impl Iterator<Item = Segment> {
    std::iter::from_fn(move || {
        let mut zero_flags = chunk.chunks(BLOCK_SIZE).map(|block| block == [0; BLOCK_SIZE]);
        let is_zero = zero_flags.next()?;
        let block_count = 1 + zero_flags.take_while(|flag| *flag == is_zero).count();
        let data = chunk.split_to(block_count * BLOCK_SIZE);
        let segment = match is_zero {
            true => Segment::Zeros { offset_bytes, length_bytes: data.len() as u64 },
            false => Segment::Data { offset_bytes, data },
        };
        offset_bytes += segment.get_length();
        Some(segment)
    })
}
