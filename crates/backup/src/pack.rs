//! The contents of a pack: ascending extents, each with a header of three little-endian 32-bit numbers.
//!
//! They are the distance of its first block from that of the pack, its number of blocks, and 1 if their data follows or 0
//! if they are zeros.

use bytes::{Buf, Bytes};
use voldrain_storage::{Extent, ExtentContent};
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use crate::envelope::ObjectWriter;
use crate::manifest::Pack;

const HEADER_BYTES: usize = 12;

/// Returns the size of the contents if each block is an extent.
pub(crate) fn get_max_pack_bytes(pack: &Pack) -> usize {
    pack.data_block_count as usize * BLOCK_SIZE + (pack.end_block - pack.first_block) as usize * HEADER_BYTES
}

/// `extent` lies in `pack`, and is data or zeros.
pub(crate) fn append_extent(writer: &mut ObjectWriter, pack: &Pack, extent: &Extent) {
    let (start, end) = (extent.blocks.start, extent.blocks.end);
    let has_data = matches!(extent.content, ExtentContent::Data(_));
    let header = [start - pack.first_block, end - start, has_data.into()];
    writer.append_bytes(header.map(|field| (field as u32).to_le_bytes()).as_flattened());
    if let ExtentContent::Data(data) = &extent.content {
        writer.append_bytes(data);
    }
}

/// The extents have the stamp 0.
pub(crate) fn decode_pack(pack: &Pack, mut contents: Bytes) -> Option<Vec<Extent>> {
    let (mut extents, mut next_block) = (Vec::new(), pack.first_block);
    while contents.has_remaining() {
        let start = pack.first_block + u64::from(contents.try_get_u32_le().ok()?);
        let block_count = contents.try_get_u32_le().ok()?;
        let (blocks, length) = (start..start + u64::from(block_count), block_count as usize * BLOCK_SIZE);
        if blocks.start < next_block || blocks.is_empty() || blocks.end > pack.end_block {
            return None;
        }
        let content = match contents.try_get_u32_le().ok()? {
            0 => ExtentContent::Zeros,
            1 if length <= contents.len() => ExtentContent::Data(contents.split_to(length)),
            _ => return None,
        };
        next_block = blocks.end;
        extents.push(Extent { blocks, stamp: SequenceNumber(0), content });
    }
    Some(extents)
}

#[cfg(test)]
mod tests {
    use voldrain_fuzz::{fuzz_parser, mutate_bytes};

    use super::*;

    #[test]
    fn fuzzed_packs_have_whole_ascending_extents_in_their_range() {
        let pack =
            Pack { first_block: 5, end_block: 500, data_block_count: 1, is_whole: false, stored_bytes: 0 };
        let zeros = [0, 2, 0, 7, 300, 0].map(u32::to_le_bytes).concat();
        let data = [[3, 1, 1].map(u32::to_le_bytes).concat(), vec![1; BLOCK_SIZE]].concat();
        fuzz_parser(5000, vec![zeros, data], mutate_bytes, |input| {
            let mut next_block = pack.first_block;
            for Extent { blocks, content, .. } in decode_pack(&pack, input.to_vec().into())? {
                assert!(
                    next_block <= blocks.start && blocks.start < blocks.end && blocks.end <= pack.end_block
                );
                if let ExtentContent::Data(data) = content {
                    assert_eq!(data.len() as u64, (blocks.end - blocks.start) * BLOCK_SIZE as u64);
                }
                next_block = blocks.end;
            }
            Some(input.to_vec())
        });
    }
}
