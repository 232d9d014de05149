//! A rollout's health gate, check, window and dry run, on real processes.

use serde_json::{Value, json};

use crate::harness::{Workspace, select_field, wait_for_outcome, wait_until};
use crate::rollout::*;

async fn wait_for_hold(workspace: &Workspace, reason: &str) -> Value {
    let mut hold = Value::Null;
    wait_until(&format!("the rollout is held by {reason}"), async || {
        hold = workspace.get_json("rollout status").await[0]["hold"].clone();
        hold["reason"] == reason
    })
    .await;
    hold
}

#[tokio::test]
async fn canary_that_fails_its_check_stays_retired_and_is_not_restarted_again() {
    let workspace = create_cluster(5).await;
    let options = "--wave-size 2 --canary --check 'echo {node} >>checked; test -e fixed'";
    let runner = spawn_rollout(&workspace, &format!("{options} --check-timeout 3s"));
    let outcome = wait_for_outcome(runner).await.expect_exit_code(3);
    let [canary] = &list_started_nodes(&workspace)[..] else { panic!("{outcome:?}") };
    assert!(outcome.stderr.contains(&format!("the check failed on {canary}")), "{outcome:?}");
    assert_eq!(workspace.get_node(canary).await["state"], "retired");

    workspace.write_file("fixed", "");
    workspace.write_file("checked", "");
    wait_for_outcome(spawn_rollout(&workspace, options)).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3", "node-4"]);
    assert_eq!(workspace.read_file("checked").lines().count(), 5);
}

#[tokio::test]
async fn dry_run_and_a_window_that_fits_no_wave_retire_nothing() {
    let workspace = create_cluster(6).await;
    let options = "--wave-size 2 --wave-time 1h --until 2999-01-01T00:00:00Z --timeout 30m";
    let runner = spawn_rollout(&workspace, &format!("{options} --dry-run --control-plane-node node-1"));
    let plan = wait_for_outcome(runner).await.expect_exit_code(0).parse_json();
    assert_eq!(select_field(&plan["waves"], "wave"), json!([1, 2, 3]));
    assert_eq!(
        [&plan["expected_duration_ms"], &plan["control_plane_nodes"]],
        [&json!(3 * 3_610_000), &json!(["node-1"])]
    );
    assert_eq!(workspace.get_json("rollout status").await, json!([]));

    let outcome = wait_for_outcome(spawn_rollout(&workspace, options)).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("expected to take 3600"), "{outcome:?}");
    assert!(!workspace.run_ok("get events").await.stdout.contains("retiring"));
    workspace
        .run("rollout run --label patch --wave-size 7 --exec true --replace-commands")
        .await
        .expect_error("at most 4");
    wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1 --until 2020-01-01T00:00:00Z"))
        .await
        .expect_exit_code(2);
}

#[tokio::test]
async fn node_that_another_team_has_powered_off_is_restarted_last() {
    let workspace = create_cluster(5).await;
    workspace.run_ok("drain node-0 --label firmware --reason 'new BMC' --retire").await;
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    let runner = spawn_rollout(&workspace, "--wave-size 2");
    let hold = wait_for_hold(&workspace, "nodes-unavailable").await;
    assert!(hold["message"].as_str().unwrap().contains("label firmware of local (new BMC)"), "{hold}");
    assert_eq!(list_started_nodes(&workspace), ["node-1", "node-2", "node-3", "node-4"]);
    workspace.run_ok("cluster start --dir cluster node-0").await;
    workspace.run_ok("uncordon node-0 --label firmware").await;
    wait_for_outcome(runner).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace).len(), 5);
}

#[tokio::test]
async fn operator_releases_a_node_whose_command_hung() {
    let workspace = create_cluster(4).await;
    let command =
        "rollout run --label patch --wave-size 1 --command-timeout 1s --exec 'exec sleep 600' node-2";
    workspace.run(command).await.expect_exit_code(3);
    workspace.run_ok("rollout release --label patch node-2").await;
    workspace.run_ok("wait node-2").await;
    assert_no_labels(&workspace).await;
    assert_eq!(count_nodes_in_phase(&get_rollout(&workspace).await, "pending"), 1);
}

/// Restarts the node, and delays its disk writes by 30 ms while the file `slow` exists.
const SLOW_DISK_SCRIPT: &str = r#"
sh restart.sh "$1"
[ -e slow ] || exit 0
pid=$(voldrain cluster status --dir cluster | awk -v node="$1" '$1 == node { print $3 }')
strace -fqq -o /dev/null -p "$pid" -e trace=pwritev2,fdatasync -e inject=pwritev2,fdatasync:delay_exit=30000 &
tracer=$!
(while [ -e slow ]; do sleep 0.1; done; kill $tracer) &
"#;

#[tokio::test]
#[ignore = "needs strace"]
async fn node_that_returns_with_a_slow_disk_holds_the_rollout_and_is_named() {
    let workspace = Workspace::with_cluster("--nodes 5 --node-setting io_backend=threads").await;
    workspace.create_volumes(20).await;
    workspace.write_file("restart.sh", RESTART_SCRIPT);
    workspace.write_file("slow.sh", SLOW_DISK_SCRIPT);
    workspace.write_file("slow", "");
    let load = workspace.start_load().await;
    wait_until("the load is reported", async || workspace.get_json("top volumes").await != json!([])).await;
    let runner =
        workspace.spawn("rollout run --label patch --wave-size 2 --canary --exec 'sh slow.sh {node}'");
    wait_until("the rollout names the slow disk", async || {
        let message = workspace.get_json("rollout status").await[0]["message"].to_string();
        message.contains("disk") && list_started_nodes(&workspace).iter().any(|node| message.contains(node))
    })
    .await;
    // Longer than the settle time, which would be all that delays the next wave without the gate.
    tokio::time::sleep(std::time::Duration::from_secs(15)).await;
    assert_eq!(list_started_nodes(&workspace).len(), 1);
    remove_file(&workspace, "slow");
    wait_for_outcome(runner).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace).len(), 5);
    workspace.finish_load(load).await;
}
