//! Data transfer, authentication, errors and fairness on a healthy cluster.

use std::time::Duration;

use voldrain_client::machine::{HostMachine, Operation};
use voldrain_client::{Endpoint, Error, HostConfig, HostSecret};
use voldrain_nvme::auth::Secret;
use voldrain_nvme_fixture::{HOST_NQN, VOLUME_SIZE_BYTES};
use voldrain_types::HostError;

use crate::network::{Network, create_blocks};

#[test]
fn data_round_trips_in_capsule_and_by_r2t_with_every_digest_setting() {
    for (has_header_digest, has_data_digest) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut network = Network::start_with(|config, _| {
            (config.has_header_digest, config.has_data_digest) = (has_header_digest, has_data_digest);
        });
        for (value, length_bytes) in [(1, 4096), (2, 32 << 10), (3, 36 << 10), (4, 68 << 10), (5, 1 << 20)] {
            let data = create_blocks(value, length_bytes);
            network.write(1, 8192, data.clone()).unwrap();
            assert_eq!(network.cluster.get_data(1)[8192..][..length_bytes], data);
            assert_eq!(network.read(1, 8192, length_bytes as u64).unwrap(), data);
        }
        assert_eq!(network.get_statistics().retry_count, 0);
    }
}

#[test]
fn corrupted_response_is_read_again_when_digests_are_on() {
    let mut network =
        Network::start_with(|config, _| (config.has_header_digest, config.has_data_digest) = (true, true));
    network.write(1, 0, create_blocks(1, 4096)).unwrap();
    for _ in 0..50 {
        network.should_corrupt_response = true;
        assert_eq!(network.read(1, 0, 4096).unwrap(), create_blocks(1, 4096));
    }
    assert!(network.get_statistics().retry_count >= 50);
}

#[test]
fn zeroing_and_deallocation_address_512_byte_blocks() {
    let mut network = Network::start_with(|_, cluster| cluster.add_volume(2, &[1], 512));
    let mut expected = create_blocks(1, 2560).to_vec();
    network.write(2, 512, expected.clone().into()).unwrap();
    for operation in [
        Operation::WriteZeroes { offset_bytes: 1024, length_bytes: 512 },
        Operation::Deallocate { offset_bytes: 2048, length_bytes: 512 },
    ] {
        expected[operation.get_offset_bytes() as usize - 512..][..512].fill(0);
        let tag = network.submit(2, operation);
        network.wait_for_result(tag).unwrap();
    }
    assert_eq!(network.cluster.get_data(2)[512..][..2560], expected);
}

#[test]
fn invalid_ranges_are_refused_without_being_sent() {
    let mut network = Network::start();
    assert!(matches!(network.read(1, 512, 4096), Err(Error::Misaligned { block_size: 4096, .. })));
    assert!(matches!(network.read(1, VOLUME_SIZE_BYTES, 4096), Err(Error::OutOfRange { .. })));
    assert!(matches!(network.read(1, u64::MAX - 4095, 8192), Err(Error::OutOfRange { .. })));
    assert!(matches!(network.read(1, 0, 0), Err(Error::InvalidLength { .. })));
    assert!(matches!(network.read(1, 0, 2 << 20), Err(Error::InvalidLength { .. })));
    assert_eq!(network.cluster.request_count, 0);
}

#[test]
fn grown_volume_accepts_writes_in_its_new_range() {
    let mut network = Network::start();
    network.cluster.grow_volume(1, 2 * VOLUME_SIZE_BYTES);
    network.exchange_messages();
    assert_eq!(network.volumes[&1].1.size_bytes, 2 * VOLUME_SIZE_BYTES);
    network.write(1, VOLUME_SIZE_BYTES, create_blocks(1, 4096)).unwrap();
}

#[test]
fn media_error_is_reported_without_a_retry() {
    let mut network = Network::start();
    network.cluster.failing_volumes.insert(1, HostError::UnrecoverableRead);
    assert_eq!(network.read(1, 0, 4096), Err(Error::Status(0x281)));
    assert_eq!(network.cluster.request_count, 1);
}

#[test]
fn host_with_the_right_secret_authenticates() {
    let secret = Secret::from_key([1; 32]).to_text();
    let mut network = Network::start_with(|config, cluster| {
        cluster.set_secret(&secret);
        config.secret = Some(HostSecret(secret.clone()));
    });
    network.write(1, 0, create_blocks(1, 4096)).unwrap();
}

#[test]
fn host_with_a_wrong_or_missing_secret_gets_no_volume_and_names_the_cause() {
    let wrong_secret = HostSecret(Secret::from_key([2; 32]).to_text());
    for (secret, expected_cause) in
        [(Some(wrong_secret), "secret does not match"), (None, "no secret is configured")]
    {
        let network = Network::start_with(|config, cluster| {
            cluster.set_secret(&Secret::from_key([1; 32]).to_text());
            config.secret = secret;
        });
        let status = network.host.get_status();
        assert_eq!(status.volumes, []);
        assert!(status.last_error.as_ref().unwrap().contains(expected_cause), "{status:?}");
    }
}

#[test]
fn invalid_configuration_names_the_field() {
    let describe_error = |change: fn(&mut HostConfig)| {
        let mut config = HostConfig::new(HOST_NQN, vec![Endpoint::default()]);
        change(&mut config);
        HostMachine::new(config, 0, Duration::ZERO).err().unwrap().to_string()
    };
    assert!(describe_error(|config| config.host_nqn = "n".repeat(224)).contains("host_nqn"));
    assert!(describe_error(|config| config.discovery_endpoints.clear()).contains("discovery_endpoints"));
    assert!(
        describe_error(|config| config.keep_alive_interval = Duration::ZERO).contains("keep_alive_interval")
    );
    assert!(describe_error(|config| config.queue_depth = 1024).contains("queue_depth"));
    assert!(describe_error(|config| config.secret = Some(HostSecret("x".into()))).contains("DHHC-1"));
}

#[test]
fn small_write_overtakes_a_backlog_of_large_writes() {
    let mut network = Network::start();
    let large_tags: Vec<_> =
        (0..200).map(|_| network.submit_write(1, 1 << 20, create_blocks(1, 1 << 20))).collect();
    network.io_send_budget_bytes = 100_000;
    network.exchange_messages();
    let small_tag = network.submit_write(1, 0, create_blocks(2, 4096));
    network.io_send_budget_bytes = 256 << 10;
    network.exchange_messages();
    assert_eq!(network.results.keys().collect::<Vec<_>>(), [&small_tag]);

    network.io_send_budget_bytes = usize::MAX;
    for tag in large_tags {
        network.wait_for_result(tag).unwrap();
    }
}

#[test]
fn stalled_volume_leaves_queue_slots_for_another_volume() {
    let mut network = Network::start_with(|_, cluster| cluster.add_volume(2, &[0, 1, 2], 4096));
    network.cluster.hold_requests(1);
    let stalled_tags: Vec<_> = (0..500).map(|_| network.submit_write(1, 0, create_blocks(1, 4096))).collect();
    let tag = network.submit_write(2, 0, create_blocks(2, 4096));
    network.exchange_messages();
    assert_eq!(network.results.keys().collect::<Vec<_>>(), [&tag]);

    network.cluster.release_requests(1);
    network.exchange_messages();
    assert!(stalled_tags.iter().all(|tag| network.results[tag].is_ok()));
}

#[test]
fn read_is_sent_although_slow_writes_of_its_volume_wait_for_the_queue() {
    for length_bytes in [4096, 1 << 20] {
        let mut network = Network::start();
        network.cluster.hold_requests(1);
        let data = create_blocks(1, length_bytes);
        (0..200).for_each(|_| _ = network.submit_write(1, 0, data.clone()));
        network.exchange_messages();
        let write_count = network.cluster.get_held_request_count(1);
        network.submit(1, Operation::Read { offset_bytes: 0, length_bytes: length_bytes as u64 });
        network.exchange_messages();
        assert_eq!(network.cluster.get_held_request_count(1), write_count + 1, "the read waits in the host");
    }
}

#[test]
fn write_that_continues_a_completed_one_overtakes_the_waiting_writes() {
    let (mut network, data) = (Network::start(), create_blocks(1, 4096));
    network.cluster.hold_requests(1);
    network.submit_write(1, 0, data.clone());
    (0..400).for_each(|_| _ = network.submit_write(1, 10 * 4096, data.clone()));
    network.exchange_messages();
    network.cluster.release_requests(1);
    network.cluster.hold_requests(1);
    network.exchange_messages();
    let write_count = network.cluster.get_held_request_count(1);
    for (offset_bytes, expected_count) in [(5 * 4096, write_count), (4096, write_count + 1)] {
        network.submit_write(1, offset_bytes, data.clone());
        network.exchange_messages();
        assert_eq!(network.cluster.get_held_request_count(1), expected_count);
    }
}

#[test]
fn requests_beyond_the_limit_are_refused_at_once() {
    let mut network = Network::start();
    network.cluster.hold_requests(1);
    for _ in 0..1 << 16 {
        network.submit(1, Operation::Read { offset_bytes: 0, length_bytes: 4096 });
    }
    assert_eq!(network.read(1, 0, 4096), Err(Error::Overloaded(1 << 16)));
    assert_eq!(network.results.len(), 0);
}
