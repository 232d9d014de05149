//! Damage to a node's files.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::daemon::Daemon;
use crate::disk::Disk;
use crate::payload::is_volume_data;
use crate::report;

/// Limits the wait for a start that an overlapping fault can block.
const START_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlipBit,
    ZeroPage,
    Truncate,
    Remove,
    Swap,
}

/// Returns the offset and contents of each page of a container that holds volume data, or else metadata.
fn read_pages(path: &Path, is_metadata: bool) -> Result<Vec<(u64, [u8; 4096])>> {
    let contents = fs::read(path)?;
    // The first page is the file's header, which `damage_files` covers.
    let pages = (0..).step_by(4096).zip(contents.as_chunks().0.iter().copied()).skip(1);
    Ok(pages.filter(|(_, page)| *page != [0; 4096] && is_volume_data(page) != is_metadata).collect())
}

pub fn flip_bit(path: &Path, offset: u64) -> Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    report::add_count("flipped_bits", 1);
    Ok(file.write_all_at(&[byte[0] ^ 1], offset)?)
}

/// Flips bits in data blocks, or in their metadata, under a running node.
pub async fn corrupt_replicas(
    node: &Daemon,
    disk: &Disk,
    is_metadata: bool,
    duration: Duration,
    rng: &mut StdRng,
) -> Result<()> {
    let _guard = node.lock.lock().await;
    node.freeze().await?;
    for path in disk.list_shard_files("container-") {
        let pages = read_pages(&path, is_metadata)?;
        for _ in 0..if is_metadata { 20 } else { 200 } {
            let Some((offset, _)) = pages.choose(rng) else { break };
            // The store corrects a single bit of metadata.
            (0..rng.random_range(1..=3))
                .try_for_each(|_| flip_bit(&path, offset + rng.random_range(0..4096)))?;
        }
    }
    node.thaw()?;
    sleep(duration).await;
    Ok(())
}

/// Returns the first data blocks of each container to their contents of `age` ago, under a running
/// node. The metadata stays current, so only an outdated cached checksum would accept them.
pub async fn revert_blocks(node: &Daemon, disk: &Disk, age: Duration) -> Result<()> {
    const REVERTED_BLOCK_COUNT: usize = 1024;
    let _guard = node.lock.lock().await;
    node.freeze().await?;
    let mut copies = Vec::new();
    for path in disk.list_shard_files("container-") {
        let mut pages = read_pages(&path, false)?;
        pages.truncate(REVERTED_BLOCK_COUNT);
        copies.push((path, pages));
    }
    node.thaw()?;
    sleep(age).await;
    node.freeze().await?;
    for (path, pages) in copies.iter().filter(|(path, _)| path.exists()) {
        let file = File::options().write(true).open(path)?;
        pages.iter().try_for_each(|(offset, page)| file.write_all_at(page, *offset))?;
        report::add_count("reverted_files", 1);
    }
    node.thaw()?;
    sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Damages one or two files of a stopped node. It must start, and the cluster must heal without a repair.
pub async fn damage_files(node: &Daemon, disk: &Disk, rng: &mut StdRng) -> Result<()> {
    use Damage::*;
    let _guard = node.lock.lock().await;
    node.stop(Signal::KILL).await?;
    let mut files =
        match ["catalog-", "journal-", "journal-", "container-", "container-"].get(rng.random_range(0..6)) {
            Some(prefix) => disk.list_shard_files(prefix),
            None => fs::read_dir(disk.get_data_directory())?.flatten().map(|entry| entry.path()).collect(),
        };
    files.retain(|path| fs::metadata(path).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0));
    files.sort();
    files.shuffle(rng);
    let damage = [FlipBit, ZeroPage, Truncate, Remove, Swap][rng.random_range(0..5)];
    if let (Some(path), Some(other_path)) = (files.first(), files.last()) {
        report::log(format!("{damage:?} {path:?}"));
        apply_damage(damage, path, other_path, rng)?;
    }

    let log_length = fs::metadata(&node.log_file)?.len() as usize;
    node.start()?;
    let deadline = Instant::now() + START_TIMEOUT;
    while node.is_running() && Instant::now() < deadline {
        if node.fetch_metric("voldrain_node_connections").await? > 0.0 {
            break;
        }
        sleep(Duration::from_millis(50)).await;
    }
    let output = node.read_log_from(log_length)?;
    ensure!(node.is_running(), "{} exited after {damage:?} of {:?} with: {output}", node.name, files.first());
    report::add_count("damaged_starts", 1);
    Ok(())
}

fn apply_damage(damage: Damage, path: &Path, other_path: &Path, rng: &mut StdRng) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    let length = file.metadata()?.len();
    // Headers are a small part of a file, and get a fixed share of the damage.
    let end = if rng.random_bool(0.3) { length.min(64) } else { length };
    let offset = rng.random_range(0..end);
    match damage {
        Damage::FlipBit => flip_bit(path, offset)?,
        Damage::ZeroPage => file.write_all_at(&[0; 4096], offset - offset % 4096)?,
        Damage::Truncate => file.set_len(offset)?,
        Damage::Remove => fs::remove_file(path)?,
        Damage::Swap => {
            use rustix::fs::{CWD, RenameFlags, renameat_with};
            renameat_with(CWD, path, CWD, other_path, RenameFlags::EXCHANGE)?;
        }
    }
    Ok(())
}
