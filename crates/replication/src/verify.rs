//! Compares a volume's in-sync replicas while it serves I/O.
//!
//! Each round scans the same blocks on every replica. All have committed the round's position, so a
//! block whose stamps are at most that position must be identical everywhere. A block with a higher
//! stamp was overwritten during the round and is skipped.
//!
//! A request is answered only by a comparison that started after it arrived. Requests that arrive
//! during one comparison share the next.

mod snapshots;

use std::collections::BTreeSet;

use voldrain_storage::{Extent, ExtentContent, ScanMode, ScanResult};
use voldrain_types::{BLOCK_SIZE, Member, Position, Role, SequenceNumber, VerifyReport, VolumeRecord};

use self::snapshots::compare_snapshots;
use crate::Output;
use crate::context::Context;
use crate::message::{ScanReply, ScanRequest};

#[derive(Default)]
pub(crate) struct Verification {
    request_ids: Vec<u64>,
    /// The requests that arrived after this comparison started.
    queued_request_ids: Vec<u64>,
    members: Vec<Member>,
    /// Cleared by a queued request, which waits for this comparison.
    is_deferrable: bool,
    next_block: u64,
    round_sequence: SequenceNumber,
    /// The tag and the reply of each member's scan in this round.
    scans: Vec<(u64, Option<ScanReply>)>,
    report: VerifyReport,
}

impl Verification {
    pub fn start(
        context: &mut Context,
        record: &VolumeRecord,
        committed: Position,
        request_ids: Vec<u64>,
        is_deferrable: bool,
    ) -> Self {
        let members: Vec<Member> =
            record.members.iter().filter(|member| member.role == Role::InSync).copied().collect();
        let mut verification = Self { request_ids, is_deferrable, ..Self::new(members) };
        verification.start_round(context, record, committed);
        verification
    }

    /// Starts a comparison of `members` from `first_block` on, for which no request waits.
    pub fn compare_members(
        context: &mut Context,
        record: &VolumeRecord,
        committed: Position,
        members: Vec<Member>,
        first_block: u64,
    ) -> Self {
        let mut verification = Self { next_block: first_block, ..Self::new(members) };
        verification.start_round(context, record, committed);
        verification
    }

    fn new(members: Vec<Member>) -> Self {
        let report = VerifyReport {
            compared_replicas: members.iter().map(|member| member.replica).collect(),
            has_strong_checksums: true,
            ..VerifyReport::default()
        };
        Self { members, report, ..Self::default() }
    }

    /// Returns the first block that has not been compared, and whether an earlier one differs.
    pub fn get_progress(&self) -> (u64, bool) {
        (self.next_block, self.report.mismatched_block_count > 0)
    }

    pub fn has_scan(&self, tag: u64) -> bool {
        self.scans.iter().any(|(scan_tag, _)| *scan_tag == tag)
    }

    pub fn queue_request(&mut self, request_id: u64) {
        self.queued_request_ids.push(request_id);
        self.is_deferrable = false;
    }

    fn start_round(&mut self, context: &mut Context, record: &VolumeRecord, committed: Position) {
        self.round_sequence = committed.sequence;
        let scan = ScanRequest {
            blocks: self.next_block..get_block_count(record),
            mode: ScanMode::Hashes,
            prefers_hashes: false,
            is_deferrable: self.is_deferrable,
            is_immediate: false,
            known_committed: committed,
            accepts_holes: false,
            max_bytes: context.config.copy_bytes as u32,
        };
        let request = |member| (context.request_scan(record.id, record.epoch, member, scan.clone()), None);
        self.scans = self.members.iter().map(request).collect();
    }

    /// Handles the reply to the scan `tag`. Returns the outcome once there is one.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        committed: Position,
        tag: u64,
        reply: Option<ScanReply>,
    ) -> Option<Result<VerifyReport, String>> {
        let index = self.scans.iter().position(|(scan_tag, _)| *scan_tag == tag)?;
        let Some(reply) = reply else {
            return Some(Err(format!("replica {} did not answer the scan", self.members[index].replica)));
        };
        self.scans[index].1 = Some(reply);
        let replies: Vec<&ScanReply> =
            self.scans.iter().map(|(_, reply)| reply.as_ref()).collect::<Option<_>>()?;
        let results = Vec::from_iter(replies.iter().map(|reply| &reply.result));
        let mismatched_blocks;
        (self.next_block, mismatched_blocks) =
            compare_results(&results, self.round_sequence, &mut self.report);
        self.report.has_strong_checksums &=
            results.iter().all(|result| result.has_weak_checksums == Some(false));
        compare_snapshots(&replies, self.round_sequence, self.next_block, &mut self.report);
        if let Some(own_index) = self.members.iter().position(|member| member.node == context.node) {
            let disputed_blocks =
                mismatched_blocks.iter().filter(|block| is_disputed(&results, own_index, **block));
            self.report.disputed_block_count += disputed_blocks.count() as u64;
        }
        if self.next_block >= get_block_count(record) {
            return Some(Ok(self.report.clone()));
        }
        self.start_round(context, record, committed);
        None
    }

    /// Answers the requests of this comparison. Returns the queued requests, which need another one.
    pub fn finish(self, context: &mut Context, result: Result<VerifyReport, String>) -> Vec<u64> {
        for request_id in self.request_ids {
            context.outputs.push_back(Output::VerifyFinished { request_id, result: result.clone() });
        }
        self.queued_request_ids
    }

    /// Fails every request, the queued ones included.
    pub fn abort(mut self, context: &mut Context, reason: &str) {
        self.request_ids.append(&mut self.queued_request_ids);
        self.finish(context, Err(reason.to_owned()));
    }
}

pub(crate) fn get_block_count(record: &VolumeRecord) -> u64 {
    record.size_bytes / BLOCK_SIZE as u64
}

fn find_checksum(result: &ScanResult, block: u64) -> Option<(SequenceNumber, u32)> {
    let Extent { blocks, stamp, content: ExtentContent::Checksums(checksums) } = result.find_extent(block)?
    else {
        return None;
    };
    Some((*stamp, *checksums.get((block - blocks.start) as usize)?))
}

/// Whether `block` may have a weak checksum in `results[own_index]`, and all other copies of the same write differ.
fn is_disputed(results: &[&ScanResult], own_index: usize, block: u64) -> bool {
    let Some(own) = find_checksum(results[own_index], block) else { return false };
    let mut copies = Vec::from_iter(results.iter().filter_map(|result| find_checksum(result, block)));
    copies.retain(|(stamp, _)| *stamp == own.0);
    results[own_index].has_weak_checksums == Some(true)
        && copies.len() > 1
        && copies.iter().filter(|copy| **copy == own).count() == 1
}

/// Adds the blocks that all `results` cover to `report`. Returns the end of those blocks, and the mismatched ones.
fn compare_results(
    results: &[&ScanResult],
    round_sequence: SequenceNumber,
    report: &mut VerifyReport,
) -> (u64, Vec<u64>) {
    let mut mismatched_blocks = Vec::new();
    let end = results.iter().map(|result| result.next_block).min().unwrap_or(u64::MAX);
    let blocks: BTreeSet<u64> = results
        .iter()
        .flat_map(|result| &result.extents)
        .filter(|extent| extent.content != ExtentContent::Zeros)
        .flat_map(|extent| extent.blocks.start..extent.blocks.end.min(end))
        .collect();
    for block in blocks {
        let extents: Vec<Option<&Extent>> = results.iter().map(|result| result.find_extent(block)).collect();
        let get_checksum = |result| find_checksum(result, block).map(|(_, checksum)| checksum);
        let corrupt_count =
            extents.iter().flatten().filter(|extent| extent.content == ExtentContent::Corrupt).count();
        if corrupt_count > 0 {
            report.corrupt_block_count += 1;
            // A block that could not be read may be intact.
            let has_read_error = results.iter().any(|result| result.has_read_error);
            report.unrepairable_block_count += u64::from(corrupt_count == extents.len() && !has_read_error);
        } else if extents.iter().flatten().any(|extent| extent.stamp > round_sequence) {
            continue;
        } else if results.iter().all(|result| get_checksum(result) == get_checksum(results[0])) {
            report.compared_block_count += 1;
            continue;
        } else {
            report.mismatched_block_count += 1;
            mismatched_blocks.push(block);
        }
        report.compared_block_count += 1;
        report.first_bad_block.get_or_insert(block);
    }
    (end, mismatched_blocks)
}
