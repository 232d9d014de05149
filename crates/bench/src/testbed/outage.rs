//! Takes nodes down and brings them back: by signals, by the operator's commands here or on a worker's
//! machine, or by waiting.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockFilter, Socket, Type};
use tokio::time::sleep;
use voldrain_api::Node;
use voldrain_cluster::{DaemonKind, LocalCluster};

use super::machines::set_power;
use super::{Testbed, log_progress};
use crate::load::Request;
use crate::print_message;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The classic BPF instruction `BPF_RET | BPF_K`. Returning 0 drops the packet.
const BPF_RETURN_CONSTANT: u16 = 0x06;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct OutageCommands {
    /// A shell command that takes down the node named by $VOLDRAIN_NODE. $VOLDRAIN_OUTAGE is stop,
    /// kill or freeze
    #[arg(long, value_name = "COMMAND", requires = "start_command")]
    stop_command: Option<String>,

    /// A shell command that brings back the node named by $VOLDRAIN_NODE
    #[arg(long, value_name = "COMMAND", requires = "stop_command")]
    start_command: Option<String>,
}

impl OutageCommands {
    pub fn is_configured(&self) -> bool {
        self.stop_command.is_some()
    }

    pub async fn set_node_running(&self, node: &str, is_running: bool, outage: Outage) -> Result<()> {
        let command = if is_running { &self.start_command } else { &self.stop_command };
        let command = command.as_deref().context("--stop-command and --start-command are not set")?;
        let mut shell = tokio::process::Command::new("sh");
        shell.args(["-c", command]).env("VOLDRAIN_NODE", node).env("VOLDRAIN_OUTAGE", outage.get_name());
        let status = shell.stdin(Stdio::null()).stdout(std::io::stderr()).status().await?;
        ensure!(status.success(), "{command:?} failed for {node}: {status}");
        Ok(())
    }
}

/// How to restart the nodes of a cluster on other machines.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Nodes on other machines (with --config)")]
pub struct RestartOptions {
    #[command(flatten)]
    pub commands: OutageCommands,

    /// Something else stops and starts the nodes. The benchmark names them and waits for it
    #[arg(long, conflicts_with = "stop_command")]
    pub external_restart: bool,

    /// Let a local node that is down refuse connections instead of dropping packets, which needs
    /// CAP_NET_ADMIN on some kernels
    #[arg(long, help_heading = "Temporary cluster (without --config)")]
    pub closed_ports: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

impl Testbed {
    fn has_restarting_workers(&self) -> bool {
        self.workers.iter().any(|worker| worker.identity.restarts_node)
    }

    /// Where workers restart the nodes, a node without such a worker cannot be restarted.
    pub fn can_restart_node(&self, node: &str) -> bool {
        self.find_node_worker(node).is_some_and(|worker| worker.identity.restarts_node)
            || !self.has_restarting_workers()
    }

    pub fn check_restart_options(&self, options: &RestartOptions) -> Result<()> {
        ensure!(
            self.local.is_some()
                || options.commands.is_configured()
                || options.external_restart
                || self.has_restarting_workers(),
            "the cluster is not local: pass --stop-command and --start-command, here or to the workers, or \
             --external-restart"
        );
        Ok(())
    }

    /// Returns the local cluster if this process signals its nodes itself.
    fn get_signalled_cluster(&self, options: &RestartOptions) -> Option<&LocalCluster> {
        let is_delegated =
            options.commands.is_configured() || options.external_restart || self.has_restarting_workers();
        self.local.as_ref().filter(|_| !is_delegated)
    }

    async fn get_node(&self, name: &str) -> Result<Node> {
        self.call_leader(async |client| Ok(client.get_node(name).await?)).await
    }

    async fn wait_for_nodes(
        &self,
        runs: &HashMap<String, String>,
        state: &str,
        is_done: impl Fn(&Node, bool) -> bool,
    ) -> Result<()> {
        let (timeout, start_time) = (self.step_timeout, Instant::now());
        for (name, run_id) in runs {
            while let node = self.get_node(name).await?
                && !is_done(&node, *run_id != node.run_id)
            {
                ensure!(start_time.elapsed() < timeout, "{name} is not {state} after {timeout:?}");
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Runs the stop or start command of each of `nodes`, here or on its worker's machine.
    async fn run_commands(
        &self,
        nodes: &[&str],
        is_running: bool,
        outage: Outage,
        options: &RestartOptions,
    ) -> Result<()> {
        let run_command = async |node: &&str| {
            if options.commands.is_configured() {
                return options.commands.set_node_running(node, is_running, outage).await;
            }
            let worker =
                self.find_node_worker(node).with_context(|| format!("no worker has --node {node}"))?;
            worker.call(Request::SetNodeRunning { is_running, outage }).await.map(drop)
        };
        try_join_all(nodes.iter().map(run_command)).await.map(drop)
    }

    pub async fn begin_outage(
        &self,
        nodes: &[String],
        outage: Outage,
        options: &RestartOptions,
    ) -> Result<ActiveOutage> {
        let listed_nodes = try_join_all(nodes.iter().map(|node| self.get_node(node))).await?;
        let runs = HashMap::from_iter(listed_nodes.into_iter().map(|node| (node.name, node.run_id)));
        self.absent_nodes.borrow_mut().extend(nodes.iter().map(|node| (node.clone(), outage)));
        self.stopped_nodes.borrow_mut().extend(nodes.iter().cloned());
        let mut silent_sockets = Vec::new();
        if let Some(cluster) = self.get_signalled_cluster(options) {
            let sockets =
                try_join_all(nodes.iter().map(|node| stop_process(cluster, node, outage, options))).await?;
            silent_sockets.extend(sockets.into_iter().flatten());
        } else if options.external_restart {
            log_progress(format_args!("waiting for you to {} {}", outage.get_name(), nodes.join(", ")));
            self.wait_for_nodes(&runs, "down", |node, has_restarted| !node.online || has_restarted).await?;
        } else {
            self.run_commands(&Vec::from_iter(nodes.iter().map(String::as_str)), false, outage, options)
                .await?;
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
        match self.get_signalled_cluster(options) {
            Some(cluster) if outage == Outage::Freeze => cluster.thaw(&nodes)?,
            Some(cluster) => {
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
            None if options.external_restart => {
                log_progress(format_args!("waiting for you to bring back {}", nodes.join(", ")));
            }
            None => self.run_commands(&nodes, true, outage, options).await?,
        }
        let is_back = |node: &Node, has_restarted| node.online && (has_restarted || outage == Outage::Freeze);
        self.wait_for_nodes(&runs, "back", is_back).await?;
        self.absent_nodes.borrow_mut().retain(|node, _| !runs.contains_key(node));
        Ok(())
    }

    /// Undoes the outages of a run that ended early.
    pub(super) async fn restore_absent_nodes(&self) -> Result<()> {
        let (absent_nodes, options) = (self.absent_nodes.take(), RestartOptions::default());
        let nodes = Vec::from_iter(absent_nodes.keys().map(String::as_str));
        match &self.local {
            _ if nodes.is_empty() => {}
            _ if self.has_restarting_workers() => {
                let start_node = async |(node, outage): (&String, &Outage)| {
                    self.run_commands(&[node], true, *outage, &options).await
                };
                try_join_all(absent_nodes.iter().map(start_node)).await?;
            }
            Some(cluster) => {
                for node in &nodes {
                    self.set_control_plane_running(node, true, &options).await?;
                }
                cluster.thaw(&nodes)?;
                cluster.start(&nodes).await?;
            }
            None => print_message(format_args!("these nodes may still be down: {}", nodes.join(", "))),
        }
        Ok(())
    }

    /// Returns the node on the machine of the controller or etcd member `name`. In a local cluster, daemons with the
    /// same index count as one machine. Elsewhere, daemons with the same name do.
    pub fn get_controller_node(&self, name: &str, options: &RestartOptions) -> String {
        let index = self.get_signalled_cluster(options).and(name.rsplit_once('-'));
        index.map_or_else(|| name.to_owned(), |(_, index)| format!("node-{index}"))
    }

    fn list_local_control_plane(&self, options: &RestartOptions) -> Vec<&str> {
        let daemons = self.get_signalled_cluster(options).into_iter().flat_map(LocalCluster::get_daemons);
        daemons.filter(|daemon| daemon.kind != DaemonKind::Node).map(|daemon| &*daemon.name).collect()
    }

    /// Returns the nodes of a local cluster that count as machines of the control plane.
    pub fn list_local_control_plane_nodes(&self, options: &RestartOptions) -> Vec<String> {
        let names = self.list_local_control_plane(options).into_iter();
        Vec::from_iter(BTreeSet::from_iter(names.map(|name| self.get_controller_node(name, options))))
    }

    /// Stops or starts the local controller and etcd member on the machine of `node`. Elsewhere, the node's stop and
    /// start commands do that.
    pub async fn set_control_plane_running(
        &self,
        node: &str,
        is_running: bool,
        options: &RestartOptions,
    ) -> Result<()> {
        let mut names = self.list_local_control_plane(options);
        names.retain(|name| self.get_controller_node(name, options) == node);
        match self.get_signalled_cluster(options) {
            Some(cluster) if is_running => cluster.spawn(&names),
            Some(cluster) => cluster.stop(&names).await,
            None => Ok(()),
        }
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
