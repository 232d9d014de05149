//! Detects a store that is older than what nodes have seen, and recovers from it on request.
//!
//! After detection nothing is committed and no node gets a snapshot, so no replica is deleted and no
//! epoch is reused. Nodes keep serving with the state that they have.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{ApiError, ErrorKind, RecoverStoreRequest};
use voldrain_types::control::{Hello, Peer};
use voldrain_types::{
    Epoch, Member, MembershipVersion, NodeId, QUARANTINE_RUN, ReplicaId, StoreRevision, Timestamp, VolumeId,
};

use crate::commit::Priority;
use crate::liveness::FailureDetector;
use crate::{ClusterRecord, Reconciler, RecordKey, StorePosition, StoreRecovery};

/// Exceeds the number of lost transactions that no connected node has seen.
const REVISION_MARGIN: u64 = 1 << 20;
/// Exceeds the volume or replica identifiers that are allocated for each transaction.
const IDENTIFIERS_PER_REVISION: u64 = 1 << 16;
const HOST_IDENTIFIER_MARGIN: u32 = 1 << 20;
const NODE_IDENTIFIER_MARGIN: u32 = 1 << 11;
/// The time in which a running node is refused and connects again with its inventory.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct RollbackState {
    /// Where this leader started. No node can have seen a later revision from another. After a
    /// detection it is the position of the backup.
    loaded: StorePosition,
    /// The highest revision or epoch that any node has reported.
    highest_seen: u64,
    /// The evidence, and what to do next.
    pub description: Option<String>,
    detected_at: Timestamp,
    /// The latest `Hello` from each node name since the detection, preferring one with an inventory.
    reports: BTreeMap<String, Hello>,
    /// The peers in those inventories, merged because each lists the whole fleet.
    peers: BTreeMap<NodeId, Peer>,
    /// The quarantined volumes, with the unassigned replicas that nodes have reported for them.
    pub quarantined_volumes: BTreeMap<VolumeId, Vec<Member>>,
}

impl RollbackState {
    pub fn new(cluster: &ClusterRecord) -> Self {
        Self {
            loaded: StorePosition { revision: cluster.revision, last_replica: cluster.last_replica },
            highest_seen: 0,
            detected_at: Timestamp::ZERO,
            description: None,
            reports: BTreeMap::new(),
            peers: BTreeMap::new(),
            quarantined_volumes: BTreeMap::new(),
        }
    }

    pub fn is_detected(&self) -> bool {
        self.description.is_some()
    }

    fn record_hello(&mut self, mut hello: Hello, backup_revision: StoreRevision) {
        if let Some(inventory) = &mut hello.inventory {
            if inventory.is_saved && inventory.revision <= backup_revision {
                // It may list nodes and volumes that were deleted before the backup.
                inventory.peers.clear();
                inventory.volumes.clear();
            }
            self.peers.append(&mut inventory.peers);
        }
        if hello.inventory.is_some() || !self.has_inventory(&hello.name) {
            self.reports.insert(hello.name.clone(), hello);
        }
    }

    fn has_inventory(&self, name: &str) -> bool {
        self.reports.get(name).is_some_and(|hello| hello.inventory.is_some())
    }
}

impl ClusterRecord {
    /// Records an incomplete recovery, so that a leader needs no evidence from nodes to distrust the store.
    pub fn mark_restored(&mut self) {
        if self.recovery.as_ref().is_some_and(|recovery| !recovery.is_complete) {
            return;
        }
        let next_replica = self.last_replica.next();
        let preserved_replicas =
            self.recovery.take().map_or(next_replica..=next_replica, |recovery| recovery.preserved_replicas);
        self.recovery =
            Some(StoreRecovery { backup_revision: self.revision, preserved_replicas, is_complete: false });
    }
}

impl Reconciler {
    pub(crate) fn mark_nodes_unheard(&mut self) {
        let previous = &self.cluster.unheard_nodes;
        let get_entry = |id: &NodeId| (*id, previous.get(id).copied().unwrap_or(self.rollback.loaded));
        self.cluster.unheard_nodes = self.node_ids.iter().map(get_entry).collect();
    }

    fn get_backup_revision(&self) -> StoreRevision {
        let interrupted = self.cluster.recovery.as_ref().filter(|recovery| !recovery.is_complete);
        interrupted.map_or(self.rollback.loaded.revision, |recovery| recovery.backup_revision)
    }

    /// Refuses a node whose data directory does not match this store.
    pub(crate) fn check_node_history(&mut self, id: Option<NodeId>, hello: &Hello) -> Result<(), String> {
        if let Some(cluster) = hello.cluster.filter(|&cluster| cluster != self.cluster.id) {
            return Err(format!(
                "the data directory of {} belongs to cluster {cluster}, but this store belongs to cluster \
                 {}; check the node's controller endpoints and the controller's store",
                hello.name, self.cluster.id
            ));
        }
        let unheard_since = id.and_then(|id| self.cluster.unheard_nodes.get(&id)).copied();
        let limit = unheard_since.map_or(self.cluster.revision, |position| position.revision);
        self.rollback.highest_seen = self.rollback.highest_seen.max(hello.seen_revision.0);
        if hello.seen_revision > limit {
            self.rollback.loaded = self.rollback.loaded.min(unheard_since.unwrap_or(self.rollback.loaded));
            let (name, revision) = (&hello.name, hello.seen_revision);
            self.stop_committing(format!("{name} has seen revision {revision}, but the store had {limit}"));
        }
        if let Some(description) = self.rollback.description.clone() {
            self.rollback.record_hello(hello.clone(), self.get_backup_revision());
            return Err(description);
        }
        // A node that joined in a lost transaction may hold the latest replicas of some volumes.
        let has_seen_lost_revision = self.cluster.recovery.as_ref().is_some_and(|recovery| {
            let recovery_revision = recovery.preserved_replicas.end().0 / IDENTIFIERS_PER_REVISION;
            hello.seen_revision > recovery.backup_revision && hello.seen_revision.0 <= recovery_revision
        });
        if id.is_none() && hello.cluster.is_some() && !has_seen_lost_revision {
            return Err(format!(
                "the data directory belongs to this cluster, but no node is named {}; start it with its \
                 original name, or with an empty data directory if it was removed",
                hello.name
            ));
        }
        let Some(id) = id else { return self.describe_attestation().map_or(Ok(()), Err) };
        // The transaction that precedes the node's snapshot makes this durable.
        self.cluster.unheard_nodes.remove(&id);
        self.record_attestation(id, hello);
        Ok(())
    }

    pub(crate) fn handle_epoch_ahead(&mut self, node: NodeId, volume: VolumeId, epoch: Epoch) {
        self.rollback.highest_seen = self.rollback.highest_seen.max(epoch.0);
        let record = self.volumes[&volume].get_record();
        self.stop_committing(format!(
            "{} has seen epoch {epoch} of volume {}, but the store has epoch {}",
            self.get_node_name(node),
            record.name,
            record.epoch
        ));
    }

    fn stop_committing(&mut self, evidence: String) {
        if self.rollback.is_detected() {
            return;
        }
        let description = format!(
            "the control store was rolled back: {evidence}. Nothing is committed until the current store \
             is restored or `voldrain recover store --accept-rollback` is run"
        );
        tracing::error!("{description}");
        self.rollback.description = Some(description.clone());
        self.rollback.detected_at = self.now;
        self.pending_attestation = None;
        self.has_waiting_snapshots = false;
        self.change_count += 1;
        // A deposed leader sees the same evidence. This transaction fails in that case.
        self.writes.request_confirmation();
        self.fail_pending_commands(&ApiError::new(ErrorKind::Conflict, description.clone()));
        for stream in self.streams.keys().copied().collect::<Vec<_>>() {
            self.refuse_stream(stream, description.clone());
        }
        // Nothing is reconciled until the recovery, so the views get their derived state here.
        for id in Vec::from_iter(self.volumes.keys().copied()) {
            self.refresh_volume(id);
        }
    }

    pub(crate) fn check_interrupted_recovery(&mut self) {
        if self.cluster.recovery.as_ref().is_some_and(|recovery| !recovery.is_complete) {
            self.stop_committing("it is marked as restored, or its recovery was interrupted".into());
        }
    }

    pub(crate) fn describe_rollback(&self) -> Option<String> {
        let description = self.rollback.description.as_ref()?;
        let count = self.rollback.reports.values().filter(|hello| hello.inventory.is_some()).count();
        Some(format!("{description}. {count} nodes have reported their volumes"))
    }

    /// Adopts what the nodes have reported, and moves every volume past all used epochs.
    pub(crate) fn recover_store(
        &mut self,
        actor: &str,
        request: &RecoverStoreRequest,
    ) -> Result<(), ApiError> {
        if request.accept_rollback == request.assume_current {
            return Err(ApiError::new(
                ErrorKind::Unsafe,
                "exactly one of accept_rollback and assume_current must be true: the first loses the changes \
                 after the backup that no node knows of, and the second serves old data if the store is a backup",
            ));
        }
        if request.assume_current {
            self.assume_store_current(actor);
            let description = self.rollback.description.clone();
            return description.map_or(Ok(()), |message| Err(ApiError::new(ErrorKind::Conflict, message)));
        }
        if self.pending_attestation.is_some() {
            self.stop_committing(format!("{actor} has declared it a backup"));
        }
        if !self.rollback.is_detected() {
            return Ok(());
        }
        if !self.node_names.keys().all(|name| self.rollback.has_inventory(name))
            && self.now < self.rollback.detected_at + INVENTORY_TIMEOUT
        {
            return Err(ApiError::new(
                ErrorKind::Unavailable,
                "nodes are still reporting their volumes; try again",
            ));
        }
        self.rollback.description = None;
        let backup_revision = self.get_backup_revision();
        let cluster = &mut self.cluster;
        let revision = cluster.revision.0.max(self.rollback.highest_seen) + REVISION_MARGIN;
        let identifier_floor = revision * IDENTIFIERS_PER_REVISION;
        let previous = cluster.recovery.take();
        let first_preserved = previous.map_or(self.rollback.loaded.last_replica.next(), |recovery| {
            *recovery.preserved_replicas.start()
        });
        let preserved_replicas = first_preserved..=ReplicaId(identifier_floor);
        cluster.recovery = Some(StoreRecovery { backup_revision, preserved_replicas, is_complete: false });
        cluster.revision = StoreRevision(revision);
        cluster.last_volume.0 = cluster.last_volume.0.max(identifier_floor);
        cluster.last_replica.0 = cluster.last_replica.0.max(identifier_floor);
        cluster.last_host.0 += HOST_IDENTIFIER_MARGIN;
        cluster.last_node.0 += NODE_IDENTIFIER_MARGIN;
        cluster.unheard_nodes.clear();
        self.rollback.loaded.revision = cluster.revision;
        self.detector = FailureDetector::new(self.now, self.config.election_grace);

        let mut reports = Vec::from_iter(std::mem::take(&mut self.rollback.reports).into_values());
        reports.retain(|hello| hello.seen_revision > backup_revision);
        let peers = std::mem::take(&mut self.rollback.peers);
        self.adopt_nodes(peers, &reports);
        let adopted_count = self.adopt_inventories(&mut reports);
        let confirmed_volumes = self.find_confirmed_volumes(&reports);
        self.rollback.quarantined_volumes.clear();
        self.nodes.values_mut().for_each(|node| node.has_reported = false);
        for id in self.volumes.keys().copied().collect::<Vec<_>>() {
            self.cancel_move(id);
            self.get_volume_mut(id).status = None;
            self.update_volume(id, Priority::Urgent, |record| {
                record.epoch = Epoch(revision);
                // Commands can add a second version to the one of a transaction.
                record.membership_version = MembershipVersion(record.membership_version.0.max(2 * revision));
                record.handoff_node = None;
                record.requires_full_comparison = true;
                if !confirmed_volumes.contains(&id) {
                    record.target_run = QUARANTINE_RUN;
                }
            });
            self.index_quarantine(id);
        }
        self.writes.enqueue_last(RecordKey::Cluster, Priority::Command);
        let message =
            format!("continuing from revision {revision}, with {adopted_count} volume records from nodes");
        self.log_event("store-recovered", Some(actor), None, None, message);
        Ok(())
    }
}
