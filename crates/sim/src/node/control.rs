//! A simulated node's control stream.

use std::time::Duration;

use voldrain_nvme::target as nvme;
use voldrain_replication::Safeguard;
use voldrain_types::StoreRevision;
use voldrain_types::control::{
    ControllerMessage, HEARTBEAT_INTERVAL, Hello, Inventory, NodeMessage, NodeStatistics, Report, Update,
};

use super::{NodeProcess, SocketRole};
use crate::network::{Machine, Message, Port};
use crate::process::{Environment, get_node_endpoint, get_node_name, resolve_endpoint};

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(2);
const CONTROLLER_RETRY_DELAY: Duration = Duration::from_millis(50);

impl NodeProcess {
    pub fn request_shutdown(&mut self, environment: &mut Environment) {
        self.is_shutdown_requested = true;
        self.send_to_controller(environment, NodeMessage::ShutdownRequested);
    }

    pub(super) fn send_to_controller(&mut self, environment: &mut Environment, message: NodeMessage) {
        if let Some(socket) = self.control_socket.filter(|_| self.has_snapshot) {
            environment.network.send(socket, Message::FromNode(Box::new(message)));
        }
    }

    pub(super) fn close_control_socket(&mut self, environment: &mut Environment) {
        if let Some(socket) = self.control_socket.take() {
            environment.network.close(socket);
            self.sockets.remove(&socket);
        }
        self.has_snapshot = false;
        self.control_deadline = environment.now + CONTROLLER_RETRY_DELAY;
    }

    pub(super) fn create_hello(&self, environment: &Environment) -> Hello {
        Hello {
            name: get_node_name(self.index),
            run: self.run,
            cluster: self.disk.cluster,
            seen_revision: self.disk.seen_revision,
            last_heartbeat_ms: self.last_heartbeat_ms,
            failure_domain: format!("domain-{}", self.index % environment.settings.failure_domain_count),
            capacity_bytes: 1 << 40,
            shard_count: 1,
            replication_endpoint: get_node_endpoint(self.index),
            nvme_endpoint: get_node_endpoint(self.index),
            software_version: String::new(),
            inventory: self
                .inventory
                .clone()
                .or_else(|| self.disk.inventory.clone().map(Box::new))
                .filter(|_| self.was_refused),
        }
    }

    pub(super) fn handle_controller_message(
        &mut self,
        environment: &mut Environment,
        message: ControllerMessage,
    ) {
        let now = environment.now;
        self.control_deadline = now + CONTROLLER_TIMEOUT;
        match message {
            ControllerMessage::Snapshot { cluster, node, update }
                if update.revision >= self.disk.seen_revision =>
            {
                self.disk.cluster = Some(cluster);
                self.has_snapshot = true;
                self.was_refused = false;
                self.inventory = Some(Box::new(Inventory::new(node)));
                self.record_update(&update);
                let config = nvme::TargetConfig { node, random_seed: [0; 32] };
                let target = self.target.get_or_insert_with(|| nvme::Target::new(config));
                target.skips_round_trip =
                    environment.settings.removed_safeguard == Some(Safeguard::WriteRoundTrip);
                target.handle_snapshot(now, &update);
                let prepared_ids = update.assignments.iter().map(|assignment| assignment.record.id);
                self.report = Report {
                    host_connections: target.iter_connected_hosts().map(|host| (host, true)).collect(),
                    prepared_volumes: prepared_ids
                        .filter(|volume| target.is_volume_prepared(*volume))
                        .collect(),
                    ..Report::default()
                };
                self.reported_revision = StoreRevision(u64::MAX);
                self.engine.handle_snapshot(now, node, &update);
                if self.is_shutdown_requested {
                    self.request_shutdown(environment);
                }
            }
            ControllerMessage::Update(update) => {
                self.record_update(&update);
                if let Some(target) = &mut self.target {
                    target.handle_update(now, &update);
                    let requests = update.assignments.iter().filter(|assignment| assignment.should_prepare);
                    let ids = requests.map(|assignment| assignment.record.id);
                    self.report
                        .prepared_volumes
                        .extend(ids.filter(|volume| target.is_volume_prepared(*volume)));
                }
                self.engine.handle_update(now, &update);
            }
            ControllerMessage::Snapshot { .. } | ControllerMessage::Refused { .. } => {
                self.was_refused = matches!(message, ControllerMessage::Refused { .. });
                self.close_control_socket(environment)
            }
            ControllerMessage::Heartbeat { revision, time_ms } => {
                self.disk.seen_revision = self.disk.seen_revision.max(revision);
                self.last_heartbeat_ms = Some(time_ms);
            }
            ControllerMessage::ShutdownPermitted => self.is_shutdown_permitted = true,
            ControllerMessage::Verify { request_id, volume } => {
                self.engine.start_verify(now, request_id, volume)
            }
        }
    }

    fn record_update(&mut self, update: &Update) {
        if let Some(inventory) = &mut self.inventory {
            inventory.apply_update(update);
            if let Some(saved) = inventory.build_saved_form(self.disk.inventory.as_ref()) {
                self.disk.inventory = Some(saved);
            }
        }
        self.disk.seen_revision = self.disk.seen_revision.max(update.revision);
        self.peers
            .extend(update.peers.iter().map(|peer| (peer.id, resolve_endpoint(&peer.replication_endpoint))));
    }

    pub(super) fn maintain_control_stream(&mut self, environment: &mut Environment) {
        let now = environment.now;
        if now >= self.control_deadline && self.control_socket.is_some() {
            self.close_control_socket(environment);
        } else if now >= self.control_deadline {
            self.controller_index = (self.controller_index + 1) % environment.settings.controller_count;
            let controller = Machine::Controller(self.controller_index);
            let socket = environment.network.connect(Machine::Node(self.index), controller, Port::Control);
            self.sockets.insert(socket, SocketRole::Control);
            self.control_socket = Some(socket);
            self.control_deadline = now + CONTROLLER_TIMEOUT;
        }
        let report = std::mem::take(&mut self.report);
        let applied_revision =
            self.inventory.as_ref().map(|inventory| inventory.revision).unwrap_or_default();
        if report != Report::default() || self.reported_revision != applied_revision {
            self.reported_revision = applied_revision;
            let report = Report { applied_revision: self.reported_revision, ..report };
            self.send_to_controller(environment, NodeMessage::Report(report));
        }
        if now >= self.heartbeat_at {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
            self.send_to_controller(environment, NodeMessage::Heartbeat(NodeStatistics::default()));
        }
    }
}
