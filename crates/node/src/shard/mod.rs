//! The shards, their threads, and the messages to and from them.

mod activity_meter;
mod balancer;
mod connections;
mod counters;
mod disks;
mod driver;
mod event_loop;
mod load_meter;
mod mailbox;
mod measurements;
mod queue_delay;
mod registration;
mod socket_waits;
mod standby;
mod stop_delay;
mod store_driver;
mod threads;
mod time_slice;
mod wait_recorder;
mod worker;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::mpsc::UnboundedSender;
use voldrain_disk_io::LocalSubmitter;
use voldrain_node_core::{RoutedMessage, ShardCommand, ShardReport};
use voldrain_nvme::server::{ConnectionOptions, Handshake};
use voldrain_replication::{LinkKey, NodeEgress, ReplicationConfig};
use voldrain_storage::{SnapshotData, SnapshotRead, SnapshotReadError};
use voldrain_types::{DiskId, NodeId, RunId, Timestamp, VolumeId};

use self::event_loop::Shard;
use self::mailbox::Mailbox;
use self::standby::Standby;
use self::threads::ThreadSet;
use self::worker::Worker;
use crate::config::NodeConfig;
use crate::data_directory::DataDirectory;
use crate::disk::{OpenStore, SharedDisk};
use crate::metrics::Metrics;
use crate::socket::Socket;

/// A thread that spends this long between two waits for events stops the node's heartbeats.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// The least memory of a shard's NVMe server, and of its replicator.
const MIN_BUFFER_BYTES: usize = 4 << 20;

/// A host's connection whose Connect command has arrived.
pub(crate) struct HostConnection {
    pub socket: Socket,
    pub handshake: Handshake,
    pub options: ConnectionOptions,
}

pub(crate) type SnapshotReply = tokio::sync::oneshot::Sender<Result<SnapshotData, SnapshotReadError>>;

pub(crate) enum ShardMessage {
    Command(ShardCommand),
    InboundLink {
        source: NodeId,
        socket: Box<Socket>,
    },
    /// The outcome of a `ConnectRequest`. `None` if it failed.
    OutboundLink {
        key: LinkKey,
        attempt_number: u64,
        socket: Option<Box<Socket>>,
    },
    HostConnection(Box<HostConnection>),
    AddDisk(DiskId, Box<OpenStore>),
    RemoveDisk(DiskId),
    ReadSnapshot(Box<(VolumeId, SnapshotRead, SnapshotReply)>),
    /// Answers `ShardEvent::ReadBackup`.
    FillData(Box<(u64, VolumeId, Result<SnapshotData, voldrain_types::FillError>)>),
    Stop,
    FromShard(RoutedMessage),
    /// Another thread has sent what the connection in `slot` handed over.
    HandoverFinished {
        slot: usize,
    },
    /// The descriptor in `slot` has had an event on a thread that did not run the shard.
    ForwardedEvent {
        slot: usize,
    },
}

pub(crate) struct ConnectRequest {
    pub shard_index: u16,
    pub key: LinkKey,
    pub attempt_number: u64,
}

/// From a shard to the control thread. Their number follows controller updates, link failures and restores, not hosts' I/O.
pub(crate) enum ShardEvent {
    Connect(ConnectRequest),
    CloseHostConnection(std::net::TcpStream),
    Report(Box<ShardReport>),
    ReadBackup(VolumeId, voldrain_backup::RestoreRead),
    Exited,
}

struct SharedState {
    mailboxes: Vec<Mailbox<ShardMessage>>,
    threads: Arc<ThreadSet>,
    /// The disk of the data directory.
    disk: Arc<SharedDisk>,
    metrics: Metrics,
    socket_waits: socket_waits::SocketWaits,
    origin: Duration,
}

/// A handle to all shards of the node.
#[derive(Clone)]
pub(crate) struct ShardSet(Arc<SharedState>);

impl ShardSet {
    pub fn get_shard_count(&self) -> u16 {
        self.0.mailboxes.len() as u16
    }

    pub fn get_shard(&self, shard_index: u16) -> &Mailbox<ShardMessage> {
        &self.0.mailboxes[usize::from(shard_index)]
    }

    pub fn get_volume_shard(&self, volume: VolumeId) -> &Mailbox<ShardMessage> {
        self.get_shard(volume.get_shard_index(self.get_shard_count()))
    }

    pub fn broadcast(&self, create_message: impl Fn() -> ShardMessage) {
        Mailbox::broadcast(self.0.mailboxes.iter(), create_message);
    }

    pub fn get_metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub fn get_data_directory_disk(&self) -> &SharedDisk {
        &self.0.disk
    }

    /// Whether no shard is stuck. It wakes no shard, so an idle node stays idle.
    pub fn is_making_progress(&self) -> bool {
        !self.0.threads.has_thread_busy_since(self.get_time().saturating_sub(PROGRESS_TIMEOUT))
    }

    pub fn get_time(&self) -> Timestamp {
        read_boot_time() - self.0.origin
    }

    fn get_socket_waits(&self) -> &socket_waits::SocketWaits {
        &self.0.socket_waits
    }

    fn get_threads(&self) -> &Arc<ThreadSet> {
        &self.0.threads
    }
}

/// Delivers the result of a worker. Its threads are not joined, because one may be blocked on a hung disk.
pub(crate) type WorkerExit = mpsc::Receiver<Result<()>>;

/// Tells the control thread when a worker ends, and the other workers if it has failed, also by a panic.
struct ExitNotifier {
    events: UnboundedSender<ShardEvent>,
    threads: Arc<ThreadSet>,
    result_sender: mpsc::Sender<Result<()>>,
    has_left_loop: bool,
}

impl Drop for ExitNotifier {
    fn drop(&mut self) {
        if !self.has_left_loop {
            self.threads.record_failure();
        }
        let _ = self.events.send(ShardEvent::Exited);
    }
}

/// Recovers the stores in parallel, and then starts as many workers as there are shards.
pub(crate) fn start_shards(
    config: &NodeConfig,
    directory: &DataDirectory,
    run: RunId,
    events: UnboundedSender<ShardEvent>,
) -> Result<(ShardSet, Vec<WorkerExit>)> {
    let shard_count = directory.get_shard_count();
    let (threads, polls) = ThreadSet::new(shard_count.into())?;
    let paths: Vec<_> = (0..shard_count).map(|index| directory.get_shard_path(index)).collect();
    let disk = SharedDisk::new(config.data_directory.clone());
    let stores = crate::disk::open_stores(&disk, &paths, &config.disk)?;
    let shard_set = ShardSet(Arc::new(SharedState {
        mailboxes: (0..shard_count).map(|_| Mailbox::new(threads.signals.clone())).collect(),
        threads: Arc::new(threads),
        disk,
        metrics: Metrics::default(),
        socket_waits: Default::default(),
        origin: read_boot_time(),
    }));
    let node_egress = NodeEgress::new(shard_count);
    let mut shards = Vec::new();
    for (index, store) in (0..shard_count).zip(stores) {
        let buffer_bytes = (config.buffer_memory_bytes / 2 / usize::from(shard_count)).max(MIN_BUFFER_BYTES);
        let move_bytes_per_second =
            config.move_bandwidth.and_then(|size| size.0.div_ceil(shard_count.into()).try_into().ok());
        let config = ReplicationConfig {
            node_egress: node_egress.clone(),
            buffer_bytes,
            move_bytes_per_second,
            ..ReplicationConfig::new(run, index, shard_count)
        };
        shards.push(Box::new(Shard::new(config, store, shard_set.clone(), events.clone())?));
    }
    // The workers' threads inherit the time slice from this temporary one.
    let start_with_time_slice = || {
        config.time_slice.map(time_slice::set_time_slice).transpose().context("cannot apply time_slice")?;
        start_workers(config, &shard_set, shards, polls, events)
    };
    let exits = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, start_with_time_slice)?;
        thread.join().ok().context("the thread to start the workers panicked")?
    })?;
    Ok((shard_set, exits))
}

/// The first worker starts with all `shards`.
fn start_workers(
    config: &NodeConfig,
    shard_set: &ShardSet,
    mut shards: Vec<Box<Shard>>,
    polls: Vec<mio::Poll>,
    events: UnboundedSender<ShardEvent>,
) -> Result<Vec<WorkerExit>> {
    let mut exits = Vec::new();
    for (index, poll) in polls.into_iter().enumerate() {
        let (result_sender, exit) = mpsc::channel();
        let threads = shard_set.get_threads().clone();
        let notifier = ExitNotifier { events: events.clone(), threads, result_sender, has_left_loop: false };
        let worker = Worker::new(
            index,
            shard_set.clone(),
            std::mem::take(&mut shards),
            poll,
            config.busy_poll,
            notifier,
        )?;
        let standby = Arc::new(Standby::new());
        // A worker without a standby leaves all submissions to the stores' threads.
        let has_standby = config.has_inline_submission && LocalSubmitter::is_available();
        for worker in [Some(Box::new(worker))].into_iter().chain(has_standby.then_some(None)) {
            let standby = standby.clone();
            std::thread::Builder::new().name(format!("shards-{index}")).spawn(move || {
                if let Err(error) = voldrain_disk_io::mark_thread_as_io_flusher() {
                    tracing::debug!(%error, "cannot set PR_SET_IO_FLUSHER");
                }
                Worker::run_thread(worker, &standby)
            })?;
        }
        exits.push(exit);
    }
    Ok(exits)
}

/// Closes all connections and stores.
pub(crate) fn stop_shards(shards: &ShardSet, exits: Vec<WorkerExit>) -> Result<()> {
    shards.get_threads().stop_balancing();
    shards.broadcast(|| ShardMessage::Stop);
    let results: Vec<_> =
        exits.into_iter().map(|exit| exit.recv().ok().context("a shard thread panicked")?).collect();
    results.into_iter().collect()
}

/// Unlike `Instant`, it advances while the machine is suspended, so that no lease outlasts its duration.
fn read_boot_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    Duration::try_from(time).expect("CLOCK_BOOTTIME is not negative")
}
