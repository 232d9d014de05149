//! The HTTP API, through the client and as raw requests.

use std::time::Duration;

use futures::TryStreamExt;
use voldrain_api::*;

use crate::support::*;

pub const JSON_TYPE: &str = "Content-Type: application/json";

pub fn build_drain_request(node: &str) -> DrainRequest {
    DrainRequest { nodes: vec![node.to_owned()], label: "patch".to_owned(), retire: false, reason: None }
}

pub fn build_label_request(node: &str, label: &str) -> LabelRequest {
    LabelRequest { nodes: vec![node.to_owned()], label: label.to_owned(), reason: None }
}

pub fn build_drained_condition(node: &str) -> Condition {
    Condition::NodesDrained { nodes: vec![node.to_owned()], retire: false }
}

#[tokio::test]
async fn drain_moves_all_targets_and_is_recorded_in_the_event_log() {
    let cluster = TestCluster::start(5).await;
    let client = &cluster.client;
    create_volumes(client, 20).await;
    let target_count = client.get_node("node-0").await.unwrap().target_count;
    let plan = client.plan_drain(&build_drain_request("node-0")).await.unwrap();
    assert!(target_count > 0 && plan.moves.len() as u64 == target_count);

    client.drain(&build_drain_request("node-0")).await.unwrap();
    assert_condition(client, build_drained_condition("node-0")).await;
    let query = VolumeQuery { target_node: Some("node-0".to_owned()), ..VolumeQuery::default() };
    assert_eq!(client.list_volumes(&query).await.unwrap(), []);
    assert_eq!(client.get_cluster().await.unwrap().switchover_pauses.count, target_count);
    let query = EventQuery { kind: Some("drain".to_owned()), ..EventQuery::default() };
    let events = client.list_events(&query).await.unwrap();
    assert_eq!(
        (events.len(), events[0].actor.as_str(), events[0].node.as_deref()),
        (1, "local", Some("node-0"))
    );
}

#[tokio::test]
async fn every_page_size_lists_each_volume_once() {
    let cluster = TestCluster::start(3).await;
    let expected = create_volumes(&cluster.client, 500).await;
    for limit in [7, 249, 250, 251, 500, 501] {
        let volumes =
            cluster.client.list_volumes(&VolumeQuery { limit: Some(limit), ..VolumeQuery::default() }).await;
        assert!(volumes.unwrap().iter().map(|volume| &volume.name).eq(&expected), "page size {limit}");
    }
    let query = VolumeQuery { search: Some("-049".to_owned()), limit: Some(3), ..VolumeQuery::default() };
    assert_eq!(cluster.client.list_volumes(&query).await.unwrap().len(), 10);
}

#[tokio::test]
async fn invalid_entry_in_the_last_part_of_a_large_apply_changes_nothing() {
    let cluster = TestCluster::start(3).await;
    let mut volumes: Vec<_> = (0..=limits::MAX_VOLUMES_PER_REQUEST)
        .map(|index| build_volume_spec(&format!("volume-{index}")))
        .collect();
    volumes.last_mut().unwrap().target_node = Some("unknown".to_owned());
    let error = cluster.client.apply(&ApplyRequest { volumes, dry_run: false }).await.unwrap_err();
    assert!(error.to_string().contains("unknown"), "{error}");
    assert_eq!(cluster.client.get_cluster().await.unwrap().volumes.total, 0);
}

#[tokio::test]
async fn large_apply_that_runs_out_of_capacity_reports_what_it_created() {
    let cluster = TestCluster::start(3).await;
    let capacity_bytes = cluster.client.get_node("node-0").await.unwrap().capacity_bytes;
    let size = Size((capacity_bytes / 2500).next_multiple_of(4096));
    let volumes = (0..3000).map(|index| VolumeSpec { size, ..build_volume_spec(&format!("volume-{index}")) });
    let request = ApplyRequest { volumes: volumes.collect(), dry_run: false };
    let error = cluster.client.apply(&request).await.unwrap_err();
    assert_eq!(error.get_kind(), Some(ErrorKind::InsufficientCapacity));
    assert!(error.to_string().contains("have created 2000 volumes"), "{error}");
}

#[tokio::test]
async fn wait_that_times_out_is_not_satisfied() {
    let cluster = TestCluster::start(1).await;
    cluster
        .client
        .create_volume(&VolumeSpec { replicas: Some(1), ..build_volume_spec("trapped") })
        .await
        .unwrap();
    cluster.client.drain(&build_drain_request("node-0")).await.unwrap();
    let result =
        cluster.client.wait_until(&build_drained_condition("node-0"), Duration::from_millis(200)).await;
    assert!(matches!(result, Ok(WaitResult { satisfied: false, .. })), "{result:?}");
}

#[tokio::test]
async fn watch_replays_events_and_then_streams_new_ones() {
    let cluster = TestCluster::start(1).await;
    cluster.client.cordon(&build_label_request("node-0", "first")).await.unwrap();
    let mut items = cluster.client.watch(&WatchQuery { after: Some(0) }).await.unwrap();
    assert!(matches!(items.try_next().await, Ok(Some(WatchItem::Summary(_)))));
    cluster.client.cordon(&build_label_request("node-0", "second")).await.unwrap();
    for expected in cluster.client.list_events(&EventQuery::default()).await.unwrap() {
        let event = wait_until("an event", async || match items.try_next().await.unwrap().unwrap() {
            WatchItem::Event(event) => Some(event),
            WatchItem::Summary(_) => None,
        });
        assert_eq!(event.await, expected);
    }
}

#[tokio::test]
async fn bad_requests_are_refused_with_a_json_error() {
    let cluster = TestCluster::start(0).await;
    let long_name = format!("GET /v1/volumes/{}", "a".repeat(254));
    let filtered_wait = r#"{"until": {"condition": "volumes-healthy", "volumes": ["a"]}, "timeout_ms": 1}"#;
    let long_wait = r#"{"until": {"condition": "moves-finished"}, "timeout_ms": 60001}"#;
    for (request_line, headers, body, expected_status, expected_text) in [
        ("GET /v1/nothing", &[][..], "", 404, "no call GET /v1/nothing"),
        ("PUT /v1/volumes", &[], "", 404, "no call PUT /v1/volumes"),
        ("GET /v1/volumes/missing", &[], "", 404, "missing"),
        ("GET /v1/volumes?limit=0", &[], "", 400, "page size is 0"),
        ("GET /v1/volumes?limit=10001", &[], "", 413, "the limit is 10000"),
        ("GET /v1/volumes?colour=red", &[], "", 400, "unknown field `colour`"),
        (&long_name, &[], "", 413, "the limit is 253"),
        ("POST /v1/volumes", &[JSON_TYPE], "{", 400, "JSON"),
        ("POST /v1/volumes", &[JSON_TYPE], r#"{"name": "a", "size": "big"}"#, 400, "size"),
        ("POST /v1/cordon", &["Content-Type: text/plain"], "{}", 400, "application/json"),
        ("POST /v1/apply", &[JSON_TYPE, "Content-Length: 4194305"], "", 413, "the limit is 4194304"),
        ("POST /v1/wait", &[JSON_TYPE], filtered_wait, 400, "unknown field `volumes`"),
        ("PUT /v1/host-secret", &[JSON_TYPE], r#"{"host_nqn": "nqn.a"}"#, 400, "missing field `secret`"),
        ("POST /v1/wait", &[JSON_TYPE], long_wait, 413, "the limit is 60000"),
    ] {
        let (status, body) = cluster.send_raw(request_line, headers, body).await;
        let error: ApiError = serde_json::from_str(&body).unwrap();
        assert!(
            status == expected_status && error.message.contains(expected_text),
            "{request_line}: {status} {error}"
        );
    }
}

#[tokio::test]
async fn openapi_document_defines_every_schema_that_it_references() {
    let (_, body) = TestCluster::start(0).await.send_raw("GET /v1/openapi.json", &[], "").await;
    let document: serde_json::Value = serde_json::from_str(&body).unwrap();
    assert!(document["paths"]["/v1/drains"]["post"]["requestBody"].is_object());
    let states = voldrain_api::NodeState::ALL;
    assert_eq!(document["components"]["schemas"]["NodeState"]["enum"], serde_json::json!(states));
    for reference in body.split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is undefined");
    }
}

#[tokio::test]
async fn metrics_describe_the_cluster_without_a_series_per_volume() {
    let cluster = TestCluster::start(4).await;
    create_volumes(&cluster.client, 8).await;
    // Placement is random, so the node does not always get exactly a quarter of the targets.
    let target_count = cluster.client.get_node("node-0").await.unwrap().target_count;
    assert!(target_count > 0);
    cluster.client.drain(&build_drain_request("node-0")).await.unwrap();
    assert_condition(&cluster.client, build_drained_condition("node-0")).await;
    let allocated_bytes = 8 * 3 * build_volume_spec("any").size.0;
    let (_, metrics) = cluster.send_raw("GET /metrics", &[], "").await;
    for expected in [
        "voldrain_controller_is_leader 1\n",
        "voldrain_volumes{health=\"healthy\"} 8\n",
        "voldrain_volumes_by_redundancy{in_sync=\"3+\"} 8\n",
        "voldrain_nodes{state=\"drained\"} 1\n",
        &format!("voldrain_capacity_bytes{{kind=\"allocated\"}} {allocated_bytes}\n"),
        "voldrain_drain_remaining{node=\"node-0\"} 0\n",
        &format!("voldrain_switchover_pause_seconds_bucket{{le=\"+Inf\"}} {target_count}\n"),
    ] {
        assert!(metrics.contains(expected), "{expected:?} is not in {metrics}");
    }
    assert!(!metrics.contains("volume-0") && !metrics.contains("node-1"));
}

#[tokio::test]
async fn stalled_node_and_unread_watch_delay_no_other_request() {
    let cluster = TestCluster::start(4).await;
    let _unread_watch = cluster.client.watch(&WatchQuery::default()).await.unwrap();
    cluster.nodes[3].set_stalled(true);
    let place_volume = |name: &str, nodes: [usize; 3]| VolumeSpec {
        replica_nodes: nodes.map(|index| format!("node-{index}")).into(),
        ..build_volume_spec(name)
    };
    let volumes = (0..2000).map(|index| place_volume(&format!("{index:0>250}"), [1, 2, 3])).collect();
    cluster.client.apply(&ApplyRequest { volumes, dry_run: false }).await.unwrap();
    cluster.client.create_volume(&place_volume("bystander", [0, 1, 2])).await.unwrap();
    assert_condition(&cluster.client, Condition::VolumesReady { volumes: vec!["bystander".to_owned()] })
        .await;
}

#[tokio::test]
async fn only_one_of_two_concurrent_creations_with_different_sizes_succeeds() {
    let cluster = TestCluster::start(3).await;
    let build_spec = |size_bytes| VolumeSpec {
        size: Size(size_bytes),
        update_scope: UpdateScope::Nothing,
        ..build_volume_spec("v")
    };
    let (small, large) = (build_spec(4 << 20), build_spec(8 << 20));
    let results = tokio::join!(cluster.client.create_volume(&small), cluster.client.create_volume(&large));
    let ((Ok(volume), Err(error)) | (Err(error), Ok(volume))) = results else { panic!("{results:?}") };
    assert_eq!(error.get_kind(), Some(ErrorKind::Conflict));
    let error = cluster.client.create_volume(&build_spec(16 << 20)).await.unwrap_err();
    assert_eq!(error.get_kind(), Some(ErrorKind::Conflict));
    let repeated = cluster.client.create_volume(&build_spec(volume.size_bytes)).await.unwrap();
    assert_eq!((repeated.uuid, repeated.size_bytes), (volume.uuid, volume.size_bytes));
}

#[tokio::test]
async fn repeated_node_name_counts_once_in_a_drain_status() {
    let cluster = TestCluster::start(2).await;
    let body = r#"{"nodes": ["node-1", "node-0", "node-1"]}"#;
    let (_, response) = cluster.send_raw("POST /v1/drain-status", &[JSON_TYPE], body).await;
    assert_eq!(response.matches("\"node\":").count(), 2, "{response}");
}
