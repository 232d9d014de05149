//! The event loop of one store, with a load generator.

use std::collections::VecDeque;
use std::fmt;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, epoll, poll};
use rustix::time::{ClockId, clock_gettime};
use voldrain_disk_io::{Backend, DiskQueue, IoQueue, RealDirectory};
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, Snapshot, VolumeId};

use crate::Arguments;

const MAX_COPY_BYTES: usize = 256 << 10;
const COPY_DEPTH: usize = 4;

/// Blocks that are read and written together.
#[derive(Clone, Copy)]
pub struct BlockRange {
    pub replica: ReplicaId,
    pub first_block: u64,
    pub block_count: u64,
}

pub enum Arrival {
    /// Requests a second, at random times. Latency counts from when a request is due.
    Rate(f64),
    Depth(usize),
}

/// A copy of one replica's blocks into another, as a rebuild makes it.
pub struct Copy {
    pub sources: VecDeque<ReplicaId>,
    pub destination: ReplicaId,
}

pub struct Load<'a> {
    pub arrival: Arrival,
    pub read_fraction: f64,
    pub is_polling: bool,
    /// Returns `None` to end the load early.
    pub choose_range: &'a mut dyn FnMut(&mut SmallRng, &Store) -> Option<BlockRange>,
    pub copy: Option<Copy>,
    pub duration: Duration,
}

pub struct Measurement {
    /// Of reads and of writes, in microseconds.
    latencies: [Histogram<u64>; 2],
    host_bytes: u64,
    written_host_bytes: u64,
    copied_bytes: u64,
    device_counts: [u64; 4],
    pub duration: Duration,
    cpu_time: Duration,
    longest_iteration: Duration,
    pub notes: Vec<String>,
}

impl Default for Measurement {
    fn default() -> Self {
        Self {
            latencies: [(); 2].map(|()| Histogram::new(3).expect("3 digits are supported")),
            host_bytes: 0,
            written_host_bytes: 0,
            copied_bytes: 0,
            device_counts: [0; 4],
            duration: Duration::ZERO,
            cpu_time: Duration::ZERO,
            longest_iteration: Duration::ZERO,
            notes: Vec::new(),
        }
    }
}

impl Measurement {
    pub fn add_measurement(&mut self, other: Self) -> Result<()> {
        for (total, latencies) in self.latencies.iter_mut().zip(other.latencies) {
            total.add(latencies)?;
        }
        self.device_counts.iter_mut().zip(other.device_counts).for_each(|(total, count)| *total += count);
        self.host_bytes += other.host_bytes;
        self.written_host_bytes += other.written_host_bytes;
        self.copied_bytes += other.copied_bytes;
        self.duration = self.duration.max(other.duration);
        self.cpu_time += other.cpu_time;
        self.longest_iteration = self.longest_iteration.max(other.longest_iteration);
        self.notes.extend(other.notes);
        Ok(())
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let count = (self.latencies[0].len() + self.latencies[1].len()) as f64;
        let seconds = self.duration.as_secs_f64();
        let get_rate = |bytes: u64| bytes as f64 / seconds / f64::from(1 << 20);
        if count > 0.0 {
            write!(formatter, "{:.0} IOPS {:.0} MiB/s", count / seconds, get_rate(self.host_bytes))?;
            for (name, latencies) in
                ["read", "write"].iter().zip(&self.latencies).filter(|(_, latencies)| !latencies.is_empty())
            {
                let [p50, p99, p999] =
                    [0.5, 0.99, 0.999].map(|quantile| latencies.value_at_quantile(quantile));
                write!(formatter, ", {name} p50/p99/p99.9/max {p50}/{p99}/{p999}/{} us", latencies.max())?;
            }
            let [reads, writes, flushes, _] =
                self.device_counts.map(|device_count| device_count as f64 / count);
            write!(formatter, ", reads/writes/flushes {reads:.2}/{writes:.2}/{flushes:.2}")?;
            if self.written_host_bytes > 0 {
                write!(
                    formatter,
                    ", amplification {:.2}",
                    self.device_counts[3] as f64 / self.written_host_bytes as f64
                )?;
            }
            write!(
                formatter,
                ", CPU {:.1} us, stall {:.1?}",
                self.cpu_time.as_secs_f64() * 1e6 / count,
                self.longest_iteration
            )?;
        }
        if self.copied_bytes > 0 {
            write!(formatter, ", copied {:.0} MiB/s", get_rate(self.copied_bytes))?;
        }
        self.notes.iter().try_for_each(|note| write!(formatter, "; {note}"))
    }
}

pub struct Driver<'a> {
    pub arguments: &'a Arguments,
    pub store: Store,
    pub random: SmallRng,
    /// The ranges of each thin volume, once they are written.
    pub thin_volumes: Vec<Vec<BlockRange>>,
    path: PathBuf,
    disk: Arc<Disk>,
    queue: DiskQueue,
    epoll: OwnedFd,
    clock: Instant,
    next_replica: u64,
    /// The sequence number of the last write to each range, by replica and first block.
    versions: FxHashMap<(ReplicaId, u64), u64>,
    writes: FxHashMap<ReplicaId, VecDeque<(LogIndex, Instant)>>,
    reads: FxHashMap<u64, (BlockRange, u64, Instant)>,
    /// The source of each scan in flight, and the copies that are not durable.
    scans: FxHashMap<u64, ReplicaId>,
    copies: VecDeque<LogIndex>,
    outstanding_count: usize,
    next_tag: u64,
    template: Vec<u8>,
    measurement: Measurement,
}

fn open_store(arguments: &Arguments, path: &Path, disk: Arc<Disk>) -> Result<Store> {
    let config = StoreConfig { cache_bytes: arguments.cache_size.0, ..StoreConfig::default() };
    Ok(Store::open_or_create(RealDirectory::open(path)?, disk, config)?)
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl<'a> Driver<'a> {
    pub fn new(
        arguments: &'a Arguments,
        path: &Path,
        disk: Arc<Disk>,
        clock: Instant,
        seed: u64,
    ) -> Result<Self> {
        let backend = if arguments.threads { Backend::Threads } else { Backend::Auto };
        let queue = DiskQueue::new(&*RealDirectory::open(path)?, backend)?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for descriptor in queue.get_wake_descriptors() {
            epoll::add(
                &epoll,
                descriptor,
                epoll::EventData::new_u64(0),
                epoll::EventFlags::IN | epoll::EventFlags::ET,
            )?;
        }
        rustix::thread::set_current_timer_slack(std::num::NonZero::new(1))?;
        let mut random = SmallRng::seed_from_u64(seed);
        Ok(Self {
            arguments,
            store: open_store(arguments, path, disk.clone())?,
            template: (0..1 << 20).map(|_| random.random()).collect(),
            random,
            thin_volumes: Vec::new(),
            path: path.to_owned(),
            disk,
            queue,
            epoll,
            clock,
            next_replica: 0,
            versions: FxHashMap::default(),
            writes: FxHashMap::default(),
            reads: FxHashMap::default(),
            scans: FxHashMap::default(),
            copies: VecDeque::new(),
            outstanding_count: 0,
            next_tag: 0,
            measurement: Measurement::default(),
        })
    }

    /// Drops the store, calls `before_open`, and returns the time that it takes to open the store again.
    pub fn reopen_store(mut self, before_open: impl FnOnce() -> Result<()>) -> Result<(Self, Duration)> {
        while self.queue.wait_for_completion().is_some() {}
        drop(self.store);
        before_open()?;
        let start = Instant::now();
        self.store = open_store(self.arguments, &self.path, self.disk.clone())?;
        Ok((self, start.elapsed()))
    }

    pub fn run_until_idle(&mut self) {
        self.store.run_until_idle(&mut self.queue);
        while self.store.poll_event().is_some() {}
    }

    /// Also waits for the requests that the disk's budget holds back.
    pub fn finish_background_work(&mut self) {
        self.run_until_idle();
        while !self.store.is_idle() {
            std::thread::sleep(Duration::from_micros(100));
            self.store.set_time(self.clock.elapsed());
            self.run_until_idle();
        }
    }

    pub fn create_replica(&mut self) -> ReplicaId {
        self.next_replica += 1;
        self.store.create_replica(ReplicaId(self.next_replica), VolumeId(self.next_replica));
        ReplicaId(self.next_replica)
    }

    fn get_next_sequence(&self, replica: ReplicaId) -> SequenceNumber {
        self.store.get_state(replica).expect("the replica was created").committed.sequence.next()
    }

    pub fn commit_operation(&mut self, replica: ReplicaId, operation: Operation) -> LogIndex {
        let sequence = self.get_next_sequence(replica);
        let entry = Entry { position: Position { epoch: Epoch(1), sequence }, operation };
        self.store.submit_record(replica, Record::Append { entry, committed: sequence })
    }

    pub fn create_snapshot(&mut self, replica: ReplicaId) -> SequenceNumber {
        let sequence = self.get_next_sequence(replica);
        let snapshot = Snapshot { sequence, name: sequence.to_string(), ..Snapshot::default() };
        self.commit_operation(replica, Operation::CreateSnapshot(Box::new(snapshot)));
        sequence
    }

    fn start_write(&mut self, range: BlockRange, due_time: Instant) {
        let version = self.get_next_sequence(range.replica).0;
        let mut data = self.template[..range.block_count as usize * BLOCK_SIZE].to_vec();
        for (block, bytes) in (range.first_block..).zip(data.chunks_mut(BLOCK_SIZE)) {
            bytes[..16].copy_from_slice([block, version].map(u64::to_le_bytes).as_flattened());
        }
        self.measurement.written_host_bytes += data.len() as u64;
        self.versions.insert((range.replica, range.first_block), version);
        let index = self.commit_operation(
            range.replica,
            Operation::Write { first_block: range.first_block, data: data.into() },
        );
        self.writes.entry(range.replica).or_default().push_back((index, due_time));
    }

    fn start_read(&mut self, range: BlockRange, due_time: Instant) {
        self.next_tag += 1;
        self.reads
            .insert(self.next_tag, (range, self.versions[&(range.replica, range.first_block)], due_time));
        self.store.start_read(
            self.next_tag,
            range.replica,
            range.first_block..range.first_block + range.block_count,
        );
    }

    fn record_latency(&mut self, kind_index: usize, due_time: Instant) {
        self.outstanding_count -= 1;
        self.measurement.latencies[kind_index]
            .record(due_time.elapsed().as_micros() as u64)
            .expect("the histogram grows");
    }

    fn handle_events(
        &mut self,
        copy: &mut Option<Copy>,
        next_blocks: &mut FxHashMap<ReplicaId, u64>,
    ) -> Result<()> {
        while let Some(event) = self.store.poll_event() {
            match event {
                StoreEvent::ReplicaDurable { replica, index, .. } => {
                    while let Some((_, due_time)) =
                        self.writes.entry(replica).or_default().pop_front_if(|write| write.0 <= index)
                    {
                        self.record_latency(1, due_time);
                    }
                    if copy.as_ref().is_some_and(|copy| copy.destination == replica) {
                        self.copies.retain(|copy_index| *copy_index > index);
                    }
                }
                StoreEvent::ReadFinished { tag, result, .. } => {
                    let (range, min_version, due_time) =
                        self.reads.remove(&tag).expect("the read was started");
                    let Ok(data) = result else { bail!("a block of replica {} is corrupt", range.replica) };
                    for (block, bytes) in (range.first_block..).zip(data.chunks(BLOCK_SIZE)) {
                        let [stored_block, version] =
                            [0, 1].map(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
                        ensure!(
                            stored_block == block && version >= min_version,
                            "block {block} has wrong data"
                        );
                    }
                    self.record_latency(0, due_time);
                }
                StoreEvent::ScanFinished { tag, result } => {
                    let (Some(source), Some(copy)) = (self.scans.remove(&tag), copy.as_mut()) else {
                        continue;
                    };
                    // Each source has its own range in the destination, and is copied again and again.
                    let mut extents = result.extents;
                    for extent in &mut extents {
                        ensure!(extent.content != ExtentContent::Corrupt, "a scan found a corrupt block");
                        extent.blocks =
                            extent.blocks.start + (source.0 << 32)..extent.blocks.end + (source.0 << 32);
                        self.measurement.copied_bytes += extent.get_data_length() as u64;
                    }
                    self.copies.push_back(self.store.submit_record(
                        copy.destination,
                        Record::Install { extents, progress: None, source: None },
                    ));
                    next_blocks.insert(
                        source,
                        if result.next_block == ALL_BLOCKS.end { 0 } else { result.next_block },
                    );
                    copy.sources.push_back(source);
                }
                event => bail!("unexpected event {event:?}"),
            }
        }
        Ok(())
    }

    fn start_copies(&mut self, copy: &mut Copy, next_blocks: &FxHashMap<ReplicaId, u64>) {
        while self.scans.len() + self.copies.len() < COPY_DEPTH
            && !self.store.is_congested(Urgency::Normal)
            && let Some(source) = copy.sources.pop_front()
        {
            self.next_tag += 1;
            self.scans.insert(self.next_tag, source);
            let mode = ScanMode::Changes { after: SequenceNumber(0), through: SequenceNumber(u64::MAX) };
            let blocks = next_blocks.get(&source).copied().unwrap_or(0)..ALL_BLOCKS.end;
            self.store.start_scan(self.next_tag, source, blocks, mode, MAX_COPY_BYTES, Urgency::Normal);
        }
    }

    fn count_device_work(&self) -> [u64; 4] {
        let counts = self.queue.get_counts();
        [counts.read_count, counts.write_count, counts.flush_count, counts.written_bytes]
    }

    pub fn run_load(&mut self, mut load: Load) -> Result<Measurement> {
        let (start, cpu_start, counts_before) = (Instant::now(), get_cpu_time(), self.count_device_work());
        let (mut next_due_time, mut is_ending) = (start, false);
        let (mut next_blocks, mut events) = (FxHashMap::default(), Vec::with_capacity(4));
        loop {
            let now = Instant::now();
            self.store.set_time(now - self.clock);
            while let Some(completion) = self.queue.poll_completion() {
                self.store.handle_completion(completion);
            }
            self.handle_events(&mut load.copy, &mut next_blocks)?;
            is_ending |= now - start >= load.duration;
            if is_ending && self.outstanding_count + self.scans.len() + self.copies.len() == 0 {
                break;
            }
            while !is_ending {
                let due_time = match load.arrival {
                    Arrival::Depth(depth) if self.outstanding_count < depth => Instant::now(),
                    Arrival::Rate(rate) if next_due_time <= now => {
                        let interval =
                            Duration::from_secs_f64(self.random.sample::<f64, _>(rand_distr::Exp1) / rate);
                        next_due_time += interval;
                        next_due_time - interval
                    }
                    Arrival::Depth(_) | Arrival::Rate(_) => break,
                };
                let Some(range) = (load.choose_range)(&mut self.random, &self.store) else {
                    is_ending = true;
                    break;
                };
                self.outstanding_count += 1;
                self.measurement.host_bytes += range.block_count * BLOCK_SIZE as u64;
                if self.random.random_bool(load.read_fraction) {
                    self.start_read(range, due_time)
                } else {
                    self.start_write(range, due_time)
                }
            }
            if let Some(copy) = load.copy.as_mut().filter(|_| !is_ending) {
                self.start_copies(copy, &next_blocks);
            }
            while let Some(request) = self.store.poll_request() {
                self.queue.push(request);
            }
            self.queue.submit();
            self.measurement.longest_iteration = self.measurement.longest_iteration.max(now.elapsed());
            let arrival_timeout = match load.arrival {
                _ if is_ending => Duration::from_millis(1),
                Arrival::Rate(_) => next_due_time.saturating_duration_since(Instant::now()),
                Arrival::Depth(_) => load.duration,
            };
            let timeout =
                self.store.get_timeout().map_or(arrival_timeout, |timeout| timeout.min(arrival_timeout));
            // The call also lets the kernel deliver completions, so a polling loop makes it too.
            if load.is_polling {
                // A durable write finishes in a kernel thread that is bound to one CPU, possibly this one.
                std::thread::yield_now();
            }
            if !self.queue.has_ready_completion() {
                events.clear();
                let timeout = timeout.min(Duration::from_secs((!load.is_polling).into())).try_into()?;
                // The timeout of `epoll::wait` is rounded up to a millisecond, which would delay arrivals.
                let result =
                    poll(&mut [PollFd::new(&self.epoll, PollFlags::IN)], Some(&timeout)).and_then(|_| {
                        epoll::wait(
                            &self.epoll,
                            rustix::buffer::spare_capacity(&mut events),
                            Some(&Default::default()),
                        )
                    });
                match result {
                    Ok(_) | Err(rustix::io::Errno::INTR) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        let mut measurement = std::mem::take(&mut self.measurement);
        let counts = self.count_device_work();
        measurement.device_counts = std::array::from_fn(|index| counts[index] - counts_before[index]);
        (measurement.duration, measurement.cpu_time) = (start.elapsed(), get_cpu_time() - cpu_start);
        Ok(measurement)
    }
}
