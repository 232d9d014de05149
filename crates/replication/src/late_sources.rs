//! Keeps one slow source from holding the end of a catch-up.
//!
//! A returning node has few requests on each of its links, so their counts do not show which source is slow. A request
//! whose link delivers nothing is given up for another source, and its node ranks last for a while, as after a failed
//! link. Only a source that is not late itself takes over, so a slow receiver or network repeats few requests.

use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{Member, NodeId, Role, Timestamp, VolumeRecord};

use crate::Reply;
use crate::context::Context;

/// This multiple of the common round trip is added, which covers the opening of a link.
const ROUND_TRIP_FACTOR: u32 = 6;
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct LateSources {
    avoided_until: FxHashMap<NodeId, Timestamp>,
}

impl LateSources {
    pub fn avoid_node(&mut self, now: Timestamp, node: NodeId) {
        self.avoided_until.insert(node, now + AVOIDANCE_DURATION);
    }

    pub fn is_late(&self, now: Timestamp, node: NodeId) -> bool {
        self.avoided_until.get(&node).is_some_and(|time| now < *time)
    }
}

/// Fails the request `tag` into a replica of `record` if it is late, and another in-sync replica can answer it.
pub(crate) fn abandon_late_request(context: &mut Context, record: &VolumeRecord, tag: u64) {
    let Some(scan) = context.requested_scans.get(&tag) else { return };
    let (Some(key), links, now) = (scan.link, &context.links, context.now) else { return };
    let timeout = MIN_TIMEOUT + links.round_trips.get_common_peak(now) * ROUND_TRIP_FACTOR;
    // A source that only waits for its disk's budget sends `Reply::ScansPending`.
    let is_late = context.get_age(scan.sent_at.max(links.get_last_reply_time(key))) > timeout;
    let is_alternative = |member: &Member| {
        member.role == Role::InSync
            && ![context.node, key.node].contains(&member.node)
            && links.is_peer_online(member.node)
            && !context.late_sources.is_late(now, member.node)
    };
    if is_late && record.members.iter().any(is_alternative) {
        context.late_sources.avoid_node(now, key.node);
        context.local_replies.push_back(Reply::Scan { tag, result: None });
    }
}
