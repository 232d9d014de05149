//! Failure detection, from heartbeats, closed streams and what targets report about their members.
//!
//! A wrong verdict costs time and never data. The rules avoid a storm of failovers when the fault
//! is the controller's own: it was paused, has just been elected, or is cut off from many nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_api::NodeState;
use voldrain_types::control::{ControllerMessage, HEARTBEAT_INTERVAL};
use voldrain_types::{FailureReason, MemberHealth, NodeId, Role, Timestamp, VolumeId};

use crate::Reconciler;
use crate::node::{Connection, Liveness, Node};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A check that is this late shows that the controller itself did not run.
const SELF_PAUSE_THRESHOLD: Duration = Duration::from_millis(150);
/// The time that a node has to apply its snapshot, beyond the heartbeat timeout.
const SNAPSHOT_GRACE: Duration = Duration::from_secs(2);
/// Lets the streams of a controller-side fault close together before any of them is judged.
const DISCONNECTION_GRACE: Duration = Duration::from_millis(50);
/// Link failures within this time of a node's return are effects of its absence.
const SETTLING_TIME: Duration = Duration::from_secs(2);
const FAILED_LINK_LIFETIME: Duration = Duration::from_secs(5);
const IMPAIRMENT_DURATION: Duration = Duration::from_secs(10);

pub(crate) struct FailureDetector {
    pub next_check_at: Timestamp,
    next_heartbeat_at: Timestamp,
    /// Until then only a target's report makes a node offline.
    grace_until: Timestamp,
    /// When each (target node, member node) link was first reported failed.
    failed_links: BTreeMap<(NodeId, NodeId), Timestamp>,
    /// When most nodes were last offline.
    last_outage_at: Timestamp,
    pub is_mass_loss: bool,
}

impl FailureDetector {
    pub fn new(now: Timestamp, election_grace: Duration) -> Self {
        Self {
            next_check_at: now,
            next_heartbeat_at: now,
            grace_until: now + election_grace,
            failed_links: BTreeMap::new(),
            last_outage_at: Timestamp::ZERO,
            is_mass_loss: false,
        }
    }
}

fn is_settled(node: &Node, now: Timestamp) -> bool {
    node.is_healthy() && now >= node.liveness_since + SETTLING_TIME
}

impl Reconciler {
    /// Sets the time. The time during which the controller did not run counts against no node.
    pub(crate) fn advance_time(&mut self, now: Timestamp) {
        self.now = self.now.max(now);
        let delay = self.now.saturating_sub(self.detector.next_check_at);
        if delay > SELF_PAUSE_THRESHOLD {
            for node in self.nodes.values_mut() {
                node.last_heartbeat_at += delay;
            }
            if self.detector.grace_until > self.detector.next_check_at {
                self.detector.grace_until += delay;
            }
            self.detector.next_check_at = self.now;
        }
    }

    pub(crate) fn get_unix_time_ms(&self) -> u64 {
        self.config.unix_time_at_origin_ms + self.now.as_millis() as u64
    }

    fn send_heartbeat(&mut self, node: NodeId) {
        self.send_message(node, ControllerMessage::Heartbeat { revision: self.publisher.get_revision() });
    }

    pub(crate) fn run_periodic_checks(&mut self) {
        if self.now < self.detector.next_check_at {
            return;
        }
        self.advance_recovery();
        self.detector.next_check_at = self.now + CHECK_INTERVAL;
        if self.now >= self.detector.next_heartbeat_at {
            self.detector.next_heartbeat_at = self.now + HEARTBEAT_INTERVAL;
            for index in 0..self.node_ids.len() {
                self.send_heartbeat(self.node_ids[index]);
            }
        }
        if self.rollback.is_collecting() {
            return;
        }
        self.run_disk_checks();
        self.check_heartbeats();
        self.check_suspects();
        self.check_failed_links();
        self.retry_waiting_work();
    }

    pub(crate) fn set_liveness(&mut self, id: NodeId, liveness: Liveness) {
        let now = self.now;
        let node = self.get_node_mut(id);
        let previous = std::mem::replace(&mut node.liveness, liveness);
        if previous == liveness {
            return;
        }
        node.liveness_since = now;
        node.is_rebuild_due = false;
        if liveness == Liveness::Online {
            node.reported_unreachable_at = None;
            if self.detector.is_mass_loss && previous != Liveness::Late {
                // Contact is returning, so the other nodes are probably about to follow.
                self.detector.grace_until = now + self.config.election_grace;
            }
        }
        self.publisher.set_online(id, liveness != Liveness::Offline);
        self.mark_node_dirty(id);
        if matches!(liveness, Liveness::Suspect | Liveness::Offline) {
            self.work.record_node_failure();
        }
        if previous == Liveness::Offline {
            self.log_node_event("node-online", id, "heartbeats resumed".into());
        }
    }

    pub(crate) fn handle_admission(&mut self, id: NodeId) {
        self.get_node_mut(id).last_heartbeat_at = self.now + SNAPSHOT_GRACE;
        self.set_liveness(id, Liveness::Online);
    }

    pub(crate) fn handle_disconnection(&mut self, id: NodeId) {
        let now = self.now;
        let node = self.get_node_mut(id);
        node.last_heartbeat_at = node.last_heartbeat_at.min(now);
        if node.is_offline() {
            return;
        }
        if node.is_shutdown_permitted || node.get_state() == NodeState::Retired {
            return self.declare_offline(id, "its stream closed after its retirement");
        }
        self.set_liveness(id, Liveness::Suspect);
        self.detector.next_check_at = self.detector.next_check_at.min(now + DISCONNECTION_GRACE);
        self.check_confirmed_failure(id);
    }

    fn declare_offline(&mut self, id: NodeId, reason: &str) {
        self.set_liveness(id, Liveness::Offline);
        self.log_node_event("node-offline", id, reason.to_owned());
    }

    /// Declares a suspect offline if a target has lost contact with it too.
    fn check_confirmed_failure(&mut self, id: NodeId) {
        let node = &self.nodes[&id];
        let is_confirmed = node.reported_unreachable_at.is_some_and(|time| self.now < time + SETTLING_TIME);
        if node.liveness == Liveness::Suspect && is_confirmed {
            self.declare_offline(id, "neither the controller nor a target can reach it");
        }
    }

    fn check_heartbeats(&mut self) {
        // After a power loss, the first nodes to return must not rebuild the replicas of the others.
        if 2 * self.nodes.values().filter(|node| node.is_offline()).count() > self.nodes.len() {
            self.detector.last_outage_at = self.now;
        }
        for index in 0..self.node_ids.len() {
            let (id, now) = (self.node_ids[index], self.now);
            let node = &self.nodes[&id];
            let silence = now.saturating_sub(node.last_heartbeat_at);
            if node.is_reachable() && silence >= self.config.heartbeat_timeout {
                self.set_liveness(id, Liveness::Suspect);
                self.check_confirmed_failure(id);
            } else if node.liveness == Liveness::Online && silence >= self.config.heartbeat_timeout / 2 {
                self.set_liveness(id, Liveness::Late);
            } else if node.is_offline()
                && !node.is_rebuild_due
                && now >= node.liveness_since.max(self.detector.last_outage_at) + self.config.rebuild_timeout
            {
                self.get_node_mut(id).is_rebuild_due = true;
                self.mark_node_dirty(id);
                let message =
                    format!("offline for {:?}: rebuilding its replicas", self.config.rebuild_timeout);
                self.log_node_event("node-lost", id, message);
            } else if node.impaired_until.is_some_and(|until| now >= until) {
                self.get_node_mut(id).impaired_until = None;
                self.mark_node_dirty(id);
            }
        }
    }

    /// Judges the suspects whose failure no target has confirmed.
    fn check_suspects(&mut self) {
        let mut suspects = Vec::new();
        let (mut online_count, mut missing_count) = (0, 0);
        for node in self.nodes.values() {
            match node.liveness {
                Liveness::Online => online_count += 1,
                Liveness::Late | Liveness::Suspect => missing_count += usize::from(!node.is_retiring()),
                Liveness::Offline => {}
            }
            if node.liveness == Liveness::Suspect {
                suspects.push(node.record.id);
            }
        }
        // More than a third of the fleet at once suggests a fault on the controller's side.
        self.detector.is_mass_loss = missing_count > 1 && 2 * missing_count > online_count;
        if online_count == 0 || self.now < self.detector.grace_until {
            return;
        }
        for id in suspects {
            let node = &self.nodes[&id];
            let silence = self.now.saturating_sub(node.last_heartbeat_at);
            let is_closed = node.connection == Connection::Closed
                && self.now >= node.liveness_since + DISCONNECTION_GRACE;
            // No confirmation can come for a node to which no target has a link.
            let needs_confirmation = self.detector.is_mass_loss
                && !node.is_retiring()
                && (missing_count > online_count || self.is_observed_by_target(node));
            if needs_confirmation {
                if silence >= self.config.mass_loss_timeout {
                    self.declare_offline(id, "no heartbeat within the mass-loss timeout");
                }
            } else if silence >= self.config.heartbeat_timeout {
                self.declare_offline(id, "no heartbeat within the heartbeat timeout");
            } else if is_closed && !self.detector.is_mass_loss && !self.is_observed_by_target(node) {
                self.declare_offline(id, "its stream closed");
            }
        }
    }

    /// Whether a target elsewhere has a link to `node`, and so would report its crash.
    fn is_observed_by_target(&self, node: &Node) -> bool {
        node.volumes.iter().map(|id| &self.volumes[id]).any(|volume| {
            let record = volume.get_record();
            let member = record.find_member(node.record.id);
            self.nodes[&record.target_node].is_reachable()
                && member.is_some_and(|member| member.role != Role::Stale && volume.is_member_ready(member))
        })
    }

    /// Collects the evidence about nodes from a volume's current report.
    pub(crate) fn record_member_failures(&mut self, id: VolumeId) {
        let now = self.now;
        let volume = self.get_volume_mut(id);
        let Some(status) = volume.get_current_status() else { return };
        if volume.failed_since.is_empty()
            && !status.members.iter().any(|member| matches!(member.health, MemberHealth::Failed(_)))
        {
            return;
        }
        let record = volume.stored.record.clone();
        let previous = std::mem::take(&mut volume.failed_since);
        for member in &record.members {
            let volume = self.get_volume_mut(id);
            let MemberHealth::Failed(reason) = volume.get_member_health(member) else { continue };
            let known = previous.iter().find(|(replica, _)| *replica == member.replica);
            volume.failed_since.push(known.copied().unwrap_or((member.replica, now)));
            if known.is_none() {
                let (target, node) =
                    (self.get_node_name(record.target_node), self.get_node_name(member.node));
                tracing::debug!(volume = record.name, target, node, role = ?member.role, ?reason, "a member failed");
            }
            let target = &self.nodes[&record.target_node];
            if !matches!(reason, FailureReason::Unreachable | FailureReason::Timeout)
                || member.node == record.target_node
                || !target.is_healthy()
            {
                continue;
            }
            // A syncing member stalls nothing, and its node may just be busy with its own catch-up.
            if member.role.is_required()
                && is_settled(target, now)
                && is_settled(&self.nodes[&member.node], now)
            {
                self.detector.failed_links.entry((record.target_node, member.node)).or_insert(now);
            }
            self.get_node_mut(member.node).reported_unreachable_at = Some(now);
            self.check_confirmed_failure(member.node);
        }
    }

    /// Finds nodes that send heartbeats although their links to two or more nodes fail. Each failed
    /// link is blamed on one of its ends, starting with the node that explains the most.
    fn check_failed_links(&mut self) {
        let (now, nodes) = (self.now, &self.nodes);
        self.detector.failed_links.retain(|(from, to), &mut since| {
            now < since + FAILED_LINK_LIFETIME
                && [from, to].iter().all(|id| nodes.get(id).is_some_and(|node| is_settled(node, now)))
        });
        let mut neighbors: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for (&(from, to), &since) in &self.detector.failed_links {
            // Without a later heartbeat the node may simply have crashed or frozen.
            if nodes[&from].last_heartbeat_at > since && nodes[&to].last_heartbeat_at > since {
                neighbors.entry(from).or_default().insert(to);
                neighbors.entry(to).or_default().insert(from);
            }
        }
        let limit = self.nodes.len().div_ceil(3);
        let mut impaired_count = self.nodes.values().filter(|node| node.is_impaired()).count();
        while impaired_count < limit
            && let Some((&id, peers)) = neighbors.iter().max_by_key(|(_, peers)| peers.len())
            && peers.len() >= 2
        {
            let message = format!("heartbeats arrive, but its links with {} nodes fail", peers.len());
            neighbors.remove(&id);
            for peers in neighbors.values_mut() {
                peers.remove(&id);
            }
            impaired_count += 1;
            self.get_node_mut(id).impaired_until = Some(now + IMPAIRMENT_DURATION);
            self.mark_node_dirty(id);
            self.log_node_event("node-impaired", id, message);
        }
    }
}
