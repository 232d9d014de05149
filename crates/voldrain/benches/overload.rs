//! Measures waits on nodes that are short of CPU, and the copy of one volume. docs/benchmarks.md has the results.
//!
//! Arguments select scenarios by name. It needs four CPUs and `taskset`, and `TMPDIR` decides the medium.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cli/harness.rs"]
mod harness;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use harness::{Workspace, open_volumes};
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::sleep;
use voldrain_client::{Host, Volume};

const MIB: usize = 1 << 20;
const BLOCK_BYTES: usize = 4096;
const STEP_DURATION: Duration = Duration::from_secs(4);

/// Closed-loop writers, each with its own blocks, which it reads back at the end.
struct Load {
    writers: JoinSet<Vec<Duration>>,
    is_stopped: Arc<AtomicBool>,
    start: Instant,
}

impl Load {
    fn start(volumes: &[(Host, Volume)], size_bytes: usize, depth: usize, interval: Duration) -> Self {
        let mut load = Self { writers: JoinSet::new(), is_stopped: Arc::default(), start: Instant::now() };
        for ((_, volume), index) in
            volumes.iter().flat_map(|volume| (0..depth).map(move |index| (volume, index)))
        {
            let (volume, is_stopped, offset) =
                (volume.clone(), load.is_stopped.clone(), (index * size_bytes) as u64);
            load.writers.spawn(async move {
                let contents = [1, 2, 3].map(|byte| Bytes::from(vec![byte; size_bytes]));
                let mut latencies = Vec::new();
                loop {
                    let (data, start) = (&contents[latencies.len() % contents.len()], Instant::now());
                    volume.write(offset, data.clone()).await.unwrap();
                    latencies.push(start.elapsed());
                    if is_stopped.load(Ordering::Relaxed) {
                        assert!(volume.read(offset, size_bytes).await.unwrap() == data, "a read is wrong");
                        return latencies;
                    } else if !interval.is_zero() {
                        sleep(interval).await;
                    }
                }
            });
        }
        load
    }

    async fn stop_and_print(self, name: &str) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let mut latencies = self.writers.join_all().await.concat();
        let rate = latencies.len() as f64 / self.start.elapsed().as_secs_f64();
        latencies.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3);
        println!("  {name}: {rate:.0}/s, p50 {p50:.2}, p99 {p99:.2}, max {max:.1} ms");
    }
}

async fn pin_node(workspace: &Workspace, node_index: usize, cpu: usize) {
    let processes = workspace.get_json("cluster status --dir cluster").await;
    let process =
        processes.as_array().unwrap().iter().find(|process| process["name"] == format!("node-{node_index}"));
    let arguments = ["-apc", &cpu.to_string(), &process.unwrap()["pid"].to_string()];
    assert!(Command::new("taskset").args(arguments).output().await.unwrap().status.success());
}

/// Starts a node on each of `cpus`.
async fn start_cluster(cpus: &[usize]) -> Workspace {
    let workspace = Workspace::with_cluster(&format!("--nodes {} --node-setting shards=1", cpus.len())).await;
    for (node_index, cpu) in cpus.iter().enumerate() {
        pin_node(&workspace, node_index, *cpu).await;
    }
    workspace
}

async fn measure_large_write() {
    let workspace = start_cluster(&[0; 3]).await;
    let volumes = open_volumes(&workspace, 151, "1MiB", |_| Some(0)).await;
    let busy_load = Load::start(&volumes[1..], BLOCK_BYTES, 32, Duration::ZERO);
    let large_load = Load::start(&volumes[..1], MIB, 1, Duration::ZERO);
    sleep(STEP_DURATION).await;
    large_load.stop_and_print("1 MiB").await;
    busy_load.stop_and_print("busy").await;
}

async fn measure_drain() {
    let workspace = start_cluster(&[0; 4]).await;
    let volumes = open_volumes(&workspace, 203, "1MiB", |index| Some(index.saturating_sub(199))).await;
    let busy_load = Load::start(&volumes[..200], BLOCK_BYTES, 16, Duration::ZERO);
    let bystander_load = Load::start(&volumes[200..], MIB, 1, Duration::from_secs(1));
    sleep(STEP_DURATION / 2).await;
    workspace.run_ok("drain node-0 --label benchmark").await;
    sleep(STEP_DURATION / 2).await;
    bystander_load.stop_and_print("bystanders").await;
    busy_load.stop_and_print("moved").await;
}

async fn measure_light_volume() {
    let workspace = start_cluster(&[0, 1, 2]).await;
    let volumes = open_volumes(&workspace, 151, "1MiB", |index| Some(index % 3)).await;
    let measure = async |name| {
        let load = Load::start(&volumes[..1], BLOCK_BYTES, 1, Duration::from_millis(8));
        sleep(STEP_DURATION).await;
        load.stop_and_print(name).await;
    };
    measure("alone").await;
    let busy_load = Load::start(&volumes[1..], BLOCK_BYTES, 32, Duration::ZERO);
    sleep(STEP_DURATION / 4).await;
    measure("beside").await;
    busy_load.stop_and_print("busy").await;
}

async fn measure_catch_up() {
    let workspace = start_cluster(&[0, 1, 2]).await;
    let volumes = open_volumes(&workspace, 61, "64MiB", |_| Some(0)).await;
    workspace.run_ok("drain node-2 --label benchmark --retire").await;
    workspace.run_ok("cluster stop --dir cluster node-2").await;
    Load::start(&volumes, MIB, 8, Duration::ZERO).stop_and_print("missed").await;
    let load = Load::start(&volumes, BLOCK_BYTES, 128, Duration::ZERO);
    // A busy loop leaves the returning node half of its CPU.
    let arguments = ["-c", "2", "sh", "-c", "while :; do :; done"];
    let _busy_loop = Command::new("taskset").args(arguments).kill_on_drop(true).spawn().unwrap();
    workspace.run_ok("cluster start --dir cluster node-2").await;
    pin_node(&workspace, 2, 2).await;
    let start = Instant::now();
    workspace.run_ok("uncordon node-2 --label benchmark").await;
    workspace.run_ok("wait").await;
    println!("  in sync after {:.1?}", start.elapsed());
    load.stop_and_print("busy").await;
}

async fn measure_rate_limit() {
    let workspace = start_cluster(&[0; 3]).await;
    let volumes = open_volumes(&workspace, 1, "128MiB", |_| Some(0)).await;
    workspace.run_ok("set volume v000 --max-iops 2").await;
    Load::start(&volumes, MIB, 128, Duration::ZERO).stop_and_print("limited").await;
}

async fn measure_copy() {
    const SIZE_MIB: u64 = 2048;
    let workspace = Workspace::with_cluster("--nodes 4").await;
    let volumes = open_volumes(&workspace, 1, &format!("{SIZE_MIB}MiB"), |_| Some(0)).await;
    let data = Bytes::from(vec![1; MIB]);
    for first_index in (0..SIZE_MIB).step_by(16) {
        let writes =
            (first_index..first_index + 16).map(|index| volumes[0].1.write(index << 20, data.clone()));
        futures::future::try_join_all(writes).await.unwrap();
    }
    let start = Instant::now();
    workspace.run_ok("move-replica v000 --from node-0").await;
    println!("  {:.0} MiB/s", SIZE_MIB as f64 / start.elapsed().as_secs_f64());
    workspace.run_ok("verify --all").await;
}

async fn run_if_selected(name: &str, scenario: impl Future<Output = ()>) {
    let names = Vec::from_iter(std::env::args().skip(1).filter(|argument| !argument.starts_with('-')));
    if names.is_empty() || names.iter().any(|selected| selected == name) {
        println!("{name}");
        scenario.await;
    }
}

#[tokio::main]
async fn main() {
    run_if_selected("large-write", measure_large_write()).await;
    run_if_selected("drain", measure_drain()).await;
    run_if_selected("light-volume", measure_light_volume()).await;
    run_if_selected("catch-up", measure_catch_up()).await;
    run_if_selected("rate-limit", measure_rate_limit()).await;
    run_if_selected("copy", measure_copy()).await;
}
