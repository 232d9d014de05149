//! Three replicators on an instant network: flow control, links, and who may send requests.

#[path = "replicators/copy_order.rs"]
mod copy_order;
#[path = "replicators/corrupt_blocks.rs"]
mod corrupt_blocks;
#[path = "replicators/demotion.rs"]
mod demotion;
#[path = "replicators/disk_faults.rs"]
mod disk_faults;
#[path = "replicators/epochs.rs"]
mod epochs;
#[path = "replicators/flow_control.rs"]
mod flow_control;
#[path = "replicators/forks.rs"]
mod forks;
#[path = "replicators/log_depth.rs"]
mod log_depth;
#[path = "replicators/log_holes.rs"]
mod log_holes;
#[path = "replicators/misplaced_blocks.rs"]
mod misplaced_blocks;
#[path = "replicators/salvage.rs"]
mod salvage;
#[path = "replicators/slow_disks.rs"]
mod slow_disks;
#[path = "replicators/snapshot_reads.rs"]
mod snapshot_reads;
#[path = "replicators/starvation.rs"]
mod starvation;
#[path = "replicators/waits.rs"]
mod waits;
#[path = "../../engine/tests/store/weak_checksums.rs"]
mod weak_checksums;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use voldrain_disk_io::MemoryDisk;
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_replication::message::*;
use voldrain_replication::{ConnectionId, LinkClass, LinkKey, Output, ReplicationConfig, Replicator};
use voldrain_storage::{Entry, Operation, Record, ReplicaStore, ScanMode};
use voldrain_types::control::{Assignment, Peer, Update};
use voldrain_types::*;

const NODE_COUNT: u32 = 3;
const MILLISECOND: Duration = Duration::from_millis(1);

fn open_store(disk: &MemoryDisk) -> Store {
    Store::open_or_create(disk.open_root(), Disk::new_unpaced(), StoreConfig::default()).unwrap()
}

/// Two volumes with a replica on every node and a target on node 0.
struct Cluster {
    replicators: Vec<Replicator<Store>>,
    disks: Vec<MemoryDisk>,
    records: [VolumeRecord; 2],
    now: Timestamp,
    /// Messages to and from this node are lost, and it hears nothing from the controller.
    isolated_index: Option<usize>,
    /// This node's disk completes nothing.
    stalled_index: Option<usize>,
    /// Scan replies, and the session replies of node 2, lack the fields that release 0.2.0 does not know.
    has_old_sources: bool,
    /// These nodes refuse the scans that would return data, as with a disk that has just hung.
    refusing_indexes: Vec<usize>,
    /// This node refuses every scan, as with a disk that is known to hang.
    hung_index: Option<usize>,
    /// The links to node 1, if they have a finite bandwidth.
    slow_link: Option<SlowLink>,
    responses: Vec<HostResponse>,
    verify_reports: Vec<(u64, VerifyReport)>,
    snapshot_reads: Vec<Result<voldrain_storage::SnapshotData, voldrain_storage::SnapshotReadError>>,
    /// The requests that have been sent to other nodes.
    request_count: usize,
    /// How often a target has reported a member failed.
    failure_count: usize,
    replica_statuses: Vec<voldrain_types::ReplicaStatus>,
    target_statuses: Vec<TargetStatus>,
    /// When each node opened a link.
    connect_times: Vec<(usize, Timestamp)>,
}

#[derive(Default)]
struct SlowLink {
    bytes_per_millisecond: usize,
    /// What the link has transferred of the queued requests.
    transferred_bytes: usize,
    /// Each request with its source and its length.
    queue: VecDeque<(usize, usize, Request)>,
}

fn build_record(id: u64) -> VolumeRecord {
    let build_member = |node| Member {
        disk: Default::default(),
        replica: ReplicaId(id * 10 + u64::from(node)),
        node: NodeId(node),
        role: Role::InSync,
        kind: MemberKind::Full,
    };
    VolumeRecord {
        id: VolumeId(id),
        name: id.to_string(),
        uuid: Default::default(),
        size_bytes: 1 << 30,
        logical_block_size: 4096,
        replica_count: 3,
        min_copies: 2,
        epoch: Epoch(1),
        target_node: NodeId(0),
        target_run: RunId(1),
        handoff_node: None,
        membership_version: MembershipVersion(1),
        members: (0..NODE_COUNT).map(build_member).collect(),
        attachments: vec![Attachment { host: HostId(1), nsid: 1 }],
        lifecycle: Lifecycle::Creating,
        deferrable_replica: None,
        fill: None,
        snapshot_use: Default::default(),
        allows_demotion: false,
        lagging_nodes: Vec::new(),
        is_size_withheld: false,
        is_size_withheld_by_standbys: false,
        history_epoch: Default::default(),
        min_position: Default::default(),
        revision: Default::default(),
        is_shared: false,
        rate_limits: Default::default(),
        protection: None,
    }
}

fn build_config() -> ReplicationConfig {
    ReplicationConfig::new(RunId(1), 0, 1)
}

fn build_host_request(now: Timestamp, epoch: u64, volume: u64, operation: HostOperation) -> HostRequest {
    HostRequest {
        delay_cause: Default::default(),
        tag: volume,
        host: HostId(1),
        volume: VolumeId(volume),
        epoch: Epoch(epoch),
        received_at: now,
        deadline: None,
        is_continuation: false,
        operation,
    }
}

fn build_peer(node: u32) -> Peer {
    Peer {
        id: NodeId(node),
        name: String::new(),
        run: RunId(1),
        is_online: true,
        degradation: None,
        min_lease_revision: Default::default(),
        disks: Default::default(),
        shard_count: 1,
        replication_endpoint: Default::default(),
        nvme_endpoint: Default::default(),
        tag: Default::default(),
    }
}

fn start_replicator<S: ReplicaStore + 'static>(
    node: u32,
    config: ReplicationConfig,
    store: S,
) -> Replicator<S> {
    start_replicator_among(NODE_COUNT, node, config, store)
}

fn start_replicator_among<S: ReplicaStore + 'static>(
    node_count: u32,
    node: u32,
    config: ReplicationConfig,
    store: S,
) -> Replicator<S> {
    let snapshot = Update {
        peers: (0..node_count).map(|index| build_peer(index).into()).collect(),
        ..Default::default()
    };
    let mut replicator = Replicator::new(config, store);
    replicator.handle_snapshot(Timestamp::ZERO, NodeId(node), &snapshot);
    (0..=node_count)
        .for_each(|source| replicator.handle_connection_opened(ConnectionId(source.into()), NodeId(source)));
    replicator
}

impl Cluster {
    fn start() -> Self {
        Self::start_with_config(&build_config())
    }

    fn start_with_config(config: &ReplicationConfig) -> Self {
        let disks: Vec<_> = (0..NODE_COUNT).map(|_| MemoryDisk::new(1)).collect();
        let mut cluster = Self {
            replicators: (0..NODE_COUNT)
                .map(|node| start_replicator(node, config.clone(), open_store(&disks[node as usize])))
                .collect(),
            disks,
            records: [0, 1].map(build_record),
            now: Timestamp::ZERO,
            isolated_index: None,
            stalled_index: None,
            has_old_sources: false,
            refusing_indexes: Vec::new(),
            hung_index: None,
            slow_link: None,
            responses: Vec::new(),
            verify_reports: Vec::new(),
            snapshot_reads: Vec::new(),
            request_count: 0,
            failure_count: 0,
            replica_statuses: Vec::new(),
            target_statuses: Vec::new(),
            connect_times: Vec::new(),
        };
        cluster.send_records();
        cluster.run_for(500 * MILLISECOND);
        cluster.records.iter_mut().for_each(|record| record.lifecycle.initialize());
        cluster.send_records();
        cluster.run_for(2000 * MILLISECOND);
        cluster
    }

    fn send_records(&mut self) {
        let assignments =
            self.records.clone().map(|record| Assignment { record: record.into(), should_prepare: false });
        let update = Update { assignments: assignments.into(), ..Default::default() };
        for (index, replicator) in self.replicators.iter_mut().enumerate() {
            if self.isolated_index != Some(index) {
                replicator.handle_update(self.now, &update);
            }
        }
        self.run_for(MILLISECOND);
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += MILLISECOND;
            self.run_slow_link();
            // Enough rounds for the longest exchange, which is a switchover.
            (0..8 * self.replicators.len()).for_each(|step| self.run_replicator(step % NODE_COUNT as usize));
        }
    }

    fn run_slow_link(&mut self) {
        let Some(link) = &mut self.slow_link else { return };
        link.transferred_bytes += link.bytes_per_millisecond;
        while let Some((source, length_bytes, request)) =
            link.queue.pop_front_if(|(_, length_bytes, _)| *length_bytes <= link.transferred_bytes)
        {
            link.transferred_bytes -= length_bytes;
            self.replicators[1].handle_request(self.now, ConnectionId(source as u64), request);
        }
        if link.queue.is_empty() {
            link.transferred_bytes = 0;
        }
    }

    fn run_replicator(&mut self, index: usize) {
        let (now, isolated_index) = (self.now, self.isolated_index);
        let is_connected = |other: usize| isolated_index != Some(index) && isolated_index != Some(other);
        if self.stalled_index != Some(index) {
            self.replicators[index].get_store_mut().run_requests();
        }
        self.replicators[index].process(now);
        while let Some(output) = self.replicators[index].poll_output() {
            match output {
                Output::Connect(key) => {
                    self.connect_times.push((index, now));
                    self.replicators[index].handle_link_up(now, key)
                }
                Output::SendRequest(key, request) => {
                    self.request_count += 1;
                    if let Some(link) = self.slow_link.as_mut().filter(|_| key.node == NodeId(1)) {
                        let length_bytes = match &request {
                            Request::Session { body: SessionRequest::Append { entry, .. }, .. } => {
                                entry.operation.get_data_length()
                            }
                            _ => 0,
                        };
                        link.queue.push_back((index, length_bytes, request));
                    } else if is_connected(key.node.0 as usize) {
                        self.replicators[key.node.0 as usize].handle_request(
                            now,
                            ConnectionId(index as u64),
                            request,
                        );
                    }
                }
                Output::SendReply(connection, mut reply) if is_connected(connection.0 as usize) => {
                    if let (true, Reply::Scan { result: Some(scan), .. }) = (self.has_old_sources, &mut reply)
                    {
                        (scan.committed, scan.result.has_weak_checksums) = (None, None);
                    }
                    if let (true, Reply::Scan { result, .. }) =
                        (self.refusing_indexes.contains(&index), &mut reply)
                    {
                        result.take_if(|scan| {
                            scan.result.extents.iter().any(|extent| extent.get_data_length() > 0)
                        });
                    }
                    if let (true, Reply::Scan { result, .. }) = (self.hung_index == Some(index), &mut reply) {
                        *result = None;
                    }
                    if let Reply::Session { body: SessionReply::Opened(summary), .. } = &mut reply {
                        summary.is_supported_release &= !self.has_old_sources || index != 2;
                    }
                    let key = LinkKey { node: NodeId(index as u32), shard: 0, class: LinkClass::Live };
                    self.replicators[connection.0 as usize].handle_reply(now, key, reply);
                }
                Output::HostResponse(response) => self.responses.push(response),
                // The leader grants every request.
                Output::LagReport(report) if report.requested_node.is_some() => {
                    self.replicators[index].handle_demotion_verdict(now, report.build_verdict(true))
                }
                Output::ReplicaStatus(status) => self.replica_statuses.push(status),
                Output::TargetStatus(status) => {
                    self.failure_count += status
                        .members
                        .iter()
                        .filter(|member| matches!(member.health, MemberHealth::Failed(_)))
                        .count();
                    self.target_statuses.push(status);
                }
                Output::SnapshotRead { result, .. } => self.snapshot_reads.push(result),
                Output::VerifyFinished { request_id, result } => {
                    self.verify_reports.push((request_id, result.unwrap()))
                }
                _ => {}
            }
        }
    }

    fn build_request(&self, epoch: u64, volume: u64, operation: HostOperation) -> HostRequest {
        build_host_request(self.now, epoch, volume, operation)
    }

    fn submit_request(&mut self, node: usize, epoch: u64, volume: u64, operation: HostOperation) {
        let request = self.build_request(epoch, volume, operation);
        self.replicators[node].handle_host_request(self.now, request);
    }

    /// Returns whether a request to volume 0 succeeds within a millisecond.
    fn try_request(&mut self, node: usize, epoch: u64, operation: HostOperation) -> bool {
        self.submit_request(node, epoch, 0, operation);
        self.run_for(MILLISECOND);
        self.responses.drain(..).any(|response| response.result.is_ok())
    }

    /// Runs a request to volume 0 on its target for up to a second, and returns its result if it has one by then.
    fn run_request(&mut self, operation: HostOperation) -> Option<Result<Bytes, HostError>> {
        let record = &self.records[0];
        self.submit_request(record.target_node.0 as usize, record.epoch.0, 0, operation);
        (0..1000).find_map(|_| {
            self.run_for(MILLISECOND);
            self.responses.pop().map(|response| response.result)
        })
    }

    fn move_target(&mut self, node: u32, handoff_node: Option<NodeId>) {
        let record = &mut self.records[0];
        (record.epoch, record.target_node, record.handoff_node) =
            (record.epoch.next(), NodeId(node), handoff_node);
        self.send_records();
    }
}

const READ: HostOperation = HostOperation::Read { offset_bytes: 0, length_bytes: 4096 };

fn build_write(length_bytes: usize) -> HostOperation {
    HostOperation::Write { offset_bytes: 0, data: Bytes::from(vec![1; length_bytes]) }
}

#[test]
fn barriers_can_be_sent_before_the_store_read() {
    let mut cluster = Cluster::start();
    assert!(cluster.try_request(0, 1, build_write(4096)));
    cluster.submit_request(0, 1, 0, READ);
    let (replicator, now) = (&mut cluster.replicators[0], cluster.now);
    assert!(replicator.process_without_reads(now));
    let outputs: Vec<_> = std::iter::from_fn(|| replicator.poll_output()).collect();
    assert!(matches!(outputs[..], [Output::SendRequest(..), Output::SendRequest(..)]), "{outputs:?}");
    assert_eq!(replicator.get_store().get_statistics().cached_read_count, 0);
    assert!(!replicator.process_without_reads(now));
    assert_eq!(replicator.get_store().get_statistics().cached_read_count, 1);
}

#[test]
fn switchover_waits_for_no_timeout() {
    let mut cluster = Cluster::start();
    assert!(cluster.try_request(0, 1, READ));
    cluster.move_target(1, Some(NodeId(0)));
    assert!(cluster.try_request(1, 2, build_write(4096)));
    assert!(!cluster.try_request(0, 1, READ));
}

/// Sends `request` from node `source` to node `destination`, and returns the reply.
fn exchange_request(
    cluster: &mut Cluster,
    source: u32,
    destination: usize,
    request: Request,
) -> Option<Reply> {
    let replicator = &mut cluster.replicators[destination];
    replicator.handle_request(cluster.now, ConnectionId(source.into()), request);
    replicator.get_store_mut().run_requests();
    replicator.process(cluster.now);
    let outputs = Vec::from_iter(std::iter::from_fn(|| replicator.poll_output()));
    outputs.into_iter().find_map(|output| match output {
        Output::SendReply(connection, reply) if connection == ConnectionId(source.into()) => Some(reply),
        _ => None,
    })
}

fn build_address(epoch: u64) -> Address {
    Address { volume: VolumeId(0), replica: ReplicaId(1), epoch: Epoch(epoch) }
}

#[test]
fn only_the_target_or_a_member_with_a_later_epoch_opens_a_session() {
    for (source, epoch, expected) in
        [(NODE_COUNT, 1, false), (NODE_COUNT, 2, false), (2, 1, false), (2, 2, true)]
    {
        let mut cluster = Cluster::start();
        let body = SessionRequest::Open(OpenMode::Describe);
        let request = Request::Session { address: build_address(epoch), session: SessionId(u64::MAX), body };
        let reply = exchange_request(&mut cluster, source, 1, request);
        let is_refused = matches!(reply, Some(Reply::Session { body: SessionReply::Revoked(_), .. }));
        assert_eq!(!is_refused, expected, "node {source} in epoch {epoch}: {reply:?}");
    }
}

#[test]
fn node_that_is_no_member_reads_no_block() {
    for (source, expected) in [(NODE_COUNT, false), (2, true)] {
        let scan = ScanRequest {
            blocks: 0..1,
            mode: ScanMode::Contents,
            known_committed: Position::default(),
            max_bytes: 4096,
            prefers_hashes: false,
            is_deferrable: false,
            is_immediate: false,
            accepts_holes: false,
        };
        let request = Request::Scan { address: build_address(1), tag: 1, scan };
        let reply = exchange_request(&mut Cluster::start(), source, 1, request);
        assert_eq!(reply != Some(Reply::Scan { tag: 1, result: None }), expected, "node {source}: {reply:?}");
    }
}

#[test]
fn node_that_is_no_member_stops_no_target() {
    let mut cluster = Cluster::start();
    exchange_request(&mut cluster, NODE_COUNT, 0, Request::Handoff { volume: VolumeId(0), epoch: Epoch(2) });
    assert!(cluster.try_request(0, 1, READ));
}

#[test]
fn links_of_a_target_open_at_once_and_the_others_within_a_second() {
    let cluster = Cluster::start();
    let (needed, standby): (Vec<_>, Vec<_>) =
        cluster.connect_times.into_iter().partition(|(node, _)| *node == 0);
    assert_eq!(needed, [(0, MILLISECOND); 2]);
    assert_eq!(standby.len(), 4);
    assert!(standby.iter().all(|(_, time)| *time <= 1200 * MILLISECOND), "{standby:?}");
    assert!(standby.iter().any(|(_, time)| *time > 200 * MILLISECOND), "{standby:?}");
}

/// A restoring target's disk stalls, so its own session is closed while the other members commit.
#[test]
fn target_reads_a_write_that_was_committed_while_its_own_session_was_closed() {
    let mut cluster = Cluster::start();
    assert!(cluster.try_request(0, 1, build_write(4096)));
    (cluster.isolated_index, cluster.stalled_index) = (Some(0), Some(1));
    cluster.records[0].members[1].role = Role::Syncing;
    cluster.move_target(1, None);
    // The session opens, and then the disk stalls again until the session has timed out.
    cluster.replicators[1].get_store_mut().run_requests();
    cluster.run_for(6000 * MILLISECOND);
    cluster.isolated_index = None;
    cluster.send_records();
    cluster.run_for(1500 * MILLISECOND);

    cluster.stalled_index = None;
    let data = (0..5000).find_map(|_| {
        cluster.submit_request(1, 2, 0, READ);
        cluster.run_for(MILLISECOND);
        cluster.responses.drain(..).find_map(|response| response.result.ok())
    });
    assert_eq!(data.map(|data| data[0]), Some(1));
}

#[test]
fn unassigned_replica_is_kept_and_reported() {
    for has_file in [true, false] {
        let (disk, replica) = (MemoryDisk::new(1), ReplicaId(1));
        let mut store = open_store(&disk);
        let position = Position { epoch: Epoch(1), sequence: SequenceNumber(1) };
        let operation = Operation::Write { first_block: 0, data: vec![1; 4096].into() };
        store.create_replica(replica, VolumeId(0));
        store.submit_record(
            replica,
            Record::Append { entry: Entry { position, operation }, committed: position.sequence },
        );
        store.request_checkpoint();
        store.run_requests();
        drop(store);
        if !has_file {
            disk.open_root().remove_file("container-0").unwrap();
        }

        let store = open_store(&disk);
        let mut replicator = Replicator::new(build_config(), store);
        let snapshot = Update::default();
        replicator.handle_snapshot(Timestamp::ZERO, NodeId(0), &snapshot);
        let mut outputs = std::iter::from_fn(|| replicator.poll_output());
        assert!(outputs.any(|output| matches!(output, Output::UnassignedReplica(report) if report.has_data)));
        assert!(replicator.get_store().get_state(replica).is_some());
    }
}

#[test]
fn second_verify_finds_corruption_in_blocks_that_the_first_has_compared() {
    let mut cluster = Cluster::start();
    assert!(cluster.try_request(0, 1, build_write(4096)));
    cluster.run_for(2000 * MILLISECOND);
    cluster.replicators[1].get_store_mut().request_checkpoint();
    cluster.run_for(MILLISECOND);
    // The first comparison has read node 1 and waits for node 2.
    cluster.stalled_index = Some(2);
    cluster.replicators[0].start_verify(cluster.now, 1, VolumeId(0), false);
    cluster.run_for(10 * MILLISECOND);
    let store = cluster.replicators[1].get_store();
    let location = store.locate_block(cluster.records[0].members[1].replica, 0).unwrap().data;
    cluster.disks[1].corrupt_bit(&location.file_name, location.offset, 0);
    cluster.replicators[0].start_verify(cluster.now, 2, VolumeId(0), false);
    cluster.stalled_index = None;
    cluster.run_for(100 * MILLISECOND);
    let reports = cluster.verify_reports.iter();
    let results: Vec<_> = reports.map(|(request_id, report)| (*request_id, report.first_bad_block)).collect();
    assert_eq!(results, [(1, None), (2, Some(0))]);
}
