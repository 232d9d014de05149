//! Evaluates the conditions for which clients wait.

use voldrain_api::limits::check_limit;
use voldrain_api::{ApiError, Blocker, Condition, ErrorKind, NodeState, VolumeHealth, WaitResult, limits};

use super::blockers::{build_blocker, describe_volume, iter_blockers};
use super::{is_volume_ready, is_volume_serving};
use crate::fills::{describe_fill, find_fill_error};
use crate::moves::blockers::BlockerCause;
use crate::state::{ClusterState, MoveState, Node, Volume};
use crate::validation::{find_node, find_nodes, find_volume};
use crate::{DeletionFence, Reconciler, RecordKey};

const MAX_BLOCKER_SAMPLE: usize = 10;

fn build_result(remaining_count: u64, blockers: impl Iterator<Item = Blocker>) -> WaitResult {
    let sample_size = if remaining_count == 0 { 0 } else { MAX_BLOCKER_SAMPLE };
    WaitResult {
        satisfied: remaining_count == 0,
        remaining_count,
        blockers: blockers.take(sample_size).collect(),
    }
}

fn check_fill_possible(cluster: &ClusterState, volume: &Volume) -> Result<(), ApiError> {
    let description = find_fill_error(cluster, volume)
        .filter(|error| error.is_final)
        .and_then(|_| describe_fill(cluster, volume));
    description.map_or(Ok(()), |description| {
        Err(ApiError::new(ErrorKind::Conflict, format!("volume {}: {description}", volume.get_record().name)))
    })
}

impl Reconciler {
    fn explain_revoked_associations(&self, host_nqn: &str) -> Option<Blocker> {
        let host = *self.cluster.index.host_names.get(host_nqn)?;
        let nodes = self.host_access.list_nodes_with_revoked_association(&self.cluster, host);
        (!nodes.is_empty()).then(|| Blocker {
            volume: String::new(),
            reason: "association-unconfirmed".to_owned(),
            message: format!(
                "the host may still have a connection without a volume to {}; if that lasts, repair the network or \
                 `data_dir` of those nodes, or stop them",
                self.cluster.abbreviate_node_names(nodes.into_iter())
            ),
        })
    }

    pub fn check_condition(&self, condition: &Condition) -> Result<WaitResult, ApiError> {
        let cluster = &self.cluster;
        if let Some(message) = self.disks.describe_lost_store(cluster) {
            return Err(ApiError::new(ErrorKind::Unsafe, message));
        }
        Ok(match condition {
            Condition::VolumesReady { volumes } => {
                check_limit("the number of volumes", volumes.len(), limits::MAX_VOLUMES_PER_REQUEST)?;
                let mut waiting = Vec::new();
                for name in volumes {
                    let volume = &*cluster.volumes[&find_volume(cluster, name)?];
                    check_fill_possible(cluster, volume)?;
                    waiting.extend((!is_volume_ready(cluster, volume)).then_some(volume));
                }
                build_result(waiting.len() as u64, waiting.iter().map(|volume| explain_wait(cluster, volume)))
            }
            Condition::VolumeServing { volume } => {
                let volume = &cluster.volumes[&find_volume(cluster, volume)?];
                let is_waiting = !is_volume_serving(cluster, volume) || volume.get_record().bars_hosts();
                build_result(u64::from(is_waiting), std::iter::once_with(|| explain_wait(cluster, volume)))
            }
            Condition::VolumeFilled { volume } => {
                let volume = &cluster.volumes[&find_volume(cluster, volume)?];
                check_fill_possible(cluster, volume)?;
                let is_waiting = volume.get_record().bars_hosts() || !is_volume_serving(cluster, volume);
                build_result(u64::from(is_waiting), std::iter::once_with(|| explain_wait(cluster, volume)))
            }
            Condition::VolumeMoved { volume, node } => {
                let (volume, node) =
                    (&cluster.volumes[&find_volume(cluster, volume)?], find_node(cluster, node)?);
                let is_moved = volume.get_record().target_node == node && is_volume_serving(cluster, volume);
                build_result(u64::from(!is_moved), std::iter::once_with(|| explain_move(cluster, volume)))
            }
            Condition::MoveEnded { volume } => {
                let volume = &cluster.volumes[&find_volume(cluster, volume)?];
                let is_moving = volume.get_move().is_some();
                build_result(u64::from(is_moving), std::iter::once_with(|| explain_wait(cluster, volume)))
            }
            Condition::ReplicaChangeEnded { volume } => {
                let id = find_volume(cluster, volume)?;
                let volume = &cluster.volumes[&id];
                let is_changing = super::placement::describe_replica_change(cluster, volume).is_some()
                    || cluster.writes.is_uncommitted(RecordKey::Volume(id));
                build_result(u64::from(is_changing), std::iter::once_with(|| explain_wait(cluster, volume)))
            }
            Condition::ReplicasBalanced => build_result(
                self.background_moves.count_moves().max(cluster.record.is_balancing_replicas.into()),
                std::iter::empty(),
            ),
            Condition::NodesDrained { nodes, retire } => {
                let expected = if *retire { NodeState::Retired } else { NodeState::Drained };
                let waiting = self.list_waiting_nodes(nodes, |node| {
                    node.get_state() < expected
                        || (*retire && super::blockers::iter_restore_blockers(cluster, node).next().is_some())
                })?;
                build_result(
                    waiting.len() as u64,
                    waiting.iter().flat_map(|node| iter_blockers(cluster, node)),
                )
            }
            Condition::NodesInSync { nodes } => {
                let waiting = self.list_waiting_nodes(nodes, |node| !cluster.is_node_in_sync(node))?;
                let catching_up = self.list_waiting_nodes(nodes, |node| !cluster.is_node_caught_up(node))?;
                let remaining_count = waiting.len() as u64;
                if catching_up.is_empty() {
                    let blockers = waiting.iter().flat_map(|node| explain_shed_replicas(cluster, node));
                    build_result(remaining_count, blockers)
                } else {
                    let volumes = catching_up.iter().flat_map(|node| list_awaited_volumes(cluster, node));
                    build_result(remaining_count, explain_unhealthy(cluster, volumes))
                }
            }
            Condition::NodesEvacuated { nodes } => {
                // The operator may erase the disks next, so the removals must outlast this leader.
                let waiting = self.list_waiting_nodes(nodes, |node| {
                    !node.index.volumes.is_empty() || cluster.publisher.has_volumes(node.record.id)
                })?;
                let blockers = Vec::from_iter(waiting.iter().flat_map(|node| iter_blockers(cluster, node)));
                let volumes = waiting.iter().flat_map(|node| &node.index.volumes);
                match blockers.is_empty() {
                    true => build_result(
                        waiting.len() as u64,
                        volumes.map(|id| explain_wait(cluster, &cluster.volumes[id])),
                    ),
                    false => build_result(waiting.len() as u64, blockers.into_iter()),
                }
            }
            Condition::HostSecretApplied { host_nqn } => {
                let mut waiting = list_volumes_with_outdated_secrets(cluster, host_nqn);
                let volumes = cluster.volumes.values().map(|volume| &**volume);
                waiting.extend(volumes.filter(|volume| cluster.may_serve_detached_host(volume, host_nqn)));
                let mut others = explain_deletion_fences(cluster, |fence| fence.hosts.may_contain(host_nqn));
                others.extend(self.explain_revoked_associations(host_nqn));
                let remaining_count = (waiting.len() + others.len()) as u64;
                build_result(
                    remaining_count,
                    waiting.iter().map(|volume| explain_wait(cluster, volume)).chain(others),
                )
            }
            Condition::VolumeDeleted { volume } => {
                let existing =
                    find_volume(cluster, volume).map(|id| explain_wait(cluster, &cluster.volumes[&id]));
                let mut blockers = explain_deletion_fences(cluster, |fence| fence.has_reference(volume));
                blockers.extend(existing);
                build_result(blockers.len() as u64, blockers.into_iter())
            }
            Condition::MovesFinished => {
                let volumes =
                    cluster.index.active_moves.iter().map(|id| explain_wait(cluster, &cluster.volumes[id]));
                build_result(cluster.count_pending_moves(), volumes)
            }
            Condition::VolumesHealthy => {
                let volumes = cluster.volumes.values().map(|volume| &**volume);
                let remaining_count =
                    match cluster.index.volume_counts.total - cluster.index.volume_counts.healthy {
                        // A promotion counts as healthy before it is committed and its target has seen it.
                        0 => volumes.clone().filter(|volume| volume.get_current_status().is_none()).count()
                            as u64,
                        count => count,
                    };
                // The store may still lack volumes.
                let remaining_count = remaining_count.max(self.recovery.is_collecting().into());
                build_result(remaining_count, explain_unhealthy(cluster, volumes))
            }
        })
    }

    /// Returns the nodes of `names` that are `is_waiting`, or whose records may be from a backup.
    fn list_waiting_nodes(
        &self,
        names: &[String],
        is_waiting: impl Fn(&Node) -> bool,
    ) -> Result<Vec<&Node>, ApiError> {
        let cluster = &self.cluster;
        let nodes = find_nodes(cluster, names)?.into_iter().map(|id| &cluster.nodes[&id]);
        Ok(nodes
            .filter(|node| self.recovery.is_node_unconfirmed(cluster, node) || is_waiting(node))
            .collect())
    }
}

/// Returns the volumes that a host may still reach through a node that lacks its latest secrets.
fn list_volumes_with_outdated_secrets<'a>(cluster: &'a ClusterState, host_nqn: &str) -> Vec<&'a Volume> {
    let Some(&host) = cluster.index.host_names.get(host_nqn) else { return Vec::new() };
    let revision = (cluster.publisher.get_secret_revision(host))
        .filter(|_| !cluster.writes.is_uncommitted(RecordKey::Host(host)));
    let is_outdated = |volume: &&Volume| {
        let record = volume.get_record();
        record.members.iter().filter(|member| member.is_full()).any(|member| {
            let node = &cluster.nodes[&member.node];
            // An offline node may only be cut off, and serves until a newer epoch does.
            let is_fenced = node.is_offline() && member.node != record.target_node && volume.has_served();
            !is_fenced && revision.is_none_or(|revision| node.observed.applied_revision < revision)
        })
    };
    cluster.hosts[&host].namespaces.values().map(|id| &*cluster.volumes[id]).filter(is_outdated).collect()
}

fn explain_deletion_fences(
    cluster: &ClusterState,
    is_awaited: impl Fn(&DeletionFence) -> bool,
) -> Vec<Blocker> {
    let fences = cluster.iter_deletion_fences().filter(|(fence, _)| is_awaited(fence));
    Vec::from_iter(fences.map(|(fence, nodes)| Blocker {
        volume: fence.name.clone(),
        reason: "deletion-unconfirmed".to_owned(),
        message: format!(
            "its deletion has not reached {}, where it may still be served; reconnect those nodes or repair their `data_dir`, or run \
             `voldrain delete node NODE --force` for each that has stopped for good",
            cluster.join_node_names(nodes)
        ),
    }))
}

/// Returns the volumes of `node`, beginning with those whose member there has to catch up.
fn list_awaited_volumes<'a>(cluster: &'a ClusterState, node: &'a Node) -> Vec<&'a Volume> {
    let mut volumes = Vec::from_iter(cluster.iter_node_volumes(node));
    volumes.sort_by_key(|volume| {
        let member = volume.get_record().find_member(node.record.id);
        member.is_none_or(|member| member.role.is_required() || cluster.is_member_shed(volume, member))
    });
    volumes
}

fn explain_shed_replicas<'a>(cluster: &'a ClusterState, node: &'a Node) -> impl Iterator<Item = Blocker> {
    cluster.iter_node_volumes(node).filter_map(|volume| {
        let member = volume.get_record().find_member(node.record.id)?;
        let verdict = cluster.is_member_shed(volume, member).then(|| node.describe_shedding())??;
        Some(Blocker {
            volume: volume.get_record().name.clone(),
            reason: Blocker::SHED_REASON.to_owned(),
            message: format!(
                "{verdict}. They catch up in steps once the node has room, and further nodes may be drained meanwhile"
            ),
        })
    })
}

fn explain_unhealthy<'a>(
    cluster: &'a ClusterState,
    volumes: impl Iterator<Item = &'a Volume>,
) -> impl Iterator<Item = Blocker> {
    volumes
        .filter(|volume| volume.health != VolumeHealth::Healthy)
        .map(|volume| explain_wait(cluster, volume))
}

fn explain_move(cluster: &ClusterState, volume: &Volume) -> Blocker {
    let record = volume.get_record();
    let MoveState::Abandoned(message) = &volume.move_state else { return explain_wait(cluster, volume) };
    Blocker { volume: record.name.clone(), reason: "move-abandoned".to_owned(), message: message.to_owned() }
}

fn explain_wait(cluster: &ClusterState, volume: &Volume) -> Blocker {
    let record = volume.get_record();
    let (reason, message) = if let Some(planned) = volume.get_move() {
        match cluster.find_host_without_path(volume, record.target_node, planned.destination) {
            Some(host) => {
                let cause = BlockerCause::HostHasNoPath { host, destination: planned.destination };
                return build_blocker(cluster, volume, cause);
            }
            None => {
                ("moving", format!("the target is moving to {}", cluster.get_node_name(planned.destination)))
            }
        }
    } else if record.is_size_withheld
        && volume.stored.pending_size_bytes.is_none()
        && volume.health != VolumeHealth::Unavailable
    {
        let target = cluster.get_node_name(record.target_node);
        (
            "pending",
            format!("hosts learn the new size once {target} has it; check its link to the controller"),
        )
    } else if let Some(message) = describe_volume(cluster, volume) {
        (volume.health.as_str(), message)
    } else if volume.placement_failure.for_replica {
        return build_blocker(cluster, volume, BlockerCause::NoDestination);
    } else {
        (
            "pending",
            format!("the target is on {}, and no move is planned", cluster.get_node_name(record.target_node)),
        )
    };
    Blocker { volume: record.name.clone(), reason: reason.to_owned(), message }
}
