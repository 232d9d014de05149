//! When a target's requests get credit, and what happens to those that wait too long.
//!
//! A request waits in turn for the volume's rate limits and for credit. Only a volume that makes no progress
//! gives up its path. In any other, a request is answered before its host's timeout, if need be with `Busy`.

use std::time::Duration;

use voldrain_types::{HostError, HostId, HostRequest, PathState, Timestamp};

use super::member::MemberState;
use super::{Admission, Stage, Target, TargetEnv};
use crate::flow::{Class, Credits, Direction, Intensity, Resource, Turn, TurnOutcome, Usage};
use crate::replicator::MAX_OVERTAKE_DURATION;

/// An entry that takes longer limits the depth of the volume's log.
const MAX_LOG_LATENCY: Duration = Duration::from_secs(2);
const FIRST_BURST_DEPTH: usize = 4;
/// The latency of an overloaded disk varies by this factor from one write to the next, unless it commits them in batches.
const COMMIT_TIME_FACTOR: u32 = 8;

/// The flow control of a volume's reads, or of its writes.
#[derive(Default)]
pub(super) struct Flow {
    pub usage: Usage,
    pub intensity: Intensity,
    /// Set while the scheduler lists the volume.
    pub waiting_since: Option<Timestamp>,
    /// The window that last refused it.
    pub blocking_resource: Option<Resource>,
    /// When a request last finished, or got the credit that it had waited for.
    pub progress_at: Timestamp,
}

impl Flow {
    fn get_wait_start(&self, now: Timestamp) -> Timestamp {
        self.waiting_since.unwrap_or(now).max(self.usage.served_at)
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
        (now.min(wait_start + max_overtake_duration), usage_bytes)
    }

    /// Whether the volume has no whole write in flight, and has waited long for windows that all make progress.
    pub(super) fn is_starved(&self, env: &TargetEnv) -> bool {
        let wait_start = self.flows[Direction::Write as usize].get_wait_start(env.context.now);
        let mut awaited_members = self.members.iter_blocking();
        !self.queues.writes.has_logged_write()
            && env.context.now >= wait_start + 2 * MAX_OVERTAKE_DURATION
            && awaited_members.all(|member| {
                env.context
                    .credits
                    .get_stall_start(member.get_resource())
                    .is_none_or(|start| start > wait_start)
            })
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
            (TurnOutcome::Finished, _) => (flow.waiting_since, flow.progress_at) = (None, env.context.now),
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

    /// Returns the time that a write needs before its request timeout, to be worth logging.
    pub(super) fn estimate_commit_time(&self, env: &TargetEnv) -> Duration {
        let awaited_members = self.members.iter_blocking();
        let commit_times = awaited_members
            .map(|member| member.latency.peak * if member.is_batching() { 1 } else { COMMIT_TIME_FACTOR });
        let commit_time = commit_times.max().unwrap_or_default();
        commit_time.min(2 * MAX_LOG_LATENCY).min(env.context.config.request_timeout / 2)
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
