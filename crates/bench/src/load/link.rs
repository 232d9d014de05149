//! The coordinator's connection to one worker: a thread, a child process or a process on another machine.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{SinkExt, StreamExt, TryStreamExt, stream::FuturesUnordered};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::process::Child;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::protocol::*;
use super::worker::{WorkerArgs, serve_coordinator};
use crate::testbed::log_progress;

/// The wait for the first remote worker.
const FIRST_WORKER_TIMEOUT: Duration = Duration::from_secs(600);
const DEFAULT_WORKER_TIMEOUT: Duration = Duration::from_secs(60);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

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

    /// Start with fewer than --workers when no further one has connected for this long [default: 60s]
    #[arg(long, value_name = "DURATION", requires = "listen", value_parser = humantime::parse_duration)]
    pub worker_timeout: Option<Duration>,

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

type Call = (Request, oneshot::Sender<Result<Response, String>>);

/// Clones share the connection, which closes when the last one is dropped.
#[derive(Clone)]
pub struct WorkerLink {
    calls: mpsc::UnboundedSender<Call>,
    pub identity: Arc<WorkerIdentity>,
}

/// Forwards `calls` and their answers until either side closes.
async fn forward_calls(
    channel: Channel<Reply, Command>,
    mut calls: mpsc::UnboundedReceiver<Call>,
    _process: Option<Child>,
) {
    let (mut commands, mut replies) = channel.split();
    let pending = std::sync::Mutex::new(HashMap::new());
    let lock_pending = || pending.lock().expect("no holder panics");
    let send_commands = async {
        for id in 0.. {
            let Some((request, answer)) = calls.recv().await else { return };
            lock_pending().insert(id, answer);
            if commands.send(Command::Call(id, request)).await.is_err() {
                return;
            }
        }
    };
    let receive_replies = async {
        while let Some(Ok(Reply::Answer(id, result))) = replies.next().await {
            if let Some(answer) = lock_pending().remove(&id) {
                // The caller may have timed out.
                let _ = answer.send(result);
            }
        }
    };
    tokio::select! { () = send_commands => {}, () = receive_replies => {} }
}

impl WorkerLink {
    async fn open(mut channel: Channel<Reply, Command>, process: Option<Child>) -> Result<Self> {
        channel.send(Command::CheckVersion(PROTOCOL_VERSION)).await.context("a load worker has exited")?;
        let identity = match channel.try_next().await?.context("a load worker has exited")? {
            Reply::Accepted(identity) => Arc::new(identity),
            Reply::Failed(message) => bail!("{message}"),
            reply => bail!("a worker answered CheckVersion with {reply:?}"),
        };
        let (calls, receiver) = mpsc::unbounded_channel();
        tokio::spawn(forward_calls(channel, receiver, process));
        Ok(Self { calls, identity })
    }

    pub async fn start_local(options: &WorkerOptions) -> Result<Self> {
        if options.is_in_process {
            let (coordinator_stream, worker_stream) = tokio::io::duplex(1 << 16);
            let args = WorkerArgs::for_local_worker(options.history_dir.clone());
            std::thread::spawn(move || {
                serve_coordinator(args, async { Ok((open_channel(worker_stream), None)) })
            });
            return Self::open(open_channel(coordinator_stream), None).await;
        }
        let (coordinator_stream, worker_stream) = UnixStream::pair()?;
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command
            .args(["bench", "worker"])
            .stdin(OwnedFd::from(worker_stream.into_std()?))
            .stdout(Stdio::null());
        if let Some(directory) = &options.history_dir {
            command.arg("--history-dir").arg(directory);
        }
        let process = command.process_group(0).kill_on_drop(true).spawn().context("cannot start a worker")?;
        // It holds the worker's end of the socket, which must close when the worker exits.
        drop(command);
        Self::open(open_channel(coordinator_stream), Some(process)).await
    }

    async fn open_remote(socket: TcpStream) -> Result<Self> {
        configure_socket(&socket)?;
        timeout(HANDSHAKE_TIMEOUT, Self::open(open_channel(socket), None)).await?
    }

    /// Returns the workers that connect to `--listen`, sorted by address, or none without that option.
    pub async fn accept_remote(options: &WorkerOptions) -> Result<Vec<Self>> {
        let (Some(address), Some(expected_count)) = (options.listen, options.workers.map(usize::from)) else {
            return Ok(Vec::new());
        };
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot bind {address}"))?;
        log_progress(format_args!("waiting for {expected_count} workers at {}", listener.local_addr()?));
        let (mut links, mut handshakes) = (Vec::new(), FuturesUnordered::new());
        let mut deadline = Instant::now() + FIRST_WORKER_TIMEOUT;
        while links.len() < expected_count {
            tokio::select! {
                accepted = timeout_at(deadline, listener.accept()) => {
                    let Ok(accepted) = accepted else { break };
                    let (socket, peer) = accepted?;
                    handshakes.push(async move { (peer, Self::open_remote(socket).await) });
                    deadline = Instant::now() + options.worker_timeout.unwrap_or(DEFAULT_WORKER_TIMEOUT);
                }
                Some((peer, result)) = handshakes.next() => match result {
                    Ok(link) => links.push(link),
                    Err(error) => log_progress(format_args!("ignoring the worker at {peer}: {error:#}")),
                },
            }
        }
        ensure!(!links.is_empty(), "no worker connected to the --listen address {address}");
        if links.len() < expected_count {
            log_progress(format_args!("starting with {} of {expected_count} workers", links.len()));
        }
        links.sort_by_key(|link| (link.identity.probe_address, link.identity.node.clone()));
        Ok(links)
    }

    /// Names the worker in messages.
    pub fn get_name(&self) -> String {
        let address = self.identity.probe_address.map(|address| address.ip().to_string());
        self.identity.node.clone().or(address).unwrap_or_else(|| LOCAL_MACHINE_NAME.to_owned())
    }

    /// Queues `request` at once. The worker starts requests in the order of the calls, also if the returned future
    /// is dropped.
    pub fn call(&self, request: Request) -> impl Future<Output = Result<Response>> + use<'_> {
        let (sender, answer) = oneshot::channel();
        // A closed connection drops `sender`.
        let _ = self.calls.send((request, sender));
        async move {
            let result = answer.await.unwrap_or_else(|_| Err("it has exited or is unreachable".to_owned()));
            result.map_err(|message| anyhow!("the load worker on {}: {message}", self.get_name()))
        }
    }
}
