//! The event loop, and the faults that can be applied to processes and the network.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_engine::StoreError;
use voldrain_reconciler::{CommandId, RecordKey};
use voldrain_types::Timestamp;

use crate::controller::ControllerProcess;
use crate::host::HostProcess;
use crate::lifecycle::ForcedDetach;
use crate::monitor::Monitor;
use crate::network::{Machine, Network, Packet, Socket};
use crate::node::{NodeDisk, NodeProcess};
use crate::process::{Environment, Process, Store};
use crate::retirement::RetirementCheck;
use crate::{Coverage, Settings};

/// More steps than this without time passing is a busy loop.
const MAX_STEPS_PER_INSTANT: u64 = 100_000;

/// A broken promise, or a cluster that did not heal.
#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    pub time: Timestamp,
    /// True if something wrong happened, false if something expected did not.
    pub is_safety_violation: bool,
    pub message: String,
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "seed {} at {:?}: {}", self.seed, self.time, self.message)
    }
}

#[derive(Default)]
struct Schedule {
    inbox: Vec<(Socket, Packet)>,
    deadline: Option<Timestamp>,
    is_paused: bool,
}

pub struct World {
    pub(crate) environment: Environment,
    pub(crate) controllers: BTreeMap<usize, ControllerProcess>,
    pub(crate) nodes: BTreeMap<usize, NodeProcess>,
    pub(crate) hosts: BTreeMap<usize, HostProcess>,
    /// The disks of the nodes that are not running.
    pub(crate) offline_disks: BTreeMap<usize, NodeDisk>,
    /// A copy of a node's disk from an earlier time.
    pub(crate) disk_copies: BTreeMap<usize, NodeDisk>,
    pub(crate) unmounted_disks: BTreeMap<usize, Vec<NodeDisk>>,
    pub(crate) next_disk_check: Timestamp,
    pub(crate) next_snapshot_change: Timestamp,
    pub(crate) snapshot_commands: Vec<CommandId>,
    schedules: BTreeMap<Machine, Schedule>,
    pub(crate) command_count: u64,
    /// Whether the random commands include `recover volume`.
    pub(crate) allows_recovery: bool,
    /// Whether the random faults damage the disk of the unreliable node.
    pub(crate) allows_disk_faults: bool,
    /// Whether store positions may reveal the disk rollbacks among those faults.
    pub(crate) reveals_rollbacks: bool,
    /// The nodes that the operator has replaced with `accept_data_loss` since their additional disks last worked.
    pub(crate) replaced_nodes: std::collections::BTreeSet<String>,
    /// For each node, the last command that set (`true`) or removed its label.
    pub(crate) label_commands: BTreeMap<usize, (CommandId, bool)>,
    pub(crate) retirements: RetirementCheck,
    /// The nodes that had a failed store after the last step.
    pub(crate) failed_store_count: usize,
    pub(crate) has_any_store_resumed: bool,
    /// The open replicas, after the last step, of the nodes that a `replace node --accept-data-loss` has named.
    pub(crate) open_replica_count: usize,
    pub(crate) forced_detaches: Vec<ForcedDetach>,
    pub(crate) store_backup: Option<BTreeMap<RecordKey, Vec<u8>>>,
    /// The store was restored, so its list of volumes may be incomplete.
    pub(crate) is_recovering_store: bool,
}

impl World {
    /// Starts every process, with no volumes.
    pub fn new(settings: Settings) -> Self {
        let mut random = SmallRng::seed_from_u64(settings.seed);
        let network = Network::new(random.random(), settings.max_network_delay);
        let (now, store, mut monitor) = (Timestamp::ZERO, Store::default(), Monitor::default());
        monitor.lag.is_enabled = settings.allows_demotion;
        let mut world = Self {
            environment: Environment {
                now,
                settings,
                random,
                network,
                store,
                monitor,
                command_results: BTreeMap::new(),
                withholds_store_positions: false,
                omits_lineages: false,
                has_ephemeral_disks: false,
                control_plane_nodes: None,
            },
            controllers: BTreeMap::new(),
            nodes: BTreeMap::new(),
            hosts: BTreeMap::new(),
            offline_disks: BTreeMap::new(),
            disk_copies: BTreeMap::new(),
            unmounted_disks: BTreeMap::new(),
            next_disk_check: Timestamp::ZERO,
            next_snapshot_change: Timestamp::ZERO,
            snapshot_commands: Vec::new(),
            schedules: BTreeMap::new(),
            command_count: 0,
            allows_recovery: true,
            allows_disk_faults: true,
            reveals_rollbacks: false,
            replaced_nodes: Default::default(),
            label_commands: BTreeMap::new(),
            retirements: RetirementCheck::default(),
            failed_store_count: 0,
            has_any_store_resumed: false,
            open_replica_count: 0,
            forced_detaches: Vec::new(),
            store_backup: None,
            is_recovering_store: false,
        };
        (0..settings.controller_count).for_each(|index| world.start_controller(index));
        for index in 0..settings.node_count {
            let disk = world.create_disk(index);
            world.offline_disks.insert(index, disk);
            world.start_node(index);
        }
        for index in 0..settings.host_count {
            world.hosts.insert(index, HostProcess::start(&mut world.environment, index, None));
            world.wake_machine(Machine::Host(index));
        }
        world
    }

    pub fn get_time(&self) -> Timestamp {
        self.environment.now
    }

    pub fn get_coverage(&self) -> Coverage {
        let mut coverage = self.environment.monitor.coverage;
        (coverage.snapshot_change_count, coverage.failed_snapshot_change_count) =
            self.count_snapshot_results();
        for statistics in self
            .nodes
            .values()
            .flat_map(|node| &node.shards)
            .map(|shard| shard.core.replicator.get_statistics())
        {
            coverage.catch_up_bytes += statistics.catch_up_bytes;
            coverage.repaired_block_count += statistics.repaired_block_count;
        }
        coverage
    }

    pub(crate) fn build_failure(&self, is_safety_violation: bool, message: String) -> Failure {
        Failure {
            seed: self.environment.settings.seed,
            time: self.environment.now,
            is_safety_violation,
            message,
        }
    }

    pub(crate) fn wake_machine(&mut self, machine: Machine) {
        self.schedules.entry(machine).or_default().deadline = Some(self.environment.now);
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Failure> {
        let end = self.environment.now + duration;
        let mut step_count = 0;
        loop {
            let runnable = self.schedules.iter().filter(|(_, schedule)| !schedule.is_paused);
            let next_process =
                runnable.filter_map(|(machine, schedule)| Some((schedule.deadline?, Some(*machine)))).min();
            let next_packet = self.environment.network.get_next_arrival().map(|time| (time, None));
            let next = next_process.into_iter().chain(next_packet).min().filter(|(time, _)| *time <= end);
            let now = next.map_or(end, |(time, _)| time.max(self.environment.now));
            step_count = if now > self.environment.now { 0 } else { step_count + 1 };
            (self.environment.now, self.environment.network.now) = (now, now);
            match next {
                None => return Ok(()),
                Some((_, None)) => self.deliver_packet(),
                Some((_, Some(machine))) => self.run_process(machine),
            }
            self.observe_forced_detaches();
            self.observe_retirements();
            self.observe_lost_logs(false);
            self.accept_approved_disks();
            self.submit_random_snapshot_change();
            if let Some(violation) = self.environment.monitor.find_violation() {
                return Err(self.build_failure(true, violation));
            } else if step_count > MAX_STEPS_PER_INSTANT {
                return Err(self.build_failure(false, format!("busy loop in {next:?}")));
            }
        }
    }

    /// Runs until `check` returns no reason to wait, or fails with its reason after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut check: impl FnMut(&mut Self) -> Option<String>,
    ) -> Result<(), Failure> {
        let start = self.environment.now;
        while let Some(reason) = check(self) {
            let elapsed = self.environment.now - start;
            if elapsed > timeout {
                return Err(self.build_failure(false, format!("after {timeout:?}: {reason}")));
            }
            self.run_for((elapsed / 8).clamp(Duration::from_micros(200), Duration::from_millis(200)))?;
        }
        Ok(())
    }

    fn deliver_packet(&mut self) {
        let Some((machine, socket, packet)) = self.environment.network.deliver_next() else { return };
        // A short scheduling delay lets packets arrive in batches.
        let due_at = self.environment.now + self.environment.choose_delay(Duration::from_micros(300));
        if let Some(schedule) = self.schedules.get_mut(&machine) {
            schedule.inbox.push((socket, packet));
            schedule.deadline = Some(schedule.deadline.map_or(due_at, |deadline| deadline.min(due_at)));
        }
    }

    fn run_process(&mut self, machine: Machine) {
        let _span = tracing::error_span!("run", time = ?self.environment.now, ?machine).entered();
        let process: Option<&mut dyn Process> = match machine {
            Machine::Controller(index) => self.controllers.get_mut(&index).map(|process| process as _),
            Machine::Node(index) => self.nodes.get_mut(&index).map(|process| process as _),
            Machine::Host(index) => self.hosts.get_mut(&index).map(|process| process as _),
        };
        let (Some(process), Some(schedule)) = (process, self.schedules.get_mut(&machine)) else {
            self.schedules.remove(&machine);
            return;
        };
        for (socket, packet) in schedule.inbox.drain(..) {
            process.handle_packet(&mut self.environment, socket, packet);
        }
        schedule.deadline = process.run(&mut self.environment);
        if let Machine::Node(index) = machine
            && self.nodes[&index].should_restart
        {
            self.kill_node(index);
            self.start_node(index);
        }
    }

    /// Starts a machine with the NQN of host `index % host_count`.
    pub fn start_host(&mut self, index: usize) {
        self.start_host_with_id(index, None);
    }

    pub fn start_host_with_id(&mut self, index: usize, host_id: Option<uuid::Uuid>) {
        self.environment.network.silent_machines.remove(&Machine::Host(index));
        self.hosts.insert(index, HostProcess::start(&mut self.environment, index, host_id));
        self.wake_machine(Machine::Host(index));
    }

    /// The host must have no request in flight.
    pub fn cut_host_power(&mut self, index: usize) {
        assert_eq!(self.hosts.remove(&index).map(|host| host.count_requests()), Some(0));
        self.schedules.remove(&Machine::Host(index));
        self.environment.network.close_all(Machine::Host(index), false);
    }

    /// Returns the nodes on which every host NQN has a working association.
    pub fn list_nodes_with_all_hosts(&mut self) -> Vec<usize> {
        let host_count = self.environment.settings.host_count;
        self.nodes
            .iter_mut()
            .filter_map(|(index, node)| (node.count_connected_hosts() == host_count).then_some(*index))
            .collect()
    }

    /// Whether the host has seen a volume since it started.
    pub fn was_host_admitted(&self, index: usize) -> bool {
        !self.hosts[&index].volumes.is_empty()
    }

    /// From now on, a controller that has seen no commit starts cold, as the daemon does.
    pub fn enable_cold_starts(&mut self, control_plane_nodes: &[usize]) {
        self.environment.control_plane_nodes = Some(control_plane_nodes.to_vec());
    }

    pub fn start_controller(&mut self, index: usize) {
        if !self.controllers.contains_key(&index) {
            self.controllers.insert(index, ControllerProcess::start(&mut self.environment, index));
            self.wake_machine(Machine::Controller(index));
        }
    }

    pub fn kill_controller(&mut self, index: usize) {
        if let Some(controller) = self.controllers.remove(&index) {
            controller.crash(&mut self.environment);
            self.schedules.remove(&Machine::Controller(index));
        }
    }

    /// Starts a node that is not running. A disk that no longer opens is replaced by an empty one.
    pub fn start_node(&mut self, index: usize) {
        let Some(disk) = self.offline_disks.remove(&index) else { return };
        let is_damaged = disk.is_damaged;
        match NodeProcess::start(&mut self.environment, index, disk) {
            Ok(node) => _ = self.nodes.insert(index, node),
            Err(error) => return self.replace_unreadable_disk(index, is_damaged, error),
        }
        self.environment.network.silent_machines.remove(&Machine::Node(index));
        self.environment.network.retransmit();
        self.wake_machine(Machine::Node(index));
    }

    fn replace_unreadable_disk(&mut self, index: usize, is_damaged: bool, error: StoreError) {
        self.environment
            .monitor
            .require(is_damaged, || format!("the undamaged disk of node {index} does not open: {error}"));
        self.erase_disk(index);
        self.start_node(index);
    }

    /// Kills the process. Its unsynced writes survive, and its peers see their connections close.
    pub fn kill_node(&mut self, index: usize) {
        self.end_node(index, true);
    }

    /// Loses and tears unsynced writes, and leaves the node silent.
    pub fn cut_power(&mut self, index: usize) {
        self.end_node(index, false);
        self.environment.network.silent_machines.insert(Machine::Node(index));
    }

    fn end_node(&mut self, index: usize, has_power: bool) {
        if let Some(node) = self.nodes.remove(&index) {
            if !node.replica_statuses.is_empty() {
                self.environment.monitor.allowed_losses.end_replacement(&node.disk.identity.node_name);
            }
            self.offline_disks.insert(index, node.crash(&mut self.environment, has_power));
            self.schedules.remove(&Machine::Node(index));
        }
    }

    pub fn set_paused(&mut self, machine: Machine, is_paused: bool) {
        if let Some(schedule) = self.schedules.get_mut(&machine) {
            schedule.is_paused = is_paused;
        }
    }

    /// Resumes a node as if its clock had stopped during the pause. Only its lease is affected, which starts now.
    pub fn resume_with_stopped_clock(&mut self, index: usize) {
        let now = self.environment.now;
        for shard in &mut self.nodes.get_mut(&index).expect("the node is running").shards {
            shard.core.replicator.renew_lease(now, Some(now));
        }
        self.set_paused(Machine::Node(index), false);
    }

    pub(crate) fn is_paused(&self, machine: Machine) -> bool {
        self.schedules.get(&machine).is_some_and(|schedule| schedule.is_paused)
    }

    pub fn list_machines(&self) -> Vec<Machine> {
        let Settings { controller_count, node_count, host_count, .. } = self.environment.settings;
        let controllers = (0..controller_count).map(Machine::Controller);
        controllers
            .chain((0..node_count).map(Machine::Node))
            .chain((0..host_count).map(Machine::Host))
            .collect()
    }

    /// Blocks the traffic from `source` to `destination`.
    pub fn block_traffic(&mut self, source: Machine, destination: Machine) {
        self.environment.network.blocked_pairs.insert((source, destination));
    }

    /// Blocks both directions of the connections that `initiator` opens to `acceptor`, and no others.
    pub fn block_connections(&mut self, initiator: Machine, acceptor: Machine) {
        self.environment.network.blocked_connections.insert((initiator, acceptor));
    }

    /// Loses every handoff request until the faults stop.
    pub fn drop_handoffs(&mut self) {
        self.environment.network.drops_handoffs = true;
    }

    /// Lets traffic pass in both directions between two machines.
    pub fn unblock_traffic(&mut self, first: Machine, second: Machine) {
        let network = &mut self.environment.network;
        network.blocked_pairs.retain(|pair| *pair != (first, second) && *pair != (second, first));
        network.retransmit();
    }

    /// Resets every connection of `machine`, losing some of what is in flight.
    pub fn reset_connections(&mut self, machine: Machine) {
        self.environment.network.reset_connections(machine);
    }

    /// Cuts `group` off from all other machines, in both directions.
    pub fn isolate_machines(&mut self, group: &[Machine]) {
        for outside in self.list_machines().into_iter().filter(|machine| !group.contains(machine)) {
            for inside in group {
                self.block_traffic(*inside, outside);
                self.block_traffic(outside, *inside);
            }
        }
    }

    /// Blocks a node's replication and NVMe traffic, while its heartbeats flow.
    pub fn block_data_ports(&mut self, index: usize) {
        self.environment.network.blocked_data_ports.insert(Machine::Node(index));
    }

    pub fn heal_network(&mut self) {
        self.environment.network.heal();
    }

    pub fn get_open_socket_count(&self) -> usize {
        self.environment.network.get_open_socket_count()
    }
}
