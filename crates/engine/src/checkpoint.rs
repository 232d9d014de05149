//! Checkpoints: writing back one generation while the next one fills, at the pace at which it fills.
//!
//! Invariants:
//! - The catalog frame is written only after everything that it refers to is durable.
//! - A block that the last durable checkpoint refers to is not allocated again, and neither is one that is
//!   being read.

use std::ops::Range;

use bytes::Bytes;
use voldrain_disk_io::{FileHandle, Operation};
use voldrain_storage::Entry;
use voldrain_types::{BLOCK_SIZE, Timestamp};

use crate::admission::{Admission, Pressure};
use crate::allocator::ExtentState;
use crate::catalog::Catalog;
use crate::context::Context;
use crate::deferred_changes::write_data_copy;
use crate::depth::{BASE_DEPTH, Depth, SATURATING_MULTIPLE};
use crate::devices::LoadedPage;
use crate::disk::HOST_IDLE_DURATION;
use crate::format::messages::{self, CatalogChange, Span, Summary, TailEntry};
use crate::format::{Address, EXTENT_BYTES};
use crate::io::{Io, Lane, Purpose};
use crate::leak_collector::LeakCollector;
use crate::log::LogPosition;
use crate::map::{MapId, Owner};
use crate::record::{DataSource, compute_checksums, encode_entry, get_entry_data};
use crate::relocation::{RegionSet, Relocator};
use crate::replica::FrozenReplica;
use crate::writeback::Writeback;

/// A checkpoint starts when its generation has this fraction of its largest size.
const START_FRACTION: f64 = 0.5;
/// The checkpoint aims to finish when the next generation has this fraction.
const FINISH_FRACTION: f64 = 0.4;
/// A checkpoint also starts once this many ranges wait to be freed, and reclaiming then pauses.
pub const MAX_FREED_RANGES: usize = 16_384;
/// Bounds the catalog entries, the states and the freed ranges that one call handles, because a host's request waits for
/// the call. The higher bound applies from a backlog of `HEAVY_BACKLOG_BYTES` in the log, which a checkpoint must keep up with.
const MIN_ITEMS_PER_CALL: usize = 32;
const MAX_ITEMS_PER_CALL: usize = 128;
const HEAVY_BACKLOG_BYTES: u64 = 128 << 10;

/// While snapshots have work, a checkpoint follows the last one after this part of the usual interval.
const SNAPSHOT_WORK_DIVISOR: u32 = 10;

/// Writeback's queue grows by `BASE_DEPTH` for each such fraction of the checkpoint by which it lags.
const LAG_STEP: f64 = 0.05;

enum Phase {
    /// The generation is not durable in the log yet.
    AwaitingLog(Writeback),
    WritingBack(Writeback),
    SavingStates,
    /// The last blocks are being written.
    Draining,
    WritingHeaders {
        files: Vec<FileHandle>,
    },
    Flushing,
    /// The last catalog entries are being collected.
    Sealing,
    WritingCatalog {
        freed: Vec<Range<Address>>,
        freed_regions: RegionSet,
        reset_containers: Vec<u32>,
    },
}

struct Checkpoint {
    phase: Phase,
    replicas: Vec<FrozenReplica>,
    /// Where the next generation starts.
    log_position: LogPosition,
    /// Writeback starts once the frames below this number are durable.
    durable_frame_end: u64,
    start_time: Timestamp,
    is_urgent: bool,
    /// The header writes, flushes or catalog writes in flight.
    request_count: usize,
}

impl Checkpoint {
    fn get_state_mut(&mut self, live_map: MapId) -> &mut messages::Replica {
        let replica = self.replicas.iter_mut().find(|replica| replica.map == live_map);
        &mut replica.expect("a frozen map has a state").state
    }
}

pub struct Checkpointer {
    pub catalog: Catalog,
    pub leak_collector: LeakCollector,
    pub relocator: Relocator,
    running: Option<Checkpoint>,
    is_requested: bool,
    /// The writes of a partial catalog frame that are in flight.
    partial_write_count: usize,
    /// Ranges that the last checkpoint has freed, and that the allocator does not know about yet.
    released: Vec<Range<Address>>,
    /// Released ranges that wait for a read to complete.
    pinned: Vec<Range<Address>>,
    /// When entries that belong to no generation were first seen.
    entries_since: Option<Timestamp>,
    /// When to look for replicas whose snapshots need a further checkpoint.
    snapshot_work_time: Option<Timestamp>,
    /// The free blocks that the checkpoint waits for.
    pub required_block_count: u64,
    pub checkpoint_count: u64,
}

impl Checkpointer {
    pub fn new(catalog: Catalog) -> Self {
        Self {
            catalog,
            leak_collector: LeakCollector::default(),
            relocator: Relocator::default(),
            running: None,
            is_requested: false,
            partial_write_count: 0,
            released: Vec::new(),
            pinned: Vec::new(),
            entries_since: None,
            snapshot_work_time: Some(Timestamp::ZERO),
            required_block_count: 0,
            checkpoint_count: 0,
        }
    }

    /// Makes a checkpoint cover everything so far, at full speed.
    pub fn request_checkpoint(&mut self) {
        self.is_requested = true;
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_none() && !self.is_requested && self.released.is_empty()
    }

    /// Returns how much of the frozen generation has been written back, if a checkpoint runs.
    pub fn get_progress(&self) -> Option<f64> {
        self.running.as_ref().map(|checkpoint| match &checkpoint.phase {
            Phase::AwaitingLog(_) => 0.0,
            Phase::WritingBack(writeback) => writeback.get_progress(),
            _ => 1.0,
        })
    }

    /// The relocator needs the addresses that the last checkpoint has freed, and its writes must not delay the end of one.
    pub fn advance_relocator(&mut self, context: &mut Context) {
        if self.released.is_empty() && self.get_progress().is_none_or(|progress| progress < 1.0) {
            self.relocator.advance(context);
        }
    }

    /// Freezes the generation that ends before `log_position`.
    pub fn start_checkpoint(&mut self, context: &mut Context, log_position: LogPosition) {
        assert!(self.running.is_none(), "two checkpoints would run at once");
        let replicas = context.replicas.freeze_generation(&mut context.tree);
        self.entries_since = None;
        self.running = Some(Checkpoint {
            phase: Phase::AwaitingLog(Writeback::new(context, &replicas)),
            replicas,
            log_position,
            durable_frame_end: log_position.number,
            start_time: context.devices.io.now,
            is_urgent: std::mem::take(&mut self.is_requested),
            request_count: 0,
        });
    }

    fn get_start_deadline(&self, context: &Context) -> Option<Timestamp> {
        let first_change_time =
            context.replicas.generation.start_time.into_iter().chain(self.entries_since).min()?;
        Some(first_change_time + context.config.checkpoint_interval)
    }

    pub fn get_next_deadline(&self, context: &Context) -> Option<Timestamp> {
        match &self.running {
            None => self.get_start_deadline(context).into_iter().chain(self.snapshot_work_time).min(),
            // Host I/O drives the pace. Once it has stopped, nothing is paced.
            Some(Checkpoint { phase: Phase::WritingBack(_), .. }) => {
                Some(context.devices.io.now + HOST_IDLE_DURATION)
            }
            Some(_) => None,
        }
    }

    fn is_due(&mut self, context: &mut Context, pressure: Pressure) -> bool {
        let now = context.devices.io.now;
        if context.tree.has_entries() || self.leak_collector.needs_checkpoint(context) {
            self.entries_since.get_or_insert(now);
        }
        if self.snapshot_work_time.take_if(|time| *time <= now).is_some() {
            let ids = context.replicas.list_replicas_with_snapshot_work(&context.tree);
            ids.iter().for_each(|id| context.replicas.mark_changed(now, *id, 0));
            if !ids.is_empty() {
                return true;
            }
        }
        let has_changes = context.replicas.generation.start_time.is_some();
        let max_bytes = context.config.get_max_generation_bytes();
        (std::mem::take(&mut context.needs_checkpoint) && has_changes)
            || self.is_requested
            || self.get_start_deadline(context).is_some_and(|deadline| deadline <= now)
            || (has_changes && context.get_generation_bytes() as f64 >= max_bytes as f64 * START_FRACTION)
            || context.tree.freed.len() >= MAX_FREED_RANGES
            || (pressure.needs_checkpoint && (has_changes || context.tree.has_entries()))
    }

    /// If `is_stopping`, the log needs no frame after the checkpoint.
    pub fn advance(
        &mut self,
        context: &mut Context,
        admission: &Admission,
        pressure: Pressure,
        is_stopping: bool,
    ) {
        let item_count = get_item_limit(context);
        let devices = &mut context.devices;
        self.released.extend(self.pinned.extract_if(.., |run| !devices.active_reads.has_overlap(run)));
        let first_kept = self.released.len().saturating_sub(item_count);
        if !self.released.is_empty() {
            for run in self.released.drain(first_kept..) {
                if devices.active_reads.has_overlap(&run) {
                    self.pinned.push(run);
                } else {
                    devices.allocator.free_run(run);
                }
            }
            context.has_more_work = true;
        }
        if self.running.is_none() && self.is_due(context, pressure) {
            context.log.end_generation();
            self.start_checkpoint(context, context.log.get_head());
            // The new file gets a frame at once, so that the catalog can record that it is in use.
            if let Some(checkpoint) = self.running.as_mut().filter(|_| !is_stopping) {
                context.log.request_frame();
                checkpoint.durable_frame_end += 1;
            }
            context.has_more_work = true;
        }
        let Some(mut checkpoint) = self.running.take() else { return };
        checkpoint.is_urgent |= self.is_requested || pressure.needs_checkpoint;
        self.required_block_count = 0;
        if !matches!(checkpoint.phase, Phase::AwaitingLog(_) | Phase::WritingCatalog { .. }) {
            self.write_partial_frame(context, context.config.catalog_frame_bytes);
        }
        while checkpoint.request_count == 0 {
            if let Phase::WritingCatalog { freed, freed_regions, reset_containers } = checkpoint.phase {
                self.relocator.regions.insert_all(freed_regions);
                self.released.extend(freed);
                reset_containers
                    .into_iter()
                    .for_each(|index| context.devices.containers.forget_damaged(index));
                context.log.shrink_unused_file(&mut context.devices.io);
                context.has_more_work = true;
                self.checkpoint_count += 1;
                let has_snapshot_work =
                    !context.replicas.list_replicas_with_snapshot_work(&context.tree).is_empty();
                let time =
                    context.devices.io.now + context.config.checkpoint_interval / SNAPSHOT_WORK_DIVISOR;
                self.snapshot_work_time = has_snapshot_work.then(|| self.snapshot_work_time.unwrap_or(time));
                return;
            }
            if !self.advance_phase(context, admission, &mut checkpoint) {
                break;
            }
        }
        self.running = Some(checkpoint);
    }

    /// Writes the entries so far if they take at least `min_bytes`, one frame at a time.
    fn write_partial_frame(&mut self, context: &mut Context, min_bytes: u64) {
        if self.partial_write_count == 0
            && let Some(entries) = context.tree.take_partial_entries(min_bytes as usize)
        {
            for operation in self.catalog.build_partial_writes(&entries, &context.devices.io.pool) {
                context.devices.io.push_operation(Lane::Writeback, Purpose::PartialCatalogFrame, operation);
                self.partial_write_count += 1;
            }
        }
    }

    /// Repeats a write of the catalog that found the disk full. No later frame is written before it succeeds.
    pub fn repeat_catalog_write(&mut self, io: &mut Io, write: Operation) {
        io.push_delayed_operation(Lane::Writeback, Purpose::PartialCatalogFrame, write);
        self.partial_write_count += 1;
    }

    /// Returns whether the checkpoint has reached its next phase.
    fn advance_phase(
        &mut self,
        context: &mut Context,
        admission: &Admission,
        checkpoint: &mut Checkpoint,
    ) -> bool {
        let (mut next_phase, item_count) = (None, get_item_limit(context));
        match std::mem::replace(&mut checkpoint.phase, Phase::Draining) {
            Phase::AwaitingLog(writeback)
                if context.log.get_durable_frame_end() >= checkpoint.durable_frame_end =>
            {
                // From now on, the loss of the new generation's file is noticed.
                context
                    .tree
                    .add_store_entry(CatalogChange::DurableFrameEnd(context.log.get_durable_frame_end()));
                self.write_partial_frame(context, 0);
                next_phase = Some(Phase::WritingBack(writeback));
            }
            Phase::WritingBack(mut writeback) => {
                let (target_progress, depth) = choose_pace(context, checkpoint, writeback.get_progress());
                context.devices.start_writes(depth);
                writeback.advance(context, target_progress, depth.request_count);
                for (map, changes) in writeback.deferred_changes.drain(..) {
                    checkpoint.get_state_mut(map).deferred_changes.extend(changes);
                }
                for (map, lost) in writeback.lost_versions.drain(..) {
                    if let Some(id) = context.replicas.find_map_owner(map) {
                        context.add_lost_versions(id, &lost);
                    }
                    checkpoint.get_state_mut(map).lost_versions.push(lost.into());
                }
                let queued_count = context.devices.get_queued_write_count();
                context.devices.start_writes(depth);
                context.has_more_work |= queued_count >= depth.request_count
                    && context.devices.get_queued_write_count() < depth.request_count;
                context.tree.advance_sweep(&context.devices.allocator, item_count);
                self.required_block_count = writeback.required_block_count;
                next_phase = writeback.is_finished().then_some(Phase::SavingStates);
                checkpoint.phase = Phase::WritingBack(writeback);
            }
            Phase::SavingStates => {
                let kept_count = checkpoint.replicas.len().saturating_sub(item_count);
                while checkpoint.replicas.len() > kept_count
                    && let Some(replica) = checkpoint.replicas.pop_if(|replica| {
                        let logged = replica
                            .tail
                            .iter()
                            .filter(|(_, source)| !matches!(source, DataSource::Bypassed(_)));
                        let block_count = logged
                            .map(|(entry, _)| entry.operation.get_data_length() / BLOCK_SIZE)
                            .sum::<usize>() as u64;
                        let has_space = block_count == 0 || context.devices.can_allocate(block_count);
                        self.required_block_count = if has_space { 0 } else { block_count };
                        has_space
                    })
                {
                    save_state(context, replica);
                }
                context.has_more_work |= kept_count > 0 && checkpoint.replicas.len() == kept_count;
                context.devices.close_batches();
                context.devices.start_writes(get_max_depth(context));
                next_phase = checkpoint.replicas.is_empty().then_some(Phase::Draining);
                checkpoint.phase = Phase::SavingStates;
            }
            Phase::Draining if context.devices.count_unwritten_blocks() > 0 => {
                context.devices.start_writes(get_max_depth(context));
            }
            Phase::Draining => {
                let devices = &mut context.devices;
                let probe_count = devices.containers.probe_files(&mut devices.io);
                let files =
                    devices.containers.write_headers(&mut devices.io, checkpoint.log_position.generation);
                checkpoint.request_count = probe_count + files.len();
                next_phase = Some(Phase::WritingHeaders { files });
            }
            Phase::WritingHeaders { files } => {
                checkpoint.request_count = files.len();
                for file in files {
                    context.devices.io.push_operation(
                        Lane::Writeback,
                        Purpose::ContainerSync,
                        Operation::Flush { file },
                    );
                }
                next_phase = Some(Phase::Flushing);
            }
            Phase::Flushing => next_phase = Some(Phase::Sealing),
            Phase::Sealing if self.partial_write_count > 0 => checkpoint.phase = Phase::Sealing,
            Phase::Sealing => {
                next_phase = self.write_catalog(context, admission, checkpoint);
                context.has_more_work |= next_phase.is_none();
                checkpoint.phase = Phase::Sealing;
            }
            phase @ (Phase::AwaitingLog(_) | Phase::WritingCatalog { .. }) => checkpoint.phase = phase,
        }
        next_phase.map(|phase| checkpoint.phase = phase).is_some()
    }

    /// Collects more entries, and writes the catalog frame once it has them all.
    fn write_catalog(
        &mut self,
        context: &mut Context,
        admission: &Admission,
        checkpoint: &mut Checkpoint,
    ) -> Option<Phase> {
        let item_count = get_item_limit(context);
        let Context { devices, tree, .. } = context;
        let mut reset_containers = devices.containers.list_damaged();
        reset_containers
            .retain(|index| tree.maps.list_maps(MapId(0)).all(|(_, map)| !map.containers.contains(index)));
        for index in &reset_containers {
            devices.allocator.set_extents(devices.containers.get_extents(*index), ExtentState::Absent);
        }
        let changes = std::iter::from_fn(|| devices.allocator.pop_change()).take(item_count);
        if changes.map(|change| tree.add_store_entry(change)).count() == item_count
            || !tree.advance_sweep(&devices.allocator, item_count)
        {
            return None;
        }
        // Merged ranges keep the frame small, which matters most when a discard meets a full disk.
        tree.freed.sort_unstable_by_key(|run| run.start);
        std::mem::take(&mut tree.freed).into_iter().for_each(|run| tree.free_later(run));
        let freed: Vec<_> =
            tree.freed.drain(..).flat_map(|run| devices.containers.list_intact_parts(run)).collect();
        let bypassed = context.replicas.generation.bypassed.iter().chain(admission.list_bypass_runs());
        let bypassed: Vec<_> =
            bypassed.flat_map(|run| devices.containers.list_intact_parts(run.clone())).collect();
        let mut unreferenced = [&freed[..], &self.released, &self.pinned].concat();
        if !reset_containers.is_empty() {
            self.leak_collector.request_collection();
        }
        self.leak_collector.handle_checkpoint(devices, tree, unreferenced.iter().chain(&bypassed));
        for change in devices.allocator.describe_fragmented_runs(&mut unreferenced) {
            tree.add_store_entry(change);
        }
        let summary = Summary {
            generation: checkpoint.log_position.generation,
            first_frame: checkpoint.log_position.number,
            durable_frame_end: context.log.get_durable_frame_end(),
            container_extent_count: devices.containers.extent_count,
            containers: devices.containers.describe_containers(&reset_containers),
            unreferenced: unreferenced.iter().chain(&bypassed).map(Span::from).collect(),
            may_have_leaks: self.leak_collector.may_have_leaks,
            recovered_frame_end: (context.log.written_frame_end == 0 && !context.log.has_missed_position)
                .then_some(context.log.recovered_frame_end),
        };
        let (entries, is_sweep_finished) = tree.take_final_entries();
        for operation in
            self.catalog.build_final_writes(entries, summary, is_sweep_finished, &devices.io.pool)
        {
            devices.io.push_operation(Lane::Writeback, Purpose::CatalogFrame, operation);
            checkpoint.request_count += 1;
        }
        self.catalog
            .reserve_space(&mut devices.io, devices.allocator.get_backed_extent_count() * EXTENT_BYTES);
        Some(Phase::WritingCatalog {
            freed,
            freed_regions: std::mem::take(&mut tree.freed_regions),
            reset_containers,
        })
    }

    /// Forgets the released blocks of containers that have become damaged.
    pub fn drop_lost_blocks(&mut self, context: &Context) {
        self.released.append(&mut self.pinned);
        self.released = self
            .released
            .drain(..)
            .flat_map(|run| context.devices.containers.list_intact_parts(run))
            .collect();
    }

    /// Takes the completion of a probe, a header write, a flush or a catalog write.
    pub fn finish_request(&mut self) {
        self.running.as_mut().expect("a checkpoint waits for its requests").request_count -= 1;
    }

    pub fn finish_partial_write(&mut self) {
        self.partial_write_count -= 1;
    }

    pub fn get_writeback(&self) -> Option<&Writeback> {
        match &self.running.as_ref()?.phase {
            Phase::WritingBack(writeback) => Some(writeback),
            _ => None,
        }
    }

    /// Records `blocks` as lost in the checkpoint that replaces their page.
    pub fn add_lost_blocks(&mut self, map: MapId, blocks: &Range<u64>) {
        let replicas = self.running.iter_mut().flat_map(|checkpoint| &mut checkpoint.replicas);
        replicas
            .filter(|replica| replica.map == map)
            .for_each(|replica| replica.state.lost_blocks.push(blocks.into()));
    }

    /// See `Writeback::handle_page`.
    pub fn handle_page(&mut self, step_id: u64, loaded: &LoadedPage, deferred_blocks: Option<Range<u64>>) {
        if let Some(Checkpoint { phase: Phase::WritingBack(writeback), .. }) = &mut self.running {
            writeback.handle_page(step_id, loaded, deferred_blocks);
        }
    }
}

fn get_item_limit(context: &Context) -> usize {
    if context.log.get_backlog_bytes() < HEAVY_BACKLOG_BYTES {
        MIN_ITEMS_PER_CALL
    } else {
        MAX_ITEMS_PER_CALL
    }
}

/// Returns one store's part of `multiple` times `BASE_DEPTH`, or of the deepest queue that the disk needs.
fn get_depth_share(context: &Context, multiple: u64) -> Depth {
    let max_multiple = SATURATING_MULTIPLE * context.log.get_depth_factor(context.devices.io.now);
    BASE_DEPTH.multiply(multiple.min(max_multiple)).divide(context.disk_load.writeback_store_count.max(1))
}

fn get_max_depth(context: &Context) -> Depth {
    get_depth_share(context, u64::MAX)
}

/// Returns how far writeback should be by now, and how deep its queue may be to get there.
fn choose_pace(context: &Context, checkpoint: &Checkpoint, progress: f64) -> (f64, Depth) {
    let io = &context.devices.io;
    if !io.disk.has_host_io(io.now) {
        return (1.0, get_max_depth(context));
    }
    let is_reclaiming = context.tree.freed.len() >= MAX_FREED_RANGES && !context.tree.garbage.is_empty();
    let duration = context.config.checkpoint_interval / if is_reclaiming { 10 } else { 2 };
    let time_fraction =
        io.now.saturating_sub(checkpoint.start_time).as_secs_f64() / duration.as_secs_f64().max(1e-9);
    let fill_fraction = context.get_generation_bytes() as f64
        / (context.config.get_max_generation_bytes() as f64 * FINISH_FRACTION);
    // Only a generation that fills faster than writeback proceeds justifies a deeper queue.
    let step_count = ((fill_fraction - progress) / LAG_STEP).round() as u64;
    let depth = get_depth_share(context, 1 + step_count.max(checkpoint.is_urgent.into()));
    (if checkpoint.is_urgent { 1.0 } else { time_fraction.max(fill_fraction) }, depth)
}

fn save_state(context: &mut Context, FrozenReplica { map, mut state, tail, .. }: FrozenReplica) {
    state.tail = tail.into_iter().map(|(entry, source)| save_entry(context, map, &entry, source)).collect();
    context.tree.set_owner(map, Owner::Replica(Box::new(state)));
}

/// Copies the data of a logged entry to a container, so that a stalled tail does not keep the log in use.
fn save_entry(context: &mut Context, map: MapId, entry: &Entry, source: DataSource) -> TailEntry {
    let (runs, checksums, is_copy) = match source {
        DataSource::Bypassed(bypass) => (bypass.runs, bypass.checksums, false),
        DataSource::Logged | DataSource::Damaged(_) => {
            let data = get_entry_data(entry).cloned().unwrap_or_default();
            let mut checksums = compute_checksums([&data].into_iter()).to_vec();
            if let DataSource::Damaged(offsets) = source {
                offsets.into_iter().for_each(|offset| checksums[offset as usize * size_of::<u32>()] ^= 0xff);
            }
            (write_data_copy(context, map, &data), Bytes::from(checksums), true)
        }
    };
    TailEntry { entry: encode_entry(entry), checksums, runs: runs.iter().map(Span::from).collect(), is_copy }
}
