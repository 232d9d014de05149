//! Dead, silent and restarted nodes. Durations are in simulated time.

use std::time::Duration;

use voldrain_client::Error;
use voldrain_types::PathState;

use crate::network::{Network, NodeMode, create_blocks};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn write_to_a_killed_node_is_retried_on_the_notice_of_the_new_target() {
    let mut network = Network::start();
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.stop_node(0, NodeMode::Stopped);
    network.cluster.fail_over(1, 1);
    network.exchange_messages();
    assert!(network.results[&tag].is_ok());
}

#[test]
fn silent_target_is_abandoned_shortly_after_another_path_turns_optimized() {
    let mut network = Network::start();
    network.modes[0] = NodeMode::Silent;
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.run_for(SECOND);
    assert_eq!(network.get_statistics().abandoned_association_count, 0);

    network.cluster.fail_over(1, 1);
    let delay = network.run_until(|network| network.results.contains_key(&tag));
    assert!(network.results[&tag].is_ok());
    assert!(delay <= Duration::from_millis(110), "{delay:?}");
    assert_eq!(network.get_path_nodes(1), [1, 2]);
}

/// Returns the time from a write to the silent node 0, whose volume fails over 100 ms later, until it succeeds.
fn measure_early_failover(network: &mut Network) -> Duration {
    network.modes[0] = NodeMode::Silent;
    let (start, tag) = (network.cluster.now, network.submit_write(1, 0, create_blocks(1, 4096)));
    network.run_for(Duration::from_millis(100));
    network.cluster.fail_over(1, 1);
    network.wait_for_result(tag).unwrap();
    network.cluster.now - start
}

#[test]
fn superseded_node_that_answers_nothing_is_abandoned_before_the_stall_timeout() {
    let latency = measure_early_failover(&mut Network::start());
    assert!((250..=260).contains(&latency.as_millis()), "{latency:?}");
}

#[test]
fn superseded_node_on_a_noisy_link_gets_the_whole_stall_timeout() {
    let mut network = Network::start();
    network.modes[0] = NodeMode::Silent;
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.run_for(Duration::from_millis(400));
    network.modes[0] = NodeMode::Running;
    network.wait_for_result(tag).unwrap();
    let latency = measure_early_failover(&mut network);
    assert!((750..=760).contains(&latency.as_millis()), "{latency:?}");
}

#[test]
fn idle_volume_stops_trusting_a_silent_optimized_path() {
    let mut network = Network::start();
    network.modes[0] = NodeMode::Silent;
    network.cluster.fail_over(1, 1);
    let tag = network.submit_write(1, 4096, create_blocks(1, 4096));
    network.run_for(SECOND);
    assert!(network.results[&tag].is_ok());
    assert_eq!(network.get_path_nodes(1), [1, 2]);
}

#[test]
fn node_that_returns_with_an_old_optimized_state_does_not_attract_requests() {
    let mut network = Network::start();
    network.modes[0] = NodeMode::Silent;
    network.cluster.fail_over(1, 1);
    network.run_for(SECOND);
    network.modes[0] = NodeMode::Running;
    network.run_until(|network| network.get_path_nodes(1) == [0, 1, 2]);

    network.write(1, 0, create_blocks(1, 4096)).unwrap();
    network.run_for(2 * SECOND);
    assert_eq!(network.cluster.request_count, 1);
    assert_eq!(network.get_statistics().abandoned_association_count, 1);
}

#[test]
fn write_held_on_a_silent_path_cannot_overwrite_newer_data_when_that_node_becomes_the_target() {
    let mut network = Network::start();
    network.modes[0] = NodeMode::Silent;
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.exchange_messages();
    network.cluster.fail_over(1, 1);
    network.wait_for_result(tag).unwrap();
    network.write(1, 0, create_blocks(2, 4096)).unwrap();

    network.cluster.switch_over(1, 0);
    network.modes[0] = NodeMode::Running;
    network.run_for(5 * SECOND);
    assert_eq!(network.read(1, 0, 4096).unwrap(), create_blocks(2, 4096));
}

#[test]
fn write_that_timed_out_cannot_land_after_a_later_write() {
    let mut network = Network::start();
    network.cluster.hold_requests(1);
    let start = network.cluster.now;
    assert_eq!(network.write(1, 0, create_blocks(1, 4096)), Err(Error::Timeout(30 * SECOND)));
    assert!((30 * SECOND..31 * SECOND).contains(&(network.cluster.now - start)));
    assert_eq!(network.get_statistics().abandoned_association_count, 1);

    let tag = network.submit_write(1, 0, create_blocks(2, 4096));
    network.run_for(SECOND);
    assert_eq!(network.cluster.get_held_request_count(1), 1, "the later write must wait for the first");
    network.cluster.release_requests(1);
    network.wait_for_result(tag).unwrap();
    assert_eq!(network.cluster.get_data(1)[..4096], create_blocks(2, 4096));
}

#[test]
fn request_that_timed_out_while_waiting_is_never_sent() {
    let mut network = Network::start();
    network.cluster.set_path_state(1, 0, PathState::Inaccessible);
    network.exchange_messages();
    assert!(matches!(network.write(1, 0, create_blocks(1, 4096)), Err(Error::Timeout(_))));
    network.cluster.fail_over(1, 1);
    network.run_for(SECOND);
    assert_eq!(network.cluster.request_count, 0);
}

#[test]
fn rebooted_node_is_reconnected_within_a_second_at_a_bounded_attempt_rate() {
    for mode in [NodeMode::Stopped, NodeMode::Silent] {
        let mut network = Network::start();
        for absence_ms in [20_000, 20_250, 20_500, 20_750] {
            let attempt_count = network.get_statistics().connection_attempt_count;
            network.stop_node(2, mode);
            network.run_for(Duration::from_millis(absence_ms));
            assert!(network.get_statistics().connection_attempt_count - attempt_count < 45);

            network.restart_node(2);
            let delay = network.run_until(|network| network.get_path_nodes(1) == [0, 1, 2]);
            assert!(delay <= Duration::from_millis(1030), "{mode:?}: {delay:?}");
        }
    }
}

/// Returns, for 20 outages of `node`, the time until the host first tries to reconnect.
fn measure_first_attempt_delays(node: usize) -> Vec<Duration> {
    let mut network = Network::start_with(|config, _| config.discovery_connection_count = 1);
    let measure_delay = |_| {
        network.run_for(3 * SECOND);
        network.stop_node(node, NodeMode::Stopped);
        network.restart_node(node);
        network.run_until(|network| network.get_path_nodes(1).len() == 2);
        network.run_until(|network| network.get_path_nodes(1).len() == 3)
    };
    (0..20).map(measure_delay).collect()
}

#[test]
fn reconnections_to_a_standby_node_are_spread_over_the_reconnect_interval() {
    let delays = measure_first_attempt_delays(2);
    assert!(delays.iter().any(|delay| *delay < SECOND / 4), "{delays:?}");
    assert!(delays.iter().any(|delay| *delay > SECOND * 3 / 4), "{delays:?}");
}

#[test]
fn lost_association_to_a_target_is_reconnected_at_once() {
    let delays = measure_first_attempt_delays(0);
    assert!(delays.iter().all(|delay| *delay <= Duration::from_millis(30)), "{delays:?}");
}

#[test]
fn stalled_request_exposes_a_node_that_restarted_without_closing_its_connections() {
    let mut network = Network::start_with(|config, _| config.keep_alive_interval = 3600 * SECOND);
    network.restart_node(1);
    network.cluster.switch_over(1, 1);
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    let delay = network.run_until(|network| network.results.contains_key(&tag));
    assert!(network.results[&tag].is_ok());
    assert!(delay <= Duration::from_millis(1100), "{delay:?}");
}

#[test]
fn keep_alive_preserves_idle_associations_and_detects_a_silent_node() {
    let mut network = Network::start();
    let attempt_count = network.get_statistics().connection_attempt_count;
    network.run_for(50 * SECOND);
    assert_eq!(network.get_statistics().connection_attempt_count, attempt_count);

    network.modes[2] = NodeMode::Silent;
    assert!(network.run_until(|network| network.get_path_nodes(1) == [0, 1]) <= 10 * SECOND);
}

#[test]
fn write_beyond_the_size_of_an_outdated_target_waits_for_it() {
    let mut network = Network::start();
    let size_bytes = 2 * voldrain_nvme_fixture::VOLUME_SIZE_BYTES;
    network.cluster.isolated_nodes.insert(0);
    network.cluster.grow_volume(1, size_bytes);
    network.run_for(SECOND);
    let tag = network.submit_write(1, size_bytes - 4096, create_blocks(1, 4096));
    network.run_for(SECOND);
    assert_eq!(network.results.get(&tag), None);
    network.cluster.isolated_nodes.clear();
    network.cluster.grow_volume(1, size_bytes);
    assert!(network.wait_for_result(tag).is_ok());
}

#[test]
fn path_stays_while_its_node_withholds_the_size() {
    let mut network = Network::start();
    network.cluster.grow_volume(1, 2 * voldrain_nvme_fixture::VOLUME_SIZE_BYTES);
    // The lease ends between the notice and the host's scan.
    let now = network.cluster.now;
    network.cluster.targets[1].renew_lease(now, None);
    network.cluster.targets[1].renew_lease(now + 60 * SECOND, None);
    let paths = network.get_path_nodes(1);
    network.run_for(SECOND);
    assert_eq!(network.get_path_nodes(1), paths);
}
