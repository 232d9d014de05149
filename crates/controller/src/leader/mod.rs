//! One term as the leader: the event loop that owns the reconciler.
//!
//! The loop never waits for a socket or the store. Each pass takes node messages first and then
//! API requests, each for a bounded time, so a failover waits for at most one request.

mod distribution;
mod event_log;
mod handle;
mod keyring;
mod measurement;
mod request_gate;
mod secret_cipher;
mod self_check;
mod warm_up;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use voldrain_api::{ApiError, ClusterSummary, ErrorKind};
use voldrain_reconciler::{
    ClusterRecord, Command, CommandId, FleetMeasurements, Output, PauseKind, Reconciler, Record, StreamId,
    Transaction,
};
use voldrain_transport::get_unix_time_ms;
use voldrain_types::Timestamp;
use voldrain_types::control::{ControllerMessage, NodeMessage, Revocations};

pub use self::distribution::DurationRecorder;
use self::event_log::EventLog;
pub use self::handle::{EXPIRED_LEASE_MESSAGE, LeaderHandle, NodeEvent, NodeSender, QueuedMessage};
use self::handle::{ReplySender, Request};
use self::keyring::Keyring;
pub use self::measurement::list_own_hosts;
use self::request_gate::{Admission, RequestGate, refuse_request};
pub use self::self_check::{ResignationLimits, wait_for_own_fault};
use self::warm_up::WarmUp;
use crate::Config;
use crate::activity::ActivityStore;
use crate::certificates::OwnCertificates;
use crate::history::{History, StoredHistory};
use crate::report::{Reports, StoredReport};
use crate::restore::{RestoreDetector, Watermark};
use crate::store::leader_url::build_url_write;
use crate::store::{Leadership, LogPosition, Records, StoreError, StoreHealth, Write};

pub const SOFTWARE_VERSION: &str = env!("CARGO_PKG_VERSION");

const NODE_EVENT_QUEUE_LENGTH: usize = 4096;
/// Bounds the snapshots that are in memory when all nodes join at once.
const MAX_JOINING_NODE_COUNT: usize = 128;
const REQUEST_QUEUE_LENGTH: usize = 1024;
const NODE_EVENT_TIME_PER_PASS: Duration = Duration::from_millis(10);
const CREDENTIALS_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIME_PER_PASS: Duration = Duration::from_millis(1);

/// What API requests read.
pub struct LeaderState {
    pub reconciler: Reconciler,
    pub events: EventLog,
    /// The longest time that node messages may have waited for each pass of the event loop.
    pub pass_times: DurationRecorder,
    leader_name: String,
    keyring: Keyring,
    store_health: watch::Receiver<StoreHealth>,
    certificates: Arc<OwnCertificates>,
    switchover_pauses: DurationRecorder,
    failover_pauses: DurationRecorder,
    store_latencies: DurationRecorder,
}

impl LeaderState {
    pub fn build_summary(&self) -> ClusterSummary {
        let mut summary = ClusterSummary {
            leader: self.leader_name.clone(),
            software_version: SOFTWARE_VERSION.to_owned(),
            switchover_pauses: self.switchover_pauses.build_distribution(),
            failover_pauses: self.failover_pauses.build_distribution(),
            store_latency: self.store_latencies.build_distribution(),
            ..self.reconciler.get_summary()
        };
        summary.counters.store_transaction_count = summary.store_latency.count;
        summary.warnings.extend(self.store_health.borrow().describe_problem());
        summary.add_warnings(self.certificates.list_warnings());
        summary.warnings.extend(self.keyring.describe_locked_hosts());
        summary
    }
}

pub struct Leader {
    state: LeaderState,
    leadership: Arc<Leadership>,
    activity: Arc<ActivityStore>,
    reports: Arc<Reports>,
    history: Arc<History>,
    /// Part of the first transaction.
    url_write: Option<Write>,
    detector: Arc<RestoreDetector>,
    start_time: Instant,
    /// When the reconciler is next told about the certificates.
    credentials_due_at: Timestamp,
    node_events: mpsc::Receiver<(StreamId, NodeEvent)>,
    requests: mpsc::Receiver<Request>,
    /// Unlike `requests`, it is read during the warm-up.
    measurements: mpsc::Receiver<FleetMeasurements>,
    changes: watch::Sender<u64>,
    streams: HashMap<StreamId, NodeSender>,
    /// The reconciler bounds their number.
    pending_commands: HashMap<CommandId, ReplySender>,
    next_command_id: u64,
    /// As of the last commit.
    revocations: Revocations,
    /// The newer list of the transaction in flight.
    uncommitted_revocations: Option<Revocations>,
    /// At most one. Each yields its latency.
    commits: JoinSet<Result<Duration, StoreError>>,
}

/// A record of a kind that a newer release added is skipped, and stays in the store unchanged.
fn decode_records(values: Records) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::with_capacity(values.len());
    for (key, value) in values {
        records
            .extend(Record::decode_known(&value).with_context(|| format!("cannot load the record {key:?}"))?);
    }
    Ok(records)
}

impl Leader {
    pub fn load(
        config: &Config,
        leadership: Arc<Leadership>,
        mut records: Records,
        store_health: watch::Receiver<StoreHealth>,
        certificates: Arc<OwnCertificates>,
        detector: Arc<RestoreDetector>,
        position: LogPosition,
    ) -> anyhow::Result<(Self, LeaderHandle)> {
        let mut events = EventLog::extract_from(&mut records)?;
        let stored_history = StoredHistory::extract_from(&mut records);
        events.archived_sequence = stored_history.get_last_event_sequence();
        let stored_reports = StoredReport::extract_all(&mut records);
        let mut records = decode_records(records)?;
        if records.is_empty() {
            records.push(Record::Cluster(ClusterRecord::new(uuid::Uuid::new_v4())));
        }
        let mut revocations = Revocations::default();
        for record in &mut records {
            if let Record::Cluster(cluster) = record {
                revocations = cluster.revocations.clone();
                detector.examine_store(cluster, position);
            }
        }
        let keyring = Keyring::new(&records);
        let activity = Arc::<ActivityStore>::default();
        let reports = Reports::load(stored_reports, &records, activity.clone(), leadership.clone());
        let history = History::new(stored_history, leadership.clone(), activity.clone(), reports.clone());
        let policy = voldrain_reconciler::Config {
            unix_time_at_origin_ms: get_unix_time_ms(),
            is_cold_start: detector.is_cold_start(),
            ..config.policy.clone()
        };
        let mut reconciler = Reconciler::new(policy, rand::random(), records, Timestamp::ZERO)?;
        reconciler.set_measurements(measurement::build_initial_measurements());
        let (measurement_sender, measurements) = mpsc::channel(1);
        let (node_event_sender, node_events) = mpsc::channel(NODE_EVENT_QUEUE_LENGTH);
        let (request_sender, requests) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let changes = watch::Sender::new(0);
        let handle = LeaderHandle {
            node_events: node_event_sender,
            requests: request_sender,
            changes: changes.subscribe(),
            leadership: leadership.clone(),
            join_permits: Arc::new(Semaphore::new(MAX_JOINING_NODE_COUNT)),
            activity: activity.clone(),
            reports: reports.clone(),
            history: history.clone(),
        };
        tokio::spawn(measurement::send_measurements(
            handle.get_activity(),
            leadership.get_backend(),
            config.clone(),
            measurement_sender,
        ));
        let state = LeaderState {
            reconciler,
            events,
            pass_times: DurationRecorder::default(),
            leader_name: config.name.clone(),
            store_health,
            keyring,
            certificates,
            switchover_pauses: DurationRecorder::default(),
            failover_pauses: DurationRecorder::default(),
            store_latencies: DurationRecorder::default(),
        };
        let mut leader = Self {
            state,
            leadership,
            activity,
            reports,
            history,
            url_write: Some(build_url_write(&config.name, config.api_listen, config.tls_directory.is_some())),
            detector,
            start_time: Instant::now(),
            credentials_due_at: Timestamp::ZERO,
            node_events,
            requests,
            measurements,
            changes,
            streams: HashMap::new(),
            pending_commands: HashMap::new(),
            next_command_id: 0,
            revocations: Revocations::default(),
            uncommitted_revocations: None,
            commits: JoinSet::new(),
        };
        leader.publish_revocations(revocations);
        Ok((leader, handle))
    }

    /// Runs until a commit fails or the sender of `stop` is dropped.
    pub async fn run(mut self, mut stop: oneshot::Receiver<()>) -> Result<(), StoreError> {
        let mut warm_up = Some(WarmUp::new());
        let (mut request, mut is_measured) = (None, false);
        let mut request_gate = RequestGate::default();
        let mut recording = JoinSet::from_iter([self.reports.clone().record_measurements()]);
        recording.spawn(self.history.clone().save_periodically());
        loop {
            let deadline = self.start_time + self.state.reconciler.get_next_deadline();
            let (mut node_event, mut commit) = (None, None);
            let has_unfinished_work = self.state.reconciler.has_unfinished_work();
            tokio::select! {
                biased;
                _ = &mut stop => return Ok(()),
                Some(result) = self.commits.join_next() => commit = Some(result),
                Some(result) = recording.join_next() => match result.map_err(|error| StoreError::Fatal(error.to_string()))?? {},
                Some(measurements) = self.measurements.recv() => {
                    self.state.reconciler.set_measurements(measurements);
                    is_measured = true;
                }
                Some(event) = self.node_events.recv() => node_event = Some(event),
                () = tokio::task::coop::consume_budget(), if has_unfinished_work => {}
                Some(received) = self.requests.recv(), if warm_up.is_none() && request.is_none() => request = Some(received),
                () = sleep_until(deadline) => {}
            }
            let pass_start_time = Instant::now();
            if let Some(result) = commit {
                self.finish_commit(result.map_err(|error| StoreError::Fatal(error.to_string()))??);
            }
            let events_start_time = Instant::now();
            while let Some((stream, event)) = node_event.take().or_else(|| self.node_events.try_recv().ok()) {
                self.handle_node_event(stream, event);
                if events_start_time.elapsed() >= NODE_EVENT_TIME_PER_PASS {
                    break;
                }
            }
            self.advance_reconciler();
            warm_up.take_if(|warm_up| {
                !warm_up.should_hold_requests(self.get_timestamp(), &self.state.reconciler) && is_measured
            });
            // Requests wait until every volume reflects the known failures.
            let is_ready = warm_up.is_none() && !self.state.reconciler.has_unfinished_work();
            match request_gate.decide_admission(self.get_timestamp(), is_ready) {
                Admission::Handle => self.handle_requests(request.take()),
                Admission::Hold => {}
                Admission::Refuse => self.refuse_requests(request.take()),
            }
            self.state.pass_times.record(pass_start_time.elapsed());
        }
    }

    fn get_timestamp(&self) -> Timestamp {
        self.start_time.elapsed()
    }

    fn handle_node_event(&mut self, stream: StreamId, event: NodeEvent) {
        let now = self.get_timestamp();
        match event {
            NodeEvent::Opened(sender, hello) => {
                self.state.keyring.handle_offer(
                    stream,
                    hello.cluster,
                    &hello.secret_keys,
                    &mut self.state.reconciler,
                );
                self.state.reconciler.handle_node_message(now, stream, NodeMessage::Hello(hello));
                self.streams.insert(stream, sender);
            }
            NodeEvent::Message(message) if self.streams.contains_key(&stream) => {
                self.state.reconciler.handle_node_message(now, stream, message);
            }
            NodeEvent::Message(_) => {}
            NodeEvent::Closed => self.close_stream(stream),
        }
    }

    fn close_stream(&mut self, stream: StreamId) {
        self.state.keyring.remove_stream(stream);
        if self.streams.remove(&stream).is_some() {
            self.state.reconciler.handle_stream_closed(self.get_timestamp(), stream);
        }
    }

    fn handle_requests(&mut self, mut first_request: Option<Request>) {
        let start_time = Instant::now();
        let mut has_command = false;
        while let Some(request) = first_request.take().or_else(|| self.requests.try_recv().ok()) {
            match request {
                Request::Measurements(measurements) => self.state.reconciler.set_measurements(measurements),
                Request::Read(read) => read(Ok(&self.state)),
                Request::Command { command: Command::SetHostSecret(request), reply_sender, .. }
                    if request.secret.is_some() && !self.state.keyring.can_encrypt() =>
                {
                    let reason = "no node is connected, and the nodes keep the key that encrypts secrets: start a node";
                    _ = reply_sender.send(Err(ApiError::new(ErrorKind::Unavailable, reason)));
                }
                Request::Command { actor, command, reply_sender } => {
                    let id = CommandId(self.next_command_id);
                    self.next_command_id += 1;
                    self.pending_commands.insert(id, reply_sender);
                    self.state.reconciler.submit_command(self.get_timestamp(), id, &actor, command);
                    has_command = true;
                }
            }
            if start_time.elapsed() >= REQUEST_TIME_PER_PASS {
                break;
            }
        }
        if has_command {
            self.advance_reconciler();
        }
    }

    fn refuse_requests(&mut self, mut first_request: Option<Request>) {
        while let Some(request) = first_request.take().or_else(|| self.requests.try_recv().ok()) {
            if let Some(measurements) = refuse_request(request) {
                self.state.reconciler.set_measurements(measurements);
            }
        }
    }

    /// See `Reconciler::set_leaderless_duration`.
    pub fn set_leaderless_duration(&mut self, duration: Duration) {
        self.state.reconciler.set_leaderless_duration(duration);
    }

    fn advance_reconciler(&mut self) {
        let now = self.get_timestamp();
        if now >= self.credentials_due_at
            && let Some(credentials) = self.state.certificates.build_leader_credentials()
        {
            self.credentials_due_at = now + CREDENTIALS_INTERVAL;
            self.state.reconciler.set_leader_credentials(credentials, get_unix_time_ms());
        }
        self.state.keyring.queue_clear_text_hosts(&mut self.state.reconciler);
        self.state.reconciler.process(now);
        let pauses = self.state.reconciler.take_pauses();
        for pause in &pauses {
            match pause.kind {
                PauseKind::Switchover => self.state.switchover_pauses.record(pause.duration),
                PauseKind::Failover => self.state.failover_pauses.record(pause.duration),
                PauseKind::Inherited => {}
            }
            self.state.events.record_pause(pause);
        }
        self.reports.add_pauses(pauses);
        for (target_node, wait) in self.state.reconciler.take_outage_waits() {
            self.activity.record_long_waits(Instant::now().into(), target_node, vec![wait]);
        }
        if let Some(transaction) = self.state.reconciler.poll_transaction(now) {
            self.start_commit(transaction);
        }
        while let Some(output) = self.state.reconciler.poll_output() {
            self.handle_output(output);
        }
        let change_count = self.state.reconciler.get_change_count() + self.state.events.get_last_sequence();
        self.changes.send_if_modified(|count| std::mem::replace(count, change_count) != change_count);
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Send { stream, mut message } => {
                let Some(sender) = self.streams.get_mut(&stream) else { return };
                let is_snapshot = matches!(message, ControllerMessage::Snapshot { .. });
                sender.has_sent_snapshot |= is_snapshot;
                if let ControllerMessage::Snapshot { update, .. } | ControllerMessage::Update(update) =
                    &mut message
                {
                    self.state.keyring.complete_update(stream, update);
                }
                if let ControllerMessage::Heartbeat { lease_start, .. } = &mut message
                    && !sender.prepare_heartbeat(lease_start, self.leadership.is_lease_valid())
                {
                    return;
                }
                if let Err(error) = sender.queue.try_send((Box::new(message), sender.join_permit.take())) {
                    if matches!(error, mpsc::error::TrySendError::Full(_)) {
                        tracing::warn!(stream = stream.0, "closing the stream of a node that does not read");
                    }
                    self.close_stream(stream);
                } else if is_snapshot {
                    self.send_revocations(stream);
                }
            }
            Output::CloseStream(stream) => _ = self.streams.remove(&stream),
            Output::CommandFinished { id, result } => {
                if let Some(reply_sender) = self.pending_commands.remove(&id) {
                    _ = reply_sender.send(result);
                }
            }
        }
    }

    /// Enforces `revocations` here and on every admitted node.
    fn publish_revocations(&mut self, revocations: Revocations) {
        if let Some(credentials) = self.state.certificates.get_credentials() {
            credentials.set_revocations(&revocations);
        }
        self.revocations = revocations;
        let admitted = self.streams.iter().filter(|(_, sender)| sender.has_sent_snapshot);
        for stream in Vec::from_iter(admitted.map(|(stream, _)| *stream)) {
            self.send_revocations(stream);
        }
    }

    fn send_revocations(&mut self, stream: StreamId) {
        if self.revocations != Revocations::default() {
            let message = ControllerMessage::Revocations(self.revocations.clone());
            self.handle_output(Output::Send { stream, message });
        }
    }

    fn start_commit(&mut self, mut transaction: Transaction) {
        if let Some(Record::Cluster(cluster)) = transaction.puts.last() {
            self.uncommitted_revocations =
                (cluster.revocations != self.revocations).then(|| cluster.revocations.clone());
        }
        self.state.keyring.encrypt_transaction(&mut transaction);
        let mut writes = self.state.events.stage_events(&mut transaction.events, get_unix_time_ms());
        writes.extend(self.url_write.take());
        let (reports, detector) = (self.reports.clone(), self.detector.clone());
        self.commits.spawn(async move {
            let start_time = Instant::now();
            writes.extend(transaction.deletes.iter().map(|key| Write { key: key.to_string(), value: None }));
            writes.extend(transaction.iter_puts().map(|(record, encoded)| Write {
                key: record.get_key().to_string(),
                value: Some(encoded.unwrap_or_else(|| record.encode().into())),
            }));
            let write_count = writes.len();
            reports.commit_transaction(&transaction, writes).await?;
            if let Some(Record::Cluster(cluster)) = transaction.puts.last() {
                detector.raise_watermark(Watermark { cluster: cluster.id, revision: cluster.revision });
            }
            tracing::debug!(write_count, latency = ?start_time.elapsed(), "committed a transaction");
            Ok(start_time.elapsed())
        });
    }

    fn finish_commit(&mut self, latency: Duration) {
        self.state.store_latencies.record(latency);
        self.state.events.commit_events();
        if let Some(revocations) = self.uncommitted_revocations.take() {
            self.publish_revocations(revocations);
        }
        while let Some(events) = self.state.events.take_archivable_events() {
            self.history.queue_events(events);
        }
        if !self.state.keyring.has_clear_text() {
            self.leadership.request_erasure();
        }
        self.state.reconciler.handle_transaction_committed(self.get_timestamp());
    }
}
