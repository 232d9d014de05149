//! Leaves the paths of a host to one machine, when several have its Host Identifier and address.
//!
//! Nothing in NVMe tells whether two associations belong to one of them. A clone tries every path, so it is noticed
//! soon after its first association. The older associations are therefore the incumbent's, and the new ones are
//! evicted. If all are new, one stays. See journal/one-writer.md.
//!
//! An eviction is committed before any node hears of it, so no restart ends it. Nor does a clone's silence, unless an
//! agent takes every path before a frozen clone can return to one. If no association remains, nothing tells the machines
//! apart, and only the operator ends the conflict.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_nvme::server::{CONFLICT_LIFETIME, ESTABLISHED_AGE};
use voldrain_types::{ContestedPath, HostId, HostStatus, NodeId, Timestamp};

use crate::HostRecord;
use crate::state::{ClusterState, Priority};

#[derive(Default)]
pub(crate) struct CloneConflict {
    /// An agent tries every path without end, so the nodes report a conflict as long as two machines run.
    has_agent: bool,
    /// After an election or the loss of a report, the conflict lasts until then, so that the nodes can report it again.
    inherited_until: Timestamp,
    /// The earliest time at which a node noticed the conflict. Another node may hear of it much later.
    start: Option<ReportedAge>,
    association_ages: BTreeMap<NodeId, ReportedAge>,
    /// Some node reported a refusal at the last `advance`.
    is_reported: bool,
}

/// A time that may precede this process's clock.
#[derive(Clone, Copy)]
struct ReportedAge {
    age: Duration,
    received_at: Timestamp,
}

impl ReportedAge {
    fn get_age(self, now: Timestamp) -> Duration {
        self.age.saturating_add(now - self.received_at)
    }
}

impl CloneConflict {
    pub fn from_record(now: Timestamp, record: &HostRecord) -> Self {
        let duration = if record.has_conflict() { CONFLICT_LIFETIME } else { Duration::ZERO };
        Self { has_agent: record.has_evicted_agent, inherited_until: now + duration, ..Self::default() }
    }

    /// Every association counts as new, so one stays.
    pub fn with_unknown_start(now: Timestamp, record: &HostRecord) -> Self {
        Self {
            start: Some(ReportedAge { age: Duration::MAX, received_at: now }),
            ..Self::from_record(now, record)
        }
    }

    /// The stream of a node that reports a refusal has ended.
    pub fn record_lost_report(&mut self, now: Timestamp) {
        self.inherited_until = now + CONFLICT_LIFETIME;
    }

    pub fn record_ages(&mut self, now: Timestamp, node: NodeId, status: &HostStatus) {
        let build_age = |age| ReportedAge { age, received_at: now };
        let starts = self.start.into_iter().chain(status.conflict_age.map(build_age));
        self.start = starts.max_by_key(|start| start.get_age(now));
        self.association_ages.remove(&node);
        self.association_ages.extend(status.association_age.map(|age| (node, build_age(age))));
    }

    /// A node judges its association by the time at which it heard of the conflict, so it may overrate it.
    fn classify_path(&self, now: Timestamp, node: NodeId, status: &HostStatus) -> Option<ContestedPath> {
        let is_new = self.start.zip(self.association_ages.get(&node)).is_some_and(|(start, association)| {
            association.get_age(now) < start.get_age(now).saturating_add(ESTABLISHED_AGE)
        });
        match status.contested_path? {
            ContestedPath::Established if is_new => Some(ContestedPath::New),
            path => Some(path),
        }
    }

    /// Records and publishes the paths to evict. Returns whether several machines may still be running.
    pub fn advance(
        &mut self,
        cluster: &mut ClusterState,
        host: HostId,
        statuses: &BTreeMap<NodeId, HostStatus>,
    ) -> bool {
        let record = &cluster.hosts[&host].record;
        let mut evicted_nodes = choose_evicted_nodes(cluster, self, record, statuses);
        let is_reported = statuses.iter().any(|(node, status)| {
            !status.conflicting_addresses.is_empty()
                && (record.is_contested || has_applied_record(cluster, *node, record))
        });
        // A node that has missed the conflict may hold a clone's association. Any eviction keeps the conflict open for it.
        let was_reported = std::mem::replace(&mut self.is_reported, is_reported) && record.is_contested;
        if was_reported && !is_reported && evicted_nodes.is_empty() {
            let is_unreported = |id: &NodeId| {
                !self.association_ages.contains_key(id)
                    && cluster.nodes.get(id).is_some_and(|node| !node.is_reachable())
            };
            evicted_nodes.extend(cluster.publisher.list_path_nodes(host).into_iter().filter(is_unreported));
        }
        self.has_agent |= statuses.values().any(|status| status.declared_initiator.is_some());
        // Only a node with an association notices a clone, so without one the end of the reports proves nothing.
        let is_unresolved =
            record.is_contested && (cluster.now < self.inherited_until || !has_association(statuses));
        let is_ambiguous = record.initiator.is_some()
            && (is_reported || is_unresolved || (!evicted_nodes.is_empty() && !self.has_agent));
        let has_evicted_agent = self.has_agent && !evicted_nodes.is_empty();
        if !is_ambiguous {
            if record.has_conflict() {
                cluster.update_host(host, Priority::Urgent, HostRecord::end_conflict);
            }
        } else if (true, &evicted_nodes, has_evicted_agent)
            != (record.is_contested, &record.evicted_nodes, record.has_evicted_agent)
        {
            cluster.update_host(host, Priority::Urgent, |record| {
                (record.is_contested, record.evicted_nodes, record.has_evicted_agent) =
                    (true, evicted_nodes, has_evicted_agent)
            });
        }
        cluster.publish_initiator_ambiguity(host, is_ambiguous);
        is_ambiguous
    }
}

fn choose_evicted_nodes(
    cluster: &ClusterState,
    conflict: &CloneConflict,
    record: &HostRecord,
    statuses: &BTreeMap<NodeId, HostStatus>,
) -> BTreeSet<NodeId> {
    let path_nodes = cluster.publisher.list_path_nodes(record.id);
    let iter_nodes = |path| {
        let reports = statuses
            .iter()
            .filter(move |(node, status)| conflict.classify_path(cluster.now, **node, status) == Some(path));
        reports.map(|(node, _)| *node).filter(|node| path_nodes.contains(node))
    };
    let mut evicted_nodes = record.evicted_nodes.clone();
    // A leader of release 0.3.0 recorded no eviction.
    let is_current = |node: &NodeId| has_applied_record(cluster, *node, record);
    if !record.has_ended_eviction {
        evicted_nodes.extend(iter_nodes(ContestedPath::Evicted).filter(is_current));
    }
    let kept_count = usize::from(iter_nodes(ContestedPath::Established).next().is_none());
    let new_nodes = iter_nodes(ContestedPath::New).filter(|node| !evicted_nodes.contains(node));
    evicted_nodes.extend(Vec::from_iter(new_nodes.skip(kept_count)));
    evicted_nodes
}

/// A report from before a takeover is about the former initiator.
fn has_applied_record(cluster: &ClusterState, node: NodeId, record: &HostRecord) -> bool {
    cluster.nodes.get(&node).is_some_and(|node| node.observed.applied_revision >= record.revision)
}

fn has_association(statuses: &BTreeMap<NodeId, HostStatus>) -> bool {
    let mut paths = statuses.values().filter_map(|status| status.contested_path);
    paths.any(|path| matches!(path, ContestedPath::Established | ContestedPath::New))
}

/// Returns the nodes that have refused a clone within `CONFLICT_LIFETIME`. If no machine has an association, the one
/// that tries an evicted path may be the only one.
pub(crate) fn list_contested_nodes(statuses: &BTreeMap<NodeId, HostStatus>) -> Vec<NodeId> {
    let is_contested = |status: &HostStatus| {
        !status.conflicting_addresses.is_empty()
            || (status.contested_path == Some(ContestedPath::Evicted) && has_association(statuses))
    };
    statuses.iter().filter(|(_, status)| is_contested(status)).map(|(node, _)| *node).collect()
}
