//! Supplies the fill of a volume from a backup. The target logs the progress, so this holds only a reader.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{SemaphorePermit, mpsc};
use tokio::time::timeout;
use voldrain_storage::SnapshotData;
use voldrain_types::{BLOCK_SIZE, BackupId, FillError, VolumeRecord};

use super::Shared;
use crate::{BackupDescription, BackupError, BackupReader};

const READ_BYTES: usize = 2 << 20;
/// A restore whose target asks for nothing lets another one run.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// After it, the volume's status says why the restore waits, and the target asks again.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct RestoreRead {
    /// The text of a `BackupId`.
    pub source: String,
    pub blocks: Range<u64>,
    pub send_reply: Box<dyn FnOnce(Result<SnapshotData, FillError>) + Send>,
}

struct OpenRestore<'a> {
    source: String,
    reader: BackupReader,
    _permit: SemaphorePermit<'a>,
}

impl From<BackupError> for FillError {
    fn from(error: BackupError) -> Self {
        Self { message: error.to_string(), is_final: !error.is_transient() }
    }
}

fn check_destination(id: &BackupId, backup: &BackupDescription, record: &VolumeRecord) -> Result<(), String> {
    let BackupDescription { size_bytes, logical_block_size, .. } = backup;
    if *size_bytes > record.size_bytes {
        Err(format!("backup {id} has {size_bytes} bytes, and the volume only {}", record.size_bytes))
    } else if *logical_block_size != record.logical_block_size {
        Err(format!("backup {id} needs a volume with logical_block_size {logical_block_size}"))
    } else {
        Ok(())
    }
}

async fn open_restore<'a>(
    shared: &'a Shared,
    record: &VolumeRecord,
    text: &str,
    first_block: u64,
) -> Result<OpenRestore<'a>, FillError> {
    let build_final_error = |message| FillError { message, is_final: true };
    let id: BackupId = text.parse().map_err(build_final_error)?;
    let Ok(Ok(permit)) = timeout(PERMIT_TIMEOUT, shared.restore_permits.acquire()).await else {
        let message = format!("it waits for other restores on node {}", shared.config.node_name);
        return Err(FillError { message, is_final: false });
    };
    let repository = shared.config.open_repository(&id.repository).await?;
    let reader = BackupReader::open(&repository, &id.series, id.number, first_block).await?;
    check_destination(&id, &reader.description, record).map_err(build_final_error)?;
    Ok(OpenRestore { source: text.to_owned(), reader, _permit: permit })
}

/// Each read comes with the volume's record at that time.
pub(super) async fn serve_restore(
    shared: Arc<Shared>,
    mut reads: mpsc::UnboundedReceiver<(Arc<VolumeRecord>, RestoreRead)>,
) {
    let mut open: Option<OpenRestore> = None;
    loop {
        let (record, RestoreRead { source, blocks, send_reply }) =
            match timeout(IDLE_TIMEOUT, reads.recv()).await {
                Ok(Some(read)) => read,
                Ok(None) => return,
                Err(_) => {
                    open = None;
                    continue;
                }
            };
        let read_data = async {
            let previous = open
                .take()
                .filter(|open| open.source == source && open.reader.get_next_block() == blocks.start);
            let mut restore = match previous {
                Some(restore) => restore,
                None => open_restore(&shared, &record, &source, blocks.start).await?,
            };
            let max_bytes = READ_BYTES.min((blocks.end - blocks.start) as usize * BLOCK_SIZE);
            let mut extents = restore.reader.read_extents(max_bytes).await?;
            let next_block = restore.reader.get_next_block().min(blocks.end);
            extents.retain(|extent| extent.blocks.start < next_block);
            extents.iter_mut().for_each(|extent| extent.truncate_blocks(next_block));
            open = (next_block < blocks.end).then_some(restore);
            Ok(SnapshotData { extents, next_block })
        };
        send_reply(read_data.await);
    }
}
