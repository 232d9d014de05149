//! What a replica must hold after a sequence of records, and random records to test that with.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use voldrain_engine::Store;
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, VolumeId};

use crate::support::*;

/// Most writes fall in these ranges, which lie around region and group boundaries.
const WINDOWS: [Range<u64>; 6] = [0..4, 254..258, 508..516, 766..770, 32766..32770, 65534..65538];
/// A few cover this region.
const WHOLE_REGION: Range<u64> = 512..768;
/// Only long ranges reach these blocks.
const INTERIOR_BLOCKS: [u64; 7] = [100, 400, 600, 20_000, 40_000, 1 << 40, u64::MAX - 1];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value {
    /// The pattern of the data, which is 0 for zeros.
    Pattern(u64),
    Corrupt,
}

/// A block's stamp and value.
pub type Version = (u64, Value);

#[derive(Clone, Debug, PartialEq)]
pub struct ModelReplica {
    pub state: ReplicaState,
    pub blocks: BTreeMap<u64, Version>,
    /// The versions that only snapshots keep, by block and stamp.
    pub older_versions: BTreeMap<(u64, u64), Value>,
}

pub fn list_tracked_blocks() -> impl Iterator<Item = u64> {
    WINDOWS.into_iter().flatten().chain(INTERIOR_BLOCKS)
}

/// Returns the value of the block at `index` in `data`, which must not be torn.
pub fn get_value(data: &[u8], index: u64) -> Value {
    let block = &data[index as usize * BLOCK_SIZE..][..BLOCK_SIZE];
    assert!(block[8..] == block[..BLOCK_SIZE - 8], "torn block");
    Value::Pattern(u64::from_le_bytes(block[..8].try_into().unwrap()))
}

fn get_version(extent: &Extent, block: u64) -> Version {
    let value = match &extent.content {
        ExtentContent::Data(data) => get_value(data, block - extent.blocks.start),
        ExtentContent::Zeros => Value::Pattern(0),
        ExtentContent::Corrupt => Value::Corrupt,
        ExtentContent::Checksums(_) | ExtentContent::Omitted => panic!("block {block} has no data"),
    };
    (extent.stamp.0, value)
}

pub fn find_version(extents: &[Extent], block: u64) -> Option<Version> {
    extents.iter().find(|extent| extent.blocks.contains(&block)).map(|extent| get_version(extent, block))
}

/// Returns the versions of `block` in `extents`, ascending.
pub fn find_versions(extents: &[Extent], block: u64) -> Vec<Version> {
    let extents = extents.iter().filter(|extent| extent.blocks.contains(&block));
    let mut versions = Vec::from_iter(extents.map(|extent| get_version(extent, block)));
    versions.sort_by_key(|(stamp, _)| *stamp);
    assert!(versions.is_sorted_by(|first, second| first.0 < second.0), "block {block} has {versions:?}");
    versions
}

impl ModelReplica {
    pub fn new(volume: VolumeId) -> Self {
        let blocks = list_tracked_blocks().map(|block| (block, (0, Value::Pattern(0)))).collect();
        Self { state: ReplicaState { volume, ..Default::default() }, blocks, older_versions: BTreeMap::new() }
    }

    pub fn read_from(store: &mut Store, replica: ReplicaId) -> Option<Self> {
        let state = store.get_state(replica)?.clone();
        let extents = scan_all_blocks(store, replica, ScanMode::Contents);
        // The model checks the tracked blocks, and only those are ever installed as corrupt.
        for extent in extents.iter().filter(|extent| extent.content == ExtentContent::Corrupt) {
            assert!(
                extent.stamp.0 > 0 && list_tracked_blocks().any(|block| block == extent.blocks.start),
                "{extent:?}"
            );
        }
        let blocks =
            list_tracked_blocks().map(|block| (block, find_version(&extents, block).unwrap())).collect();
        let older_extents = scan_older_versions(store, replica, select_changes_after(0));
        assert_eq!(older_extents.losses, []);
        let older_versions = list_tracked_blocks().flat_map(|block| {
            find_versions(&older_extents.extents, block)
                .into_iter()
                .map(move |(stamp, value)| ((block, stamp), value))
        });
        let model = Self { state, blocks, older_versions: older_versions.collect() };
        for sequence in model.state.list_retained_snapshots() {
            let extents =
                scan_all_blocks(store, replica, ScanMode::Snapshot { sequence, after: SequenceNumber(0) });
            for block in list_tracked_blocks() {
                assert_eq!(find_version(&extents, block), model.find_snapshot_version(block, sequence, 0));
            }
            let ranges = scan_all_blocks(
                store,
                replica,
                ScanMode::SnapshotRanges { sequence, after: SequenceNumber(0) },
            );
            let reverted = scan_all_blocks(store, replica, ScanMode::Revert { sequence });
            for block in list_tracked_blocks() {
                let describe_block = |extents: &[Extent]| {
                    let extent = extents.iter().find(|extent| extent.blocks.contains(&block))?;
                    Some((extent.stamp, extent.content == ExtentContent::Zeros))
                };
                assert_eq!(describe_block(&ranges), describe_block(&extents));
                let version = find_version(&extents, block).unwrap_or((0, Value::Pattern(0)));
                let expected = (model.blocks[&block].0 > sequence.0).then_some(version);
                assert_eq!(find_version(&reverted, block), expected);
            }
        }
        Some(model)
    }

    /// Returns the older versions of `block` whose stamps are above `after`, ascending.
    pub fn list_older_versions(&self, block: u64, after: u64) -> Vec<Version> {
        let versions = self.older_versions.range((block, after + 1)..=(block, u64::MAX));
        versions.map(|((_, stamp), value)| (*stamp, *value)).collect()
    }

    /// Returns what `ScanMode::Snapshot` must select of `block`.
    pub fn find_snapshot_version(&self, block: u64, sequence: SequenceNumber, after: u64) -> Option<Version> {
        if self.state.list_retained_snapshots().all(|retained| retained != sequence) {
            return Some((0, Value::Corrupt));
        }
        let mut versions = self.list_older_versions(block, after).into_iter().chain([self.blocks[&block]]);
        versions.rfind(|(stamp, _)| (after + 1..=sequence.0).contains(stamp))
    }

    pub fn has_stamp(&self, blocks: Range<u64>, stamp: u64) -> bool {
        let mut versions = self.blocks.range(blocks);
        versions
            .any(|(block, latest)| latest.0 == stamp || self.older_versions.contains_key(&(*block, stamp)))
    }

    /// Keeps the older versions that are the latest ones at a retained snapshot.
    fn remove_unretained_versions(&mut self) {
        let mut retained = BTreeMap::new();
        for (sequence, block) in self
            .state
            .list_retained_snapshots()
            .flat_map(|sequence| list_tracked_blocks().map(move |block| (sequence, block)))
        {
            let version = self
                .find_snapshot_version(block, sequence, 0)
                .filter(|version| version.0 < self.blocks[&block].0);
            retained.extend(version.map(|(stamp, value)| ((block, stamp), value)));
        }
        self.older_versions = retained;
    }

    /// Makes `CopySource::covered_through` true: it ends before any write that is later than its copied block.
    pub fn limit_source_coverage(&self, record: &mut Record) {
        let Record::Install { extents, source: Some(source), .. } = record else { return };
        for extent in extents {
            let stamps = self.blocks.range(extent.blocks.clone()).map(|(_, (stamp, _))| *stamp);
            if let Some(later) = stamps.filter(|stamp| *stamp > extent.stamp.0).min() {
                source.covered_through = source.covered_through.min(SequenceNumber(later - 1));
            }
        }
    }

    pub fn apply_record(&mut self, record: &Record) {
        self.state.apply(record, |entry| {
            for (block, version) in self.blocks.range_mut(entry.operation.get_blocks()) {
                let value = match &entry.operation {
                    Operation::Write { first_block, data } => get_value(data, block - first_block),
                    _ => Value::Pattern(0),
                };
                self.older_versions.insert((*block, version.0), version.1);
                *version = (entry.position.sequence.0, value);
            }
        });
        let extents = match record {
            Record::Install { extents, .. } => &extents[..],
            Record::InstallOlderVersions { versions, .. } => &versions.extents,
            _ => &[],
        };
        for extent in extents {
            for (block, version) in self.blocks.range_mut(extent.blocks.clone()) {
                let mut copy = get_version(extent, *block);
                if extent.stamp.0 >= version.0 + u64::from(extent.content == ExtentContent::Corrupt) {
                    std::mem::swap(version, &mut copy);
                }
                self.older_versions.insert((*block, copy.0), copy.1);
            }
        }
        self.remove_unretained_versions();
    }
}

pub fn choose_short_range(random: &mut SmallRng) -> Range<u64> {
    if random.random_ratio(1, 150) {
        return WHOLE_REGION;
    }
    let window = WINDOWS.choose(random).unwrap();
    let start = random.random_range(window.clone());
    start..random.random_range(start + 1..=window.end)
}

pub fn choose_long_range(random: &mut SmallRng) -> Range<u64> {
    let (first, second) = (choose_short_range(random), choose_short_range(random));
    first.start.min(second.start)..if random.random_ratio(1, 8) {
        u64::MAX
    } else {
        first.end.max(second.end)
    }
}

/// Returns data in which each block has its own pattern.
fn generate_data(random: &mut SmallRng, blocks: &Range<u64>) -> Bytes {
    let patterns = blocks.clone().map(|_| random.random_range(1..u64::MAX));
    patterns.map(|pattern| pattern.to_le_bytes().repeat(BLOCK_SIZE / 8)).collect::<Vec<_>>().concat().into()
}

fn generate_extent(random: &mut SmallRng, stamps: Range<u64>) -> Extent {
    let stamp = SequenceNumber(random.random_range(stamps));
    let blocks = choose_short_range(random);
    let (blocks, content) = match random.random_range(0..12) {
        0..3 => (choose_long_range(random), ExtentContent::Zeros),
        3 if stamp.0 > 0 => (blocks.start..blocks.start + 1, ExtentContent::Corrupt),
        _ => (blocks.clone(), ExtentContent::Data(generate_data(random, &blocks))),
    };
    Extent { blocks, stamp, content }
}

pub fn generate_record(random: &mut SmallRng, state: &ReplicaState) -> Record {
    let (committed, last) = (state.committed.sequence.0, state.get_last_position().sequence.0);
    let sequence = SequenceNumber(random.random_range(committed..=last + 1));
    let get_position = |sequence| Position { epoch: Epoch(1), sequence: SequenceNumber(sequence) };
    let append = |operation| Record::Append {
        entry: Entry { position: get_position(last + 1), operation },
        committed: sequence,
    };
    match random.random_range(0..40) {
        0 => Record::Fence(state.fenced_epoch.next()),
        1 => Record::Truncate(sequence),
        2 => Record::Skip {
            fill_progress: Default::default(),
            lineage: Lineage { epoch_ends: vec![state.committed] },
            to: get_position(last + 3),
            delta_start: random.random::<bool>().then(|| get_position(last + 1)),
            snapshots: Vec::new(),
        },
        3..7 => Record::Commit(sequence),
        7..10 => {
            let blocks = if random.random() { choose_long_range(random) } else { choose_short_range(random) };
            append(Operation::Zero { first_block: blocks.start, block_count: blocks.end - blocks.start })
        }
        10..19 => {
            let extent_count = random.random_range(1..=2);
            let extents = (0..extent_count)
                .map(|_| generate_extent(random, committed.saturating_sub(12)..last + 3))
                .collect();
            Record::Install {
                extents,
                progress: Some(Gap { blocks: choose_long_range(random), after: sequence }),
                source: Some(CopySource {
                    covered_through: sequence,
                    positions: vec![get_position(last + 2)],
                }),
            }
        }
        19 => Record::ConvertDelta { is_backfilled: random.random() },
        _ => {
            let blocks = choose_short_range(random);
            append(Operation::Write { first_block: blocks.start, data: generate_data(random, &blocks) })
        }
    }
}

/// Like `generate_record`, but with snapshots. As in replication, no copy is ahead of the log, and one write has one
/// content.
pub fn generate_snapshot_record(random: &mut SmallRng, model: &ModelReplica) -> Record {
    let state = &model.state;
    let (committed, next) = (state.committed.sequence, state.get_last_position().sequence.next());
    let append = |operation| Record::Append {
        entry: Entry { position: Position { epoch: Epoch(1), sequence: next }, operation },
        committed: SequenceNumber(next.0 - next.0 % 2),
    };
    let snapshot = state.snapshots.choose(random).map(|snapshot| snapshot.sequence);
    let mut record = match (random.random_range(0..40), snapshot) {
        (0..4, _) if state.snapshots.len() < 5 => {
            append(Operation::CreateSnapshot(Box::new(build_snapshot(next))))
        }
        (4..6, Some(snapshot)) => append(Operation::DeleteSnapshot(snapshot)),
        (6, Some(snapshot)) => Record::ReleaseSnapshot(snapshot),
        _ => generate_record(random, state),
    };
    match &mut record {
        Record::Skip { to, snapshots, .. } => {
            snapshots.extend(state.snapshots.iter().filter(|_| random.random_ratio(7, 8)).cloned());
            snapshots
                .extend(random.random::<bool>().then(|| build_snapshot(SequenceNumber(to.sequence.0 - 1))));
        }
        Record::Install { extents, .. } => {
            let mut stamps = Vec::new();
            extents.retain_mut(|extent| {
                extent.stamp = SequenceNumber(committed.0.saturating_sub(random.random_range(0..30)));
                let is_new = !model.has_stamp(extent.blocks.clone(), extent.stamp.0)
                    && !stamps.contains(&extent.stamp);
                stamps.push(extent.stamp);
                is_new && extent.stamp.0 > 0
            });
            if random.random() {
                let versions = OlderVersions { extents: std::mem::take(extents), ..Default::default() };
                return Record::InstallOlderVersions { versions, repaired_blocks: 0..0 };
            }
        }
        _ => {}
    }
    record
}
