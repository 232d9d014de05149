//! etcd's history, compaction and quota.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use http_body_util::{BodyExt, Full};
use hyper::header::{HeaderMap, HeaderValue};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{TcpListener, TcpStream};
use voldrain_api::ControllerStatus;
use voldrain_controller::store::*;
use voldrain_controller::{Settings, StoreKind};

use crate::store_conformance::{build_standby, connect_backend, win_election};
use crate::support::etcd::EtcdCluster;
use crate::support::*;

const QUOTA_BYTES: u64 = 4 << 20;

fn read_revision(etcd: &EtcdCluster) -> u64 {
    let output = etcd.run_etcdctl(&["get", "absent", "--write-out", "json"]).unwrap();
    serde_json::from_str::<serde_json::Value>(&output).unwrap()["header"]["revision"].as_u64().unwrap()
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn idle_leader_keeps_its_leadership_without_adding_a_revision() {
    let etcd = EtcdCluster::start(1);
    let backend = connect_backend(etcd.build_config()).await;
    let leader_timeout = Duration::from_secs(2);
    let (leader, _) =
        win_election(&mut Standby::new(backend.clone(), "first".to_owned(), leader_timeout)).await;
    let revision = read_revision(&etcd);
    let leader_value = backend.read_keys(&["leader".to_owned()]).await.unwrap().remove(0).unwrap();
    let term = u64::from_str_radix(str::from_utf8(&leader_value[..16]).unwrap(), 16).unwrap();
    let mut standby = Standby::new(backend.clone(), "second".to_owned(), leader_timeout);
    let mut heartbeats = Vec::new();
    // Twelve heartbeats span two timeouts.
    let follow_leader = wait_until("twelve heartbeats", async || {
        assert!(matches!(standby.poll_election().await, Ok(Election::Following { .. })));
        heartbeats.push(backend.read_heartbeat(term).await.unwrap().0.into_iter().max().unwrap());
        heartbeats.retain(|heartbeat| *heartbeat > 0);
        heartbeats.dedup();
        (heartbeats.len() == 12).then_some(())
    });
    tokio::select! {
        error = leader.renew_until_lost() => panic!("{error}"),
        () = follow_leader => {}
    }
    assert_eq!(read_revision(&etcd), revision);
    assert!(etcd.run_etcdctl(&["lease", "list"]).unwrap().lines().skip(1).count() <= 2);
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn read_through_the_log_adds_a_raft_entry_and_no_revision() {
    let etcd = EtcdCluster::start(1);
    let backend = connect_backend(etcd.build_config()).await;
    etcd.run_etcdctl(&["put", "/test/key", "value"]).unwrap();
    let read_position = async || match backend.read_log_position().await.unwrap() {
        LogPosition::Raft { index, later_revision, .. } => (index, later_revision),
        position => panic!("{position:?}"),
    };
    let (first_index, first_revision) = read_position().await;
    for _ in 0..10 {
        let values = backend.read_keys_through_log(&["key".to_owned(), "other".to_owned()]).await.unwrap();
        assert_eq!(values, [Some("value".into()), None]);
    }
    let (index, revision) = read_position().await;
    assert!(index >= first_index + 10, "the Raft index went from {first_index} to {index}");
    assert_eq!(revision, first_revision);
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn idle_leader_steps_down_when_its_store_is_rolled_back() {
    let etcd = EtcdCluster::start(1);
    let backend = connect_backend(etcd.build_config()).await;
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    leader.commit_writes(Vec::new()).await.unwrap();
    etcd.run_etcdctl(&["del", "/test/head"]).unwrap();
    let error = tokio::time::timeout(TEST_TIMEOUT, leader.renew_until_lost()).await.unwrap();
    assert!(matches!(error, StoreError::Deposed), "{error}");
}

async fn send_get(controller: &TestController, path: &str) -> (u16, String) {
    let stream = TcpStream::connect(controller.api_address).await.unwrap();
    send_raw_request(stream, &format!("GET {path}"), &[], "").await
}

async fn is_unready_for_quota(controller: &TestController) -> bool {
    let status: ControllerStatus = serde_json::from_str(&send_get(controller, "/v1/status").await.1).unwrap();
    status.message.is_some_and(|message| message.contains("quota") && message.contains("alarm disarm"))
        && send_get(controller, "/readyz").await.0 == 503
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn controllers_warn_before_the_quota_are_unready_at_it_and_resume_after_the_remedy() {
    let etcd = EtcdCluster::start_with(1, None, &["--quota-backend-bytes", &QUOTA_BYTES.to_string()]);
    let directory = tempfile::TempDir::new().unwrap();
    let controllers = ["first", "second"].map(|name| {
        TestController::start(Settings {
            name: Some(name.to_owned()),
            store: Some(StoreKind::Etcd),
            etcd_endpoints: Some(etcd.endpoints.clone()),
            etcd_quota: Some(ByteSize(QUOTA_BYTES)),
            etcd_compaction_interval: Some(Duration::ZERO),
            leader_timeout: Some(Duration::from_secs(1)),
            ..build_settings(&directory.path().join(name))
        })
        .unwrap()
    });
    let client = build_client(&controllers.each_ref().map(|controller| controller.api_address), None);
    let _nodes =
        start_nodes(&client, &controllers.each_ref().map(|controller| controller.node_address), 3).await;
    let has_warning = async || {
        client
            .get_cluster()
            .await
            .is_ok_and(|summary| summary.warnings.iter().any(|text| text.contains("quota")))
    };
    assert!(!has_warning().await);

    let filler = connect_backend(etcd.build_config()).await;
    let write = [Write { key: "filler".to_owned(), value: Some(vec![1; 32 << 10].into()) }];
    wait_until("three quarters of the quota", async || {
        filler.apply_transaction(&[], &write).await.unwrap();
        (filler.measure_usage().await.unwrap().unwrap().size_bytes > QUOTA_BYTES * 3 / 4).then_some(())
    })
    .await;
    wait_until("the warning", async || has_warning().await.then_some(())).await;

    let error = wait_until("the quota", async || filler.apply_transaction(&[], &write).await.err()).await;
    assert!(matches!(error, StoreError::Full), "{error}");
    for controller in &controllers {
        wait_until("the controller to be unready", async || {
            is_unready_for_quota(controller).await.then_some(())
        })
        .await;
    }
    // Several leader timeouts, in which neither may pass for a standby.
    for controller in controllers.iter().cycle().take(120) {
        assert!(is_unready_for_quota(controller).await);
        let metrics = send_get(controller, "/metrics").await.1;
        for expected in ["is_leader 0", "is_ready 0", &format!("voldrain_store_quota_bytes {QUOTA_BYTES}")] {
            assert!(metrics.contains(expected), "{expected} is missing from {metrics}");
        }
        tokio::time::sleep(Duration::from_millis(25)).await;
    }

    etcd.run_etcdctl(&["compact", "--physical", &read_revision(&etcd).to_string()]).unwrap();
    etcd.run_etcdctl(&["defrag"]).unwrap();
    etcd.run_etcdctl(&["alarm", "disarm"]).unwrap();
    wait_for_online_nodes(&client, 3).await;
    create_volumes(&client, 1).await;
}

/// Answers as etcd 3.6.9 and later answer a user without the root role, with 600 MiB of a 2 GiB quota in use.
/// Earlier releases of 3.6 deny the status too. With `is_status_denied` the list of members is denied as well.
pub async fn serve_restricted_etcd(listener: TcpListener, is_status_denied: bool) {
    let answer_call = move |request: hyper::Request<hyper::body::Incoming>| async move {
        let (status, message): (_, &[u8]) = match request.uri().path() {
            "/etcdserverpb.KV/Compact" => ("7", &[]),
            "/etcdserverpb.Maintenance/Status" | "/etcdserverpb.Cluster/MemberList" if is_status_denied => {
                ("7", &[])
            }
            // dbSize and dbSizeQuota.
            "/etcdserverpb.Maintenance/Status" => {
                ("0", &[0x18, 0x80, 0x80, 0x80, 0xac, 0x02, 0x60, 0x80, 0x80, 0x80, 0x80, 0x08])
            }
            // A header with revision 5.
            _ => ("0", &[0x0a, 2, 0x18, 5]),
        };
        request.into_body().collect().await.unwrap();
        let frame = if message.is_empty() {
            Vec::new()
        } else {
            [&[0, 0, 0, 0, message.len() as u8], message].concat()
        };
        let mut trailers = HeaderMap::new();
        trailers.insert("grpc-status", HeaderValue::from_static(status));
        let body = Full::new(Bytes::from(frame)).with_trailers(async { Some(Ok::<_, Infallible>(trailers)) });
        hyper::Response::builder().header("content-type", "application/grpc").body(body)
    };
    loop {
        let socket = TokioIo::new(listener.accept().await.unwrap().0);
        let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        tokio::spawn(builder.serve_connection(socket, hyper::service::service_fn(answer_call)));
    }
}

#[tokio::test]
async fn denied_compaction_raises_an_early_warning_with_the_remedy() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(serve_restricted_etcd(listener, false));
    let backend = connect_backend(EtcdConfig { endpoints, ..EtcdConfig::default() }).await;
    let maintenance = Arc::new(Maintenance::new(backend));
    let mut health = maintenance.subscribe();
    let (monitor, interval) = (maintenance.clone(), Duration::from_millis(10));
    tokio::spawn(async move { monitor.measure_usage_periodically(interval).await });
    let measured = *health.wait_for(|health| health.usage.is_some()).await.unwrap();
    assert_eq!(measured.usage, Some(Usage { size_bytes: 600 << 20, quota_bytes: 2 << 30 }));
    assert_eq!(measured.describe_problem(), None);

    tokio::spawn(async move { maintenance.compact_periodically(interval).await });
    let warning = wait_until("the warning", async || health.borrow().describe_problem()).await;
    assert!(warning.contains("--auto-compaction-retention"), "{warning}");
}
