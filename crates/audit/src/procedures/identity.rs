//! An operator's mistakes with disks. Each wrong disk must be refused and named, and undoing the
//! mistake must be the only repair.

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::STALL_DURATION;
use super::rollout::{WAVE_SIZE, get_rollout_label, list_nodes_in_phase, run_rollout};
use crate::api::{get_items, get_text};
use crate::cluster::REPLICATION_PORT;
use crate::daemon::{Daemon, kill_daemons, list_names, start_daemons};
use crate::network::get_address;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::shell::run_command;

/// No other daemon has this number.
const CLONE_NUMBER: u8 = 10;

/// Waits until `process` is listed as refused for `reason`, and `status` names it.
async fn wait_for_refusal(fixture: &Fixture, process: &Daemon, reason: &str) -> Result<()> {
    let endpoint = format!("{}:{REPLICATION_PORT}", get_address(process.number));
    let is_refused = |node: &Value| {
        let mut refusals = get_items(&node["refused_disks"]).iter();
        refusals.any(|refusal| refusal["reason"] == reason && refusal["replication_endpoint"] == endpoint)
    };
    let expectation = format!("the {reason} disk at {endpoint} to be refused");
    fixture.api.poll(&format!("/v1/nodes/{}", process.name), &expectation, is_refused).await?;
    let warning = format!("{} at {endpoint}", process.name);
    let has_warning = |summary: &Value| summary["warnings"].to_string().contains(&warning);
    fixture.api.poll("/v1/cluster", &format!("a warning about {warning}"), has_warning).await?;
    report::add_count(&format!("refused_disks.{reason}"), 1);
    Ok(())
}

/// Starts a stopped node on an empty file system, as if its disk had not been mounted.
async fn start_without_disk(node: &Daemon) -> Result<()> {
    node.disk.hide_data().await?;
    node.start()
}

async fn restart_with_disk(node: &Daemon) -> Result<()> {
    node.stop(Signal::TERM).await?;
    node.disk.unmount().await?;
    node.start()
}

/// A node of the first wave boots without its disk. The rollout must fail before any later wave, and
/// complete once the disk is mounted.
pub async fn check_unmounted_disk_in_rollout(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let identifier = rng.random();
    let label = get_rollout_label(identifier);
    let path = format!("/v1/rollouts/{label}");
    api.post("/v1/rollouts", json!({"label": label, "wave_size": WAVE_SIZE, "nodes": load.node_names}))
        .await?;
    let is_ready = |rollout: &Value| list_nodes_in_phase(rollout, "ready").len() == WAVE_SIZE;
    let rollout = api.poll(&path, "a retired wave", is_ready).await?;
    let wave = list_nodes_in_phase(&rollout, "ready");
    let send_action = async |action: &str, node: &str| {
        api.post(&format!("{path}/actions"), json!({"action": action, "node": node})).await
    };
    for name in &wave {
        send_action("command-started", name).await?;
        cluster.get_node(name)?.stop(Signal::TERM).await?;
        send_action("command-succeeded", name).await?;
    }
    let node = cluster.get_node(wave[0])?;
    cluster.get_node(wave[1])?.start()?;
    start_without_disk(node).await?;
    wait_for_refusal(fixture, node, "empty").await?;
    api.poll(&path, "a failed rollout", |rollout| rollout["state"] == "failed").await?;
    timeout(RECOVERY_TIMEOUT, load.read_all_blocks()).await.context("a volume needs the refused node")?;
    let rollout = api.get(&path).await?;
    let pending_count = list_nodes_in_phase(&rollout, "pending").len();
    ensure!(pending_count == cluster.nodes.len() - WAVE_SIZE, "a later wave has started: {rollout}");
    restart_with_disk(node).await?;
    api.poll(&format!("/v1/nodes/{}", node.name), "an online node", |node| node["online"] == true).await?;
    run_rollout(fixture, &load.node_names, Signal::KILL, identifier).await
}

/// All nodes of a volume crash and boot without their disks, or with each other's. The volume must wait,
/// and `replace node` must refuse to give up its data.
pub async fn check_wrong_disks(fixture: &Fixture, are_swapped: bool, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let nodes = &cluster.shuffle_nodes(rng)[..rng.random_range(2..=3)];
    let devices = load.create_volume(api, json!({"replica_nodes": list_names(nodes)})).await?;
    devices[0].write_all_blocks().await;
    load.start_workers(&devices);
    kill_daemons(nodes.iter().copied()).await?;
    let is_old = |node: &Daemon| fixture.has_old_binary(node);
    let (mut running_nodes, mut upgrades) = (Vec::new(), Vec::new());
    for (&node, &owner) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        if are_swapped {
            node.start_on_disk(&owner.disk)?;
        } else {
            start_without_disk(node).await?;
        }
        // 0.2.0 exits on a disk of a newer release, and 0.3.0 is refused. Both must leave it intact.
        let version = &api.get(&format!("/v1/nodes/{}", node.name)).await?["software_version"];
        if are_swapped && version == "0.2.0" && !is_old(owner) {
            node.wait_for_exit().await?;
        } else {
            running_nodes.push(node);
        }
        if is_old(owner) {
            upgrades.push((owner, node.program.borrow().clone()));
        }
    }
    for node in &running_nodes {
        wait_for_refusal(fixture, node, if are_swapped { "foreign" } else { "empty" }).await?;
    }
    let mut read = std::pin::pin!(devices[1].read_all_blocks());
    ensure!(timeout(STALL_DURATION, &mut read).await.is_err(), "{} serves without its disks", devices[1]);
    for node in nodes {
        let response = api.send(&format!("/v1/nodes/{}/replace", node.name), Some(&json!({}))).await?;
        ensure!(response.status == 409, "replace node {} answered {}", node.name, response.body);
    }
    if are_swapped {
        kill_daemons(running_nodes).await?;
        // The changelog's remedy for a disk that the newer release has opened is to start that release.
        upgrades.into_iter().for_each(|(owner, program)| drop(owner.program.replace(program)));
        start_daemons(nodes.iter().copied())?;
    } else {
        for node in nodes {
            restart_with_disk(node).await?;
        }
    }
    timeout(RECOVERY_TIMEOUT, read).await.context("the volume did not resume on its own disks")?;
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await
}

/// A copy of a node's files starts at another address, before or after the original crashes. Only the
/// original has the later writes of a single-replica volume.
pub async fn check_cloned_disk(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let node = cluster.shuffle_nodes(rng)[0];
    let (is_copied_while_running, starts_beside_original) = (rng.random_bool(0.5), rng.random_bool(0.5));
    report::log(format!(
        "clone of {}: copied while running: {is_copied_while_running}, beside it: {starts_beside_original}",
        node.name
    ));
    let devices = load.create_volume(api, json!({"replica_nodes": [node.name]})).await?;
    load.start_workers(&devices);
    let clone = node.create_clone(CLONE_NUMBER, format!("/dev/shm/clone-{}", rng.random::<u32>())).await?;
    if is_copied_while_running {
        node.freeze().await?
    } else {
        node.stop(Signal::KILL).await?
    }
    run_command(&["cp", "--archive", &node.disk.get_data_directory(), &clone.disk.mount_point]).await?;
    if is_copied_while_running {
        node.thaw()?
    } else {
        node.start()?
    }
    timeout(RECOVERY_TIMEOUT, devices[0].write_all_blocks()).await.context("no write after the copy")?;

    if starts_beside_original {
        clone.start()?;
        wait_for_refusal(fixture, &clone, "cloned").await?;
    }
    node.stop(Signal::KILL).await?;
    if !starts_beside_original {
        clone.start()?;
    }
    let path = format!("/v1/nodes/{}", node.name);
    api.poll(&path, "an offline node", |node| node["online"] == false).await?;
    wait_for_refusal(fixture, &clone, "cloned").await?;
    node.start()?;
    fixture.check_recovery().await?;
    let endpoint = get_text(&api.get(&path).await?["replication_endpoint"]).to_owned();
    ensure!(endpoint.starts_with(&format!("{}:", get_address(node.number))), "the clone joined: {endpoint}");
    clone.stop(Signal::TERM).await?;
    clone.disk.unmount().await?;
    api.poll(&path, "no refused disk", |node| get_items(&node["refused_disks"]).is_empty()).await?;
    load.delete_volume(api, &devices).await
}
