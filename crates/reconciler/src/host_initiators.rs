//! Chooses the one initiator of each host NQN. See journal/one-writer.md.
//!
//! The choice is in the host's record, so nodes admit the incumbent without asking, whatever has restarted.
//! They report any other initiator as a candidate. Every path's node then probes the incumbent. If it answers
//! on none, it is fenced on all volumes, and only then is the candidate recorded.
//!
//! Neither a probe nor a fence is stored: the next leader admits the incumbent again and starts over.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_nvme::server::CONFLICT_LIFETIME;
use voldrain_types::{
    Feature, HostId, HostStatus, Initiator, MAX_INITIATOR_ADDRESS_COUNT, NodeId, Timestamp,
};

use crate::RecordKey;
use crate::state::{ClusterState, HostProbe, Priority};

/// The delay before an incumbent that has answered is probed again.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a fence waits for a failover. A volume that still has none stays with a target that the newcomer
/// cannot use, and its next epoch fences that target, so it never has two writers either.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FENCED_INITIATOR_COUNT: usize = 16;

type Statuses = BTreeMap<NodeId, HostStatus>;

#[derive(Clone, Copy)]
enum Stage {
    Waiting { until: Timestamp },
    Probing { number: u64 },
    Fencing { number: u64, failover_deadline: Timestamp },
}

/// An initiator that was refused recently.
struct Refusal {
    initiator: Initiator,
    expires_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct HostInitiators {
    /// The hosts that have candidates.
    stages: BTreeMap<HostId, Stage>,
    refusals: BTreeMap<HostId, Refusal>,
    last_probe_number: u64,
}

/// Returns whether the incumbent has answered probe `number`, or `None` while a node has yet to report.
fn collect_probe_results(
    cluster: &ClusterState,
    host: HostId,
    statuses: &Statuses,
    number: u64,
) -> Option<bool> {
    let find_result = |id: &NodeId| statuses.get(id)?.probe_result.filter(|result| result.number == number);
    if statuses.keys().filter_map(find_result).any(|result| result.is_answered) {
        return Some(true);
    }
    let is_awaited = |id: &NodeId| {
        cluster.nodes.get(id).is_some_and(|node| {
            !node.is_offline()
                && !node.observed.statistics.is_inventory_stalled
                && node.has_feature(Feature::HostProbes)
        })
    };
    let path_nodes = cluster.publisher.list_path_nodes(host);
    path_nodes.iter().all(|id| find_result(id).is_some() || !is_awaited(id)).then_some(false)
}

/// Whether every volume of `host` is served by a node that has confirmed fence `number`.
fn are_volumes_fenced(cluster: &ClusterState, host: HostId, statuses: &Statuses, number: u64) -> bool {
    cluster.hosts[&host].namespaces.values().filter_map(|id| cluster.volumes.get(id)).all(|volume| {
        let result = statuses.get(&volume.get_record().target_node).and_then(|status| status.probe_result);
        volume.has_served() && result.is_some_and(|result| result.number == number)
    })
}

fn admit_initiator(cluster: &mut ClusterState, host: HostId, initiator: &Initiator) {
    let record = &cluster.hosts[&host].record;
    if let Some(incumbent) = &record.initiator {
        let nqn = &record.host_nqn;
        let message =
            format!("{nqn} now connects from {initiator}; {incumbent} answered on no path and is fenced");
        cluster.log_event("host-takeover", None, None, None, message);
    }
    cluster.update_host(host, Priority::Urgent, |record| {
        // A boot or process that was fenced may hold cached data and queued writes from before the takeover.
        let incumbent = record.initiator.replace(initiator.clone());
        record
            .fenced_initiators
            .extend(incumbent.filter(Initiator::has_instance_id).map(|incumbent| incumbent.id));
        if record.fenced_initiators.len() > MAX_FENCED_INITIATOR_COUNT {
            record.fenced_initiators.remove(0);
        }
    });
}

/// Adds the source addresses that the incumbent has declared, and drops the oldest beyond the limit.
pub(crate) fn record_declared_addresses(cluster: &mut ClusterState, host: HostId, declared: &Initiator) {
    let incumbent = cluster.hosts[&host].record.initiator.clone();
    let Some(mut incumbent) = incumbent.filter(|incumbent| incumbent.is_same_machine(declared)) else {
        return;
    };
    if declared.addresses.iter().any(|address| !incumbent.addresses.contains(address)) {
        incumbent.addresses.retain(|address| !declared.addresses.contains(address));
        incumbent.addresses.splice(..0, declared.addresses.clone());
        incumbent.addresses.truncate(MAX_INITIATOR_ADDRESS_COUNT);
        cluster.update_host(host, Priority::Urgent, |record| record.initiator = Some(incumbent));
    }
}

impl HostInitiators {
    pub fn forget_host(&mut self, host: HostId) {
        self.stages.remove(&host);
        self.refusals.remove(&host);
    }

    /// Returns the hosts that need `advance` even if no status changes.
    pub fn list_active_hosts(&self) -> BTreeSet<HostId> {
        self.stages.keys().chain(self.refusals.keys()).copied().collect()
    }

    pub fn find_refused_initiator(&self, host: HostId) -> Option<&Initiator> {
        self.refusals.get(&host).map(|refusal| &refusal.initiator)
    }

    fn record_refusal(&mut self, now: Timestamp, host: HostId, initiator: &Initiator) {
        self.refusals
            .insert(host, Refusal { initiator: initiator.clone(), expires_at: now + CONFLICT_LIFETIME });
    }

    fn start_probe(&mut self, cluster: &mut ClusterState, host: HostId, is_fence: bool) -> u64 {
        // Each leader starts at a revision far above the last one's, so no number is used twice.
        self.last_probe_number = self.last_probe_number.max(cluster.record.revision.0) + 1;
        cluster.publish_host_probe(host, Some(HostProbe { number: self.last_probe_number, is_fence }));
        self.last_probe_number
    }

    pub fn advance(&mut self, cluster: &mut ClusterState, host: HostId, statuses: &Statuses) {
        let (now, record) = (cluster.now, &cluster.hosts[&host].record);
        if self.refusals.get(&host).is_some_and(|refusal| now >= refusal.expires_at) {
            self.refusals.remove(&host);
        }
        let mut candidate = None;
        for initiator in statuses.values().flat_map(|status| &status.candidates) {
            if record.fenced_initiators.contains(&initiator.id) {
                self.record_refusal(now, host, initiator);
            } else if !record.initiator.as_ref().is_some_and(|incumbent| incumbent.is_same_machine(initiator))
            {
                candidate.get_or_insert(initiator);
            }
        }
        let stage = self.stages.remove(&host);
        if stage.is_none() && candidate.is_none() {
            return;
        }
        // A change of the recorded initiator ends a probe.
        let has_probe = cluster.publisher.get_host_probe(host).is_some();
        let stage = stage
            .filter(|stage| has_probe || matches!(stage, Stage::Waiting { .. }))
            .unwrap_or(Stage::Waiting { until: now });
        // After `admit_initiator` the fence must stay until the publisher has the new record.
        if cluster.writes.is_uncommitted(RecordKey::Host(host)) {
            self.stages.insert(host, stage);
        } else if let Some(next_stage) = self.advance_stage(cluster, host, statuses, stage, candidate) {
            self.stages.insert(host, next_stage);
        }
    }

    fn advance_stage(
        &mut self,
        cluster: &mut ClusterState,
        host: HostId,
        statuses: &Statuses,
        stage: Stage,
        candidate: Option<&Initiator>,
    ) -> Option<Stage> {
        let now = cluster.now;
        match stage {
            Stage::Waiting { until } if now < until => return Some(stage),
            Stage::Waiting { .. }
                if candidate.is_some() && cluster.hosts[&host].record.initiator.is_some() =>
            {
                return Some(Stage::Probing { number: self.start_probe(cluster, host, false) });
            }
            Stage::Waiting { .. } => {}
            Stage::Probing { number } => {
                match (collect_probe_results(cluster, host, statuses, number), candidate) {
                    (None, _) => return Some(stage),
                    (Some(true), Some(candidate)) => {
                        self.record_refusal(now, host, candidate);
                        cluster.publish_host_probe(host, None);
                        return Some(Stage::Waiting { until: now + PROBE_INTERVAL });
                    }
                    (Some(false), Some(_)) => {
                        let number = self.start_probe(cluster, host, true);
                        return Some(Stage::Fencing { number, failover_deadline: now + FAILOVER_TIMEOUT });
                    }
                    (Some(_), None) => {}
                }
            }
            Stage::Fencing { number, failover_deadline } => {
                if collect_probe_results(cluster, host, statuses, number).is_none()
                    || (now < failover_deadline && !are_volumes_fenced(cluster, host, statuses, number))
                {
                    return Some(stage);
                }
            }
        }
        match candidate {
            Some(candidate) => {
                self.refusals.remove(&host);
                admit_initiator(cluster, host, candidate);
            }
            None => cluster.publish_host_probe(host, None),
        }
        None
    }
}
