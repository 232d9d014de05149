//! Finds what a target's oldest read and oldest write are waiting for.

use std::time::Duration;

use voldrain_types::{NodeId, Timestamp, WaitCause, WaitSource};

use super::member::MemberState;
use super::{Stage, Target, TargetEnv};
use crate::context::Context;
use crate::flow::{Direction, Resource};

/// A younger request is not sampled. A link or disk that has finished something within this time works.
const MIN_WAIT: Duration = Duration::from_millis(30);

impl MemberState {
    /// Tells the member's link from its disk, for an entry that it has owed since `start`.
    fn find_delay_source(&self, context: &Context, start: Timestamp) -> WaitSource {
        let is_late = |time| context.get_age(time) > MIN_WAIT;
        let cause = match self.link {
            None => WaitCause::Disk,
            Some(key) if !context.links.is_up(key) => WaitCause::Link,
            Some(key) if context.links.get_oldest_barrier_time(key).is_some_and(is_late) => WaitCause::Link,
            Some(key) if context.links.is_delivered(key, start) => WaitCause::Disk,
            Some(key) if !is_late(context.links.get_last_reply_time(key)) => WaitCause::Disk,
            Some(_) => WaitCause::Peer,
        };
        WaitSource { cause, node: self.record.node }
    }
}

impl Target {
    /// Adds the current sources to the shard's `WaitLog`.
    pub(super) fn sample_wait_sources(&self, env: &mut TargetEnv) {
        for direction in [Direction::Read, Direction::Write] {
            let context = &*env.context;
            let is_old = |time: &Timestamp| context.now >= *time + MIN_WAIT;
            let queued_at = self.queues.get_oldest_arrival(direction).filter(is_old);
            let (start, source) = match (queued_at, self.rate_limiter.get_oldest_arrival().filter(is_old)) {
                (Some(start), _) => (start, self.find_wait_source(env, direction, start)),
                (None, Some(start)) => {
                    (start, WaitSource { cause: WaitCause::RateLimit, node: context.node })
                }
                (None, None) => continue,
            };
            let age = context.get_age(start);
            env.context.health_meter.record_wait(self.record.id, source, age);
            env.context.waits.add_sample((self.record.id, direction), start..env.context.now, source);
        }
    }

    fn find_wait_source(&self, env: &TargetEnv, direction: Direction, start: Timestamp) -> WaitSource {
        let context = &*env.context;
        let awaited_members = self.members.iter().filter(|member| member.is_awaited());
        let activation = WaitSource { cause: WaitCause::Activation, node: context.node };
        if let Some(member) = awaited_members.clone().find(|member| !member.is_complete()) {
            return member.find_delay_source(context, start);
        } else if !matches!(self.stage, Stage::Running(_)) || self.get_durable_sequence(env).is_none() {
            return activation;
        }
        let unconfirmed_member = (awaited_members.clone())
            .filter(|member| member.link.is_some_and(|key| !context.links.is_delivered(key, start)))
            .min_by_key(|member| {
                member.link.and_then(|key| context.links.get_oldest_barrier_time(key)).unwrap_or(context.now)
            });
        let slowest_member = awaited_members.min_by_key(|member| member.durable);
        let owed_since = slowest_member.and_then(MemberState::get_oldest_send_time);
        let flow = &self.flows[direction as usize];
        let blocking_resource = flow.waiting_since.and(flow.blocking_resource);
        match (direction, slowest_member.zip(owed_since), blocking_resource) {
            (Direction::Write, Some((member, sent_at)), _)
                if blocking_resource.is_none() || context.get_age(sent_at) > MIN_WAIT =>
            {
                member.find_delay_source(context, sent_at)
            }
            (_, _, Some(resource)) => self.find_credit_source(context, resource),
            _ => match unconfirmed_member.filter(|_| self.queues.reads.is_first_read_finished()) {
                Some(member) => WaitSource { cause: WaitCause::Link, node: member.record.node },
                None => WaitSource { cause: WaitCause::Disk, node: context.node },
            },
        }
    }

    /// A full window is a queue as long as its requests finish.
    fn find_credit_source(&self, context: &Context, resource: Resource) -> WaitSource {
        let node: NodeId = if let Resource::Link(key, _) = resource { key.node } else { context.node };
        let stall_start = context.credits.get_stall_start(resource);
        let member = self.members.iter().find(|member| member.record.node == node);
        match stall_start.filter(|start| context.get_age(*start) > MIN_WAIT).zip(member) {
            Some((start, member)) => member.find_delay_source(context, start),
            None => WaitSource { cause: WaitCause::Queue, node },
        }
    }
}
