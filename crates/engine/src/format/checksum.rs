//! Checksums. Data has XXH3. Metadata has CRC-64/NVME, which can also correct one inverted bit.

/// The bit-reversed generator polynomial of CRC-64/NVME.
const REFLECTED_POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;

/// Returns the low 32 bits of XXH3. A CRC would be the same for all blocks that end with their own CRC.
pub fn compute_data_checksum(block: &[u8]) -> u32 {
    twox_hash::XxHash3_64::oneshot(block) as u32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChecksumMatch {
    Xxh3,
    /// Release 0.2.0 wrote the checksum.
    Crc32c,
}

/// Returns how `block` matches `checksum`, if it does.
pub fn match_data_checksum(block: &[u8], checksum: u32) -> Option<ChecksumMatch> {
    if compute_data_checksum(block) == checksum {
        return Some(ChecksumMatch::Xxh3);
    }
    (crc_fast::crc32_iscsi(block) == checksum).then_some(ChecksumMatch::Crc32c)
}

pub fn has_data_checksum(block: &[u8], checksum: u32) -> bool {
    match_data_checksum(block, checksum).is_some()
}

pub fn compute_metadata_checksum(metadata: &[u8]) -> u64 {
    crc_fast::crc64_nvme(metadata)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Integrity {
    Intact,
    /// One bit of the metadata or of its checksum was inverted.
    Corrected,
    Corrupt,
}

/// Checks `metadata`, and corrects it if exactly one bit is inverted. Arbitrary damage to a page passes
/// as such a bit with a probability of 2^-49.
pub fn check_metadata(metadata: &mut [u8], expected_checksum: u64) -> Integrity {
    let syndrome = compute_metadata_checksum(metadata) ^ expected_checksum;
    match syndrome.count_ones() {
        0 => return Integrity::Intact,
        1 => return Integrity::Corrected,
        _ => {}
    }
    // A CRC is linear, so the syndrome of one inverted bit depends only on its distance from the end.
    let mut bit_syndrome = REFLECTED_POLYNOMIAL;
    for bit_index in (0..metadata.len() * 8).rev() {
        if bit_syndrome == syndrome {
            metadata[bit_index / 8] ^= 1 << (bit_index % 8);
            return Integrity::Corrected;
        }
        bit_syndrome = (bit_syndrome >> 1) ^ ((bit_syndrome & 1) * REFLECTED_POLYNOMIAL);
    }
    Integrity::Corrupt
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_checksum_of_release_0_2_0_is_accepted() {
        assert!(has_data_checksum(b"123456789", 0xe306_9283));
        assert!(!has_data_checksum(b"123456780", 0xe306_9283));
    }

    #[test]
    fn one_inverted_bit_is_corrected_and_two_are_detected() {
        let original: Vec<u8> = (0..4096_u32).map(|index| (index * 31 % 251) as u8).collect();
        let checksum = compute_metadata_checksum(&original);
        for bit_index in (0..4096 * 8).step_by(97).chain([4096 * 8 - 1]) {
            let mut page = original.clone();
            page[bit_index / 8] ^= 1 << (bit_index % 8);
            let mut twice_damaged = page.clone();
            assert_eq!(check_metadata(&mut page, checksum), Integrity::Corrected);
            assert_eq!(page, original);
            twice_damaged[(bit_index / 8 + 5) % 4096] ^= 4;
            assert_eq!(check_metadata(&mut twice_damaged, checksum), Integrity::Corrupt);
        }
    }
}
