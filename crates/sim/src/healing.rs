//! Requires every volume to heal once the faults have stopped, without any repair by an operator.
//!
//! The one exception is a salvage, which merges every member and so waits for a disk that fails during it.

use voldrain_api::{self as api, VolumeHealth};
use voldrain_types::{Member, VolumeRecord};

use crate::operator::SETTLE_TIMEOUT;
use crate::process::get_node_name;
use crate::{Failure, World};

impl World {
    fn find_record(&self, volume: &api::Volume) -> Option<&VolumeRecord> {
        let mut records = self.environment.monitor.records.values();
        records.find(|record| record.uuid == volume.uuid).map(|record| &**record)
    }

    fn is_trusted(&self, member: &Member) -> bool {
        let mut statuses = self.nodes.values().filter_map(|node| node.replica_statuses.get(&member.replica));
        statuses.any(|status| status.is_trusted())
    }

    /// The leader's view alone may predate a restart.
    fn is_healed(&self, volume: &api::Volume) -> bool {
        volume.health == VolumeHealth::Healthy
            && volume.ready
            && volume.replicas.len() == usize::from(volume.replica_count)
            && self
                .find_record(volume)
                .is_some_and(|record| record.members.iter().all(|member| self.is_trusted(member)))
    }

    /// Returns the node whose failed storage the salvage of `volume` waits for, if its message says so.
    fn find_failed_salvage_source(&self, volume: &api::Volume) -> Option<usize> {
        let record = self.find_record(volume).filter(|record| record.is_salvaging)?;
        let (&index, _) = self.nodes.iter().find(|(_, node)| {
            let mut statuses =
                record.members.iter().filter_map(|member| node.replica_statuses.get(&member.replica));
            statuses.any(|status| status.is_failed())
        })?;
        volume.message.as_ref()?.contains(&format!("restart {};", get_node_name(index))).then_some(index)
    }

    /// Like `wait_for_healthy_volumes`, but restarts a node that every volume which has not healed is salvaging.
    pub(crate) fn heal_volumes(&mut self) -> Result<(), Failure> {
        let failure = match self.wait_for_healthy_volumes() {
            Err(failure) if !failure.is_safety_violation => failure,
            result => return result,
        };
        let waiting_volumes = self.list_volumes().into_iter().filter(|volume| !self.is_healed(volume));
        let nodes: Option<Vec<_>> =
            waiting_volumes.map(|volume| self.find_failed_salvage_source(&volume)).collect();
        let Some(&[index, ..]) = nodes.as_deref() else { return Err(failure) };
        self.kill_node(index);
        self.start_node(index);
        self.wait_for_healthy_volumes()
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
}
