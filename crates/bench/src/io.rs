//! `voldrain bench io`: throughput, latency and CPU cost of the data path, beside the raw disk's.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use rand::prelude::*;
use serde::Serialize;
use tokio::time::sleep;
use voldrain_api::VolumeQuery;
use voldrain_history::Summary;
use voldrain_types::BLOCK_SIZE;

use crate::check_history::format_summary;
use crate::format_table;
use crate::load::*;
use crate::machine::{DiskFile, DiskResult, Machine};
use crate::testbed::{ClusterOptions, DaemonUsage, Testbed, log_progress, run_on_testbed};

const SEQUENTIAL_BLOCK_COUNT: u32 = 256;
const SEQUENTIAL_DEPTH: u32 = 8;
const WARM_UP_DURATION: Duration = Duration::from_millis(500);
const DISK_FILE_BYTES: usize = 256 << 20;
const DISK_DURATION: Duration = Duration::from_secs(1);
/// The volumes that compete with the first one in the contended shape.
const COMPETITOR_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Connected hosts and no requests
    Idle,
    /// Random 4 KiB writes, one at a time
    WriteLatency,
    /// Random 4 KiB reads, one at a time
    ReadLatency,
    /// Random 4 KiB writes at --depth
    Write,
    /// Random 4 KiB reads at --depth
    Read,
    /// Random 4 KiB requests at --depth, 70% reads
    Mixed,
    /// 1 MiB writes, 8 at a time
    SequentialWrite,
    /// 1 MiB reads, 8 at a time
    SequentialRead,
    /// --iops of --mix, heavy-tailed over the volumes
    OpenLoop,
    /// The latency of write-latency, beside a 1 MiB writer and a hot volume on its host and nodes
    Contended,
}

/// Measure throughput, latency and CPU cost, beside the raw disk
#[derive(Clone, Debug, clap::Args)]
pub struct IoArgs {
    /// The shapes to run [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    shapes: Vec<Shape>,

    /// The number of nodes to start. Ignored with --config
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    nodes: u32,

    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    replicas: u8,

    /// The number of volumes, whose targets go to the nodes in turn
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    volumes: u32,

    /// Put all targets on one node, and their other replicas on the other nodes in turn
    #[arg(long)]
    one_target_node: bool,

    /// The size of each volume. All its blocks are written first
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    volume_size: ByteSize,

    /// The number of hosts, each with its own connections
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    hosts: u32,

    /// The requests in flight over all volumes, in the closed-loop 4 KiB shapes
    #[arg(long, value_name = "COUNT", default_value_t = 128, value_parser = clap::value_parser!(u32).range(1..=65536))]
    depth: u32,

    /// The rate of the open-loop shape
    #[arg(long, value_name = "RATE", default_value_t = 5000)]
    iops: u32,

    /// The requests of the open-loop shape
    #[arg(long, value_enum, default_value_t = Mix::Small)]
    mix: Mix,

    /// The length of each shape
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,

    /// Do not measure the raw disk, which needs a file system with O_DIRECT
    #[arg(long)]
    no_disk: bool,

    /// Decides the layout and the load [default: random]
    #[arg(long)]
    seed: Option<u64>,

    #[command(flatten)]
    cluster: ClusterOptions,

    #[command(flatten)]
    worker: WorkerOptions,
}

#[derive(Clone, Debug, Serialize)]
pub struct ShapeResult {
    shape: Shape,
    iops: f64,
    bytes_per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    /// The same requests on one file with O_DIRECT and O_DSYNC, without replication.
    disk: Option<DiskResult>,
    daemon_usage: Option<DaemonUsage>,
    /// Requests for each CPU-second of all nodes together.
    requests_per_server_cpu_second: Option<f64>,
    /// Includes generating and checking the data.
    requests_per_client_cpu_second: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct IoReport {
    /// Empty if the run passed.
    pub failures: Vec<String>,
    machine: Machine,
    seed: u64,
    io_error_count: u64,
    history: Summary,
    shapes: Vec<ShapeResult>,
}

impl Shape {
    fn get_name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }

    /// Returns the percentage of reads, the request size in blocks and the depth of a closed-loop shape.
    fn get_parameters(self, depth: u32) -> Option<(u32, u32, u32)> {
        match self {
            Self::Idle | Self::OpenLoop => None,
            Self::WriteLatency | Self::Contended => Some((0, 1, 1)),
            Self::ReadLatency => Some((100, 1, 1)),
            Self::Write => Some((0, 1, depth)),
            Self::Read => Some((100, 1, depth)),
            Self::Mixed => Some((70, 1, depth)),
            Self::SequentialWrite => Some((0, SEQUENTIAL_BLOCK_COUNT, SEQUENTIAL_DEPTH)),
            Self::SequentialRead => Some((100, SEQUENTIAL_BLOCK_COUNT, SEQUENTIAL_DEPTH)),
        }
    }

    fn create_workloads(self, args: &IoArgs, volume_count: u32, random: &mut impl Rng) -> Vec<Workload> {
        if self == Self::OpenLoop {
            return create_skewed_workloads(volume_count as usize, args.iops.into(), args.mix, random);
        }
        let (read_percent, block_count, depth) = self.get_parameters(args.depth).unwrap_or((0, 1, 0));
        let pattern = match block_count {
            1 => Pattern::Uniform { read_percent, block_count },
            _ => Pattern::Sequential { read_percent, block_count },
        };
        let get_depth = |index| depth / volume_count + u32::from(index < depth % volume_count);
        (0..volume_count)
            .map(|index| Workload { pacing: Pacing::Closed { depth: get_depth(index) }, pattern })
            .collect()
    }

    /// The measured volumes are in group 0, and the competitors, which follow them, in group 1.
    fn create_plan(self, args: &IoArgs, random: &mut impl Rng) -> PhasePlan {
        let competitors =
            if self == Self::Contended { [Self::SequentialWrite, Self::Mixed] } else { [Self::Idle; 2] };
        let parts = [(self, args.volumes, 0), (competitors[0], 1, 1), (competitors[1], 1, 1)];
        let volumes = parts.into_iter().flat_map(|(shape, volume_count, group)| {
            let workloads = shape.create_workloads(args, volume_count, random).into_iter();
            workloads.map(move |workload| VolumePhasePlan { workload, group, is_probed: false })
        });
        PhasePlan { volumes: volumes.collect(), ..PhasePlan::default() }
    }

    fn measure_disk(self, file: &DiskFile, depth: u32) -> Result<Option<DiskResult>> {
        let parameters =
            self.get_parameters(depth.min(128)).filter(|_| !matches!(self, Self::Mixed | Self::Contended));
        let measure = |(read_percent, block_count, depth): (u32, u32, u32)| {
            file.measure_requests(read_percent == 0, block_count as usize * BLOCK_SIZE, depth, DISK_DURATION)
        };
        parameters.map(measure).transpose()
    }
}

pub fn run_io(args: &IoArgs, config: Option<&Path>) -> Result<IoReport> {
    run_on_testbed(config, &args.cluster, args.nodes, args.nodes, async |testbed| {
        run_shapes(args, testbed).await
    })
}

async fn connect_load(args: &IoArgs, testbed: &Testbed, competitor_count: usize, seed: u64) -> Result<Load> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut nodes = testbed.list_usable_nodes().await?;
    ensure!(!nodes.is_empty(), "no node is online and schedulable");
    let target_node_count = if args.one_target_node { 1 } else { nodes.len() };
    let targets = nodes.clone().into_iter().take(target_node_count).cycle();
    let mut placements = Vec::new();
    for (index, target) in (0..args.volumes as usize).zip(targets) {
        if args.one_target_node {
            nodes.rotate_left(1);
        } else {
            nodes.shuffle(&mut random);
        }
        let mut members = vec![&target];
        for node in &nodes {
            if members.len() < usize::from(args.replicas)
                && members.iter().all(|other| other.failure_domain != node.failure_domain)
            {
                members.push(node);
            }
        }
        ensure!(
            members.len() == usize::from(args.replicas),
            "--replicas {} exceeds the number of failure domains",
            args.replicas
        );
        let names: Vec<_> = members.into_iter().map(|node| node.name.clone()).collect();
        placements.push((names, index * args.hosts as usize / args.volumes as usize));
    }
    placements.extend(vec![placements[0].clone(); competitor_count]);
    log_progress(format_args!("creating and writing {} volumes of {}", placements.len(), args.volume_size));
    testbed.create_volumes("io", args.volume_size.as_u64(), placements).await?;
    let query = VolumeQuery { search: Some(testbed.get_name("io")), ..VolumeQuery::default() };
    // A closed loop takes whatever rate the workers can reach.
    let mut load =
        Load::connect(&testbed.client.list_volumes(&query).await?, 1e6, seed, &args.worker).await?;
    load.prefill_volumes().await?;
    Ok(load)
}

async fn run_shapes(args: &IoArgs, testbed: &Testbed) -> Result<IoReport> {
    let shapes = if args.shapes.is_empty() { Shape::value_variants() } else { &args.shapes };
    let mut disk_results = vec![None; shapes.len()];
    if let Some(cluster) = testbed.local.as_ref().filter(|_| !args.no_disk) {
        log_progress("measuring the raw disk");
        let file = DiskFile::create(cluster.get_directory(), DISK_FILE_BYTES, true)?;
        disk_results =
            shapes.iter().map(|shape| shape.measure_disk(&file, args.depth)).collect::<Result<_>>()?;
    }
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut random = StdRng::seed_from_u64(seed);
    let competitor_count = if shapes.contains(&Shape::Contended) { COMPETITOR_COUNT } else { 0 };
    let mut load = connect_load(args, testbed, competitor_count, seed).await?;
    let mut samples = Vec::new();
    for shape in shapes {
        log_progress(shape.get_name());
        // Each shape is two phases, of which the first is its warm-up.
        load.begin_phase(&shape.create_plan(args, &mut random)).await?;
        sleep(WARM_UP_DURATION).await;
        let usage_meter = testbed.start_usage_meter();
        load.begin_phase(&PhasePlan::default()).await?;
        let start_time = Instant::now();
        sleep(args.duration).await;
        samples.push((usage_meter.map(|meter| meter.read_usage()), start_time.elapsed().as_secs_f64()));
    }
    let result = load.finish().await?;
    let measured_phases = result.phases.iter().skip(1).step_by(2);
    let shapes = (shapes.iter().zip(measured_phases).zip(samples).zip(disk_results))
        .map(|(((&shape, phase), (daemon_usage, duration_s)), disk)| {
            let latencies: LatencyHistogram =
                [&phase.read_latencies[0], &phase.write_latencies[0]].into_iter().collect();
            let [p50_ms, p99_ms, p999_ms, max_ms] =
                [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.get_quantile_ms(quantile));
            let request_count = phase.iter_latencies().map(LatencyHistogram::get_count).sum::<u64>() as f64;
            let server_cores = daemon_usage.map(|usage| usage.node_cores).filter(|cores| *cores > 0.0);
            ShapeResult {
                shape,
                iops: latencies.get_count() as f64 / duration_s,
                bytes_per_second: phase.transferred_bytes as f64 / duration_s,
                p50_ms,
                p99_ms,
                p999_ms,
                max_ms,
                disk,
                daemon_usage,
                requests_per_server_cpu_second: server_cores.map(|cores| request_count / duration_s / cores),
                requests_per_client_cpu_second: request_count
                    / phase.cpu_time.as_secs_f64().max(f64::MIN_POSITIVE),
            }
        })
        .collect();
    let (machine, failures) = (testbed.machine.clone(), result.list_failures());
    Ok(IoReport {
        failures,
        machine,
        seed,
        io_error_count: result.error_count,
        history: result.summary,
        shapes,
    })
}

impl IoReport {
    pub fn format_text(&self) -> String {
        let header = [
            "SHAPE",
            "IOPS",
            "MB/S",
            "P50 MS",
            "P99 MS",
            "P99.9 MS",
            "MAX MS",
            "NODE CORES",
            "IO/SERVER CPU-S",
            "IO/CLIENT CPU-S",
            "DISK IOPS",
            "DISK P50 MS",
        ];
        let rows = self.shapes.iter().map(|result| {
            let values = [
                (Some(result.iops), 0),
                (Some(result.bytes_per_second / 1e6), 0),
                (Some(result.p50_ms), 3),
                (Some(result.p99_ms), 3),
                (Some(result.p999_ms), 2),
                (Some(result.max_ms), 1),
                (result.daemon_usage.map(|usage| usage.node_cores), 3),
                (result.requests_per_server_cpu_second, 0),
                (Some(result.requests_per_client_cpu_second), 0),
                (result.disk.map(|disk| disk.iops), 0),
                (result.disk.map(|disk| disk.p50_ms), 3),
            ];
            let cells = values
                .map(|(value, digits)| value.map_or("-".to_owned(), |value| format!("{value:.digits$}")));
            std::iter::once(result.shape.get_name()).chain(cells).collect()
        });
        let (table, summary) = (format_table(&header, 1, rows), format_summary(&self.history));
        format!(
            "{table}\n\n{summary}, {} I/O errors\n{}; seed {}",
            self.io_error_count, self.machine, self.seed
        )
    }
}
