//! Requires every volume to heal once the faults have stopped.
//!
//! A disk can still be failed then. The operator repairs it only if the protocol makes *every* volume
//! that has not healed wait for it, as judged from the nodes' own state, so that the repair cannot
//! release a volume that is stuck for another reason.

use voldrain_api::{self as api, VolumeHealth};
use voldrain_types::{Member, ReplicaStatus, VolumeRecord};

use crate::operator::SETTLE_TIMEOUT;
use crate::process::get_node_name;
use crate::{Failure, World};

impl World {
    fn find_record(&self, volume: &api::Volume) -> Option<&VolumeRecord> {
        let mut records = self.environment.monitor.records.values();
        records.find(|record| record.uuid == volume.uuid).map(|record| &**record)
    }

    /// Returns the index of the running node that holds `member`, and the replica's state there.
    fn find_replica(&self, member: &Member) -> Option<(usize, ReplicaStatus)> {
        self.nodes
            .iter()
            .find_map(|(index, node)| Some((*index, *node.replica_statuses.get(&member.replica)?)))
    }

    fn is_verified(&self, member: &Member) -> bool {
        self.find_replica(member).is_some_and(|(_, status)| status.is_verified)
    }

    /// The leader's view alone may predate a restart.
    fn is_healed(&self, volume: &api::Volume) -> bool {
        volume.health == VolumeHealth::Healthy
            && volume.ready
            && volume.replicas.len() == usize::from(volume.replica_count)
            && self
                .find_record(volume)
                .is_some_and(|record| record.members.iter().all(|member| self.is_verified(member)))
    }

    /// Waits until every volume has exactly its replica count, all in sync.
    pub fn wait_for_healthy_volumes(&mut self) -> Result<(), Failure> {
        self.run_until(SETTLE_TIMEOUT, |world| {
            if world.get_reconciler().is_none() {
                return Some("there is no leader".to_owned());
            }
            let volume = world.list_volumes().into_iter().find(|volume| !world.is_healed(volume))?;
            let replicas = Vec::from_iter(
                volume.replicas.iter().map(|replica| (&replica.node, replica.role, replica.is_delta)),
            );
            Some(format!(
                "{} does not heal: {:?} on {} {replicas:?} {:?}",
                volume.name, volume.health, volume.target_node, volume.message
            ))
        })
    }

    /// Returns the node of a failed replica without which `volume` cannot heal, if its message says so.
    fn find_needed_failed_node(&self, volume: &api::Volume) -> Option<usize> {
        let (record, message) = (self.find_record(volume)?, volume.message.as_ref()?);
        let (failed, index) = record.members.iter().find_map(|member| {
            self.find_replica(member).filter(|(_, status)| status.is_failed).map(|(index, _)| (member, index))
        })?;
        // I9: a restarted replica is compared with another. With three required members the other two
        // suffice. After a store rollback any two members may have been the required ones.
        let is_needed_for_comparison = record.requires_full_comparison
            || (failed.role.is_required()
                && record.iter_required_members().count() == 2
                && !record.iter_required_members().any(|member| self.is_verified(member)));
        let is_named = message.starts_with(&format!("needs the replica on {};", get_node_name(index)));
        (is_needed_for_comparison && is_named).then_some(index)
    }

    /// Waits until every volume has healed. A node that all the others wait for is restarted, and then
    /// gets an empty disk, as their messages advise.
    pub(crate) fn heal_volumes(&mut self) -> Result<(), Failure> {
        for should_erase in [false, true] {
            let failure = match self.wait_for_healthy_volumes() {
                Err(failure) if failure.message.contains("does not heal") => failure,
                result => return result,
            };
            let waiting_volumes = self.list_volumes().into_iter().filter(|volume| !self.is_healed(volume));
            let needed_nodes: Option<Vec<usize>> =
                waiting_volumes.map(|volume| self.find_needed_failed_node(&volume)).collect();
            let Some(&[index, ..]) = needed_nodes.as_deref() else { return Err(failure) };
            self.environment.monitor.coverage.disk_repair_count += 1;
            self.kill_node(index);
            if should_erase {
                self.erase_disk(index);
            }
            self.start_node(index);
        }
        self.wait_for_healthy_volumes()
    }
}
