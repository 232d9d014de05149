//! Ends a rollout early, without returning a node to service that its command may still stop.

use voldrain_api::{ApiError, ErrorKind, RolloutNodePhase as Phase, RolloutState};

use super::{Pass, reject_action};
use crate::state::ClusterState;
use crate::{RolloutEntry, RolloutRecord, RolloutStep};

/// Returns why the command of `entry` may still stop its node, with the remedy.
pub(super) fn describe_stop_risk(
    cluster: &ClusterState,
    rollout: &RolloutRecord,
    entry: &RolloutEntry,
) -> Option<&'static str> {
    let node = cluster.nodes.get(&entry.node)?;
    match rollout.get_phase(entry) {
        Phase::Executing => Some("its command is running; wait for its end, or stop it and its runner"),
        Phase::Unresolved | Phase::Restarting => (!node.is_offline()).then_some(
            "its command may still stop it; once neither the command nor its runner can, run `voldrain rollout release`",
        ),
        Phase::Pending
        | Phase::Draining
        | Phase::Ready
        | Phase::Failed
        | Phase::Checking
        | Phase::CatchingUp
        | Phase::Done
        | Phase::Skipped => None,
    }
}

/// Returns what the abort of `rollout` waits for.
pub(crate) fn describe_abort(cluster: &ClusterState, rollout: &RolloutRecord) -> Option<String> {
    let risks = Vec::from_iter(rollout.entries.iter().filter(|_| rollout.is_aborting).filter_map(|entry| {
        Some(format!(
            "{} ({})",
            cluster.get_node_name(entry.node),
            describe_stop_risk(cluster, rollout, entry)?
        ))
    }));
    (!risks.is_empty())
        .then(|| format!("the abort waits for these nodes, which stay retired: {}", risks.join(", ")))
}

impl Pass<'_> {
    /// Removes the label from each node that no command can stop, and aborts the rollout once that is all of them.
    pub(super) fn advance_abort(&mut self, actor: &str, rollout: &mut RolloutRecord) {
        let is_waiting = describe_abort(self.cluster, rollout).is_some();
        for index in 0..rollout.entries.len() {
            let entry = &rollout.entries[index];
            let Some(node) = self.cluster.nodes.get(&entry.node) else { continue };
            let has_label = node.record.drain_labels.contains_key(&rollout.label);
            if !is_waiting || (has_label && describe_stop_risk(self.cluster, rollout, entry).is_none()) {
                self.remove_label(actor, entry.node, &rollout.label);
            }
            if matches!(entry.step, RolloutStep::Draining | RolloutStep::Ready) {
                rollout.entries[index].reset_to(RolloutStep::Pending);
            }
        }
        if !is_waiting {
            rollout.is_aborting = false;
            self.set_rollout_state(Some(actor), rollout, RolloutState::Aborted, None);
        } else if rollout.state != RolloutState::Paused {
            let message = Some("it is being aborted".to_owned());
            self.set_rollout_state(Some(actor), rollout, RolloutState::Paused, message);
        }
    }
}

impl RolloutRecord {
    pub(super) fn check_not_aborting(&self, cluster: &ClusterState) -> Result<(), ApiError> {
        describe_abort(cluster, self).map_or(Ok(()), |description| {
            let message = format!("rollout {} cannot continue: {description}", self.label);
            reject_action(ErrorKind::Conflict, message)
        })
    }
}
