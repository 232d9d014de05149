//! The metrics of docs/metrics.md, and users' text in every kind of output.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde_json::json;

use super::local_cluster::{
    HOST_NQN, LocalCluster, RESTART_COMMAND, expect_equal, expect_text, list_field, wait_until,
};

async fn fetch_metrics(cluster: &LocalCluster) -> Result<String> {
    let node_address = cluster.read_setting("node-0", "metrics_listen")?;
    cluster
        .run(&format!("curl --silent --fail {}/metrics http://{node_address}/metrics", cluster.endpoint))
        .await
}

/// The exported names and types are exactly the documented ones, and the values follow the cluster.
pub async fn check_documented_metrics(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    let fields = json!({"replica_nodes": ["node-0", "node-1", "node-2"], "target_node": "node-0"});
    cluster.create_volumes(3, fields).await?;
    cluster.run(&format!("voldrain attach volume-0 --host {HOST_NQN}")).await?;
    cluster.run("voldrain drain node-0 node-1 --label x --retire").await?;
    let metrics = wait_until(async || {
        let metrics = fetch_metrics(cluster).await?;
        for series in [
            "voldrain_controller_is_leader 1",
            "voldrain_nodes{state=\"retired\"} 2",
            "voldrain_hosts 1",
            "voldrain_volumes{health=\"degraded\"} 3",
            "voldrain_volumes_with_delta 3",
            "voldrain_replicas_out_of_sync 6",
            "voldrain_drain_remaining{node=\"node-0\"} 0",
            "voldrain_switchovers_total 3",
            "voldrain_switchover_pause_seconds_count 3",
            "voldrain_node_controller_connected 1",
        ] {
            expect_text("/metrics", &metrics, &format!("\n{series}\n"))?;
        }
        Ok(metrics)
    })
    .await?;

    let rows = include_str!("../../../../docs/metrics.md")
        .lines()
        .filter_map(|line| line.strip_prefix("| `voldrain_"));
    let documented: BTreeSet<_> = rows
        .filter_map(|row| {
            // OpenMetrics declares a counter without its suffix.
            let name = row.split(['`', '{']).next()?.trim_end_matches("_total");
            Some(format!("# TYPE voldrain_{name} {}", row.split(" | ").nth(1)?))
        })
        .collect();
    let exported: BTreeSet<_> =
        metrics.lines().filter(|line| line.starts_with("# TYPE")).map(str::to_owned).collect();
    let differences: Vec<_> = documented.symmetric_difference(&exported).collect();
    ensure!(differences.is_empty(), "only documented or only exported: {differences:?}");
    Ok(())
}

pub async fn check_user_text(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    cluster.create_volumes(1, json!({"hosts": [HOST_NQN]})).await?;
    let label = r#"a/b?c#%41 "} 1 \ $(touch executed) <b>"#;
    let exec = format!(r#"echo {{node}} "{{node}}" {{node}}_x $VOLDRAIN_NODE >names; {RESTART_COMMAND}"#);
    let rollout =
        cluster.query(&format!("rollout run node-0 --label '{label}' --wave-size 1 --exec '{exec}'")).await?;
    expect_equal("the rollout's label", &rollout["label"], label)?;
    expect_equal("the expanded names", cluster.read_file("names")?, "node-0 node-0 node-0_x node-0\n")?;
    ensure!(!cluster.directory.join("executed").exists(), "a shell ran a part of the label");

    cluster.run(&format!("voldrain drain node-1 --label '{label}'")).await?;
    let nodes = cluster.query(&format!("get nodes --label '{label}'")).await?;
    expect_equal("the drain labels", list_field(&nodes, "drain_labels"), json!([[label]]))?;
    let metrics = fetch_metrics(cluster).await?;
    for text in ["touch", "volume-0", HOST_NQN] {
        ensure!(!metrics.contains(text), "/metrics contains {text:?}");
    }

    // A failure message is the only input that may hold control characters.
    cluster.api.post("/v1/rollouts", json!({"label": "x", "wave_size": 1, "nodes": ["node-2"]})).await?;
    let path = "/v1/rollouts/x/actions";
    wait_until(async || cluster.api.post(path, json!({"action": "command-started", "node": "node-2"})).await)
        .await?;
    let action = json!({"action": "command-failed", "node": "node-2", "message": "\u{1b}[2J\ninjected"});
    cluster.api.post(path, action).await?;
    let output = cluster.run("voldrain rollout status --label x; voldrain get events").await?;
    expect_text("the tables", &output, "injected")?;
    let output = output + &cluster.read_file("cluster/controller-0/log")?;
    ensure!(!output.contains('\u{1b}') && !output.contains("\ninjected"), "unescaped text in {output:?}");

    // A node name that a shell would split is refused.
    let _node = cluster.build_node_command("--name 'a;b'", 1)?.spawn()?;
    wait_until(async || expect_text("the node's log", &cluster.read_file("log")?, "only letters")).await?;
    expect_equal("the node count", &cluster.query("status").await?["node_count"], &json!(4))
}
