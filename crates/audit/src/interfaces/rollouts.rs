//! The control of a rollout, as docs/rollouts.md describes it.

use anyhow::Result;
use serde_json::json;

use super::local_cluster::{
    LocalCluster, RESTART_COMMAND, expect_equal, expect_text, list_field, wait_until,
};

async fn start_cluster(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    cluster.create_volumes(4, json!({})).await
}

/// Returns the arguments of a rollout that appends each node to the file `patched` before `command`.
fn build_arguments(options: &str, command: &str) -> String {
    format!("rollout run --label patch --wave-size 1 {options} --exec 'echo {{node}} >>patched; {command}'")
}

/// A pause starts no further wave, and an abort removes the rollout's labels and no other.
pub async fn check_pause_and_abort(cluster: &mut LocalCluster) -> Result<()> {
    start_cluster(cluster).await?;
    let arguments = build_arguments("", &format!("voldrain rollout pause --label patch; {RESTART_COMMAND}"));
    let expect_pause = async |done_count: usize| {
        let mut expected_phases = vec!["done"; done_count];
        expected_phases.resize(4, "pending");
        wait_until(async || {
            let rollout = cluster.api.get("/v1/rollouts/patch").await?;
            expect_equal("the state", &rollout["state"], "paused")?;
            expect_equal("the phases", list_field(&rollout["nodes"], "phase"), json!(expected_phases))
        })
        .await?;
        cluster.run("voldrain wait").await?;
        expect_equal("the drains during a pause", cluster.query("get drains").await?, json!([]))?;
        expect_equal("the count of patched nodes", cluster.read_file("patched")?.lines().count(), done_count)
    };
    let control = async {
        expect_pause(1).await?;
        cluster.expect_exit(1, "voldrain rollout run --label other --wave-size 1 --exec true").await?;
        cluster.run("voldrain rollout resume --label patch").await?;
        expect_pause(2).await?;
        cluster.run("voldrain rollout abort --label patch").await
    };
    let (rollout, _) = tokio::try_join!(cluster.query_with_exit(3, &arguments), control)?;
    expect_equal("the state", &rollout["state"], "aborted")?;

    cluster.run("voldrain cordon node-0 --label other").await?;
    cluster.expect_exit(1, "voldrain rollout run node-0 --label failing --wave-size 1 --exec false").await?;
    cluster.run("voldrain rollout abort --label failing").await?;
    let node = cluster.api.get("/v1/nodes/node-0").await?;
    expect_equal("the labels", json!([node["drain_labels"], node["cordon_labels"]]), json!([[], ["other"]]))
}

/// The wave stays retired, and the same command then continues with the failed node.
pub async fn check_failed_command(cluster: &mut LocalCluster) -> Result<()> {
    start_cluster(cluster).await?;
    let arguments = build_arguments("node-0", &format!("test -e fixed && {RESTART_COMMAND}"));
    expect_equal("the state", &cluster.query_with_exit(1, &arguments).await?["state"], "failed")?;
    expect_equal("the node's state", &cluster.api.get("/v1/nodes/node-0").await?["state"], "retired")?;
    cluster.write_file("fixed", "")?;
    expect_equal("the state", &cluster.query(&arguments).await?["state"], "completed")?;
    expect_equal("the patched nodes", cluster.read_file("patched")?, "node-0\nnode-0\n")
}

/// A label restarts a node once, also after another node has joined.
pub async fn check_completed_label(cluster: &mut LocalCluster) -> Result<()> {
    start_cluster(cluster).await?;
    let arguments = build_arguments("", RESTART_COMMAND);
    cluster.query(&arguments).await?;
    cluster.query(&arguments).await?;
    cluster.query(&build_arguments("node-1", RESTART_COMMAND)).await?;
    let _node = cluster.build_node_command("--name new", 3)?.spawn()?;
    wait_until(async || cluster.run("voldrain wait new").await).await?;
    cluster.expect_exit(1, &format!("voldrain {arguments}")).await?;
    expect_equal("the patched nodes", cluster.run("sort patched").await?, "node-0\nnode-1\nnode-2\nnode-3\n")
}

pub async fn check_late_node(cluster: &mut LocalCluster) -> Result<()> {
    start_cluster(cluster).await?;
    let arguments =
        build_arguments("node-0 --late-node-timeout 1s", "voldrain cluster stop --dir cluster {node}");
    let output = cluster.expect_exit(3, &format!("voldrain {arguments}")).await?;
    expect_text("the last line of stderr", output.stderr.lines().last().unwrap_or_default(), "node-0")?;
    let rollout = cluster.api.get("/v1/rollouts/patch").await?;
    expect_equal("the phases", list_field(&rollout["nodes"], "phase"), json!(["skipped"]))
}
