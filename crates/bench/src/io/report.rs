//! The result of `voldrain bench io`, as JSON and as tables.

use bytesize::ByteSize;
use serde::Serialize;
use voldrain_history::Summary;

use super::run::Step;
use super::shape::Shape;
use crate::check_history::format_summary;
use crate::format_table;
use crate::load::{LatencyHistogram, PhaseResult, Quantiles};
use crate::machine::{DiskResult, Machine};
use crate::machine_usage::MachineUsage;
use crate::testbed::DaemonUsage;

/// One measured step of a shape. The rate and latencies are those of the measured volumes.
#[derive(Clone, Debug, Serialize)]
pub struct ShapeResult {
    shape: Shape,
    /// Set if the shape has several steps.
    step: Option<&'static str>,
    duration_s: f64,
    iops: f64,
    /// The rate of the other volumes.
    competitor_iops: f64,
    /// Of all volumes.
    bytes_per_second: f64,
    #[serde(flatten)]
    latency: Quantiles,
    read_latency: Quantiles,
    write_latency: Quantiles,
    /// The same requests on one file with O_DIRECT and O_DSYNC, without replication.
    disk: Option<DiskResult>,
    daemon_usage: Option<DaemonUsage>,
    machine_usage: MachineUsage,
    /// Requests for each CPU-second of all nodes together.
    requests_per_server_cpu_second: Option<f64>,
    /// Includes generating and checking the data.
    requests_per_client_cpu_second: f64,
}

impl ShapeResult {
    pub fn new(step: &Step, phase: &PhaseResult, disk: Option<DiskResult>) -> Self {
        let duration_s = step.duration.as_secs_f64();
        let latencies: LatencyHistogram =
            [&phase.read_latencies[0], &phase.write_latencies[0]].into_iter().collect();
        let request_count = phase.iter_latencies().map(LatencyHistogram::get_count).sum::<u64>();
        let server_cores = step.daemon_usage.map(|usage| usage.node_cores).filter(|cores| *cores > 0.0);
        Self {
            shape: step.shape,
            step: step.name,
            duration_s,
            iops: latencies.get_count() as f64 / duration_s,
            competitor_iops: (request_count - latencies.get_count()) as f64 / duration_s,
            bytes_per_second: phase.transferred_bytes as f64 / duration_s,
            latency: (&latencies).into(),
            read_latency: (&phase.read_latencies[0]).into(),
            write_latency: (&phase.write_latencies[0]).into(),
            disk,
            daemon_usage: step.daemon_usage,
            machine_usage: phase.machine_counters.summarize(duration_s, request_count, phase.covers_nodes),
            requests_per_server_cpu_second: server_cores
                .map(|cores| request_count as f64 / duration_s / cores),
            requests_per_client_cpu_second: request_count as f64
                / phase.cpu_time.as_secs_f64().max(f64::MIN_POSITIVE),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct IoReport {
    /// Empty if the run passed.
    pub failures: Vec<String>,
    pub(super) machine: Machine,
    pub(super) seed: u64,
    pub(super) io_error_count: u64,
    pub(super) history: Summary,
    pub(super) shapes: Vec<ShapeResult>,
}

/// A heading, the number of decimals, and the value.
type Column = (&'static str, usize, fn(&ShapeResult) -> Option<f64>);

const LATENCY_COLUMNS: [Column; 12] = [
    ("SECONDS", 2, |result| Some(result.duration_s)),
    ("IOPS", 0, |result| Some(result.iops)),
    ("OTHER IOPS", 0, |result| Some(result.competitor_iops)),
    ("MB/S", 0, |result| Some(result.bytes_per_second / 1e6)),
    ("P50 MS", 3, |result| Some(result.latency.p50_ms)),
    ("P99 MS", 3, |result| Some(result.latency.p99_ms)),
    ("P99.9 MS", 2, |result| Some(result.latency.p999_ms)),
    ("MAX MS", 1, |result| Some(result.latency.max_ms)),
    ("READ P99", 3, |result| (result.read_latency.count > 0).then_some(result.read_latency.p99_ms)),
    ("WRITE P99", 3, |result| (result.write_latency.count > 0).then_some(result.write_latency.p99_ms)),
    ("DISK IOPS", 0, |result| Some(result.disk?.iops)),
    ("DISK P50 MS", 3, |result| Some(result.disk?.p50_ms)),
];

const COST_COLUMNS: [Column; 9] = [
    ("NODE CORES", 3, |result| Some(result.daemon_usage?.node_cores)),
    ("NODE MIB", 0, |result| Some(ByteSize(result.daemon_usage?.max_node_memory_bytes).as_mib())),
    ("IO/SERVER CPU-S", 0, |result| result.requests_per_server_cpu_second),
    ("IO/CLIENT CPU-S", 0, |result| Some(result.requests_per_client_cpu_second)),
    ("READS/IO", 2, |result| Some(result.machine_usage.node_disks?.device_reads_per_request)),
    ("READ KIB/IO", 1, |result| {
        Some(result.machine_usage.node_disks?.device_read_bytes_per_request / 1024.0)
    }),
    ("WRITES/IO", 2, |result| Some(result.machine_usage.node_disks?.device_writes_per_request)),
    ("WRITTEN KIB/IO", 1, |result| {
        Some(result.machine_usage.node_disks?.device_written_bytes_per_request / 1024.0)
    }),
    ("FLUSHES/IO", 2, |result| Some(result.machine_usage.node_disks?.device_flushes_per_request)),
];

impl IoReport {
    fn format_columns(&self, columns: &[Column]) -> String {
        let header: Vec<_> = ["SHAPE"].into_iter().chain(columns.iter().map(|column| column.0)).collect();
        let rows = self.shapes.iter().map(|result| {
            let name =
                result.shape.get_name() + &result.step.map(|step| format!(": {step}")).unwrap_or_default();
            let cells = columns.iter().map(|&(_, decimals, get_value)| {
                get_value(result).map_or("-".to_owned(), |value| format!("{value:.decimals$}"))
            });
            std::iter::once(name).chain(cells).collect()
        });
        format_table(&header, 1, rows)
    }

    pub fn format_text(&self) -> String {
        format!(
            "{}\n\n{}\n\n{}, {} I/O errors\n{}; seed {}",
            self.format_columns(&LATENCY_COLUMNS),
            self.format_columns(&COST_COLUMNS),
            format_summary(&self.history),
            self.io_error_count,
            self.machine,
            self.seed
        )
    }
}
