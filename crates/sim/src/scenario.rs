//! Whole runs: a loaded cluster goes through faults or patch cycles, and must then recover.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use voldrain_api::NodeState;
use voldrain_history::Operation;

use crate::operator::{SETTLE_TIMEOUT, VolumeShape};
use crate::{Coverage, Failure, Machine, Settings, World};

const PHASE_COUNT: usize = 2;
const FAULTS_PER_PHASE: usize = 30;
const STORE_ROLLBACK_PROBABILITY: f64 = 0.25;
/// P4.
const MAX_PLANNED_PAUSE: Duration = Duration::from_secs(5);

/// Injects random faults and commands, stops them, and requires every volume to heal.
pub fn run_random_faults(settings: Settings) -> Result<Coverage, Failure> {
    run_fault_phases(start_loaded_world(settings)?, STORE_ROLLBACK_PROBABILITY)
}

/// Like `run_random_faults`, but restores the control store in every phase.
pub fn run_store_rollbacks(settings: Settings) -> Result<Coverage, Failure> {
    run_fault_phases(start_loaded_world(settings)?, 1.0)
}

/// Like `run_random_faults`, with cold starts beside a node of the control plane, and store positions that reveal old disks.
pub fn run_cold_starts(settings: Settings) -> Result<Coverage, Failure> {
    let mut world = start_loaded_world(settings)?;
    world.enable_cold_starts(&[0]);
    world.reveals_rollbacks = true;
    run_fault_phases(world, 0.5)
}

fn run_fault_phases(mut world: World, rollback_probability: f64) -> Result<Coverage, Failure> {
    let settings = world.environment.settings;
    let unreliable_node = world.environment.random.random_range(0..settings.node_count);
    for _ in 0..PHASE_COUNT {
        world.set_loading(true);
        let has_rollback = world.environment.random.random_bool(rollback_probability);
        if has_rollback {
            world.inject_store_rollbacks(FAULTS_PER_PHASE, unreliable_node)?;
        } else {
            world.inject_faults(FAULTS_PER_PHASE, unreliable_node)?;
        }
        world.check_recovery()?;
        (world.store_backup, world.is_recovering_store) = (None, false);
    }
    Ok(world.get_coverage())
}

/// Loses one disk for good amid random faults. Every volume must then heal with all its writes, after one
/// `replace node` and no `recover volume`, whether or not the machine returns with an empty disk.
pub fn run_disk_loss(settings: Settings) -> Result<Coverage, Failure> {
    let mut world = start_loaded_world(settings)?;
    let lost_node = world.environment.random.random_range(0..settings.node_count);
    lose_disk_amid_faults(&mut world, lost_node, FAULTS_PER_PHASE / 2)?;
    Ok(world.get_coverage())
}

pub(crate) fn lose_disk_amid_faults(
    world: &mut World,
    lost_node: usize,
    earlier_fault_count: usize,
) -> Result<(), Failure> {
    let settings = world.environment.settings;
    world.allows_recovery = false;
    world.inject_faults(earlier_fault_count, lost_node)?;
    world.lose_disk(lost_node);
    let restart_probability = *[0.0, 0.5, 1.0].choose(&mut world.environment.random).expect("not empty");
    for index in 0..settings.node_count {
        if world.environment.random.random_bool(restart_probability) {
            world.cut_power(index);
        }
    }
    world.inject_faults(FAULTS_PER_PHASE / 2, lost_node)?;
    world.stop_faults();
    if world.environment.random.random_bool(0.5) {
        world.start_with_empty_disk(lost_node);
    }
    world.uncordon(&Vec::from_iter(0..settings.node_count))?;
    world.run_for(Duration::from_secs(10))?;
    world.check_waiting_volumes(lost_node)?;
    world.declare_disk_lost(lost_node)?;
    world.check_recovery()
}

/// Patches every node, in random waves whose nodes lose power together as soon as they are retired.
pub fn run_patch_cycle(settings: Settings) -> Result<Coverage, Failure> {
    let settings = Settings { node_count: settings.node_count + 2, ..settings };
    let mut world = start_loaded_world(settings)?;
    let mut nodes: Vec<usize> = (0..settings.node_count).collect();
    nodes.shuffle(&mut world.environment.random);
    for wave in nodes.chunks(3) {
        world.drain(wave, true)?;
        world.wait_for_node_state(wave, NodeState::Retired)?;
        wave.iter().for_each(|index| world.cut_power(*index));
        let absence = Duration::from_millis(world.environment.random.random_range(0..8000));
        world.run_for(absence)?;
        wave.iter().for_each(|index| world.start_node(*index));
        // The next wave starts before this one has caught up.
        world.uncordon(wave)?;
    }
    world.check_recovery()?;
    world.check_no_error_within(MAX_PLANNED_PAUSE)?;
    Ok(world.get_coverage())
}

pub(crate) fn start_loaded_world(settings: Settings) -> Result<World, Failure> {
    let mut world = World::new(settings);
    let random = &mut world.environment.random;
    let shapes: Vec<VolumeShape> = (0..settings.volume_count)
        .map(|index| VolumeShape {
            replica_count: if random.random_bool(0.8) { 3 } else { 2 },
            min_copies: None,
            logical_block_size: if random.random_bool(0.8) { 4096 } else { 512 },
            hosts: [vec![index % 2], vec![0, 1]].choose(random).cloned().unwrap_or_default(),
            replica_nodes: Vec::new(),
        })
        .collect();
    world.create_volumes(&shapes)?;
    world.set_loading(true);
    Ok(world)
}

impl World {
    pub fn set_loading(&mut self, is_loading: bool) {
        for index in 0..self.hosts.len() {
            self.hosts.entry(index).and_modify(|host| host.is_loading = is_loading);
            self.wake_machine(Machine::Host(index));
        }
    }

    /// Starts a request for one block of a volume.
    pub fn submit_request(
        &mut self,
        host_index: usize,
        volume_index: usize,
        operation: Operation,
        block: u64,
    ) {
        let record = self.environment.monitor.records.values().nth(volume_index).expect("the volume exists");
        let host = self.hosts.get_mut(&host_index).expect("the host exists");
        let (key, _) =
            host.volumes.iter().find(|(_, info)| info.uuid == record.uuid).expect("the host has the volume");
        host.submit_request(&mut self.environment, *key, operation, block, 1);
        self.wake_machine(Machine::Host(host_index));
    }

    pub fn count_requests_in_flight(&self, host_index: usize) -> usize {
        self.hosts[&host_index].count_requests()
    }

    /// Fails if any request has failed or has taken longer than `limit`.
    pub fn check_no_error_within(&self, limit: Duration) -> Result<(), Failure> {
        let (latency, failed_count) =
            (self.environment.monitor.max_latency, self.environment.monitor.failed_request_count);
        if latency > limit || failed_count > 0 {
            return Err(self.build_failure(
                false,
                format!("P4: {failed_count} requests failed, and one took {latency:?}"),
            ));
        }
        Ok(())
    }

    pub fn wait_for_idle_hosts(&mut self) -> Result<(), Failure> {
        self.run_until(Duration::from_secs(60), |world| {
            world
                .hosts
                .values()
                .any(|host| host.count_requests() > 0)
                .then(|| "a host has requests in flight".to_owned())
        })
    }

    /// Stops the faults. Then drains must settle, volumes must heal, replicas must be identical, and
    /// every block must read back.
    pub fn check_recovery(&mut self) -> Result<(), Failure> {
        self.stop_faults();
        self.accept_records_of_rebuilt_store()?;
        self.check_drains()?;
        self.uncordon(&Vec::from_iter(0..self.environment.settings.node_count))?;
        self.wait_for_healthy_volumes()?;
        self.compare_replica_contents()?;
        self.check_identical_replicas()?;
        self.set_loading(false);
        self.wait_for_idle_hosts()?;
        self.attach_detached_volumes()?;
        self.wait_for_healthy_volumes()?;
        let failed_count = self.environment.monitor.failed_request_count;
        for index in 0..self.hosts.len() {
            let namespaces = self.list_namespaces(index);
            self.run_until(SETTLE_TIMEOUT, |world| {
                let is_found = |namespace| {
                    world.hosts[&index].volumes.values().any(|info| (info.nsid, info.uuid) == namespace)
                };
                let missing = namespaces.iter().find(|&&namespace| !is_found(namespace));
                missing.map(|(nsid, _)| format!("host {index} does not find namespace {nsid}"))
            })?;
            self.hosts
                .get_mut(&index)
                .expect("the host exists")
                .read_back(&mut self.environment, &namespaces);
            self.wake_machine(Machine::Host(index));
        }
        self.set_loading(false);
        self.wait_for_idle_hosts()?;
        if self.environment.monitor.failed_request_count > failed_count {
            return Err(self.build_failure(false, "a healthy volume could not be read".to_owned()));
        }
        Ok(())
    }
}
