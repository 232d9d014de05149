//! Chooses the one initiator of each host NQN. See journal/one-writer.md.
//!
//! The choice is in the host's record, so nodes admit the incumbent without asking, whatever has restarted.
//! They report any other initiator as a candidate. Every path's node then probes the incumbent. If it answers
//! on none, it is fenced on all volumes, and only then is the candidate recorded.
//!
//! Neither a probe nor a fence is stored: the next leader admits the incumbent again and starts over.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_nvme::server::{CONFLICT_LIFETIME, PROBE_TIMEOUT};
use voldrain_types::{
    HostId, HostStatus, Initiator, MAX_INITIATOR_ADDRESS_COUNT, NodeId, Timestamp, is_process_id,
};

use crate::state::{ClusterState, HostProbe, Node, Priority};
use crate::{HostRecord, RecordKey};

/// The delay before an incumbent that has answered is probed again.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a fence waits for a failover. A volume that still has none stays with a target that the newcomer
/// cannot use, and its next epoch fences that target, so it never has two writers either.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// The fenced programs of the client library that a record keeps. An older one says that it was admitted before.
const RECORDED_PROCESS_COUNT: usize = 16;
/// Other fenced initiators are never dropped from a record, so at this count no further one is admitted.
pub const MAX_FENCED_INITIATOR_COUNT: usize = 4096;

type Statuses = BTreeMap<NodeId, HostStatus>;

#[derive(Clone, Copy)]
enum Stage {
    Waiting { until: Timestamp },
    Probing { number: u64, started_at: Timestamp },
    Fencing { number: u64, failover_deadline: Timestamp },
}

#[derive(Clone, Copy)]
pub(crate) enum RefusalCause {
    IncumbentAnswers,
    Fenced,
    /// The record could not remember the initiator once it is fenced.
    RecordFull,
}

/// An initiator that was refused recently.
pub(crate) struct Refusal {
    pub initiator: Initiator,
    pub cause: RefusalCause,
    expires_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct HostInitiators {
    /// The hosts that have candidates.
    stages: BTreeMap<HostId, Stage>,
    refusals: BTreeMap<HostId, Refusal>,
    last_probe_number: u64,
}

fn find_probe_result(statuses: &Statuses, node: NodeId, number: u64) -> Option<bool> {
    Some(statuses.get(&node)?.probe_result.filter(|result| result.number == number)?.is_answered)
}

/// Returns the online nodes of the host's paths that have yet to report the result of probe `number`.
fn list_awaited_nodes<'a>(
    cluster: &'a ClusterState,
    host: HostId,
    statuses: &Statuses,
    number: u64,
) -> Vec<&'a Node> {
    let path_nodes = cluster.publisher.list_path_nodes(host).into_iter();
    (path_nodes.filter(|id| find_probe_result(statuses, *id, number).is_none()))
        .filter_map(|id| cluster.nodes.get(&id))
        .filter(|node| !node.is_offline())
        .collect()
}

fn is_stalled(node: &Node) -> bool {
    node.observed.statistics.is_inventory_stalled
}

/// Returns whether the incumbent has answered probe `number`, or `None` while that is unknown.
///
/// A node whose inventory is stalled starts no probe. There the incumbent counts as answering while it is connected.
fn collect_probe_results(
    cluster: &ClusterState,
    host: HostId,
    statuses: &Statuses,
    number: u64,
    started_at: Timestamp,
) -> Option<bool> {
    let results = Vec::from_iter(statuses.keys().filter_map(|id| find_probe_result(statuses, *id, number)));
    let awaited_nodes = list_awaited_nodes(cluster, host, statuses, number);
    let may_be_connected = |node: &Node| node.observed.statistics.connected_hosts.contains(&host);
    if results.contains(&true) || awaited_nodes.iter().any(|node| is_stalled(node) && may_be_connected(node))
    {
        return Some(true);
    }
    let has_had_time_to_connect = !results.is_empty() && cluster.now >= started_at + PROBE_TIMEOUT;
    awaited_nodes.iter().all(|node| is_stalled(node) && has_had_time_to_connect).then_some(false)
}

/// Whether every volume of `host` is served by a node that has confirmed fence `number`.
fn are_volumes_fenced(cluster: &ClusterState, host: HostId, statuses: &Statuses, number: u64) -> bool {
    cluster.hosts[&host].namespaces.values().filter_map(|id| cluster.volumes.get(id)).all(|volume| {
        volume.has_served() && find_probe_result(statuses, volume.get_record().target_node, number).is_some()
    })
}

fn count_fenced_processes(record: &HostRecord) -> usize {
    record.fenced_initiators.iter().filter(|id| is_process_id(id)).count()
}

/// Returns why `candidate`, which `status` reports and which is not the incumbent, is refused without a probe.
fn find_refusal_cause(
    record: &HostRecord,
    status: &HostStatus,
    candidate: &Initiator,
) -> Option<RefusalCause> {
    let process_count = count_fenced_processes(record);
    // With fewer, the record has dropped none.
    let was_dropped =
        process_count >= RECORDED_PROCESS_COUNT && status.returning_candidates.contains(&candidate.id);
    let needs_entry = candidate.has_instance_id() && !is_process_id(&candidate.id);
    if was_dropped || record.fenced_initiators.contains(&candidate.id) {
        Some(RefusalCause::Fenced)
    } else if needs_entry && record.fenced_initiators.len() - process_count >= MAX_FENCED_INITIATOR_COUNT {
        Some(RefusalCause::RecordFull)
    } else {
        None
    }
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
        record.end_conflict();
        // A boot or process that was fenced may hold cached data and queued writes from before the takeover.
        let incumbent = record.initiator.replace(initiator.clone());
        record
            .fenced_initiators
            .extend(incumbent.filter(Initiator::has_instance_id).map(|incumbent| incumbent.id));
        let dropped_count = count_fenced_processes(record).saturating_sub(RECORDED_PROCESS_COUNT);
        record.fenced_initiators.extract_if(.., |id| is_process_id(id)).take(dropped_count).for_each(drop);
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

    pub fn find_refusal(&self, host: HostId) -> Option<&Refusal> {
        self.refusals.get(&host)
    }

    fn record_refusal(&mut self, now: Timestamp, host: HostId, initiator: &Initiator, cause: RefusalCause) {
        self.refusals.insert(
            host,
            Refusal { initiator: initiator.clone(), cause, expires_at: now + CONFLICT_LIFETIME },
        );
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
        let is_incumbent = |initiator| {
            record.initiator.as_ref().is_some_and(|incumbent| incumbent.is_same_machine(initiator))
        };
        for status in statuses.values() {
            for initiator in status.candidates.iter().filter(|initiator| !is_incumbent(*initiator)) {
                match find_refusal_cause(record, status, initiator) {
                    Some(cause) => self.record_refusal(now, host, initiator, cause),
                    None => candidate = candidate.or(Some(initiator)),
                }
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
                return Some(Stage::Probing {
                    number: self.start_probe(cluster, host, false),
                    started_at: now,
                });
            }
            Stage::Waiting { .. } => {}
            Stage::Probing { number, started_at } => {
                match (collect_probe_results(cluster, host, statuses, number, started_at), candidate) {
                    (None, _) => return Some(stage),
                    (Some(true), Some(candidate)) => {
                        self.record_refusal(now, host, candidate, RefusalCause::IncumbentAnswers);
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
                // A stalled node admits the newcomer only after it has applied the fence.
                if !list_awaited_nodes(cluster, host, statuses, number).into_iter().all(is_stalled)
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
