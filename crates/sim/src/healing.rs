//! Requires every volume to heal once the faults have stopped, without any repair by an operator.

use voldrain_api::{self as api, VolumeHealth};
use voldrain_types::{Member, VolumeRecord};

use crate::operator::SETTLE_TIMEOUT;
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
