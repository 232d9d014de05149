//! The store's state machine. After `open` it performs no I/O of its own.
//!
//! Invariant: after a failed write or flush nothing more is written, so the log and the last checkpoint
//! stay valid.

mod replica_store;

use std::io;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashSet;
use voldrain_disk_io::{Completion, DirectoryLock, IoQueue, Output, Request};
use voldrain_storage::{LogIndex, Record, ReplicaState, ReplicaStore, StoreEvent, Urgency};
use voldrain_types::{ReplicaId, SequenceNumber, Timestamp};

use crate::admission::{Admission, log_action};
use crate::cache::{Cache, PageKind};
use crate::checkpoint::Checkpointer;
use crate::containers;
use crate::context::Context;
use crate::devices::Waiter;
use crate::disk::StoreReport;
use crate::format::messages::Summary;
use crate::format::pages::PagePointer;
use crate::format::{BLOCK_BYTES, EXTENT_BLOCKS, GROUP_BLOCKS, REGION_BLOCKS, get_unit_blocks};
use crate::io::{Lane, Purpose};
use crate::map::MapId;
use crate::page_repair::{PageDecision, PageRepairs};
use crate::query::{Queries, QueryKind};
use crate::read_retry::{IMMEDIATE_READ_ATTEMPTS, MAX_READ_ATTEMPTS};
use crate::reclaim::Reclaimer;
use crate::record::{Action, DataSource};
use crate::replica::Health;
use crate::{SpaceUsage, StoreConfig, StoreStatistics};

pub(crate) enum Lifecycle {
    /// Release 0.2.0 wrote the store, and can still open it. It only reads until its first change, which a process
    /// makes only once its disk is admitted.
    Unconverted {
        summary: Summary,
        has_hole: bool,
    },
    Running,
    Stopping,
    Failed {
        reason: String,
    },
}

/// The replicas of one shard on one disk.
///
/// In each iteration the event loop calls `set_time`, passes completions and changes, drains
/// `poll_event` and `poll_request`, and sleeps for at most `get_timeout`.
pub struct Store {
    pub(crate) context: Context,
    pub(crate) checkpointer: Checkpointer,
    /// The damage that has been found.
    pub(crate) damage: Vec<String>,
    /// Set while the recovery waits, because a part of the log is unreadable.
    pub(crate) unrecovered_summary: Option<Summary>,
    /// The unreadable part of the log includes a header or a descriptor, so it may have records of any replica.
    pub(crate) has_unreadable_frame: bool,
    page_repairs: PageRepairs,
    /// The pages that writeback or the leak collector has found corrupt in this run.
    corrupt_pages: FxHashSet<PagePointer>,
    /// The unreadable pages of snapshot maps whose changes writeback has deferred.
    deferred_snapshot_pages: FxHashSet<PagePointer>,
    admission: Admission,
    queries: Queries,
    reclaimer: Reclaimer,
    pub(crate) lifecycle: Lifecycle,
    last_index: LogIndex,
    /// A checkpoint follows once the records up to this index have left their queues.
    checkpoint_index: Option<LogIndex>,
    /// What has happened since `advance` last ran: a change or a completion, and a call of `set_time`.
    has_input: bool,
    has_new_time: bool,
    /// Whether a copy has used the disk's budget, and the caller has yet to be woken when it is available.
    is_copy_paced: bool,
    report_key: u64,
    _directory_lock: DirectoryLock,
}

impl Store {
    pub(crate) fn new(context: Context, checkpointer: Checkpointer, directory_lock: DirectoryLock) -> Self {
        Self {
            report_key: context.devices.io.disk.add_store(),
            context,
            checkpointer,
            damage: Vec::new(),
            unrecovered_summary: None,
            has_unreadable_frame: false,
            page_repairs: PageRepairs::default(),
            corrupt_pages: FxHashSet::default(),
            deferred_snapshot_pages: FxHashSet::default(),
            admission: Admission::default(),
            queries: Queries::default(),
            reclaimer: Reclaimer::default(),
            lifecycle: Lifecycle::Running,
            last_index: LogIndex(0),
            checkpoint_index: None,
            has_input: true,
            has_new_time: false,
            is_copy_paced: false,
            _directory_lock: directory_lock,
        }
    }

    pub fn set_time(&mut self, now: Timestamp) {
        self.context.devices.io.now = self.context.devices.io.now.max(now);
        self.has_new_time = true;
    }

    pub fn poll_request(&mut self) -> Option<Request> {
        // Reads go out before any background work is planned.
        if let Some(request) = self.context.devices.io.poll_request() {
            return Some(request);
        }
        if std::mem::take(&mut self.has_input) | std::mem::take(&mut self.has_new_time) {
            self.advance();
            if let Some(request) = self.context.devices.io.poll_request() {
                return Some(request);
            }
        }
        self.publish_report();
        None
    }

    /// Returns how long the caller may sleep if no completion arrives. Zero means that
    /// `poll_request` or `poll_event` must be called again.
    pub fn get_timeout(&self) -> Option<Duration> {
        let Context { devices, log, events, has_more_work, .. } = &self.context;
        if self.has_input || *has_more_work || !events.is_empty() {
            return Some(Duration::ZERO);
        }
        let deadlines = [
            devices.containers.get_next_deadline(),
            log.get_next_deadline(),
            self.checkpointer.get_next_deadline(&self.context),
            self.is_copy_paced.then(|| self.get_budget_deadline()).flatten(),
        ];
        // A store that does not write still reads.
        let is_writing = matches!(self.lifecycle, Lifecycle::Running | Lifecycle::Stopping);
        let deadline = deadlines.into_iter().flatten().min().filter(|_| is_writing);
        let deadline = deadline
            .into_iter()
            .chain(devices.io.get_next_deadline())
            .chain(self.queries.get_deferred_start_time(&devices.io))
            .min()?;
        Some(deadline.saturating_sub(devices.io.now))
    }

    fn advance(&mut self) {
        let context = &mut self.context;
        context.has_more_work = false;
        let is_stopping = match self.lifecycle {
            Lifecycle::Running => false,
            Lifecycle::Stopping => true,
            Lifecycle::Unconverted { .. } | Lifecycle::Failed { .. } => {
                return self.queries.start_next_scan(context, &self.admission);
            }
        };
        self.admission.writeback_progress = self.checkpointer.get_progress();
        let mut pressure = self.admission.advance(context);
        if is_stopping
            && self.admission.get_waiting_replica_count() == 0
            && context.log.get_generation_bytes() > 0
        {
            self.checkpointer.request_checkpoint();
        }
        let is_admitted =
            |index: &mut LogIndex| self.admission.get_first_queued_index().is_none_or(|first| first > *index);
        if self.checkpoint_index.take_if(is_admitted).is_some() {
            self.checkpointer.request_checkpoint();
        }
        self.checkpointer.advance(context, &self.admission, pressure, is_stopping);
        let progress = self.checkpointer.get_progress();
        context.has_more_work |=
            progress != self.admission.writeback_progress && self.admission.get_waiting_replica_count() > 0;
        self.admission.writeback_progress = progress;
        if !is_stopping {
            self.reclaimer.advance(context);
            self.checkpointer.leak_collector.advance(context);
            self.checkpointer.advance_relocator(context);
            self.queries.start_next_scan(context, &self.admission);
        }
        pressure.space.block_count += self.checkpointer.required_block_count;
        // Only a finished checkpoint frees space, so its frames come before the headroom.
        if context.devices.io.has_delayed_frame()
            && context.get_available_block_count() >= EXTENT_BLOCKS as i64
        {
            let devices = &mut context.devices;
            devices.containers.return_spare_extent(&mut devices.io, &mut devices.allocator);
        }
        let balance = context.get_space_balance(pressure.space);
        let devices = &mut context.devices;
        devices.containers.balance_space(
            &mut devices.io,
            &mut devices.allocator,
            balance,
            context.disk_load.has_full_store,
        );
        context.log.start_requests(&mut devices.io);
        self.is_copy_paced = self.is_copy_paced && self.get_budget_deadline().is_some();
    }

    /// Returns the next time at which the disk's budget admits copies that it refuses now.
    fn get_budget_deadline(&self) -> Option<Timestamp> {
        let io = &self.context.devices.io;
        let times =
            [Urgency::Normal, Urgency::Deferrable].map(|urgency| io.disk.get_start_time(io.now, urgency));
        times.into_iter().find(|time| *time > io.now)
    }

    pub fn handle_completion(&mut self, completion: Completion) {
        self.has_input = true;
        if let Some((purpose, result)) = self.context.devices.io.finish_request(completion) {
            self.handle_result(purpose, result);
        }
        while let Some((purpose, result)) = self.context.devices.io.poll_confirmed_write() {
            self.handle_result(purpose, result);
        }
    }

    fn handle_result(&mut self, purpose: Purpose, result: io::Result<Output>) {
        let is_read =
            matches!(purpose, Purpose::Page { .. } | Purpose::Data { .. } | Purpose::Relocation { .. });
        if !is_read && self.get_failure().is_some() {
            return self.context.devices.io.cancel_queued_changes();
        }
        if let Err(error) = self.dispatch_result(purpose, result) {
            self.fail_store(error.to_string());
        }
    }

    fn dispatch_result(&mut self, purpose: Purpose, result: io::Result<Output>) -> io::Result<()> {
        let context = &mut self.context;
        let devices = &mut context.devices;
        match purpose {
            Purpose::LogFrame => {
                result.map(|_| context.log.finish_write(&context.devices.io, &mut context.events))?
            }
            Purpose::LogResize { file_index } => {
                context.log.finish_resize(devices.io.now, file_index, result)?
            }
            Purpose::CatalogFrame | Purpose::ContainerSync => {
                result.map(|_| self.checkpointer.finish_request())?
            }
            Purpose::PartialCatalogFrame => result.map(|_| self.checkpointer.finish_partial_write())?,
            Purpose::CatalogGrowth | Purpose::ContainerClose | Purpose::DiskProbe => {}
            Purpose::ContainerProbe { index } => {
                self.checkpointer.finish_request();
                if result.is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                    self.handle_removed_container(index);
                }
            }
            Purpose::ContainerResize => {
                devices.containers.handle_resize_result(&mut devices.io, &mut devices.allocator, result)?
            }
            Purpose::Writeback { addresses } => result.map(|_| devices.finish_write(addresses))?,
            Purpose::Bypass { bypass_id } => {
                result.map(|_| self.admission.finish_bypass_write(context, bypass_id))?
            }
            Purpose::Data { query, addresses } => {
                devices.active_reads.remove_read(&addresses);
                self.queries.handle_data(context, &self.admission, query, addresses, result)
            }
            Purpose::Relocation { address } => {
                devices.active_reads.remove_read(&(address..address + 1));
                self.checkpointer.relocator.handle_data(address, result)
            }
            Purpose::Page { pointer, lane, attempt_count } => {
                self.handle_page_read(pointer, lane, attempt_count, result)
            }
        }
        Ok(())
    }

    fn handle_page_read(
        &mut self,
        pointer: PagePointer,
        lane: Lane,
        mut attempt_count: u32,
        result: io::Result<Output>,
    ) {
        let waiting_step = self.context.devices.find_waiting_step(pointer, lane);
        let step_page = waiting_step.and_then(|(kind, step_id)| self.locate_page(kind, step_id));
        let is_overwritten = || {
            let step = self.checkpointer.get_writeback().zip(waiting_step);
            step.is_some_and(|(writeback, (_, id))| writeback.is_leaf_overwritten(&self.context, id, pointer))
        };
        let decision =
            match step_page.clone().filter(|_| result.is_err() && attempt_count >= IMMEDIATE_READ_ATTEMPTS) {
                Some((map, blocks)) if self.context.tree.locate_map(map).1.is_some() => {
                    self.request_snapshot_page_repair(pointer, map, blocks)
                }
                Some(_) if is_overwritten() => PageDecision::Replace,
                Some((map, blocks)) => self.request_page_repair(pointer, map, blocks, attempt_count),
                None => PageDecision::Retry,
            };
        if decision != PageDecision::Retry {
            attempt_count = MAX_READ_ATTEMPTS;
        }
        let Some((loaded, waiters)) =
            self.context.devices.finish_page_read(pointer, lane, attempt_count, result)
        else {
            return;
        };
        let mut deferred_blocks = None;
        if loaded.is_corrupt() {
            let page =
                step_page.or_else(|| self.checkpointer.leak_collector.locate_page(&self.context, pointer));
            page.into_iter().for_each(|(map, blocks)| self.record_lost_page(pointer, map, blocks));
        } else if let (Some(error), Some((map, blocks))) = (&loaded.read_error, step_page)
            && matches!(decision, PageDecision::Defer | PageDecision::GiveUp)
        {
            // Replacing the page would lose its other blocks. The failure bounds the changes that are deferred.
            match self.find_map_owner(map) {
                Some(id) if decision == PageDecision::Defer => {
                    self.context.replicas.mark_changed(self.context.devices.io.now, id, 0)
                }
                Some(id) => {
                    let reason =
                        format!("the map of the blocks {blocks:?} can be neither read nor copied: {error}");
                    self.fail_replica(id, Health::Failed, &reason);
                }
                None => {}
            }
            deferred_blocks = Some(blocks);
        }
        let context = &mut self.context;
        for waiter in waiters {
            let is_replacing = matches!(waiter, Waiter::WritebackStep(_) | Waiter::Reclaim);
            if loaded.is_missing() && is_replacing && deferred_blocks.is_none() {
                self.checkpointer.leak_collector.request_collection();
            }
            match waiter {
                Waiter::Query(id) => self.queries.handle_page(context, &self.admission, id, &loaded),
                Waiter::WritebackStep(id) => {
                    if decision != PageDecision::Defer {
                        self.page_repairs.end_repair(pointer);
                        self.deferred_snapshot_pages.remove(&pointer);
                    }
                    self.checkpointer.handle_page(id, &loaded, deferred_blocks.clone())
                }
                Waiter::Reclaim => self.reclaimer.handle_page(&loaded),
                Waiter::Relocation => self.checkpointer.relocator.handle_page(&loaded),
                Waiter::LeakCollector => self.checkpointer.leak_collector.handle_page(&loaded),
                Waiter::Admission(replica) => self.admission.handle_page(replica, &loaded),
            }
        }
    }

    /// Returns the map and the blocks of the page for which a step of writeback waits.
    fn locate_page(&self, kind: PageKind, step_id: u64) -> Option<(MapId, Range<u64>)> {
        let (map, block) = self.checkpointer.get_writeback()?.locate_step(&self.context, step_id);
        let unit = if kind == PageKind::Group { GROUP_BLOCKS } else { REGION_BLOCKS };
        Some((map, get_unit_blocks(block / unit, unit)))
    }

    /// Returns `None` if the replica has been deleted.
    fn find_map_owner(&self, map: MapId) -> Option<ReplicaId> {
        self.context.replicas.find_map_owner(self.context.tree.locate_map(map).0)
    }

    /// Asks for the older versions of `blocks`, whose page in the snapshot map `map` cannot be read. Its changes wait
    /// for that repair however long it takes, because no host needs them.
    fn request_snapshot_page_repair(
        &mut self,
        pointer: PagePointer,
        map: MapId,
        blocks: Range<u64>,
    ) -> PageDecision {
        let Some(id) = self.find_map_owner(map) else { return PageDecision::Defer };
        let replica = self.context.replicas.get_replica(id).expect("the owner of a map exists");
        if !self.deferred_snapshot_pages.insert(pointer)
            && !replica.snapshots.unreadable_blocks.overlaps(&blocks)
        {
            return PageDecision::Replace;
        }
        self.context.add_damaged_snapshot_blocks(id, blocks);
        PageDecision::Defer
    }

    /// Asks for the blocks of a corrupt page, which writeback replaces without waiting for them.
    fn record_lost_page(&mut self, pointer: PagePointer, map: MapId, blocks: Range<u64>) {
        // The writeback of the repair itself may load the page again.
        let Some(id) = self.find_map_owner(map).filter(|_| self.corrupt_pages.insert(pointer)) else {
            return;
        };
        if let Some(snapshot) = self.context.tree.locate_map(map).1 {
            self.context.request_snapshot_page_rewrite(id, snapshot, blocks);
        } else if let Some(replica) = self.context.replicas.get_replica_mut(id) {
            let volume = replica.state.volume;
            replica.lost_blocks.insert(blocks.clone());
            self.checkpointer.add_lost_blocks(map, &blocks);
            self.context.events.push_back(StoreEvent::BlocksUnreadable { replica: id, volume, blocks });
        }
    }

    /// Asks for the `blocks` of a page whose read has failed `attempt_count` times.
    fn request_page_repair(
        &mut self,
        pointer: PagePointer,
        map: MapId,
        blocks: Range<u64>,
        attempt_count: u32,
    ) -> PageDecision {
        let owner = self.find_map_owner(map).filter(|id| self.is_usable(*id));
        let Some((replica, volume)) = owner.and_then(|id| Some((id, self.get_state(id)?.volume))) else {
            return PageDecision::GiveUp;
        };
        let (blocks, has_progress) = self.page_repairs.poll_repair(pointer, replica, blocks);
        if blocks.is_empty() {
            return PageDecision::Replace;
        }
        self.context.events.push_back(StoreEvent::BlocksUnreadable { replica, volume, blocks });
        if has_progress || self.admission.has_queued_repair() {
            PageDecision::Defer
        } else if attempt_count < MAX_READ_ATTEMPTS {
            PageDecision::Retry
        } else {
            PageDecision::GiveUp
        }
    }

    fn handle_removed_container(&mut self, index: u32) {
        let devices = &mut self.context.devices;
        devices.containers.abandon_container(&mut devices.io, &mut devices.allocator, index);
        self.checkpointer.drop_lost_blocks(&self.context);
        let reason = format!("{} was removed", containers::get_file_name(index));
        for id in self.list_replicas() {
            let Context { devices, tree, replicas, .. } = &mut self.context;
            let Some(replica) = replicas.get_replica(id) else { continue };
            let used_containers = &mut tree.get_map_mut(replica.map).containers;
            used_containers.extend(
                self.admission.list_queued_runs(id).map(|run| devices.containers.get_index(run.start)),
            );
            if used_containers.contains(&index) {
                log_action(
                    &mut self.context,
                    id,
                    None,
                    &Action::MarkDamaged(reason.clone()),
                    DataSource::Logged,
                );
                self.fail_replica(id, Health::Damaged, &reason);
            }
        }
        self.damage.push(reason);
    }

    pub(crate) fn fail_replica(&mut self, id: ReplicaId, health: Health, reason: &str) {
        if let Some(replica) =
            self.context.replicas.get_replica_mut(id).filter(|replica| replica.health == Health::Usable)
        {
            replica.health = health;
            self.context.events.push_back(StoreEvent::Failed { replica: id, reason: reason.to_owned() });
        }
    }

    pub(crate) fn fail_store(&mut self, reason: String) {
        self.context.devices.io.cancel_queued_changes();
        self.list_replicas()
            .into_iter()
            .for_each(|replica| self.fail_replica(replica, Health::Failed, &reason));
        self.lifecycle = Lifecycle::Failed { reason };
    }

    /// Returns why the whole store has failed. It takes no more changes until it is opened again.
    pub fn get_failure(&self) -> Option<&str> {
        match &self.lifecycle {
            Lifecycle::Failed { reason } => Some(reason),
            Lifecycle::Unconverted { .. } | Lifecycle::Running | Lifecycle::Stopping => None,
        }
    }

    /// Describes each damaged file that has been found, at start-up or later.
    pub fn list_damage(&self) -> &[String] {
        &self.damage
    }

    /// Precedes each change. The first one of a store of release 0.2.0 blocks for the end of its recovery.
    fn generate_index(&mut self) -> LogIndex {
        if let Lifecycle::Unconverted { summary, has_hole } = &self.lifecycle {
            self.finish_recovery(summary.clone(), *has_hole);
        }
        self.has_input = true;
        self.last_index.0 += 1;
        self.last_index
    }

    fn is_usable(&self, id: ReplicaId) -> bool {
        self.context.replicas.get_replica(id).is_some_and(|replica| replica.health == Health::Usable)
    }

    fn submit_action(&mut self, id: ReplicaId, action: Action) -> LogIndex {
        if self.is_usable(id) {
            let index = self.generate_index();
            self.admission.submit_action(&mut self.context, id, index, action);
        }
        self.last_index
    }

    /// Replaces the replica's state, with its tail, and leaves its blocks. A crash before the returned index
    /// is durable may leave a part of the tail.
    pub fn import_state(&mut self, replica: ReplicaId, mut state: ReplicaState) -> LogIndex {
        let (tail, committed) = (std::mem::take(&mut state.tail), state.committed.sequence);
        self.submit_record(replica, Record::Truncate(SequenceNumber(0)));
        self.submit_action(replica, Action::ImportState(Box::new(state)));
        for entry in tail {
            self.submit_record(replica, Record::Append { entry, committed });
        }
        self.last_index
    }

    /// Makes the replica fail as damaged, now and after each restart.
    pub fn mark_damaged(&mut self, replica: ReplicaId, reason: &str) -> LogIndex {
        let index = self.submit_action(replica, Action::MarkDamaged(reason.to_owned()));
        self.fail_replica(replica, Health::Damaged, reason);
        index
    }

    /// Writes back every change so far, at full speed.
    pub fn request_checkpoint(&mut self) {
        self.has_input = true;
        self.checkpoint_index = self.admission.get_first_queued_index().map(|_| self.last_index);
        self.checkpointer.request_checkpoint();
    }

    /// Frees, in the background, the blocks that nothing refers to.
    pub fn request_leak_collection(&mut self) {
        self.has_input = true;
        self.checkpointer.leak_collector.request_collection();
    }

    /// Ends background work, and makes every submitted change durable and the log unnecessary.
    pub fn begin_shutdown(&mut self) {
        if self.get_failure().is_none() {
            if matches!(self.lifecycle, Lifecycle::Running) {
                self.lifecycle = Lifecycle::Stopping;
            }
            self.context.devices.io.probe = None;
            self.has_input = true;
            self.queries.cancel_queries(|_, kind| matches!(kind, QueryKind::Scan { .. }));
        }
    }

    /// Whether no request is queued or in flight and nothing remains to be done at once. Records may still
    /// wait, if the disk is full.
    pub fn is_idle(&self) -> bool {
        !self.has_input && !self.context.has_more_work && self.context.devices.io.is_idle()
    }

    /// Whether a shutdown has finished, or can get no further because the disk is full or has failed.
    pub fn is_stopped(&self) -> bool {
        let is_blocked =
            self.context.devices.containers.is_full() || self.context.devices.io.has_delayed_requests();
        self.is_idle()
            && match self.lifecycle {
                Lifecycle::Running => false,
                Lifecycle::Stopping => {
                    is_blocked || (self.checkpointer.is_idle() && self.context.log.is_idle())
                }
                Lifecycle::Unconverted { .. } | Lifecycle::Failed { .. } => true,
            }
    }

    /// Runs requests on this thread until only the passing of time can bring more.
    pub fn run_requests(&mut self) {
        loop {
            self.has_input = true;
            match self.poll_request() {
                Some(request) => self.handle_completion(request.execute()),
                None if self.context.has_more_work => {}
                None => return,
            }
        }
    }

    /// Like `run_requests`, but the requests run concurrently on `queue`, which must have no others.
    pub fn run_until_idle(&mut self, queue: &mut dyn IoQueue) {
        loop {
            self.has_input = true;
            while let Some(request) = self.poll_request() {
                queue.push(request);
            }
            if self.context.has_more_work {
                continue;
            }
            let Some(completion) = queue.wait_for_completion() else { return };
            self.handle_completion(completion);
            while let Some(completion) = queue.poll_completion() {
                self.handle_completion(completion);
            }
        }
    }

    /// Returns the space that the replica's blocks and leaves take, with those of its snapshots, as of their last writeback.
    pub fn get_replica_bytes(&self, replica: ReplicaId) -> Option<u64> {
        let map = self.context.replicas.get_replica(replica)?.map;
        let tree = &self.context.tree;
        Some(tree.list_replica_maps(map).map(|id| tree.maps[&id].get_block_count() * BLOCK_BYTES).sum())
    }

    /// Applies the sizes of the caches and of the log in `config`, which may change while the store runs.
    pub fn set_memory_limits(&mut self, config: &StoreConfig) {
        let StoreConfig { max_log_bytes, cache_bytes, map_cache_bytes, .. } = *config;
        let context = &mut self.context;
        context.config = StoreConfig { max_log_bytes, cache_bytes, map_cache_bytes, ..context.config };
        context.devices.cache.set_capacity(&context.config);
        context.log.max_generation_bytes = context.config.get_max_generation_bytes();
        self.has_input = true;
    }

    /// Empties the caches, so that the next reads go to the device.
    pub fn evict_caches(&mut self) {
        self.context.devices.cache = Cache::new(&self.context.config);
    }

    fn get_space_usage(&self) -> SpaceUsage {
        let Context { devices, tree, log, .. } = &self.context;
        let container_bytes = devices.allocator.get_backed_block_count() * BLOCK_BYTES;
        SpaceUsage {
            allocated_bytes: container_bytes
                + log.get_allocated_bytes()
                + self.checkpointer.catalog.get_allocated_bytes(),
            used_bytes: devices.allocator.get_used_block_count() * BLOCK_BYTES,
            free_bytes: devices.allocator.get_free_block_count() * BLOCK_BYTES,
            fragmented_bytes: devices.allocator.get_fragmented_block_count() * BLOCK_BYTES,
            reclaimable_bytes: tree
                .garbage
                .iter()
                .map(|id| tree.maps[id].get_block_count() * BLOCK_BYTES)
                .sum(),
        }
    }

    fn get_backlog_bytes(&self) -> u64 {
        self.admission.get_queued_bytes() + self.context.log.get_backlog_bytes()
    }

    fn publish_report(&mut self) {
        let devices = &self.context.devices;
        let report = StoreReport {
            space: self.get_space_usage(),
            is_full: devices.containers.is_full(),
            is_writing_back: self.checkpointer.get_progress().is_some(),
            backlog_bytes: self.get_backlog_bytes(),
            oldest_request_time: devices.io.get_oldest_start_time(),
        };
        self.context.disk_load = devices.io.disk.publish_report(self.report_key, report);
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        let Context { devices, tree, log, replicas, .. } = &self.context;
        let frozen_block_count: u64 = replicas
            .list_live_maps()
            .flat_map(|map| tree.list_changed_maps(map))
            .map(|id| tree.maps[&id].frozen_changes.get_logged_block_count())
            .sum();
        StoreStatistics {
            io: devices.io.counts,
            log_sync_count: log.sync_count,
            relocated_block_count: self.checkpointer.relocator.moved_block_count,
            checkpoint_count: self.checkpointer.checkpoint_count,
            cached_read_count: self.queries.cached_read_count,
            disk_read_count: self.queries.disk_read_count,
            throttled_record_count: self.admission.throttled_record_count,
            bypassed_bytes: self.admission.bypassed_bytes,
            corrected_page_count: devices.corrected_page_count,
            dirty_bytes: (replicas.count_logged_blocks() + frozen_block_count) * BLOCK_BYTES,
            backlog_bytes: self.get_backlog_bytes(),
            waiting_replica_count: self.admission.get_waiting_replica_count() as u64,
            is_full: devices.containers.is_full(),
            in_flight_count: devices.io.get_in_flight_count() as u64,
            oldest_request_age: devices
                .io
                .get_oldest_start_time()
                .map(|time| devices.io.now.saturating_sub(time)),
            space: self.get_space_usage(),
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.context.devices.io.disk.remove_store(self.report_key);
    }
}
