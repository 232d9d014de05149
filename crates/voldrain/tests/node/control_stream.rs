//! How a node finds, follows and leaves controllers.

use std::net::SocketAddr;
use std::time::Duration;

use rustix::process::Signal;
use tempfile::tempdir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixDatagram};
use uuid::Uuid;
use voldrain_types::StoreRevision;
use voldrain_types::control::{ControllerMessage, NodeMessage};

use crate::harness::{CLUSTER, NodeProcess, NodeStream, ScriptedController, run_with_timeout};

async fn accept_node(controller: &ScriptedController, revision: u64) -> NodeStream {
    let mut stream = controller.accept_stream().await;
    stream.send_empty_snapshot(CLUSTER, revision).await;
    stream.wait_for_revision(revision).await;
    stream
}

async fn stop_node(mut node: NodeProcess, mut stream: NodeStream) {
    node.send_signal(Signal::TERM);
    stream.wait_for_shutdown_request().await;
    stream.send_message(ControllerMessage::ShutdownPermitted).await;
    assert!(node.wait_for_exit().await.success());
}

#[tokio::test]
async fn leader_is_found_behind_a_frozen_and_a_refusing_controller() {
    let (frozen, standby, leader) =
        tokio::join!(ScriptedController::bind(), ScriptedController::bind(), ScriptedController::bind());
    let directory = tempdir().unwrap();
    let _node = NodeProcess::start(directory.path(), &[&frozen, &standby, &leader]);
    let mut refused_stream = standby.accept_stream().await;
    refused_stream.send_message(ControllerMessage::Refused { reason: "not the leader".into() }).await;
    assert_eq!(refused_stream.receive_message().await, None);
    let mut stream = accept_node(&leader, 5).await;
    stream.wait_for_message(|message| matches!(message, NodeMessage::Heartbeat(_)).then_some(())).await;
}

#[tokio::test]
async fn silent_leader_is_replaced() {
    let (first, second) = tokio::join!(ScriptedController::bind(), ScriptedController::bind());
    let directory = tempdir().unwrap();
    let _node = NodeProcess::start(directory.path(), &[&first, &second]);
    let mut silent_stream = accept_node(&first, 5).await;
    let mut stream = second.accept_stream().await;
    assert_eq!((stream.hello.cluster, stream.hello.seen_revision), (Some(CLUSTER), StoreRevision(5)));
    stream.send_empty_snapshot(CLUSTER, 6).await;
    stream.wait_for_revision(6).await;
    while silent_stream.receive_message().await.is_some() {}
}

#[tokio::test]
async fn snapshot_of_a_rolled_back_store_or_another_cluster_is_not_applied_after_a_restart() {
    let (controller, directory) = (ScriptedController::bind().await, tempdir().unwrap());
    let node = NodeProcess::start(directory.path(), &[&controller]);
    stop_node(node, accept_node(&controller, 9).await).await;
    let _node = NodeProcess::start(directory.path(), &[&controller]);
    for (cluster, revision) in [(CLUSTER, 8), (Uuid::from_u128(8), 100)] {
        let mut stream = controller.accept_stream().await;
        assert_eq!((stream.hello.cluster, stream.hello.seen_revision), (Some(CLUSTER), StoreRevision(9)));
        stream.send_empty_snapshot(cluster, revision).await;
        assert_eq!(stream.receive_message().await, None);
    }
    accept_node(&controller, 9).await;
}

#[tokio::test]
async fn host_gets_no_answer_before_the_first_snapshot() {
    let (controller, directory) = (ScriptedController::bind().await, tempdir().unwrap());
    let _node = NodeProcess::start(directory.path(), &[&controller]);
    let mut stream = controller.accept_stream().await;
    let mut host = TcpStream::connect(("127.0.0.1", stream.hello.nvme_endpoint.port)).await.unwrap();
    let mut initialize_request = [0; 128];
    (initialize_request[2], initialize_request[4]) = (128, 128);
    host.write_all(&initialize_request).await.unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(300), host.read_u8()).await.is_err());
    stream.send_empty_snapshot(CLUSTER, 1).await;
    let pdu_type = run_with_timeout(host.read_u8()).await.unwrap();
    assert_eq!(pdu_type, 1, "expected an initialization response");
}

#[tokio::test]
async fn shutdown_request_is_repeated_to_a_new_leader() {
    let (controller, directory) = (ScriptedController::bind().await, tempdir().unwrap());
    let mut node = NodeProcess::start(directory.path(), &[&controller]);
    let mut stream = accept_node(&controller, 1).await;
    node.send_signal(Signal::TERM);
    stream.wait_for_shutdown_request().await;
    drop(stream);
    let mut stream = controller.accept_stream().await;
    stream.send_empty_snapshot(CLUSTER, 2).await;
    stream.wait_for_shutdown_request().await;
    stream.send_message(ControllerMessage::ShutdownPermitted).await;
    assert!(node.wait_for_exit().await.success());
}

#[tokio::test]
async fn node_that_is_not_retired_exits_at_the_shutdown_timeout() {
    let (controller, directory) = (ScriptedController::bind().await, tempdir().unwrap());
    let mut command = NodeProcess::build_command("node-1", directory.path(), &[&controller]);
    let mut node = NodeProcess::spawn(command.args(["--shutdown-timeout", "200ms"]));
    let _stream = accept_node(&controller, 1).await;
    node.send_signal(Signal::TERM);
    assert!(node.wait_for_exit().await.success());
}

#[tokio::test]
async fn service_manager_is_notified_that_the_node_is_ready() {
    let (controller, directory) = (ScriptedController::bind().await, tempdir().unwrap());
    let socket_path = directory.path().join("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    let mut command = NodeProcess::build_command("node-1", &directory.path().join("data"), &[&controller]);
    let _node = NodeProcess::spawn(command.env("NOTIFY_SOCKET", socket_path));
    let mut message = Vec::with_capacity(256);
    run_with_timeout(socket.recv_buf(&mut message)).await.unwrap();
    assert!(message.starts_with(b"READY=1\n"));
}

async fn fetch_page(address: SocketAddr, path: &str) -> String {
    let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).await.unwrap();
    run_with_timeout(socket.read_to_string(&mut response)).await.unwrap();
    response
}

#[tokio::test]
async fn node_is_healthy_before_its_first_snapshot_and_ready_after_it() {
    let (controller, directory) = (ScriptedController::bind().await, tempdir().unwrap());
    let address = voldrain_cluster::reserve_address().unwrap();
    let mut command = NodeProcess::build_command("node-1", directory.path(), &[&controller]);
    let _node = NodeProcess::spawn(command.args(["--metrics-listen", &address.to_string()]));
    let mut stream = controller.accept_stream().await;
    assert!(fetch_page(address, "/healthz").await.starts_with("HTTP/1.1 200"));
    assert!(fetch_page(address, "/readyz").await.starts_with("HTTP/1.1 503"));
    stream.send_empty_snapshot(CLUSTER, 1).await;
    stream.wait_for_revision(1).await;
    assert!(fetch_page(address, "/readyz").await.starts_with("HTTP/1.1 200"));
    assert!(fetch_page(address, "/metrics").await.contains("\nvoldrain_node_controller_connected 1\n"));
}
