//! What all simulated processes share.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use voldrain_api::ApiError;
use voldrain_reconciler::{CommandId, RecordKey, Reply};
use voldrain_types::Timestamp;
use voldrain_types::control::Endpoint;

use crate::Settings;
use crate::monitor::Monitor;
use crate::network::{Machine, Network, Packet, Socket};

/// The control store, with the lease of its leader.
#[derive(Default)]
pub struct Store {
    pub records: BTreeMap<RecordKey, Vec<u8>>,
    pub(crate) term: u64,
    pub(crate) lease_expiry: Timestamp,
    pub(crate) commit_count: u64,
}

pub struct Environment {
    pub now: Timestamp,
    pub settings: Settings,
    pub random: SmallRng,
    pub network: Network,
    pub store: Store,
    pub monitor: Monitor,
    pub command_results: BTreeMap<CommandId, Result<Reply, ApiError>>,
    /// No node gets its store positions, as if each rolled-back disk were newer than the last one reported.
    pub withholds_store_positions: bool,
    /// Targets send no lineage to a member that skips, like those of release 0.2.0.
    pub omits_lineages: bool,
    /// The nodes that start from now on declare their disks ephemeral.
    pub has_ephemeral_disks: bool,
    /// If set, a controller that has seen no commit starts cold, and these nodes share machines with the control plane.
    pub control_plane_nodes: Option<Vec<usize>>,
}

impl Environment {
    /// Returns a delay of at most `max_delay` that is usually far shorter.
    pub fn choose_delay(&mut self, max_delay: Duration) -> Duration {
        Duration::from_micros(10) + max_delay.mul_f64(self.random.random::<f64>().powi(6))
    }
}

pub trait Process {
    fn handle_packet(&mut self, environment: &mut Environment, socket: Socket, packet: Packet);

    /// Acts on the packets and on the deadlines that have passed. Returns the next deadline.
    fn run(&mut self, environment: &mut Environment) -> Option<Timestamp>;
}

pub fn get_node_name(index: usize) -> String {
    format!("node-{index}")
}

pub fn get_node_endpoint(index: usize) -> Endpoint {
    Endpoint { address: get_node_name(index), port: 1 + index as u16 }
}

pub fn resolve_endpoint(endpoint: &Endpoint) -> Machine {
    Machine::Node(usize::from(endpoint.port) - 1)
}
