//! The host as a sans-IO state machine.
//!
//! Inputs go in through `submit` and the `handle_*` methods. After a batch of inputs the caller
//! drains [`HostMachine::poll_event`] in order, and calls [`HostMachine::handle_timeout`] at
//! [`HostMachine::get_next_deadline`].
//!
//! Invariants:
//! - A request is outstanding on at most one association. It is sent again, or fails, only after
//!   the target completed it or after all connections of that association were closed. The target
//!   can then no longer apply it after a later write.
//! - A write carries its timeout in the node's clock, so it cannot follow another host's later write either.
//! - Nothing is sent on a closed association, so it never answers the round trip that a new target
//!   requires before it executes writes.
//! - A waiting request is sent as soon as its volume has a usable path with a free queue slot, unless the host
//!   is congested.
//! - A path that returned a path error is not used until an ANA log, requested after that error,
//!   reports it usable.

mod admin;
mod association;
mod congestion;
mod discovery;
mod namespaces;
mod node_clock;
mod operation;
mod peer;
mod queue;
mod rate_limit;
mod routing;
mod setup;
mod silence;
mod timeouts;
mod transmit;

use std::collections::VecDeque;
use std::io::IoSlice;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use slab::Slab;
use uuid::Uuid;
use voldrain_types::Timestamp;

use self::association::{Association, Notice};
use self::discovery::Discovery;
pub use self::operation::Operation;
use self::peer::Peer;
pub(crate) use self::queue::MAX_QUEUE_DEPTH;
use self::routing::{LaneKey, Request, VolumeState};
pub use self::silence::SilenceThreshold;
use self::timeouts::Timers;
use crate::config::Settings;
use crate::{
    DiscoveredNodes, Endpoint, Error, HostConfig, HostStatistics, HostStatus, PathStatus, VolumeInfo,
    VolumeStatus,
};

/// Identifies one TCP connection. Not reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    association_serial: u64,
    peer_index: u32,
    is_io_queue: bool,
}

impl ConnectionId {
    /// Whether the connection carries an I/O queue rather than an admin queue.
    pub fn is_io_queue(self) -> bool {
        self.is_io_queue
    }
}

/// Identifies one volume of one host: an NSID together with its UUID and its subsystem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VolumeKey(usize);

/// What the caller of a [`HostMachine`] must do, or may want to know.
#[derive(Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Event {
    /// Open a TCP connection to `endpoint`, then call `handle_connected` or `handle_closed`.
    Connect { connection: ConnectionId, endpoint: Endpoint },
    /// Reset `connection` and discard its unsent data, before acting on any later event.
    Close { connection: ConnectionId },
    /// `connection` has bytes to send. Not repeated until `has_transmit` has returned false.
    Transmit { connection: ConnectionId },
    /// The request submitted with `tag` ended. `result` holds the data of a read.
    Completed { tag: u64, result: Result<Bytes, Error> },
    /// `volume` appeared, grew, or regained a path after it had none.
    VolumeChanged { volume: VolumeKey, info: VolumeInfo },
    /// `is_connected` tells whether every node in the discovery log is now connected.
    ConnectivityChanged { is_connected: bool },
    /// A discovery log was read. Reported only by a machine from `new_discovery_only`.
    Discovered(DiscoveredNodes),
}

/// The state that associations share with the machine.
struct Shared {
    settings: Settings,
    now: Timestamp,
    random: SmallRng,
    events: VecDeque<Event>,
    /// What the association in progress has to tell the machine.
    notices: VecDeque<Notice>,
    statistics: HostStatistics,
    /// The offset of this host's Keep Alive tick, which spreads the ticks of many hosts.
    keep_alive_phase: Timestamp,
    congestion: congestion::HostCongestion,
    rate_limit: rate_limit::HostRateLimit,
    /// The latest subsystem that has admitted this host. It refuses the host for good once another has taken over.
    admitting_subsystem: Option<Arc<str>>,
}

/// One NVMe/TCP host: discovery, associations, path selection, retries and timeouts.
pub struct HostMachine {
    shared: Shared,
    peers: Slab<Peer>,
    discovery: Discovery,
    volumes: Vec<VolumeState>,
    /// A host that was deleted and created again has a new subsystem, whose NSIDs start over.
    volume_keys: FxHashMap<(Option<Arc<str>>, u32, Uuid), VolumeKey>,
    /// Volumes whose paths or waiting requests changed during the current input.
    changed_volumes: Vec<VolumeKey>,
    /// The lanes that wait for the host's rate limit, in the order of their turns.
    paced_lanes: VecDeque<LaneKey>,
    requests: Slab<Request>,
    timers: Timers,
    next_association_serial: u64,
    is_connected: bool,
    last_error: Option<String>,
}

impl HostMachine {
    /// Starts discovery. `seed` feeds the jitter and the Host Identifier. It must differ between hosts, and
    /// between the runs of one.
    pub fn new(config: HostConfig, seed: u64, now: Timestamp) -> Result<Self, Error> {
        Self::with_host_id(config, None, seed, now)
    }

    /// Like `new`. With a `host_id`, nodes treat the host like one that reads it from `/etc/nvme/hostid`.
    pub fn with_host_id(
        config: HostConfig,
        host_id: Option<uuid::Uuid>,
        seed: u64,
        now: Timestamp,
    ) -> Result<Self, Error> {
        let mut random = SmallRng::seed_from_u64(seed);
        let host_id = host_id.unwrap_or_else(|| voldrain_types::create_process_id(random.random()));
        let settings = Settings::new(config, host_id)?;
        let keep_alive_phase = settings.config.keep_alive_interval.mul_f64(random.random());
        let mut machine = Self {
            discovery: Discovery::new(&settings.config, random.random()),
            shared: Shared {
                settings,
                now,
                random,
                events: VecDeque::new(),
                notices: VecDeque::new(),
                statistics: HostStatistics::default(),
                keep_alive_phase,
                congestion: Default::default(),
                rate_limit: Default::default(),
                admitting_subsystem: None,
            },
            peers: Slab::new(),
            volumes: Vec::new(),
            volume_keys: FxHashMap::default(),
            changed_volumes: Vec::new(),
            paced_lanes: VecDeque::new(),
            requests: Slab::new(),
            timers: Timers::default(),
            next_association_serial: 0,
            is_connected: false,
            last_error: None,
        };
        machine.start_discovery();
        Ok(machine)
    }

    /// Starts a machine that follows the discovery log and makes no I/O association.
    pub fn new_discovery_only(config: HostConfig, seed: u64, now: Timestamp) -> Result<Self, Error> {
        let mut machine = Self::new(config, seed, now)?;
        machine.discovery.is_discovery_only = true;
        Ok(machine)
    }

    /// Moves one discovery connection to another node, at most once a second.
    pub fn refresh_discovery(&mut self, now: Timestamp) {
        self.shared.now = now;
        self.rotate_discovery();
    }

    /// Starts one command. Exactly one [`Event::Completed`] with `tag` follows.
    ///
    /// `operation` must not be empty or longer than [`Operation::get_max_length_bytes`].
    pub fn submit(&mut self, now: Timestamp, tag: u64, volume: VolumeKey, operation: Operation) {
        match self.check_request_limit() {
            Ok(()) => self.submit_part(now, tag, volume, operation),
            Err(error) => self.shared.events.push_back(Event::Completed { tag, result: Err(error) }),
        }
    }

    /// Like `submit`, for a part of a request that has passed `check_request_limit` as a whole.
    pub(crate) fn submit_part(&mut self, now: Timestamp, tag: u64, volume: VolumeKey, operation: Operation) {
        self.shared.now = now;
        if let Err(error) = self.enqueue_request(tag, volume, operation) {
            self.shared.events.push_back(Event::Completed { tag, result: Err(error) });
        }
    }

    /// Reports that the TCP handshake of `connection` completed.
    pub fn handle_connected(&mut self, now: Timestamp, connection: ConnectionId) {
        self.update_connection(now, connection, |association, shared| {
            association.handle_connected(shared, connection.is_io_queue);
            Ok(())
        });
    }

    /// Passes bytes received on `connection`. PDUs may be split anywhere.
    pub fn handle_data(&mut self, now: Timestamp, connection: ConnectionId, data: &[u8]) {
        self.update_connection(now, connection, |association, shared| {
            association.handle_data(shared, connection.is_io_queue, data)
        });
    }

    /// Reports that `connection` failed or was closed by the peer. This ends its association.
    pub fn handle_closed(&mut self, now: Timestamp, connection: ConnectionId, reason: &str) {
        self.update_connection(now, connection, |_, _| Err(association::Failure::Broken(reason.into())));
    }

    /// Reports that a queue of the host's own machine has refused a TCP segment of one of its connections.
    pub fn handle_refused_segment(&mut self) {
        self.shared.rate_limit.record_refusal();
    }

    /// Returns the next event. Events must be acted on in order.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.shared.events.pop_front()
    }

    /// Returns whether `connection` has bytes to send.
    pub fn has_transmit(&mut self, connection: ConnectionId) -> bool {
        self.find_queue(connection).is_some_and(|queue| queue.transmitter.prepare_output())
    }

    /// Returns the bytes that `connection` has ready to send, and whether it awaits the response to an earlier command.
    pub(crate) fn get_transmit_state(&mut self, connection: ConnectionId) -> (usize, bool) {
        self.find_queue(connection).map_or((0, false), |queue| {
            let awaits_response = queue.get_command_count() > queue.transmitter.unsent_command_count;
            (queue.transmitter.get_output_bytes(), awaits_response)
        })
    }

    /// Points `slices` at the next bytes of `connection` and returns how many slices it filled.
    pub fn fill_transmit<'a>(&'a mut self, connection: ConnectionId, slices: &mut [IoSlice<'a>]) -> usize {
        self.find_queue(connection).map_or(0, |queue| queue.transmitter.fill_slices(slices))
    }

    /// Reports that the first `sent_bytes` of the last `fill_transmit` were sent.
    pub fn advance_transmit(&mut self, connection: ConnectionId, sent_bytes: usize) {
        if let Some(queue) = self.find_queue(connection) {
            queue.transmitter.advance(sent_bytes);
        }
    }

    /// Returns the volumes that have a connected path, and the counters.
    pub fn get_status(&self) -> HostStatus {
        let describe_volume = |volume: &VolumeState| VolumeStatus {
            info: volume.info,
            paths: (volume.paths.iter())
                .map(|path| PathStatus {
                    endpoint: self.peers[path.peer_index].endpoint.clone(),
                    access: path.access,
                })
                .collect(),
        };
        let mut volumes: Vec<_> =
            self.volumes.iter().filter(|volume| !volume.paths.is_empty()).map(describe_volume).collect();
        volumes.sort_by_key(|volume| volume.info.nsid);
        HostStatus {
            volumes,
            association_count: self.iter_io_peers().count(),
            ready_association_count: self.iter_io_peers().filter(|(_, peer)| peer.is_ready()).count(),
            last_error: self.last_error.clone(),
            statistics: self.shared.statistics,
        }
    }

    /// Whether a connected node takes requests for `volume` now.
    pub(crate) fn has_usable_path(&self, volume: VolumeKey) -> bool {
        self.volumes[volume.0].select_peer().is_some()
    }

    fn find_association(&mut self, connection: ConnectionId) -> Option<&mut Association> {
        let association = self.peers.get_mut(connection.peer_index as usize)?.association.as_deref_mut()?;
        (association.get_serial() == connection.association_serial).then_some(association)
    }

    fn find_queue(&mut self, connection: ConnectionId) -> Option<&mut queue::Queue> {
        self.find_association(connection)?.find_queue(connection.is_io_queue)
    }

    fn update_connection(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        update: impl FnOnce(&mut Association, &mut Shared) -> Result<(), association::Failure>,
    ) {
        self.shared.now = now;
        if self.find_association(connection).is_some() {
            self.update_association(connection.peer_index as usize, update);
            self.dispatch_changed_volumes();
        }
    }
}
