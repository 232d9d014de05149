//! The flags of `voldrain bench io`.

use std::time::Duration;

use bytesize::ByteSize;

use super::shape::Shape;
use crate::load::{Mix, WorkerOptions, WorkingSetOptions};
use crate::testbed::ClusterOptions;

/// Measure throughput, latency and CPU cost, beside the raw disk
#[derive(Clone, Debug, clap::Args)]
pub struct IoArgs {
    /// The shapes to run [default: idle to contended]
    #[arg(long, value_enum, value_delimiter = ',')]
    pub shapes: Vec<Shape>,

    /// The number of nodes to start. Ignored with --config
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    pub nodes: u32,

    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    pub replicas: u8,

    /// The number of volumes, whose targets go to the nodes in turn
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub volumes: u32,

    /// Put all targets on one node, and their other replicas on the other nodes in turn
    #[arg(long)]
    pub one_target_node: bool,

    /// The size of each volume. Its working set is written first
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    pub volume_size: ByteSize,

    #[command(flatten)]
    pub working_set: WorkingSetOptions,

    /// The number of hosts, each with its own connections
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub hosts: u32,

    /// The requests in flight over all volumes, in the closed-loop 4 KiB shapes
    #[arg(long, value_name = "COUNT", default_value_t = 128, value_parser = clap::value_parser!(u32).range(1..=65536))]
    pub depth: u32,

    /// The rate of the open-loop shape
    #[arg(long, value_name = "RATE", default_value_t = 5000)]
    pub iops: u32,

    /// The requests of the open-loop shape
    #[arg(long, value_enum, default_value_t = Mix::Small)]
    pub mix: Mix,

    /// The size of the volume that the discard shape discards
    #[arg(long, value_name = "SIZE", default_value = "1TiB")]
    pub discard_size: ByteSize,

    /// The number of scattered blocks that are written to that volume first
    #[arg(long, value_name = "COUNT", default_value_t = 200_000)]
    pub discard_writes: u32,

    /// The length of each shape, or of each of its steps
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    pub duration: Duration,

    /// Do not measure the raw disk, which needs a file system with O_DIRECT
    #[arg(long)]
    pub no_disk: bool,

    /// Decides the layout and the load [default: random]
    #[arg(long)]
    pub seed: Option<u64>,

    #[command(flatten)]
    pub cluster: ClusterOptions,

    #[command(flatten)]
    pub worker: WorkerOptions,
}
