//! Compares what the replicas hold for their snapshots, in the blocks that have an older version on any of them.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_storage::{Extent, ExtentContent};
use voldrain_types::{SequenceNumber, VerifyReport};

use crate::message::ScanReply;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Zeros,
    Hash(u32),
    Corrupt,
}

/// Returns what the snapshot `sequence` has in `block`, of which `versions` has all versions.
fn find_content(versions: &[&Extent], block: u64, sequence: SequenceNumber) -> Content {
    let version = versions.iter().filter(|extent| extent.stamp <= sequence).max_by_key(|extent| extent.stamp);
    match version.map(|extent| (&extent.content, (block - extent.blocks.start) as usize)) {
        Some((ExtentContent::Checksums(hashes), index)) => {
            hashes.get(index).map_or(Content::Corrupt, |hash| Content::Hash(*hash))
        }
        Some((ExtentContent::Corrupt | ExtentContent::Data(_) | ExtentContent::Omitted, _)) => {
            Content::Corrupt
        }
        Some((ExtentContent::Zeros, _)) | None => Content::Zeros,
    }
}

/// Returns the versions that `reply` has of each of `blocks`.
fn index_versions<'a>(reply: &'a ScanReply, blocks: &BTreeSet<u64>) -> BTreeMap<u64, Vec<&'a Extent>> {
    let mut versions = BTreeMap::from_iter(blocks.iter().map(|block| (*block, Vec::new())));
    for extent in reply.result.extents.iter().chain(&reply.result.older_versions.extents) {
        let blocks = extent.blocks.start..extent.blocks.end.max(extent.blocks.start);
        versions.range_mut(blocks).for_each(|(_, extents)| extents.push(extent));
    }
    versions
}

/// Adds the bad blocks below `end` to `report`. All replicas have committed `round_sequence`.
pub(super) fn compare_snapshots(
    replies: &[&ScanReply],
    round_sequence: SequenceNumber,
    end: u64,
    report: &mut VerifyReport,
) {
    // A replica may lack the versions of a snapshot that the source of a copy had deleted.
    let replies = Vec::from_iter(replies.iter().copied().filter(|reply| reply.source_positions.is_empty()));
    let Some(first_reply) = replies.first() else { return };
    let mut snapshots = first_reply.snapshots.retained.clone();
    snapshots.retain(|sequence| {
        *sequence <= round_sequence && replies.iter().all(|reply| reply.snapshots.retained.contains(sequence))
    });
    let older_versions =
        replies.iter().map(|reply| &reply.result.older_versions).filter(|_| !snapshots.is_empty());
    let ranges = older_versions.flat_map(|versions| {
        let extents = versions.extents.iter().filter(|extent| extent.content != ExtentContent::Zeros);
        // A lost range counts as one block, because it may cover any number of unwritten ones.
        let lost_ranges = versions.losses.iter().map(|lost| lost.blocks.start..lost.blocks.start + 1);
        extents.map(|extent| extent.blocks.clone()).chain(lost_ranges)
    });
    let blocks = BTreeSet::from_iter(ranges.flat_map(|blocks| blocks.start..blocks.end.min(end)));
    let versions = Vec::from_iter(replies.iter().map(|reply| index_versions(reply, &blocks)));
    for block in blocks {
        let list_contents = |(reply, versions): (&&ScanReply, &BTreeMap<u64, Vec<&Extent>>)| {
            let is_lost = reply.result.older_versions.losses.iter().any(|lost| lost.blocks.contains(&block));
            let contents = Vec::from_iter(
                snapshots.iter().map(|sequence| find_content(&versions[&block], block, *sequence)),
            );
            (!is_lost && !contents.contains(&Content::Corrupt)).then_some(contents)
        };
        let contents = Vec::from_iter(replies.iter().zip(&versions).map(list_contents));
        if contents.contains(&None) {
            report.corrupt_block_count += 1;
            let has_read_error = replies.iter().any(|reply| reply.result.has_read_error);
            report.unrepairable_block_count +=
                u64::from(contents.iter().all(Option::is_none) && !has_read_error);
        } else if contents.iter().any(|other| *other != contents[0]) {
            report.mismatched_block_count += 1;
        } else {
            continue;
        }
        report.first_bad_block = Some(report.first_bad_block.map_or(block, |first| first.min(block)));
    }
}
