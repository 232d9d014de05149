//! Clones and reverts have exactly their snapshot's contents, whatever fails while they are filled.

use anyhow::Result;
use rand::prelude::*;
use serde_json::json;
use tokio::time::sleep;

use super::retry_until_ok;
use super::serving_restore::{inject_faults, overwrite_ranges};
use crate::daemon::list_names;
use crate::faults::draw_duration;
use crate::report;
use crate::scenario::Fixture;
use crate::snapshot_contents::{Contents, Snapshot};
use crate::volume::{Device, Volume};

const VOLUME_SIZE: usize = 32 << 20;

/// Takes three snapshots of a volume under load, while one of its replicas may be away, and deletes one. Another
/// is cloned, and so is the volume itself. The volume is then reverted to each of the two.
pub async fn check_clones_and_reverts(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, operator, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let block_size = if rng.random_bool(0.3) { 512 } else { 4096 };
    let size = VOLUME_SIZE / if block_size == 512 { 4 } else { 1 };
    let options =
        json!({"replica_nodes": list_names(&nodes[..3]), "size": size, "logical_block_size": block_size});
    let mut devices = load.create_volume(api, options).await?;
    let volume = devices[0].volume.clone();
    fixture.features.apply_demotion(api, &volume).await?;
    load.start_workers(&devices);
    let mut snapshots = Vec::new();
    for index in 0..3 {
        if index == 1 && rng.random_bool(0.6) {
            operator.retire_nodes(api, &list_names(&nodes[..rng.random_range(1..=2)])).await?;
        }
        overwrite_ranges(&devices[0], rng).await;
        snapshots.push(Snapshot::create(api, &volume, &format!("fill-{index}")).await?);
    }
    snapshots.shuffle(rng);
    api.delete(&format!("/v1/snapshots/{}", snapshots.swap_remove(0).get_reference())).await?;
    overwrite_ranges(&devices[0], rng).await;
    operator.remove_all_labels(api).await?;

    // A clone beside its parent reads it locally, or from another shard.
    let options = match rng.random_range(0..3) {
        0 => json!({"replica_nodes": list_names(&nodes[..3])}),
        1 => json!({"replica_nodes": list_names(&nodes[3..])}),
        _ => json!({}),
    };
    let clone = snapshots[0].start_clone(api, load, options).await?;
    interrupt_fill(fixture, &snapshots[0].contents, &clone, &volume, rng).await?;
    load.delete_volume(api, &clone).await?;

    // The snapshot of such a clone is taken after its creation, and before it serves.
    let start_clone = async {
        let record = load.post_volume(api, json!({"source": {"volume": volume.name}})).await?;
        api.require(json!({"condition": "volumes-ready", "volumes": [record["name"]]})).await?;
        load.build_devices(&volume.create_clone(&record), &record)
    };
    let (clone, blocks) = volume.record_snapshot(start_clone).await;
    let clone = clone?;
    Contents(blocks.into()).check_device(&clone[0]).await?;
    load.start_workers(&clone);

    for snapshot in &snapshots {
        devices = start_revert(fixture, &devices, snapshot, rng).await?;
        interrupt_fill(fixture, &snapshot.contents, &devices, &volume, rng).await?;
    }
    load.delete_volume(api, &devices).await?;
    fixture.check_recovery().await?;
    load.delete_volume(api, &clone).await
}

/// Detaches the volume, sometimes grows it, starts its revert, and attaches it again at once.
async fn start_revert(
    fixture: &Fixture,
    devices: &[Device; 2],
    snapshot: &Snapshot,
    rng: &mut StdRng,
) -> Result<[Device; 2]> {
    let Fixture { api, load, .. } = fixture;
    let (volume, path) = (&devices[0].volume, devices[0].volume.get_api_path());
    if rng.random_bool(0.3) {
        let size = volume.get_size() + (1 << 20);
        api.post(&format!("{path}/grow"), json!({"size": size})).await?;
        api.require(json!({"condition": "volumes-ready", "volumes": [volume.name]})).await?;
        volume.extend_to(size);
    }
    overwrite_ranges(&devices[0], rng).await;
    load.detach_volume(api, devices).await?;
    report::log(format!("revert to {}", snapshot.get_reference()));
    // It is refused until the detaches have taken effect.
    let (revert_path, request) = (format!("{path}/revert"), json!({"snapshot": snapshot.name}));
    retry_until_ok(async || api.post(&revert_path, request.clone()).await).await?;
    report::add_count("reverts", 1);
    load.attach_volume(api, volume).await
}

/// Injects faults into the volume of `devices` and into `source`, while a host waits to read `contents`. The load then
/// overwrites the volume, so that a fill that is repeated after a later fault loses writes.
pub async fn interrupt_fill(
    fixture: &Fixture,
    contents: &Contents,
    devices: &[Device; 2],
    source: &Volume,
    rng: &mut StdRng,
) -> Result<()> {
    let Fixture { api, load, .. } = fixture;
    let read_contents = async {
        contents.check_device(&devices[0]).await?;
        load.start_workers(devices);
        Ok(())
    };
    let interrupt = async {
        let mut can_lose_data = true;
        for _ in 0..rng.random_range(2..=4) {
            let mut record = api.get(&devices[0].volume.get_api_path()).await?;
            report::add_count("fills.faults_while_filling", u64::from(!record["fill"].is_null()));
            if rng.random_bool(0.3) {
                record = api.get(&source.get_api_path()).await?;
            }
            inject_faults(fixture, &record, &mut can_lose_data, rng).await?;
            sleep(draw_duration(rng, 0..300)).await;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(read_contents, interrupt)?;
    fixture.check_recovery().await
}
