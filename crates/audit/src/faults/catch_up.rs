//! Crashes during a rebuild or a resync of long runs of blocks. The replica that caught up then serves.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::draw_duration;
use super::process::restart_unlocked_daemons;
use crate::api::get_text;
use crate::daemon::Daemon;
use crate::report;
use crate::scenario::Fixture;

/// Limits each wait that an overlapping fault can block. The episode's recovery check has the deadline.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

/// Stops `node` while its volumes are overwritten, and kills it again shortly after each of several
/// starts, sometimes together with another node.
pub async fn interrupt_catch_up(
    fixture: &Fixture,
    node: &Daemon,
    erases_disk: bool,
    rng: &mut StdRng,
) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let volumes = api.list(&format!("/v1/volumes?node={}", node.name)).await?;
    let volume_names: Vec<_> = volumes.iter().map(|volume| get_text(&volume["name"])).collect();
    let guard = node.lock.lock().await;
    node.stop(Signal::KILL).await?;
    if erases_disk {
        node.disk.erase_data().await?;
    }
    let overwrites = load.overwrite_volumes(&volume_names);
    timeout(STEP_TIMEOUT, overwrites).await.ok();
    // Only a shard without host I/O writes copies straight to the replica files.
    let is_idle = rng.random_bool(0.5);
    report::add_count("idle_catch_ups", u64::from(is_idle));
    let catch_up = async {
        for _ in 0..rng.random_range(1..=3) {
            node.start()?;
            wait_for_catch_up(node).await?;
            sleep(draw_duration(rng, 0..80)).await;
            node.stop(Signal::KILL).await?;
            let other_node = cluster.nodes.choose(rng).filter(|_| rng.random_bool(0.3));
            restart_unlocked_daemons(other_node.into_iter(), || Duration::ZERO).await?;
        }
        node.start()?;
        drop(guard);
        api.wait_until(json!({"condition": "nodes-in-sync", "nodes": [node.name]}), STEP_TIMEOUT).await
    };
    if is_idle {
        load.run_while_idle(catch_up).await?
    } else {
        catch_up.await?
    };

    for name in volume_names {
        api.send(&format!("/v1/volumes/{name}/move"), Some(&json!({"to": node.name}))).await?;
    }
    api.wait_until(json!({"condition": "moves-finished"}), STEP_TIMEOUT).await?;
    Ok(())
}

/// Returns when the node's metrics count catch-up bytes, or after `STEP_TIMEOUT`.
pub async fn wait_for_catch_up(node: &Daemon) -> Result<()> {
    let poll_metrics = async {
        while node.fetch_metric("voldrain_node_catch_up_bytes_total").await? == 0.0 {
            sleep(Duration::from_millis(5)).await;
        }
        report::add_count("crashes_after_catch_up_began", 1);
        Ok(())
    };
    timeout(STEP_TIMEOUT, poll_metrics).await.unwrap_or(Ok(()))
}
