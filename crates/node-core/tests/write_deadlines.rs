//! A write whose deadline passes between the shard of its host and that of its volume.

use std::time::Duration;

use voldrain_disk_io::MemoryDisk;
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_node_core::{RoutedMessage, ShardCore, ShardDriver};
use voldrain_nvme::server::{ConnectionKey, NvmeServer};
use voldrain_replication::{
    ConnectionId, FinishedRequest, LinkKey, Output, ReplicationConfig, Reply, Request,
};
use voldrain_types::*;

const NOW: Timestamp = Duration::from_secs(10);

/// The second of two shards. It has no link and no host.
struct Driver {
    core: ShardCore<Store>,
    sent_messages: Vec<(u16, RoutedMessage)>,
}

impl ShardDriver for Driver {
    type Store = Store;

    fn get_core(&mut self) -> &mut ShardCore<Store> {
        &mut self.core
    }

    fn get_time(&self) -> Timestamp {
        NOW
    }

    fn create_nvme_server(&mut self, _: NodeId) -> NvmeServer {
        unreachable!("the shard gets no snapshot")
    }

    fn send_to_shard(&mut self, shard_index: u16, message: RoutedMessage) {
        self.sent_messages.push((shard_index, message));
    }

    fn connect_link(&mut self, _: LinkKey) {}
    fn disconnect_link(&mut self, _: LinkKey) {}
    fn inspect_link(&mut self, _: LinkKey) {}
    fn send_request(&mut self, _: LinkKey, _: Request) {}
    fn send_reply(&mut self, _: ConnectionId, _: Reply) {}
    fn transmit_to_host(&mut self, _: ConnectionKey) {}
    fn close_host_connection(&mut self, _: ConnectionKey) {}
    fn observe_replicator_output(&mut self, _: &mut Output) {}
    fn observe_response(&mut self, _: &FinishedRequest, _: &HostResponse) {}
}

#[test]
fn write_reaches_replication_only_before_its_deadline() {
    // Replication answers `Inaccessible`, because it does not know the volume.
    for (deadline, expected) in
        [(NOW, HostError::Busy), (NOW + Duration::from_nanos(1), HostError::Inaccessible)]
    {
        let store = Store::open_or_create(
            MemoryDisk::new(1).open_root(),
            Disk::new_unpaced(),
            StoreConfig::default(),
        );
        let core = ShardCore::new(ReplicationConfig::new(RunId(1), 1, 2), store.unwrap());
        let mut driver = Driver { core, sent_messages: Vec::new() };
        let request = HostRequest {
            is_continuation: false,
            tag: 7,
            host: HostId(2),
            volume: VolumeId(1),
            epoch: Epoch(1),
            received_at: Timestamp::ZERO,
            delay_cause: Default::default(),
            deadline: Some(deadline),
            operation: HostOperation::Zero { offset_bytes: 0, length_bytes: 4096 },
        };
        driver.handle_routed_message(RoutedMessage::HostRequest { origin_index: 0, request });
        driver.drain_replicator_outputs();
        let [(0, RoutedMessage::HostResponse(response))] = &driver.sent_messages[..] else {
            panic!("expected one response, sent {:?}", driver.sent_messages)
        };
        assert_eq!((response.tag, &response.result), (7, &Err(expected)));
    }
}
