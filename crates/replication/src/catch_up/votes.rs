//! Compares copies that may contain a misplaced block, because they have only the CRC-32C of release 0.2.0.
//!
//! Installing a block gives it a new checksum, which would certify a wrong one. So the in-sync members are asked until
//! two agree. A block on which the members disagree without such a pair is corrupt.

use voldrain_storage::{Extent, ExtentContent, ScanResult};
use voldrain_types::{BLOCK_SIZE, ReplicaId, SequenceNumber};

/// The replies of different sources for the same first block.
#[derive(Default)]
pub(super) struct Votes {
    first_block: u64,
    results: Vec<(ReplicaId, ScanResult)>,
}

pub(super) fn iter_data_blocks(extent: &Extent) -> impl Iterator<Item = (u64, &[u8])> {
    let data = match &extent.content {
        ExtentContent::Data(data) => &data[..],
        _ => &[],
    };
    extent.blocks.clone().zip(data.chunks(BLOCK_SIZE))
}

/// Returns the data that `result` has for the write `stamp` of `block`.
pub(super) fn find_write(result: &ScanResult, block: u64, stamp: SequenceNumber) -> Option<&[u8]> {
    let extent = result.find_extent(block).filter(|extent| extent.stamp == stamp)?;
    iter_data_blocks(extent).nth((block - extent.blocks.start) as usize).map(|(_, data)| data)
}

fn is_corrupt(result: &ScanResult, block: u64) -> bool {
    result.find_extent(block).is_some_and(|extent| extent.content == ExtentContent::Corrupt)
}

/// Ends `result` before `end`.
pub(super) fn truncate_result(result: &mut ScanResult, end: u64) {
    result.next_block = end;
    result.extents.retain(|extent| extent.blocks.start < end);
    if let Some(last) = result.extents.last_mut() {
        last.blocks.end = last.blocks.end.min(end);
        if let ExtentContent::Data(data) = &mut last.content {
            data.truncate((last.blocks.end - last.blocks.start) as usize * BLOCK_SIZE);
        }
    }
}

impl Votes {
    /// Records `result`, and reduces it to the prefix that another source confirms. A disputed block ends that prefix as
    /// `Corrupt`. Returns false if no other source has voted on `first_block` yet. A corrupt copy is no vote, and needs none.
    pub fn compare_result(&mut self, source: ReplicaId, first_block: u64, result: &mut ScanResult) -> bool {
        if self.first_block != first_block {
            *self = Self { first_block, results: Vec::new() };
        }
        self.results.retain(|(voter, _)| *voter != source);
        self.results.push((source, result.clone()));
        let others = &self.results[..self.results.len() - 1];
        let Some(end) = others.iter().map(|(_, other)| other.next_block).max() else {
            return is_corrupt(result, first_block);
        };
        truncate_result(result, end.min(result.next_block));
        let has_vote = |block: u64| {
            others.iter().any(|(_, other)| block < other.next_block && !is_corrupt(other, block))
        };
        let unconfirmed_block = (result.extents.iter().flat_map(iter_data_blocks))
            .map(|(block, _)| block)
            .find(|block| *block != first_block && !has_vote(*block));
        unconfirmed_block.into_iter().for_each(|block| truncate_result(result, block));
        let disputed = result.extents.iter().find_map(|extent| {
            let is_disputed = |(block, data): &(u64, &[u8])| {
                let mut copies =
                    others.iter().filter_map(|(_, other)| find_write(other, *block, extent.stamp)).peekable();
                copies.peek().is_some() && copies.all(|copy| copy != *data)
            };
            iter_data_blocks(extent).find(is_disputed).map(|(block, _)| (block, extent.stamp))
        });
        if let Some((block, stamp)) = disputed {
            tracing::warn!(replica = %source, block, "replicas have different data with the same checksum");
            truncate_result(result, block);
            result.next_block = block + 1;
            result.extents.push(Extent { blocks: block..block + 1, stamp, content: ExtentContent::Corrupt });
        }
        has_vote(first_block) || is_corrupt(result, first_block)
    }
}
