//! Fills the gaps of a salvage's target with every block that any other member has.
//!
//! No member covers those gaps, so each is scanned in turn and the highest stamp wins. The target then
//! has every write that any member has, so a member that copies from it becomes identical to it.

use voldrain_storage::{ALL_BLOCKS, Extent, ExtentContent, LogIndex, Record, ScanMode, ScanResult};
use voldrain_types::{Member, Position, ReplicaId, VolumeRecord};

use crate::context::Context;
use crate::message::ScanRequest;
use crate::replica::Replica;

pub(super) struct Salvage {
    /// The end of the gaps that this salvage fills.
    pub gap_end: Position,
    finished_sources: Vec<ReplicaId>,
    /// The source that is being scanned, and its next block.
    cursor: Option<(ReplicaId, u64)>,
    /// The scan whose reply has yet to arrive.
    pub pending_tag: Option<u64>,
}

impl Salvage {
    pub fn new(gap_end: Position) -> Self {
        Self { gap_end, finished_sources: Vec::new(), cursor: None, pending_tag: None }
    }

    /// Requests the next scan and returns its tag. Once every member is scanned, discards the gaps instead.
    pub fn advance(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        replica: &mut Replica,
        max_bytes: usize,
    ) -> Option<u64> {
        let state = replica.get_state(context)?;
        let is_pending = |member: &&Member| {
            member.replica != replica.id && !self.finished_sources.contains(&member.replica)
        };
        let Some(source) = record.members.iter().find(is_pending) else {
            replica.discard_gaps(context);
            replica.check_completion(context);
            return None;
        };
        let first_block = self.cursor.filter(|(id, _)| *id == source.replica).map_or(0, |(_, block)| block);
        let scan = ScanRequest {
            blocks: first_block..ALL_BLOCKS.end,
            mode: ScanMode::Changes {
                after: state.gaps.iter().map(|gap| gap.after).min()?,
                through: self.gap_end.sequence,
            },
            known_committed: self.gap_end,
            max_bytes: max_bytes as u32,
            prefers_hashes: false,
            is_deferrable: false,
            accepts_holes: true,
        };
        self.cursor = Some((source.replica, first_block));
        self.pending_tag =
            Some(context.request_scan(record.id, record.epoch.max(state.fenced_epoch), source, scan));
        self.pending_tag
    }

    pub fn install_result(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        result: ScanResult,
    ) -> LogIndex {
        let (source, _) = self.cursor.expect("a scan was requested");
        self.cursor = Some((source, result.next_block));
        self.finished_sources.extend((result.next_block == ALL_BLOCKS.end).then_some(source));
        let mut extents = Vec::new();
        for extent in result.extents {
            context.statistics.catch_up_bytes += extent.get_data_length() as u64;
            match extent.content {
                // Without its stamp the block cannot be ordered against the one that is here.
                ExtentContent::Corrupt if extent.stamp.0 == 0 => {}
                ExtentContent::Corrupt => extents.extend(
                    extent.blocks.clone().map(|block| Extent { blocks: block..block + 1, ..extent.clone() }),
                ),
                _ => extents.push(extent),
            }
        }
        replica.submit(context, Record::Install { extents, progress: None, source: None })
    }
}
