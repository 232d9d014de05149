//! What a volume's application does: when requests are due, and which blocks they touch.

use rand::prelude::*;
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};
use voldrain_history::Operation;

/// With this spread the busiest 1% of the volumes carry about a quarter of the load.
const RATE_SIGMA: f64 = 1.7;
const IDLE_FRACTION: f64 = 0.1;
const QUEUE_FRACTION: f64 = 0.3;
/// Pairs of a size in blocks and its share in percent.
const DATABASE_SIZES: [(u64, u32); 5] = [(1, 50), (2, 30), (4, 16), (16, 3), (64, 1)];
const QUEUE_SIZES: [(u64, u32); 4] = [(1, 65), (4, 28), (16, 6), (64, 1)];

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Pacing {
    #[default]
    Idle,
    /// Poisson arrivals, whether or not earlier requests have completed.
    Open { iops: f64 },
    /// A fixed number of requests in flight.
    Closed { depth: u32 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Pattern {
    /// 70% reads of 4 to 256 KiB, half of them on 6% of the blocks. 1% of the writes deallocate.
    #[default]
    Database,
    /// 60% appends of 4 to 256 KiB to a circular log, and reads shortly behind its head.
    Queue,
    Uniform {
        read_percent: u32,
        block_count: u32,
    },
    Sequential {
        read_percent: u32,
        block_count: u32,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub pacing: Pacing,
    pub pattern: Pattern,
}

impl Workload {
    /// Returns the rate of an open loop, and 0 for any other.
    pub fn get_iops(&self) -> f64 {
        if let Pacing::Open { iops } = self.pacing { iops } else { 0.0 }
    }
}

/// The patterns of a fleet of volumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mix {
    /// Databases and queues, 4 to 256 KiB
    #[default]
    Applications,
    /// Random 4 KiB requests, 70% reads
    Small,
    /// Random 64 KiB requests, 70% reads
    Large,
}

/// Returns open-loop workloads whose heavy-tailed rates add up to `total_iops`.
pub fn create_skewed_workloads(
    count: usize,
    total_iops: f64,
    mix: Mix,
    random: &mut impl Rng,
) -> Vec<Workload> {
    let distribution = LogNormal::new(0.0, RATE_SIGMA).expect("RATE_SIGMA is finite");
    let idle_count = (count as f64 * IDLE_FRACTION) as usize;
    let mut weights: Vec<f64> =
        (0..count).map(|index| if index < idle_count { 0.0 } else { distribution.sample(random) }).collect();
    weights.shuffle(random);
    let scale = total_iops / weights.iter().sum::<f64>();
    let create_workload = |weight: f64| Workload {
        pacing: if weight * scale > 0.0 { Pacing::Open { iops: weight * scale } } else { Pacing::Idle },
        pattern: match mix {
            Mix::Small => Pattern::Uniform { read_percent: 70, block_count: 1 },
            Mix::Large => Pattern::Uniform { read_percent: 70, block_count: 16 },
            Mix::Applications if random.random_bool(QUEUE_FRACTION) => Pattern::Queue,
            Mix::Applications => Pattern::Database,
        },
    };
    weights.into_iter().map(create_workload).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    pub operation: Operation,
    pub first_block: u64,
    pub block_count: u32,
}

impl Pattern {
    /// Returns the percentage of reads and the size in blocks, if all requests have one size.
    pub fn get_request_shape(self) -> Option<(u32, u32)> {
        match self {
            Self::Database | Self::Queue => None,
            Self::Uniform { read_percent, block_count } | Self::Sequential { read_percent, block_count } => {
                Some((read_percent, block_count))
            }
        }
    }

    /// Returns the most requests that an open loop keeps in flight, which bounds the memory of a
    /// stalled volume. Later requests wait, and keep their due times.
    pub fn get_max_depth(self) -> u32 {
        if matches!(self, Self::Sequential { .. }) { 8 } else { 64 }
    }

    /// Chooses the next request on a volume of `size_blocks`. `cursor` is the volume's log head, or
    /// the start of its hot region.
    pub fn choose_access(self, size_blocks: u64, cursor: &mut u64, random: &mut impl Rng) -> Access {
        let mut choose_size =
            |sizes: &[(u64, u32)]| sizes.choose_weighted(random, |size| size.1).map_or(1, |size| size.0);
        let (read_percent, block_count) = match self {
            Self::Database => (70, choose_size(&DATABASE_SIZES)),
            Self::Queue => (40, choose_size(&QUEUE_SIZES)),
            Self::Uniform { read_percent, block_count } | Self::Sequential { read_percent, block_count } => {
                (read_percent, block_count.into())
            }
        };
        let block_count = block_count.min(size_blocks);
        let operation = match (random.random_ratio(read_percent, 100), self) {
            (true, _) => Operation::Read,
            (false, Self::Database) if random.random_ratio(1, 100) => Operation::Zero,
            (false, _) => Operation::Write,
        };
        let skewed_offset = (random.random::<f64>().powi(4) * size_blocks as f64) as u64;
        let first_block = match (self, operation) {
            (Self::Database, _) => (*cursor + skewed_offset) % size_blocks / block_count * block_count,
            (Self::Queue, Operation::Read) => {
                (*cursor + 2 * size_blocks - block_count - skewed_offset) % size_blocks
            }
            (Self::Uniform { .. }, _) => random.random_range(0..size_blocks / block_count) * block_count,
            (Self::Queue | Self::Sequential { .. }, _) => {
                let head = if *cursor + block_count > size_blocks { 0 } else { *cursor };
                *cursor = head + block_count;
                head
            }
        };
        Access {
            operation,
            first_block: first_block.min(size_blocks - block_count),
            block_count: block_count as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_heavy_tailed_and_add_up() {
        let workloads =
            create_skewed_workloads(10_000, 50_000.0, Mix::Applications, &mut StdRng::seed_from_u64(1));
        let mut rates: Vec<f64> = workloads.iter().map(Workload::get_iops).collect();
        rates.sort_by(|a, b| b.total_cmp(a));
        assert!((rates.iter().sum::<f64>() - 50_000.0).abs() < 1.0);
        assert!(rates[..100].iter().sum::<f64>() > 10_000.0);
        assert_eq!(rates.iter().filter(|rate| **rate == 0.0).count(), 1000);
    }

    #[test]
    fn accesses_stay_inside_the_volume() {
        let mut random = StdRng::seed_from_u64(2);
        let (read_percent, block_count) = (50, 256);
        let patterns = [
            Pattern::Database,
            Pattern::Queue,
            Pattern::Uniform { read_percent, block_count },
            Pattern::Sequential { read_percent, block_count },
        ];
        for (pattern, size_blocks) in
            patterns.into_iter().flat_map(|pattern| [1, 63, 1000].map(|size| (pattern, size)))
        {
            let mut cursor = size_blocks / 2;
            for _ in 0..10_000 {
                let access = pattern.choose_access(size_blocks, &mut cursor, &mut random);
                assert!(
                    access.block_count > 0
                        && access.first_block + u64::from(access.block_count) <= size_blocks
                );
            }
        }
    }
}
