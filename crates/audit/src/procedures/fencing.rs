//! A deposed target and a detached host must not write.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::daemon::list_names;
use crate::faults::draw_duration;
use crate::faults::process::restart_daemon;
use crate::load::get_host_nqn;
use crate::network::{get_host_number, link_both_ways};
use crate::nvme::Command;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::volume::{READ, WRITE, WriteKind};

/// Host 0 reaches only a target that is cut off from the controllers. The target may also lose its
/// replicas while it holds admitted writes, and regains them after the failover. It never learns the new
/// epoch from a controller, so only the replicas can stop it: host 0 must complete no later request.
pub async fn check_deposed_target(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, network, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let request = json!({"replica_nodes": list_names(&nodes[..3]), "target_node": nodes[0].name});
    let devices = load.create_volume(api, request).await?;
    let [confined_device, free_device] = &devices;
    load.start_workers(&devices);
    load.wait_for_progress(RECOVERY_TIMEOUT).await?;

    let target = [nodes[0].number];
    let peers: Vec<_> = nodes[1..].iter().map(|node| node.number).collect();
    let controllers: Vec<_> = cluster.controllers.iter().map(|controller| controller.number).collect();
    let links = [
        link_both_ways(&target, &controllers),
        link_both_ways(&target, &[get_host_number(1)]),
        link_both_ways(&[get_host_number(0)], &peers),
    ];
    let partition = network.block_links(&links.concat(), "").await?;
    sleep(draw_duration(rng, 0..1400)).await;
    let peer_links = if rng.random_bool(0.6) { link_both_ways(&target, &peers) } else { Vec::new() };
    let peer_partition = network.block_links(&peer_links, "").await?;
    let path = free_device.volume.get_api_path();
    api.poll(&path, "a failover", |volume| volume["target_node"] != nodes[0].name).await?;
    let write_through_new_target = async || {
        let write = free_device.write_blocks(0..8, WriteKind::Data);
        timeout(RECOVERY_TIMEOUT, write).await.with_context(|| format!("a write stalled: {free_device}"))
    };
    write_through_new_target().await?;
    let fenced_at = Instant::now();
    if rng.random_bool(0.3) {
        restart_daemon(nodes[rng.random_range(1..3)], Signal::KILL, Duration::ZERO).await?;
    }
    network.unblock_links(&peer_partition).await?;
    // This spans the old target's reconnection, whose TCP retransmissions have backed off.
    while fenced_at.elapsed() < Duration::from_secs(5) {
        write_through_new_target().await?;
        sleep(Duration::from_millis(50)).await;
    }
    if load.has_completed_since(confined_device, fenced_at) {
        report::add_violation("deposed-target", format!("{} served {confined_device}", nodes[0].name));
    }
    network.unblock_links(&partition).await?;
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await
}

/// A write that is delayed in the network until after a forced detach must not take effect.
pub async fn check_forced_detach(fixture: &Fixture) -> Result<()> {
    let Fixture { api, load, .. } = fixture;
    let [writer, reader] = load.create_volume(api, json!({})).await?;
    let name = &reader.volume.name.clone();
    // The history needs every write's outcome, so these requests bypass it.
    let write_block = |byte| {
        let write_data = Rc::new(vec![byte; 4096]);
        writer.host.execute(Command { opcode: WRITE, nsid: writer.nsid, write_data, ..Command::default() })
    };
    let read = Command { opcode: READ, nsid: reader.nsid, read_length: 4096, ..Command::default() };
    let read_block = async || timeout(RECOVERY_TIMEOUT, reader.host.execute(read.clone())).await?;
    timeout(RECOVERY_TIMEOUT, write_block(1)).await.context("the new volume does not serve")??;
    writer.host.expect_removal(writer.nsid);

    let hold_duration = Duration::from_millis(1500);
    (0..load.node_names.len()).for_each(|path_index| writer.host.hold_path(path_index, hold_duration));
    let detach = async {
        api.post(&format!("/v1/volumes/{name}/detach"), json!({"host_nqn": get_host_nqn(0), "force": true}))
            .await?;
        api.require(json!({"condition": "volumes-ready", "volumes": [name]})).await?;
        read_block().await
    };
    let (_, data_after_detach) = tokio::join!(timeout(2 * hold_duration, write_block(2)), detach);
    if data_after_detach? != read_block().await? {
        report::add_violation("forced-detach", format!("{name} changed after its only writer was detached"));
    }
    load.delete_volume(api, &[reader]).await
}
