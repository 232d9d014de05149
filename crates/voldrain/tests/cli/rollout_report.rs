//! `rollout report` on real processes.

use std::time::Duration;

use serde_json::{Value, json};
use voldrain_api::Volume;

use crate::activity::start_writers;
use crate::harness::{HOST_NQN, Workspace, select_field, wait_for_outcome, wait_until};

const RESTART: &str =
    "voldrain cluster stop --dir cluster {node} && voldrain cluster start --dir cluster {node}";

fn list_items(array: &Value) -> &Vec<Value> {
    array.as_array().unwrap()
}

async fn kill_leader(workspace: &Workspace) {
    let leader = workspace.get_json("status").await["leader"].take();
    workspace.run_ok(&format!("cluster kill --dir cluster {}", leader.as_str().unwrap())).await;
}

#[tokio::test]
async fn report_has_every_move_although_the_leader_changes() {
    let workspace = Workspace::with_cluster("--nodes 5 --store etcd --controllers 3").await;
    workspace.create_volumes(30).await;
    let load = workspace.start_load().await;
    let runner = workspace
        .spawn(&format!("rollout run --label kernel --wave-size 1 --settle-time 0s --exec '{RESTART}'"));
    wait_until("the second wave starts", async || {
        let outcome = workspace.run("rollout status --label kernel -o json").await;
        outcome.exit_code == Some(0) && outcome.parse_json()["wave"].as_u64().unwrap() >= 2
    })
    .await;
    kill_leader(&workspace).await;
    wait_for_outcome(runner).await.expect_exit_code(0);
    let report = workspace.get_json("rollout report --label kernel").await;
    workspace.finish_load(load).await;

    assert_eq!((&report["is_final"], list_items(&report["volumes"]).len()), (&json!(true), 30));
    let events = workspace.get_json("get events").await;
    let period = &report["periods"];
    let (start_ms, end_ms) =
        (period[0]["started_at_ms"].as_u64(), list_items(period).last().unwrap()["ended_at_ms"].as_u64());
    for volume in list_items(&report["volumes"]) {
        let expected_moves = list_items(&events).iter().filter(|event| {
            event["volume"] == volume["name"]
                && (event["kind"] == "switchover" || event["kind"] == "failover")
                && (start_ms..=end_ms).contains(&event["time_ms"].as_u64())
        });
        assert_eq!(list_items(&volume["moves"]).len(), expected_moves.clone().count(), "{volume}");
        for (actual, event) in list_items(&volume["moves"]).iter().zip(expected_moves) {
            assert_eq!(actual["from"], event["node"], "{volume}");
            assert!(
                actual["is_failover"] == true || actual["pause_us"] == event["pause_us"],
                "{actual} {event}"
            );
            assert!(actual["pause_us"].as_u64() <= volume["longest_wait_us"].as_u64(), "{volume}");
        }
        assert!(
            volume["longest_wait_us"].as_u64() > Some(0)
                && volume["reduced_redundancy_ms"].as_u64() > Some(0),
            "{volume}"
        );
    }
    assert_eq!(
        (&report["totals"]["moved_volume_count"], list_items(&report["nodes"]).len()),
        (&json!(30), 5)
    );
    for node in list_items(&report["nodes"]) {
        let phases = select_field(&node["phases"], "phase");
        assert_eq!(list_items(&phases).iter().filter(|phase| *phase == "executing").count(), 1, "{node}");
        assert_eq!(list_items(&phases).last(), Some(&json!("done")), "{node}");
    }
    let first_event = &report["events"][0];
    assert!(
        first_event["actor"] == "local" && first_event["message"].to_string().contains("started"),
        "{first_event}"
    );

    kill_leader(&workspace).await;
    assert_eq!(workspace.get_json("rollout report --label kernel").await, report);
}

#[tokio::test]
async fn formats_describe_an_aborted_rollout() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.create_volumes(12).await;
    workspace.run("rollout run --label kernel --wave-size 1 --exec false node-0").await.expect_exit_code(1);
    assert!(
        workspace
            .run_ok("rollout report --label kernel")
            .await
            .stdout
            .contains("failed (the report is not final)")
    );
    workspace.run_ok("rollout abort --label kernel").await;

    let summary = workspace.run_ok("rollout report --label kernel").await.stdout;
    assert!(
        ["the command failed on node-0", "0 of 1", "the move from node-0"]
            .iter()
            .all(|text| summary.contains(text)),
        "{summary}"
    );
    assert!(!summary.contains("not final") && !summary.contains("starts the command"), "{summary}");
    assert!(
        summary.lines().any(|line| line.starts_with("Command:") && line.ends_with(" false")),
        "{summary}"
    );
    let csv = workspace.run_ok("rollout report --label kernel --format csv").await.stdout;
    assert!(csv.starts_with("volume,longest_wait_us,") && csv.lines().count() == 13, "{csv}");
    let report = workspace.get_json("rollout report --label kernel --search VOLUME-10").await;
    assert_eq!(
        (select_field(&report["volumes"], "name"), &report["totals"]["volume_count"]),
        (json!(["volume-10"]), &json!(12))
    );
    workspace.run("rollout report --label other").await.expect_error("not found");
}

#[tokio::test]
async fn wait_in_the_socket_of_a_frozen_target_is_reported() {
    const FREEZE_TIME: Duration = Duration::from_millis(400);
    let workspace = Workspace::with_cluster("--nodes 2").await;
    let placement = "--size 1MiB --replica-nodes node-1";
    workspace.run_ok(&format!("create volume db {placement} --host {HOST_NQN}")).await;
    workspace.run_ok(&format!("create volume idle {placement}")).await;
    let volumes: Vec<Volume> = serde_json::from_value(workspace.get_json("get volumes db").await).unwrap();
    // So few requests that none is in progress when the node stops.
    let _writers = start_writers(&volumes, Duration::from_millis(200)).await;
    let cluster = workspace.open_cluster();
    let request = json!({"label": "kernel", "wave_size": 1, "nodes": ["node-0"]});
    cluster.create_client().unwrap().start_rollout(&serde_json::from_value(request).unwrap()).await.unwrap();
    let get_volumes = async || workspace.get_json("rollout report --label kernel").await["volumes"].take();
    wait_until("the report has a request", async || get_volumes().await[0]["longest_wait_us"].is_u64()).await;
    cluster.freeze(&["node-1"]).unwrap();
    tokio::time::sleep(FREEZE_TIME).await;
    cluster.thaw(&["node-1"]).unwrap();
    // A shard notices a pause only from its next timer on.
    let min_wait_us = (FREEZE_TIME - Duration::from_millis(50)).as_micros() as u64;
    wait_until("the report has the wait", async || {
        get_volumes().await[0]["longest_wait_us"].as_u64() >= Some(min_wait_us)
    })
    .await;
    let volumes = get_volumes().await;
    assert!(volumes[0]["longest_wait_detail"].to_string().contains("node-1"), "{volumes}");
    assert_eq!((&volumes[1]["name"], &volumes[1]["longest_wait_us"]), (&json!("idle"), &Value::Null));
}
