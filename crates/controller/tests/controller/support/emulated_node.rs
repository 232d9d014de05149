//! A node without a data path. It speaks the control protocol and reports that everything it is
//! assigned succeeds at once.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::{SinkExt, TryStreamExt};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use voldrain_transport::{Credentials, Identity, MessageStream, connect, open_control_stream};
use voldrain_types::control::*;
use voldrain_types::*;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(2);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

pub type ControlStream = MessageStream<ControllerMessage, NodeMessage>;

pub fn build_hello(name: &str) -> Hello {
    let endpoint = Endpoint { address: "127.0.0.1".to_owned(), port: 4420 };
    let disk = DiskClaim {
        id: DiskId(uuid::Uuid::from_u128(crc_fast::crc32_iscsi(name.as_bytes()).into())),
        node_name: name.to_owned(),
        origin: DiskOrigin::Empty,
        tokens: vec![GenerationToken(1)],
    };
    Hello {
        found_disks: Vec::new(),
        store_positions: Vec::new(),
        secret_keys: vec![SecretKey(rand::random())],
        identity_key: Some(SecretKey(rand::random())),
        was_stop_requested: false,
        kernel_release: String::new(),
        host_conflicts: Vec::new(),
        disks: vec![disk],
        has_ephemeral_disks: false,
        name: name.to_owned(),
        run: RunId(rand::random()),
        cluster: None,
        inventory: None,
        has_snapshot: false,
        seen_revision: StoreRevision::default(),
        failure_domain: name.to_owned(),
        capacity_bytes: 1 << 50,
        shard_count: 1,
        replication_endpoint: endpoint.clone(),
        nvme_endpoint: endpoint,
        software_version: "test".to_owned(),
        is_record_holder: false,
        feature_level: voldrain_types::FEATURE_LEVEL,
    }
}

pub async fn open_stream(
    address: SocketAddr,
    credentials: Option<&Credentials>,
    hello: Hello,
) -> io::Result<ControlStream> {
    let stream = connect(address, credentials, Identity::Controller).await?;
    let mut messages = open_control_stream(stream).await?;
    messages.send(NodeMessage::Hello(hello)).await?;
    Ok(messages)
}

/// Dropping it kills the node.
pub struct EmulatedNode {
    task: JoinHandle<()>,
    is_stalled: watch::Sender<bool>,
}

impl EmulatedNode {
    pub fn start(name: &str, controllers: &[SocketAddr], credentials: Option<Credentials>) -> Self {
        let is_stalled = watch::Sender::new(false);
        let mut state = NodeState {
            hello: build_hello(name),
            id: NodeId::default(),
            epochs: HashMap::new(),
            reported_hosts: HashSet::new(),
            is_stalled: is_stalled.subscribe(),
        };
        let controllers = controllers.to_vec();
        let task = tokio::spawn(async move {
            for address in controllers.iter().cycle() {
                _ = state.run_stream(*address, credentials.as_ref()).await;
                tokio::time::sleep(RECONNECT_INTERVAL).await;
            }
        });
        Self { task, is_stalled }
    }

    /// A stalled node sends heartbeats but reads nothing, so moves to it do not complete.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.is_stalled.send_replace(is_stalled);
    }
}

impl Drop for EmulatedNode {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct NodeState {
    hello: Hello,
    id: NodeId,
    epochs: HashMap<VolumeId, Epoch>,
    reported_hosts: HashSet<HostId>,
    is_stalled: watch::Receiver<bool>,
}

impl NodeState {
    async fn run_stream(&mut self, address: SocketAddr, credentials: Option<&Credentials>) -> io::Result<()> {
        let opening = open_stream(address, credentials, self.hello.clone());
        let mut stream = tokio::time::timeout(CONTROLLER_TIMEOUT, opening).await??;
        let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
        let mut deadline = tokio::time::Instant::now() + SNAPSHOT_TIMEOUT;
        loop {
            let is_stalled = *self.is_stalled.borrow_and_update();
            let message = tokio::select! {
                biased;
                _ = self.is_stalled.changed() => continue,
                _ = heartbeats.tick() => {
                    stream.send(NodeMessage::Heartbeat(NodeStatistics::default())).await?;
                    continue;
                }
                message = stream.try_next(), if !is_stalled => message?.ok_or(io::ErrorKind::UnexpectedEof)?,
                () = tokio::time::sleep_until(deadline), if !is_stalled => return Err(io::ErrorKind::TimedOut.into()),
            };
            deadline = tokio::time::Instant::now() + CONTROLLER_TIMEOUT;
            let update = match message {
                ControllerMessage::Snapshot { cluster, node, update } => {
                    (self.hello.cluster, self.id) = (Some(cluster), node);
                    self.hello.has_snapshot = true;
                    self.reported_hosts.clear();
                    update
                }
                ControllerMessage::Update(update) => update,
                // It keeps no records, so after a rollback its volumes wait for all nodes.
                ControllerMessage::Refused { .. } => {
                    self.hello.inventory = Some(Box::default());
                    continue;
                }
                _ => continue,
            };
            let reports = self.build_lag_reports(&update);
            if !reports.is_empty() {
                stream.send(NodeMessage::LagReports { reports }).await?;
            }
            stream.send(NodeMessage::Report(self.apply_update(update))).await?;
        }
    }

    /// No member of its targets ever lags.
    fn build_lag_reports(&self, update: &Update) -> Vec<voldrain_types::LagReport> {
        let records = update.assignments.iter().map(|assignment| &assignment.record);
        let records = records.filter(|record| record.target_node == self.id && record.allows_demotion);
        Vec::from_iter(records.map(|record| voldrain_types::LagReport {
            volume: record.id,
            epoch: record.epoch,
            membership_version: record.membership_version,
            counter: update.revision.0,
            lagging_nodes: Vec::new(),
            requested_node: None,
        }))
    }

    fn apply_update(&mut self, update: Update) -> Report {
        self.hello.seen_revision = update.revision;
        if !update.secret_keys.is_empty() {
            self.hello.secret_keys = update.secret_keys.clone();
        }
        self.reported_hosts.retain(|host| !update.removed_hosts.contains(host));
        let new_hosts = update.hosts.iter().filter(|host| self.reported_hosts.insert(host.id));
        let mut report = Report {
            host_connections: new_hosts.map(|host| (host.id, true)).collect(),
            applied_revision: update.revision,
            ..Report::default()
        };
        for Assignment { record, should_prepare } in update.assignments {
            let is_new_epoch = self.epochs.insert(record.id, record.epoch) != Some(record.epoch);
            let member = record.find_member(self.id).expect("a node is assigned only its own volumes");
            report.replicas.push(ReplicaStatus {
                has_lost_blocks: false,
                is_repairing_snapshots: false,
                volume: record.id,
                replica: member.replica,
                fenced_epoch: record.epoch,
                condition: voldrain_types::ReplicaCondition::Trusted,
            });
            report.prepared_volumes.extend(should_prepare.then_some(record.id));
            if record.target_node == self.id && record.target_run == self.hello.run {
                report.targets.push(build_target_status(&record, is_new_epoch));
            }
        }
        report
    }
}

fn build_target_status(record: &VolumeRecord, is_new_epoch: bool) -> TargetStatus {
    let members =
        record.members.iter().filter(|member| member.role != Role::Stale).map(|member| MemberStatus {
            replica: member.replica,
            health: MemberHealth::Ready,
            is_provisional: !member.role.is_required(),
            delta_coverage: (!member.is_full())
                .then(|| voldrain_types::DeltaCoverage::After(member.get_delta_start().unwrap_or_default())),
        });
    TargetStatus {
        snapshots: None,
        committed: None,
        is_stalled: false,
        unproven_replicas: Vec::new(),
        fill: None,
        can_fetch_blocks: false,
        volume: record.id,
        epoch: record.epoch,
        membership_version: record.membership_version,
        phase: TargetPhase::Serving,
        is_initialized: record.is_initialized(),
        members: members.collect(),
        activation_time: is_new_epoch.then_some(Duration::from_millis(1)),
    }
}
