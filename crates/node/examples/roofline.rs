//! Measures the primitive costs from which `journal/data-path-measurements.md` derives the roofline.
//!
//! Usage: `cargo run --release -p voldrain-node --example roofline -- DIRECTORY`

use std::fs::File;
use std::hint::black_box;
use std::io::{IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::OFlags;
use rustix::io::ReadWriteFlags;
use rustix::time::{ClockId, clock_gettime};

const DURATION: Duration = Duration::from_millis(700);
const SYNC_ROUND_COUNT: usize = 2000;
const FILE_BLOCK_COUNT: u64 = 65_536;

fn get_process_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn measure_operation(name: &str, mut operation: impl FnMut() -> std::io::Result<()>) -> Result<()> {
    let (start, start_cpu_time, mut count) = (Instant::now(), get_process_cpu_time(), 0.0);
    while start.elapsed() < DURATION {
        (0..32).try_for_each(|_| operation())?;
        count += 32.0;
    }
    let [wall, cpu] = [start.elapsed(), get_process_cpu_time() - start_cpu_time]
        .map(|time| time.as_secs_f64() * 1e6 / count);
    println!("{name:<52} {cpu:>8.2} us CPU {wall:>8.2} us elapsed");
    Ok(())
}

fn connect_pair() -> Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let pair = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
    pair.0.set_nodelay(true)?;
    pair.1.set_nodelay(true)?;
    Ok(pair)
}

fn measure_network() -> Result<()> {
    let (mut near, mut far) = connect_pair()?;
    for size in [64, 4096, 65_536] {
        let mut buffer = vec![1; size];
        measure_operation(&format!("TCP send and receive of {size} bytes, no wake-up"), || {
            near.write_all(&buffer)?;
            far.read_exact(&mut buffer)
        })?;
    }
    std::thread::spawn(move || {
        let mut buffer = [0; 4096];
        while far.read_exact(&mut buffer).and_then(|()| far.write_all(&buffer[..64])).is_ok() {}
    });
    let mut buffer = [1; 4096];
    measure_operation("TCP round trip between blocked threads, 4096 bytes", || {
        near.write_all(&buffer)?;
        near.read_exact(&mut buffer[..64])
    })
}

fn measure_file(file: &File) -> Result<()> {
    let (mut block, batch) = ([1; 4096], vec![1; 32 * 4096]);
    (0..FILE_BLOCK_COUNT).try_for_each(|index| file.write_all_at(&block, index * 4096))?;
    file.sync_all()?;
    let choose_offset =
        |block_count| rand::random_range(0..FILE_BLOCK_COUNT / block_count) * block_count * 4096;
    measure_operation("4 KiB write and fdatasync", || {
        file.write_all_at(&block, choose_offset(1))?;
        file.sync_data()
    })?;
    measure_operation("4 KiB random write to the page cache", || {
        file.write_all_at(&block, choose_offset(1))
    })?;
    measure_operation("128 KiB write to the page cache", || file.write_all_at(&batch, choose_offset(32)))?;
    measure_operation("4 KiB random read from the page cache", || {
        file.read_exact_at(&mut block, choose_offset(1))
    })?;
    measure_operation("CRC-32C of 4 KiB", || {
        black_box(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, black_box(&block)));
        Ok(())
    })
}

/// Times one synced direct write to each of three files at once, as the replicas on one disk do.
fn measure_concurrent_syncs(directory: &Path) -> Result<()> {
    #[repr(align(4096))]
    struct Block([u8; 4096]);
    let (barrier, block) = (Barrier::new(3), Block([1; 4096]));
    let files =
        [(); 3].map(|()| tempfile::tempfile_in(directory)).into_iter().collect::<Result<Vec<_>, _>>()?;
    for file in &files {
        file.write_all_at(&vec![1; SYNC_ROUND_COUNT * 4096], 0)?;
        file.sync_all()?;
        rustix::fs::fcntl_setfl(file, OFlags::DIRECT)?;
    }
    let time_writes = |file: &File| {
        let time_write = |index| {
            barrier.wait();
            let start = Instant::now();
            rustix::io::pwritev2(file, &[IoSlice::new(&block.0)], index as u64 * 4096, ReadWriteFlags::DSYNC)
                .map(|_| start.elapsed())
        };
        (0..SYNC_ROUND_COUNT).map(time_write).collect::<Vec<_>>()
    };
    let mut slowest_times = vec![Duration::ZERO; SYNC_ROUND_COUNT];
    std::thread::scope(|scope| {
        let threads: Vec<_> = files.iter().map(|file| scope.spawn(|| time_writes(file))).collect();
        for thread in threads {
            for (slowest, time) in slowest_times.iter_mut().zip(thread.join().expect("no writer panics")) {
                *slowest = time?.max(*slowest);
            }
        }
        anyhow::Ok(())
    })?;
    slowest_times.sort();
    println!(
        "The slowest of three synced 4 KiB writes at once, median: {:.0?}",
        slowest_times[SYNC_ROUND_COUNT / 2]
    );
    Ok(())
}

fn main() -> Result<()> {
    let directory = std::env::args_os().nth(1).context("usage: roofline DIRECTORY")?;
    measure_network()?;
    measure_concurrent_syncs(directory.as_ref())?;
    measure_file(&tempfile::tempfile_in(directory)?)
}
