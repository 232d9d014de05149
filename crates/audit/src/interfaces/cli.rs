//! The conventions of docs/cli.md.

use anyhow::{Result, ensure};
use serde_json::json;

use super::local_cluster::{HOST_NQN, LocalCluster, expect_equal, expect_text, list_field};
use crate::api::get_items;

/// Each refusal has its exit code, names its cause on stderr, and changes nothing.
pub async fn check_exit_codes(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3").await?;
    cluster.create_volumes(1, json!({"target_node": "node-1", "hosts": [HOST_NQN]})).await?;
    cluster
        .write_file("unknown-key.yaml", "volumes: [{name: a, size: 4KiB}, {name: b, size: 4KiB, sise: 1}]")?;
    cluster.write_file("shrink.yaml", "volumes: [{name: a, size: 4KiB}, {name: volume-0, size: 4KiB}]")?;
    cluster.write_file("unknown-key.toml", "endpoints = []\nendpoint = 1")?;
    let snapshot = cluster.take_snapshot().await?;
    for (code, arguments, cause) in [
        (1, "get volumes missing", "missing"),
        (1, "cordon node-0 missing --label x", "missing"),
        (1, "create volume a --size 1MB", "1000000"),
        (1, "create volume a/b --size 1MiB", "a/b"),
        (1, "create volume a --size 1MiB --replicas 4", "4 replicas"),
        (1, "create volume volume-0 --size 2MiB", "volume-0"),
        (1, "create volume volume-0 --size 1MiB --host nqn.2014-08.org.example:other", "volume-0"),
        (1, "grow volume-0 --size 4KiB", "shrink"),
        (1, "attach volume-0 --host no-nqn", "no-nqn"),
        (1, "apply -f unknown-key.yaml", "sise"),
        (1, "apply -f shrink.yaml", "volume-0"),
        (1, "rollout run --label .. --wave-size 1 --exec true", ".."),
        (1, "status --config missing.toml", "missing.toml"),
        (1, "status --config unknown-key.toml", "`endpoint`"),
        (2, "create volume a", "--size"),
        (2, "create volume a --size large", "large"),
        (2, "drain node-0 --label x --timeout soon", "soon"),
        (2, "status -o xml", "xml"),
        (3, "delete volume volume-0", HOST_NQN),
        (3, "delete node node-0", "node-0"),
        (3, "ok-to-stop node-0 node-1", "not safe"),
        (3, "drain node-0 node-1 node-2 --label x --dry-run", "blockers"),
        (3, "recover volume volume-0 --from-node node-0 --accept-data-loss", "serving"),
    ] {
        let output = cluster.expect_exit(code, &format!("voldrain {arguments}")).await?;
        expect_text(&format!("the stderr of `{arguments}`"), &output.stderr, cause)?;
        ensure!(code == 3 || output.stdout.is_empty(), "`{arguments}` used stdout: {output:?}");
    }
    cluster.expect_unchanged(&snapshot).await
}

pub async fn check_output_formats(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    cluster.create_volumes(2, json!({"replica_nodes": ["node-0", "node-1", "node-2"]})).await?;
    cluster.query(&format!("attach volume-1 --host {HOST_NQN}")).await?;
    let drains = cluster.query("drain node-3 --label patch --retire").await?;
    expect_equal("the output of `drain`", drains, cluster.query("get drains").await?)?;
    for (arguments, key, expected) in [
        ("get nodes", "name", &["node-0", "node-1", "node-2", "node-3"][..]),
        ("get nodes --state retired", "name", &["node-3"]),
        ("get nodes --label patch", "name", &["node-3"]),
        ("get nodes --failure-domain domain-1", "name", &["node-1"]),
        ("get nodes --online false", "name", &[]),
        ("get volumes --node node-0", "name", &["volume-0", "volume-1"]),
        ("get volumes --target-node node-3", "name", &[]),
        ("get volumes --search e-0", "name", &["volume-0"]),
        (&format!("get volumes --host {HOST_NQN}"), "name", &["volume-1"]),
        ("get volumes --health unavailable", "name", &[]),
        ("get hosts", "host_nqn", &[HOST_NQN]),
        ("get drains", "node", &["node-3"]),
    ] {
        expect_equal(arguments, list_field(&cluster.query(arguments).await?, key), json!(expected))?;
        let table = cluster.run(&format!("voldrain {arguments}")).await?;
        let first_column: Vec<_> = table.lines().skip(1).filter_map(|row| row.split(' ').next()).collect();
        expect_equal(&format!("the table of `{arguments}`"), first_column, expected)?;
    }
    for arguments in [
        "status",
        "describe node node-0",
        "describe volume volume-0",
        "get events",
        "ok-to-stop node-3",
        "verify --all",
        "wait",
        "rebalance",
        "rollout status",
        "cluster status --dir cluster",
    ] {
        cluster.query(arguments).await?;
    }
    for shell in ["bash", "zsh", "fish", "elvish", "powershell"] {
        expect_text(shell, &cluster.run(&format!("voldrain completions {shell}")).await?, "ok-to-stop")?;
    }
    Ok(())
}

/// A change takes effect once. Its repetition succeeds and changes nothing, and is not logged.
pub async fn check_repeated_commands(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    cluster.write_file("volumes.yaml", "volumes: [{name: b, size: 4KiB}]")?;
    let run_and_take_snapshot = async |arguments: &str| {
        cluster.query(arguments).await?;
        let mut snapshot = cluster.take_snapshot().await?;
        let events = snapshot["events"].take();
        anyhow::Ok((snapshot, events))
    };
    let mut previous_snapshot = run_and_take_snapshot("status").await?.0;
    for arguments in [
        "create volume a --size 1MiB --replica-nodes node-0,node-1,node-2 --target-node node-0",
        "apply -f volumes.yaml",
        "grow a --size 2MiB",
        &format!("attach a --host {HOST_NQN}"),
        &format!("host-secret set --host {HOST_NQN} --file secret --generate"),
        &format!("host-secret delete --host {HOST_NQN}"),
        &format!("detach a --host {HOST_NQN} --force"),
        "move a --to node-1",
        "cordon node-1 --label x",
        "drain node-1 --label y --retire",
        "uncordon node-1 --label x",
        "uncordon node-1 --label y --wait",
        "evacuate node-0",
        "evacuate node-0 --cancel",
        "delete volume a",
    ] {
        let (snapshot, events) = run_and_take_snapshot(arguments).await?;
        ensure!(snapshot != previous_snapshot, "`{arguments}` changed nothing");
        let subject = format!("the cluster after a second `{arguments}`");
        let (second_snapshot, second_events) = run_and_take_snapshot(arguments).await?;
        expect_equal(&subject, &second_snapshot, &snapshot)?;
        expect_equal(&format!("the events after a second `{arguments}`"), &second_events, &events)?;
        previous_snapshot = snapshot;
    }
    Ok(())
}

pub async fn check_dry_runs(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    let placement = json!({"replica_nodes": ["node-0", "node-1", "node-2"], "target_node": "node-0"});
    cluster.create_volumes(6, placement).await?;
    let manifest =
        format!("volumes: [{{name: a, size: 4KiB, hosts: [{HOST_NQN}]}}, {{name: volume-0, size: 2MiB}}]");
    cluster.write_file("changes.yaml", manifest)?;
    let snapshot = cluster.take_snapshot().await?;

    let plan = cluster.query("drain node-0 node-1 --label x --retire --dry-run").await?;
    cluster.expect_unchanged(&snapshot).await?;
    expect_equal("the drain's destinations", list_field(&plan["moves"], "to"), json!(vec!["node-2"; 6]))?;
    expect_equal("the drain's delta count", get_items(&plan["delta_volumes"]).len(), 6)?;
    let plan = cluster.query("rebalance --dry-run").await?;
    expect_equal("the rebalance's move count", get_items(&plan["moves"]).len(), 4)?;
    let counts = cluster.query("apply -f changes.yaml --dry-run").await?;
    expect_equal("apply", &counts, &json!({"created_count": 1, "updated_count": 1, "unchanged_count": 0}))?;

    cluster.api.require(json!({"condition": "moves-finished"})).await?;
    cluster.expect_unchanged(&snapshot).await?;
    expect_equal("the real apply", cluster.query("apply -f changes.yaml").await?, counts)
}

/// Every kind of input file is read with a byte order mark, CRLF and blank lines.
pub async fn check_windows_files(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3").await?;
    cluster.run(&format!("voldrain host-secret set --host {HOST_NQN} --file secret --generate")).await?;
    cluster.write_file("a.yaml", "volumes:\n  - name: a\n    size: 8KiB\n")?;
    cluster.write_file("b.json", "{\n\t\"volumes\": [{\"name\": \"b\", \"size\": 4096}]\n}\n")?;
    let configurations =
        ["", "node-0/", "controller-0/"].map(|daemon| format!("cluster/{daemon}config.toml"));
    for name in configurations.iter().map(String::as_str).chain(["secret", "a.yaml", "b.json"]) {
        cluster.write_file(
            name,
            format!("\u{feff}\r\n{}", cluster.read_file(name)?.replace('\n', "\r\n\r\n")),
        )?;
    }
    for daemon in ["node-0", "controller-0"] {
        cluster
            .run(&format!("for verb in kill start; do voldrain cluster $verb --dir cluster {daemon}; done"))
            .await?;
    }
    cluster
        .run("voldrain wait node-0 node-1 node-2; voldrain apply -f - <a.yaml; voldrain apply -f b.json")
        .await?;
    let volumes = cluster.query("get volumes a b").await?;
    expect_equal("the sizes", list_field(&volumes, "size_bytes"), json!([8192, 4096]))?;
    cluster.run(&format!("voldrain host-secret set --host {HOST_NQN} --file secret")).await.map(drop)
}
