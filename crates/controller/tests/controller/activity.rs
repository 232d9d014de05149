//! Rankings over the latency reports of a whole fleet.

use std::time::{Duration, Instant};

use futures::{SinkExt, StreamExt, TryStreamExt};
use voldrain_api::{ActivityOrder, SlowCause, TopQuery};
use voldrain_types::control::{ControllerMessage, NodeMessage, NodeStatistics, Report};
use voldrain_types::{
    ACTIVITY_INTERVAL, ACTIVITY_WINDOW, LatencySummary, NodeId, ShardActivity, TargetActivity,
};

use crate::support::emulated_node::{ControlStream, build_hello, open_stream};
use crate::support::{TestCluster, wait_until};

const NODE_COUNT: usize = 300;
const TARGETS_PER_NODE: usize = 150;
const SLOW_NODE_INDEX: usize = 7;

fn build_latencies(latency: Duration) -> LatencySummary {
    LatencySummary { count: 400, total: latency * 400, longest: latency }
}

fn build_heartbeat(node_index: usize, ids: &[NodeId]) -> NodeMessage {
    let build_target = |target_index: usize| {
        let members = [0, 1 + target_index, 1 + target_index + TARGETS_PER_NODE - 1].map(|offset| {
            let index = (node_index + offset) % NODE_COUNT;
            (
                ids[index],
                build_latencies(Duration::from_millis(if index == SLOW_NODE_INDEX { 90 } else { 1 })),
            )
        });
        TargetActivity {
            volume_name: format!("volume-{node_index}-{target_index}"),
            window: ACTIVITY_WINDOW,
            writes: build_latencies(members.iter().map(|(_, writes)| writes.longest).max().unwrap()),
            members: members.into(),
            ..Default::default()
        }
    };
    let shard = ShardActivity { shard_index: 0, targets: (0..TARGETS_PER_NODE).map(build_target).collect() };
    NodeMessage::Heartbeat(NodeStatistics { shard_activities: vec![shard], ..Default::default() })
}

async fn join_cluster(cluster: &TestCluster, node_index: usize) -> (NodeId, ControlStream) {
    let hello = build_hello(&format!("node-{node_index}"));
    let mut stream = open_stream(cluster.controller.node_address, None, hello).await.unwrap();
    loop {
        if let ControllerMessage::Snapshot { node, .. } = stream.try_next().await.unwrap().unwrap() {
            stream.send(NodeMessage::Report(Report::default())).await.unwrap();
            return (node, stream);
        }
    }
}

/// The times are printed and not asserted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_node_is_found_among_45_000_volumes() {
    let cluster = TestCluster::start(0).await;
    let nodes = futures::future::join_all((0..NODE_COUNT).map(|index| join_cluster(&cluster, index))).await;
    let ids: Vec<_> = nodes.iter().map(|(id, _)| *id).collect();
    let mut tasks = tokio::task::JoinSet::new();
    for (index, (_, stream)) in nodes.into_iter().enumerate() {
        let ((mut sink, source), heartbeat) = (stream.split(), build_heartbeat(index, &ids));
        tasks.spawn(source.for_each(async |_| {}));
        tasks.spawn(async move {
            while sink.send(heartbeat.clone()).await.is_ok() {
                tokio::time::sleep(ACTIVITY_INTERVAL).await;
            }
        });
    }

    let query = TopQuery { sort: Some(ActivityOrder::Latency), limit: Some(NODE_COUNT), node: None };
    let nodes = wait_until("every node has reported", async || {
        let nodes = cluster.client.rank_nodes(&query).await.unwrap();
        (nodes.iter().map(|node| node.requests.write_iops).sum::<f64>() == 45_000.0 * 40.0).then_some(nodes)
    })
    .await;
    assert_eq!(nodes[0].name, format!("node-{SLOW_NODE_INDEX}"));
    assert!(
        nodes[0].slowed_volume_count > 400 && nodes[1..].iter().all(|node| node.slowed_volume_count == 0)
    );
    for _ in 0..5 {
        let start_time = Instant::now();
        let volumes = cluster.client.rank_volumes(&query).await.unwrap();
        let volumes_time = start_time.elapsed();
        cluster.client.rank_nodes(&query).await.unwrap();
        println!("top volumes: {volumes_time:?}, top nodes: {:?}", start_time.elapsed() - volumes_time);
        assert_eq!(volumes.len(), NODE_COUNT);
        let mut causes = volumes.into_iter().map(|volume| volume.slowness.unwrap());
        assert!(causes.all(|slowness| slowness.cause == SlowCause::Node && slowness.node == nodes[0].name));
    }
}
