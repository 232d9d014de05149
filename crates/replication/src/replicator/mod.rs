//! The targets and replicas of one shard.

mod access;
mod assignments;
mod congestion;
mod deletions;
mod demotions;
mod disks;
mod leases;
mod process;
mod routing;
mod schedule;
mod snapshot_reads;
mod store_positions;
mod unreadable_log;
mod waits;

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_storage::{LogIndex, ReplicaStore};
use voldrain_types::control::DeletionOrder;
use voldrain_types::{DiskKey, LatencySummary, NodeId, ReplicaId, Role, Timestamp, VolumeId, VolumeRecord};

use self::schedule::HeldCopies;
pub(crate) use self::schedule::MAX_OVERTAKE_DURATION;
use self::store_positions::StorePositions;
pub use self::waits::{ExplainedWait, FinishedRequest};
use crate::context::Context;
use crate::copy_scheduler::CopyScheduler;
use crate::volume::Volume;
use crate::{ConnectionId, LinkKey, Output, ReplicationConfig, ReplicationStatistics};

/// Replication for one shard of a node.
///
/// Pass in a batch of events with the `handle_*` methods, call [`Replicator::process`], and drain
/// [`Replicator::poll_output`]. Call `process` also after the store has made progress, and at
/// [`Replicator::get_next_deadline`]. Until its first snapshot the replicator has no volumes (I9).
pub struct Replicator<S> {
    volumes: FxHashMap<VolumeId, Volume>,
    /// The volumes that each other node has a member of.
    shared_volumes: FxHashMap<NodeId, FxHashSet<VolumeId>>,
    /// Volumes with events that `process` has yet to act on.
    woken_volumes: Vec<VolumeId>,
    /// Volumes that may have a timeout running.
    ticking_volumes: Vec<VolumeId>,
    next_tick: Option<Timestamp>,
    next_probe: Timestamp,
    /// The requests that each disk had finished at the last probe.
    probed_request_counts: BTreeMap<DiskKey, u64>,
    copy_scheduler: CopyScheduler,
    held_copies: HeldCopies,
    connection_sources: FxHashMap<ConnectionId, NodeId>,
    /// Replicas that failed before they were assigned.
    failed_replicas: FxHashSet<ReplicaId>,
    /// Orders that are carried out and not durable yet. After a store failure they have no index.
    pending_deletions: Vec<(DeletionOrder, Option<LogIndex>, DiskKey)>,
    /// Orders whose replicas may be on a disk that is not open.
    deferred_deletions: BTreeSet<DeletionOrder>,
    /// Whether the set of live links may have to change, at the next tick.
    are_links_outdated: bool,
    /// The live links that stay open for `request_lease` until the leader returns.
    lease_links: FxHashSet<LinkKey>,
    store_positions: StorePositions,
    /// `Update::held_volumes` of the latest update.
    held_volumes: FxHashSet<VolumeId>,
    context: Context<S>,
}

impl<S: ReplicaStore + 'static> Replicator<S> {
    pub fn new(config: ReplicationConfig, store: S) -> Self {
        Self {
            volumes: FxHashMap::default(),
            shared_volumes: FxHashMap::default(),
            woken_volumes: Vec::new(),
            ticking_volumes: Vec::new(),
            next_tick: None,
            next_probe: Timestamp::ZERO,
            probed_request_counts: BTreeMap::new(),
            copy_scheduler: CopyScheduler::new(&config),
            held_copies: HeldCopies::default(),
            connection_sources: FxHashMap::default(),
            failed_replicas: FxHashSet::default(),
            pending_deletions: Vec::new(),
            deferred_deletions: BTreeSet::new(),
            are_links_outdated: false,
            lease_links: FxHashSet::default(),
            store_positions: StorePositions::default(),
            held_volumes: FxHashSet::default(),
            context: Context::new(config, store),
        }
    }

    pub fn get_store(&self) -> &S {
        &self.context.store
    }

    pub fn get_store_mut(&mut self) -> &mut S {
        &mut self.context.store
    }

    pub fn get_node_name(&self, node: NodeId) -> &str {
        self.context.links.get_node_name(node)
    }

    pub fn get_statistics(&self) -> ReplicationStatistics {
        self.context.statistics
    }

    /// Returns each volume with a target here, and the write latencies of its members since the last call.
    pub fn take_member_latencies(
        &mut self,
    ) -> impl Iterator<Item = (&VolumeRecord, Vec<(NodeId, LatencySummary)>)> {
        self.volumes.values_mut().filter_map(|volume| {
            let latencies = volume.take_member_latencies()?;
            Some((&*volume.record, latencies))
        })
    }

    /// Returns each volume with a target here, and what its replica here stores.
    pub fn list_used_bytes(&self) -> Vec<(VolumeId, u64)> {
        let records = self.volumes.values().filter(|volume| volume.get_target_epoch().is_some());
        let measure = |record: &VolumeRecord| {
            let member =
                record.find_member(self.context.node).filter(|member| member.role == Role::InSync)?;
            Some((record.id, self.context.store.get_used_bytes(member.replica).min(record.size_bytes)))
        };
        records.filter_map(|volume| measure(&volume.record)).collect()
    }

    /// Whether every replica here is stale, so that no I/O depends on this replicator.
    pub fn is_retired(&self) -> bool {
        let mut members =
            self.volumes.values().filter_map(|volume| volume.record.find_member(self.context.node));
        members.all(|member| member.role == Role::Stale)
    }

    /// Whether a request has been on `disk` for longer than `ReplicationConfig::hung_disk_timeout`.
    pub fn is_disk_hung(&self, disk: DiskKey) -> bool {
        self.context.disk_monitors.is_hung(disk)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let masking_deadline = self.context.masking.timers.peek().map(|timer| timer.0.0);
        [self.next_tick, self.context.credits.get_next_deadline(), masking_deadline]
            .into_iter()
            .flatten()
            .min()
    }

    /// Calls `action` with the volume, if it is here, and has `process` act on the result.
    fn with_volume<T>(
        &mut self,
        id: VolumeId,
        action: impl FnOnce(&mut Volume, &mut Context) -> T,
    ) -> Option<T> {
        let volume = self.volumes.get_mut(&id)?;
        volume.mark_woken(&mut self.woken_volumes);
        Some(action(volume, &mut self.context))
    }

    /// Has `process` act on the volume, if it is here.
    fn wake_volume(&mut self, id: VolumeId) {
        self.with_volume(id, |_, _| ());
    }

    /// Calls `action` with each volume that has a member on `node`.
    fn with_shared_volumes(&mut self, node: NodeId, mut action: impl FnMut(&mut Volume, &mut Context)) {
        for id in self.shared_volumes.get(&node).cloned().unwrap_or_default() {
            self.with_volume(id, &mut action);
        }
    }
}
