//! Reports what a simulated node's replicas accept and acknowledge to the monitor.

use voldrain_engine::Store;
use voldrain_replication::message::SessionRequest;
use voldrain_replication::{ConnectionId, Replicator, Request};
use voldrain_storage::{ReplicaStore, StoreSet};
use voldrain_types::VolumeId;

use super::NodeProcess;
use crate::network::Socket;
use crate::process::Environment;

impl NodeProcess {
    pub(super) fn handle_request(
        &mut self,
        environment: &mut Environment,
        shard: usize,
        socket: Socket,
        request: Request,
    ) {
        let mut append_address = None;
        match &request {
            Request::Session { address, session, body: SessionRequest::Open(_) } => {
                self.session_addresses.insert((socket, *session), *address);
            }
            Request::Session { address, body: SessionRequest::Append { .. }, .. } => {
                append_address = Some(*address)
            }
            _ => {}
        }
        let get_last = |replicator: &Replicator<StoreSet<Store>>| {
            Some(replicator.get_store().get_state(append_address?.replica)?.get_last_position())
        };
        let last_before = get_last(&self.shards[shard].core.replicator);
        self.shards[shard].core.replicator.handle_request(environment.now, ConnectionId(socket.0), request);
        if let Some(address) =
            append_address.filter(|_| get_last(&self.shards[shard].core.replicator) != last_before)
        {
            environment.monitor.observe_accepted_entry(address.replica, address.epoch);
        }
    }

    pub(super) fn observe_replicas(&self, environment: &mut Environment) {
        for store in self.shards.iter().map(|shard| shard.core.replicator.get_store()) {
            for replica in store.list_replicas() {
                if let Some(state) = store.get_state(replica) {
                    environment.monitor.observe_replica(replica, state);
                    if environment.settings.snapshot_interval.is_some() {
                        environment.monitor.log_history.observe_tail(state);
                    }
                }
            }
        }
    }

    pub(super) fn observe_acknowledgement(
        &self,
        environment: &mut Environment,
        shard: usize,
        volume: VolumeId,
    ) {
        self.observe_replicas(environment);
        let store = self.shards[shard].core.replicator.get_store();
        let mut states = store
            .list_replicas()
            .into_iter()
            .filter_map(|replica| Some((replica, store.get_state(replica)?)));
        if let Some(saved) = self.disk.inventory.volumes.get(&volume) {
            environment.monitor.observe_saved_record(saved);
        }
        if let Some((replica, state)) = states.find(|(_, state)| state.volume == volume) {
            let acknowledged =
                self.shards[shard].core.replicator.get_acknowledged(volume).unwrap_or(state.committed);
            environment.monitor.check_copy_count(volume, replica, acknowledged);
            environment.monitor.observe_acknowledgement(volume, acknowledged);
        }
        // The shard has one counter for all volumes, so this adds to the check above only if none may use one copy.
        let count = self.shards[shard].core.replicator.get_statistics().single_copy_write_count;
        let allows_single_copy = environment
            .monitor
            .records
            .values()
            .any(|record| record.min_copies == 1 && record.replica_count > 1);
        environment.monitor.require(count == 0 || allows_single_copy, || {
            format!("I3: volume {volume} acknowledged a write on one copy")
        });
    }
}
