//! How far acknowledgements may run ahead of a demoted member, and how that member gets its entries.
//!
//! The lag grows only while the member has stalled. Once it makes progress, three bytes are acknowledged for every four
//! that it stores, so the lag shrinks and no write waits for all of it. A member that is only slow therefore has no
//! lag, and its volume behaves as without demotion. Its entries need credit like any others, and wait in the log.
//! It has more of them in flight than the hosts have writes only while that lengthens no queue.

use std::time::Duration;

use voldrain_storage::Entry;
use voldrain_types::{BLOCK_SIZE, SequenceNumber, Timestamp};

use super::member::{MemberState, SessionState};
use super::{Target, TargetEnv};
use crate::context::Context;
use crate::flow::{Class, Direction, Turn, TurnOutcome};

/// The limit on the lag falls by one byte for this many that the member stores.
const DECAY_DIVISOR: usize = 4;
/// A member that is prompt again gets this many more entries at once, to catch up.
const CATCH_UP_ENTRY_COUNT: usize = 8;
/// A member has stalled after this multiple of its usual latency without progress.
const STALL_LATENCY_FACTOR: u32 = 2;

/// Returns what flow control charges for `entries`. A write is split by the window of the moment, so counts of entries
/// from different times cannot be compared.
pub(super) fn sum_bytes<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> usize {
    entries.into_iter().map(|entry| entry.operation.get_data_length().max(BLOCK_SIZE)).sum()
}

/// How many entries a demoted member gets at once beyond those that the hosts' writes need. They cost nothing while they
/// do not raise its latency, as on a machine that is slow and not saturated.
#[derive(Clone, Copy, Default)]
pub(super) struct CatchUpPace {
    /// Since its demotion began.
    min_latency: Option<Duration>,
    extra_count: usize,
}

impl CatchUpPace {
    pub fn record_latency(&mut self, latency: Duration, max_count: usize) {
        let is_free = self.min_latency.is_some_and(|min_latency| latency <= min_latency + min_latency / 4);
        self.extra_count =
            if is_free { (2 * self.extra_count).clamp(1, max_count) } else { self.extra_count / 2 };
        self.min_latency = Some(self.min_latency.map_or(latency, |min_latency| min_latency.min(latency)));
    }
}

impl MemberState {
    /// Returns the last entry that is durable on the member, if it lacks only entries of the log. That includes a member
    /// with a backlog from an earlier epoch, which is not complete until it has stored all of that.
    pub(super) fn get_stored_sequence(&self) -> Option<SequenceNumber> {
        (matches!(self.state, SessionState::Streaming { .. }) && !self.is_behind()).then_some(self.durable)
    }

    /// Returns when the member will have stalled, unless its disk finishes an entry of any volume, or its link delivers
    /// a reply, before then. `None` if it owes neither. A long stall lasts while its backlog clears.
    pub(super) fn find_stall_time(&self, context: &Context, min_duration: Duration) -> Option<Timestamp> {
        if context.credits.is_recovering_from_stall(context.now, self.get_resource()) {
            return Some(context.now);
        }
        let link_start = self.link.and_then(|key| context.links.get_wait_start(key));
        let start =
            context.credits.get_stall_start(self.get_resource()).into_iter().chain(link_start).min()?;
        // One long round was a stall. If the member has not caught up after it, it may have become slow.
        let [previous, latest] = context.credits.get_round_latencies(self.get_resource());
        let usual_latency =
            if self.catch_up_pace.min_latency.is_some() { latest } else { previous.min(latest) };
        Some(start + min_duration.max(usual_latency * STALL_LATENCY_FACTOR))
    }
}

impl Target {
    /// Returns from when the lag of the demoted member may grow.
    pub(super) fn find_lag_growth_time(&self, context: &Context) -> Option<Timestamp> {
        let member = self.members.get_demoted().filter(|_| context.masking.may_raise_lag(&context.config))?;
        if !member.can_follow_log() {
            return Some(Timestamp::ZERO);
        }
        // Otherwise a member that stalls often would never be readmitted, and the leader may be waiting for that.
        if self.demotion.has_grant_expired(member.progress_at) {
            return None;
        }
        // On a saturated node one large entry of another volume looks like a stall, and a lag would only be repaid later.
        if member.link.is_some() && context.credits.egress.is_saturated(context.now) {
            return None;
        }
        member.find_stall_time(context, context.masking.get_delay(&context.config))
    }

    /// Returns how much of `durable`, which the other members hold, may be acknowledged now. The caller commits what
    /// the demoted member holds of that.
    pub(super) fn limit_lag(&mut self, context: &Context, durable: SequenceNumber) -> SequenceNumber {
        let Some(member) = self.members.get_demoted() else { return durable };
        let (committed, acknowledged) = (self.log.committed.sequence, self.log.acknowledged);
        let stored = member.get_stored_sequence().unwrap_or(committed).min(durable).max(committed);
        let may_grow = self.may_lag_grow(context);
        let has_expired = self.demotion.has_grant_expired(member.progress_at);
        let mut entries = self.log.entries.iter().take_while(|entry| entry.position.sequence <= durable);
        let stored_bytes = sum_bytes(entries.by_ref().take((stored.0 - committed.0) as usize));
        let mut sequence = stored.max(acknowledged);
        let mut lag_bytes = sum_bytes(entries.by_ref().take((sequence.0 - stored.0) as usize));
        let limit_bytes = &mut self.demotion.lag_limit_bytes;
        *limit_bytes = limit_bytes.saturating_sub(stored_bytes / DECAY_DIVISOR);
        for entry in entries {
            lag_bytes += sum_bytes([entry]);
            // The entries up to the epoch's first are the lag that this target has inherited.
            if may_grow || Some(entry.position.sequence) <= self.activation.first_sequence {
                // The margin is for the writes that arrive between the end of the stall and this volume's turn.
                *limit_bytes = (*limit_bytes).max(lag_bytes + lag_bytes / DECAY_DIVISOR + sum_bytes([entry]));
            } else if lag_bytes > *limit_bytes {
                break;
            }
            sequence = entry.position.sequence;
        }
        // A margin that is no longer used would only delay the readmission.
        if has_expired && !may_grow {
            *limit_bytes = (*limit_bytes).min(lag_bytes + stored_bytes);
        }
        sequence.min(durable)
    }

    /// Whether writes are logged without the demoted member's credit. That gains nothing unless it lags or may begin to.
    pub(super) fn should_defer_entries(&self, context: &Context) -> bool {
        self.members.get_demoted().is_some_and(|member| {
            member.has_unsent_entries(&self.log)
                || self.log.acknowledged > self.log.committed.sequence
                || self.may_lag_grow(context)
        })
    }

    fn may_lag_grow(&self, context: &Context) -> bool {
        self.find_lag_growth_time(context).is_some_and(|time| time <= context.now)
    }

    /// Whether further writes would only wait in the log: the lag may not grow, and the entries that the demoted member has
    /// in flight release no more than the writes that are logged.
    pub(super) fn is_paced_by_demoted_member(&self, context: &Context) -> bool {
        self.members.get_demoted().is_some_and(|member| {
            self.queues.writes.has_logged_write()
                && !self.may_lag_grow(context)
                && sum_bytes(self.log.iter_unacknowledged()) >= member.sum_bytes_in_flight(0)
        })
    }

    /// Sends the demoted member the entries that it has credit for, until the volume's usage is `quantum_end`.
    pub(super) fn send_deferred_entries(
        &mut self,
        env: &mut TargetEnv,
        class: Class,
        turn: Turn,
        quantum_end: u64,
    ) -> TurnOutcome {
        let starved_bytes = self.count_starved_bytes(env.context) * DECAY_DIVISOR / (DECAY_DIVISOR - 1);
        let (now, flow) = (env.context.now, &mut self.flows[Direction::Write as usize]);
        let Some(member) = self.members.iter_mut().find(|member| member.is_demoted) else {
            return TurnOutcome::Finished;
        };
        let delay = env.context.masking.get_delay(&env.context.config);
        let is_prompt = member.latency.latest <= delay
            && member.find_stall_time(env.context, delay).is_none_or(|time| now < time);
        let queued_bytes = self.queues.writes.count_queued_writes()
            * (self.queues.writes.get_next_length() as usize).max(BLOCK_SIZE);
        let write_bytes = sum_bytes(self.log.iter_unacknowledged()) + queued_bytes;
        // All that the waiting writes need is sent at once, or they would wait for two round trips.
        let excess_bytes = (sum_bytes(self.log.iter_acknowledged()) + write_bytes)
            .saturating_sub(self.demotion.lag_limit_bytes);
        let required_bytes = excess_bytes.min(write_bytes) * DECAY_DIVISOR / (DECAY_DIVISOR - 1);
        let max_flight_bytes = required_bytes.max(write_bytes).max(1);
        let extra_count = member.catch_up_pace.extra_count + if is_prompt { CATCH_UP_ENTRY_COUNT } else { 0 };
        while member.has_unsent_entries(&self.log)
            && !member.is_waiting_for_space
            && (member.sum_bytes_in_flight(extra_count) < max_flight_bytes || member.is_behind())
        {
            // The parts of a starved write share one turn.
            let is_starved = starved_bytes > 0 && member.sum_bytes_in_flight(0) < starved_bytes;
            let class = if is_starved { Class::Starved } else { class };
            if !is_starved && flow.usage.get_bytes(now) >= quantum_end {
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
