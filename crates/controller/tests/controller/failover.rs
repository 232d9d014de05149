//! Restarts of a controller, and elections among several.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use tempfile::TempDir;
use voldrain_api::*;
use voldrain_controller::{Settings, StoreKind};
use voldrain_types::control::{ControllerMessage, Hello};

use crate::api::{build_drain_request, build_drained_condition};
use crate::support::emulated_node::{EmulatedNode, build_hello, open_stream};
use crate::support::etcd::EtcdCluster;
use crate::support::*;

struct ReplicatedCluster {
    nodes: Vec<EmulatedNode>,
    controllers: Vec<TestController>,
    client: Client,
    etcd: EtcdCluster,
}

impl ReplicatedCluster {
    async fn start(leader_timeout: Duration) -> Self {
        let etcd = EtcdCluster::start(3);
        let unused_directory = TempDir::new().unwrap();
        let start_controller = |index| {
            TestController::start(Settings {
                name: Some(format!("controller-{index}")),
                store: Some(StoreKind::Etcd),
                etcd_endpoints: Some(etcd.endpoints.clone()),
                leader_timeout: Some(leader_timeout),
                ..build_settings(unused_directory.path())
            })
            .unwrap()
        };
        let controllers: Vec<_> = (0..2).map(start_controller).collect();
        let (api_addresses, node_addresses): (Vec<_>, Vec<_>) =
            controllers.iter().map(|controller| (controller.api_address, controller.node_address)).unzip();
        let client = build_client(&api_addresses, None);
        let nodes = start_nodes(&client, &node_addresses, 5).await;
        Self { nodes, controllers, client, etcd }
    }

    async fn remove_leader(&mut self) -> TestController {
        let leader_name = self.client.get_cluster().await.unwrap().leader;
        self.controllers.remove(leader_name.trim_start_matches("controller-").parse().unwrap())
    }
}

/// Node 1 gets no replica.
async fn create_volumes_beside_empty_node(client: &Client) {
    let request = LabelRequest { nodes: vec!["node-1".to_owned()], label: "empty".to_owned(), reason: None };
    client.cordon(&request).await.unwrap();
    create_volumes(client, 20).await;
}

#[tokio::test]
async fn drain_finishes_after_a_restart_without_another_command() {
    let cluster = TestCluster::start(5).await;
    create_volumes_beside_empty_node(&cluster.client).await;
    // No destination reads anything. Nodes 0 and 1 save the label, which the reply needs.
    cluster.nodes[2..].iter().for_each(|node| node.set_stalled(true));
    let drains = cluster.client.drain(&build_drain_request("node-0")).await.unwrap();
    assert_eq!(drains[0].state, NodeState::Draining);
    let events = cluster.client.list_events(&EventQuery::default()).await.unwrap();

    let cluster = cluster.restart_controller(|_| {});
    cluster.nodes.iter().for_each(|node| node.set_stalled(false));
    assert_condition(&cluster.client, build_drained_condition("node-0")).await;
    assert!(cluster.client.list_events(&EventQuery::default()).await.unwrap().starts_with(&events));
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn standby_finishes_the_drain_of_a_killed_leader() {
    let mut cluster = ReplicatedCluster::start(Duration::from_secs(2)).await;
    create_volumes_beside_empty_node(&cluster.client).await;
    // No destination reads anything. Nodes 0 and 1 save the label, which the reply needs.
    cluster.nodes[2..].iter().for_each(|node| node.set_stalled(true));
    cluster.client.drain(&build_drain_request("node-0")).await.unwrap();
    drop(cluster.remove_leader().await);
    cluster.nodes.iter().for_each(|node| node.set_stalled(false));
    assert_condition(&cluster.client, build_drained_condition("node-0")).await;
    assert_eq!(cluster.client.get_node("node-0").await.unwrap().drain_labels, ["patch"]);
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn stopped_leader_hands_over_before_its_timeout() {
    let mut cluster = ReplicatedCluster::start(TEST_TIMEOUT * 2).await;
    cluster.remove_leader().await.stop().unwrap();
    wait_for_online_nodes(&cluster.client, 5).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn drain_completes_with_an_etcd_member_lost() {
    let mut cluster = ReplicatedCluster::start(Duration::from_secs(2)).await;
    create_volumes(&cluster.client, 20).await;
    cluster.etcd.members.remove(0);
    cluster.client.drain(&build_drain_request("node-0")).await.unwrap();
    assert_condition(&cluster.client, build_drained_condition("node-0")).await;
}

#[tokio::test]
async fn store_restored_from_a_backup_is_detected_and_reuses_no_epoch() {
    let backup = tempfile::NamedTempFile::new().unwrap();
    let cluster = TestCluster::start(3).await;
    let name = create_volumes(&cluster.client, 1).await.remove(0);
    let cluster = cluster.restart_controller(|directory| {
        std::fs::copy(directory.join("store.redb"), backup.path()).unwrap();
    });
    wait_for_online_nodes(&cluster.client, 3).await;
    let target_node = cluster.client.get_volume(&name).await.unwrap().target_node;
    cluster.client.drain(&build_drain_request(&target_node)).await.unwrap();
    assert_condition(&cluster.client, build_drained_condition(&target_node)).await;
    let used_epoch = cluster.client.get_volume(&name).await.unwrap().epoch;

    let cluster = cluster.restart_controller(|directory| {
        std::fs::copy(backup.path(), directory.join("store.redb")).unwrap();
    });
    let client = &cluster.client;
    assert_condition(client, Condition::VolumesReady { volumes: vec![name.clone()] }).await;
    assert!(client.get_volume(&name).await.unwrap().epoch > used_epoch);
}

#[tokio::test]
async fn client_names_each_unreachable_endpoint() {
    let cluster = TestCluster::start(0).await;
    let address = cluster.controller.api_address;
    drop(cluster.controller);
    let message = cluster.client.get_cluster().await.unwrap_err().to_string();
    assert!(message.contains(&format!("http://{address}: Connection refused")), "{message}");
}

#[tokio::test]
async fn first_request_after_a_restart_sees_the_nodes() {
    let cluster = TestCluster::start(3).await;
    create_volumes(&cluster.client, 5).await;
    let mut cluster = cluster.restart_controller(|_| {});
    assert_eq!(cluster.client.get_cluster().await.unwrap().volumes.healthy, 5);

    cluster.nodes.pop();
    let mut cluster = cluster.restart_controller(|_| {});
    assert_eq!(cluster.client.get_cluster().await.unwrap().online_node_count, 2);

    // Nodes that have restarted get their snapshots only after the wait for the missing one.
    cluster.nodes.clear();
    let cluster = cluster.restart_controller(|_| {});
    let _node = EmulatedNode::start("node-0", &[cluster.controller.node_address], None);
    assert_eq!(cluster.client.get_cluster().await.unwrap().online_node_count, 1);
}

#[tokio::test]
async fn store_is_attested_by_more_nodes_than_may_join_at_once() {
    const NODE_COUNT: usize = 150;
    let mut cluster = TestCluster::start(NODE_COUNT).await;
    create_volumes(&cluster.client, NODE_COUNT).await;
    let cluster_id = cluster.client.get_cluster().await.unwrap().cluster_id;
    cluster.nodes.clear();
    let cluster = cluster.restart_controller(|_| {});
    let address = cluster.controller.node_address;
    // The nodes have restarted too, so none has a recent heartbeat. None connects a second time.
    let receive_snapshot = async |index| {
        let hello = Hello { cluster: Some(cluster_id), ..build_hello(&format!("node-{index}")) };
        let connect = async || open_stream(address, None, hello.clone()).await.ok();
        let message = wait_until("the leader to accept the stream", connect).await.try_next().await;
        assert!(matches!(message, Ok(Some(ControllerMessage::Snapshot { .. }))), "{message:?}");
    };
    tokio::time::timeout(TEST_TIMEOUT, join_all((0..NODE_COUNT).map(receive_snapshot))).await.unwrap();
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn leader_that_hears_no_node_resigns_to_its_standby() {
    let cluster = ReplicatedCluster::start(Duration::from_secs(2)).await;
    let first_leader = cluster.client.get_cluster().await.unwrap().leader;
    let index: usize = first_leader.trim_start_matches("controller-").parse().unwrap();
    // More nodes than are online join, and then send nothing on their open streams.
    let mut silent_streams = Vec::new();
    for number in 0..=cluster.nodes.len() {
        let hello = build_hello(&format!("silent-{number}"));
        silent_streams.push(open_stream(cluster.controllers[index].node_address, None, hello).await.unwrap());
    }
    let wait_for_successor = async {
        while !cluster.client.get_cluster().await.is_ok_and(|summary| summary.leader != first_leader) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_successor).await.unwrap();
    wait_for_online_nodes(&cluster.client, 5).await;
}
