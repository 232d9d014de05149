//! Finite bandwidth for simulated disks and network interfaces.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_history::Operation;
use voldrain_types::{DiskKey, Timestamp};

use crate::host::DeepLoad;
use crate::network::Machine;
use crate::network::delays::{InterfaceBandwidth, InterfaceQueue, get_transfer_time};
use crate::{Failure, World};

/// A disk that transfers one request at a time, in the order of their arrival.
#[derive(Default)]
pub(crate) struct DiskBandwidth {
    /// `None` is unlimited.
    bytes_per_second: Option<u64>,
    busy_until: Timestamp,
}

impl DiskBandwidth {
    /// Returns when a request of `size_bytes` that arrives at `now` has been transferred.
    pub fn reserve(&mut self, now: Timestamp, size_bytes: usize) -> Timestamp {
        let Some(bytes_per_second) = self.bytes_per_second else { return now };
        self.busy_until = self.busy_until.max(now) + get_transfer_time(size_bytes, bytes_per_second);
        self.busy_until
    }
}

/// Delays each request of a disk until `interval` after the previous one.
pub(crate) struct IopsLimit {
    interval: Duration,
    busy_until: Timestamp,
}

impl IopsLimit {
    /// Returns when a request that arrives at `now` has been served.
    pub fn reserve(&mut self, now: Timestamp) -> Timestamp {
        self.busy_until = now.max(self.busy_until + self.interval);
        self.busy_until
    }
}

impl World {
    /// Limits one disk of a running node until it restarts, or until `iops` is `None`.
    pub fn set_disk_iops(&mut self, index: usize, disk: DiskKey, iops: Option<u32>) {
        let Some(node) = self.nodes.get_mut(&index) else { return };
        node.iops_limits.remove(&disk);
        let build_limit =
            |iops| IopsLimit { interval: Duration::from_secs(1) / iops, busy_until: Timestamp::ZERO };
        node.iops_limits.extend(iops.map(|iops| (disk, build_limit(iops))));
    }

    /// Limits the disk of a running node until it restarts.
    pub fn set_disk_bandwidth(&mut self, index: usize, bytes_per_second: u64) {
        if let Some(node) = self.nodes.get_mut(&index) {
            node.disk_bandwidth.bytes_per_second = Some(bytes_per_second);
        }
    }

    /// Adds `round_trip` to that between any two machines.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.environment.network.propagation_delay = round_trip / 2;
    }

    /// Adds `delay` to each packet from or to a node.
    pub fn set_machine_delay(&mut self, index: usize, delay: Duration) {
        self.environment.network.machine_delays.insert(Machine::Node(index), delay);
    }

    /// Limits what a node sends, and likewise what it receives.
    pub fn set_link_bandwidth(&mut self, index: usize, bytes_per_second: u64) {
        let create_direction = |_| InterfaceBandwidth {
            bytes_per_second,
            idle_at: Timestamp::ZERO,
            busy_until: BTreeMap::new(),
        };
        self.environment
            .network
            .interfaces
            .insert(Machine::Node(index), std::array::from_fn(create_direction));
    }

    /// Passes all that a node sends through one queue, in which heartbeats and barriers wait behind data. `None`
    /// removes the queue.
    pub fn set_egress_bandwidth(&mut self, index: usize, bytes_per_second: Option<u64>) {
        let queues = &mut self.environment.network.egress_queues;
        queues.remove(&Machine::Node(index));
        queues.extend(
            bytes_per_second.map(|rate| (Machine::Node(index), InterfaceQueue::new(rate, Duration::MAX))),
        );
    }

    /// Passes all that a node receives through one queue, like `set_egress_bandwidth`.
    pub fn set_ingress_bandwidth(&mut self, index: usize, bytes_per_second: Option<u64>) {
        let queues = &mut self.environment.network.ingress_queues;
        queues.remove(&Machine::Node(index));
        queues.extend(
            bytes_per_second.map(|rate| (Machine::Node(index), InterfaceQueue::new(rate, Duration::MAX))),
        );
    }

    /// Passes all that a host sends through one queue, like `set_egress_bandwidth`.
    pub fn set_host_bandwidth(&mut self, index: usize, bytes_per_second: u64) {
        let queue = InterfaceQueue::new(bytes_per_second, Duration::MAX);
        self.environment.network.egress_queues.insert(Machine::Host(index), queue);
    }

    fn iter_queues(&mut self) -> impl Iterator<Item = &mut InterfaceQueue> {
        let network = &mut self.environment.network;
        network.egress_queues.values_mut().chain(network.ingress_queues.values_mut())
    }

    /// Makes the present egress and ingress queues drop each packet that would wait for longer than `capacity`.
    pub fn set_queue_capacity(&mut self, capacity: Duration) {
        self.iter_queues().for_each(|queue| queue.capacity = capacity);
    }

    /// Limits the present egress and ingress queues in packets too. Each message is one packet, which takes
    /// `1 / packets_per_second` in addition to its bytes.
    pub fn set_packet_rate(&mut self, packets_per_second: u32) {
        self.iter_queues().for_each(|queue| queue.packet_time = Duration::from_secs(1) / packets_per_second);
    }

    /// Returns the largest share of its bytes that one of those queues has dropped since the last call.
    pub fn take_max_drop_share(&mut self) -> f64 {
        let shares = self.iter_queues().map(|queue| {
            std::mem::take(&mut queue.dropped_bytes) as f64
                / std::mem::take(&mut queue.offered_bytes).max(1) as f64
        });
        shares.fold(0.0, f64::max)
    }

    /// Returns the longest time that a packet has spent in an egress or ingress queue since the last call.
    pub fn take_max_queue_delay(&mut self) -> Duration {
        self.iter_queues().map(|queue| std::mem::take(&mut queue.max_delay)).max().unwrap_or_default()
    }

    /// While `is_hung`, the store of a running node finishes no request.
    pub fn set_disk_hung(&mut self, index: usize, is_hung: bool) {
        if let Some(node) = self.nodes.get_mut(&index) {
            node.set_disk_hung(self.environment.now, DiskKey::DataDirectory, is_hung);
            self.wake_machine(Machine::Node(index));
        }
    }

    /// Keeps `depth` writes of `block_count` blocks in flight from a host to each of `volume_indexes`, and none
    /// if that is empty.
    pub fn set_deep_writes(&mut self, host: usize, volume_indexes: &[usize], depth: usize, block_count: u32) {
        let load = DeepLoad { depth, operations: &[Operation::Write], block_count, ..DeepLoad::default() };
        self.set_deep_load(host, volume_indexes, load);
    }

    /// Like `set_deep_writes`, with `depth` reads and `depth` writes. One in 20 has `block_count` blocks, and the others one.
    pub fn set_deep_mix(&mut self, host: usize, volume_indexes: &[usize], depth: usize, block_count: u32) {
        let (operations, requests_per_large_request) = (&[Operation::Read, Operation::Write], Some(20));
        let load =
            DeepLoad { depth, operations, block_count, requests_per_large_request, ..DeepLoad::default() };
        self.set_deep_load(host, volume_indexes, load);
    }

    fn set_deep_load(&mut self, host: usize, volume_indexes: &[usize], load: DeepLoad) {
        let records = Vec::from_iter(self.environment.monitor.records.values());
        let volumes = volume_indexes.iter().map(|index| records[*index].uuid).collect();
        self.hosts.get_mut(&host).expect("the host exists").deep_load = DeepLoad { volumes, ..load };
        self.wake_machine(Machine::Host(host));
    }

    /// Returns the longest pause of a volume's reads or writes that has ended since the last call, or has not ended.
    pub fn take_max_pause(&mut self) -> Duration {
        let starts = self.hosts.values().filter_map(|host| host.find_pause_start());
        let open_pause = starts.min().map_or(Duration::ZERO, |start| self.environment.now - start);
        std::mem::take(&mut self.environment.monitor.max_pause).max(open_pause)
    }

    /// Returns how many requests have completed since the last call.
    pub fn take_completed_count(&mut self) -> u64 {
        std::mem::take(&mut self.environment.monitor.completed_request_count)
    }

    /// Returns the longest time that a request has taken since the last call.
    pub fn take_max_latency(&mut self) -> Duration {
        std::mem::take(&mut self.environment.monitor.max_latency)
    }

    /// Fails if any volume has failed over or dropped a replica.
    pub fn check_no_failure_handling(&self) -> Result<(), Failure> {
        let coverage = self.get_coverage();
        match (coverage.failover_count, coverage.dropped_replica_count) {
            (0, 0) => Ok(()),
            (failover_count, dropped_count) => Err(self.build_failure(
                false,
                format!("{failover_count} failovers and {dropped_count} dropped replicas without a fault"),
            )),
        }
    }
}
