//! Messages between the coordinator and a worker. Each command has exactly one reply.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::Framed;
use voldrain_history::Summary;
use voldrain_schema::{DecodeError, StreamMessage};
use voldrain_transport::MessageCodec;
use voldrain_types::control::Endpoint;

use super::{PhaseResult, WorkingSet, Workload};

pub const PROTOCOL_VERSION: u32 = 4;

pub const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// I/O errors after this many are counted but not kept.
pub const MAX_KEPT_ERRORS: usize = 20;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub type Channel<Incoming, Outgoing> = Framed<Box<dyn Duplex>, MessageCodec<Incoming, Outgoing>>;

pub fn open_channel<Incoming, Outgoing>(stream: impl Duplex + 'static) -> Channel<Incoming, Outgoing> {
    Framed::new(Box::new(stream), MessageCodec::new(0))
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
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Stays the first variant, with the same fields, in every version.
    CheckVersion(u32),
    /// Connects all hosts to all their nodes.
    Connect(WorkerPlan),
    /// One entry a volume. Until then a working set is the whole volume.
    SetWorkingSets(Vec<WorkingSet>),
    /// Writes the working set of every volume.
    Prefill,
    BeginPhase(PhasePlan),
    GetProgress,
    /// Stops the load, waits for its requests, and reads back every block that was written.
    Finish,
}

/// Counts since the load started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub read_count: u64,
    pub write_count: u64,
    pub error_count: u64,
    pub violation_count: u64,
    /// I/O associations that the hosts have established.
    pub connection_count: u64,
}

impl Progress {
    /// Returns the number of requests that succeeded.
    pub fn get_request_count(&self) -> u64 {
        self.read_count + self.write_count
    }
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |total, item| Self {
            read_count: total.read_count + item.read_count,
            write_count: total.write_count + item.write_count,
            error_count: total.error_count + item.error_count,
            violation_count: total.violation_count + item.violation_count,
            connection_count: total.connection_count + item.connection_count,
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
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Stays the first variant in every version.
    Failed(String),
    Progress(Progress),
    Finished(WorkerResult),
}

/// Returns a file name for one worker's history that no other worker of the run uses.
pub fn get_history_path(directory: &std::path::Path, plan: &WorkerPlan) -> PathBuf {
    directory.join(format!("{:016x}.history", plan.seed))
}
