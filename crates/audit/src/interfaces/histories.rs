//! Writes that a recovery has given up never return, and reachable ones are never given up.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::time::sleep;

use super::hosts::{LOOPBACK, start_multipath_host};
use super::local_cluster::{HOST_NQN, LocalCluster, list_field, wait_until};
use crate::api::{get_items, list_replica_nodes};
use crate::volume::{Device, Volume, WriteKind};

const VOLUME_PATH: &str = "/v1/volumes/db";
/// Above the 2 s after a target's report of an unreachable node in which a closed stream of that node drops its replica.
const UNREACHABLE_REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// Shell functions that act on the named daemons.
const FUNCTIONS: &str = r#"
    kill_daemons() { voldrain cluster kill --dir cluster "$@"; }
    start_daemons() { voldrain cluster start --dir cluster "$@"; }
    save_disks() { for name; do cp --archive "cluster/$name/data" "saved-$name"; done; }
    erase_disks() { for name; do rm -rf "cluster/$name/data"; done; }
    restore_disks() { erase_disks "$@"; for name; do mv "saved-$name" "cluster/$name/data"; done; }
"#;

async fn run_script(cluster: &LocalCluster, script: &str) -> Result<()> {
    cluster.run(&format!("{FUNCTIONS}{script}")).await.map(drop)
}

/// Starts the cluster, and returns a fully written volume on its first three nodes.
async fn start_with_volume(cluster: &mut LocalCluster, options: &str) -> Result<Device> {
    cluster.start_with_policy(options, "").await?;
    let nodes = ["node-0", "node-1", "node-2"];
    let request = json!({"name": "db", "size": "1MiB", "hosts": [HOST_NQN], "replica_nodes": nodes});
    let record = cluster.api.post("/v1/volumes", request).await?;
    let host = start_multipath_host(cluster, LOOPBACK).await?;
    let device = Device::new(&Volume::new(&record, 0)?, &record, &host)?;
    device.write_all_blocks().await;
    Ok(device)
}

/// Overwrites all blocks with payloads that are a violation if `device` ever reads them.
async fn write_abandoned_history(cluster: &LocalCluster, device: &Device) -> Result<()> {
    let volume = Volume::new(&cluster.api.get(VOLUME_PATH).await?, 0)?;
    Device { volume, ..device.clone() }.write_all_blocks().await;
    Ok(())
}

/// Reads all blocks with each replica as the target, and compares the replicas.
async fn check_all_replicas(cluster: &LocalCluster, device: &Device) -> Result<()> {
    cluster.run("voldrain wait --timeout 90s").await?;
    for node in list_replica_nodes(&cluster.api.get(VOLUME_PATH).await?, &["in-sync"]) {
        wait_until(async || cluster.run(&format!("voldrain move db --to {node}")).await).await?;
        device.read_all_blocks().await;
    }
    cluster.run("voldrain wait --timeout 90s; voldrain verify db").await.map(drop)
}

async fn expect_orphan(cluster: &LocalCluster, node: &str) -> Result<()> {
    wait_until(async || {
        let nodes = list_field(&cluster.query("get orphans").await?, "node");
        ensure!(get_items(&nodes).contains(&node.into()), "expected an orphan on {node}, got {nodes}");
        Ok(())
    })
    .await
}

/// A volume is recovered from a stale replica, and a disk with the writes that this gave up then returns.
pub async fn check_return_of_abandoned_disk(cluster: &mut LocalCluster) -> Result<()> {
    let device = start_with_volume(cluster, "--nodes 3").await?;
    run_script(cluster, "kill_daemons node-0").await?;
    write_abandoned_history(cluster, &device).await?;
    let recover_volume = "kill_daemons node-1 node-2; save_disks node-1; erase_disks node-1 node-2
        start_daemons node-0 node-1 node-2
        voldrain replace node node-1 --accept-data-loss
        voldrain replace node node-2 --accept-data-loss
        voldrain recover volume db --from-node node-0 --accept-data-loss";
    run_script(cluster, recover_volume).await?;
    device.write_blocks(0..8, WriteKind::Data).await;
    let return_disk = "voldrain wait --timeout 90s
        kill_daemons node-1; restore_disks node-1; start_daemons node-1
        voldrain replace node node-1
        voldrain wait node-1 --timeout 90s";
    run_script(cluster, return_disk).await?;
    check_all_replicas(cluster, &device).await?;
    expect_orphan(cluster, "node-1").await?;

    // Neither a suspected restore nor a rebuilt store may adopt or delete the orphan.
    let suspect_restore = "kill_daemons controller-0
        chmod 640 cluster/controller-0/data/store-*
        start_daemons controller-0";
    let rebuild_store = "kill_daemons controller-0; erase_disks controller-0; start_daemons controller-0
        until voldrain recover store --from-nodes; do sleep 0.2; done";
    for script in [suspect_restore, rebuild_store] {
        run_script(cluster, script).await?;
        check_all_replicas(cluster, &device).await?;
        expect_orphan(cluster, "node-1").await?;
    }
    Ok(())
}

/// Two of three disks go back to older copies. `recover volume` keeps the writes that the third one holds.
pub async fn check_recovery_beside_old_disks(cluster: &mut LocalCluster) -> Result<()> {
    let device = start_with_volume(cluster, "--nodes 3").await?;
    let copy_disks = "kill_daemons node-0 node-1 node-2; save_disks node-0 node-1
        start_daemons node-0 node-1 node-2
        voldrain wait --timeout 90s";
    run_script(cluster, copy_disks).await?;
    // node-2 must still be required after the next kill, or `--accept-data-loss` gives up its writes.
    sleep(UNREACHABLE_REPORT_LIFETIME).await;
    device.write_all_blocks().await;
    let restore_disks = "kill_daemons node-0 node-1 node-2; restore_disks node-0 node-1
        start_daemons node-0 node-1 node-2
        voldrain replace node node-0 --accept-data-loss
        voldrain replace node node-1 --accept-data-loss
        voldrain wait --timeout 5s || voldrain recover volume db --from-node node-0 --accept-data-loss";
    run_script(cluster, restore_disks).await?;
    check_all_replicas(cluster, &device).await
}

/// Nodes that lose their disks at each reboot do not retire while that would leave a write on one disk.
pub async fn check_ephemeral_disks(cluster: &mut LocalCluster) -> Result<()> {
    let device = start_with_volume(cluster, "--nodes 4 --node-setting ephemeral_disk=true").await?;
    cluster.expect_exit(3, "voldrain drain node-0 node-1 --label patch --retire --timeout 3s").await?;
    cluster.run("voldrain uncordon node-0 node-1 --label patch --wait").await?;
    let reboot_nodes = "for node in node-0 node-1 node-2; do
            voldrain drain $node --label patch --retire
            kill_daemons $node; erase_disks $node; start_daemons $node
            voldrain uncordon $node --label patch --wait
        done";
    run_script(cluster, reboot_nodes).await?;
    check_all_replicas(cluster, &device).await
}
