//! Read-only views in the API's types. Only a filtered listing visits more than it returns.

mod blockers;
mod conditions;
mod plans;
mod remedies;

use std::ops::Bound;

use voldrain_api::{self as api, ApiError, VolumeHealth};
use voldrain_types::NodeId;
use voldrain_types::control::Endpoint;

use crate::Reconciler;
use crate::host::Host;
use crate::node::Node;
use crate::volume::Volume;

const MAX_LISTED_NODES: usize = 10;

fn get_range_after(after: Option<&String>) -> (Bound<String>, Bound<String>) {
    (after.cloned().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}

impl Reconciler {
    pub fn get_volume(&self, name: &str) -> Result<api::Volume, ApiError> {
        Ok(self.build_volume_view(&self.volumes[&self.find_volume(name)?]))
    }

    /// Returns the matching volumes in the order of their names. The caller applies `query.limit`.
    pub fn iter_volumes<'a>(
        &'a self,
        query: &'a api::VolumeQuery,
    ) -> Result<impl Iterator<Item = api::Volume> + 'a, ApiError> {
        let node = query.node.as_deref().map(|name| self.find_node(name)).transpose()?;
        let target_node = query.target_node.as_deref().map(|name| self.find_node(name)).transpose()?;
        let host = query.host.as_ref().map(|nqn| self.host_names.get(nqn).copied());
        Ok((self.volume_names.range(get_range_after(query.after.as_ref())))
            .filter(|(name, _)| query.search.as_ref().is_none_or(|text| name.contains(text.as_str())))
            .map(|(_, id)| &self.volumes[id])
            .filter(move |volume| {
                let record = volume.get_record();
                node.is_none_or(|node| record.find_member(node).is_some())
                    && target_node.is_none_or(|node| record.target_node == node)
                    && host.is_none_or(|host| host.is_some_and(|host| record.is_attached(host)))
                    && query.health.is_none_or(|health| volume.health == health)
            })
            .map(|volume| self.build_volume_view(volume)))
    }

    pub fn get_node(&self, name: &str) -> Result<api::Node, ApiError> {
        Ok(self.build_node_view(&self.nodes[&self.find_node(name)?]))
    }

    /// Returns the matching nodes in the order of their names. The caller applies `query.limit`.
    pub fn iter_nodes<'a>(&'a self, query: &'a api::NodeQuery) -> impl Iterator<Item = api::Node> + 'a {
        (self.node_names.range(get_range_after(query.after.as_ref())))
            .map(|(_, id)| self.build_node_view(&self.nodes[id]))
            .filter(|node| {
                query.state.is_none_or(|state| node.state == state)
                    && query.online.is_none_or(|online| node.online == online)
                    && query.failure_domain.as_ref().is_none_or(|domain| node.failure_domain == *domain)
                    && (query.label.as_ref()).is_none_or(|label| {
                        node.cordon_labels.contains(label) || node.drain_labels.contains(label)
                    })
            })
    }

    /// Returns the matching hosts in the order of their NQNs. The caller applies `query.limit`.
    pub fn iter_hosts<'a>(&'a self, query: &'a api::HostQuery) -> impl Iterator<Item = api::Host> + 'a {
        let range = match &query.host {
            Some(nqn) => (Bound::Included(nqn.clone()), Bound::Included(nqn.clone())),
            None => get_range_after(query.after.as_ref()),
        };
        (self.host_names.range(range))
            .filter(|(nqn, _)| query.after.as_ref().is_none_or(|after| after < *nqn))
            .map(|(_, id)| self.build_host_view(&self.hosts[id]))
    }

    /// Returns the drain of any node. One that is not draining has nothing remaining.
    pub fn get_drain(&self, node: &str) -> Result<api::Drain, ApiError> {
        Ok(self.build_drain_view(&self.nodes[&self.find_node(node)?]))
    }

    pub fn list_drains(&self) -> Vec<api::Drain> {
        let nodes = self.node_names.values().map(|id| &self.nodes[id]);
        nodes.filter(|node| node.is_draining()).map(|node| self.build_drain_view(node)).collect()
    }

    /// The driver fills in the leader, its version, the transaction count and the distributions.
    pub fn get_summary(&self) -> api::ClusterSummary {
        let mut summary = api::ClusterSummary {
            cluster_id: self.cluster.id,
            revision: self.cluster.revision.0,
            node_count: self.nodes.len() as u64,
            host_count: self.hosts.len() as u64,
            volumes: self.volume_counts,
            pending_move_count: self.count_pending_moves(),
            counters: self.counters,
            store_rollback: self.describe_rollback(),
            warnings: self.describe_expired_nodes().into_iter().chain(self.describe_host_count()).collect(),
            ..Default::default()
        };
        for node in self.node_names.values().map(|id| &self.nodes[id]) {
            summary.online_node_count += u64::from(node.is_reachable());
            summary.out_of_sync_replica_count += node.out_of_sync_count;
            summary.blocker_count += self.iter_obstacles(node).count() as u64;
            summary.counters.single_copy_write_count += node.statistics.single_copy_write_count;
            summary.counters.accepted_association_count += node.statistics.accepted_association_count;
            summary.counters.catch_up_bytes += node.statistics.catch_up_bytes;
            if node.is_impaired() {
                summary.warnings.push(format!(
                    "node {} sends heartbeats, but its replication links fail",
                    node.record.name
                ));
            }
        }
        summary.warnings.extend(self.describe_unresolved_starts());
        summary.warnings.extend(self.list_certificate_warnings());
        summary.warnings.extend(self.list_host_warnings());
        summary.warnings.extend(self.list_disk_warnings().into_iter().chain(self.describe_orphans()));
        if self.detector.is_mass_loss {
            summary
                .warnings
                .push("many nodes are out of contact, so failovers wait for a target's confirmation".into());
        }
        if !self.work.unplaced_volumes.is_empty() {
            let count = self.work.unplaced_volumes.len();
            summary.warnings.push(format!("{count} volumes need a new replica, and no node is eligible"));
        }
        summary
    }

    /// Counts the nodes whose state is unknown because their first report has not arrived.
    pub fn count_unreported_nodes(&self) -> usize {
        self.nodes.values().filter(|node| !node.has_reported).count()
    }

    pub(crate) fn count_pending_moves(&self) -> u64 {
        (self.moves.active.len() + self.moves.unplanned.len()) as u64
    }

    pub(crate) fn join_node_names(&self, nodes: impl Iterator<Item = NodeId>) -> String {
        nodes.map(|id| self.get_node_name(id)).collect::<Vec<_>>().join(", ")
    }

    /// Like `join_node_names`, for a list that can be as long as the fleet.
    pub(crate) fn abbreviate_node_names(&self, mut nodes: impl Iterator<Item = NodeId>) -> String {
        let names = self.join_node_names(nodes.by_ref().take(MAX_LISTED_NODES));
        if nodes.next().is_some() { names + " and other nodes" } else { names }
    }

    fn build_path(&self, node: NodeId) -> Option<api::Path> {
        let record = &self.nodes.get(&node)?.record;
        let Endpoint { address, port } = record.nvme_endpoint.clone();
        Some(api::Path { node: record.name.clone(), address, port })
    }

    fn is_volume_ready(&self, volume: &Volume) -> bool {
        let has_applied = |node: &Node| {
            node.is_offline()
                || volume.definition_revision.is_some_and(|revision| node.applied_revision >= revision)
        };
        matches!(volume.health, VolumeHealth::Healthy | VolumeHealth::Degraded)
            && volume.has_served()
            && volume.get_record().members.iter().all(|member| has_applied(&self.nodes[&member.node]))
    }

    fn build_volume_view(&self, volume: &Volume) -> api::Volume {
        let record = volume.get_record();
        let replicas = record.members.iter().map(|member| api::Replica {
            node: self.get_node_name(member.node).to_owned(),
            role: self.get_listed_role(volume, member),
            is_delta: !member.is_full(),
        });
        let attachments = record.attachments.iter().map(|attachment| {
            let host = &self.hosts[&attachment.host].record;
            let full_members = record.members.iter().filter(|member| member.is_full());
            api::Attachment {
                host_nqn: host.host_nqn.clone(),
                subsystem_nqn: host.subsystem_nqn.clone(),
                nsid: attachment.nsid,
                paths: full_members.filter_map(|member| self.build_path(member.node)).collect(),
            }
        });
        api::Volume {
            name: record.name.clone(),
            size_bytes: record.size_bytes,
            epoch: record.epoch.0,
            target_node: self.get_node_name(record.target_node).to_owned(),
            replicas: replicas.collect(),
            attachments: attachments.collect(),
            shared: record.is_shared,
            uuid: record.uuid,
            logical_block_size: record.logical_block_size,
            replica_count: record.replica_count,
            min_copies: record.min_copies,
            max_iops: record.rate_limits.max_iops.map(u64::from),
            max_bandwidth: record.rate_limits.max_bytes_per_second.map(u64::from),
            health: volume.health,
            ready: self.is_volume_ready(volume),
            moving_to: volume
                .planned_move
                .as_ref()
                .map(|planned| self.get_node_name(planned.destination).to_owned()),
            load_iops: volume.load_iops,
            message: self.describe_volume(volume),
        }
    }

    pub(crate) fn build_node_view(&self, node: &Node) -> api::Node {
        let record = &node.record;
        let disks = record.disks.current.iter();
        api::Node {
            name: record.name.clone(),
            online: node.is_reachable(),
            state: node.get_state(),
            cordon_labels: record.cordon_labels.iter().cloned().collect(),
            drain_labels: record.drain_labels.keys().cloned().collect(),
            retire_labels: record.iter_retire_labels().map(str::to_owned).collect(),
            target_count: node.target_count,
            replica_count: node.volumes.len() as u64,
            catch_up_bytes: node.statistics.catch_up_bytes,
            out_of_sync_replica_count: node.out_of_sync_count,
            failure_domain: record.failure_domain.clone(),
            capacity_bytes: record.capacity_bytes,
            allocated_bytes: node.allocated_bytes,
            load_iops: node.load_iops,
            evacuating: record.is_evacuating,
            disks: disks.map(|disk| api::Disk { id: disk.id.0, generation: disk.generation.0 }).collect(),
            superseded_disks: record.disks.superseded.iter().map(|id| id.0).collect(),
            refused_disks: self.list_refused_disks(record.id),
            orphan_count: self.count_orphans(record.id),
            run_id: format!("{:016x}", record.run.0),
            software_version: record.software_version.clone(),
            certificate_expires_at_ms: self
                .certificates
                .get_node_certificate(&record.name)
                .map(|certificate| certificate.expires_at_ms),
            replication_endpoint: record.replication_endpoint.to_string(),
            nvme_endpoint: record.nvme_endpoint.to_string(),
            single_copy_write_count: node.statistics.single_copy_write_count,
            accepted_association_count: node.statistics.accepted_association_count,
        }
    }

    pub(crate) fn build_host_view(&self, host: &Host) -> api::Host {
        let path_nodes = self.publisher.list_path_nodes(host.record.id);
        let nodes = path_nodes.iter().filter_map(|id| self.nodes.get(id));
        let connected =
            nodes.filter(|node| node.is_reachable() && node.connected_hosts.contains(&host.record.id));
        api::Host {
            host_nqn: host.record.host_nqn.clone(),
            subsystem_nqn: host.record.subsystem_nqn.clone(),
            has_secret: host.record.secret.is_some(),
            has_previous_secret: host
                .record
                .secret
                .as_ref()
                .is_some_and(|secrets| secrets.previous.is_some()),
            conflicting_addresses: self.host_access.list_conflicting_addresses(host.record.id),
            volume_count: host.namespaces.len() as u64,
            paths: path_nodes.iter().filter_map(|&node| self.build_path(node)).collect(),
            connected_nodes: connected.map(|node| node.record.name.clone()).collect(),
        }
    }

    pub(crate) fn build_drain_view(&self, node: &Node) -> api::Drain {
        api::Drain {
            node: node.record.name.clone(),
            labels: node.record.drain_labels.keys().cloned().collect(),
            state: node.get_state(),
            remaining_count: (node.pending_moves.len() + node.pending_retirements.len()) as u64,
            blockers: self.iter_blockers(node).collect(),
            retire: node.is_retiring(),
            moving_count: node.pending_moves.iter().filter(|id| self.moves.active.contains(id)).count()
                as u64,
        }
    }
}
