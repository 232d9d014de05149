//! Decides when a submitted record enters the log.
//!
//! A record waits in its replica's queue while its data is written past the log, or while writeback, the
//! log or the free space cannot take it. It is visible meanwhile, and other replicas pass it. On a full disk, so does
//! the commit of its replica's logged entries, which frees the blocks that they replace, and the release of a snapshot.
//!
//! Invariant: a record in the log has the space that its writeback needs.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_disk_io::{Operation, WriteData};
use voldrain_storage::{
    Entry, LogIndex, LostVersions, Operation as EntryOperation, Record, ReplicaState, StoreEvent,
};
use voldrain_types::{
    BLOCK_SIZE, LONG_WAIT_THRESHOLD, ReplicaId, SequenceNumber, Snapshot, Timestamp, VolumeId,
};

use crate::StoreConfig;
use crate::changes::Change;
use crate::context::{Context, SpaceDemand};
use crate::devices::{LoadedPage, Pins, Waiter};
use crate::discards::may_free_space;
use crate::format::{Address, BLOCK_BYTES, EXTENT_BLOCKS, count_regions, get_length, push_range};
use crate::io::{Lane, Purpose};
use crate::log::Acknowledgement;
use crate::record::{Action, Bypass, DataSource, compute_checksums, encode_recent_snapshots};
use crate::replica::count_reserved_blocks;
use crate::view::{Lookup, Source, View};

/// A replica with a large share of the generation may fill it up to a fraction that rises between these
/// two as the previous generation is written back. The rest is kept for the other replicas.
const HEAVY_WRITER_SHARES: Range<f64> = 0.1..0.7;
/// The same for copies. They stop earlier, or they would take all the room before a busy volume's next write.
const COPY_SHARES: Range<f64> = 0.04..0.58;
/// The same for any replica. Once the generation is full, all would wait for the end of the checkpoint.
const ANY_WRITER_SHARES: Range<f64> = 0.3..0.85;
/// A replica that has got nothing for this long may use that rest for one record, because the others can fill the
/// generation faster than the fraction rises.
const MAX_THROTTLE_DURATION: Duration = Duration::from_millis(500);
/// A turn has one record, so a deep queue could outlast the timeout of its requests, whose retries would then wait
/// behind it. Records that have waited this long may extend a turn.
const MIN_EXTENSION_WAIT: Duration = Duration::from_secs(3);
/// Extensions get this fraction of what first records log, which bounds their delay of all other replicas. They get
/// nothing while a single round takes `MAX_EXTENDED_ROUND`.
const EXTENSION_DIVISOR: u64 = 8;
const MAX_EXTENDED_ROUND: Duration = Duration::from_secs(2);
const MAX_EXTENSION_BYTES: u64 = 256 << 10;
/// Bypassed data counts as this fraction of logged data. It needs no writeback, but the blocks that it
/// replaces stay allocated until a checkpoint.
const BYPASS_DISCOUNT: u64 = 8;
/// Shorter runs of free blocks are not used for bypassed data.
const MIN_BYPASS_RUN: u64 = 16;
/// An upper bound of the descriptor of a record or an extent, without its checksums.
const DESCRIPTOR_BYTES: u64 = 96;
const POSITION_BYTES: u64 = 24;

/// The way that a record's data takes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Log,
    BypassPending,
    Bypass { id: u64 },
}

struct QueuedRecord {
    index: LogIndex,
    action: Action,
    route: Route,
    queued_at: Timestamp,
}

struct Queue {
    records: VecDeque<QueuedRecord>,
    /// The replica's state after `records`, and the changes that each of them commits.
    state: ReplicaState,
    changes: VecDeque<(LogIndex, Change)>,
    pending_bypass_count: usize,
    /// The pages that show whether the first record overwrites existing blocks.
    pins: Pins,
    /// Why the first record last had to wait.
    wait_reason: Option<WaitReason>,
    /// When the queue was created, or a record that changes blocks last left it.
    served_at: Timestamp,
    /// The last fence, or first write after one. Its volume is paused until that is durable, so no record up to it
    /// waits for a turn.
    urgent_index: Option<LogIndex>,
    /// Whether its first record extends the turn of its predecessor.
    is_extended: bool,
}

impl Queue {
    fn is_urgent(&self) -> bool {
        self.records.front().is_some_and(|record| Some(record.index) <= self.urgent_index)
    }

    /// Returns the highest number that the first records commit, up to one that may change the log in another way.
    fn find_queued_commit(&self) -> Option<SequenceNumber> {
        let commits = self.records.iter().map_while(|record| match record.action {
            Action::Apply(Record::Append { committed, .. } | Record::Commit(committed)) => Some(committed),
            _ => None,
        });
        commits.max()
    }

    /// Decides whether the turn in which `logged` has left the queue includes the next record.
    fn extend_turn(&mut self, now: Timestamp, logged: &Action, extension_bytes: &mut u64) {
        let get_bytes = |action: &Action| action.count_data_blocks() * BLOCK_BYTES;
        if !self.is_extended && now < self.served_at + MAX_EXTENDED_ROUND {
            *extension_bytes =
                (*extension_bytes + get_bytes(logged) / EXTENSION_DIVISOR).min(MAX_EXTENSION_BYTES);
        }
        let next = self.records.front().filter(|next| now >= next.queued_at + MIN_EXTENSION_WAIT);
        let remaining_bytes = next.and_then(|next| extension_bytes.checked_sub(get_bytes(&next.action)));
        self.is_extended = remaining_bytes.is_some();
        *extension_bytes = remaining_bytes.unwrap_or(*extension_bytes);
    }
}

struct BypassWrite {
    bypass: Bypass,
    remaining_write_count: usize,
    /// Whether its replica was deleted.
    is_abandoned: bool,
}

#[derive(Clone, Copy)]
struct Cost {
    log_bytes: u64,
    unlogged_bytes: u64,
    reserved_block_count: u64,
}

fn get_snapshot_bytes(snapshot: &Snapshot) -> u64 {
    DESCRIPTOR_BYTES + snapshot.name.len() as u64
}

fn get_cost(action: &Action, is_bypassed: bool) -> Cost {
    let block_count = action.count_data_blocks();
    let (part_count, reserved_block_count) = match action {
        Action::Apply(Record::Append { entry, .. }) => (1, count_reserved_blocks(entry, is_bypassed)),
        Action::Apply(Record::Install { .. } | Record::InstallOlderVersions { .. }) => {
            let extents = action.get_contents().1;
            let page_count: u64 = extents.iter().map(|extent| count_regions(&extent.blocks).min(4) + 1).sum();
            (extents.len() as u64, page_count + if is_bypassed { 0 } else { block_count })
        }
        _ => (0, 0),
    };
    let position_count = match action {
        Action::Apply(Record::Skip { lineage, .. }) => lineage.epoch_ends.len() as u64,
        _ => 0,
    };
    let snapshot_bytes = match action {
        Action::Apply(Record::Skip { snapshots, .. }) => snapshots.iter().map(get_snapshot_bytes).sum(),
        Action::Apply(Record::Append {
            entry: Entry { operation: EntryOperation::CreateSnapshot(snapshot), .. },
            ..
        }) => get_snapshot_bytes(snapshot),
        Action::Apply(Record::InstallOlderVersions { versions, .. }) => {
            versions.losses.len() as u64 * 2 * POSITION_BYTES
        }
        _ => 0,
    };
    let data_bytes = block_count * BLOCK_BYTES;
    let (logged_bytes, unlogged_bytes) =
        if is_bypassed { (0, data_bytes / BYPASS_DISCOUNT) } else { (data_bytes, 0) };
    Cost {
        log_bytes: logged_bytes
            + (part_count + 1) * DESCRIPTOR_BYTES
            + block_count * 8
            + position_count * POSITION_BYTES
            + snapshot_bytes,
        // A part without data still changes a leaf.
        unlogged_bytes: unlogged_bytes + part_count.saturating_sub(block_count) * BLOCK_BYTES,
        reserved_block_count,
    }
}

/// Returns the pages that `action` may need in the snapshot maps of the replica `id`.
fn count_snapshot_pages(context: &Context, id: ReplicaId, action: &Action) -> u64 {
    match context.replicas.get_replica(id).and_then(|replica| replica.snapshots.get_newest_snapshot()) {
        Some(_) => get_cost(action, true).reserved_block_count,
        None => 0,
    }
}

/// Whether `action` may reserve `block_count` blocks, even if it overwrites no block.
fn has_space(context: &Context, id: ReplicaId, action: &Action, is_bypassed: bool, block_count: u64) -> bool {
    if !is_bypassed && action.count_data_blocks() > 0 {
        return context.has_space_for_new_data(block_count);
    }
    let mut zeroed_ranges = action.list_zeroed_ranges().peekable();
    context.get_available_block_count() >= block_count as i64
        && (is_bypassed
            || zeroed_ranges.peek().is_none()
            || context.has_space_for_stamps(block_count)
            || zeroed_ranges.any(|blocks| may_free_space(context, id, &blocks)))
}

/// Applies a record of the log, which was submitted or is replayed.
pub fn apply_logged_action(context: &mut Context, id: ReplicaId, action: &Action, source: DataSource) {
    let cost = get_cost(action, matches!(source, DataSource::Bypassed(_)));
    context.replicas.apply_action(&mut context.tree, &context.devices.containers, id, action, source);
    context.replicas.generation.unlogged_bytes += cost.unlogged_bytes;
    context.replicas.mark_changed(context.devices.io.now, id, cost.log_bytes + cost.unlogged_bytes);
}

fn is_host_write(context: &Context, id: ReplicaId, action: &Action) -> bool {
    matches!(action, Action::Apply(Record::Append { .. }))
        && context.replicas.get_replica(id).is_some_and(|replica| !replica.is_unawaited)
}

/// Logs and applies a record, whatever the limits.
pub fn log_action(
    context: &mut Context,
    id: ReplicaId,
    index: Option<LogIndex>,
    action: &Action,
    source: DataSource,
) {
    let volume = match action {
        Action::Create(volume) => *volume,
        _ => context.replicas.get_replica(id).map_or(VolumeId::default(), |replica| replica.state.volume),
    };
    let is_awaited = !matches!(action, Action::Apply(Record::Commit(_)));
    let acknowledgement =
        index.filter(|_| is_awaited).map(|index| Acknowledgement { replica: id, volume, index });
    let data = action.list_data().map(|(_, data)| data).filter(|_| matches!(source, DataSource::Logged));
    let mut record = action.encode_record(id, &source);
    if let Some(replica) = context.replicas.get_replica_mut(id) {
        let recent =
            replica.snapshot_repetition.poll_snapshots(&replica.state, context.log.get_head().number);
        record.recent_snapshots = recent.as_ref().map(encode_recent_snapshots);
    }
    let is_host_write = is_host_write(context, id, action);
    context.log.append_record(context.devices.io.now, &record, data, acknowledgement, is_host_write);
    let may_commit_damaged_entry = matches!(action, Action::Apply(Record::Commit(_)))
        && context
            .replicas
            .get_replica(id)
            .is_some_and(|replica| replica.state.first_damaged_entry.is_some());
    apply_logged_action(context, id, action, source);
    if context
        .replicas
        .get_replica_mut(id)
        .is_some_and(|replica| std::mem::take(&mut replica.snapshots.has_new_damage))
    {
        context.events.push_back(StoreEvent::SnapshotsDamaged { replica: id, volume });
    }
    if may_commit_damaged_entry && let Some(replica) = context.replicas.get_replica(id) {
        let lost_blocks = replica.lost_blocks.iter().cloned();
        context.events.extend(lost_blocks.map(|blocks| StoreEvent::BlocksUnreadable {
            replica: id,
            volume,
            blocks,
        }));
    }
}

/// Why a record waits.
#[derive(Clone, Copy, Debug)]
enum WaitReason {
    /// The record's own data is not durable yet.
    Bypass,
    Writeback,
    LogRoom,
    Space {
        block_count: u64,
    },
}

/// What the waiting records need from the rest of the store.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub space: SpaceDemand,
    /// A record waits for something that only a checkpoint can provide.
    pub needs_checkpoint: bool,
}

#[derive(Default)]
pub struct Admission {
    queues: FxHashMap<ReplicaId, Queue>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<ReplicaId>,
    /// The replicas that have had no write since their last fence.
    fenced_replicas: FxHashSet<ReplicaId>,
    bypasses: FxHashMap<u64, BypassWrite>,
    next_bypass_id: u64,
    bypass_bytes_in_flight: u64,
    queued_bytes: u64,
    /// What the extensions of turns may still log.
    extension_bytes: u64,
    /// How much of the previous generation has been written back, while its checkpoint runs.
    pub writeback_progress: Option<f64>,
    pub throttled_record_count: u64,
    pub bypassed_bytes: u64,
}

impl Admission {
    pub fn get_queued_state(&self, id: ReplicaId) -> Option<&ReplicaState> {
        self.queues.get(&id).map(|queue| &queue.state)
    }

    pub fn list_queued_changes(&self, id: ReplicaId) -> impl Iterator<Item = &Change> {
        self.queues.get(&id).into_iter().flat_map(|queue| &queue.changes).map(|(_, change)| change)
    }

    /// Returns the older versions that the replica's queued copies may lack.
    pub fn list_queued_snapshot_losses(&self, id: ReplicaId) -> impl Iterator<Item = &LostVersions> {
        let records = self.queues.get(&id).into_iter().flat_map(|queue| &queue.records);
        records.flat_map(|record| match &record.action {
            Action::Apply(Record::InstallOlderVersions { versions, repaired_blocks })
                if repaired_blocks.is_empty() =>
            {
                &versions.losses[..]
            }
            _ => &[],
        })
    }

    pub fn has_queued_repair(&self) -> bool {
        let mut records = self.queues.values().flat_map(|queue| &queue.records);
        records.any(|record| matches!(record.action, Action::Apply(Record::Install { progress: None, .. })))
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn get_first_queued_index(&self) -> Option<LogIndex> {
        self.queues.values().map(|queue| queue.records[0].index).min()
    }

    pub fn get_waiting_replica_count(&self) -> usize {
        self.queues.len()
    }

    /// Returns the addresses of bypassed data that no record in the log refers to yet.
    pub fn list_bypass_runs(&self) -> impl Iterator<Item = &Range<Address>> {
        self.bypasses.values().flat_map(|write| &write.bypass.runs)
    }

    /// Returns the addresses of the data that the replica's queued records have written past the log.
    pub fn list_queued_runs(&self, id: ReplicaId) -> impl Iterator<Item = &Range<Address>> {
        let records = self.queues.get(&id).into_iter().flat_map(|queue| &queue.records);
        records.flat_map(|record| match record.route {
            Route::Bypass { id } => &self.bypasses[&id].bypass.runs[..],
            Route::Log | Route::BypassPending => &[],
        })
    }

    pub fn submit_action(&mut self, context: &mut Context, id: ReplicaId, index: LogIndex, action: Action) {
        let route = choose_route(&action, &context.config);
        let is_urgent = match &action {
            Action::Apply(Record::Fence(_)) => {
                self.fenced_replicas.insert(id);
                true
            }
            Action::Apply(Record::Append { .. }) => {
                action.count_data_blocks() > 0 && self.fenced_replicas.remove(&id)
            }
            _ => false,
        };
        if route == Route::Log
            && !self.queues.contains_key(&id)
            && self.find_wait_reason(context, id, &action, false).is_none()
        {
            return log_action(context, id, Some(index), &action, DataSource::Logged);
        }
        let queue = self.queues.entry(id).or_insert_with(|| {
            self.turns.push_back(id);
            Queue {
                records: VecDeque::new(),
                state: context.replicas.get_replica(id).expect("a record's replica exists").state.clone(),
                changes: VecDeque::new(),
                pending_bypass_count: 0,
                pins: Pins::default(),
                wait_reason: None,
                served_at: context.devices.io.now,
                urgent_index: None,
                is_extended: false,
            }
        });
        if is_urgent {
            queue.urgent_index = Some(index);
        }
        let mut add_change = |change| queue.changes.push_back((index, change));
        match &action {
            Action::Apply(record) => {
                DataSource::Logged.list_install_changes(record, &mut add_change);
                // From the first damaged entry on, the data in memory may be corrupt.
                let first_damaged = queue.state.first_damaged_entry;
                let tail_sources =
                    &context.replicas.get_replica(id).expect("a record's replica exists").tail_sources;
                queue.state.apply(record, |entry| {
                    let sequence = entry.position.sequence;
                    let source = tail_sources
                        .get(&sequence)
                        .filter(|_| first_damaged.is_some_and(|first| first <= sequence));
                    source.unwrap_or(&DataSource::Logged).list_entry_changes(entry, &mut add_change)
                });
            }
            Action::ImportState(state) => queue.state = (**state).clone(),
            Action::MarkLostRecords => queue.state.has_lost_records = true,
            Action::Create(_) | Action::Delete | Action::MarkDamaged(_) => {}
        }
        self.throttled_record_count += u64::from(route == Route::Log);
        self.queued_bytes += action.count_data_blocks() * BLOCK_BYTES;
        queue.pending_bypass_count += usize::from(route == Route::BypassPending);
        queue.records.push_back(QueuedRecord { index, action, route, queued_at: context.devices.io.now });
    }

    /// Drops the records of a replica that is being deleted.
    pub fn remove_queue(&mut self, context: &mut Context, id: ReplicaId) {
        self.fenced_replicas.remove(&id);
        let Some(queue) = self.queues.remove(&id) else { return };
        self.turns.retain(|turn| *turn != id);
        for record in queue.records {
            self.queued_bytes -= record.action.count_data_blocks() * BLOCK_BYTES;
            if let Route::Bypass { id } = record.route {
                self.bypasses.get_mut(&id).expect("a bypass lasts as long as its record").is_abandoned = true;
                self.free_abandoned_bypass(context, id);
            }
        }
    }

    fn free_abandoned_bypass(&mut self, context: &mut Context, id: u64) {
        if self.bypasses[&id].is_abandoned && self.bypasses[&id].remaining_write_count == 0 {
            let runs = self.bypasses.remove(&id).into_iter().flat_map(|write| write.bypass.runs);
            let devices = &mut context.devices;
            runs.flat_map(|run| devices.containers.list_intact_parts(run))
                .for_each(|run| devices.allocator.free_run(run));
        }
    }

    fn find_wait_reason(
        &self,
        context: &mut Context,
        id: ReplicaId,
        action: &Action,
        is_bypassed: bool,
    ) -> Option<WaitReason> {
        let cost = get_cost(action, is_bypassed);
        if cost.reserved_block_count > 0 {
            if self.is_throttled(context, id, cost) {
                return Some(WaitReason::Writeback);
            }
            let block_count = cost.reserved_block_count + count_snapshot_pages(context, id, action);
            if !has_space(context, id, action, is_bypassed, block_count) {
                return Some(WaitReason::Space { block_count });
            }
        }
        (!context.log.reserve_room(cost.log_bytes)).then_some(WaitReason::LogRoom)
    }

    fn is_throttled(&self, context: &Context, id: ReplicaId, cost: Cost) -> bool {
        let generation_bytes = context.get_generation_bytes();
        let max_bytes = context.config.get_max_generation_bytes();
        let Range { start, end } = ANY_WRITER_SHARES;
        let is_ahead = |progress: f64| {
            progress < 1.0 && generation_bytes as f64 >= (start + (end - start) * progress) * max_bytes as f64
        };
        if self.writeback_progress.is_some_and(is_ahead)
            || context.log.has_full_backlog(context.devices.io.now)
        {
            return true;
        }
        let writer_count = context.replicas.generation.changed_replicas.len() as u64;
        let own_bytes =
            context.replicas.get_replica(id).and_then(|replica| replica.generation_bytes).unwrap_or(0);
        let cost_bytes = cost.log_bytes + cost.unlogged_bytes;
        let is_overdue = self.queues.get(&id).is_some_and(|queue| {
            queue.is_urgent()
                || queue.is_extended
                || context.devices.io.now >= queue.served_at + MAX_THROTTLE_DURATION
        });
        if is_overdue || (own_bytes + cost_bytes) * 2 * writer_count <= generation_bytes {
            // An empty generation takes a record of any size.
            return writer_count > 0 && generation_bytes + cost_bytes > max_bytes;
        }
        self.is_writeback_behind(context, HEAVY_WRITER_SHARES)
            || context.log.has_full_frame(context.devices.io.now)
    }

    pub fn must_copies_wait(&self, context: &Context) -> bool {
        self.is_writeback_behind(context, COPY_SHARES)
    }

    /// Whether the generation exceeds a share that rises from `start` to `end` with the previous one's writeback.
    fn is_writeback_behind(&self, context: &Context, Range { start, end }: Range<f64>) -> bool {
        // The first share must last until the first requests of writeback complete.
        let start = start * context.log.get_depth_factor(context.devices.io.now).min(2) as f64;
        let share = start + (end - start) * self.writeback_progress.unwrap_or(1.0);
        context.get_generation_bytes() as f64 >= share * context.config.get_max_generation_bytes() as f64
    }

    /// Admits what can be admitted, one record of each replica in turn.
    pub fn advance(&mut self, context: &mut Context) -> Pressure {
        let mut pressure = Pressure::default();
        if self.turns.is_empty() {
            return pressure;
        }
        let mut needs_log_room = false;
        // A replica that is admitted goes to the back, so those that got nothing are first next time.
        let mut waiting = VecDeque::new();
        self.turns.make_contiguous().sort_by_key(|id| !self.queues[id].is_urgent());
        while let Some(id) = self.turns.pop_front() {
            match self.admit_first_record(context, id) {
                Ok(()) if self.queues[&id].records.is_empty() => drop(self.queues.remove(&id)),
                Ok(()) if self.queues[&id].is_urgent() || self.queues[&id].is_extended => {
                    self.turns.push_front(id)
                }
                Ok(()) => self.turns.push_back(id),
                Err(wait_reason) => {
                    waiting.push_back(id);
                    self.queues.entry(id).and_modify(|queue| queue.wait_reason = Some(wait_reason));
                    match wait_reason {
                        WaitReason::Bypass | WaitReason::Writeback => {}
                        WaitReason::LogRoom => needs_log_room = true,
                        WaitReason::Space { block_count } => pressure.space.block_count += block_count,
                    }
                }
            }
        }
        self.turns = waiting;
        self.start_bypasses(context, &mut pressure.space);
        let is_out_of_space = pressure.space.block_count > 0 && context.devices.containers.is_full();
        if is_out_of_space {
            self.log_queued_commits(context);
            self.log_queued_releases(context);
        }
        pressure.needs_checkpoint = (needs_log_room && context.log.is_growth_refused()) || is_out_of_space;
        pressure
    }

    /// Logs the queued commits of the entries that are in the log already. Those entries may hold all of the headroom.
    fn log_queued_commits(&self, context: &mut Context) {
        for id in &self.turns {
            let state = &context.replicas.get_replica(*id).expect("a record's replica exists").state;
            let last_sequence = state.get_last_position().sequence;
            let sequence = self.queues[id].find_queued_commit().unwrap_or_default().min(last_sequence);
            let action = Action::Apply(Record::Commit(sequence));
            if sequence > state.committed.sequence
                && context.log.reserve_room(get_cost(&action, false).log_bytes)
            {
                log_action(context, *id, None, &action, DataSource::Logged);
                context.has_more_work = true;
            }
        }
    }

    /// Logs the queued releases of snapshots, after which the records before them may need no space.
    fn log_queued_releases(&self, context: &mut Context) {
        for (id, record) in
            self.turns.iter().flat_map(|id| self.queues[id].records.iter().map(|record| (*id, record)))
        {
            let Action::Apply(Record::ReleaseSnapshot(snapshot)) = record.action else { continue };
            let state = &context.replicas.get_replica(id).expect("a record's replica exists").state;
            if state.list_retained_snapshots().any(|retained| retained == snapshot)
                && context.log.reserve_room(get_cost(&record.action, false).log_bytes)
            {
                log_action(context, id, None, &record.action, DataSource::Logged);
                context.has_more_work = true;
            }
        }
    }

    fn admit_first_record(&mut self, context: &mut Context, id: ReplicaId) -> Result<(), WaitReason> {
        let record = &self.queues[&id].records[0];
        match record.route {
            Route::BypassPending => return Err(WaitReason::Bypass),
            Route::Bypass { id } if self.bypasses[&id].remaining_write_count > 0 => {
                return Err(WaitReason::Bypass);
            }
            Route::Bypass { .. } | Route::Log => {}
        }
        match self.find_wait_reason(context, id, &record.action, record.route != Route::Log) {
            None => {}
            Some(wait_reason @ WaitReason::Space { block_count }) if context.devices.containers.is_full() => {
                let log_bytes = get_cost(&record.action, record.route != Route::Log).log_bytes;
                if context.get_available_block_count() < block_count as i64
                    || record.action.count_data_blocks() == 0
                    || !self.check_overwrite(context, id)
                {
                    return Err(wait_reason);
                }
                if !context.log.reserve_room(log_bytes) {
                    return Err(WaitReason::LogRoom);
                }
            }
            Some(wait_reason) => return Err(wait_reason),
        }
        let queue = self.queues.get_mut(&id).expect("a replica with a turn has a queue");
        let QueuedRecord { index, action, route, queued_at } =
            queue.records.pop_front().expect("a queue is not empty");
        while queue.changes.pop_front_if(|(change_index, _)| *change_index == index).is_some() {}
        queue.pins = Pins::default();
        queue.extend_turn(context.devices.io.now, &action, &mut self.extension_bytes);
        if get_cost(&action, false).reserved_block_count > 0 {
            queue.served_at = context.devices.io.now;
        }
        let wait_time = context.devices.io.now.saturating_sub(queued_at);
        if let Some(wait_reason) = queue.wait_reason.take().filter(|_| wait_time >= LONG_WAIT_THRESHOLD) {
            let (wait_ms, generation_bytes) = (wait_time.as_millis(), context.get_generation_bytes());
            let progress = self.writeback_progress;
            tracing::debug!(
                wait_ms,
                ?wait_reason,
                generation_bytes,
                progress,
                "a record waited long for the log"
            );
        }
        self.queued_bytes -= action.count_data_blocks() * BLOCK_BYTES;
        let source = match route {
            Route::Bypass { id } => {
                DataSource::Bypassed(self.bypasses.remove(&id).expect("it was just used").bypass)
            }
            Route::Log | Route::BypassPending => DataSource::Logged,
        };
        log_action(context, id, Some(index), &action, source);
        Ok(())
    }

    /// Whether the replica's first record writes only blocks that have space, and that no snapshot keeps. If a page is needed
    /// to tell, it starts to load it and returns false.
    fn check_overwrite(&mut self, context: &mut Context, id: ReplicaId) -> bool {
        let (Some(queue), Some(replica)) = (self.queues.get_mut(&id), context.replicas.get_replica(id))
        else {
            return false;
        };
        let map = &context.tree.maps[&replica.map];
        let newest_snapshot = replica.snapshots.get_newest_snapshot();
        let first_unallocated = queue.records[0].action.list_data().find_map(|(blocks, _)| {
            let mut view = View::new(
                map,
                replica.changes.find_changes(blocks.clone()),
                blocks.clone(),
                &context.devices,
                &queue.pins,
            );
            let mut block = blocks.start;
            while block < blocks.end {
                match view.find_blocks(block, None) {
                    (Lookup::Found(stamp, Source::Memory(_) | Source::Stored { .. }), end)
                        if Some(stamp) > newest_snapshot =>
                    {
                        block = end
                    }
                    (lookup, _) => return Some(lookup),
                }
            }
            None
        });
        if let Some(Lookup::Missing(key, _)) = first_unallocated
            && !queue.pins.is_loading()
        {
            context.devices.load_page(key, Lane::HostRead, Waiter::Admission(id), &mut queue.pins);
        }
        first_unallocated.is_none()
    }

    pub fn handle_page(&mut self, id: ReplicaId, loaded: &LoadedPage) {
        if let Some(queue) = self.queues.get_mut(&id) {
            queue.pins.add_page(loaded);
        }
    }

    /// Starts to write the data of large records, one record of each replica in turn.
    fn start_bypasses(&mut self, context: &mut Context, demand: &mut SpaceDemand) {
        let has_pending_bypass = |id: &ReplicaId| self.queues[id].pending_bypass_count > 0;
        let mut candidates: Vec<ReplicaId> = self.turns.iter().copied().filter(has_pending_bypass).collect();
        // The replica with the oldest record goes first, so none starves.
        candidates.sort_unstable_by_key(|id| self.queues[id].records[0].index);
        let mut candidates = VecDeque::from(candidates);
        while self.bypass_bytes_in_flight < context.config.max_bypass_bytes
            && let Some(id) = candidates.pop_front()
        {
            let records = &self.queues[&id].records;
            let Some(position) = records.iter().position(|record| record.route == Route::BypassPending)
            else {
                continue;
            };
            let block_count = records[position].action.count_data_blocks();
            let has_space = if context.devices.containers.is_full() {
                // Scattered free blocks must do. An overwrite frees as many blocks as it takes.
                let required_count =
                    block_count + get_cost(&records[position].action, true).reserved_block_count;
                context.has_space_for_new_data(required_count)
                    || (position == 0
                        && context.get_available_block_count() >= required_count as i64
                        && self.check_overwrite(context, id))
            } else {
                context.has_space_for_new_data(block_count)
                    && context.devices.allocator.get_free_extent_count()
                        >= block_count.div_ceil(EXTENT_BLOCKS)
            };
            let queue = self.queues.get_mut(&id).expect("a replica with a turn has a queue");
            if !has_space {
                demand.block_count += block_count * queue.pending_bypass_count as u64;
                demand.bypass_block_count += block_count * queue.pending_bypass_count as u64;
                continue;
            }
            self.next_bypass_id += 1;
            let bypass = write_bypass(context, id, self.next_bypass_id, &queue.records[position].action);
            let write = BypassWrite { remaining_write_count: bypass.runs.len(), bypass, is_abandoned: false };
            self.bypasses.insert(self.next_bypass_id, write);
            self.bypass_bytes_in_flight += block_count * BLOCK_BYTES;
            self.bypassed_bytes += block_count * BLOCK_BYTES;
            queue.records[position].route = Route::Bypass { id: self.next_bypass_id };
            queue.pending_bypass_count -= 1;
            candidates.push_back(id);
        }
    }

    pub fn finish_bypass_write(&mut self, context: &mut Context, id: u64) {
        let write = self.bypasses.get_mut(&id).expect("a bypass lasts until its writes complete");
        write.remaining_write_count -= 1;
        if write.remaining_write_count == 0 {
            self.bypass_bytes_in_flight -=
                write.bypass.runs.iter().map(get_length).sum::<u64>() * BLOCK_BYTES;
            self.free_abandoned_bypass(context, id);
        }
    }
}

/// Data bypasses the log if its adjacent blocks form runs of the configured length on average.
fn choose_route(action: &Action, config: &StoreConfig) -> Route {
    let is_copy = matches!(action, Action::Apply(Record::Install { .. }));
    let min_bypass_bytes = if is_copy { config.min_copy_bypass_bytes } else { config.min_bypass_bytes };
    let data_bytes = action.count_data_blocks() * BLOCK_BYTES;
    if data_bytes < min_bypass_bytes.max(1) {
        return Route::Log;
    }
    let mut runs = Vec::new();
    action.list_data().for_each(|(blocks, _)| push_range(&mut runs, blocks));
    if data_bytes / runs.len() as u64 >= min_bypass_bytes { Route::BypassPending } else { Route::Log }
}

/// Allocates new blocks for the data of `action`, and starts one durable write for each run of them.
fn write_bypass(context: &mut Context, id: ReplicaId, bypass_id: u64, action: &Action) -> Bypass {
    let lane = if is_host_write(context, id, action) { Lane::HostWrite } else { Lane::Writeback };
    let devices = &mut context.devices;
    let mut parts: VecDeque<Bytes> = action.list_data().map(|(_, data)| data.clone()).collect();
    let checksums = compute_checksums(parts.iter());
    let (mut runs, mut remaining_block_count) = (Vec::new(), action.count_data_blocks());
    while remaining_block_count > 0 {
        let min_block_count =
            if remaining_block_count >= EXTENT_BLOCKS { EXTENT_BLOCKS } else { MIN_BYPASS_RUN };
        let run = devices
            .allocator
            .allocate_run(remaining_block_count, min_block_count)
            .expect("enough blocks are free");
        remaining_block_count -= get_length(&run);
        let (mut data, mut remaining_length) = (WriteData::new(), get_length(&run) as usize * BLOCK_SIZE);
        while remaining_length > 0 {
            let length = remaining_length.min(parts[0].len());
            data.push(parts[0].split_to(length));
            parts.pop_front_if(|part| part.is_empty());
            remaining_length -= length;
        }
        let (file, offset) = devices.containers.locate_for_write(run.start);
        devices.io.push_operation(
            lane,
            Purpose::Bypass { bypass_id },
            Operation::WriteDurably { file, offset, data },
        );
        runs.push(run);
    }
    Bypass { runs, checksums }
}
