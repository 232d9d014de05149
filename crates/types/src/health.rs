//! What a shard measures about its disk and links. The controller compares these samples across the fleet.

use std::time::Duration;

use crate::NodeId;

/// A host's request that is on the disk for longer is late.
pub const LATE_DISK_LATENCY: Duration = Duration::from_millis(10);
/// A barrier that takes longer is late. Barriers wait for no disk.
pub const LATE_ROUND_TRIP_TIME: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HealthSample {
    pub duration_us: u64,
    /// The bytes that the disk moved and that hosts requested.
    pub work_bytes: u64,
    /// How long the shard's thread ran.
    pub cpu_time_us: u64,
    /// The time during which at least one request on the disk was late.
    pub late_disk_time_us: u64,
    pub links: Vec<LinkSample>,
}

impl HealthSample {
    /// Adds `links`, and keeps one entry for each peer, because a node may have hundreds.
    pub fn add_links(&mut self, links: impl IntoIterator<Item = LinkSample>) {
        self.links.extend(links);
        self.links.sort_by_key(|link| link.peer);
        self.links.dedup_by(|link, sum| {
            let is_same_peer = link.peer == sum.peer;
            if is_same_peer {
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
}
