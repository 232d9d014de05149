//! Faults while a target serves a volume whose blocks it still copies from stale replicas and a delta.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::api::{get_text, list_replica_nodes};
use crate::daemon::{Daemon, kill_daemons, list_names, start_daemons};
use crate::faults::corruption::corrupt_replicas;
use crate::faults::partition::isolate_side;
use crate::faults::process::{freeze_daemon, restart_daemon};
use crate::faults::storage::erase_disk;
use crate::faults::{draw_duration, inject_fault};
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::snapshots::FullSnapshot;
use crate::volume::{Device, WriteKind};

const VOLUME_SIZE: usize = 24 << 20;
/// How long each restore is awaited.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const STREAM_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
enum Victim {
    Target,
    Delta,
    StaleReplica,
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Kill,
    Terminate,
    Freeze,
    Isolate,
    CorruptBlocks,
    EraseDisk,
}

/// Two replicas are retired and miss an overwrite. The third is killed, and the two return. Faults then
/// hit the members of the restore, up to four times, and the third replica returns at a random time.
pub async fn check_serving_restore(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let (last_node, retired_nodes) = (nodes[0], &nodes[1..3]);
    let block_size = if rng.random_bool(0.3) { 512 } else { 4096 };
    let options = json!({"replica_nodes": list_names(&nodes[..3]), "size": VOLUME_SIZE, "logical_block_size": block_size});
    let devices = load.create_volume(api, options).await?;
    if fixture.is_upgraded() {
        fixture.features.apply_demotion(api, &devices[0].volume).await?;
    }
    let has_snapshots = fixture.features.snapshots && fixture.is_upgraded() && block_size == 4096;
    let mut snapshots = Vec::new();
    match has_snapshots {
        true => snapshots.push(FullSnapshot::create(api, &devices[0], "before-gap").await?),
        false => devices[0].write_all_blocks().await,
    }
    operator.retire_nodes(api, &list_names(retired_nodes)).await?;
    if has_snapshots {
        snapshots.push(FullSnapshot::create(api, &devices[0], "in-gap").await?);
    }
    overwrite_ranges(&devices[0], rng).await;
    load.start_workers(&devices);
    let record = api.get(&devices[0].volume.get_api_path()).await?;
    let delta =
        list_replica_nodes(&record, &["delta"]).pop().with_context(|| format!("no delta: {record}"))?;
    let (delta, delta_rate) =
        (cluster.get_node(delta)?, ["24mbit", "60mbit", "10gbit"][rng.random_range(0..3)]);

    kill_daemons(retired_nodes.iter().copied()).await?;
    let (is_finished, last_downtime) = (Cell::new(false), draw_duration(rng, 1500..16_000));
    let streams = join_all(
        (0..STREAM_COUNT)
            .map(|index| run_request_stream(&devices[index % 2], StdRng::from_rng(rng), &is_finished)),
    );
    let interrupt_restores = async {
        sleep(draw_duration(rng, 50..500)).await;
        start_daemons(retired_nodes.iter().copied())?;
        if rng.random_bool(0.8) {
            operator.remove_all_labels(api).await?;
        }
        let mut can_lose_data = true;
        for _ in 0..rng.random_range(2..=4) {
            sleep(draw_duration(rng, 0..1500)).await;
            let record = wait_for_restore(fixture, &devices[0]).await?;
            inject_faults(fixture, &record, &mut can_lose_data, rng).await?;
        }
        Ok(())
    };
    let run_faults = async {
        let result =
            tokio::try_join!(restart_daemon(last_node, Signal::KILL, last_downtime), interrupt_restores);
        let result = if result.is_ok() { operator.remove_all_labels(api).await } else { result.map(drop) };
        is_finished.set(true);
        result
    };
    // A slow delta makes the restore last for several faults.
    let run_faults = fixture.network.run_with_reply_limit(delta.number, delta_rate, run_faults);
    let (result, streams) = tokio::join!(run_faults, timeout(2 * RECOVERY_TIMEOUT, streams));
    result??;
    streams.context("the restored volume did not resume")?;
    fixture.check_recovery().await?;
    for snapshot in snapshots {
        snapshot.check_replicas(api, cluster).await?;
    }
    load.delete_volume(api, &devices).await
}

/// Overwrites most ranges, deallocates some and leaves the others, so that a read needs several sources.
pub async fn overwrite_ranges(device: &Device, rng: &mut StdRng) {
    let (block_count, mut start) = (device.volume.get_block_count(), 0);
    while start < block_count {
        let end = block_count.min(start + rng.random_range(1..=(512 << 10) / device.volume.block_size));
        match rng.random_range(0..8) {
            0 => {}
            1 => device.write_blocks(start..end, WriteKind::Deallocation).await,
            _ => device.write_blocks(start..end, WriteKind::Data).await,
        }
        start = end;
    }
}

/// Reads, writes and deallocates unaligned ranges of the whole volume, and reads each changed range with its neighbours.
async fn run_request_stream(device: &Device, mut rng: StdRng, is_finished: &Cell<bool>) {
    let block_count = device.volume.get_block_count();
    while !is_finished.get() {
        let start = rng.random_range(8..block_count - 32);
        let end = start + rng.random_range(1..=20);
        let kinds = [WriteKind::Data, WriteKind::Deallocation, WriteKind::Zeroes];
        if let Some(&kind) = kinds.get(rng.random_range(0..5)) {
            device.write_blocks(start..end, kind).await;
        }
        device.read_blocks(start - 8..end + 8).await;
        sleep(Duration::from_millis(2)).await;
    }
}

/// Returns the volume once its target serves without an in-sync replica. Other faults can prevent that, and a
/// restore can end between two polls, so it also returns after `STEP_TIMEOUT` or once the volume serves otherwise.
async fn wait_for_restore(fixture: &Fixture, device: &Device) -> Result<Value> {
    let start = Instant::now();
    loop {
        let record = fixture.api.get(&device.volume.get_api_path()).await?;
        let is_serving = record["health"] != "unavailable";
        let is_restoring = is_serving && list_replica_nodes(&record, &["in-sync"]).is_empty();
        let has_ended = is_serving && fixture.load.has_written_since(&device.volume.name, start);
        if is_restoring || has_ended || start.elapsed() > STEP_TIMEOUT {
            report::add_count("restores.faults_while_serving", u64::from(is_restoring));
            report::add_count("restores.faults_at_other_times", u64::from(!is_restoring));
            report::log(format!(
                "restore: {} {} {}",
                record["target_node"], record["replicas"], record["message"]
            ));
            return Ok(record);
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// Hits one or two participants of the restore or the fill of `record` at once, and sometimes adds one of the run's faults.
pub async fn inject_faults(
    fixture: &Fixture,
    record: &Value,
    can_lose_data: &mut bool,
    rng: &mut StdRng,
) -> Result<()> {
    use {Action::*, Victim::*};
    let mut injections = Vec::new();
    for _ in 0..rng.random_range(1..=2) {
        let victim = [Target, Target, Delta, Delta, StaleReplica, Leader][rng.random_range(0..6)];
        let node_name = match victim {
            Target => Some(get_text(&record["target_node"])),
            Delta => list_replica_nodes(record, &["delta"]).choose(rng).copied(),
            StaleReplica => list_replica_nodes(record, &["stale", "syncing"]).choose(rng).copied(),
            Leader => None,
        };
        let daemon = match node_name {
            Some(name) => fixture.cluster.get_node(name)?,
            None => &fixture.cluster.controllers[fixture.api.get_leader_index()],
        };
        // A restore that has ended has no delta.
        let victim = if node_name.is_some() { victim } else { Leader };
        let actions = [Kill, Kill, Terminate, Freeze, Isolate, CorruptBlocks, EraseDisk];
        let action = actions[rng.random_range(0..if *can_lose_data && node_name.is_some() { 7 } else { 5 })];
        *can_lose_data &= !matches!(action, CorruptBlocks | EraseDisk);
        report::log(format!("restore fault: {action:?} {victim:?} {}", daemon.name));
        report::add_count(&format!("restores.{action:?}.{victim:?}"), 1);
        injections.push(apply_action(fixture, action, daemon, StdRng::from_rng(rng)));
    }
    let other_fault = fixture.faults.choose(rng).filter(|fault| !fault.loses_data() && rng.random_bool(0.3));
    let other_injection = other_fault.map(|&fault| inject_fault(fixture, fault, StdRng::from_rng(rng)));
    tokio::try_join!(try_join_all(injections), try_join_all(other_injection)).map(drop)
}

async fn apply_action(fixture: &Fixture, action: Action, daemon: &Daemon, mut rng: StdRng) -> Result<()> {
    let range_ms = if rng.random_bool(0.5) { 10..300 } else { 300..3000 };
    let duration = draw_duration(&mut rng, range_ms);
    match action {
        Action::Kill => restart_daemon(daemon, Signal::KILL, duration).await,
        Action::Terminate => restart_daemon(daemon, Signal::TERM, duration).await,
        Action::Freeze => freeze_daemon(daemon, duration).await,
        Action::Isolate => isolate_side(fixture, &[daemon.number], duration).await,
        Action::CorruptBlocks => corrupt_replicas(daemon, &daemon.disk, false, duration, &mut rng).await,
        Action::EraseDisk => erase_disk(daemon, &daemon.disk, duration).await,
    }
}
