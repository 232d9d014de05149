//! Keeps a new leader from using a store that may be a backup, until the nodes attest that it is current.
//!
//! A node that has been out of contact since a backup cannot tell it from the current store. Until the
//! store is attested the leader therefore changes no record and sends no snapshot. Any of these attests it:
//! - A running node had a heartbeat from a leader shortly before this one loaded the store.
//! - Every node with a required member has connected. A volume changes only through one of those.
//! - Too few nodes are missing to have carried on without the others.
//! - The operator's override.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::control::Hello;
use voldrain_types::{NodeId, Timestamp};

use crate::Reconciler;
use crate::liveness::FailureDetector;

/// Longer than an election, and shorter than stopping the controllers and restoring a backup.
pub const RECENT_CONTACT_DURATION: Duration = Duration::from_secs(30);
/// One node in this many may be missing. One always may, because a write needs two copies.
const MISSING_NODE_RATIO: usize = 10;

/// A node that has given no evidence about the store.
struct MissingNode {
    has_required_member: bool,
    /// It has connected with an empty data directory, so waiting for it is of no use.
    is_empty: bool,
}

/// Exists until the store is attested.
pub(crate) struct PendingAttestation {
    loaded_at_ms: u64,
    log_at: Option<Timestamp>,
    missing_nodes: BTreeMap<NodeId, MissingNode>,
}

impl Reconciler {
    pub(crate) fn get_unix_time_ms(&self) -> u64 {
        self.config.unix_time_at_origin_ms + self.now.as_millis() as u64
    }

    /// Whether snapshots wait for the `Hello` of further nodes.
    pub fn is_attestation_pending(&self) -> bool {
        self.pending_attestation.is_some()
    }

    /// Whether records may be committed and sent to nodes.
    pub(crate) fn is_store_trusted(&self) -> bool {
        self.pending_attestation.is_none() && !self.rollback.is_detected()
    }

    pub(crate) fn start_attestation(&mut self) {
        let missing_nodes = self.nodes.iter().map(|(&id, node)| {
            let mut members =
                node.volumes.iter().filter_map(|volume| self.volumes[volume].get_record().find_member(id));
            (
                id,
                MissingNode {
                    has_required_member: members.any(|member| member.role.is_required()),
                    is_empty: false,
                },
            )
        });
        let pending = PendingAttestation {
            loaded_at_ms: self.get_unix_time_ms(),
            log_at: Some(self.now + self.config.election_grace),
            missing_nodes: missing_nodes.collect(),
        };
        self.pending_attestation = Some(pending).filter(|_| !self.volumes.is_empty());
    }

    /// Counts the `Hello` of a registered node that has seen no later revision than the store's.
    pub(crate) fn record_attestation(&mut self, id: NodeId, hello: &Hello) {
        let Some(pending) = &mut self.pending_attestation else { return };
        let contact_age_ms = hello.last_heartbeat_ms.map(|time_ms| pending.loaded_at_ms.abs_diff(time_ms));
        if contact_age_ms.is_some_and(|age_ms| Duration::from_millis(age_ms) <= RECENT_CONTACT_DURATION) {
            self.pending_attestation = None;
            return;
        }
        let missing_nodes = &mut pending.missing_nodes;
        if hello.cluster.is_some() {
            missing_nodes.remove(&id);
        } else if let Some(node) = missing_nodes.get_mut(&id) {
            node.is_empty = true;
        }
        if missing_nodes.len() <= (self.nodes.len() / MISSING_NODE_RATIO).max(1)
            || missing_nodes.values().all(|node| !node.has_required_member)
            || missing_nodes.values().all(|node| node.is_empty)
        {
            self.finish_attestation();
        }
    }

    fn finish_attestation(&mut self) {
        self.pending_attestation = None;
        // The other nodes are probably starting too.
        self.detector = FailureDetector::new(self.now, self.config.election_grace);
    }

    /// The operator's override. Does nothing if the store is attested.
    pub(crate) fn assume_store_current(&mut self, actor: &str) {
        if self.pending_attestation.is_some() {
            let message = format!("the store is assumed current without {}", self.describe_missing_nodes());
            self.log_event("store-assumed-current", Some(actor), None, None, message);
            self.finish_attestation();
        }
    }

    fn describe_missing_nodes(&self) -> String {
        let is_awaited = |id: &NodeId| {
            let node = self.pending_attestation.as_ref().and_then(|pending| pending.missing_nodes.get(id));
            node.is_some_and(|node| !node.is_empty)
        };
        self.abbreviate_node_names(self.node_names.values().copied().filter(is_awaited))
    }

    /// Logs once that the attestation takes longer than nodes need to find a new leader.
    pub(crate) fn log_pending_attestation(&mut self) {
        let log_at = self
            .pending_attestation
            .as_mut()
            .and_then(|pending| pending.log_at.take_if(|time| *time <= self.now));
        if let Some(description) = log_at.and_then(|_| self.describe_attestation()) {
            tracing::warn!("{description}");
        }
    }

    /// Returns what the leader waits for, unless the store is attested.
    pub(crate) fn describe_attestation(&self) -> Option<String> {
        self.pending_attestation.as_ref()?;
        Some(format!(
            "the controller waits for {} to show that the control store is current; start those nodes, or run \
             `voldrain recover store` with --assume-current if the store was not restored from a backup, and \
             with --accept-rollback if it was",
            self.describe_missing_nodes()
        ))
    }
}
