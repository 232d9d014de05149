//! How much a store has in flight on its disk.
//!
//! Every limit is a multiple of one [`Depth`]. A fixed limit would cap the throughput at the limit divided by the
//! latency, and hosts would then wait for a backlog on top of a slow disk. So the limits on the work that hosts
//! wait for grow with [`DepthFactor`], and those on optional work do not.

use std::time::Duration;

/// The most requests and written bytes in flight.
#[derive(Clone, Copy)]
pub struct Depth {
    pub request_count: usize,
    pub size_bytes: u64,
}

/// Background work of this depth adds little to the latency of hosts.
pub const BASE_DEPTH: Depth = Depth { request_count: 8, size_bytes: 256 << 10 };
/// The multiple of `BASE_DEPTH` that saturates a disk whose latency is below `NOMINAL_LATENCY`.
pub const SATURATING_MULTIPLE: u64 = 4;
const NOMINAL_LATENCY: Duration = Duration::from_millis(20);
/// If bandwidth is the limit, a deeper queue only multiplies the latency. The factor keeps that product below this.
const MAX_MULTIPLIED_LATENCY: Duration = Duration::from_millis(800);
pub const MAX_DEPTH_FACTOR: u64 = 4;

impl Depth {
    pub fn multiply(self, factor: u64) -> Self {
        Self { request_count: self.request_count * factor as usize, size_bytes: self.size_bytes * factor }
    }

    pub fn divide(self, divisor: usize) -> Self {
        Self {
            request_count: self.request_count.div_ceil(divisor),
            size_bytes: self.size_bytes / divisor as u64,
        }
    }
}

/// Exceeds 1 while the log's writes are both slow and large. A frame holds what hosts wrote during the previous
/// one, so its size is their bandwidth-delay product.
#[derive(Default)]
pub struct DepthFactor {
    /// Moving averages over the frames.
    frame_latency: Duration,
    frame_bytes: u64,
}

impl DepthFactor {
    pub fn record_frame(&mut self, latency: Duration, size_bytes: u64) {
        self.frame_latency = (self.frame_latency + latency) / 2;
        self.frame_bytes = self.frame_bytes.midpoint(size_bytes);
    }

    /// Takes the age of the frame in flight and the data that is not durable, which show a rise before any frame does.
    pub fn compute_factor(&self, write_age: Duration, backlog_bytes: u64) -> u64 {
        let latency = self.frame_latency.max(write_age);
        let latency_factor = latency
            .div_duration_f64(NOMINAL_LATENCY)
            .min(MAX_MULTIPLIED_LATENCY.div_duration_f64(latency)) as u64;
        let demand_factor = self.frame_bytes.max(backlog_bytes) / BASE_DEPTH.size_bytes;
        latency_factor.min(demand_factor).clamp(1, MAX_DEPTH_FACTOR)
    }
}
