//! Finds a disk that works and still falls behind, from each sample as it arrives.
//!
//! A stalled disk finishes nothing while its backlog grows, and its backlog shrinks once it works again. So neither
//! phase of a stall matches, and a match needs no further rounds of confirmation.

use rustc_hash::FxHashMap;
use voldrain_types::NodeId;
use voldrain_types::health::HealthSample;

/// The consecutive samples in which a node must have finished late work.
const MIN_SAMPLE_COUNT: u32 = 3;
const MIN_BACKLOG_MS: u32 = 200;

/// Consecutive samples in which late work was finished.
#[derive(Default)]
struct LatePeriod {
    sample_count: u32,
    max_backlog_ms: u32,
}

impl LatePeriod {
    /// Returns whether the backlog is old and still growing.
    fn record_backlog(&mut self, age_ms: u32) -> bool {
        let is_growing = age_ms > self.max_backlog_ms;
        self.max_backlog_ms = self.max_backlog_ms.max(age_ms);
        is_growing && age_ms >= MIN_BACKLOG_MS && self.sample_count >= MIN_SAMPLE_COUNT
    }
}

#[derive(Default)]
struct ShardPeriods {
    disk: Option<LatePeriod>,
    /// The disk finished nothing in the last sample. A throttled disk works in bursts, which one sample may miss.
    is_disk_stalled: bool,
}

/// By node and shard index.
#[derive(Default)]
pub(super) struct BacklogDetector(FxHashMap<NodeId, FxHashMap<u16, ShardPeriods>>);

impl BacklogDetector {
    pub fn retain_nodes(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.0.retain(|id, _| is_kept(*id));
    }

    /// Returns the nodes that `sample` of `reporter` shows falling behind, each with its backlog in milliseconds.
    pub fn record_sample(&mut self, reporter: NodeId, sample: &HealthSample) -> Vec<(NodeId, u32)> {
        let shard = self.0.entry(reporter).or_default().entry(sample.shard_index).or_default();
        let is_late = sample.late_disk_time_us >= sample.duration_us / 3;
        let was_stalled = std::mem::replace(&mut shard.is_disk_stalled, sample.disk_request_count == 0);
        if !is_late || (was_stalled && shard.is_disk_stalled) {
            shard.disk = None;
        } else if !shard.is_disk_stalled {
            shard.disk.get_or_insert_default().sample_count += 1;
        }
        let mut nodes = Vec::new();
        for link in sample.links.iter().filter(|link| link.backlog_age_ms > 0) {
            let shards = self.0.get_mut(&link.peer).into_iter().flat_map(|shards| shards.values_mut());
            for period in shards.filter_map(|shard| shard.disk.as_mut()) {
                nodes.extend(
                    period.record_backlog(link.backlog_age_ms).then_some((link.peer, link.backlog_age_ms)),
                );
            }
        }
        nodes
    }
}
