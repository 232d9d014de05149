//! Chooses the nodes that save the records which belong to no volume, and tells when they have.
//!
//! The choice needs no record: a node that connects with a copy is a holder, and keeps that copy until the
//! chosen holders have theirs. Nothing waits for one holder, and one that is late or stalled is replaced.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_types::{NodeId, StoreRevision};

use crate::state::{ClusterState, Connection, Node};

const HOLDER_COUNT: usize = 3;
/// A command is answered once this many holders have saved it.
const QUORUM_SIZE: usize = 2;
/// A holder that takes longer to confirm a save is replaced.
const SAVE_TIMEOUT: Duration = Duration::from_millis(500);
/// Bounds a command's wait, however many holders are slow.
pub const MAX_COMMAND_DELAY: Duration = Duration::from_secs(2);

fn is_candidate(cluster: &ClusterState, node: &Node) -> bool {
    let is_timely = |(revision, sent_at)| {
        node.observed.applied_revision >= revision || cluster.now < sent_at + SAVE_TIMEOUT
    };
    node.observed.awaited_save.is_none_or(is_timely)
        && node.is_healthy()
        && node.has_reported()
        && matches!(node.observed.connection, Connection::Established(_))
}

fn has_saved(cluster: &ClusterState, id: NodeId, revision: StoreRevision) -> bool {
    let due = cluster.publisher.saved.holders.get(&id).zip(cluster.nodes.get(&id));
    due.is_some_and(|(due, node)| node.observed.applied_revision >= revision.max(*due))
}

fn count_saves(cluster: &ClusterState, revision: StoreRevision) -> usize {
    cluster.publisher.saved.holders.keys().filter(|id| has_saved(cluster, **id, revision)).count()
}

/// Whether the shared records up to `revision` are saved, or too few nodes can save them.
pub fn are_records_saved(cluster: &ClusterState, revision: StoreRevision) -> bool {
    let candidates = cluster.nodes.values().filter(|node| is_candidate(cluster, node));
    count_saves(cluster, revision) >= candidates.take(QUORUM_SIZE).count()
}

/// Whether the loss of one machine with the store could lose the shared records of `revision`. That is not asked of
/// a store with a node that has never run a later release than 0.2.0, which saved no records.
pub fn lacks_quorum(cluster: &ClusterState, revision: StoreRevision) -> bool {
    let nodes = cluster.nodes.values().filter(|node| !node.record.disks.is_lost());
    count_saves(cluster, revision) < nodes.clone().take(QUORUM_SIZE).count()
        && nodes.into_iter().all(|node| node.record.feature_level > 0)
}

fn choose_holders(cluster: &ClusterState) -> Vec<NodeId> {
    let (mut chosen, mut domains) = (Vec::new(), BTreeSet::new());
    let candidates = Vec::from_iter(cluster.nodes.values().filter(|node| is_candidate(cluster, node)));
    while chosen.len() < HOLDER_COUNT {
        let remaining = candidates.iter().filter(|node| !chosen.contains(&node.record.id));
        let Some(best) = remaining.min_by_key(|node| {
            let id = node.record.id;
            let is_new = !cluster.publisher.saved.holders.contains_key(&id);
            let is_domain_used = domains.contains(&node.record.failure_domain);
            (node.is_retiring(), node.record.has_ephemeral_disks, is_domain_used, is_new, id)
        }) else {
            break;
        };
        chosen.push(best.record.id);
        domains.insert(&best.record.failure_domain);
    }
    chosen
}

pub fn update_holders(cluster: &mut ClusterState) {
    let (chosen, holders) = (choose_holders(cluster), cluster.publisher.saved.holders.clone());
    for (&id, &due) in &holders {
        let awaited_save = (due.max(cluster.publisher.saved.shared_revision), cluster.now);
        let observed = cluster.observe_node(id);
        if observed.awaited_save.is_none_or(|(revision, _)| observed.applied_revision >= revision) {
            observed.awaited_save = Some(awaited_save);
        }
    }
    for &id in chosen.iter().filter(|id| !holders.contains_key(id)) {
        cluster.set_record_holder(id, true);
    }
    if chosen.iter().filter(|id| has_saved(cluster, **id, StoreRevision::default())).count() == HOLDER_COUNT {
        holders
            .into_keys()
            .filter(|id| !chosen.contains(id))
            .for_each(|id| cluster.set_record_holder(id, false));
    }
}
