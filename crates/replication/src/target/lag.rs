//! How far acknowledgements may run ahead of a demoted member, and how that member gets its entries.
//!
//! The lag grows only while the member has stalled. Once it makes progress, three writes are acknowledged for every four
//! that it stores, so the lag shrinks and no write waits for all of it. A member that is only slow therefore has no
//! lag, and its volume behaves as without demotion. Its entries need credit like any others, and wait in the log.
//! It has no more of them in flight than the hosts have writes, so the queues that volumes share grow no longer either.

use std::time::Duration;

use voldrain_types::{SequenceNumber, Timestamp};

use super::member::MemberState;
use super::{Target, TargetEnv};
use crate::context::Context;
use crate::flow::{Class, Direction, Turn, TurnOutcome};
use crate::replicator::MAX_OVERTAKE_DURATION;

/// The limit falls by one entry for this many that the member stores.
const DECAY_DIVISOR: u64 = 4;
/// A member that is prompt again gets this many more entries at once, to catch up.
const CATCH_UP_ENTRY_COUNT: usize = 8;
/// A member has stalled after this multiple of its usual latency without progress.
const STALL_LATENCY_FACTOR: u32 = 2;
/// Once the member has made progress under an expired grant, only a stall this long adds to the lag, so that the member
/// is readmitted.
const LONG_STALL_DURATION: Duration = Duration::from_millis(250);

/// The most entries that may be acknowledged and not durable on the demoted member.
#[derive(Clone, Copy, Default)]
pub(super) struct LagLimit {
    /// In units of one entry divided by `DECAY_DIVISOR`.
    scaled_count: u64,
}

impl LagLimit {
    /// Leaves a margin for the writes that arrive between the end of the stall and this volume's turn.
    fn raise_to(&mut self, entry_count: u64) {
        self.scaled_count = self.scaled_count.max(entry_count * (DECAY_DIVISOR + 1) + DECAY_DIVISOR);
    }

    fn record_progress(&mut self, entry_count: u64) {
        self.scaled_count = self.scaled_count.saturating_sub(entry_count);
    }

    /// Returns how many entries the member must store until the next `entry_count` after its own are within the limit.
    fn count_required_entries(self, entry_count: u64) -> u64 {
        (entry_count * DECAY_DIVISOR).saturating_sub(self.scaled_count).div_ceil(DECAY_DIVISOR - 1)
    }

    fn get_entry_count(self) -> u64 {
        self.scaled_count / DECAY_DIVISOR
    }
}

impl MemberState {
    /// Returns when the member will have stalled, unless its disk finishes an entry of any volume, or its link delivers
    /// a reply, before then. `None` if it owes neither.
    pub(super) fn find_stall_time(&self, context: &Context, min_duration: Duration) -> Option<Timestamp> {
        let link_start = self.link.and_then(|key| context.links.get_wait_start(key));
        let start =
            context.credits.get_stall_start(self.get_resource()).into_iter().chain(link_start).min()?;
        // One long round was a stall. If the member has not caught up after it, it may have become slow.
        let [previous, latest] = context.credits.get_round_latencies(self.get_resource());
        let usual_latency = if self.has_caught_up_partly { latest } else { previous.min(latest) };
        Some(start + min_duration.max(usual_latency * STALL_LATENCY_FACTOR))
    }
}

impl Target {
    /// Returns from when the lag of the demoted member may grow.
    pub(super) fn find_lag_growth_time(&self, context: &Context) -> Option<Timestamp> {
        let member = self.members.get_demoted().filter(|_| context.masking.may_raise_lag(&context.config))?;
        // It reports no progress until it is complete.
        if !member.is_complete() {
            return Some(Timestamp::ZERO);
        }
        let delay = context.masking.get_delay(&context.config);
        let has_expired = self.demotion.has_grant_expired(member.progress_at);
        member.find_stall_time(context, if has_expired { delay.max(LONG_STALL_DURATION) } else { delay })
    }

    /// Returns how much of `durable`, which the other members hold, may be acknowledged now. The caller commits what
    /// the demoted member holds of that.
    pub(super) fn limit_lag(&mut self, context: &Context, durable: SequenceNumber) -> SequenceNumber {
        let Some(member) = self.members.get_demoted() else { return durable };
        let committed = self.log.committed.sequence;
        let stored = member.get_complete_sequence().unwrap_or(committed).max(committed);
        let may_grow = self.find_lag_growth_time(context).is_some_and(|time| time <= context.now);
        let limit = &mut self.demotion.lag_limit;
        limit.record_progress(stored.min(durable).0.saturating_sub(committed.0));
        if may_grow && durable > stored {
            limit.raise_to(durable.0 - stored.0);
        }
        durable.min(SequenceNumber(stored.0 + limit.get_entry_count()).max(self.log.acknowledged))
    }

    /// Sends the demoted member the entries that it has credit for, until the volume's usage is `quantum_end`.
    pub(super) fn send_deferred_entries(
        &mut self,
        env: &mut TargetEnv,
        class: Class,
        turn: Turn,
        quantum_end: u64,
    ) -> TurnOutcome {
        let (now, flow) = (env.context.now, &mut self.flows[Direction::Write as usize]);
        let Some(member) = self.members.iter_mut().find(|member| member.is_demoted) else {
            return TurnOutcome::Finished;
        };
        let delay = env.context.masking.get_delay(&env.context.config);
        let is_prompt = member.latency.latest <= delay
            && member.find_stall_time(env.context, delay).is_none_or(|time| now < time);
        let queued_count = self.queues.writes.count_queued_writes();
        // All that the waiting writes need is sent at once, or they would wait for two round trips.
        let required_count =
            self.demotion.lag_limit.count_required_entries((self.log.entries.len() + queued_count) as u64);
        let write_count = self.log.count_unacknowledged() + queued_count;
        let max_flight_count =
            (required_count as usize).clamp(write_count, write_count + write_count.div_ceil(3)).max(1)
                + if is_prompt { CATCH_UP_ENTRY_COUNT } else { 0 };
        // `Target::is_starved` does not apply, because the waiting writes are in the log.
        let oldest_arrival = self.queues.writes.get_oldest_arrival();
        let is_starved = oldest_arrival.is_some_and(|time| now >= time + 2 * MAX_OVERTAKE_DURATION);
        let class = if is_starved { Class::Starved } else { class };
        while member.has_unsent_entries(&self.log)
            && !member.is_waiting_for_space
            && (member.count_entries_in_flight() < max_flight_count || !member.is_complete())
        {
            if flow.usage.get_bytes(now) >= quantum_end {
                return TurnOutcome::Yielded;
            }
            if member.link.is_some() && !flow.pass_egress(&mut env.context.credits) {
                return TurnOutcome::Blocked;
            }
            let Some(class) = member.find_room(env.context, class, turn) else {
                flow.record_refusal(turn, member.get_resource());
                return TurnOutcome::Blocked;
            };
            flow.usage.add_request(now, member.send_next_entry(env, &self.log, class));
        }
        TurnOutcome::Finished
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_falls_by_a_quarter_of_the_progress() {
        let mut limit = LagLimit::default();
        limit.raise_to(100);
        let counts = [0, 4, 400, 400].map(|entry_count| {
            limit.record_progress(entry_count);
            limit.get_entry_count()
        });
        assert_eq!(counts, [126, 125, 25, 0]);
    }
}
