//! Faults within the milliseconds in which one replica catches up, which evenly spread faults seldom hit.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use voldrain_storage::ReplicaStore;

use crate::Machine::Node;
use crate::network::Port;
use crate::process::get_node_name;
use crate::scenario::start_loaded_world;
use crate::{Coverage, Failure, Settings, World};

/// The rounds of random steps. One with delayed copies follows them.
const ROUND_COUNT: usize = 3;
const STEPS_PER_ROUND: usize = 16;
const SCAN_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Step {
    BlockSource,
    UnblockSource,
    SwitchSource,
    HoldConnections,
    RestartDestination,
    DamageDisks,
}

const WEIGHTS: [(Step, u32); 6] = [
    (Step::SwitchSource, 6),
    (Step::BlockSource, 3),
    (Step::UnblockSource, 4),
    (Step::HoldConnections, 2),
    (Step::RestartDestination, 1),
    (Step::DamageDisks, 3),
];

/// Even seeds corrupt the destination's map leaves. Odd seeds roll back all of its sources, which loses writes.
pub fn run_catch_up_faults(settings: Settings) -> Result<Coverage, Failure> {
    let max_request_interval = Duration::from_millis(100);
    let mut world = start_loaded_world(Settings { volume_count: 1, max_request_interval, ..settings })?;
    if settings.seed % 2 == 1 {
        world.allow_data_loss();
    }
    for round in 0..=ROUND_COUNT {
        world.set_loading(true);
        world.run_for(Duration::from_secs(1))?;
        let mut members = world.list_member_nodes();
        members.shuffle(&mut world.environment.random);
        let (destination, sources) = (members[0], &members[1..]);
        world.kill_node(destination);
        world.run_for(Duration::from_secs(2))?;
        sources.iter().for_each(|index| world.copy_disk(*index));
        match round {
            ROUND_COUNT => world.overtake_copies(destination, sources)?,
            _ => world.disturb_catch_up(destination, sources)?,
        }
        // Later writes would replace a wrong block before it is compared.
        world.set_loading(false);
        if world.environment.monitor.allows_data_loss {
            world.kill_node(destination);
            for &index in sources {
                world.cut_power(index);
                world.roll_back_disk(index);
            }
        }
        world.finish_recovery()?;
        world.overwrite_destroyed_blocks()?;
        world.check_recovery()?;
        if settings.snapshot_interval.is_some() && !world.environment.monitor.allows_data_loss {
            world.wait_for_intact_snapshots()?;
        }
    }
    Ok(world.get_coverage())
}

impl World {
    /// Makes targets send no lineage to the members that catch up, like those of release 0.2.0.
    pub fn set_lineages_omitted(&mut self, omits_lineages: bool) {
        self.environment.omits_lineages = omits_lineages;
    }

    fn disturb_catch_up(&mut self, destination: usize, sources: &[usize]) -> Result<(), Failure> {
        self.block_traffic(Node(sources[0]), Node(destination));
        self.start_node(destination);
        let allows_loss = self.environment.monitor.allows_data_loss;
        for _ in 0..self.environment.random.random_range(2..=STEPS_PER_ROUND) {
            let random = &mut self.environment.random;
            let (step, _) =
                *WEIGHTS.choose_weighted(random, |(_, weight)| *weight).expect("a weight is positive");
            let source = *sources.choose(random).expect("a volume has two replicas");
            let delay = Duration::from_millis(400).mul_f64(random.random::<f64>().powi(2));
            tracing::info!(time = ?self.environment.now, ?step, destination, source);
            match step {
                Step::BlockSource => self.block_traffic(Node(source), Node(destination)),
                Step::UnblockSource => self.unblock_traffic(Node(source), Node(destination)),
                Step::SwitchSource => {
                    sources.iter().for_each(|index| self.block_traffic(Node(*index), Node(destination)));
                    self.unblock_traffic(Node(source), Node(destination));
                }
                Step::HoldConnections => (0..4).for_each(|_| {
                    self.environment.network.hold_random_connection(Port::Replication, delay * 4)
                }),
                Step::RestartDestination => {
                    self.kill_node(destination);
                    self.start_node(destination);
                }
                Step::DamageDisks if allows_loss => sources.iter().for_each(|index| self.copy_disk(*index)),
                Step::DamageDisks => self.corrupt_leaves(destination),
            }
            self.run_for(delay)?;
        }
        Ok(())
    }

    /// Delays the copies, so that live writes overtake them. Random steps seldom do that and then damage a disk in time.
    fn overtake_copies(&mut self, destination: usize, sources: &[usize]) -> Result<(), Failure> {
        self.environment.network.scan_delay = SCAN_DELAY;
        self.start_node(destination);
        let delay = SCAN_DELAY.mul_f64(self.environment.random.random_range(0.0..1.0));
        if self.environment.monitor.allows_data_loss {
            self.run_for(delay)?;
            sources.iter().for_each(|index| self.copy_disk(*index));
            let target = self.get_volume(0).expect("the volume exists").target_node;
            for &index in sources.iter().filter(|index| get_node_name(**index) == target) {
                self.block_traffic(Node(index), Node(destination));
            }
            self.run_for(3 * SCAN_DELAY)?;
        } else {
            // A source omits the blocks that are overwritten before its scan.
            self.set_loading(false);
            self.run_for(SCAN_DELAY + delay)?;
            for depth in [1, 0] {
                (0..self.hosts.len()).for_each(|host| self.set_deep_writes(host, &[0], depth, 4));
                self.run_for(SCAN_DELAY / 5)?;
            }
            self.corrupt_leaves(destination);
            self.environment.network.scan_delay = Duration::ZERO;
            // The next checkpoint repairs all blocks of the leaf, and with them a wrong one.
            self.wait_for_healthy_volumes()?;
            self.compare_replica_contents()?;
        }
        self.environment.network.scan_delay = Duration::ZERO;
        Ok(())
    }

    /// Writes back the node's log, and then corrupts the first leaf of each of its replicas.
    fn corrupt_leaves(&mut self, index: usize) {
        let Some(node) = self.nodes.get_mut(&index) else { return };
        let device = node.disk.device.clone();
        let store = node.write_checkpoint();
        store.evict_caches();
        for replica in store.list_replicas() {
            if let Some(leaf) = (0..8).find_map(|block| Some(store.locate_block(replica, block)?.leaf)) {
                let offset = leaf.offset + self.environment.random.random_range(0..4000);
                (offset..offset + 8).for_each(|offset| device.corrupt_bit(&leaf.file_name, offset, 0));
            }
        }
        self.wake_machine(Node(index));
    }
}
