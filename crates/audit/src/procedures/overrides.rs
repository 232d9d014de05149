//! The commands of docs/recovery.md with which an operator ends a wait.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::json;
use tokio::time::timeout;

use crate::api::list_replica_nodes;
use crate::daemon::{freeze_daemons, kill_daemons, list_names, start_daemons, thaw_daemons};
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::volume::{Device, Volume};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Survivor {
    /// All three replicas stop together under load, and one returns.
    InSync,
    /// The only required replica of a volume with `min_copies` 1 restarts under load.
    OnlyRequired,
    /// The survivor missed an overwrite of all blocks, which must not reappear with the other replicas.
    Stale,
}

/// A volume waits beside one restarted replica, and `recover volume` continues with exactly its data.
pub async fn check_volume_recovery(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    use Survivor::*;
    let Fixture { api, cluster, load, .. } = fixture;
    let kind = [InSync, OnlyRequired, Stale][rng.random_range(0..3)];
    report::log(format!("recover volume: {kind:?}"));
    report::add_count(&format!("recovered_volumes.{kind:?}"), 1);
    let nodes = &cluster.shuffle_nodes(rng)[..3];
    let (survivor, lost_nodes) = (nodes[0], || nodes[1..].iter().copied());
    let min_copies = if kind == OnlyRequired { 1 } else { 2 };
    let devices = load
        .create_volume(api, json!({"replica_nodes": list_names(nodes), "min_copies": min_copies}))
        .await?;
    let path = devices[0].volume.get_api_path();
    devices[0].write_all_blocks().await;
    api.require(json!({"condition": "volumes-healthy"})).await?;
    if kind == Stale {
        kill_daemons([survivor]).await?;
        let other_history = Device { volume: Volume::new(&api.get(&path).await?, 0)?, ..devices[0].clone() };
        timeout(RECOVERY_TIMEOUT, other_history.write_all_blocks()).await.context("no failover")?;
    } else {
        load.start_workers(&devices);
        load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    }
    if kind == OnlyRequired {
        kill_daemons(lost_nodes()).await?;
        api.poll(&path, "one required replica", |volume| list_replica_nodes(volume, &["in-sync"]).len() == 1)
            .await?;
        timeout(RECOVERY_TIMEOUT, devices[0].write_all_blocks()).await.context("no write on one copy")?;
    }
    // No replica is dropped between the kills.
    freeze_daemons(&cluster.controllers).await?;
    kill_daemons(nodes.iter().copied().filter(|node| node.is_running())).await?;
    thaw_daemons(&cluster.controllers)?;
    api.poll(&path, "an unavailable volume", |volume| volume["health"] == "unavailable").await?;
    survivor.start()?;
    api.poll(&format!("/v1/nodes/{}", survivor.name), "an online node", |node| node["online"] == true)
        .await?;

    let mut read = std::pin::pin!(devices[1].read_all_blocks());
    ensure!(timeout(Duration::from_secs(2), &mut read).await.is_err(), "{path} trusts one restarted replica");
    let request = json!({"from_node": survivor.name, "accept_data_loss": true, "powered_off_nodes": list_names(&nodes[1..])});
    api.post(&format!("{path}/recover"), request).await?;
    timeout(RECOVERY_TIMEOUT, read)
        .await
        .with_context(|| format!("{path} does not serve after its recovery"))?;
    start_daemons(lost_nodes())?;
    if kind == Stale {
        api.require(json!({"condition": "nodes-in-sync", "nodes": list_names(nodes)})).await?;
        timeout(RECOVERY_TIMEOUT, devices[0].read_all_blocks()).await.context("a read stalled")?;
        load.start_workers(&devices);
    }
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await
}

/// After an outage of everything, two nodes stay away. A volume waits for its own, and then needs no command.
pub async fn check_partial_power_loss(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let (missing_nodes, returning_nodes) = nodes.split_at(2);
    let devices = load.create_volume(api, json!({"replica_nodes": list_names(&nodes[1..4])})).await?;
    load.start_workers(&devices);
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    kill_daemons(cluster.list_daemons()).await?;
    start_daemons(cluster.list_control_plane().chain(returning_nodes.iter().copied()))?;
    let mut read = std::pin::pin!(devices[0].read_all_blocks());
    ensure!(timeout(Duration::from_secs(10), &mut read).await.is_err(), "two restarted replicas serve alone");
    start_daemons([missing_nodes[1]])?;
    timeout(RECOVERY_TIMEOUT, read).await.context("three current replicas do not serve")?;
    start_daemons([missing_nodes[0]])?;
    load.delete_volume(api, &devices).await
}
