//! Has every volume's replicas compared once in each `verify_interval`, and before it is lowered to one replica, with one
//! comparison on a node at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use rustc_hash::FxHashSet;
use voldrain_types::{Role, Timestamp, VolumeId};

use crate::moves::destinations::is_movable;
use crate::replica_moves::background::is_background_work_suspended;
use crate::state::{ClusterState, Volume};

/// A new leader first repairs what failed with its predecessor.
const START_DELAY: Duration = Duration::from_secs(60);
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// After a comparison that has failed, the other volumes of its nodes get this long, or `verify_interval`, to start.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
const VOLUMES_PER_STEP: usize = 512;

pub(crate) struct VerificationSchedule {
    next_step_at: Timestamp,
    last_visited_name: String,
    mismatched_volumes: BTreeSet<VolumeId>,
    /// The volumes with a running or recent comparison.
    retry_times: BTreeMap<VolumeId, Timestamp>,
    /// The volumes for which `Volume::awaits_verification` holds.
    waiting_volumes: BTreeSet<VolumeId>,
}

fn get_verification_age(cluster: &ClusterState, volume: &Volume) -> Duration {
    Duration::from_millis(cluster.get_unix_time_ms().abs_diff(volume.stored.verified_at_ms))
}

/// Whether the schedule is half a `verify_interval` behind. A volume of an earlier release has no time yet.
pub fn is_verification_overdue(cluster: &ClusterState, volume: &Volume) -> bool {
    volume.stored.verified_at_ms > 0
        && get_verification_age(cluster, volume) / 3 > cluster.config.verify_interval / 2
}

impl VerificationSchedule {
    pub fn new(cluster: &ClusterState) -> Self {
        Self {
            next_step_at: cluster.now + START_DELAY.min(cluster.config.verify_interval),
            last_visited_name: String::new(),
            mismatched_volumes: BTreeSet::new(),
            retry_times: BTreeMap::new(),
            waiting_volumes: BTreeSet::new(),
        }
    }

    /// Call it whenever the volume was reconciled or deleted.
    pub fn index_volume(&mut self, cluster: &ClusterState, id: VolumeId) {
        match cluster.volumes.get(&id).is_some_and(|volume| volume.stored.mismatched_block_count > 0) {
            true => self.mismatched_volumes.insert(id),
            false => self.mismatched_volumes.remove(&id),
        };
        match cluster.volumes.get(&id).is_some_and(|volume| volume.awaits_verification()) {
            true => self.waiting_volumes.insert(id),
            false => self.waiting_volumes.remove(&id),
        };
    }

    pub fn iter_mismatched_volumes<'a>(&self, cluster: &'a ClusterState) -> impl Iterator<Item = &'a Volume> {
        self.mismatched_volumes.iter().filter_map(|id| cluster.volumes.get(id).map(|volume| &**volume))
    }

    /// Returns the volumes to compare now, beside those in `running_volumes`.
    pub fn list_due_volumes(
        &mut self,
        cluster: &ClusterState,
        running_volumes: impl Iterator<Item = VolumeId>,
    ) -> Vec<VolumeId> {
        let running = Vec::from_iter(running_volumes.filter_map(|id| cluster.volumes.get(&id)));
        // A scheduled comparison can take days, so these wait only for each other.
        let awaited = running.iter().filter(|volume| volume.awaits_verification());
        let mut busy_targets = FxHashSet::from_iter(awaited.map(|volume| volume.get_record().target_node));
        let mut due_volumes = Vec::from_iter(self.waiting_volumes.iter().copied().filter(|id| {
            cluster.volumes.get(id).is_some_and(|volume| {
                is_movable(cluster, volume) && busy_targets.insert(volume.get_record().target_node)
            })
        }));
        let interval = cluster.config.verify_interval;
        if interval.is_zero() || cluster.now < self.next_step_at || is_background_work_suspended(cluster) {
            return due_volumes;
        }
        self.next_step_at = cluster.now + STEP_INTERVAL;
        let mut busy_nodes: FxHashSet<_> = running
            .iter()
            .flat_map(|volume| &volume.get_record().members)
            .map(|member| member.node)
            .collect();
        let retry_time = cluster.now + MAX_RETRY_DELAY.min(interval);
        self.retry_times.retain(|_, time| cluster.now < *time);
        self.retry_times.extend(running.iter().map(|volume| (volume.get_record().id, retry_time)));
        let range = (Bound::Excluded(std::mem::take(&mut self.last_visited_name)), Bound::Unbounded);
        for (index, (name, id)) in cluster.index.volume_names.range(range).take(VOLUMES_PER_STEP).enumerate()
        {
            let stored = &cluster.volumes[id].stored;
            let age = get_verification_age(cluster, &cluster.volumes[id]);
            let members = &stored.record.members;
            let can_start = members.iter().all(|member| {
                member.role == Role::InSync
                    && !busy_nodes.contains(&member.node)
                    && cluster.nodes[&member.node].is_healthy()
            });
            let is_due =
                age >= interval && !self.waiting_volumes.contains(id) && !self.retry_times.contains_key(id);
            if is_due && can_start && is_movable(cluster, &cluster.volumes[id]) {
                self.retry_times.insert(*id, retry_time);
                busy_nodes.extend(members.iter().map(|member| member.node));
                due_volumes.push(*id);
            }
            if index + 1 == VOLUMES_PER_STEP {
                self.last_visited_name = name.clone();
            }
        }
        due_volumes
    }
}
