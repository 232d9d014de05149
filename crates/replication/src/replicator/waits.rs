//! Explains the host requests that took long.

use std::time::Duration;

use voldrain_types::{
    HostOperation, HostRequest, LONG_WAIT_THRESHOLD, Timestamp, VolumeId, WaitCause, WaitSource,
};

use super::Replicator;
use crate::flow::Direction;

/// What `Replicator::explain_wait` and the metrics need to know of a request once it has been answered.
#[derive(Clone, Copy)]
pub struct FinishedRequest {
    pub volume: VolumeId,
    pub received_at: Timestamp,
    pub is_read: bool,
    pub transferred_bytes: u32,
    pub submitted_at: Timestamp,
    pub delay_cause: WaitCause,
}

impl FinishedRequest {
    /// `submitted_at` is when `request` is passed to the replicator.
    pub fn new(submitted_at: Timestamp, request: &HostRequest) -> Self {
        let HostRequest { volume, received_at, delay_cause, .. } = *request;
        let (is_read, transferred_bytes) = match &request.operation {
            HostOperation::Read { length_bytes, .. } => (true, *length_bytes),
            HostOperation::Write { data, .. } => (false, data.len() as u32),
            HostOperation::Zero { .. } => (false, 0),
        };
        Self { volume, received_at, is_read, transferred_bytes, submitted_at, delay_cause }
    }
}

pub struct ExplainedWait<'a> {
    pub volume_name: &'a str,
    pub duration: Duration,
    pub source: WaitSource,
}

impl<S> Replicator<S> {
    /// Returns what `request` mostly waited for, if it took `LONG_WAIT_THRESHOLD` until `now`.
    pub fn explain_wait(&self, now: Timestamp, request: &FinishedRequest) -> Option<ExplainedWait<'_>> {
        let (waits, node) = (&self.context.waits, self.context.node);
        let start = waits.find_pause_start(request.received_at);
        let duration = Some(now.saturating_sub(start)).filter(|duration| *duration >= LONG_WAIT_THRESHOLD)?;
        let key = (request.volume, if request.is_read { Direction::Read } else { Direction::Write });
        // The NVMe server knows no cause for the time that a request spends in this shard's mailbox.
        let start = if request.delay_cause == WaitCause::Unknown { start } else { request.submitted_at };
        let delay = (
            WaitSource { cause: request.delay_cause, node },
            duration.saturating_sub(now.saturating_sub(start)),
        );
        let (source, _) =
            waits.find_source(key, start..now).filter(|(_, share)| *share > delay.1).unwrap_or(delay);
        Some(ExplainedWait { volume_name: &self.volumes.get(&request.volume)?.record.name, duration, source })
    }
}
