//! Drains and retirements. The only stored intent is a label on the node. Every later step follows from the
//! records and reports, so a new leader continues a drain without knowing how far it had come.
//!
//! 1. The `drain` command, a rollout or a SIGTERM changes the node's record, in this file.
//!    `ClusterState::update_node` marks the node's volumes dirty, and extends the wave.
//! 2. `Moves::reconcile_volume` puts each target that has a destination into `MoveState::AwaitingPlan`. For the
//!    others, `Membership::reconcile_volume` builds a replica first.
//! 3. Once the wave is complete, `Moves::plan_wave` chooses all destinations together.
//! 4. `Moves::reconcile_volume` has each destination prepare, and queues the move when it has.
//! 5. `Moves::start_switchovers` gives queued moves their epochs, as the pacer allows.
//! 6. `ClusterState::start_transaction` writes them, and `finish_transaction` publishes them to the nodes.
//! 7. The new target reports that it serves. `ClusterState::refresh_volume` removes the volume from the node's
//!    pending moves, and without any the node is `drained`.
//! 8. For a retirement, `Membership::reconcile_volume` adds the deltas that `redundancy` asks for, and makes the
//!    node's replicas stale. Once their targets have reported that, the node is `retired`.
//! 9. After a SIGTERM, `find_shutdown_reason` then lets the process exit.
//!
//! A retirement belongs to the label that asked for it, and outlasts restarts. That of a SIGTERM belongs to the
//! process, and ends at the restart.

pub(crate) mod blockers;
pub(crate) mod dry_run;

use voldrain_api::NodeState;
use voldrain_types::NodeId;

use self::blockers::is_drain_blocked;
use crate::state::{ClusterState, Node};
use crate::{LabelDetails, RecordKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelKind {
    Cordon,
    Drain,
    Retire,
}

/// `actor` is logged, and differs from the label's owner when a rollout acts for its runner.
pub fn add_label(
    cluster: &mut ClusterState,
    actor: &str,
    id: NodeId,
    label: &str,
    kind: LabelKind,
    mut details: LabelDetails,
) {
    let node = &cluster.nodes[&id];
    details.crashed_run =
        (node.is_offline() && !node.record.is_shutdown_requested).then_some(node.record.run);
    let reason = details.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    let is_changed = cluster.update_node(id, |record| {
        if kind == LabelKind::Cordon {
            record.cordon_labels.insert(label.to_owned());
        } else {
            record.drain_labels.entry(label.to_owned()).or_default().is_retiring |= kind == LabelKind::Retire;
        }
        record.merge_label_details(label, details);
    });
    cluster.reaffirm_node(id, |record| record.label_revisions.entry(label.to_owned()).or_default());
    let (event_kind, action) = match kind {
        LabelKind::Cordon => ("cordon", "cordoned"),
        LabelKind::Drain => ("drain", "draining"),
        LabelKind::Retire => ("drain", "draining and retiring"),
    };
    if is_changed {
        let message = format!("{action} with label {label}{reason}");
        cluster.log_event(event_kind, Some(actor), Some(id), None, message);
    }
}

pub fn remove_label(cluster: &mut ClusterState, actor: &str, id: NodeId, label: &str) {
    if cluster.nodes[&id].record.is_retiring_for(label) {
        cluster.observe_node(id).released_at = cluster.now;
    }
    let is_changed = cluster.update_node(id, |record| {
        record.cordon_labels.remove(label);
        record.drain_labels.remove(label);
        record.label_details.remove(label);
    });
    cluster.reaffirm_node(id, |record| record.label_revisions.entry(label.to_owned()).or_default());
    if is_changed {
        cluster.log_event("uncordon", Some(actor), Some(id), None, format!("removed label {label}"));
    }
}

/// Ends the retirement that `label` asked for, and keeps its drain.
pub fn release_retirement(cluster: &mut ClusterState, actor: &str, id: NodeId, label: &str) {
    if cluster.nodes[&id].record.is_retiring_for(label) {
        cluster.update_node(id, |record| {
            record.drain_labels.entry(label.to_owned()).or_default().is_retiring = false;
        });
        cluster.log_event(
            "drain",
            Some(actor),
            Some(id),
            None,
            format!("label {label} no longer retires the node"),
        );
    }
}

/// Handles a node's SIGTERM.
pub fn request_shutdown(cluster: &mut ClusterState, id: NodeId) {
    // A repeated request follows a lost stream, which may have lost the permission too.
    cluster.observe_node(id).is_shutdown_permitted = false;
    cluster.work.changed_nodes.insert(id);
    if cluster.update_node(id, |record| record.is_shutdown_requested = true) {
        cluster.log_node_event("shutdown-requested", id, "draining and retiring this run".into());
    }
}

pub fn is_awaiting_shutdown(node: &Node) -> bool {
    node.record.is_shutdown_requested && !node.observed.is_shutdown_permitted && node.is_reachable()
}

/// Returns why `node` may exit now: it is retired, or waiting cannot retire it.
pub fn find_shutdown_reason(cluster: &ClusterState, node: &Node) -> Option<&'static str> {
    if !is_awaiting_shutdown(node) {
        None
    } else if cluster.nodes.values().all(|other| other.record.is_shutdown_requested || other.is_offline()) {
        Some("all nodes are stopping")
    } else if cluster.writes.is_pending(RecordKey::Node(node.record.id))
        || !node.uncommitted_deletions.is_empty()
    {
        None
    } else if node.get_state() == NodeState::Retired {
        Some("it is retired")
    } else {
        (cluster.is_wave_complete() && is_drain_blocked(cluster, node))
            .then_some("its remaining volumes cannot leave it")
    }
}
