//! A rollout's health gate, check, window and dry run, on real processes.

use serde_json::{Value, json};

use crate::harness::{Workspace, select_field, wait_for_outcome, wait_until};
use crate::history::fetch_metrics;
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
    let metrics = fetch_metrics(&workspace, "/metrics").await;
    assert!(metrics.contains(r#"voldrain_rollouts_held{reason="nodes-unavailable"} 1"#), "{metrics}");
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
    let outcome = workspace.run(command).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("`voldrain rollout release`: node-2"), "{outcome:?}");
    workspace.run_ok("rollout release --label patch node-2").await;
    workspace.run_ok("wait node-2").await;
    assert_no_labels(&workspace).await;
    assert_eq!(count_nodes_in_phase(&get_rollout(&workspace).await, "pending"), 1);
}
