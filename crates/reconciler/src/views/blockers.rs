//! Explains what a volume or a drain waits for, and what the operator can do about it.

use bytesize::ByteSize;
use voldrain_api::{Blocker, VolumeHealth};
use voldrain_types::{HostId, Member, NodeId, Role, TargetPhase};

use crate::Reconciler;
use crate::moves::MoveStage;
use crate::node::Node;
use crate::volume::Volume;

/// Why a volume does not leave a draining node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    VolumeUnavailable,
    NoDestination,
    NoDeltaNode,
    HostHasNoPath { host: HostId, destination: NodeId },
    DestinationNotPrepared(NodeId),
    DestinationNotResponding(NodeId),
    WaitingForResync(NodeId),
    WaitingForCopy(NodeId),
}

impl Reconciler {
    /// Returns the obstacle of each volume that keeps `node` from being drained or retired.
    pub(crate) fn iter_obstacles<'a>(
        &'a self,
        node: &'a Node,
    ) -> impl Iterator<Item = (&'a Volume, Obstacle)> {
        node.pending_moves.union(&node.pending_retirements).filter_map(|id| {
            let volume = &*self.volumes[id];
            Some((volume, self.find_obstacle(volume, node.record.id)?))
        })
    }

    pub(crate) fn iter_blockers<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = Blocker> {
        self.iter_obstacles(node).map(|(volume, obstacle)| self.build_blocker(volume, obstacle))
    }

    /// Whether nothing that is in progress can take another volume off `node`.
    pub(crate) fn is_drain_stuck(&self, node: &Node) -> bool {
        node.pending_moves.union(&node.pending_retirements).all(|id| {
            let volume = &self.volumes[id];
            match self.find_obstacle(volume, node.record.id) {
                Some(Obstacle::NoDestination | Obstacle::NoDeltaNode) => true,
                Some(Obstacle::VolumeUnavailable) => self.is_waiting_for_node(volume),
                _ => false,
            }
        })
    }

    /// Whether an unavailable volume stays so until a node returns or is added.
    fn is_waiting_for_node(&self, volume: &Volume) -> bool {
        let phase = volume.get_epoch_status().map(|status| status.phase);
        let required = volume.get_record().iter_required_members();
        let online_count = required.filter(|member| !self.nodes[&member.node].is_offline()).count();
        volume.lacks_node_for_delta
            || self.rollback.is_unconfirmed(volume.get_record().id)
            || !self.is_target_running(volume)
            || phase == Some(TargetPhase::Unverified)
            || (phase == Some(TargetPhase::Activating) && online_count < 2)
            || (!volume.get_record().is_initialized && volume.lacks_node_for_replica)
    }

    fn find_obstacle(&self, volume: &Volume, node: NodeId) -> Option<Obstacle> {
        let record = volume.get_record();
        if let Some(planned) = &volume.planned_move {
            let is_overdue = planned.stage == MoveStage::Preparing && volume.failed_preparation_count > 0;
            if is_overdue {
                return Some(Obstacle::DestinationNotPrepared(planned.destination));
            }
        }
        if matches!(volume.health, VolumeHealth::Unavailable | VolumeHealth::Creating) {
            return Some(Obstacle::VolumeUnavailable);
        }
        if self.is_move_in_progress(volume) {
            return None;
        }
        let is_target_draining = self.nodes[&record.target_node].is_draining();
        let move_obstacle = is_target_draining.then(|| self.find_move_obstacle(volume, |_| false)).flatten();
        if record.target_node == node {
            move_obstacle.or(volume.lacks_node_for_replica.then_some(Obstacle::NoDestination))
        } else if volume.lacks_node_for_delta {
            Some(Obstacle::NoDeltaNode)
        } else {
            move_obstacle.filter(|obstacle| matches!(obstacle, Obstacle::WaitingForCopy(_)))
        }
    }

    /// Returns why the most promising existing replica cannot take the target yet.
    pub(super) fn find_move_obstacle(
        &self,
        volume: &Volume,
        is_excluded: impl Fn(NodeId) -> bool,
    ) -> Option<Obstacle> {
        let record = volume.get_record();
        let is_candidate = |member: &&Member| {
            member.is_full()
                && member.node != record.target_node
                && !is_excluded(member.node)
                && self.nodes[&member.node].may_become_schedulable()
                && !volume.has_storage_failed(member)
        };
        let candidates = record.members.iter().filter(is_candidate);
        let Some(member) = candidates
            .max_by_key(|member| (self.can_host_target(volume, member), member.role == Role::Syncing))
        else {
            let delta =
                record.members.iter().find(|member| member.is_backfilling() && !is_excluded(member.node));
            return delta.map(|member| Obstacle::WaitingForCopy(member.node));
        };
        Some(if self.can_host_target(volume, member) {
            let host = self.find_host_without_path(volume, record.target_node, member.node)?;
            Obstacle::HostHasNoPath { host, destination: member.node }
        } else if member.role == Role::InSync || !self.nodes[&member.node].is_healthy() {
            Obstacle::DestinationNotResponding(member.node)
        } else if volume.stored.unfinished_replicas.contains(&member.replica) {
            Obstacle::WaitingForCopy(member.node)
        } else {
            Obstacle::WaitingForResync(member.node)
        })
    }

    pub(super) fn build_blocker(&self, volume: &Volume, obstacle: Obstacle) -> Blocker {
        let record = volume.get_record();
        let get_name = |node| self.get_node_name(node);
        let (reason, message) = match obstacle {
            Obstacle::VolumeUnavailable => {
                ("volume-unavailable", self.describe_volume(volume).unwrap_or_default())
            }
            Obstacle::NoDestination => (
                "no-destination",
                format!(
                    "no schedulable node has a replica, or {} of free capacity for a new one; uncordon, start or add a node",
                    ByteSize(record.size_bytes)
                ),
            ),
            Obstacle::NoDeltaNode => (
                "no-delta-node",
                format!(
                    "fewer than {} copies would remain, and no other schedulable node can hold a delta replica; \
                     uncordon, start or add a node, or retire fewer nodes at once",
                    record.min_copies
                ),
            ),
            Obstacle::HostHasNoPath { host, destination } => (
                "host-has-no-path",
                format!(
                    "host {} is connected to {} but not to {}; connect it to all its paths, or detach it",
                    self.hosts[&host].record.host_nqn,
                    get_name(record.target_node),
                    get_name(destination)
                ),
            ),
            Obstacle::DestinationNotPrepared(node) => (
                "destination-not-prepared",
                format!(
                    "a host has not read the path state on {}, or that node's links are down; check the hosts",
                    get_name(node)
                ),
            ),
            Obstacle::DestinationNotResponding(node) => (
                "destination-not-responding",
                format!("the replica on {} does not respond; check that node", get_name(node)),
            ),
            Obstacle::WaitingForResync(node) => (
                "waiting-for-resync",
                format!("the replica on {} is catching up; the drain continues after that", get_name(node)),
            ),
            Obstacle::WaitingForCopy(node) => (
                "waiting-for-copy",
                format!("a replica is being built on {}; the drain continues after that", get_name(node)),
            ),
        };
        Blocker { volume: record.name.clone(), reason: reason.to_owned(), message }
    }

    /// Returns what a volume that is not healthy waits for.
    pub(crate) fn describe_volume(&self, volume: &Volume) -> Option<String> {
        if volume.health == VolumeHealth::Healthy {
            return None;
        }
        let record = volume.get_record();
        if self.rollback.is_unconfirmed(record.id) {
            return Some(self.describe_unconfirmed_volume(volume));
        }
        let list_nodes = |predicate: &dyn Fn(&Member) -> bool| {
            self.join_node_names(
                record.members.iter().filter(|member| predicate(member)).map(|member| member.node),
            )
        };
        if volume.health == VolumeHealth::Degraded {
            let nodes = list_nodes(&|member| member.is_full() && member.role != Role::InSync);
            let backfilling = list_nodes(&Member::is_backfilling);
            let stuck = list_nodes(&|member| {
                member.role == Role::Syncing
                    && volume.find_replica_status(member).is_some_and(|status| status.has_no_source())
            });
            if !stuck.is_empty() {
                let offline = list_nodes(&|member| !self.nodes[&member.node].is_reachable());
                let advice = match offline.is_empty() {
                    true => String::new(),
                    false => format!(
                        "start {offline}, run `voldrain delete node --force` for a disk that is lost, or "
                    ),
                };
                return Some(format!(
                    "the replica on {stuck} lacks a block that no reachable replica has intact; {advice}write \
                     the block again (`voldrain verify` names it)"
                ));
            }
            return Some(match (volume.lacks_node_for_replica, nodes.is_empty()) {
                _ if !backfilling.is_empty() => {
                    format!("the delta on {backfilling} is becoming a full replica")
                }
                (true, _) => {
                    "a replica must be rebuilt, and no node is eligible; uncordon, start or add a node".into()
                }
                (false, true) => "a replica is about to be rebuilt".into(),
                (false, false) => match self.describe_retire_labels(volume) {
                    Some(cause) => format!("not in sync on {nodes}; {cause}"),
                    None => format!("not in sync on {nodes}"),
                },
            });
        }
        let absent = list_nodes(&|member| {
            self.is_absent(volume, member)
                && (member.role.is_required() || volume.is_restoring() || record.is_compared(member))
        });
        let damaged = list_nodes(&|member| member.role.is_required() && volume.is_damaged(member));
        let target = self.get_node_name(record.target_node);
        let phase =
            volume.get_epoch_status().filter(|_| self.is_target_running(volume)).map(|status| status.phase);
        let has_no_source = volume
            .find_replica_status(volume.get_target_member())
            .is_some_and(|status| status.has_no_source());
        // Without a chosen log and a source for its blocks, a further node is of no use.
        let has_log = matches!(phase, Some(TargetPhase::Converging | TargetPhase::Serving))
            || (phase == Some(TargetPhase::Restoring) && !has_no_source);
        let lacks_node = if has_log { volume.lacks_node_for_delta } else { volume.lacks_node_for_replica };
        if let Some(description) = lacks_node.then(|| self.describe_retired_replicas(volume)).flatten() {
            return Some(if absent.is_empty() {
                description
            } else {
                format!("{description} (missing: {absent})")
            });
        }
        Some(match phase {
            Some(TargetPhase::Serving) if !self.nodes[&record.target_node].is_reachable() => {
                format!(
                    "the controller has lost contact with the target on {target}, which may still be serving"
                )
            }
            _ if (volume.lacks_node_for_delta && has_log)
                || (!record.is_initialized && volume.lacks_node_for_replica) =>
            {
                format!(
                    "fewer than {} copies are available, and no node can hold another; uncordon or add a node{}",
                    record.min_copies,
                    match self.list_lossless_remedies(volume).join(", or ") {
                        remedies if remedies.is_empty() => remedies,
                        remedies => format!(", or {remedies}"),
                    }
                )
            }
            Some(TargetPhase::Restoring) if !has_no_source => {
                format!("the target on {target} is copying the blocks that it lacks")
            }
            Some(TargetPhase::Converging | TargetPhase::Serving) if !absent.is_empty() => {
                format!("replacing the replica on {absent}")
            }
            _ if !damaged.is_empty() && damaged == absent => {
                format!("the replica on {damaged} is damaged; {}", self.describe_remedies(volume))
            }
            _ if !absent.is_empty() => {
                format!("needs the replica on {absent}; {}", self.describe_remedies(volume))
            }
            Some(TargetPhase::Unverified)
                if record.iter_required_members().count() == 1
                    && !volume.is_incomplete(volume.get_target_member()) =>
            {
                format!(
                    "the only required replica, on {target}, has restarted, and no other can show that its disk is \
                     current; if it is, nothing is lost when you {}",
                    self.describe_last_resort(volume)
                )
            }
            Some(TargetPhase::Unverified | TargetPhase::Restoring) => {
                format!(
                    "no replica is known to hold every acknowledged write; {}",
                    self.describe_remedies(volume)
                )
            }
            _ => format!("waiting for the target on {target} to serve epoch {}", record.epoch),
        })
    }
}
