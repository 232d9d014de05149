//! Labels, drains, blockers and `ok-to-stop`.

use serde_json::json;
use tokio::io::AsyncReadExt;
use tokio::process::Child;
use tokio::time::timeout;
use voldrain_api::{ControllerStatus, DrainRequest};

use crate::harness::{HOST_NQN, TIMEOUT, Workspace, select_field, wait_for_outcome, wait_until};

/// Creates a cluster in which `node-0` holds the only replica of `pinned` and has nowhere to move it.
async fn create_blocked_cluster() -> Workspace {
    let workspace = Workspace::with_cluster("--nodes 2").await;
    workspace
        .run_ok(&format!("create volume pinned --size 1MiB --replica-nodes node-0 --host {HOST_NQN}"))
        .await;
    workspace.run_ok("cordon node-1 --label full").await;
    workspace
}

/// Returns once the command has announced that its label is committed.
async fn spawn_waiting_drain(workspace: &Workspace) -> Child {
    let mut drain = workspace.spawn("drain node-0 --label patch --retire");
    let mut announcement = [0; b"draining".len()];
    timeout(TIMEOUT, drain.stderr.as_mut().unwrap().read_exact(&mut announcement)).await.unwrap().unwrap();
    assert_eq!(&announcement, b"draining");
    drain
}

#[tokio::test]
async fn node_is_released_by_its_last_label() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.create_volumes(8).await;
    for command in [
        "cordon node-0 --label x",
        "drain node-0 --label y",
        "drain node-0 --label y",
        "drain node-0 --label z",
    ] {
        workspace.run_ok(command).await;
    }
    let node = workspace.get_node("node-0").await;
    assert_eq!((&node["cordon_labels"], &node["drain_labels"]), (&json!(["x"]), &json!(["y", "z"])));
    assert_eq!(node["target_count"], 0);
    for (label, expected_state) in
        [("y", "drained"), ("y", "drained"), ("z", "cordoned"), ("x", "schedulable")]
    {
        assert_eq!(
            workspace.get_json(&format!("uncordon node-0 --label {label}")).await[0]["state"],
            expected_state
        );
    }
}

#[tokio::test]
async fn patch_cycle_under_load_copies_data_only_to_the_restarted_node() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.create_volumes(12).await;
    let mut load = workspace.start_load().await;
    let drains = workspace.get_json("drain node-0 --label patch --retire").await;
    assert_eq!((&drains[0]["state"], &drains[0]["remaining_count"]), (&json!("retired"), &json!(0)));
    workspace.run_ok("ok-to-stop node-0").await;
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    load.wait_for_requests(300, TIMEOUT).await.unwrap();
    workspace.run_ok("cluster start --dir cluster node-0").await;
    let nodes = workspace.get_json("uncordon node-0 --label patch --wait").await;
    assert_eq!(nodes[0]["out_of_sync_replica_count"], 0);
    workspace.finish_load(load).await;
    let nodes = workspace.get_json("get nodes node-1 node-2 node-3").await;
    assert_eq!(select_field(&nodes, "catch_up_bytes"), json!([0, 0, 0]));
}

#[tokio::test]
async fn dry_run_lists_each_move_and_changes_nothing() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume a --size 1MiB --replica-nodes node-0,node-1 --target-node node-0").await;
    let plan = workspace.get_json("drain node-0 --label patch --retire --dry-run").await;
    assert_eq!(
        plan["moves"],
        json!([{"volume": "a", "from": "node-0", "to": "node-1", "needs_copy": false}])
    );
    assert_eq!(plan["delta_volumes"], json!(["a"]));
    let node = workspace.get_node("node-0").await;
    assert_eq!((&node["state"], &node["target_count"]), (&json!("schedulable"), &json!(1)));
}

#[tokio::test]
async fn blocked_drain_exits_with_3_names_the_volume_and_keeps_serving() {
    let workspace = create_blocked_cluster().await;
    let load = workspace.start_load().await;
    let plan =
        workspace.run("drain node-0 --label patch --dry-run -o json").await.expect_exit_code(3).parse_json();
    assert_eq!(select_field(&plan["blockers"], "volume"), json!(["pinned"]));

    let outcome = workspace.run("drain node-0 --label patch --timeout 1s -o json").await.expect_exit_code(3);
    let drains = outcome.parse_json();
    assert_eq!((&drains[0]["state"], &drains[0]["remaining_count"]), (&json!("draining"), &json!(1)));
    assert_eq!(select_field(&drains[0]["blockers"], "volume"), json!(["pinned"]));
    assert!(outcome.stderr.contains("blocked by volume pinned"), "{outcome:?}");
    assert_eq!(workspace.get_json("get drains").await, drains);
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn blocked_drain_finishes_by_itself_once_a_destination_exists() {
    let workspace = create_blocked_cluster().await;
    let load = workspace.start_load().await;
    workspace.run_ok("drain node-0 --label patch --no-wait").await;
    workspace.run_ok("uncordon node-1 --label full").await;
    wait_until("node-0 is drained", async || workspace.get_node("node-0").await["state"] == "drained").await;
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn waiting_drain_exits_with_3_when_its_label_is_removed() {
    let workspace = create_blocked_cluster().await;
    let drain = spawn_waiting_drain(&workspace).await;
    workspace.run_ok("uncordon node-0 --label patch").await;
    assert!(wait_for_outcome(drain).await.expect_exit_code(3).stderr.contains("cancelled"));
}

#[tokio::test]
async fn waiting_drain_outlasts_a_controller_restart() {
    let workspace = create_blocked_cluster().await;
    let drain = spawn_waiting_drain(&workspace).await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    // This fails only after the client's own retries, so the waiting command has seen errors too.
    workspace.run("status").await.expect_error("cannot reach");
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.run_ok("uncordon node-1 --label full").await;
    wait_for_outcome(drain).await.expect_exit_code(0);
}

#[tokio::test]
async fn waiting_drain_retires_a_node_that_restarted_meanwhile() {
    let workspace = create_blocked_cluster().await;
    let drain = spawn_waiting_drain(&workspace).await;
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    workspace.run_ok("uncordon node-1 --label full").await;
    wait_for_outcome(drain).await.expect_exit_code(0);
    assert_eq!(workspace.get_node("node-0").await["state"], "retired");
}

#[tokio::test]
async fn ok_to_stop_names_the_volumes_at_risk() {
    let workspace = Workspace::with_cluster("--nodes 5").await;
    workspace.run_ok("create volume exposed --size 1MiB --replica-nodes node-0,node-1,node-2").await;
    workspace.run_ok("create volume spread --size 1MiB --replica-nodes node-0,node-3,node-4").await;
    workspace.run_ok("wait").await;
    workspace.run_ok("ok-to-stop node-0").await;
    let answer =
        workspace.run("ok-to-stop node-0 node-1 node-2 -o json").await.expect_exit_code(3).parse_json();
    assert_eq!(select_field(&answer["at_risk"], "volume"), json!(["exposed"]));
}

#[tokio::test]
async fn rebalance_returns_targets_to_a_drained_node_without_copying() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(12).await;
    workspace.run_ok("drain node-0 --label patch").await;
    workspace.run_ok("uncordon node-0 --label patch").await;
    workspace.run_ok("rebalance").await;
    let nodes = workspace.get_json("get nodes").await;
    assert_eq!(select_field(&nodes, "target_count"), json!([4, 4, 4]));
    assert_eq!(select_field(&nodes, "catch_up_bytes"), json!([0, 0, 0]));
}

/// Each round retires one node, and kills the leader once a larger share of that drain is done.
async fn kill_leader_throughout_drains(cluster_options: &str) {
    const NODE_COUNT: u64 = 5;
    let workspace = Workspace::with_cluster(&format!("--nodes {NODE_COUNT} {cluster_options}")).await;
    workspace.create_volumes(100).await;
    let load = workspace.start_load().await;
    let cluster = workspace.open_cluster();
    let client = cluster.create_client().unwrap();
    for round in 0..NODE_COUNT {
        let node = format!("node-{round}");
        let statuses = client.get_statuses().await.into_iter();
        let leader: ControllerStatus =
            statuses.filter_map(|(_, status)| status.ok()).find(|status| status.is_leader).unwrap();
        let request =
            DrainRequest { nodes: vec![node.clone()], label: "patch".to_owned(), retire: true, reason: None };
        let initial_count = client.drain(&request).await.unwrap()[0].remaining_count;
        let threshold = initial_count * (NODE_COUNT - 1 - round) / (NODE_COUNT - 1);
        let start = std::time::Instant::now();
        // Polls without a pause, because the whole drain takes a few milliseconds.
        while round > 0 && client.get_drains(&request.nodes).await.unwrap()[0].remaining_count > threshold {
            assert!(start.elapsed() < TIMEOUT, "the drain of {node} makes no progress");
        }
        cluster.kill(&[&leader.name]).await.unwrap();
        cluster.start(&[&leader.name]).await.unwrap();

        assert_eq!(workspace.get_node(&node).await["drain_labels"], json!(["patch"]));
        wait_until("the node is retired", async || workspace.get_node(&node).await["state"] == "retired")
            .await;
        workspace.run_ok(&format!("uncordon {node} --label patch --wait")).await;
        workspace.run_ok("rebalance").await;
    }
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn drain_finishes_after_the_controller_is_killed_at_any_point() {
    kill_leader_throughout_drains("").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn drain_finishes_after_the_leader_is_killed_at_any_point_on_etcd() {
    kill_leader_throughout_drains("--store etcd --controllers 3").await;
}

#[tokio::test]
async fn label_keeps_its_owner_reason_and_time_until_it_is_removed() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("cordon node-0 --label firmware --reason 'ticket <42>'").await;
    let labels = workspace.get_node("node-0").await["labels"].take();
    assert_eq!(
        [&labels[0]["name"], &labels[0]["owner"], &labels[0]["reason"]],
        ["firmware", "local", "ticket <42>"]
    );
    assert!(labels[0]["created_at_ms"].as_u64().unwrap() > 0);
    workspace.run_ok("drain node-0 --label firmware").await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    assert_eq!(workspace.get_node("node-0").await["labels"], labels);
    assert!(workspace.run_ok("describe node node-0").await.stdout.contains("ticket <42>"));
    workspace.run("cordon node-1 --label firmware --reason ''").await.expect_error("the reason is empty");
    workspace.run_ok("uncordon node-0 --label firmware").await;
    workspace.run_ok("cordon node-0 --label firmware").await;
    assert_eq!(workspace.get_node("node-0").await["labels"][0]["reason"], json!(null));
}

#[tokio::test]
async fn failure_domain_selects_its_nodes_and_a_long_plan_is_summarized() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.create_volumes(400).await;
    let domain = workspace.get_node("node-1").await["failure_domain"].take();
    let selector = format!("--failure-domain {domain} --label patch");
    let table = workspace.run_ok(&format!("drain {selector} --dry-run")).await.stdout;
    assert!(table.lines().count() < 40 && table.contains("more, which `-o json` lists"), "{table}");
    let nodes = workspace.get_json(&format!("cordon node-0 {selector}")).await;
    assert_eq!(select_field(&nodes, "name"), json!(["node-0", "node-1"]));
    workspace.run("drain --failure-domain rack-x --label patch").await.expect_error("rack-x");
}
