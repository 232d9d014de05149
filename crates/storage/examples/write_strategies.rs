//! Compares ways to make a batch of random writes durable, without metadata or replication.
//!
//! `cargo run --release -p voldrain-storage --example write_strategies -- --directory DIR`

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use hdrhistogram::Histogram;
use rand::Rng;
use voldrain_storage::{File, FileSystem, OpenOptions, RealFileSystem};

const PAGE_SIZE: usize = 4096;
const LOG_BYTES: u64 = 128 << 20;
const FILE_BYTES: u64 = 8 << 20;
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Strategy {
    /// The data goes to the log, and through the page cache to its file, which a full log syncs.
    Log,
    /// Like `log`, with direct writes to the files.
    LogDirectData,
    /// A synced page names the blocks, then the data is written in place and its files are synced.
    IntentLog,
    /// The data is written directly in place and synced, then a synced page commits it.
    BypassLog,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value = "4KiB")]
    request_size: ByteSize,
    /// The writes in one group commit.
    #[arg(long, default_value_t = 1)]
    batch: usize,
    #[arg(long, default_value_t = 64)]
    files: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

fn open_file(file_system: &RealFileSystem, name: &str, is_direct: bool) -> Result<Arc<dyn File>> {
    Ok(file_system.open_file(name, OpenOptions { should_create: true, is_direct })?)
}

fn prewrite_file(file_system: &RealFileSystem, name: &str, length: u64, data: &[u8]) -> Result<()> {
    let file = open_file(file_system, name, true)?;
    (0..length).step_by(CHUNK_BYTES).try_for_each(|offset| file.write_at(&data[..CHUNK_BYTES], offset))?;
    Ok(file.sync_data()?)
}

fn measure_strategy(
    arguments: &Arguments,
    file_system: &RealFileSystem,
    strategy: Strategy,
    data: &[u8],
) -> Result<()> {
    let is_direct = matches!(strategy, Strategy::LogDirectData | Strategy::BypassLog);
    let is_logged = matches!(strategy, Strategy::Log | Strategy::LogDirectData);
    let log = open_file(file_system, "log", true)?;
    let files = (0..arguments.files)
        .map(|index| open_file(file_system, &index.to_string(), is_direct))
        .collect::<Result<Vec<_>>>()?;
    let size = arguments.request_size.0;
    let frame = &data[..PAGE_SIZE + if is_logged { arguments.batch * size as usize } else { 0 }];
    let sync_files = |indexes: BTreeSet<usize>| {
        indexes.iter().try_for_each(|index| files[*index].start_writeback(0..FILE_BYTES))?;
        indexes.iter().try_for_each(|index| files[*index].sync_data())
    };
    let mut random = rand::rng();
    let mut latencies = Histogram::<u64>::new(3)?;
    let (mut log_offset, mut dirty_files) = (0, BTreeSet::new());
    let start_time = Instant::now();
    while start_time.elapsed() < arguments.duration {
        if log_offset + frame.len() as u64 > LOG_BYTES {
            sync_files(std::mem::take(&mut dirty_files))?;
            log_offset = 0;
        }
        let batch_time = Instant::now();
        if strategy != Strategy::BypassLog {
            log.write_durably_at(frame, log_offset)?;
        }
        let logged_latency = batch_time.elapsed();
        for _ in 0..arguments.batch {
            let index = random.random_range(0..files.len());
            files[index]
                .write_at(&data[..size as usize], random.random_range(0..FILE_BYTES / size) * size)?;
            dirty_files.insert(index);
        }
        if !is_logged {
            sync_files(std::mem::take(&mut dirty_files))?;
        }
        if strategy == Strategy::BypassLog {
            log.write_durably_at(frame, log_offset)?;
        }
        log_offset += frame.len() as u64;
        latencies.record(if is_logged { logged_latency } else { batch_time.elapsed() }.as_micros() as u64)?;
    }
    sync_files(dirty_files)?;
    let iops = (latencies.len() * arguments.batch as u64) as f64 / start_time.elapsed().as_secs_f64();
    println!(
        "{strategy:?}: iops={iops:.0} mib_s={:.0} commit_p50_us={} commit_p99_us={}",
        iops * arguments.request_size.as_mib(),
        latencies.value_at_quantile(0.5),
        latencies.value_at_quantile(0.99),
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let file_system = RealFileSystem::new(directory.path())?;
    let mut storage = vec![0; CHUNK_BYTES + arguments.batch * arguments.request_size.0 as usize + PAGE_SIZE];
    rand::rng().fill(&mut storage[..]);
    let data = &storage[storage.as_ptr().addr().wrapping_neg() % PAGE_SIZE..];
    prewrite_file(&file_system, "log", LOG_BYTES, data)?;
    (0..arguments.files)
        .try_for_each(|index| prewrite_file(&file_system, &index.to_string(), FILE_BYTES, data))?;
    for _ in 0..arguments.rounds {
        for strategy in Strategy::value_variants() {
            measure_strategy(&arguments, &file_system, *strategy, data)?;
        }
    }
    Ok(())
}
