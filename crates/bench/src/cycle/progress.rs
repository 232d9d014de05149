//! Prints the state of the load and of the cluster at an interval, so that a run that goes wrong can be ended early.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use tokio::time::{sleep, timeout};
use voldrain_api::{Client, ClusterSummary};
use voldrain_types::BLOCK_SIZE;

use crate::load::{Load, Progress};
use crate::testbed::log_progress;

const INTERVAL: Duration = Duration::from_secs(5);
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(2);

/// Formats each count that is not zero, followed by its name.
fn format_counts<const N: usize>(counts: [(u64, &str); N]) -> impl Iterator<Item = String> {
    counts.into_iter().filter(|(count, _)| *count > 0).map(|(count, name)| format!("{count} {name}"))
}

fn describe_load(
    progress: &Progress,
    previous: &Progress,
    elapsed: Duration,
    silent_count: usize,
) -> Vec<String> {
    let iops =
        progress.succeeded_count.saturating_sub(previous.succeeded_count) as f64 / elapsed.as_secs_f64();
    let mut parts = vec![format!("{iops:.0} IOPS")];
    if !progress.longest_pause.is_zero() {
        parts.push(format!("longest pause {} ms", progress.longest_pause.as_millis()));
    }
    if progress.remaining_block_count > 0 {
        parts.push(format!("{} to go", ByteSize(progress.remaining_block_count * BLOCK_SIZE as u64)));
    }
    parts.extend(format_counts([
        (progress.in_flight_count, "in flight"),
        (progress.dropped_count, "dropped"),
        (progress.error_count, "I/O errors"),
        (progress.violation_count, "checker violations"),
        (silent_count as u64, "silent workers"),
    ]));
    parts
}

fn describe_cluster(summary: &ClusterSummary) -> Vec<String> {
    Vec::from_iter(format_counts([
        (summary.node_count.saturating_sub(summary.online_node_count), "nodes offline"),
        (summary.degraded_nodes.len() as u64, "nodes degraded"),
        (summary.volumes.creating, "volumes creating"),
        (summary.volumes.degraded, "volumes degraded"),
        (summary.volumes.unavailable, "volumes unavailable"),
        (summary.pending_move_count, "moves pending"),
        (summary.counters.failover_count, "failovers under this leader"),
    ]))
}

async fn print_progress_forever(client: &Client, load: Option<&Load>) -> Infallible {
    let (mut previous, mut previous_time) = (Progress::default(), Instant::now());
    if let Some(load) = load {
        previous = load.get_progress().await.unwrap_or_default().0;
    }
    loop {
        sleep(INTERVAL).await;
        let mut parts = Vec::new();
        if let Some(load) = load
            && let Ok((progress, silent_count)) = load.get_progress().await
        {
            parts = describe_load(&progress, &previous, previous_time.elapsed(), silent_count);
            (previous, previous_time) = (progress, Instant::now());
        }
        match timeout(SUMMARY_TIMEOUT, client.get_cluster()).await {
            Ok(Ok(summary)) => parts.extend(describe_cluster(&summary)),
            _ => parts.push("no leader answers".to_owned()),
        }
        if !parts.is_empty() {
            log_progress(format_args!("  {}", parts.join(", ")));
        }
    }
}

/// Prints progress while `future` runs.
pub async fn run_with_progress<T>(
    client: &Client,
    load: Option<&Load>,
    future: impl Future<Output = T>,
) -> T {
    tokio::select! {
        output = future => output,
        never = print_progress_forever(client, load) => match never {},
    }
}
