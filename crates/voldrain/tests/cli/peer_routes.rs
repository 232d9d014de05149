//! `voldrain peer-routes` against the kernel's routing table, in network namespaces of its own.

use std::process::Command;

#[test]
#[ignore = "needs iproute2, perl and user namespaces"]
fn routes_follow_the_peers_and_the_routing_table_and_are_removed() {
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--net",
        "bash",
        "-euo",
        "pipefail",
        "-xc",
        include_str!("peer_routes.sh"),
    ]);
    let output = command.args(["bash", env!("CARGO_BIN_EXE_voldrain")]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
