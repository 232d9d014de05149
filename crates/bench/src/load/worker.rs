//! A worker: executes the coordinator's commands on one thread.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{SinkExt, StreamExt, TryStreamExt, future, stream};
use roaring::RoaringBitmap;
use tokio::net::TcpStream;
use voldrain_client::{Host, HostConfig, Volume};
use voldrain_history::Operation;

use super::generator::Generator;
use super::protocol::*;
use super::workload::Access;

const CONNECTING_HOST_LIMIT: usize = 4;
/// The requests that a worker has in flight while it prefills or reads back.
const BULK_QUEUE_DEPTH: usize = 16;
const BULK_REQUEST_BLOCKS: u32 = 64;
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Generate part of the load of a benchmark that runs elsewhere. One worker uses one core
#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArgs {
    /// The benchmark's --listen address [default: commands arrive on standard input]
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: Option<String>,

    /// Record every request in a file in this directory, for check-history
    #[arg(long, value_name = "DIR")]
    history_dir: Option<PathBuf>,
}

pub fn run_worker(args: WorkerArgs) -> Result<()> {
    serve_coordinator(args.history_dir, async move {
        let Some(address) = args.coordinator else {
            let input = std::os::fd::AsFd::as_fd(&std::io::stdin()).try_clone_to_owned()?;
            let socket = std::os::unix::net::UnixStream::from(input);
            socket.peer_addr().context("standard input is not a socket: pass --coordinator HOST:PORT")?;
            socket.set_nonblocking(true)?;
            return Ok(open_channel(tokio::net::UnixStream::from_std(socket)?));
        };
        let deadline = Instant::now() + COORDINATOR_TIMEOUT;
        loop {
            match TcpStream::connect(&address).await {
                Ok(socket) => {
                    socket.set_nodelay(true)?;
                    return Ok(open_channel(socket));
                }
                Err(error)
                    if error.kind() == std::io::ErrorKind::ConnectionRefused && Instant::now() < deadline =>
                {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot reach the coordinator {address}"));
                }
            }
        }
    })
}

/// Runs a worker on this thread until the coordinator closes the channel.
pub(super) fn serve_coordinator(
    history_directory: Option<PathBuf>,
    connect: impl Future<Output = Result<Channel<Command, Reply>>>,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let mut channel = connect.await?;
        let mut worker = None;
        while let Some(command) = channel.try_next().await? {
            let reply = tokio::select! {
                reply = execute_command(&mut worker, command, history_directory.as_deref()) => reply,
                _ = channel.next() => break,
            };
            channel.send(reply.unwrap_or_else(|error| Reply::Failed(format!("{error:#}")))).await?;
        }
        Ok(())
    })
}

struct Worker {
    hosts: Vec<Host>,
    generator: Rc<Generator>,
}

async fn execute_command(
    worker: &mut Option<Worker>,
    command: Command,
    history: Option<&Path>,
) -> Result<Reply> {
    match (command, worker.as_ref()) {
        (Command::CheckVersion(version), _) => {
            ensure!(
                version == PROTOCOL_VERSION,
                "the worker speaks version {PROTOCOL_VERSION}, not {version}"
            );
            return Ok(Reply::Progress(Progress::default()));
        }
        (Command::Connect(plan), _) => *worker = Some(Worker::connect(plan, history).await?),
        (_, None) => bail!("the worker has no hosts yet"),
        (Command::SetWorkingSets(sets), Some(worker)) => worker.generator.set_working_sets(sets),
        (Command::Prefill, Some(worker)) => worker.prefill_volumes().await?,
        (Command::BeginPhase(plan), Some(worker)) => worker.generator.begin_phase(plan)?,
        (Command::GetProgress, _) => {}
        (Command::Finish, Some(worker)) => return Ok(Reply::Finished(worker.finish().await?)),
    }
    Ok(Reply::Progress(worker.as_ref().context("the worker has no hosts")?.get_progress().await?))
}

async fn connect_host(
    plan: HostPlan,
    keep_alive_interval: Duration,
) -> Result<(Host, Vec<(VolumePlan, Volume)>)> {
    let mut config = HostConfig::new(&plan.host_nqn, plan.endpoints);
    config.secret = plan.secret.map(voldrain_client::HostSecret);
    config.keep_alive_interval = keep_alive_interval;
    let host = Host::start(config)?;
    host.wait_until_connected().await.with_context(|| format!("host {} cannot connect", plan.host_nqn))?;
    let mut volumes = Vec::new();
    for plan in plan.volumes {
        let volume =
            host.open_volume(plan.nsid).await.with_context(|| format!("cannot open {}", plan.name))?;
        volumes.push((plan, volume));
    }
    Ok((host, volumes))
}

impl Worker {
    async fn connect(plan: WorkerPlan, history_directory: Option<&Path>) -> Result<Self> {
        let history_file = history_directory.map(|directory| {
            let path = get_history_path(directory, &plan);
            (std::fs::create_dir_all(directory).and_then(|()| File::create(&path)))
                .with_context(|| format!("cannot create {}", path.display()))
        });
        let connections = stream::iter(plan.hosts).map(|host| connect_host(host, plan.keep_alive_interval));
        let (hosts, volumes): (Vec<_>, Vec<_>) =
            connections.buffered(CONNECTING_HOST_LIMIT).try_collect().await?;
        let volumes = volumes.into_iter().flatten().collect();
        Ok(Self { hosts, generator: Generator::start(volumes, plan.seed, history_file.transpose()?)? })
    }

    async fn get_progress(&self) -> Result<Progress> {
        let statuses = future::try_join_all(self.hosts.iter().map(Host::get_status)).await?;
        let connection_count =
            statuses.iter().map(|status| status.statistics.established_association_count).sum();
        Ok(Progress { connection_count, ..self.generator.get_progress() })
    }

    /// Applies `operation` to the blocks that `get_blocks` returns for each volume index.
    /// Stops at the first error, so that an unavailable cluster costs one I/O timeout.
    async fn access_blocks(&self, operation: Operation, get_blocks: impl Fn(usize) -> RoaringBitmap) -> bool {
        let iter_accesses = |index| {
            let mut blocks = get_blocks(index).into_iter().peekable();
            stream::iter(std::iter::from_fn(move || {
                let (first, mut block_count) = (blocks.next()?, 1);
                while block_count < BULK_REQUEST_BLOCKS && blocks.next_if_eq(&(first + block_count)).is_some()
                {
                    block_count += 1;
                }
                Some((index, Access { operation, first_block: first.into(), block_count }))
            }))
        };
        // The largest volumes get the whole queue depth once the others are done.
        stream::iter(0..self.generator.get_volume_count())
            .flat_map_unordered(BULK_QUEUE_DEPTH, iter_accesses)
            .map(|(index, access)| self.generator.execute_access(index, access))
            .buffer_unordered(BULK_QUEUE_DEPTH)
            .all(future::ready)
            .await
    }

    async fn prefill_volumes(&self) -> Result<()> {
        if !self
            .access_blocks(Operation::Write, |index| self.generator.get_working_set(index).list_blocks())
            .await
        {
            bail!("the prefill failed: {}", self.generator.take_result()?.errors.join("; "));
        }
        Ok(())
    }

    async fn finish(&self) -> Result<WorkerResult> {
        let volumes = vec![VolumePhasePlan::default(); self.generator.get_volume_count()];
        self.generator.begin_phase(PhasePlan { volumes, ..PhasePlan::default() })?;
        // The client's I/O timeout bounds this wait.
        while !self.generator.is_idle() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.access_blocks(Operation::ReadBack, |index| self.generator.get_written_blocks(index)).await;
        future::join_all(self.hosts.iter().map(Host::close)).await;
        Ok(self.generator.take_result()?)
    }
}
