//! Converts a deadline of this host to the clock of a node, which refuses a write after it.
//!
//! The result is never late: a node read its clock before the host received that reading, and the rates of the two
//! clocks are assumed to differ by at most one part in `DRIFT_DIVISOR`.

use voldrain_types::Timestamp;

/// NTP changes the rate of a clock by at most 500 ppm.
const DRIFT_DIVISOR: u32 = 1000;

#[derive(Clone, Copy)]
pub(super) struct NodeClock {
    node_time: Timestamp,
    received_at: Timestamp,
}

impl NodeClock {
    /// Returns `None` for a `result` without a reading.
    pub fn decode(now: Timestamp, result: u64) -> Option<Self> {
        (result > 0).then(|| Self { node_time: Timestamp::from_nanos(result), received_at: now })
    }

    /// Returns the value of `Command::deadline_ns`.
    pub fn encode_deadline(self, deadline: Timestamp) -> u64 {
        let remaining = deadline.saturating_sub(self.received_at);
        (self.node_time + remaining - remaining / DRIFT_DIVISOR).as_nanos().try_into().unwrap_or(u64::MAX)
    }
}
