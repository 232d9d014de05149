//! Planned moves. `exchange_messages` lets no time pass, so these retries depend on no timer.

use std::time::Duration;

use voldrain_types::{HostError, PathState, VolumeId};

use crate::network::{Network, create_blocks};

#[test]
fn writes_in_flight_follow_a_prepared_switchover_without_a_timer() {
    let mut network = Network::start();
    network.cluster.set_path_state(1, 1, PathState::NonOptimized);
    network.exchange_messages();
    assert!(network.cluster.targets[1].is_volume_prepared(VolumeId(1)));

    let small_tag = network.submit_write(1, 0, create_blocks(1, 4096));
    let large_tag = network.submit_write(1, 1 << 20, create_blocks(2, 1 << 20));
    network.cluster.set_path_state(1, 0, PathState::Inaccessible);
    network.exchange_messages();
    assert_eq!(network.results.len(), 0);

    network.cluster.fail_over(1, 1);
    network.exchange_messages();
    assert!(network.results[&small_tag].is_ok() && network.results[&large_tag].is_ok());
    assert_eq!(network.cluster.get_data(1)[1 << 20..2 << 20], create_blocks(2, 1 << 20));
}

#[test]
fn request_without_a_usable_path_waits_quietly_and_is_sent_on_the_notice() {
    let mut network = Network::start();
    network.cluster.set_path_state(1, 0, PathState::Inaccessible);
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.get_statistics().retry_count, 1);

    network.cluster.fail_over(1, 2);
    network.exchange_messages();
    assert!(network.results[&tag].is_ok());
}

#[test]
fn thousand_switchovers_open_no_connection() {
    let mut network = Network::start();
    let attempt_count = network.get_statistics().connection_attempt_count;
    for index in 1..=1000 {
        network.cluster.set_path_state(1, index % 3, PathState::NonOptimized);
        network.exchange_messages();
        let tag = network.submit_write(1, 0, create_blocks(index as u8, 4096));
        network.cluster.switch_over(1, index % 3);
        network.exchange_messages();
        assert!(network.results[&tag].is_ok());
        network.run_for(Duration::from_millis(10));
    }
    assert_eq!(network.get_statistics().connection_attempt_count, attempt_count);
}

#[test]
fn old_target_that_answers_slowly_keeps_its_association() {
    let mut network = Network::start();
    network.cluster.hold_requests(1);
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.exchange_messages();
    network.cluster.switch_over(1, 1);
    network.run_for(Duration::from_millis(600));
    network.cluster.release_requests(1);
    network.wait_for_result(tag).unwrap();
    network.run_for(Duration::from_secs(2));
    assert_eq!(network.get_statistics().abandoned_association_count, 0);
}

#[test]
fn slow_command_of_another_volume_does_not_make_a_switchover_suspect() {
    let mut network = Network::start_with(|_, cluster| cluster.add_volume(2, &[0, 1, 2], 4096));
    network.cluster.hold_requests(2);
    network.submit_write(2, 0, create_blocks(1, 4096));
    network.exchange_messages();
    network.cluster.switch_over(1, 1);
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.get_statistics().abandoned_association_count, 0);
}

#[test]
fn host_that_was_not_scheduled_reads_its_responses_before_it_judges_a_node() {
    let mut network = Network::start();
    network.cluster.hold_requests(1);
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.exchange_messages();
    network.cluster.switch_over(1, 1);
    network.exchange_messages();

    network.cluster.now += Duration::from_secs(1);
    network.host.handle_timeout(network.cluster.now);
    network.cluster.release_requests(1);
    network.wait_for_result(tag).unwrap();
    assert_eq!(network.get_statistics().abandoned_association_count, 0);
}

#[test]
fn path_error_that_the_log_contradicts_causes_no_hot_loop() {
    let mut network = Network::start();
    network.cluster.failing_volumes.insert(1, HostError::Inaccessible);
    let tag = network.submit_write(1, 0, create_blocks(1, 4096));
    network.run_for(Duration::from_secs(2));
    assert!((10..40).contains(&network.cluster.request_count), "{} attempts", network.cluster.request_count);

    network.cluster.failing_volumes.clear();
    network.wait_for_result(tag).unwrap();
}
