//! A cluster and the client library behind a limit on packets, in a network namespace of their own.

use crate::harness::run_in_network_namespace;

#[test]
#[ignore = "needs iproute2, curl and user namespaces"]
fn every_node_holds_sends_behind_a_packet_limit_and_every_request_is_answered() {
    let directory = tempfile::tempdir().unwrap();
    run_in_network_namespace(include_str!("packet_limit.sh"), &[directory.path()]);
}
