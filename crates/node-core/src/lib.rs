//! A node's control logic: it follows the leading controller, passes its decisions to the shards, merges
//! their reports and decides what to save in the data directory.
//!
//! `NodeCore` owns no socket, file, clock or random source, so the daemon and the simulator both run it.
//! A driver passes events to the `handle_*` methods, then calls `process`, and carries out each `Output`.
//! `ShardCore` and `ShardDriver` are the same for each shard, and take their time from the same clock.

mod found_disks;
mod host_conflicts;
mod identity;
mod inventory;
mod lag_reports;
mod messages;
mod outbox;
mod reporter;
mod shard;
mod shutdown;
mod store_positions;
mod streams;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use uuid::Uuid;
use voldrain_types::control::{
    ControllerMessage, CredentialStatus, Endpoint, Hello, Inventory, NodeMessage, NodeStatistics, Update,
};
use voldrain_types::{DiskClaim, FoundDisk, HostId, NodeId, RunId, Timestamp, VolumeId};

use self::found_disks::FoundDisks;
use self::host_conflicts::HostConflicts;
use self::identity::Identity;
use self::inventory::InventoryTracker;
use self::outbox::Outbox;
pub use self::reporter::{MAX_SHARD_COUNT, Reporter, ShardReport};
pub use self::shard::{RoutedMessage, ShardCore, ShardDriver};
use self::shutdown::Shutdown;
use self::store_positions::StorePositions;
pub use self::streams::StreamId;
use self::streams::Streams;

/// What does not change during one run of a node.
#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub run: RunId,
    pub failure_domain: String,
    pub capacity_bytes: u64,
    pub shard_count: u16,
    pub replication_endpoint: Endpoint,
    pub nvme_endpoint: Endpoint,
    pub software_version: String,
    pub controllers: Vec<Endpoint>,
    /// How long a shutdown waits for the controller's permission.
    pub shutdown_timeout: Duration,
    pub has_ephemeral_disks: bool,
    /// Seeds the generation tokens and the jitter of connection attempts. It must differ between runs.
    pub random_seed: u64,
}

/// For the shards, in order. Those that name a volume are for its shard, and the others are for every shard.
#[derive(Clone, Debug)]
pub enum ShardCommand {
    Snapshot {
        cluster: Uuid,
        node: NodeId,
        snapshot_number: u64,
        update: Arc<Update>,
    },
    Update(Arc<Update>),
    /// The shard has received every update that the controller sent before a heartbeat.
    RenewLease {
        lease_start: Option<Timestamp>,
    },
    EndUnassignedAssociation(HostId),
    Demotion(voldrain_types::DemotionVerdict),
    ChangeSnapshots {
        request_id: u64,
        volume: VolumeId,
        change: voldrain_types::SnapshotChange,
    },
    ListAllocation {
        request_id: u64,
        volume: VolumeId,
        epoch: voldrain_types::Epoch,
        first_block: u64,
    },
    Verify {
        request_id: u64,
        volume: VolumeId,
        is_deferrable: bool,
    },
}

/// A write to the data directory. Several may run at once, but never two on the same file.
#[derive(Clone, Debug)]
pub enum Save {
    Identity(Vec<DiskClaim>),
    Inventory(Box<Inventory>),
    /// For `Inventory::merge_changes`. It follows a successful save of the inventory in the same run.
    InventoryChanges(Box<Inventory>),
}

#[derive(Debug)]
pub enum Output {
    /// Connect to `Config::controllers[endpoint_index]`, then call `handle_connected` or `handle_closed`.
    Connect {
        stream: StreamId,
        endpoint_index: usize,
    },
    /// Call `take_messages` as soon as the stream can be written.
    Transmit(StreamId),
    Close(StreamId),
    Shards(ShardCommand),
    /// The additional disks that the shards may use, with the claims to save on them before they hold a replica.
    AdmittedDisks(Vec<DiskClaim>),
    /// Carry out the query, then call `handle_repository_answer`.
    QueryRepository {
        request_id: u64,
        query: voldrain_types::RepositoryQuery,
    },
    /// Carry out the write, then call `handle_save_result`.
    Save(Save),
    /// One line for the service manager.
    Status(String),
    /// Stop the shards and end this run.
    Exit(Exit),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    Stop,
    Failed(String),
    /// Start a new run, which serves nothing until it is admitted.
    Restart,
    /// Move the data of another cluster out of the way, mark the disks as empty, and start a new run.
    SetDataAside,
}

pub struct NodeCore {
    config: Config,
    streams: Streams,
    /// Messages of the followed controller. They wait here while the identity is saved.
    inbox: VecDeque<ControllerMessage>,
    outbox: Outbox,
    identity: Identity,
    found_disks: FoundDisks,
    store_positions: StorePositions,
    inventory: InventoryTracker,
    host_conflicts: HostConflicts,
    shutdown: Shutdown,
    /// With the stream on which it was last sent. `None` without TLS.
    credentials: Option<(CredentialStatus, Option<StreamId>)>,
    outputs: VecDeque<Output>,
    /// The time of the latest call of `process`.
    processed_at: Timestamp,
}

impl NodeCore {
    pub fn new(config: Config, disks: Vec<DiskClaim>, inventory: Inventory) -> Self {
        let mut random = SmallRng::seed_from_u64(config.random_seed);
        Self {
            streams: Streams::new(&config.controllers, random.random()),
            inbox: VecDeque::new(),
            outbox: Outbox::new(config.shard_count),
            identity: Identity::new(disks, random.random()),
            host_conflicts: HostConflicts::new(&inventory),
            inventory: InventoryTracker::new(inventory),
            found_disks: FoundDisks::default(),
            store_positions: StorePositions::default(),
            shutdown: Shutdown::NotRequested,
            credentials: None,
            outputs: VecDeque::new(),
            processed_at: Timestamp::ZERO,
            config,
        }
    }

    /// Returns the first message to send on the stream.
    pub fn handle_connected(&mut self, stream: StreamId) -> NodeMessage {
        let Config { name, failure_domain, replication_endpoint, nvme_endpoint, software_version, .. } =
            self.config.clone();
        NodeMessage::Hello(Hello {
            name,
            run: self.config.run,
            failure_domain,
            capacity_bytes: self.config.capacity_bytes,
            shard_count: self.config.shard_count,
            replication_endpoint,
            nvme_endpoint,
            software_version,
            feature_level: voldrain_types::FEATURE_LEVEL,
            // The driver adds them.
            secret_keys: Vec::new(),
            identity_key: None,
            was_stop_requested: false,
            kernel_release: String::new(),
            cluster: self.identity.get_cluster(),
            disks: self.identity.get_claims().expect("no stream opens before the first save").to_vec(),
            has_ephemeral_disks: self.config.has_ephemeral_disks,
            found_disks: self.found_disks.get_disks().to_vec(),
            store_positions: self.store_positions.latest.clone(),
            seen_revision: self.inventory.get_seen_revision(),
            has_snapshot: self.has_snapshot(),
            host_conflicts: self.host_conflicts.list_inherited(),
            is_record_holder: self.inventory.get_inventory().is_record_holder(),
            inventory: self
                .streams
                .take_refusal(stream)
                .then(|| self.inventory.get_inventory().clone().into()),
        })
    }

    /// The stream has ended, or could not be opened.
    pub fn handle_closed(&mut self, now: Timestamp, stream: StreamId, reason: &str) {
        self.streams.close(now, stream, reason, &mut self.outputs);
    }

    pub fn handle_shard_report(&mut self, report: ShardReport) {
        if self.store_positions.add_report(&report) {
            self.streams.request_heartbeat(&mut self.outputs);
        }
        self.host_conflicts.record_statuses(&report.report.hosts, &mut self.inventory);
        self.outbox.add_report(report);
        self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
    }

    pub fn handle_protection_status(&mut self, status: voldrain_types::ProtectionStatus) {
        self.outbox.add_protection_status(status);
        self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
    }

    pub fn handle_repository_answer(&mut self, request_id: u64, answer: voldrain_types::RepositoryAnswer) {
        self.outbox.add_command_result(NodeMessage::RepositoryAnswered { request_id, answer });
        self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
    }

    /// Takes what is at the path of each additional disk. Each claim must be durable.
    pub fn handle_found_disks(&mut self, disks: Vec<FoundDisk>) {
        self.found_disks.set_disks(disks, &mut self.outputs);
        self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
    }

    /// Takes the current state of the TLS files. The controller gets it with the next heartbeat if it changed.
    pub fn handle_credential_status(&mut self, status: CredentialStatus) {
        if self.credentials.as_ref().is_none_or(|(current, _)| *current != status) {
            self.credentials = Some((status, None));
        }
    }

    pub fn handle_save_result(&mut self, now: Timestamp, save: Save, result: Result<(), String>) {
        match save {
            Save::Identity(disks) => {
                self.identity.handle_save_result(disks, result, &mut self.outputs);
                self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
            }
            Save::Inventory(_) | Save::InventoryChanges(_) => self.inventory.handle_save_result(now, result),
        }
    }

    /// Asks the controller to retire this run, and exits when it has.
    pub fn request_shutdown(&mut self, now: Timestamp) {
        if self.has_snapshot() {
            self.shutdown.request(now, self.config.shutdown_timeout);
            self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
        } else {
            self.outputs.push_back(Output::Exit(Exit::Stop));
        }
    }

    /// Acts on the events since the last call, and on the deadlines that have passed.
    pub fn process(&mut self, now: Timestamp) {
        if self.get_request_deadline().is_some_and(|deadline| deadline <= now) {
            self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
        }
        self.processed_at = now;
        self.apply_inbox(now);
        self.release_messages();
        self.identity.process(&mut self.outputs);
        if self.identity.get_claims().is_some() {
            self.streams.process(now, &mut self.outputs);
        }
        self.inventory.process(now, &mut self.outputs);
        self.shutdown.process(now, &mut self.outputs);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let output = self.outputs.pop_front()?;
        // Heartbeats list the open disks, and the first one of a run precedes their admission.
        if matches!(&output, Output::AdmittedDisks(claims) if !claims.is_empty()) {
            self.streams.request_heartbeat(&mut self.outputs);
        }
        Some(output)
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let deadlines = [
            self.streams.get_next_deadline(),
            self.inventory.get_next_deadline(),
            self.shutdown.get_deadline(),
            self.get_request_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns when the requests for demotions that lacked a budget at the last `process` get one.
    fn get_request_deadline(&self) -> Option<Timestamp> {
        self.outbox.lag_reports.get_next_deadline().filter(|deadline| *deadline > self.processed_at)
    }

    /// Returns what is to be sent on `stream`. Reports merge until then, which bounds their size.
    ///
    /// `get_statistics` is called when a heartbeat is due. It returns `None` while a shard makes no
    /// progress, and then no heartbeat is sent.
    pub fn take_messages(
        &mut self,
        stream: StreamId,
        get_statistics: impl FnOnce() -> Option<NodeStatistics>,
    ) -> Vec<NodeMessage> {
        if self.streams.get_followed() != Some(stream) {
            return Vec::new();
        }
        let mut messages = Vec::new();
        if let Some((status, sent_on)) = &mut self.credentials
            && sent_on.replace(stream) != Some(stream)
        {
            messages.push(NodeMessage::Credentials(status.clone()));
        }
        messages.extend(self.found_disks.take_message(stream));
        let reports = self.outbox.take_messages();
        let is_heartbeat_due = self.streams.take_due_heartbeat();
        let lag_reports =
            self.outbox.lag_reports.take_message(self.processed_at, is_heartbeat_due || !reports.is_empty());
        messages.extend(lag_reports.into_iter().chain(reports));
        if let Some(statistics) = is_heartbeat_due.then(get_statistics).flatten() {
            let volume_loads = self.outbox.take_volume_loads();
            let is_inventory_stalled = self.inventory.is_stalled();
            messages.push(NodeMessage::Heartbeat(NodeStatistics {
                sent_at: self.processed_at,
                volume_loads,
                volume_used_bytes: self.outbox.take_volume_used_bytes(),
                shard_activities: self.outbox.take_shard_activities(),
                long_waits: self.outbox.take_long_waits(),
                health_samples: self.outbox.take_health_samples(),
                store_positions: std::mem::take(&mut self.store_positions.unsent),
                missed_store_positions: self.store_positions.missed.clone(),
                is_inventory_stalled,
                connected_hosts: if is_inventory_stalled {
                    self.outbox.list_connected_hosts()
                } else {
                    Vec::new()
                },
                ..statistics
            }));
        }
        messages.extend(self.identity.take_message());
        messages.extend(self.shutdown.take_request(stream));
        messages
    }

    pub fn get_inventory(&self) -> &Inventory {
        self.inventory.get_inventory()
    }

    pub fn has_controller(&self) -> bool {
        self.streams.get_followed().is_some()
    }

    /// Whether this run has applied a snapshot. Until then the node answers neither hosts nor peers.
    pub fn has_snapshot(&self) -> bool {
        self.identity.has_snapshot()
    }

    pub fn is_shutting_down(&self) -> bool {
        !matches!(self.shutdown, Shutdown::NotRequested)
    }
}
