//! The conditions that keep a rollout from restarting a node.

use std::time::Duration;

use voldrain_api::{ApiError, ErrorKind, NodeState, RolloutState};
use voldrain_types::NodeId;

use super::timers::NodeCondition;
use super::{RolloutRecord, RolloutStep, reject_action};
use crate::Reconciler;

/// A hazard keeps commands and waves from starting at once, and fails the rollout after this long. A shorter
/// one may be a certificate and its key that are being replaced one after the other.
const HAZARD_TIMEOUT: Duration = Duration::from_secs(3);

impl Reconciler {
    /// Returns why the rollout must not go on because of node `id`, whichever its step, until an operator has acted.
    pub(super) fn find_hazard(&self, id: NodeId) -> Option<String> {
        self.describe_refused_disk(id).or_else(|| self.describe_expired_node(id))
    }

    /// Returns whether any node has a hazard, and fails a running rollout whose hazard persists.
    pub(super) fn check_hazards(&mut self, rollout: &mut RolloutRecord) -> bool {
        let hazards: Vec<(NodeId, String)> = self.iter_hazards(rollout).collect();
        for (node, hazard) in &hazards {
            let duration =
                self.rollout_progress.timers.measure_duration(*node, NodeCondition::Hazard, self.now);
            if duration >= HAZARD_TIMEOUT && rollout.state == RolloutState::Running {
                self.set_rollout_state(None, rollout, RolloutState::Failed, Some(hazard.clone()));
            }
        }
        !hazards.is_empty()
    }

    fn iter_hazards<'a>(&'a self, rollout: &'a RolloutRecord) -> impl Iterator<Item = (NodeId, String)> {
        let next_wave = rollout.find_next_wave();
        rollout.entries.iter().filter(|entry| self.nodes.contains_key(&entry.node)).filter_map(move |entry| {
            let is_due = match entry.step {
                RolloutStep::Skipped => return None,
                RolloutStep::Pending => Some(entry.wave) == next_wave,
                RolloutStep::Draining | RolloutStep::Ready => true,
                _ => false,
            };
            let rejoin_risk = is_due.then(|| self.describe_rejoin_risk(entry.node)).flatten();
            Some((entry.node, rejoin_risk.or_else(|| self.find_hazard(entry.node))?))
        })
    }

    /// Refuses the start of a command unless the node can be restarted now.
    pub(super) fn check_command_may_start(
        &self,
        rollout: &RolloutRecord,
        id: NodeId,
    ) -> Result<(), ApiError> {
        let node = &self.nodes[&id];
        let name = &node.record.name;
        let mut volumes = node.volumes.iter().map(|id| &self.volumes[id]);
        let message = if !node.record.is_retiring_for(&rollout.label)
            || node.get_state() != NodeState::Retired
        {
            format!("node {name} is no longer retired")
        } else if let Some(volume) = volumes.find(|volume| volume.is_restoring()) {
            format!("volume {} is being restored, and may copy from node {name}", volume.get_record().name)
        } else if let Some((_, hazard)) = self.iter_hazards(rollout).next() {
            hazard
        } else {
            return Ok(());
        };
        reject_action(ErrorKind::Unsafe, message)
    }
}
