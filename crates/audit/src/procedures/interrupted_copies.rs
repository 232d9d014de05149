//! A replica that has caught up keeps every copied block across power losses, without a repair.

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::daemon::{Daemon, list_names};
use crate::faults::catch_up::wait_for_catch_up;
use crate::faults::draw_duration;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::volume::{Device, WriteKind};

const VOLUME_SIZE: usize = 48 << 20;

/// A replica misses an overwrite, and may lose its disk. Its node loses power up to three times during the copy, and
/// once more just after it. The replica then serves all blocks. A repair would hide a lost copy, so none may happen.
pub async fn check_interrupted_copies(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let options = json!({"replica_nodes": list_names(&nodes[..3]), "size": VOLUME_SIZE});
    let (receiver, devices) = (nodes[0], load.create_volume(api, options).await?);
    let path = devices[0].volume.get_api_path();
    overwrite_runs(&devices[0], rng).await;
    cut_power_before_kill(fixture, receiver).await?;
    overwrite_runs(&devices[0], rng).await;
    if rng.random_bool(0.3) {
        receiver.disk.erase_data().await?;
    }
    load.start_workers(&devices);
    let is_idle = rng.random_bool(0.5);
    let catch_up = async {
        for _ in 0..rng.random_range(1..=3) {
            receiver.start()?;
            wait_for_catch_up(receiver).await?;
            sleep(draw_duration(rng, 0..300)).await;
            cut_power_before_kill(fixture, receiver).await?;
        }
        receiver.start()?;
        api.require(json!({"condition": "nodes-in-sync", "nodes": [receiver.name]})).await?;
        cut_power_before_kill(fixture, receiver).await?;
        receiver.start()
    };
    if is_idle {
        load.run_while_idle(catch_up).await?
    } else {
        catch_up.await?
    };

    let corrupt_block_count = report::get_value("corrupt_blocks");
    fixture.check_recovery().await?;
    // The leader may have rebuilt the replica on another node.
    let response = api.send(&format!("{path}/move"), Some(&json!({"to": receiver.name}))).await?;
    api.require(json!({"condition": "moves-finished"})).await?;
    report::add_count("interrupted_copies.served", u64::from(response.status < 300));
    timeout(RECOVERY_TIMEOUT, devices[1].read_all_blocks()).await?;
    let repaired_count = receiver.fetch_metric("voldrain_node_repaired_blocks_total").await?;
    if repaired_count > 0.0 || report::get_value("corrupt_blocks") > corrupt_block_count {
        let message = format!("{} has corrupt blocks, and has repaired {repaired_count}", receiver.name);
        report::add_violation("lost-copy", message);
    }
    load.delete_volume(api, &devices).await
}

/// Writes runs of 32 to 320 KiB with short gaps. Copies bypass the log from 64 KiB, and hosts' writes from 256 KiB.
async fn overwrite_runs(device: &Device, rng: &mut StdRng) {
    let (block_count, mut start) = (device.volume.get_block_count(), 0);
    while start < block_count {
        let end = block_count.min(start + rng.random_range(8..=80));
        device.write_blocks(start..end, WriteKind::Data).await;
        start = end + rng.random_range(1..=16);
    }
}

/// The disks stop before the kill, which waits for the requests in flight. The node is frozen first, or it would report
/// a failed disk. Without ext4, this is a kill.
async fn cut_power_before_kill(fixture: &Fixture, node: &Daemon) -> Result<()> {
    let disks = Vec::from_iter(node.list_disks().filter(|_| fixture.can_cut_power));
    node.send_signal(Signal::STOP)?;
    for disk in &disks {
        disk.shut_down().await?;
    }
    node.stop(Signal::KILL).await?;
    for disk in &disks {
        disk.remount().await?;
    }
    report::add_count("disks_without_power", disks.len() as u64);
    Ok(())
}
