//! Checks that a node which was reported retired stays safe to power off until its label is removed.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{NodeState, Role, VolumeQuery};

use crate::World;
use crate::process::get_node_name;

/// Shorter than a change of roles, which takes a transaction and a report.
const CHECK_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct RetirementCheck {
    /// The indexes of the nodes that were reported retired under a confirmed label.
    pub retired_nodes: BTreeSet<usize>,
    next_check_at: Duration,
}

impl World {
    /// Returns the reasons for which `drain --retire` waits for `node`, or `None` if it is complete.
    pub fn list_retirement_blockers(&self, node: usize) -> Option<Vec<String>> {
        let condition = voldrain_api::Condition::NodesDrained {
            nodes: vec![crate::process::get_node_name(node)],
            retire: true,
        };
        let result = self.get_reconciler()?.check_condition(&condition).expect("the node exists");
        (!result.satisfied).then(|| result.blockers.into_iter().map(|blocker| blocker.reason).collect())
    }

    pub(crate) fn observe_retirements(&mut self) {
        if self.environment.now < self.retirements.next_check_at {
            return;
        }
        self.retirements.next_check_at = self.environment.now + CHECK_INTERVAL;
        let mut retired_nodes = std::mem::take(&mut self.retirements.retired_nodes);
        let violation = self.find_retirement_violation(&mut retired_nodes);
        self.retirements.retired_nodes = retired_nodes;
        self.environment.monitor.require(violation.is_none(), || violation.unwrap_or_default());
    }

    /// Adds the nodes that are retired now to `retired_nodes`, and checks those that were before.
    fn find_retirement_violation(&self, retired_nodes: &mut BTreeSet<usize>) -> Option<String> {
        let reconciler = self.get_reconciler()?;
        for (&index, (id, _)) in self.label_commands.iter().filter(|(_, (_, is_labelled))| *is_labelled) {
            let Ok(node) = reconciler.get_node(&get_node_name(index)) else { continue };
            let is_confirmed = matches!(self.environment.command_results.get(id), Some(Ok(_)));
            if is_confirmed && node.state == NodeState::Retired && !node.retire_labels.is_empty() {
                retired_nodes.insert(index);
            } else if retired_nodes.contains(&index) {
                // A new leader reports the node as drained until the targets have reported to it.
                let query = VolumeQuery { node: Some(node.name.clone()), ..VolumeQuery::default() };
                let mut volumes = reconciler.iter_volumes(&query).expect("the node exists");
                let using = volumes.find(|volume| {
                    volume
                        .replicas
                        .iter()
                        .any(|replica| replica.node == node.name && replica.role != Role::Stale)
                });
                if using.is_some() || node.retire_labels.is_empty() {
                    return Some(format!(
                        "P5: the retirement of {node:?} has ended before its label: {using:?}"
                    ));
                }
            }
        }
        None
    }
}
