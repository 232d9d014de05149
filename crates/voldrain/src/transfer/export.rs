//! Reads a volume in order, and passes it to the thread that writes the destination.

use std::io::Write;
use std::path::Path;

use anyhow::{Context as _, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{mpsc, oneshot};
use voldrain_api::{Client, TransferKind};

use super::export_file::{ExportFile, Source};
use super::segments::{Segment, split_chunk};
use super::session::{Session, Summary};
use super::{CHUNK_BYTES, MAX_CONCURRENT_CHUNKS};

/// One chunk of the volume.
struct Chunk {
    data: Bytes,
    segments: Vec<Segment>,
}

pub async fn export_volume(client: &Client, name: &str, path: &Path) -> Result<Summary> {
    let volume = client.get_volume(name).await?;
    let size_bytes = volume.size_bytes;
    let mut file = (path.as_os_str() != "-").then(|| ExportFile::open(path, size_bytes)).transpose()?;
    let session = Session::start(client, &volume, TransferKind::Export, size_bytes).await?;
    let can_resume = file.as_ref().is_some_and(ExportFile::can_resume);
    let copy = async {
        let attachment = session.attachment.clone();
        let source = Source { subsystem_nqn: attachment.subsystem_nqn, nsid: attachment.nsid, size_bytes };
        let start = file.as_mut().map_or(Ok(0), |file| file.start(source))?;
        session.record_progress(start, 0);
        let (sender, receiver) = mpsc::channel(MAX_CONCURRENT_CHUNKS);
        let (result_sender, result) = oneshot::channel();
        // A write to a pipe can block for ever, so the process must not wait for this thread at its exit.
        std::thread::spawn(move || result_sender.send(write_chunks(receiver, file)).is_ok());
        let write = async { result.await?.with_context(|| format!("cannot write {}", path.display())) };
        tokio::try_join!(write, read_chunks(&session, start, size_bytes, sender)).map(drop)
    };
    session.run(can_resume, copy).await
}

async fn read_chunks(session: &Session<'_>, start: u64, end: u64, sender: mpsc::Sender<Chunk>) -> Result<()> {
    let read_chunk = async |offset_bytes: u64| {
        let length = (end - offset_bytes).min(CHUNK_BYTES as u64) as usize;
        let result = session.volume.read(offset_bytes, length).await;
        let data = result.with_context(|| format!("cannot read at offset {offset_bytes}"))?;
        anyhow::Ok(Chunk { segments: split_chunk(offset_bytes, data.clone()).collect(), data })
    };
    let offsets = futures::stream::iter((start..end).step_by(CHUNK_BYTES));
    let mut chunks = std::pin::pin!(offsets.map(read_chunk).buffered(MAX_CONCURRENT_CHUNKS));
    while let Some(chunk) = chunks.try_next().await? {
        let data_segments = chunk.segments.iter().filter(|segment| matches!(segment, Segment::Data { .. }));
        session.record_progress(chunk.data.len() as u64, data_segments.map(Segment::get_length).sum());
        // The writer has failed, and reports why.
        if sender.send(chunk).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Without a `file` it writes to stdout.
fn write_chunks(mut receiver: mpsc::Receiver<Chunk>, file: Option<ExportFile>) -> Result<()> {
    let mut chunks = std::iter::from_fn(|| receiver.blocking_recv());
    let Some(mut file) = file else {
        let mut stdout = std::io::stdout().lock();
        chunks.try_for_each(|chunk| stdout.write_all(&chunk.data))?;
        return Ok(stdout.flush()?);
    };
    chunks.flat_map(|chunk| chunk.segments).try_for_each(|segment| file.write_segment(&segment))?;
    file.finish()
}
