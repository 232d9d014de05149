//! The upgrade from release 0.1.0 in the middle of a wave, as CHANGELOG.md describes it.
//!
//! One load runs throughout, so every read after the upgrade is checked against the writes before it.

use std::fs;
use std::net::Ipv4Addr;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use super::local_cluster::{LocalCluster, RESTART_COMMAND, expect_equal, list_field};
use crate::api::{Api, get_items, get_text, list_replica_nodes};
use crate::load::Load;
use crate::operator::Operator;
use crate::procedures::{check_max_latency, list_nodes_in_phase};
use crate::recovery::check_recovery;
use crate::report;
use crate::scenario::RECOVERY_TIMEOUT;

const NODE_COUNT: usize = 6;
/// Half of the nodes, so that the wave holds two replicas of some volumes.
const WAVE_SIZE: usize = 3;

#[derive(clap::Args)]
pub struct UpgradeOptions {
    /// The executable of release 0.1.0
    old_binary: PathBuf,
    new_binary: PathBuf,
    /// A new directory for the cluster. It is kept, with the logs
    #[arg(long)]
    output_dir: PathBuf,
    #[arg(long, value_parser = ["embedded", "etcd"], default_value = "embedded")]
    store: String,
}

pub async fn check_upgrade(options: &UpgradeOptions) -> Result<()> {
    let directory = std::path::absolute(&options.output_dir)?;
    fs::create_dir(&directory).with_context(|| format!("cannot create {directory:?}"))?;
    let mut cluster = LocalCluster::new(directory.clone(), directory);
    let result = run_upgrade(&mut cluster, options).await;
    result.and(cluster.run("voldrain cluster down --dir cluster").await.map(drop))
}

fn install_binary(cluster: &LocalCluster, binary: &Path) -> Result<()> {
    let new_link = cluster.directory.join("voldrain.new");
    symlink(binary.canonicalize().with_context(|| format!("cannot find {binary:?}"))?, &new_link)?;
    Ok(fs::rename(new_link, cluster.directory.join("voldrain"))?)
}

/// The command appends each node to the file `label`.
fn build_rollout_command(label: &str, command: &str) -> String {
    format!(
        "exec voldrain rollout run --label {label} --wave-size {WAVE_SIZE} --timeout 10m \
         --exec 'echo {{node}} >>{label}; {command}'"
    )
}

async fn finish_rollout(cluster: &LocalCluster, load: &Load, label: &str) -> Result<()> {
    cluster.run(&build_rollout_command(label, RESTART_COMMAND)).await?;
    let expected: String = (0..NODE_COUNT).map(|index| format!("node-{index}\n")).collect();
    expect_equal("the restarted nodes", cluster.run(&format!("sort {label}")).await?, expected)?;
    report::add_count("rollouts", 1);
    check_recovery(&cluster.api, load, &Operator::default()).await
}

/// Returns what the upgrade must keep of each volume.
async fn summarize_volumes(api: &Api) -> Result<Value> {
    let volumes = api.list("/v1/volumes").await?.into();
    let fields = ["name", "uuid", "size_bytes", "replica_count", "min_copies", "logical_block_size"];
    Ok(fields.iter().map(|field| list_field(&volumes, field)).collect())
}

async fn run_upgrade(cluster: &mut LocalCluster, options: &UpgradeOptions) -> Result<()> {
    install_binary(cluster, &options.old_binary)?;
    let controller_count = if options.store == "etcd" { 3 } else { 1 };
    let up_command = format!(
        "voldrain cluster up --dir cluster --nodes {NODE_COUNT} --store {} --controllers {controller_count} \
         --node-setting 'shutdown_timeout=\"10s\"'",
        options.store
    );
    cluster.run(&up_command).await?;
    let endpoints = list_field(&cluster.query("get controllers").await?, "endpoint");
    cluster.api = Api::new(get_items(&endpoints).iter().map(|url| get_text(url).to_owned()).collect(), None);
    let (cluster, api) = (&*cluster, &cluster.api);
    let load = Load::start(api, 0, |_| Ipv4Addr::UNSPECIFIED.into()).await?;
    let volume_names = Vec::from_iter(load.volumes.iter().map(|volume| &*volume.name));
    load.overwrite_volumes(&volume_names).await;
    let expected_volumes = summarize_volumes(api).await?;

    stop_in_second_wave(cluster, &load).await?;
    let start = Instant::now();
    install_binary(cluster, &options.new_binary)?;
    cluster.run(&up_command).await?;
    timeout(RECOVERY_TIMEOUT, load.read_all_blocks()).await.context("no service after the upgrade")?;
    report::raise_maximum("upgrade_until_all_blocks_read_ms", start.elapsed().as_millis() as u64);
    expect_equal("the volumes", summarize_volumes(api).await?, expected_volumes)?;
    for volume in api.list("/v1/volumes").await? {
        let is_shared = get_items(&volume["attachments"]).len() > 1;
        expect_equal(&format!("`shared` of {}", volume["name"]), &volume["shared"], &json!(is_shared))?;
    }
    finish_rollout(cluster, &load, "interrupted").await?;

    load.take_max_latency();
    finish_rollout(cluster, &load, "later").await?;
    check_max_latency(&load, "rollout");
    expect_equal("the orphans", cluster.query("get orphans").await?, json!([]))?;
    expect_equal("the warnings", &cluster.query("status").await?["warnings"], &json!([]))
}

/// Completes one wave, writes to the delta replicas while the second is down, and stops the cluster in the
/// order of the changelog. etcd keeps running.
async fn stop_in_second_wave(cluster: &LocalCluster, load: &Load) -> Result<()> {
    // Like a reboot, the command returns before a node of the second wave is back.
    let command = format!(
        "voldrain cluster stop --dir cluster {{node}} && \
         if [ $(wc -l <interrupted) -le {WAVE_SIZE} ]; then voldrain cluster start --dir cluster {{node}}; fi"
    );
    let mut runner = cluster.build_command(&build_rollout_command("interrupted", &command));
    let log = fs::File::create(cluster.directory.join("interrupted.log"))?;
    let mut runner = runner.stdout(log.try_clone()?).stderr(log).spawn()?;
    let is_second_wave_down = |rollout: &Value| {
        let phases = ["done", "restarting"];
        phases.iter().all(|phase| list_nodes_in_phase(rollout, phase).len() == WAVE_SIZE)
    };
    let has_second_wave = |list: &Value| get_items(list).iter().any(is_second_wave_down);
    cluster.api.poll("/v1/rollouts", "the second wave to be down", has_second_wave).await?;
    let volumes = cluster.api.list("/v1/volumes").await?;
    let with_delta = volumes.iter().filter(|volume| !list_replica_nodes(volume, &["delta"]).is_empty());
    let names = Vec::from_iter(with_delta.map(|volume| get_text(&volume["name"])));
    ensure!(!names.is_empty(), "no volume has a delta replica: {volumes:?}");
    report::add_count("volumes_with_delta", names.len() as u64);
    load.overwrite_volumes(&names[..names.len().div_ceil(2)]).await;
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;

    let runner_pid =
        runner.id().and_then(|pid| Pid::from_raw(pid as i32)).context("the runner has exited")?;
    kill_process(runner_pid, Signal::TERM)?;
    runner.wait().await?;
    let daemons = cluster.query("cluster status --dir cluster").await?;
    for prefix in ["controller-", "node-"] {
        let running = get_items(&daemons).iter().filter(|daemon| daemon["running"] == true);
        let names = running.map(|daemon| get_text(&daemon["name"])).filter(|name| name.starts_with(prefix));
        cluster
            .run(&format!("voldrain cluster stop --dir cluster {}", Vec::from_iter(names).join(" ")))
            .await?;
    }
    Ok(())
}
