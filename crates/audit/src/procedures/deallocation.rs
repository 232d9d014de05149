//! Deallocation frees space on every replica.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::{Result, ensure};
use serde_json::json;

use super::retry_until_ok;
use crate::daemon::Daemon;
use crate::payload::find_blocks;
use crate::scenario::Fixture;
use crate::volume::WriteKind;

/// A tenth of this exceeds the headroom that the shared files keep, as the engine's README describes it.
const VOLUME_BYTES: u64 = 256 << 20;

fn get_allocated_bytes(node: &Daemon) -> Result<u64> {
    node.list_shard_files("container-").iter().map(|path| Ok(fs::metadata(path)?.blocks() * 512)).sum()
}

/// A fully written volume is deallocated, and must read as zeros. The files must shrink by nine tenths of
/// its size, and another volume must take no more than a tenth beyond that.
pub async fn check_freed_space(fixture: &Fixture) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    // Otherwise the first writes to other volumes' blocks would take the space that this one frees.
    load.overwrite_volumes(&Vec::from_iter(load.volumes.iter().map(|volume| &*volume.name))).await;
    let nodes = &cluster.nodes[..3];
    let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
    let request = json!({"replica_nodes": names, "size": VOLUME_BYTES});
    let devices = load.create_volume(api, request.clone()).await?;
    let volume = &devices[0].volume;
    devices[0].write_all_blocks().await;
    let mut written_sizes = Vec::new();
    for node in nodes {
        retry_until_ok(async || {
            let count_blocks = |path| Ok(find_blocks(&fs::read(path)?, volume.tag).count());
            let block_count =
                node.list_shard_files("container-").into_iter().map(count_blocks).sum::<Result<usize>>()?;
            ensure!(
                block_count >= volume.get_block_count(),
                "{} has {block_count} blocks of {}",
                node.name,
                volume.name
            );
            Ok(())
        })
        .await?;
        written_sizes.push(get_allocated_bytes(node)?);
    }

    devices[1].write_blocks(0..volume.get_block_count(), WriteKind::Deallocation).await;
    for (node, written_bytes) in nodes.iter().zip(&written_sizes) {
        retry_until_ok(async || {
            let freed_bytes = written_bytes.saturating_sub(get_allocated_bytes(node)?);
            ensure!(freed_bytes > VOLUME_BYTES / 10 * 9, "{} has freed only {freed_bytes} bytes", node.name);
            Ok(())
        })
        .await?;
    }
    devices[0].read_all_blocks().await;
    let next_devices = load.create_volume(api, request).await?;
    next_devices[0].write_all_blocks().await;
    for (node, written_bytes) in nodes.iter().zip(written_sizes) {
        retry_until_ok(async || {
            let added_bytes = get_allocated_bytes(node)?.saturating_sub(written_bytes);
            ensure!(
                added_bytes < VOLUME_BYTES / 10,
                "the files of {} grew by {added_bytes} bytes",
                node.name
            );
            Ok(())
        })
        .await?;
    }
    load.delete_volume(api, &next_devices).await?;
    load.delete_volume(api, &devices).await
}
