//! A backup of the control store is restored after the volumes have changed, as docs/recovery.md describes.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::backup::BackupMethod;
use super::{STALL_DURATION, retry_until_ok};
use crate::api::{get_items, list_replica_nodes};
use crate::daemon::{Daemon, kill_daemons, list_names, start_daemons};
use crate::features::run_without_demotion;
use crate::load::{TWO_REPLICA_VOLUME_INDEX, get_host_nqn};
use crate::operator::LabelKind;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::volume::Device;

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
    // Only beside old nodes does safety depend on the detection of the restore, so that variant has half the runs.
    let variants = [NodesKeepRunning, SomeNodesRestart, SomeNodesStayDown, AllNodesRestart];
    let variant =
        variants.get(rng.random_range(0..2 * variants.len())).copied().unwrap_or(OldNodesReturnFirst);
    let method = BackupMethod::choose(cluster, rng);
    report::log(format!("store restore: {variant:?}, {method:?}"));
    report::add_count(&format!("restores.{variant:?}"), 1);
    report::add_count(&format!("restore_methods.{method:?}"), 1);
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
    // Beside the old nodes alone, this volume has enough replicas to serve the data of the backup.
    let request = json!({"replica_nodes": list_names(&nodes[..3]), "target_node": nodes[0].name});
    let pinned_devices = load.create_volume(api, request).await?;
    load.start_workers(&pinned_devices);

    // A growth also waits for an absent node whose replica has been rebuilt elsewhere, which the volume no longer lists.
    let record = api.get(&changed_devices[0].volume.get_api_path()).await?;
    let replica_nodes = list_replica_nodes(&record, &["in-sync", "syncing", "stale"]);
    let has_absent_member = old_nodes.iter().any(|node| replica_nodes.contains(&&*node.name));

    let back_up_store = async {
        method.back_up_running_store(cluster).await?;
        kill_daemons(cluster.list_control_plane()).await?;
        kill_daemons(old_nodes.iter().copied()).await?;
        method.back_up_stopped_store(cluster).await?;
        start_daemons(cluster.list_control_plane())?;
        if variant == OldNodesReturnFirst {
            end_wait_for_absent_nodes(fixture, &pinned_devices[0]).await?;
        }
        load.wait_for_progress(RECOVERY_TIMEOUT).await.context("no service after the backup")
    };
    // With demotion, a new leader cannot continue a volume without two of its three replicas (docs/demotion.md).
    match variant {
        OldNodesReturnFirst => run_without_demotion(api, back_up_store).await?,
        _ => back_up_store.await?,
    }
    load.delete_volume(api, &deleted_devices).await?;
    let created_devices = load.create_volume(api, json!({})).await?;
    load.start_workers(&created_devices);
    let changed_devices = change_volume(fixture, changed_devices, has_absent_member).await?;
    let changed_paths = [&created_devices[0], &changed_devices[0]].map(|device| device.volume.get_api_path());
    let expected_records = [api.get(&changed_paths[0]).await?, api.get(&changed_paths[1]).await?];
    change_placement(fixture, current_nodes[0], rng).await?;
    operator.remove_all_labels(api).await?;
    // The restore must keep this label, and must not bring back the removed ones.
    operator.add_label(api, &list_names(&current_nodes[1..2]), LabelKind::Cordon).await?;

    kill_daemons(cluster.list_control_plane()).await?;
    kill_daemons(restarted_nodes.iter().copied()).await?;
    method.restore_store(cluster).await?;
    start_daemons(&cluster.controllers)?;
    let rebuild_store = async || {
        if method == BackupMethod::NoBackup {
            // It is refused until a node has connected.
            retry_until_ok(async || api.post("/v1/recover-store", json!({"from_nodes": true})).await).await?;
        }
        anyhow::Ok(())
    };
    if variant == OldNodesReturnFirst {
        start_daemons(old_nodes.iter().copied())?;
        rebuild_store().await?;
        sleep(Duration::from_secs(12)).await;
    }
    let (late_nodes, early_nodes) =
        restarted_nodes.split_at(if variant == SomeNodesStayDown { restarted_nodes.len() } else { 0 });
    start_daemons(early_nodes.iter().copied())?;
    if variant != OldNodesReturnFirst {
        rebuild_store().await?;
    }
    if variant == NodesKeepRunning {
        load.wait_for_progress(RECOVERY_TIMEOUT).await.context("I/O stopped beside a restored store")?;
    }
    sleep(Duration::from_secs(4 * late_nodes.len() as u64)).await;
    report::log(api.get("/v1/cluster").await?["store_rollback"].to_string());
    start_daemons(late_nodes.iter().copied())?;
    api.poll("/v1/cluster", "the end of the recovery", |summary| {
        summary["store_rollback"].is_null() && summary["online_node_count"] == cluster.nodes.len()
    })
    .await?;

    for (path, expected) in changed_paths.iter().zip(&expected_records) {
        let actual = api.get(path).await?;
        let has_new_epoch = actual["epoch"].as_u64() > expected["epoch"].as_u64();
        if !has_new_epoch || summarize_record(&actual) != summarize_record(expected) {
            report::add_violation("restore", format!("expected {expected} after {variant:?}, got {actual}"));
        }
    }
    let response = api.send(&deleted_devices[0].volume.get_api_path(), None).await?;
    ensure!(response.status == 404, "a deleted volume has reappeared after {variant:?}: {}", response.body);
    operator.remove_all_labels(api).await?;
    // A new volume must reuse no identifier.
    let later_devices = load.create_volume(api, json!({})).await?;
    load.start_workers(&later_devices);
    fixture.check_recovery().await?;
    for devices in [created_devices, changed_devices, later_devices, pinned_devices] {
        load.delete_volume(api, &devices).await?;
    }
    Ok(())
}

/// Two replicas of `device` stopped with the control plane, so its leader cannot rule out a rollback. The volume
/// must wait and name `recover store --assume-current`, which is then run.
async fn end_wait_for_absent_nodes(fixture: &Fixture, device: &Device) -> Result<()> {
    let has_remedy = |volume: &Value| {
        volume["health"] == "unavailable" && volume["message"].to_string().contains("--assume-current")
    };
    fixture.api.poll(&device.volume.get_api_path(), "a wait for the absent nodes", has_remedy).await?;
    let mut read = std::pin::pin!(device.read_all_blocks());
    let is_waiting = timeout(STALL_DURATION, &mut read).await.is_err();
    ensure!(is_waiting, "{device} serves while two absent nodes may have later writes");
    fixture.api.post("/v1/recover-store", json!({"assume_current": true})).await?;
    timeout(RECOVERY_TIMEOUT, read).await.with_context(|| format!("{device} waits after `assume_current`"))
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
async fn change_volume(
    fixture: &Fixture,
    [detached, kept]: [Device; 2],
    has_absent_member: bool,
) -> Result<[Device; 2]> {
    let Fixture { api, load, .. } = fixture;
    let (volume, path) = (&kept.volume, kept.volume.get_api_path());
    let size = 2 * volume.get_size();
    api.post(&format!("{path}/grow"), json!({"size": size})).await?;
    detached.host.expect_removal(detached.nsid);
    api.post(&format!("{path}/detach"), json!({"host_nqn": get_host_nqn(0), "force": true})).await?;
    let ready_condition = json!({"condition": "volumes-ready", "volumes": [volume.name]});
    // Beside a replica whose node is absent, a volume grows only while it is detached.
    if has_absent_member {
        sleep(STALL_DURATION).await;
        let record = api.get(&path).await?;
        ensure!(record["pending_size_bytes"] == size, "a volume grew beside an absent node: {record}");
        kept.host.expect_removal(kept.nsid);
        api.post(&format!("{path}/detach"), json!({"host_nqn": get_host_nqn(1), "force": true})).await?;
        api.require(ready_condition.clone()).await?;
        api.post(&format!("{path}/attach"), json!({"host_nqn": get_host_nqn(1)})).await?;
    }
    let record = api.post(&format!("{path}/attach"), json!({"host_nqn": get_host_nqn(2)})).await?;
    api.require(ready_condition).await?;
    volume.extend_to(size);
    let devices = [Device::new(volume, &record, &load.hosts[2])?, Device::new(volume, &record, &kept.host)?];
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
