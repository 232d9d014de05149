//! The promises about drains, retirement, blockers, `ok-to-stop` and evacuation.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::MAX_PLANNED_PAUSE;
use crate::api::{get_items, get_text, list_replica_nodes};
use crate::daemon::{freeze_daemons, kill_daemons, list_names, start_daemons, thaw_daemons};
use crate::operator::LabelKind;
use crate::report;
use crate::scenario::Fixture;

/// Kills `nodes`, and requires every volume to serve within `timeout` before they return.
async fn check_service_without(
    fixture: &Fixture,
    nodes: &[String],
    timeout: Duration,
    promise: &str,
) -> Result<()> {
    let daemons = nodes.iter().map(|name| fixture.cluster.get_node(name)).collect::<Result<Vec<_>>>()?;
    kill_daemons(daemons.clone()).await?;
    // Readers and writers are separate workers, and a second round follows any late failover.
    for _ in 0..2 {
        if let Err(error) = fixture.load.wait_for_progress(timeout).await {
            report::add_violation(promise, format!("without {nodes:?}: {error}"));
        }
        sleep(Duration::from_millis(500)).await;
    }
    start_daemons(daemons)
}

/// Reports targets on drained nodes, and required replicas on retired nodes.
async fn check_nodes_unused(fixture: &Fixture, nodes: &[String], is_retired: bool) -> Result<()> {
    let is_listed = |name: &str| nodes.iter().any(|node| name == node);
    for volume in fixture.api.list("/v1/volumes").await? {
        let mut required_nodes = list_replica_nodes(&volume, &["in-sync", "delta"]).into_iter();
        if volume["target_node"].as_str().is_some_and(is_listed)
            || is_retired && required_nodes.any(is_listed)
        {
            report::add_violation(
                "drain-state",
                format!("the drain of {nodes:?} is complete, but they serve {volume}"),
            );
        }
    }
    Ok(())
}

pub async fn check_retirement(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, operator, .. } = fixture;
    let nodes = &list_names(&fixture.cluster.shuffle_nodes(rng)[..rng.random_range(1..=3)]);
    let overlapping_label = operator.add_label(api, nodes, LabelKind::Drain).await?;
    operator.add_label(api, nodes, LabelKind::Retire).await?;
    operator.remove_label(api, &overlapping_label).await?;
    api.require(json!({"condition": "nodes-drained", "nodes": nodes, "retire": true})).await?;
    check_nodes_unused(fixture, nodes, true).await?;
    let answer = api.post("/v1/ok-to-stop", json!({"nodes": nodes})).await?;
    ensure!(answer["ok"] == true, "{nodes:?} are retired, but ok-to-stop answered {answer}");
    // With the controllers frozen, a volume that still needs a retired node cannot recover.
    let controllers = &fixture.cluster.controllers;
    freeze_daemons(controllers).await?;
    check_service_without(fixture, nodes, MAX_PLANNED_PAUSE, "retired").await?;
    thaw_daemons(controllers)
}

/// With every other node cordoned, the drain must name each volume whose target cannot leave.
pub async fn check_blockers(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, operator, .. } = fixture;
    let volumes = api.list("/v1/volumes").await?;
    let nodes = &[get_text(&volumes[rng.random_range(0..volumes.len())]["target_node"]).to_owned()];
    let other_nodes: Vec<_> =
        fixture.load.node_names.iter().filter(|name| !nodes.contains(name)).cloned().collect();
    let cordon_label = operator.add_label(api, &other_nodes, LabelKind::Cordon).await?;
    operator.add_label(api, nodes, LabelKind::Drain).await?;
    let deadline = Instant::now() + Duration::from_secs(15);
    loop {
        let volumes = api.list(&format!("/v1/volumes?target_node={}", nodes[0])).await?;
        let drains = api.post("/v1/drain-status", json!({"nodes": nodes})).await?;
        let blockers = get_items(&drains[0]["blockers"]);
        if volumes.iter().all(|volume| blockers.iter().any(|blocker| blocker["volume"] == volume["name"])) {
            report::add_count("named_blockers", volumes.len() as u64);
            break;
        }
        ensure!(
            Instant::now() < deadline,
            "{} targets remain on {nodes:?}, but the drain is {drains}",
            volumes.len()
        );
        sleep(Duration::from_millis(200)).await;
    }
    operator.remove_label(api, &cordon_label).await?;
    api.require(json!({"condition": "nodes-drained", "nodes": nodes, "retire": false})).await?;
    check_nodes_unused(fixture, nodes, false).await
}

/// Kills the largest set of nodes that `ok-to-stop` approves, out of a random order.
pub async fn check_ok_to_stop(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let mut candidates = fixture.load.node_names.clone();
    candidates.shuffle(rng);
    let mut nodes = Vec::new();
    for candidate in candidates {
        nodes.push(candidate);
        if fixture.api.post("/v1/ok-to-stop", json!({"nodes": nodes})).await?["ok"] != true {
            nodes.pop();
        }
    }
    ensure!(!nodes.is_empty(), "ok-to-stop refuses every node of a healthy cluster");
    check_service_without(fixture, &nodes, Duration::from_secs(30), "ok-to-stop").await
}

/// An evacuated node is deleted, and every volume must be healthy without it. It then joins as a new
/// node and gets its volumes back.
pub async fn check_evacuation(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, .. } = fixture;
    let node = cluster.shuffle_nodes(rng)[0];
    let volumes_path = format!("/v1/volumes?node={}", node.name);
    let volumes = api.list(&volumes_path).await?;
    api.post("/v1/evacuate", json!({"nodes": [node.name]})).await?;
    api.require(json!({"condition": "nodes-evacuated", "nodes": [node.name]})).await?;
    kill_daemons([node]).await?;
    for disk in node.list_disks() {
        disk.erase_data().await?;
    }
    for volume in api.list("/v1/volumes").await? {
        let mut holders = list_replica_nodes(&volume, &["in-sync"]);
        holders.retain(|&holder| holder != node.name);
        if Some(holders.len() as u64) < volume["replica_count"].as_u64() {
            report::add_violation("evacuation", format!("{} is evacuated, but left {volume}", node.name));
        }
    }
    let node_path = format!("/v1/nodes/{}", node.name);
    api.poll(&node_path, "an offline node", |node| node["online"] == false).await?;
    api.delete(&node_path).await?;
    node.start()?;
    api.poll("/v1/cluster", "all nodes online", |summary| {
        summary["online_node_count"] == cluster.nodes.len()
    })
    .await?;
    for volume in &volumes {
        let path = format!("/v1/volumes/{}/move", get_text(&volume["name"]));
        api.send(&path, Some(&json!({"to": node.name}))).await?;
    }
    api.require(json!({"condition": "moves-finished"})).await
}
