//! A backup of the control store is restored after the volumes have moved, as docs/recovery.md describes.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::api::get_text;
use crate::cluster::Daemon;
use crate::operator::LabelKind;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::shell::run_command;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    NodesKeepRunning,
    SomeNodesRestart,
    AllNodesRestart,
    /// Two nodes are down from the backup on, and at first are the only ones beside the restored store.
    OldNodesReturnFirst,
}

async fn kill_daemons(daemons: &[&Daemon]) -> Result<()> {
    try_join_all(daemons.iter().map(|daemon| daemon.stop(Signal::KILL))).await.map(drop)
}

fn start_daemons(daemons: &[&Daemon]) -> Result<()> {
    daemons.iter().try_for_each(|daemon| daemon.start())
}

fn get_backup_directory(daemon: &Daemon) -> String {
    format!("{}/backup", daemon.mount_point)
}

/// The load checks that no write is lost and no read is stale meanwhile.
pub async fn check_store_restore(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    use Variant::*;
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let variants = [NodesKeepRunning, SomeNodesRestart, AllNodesRestart, OldNodesReturnFirst];
    let variant = variants[rng.random_range(0..variants.len())];
    report::log(format!("store restore: {variant:?}"));
    report::add_count(&format!("restores.{variant:?}"), 1);
    let control_plane: Vec<_> = cluster.etcd_members.iter().chain(&cluster.controllers).collect();
    let stores = if cluster.etcd_members.is_empty() { &cluster.controllers } else { &cluster.etcd_members };
    let mut nodes: Vec<_> = cluster.nodes.iter().collect();
    nodes.shuffle(rng);
    let (old_nodes, current_nodes) = nodes.split_at(if variant == OldNodesReturnFirst { 2 } else { 0 });
    let restarted_nodes = match variant {
        NodesKeepRunning => &[],
        SomeNodesRestart => &current_nodes[..rng.random_range(1..=3)],
        AllNodesRestart | OldNodesReturnFirst => current_nodes,
    };

    kill_daemons(&control_plane).await?;
    kill_daemons(old_nodes).await?;
    for store in stores {
        run_command(&["cp", "--archive", &store.get_data_directory(), &get_backup_directory(store)]).await?;
    }
    start_daemons(&control_plane)?;
    load.wait_for_progress(RECOVERY_TIMEOUT).await.context("no service after the backup")?;
    change_placement(fixture, current_nodes[0], rng).await?;
    operator.remove_all_labels(api).await?;

    kill_daemons(&control_plane).await?;
    kill_daemons(restarted_nodes).await?;
    for store in stores {
        fs::remove_dir_all(store.get_data_directory())?;
        fs::rename(get_backup_directory(store), store.get_data_directory())?;
    }
    start_daemons(&control_plane)?;
    if variant == OldNodesReturnFirst {
        start_daemons(old_nodes)?;
        sleep(Duration::from_secs(12)).await;
    }
    start_daemons(restarted_nodes)?;
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while api.get("/v1/cluster").await?["store_rollback"].is_null() {
        ensure!(Instant::now() < deadline, "the rollback of the store was not reported");
        sleep(Duration::from_millis(200)).await;
    }
    if variant == NodesKeepRunning {
        load.wait_for_progress(RECOVERY_TIMEOUT).await.context("I/O stopped beside a restored store")?;
    }
    // The procedure starts the nodes before the recovery, so they get the time to connect.
    sleep(Duration::from_secs(3)).await;
    report::log(get_text(&api.get("/v1/cluster").await?["store_rollback"]));
    api.post("/v1/recover-store", json!({"accept_rollback": true})).await.map(drop)
}

/// Makes random changes, and retires `node` so that some epochs are certain to change.
async fn change_placement(fixture: &Fixture, node: &Daemon, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, load, operator, .. } = fixture;
    operator.add_label(api, std::slice::from_ref(&node.name), LabelKind::Retire).await?;
    let is_finished = Cell::new(false);
    let wait = async {
        sleep(Duration::from_secs(5)).await;
        is_finished.set(true);
        Ok(())
    };
    tokio::try_join!(wait, operator.make_changes(api, load, StdRng::from_rng(rng), &is_finished)).map(drop)
}
