//! Writes an image to a volume, and reads each write back.
//!
//! A resumed import keeps no state of its own. It compares the image with the volume, and writes from the first
//! difference on, so it is also correct if the image has changed in between.

use std::cell::Cell;
use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use futures::TryStreamExt;
use tokio::sync::mpsc;
use voldrain_api::{Client, TransferKind};

use super::MAX_CONCURRENT_CHUNKS;
use super::image::Image;
use super::segments::Segment;
use super::session::{Session, Summary};

pub async fn import_image(client: &Client, name: &str, path: &Path, is_raw: bool) -> Result<Summary> {
    let volume = client.get_volume(name).await?;
    let image = Image::open(path, is_raw)?;
    let size_bytes = image.size_bytes.unwrap_or(volume.size_bytes);
    check_size(size_bytes, volume.size_bytes)?;
    let session = Session::start(client, &volume, TransferKind::Import, size_bytes).await?;
    let (sender, mut receiver) = mpsc::channel(MAX_CONCURRENT_CHUNKS);
    // A read of a pipe can block for ever, so the process must not wait for this thread at its exit.
    std::thread::spawn(move || {
        image.send_segments(&sender).map_err(|error| sender.blocking_send(Err(error))).is_ok()
    });
    let should_compare = Cell::new(session.is_resumed);
    let segments = futures::stream::poll_fn(|context| receiver.poll_recv(context));
    let copy = segments.try_for_each_concurrent(MAX_CONCURRENT_CHUNKS, async |segment| {
        let (Segment::Data { offset_bytes, .. } | Segment::Zeros { offset_bytes, .. }) = segment;
        check_size(offset_bytes + segment.get_length(), volume.size_bytes)?;
        let result = write_segment(&session, &segment, &should_compare).await;
        session.record_progress(
            segment.get_length(),
            result.with_context(|| format!("at offset {offset_bytes}"))?,
        );
        Ok(())
    });
    session.run(true, copy).await
}

fn check_size(image_bytes: u64, volume_bytes: u64) -> Result<()> {
    ensure!(
        image_bytes <= volume_bytes,
        "the image has {image_bytes} bytes or more, and the volume only {volume_bytes}; enlarge it with `voldrain grow`"
    );
    Ok(())
}

/// Returns the number of data bytes that it has written.
async fn write_segment(session: &Session<'_>, segment: &Segment, should_compare: &Cell<bool>) -> Result<u64> {
    let volume = &session.volume;
    match segment {
        &Segment::Zeros { offset_bytes, length_bytes } => {
            volume.write_zeroes(offset_bytes, length_bytes).await?;
            Ok(0)
        }
        Segment::Data { offset_bytes, data } => {
            if should_compare.get() && volume.read(*offset_bytes, data.len()).await? == data {
                return Ok(0);
            }
            should_compare.set(false);
            volume.write(*offset_bytes, data.clone()).await?;
            let stored = volume.read(*offset_bytes, data.len()).await?;
            ensure!(
                stored == data,
                "the volume returns other data than was written; another host may write to it"
            );
            Ok(data.len() as u64)
        }
    }
}
