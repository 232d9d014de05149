//! Supersedes a node's disks, at an operator's order or because they are ephemeral.
//!
//! A replacement deletes nothing and changes no volume record. The successor opens the same replicas,
//! empty or old, and they catch up. That is safe while each volume has a current copy elsewhere and at
//! most one of its required members is old, so anything else needs `accept_data_loss`.

use voldrain_api::{self as api, ApiError, ErrorKind, ReplacementOutcome, VolumeHealth};
use voldrain_types::control::Hello;
use voldrain_types::{DiskKey, DiskOrigin, Member, NodeId};

use super::claims::{Mismatch, check_claims};
use super::{DiskAdmission, find_disk_owner, is_accepted};
use crate::coverage::count_write_copies;
use crate::state::{ClusterState, Connection, Liveness, Node, Volume};

const MAX_LISTED_VOLUMES: usize = 10;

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
        if outcome == ReplacementOutcome::DeclaredLost
            && node.liveness == Liveness::Suspect
            && cluster.now < node.liveness_since + cluster.config.election_grace
        {
            let message = format!("node {} may be about to reconnect; try again", node.record.name);
            return Err(ApiError::new(ErrorKind::Unavailable, message));
        }
        if !request.accept_data_loss {
            let mut claims = candidate.iter().flat_map(|hello| &hello.disks);
            self.check_other_copies(
                cluster,
                id,
                None,
                claims.any(|claim| claim.origin != DiskOrigin::Empty),
            )?;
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

    /// Whether nothing suggests that `member` lacks the data that its role promises.
    fn is_intact(&self, cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
        let node = &cluster.nodes[&member.node];
        let is_refused = !node.is_reachable() && self.iter_refusals(&node.record.name).next().is_some();
        let is_defective = volume
            .find_replica_status(member)
            .is_some_and(|status| status.is_empty() || status.is_incomplete() || status.is_failed());
        !(is_refused
            || is_defective
            || (node.record.has_ephemeral_disks && !node.is_reachable())
            || cluster.is_disk_lost(member)
            || node.get_disk_health(member.disk).is_none() && node.is_reachable()
            || is_unverified_successor(cluster, volume, member)
            || volume.is_unfinished(member))
    }

    fn has_current_copy_elsewhere(
        &self,
        cluster: &ClusterState,
        volume: &Volume,
        id: NodeId,
        has_old_successor: bool,
    ) -> bool {
        let record = volume.get_record();
        if !record.is_initialized() && volume.observed.replicas.iter().all(|status| status.is_empty()) {
            return true;
        }
        let others = || record.members.iter().filter(|member| member.node != id);
        // Two old members would outvote an absent current one.
        let has_two_old_members = has_old_successor
            && record.iter_required_members().any(|member| member.node == id)
            && others()
                .any(|member| member.role.is_required() && is_unverified_successor(cluster, volume, member));
        let is_kept = |member: &Member| member.node != id && self.is_intact(cluster, volume, member);
        count_write_copies(&volume.stored, is_kept) > 0 && !has_two_old_members
    }

    /// Whether every write of `volume` exists on an intact disk, and some only on node `id`.
    pub fn holds_last_copy(&self, cluster: &ClusterState, volume: &Volume, id: NodeId) -> bool {
        let is_intact = |member: &Member| self.is_intact(cluster, volume, member);
        count_write_copies(&volume.stored, is_intact) > 0
            && !self.has_current_copy_elsewhere(cluster, volume, id, false)
    }

    /// Checks the volumes on `disk` of node `id`, or on all its disks for `None`.
    pub(super) fn check_other_copies(
        &self,
        cluster: &ClusterState,
        id: NodeId,
        disk: Option<DiskKey>,
        has_old_successor: bool,
    ) -> Result<(), ApiError> {
        let node = &cluster.nodes[&id];
        let volumes = cluster.iter_node_volumes(node).filter(|volume| {
            disk.is_none() || disk == volume.get_record().find_member(id).map(|member| member.disk)
        });
        let volumes_at_risk =
            volumes.filter(|volume| !self.has_current_copy_elsewhere(cluster, volume, id, has_old_successor));
        let names = Vec::from_iter(volumes_at_risk.map(|volume| volume.get_record().name.as_str()));
        if names.is_empty() {
            return Ok(());
        }
        let listed = names[..names.len().min(MAX_LISTED_VOLUMES)].join(", ");
        let ellipsis = if names.len() > MAX_LISTED_VOLUMES { ", ..." } else { "" };
        let message = format!(
            "no other node is known to hold a current copy of {} volumes of node {} ({listed}{ellipsis}); start \
             this node or their other nodes with the recorded disks, or pass --accept-data-loss",
            names.len(),
            node.record.name
        );
        Err(ApiError::new(ErrorKind::Unsafe, message))
    }
}

/// Whether `member` is on a successor disk and has not been made identical to the others yet.
fn is_unverified_successor(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    cluster.nodes[&member.node].record.has_unverified_disk
        && !volume.find_replica_status(member).is_some_and(|status| status.is_trusted())
}

/// Whether `hello` has the empty ephemeral disks of a node whose volumes all serve with `min_copies` elsewhere.
pub fn can_replace_ephemeral_disks(cluster: &ClusterState, id: NodeId, hello: &Hello) -> bool {
    let serves_elsewhere = |volume: &Volume| {
        let record = volume.get_record();
        let is_ready_elsewhere = |member: &&Member| {
            member.node != id && cluster.nodes[&member.node].is_reachable() && volume.is_member_ready(member)
        };
        matches!(volume.health, VolumeHealth::Healthy | VolumeHealth::Degraded)
            && record.iter_required_members().filter(is_ready_elsewhere).count()
                >= usize::from(record.min_copies)
    };
    let node = &cluster.nodes[&id];
    hello.has_ephemeral_disks
        && check_claims(&node.record, &hello.disks, hello.shard_count) == Err(Mismatch::Empty)
        && !is_connected(node)
        && hello.disks.iter().all(|claim| claim.origin == DiskOrigin::Empty)
        && node.index.volumes.iter().all(|volume| serves_elsewhere(&cluster.volumes[volume]))
}

/// Call it after closing the node's stream.
pub fn supersede_disks(
    cluster: &mut ClusterState,
    actor: Option<&str>,
    id: NodeId,
    successor: Option<&Hello>,
) {
    cluster.forget_run(id);
    crate::min_positions::forget_min_positions(cluster, id);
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
            member.is_none_or(|member| !is_unverified_successor(cluster, volume, member))
        };
        node.record.has_unverified_disk
            && node.is_reachable()
            && node.index.volumes.iter().all(|volume| is_trusted(&cluster.volumes[volume]))
    };
    for id in Vec::from_iter(cluster.nodes.values().filter(is_finished).map(|node| node.record.id)) {
        cluster.update_node(id, |record| record.has_unverified_disk = false);
    }
}
