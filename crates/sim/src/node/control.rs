//! Drives a simulated node's `NodeCore`.

use std::time::Duration;
use voldrain_types::DemotionVerdict;

use rand::Rng;
use voldrain_node_core::{Config, Exit, NodeCore, Output, ShardCommand};
use voldrain_replication::Safeguard;
use voldrain_types::RunId;
use voldrain_types::control::{Endpoint, NodeMessage};

use super::shard::ShardMessage;
use super::{NodeDisk, NodeProcess, SocketRole};
use crate::network::{Machine, Message, Port};
use crate::process::{Environment, get_node_endpoint, get_node_name, resolve_endpoint};

pub(super) fn create_core(
    environment: &mut Environment,
    index: usize,
    run: RunId,
    disk: &NodeDisk,
) -> NodeCore {
    let controllers = (0..environment.settings.controller_count)
        .map(|index| Endpoint { address: format!("controller-{index}"), port: 0 });
    let config = Config {
        name: get_node_name(index),
        run,
        failure_domain: format!("domain-{}", index % environment.settings.failure_domain_count),
        capacity_bytes: 1 << 40,
        shard_count: environment.settings.shard_count,
        replication_endpoint: get_node_endpoint(index),
        nvme_endpoint: get_node_endpoint(index),
        software_version: String::new(),
        controllers: controllers.collect(),
        // A scenario ends a shutdown that takes too long by killing the node.
        shutdown_timeout: Duration::MAX,
        has_ephemeral_disks: environment.has_ephemeral_disks,
        random_seed: environment.random.random(),
    };
    NodeCore::new(config, vec![disk.identity.clone()], disk.inventory.clone())
}

impl NodeProcess {
    pub fn request_shutdown(&mut self, environment: &mut Environment) {
        self.is_shutdown_requested = true;
        self.core.request_shutdown(environment.now);
    }

    /// Returns whether the core had a command for the shards.
    pub(super) fn drain_core(&mut self, environment: &mut Environment) -> bool {
        let (now, mut has_command) = (environment.now, false);
        loop {
            self.core.process(now);
            let Some(output) = self.core.poll_output() else { return has_command };
            match output {
                Output::Connect { stream, endpoint_index } => {
                    let controller = Machine::Controller(endpoint_index);
                    let socket =
                        environment.network.connect(Machine::Node(self.index), controller, Port::Control);
                    self.sockets.insert(socket, SocketRole::Control(stream));
                    self.control_sockets.insert(stream, socket);
                }
                Output::Transmit(stream) => {
                    let statistics = self.build_statistics();
                    for message in self.core.take_messages(stream, || Some(statistics)) {
                        let is_request = matches!(&message, NodeMessage::LagReports { reports }
                            if reports.iter().any(|report| report.requested_node.is_some()));
                        let former_socket = self.former_control_socket.filter(|_| is_request);
                        former_socket.inspect(|socket| {
                            _ = self.sockets.insert(*socket, SocketRole::FormerControl(stream))
                        });
                        let socket = former_socket.unwrap_or(self.control_sockets[&stream]);
                        environment.network.send(socket, Message::FromNode(Box::new(message)));
                    }
                }
                Output::Close(stream) => {
                    let socket = self.control_sockets.remove(&stream).expect("a stream is closed once");
                    let is_kept =
                        environment.settings.removed_safeguard == Some(Safeguard::SingleLeaderStream);
                    if self.sockets.remove(&socket).is_none() {
                        continue;
                    } else if is_kept && self.former_control_socket.is_none() {
                        self.former_control_socket = Some(socket);
                    } else {
                        environment.network.close(socket);
                    }
                }
                Output::Shards(command) => {
                    self.send_to_shards(environment, command);
                    has_command = true;
                }
                Output::Save(save) => self.start_save(environment, save),
                Output::Status(_) | Output::QueryRepository { .. } => {}
                Output::AdmittedDisks(claims) => {
                    // The daemon passes a disk through the mailbox of each shard.
                    self.receive_all_messages(environment);
                    self.admitted_disks = claims;
                    self.apply_admitted_disks(environment);
                    has_command = true;
                }
                Output::Exit(exit) => {
                    tracing::info!(?exit, "the run ends");
                    match exit {
                        Exit::Stop => self.is_shutdown_permitted = true,
                        Exit::Failed(_) | Exit::Restart => self.should_restart = true,
                        Exit::SetDataAside => unreachable!("a simulation has one cluster"),
                    }
                    return has_command;
                }
            }
        }
    }

    fn send_to_shards(&mut self, environment: &mut Environment, command: ShardCommand) {
        self.disk.is_approved &= !matches!(command, ShardCommand::Snapshot { .. });
        let indexes = match &command {
            ShardCommand::Snapshot { update, .. } | ShardCommand::Update(update) => {
                let peers = update.peers.iter();
                self.peers.extend(peers.map(|peer| (peer.id, resolve_endpoint(&peer.replication_endpoint))));
                0..self.shards.len()
            }
            ShardCommand::RenewLease { .. } | ShardCommand::EndUnassignedAssociation(_) => {
                0..self.shards.len()
            }
            ShardCommand::Verify { volume, .. }
            | ShardCommand::Demotion(DemotionVerdict { volume, .. })
            | ShardCommand::ListAllocation { volume, .. }
            | ShardCommand::ChangeSnapshots { volume, .. } => {
                let index = usize::from(volume.get_shard_index(environment.settings.shard_count));
                index..index + 1
            }
        };
        indexes.for_each(|index| {
            self.shards[index].enqueue(environment, ShardMessage::Command(command.clone()))
        });
        self.receive_due_messages(environment);
    }
}
