//! Limits on requests. A request beyond one is refused before it changes anything.

use std::time::Duration;

pub use voldrain_types::MAX_NAME_BYTES;

use crate::{ApiError, ErrorKind};

pub const MAX_BODY_BYTES: usize = 4 << 20;
pub const MAX_LABEL_BYTES: usize = 128;
/// Cordon and drain labels together.
pub const MAX_COMMAND_BYTES: usize = 16 << 10;
pub const MAX_REASON_BYTES: usize = 256;
pub const MAX_LABELS_PER_NODE: usize = 32;
/// The NVMe limit on a qualified name.
pub const MAX_NQN_BYTES: usize = 223;
/// Volumes in one apply or wait request. The client splits larger ones.
pub const MAX_VOLUMES_PER_REQUEST: usize = 2_000;
pub const MAX_NODES_PER_REQUEST: usize = 2_000;
pub const MAX_REPLICA_COUNT: u8 = 7;
pub const MAX_HOSTS_PER_VOLUME: usize = 16;
/// Hosts in the cluster, with or without attachments.
pub const MAX_HOST_COUNT: usize = 100_000;
/// Every transaction of the control store has all quotas and revocations.
pub const MAX_QUOTA_COUNT: usize = 256;
pub const MAX_REVOCATION_COUNT: usize = 256;
pub const MAX_VOLUME_SIZE_BYTES: u64 = 8 << 40;
pub const DEFAULT_PAGE_SIZE: usize = 500;
pub const DEFAULT_RANKING_SIZE: usize = 20;
pub const MAX_PAGE_SIZE: usize = 10_000;
/// The longest wait within one HTTP request.
pub const MAX_WAIT: Duration = Duration::from_secs(60);
/// A watch can replay this many events. Listings also have the older ones of a week.
pub const MAX_EVENT_COUNT: usize = 20_000;
/// It also keeps this many of the operators' actions on volumes, of their other actions, and of the nodes' events.
pub const MAX_RETAINED_EVENT_COUNT: usize = 4096;

/// Refuses `actual` above `limit`. `subject` completes the sentence "... is 5".
pub fn check_limit(subject: &str, actual: usize, limit: usize) -> Result<(), ApiError> {
    if actual <= limit {
        return Ok(());
    }
    Err(ApiError::new(ErrorKind::LimitExceeded, format!("{subject} is {actual}, and the limit is {limit}")))
}
