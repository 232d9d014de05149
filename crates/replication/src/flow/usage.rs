//! How much a volume has been served, and whether its requests are light.

use std::time::Duration;

use voldrain_types::{BLOCK_SIZE, Timestamp};

use super::Class;
use crate::ReplicationConfig;

const USAGE_HALF_LIFE: Duration = Duration::from_millis(500);
/// How much a volume that starts to wait may be served ahead of those that are waiting.
const MAX_LEAD_BYTES: u64 = 256 << 10;
/// A volume with more requests outstanding is heavy.
const MAX_LIGHT_DEPTH: usize = 8;
/// A backlog that is served in bursts starts each with short queues, so a volume stays heavy for this long.
const HEAVY_DURATION: Duration = Duration::from_secs(1);

/// The bytes that a volume has been served, which decay with `USAGE_HALF_LIFE`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    byte_count: u64,
    updated_at: Timestamp,
    /// The time of the last request.
    pub served_at: Timestamp,
}

impl Usage {
    pub fn get_bytes(&self, now: Timestamp) -> u64 {
        if now <= self.updated_at {
            return self.byte_count;
        }
        (self.byte_count as f64 * (-(now - self.updated_at).div_duration_f64(USAGE_HALF_LIFE)).exp2()) as u64
    }

    pub fn get_bytes_per_second(&self, now: Timestamp) -> f64 {
        self.get_bytes(now) as f64 * std::f64::consts::LN_2 / USAGE_HALF_LIFE.as_secs_f64()
    }

    /// Keeps a volume that was idle from stopping the busy ones until its usage has reached theirs.
    pub fn raise_toward(&mut self, now: Timestamp, other: Self) {
        let byte_count = self.get_bytes(now).max(other.get_bytes(now).saturating_sub(MAX_LEAD_BYTES));
        *self = Self { byte_count, updated_at: now, ..*self };
    }

    pub fn add_request(&mut self, now: Timestamp, length_bytes: usize) {
        self.byte_count = self.get_bytes(now) + length_bytes.max(BLOCK_SIZE) as u64;
        (self.updated_at, self.served_at) = (now, now);
    }
}

/// Tells the light requests of one volume from its heavy ones.
#[derive(Default)]
pub(crate) struct Intensity {
    heavy_until: Timestamp,
}

impl Intensity {
    /// Returns the class of a request of `length_bytes` in a volume that has `depth` requests outstanding.
    pub fn classify_request(
        &mut self,
        config: &ReplicationConfig,
        now: Timestamp,
        length_bytes: usize,
        depth: usize,
    ) -> Class {
        if length_bytes > config.min_window_bytes / 4 || depth > MAX_LIGHT_DEPTH {
            self.heavy_until = now + HEAVY_DURATION;
        }
        self.get_class(now)
    }

    pub fn get_class(&self, now: Timestamp) -> Class {
        if now < self.heavy_until { Class::Heavy } else { Class::Light }
    }
}
