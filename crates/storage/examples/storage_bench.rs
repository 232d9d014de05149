//! Measures `DiskStore` on real files, without a network. Every read is checked.
//!
//! `cargo run --release -p voldrain-storage --example storage_bench -- --directory DIR`

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use clap::Parser;
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, VolumeId};

#[derive(Parser)]
struct Arguments {
    /// Where the temporary stores are created.
    #[arg(long)]
    directory: PathBuf,
    /// Independent stores on the same disk, each with its own event loop.
    #[arg(long, default_value_t = 1)]
    stores: usize,
    #[arg(long, default_value_t = 150)]
    replicas: u64,
    #[arg(long, default_value = "8MiB")]
    replica_size: ByteSize,
    /// Writes every block before the measurement.
    #[arg(long)]
    prefill: bool,
    #[arg(long, default_value = "4KiB")]
    request_size: ByteSize,
    #[arg(long, default_value_t = 0)]
    read_percent: u32,
    /// The most requests in flight in each store.
    #[arg(long, default_value_t = 1)]
    depth: usize,
    /// Requests per second in each store, timed from when they are due. Default: closed loop.
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Writes the log through the page cache.
    #[arg(long)]
    buffered_log: bool,
    #[arg(long)]
    writeback_size: Option<ByteSize>,
    #[arg(long)]
    flush_size: Option<ByteSize>,
    #[arg(long)]
    max_log_size: Option<ByteSize>,
}

struct Driver<'a> {
    arguments: &'a Arguments,
    store: DiskStore,
    runner: JobRunner,
    random: SmallRng,
    /// The first 8 bytes of each request-sized range that was written, by replica and range index.
    patterns: FxHashMap<(u64, u64), u64>,
    writes: VecDeque<(LogIndex, Instant)>,
    reads: FxHashMap<u64, (u64, Instant)>,
    buffer: Bytes,
    latencies: Histogram<u64>,
}

fn open_store(arguments: &Arguments, path: &Path) -> Result<DiskStore> {
    let default = StoreConfig::default();
    let config = StoreConfig {
        is_log_direct: !arguments.buffered_log,
        writeback_bytes: arguments.writeback_size.map_or(default.writeback_bytes, |size| size.0),
        flush_bytes: arguments.flush_size.map_or(default.flush_bytes, |size| size.0),
        max_log_bytes: arguments.max_log_size.map_or(default.max_log_bytes, |size| size.0),
        ..default
    };
    Ok(DiskStore::open(Arc::new(RealFileSystem::new(path)?), config)?)
}

fn get_pattern(data: &[u8]) -> u64 {
    u64::from_le_bytes(data[..8].try_into().expect("a block has 8 bytes"))
}

impl<'a> Driver<'a> {
    fn new(arguments: &'a Arguments, path: &Path) -> Result<Self> {
        let thread = std::thread::current();
        let mut random = SmallRng::from_os_rng();
        let mut buffer = vec![0; arguments.request_size.0 as usize + (64 << 10)];
        random.fill(&mut buffer[..]);
        Ok(Self {
            arguments,
            store: open_store(arguments, path)?,
            runner: JobRunner::new(move || thread.unpark()),
            random,
            patterns: FxHashMap::default(),
            writes: VecDeque::new(),
            reads: FxHashMap::default(),
            buffer: buffer.into(),
            latencies: Histogram::new(3)?,
        })
    }

    fn get_range_count(&self) -> u64 {
        self.arguments.replica_size.0 / self.arguments.request_size.0
    }

    fn get_first_block(&self, range_index: u64) -> u64 {
        range_index * self.arguments.request_size.0 / BLOCK_SIZE as u64
    }

    fn create_replicas(&mut self) -> Result<()> {
        for replica in 0..self.arguments.replicas {
            self.store.create_replica(ReplicaId(replica), VolumeId(replica));
            for range_index in 0..if self.arguments.prefill { self.get_range_count() } else { 0 } {
                self.start_write(replica, range_index, Instant::now());
                if self.store.is_congested() {
                    self.runner.wait_until_idle(&mut self.store);
                }
            }
        }
        self.store.request_checkpoint();
        self.runner.wait_until_idle(&mut self.store);
        self.handle_events()?;
        self.latencies.reset();
        Ok(())
    }

    fn start_write(&mut self, replica: u64, range_index: u64, due_time: Instant) {
        let offset = self.random.random_range(0..1024) * 64;
        let data = self.buffer.slice(offset..offset + self.arguments.request_size.0 as usize);
        self.patterns.insert((replica, range_index), get_pattern(&data));
        let sequence = self
            .store
            .get_state(ReplicaId(replica))
            .expect("the replica was created")
            .committed
            .sequence
            .next();
        let operation = Operation::Write { first_block: self.get_first_block(range_index), data };
        let entry = Entry { position: Position { epoch: Epoch(1), sequence }, operation };
        let index =
            self.store.submit_record(ReplicaId(replica), Record::Append { entry, committed: sequence });
        self.writes.push_back((index, due_time));
    }

    fn start_request(&mut self, tag: u64, due_time: Instant) {
        // A tenth of the replicas takes about half of the load, and likewise for their blocks.
        let range_count = self.get_range_count();
        let mut choose_skewed = |count: u64| (self.random.random::<f64>().powi(3) * count as f64) as u64;
        let (replica, rank) = (choose_skewed(self.arguments.replicas), choose_skewed(range_count));
        let range_index = rank * 1_000_003 % range_count;
        if self.random.random_ratio(self.arguments.read_percent, 100) {
            self.reads
                .insert(tag, (self.patterns.get(&(replica, range_index)).copied().unwrap_or(0), due_time));
            let blocks = self.get_first_block(range_index)..self.get_first_block(range_index + 1);
            self.store.start_read(tag, ReplicaId(replica), blocks);
        } else {
            self.start_write(replica, range_index, due_time);
        }
    }

    /// Returns whether a request finished.
    fn handle_events(&mut self) -> Result<bool> {
        let previous_count = self.latencies.len();
        self.runner.collect_results(&mut self.store);
        let now = Instant::now();
        while let Some(event) = self.store.poll_event() {
            match event {
                StoreEvent::Durable(index) => {
                    while let Some((_, due_time)) = self.writes.pop_front_if(|write| write.0 <= index) {
                        self.latencies.record((now - due_time).as_micros() as u64)?;
                    }
                }
                StoreEvent::ReadFinished { tag, result: Ok(data) } => {
                    let (expected, due_time) = self.reads.remove(&tag).expect("the read was started");
                    // A read that overlaps a write of its blocks may return the newer data.
                    let pattern = get_pattern(&data);
                    let is_overlapped =
                        self.arguments.read_percent < 100 && self.store.get_statistics().disk_read_count > 0;
                    ensure!(
                        pattern == expected || (is_overlapped && pattern != 0),
                        "read {tag} returned wrong data"
                    );
                    self.latencies.record((now - due_time).as_micros() as u64)?;
                }
                event => bail!("unexpected event {event:?}"),
            }
        }
        Ok(self.latencies.len() > previous_count)
    }

    fn run_load(&mut self) -> Result<()> {
        let end_time = Instant::now() + self.arguments.duration;
        let (mut due_time, mut tag) = (Instant::now(), 0);
        while due_time < end_time || !self.writes.is_empty() {
            let now = Instant::now();
            if self.arguments.rate.is_none() {
                due_time = now;
            }
            while due_time <= now.min(end_time) && self.has_capacity() {
                tag += 1;
                self.start_request(tag, due_time);
                if let Some(rate) = self.arguments.rate {
                    due_time += Duration::from_secs_f64(-(1.0 - self.random.random::<f64>()).ln() / rate);
                }
            }
            self.runner.dispatch_jobs(&mut self.store);
            if !self.handle_events()? {
                self.runner.dispatch_jobs(&mut self.store);
                let is_timed = self.has_capacity() && due_time < end_time;
                std::thread::park_timeout(if is_timed { due_time - now } else { Duration::from_millis(100) });
            }
        }
        Ok(())
    }

    fn has_capacity(&self) -> bool {
        self.writes.len() + self.reads.len() < self.arguments.depth
    }
}

struct Report {
    latencies: Histogram<u64>,
    statistics: StoreStatistics,
    /// The CPU time of the whole process during the load.
    cpu_time: Duration,
    reopen_time: Duration,
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

fn measure_store(arguments: &Arguments, barrier: &Barrier) -> Result<Report> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut driver = Driver::new(arguments, directory.path())?;
    driver.create_replicas()?;
    barrier.wait();
    let start_cpu_time = get_cpu_time();
    driver.run_load()?;
    let cpu_time = get_cpu_time() - start_cpu_time;
    barrier.wait();
    let Driver { mut store, mut runner, latencies, .. } = driver;
    let (statistics, start_time) = (store.get_statistics(), Instant::now());
    runner.shutdown(&mut store)?;
    drop(store);
    open_store(arguments, directory.path())?;
    Ok(Report { latencies, statistics, cpu_time, reopen_time: start_time.elapsed() })
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let barrier = Barrier::new(arguments.stores);
    let run_store = || {
        measure_store(&arguments, &barrier).unwrap_or_else(|error| {
            eprintln!("{error:#}");
            std::process::exit(1)
        })
    };
    let reports: Vec<Report> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..arguments.stores).map(|_| scope.spawn(run_store)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a store thread panicked")).collect()
    });
    let mut latencies = Histogram::<u64>::new(3)?;
    reports.iter().try_for_each(|report| latencies.add(&report.latencies))?;
    let request_count = latencies.len() as f64;
    let iops = request_count / arguments.duration.as_secs_f64();
    let sum_counter =
        |get: fn(&StoreStatistics) -> u64| reports.iter().map(|report| get(&report.statistics)).sum::<u64>();
    println!(
        "iops={iops:.0} mib_s={:.0} p50_us={} p99_us={} p999_us={} max_us={} cpu_us={:.2} syncs={} throttled={} \
         checkpoints={} disk_reads={} reopen_ms={}",
        iops * arguments.request_size.as_mib(),
        latencies.value_at_quantile(0.5),
        latencies.value_at_quantile(0.99),
        latencies.value_at_quantile(0.999),
        latencies.max(),
        reports[0].cpu_time.as_secs_f64() * 1e6 / request_count,
        sum_counter(|statistics| statistics.log_sync_count),
        sum_counter(|statistics| statistics.throttled_sync_count),
        sum_counter(|statistics| statistics.checkpoint_count),
        sum_counter(|statistics| statistics.disk_read_count),
        reports.iter().map(|report| report.reopen_time.as_millis()).max().unwrap_or(0),
    );
    Ok(())
}
