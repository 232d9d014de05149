//! Waiting for started daemons. Every wait fails as soon as one of them exits.

use std::collections::HashMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tokio::net::TcpStream;
use voldrain_api::{Client, Condition, Node, NodeQuery, RefusedDisk};

use crate::Daemon;
use crate::process::Process;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The leader makes a node that has reported a witness at its next periodic check, which is at most this far away.
const WITNESS_UPDATE_INTERVAL: Duration = Duration::from_millis(100);

/// The run identifiers of the online nodes, by name.
pub(crate) type NodeRuns = HashMap<String, String>;

/// Returns `None` if no leader answers promptly.
async fn list_nodes(client: &Client) -> Option<Vec<Node>> {
    tokio::time::timeout(PROBE_TIMEOUT, client.list_nodes(&NodeQuery::default())).await.ok()?.ok()
}

pub(crate) async fn wait_until_listening(daemons: &[&Daemon]) -> Result<()> {
    let start = Instant::now();
    for daemon in daemons {
        while TcpStream::connect(daemon.get_http_address()).await.is_err() {
            wait_before_retry(&[daemon], start, &format!("{} to listen", daemon.name)).await?;
        }
    }
    check_running(daemons)
}

pub(crate) async fn wait_for_leader(client: &Client, daemons: &[&Daemon]) -> Result<NodeRuns> {
    let start = Instant::now();
    loop {
        if let Some(nodes) = list_nodes(client).await {
            return Ok(nodes
                .into_iter()
                .filter(|node| node.online)
                .map(|node| (node.name, node.run_id))
                .collect());
        }
        wait_before_retry(daemons, start, "a controller to become the leader").await?;
    }
}

/// Waits until the leader reports each node online in another run than the one in `previous_runs`, or
/// refuses it because of its disk.
pub(crate) async fn wait_until_online(
    client: &Client,
    nodes: &[&Daemon],
    previous_runs: &NodeRuns,
) -> Result<()> {
    let start = Instant::now();
    let mut pending_nodes = nodes.to_vec();
    loop {
        for node in list_nodes(client).await.unwrap_or_default() {
            let Some(index) = pending_nodes.iter().position(|daemon| daemon.name == node.name) else {
                continue;
            };
            let is_own = |refused: &&RefusedDisk| has_logged(pending_nodes[index], &refused.message);
            if node.online && previous_runs.get(&node.name) != Some(&node.run_id) {
                pending_nodes.remove(index);
            } else if let Some(refused) = node.refused_disks.iter().find(is_own) {
                eprintln!("warning: {}", refused.message);
                pending_nodes.remove(index);
            }
        }
        let Some(node) = pending_nodes.first() else { return Ok(()) };
        let condition = format!("{} to come online (see {})", node.name, node.get_log_path().display());
        wait_before_retry(&pending_nodes, start, &condition).await?;
    }
}

/// Waits until the `nodes` of a new cluster are witnesses. With fewer, one absent node holds its volumes after a cold start.
pub(crate) async fn wait_for_witnesses(client: &Client, nodes: Vec<String>) -> Result<()> {
    let result = client.wait_until(&Condition::NodesInSync { nodes }, START_TIMEOUT).await?;
    let count = result.remaining_count;
    ensure!(
        result.satisfied,
        "timed out after {START_TIMEOUT:?} waiting for the first report of {count} nodes"
    );
    tokio::time::sleep(WITNESS_UPDATE_INTERVAL).await;
    Ok(())
}

/// Whether the log of the daemon's latest run has `text`, which tells its refusal from that of an earlier
/// run or of a clone.
fn has_logged(daemon: &Daemon, text: &str) -> bool {
    let log = fs::read(daemon.get_log_path()).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    log.rsplit("node started").next().is_some_and(|latest_run| latest_run.contains(text))
}

async fn wait_before_retry(daemons: &[&Daemon], start: Instant, condition: &str) -> Result<()> {
    check_running(daemons)?;
    ensure!(start.elapsed() < START_TIMEOUT, "timed out after {START_TIMEOUT:?} waiting for {condition}");
    tokio::time::sleep(POLL_INTERVAL).await;
    Ok(())
}

fn check_running(daemons: &[&Daemon]) -> Result<()> {
    for daemon in daemons {
        if Process::find(daemon)?.is_none() {
            let log = fs::read(daemon.get_log_path())?;
            let log = String::from_utf8_lossy(&log);
            let last_line = log.trim_end().lines().next_back().unwrap_or("its log is empty");
            bail!("{} exited while starting: {}", daemon.name, last_line.trim_start_matches("error: "));
        }
    }
    Ok(())
}
