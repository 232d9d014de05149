//! What a rollout's report reads from its record.

use voldrain_api::{RolloutNodePhase, RolloutState};

use super::{RolloutEntry, RolloutRecord};

impl RolloutRecord {
    pub fn iter_phases(&self) -> impl Iterator<Item = (&RolloutEntry, RolloutNodePhase)> {
        self.entries.iter().map(|entry| (entry, self.get_phase(entry)))
    }

    /// Whether it can affect volumes. Between two maintenance windows it cannot.
    pub fn is_working(&self) -> bool {
        match self.state {
            _ if self.is_finished() => false,
            RolloutState::Rebalancing => true,
            RolloutState::Running if !self.is_runner_missing() => true,
            _ => self.entries.iter().any(|entry| entry.is_in_progress()),
        }
    }
}
