//! Random faults and operator commands.
//!
//! Only one node at a time has an unreliable disk, which is the protocol's assumption (I9).

mod disk_loss;

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::network::Port;
use crate::{Failure, Machine, World};

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillNode,
    CutPower,
    CutAllPower,
    StartNode,
    TerminateNode,
    Pause,
    ResumeAll,
    PartitionGroup,
    BlockOneWay,
    BlockDataPorts,
    HealNetwork,
    ResetConnections,
    HoldConnection,
    SlowDisk,
    KillController,
    StartControllers,
    StoreOutage,
    CopyDisk,
    RollBackDisk,
    EraseDisk,
    FillDisk,
    FailSync,
    CorruptBlock,
    DamageFile,
    RecoverVolume,
    MoveVolume,
    DrainNodes,
    UncordonNode,
    CreateVolume,
    DeleteVolume,
    AttachVolume,
    DetachVolume,
}

/// Each fault with its usual weight. Those that end another fault come first.
const WEIGHTS: [(Fault, u32); 32] = [
    (Fault::StartNode, 16),
    (Fault::ResumeAll, 4),
    (Fault::HealNetwork, 5),
    (Fault::StartControllers, 6),
    (Fault::UncordonNode, 4),
    (Fault::KillNode, 4),
    (Fault::CutPower, 4),
    (Fault::CutAllPower, 1),
    (Fault::TerminateNode, 2),
    (Fault::Pause, 3),
    (Fault::PartitionGroup, 3),
    (Fault::BlockOneWay, 3),
    (Fault::BlockDataPorts, 1),
    (Fault::ResetConnections, 4),
    (Fault::HoldConnection, 4),
    (Fault::SlowDisk, 1),
    (Fault::KillController, 1),
    (Fault::StoreOutage, 1),
    (Fault::CopyDisk, 3),
    (Fault::RollBackDisk, 3),
    (Fault::EraseDisk, 2),
    (Fault::FillDisk, 1),
    (Fault::FailSync, 1),
    (Fault::CorruptBlock, 2),
    (Fault::DamageFile, 3),
    (Fault::RecoverVolume, 8),
    (Fault::MoveVolume, 6),
    (Fault::DrainNodes, 3),
    (Fault::CreateVolume, 3),
    (Fault::DeleteVolume, 2),
    (Fault::AttachVolume, 3),
    (Fault::DetachVolume, 3),
];
const RECOVERY_FAULT_COUNT: usize = 5;

impl World {
    /// Applies `count` faults from a random subset of the kinds, at random intervals.
    pub(crate) fn inject_faults(&mut self, count: usize, unreliable_node: usize) -> Result<(), Failure> {
        let random = &mut self.environment.random;
        let choose_weight = |(index, (_, weight)): (usize, &(Fault, u32))| {
            weight
                * if index < RECOVERY_FAULT_COUNT {
                    random.random_range(1..=2)
                } else {
                    random.random_range(0..=2)
                }
        };
        let distribution =
            WeightedIndex::new(WEIGHTS.iter().enumerate().map(choose_weight)).expect("a weight is positive");
        for _ in 0..count {
            let (fault, _) = WEIGHTS[self.environment.random.sample(&distribution)];
            self.inject_fault(fault, unreliable_node);
            self.environment.monitor.coverage.fault_count += 1;
            let fraction: f64 = self.environment.random.random();
            self.run_for(Duration::from_secs(3).mul_f64(fraction.powi(4)))?;
            let stopped_nodes = self.nodes.iter().filter(|(_, node)| node.is_shutdown_permitted);
            for index in stopped_nodes.map(|(index, _)| *index).collect::<Vec<_>>() {
                self.cut_power(index);
            }
        }
        self.compare_replica_contents()
    }

    fn inject_fault(&mut self, fault: Fault, unreliable_node: usize) {
        let machines = self.list_machines();
        let (settings, now) = (self.environment.settings, self.environment.now);
        let random = &mut self.environment.random;
        let (node, other_node) =
            (random.random_range(0..settings.node_count), random.random_range(0..settings.node_count));
        let controller = random.random_range(0..settings.controller_count);
        let host = random.random_range(0..settings.host_count);
        let group_size = random.random_range(1..=machines.len() / 2);
        let group: Vec<Machine> = machines.choose_multiple(random, group_size.max(2)).copied().collect();
        let duration = Duration::from_millis(random.random_range(0..5000));
        // Selects between the two forms that some faults have.
        let is_variant = random.random_bool(0.5);
        let offline_node = self.offline_disks.keys().copied().choose(random);
        tracing::info!(time = ?now, ?fault, node, other_node, unreliable_node, ?offline_node, controller, ?group, group_size, is_variant);
        match fault {
            Fault::KillNode => self.kill_node(node),
            Fault::CutPower => self.cut_power(node),
            Fault::CutAllPower => (0..settings.node_count).for_each(|index| self.cut_power(index)),
            Fault::StartNode => offline_node.into_iter().for_each(|index| self.start_node(index)),
            Fault::TerminateNode => self.request_shutdown(node),
            Fault::Pause => self.set_paused(group[0], true),
            Fault::ResumeAll => machines.into_iter().for_each(|machine| self.set_paused(machine, false)),
            Fault::PartitionGroup => self.isolate_machines(&group[..group_size]),
            Fault::BlockOneWay => group[1..].iter().for_each(|other| {
                let (source, destination) = if is_variant { (group[0], *other) } else { (*other, group[0]) };
                self.block_traffic(source, destination);
            }),
            Fault::BlockDataPorts => self.block_data_ports(node),
            Fault::HealNetwork => self.heal_network(),
            Fault::ResetConnections => {
                (0..group_size * 4).for_each(|_| self.environment.network.reset_random_connection())
            }
            Fault::HoldConnection => {
                let port = if is_variant { Port::Nvme } else { Port::Replication };
                (0..group_size * 2)
                    .for_each(|_| self.environment.network.hold_random_connection(port, duration));
            }
            Fault::SlowDisk => self.set_disk_delay(node, duration / 20..duration),
            Fault::KillController => self.kill_controller(controller),
            Fault::StartControllers => {
                (0..settings.controller_count).for_each(|index| self.start_controller(index))
            }
            Fault::StoreOutage => self.cut_off_store(controller, duration),
            Fault::RollBackDisk | Fault::EraseDisk | Fault::CorruptBlock | Fault::DamageFile
                if !self.allows_disk_faults => {}
            Fault::CopyDisk | Fault::RollBackDisk | Fault::EraseDisk
                if self.is_disk_lost(unreliable_node) => {}
            Fault::CopyDisk => self.copy_disk(unreliable_node),
            Fault::RollBackDisk | Fault::EraseDisk => {
                self.cut_power(unreliable_node);
                match fault {
                    Fault::EraseDisk => self.erase_disk(unreliable_node),
                    _ => self.roll_back_disk(unreliable_node),
                }
                if is_variant {
                    self.start_node(unreliable_node);
                }
            }
            Fault::FillDisk => {
                self.damage_disk(unreliable_node, |disk| disk.set_full(true));
                self.set_inventory_unwritable(unreliable_node, is_variant);
            }
            Fault::FailSync if is_variant => {
                self.damage_disk(unreliable_node, |disk| disk.set_fault_rule(fail_container_write))
            }
            Fault::FailSync => self.damage_disk(unreliable_node, |disk| disk.set_next_flush_failing(true)),
            // Most of a container is free or superseded, so a single bit seldom hits a block that is read.
            Fault::CorruptBlock => self.damage_disk(unreliable_node, |disk| {
                (0..4).for_each(|_| _ = disk.corrupt_random_bit("container"))
            }),
            Fault::DamageFile => {
                self.damage_random_file(unreliable_node);
                if is_variant {
                    self.start_node(unreliable_node);
                }
            }
            // After a store rollback the record may not list every replica.
            Fault::RecoverVolume if self.store_backup.is_some() || !self.allows_recovery => {}
            Fault::RecoverVolume => self.submit_lossless_recovery(),
            Fault::MoveVolume => self.submit_random_move(),
            Fault::DrainNodes => {
                _ = self.submit_drain(&[node, other_node][..1 + usize::from(group_size > 2)], is_variant)
            }
            Fault::UncordonNode => _ = self.submit_uncordon(&[node]),
            // A name may seem free after a rollback.
            Fault::CreateVolume if self.is_recovering_store => {}
            Fault::CreateVolume => {
                let volume = self.choose_temporary_volume();
                self.submit_create(volume, if is_variant { vec![host] } else { vec![0, 1] });
            }
            Fault::DeleteVolume => {
                let volume = self.choose_temporary_volume();
                self.submit_delete(volume);
            }
            Fault::AttachVolume => {
                let volume = self.choose_volume();
                self.submit_attach(volume, host);
            }
            Fault::DetachVolume => {
                let volume = self.choose_volume();
                self.submit_detach(volume, host, is_variant);
            }
        }
    }

    /// Sends SIGTERM, without the exit that follows.
    pub fn request_shutdown(&mut self, index: usize) {
        if let Some(node) = self.nodes.get_mut(&index) {
            node.request_shutdown(&mut self.environment);
        }
    }

    pub fn is_shutdown_permitted(&self, index: usize) -> bool {
        self.nodes.get(&index).is_some_and(|node| node.is_shutdown_permitted)
    }

    pub fn set_disk_delay(&mut self, index: usize, delay: Range<Duration>) {
        if let Some(node) = self.nodes.get_mut(&index) {
            node.disk_delay = delay;
        }
    }

    /// Keeps a controller from the store for `duration`.
    pub fn cut_off_store(&mut self, index: usize, duration: Duration) {
        if let Some(controller) = self.controllers.get_mut(&index) {
            controller.store_outage_end = self.environment.now + duration;
        }
    }

    /// Applies `damage` to the disk of a running node.
    pub fn damage_disk(&mut self, index: usize, damage: impl FnOnce(&voldrain_disk_io::MemoryDisk)) {
        if let Some(node) = self.nodes.get_mut(&index) {
            node.disk.is_damaged = true;
            damage(&node.disk.device);
        }
    }

    /// Writes back the log of a running node, and empties its caches.
    pub fn evict_caches(&mut self, index: usize) {
        self.nodes.get_mut(&index).expect("the node is running").write_checkpoint().evict_caches();
    }

    /// Writes back the log of a running node that has one replica, and empties its caches. Returns where it
    /// stores `block`.
    pub fn locate_block(&mut self, index: usize, block: u64) -> voldrain_engine::BlockLocation {
        let store = self.nodes.get_mut(&index).expect("the node is running").write_checkpoint();
        store.evict_caches();
        let [replica] = voldrain_storage::ReplicaStore::list_replicas(store)[..] else {
            panic!("node {index} does not have one replica")
        };
        store.locate_block(replica, block).expect("the block has data")
    }

    /// Ends every fault. Nodes whose disk failed, or that were told to shut down, are restarted.
    pub fn stop_faults(&mut self) {
        self.set_copies_dropped(false);
        tracing::info!(time = ?self.environment.now, "faults stop");
        let settings = self.environment.settings;
        self.heal_network();
        self.list_machines().into_iter().for_each(|machine| self.set_paused(machine, false));
        (0..settings.controller_count).for_each(|index| self.start_controller(index));
        for index in 0..settings.node_count {
            if self.nodes.get(&index).is_some_and(|node| node.disk.is_damaged || node.is_shutdown_requested) {
                self.kill_node(index);
            }
            if let Some(disk) = self.offline_disks.get(&index) {
                disk.device.set_full(false);
                disk.device.set_next_flush_failing(false);
                disk.device.clear_fault_rule();
            }
            self.set_inventory_unwritable(index, false);
            self.start_node(index);
            self.set_disk_hung(index, false);
            self.set_disk_delay(index, Duration::ZERO..settings.max_disk_delay);
        }
    }
}

fn fail_container_write(access: &voldrain_disk_io::Access) -> Option<voldrain_disk_io::Fault> {
    (access.kind == voldrain_disk_io::AccessKind::Write && access.path.starts_with("container"))
        .then_some(voldrain_disk_io::Fault::Fail)
}
