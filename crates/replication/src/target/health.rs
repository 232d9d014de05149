//! Tells a member that is slow from one that is dead, and decides when a member keeps up.
//!
//! No verdict follows from the length of a wait alone. A member fails when its link delivers nothing, or when its
//! disk finishes nothing or holds a write for the member timeout without load, while another member shows that a drop would help.
//! A member that is only slow is left to the controller, which compares its node with the fleet.
//! A wrong verdict costs time and never data: the target still waits for the member until the record changes (I4).

use std::time::Duration;

use voldrain_storage::Operation;
use voldrain_types::{FailureReason, Role, Timestamp};

use super::member::{MemberState, SessionState};
use super::{Admission, Stage, Target, TargetEnv};
use crate::Safeguard;
use crate::context::Context;
use crate::flow::{Class, Direction};

/// When no member answers, the fault is probably not in their links, so those get this many member timeouts.
const SHARED_STALL_FACTOR: u32 = 5;
/// A wait of this fraction of the member timeout starts barriers on the member's link.
const BARRIER_DIVISOR: u32 = 25;
/// A member keeps up if its latest write is within this multiple of the awaited members' peak latency. Its own peak
/// would hold a noisy node back for as long as the noise lasts.
const LAG_FACTOR: u32 = 4;
/// How often the latency of a lagging member is measured while hosts write nothing.
const LAG_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// A wait for a member, from the last evidence of its progress.
#[derive(Clone, Copy)]
struct Stall {
    start: Timestamp,
    duration: Duration,
}

/// What the whole volume waits for.
#[derive(Clone, Copy)]
struct Demand {
    has_reads: bool,
    /// Since when its writes have waited for credit.
    blocked_since: Option<Timestamp>,
}

impl MemberState {
    /// Until a barrier proves that the replica has the requests, they may be queued in the link, and any reply on
    /// the link is progress. From then on only the replica's own replies are.
    fn get_stall(&self, context: &Context, demand: Demand) -> Option<Stall> {
        let last_reply_at = self.link.map(|key| context.links.get_last_reply_time(key)).unwrap_or_default();
        let request_start = self.get_wait_start(context, demand.blocked_since).map(|start| {
            if self.delivered_at > start { self.delivered_at } else { start.max(last_reply_at) }
        });
        let is_read_waiting =
            demand.has_reads && self.is_awaited() && matches!(self.state, SessionState::Streaming { .. });
        let barrier_start =
            self.link.filter(|_| is_read_waiting).and_then(|key| context.links.get_wait_start(key));
        let start = request_start.into_iter().chain(barrier_start).min()?;
        Some(Stall { start, duration: context.get_age(start) })
    }

    fn is_link_silent(&self, context: &Context, duration: Duration) -> bool {
        self.link.is_some_and(|key| context.get_age(context.links.get_last_reply_time(key)) > duration)
    }

    /// Sends barriers to a member that is late. They need no disk, so they tell the link from the disk.
    fn probe_link(&mut self, env: &mut TargetEnv, demand: Demand) {
        let context = &mut *env.context;
        let delay = context.config.member_timeout / BARRIER_DIVISOR;
        let start = self.get_wait_start(context, demand.blocked_since);
        let (Some(key), Some(start)) = (self.link, start.filter(|start| context.get_age(*start) > delay))
        else {
            return;
        };
        if self.delivered_at <= start && context.links.is_delivered(key, start) {
            self.delivered_at = context.now;
        }
        let is_due = self.delivered_at <= start || self.is_link_silent(context, delay);
        if is_due && context.links.get_oldest_barrier_time(key).is_none() {
            context.links.request_barrier(key, env.replica.volume);
        }
    }
}

impl Target {
    fn get_demand(&self) -> Demand {
        Demand {
            has_reads: !self.queues.reads.is_empty(),
            blocked_since: self.flows[Direction::Write as usize].waiting_since,
        }
    }

    /// Returns what the round trips to its members add to each of the volume's timeouts.
    pub(super) fn get_timeout_extension(&self, context: &Context) -> Duration {
        let keys = self.members.iter().filter_map(|member| member.link);
        let extensions =
            keys.map(|key| context.links.round_trips.get_timeout_extension(context.now, key.node));
        extensions.max().unwrap_or_default()
    }

    fn get_member_timeout(&self, context: &Context) -> Duration {
        context.config.member_timeout + self.get_timeout_extension(context)
    }

    /// Returns the last time at which every awaited member was making progress, if the log can commit.
    pub(super) fn get_member_progress_time(&self, env: &TargetEnv) -> Option<Timestamp> {
        let (context, demand) = (&*env.context, self.get_demand());
        let awaited_members = self.members.iter().filter(|member| member.is_awaited());
        if !self.may_commit(env) || !awaited_members.clone().all(MemberState::can_follow_log) {
            return None;
        }
        awaited_members.filter_map(|member| Some(member.get_stall(context, demand)?.start)).min()
    }

    /// Logs an entry that changes no block, to measure members that have nothing else to write. Returns whether
    /// it could.
    fn append_probe(&mut self, env: &mut TargetEnv) -> bool {
        let is_possible = matches!(self.stage, Stage::Running(Admission::Open | Admission::Stalled));
        if is_possible {
            self.append(env, Operation::StartEpoch, Class::Light);
        }
        is_possible
    }

    /// Whether another member's disk has worked during `stall`. If that is unknown, starts to find out.
    fn is_stall_isolated(&mut self, env: &mut TargetEnv, stall: Stall) -> bool {
        let (timeout, demand) = (self.get_member_timeout(env.context), self.get_demand());
        let mut is_probe_needed = false;
        for other in self.members.iter().filter(|other| !other.is_closed()) {
            match other.get_stall(env.context, demand) {
                Some(other_stall) if other_stall.duration > timeout / 2 => {}
                _ if other.progress_at > stall.start + timeout / 4 => return true,
                Some(_) => {}
                None if other.is_streaming() => is_probe_needed = true,
                None => return true,
            }
        }
        is_probe_needed && !self.append_probe(env)
    }

    /// Applies the member timeout. Returns whether any request is outstanding.
    pub(super) fn check_member_timeouts(&mut self, env: &mut TargetEnv) -> bool {
        let (timeout, demand) = (self.get_member_timeout(env.context), self.get_demand());
        self.members.iter_mut().for_each(|member| member.probe_link(env, demand));
        let is_shared_stall = self.members.iter().all(|member| {
            member.get_stall(env.context, demand).is_some_and(|stall| stall.duration > timeout / 3)
        });
        if is_shared_stall {
            self.shared_stall_at = Some(env.context.now);
        }
        // Disks that have stalled together do not recover at the same instant.
        self.shared_stall_at.take_if(|time| env.context.get_age(*time) > timeout);
        let shared_stall_timeout = timeout.max(env.context.config.member_timeout * SHARED_STALL_FACTOR);
        let link_timeout = if is_shared_stall { shared_stall_timeout } else { timeout };
        let mut is_waiting = false;
        for index in 0..self.members.len() {
            let stall = self.members[index].get_stall(env.context, demand);
            let late_stall = stall.filter(|stall| stall.duration > timeout / 2);
            let verdict = late_stall.and_then(|stall| {
                if self.members[index].is_link_silent(env.context, timeout / 2) {
                    // A closed link is the stronger evidence: a new leader acts on it at once.
                    let member = &self.members[index];
                    let is_down = member.link.is_some_and(|key| !env.context.links.is_up(key));
                    let earlier_reason =
                        member.failure.filter(|reason| is_down && *reason == FailureReason::Unreachable);
                    return (stall.duration > link_timeout)
                        .then_some(earlier_reason.unwrap_or(FailureReason::Timeout));
                }
                let is_isolated = self.is_stall_isolated(env, stall) && self.shared_stall_at.is_none();
                (is_isolated && stall.duration > timeout).then_some(FailureReason::Stalled)
            });
            let verdict =
                verdict.or(self.is_only_late_member(env.context, index).then_some(FailureReason::Slow));
            let member = &mut self.members[index];
            let previous_failure = member.failure;
            if let (Some(reason), None) = (verdict, previous_failure) {
                let stall_ms = stall.map_or(0, |stall| stall.duration.as_millis());
                tracing::warn!(volume = %self.record.name, node = env.context.links.get_node_name(member.record.node), ?reason, stall_ms, "a member failed");
            }
            if verdict.is_some() && member.is_streaming() && !member.is_awaited() {
                member.close(env, self.log.committed.sequence);
                member.reset(env.context, verdict);
            } else if verdict.is_some() {
                member.failure = verdict;
            } else if stall.is_none() && matches!(member.state, SessionState::Streaming { .. }) {
                member.failure.take_if(|reason| reason.is_stall());
            }
            self.has_status_change |= member.failure != previous_failure;
            is_waiting |= stall.is_some() || member.is_closed() || member.failure.is_some();
        }
        is_waiting
    }

    /// Whether the volume would stay below `latency` without `self.members[index]`, and would need no new member.
    fn are_others_faster(&self, index: usize, latency: Duration) -> bool {
        let replica = self.members[index].record.replica;
        let mut others =
            self.members.iter().filter(|other| other.is_awaited() && other.record.replica != replica);
        others.clone().count() >= usize::from(self.record.min_copies)
            && others.all(|other| other.is_complete() && other.latency.latest < latency)
    }

    /// Whether `self.members[index]` alone has held one write for the member timeout, without being busy.
    fn is_only_late_member(&self, context: &Context, index: usize) -> bool {
        let (config, member) = (&context.config, &self.members[index]);
        let is_late = |member: &MemberState, limit| {
            member.is_awaited()
                && member.latency.get_sample_start().is_some_and(|start| context.get_age(start) > limit)
        };
        // An overloaded disk takes its replicas in turn, so one fast write of another member proves nothing about it.
        let period_start = context.now.saturating_sub(2 * config.member_timeout);
        let awaited_resources =
            self.members.iter().filter(|other| other.is_awaited()).map(MemberState::get_resource);
        member.is_late_without_load
            && is_late(member, self.get_member_timeout(context))
            && self.shared_stall_at.is_none()
            && self.members.iter().filter(|member| is_late(member, config.slow_latency)).count() == 1
            && self.are_others_faster(index, config.slow_latency)
            && !context.credits.are_other_disks_late(member.get_resource(), awaited_resources, period_start)
    }

    /// Starts waiting for each syncing member that has caught up, so that it can be reported ready. Hosts then
    /// feel its latency, so it must keep up with the others, unless the volume cannot serve without it.
    pub(super) fn await_synced_members(&mut self, env: &mut TargetEnv) {
        let (context, config) = (&*env.context, &env.context.config);
        if !config.has_safeguard(Safeguard::ProvisionalMembership) {
            return;
        }
        let awaited_members = self.members.iter().filter(|member| member.is_awaited());
        // On a congested network, another link's queue is no sign of a slow member.
        let common_round_trip = context.links.round_trips.get_common_peak(context.now);
        let awaited_latency =
            awaited_members.clone().map(|member| member.latency.peak).fold(common_round_trip, Duration::max);
        let usable_members =
            awaited_members.filter(|member| member.failure.is_none() && member.is_complete());
        let min_copies = usize::from(self.record.min_copies);
        // No delta ends a salvage in place of a full member that can catch up.
        let min_full_count = if self.record.is_salvaging() { min_copies } else { 1 };
        let is_needed = usable_members.clone().count() < min_copies
            || usable_members.filter(|member| member.record.is_full()).count() < min_full_count;
        for member in self.members.iter_mut() {
            let is_candidate = member.record.role == Role::Syncing
                && !member.is_awaited()
                && member.is_complete()
                && member.failure.is_none()
                && (is_needed || !member.is_node_copying);
            let lagging_since = member.lagging_since.take().unwrap_or(context.now);
            let awaited_latency =
                awaited_latency.max(context.credits.get_standing_latency(context.now, member.get_resource()));
            let max_latency = (config.slow_latency / 2).max(awaited_latency * LAG_FACTOR);
            // Only the controller excludes a slow node, because it compares that node with the fleet and names it.
            let max_latency = match context.now > lagging_since + config.verdict_timeout {
                true => max_latency.max(config.member_timeout),
                false => max_latency,
            };
            let wait_time = member.latency.get_sample_start().map(|start| context.get_age(start));
            // A latency from before its backlog says nothing about the backlog.
            let is_measured =
                member.durable >= self.log.committed.sequence || member.latency.measured_at > lagging_since;
            // A degraded node gets every write as a probe, and no host waits for it.
            let keeps_up = !context.links.is_peer_degraded(member.record.node, member.record.disk)
                && is_measured
                && member.latency.latest.max(wait_time.unwrap_or_default()) <= max_latency;
            if is_candidate && (is_needed || keeps_up) {
                member.provisional_version = Some(self.record.membership_version);
            } else if is_candidate {
                member.lagging_since = Some(lagging_since);
            }
        }
    }

    /// Keeps measuring the members that have caught up and lag. Returns whether there are any.
    pub(super) fn probe_lagging_members(&mut self, env: &mut TargetEnv) -> bool {
        let mut lagging_members = self.members.iter().filter(|member| member.lagging_since.is_some());
        let has_lagging_member = lagging_members.clone().next().is_some();
        let is_probe_due = lagging_members.any(|member| {
            member.latency.get_sample_start().is_none()
                && env.context.now >= member.latency.measured_at + LAG_PROBE_INTERVAL
        });
        if is_probe_due && self.log.entries.is_empty() {
            self.append_probe(env);
        }
        self.has_status_change |= has_lagging_member;
        has_lagging_member
    }
}
