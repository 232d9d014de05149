//! A deposed target and a detached host must not write.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::daemon::{freeze_daemons, list_names, thaw_daemons};
use crate::faults::draw_duration;
use crate::faults::process::restart_daemon;
use crate::load::get_host_nqn;
use crate::network::{get_host_number, link_both_ways};
use crate::nvme::Command;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::volume::{READ, WRITE, WriteKind};

/// Just below `heartbeat_timeout`, so that the target has not yet returned its requests at the failover.
const LINK_RESET_DELAY_MS: std::ops::Range<u64> = 800..1200;
const RECONNECTION_TIME: Duration = Duration::from_secs(3);

/// Host 0 reaches only a target that is cut off from the controllers, and from its replicas while it holds
/// admitted writes. It regains the replicas after the failover, and only they can stop it: host 0 must
/// complete no later request.
///
/// Unless `new_epoch_serves`, the other two replicas cannot reach each other. The new epoch then commits
/// nothing, so the old target's log is still the latest and only the epoch number can refuse it.
pub async fn check_deposed_target(fixture: &Fixture, new_epoch_serves: bool, rng: &mut StdRng) -> Result<()> {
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
        link_both_ways(&peers[..1], if new_epoch_serves { &[] } else { &peers[1..2] }),
    ];
    let partition = network.block_links(&links.concat(), "").await?;
    sleep(draw_duration(rng, LINK_RESET_DELAY_MS)).await;
    // A reset also discards the revocations that the replicas send at the failover.
    let peer_partition = network.reset_links(&link_both_ways(&target, &peers)).await?;
    let device = confined_device.clone();
    let late_write =
        tokio::task::spawn_local(async move { device.write_blocks(0..1, WriteKind::Data).await });
    let has_failed_over = |volume: &Value| volume["target_node"] != nodes[0].name;
    let record = api.poll(&free_device.volume.get_api_path(), "a failover", has_failed_over).await?;
    if new_epoch_serves {
        let write = free_device.write_blocks(0..8, WriteKind::Data);
        timeout(RECOVERY_TIMEOUT, write).await.with_context(|| format!("a write stalled: {free_device}"))?;
        if rng.random_bool(0.5) {
            restart_daemon(nodes[rng.random_range(1..3)], Signal::KILL, Duration::ZERO).await?;
        }
    } else {
        // An optimized path shows that the new target has started its epoch, which fences its own replica.
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !(0..load.node_names.len()).any(|path_index| {
            load.node_names[path_index] != nodes[0].name
                && free_device.host.is_optimized(path_index, free_device.nsid)
        }) {
            ensure!(Instant::now() < deadline, "the new epoch of {record} did not start: {free_device}");
            sleep(Duration::from_millis(5)).await;
        }
        // No member is replaced from here on.
        freeze_daemons(&cluster.controllers).await?;
    }
    let fenced_at = Instant::now();
    network.unblock_links(&peer_partition).await?;
    sleep(RECONNECTION_TIME).await;
    if late_write.is_finished() || load.has_completed_since(confined_device, fenced_at) {
        report::add_violation("deposed-target", format!("{} served {confined_device}", nodes[0].name));
    }
    thaw_daemons(&cluster.controllers)?;
    network.unblock_links(&partition).await?;
    fixture.check_recovery().await?;
    timeout(RECOVERY_TIMEOUT, late_write).await??;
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
