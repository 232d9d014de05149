//! Decides which replicas copy next, and when their copies reach the disk.
//!
//! The receiver limits its own copies, so a returning node is not flooded by hundreds of sources. A `CopyWindow`
//! of them is requested ahead to hide the sources' latency. Their replies wait here, and are installed one by one as
//! the disk's budget allows, which follows the latency of host I/O.
//!
//! The copies that a volume waits for ignore both disks' budgets. Fetches, for which a read waits, also need no slot.
//!
//! A disk that hangs, or on which a copy waits for space, is *stalled*. It gets no further copies, and those that it
//! has count against no limit, so it neither delays the other disks nor fills the memory.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_storage::{LogIndex, Urgency};
use voldrain_types::{BLOCK_SIZE, DiskKey, ReplicaId, Timestamp, VolumeId};

use crate::ReplicationConfig;
use crate::block_source::{CopyEnv, CopyOptions};
use crate::catch_up::{CatchUp, get_copy_urgency, is_additional_replica};
use crate::context::Context;
use crate::copy_window::CopyWindow;
use crate::late_sources::abandon_late_request;
use crate::message::ScanReply;
use crate::promotion_delay::PromotionDelay;
use crate::volume::Volume;

/// Foreground traffic this recent makes copies smaller.
const FOREGROUND_WINDOW: Duration = Duration::from_millis(100);
/// One copy is installed in this time however congested the store is, so that hosts cannot starve a catch-up.
const MAX_INSTALL_INTERVAL: Duration = Duration::from_millis(250);
/// The size of a copy under `move_bytes_per_second`, and the unused time that it may make up for: one tick.
const PACED_COPY_BYTES: usize = 64 << 10;
const MAX_PACING_CREDIT: Duration = Duration::from_millis(50);
/// No fetch starts while its disk has this many fetches and repairs that are not durable.
const MAX_UNDURABLE_FETCH_COUNT: usize = 256;
/// Each slot of `ReplicationConfig::copy_count` allows this many requests, however small they are.
const REQUESTS_PER_INSTALL: usize = 16;

struct Limits {
    /// The copies that are installed and not durable, which a host write can queue behind.
    install_count: usize,
    copy_bytes: usize,
    stalled_disks: Vec<DiskKey>,
}

impl Limits {
    fn new(context: &Context, window: &CopyWindow, stalled_disks: Vec<DiskKey>) -> Self {
        let divisor = if context.now < context.last_foreground_at + FOREGROUND_WINDOW { 4 } else { 1 };
        let copy_bytes = (context.config.copy_bytes / divisor).max(BLOCK_SIZE);
        Self {
            install_count: context.config.copy_count,
            copy_bytes: copy_bytes.min(window.get_max_copy_bytes()),
            stalled_disks,
        }
    }

    fn is_stalled(&self, disk: DiskKey) -> bool {
        self.stalled_disks.contains(&disk)
    }
}

/// A copy that is requested and not installed.
struct RequestedCopy {
    tag: u64,
    volume: VolumeId,
    disk: DiskKey,
    max_bytes: usize,
    /// `None` if its latency includes the opening of a link, or has been recorded.
    sent_at: Option<Timestamp>,
}

struct ReceivedCopy {
    volume: VolumeId,
    tag: u64,
    reply: Option<ScanReply>,
    /// The copy writes no data, or a host read waits for it.
    is_urgent: bool,
}

pub(crate) struct CopyScheduler {
    /// Volumes that may have something to copy. Repairs and immediate copies come first, then the fewest in-sync
    /// members, then the fewest copies in flight.
    queue: BTreeSet<(usize, usize, VolumeId)>,
    requested_copies: Vec<RequestedCopy>,
    window: CopyWindow,
    promotion_delay: PromotionDelay,
    /// The volumes with a fetch to request, and the tags of the requested fetches.
    fetching_volumes: BTreeSet<VolumeId>,
    fetch_tags: BTreeSet<u64>,
    /// The urgent ones come first.
    received_copies: VecDeque<ReceivedCopy>,
    last_install_at: Timestamp,
    /// The earliest time of the next request under `move_bytes_per_second`.
    next_paced_request_at: Timestamp,
    /// A reply has arrived or a slot has become free since `advance_copies` last ran.
    has_pending_event: bool,
    undurable_indexes: VecDeque<(ReplicaId, LogIndex)>,
    /// The same for repairs and fetches, which are installed at once. Repairs that a read waits for have no limit.
    undurable_repairs: VecDeque<(ReplicaId, LogIndex)>,
}

fn get_urgency(context: &Context, volume: &Volume) -> Urgency {
    get_copy_urgency(context, &volume.record, &volume.replica)
}

fn split_volume<'a>(context: &'a mut Context, volume: &'a mut Volume) -> (&'a mut CatchUp, CopyEnv<'a>) {
    (&mut volume.catch_up, CopyEnv { context, record: &volume.record, replica: &mut volume.replica })
}

/// Returns the limit on the volume's copies, which applies only while they restore no redundancy.
fn find_bandwidth_limit(context: &Context, volume: &Volume) -> Option<NonZeroU64> {
    context.config.move_bytes_per_second.filter(|_| is_additional_replica(&volume.record, volume.replica.id))
}

impl CopyScheduler {
    pub fn new(config: &ReplicationConfig) -> Self {
        Self {
            queue: BTreeSet::new(),
            requested_copies: Vec::new(),
            window: CopyWindow::new(config),
            promotion_delay: PromotionDelay::default(),
            fetching_volumes: BTreeSet::new(),
            fetch_tags: BTreeSet::new(),
            received_copies: VecDeque::new(),
            last_install_at: Timestamp::ZERO,
            next_paced_request_at: Timestamp::ZERO,
            has_pending_event: false,
            undurable_indexes: VecDeque::new(),
            undurable_repairs: VecDeque::new(),
        }
    }

    pub fn enqueue(&mut self, context: &Context, volume: &Volume) {
        if volume.catch_up.has_work(context, &volume.replica) && !volume.catch_up.is_blocked() {
            let is_first =
                volume.catch_up.repairs.has_work() || get_urgency(context, volume) == Urgency::Immediate;
            let priority = if is_first { 0 } else { 1 + volume.record.count_in_sync_members() };
            self.queue.insert((priority, volume.catch_up.get_copy_count(), volume.record.id));
        }
        if volume.catch_up.fetches.has_work() {
            self.fetching_volumes.insert(volume.record.id);
        }
    }

    fn has_waiting_work(&self) -> bool {
        !self.queue.is_empty()
            || !self.received_copies.is_empty()
            || !self.fetching_volumes.is_empty()
            || self.promotion_delay.is_active()
    }

    pub fn has_timeouts(&self) -> bool {
        self.has_waiting_work() || !self.requested_copies.is_empty()
    }

    /// Asks another source for each late copy into a gap.
    pub fn handle_tick(&self, context: &mut Context, volumes: &FxHashMap<VolumeId, Volume>) {
        for copy in &self.requested_copies {
            if let Some(volume) =
                volumes.get(&copy.volume).filter(|volume| volume.catch_up.is_in_first_round(copy.tag))
            {
                abandon_late_request(context, &volume.record, copy.tag);
            }
        }
    }

    pub fn has_pending_event(&self) -> bool {
        self.has_pending_event
    }

    pub fn is_requested(&self, tag: u64) -> bool {
        self.requested_copies.iter().any(|copy| copy.tag == tag) || self.fetch_tags.contains(&tag)
    }

    fn forget_request(&mut self, tag: u64) {
        self.requested_copies.retain(|copy| copy.tag != tag);
        self.fetch_tags.remove(&tag);
    }

    fn count_undurable_repairs(&self, context: &Context, disk: DiskKey) -> usize {
        self.undurable_repairs.iter().filter(|(id, _)| context.store.get_disk(*id) == disk).count()
    }

    /// Measures the latency of the request `tag`, whose source has just supplied blocks.
    pub fn record_latency(&mut self, context: &Context, tag: u64) {
        self.promotion_delay.record_progress(context.now);
        let copy = self.requested_copies.iter_mut().find(|copy| copy.tag == tag);
        if let Some(sent_at) = copy.and_then(|copy| copy.sent_at.take()) {
            self.window.record_reply(&context.config, context.now, sent_at);
        }
    }

    /// Takes the reply to the request `tag`. `volume` is `None` if it has been removed since.
    pub fn handle_reply(&mut self, volume: Option<&Volume>, tag: u64, reply: Option<ScanReply>) {
        self.has_pending_event = true;
        let Some(volume) = volume else {
            return self.forget_request(tag);
        };
        let is_urgent = volume.catch_up.repairs.has_request(tag)
            || self.fetch_tags.contains(&tag)
            || reply.as_ref().is_none_or(|reply| {
                reply.result.extents.is_empty() && reply.result.older_versions.extents.is_empty()
            });
        let copy = ReceivedCopy { volume: volume.record.id, tag, reply, is_urgent };
        match is_urgent {
            true => self.received_copies.push_front(copy),
            false => self.received_copies.push_back(copy),
        }
    }

    pub fn handle_durable(&mut self, replica: ReplicaId, durable: LogIndex) {
        for indexes in [&mut self.undurable_indexes, &mut self.undurable_repairs] {
            let previous_count = indexes.len();
            indexes.retain(|(id, index)| *id != replica || *index > durable);
            self.has_pending_event |= indexes.len() < previous_count;
        }
    }

    fn list_stalled_disks(&self, context: &Context) -> Vec<DiskKey> {
        let Context { store, disk_monitors, .. } = context;
        let waiting = self.undurable_indexes.iter().filter(|(id, _)| store.is_waiting_for_space(*id));
        let mut disks = Vec::from_iter(waiting.map(|(id, _)| store.get_disk(*id)));
        if disk_monitors.has_hung_disk() {
            disks.extend(store.list_disks().into_iter().filter(|disk| disk_monitors.is_hung(*disk)));
        }
        disks
    }

    /// Installs and requests copies as far as the limits allow. Returns the volumes whose catch-up state changed.
    pub fn advance_copies(
        &mut self,
        context: &mut Context,
        volumes: &mut FxHashMap<VolumeId, Volume>,
    ) -> Vec<VolumeId> {
        let mut changed_volumes = Vec::new();
        self.has_pending_event = false;
        if self.has_waiting_work() {
            let limits = Limits::new(context, &self.window, self.list_stalled_disks(context));
            if limits.stalled_disks.is_empty() && self.received_copies.iter().any(|copy| !copy.is_urgent) {
                self.promotion_delay.record_progress(context.now);
            }
            self.review_promotions(context, volumes);
            self.install_copies(context, volumes, &limits, &mut changed_volumes);
            self.request_fetches(context, volumes);
            self.request_copies(context, volumes, &limits, &mut changed_volumes);
            self.review_promotions(context, volumes);
        }
        changed_volumes
    }

    fn review_promotions(&mut self, context: &mut Context, volumes: &FxHashMap<VolumeId, Volume>) {
        let has_copies = !self.queue.is_empty() || !self.requested_copies.is_empty();
        self.promotion_delay.review_replicas(context, volumes, has_copies);
    }

    fn take_installable_copy(
        &mut self,
        context: &Context,
        volumes: &FxHashMap<VolumeId, Volume>,
        limits: &Limits,
    ) -> Option<ReceivedCopy> {
        let installed_disks = self.undurable_indexes.iter().map(|(id, _)| context.store.get_disk(*id));
        let install_count = installed_disks.filter(|disk| !limits.is_stalled(*disk)).count();
        let is_overdue = context.now >= self.last_install_at + MAX_INSTALL_INTERVAL;
        let must_wait = |volume: &Volume| {
            volume.replica.disk.is_some_and(|disk| {
                limits.is_stalled(disk)
                    || (!is_overdue && context.store.is_disk_congested(disk, get_urgency(context, volume)))
            })
        };
        let index = self.received_copies.iter().position(|copy| {
            copy.is_urgent
                || (install_count < limits.install_count && !volumes.get(&copy.volume).is_some_and(must_wait))
        })?;
        self.received_copies.remove(index)
    }

    fn install_copies(
        &mut self,
        context: &mut Context,
        volumes: &mut FxHashMap<VolumeId, Volume>,
        limits: &Limits,
        changed_volumes: &mut Vec<VolumeId>,
    ) {
        while let Some(copy) = self.take_installable_copy(context, volumes, limits) {
            self.forget_request(copy.tag);
            let Some(volume) = volumes.get_mut(&copy.volume) else { continue };
            if let Some((limit, reply)) = find_bandwidth_limit(context, volume).zip(copy.reply.as_ref()) {
                let byte_count = reply.result.get_data_length();
                self.next_paced_request_at =
                    self.next_paced_request_at.max(context.now.saturating_sub(MAX_PACING_CREDIT))
                        + Duration::from_secs_f64(byte_count as f64 / limit.get() as f64);
            }
            let is_repair = volume.catch_up.repairs.has_request(copy.tag)
                || volume.catch_up.fetches.has_request(copy.tag);
            self.promotion_delay.notify_target(context, volume);
            let (catch_up, mut env) = split_volume(context, volume);
            let index = catch_up.handle_reply(&mut env, copy.tag, copy.reply);
            // A failed replica ignores the copy, so no event would free its slot.
            let index = index.filter(|_| !volume.replica.is_failed());
            self.undurable_repairs
                .extend(index.filter(|_| is_repair).map(|index| (volume.replica.id, index)));
            if let Some(index) = index.filter(|_| !copy.is_urgent) {
                self.undurable_indexes.push_back((volume.replica.id, index));
                self.last_install_at = context.now;
            }
            volume.replica.has_status_change = true;
            changed_volumes.push(copy.volume);
            self.enqueue(context, volume);
        }
    }

    fn request_fetches(&mut self, context: &mut Context, volumes: &mut FxHashMap<VolumeId, Volume>) {
        for id in std::mem::take(&mut self.fetching_volumes) {
            let Some(volume) = volumes.get_mut(&id).filter(|volume| !volume.replica.is_failed()) else {
                continue;
            };
            let disk = context.store.get_disk(volume.replica.id);
            if self.count_undurable_repairs(context, disk) >= MAX_UNDURABLE_FETCH_COUNT {
                self.fetching_volumes.insert(id);
                continue;
            }
            let (catch_up, mut env) = split_volume(context, volume);
            self.fetch_tags.extend(std::iter::from_fn(|| catch_up.start_fetch(&mut env)));
        }
    }

    fn request_copies(
        &mut self,
        context: &mut Context,
        volumes: &mut FxHashMap<VolumeId, Volume>,
        limits: &Limits,
        changed_volumes: &mut Vec<VolumeId>,
    ) {
        let mut deferred_keys = Vec::new();
        let max_request_count = REQUESTS_PER_INSTALL * limits.install_count;
        let window_bytes = self.window.get_size_bytes();
        let counted_copies = self.requested_copies.iter().filter(|copy| !limits.is_stalled(copy.disk));
        let mut request_count = counted_copies.clone().count();
        let mut requested_bytes: usize = counted_copies.map(|copy| copy.max_bytes).sum();
        while request_count < max_request_count
            && requested_bytes < window_bytes
            && let Some(key @ (.., id)) = self.queue.pop_first()
        {
            let Some(volume) = volumes.get_mut(&id).filter(|volume| !volume.catch_up.is_blocked()) else {
                continue;
            };
            let is_paced = find_bandwidth_limit(context, volume).is_some();
            let (urgency, copy_count) = (get_urgency(context, volume), volume.catch_up.get_copy_count());
            let copy_bytes = if is_paced {
                limits.copy_bytes.min(PACED_COPY_BYTES)
            } else if urgency == Urgency::Normal
                && volume.catch_up.is_gap_size_unknown(context, &volume.replica)
            {
                // Most volumes have missed few writes, so the window holds the first requests of many.
                self.window.get_min_copy_bytes()
            } else {
                limits.copy_bytes
            };
            let is_at_depth_limit = match urgency {
                // No budget limits the reads of the source.
                Urgency::Immediate => copy_count >= limits.install_count,
                // More requests would hold the slots of volumes that lack a replica.
                _ if is_paced => copy_count > 0,
                Urgency::Deferrable => copy_count > 0 && requested_bytes >= window_bytes / 2,
                Urgency::Normal => false,
            };
            let disk = context.store.get_disk(volume.replica.id);
            let is_at_repair_limit = volume.catch_up.repairs.has_only_unawaited_work()
                && self.count_undurable_repairs(context, disk) >= context.config.copy_count;
            // A host read may wait for a repair, which needs no space to be read.
            let can_repair = volume.catch_up.repairs.has_work()
                && volume.replica.get_state(context).is_some_and(|state| state.gaps.is_empty())
                && !context.disk_monitors.is_hung(disk)
                && self.requested_copies.iter().filter(|copy| copy.disk == disk).count()
                    < 2 * max_request_count;
            if !volume.catch_up.is_due(context.now)
                || (limits.is_stalled(disk) && !can_repair)
                || is_at_depth_limit
                || is_at_repair_limit
                || (is_paced && context.now < self.next_paced_request_at)
            {
                deferred_keys.push(key);
                continue;
            }
            let (catch_up, mut env) = split_volume(context, volume);
            match catch_up.start_copy(&mut env, CopyOptions { max_bytes: copy_bytes, urgency }) {
                Some(tag) => {
                    let is_link_up =
                        context.requested_scans[&tag].link.is_some_and(|key| context.links.is_up(key));
                    let sent_at = is_link_up.then_some(context.now);
                    self.requested_copies.push(RequestedCopy {
                        tag,
                        volume: id,
                        disk,
                        max_bytes: copy_bytes,
                        sent_at,
                    });
                    if !limits.is_stalled(disk) {
                        (request_count, requested_bytes) = (request_count + 1, requested_bytes + copy_bytes);
                    }
                    self.enqueue(context, volume);
                }
                // Each reply queues the volume again.
                None if volume.catch_up.get_copy_count() > 0 => {}
                None => {
                    volume.replica.has_status_change = true;
                    changed_volumes.push(id);
                }
            }
        }
        self.window.has_reached_limit |= requested_bytes >= window_bytes;
        self.queue.extend(deferred_keys);
    }
}
