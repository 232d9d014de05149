//! A worker: executes the coordinator's requests on one thread.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::net::{IpAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt, TryStreamExt, future, stream};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use voldrain_client::{Host, HostConfig, Volume};
use voldrain_history::Operation;

use super::generator::Generator;
use super::moderation::delay_wake_up;
use super::protocol::*;
use crate::monitor::Monitor;
use crate::testbed::{Outage, OutageCommands};

const CONNECTING_HOST_LIMIT: usize = 4;
/// A host that lacks a node after this long lets the next host start.
const HOST_TURN_TIMEOUT: Duration = Duration::from_secs(2);
/// The load starts this long after the last volume was opened, also if some hosts still lack a node.
const ALL_PATHS_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(600);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Generate part of the load of a benchmark that runs elsewhere, and probe this machine. One worker uses one core
#[derive(Clone, Debug, Default, clap::Args)]
#[command(mut_arg("stop_command", |argument| argument.requires("node")))]
pub struct WorkerArgs {
    /// The benchmark's --listen address [default: commands arrive on standard input]
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: Option<String>,

    /// Record every request in a file in this directory, for check-history
    #[arg(long, value_name = "DIR")]
    history_dir: Option<PathBuf>,

    /// The node that runs on this machine. With --stop-command, the benchmark restarts it through this worker
    #[arg(long, value_name = "NAME", requires = "coordinator")]
    node: Option<String>,

    #[command(flatten)]
    commands: OutageCommands,

    /// The UDP port on which workers measure their round trips [default: any free one]
    #[arg(long, value_name = "PORT", requires = "coordinator")]
    probe_port: Option<u16>,

    /// Probe the disk of this directory with ten synced writes a second
    #[arg(long, value_name = "DIR", requires = "coordinator")]
    probe_dir: Option<PathBuf>,
}

impl WorkerArgs {
    pub(super) fn for_local_worker(history_dir: Option<PathBuf>) -> Self {
        Self { history_dir, ..Self::default() }
    }
}

async fn connect_to_coordinator(address: &str) -> Result<TcpStream> {
    use std::io::ErrorKind::{ConnectionRefused, HostUnreachable, TimedOut};

    let deadline = Instant::now() + COORDINATOR_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Err(error)
                if matches!(error.kind(), ConnectionRefused | HostUnreachable | TimedOut)
                    && Instant::now() < deadline =>
            {
                sleep(RECONNECT_INTERVAL).await;
            }
            result => return result.with_context(|| format!("cannot reach the coordinator {address}")),
        }
    }
}

pub fn run_worker(args: WorkerArgs) -> Result<()> {
    let coordinator = args.coordinator.clone();
    serve_coordinator(args, async move {
        let Some(address) = coordinator else {
            let input = std::os::fd::AsFd::as_fd(&std::io::stdin()).try_clone_to_owned()?;
            let socket = std::os::unix::net::UnixStream::from(input);
            socket.peer_addr().context("standard input is not a socket: pass --coordinator HOST:PORT")?;
            socket.set_nonblocking(true)?;
            return Ok((open_channel(tokio::net::UnixStream::from_std(socket)?), None));
        };
        let socket = connect_to_coordinator(&address).await?;
        configure_socket(&socket)?;
        let own_address = socket.local_addr()?.ip();
        Ok((open_channel(socket), Some(own_address)))
    })
}

/// Runs a worker on this thread until the coordinator closes the channel. `connect` also returns the address from
/// which a remote worker has connected.
pub(super) fn serve_coordinator(
    args: WorkerArgs,
    connect: impl Future<Output = Result<(Channel<Command, Reply>, Option<IpAddr>)>>,
) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().on_thread_park(delay_wake_up).build_local(Default::default())?.block_on(async {
        let (channel, own_address) = connect.await?;
        let probe_address = own_address.map(|address| (address, args.probe_port.unwrap_or_default()));
        let probe_socket =
            probe_address.map(UdpSocket::bind).transpose().context("cannot bind --probe-port")?;
        let (monitor, load, outage) = Default::default();
        let worker = Worker { args, probe_socket, monitor, load, outage };
        let result = worker.serve_channel(channel).await;
        // A benchmark that has died must not leave this machine's node down.
        if let Some(outage) = worker.outage.get() {
            worker.set_node_running(true, outage).await?;
        }
        result
    })
}

struct Worker {
    args: WorkerArgs,
    probe_socket: Option<UdpSocket>,
    monitor: OnceCell<Monitor>,
    load: OnceCell<HostLoad>,
    /// Set from the start of the stop command until the start of the start command.
    outage: Cell<Option<Outage>>,
}

impl Worker {
    async fn serve_channel(&self, mut channel: Channel<Command, Reply>) -> Result<()> {
        let mut calls = FuturesUnordered::new();
        loop {
            let reply = tokio::select! {
                command = channel.try_next() => match command? {
                    None => return Ok(()),
                    Some(Command::CheckVersion(PROTOCOL_VERSION)) => Reply::Accepted(self.get_identity()?),
                    Some(Command::CheckVersion(version)) => {
                        Reply::Failed(format!("the worker speaks version {PROTOCOL_VERSION}, not {version}"))
                    }
                    Some(Command::Call(id, request)) => {
                        calls.push(async move {
                            Reply::Answer(id, self.execute_request(request).await.map_err(|error| format!("{error:#}")))
                        });
                        continue;
                    }
                },
                Some(reply) = calls.next() => reply,
            };
            channel.send(reply).await?;
        }
    }

    fn get_identity(&self) -> Result<WorkerIdentity> {
        Ok(WorkerIdentity {
            node: self.args.node.clone(),
            restarts_node: self.args.commands.is_configured(),
            probe_address: self.probe_socket.as_ref().map(UdpSocket::local_addr).transpose()?,
        })
    }

    async fn set_node_running(&self, is_running: bool, outage: Outage) -> Result<()> {
        let node = self.args.node.as_deref().context("it has no --node")?;
        self.outage.set((!is_running).then_some(outage));
        self.args.commands.set_node_running(node, is_running, outage).await
    }

    async fn execute_request(&self, request: Request) -> Result<Response> {
        let get_load = || self.load.get().context("it has no hosts");
        match request {
            Request::StartMonitor(peers) => {
                let socket = self.probe_socket.as_ref().context("it is not a remote worker")?.try_clone()?;
                let monitor = Monitor::start(socket, peers, self.args.probe_dir.as_deref())?;
                ensure!(self.monitor.set(monitor).is_ok(), "it already has a monitor");
            }
            Request::TakeMachineRecord => {
                return Ok(Response::Machine(self.monitor.get().context("it has no monitor")?.take_record()));
            }
            Request::SetNodeRunning { is_running, outage } => {
                self.set_node_running(is_running, outage).await?
            }
            Request::Connect(plan) => {
                let load = HostLoad::connect(plan, self.args.history_dir.as_deref()).await?;
                ensure!(self.load.set(load).is_ok(), "it already has hosts");
                return Ok(Response::Connections(get_load()?.count_connections().await?));
            }
            Request::SetWorkingSets(sets) => get_load()?.generator.set_working_sets(sets),
            Request::WriteBlocks(sets) => {
                let block_sets =
                    sets.into_iter().map(|set| set.map(|set| set.list_blocks()).unwrap_or_default());
                get_load()?.generator.access_blocks(Operation::Write, block_sets.collect()).await;
            }
            Request::BeginPhase(plan) => {
                get_load()?.generator.begin_phase(plan)?;
                return Ok(Response::Connections(get_load()?.count_connections().await?));
            }
            Request::GetProgress => return Ok(Response::Progress(get_load()?.generator.get_progress())),
            Request::ReadBack => get_load()?.read_back_blocks().await?,
            Request::TakeResult => {
                let load = get_load()?;
                let result = load.generator.take_result()?;
                let _ = timeout(CLOSE_TIMEOUT, future::join_all(load.hosts.iter().map(Host::close))).await;
                return Ok(Response::Finished(result));
            }
        }
        Ok(Response::Done)
    }
}

struct HostLoad {
    hosts: Vec<Host>,
    generator: Rc<Generator>,
}

async fn start_host(plan: HostPlan, keep_alive_interval: Duration) -> Result<(Host, Vec<VolumePlan>)> {
    let mut config = HostConfig::new(&plan.host_nqn, plan.endpoints);
    config.secret = plan.secret.map(voldrain_client::HostSecret);
    config.keep_alive_interval = keep_alive_interval;
    let host = Host::start(config)?;
    let _ = timeout(HOST_TURN_TIMEOUT, host.wait_until_connected()).await;
    Ok((host, plan.volumes))
}

async fn open_volume(host: &Host, plan: VolumePlan) -> Result<(VolumePlan, Volume)> {
    match host.open_volume(plan.nsid).await {
        Ok(volume) => Ok((plan, volume)),
        Err(error) => bail!("cannot open {}: {error}", plan.name),
    }
}

impl HostLoad {
    async fn connect(plan: WorkerPlan, history_directory: Option<&Path>) -> Result<Self> {
        let history_file = history_directory.map(|directory| {
            let path = get_history_path(directory, &plan);
            (std::fs::create_dir_all(directory).and_then(|()| File::create(&path)))
                .with_context(|| format!("cannot create {}", path.display()))
        });
        let starts = stream::iter(plan.hosts).map(|host| start_host(host, plan.keep_alive_interval));
        let (hosts, volume_plans): (Vec<_>, Vec<_>) =
            starts.buffered(CONNECTING_HOST_LIMIT).try_collect().await?;
        let mut volumes = Vec::new();
        for (host, plans) in hosts.iter().zip(volume_plans) {
            for plan in plans {
                volumes.push(open_volume(host, plan).await?);
            }
        }
        let _ =
            timeout(ALL_PATHS_TIMEOUT, future::join_all(hosts.iter().map(Host::wait_until_connected))).await;
        Ok(Self { hosts, generator: Generator::start(volumes, plan.seed, history_file.transpose()?)? })
    }

    async fn count_connections(&self) -> Result<Connections> {
        let statuses = future::try_join_all(self.hosts.iter().map(Host::get_status)).await?;
        let counts = statuses.iter().map(|status| Connections {
            established_count: status.statistics.established_association_count,
            missing_count: status.association_count.saturating_sub(status.ready_association_count) as u64,
        });
        Ok(counts.sum())
    }

    async fn read_back_blocks(&self) -> Result<()> {
        let volumes = vec![VolumePhasePlan::default(); self.generator.get_volume_count()];
        self.generator.begin_phase(PhasePlan { volumes, ..PhasePlan::default() })?;
        let block_sets = self.generator.list_written_blocks();
        self.generator.remaining_block_count.set(block_sets.iter().map(roaring::RoaringBitmap::len).sum());
        // The client's I/O timeout bounds this wait.
        while !self.generator.is_idle() {
            sleep(POLL_INTERVAL).await;
        }
        self.generator.access_blocks(Operation::ReadBack, self.generator.list_written_blocks()).await;
        Ok(())
    }
}
