//! Uploads a snapshot as a new layer on the volume's newest backup.
//!
//! The packs follow from the snapshot and that backup alone. So another node can resume an attempt, by skipping the packs
//! that exist.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use object_store::PutMode;
use tokio_util::task::AbortOnDropHandle;
use voldrain_storage::{Extent, ExtentContent, SnapshotData, SnapshotRead, SnapshotReadError};
use voldrain_types::{BLOCK_SIZE, BackupSeries, MAX_TRANSFER_BYTES, Position};

use crate::error::{BackupError, Result};
use crate::manifest::{
    BackupDescription, Layer, MAX_PACK_BLOCK_COUNT, Manifest, Pack, SEGMENT_BLOCK_COUNT, get_manifest_name,
    get_pack_name,
};
use crate::pack::{append_extent, get_max_pack_bytes};
use crate::{Backup, Repository, join_task};

const MAX_CONCURRENT_PACKS: usize = 8;
const MAX_CONCURRENT_SEGMENTS: usize = 4;
/// A restore holds one pack of each layer, so a segment's changes form about this many packs, of at least 2 MiB.
const CHANGE_PACK_COUNT: u64 = 16;
const MIN_PACK_BLOCK_COUNT: u64 = 512;
/// The most that the largest packs of a segment's layers may have together, which is 128 MiB.
const MAX_MERGED_BLOCK_COUNT: u64 = 32_768;
const MAX_LAYER_COUNT: usize = 256;

pub trait SnapshotSource: Send + Sync + 'static {
    /// Any error but `UnknownBase` ends the upload.
    fn read_snapshot(&self, read: SnapshotRead) -> BoxFuture<'_, Result<SnapshotData, SnapshotReadError>>;

    /// Learns that the upload has finished the blocks below `end_block`.
    fn record_progress(&self, end_block: u64);
}

impl From<SnapshotReadError> for BackupError {
    fn from(error: SnapshotReadError) -> Self {
        Self::Snapshot(error.to_string())
    }
}

/// What a restore of one segment from the base reads.
#[derive(Default)]
struct Chain {
    data_block_count: u64,
    /// By layer.
    max_pack_block_counts: BTreeMap<u64, u64>,
    has_missing_pack: bool,
}

struct SegmentPlan {
    index: u64,
    /// The segment keeps no pack of the base.
    is_whole: bool,
    packs: Vec<Pack>,
}

struct Upload {
    repository: Repository,
    source: Arc<dyn SnapshotSource>,
    series: BackupSeries,
    block_count: u64,
    /// The new layer, without its packs.
    layer: Layer,
    /// The position of the base, which is the newest backup.
    base_position: Option<Position>,
    chains: BTreeMap<u64, Chain>,
    existing_packs: BTreeMap<String, u64>,
}

fn count_data_blocks(extents: &[Extent]) -> u64 {
    let data_extents = extents.iter().filter(|extent| extent.content != ExtentContent::Zeros);
    data_extents.map(|extent| extent.blocks.end - extent.blocks.start).sum()
}

/// Covers the ascending `extents` with packs of at most `max_block_count` blocks of data.
fn plan_packs(extents: &[Extent], max_block_count: u64, is_whole: bool) -> Vec<Pack> {
    let mut packs: Vec<Pack> = Vec::new();
    for extent in extents {
        let (mut blocks, has_data) = (extent.blocks.clone(), extent.content != ExtentContent::Zeros);
        while !blocks.is_empty() && (has_data || !is_whole) {
            if packs.last().is_none_or(|pack| has_data && pack.data_block_count == max_block_count) {
                let (first_block, end_block) = (blocks.start, blocks.start);
                packs.push(Pack { first_block, end_block, data_block_count: 0, is_whole, stored_bytes: 0 });
            }
            let pack = packs.last_mut().expect("one was added");
            pack.end_block = blocks.end;
            if has_data {
                pack.end_block = blocks.end.min(blocks.start + max_block_count - pack.data_block_count);
                pack.data_block_count += pack.end_block - blocks.start;
            }
            blocks.start = pack.end_block;
        }
    }
    packs
}

impl Upload {
    async fn read_prefix(
        &self,
        blocks: &mut Range<u64>,
        base: Position,
        omits_data: bool,
    ) -> Result<Vec<Extent>, SnapshotReadError> {
        let (snapshot, max_bytes) = (self.layer.snapshot_uuid, MAX_TRANSFER_BYTES as u32);
        let read = SnapshotRead { snapshot, blocks: blocks.clone(), base, max_bytes, omits_data };
        let data = self.source.read_snapshot(read).await?;
        blocks.start = data.next_block;
        Ok(data.extents)
    }

    async fn list_extents(
        &self,
        mut blocks: Range<u64>,
        base: Position,
    ) -> Result<Vec<Extent>, SnapshotReadError> {
        let mut extents = Vec::new();
        while !blocks.is_empty() {
            extents.extend(self.read_prefix(&mut blocks, base, true).await?);
        }
        Ok(extents)
    }

    async fn plan_segment(&self, index: u64) -> Result<SegmentPlan> {
        let blocks = index * SEGMENT_BLOCK_COUNT..self.block_count.min((index + 1) * SEGMENT_BLOCK_COUNT);
        let mut chain =
            self.chains.get(&index).filter(|chain| !chain.has_missing_pack).zip(self.base_position);
        let mut changes = Vec::new();
        if let Some((_, base)) = chain {
            match self.list_extents(blocks.clone(), base).await {
                Ok(extents) if extents.is_empty() => {
                    return Ok(SegmentPlan { index, is_whole: false, packs: Vec::new() });
                }
                Err(SnapshotReadError::UnknownBase) => chain = None,
                result => changes = result?,
            }
        }
        let allocated = self.list_extents(blocks, Position::default()).await?;
        let (changed_count, allocated_count) = (count_data_blocks(&changes), count_data_blocks(&allocated));
        let pack_block_count =
            (changed_count / CHANGE_PACK_COUNT).clamp(MIN_PACK_BLOCK_COUNT, MAX_PACK_BLOCK_COUNT);
        // A restore reads at most twice the data.
        let is_whole = chain.is_none_or(|(chain, _)| {
            chain.data_block_count + changed_count > 2 * allocated_count
                || changed_count == allocated_count
                || chain.max_pack_block_counts.len() >= MAX_LAYER_COUNT
                || chain.max_pack_block_counts.values().sum::<u64>() + pack_block_count
                    > MAX_MERGED_BLOCK_COUNT
        });
        let packs = match is_whole {
            true => plan_packs(&allocated, MAX_PACK_BLOCK_COUNT, true),
            false => plan_packs(&changes, pack_block_count, false),
        };
        Ok(SegmentPlan { index, is_whole, packs })
    }

    async fn upload_pack(self: Arc<Self>, pack: Pack) -> Result<Pack> {
        let name = get_pack_name(&self.series, &self.layer, &pack);
        if let Some(&stored_bytes) = self.existing_packs.get(&name) {
            return Ok(Pack { stored_bytes, ..pack });
        }
        let base = self.base_position.filter(|_| !pack.is_whole).unwrap_or_default();
        let (mut blocks, mut data_block_count) = (pack.get_blocks(), 0);
        let mut writer = self.repository.create_writer(get_max_pack_bytes(&pack));
        while !blocks.is_empty() {
            let mut extents = self.read_prefix(&mut blocks, base, false).await?;
            extents.retain(|extent| !pack.is_whole || extent.content != ExtentContent::Zeros);
            data_block_count += count_data_blocks(&extents);
            extents.iter().for_each(|extent| append_extent(&mut writer, &pack, extent));
        }
        if data_block_count != pack.data_block_count {
            return Err(BackupError::Snapshot(format!(
                "blocks {:?} have {data_block_count} blocks of data, expected {}",
                pack.get_blocks(),
                pack.data_block_count
            )));
        }
        let stored_bytes = self.repository.put_object(&name, writer, PutMode::Overwrite).await?;
        Ok(Pack { stored_bytes, ..pack })
    }

    /// Returns the new packs, and the segments that they replace.
    async fn upload_segments(self: &Arc<Self>) -> Result<(Vec<Pack>, BTreeSet<u64>)> {
        let mut whole_segments = BTreeSet::new();
        let plans = futures::stream::iter(0..self.block_count.div_ceil(SEGMENT_BLOCK_COUNT)).map(|index| {
            let upload = self.clone();
            spawn_task(async move { upload.plan_segment(index).await })
        });
        let packs = plans.buffered(MAX_CONCURRENT_SEGMENTS).map_ok(|plan| {
            whole_segments.extend(plan.is_whole.then_some(plan.index));
            futures::stream::iter(plan.packs).map(Ok::<_, BackupError>)
        });
        let uploads = packs.try_flatten().map_ok(|pack| spawn_task(self.clone().upload_pack(pack)));
        let packs = uploads
            .try_buffered(MAX_CONCURRENT_PACKS)
            .inspect_ok(|pack| self.source.record_progress(pack.end_block));
        Ok((packs.try_collect().await?, whole_segments))
    }
}

fn spawn_task<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> BoxFuture<'static, T> {
    let mut handle = AbortOnDropHandle::new(tokio::spawn(task));
    Box::pin(async move { join_task(&mut handle).await })
}

fn build_chains(
    series: &BackupSeries,
    base: &Manifest,
    existing_packs: &BTreeMap<String, u64>,
) -> BTreeMap<u64, Chain> {
    let mut chains = BTreeMap::<u64, Chain>::new();
    for (layer, pack) in base.iter_packs() {
        let chain = chains.entry(pack.get_segment_index()).or_default();
        let max_block_count = chain.max_pack_block_counts.entry(layer.number).or_default();
        *max_block_count = pack.data_block_count.max(*max_block_count);
        chain.data_block_count += pack.data_block_count;
        chain.has_missing_pack |=
            existing_packs.get(&get_pack_name(series, layer, pack)) != Some(&pack.stored_bytes);
    }
    chains
}

impl Repository {
    async fn has_missing_pack(&self, series: &BackupSeries, manifest: &Manifest) -> Result<bool> {
        let chains = build_chains(series, manifest, &self.list_packs(series).await?);
        Ok(chains.values().any(|chain| chain.has_missing_pack))
    }

    /// Returns the newest backup if it has `description` already. Without `is_incremental`, it keeps no earlier pack.
    pub async fn upload_backup(
        &self,
        series: &BackupSeries,
        description: BackupDescription,
        is_incremental: bool,
        source: Arc<dyn SnapshotSource>,
    ) -> Result<Backup> {
        self.create_marker().await?;
        let base_number = self.list_manifests(series).await?.last().copied();
        let base = match base_number {
            None => Manifest::default(),
            Some(number) => match self.read_manifest(series, number).await {
                Err(BackupError::DamagedObject { .. }) => Manifest::default(),
                result => result?.ok_or(BackupError::Superseded)?,
            },
        };
        let number = base_number.unwrap_or(0) + 1;
        let get_identity =
            |description: &BackupDescription| (description.snapshot_uuid, description.request_uuid);
        if let Some(backup) = Backup::from_manifest(self.get_backup_id(series, number - 1), &base)
            && get_identity(&backup.description) == get_identity(&description)
        {
            return Ok(backup);
        }
        let existing_packs = self.list_packs(series).await?;
        let base_position = (base.description.as_ref().map(|base| base.position))
            .filter(|position| is_incremental && position.sequence <= description.position.sequence);
        let upload = Arc::new(Upload {
            repository: self.clone(),
            source,
            series: series.clone(),
            block_count: description.size_bytes / BLOCK_SIZE as u64,
            layer: Layer { number, snapshot_uuid: description.snapshot_uuid, packs: Vec::new() },
            base_position,
            chains: build_chains(series, &base, &existing_packs),
            existing_packs,
        });
        let (packs, whole_segments) = upload.upload_segments().await?;
        let mut layers = if base_position.is_some() { base.layers } else { Vec::new() };
        for layer in &mut layers {
            layer.packs.retain(|pack| !whole_segments.contains(&pack.get_segment_index()));
        }
        layers.push(Layer { packs, ..upload.layer.clone() });
        layers.retain(|layer| !layer.packs.is_empty());
        let manifest = Manifest { description: Some(description), layers };
        // The packs may have gone to the directory below a mount point, while its share was not mounted.
        self.require_marker().await?;
        if self.has_missing_pack(series, &manifest).await? {
            return Err(BackupError::Superseded);
        }
        self.append_manifest(series, number, &manifest).await?;
        self.require_marker().await?;
        // A write that was delayed for long may have taken the number of a deleted backup, after its packs were collected.
        if self.list_manifests(series).await?.last().is_some_and(|&newest| newest > number) {
            if self.has_missing_pack(series, &manifest).await? {
                self.delete_objects(vec![get_manifest_name(series, number)]).await?;
            }
            return Err(BackupError::Superseded);
        }
        Ok(Backup::from_manifest(self.get_backup_id(series, number), &manifest)
            .expect("it has a description"))
    }
}
