//! Bad input gets one clear message and changes nothing.

use std::process::Stdio;

use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::{BINARY, TIMEOUT, Workspace, select_field, wait_for_outcome};

#[tokio::test]
async fn wrong_usage_exits_with_2_and_names_the_argument() {
    let workspace = Workspace::new().await;
    let cases = [
        ("create volume a --size 12parsecs", "--size"),
        ("drain node-0", "--label"),
        ("drain node-0 --label a --timeout soon", "--timeout"),
        ("get nodes --state asleep", "schedulable"),
        ("rollout run --label a --wave-size 0 --exec true", "--wave-size"),
        ("certificate issue --dir pki root/a", "admin/NAME"),
    ];
    for (arguments, fragment) in cases {
        let stderr = workspace.run(arguments).await.expect_exit_code(2).stderr;
        assert!(stderr.contains(fragment), "{arguments}: {stderr}");
    }
}

#[tokio::test]
async fn invalid_validity_neither_creates_nor_replaces_the_ca() {
    let workspace = Workspace::new().await;
    workspace.run("certificate issue --dir pki controller --valid-for 0s").await.expect_error("validity");
    assert!(!workspace.get_path("pki").exists());

    workspace.run_ok("certificate issue --dir pki controller").await;
    workspace.run_ok("certificate rotate-ca --dir pki prepare").await;
    let ca_certificate = workspace.read_file("pki/ca.crt");
    workspace.run("certificate rotate-ca --dir pki activate --valid-for 200y").await.expect_error("validity");
    assert_eq!(workspace.read_file("pki/ca.crt"), ca_certificate);
}

#[tokio::test]
async fn missing_configuration_file_is_named() {
    Workspace::new().await.run("get nodes").await.expect_error("cluster/config.toml");
}

#[tokio::test]
async fn unknown_configuration_key_is_named_with_its_line() {
    let workspace = Workspace::new().await;
    workspace.write_file("typo.toml", "\nendpoint = 'x'\n");
    workspace.run("--config typo.toml get nodes").await.expect_error("typo.toml:2: unknown field `endpoint`");
}

#[tokio::test]
async fn unreachable_controller_is_an_error_and_no_label_is_set() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    workspace.run("drain node-0 --label patch").await.expect_error("cannot reach");
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    assert_eq!(workspace.get_node("node-0").await["drain_labels"], json!([]));
}

#[tokio::test]
async fn wait_reports_an_unreachable_controller_and_continues() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    let mut command = workspace.spawn("wait node-0");
    let mut stderr_lines = BufReader::new(command.stderr.take().unwrap()).lines();
    let line = tokio::time::timeout(TIMEOUT, stderr_lines.next_line()).await.expect("wait printed nothing");
    let line = line.unwrap().unwrap();
    assert!(line.contains("cannot reach") && line.contains("retrying"), "{line}");
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    wait_for_outcome(command).await.expect_exit_code(0);
}

#[tokio::test]
async fn one_unknown_node_or_an_empty_label_refuses_the_whole_command() {
    let workspace = Workspace::with_cluster("--nodes 2").await;
    for verb in ["cordon", "drain", "uncordon", "rollout run --wave-size 1 --exec true"] {
        workspace.run(&format!("{verb} node-0 node-9 --label patch")).await.expect_error("node-9");
        workspace.run(&format!("{verb} node-0 --label ''")).await.expect_error("label");
    }
    workspace.run("ok-to-stop node-9").await.expect_error("node-9");
    assert_eq!(
        select_field(&workspace.get_json("get nodes").await, "state"),
        json!(["schedulable", "schedulable"])
    );
    assert_eq!(workspace.get_json("rollout status").await, json!([]));
}

#[tokio::test]
async fn volume_that_cannot_be_placed_is_not_created() {
    let workspace = Workspace::with_cluster("--nodes 3 --node-capacity 64MiB").await;
    let cases = [
        ("--size 0", "size"),
        ("--size 1000", "size"),
        ("--size 1GB", "GiB"),
        ("--size 128MiB", "capacity"),
        ("--size 128MiB --replica-nodes node-0", "node-0"),
        ("--size 1MiB --replicas 4", "4"),
        ("--size 1MiB --replica-nodes node-0,node-9", "node-9"),
        ("--size 1MiB --replica-nodes node-0,node-0", "node-0"),
        ("--size 1MiB --replica-nodes node-0,node-1 --target-node node-2", "node-2"),
        ("--size 1MiB --min-copies 4", "min_copies"),
        ("--size 1MiB --host not-an-nqn", "not-an-nqn"),
    ];
    for (options, fragment) in cases {
        workspace.run(&format!("create volume a {options}")).await.expect_error(fragment);
    }
    workspace.run("create volume 'a/../b' --size 1MiB").await.expect_error("name");
    assert_eq!(workspace.get_json("get volumes").await, json!([]));
}

#[tokio::test]
async fn one_invalid_entry_refuses_the_whole_manifest() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let cases = [
        ("{name: b, size: 1MiB, replica_nodes: [node-9]}", "node-9"),
        ("{name: b, size: large}", "line 3"),
        ("{name: b}", "size"),
        ("{name: a, size: 2MiB}", "volume a"),
    ];
    for (entry, fragment) in cases {
        workspace.write_file("volumes.yaml", format!("volumes:\n- {{name: a, size: 1MiB}}\n- {entry}\n"));
        workspace.run("apply -f volumes.yaml").await.expect_error(fragment);
    }
    assert_eq!(workspace.get_json("get volumes").await, json!([]));
}

#[tokio::test]
async fn manifest_whose_aliases_expand_beyond_the_limits_is_refused_within_1_gib_of_memory() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    let long_scalar = format!("[&a {}{}]", "x".repeat(500_000), ", *a".repeat(100_000));
    let long_list = format!("[{}]", "x,".repeat(250_000));
    let manifests = [
        format!("volumes: [{{name: a, size: 4KiB, hosts: {long_scalar}}}]"),
        format!("volumes: [&a {{name: a, size: 4KiB, hosts: {long_list}}}{}]", ", *a".repeat(100_000)),
        format!("volumes: [&a {{name: a, size: 4KiB, hosts: {long_list}}}{}]", ", {<<: *a}".repeat(50_000)),
    ];
    for manifest in manifests {
        workspace.write_file("volumes.yaml", manifest);
        let mut command = tokio::process::Command::new("sh");
        command.args([
            "-c",
            r#"ulimit -d 1048576 && exec "$0" --config cluster/config.toml apply -f volumes.yaml"#,
            BINARY,
        ]);
        command.current_dir(workspace.get_path("")).stdout(Stdio::piped()).stderr(Stdio::piped());
        wait_for_outcome(command.spawn().unwrap()).await.expect_error("with its aliases expanded");
    }
}

#[tokio::test]
async fn endless_input_file_is_refused() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    for arguments in [
        "apply -f /dev/zero",
        "host-secret set --host nqn.a --file /dev/zero",
        "--config /dev/zero get nodes",
        "node run --config-file /dev/zero",
    ] {
        workspace.run(arguments).await.expect_error("larger than the limit");
    }
}

#[tokio::test]
async fn invalid_nqn_leaves_no_generated_secret() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    workspace.run("host-secret set --host bad --file secret --generate").await.expect_error("NQN");
    assert!(!workspace.get_path("secret").exists());
}

#[tokio::test]
async fn mistyped_nqn_or_label_is_answered_with_what_remains() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    workspace.run_ok("create volume a --size 1MiB --replicas 1 --host nqn.right").await;
    let stderr = workspace.run_ok("detach a --host nqn.wrong --force").await.stderr;
    assert_eq!(stderr, "volume a stays attached to nqn.right\n");
    workspace.run_ok("cordon node-0 --label right").await;
    let stderr = workspace.run_ok("uncordon node-0 --label wrong").await.stderr;
    assert_eq!(stderr, "node-0 stays cordoned under the labels right\n");
}

#[tokio::test]
async fn unknown_volume_is_named() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    for arguments in ["get volumes", "describe volume", "verify", "move --to node-0", "grow --size 1MiB"] {
        workspace.run(&format!("{arguments} missing-volume")).await.expect_error("missing-volume");
    }
}
