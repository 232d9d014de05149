//! Deallocation frees space on every replica.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;

use super::retry_until_ok;
use crate::payload::find_blocks;
use crate::scenario::Fixture;
use crate::volume::WriteKind;

/// The files of a fully written volume must shrink to a tenth of its size, and it must read as zeros.
pub async fn check_freed_space(fixture: &Fixture) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let list_files = || cluster.nodes.iter().flat_map(|node| node.disk.list_shard_files("replica-"));
    let other_files: Vec<_> = list_files().collect();
    let devices = load.create_volume(api, json!({"replicas": 3})).await?;
    let volume = &devices[0].volume;
    devices[0].write_all_blocks().await;
    let has_blocks =
        |path: &PathBuf| fs::read(path).is_ok_and(|bytes| find_blocks(&bytes, volume.tag).count() > 0);
    let files: Vec<_> = retry_until_ok(async || {
        let files: Vec<_> =
            list_files().filter(|path| !other_files.contains(path) && has_blocks(path)).collect();
        ensure!(files.len() == 3, "expected the blocks of {} in 3 replica files, got {files:?}", volume.name);
        Ok(files)
    })
    .await?;

    devices[1].write_blocks(0..volume.get_block_count(), WriteKind::Deallocation).await;
    for path in &files {
        retry_until_ok(async || {
            let allocated_bytes = fs::metadata(path)?.blocks() as usize * 512;
            ensure!(allocated_bytes < volume.get_size() / 10, "{path:?} keeps {allocated_bytes} bytes");
            Ok(())
        })
        .await?;
    }
    devices[0].read_all_blocks().await;
    load.delete_volume(api, &devices).await
}
