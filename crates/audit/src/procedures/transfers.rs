//! Backups, restores, exports and imports have exactly the blocks of their source, whatever fails meanwhile.

use std::cell::Cell;
use std::fs;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use super::fills::interrupt_fill;
use super::serving_restore::{inject_faults, overwrite_ranges};
use super::{retry_until_ok, run_rollout};
use crate::api::{get_items, get_text};
use crate::cluster::NODE_CONFIG_FILE;
use crate::faults::draw_duration;
use crate::payload::decode_block;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};
use crate::snapshot_contents::{Contents, Snapshot};
use crate::volume::Volume;

const VOLUME_SIZE: usize = 32 << 20;
const CLIENT_CONFIG_FILE: &str = "/dev/shm/client.toml";
const REPOSITORY_DIRECTORY: &str = "/dev/shm/repository";
const IMAGE_FILE: &str = "/dev/shm/image";

/// Takes three backups of a volume under load and deletes one. The others are exported, and one of them is restored. A
/// snapshot is then exported, and imported over another volume's data.
pub async fn check_transfers(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, load, .. } = fixture;
    configure_repository(fixture, rng).await?;
    let devices = load.create_volume(api, json!({"size": VOLUME_SIZE})).await?;
    let volume = &devices[0].volume;
    load.start_workers(&devices);
    let mut backups = Vec::new();
    for _ in 0..3 {
        overwrite_ranges(&devices[0], rng).await;
        let (backup, blocks) =
            run_with_faults(fixture, volume, rng, volume.record_snapshot(back_up_volume(fixture, volume)))
                .await?;
        backups.push((backup?, Contents(blocks.into())));
    }
    backups.shuffle(rng);
    run_client(fixture, &["delete", "backup", &backups.swap_remove(0).0]).await?;
    for (id, contents) in &backups {
        run_client(fixture, &["export", "--from-backup", id, IMAGE_FILE]).await?;
        check_image(volume, contents, id)?;
    }
    let (id, contents) = &backups[0];
    let record = load.post_volume(api, json!({"source": {"backup": id}, "size": VOLUME_SIZE})).await?;
    let restored_devices = load.build_devices(&volume.create_clone(&record), &record)?;
    interrupt_fill(fixture, contents, &restored_devices, volume, rng).await?;
    report::add_count("transfers.restores", 1);

    let snapshot = Snapshot::create(api, volume, "exported").await?;
    let reference = snapshot.get_reference();
    let export = retry_until_ok(async || run_client(fixture, &["export", &reference, IMAGE_FILE]).await);
    run_with_faults(fixture, volume, rng, export).await??;
    check_image(volume, &snapshot.contents, &reference)?;

    let destination = &restored_devices[0].volume;
    load.detach_volume(api, &restored_devices).await?;
    let arguments = ["import", &destination.name, IMAGE_FILE, "--raw"];
    let import = retry_until_ok(async || run_client(fixture, &arguments).await);
    run_with_faults(fixture, destination, rng, import).await??;
    let imported_devices = load.attach_volume(api, destination).await?;
    snapshot.contents.check_device(&imported_devices[0]).await?;
    report::add_count("transfers.imports", 1);
    load.start_workers(&imported_devices);
    fixture.check_recovery().await?;
    load.delete_volume(api, &imported_devices).await?;
    load.delete_volume(api, &devices).await
}

/// Gives the nodes and the client an encrypted repository, unless they have it. The nodes read it at their next start.
async fn configure_repository(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    if fs::exists(REPOSITORY_DIRECTORY)? {
        return Ok(());
    }
    fs::create_dir(REPOSITORY_DIRECTORY)?;
    fs::write(
        "/dev/shm/repository.key",
        format!("{:032x}{:032x}", rng.random::<u128>(), rng.random::<u128>()),
    )?;
    let table =
        format!("[repositories.audit]\nurl = 'file://{REPOSITORY_DIRECTORY}'\nkey_file = 'repository.key'");
    // The limit makes a backup last for several faults.
    fs::write(NODE_CONFIG_FILE, format!("backup_bandwidth = '16MiB'\n{table}"))?;
    fs::write(CLIENT_CONFIG_FILE, format!("endpoints = {:?}\n{table}", fixture.cluster.get_api_endpoints()))?;
    run_rollout(fixture, &fixture.load.node_names, Signal::KILL, rng.random()).await
}

/// Returns the backup's identifier.
async fn back_up_volume(fixture: &Fixture, volume: &Volume) -> Result<String> {
    let (path, request_id) =
        (volume.get_api_path(), format!("00000000-0000-4000-8000-{:012x}", rand::random::<u32>()));
    fixture
        .api
        .post(&format!("{path}/backup"), json!({"repository": "audit", "request_id": request_id}))
        .await?;
    let find_result = |record: &Value| {
        let mut requests = get_items(&record["protection"]["requests"]).iter();
        let request = requests.find(|request| request["request_id"] == *request_id)?;
        (!request["backup"].is_null() || !request["error"].is_null()).then(|| request.clone())
    };
    let record = fixture.api.poll(&path, "a finished backup", |record| find_result(record).is_some()).await?;
    let result = find_result(&record).context("the result is missing")?;
    ensure!(result["error"].is_null(), "the backup of {} failed: {result}", volume.name);
    report::add_count("transfers.backups", 1);
    Ok(get_text(&result["backup"]["id"]).to_owned())
}

/// Injects up to three rounds of faults into the nodes of `volume` and the leader, until `operation` has ended. The
/// cluster must then recover.
async fn run_with_faults<T>(
    fixture: &Fixture,
    volume: &Volume,
    rng: &mut StdRng,
    operation: impl Future<Output = T>,
) -> Result<T> {
    let is_finished = Cell::new(false);
    let run_operation = async {
        let output = operation.await;
        is_finished.set(true);
        Ok(output)
    };
    let interrupt = async {
        let mut can_lose_data = true;
        for _ in 0..3 {
            sleep(draw_duration(rng, 0..600)).await;
            let record = fixture.api.get(&volume.get_api_path()).await?;
            if !is_finished.get() {
                report::add_count("transfers.faults", 1);
                inject_faults(fixture, &record, &mut can_lose_data, rng).await?;
            }
        }
        anyhow::Ok(())
    };
    let (output, ()) = try_join(run_operation, interrupt).await?;
    fixture.check_recovery().await?;
    Ok(output)
}

async fn run_client(fixture: &Fixture, arguments: &[&str]) -> Result<()> {
    let mut command = Command::new(&*fixture.cluster.nodes[0].program.borrow());
    command.args(["--config", CLIENT_CONFIG_FILE]).args(arguments).kill_on_drop(true);
    let output = timeout(RECOVERY_TIMEOUT, command.output()).await;
    let output = output.with_context(|| format!("{arguments:?} did not end"))??;
    let stderr = String::from_utf8_lossy(&output.stderr);
    report::log(format!("{arguments:?} ended with {}: {stderr}", output.status));
    ensure!(output.status.success(), "{arguments:?} failed: {stderr}");
    Ok(())
}

/// Requires that `IMAGE_FILE`, which is an export of `source`, has `contents`.
fn check_image(volume: &Volume, contents: &Contents, source: &str) -> Result<()> {
    let image = fs::read(IMAGE_FILE)?;
    ensure!(image.len() == VOLUME_SIZE, "the image of {source} has {} bytes", image.len());
    let blocks = image.chunks(volume.block_size).enumerate();
    let values: Result<Vec<_>, _> =
        blocks.map(|(index, block)| decode_block(block, volume.get_payload_address(index))).collect();
    report::add_count("transfers.exports", 1);
    values
        .and_then(|values| contents.check_values(&values))
        .map_err(|message| anyhow!("the image of {source} is wrong: {message}"))
}
