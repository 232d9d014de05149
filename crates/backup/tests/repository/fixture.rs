//! A volume in memory, and a repository in a temporary directory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::future::BoxFuture;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::sync::Semaphore;
use uuid::Uuid;
use voldrain_backup::{Backup, BackupDescription, BackupError, BackupReader, Repository, SnapshotSource};
use voldrain_storage::{Extent, ExtentContent, SnapshotData, SnapshotRead, SnapshotReadError};
use voldrain_types::{BLOCK_SIZE, BackupSeries, Position, RepositoryConfig, SequenceNumber};

pub static SERIES: LazyLock<BackupSeries> =
    LazyLock::new(|| BackupSeries { owner: Some("volumes/billing".into()), volume_uuid: Uuid::from_u128(1) });
pub const SEGMENT_BLOCK_COUNT: u64 = 1 << 18;
pub const BLOCK_COUNT: u64 = 3 * SEGMENT_BLOCK_COUNT + 5;

pub type Contents = BTreeMap<u64, Bytes>;

#[derive(Clone, Default)]
pub struct Volume {
    sequence: u64,
    /// Each block's stamp and data. `None` is zeros.
    blocks: BTreeMap<u64, (u64, Option<Bytes>)>,
    /// No earlier position is in the volume's history.
    pub history_start: u64,
}

impl Volume {
    pub fn write_blocks(&mut self, blocks: Range<u64>) {
        self.sequence += 1;
        let mut random = SmallRng::seed_from_u64(self.sequence);
        for block in blocks {
            let mut data = vec![0; BLOCK_SIZE];
            random.fill_bytes(&mut data);
            self.blocks.insert(block, (self.sequence, Some(data.into())));
        }
    }

    pub fn fill_blocks(&mut self, blocks: Range<u64>, byte: u8) {
        self.sequence += 1;
        self.blocks.extend(blocks.map(|block| (block, (self.sequence, Some(vec![byte; BLOCK_SIZE].into())))));
    }

    pub fn discard_blocks(&mut self, blocks: Range<u64>) {
        self.sequence += 1;
        self.blocks.extend(blocks.map(|block| (block, (self.sequence, None))));
    }

    pub fn take_snapshot(&mut self) -> Arc<Snapshot> {
        self.sequence += 1;
        let read_permits = Semaphore::new(Semaphore::MAX_PERMITS);
        Arc::new(Snapshot {
            volume: self.clone(),
            read_bytes: AtomicU64::new(0),
            started_read_count: AtomicU64::new(0),
            read_permits,
        })
    }
}

pub struct Snapshot {
    volume: Volume,
    pub read_bytes: AtomicU64,
    pub started_read_count: AtomicU64,
    /// Each read of data takes one. It fails once they are closed.
    pub read_permits: Semaphore,
}

impl Snapshot {
    pub fn get_contents(&self) -> Contents {
        self.volume.blocks.iter().filter_map(|(block, (_, data))| Some((*block, data.clone()?))).collect()
    }

    pub fn build_description(&self) -> BackupDescription {
        let sequence = self.volume.sequence;
        BackupDescription {
            volume_name: "db".into(),
            size_bytes: BLOCK_COUNT * BLOCK_SIZE as u64,
            snapshot_uuid: Uuid::from_u128(sequence.into()),
            position: Position { sequence: SequenceNumber(sequence), ..Position::default() },
            created_at_ms: sequence,
            ..BackupDescription::default()
        }
    }
}

impl SnapshotSource for Snapshot {
    fn read_snapshot(&self, read: SnapshotRead) -> BoxFuture<'_, Result<SnapshotData, SnapshotReadError>> {
        Box::pin(async move {
            self.started_read_count.fetch_add(1, Ordering::Relaxed);
            let base = read.base.sequence.0;
            if base > 0 && base < self.volume.history_start {
                return Err(SnapshotReadError::UnknownBase);
            } else if !read.omits_data {
                self.read_permits.acquire().await.map_err(|_| SnapshotReadError::Unavailable)?.forget();
            }
            let mut selected =
                self.volume.blocks.range(read.blocks.clone()).filter(|(_, (stamp, _))| *stamp > base);
            let build_extent = |(&block, (stamp, data)): (&u64, &(u64, Option<Bytes>))| {
                let content = match data {
                    None => ExtentContent::Zeros,
                    Some(_) if read.omits_data => ExtentContent::Omitted,
                    Some(data) => ExtentContent::Data(data.clone()),
                };
                Extent { blocks: block..block + 1, stamp: SequenceNumber(*stamp), content }
            };
            let extents = Vec::from_iter(
                selected.by_ref().take(read.max_bytes as usize / BLOCK_SIZE).map(build_extent),
            );
            self.read_bytes.fetch_add(
                extents.iter().map(Extent::get_data_length).sum::<usize>() as u64,
                Ordering::Relaxed,
            );
            Ok(SnapshotData {
                extents,
                next_block: selected.next().map_or(read.blocks.end, |(block, _)| *block),
            })
        })
    }

    fn record_progress(&self, _end_block: u64) {}
}

pub struct Fixture {
    pub directory: tempfile::TempDir,
    pub config: RepositoryConfig,
    pub repository: Repository,
}

impl Fixture {
    pub async fn create(is_encrypted: bool) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let key_file = directory.path().join("key");
        std::fs::write(&key_file, format!("\u{feff}{}\r\n", "aB".repeat(32))).unwrap();
        let url = format!("file://{}", directory.path().display());
        let config =
            RepositoryConfig { url, key_file: is_encrypted.then_some(key_file), ..Default::default() };
        Self { repository: Repository::open("r", &config).await.unwrap(), directory, config }
    }

    pub async fn upload_snapshot(&self, snapshot: &Arc<Snapshot>) -> Result<Backup, BackupError> {
        self.repository.upload_backup(&SERIES, snapshot.build_description(), true, snapshot.clone()).await
    }

    /// Also checks that the backup has the volume's contents.
    pub async fn back_up_volume(&self, volume: &mut Volume) -> (Backup, Contents) {
        let snapshot = volume.take_snapshot();
        let backup = self.upload_snapshot(&snapshot).await.unwrap();
        assert!(self.read_backup(backup.id.number, 0).await.unwrap() == snapshot.get_contents());
        (backup, snapshot.get_contents())
    }

    pub async fn read_backup(&self, number: u64, first_block: u64) -> Result<Contents, BackupError> {
        let mut reader = BackupReader::open(&self.repository, &SERIES, number, first_block).await?;
        let mut contents = Contents::new();
        while reader.get_next_block() < BLOCK_COUNT {
            let start = reader.get_next_block();
            for extent in reader.read_extents(100 * BLOCK_SIZE).await? {
                assert!(start <= extent.blocks.start && extent.blocks.end <= reader.get_next_block());
                let ExtentContent::Data(mut data) = extent.content else { panic!("{extent:?} has no data") };
                contents.extend(extent.blocks.map(|block| (block, data.split_to(BLOCK_SIZE))));
            }
        }
        Ok(contents)
    }

    /// `kind` is `packs` or `manifests`.
    pub fn list_files(&self, kind: &str) -> Vec<PathBuf> {
        let entries = self.directory.path().join(format!("{}/{kind}", *SERIES)).read_dir();
        let mut paths = Vec::from_iter(entries.into_iter().flatten().map(|entry| entry.unwrap().path()));
        // Such a file is not complete yet.
        paths.retain(|path| !path.to_str().unwrap().contains('#'));
        paths.sort();
        paths
    }

    pub fn sum_file_bytes(&self) -> u64 {
        let paths = ["packs", "manifests"].into_iter().flat_map(|kind| self.list_files(kind));
        paths.map(|path| path.metadata().unwrap().len()).sum()
    }

    pub async fn list_numbers(&self) -> Vec<u64> {
        self.repository
            .list_backups(&SERIES)
            .await
            .unwrap()
            .backups
            .iter()
            .map(|backup| backup.id.number)
            .collect()
    }
}
