//! Splits hosts over workers, announces phases and merges the results.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{SinkExt, TryStreamExt, future};
use tokio::net::{TcpListener, UnixStream};
use tokio::process::Child;
use tokio::time::timeout;
use voldrain_api::{Attachment, Volume};
use voldrain_history::Summary;
use voldrain_types::control::Endpoint;

use super::protocol::*;
use super::worker::serve_coordinator;
use super::{PhaseResult, WorkingSet};

/// An association takes two descriptors, and the hard limit of a process is often about 20,000.
const MAX_ASSOCIATIONS_PER_WORKER: usize = 7000;
/// Keeps a worker at a fraction of a core, so that its scheduling delay stays small.
const IOPS_PER_WORKER: f64 = 5000.0;
const REMOTE_WORKER_TIMEOUT: Duration = Duration::from_secs(600);

/// Where the load runs.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Load generators")]
pub struct WorkerOptions {
    /// The number of load processes [default: follows the rate and the number of connections]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    pub workers: Option<u16>,

    /// Start no workers here, and wait at this address for `voldrain bench worker` processes.
    /// The connection is not authenticated: use a trusted network
    #[arg(long, value_name = "IP:PORT", requires = "workers")]
    pub listen: Option<SocketAddr>,

    /// Record every request in files in this directory, for check-history
    #[arg(long, value_name = "DIR", conflicts_with = "listen")]
    pub history_dir: Option<PathBuf>,

    /// The interval of each association's Keep Alive commands [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub keep_alive: Option<Duration>,

    /// Runs the workers as threads, for callers whose executable is not `voldrain`.
    #[arg(skip)]
    pub is_in_process: bool,
}

struct WorkerLink {
    channel: Channel<Reply, Command>,
    /// The index in the load of each of the worker's volumes.
    volume_indexes: Vec<usize>,
    /// `None` on this machine.
    remote_address: Option<IpAddr>,
    _process: Option<Child>,
}

impl WorkerLink {
    async fn send_command(&mut self, command: Command) -> Result<Reply> {
        self.channel.send(command).await.context("a load worker has exited")?;
        match self.channel.try_next().await?.context("a load worker has exited")? {
            Reply::Failed(message) => bail!("{message}"),
            reply => Ok(reply),
        }
    }

    async fn start(options: &WorkerOptions, listener: Option<&TcpListener>) -> Result<Self> {
        let mut remote_address = None;
        let (channel, process) = if let Some(listener) = listener {
            let accepted = timeout(REMOTE_WORKER_TIMEOUT, listener.accept()).await;
            let (socket, address) =
                accepted.context("too few workers connected to the --listen address")??;
            socket.set_nodelay(true)?;
            remote_address = Some(address.ip());
            (open_channel(socket), None)
        } else if options.is_in_process {
            let (coordinator_stream, worker_stream) = tokio::io::duplex(1 << 16);
            let history_directory = options.history_dir.clone();
            std::thread::spawn(|| {
                serve_coordinator(history_directory, async { Ok(open_channel(worker_stream)) })
            });
            (open_channel(coordinator_stream), None)
        } else {
            let (coordinator_stream, worker_stream) = UnixStream::pair()?;
            let mut command = tokio::process::Command::new(std::env::current_exe()?);
            command
                .args(["bench", "worker"])
                .stdin(OwnedFd::from(worker_stream.into_std()?))
                .stdout(Stdio::null());
            if let Some(directory) = &options.history_dir {
                command.arg("--history-dir").arg(directory);
            }
            let process =
                command.process_group(0).kill_on_drop(true).spawn().context("cannot start a worker")?;
            (open_channel(coordinator_stream), Some(process))
        };
        Ok(Self { channel, volume_indexes: Vec::new(), remote_address, _process: process })
    }
}

/// The merged results of all workers.
#[derive(Debug, Default)]
pub struct LoadResult {
    /// In the order of the `begin_phase` calls.
    pub phases: Vec<PhaseResult>,
    pub summary: Summary,
    pub error_count: u64,
    pub errors: Vec<String>,
}

/// Connected hosts. Dropping it stops the load.
pub struct Load {
    workers: Vec<WorkerLink>,
    volume_count: usize,
    phase_count: usize,
    /// Every node runs on a machine with a worker.
    pub covers_nodes: bool,
}

pub fn list_endpoints(attachment: &Attachment) -> impl Iterator<Item = Endpoint> {
    attachment.paths.iter().map(|path| Endpoint { address: path.address.clone(), port: path.port })
}

/// Groups `volumes` by their first attachment. Returns each host with the indexes of its volumes.
fn plan_hosts(volumes: &[Volume], secret: Option<&str>) -> Result<Vec<(HostPlan, Vec<usize>)>> {
    let mut hosts = BTreeMap::new();
    for (index, volume) in volumes.iter().enumerate() {
        let attachment =
            volume.attachments.first().with_context(|| format!("{} has no host", volume.name))?;
        let (host, indexes) = hosts.entry(&attachment.host_nqn).or_insert_with(|| {
            let host_nqn = attachment.host_nqn.clone();
            (
                HostPlan {
                    host_nqn,
                    secret: secret.map(str::to_owned),
                    endpoints: Vec::new(),
                    volumes: Vec::new(),
                },
                Vec::new(),
            )
        });
        for endpoint in list_endpoints(attachment) {
            if !host.endpoints.contains(&endpoint) {
                host.endpoints.push(endpoint);
            }
        }
        let key = volume.uuid.as_u64_pair().0;
        host.volumes.push(VolumePlan { key, name: volume.name.clone(), nsid: attachment.nsid });
        indexes.push(index);
    }
    Ok(hosts.into_values().collect())
}

impl Load {
    /// Connects the first host of each of `volumes`, which must never have been written.
    pub async fn connect(
        volumes: &[Volume],
        host_secret: Option<&str>,
        expected_iops: f64,
        seed: u64,
        options: &WorkerOptions,
    ) -> Result<Self> {
        let hosts = plan_hosts(volumes, host_secret)?;
        let association_count: usize = hosts.iter().map(|(host, _)| host.endpoints.len() + 1).sum();
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_count = ((expected_iops / IOPS_PER_WORKER).ceil() as usize)
            .min(core_count.div_ceil(2))
            .max(association_count.div_ceil(MAX_ASSOCIATIONS_PER_WORKER))
            .clamp(1, hosts.len().max(1));
        let worker_count = options.workers.map_or(default_count, usize::from);
        let listener = match options.listen {
            Some(address) => {
                Some(TcpListener::bind(address).await.with_context(|| format!("cannot bind {address}"))?)
            }
            None => None,
        };
        let mut load =
            Self { workers: Vec::new(), volume_count: volumes.len(), phase_count: 0, covers_nodes: false };
        let mut plans = Vec::new();
        for index in 0..worker_count as u64 {
            load.workers.push(WorkerLink::start(options, listener.as_ref()).await?);
            let keep_alive_interval = options.keep_alive.unwrap_or(Duration::from_secs(5));
            plans.push(WorkerPlan { hosts: Vec::new(), seed: seed.wrapping_add(index), keep_alive_interval });
        }
        let has_worker = |address: IpAddr| {
            let is_local = || std::net::UdpSocket::bind((address, 0)).is_ok();
            load.workers
                .iter()
                .any(|worker| worker.remote_address.map_or_else(is_local, |other| other == address))
        };
        let addresses = hosts.iter().flat_map(|(host, _)| &host.endpoints).map(|endpoint| &endpoint.address);
        load.covers_nodes =
            BTreeSet::from_iter(addresses).into_iter().all(|address| address.parse().is_ok_and(has_worker));
        for (index, (host, volume_indexes)) in hosts.into_iter().enumerate() {
            plans[index % worker_count].hosts.push(host);
            load.workers[index % worker_count].volume_indexes.extend(volume_indexes);
        }
        load.broadcast_command(|_| Command::CheckVersion(PROTOCOL_VERSION)).await?;
        let mut plans = plans.into_iter();
        load.broadcast_command(|_| Command::Connect(plans.next().expect("each worker has a plan"))).await?;
        Ok(load)
    }

    pub fn get_worker_count(&self) -> usize {
        self.workers.len()
    }

    pub fn get_volume_count(&self) -> usize {
        self.volume_count
    }

    /// Returns the index that the next phase will have in `LoadResult::phases`.
    pub fn get_phase_count(&self) -> usize {
        self.phase_count
    }

    async fn broadcast_command(
        &mut self,
        mut create_command: impl FnMut(&[usize]) -> Command,
    ) -> Result<Progress> {
        let calls: Vec<_> = self
            .workers
            .iter_mut()
            .map(|worker| worker.send_command(create_command(&worker.volume_indexes)))
            .collect();
        let replies = future::try_join_all(calls).await?;
        let get_progress = |reply| if let Reply::Progress(progress) = reply { Some(progress) } else { None };
        Ok(replies.into_iter().filter_map(get_progress).sum())
    }

    pub async fn set_working_sets(&mut self, sets: &[WorkingSet]) -> Result<Progress> {
        self.broadcast_command(|indexes| {
            Command::SetWorkingSets(indexes.iter().map(|index| sets[*index]).collect())
        })
        .await
    }

    pub async fn prefill_volumes(&mut self) -> Result<Progress> {
        self.broadcast_command(|_| Command::Prefill).await
    }

    pub async fn get_progress(&mut self) -> Result<Progress> {
        self.broadcast_command(|_| Command::GetProgress).await
    }

    /// Returns once every worker is in the new phase.
    pub async fn begin_phase(&mut self, plan: &PhasePlan) -> Result<Progress> {
        self.phase_count += 1;
        self.broadcast_command(|indexes| {
            let volumes = indexes.iter().filter_map(|index| plan.volumes.get(*index).copied()).collect();
            Command::BeginPhase(PhasePlan { volumes, ..*plan })
        })
        .await
    }

    /// Stops the load and reads back every block that was written.
    pub async fn finish(mut self) -> Result<LoadResult> {
        let replies =
            future::try_join_all(self.workers.iter_mut().map(|worker| worker.send_command(Command::Finish)))
                .await?;
        let mut total = LoadResult::default();
        for (worker, reply) in self.workers.iter().zip(replies) {
            let Reply::Finished(result) = reply else { bail!("a worker answered Finish with {reply:?}") };
            total.phases.resize_with(result.phases.len(), || PhaseResult {
                volumes: vec![Default::default(); self.volume_count],
                covers_nodes: self.covers_nodes,
                ..PhaseResult::default()
            });
            for (phase, other) in total.phases.iter_mut().zip(&result.phases) {
                phase.merge(other, &worker.volume_indexes);
            }
            total.summary.merge(result.summary);
            total.error_count += result.error_count;
            total.errors.extend(result.errors);
        }
        total.errors.truncate(MAX_KEPT_ERRORS);
        Ok(total)
    }
}

impl LoadResult {
    /// Describes the I/O errors and the checker's violations, if there are any.
    pub fn list_failures(&self) -> Vec<String> {
        let errors =
            self.errors.first().map(|first| format!("{} I/O errors, first: {first}", self.error_count));
        let violations = (self.summary.violations.first())
            .map(|first| format!("{} checker violations, first: {first}", self.summary.violation_count));
        errors.into_iter().chain(violations).collect()
    }
}
