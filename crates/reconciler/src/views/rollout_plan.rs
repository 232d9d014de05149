//! The dry run of a rollout.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use voldrain_api::{self as api, ApiError, VolumeHealth};
use voldrain_types::{Member, NodeId};

use crate::Reconciler;
use crate::redundancy::{count_missing_deltas, is_exposed_by_wave, is_member_leaving};
use crate::rollout::{Availability, estimate_wave_duration, is_volume_inside, prepare_rollout};
use crate::state::{ClusterState, Volume};

/// A reboot of 3 minutes, and a minute for the drain and the catch-up.
const ASSUMED_WAVE_DURATION: Duration = Duration::from_secs(4 * 60);

impl Reconciler {
    /// Returns what `request` would do if the fleet stayed as it is.
    pub fn plan_rollout(&self, request: &api::RolloutRequest) -> Result<api::RolloutPlan, ApiError> {
        let (cluster, measurements) = (&self.cluster, &self.rollouts.measurements);
        let rollout = prepare_rollout(cluster, measurements, request)?;
        let availability = Availability::new(cluster, measurements, &rollout);
        let (mut waves, mut unavailable_nodes) = (BTreeMap::<u32, Vec<NodeId>>::new(), Vec::new());
        for entry in rollout.iter_pending_entries().filter(|entry| cluster.nodes.contains_key(&entry.node)) {
            waves.entry(entry.wave).or_default().push(entry.node);
            let wait_reason = availability.describe_wait_reason(&rollout, entry.node);
            unavailable_nodes.extend(
                wait_reason
                    .map(|wait_reason| format!("{}: {wait_reason}", cluster.get_node_name(entry.node))),
            );
        }
        let wave_duration = estimate_wave_duration(cluster, &rollout);
        let cycle =
            wave_duration.unwrap_or(ASSUMED_WAVE_DURATION).saturating_add(rollout.settings.get_settle_time());
        let control_plane_nodes = availability.control_plane_nodes.iter();
        Ok(api::RolloutPlan {
            expected_wave_duration_ms: wave_duration.map(|duration| duration.as_millis() as u64),
            expected_duration_ms: (cycle.as_millis() as u64).saturating_mul(waves.len() as u64),
            waves: plan_waves(cluster, waves),
            unavailable_nodes,
            control_plane_nodes: control_plane_nodes
                .map(|id| cluster.get_node_name(*id).to_owned())
                .collect(),
        })
    }
}

/// Visits each volume once.
fn plan_waves(cluster: &ClusterState, waves: BTreeMap<u32, Vec<NodeId>>) -> Vec<api::PlannedWave> {
    let (mut plans, mut wave_indexes) = (Vec::new(), FxHashMap::default());
    for (wave, nodes) in &waves {
        wave_indexes.extend(nodes.iter().map(|id| (*id, plans.len())));
        let names = nodes.iter().map(|id| cluster.get_node_name(*id).to_owned());
        plans.push(api::PlannedWave { wave: *wave, nodes: names.collect(), ..Default::default() });
    }
    let waves = Vec::from_iter(waves.into_values());
    for volume in cluster.volumes.values() {
        let record = volume.get_record();
        let mut indexes: SmallVec<[usize; 4]> =
            record.members.iter().filter_map(|member| wave_indexes.get(&member.node).copied()).collect();
        indexes.sort_unstable();
        for group in indexes.chunk_by(|left, right| left == right) {
            let needed_count = group.len() + usize::from(record.min_copies);
            if volume.health != VolumeHealth::Healthy
                || group.len() > 1
                || needed_count > record.replica_count.into()
            {
                add_volume(cluster, volume, &waves[group[0]], &mut plans[group[0]]);
            }
        }
    }
    for plan in &mut plans {
        plan.copy_volumes.sort_unstable();
        plan.delta_volumes.sort_unstable();
        plan.exposed_volumes.sort_unstable();
    }
    plans
}

fn add_volume(cluster: &ClusterState, volume: &Volume, nodes: &[NodeId], plan: &mut api::PlannedWave) {
    let record = volume.get_record();
    let is_leaving =
        |member: &Member| nodes.contains(&member.node) || is_member_leaving(cluster, volume, member);
    let is_copied = is_volume_inside(volume, nodes);
    if is_copied {
        plan.copy_volumes.push(record.name.clone());
        plan.copy_bytes += record.size_bytes;
    }
    if is_exposed_by_wave(cluster, volume, nodes) {
        plan.exposed_volumes.push(record.name.clone());
    }
    if count_missing_deltas(volume, &record.members, is_leaving) > usize::from(is_copied) {
        plan.delta_volumes.push(record.name.clone());
    }
}
