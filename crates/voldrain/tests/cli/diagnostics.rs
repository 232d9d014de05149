//! What events, errors, warnings and logs tell an operator.

use serde_json::{Value, json};

use crate::harness::{Workspace, select_field, wait_until};

#[tokio::test]
async fn switchover_event_has_its_pause_also_after_a_restart() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume db --size 1MiB --target-node node-0").await;
    workspace.run_ok("drain node-0 --label kernel-patch").await;
    let events = workspace.get_json("get events --kind switchover").await;
    let expected_pause_us = workspace.get_json("status").await["switchover_pauses"]["sum_us"].take();
    assert!(expected_pause_us.as_u64().unwrap() > 0);
    assert_eq!(select_field(&events, "pause_us"), json!([expected_pause_us]));
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    assert_eq!(workspace.get_json("get events --kind switchover").await, events);
}

#[tokio::test]
async fn since_takes_a_time_or_a_duration() {
    let workspace = Workspace::with_cluster("--nodes 2").await;
    workspace.run_ok("cordon node-0 --label first").await;
    workspace.run_ok("cordon node-1 --label second").await;
    let events = workspace.get_json("get events --kind cordon --since 1h").await;
    assert_eq!(select_field(&events, "node"), json!(["node-0", "node-1"]));
    let last_time =
        std::time::UNIX_EPOCH + std::time::Duration::from_millis(events[1]["time_ms"].as_u64().unwrap());
    let since = humantime::format_rfc3339_millis(last_time);
    assert_eq!(
        workspace.get_json(&format!("get events --kind cordon --since {since}")).await,
        json!([events[1]])
    );
    workspace.run("get events --since yesterday").await.expect_exit_code(2);
}

#[tokio::test]
async fn errors_are_json_if_the_output_is() {
    let workspace = Workspace::with_cluster("--nodes 2").await;
    workspace.run_ok("create volume db --size 1MiB --replicas 2").await;
    for (arguments, kind, exit_code, cause) in [
        ("get volumes missing -o json", "not-found", 1, "missing"),
        ("get volumes \u{9b}2J -o json", "not-found", 1, "2J"),
        ("--output=json status --config missing.toml", "failed", 1, "missing.toml"),
        ("create volume other -ojson", "usage", 2, "--size"),
        ("ok-to-stop node-0 node-1 --output json", "incomplete", 3, "not safe"),
    ] {
        let outcome = workspace.run(arguments).await.expect_exit_code(exit_code);
        let line: Value =
            serde_json::from_str(outcome.stderr.lines().last().unwrap()).expect(&outcome.stderr);
        assert_eq!((&line["error"]["kind"], &line["error"]["exit_code"]), (&json!(kind), &json!(exit_code)));
        assert!(line["error"]["message"].as_str().unwrap().contains(cause), "{line}");
    }
    assert!(workspace.run_ok("status -o json --help").await.stdout.contains("Usage"));
}

#[tokio::test]
async fn status_names_a_failed_rollout_and_an_offline_node() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.run("rollout run --label kernel --wave-size 1 --exec false node-1").await.expect_exit_code(1);
    workspace.run_ok("cluster kill --dir cluster node-2").await;
    wait_until("node-2 is named", async || {
        workspace.run_ok("status").await.stdout.contains("node node-2 is offline")
    })
    .await;
    let warnings = workspace.get_json("status").await["warnings"].to_string();
    assert!(warnings.contains("rollout kernel has failed") && warnings.contains("node-1"), "{warnings}");
}

#[tokio::test]
async fn node_logs_that_a_standby_is_not_the_leader() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls --store etcd --controllers 2").await;
    let leader = workspace.get_json("status").await["leader"].take();
    workspace.run_ok(&format!("cluster kill --dir cluster {}", leader.as_str().unwrap())).await;
    let log_path = workspace.open_cluster().get_daemon("node-0").unwrap().get_log_path();
    let read_log = || std::fs::read_to_string(&log_path).unwrap();
    wait_until("the node logs the cause", async || read_log().contains("it is not the leader")).await;
    assert!(!read_log().contains("handshake eof"), "{}", read_log());
}
