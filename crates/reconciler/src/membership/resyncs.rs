//! Limits the resyncs that start on one node at a time, and starts those of the least redundant volumes first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{NodeId, Timestamp, VolumeId};

use crate::state::{ClusterState, Volume};

/// A resync that takes longer gives up its slot, so that a volume without progress cannot block the others.
const SLOT_TIMEOUT: Duration = Duration::from_secs(10);

/// No inner collection is empty.
#[derive(Default)]
pub(crate) struct ResyncScheduler {
    /// The volumes that hold a slot on each node, with the times at which they got it.
    slots: FxHashMap<NodeId, BTreeMap<VolumeId, Timestamp>>,
    /// The volumes that wait on each node, by their number of in-sync replicas.
    waiting: BTreeMap<NodeId, BTreeSet<(usize, VolumeId)>>,
}

impl ResyncScheduler {
    pub fn has_slot(&self, node: NodeId, volume: VolumeId) -> bool {
        self.slots.get(&node).is_some_and(|slots| slots.contains_key(&volume))
    }

    pub fn request_slot(&mut self, node: NodeId, volume: &Volume) {
        self.waiting
            .entry(node)
            .or_default()
            .insert((volume.get_record().count_in_sync_members(), volume.get_record().id));
    }

    pub fn release_slot(&mut self, node: NodeId, volume: VolumeId) {
        if self.slots.get_mut(&node).is_some_and(|slots| slots.remove(&volume).is_some() && slots.is_empty())
        {
            self.slots.remove(&node);
        }
    }

    pub fn list_waiting_nodes(&self) -> Vec<NodeId> {
        self.waiting.keys().copied().collect()
    }

    /// Gives a free slot on `node` to the next volume, which the caller then reconciles.
    pub fn admit_next(&mut self, cluster: &ClusterState, node: NodeId) -> Option<VolumeId> {
        while self.slots.get(&node).map_or(0, BTreeMap::len) < cluster.config.max_resyncs_per_node {
            let waiting = self.waiting.get_mut(&node)?;
            let (_, id) = waiting.pop_first()?;
            if waiting.is_empty() {
                self.waiting.remove(&node);
            }
            if cluster.nodes.get(&node).is_some_and(|node| node.index.volumes.contains(&id)) {
                self.slots.entry(node).or_default().insert(id, cluster.now);
                return Some(id);
            }
        }
        None
    }

    pub fn expire_slots(&mut self, now: Timestamp) {
        self.retain_slots(|slots| slots.retain(|_, started_at| now < *started_at + SLOT_TIMEOUT));
    }

    pub fn forget_volume(&mut self, id: VolumeId) {
        self.retain_slots(|slots| _ = slots.remove(&id));
    }

    fn retain_slots(&mut self, prune: impl Fn(&mut BTreeMap<VolumeId, Timestamp>)) {
        self.slots.retain(|_, slots| {
            prune(slots);
            !slots.is_empty()
        });
    }
}
