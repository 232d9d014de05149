//! On how many disks an acknowledged write is, and that it survives the loss of one of them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::json;
use tokio::fs;
use tokio::time::{Instant, sleep, timeout};

use crate::api::{get_text, list_replica_nodes};
use crate::daemon::{Daemon, freeze_daemons, kill_daemons, list_names, start_daemons, thaw_daemons};
use crate::faults::draw_duration;
use crate::faults::storage::{WRITE_AND_SYNC_CALLS, run_with_injection};
use crate::payload::find_blocks;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT, run_fault_episode};
use crate::volume::WriteKind;

/// The default of a replicated volume.
const MIN_COPIES: usize = 2;

/// Without a controller I/O continues, but no replica can be dropped. So while a node is frozen, or its
/// disk stalls or fails, no volume with an in-sync replica on it may acknowledge a write.
pub async fn check_acknowledgements(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let volumes = api.list("/v1/volumes").await?;
    kill_daemons(&cluster.controllers).await?;
    sleep(Duration::from_secs(1)).await;
    load.wait_for_progress(RECOVERY_TIMEOUT).await.context("I/O stopped without a controller")?;

    let node = cluster.shuffle_nodes(rng)[0];
    let action = ["error=EIO", "delay_enter=10s"].get(rng.random_range(0..3));
    let action = action.filter(|_| fixture.can_inject_disk_errors);
    let check_no_write = async {
        let start = Instant::now();
        sleep(draw_duration(rng, 1000..6000)).await;
        for volume in &volumes {
            if list_replica_nodes(volume, &["in-sync"]).contains(&&*node.name)
                && load.has_written_since(get_text(&volume["name"]), start)
            {
                let state = action.unwrap_or(&"SIGSTOP");
                let message = format!("a write was acknowledged during {state} on {}: {volume}", node.name);
                report::add_violation("early-acknowledgement", message);
            }
        }
    };
    if let Some(action) = action {
        run_with_injection(node, WRITE_AND_SYNC_CALLS, action, check_no_write).await?;
        kill_daemons([node]).await?;
        node.start()?;
    } else {
        node.freeze().await?;
        check_no_write.await;
        node.thaw()?;
    }
    start_daemons(&cluster.controllers)
}

/// All but one replica of a volume are killed, with or without a retirement, and sometimes every other
/// node too. All nodes are frozen right after a later acknowledgement, and their files are searched for
/// each acknowledged block.
pub async fn check_degraded_copies(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let replica_count = [2, 3, 3, 5][rng.random_range(0..4)];
    let is_retired = rng.random_bool(0.3) && replica_count <= 3;
    let has_delta_node = is_retired || rng.random_bool(0.75);
    let killed_nodes = &nodes[1..if has_delta_node { replica_count } else { nodes.len() }];
    let devices =
        load.create_volume(api, json!({"replica_nodes": list_names(&nodes[..replica_count])})).await?;
    let device = &devices[1];

    let (acknowledged_count, is_degraded) = (Cell::new(0), Cell::new(false));
    let final_write_count = rng.random_range(1..20);
    let write_blocks = async {
        let mut remaining_count = final_write_count;
        while remaining_count > 0 {
            let block_index = acknowledged_count.get();
            ensure!(block_index < device.volume.get_block_count(), "the nodes did not stop in time");
            sleep(Duration::from_millis(10)).await;
            remaining_count -= u32::from(is_degraded.get());
            device.write_blocks(block_index..block_index + 1, WriteKind::Data).await;
            acknowledged_count.set(block_index + 1);
        }
        Ok(())
    };
    let degrade = async {
        if is_retired {
            operator.retire_nodes(api, &list_names(killed_nodes)).await?;
        }
        for &node in killed_nodes {
            sleep(draw_duration(rng, 0..300)).await;
            kill_daemons([node]).await?;
        }
        is_degraded.set(true);
        anyhow::Ok(())
    };
    // The volume may stall here, for example if its target's node was killed before it dropped a replica.
    let mut write_blocks = std::pin::pin!(write_blocks);
    let (degrade_result, write_result) =
        tokio::join!(degrade, timeout(Duration::from_secs(6), &mut write_blocks));
    degrade_result?;
    freeze_daemons(&cluster.nodes).await?;
    check_copy_counts(&find_block_holders(&nodes, device.volume.tag, acknowledged_count.get()).await?);
    thaw_daemons(&cluster.nodes)?;
    start_daemons(killed_nodes.iter().copied())?;
    report::add_count("degraded_volumes.writing", u64::from(write_result.is_ok()));
    match write_result {
        Ok(result) => result?,
        Err(_) => timeout(RECOVERY_TIMEOUT, write_blocks).await.context("the volume did not resume")??,
    }
    timeout(RECOVERY_TIMEOUT, devices[0].read_all_blocks()).await.context("the volume did not resume")?;
    load.delete_volume(api, &devices).await
}

/// For each of the first `block_count` blocks of the volume with `tag`, returns the nodes whose files have it.
pub async fn find_block_holders<'a>(
    nodes: &[&'a Daemon],
    tag: u32,
    block_count: usize,
) -> Result<Vec<BTreeSet<&'a str>>> {
    let mut holders = vec![BTreeSet::new(); block_count];
    for node in nodes {
        for path in node.list_shard_files("") {
            for block_index in find_blocks(&fs::read(path).await?, tag).filter(|&index| index < block_count) {
                holders[block_index].insert(&*node.name);
            }
        }
    }
    report::add_count("blocks_found_on_disks", block_count as u64);
    Ok(holders)
}

/// Requires each block on `MIN_COPIES` disks.
pub fn check_copy_counts(holders: &[BTreeSet<&str>]) {
    if let Some(block_index) = holders.iter().position(|names| names.len() < MIN_COPIES) {
        let (names, block_count) = (&holders[block_index], holders.len());
        report::add_violation(
            "too-few-copies",
            format!("block {block_index} of {block_count} is only on {names:?}"),
        );
    }
}

/// Two replicas are retired and killed, so that new writes are on one full replica and one delta. One of
/// those two nodes is then killed too, and may return with an empty or an old disk.
pub async fn check_loss_beside_delta(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let retired_nodes = &nodes[1..3];
    let devices = load.create_volume(api, json!({"replica_nodes": list_names(&nodes[..3])})).await?;
    devices[0].write_all_blocks().await;
    load.start_workers(&devices);
    operator.retire_nodes(api, &list_names(retired_nodes)).await?;
    kill_daemons(retired_nodes.iter().copied()).await?;
    let record = api.get(&devices[0].volume.get_api_path()).await?;
    report::add_count("losses_beside_delta", u64::from(!list_replica_nodes(&record, &["delta"]).is_empty()));
    let mut holders = list_replica_nodes(&record, &["in-sync", "delta"]);
    ensure!(holders.len() >= MIN_COPIES, "too few required replicas remain: {record}");
    holders.shuffle(rng);
    let (lost_node, other_node) = (cluster.get_node(holders[0])?, cluster.get_node(holders[1])?);
    lost_node.freeze().await?;
    lost_node.disk.back_up_data().await?;
    lost_node.thaw()?;
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    sleep(draw_duration(rng, 200..1500)).await;

    let mut stopped_nodes = if rng.random_bool(0.4) { vec![lost_node, other_node] } else { vec![lost_node] };
    kill_daemons(stopped_nodes.clone()).await?;
    lost_node.disk.restore_data().await?;
    if rng.random_bool(0.5) {
        lost_node.disk.erase_data().await?;
    }
    stopped_nodes.extend(retired_nodes);
    stopped_nodes.shuffle(rng);
    for node in stopped_nodes {
        sleep(draw_duration(rng, 0..1500)).await;
        node.start()?;
    }
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await
}

/// A volume with one replica leaves a retired node by a copy, and survives faults that spare its disk.
pub async fn check_single_replica(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let node = cluster.shuffle_nodes(rng)[0];
    let devices = load.create_volume(api, json!({"replica_nodes": [node.name]})).await?;
    devices[0].write_all_blocks().await;
    load.start_workers(&devices);
    operator.retire_nodes(api, &list_names(&[node])).await?;
    kill_daemons([node]).await?;
    timeout(RECOVERY_TIMEOUT, load.read_all_blocks()).await.context("a volume needs a retired node")?;
    node.start()?;
    fixture.check_recovery().await?;
    let faults: Vec<_> = fixture.faults.iter().copied().filter(|fault| !fault.loses_data()).collect();
    if !faults.is_empty() {
        run_fault_episode(fixture, &faults, rng).await?;
        fixture.check_recovery().await?;
    }
    load.delete_volume(api, &devices).await
}
