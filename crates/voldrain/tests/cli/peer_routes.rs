//! `voldrain peer-routes` against the kernel's routing table, in network namespaces of its own.

use crate::harness::run_in_network_namespace;

#[test]
#[ignore = "needs iproute2, perl and user namespaces"]
fn routes_follow_the_peers_and_the_routing_table_and_are_removed() {
    run_in_network_namespace(include_str!("peer_routes.sh"), &[]);
}
