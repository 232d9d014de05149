//! Events beyond the event log, and the metrics of each volume.

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use voldrain_api::limits::MAX_EVENT_COUNT;
use voldrain_api::{ApplyRequest, EventQuery, Size, VolumeSpec};

use crate::harness::{HOST_NQN, Workspace, open_volume, wait_until};

#[tokio::test]
async fn events_beyond_the_log_outlast_a_crash_of_the_controller() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    let client = workspace.open_cluster().create_client().unwrap();
    // Each round logs one event for each volume.
    for max_iops in 1..=(MAX_EVENT_COUNT as u64 / 250 + 20) {
        let build_spec = |index| VolumeSpec {
            name: format!("volume-{index}"),
            size: Size(1 << 20),
            replicas: Some(1),
            max_iops: Some(max_iops),
            ..Default::default()
        };
        client
            .apply(&ApplyRequest { volumes: (0..250).map(build_spec).collect(), dry_run: false })
            .await
            .unwrap();
    }
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    let events = client.list_events(&EventQuery::default()).await.unwrap();
    assert!(events.len() > 25_000 && events.iter().map(|event| event.sequence).eq(1..=events.len() as u64));
    let limits = workspace.get_json("get events volume-7 --kind limit").await;
    assert_eq!(limits.as_array().unwrap().len(), 100);
    assert_eq!(
        workspace.get_json("get events volume-7 --kind create --last 5").await[0]["volume"],
        "volume-7"
    );
    assert_eq!(workspace.get_json("get events --until 1h").await, json!([]));
}

/// Returns the first controller's HTTP response for `path`.
pub async fn fetch_metrics(workspace: &Workspace, path: &str) -> String {
    let address = workspace.open_cluster().get_daemon("controller-0").unwrap().get_http_address();
    let (mut stream, mut text) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes()).await.unwrap();
    stream.read_to_string(&mut text).await.unwrap();
    text
}

/// Returns the value of the series `voldrain_volume_NAME` of the volume `db`.
async fn find_metric(workspace: &Workspace, name: &str) -> Option<f64> {
    let text = fetch_metrics(workspace, "/metrics/volumes").await;
    let series =
        format!(r#"voldrain_volume_{name}{{volume="db",namespace="shop",persistentvolumeclaim="data-0"}} "#);
    text.lines().find_map(|line| line.strip_prefix(&series)?.parse().ok())
}

#[tokio::test]
async fn volume_metrics_have_its_claim_latency_and_used_bytes_also_under_a_new_leader() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let description: Value =
        workspace.get_json(&format!("create volume db --size 64MiB --host {HOST_NQN}")).await;
    workspace.run("set volume db --claim 'shop/a\"b'").await.expect_error("claim's name");
    workspace.run_ok("set volume db --claim shop/data-0").await;
    let (_host, volume) = open_volume(&description).await;
    volume.write(0, vec![1; 4 << 20].into()).await.unwrap();
    volume.write(8 << 20, vec![1; 4096].into()).await.unwrap();
    let has_used_bytes = async || {
        find_metric(&workspace, "used_bytes")
            .await
            .is_some_and(|bytes| (4 << 20..5 << 20).contains(&(bytes as u64)))
    };
    wait_until("the used bytes are reported", has_used_bytes).await;
    wait_until("the latency is reported", async || {
        volume.write(8 << 20, vec![1; 4096].into()).await.unwrap();
        find_metric(&workspace, "write_latency_seconds").await.is_some_and(|seconds| seconds > 0.0)
    })
    .await;
    assert_eq!(find_metric(&workspace, "size_bytes").await, Some(f64::from(64 << 20)));
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    wait_until("the new leader has the used bytes", has_used_bytes).await;
    assert!(
        workspace.get_json("describe volume db").await["activity"]["used_bytes"].as_u64() >= Some(4 << 20)
    );
    workspace.run_ok("delete volume db --force").await;
    assert_eq!(find_metric(&workspace, "size_bytes").await, None);
}
