//! P1 and P5 while a replica is demoted, and failures of the other replicas while it lags.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::prelude::*;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::copies::{check_copy_counts, find_block_holders};
use crate::api::{get_items, get_text, list_replica_nodes};
use crate::daemon::{Daemon, freeze_daemons, kill_daemons, list_names, thaw_daemons};
use crate::faults::draw_duration;
use crate::faults::process::freeze_daemon;
use crate::faults::storage::{WRITE_AND_SYNC_CALLS, run_with_injection};
use crate::operator::LabelKind;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::volume::{Device, WriteKind};

/// Below the second after which a stalled replica is dropped.
const MAX_STALL_DURATION: Duration = Duration::from_millis(600);
/// A busy machine can exhaust a node's demotions, or stall a second replica.
const MAX_ATTEMPT_COUNT: usize = 6;
const REQUIRED_ROLES: [&str; 2] = ["in-sync", "delta"];
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
pub enum LagCase {
    Plain,
    /// The follower may have a slow disk instead, and the target must also have moved, so that the new one has inherited the lag.
    MovedTarget,
    /// One of three replicas is retired, and a standing delta takes its writes.
    StandingDelta,
}

/// Repeats `stall_and_crash` until a replica has lacked an acknowledged write.
pub async fn check_lagging_replica(fixture: &Fixture, rng: &mut StdRng, case: LagCase) -> Result<()> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        if stall_and_crash(fixture, rng, case).await? {
            return Ok(());
        }
    }
    let action = if case == LagCase::MovedTarget { "target has moved" } else { "write was acknowledged" };
    anyhow::bail!("no {action} beside a stalled follower in {MAX_ATTEMPT_COUNT} attempts")
}

/// Returns once `is_satisfied`, or after `MAX_STALL_DURATION`.
async fn poll_until(mut is_satisfied: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + MAX_STALL_DURATION;
    while !is_satisfied().await && Instant::now() < deadline {
        sleep(Duration::from_millis(1)).await;
    }
}

/// A follower is frozen while a host writes consecutive blocks. All nodes are then frozen, and each replica that the
/// leader calls in sync must have every acknowledged block in its files. Then `crash_replicas` follows. Returns whether
/// the follower lacked a block.
async fn stall_and_crash(fixture: &Fixture, rng: &mut StdRng, case: LagCase) -> Result<bool> {
    let (moves_target, has_delta) = (case == LagCase::MovedTarget, case == LagCase::StandingDelta);
    let Fixture { api, cluster, load, .. } = fixture;
    let mut nodes = cluster.shuffle_nodes(rng);
    let replica_count = if has_delta { 3 } else { [3, 3, 3, 4][rng.random_range(0..4)] };
    let options = json!({"replica_nodes": list_names(&nodes[..replica_count]), "demotion": true});
    let devices = load.create_volume(api, options).await?;
    let path = devices[0].volume.get_api_path();
    api.require(json!({"condition": "volumes-healthy"})).await?;
    if has_delta {
        fixture.operator.retire_nodes(api, &list_names(&nodes[..1])).await?;
        let record = api
            .poll(&path, "a standing delta", |record| !list_replica_nodes(record, &["delta"]).is_empty())
            .await?;
        let members = list_replica_nodes(&record, &REQUIRED_ROLES);
        ensure!(members.len() == 3, "expected three required members beside a retired node: {record}");
        nodes.sort_by_key(|node| !members.contains(&&*node.name));
        nodes[..3].shuffle(rng);
        report::add_count("standing_deltas", 1);
    }
    let record = api.get(&path).await?;
    nodes[..replica_count].sort_by_key(|node| node.name != get_text(&record["target_node"]));
    let (mut replicas, follower) = (nodes[..replica_count].to_vec(), nodes[replica_count - 1]);

    let (acknowledged_count, is_finished) = (Cell::new(0), Cell::new(false));
    let write_blocks = async {
        while !is_finished.get() && acknowledged_count.get() < devices[0].volume.get_block_count() {
            let block_index = acknowledged_count.get();
            devices[0].write_blocks(block_index..block_index + 1, WriteKind::Data).await;
            acknowledged_count.set(block_index + 1);
        }
    };
    let has_slow_disk = moves_target && fixture.can_inject_disk_errors && rng.random();
    let action = format!("delay_enter={}", draw_duration(rng, 50..600).as_micros());
    let inject_faults = async {
        sleep(draw_duration(rng, 0..50)).await;
        if !has_slow_disk {
            follower.freeze().await?;
        }
        if moves_target {
            // The leader excludes a slow disk after about half a second.
            sleep(draw_duration(rng, 20..100)).await;
            api.post(&format!("{path}/move"), json!({"to": replicas[1].name})).await?;
            poll_until(async || {
                api.get(&path).await.is_ok_and(|record| record["target_node"] == *replicas[1].name)
            })
            .await;
            sleep(draw_duration(rng, 0..150)).await;
        } else {
            // Above 512, the target's window for the follower is full.
            let final_count = acknowledged_count.get() + [2, 10, 100, 600][rng.random_range(0..4)];
            poll_until(async || acknowledged_count.get() >= final_count).await;
        }
        is_finished.set(true);
        let block_count = acknowledged_count.get();
        freeze_daemons(cluster.nodes.iter().filter(|node| node.name != follower.name)).await?;
        let record = api.get(&path).await?;
        let holders = find_block_holders(&nodes, devices[0].volume.tag, block_count).await?;
        check_copy_counts(&holders);
        let lagging_nodes = record["lag"]["nodes"].as_array().cloned().unwrap_or_default();
        for name in list_replica_nodes(&record, &REQUIRED_ROLES) {
            if let Some(block_index) = holders.iter().position(|names| !names.contains(name))
                && !lagging_nodes.contains(&json!(name))
            {
                let message = format!("{name} lacks block {block_index} of {block_count}: {record}");
                report::add_violation("early-acknowledgement", message);
            }
        }
        let missed_count = holders.iter().filter(|names| !names.contains(&*follower.name)).count();
        report::log(format!("{} lacks {missed_count} blocks, and {lagging_nodes:?} lag", follower.name));
        let has_moved = record["target_node"] == *replicas[1].name;
        if has_moved {
            replicas.swap(0, 1);
        }
        let is_lagging = missed_count > 0 && lagging_nodes.contains(&json!(follower.name));
        report::add_count("lagging_replicas", u64::from(is_lagging));
        report::add_count("inherited_lags", u64::from(is_lagging && has_moved));
        report::raise_maximum("lagging_block_count", missed_count as u64);
        let is_recovered = Cell::new(false);
        let crash = async {
            let result = crash_replicas(fixture, &replicas, rng).await;
            is_recovered.set(true);
            result
        };
        tokio::join!(crash, read_last_blocks(&devices[1], block_count, &is_recovered)).0?;
        anyhow::Ok(is_lagging && (has_moved || !moves_target))
    };
    let inject_faults = async {
        match has_slow_disk {
            true => run_with_injection(follower, WRITE_AND_SYNC_CALLS, &action, inject_faults).await?,
            false => inject_faults.await,
        }
    };
    let (result, writer) = tokio::join!(inject_faults, timeout(2 * RECOVERY_TIMEOUT, write_blocks));
    let is_lagging = result?;
    writer.context("the volume did not resume")?;
    load.start_workers(&devices);
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await?;
    Ok(is_lagging)
}

/// One node stalls again and again, too briefly for a drop, while another retires. The retirement must complete, or
/// name a blocker for as long as it does not.
pub async fn check_drain_beside_stalls(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, operator, .. } = fixture;
    for volume in &load.volumes {
        api.post(&format!("{}/set", volume.get_api_path()), json!({"demotion": true})).await?;
    }
    let nodes = cluster.shuffle_nodes(rng);
    let (drained_nodes, is_finished) = (list_names(&nodes[1..2]), Cell::new(false));
    let (stall_duration, run_duration) = (draw_duration(rng, 20..400), draw_duration(rng, 5..60));
    let stall = async {
        while !is_finished.get() {
            freeze_daemon(nodes[0], stall_duration).await?;
            sleep(run_duration).await;
        }
        Ok(())
    };
    let drain = async {
        sleep(Duration::from_secs(1)).await;
        operator.add_label(api, &drained_nodes, LabelKind::Retire).await?;
        let (start, condition) =
            (Instant::now(), json!({"condition": "nodes-drained", "nodes": drained_nodes, "retire": true}));
        let is_complete = api.wait_until(condition, DRAIN_TIMEOUT).await?;
        let drains = api.post("/v1/drain-status", json!({"nodes": drained_nodes})).await?;
        is_finished.set(true);
        let elapsed = start.elapsed();
        report::log(format!(
            "stalls of {stall_duration:?} every {run_duration:?}: after {elapsed:?}, {drains}"
        ));
        report::raise_maximum("drain_beside_stalls_ms", elapsed.as_millis() as u64);
        ensure!(
            is_complete || drains[0]["state"] == "retired" || !get_items(&drains[0]["blockers"]).is_empty(),
            "the drain names no blocker after {DRAIN_TIMEOUT:?}: {drains}"
        );
        Ok(())
    };
    tokio::try_join!(stall, drain).map(drop)
}

/// Reads the newest of `block_count` blocks, which only the lagging replica lacks, as soon as any node serves them.
async fn read_last_blocks(device: &Device, block_count: usize, is_finished: &Cell<bool>) {
    let range = block_count.saturating_sub(16)..block_count.max(1);
    while !is_finished.get() && timeout(RECOVERY_TIMEOUT, device.read_blocks(range.clone())).await.is_ok() {
        sleep(Duration::from_millis(20)).await;
    }
}

/// Kills the target, which is the first of the frozen `replicas`, and some of the others and of the controllers. One
/// killed node may lose its disk. The last replica, which lags, runs again first, and the others up to 4 s later.
async fn crash_replicas(fixture: &Fixture, replicas: &[&Daemon], rng: &mut StdRng) -> Result<()> {
    let cluster = &fixture.cluster;
    let (&follower, other_replicas) = replicas.split_last().context("the volume has no replica")?;
    let mut late_nodes = other_replicas[..rng.random_range(1..=other_replicas.len())].to_vec();
    // A kill discards the missed writes that wait in the follower's socket.
    let mut early_daemons = Vec::from_iter(rng.random_bool(0.8).then_some(follower));
    early_daemons
        .extend(rng.random_bool(0.5).then_some(&cluster.controllers[fixture.api.get_leader_index()]));
    let killed_daemons = [&early_daemons[..], &late_nodes].concat();
    report::log(format!("{} lags, and {:?} crash", follower.name, list_names(&killed_daemons)));
    kill_daemons(killed_daemons.iter().copied()).await?;
    if fixture.can_cut_power {
        for disk in killed_daemons.iter().flat_map(|daemon| daemon.list_disks()) {
            disk.shut_down().await?;
            disk.remount().await?;
        }
        report::add_count("disks_without_power", killed_daemons.len() as u64);
    }
    late_nodes.shuffle(rng);
    if rng.random_bool(0.3) {
        late_nodes[0].disk.erase_data().await?;
    }
    thaw_daemons(&cluster.nodes)?;
    early_daemons.iter().try_for_each(|daemon| daemon.start())?;
    let restarts = late_nodes.iter().map(|node| {
        let downtime = draw_duration(rng, 500..4000);
        async move {
            sleep(downtime).await;
            node.start()
        }
    });
    try_join_all(restarts).await?;
    ensure!(!report::has_violations(), "the run ended at its first violation");
    Ok(())
}
