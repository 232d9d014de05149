//! What a shard measures about its disk and links. The controller compares these samples across the fleet.

use std::time::Duration;

use crate::{DiskKey, NodeId};

/// A host's request that is on the disk for longer is late.
pub const LATE_DISK_LATENCY: Duration = Duration::from_millis(10);
/// A barrier that takes longer is late. Barriers wait for no disk.
pub const LATE_ROUND_TRIP_TIME: Duration = Duration::from_millis(20);
/// A volume whose oldest request is older has a backlog.
pub const BACKLOG_AGE: Duration = Duration::from_millis(120);
/// `LinkSample::total_wait_ms` counts at most this for a volume, so that it shows how many wait.
pub const MAX_COUNTED_WAIT: Duration = Duration::from_millis(500);

/// What nodes know of a verdict. Targets do not start waiting for the syncing replicas that it covers, unless a
/// volume needs them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerDegradation {
    /// The verdict covers only `disk`, instead of the whole node.
    pub is_limited_to_disk: bool,
    pub disk: DiskKey,
    /// The requests a second that each shard must have `disk` serve, or 0 outside a probe.
    pub probe_iops: u32,
}

impl PeerDegradation {
    pub fn covers_disk(&self, disk: DiskKey) -> bool {
        !self.is_limited_to_disk || self.disk == disk
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HealthSample {
    pub shard_index: u16,
    pub duration_us: u64,
    /// The bytes that the disk moved and that hosts requested.
    pub work_bytes: u64,
    /// How long the shard's thread ran.
    pub cpu_time_us: u64,
    /// The time during which at least one request on `slowest_disk` was late.
    pub late_disk_time_us: u64,
    /// The disk whose requests were late the longest.
    pub slowest_disk: DiskKey,
    /// The mean over the disks that finished any request.
    pub disk_request_count: u64,
    pub links: Vec<LinkSample>,
    /// The recent peak of the round trips that is common among the shard's peers.
    pub common_round_trip_us: u32,
    /// A volume has waited for the node's egress window.
    pub is_egress_limited: bool,
    /// The recent peak of the time by which the shard's timers were late.
    pub scheduling_delay_us: u32,
    /// The age of the oldest request on `slowest_disk` at the end of the sample.
    pub disk_request_age_us: u32,
}

impl HealthSample {
    /// Adds `links`, and keeps one entry for each peer, because a node may have hundreds.
    pub fn add_links(&mut self, links: impl IntoIterator<Item = LinkSample>) {
        self.links.extend(links);
        self.links.sort_by_key(|link| link.peer);
        self.links.dedup_by(|link, sum| {
            let is_same_peer = link.peer == sum.peer;
            if is_same_peer {
                sum.backlog_age_ms = sum.backlog_age_ms.max(link.backlog_age_ms);
                sum.link_backlog_age_ms = sum.link_backlog_age_ms.max(link.link_backlog_age_ms);
                sum.total_wait_ms = sum.total_wait_ms.saturating_add(link.total_wait_ms);
                sum.round_trip_count += link.round_trip_count;
                sum.late_round_trip_count += link.late_round_trip_count;
                sum.segment_count = sum.segment_count.saturating_add(link.segment_count);
                sum.lost_segment_count = sum.lost_segment_count.saturating_add(link.lost_segment_count);
            }
            is_same_peer
        });
    }
}

/// The traffic to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkSample {
    pub peer: NodeId,
    pub round_trip_count: u32,
    pub late_round_trip_count: u32,
    pub segment_count: u32,
    /// Retransmitted TCP segments, without those that the peer received twice.
    pub lost_segment_count: u32,
    /// The age of the oldest backlog that waited for the peer, which may be the reporting node itself.
    pub backlog_age_ms: u32,
    /// The same for a backlog that waited for the link, as it does when the peer is short of CPU.
    pub link_backlog_age_ms: u32,
    /// The sum over the volumes with a backlog of either kind, each up to `MAX_COUNTED_WAIT`.
    pub total_wait_ms: u32,
}

impl LinkSample {
    /// Returns the age of the oldest backlog of either kind.
    pub fn get_wait_ms(&self) -> u32 {
        self.backlog_age_ms.max(self.link_backlog_age_ms)
    }
}
