//! Skewed load on shared volumes.

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::api::{Api, get_text};
use crate::nvme::{Host, HostConfig};
use crate::report;
use crate::scenario::RECOVERY_TIMEOUT;
use crate::volume::{Device, MAX_REQUEST_BLOCK_COUNT, Volume, WriteKind, find_attachment};

pub const HOST_COUNT: usize = 3;
/// A volume that this host only reads, while the host with the shortest timeout writes it.
pub const READER_VOLUME_INDEX: usize = 4;
pub const READER_HOST_INDEX: usize = 2;
pub const TWO_REPLICA_VOLUME_INDEX: usize = 3;
pub const INITIAL_BLOCK_COUNT: usize = 2048;
const VOLUME_COUNT: usize = 18;
const HOT_VOLUME_COUNT: usize = 4;
const HOT_BLOCK_COUNT: usize = 8;
const OVERLOADED_VOLUME_COUNT: usize = 6;
const OVERLOAD_QUEUE_DEPTH: usize = 16;
/// The blocks of a group in a replica file, as the engine's README lays it out.
const GROUP_BLOCK_COUNT: usize = 32_768;

/// One sequential stream of requests from one host to one volume.
struct Worker {
    device: Device,
    /// When the last completed request was submitted.
    last_submission: Cell<Instant>,
    last_write_submission: Cell<Instant>,
    max_latency: Cell<Duration>,
    is_stopped: Cell<bool>,
    /// The number of callers of `Load::run_while_idle`, shared by all workers.
    pause_count: Rc<Cell<u32>>,
}

pub struct Load {
    pub hosts: Vec<Rc<Host>>,
    pub node_names: Vec<String>,
    /// The volumes that last for the whole run.
    pub volumes: Vec<Rc<Volume>>,
    /// The workers of one volume are adjacent.
    workers: RefCell<Vec<Rc<Worker>>>,
    pause_count: Rc<Cell<u32>>,
    rng: RefCell<StdRng>,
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

/// Returns the request that creates the volume, and the first logical block address that the load uses.
fn describe_volume(seed: u64, index: usize, node_count: usize) -> (Value, usize) {
    let block_size = if index % 9 == 7 { 512 } else { 4096 };
    let first_address = if index == 5 { GROUP_BLOCK_COUNT - HOT_BLOCK_COUNT / 2 } else { 0 };
    let replica_count = match index {
        TWO_REPLICA_VOLUME_INDEX => 2,
        6 => node_count.min(5),
        _ => 3,
    };
    let request = json!({
        "name": format!("audit-{seed}-{index}"),
        "size": (first_address + INITIAL_BLOCK_COUNT) * block_size,
        "logical_block_size": block_size,
        "replicas": replica_count,
        "hosts": get_host_indexes(index).into_iter().map(get_host_nqn).collect::<Vec<_>>(),
    });
    (request, first_address)
}

impl Load {
    /// Creates the volumes and starts their workers.
    pub async fn start(api: &Api, seed: u64, get_source_address: fn(usize) -> IpAddr) -> Result<Self> {
        let nodes = api.list("/v1/nodes").await?;
        let (mut volumes, mut records) = (Vec::new(), Vec::new());
        for index in 0..VOLUME_COUNT {
            let (mut request, first_address) = describe_volume(seed, index, nodes.len());
            // Release 0.1.0 shares every volume, and refuses the field.
            if nodes[0]["software_version"] != "0.1.0" {
                request["shared"] = json!(get_host_indexes(index).len() > 1);
            }
            let path = format!("/v1/volumes/{}", get_text(&request["name"]));
            ensure!(api.send(&path, None).await?.status == 404, "{path} exists: use another --seed");
            let record = api.post("/v1/volumes", request).await?;
            volumes.push(Volume::new(&record, first_address)?);
            records.push(record);
        }
        let endpoints: Vec<SocketAddr> =
            nodes.iter().map(|node| get_text(&node["nvme_endpoint"]).parse()).collect::<Result<_, _>>()?;
        let hosts = (0..HOST_COUNT).map(|index| {
            let subsystem_nqn = &find_attachment(&records[index], &get_host_nqn(index))?["subsystem_nqn"];
            let config = get_host_config(index, get_text(subsystem_nqn), get_source_address(index));
            Ok(Host::start(config, &endpoints))
        });
        let load = Self {
            hosts: hosts.collect::<Result<_>>()?,
            node_names: nodes.iter().map(|node| get_text(&node["name"]).to_owned()).collect(),
            volumes,
            workers: RefCell::default(),
            pause_count: Rc::default(),
            rng: RefCell::new(StdRng::seed_from_u64(seed)),
        };
        for (index, (volume, record)) in load.volumes.iter().zip(&records).enumerate() {
            let (worker_count, max_delay_ms) =
                if index < HOT_VOLUME_COUNT { (24, 2) } else { (2, 2 * index as u64) };
            for (position, host_index) in get_host_indexes(index).into_iter().enumerate() {
                // A host that only reads never learns from a refused write that its target was
                // replaced, which exposes stale reads.
                let is_read_only = position == 1 && index.is_multiple_of(2);
                let device = Device::new(volume, record, &load.hosts[host_index])?;
                load.spawn_workers(&device, worker_count, is_read_only, max_delay_ms);
            }
        }
        Ok(load)
    }

    /// Creates a temporary volume for hosts 0 and 1, with the fields of `options`. Returns their devices.
    pub async fn create_volume(&self, api: &Api, mut options: Value) -> Result<[Device; 2]> {
        options["size"] = json!(options["size"].as_u64().unwrap_or(INITIAL_BLOCK_COUNT as u64 * 4096));
        let record = self.post_volume(api, options).await?;
        let devices = self.build_devices(&Volume::new(&record, 0)?, &record)?;
        for device in &devices {
            timeout(RECOVERY_TIMEOUT, device.read_blocks(0..1))
                .await
                .with_context(|| format!("the new volume does not serve: {device}"))?;
        }
        Ok(devices)
    }

    /// Creates a temporary volume like `create_volume`, and returns its record at once.
    pub async fn post_volume(&self, api: &Api, mut options: Value) -> Result<Value> {
        options["name"] = json!(format!("temporary-{}", self.rng.borrow_mut().random::<u32>()));
        options["shared"] = json!(true);
        options["hosts"] = json!([get_host_nqn(0), get_host_nqn(1)]);
        api.post("/v1/volumes", options).await
    }

    /// Returns the devices of hosts 0 and 1.
    pub fn build_devices(&self, volume: &Rc<Volume>, record: &Value) -> Result<[Device; 2]> {
        Ok([Device::new(volume, record, &self.hosts[0])?, Device::new(volume, record, &self.hosts[1])?])
    }

    pub async fn delete_volume(&self, api: &Api, devices: &[Device]) -> Result<()> {
        self.stop_workers(&devices[0].volume).await?;
        devices.iter().for_each(|device| device.host.expect_removal(device.nsid));
        api.delete(&format!("{}?force=true", devices[0].volume.get_api_path())).await
    }

    /// Stops the workers of a temporary volume, and detaches it by force.
    pub async fn detach_volume(&self, api: &Api, devices: &[Device; 2]) -> Result<()> {
        self.stop_workers(&devices[0].volume).await?;
        for device in devices {
            device.host.expect_removal(device.nsid);
            let request = json!({"host_nqn": device.host.config.host_nqn, "force": true});
            api.post(&format!("{}/detach", device.volume.get_api_path()), request).await?;
        }
        Ok(())
    }

    /// Attaches a temporary volume to hosts 0 and 1 again, and returns their devices.
    pub async fn attach_volume(&self, api: &Api, volume: &Rc<Volume>) -> Result<[Device; 2]> {
        let path = format!("{}/attach", volume.get_api_path());
        api.post(&path, json!({"host_nqn": get_host_nqn(0)})).await?;
        self.build_devices(volume, &api.post(&path, json!({"host_nqn": get_host_nqn(1)})).await?)
    }

    /// Adds a temporary volume to the load, and so to all checks of progress and recovery.
    pub fn start_workers(&self, devices: &[Device]) {
        devices.iter().for_each(|device| self.spawn_workers(device, 8, false, 2));
    }

    /// Returns when the volume's requests in flight have completed.
    pub async fn stop_workers(&self, volume: &Rc<Volume>) -> Result<()> {
        let is_of_volume = |worker: &mut Rc<Worker>| Rc::ptr_eq(&worker.device.volume, volume);
        let workers: Vec<_> = self.workers.borrow_mut().extract_if(.., is_of_volume).collect();
        workers.iter().for_each(|worker| worker.is_stopped.set(true));
        // A worker's task holds the only other reference.
        wait_for_workers(&workers, RECOVERY_TIMEOUT, |worker| Rc::strong_count(worker) == 1).await
    }

    fn spawn_workers(&self, device: &Device, worker_count: usize, is_read_only: bool, max_delay_ms: u64) {
        for worker_index in 0..worker_count {
            // Separate readers continue while writes stall, which exposes stale reads.
            let write_probability = if is_read_only || worker_index % 2 == 1 { 0.0 } else { 0.6 };
            let worker = Rc::new(Worker {
                device: device.clone(),
                last_submission: Cell::new(Instant::now()),
                last_write_submission: Cell::new(Instant::now()),
                max_latency: Cell::default(),
                is_stopped: Cell::new(false),
                pause_count: self.pause_count.clone(),
            });
            let rng = SmallRng::from_rng(&mut self.rng.borrow_mut());
            tokio::task::spawn_local(worker.clone().run(rng, write_probability, max_delay_ms));
            self.workers.borrow_mut().push(worker);
        }
    }

    /// Returns one device of each volume that has workers.
    pub fn list_devices(&self) -> Vec<Device> {
        let workers = self.workers.borrow();
        let by_volume = workers.chunk_by(|left, right| Rc::ptr_eq(&left.device.volume, &right.device.volume));
        by_volume.map(|workers| workers[0].device.clone()).collect()
    }

    /// Waits until every worker has completed a request that it submitted after this call.
    pub async fn wait_for_progress(&self, timeout: Duration) -> Result<()> {
        let (start, workers) = (Instant::now(), self.workers.borrow().clone());
        wait_for_workers(&workers, timeout, |worker| worker.last_submission.get() > start).await
    }

    /// Whether a write that was submitted after `time` has completed.
    pub fn has_written_since(&self, volume_name: &str, time: Instant) -> bool {
        let workers = self.workers.borrow();
        let mut workers = workers.iter().filter(|worker| worker.device.volume.name == volume_name);
        workers.any(|worker| worker.last_write_submission.get() > time)
    }

    /// Whether a worker on `device` has completed a request that it submitted after `time`.
    pub fn has_completed_since(&self, device: &Device, time: Instant) -> bool {
        self.workers.borrow().iter().any(|worker| {
            Rc::ptr_eq(&worker.device.host, &device.host)
                && worker.device.nsid == device.nsid
                && worker.last_submission.get() > time
        })
    }

    /// Returns the longest latency since the last call, and its volume.
    pub fn take_max_latency(&self) -> (Duration, String) {
        let take_latency =
            |worker: &Rc<Worker>| (worker.max_latency.take(), worker.device.volume.name.clone());
        self.workers.borrow().iter().map(take_latency).max().unwrap_or_default()
    }

    /// Writes every block of the named volumes in the largest requests. The writes continue if the
    /// future is dropped.
    pub async fn overwrite_volumes(&self, names: &[&str]) {
        let devices = self.list_devices().into_iter().filter(|device| names.contains(&&*device.volume.name));
        let tasks =
            devices.map(|device| tokio::task::spawn_local(async move { device.write_all_blocks().await }));
        for result in join_all(tasks).await {
            result.expect("a writer does not panic");
        }
    }

    /// Keeps `OVERLOAD_QUEUE_DEPTH` of the largest writes and reads in flight on each of the first volumes that
    /// one of `host_indexes` writes.
    pub async fn overload_volumes(&self, host_indexes: Range<usize>, duration: Duration) -> Result<()> {
        let (deadline, mut devices) = (Instant::now() + duration, self.list_devices());
        devices.retain(|device| host_indexes.contains(&device.host.config.index));
        let request_count = Cell::new(0);
        let streams = (0..OVERLOADED_VOLUME_COUNT * OVERLOAD_QUEUE_DEPTH).map(async |index| {
            let device = &devices[index / OVERLOAD_QUEUE_DEPTH];
            while Instant::now() < deadline {
                let start = rand::random_range(0..=INITIAL_BLOCK_COUNT - MAX_REQUEST_BLOCK_COUNT);
                let range = start..start + MAX_REQUEST_BLOCK_COUNT;
                match index % 4 {
                    0 => device.read_blocks(range).await,
                    _ => device.write_blocks(range, WriteKind::Data).await,
                }
                request_count.update(|count| count + 1);
            }
        });
        timeout(duration + RECOVERY_TIMEOUT, join_all(streams)).await.context("a large request stalled")?;
        // By Little's law, this gives the part of a pause that the overload's own queue explains.
        let elapsed = duration + deadline.elapsed();
        report::log(format!("the overload completed {} requests in {elapsed:?}", request_count.get()));
        Ok(())
    }

    /// The workers submit no requests until `operation` completes.
    pub async fn run_while_idle<T>(&self, operation: impl Future<Output = T>) -> T {
        self.pause_count.update(|count| count + 1);
        let output = operation.await;
        self.pause_count.update(|count| count - 1);
        output
    }

    /// Reads every block of every volume that has workers.
    pub async fn read_all_blocks(&self) {
        join_all(self.list_devices().iter().map(Device::read_all_blocks)).await;
    }
}

async fn wait_for_workers(
    workers: &[Rc<Worker>],
    timeout: Duration,
    is_done: impl Fn(&Rc<Worker>) -> bool,
) -> Result<()> {
    let start = Instant::now();
    while let Some(worker) = workers.iter().find(|worker| !is_done(worker)) {
        ensure!(start.elapsed() < timeout, "no progress for {timeout:?}: {}", worker.device);
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

impl Worker {
    async fn run(self: Rc<Self>, mut rng: SmallRng, write_probability: f64, max_delay_ms: u64) {
        while !self.is_stopped.get() {
            while self.pause_count.get() > 0 {
                sleep(Duration::from_millis(20)).await;
            }
            let length = match rng.random_range(0..200) {
                0 if rng.random_bool(0.03) => rng.random_range(33..=MAX_REQUEST_BLOCK_COUNT),
                0 => rng.random_range(5..=32),
                1..10 => rng.random_range(2..=4),
                _ => 1,
            };
            let block_count = self.device.volume.get_block_count();
            let start = match rng.random_range(0..20) {
                0..8 => rng.random_range(0..HOT_BLOCK_COUNT),
                // The last blocks are the ones that a replica lacks if it missed a growth.
                8 => block_count - length,
                _ => rng.random_range(0..=block_count - length),
            };
            let submitted_at = Instant::now();
            if rng.random_bool(write_probability) {
                let kind = match rng.random_range(0..100) {
                    0..2 => WriteKind::Zeroes,
                    2..4 => WriteKind::Deallocation,
                    _ => WriteKind::Data,
                };
                self.device.write_blocks(start..start + length, kind).await;
                self.last_write_submission.set(submitted_at);
            } else {
                self.device.read_blocks(start..start + length).await;
            }
            self.max_latency.set(self.max_latency.get().max(submitted_at.elapsed()));
            self.last_submission.set(submitted_at);
            sleep(Duration::from_millis(rng.random_range(0..=max_delay_ms))).await;
        }
    }
}
