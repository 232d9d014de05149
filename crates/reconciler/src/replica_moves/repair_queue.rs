//! The volumes whose replicas are not separated, which are visited in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::{Timestamp, VolumeId};

/// Each may scan all nodes.
const MAX_REPAIR_ATTEMPTS_PER_STEP: usize = 128;

#[derive(Default)]
pub(super) struct RepairQueue {
    /// Since when each volume has needed the repair.
    volumes: BTreeMap<VolumeId, Timestamp>,
    next_volume: VolumeId,
}

impl RepairQueue {
    pub fn update_volume(&mut self, id: VolumeId, needs_repair: bool, now: Timestamp) {
        if needs_repair {
            self.volumes.entry(id).or_insert(now);
        } else {
            self.volumes.remove(&id);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.volumes.is_empty()
    }

    pub fn iter_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.volumes.keys().copied()
    }

    /// Whether the latest batch has reached the last volume.
    pub fn is_round_complete(&self) -> bool {
        self.next_volume == VolumeId::default()
    }

    /// Returns those of the next volumes that have needed the repair for `min_age`.
    pub fn take_batch(&mut self, now: Timestamp, min_age: Duration) -> Vec<VolumeId> {
        let mut entries = self.volumes.range(self.next_volume..);
        let batch = entries.by_ref().take(MAX_REPAIR_ATTEMPTS_PER_STEP);
        let due = batch.filter(|(_, since)| now >= **since + min_age).map(|(&id, _)| id).collect();
        self.next_volume = entries.next().map(|(&id, _)| id).unwrap_or_default();
        due
    }
}
