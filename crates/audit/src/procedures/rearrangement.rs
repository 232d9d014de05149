//! Loads under which a node reorders writes or moves blocks, which no host may notice.

use std::cell::Cell;
use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::prelude::*;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::daemon::{Daemon, list_names};
use crate::payload::find_block_values;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT, run_fault_episode};
use crate::snapshot_contents::Snapshot;
use crate::volume::{Device, WriteKind};

const PAGE_BYTES: usize = 4096;
const LOG_PAGE_COUNT: usize = 64;
const BULK_STREAM_COUNT: usize = 24;
/// Lets a node with `--max-log-size 32MiB` write a checkpoint under the load.
const CHECKPOINT_DURATION: Duration = Duration::from_secs(6);
/// Blocks move 10 to 30 s after a deletion.
const RELOCATION_DURATION: Duration = Duration::from_secs(25);

/// Runs episodes of faults for at least `duration` while `streams` run until `is_finished`, which this sets.
async fn run_beside_faults<T>(
    fixture: &Fixture,
    duration: Duration,
    streams: impl Future<Output = T>,
    is_finished: &Cell<bool>,
    rng: &mut StdRng,
) -> Result<()> {
    let faults: Vec<_> = fixture.faults.iter().copied().filter(|fault| !fault.loses_data()).collect();
    let inject_faults = async {
        let start = Instant::now();
        while start.elapsed() < duration {
            match faults.is_empty() {
                true => sleep(duration).await,
                false => run_fault_episode(fixture, &faults, rng).await?,
            }
            fixture.operator.remove_all_labels(&fixture.api).await?;
            fixture.load.wait_for_progress(RECOVERY_TIMEOUT).await?;
        }
        is_finished.set(true);
        Ok(())
    };
    let streams = async { timeout(4 * RECOVERY_TIMEOUT, streams).await.context("a stream has stalled") };
    tokio::try_join!(inject_faults, streams).map(drop)
}

/// A target lets the next write of a sequential stream overtake queued ones. Here the queued writes are unaligned, and
/// often overlap that stream.
pub async fn check_commit_log(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, load, .. } = fixture;
    let devices = load.create_volume(api, json!({"logical_block_size": 512, "size": 2 << 20})).await?;
    let (page_length, is_finished) = (PAGE_BYTES / devices[0].volume.block_size, Cell::new(false));
    let write_log = async {
        for page in (0..LOG_PAGE_COUNT).cycle().take_while(|_| !is_finished.get()) {
            let range = page * page_length..(page + 1) * page_length;
            devices[0].write_blocks(range.clone(), WriteKind::Data).await;
            devices[1].read_blocks(range).await;
            report::add_count("commit_log_writes", 1);
        }
    };
    let write_bulk = async |device: &Device, mut rng: StdRng| {
        while !is_finished.get() {
            let end = if rng.random_bool(0.3) { LOG_PAGE_COUNT * page_length } else { 3840 };
            let (start, max_length) = (rng.random_range(0..end), [3, 20, 248][rng.random_range(0..3)]);
            let range = start..start + rng.random_range(1..=max_length);
            device.write_blocks(range.clone(), WriteKind::Data).await;
            if rng.random_bool(0.2) {
                device.read_blocks(range.start.saturating_sub(4)..range.end + 4).await;
            }
        }
    };
    let bulk_streams =
        join_all((0..BULK_STREAM_COUNT).map(|index| write_bulk(&devices[index % 2], StdRng::from_rng(rng))));
    let streams = async { tokio::join!(write_log, bulk_streams) };
    run_beside_faults(fixture, Duration::from_secs(15), streams, &is_finished, rng).await?;
    load.start_workers(&devices);
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await
}

/// Single blocks of a full volume are overwritten after a snapshot, whose deletion lets each replica move them back.
/// Faults and further writes meet those moves, and a later snapshot must keep its contents.
pub async fn check_relocation(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let nodes = &cluster.shuffle_nodes(rng)[..3];
    let devices =
        load.create_volume(api, json!({"replica_nodes": list_names(nodes), "size": 32 << 20})).await?;
    let (volume, block_count) = (&devices[0].volume, devices[0].volume.get_block_count());
    devices[0].write_all_blocks().await;
    sleep(CHECKPOINT_DURATION).await;
    let oldest = Snapshot::create(api, volume, "oldest").await?;
    let indexes = (0..block_count).choose_multiple(rng, block_count / 5);
    for indexes in indexes.chunks(16) {
        join_all(indexes.iter().map(|&index| devices[0].write_blocks(index..index + 1, WriteKind::Data)))
            .await;
    }
    sleep(CHECKPOINT_DURATION).await;
    let later = if rng.random() { Some(Snapshot::create(api, volume, "later").await?) } else { None };
    api.delete(&format!("/v1/snapshots/{}", oldest.get_reference())).await?;

    let (is_finished, mut stream_rng) = (Cell::new(false), StdRng::from_rng(rng));
    let stream = async {
        while !is_finished.get() {
            let index = indexes[stream_rng.random_range(0..indexes.len())];
            if stream_rng.random_bool(0.3) {
                devices[0].write_blocks(index..index + 1, WriteKind::Data).await;
            }
            devices[1].read_blocks(index.saturating_sub(32)..block_count.min(index + 32)).await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    run_beside_faults(fixture, RELOCATION_DURATION, stream, &is_finished, rng).await?;
    for node in nodes {
        report::add_count("relocated_blocks", count_repeated_versions(node, volume.tag).await);
    }
    load.start_workers(&devices);
    fixture.check_recovery().await?;
    if let Some(snapshot) = later {
        let clone = snapshot.start_clone(api, load, json!({})).await?;
        snapshot.contents.check_device(&clone[0]).await?;
        load.delete_volume(api, &clone).await?;
    }
    load.delete_volume(api, &devices).await
}

/// Estimates the moved blocks of the volume with `tag`: each is also at its former address until that is reused.
async fn count_repeated_versions(node: &Daemon, tag: u32) -> u64 {
    let (mut versions, mut repeated_count) = (HashSet::new(), 0);
    for path in node.list_shard_files("container-") {
        let bytes = tokio::fs::read(path).await.unwrap_or_default();
        repeated_count += find_block_values(&bytes, tag).filter(|version| !versions.insert(*version)).count();
    }
    repeated_count as u64
}
