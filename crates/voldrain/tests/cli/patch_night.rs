//! Whole patch nights under verified load, on a few nodes and on 30.

use std::time::Duration;

use serde_json::json;
use voldrain_bench::VerifiedLoad;

use crate::harness::{Workspace, wait_for_outcome, wait_until};
use crate::rollout::*;

/// Restarts the node, and delays its disk writes by 30 ms while the file `slow` exists.
const SLOW_DISK_SCRIPT: &str = r#"
sh restart.sh "$1"
[ -e slow ] || exit 0
pid=$(voldrain cluster status --dir cluster | awk -v node="$1" '$1 == node { print $3 }')
strace -fqq -o /dev/null -p "$pid" -e trace=pwritev2,fdatasync -e inject=pwritev2,fdatasync:delay_exit=30000 &
tracer=$!
(while [ -e slow ]; do sleep 0.1; done; kill $tracer) &
"#;

async fn start_loaded_cluster(node_count: usize, options: &str) -> (Workspace, VerifiedLoad) {
    let workspace = Workspace::with_cluster(&format!("--nodes {node_count} {options}")).await;
    workspace.create_volumes(10 * node_count).await;
    workspace.write_file("restart.sh", RESTART_SCRIPT);
    let load = workspace.start_load().await;
    wait_until("the load is reported", async || workspace.get_json("top volumes").await != json!([])).await;
    (workspace, load)
}

fn assert_each_node_started_once(workspace: &Workspace, node_count: usize) {
    let mut expected = Vec::from_iter((0..node_count).map(|index| format!("node-{index}")));
    expected.sort();
    assert_eq!(list_started_nodes(workspace), expected);
}

async fn check_two_windows(node_count: usize, wave_size: usize) {
    let (workspace, load) = start_loaded_cluster(node_count, "--store etcd --controllers 2").await;
    let options = format!("--wave-size {wave_size} --canary --check 'echo {{node}} >>checked'");
    // The settle time keeps a third wave out of the window.
    let first = spawn_rollout(&workspace, &format!("{options} --timeout 19s"));
    let rollout = wait_for_outcome(first).await.expect_exit_code(3).parse_json();
    assert!(count_nodes_in_phase(&rollout, "pending") < node_count, "{rollout}");
    workspace.run_ok("wait").await;

    let leader = workspace.get_json("status").await["leader"].take();
    workspace.run_ok(&format!("cluster kill --dir cluster {leader}")).await;
    assert_ne!(workspace.get_json("status").await["leader"], leader);
    assert_no_labels(&workspace).await;
    wait_for_outcome(spawn_rollout(&workspace, &format!("{options} --timeout 1h"))).await.expect_exit_code(0);
    assert_each_node_started_once(&workspace, node_count);
    assert_eq!(workspace.read_file("checked").lines().count(), node_count);
    workspace.finish_load(load).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn two_windows_with_a_controller_failover_patch_each_of_6_nodes_once() {
    check_two_windows(6, 2).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn two_windows_with_a_controller_failover_patch_each_of_30_nodes_once() {
    check_two_windows(30, 5).await;
}

async fn check_slow_disk(node_count: usize, wave_size: usize) {
    let (workspace, load) = start_loaded_cluster(node_count, "--node-setting io_backend=threads").await;
    workspace.write_file("slow.sh", SLOW_DISK_SCRIPT);
    workspace.write_file("slow", "");
    let runner = workspace.spawn(&format!(
        "rollout run --label patch --wave-size {wave_size} --canary --exec 'sh slow.sh {{node}}'"
    ));
    wait_until("the rollout names the slow disk", async || {
        let message = workspace.get_json("rollout status").await[0]["message"].to_string();
        message.contains("disk") && list_started_nodes(&workspace).iter().any(|node| message.contains(node))
    })
    .await;
    // Longer than the settle time, which would be all that delays the next wave without the gate.
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert_eq!(list_started_nodes(&workspace).len(), 1);
    remove_file(&workspace, "slow");
    wait_for_outcome(runner).await.expect_exit_code(0);
    assert_each_node_started_once(&workspace, node_count);
    workspace.finish_load(load).await;
}

#[tokio::test]
#[ignore = "needs strace"]
async fn one_of_5_nodes_that_returns_with_a_slow_disk_holds_the_rollout_and_is_named() {
    check_slow_disk(5, 2).await;
}

#[tokio::test]
#[ignore = "needs strace"]
async fn one_of_30_nodes_that_returns_with_a_slow_disk_holds_the_rollout_and_is_named() {
    check_slow_disk(30, 5).await;
}
