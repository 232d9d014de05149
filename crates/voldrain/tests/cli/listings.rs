//! `get`, `describe` and `completions`.

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::{TIMEOUT, Workspace, select_field};

#[tokio::test]
async fn filters_select_rows() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume db --size 1MiB --replica-nodes node-0,node-1 --target-node node-0").await;
    workspace
        .run_ok("create volume queue --size 1MiB --replica-nodes node-1,node-2 --target-node node-1")
        .await;
    workspace.run_ok("cordon node-2 --label disk").await;
    let cases = [
        ("volumes --node node-1", json!(["db", "queue"])),
        ("volumes --target-node node-1", json!(["queue"])),
        ("volumes --search ueu", json!(["queue"])),
        ("volumes --health unavailable", json!([])),
        ("nodes --state cordoned", json!(["node-2"])),
        ("nodes --label disk", json!(["node-2"])),
        ("nodes node-1 node-0", json!(["node-1", "node-0"])),
    ];
    for (arguments, expected) in cases {
        assert_eq!(
            select_field(&workspace.get_json(&format!("get {arguments}")).await, "name"),
            expected,
            "{arguments}"
        );
    }
    assert_eq!(select_field(&workspace.get_json("get events db --last 1").await, "volume"), json!(["db"]));
}

#[tokio::test]
async fn watch_prints_the_listing_and_then_only_changes() {
    let workspace = Workspace::with_cluster("--nodes 2").await;
    let mut watcher = workspace.spawn("get nodes --watch -o json");
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut read_names = async || {
        let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
        select_field(&serde_json::from_str::<Value>(&line).unwrap(), "name")
    };
    assert_eq!(read_names().await, json!(["node-0", "node-1"]));
    workspace.run_ok("cordon node-1 --label disk").await;
    assert_eq!(read_names().await, json!(["node-1"]));
}

#[tokio::test]
async fn describe_says_why_a_target_moved() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume db --size 1MiB --target-node node-0").await;
    workspace.run_ok("drain node-0 --label kernel-patch").await;
    let volume = workspace.run_ok("describe volume db").await.stdout;
    assert!(volume.lines().any(|line| line.contains("switchover") && line.contains("drain")), "{volume}");
    let node = workspace.run_ok("describe node node-0").await.stdout;
    assert!(node.contains("drained") && node.contains("kernel-patch"), "{node}");
}

#[tokio::test]
async fn completion_script_covers_the_commands() {
    assert!(Workspace::new().await.run_ok("completions bash").await.stdout.contains("ok-to-stop"));
}
