//! Block contents that identify the write, the volume and the address in every word.

use crate::history::ZERO_VALUE;

fn generate_words(address: u64, value: u64) -> impl Iterator<Item = u64> {
    let step = (value ^ address.rotate_left(32)).wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
    [value, address].into_iter().chain((2u64..).map(move |index| step.wrapping_mul(index)))
}

pub fn encode_block(block: &mut [u8], address: u64, value: u64) {
    for (bytes, word) in block.as_chunks_mut().0.iter_mut().zip(generate_words(address, value)) {
        *bytes = word.to_le_bytes();
    }
}

/// Returns the value of the write that produced `block`, or an error if no single write did.
pub fn decode_block(block: &[u8], address: u64) -> Result<u64, String> {
    let words = block.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
    let value = words.clone().next().unwrap_or_default();
    let mismatch_index = match value {
        ZERO_VALUE => words.clone().position(|word| word != 0),
        _ => words
            .clone()
            .zip(generate_words(address, value))
            .position(|(actual, expected)| actual != expected),
    };
    match mismatch_index {
        None => Ok(value),
        Some(index) => Err(format!("word {index} does not belong to value {value} at address {address:#x}")),
    }
}

/// Whether `page` is an intact 4 KiB block of any volume, or begins with an intact 512-byte one.
pub fn is_volume_data(page: &[u8; 4096]) -> bool {
    decode_block(&page[..512], u64::from_le_bytes(page.as_chunks().0[1]))
        .is_ok_and(|value| value != ZERO_VALUE)
}

/// Lists the indexes of the intact 4 KiB blocks in `bytes` that belong to the volume with `tag`.
pub fn find_blocks(bytes: &[u8], tag: u32) -> impl Iterator<Item = usize> {
    find_block_values(bytes, tag).map(|(block_index, _)| block_index)
}

/// Like `find_blocks`, with the value of each block.
pub fn find_block_values(bytes: &[u8], tag: u32) -> impl Iterator<Item = (usize, u64)> {
    // The tag is the upper half of the address, which is a block's second word.
    let tag_offsets: Vec<_> = memchr::memmem::find_iter(bytes, &tag.to_le_bytes()).collect();
    tag_offsets.into_iter().filter_map(|tag_offset| {
        let block = bytes.get(tag_offset.checked_sub(12)?..)?.get(..4096)?;
        let address = u64::from_le_bytes(*block[8..].first_chunk()?);
        decode_block(block, address).ok().map(|value| (address as u32 as usize, value))
    })
}

#[test]
fn finds_only_intact_blocks_of_the_volume() {
    let mut bytes = vec![0; 3 + 3 * 4096];
    for (block, address) in
        bytes[3..].chunks_mut(4096).zip([0xABCD_0000_0005, 0xDCBA_0000_0006, 0xABCD_0000_0007])
    {
        encode_block(block, address, 1);
    }
    assert_eq!(find_blocks(&bytes, 0xABCD).collect::<Vec<_>>(), [5, 7]);
    bytes[100] ^= 1;
    assert_eq!(find_blocks(&bytes, 0xABCD).collect::<Vec<_>>(), [7]);
}

#[test]
fn rejects_torn_and_misplaced_blocks() {
    let (mut block, mut other_block) = ([0; 512], [0; 512]);
    assert_eq!(decode_block(&block, 7), Ok(ZERO_VALUE));
    encode_block(&mut block, 7, 1);
    encode_block(&mut other_block, 7, 2);
    assert_eq!(decode_block(&block, 7), Ok(1));
    assert!(decode_block(&block, 8).is_err());
    block[504..].copy_from_slice(&other_block[504..]);
    assert!(decode_block(&block, 7).is_err());
}
