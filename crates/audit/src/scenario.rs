//! The sequence of a run: episodes of concurrent faults, each followed by a check of the recovery.

use std::cell::Cell;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::prelude::*;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::api::{Api, get_items};
use crate::cluster::{Cluster, Layout};
use crate::faults::{Fault, inject_fault};
use crate::load::Load;
use crate::maintenance::{check_planned_procedure, run_rollout};
use crate::network::{Network, get_address, get_host_number};
use crate::operator::Operator;
use crate::report;

/// How long the cluster may take to become healthy once no fault is in effect.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const EPISODES_PER_PLANNED_PROCEDURE: u64 = 4;

pub struct Fixture {
    pub api: Api,
    pub cluster: Cluster,
    pub network: Network,
    pub load: Load,
    pub operator: Operator,
}

/// Starts a cluster and injects `faults` for `duration`, or until the first violation. The seed
/// also selects the `Layout`.
pub async fn check_local_cluster(
    binary: &Path,
    directory: &Path,
    seed: u64,
    duration: Duration,
    faults: &[Fault],
) -> Result<()> {
    let layout = Layout {
        uses_etcd: seed.is_multiple_of(2),
        shard_count: 1 + seed / 2 % 2,
        rebuild_after: if seed % 3 == 2 { "3s" } else { "30m" },
    };
    let faults: Vec<_> =
        faults.iter().copied().filter(|fault| layout.uses_etcd || !fault.needs_etcd()).collect();
    ensure!(!faults.is_empty(), "--faults needs etcd, which only an even seed uses");
    let network = Network::create().await?;
    let cluster = Cluster::start(binary, directory, &layout).await?;
    let api = Api::new(cluster.get_api_endpoints(), None);
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while api.get("/v1/cluster").await?["online_node_count"] != cluster.nodes.len() {
        ensure!(Instant::now() < deadline, "the nodes did not start: see the logs in {directory:?}");
        sleep(Duration::from_millis(100)).await;
    }
    let load = Load::start(&api, seed, |host_index| get_address(get_host_number(host_index))).await?;
    let fixture = Fixture { api, cluster, network, load, operator: Operator::default() };
    let result = run_episodes(&fixture, seed, duration, &faults).await;
    if result.is_err() || report::has_violations() {
        for name in ["cluster", "nodes", "volumes", "drains", "rollouts", "events?last=3000&limit=3000"] {
            if let Ok(Ok(body)) =
                timeout(Duration::from_secs(5), fixture.api.get(&format!("/v1/{name}"))).await
            {
                let file_name = format!("{}.json", name.split('?').next().unwrap_or(name));
                std::fs::write(directory.join(file_name), format!("{body:#}"))?;
            }
        }
    }
    result
}

async fn run_episodes(fixture: &Fixture, seed: u64, duration: Duration, faults: &[Fault]) -> Result<()> {
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let mut rng = StdRng::seed_from_u64(seed);
    let deadline = Instant::now() + duration;
    check_recovery(api, load, operator).await?;
    for episode_index in 0.. {
        report::log(format!("episode {episode_index}"));
        let mut episode_rng = StdRng::from_rng(&mut rng);
        if episode_index % EPISODES_PER_PLANNED_PROCEDURE == 1 {
            check_planned_procedure(
                fixture,
                seed + episode_index / EPISODES_PER_PLANNED_PROCEDURE,
                &mut episode_rng,
            )
            .await?;
        } else {
            run_fault_episode(fixture, faults, &mut episode_rng).await?;
        }
        cluster.list_daemons().for_each(|daemon| daemon.check_running());
        if report::has_violations() {
            break;
        }
        check_recovery(api, load, operator).await?;
        if Instant::now() > deadline {
            break;
        }
    }
    Ok(())
}

async fn run_fault_episode(fixture: &Fixture, faults: &[Fault], rng: &mut StdRng) -> Result<()> {
    let mut drawn_faults: Vec<Fault> = Vec::new();
    for _ in 0..rng.random_range(1..=6) {
        let fault = faults[rng.random_range(0..faults.len())];
        if !(fault.loses_data() && drawn_faults.iter().any(|drawn| drawn.loses_data())) {
            drawn_faults.push(fault);
        }
    }
    let injections: Vec<_> =
        drawn_faults.iter().map(|&fault| inject_fault(fixture, fault, StdRng::from_rng(rng))).collect();
    let is_finished = Cell::new(false);
    let inject_faults = async {
        try_join_all(injections).await?;
        is_finished.set(true);
        Ok(())
    };
    let operate = async {
        match rng.random_range(0..8) {
            0 => run_rollout(fixture, rng.random()).await,
            // Without moves, a volume stays in one epoch until a fault ends it.
            1 | 2 => Ok(()),
            _ => {
                fixture
                    .operator
                    .make_changes(&fixture.api, &fixture.load, StdRng::from_rng(rng), &is_finished)
                    .await
            }
        }
    };
    tokio::try_join!(inject_faults, operate).map(drop)
}

/// Runs the load and the operator on an existing cluster while something else injects faults.
pub async fn check_external_cluster(api: Api, seed: u64, duration: Duration) -> Result<()> {
    let load = Load::start(&api, seed, |_| Ipv4Addr::UNSPECIFIED.into()).await?;
    let operator = Operator::default();
    // Rebuilds then copy long runs of blocks. The other volumes stay sparse.
    load.overwrite_volumes(&load.volume_names.iter().step_by(2).collect::<Vec<_>>()).await;
    check_recovery(&api, &load, &operator).await?;
    report::log("the load is running");
    let is_finished = Cell::new(false);
    let read_repeatedly = async {
        // A lost write is found only if its block is read before the next write to it.
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            timeout(2 * RECOVERY_TIMEOUT, load.read_all_blocks())
                .await
                .context("a read of all blocks stalled")?;
            sleep(Duration::from_secs(2)).await;
        }
        is_finished.set(true);
        Ok(())
    };
    // Likewise, a replica that differs is found only until the block is written again.
    let compare_repeatedly = async {
        while !is_finished.get() {
            compare_replicas(&api, &load).await?;
            sleep(Duration::from_secs(3)).await;
        }
        Ok(())
    };
    tokio::try_join!(
        read_repeatedly,
        compare_repeatedly,
        operator.make_changes(&api, &load, StdRng::seed_from_u64(seed), &is_finished)
    )?;
    check_recovery(&api, &load, &operator).await
}

/// Requires full service and redundancy without any repair, then reads and compares all data.
async fn check_recovery(api: &Api, load: &Load, operator: &Operator) -> Result<()> {
    let start = Instant::now();
    operator.remove_all_labels(api).await?;
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    report::raise_maximum("service_recovery_ms", start.elapsed().as_millis() as u64);
    timeout(RECOVERY_TIMEOUT, load.read_all_blocks()).await.context("a read of all blocks stalled")?;
    while let Some(reason) = find_incomplete_recovery(api, load, operator).await? {
        ensure!(start.elapsed() < RECOVERY_TIMEOUT, "no recovery in {RECOVERY_TIMEOUT:?}: {reason}");
        report::log(format!("waiting: {reason}"));
        sleep(Duration::from_millis(200)).await;
    }
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    report::log(format!("recovered in {:?}", start.elapsed()));
    report::raise_maximum("full_recovery_ms", start.elapsed().as_millis() as u64);
    report::add_count("recovery_checks", 1);
    Ok(())
}

async fn find_incomplete_recovery(api: &Api, load: &Load, operator: &Operator) -> Result<Option<String>> {
    operator.remove_all_labels(api).await?;
    let nodes_in_sync = json!({"condition": "nodes-in-sync", "nodes": load.node_names});
    for condition in
        [nodes_in_sync, json!({"condition": "moves-finished"}), json!({"condition": "volumes-healthy"})]
    {
        if !api.wait_until(condition.clone(), Duration::from_secs(2)).await? {
            return Ok(Some(format!("{} does not hold", condition["condition"])));
        }
    }
    for (node_index, node) in api.list("/v1/nodes").await?.iter().enumerate() {
        let has_connection = load.hosts.iter().any(|host| host.is_connected(node_index));
        if node["state"] != "schedulable" || node["replica_count"] != 0 && !has_connection {
            return Ok(Some(format!("a node is not schedulable, or has no host connection: {node}")));
        }
    }
    compare_replicas(api, load).await
}

/// Reports replicas that differ. Returns a comparison that was incomplete or found corrupt blocks.
async fn compare_replicas(api: &Api, load: &Load) -> Result<Option<String>> {
    let comparisons = load.volume_names.iter().map(async |name| {
        let response = api.send(&format!("/v1/volumes/{name}/verify"), Some(&json!({}))).await?;
        let result = &response.body;
        if response.status == 200 && result["mismatched_block_count"] != 0 {
            report::add_violation("replicas-differ", result.to_string());
        }
        report::add_count("corrupt_blocks", result["corrupt_block_count"].as_u64().unwrap_or(0));
        // Corrupt blocks are repaired after a comparison finds them, so the next one must be clean.
        let is_complete = result["identical"] == true && get_items(&result["compared_nodes"]).len() >= 3;
        report::add_count("replica_comparisons", u64::from(is_complete));
        anyhow::Ok((!is_complete).then(|| format!("verify of {name} answered {result}")))
    });
    Ok(try_join_all(comparisons).await?.into_iter().flatten().next())
}
