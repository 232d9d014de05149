//! Host I/O through three nodes with different shard counts.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use rand::{RngCore, SeedableRng};
use rustix::process::Signal;
use tempfile::{TempDir, tempdir};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use uuid::Uuid;
use voldrain_client::{Host, HostConfig, Volume};
use voldrain_nvme::codec::{
    ANY_CONTROLLER_ID, Command, Completion, ConnectData, DISCOVERY_NQN, DataTransfer, Decoder, Operation,
    Pdu, Sender, Status, TransmitQueue, property,
};
use voldrain_transport::{CertificateAuthority, Credentials, Identity, TlsFiles};
use voldrain_types::control::{Assignment, ControllerMessage, HostEntry, Update};
use voldrain_types::*;

use crate::harness::{CLUSTER, NodeProcess, NodeStream, ScriptedController, run_with_timeout};

const HOST_NQN: &str = "nqn.2027-01.example:host";
const SUBSYSTEM_NQN: &str = "nqn.2027-01.example:subsystem";
const VOLUME_BYTES: u64 = 16 << 20;
const VALIDITY: Duration = Duration::from_secs(3600);

/// One volume with a replica on every node. Its id puts it on another shard than its host.
struct ScriptedCluster {
    streams: Vec<NodeStream>,
    record: VolumeRecord,
    revision: StoreRevision,
    nodes: Vec<NodeProcess>,
}

fn issue_certificate(authority: &CertificateAuthority, identity: &str, directory: &Path) -> TlsFiles {
    let identity: Identity = identity.parse().unwrap();
    authority.issue_certificate(&identity, &[], VALIDITY).unwrap().save(directory).unwrap()
}

impl ScriptedCluster {
    /// Starts a node for each shard count, with its data in `root`, and serves `epoch` on the first.
    async fn start(root: &Path, shard_counts: &[u16], has_tls: bool, epoch: Epoch) -> Self {
        let mut controller = ScriptedController::bind().await;
        let authority = has_tls.then(|| CertificateAuthority::generate(VALIDITY).unwrap());
        if let Some(authority) = &authority {
            let files = issue_certificate(authority, "controller", &root.join("controller-tls"));
            controller.credentials = Some(Credentials::load(&files).unwrap());
        }
        let (mut nodes, mut streams) = (Vec::new(), Vec::new());
        for (index, shard_count) in shard_counts.iter().enumerate() {
            let name = format!("node-{index}");
            let mut command = NodeProcess::build_command(&name, &root.join(&name), &[&controller]);
            if let Some(authority) = &authority {
                let directory = root.join(format!("{name}-tls"));
                issue_certificate(authority, &format!("node/{name}"), &directory);
                command.arg("--tls-dir").arg(directory).arg("--trusted-networks=127.0.0.0/8");
            }
            nodes.push(NodeProcess::spawn(command.args(["--shards", &shard_count.to_string()])));
            streams.push(controller.accept_stream().await);
        }
        let node_ids: Vec<_> = (0..streams.len() as u32).map(NodeId).collect();
        let build_member = |node: &NodeId| Member {
            disk: Default::default(),
            replica: ReplicaId(node.0.into()),
            node: *node,
            role: Role::InSync,
            kind: MemberKind::Full,
        };
        let record = VolumeRecord {
            id: VolumeId(5),
            name: "volume".into(),
            uuid: Uuid::from_u128(5),
            size_bytes: VOLUME_BYTES,
            logical_block_size: 4096,
            replica_count: node_ids.len() as u8,
            min_copies: node_ids.len().min(2) as u8,
            epoch,
            target_node: NodeId(0),
            target_run: streams[0].hello.run,
            handoff_node: None,
            membership_version: MembershipVersion(1),
            members: node_ids.iter().map(build_member).collect(),
            attachments: vec![Attachment { host: HostId(6), nsid: 1 }],
            lifecycle: if epoch > Epoch(1) { Lifecycle::Active } else { Lifecycle::Creating },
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
        };
        let update = Update {
            revision: StoreRevision(epoch.0 * 100),
            peers: streams.iter().zip(&node_ids).map(|(stream, id)| stream.build_peer(*id).into()).collect(),
            hosts: vec![
                HostEntry {
                    id: HostId(6),
                    host_nqn: HOST_NQN.into(),
                    subsystem_nqn: SUBSYSTEM_NQN.into(),
                    secret: None,
                    secret_revision: Default::default(),
                    admission: Default::default(),
                    probe_number: None,
                    is_initiator_ambiguous: false,
                    is_path_evicted: false,
                    detached_nsids: Vec::new(),
                    path_nodes: node_ids.clone(),
                    tag: Default::default(),
                }
                .into(),
            ],
            assignments: vec![Assignment { record: Arc::new(record.clone()), should_prepare: false }],
            ..Default::default()
        };
        for (stream, node) in streams.iter_mut().zip(node_ids) {
            stream
                .send_message(ControllerMessage::Snapshot { cluster: CLUSTER, node, update: update.clone() })
                .await;
        }
        let mut cluster = Self { streams, record, revision: update.revision, nodes };
        cluster.wait_until_serving().await;
        cluster.record.lifecycle.initialize();
        cluster.send_record(None).await;
        cluster
    }

    async fn send_record(&mut self, prepared_index: Option<usize>) {
        self.revision = self.revision.next();
        for (index, stream) in self.streams.iter_mut().enumerate() {
            let assignment = Assignment {
                record: Arc::new(self.record.clone()),
                should_prepare: prepared_index == Some(index),
            };
            let update =
                Update { revision: self.revision, assignments: vec![assignment], ..Default::default() };
            stream.send_message(ControllerMessage::Update(update)).await;
        }
    }

    async fn wait_until_serving(&mut self) {
        let is_serving =
            |status: &TargetStatus| (status.epoch, status.phase) == (self.record.epoch, TargetPhase::Serving);
        let stream = &mut self.streams[self.record.target_node.0 as usize];
        stream.wait_for_report(|report| report.targets.iter().any(is_serving)).await;
    }

    async fn move_target(&mut self, index: usize) {
        self.send_record(Some(index)).await;
        self.streams[index].wait_for_report(|report| !report.prepared_volumes.is_empty()).await;
        self.start_epoch(index).await;
    }

    async fn start_epoch(&mut self, index: usize) {
        let record = &mut self.record;
        (record.epoch, record.handoff_node) = (record.epoch.next(), Some(record.target_node));
        (record.target_node, record.target_run) = (NodeId(index as u32), self.streams[index].hello.run);
        self.send_record(None).await;
        self.wait_until_serving().await;
    }

    /// Returns a time before the node has got the permission to stop.
    async fn stop_first_node(&mut self) -> Instant {
        self.nodes[0].send_signal(Signal::TERM);
        self.streams[0].wait_for_shutdown_request().await;
        let permitted_at = Instant::now();
        self.streams[0].send_message(ControllerMessage::ShutdownPermitted).await;
        permitted_at
    }

    async fn open_volume(&self) -> (Host, Volume) {
        let endpoints = self.streams.iter().map(|stream| stream.hello.nvme_endpoint.clone()).collect();
        let host = Host::start(HostConfig::new(HOST_NQN, endpoints)).unwrap();
        let volume = run_with_timeout(host.open_volume(1)).await.unwrap();
        run_with_timeout(host.wait_until_connected()).await.unwrap();
        (host, volume)
    }
}

/// One queue of a host that never reads its ANA log.
struct RawQueue {
    socket: TcpStream,
    decoder: Decoder,
    input: BytesMut,
}

impl RawQueue {
    /// Opens an I/O queue of `controller_id`, or else an admin queue. Also returns the controller's identifier.
    async fn connect(stream: &NodeStream, subsystem_nqn: &str, controller_id: Option<u16>) -> (Self, u16) {
        let mut socket = TcpStream::connect(stream.hello.nvme_endpoint.to_string()).await.unwrap();
        let mut output = TransmitQueue::default();
        output.push(Pdu::InitializeRequest(Default::default()));
        socket.write_all_buf(&mut output).await.unwrap();
        let mut queue =
            Self { socket, decoder: Decoder::new(Sender::Controller, 4096), input: BytesMut::new() };
        let connect = Operation::Connect {
            queue_id: controller_id.is_some().into(),
            queue_size: 32,
            disable_flow_control: false,
            keep_alive_timeout_ms: 0,
        };
        let data = ConnectData {
            controller_id: controller_id.unwrap_or(ANY_CONTROLLER_ID),
            host_nqn: HOST_NQN.into(),
            subsystem_nqn: subsystem_nqn.into(),
            ..Default::default()
        };
        let completion = queue.execute_command(connect, DataTransfer::InCapsule(1024), &data.encode()).await;
        assert_eq!(completion.status, Status::SUCCESS);
        (queue, completion.result as u16)
    }

    async fn execute_command(
        &mut self,
        operation: Operation,
        transfer: DataTransfer,
        data: &[u8],
    ) -> Completion {
        let mut output = TransmitQueue::default();
        output
            .push(Pdu::Command { command: Command::new(0, operation, transfer), data: data.to_vec().into() });
        self.socket.write_all_buf(&mut output).await.unwrap();
        loop {
            match self.decoder.decode(&mut self.input).unwrap() {
                Some(Pdu::Response(completion)) => return completion,
                Some(_) => {}
                None => assert!(run_with_timeout(self.socket.read_buf(&mut self.input)).await.unwrap() > 0),
            }
        }
    }
}

fn generate_data(seed: u64, length_bytes: usize) -> Bytes {
    let mut data = vec![0; length_bytes];
    rand::rngs::StdRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

/// Writes and reads back 16 ranges of 4 KiB to 1 MiB at once.
async fn check_round_trips(volume: &Volume, seed: u64) {
    let round_trips = (0..16).map(|index| async move {
        let data = generate_data(seed * 16 + index, 4096 << (index % 9));
        volume.write(index << 20, data.clone()).await.unwrap();
        assert!(volume.read(index << 20, data.len()).await.unwrap() == data, "range {index} differs");
    });
    futures::future::join_all(round_trips).await;
}

async fn start_cluster(has_tls: bool) -> (ScriptedCluster, TempDir) {
    let root = tempdir().unwrap();
    (ScriptedCluster::start(root.path(), &[3, 1, 2], has_tls, Epoch(1)).await, root)
}

async fn check_io_during_moves(has_tls: bool) {
    let (mut cluster, _root) = start_cluster(has_tls).await;
    let (_host, volume) = cluster.open_volume().await;
    for round in 1..=9 {
        tokio::join!(check_round_trips(&volume, round), cluster.move_target(round as usize % 3));
    }
}

#[tokio::test]
async fn io_follows_moves_between_nodes_with_different_shard_counts() {
    check_io_during_moves(false).await;
}

#[tokio::test]
async fn io_follows_moves_over_tls_links() {
    check_io_during_moves(true).await;
}

#[tokio::test]
async fn io_continues_without_a_controller() {
    let (mut cluster, _root) = start_cluster(false).await;
    let (_host, volume) = cluster.open_volume().await;
    check_round_trips(&volume, 1).await;
    cluster.streams.clear();
    check_round_trips(&volume, 2).await;
}

/// A send after a reset would raise SIGPIPE in the thread of a Linux host's application.
#[tokio::test]
async fn node_that_stops_does_not_reset_a_host_that_is_sending() {
    let (mut cluster, _root) = start_cluster(false).await;
    // It returns once the node serves the volume.
    cluster.open_volume().await;
    let (RawQueue { mut socket, .. }, _) = RawQueue::connect(&cluster.streams[0], DISCOVERY_NQN, None).await;

    let permitted_at = cluster.stop_first_node().await;
    assert_eq!(run_with_timeout(socket.read(&mut [0])).await.unwrap(), 0);
    let result = socket.write_all(&vec![0; 8 << 20]).await;
    assert!(result.is_ok() || permitted_at.elapsed() >= Duration::from_secs(1), "{result:?} within 1 s");
    assert!(cluster.nodes[0].wait_for_exit().await.success());
}

/// Linux shuts its socket down at a FIN, which raises SIGPIPE in a thread that still sends on that path.
#[tokio::test]
async fn drained_node_stays_connected_for_1_s_to_a_host_that_has_not_read_its_ana_log() {
    let (mut cluster, _root) = start_cluster(false).await;
    let (mut admin, controller_id) = RawQueue::connect(&cluster.streams[0], SUBSYSTEM_NQN, None).await;
    let enable =
        Operation::SetProperty { offset: property::CONFIGURATION, value: property::CONFIGURATION_ENABLE };
    assert_eq!(admin.execute_command(enable, DataTransfer::Transport(0), &[]).await.status, Status::SUCCESS);
    let (mut io, _) = RawQueue::connect(&cluster.streams[0], SUBSYSTEM_NQN, Some(controller_id)).await;
    let read = Operation::Read { nsid: 1, start_block: 0, block_count: 1 };
    let mut wait_for_status = async |status| {
        while io.execute_command(read, DataTransfer::Transport(4096), &[]).await.status != status {}
    };
    run_with_timeout(wait_for_status(Status::SUCCESS)).await;
    cluster.start_epoch(1).await;
    run_with_timeout(wait_for_status(Status::ANA_INACCESSIBLE)).await;

    let permitted_at = cluster.stop_first_node().await;
    assert_eq!(run_with_timeout(io.socket.read(&mut [0])).await.unwrap(), 0);
    let delay = permitted_at.elapsed();
    assert!(delay >= Duration::from_secs(1), "the node closed the I/O queue after {delay:?}");
    drop((admin, io));
    assert!(cluster.nodes[0].wait_for_exit().await.success());
}
