//! The target of one volume in one epoch.
//!
//! Handlers only record what happened. `advance` then commits, acknowledges and reports, once for a
//! whole batch of events.

mod abandoned;
mod activation;
mod admission;
mod allocation;
mod demotion;
mod discards;
mod env;
mod fill;
mod health;
mod host_io;
mod lag;
mod latency;
mod log;
mod member;
mod membership;
mod read_path;
mod repeated_reads;
mod restore;
mod salvage;
mod snapshots;
mod status;
mod wait_sources;
mod write_path;

use std::sync::Arc;

use voldrain_types::{
    Epoch, FailureReason, LatencySummary, NodeId, PathState, Position, TargetStatus, Timestamp, VolumeRecord,
};

use self::activation::Activation;
use self::admission::Flow;
use self::demotion::Demotion;
pub(crate) use self::env::TargetEnv;
use self::host_io::HostQueues;
use self::log::Log;
use self::member::MemberState;
use self::membership::Members;
use self::snapshots::Snapshots;
use crate::flow::{Direction, RateLimiter};
use crate::message::RateLimitBacklog;
use crate::{ConnectionId, LinkClass, LinkKey, Output, Reply, Request};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitingHandoff(LinkKey),
    /// Collecting the members' logs.
    Choosing,
    Running(Admission),
    /// Final (I1).
    Stopped,
}

/// Whether a running target takes new host requests.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Admission {
    Open,
    /// A host request exceeded `ReplicationConfig::hold_limit`, and the cause has not cleared.
    Stalled,
    /// A newer epoch has asked for a handoff. `requester` is set until the writes in flight have finished.
    HandingOff {
        requester: Option<(ConnectionId, Epoch)>,
    },
}

pub(crate) struct Target {
    record: Arc<VolumeRecord>,
    stage: Stage,
    started_at: Timestamp,
    activation: Activation,
    log: Log,
    snapshots: Snapshots,
    filler: Option<Box<fill::Filler>>,
    members: Members,
    demotion: Demotion,
    /// The members that the salvage has given up, until they have answered.
    unfenced_members: Vec<MemberState>,
    queues: HostQueues,
    /// The most entries that host writes may have in the log. See `Target::limit_log_depth`.
    max_log_depth: usize,
    /// When all members last stalled together, if that is recent.
    shared_stall_at: Option<Timestamp>,
    committed_at: Timestamp,
    /// `TargetStatus::committed`, and when it last changed.
    reported_position: Option<(Position, Timestamp)>,
    rate_limiter: RateLimiter,
    /// By `Direction`.
    flows: [Flow; 2],
    /// See `TargetStatus::can_fetch_blocks`.
    can_fetch_blocks: bool,
    pub has_status_change: bool,
    reported_status: Option<TargetStatus>,
}

impl Target {
    pub fn start(env: &mut TargetEnv, record: Arc<VolumeRecord>) -> Self {
        let (context, volume, epoch) = (&mut *env.context, record.id, record.epoch);
        let handoff_link = record
            .handoff_node
            .filter(|node| *node != context.node && context.links.is_peer_online(*node))
            .map(|node| context.links.get_key(node, volume, LinkClass::Live))
            .filter(|key| context.links.is_up(*key));
        let mut target = Self {
            record: record.clone(),
            stage: Stage::Stopped,
            started_at: context.now,
            activation: Activation::default(),
            log: Log::default(),
            snapshots: Snapshots::default(),
            filler: None,
            members: Members::default(),
            demotion: Demotion::new(context, &record),
            unfenced_members: (record.lifecycle.get_abandoned_members().iter())
                .filter(|member| member.node != context.node)
                .map(|member| MemberState::new(*member, epoch, context.now))
                .collect(),
            queues: HostQueues::default(),
            max_log_depth: usize::MAX,

            shared_stall_at: None,
            committed_at: context.now,
            reported_position: None,
            rate_limiter: RateLimiter::default(),
            flows: Default::default(),
            can_fetch_blocks: false,
            has_status_change: true,
            reported_status: None,
        };
        target.update_record(env, record);
        if let Some(key) = handoff_link {
            target.stage = Stage::AwaitingHandoff(key);
            env.context.outputs.push_back(Output::SendRequest(key, Request::Handoff { volume, epoch }));
        } else {
            target.activate(env);
        }
        target
    }

    pub fn get_epoch(&self) -> Epoch {
        self.record.epoch
    }

    pub fn get_record(&self) -> &VolumeRecord {
        &self.record
    }

    /// Returns the latencies since the last call of each member that is awaited, or was in that time.
    pub fn take_member_latencies(&mut self) -> Vec<(NodeId, LatencySummary)> {
        (self.members.iter_mut())
            .filter(|member| member.is_awaited() || !member.reported_latencies.is_empty())
            .map(|member| (member.record.node, std::mem::take(&mut member.reported_latencies)))
            .collect()
    }

    pub fn is_stopped(&self) -> bool {
        self.stage == Stage::Stopped
    }

    /// Returns the committed position, once this epoch has committed an entry.
    pub fn get_committed(&self) -> Option<Position> {
        Some(self.log.committed).filter(|position| position.epoch == self.record.epoch && !self.is_stopped())
    }

    /// Returns the last acknowledged entry, once the first entry of this epoch is among them (I7).
    pub fn get_acknowledged(&self) -> Option<Position> {
        let sequence = self.log.acknowledged;
        (sequence >= self.activation.first_sequence?)
            .then_some(Position { epoch: self.record.epoch, sequence })
    }

    pub fn get_path_state(&self) -> PathState {
        match self.get_unfilled_path_state() {
            PathState::Optimized { .. } if self.record.bars_hosts() => PathState::Inaccessible,
            state => state,
        }
    }

    /// Returns the path state that the volume would have without a fill.
    fn get_unfilled_path_state(&self) -> PathState {
        match self.stage {
            Stage::AwaitingHandoff(_) => PathState::NonOptimized,
            // A salvage that starts again may merge other blocks, so hosts wait until its history is recorded.
            Stage::Running(Admission::Open)
                if self.record.is_initialized()
                    && !self.record.is_salvaging()
                    && (!self.is_restoring()
                        || (self.can_fetch_blocks && self.activation.duration.is_some())) =>
            {
                PathState::Optimized { epoch: self.record.epoch }
            }
            _ => PathState::Inaccessible,
        }
    }

    /// Whether the local replica lacks committed writes, or may come to lack them.
    fn is_restoring(&self) -> bool {
        self.members.get_local().is_none_or(|member| !member.is_awaited() || member.is_behind())
    }

    pub fn stop(&mut self, env: &mut TargetEnv) {
        let previous_stage = std::mem::replace(&mut self.stage, Stage::Stopped);
        self.has_status_change = true;
        env.set_path_state(PathState::Inaccessible);
        self.fail_all_requests(env);
        self.answer_snapshot_requests(env);
        self.stop_fill(env);
        for mut member in self.members.drain(..) {
            member.close(env, self.log.committed.sequence);
        }
        self.log = Log::default();
        self.finish_demotion_step(env);
        if let Stage::Running(Admission::HandingOff { requester: Some(requester) }) = previous_stage {
            self.finish_handoff(env, requester);
        }
    }

    /// Starts the pause of a switchover to `epoch`.
    pub fn handle_handoff(&mut self, env: &mut TargetEnv, connection: ConnectionId, epoch: Epoch) {
        if !matches!(self.stage, Stage::Running(Admission::Open | Admission::HandingOff { .. })) {
            self.stop(env);
            return self.finish_handoff(env, (connection, epoch));
        }
        self.stage = Stage::Running(Admission::HandingOff { requester: Some((connection, epoch)) });
        env.set_path_state(PathState::Inaccessible);
        self.fail_queued_requests(env);
    }

    fn finish_handoff(&self, env: &mut TargetEnv, (connection, epoch): (ConnectionId, Epoch)) {
        let backlog = self.rate_limiter.get_backlog(env.context.now);
        env.context.send_reply(connection, Reply::HandoffFinished { volume: self.record.id, epoch, backlog });
    }

    pub fn handle_handoff_finished(&mut self, env: &mut TargetEnv, epoch: Epoch, backlog: RateLimitBacklog) {
        if epoch != self.record.epoch {
            return;
        }
        self.rate_limiter.set_backlog(env.context.now, backlog);
        if matches!(self.stage, Stage::AwaitingHandoff(_)) {
            self.activate(env);
        }
    }

    pub fn handle_link_down(&mut self, env: &mut TargetEnv, key: LinkKey) {
        let is_affected = |member: &&mut MemberState| member.link == Some(key) && !member.is_closed();
        for member in self.members.iter_mut().chain(&mut self.unfenced_members).filter(is_affected) {
            member.reset(env.context, Some(FailureReason::Unreachable));
            self.has_status_change = true;
        }
        if self.stage == Stage::AwaitingHandoff(key) {
            self.activate(env);
        }
        self.open_sessions(env);
    }

    /// Whether `recover volume` could continue from a member that this target does not wait for (I10).
    fn needs_lease(&self) -> bool {
        self.record.members.iter().any(|member| member.is_full() && !member.role.is_required())
    }

    /// Whether a lease lets it complete requests that it otherwise could not, as with a lagging member.
    pub fn uses_lease(&self) -> bool {
        self.needs_lease() || self.demotion.has_lagging_member()
    }

    fn lacks_lease(&self, env: &TargetEnv) -> bool {
        !env.context.lease.is_valid(env.context.now) && self.needs_lease()
    }

    pub fn advance(&mut self, env: &mut TargetEnv) {
        if let Stage::Running(admission) = self.stage {
            if self.has_status_change {
                self.await_synced_members(env);
            }
            let was_demotion_due = self.begin_demotion_step(env);
            let durable = self.get_durable_sequence(env);
            // Nothing commits before initialization, so that until then any log can replace any other.
            if let Some(durable) = durable.filter(|_| self.record.is_initialized()) {
                let sequence = self.limit_lag(env.context, durable);
                self.advance_log(env, sequence);
            }
            self.advance_snapshots(env);
            self.set_unproven_replicas(self.list_unproven_sources(env));
            self.check_restore_sources(env);
            let is_serving = durable.is_some() && !self.is_blocked_by_restore();
            if is_serving && self.activation.duration.is_none() && !self.awaits_abandoned_member(env) {
                self.finish_activation(env);
            }
            if admission == Admission::Stalled
                && is_serving
                && self.log.count_unacknowledged() == 0
                && !self.members.has_stalled_member()
            {
                self.stage = Stage::Running(Admission::Open);
                self.has_status_change = true;
            }
            env.set_path_state(self.get_path_state());
            while let Some(request) = self.rate_limiter.take_ready_request(env.context.now) {
                self.queue_request(env, request);
            }
            self.advance_fill(env);
            self.start_requests(env, Direction::Write);
            self.advance_reads(env);
            self.check_late_members(env, was_demotion_due);
            if let Admission::HandingOff { requester: Some(requester) } = admission
                && self.log.count_unacknowledged() == 0
            {
                self.stage = Stage::Running(Admission::HandingOff { requester: None });
                self.finish_handoff(env, requester);
            }
        }
        self.finish_demotion_step(env);
        if std::mem::take(&mut self.has_status_change) {
            self.report_status(env);
        }
        self.answer_snapshot_requests(env);
    }

    /// Returns the earliest deadline that is too urgent for the periodic tick.
    pub fn get_urgent_deadline(&self, env: &TargetEnv) -> Option<Timestamp> {
        match self.stage {
            Stage::AwaitingHandoff(_) => Some(self.started_at + env.context.config.handoff_timeout),
            _ => self
                .members
                .iter()
                .filter_map(|member| member.get_retry_time(env.context.now))
                .chain(self.rate_limiter.get_next_deadline())
                .min(),
        }
    }

    /// Applies all timeouts. Returns whether any is still running.
    pub fn handle_tick(&mut self, env: &mut TargetEnv) -> bool {
        self.members.iter_mut().for_each(|member| member.record_current_wait(env.context.now));
        self.sample_wait_sources(env);
        let now = env.context.now;
        match self.stage {
            Stage::Stopped => return false,
            Stage::AwaitingHandoff(_) if now < self.started_at + env.context.config.handoff_timeout => {
                return true;
            }
            Stage::AwaitingHandoff(_) => self.activate(env),
            Stage::Choosing => {
                self.open_sessions(env);
                // The disk of a member that has not answered may have been declared lost.
                self.try_choose_log(env);
            }
            Stage::Running(_) => self.open_sessions(env),
        }
        let mut is_waiting = self.check_member_timeouts(env);
        is_waiting |= !self.unfenced_members.is_empty() || self.demotion.has_lagging_member();
        is_waiting |= self.update_reported_position(env);
        is_waiting |= self.check_snapshot_usage(env) || self.record.fill.is_some();
        is_waiting |= self.probe_lagging_members(env);
        is_waiting |= self.check_request_timeouts(env);
        self.limit_log_depth(env);
        let committed = self.log.committed.sequence;
        for member in self.members.iter_mut().filter(|member| member.is_streaming()) {
            if now >= self.committed_at + env.context.config.commit_delay {
                member.send_commit(env, committed);
            }
            is_waiting |= member.sent_committed < committed;
        }
        is_waiting
    }
}
