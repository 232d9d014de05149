//! The streams from nodes: admission, and the reports that become observed state.

use voldrain_api::limits;
use voldrain_types::control::{ControllerMessage, Hello, NodeMessage, NodeStatistics, Report};
use voldrain_types::{HostId, NodeId, ReplicaStatus, TargetPhase, TargetStatus, Timestamp};

use crate::commands::validate_name;
use crate::node::{Connection, Liveness};
use crate::{NodeRecord, Output, Pause, Reconciler, RecordKey, StreamId};

/// Bounds the pauses that are kept for a driver that does not take them.
const MAX_BUFFERED_PAUSES: usize = limits::MAX_EVENT_COUNT;
/// Bounds the snapshots that one call builds, when all nodes join after an election.
const MAX_SNAPSHOTS_PER_STEP: usize = 8;

impl Reconciler {
    /// Handles a message on `stream`. `Hello` opens the stream.
    pub fn handle_node_message(&mut self, now: Timestamp, stream: StreamId, message: NodeMessage) {
        self.advance_time(now);
        let Some(&node) = self.streams.get(&stream) else {
            if let NodeMessage::Hello(hello) = message
                && let Err(reason) = self.handle_hello(stream, hello)
            {
                self.refuse_stream(stream, reason);
            }
            return;
        };
        let is_established = self.nodes[&node].connection == Connection::Established(stream);
        match message {
            NodeMessage::Hello(_) => self.refuse_stream(stream, "the stream has already sent Hello".into()),
            NodeMessage::Heartbeat(statistics) if is_established => self.handle_heartbeat(node, statistics),
            NodeMessage::Report(report) if is_established => self.handle_report(node, report),
            NodeMessage::Heartbeat(_) | NodeMessage::Report(_) => {}
            NodeMessage::Credentials(status) => {
                self.certificates.record_report(&self.nodes[&node].record.name, status);
                self.change_count += 1;
            }
            NodeMessage::GenerationAdvanced { disks } => self.handle_advanced_generation(node, &disks),
            NodeMessage::ShutdownRequested => {
                // A repeated request follows a lost stream, which may have lost the permission too.
                self.get_node_mut(node).is_shutdown_permitted = false;
                self.work.changed_nodes.insert(node);
                if self.update_node(node, |record| record.is_shutdown_requested = true) {
                    self.log_node_event("shutdown-requested", node, "draining and retiring this run".into());
                }
            }
            NodeMessage::VerifyFinished { request_id, result } => {
                self.finish_verify(node, request_id, result)
            }
        }
    }

    pub fn handle_stream_closed(&mut self, now: Timestamp, stream: StreamId) {
        self.advance_time(now);
        self.forget_stream(stream);
    }

    fn forget_stream(&mut self, stream: StreamId) {
        let Some(id) = self.streams.remove(&stream) else { return };
        self.get_node_mut(id).connection = Connection::Closed;
        self.certificates.forget_report(&self.nodes[&id].record.name);
        self.joining_nodes.remove(&id);
        self.publisher.unsubscribe(id);
        self.host_access.forget_node(id);
        self.fail_verifications(id);
        self.handle_disconnection(id);
    }

    pub(crate) fn refuse_stream(&mut self, stream: StreamId, reason: String) {
        tracing::warn!("refused a node's stream: {reason}");
        self.outputs.push_back(Output::Send { stream, message: ControllerMessage::Refused { reason } });
        self.close_stream(stream);
    }

    fn close_stream(&mut self, stream: StreamId) {
        self.outputs.push_back(Output::CloseStream(stream));
        self.forget_stream(stream);
    }

    pub(crate) fn send_message(&mut self, node: NodeId, message: ControllerMessage) {
        if let Connection::Established(stream) = self.nodes[&node].connection {
            self.outputs.push_back(Output::Send { stream, message });
        }
    }

    fn handle_hello(&mut self, stream: StreamId, hello: Hello) -> Result<(), String> {
        validate_name("node name", &hello.name).map_err(|error| error.message)?;
        if hello.failure_domain.len() > limits::MAX_NAME_BYTES {
            return Err(format!("failure_domain is longer than {} bytes", limits::MAX_NAME_BYTES));
        }
        let has_seen_lost_revision = self.check_node_history(&hello)?;
        let known_id = self.identify_node(stream, &hello)?;
        if known_id.is_none() && hello.cluster.is_some() && !has_seen_lost_revision {
            return Err(format!(
                "the data directory belongs to this cluster, but no node is named {}; start it with an empty \
                 data directory if the node was removed",
                hello.name
            ));
        }
        self.check_disks(stream, known_id, &hello)?;
        // A new node's record would overtake the deletion, and the store might then hold a name twice.
        if !self.node_names.contains_key(&hello.name) && !self.list_pending_node_deletions().is_empty() {
            return Err("the removal of a node is not committed yet; the node must connect again".into());
        }
        let id = known_id.unwrap_or_else(|| {
            self.cluster.last_node = self.cluster.last_node.next();
            let id = self.cluster.last_node;
            self.insert_node(NodeRecord { id, name: hello.name.clone(), ..NodeRecord::default() });
            id
        });
        let node = &self.nodes[&id];
        let is_new_run = known_id.is_none() || node.record.run != hello.run;
        if is_new_run && node.liveness == Liveness::Online {
            // If the connected process still runs, this one has a copy of its disks.
            self.send_message(id, ControllerMessage::AdvanceGeneration);
            return Err(format!("another process is connected with the node name {}", hello.name));
        }
        if let Some(previous_stream) = node.connection.get_stream() {
            self.close_stream(previous_stream);
        }
        self.forget_refusal(&hello);
        self.rename_node(id, &hello.name);
        if is_new_run {
            self.forget_run(id);
            let message = format!("run {:016x} of version {} connected", hello.run.0, hello.software_version);
            self.log_node_event("node-started", id, message);
        }
        self.accept_inventory(id, hello.inventory.as_deref());
        let counter_floor = self.cluster.history.get_counter_floor();
        self.update_node(id, |record| {
            record.disks.last_generation.0 = record.disks.last_generation.0.max(counter_floor);
            record.is_shutdown_requested &= !is_new_run;
            record.apply_hello(hello);
        });
        let transaction_index = self.writes.request_confirmation();
        self.get_node_mut(id).connection = Connection::Joining { stream, transaction_index };
        self.streams.insert(stream, id);
        self.joining_nodes.insert(id);
        Ok(())
    }

    /// Discards what was observed about a node's previous process.
    pub(crate) fn forget_run(&mut self, id: NodeId) {
        self.forget_host_connections(id);
        let node = self.nodes.get_mut(&id).expect("the node is registered");
        node.statistics = NodeStatistics::default();
        node.impaired_until = None;
        node.is_shutdown_permitted = false;
        for volume_id in &node.volumes {
            let volume = self.volumes.get_mut(volume_id).expect("indexed volumes exist");
            let replica = volume.get_record().find_member(id).map(|member| member.replica);
            volume.replicas.retain(|status| Some(status.replica) != replica);
        }
    }

    /// Sends snapshots to the nodes for which a transaction has confirmed leadership (I9).
    pub(crate) fn admit_joining_nodes(&mut self) {
        self.has_waiting_snapshots = false;
        if !self.rollback.may_send_snapshots() {
            return;
        }
        let mut admitted = Vec::new();
        for &id in &self.joining_nodes {
            if let Connection::Joining { stream, transaction_index } = self.nodes[&id].connection
                && transaction_index <= self.writes.committed_count
                && !self.writes.is_uncommitted(RecordKey::Node(id))
                && !self.rollback.is_snapshot_delayed(self.get_node_name(id))
            {
                if admitted.len() == MAX_SNAPSHOTS_PER_STEP {
                    self.has_waiting_snapshots = true;
                    break;
                }
                admitted.push((id, stream));
            }
        }
        for &(id, stream) in &admitted {
            self.joining_nodes.remove(&id);
            let node = self.get_node_mut(id);
            node.connection = Connection::Established(stream);
            node.has_snapshot = true;
            node.has_reported = false;
            node.applied_revision = Default::default();
            self.handle_admission(id);
        }
        self.publisher.flush(&mut self.outputs);
        for (id, stream) in admitted {
            self.outputs.push_back(self.publisher.subscribe(id, stream));
        }
    }

    fn handle_heartbeat(&mut self, id: NodeId, mut statistics: NodeStatistics) {
        for (volume_id, load_iops) in std::mem::take(&mut statistics.volume_loads) {
            if let Some(volume) = self.volumes.get_mut(&volume_id)
                && volume.get_record().target_node == id
            {
                let previous = std::mem::replace(&mut volume.load_iops, load_iops.into());
                let node = self.get_node_mut(id);
                node.load_iops = node.load_iops - previous + u64::from(load_iops);
            }
        }
        let now = self.now;
        let node = self.get_node_mut(id);
        let has_stall_changed = node.statistics.is_inventory_stalled != statistics.is_inventory_stalled;
        node.statistics = statistics;
        node.last_heartbeat_at = now;
        if has_stall_changed {
            self.handle_inventory_stall(id);
        }
        self.set_liveness(id, Liveness::Online);
    }

    fn handle_inventory_stall(&mut self, id: NodeId) {
        self.mark_node_dirty(id);
        if self.nodes[&id].statistics.is_inventory_stalled {
            let message = "it cannot save its records, so it starts no epoch; check its disk".to_owned();
            self.log_node_event("node-impaired", id, message);
        }
    }

    fn handle_report(&mut self, id: NodeId, report: Report) {
        self.change_count += 1;
        let node = self.get_node_mut(id);
        node.applied_revision = node.applied_revision.max(report.applied_revision);
        let is_first_report = !std::mem::replace(&mut node.has_reported, true);
        node.is_awaited_by_recovery = false;
        if is_first_report {
            self.forget_host_connections(id);
        }
        self.record_replica_files(id, &report, is_first_report);
        for &(host, is_connected) in &report.host_connections {
            self.set_host_connection(id, host, is_connected);
        }
        if is_first_report {
            self.mark_node_dirty(id);
        } else {
            report.host_connections.iter().for_each(|&(host, _)| self.mark_path_dirty(host, id));
        }
        for status in report.hosts {
            self.handle_host_status(id, status);
        }
        for status in report.replicas {
            self.handle_replica_status(id, status);
        }
        for status in report.targets {
            self.handle_target_status(id, status);
        }
        for volume in report.prepared_volumes {
            self.handle_prepared(id, volume);
        }
    }

    fn set_host_connection(&mut self, node: NodeId, host: HostId, is_connected: bool) {
        let connected_hosts = &mut self.get_node_mut(node).connected_hosts;
        let has_changed =
            if is_connected { connected_hosts.insert(host) } else { connected_hosts.remove(&host) };
        if let Some(host) = self.hosts.get_mut(&host).filter(|_| has_changed) {
            host.connection_change_times.insert(node, self.now);
        }
    }

    fn forget_host_connections(&mut self, node: NodeId) {
        for host in self.nodes[&node].connected_hosts.clone() {
            self.set_host_connection(node, host, false);
        }
    }

    fn handle_replica_status(&mut self, node: NodeId, status: ReplicaStatus) {
        if self.check_reported_epoch(node, status.volume, status.fenced_epoch) {
            return;
        }
        let Some(volume) = self.volumes.get_mut(&status.volume) else { return };
        if volume.get_record().find_member(node).is_some_and(|member| member.replica == status.replica) {
            volume.replicas.retain(|other| other.replica != status.replica);
            volume.replicas.push(status);
            self.mark_dirty(status.volume);
        }
    }

    fn handle_target_status(&mut self, node: NodeId, status: TargetStatus) {
        let id = status.volume;
        // No decision may follow from a report on an unconfirmed record.
        if self.check_reported_epoch(node, id, status.epoch) || self.rollback.is_unconfirmed(id) {
            return;
        }
        let Some(volume) = self.volumes.get_mut(&id) else { return };
        let record = volume.get_record();
        if (status.epoch, node, self.nodes[&node].record.run)
            != (record.epoch, record.target_node, record.target_run)
        {
            return;
        }
        if status.phase == TargetPhase::Serving && !volume.has_served() {
            // A volume without a move or a failover is one that an earlier leader activated.
            let is_switchover = volume.planned_move.is_some();
            let is_failover = volume.epoch_backoff.get_failure_count(self.now) > 0;
            volume.served_epoch = status.epoch;
            if let Some(duration) = status.activation_time {
                if is_switchover {
                    self.pacer.record_pause(self.now, duration);
                }
                if (is_switchover || is_failover) && self.pauses.len() < MAX_BUFFERED_PAUSES {
                    self.pauses.push(Pause { is_switchover, duration });
                }
            }
        }
        volume.status = Some(status);
        self.mark_dirty(id);
    }
}
