//! Host requests that took long, and what they waited for. It is for operators and is never stored.

use std::time::Duration;

use crate::NodeId;

/// A request that takes this long at its target's node is recorded.
pub const LONG_WAIT_THRESHOLD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WaitCause {
    #[default]
    Unknown,
    /// The volume's IOPS or bandwidth limit.
    RateLimit,
    /// The memory for host commands.
    Memory,
    /// The host had yet to send the data of a write, or to answer a path change.
    Host,
    /// The target was starting or stopping, or had fewer than `min_copies` members.
    Activation,
    /// The window of the node's link or disk was full, and other requests were finishing.
    Queue,
    Disk,
    /// The link to the node was down, or did not answer a barrier.
    Link,
    /// The replica on the node did not answer, and no barrier had yet told its link from its disk.
    Peer,
    /// A shard of the node did not run its event loop.
    Process,
}

/// A cause, and the node that it is on or that its link leads to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WaitSource {
    pub cause: WaitCause,
    pub node: NodeId,
}

/// The longest of one volume's requests that mostly waited for one source and ended in one `ACTIVITY_INTERVAL`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LongWait {
    /// `None` for a time in which a shard did not run. It explains the waits of other nodes.
    pub volume_name: Option<String>,
    /// By the node's clock, in milliseconds since the Unix epoch.
    pub ended_at_ms: u64,
    pub duration: Duration,
    pub is_read: bool,
    pub source: WaitSource,
    /// How many long requests it stands for.
    pub request_count: u64,
}

/// Keeps the `max_count` longest of `waits`. Those behind a rate limit are intended, so they are removed first.
pub fn retain_longest_waits(waits: &mut Vec<LongWait>, max_count: usize) {
    if waits.len() > max_count {
        waits.sort_by_key(|wait| {
            (wait.source.cause == WaitCause::RateLimit, std::cmp::Reverse(wait.duration))
        });
        waits.truncate(max_count);
    }
}
