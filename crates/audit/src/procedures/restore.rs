//! A backup of the control store is restored after the volumes have changed, as docs/recovery.md describes.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::retry_until_ok;
use crate::api::{get_items, get_text, list_replica_nodes};
use crate::daemon::{Daemon, kill_daemons, start_daemons};
use crate::load::{TWO_REPLICA_VOLUME_INDEX, get_host_nqn};
use crate::operator::LabelKind;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::shell::run_command;
use crate::volume::Device;

const BACKUP_PATH: &str = "/dev/shm/store-backup";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    NodesKeepRunning,
    SomeNodesRestart,
    /// One or two nodes return only after the others, so that their volumes wait.
    SomeNodesStayDown,
    AllNodesRestart,
    /// Two nodes are down from the backup on, and at first are the only ones beside the restored store.
    OldNodesReturnFirst,
}

/// The load checks that no write is lost and no read is stale meanwhile.
pub async fn check_store_restore(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    use Variant::*;
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let variants =
        [NodesKeepRunning, SomeNodesRestart, SomeNodesStayDown, AllNodesRestart, OldNodesReturnFirst];
    let variant = variants[rng.random_range(0..variants.len())];
    // Otherwise the files of the store are copied. Neither way has a step that tells the controllers.
    let uses_command = rng.random_bool(0.5);
    report::log(format!("store restore: {variant:?}, with the backup command: {uses_command}"));
    report::add_count("restores_by_command", u64::from(uses_command));
    report::add_count(&format!("restores.{variant:?}"), 1);
    let stores = if cluster.etcd_members.is_empty() { &cluster.controllers } else { &cluster.etcd_members };
    let mut nodes = cluster.shuffle_nodes(rng);
    if [OldNodesReturnFirst, SomeNodesStayDown].contains(&variant) {
        // The first two nodes stay down. If they held all replicas of a volume, it would not serve after
        // the backup.
        let record = api.get(&load.volumes[TWO_REPLICA_VOLUME_INDEX].get_api_path()).await?;
        let holders = list_replica_nodes(&record, &["in-sync"]);
        nodes[1..].sort_by_key(|node| holders.contains(&&*node.name));
    }
    let (old_nodes, current_nodes) = nodes.split_at(if variant == OldNodesReturnFirst { 2 } else { 0 });
    let restarted_nodes = match variant {
        NodesKeepRunning => &[],
        SomeNodesRestart => &current_nodes[..rng.random_range(1..=3)],
        SomeNodesStayDown => &current_nodes[..rng.random_range(1..=2)],
        AllNodesRestart | OldNodesReturnFirst => current_nodes,
    };
    let changed_devices = load.create_volume(api, json!({})).await?;
    let deleted_devices = load.create_volume(api, json!({})).await?;
    deleted_devices[0].write_all_blocks().await;

    if uses_command {
        retry_until_ok(async || download_backup(fixture).await).await?;
    }
    kill_daemons(cluster.list_control_plane()).await?;
    kill_daemons(old_nodes.iter().copied()).await?;
    for store in stores.iter().filter(|_| !uses_command) {
        store.disk.back_up_data().await?;
    }
    start_daemons(cluster.list_control_plane())?;
    load.wait_for_progress(RECOVERY_TIMEOUT).await.context("no service after the backup")?;
    load.delete_volume(api, &deleted_devices).await?;
    let created_devices = load.create_volume(api, json!({})).await?;
    load.start_workers(&created_devices);
    let changed_devices = change_volume(fixture, changed_devices).await?;
    let changed_paths = [&created_devices[0], &changed_devices[0]].map(|device| device.volume.get_api_path());
    let expected_records = [api.get(&changed_paths[0]).await?, api.get(&changed_paths[1]).await?];
    change_placement(fixture, current_nodes[0], rng).await?;
    operator.remove_all_labels(api).await?;

    kill_daemons(cluster.list_control_plane()).await?;
    kill_daemons(restarted_nodes.iter().copied()).await?;
    for store in stores.iter().filter(|_| !uses_command) {
        store.disk.restore_data().await?;
    }
    start_daemons(&cluster.etcd_members)?;
    if uses_command {
        let verb = format!("restore {BACKUP_PATH} --force");
        // etcd may have no leader yet.
        retry_until_ok(async || cluster.controllers[0].run_other_verb(&verb).await).await?;
    }
    start_daemons(&cluster.controllers)?;
    if variant == OldNodesReturnFirst {
        start_daemons(old_nodes.iter().copied())?;
        sleep(Duration::from_secs(12)).await;
    }
    let (late_nodes, early_nodes) =
        restarted_nodes.split_at(if variant == SomeNodesStayDown { restarted_nodes.len() } else { 0 });
    start_daemons(early_nodes.iter().copied())?;
    if variant == NodesKeepRunning {
        load.wait_for_progress(RECOVERY_TIMEOUT).await.context("I/O stopped beside a restored store")?;
    }
    sleep(Duration::from_secs(4 * late_nodes.len() as u64)).await;
    report::log(get_text(&api.get("/v1/cluster").await?["store_rollback"]));
    start_daemons(late_nodes.iter().copied())?;
    api.poll("/v1/cluster", "the end of the recovery", |summary| {
        summary["store_rollback"].is_null() && summary["online_node_count"] == summary["node_count"]
    })
    .await?;

    for (path, expected) in changed_paths.iter().zip(&expected_records) {
        let actual = api.get(path).await?;
        let has_new_epoch = actual["epoch"].as_u64() > expected["epoch"].as_u64();
        if !has_new_epoch || summarize_record(&actual) != summarize_record(expected) {
            report::add_violation("restore", format!("expected {expected} after {variant:?}, got {actual}"));
        }
    }
    // The deleted volume reappears without data, and a new one must reuse no identifier.
    load.delete_volume(api, &deleted_devices).await?;
    let later_devices = load.create_volume(api, json!({})).await?;
    load.start_workers(&later_devices);
    fixture.check_recovery().await?;
    for devices in [created_devices, changed_devices, later_devices] {
        load.delete_volume(api, &devices).await?;
    }
    Ok(())
}

async fn download_backup(fixture: &Fixture) -> Result<()> {
    for endpoint in fixture.cluster.get_api_endpoints() {
        let url = format!("{endpoint}/v1/backup");
        if run_command(&["curl", "--silent", "--fail", "-X", "POST", "--output", BACKUP_PATH, &url])
            .await
            .is_ok()
        {
            return Ok(());
        }
    }
    bail!("no controller returned a backup")
}

/// Returns the parts of a volume's record that hosts depend on.
fn summarize_record(record: &Value) -> Value {
    let attachments = get_items(&record["attachments"]).iter();
    let mut attachments: Vec<_> =
        attachments.map(|item| format!("{} {}", item["host_nqn"], item["nsid"])).collect();
    attachments.sort();
    json!([record["uuid"], record["size_bytes"], record["replica_count"], record["min_copies"], attachments])
}

/// Grows the volume, detaches host 0 and attaches host 2. Returns its devices, which are under load.
async fn change_volume(fixture: &Fixture, [detached, kept]: [Device; 2]) -> Result<[Device; 2]> {
    let Fixture { api, load, .. } = fixture;
    let (volume, path) = (&kept.volume, kept.volume.get_api_path());
    let size = 2 * volume.get_size();
    api.post(&format!("{path}/grow"), json!({"size": size})).await?;
    detached.host.expect_removal(detached.nsid);
    api.post(&format!("{path}/detach"), json!({"host_nqn": get_host_nqn(0), "force": true})).await?;
    let record = api.post(&format!("{path}/attach"), json!({"host_nqn": get_host_nqn(2)})).await?;
    api.require(json!({"condition": "volumes-ready", "volumes": [volume.name]})).await?;
    volume.extend_to(size);
    let devices = [Device::new(volume, &record, &load.hosts[2])?, kept];
    load.start_workers(&devices);
    Ok(devices)
}

/// Makes random changes, and retires `node` so that some epochs are certain to change.
async fn change_placement(fixture: &Fixture, node: &Daemon, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, load, operator, .. } = fixture;
    operator.add_label(api, std::slice::from_ref(&node.name), LabelKind::Retire).await?;
    let is_finished = Cell::new(false);
    let wait = async {
        sleep(Duration::from_secs(5)).await;
        is_finished.set(true);
        Ok(())
    };
    tokio::try_join!(wait, operator.make_changes(api, load, StdRng::from_rng(rng), &is_finished)).map(drop)
}
