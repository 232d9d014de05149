//! Rollouts, and the rolling upgrade of docs/runbook.md.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::check_pause;
use crate::api::{get_items, get_text};
use crate::daemon::Daemon;
use crate::faults::process::restart_daemon;
use crate::report;
use crate::scenario::Fixture;

const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(240);
pub const WAVE_SIZE: usize = 2;

pub fn get_rollout_label(identifier: u32) -> String {
    format!("rollout-{identifier}")
}

pub fn list_nodes_in_phase<'a>(rollout: &'a Value, phase: &str) -> Vec<&'a str> {
    let nodes = get_items(&rollout["nodes"]).iter().filter(|node| node["phase"] == phase);
    nodes.map(|node| get_text(&node["name"])).collect()
}

/// Drives a rollout through the API. Its command sends `signal` and then starts the daemon.
pub async fn run_rollout(fixture: &Fixture, nodes: &[String], signal: Signal, identifier: u32) -> Result<()> {
    let (api, label) = (&fixture.api, get_rollout_label(identifier));
    report::log(format!("start {label}"));
    // The claim outlasts the rollout, so it needs no renewal.
    let runner = json!({"id": label, "description": "audit", "timeout_ms": 2000 * ROLLOUT_TIMEOUT.as_secs()});
    let request = json!({"label": label, "wave_size": WAVE_SIZE, "nodes": nodes, "runner": runner});
    api.post("/v1/rollouts", request.clone()).await?;
    let (path, deadline) = (format!("/v1/rollouts/{label}"), Instant::now() + ROLLOUT_TIMEOUT);
    let send_action = async |action: &str, node: &str| {
        api.send(&format!("{path}/actions"), Some(&json!({"action": action, "node": node, "runner": label})))
            .await
    };
    loop {
        let rollout = api.get(&path).await?;
        if rollout["state"] == "completed" {
            report::add_count("rollouts", 1);
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the rollout did not complete in {ROLLOUT_TIMEOUT:?}: {rollout}");
        // An injected fault may stall a volume, after which the health gate holds for 5 minutes.
        if rollout["hold"]["reason"] == "pause" {
            report::add_count("accepted_pause_holds", 1);
            api.send(&format!("{path}/actions"), Some(&json!({"action": "accept"}))).await?;
        }
        // Only a disk that a fault has erased, restored or unmounted may stop it.
        if rollout["state"] == "failed" {
            let message = get_text(&rollout["message"]);
            let is_cause = |node: &Daemon| node.disk.may_be_refused.get() && message.contains(&node.name);
            ensure!(
                message.contains("disk") && fixture.cluster.nodes.iter().any(is_cause),
                "{label} failed: {message}"
            );
            let response = api.send("/v1/rollouts", Some(&request)).await?;
            report::log(format!(
                "run {label} again after {}: status {}",
                rollout["message"], response.status
            ));
        }
        let ready_nodes = ["ready", "executing"].map(|phase| list_nodes_in_phase(&rollout, phase)).concat();
        try_join_all(ready_nodes.into_iter().map(async |name| {
            if send_action("command-started", name).await?.status == 200 {
                restart_daemon(fixture.cluster.get_node(name)?, signal, Duration::from_millis(200)).await?;
                send_action("command-succeeded", name).await?;
            }
            anyhow::Ok(())
        }))
        .await?;
        sleep(Duration::from_millis(150)).await;
    }
}

/// Restarts the controllers on `binary` one at a time, the leader last.
pub async fn upgrade_controllers(fixture: &Fixture, binary: &Path) -> Result<()> {
    let controllers = &fixture.cluster.controllers;
    let first_index = fixture.api.get_leader_index() + 1;
    let restart_controllers = async {
        for controller in controllers.iter().cycle().skip(first_index).take(controllers.len()) {
            controller.program.replace(binary.to_owned());
            restart_daemon(controller, Signal::TERM, Duration::ZERO).await?;
            fixture.check_recovery().await?;
        }
        Ok(())
    };
    check_pause(fixture, "upgrade", restart_controllers).await
}

pub async fn upgrade_nodes(fixture: &Fixture, nodes: &[String], binary: &Path) -> Result<()> {
    for name in nodes {
        fixture.cluster.get_node(name)?.program.replace(binary.to_owned());
    }
    check_pause(fixture, "upgrade", run_rollout(fixture, nodes, Signal::TERM, rand::random())).await?;
    report::add_count("upgraded_nodes", nodes.len() as u64);
    fixture.check_recovery().await
}
