//! Self-describing blocks.
//!
//! A block is little-endian 64-bit words: volume, block index, write identifier, a checksum of those
//! three, and then a fixed random table XORed with the checksum. Verification regenerates every word,
//! so it detects any corruption or tear, and both directions vectorize.

use crate::{Observation, Observations};

const HEADER_BYTES: usize = 32;
const MAX_BLOCK_BYTES: usize = 4096;

/// The SplitMix64 output function.
const fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

static PAYLOAD_TABLE: [u64; MAX_BLOCK_BYTES / 8] = {
    let mut table = [0; MAX_BLOCK_BYTES / 8];
    let mut index = 0;
    while index < table.len() {
        table[index] = mix_bits(index as u64);
        index += 1;
    }
    table
};

fn compute_checksum(volume: u64, block: u64, write_id: u64) -> u64 {
    mix_bits(mix_bits(mix_bits(volume) ^ block) ^ write_id)
}

fn check_sizes(length_bytes: usize, block_size: usize) {
    assert!(
        (2 * HEADER_BYTES..=MAX_BLOCK_BYTES).contains(&block_size) && block_size.is_multiple_of(8),
        "block_size {block_size} must be a multiple of 8 from 64 to {MAX_BLOCK_BYTES}"
    );
    assert!(
        length_bytes.is_multiple_of(block_size),
        "data length {length_bytes} must be a multiple of block_size {block_size}"
    );
}

/// Generates the data of write `write_id`, which starts at index `first_block` of `volume`.
///
/// # Panics
/// If `block_size` is not a multiple of 8 from 64 to 4096, or does not divide the length of `data`.
pub fn fill_blocks(data: &mut [u8], block_size: usize, volume: u64, first_block: u64, write_id: u64) {
    check_sizes(data.len(), block_size);
    for (block_data, block) in data.chunks_exact_mut(block_size).zip(first_block..) {
        let checksum = compute_checksum(volume, block, write_id);
        let (header, payload) = block_data.as_chunks_mut::<8>().0.split_at_mut(HEADER_BYTES / 8);
        header.copy_from_slice(&[volume, block, write_id, checksum].map(u64::to_le_bytes));
        for (word, pattern) in payload.iter_mut().zip(&PAYLOAD_TABLE) {
            *word = (pattern ^ checksum).to_le_bytes();
        }
    }
}

/// Identifies each block of `data`, which was read from index `first_block` of `volume`.
///
/// # Panics
/// As [`fill_blocks`].
pub fn observe_blocks(data: &[u8], block_size: usize, volume: u64, first_block: u64) -> Observations {
    check_sizes(data.len(), block_size);
    data.chunks_exact(block_size)
        .zip(first_block..)
        .map(|(block_data, block)| observe_block(block_data.as_chunks::<8>().0, volume, block))
        .collect()
}

fn observe_block(words: &[[u8; 8]], expected_volume: u64, expected_block: u64) -> Observation {
    let [volume, block, write_id, checksum] = std::array::from_fn(|index| u64::from_le_bytes(words[index]));
    if checksum != compute_checksum(volume, block, write_id) {
        let set_bits = words.iter().fold(0, |bits, word| bits | u64::from_le_bytes(*word));
        return if set_bits == 0 { Observation::Zeros } else { Observation::Corrupt };
    }
    let differing_bits = words[HEADER_BYTES / 8..]
        .iter()
        .zip(&PAYLOAD_TABLE)
        .fold(0, |bits, (word, pattern)| bits | (u64::from_le_bytes(*word) ^ pattern ^ checksum));
    if differing_bits != 0 {
        Observation::Corrupt
    } else if (volume, block) != (expected_volume, expected_block) {
        Observation::Misplaced { volume, block, write_id }
    } else {
        Observation::Write(write_id)
    }
}
