//! A shard's share of the metrics. All shards share the metrics, so each updates them only on a change,
//! and adds its request counts in batches.

use std::mem::{replace, take};
use std::time::Duration;

use voldrain_replication::ReplicationStatistics;
use voldrain_types::{HostOperation, Timestamp};

use crate::metrics::Metrics;

const REQUEST_PUBLISH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Counters {
    published_statistics: ReplicationStatistics,
    io_counts_published_at: Timestamp,
    published_connection_count: usize,
    published_buffer_bytes: usize,
    requests_published_at: Timestamp,
    /// This and the following are the amounts since `requests_published_at`.
    read_count: u64,
    read_bytes: u64,
    write_count: u64,
    written_bytes: u64,
    pub held_send_count: u64,
}

impl Counters {
    pub fn count_request(&mut self, operation: &HostOperation) {
        match operation {
            HostOperation::Read { length_bytes, .. } => {
                self.read_count += 1;
                self.read_bytes += u64::from(*length_bytes);
            }
            HostOperation::Write { data, .. } => {
                self.write_count += 1;
                self.written_bytes += data.len() as u64;
            }
            HostOperation::Zero { .. } => self.write_count += 1,
        }
    }

    pub fn are_requests_due(&self, now: Timestamp) -> bool {
        now >= self.requests_published_at + REQUEST_PUBLISH_INTERVAL
    }

    pub fn publish_requests(&mut self, metrics: &Metrics, now: Timestamp, buffer_bytes: usize) {
        self.requests_published_at = now;
        let previous_bytes = replace(&mut self.published_buffer_bytes, buffer_bytes);
        metrics.host_buffer_bytes.inc_by(buffer_bytes as i64 - previous_bytes as i64);
        metrics.host_reads.inc_by(take(&mut self.read_count));
        metrics.host_read_bytes.inc_by(take(&mut self.read_bytes));
        metrics.host_writes.inc_by(take(&mut self.write_count));
        metrics.host_written_bytes.inc_by(take(&mut self.written_bytes));
        metrics.held_sends.inc_by(take(&mut self.held_send_count));
    }

    pub fn publish_replicator_statistics(&mut self, metrics: &Metrics, current: ReplicationStatistics) {
        let previous = replace(&mut self.published_statistics, current);
        if current != previous {
            metrics.demotions.inc_by(current.demotion_count - previous.demotion_count);
            metrics
                .refused_demotions
                .inc_by(current.refused_demotion_count - previous.refused_demotion_count);
            metrics.early_writes.inc_by(current.early_write_count - previous.early_write_count);
            metrics.repeated_reads.inc_by(current.repeated_read_count - previous.repeated_read_count);
            metrics.credit_waits.inc_by(current.credit_wait_count - previous.credit_wait_count);
            metrics.rate_limited_requests.inc_by(current.rate_limited_count - previous.rate_limited_count);
            metrics
                .rate_limit_overruns
                .inc_by(current.rate_limit_overrun_count - previous.rate_limit_overrun_count);
            metrics.catch_up_bytes.inc_by(current.catch_up_bytes - previous.catch_up_bytes);
            metrics.repaired_blocks.inc_by(current.repaired_block_count - previous.repaired_block_count);
            metrics
                .single_copy_writes
                .inc_by(current.single_copy_write_count - previous.single_copy_write_count);
        }
    }

    pub fn take_due_io_counts(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.io_counts_published_at + REQUEST_PUBLISH_INTERVAL;
        if is_due {
            self.io_counts_published_at = now;
        }
        is_due
    }

    pub fn publish_connection_count(&mut self, metrics: &Metrics, connection_count: usize) {
        let previous_count = replace(&mut self.published_connection_count, connection_count);
        if connection_count != previous_count {
            metrics.connections.inc_by(connection_count as i64 - previous_count as i64);
        }
    }
}
