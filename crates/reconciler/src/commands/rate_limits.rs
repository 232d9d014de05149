//! The rate limits that a volume's specification asks for.

use std::num::NonZeroU64;

use bytesize::ByteSize;
use voldrain_api::VolumeSpec;
use voldrain_types::RateLimits;

/// Returns `current` with the limits that `spec` states. It removes a limit by stating 0.
pub(super) fn merge_rate_limits(current: RateLimits, spec: &VolumeSpec) -> RateLimits {
    RateLimits {
        max_iops: spec.max_iops.map_or(current.max_iops, NonZeroU64::new),
        max_bytes_per_second: spec
            .max_bandwidth
            .map_or(current.max_bytes_per_second, |size| NonZeroU64::new(size.0)),
    }
}

pub(super) fn describe_rate_limits(limits: RateLimits) -> String {
    let iops = limits.max_iops.map_or("none".to_owned(), |limit| limit.to_string());
    let bandwidth =
        limits.max_bytes_per_second.map_or("none".to_owned(), |limit| format!("{}/s", ByteSize(limit.get())));
    format!("IOPS limit: {iops}; bandwidth limit: {bandwidth}")
}
