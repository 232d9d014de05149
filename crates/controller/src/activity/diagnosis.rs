//! Attributes a slow volume's latency to a rate limit, a disk, a node or a link.
//!
//! A part explains a latency if it takes at least half of it, or is slow by itself. The diagnosis follows that
//! rule from the volume to its slowest replica, and from there to its disk, its node, or else the link.

use std::time::Duration;

use voldrain_api::{SlowCause, Slowness};
use voldrain_types::{NodeId, TargetActivity};

use super::fleet::{FleetActivity, Latency};

const SLOW_MEAN_LATENCY: Duration = Duration::from_millis(20);
const SLOW_WAIT: Duration = Duration::from_millis(100);
/// A younger disk request may only have been overtaken by a pause of the whole process.
const HUNG_DISK_AGE: Duration = Duration::from_secs(1);

/// The statistic by which a volume is slow. Its parts are compared by the same one.
#[derive(Clone, Copy)]
enum Statistic {
    Mean,
    Longest,
}

impl Statistic {
    fn select(self, latency: Latency) -> Duration {
        match self {
            Self::Mean => latency.mean.unwrap_or(latency.longest),
            Self::Longest => latency.longest,
        }
    }

    fn get_slow_threshold(self) -> Duration {
        match self {
            Self::Mean => SLOW_MEAN_LATENCY,
            Self::Longest => SLOW_WAIT,
        }
    }

    fn describe(self, latency: Duration) -> String {
        match self {
            Self::Mean => format!("{latency:.1?} on average"),
            Self::Longest => format!("up to {latency:.1?}"),
        }
    }
}

fn explains_latency(part: Duration, whole: Duration) -> bool {
    part >= whole / 2
}

struct Diagnosis<'a> {
    fleet: &'a FleetActivity,
    target_node: NodeId,
    statistic: Statistic,
}

/// Returns `None` for a volume that is not slow.
pub(super) fn diagnose_volume(
    fleet: &FleetActivity,
    target_node: NodeId,
    target: &TargetActivity,
) -> Option<Slowness> {
    let mean = target.reads.get_mean().max(target.writes.get_mean()).unwrap_or_default();
    let longest = target.reads.longest.max(target.writes.longest);
    // Requests that have not completed are in no mean, so a current stall goes first.
    let (statistic, latency) = if mean >= SLOW_MEAN_LATENCY && longest < HUNG_DISK_AGE {
        (Statistic::Mean, mean)
    } else if longest >= SLOW_WAIT {
        (Statistic::Longest, longest)
    } else {
        return Diagnosis { fleet, target_node, statistic: Statistic::Longest }.find_target_stall();
    };
    let (cause, node, reason) = Diagnosis { fleet, target_node, statistic }.find_cause(target, latency);
    let message = format!("requests take {}: {reason}", statistic.describe(latency));
    Some(Slowness { cause, node: fleet.get_node_name(node), message })
}

impl Diagnosis<'_> {
    /// Requests that arrive while their target's process stalls wait in the socket, where it cannot time them.
    fn find_target_stall(&self) -> Option<Slowness> {
        let stall = self.fleet.get_node(self.target_node)?.observed_latency?.longest;
        (stall >= SLOW_WAIT && self.find_disk_cause(self.target_node, stall).is_none()).then(|| {
            let node = self.fleet.get_node_name(self.target_node);
            let duration = Statistic::Longest.describe(stall);
            let message = format!("the target's node {node} takes {duration} to answer its peers, so requests may wait that long before it times them");
            Slowness { cause: SlowCause::Node, node, message }
        })
    }

    fn find_cause(&self, target: &TargetActivity, latency: Duration) -> (SlowCause, NodeId, String) {
        if target.is_rate_limited {
            return (SlowCause::RateLimit, self.target_node, "the volume is at its rate limit".to_owned());
        }
        // A volume that only reads has no sample of its own, and still waits for its members' barriers.
        let members =
            Vec::from_iter(target.members.iter().filter_map(|(node, writes)| match writes.is_empty() {
                true => Some((*node, self.find_observed_latency(*node)?)),
                false => Some((*node, self.statistic.select(writes.into()))),
            }));
        if let Some(&(node, member_latency)) = members.iter().max_by_key(|(_, latency)| *latency)
            // Behind a slow member, requests spend most of their time waiting for credit.
            && (explains_latency(member_latency, latency) || member_latency >= self.statistic.get_slow_threshold())
        {
            let are_all_slow = members.len() > 1
                && members.iter().all(|(_, other)| explains_latency(*other, member_latency));
            return self.find_member_cause(node, member_latency, are_all_slow);
        }
        self.find_disk_cause(self.target_node, latency).unwrap_or_else(|| {
            let name = self.fleet.get_node_name(self.target_node);
            let reason =
                format!("no replica is as slow, so they queue at the target on {name}, or a move held them");
            (SlowCause::Target, self.target_node, reason)
        })
    }

    fn find_member_cause(
        &self,
        node: NodeId,
        latency: Duration,
        are_all_slow: bool,
    ) -> (SlowCause, NodeId, String) {
        if let Some(cause) = self.find_disk_cause(node, latency) {
            return cause;
        }
        let [name, target_name] = [node, self.target_node].map(|node| self.fleet.get_node_name(node));
        let duration = self.statistic.describe(latency);
        let is_slow_for_others =
            |node| self.find_observed_latency(node).map(|other| explains_latency(other, latency));
        if node == self.target_node || are_all_slow || is_slow_for_others(self.target_node) == Some(true) {
            let reason = format!("the target's node {target_name} is slow, although its disk is not");
            return (SlowCause::Node, self.target_node, reason);
        }
        let (cause, conclusion) = match is_slow_for_others(node) {
            Some(true) => (
                SlowCause::Node,
                "that node is slow for other targets too, although its disk is not".to_owned(),
            ),
            Some(false) => (
                SlowCause::Link,
                format!("that node is fast for other targets, so check the link from {target_name}"),
            ),
            None => (
                SlowCause::Node,
                format!("its disk is not slow, so check that node and the link from {target_name}"),
            ),
        };
        (cause, node, format!("the replica on {name} takes {duration}; {conclusion}"))
    }

    fn find_disk_cause(&self, node: NodeId, latency: Duration) -> Option<(SlowCause, NodeId, String)> {
        let disk = self.fleet.get_node(node)?.disk;
        let name = self.fleet.get_node_name(node);
        // Only the target's disk serves this volume's reads.
        let mean = disk.mean_write.max(disk.mean_read.filter(|_| node == self.target_node));
        let is_mean_the_cause =
            |mean: &Duration| explains_latency(*mean, latency) || *mean >= SLOW_MEAN_LATENCY;
        let reason = match disk.oldest_request_age.filter(|age| *age >= HUNG_DISK_AGE) {
            Some(age) => format!("the disk of {name} has not answered a request for {age:.1?}"),
            None => format!(
                "the disk of {name} takes {}",
                Statistic::Mean.describe(mean.filter(is_mean_the_cause)?)
            ),
        };
        Some((SlowCause::Disk, node, reason))
    }

    /// Returns the latency of `node` for targets on other nodes than this volume's.
    fn find_observed_latency(&self, node: NodeId) -> Option<Duration> {
        Some(self.statistic.select(self.fleet.get_node(node)?.find_observed_latency(Some(self.target_node))?))
    }
}
