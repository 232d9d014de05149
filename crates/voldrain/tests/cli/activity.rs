//! Load and latency: `top`, `describe volume`, and the dashboard's queries.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::task::JoinSet;
use voldrain_api::Volume;
use voldrain_client::{Endpoint, Host, HostConfig};

use crate::harness::{HOST_NQN, TIMEOUT, Workspace, select_field, wait_until};

const DASHBOARD: &str = include_str!("../../../../packaging/grafana/dashboard.json");
const ALERTS: &str = include_str!("../../../../packaging/prometheus/alerts.yml");

async fn list_volumes(workspace: &Workspace) -> Vec<Volume> {
    serde_json::from_value(workspace.get_json("get volumes").await).unwrap()
}

/// Writes to each of `volumes` once in `interval`, until the returned set is dropped.
pub async fn start_writers(volumes: &[Volume], interval: Duration) -> (Host, JoinSet<()>) {
    let paths = volumes[0].attachments[0].paths.iter();
    let endpoints = paths.map(|path| Endpoint { address: path.address.clone(), port: path.port }).collect();
    let mut config = HostConfig::new(HOST_NQN, endpoints);
    config.io_timeout = TIMEOUT;
    let (host, mut writers) = (Host::start(config).unwrap(), JoinSet::new());
    for volume in volumes {
        let volume = host.open_volume_by_uuid(volume.uuid).await.unwrap();
        writers.spawn(async move {
            let mut ticks = tokio::time::interval(interval);
            loop {
                ticks.tick().await;
                volume.write(0, Bytes::from(vec![1; 4096])).await.unwrap();
            }
        });
    }
    (host, writers)
}

/// Stops `node` for 300 ms in every 350, which is too short for a failover, while `wait` runs.
async fn run_with_stalling_node(workspace: &Workspace, node: &str, wait: impl Future<Output = ()>) {
    let cluster = workspace.open_cluster();
    let stall = async {
        loop {
            cluster.freeze(&[node]).unwrap();
            tokio::time::sleep(Duration::from_millis(300)).await;
            cluster.thaw(&[node]).unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = stall => {}
        () = wait => cluster.thaw(&[node]).unwrap(),
    }
}

fn sum_field(array: &Value, field: &str) -> f64 {
    array.as_array().unwrap().iter().map(|element| element[field].as_f64().unwrap()).sum()
}

#[tokio::test]
async fn light_load_adds_up_and_returns_to_zero() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(61).await;
    let volumes = list_volumes(&workspace).await;
    let (_host, writers) = start_writers(&volumes[1..], Duration::from_secs(2)).await;
    let is_near_30 = |iops: f64| (24.0..=36.0).contains(&iops);
    wait_until("every view shows 60 volumes at 0.5 IOPS", async || {
        let top_volumes = workspace.get_json("top volumes --limit 100").await;
        top_volumes.as_array().unwrap().len() == 60
            && is_near_30(sum_field(&top_volumes, "write_iops"))
            && is_near_30(sum_field(&workspace.get_json("top nodes").await, "write_iops"))
            && is_near_30(sum_field(&workspace.get_json("get nodes").await, "load_iops"))
    })
    .await;
    let table = workspace.run_ok("top volumes --sort wait --limit 5").await.stdout;
    assert!(table.starts_with("NAME") && table.lines().count() == 6, "{table}");
    let activity =
        workspace.get_json(&format!("describe volume {}", volumes[0].name)).await["activity"].take();
    assert_eq!([&activity["write_iops"], &activity["write_latency_us"]], [&json!(0.0), &Value::Null]);
    workspace.run("top volumes --node unknown").await.expect_error("unknown");
    workspace.run("top nodes --limit 0").await.expect_error("expected at least 1");
    workspace.run("top nodes --sort unknown").await.expect_exit_code(2);

    drop(writers);
    wait_until("the load has ended in every view", async || {
        workspace.get_json("top volumes").await == json!([])
            && select_field(&workspace.get_json("get nodes").await, "load_iops") == json!([0, 0, 0])
    })
    .await;
}

#[tokio::test]
async fn node_that_stalls_is_named_as_the_cause() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(6).await;
    let volumes = list_volumes(&workspace).await;
    let _load = start_writers(&volumes, Duration::from_millis(20)).await;
    let volume = volumes.iter().find(|volume| volume.target_node != "node-2").unwrap();
    let is_node_named = async || {
        let nodes = workspace.get_json("top nodes --sort latency --limit 1").await;
        let description = workspace.run_ok(&format!("describe volume {}", volume.name)).await.stdout;
        nodes[0]["name"] == "node-2"
            && nodes[0]["slowed_volume_count"] == 6
            && description
                .lines()
                .any(|line| line.starts_with("Slow:") && line.contains("the replica on node-2"))
    };
    run_with_stalling_node(&workspace, "node-2", wait_until("node-2 is named", is_node_named)).await;
}

#[tokio::test]
async fn latency_includes_the_time_in_the_socket_of_a_stalled_target() {
    let workspace = Workspace::with_cluster("--nodes 1 --node-setting shards=2").await;
    for name in ["first", "second"] {
        workspace.run_ok(&format!("create volume {name} --size 1MiB --replicas 1 --host {HOST_NQN}")).await;
    }
    // Each stall finds the node idle, and then delays one write of each volume by 100 to 300 ms.
    let _load = start_writers(&list_volumes(&workspace).await, Duration::from_millis(200)).await;
    let is_stall_measured = async || {
        let volumes = workspace.get_json("top volumes").await;
        let is_slow = |volume: &&Value| volume["write_latency_us"].as_u64() >= Some(75_000);
        volumes.as_array().unwrap().iter().filter(is_slow).count() == 2
    };
    let wait = wait_until("both volumes have a mean latency of 75 ms", is_stall_measured);
    run_with_stalling_node(&workspace, "node-0", wait).await;
}

/// Returns how many volumes have a long wait for `cause` on `node` that ended after `since`.
async fn count_waiting_volumes(workspace: &Workspace, cause: &str, node: &str, since: &str) -> usize {
    let waits = workspace.get_json(&format!("top waits --since {since} --limit 1000 --node {node}")).await;
    let waits = waits.as_array().unwrap().iter().filter(|wait| wait["cause"] == cause);
    BTreeSet::from_iter(waits.map(|wait| wait["volume"].to_string())).len()
}

#[tokio::test]
async fn one_pause_of_a_node_is_recorded_for_its_targets_and_its_replicas() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(6).await;
    // Otherwise only the volumes with their target on the node would wait.
    for index in 0..6 {
        workspace.run_ok(&format!("set volume volume-{index} --demotion=false")).await;
    }
    let _load = start_writers(&list_volumes(&workspace).await, Duration::from_millis(10)).await;
    let cluster = workspace.open_cluster();
    wait_until("the load has started", async || {
        workspace.get_json("top volumes").await.as_array().unwrap().len() == 6
    })
    .await;
    // A pause is the cause only if it covers half of a wait, which a write that starts late on a busy machine misses.
    let mut pause_count = 0;
    'pauses: loop {
        assert!(pause_count < 3, "none of {pause_count} pauses is named by every volume");
        pause_count += 1;
        let since = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
        cluster.freeze(&["node-2"]).unwrap();
        tokio::time::sleep(Duration::from_millis(400)).await;
        cluster.thaw(&["node-2"]).unwrap();
        let thawed_at = std::time::Instant::now();
        while thawed_at.elapsed() < Duration::from_secs(15) {
            if count_waiting_volumes(&workspace, "process", "node-2", &since).await == 6 {
                break 'pauses;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    let description = workspace.run_ok("describe volume volume-0").await.stdout;
    assert!(description.contains("the process of node-2, which did not run"), "{description}");
    workspace.run("top waits --node unknown").await.expect_error("unknown");
    workspace.run("top waits --since soon").await.expect_exit_code(2);

    let list_waits =
        async |options: &str| workspace.get_json(&format!("top waits --volume volume-0 {options}")).await;
    let longest = list_waits("--limit 1").await;
    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    let ended_at = std::time::UNIX_EPOCH + Duration::from_millis(longest[0]["ended_at_ms"].as_u64().unwrap());
    let time = humantime::format_rfc3339_millis(ended_at);
    assert_eq!(list_waits(&format!("--since {time} --until {time} --limit 1")).await, longest);
    assert_eq!(list_waits("--until 1h").await, serde_json::json!([]));
    assert_eq!(count_waiting_volumes(&workspace, "process", "node-2", "1h").await, 6);
}

#[tokio::test]
#[ignore = "needs strace"]
async fn slow_disk_is_named_as_the_cause() {
    let workspace = Workspace::with_cluster("--nodes 3 --node-setting io_backend=threads").await;
    workspace.create_volumes(6).await;
    let _load = start_writers(&list_volumes(&workspace).await, Duration::from_millis(20)).await;
    let daemons = workspace.open_cluster().get_status().unwrap();
    let pid = daemons.iter().find(|daemon| daemon.name == "node-1").unwrap().pid.unwrap();
    let calls = "pwritev2,fdatasync";
    let _tracer = Command::new("strace")
        .args(["-fqq", "-o", "/dev/null", "-p", &pid.to_string(), "-e", &format!("trace={calls}")])
        .args(["-e", &format!("inject={calls}:delay_exit=30000")])
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_until("every volume names the disk of node-1", async || {
        let causes = select_field(&workspace.get_json("top volumes").await, "slowness");
        select_field(&causes, "cause") == json!(vec!["disk"; 6])
            && select_field(&causes, "node") == json!(vec!["node-1"; 6])
    })
    .await;
}

#[tokio::test]
async fn rate_limit_is_named_as_the_cause() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(1).await;
    workspace.run_ok("set volume volume-0 --max-iops 10").await;
    let _load = start_writers(&list_volumes(&workspace).await, Duration::from_millis(1)).await;
    wait_until("the limit is named, and no node", async || {
        workspace.get_json("top volumes").await[0]["slowness"]["cause"] == "rate-limit"
            && sum_field(&workspace.get_json("top nodes").await, "slowed_volume_count") == 0.0
    })
    .await;
    workspace.run_ok("set volume volume-0 --max-iops 2").await;
    let node = list_volumes(&workspace).await.remove(0).target_node;
    wait_until("a long wait names the limit", async || {
        count_waiting_volumes(&workspace, "rate-limit", &node, "1h").await == 1
    })
    .await;
}

/// Returns whether `expression` has a result that is a number.
async fn has_numeric_result(address: &str, expression: &str) -> bool {
    let arguments = ["query", "instant", "-o", "json", &format!("http://{address}"), expression];
    let output = Command::new("promtool").args(arguments).output().await.unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!error.contains("bad_data"), "{expression}: {error}");
    let series: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap_or_default();
    series.iter().any(|series| series["value"][1].as_str().unwrap().parse::<f64>().unwrap().is_finite())
}

#[tokio::test]
#[ignore = "needs prometheus and promtool"]
async fn every_dashboard_query_has_a_result_in_prometheus() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(6).await;
    let build_job = |kind: &str| {
        let cluster = workspace.open_cluster();
        let daemons = cluster.get_daemons().iter().filter(|daemon| daemon.name.starts_with(kind));
        let targets: Vec<_> = daemons.map(|daemon| daemon.get_http_address().to_string()).collect();
        json!({ "job_name": format!("voldrain-{kind}"), "static_configs": [{ "targets": targets }] })
    };
    let config = json!({ "global": { "scrape_interval": "1s" }, "scrape_configs": (["controller", "node"].map(build_job)) });
    workspace.write_file("prometheus.yml", config.to_string());
    let address = voldrain_cluster::reserve_address().unwrap().to_string();
    let _prometheus = Command::new("prometheus")
        .args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address",
            &address,
        ])
        .current_dir(workspace.get_path(""))
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    // A rate needs a sample from before the events.
    wait_until("the first scrape", async || has_numeric_result(&address, "count(up == 1) == 4").await).await;
    let alert_selector = r#"voldrain_node_host_write_latency_seconds_bucket{le="1.024"}"#;
    assert!(ALERTS.contains(alert_selector) && has_numeric_result(&address, alert_selector).await);
    let load = workspace.start_load().await;
    workspace.run_ok("drain node-0 --label patch").await;

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = Vec::from_iter(panels.filter_map(|panel| panel["targets"].as_array()).flatten());
    assert!(!targets.is_empty());
    let node_query = dashboard["templating"]["list"][1]["query"].as_str().unwrap();
    let node_metric = node_query.strip_prefix("label_values(").unwrap().strip_suffix(", instance)").unwrap();
    assert!(has_numeric_result(&address, &format!("count(count by (instance) ({node_metric})) == 3")).await);
    let check_queries = async {
        for target in targets {
            let expression =
                target["expr"].as_str().unwrap().replace("$__rate_interval", "30m").replace("$node", ".*");
            wait_until(&expression, async || has_numeric_result(&address, &expression).await).await;
        }
    };
    run_with_stalling_node(&workspace, "node-2", check_queries).await;
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn volume_has_no_load_without_its_nodes_and_its_successor_has_no_history() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(1).await;
    let describe = async || workspace.get_json("describe volume volume-0").await;
    let load = workspace.start_load().await;
    wait_until("the volume has a load", async || describe().await["volume"]["load_iops"] != 0).await;
    workspace.run_ok("cluster kill --dir cluster node-0 node-1 node-2").await;
    wait_until("the volume has no load", async || describe().await["volume"]["load_iops"] == 0).await;
    wait_until("the volume is unavailable", async || describe().await["volume"]["health"] == "unavailable")
        .await;
    workspace.run_ok("cluster start --dir cluster node-0 node-1 node-2").await;
    wait_until("the outage is a long wait", async || {
        describe().await["activity"]["long_waits"][0].is_object()
    })
    .await;
    workspace.finish_load(load).await;

    workspace.run_ok("delete volume volume-0 --force").await;
    workspace.run_ok("create volume volume-0 --size 1MiB").await;
    let description = describe().await;
    assert_eq!(description["events"][0]["kind"], "create");
    assert!(!description["events"].to_string().contains("deleted"), "{description}");
    assert!(description["activity"]["long_waits"][0].is_null(), "{description}");
}
