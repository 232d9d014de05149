//! Measures how long conditions on a rollout's nodes have held without interruption.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::{NodeId, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum NodeCondition {
    NotRestarted,
    RestartedDuringCommand,
    OfflineDuringCatchUp,
    SlowCatchUp,
    HostsNotReconnected,
    StopCondition,
    Unavailable,
}

/// A timer runs only while every pass over the rollout asks for it, so none outlives its condition.
#[derive(Default)]
pub(super) struct ConditionTimers {
    previous_pass: BTreeMap<(NodeId, NodeCondition), Timestamp>,
    current_pass: BTreeMap<(NodeId, NodeCondition), Timestamp>,
}

impl ConditionTimers {
    /// Resets the timers that the previous pass did not ask for.
    pub fn start_pass(&mut self) {
        self.previous_pass = std::mem::take(&mut self.current_pass);
    }

    /// Records that `condition` holds for `node` at `now`, and returns for how long it has.
    pub fn measure_duration(&mut self, node: NodeId, condition: NodeCondition, now: Timestamp) -> Duration {
        let since = self.previous_pass.get(&(node, condition)).copied().unwrap_or(now);
        self.current_pass.insert((node, condition), since);
        now - since
    }
}
