//! A volume has one host, and a rollout has one runner.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::retry_until_ok;
use super::rollout::{WAVE_SIZE, get_rollout_label, list_nodes_in_phase, run_rollout};
use crate::api::get_items;
use crate::daemon::{kill_daemons, start_daemons};
use crate::faults::process::restart_daemon;
use crate::load::{INITIAL_BLOCK_COUNT, get_host_nqn};
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::volume::{Device, Volume};

/// Above the time in which a new leader takes over.
const CLAIM_TIMEOUT_MS: u64 = 10_000;
/// Above the 3 s for which a rollout keeps any node retired that has restarted during its command.
const UNRESOLVED_OBSERVATION_DURATION: Duration = Duration::from_secs(4);

async fn expect_conflict(fixture: &Fixture, path: &str, request: Value) -> Result<()> {
    let response = fixture.api.send(path, Some(&request)).await?;
    ensure!(response.status == 409, "{path} {request} answered {}: {}", response.status, response.body);
    Ok(())
}

async fn restart_controllers(fixture: &Fixture) -> Result<()> {
    kill_daemons(&fixture.cluster.controllers).await?;
    start_daemons(&fixture.cluster.controllers)
}

/// No call gives a volume in use a second host. After a detach, one of two concurrent attaches succeeds,
/// and that host reads what the first one wrote.
pub async fn check_second_host(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, load, .. } = fixture;
    let name = format!("exclusive-{}", rng.random::<u32>());
    let build_specification = |host_indexes: &[usize]| {
        let hosts = Vec::from_iter(host_indexes.iter().copied().map(get_host_nqn));
        json!({"name": name, "size": INITIAL_BLOCK_COUNT * 4096, "hosts": hosts})
    };
    let build_request = |host_index| json!({"host_nqn": get_host_nqn(host_index)});
    let record = api.post("/v1/volumes", build_specification(&[0])).await?;
    let volume = Volume::new(&record, 0)?;
    let (path, first_device) = (volume.get_api_path(), Device::new(&volume, &record, &load.hosts[0])?);
    load.start_workers(std::slice::from_ref(&first_device));
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    if rng.random_bool(0.5) {
        restart_controllers(fixture).await?;
    }
    let attach_path = format!("{path}/attach");
    expect_conflict(fixture, &attach_path, build_request(1)).await?;
    for host_indexes in [&[1][..], &[0, 1]] {
        let request = json!({"volumes": [build_specification(host_indexes)]});
        let response = api.send("/v1/apply", Some(&request)).await?;
        ensure!((400..500).contains(&response.status), "{request} was applied: {}", response.body);
    }
    let record = api.get(&path).await?;
    ensure!(get_items(&record["attachments"]).len() == 1, "a refused host is attached: {record}");
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;

    load.stop_workers(&volume).await?;
    first_device.host.expect_removal(first_device.nsid);
    api.post(&format!("{path}/detach"), build_request(0)).await?;
    let requests = [build_request(1), build_request(2)];
    let (first, second) = tokio::try_join!(
        api.send(&attach_path, Some(&requests[0])),
        api.send(&attach_path, Some(&requests[1]))
    )?;
    let (host_index, record) = match (first.status, second.status) {
        (200, 409) => (1, first.body),
        (409, 200) => (2, second.body),
        statuses => anyhow::bail!("two concurrent attaches of {name} answered {statuses:?}"),
    };
    let devices = [Device::new(&volume, &record, &load.hosts[host_index])?];
    timeout(RECOVERY_TIMEOUT, devices[0].read_all_blocks()).await.context("the next host cannot read")?;
    load.start_workers(&devices);
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await
}

/// A runner starts one command and falls silent. A second runner is refused until the claim expires, and
/// then may not repeat that command. The first one may start no other. Only `release` resolves the start.
pub async fn check_second_runner(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let identifier = rng.random();
    let label = get_rollout_label(identifier);
    let (path, actions_path) = (format!("/v1/rollouts/{label}"), format!("/v1/rollouts/{label}/actions"));
    let build_claim = |runner: &str| {
        let runner = json!({"id": runner, "description": "audit", "timeout_ms": CLAIM_TIMEOUT_MS});
        json!({"label": label, "wave_size": WAVE_SIZE, "nodes": load.node_names, "runner": runner})
    };
    let build_start = |runner: Option<&str>, node: &str| json!({"action": "command-started", "node": node, "runner": runner});
    let rollout = retry_until_ok(async || {
        api.post("/v1/rollouts", build_claim("first")).await?;
        let rollout = api.get(&path).await?;
        ensure!(list_nodes_in_phase(&rollout, "ready").len() == WAVE_SIZE, "no retired wave: {rollout}");
        Ok(rollout)
    })
    .await?;
    let wave = list_nodes_in_phase(&rollout, "ready");
    api.post(&actions_path, build_start(Some("first"), wave[0])).await?;
    if rng.random_bool(0.5) {
        restart_controllers(fixture).await?;
    }
    expect_conflict(fixture, "/v1/rollouts", build_claim(&label)).await?;
    for runner in [Some(&*label), None] {
        expect_conflict(fixture, &actions_path, build_start(runner, wave[1])).await?;
    }

    // `run_rollout` uses the label as the identifier of its runner.
    retry_until_ok(async || api.post("/v1/rollouts", build_claim(&label)).await).await?;
    expect_conflict(fixture, &actions_path, build_start(Some(&label), wave[0])).await?;
    expect_conflict(fixture, &actions_path, build_start(Some("first"), wave[1])).await?;
    let rollout = api.get(&path).await?;
    ensure!(list_nodes_in_phase(&rollout, "unresolved") == wave[..1], "no unresolved start: {rollout}");
    // Neither a crash nor a reboot shows that the first runner's command has succeeded.
    let node = cluster.get_node(wave[0])?;
    let node_path = format!("/v1/nodes/{}", node.name);
    let signal = if rng.random_bool(0.5) { Signal::KILL } else { Signal::TERM };
    let old_run_id = api.get(&node_path).await?["run_id"].clone();
    restart_daemon(node, signal, Duration::ZERO).await?;
    api.poll(&node_path, "a new run_id", |view| view["online"] == true && view["run_id"] != old_run_id)
        .await?;
    sleep(UNRESOLVED_OBSERVATION_DURATION).await;
    api.post("/v1/rollouts", build_claim(&label)).await?;
    expect_conflict(fixture, &actions_path, build_start(Some(&label), wave[0])).await?;
    let (rollout, view) = (api.get(&path).await?, api.get(&node_path).await?);
    ensure!(
        list_nodes_in_phase(&rollout, "unresolved") == wave[..1] && view["state"] == "retired",
        "a restart with {signal:?} resolved the start of {} or ended its retirement: {rollout} {view}",
        node.name
    );
    api.post(&actions_path, json!({"action": "release", "node": node.name})).await?;
    let started_at = node.started_at.get();
    run_rollout(fixture, &load.node_names, Signal::KILL, identifier).await?;
    ensure!(node.started_at.get() == started_at, "the second runner restarted {} again", node.name);
    Ok(())
}
