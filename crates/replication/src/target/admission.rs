//! When a target's requests get credit, and what happens to those that wait too long.
//!
//! A request waits in turn for the volume's rate limits and for credit. Only a volume that makes no progress
//! gives up its path. In any other, a request is answered before its host's timeout, if need be with `Busy`.
//!
//! Each wait has a bound. A volume that is not served moves to the front of the order, keeps that position when its
//! requests are returned, and after `STARVATION_TIME` sends a write whatever the congestion windows of its links allow.

use std::time::Duration;

use voldrain_types::{HostError, HostId, HostRequest, PathState, Timestamp};

use super::lag::sum_bytes;
use super::member::MemberState;
use super::{Admission, Stage, Target, TargetEnv};
use crate::context::Context;
use crate::flow::{Class, Credits, Direction, Intensity, Resource, Turn, TurnOutcome, Usage};
use crate::replicator::MAX_OVERTAKE_DURATION;

/// An entry that takes longer limits the depth of the volume's log.
const MAX_LOG_LATENCY: Duration = Duration::from_secs(2);
/// A volume that has waited this long for credit, with no write in flight, sends one in `Class::Starved`.
const STARVATION_TIME: Duration = Duration::from_millis(500);
const FIRST_BURST_DEPTH: usize = 4;
/// A deeper queue is overtaken for a proportionally shorter time. Its requests may hold all of the application's queue,
/// and those of the other direction then wait for a run of them.
const SHALLOW_QUEUE_DEPTH: usize = 8;

/// The flow control of a volume's reads, or of its writes.
#[derive(Default)]
pub(super) struct Flow {
    pub usage: Usage,
    pub intensity: Intensity,
    /// Set while the scheduler lists the volume.
    pub waiting_since: Option<Timestamp>,
    /// The start of an earlier wait that ended before the volume was served, as when its requests were returned to their
    /// host. Their retries continue it.
    unserved_since: Option<Timestamp>,
    /// The window that last refused it.
    pub blocking_resource: Option<Resource>,
    /// When a request last finished, or got the credit that it had waited for.
    pub progress_at: Timestamp,
}

impl Flow {
    fn get_wait_start(&self, now: Timestamp) -> Timestamp {
        let unserved_since = self.unserved_since.filter(|start| *start >= self.usage.served_at);
        unserved_since.or(self.waiting_since).unwrap_or(now).max(self.usage.served_at)
    }

    /// Returns whether the egress window takes the next request.
    pub fn pass_egress(&mut self, credits: &mut Credits) -> bool {
        let is_admitted = credits.egress.admit_request();
        if !is_admitted {
            self.blocking_resource = Some(Resource::Egress);
        }
        is_admitted
    }

    /// Every window refuses a heavy request that is out of turn, so that refusal does not show a full one.
    pub fn record_refusal(&mut self, turn: Turn, resource: Resource) {
        if turn != Turn::Unscheduled {
            self.blocking_resource = Some(resource);
        }
    }
}

impl Target {
    /// Takes a request that arrived while the path was optimized in this epoch.
    pub fn handle_host_request(&mut self, env: &mut TargetEnv, request: HostRequest) {
        match self.rate_limiter.admit_request(env.context.now, request) {
            Some(request) => self.queue_request(env, request),
            None => env.context.statistics.rate_limited_count += 1,
        }
    }

    /// Returns the requests of `host` with `Busy`, apart from the writes in the log, which may still take effect.
    pub fn cancel_host_requests(&mut self, env: &mut TargetEnv, host: HostId) {
        for request in self.rate_limiter.take_requests(|request| request.host == host) {
            env.context.respond_to_host(request.tag, Err(HostError::Busy));
        }
        // Only writes that have to wait are dropped, whether or not they arrived in one batch with the cancellation.
        self.start_requests(env, Direction::Write);
        self.queues.cancel_requests(env, host);
    }

    /// Returns the volume's position in the order of service, lowest first.
    ///
    /// Volumes that have not been served for `max_overtake_duration` come first, longest wait first. The others
    /// follow by the usage that they will have after their next request.
    pub fn get_rank(
        &self,
        direction: Direction,
        now: Timestamp,
        max_overtake_duration: Duration,
    ) -> (Timestamp, u64) {
        let flow = &self.flows[direction as usize];
        let wait_start = flow.get_wait_start(now);
        let usage_bytes = flow.usage.get_bytes(now) + self.queues.get_next_length(direction);
        let depth = self.queues.count_requests(direction).max(SHALLOW_QUEUE_DEPTH);
        let overtake_duration = max_overtake_duration * SHALLOW_QUEUE_DEPTH as u32 / depth as u32;
        (now.min(wait_start + overtake_duration.max(MAX_OVERTAKE_DURATION)), usage_bytes)
    }

    /// Whether the volume has no whole write in flight, and has waited long for credit.
    pub(super) fn is_starved(&self, now: Timestamp) -> bool {
        let wait_start = self.flows[Direction::Write as usize].get_wait_start(now);
        !self.queues.writes.has_logged_write() && now >= wait_start + STARVATION_TIME
    }

    /// The counterpart of `is_starved` for entries that are in the log and that a member has yet to be sent. Returns how
    /// much that member may have in flight in `Class::Starved`, which is what the first write needs.
    pub(super) fn count_starved_bytes(&self, context: &Context) -> usize {
        let writes = &self.queues.writes;
        if writes.get_pause_start().is_none_or(|start| context.now < start + STARVATION_TIME) {
            return 0;
        }
        let last_sequence = writes.get_first_logged_sequence();
        let entries = (self.log.iter_unacknowledged())
            .take_while(|entry| last_sequence.is_none_or(|sequence| entry.position.sequence <= sequence));
        sum_bytes(entries).clamp(1, context.config.min_window_bytes)
    }

    /// Starts the requests that need not wait for other volumes, and lists the volume if any remain.
    pub(super) fn start_requests(&mut self, env: &mut TargetEnv, direction: Direction) {
        let turn =
            if env.context.credits.has_waiting_volumes(direction) { Turn::Unscheduled } else { Turn::First };
        let mut outcome = TurnOutcome::Yielded;
        while outcome == TurnOutcome::Yielded {
            outcome = self.send_requests(env, direction, turn);
        }
        let flow = &mut self.flows[direction as usize];
        let busy_usage = &mut env.context.credits.busy_usage[direction as usize];
        if turn == Turn::First
            && outcome == TurnOutcome::Finished
            && flow.intensity.get_class(env.context.now) == Class::Heavy
        {
            *busy_usage = flow.usage;
        }
        if outcome == TurnOutcome::Blocked && flow.waiting_since.is_none() {
            flow.usage.raise_toward(env.context.now, *busy_usage);
            // The requests that a switchover has returned have already waited on the previous target.
            let is_retry = self.record.handoff_node.is_some()
                && flow.usage.served_at <= self.started_at
                && env.context.now < self.started_at + env.context.config.request_timeout;
            let earlier_wait = if is_retry { env.context.config.hold_limit } else { Duration::ZERO };
            flow.waiting_since = Some(env.context.now.saturating_sub(earlier_wait));
            env.context.statistics.credit_wait_count += 1;
            env.context.credits.add_waiting_volume(direction, self.record.id);
            env.context.credits.request_schedule(direction);
        }
    }

    /// Sends what the windows allow, up to its quantum. The caller keeps the volume listed unless it has finished.
    pub fn take_turn(&mut self, env: &mut TargetEnv, direction: Direction, turn: Turn) -> TurnOutcome {
        let outcome = self.send_requests(env, direction, turn);
        let flow = &mut self.flows[direction as usize];
        match (outcome, turn) {
            (TurnOutcome::Finished, _) => {
                let (now, start) = (env.context.now, flow.get_wait_start(env.context.now));
                flow.unserved_since =
                    (now >= start + env.context.config.request_timeout / 2).then_some(start);
                (flow.waiting_since, flow.progress_at) = (None, now);
            }
            (TurnOutcome::Blocked, Turn::First) => {
                env.context.credits.busy_usage[direction as usize] = flow.usage
            }
            _ => {}
        }
        outcome
    }

    fn send_requests(&mut self, env: &mut TargetEnv, direction: Direction, turn: Turn) -> TurnOutcome {
        match (self.stage, direction) {
            (Stage::Running(_), Direction::Read) => self.start_reads(env, turn),
            (Stage::Running(_), Direction::Write) => self.log_queued_writes(env, turn),
            _ => TurnOutcome::Finished,
        }
    }

    /// Returns since when the volume has had requests of `direction` and made no progress with them. Waiting
    /// for credit is progress as long as other volumes' requests finish.
    fn get_stall_start(&self, env: &TargetEnv, direction: Direction) -> Option<Timestamp> {
        let (context, flow) = (&*env.context, &self.flows[direction as usize]);
        let start = self.queues.get_oldest_arrival(direction)?.max(flow.progress_at);
        let get_progress_time = |resource| context.credits.get_stall_start(resource).unwrap_or(context.now);
        let awaited_members = self.members.iter().filter(|member| member.is_awaited());
        let shared_progress_at = match direction {
            _ if flow.waiting_since.is_none() => None,
            Direction::Read => Some(get_progress_time(env.get_read_resource())),
            Direction::Write => awaited_members
                .map(|member| member.can_follow_log().then(|| get_progress_time(member.get_resource())))
                .min()
                .flatten(),
        };
        let is_waiting_for_commit = direction == Direction::Write || self.get_acknowledged().is_none();
        let member_progress_at = is_waiting_for_commit.then(|| self.get_member_progress_time(env)).flatten();
        Some(start.max(shared_progress_at.max(member_progress_at).unwrap_or_default()))
    }

    /// A disk that takes its replicas in turn needs a round for each entry, and a logged write cannot be withdrawn. So
    /// a deep log would commit only writes that have timed out. Each commit raises the limit again.
    ///
    /// Latency alone sets no limit: a disk that commits all waiting entries at once is no faster with fewer.
    pub(super) fn limit_log_depth(&mut self, env: &TargetEnv) {
        let awaited_members = self.members.iter_blocking();
        let sent_at = awaited_members.filter_map(MemberState::get_backlog_start).min();
        if sent_at.is_some_and(|time| env.context.get_age(time) > MAX_LOG_LATENCY) {
            self.max_log_depth = 0;
        }
    }

    /// Applies that limit in advance to a light volume that turns busy while one of its disks is late.
    pub(super) fn limit_first_burst(&mut self, env: &mut TargetEnv) {
        let (now, credits) = (env.context.now, &mut env.context.credits);
        if self.queues.writes.count_queued_writes() + self.log.count_unacknowledged() <= FIRST_BURST_DEPTH
            || self.flows[Direction::Write as usize].intensity.get_class(now) != Class::Light
        {
            return;
        }
        let start = now.saturating_sub(MAX_LOG_LATENCY);
        let mut awaited_members = self.members.iter_blocking();
        if awaited_members
            .any(|member| credits.get_window(member.get_resource()).was_late_since(start) == Some(true))
        {
            self.max_log_depth = self.max_log_depth.min(FIRST_BURST_DEPTH);
        }
    }

    /// Applies the hold limit and the request timeout. Returns whether any request remains.
    pub(super) fn check_request_timeouts(&mut self, env: &mut TargetEnv) -> bool {
        let (now, config) = (env.context.now, &env.context.config);
        let hold_limit = config.hold_limit + self.get_timeout_extension(env.context);
        let request_timeout = config.request_timeout;
        for request in self.rate_limiter.take_overdue_requests(now, config.max_rate_limit_delay) {
            env.context.statistics.rate_limit_overrun_count += 1;
            self.queue_request(env, request);
        }
        // A syncing member that has stalled no longer limits writes, and releases no credit that would say so.
        if self.flows[Direction::Write as usize].waiting_since.is_some() {
            env.context.credits.request_schedule(Direction::Write);
        }
        let stall_start = [Direction::Read, Direction::Write]
            .into_iter()
            .filter_map(|direction| self.get_stall_start(env, direction))
            .min();
        if stall_start.is_some_and(|start| env.context.get_age(start) > hold_limit) {
            if self.stage == Stage::Running(Admission::Open) {
                self.stage = Stage::Running(Admission::Stalled);
                self.has_status_change = true;
            }
            env.set_path_state(PathState::Inaccessible);
            self.fail_all_requests(env);
        } else if let Some(time) = now.checked_sub(request_timeout) {
            self.queues.expire_requests(env, time);
        }
        stall_start.is_some() || self.rate_limiter.get_next_deadline().is_some()
    }

    /// Fails the requests that have not started: those behind the rate limits, and writes without a number.
    pub(super) fn fail_queued_requests(&mut self, env: &mut TargetEnv) {
        for request in self.rate_limiter.take_requests_for_retry() {
            env.context.respond_to_host(request.tag, Err(HostError::Inaccessible));
        }
        self.queues.fail_queued_writes(env);
    }

    pub(super) fn fail_all_requests(&mut self, env: &mut TargetEnv) {
        self.fail_queued_requests(env);
        self.queues.fail_started_requests(env);
    }
}
