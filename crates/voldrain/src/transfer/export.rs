//! Reads a volume or a backup in order, and passes it to the thread that writes the destination.

use std::io::{Read, Write};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::sync::{mpsc, oneshot};
use voldrain_api::{
    Allocation, AllocationRequest, ByteRange, Client, ErrorKind, SnapshotQuery, TransferKind, Volume,
    VolumeSource, VolumeSpec, split_snapshot_reference,
};
use voldrain_backup::{BackupReader, ExtentContent, Repository};
use voldrain_nvme::codec::Status;
use voldrain_types::{BLOCK_SIZE, BackupId};

use super::export_file::{ExportFile, Source};
use super::segments::{Segment, split_chunk};
use super::session::{Session, Summary};
use super::{CHUNK_BYTES, MAX_CONCURRENT_CHUNKS};
use crate::output::print_message;
use crate::progress::Progress;

/// The reads need no controller, so they wait no longer for one.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
/// What is read whole after a listing has failed.
const UNLISTED_BYTES: u64 = 1 << 30;

/// Returns `None` for stdout.
fn open_destination(path: &Path, size_bytes: u64) -> Result<Option<ExportFile>> {
    (path.as_os_str() != "-").then(|| ExportFile::open(path, size_bytes)).transpose()
}

/// `reference` is the name of a volume, or else `VOLUME@SNAPSHOT`.
pub async fn export_source(client: &Client, reference: &str, path: &Path) -> Result<Summary> {
    match (client.get_volume(reference).await, split_snapshot_reference(reference)) {
        (Err(error), Ok((volume, snapshot))) if error.get_kind() == Some(ErrorKind::NotFound) => {
            let summary = export_snapshot(client, volume, snapshot, path).await?;
            Ok(Summary { volume: reference.to_owned(), ..summary })
        }
        (volume, _) => {
            let volume = volume?;
            export_volume(client, &volume, open_destination(path, volume.size_bytes)?, path).await
        }
    }
}

/// Hosts cannot read a snapshot, so it gets a volume that is a view of it. An interrupted export leaves the view, from which
/// it resumes.
async fn export_snapshot(client: &Client, volume: &str, name: &str, path: &Path) -> Result<Summary> {
    let (started_at, query) =
        (Instant::now(), SnapshotQuery { volume: Some(volume.to_owned()), ..Default::default() });
    let snapshot = client.list_snapshots(&query).await?.into_iter().find(|snapshot| snapshot.name == name);
    let snapshot = snapshot.with_context(|| format!("volume {volume} has no snapshot {name:?}"))?;
    let file = open_destination(path, snapshot.size_bytes)?;
    let spec = VolumeSpec {
        name: format!("export-{}", snapshot.uuid),
        source: Some(VolumeSource::SnapshotView(format!("{}@{}", snapshot.volume_uuid, snapshot.uuid))),
        replicas: Some(client.get_volume(volume).await?.replica_count),
        ..VolumeSpec::default()
    };
    let view = client.create_volume(&spec).await.context("cannot create a temporary view of the snapshot")?;
    let mut result = export_volume(client, &view, file, path).await;
    if result.is_err() {
        let is_deleted =
            client.get_volume(volume).await.is_err_and(|error| error.get_kind() == Some(ErrorKind::NotFound));
        let cause = if is_deleted { ", whose volume was deleted" } else { "" };
        result = result.with_context(|| format!("cannot export snapshot {volume}@{name}{cause}"));
    }
    // It is refused while the view is attached to an export that can resume.
    let deletion = client.delete_volume(&spec.name, &Default::default()).await;
    if deletion.is_err() {
        print_message(format!(
            "the temporary view of the snapshot remains; `voldrain delete volume {} --force` deletes it",
            spec.name
        ));
    }
    Ok(Summary { duration_ms: started_at.elapsed().as_millis() as u64, ..result? })
}

async fn export_volume(
    client: &Client,
    volume: &Volume,
    mut file: Option<ExportFile>,
    path: &Path,
) -> Result<Summary> {
    let size_bytes = volume.size_bytes;
    let session = Session::start(client, volume, TransferKind::Export, size_bytes).await?;
    let can_resume = file.as_ref().is_some_and(ExportFile::can_resume);
    let copy = async {
        let identity = format!("{}/{}", session.attachment.subsystem_nqn, session.attachment.nsid);
        let start = file.as_mut().map_or(Ok(0), |file| file.start(Source { identity, size_bytes }))?;
        session.record_progress(start, 0);
        let chunks = read_volume(&session, start, size_bytes).inspect_ok(|chunk| {
            session.record_progress(chunk.iter().map(Segment::get_length).sum(), count_data_bytes(chunk))
        });
        copy_chunks(chunks, file, path).await
    };
    session.run(can_resume, copy).await
}

fn count_data_bytes(chunk: &[Segment]) -> u64 {
    chunk.iter().filter(|segment| matches!(segment, Segment::Data { .. })).map(Segment::get_length).sum()
}

fn build_zeros(offset_bytes: u64, end: u64) -> Segment {
    Segment::Zeros { offset_bytes, length_bytes: end - offset_bytes }
}

/// Returns the next parts of the volume from `start` on, each with whether it may have data, and their end.
async fn plan_reads(client: &Client, name: &str, start: u64, end: u64) -> (Vec<(Range<u64>, bool)>, u64) {
    let listing = tokio::time::timeout(
        LISTING_TIMEOUT,
        client.list_allocation(name, &AllocationRequest { offset: start }),
    )
    .await;
    let listing = listing.ok().and_then(Result::ok).filter(|allocation| allocation.next_offset > start);
    // No other host writes, so a listing stays true. Without one, everything is read.
    let Allocation { ranges, next_offset } = listing.unwrap_or_else(|| {
        let next_offset = start + UNLISTED_BYTES;
        Allocation { ranges: vec![ByteRange { start, end: next_offset }], next_offset }
    });
    let (mut parts, mut offset_bytes, end) = (Vec::new(), start, next_offset.min(end));
    for range in ranges.into_iter().filter(|range| range.start < end) {
        parts.push((offset_bytes..range.start, false));
        offset_bytes = range.end.min(end);
        let starts = (range.start..offset_bytes).step_by(CHUNK_BYTES);
        parts.extend(starts.map(|start| (start..offset_bytes.min(start + CHUNK_BYTES as u64), true)));
    }
    parts.push((offset_bytes..end, false));
    parts.retain(|(bytes, _)| !bytes.is_empty());
    (parts, end)
}

fn read_volume(session: &Session<'_>, start: u64, end: u64) -> impl Stream<Item = Result<Vec<Segment>>> {
    let plans = futures::stream::unfold(start, move |start| async move {
        if start < end { Some(plan_reads(session.client, &session.name, start, end).await) } else { None }
    });
    let read_part = move |(bytes, may_have_data): (Range<u64>, bool)| async move {
        if !may_have_data {
            return Ok(vec![build_zeros(bytes.start, bytes.end)]);
        }
        let result = session.volume.read(bytes.start, (bytes.end - bytes.start) as usize).await;
        let is_corrupt = matches!(result, Err(voldrain_client::Error::Status(code)) if code == Status::UNRECOVERED_READ_ERROR.0);
        let cause = if is_corrupt { ", where a block is corrupt on every replica" } else { "" };
        let data = result.with_context(|| format!("cannot read at offset {}{cause}", bytes.start))?;
        Ok(split_chunk(bytes.start, data).collect())
    };
    plans.flat_map(futures::stream::iter).map(read_part).buffered(MAX_CONCURRENT_CHUNKS)
}

pub async fn export_backup(repository: &Repository, id: &BackupId, path: &Path) -> Result<Summary> {
    let (started_at, backup) = (Instant::now(), repository.find_backup(&id.series, id.number).await?);
    let description =
        backup.ok_or_else(|| voldrain_backup::BackupError::UnknownBackup(id.to_string()))?.description;
    let size_bytes = description.size_bytes;
    let mut file = open_destination(path, size_bytes)?;
    let source = Source { identity: description.snapshot_uuid.to_string(), size_bytes };
    let start = file.as_mut().map_or(Ok(0), |file| file.start(source))?;
    let reader = BackupReader::open(repository, &id.series, id.number, start / BLOCK_SIZE as u64).await?;
    let (progress, mut copied_bytes) = (Progress::new("export", size_bytes), 0);
    progress.set_position(start);
    let chunks = futures::stream::try_unfold(reader, read_backup).inspect_ok(|chunk| {
        progress.set_position(progress.get_position() + chunk.iter().map(Segment::get_length).sum::<u64>());
        copied_bytes += count_data_bytes(chunk);
    });
    copy_chunks(chunks, file, path).await.with_context(|| format!("cannot export backup {id}"))?;
    let duration_ms = started_at.elapsed().as_millis() as u64;
    Ok(Summary { volume: description.volume_name, size_bytes, copied_bytes, duration_ms })
}

async fn read_backup(mut reader: BackupReader) -> Result<Option<(Vec<Segment>, BackupReader)>> {
    let size_bytes = reader.description.size_bytes;
    let get_offset = |block: u64| block.saturating_mul(BLOCK_SIZE as u64).min(size_bytes);
    let (mut chunk, mut offset_bytes) = (Vec::new(), get_offset(reader.get_next_block()));
    if offset_bytes == size_bytes {
        return Ok(None);
    }
    for extent in reader.read_extents(CHUNK_BYTES).await? {
        let ExtentContent::Data(data) = extent.content else { unreachable!("the reader returns only data") };
        chunk.push(build_zeros(offset_bytes, get_offset(extent.blocks.start)));
        chunk.extend(split_chunk(get_offset(extent.blocks.start), data));
        offset_bytes = get_offset(extent.blocks.end);
    }
    chunk.push(build_zeros(offset_bytes, get_offset(reader.get_next_block())));
    chunk.retain(|segment| segment.get_length() > 0);
    Ok(Some((chunk, reader)))
}

/// The segments of `chunks` ascend without a gap.
async fn copy_chunks(
    chunks: impl Stream<Item = Result<Vec<Segment>>>,
    file: Option<ExportFile>,
    path: &Path,
) -> Result<()> {
    let (sender, receiver) = mpsc::channel(MAX_CONCURRENT_CHUNKS);
    let (result_sender, result) = oneshot::channel();
    // A write to a pipe can block for ever, so the process must not wait for this thread at its exit.
    std::thread::spawn(move || result_sender.send(write_chunks(receiver, file)).is_ok());
    let write = async { result.await?.with_context(|| format!("cannot write {}", path.display())) };
    let read = async move {
        let mut chunks = std::pin::pin!(chunks);
        // If the writer has failed, it reports why.
        while let Some(chunk) = chunks.try_next().await?
            && sender.send(chunk).await.is_ok()
        {}
        Ok(())
    };
    tokio::try_join!(biased; read, write).map(drop)
}

/// Without a `file` it writes to stdout.
fn write_chunks(mut receiver: mpsc::Receiver<Vec<Segment>>, file: Option<ExportFile>) -> Result<()> {
    let mut segments = std::iter::from_fn(|| receiver.blocking_recv()).flatten();
    let Some(mut file) = file else {
        let mut stdout = std::io::BufWriter::with_capacity(CHUNK_BYTES, std::io::stdout().lock());
        segments.try_for_each(|segment| match segment {
            Segment::Data { data, .. } => stdout.write_all(&data),
            Segment::Zeros { length_bytes, .. } => {
                std::io::copy(&mut std::io::repeat(0).take(length_bytes), &mut stdout).map(drop)
            }
        })?;
        return Ok(stdout.flush()?);
    };
    segments.try_for_each(|segment| file.write_segment(&segment))?;
    file.finish()
}
