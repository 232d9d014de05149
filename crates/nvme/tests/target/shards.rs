//! Every shard knows every host, but only one of them speaks for it.

use voldrain_nvme::codec::*;
use voldrain_nvme::server::CONFLICT_LIFETIME;
use voldrain_types::control::HostEntry;

use crate::fixture::*;

const SHARD_COUNT: u16 = 4;

/// Returns each shard's target, and whether it owns `HOST`.
fn iter_shards(host: HostEntry) -> impl Iterator<Item = (Fixture, bool)> {
    (0..SHARD_COUNT).map(move |index| {
        let mut fixture = Fixture::new_shard(index, SHARD_COUNT);
        fixture.apply_snapshot(host.clone());
        (fixture, index == HOST.get_shard_index(SHARD_COUNT))
    })
}

#[test]
fn only_the_shard_of_a_host_answers_a_probe() {
    for (mut fixture, is_owner) in iter_shards(HostEntry { probe_number: Some(1), ..create_host(HOST) }) {
        fixture.advance_time(CONFLICT_LIFETIME);
        fixture.apply_snapshot(create_host(HOST));
        fixture.process();
        assert_eq!(!fixture.events.is_empty(), is_owner, "{:?}", fixture.events);
    }
}

#[test]
fn only_the_shard_of_a_host_reports_its_evicted_path() {
    for (mut fixture, is_owner) in iter_shards(HostEntry { is_path_evicted: true, ..create_host(HOST) }) {
        fixture.advance_time(2 * CONFLICT_LIFETIME);
        fixture.process();
        assert_eq!(fixture.get_host_status().contested_path.is_some(), is_owner);
    }
}

#[test]
fn second_connect_on_a_refused_connection_succeeds_only_on_the_shard_of_its_host() {
    for (mut fixture, is_owner) in iter_shards(create_host(HOST)) {
        let key = fixture.open_queue("nqn.test:unknown", SUBSYSTEM_NQN, 0);
        assert_eq!(fixture.receive_completion(key).status, Status::CONNECT_INVALID_HOST);
        let connect = Operation::Connect {
            queue_id: 0,
            queue_size: 32,
            disable_flow_control: false,
            keep_alive_timeout_ms: 0,
        };
        let data = ConnectData {
            host_nqn: HOST_NQN.into(),
            subsystem_nqn: SUBSYSTEM_NQN.into(),
            ..Default::default()
        };
        fixture.send_capsule(key, connect, &data.encode());
        let expected = if is_owner { Status::SUCCESS } else { Status::CONNECT_INVALID_HOST };
        assert_eq!(fixture.receive_completion(key).status, expected);
    }
}

#[test]
fn every_shard_serves_the_discovery_log_of_a_host() {
    for (mut fixture, _) in iter_shards(create_host(HOST)) {
        let key = fixture.connect_admin(HOST_NQN, DISCOVERY_NQN);
        assert_eq!(
            DiscoveryLog::decode(&fixture.fetch_log(key, log_id::DISCOVERY)).unwrap().entries.len(),
            1
        );
    }
}
