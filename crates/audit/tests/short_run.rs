//! A short seeded run of the whole check.

use std::path::Path;
use std::process::Command;

#[test]
#[ignore = "needs root or sudo, etcd, nftables, libfaketime, and the voldrain executable built beside the check"]
fn promises_hold_under_seeded_faults() {
    let audit_binary = Path::new(env!("CARGO_BIN_EXE_voldrain-audit"));
    let output_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let output = Command::new(if rustix::process::geteuid().is_root() { "env" } else { "sudo" })
        .arg(audit_binary)
        .args(["run", "--clusters=1", "--seed=1", "--duration=30s", "--output-dir"])
        .arg(output_directory.path())
        .arg(audit_binary.with_file_name("voldrain"))
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}{stderr}\nlogs are in {:?}", output_directory.keep());
    let report: serde_json::Value = serde_json::from_str(&stdout).unwrap();
    for name in ["interface_scenarios", "faults", "reads", "writes", "label_checks", "replica_comparisons"] {
        assert!(report["counts"][name].as_u64() > Some(0), "no {name} in {report}");
    }
}
