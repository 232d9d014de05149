//! Planned maintenance, and the promises about drains, retirement, `ok-to-stop` and blockers.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::api::{get_items, get_text};
use crate::faults::restart_daemon;
use crate::fencing::{check_acknowledgements, check_forced_detach};
use crate::operator::LabelKind;
use crate::report;
use crate::restore::check_store_restore;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};

const MAX_PLANNED_PAUSE: Duration = Duration::from_secs(5);
const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(240);

/// Runs one procedure without random faults. During a drain or a rollout, no request may take longer
/// than `MAX_PLANNED_PAUSE`.
pub async fn check_planned_procedure(
    fixture: &Fixture,
    procedure_index: u64,
    rng: &mut StdRng,
) -> Result<()> {
    let node_count = rng.random_range(1..=3);
    let nodes: Vec<_> = fixture.load.node_names.choose_multiple(rng, node_count).cloned().collect();
    fixture.load.take_max_latency();
    let name = match procedure_index % 7 {
        0 => check_retirement(fixture, &nodes).await.map(|()| "retirement")?,
        1 => check_blockers(fixture, rng).await.map(|()| "blockers")?,
        2 => run_rollout(fixture, rng.random()).await.map(|()| "rollout")?,
        3 => return check_ok_to_stop(fixture, rng).await,
        4 => return check_acknowledgements(fixture, rng).await,
        5 => return check_forced_detach(fixture, rng).await,
        _ => return check_store_restore(fixture, rng).await,
    };
    fixture.operator.remove_all_labels(&fixture.api).await?;
    ensure!(
        fixture.api.wait_until(json!({"condition": "volumes-healthy"}), RECOVERY_TIMEOUT).await?,
        "no catch-up after {name}"
    );
    fixture.load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    let (latency, volume) = fixture.load.take_max_latency();
    report::log(format!("planned {name}: the longest request took {latency:?} on {volume}"));
    report::add_count(&format!("planned.{name}"), 1);
    report::raise_maximum(&format!("planned_latency_ms.{name}"), latency.as_millis() as u64);
    if latency > MAX_PLANNED_PAUSE {
        report::add_violation(
            "planned-pause",
            format!("a request on {volume} took {latency:?} during a planned {name}"),
        );
    }
    Ok(())
}

/// Kills `nodes`, and requires every volume to serve within `timeout` before they return.
async fn check_service_without(
    fixture: &Fixture,
    nodes: &[String],
    timeout: Duration,
    promise: &str,
) -> Result<()> {
    let daemons = nodes.iter().map(|name| fixture.cluster.get_node(name)).collect::<Result<Vec<_>>>()?;
    try_join_all(daemons.iter().map(|daemon| daemon.stop(Signal::KILL))).await?;
    // Readers and writers are separate workers, and a second round follows any late failover.
    for _ in 0..2 {
        if let Err(error) = fixture.load.wait_for_progress(timeout).await {
            report::add_violation(promise, format!("without {nodes:?}: {error}"));
        }
        sleep(Duration::from_millis(500)).await;
    }
    daemons.iter().try_for_each(|daemon| daemon.start())
}

/// Reports targets on drained nodes, and required replicas on retired nodes.
async fn check_nodes_unused(fixture: &Fixture, nodes: &[String], is_retired: bool) -> Result<()> {
    let is_listed = |name: &Value| nodes.iter().any(|node| name == node);
    let is_required = |replica: &Value| {
        is_listed(&replica["node"]) && ["in-sync", "delta"].contains(&get_text(&replica["role"]))
    };
    for volume in fixture.api.list("/v1/volumes").await? {
        if is_listed(&volume["target_node"])
            || is_retired && get_items(&volume["replicas"]).iter().any(is_required)
        {
            report::add_violation(
                "drain-state",
                format!("the drain of {nodes:?} is complete, but they serve {volume}"),
            );
        }
    }
    Ok(())
}

async fn check_retirement(fixture: &Fixture, nodes: &[String]) -> Result<()> {
    let Fixture { api, operator, .. } = fixture;
    let overlapping_label = operator.add_label(api, nodes, LabelKind::Drain).await?;
    operator.add_label(api, nodes, LabelKind::Retire).await?;
    operator.remove_label(api, &overlapping_label).await?;
    let condition = json!({"condition": "nodes-drained", "nodes": nodes, "retire": true});
    ensure!(
        api.wait_until(condition, RECOVERY_TIMEOUT).await?,
        "{nodes:?} did not retire: {}",
        api.get("/v1/drains").await?
    );
    check_nodes_unused(fixture, nodes, true).await?;
    let answer = api.post("/v1/ok-to-stop", json!({"nodes": nodes})).await?;
    ensure!(answer["ok"] == true, "{nodes:?} are retired, but ok-to-stop answered {answer}");
    // With the controllers frozen, a volume that still needs a retired node cannot recover.
    let controllers = &fixture.cluster.controllers;
    try_join_all(controllers.iter().map(|controller| controller.freeze())).await?;
    check_service_without(fixture, nodes, MAX_PLANNED_PAUSE, "retired").await?;
    controllers.iter().try_for_each(|controller| controller.send_signal(Signal::CONT))
}

/// With every other node cordoned, the drain must name each volume whose target cannot leave.
async fn check_blockers(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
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
    let condition = json!({"condition": "nodes-drained", "nodes": nodes, "retire": false});
    ensure!(
        api.wait_until(condition, RECOVERY_TIMEOUT).await?,
        "{nodes:?} stay blocked: {}",
        api.get("/v1/drains").await?
    );
    check_nodes_unused(fixture, nodes, false).await
}

/// Kills the largest set of nodes that `ok-to-stop` approves, out of a random order.
async fn check_ok_to_stop(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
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
    report::add_count("planned.ok-to-stop", 1);
    check_service_without(fixture, &nodes, Duration::from_secs(30), "ok-to-stop").await
}

/// Drives a rollout over all nodes through the API. Its command kills and starts the daemon.
pub async fn run_rollout(fixture: &Fixture, identifier: u32) -> Result<()> {
    let (api, label) = (&fixture.api, format!("rollout-{identifier}"));
    report::log(format!("start {label}"));
    api.post("/v1/rollouts", json!({"label": label, "wave_size": 2})).await?;
    let (path, deadline) = (format!("/v1/rollouts/{label}"), Instant::now() + ROLLOUT_TIMEOUT);
    let send_action = async |action: &str, node: &str| {
        api.send(&format!("{path}/actions"), Some(&json!({"action": action, "node": node}))).await
    };
    loop {
        let rollout = api.get(&path).await?;
        if rollout["state"] == "completed" {
            report::add_count("rollouts", 1);
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the rollout did not complete in {ROLLOUT_TIMEOUT:?}: {rollout}");
        let ready_nodes = get_items(&rollout["nodes"])
            .iter()
            .filter(|node| node["phase"] == "ready" || node["phase"] == "executing");
        try_join_all(ready_nodes.map(async |node| {
            let name = get_text(&node["name"]);
            if send_action("command-started", name).await?.status == 200 {
                restart_daemon(fixture.cluster.get_node(name)?, Signal::KILL, Duration::from_millis(200))
                    .await?;
                send_action("command-succeeded", name).await?;
            }
            anyhow::Ok(())
        }))
        .await?;
        sleep(Duration::from_millis(150)).await;
    }
}
