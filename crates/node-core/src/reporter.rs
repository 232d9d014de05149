//! Collects what a shard has to tell the controller during one loop iteration.

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_types::control::{NodeMessage, Report, Update};
use voldrain_types::health::HealthSample;
use voldrain_types::{
    DiskId, HostId, LongWait, PathState, StorePosition, StoreRevision, TargetActivity, VolumeId,
};

/// `Reporter` has one bit of a `u64` for each shard.
pub const MAX_SHARD_COUNT: u16 = 64;

#[derive(Default)]
pub struct ShardReport {
    pub shard_index: u16,
    /// The last snapshot that the shard had applied.
    pub snapshot_number: u64,
    pub report: Report,
    pub volume_loads: Vec<(VolumeId, u32)>,
    pub volume_used_bytes: Vec<(VolumeId, u64)>,
    /// Set at the end of a sample.
    pub activity: Option<Vec<TargetActivity>>,
    pub long_waits: Vec<LongWait>,
    pub health_samples: Vec<HealthSample>,
    pub command_results: Vec<NodeMessage>,
    pub lag_reports: Vec<voldrain_types::LagReport>,
    pub store_positions: Vec<StorePosition>,
    /// The disks on which the shard has opened its store, each with the position that the store lacks.
    pub checked_stores: Vec<(DiskId, Option<StorePosition>)>,
}

pub struct Reporter {
    shard_index: u16,
    /// One bit for each shard of the node.
    all_shards: u64,
    snapshot_number: u64,
    applied_revision: StoreRevision,
    pending: Option<ShardReport>,
    connected_hosts: FxHashSet<HostId>,
    /// For each of this shard's non-optimized volumes, the shards whose hosts have read that state.
    prepared_shards: FxHashMap<VolumeId, u64>,
}

impl Reporter {
    pub fn new(shard_index: u16, shard_count: u16) -> Self {
        Self {
            shard_index,
            all_shards: u64::MAX >> (u64::BITS - u32::from(shard_count)),
            snapshot_number: 0,
            applied_revision: StoreRevision::default(),
            pending: None,
            connected_hosts: FxHashSet::default(),
            prepared_shards: FxHashMap::default(),
        }
    }

    pub fn get_pending(&mut self) -> &mut ShardReport {
        self.pending.get_or_insert_default()
    }

    /// Starts a complete report. The replicator repeats its statuses by itself.
    pub fn start_snapshot(&mut self, snapshot_number: u64) {
        self.snapshot_number = snapshot_number;
        // No snapshot repeats what the shard has noted about its stores.
        let ShardReport { store_positions, checked_stores, .. } = self.pending.take().unwrap_or_default();
        self.pending = Some(ShardReport { store_positions, checked_stores, ..Default::default() });
        let host_connections = self.connected_hosts.iter().map(|host| (*host, true)).collect();
        self.get_pending().report.host_connections = host_connections;
    }

    pub fn handle_update(&mut self, update: &Update) {
        self.applied_revision = update.revision;
        let report = &mut self.pending.get_or_insert_default().report;
        let requested = update.assignments.iter().filter(|assignment| assignment.should_prepare);
        let volumes = requested.map(|assignment| assignment.record.id);
        report
            .prepared_volumes
            .extend(volumes.filter(|id| self.prepared_shards.get(id) == Some(&self.all_shards)));
    }

    pub fn set_host_connected(&mut self, host: HostId, is_connected: bool) {
        match is_connected {
            true => self.connected_hosts.insert(host),
            false => self.connected_hosts.remove(&host),
        };
        self.get_pending().report.host_connections.push((host, is_connected));
    }

    pub fn handle_path_state(&mut self, volume: VolumeId, state: PathState) {
        match state {
            PathState::NonOptimized => self.prepared_shards.insert(volume, 0),
            _ => self.prepared_shards.remove(&volume),
        };
    }

    pub fn handle_volume_prepared(&mut self, shard_index: u16, volume: VolumeId) {
        let Some(shards) = self.prepared_shards.get_mut(&volume) else { return };
        *shards |= 1 << shard_index;
        if *shards == self.all_shards {
            self.get_pending().report.prepared_volumes.push(volume);
        }
    }

    pub fn take_report(&mut self) -> Option<ShardReport> {
        let mut pending = self.pending.take()?;
        (pending.shard_index, pending.snapshot_number) = (self.shard_index, self.snapshot_number);
        pending.report.applied_revision = self.applied_revision;
        Some(pending)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn volume_is_prepared_only_when_the_hosts_of_every_shard_are() {
        let (mut reporter, volume) = (Reporter::new(0, 2), VolumeId(4));
        reporter.handle_path_state(volume, PathState::NonOptimized);
        reporter.handle_volume_prepared(1, volume);
        reporter.handle_path_state(volume, PathState::Inaccessible);
        reporter.handle_path_state(volume, PathState::NonOptimized);
        reporter.handle_volume_prepared(0, volume);
        assert!(reporter.take_report().is_none());
        reporter.handle_volume_prepared(1, volume);
        assert_eq!(reporter.take_report().unwrap().report.prepared_volumes, [volume]);
    }

    #[test]
    fn report_after_a_snapshot_repeats_the_connected_hosts() {
        let mut reporter = Reporter::new(0, 1);
        for (host, is_connected) in [(1, true), (2, true), (1, false)] {
            reporter.set_host_connected(HostId(host), is_connected);
        }
        reporter.start_snapshot(2);
        assert_eq!(reporter.take_report().unwrap().report.host_connections, [(HostId(2), true)]);
    }
}
