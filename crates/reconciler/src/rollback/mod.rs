//! Continues from a control store that was restored from a backup, without serving old data.
//!
//! A leader learns of a rollback from its driver, which examines the database, or from a node that has seen
//! a revision which this history skipped. It then recovers by itself:
//! 1. One transaction makes every volume *unconfirmed*, and moves all counters past the lost history.
//! 2. Nodes send their inventories, and the store adopts each record that is newer than its own.
//! 3. Each volume gets a new epoch once its members have confirmed its record, whatever other nodes are
//!    missing. If one of them has restarted, or has lost its record or its replica, the volume waits for
//!    every node instead.
//!
//! Invariants:
//! - The leader makes no decision about an unconfirmed volume. A running target keeps serving it, which
//!   needs every required member and no store.
//! - No snapshot replaces a node's record before the store has committed that record or a newer one.
//! - A recovery orders no deletion.
//!
//! `guard` owns the state and the rule. The other files apply its results to the reconciler's records.

mod adoption;
mod confirmation;
mod guard;
mod history;

use std::sync::Arc;

use rand::Rng;
use voldrain_api::{ApiError, ErrorKind, RecoverStoreRequest};
use voldrain_nvme::server::MAX_CONTROLLER_ID;
use voldrain_types::control::{ControllerMessage, Hello};
use voldrain_types::{Epoch, NodeId, StoreRevision, VolumeId};

pub(crate) use self::guard::RollbackGuard;
use self::guard::{CONNECTION_TIMEOUT, ConnectionWait, Phase, Reports};
pub use self::history::{SkippedRange, StoreHistory, StoreOrigin, StoreRecovery};
use crate::commit::Priority;
use crate::host::MAX_NSID;
use crate::liveness::FailureDetector;
use crate::node::Node;
use crate::{Command, Reconciler, RecordKey, StreamId};

/// If the clock is behind, counters advance this far at an election, and at a recovery.
const ELECTION_MARGIN: u64 = 1 << 16;
const RECOVERY_MARGIN: u64 = 1 << 20;
const NODE_MARGIN: u32 = 1 << 11;
const HOST_MARGIN: u32 = 1 << 20;

impl Reconciler {
    /// Separates this leader's revisions from those of any lost history. Call it once the records are loaded.
    pub(crate) fn start_tenure(&mut self) {
        if self.cluster.revision == StoreRevision::default() && !self.cluster.history.is_restored {
            return;
        }
        self.skip_counters(self.cluster.revision.0 + ELECTION_MARGIN);
        let is_recovering = !self.rollback.unconfirmed_volumes.is_empty();
        self.nodes.values_mut().for_each(|node| node.is_awaited_by_recovery = is_recovering);
        if self.cluster.history.is_restored {
            self.start_recovery("it is a backup or a copy".to_owned(), 0);
        } else if !self.volumes.is_empty() {
            self.rollback.phase = Phase::Listening(ConnectionWait::default());
        }
    }

    /// No leader allocates a revision, volume or replica each microsecond, so the time exceeds them all.
    fn skip_counters(&mut self, min_revision: u64) {
        let unix_time_us = self.get_unix_time_ms() * 1000;
        let (cluster, next) = (&mut self.cluster, min_revision.max(unix_time_us));
        let (first, last) = (cluster.revision.next(), StoreRevision(next - 1));
        cluster.history.add_skipped_range(SkippedRange { first, last, may_diverge: true });
        cluster.revision = StoreRevision(next);
        cluster.last_volume.0 = next.max(cluster.last_volume.0 + ELECTION_MARGIN);
        cluster.last_replica.0 = next.max(cluster.last_replica.0 + ELECTION_MARGIN);
    }

    /// Gives a volume's record the current revision. An unconfirmed one keeps that of its own history.
    pub(crate) fn stamp_revision(&mut self, key: RecordKey) {
        if let RecordKey::Volume(id) = key
            && let Some(volume) = self.volumes.get_mut(&id).filter(|_| !self.rollback.is_unconfirmed(id))
        {
            Arc::make_mut(&mut volume.stored.record).revision = self.cluster.revision;
        }
    }

    /// `highest_seen` is a revision or an epoch of the lost history.
    fn start_recovery(&mut self, evidence: String, highest_seen: u64) {
        tracing::warn!("the control store was rolled back: {evidence}");
        // An unconfirmed record keeps its revision when it is committed, so queued changes get theirs now.
        self.cluster.revision = self.cluster.revision.next();
        for key in self.writes.list_pending(|key| matches!(key, RecordKey::Volume(_))) {
            self.stamp_revision(key);
        }
        self.skip_counters(self.cluster.revision.0.max(highest_seen) + RECOVERY_MARGIN);
        let latest_change = self.volumes.values().map(|volume| volume.get_record().revision).max();
        let cluster = &mut self.cluster;
        for range in &mut cluster.history.skipped_ranges {
            range.may_diverge &= latest_change.is_some_and(|revision| revision > range.last);
        }
        let previous = cluster.history.recovery;
        cluster.history.is_restored = false;
        cluster.history.recovery = Some(StoreRecovery {
            first_revision: cluster.revision,
            last_node: previous.map_or(cluster.last_node, |recovery| recovery.last_node),
            last_host: previous.map_or(cluster.last_host, |recovery| recovery.last_host),
            is_proven: highest_seen > 0,
        });
        // These have only 32 bits, so a random step separates two recoveries from one backup. A node's NVMe
        // controller identifier is its own modulo `MAX_CONTROLLER_ID`, and must stay unique too.
        cluster.last_node.0 += NODE_MARGIN + MAX_CONTROLLER_ID * self.rng.random_range(0..256);
        cluster.last_host.0 += self.rng.random_range(HOST_MARGIN..16 * HOST_MARGIN);
        for (&id, host) in &mut self.hosts {
            // A host may still hold a namespace identifier of the lost history. They are allocated in a cycle.
            host.record.last_nsid =
                (host.record.last_nsid + self.rng.random_range(MAX_NSID / 4..MAX_NSID / 2)) % MAX_NSID;
            self.writes.enqueue(RecordKey::Host(id), Priority::Planned);
        }

        let reason = format!("the control store was rolled back: {evidence}");
        for stream in Vec::from_iter(self.streams.keys().copied()) {
            self.refuse_stream(stream, reason.clone());
        }
        self.nodes
            .values_mut()
            .for_each(|node| (node.has_reported, node.is_awaited_by_recovery) = (false, true));
        self.rollback.recorded_replicas.clear();
        for id in Vec::from_iter(self.volumes.keys().copied()) {
            self.rollback.unconfirmed_volumes.insert(id);
            self.cancel_move(id);
            let volume = self.get_volume_mut(id);
            (volume.status, volume.replicas) = (None, Default::default());
            self.mark_dirty(id);
        }
        if !self.rollback.is_collecting() {
            self.rollback.phase = Phase::Collecting(ConnectionWait::default(), Reports::default());
        }
        self.rollback.evidence = Some(evidence);
        self.writes.request_confirmation();
        self.log_event("store-rollback", None, None, None, reason);
    }

    /// Detects a rollback from a node of this cluster, and adopts its peers. Returns whether the node has
    /// seen a lost revision, or why it must connect again.
    pub(crate) fn check_node_history(&mut self, hello: &Hello) -> Result<bool, String> {
        if hello.cluster.is_some_and(|cluster| cluster != self.cluster.id) {
            return Ok(false);
        }
        let (name, revision) = (&hello.name, hello.seen_revision);
        let history = &mut self.cluster.history;
        let is_lost = revision > self.cluster.revision || history.find_skipped_range(revision).is_some();
        if is_lost && !history.is_before_recovery(revision) {
            self.start_recovery(format!("{name} has seen revision {revision}, which it lacks"), revision.0);
        } else if let Some(recovery) = &mut history.recovery {
            recovery.is_proven |= is_lost;
        }
        let inventory = hello.inventory.as_deref();
        let lost_inventory = inventory.filter(|inventory| self.is_from_lost_history(inventory));
        let guard = &mut self.rollback;
        let needs_inventory = is_lost || guard.is_collecting() || !guard.unconfirmed_volumes.is_empty();
        if needs_inventory && inventory.is_none() {
            return Err("the control store was restored, and the controller needs the inventory".to_owned());
        }
        match &mut guard.phase {
            Phase::Collecting(wait, reports) => {
                wait.record_node(name, self.now);
                reports.add_inventory(name, inventory.expect("checked above"), lost_inventory.is_some());
                return Err("the control store was restored, and other nodes are still reporting".to_owned());
            }
            Phase::Listening(wait) => {
                wait.record_node(name, self.now);
                wait.restarted_names.extend((!hello.has_snapshot).then(|| name.clone()));
            }
            Phase::Admitting { .. } | Phase::Running => {}
        }
        if let Some(inventory) = lost_inventory {
            if !self.list_pending_node_deletions().is_empty() {
                return Err("the removal of a node is not committed yet; the node must connect again".into());
            }
            self.adopt_nodes(&inventory.peers);
        }
        Ok(is_lost)
    }

    /// Detects a rollback from the `epoch` that a replica or a target reports. Returns whether it did.
    pub(crate) fn check_reported_epoch(&mut self, node: NodeId, volume: VolumeId, epoch: Epoch) -> bool {
        let Some(record) = self.volumes.get(&volume).map(|volume| volume.get_record()) else { return false };
        let is_expected =
            self.rollback.is_unconfirmed(volume) && epoch.0 <= self.cluster.history.get_counter_floor();
        if epoch <= record.epoch || is_expected {
            return false;
        }
        let node = self.get_node_name(node);
        let evidence = format!(
            "{node} has seen epoch {epoch} of volume {}, and it has epoch {}",
            record.name, record.epoch
        );
        self.start_recovery(evidence, epoch.0);
        true
    }

    /// Ends the waits for nodes, and continues the volumes that needed every node.
    pub(crate) fn advance_recovery(&mut self) {
        if let Phase::Listening(wait) = &self.rollback.phase
            && (wait.has_expired(self.now)
                || self.nodes.values().all(|node| wait.has_node(&node.record.name)))
        {
            self.rollback.phase = Phase::Admitting { deadline: self.now + CONNECTION_TIMEOUT };
            self.admit_joining_nodes();
        }
        let is_report_due = |node: &Node| !node.has_reported && node.connection.get_stream().is_some();
        match std::mem::replace(&mut self.rollback.phase, Phase::Running) {
            Phase::Admitting { deadline }
                if self.now >= deadline || !self.nodes.values().any(is_report_due) =>
            {
                let silent_nodes = self.node_ids.iter().copied().filter(|id| !self.nodes[id].has_reported);
                Vec::from_iter(silent_nodes).into_iter().for_each(|id| self.mark_node_dirty(id));
            }
            // The store must not hold an adopted node beside a deleted one of the same name.
            Phase::Collecting(wait, reports)
                if wait.has_expired(self.now) && self.list_pending_node_deletions().is_empty() =>
            {
                self.adopt_reports(reports);
                // The refusals have made every node look silent.
                self.detector = FailureDetector::new(self.now, self.config.election_grace);
            }
            Phase::Running => self.confirm_volumes_by_all_nodes(),
            phase => self.rollback.phase = phase,
        }
    }

    /// Marks the unconfirmed records in a message that is about to be sent on `stream`, and removes those
    /// that the node must not receive.
    pub(crate) fn withhold_assignments(&self, stream: StreamId, message: &mut ControllerMessage) {
        if let ControllerMessage::Snapshot { update, .. } | ControllerMessage::Update(update) = message
            && let Some(recovery) = self.cluster.history.recovery
        {
            update.recovery_revision = Some(recovery.first_revision);
            // A node whose stream is closed has no confirmation either.
            let node = self.streams.get(&stream).copied();
            self.rollback.withhold_assignments(node, update, &self.cluster.history);
        }
    }

    /// Returns what the recovery from a rollback still waits for.
    pub(crate) fn describe_rollback(&self) -> Option<String> {
        let cause = self.rollback.evidence.as_ref().map(|evidence| format!(" ({evidence})"));
        let prefix = format!("the control store was rolled back{}", cause.unwrap_or_default());
        let unconfirmed_volumes = &self.rollback.unconfirmed_volumes;
        if let Phase::Collecting(_, reports) = &self.rollback.phase {
            return Some(format!(
                "{prefix}, and {} nodes have reported their volumes",
                reports.inventories.len()
            ));
        }
        let volume = &self.volumes[unconfirmed_volumes.first()?];
        Some(format!(
            "{prefix}, and {} volumes wait for nodes to confirm their records, such as {}: {}",
            unconfirmed_volumes.len(),
            volume.get_record().name,
            self.describe_missing_confirmation(volume)
        ))
    }

    /// Refuses a command while the records that it reads or changes may still be replaced.
    pub(crate) fn check_records_confirmed(&self, command: &Command) -> Result<(), ApiError> {
        match command {
            Command::RecoverStore(_) => Ok(()),
            _ if self.rollback.is_collecting() => self.check_nodes_collected(),
            Command::Apply(request) => {
                request.volumes.iter().try_for_each(|spec| self.check_volume_confirmed(&spec.name))
            }
            Command::Grow { volume, .. }
            | Command::Attach { volume, .. }
            | Command::Detach { volume, .. }
            | Command::Move { volume, .. } => self.check_volume_confirmed(volume),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_nodes_collected(&self) -> Result<(), ApiError> {
        let description = self.rollback.is_collecting().then(|| self.describe_rollback()).flatten();
        description.map_or(Ok(()), |message| Err(ApiError::new(ErrorKind::Unavailable, message)))
    }

    /// Whether the records may not show what the node holds.
    pub(crate) fn is_node_unconfirmed(&self, node: &Node) -> bool {
        let is_unconfirmed = |id: &VolumeId| self.rollback.is_unconfirmed(*id);
        self.rollback.is_collecting()
            || self.rollback.is_listening() && !node.has_reported
            || !self.rollback.unconfirmed_volumes.is_empty()
                && (!node.has_reported || node.volumes.iter().any(is_unconfirmed))
    }

    /// The operator's word on a store that the leader cannot judge.
    pub(crate) fn recover_store(
        &mut self,
        actor: &str,
        request: &RecoverStoreRequest,
    ) -> Result<(), ApiError> {
        if request.accept_rollback == request.assume_current {
            return Err(ApiError::new(
                ErrorKind::Unsafe,
                "exactly one of accept_rollback and assume_current must be true: the first makes each volume \
                 wait for its members, and the second serves old data if the store is a backup",
            ));
        }
        if request.assume_current {
            return self.assume_store_current(actor);
        }
        if self.rollback.evidence.is_none() && self.rollback.unconfirmed_volumes.is_empty() {
            self.start_recovery(format!("{actor} has declared it a backup"), 0);
        }
        Ok(())
    }
}
