//! Simulated TCP: ordered connections with random delay, directed partitions and resets.
//!
//! A packet that cannot pass is held and arrives late, as TCP's retransmission would deliver it.
//! Message loss is a reset that discards whatever is in flight.

pub(crate) mod delays;
mod queues;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use voldrain_replication::message::SessionRequest;
use voldrain_replication::{LinkSilence, Reply, Request};
use voldrain_storage::Extent;
use voldrain_types::Timestamp;
use voldrain_types::control::{ControllerMessage, NodeMessage};

use self::delays::{InterfaceBandwidth, InterfaceQueue, PacketLoss, RETRANSMISSION_TIMEOUT, Retransmission};

const HEADER_BYTES: usize = 64;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine {
    Controller(usize),
    Node(usize),
    Host(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Control,
    Replication,
    Nvme,
}

/// One end of a connection. The two ends differ in the lowest bit, which is 0 for the initiator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket(pub u64);

impl Socket {
    fn get_peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Debug)]
pub enum Message {
    Request(Request),
    Reply(Reply),
    FromNode(Box<NodeMessage>),
    FromController(Box<ControllerMessage>),
    Nvme(Bytes),
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every packet has data")]
pub enum Packet {
    Accept(Port),
    Connected,
    Data(Message),
    Closed,
}

impl Packet {
    fn get_size_bytes(&self) -> usize {
        let data_bytes = match self {
            Self::Data(Message::Nvme(bytes)) => bytes.len(),
            Self::Data(Message::Request(Request::Session {
                body: SessionRequest::Append { entry, .. },
                ..
            })) => entry.operation.get_data_length(),
            Self::Data(Message::Reply(Reply::Scan { result: Some(reply), .. })) => {
                reply.result.extents.iter().map(Extent::get_data_length).sum()
            }
            _ => 0,
        };
        HEADER_BYTES + data_bytes
    }
}

struct End {
    machine: Machine,
    port: Port,
    /// The shard that a replication link asks for in its handshake.
    shard_index: u16,
    is_open: bool,
    /// The packets travelling to this end, with their arrival times.
    packets: VecDeque<(Timestamp, Packet)>,
    /// This end is paused by a fault until then.
    held_until: Timestamp,
    /// Since when the first of `packets` has been the first.
    wait_start: Timestamp,
    /// How long the previous one was. It stands for the sender's estimate of the round trip.
    previous_wait: Duration,
    retransmission: Option<Retransmission>,
}

pub struct Network {
    pub now: Timestamp,
    pub max_delay: Duration,
    /// Added to the delay of each packet.
    pub propagation_delay: Duration,
    /// Added to the delay of each packet from or to a machine.
    pub machine_delays: BTreeMap<Machine, Duration>,
    /// Added to the delay of each scan, and of its reply.
    pub scan_delay: Duration,
    /// See `World::set_copies_dropped`.
    pub drops_copies: bool,
    /// Pairs of source and destination between which nothing passes.
    pub blocked_pairs: BTreeSet<(Machine, Machine)>,
    /// Pairs of initiator and acceptor whose connections pass nothing.
    pub blocked_connections: BTreeSet<(Machine, Machine)>,
    pub drops_handoffs: bool,
    /// Machines whose replication and NVMe connections pass nothing.
    pub blocked_data_ports: BTreeSet<Machine>,
    /// Machines without power. They do not even refuse connections.
    pub silent_machines: BTreeSet<Machine>,
    pub listening_machines: BTreeSet<Machine>,
    /// The outbound and the inbound direction of each machine whose bandwidth is finite.
    pub(crate) interfaces: BTreeMap<Machine, [InterfaceBandwidth; 2]>,
    pub(crate) egress_queues: BTreeMap<Machine, InterfaceQueue>,
    pub(crate) ingress_queues: BTreeMap<Machine, InterfaceQueue>,
    pub(crate) loss: PacketLoss,
    ends: BTreeMap<Socket, End>,
    arrivals: BTreeSet<(Timestamp, Socket)>,
    next_socket: u64,
    random: SmallRng,
}

impl Network {
    pub fn new(seed: u64, max_delay: Duration) -> Self {
        Self {
            now: Timestamp::ZERO,
            max_delay,
            propagation_delay: Duration::ZERO,
            machine_delays: BTreeMap::new(),
            scan_delay: Duration::ZERO,
            drops_copies: false,
            blocked_pairs: BTreeSet::new(),
            blocked_connections: BTreeSet::new(),
            drops_handoffs: false,
            blocked_data_ports: BTreeSet::new(),
            silent_machines: BTreeSet::new(),
            listening_machines: BTreeSet::new(),
            interfaces: BTreeMap::new(),
            egress_queues: BTreeMap::new(),
            ingress_queues: BTreeMap::new(),
            loss: Default::default(),
            ends: BTreeMap::new(),
            arrivals: BTreeSet::new(),
            next_socket: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn connect(&mut self, source: Machine, destination: Machine, port: Port) -> Socket {
        let socket = Socket(self.next_socket);
        self.next_socket += 2;
        for (socket, machine, is_open) in [(socket, source, true), (socket.get_peer(), destination, false)] {
            self.ends.insert(
                socket,
                End {
                    machine,
                    port,
                    shard_index: 0,
                    is_open,
                    packets: VecDeque::new(),
                    held_until: self.now,
                    wait_start: self.now,
                    previous_wait: Duration::ZERO,
                    retransmission: None,
                },
            );
        }
        self.push_packet(socket.get_peer(), Packet::Accept(port));
        socket
    }

    pub fn connect_link(&mut self, source: Machine, destination: Machine, shard_index: u16) -> Socket {
        let socket = self.connect(source, destination, Port::Replication);
        self.ends.entry(socket.get_peer()).and_modify(|end| end.shard_index = shard_index);
        socket
    }

    pub fn get_requested_shard(&self, socket: Socket) -> usize {
        self.ends.get(&socket).map_or(0, |end| end.shard_index.into())
    }

    pub fn find_peer_machine(&self, socket: Socket) -> Option<Machine> {
        self.ends.get(&socket.get_peer()).map(|end| end.machine)
    }

    pub fn send(&mut self, socket: Socket, message: Message) {
        if self.ends.get(&socket).is_some_and(|end| end.is_open) {
            self.push_packet(socket.get_peer(), Packet::Data(message));
        }
    }

    /// Closes `socket`. What it has sent still arrives, however late.
    pub fn close(&mut self, socket: Socket) {
        if let Some(end) = self.ends.get_mut(&socket).filter(|end| end.is_open) {
            end.is_open = false;
            self.push_packet(socket.get_peer(), Packet::Closed);
        }
    }

    /// Ends the sockets of a process that has exited. Without power, its peers are not told.
    pub fn close_all(&mut self, machine: Machine, has_power: bool) {
        self.listening_machines.remove(&machine);
        for socket in self.list_open_sockets(machine) {
            if has_power {
                self.close(socket);
            } else if let Some(end) = self.ends.get_mut(&socket) {
                end.is_open = false;
            }
        }
        // Without power, nothing retransmits what a partition has held.
        let own_ends = self.ends.iter().filter(|(_, end)| end.machine == machine && !has_power);
        for socket in own_ends.map(|(socket, _)| socket.get_peer()).collect::<Vec<_>>() {
            if let Some(peer) = self.ends.get_mut(&socket) {
                peer.packets.retain(|_| !self.blocked_pairs.contains(&(machine, peer.machine)));
            }
        }
    }

    /// Resets one random connection, losing a suffix of what is in flight in each direction.
    pub fn reset_random_connection(&mut self) {
        if let Some(socket) = self.choose_open_socket(|_| true) {
            self.reset_connection(socket);
        }
    }

    pub fn reset_connections(&mut self, machine: Machine) {
        for socket in self.list_open_sockets(machine) {
            self.reset_connection(socket);
        }
    }

    fn list_open_sockets(&self, machine: Machine) -> Vec<Socket> {
        let open_ends = self.ends.iter().filter(|(_, end)| end.machine == machine && end.is_open);
        open_ends.map(|(socket, _)| *socket).collect()
    }

    fn reset_connection(&mut self, socket: Socket) {
        for socket in [socket, socket.get_peer()] {
            let Some(end) = self.ends.get_mut(&socket) else { continue };
            end.packets.truncate(self.random.random_range(0..=end.packets.len()));
            self.push_packet(socket, Packet::Closed);
        }
    }

    /// Holds the bytes to one random socket on `port` for `duration`, and then releases them.
    pub fn hold_random_connection(&mut self, port: Port, duration: Duration) {
        if let Some(end) =
            self.choose_open_socket(|end| end.port == port).and_then(|socket| self.ends.get_mut(&socket))
        {
            end.held_until = self.now + duration;
        }
    }

    fn choose_open_socket(&mut self, is_eligible: impl Fn(&End) -> bool) -> Option<Socket> {
        let open_ends = self.ends.iter().filter(|(_, end)| end.is_open && is_eligible(end));
        open_ends.map(|(socket, _)| *socket).choose(&mut self.random)
    }

    /// Removes every partition, and retransmits what they held.
    pub fn heal(&mut self) {
        self.blocked_pairs.clear();
        self.blocked_connections.clear();
        self.drops_handoffs = false;
        self.blocked_data_ports.clear();
        self.retransmit();
    }

    /// Retries every held packet. Called whenever something may have become reachable.
    pub fn retransmit(&mut self) {
        self.retransmit_within(Duration::from_millis(200));
    }

    pub fn retransmit_within(&mut self, max_delay: Duration) {
        for (socket, _) in self.ends.iter().filter(|(_, end)| !end.packets.is_empty()) {
            let delay = Duration::from_micros(self.random.random_range(0..max_delay.as_micros() as u64));
            self.arrivals.insert((self.now + delay, *socket));
        }
    }

    pub fn get_open_socket_count(&self) -> usize {
        self.ends.values().filter(|end| end.is_open).count()
    }

    /// Returns when the interfaces of both machines have transferred a packet of `size_bytes` to `socket`.
    fn reserve_bandwidth(&mut self, socket: Socket, size_bytes: usize) -> Timestamp {
        let mut transferred_at = self.pass_queues(socket, size_bytes);
        for (direction, end) in [socket.get_peer(), socket].iter().enumerate() {
            if let Some(interface) = self.ends.get(end).and_then(|end| self.interfaces.get_mut(&end.machine))
            {
                transferred_at =
                    transferred_at.max(interface[direction].reserve(self.now, socket, size_bytes));
            }
        }
        transferred_at
    }

    fn push_packet(&mut self, socket: Socket, packet: Packet) {
        if let Packet::Data(Message::Request(Request::Scan { scan, .. })) = &packet
            && self.drops_copies
            && matches!(scan.mode, voldrain_storage::ScanMode::Changes { .. })
            && (scan.max_bytes as usize) < voldrain_types::MAX_TRANSFER_BYTES
        {
            return;
        }
        if self.drops_handoffs && matches!(packet, Packet::Data(Message::Request(Request::Handoff { .. }))) {
            return;
        }
        let mut transferred_at = self.reserve_bandwidth(socket, packet.get_size_bytes());
        if let Some(pair) = self.find_peer_machine(socket).zip(self.find_peer_machine(socket.get_peer())) {
            transferred_at += self.loss.transmit(pair, &mut self.random);
        }
        if matches!(
            packet,
            Packet::Data(Message::Request(Request::Scan { .. }) | Message::Reply(Reply::Scan { .. }))
        ) {
            transferred_at += self.scan_delay;
        }
        // TLS, the preamble and the hello of a link each take another round trip.
        let crossing_count = if matches!(packet, Packet::Accept(Port::Replication)) { 7 } else { 1 };
        let machines = [socket, socket.get_peer()].into_iter().filter_map(|end| self.find_peer_machine(end));
        let machine_delay: Duration = machines.filter_map(|machine| self.machine_delays.get(&machine)).sum();
        transferred_at += (self.propagation_delay + machine_delay) * crossing_count;
        let Some(end) = self.ends.get_mut(&socket) else { return };
        let fraction: f64 = self.random.random();
        let delay = Duration::from_micros(20) + self.max_delay.mul_f64(fraction.powi(4));
        let arrival =
            end.packets.back().map_or(Timestamp::ZERO, |(time, _)| *time).max(transferred_at + delay);
        end.packets.push_back((arrival, packet));
        if end.packets.len() == 1 {
            end.wait_start = self.now;
            self.arrivals.insert((arrival, socket));
        }
    }

    pub fn get_next_arrival(&self) -> Option<Timestamp> {
        self.arrivals.first().map(|(time, _)| *time)
    }

    /// Returns what the kernel would know about `socket`, if a packet from it or to it is overdue. A held packet to
    /// it stands for the acknowledgements that are held with it. A packet in an egress queue counts as lost.
    pub fn find_silence(&self, socket: Socket) -> Option<LinkSilence> {
        let find_silence = |socket: Socket| {
            let end = self.ends.get(&socket)?;
            let arrival = end.packets.front()?.0;
            let (start, timeout) = match self.egress_queues.contains_key(&self.find_peer_machine(socket)?) {
                true => (end.wait_start, end.previous_wait.max(RETRANSMISSION_TIMEOUT)),
                false => (arrival, RETRANSMISSION_TIMEOUT),
            };
            let duration = self.now.checked_sub(start)?;
            let timeout_count = (duration.as_millis() / timeout.as_millis() + 1).ilog2() as u8;
            (timeout_count > 0).then_some(LinkSilence { duration, timeout_count })
        };
        [socket, socket.get_peer()]
            .into_iter()
            .filter_map(find_silence)
            .max_by_key(|silence| silence.duration)
    }

    /// Takes the earliest arrival. Returns the packet, unless it was held or refused.
    pub fn deliver_next(&mut self) -> Option<(Machine, Socket, Packet)> {
        let (_, socket) = self.arrivals.pop_first()?;
        let source = self.ends.get(&socket.get_peer())?.machine;
        if self.retransmit_dropped_packets(socket) {
            return None;
        }
        let end = self.ends.get_mut(&socket)?;
        let (machine, (arrival, packet)) = (end.machine, end.packets.front()?);
        let due_at = end.held_until.max(*arrival);
        let is_data_blocked = end.port != Port::Control
            && (self.blocked_data_ports.contains(&source) || self.blocked_data_ports.contains(&machine));
        let connection = if socket.0 % 2 == 0 { (machine, source) } else { (source, machine) };
        let is_blocked = is_data_blocked
            || self.blocked_connections.contains(&connection)
            || self.silent_machines.contains(&machine)
            || self.blocked_pairs.contains(&(source, machine));
        if self.now < due_at {
            self.arrivals.insert((due_at, socket));
            return None;
        } else if is_blocked {
            return match packet {
                Packet::Accept(_) => self.expire_connect(socket.get_peer(), due_at),
                Packet::Connected => self.expire_connect(socket, due_at),
                _ => None,
            };
        }
        let (_, packet) = end.packets.pop_front()?;
        end.previous_wait = self.now - std::mem::replace(&mut end.wait_start, self.now);
        if let Some((arrival, _)) = end.packets.front() {
            self.arrivals.insert((self.now.max(*arrival), socket));
        }
        let is_accepted = matches!(packet, Packet::Accept(_)) && self.listening_machines.contains(&machine);
        let is_delivered = is_accepted || end.is_open;
        let is_closing = matches!(packet, Packet::Closed);
        end.is_open = is_delivered && !is_closing;
        if is_accepted {
            self.push_packet(socket.get_peer(), Packet::Connected);
        } else if !is_delivered && !is_closing {
            self.push_packet(socket.get_peer(), Packet::Closed);
        }
        self.remove_if_finished(socket);
        is_delivered.then_some((machine, socket, packet))
    }

    /// Fails a connection attempt of `client` that has been blocked since `blocked_at`, once it is due.
    fn expire_connect(&mut self, client: Socket, blocked_at: Timestamp) -> Option<(Machine, Socket, Packet)> {
        if self.now < blocked_at + CONNECT_TIMEOUT {
            self.arrivals
                .extend([client, client.get_peer()].map(|socket| (blocked_at + CONNECT_TIMEOUT, socket)));
            return None;
        }
        let server = self.ends.get_mut(&client.get_peer())?;
        if !server.is_open {
            server.packets.clear();
        }
        let end = self.ends.get_mut(&client)?;
        end.packets.clear();
        let delivery = end.is_open.then_some((end.machine, client, Packet::Closed));
        self.close(client);
        delivery
    }

    fn remove_if_finished(&mut self, socket: Socket) {
        let sockets = [socket, socket.get_peer()];
        if sockets
            .iter()
            .all(|socket| self.ends.get(socket).is_none_or(|end| !end.is_open && end.packets.is_empty()))
        {
            sockets.iter().for_each(|socket| _ = self.ends.remove(socket));
        }
    }
}
