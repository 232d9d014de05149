//! Steps shared by the scripted scenarios.

use std::time::Duration;

use voldrain_api::{NodeState, Role};
use voldrain_engine::FileLocation;
use voldrain_history::Operation;
use voldrain_replication::Safeguard;
use voldrain_sim::{Failure, Settings, VolumeShape, World};

const SEED_COUNT: u64 = 20;
pub const BLOCK_COUNT: u64 = 32;
pub const CORRUPT_BLOCK: u64 = 1;

pub type Outcome = Result<(), Failure>;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn create_settings(seed: u64) -> Settings {
    Settings {
        rebuilds_store: false,
        allows_demotion: false,
        seed,
        node_count: 6,
        failure_domain_count: 6,
        shard_count: 1,
        additional_disk_count: 0,
        controller_count: 1,
        host_count: 2,
        volume_count: 0,
        max_network_delay: Duration::from_millis(1),
        max_disk_delay: Duration::from_millis(2),
        max_store_delay: Duration::from_millis(10),
        max_request_interval: Duration::from_millis(20),
        window_entry_count: 512,
        min_window_bytes: None,
        rebuild_after: seconds(1800),
        snapshot_interval: None,
        removed_safeguard: None,
        removed_rollback_safeguard: None,
    }
}

pub fn create_shape(replica_nodes: &[usize]) -> VolumeShape {
    VolumeShape {
        replica_count: replica_nodes.len() as u8,
        min_copies: None,
        logical_block_size: 4096,
        hosts: vec![0, 1],
        replica_nodes: replica_nodes.to_vec(),
    }
}

/// Starts one volume on nodes 0, 1 and 2, with its target on node 0 and block 0 written.
pub fn start_world(settings: Settings) -> Result<World, Failure> {
    voldrain_sim::init_logging();
    let mut world = World::new(settings);
    world.create_volumes(&[create_shape(&[0, 1, 2])])?;
    world.run_for(seconds(1))?;
    write_block(&mut world, 0)?;
    Ok(world)
}

/// Runs `script` on several seeds, and then requires the cluster to heal with all its data.
pub fn check_script(script: impl Fn(&mut World) -> Outcome) {
    for seed in 0..SEED_COUNT {
        run_script(create_settings(seed), &script).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

pub fn run_script(settings: Settings, script: impl Fn(&mut World) -> Outcome) -> Outcome {
    let mut world = start_world(settings)?;
    script(&mut world)?;
    world.check_recovery()
}

/// Requires `script` to pass, and to give a wrong result once `safeguard` is removed.
pub fn check_counterexample(safeguard: Safeguard, script: impl Fn(&mut World) -> Outcome) {
    check_script(&script);
    let is_exposed = (0..SEED_COUNT).any(|seed| {
        let settings = Settings { removed_safeguard: Some(safeguard), ..create_settings(seed) };
        run_script(settings, &script).is_err_and(|failure| failure.is_safety_violation)
    });
    assert!(is_exposed, "the script passes without {safeguard:?}");
}

fn run_request(world: &mut World, host: usize, operation: Operation) -> Outcome {
    let other_count = world.count_requests_in_flight(host);
    world.submit_request(host, 0, operation, 0);
    world.run_until(seconds(10), |world| {
        (world.count_requests_in_flight(host) > other_count)
            .then(|| format!("{operation:?} of host {host} is in flight"))
    })
}

pub fn write_block(world: &mut World, host: usize) -> Outcome {
    run_request(world, host, Operation::Write)
}

pub fn read_block(world: &mut World, host: usize) -> Outcome {
    run_request(world, host, Operation::Read)
}

/// Requires a request not to complete for 8 s.
pub fn check_stall(world: &mut World, host: usize, operation: Operation) -> Outcome {
    let other_count = world.count_requests_in_flight(host);
    world.submit_request(host, 0, operation, 0);
    world.run_for(seconds(8))?;
    assert_eq!(world.count_requests_in_flight(host), other_count + 1, "{operation:?} completed");
    Ok(())
}

pub fn retire_node(world: &mut World, node: usize) -> Outcome {
    world.drain(&[node], true)?;
    world.wait_for_node_state(&[node], NodeState::Retired)
}

pub fn wait_for_role(world: &mut World, node: usize, role: Role) -> Outcome {
    let name = format!("node-{node}");
    world.wait_for_volume(|volume| {
        volume.replicas.iter().any(|replica| replica.node == name && replica.role == role)
    })
}

pub fn wait_for_failover(world: &mut World) -> Outcome {
    world.wait_for_volume(|volume| volume.target_node != "node-0" && volume.ready)
}

/// Returns the node of the required delta replica.
pub fn find_delta_node(world: &World) -> usize {
    let delta = world.get_volume(0).unwrap().replicas.into_iter().find(|replica| replica.role == Role::Delta);
    delta.unwrap().node.trim_start_matches("node-").parse().unwrap()
}

pub fn write_blocks(world: &mut World, blocks: std::ops::Range<u64>) -> Outcome {
    blocks.into_iter().try_for_each(|block| {
        world.submit_request(0, 0, Operation::Write, block);
        world.wait_for_idle_hosts()
    })
}

pub fn read_blocks(world: &mut World) -> Outcome {
    (0..BLOCK_COUNT).for_each(|block| world.submit_request(0, 0, Operation::Read, block));
    world.wait_for_idle_hosts()
}

pub fn corrupt_block(world: &mut World, node: usize) {
    let location = world.locate_block(node, CORRUPT_BLOCK).data;
    corrupt_page(world, node, &location);
}

/// Inverts more bits than the store can correct.
pub fn corrupt_page(world: &mut World, node: usize, location: &FileLocation) {
    world.damage_disk(node, |disk| {
        (0..8).for_each(|index| disk.corrupt_bit(&location.file_name, location.offset + index, 0))
    });
}
