//! A large fleet always has a few degraded or slow nodes. A rollout goes on beside them, as long as they are running
//! and too few to suggest that the patch is their cause. Each wave must still be able to retire without them.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_types::NodeId;

use super::Pass;
use super::gate::{Gate, describe_node_fault, is_node_out_of_service};
use super::timers::NodeCondition;
use crate::state::Node;
use crate::{RolloutEntry, RolloutRecord, RolloutStep};

/// By default one node in this many is tolerated.
const TOLERATED_NODE_DIVISOR: usize = 50;
/// By default none is if more than one restarted node in this many is affected.
const TOLERATED_RESTARTED_NODE_DIVISOR: usize = 10;
/// How long a wave waits for a node's catch-up after most of its nodes are done.
const SLOW_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

fn is_running(node: &Node) -> bool {
    node.is_reachable() && !node.record.is_shutdown_requested
}

impl Gate<'_> {
    /// Whether later waves have stopped waiting for the catch-up of `entry`, whose node keeps the rollout's label.
    pub(super) fn is_catching_up_late(&self, rollout: &RolloutRecord, entry: &RolloutEntry) -> bool {
        let node = self.cluster.nodes.get(&entry.node);
        entry.is_deferred && node.is_some_and(|node| node.record.drain_labels.contains_key(&rollout.label))
    }

    /// Returns the running nodes that are degraded, slow or late with their catch-up, and that no operator knows about.
    fn list_unhealthy_nodes(&self, rollout: &RolloutRecord) -> BTreeSet<NodeId> {
        let restarted = rollout.entries.iter().filter(|entry| entry.step != RolloutStep::Pending);
        let restarted = BTreeSet::from_iter(restarted.map(|entry| entry.node));
        let faulty = self.cluster.nodes.values().filter(|node| {
            // A mere symptom holds no wave unless its node was restarted, and a noisy fleet has many.
            (!node.is_healthy() || restarted.contains(&node.record.id))
                && is_running(node)
                && !is_node_out_of_service(node)
                && !rollout.baseline.unhealthy_nodes.contains(&node.record.id)
                && describe_node_fault(node).is_some()
        });
        let late = rollout.entries.iter().filter(|entry| self.is_catching_up_late(rollout, entry));
        faulty.map(|node| node.record.id).chain(late.map(|entry| entry.node)).collect()
    }

    fn can_tolerate(&self, rollout: &RolloutRecord, nodes: &BTreeSet<NodeId>) -> bool {
        if let Some(max_count) = rollout.settings.max_unhealthy_nodes {
            return nodes.len() as u64 <= max_count;
        }
        let entries = rollout.entries.iter();
        let restarted =
            entries.filter(|entry| matches!(entry.step, RolloutStep::CatchingUp | RolloutStep::Done));
        let affected_count = restarted.clone().filter(|entry| nodes.contains(&entry.node)).count();
        nodes.len() <= self.cluster.nodes.len() / TOLERATED_NODE_DIVISOR
            && affected_count <= restarted.count() / TOLERATED_RESTARTED_NODE_DIVISOR
    }

    /// Returns the unhealthy nodes that hold no wave, which are all of them or none.
    pub(super) fn list_tolerated_nodes(&self, rollout: &RolloutRecord) -> BTreeSet<NodeId> {
        let nodes = self.list_unhealthy_nodes(rollout);
        if self.can_tolerate(rollout, &nodes) { nodes } else { BTreeSet::new() }
    }
}

impl Pass<'_> {
    /// Lets later waves start beside a running node that catches up far more slowly than the rest of its wave, or that
    /// is degraded. It keeps the rollout's label, and so gets no target.
    pub(super) fn defer_slow_catch_up(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let entry = &rollout.entries[index];
        let (id, node) = (entry.node, &self.cluster.nodes[&entry.node]);
        if entry.step != RolloutStep::CatchingUp {
            return;
        } else if entry.is_deferred {
            // A node that stops again may not boot the patch.
            rollout.entries[index].is_deferred =
                is_running(node) || !self.get_gate().is_catching_up_late(rollout, entry);
            return;
        }
        let wave = rollout.entries.iter().filter(|other| other.wave == entry.wave);
        let done_count = wave.clone().filter(|other| other.step == RolloutStep::Done).count();
        if !is_running(node)
            || !node.record.drain_labels.contains_key(&rollout.label)
            || (2 * done_count < wave.count() && !node.is_degraded())
            || self.progress.timers.measure_duration(id, NodeCondition::SlowCatchUp, self.cluster.now)
                < SLOW_CATCH_UP_TIMEOUT
        {
            return;
        }
        let mut nodes = self.get_gate().list_unhealthy_nodes(rollout);
        nodes.insert(id);
        if self.get_gate().can_tolerate(rollout, &nodes) {
            rollout.entries[index].is_deferred = true;
            self.log(None, Some(id), format!("rollout {} goes on while the node catches up", rollout.label));
        }
    }
}
