//! Carries out the I/O of a shard's `ShardCore`.

use voldrain_engine::Store;
use voldrain_node_core::{RoutedMessage, ShardCore, ShardDriver};
use voldrain_nvme::server::{self as nvme, ConnectionKey, ServerConfig};
use voldrain_replication::{ConnectionId, FinishedRequest, LinkKey, Output, Reply, Request, WireMessage};
use voldrain_storage::{SnapshotData, SnapshotReadError, StoreSet};
use voldrain_types::{HostRequest, HostResponse, NodeId, Timestamp, VolumeId};

use super::connections::ConnectionRole;
use super::event_loop::Shard;
use super::{ConnectRequest, ShardEvent, ShardMessage};

impl Shard {
    fn queue_message(&mut self, role: ConnectionRole, message: impl WireMessage, barrier: Option<u64>) {
        let Some(slot) = self.connections.find_slot(role) else { return };
        let connection = self.connections.list_for_send(slot);
        barrier.into_iter().for_each(|number| connection.delay_meter.record_barrier(number));
        let version = connection.socket.link_version.expect("a link has negotiated its version");
        match message.encode(version, connection.output.get_header_buffer()) {
            Ok(Some(payload)) => connection.output.push_payload(payload),
            Ok(None) => {}
            Err(error) => self.fail_connection(slot, &std::io::Error::other(error)),
        }
    }
}

impl ShardDriver for Shard {
    type Store = StoreSet<Store>;

    fn get_core(&mut self) -> &mut ShardCore<Self::Store> {
        &mut self.core
    }

    fn get_time(&self) -> Timestamp {
        self.now
    }

    fn create_nvme_server(&mut self, node: NodeId) -> nvme::NvmeServer {
        nvme::NvmeServer::new(ServerConfig {
            node,
            shard_index: self.core.index,
            shard_count: self.shards.get_shard_count(),
            random_seed: rand::random(),
            buffer_bytes: self.buffer_bytes,
        })
    }

    fn send_to_shard(&mut self, shard_index: u16, message: RoutedMessage) {
        self.shard_batches[usize::from(shard_index)].push(ShardMessage::FromShard(message));
    }

    fn connect_link(&mut self, key: LinkKey) {
        let attempt_number = self.connections.start_attempt(key);
        self.send_event(ShardEvent::Connect(ConnectRequest {
            shard_index: self.core.index,
            key,
            attempt_number,
        }));
    }

    fn disconnect_link(&mut self, key: LinkKey) {
        self.connections.remove_link(key);
    }

    fn inspect_link(&mut self, key: LinkKey) {
        let slot = self.connections.find_slot(ConnectionRole::OutboundLink(key));
        let silence = slot.and_then(|slot| self.connections.get_mut(slot)?.socket.find_silence());
        self.core.replicator.handle_link_silence(self.now, key, silence);
    }

    fn send_request(&mut self, key: LinkKey, request: Request) {
        let barrier = if let Request::Barrier(number) = request { Some(number) } else { None };
        self.queue_message(ConnectionRole::OutboundLink(key), request, barrier);
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: Reply) {
        self.queue_message(ConnectionRole::InboundLink(connection), reply, None);
    }

    fn transmit_to_host(&mut self, key: ConnectionKey) {
        if let Some(slot) = self.connections.find_slot(ConnectionRole::Host(key)) {
            self.connections.list_for_send(slot);
        }
    }

    fn close_host_connection(&mut self, key: ConnectionKey) {
        let slot = self.connections.find_slot(ConnectionRole::Host(key));
        let connection = slot.and_then(|slot| self.connections.remove(slot));
        if let (Some(mut connection), Some(queue)) =
            (connection, self.core.get_nvme().get_transmit_queue(key))
        {
            // The last PDU may explain the closure.
            let _ = connection.socket.send(queue);
            if let Ok(stream) = self.connections.release_stream(connection) {
                self.send_event(ShardEvent::CloseHostConnection(stream));
            }
        }
    }

    fn handle_snapshot_read(&mut self, tag: u64, result: Result<SnapshotData, SnapshotReadError>) {
        _ = self.snapshot_replies.remove(tag as usize).send(result);
    }

    fn read_fill_source(&mut self, tag: u64, volume: VolumeId, source: String, blocks: std::ops::Range<u64>) {
        let shards = self.shards.clone();
        let send_reply = Box::new(move |result| {
            shards.get_volume_shard(volume).send(ShardMessage::FillData(Box::new((tag, volume, result))))
        });
        self.send_event(ShardEvent::ReadBackup(
            volume,
            voldrain_backup::RestoreRead { source, blocks, send_reply },
        ));
    }

    fn observe_replicator_output(&mut self, output: &mut Output) {
        self.measure_replicator_output(output);
    }

    fn observe_nvme_output(&mut self, output: &nvme::Output) {
        self.measure_nvme_output(output);
    }

    fn observe_request(&mut self, request: &HostRequest) {
        self.counters.count_request(&request.operation);
        self.activity_meter.start_sampling(self.now);
    }

    fn observe_response(&mut self, request: &FinishedRequest, response: &HostResponse) {
        self.measure_response(request, response);
    }
}
