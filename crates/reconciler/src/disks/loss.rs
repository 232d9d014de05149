//! Whether giving up a disk may lose an acknowledged write. Only `accept_data_loss` overrides the answer.

use voldrain_api::{ApiError, ErrorKind, VolumeHealth};
use voldrain_types::{DiskKey, Member, NodeId, TargetPhase};

use crate::Safeguard;
use crate::rollback::cold_start::describe_missing_witnesses;
use crate::state::{ClusterState, Volume};

const MAX_LISTED_VOLUMES: usize = 10;

/// The disks that a command or an automatic step gives up.
#[derive(Clone, Copy)]
pub(crate) struct DiskLoss {
    pub node: NodeId,
    /// `None` for all disks of the node.
    pub disk: Option<DiskKey>,
    /// A disk with old data takes their place.
    pub has_old_successor: bool,
    /// The successor may be the original of which they are an earlier copy, and is checked against the positions they lack.
    pub has_later_successor: bool,
}

impl DiskLoss {
    pub fn of_node(node: NodeId) -> Self {
        Self { node, disk: None, has_old_successor: false, has_later_successor: false }
    }

    pub fn of_disk(node: NodeId, disk: DiskKey) -> Self {
        Self { disk: Some(disk), ..Self::of_node(node) }
    }

    fn iter_volumes(self, cluster: &ClusterState) -> impl Iterator<Item = &Volume> {
        cluster.iter_node_volumes(&cluster.nodes[&self.node]).filter(move |volume| {
            volume.get_record().find_member(self.node).is_some_and(|member| {
                self.disk.is_none_or(|disk| disk == member.disk)
                    && (self.has_old_successor || !cluster.is_disk_lost(member))
            })
        })
    }

    /// Whether the replica of `volume` has acknowledged nothing since an earlier copy of its disk was started.
    fn is_replica_unused(self, cluster: &ClusterState, volume: &Volume) -> bool {
        let record = volume.get_record();
        record.find_member(self.node).is_some_and(|member| {
            cluster.nodes[&self.node].observed.incomplete_replicas.contains(&member.replica)
                || volume.stored.unused_epoch == Some(record.epoch)
        })
    }

    /// Returns a volume that requires a replica on these disks, which may have acknowledged a write that a later
    /// successor lacks.
    pub fn find_served_volume(self, cluster: &ClusterState) -> Option<&Volume> {
        self.iter_volumes(cluster).find(|volume| {
            let record = volume.get_record();
            record.is_initialized()
                && record.iter_required_members().any(|member| member.node == self.node)
                && !self.is_replica_unused(cluster, volume)
        })
    }

    /// Returns why a later successor can be neither marked as outdated nor trusted. The mark covers a whole store.
    fn find_successor_conflict(self, cluster: &ClusterState) -> Option<String> {
        let is_checked =
            self.has_later_successor && cluster.config.has_safeguard(Safeguard::OutdatedSuccessor);
        let served = self.find_served_volume(cluster).filter(|_| is_checked)?;
        let as_outdated = Self { has_later_successor: false, ..self };
        let waiting = self
            .iter_volumes(cluster)
            .find(|volume| as_outdated.find_volume_risk(cluster, volume).is_some())?;
        Some(format!(
            "volume {} needs the offered disk of node {}, but volume {} still requires its replica on the recorded \
             disk, which may have later writes",
            waiting.get_record().name,
            cluster.get_node_name(self.node),
            served.get_record().name
        ))
    }

    /// Returns why the other members of `volume` are not proven to hold every write.
    fn find_volume_risk(self, cluster: &ClusterState, volume: &Volume) -> Option<String> {
        let record = volume.get_record();
        let others = || record.members.iter().filter(|member| member.node != self.node);
        let is_old =
            |member: &&Member| member.role.is_required() && cluster.is_unverified_successor(volume, member);
        let may_be_outdated = || {
            cluster.may_lack_records_of_other_nodes(self.node)
                || cluster.may_have_single_copy_writes(volume) && !cluster.nodes[&self.node].has_reported()
        };
        if self.has_later_successor && self.is_replica_unused(cluster, volume) {
            None
        } else if cluster.is_unconfirmed(record.id) && may_be_outdated() {
            Some(format!("{}, so its record may be outdated", cluster.record.history.describe_rollback()))
        } else if cluster.is_awaiting_witnesses(volume) && may_be_outdated() {
            Some(describe_missing_witnesses(cluster, volume))
        } else if !record.is_initialized() && !cluster.is_unconfirmed(record.id) {
            // No target acknowledges a write before its record is initialized.
            None
        } else if cluster.count_proven_copies(volume, |member| member.node != self.node) == 0 {
            let defects = others().filter_map(|member| {
                let defect = cluster.find_copy_defect(volume, member)?;
                Some(format!("{} {}", cluster.get_node_name(member.node), defect.describe()))
            });
            let description = Vec::from_iter(defects).join(", and ");
            Some(if description.is_empty() { "no other replica has them".to_owned() } else { description })
        } else if self.has_old_successor
            && record.iter_required_members().any(|member| member.node == self.node)
        {
            // Two old members would outvote an absent current one.
            let name = cluster.get_node_name(others().find(is_old)?.node);
            Some(format!("{name} has an old disk too"))
        } else {
            None
        }
    }

    /// Returns why some acknowledged write may have no copy on another disk.
    pub fn find_risk(self, cluster: &ClusterState) -> Option<String> {
        let node_name = cluster.get_node_name(self.node);
        if cluster.may_hold_unknown_volumes(self.node) {
            return Some(format!(
                "{}, and node {node_name} has not reported since, so it may hold the last copy of writes that no \
                 record shows",
                cluster.record.history.describe_rollback()
            ));
        }
        let risks = Vec::from_iter(self.iter_volumes(cluster).filter_map(|volume| {
            Some((volume.get_record().name.as_str(), self.find_volume_risk(cluster, volume)?))
        }));
        let Some((name, cause)) = risks.first() else { return self.find_successor_conflict(cluster) };
        let listed = Vec::from_iter(risks.iter().take(MAX_LISTED_VOLUMES).map(|(name, _)| *name)).join(", ");
        let ellipsis = if risks.len() > MAX_LISTED_VOLUMES { ", ..." } else { "" };
        Some(format!(
            "no other node is known to hold a current copy of {} volumes of node {node_name} ({listed}{ellipsis}): it \
             may hold the last copy of some writes of volume {name}, because {cause}",
            risks.len()
        ))
    }

    /// Whether the loss needs `accept_data_loss`, although `volume` has its writes elsewhere.
    pub fn risks_only_other_volumes(self, cluster: &ClusterState, volume: &Volume) -> bool {
        self.find_volume_risk(cluster, volume).is_none() && self.find_risk(cluster).is_some()
    }

    /// Whether the node is offline, and the volumes that wait to compare logs with it may continue while it keeps its
    /// disks. A volume that requires no other member still waits.
    pub fn may_waive_comparison(self, cluster: &ClusterState) -> bool {
        let is_safe = |volume: &Volume| {
            volume.get_record().iter_required_members().all(|member| member.node == self.node)
                || self.find_volume_risk(cluster, volume).is_none()
        };
        let node = &cluster.nodes[&self.node];
        node.is_offline()
            && !cluster.may_hold_unknown_volumes(self.node)
            && self.iter_volumes(cluster).any(|volume| volume.health == VolumeHealth::Unavailable)
            && self.iter_volumes(cluster).all(is_safe)
            || node.record.disks.is_comparison_waived
    }

    /// For a command that takes `--accept-data-loss`.
    pub fn check_other_copies(self, cluster: &ClusterState) -> Result<(), ApiError> {
        let Some(risk) = self.find_risk(cluster) else { return Ok(()) };
        let remedy =
            "start this node or the other nodes with their recorded disks, or pass --accept-data-loss";
        Err(ApiError::new(ErrorKind::Unsafe, format!("{risk}; {remedy}")))
    }

    /// Whether the leader may accept the loss by itself, because each volume serves with `min_copies` elsewhere, or has
    /// that many proven copies and waits to compare them with this disk.
    pub fn is_harmless(self, cluster: &ClusterState) -> bool {
        let serves_elsewhere = |volume: &Volume| {
            let record = volume.get_record();
            let is_ready_elsewhere = |member: &&Member| {
                member.node != self.node
                    && cluster.nodes[&member.node].is_reachable()
                    && volume.is_member_ready(member)
            };
            matches!(volume.health, VolumeHealth::Healthy | VolumeHealth::Degraded)
                && record.iter_required_members().filter(is_ready_elsewhere).count()
                    >= usize::from(record.min_copies)
        };
        let awaits_comparison = |volume: &Volume| {
            let is_kept = |member: &Member| {
                member.node != self.node
                    && member.role.is_required()
                    && cluster.nodes[&member.node].is_reachable()
            };
            cluster.is_target_running(volume)
                && volume.get_epoch_status().is_some_and(|status| status.phase == TargetPhase::Unverified)
                // Any member may lag after a power loss. `find_risk` still requires a copy of each write.
                && cluster.count_proven_members(volume, is_kept) >= volume.get_record().min_copies.into()
        };
        self.iter_volumes(cluster).all(|volume| serves_elsewhere(volume) || awaits_comparison(volume))
            && self.find_risk(cluster).is_none()
    }
}
