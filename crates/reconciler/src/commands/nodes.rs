//! Commands on nodes: labels, evacuation and removal.

use std::collections::BTreeSet;

use voldrain_api::limits::check_limit;
use voldrain_api::{self as api, ApiError, ErrorKind, limits};
use voldrain_types::{NodeId, Role};

use super::{Accepted, PendingReply, accept_deletion, validate_label};
use crate::commit::Priority;
use crate::volume::Volume;
use crate::{Reconciler, RecordKey};

fn accept_nodes(
    ids: Vec<NodeId>,
    build_reply: fn(Vec<NodeId>) -> PendingReply,
) -> Result<Accepted, ApiError> {
    Ok(Accepted { keys: ids.iter().copied().map(RecordKey::Node).collect(), reply: build_reply(ids) })
}

impl Reconciler {
    /// Resolves `names`, and checks that each node can take `label`.
    pub(crate) fn find_nodes_to_label(&self, names: &[String], label: &str) -> Result<Vec<NodeId>, ApiError> {
        validate_label(label)?;
        let ids = self.find_nodes(names)?;
        for record in ids.iter().map(|id| &self.nodes[id].record) {
            let labels = BTreeSet::from_iter(record.cordon_labels.iter().chain(record.drain_labels.keys()));
            let other_count = labels.into_iter().filter(|other| *other != label).count();
            check_limit(
                &format!("the number of labels on node {}", record.name),
                other_count + 1,
                limits::MAX_LABELS_PER_NODE,
            )?;
        }
        Ok(ids)
    }

    pub(super) fn cordon_nodes(
        &mut self,
        actor: &str,
        request: &api::LabelRequest,
    ) -> Result<Accepted, ApiError> {
        let ids = self.find_nodes_to_label(&request.nodes, &request.label)?;
        for &id in &ids {
            if self.update_node(id, |record| record.cordon_labels.extend([request.label.clone()])) {
                self.log_event(
                    "cordon",
                    Some(actor),
                    Some(id),
                    None,
                    format!("cordoned with label {}", request.label),
                );
            }
        }
        accept_nodes(ids, PendingReply::Nodes)
    }

    pub(super) fn drain_nodes(
        &mut self,
        actor: &str,
        request: &api::DrainRequest,
    ) -> Result<Accepted, ApiError> {
        let ids = self.find_nodes_to_label(&request.nodes, &request.label)?;
        for &id in &ids {
            self.add_drain_label(actor, id, &request.label, request.retire);
        }
        accept_nodes(ids, PendingReply::Drains)
    }

    pub(crate) fn add_drain_label(&mut self, actor: &str, id: NodeId, label: &str, should_retire: bool) {
        let is_changed = self.update_node(id, |record| {
            record.drain_labels.entry(label.to_owned()).or_default().is_retiring |= should_retire;
        });
        if is_changed {
            let action = if should_retire { "draining and retiring" } else { "draining" };
            self.log_event("drain", Some(actor), Some(id), None, format!("{action} with label {label}"));
        }
    }

    pub(super) fn uncordon_nodes(
        &mut self,
        actor: &str,
        request: &api::LabelRequest,
    ) -> Result<Accepted, ApiError> {
        validate_label(&request.label)?;
        let ids = self.find_nodes(&request.nodes)?;
        for &id in &ids {
            self.remove_label(actor, id, &request.label);
        }
        accept_nodes(ids, PendingReply::Nodes)
    }

    pub(crate) fn remove_label(&mut self, actor: &str, id: NodeId, label: &str) {
        let is_changed = self.update_node(id, |record| {
            record.cordon_labels.remove(label);
            record.drain_labels.remove(label);
        });
        if is_changed {
            self.log_event("uncordon", Some(actor), Some(id), None, format!("removed label {label}"));
        }
    }

    pub(super) fn evacuate_nodes(
        &mut self,
        actor: &str,
        request: &api::EvacuateRequest,
    ) -> Result<Accepted, ApiError> {
        let ids = self.find_nodes(&request.nodes)?;
        for &id in &ids {
            if self.update_node(id, |record| record.is_evacuating = !request.cancel) {
                let message =
                    if request.cancel { "evacuation cancelled" } else { "rebuilding its replicas elsewhere" };
                self.log_event("evacuate", Some(actor), Some(id), None, message.into());
            }
        }
        accept_nodes(ids, PendingReply::Nodes)
    }

    pub(super) fn remove_node(&mut self, actor: &str, name: &str, force: bool) -> Result<Accepted, ApiError> {
        let id = self.node_names.get(name).copied();
        if let Some(id) = id {
            self.check_removable(id, force)?;
            for volume in self.nodes[&id].volumes.clone() {
                self.get_volume_mut(volume).stored.needs_all_nodes = self.rollback.is_unconfirmed(volume);
                self.update_volume(volume, Priority::Command, |record| {
                    record.members.retain(|member| member.node != id);
                    // Only an unconfirmed volume can have its target here.
                    if record.target_node == id {
                        let in_sync = record.members.iter().find(|member| member.role == Role::InSync);
                        record.target_node = in_sync.expect("check_removable found another replica").node;
                    }
                });
            }
            // Every record that refers to the node is written before its deletion.
            for volume in self.publisher.list_volumes(id) {
                self.writes.raise_priority(RecordKey::Volume(volume), Priority::Command);
            }
            for volume in self.moves.active.clone() {
                let planned = self.volumes[&volume].planned_move.as_ref();
                if planned.is_some_and(|planned| planned.destination == id) {
                    self.cancel_move(volume);
                }
            }
            self.log_event("remove-node", Some(actor), Some(id), None, "removed".into());
            self.forget_replica_files(id);
            self.nodes.remove(&id);
            self.node_ids.retain(|&other| other != id);
            self.node_names.remove(name);
            self.writes.enqueue_last(RecordKey::Node(id), Priority::Command);
        }
        Ok(accept_deletion(id.is_some(), self.list_pending_node_deletions()))
    }

    pub(crate) fn list_pending_node_deletions(&self) -> Vec<RecordKey> {
        self.writes.list_pending(|key| matches!(key, RecordKey::Node(id) if !self.nodes.contains_key(&id)))
    }

    fn check_removable(&self, id: NodeId, force: bool) -> Result<(), ApiError> {
        let node = &self.nodes[&id];
        let name = &node.record.name;
        let is_needed = |volume: &&Volume| {
            let record = volume.get_record();
            // A full comparison waits for every member, so no target can drop this one.
            let in_sync = record.members.iter().filter(|member| member.role == Role::InSync);
            let is_unconfirmed = self.rollback.is_unconfirmed(record.id);
            if (is_unconfirmed || record.requires_full_comparison && record.target_node != id)
                && in_sync.filter(|member| member.node != id).count() >= usize::from(record.min_copies.max(2))
            {
                return false;
            }
            let member = record.find_member(id);
            member.is_some_and(|member| member.role != Role::Stale) || volume.is_restoring()
        };
        let message = if !force && !node.volumes.is_empty() {
            format!(
                "node {name} holds {} replicas; evacuate it first, or force the removal if its disk is lost",
                node.volumes.len()
            )
        } else if node.is_reachable() || node.connection.get_stream().is_some() {
            format!("node {name} is connected; stop its process first")
        } else if let Some(volume) = node.volumes.iter().map(|id| &*self.volumes[id]).find(is_needed) {
            format!(
                "volume {} still needs its replica on node {name}; recover or delete the volume first",
                volume.get_record().name
            )
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorKind::Unsafe, message))
    }
}
