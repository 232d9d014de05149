//! Reads and scans.
//!
//! A query finds the versions of its blocks, loading pages as needed, and then reads and checks their data.
//! Writeback may replace a block meanwhile. So a block is reported as corrupt only if the version that
//! failed its checksum is still the current one.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_disk_io::Output;
use voldrain_storage::{
    Extent, ExtentContent, LostVersions, OlderVersions, ScanMode, ScanResult, StoreEvent, Urgency, WeakBlock,
};
use voldrain_types::{BLOCK_SIZE, ReplicaId, SequenceNumber, Timestamp};

use crate::admission::Admission;
use crate::changes::ChangeMap;
use crate::context::Context;
use crate::devices::{Devices, LoadedPage, PageKey, Pins, Waiter};
use crate::format::checksum::{compute_data_checksum, match_data_checksum};
use crate::format::{Address, get_length};
use crate::io::{Io, Lane, Purpose};
use crate::map::MapId;
use crate::older_view::{OlderView, Versions};
use crate::read_retry::IMMEDIATE_READ_ATTEMPTS;
use crate::view::{Lookup, Piece, Source, View};

/// A longer read is usually part of a sequential pass, which would only displace the blocks of small reads.
const MAX_CACHED_READ_BLOCKS: u64 = 32;
/// Limits of one scan result, beside its `max_bytes`.
const MAX_SCAN_CHANGES: usize = 512;
const MAX_SCAN_LOOKUPS: usize = 16_384;
const MAX_SCAN_PIECES: usize = 4096;
const MAX_SCAN_LEAVES: usize = 128;
const MAX_SCAN_OLDER_LEAVES: usize = 512;
/// A scan loads at most this many pages at once, this many times.
const MAX_SCAN_PAGE_LOADS: usize = 32;
const MAX_SCAN_ROUNDS: u32 = 6;
const MAX_RUNNING_SCANS: usize = 8;
/// The data of a deferrable scan while hosts use the disk.
const MAX_DEFERRABLE_SCAN_BYTES: usize = 256 << 10;
/// One deferrable scan starts in this time, however much other work uses the budget.
const MAX_DEFERRABLE_SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// The largest read of a scan while hosts use the disk. A host's request can be queued behind it.
const MAX_SCAN_READ_BLOCKS: u64 = 64;
/// The same on an idle disk. The data of a whole region then needs no copy.
const MAX_IDLE_SCAN_READ_BLOCKS: u64 = 256;
/// A query reads across a gap of this many blocks, which costs less than another request. Each first overwrite after a
/// snapshot leaves such a gap.
const MAX_GAP_BLOCKS: u64 = 4;

#[derive(Clone, Copy)]
pub enum QueryKind {
    Read,
    Scan { mode: ScanMode, max_bytes: usize, urgency: Urgency },
}

impl QueryKind {
    /// Whether a host waits for the query. Any other one is paced, and reads the device instead of the cache of blocks.
    fn is_immediate(self) -> bool {
        matches!(self, Self::Read | Self::Scan { urgency: Urgency::Immediate, .. })
    }
}

/// The versions of a prefix of a query's blocks.
#[derive(Default)]
struct Selection {
    /// The last `older_piece_count` are older versions. They are sorted by their stamps, and the others by their blocks.
    pieces: Vec<Piece>,
    older_piece_count: usize,
    next_block: u64,
    /// As in `OlderView`.
    losses: Vec<LostVersions>,
    unreadable_snapshot_pages: Vec<(SequenceNumber, Range<u64>)>,
}

impl Selection {
    /// Returns the latest versions or those of the scanned snapshot, and the older versions.
    fn split_pieces(&self) -> (&[Piece], &[Piece]) {
        self.pieces.split_at(self.pieces.len() - self.older_piece_count)
    }
}

enum Stage {
    /// `map_change_count` tells whether data that was read beside its leaf still belongs to that leaf.
    LoadingPages {
        map_change_count: u64,
    },
    ReadingData(Selection),
}

struct Query {
    tag: u64,
    replica: ReplicaId,
    map: MapId,
    blocks: Range<u64>,
    kind: QueryKind,
    stage: Stage,
    pins: Pins,
    round_count: u32,
    read_count: usize,
    read_error_counts: FxHashMap<Address, u32>,
    /// Unchecked data, by its first address.
    fetched: BTreeMap<Address, Bytes>,
    /// The address, stamp and checksum of each version that could not be read.
    failed_versions: FxHashSet<(Address, SequenceNumber, u32)>,
    /// The block and the stamp of those that were read, and did not match their checksums.
    mismatched_versions: FxHashSet<(u64, SequenceNumber)>,
    /// The weak blocks of the latest selection.
    weak_blocks: Vec<WeakBlock>,
}

/// What a query needs before it can select its blocks.
#[derive(Default)]
struct MissingPages {
    keys: Vec<PageKey>,
    /// Where the map says that some of the requested blocks are.
    expected_addresses: Vec<Address>,
}

fn select_for_read(mut view: View) -> Result<Selection, MissingPages> {
    let (mut pieces, mut missing) = (Vec::new(), MissingPages::default());
    let mut block = view.blocks.start;
    while block < view.blocks.end {
        let (lookup, end) = view.find_blocks(block, None);
        match lookup {
            Lookup::Found(stamp, source) => pieces.push(Piece { blocks: block..end, stamp, source }),
            Lookup::Missing(key, leaf) => {
                missing.keys.push(key);
                missing
                    .expected_addresses
                    .extend((block..end).filter_map(|block| leaf?.longest_run.find_address(block)));
            }
            Lookup::Skipped => unreachable!("a read skips no block"),
        }
        block = end;
    }
    if missing.keys.is_empty() {
        Ok(Selection { pieces, next_block: block, ..Selection::default() })
    } else {
        Err(missing)
    }
}

/// Unless `can_load_more`, the selection ends at the first missing page if it is not empty then.
fn select_for_scan(
    mut view: View,
    mut older_view: Option<OlderView>,
    mode: ScanMode,
    max_bytes: usize,
    can_load_more: bool,
) -> Result<Selection, MissingPages> {
    let (after, through) = match mode {
        ScanMode::Changes { after, through } => (Some(after), through),
        ScanMode::Snapshot { sequence, after } | ScanMode::SnapshotRanges { sequence, after } => {
            (Some(after), sequence)
        }
        ScanMode::Revert { sequence } => (None, sequence),
        ScanMode::Contents => (None, SequenceNumber(u64::MAX)),
        ScanMode::Checksums | ScanMode::Hashes => (Some(SequenceNumber(0)), SequenceNumber(u64::MAX)),
    };
    let skipped_through = if let ScanMode::Revert { sequence } = mode { Some(sequence) } else { after };
    let max_bytes = if matches!(mode, ScanMode::SnapshotRanges { .. }) { usize::MAX } else { max_bytes };
    if older_view.as_ref().is_some_and(OlderView::lacks_snapshot) {
        let pieces = vec![Piece::new_lost(view.blocks.clone())];
        return Ok(Selection { pieces, next_block: view.blocks.end, ..Selection::default() });
    }
    let is_selected =
        |piece: &Piece| (Some(piece.stamp) > after && piece.stamp <= through) || piece.is_lost();
    let (mut pieces, mut older_pieces, mut missing) = (Vec::new(), Vec::new(), MissingPages::default());
    let max_block_count = (max_bytes / BLOCK_SIZE).max(1) as u64;
    let mut remaining_block_count = max_block_count;
    let mut block = view.blocks.start;
    for _ in 0..MAX_SCAN_LOOKUPS {
        if block == view.blocks.end
            || pieces.len() + older_pieces.len() >= MAX_SCAN_PIECES
            || view.leaf_count > MAX_SCAN_LEAVES
            || older_view.as_ref().is_some_and(|older_view| older_view.count_leaves() > MAX_SCAN_OLDER_LEAVES)
            || missing.keys.len() >= MAX_SCAN_PAGE_LOADS
        {
            break;
        }
        let is_last_page = remaining_block_count == 0
            || (!can_load_more && missing.keys.is_empty() && block > view.blocks.start);
        let (lookup, mut end) = view.find_blocks(block, skipped_through);
        match lookup {
            Lookup::Found(stamp, source) => {
                let latest = Piece { blocks: block..end, stamp, source };
                let mut versions = match &mut older_view {
                    Some(older_view) => older_view.find_versions(latest),
                    None => Versions::from(latest),
                };
                if is_last_page && !versions.missing_keys.is_empty() {
                    break;
                }
                missing.keys.append(&mut versions.missing_keys);
                versions.piece.take_if(|piece| !is_selected(piece));
                versions.older_pieces.retain(is_selected);
                let all_pieces = versions.piece.iter().chain(&versions.older_pieces);
                let data_version_count =
                    all_pieces.filter(|piece| piece.get_data_length() > 0).count() as u64;
                end = versions.end;
                if let Some(block_count) = remaining_block_count.checked_div(data_version_count) {
                    if block_count == 0 && remaining_block_count < max_block_count {
                        break;
                    }
                    end = end.min(block.saturating_add(block_count.max(1)));
                    remaining_block_count =
                        remaining_block_count.saturating_sub((end - block) * data_version_count);
                    versions
                        .piece
                        .iter_mut()
                        .chain(&mut versions.older_pieces)
                        .for_each(|piece| piece.narrow_blocks(block..end));
                }
                pieces.extend(versions.piece);
                older_pieces.append(&mut versions.older_pieces);
            }
            Lookup::Skipped => {}
            Lookup::Missing(..) if is_last_page => break,
            Lookup::Missing(key, leaf) => {
                missing.keys.push(key);
                // A scan for recent changes usually selects few blocks of a leaf.
                let is_full_scan = skipped_through.is_none_or(|after| after.0 == 0);
                let expected_count =
                    leaf.filter(|_| is_full_scan).map_or(1, |leaf| leaf.stored_block_count.into());
                remaining_block_count = remaining_block_count.saturating_sub(expected_count);
            }
        }
        block = end;
    }
    if !missing.keys.is_empty() {
        return Err(missing);
    }
    let mut selection = Selection {
        pieces,
        older_piece_count: older_pieces.len(),
        next_block: block,
        ..Selection::default()
    };
    older_pieces.sort_by_key(|piece| piece.stamp);
    selection.pieces.append(&mut older_pieces);
    if let Some(OlderView { lost_versions, unreadable_pages, .. }) = older_view {
        selection.losses = lost_versions.find_losses(view.blocks.start..block).collect();
        selection.unreadable_snapshot_pages = unreadable_pages;
    }
    Ok(selection)
}

/// Returns the data of `block` if a read needs neither the disk nor a check. That spares the commonest read a `Query`.
fn find_block_in_memory(
    context: &Context,
    admission: &Admission,
    id: ReplicaId,
    block: u64,
) -> Option<Bytes> {
    let replica = context.replicas.get_replica(id).filter(|replica| !replica.has_weak_checksums)?;
    let (blocks, pins, devices) = (block..block + 1, Pins::default(), &context.devices);
    let changes = replica.changes.find_changes(blocks.clone()).chain(admission.list_queued_changes(id));
    match View::new(&context.tree.maps[&replica.map], changes, blocks, devices, &pins)
        .find_blocks(block, None)
        .0
    {
        Lookup::Found(_, Source::Memory(data)) => Some(data),
        Lookup::Found(stamp, Source::Stored { checksum, .. }) => {
            devices.cache.get_block(replica.map, block, stamp, checksum).cloned()
        }
        _ => None,
    }
}

fn find_fetched_block(fetched: &BTreeMap<Address, Bytes>, address: Address) -> Option<&[u8]> {
    let (first_address, data) = fetched.range(..=address).next_back()?;
    data.get((address - first_address) as usize * BLOCK_SIZE..)?.get(..BLOCK_SIZE)
}

impl Query {
    fn get_lane(&self) -> Lane {
        if self.kind.is_immediate() { Lane::HostRead } else { Lane::Paced }
    }

    fn select_blocks(&self, context: &Context, admission: &Admission) -> Result<Selection, MissingPages> {
        let replica = context.replicas.get_replica(self.replica).expect("a replica's queries end with it");
        let map = &context.tree.maps[&self.map];
        let mut blocks = self.blocks.clone();
        if matches!(self.kind, QueryKind::Scan { .. }) {
            let find_limit = |changes: &ChangeMap| {
                changes
                    .find_changes(self.blocks.clone())
                    .nth(MAX_SCAN_CHANGES)
                    .map(|change| change.blocks.start)
            };
            blocks.end = [&map.frozen_changes, &replica.changes]
                .into_iter()
                .filter_map(find_limit)
                .min()
                .unwrap_or(blocks.end);
        }
        let changes =
            replica.changes.find_changes(blocks.clone()).chain(admission.list_queued_changes(self.replica));
        let view = View::new(map, changes, blocks, &context.devices, &self.pins);
        match self.kind {
            QueryKind::Read => select_for_read(view),
            QueryKind::Scan { mode, max_bytes, .. } => {
                let older_view =
                    OlderView::new(context, admission, &self.pins, self.replica, view.blocks.clone(), mode);
                select_for_scan(view, older_view, mode, max_bytes, self.round_count < MAX_SCAN_ROUNDS)
            }
        }
    }

    fn read_data(&mut self, devices: &mut Devices, id: u64, mut addresses: Vec<Address>) {
        let max_block_count = match self.get_lane() {
            Lane::Paced if devices.io.disk.has_host_io(devices.io.now) => MAX_SCAN_READ_BLOCKS,
            Lane::Paced => MAX_IDLE_SCAN_READ_BLOCKS,
            _ => u64::MAX,
        };
        addresses.sort_unstable();
        let mut runs: Vec<Range<Address>> = Vec::new();
        for address in addresses {
            match runs.last_mut() {
                Some(run)
                    if address <= run.end + MAX_GAP_BLOCKS
                        // A read of a host may have fetched data beside its leaf, which a gap must not overlap.
                        && (address <= run.end || self.fetched.range(run.end..address).next().is_none())
                        && address - run.start < max_block_count
                        && devices.containers.get_index(address)
                            == devices.containers.get_index(run.start) =>
                {
                    run.end = address + 1;
                }
                _ => runs.push(address..address + 1),
            }
        }
        runs.into_iter().for_each(|run| self.read_run(devices, id, run));
    }

    fn read_run(&mut self, devices: &mut Devices, id: u64, addresses: Range<Address>) {
        self.read_count += 1;
        devices.read_blocks(addresses.clone(), self.get_lane(), Purpose::Data { query: id, addresses });
    }

    /// Takes from memory what is there, and returns the addresses that remain to be read.
    fn find_unread_addresses(&mut self, context: &Context, pieces: &mut [Piece]) -> Vec<Address> {
        let (devices, mut addresses) = (&context.devices, Vec::new());
        let may_be_weak =
            context.replicas.get_replica(self.replica).is_some_and(|replica| replica.has_weak_checksums);
        self.weak_blocks.clear();
        for piece in pieces {
            let Source::Stored { address, checksum } = piece.source else { continue };
            let cached = devices
                .cache
                .get_block(self.map, piece.blocks.start, piece.stamp, checksum)
                .filter(|_| self.kind.is_immediate());
            if let Some(data) = cached.filter(|_| may_be_weak)
                && let Some(result) = match_data_checksum(data, checksum)
            {
                self.weak_blocks.extend(piece.describe_weak_block(result));
            }
            if let Some(data) = cached.or_else(|| devices.get_unwritten_block(address)) {
                piece.source = Source::Memory(data.clone());
            } else if devices.containers.is_block_lost(address)
                || self.failed_versions.contains(&(address, piece.stamp, checksum))
            {
                piece.source = Source::Corrupt;
            } else if find_fetched_block(&self.fetched, address).is_none() {
                addresses.push(address);
            }
        }
        addresses
    }

    /// Returns whether all the data that was read has its checksum.
    fn check_data(&mut self, context: &mut Context, pieces: &[Piece]) -> bool {
        let mut is_intact = true;
        for piece in pieces {
            let Source::Stored { address, checksum } = piece.source else { continue };
            let data = find_fetched_block(&self.fetched, address);
            let Some((data, result)) = data.zip(data.and_then(|data| match_data_checksum(data, checksum)))
            else {
                self.failed_versions.insert((address, piece.stamp, checksum));
                if data.is_some() {
                    self.mismatched_versions.insert((piece.blocks.start, piece.stamp));
                }
                is_intact = false;
                continue;
            };
            if let Some(weak) = piece.describe_weak_block(result) {
                self.weak_blocks.push(weak);
                if let Some(replica) = context.replicas.get_replica_mut(self.replica) {
                    replica.has_weak_checksums = true;
                }
            }
            if self.kind.is_immediate() && get_length(&self.blocks) <= MAX_CACHED_READ_BLOCKS {
                context.devices.cache.insert_block(self.map, piece.blocks.start, piece.stamp, checksum, data);
            }
        }
        is_intact
    }

    /// Adds the blocks that this query has found corrupt to the replica's lost blocks. A read error proves nothing.
    fn record_lost_blocks(&self, context: &mut Context, pieces: &[Piece]) {
        // Other scans also cover blocks beyond the end of the volume.
        let includes_pages = !self.pins.has_read_error
            && matches!(
                self.kind,
                QueryKind::Read | QueryKind::Scan { mode: ScanMode::Checksums | ScanMode::Hashes, .. }
            );
        for Piece { blocks, stamp, .. } in
            pieces.iter().filter(|piece| matches!(piece.source, Source::Corrupt))
        {
            if ((includes_pages && stamp.0 == 0)
                || self.mismatched_versions.contains(&(blocks.start, *stamp)))
                && let Some(replica) = context.replicas.get_replica_mut(self.replica)
                && replica.lost_blocks.gaps(blocks).next().is_some()
            {
                replica.lost_blocks.insert(blocks.clone());
                let (volume, blocks) = (replica.state.volume, blocks.clone());
                context.events.push_back(StoreEvent::BlocksUnreadable {
                    replica: self.replica,
                    volume,
                    blocks,
                });
                context.replicas.mark_changed(context.devices.io.now, self.replica, 0);
            }
        }
    }

    fn record_damage(&self, context: &mut Context, selection: &Selection) {
        let (pieces, older_pieces) = match self.kind {
            QueryKind::Scan { mode, .. } if mode.get_snapshot().is_some() => (&[][..], &selection.pieces[..]),
            _ => selection.split_pieces(),
        };
        self.record_lost_blocks(context, pieces);
        for piece in
            older_pieces.iter().filter(|piece| matches!(piece.source, Source::Corrupt) && !piece.is_lost())
        {
            context.add_damaged_snapshot_blocks(self.replica, piece.blocks.clone());
        }
        // Writeback marks the versions that are lost with a live page, and no repair of them holds before that.
        let is_unmarked = |lost: &LostVersions| {
            let replica = context.replicas.get_replica(self.replica);
            replica.is_some_and(|replica| !replica.snapshots.lost_versions.contains_blocks(&lost.blocks))
        };
        context.needs_checkpoint |= !self.pins.has_read_error && selection.losses.iter().any(is_unmarked);
        for (snapshot, blocks) in &selection.unreadable_snapshot_pages {
            context.add_damaged_snapshot_blocks(self.replica, blocks.clone());
            if !self.pins.has_read_error {
                context.request_snapshot_page_rewrite(self.replica, *snapshot, blocks.clone());
            }
        }
    }

    /// Returns the result, or starts the requests that the query then waits for.
    fn advance(&mut self, context: &mut Context, admission: &Admission, id: u64) -> Option<StoreEvent> {
        let map_change_count = context.tree.maps[&self.map].get_change_count();
        while self.read_count == 0 && !self.pins.is_loading() {
            match std::mem::replace(&mut self.stage, Stage::LoadingPages { map_change_count }) {
                Stage::ReadingData(selection) if self.check_data(context, &selection.pieces) => {
                    self.record_damage(context, &selection);
                    return Some(self.build_event(selection));
                }
                Stage::LoadingPages { map_change_count: count } if count == map_change_count => {}
                Stage::ReadingData(_) | Stage::LoadingPages { .. } => self.fetched.clear(),
            }
            match self.select_blocks(context, admission) {
                Ok(selection)
                    if matches!(self.kind, QueryKind::Scan { mode: ScanMode::SnapshotRanges { .. }, .. }) =>
                {
                    self.record_damage(context, &selection);
                    return Some(self.build_event(selection));
                }
                Ok(mut selection) => {
                    let addresses = self.find_unread_addresses(context, &mut selection.pieces);
                    self.read_data(&mut context.devices, id, addresses);
                    self.stage = Stage::ReadingData(selection);
                }
                Err(MissingPages { mut keys, mut expected_addresses }) => {
                    let devices = &mut context.devices;
                    self.round_count += 1;
                    keys.dedup();
                    keys.into_iter().for_each(|key| {
                        devices.load_page(key, self.get_lane(), Waiter::Query(id), &mut self.pins)
                    });
                    expected_addresses.retain(|address| {
                        devices.get_unwritten_block(*address).is_none()
                            && !devices.containers.is_block_lost(*address)
                    });
                    self.fetched.clear();
                    self.read_data(devices, id, expected_addresses);
                }
            }
        }
        None
    }

    /// Returns the data of consecutive pieces, none of which is corrupt. One buffer is shared, not copied.
    fn join_data(&self, pieces: &[Piece]) -> Bytes {
        let length = pieces.iter().map(|piece| get_length(&piece.blocks) as usize * BLOCK_SIZE).sum();
        match pieces {
            [Piece { source: Source::Memory(data), .. }] => return data.clone(),
            [Piece { source: Source::Stored { address: first_address, .. }, .. }, ..] => {
                let is_in_order = |(piece, expected): (&Piece, Address)| matches!(piece.source, Source::Stored { address, .. } if address == expected);
                if let Some(data) = self.fetched.get(first_address).filter(|data| data.len() == length)
                    && pieces.iter().zip(*first_address..).all(is_in_order)
                {
                    return data.clone();
                }
            }
            _ => {}
        }
        let mut joined = Vec::with_capacity(length);
        for piece in pieces {
            match &piece.source {
                Source::Memory(data) => joined.extend_from_slice(data),
                Source::Stored { address, .. } => {
                    joined.extend_from_slice(
                        find_fetched_block(&self.fetched, *address).expect("the block was checked"),
                    );
                }
                Source::Zeros | Source::Corrupt => {
                    joined.resize(joined.len() + get_length(&piece.blocks) as usize * BLOCK_SIZE, 0)
                }
            }
        }
        joined.into()
    }

    fn build_event(&self, selection: Selection) -> StoreEvent {
        let ((pieces, older_pieces), next_block) = (selection.split_pieces(), selection.next_block);
        let is_corrupt = |piece: &Piece| matches!(piece.source, Source::Corrupt);
        let QueryKind::Scan { mode, .. } = self.kind else {
            let corrupt_blocks: Vec<u64> = pieces
                .iter()
                .filter(|piece| is_corrupt(piece))
                .flat_map(|piece| piece.blocks.clone())
                .collect();
            let result =
                if corrupt_blocks.is_empty() { Ok(self.join_data(pieces)) } else { Err(corrupt_blocks) };
            let mut weak_blocks = self.weak_blocks.clone();
            weak_blocks.sort_unstable_by_key(|weak| weak.block);
            return StoreEvent::ReadFinished { tag: self.tag, result, weak_blocks };
        };
        let is_continuation = |first: &Piece, second: &Piece| {
            first.blocks.end == second.blocks.start
                && first.stamp == second.stamp
                && is_corrupt(first) == is_corrupt(second)
                && (first.get_data_length() == 0) == (second.get_data_length() == 0)
        };
        let build_extent = |run: &[Piece]| {
            let content = match (&run[0].source, mode) {
                (Source::Corrupt, _) => ExtentContent::Corrupt,
                (Source::Zeros, _) => ExtentContent::Zeros,
                (_, ScanMode::Checksums) => ExtentContent::Checksums(
                    self.join_data(run).chunks(BLOCK_SIZE).map(crc_fast::crc32_iscsi).collect(),
                ),
                (_, ScanMode::Hashes) => ExtentContent::Checksums(
                    self.join_data(run).chunks(BLOCK_SIZE).map(compute_data_checksum).collect(),
                ),
                (_, ScanMode::SnapshotRanges { .. }) => ExtentContent::Omitted,
                (
                    _,
                    ScanMode::Changes { .. }
                    | ScanMode::Contents
                    | ScanMode::Snapshot { .. }
                    | ScanMode::Revert { .. },
                ) => ExtentContent::Data(self.join_data(run)),
            };
            Extent {
                blocks: run[0].blocks.start..run[run.len() - 1].blocks.end,
                stamp: run[0].stamp,
                content,
            }
        };
        let extents = pieces.chunk_by(is_continuation).map(build_extent).collect();
        let mut older_versions = OlderVersions::default();
        if mode.get_snapshot().is_none() {
            older_versions.extents = older_pieces.chunk_by(is_continuation).map(build_extent).collect();
            older_versions.extents.sort_by_key(|extent| extent.blocks.start);
            older_versions.losses = selection.losses.clone();
        }
        let has_read_error = self.pins.has_read_error
            || self.read_error_counts.values().any(|count| *count >= IMMEDIATE_READ_ATTEMPTS);
        let has_weak_checksums = Some(!self.weak_blocks.is_empty());
        let result = ScanResult { extents, older_versions, next_block, has_read_error, has_weak_checksums };
        StoreEvent::ScanFinished { tag: self.tag, result }
    }
}

#[derive(Default)]
pub struct Queries {
    running: FxHashMap<u64, Query>,
    waiting_scans: VecDeque<Query>,
    deferred_scans: VecDeque<Query>,
    last_deferred_start_at: Timestamp,
    running_scan_count: usize,
    next_id: u64,
    pub cached_read_count: u64,
    pub disk_read_count: u64,
}

impl Queries {
    pub fn submit_query(
        &mut self,
        context: &mut Context,
        admission: &Admission,
        tag: u64,
        replica: ReplicaId,
        blocks: Range<u64>,
        kind: QueryKind,
    ) {
        let Some(map) = context.replicas.get_replica(replica).map(|replica| replica.map) else { return };
        if let (QueryKind::Read, Some(map)) = (kind, context.tree.maps.get_mut(&map)) {
            map.unread_block_count = 0;
        }
        if matches!(kind, QueryKind::Read)
            && get_length(&blocks) == 1
            && let Some(data) = find_block_in_memory(context, admission, replica, blocks.start)
        {
            self.cached_read_count += 1;
            return context.events.push_back(StoreEvent::ReadFinished {
                tag,
                result: Ok(data),
                weak_blocks: Vec::new(),
            });
        }
        let query = Query {
            tag,
            replica,
            map,
            blocks,
            kind,
            stage: Stage::LoadingPages { map_change_count: 0 },
            pins: Pins::new(
                !kind.is_immediate()
                    && matches!(kind, QueryKind::Scan { mode: ScanMode::Checksums | ScanMode::Hashes, .. }),
            ),
            round_count: 0,
            read_count: 0,
            read_error_counts: FxHashMap::default(),
            fetched: BTreeMap::new(),
            failed_versions: FxHashSet::default(),
            mismatched_versions: FxHashSet::default(),
            weak_blocks: Vec::new(),
        };
        if matches!(kind, QueryKind::Scan { urgency: Urgency::Deferrable, .. }) {
            self.deferred_scans.push_back(query);
        } else if !kind.is_immediate() {
            self.waiting_scans.push_back(query);
        } else if self.start_query(context, admission, query) {
            self.cached_read_count += 1;
        } else {
            self.disk_read_count += 1;
        }
    }

    /// Returns whether the query has finished.
    fn start_query(&mut self, context: &mut Context, admission: &Admission, mut query: Query) -> bool {
        self.next_id += 1;
        if let Some(event) = query.advance(context, admission, self.next_id) {
            context.events.push_back(event);
            return true;
        }
        self.running_scan_count += usize::from(query.get_lane() == Lane::Paced);
        self.running.insert(self.next_id, query);
        false
    }

    /// Starts at most one scan, which bounds the time of the call.
    pub fn start_next_scan(&mut self, context: &mut Context, admission: &Admission) {
        if self.running_scan_count < MAX_RUNNING_SCANS
            && let Some(query) = self.waiting_scans.pop_front()
        {
            self.start_query(context, admission, query);
            context.has_more_work |= !self.waiting_scans.is_empty();
        } else if let Some(query) = self.take_deferred_scan(&context.devices.io) {
            let (disk, now) = (context.devices.io.disk.clone(), context.devices.io.now);
            // A scan of blocks in memory starts no read that would be charged.
            if self.start_query(context, admission, query) {
                disk.charge_optional_work(now, 0);
            }
        }
    }

    /// Returns when the next deferrable scan may start, unless there is none or it waits for a running scan.
    pub fn get_deferred_start_time(&self, io: &Io) -> Option<Timestamp> {
        self.deferred_scans.front().filter(|_| self.running_scan_count < MAX_RUNNING_SCANS)?;
        let deadline = self.last_deferred_start_at + MAX_DEFERRABLE_SCAN_INTERVAL;
        Some(match self.running_scan_count > 0 && io.disk.has_host_io(io.now) {
            true => deadline,
            false => deadline.min(io.disk.get_start_time(io.now, Urgency::Deferrable)),
        })
    }

    fn take_deferred_scan(&mut self, io: &Io) -> Option<Query> {
        self.get_deferred_start_time(io).filter(|time| *time <= io.now)?;
        self.last_deferred_start_at = io.now;
        let mut query = self.deferred_scans.pop_front()?;
        if let QueryKind::Scan { max_bytes, .. } = &mut query.kind
            && io.disk.has_host_io(io.now)
        {
            *max_bytes = MAX_DEFERRABLE_SCAN_BYTES.min(*max_bytes);
        }
        Some(query)
    }

    fn advance_query(
        &mut self,
        context: &mut Context,
        admission: &Admission,
        id: u64,
        update: impl FnOnce(&mut Query, &mut Devices),
    ) {
        let Some(query) = self.running.get_mut(&id) else { return };
        update(query, &mut context.devices);
        if let Some(event) = query.advance(context, admission, id) {
            self.running_scan_count -= usize::from(query.get_lane() == Lane::Paced);
            self.running.remove(&id);
            context.events.push_back(event);
        }
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context,
        admission: &Admission,
        id: u64,
        loaded: &LoadedPage,
    ) {
        self.advance_query(context, admission, id, |query, _| query.pins.add_page(loaded));
    }

    pub fn handle_data(
        &mut self,
        context: &mut Context,
        admission: &Admission,
        id: u64,
        addresses: Range<Address>,
        result: io::Result<Output>,
    ) {
        self.advance_query(context, admission, id, |query, devices| {
            query.read_count -= 1;
            match result {
                Ok(output) => drop(query.fetched.insert(addresses.start, output.into_data().freeze())),
                Err(_) if devices.containers.is_block_lost(addresses.start) => {}
                // One bad sector fails the whole read, so the blocks are read again one by one.
                Err(_) if get_length(&addresses) > 1 => {
                    addresses.for_each(|address| query.read_run(devices, id, address..address + 1))
                }
                Err(_) => {
                    let error_count = query.read_error_counts.entry(addresses.start).or_default();
                    *error_count += 1;
                    if *error_count < IMMEDIATE_READ_ATTEMPTS {
                        query.read_run(devices, id, addresses);
                    }
                }
            }
        });
    }

    pub fn cancel_queries(&mut self, is_cancelled: impl Fn(ReplicaId, QueryKind) -> bool) {
        self.waiting_scans.retain(|query| !is_cancelled(query.replica, query.kind));
        self.deferred_scans.retain(|query| !is_cancelled(query.replica, query.kind));
        self.running.retain(|_, query| !is_cancelled(query.replica, query.kind));
        self.running_scan_count =
            self.running.values().filter(|query| query.get_lane() == Lane::Paced).count();
    }
}
