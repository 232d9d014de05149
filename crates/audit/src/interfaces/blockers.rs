//! Each blocker reason of docs/runbook.md is reported for its cause, and ends with its documented action.

use std::pin::pin;

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::select;

use super::hosts::{LOOPBACK, connect_host};
use super::local_cluster::{HOST_NQN, LocalCluster, expect_equal, list_field, wait_until};
use crate::api::{get_items, get_text};

/// Waits until `get drains` names a volume with `reason` and a message.
async fn wait_for_blocker(cluster: &LocalCluster, reason: &str) -> Result<()> {
    wait_until(async || {
        let drains = cluster.query("get drains").await?;
        let mut blockers = get_items(&drains).iter().flat_map(|drain| get_items(&drain["blockers"]));
        let is_named = blockers.any(|blocker| {
            blocker["reason"] == reason
                && get_text(&blocker["volume"]).starts_with("volume-")
                && !get_text(&blocker["message"]).is_empty()
        });
        ensure!(is_named, "no blocker is {reason}: {drains}");
        Ok(())
    })
    .await
}

pub async fn check_placement_blockers(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    cluster
        .create_volumes(1, json!({"replica_nodes": ["node-0", "node-1", "node-2"], "target_node": "node-0"}))
        .await?;
    cluster.run("voldrain cordon node-1 node-2 node-3 --label hold").await?;
    let drains = cluster.query_with_exit(3, "drain node-0 --label x --timeout 100ms").await?;
    expect_equal("the state at the timeout", list_field(&drains, "state"), json!(["draining"]))?;
    wait_for_blocker(cluster, "no-destination").await?;
    cluster.run("voldrain uncordon node-2 --label hold").await?;
    cluster.api.require(json!({"condition": "nodes-drained", "nodes": ["node-0"], "retire": false})).await?;

    cluster.run("voldrain drain node-0 node-1 --label x --retire --no-wait").await?;
    wait_for_blocker(cluster, "no-delta-node").await?;
    cluster
        .run("voldrain uncordon node-3 --label hold; voldrain drain node-0 node-1 --label x --retire")
        .await
        .map(drop)
}

pub async fn check_catch_up_blockers(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3").await?;
    // It takes no replica, and is the second node that saves each label.
    cluster.run("voldrain cordon node-2 --label empty").await?;
    cluster.create_volumes(1, json!({"replica_nodes": ["node-0"]})).await?;
    let drain_to_frozen_node = async |reason| {
        cluster
            .run("voldrain cluster freeze --dir cluster node-1; voldrain drain node-0 --label x --no-wait")
            .await?;
        cluster.run("voldrain uncordon node-1 --label hold").await?;
        wait_for_blocker(cluster, reason).await?;
        cluster.run("voldrain cluster thaw --dir cluster node-1; voldrain drain node-0 --label x").await?;
        cluster.run("voldrain uncordon node-0 --label x; voldrain delete volume volume-0").await
    };
    drain_to_frozen_node("waiting-for-copy").await?;

    let fields = json!({"replica_nodes": ["node-0", "node-1"], "target_node": "node-0", "min_copies": 1});
    cluster.create_volumes(1, fields).await?;
    cluster.run("voldrain drain node-1 --label hold --retire").await?;
    drain_to_frozen_node("waiting-for-resync").await.map(drop)
}

pub async fn check_host_blockers(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start_with_policy("--nodes 2", r#"heartbeat_timeout = "60s", prepare_timeout = "3s""#).await?;
    cluster.create_volumes(1, json!({"replicas": 2, "target_node": "node-0", "hosts": [HOST_NQN]})).await?;
    let wait_for_connections = async |count| {
        wait_until(async || {
            let hosts = cluster.query("get hosts").await?;
            expect_equal("the connection count", get_items(&hosts[0]["connected_nodes"]).len(), count)
        })
        .await
    };
    let _source_path = connect_host(cluster, "node-0", HOST_NQN, LOOPBACK).await?;
    wait_for_connections(1).await?;
    cluster.run("voldrain drain node-0 --label x --no-wait").await?;
    wait_for_blocker(cluster, "host-has-no-path").await?;

    // This host finds the namespace on its new path, and does not read that path's state.
    let destination_path = connect_host(cluster, "node-1", HOST_NQN, LOOPBACK).await?;
    wait_for_connections(2).await?;
    expect_equal("the namespace count", destination_path.list_namespaces().await?.len(), 1)?;
    wait_for_blocker(cluster, "destination-not-prepared").await?;
    cluster
        .run(&format!("voldrain detach volume-0 --host {HOST_NQN} --force; voldrain drain node-0 --label x"))
        .await
        .map(drop)
}

/// The destination's control stream passes a proxy that stops forwarding, while its replica stays in sync.
pub async fn check_silent_destination(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start_with_policy("--nodes 2", r#"heartbeat_timeout = "12s""#).await?;
    let controller = cluster.read_setting("controller-0", "node_listen")?;
    let listener = TcpListener::bind((LOOPBACK, 0)).await?;
    let proxy = listener.local_addr()?;
    cluster.run(&format!("sed -i s/{controller}/{proxy}/ cluster/node-1/config.toml")).await?;
    let forward = async {
        loop {
            let (mut node_stream, _) = listener.accept().await?;
            let _ = copy_bidirectional(&mut node_stream, &mut TcpStream::connect(&controller).await?).await;
        }
    };
    let mut forward = pin!(forward);
    let set_up = async {
        cluster.run("for verb in kill start; do voldrain cluster $verb --dir cluster node-1; done").await?;
        cluster.create_volumes(1, json!({"replicas": 2, "target_node": "node-0"})).await
    };
    select! { result = set_up => result?, result = &mut forward => return result }
    wait_until(async || {
        let plan = cluster.api.post("/v1/drain-plan", json!({"nodes": ["node-0"], "label": "x"})).await?;
        expect_equal(
            "the reasons",
            list_field(&plan["blockers"], "reason"),
            json!(["destination-not-responding"]),
        )
    })
    .await?;
    select! { result = cluster.run("voldrain drain node-0 --label x") => result.map(drop), result = forward => result }
}

/// A volume is unavailable once all its nodes are dead, although no target is left to report that.
pub async fn check_volume_without_nodes(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start_with_policy("--nodes 5", r#"mass_loss_timeout = "10m""#).await?;
    cluster
        .create_volumes(1, json!({"replica_nodes": ["node-0", "node-1", "node-2"], "target_node": "node-0"}))
        .await?;
    let signal_nodes = async |verb| {
        cluster.run(&format!("voldrain cluster {verb} --dir cluster node-0 node-1 node-2")).await
    };
    signal_nodes("freeze").await?;
    signal_nodes("kill").await?;
    wait_until(async || {
        let nodes = cluster.query("get nodes node-0 node-1 node-2").await?;
        expect_equal("`online`", list_field(&nodes, "online"), json!([false, false, false]))
    })
    .await?;
    expect_equal("the health", &cluster.api.get("/v1/volumes/volume-0").await?["health"], "unavailable")?;
    cluster.expect_exit(3, "voldrain wait --timeout 100ms").await?;
    cluster.run("voldrain drain node-0 --label x --no-wait").await?;
    wait_for_blocker(cluster, "volume-unavailable").await?;
    signal_nodes("start").await?;
    cluster.run("voldrain drain node-0 --label x; voldrain wait").await.map(drop)
}
