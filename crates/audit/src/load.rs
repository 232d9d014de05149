//! Skewed load on shared volumes. Every completion is checked against the block's history.

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::api::{Api, get_items, get_text};
use crate::history::{BlockHistory, ZERO_VALUE};
use crate::nvme::{Command, Host, HostConfig};
use crate::payload::{decode_block, encode_block};
use crate::report;

pub const HOST_COUNT: usize = 3;
/// A volume that this host only reads, while the host with the shortest timeout writes it.
pub const READER_VOLUME_INDEX: usize = 4;
pub const READER_HOST_INDEX: usize = 2;
const VOLUME_COUNT: usize = 18;
const HOT_VOLUME_COUNT: usize = 4;
const BLOCK_COUNT: usize = 2048;
const HOT_BLOCK_COUNT: usize = 8;
const SWEEP_BLOCK_COUNT: usize = 32;
/// The largest transfer, 1 MiB, in 4 KiB blocks.
const MAX_REQUEST_BLOCK_COUNT: usize = 256;
pub const WRITE: u8 = 0x01;
pub const READ: u8 = 0x02;
const WRITE_ZEROES: u8 = 0x08;

/// Returns a unique, increasing timestamp. It starts at the Unix time in microseconds.
fn take_timestamp() -> u64 {
    thread_local! {
        static ORIGIN: (Instant, Duration) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        static LAST_TIMESTAMP: Cell<u64> = const { Cell::new(0) };
    }
    let now = ORIGIN.with(|(instant, unix_time)| *unix_time + instant.elapsed()).as_micros() as u64;
    LAST_TIMESTAMP.set(now.max(LAST_TIMESTAMP.get() + 1));
    LAST_TIMESTAMP.get()
}

struct Volume {
    index: usize,
    name: String,
    block_size: usize,
    blocks: RefCell<Vec<BlockHistory>>,
}

impl Volume {
    fn get_address(&self, block_index: usize) -> u64 {
        (self.index as u64) << 32 | block_index as u64
    }
}

/// One sequential stream of requests from one host to one volume.
struct Worker {
    volume: Rc<Volume>,
    host: Rc<Host>,
    host_index: usize,
    nsid: u32,
    /// When the last completed request was submitted.
    last_submission: Cell<Instant>,
    last_write_submission: Cell<Instant>,
    max_latency: Cell<Duration>,
    /// The number of callers of `Load::run_while_idle` that have paused this worker.
    pause_count: Cell<u32>,
}

pub struct Load {
    pub hosts: Vec<Rc<Host>>,
    pub node_names: Vec<String>,
    pub volume_names: Vec<String>,
    workers: Vec<Rc<Worker>>,
}

pub fn get_host_nqn(host_index: usize) -> String {
    format!("nqn.2014-08.org.example:audit-{host_index}")
}

fn get_host_config(index: usize, subsystem_nqn: &str, source_address: IpAddr) -> HostConfig {
    // Host 0 has the timeouts of Linux. The others give up sooner, and so resend far more commands.
    let [keep_alive_timeout, io_timeout, reconnect_delay] =
        [[5000, 30_000, 1000], [5000, 1000, 100], [2000, 3000, 250]][index].map(Duration::from_millis);
    HostConfig {
        index,
        host_nqn: get_host_nqn(index),
        subsystem_nqn: subsystem_nqn.to_owned(),
        source_address,
        keep_alive_timeout,
        io_timeout,
        reconnect_delay,
        is_round_robin: index == 2,
    }
}

fn get_host_indexes(volume_index: usize) -> Vec<usize> {
    let host_count = if volume_index % 4 == 3 { 1 } else { 2 };
    (0..host_count).map(|offset| (volume_index + offset) % HOST_COUNT).collect()
}

impl Load {
    /// Creates the volumes and starts their workers.
    pub async fn start(api: &Api, seed: u64, get_source_address: fn(usize) -> IpAddr) -> Result<Self> {
        let mut volumes = Vec::new();
        for index in 0..VOLUME_COUNT {
            let (name, block_size) =
                (format!("audit-{seed}-{index}"), if index % 9 == 7 { 512 } else { 4096 });
            let path = format!("/v1/volumes/{name}");
            ensure!(api.send(&path, None).await?.status == 404, "volume {name} exists: use another --seed");
            let hosts: Vec<_> = get_host_indexes(index).into_iter().map(get_host_nqn).collect();
            let size = BLOCK_COUNT * block_size;
            let request =
                json!({"name": name, "size": size, "logical_block_size": block_size, "hosts": hosts});
            let record = api.post("/v1/volumes", request).await?;
            let blocks = RefCell::new((0..BLOCK_COUNT).map(|_| BlockHistory::default()).collect());
            volumes.push((Rc::new(Volume { index, name, block_size, blocks }), record));
        }
        let nodes = api.list("/v1/nodes").await?;
        let endpoints: Vec<SocketAddr> =
            nodes.iter().map(|node| get_text(&node["nvme_endpoint"]).parse()).collect::<Result<_, _>>()?;
        let mut load = Self {
            hosts: Vec::new(),
            node_names: nodes.iter().map(|node| get_text(&node["name"]).to_owned()).collect(),
            volume_names: volumes.iter().map(|(volume, _)| volume.name.clone()).collect(),
            workers: Vec::new(),
        };
        for (host_index, (_, record)) in volumes.iter().enumerate().take(HOST_COUNT) {
            let attachment = find_attachment(record, host_index)?;
            let config = get_host_config(
                host_index,
                get_text(&attachment["subsystem_nqn"]),
                get_source_address(host_index),
            );
            load.hosts.push(Host::start(config, &endpoints));
        }
        let mut rng = StdRng::seed_from_u64(seed);
        for (volume, record) in &volumes {
            load.start_workers(volume, record, &mut rng)?;
        }
        Ok(load)
    }

    fn start_workers(&mut self, volume: &Rc<Volume>, record: &Value, rng: &mut StdRng) -> Result<()> {
        let is_hot = volume.index < HOT_VOLUME_COUNT;
        for (position, host_index) in get_host_indexes(volume.index).into_iter().enumerate() {
            let nsid = find_nsid(record, host_index)?;
            // Readers continue while writes stall, and a host that only reads never learns from a
            // refused write that its target was replaced. Both expose stale reads.
            let is_read_only_host = position == 1 && volume.index.is_multiple_of(2);
            for worker_index in 0..if is_hot { 24 } else { 2 } {
                let write_probability = if is_read_only_host || worker_index % 2 == 1 { 0.0 } else { 0.6 };
                let worker = Rc::new(Worker {
                    volume: volume.clone(),
                    host: self.hosts[host_index].clone(),
                    host_index,
                    nsid,
                    last_submission: Cell::new(Instant::now()),
                    last_write_submission: Cell::new(Instant::now()),
                    max_latency: Cell::default(),
                    pause_count: Cell::default(),
                });
                let max_delay_ms = if is_hot { 2 } else { 2 * volume.index as u64 };
                tokio::task::spawn_local(worker.clone().run(
                    SmallRng::from_rng(rng),
                    write_probability,
                    max_delay_ms,
                ));
                self.workers.push(worker);
            }
        }
        Ok(())
    }

    /// Waits until every worker has completed a request that it submitted after this call.
    pub async fn wait_for_progress(&self, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        while let Some(worker) = self.workers.iter().find(|worker| worker.last_submission.get() <= start) {
            ensure!(
                start.elapsed() < timeout,
                "{} made no progress on host-{} for {timeout:?}; ANA states by node: {}",
                worker.volume.name,
                worker.host_index,
                worker.host.describe_paths(worker.nsid)
            );
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    /// Whether a write that was submitted after `time` has completed.
    pub fn has_written_since(&self, volume_name: &str, time: Instant) -> bool {
        self.workers
            .iter()
            .any(|worker| worker.volume.name == volume_name && worker.last_write_submission.get() > time)
    }

    /// Returns the longest latency since the last call, and its volume.
    pub fn take_max_latency(&self) -> (Duration, &str) {
        let latencies =
            self.workers.iter().map(|worker| (worker.max_latency.take(), worker.volume.name.as_str()));
        latencies.max().unwrap_or_default()
    }

    /// Writes every block of the named volumes in the largest requests. The writes continue if the
    /// future is dropped, because a block's history needs their completions.
    pub async fn overwrite_volumes(&self, names: &[impl AsRef<str>]) {
        let workers_by_volume = self.workers.chunk_by(|left, right| left.volume.index == right.volume.index);
        let writers = workers_by_volume.map(|workers| workers[0].clone());
        let tasks = writers
            .filter(|worker| names.iter().any(|name| name.as_ref() == worker.volume.name))
            .map(|worker| {
                tokio::task::spawn_local(async move {
                    for start in (0..BLOCK_COUNT).step_by(MAX_REQUEST_BLOCK_COUNT) {
                        worker.write_blocks(start..start + MAX_REQUEST_BLOCK_COUNT, false).await;
                    }
                })
            });
        for result in futures::future::join_all(tasks).await {
            result.expect("a writer does not panic");
        }
    }

    /// The workers submit no requests until `operation` completes.
    pub async fn run_while_idle<T>(&self, operation: impl Future<Output = T>) -> T {
        self.workers.iter().for_each(|worker| worker.pause_count.update(|count| count + 1));
        let output = operation.await;
        self.workers.iter().for_each(|worker| worker.pause_count.update(|count| count - 1));
        output
    }

    /// Reads every block of every volume.
    pub async fn read_all_blocks(&self) {
        let workers_by_volume = self.workers.chunk_by(|left, right| left.volume.index == right.volume.index);
        futures::future::join_all(workers_by_volume.map(async |workers| {
            for start in (0..BLOCK_COUNT).step_by(SWEEP_BLOCK_COUNT) {
                workers[0].read_blocks(start..start + SWEEP_BLOCK_COUNT).await;
            }
        }))
        .await;
    }
}

fn find_attachment(volume: &Value, host_index: usize) -> Result<&Value> {
    let host_nqn = get_host_nqn(host_index);
    let mut attachments = get_items(&volume["attachments"]).iter();
    attachments
        .find(|attachment| attachment["host_nqn"] == host_nqn)
        .with_context(|| format!("{host_nqn} is not attached"))
}

pub fn find_nsid(volume: &Value, host_index: usize) -> Result<u32> {
    Ok(find_attachment(volume, host_index)?["nsid"].as_u64().context("the nsid is missing")? as u32)
}

impl Worker {
    async fn run(self: Rc<Self>, mut rng: SmallRng, write_probability: f64, max_delay_ms: u64) {
        loop {
            while self.pause_count.get() > 0 {
                sleep(Duration::from_millis(20)).await;
            }
            let length = match rng.random_range(0..200) {
                0 if rng.random_bool(0.03) => rng.random_range(33..=MAX_REQUEST_BLOCK_COUNT),
                0 => rng.random_range(5..=32),
                1..10 => rng.random_range(2..=4),
                _ => 1,
            };
            let last_start = if rng.random_bool(0.4) { HOT_BLOCK_COUNT - 1 } else { BLOCK_COUNT - length };
            let start = rng.random_range(0..=last_start);
            let submitted_at = Instant::now();
            if rng.random_bool(write_probability) {
                self.write_blocks(start..start + length, rng.random_bool(0.02)).await;
                self.last_write_submission.set(submitted_at);
            } else {
                self.read_blocks(start..start + length).await;
            }
            self.max_latency.set(self.max_latency.get().max(submitted_at.elapsed()));
            self.last_submission.set(submitted_at);
            sleep(Duration::from_millis(rng.random_range(0..=max_delay_ms))).await;
        }
    }

    async fn execute(&self, range: &Range<usize>, command: Command) -> Option<Vec<u8>> {
        let dwords = [range.start as u32, 0, range.len() as u32 - 1];
        let opcode = command.opcode;
        let result = self.host.execute(Command { nsid: self.nsid, dwords, ..command }).await;
        let report_error =
            |error| self.add_violation("io-error", range.start, format!("opcode {opcode}: {error}"));
        result.map_err(report_error).ok()
    }

    async fn write_blocks(&self, range: Range<usize>, prefers_zeroes: bool) {
        let volume = &self.volume;
        let has_zero_candidate =
            || volume.blocks.borrow()[range.clone()].iter().any(|block| block.has_candidate(ZERO_VALUE));
        let submitted_at = take_timestamp();
        // A write's value is its timestamp, so a violation shows when the returned data was written.
        let (value, command) = if prefers_zeroes && !has_zero_candidate() {
            (ZERO_VALUE, Command { opcode: WRITE_ZEROES, ..Command::default() })
        } else {
            let mut data = vec![0; range.len() * volume.block_size];
            for (block, block_index) in data.chunks_mut(volume.block_size).zip(range.clone()) {
                encode_block(block, volume.get_address(block_index), submitted_at);
            }
            (submitted_at, Command { opcode: WRITE, write_data: Rc::new(data), ..Command::default() })
        };
        volume.blocks.borrow_mut()[range.clone()]
            .iter_mut()
            .for_each(|block| block.begin_write(value, submitted_at));
        if self.execute(&range, command).await.is_some() {
            let now = take_timestamp();
            volume.blocks.borrow_mut()[range].iter_mut().for_each(|block| block.complete_write(value, now));
            report::add_count("writes", 1);
        }
    }

    async fn read_blocks(&self, range: Range<usize>) {
        let volume = &self.volume;
        let submitted_at = take_timestamp();
        volume.blocks.borrow_mut()[range.clone()].iter_mut().for_each(|block| block.begin_read(submitted_at));
        let command =
            Command { opcode: READ, read_length: range.len() * volume.block_size, ..Command::default() };
        let data = self.execute(&range, command).await.unwrap_or_default();
        let now = take_timestamp();
        let mut blocks = volume.blocks.borrow_mut();
        for (bytes, block_index) in data.chunks(volume.block_size).zip(range.clone()) {
            match decode_block(bytes, volume.get_address(block_index)) {
                Err(message) => self.add_violation("corrupt-block", block_index, message),
                Ok(value) => {
                    if let Err(message) = blocks[block_index].complete_read(value, submitted_at, now) {
                        self.add_violation("stale-read", block_index, message);
                    }
                }
            }
        }
        blocks[range].iter_mut().for_each(|block| block.cancel_read(submitted_at));
        report::add_count("reads", u64::from(!data.is_empty()));
    }

    fn add_violation(&self, kind: &str, block_index: usize, message: String) {
        let paths = self.host.describe_paths(self.nsid);
        let location = format!(
            "{} block {block_index} on host-{} (ANA states {paths})",
            self.volume.name, self.host_index
        );
        report::add_violation(kind, format!("{location}: {message}"));
    }
}
