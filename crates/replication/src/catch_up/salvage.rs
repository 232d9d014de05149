//! Fills the gaps of a salvage's target with every block that any other member has.
//!
//! No member covers those gaps, so each is scanned in turn and the highest stamp wins. The target then
//! has every write that any member has, so a member that copies from it becomes identical to it.
//!
//! A block whose stamp is lost with its map page may have had any stamp that its member had. Unless other members cover
//! all of those, the block is installed as corrupt with the highest, so that no earlier write takes its place.

use std::time::Duration;

use voldrain_storage::{ALL_BLOCKS, Extent, ExtentContent, LogIndex, Record, ScanMode, ScanResult};
use voldrain_types::{Position, ReplicaId, SequenceNumber, Timestamp, VolumeRecord};

use super::{CopyJob, CopyStart};
use crate::block_source::{CopyEnv, CopyOptions};
use crate::context::Context;
use crate::message::{ScanReply, ScanRequest};
use crate::replica::Replica;

/// The size of the extents in which blocks with lost stamps are installed.
const LOST_EXTENT_BLOCK_COUNT: u64 = 256;

/// How long a scan that meets a read error is repeated, before its blocks count as corrupt.
const READ_ERROR_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Salvage {
    /// The end of the gaps that this salvage fills.
    pub gap_end: Position,
    /// See `CatchUp::last_copies`.
    last_copies: Vec<(ReplicaId, SequenceNumber)>,
    finished_sources: Vec<ReplicaId>,
    /// The source that is being scanned, and its next block.
    cursor: Option<(ReplicaId, u64)>,
    /// The scan whose reply has yet to arrive.
    pub pending_tag: Option<u64>,
    /// When a scan of the current source first met a read error.
    first_read_error_at: Option<Timestamp>,
    /// Since when every scan from the cursor has met a read error that may lose a write.
    critical_error_since: Option<Timestamp>,
}

impl Salvage {
    pub fn new(gap_end: Position, last_copies: Vec<(ReplicaId, SequenceNumber)>) -> Self {
        Self {
            gap_end,
            last_copies,
            finished_sources: Vec::new(),
            cursor: None,
            pending_tag: None,
            first_read_error_at: None,
            critical_error_since: None,
        }
    }

    /// Requests the next scan and returns its tag. Once every member is scanned, discards the gaps instead.
    fn request_scan(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &mut Replica,
        max_bytes: usize,
    ) -> Option<u64> {
        let state = replica.get_state(context)?;
        // The target's own lost stamps come first, because any copy would replace them.
        let pending = record.members.iter().filter(|member| !self.finished_sources.contains(&member.replica));
        let Some(source) = pending.min_by_key(|member| member.replica != replica.id) else {
            replica.discard_gaps(context);
            replica.check_completion(context);
            return None;
        };
        let first_block = self.cursor.filter(|(id, _)| *id == source.replica).map_or(0, |(_, block)| block);
        let mode = if source.replica == replica.id {
            ScanMode::Changes { after: SequenceNumber(0), through: SequenceNumber(0) }
        } else {
            let after = state.gaps.iter().map(|gap| gap.after).min()?;
            ScanMode::Changes { after, through: self.gap_end.sequence }
        };
        let scan = ScanRequest {
            blocks: first_block..ALL_BLOCKS.end,
            mode,
            known_committed: self.gap_end,
            max_bytes: max_bytes as u32,
            prefers_hashes: false,
            is_deferrable: false,
            is_immediate: false,
            accepts_holes: true,
        };
        self.cursor = Some((source.replica, first_block));
        self.pending_tag =
            Some(context.request_scan(record.id, record.epoch.max(state.fenced_epoch), source, scan));
        self.pending_tag
    }

    /// Whether `result` shows an unreadable map page of `target`, and another full member could run the salvage. That
    /// member could not copy the page's blocks from here, and a copy into the page would fail `target` at each start.
    fn awaits_own_page(&self, record: &VolumeRecord, target: ReplicaId, result: &ScanResult) -> bool {
        result.has_read_error
            && self.cursor.is_some_and(|(source, _)| source == target)
            && record.members.iter().any(|member| member.is_full() && member.replica != target)
    }

    /// Whether the scan that returned `result` must be repeated, because its corrupt blocks may be intact. Unreadable
    /// data keeps its stamp, so all such blocks of a source share one timeout, unless it is among `last_copies`.
    fn needs_retry(&mut self, now: Timestamp, result: &ScanResult) -> bool {
        let is_last_copy = self
            .last_copies
            .iter()
            .any(|(replica, _)| self.cursor.is_some_and(|(source, _)| source == *replica));
        let has_lost_stamp = result
            .extents
            .iter()
            .any(|extent| extent.content == ExtentContent::Corrupt && extent.stamp.0 == 0);
        let may_lose_write = result.has_read_error && (has_lost_stamp || is_last_copy);
        self.critical_error_since = may_lose_write.then(|| self.critical_error_since.unwrap_or(now));
        let start = result.has_read_error.then(|| *self.first_read_error_at.get_or_insert(now));
        self.critical_error_since.or(start).is_some_and(|start| now < start + READ_ERROR_TIMEOUT)
    }

    fn install_result(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        result: ScanResult,
    ) -> LogIndex {
        let (source, _) = self.cursor.expect("a scan was requested");
        (self.cursor, self.critical_error_since) = (Some((source, result.next_block)), None);
        if result.next_block == ALL_BLOCKS.end {
            self.finished_sources.push(source);
            self.first_read_error_at = None;
        }
        let lost_stamp = match self.last_copies.iter().find(|(member, _)| *member == source) {
            // Writeback waits for a page that may be intact.
            _ if source == replica.id && result.has_read_error => None,
            Some((_, max_stamp)) => Some(*max_stamp),
            // Every write replaces this stamp. Other members can copy a corrupt block only if it has one.
            None => (source == replica.id).then_some(SequenceNumber(1)),
        };
        let mut extents = Vec::new();
        for extent in result.extents {
            context.statistics.catch_up_bytes += extent.get_data_length() as u64;
            match extent.content {
                ExtentContent::Corrupt if extent.stamp.0 == 0 => {
                    let Some(stamp) = lost_stamp else { continue };
                    for start in extent.blocks.clone().step_by(LOST_EXTENT_BLOCK_COUNT as usize) {
                        let blocks = start..extent.blocks.end.min(start + LOST_EXTENT_BLOCK_COUNT);
                        extents.push(Extent { blocks, stamp, content: ExtentContent::Corrupt });
                    }
                }
                ExtentContent::Corrupt => extents.extend(
                    extent.blocks.clone().map(|block| Extent { blocks: block..block + 1, ..extent.clone() }),
                ),
                _ => extents.push(extent),
            }
        }
        replica.submit(context, Record::Install { extents, progress: None, source: None })
    }
}

impl CopyJob for Salvage {
    fn start_copy(&mut self, env: &mut CopyEnv, options: CopyOptions) -> CopyStart {
        let tag = self.request_scan(env.context, env.record, env.replica, options.max_bytes);
        tag.map_or(CopyStart::Idle, |tag| CopyStart::Requested { tag })
    }

    fn handle_reply(&mut self, env: &mut CopyEnv, _: u64, reply: Option<ScanReply>) -> Option<LogIndex> {
        self.pending_tag = None;
        let ScanReply { mut result, snapshots, .. } = reply?;
        let is_usable = !self.awaits_own_page(env.record, env.replica.id, &result)
            && !self.needs_retry(env.context.now, &result);
        is_usable.then(|| {
            env.replica.install_older_versions(env.context, &mut result, &snapshots);
            self.install_result(env.context, env.replica, result)
        })
    }
}
