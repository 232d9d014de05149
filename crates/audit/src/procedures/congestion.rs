//! Drains and faults while the network of a node, a host or all nodes carries a fraction of its load.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::api::get_items;
use crate::daemon::list_names;
use crate::faults::draw_duration;
use crate::faults::process::restart_daemon;
use crate::load::HOST_COUNT;
use crate::network::get_host_number;
use crate::operator::LabelKind;
use crate::report;
use crate::scenario::{Fixture, run_fault_episode};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds the 14.5 s after which a started write is returned. An overload may not end before the congestion does.
const MAX_EPISODE_CONGESTION: Duration = Duration::from_secs(20);

/// The congestion lasts for a retirement, which must complete or name a blocker, and for an episode of faults, which
/// may have an overload. The documents limit no pause here, so the longest request is only recorded.
pub async fn check_congestion(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, network, operator, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let (scope, numbers, rates) = match rng.random_range(0..4) {
        0 => ("host", vec![get_host_number(rng.random_range(0..HOST_COUNT))], ["4mbit", "16mbit"]),
        1 => ("all-nodes", Vec::from_iter(nodes.iter().map(|node| node.number)), ["16mbit", "40mbit"]),
        _ => ("node", vec![nodes[0].number], ["3mbit", "12mbit"]),
    };
    let (rate, queue_length) = (rates[rng.random_range(0..2)], [40, 1000][rng.random_range(0..2)]);
    report::log(format!("congest {scope} {numbers:?}: {rate}, queues of {queue_length} packets"));
    report::add_count(&format!("congestion.{scope}"), 1);
    let (mut episode_rng, is_overloaded) = (StdRng::from_rng(rng), rng.random_bool(0.5));
    let mut episode = pin!(async {
        let overload =
            is_overloaded.then(|| load.overload_volumes(0..HOST_COUNT, MAX_EPISODE_CONGESTION / 2));
        let faults = run_fault_episode(fixture, &fixture.faults, &mut episode_rng);
        tokio::try_join!(faults, try_join_all(overload)).map(drop)
    });
    let drain_and_inject_faults = async {
        load.take_max_latency();
        sleep(draw_duration(rng, 2000..10_000)).await;
        let drained_nodes = list_names(&nodes[rng.random_range(0..2)..2]);
        let start = Instant::now();
        operator.add_label(api, &drained_nodes, LabelKind::Retire).await?;
        let condition = json!({"condition": "nodes-drained", "nodes": drained_nodes, "retire": true});
        if !api.wait_until(condition, DRAIN_TIMEOUT).await? {
            for drain in get_items(&api.post("/v1/drain-status", json!({"nodes": drained_nodes})).await?) {
                ensure!(
                    drain["state"] == "retired" || !get_items(&drain["blockers"]).is_empty(),
                    "the drain names no blocker after {DRAIN_TIMEOUT:?}: {drain}"
                );
                report::log(format!("after {DRAIN_TIMEOUT:?}: {drain}"));
            }
        }
        let (latency, volume) = load.take_max_latency();
        report::log(format!(
            "congested drain of {:?}: a request on {volume} took {latency:?}",
            start.elapsed()
        ));
        report::raise_maximum(&format!("congested_latency_ms.{scope}"), latency.as_millis() as u64);
        operator.remove_all_labels(api).await?;
        report::add_count(
            "congestion.faults_beside_shedding",
            u64::from(is_any_node_shedding(fixture).await?),
        );
        timeout(MAX_EPISODE_CONGESTION, &mut episode).await.ok().transpose()
    };
    let result =
        network.run_with_bandwidth_limit(&numbers, rate, queue_length, drain_and_inject_faults).await;
    if result??.is_none() {
        episode.await?;
    }
    // A node takes minutes to undo all steps of shedding, and a new leader clears them.
    if is_any_node_shedding(fixture).await? {
        restart_daemon(&cluster.controllers[api.get_leader_index()], Signal::KILL, Duration::ZERO).await?;
    }
    Ok(())
}

async fn is_any_node_shedding(fixture: &Fixture) -> Result<bool> {
    Ok(fixture.api.list("/v1/nodes").await?.iter().any(|node| node["shedding"].is_string()))
}
