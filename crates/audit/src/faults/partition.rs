//! Faults of the network.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use super::draw_duration;
use super::process::restart_daemon;
use crate::api::{get_items, get_text};
use crate::cluster::{NVME_PORT, REPLICATION_PORT};
use crate::load::HOST_COUNT;
use crate::network::{get_host_number, link_both_ways};
use crate::scenario::Fixture;

/// Lists the numbers of all daemons and hosts, except those in `excluded`.
pub fn list_other_numbers(fixture: &Fixture, excluded: &[u8]) -> Vec<u8> {
    let daemon_numbers = fixture.cluster.list_daemons().map(|daemon| daemon.number);
    let numbers = daemon_numbers.chain((0..HOST_COUNT).map(get_host_number));
    numbers.filter(|number| !excluded.contains(number)).collect()
}

pub async fn block_links(
    fixture: &Fixture,
    links: &[(u8, u8)],
    filter: &str,
    duration: Duration,
) -> Result<()> {
    let name = fixture.network.block_links(links, filter).await?;
    sleep(duration).await;
    fixture.network.unblock_links(&name).await
}

pub async fn isolate_side(fixture: &Fixture, side: &[u8], duration: Duration) -> Result<()> {
    block_links(fixture, &link_both_ways(side, &list_other_numbers(fixture, side)), "", duration).await
}

/// Returns the nftables expression that matches `percent` of the packets.
pub fn format_loss_filter(percent: u32) -> String {
    format!("numgen random mod 100 < {percent}")
}

/// Drops `percent` of what participant `number` sends and receives.
pub async fn drop_packets(fixture: &Fixture, number: u8, percent: u32, duration: Duration) -> Result<()> {
    let links = link_both_ways(&[number], &list_other_numbers(fixture, &[number]));
    block_links(fixture, &links, &format_loss_filter(percent), duration).await
}

/// Drops what participant `number` sends or what it receives, for all its peers or for some.
pub async fn block_one_direction(
    fixture: &Fixture,
    number: u8,
    duration: Duration,
    rng: &mut StdRng,
) -> Result<()> {
    let (is_reversed, is_partial) = (rng.random_bool(0.5), rng.random_bool(0.5));
    let mut peers = list_other_numbers(fixture, &[number]);
    peers.retain(|_| !is_partial || rng.random_bool(0.5));
    let links: Vec<_> =
        peers.into_iter().map(|peer| if is_reversed { (peer, number) } else { (number, peer) }).collect();
    block_links(fixture, &links, "", duration).await
}

pub async fn block_data_ports(
    fixture: &Fixture,
    number: u8,
    duration: Duration,
    rng: &mut StdRng,
) -> Result<()> {
    let ports =
        [format!("{REPLICATION_PORT}"), format!("{NVME_PORT}"), format!("{REPLICATION_PORT}, {NVME_PORT}")];
    let filter =
        format!("meta l4proto tcp ct original proto-dst {{ {} }}", ports[rng.random_range(0..ports.len())]);
    block_links(
        fixture,
        &link_both_ways(&[number], &list_other_numbers(fixture, &[number])),
        &filter,
        duration,
    )
    .await
}

/// Holds a host's writes to a target, lets another target acknowledge their retries, and releases
/// them after a failover may have returned the volume to the first one.
pub async fn hold_bytes_across_epochs(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    // The volume with this index is busy, and is written by the host with the same index.
    let host_index = rng.random_range(0..HOST_COUNT);
    let path = fixture.load.volumes[host_index].get_api_path();
    let volume = fixture.api.get(&path).await?;
    let find_node_index =
        |name: &serde_json::Value| fixture.load.node_names.iter().position(|node_name| name == node_name);
    let mut replica_nodes = get_items(&volume["replicas"]).iter().map(|replica| &replica["node"]);
    let destination = replica_nodes.find(|&name| *name != volume["target_node"]);
    let (Some(target_index), Some(destination)) = (find_node_index(&volume["target_node"]), destination)
    else {
        return Ok(());
    };
    let duration = draw_duration(rng, 1200..2500);
    let deadline = Instant::now() + duration;
    let host = &fixture.load.hosts[host_index];
    host.hold_path(target_index, duration);
    sleep(Duration::from_millis(30)).await;
    host.abandon_path(target_index, duration + Duration::from_millis(300));
    fixture.api.send(&format!("{path}/move"), Some(&json!({"to": destination}))).await?;
    sleep(Duration::from_millis(400)).await;
    restart_daemon(fixture.cluster.get_node(get_text(destination))?, Signal::KILL, Duration::from_secs(1))
        .await?;
    sleep_until(deadline).await;
    Ok(())
}
