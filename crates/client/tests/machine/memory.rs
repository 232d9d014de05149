//! The heap of a host and of targets that never restart does not follow their history.

use std::time::Duration;

use voldrain_types::PathState;

use crate::network::{Network, NodeMode, create_blocks};

/// Restarts node 0, and moves volume 1 and one of its replicas between the other nodes.
fn run_maintenance_round(network: &mut Network, round: usize) {
    let node = 1 + round % 2;
    network.cluster.set_path_state(1, node, PathState::NonOptimized);
    network.exchange_messages();
    network.cluster.switch_over(1, node);
    network.stop_node(0, NodeMode::Running);
    let replica_nodes = [0, 1, 2, 3 + round % 2];
    network.cluster.set_replicas(1, &replica_nodes);
    network.run_until(|network| network.get_path_nodes(1) == replica_nodes);
    network.write(1, 0, create_blocks(1, 4096)).unwrap();

    // The host abandons its associations with the target, whose process continues.
    network.modes[node] = NodeMode::Silent;
    network.run_until(|network| !network.get_path_nodes(1).contains(&node));
    network.modes[node] = NodeMode::Running;
    network.run_for(Duration::from_secs(2));
}

#[test]
fn reconnections_moves_and_namespace_changes_retain_no_memory() {
    const ROUND_COUNT: usize = 1000;
    let mut network = Network::start_with(|config, _| {
        config.keep_alive_interval = Duration::from_millis(100);
        config.admin_timeout = Duration::from_millis(100);
    });
    let mut measure_growth_bytes = || {
        let run_rounds = || (0..ROUND_COUNT).for_each(|round| run_maintenance_round(&mut network, round));
        allocation_counter::measure(run_rounds).bytes_current
    };
    // The first rounds size the buffers and tables.
    measure_growth_bytes();
    let growth_bytes = measure_growth_bytes();
    assert!(growth_bytes < 8 * ROUND_COUNT as i64, "{growth_bytes} bytes in {ROUND_COUNT} rounds");
}
