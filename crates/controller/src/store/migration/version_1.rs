//! Format 1 of the store, as release 0.1.0 wrote it.
//!
//! These types are frozen. Postcard encodes fields and variants by position, so no change to them is
//! compatible. Identifiers are bare integers in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use uuid::Uuid;
use voldrain_types::version_1::VolumeRecord;
use voldrain_types::{HostId, MembershipVersion, NodeId, ReplicaId, RunId, StoreRevision, VolumeId};

use crate::store::{Records, StoreError};

pub const FORMAT: &[u8] = b"1";
const RECORD_PREFIX: &str = "records/";
const LOG_PREFIX: &str = "log/";
pub const PREFIXES: [&str; 2] = [RECORD_PREFIX, LOG_PREFIX];
/// The records under it are JSON arrays of [`Event`]. The others are a byte 1 and a [`Record`].
pub const EVENT_PREFIX: &str = "events/";
const LOG_LENGTH: u64 = 128;

/// Returns the sequence number of the last transaction, and the records as of that transaction.
pub fn read_records(values: &BTreeMap<String, Bytes>) -> Result<(u64, Records), StoreError> {
    // The values of `head` and `checkpoint` begin with a term and a sequence number.
    let read_sequence = |key: &str| {
        let parse = |value: &Bytes| str::from_utf8(value).ok()?.split(' ').nth(1)?.parse::<u64>().ok();
        values.get(key).map(|value| parse(value).ok_or_else(|| StoreError::new_corrupt_key(key))).transpose()
    };
    let head_sequence = read_sequence("head")?.unwrap_or(0);
    let checkpoint_sequence = read_sequence("checkpoint")?.unwrap_or(head_sequence);
    if head_sequence.checked_sub(checkpoint_sequence).is_none_or(|count| count > LOG_LENGTH) {
        return Err(StoreError::new_corrupt_key("checkpoint"));
    }
    let mut records: Records = values
        .iter()
        .filter_map(|(key, value)| Some((key.strip_prefix(RECORD_PREFIX)?.to_owned(), value.clone())))
        .collect();
    for sequence in checkpoint_sequence + 1..=head_sequence {
        let key = format!("{LOG_PREFIX}{}", sequence % LOG_LENGTH);
        let entry = (values.get(&key).and_then(|value| postcard::from_bytes::<LogEntry>(value).ok()))
            .filter(|entry| entry.sequence == sequence)
            .ok_or_else(|| StoreError::new_corrupt_key(&key))?;
        for (key, value) in entry.writes {
            match value {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
        }
    }
    Ok((head_sequence, records))
}

pub fn decode_record(value: &[u8]) -> Option<Record> {
    let (record, remainder) = postcard::take_from_bytes(value.strip_prefix(&[1])?).ok()?;
    remainder.is_empty().then_some(record)
}

#[derive(Deserialize)]
struct LogEntry {
    _previous_term: u64,
    _previous_sequence: u64,
    _term: u64,
    sequence: u64,
    writes: Vec<(String, Option<Bytes>)>,
}

#[derive(Deserialize)]
pub struct Event {
    pub sequence: u64,
    pub time_ms: u64,
    pub kind: String,
    pub actor: String,
    pub node: Option<String>,
    pub volume: Option<String>,
    pub message: String,
}

#[derive(Deserialize)]
pub enum Record {
    Cluster(ClusterRecord),
    Node(NodeRecord),
    Host(HostRecord),
    Volume(StoredVolume),
    Rollout(RolloutRecord),
}

#[derive(Deserialize)]
pub struct ClusterRecord {
    pub id: Uuid,
    pub revision: StoreRevision,
    pub last_node: NodeId,
    pub last_host: HostId,
    pub last_volume: VolumeId,
    pub last_replica: ReplicaId,
    pub last_rollout: u64,
    pub recovery: Option<StoreRecovery>,
    pub _unreported_nodes: BTreeMap<NodeId, (StoreRevision, ReplicaId)>,
}

#[derive(Deserialize)]
pub struct StoreRecovery {
    pub backup_revision: StoreRevision,
    pub preserved_replicas: RangeInclusive<ReplicaId>,
    pub is_complete: bool,
}

#[derive(Deserialize)]
pub struct NodeRecord {
    pub id: NodeId,
    pub name: String,
    pub run: RunId,
    pub failure_domain: String,
    pub capacity_bytes: u64,
    pub shard_count: u16,
    pub replication_endpoint: (String, u16),
    pub nvme_endpoint: (String, u16),
    pub software_version: String,
    pub cordon_labels: BTreeSet<String>,
    pub drain_labels: BTreeSet<String>,
    pub is_retire_requested: bool,
    pub is_shutdown_requested: bool,
    pub is_evacuating: bool,
}

#[derive(Deserialize)]
pub struct HostRecord {
    pub id: HostId,
    pub host_nqn: String,
    pub subsystem_nqn: String,
    pub secret: Option<String>,
    pub last_nsid: u32,
}

#[derive(Deserialize)]
pub struct StoredVolume {
    pub record: VolumeRecord,
    pub previous_targets: Vec<NodeId>,
    pub stale_since: Vec<(ReplicaId, MembershipVersion)>,
    pub unfinished_replicas: Vec<ReplicaId>,
}

#[derive(Deserialize)]
pub struct RolloutRecord {
    pub id: u64,
    pub label: String,
    pub state: RolloutState,
    pub wave_size: u32,
    pub wave: u32,
    pub entries: Vec<RolloutEntry>,
    pub late_node_timeout: Option<Duration>,
    pub message: Option<String>,
    pub started_at_ms: u64,
}

#[derive(Deserialize)]
pub enum RolloutState {
    Running,
    Paused,
    Failed,
    Rebalancing,
    Completed,
    Aborted,
}

#[derive(Deserialize)]
pub struct RolloutEntry {
    pub node: NodeId,
    pub wave: u32,
    pub phase: RolloutNodePhase,
    pub retired_run: RunId,
    pub message: Option<String>,
}

#[derive(Deserialize)]
pub enum RolloutNodePhase {
    Pending,
    Draining,
    Ready,
    Executing,
    Restarting,
    CatchingUp,
    Done,
    Failed,
    Skipped,
}
