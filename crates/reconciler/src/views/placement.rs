//! Views of capacity, replica moves and background work.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use voldrain_api as api;
use voldrain_types::{DiskKey, Member, NodeId, Role};

use super::blockers::describe_retire_labels;
use super::disks::list_disk_statuses;
use crate::Reconciler;
use crate::membership::iter_path_holders;
use crate::placement::{get_placeable_bytes, get_placeable_disk_bytes};
use crate::replica_moves::background::{is_background_work_suspended, iter_awaited_nodes};
use crate::state::{ClusterState, Node, Volume, describe_disk, get_disk_name};

const SPACE_WARNING_PERCENT: u128 = 85;
const MAX_NAMED_VOLUMES: usize = 5;

impl Reconciler {
    pub fn get_background(&self) -> api::Background {
        let cluster = &self.cluster;
        api::Background {
            paused: cluster.record.is_background_paused,
            suspended: is_background_work_suspended(cluster),
            balancing: cluster.record.is_balancing_replicas,
            replica_move_count: self.background_moves.count_moves(),
            shared_domain_volume_count: self.iter_repairable_volumes().count() as u64,
            shared_group_volume_count: self.background_moves.count_shared_group_volumes(),
            verification_count: self.commands.verifications.count_pending() as u64,
        }
    }

    fn iter_repairable_volumes(&self) -> impl Iterator<Item = &Volume> {
        self.background_moves.iter_repairable_volumes(&self.cluster)
    }

    /// Returns the cluster, then its failure domains, then its nodes, then the disks of nodes that have several.
    pub fn list_capacities(&self) -> Vec<api::Capacity> {
        let mut rows = BTreeMap::from([(("cluster", ""), api::Capacity::default())]);
        for node in self.cluster.iter_nodes() {
            let record = &node.record;
            let domain =
                (!record.failure_domain.is_empty()).then_some(("failure-domain", &*record.failure_domain));
            for key in [("cluster", ""), ("node", &record.name)].into_iter().chain(domain) {
                let row = rows.entry(key).or_default();
                row.capacity_bytes = row.capacity_bytes.saturating_add(record.capacity_bytes);
                row.placeable_bytes = row.placeable_bytes.saturating_add(get_placeable_bytes(node));
                row.used_bytes += node.sum_disk_space(|space| space.used_bytes).unwrap_or_default();
                let free_bytes = node.sum_disk_space(|space| space.free_bytes).unwrap_or_default();
                row.free_bytes = row.free_bytes.saturating_add(free_bytes);
                row.allocated_bytes += node.index.allocated_bytes;
            }
        }
        let rows = rows.into_iter();
        rows.map(|((scope, name), row)| api::Capacity { scope: scope.into(), name: name.into(), ..row })
            .chain(self.cluster.iter_nodes().flat_map(iter_disk_capacities))
            .collect()
    }

    pub fn count_faulty_disks(&self) -> u64 {
        use api::DiskState::{Failed, Hung, Missing, Refused};
        let statuses = self.cluster.iter_nodes().flat_map(|node| list_disk_statuses(&self.cluster, node));
        statuses.filter(|status| matches!(status.state, Missing | Refused | Hung | Failed)).count() as u64
    }

    pub(super) fn list_placement_warnings(&self) -> Vec<String> {
        let cluster = &self.cluster;
        let mut warnings = Vec::from_iter(
            cluster
                .iter_nodes()
                .flat_map(|node| node.iter_disks().filter_map(|disk| describe_disk_space(node, disk))),
        );
        let sum =
            |get_bytes: fn(&Node) -> u64| cluster.nodes.values().map(get_bytes).map(u128::from).sum::<u128>();
        let percent =
            100 * sum(|node| node.index.allocated_bytes) / sum(|node| node.record.capacity_bytes).max(1);
        if percent >= SPACE_WARNING_PERCENT {
            warnings.push(format!(
                "{percent}% of the cluster's capacity is allocated; add nodes or delete volumes"
            ));
        }
        warnings.extend(describe_volumes(
            self.iter_repairable_volumes(),
            "two replicas in one failure domain; they are moved when another domain has a schedulable node with space",
        ));
        warnings.extend(describe_volumes(
            self.verification_schedule.iter_mismatched_volumes(cluster),
            "replicas that differ; see `voldrain describe volume`",
        ));
        let awaited = iter_awaited_nodes(cluster).filter(|id| !cluster.nodes[id].is_schedulable());
        let names = cluster.abbreviate_node_names(awaited);
        warnings.extend((!names.is_empty()).then(|| {
            format!(
                "the balancing of replicas waits for {names} to be schedulable; repeat `voldrain rebalance \
                 --replicas` to go on without"
            )
        }));
        warnings
    }
}

fn describe_volumes<'a>(mut volumes: impl Iterator<Item = &'a Volume>, condition: &str) -> Option<String> {
    let names =
        Vec::from_iter(volumes.by_ref().take(MAX_NAMED_VOLUMES).map(|volume| &*volume.get_record().name));
    let count = names.len() + volumes.count();
    (count > 0).then(|| format!("{count} volumes, such as {}, have {condition}", names.join(", ")))
}

fn iter_disk_capacities(node: &Node) -> impl Iterator<Item = api::Capacity> {
    let disks = node
        .iter_disks()
        .filter(|&disk| !node.record.disks.additional.is_empty() && node.is_disk_in_use(disk));
    disks.map(|disk| {
        let space = node.get_disk_space(disk).unwrap_or_default();
        api::Capacity {
            scope: "disk".into(),
            name: format!("{}:{}", node.record.name, get_disk_name(node, disk)),
            capacity_bytes: node.get_disk_capacity(disk),
            allocated_bytes: node.get_disk_allocation(disk).allocated_bytes,
            placeable_bytes: get_placeable_disk_bytes(node, disk),
            used_bytes: space.used_bytes,
            free_bytes: space.free_bytes,
        }
    })
}

fn describe_disk_space(node: &Node, disk: DiskKey) -> Option<String> {
    let space = node.get_disk_space(disk).filter(|_| node.is_disk_in_use(disk))?;
    let allocated_bytes = node.get_disk_allocation(disk).allocated_bytes;
    let used_bytes = u128::from(space.used_bytes);
    let percent = 100 * used_bytes / (used_bytes + u128::from(space.free_bytes)).max(1);
    let condition = if percent >= SPACE_WARNING_PERCENT {
        format!("is {percent}% full, with {} free", ByteSize(space.free_bytes))
    } else if !space.is_overcommitted() && allocated_bytes > space.storable_bytes {
        format!("cannot store all {} of its replicas", ByteSize(allocated_bytes))
    } else {
        return None;
    };
    Some(format!(
        "{} {condition}; remove other files from it, enlarge it, or run `voldrain move-replica`",
        describe_disk(node, disk)
    ))
}

pub fn build_replica_move(
    cluster: &ClusterState,
    volume: &Volume,
    from: NodeId,
    to: NodeId,
) -> api::ReplicaMove {
    let record = volume.get_record();
    let [from, to] = [from, to].map(|node| cluster.get_node_name(node).to_owned());
    api::ReplicaMove { volume: record.name.clone(), from, to, size_bytes: record.size_bytes }
}

/// Describes what a growth waits for.
pub fn describe_pending_growth(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let size_bytes = volume.stored.pending_size_bytes?;
    let nodes = crate::growth::list_awaited_nodes(cluster, volume);
    let condition = if nodes.is_empty() {
        "each replica is on a node with that much capacity".to_owned()
    } else {
        format!(
            "it is detached or these nodes, which could report the former size, have confirmed the growth: {}; start \
             or reconnect them, or run `voldrain delete node NODE --force` for each that has stopped for good",
            cluster.join_node_names(nodes.into_iter())
        )
    };
    Some(format!(
        "it grows to {} once {condition}; `voldrain grow` to its current size cancels that",
        ByteSize(size_bytes)
    ))
}

/// Describes the disconnected host for which the replica `surplus` is kept.
fn describe_awaited_host(cluster: &ClusterState, volume: &Volume, surplus: &Member) -> Option<String> {
    let target_node = volume.get_record().target_node;
    let (host, time) = iter_path_holders(cluster, volume, surplus).find(|&(host, time)| {
        surplus.node != target_node && time > cluster.now && !cluster.has_path(host, volume, target_node)
    })?;
    Some(format!(
        "the replica on {} stays for up to {} more minutes, because host {} is disconnected and knows no other \
         path; connect that host, or detach it",
        cluster.get_node_name(surplus.node),
        (time - cluster.now).as_secs().div_ceil(60),
        cluster.hosts[&host].record.host_nqn
    ))
}

/// Describes a change of the volume's replicas that is in progress.
pub fn describe_replica_change(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let (stored, record) = (&volume.stored, volume.get_record());
    Some(if let Some(members @ [source, destination]) = stored.find_moving_members() {
        let [from, to] = members.map(|member| cluster.get_node_name(member.node));
        match describe_awaited_host(cluster, volume, source).filter(|_| destination.role == Role::InSync) {
            Some(cause) => format!("a replica has been copied to {to}, and {cause}"),
            None => format!("a replica is moving from {from} to {to}"),
        }
    } else if volume.awaits_verification() {
        "it keeps one replica once a comparison finds no corrupt block that another could repair; start or delete \
         the nodes of absent replicas if `voldrain verify` keeps reporting one, or write that block again"
            .to_owned()
    } else if let Some(pending) = stored.pending_redundancy {
        let cause =
            if volume.placement_failure.for_replica { ", and no node is eligible for one" } else { "" };
        format!("it waits until {} replicas are in sync{cause}", pending.replica_count)
    } else if record.count_full_members() > record.replica_count.into() {
        let absent = record.members.iter().filter(|member| member.is_full() && member.role != Role::InSync);
        let (names, cause) = (
            cluster.join_node_names(absent.map(|member| member.node)),
            describe_retire_labels(cluster, volume),
        );
        match names.is_empty() {
            true => (record.members.iter().find_map(|member| describe_awaited_host(cluster, volume, member)))
                .unwrap_or_else(|| {
                    "a surplus replica is removed once no host depends on its path".to_owned()
                }),
            false => format!(
                "a surplus replica is removed once the replica on {names} is in sync or replaced{}",
                cause.map(|cause| format!("; {cause}")).unwrap_or_default()
            ),
        }
    } else {
        return None;
    })
}
