//! Detects a store that is older than what nodes have seen, and recovers from it on request.
//!
//! After detection nothing is committed and no node gets a snapshot, so no replica is deleted and no
//! epoch is reused. Nodes keep serving with the state that they have.

use voldrain_api::{ApiError, ErrorKind, RecoverStoreRequest};
use voldrain_types::control::Hello;
use voldrain_types::{Epoch, MembershipVersion, NodeId, StoreRevision, VolumeId};

use crate::commit::Priority;
use crate::{Reconciler, StoreRecovery};

/// Exceeds the number of lost transactions that no connected node has seen.
const REVISION_MARGIN: u64 = 1 << 20;
/// Exceeds the volume or replica identifiers that are allocated for each transaction.
const IDENTIFIERS_PER_REVISION: u64 = 1 << 16;
const HOST_IDENTIFIER_MARGIN: u32 = 1 << 20;
const NODE_IDENTIFIER_MARGIN: u32 = 1 << 11;

pub(crate) struct RollbackState {
    /// The revision at which this leader started. No node can have seen a later one from another.
    loaded_revision: StoreRevision,
    /// The highest revision or epoch that any node has reported.
    highest_seen: u64,
    /// The evidence, and what to do next.
    pub description: Option<String>,
    /// Some volumes are not yet committed with their recovery epoch.
    is_recovering: bool,
}

impl RollbackState {
    pub fn new(loaded_revision: StoreRevision) -> Self {
        Self { loaded_revision, highest_seen: 0, description: None, is_recovering: false }
    }

    pub fn is_detected(&self) -> bool {
        self.description.is_some()
    }
}

impl Reconciler {
    /// Refuses a node whose data directory does not match this store.
    pub(crate) fn check_node_history(&mut self, id: Option<NodeId>, hello: &Hello) -> Result<(), String> {
        if let Some(cluster) = hello.cluster.filter(|&cluster| cluster != self.cluster.id) {
            return Err(format!(
                "the data directory of {} belongs to cluster {cluster}, but this store belongs to cluster \
                 {}; check the node's controller endpoints and the controller's store",
                hello.name, self.cluster.id
            ));
        }
        let limit = match id {
            Some(id) if !self.nodes[&id].has_snapshot => self.rollback.loaded_revision,
            _ => self.cluster.revision,
        };
        self.rollback.highest_seen = self.rollback.highest_seen.max(hello.seen_revision.0);
        if hello.seen_revision > limit {
            let (name, revision) = (&hello.name, hello.seen_revision);
            self.stop_committing(format!("{name} has seen revision {revision}, but the store had {limit}"));
        }
        if let Some(description) = &self.rollback.description {
            return Err(description.clone());
        }
        if id.is_none() && hello.cluster.is_some() {
            return Err(format!(
                "the data directory belongs to this cluster, but no node is named {}; start it with its \
                 original name, or with an empty data directory if it was removed",
                hello.name
            ));
        }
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
        self.change_count += 1;
        // A deposed leader sees the same evidence. This transaction fails in that case.
        self.writes.request_confirmation();
        self.fail_pending_commands(&ApiError::new(ErrorKind::Conflict, description.clone()));
        for stream in self.streams.keys().copied().collect::<Vec<_>>() {
            self.refuse_stream(stream, description.clone());
        }
    }

    pub(crate) fn recover_store(
        &mut self,
        actor: &str,
        request: &RecoverStoreRequest,
    ) -> Result<(), ApiError> {
        if !request.accept_rollback {
            return Err(ApiError::new(
                ErrorKind::Unsafe,
                "accept_rollback must be true: volumes and replicas created after the backup are deleted",
            ));
        }
        if self.rollback.description.take().is_none() {
            return Ok(());
        }
        let cluster = &mut self.cluster;
        let revision = cluster.revision.0.max(self.rollback.highest_seen) + REVISION_MARGIN;
        cluster.revision = StoreRevision(revision);
        cluster.recovery = Some(StoreRecovery { last_volume: cluster.last_volume, epoch: Epoch(revision) });
        cluster.last_volume.0 = cluster.last_volume.0.max(revision * IDENTIFIERS_PER_REVISION);
        cluster.last_replica.0 = cluster.last_replica.0.max(revision * IDENTIFIERS_PER_REVISION);
        cluster.last_host.0 += HOST_IDENTIFIER_MARGIN;
        cluster.last_node.0 += NODE_IDENTIFIER_MARGIN;
        self.rollback.loaded_revision = cluster.revision;
        self.detector = crate::liveness::FailureDetector::new(self.now, self.config.election_grace);
        self.apply_store_recovery();
        self.log_event(
            "store-recovered",
            Some(actor),
            None,
            None,
            format!("continuing from revision {revision}"),
        );
        Ok(())
    }

    /// Moves the volumes of the latest recovery past every used epoch and membership version. This
    /// takes many transactions, so a new leader calls it too.
    pub(crate) fn apply_store_recovery(&mut self) {
        let Some(StoreRecovery { last_volume, epoch }) = self.cluster.recovery else { return };
        let records = self.volumes.values().map(|volume| volume.get_record());
        let ids: Vec<_> = records
            .filter(|record| record.id <= last_volume && record.epoch < epoch)
            .map(|record| record.id)
            .collect();
        for id in ids {
            self.rollback.is_recovering = true;
            self.cancel_move(id);
            self.get_volume_mut(id).status = None;
            self.update_volume(id, Priority::Urgent, |record| {
                record.epoch = epoch;
                // Commands can add a second version to the one of a transaction.
                record.membership_version = MembershipVersion(record.membership_version.0.max(2 * epoch.0));
                record.handoff_node = None;
                record.requires_full_comparison = true;
            });
        }
    }

    /// Whether snapshots would still contain epochs from the backup. Call it after a commit.
    pub(crate) fn is_store_recovery_pending(&mut self) -> bool {
        self.rollback.is_recovering &= self.writes.count_pending(Priority::Urgent) > 0;
        self.rollback.is_recovering
    }
}
