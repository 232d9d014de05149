//! What must be reconciled, and when. Work follows changes: only the volumes in this queue are visited.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_types::{HostId, NodeId, Timestamp, VolumeId};

use super::ClusterState;

/// Bounds how long a sequence of drain commands postpones planned work.
const MAX_WAVE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct WorkQueue {
    dirty_queue: VecDeque<VolumeId>,
    dirty_volumes: FxHashSet<VolumeId>,
    timers: BTreeSet<(Timestamp, VolumeId)>,
    timer_times: FxHashMap<VolumeId, Timestamp>,
    /// Nodes whose state may have changed.
    pub changed_nodes: BTreeSet<NodeId>,
    /// Hosts that may have completed the rotation of their secret.
    pub changed_hosts: BTreeSet<HostId>,
    /// Volumes with a `PlacementFailure`.
    pub unplaced_volumes: BTreeSet<VolumeId>,
    /// These volumes get the default once the cluster is upgraded. Some may have a setting by now.
    pub volumes_without_demotion_setting: BTreeSet<VolumeId>,
    /// Volumes with a detach that their nodes have not applied.
    pub(super) detaching_volumes: BTreeSet<VolumeId>,
    /// Some node may have become eligible for `unplaced_volumes`.
    pub(super) has_new_capacity: bool,
    /// A node has become suspect or offline, so I/O may be waiting for some dirty volumes.
    pub has_new_failure: bool,
}

impl WorkQueue {
    pub fn mark_dirty(&mut self, id: VolumeId) {
        if self.dirty_volumes.insert(id) {
            self.dirty_queue.push_back(id);
        }
    }

    pub fn is_dirty(&self, id: VolumeId) -> bool {
        self.dirty_volumes.contains(&id)
    }

    pub fn has_dirty_volumes(&self) -> bool {
        !self.dirty_queue.is_empty()
    }

    /// The volume may have been deleted.
    pub fn pop_dirty_volume(&mut self) -> Option<VolumeId> {
        self.dirty_queue.pop_front().inspect(|id| _ = self.dirty_volumes.remove(id))
    }

    /// Reconciles the volume again no later than `time`.
    pub fn set_timer(&mut self, id: VolumeId, time: Timestamp) {
        if self.timer_times.get(&id).is_none_or(|&current| time < current) {
            if let Some(previous) = self.timer_times.insert(id, time) {
                self.timers.remove(&(previous, id));
            }
            self.timers.insert((time, id));
        }
    }

    pub fn get_next_timer(&self) -> Option<Timestamp> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub fn expire_timers(&mut self, now: Timestamp) {
        while let Some((_, id)) = self.timers.first().copied().filter(|&(time, _)| time <= now) {
            self.timers.pop_first();
            self.timer_times.remove(&id);
            self.mark_dirty(id);
        }
    }

    pub fn retry_unplaced_volumes(&mut self) {
        if std::mem::take(&mut self.has_new_capacity) {
            std::mem::take(&mut self.unplaced_volumes).into_iter().for_each(|id| self.mark_dirty(id));
        }
    }
}

/// Postpones planned work, so that nodes which start draining moments apart form one wave.
#[derive(Default)]
pub(crate) struct WaveTimer {
    started_at: Timestamp,
    pub deadline: Timestamp,
    /// Increases whenever a node starts to drain or to retire.
    pub version: u64,
}

impl ClusterState {
    pub fn is_wave_complete(&self) -> bool {
        self.now >= self.wave.deadline
    }

    pub(super) fn extend_wave(&mut self) {
        let started_at = if self.is_wave_complete() { self.now } else { self.wave.started_at };
        let window = self.config.wave_window;
        let deadline = (started_at + MAX_WAVE_DELAY.max(window)).min(self.now + window);
        self.wave.0 = WaveTimer { started_at, deadline, version: self.wave.version + 1 };
    }

    pub fn mark_node_dirty(&mut self, id: NodeId) {
        self.nodes[&id].index.volumes.iter().for_each(|&volume| self.work.mark_dirty(volume));
        self.work.changed_nodes.insert(id);
        self.work.has_new_capacity = true;
    }

    /// Marks the volumes of `host` that have a member on `node`.
    pub fn mark_path_dirty(&mut self, host: HostId, node: NodeId) {
        let node_volumes = &self.nodes[&node].index.volumes;
        let attached = self.hosts.get(&host).into_iter().flat_map(|host| host.namespaces.values());
        attached.filter(|id| node_volumes.contains(id)).for_each(|&id| self.work.mark_dirty(id));
    }

    /// Puts the busiest volumes first, and then failovers, which leave the nodes more to do than drops.
    pub fn sort_dirty_volumes(&mut self) {
        self.work.dirty_queue.make_contiguous().sort_by_cached_key(|id| {
            let volume = self.volumes.get(id)?;
            Some((Reverse(volume.load_iops), !self.nodes[&volume.get_record().target_node].is_offline()))
        });
    }
}
