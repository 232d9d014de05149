//! The errors, limits, paging, waiting and watching of docs/api.md.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::local_cluster::{HOST_NQN, LocalCluster, expect_equal, list_field};
use crate::api::{get_items, get_text};

async fn expect_error(cluster: &LocalCluster, kind: &str, path: &str, curl_options: &str) -> Result<()> {
    let status = match kind {
        "invalid-argument" => 400,
        "permission-denied" => 403,
        "not-found" => 404,
        "limit-exceeded" => 413,
        _ => 409,
    };
    let error: Value = serde_json::from_str(&cluster.expect_status(status, path, curl_options).await?)?;
    ensure!(
        error["kind"] == kind && error["message"].is_string(),
        "{path} {curl_options} answered {error}, expected the kind {kind}"
    );
    Ok(())
}

pub async fn check_refusals(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3").await?;
    cluster.create_volumes(1, json!({"hosts": [HOST_NQN]})).await?;
    cluster.run(&format!("voldrain host-secret set --host {HOST_NQN} --file secret --generate")).await?;
    let snapshot = cluster.take_snapshot().await?;
    let cordon = r#"-d '{"nodes": ["node-0"], "label": "x"}'"#;
    let wait = r#"-d '{"until": {"condition": "volumes-healthy", "volumes": []}, "timeout_ms": 0}'"#;
    for (kind, path, curl_options) in [
        ("invalid-argument", "/v1/volumes", "-d '{'"),
        ("invalid-argument", "/v1/volumes", r#"-d '{"name": "a", "size": 4096, "sise": 1}'"#),
        ("invalid-argument", "/v1/volumes", r#"-d '{"name": "a", "size": -4096}'"#),
        ("invalid-argument", "/v1/volumes", r#"-d '{"name": "a\nb", "size": 4096}'"#),
        ("invalid-argument", "/v1/volumes", r#"-d '{"name": "a", "size": 4096, "min_copies": 4}'"#),
        ("invalid-argument", "/v1/volumes?helth=healthy", ""),
        ("invalid-argument", "/v1/volumes?limit=0", ""),
        ("invalid-argument", "/v1/cordon", r#"-d '{"nodes": [], "label": "x"}'"#),
        ("invalid-argument", "/v1/wait", wait),
        ("invalid-argument", "/v1/host-secret", &format!("-X PUT -d '{}'", json!({"host_nqn": HOST_NQN}))),
        ("permission-denied", "/v1/cordon", &format!("{cordon} -H 'Origin: http://other.example'")),
        ("permission-denied", "/v1/cordon", &format!("{cordon} -H 'Host: localhost.other.example'")),
        ("not-found", "/v1/missing", ""),
        ("not-found", "/v1/volumes/missing", ""),
        ("not-found", "/v1/rollouts/missing", ""),
        ("not-found", "/v1/drains", r#"-d '{"nodes": ["node-0", "missing"], "label": "x"}'"#),
        ("conflict", "/v1/volumes/volume-0/grow", r#"-d '{"size": 4096}'"#),
        ("conflict", "/v1/volumes", r#"-d '{"name": "volume-0", "size": "1MiB", "replicas": 2}'"#),
        ("insufficient-capacity", "/v1/volumes", r#"-d '{"name": "a", "size": "2TiB"}'"#),
        ("unsafe", "/v1/volumes/volume-0", "-X DELETE"),
        ("unsafe", "/v1/nodes/node-0", "-X DELETE"),
        ("unsafe", "/v1/recover-store", "-d {}"),
    ] {
        expect_error(cluster, kind, path, curl_options).await?;
    }
    cluster.expect_unchanged(&snapshot).await
}

/// A request at each limit is accepted, and the next larger one is refused without effect.
pub async fn check_limits(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 7 --node-capacity 16TiB").await?;
    fn build_apply(volumes: impl IntoIterator<Item = Value>) -> String {
        json!({"volumes": volumes.into_iter().collect::<Value>(), "dry_run": true}).to_string()
    }
    fn build_volume(field: &str, value: impl Into<Value>) -> String {
        let mut volume = json!({"name": "a", "size": 4096});
        volume[field] = value.into();
        build_apply([volume])
    }
    type BuildBody = fn(usize) -> String;
    let limits: [(&str, usize, BuildBody); 9] = [
        ("/v1/apply", 4 << 20, |size| {
            " ".repeat(size - build_volume("name", "a").len()) + &build_volume("name", "a")
        }),
        ("/v1/apply", 253, |length| build_volume("name", "a".repeat(length))),
        ("/v1/apply", 223, |length| build_volume("hosts", vec![format!("{HOST_NQN:a<length$}")])),
        ("/v1/apply", 16, |count| {
            let hosts: Value = (0..count).map(|n| format!("{HOST_NQN}{n}")).collect();
            build_apply([json!({"name": "a", "size": 4096, "shared": true, "hosts": hosts})])
        }),
        ("/v1/apply", 7, |count| build_volume("replicas", count)),
        ("/v1/apply", 8 << 28, |block_count| build_volume("size", block_count * 4096)),
        ("/v1/apply", 2000, |count| {
            build_apply((0..count).map(|n| json!({"name": format!("a{n}"), "size": 4096})))
        }),
        ("/v1/cordon", 128, |length| json!({"nodes": ["node-0"], "label": "a".repeat(length)}).to_string()),
        ("/v1/wait", 60_000, |ms| {
            json!({"until": {"condition": "volumes-healthy"}, "timeout_ms": ms}).to_string()
        }),
    ];
    for (path, limit, build_body) in limits {
        cluster.write_file("allowed", build_body(limit))?;
        cluster.write_file("excessive", build_body(limit + 1))?;
        let context = || format!("the limit of {limit}");
        cluster.expect_status(200, path, "--data-binary @allowed").await.with_context(context)?;
        expect_error(cluster, "limit-exceeded", path, "--data-binary @excessive")
            .await
            .with_context(context)?;
    }
    cluster.expect_status(200, "/v1/volumes?limit=10000", "").await?;
    expect_error(cluster, "limit-exceeded", "/v1/volumes?limit=10001", "").await?;

    cluster.run("for label in $(seq 32); do voldrain cordon node-2 --label $label; done").await?;
    let snapshot = cluster.take_snapshot().await?;
    expect_error(
        cluster,
        "limit-exceeded",
        "/v1/drains",
        r#"-d '{"nodes": ["node-1", "node-2"], "label": "x"}'"#,
    )
    .await?;
    cluster.expect_unchanged(&snapshot).await
}

/// An item that exists throughout appears once and in name order, while others come and go.
pub async fn check_paging(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 1").await?;
    cluster.create_volumes(501, json!({"replicas": 1})).await?;
    expect_equal("the default page size", cluster.api.list("/v1/volumes").await?.len(), 500)?;
    let mut expected: Vec<_> = (0..501).map(|index| format!("volume-{index}")).collect();
    expected.sort();
    expect_equal("`get volumes`", list_field(&cluster.query("get volumes").await?, "name"), json!(expected))?;

    let mut names = Vec::new();
    let mut path = "/v1/volumes?limit=100".to_owned();
    loop {
        let page = cluster.api.get(&path).await?;
        names.extend(get_items(&page["items"]).iter().map(|volume| get_text(&volume["name"]).to_owned()));
        let Some(next) = page["next"].as_str() else { break };
        path = format!("/v1/volumes?limit=100&after={next}");
        // Both the last item and the offset of the next one change between pages.
        cluster.api.delete(&format!("/v1/volumes/{}", names[names.len() - 1])).await?;
        for prefix in ["a", "b"] {
            let volume = json!({"name": format!("{prefix}-{}", names.len()), "size": 4096, "replicas": 1});
            cluster.api.post("/v1/volumes", volume).await?;
        }
    }
    expect_equal("the paged listing", names, expected)
}

pub async fn check_waiting(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3").await?;
    cluster.create_volumes(1, json!({"target_node": "node-0"})).await?;
    let condition = json!({"condition": "volume-moved", "volume": "volume-0", "node": "node-1"});
    let answer = cluster.api.post("/v1/wait", json!({"until": condition, "timeout_ms": 100})).await?;
    expect_equal("`satisfied` at the timeout", &answer["satisfied"], &json!(false))?;
    let wait = format!("-d '{}'", json!({"until": condition, "timeout_ms": 60_000}));
    let (answer, _) = tokio::try_join!(
        cluster.expect_status(200, "/v1/wait", &wait),
        cluster.run("voldrain move volume-0 --to node-1 --no-wait")
    )?;
    expect_equal(
        "`satisfied` after the move",
        &serde_json::from_str::<Value>(&answer)?["satisfied"],
        &json!(true),
    )?;
    expect_equal("the target", &cluster.api.get("/v1/volumes/volume-0").await?["target_node"], "node-1")
}

/// The stream starts with a summary, and has every event after `after`, old or new, in sequence.
pub async fn check_watching(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 4").await?;
    cluster.run("voldrain cordon node-0 --label earlier").await?;
    let script = format!("exec curl --silent --no-buffer '{}/v1/watch?after=1'", cluster.endpoint);
    let mut curl = cluster.build_command(&script).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(curl.stdout.take().context("curl has no stdout")?).lines();
    let mut read_value = async || -> Result<Value> {
        Ok(serde_json::from_str(&lines.next_line().await?.context("the watch stream ended")?)?)
    };
    expect_equal("the type of the first line", &read_value().await?["type"], "summary")?;
    cluster.create_volumes(20, json!({})).await?;

    let logged_events = cluster.api.list("/v1/events?after=1").await?;
    let (mut events, mut volume_count) = (Vec::new(), 0);
    while events.len() < logged_events.len() || volume_count != 20 {
        let mut value = read_value().await?;
        match value.as_object_mut().and_then(|object| object.remove("type")) {
            Some(line_type) if line_type == "event" => events.push(value),
            _ => {
                volume_count = value["volumes"]["total"].as_u64().context("a summary has no volume count")?
            }
        }
    }
    expect_equal("the watched events", &events[..logged_events.len()], &logged_events[..])?;
    let expected_sequence: Value = (2..).take(events.len()).collect::<Vec<u64>>().into();
    expect_equal("the sequence numbers", list_field(&events.into(), "sequence"), expected_sequence)
}
