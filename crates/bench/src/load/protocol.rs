//! Messages between the coordinator and a worker. Each command has exactly one reply, and calls may overlap.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_util::codec::Framed;
use voldrain_history::Summary;
use voldrain_schema::{DecodeError, StreamMessage};
use voldrain_transport::MessageCodec;
use voldrain_types::control::Endpoint;

use super::{PhaseResult, WorkingSet, Workload};
use crate::monitor::MachineRecord;
use crate::testbed::Outage;

pub const PROTOCOL_VERSION: u32 = 5;

/// The name of the coordinator's machine, if the workers run on it.
pub const LOCAL_MACHINE_NAME: &str = "this machine";
/// A remote worker or coordinator is lost once its machine has been silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

pub const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// I/O errors after this many are counted but not kept.
pub const MAX_KEPT_ERRORS: usize = 20;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub type Channel<Incoming, Outgoing> = Framed<Box<dyn Duplex>, MessageCodec<Incoming, Outgoing>>;

pub fn open_channel<Incoming, Outgoing>(stream: impl Duplex + 'static) -> Channel<Incoming, Outgoing> {
    Framed::new(Box::new(stream), MessageCodec::new(0))
}

pub fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    let options = socket2::SockRef::from(socket);
    let keepalive_interval = SILENCE_TIMEOUT / 4;
    options.set_tcp_keepalive(
        &socket2::TcpKeepalive::new().with_time(keepalive_interval).with_interval(keepalive_interval),
    )?;
    options.set_tcp_user_timeout(Some(SILENCE_TIMEOUT))?;
    socket.set_nodelay(true)
}

/// Both ends run the same `PROTOCOL_VERSION`, so the encoding is positional.
macro_rules! implement_stream_messages {
    ($($message:ty),*) => {$(
        impl StreamMessage for $message {
            fn encode(&self) -> Vec<u8> {
                postcard::to_stdvec(self).expect("messages contain only serializable types")
            }

            fn decode(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
                postcard::from_bytes(bytes).map(Some).map_err(|error| DecodeError::InvalidValue(error.to_string()))
            }
        }
    )*};
}

implement_stream_messages!(Command, Reply);

#[derive(Debug, Serialize, Deserialize)]
pub struct VolumePlan {
    /// Identifies the volume in its blocks and in the history.
    pub key: u64,
    pub name: String,
    pub nsid: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HostPlan {
    pub host_nqn: String,
    pub secret: Option<String>,
    pub endpoints: Vec<Endpoint>,
    pub volumes: Vec<VolumePlan>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WorkerPlan {
    pub hosts: Vec<HostPlan>,
    pub seed: u64,
    pub keep_alive_interval: Duration,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VolumePhasePlan {
    pub workload: Workload,
    /// Less than `GROUP_COUNT`.
    pub group: u8,
    /// Adds one 4 KiB request every 5 ms, reads and writes in turn.
    pub is_probed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhasePlan {
    /// One entry a volume. Empty keeps the previous phase's entries.
    pub volumes: Vec<VolumePhasePlan>,
    /// Restarts the count of distinct blocks written.
    pub resets_distinct_blocks: bool,
    /// Fills `PhaseResult::latencies_by_second`.
    pub records_seconds: bool,
    /// Fills `PhaseResult::due_latencies`.
    pub records_due_requests: bool,
    /// An open-loop request that is still not sent this long after it was due is dropped. It still counts as due in
    /// its volume's pause. Applies together with `volumes`.
    pub max_backlog: Option<Duration>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Stays the first variant, with the same fields, in every version.
    CheckVersion(u32),
    /// The number identifies the call's `Reply::Answer`.
    Call(u64, Request),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Starts to probe the worker's machine, and its round trips to the monitors at these addresses.
    StartMonitor(Vec<SocketAddr>),
    TakeMachineRecord,
    /// Runs the `--start-command` or the `--stop-command` from the worker's own command line.
    SetNodeRunning {
        is_running: bool,
        outage: Outage,
    },
    /// Connects all hosts to their nodes.
    Connect(WorkerPlan),
    /// One entry a volume. Until then a working set is the whole volume.
    SetWorkingSets(Vec<WorkingSet>),
    /// One entry a volume.
    WriteBlocks(Vec<Option<WorkingSet>>),
    BeginPhase(PhasePlan),
    GetProgress,
    /// Stops the load, waits for its requests, and reads back every block that was written.
    ReadBack,
    /// Follows `ReadBack`, which need not have ended, and closes the hosts.
    TakeResult,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Since the load started, like the next three.
    pub succeeded_count: u64,
    pub error_count: u64,
    pub violation_count: u64,
    pub dropped_count: u64,
    pub in_flight_count: u64,
    /// Of the latest prefill or read-back.
    pub remaining_block_count: u64,
    /// The longest pause that has ended since the previous `GetProgress`, or has not ended.
    pub longest_pause: Duration,
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |total, item| Self {
            succeeded_count: total.succeeded_count + item.succeeded_count,
            error_count: total.error_count + item.error_count,
            violation_count: total.violation_count + item.violation_count,
            dropped_count: total.dropped_count + item.dropped_count,
            in_flight_count: total.in_flight_count + item.in_flight_count,
            remaining_block_count: total.remaining_block_count + item.remaining_block_count,
            longest_pause: total.longest_pause.max(item.longest_pause),
        })
    }
}

/// The hosts' I/O associations.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Connections {
    /// Since the hosts started.
    pub established_count: u64,
    /// The connections that hosts attempt and do not have.
    pub missing_count: u64,
}

impl std::iter::Sum for Connections {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |total, item| Self {
            established_count: total.established_count + item.established_count,
            missing_count: total.missing_count + item.missing_count,
        })
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WorkerResult {
    pub phases: Vec<PhaseResult>,
    pub summary: Summary,
    pub error_count: u64,
    /// The first I/O errors.
    pub errors: Vec<String>,
    pub unread_block_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Stays the first variant in every version.
    Failed(String),
    Accepted(WorkerIdentity),
    Answer(u64, Result<Response, String>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WorkerIdentity {
    /// The node on its machine.
    pub node: Option<String>,
    pub restarts_node: bool,
    /// `None` for a worker that the coordinator has started.
    pub probe_address: Option<SocketAddr>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    Connections(Connections),
    Progress(Progress),
    Machine(MachineRecord),
    Finished(WorkerResult),
}

/// Returns a file name for one worker's history that no other worker of the run uses.
pub fn get_history_path(directory: &std::path::Path, plan: &WorkerPlan) -> PathBuf {
    directory.join(format!("{:016x}.history", plan.seed))
}
