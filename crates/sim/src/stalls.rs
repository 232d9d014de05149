//! Brief stalls of nodes, disks and links, with crashes, moves and changes of leader while a member is demoted.

use std::time::Duration;

use rand::Rng;

use crate::network::Port;
use crate::scenario::start_loaded_world;
use crate::{Coverage, Failure, Machine, Settings, World};

const ROUND_COUNT: usize = 24;

/// Runs with demotion under a load at which most stalls meet a write, and requires every volume to heal.
pub fn run_stalls(settings: Settings) -> Result<Coverage, Failure> {
    let mut world = start_loaded_world(Settings {
        allows_demotion: true,
        controller_count: 2,
        node_count: settings.node_count.min(5),
        volume_count: settings.volume_count.min(2),
        max_request_interval: Duration::from_millis(50),
        max_disk_delay: settings.max_disk_delay.min(Duration::from_millis(5)),
        ..settings
    })?;
    let unreliable_node = world.environment.random.random_range(0..world.environment.settings.node_count);
    for _ in 0..ROUND_COUNT {
        world.run_stall(unreliable_node)?;
    }
    world.check_recovery()?;
    Ok(world.get_coverage())
}

impl World {
    /// Runs for up to `max_ms`, and usually far less.
    fn run_briefly(&mut self, max_ms: u64) -> Result<(), Failure> {
        let fraction: f64 = self.environment.random.random();
        self.run_for(Duration::from_millis(max_ms).mul_f64(fraction * fraction))
    }

    fn run_stall(&mut self, unreliable_node: usize) -> Result<(), Failure> {
        let target_node =
            self.get_volume(0).and_then(|volume| volume.target_node.strip_prefix("node-")?.parse().ok());
        let (node_count, random) = (self.environment.settings.node_count, &mut self.environment.random);
        let [node, other_node] = [(); 2].map(|()| random.random_range(0..node_count));
        let target = target_node.unwrap_or(other_node);
        let (stall_kind, event_kind, controller) =
            (random.random_range(0..4), random.random_range(0..12), random.random_range(0..2));
        tracing::info!(time = ?self.environment.now, node, other_node, target, stall_kind, event_kind, controller, "stall");
        match stall_kind {
            0 => self.set_machine_stalled(node, true),
            1 => self.set_disk_hung(node, true),
            2 => self.block_traffic(Machine::Node(target), Machine::Node(node)),
            _ => (0..8).for_each(|_| {
                self.environment.network.hold_random_connection(Port::Replication, Duration::from_millis(200))
            }),
        }
        self.run_briefly(300)?;
        match event_kind {
            0 => self.cut_power(target),
            1 => self.cut_power(other_node),
            2 => self.kill_controller(controller),
            // The leader is deposed, and goes on answering.
            3 => self.cut_off_store(controller, Duration::from_secs(5)),
            4 => self.submit_random_move(),
            5 => _ = self.submit_drain(&[other_node], true),
            6 => self.reset_connections(Machine::Node(target)),
            7 => self.set_disk_hung(other_node, true),
            8 => self.block_traffic(Machine::Controller(controller), Machine::Node(target)),
            9 => self.inject_faults(2, unreliable_node)?,
            _ => {}
        }
        self.run_briefly(1500)?;
        if self.environment.random.random_bool(0.2) {
            self.cut_power(target);
            self.run_briefly(1500)?;
        }
        self.set_machine_stalled(node, false);
        self.stop_faults();
        self.submit_uncordon(&Vec::from_iter(0..node_count));
        self.run_briefly(3000)
    }
}
