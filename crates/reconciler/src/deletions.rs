//! Deletion orders, and the orphans that remain without one.
//!
//! A node deletes a replica only on an order that names it. The order is committed in the same
//! transaction as the record that stops naming the replica, and stays in the store until the node
//! confirms it or is removed. So a node has at most as many orders as it had replicas.
//!
//! An orphan is a replica on a node's disk that has neither a volume record nor an order.

use std::collections::BTreeMap;
use std::ops::Bound;

use voldrain_api::{self as api, ApiError, ErrorKind, VolumeHealth};
use voldrain_types::control::{DeletionOrder, Report, UnassignedReplica};
use voldrain_types::{NodeId, ReplicaId, VolumeId, VolumeRecord};

use crate::commands::{Accepted, PendingReply};
use crate::commit::Priority;
use crate::{DeletionRecord, Reconciler, RecordKey, Reply};

#[derive(Default)]
pub(crate) struct Deletions {
    /// The node of each replica that has an order. No inner map is empty.
    orders: BTreeMap<VolumeId, BTreeMap<ReplicaId, NodeId>>,
    /// As last reported. Some may have been given a record or an order since.
    unassigned_replicas: BTreeMap<NodeId, BTreeMap<ReplicaId, UnassignedReplica>>,
}

impl Deletions {
    pub fn build_record(&self, volume: VolumeId) -> Option<DeletionRecord> {
        Some(DeletionRecord { volume, replicas: self.orders.get(&volume)?.clone() })
    }

    /// Returns whether it removed any order.
    fn remove_orders(&mut self, volume: VolumeId, should_remove: impl Fn(ReplicaId, NodeId) -> bool) -> bool {
        let Some(orders) = self.orders.get_mut(&volume) else { return false };
        let removed_count = orders.extract_if(.., |replica, node| should_remove(*replica, *node)).count();
        if orders.is_empty() {
            self.orders.remove(&volume);
        }
        removed_count > 0
    }
}

impl Reconciler {
    pub(crate) fn load_deletion_record(&mut self, record: DeletionRecord) {
        self.deletions.orders.insert(record.volume, record.replicas);
        // The removal of a node can be committed before the removal of its orders.
        if self.deletions.remove_orders(record.volume, |_, node| !self.nodes.contains_key(&node)) {
            self.writes.enqueue(RecordKey::Deletion(record.volume), Priority::Planned);
        }
    }

    /// Orders the deletion of a replica that the working record of `volume` does not name.
    pub(crate) fn order_deletion(&mut self, volume: VolumeId, replica: ReplicaId, node: NodeId) {
        assert!(!self.is_member(volume, replica), "replica {replica} is still a member of volume {volume}");
        self.deletions.orders.entry(volume).or_default().insert(replica, node);
        self.writes.enqueue(RecordKey::Deletion(volume), Priority::Planned);
    }

    /// Orders the deletion of each member of `previous` that the working record no longer names.
    pub(crate) fn delete_former_members(&mut self, previous: &VolumeRecord) {
        for member in &previous.members {
            if !self.is_member(previous.id, member.replica) {
                self.order_deletion(previous.id, member.replica, member.node);
            }
        }
    }

    /// Cancels the orders for the members of `record`. Only the recovery of a restored store can make a
    /// replica a member again.
    pub(crate) fn cancel_deletions(&mut self, record: &VolumeRecord) {
        let is_member = |replica, _| record.members.iter().any(|member| member.replica == replica);
        if self.deletions.remove_orders(record.id, is_member) {
            self.writes.enqueue(RecordKey::Deletion(record.id), Priority::Planned);
        }
    }

    pub(crate) fn has_deletion_order(&self, volume: VolumeId, replica: ReplicaId) -> bool {
        self.deletions.orders.get(&volume).is_some_and(|orders| orders.contains_key(&replica))
    }

    fn is_member(&self, volume: VolumeId, replica: ReplicaId) -> bool {
        let members = self.volumes.get(&volume).map(|volume| &volume.get_record().members);
        members.is_some_and(|members| members.iter().any(|member| member.replica == replica))
    }

    /// Records the unassigned and the deleted replicas in a node's report.
    pub(crate) fn record_replica_files(&mut self, node: NodeId, report: &Report, is_complete: bool) {
        let unassigned = self.deletions.unassigned_replicas.entry(node).or_default();
        if is_complete {
            unassigned.clear();
        }
        unassigned.extend(report.unassigned_replicas.iter().map(|replica| (replica.replica, *replica)));
        for order in &report.deleted_replicas {
            unassigned.remove(&order.replica);
        }
        for &DeletionOrder { volume, replica } in &report.deleted_replicas {
            if self
                .deletions
                .remove_orders(volume, |other, other_node| (other, other_node) == (replica, node))
            {
                self.writes.enqueue(RecordKey::Deletion(volume), Priority::Planned);
            }
        }
    }

    /// Drops the orders and the orphans of a node that is removed.
    pub(crate) fn forget_replica_files(&mut self, node: NodeId) {
        self.deletions.unassigned_replicas.remove(&node);
        for volume in Vec::from_iter(self.deletions.orders.keys().copied()) {
            if self.deletions.remove_orders(volume, |_, other| other == node) {
                self.writes.enqueue(RecordKey::Deletion(volume), Priority::Planned);
            }
        }
    }

    fn iter_node_orphans(&self, node: NodeId) -> impl Iterator<Item = &UnassignedReplica> {
        let reported = self.deletions.unassigned_replicas.get(&node).into_iter().flat_map(BTreeMap::values);
        reported.filter(|orphan| {
            !self.is_member(orphan.volume, orphan.replica)
                && !self.has_deletion_order(orphan.volume, orphan.replica)
        })
    }

    /// Returns the unassigned replicas that hold data and have no order, members included.
    pub(crate) fn iter_kept_replicas(&self) -> impl Iterator<Item = (NodeId, &UnassignedReplica)> {
        let reported = self.deletions.unassigned_replicas.iter();
        reported
            .flat_map(|(node, replicas)| replicas.values().map(|replica| (*node, replica)))
            .filter(|(_, kept)| kept.has_data && !self.has_deletion_order(kept.volume, kept.replica))
    }

    pub(crate) fn count_orphans(&self, node: NodeId) -> u64 {
        self.iter_node_orphans(node).count() as u64
    }

    /// Returns the matching orphans by node name and replica. The caller applies `query.limit`.
    pub fn iter_orphans(
        &self,
        query: &api::OrphanQuery,
    ) -> Result<impl Iterator<Item = api::Orphan> + use<'_>, ApiError> {
        let only_node = query.node.as_deref().map(|name| self.find_node(name)).transpose()?;
        let after = query.after.as_deref().map(api::parse_orphan_name).transpose()?;
        let start = after.clone().map_or(Bound::Unbounded, |(name, _)| Bound::Included(name));
        let nodes = self.node_names.range((start, Bound::Unbounded));
        Ok(nodes
            .filter(move |(_, id)| only_node.is_none_or(|node| node == **id))
            .flat_map(|(name, id)| {
                self.iter_node_orphans(*id).map(|orphan| self.build_orphan_view(name, orphan))
            })
            .filter(move |orphan| {
                after
                    .as_ref()
                    .is_none_or(|(node, replica)| (&orphan.node, orphan.replica_id) > (node, *replica))
            }))
    }

    fn build_orphan_view(&self, node: &str, orphan: &UnassignedReplica) -> api::Orphan {
        api::Orphan {
            name: format!("{node}:{}", orphan.replica),
            node: node.to_owned(),
            replica_id: orphan.replica.0,
            volume_id: orphan.volume.0,
            volume: self.volumes.get(&orphan.volume).map(|volume| volume.get_record().name.clone()),
            is_delta: orphan.delta_start.is_some(),
            has_data: orphan.has_data,
        }
    }

    pub(crate) fn describe_orphans(&self) -> Option<String> {
        let counts = self.node_names.values().map(|id| (*id, self.count_orphans(*id)));
        let counts = Vec::from_iter(counts.filter(|(_, count)| *count > 0));
        let total_count: u64 = counts.iter().map(|(_, count)| count).sum();
        (total_count > 0).then(|| {
            format!(
                "{total_count} orphan replicas that no volume record names are kept on {}; list them with \
                 `voldrain get orphans`, and free their space with `voldrain delete orphan`",
                self.abbreviate_node_names(counts.iter().map(|(id, _)| *id))
            )
        })
    }

    pub(crate) fn delete_orphan(
        &mut self,
        actor: &str,
        node_name: &str,
        replica: ReplicaId,
        force: bool,
    ) -> Result<Accepted, ApiError> {
        let node = self.find_node(node_name)?;
        let mut assigned = self.nodes[&node].volumes.iter();
        if let Some(volume) = assigned.find(|volume| self.is_member(**volume, replica)) {
            let name = &self.volumes[volume].get_record().name;
            let message = format!("replica {replica} is not an orphan: it is a member of volume {name}");
            return Err(ApiError::new(ErrorKind::Conflict, message));
        }
        if !self.nodes[&node].has_reported {
            let message = format!("node {node_name} has not reported its replicas; start it first");
            return Err(ApiError::new(ErrorKind::Conflict, message));
        }
        let orphan = self.iter_node_orphans(node).find(|orphan| orphan.replica == replica).copied();
        if let Some(UnassignedReplica { volume: id, has_data, .. }) = orphan {
            let volume = self.volumes.get(&id);
            if let Some(volume) =
                volume.filter(|volume| volume.health != VolumeHealth::Healthy && has_data && !force)
            {
                let message = format!(
                    "orphan {node_name}:{replica} holds data of volume {}, which is {}; wait until the volume is \
                     healthy, or force the deletion",
                    volume.get_record().name,
                    volume.health
                );
                return Err(ApiError::new(ErrorKind::Unsafe, message));
            }
            let message = format!("deleted orphan replica {replica} of the volume with id {id}");
            self.log_event("delete-orphan", Some(actor), Some(node), volume.map(|_| id), message);
            self.order_deletion(id, replica, node);
            self.writes.raise_priority(RecordKey::Deletion(id), Priority::Command);
        }
        // A repeated request must not be answered before the order of the first is durable.
        let reported =
            self.deletions.unassigned_replicas.get(&node).and_then(|replicas| replicas.get(&replica));
        Ok(Accepted {
            keys: Vec::from_iter(reported.map(|orphan| RecordKey::Deletion(orphan.volume))),
            reply: PendingReply::Fixed(Reply::Deleted(api::Deletion { existed: orphan.is_some() })),
        })
    }
}
