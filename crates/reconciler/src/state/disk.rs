//! One disk of a node: its space, its allocation and its condition.

use voldrain_types::control::{DiskHealth, DiskSpace};
use voldrain_types::{DiskKey, DiskStatistics, Timestamp};

use super::node::Node;

/// A store takes space from its file system in whole MiBs.
const MIN_FREE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DiskAllocation {
    pub replica_count: u64,
    pub allocated_bytes: u64,
    pub delta_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FaultStage {
    /// The disk gets no new work.
    Reported,
    /// The disk's targets fail over.
    Confirmed,
    /// The disk's replicas are rebuilt.
    Abandoned,
}

/// What the heartbeats say about one of several disks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DiskCondition {
    /// `None` while it is not open.
    pub health: Option<DiskHealth>,
    pub since: Timestamp,
    /// How far the reaction to a disk that hangs or is not open has come.
    pub stage: FaultStage,
}

impl Node {
    /// Returns the data directory, and then the additional disks that are not lost.
    pub fn iter_disks(&self) -> impl Iterator<Item = DiskKey> {
        let additional = self.record.disks.additional.iter().filter(|disk| !disk.is_lost);
        [DiskKey::DataDirectory].into_iter().chain(additional.map(|disk| disk.get_key()))
    }

    fn find_disk_statistics(&self, disk: DiskKey) -> Option<&DiskStatistics> {
        let mut statistics = self.observed.statistics.additional_disks.iter();
        statistics.find(|statistics| DiskKey::Additional(statistics.id) == disk)
    }

    pub fn get_disk_space(&self, disk: DiskKey) -> Option<DiskSpace> {
        match disk {
            DiskKey::DataDirectory => self.observed.statistics.disk_space,
            DiskKey::Additional(_) => self.find_disk_statistics(disk).map(|statistics| statistics.space),
        }
    }

    /// Sums over the disks that take or hold replicas. Returns `None` if none has reported its space.
    pub fn sum_disk_space(&self, get_bytes: fn(DiskSpace) -> u64) -> Option<u64> {
        let disks = self.iter_disks().filter(|&disk| self.is_disk_in_use(disk));
        disks.filter_map(|disk| self.get_disk_space(disk)).map(get_bytes).reduce(u64::saturating_add)
    }

    /// False for a data directory that is not among the node's `disks`, and holds no replica.
    pub fn is_disk_in_use(&self, disk: DiskKey) -> bool {
        self.get_disk_capacity(disk) > 0 || self.index.disks.contains_key(&disk)
    }

    /// Returns `None` for a disk that is not open.
    pub fn get_disk_health(&self, disk: DiskKey) -> Option<DiskHealth> {
        match disk {
            DiskKey::DataDirectory => Some(self.observed.statistics.disk_health),
            DiskKey::Additional(_) => self.find_disk_statistics(disk).map(|statistics| statistics.health),
        }
    }

    pub fn get_disk_capacity(&self, disk: DiskKey) -> u64 {
        self.get_disk_space(disk)
            .map_or_else(|| self.estimate_disk_capacity(disk), |space| space.capacity_bytes)
    }

    /// The store holds only the node's capacity, and release 0.2.0 reports no other. Until the node reports to this
    /// leader, its disks with replicas get equal shares of what is unallocated.
    fn estimate_disk_capacity(&self, disk: DiskKey) -> u64 {
        match self.index.disks.get(&disk) {
            _ if disk == DiskKey::DataDirectory && self.record.disks.additional.is_empty() => {
                self.record.capacity_bytes
            }
            Some(allocation) if self.observed.statistics.disk_space.is_none() => {
                let free_bytes = self.record.capacity_bytes.saturating_sub(self.index.allocated_bytes);
                allocation.allocated_bytes + free_bytes / self.iter_disks().count() as u64
            }
            _ => 0,
        }
    }

    pub fn get_disk_allocation(&self, disk: DiskKey) -> DiskAllocation {
        self.index.disks.get(&disk).copied().unwrap_or_default()
    }

    pub fn is_disk_working(&self, disk: DiskKey) -> bool {
        self.get_disk_health(disk) == Some(DiskHealth::Working)
            && !self.record.disks.is_disk_lost(disk)
            && self.degradation.is_none_or(|degradation| degradation.single_disk != Some(disk))
    }

    /// Whether its file system has too little free space to take any write to a new block.
    pub fn is_disk_full(&self, disk: DiskKey) -> bool {
        self.get_disk_space(disk).is_some_and(|space| space.free_bytes < MIN_FREE_BYTES)
    }

    /// Whether the disk may receive a new replica, if the node may.
    pub fn is_disk_schedulable(&self, disk: DiskKey) -> bool {
        self.is_disk_working(disk)
            && self.get_disk_capacity(disk) > 0
            && !self.record.evacuating_disks.contains(&disk)
    }

    fn has_disk_stage(&self, disk: DiskKey, health: Option<DiskHealth>, stage: FaultStage) -> bool {
        let condition = self.observed.disk_conditions.get(&disk);
        condition.is_some_and(|condition| condition.health == health && condition.stage >= stage)
    }

    /// Whether one of several disks has hung for so long that its targets leave.
    pub fn is_disk_hung(&self, disk: DiskKey) -> bool {
        self.has_disk_stage(disk, Some(DiskHealth::Hung), FaultStage::Confirmed)
    }

    /// Whether the replicas of `disk` are to be rebuilt, whatever the verdict on its node.
    pub fn is_disk_abandoned(&self, disk: DiskKey) -> bool {
        let is_lost = match (disk, self.record.disks.find_additional(disk)) {
            (DiskKey::Additional(_), None) => return self.has_reported(),
            (_, record) => record.is_some_and(|record| record.is_lost),
        };
        is_lost
            || self
                .degradation
                .is_some_and(|verdict| verdict.single_disk == Some(disk) && verdict.is_rebuild_due)
            || self.get_disk_health(disk) == Some(DiskHealth::Failed)
            || self.has_disk_stage(disk, None, FaultStage::Abandoned)
            || self.has_disk_stage(disk, Some(DiskHealth::Hung), FaultStage::Abandoned)
    }
}

pub fn get_disk_name(node: &Node, disk: DiskKey) -> String {
    match (disk, node.record.disks.find_additional(disk)) {
        (DiskKey::DataDirectory, _) => voldrain_api::DATA_DIRECTORY_NAME.to_owned(),
        (_, Some(disk)) => disk.path.clone(),
        (DiskKey::Additional(id), None) => id.to_string(),
    }
}

/// Names the disk as the subject of a sentence.
pub fn describe_disk(node: &Node, disk: DiskKey) -> String {
    match node.record.disks.additional.is_empty() {
        true => format!("the disk of node {}", node.record.name),
        false => format!("the disk {} of node {}", get_disk_name(node, disk), node.record.name),
    }
}
