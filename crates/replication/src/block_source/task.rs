//! The kinds of copy: what each requests, from which members, and what it accepts of a reply.

use std::ops::Range;

use voldrain_storage::{Extent, ExtentContent, Gap, LostVersions, ScanMode, ScanResult, StampRange};
use voldrain_types::{Member, Position, ReplicaId, Role, SequenceNumber, VolumeRecord};

use super::history::{CorruptWrite, SourceHistory};
use crate::message::{ScanReply, ScanRequest};

#[derive(Clone, Copy)]
pub(crate) enum Task {
    /// Copies the writes above `after` and up to `end`. Several sources may each cover a part of them.
    FillGap { after: SequenceNumber, end: Position },
    /// Copies corrupt blocks from a complete replica that has reached `committed`.
    Repair { committed: Position },
    /// Copies the latest write of one corrupt block from a member that is not in sync, and may lack it.
    RepairWrite { committed: Position, write: CorruptWrite, accepts_holes: bool },
    /// Copies the writes up to `end`, the start of this delta. Its progress is only a block index, so one
    /// source must cover all of them.
    Backfill { end: Position },
}

/// Whether `mode` is that of `Task::Repair` or `Task::RepairWrite`.
pub(crate) fn is_repair_scan(mode: ScanMode) -> bool {
    match mode {
        ScanMode::Changes { after, through } => after.next() == through,
        _ => mode == ScanMode::Contents,
    }
}

impl Task {
    pub fn is_repair(self) -> bool {
        matches!(self, Self::Repair { .. } | Self::RepairWrite { .. })
    }

    /// Whether `member` is a delta that starts after the first missing write, and so can only say that it lacks it.
    pub fn precedes_delta(self, member: &Member) -> bool {
        matches!((self, member.get_delta_start()), (Self::FillGap { after, .. }, Some(start)) if after < start.sequence)
    }

    /// Returns the task with which to ask `source`, given the latest write of the first block if that is corrupt.
    pub(super) fn adapt_to_source(self, source: &Member, write: Option<CorruptWrite>) -> Self {
        match (self, write) {
            (Self::Repair { committed }, Some(write)) if source.role != Role::InSync => {
                Self::RepairWrite { committed, write, accepts_holes: source.role == Role::Syncing }
            }
            _ => self,
        }
    }

    /// Returns the part of `blocks` that `source` may supply. `is_corrupt` says that some source has
    /// reported the first block corrupt.
    pub fn limit_blocks(self, source: &Member, blocks: Range<u64>, is_corrupt: bool) -> Option<Range<u64>> {
        match self {
            // A stale replica's blocks may be older than the delta's, and would replace one whose stamp
            // is unreadable.
            Self::Backfill { .. } if source.role != Role::InSync => {
                is_corrupt.then(|| blocks.start..blocks.start + 1)
            }
            Self::RepairWrite { .. } => Some(blocks.start..blocks.start + 1),
            _ => Some(blocks),
        }
    }

    pub fn build_scan(self, blocks: Range<u64>, max_bytes: usize) -> ScanRequest {
        let (mode, known_committed) = match self {
            Self::FillGap { after, end } => (ScanMode::Changes { after, through: end.sequence }, end),
            Self::Repair { committed } => (ScanMode::Contents, committed),
            Self::RepairWrite { committed, write: CorruptWrite { stamp, .. }, .. } => {
                (ScanMode::Changes { after: SequenceNumber(stamp.0 - 1), through: stamp }, committed)
            }
            Self::Backfill { end } => {
                (ScanMode::Changes { after: SequenceNumber(0), through: end.sequence }, end)
            }
        };
        ScanRequest {
            blocks,
            mode,
            known_committed,
            max_bytes: max_bytes as u32,
            prefers_hashes: false,
            is_deferrable: false,
            is_immediate: false,
            accepts_holes: matches!(self, Self::RepairWrite { accepts_holes: true, .. }),
        }
    }
}

/// A scan whose reply has yet to arrive.
pub(super) struct PendingCopy {
    pub tag: u64,
    pub task: Task,
    pub source: ReplicaId,
    pub destination: ReplicaId,
    pub blocks: Range<u64>,
    pub max_bytes: usize,
}

impl PendingCopy {
    /// Returns the blocks to install and the progress of the gaps, or `None` if `reply` makes no progress.
    pub(super) fn accept_reply(
        &self,
        sources: &mut SourceHistory,
        record: &VolumeRecord,
        reply: ScanReply,
    ) -> Option<(ScanResult, Option<Gap>)> {
        let ScanReply { mut result, mut covered_through, snapshots, .. } = reply;
        let block = self.blocks.start;
        let is_lacking = result.next_block == block && result.extents.is_empty();
        let corrupt_stamp = self.truncate_at_corrupt_block(sources, &mut result);
        // A corrupt block without its stamp may be older than an intact copy that the destination has.
        // Its stamp is then 0, which is above no `after`.
        let progress = match self.task {
            Task::FillGap { after, end } => {
                match corrupt_stamp {
                    Some(stamp) if stamp > after.next() => {
                        // Older writes of the block are obsolete, so a delta may cover the rest of its gap.
                        result.next_block = block + 1;
                        // A snapshot may need one that the source lacks.
                        if snapshots
                            .retained
                            .iter()
                            .any(|snapshot| (covered_through.next()..stamp).contains(snapshot))
                        {
                            let stamps = StampRange { after, through: SequenceNumber(stamp.0 - 1) };
                            result
                                .older_versions
                                .losses
                                .push(LostVersions { blocks: block..block + 1, stamps });
                        }
                        covered_through = SequenceNumber(stamp.0 - 1);
                    }
                    Some(stamp) if stamp > after => {
                        self.copy_block_if_lost(sources, record, stamp, &mut result)
                    }
                    None if is_lacking => sources.note_lacking_block(self.source, block),
                    _ => {}
                }
                Some(Gap { blocks: block..result.next_block, after: covered_through.min(end.sequence) })
            }
            Task::Repair { .. } => {
                if let Some(stamp) = corrupt_stamp.filter(|stamp| stamp.0 > 0) {
                    sources.note_corrupt_write(block, CorruptWrite { stamp, covered_through });
                }
                None
            }
            Task::RepairWrite { .. } if result.extents.is_empty() && corrupt_stamp.is_none() => {
                sources.note_lacking_block(self.source, block);
                return None;
            }
            Task::RepairWrite { .. } => None,
            Task::Backfill { end } if covered_through < end.sequence => return None,
            Task::Backfill { .. } => {
                if let Some(stamp) = corrupt_stamp.filter(|stamp| stamp.0 > 0) {
                    self.copy_block_if_lost(sources, record, stamp, &mut result);
                }
                None
            }
        };
        (result.next_block > block).then_some((result, progress))
    }

    /// Ends `result` before its first corrupt block. Returns that block's stamp if it is the first requested.
    fn truncate_at_corrupt_block(
        &self,
        sources: &mut SourceHistory,
        result: &mut ScanResult,
    ) -> Option<SequenceNumber> {
        let index = result.extents.iter().position(|extent| extent.content == ExtentContent::Corrupt)?;
        let Extent { blocks: Range { start: block, .. }, stamp, .. } = result.extents[index];
        result.next_block = block;
        result.extents.truncate(index);
        if block != self.blocks.start {
            return None;
        }
        sources.note_corrupt_block(self.source, block, result.has_read_error);
        Some(stamp)
    }

    /// Adds the first block to `result` as corrupt if no member has its write `stamp`, so that the copy can end.
    fn copy_block_if_lost(
        &self,
        sources: &mut SourceHistory,
        record: &VolumeRecord,
        stamp: SequenceNumber,
        result: &mut ScanResult,
    ) {
        let block = self.blocks.start;
        if sources.is_write_lost(record, self.destination, block, stamp) {
            tracing::error!(volume = %record.name, block, "copying a block as corrupt: no member has an intact copy");
            result.next_block = block + 1;
            result.extents.push(Extent { blocks: block..block + 1, stamp, content: ExtentContent::Corrupt });
        } else {
            sources.note_unconfirmed_loss(self.source, block, stamp);
        }
    }
}
