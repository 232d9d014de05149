//! Measures how long a volume under load is unavailable. Its hosts queue their requests meanwhile, where no node times them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_api::VolumeHealth;
use voldrain_types::{Epoch, LONG_WAIT_THRESHOLD, NodeId, TargetPhase, Timestamp, VolumeId};

use super::ClusterState;

/// An outage that has ended.
#[derive(Clone, Debug)]
pub(crate) struct Outage {
    pub volume: VolumeId,
    pub volume_name: String,
    /// The target's node at the start.
    pub target_node: NodeId,
    /// A required member that the target reported faulty, or else `target_node`.
    pub cause_node: NodeId,
    pub duration: Duration,
}

struct OpenOutage {
    since: Timestamp,
    epoch: Epoch,
    target_node: NodeId,
    cause_node: Option<NodeId>,
    /// The target has reported that it does not serve, or was replaced. Otherwise only this leader may be cut off.
    is_confirmed: bool,
}

#[derive(Default)]
pub(crate) struct Outages {
    open: FxHashMap<VolumeId, OpenOutage>,
    finished: Vec<Outage>,
}

impl ClusterState {
    /// Also forgets the outages of deleted volumes.
    pub fn take_finished_outages(&mut self) -> Vec<Outage> {
        if self.outages.open.len() as u64 > self.index.volume_counts.unavailable {
            self.outages.open.retain(|id, _| self.volumes.contains_key(id));
        }
        std::mem::take(&mut self.outages.finished)
    }

    /// Call it before the volume's `health` is replaced by `new_health`.
    pub(super) fn track_outage(&mut self, id: VolumeId, new_health: VolumeHealth) {
        let volume = &self.volumes[&id];
        let is_unavailable = new_health == VolumeHealth::Unavailable;
        let is_starting =
            is_unavailable && volume.health != VolumeHealth::Unavailable && volume.load_iops > 0;
        let previous = self.outages.open.remove(&id);
        let record = volume.get_record();
        let (since, epoch, target_node) = (self.now, record.epoch, record.target_node);
        let new_outage = || OpenOutage { since, epoch, target_node, cause_node: None, is_confirmed: false };
        let Some(mut outage) = previous.or_else(|| is_starting.then(new_outage)) else { return };
        let faulty_member = record.iter_required_members().find(|member| volume.is_member_faulty(member));
        outage.cause_node = outage.cause_node.or(faulty_member.map(|member| member.node));
        outage.is_confirmed |= epoch != outage.epoch
            || faulty_member.is_some()
            || volume.get_epoch_status().is_some_and(|status| status.phase != TargetPhase::Serving);
        let duration = self.now - outage.since;
        if is_unavailable {
            self.outages.open.insert(id, outage);
        } else if outage.is_confirmed && duration >= LONG_WAIT_THRESHOLD {
            self.outages.finished.push(Outage {
                volume: id,
                volume_name: record.name.clone(),
                target_node: outage.target_node,
                cause_node: outage.cause_node.unwrap_or(outage.target_node),
                duration,
            });
        }
    }
}
