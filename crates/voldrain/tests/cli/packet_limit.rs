//! A cluster and the client library behind a limit on packets, in a network namespace of their own.

use std::process::Command;

#[test]
#[ignore = "needs iproute2, curl and user namespaces"]
fn every_node_holds_sends_behind_a_packet_limit_and_every_request_is_answered() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--net",
        "bash",
        "-euo",
        "pipefail",
        "-xc",
        include_str!("packet_limit.sh"),
    ]);
    let output =
        command.args(["bash", env!("CARGO_BIN_EXE_voldrain")]).arg(directory.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
