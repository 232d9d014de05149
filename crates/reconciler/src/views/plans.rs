//! The dry run of a drain, and `ok-to-stop`, in the API's types.

use voldrain_api::{self as api, ApiError, Blocker, ErrorKind};
use voldrain_types::VolumeId;

use super::blockers::{build_blocker, describe_volume};
use super::remedies::describe_rollback;
use crate::Reconciler;
use crate::certificates::describe_rejoin_risk;
use crate::drain::dry_run::{
    StopEffect, collect_volumes, find_stop_effect, forecast_drain, list_exposed_volumes,
};
use crate::moves::planning::describe_moves;
use crate::redundancy::Shortfall;
use crate::rollback::RollbackRecovery;
use crate::state::ClusterState;
use crate::validation::{find_nodes, find_nodes_to_label};

impl Reconciler {
    /// Returns what `request` would do.
    pub fn plan_drain(&self, request: &api::DrainRequest) -> Result<api::DrainPlan, ApiError> {
        let cluster = &self.cluster;
        let wave = find_nodes_to_label(cluster, &request.nodes, &request.label)?;
        let retire = request.retire || self.rollouts.measurements.includes_only_controller(cluster, &wave);
        let forecast = forecast_drain(cluster, &wave, retire);
        let list_names =
            |ids: &[VolumeId]| ids.iter().map(|id| cluster.volumes[id].get_record().name.clone()).collect();
        let blockers =
            forecast.blockers.iter().map(|(id, cause)| build_blocker(cluster, &cluster.volumes[id], *cause));
        Ok(api::DrainPlan {
            copy_volumes: list_names(&forecast.copies),
            delta_volumes: list_names(&forecast.deltas),
            exposed_volumes: list_names(&list_exposed_volumes(cluster, &wave)),
            blockers: blockers.collect(),
            ..describe_moves(cluster, &forecast.moves)
        })
    }

    pub fn check_ok_to_stop(&self, request: &api::OkToStopRequest) -> Result<api::OkToStop, ApiError> {
        let cluster = &self.cluster;
        check_nodes_collected(cluster, &self.recovery)?;
        let nodes = &find_nodes(cluster, &request.nodes)?;
        let names = nodes.iter().map(|&id| cluster.get_node_name(id).to_owned()).collect();
        let mut result = api::OkToStop { nodes: names, ..Default::default() };
        for id in collect_volumes(cluster, nodes) {
            let volume = &cluster.volumes[&id];
            let Some(effect) = find_stop_effect(cluster, volume, nodes) else { continue };
            let record = volume.get_record();
            let lost = cluster.join_node_names(
                record.members.iter().map(|member| member.node).filter(|node| nodes.contains(node)),
            );
            let (reason, message) = match effect {
                StopEffect::Pause => {
                    result.pausing_volume_count += 1;
                    continue;
                }
                StopEffect::AlreadyUnavailable => {
                    ("volume-unavailable", describe_volume(cluster, volume).unwrap_or_default())
                }
                StopEffect::InterruptedRestore => (
                    api::Blocker::RESTORE_REASON,
                    super::blockers::build_restore_blocker(volume, &lost).message,
                ),
                StopEffect::Outage(Shortfall::NoFullReplica) => (
                    "no-replica-left",
                    format!("no in-sync replica would remain without {lost}; drain with --retire first"),
                ),
                StopEffect::Outage(Shortfall::TooFewCopies { remaining_count }) => (
                    "too-few-copies",
                    format!(
                        "{remaining_count} of {} required copies would remain without {lost}; drain with --retire \
                         first, or wait for the other replicas to catch up",
                        record.min_copies
                    ),
                ),
            };
            result.at_risk.push(Blocker { volume: record.name.clone(), reason: reason.to_owned(), message });
        }
        result.rejoin_risks = nodes
            .iter()
            .filter_map(|&id| describe_rejoin_risk(cluster, &self.rollouts.measurements, id))
            .collect();
        result.control_plane_risk = self.rollouts.measurements.describe_control_plane_risk(
            cluster,
            nodes,
            result.pausing_volume_count,
        );
        result.ok = result.control_plane_risk.is_none()
            && result.at_risk.is_empty()
            && result.rejoin_risks.is_empty();
        Ok(result)
    }
}

/// Refuses a request while any record may still be replaced by the recovery from a rollback.
pub fn check_nodes_collected(cluster: &ClusterState, recovery: &RollbackRecovery) -> Result<(), ApiError> {
    let description = recovery.is_collecting().then(|| describe_rollback(cluster, recovery)).flatten();
    description.map_or(Ok(()), |message| Err(ApiError::new(ErrorKind::Unavailable, message)))
}
