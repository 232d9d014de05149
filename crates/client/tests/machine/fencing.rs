//! What keeps a write or a whole host from returning after its time.

use std::time::Duration;

use voldrain_client::Error;
use voldrain_types::{HostAdmission, is_process_id};

use crate::network::*;

#[test]
fn write_that_reaches_its_node_after_the_timeout_is_not_executed() {
    let mut network = Network::start_with(|config, _| config.io_timeout = Duration::from_secs(2));
    network.modes[0] = NodeMode::Silent;
    assert!(matches!(network.write(1, 0, create_blocks(1, 4096)), Err(Error::Timeout(_))));
    // The node reads the write before it learns that the connection is closed.
    network.modes[0] = NodeMode::Running;
    network.exchange_messages();
    assert!(network.cluster.get_data(1)[..4096] == [0; 4096], "the write has landed after its timeout");
    network.write(1, 0, create_blocks(2, 4096)).unwrap();
}

#[test]
fn write_is_repeated_if_an_old_reading_of_the_clock_made_its_deadline_too_early() {
    let mut network = Network::start_with(|config, _| {
        (config.io_timeout, config.keep_alive_interval) =
            (Duration::from_secs(2), Duration::from_secs(86_400));
    });
    // The allowance for drift since the last Keep Alive then exceeds `io_timeout`.
    network.cluster.now += Duration::from_secs(3000);
    network.write(1, 0, create_blocks(1, 4096)).unwrap();
    assert_eq!(network.get_statistics().retry_count, 1);
}

#[test]
fn host_says_that_it_was_admitted_before_only_to_the_subsystem_that_did() {
    let has_candidate = |network: &Network| !network.cluster.host_status.candidates.is_empty();
    let mut network = Network::start_with(|_, cluster| cluster.set_admission(HostAdmission::Nobody));
    network.run_until(has_candidate);
    let id = network.cluster.host_status.candidates[0].id;
    assert!(is_process_id(&id) && network.cluster.host_status.returning_candidates.is_empty());

    network.cluster.set_admission(HostAdmission::Any);
    network.run_until(|network| network.get_path_nodes(1) == [0, 1, 2]);
    network.cluster.set_admission(HostAdmission::Nobody);
    network.run_until(has_candidate);
    assert_eq!(network.cluster.host_status.returning_candidates, [id]);

    let former_host = network.cluster.host_status.host;
    network.cluster.reattach_to_recreated_host(1);
    network.run_until(|network| has_candidate(network) && network.cluster.host_status.host != former_host);
    assert!(network.cluster.host_status.returning_candidates.is_empty());
}
