//! Replica moves and changes of the replica count, amid faults and drains.

use rand::Rng;
use rand::seq::IndexedRandom;
use voldrain_api as api;
use voldrain_reconciler::Command;

use crate::scenario::start_loaded_world;
use crate::{Coverage, Failure, Settings, World};

const ROUND_COUNT: usize = 3;
const CHANGES_PER_ROUND: usize = 4;
const FAULTS_PER_CHANGE: usize = 3;

/// Returns the coverage, and how many replicas were on another node after a round.
pub fn run_replica_moves(settings: Settings) -> Result<(Coverage, usize), Failure> {
    let mut world = start_loaded_world(settings)?;
    let unreliable_node = world.environment.random.random_range(0..settings.node_count);
    let mut moved_count = 0;
    for _ in 0..ROUND_COUNT {
        world.set_loading(true);
        let mut sources = Vec::new();
        for _ in 0..CHANGES_PER_ROUND {
            for volume in world.list_volumes() {
                sources.extend(world.submit_replica_change(&volume).map(|source| (volume.uuid, source)));
            }
            world.inject_faults(FAULTS_PER_CHANGE, unreliable_node)?;
        }
        world.check_recovery()?;
        for volume in world.list_volumes() {
            let has_left = |source: &String| volume.replicas.iter().all(|replica| replica.node != *source);
            moved_count +=
                usize::from(sources.iter().any(|(uuid, source)| *uuid == volume.uuid && has_left(source)));
        }
    }
    Ok((world.get_coverage(), moved_count))
}

impl World {
    /// Stops the balancing, the repair of placements and the scheduled verification.
    pub fn pause_background_work(&mut self) -> Result<(), Failure> {
        let request = || Command::SetBackground(api::BackgroundRequest { paused: true });
        self.run_command(|world| world.submit_command(request())).map(drop)
    }

    /// Returns the source, if the change is a move.
    fn submit_replica_change(&mut self, volume: &api::Volume) -> Option<String> {
        let (random, name) = (&mut self.environment.random, volume.name.clone());
        if random.random_bool(0.2) {
            let request =
                api::SetVolumeRequest { replicas: Some(random.random_range(2..=3)), ..Default::default() };
            self.submit_command(Command::SetVolume { volume: name, request });
            return None;
        }
        let from = volume.replicas.choose(random)?.node.clone();
        let request = api::MoveReplicaRequest { from: from.clone(), to: None };
        self.submit_command(Command::MoveReplica { volume: name, request }).map(|_| from)
    }
}
