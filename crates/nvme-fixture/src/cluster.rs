//! The targets and their volumes, without sockets or clocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use uuid::Uuid;
use voldrain_nvme::server::{ConnectionKey, ConnectionOptions, Handshake, NvmeServer, Output, ServerConfig};
use voldrain_types::control::{Assignment, Endpoint, HostEntry, HostSecret, Peer, Update};
use voldrain_types::*;

pub const HOST_NQN: &str = "nqn.2014-08.org.example:host";
pub const SUBSYSTEM_NQN: &str = "nqn.2014-08.org.example:subsystem";
pub const VOLUME_SIZE_BYTES: u64 = 16 << 20;

struct MemoryVolume {
    record: VolumeRecord,
    data: Vec<u8>,
}

/// Nodes are named by their index and volumes by their NSID. All volumes belong to one host.
pub struct MemoryCluster {
    pub now: Timestamp,
    pub endpoints: Vec<Endpoint>,
    pub targets: Vec<NvmeServer>,
    /// Nodes that receive no updates, as if cut off from the controller.
    pub isolated_nodes: BTreeSet<usize>,
    /// Volumes whose requests all fail with this error, whatever the path state says.
    pub failing_volumes: BTreeMap<u32, HostError>,
    /// Requests received by the backend, refused ones included.
    pub request_count: usize,
    /// The latest status that a node has reported.
    pub host_status: voldrain_types::HostStatus,
    host: HostEntry,
    volumes: BTreeMap<u32, MemoryVolume>,
    held_requests: BTreeMap<u32, Vec<(usize, HostRequest)>>,
}

fn create_target(node: usize) -> NvmeServer {
    NvmeServer::new(ServerConfig {
        node: NodeId(node as u32),
        shard_index: 0,
        shard_count: 1,
        random_seed: [node as u8; 32],
        buffer_bytes: 512 << 20,
    })
}

impl MemoryCluster {
    pub fn new(endpoints: Vec<Endpoint>) -> Self {
        let mut cluster = Self {
            now: Timestamp::ZERO,
            targets: (0..endpoints.len()).map(create_target).collect(),
            endpoints,
            isolated_nodes: BTreeSet::new(),
            failing_volumes: BTreeMap::new(),
            request_count: 0,
            host_status: Default::default(),
            host: HostEntry {
                id: HostId(1),
                host_nqn: HOST_NQN.into(),
                subsystem_nqn: SUBSYSTEM_NQN.into(),
                secret: None,
                secret_revision: Default::default(),
                admission: Default::default(),
                probe_number: None,
                is_initiator_ambiguous: false,
                is_path_evicted: false,
                detached_nsids: Vec::new(),
                path_nodes: Vec::new(),
                tag: Default::default(),
            },
            volumes: BTreeMap::new(),
            held_requests: BTreeMap::new(),
        };
        cluster.publish_state();
        cluster
    }

    /// Adds a volume with replicas on `nodes` and its target on the first of them.
    pub fn add_volume(&mut self, nsid: u32, nodes: &[usize], logical_block_size: u32) {
        let record = VolumeRecord {
            id: VolumeId(nsid.into()),
            name: format!("volume-{nsid}"),
            uuid: Uuid::new_v4(),
            size_bytes: VOLUME_SIZE_BYTES,
            logical_block_size,
            replica_count: nodes.len() as u8,
            min_copies: 1,
            epoch: Epoch(1),
            target_node: NodeId(nodes[0] as u32),
            target_run: RunId(0),
            handoff_node: None,
            membership_version: MembershipVersion(1),
            members: Vec::new(),
            attachments: vec![Attachment { host: self.host.id, nsid }],
            lifecycle: Lifecycle::Active,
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
        self.volumes.insert(nsid, MemoryVolume { record, data: vec![0; VOLUME_SIZE_BYTES as usize] });
        self.set_replicas(nsid, nodes);
        self.set_path_state(nsid, nodes[0], PathState::Optimized { epoch: Epoch(1) });
    }

    pub fn remove_volume(&mut self, nsid: u32) {
        self.volumes.remove(&nsid);
        self.host.detached_nsids.push(nsid);
        self.publish_state();
    }

    /// Detaches the volume and attaches it again, which gives it `new_nsid`.
    pub fn reattach_volume(&mut self, nsid: u32, new_nsid: u32) {
        let mut volume = self.volumes.remove(&nsid).expect("the test added the volume");
        self.host.detached_nsids.push(nsid);
        volume.record.id = VolumeId(new_nsid.into());
        volume.record.attachments[0].nsid = new_nsid;
        let node = volume.record.target_node.0 as usize;
        self.volumes.insert(new_nsid, volume);
        self.publish_state();
        self.fail_over(new_nsid, node);
    }

    pub fn set_replicas(&mut self, nsid: u32, nodes: &[usize]) {
        let create_member = |&node: &usize| Member {
            disk: Default::default(),
            replica: ReplicaId(node as u64),
            node: NodeId(node as u32),
            role: Role::InSync,
            kind: MemberKind::Full,
        };
        self.get_volume(nsid).record.members = nodes.iter().map(create_member).collect();
        self.publish_state();
    }

    pub fn grow_volume(&mut self, nsid: u32, size_bytes: u64) {
        let volume = self.get_volume(nsid);
        volume.record.size_bytes = size_bytes;
        volume.data.resize(size_bytes as usize, 0);
        self.publish_state();
    }

    /// Deletes the host and creates it again with another subsystem. It must have no volume.
    pub fn recreate_host(&mut self) {
        self.host.id = self.host.id.next();
        self.host.detached_nsids.clear();
        self.host.subsystem_nqn = format!("{SUBSYSTEM_NQN}-{}", self.host.id);
    }

    /// Detaches the volume, deletes the host, and attaches the volume again, which gives it the same NSID.
    pub fn reattach_to_recreated_host(&mut self, nsid: u32) {
        let mut volume = self.volumes.remove(&nsid).expect("the test added the volume");
        self.publish_state();
        self.recreate_host();
        volume.record.attachments[0].host = self.host.id;
        let node = volume.record.target_node.0 as usize;
        self.volumes.insert(nsid, volume);
        self.publish_state();
        self.fail_over(nsid, node);
    }

    pub fn set_admission(&mut self, admission: voldrain_types::HostAdmission) {
        self.host.admission = admission;
        self.publish_state();
    }

    pub fn set_secret(&mut self, secret: &str) {
        self.host.secret = Some(HostSecret(secret.into()).into());
        self.publish_state();
    }

    pub fn get_data(&self, nsid: u32) -> &[u8] {
        &self.volumes[&nsid].data
    }

    pub fn get_target_node(&self, nsid: u32) -> usize {
        self.volumes[&nsid].record.target_node.0 as usize
    }

    pub fn set_path_state(&mut self, nsid: u32, node: usize, state: PathState) {
        self.targets[node].handle_path_state(self.now, VolumeId(nsid.into()), state);
    }

    /// Starts a new epoch on `node`. The old target is not told.
    pub fn fail_over(&mut self, nsid: u32, node: usize) {
        let record = &mut self.get_volume(nsid).record;
        record.epoch = record.epoch.next();
        record.target_node = NodeId(node as u32);
        let epoch = record.epoch;
        self.set_path_state(nsid, node, PathState::Optimized { epoch });
    }

    /// Stops the old target and starts a new epoch on `node`.
    pub fn switch_over(&mut self, nsid: u32, node: usize) {
        self.set_path_state(nsid, self.get_target_node(nsid), PathState::Inaccessible);
        self.fail_over(nsid, node);
    }

    /// Replaces the node's process. It has no connection, and every path is inaccessible.
    pub fn restart_node(&mut self, node: usize) {
        self.targets[node] = create_target(node);
        self.held_requests.values_mut().for_each(|held| held.retain(|(held_node, _)| *held_node != node));
        self.publish_state();
    }

    /// Leaves the volume's requests unanswered until `release_requests`.
    pub fn hold_requests(&mut self, nsid: u32) {
        self.held_requests.entry(nsid).or_default();
    }

    pub fn get_held_request_count(&self, nsid: u32) -> usize {
        self.held_requests[&nsid].len()
    }

    pub fn release_requests(&mut self, nsid: u32) {
        for (node, request) in self.held_requests.remove(&nsid).unwrap_or_default() {
            self.execute_request(node, request);
        }
    }

    pub fn accept_connection(&mut self, node: usize) -> ConnectionKey {
        let options = ConnectionOptions::TRUSTED_LOOPBACK;
        self.targets[node].accept_connection(self.now, Handshake::default(), options)
    }

    /// Runs the node and returns its next output other than a request, which is executed here.
    pub fn poll_output(&mut self, node: usize) -> Option<Output> {
        loop {
            let target = &mut self.targets[node];
            let output = target.poll_output().or_else(|| {
                target.process(self.now);
                target.poll_output()
            });
            match output? {
                Output::Request(request) => {
                    self.request_count += 1;
                    self.execute_request(node, request);
                }
                Output::HostStatus(status) => self.host_status = status,
                other => return Some(other),
            }
        }
    }

    fn get_volume(&mut self, nsid: u32) -> &mut MemoryVolume {
        self.volumes.get_mut(&nsid).expect("the test added the volume")
    }

    fn execute_request(&mut self, node: usize, request: HostRequest) {
        let nsid = request.volume.0 as u32;
        if let Some(held) = self.held_requests.get_mut(&nsid) {
            return held.push((node, request));
        }
        let volume = self.volumes.get_mut(&nsid).filter(|volume| volume.record.epoch == request.epoch);
        let result = match (self.failing_volumes.get(&nsid), volume) {
            (Some(error), _) => Err(*error),
            (None, Some(volume)) => Ok(apply_operation(&mut volume.data, &request.operation)),
            (None, None) => {
                // The node learns that it is fenced, unless it has since become the target again.
                if self.volumes.contains_key(&nsid) && self.get_target_node(nsid) != node {
                    self.set_path_state(nsid, node, PathState::Inaccessible);
                }
                Err(HostError::Inaccessible)
            }
        };
        self.targets[node].handle_host_response(self.now, HostResponse { tag: request.tag, result });
    }

    fn publish_state(&mut self) {
        let records: Vec<_> = self.volumes.values().map(|volume| Arc::new(volume.record.clone())).collect();
        let path_nodes: BTreeSet<NodeId> =
            records.iter().flat_map(|record| &record.members).map(|member| member.node).collect();
        let host = HostEntry { path_nodes: path_nodes.iter().copied().collect(), ..self.host.clone() };
        let peers: Vec<Peer> = (self.endpoints.iter().zip(0..))
            .map(|(endpoint, node)| Peer {
                id: NodeId(node),
                name: format!("node-{node}"),
                run: RunId(0),
                is_online: true,
                degradation: None,
                min_lease_revision: Default::default(),
                disks: Default::default(),
                shard_count: 1,
                replication_endpoint: Endpoint::default(),
                nvme_endpoint: endpoint.clone(),
                tag: Default::default(),
            })
            .collect();
        for node in (0..self.targets.len()).filter(|node| !self.isolated_nodes.contains(node)) {
            let id = NodeId(node as u32);
            let update = Update {
                peers: peers.iter().cloned().map(Into::into).collect(),
                hosts: path_nodes.get(&id).map(|_| host.clone().into()).into_iter().collect(),
                assignments: (records.iter().filter(|record| record.find_member(id).is_some()))
                    .map(|record| Assignment { record: record.clone(), should_prepare: false })
                    .collect(),
                ..Update::default()
            };
            self.targets[node].handle_snapshot(self.now, &update);
        }
    }
}

fn apply_operation(volume: &mut [u8], operation: &HostOperation) -> Bytes {
    match *operation {
        HostOperation::Read { offset_bytes, length_bytes } => {
            return Bytes::copy_from_slice(&volume[offset_bytes as usize..][..length_bytes as usize]);
        }
        HostOperation::Write { offset_bytes, ref data } => {
            volume[offset_bytes as usize..][..data.len()].copy_from_slice(data);
        }
        HostOperation::Zero { offset_bytes, length_bytes } => {
            volume[offset_bytes as usize..][..length_bytes as usize].fill(0);
        }
    }
    Bytes::new()
}
