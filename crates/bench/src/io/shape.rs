//! The loads of `voldrain bench io`.

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;
use voldrain_types::BLOCK_SIZE;

use super::IoArgs;
use crate::load::{Pacing, Pattern, Workload};
use crate::machine::{DiskFile, DiskResult};

const SEQUENTIAL_BLOCK_COUNT: u32 = 256;
const SEQUENTIAL_DEPTH: u32 = 8;
const DISK_DURATION: Duration = Duration::from_secs(1);
const SMALL_WRITES: Pattern = Pattern::Uniform { read_percent: 0, block_count: 1 };
const SMALL_READS: Pattern = Pattern::Uniform { read_percent: 100, block_count: 1 };
pub const SMALL_REQUESTS: Pattern = Pattern::Uniform { read_percent: 70, block_count: 1 };
const LARGE_WRITES: Pattern = Pattern::Sequential { read_percent: 0, block_count: SEQUENTIAL_BLOCK_COUNT };
const LARGE_READS: Pattern = Pattern::Sequential { read_percent: 100, block_count: SEQUENTIAL_BLOCK_COUNT };
/// With `NEIGHBOUR_IOPS`, 40 MB/s.
const NEIGHBOUR_WRITES: Pattern = Pattern::Uniform { read_percent: 0, block_count: 4 };
const NEIGHBOUR_IOPS: f64 = 2441.0;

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
    /// 40 MB/s of writes, alone and while another volume is discarded
    Discard,
    /// open-loop, while a node is stopped, started and caught up
    Restart,
    /// restart, with SIGKILL
    CrashRestart,
    /// A light volume: alone, beside the peak of write, beside ten times that rate, and afterwards
    OverloadSmall,
    /// overload-small, with the requests of sequential-write
    OverloadLarge,
}

impl Shape {
    pub fn list_defaults() -> &'static [Self] {
        &Self::value_variants()[..=Self::Contended as usize]
    }

    pub fn get_name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }

    /// Returns the requests and their total depth, for a shape that is a closed loop.
    pub fn get_closed_loop(self, args: &IoArgs) -> Option<(Pattern, u32)> {
        match self {
            Self::Idle | Self::OpenLoop | Self::Discard | Self::Restart | Self::CrashRestart => None,
            Self::WriteLatency | Self::Contended => Some((SMALL_WRITES, 1)),
            Self::ReadLatency => Some((SMALL_READS, 1)),
            Self::Write | Self::OverloadSmall => Some((SMALL_WRITES, args.depth)),
            Self::Read => Some((SMALL_READS, args.depth)),
            Self::Mixed => Some((SMALL_REQUESTS, args.depth)),
            Self::SequentialWrite | Self::OverloadLarge => Some((LARGE_WRITES, SEQUENTIAL_DEPTH)),
            Self::SequentialRead => Some((LARGE_READS, SEQUENTIAL_DEPTH)),
        }
    }

    /// Returns the size of the largest request that a working set must not shorten.
    pub fn get_min_fragment_blocks(self, args: &IoArgs) -> u64 {
        let pattern = match self {
            Self::Contended => Some(LARGE_WRITES),
            Self::Discard => Some(NEIGHBOUR_WRITES),
            _ => self.get_closed_loop(args).map(|(pattern, _)| pattern),
        };
        pattern.and_then(Pattern::get_request_shape).map_or(1, |(_, block_count)| block_count.into())
    }

    /// Returns how many volumes the shape needs besides `--volumes`.
    pub fn get_extra_volume_count(self) -> usize {
        match self {
            Self::Contended => 2,
            Self::OverloadSmall | Self::OverloadLarge => 1,
            _ => 0,
        }
    }

    /// Returns the workloads of `volume_count` volumes, for any shape that is not based on open-loop.
    pub fn create_workloads(self, args: &IoArgs, volume_count: u32) -> Vec<Workload> {
        if self == Self::Discard {
            return create_even_workloads(NEIGHBOUR_WRITES, NEIGHBOUR_IOPS, volume_count);
        }
        let (pattern, depth) = self.get_closed_loop(args).unwrap_or_default();
        let get_depth = |index| depth / volume_count + u32::from(index < depth % volume_count);
        (0..volume_count)
            .map(|index| Workload { pacing: Pacing::Closed { depth: get_depth(index) }, pattern })
            .collect()
    }

    /// Runs the same requests on `file`, for a shape with one kind of request and no other load.
    pub fn measure_disk(self, args: &IoArgs, file: &DiskFile) -> Result<Option<DiskResult>> {
        let closed_loop = self.get_closed_loop(args).filter(|_| self.get_extra_volume_count() == 0);
        let Some((pattern, depth)) = closed_loop else { return Ok(None) };
        let Some((read_percent @ (0 | 100), block_count)) = pattern.get_request_shape() else {
            return Ok(None);
        };
        let length_bytes = block_count as usize * BLOCK_SIZE;
        file.measure_requests(read_percent == 0, length_bytes, depth.min(128), DISK_DURATION).map(Some)
    }
}

/// Returns open-loop workloads that share `total_iops` evenly.
pub fn create_even_workloads(pattern: Pattern, total_iops: f64, volume_count: u32) -> Vec<Workload> {
    let pacing = Pacing::Open { iops: total_iops / f64::from(volume_count) };
    vec![Workload { pacing, pattern }; volume_count as usize]
}
