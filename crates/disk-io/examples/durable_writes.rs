//! Compares the ways to make a log write durable, optionally beside random reads and writes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use hdrhistogram::Histogram;
use rand::Rng;
use smallvec::smallvec;
use voldrain_disk_io::{
    ALIGNMENT, Backend, Buffer, BufferPool, Directory, DiskQueue, DurableWriteMethod, FileHandle, IoQueue,
    OpenMode, Operation, Priority, RealDirectory, Request,
};

const FILE_BYTES: u64 = 256 << 20;
const LOG_TAG: u64 = 0;
const LOAD_TAG: u64 = 1;

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    directory: PathBuf,
    /// The duration of each run.
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The random 4 KiB reads and writes that are in flight beside the log write.
    #[arg(long, default_value_t = 0)]
    load_depth: usize,
    /// Polls for completions instead of sleeping.
    #[arg(long)]
    busy_poll: bool,
}

fn create_written_file(directory: &RealDirectory, name: &str) -> anyhow::Result<FileHandle> {
    let file = directory.open_file(name, OpenMode::CreateIfMissing)?;
    let data = [Buffer::copy_from(&vec![1; 1 << 20]).freeze()];
    (0..FILE_BYTES).step_by(1 << 20).try_for_each(|offset| file.write_at(&data, offset))?;
    file.flush()?;
    Ok(file)
}

fn measure_latency(
    arguments: &Arguments,
    queue: &mut DiskQueue,
    log: &FileHandle,
    container: &FileHandle,
) -> anyhow::Result<(Histogram<u64>, u64)> {
    let (pool, block) = (BufferPool::new(1 << 20), Buffer::copy_from(&[2; ALIGNMENT]).freeze());
    let create_load = || {
        let offset = rand::rng().random_range(0..FILE_BYTES / ALIGNMENT as u64) * ALIGNMENT as u64;
        let operation = match rand::random() {
            true => Operation::Read { file: container.clone(), offset, buffer: pool.allocate(ALIGNMENT) },
            false => Operation::Write { file: container.clone(), offset, data: smallvec![block.clone()] },
        };
        Request { tag: LOAD_TAG, priority: Priority::Background, operation }
    };
    (0..arguments.load_depth).for_each(|_| queue.push(create_load()));
    let (mut histogram, mut load_count, start_time) = (Histogram::new(3)?, 0, Instant::now());
    for offset in (0..FILE_BYTES).step_by(ALIGNMENT).cycle() {
        let write_time = Instant::now();
        if write_time - start_time > arguments.duration {
            break;
        }
        let operation = Operation::WriteDurably { file: log.clone(), offset, data: smallvec![block.clone()] };
        queue.push(Request { tag: LOG_TAG, priority: Priority::Foreground, operation });
        loop {
            queue.submit();
            let completion =
                if arguments.busy_poll { queue.poll_completion() } else { queue.wait_for_completion() };
            let Some(completion) = completion else {
                std::thread::yield_now();
                continue;
            };
            completion.result?;
            if completion.tag == LOG_TAG {
                break;
            }
            load_count += 1;
            queue.push(create_load());
        }
        histogram.record(write_time.elapsed().as_micros() as u64)?;
    }
    Ok((histogram, load_count))
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = RealDirectory::open(&arguments.directory)?;
    let (log, container) =
        (create_written_file(&directory, "log")?, create_written_file(&directory, "container")?);
    let variants = [
        ("RWF_DSYNC", Backend::IoUring, DurableWriteMethod::Dsync),
        ("linked flush", Backend::IoUring, DurableWriteMethod::LinkedFlush),
        ("threads", Backend::Threads, DurableWriteMethod::Dsync),
    ];
    for (name, backend, method) in variants {
        let mut queue = DiskQueue::new_with(&directory, backend, method)?;
        let (histogram, load_count) = measure_latency(&arguments, &mut queue, &log, &container)?;
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.value_at_quantile(quantile));
        let load_iops = load_count as f64 / arguments.duration.as_secs_f64();
        println!("{name:12} p50 {p50} p99 {p99} p99.9 {p999} max {max} us, load {load_iops:.0} IOPS");
    }
    directory.remove_file("log")?;
    Ok(directory.remove_file("container")?)
}
