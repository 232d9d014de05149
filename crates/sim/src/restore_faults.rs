//! Faults while a volume serves during its restore, which lasts only milliseconds in the other scenarios.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use voldrain_api::NodeState;

use crate::process::get_node_name;
use crate::scenario::{lose_disk_amid_faults, start_loaded_world};
use crate::{Coverage, Failure, Settings, World};

const FAULT_COUNT: usize = 15;

/// Crashes the last full replica of a volume in mid wave, and applies random faults while only fetches reach their
/// sources. Odd seeds also lose the disk of one member for good.
pub fn run_restore_faults(settings: Settings) -> Result<Coverage, Failure> {
    let (node_count, max_request_interval) = (settings.node_count + 2, Duration::from_millis(200));
    let mut world = start_loaded_world(Settings { node_count, max_request_interval, ..settings })?;
    let mut members = world.list_member_nodes();
    members.shuffle(&mut world.environment.random);
    let (last_node, wave) = (members[0], &members[1..]);
    // The replicas of the wave may miss different writes.
    for &index in wave {
        world.run_for(Duration::from_secs(1))?;
        world.drain(&[index], true)?;
        world.wait_for_node_state(&[index], NodeState::Retired)?;
        world.cut_power(index);
    }
    world.run_for(Duration::from_secs(3))?;
    world.cut_power(last_node);
    world.set_copies_dropped(true);
    wave.iter().for_each(|index| world.start_node(*index));
    world.uncordon(wave)?;
    let duration = Duration::from_millis(world.environment.random.random_range(0..6000));
    world.run_for(duration)?;
    let unreliable_node =
        *world.list_member_nodes().choose(&mut world.environment.random).expect("a volume has members");
    if settings.seed % 2 == 1 {
        lose_disk_amid_faults(&mut world, unreliable_node, 0)?;
    } else {
        world.inject_faults(FAULT_COUNT, unreliable_node)?;
        world.check_recovery()?;
    }
    Ok(world.get_coverage())
}

impl World {
    /// Makes the network drop the requests that fill gaps, apart from the fetches of reads, until the faults stop.
    pub fn set_copies_dropped(&mut self, drops_copies: bool) {
        self.environment.network.drops_copies = drops_copies;
    }

    /// Returns the nodes with a member of the first volume.
    pub(crate) fn list_member_nodes(&self) -> Vec<usize> {
        let replicas = self.get_volume(0).expect("the volume exists").replicas;
        let is_member = |index: &usize| replicas.iter().any(|replica| replica.node == get_node_name(*index));
        Vec::from_iter((0..self.environment.settings.node_count).filter(is_member))
    }
}
