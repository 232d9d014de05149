//! Reads a backup in ascending order, by merging its layers.
//!
//! It holds the packs that span its position, of which each layer has at most one, and those that it downloads ahead.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;
use voldrain_storage::{Extent, ExtentContent};
use voldrain_types::{BLOCK_SIZE, BackupSeries, SequenceNumber};

use crate::error::{BackupError, Result};
use crate::manifest::{BackupDescription, Pack, get_pack_name};
use crate::pack::{decode_pack, get_max_pack_bytes};
use crate::{Repository, join_task};

const MAX_DOWNLOAD_COUNT: usize = 4;

struct QueuedPack {
    layer_index: usize,
    name: String,
    pack: Pack,
    download: Option<AbortOnDropHandle<Result<Vec<Extent>>>>,
}

pub struct BackupReader {
    repository: Repository,
    pub description: BackupDescription,
    next_block: u64,
    /// The packs that are not merged yet, by their first blocks.
    queue: VecDeque<QueuedPack>,
    /// The newest version of each block from `next_block` on in the merged packs, with its layer. `None` is zeros.
    blocks: BTreeMap<u64, (usize, Option<Bytes>)>,
}

impl BackupReader {
    pub async fn open(
        repository: &Repository,
        series: &BackupSeries,
        number: u64,
        first_block: u64,
    ) -> Result<Self> {
        let manifest = repository.read_manifest(series, number).await?;
        let (description, layers) = (manifest
            .and_then(|manifest| Some((manifest.description?, manifest.layers))))
        .ok_or_else(|| BackupError::UnknownBackup(repository.get_backup_id(series, number).to_string()))?;
        let mut queue = Vec::new();
        for (layer_index, layer) in layers.iter().enumerate() {
            queue.extend(layer.packs.iter().filter(|pack| pack.end_block > first_block).map(|pack| {
                let name = get_pack_name(series, layer, pack);
                QueuedPack { layer_index, name, pack: pack.clone(), download: None }
            }));
        }
        queue.sort_by_key(|queued| queued.pack.first_block);
        let (repository, blocks) = (repository.clone(), BTreeMap::new());
        Ok(Self { repository, description, next_block: first_block, queue: queue.into(), blocks })
    }

    /// Returns the block at which the next read starts. It is `u64::MAX` after the last data.
    pub fn get_next_block(&self) -> u64 {
        self.next_block
    }

    /// Returns the next data, of at most `max_bytes` and at least one block unless it is the last. All other blocks up to
    /// the new `get_next_block` are zeros. An error or a cancellation loses nothing, so the call may be repeated.
    pub async fn read_extents(&mut self, max_bytes: usize) -> Result<Vec<Extent>> {
        let max_block_count = (max_bytes / BLOCK_SIZE).max(1);
        let mut blocks = Vec::new();
        loop {
            let merged_end = self.queue.front().map_or(u64::MAX, |queued| queued.pack.first_block);
            while blocks.len() < max_block_count
                && let Some(entry) = self.blocks.first_entry().filter(|entry| *entry.key() < merged_end)
            {
                let (block, (_, data)) = entry.remove_entry();
                blocks.extend(data.map(|data| (block, data)));
            }
            if !blocks.is_empty() || self.queue.is_empty() {
                self.next_block =
                    self.blocks.first_key_value().map_or(merged_end, |(block, _)| merged_end.min(*block));
                return Ok(blocks.chunk_by(|left, right| left.0 + 1 == right.0).map(join_blocks).collect());
            }
            self.merge_next_pack().await?;
        }
    }

    async fn merge_next_pack(&mut self) -> Result<()> {
        for QueuedPack { name, pack, download, .. } in self.queue.iter_mut().take(MAX_DOWNLOAD_COUNT) {
            download.get_or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(download_pack(
                    self.repository.clone(),
                    name.clone(),
                    pack.clone(),
                )))
            });
        }
        let queued = self.queue.front_mut().expect("the caller has checked the queue");
        let result = join_task(queued.download.as_mut().expect("its download has started")).await;
        let layer_index = queued.layer_index;
        queued.download = None;
        for mut extent in result? {
            for block in extent.blocks {
                let data = match &mut extent.content {
                    ExtentContent::Data(data) => Some(data.split_to(BLOCK_SIZE)),
                    _ => None,
                };
                if block >= self.next_block
                    && self.blocks.get(&block).is_none_or(|(index, _)| *index < layer_index)
                {
                    self.blocks.insert(block, (layer_index, data));
                }
            }
        }
        self.queue.pop_front();
        Ok(())
    }
}

async fn download_pack(repository: Repository, name: String, pack: Pack) -> Result<Vec<Extent>> {
    let contents = repository.read_object(&name, get_max_pack_bytes(&pack)).await?;
    decode_pack(&pack, contents).ok_or_else(|| repository.reject_object(&name, "it has an invalid extent"))
}

/// `blocks` are consecutive.
fn join_blocks(blocks: &[(u64, Bytes)]) -> Extent {
    let data = Vec::from_iter(blocks.iter().map(|(_, data)| &data[..])).concat();
    let blocks = blocks[0].0..blocks[0].0 + blocks.len() as u64;
    Extent { blocks, stamp: SequenceNumber(0), content: ExtentContent::Data(data.into()) }
}
