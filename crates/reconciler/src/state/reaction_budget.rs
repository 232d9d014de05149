//! The fleet's budget of automatic reactions, whose size `reactions.rs` sets.

use std::time::Duration;

use voldrain_types::Timestamp;

/// An empty budget is full again after this time.
const REFILL_TIME: Duration = Duration::from_secs(60);

/// A token bucket, kept as the time at which it is full again.
#[derive(Default)]
pub(crate) struct ReactionBudget {
    full_at: Timestamp,
    /// The refill time of one reaction.
    reaction_cost: Duration,
}

impl ReactionBudget {
    pub fn set_capacity(&mut self, reaction_count: u32) {
        self.reaction_cost = REFILL_TIME / reaction_count;
    }

    pub fn is_exhausted(&self, now: Timestamp) -> bool {
        self.full_at >= now + REFILL_TIME
    }

    /// Reactions that did not have to wait count too, but leave no debt.
    pub fn charge_reactions(&mut self, now: Timestamp, count: u32) {
        let full_at = self.full_at.max(now) + self.reaction_cost * count;
        self.full_at = full_at.min(now + REFILL_TIME + self.reaction_cost);
    }
}
