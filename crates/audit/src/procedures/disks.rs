//! The promises of docs/disks.md about a node with several disks.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::daemon::{Daemon, kill_daemons, list_names, start_daemons};
use crate::disk::Disk;
use crate::faults::storage::{find_disk_status, send_disk_action};
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};

/// The documented 2 s in which a node finds a new disk, and a margin.
const DISK_DETECTION_DELAY: Duration = Duration::from_secs(3);

fn get_second_disk(node: &Daemon) -> &Disk {
    node.second_disk.as_ref().expect("the layout has second disks")
}

async fn wait_for_disk_state(fixture: &Fixture, node: &Daemon, state: &str) -> Result<()> {
    let has_state = |view: &Value| find_disk_status(view, get_second_disk(node), state).is_some();
    fixture
        .api
        .poll(&format!("/v1/nodes/{}", node.name), &format!("a {state} disk"), has_state)
        .await
        .map(drop)
}

/// A disk is evacuated, deleted, erased and accepted again, while its node keeps running.
pub async fn check_disk_replacement(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, .. } = fixture;
    let node = cluster.shuffle_nodes(rng)[0];
    let disk = get_second_disk(node);
    send_disk_action(api, node, disk, "evacuate").await?;
    let is_empty = |view: &Value| {
        find_disk_status(view, disk, "working").is_some_and(|status| status["replica_count"] == 0)
    };
    api.poll(&format!("/v1/nodes/{}", node.name), "an evacuated disk", is_empty).await?;
    send_disk_action(api, node, disk, "delete").await?;
    super::retry_until_ok(async || {
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", node.get_pid().context("no process")?))?;
        let mut paths = descriptors.flatten().flat_map(|entry| entry.path().read_link());
        let open_path = paths.find(|path| path.starts_with(&disk.mount_point));
        ensure!(open_path.is_none(), "{} keeps {open_path:?} open on a deleted disk", node.name);
        Ok(())
    })
    .await?;
    disk.erase_data().await?;
    sleep(DISK_DETECTION_DELAY).await;
    send_disk_action(api, node, disk, "replace").await?;
    wait_for_disk_state(fixture, node, "working").await
}

/// Both nodes of a volume boot without the disks that hold it. It must wait, `delete disk` must refuse to give
/// up its data, and a volume on the other disks of these nodes must serve.
pub async fn check_unmounted_second_disks(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let nodes = &cluster.shuffle_nodes(rng)[..2];
    let send_data_directory_actions = async |action: &str| {
        for node in nodes {
            let request = json!({"disk": "data_dir", "action": action});
            api.post(&format!("/v1/nodes/{}/disks", node.name), request).await?;
        }
        anyhow::Ok(())
    };
    // An evacuating disk takes no replica, so these go to the second disks.
    send_data_directory_actions("evacuate").await?;
    let waiting_devices = load.create_volume(api, json!({"replica_nodes": list_names(nodes)})).await?;
    send_data_directory_actions("cancel-evacuation").await?;
    waiting_devices[0].write_all_blocks().await;
    fixture.check_recovery().await?;
    kill_daemons(nodes.iter().copied()).await?;
    for node in nodes {
        get_second_disk(node).hide_data().await?;
        node.start()?;
        wait_for_disk_state(fixture, node, "missing").await?;
    }
    let mut read = std::pin::pin!(waiting_devices[1].read_all_blocks());
    let is_waiting = timeout(Duration::from_secs(2), &mut read).await.is_err();
    ensure!(is_waiting, "{} serves without its disks", waiting_devices[1]);
    for node in nodes {
        let result = send_disk_action(api, node, get_second_disk(node), "delete").await;
        ensure!(format!("{result:?}").contains("answered 409"), "delete disk on {}: {result:?}", node.name);
    }
    let serving_devices = load.create_volume(api, json!({"replica_nodes": list_names(nodes)})).await?;
    load.start_workers(&serving_devices);
    kill_daemons(nodes.iter().copied()).await?;
    for node in nodes {
        get_second_disk(node).unmount().await?;
    }
    start_daemons(nodes.iter().copied())?;
    timeout(RECOVERY_TIMEOUT, read).await.context("the volume did not resume on its own disks")?;
    fixture.check_recovery().await?;
    load.delete_volume(api, &serving_devices).await?;
    load.delete_volume(api, &waiting_devices).await
}
