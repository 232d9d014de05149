//! Records and replica states, and their conversion to and from the messages on disk.

use std::ops::Range;

use bytes::Bytes;
use uuid::Uuid;
use voldrain_disk_io::BufferPool;
use voldrain_storage::{
    CopySource, Entry, Extent, ExtentContent, Gap, Lineage, OlderVersions, Operation, RecentSnapshots,
    Record, ReplicaState, SalvageBounds,
};
use voldrain_types::{
    BLOCK_SIZE, Epoch, FillProgress, Position, ReplicaId, SequenceNumber, Snapshot, VolumeId,
};

use crate::changes::{Change, Content, get_checksum};
use crate::format::checksum::{compute_data_checksum, has_data_checksum};
use crate::format::messages::{self, Empty, SNAPSHOT_KINDS, Span};
use crate::format::pages::MAX_STAMP;
use crate::format::{Address, GROUP_BLOCKS, get_length};

/// The size from which aligned data is assumed to fill most of its allocation.
const MIN_SHARED_BYTES: usize = 64 << 10;

/// One atomic change to a store.
#[derive(Clone, Debug)]
pub enum Action {
    Create(VolumeId),
    Delete,
    Apply(Record),
    MarkLostRecords,
    MarkDamaged(String),
    /// Replaces the state. Neither the old nor the new one has a tail.
    ImportState(Box<ReplicaState>),
}

/// The data of one record, durable in new blocks.
#[derive(Clone, Debug)]
pub struct Bypass {
    pub runs: Vec<Range<Address>>,
    pub checksums: Bytes,
}

/// Where the data of a record is.
#[derive(Clone, Debug)]
pub enum DataSource {
    Logged,
    Bypassed(Bypass),
    /// In the log, where the blocks at these offsets of the data failed their checksums.
    Damaged(Vec<u64>),
}

impl DataSource {
    /// Returns the source of `data`, which was read back and should have `checksums`.
    pub fn check_data(data: &[u8], checksums: &[u8]) -> Self {
        let blocks = (0..).zip(data.chunks(BLOCK_SIZE));
        let damaged =
            blocks.filter(|(offset, block)| !has_data_checksum(block, get_checksum(checksums, *offset)));
        let offsets: Vec<u64> = damaged.map(|(offset, _)| offset).collect();
        if offsets.is_empty() { Self::Logged } else { Self::Damaged(offsets) }
    }

    /// Passes the changes for `logged`, which starts at block `data_offset` of the record's data.
    pub fn list_changes(&self, logged: Change, data_offset: u64, add_change: &mut impl FnMut(Change)) {
        let data_end = data_offset + get_length(&logged.blocks);
        let get_block = |offset: u64| logged.blocks.start + (offset - data_offset);
        match self {
            Self::Logged => add_change(logged),
            Self::Damaged(offsets) => (data_offset..data_end).for_each(|offset| {
                let change = logged.slice_blocks(get_block(offset)..get_block(offset) + 1);
                add_change(if offsets.contains(&offset) {
                    Change { content: Content::Corrupt, ..change }
                } else {
                    change
                });
            }),
            Self::Bypassed(Bypass { runs, checksums }) => {
                let mut run_offset = 0;
                for run in runs {
                    let (start, end) =
                        (run_offset.max(data_offset), (run_offset + get_length(run)).min(data_end));
                    if start < end {
                        let content = Content::Bypassed {
                            address: run.start + (start - run_offset),
                            checksums: checksums.slice(start as usize * 4..end as usize * 4),
                        };
                        add_change(Change { blocks: get_block(start)..get_block(end), content, ..logged });
                    }
                    run_offset += get_length(run);
                }
            }
        }
    }

    /// Returns the blocks of a bypassed `entry` that fail their checksums. Its data must have been read back.
    pub fn list_corrupt_blocks(&self, entry: &Entry) -> Vec<u64> {
        if let (Self::Bypassed(bypass), Operation::Write { first_block, data }) = (self, &entry.operation)
            && let Self::Damaged(offsets) = Self::check_data(data, &bypass.checksums)
        {
            return offsets.into_iter().map(|offset| first_block + offset).collect();
        }
        Vec::new()
    }

    pub fn list_entry_changes(&self, entry: Entry, add_change: &mut impl FnMut(Change)) {
        let blocks = entry.operation.get_blocks();
        let change = Change {
            blocks,
            stamp: entry.position.sequence,
            content: Content::Zeros,
            is_conditional: false,
            covered_through: MAX_STAMP,
        };
        match entry.operation {
            Operation::StartEpoch
            | Operation::CreateSnapshot(_)
            | Operation::DeleteSnapshot(_)
            | Operation::FillProgress(_) => {}
            Operation::Zero { .. } => add_change(change),
            Operation::Write { data, .. } => {
                self.list_changes(Change { content: Content::Logged(data), ..change }, 0, add_change)
            }
        }
    }

    /// Passes the changes for the extents of `record`, if it has any.
    pub fn list_install_changes(&self, record: &Record, add_change: &mut impl FnMut(Change)) {
        let (extents, covered_through) = match record {
            Record::Install { extents, source, .. } => {
                (extents, source.as_ref().map_or(MAX_STAMP, |source| source.covered_through))
            }
            Record::InstallOlderVersions { versions, .. } => (&versions.extents, SequenceNumber(0)),
            _ => return,
        };
        let mut data_offset = 0;
        for extent in extents {
            let build_change = |content| Change {
                blocks: extent.blocks.clone(),
                stamp: extent.stamp,
                content,
                is_conditional: true,
                covered_through: covered_through.max(extent.stamp),
            };
            match &extent.content {
                ExtentContent::Data(data) => {
                    self.list_changes(build_change(Content::Logged(data.clone())), data_offset, add_change);
                    data_offset += get_length(&extent.blocks);
                }
                ExtentContent::Zeros => add_change(build_change(Content::Zeros)),
                ExtentContent::Corrupt => add_change(build_change(Content::Corrupt)),
                ExtentContent::Checksums(_) | ExtentContent::Omitted => {}
            }
        }
    }
}

pub fn get_entry_data(entry: &Entry) -> Option<&Bytes> {
    match &entry.operation {
        Operation::Write { data, .. } => Some(data),
        _ => None,
    }
}

pub fn compute_checksums<'a>(data: impl Iterator<Item = &'a Bytes>) -> Bytes {
    let blocks = data.flat_map(|part| part.chunks(BLOCK_SIZE));
    blocks.flat_map(|block| compute_data_checksum(block).to_le_bytes()).collect()
}

/// Aligns the data of `record`. Small data is always copied, because a slice of a socket buffer would
/// retain the whole buffer.
pub fn align_record_data(record: &mut Record, pool: &BufferPool) {
    let align_data = |data: &mut Bytes| {
        *data = if data.len() < MIN_SHARED_BYTES {
            pool.copy_from(data).freeze()
        } else {
            pool.align(data.clone())
        };
    };
    match record {
        Record::Append { entry: Entry { operation: Operation::Write { data, .. }, .. }, .. } => {
            align_data(data)
        }
        Record::Install { extents, .. }
        | Record::InstallOlderVersions { versions: OlderVersions { extents, .. }, .. } => {
            let mut parts =
                Vec::from_iter(extents.iter_mut().filter_map(|extent| match &mut extent.content {
                    ExtentContent::Data(data) => Some(data),
                    _ => None,
                }));
            if let [data] = &mut parts[..] {
                return align_data(data);
            }
            // One buffer for all extents saves an allocation for each scattered block.
            let mut buffer = pool.allocate(parts.iter().map(|data| data.len()).sum());
            parts.iter().fold(0, |offset, data| {
                buffer[offset..][..data.len()].copy_from_slice(data);
                offset + data.len()
            });
            let mut joined = buffer.freeze();
            parts.into_iter().for_each(|data| *data = joined.split_to(data.len()));
        }
        _ => {}
    }
}

/// Returns why `record` cannot be applied to `state`.
pub fn validate_record(state: &ReplicaState, record: &Record) -> Result<(), String> {
    let check_blocks = |first_block: u64, block_count: u64, data: Option<&Bytes>| {
        if first_block.checked_add(block_count).is_none() {
            return Err(format!(
                "{block_count} blocks from block {first_block} exceed the block index range"
            ));
        }
        match data.filter(|data| block_count.checked_mul(BLOCK_SIZE as u64) != Some(data.len() as u64)) {
            Some(data) => {
                Err(format!("data of {} bytes does not fill {block_count} blocks exactly", data.len()))
            }
            None => Ok(()),
        }
    };
    let check_stamp = |stamp: SequenceNumber| {
        if stamp < MAX_STAMP {
            Ok(())
        } else {
            Err(format!("sequence number {stamp} is not below {MAX_STAMP}"))
        }
    };
    match record {
        Record::Append { entry, .. } => {
            let (sequence, last_sequence) = (entry.position.sequence, state.get_last_position().sequence);
            if last_sequence.0.checked_add(1) != Some(sequence.0) {
                return Err(format!("entry {sequence} does not follow entry {last_sequence}"));
            }
            check_stamp(sequence)?;
            match &entry.operation {
                Operation::Write { first_block, data } => {
                    check_blocks(*first_block, (data.len() / BLOCK_SIZE) as u64, Some(data))
                }
                Operation::Zero { first_block, block_count } => {
                    check_blocks(*first_block, *block_count, None)
                }
                Operation::CreateSnapshot(snapshot) if snapshot.sequence != sequence => {
                    Err(format!("entry {sequence} creates the snapshot {}", snapshot.sequence))
                }
                Operation::StartEpoch
                | Operation::CreateSnapshot(_)
                | Operation::DeleteSnapshot(_)
                | Operation::FillProgress(_) => Ok(()),
            }
        }
        Record::Skip { to, snapshots, .. } => {
            let sequences = Vec::from_iter(snapshots.iter().map(|snapshot| snapshot.sequence));
            match sequences.is_sorted_by(|first, second| first < second)
                && sequences.last() <= Some(&to.sequence)
            {
                true => Ok(()),
                false => Err(format!("the snapshots {sequences:?} do not ascend to at most {}", to.sequence)),
            }
        }
        Record::Install { extents, .. }
        | Record::InstallOlderVersions { versions: OlderVersions { extents, .. }, .. } => {
            extents.iter().try_for_each(|extent| {
                check_stamp(extent.stamp)?;
                let Range { start, end } = extent.blocks;
                let block_count =
                    end.checked_sub(start).ok_or_else(|| format!("blocks {start}..{end} are reversed"))?;
                match &extent.content {
                    ExtentContent::Data(data) => check_blocks(start, block_count, Some(data)),
                    ExtentContent::Omitted => {
                        Err(format!("the copy of the blocks {start}..{end} has no data"))
                    }
                    ExtentContent::Corrupt if block_count > GROUP_BLOCKS => Err(format!(
                        "a corrupt extent has {block_count} blocks, but the limit is {GROUP_BLOCKS}"
                    )),
                    ExtentContent::Corrupt | ExtentContent::Zeros | ExtentContent::Checksums(_) => Ok(()),
                }
            })
        }
        _ => Ok(()),
    }
}

impl Action {
    /// Returns the entry or the extents that change blocks.
    pub fn get_contents(&self) -> (Option<&Entry>, &[Extent]) {
        match self {
            Self::Apply(Record::Append { entry, .. }) => (Some(entry), &[]),
            Self::Apply(
                Record::Install { extents, .. }
                | Record::InstallOlderVersions { versions: OlderVersions { extents, .. }, .. },
            ) => (None, extents),
            _ => (None, &[]),
        }
    }

    pub fn list_zeroed_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let (entry, extents) = self.get_contents();
        let zeros = entry.filter(|entry| matches!(entry.operation, Operation::Zero { .. }));
        let copied_zeros = extents.iter().filter(|extent| extent.content == ExtentContent::Zeros);
        (zeros.map(|entry| entry.operation.get_blocks()).into_iter())
            .chain(copied_zeros.map(|extent| extent.blocks.clone()))
    }

    /// Returns each part of the data, with its blocks.
    pub fn list_data(&self) -> impl Iterator<Item = (Range<u64>, &Bytes)> {
        let (entry, extents) = self.get_contents();
        let entry_data = entry.and_then(|entry| Some((entry.operation.get_blocks(), get_entry_data(entry)?)));
        let extent_data = extents.iter().filter_map(|extent| match &extent.content {
            ExtentContent::Data(data) => Some((extent.blocks.clone(), data)),
            _ => None,
        });
        entry_data.into_iter().chain(extent_data).filter(|(blocks, _)| !blocks.is_empty())
    }

    pub fn count_data_blocks(&self) -> u64 {
        self.list_data().map(|(blocks, _)| get_length(&blocks)).sum()
    }

    pub fn encode_record(&self, replica: ReplicaId, source: &DataSource) -> messages::LogRecord {
        let (checksums, runs) = match source {
            DataSource::Bypassed(bypass) => {
                (bypass.checksums.clone(), bypass.runs.iter().map(Span::from).collect())
            }
            _ => (compute_checksums(self.list_data().map(|(_, data)| data)), Vec::new()),
        };
        use messages::Action as Stored;
        let action = match self {
            Self::Create(volume) => Stored::Create(volume.0),
            Self::Delete => Stored::Delete(Empty {}),
            Self::MarkLostRecords => Stored::MarkLostRecords(Empty {}),
            Self::MarkDamaged(reason) => Stored::MarkDamaged(reason.clone()),
            Self::ImportState(state) => {
                Stored::ImportState(Box::new(encode_state(replica, state, None, false)))
            }
            Self::Apply(Record::Fence(epoch)) => Stored::Fence(epoch.0),
            Self::Apply(Record::Append { entry, committed }) => {
                Stored::Append(messages::Append { entry: encode_entry(entry), committed: committed.0 })
            }
            Self::Apply(Record::Commit(sequence)) => Stored::Commit(sequence.0),
            Self::Apply(Record::Truncate(sequence)) => Stored::Truncate(sequence.0),
            Self::Apply(Record::Skip { to, delta_start, lineage, snapshots, fill_progress }) => {
                let skip = messages::Skip {
                    to: encode_position(*to),
                    delta_start: delta_start.map(encode_position),
                    epoch_ends: encode_positions(&lineage.epoch_ends),
                    snapshots: snapshots.iter().map(encode_snapshot).collect(),
                    fill_progress: encode_fill_progress(*fill_progress),
                };
                if snapshots.is_empty() { Stored::Skip(skip) } else { Stored::SkipWithSnapshots(skip) }
            }
            Self::Apply(Record::InstallOlderVersions { versions, repaired_blocks }) => {
                Stored::InstallOlderVersions(messages::InstallOlderVersions {
                    extents: versions.extents.iter().filter_map(encode_extent).collect(),
                    losses: versions.losses.iter().cloned().map(Into::into).collect(),
                    repaired_blocks: repaired_blocks.into(),
                })
            }
            Self::Apply(Record::ReleaseSnapshot(sequence)) => Stored::ReleaseSnapshot(sequence.0),
            Self::Apply(Record::Install { extents, progress, source }) => {
                Stored::Install(messages::Install {
                    extents: extents.iter().filter_map(encode_extent).collect(),
                    progress: progress.as_ref().map(encode_gap),
                    covered_through: source.as_ref().map_or(0, |source| source.covered_through.0),
                    source_positions: encode_positions(
                        source.as_ref().map_or(&[], |source| &source.positions),
                    ),
                })
            }
            Self::Apply(Record::ConvertDelta { is_backfilled }) => Stored::ConvertDelta(*is_backfilled),
            Self::Apply(Record::ClearLostRecords) => Stored::ClearLostRecords(Empty {}),
            Self::Apply(Record::SetComparisonEpoch(epoch)) => {
                Stored::SetComparisonEpoch(messages::OptionalEpoch { epoch: epoch.map(|epoch| epoch.0) })
            }
        };
        messages::LogRecord {
            replica: replica.0,
            checksums,
            runs,
            action: Some(action),
            recent_snapshots: None,
        }
    }

    /// Returns `None` if `action` has a kind that this build does not know, or does not match `data`.
    pub fn decode_action(action: messages::Action, data: Bytes) -> Option<Self> {
        use messages::Action as Stored;
        let record = match action {
            Stored::Create(volume) => return Some(Self::Create(VolumeId(volume))),
            Stored::Delete(_) => return Some(Self::Delete),
            Stored::MarkLostRecords(_) => return Some(Self::MarkLostRecords),
            Stored::MarkDamaged(reason) => return Some(Self::MarkDamaged(reason)),
            Stored::ImportState(state) => return Some(Self::ImportState(Box::new(decode_state(&state)))),
            Stored::Fence(epoch) => Record::Fence(Epoch(epoch)),
            Stored::Append(append) => Record::Append {
                entry: decode_entry(&append.entry, data)?,
                committed: SequenceNumber(append.committed),
            },
            Stored::Commit(sequence) => Record::Commit(SequenceNumber(sequence)),
            Stored::Truncate(sequence) => Record::Truncate(SequenceNumber(sequence)),
            Stored::Skip(skip) | Stored::SkipWithSnapshots(skip) => Record::Skip {
                to: decode_position(skip.to),
                delta_start: skip.delta_start.map(decode_position),
                lineage: Lineage { epoch_ends: decode_positions(&skip.epoch_ends) },
                snapshots: skip.snapshots.iter().map(decode_snapshot).collect(),
                fill_progress: decode_fill_progress(skip.fill_progress),
            },
            Stored::InstallOlderVersions(install) => Record::InstallOlderVersions {
                versions: OlderVersions {
                    extents: decode_extents(&install.extents, data)?,
                    losses: install.losses.iter().map(Into::into).collect(),
                },
                repaired_blocks: (&install.repaired_blocks).into(),
            },
            Stored::ReleaseSnapshot(sequence) => Record::ReleaseSnapshot(SequenceNumber(sequence)),
            Stored::Install(install) => Record::Install {
                extents: decode_extents(&install.extents, data)?,
                progress: install.progress.as_ref().map(decode_gap),
                source: Some(CopySource {
                    covered_through: SequenceNumber(install.covered_through),
                    positions: decode_positions(&install.source_positions),
                }),
            },
            Stored::ConvertDelta(is_backfilled) => Record::ConvertDelta { is_backfilled },
            Stored::ClearLostRecords(_) => Record::ClearLostRecords,
            Stored::SetComparisonEpoch(stored) => Record::SetComparisonEpoch(stored.epoch.map(Epoch)),
        };
        Some(Self::Apply(record))
    }
}

fn encode_position(position: Position) -> messages::Position {
    messages::Position { epoch: position.epoch.0, sequence: position.sequence.0 }
}

fn decode_position(position: messages::Position) -> Position {
    Position { epoch: Epoch(position.epoch), sequence: SequenceNumber(position.sequence) }
}

fn encode_positions(positions: &[Position]) -> Vec<messages::Position> {
    positions.iter().copied().map(encode_position).collect()
}

fn decode_positions(positions: &[messages::Position]) -> Vec<Position> {
    positions.iter().copied().map(decode_position).collect()
}

fn encode_gap(gap: &Gap) -> messages::Gap {
    messages::Gap { blocks: (&gap.blocks).into(), after: gap.after.0 }
}

fn decode_gap(gap: &messages::Gap) -> Gap {
    Gap { blocks: (&gap.blocks).into(), after: SequenceNumber(gap.after) }
}

/// Returns `None` for a volume that has had no fill, whose records then keep the bytes of release 0.4.0.
fn encode_fill_progress(FillProgress { id, next_block }: FillProgress) -> Option<messages::FillProgress> {
    (id > 0).then_some(messages::FillProgress { id, next_block })
}

fn decode_fill_progress(progress: Option<messages::FillProgress>) -> FillProgress {
    let messages::FillProgress { id, next_block } = progress.unwrap_or_default();
    FillProgress { id, next_block }
}

fn encode_snapshot(snapshot: &Snapshot) -> messages::Snapshot {
    let (uuid_high_bits, uuid_low_bits) = snapshot.uuid.as_u64_pair();
    messages::Snapshot {
        sequence: snapshot.sequence.0,
        uuid_high_bits,
        uuid_low_bits,
        name: snapshot.name.clone(),
        created_at_ms: snapshot.created_at_ms,
        size_bytes: snapshot.size_bytes,
        epoch: snapshot.epoch.0,
        kind: SNAPSHOT_KINDS.iter().position(|kind| *kind == snapshot.kind).expect("every kind is listed")
            as u32,
    }
}

fn decode_snapshot(snapshot: &messages::Snapshot) -> Snapshot {
    Snapshot {
        sequence: SequenceNumber(snapshot.sequence),
        epoch: Epoch(snapshot.epoch),
        kind: SNAPSHOT_KINDS.get(snapshot.kind as usize).copied().unwrap_or_default(),
        uuid: Uuid::from_u64_pair(snapshot.uuid_high_bits, snapshot.uuid_low_bits),
        name: snapshot.name.clone(),
        created_at_ms: snapshot.created_at_ms,
        size_bytes: snapshot.size_bytes,
    }
}

pub fn encode_recent_snapshots(recent: &RecentSnapshots) -> Box<messages::RecentSnapshots> {
    Box::new(messages::RecentSnapshots {
        retained: recent.retained.iter().map(|sequence| sequence.0).collect(),
        created: recent.created.iter().map(encode_snapshot).collect(),
    })
}

pub fn decode_recent_snapshots(recent: &messages::RecentSnapshots) -> RecentSnapshots {
    RecentSnapshots {
        retained: recent.retained.iter().copied().map(SequenceNumber).collect(),
        created: recent.created.iter().map(decode_snapshot).collect(),
    }
}

pub fn encode_entry(entry: &Entry) -> messages::Entry {
    let blocks = Span::from(&entry.operation.get_blocks());
    let operation = match &entry.operation {
        Operation::CreateSnapshot(snapshot) => {
            messages::Operation::CreateSnapshot(Box::new(encode_snapshot(snapshot)))
        }
        Operation::DeleteSnapshot(sequence) => messages::Operation::DeleteSnapshot(sequence.0),
        Operation::FillProgress(progress) => {
            messages::Operation::FillProgress(encode_fill_progress(*progress).unwrap_or_default())
        }
        Operation::StartEpoch => messages::Operation::StartEpoch(Empty {}),
        Operation::Write { .. } => messages::Operation::Write(blocks),
        Operation::Zero { .. } => messages::Operation::Zero(blocks),
    };
    messages::Entry { position: encode_position(entry.position), operation: Some(operation) }
}

pub fn decode_entry(entry: &messages::Entry, data: Bytes) -> Option<Entry> {
    let operation = match entry.operation.as_ref()? {
        messages::Operation::CreateSnapshot(snapshot) => {
            Operation::CreateSnapshot(Box::new(decode_snapshot(snapshot)))
        }
        messages::Operation::DeleteSnapshot(sequence) => Operation::DeleteSnapshot(SequenceNumber(*sequence)),
        messages::Operation::FillProgress(progress) => {
            Operation::FillProgress(decode_fill_progress(Some(*progress)))
        }
        messages::Operation::StartEpoch(_) => Operation::StartEpoch,
        messages::Operation::Write(blocks) => Operation::Write { first_block: blocks.start, data },
        messages::Operation::Zero(blocks) => {
            Operation::Zero { first_block: blocks.start, block_count: blocks.end.checked_sub(blocks.start)? }
        }
    };
    Some(Entry { position: decode_position(entry.position), operation })
}

fn encode_extent(extent: &Extent) -> Option<messages::Extent> {
    let build_blocks = match extent.content {
        ExtentContent::Data(_) => messages::ExtentBlocks::Data,
        ExtentContent::Zeros => messages::ExtentBlocks::Zeros,
        ExtentContent::Corrupt => messages::ExtentBlocks::Corrupt,
        ExtentContent::Checksums(_) | ExtentContent::Omitted => return None,
    };
    Some(messages::Extent { stamp: extent.stamp.0, blocks: Some(build_blocks((&extent.blocks).into())) })
}

fn decode_extents(extents: &[messages::Extent], mut data: Bytes) -> Option<Vec<Extent>> {
    extents.iter().map(|extent| decode_extent(extent, &mut data)).collect()
}

fn decode_extent(extent: &messages::Extent, data: &mut Bytes) -> Option<Extent> {
    let (blocks, content) = match extent.blocks? {
        messages::ExtentBlocks::Data(blocks) => {
            let length = (blocks.end.checked_sub(blocks.start)? as usize).checked_mul(BLOCK_SIZE)?;
            (blocks, ExtentContent::Data((length <= data.len()).then(|| data.split_to(length))?))
        }
        messages::ExtentBlocks::Zeros(blocks) => (blocks, ExtentContent::Zeros),
        messages::ExtentBlocks::Corrupt(blocks) => (blocks, ExtentContent::Corrupt),
    };
    Some(Extent { blocks: (&blocks).into(), stamp: SequenceNumber(extent.stamp), content })
}

/// Returns the message for `state`, without its tail, and without its snapshots if `keeps_snapshots`.
pub fn encode_state(
    id: ReplicaId,
    state: &ReplicaState,
    damage: Option<String>,
    keeps_snapshots: bool,
) -> messages::Replica {
    let ReplicaState {
        volume,
        fenced_epoch,
        committed,
        tail: _,
        delta_start,
        gaps,
        gap_end,
        has_lost_records,
        lineage,
        source_positions,
        backfilled_block_count,
        comparison_epoch,
        salvage_bounds,
        first_damaged_entry: _,
        snapshots,
        released_snapshots,
        fill_progress,
    } = state;
    messages::Replica {
        id: id.0,
        volume: volume.0,
        fenced_epoch: fenced_epoch.0,
        committed: encode_position(*committed),
        tail: Vec::new(),
        delta_start: delta_start.map(encode_position),
        gaps: gaps.iter().map(encode_gap).collect(),
        gap_end: encode_position(*gap_end),
        has_lost_records: *has_lost_records,
        damage,
        lost_blocks: Vec::new(),
        deferred_changes: Vec::new(),
        source_positions: encode_positions(source_positions),
        backfilled_block_count: *backfilled_block_count,
        comparison_epoch: comparison_epoch.map(|epoch| epoch.0),
        salvage_bounds: salvage_bounds.map(|bounds| messages::SalvageBounds {
            covered_through: bounds.covered_through.0,
            max_stamp: bounds.max_stamp.0,
        }),
        epoch_ends: encode_positions(&lineage.epoch_ends),
        snapshots: if keeps_snapshots { Vec::new() } else { snapshots.iter().map(encode_snapshot).collect() },
        keeps_snapshots,
        released_snapshots: released_snapshots.iter().map(|sequence| sequence.0).collect(),
        lost_versions: Vec::new(),
        fill_progress: encode_fill_progress(*fill_progress),
    }
}

/// Returns the state of `replica`, without its tail.
pub fn decode_state(replica: &messages::Replica) -> ReplicaState {
    ReplicaState {
        volume: VolumeId(replica.volume),
        fenced_epoch: Epoch(replica.fenced_epoch),
        committed: decode_position(replica.committed),
        tail: Default::default(),
        delta_start: replica.delta_start.map(decode_position),
        gaps: replica.gaps.iter().map(decode_gap).collect(),
        gap_end: decode_position(replica.gap_end),
        has_lost_records: replica.has_lost_records,
        lineage: Lineage { epoch_ends: decode_positions(&replica.epoch_ends) },
        source_positions: decode_positions(&replica.source_positions),
        backfilled_block_count: replica.backfilled_block_count,
        comparison_epoch: replica.comparison_epoch.map(Epoch),
        first_damaged_entry: None,
        fill_progress: decode_fill_progress(replica.fill_progress),
        snapshots: replica.snapshots.iter().map(decode_snapshot).collect(),
        released_snapshots: replica.released_snapshots.iter().copied().map(SequenceNumber).collect(),
        salvage_bounds: replica.salvage_bounds.map(|bounds| SalvageBounds {
            covered_through: SequenceNumber(bounds.covered_through),
            max_stamp: SequenceNumber(bounds.max_stamp),
        }),
    }
}
