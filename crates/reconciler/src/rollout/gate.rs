//! The health gate: a wave starts only while the fleet is no worse than the rollout's baseline.
//!
//! A node is exempt if it is in the baseline, has a label or is evacuated, or was left behind, because an operator
//! knows about it. Unlike a stop condition, a hold ends by itself.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{HoldReason, RolloutSettings, VolumeHealth};
use voldrain_types::control::DiskHealth;
use voldrain_types::{DiskKey, NodeId, Role, Timestamp, VolumeId};

use super::hold::{Hold, VolumeCause};
use super::measurements::{FleetMeasurements, SlowVolume};
use crate::degradation::describe_unsafe_wave;
use crate::state::{ClusterState, Node, Outage, Volume, describe_disk};
use crate::{HealthBaseline, RolloutRecord, RolloutStep};

/// One volume in this many may be degraded or slow, as some always are in a large fleet.
const TOLERATED_VOLUME_DIVISOR: usize = 1000;
const MAX_BASELINE_VOLUME_COUNT: usize = 1000;
const MAX_STORED_PAUSE_COUNT: usize = 20;
/// Longer than a reboot, so that a pause of a wave's drain holds the next wave.
pub const PAUSE_HOLD_DURATION: Duration = Duration::from_secs(5 * 60);

/// The latest measurement in which volumes exceeded the pause limit.
pub(super) struct ExcessivePauses {
    measured_at: Timestamp,
    volumes: Vec<SlowVolume>,
}

impl ExcessivePauses {
    pub fn from_record(rollout: &RolloutRecord, now: Timestamp) -> Option<Self> {
        Self::from_volumes(rollout.excessive_pauses.clone(), now)
    }

    fn from_volumes(mut volumes: Vec<SlowVolume>, now: Timestamp) -> Option<Self> {
        volumes.sort_by_key(|volume| std::cmp::Reverse(volume.longest_wait));
        (!volumes.is_empty()).then_some(Self { measured_at: now, volumes })
    }

    /// Returns the volumes to store with the rollout, which are none once the hold has ended.
    pub fn list_stored_volumes(&self, now: Timestamp) -> Vec<SlowVolume> {
        let count = if now > self.measured_at + PAUSE_HOLD_DURATION { 0 } else { MAX_STORED_PAUSE_COUNT };
        self.volumes.iter().take(count).cloned().collect()
    }
}

pub(super) struct Gate<'a> {
    pub cluster: &'a ClusterState,
    pub measurements: &'a FleetMeasurements,
}

impl Gate<'_> {
    pub fn measure_baseline(&self, settings: &RolloutSettings) -> HealthBaseline {
        let unhealthy = self
            .cluster
            .nodes
            .values()
            .filter(|node| describe_node_fault(node).is_some() && !node.is_undecided());
        let unhealthy_nodes = BTreeSet::from_iter(unhealthy.map(|node| node.record.id));
        let mut degraded = Vec::from_iter(self.list_degraded_volumes(|id| unhealthy_nodes.contains(&id)));
        degraded.sort_by_key(|id| !self.is_volume_unavailable(id));
        degraded.truncate(MAX_BASELINE_VOLUME_COUNT);
        // Before a node's first heartbeat none of its additional disks is known to be open.
        let reporting =
            self.cluster.nodes.values().filter(|node| node.observed.statistics.disk_space.is_some());
        let pausing = self.iter_pausing_volumes(settings).map(|(id, _)| id);
        HealthBaseline {
            unavailable_volumes: degraded
                .iter()
                .copied()
                .filter(|id| self.is_volume_unavailable(id))
                .collect(),
            degraded_volumes: degraded.into_iter().collect(),
            faulty_disks: reporting
                .flat_map(|node| iter_faulty_disks(node).map(|disk| (node.record.id, disk)))
                .collect(),
            pausing_volumes: pausing.take(MAX_BASELINE_VOLUME_COUNT).collect(),
            latency: self
                .list_slowest_volumes()
                .get(self.get_tolerated_count())
                .map_or(Duration::ZERO, |volume| volume.mean_latency),
            controller_names: self.measurements.controller_names.clone(),
            unhealthy_nodes,
        }
    }

    /// A later fault of a volume, disk or controller that has recovered makes the fleet worse than it was.
    pub fn remove_recovered_exemptions(&self, rollout: &mut RolloutRecord) {
        let (baseline, cluster) = (&mut rollout.baseline, self.cluster);
        if self.measurements.controller_names.len() > baseline.controller_names.len() {
            baseline.controller_names.clone_from(&self.measurements.controller_names);
        }
        baseline.degraded_volumes.retain(|id| {
            cluster.volumes.get(id).is_some_and(|volume| volume.health != VolumeHealth::Healthy)
        });
        baseline.unavailable_volumes.retain(|id| self.is_volume_unavailable(id));
        baseline.faulty_disks.retain(|(id, disk)| {
            cluster.nodes.get(id).is_some_and(|node| {
                node.is_undecided()
                    || node.is_offline()
                    || iter_faulty_disks(node).any(|other| other == *disk)
            })
        });
        if !baseline.pausing_volumes.is_empty() {
            let pausing = BTreeSet::from_iter(self.iter_pausing_volumes(&rollout.settings).map(|(id, _)| id));
            baseline.pausing_volumes.retain(|id| pausing.contains(id));
        }
    }

    fn is_volume_unavailable(&self, id: &VolumeId) -> bool {
        self.cluster.volumes.get(id).is_some_and(|volume| volume.health == VolumeHealth::Unavailable)
    }

    pub fn find_excessive_pauses(&self, rollout: &RolloutRecord) -> Option<ExcessivePauses> {
        let pausing = self.iter_pausing_volumes(&rollout.settings);
        let pausing = pausing.filter(|(id, _)| !rollout.baseline.pausing_volumes.contains(id));
        ExcessivePauses::from_volumes(pausing.map(|(_, volume)| volume.clone()).collect(), self.cluster.now)
    }

    pub fn find_excessive_outages(
        &self,
        rollout: &RolloutRecord,
        outages: &[Outage],
    ) -> Option<ExcessivePauses> {
        let excessive = outages.iter().filter(|outage| {
            outage.duration > rollout.settings.get_max_pause()
                && !rollout.baseline.unavailable_volumes.contains(&outage.volume)
        });
        let volumes = excessive.map(|outage| SlowVolume {
            name: outage.volume_name.clone(),
            mean_latency: Duration::ZERO,
            longest_wait: outage.duration,
            node: self.cluster.get_node_name(outage.cause_node).to_owned(),
            message: format!("it was unavailable for {:.1?}", outage.duration),
        });
        ExcessivePauses::from_volumes(volumes.collect(), self.cluster.now)
    }

    pub fn find_hold(
        &self,
        rollout: &RolloutRecord,
        wave: &[NodeId],
        pauses: Option<&ExcessivePauses>,
    ) -> Option<Hold> {
        let tolerated_nodes = self.list_tolerated_nodes(rollout);
        (self.check_restarted_nodes(rollout, &tolerated_nodes))
            .or_else(|| Some(Hold::new(HoldReason::UnhealthyNode, describe_unsafe_wave(self.cluster, wave)?)))
            .or_else(|| self.check_redundancy(rollout, tolerated_nodes))
            .or_else(|| self.check_latency(rollout))
            .or_else(|| self.check_pauses(rollout, pauses?))
    }

    fn get_tolerated_count(&self) -> usize {
        self.cluster.volumes.len() / TOLERATED_VOLUME_DIVISOR
    }

    /// Returns the nodes that `rollout` has restarted and that are not exempt.
    fn iter_restarted_nodes(&self, rollout: &RolloutRecord) -> impl Iterator<Item = &Node> {
        let restarted = rollout.entries.iter().filter(|entry| {
            entry.step == RolloutStep::Done && !rollout.baseline.unhealthy_nodes.contains(&entry.node)
        });
        restarted
            .filter_map(|entry| self.cluster.nodes.get(&entry.node))
            .filter(|node| !is_node_out_of_service(node))
    }

    /// The one finding that also keeps the commands of a retired wave from starting: the patch may not boot.
    pub fn describe_stopped_node(&self, rollout: &RolloutRecord) -> Option<String> {
        let node = self.iter_restarted_nodes(rollout).find(|node| is_node_down(node))?;
        (!rollout.settings.health_gate_disabled)
            .then(|| format!("the restarted node {} is offline or stopping", node.record.name))
    }

    fn check_restarted_nodes(
        &self,
        rollout: &RolloutRecord,
        tolerated_nodes: &BTreeSet<NodeId>,
    ) -> Option<Hold> {
        let describe_disk_fault = |node: &Node| {
            let is_exempt = |disk: &DiskKey| rollout.baseline.faulty_disks.contains(&(node.record.id, *disk));
            let disk = iter_faulty_disks(node).find(|disk| !is_exempt(disk))?;
            Some(format!("{} does not work", describe_disk(node, disk)))
        };
        let mut faults = Vec::from_iter(self.iter_restarted_nodes(rollout).filter_map(|node| {
            let fault = describe_node_fault(node).filter(|_| !tolerated_nodes.contains(&node.record.id));
            Some((node.record.id, fault.or_else(|| describe_disk_fault(node))?))
        }));
        let late = rollout.entries.iter().filter(|entry| {
            self.is_catching_up_late(rollout, entry) && !tolerated_nodes.contains(&entry.node)
        });
        faults.extend(late.map(|entry| {
            (entry.node, format!("node {} has not caught up", self.cluster.get_node_name(entry.node)))
        }));
        let (_, fault) = faults.first()?;
        let names = self.cluster.abbreviate_node_names(faults.iter().map(|(id, _)| *id));
        let message = format!("{fault}; these restarted nodes must be healthy or cordoned: {names}");
        Some(Hold::new(HoldReason::UnhealthyNode, message).with_nodes(faults.iter().map(|(id, _)| *id)))
    }

    /// Returns the volumes that are unavailable, or lack more replicas than exempt nodes explain.
    fn list_degraded_volumes(&self, is_exempt: impl Fn(NodeId) -> bool) -> BTreeSet<VolumeId> {
        let counts = &self.cluster.index.volume_counts;
        if counts.degraded + counts.unavailable == 0 {
            return BTreeSet::new();
        }
        let is_degraded = |volume: &Volume| {
            let record = volume.get_record();
            let explained = record.members.iter().filter(|member| {
                member.role == Role::InSync
                    || (member.is_full()
                        && (is_exempt(member.node)
                            || self.cluster.nodes[&member.node].is_shedding()
                            || is_node_out_of_service(&self.cluster.nodes[&member.node])))
            });
            volume.health == VolumeHealth::Unavailable
                || (volume.health == VolumeHealth::Degraded
                    && explained.count() < record.replica_count.into())
        };
        self.cluster.volumes.iter().filter(|(_, volume)| is_degraded(volume)).map(|(id, _)| *id).collect()
    }

    fn check_redundancy(&self, rollout: &RolloutRecord, tolerated_nodes: BTreeSet<NodeId>) -> Option<Hold> {
        let skipped = rollout.entries.iter().filter(|entry| entry.step == RolloutStep::Skipped);
        let mut exempt_nodes = rollout.baseline.unhealthy_nodes.clone();
        exempt_nodes.extend(skipped.map(|entry| entry.node).chain(tolerated_nodes));
        let mut degraded = self.list_degraded_volumes(|id| exempt_nodes.contains(&id));
        degraded.retain(|id| match self.is_volume_unavailable(id) {
            true => !rollout.baseline.unavailable_volumes.contains(id),
            false => !rollout.baseline.degraded_volumes.contains(id),
        });
        let mut volumes = Vec::from_iter(degraded.iter().map(|id| &*self.cluster.volumes[id]));
        volumes.sort_by_key(|volume| volume.health != VolumeHealth::Unavailable);
        let unavailable_count =
            volumes.iter().take_while(|volume| volume.health == VolumeHealth::Unavailable).count();
        let limit = rollout.settings.max_degraded_volumes.unwrap_or(self.get_tolerated_count() as u64);
        if unavailable_count == 0 && volumes.len() as u64 <= limit {
            return None;
        }
        let members = volumes.iter().flat_map(|volume| &volume.get_record().members);
        let absent = members
            .filter(|member| member.role != Role::InSync || self.cluster.nodes[&member.node].is_offline());
        let nodes = &BTreeSet::from_iter(absent.filter(|member| member.is_full()).map(|member| member.node))
            - &exempt_nodes;
        let message = format!(
            "{unavailable_count} volumes are unavailable and {} have lost redundancy (limit: {limit})",
            volumes.len() - unavailable_count
        );
        let causes = volumes.iter().map(|volume| (volume.get_record().id, VolumeCause::Health));
        Some(Hold::new(HoldReason::Redundancy, message).with_volumes(causes).with_nodes(nodes))
    }

    fn list_slowest_volumes(&self) -> Vec<&SlowVolume> {
        let mut volumes = Vec::from_iter(&self.measurements.slow_volumes);
        volumes.sort_by_key(|volume| std::cmp::Reverse(volume.mean_latency));
        volumes
    }

    fn check_latency(&self, rollout: &RolloutRecord) -> Option<Hold> {
        let limit = rollout.settings.get_max_latency().max(2 * rollout.baseline.latency);
        let mut volumes = self.list_slowest_volumes();
        volumes.retain(|volume| volume.mean_latency > limit);
        (volumes.len() > self.get_tolerated_count()).then(|| {
            let message = format!("the mean latency of {} volumes exceeds {limit:.1?}", volumes.len());
            self.build_measured_hold(HoldReason::Latency, message, volumes)
        })
    }

    fn iter_pausing_volumes(
        &self,
        settings: &RolloutSettings,
    ) -> impl Iterator<Item = (VolumeId, &SlowVolume)> {
        let limit = settings.get_max_pause();
        let volumes = self.measurements.slow_volumes.iter().filter(move |volume| volume.longest_wait > limit);
        volumes.filter_map(|volume| Some((*self.cluster.index.volume_names.get(&volume.name)?, volume)))
    }

    fn check_pauses(&self, rollout: &RolloutRecord, pauses: &ExcessivePauses) -> Option<Hold> {
        let limit = rollout.settings.get_max_pause();
        let volumes = Vec::from_iter(pauses.volumes.iter().filter(|volume| volume.longest_wait > limit));
        let remaining_time = (pauses.measured_at + PAUSE_HOLD_DURATION).checked_sub(self.cluster.now)?;
        let message = format!(
            "{} or more volumes paused for up to {:.1?} (limit: {limit:.1?}), which holds it for another {}s",
            volumes.len(),
            volumes.first()?.longest_wait,
            remaining_time.as_secs()
        );
        Some(self.build_measured_hold(HoldReason::Pause, message, volumes))
    }

    fn build_measured_hold(&self, reason: HoldReason, message: String, volumes: Vec<&SlowVolume>) -> Hold {
        let index = &self.cluster.index;
        let nodes = BTreeSet::from_iter(
            volumes.iter().filter_map(|volume| index.node_names.get(&volume.node).copied()),
        );
        let causes = volumes.iter().filter_map(|volume| {
            Some((*index.volume_names.get(&volume.name)?, VolumeCause::Measured(volume.message.clone())))
        });
        Hold::new(reason, message).with_volumes(causes).with_nodes(nodes)
    }
}

/// Whether an operator has taken `node` out of service. A SIGTERM also cordons it, but may have any cause.
pub(super) fn is_node_out_of_service(node: &Node) -> bool {
    let record = &node.record;
    !record.cordon_labels.is_empty() || !record.drain_labels.is_empty() || record.is_evacuating
}

pub(super) fn is_node_down(node: &Node) -> bool {
    node.is_offline() || node.record.is_shutdown_requested
}

/// Returns the disks that have failed, hang or are not open, and that no operator has given up or evacuates.
fn iter_faulty_disks(node: &Node) -> impl Iterator<Item = DiskKey> {
    node.iter_disks().filter(|disk| {
        node.get_disk_health(*disk) != Some(DiskHealth::Working)
            && !node.record.evacuating_disks.contains(disk)
    })
}

pub(super) fn describe_node_fault(node: &Node) -> Option<String> {
    let name = &node.record.name;
    if node.is_reachable() && node.record.is_shutdown_requested {
        Some(format!("node {name} is stopping"))
    } else if node.is_healthy() {
        let describe_symptom = || Some(format!("node {name} is slow: {}", node.observed.symptom?.evidence));
        // The patch is not the cause of a verdict that began before it. Moving targets alone is common in a noisy fleet.
        let is_shedding_news = node
            .get_shedding()
            .is_some_and(|shedding| shedding.replica_step_count > 0 && shedding.run == node.record.run);
        let describe_shedding = || node.describe_shedding().filter(|_| is_shedding_news);
        node.get_fault_description().or_else(describe_symptom).or_else(describe_shedding)
    } else if node.is_reachable() {
        Some(node.get_fault_description().unwrap_or_else(|| format!("node {name} responds late")))
    } else {
        Some(format!("node {name} is offline"))
    }
}
