//! Supersedes a node's disks, at an operator's order or because they are ephemeral.
//!
//! A replacement deletes nothing and changes no volume record. The successor opens the same replicas,
//! empty or old, and they catch up. That is safe while each volume has a current copy elsewhere and at
//! most one of its required members is old, so anything else needs `accept_data_loss`.
//!
//! That copy can fail before the catch-up. So an old successor is made to miss its store positions, and its replicas
//! then prove nothing about acknowledged writes.

use voldrain_api::{self as api, ApiError, ErrorKind, ReplacementOutcome};
use voldrain_types::control::Hello;
use voldrain_types::{DiskClaim, DiskKey, DiskOrigin, NodeId};

use super::claims::{Mismatch, check_claims};
use super::loss::DiskLoss;
use super::{DiskAdmission, find_disk_owner, is_accepted};
use crate::Safeguard;
use crate::absent_targets::check_disk_unused;
use crate::min_positions::forget_min_positions;
use crate::state::{ClusterState, Connection, Liveness, Node, UNREACHABLE_FRAME_END, Volume};

/// The answer to `replace node`.
pub(crate) enum Replacement {
    /// The records show the outcome already.
    Done(ReplacementOutcome),
    /// The recorded disks must be superseded, by those of a process that is refused if there is one.
    Supersede(ReplacementOutcome, Option<Box<Hello>>),
}

fn is_connected(node: &Node) -> bool {
    node.is_reachable() || matches!(node.observed.connection, Connection::Joining(_))
}

/// Whether `successor` has the endpoint of the node's recorded process, which therefore no longer runs.
fn has_process_ended(node: &Node, successor: Option<&Hello>) -> bool {
    successor.is_some_and(|hello| hello.replication_endpoint == node.record.replication_endpoint)
}

/// Refuses to give up a node that has not had the time to reach this leader.
pub fn check_not_reconnecting(cluster: &ClusterState, node: &Node) -> Result<(), ApiError> {
    if node.liveness == Liveness::Suspect && cluster.now < node.liveness_since + cluster.config.election_grace
    {
        let message = format!("node {} may be about to reconnect; try again", node.record.name);
        return Err(ApiError::new(ErrorKind::Unavailable, message));
    }
    Ok(())
}

impl DiskAdmission {
    pub fn decide_replacement(
        &self,
        cluster: &ClusterState,
        id: NodeId,
        request: api::ReplaceNodeRequest,
    ) -> Result<Replacement, ApiError> {
        let node = &cluster.nodes[&id];
        let candidate = self.find_candidate(cluster, node)?;
        let outcome = match &candidate {
            Some(hello) if is_accepted(cluster, id, hello) => {
                return Ok(Replacement::Done(ReplacementOutcome::Accepted));
            }
            Some(_) => ReplacementOutcome::Accepted,
            None if is_connected(node) => return Ok(Replacement::Done(ReplacementOutcome::Unchanged)),
            None => ReplacementOutcome::DeclaredLost,
        };
        if candidate.is_none() && node.record.disks.is_lost() {
            return Ok(Replacement::Done(outcome));
        }
        if outcome == ReplacementOutcome::DeclaredLost {
            check_not_reconnecting(cluster, node)?;
        }
        if !request.accept_data_loss {
            let mut claims = candidate.iter().flat_map(|hello| &hello.disks);
            let has_old_successor = claims.any(|claim| claim.origin != DiskOrigin::Empty);
            // A successor keeps the additional disks.
            let disk = candidate.is_some().then_some(DiskKey::DataDirectory);
            let mut claims = candidate.iter().flat_map(|hello| &hello.disks);
            let has_later_successor =
                claims.any(|claim| !cluster.list_missed_positions(id, claim).is_empty());
            DiskLoss { node: id, disk, has_old_successor, has_later_successor }
                .check_other_copies(cluster)?;
        } else if !request.powered_off
            && !has_process_ended(node, candidate.as_ref())
            && DiskLoss::of_node(id).find_risk(cluster).is_some()
        {
            check_disk_unused(cluster, id, None)?;
        }
        Ok(Replacement::Supersede(outcome, candidate.map(Box::new)))
    }

    /// Returns the `Hello` of the process that is refused under the node's name, if it may be accepted.
    fn find_candidate(&self, cluster: &ClusterState, node: &Node) -> Result<Option<Hello>, ApiError> {
        let name = &node.record.name;
        let refusals = Vec::from_iter(self.iter_refusals(name));
        let hello = match refusals[..] {
            [] => return Ok(None),
            [refusal] => &refusal.hello,
            _ => {
                let endpoints = refusals.iter().map(|refusal| refusal.hello.replication_endpoint.to_string());
                let endpoints = Vec::from_iter(endpoints).join(" and ");
                let message = format!("processes at {endpoints} connect as node {name}; stop all but one");
                return Err(ApiError::new(ErrorKind::Conflict, message));
            }
        };
        if let Some(owner) = find_disk_owner(cluster, &hello.disks).filter(|owner| *owner != node.record.id) {
            let owner = cluster.get_node_name(owner);
            let message = format!(
                "the disk that connects as node {name} is the current disk of node {owner}; start it under that \
                 name, or replace or delete {owner} first"
            );
            return Err(ApiError::new(ErrorKind::Conflict, message));
        }
        if is_connected(node) && !is_accepted(cluster, node.record.id, hello) {
            let endpoint = &node.record.replication_endpoint;
            // A process at the same endpoint has ended, and its silence is about to be noticed.
            let kind = if *endpoint == hello.replication_endpoint {
                ErrorKind::Unavailable
            } else {
                ErrorKind::Conflict
            };
            let message =
                format!("node {name} is online at {endpoint} with its recorded disk; stop it first");
            return Err(ApiError::new(kind, message));
        }
        Ok(Some(hello.clone()))
    }
}

/// Whether `hello` has the empty ephemeral disks of a node whose volumes all serve with `min_copies` elsewhere.
pub fn can_replace_ephemeral_disks(cluster: &ClusterState, id: NodeId, hello: &Hello) -> bool {
    let node = &cluster.nodes[&id];
    hello.has_ephemeral_disks
        && check_claims(&node.record, &hello.disks, hello.shard_count) == Err(Mismatch::Empty)
        && !is_connected(node)
        && hello.disks.iter().all(|claim| claim.origin == DiskOrigin::Empty)
        && DiskLoss::of_node(id).is_harmless(cluster)
}

/// Sets the positions that the `shard_count` stores of `claim` must have reached to serve as `disk`. Call it before
/// `claim` is recorded.
pub(super) fn reset_positions(
    cluster: &mut ClusterState,
    (id, disk): (NodeId, DiskKey),
    (claim, shard_count): (&DiskClaim, u16),
    accepts_data_loss: bool,
) {
    if accepts_data_loss {
        forget_min_positions(cluster, id, disk);
        return cluster.reset_store_positions(id, claim, shard_count, |_| 0);
    }
    let missed_positions = cluster.list_missed_positions(id, claim);
    // The data of another cluster is set aside.
    let has_data = claim.origin != DiskOrigin::Empty
        && claim.get_cluster().is_none_or(|cluster_id| cluster_id == cluster.record.id);
    let may_be_outdated =
        missed_positions.is_empty() || DiskLoss::of_disk(id, disk).find_served_volume(cluster).is_some();
    if has_data && may_be_outdated && cluster.config.has_safeguard(Safeguard::OutdatedSuccessor) {
        cluster.reset_store_positions(id, claim, shard_count, |_| UNREACHABLE_FRAME_END);
    } else if !missed_positions.is_empty() {
        cluster.reset_store_positions(id, claim, shard_count, |shard_index| {
            let missed = missed_positions.iter().find(|position| position.shard_index == shard_index);
            missed.map_or(0, |position| position.frame_end)
        });
    }
}

/// Call it after closing the node's stream.
pub fn supersede_disks(
    cluster: &mut ClusterState,
    actor: Option<&str>,
    id: NodeId,
    successor: Option<&Hello>,
    accepts_data_loss: bool,
) {
    let node = &cluster.nodes[&id];
    let is_predecessor_stopped = has_process_ended(node, successor)
        && (node.observed.is_predecessor_stopped || !node.record.has_unverified_disk);
    cluster.observe_node(id).is_predecessor_stopped = is_predecessor_stopped;
    cluster.record_abandoned_inventory(id);
    for claim in successor.iter().flat_map(|hello| hello.disks.iter().map(|claim| (claim, hello.shard_count)))
    {
        reset_positions(cluster, (id, DiskKey::DataDirectory), claim, accepts_data_loss);
    }
    if successor.is_none() {
        forget_min_positions(cluster, id, DiskKey::DataDirectory);
    }
    cluster.forget_run(id);
    cluster.set_liveness(id, Liveness::Offline);
    let counter_floor = cluster.record.history.get_counter_floor();
    cluster.update_node(id, |record| {
        // A node that connects later may report a replacement of a lost history.
        record.disks.replacement_number = record.disks.replacement_number.max(counter_floor);
        let claims = successor.map_or(&[][..], |hello| &hello.disks);
        record.disks.replace(claims);
        record.shard_count = successor.map_or(record.shard_count, |hello| hello.shard_count);
        record.has_unverified_disk = true;
        record.evacuating_disks.remove(&DiskKey::DataDirectory);
    });
    let message = match successor {
        Some(hello) => {
            format!("accepted the disk at {} in place of the recorded one", hello.replication_endpoint)
        }
        None => "superseded the recorded disk; an empty disk may join".to_owned(),
    };
    cluster.log_event("disk-replaced", actor, Some(id), None, message);
}

/// Clears `has_unverified_disk` of each node whose replicas have all been verified.
pub fn finish_replacements(cluster: &mut ClusterState) {
    let is_finished = |node: &&Node| {
        let is_trusted = |volume: &Volume| {
            let member = volume.get_record().find_member(node.record.id);
            member.is_none_or(|member| !cluster.is_unverified_successor(volume, member))
        };
        node.record.has_unverified_disk
            && node.is_reachable()
            && node.index.volumes.iter().all(|volume| is_trusted(&cluster.volumes[volume]))
    };
    for id in Vec::from_iter(cluster.nodes.values().filter(is_finished).map(|node| node.record.id)) {
        cluster.update_node(id, |record| record.has_unverified_disk = false);
    }
}
