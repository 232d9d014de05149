//! The dry run of a rollout.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{self as api, ApiError};
use voldrain_types::{Member, NodeId};

use crate::Reconciler;
use crate::drain::dry_run::collect_volumes;
use crate::redundancy::{count_missing_deltas, is_member_leaving};
use crate::rollout::{Availability, estimate_wave_duration, is_volume_inside, prepare_rollout};
use crate::state::ClusterState;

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
            let obstacle = availability.describe_obstacle(&rollout, entry.node);
            unavailable_nodes.extend(
                obstacle.map(|obstacle| format!("{}: {obstacle}", cluster.get_node_name(entry.node))),
            );
        }
        let wave_duration = estimate_wave_duration(cluster, &rollout);
        let cycle =
            wave_duration.unwrap_or(ASSUMED_WAVE_DURATION).saturating_add(rollout.settings.get_settle_time());
        let control_plane_nodes = availability.control_plane_nodes.iter();
        Ok(api::RolloutPlan {
            expected_wave_duration_ms: wave_duration.map(|duration| duration.as_millis() as u64),
            expected_duration_ms: (cycle.as_millis() as u64).saturating_mul(waves.len() as u64),
            waves: waves.iter().map(|(wave, nodes)| plan_wave(cluster, *wave, nodes)).collect(),
            unavailable_nodes,
            control_plane_nodes: control_plane_nodes
                .map(|id| cluster.get_node_name(*id).to_owned())
                .collect(),
        })
    }
}

fn plan_wave(cluster: &ClusterState, wave: u32, nodes: &[NodeId]) -> api::PlannedWave {
    let names = nodes.iter().map(|id| cluster.get_node_name(*id).to_owned());
    let mut plan = api::PlannedWave { wave, nodes: names.collect(), ..Default::default() };
    for volume in collect_volumes(cluster, nodes).iter().map(|id| &cluster.volumes[id]) {
        let record = volume.get_record();
        let is_leaving =
            |member: &Member| nodes.contains(&member.node) || is_member_leaving(cluster, volume, member);
        let is_copied = is_volume_inside(volume, nodes);
        if is_copied {
            plan.copy_volumes.push(record.name.clone());
            plan.copy_bytes += record.size_bytes;
        }
        if count_missing_deltas(volume, &record.members, is_leaving) > usize::from(is_copied) {
            plan.delta_volumes.push(record.name.clone());
        }
    }
    plan
}
