//! Takes nodes down and brings them back: by signals, by the operator's commands, or by waiting.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use socket2::{Domain, SockFilter, Socket, Type};
use tokio::time::sleep;
use voldrain_api::{Node, NodeQuery};
use voldrain_cluster::LocalCluster;

use super::machines::set_power;
use super::{STEP_TIMEOUT, Testbed, log_progress};
use crate::print_message;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The classic BPF instruction `BPF_RET | BPF_K`. Returning 0 drops the packet.
const BPF_RETURN_CONSTANT: u16 = 0x06;

/// How to restart the nodes of a cluster on other machines.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Nodes on other machines (with --config)")]
pub struct RestartOptions {
    /// A shell command that takes down the node named by $VOLDRAIN_NODE. $VOLDRAIN_OUTAGE is stop,
    /// kill or freeze
    #[arg(long, value_name = "COMMAND", requires = "start_command")]
    pub stop_command: Option<String>,

    /// A shell command that brings back the node named by $VOLDRAIN_NODE
    #[arg(long, value_name = "COMMAND", requires = "stop_command")]
    pub start_command: Option<String>,

    /// Something else stops and starts the nodes. The benchmark names them and waits for it
    #[arg(long, conflicts_with = "stop_command")]
    pub external_restart: bool,

    /// Let a local node that is down refuse connections instead of dropping packets, which needs
    /// CAP_NET_ADMIN on some kernels
    #[arg(long, help_heading = "Temporary cluster (without --config)")]
    pub closed_ports: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    Stop,
    Kill,
    Freeze,
}

impl Outage {
    pub fn get_name(self) -> &'static str {
        ["stop", "kill", "freeze"][self as usize]
    }

    pub fn describe(self) -> &'static str {
        ["stopping the nodes", "killing the nodes", "freezing the nodes"][self as usize]
    }
}

/// Nodes that are down.
pub struct ActiveOutage {
    outage: Outage,
    /// The run of each node before it went down.
    runs: HashMap<String, String>,
    silent_sockets: Vec<Socket>,
}

/// Occupies `address` and drops every packet, as a rebooting machine does. A closed port would
/// refuse connections at once, which is easier for its peers.
fn bind_silent_socket(address: SocketAddr) -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.attach_filter(&[SockFilter::new(BPF_RETURN_CONSTANT, 0, 0, 0)])?;
    socket.bind(&address.into())?;
    socket.listen(1)?;
    Ok(socket)
}

async fn stop_process(
    cluster: &LocalCluster,
    node: &str,
    outage: Outage,
    options: &RestartOptions,
) -> Result<Vec<Socket>> {
    match outage {
        Outage::Freeze => return cluster.freeze(&[node]).map(|()| Vec::new()),
        Outage::Stop => cluster.stop(&[node]).await?,
        Outage::Kill => cluster.kill(&[node]).await?,
    }
    if options.closed_ports {
        return Ok(Vec::new());
    }
    if cluster.get_spec().is_isolated {
        return set_power(cluster.get_daemon(node)?, false).map(|()| Vec::new());
    }
    let bind_address = |address: &SocketAddr| {
        bind_silent_socket(*address)
            .with_context(|| format!("cannot drop the packets to {address} (see --closed-ports)"))
    };
    cluster.get_daemon(node)?.addresses.iter().map(bind_address).collect()
}

async fn run_command(command: &str, node: &str, outage: Outage) -> Result<()> {
    let mut shell = tokio::process::Command::new("sh");
    shell.args(["-c", command]).env("VOLDRAIN_NODE", node).env("VOLDRAIN_OUTAGE", outage.get_name());
    let status = shell.stdin(Stdio::null()).stdout(std::io::stderr()).status().await?;
    ensure!(status.success(), "{command:?} failed for {node}: {status}");
    Ok(())
}

impl Testbed {
    pub fn check_restart_options(&self, options: &RestartOptions) -> Result<()> {
        ensure!(
            self.local.is_some() || options.stop_command.is_some() || options.external_restart,
            "the cluster is not local: pass --stop-command and --start-command, or --external-restart"
        );
        Ok(())
    }

    /// Returns the local cluster if this process signals its nodes itself.
    fn get_signalled_cluster(&self, options: &RestartOptions) -> Option<&LocalCluster> {
        self.local.as_ref().filter(|_| options.stop_command.is_none() && !options.external_restart)
    }

    async fn wait_for_nodes(
        &self,
        runs: &HashMap<String, String>,
        state: &str,
        is_done: impl Fn(&Node, bool) -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        loop {
            let nodes = self.client.list_nodes(&NodeQuery::default()).await?;
            let is_pending =
                |node: &&Node| runs.get(&node.name).is_some_and(|run| !is_done(node, *run != node.run_id));
            let Some(node) = nodes.iter().find(is_pending) else { return Ok(()) };
            ensure!(Instant::now() < deadline, "{} is not {state} after {STEP_TIMEOUT:?}", node.name);
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn begin_outage(
        &self,
        nodes: &[String],
        outage: Outage,
        options: &RestartOptions,
    ) -> Result<ActiveOutage> {
        let all_nodes = self.client.list_nodes(&NodeQuery::default()).await?.into_iter();
        let runs: HashMap<_, _> = all_nodes
            .filter(|node| nodes.contains(&node.name))
            .map(|node| (node.name, node.run_id))
            .collect();
        ensure!(runs.len() == nodes.len(), "the cluster lacks one of the nodes {nodes:?}");
        self.absent_nodes.borrow_mut().extend(nodes.iter().cloned());
        self.stopped_nodes.borrow_mut().extend(nodes.iter().cloned());
        let mut silent_sockets = Vec::new();
        if let Some(cluster) = self.get_signalled_cluster(options) {
            let sockets =
                try_join_all(nodes.iter().map(|node| stop_process(cluster, node, outage, options))).await?;
            silent_sockets.extend(sockets.into_iter().flatten());
        } else if let Some(command) = &options.stop_command {
            try_join_all(nodes.iter().map(|node| run_command(command, node, outage))).await?;
        } else {
            log_progress(format_args!("waiting for you to {} {}", outage.get_name(), nodes.join(", ")));
            self.wait_for_nodes(&runs, "down", |node, has_restarted| !node.online || has_restarted).await?;
        }
        if let Some(cache) = self.cache.as_ref().filter(|_| outage != Outage::Freeze) {
            try_join_all(nodes.iter().map(|node| cache.evict_node(node))).await?;
        }
        Ok(ActiveOutage { outage, runs, silent_sockets })
    }

    /// Returns once the controller reports the nodes online.
    pub async fn end_outage(&self, active_outage: ActiveOutage, options: &RestartOptions) -> Result<()> {
        let ActiveOutage { outage, runs, silent_sockets } = active_outage;
        drop(silent_sockets);
        let nodes: Vec<&str> = runs.keys().map(String::as_str).collect();
        match (self.get_signalled_cluster(options), &options.start_command) {
            (Some(cluster), _) if outage == Outage::Freeze => cluster.thaw(&nodes)?,
            (Some(cluster), _) => {
                if cluster.get_spec().is_isolated && !options.closed_ports {
                    nodes.iter().try_for_each(|node| set_power(cluster.get_daemon(node)?, true))?;
                }
                if let Some(cache) = &self.cache {
                    // The limit must apply before a node reads its files.
                    cluster.spawn(&nodes)?;
                    cache.limit_memory()?;
                }
                cluster.start(&nodes).await?;
            }
            (None, Some(command)) => {
                drop(try_join_all(nodes.iter().map(|node| run_command(command, node, outage))).await?)
            }
            (None, None) => log_progress(format_args!("waiting for you to bring back {}", nodes.join(", "))),
        }
        let is_back = |node: &Node, has_restarted| node.online && (has_restarted || outage == Outage::Freeze);
        self.wait_for_nodes(&runs, "back", is_back).await?;
        self.absent_nodes.borrow_mut().retain(|node| !runs.contains_key(node));
        Ok(())
    }

    /// Undoes the outages of a run that ended early.
    pub(super) async fn restore_absent_nodes(&self) -> Result<()> {
        let nodes: Vec<String> = self.absent_nodes.take().into_iter().collect();
        match &self.local {
            _ if nodes.is_empty() => {}
            Some(cluster) => {
                cluster.thaw(&nodes)?;
                cluster.start(&nodes).await?;
            }
            None => print_message(format_args!("these nodes may still be down: {}", nodes.join(", "))),
        }
        Ok(())
    }

    /// Kills the controller `leader` and starts it again: at once if it is the only one, or else after
    /// a standby has taken over. Returns the time from the kill until a leader answers.
    pub async fn replace_leader(&self, leader: &str) -> Result<Duration> {
        let cluster = self.local.as_ref().context("the kill-leader scenario needs a local cluster")?;
        let start_time = Instant::now();
        cluster.kill(&[leader]).await?;
        if cluster.get_spec().controller_count == 1 {
            cluster.spawn(&[leader])?;
        }
        self.client.get_cluster().await?;
        let recovery_time = start_time.elapsed();
        cluster.spawn(&[leader])?;
        Ok(recovery_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs CAP_NET_ADMIN on some kernels"]
    fn a_silent_socket_neither_accepts_nor_refuses() {
        let socket = bind_silent_socket(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        let error = std::net::TcpStream::connect_timeout(&address, Duration::from_millis(200)).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
    }
}
