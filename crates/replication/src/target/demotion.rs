//! Completes requests without one late member, once the leader has granted that (I3, I11).
//!
//! A member is in the lagging set from its grant until it holds every acknowledged entry, and the report that omits it
//! ends the grant. While the grant is in use the member is *demoted*: it still gets every entry, and commits wait for it.
//! The log keeps what it lacks, and `lag.rs` limits how much that is.

use std::cmp::Reverse;
use std::time::Duration;

use voldrain_types::quorum::Quorum;
use voldrain_types::{DemotionVerdict, LagReport, NodeId, Timestamp, VolumeRecord};

use super::member::MemberState;
use super::{Target, TargetEnv};
use crate::context::Context;
use crate::flow::Direction;
use crate::{Output, Safeguard};

/// A grant outlives its use by this long, so that a member which is often late costs few requests.
const IDLE_GRANT_DURATION: Duration = Duration::from_millis(50);
/// An older grant is returned as soon as its member has caught up, because the leader may need that member in sync.
const MAX_GRANT_DURATION: Duration = Duration::from_secs(1);
const REFUSAL_BACKOFF: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct Grant {
    node: NodeId,
    granted_at: Timestamp,
    /// When its use last began or ended.
    changed_at: Timestamp,
}

/// All other members have reached `goal`, a sequence number or a barrier, and the one on `node` has not.
#[derive(Clone, Copy)]
struct Delay {
    node: NodeId,
    goal: u64,
    since: Timestamp,
}

pub(super) struct Demotion {
    lagging_nodes: Vec<NodeId>,
    grant: Option<Grant>,
    /// The most that may be acknowledged and not durable on the demoted member.
    pub lag_limit_bytes: usize,
    /// By `Direction`.
    delays: [Option<Delay>; 2],
    /// When the demotion of the late member is or was due.
    due_at: Option<Timestamp>,
    /// A demotion became due after the grant's use was decided, so the target must advance again at once.
    is_step_due: bool,
    /// The request of the latest report, until its verdict.
    requested_node: Option<NodeId>,
    request_after: Timestamp,
    report_counter: u64,
    is_report_due: bool,
    /// This target's part of `Masking::lag_bytes`.
    lag_bytes: usize,
    /// Its current entry in `Masking::timers`.
    deadline: Option<Timestamp>,
}

impl Demotion {
    pub fn new(context: &Context, record: &VolumeRecord) -> Self {
        let mut lagging_nodes = record.lagging_nodes.clone();
        lagging_nodes.retain(|_| context.config.has_safeguard(Safeguard::InheritedLag));
        Self {
            lagging_nodes,
            grant: None,
            lag_limit_bytes: 0,
            delays: [None; 2],
            due_at: None,
            is_step_due: false,
            requested_node: None,
            request_after: Timestamp::ZERO,
            report_counter: 0,
            is_report_due: true,
            lag_bytes: 0,
            deadline: None,
        }
    }

    pub fn has_lagging_member(&self) -> bool {
        !self.lagging_nodes.is_empty()
    }

    pub fn has_grant_expired(&self, time: Timestamp) -> bool {
        self.grant.is_some_and(|grant| time >= grant.granted_at + MAX_GRANT_DURATION)
    }

    /// Repeats the report for a new stream, and discards the verdict that an earlier leader may still send.
    pub fn forget_report(&mut self) {
        (self.requested_node, self.is_report_due) = (None, true);
    }

    /// Removes the members that `record` does not require.
    pub fn follow_record(&mut self, record: &VolumeRecord) {
        let is_required =
            |node: &NodeId| record.find_member(*node).is_some_and(|member| member.role.is_required());
        self.is_report_due |= self.lagging_nodes.extract_if(.., |node| !is_required(node)).count() > 0;
        self.is_report_due |= self.requested_node.take_if(|node| !is_required(node)).is_some();
        self.grant.take_if(|grant| !is_required(&grant.node));
    }
}

impl MemberState {
    fn get_position(&self, context: &Context, direction: Direction) -> Option<u64> {
        match direction {
            Direction::Read => self.get_confirmed_barrier(context),
            Direction::Write => self.get_complete_sequence().map(|sequence| sequence.0),
        }
    }
}

impl Target {
    pub(super) fn get_quorum(&self) -> Quorum<'_> {
        Quorum { record: &self.record, lagging_nodes: Some(&self.demotion.lagging_nodes) }
    }

    pub fn get_masking_deadline(&self) -> Option<Timestamp> {
        self.demotion.deadline
    }

    pub fn handle_demotion_verdict(&mut self, env: &mut TargetEnv, verdict: DemotionVerdict) {
        let (config, demotion) = (&env.context.config, &mut self.demotion);
        let is_latest =
            verdict.counter == demotion.report_counter || !config.has_safeguard(Safeguard::LatestGrant);
        let Some(node) = demotion.requested_node.take_if(|_| is_latest && verdict.epoch == self.record.epoch)
        else {
            return;
        };
        if verdict.is_granted || !config.has_safeguard(Safeguard::DemotionGrant) {
            self.accept_grant(env, node);
        } else {
            demotion.request_after = env.context.now + REFUSAL_BACKOFF;
            env.context.statistics.refused_demotion_count += 1;
        }
    }

    fn accept_grant(&mut self, env: &TargetEnv, node: NodeId) {
        let (now, demotion) = (env.context.now, &mut self.demotion);
        assert!(
            demotion.lagging_nodes.iter().all(|lagging| *lagging == node)
                || !env.context.config.has_safeguard(Safeguard::SingleGrant),
            "I11: volume {} would demote node {node} while {:?} lag",
            self.record.name,
            demotion.lagging_nodes
        );
        if !demotion.lagging_nodes.contains(&node) {
            demotion.lagging_nodes.push(node);
        }
        demotion.grant = Some(Grant { node, granted_at: now, changed_at: now });
    }

    /// Whether the rules allow requests to complete without the member on `node`, given a grant (I3, I10).
    fn may_demote(&self, env: &TargetEnv, node: NodeId) -> bool {
        let (context, mut quorum) = (&*env.context, self.get_quorum());
        if !context.config.has_safeguard(Safeguard::SingleGrant) {
            quorum.lagging_nodes = Some(&[]);
        }
        quorum.can_demote(node, |_| true)
            // Reads start with the acknowledgement of the first entry, and need every committed entry in the local replica.
            && self.members.get_local().is_some_and(|member| member.is_awaited() && member.is_complete())
            && context.lease.is_valid(context.now)
            && context.masking.has_lag_capacity(&context.config)
    }

    /// Returns the member that alone keeps requests waiting, and when its demotion is due. For writes it must have stalled,
    /// because no write is acknowledged ahead of a member that is only slow.
    fn find_late_member(&self, context: &Context) -> Option<(NodeId, Timestamp)> {
        let [read_delay, write_delay] = self.demotion.delays;
        // Writes that wait for credit have not been sent, so the entries of other volumes show the delay.
        let is_blocked = self.flows[Direction::Write as usize].waiting_since.is_some();
        if read_delay.is_none() && write_delay.is_none() && !is_blocked {
            return None;
        }
        let delay = context.masking.get_delay(&context.config);
        let late_writer = write_delay.and_then(|Delay { node, since, .. }| {
            let member = self.members.iter().find(|member| member.record.node == node)?;
            let stall_time = if member.is_complete() { member.find_stall_time(context, delay) } else { None };
            // A stall that the writes of other volumes have shown for long needs no further proof.
            Some((node, stall_time.map_or(since + delay, |time| (since + delay).clamp(time, time + delay))))
        });
        let stalls = (self.members.iter_awaited().filter(|_| is_blocked))
            .filter_map(|member| Some((member.record.node, member.find_stall_time(context, delay)?)));
        let is_shared = stalls.clone().filter(|(_, due_at)| *due_at <= context.now).count() > 1;
        let late_reader = read_delay.map(|Delay { node, since, .. }| (node, since + delay));
        let candidates = late_reader.into_iter().chain(late_writer).chain(stalls.filter(|_| !is_shared));
        candidates.min_by_key(|(_, due_at)| *due_at)
    }

    /// Notes which member, if any, is the only one that the oldest request of `direction` waits for.
    fn track_delay(&mut self, context: &Context, direction: Direction) {
        let needed = match direction {
            Direction::Read => self.queues.reads.get_oldest_barrier(),
            Direction::Write => (self.log.count_unacknowledged() > 0).then(|| self.log.acknowledged.0 + 1),
        };
        let delay = &mut self.demotion.delays[direction as usize];
        let Some(needed) = needed else { return *delay = None };
        let members = (self.members.iter_awaited())
            .filter(|member| !member.is_demoted || context.config.has_safeguard(Safeguard::SingleGrant));
        let (mut late_member, mut late_count, mut goal) = (None, 0, None);
        for member in members {
            let position = member.get_position(context, direction);
            if delay.is_some_and(|delay| member.record.node == delay.node && position < Some(delay.goal)) {
                return;
            }
            match position.filter(|position| *position >= needed) {
                Some(position) => goal = Some(position.min(goal.unwrap_or(position))),
                None => (late_member, late_count) = (Some(member), late_count + 1),
            }
        }
        *delay = late_member.filter(|_| late_count == 1).zip(goal).map(|(member, goal)| {
            // A link also carries the barriers of other volumes, which this member may never be asked for.
            let limit =
                if direction == Direction::Read { member.requested_barrier.max(needed) } else { goal };
            Delay { node: member.record.node, goal: goal.min(limit), since: context.now }
        });
    }

    /// Starts or ends the use of the grant, if there is one. Call it before any request completes. Returns whether a
    /// demotion was due.
    pub(super) fn begin_demotion_step(&mut self, env: &mut TargetEnv) -> bool {
        if self.demotion.grant.is_none() {
            return false;
        }
        let late_node = self.find_due_node(env.context);
        self.update_demotion(env, late_node);
        late_node.is_some()
    }

    /// Requests a grant if a demotion is due, and notes when the next one will be. Call it after requests have started,
    /// because the window that has just refused a write may have stalled long ago.
    pub(super) fn check_late_members(&mut self, env: &mut TargetEnv, was_demotion_due: bool) {
        if !self.record.allows_demotion {
            return;
        }
        let late_node = self.find_due_node(env.context);
        match self.demotion.grant {
            None => self.update_demotion(env, late_node),
            Some(_) => self.demotion.is_step_due = late_node.is_some() && !was_demotion_due,
        }
    }

    /// Updates `Demotion::delays` and `Demotion::due_at`, and returns the member whose demotion is due now.
    fn find_due_node(&mut self, context: &Context) -> Option<NodeId> {
        self.track_delay(context, Direction::Read);
        self.track_delay(context, Direction::Write);
        let late_member = self.find_late_member(context);
        self.demotion.due_at = late_member.map(|(_, due_at)| due_at);
        late_member.filter(|(_, due_at)| *due_at <= context.now).map(|(node, _)| node)
    }

    /// Starts or ends the use of the grant, or requests one for `late_node`.
    fn update_demotion(&mut self, env: &mut TargetEnv, late_node: Option<NodeId>) {
        let now = env.context.now;
        let has_single_grant = env.context.config.has_safeguard(Safeguard::SingleGrant);
        if let Some(grant) = self
            .demotion
            .grant
            .filter(|grant| has_single_grant || late_node.is_none_or(|node| node == grant.node))
        {
            self.update_grant_use(env, grant, late_node);
        } else if let Some(node) = late_node
            && self.demotion.requested_node != Some(node)
            && now >= self.demotion.request_after
            && self.may_demote(env, node)
        {
            (self.demotion.requested_node, self.demotion.is_report_due) = (Some(node), true);
            if !env.context.config.has_safeguard(Safeguard::DemotionReply) {
                self.accept_grant(env, node);
            }
        } else if late_node.is_none() && self.demotion.requested_node.take().is_some() {
            // A request that still waits for the node's budget leaves it to longer stalls.
            self.demotion.is_report_due = true;
        }
    }

    fn update_grant_use(&mut self, env: &mut TargetEnv, grant: Grant, late_node: Option<NodeId>) {
        let (context, now) = (&*env.context, env.context.now);
        let Some(index) = self.members.iter().position(|member| member.record.node == grant.node) else {
            return;
        };
        let member = &self.members[index];
        let has_expired = self.demotion.has_grant_expired(now);
        let has_recovered = || {
            let link = member
                .link
                .filter(|key| !self.demotion.has_grant_expired(context.links.get_last_reply_time(*key)));
            let barrier_time = link.and_then(|key| context.links.get_oldest_barrier_time(key));
            self.holds_in_sync_position(context, member)
                && barrier_time.is_none_or(|time| now < time + context.masking.get_delay(&context.config))
                && (member.progress_at > grant.changed_at
                    || self.queues.get_oldest_arrival(Direction::Write).is_none())
        };
        let is_needed = match member.is_demoted {
            true => !has_recovered(),
            // An expired grant is returned and requested again, unless the member could not be readmitted.
            false => {
                late_node == Some(grant.node)
                    && !(has_expired && self.holds_in_sync_position(context, member))
            }
        };
        let is_demoted = is_needed && self.may_demote(env, grant.node);
        if is_demoted != member.is_demoted {
            self.members[index].is_demoted = is_demoted;
            self.members[index].catch_up_pace = Default::default();
            self.demotion.grant = Some(Grant { changed_at: now, ..grant });
            self.demotion.delays = [None; 2];
            self.demotion.is_report_due |=
                !is_demoted && !env.context.config.has_safeguard(Safeguard::ReportEndsGrant);
            self.demotion.lag_limit_bytes = 0;
            env.context.statistics.demotion_count += u64::from(is_demoted);
            env.context.credits.request_schedule(Direction::Write);
        }
        let is_other_late = late_node.is_some_and(|node| node != grant.node);
        let is_idle = self.demotion.grant.is_some_and(|grant| now >= grant.changed_at + IDLE_GRANT_DURATION);
        if !is_demoted
            && (has_expired || is_other_late || is_idle)
            && self.holds_in_sync_position(env.context, &self.members[index])
        {
            self.demotion.grant = None;
            self.readmit_members(env.context);
        }
    }

    /// Whether `member` holds the last acknowledged entry and the first of this epoch, which follows all earlier ones.
    fn holds_in_sync_position(&self, context: &Context, member: &MemberState) -> bool {
        let needed = match context.config.has_safeguard(Safeguard::InSyncReadmission) {
            true => self.activation.first_sequence.map(|first| first.max(self.log.acknowledged)),
            false => Some(self.log.committed.sequence),
        };
        match needed {
            Some(needed) => member.get_complete_sequence() >= Some(needed),
            None => !context.config.has_safeguard(Safeguard::FirstEntryReadmission),
        }
    }

    /// Removes the members from the lagging set that have no grant and lack nothing.
    fn readmit_members(&mut self, context: &Context) {
        let granted_node = self.demotion.grant.map(|grant| grant.node);
        for member in self.members.iter().filter(|member| Some(member.record.node) != granted_node) {
            if let Some(index) =
                self.demotion.lagging_nodes.iter().position(|node| *node == member.record.node)
                && self.holds_in_sync_position(context, member)
            {
                assert!(
                    !member.is_demoted,
                    "I11: volume {} readmits a member that it does not wait for",
                    self.record.name
                );
                self.demotion.lagging_nodes.remove(index);
                self.demotion.is_report_due = true;
            }
        }
    }

    /// Reports the lagging set if it has changed, and sets the timer for the next late member or late read.
    pub(super) fn finish_demotion_step(&mut self, env: &mut TargetEnv) {
        let lag_bytes = self.log.acknowledged_bytes;
        env.context.masking.lag_bytes += lag_bytes;
        env.context.masking.lag_bytes -= std::mem::replace(&mut self.demotion.lag_bytes, lag_bytes);
        if self.is_stopped()
            || !self.record.allows_demotion
                && self.record.lagging_nodes.is_empty()
                && !self.demotion.has_lagging_member()
        {
            return self.demotion.deadline = None;
        }
        if self.demotion.has_lagging_member() {
            self.readmit_members(env.context);
        }
        if std::mem::take(&mut self.demotion.is_report_due) {
            self.demotion.report_counter += 1;
            let mut lagging_nodes = self.demotion.lagging_nodes.clone();
            if !env.context.config.has_safeguard(Safeguard::ReportEndsGrant)
                && self.members.get_demoted().is_none()
            {
                lagging_nodes.retain(|node| self.demotion.grant.is_none_or(|grant| grant.node != *node));
            }
            env.context.outputs.push_back(Output::LagReport(LagReport {
                volume: self.record.id,
                epoch: self.record.epoch,
                membership_version: self.record.membership_version,
                counter: self.demotion.report_counter,
                lagging_nodes,
                requested_node: self.demotion.requested_node,
            }));
        }
        let deadline = self.record.allows_demotion.then(|| self.find_masking_deadline(env.context)).flatten();
        // The timer of a deadline that has passed may be gone.
        let previous_deadline = std::mem::replace(&mut self.demotion.deadline, deadline);
        if previous_deadline.filter(|time| *time > env.context.now) != deadline {
            env.context.masking.timers.extend(deadline.map(|deadline| Reverse((deadline, self.record.id))));
        }
    }

    fn find_masking_deadline(&mut self, context: &Context) -> Option<Timestamp> {
        if std::mem::take(&mut self.demotion.is_step_due) {
            return Some(context.now);
        }
        let member_deadline = self.demotion.due_at.map(|due_at| due_at.max(self.demotion.request_after));
        let has_writes = self.log.count_unacknowledged() > 0 || self.queues.writes.count_queued_writes() > 0;
        let growth_time = self.find_lag_growth_time(context).filter(|_| has_writes);
        // What is due has been acted on, and the tick covers what could not be.
        member_deadline
            .into_iter()
            .chain(growth_time)
            .chain(self.find_repeat_deadline(context))
            .filter(|deadline| *deadline > context.now)
            .min()
    }
}
