//! Questions about what would happen: the dry run of a drain, and whether nodes may stop.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_api::{self as api, ApiError, Blocker, VolumeHealth};
use voldrain_types::{Member, NodeId, Role, VolumeId};

use super::blockers::Obstacle;
use crate::Reconciler;
use crate::node::Node;
use crate::retirement::is_member_needed;
use crate::volume::Volume;

impl Reconciler {
    fn collect_volumes(&self, nodes: &[NodeId]) -> BTreeSet<VolumeId> {
        nodes.iter().flat_map(|id| self.nodes[id].volumes.iter().copied()).collect()
    }

    /// Returns the schedulable nodes outside `wave` that hold no member of `volume`.
    fn iter_spare_nodes<'a>(
        &'a self,
        volume: &'a Volume,
        wave: &'a [NodeId],
    ) -> impl Iterator<Item = &'a Node> {
        self.nodes.values().filter(|node| {
            let id = node.record.id;
            node.is_schedulable() && !wave.contains(&id) && volume.get_record().find_member(id).is_none()
        })
    }

    /// Returns what `request` would do. The nodes for copies are estimates, and the rest is exact.
    pub fn plan_drain(&self, request: &api::DrainRequest) -> Result<api::DrainPlan, ApiError> {
        let wave = self.find_nodes_to_label(&request.nodes, &request.label)?;
        let (mut candidates, mut copies, mut deltas, mut blockers) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let mut copied_bytes: BTreeMap<NodeId, u64> = BTreeMap::new();
        for id in self.collect_volumes(&wave) {
            let volume = &self.volumes[&id];
            let record = volume.get_record();
            let mut obstacle = None;
            let mut copy_count = 0;
            if volume.health == VolumeHealth::Unavailable {
                obstacle = Some(Obstacle::VolumeUnavailable);
            } else if wave.contains(&record.target_node) {
                let mut destinations = self.list_destinations(volume);
                destinations.retain(|node| !wave.contains(node));
                if !destinations.is_empty() {
                    candidates.push((id, self.filter_preferred(volume, destinations)));
                } else if let Some(found) = self.find_move_obstacle(volume, |node| wave.contains(&node)) {
                    obstacle = Some(found);
                } else {
                    let get_free_bytes =
                        |node: &Node| node.get_free_bytes() - copied_bytes.get(&node.record.id).unwrap_or(&0);
                    let emptiest =
                        self.iter_spare_nodes(volume, &wave).max_by_key(|node| get_free_bytes(node));
                    match emptiest.filter(|node| get_free_bytes(node) >= record.size_bytes) {
                        Some(node) => {
                            *copied_bytes.entry(node.record.id).or_default() += record.size_bytes;
                            candidates.push((id, [node.record.id].into_iter().collect()));
                            copies.push(record.name.clone());
                            copy_count = 1;
                        }
                        None => obstacle = Some(Obstacle::NoDestination),
                    }
                }
            }
            let stays =
                |member: &&Member| !wave.contains(&member.node) && !self.nodes[&member.node].is_retiring();
            let remaining_count = record.iter_required_members().filter(stays).count() + copy_count;
            let delta_count = usize::from(record.min_copies).saturating_sub(remaining_count);
            // Every drain is followed by a stop sooner or later, so deltas are listed in any case.
            if delta_count > 0 && obstacle.is_none() {
                if self.iter_spare_nodes(volume, &wave).nth(copy_count + delta_count - 1).is_some() {
                    deltas.push(record.name.clone());
                } else if request.retire {
                    obstacle = Some(Obstacle::NoDeltaNode);
                }
            }
            blockers.extend(obstacle.map(|obstacle| self.build_blocker(volume, obstacle)));
        }
        let plan = self.describe_moves(&self.plan_destinations(&candidates));
        Ok(api::DrainPlan { copy_volumes: copies, delta_volumes: deltas, blockers, ..plan })
    }

    pub(crate) fn describe_moves(&self, moves: &[(VolumeId, NodeId)]) -> api::DrainPlan {
        let mut plan = api::DrainPlan::default();
        let mut loads: BTreeMap<&str, api::DestinationLoad> = BTreeMap::new();
        for (id, destination) in moves {
            let (volume, node) = (&self.volumes[id], &self.nodes[destination]);
            let record = volume.get_record();
            plan.moves.push(api::PlannedMove {
                volume: record.name.clone(),
                from: self.get_node_name(record.target_node).to_owned(),
                to: node.record.name.clone(),
                needs_copy: record.find_member(*destination).is_none(),
            });
            let load = loads.entry(&node.record.name).or_insert_with(|| api::DestinationLoad {
                node: node.record.name.clone(),
                target_count_before: node.target_count,
                target_count_after: node.target_count,
                load_iops_before: node.load_iops,
                load_iops_after: node.load_iops,
            });
            load.target_count_after += 1;
            load.load_iops_after += volume.load_iops;
        }
        for volume in moves.iter().map(|(id, _)| &self.volumes[id]) {
            if let Some(load) = loads.get_mut(self.get_node_name(volume.get_record().target_node)) {
                load.target_count_after -= 1;
                load.load_iops_after -= volume.load_iops;
            }
        }
        plan.moves.sort_by(|left, right| left.volume.cmp(&right.volume));
        plan.destinations = loads.into_values().collect();
        plan
    }

    /// A volume is at risk unless `min_copies` ready replicas remain. A delta that would be added
    /// after the stop does not count, because the volume would be unavailable until then.
    pub fn check_ok_to_stop(&self, request: &api::OkToStopRequest) -> Result<api::OkToStop, ApiError> {
        self.check_nodes_collected()?;
        let nodes = &self.find_nodes(&request.nodes)?;
        let mut result = api::OkToStop {
            nodes: nodes.iter().map(|&id| self.get_node_name(id).to_owned()).collect(),
            ..Default::default()
        };
        for id in self.collect_volumes(nodes) {
            let volume = &self.volumes[&id];
            let record = volume.get_record();
            let stopping = || record.members.iter().filter(|member| nodes.contains(&member.node));
            if !stopping().any(|member| is_member_needed(volume, member, &self.nodes[&member.node])) {
                continue;
            }
            let remains = |member: &&Member| {
                !nodes.contains(&member.node)
                    && self.nodes[&member.node].is_reachable()
                    && volume.is_member_ready(member)
            };
            let remaining_count = record.iter_required_members().filter(remains).count();
            let has_full =
                record.iter_required_members().filter(remains).any(|member| member.role == Role::InSync);
            let lost = self.join_node_names(stopping().map(|member| member.node));
            let (reason, message) = if volume.health == VolumeHealth::Unavailable || volume.is_restoring() {
                ("volume-unavailable", self.describe_volume(volume).unwrap_or_default())
            } else if !has_full {
                (
                    "no-replica-left",
                    format!("no in-sync replica would remain without {lost}; drain with --retire first"),
                )
            } else if remaining_count < usize::from(record.min_copies) {
                let needed = record.min_copies;
                let message = format!(
                    "{remaining_count} of {needed} required copies would remain without {lost}; drain with --retire \
                     first, or wait for the other replicas to catch up"
                );
                ("too-few-copies", message)
            } else {
                result.pausing_volume_count += u64::from(stopping().any(|member| member.role.is_required()));
                continue;
            };
            result.at_risk.push(Blocker { volume: record.name.clone(), reason: reason.to_owned(), message });
        }
        result.rejoin_risks = nodes.iter().filter_map(|&id| self.describe_rejoin_risk(id)).collect();
        result.ok = result.at_risk.is_empty() && result.rejoin_risks.is_empty();
        Ok(result)
    }
}
