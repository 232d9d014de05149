//! The newest latency reports of the nodes, and the rankings and diagnoses that follow from them.
//!
//! The node streams write here and the API reads here, so none of this work runs on the reconciler's
//! thread, where it would delay failovers. Only `History` stores the waits: a new leader has the rest after
//! one report.

mod diagnosis;
mod fleet;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use voldrain_api::LongWaitQuery;
use voldrain_reconciler::{RecordKey, Transaction};
use voldrain_types::{
    ACTIVITY_INTERVAL, ACTIVITY_WINDOW, DiskLatency, LongWait, NodeId, ShardActivity, TargetActivity,
    VolumeId,
};

pub use self::fleet::{FleetActivity, SlowVolumeCounts};
use self::waits::WaitHistory;
pub use self::waits::describe_wait_cause;

/// A shard's report is ignored at this age, because its node hangs or is cut off.
const REPORT_LIFETIME: Duration = ACTIVITY_INTERVAL.saturating_mul(3);
const MAX_DISK_SAMPLE_COUNT: usize = 256;

#[derive(Clone, Default)]
struct NodeReports {
    name: String,
    shards: BTreeMap<u16, (Instant, Arc<[TargetActivity]>)>,
    /// One for each heartbeat of the last `ACTIVITY_WINDOW`, oldest first.
    disk_samples: VecDeque<(Instant, DiskLatency)>,
    /// The longest time in which a shard did not run, of those that arrived within one `ACTIVITY_INTERVAL`.
    latest_pause: Option<(Instant, LongWait)>,
}

impl NodeReports {
    fn remove_expired(&mut self, now: Instant) {
        self.shards.retain(|_, (received_at, _)| now < *received_at + REPORT_LIFETIME);
        while self
            .disk_samples
            .pop_front_if(|(received_at, _)| *received_at + ACTIVITY_WINDOW <= now)
            .is_some()
        {}
    }
}

#[derive(Default)]
pub struct ActivityStore {
    nodes: Mutex<BTreeMap<NodeId, NodeReports>>,
    waits: Mutex<WaitHistory>,
    used_bytes: Mutex<FxHashMap<VolumeId, u64>>,
}

impl ActivityStore {
    fn lock_nodes(&self) -> MutexGuard<'_, BTreeMap<NodeId, NodeReports>> {
        self.nodes.lock().expect("no holder of the lock panics")
    }

    /// Records a node that the reconciler has admitted.
    pub fn add_node(&self, node: NodeId, name: &str) {
        let mut nodes = self.lock_nodes();
        nodes.retain(|_, reports| reports.name != name);
        nodes.insert(node, NodeReports { name: name.to_owned(), ..Default::default() });
    }

    pub fn record_heartbeat(
        &self,
        now: Instant,
        node: NodeId,
        shards: Vec<ShardActivity>,
        disk: DiskLatency,
    ) {
        let shards =
            Vec::from_iter(shards.into_iter().map(|shard| (shard.shard_index, (now, shard.targets.into()))));
        let mut nodes = self.lock_nodes();
        let Some(reports) = nodes.get_mut(&node) else { return };
        reports.remove_expired(now);
        reports.shards.extend(shards);
        if reports.disk_samples.len() == MAX_DISK_SAMPLE_COUNT {
            reports.disk_samples.pop_front();
        }
        reports.disk_samples.push_back((now, disk));
    }

    pub fn record_long_waits(&self, now: Instant, node: NodeId, waits: Vec<LongWait>) {
        let pause = waits.iter().filter(|wait| wait.volume_name.is_none()).max_by_key(|wait| wait.duration);
        if let Some(pause) = pause
            && let Some(reports) = self.lock_nodes().get_mut(&node)
            && (reports.latest_pause.as_ref()).is_none_or(|(received_at, other)| {
                other.duration < pause.duration || *received_at + ACTIVITY_INTERVAL <= now
            })
        {
            reports.latest_pause = Some((now, pause.clone()));
        }
        if !waits.is_empty() {
            self.waits.lock().expect("no holder of the lock panics").add_waits(now, node, waits);
        }
    }

    /// Keeps the waits of a deleted volume from another of its name. A node may report some after the deletion.
    pub fn observe_transaction(&self, transaction: &Transaction) {
        for key in &transaction.deletes {
            if let RecordKey::Volume(id) = key {
                self.lock_used_bytes().remove(id);
            }
        }
        let events =
            transaction.events.iter().filter(|event| matches!(event.kind.as_str(), "create" | "delete"));
        for name in events.filter_map(|event| event.volume.as_ref()) {
            self.waits.lock().expect("no holder of the lock panics").remove_volume(name);
        }
    }

    /// Returns the `limit` longest waits that match `query`. Those behind a rate limit come last.
    pub async fn list_long_waits(
        self: Arc<Self>,
        query: LongWaitQuery,
        limit: usize,
    ) -> Vec<voldrain_api::LongWait> {
        let task = tokio::task::spawn_blocking(move || {
            let names = self.list_node_names();
            self.waits.lock().expect("no holder of the lock panics").list_waits(&query, limit, &names)
        });
        task.await.expect("listing the waits does not panic")
    }

    fn list_node_names(&self) -> BTreeMap<NodeId, String> {
        self.lock_nodes().iter().map(|(node, reports)| (*node, reports.name.clone())).collect()
    }

    /// Returns the `limit` longest waits that are at least `min_age` old and that no earlier call has returned.
    pub fn take_unsaved_waits(
        &self,
        now: Instant,
        min_age: Duration,
        limit: usize,
    ) -> Vec<voldrain_api::LongWait> {
        let (Some(time), names) = (now.checked_sub(min_age), self.list_node_names()) else {
            return Vec::new();
        };
        self.waits.lock().expect("no holder of the lock panics").take_unsaved_waits(time, limit, &names)
    }

    pub fn record_used_bytes(&self, used_bytes: Vec<(VolumeId, u64)>) {
        self.lock_used_bytes().extend(used_bytes);
    }

    /// Has what each volume's target has last reported to this leader.
    pub fn lock_used_bytes(&self) -> MutexGuard<'_, FxHashMap<VolumeId, u64>> {
        self.used_bytes.lock().expect("no holder of the lock panics")
    }

    /// A request waits in its socket while the target's process does not run, where no target times it. Returns
    /// such a wait for each active target of the nodes whose pause has arrived since `time`.
    pub fn list_unmeasured_waits(&self, time: Instant) -> Vec<voldrain_api::LongWait> {
        let is_paused = |reports: &&NodeReports| {
            reports.latest_pause.as_ref().is_some_and(|(received_at, _)| *received_at >= time)
        };
        let nodes = Vec::from_iter(self.lock_nodes().values().filter(is_paused).cloned());
        let mut waits = Vec::new();
        for NodeReports { name, shards, latest_pause, .. } in nodes {
            let Some((_, pause)) = latest_pause else { continue };
            let cause = waits::convert_cause(pause.source.cause);
            let message = describe_wait_cause(cause, &name, &name);
            let targets = shards.values().flat_map(|(_, targets)| targets.iter());
            waits.extend(targets.map(|target| voldrain_api::LongWait {
                volume: target.volume_name.clone(),
                target_node: name.clone(),
                ended_at_ms: pause.ended_at_ms,
                duration_us: pause.duration.as_micros() as u64,
                is_read: false,
                request_count: 0,
                cause,
                node: name.clone(),
                message: message.clone(),
            }));
        }
        waits
    }

    /// Returns the shards' reports that have arrived since `time`, with their nodes' names.
    pub fn list_shard_reports(&self, time: Instant) -> Vec<(String, Arc<[TargetActivity]>)> {
        let mut reports = Vec::new();
        for NodeReports { name, shards, .. } in self.lock_nodes().values() {
            let new_shards = shards.values().filter(|(received_at, _)| *received_at >= time);
            reports.extend(new_shards.map(|(_, targets)| (name.clone(), targets.clone())));
        }
        reports
    }

    /// Takes time in proportion to the number of active volumes, of which little is under the lock.
    fn summarize_fleet(&self, now: Instant) -> FleetActivity {
        let mut nodes = self.lock_nodes().clone();
        nodes.values_mut().for_each(|reports| reports.remove_expired(now));
        FleetActivity::new(nodes)
    }

    /// Runs `read` on the current activity, on a thread that may block.
    pub async fn read_fleet<T: Send + 'static>(
        self: Arc<Self>,
        read: impl FnOnce(&FleetActivity) -> T + Send + 'static,
    ) -> T {
        let task = tokio::task::spawn_blocking(move || read(&self.summarize_fleet(Instant::now())));
        task.await.expect("reading the activity does not panic")
    }
}
