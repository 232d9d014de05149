//! Measures the client thread's CPU time for each request, its memory for each association, and the
//! latency of a depth-1 writer beside a 1 MiB writer. The target runs on another thread, in memory.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;
use voldrain_client::{Host, HostConfig, Volume};
use voldrain_nvme_fixture::{HOST_NQN, SocketCluster};

const NODE_COUNT: usize = 80;
const RUN_DURATION: Duration = Duration::from_secs(2);

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Runs one closed loop, and returns the latency of each request.
async fn run_requests(volume: Volume, is_write: bool, length_bytes: usize, value: u8) -> Vec<Duration> {
    let data = Bytes::from(vec![value; length_bytes]);
    volume.write(0, data.clone()).await.unwrap();
    let mut latencies = Vec::new();
    let end = Instant::now() + RUN_DURATION;
    let mut start = Instant::now();
    while start < end {
        if is_write {
            volume.write(0, data.clone()).await.unwrap();
        } else {
            assert!(volume.read(0, length_bytes).await.unwrap() == data);
        }
        let now = Instant::now();
        latencies.push(now - std::mem::replace(&mut start, now));
    }
    latencies
}

fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    format!("p50 {:.1?}, p99 {:.1?}", latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100])
}

async fn measure_shape(name: &str, volumes: &[Volume], depth: usize, is_write: bool, length_bytes: usize) {
    let cpu_start = get_thread_cpu_time();
    let loops = (volumes.iter().cycle().take(depth))
        .map(|volume| tokio::spawn(run_requests(volume.clone(), is_write, length_bytes, 7)));
    let latencies: Vec<Duration> = join_all(loops).await.into_iter().flat_map(Result::unwrap).collect();
    let cpu_time = (get_thread_cpu_time() - cpu_start) / latencies.len() as u32;
    let iops = latencies.len() as f64 / RUN_DURATION.as_secs_f64();
    let kind = if is_write { "write" } else { "read" };
    println!("{name}, {kind}: {cpu_time:.1?} CPU, {iops:.0} IOPS, {}", format_latencies(latencies));
}

async fn measure_host(host: Host) {
    let nsids = 1..=NODE_COUNT as u32 + 1;
    let volumes: Vec<Volume> =
        join_all(nsids.map(|nsid| host.open_volume(nsid))).await.into_iter().map(Result::unwrap).collect();
    for is_write in [true, false] {
        measure_shape("4 KiB, depth 1", &volumes[..1], 1, is_write, 4096).await;
        measure_shape("4 KiB, depth 64 on one node", &volumes[..1], 64, is_write, 4096).await;
        measure_shape("4 KiB, depth 1 on each of 80 nodes", &volumes, NODE_COUNT, is_write, 4096).await;
        measure_shape("1 MiB, depth 8", &volumes[..1], 8, is_write, 1 << 20).await;
    }
    // The first and the last volume share a node.
    let large_loops: Vec<_> =
        (0..64).map(|_| tokio::spawn(run_requests(volumes[0].clone(), true, 1 << 20, 7))).collect();
    let latencies = run_requests(volumes[NODE_COUNT].clone(), true, 4096, 7).await;
    let large_latencies = join_all(large_loops).await.into_iter().flat_map(Result::unwrap).collect();
    println!(
        "4 KiB write at depth 1: {}, beside 1 MiB writes at depth 64: {}",
        format_latencies(latencies),
        format_latencies(large_latencies)
    );
}

fn main() {
    let server_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let cluster = server_runtime.block_on(SocketCluster::start(NODE_COUNT)).unwrap();
    for index in 0..=NODE_COUNT {
        cluster.update_cluster(|cluster| cluster.add_volume(index as u32 + 1, &[index % NODE_COUNT], 4096));
    }
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let _context = runtime.enter();
    let mut host = None;
    // Counts this thread's allocations only.
    let allocations = allocation_counter::measure(|| {
        let host = host.insert(Host::start(HostConfig::new(HOST_NQN, cluster.endpoints.clone())).unwrap());
        runtime.block_on(host.wait_until_connected()).unwrap();
    });
    println!(
        "heap of a host with {NODE_COUNT} associations, with the thread's 256 KiB receive buffer: {} KiB",
        allocations.bytes_current >> 10
    );
    allocation_counter::opt_out(|| runtime.block_on(measure_host(host.unwrap())));
}
