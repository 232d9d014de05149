//! The health gate: a wave starts only while the fleet is no worse than the rollout's baseline.
//!
//! A node is exempt if it is in the baseline, is cordoned or drained, or was left behind, because an operator
//! knows about it. Unlike a stop condition, a hold ends by itself.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{HoldReason, RolloutSettings, VolumeHealth};
use voldrain_types::{NodeId, Role, Timestamp, VolumeId};

use super::hold::{Hold, VolumeCause};
use super::measurements::{FleetMeasurements, SlowVolume};
use crate::degradation::describe_unsafe_wave;
use crate::state::{ClusterState, Node, Volume};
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
        let volumes = rollout.excessive_pauses.clone();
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
        let degraded = self.list_degraded_volumes(|id| unhealthy_nodes.contains(&id));
        let pausing = self.iter_pausing_volumes(settings).map(|(id, _)| id);
        HealthBaseline {
            degraded_volumes: degraded.into_iter().take(MAX_BASELINE_VOLUME_COUNT).collect(),
            pausing_volumes: pausing.take(MAX_BASELINE_VOLUME_COUNT).collect(),
            latency: self
                .list_slowest_volumes()
                .get(self.get_tolerated_count())
                .map_or(Duration::ZERO, |volume| volume.mean_latency),
            unhealthy_nodes,
        }
    }

    pub fn find_excessive_pauses(&self, rollout: &RolloutRecord) -> Option<ExcessivePauses> {
        let pausing = self.iter_pausing_volumes(&rollout.settings);
        let pausing = pausing.filter(|(id, _)| !rollout.baseline.pausing_volumes.contains(id));
        let mut volumes = Vec::from_iter(pausing.map(|(_, volume)| volume.clone()));
        volumes.sort_by_key(|volume| std::cmp::Reverse(volume.longest_wait));
        (!volumes.is_empty()).then_some(ExcessivePauses { measured_at: self.cluster.now, volumes })
    }

    pub fn find_hold(
        &self,
        rollout: &RolloutRecord,
        wave: &[NodeId],
        pauses: Option<&ExcessivePauses>,
    ) -> Option<Hold> {
        (self.check_restarted_nodes(rollout))
            .or_else(|| Some(Hold::new(HoldReason::UnhealthyNode, describe_unsafe_wave(self.cluster, wave)?)))
            .or_else(|| self.check_redundancy(rollout))
            .or_else(|| self.check_latency(rollout))
            .or_else(|| self.check_pauses(rollout, pauses?))
    }

    fn get_tolerated_count(&self) -> usize {
        self.cluster.volumes.len() / TOLERATED_VOLUME_DIVISOR
    }

    fn check_restarted_nodes(&self, rollout: &RolloutRecord) -> Option<Hold> {
        let restarted = rollout.entries.iter().filter(|entry| entry.step == RolloutStep::Done);
        let nodes = restarted.filter_map(|entry| self.cluster.nodes.get(&entry.node));
        let faults = Vec::from_iter(nodes.filter(|node| !node.is_cordoned()).filter_map(|node| {
            let id = node.record.id;
            Some((id, describe_node_fault(node).filter(|_| !rollout.baseline.unhealthy_nodes.contains(&id))?))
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
                        && (is_exempt(member.node) || self.cluster.nodes[&member.node].is_cordoned()))
            });
            volume.health == VolumeHealth::Unavailable
                || (volume.health == VolumeHealth::Degraded
                    && explained.count() < record.replica_count.into())
        };
        self.cluster.volumes.iter().filter(|(_, volume)| is_degraded(volume)).map(|(id, _)| *id).collect()
    }

    fn check_redundancy(&self, rollout: &RolloutRecord) -> Option<Hold> {
        let skipped = rollout.entries.iter().filter(|entry| entry.step == RolloutStep::Skipped);
        let mut exempt_nodes = rollout.baseline.unhealthy_nodes.clone();
        exempt_nodes.extend(skipped.map(|entry| entry.node));
        let degraded =
            &self.list_degraded_volumes(|id| exempt_nodes.contains(&id)) - &rollout.baseline.degraded_volumes;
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

pub(super) fn describe_node_fault(node: &Node) -> Option<String> {
    let name = &node.record.name;
    if node.is_healthy() {
        let describe_symptom = || Some(format!("node {name} is slow: {}", node.observed.symptom?.evidence));
        node.get_fault_description().or_else(describe_symptom)
    } else if node.is_reachable() {
        Some(node.get_fault_description().unwrap_or_else(|| format!("node {name} responds late")))
    } else {
        Some(format!("node {name} is offline"))
    }
}
