//! Evaluates the conditions for which clients wait.

use voldrain_api::limits::check_limit;
use voldrain_api::{ApiError, Blocker, Condition, NodeState, VolumeHealth, WaitResult, limits};

use super::blockers::Obstacle;
use crate::node::Node;
use crate::volume::Volume;
use crate::{Reconciler, RecordKey};

const MAX_BLOCKER_SAMPLE: usize = 10;

fn build_result(remaining_count: u64, blockers: impl Iterator<Item = Blocker>) -> WaitResult {
    let sample_size = if remaining_count == 0 { 0 } else { MAX_BLOCKER_SAMPLE };
    WaitResult {
        satisfied: remaining_count == 0,
        remaining_count,
        blockers: blockers.take(sample_size).collect(),
    }
}

impl Reconciler {
    pub fn check_condition(&self, condition: &Condition) -> Result<WaitResult, ApiError> {
        Ok(match condition {
            Condition::VolumesReady { volumes } => {
                check_limit("the number of volumes", volumes.len(), limits::MAX_VOLUMES_PER_REQUEST)?;
                let mut waiting = Vec::new();
                for name in volumes {
                    let volume = &*self.volumes[&self.find_volume(name)?];
                    waiting.extend((!self.is_volume_ready(volume)).then_some(volume));
                }
                build_result(waiting.len() as u64, waiting.iter().map(|volume| self.explain_wait(volume)))
            }
            Condition::VolumeMoved { volume, node } => {
                let (volume, node) = (&self.volumes[&self.find_volume(volume)?], self.find_node(node)?);
                let is_moved = volume.get_record().target_node == node && self.is_volume_ready(volume);
                build_result(u64::from(!is_moved), std::iter::once_with(|| self.explain_move(volume)))
            }
            Condition::MoveEnded { volume } => {
                let volume = &self.volumes[&self.find_volume(volume)?];
                let is_moving = volume.planned_move.is_some();
                build_result(u64::from(is_moving), std::iter::once_with(|| self.explain_wait(volume)))
            }
            Condition::NodesDrained { nodes, retire } => {
                let expected = if *retire { NodeState::Retired } else { NodeState::Drained };
                let waiting = self.list_waiting_nodes(nodes, |node| node.get_state() < expected)?;
                build_result(waiting.len() as u64, waiting.iter().flat_map(|node| self.iter_blockers(node)))
            }
            Condition::NodesInSync { nodes } => {
                let waiting = self.list_waiting_nodes(nodes, |node| !self.is_node_in_sync(node))?;
                let volumes = waiting.iter().flat_map(|node| &node.volumes).map(|id| &*self.volumes[id]);
                build_result(waiting.len() as u64, self.explain_unhealthy(volumes))
            }
            Condition::NodesEvacuated { nodes } => {
                // The operator may erase the disks next, so the removals must outlast this leader.
                let waiting = self.list_waiting_nodes(nodes, |node| {
                    !node.volumes.is_empty() || self.publisher.has_volumes(node.record.id)
                })?;
                let volumes = waiting.iter().flat_map(|node| &node.volumes);
                build_result(waiting.len() as u64, volumes.map(|id| self.explain_wait(&self.volumes[id])))
            }
            Condition::HostSecretApplied { host_nqn } => {
                let waiting = self.list_volumes_with_outdated_secrets(host_nqn);
                build_result(waiting.len() as u64, waiting.iter().map(|volume| self.explain_wait(volume)))
            }
            Condition::MovesFinished => {
                let volumes = self.moves.active.iter().map(|id| self.explain_wait(&self.volumes[id]));
                build_result(self.count_pending_moves(), volumes)
            }
            Condition::VolumesHealthy => {
                let volumes = self.volumes.values().map(|volume| &**volume);
                let remaining_count = match self.volume_counts.total - self.volume_counts.healthy {
                    // A promotion counts as healthy before it is committed and its target has seen it.
                    0 => {
                        volumes.clone().filter(|volume| volume.get_current_status().is_none()).count() as u64
                    }
                    count => count,
                };
                build_result(remaining_count, self.explain_unhealthy(volumes))
            }
        })
    }

    /// Whether `node` is online, and every target has seen its replica there in sync. A node that
    /// restarted before it was dropped has in-sync replicas that no target has verified yet.
    pub(crate) fn is_node_in_sync(&self, node: &Node) -> bool {
        node.is_reachable()
            && node.has_reported
            && node.out_of_sync_count == 0
            && node.volumes.iter().map(|id| &self.volumes[id]).all(|volume| {
                volume.get_current_status().is_some() && volume.health != VolumeHealth::Unavailable
            })
    }

    /// Returns the volumes that a host may still reach through a node that lacks its latest secrets.
    fn list_volumes_with_outdated_secrets(&self, host_nqn: &str) -> Vec<&Volume> {
        let Some(&host) = self.host_names.get(host_nqn) else { return Vec::new() };
        let revision = (self.publisher.get_secret_revision(host))
            .filter(|_| !self.writes.is_uncommitted(RecordKey::Host(host)));
        let is_outdated = |volume: &&Volume| {
            let record = volume.get_record();
            record.members.iter().filter(|member| member.is_full()).any(|member| {
                let node = &self.nodes[&member.node];
                // An offline node may only be cut off, and serves until a newer epoch does.
                let is_fenced = node.is_offline() && member.node != record.target_node && volume.has_served();
                !is_fenced && revision.is_none_or(|revision| node.applied_revision < revision)
            })
        };
        self.hosts[&host].namespaces.values().map(|id| &*self.volumes[id]).filter(is_outdated).collect()
    }

    /// Returns the nodes of `names` that are `is_waiting`, or whose records may be from a backup.
    fn list_waiting_nodes(
        &self,
        names: &[String],
        is_waiting: impl Fn(&Node) -> bool,
    ) -> Result<Vec<&Node>, ApiError> {
        let nodes = self.find_nodes(names)?.into_iter().map(|id| &self.nodes[&id]);
        Ok(nodes.filter(|node| self.is_node_unconfirmed(node) || is_waiting(node)).collect())
    }

    fn explain_unhealthy<'a>(
        &'a self,
        volumes: impl Iterator<Item = &'a Volume>,
    ) -> impl Iterator<Item = Blocker> {
        volumes
            .filter(|volume| volume.health != VolumeHealth::Healthy)
            .map(|volume| self.explain_wait(volume))
    }

    fn explain_move(&self, volume: &Volume) -> Blocker {
        let record = volume.get_record();
        let Some(message) = self.moves.find_abandonment(record.id) else { return self.explain_wait(volume) };
        Blocker {
            volume: record.name.clone(),
            reason: "move-abandoned".to_owned(),
            message: message.to_owned(),
        }
    }

    fn explain_wait(&self, volume: &Volume) -> Blocker {
        let record = volume.get_record();
        let (reason, message) = if let Some(planned) = &volume.planned_move {
            match self.find_host_without_path(volume, record.target_node, planned.destination) {
                Some(host) => {
                    let obstacle = Obstacle::HostHasNoPath { host, destination: planned.destination };
                    return self.build_blocker(volume, obstacle);
                }
                None => {
                    ("moving", format!("the target is moving to {}", self.get_node_name(planned.destination)))
                }
            }
        } else if let Some(message) = self.describe_volume(volume) {
            (volume.health.as_str(), message)
        } else if volume.lacks_node_for_replica {
            return self.build_blocker(volume, Obstacle::NoDestination);
        } else {
            (
                "pending",
                format!(
                    "the target is on {}, and no move is planned",
                    self.get_node_name(record.target_node)
                ),
            )
        };
        Blocker { volume: record.name.clone(), reason: reason.to_owned(), message }
    }
}
