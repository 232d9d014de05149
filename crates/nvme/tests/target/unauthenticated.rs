//! The memory that peers without a secret can make a node keep.

use bytes::Buf;
use voldrain_nvme::codec::*;
use voldrain_nvme::server::{ConnectionKey, MAX_UNAUTHENTICATED_REPLY_BYTES};

use crate::fixture::*;

fn request_discovery_log(fixture: &mut Fixture, key: ConnectionKey, length: u32) {
    let operation = Operation::GetLogPage {
        log_id: log_id::DISCOVERY,
        retain_event: false,
        offset: 0,
        length: length.into(),
    };
    fixture.send_command(key, operation, DataTransfer::Transport(length), &[]);
}

#[test]
fn unread_discovery_logs_of_all_connections_are_limited_together() {
    for (length, request_count) in [(1 << 20, 4), (1024, 1000)] {
        let (mut fixture, working) = Fixture::new_serving();
        let reader = fixture.connect_admin(HOST_NQN, DISCOVERY_NQN);
        let keys = Vec::from_iter(
            (0..20).map(|index| fixture.connect_admin(&format!("nqn.test:unknown-{index}"), DISCOVERY_NQN)),
        );
        for &key in &keys {
            fixture.is_reading = false;
            (0..request_count).for_each(|_| request_discovery_log(&mut fixture, key, length));
            let get_unsent_bytes = |key: &ConnectionKey| {
                fixture.target.get_transmit_queue(*key).map_or(0, |queue| queue.remaining())
            };
            let unsent_bytes: usize = keys.iter().map(get_unsent_bytes).sum();
            assert!(unsent_bytes <= MAX_UNAUTHENTICATED_REPLY_BYTES, "{unsent_bytes} bytes are unsent");
            fixture.is_reading = true;
            fixture.fetch_log(reader, log_id::DISCOVERY);
        }
        assert!(!fixture.is_closed(working.admin) && !fixture.is_closed(working.io));
    }
}

#[test]
fn peer_that_reads_its_discovery_logs_stays_connected() {
    let mut fixture = Fixture::new();
    let key = fixture.connect_admin("nqn.test:unknown", DISCOVERY_NQN);
    for _ in 0..3 * (MAX_UNAUTHENTICATED_REPLY_BYTES >> 20) {
        request_discovery_log(&mut fixture, key, 1 << 20);
    }
    assert!(!fixture.is_closed(key));
}
