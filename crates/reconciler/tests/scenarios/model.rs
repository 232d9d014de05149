//! A cluster of model nodes around the real core, with a model store, on simulated time.
//!
//! The nodes hold no data: they follow their assignments and report what a real node would. Every
//! commit is checked against the rules for changing roles and epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use uuid::Uuid;
use voldrain_api::{self as api, ApiError};
use voldrain_reconciler::{
    Command, CommandId, Config, MAX_TRANSACTION_OPERATIONS, Output, Reconciler, Record, RecordKey, Reply,
    StreamId, Transaction,
};
use voldrain_types::control::*;
use voldrain_types::health::{HealthSample, LATE_DISK_LATENCY, LinkSample};
use voldrain_types::*;

/// Checking the indexes visits every volume, so larger fleets skip it.
const MAX_CHECKED_RECORD_COUNT: usize = 64;
const STEP: Duration = Duration::from_millis(5);
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
pub const NODE_CAPACITY: u64 = 1 << 40;

#[derive(Default)]
pub struct ModelNode {
    pub name: String,
    pub failure_domain: String,
    pub kernel_release: String,
    pub is_running: bool,
    /// The lagging set that its targets report.
    pub lagging_nodes: Vec<NodeId>,
    pub lag_report_count: u64,
    /// Replaces `FEATURE_LEVEL`.
    pub feature_level: Option<u32>,
    /// Each is found, and open unless `is_opening_disks`.
    pub additional_disks: Vec<FoundDisk>,
    pub is_opening_disks: bool,
    /// Replaces the condition that it reports for each of its replicas.
    pub replica_condition: Option<ReplicaCondition>,
    pub frozen_since: Option<Timestamp>,
    /// Cannot reach the controller.
    pub is_cut_off: bool,
    pub replication_endpoint: Endpoint,
    pub blocks_inbound_links: bool,
    pub blocks_outbound_links: bool,
    pub blocks_hosts: bool,
    pub has_failed_storage: bool,
    pub has_lost_blocks: bool,
    /// Its full replicas that are syncing do not become ready.
    pub is_copying_stalled: bool,
    /// Targets have reached no conclusion about its replicas.
    pub has_pending_replicas: bool,
    /// Targets report that its replicas time out, its own targets too.
    pub has_replica_timeouts: bool,
    /// It deletes no replica, as while a recorded disk is absent.
    pub defers_deletions: bool,
    /// The connected hosts in its heartbeats.
    pub stalled_connections: Vec<HostId>,
    /// Sent with its heartbeats.
    /// If set, each heartbeat reports one disk request that took this long.
    pub disk_latency: Option<Duration>,
    pub scheduling_delay: Duration,
    /// With `disk_latency`: the sum of its volumes' waits for itself, and its work beyond that request.
    pub total_wait: Duration,
    pub extra_work_bytes: u64,
    /// Likewise its measurements of other nodes.
    pub links: Vec<LinkSample>,
    pub steal_percent: u32,
    pub disk_health: DiskHealth,
    /// It cannot save its records, and so sends no report.
    pub is_inventory_stalled: bool,
    pub disk_space: Option<DiskSpace>,
    /// Targets elsewhere report its replicas as timed out.
    pub has_silent_links: bool,
    /// Targets report that its replicas are far slower than the others, its own targets too.
    pub has_slow_replicas: bool,
    /// The indexes of the nodes whose targets cannot reach it.
    pub blocked_sources: Vec<usize>,
    /// If set, each heartbeat reports a full egress window and this round trip.
    pub congested_round_trip: Option<Duration>,
    pub busy_cpu_percent: u32,
    /// By how many epochs its replicas are fenced beyond their records.
    pub fence_lead: u64,
    pub is_shutdown_permitted: bool,
    pub is_lease_waived: bool,
    pub refusal: Option<String>,
    pub cluster: Option<Uuid>,
    pub assignments: BTreeMap<VolumeId, Assignment>,
    /// Replaces the disk that the node's index and `cluster` imply.
    pub disk: Option<DiskClaim>,
    pub has_ephemeral_disks: bool,
    /// The replicas on its disk.
    pub replicas: BTreeMap<ReplicaId, VolumeId>,
    /// The messages about its disk that it has received.
    pub disk_messages: Vec<ControllerMessage>,
    pub inventory: Inventory,
    /// The latest run that has received a snapshot.
    pub snapshot_run: Option<RunId>,
    run: RunId,
    stream: Option<StreamId>,
    pub id: Option<NodeId>,
    seen_revision: StoreRevision,
    next_message_at: Timestamp,
    pub hosts: BTreeSet<HostId>,
    pub detached_nsids: BTreeMap<HostId, Vec<u32>>,
    reported: BTreeMap<VolumeId, TargetStatus>,
    dirty_volumes: BTreeSet<VolumeId>,
    pub report: Option<Report>,
}

impl ModelNode {
    fn list_disk_statistics(&self) -> Vec<DiskStatistics> {
        let space = DiskSpace {
            capacity_bytes: NODE_CAPACITY,
            usable_bytes: NODE_CAPACITY,
            storable_bytes: NODE_CAPACITY,
            used_bytes: 0,
            free_bytes: NODE_CAPACITY,
        };
        let claims = self.additional_disks.iter().filter_map(|found| found.claim.as_ref());
        let claims = claims.filter(|_| !self.is_opening_disks);
        claims.map(|claim| DiskStatistics { id: claim.id, space, health: DiskHealth::Working }).collect()
    }
}

/// Returns the usual disk of node `index`. It keeps its token, so every start has the same generation.
pub fn build_disk(index: usize, cluster: Option<Uuid>) -> DiskClaim {
    let generation = DiskGeneration(1);
    DiskClaim {
        id: DiskId(Uuid::from_u128(index as u128)),
        node_name: format!("node-{index}"),
        origin: cluster.map_or(DiskOrigin::Empty, |cluster| DiskOrigin::Joined { cluster, generation }),
        tokens: vec![GenerationToken(1)],
    }
}

/// A recovery may have added a suffix to `node_name`.
fn parse_index(node_name: &str) -> usize {
    node_name.split(['-', '.']).nth(1).unwrap().parse().unwrap()
}

pub struct Model {
    pub core: Reconciler,
    pub config: Config,
    pub now: Timestamp,
    pub nodes: Vec<ModelNode>,
    pub store: BTreeMap<RecordKey, Vec<u8>>,
    pub store_latency: Duration,
    pub activation_time: Duration,
    /// Full replicas that are syncing do not become ready.
    pub is_copying_stalled: bool,
    /// Its volumes are never reported prepared.
    pub frozen_host: Option<HostId>,
    /// The highest target count of a node while a wave of a rollout was retired.
    pub peak_target_count: u64,
    /// Off for commands that override the rules for changing roles.
    pub checks_transitions: bool,
    pub transaction_count: usize,
    /// The number of switchovers in each transaction that has any.
    pub switchover_batches: Vec<usize>,
    /// The volumes in each transaction that has any.
    pub volume_batches: Vec<Vec<VolumeId>>,
    pub events: Vec<api::Event>,
    pub verify_requests: Vec<(StreamId, u64)>,
    pub demotion_verdicts: Vec<voldrain_types::DemotionVerdict>,
    pub snapshot_request_count: usize,
    pub results: BTreeMap<CommandId, Result<Reply, ApiError>>,
    in_flight: Option<(Transaction, Timestamp)>,
    indexes: BTreeMap<NodeId, usize>,
    streams: BTreeMap<StreamId, usize>,
    last_identifier: u64,
}

impl Model {
    pub fn new(node_count: usize, domain_count: usize) -> Self {
        Self::with_config(node_count, domain_count, Config::default())
    }

    pub fn with_config(node_count: usize, domain_count: usize, config: Config) -> Self {
        let config = Config { unix_time_at_origin_ms: 1_800_000_000_000, ..config };
        let create_node = |index| ModelNode {
            name: format!("node-{index}"),
            failure_domain: format!("domain-{}", index % domain_count),
            ..Default::default()
        };
        let mut model = Self {
            core: Reconciler::new(config.clone(), 1, Vec::new(), Timestamp::ZERO).unwrap(),
            config,
            now: Timestamp::ZERO,
            nodes: (0..node_count).map(create_node).collect(),
            store: BTreeMap::new(),
            store_latency: STEP,
            activation_time: Duration::from_millis(2),
            is_copying_stalled: false,
            frozen_host: None,
            peak_target_count: 0,
            checks_transitions: true,
            transaction_count: 0,
            switchover_batches: Vec::new(),
            volume_batches: Vec::new(),
            events: Vec::new(),
            verify_requests: Vec::new(),
            demotion_verdicts: Vec::new(),
            snapshot_request_count: 0,
            results: BTreeMap::new(),
            in_flight: None,
            indexes: BTreeMap::new(),
            streams: BTreeMap::new(),
            last_identifier: 0,
        };
        (0..node_count).for_each(|index| model.start_node(index));
        model.run_for(Duration::from_secs(4));
        model
    }

    fn allocate_identifier(&mut self) -> u64 {
        self.last_identifier += 1;
        self.last_identifier
    }

    /// Changes a node, and has all targets reconsider their members.
    pub fn change_node(&mut self, index: usize, change: impl FnOnce(&mut ModelNode)) {
        change(&mut self.nodes[index]);
        let volumes: Vec<_> =
            self.nodes[index].assignments.values().map(|assignment| assignment.record.clone()).collect();
        for record in volumes {
            for member in &record.members {
                self.nodes[self.indexes[&member.node]].dirty_volumes.insert(record.id);
            }
        }
    }

    pub fn start_node(&mut self, index: usize) {
        let run = RunId(self.allocate_identifier());
        self.change_node(index, |node| {
            node.is_running = true;
            node.is_shutdown_permitted = false;
            node.run = run;
            node.inventory = node.inventory.clone_saved_part();
        });
    }

    /// Empties the data directory of a node that is not running.
    pub fn erase_node(&mut self, index: usize) {
        let ModelNode { name, failure_domain, .. } = std::mem::take(&mut self.nodes[index]);
        self.nodes[index] = ModelNode { name, failure_domain, ..Default::default() };
    }

    /// Puts back an earlier inventory of a node, which forgets the revisions that it has seen since.
    pub fn roll_back_inventory(&mut self, index: usize, inventory: Inventory) {
        self.kill_node(index);
        (self.nodes[index].seen_revision, self.nodes[index].inventory) = (inventory.revision, inventory);
    }

    pub fn kill_node(&mut self, index: usize) {
        self.change_node(index, |node| node.is_running = false);
        self.close_stream(index);
    }

    pub fn close_stream(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.id = None;
        node.next_message_at = self.now + RECONNECT_INTERVAL;
        if let Some(stream) = node.stream.take() {
            self.streams.remove(&stream);
            self.core.handle_stream_closed(self.now, stream);
        }
    }

    pub fn send_message(&mut self, index: usize, message: NodeMessage) {
        self.core.handle_node_message(self.now, self.nodes[index].stream.unwrap(), message);
    }

    pub fn resume_copying(&mut self) {
        self.is_copying_stalled = false;
        (0..self.nodes.len()).for_each(|index| self.change_node(index, |_| {}));
    }

    /// Replaces the leader. Its transaction in flight is lost.
    pub fn restart_controller(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.close_stream(index));
        self.in_flight = None;
        let records = self.store.values().map(|bytes| Record::decode(bytes).unwrap()).collect();
        self.core =
            Reconciler::new(self.config.clone(), self.allocate_identifier().into(), records, self.now)
                .unwrap();
    }

    /// Replaces the leader by one that has found its store to be `backup`.
    pub fn restore_store(&mut self, backup: &BTreeMap<RecordKey, Vec<u8>>) {
        self.store = backup.clone();
        self.restart_with_verdict(voldrain_reconciler::StoreHistory::mark_restored);
    }

    pub fn restart_with_verdict(&mut self, mark_history: fn(&mut voldrain_reconciler::StoreHistory)) {
        let bytes = self.store.get_mut(&RecordKey::Cluster).unwrap();
        let Record::Cluster(mut cluster) = Record::decode(bytes).unwrap() else { unreachable!() };
        mark_history(&mut cluster.history);
        *bytes = Record::Cluster(cluster).encode();
        self.restart_controller();
    }

    pub fn submit(&mut self, command: Command) -> CommandId {
        let id = CommandId(self.allocate_identifier());
        self.core.submit_command(self.now, id, "operator", command);
        id
    }

    pub fn execute(&mut self, command: Command) -> Result<Reply, ApiError> {
        let id = self.submit(command);
        self.wait_until("the command finishes", |model| model.results.contains_key(&id));
        self.results.remove(&id).unwrap()
    }

    /// Returns the simulated time that it took.
    #[track_caller]
    pub fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.now < start + WAIT_TIMEOUT,
                "timeout: {description}\ndrains: {:#?}\nvolumes: {:#?}",
                self.core.list_drains(),
                self.list_volumes()
                    .iter()
                    .filter(|volume| volume.message.is_some())
                    .take(2)
                    .collect::<Vec<_>>()
            );
            self.step();
        }
        self.now - start
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis() / STEP.as_millis()).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.now += STEP;
        if let Some((transaction, _)) = self.in_flight.take_if(|(_, time)| *time <= self.now) {
            self.commit(transaction);
            self.core.handle_transaction_committed(self.now);
        }
        (0..self.nodes.len()).for_each(|index| self.run_node(index));
        self.core.process(self.now);
        if let Some(transaction) = self.core.poll_transaction(self.now) {
            assert!(self.in_flight.replace((transaction, self.now + self.store_latency)).is_none());
        }
        assert!(self.core.get_next_deadline() > self.now);
        if self.store.len() <= MAX_CHECKED_RECORD_COUNT {
            self.core.assert_indexes();
        }
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Send { stream, message } => self.deliver(stream, message),
                Output::CloseStream(stream) => {
                    self.streams.get(&stream).copied().into_iter().for_each(|index| self.close_stream(index))
                }
                Output::CommandFinished { id, result } => assert!(self.results.insert(id, result).is_none()),
            }
        }
    }

    fn load_volume(&self, id: VolumeId) -> Option<std::sync::Arc<VolumeRecord>> {
        match Record::decode(self.store.get(&RecordKey::Volume(id))?).unwrap() {
            Record::Volume(stored) => Some(stored.record),
            _ => None,
        }
    }

    fn commit(&mut self, transaction: Transaction) {
        assert!(transaction.puts.len() + transaction.deletes.len() <= MAX_TRANSACTION_OPERATIONS);
        self.transaction_count += 1;
        let mut switchover_count = 0;
        for record in &transaction.puts {
            if let Record::Volume(stored) = record
                && let Some(before) = self.load_volume(stored.record.id)
            {
                // A recovery skips the transitions that the backup lacks.
                if self.checks_transitions
                    && stored.record.revision == transaction.revision
                    && !stored.record.requires_full_comparison()
                {
                    check_transition(&before, &stored.record);
                }
                assert!(stored.record.epoch.0 <= transaction.revision.0);
                switchover_count +=
                    usize::from(stored.record.epoch > before.epoch && stored.record.handoff_node.is_some());
            }
            self.store.insert(record.get_key(), record.encode());
        }
        self.switchover_batches.extend((switchover_count > 0).then_some(switchover_count));
        let volumes = Vec::from_iter(transaction.puts.iter().filter_map(|record| match record {
            Record::Volume(stored) => Some(stored.record.id),
            _ => None,
        }));
        self.volume_batches.extend((!volumes.is_empty()).then_some(volumes));
        for key in &transaction.deletes {
            self.store.remove(key);
        }
        self.events.extend(transaction.events);
    }

    fn deliver(&mut self, stream: StreamId, message: ControllerMessage) {
        let Some(&index) = self.streams.get(&stream) else { return };
        let node = &mut self.nodes[index];
        let is_snapshot = matches!(message, ControllerMessage::Snapshot { .. });
        let update = match message {
            ControllerMessage::Snapshot { cluster, node: id, update } => {
                self.indexes.extend(update.peers.iter().map(|peer| (peer.id, parse_index(&peer.name))));
                (node.cluster, node.id, node.refusal) = (Some(cluster), Some(id), None);
                node.inventory.apply_snapshot(id, &update);
                node.snapshot_run = Some(node.run);
                node.assignments.clear();
                node.reported.clear();
                node.hosts.clear();
                update
            }
            ControllerMessage::Update(update) => {
                self.indexes.extend(update.peers.iter().map(|peer| (peer.id, parse_index(&peer.name))));
                update
            }
            ControllerMessage::Refused { reason } => return node.refusal = Some(reason),
            ControllerMessage::AdvanceGeneration
            | ControllerMessage::DiskSuperseded
            | ControllerMessage::SetDataAside => return node.disk_messages.push(message),
            ControllerMessage::DemotionVerdicts { verdicts } => {
                return self.demotion_verdicts.extend(verdicts);
            }
            ControllerMessage::EndUnassignedAssociation { .. } => unreachable!("no model node reports one"),
            ControllerMessage::ListAllocation { .. } | ControllerMessage::QueryRepository { .. } => return,
            ControllerMessage::ChangeSnapshots { .. } => return self.snapshot_request_count += 1,
            ControllerMessage::Revocations(_) => unreachable!("only the daemon sends them"),
            ControllerMessage::ShutdownPermitted => return node.is_shutdown_permitted = true,
            ControllerMessage::Verify { request_id, .. } => {
                return self.verify_requests.push((stream, request_id));
            }
            ControllerMessage::Heartbeat { .. } if node.is_cut_off || node.frozen_since.is_some() => return,
            ControllerMessage::Heartbeat { revision, lease_start } => {
                node.is_lease_waived = lease_start.is_none();
                return node.seen_revision = revision;
            }
        };
        for assignment in &update.assignments {
            assert_eq!(
                self.load_volume(assignment.record.id).as_ref(),
                Some(&assignment.record),
                "uncommitted"
            );
        }
        let node = &mut self.nodes[index];
        node.seen_revision = update.revision;
        node.inventory.apply_update(&update);
        let report = node.report.get_or_insert_default();
        for host in update.hosts {
            node.detached_nsids.insert(host.id, host.detached_nsids.clone());
            if node.hosts.insert(host.id) && !node.blocks_hosts {
                report.host_connections.push((host.id, true));
            }
        }
        for host in update.removed_hosts {
            node.hosts.remove(&host);
            report.host_connections.push((host, false));
        }
        for assignment in update.assignments {
            assert!(
                assignment.record.attachments.iter().all(|attachment| node.hosts.contains(&attachment.host))
                    || !assignment.record.find_member(node.id.unwrap()).unwrap().is_full()
            );
            let member = assignment.record.find_member(node.id.unwrap()).unwrap();
            node.replicas.insert(member.replica, assignment.record.id);
            node.dirty_volumes.insert(assignment.record.id);
            node.assignments.insert(assignment.record.id, assignment);
        }
        let may_have_orphans = is_snapshot || !update.removed_volumes.is_empty();
        for id in update.removed_volumes {
            node.assignments.remove(&id);
        }
        let is_assigned = |replica: ReplicaId, volume| {
            let assignment = node.assignments.get(&volume);
            assignment.is_some_and(|assignment| {
                assignment.record.members.iter().any(|member| member.replica == replica)
            })
        };
        for order in update.deletions.into_iter().filter(|_| !node.defers_deletions) {
            assert!(!is_assigned(order.replica, order.volume), "{order:?} names an assigned replica");
            node.replicas.remove(&order.replica);
            report.deleted_replicas.push(order);
        }
        if !may_have_orphans {
            return;
        }
        let unassigned = node.replicas.iter().filter(|(replica, volume)| !is_assigned(**replica, **volume));
        report.unassigned_replicas.extend(unassigned.map(|(&replica, &volume)| UnassignedReplica {
            disk: Default::default(),
            volume,
            replica,
            delta_start: None,
            has_data: false,
            last_epoch: None,
        }));
    }

    pub fn set_hosts_blocked(&mut self, index: usize, is_blocked: bool) {
        let node = &mut self.nodes[index];
        node.blocks_hosts = is_blocked;
        node.report
            .get_or_insert_default()
            .host_connections
            .extend(node.hosts.iter().map(|&host| (host, !is_blocked)));
    }

    fn run_node(&mut self, index: usize) {
        let node = &self.nodes[index];
        if node.frozen_since.is_some_and(|since| self.now == since + MEMBER_TIMEOUT) {
            return self.change_node(index, |_| {});
        }
        if !node.is_running || node.frozen_since.is_some() || node.is_cut_off {
            return;
        }
        if self.now >= node.next_message_at && node.stream.is_none() {
            let stream = StreamId(self.allocate_identifier());
            self.streams.insert(stream, index);
            let node = &mut self.nodes[index];
            node.stream = Some(stream);
            node.report = None;
            let hello = Hello {
                identity_key: None,
                was_stop_requested: false,
                kernel_release: node.kernel_release.clone(),
                host_conflicts: Vec::new(),
                found_disks: node.additional_disks.clone(),
                store_positions: Vec::new(),
                secret_keys: Vec::new(),
                name: node.name.clone(),
                run: node.run,
                cluster: node.cluster,
                seen_revision: node.seen_revision,
                has_snapshot: node.snapshot_run == Some(node.run),
                failure_domain: node.failure_domain.clone(),
                capacity_bytes: NODE_CAPACITY,
                shard_count: 1,
                replication_endpoint: node.replication_endpoint.clone(),
                nvme_endpoint: Endpoint::default(),
                software_version: "model".into(),
                is_record_holder: node.inventory.is_record_holder(),
                feature_level: node.feature_level.unwrap_or(FEATURE_LEVEL),
                disks: vec![node.disk.clone().unwrap_or_else(|| build_disk(index, node.cluster))],
                has_ephemeral_disks: node.has_ephemeral_disks,
                inventory: node.refusal.is_some().then(|| node.inventory.clone().into()),
            };
            return self.send_message(index, NodeMessage::Hello(hello));
        }
        let Some(id) = node.id else { return };
        if self.now >= node.next_message_at {
            self.nodes[index].next_message_at = self.now + NODE_HEARTBEAT_INTERVAL;
            let sample = self.nodes[index].disk_latency.map(|latency| HealthSample {
                duration_us: NODE_HEARTBEAT_INTERVAL.as_micros() as u64,
                work_bytes: 4096 + self.nodes[index].extra_work_bytes,
                links: Vec::from_iter(self.nodes[index].links.iter().copied().chain([LinkSample {
                    peer: id,
                    total_wait_ms: self.nodes[index].total_wait.as_millis() as u32,
                    ..Default::default()
                }])),
                disk_request_count: 1,
                disk_request_age_us: latency.as_micros() as u32,
                scheduling_delay_us: self.nodes[index].scheduling_delay.as_micros() as u32,
                late_disk_time_us: latency.saturating_sub(LATE_DISK_LATENCY).as_micros() as u64,
                ..Default::default()
            });
            let congestion = self.nodes[index].congested_round_trip.map(|round_trip| HealthSample {
                common_round_trip_us: round_trip.as_micros() as u32,
                is_egress_limited: true,
                ..Default::default()
            });
            let statistics = NodeStatistics {
                health_samples: Vec::from_iter(sample.into_iter().chain(congestion)),
                busy_cpu_percent: self.nodes[index].busy_cpu_percent,
                steal_percent: self.nodes[index].steal_percent,
                disk_health: self.nodes[index].disk_health,
                disk_space: self.nodes[index].disk_space,
                connected_hosts: self.nodes[index].stalled_connections.clone(),
                additional_disks: self.nodes[index].list_disk_statistics(),
                is_inventory_stalled: self.nodes[index].is_inventory_stalled,
                ..Default::default()
            };
            self.send_message(index, NodeMessage::Heartbeat(statistics));
        }
        let node = &self.nodes[index];
        if !node.is_inventory_stalled && (node.report.is_some() || !node.dirty_volumes.is_empty()) {
            let report = self.build_report(index, id);
            for status in &report.targets {
                let record = &self.nodes[index].inventory.volumes[&status.volume];
                if record.allows_demotion || !record.lagging_nodes.is_empty() {
                    let reports = vec![self.build_lag_report(index, status.volume)];
                    self.send_message(index, NodeMessage::LagReports { reports });
                }
            }
            self.send_message(index, NodeMessage::Report(report));
        }
    }

    pub fn build_lag_report(&mut self, index: usize, volume: VolumeId) -> voldrain_types::LagReport {
        let node = &mut self.nodes[index];
        let record = &node.inventory.volumes[&volume];
        node.lag_report_count += 1;
        voldrain_types::LagReport {
            volume,
            epoch: record.epoch,
            membership_version: record.membership_version,
            counter: node.lag_report_count,
            lagging_nodes: node.lagging_nodes.clone(),
            requested_node: None,
        }
    }

    fn build_report(&mut self, index: usize, id: NodeId) -> Report {
        let mut report = self.nodes[index].report.take().unwrap_or_default();
        report.applied_revision = self.nodes[index].inventory.revision;
        for volume in std::mem::take(&mut self.nodes[index].dirty_volumes) {
            let node = &self.nodes[index];
            let Some(Assignment { record, should_prepare }) = node.assignments.get(&volume) else { continue };
            report.replicas.push(ReplicaStatus {
                volume,
                has_lost_blocks: node.has_lost_blocks,
                is_repairing_snapshots: false,
                replica: record.find_member(id).unwrap().replica,
                fenced_epoch: Epoch(record.epoch.0 + node.fence_lead),
                condition: if node.has_failed_storage {
                    ReplicaCondition::Failed
                } else {
                    node.replica_condition.unwrap_or(ReplicaCondition::Trusted)
                },
            });
            if *should_prepare && self.frozen_host.is_none_or(|host| !record.is_attached(host)) {
                report.prepared_volumes.push(volume);
            }
            if (record.target_node, record.target_run) == (id, node.run) {
                let status = self.build_target_status(node, record);
                if self.nodes[index].reported.insert(volume, status.clone()).as_ref() != Some(&status) {
                    report.targets.push(status);
                }
            }
        }
        report
    }

    fn build_target_status(&self, target: &ModelNode, record: &VolumeRecord) -> TargetStatus {
        let get_health = |member: &Member| {
            let node = &self.nodes[self.indexes[&member.node]];
            let is_blocked = member.node != record.target_node
                && (node.blocks_inbound_links
                    || target.blocks_outbound_links
                    || node.blocked_sources.contains(&self.indexes[&record.target_node]));
            if node.has_pending_replicas {
                MemberHealth::Pending
            } else if !node.is_running || is_blocked {
                MemberHealth::Failed(FailureReason::Unreachable)
            } else if node.frozen_since.is_some_and(|since| self.now >= since + MEMBER_TIMEOUT)
                || (node.has_silent_links && member.node != record.target_node)
                || node.has_replica_timeouts
            {
                MemberHealth::Failed(FailureReason::Timeout)
            } else if node.has_slow_replicas {
                MemberHealth::Failed(FailureReason::Slow)
            } else if node.has_failed_storage {
                MemberHealth::Failed(FailureReason::Refused)
            } else if member.role == Role::Syncing
                && member.is_full()
                && (self.is_copying_stalled || node.is_copying_stalled)
                || matches!(node.replica_condition, Some(ReplicaCondition::Incomplete { .. }))
            {
                MemberHealth::Behind
            } else {
                MemberHealth::Ready
            }
        };
        let members =
            record.members.iter().filter(|member| member.role != Role::Stale).map(|member| MemberStatus {
                replica: member.replica,
                health: get_health(member),
                is_provisional: member.role == Role::Syncing && get_health(member) == MemberHealth::Ready,
                delta_coverage: (!member.is_full()).then_some(
                    match member.is_backfilling() && !self.is_copying_stalled {
                        true => DeltaCoverage::All,
                        false => DeltaCoverage::After(Position {
                            epoch: record.epoch,
                            sequence: SequenceNumber(1),
                        }),
                    },
                ),
            });
        let previous = target.reported.get(&record.id).filter(|status| status.epoch == record.epoch);
        let is_serving = previous.is_some_and(|status| status.phase == TargetPhase::Serving)
            || (record.iter_required_members().all(|member| get_health(member) == MemberHealth::Ready)
                && record.iter_required_members().count() >= record.min_copies.into());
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
            phase: if is_serving { TargetPhase::Serving } else { TargetPhase::Converging },
            is_initialized: record.is_initialized(),
            members: members.collect(),
            activation_time: is_serving.then_some(self.activation_time),
        }
    }
}

/// Asserts the rules that hold between two committed versions of a record.
fn check_transition(before: &VolumeRecord, after: &VolumeRecord) {
    let context = || format!("{before:#?} -> {after:#?}");
    assert!(after.epoch >= before.epoch && after.membership_version >= before.membership_version);
    assert!(after.members == before.members || after.membership_version > before.membership_version);
    let keeps_target = (after.target_node, after.target_run) == (before.target_node, before.target_run);
    assert!(keeps_target || after.epoch > before.epoch, "{}", context());
    assert!(
        after
            .find_member(after.target_node)
            .is_some_and(|member| member.is_full() && member.role != Role::Stale)
    );
    assert_eq!(
        BTreeSet::from_iter(after.members.iter().map(|member| member.node)).len(),
        after.members.len()
    );
    assert!(after.members.iter().any(|member| member.role == Role::InSync), "{}", context());
    if !after.is_initialized() {
        return;
    }
    assert!(after.iter_required_members().count() >= after.min_copies.into(), "{}", context());
    for member in &after.members {
        let previous = before.members.iter().find(|other| other.replica == member.replica);
        assert!(
            !member.role.is_required() || previous.is_some_and(|other| other.role != Role::Stale),
            "{}",
            context()
        );
        assert!(member.role != Role::Delta || member.get_delta_start().is_some());
    }
    let in_sync_count = after.members.iter().filter(|member| member.role == Role::InSync).count();
    for removed in before.members.iter().filter(|member| after.find_member(member.node).is_none()) {
        assert_eq!(removed.role, Role::Stale, "{}", context());
        assert!(
            removed.get_delta_start().is_none() || in_sync_count >= after.min_copies.into(),
            "{}",
            context()
        );
    }
}
