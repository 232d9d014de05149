//! Finds the versions of blocks that snapshots retain.
//!
//! A version may be in the pages, the frozen changes, the current changes or the queued changes of any of the replica's
//! maps. Each of these **layers** is searched by itself, because a later one hides the versions of an earlier one.

use std::cmp::Reverse;
use std::ops::Range;

use voldrain_storage::{LostVersions, ScanMode, StampRange, find_retaining_snapshot};
use voldrain_types::{ReplicaId, SequenceNumber};

use crate::admission::Admission;
use crate::changes::{Change, ChangeMap};
use crate::context::Context;
use crate::devices::{PageKey, Pins};
use crate::format::pages::MAX_STAMP;
use crate::lost_versions::LostVersionMap;
use crate::view::{Lookup, Piece, Source, View};

enum LayerSource<'a> {
    /// The pages of the map of a snapshot, or of the live map.
    Pages(Box<View<'a>>, Option<SequenceNumber>),
    Changes(&'a ChangeMap),
    QueuedChange(&'a Change),
}

struct Layer<'a> {
    source: LayerSource<'a>,
    /// What the layer has up to the block `end`.
    piece: Option<Piece>,
    end: u64,
}

/// The versions of consecutive blocks.
pub struct Versions {
    pub end: u64,
    /// The latest version, or that of the scanned snapshot.
    pub piece: Option<Piece>,
    pub older_pieces: Vec<Piece>,
    /// The pages without which the versions are incomplete. Each is listed only at its first block.
    pub missing_keys: Vec<PageKey>,
}

impl From<Piece> for Versions {
    fn from(piece: Piece) -> Self {
        Self { end: piece.blocks.end, piece: Some(piece), older_pieces: Vec::new(), missing_keys: Vec::new() }
    }
}

pub struct OlderView<'a> {
    /// Of two copies of one write, that of the first layer is the later one.
    layers: Vec<Layer<'a>>,
    snapshots: Vec<SequenceNumber>,
    /// See `ScanMode::get_snapshot`.
    scanned_snapshot: Option<SequenceNumber>,
    is_revert: bool,
    /// Other versions are omitted, and so are their losses.
    stamps: StampRange,
    /// Whether no copy is ahead of the log or behind it, so that the replica knows every snapshot of its versions.
    is_complete: bool,
    end: u64,
    pub lost_versions: LostVersionMap,
    /// The blocks for which the map of a snapshot has an unreadable page.
    pub unreadable_pages: Vec<(SequenceNumber, Range<u64>)>,
}

impl<'a> OlderView<'a> {
    /// Returns `None` if a scan in `mode` concerns only the latest versions.
    pub fn new(
        context: &'a Context,
        admission: &'a Admission,
        pins: &'a Pins,
        id: ReplicaId,
        blocks: Range<u64>,
        mode: ScanMode,
    ) -> Option<Self> {
        let stamps = match mode {
            ScanMode::Contents => return None,
            ScanMode::Changes { after, through } => StampRange { after, through },
            ScanMode::Snapshot { after, .. } | ScanMode::SnapshotRanges { after, .. } => {
                StampRange { after, ..StampRange::ALL }
            }
            ScanMode::Checksums | ScanMode::Hashes | ScanMode::Revert { .. } => StampRange::ALL,
        };
        let scanned_snapshot = mode.get_snapshot();
        let replica = context.replicas.get_replica(id)?;
        let state = admission.get_queued_state(id).unwrap_or(&replica.state);
        let snapshots = Vec::from_iter(state.list_retained_snapshots());
        let queued_losses = admission.list_queued_snapshot_losses(id).map(|lost| LostVersions {
            blocks: lost.blocks.start.max(blocks.start)..lost.blocks.end.min(blocks.end),
            stamps: lost.stamps,
        });
        let losses = replica.snapshots.lost_versions.find_losses(blocks.clone()).chain(queued_losses);
        let lost_versions = LostVersionMap::from_iter(
            losses.map(|lost| LostVersions { stamps: lost.stamps.intersect(stamps), ..lost }),
        );
        if scanned_snapshot.is_none() && snapshots.is_empty() && lost_versions.is_empty() {
            return None;
        }

        let is_searched =
            |snapshot: SequenceNumber| snapshot > stamps.after && Some(snapshot) >= scanned_snapshot;
        let queued = admission
            .list_queued_changes(id)
            .filter(|change| change.blocks.start < blocks.end && blocks.start < change.blocks.end);
        let mut sources = Vec::from_iter(queued.map(LayerSource::QueuedChange));
        sources.reverse();
        let current = replica.snapshots.list_changes().filter(|(snapshot, _)| is_searched(*snapshot));
        sources.extend(
            [&replica.changes]
                .into_iter()
                .chain(current.map(|(_, changes)| changes))
                .map(LayerSource::Changes),
        );
        let tree = &context.tree;
        let maps = tree.list_replica_maps(replica.map).map(|id| (&tree.maps[&id], tree.locate_map(id).1));
        let maps = Vec::from_iter(maps.filter(|(_, snapshot)| snapshot.is_none_or(is_searched)));
        sources.extend(maps.iter().map(|(map, _)| LayerSource::Changes(&map.frozen_changes)));
        sources.extend(maps.into_iter().map(|(map, snapshot)| {
            LayerSource::Pages(
                Box::new(View::new_stored(map, blocks.clone(), &context.devices, pins)),
                snapshot,
            )
        }));
        let layers = sources.into_iter().map(|source| Layer { source, piece: None, end: 0 }).collect();
        Some(Self {
            layers,
            snapshots,
            scanned_snapshot,
            is_revert: matches!(mode, ScanMode::Revert { .. }),
            stamps,
            is_complete: state.gaps.is_empty() && state.source_positions.is_empty(),
            end: blocks.end,
            lost_versions,
            unreadable_pages: Vec::new(),
        })
    }

    /// Whether the scan is of a snapshot that the replica does not retain.
    pub fn lacks_snapshot(&self) -> bool {
        self.scanned_snapshot.is_some_and(|sequence| !self.snapshots.contains(&sequence))
    }

    pub fn count_leaves(&self) -> usize {
        let counts = self.layers.iter().map(|layer| match &layer.source {
            LayerSource::Pages(view, _) => view.leaf_count,
            LayerSource::Changes(_) | LayerSource::QueuedChange(_) => 0,
        });
        counts.sum()
    }

    /// Returns the versions of the first blocks of `latest`. The blocks of successive calls must ascend.
    pub fn find_versions(&mut self, mut latest: Piece) -> Versions {
        let latest_stamp = if latest.is_lost() { MAX_STAMP } else { latest.stamp };
        let oldest_snapshot = self.scanned_snapshot.or(self.snapshots.first().copied());
        if latest_stamp <= self.stamps.after || oldest_snapshot.is_none_or(|oldest| latest_stamp <= oldest) {
            if self.is_complete && !latest.is_lost() {
                self.lost_versions.remove_blocks(latest.blocks.clone());
            }
            let mut versions = Versions::from(latest);
            versions.piece.take_if(|_| self.is_revert);
            return versions;
        }
        let (block, mut missing_keys) = (latest.blocks.start, Vec::new());
        self.advance_layers(block, &mut missing_keys);
        let mut end = self.layers.iter().map(|layer| layer.end).fold(latest.blocks.end, u64::min);
        let mut lost_stamps = None;
        if let Some(lost) = self.lost_versions.find_losses(block..end).next() {
            lost_stamps = (lost.blocks.start == block).then_some(lost.stamps);
            end = if lost_stamps.is_some() { lost.blocks.end } else { lost.blocks.start };
        }
        let pieces = self.layers.iter().filter_map(|layer| layer.piece.as_ref());
        let mut pieces = Vec::from_iter(pieces.filter(|piece| piece.stamp > self.stamps.after).cloned());
        pieces.sort_by_key(|piece| (Reverse(piece.stamp), matches!(piece.source, Source::Corrupt)));
        let mut next_stamp = latest_stamp;
        pieces.retain(|piece| {
            let is_retained = find_retaining_snapshot(&self.snapshots, piece.stamp, next_stamp).is_some();
            next_stamp = next_stamp.min(piece.stamp);
            is_retained
        });
        pieces.iter_mut().chain([&mut latest]).for_each(|piece| piece.narrow_blocks(block..end));
        let is_lost_in = |sequence: SequenceNumber| {
            lost_stamps.is_some_and(|lost_stamps| {
                let mut known_stamps = [&latest].into_iter().chain(&pieces).map(|piece| piece.stamp);
                let after =
                    known_stamps.find(|stamp| (1..=sequence.0).contains(&stamp.0)).unwrap_or_default();
                !lost_stamps.intersect(StampRange { after, through: sequence }).is_empty()
            })
        };
        let is_lost = match self.scanned_snapshot {
            Some(sequence) => is_lost_in(sequence),
            None => !self.is_complete || latest.is_lost() || self.snapshots.iter().copied().any(is_lost_in),
        };
        if lost_stamps.is_some() && !is_lost {
            self.lost_versions.remove_blocks(block..end);
        }
        let (piece, older_pieces) = match self.scanned_snapshot {
            None => (Some(latest), pieces),
            Some(_) if is_lost || latest.is_lost() => (Some(Piece::new_lost(block..end)), Vec::new()),
            Some(sequence) => {
                let zeros = Piece { blocks: block..end, stamp: SequenceNumber(0), source: Source::Zeros };
                let piece = pieces.into_iter().find(|piece| piece.stamp <= sequence);
                (piece.or(self.is_revert.then_some(zeros)), Vec::new())
            }
        };
        Versions { end, piece, older_pieces, missing_keys }
    }

    fn advance_layers(&mut self, block: u64, missing_keys: &mut Vec<PageKey>) {
        for layer in self.layers.iter_mut().filter(|layer| layer.end <= block) {
            let describe_change =
                |change: Option<&Change>| match change.filter(|change| change.blocks.end > block) {
                    Some(change) if change.blocks.start <= block => {
                        let piece = Piece::from_change(change, block..self.end);
                        (piece.blocks.end, Some(piece))
                    }
                    change => (change.map_or(self.end, |change| change.blocks.start), None),
                };
            (layer.end, layer.piece) = match &mut layer.source {
                LayerSource::Changes(changes) => {
                    describe_change(changes.find_changes(block..self.end).next())
                }
                LayerSource::QueuedChange(change) => describe_change(Some(change)),
                LayerSource::Pages(view, snapshot) => {
                    match view.find_blocks(block, Some(self.stamps.after)) {
                        (Lookup::Found(SequenceNumber(0), Source::Corrupt), end) => {
                            let stamps =
                                StampRange::new_through(view.get_max_stamp_of_lost_blocks(block..end));
                            self.lost_versions.add_loss(&LostVersions {
                                blocks: block..end,
                                stamps: stamps.intersect(self.stamps),
                            });
                            self.unreadable_pages.extend(snapshot.map(|snapshot| (snapshot, block..end)));
                            (end, None)
                        }
                        (Lookup::Found(stamp, source), end) => {
                            (end, Some(Piece { blocks: block..end, stamp, source }))
                        }
                        (Lookup::Skipped, end) => (end, None),
                        (Lookup::Missing(key, _), end) => {
                            missing_keys.push(key);
                            (end, None)
                        }
                    }
                }
            };
        }
    }
}
