//! Short seeded runs of the check.

use std::path::Path;
use std::process::Command;

/// Runs one cluster with `arguments`. Asserts that it has no violation, and that each of `count_names` is above zero.
fn assert_run_passes(arguments: &[&str], count_names: &[&str]) {
    let audit_binary = Path::new(env!("CARGO_BIN_EXE_voldrain-audit"));
    let output_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let output = Command::new(if rustix::process::geteuid().is_root() { "env" } else { "sudo" })
        .arg(audit_binary)
        .args(["run", "--clusters=1", "--output-dir"])
        .arg(output_directory.path())
        .arg(audit_binary.with_file_name("voldrain"))
        .args(arguments)
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}{stderr}\nlogs are in {:?}", output_directory.keep());
    let report: serde_json::Value = serde_json::from_str(&stdout).unwrap();
    for name in count_names {
        assert!(report["counts"][name].as_u64() > Some(0), "no {name} in {report}");
    }
}

#[test]
#[ignore = "needs root or sudo, etcd, nftables, libfaketime, and the voldrain executable built beside the check"]
fn promises_hold_under_seeded_faults() {
    assert_run_passes(
        &["--seed=1", "--duration=30s"],
        &["interface_scenarios", "faults", "reads", "writes", "label_checks", "replica_comparisons"],
    );
}

#[test]
#[ignore = "needs root or sudo, nftables, and the voldrain executable built beside the check"]
fn unresolved_start_stays_retired_until_its_release() {
    assert_run_passes(
        &[
            "--seed=1",
            "--duration=0s",
            "--faults=kill-controller",
            "--procedures=second-runner",
            "--move-bandwidth=64MiB",
        ],
        &["procedures.SecondRunner", "rollouts"],
    );
}

#[test]
#[ignore = "needs root or sudo, nftables, and the voldrain executable built beside the check"]
fn store_restore_beside_old_nodes_loses_no_write() {
    assert_run_passes(
        &[
            "--seed=3",
            "--duration=0s",
            "--faults=kill-controller",
            "--procedures=store-restore",
            "--move-bandwidth=64MiB",
        ],
        &["restores.OldNodesReturnFirst"],
    );
}

#[test]
#[ignore = "needs root or sudo, nftables, strace, and the voldrain executable built beside the check"]
fn crash_beside_a_lagging_replica_loses_no_write() {
    assert_run_passes(
        &[
            "--seed=1",
            "--duration=0s",
            "--procedures=lagging-replica,inherited-lag",
            "--only-procedures",
            "--move-bandwidth=64MiB",
        ],
        &["lagging_replicas", "inherited_lags"],
    );
}

#[test]
#[ignore = "needs root or sudo, nftables, and the voldrain executable built beside the check"]
fn deltas_and_fills_survive_faults_with_the_default_settings() {
    assert_run_passes(
        &[
            "--seed=3",
            "--duration=0s",
            "--faults=kill-controller",
            "--procedures=loss-beside-delta,clones-and-reverts",
            "--only-procedures",
            "--move-bandwidth=64MiB",
        ],
        &["losses_beside_delta", "reverts", "snapshots.checked_blocks"],
    );
}
