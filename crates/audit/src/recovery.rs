//! The check that follows every episode.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::api::{Api, get_items};
use crate::load::Load;
use crate::operator::Operator;
use crate::report;
use crate::scenario::RECOVERY_TIMEOUT;

/// Requires full service and redundancy without any repair, then reads and compares all data.
pub async fn check_recovery(api: &Api, load: &Load, operator: &Operator) -> Result<()> {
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
        // Releases before 0.3.0 list no disks.
        let mut disks = node["disk_statuses"].as_array().into_iter().flatten();
        if disks.any(|disk| disk["state"] != "working") {
            return Ok(Some(format!("a disk does not work: {node}")));
        }
    }
    compare_replicas(api, load).await
}

/// Reports replicas that differ. Returns a comparison that was incomplete or found corrupt blocks.
pub async fn compare_replicas(api: &Api, load: &Load) -> Result<Option<String>> {
    let comparisons = load.list_devices().into_iter().map(async |device| {
        let path = device.volume.get_api_path();
        let replica_count = api.get(&path).await?["replica_count"].as_u64().context("no replica_count")?;
        let response = api.send(&format!("{path}/verify"), Some(&json!({}))).await?;
        let result = &response.body;
        if response.status == 200 && result["mismatched_block_count"] != 0 {
            report::add_violation("replicas-differ", result.to_string());
        }
        report::add_count("corrupt_blocks", result["corrupt_block_count"].as_u64().unwrap_or(0));
        // Corrupt blocks are repaired after a comparison finds them, so the next one must be clean.
        let is_complete =
            result["identical"] == true && get_items(&result["compared_nodes"]).len() as u64 >= replica_count;
        report::add_count("replica_comparisons", u64::from(is_complete));
        anyhow::Ok((!is_complete).then(|| format!("verify of {path} answered {result}")))
    });
    Ok(try_join_all(comparisons).await?.into_iter().flatten().next())
}
