//! Measures the stores of one disk on real files, without a network. Every read is checked.
//!
//! `cargo run --release -p voldrain-engine --example engine_bench -- --directory DIR SCENARIO...`

mod driver;
mod scenarios;

use std::path::PathBuf;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Parser;
use voldrain_engine::Disk;

use crate::driver::{Driver, Measurement};
use crate::scenarios::Scenario;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
pub struct Arguments {
    /// Where the temporary stores are created.
    #[arg(long)]
    directory: PathBuf,
    /// The stores on the disk, each with its own event loop. They share the volumes and the load.
    #[arg(long, default_value_t = 1)]
    stores: u64,
    /// The thin volumes of the uncached scenarios.
    #[arg(long, default_value_t = 450)]
    volumes: u64,
    #[arg(long, default_value = "48GiB")]
    volume_size: ByteSize,
    /// The scattered ranges of 4 to 16 KiB that are written in those volumes.
    #[arg(long, default_value_t = 500_000)]
    ranges: u64,
    /// The scattered blocks in the volume of 1 TiB that is discarded.
    #[arg(long, default_value_t = 200_000)]
    discarded_blocks: u64,
    /// The snapshots of each thin volume. After each, 1% of the ranges is overwritten.
    #[arg(long, default_value_t = 0)]
    snapshots: u64,
    /// The fraction of a volume's blocks that is overwritten while each nightly snapshot exists.
    #[arg(long, default_value_t = 0.01)]
    nightly_change: f64,
    /// The cache of each store. It is small, so that the uncached scenarios miss it.
    #[arg(long, default_value = "16MiB")]
    cache_size: ByteSize,
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Uses threads instead of io_uring.
    #[arg(long)]
    threads: bool,
    /// Empties the kernel's caches before each timed start. This needs root and affects the whole machine.
    #[arg(long)]
    drop_caches: bool,
    #[arg(required = true)]
    scenarios: Vec<Scenario>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let (disk, clock) = (Disk::new(), Instant::now());
    let create_driver = |index| {
        Driver::new(&arguments, &root.path().join(format!("store-{index}")), disk.clone(), clock, index)
    };
    let mut drivers = (0..arguments.stores).map(create_driver).collect::<Result<Vec<_>>>()?;
    for scenario in &arguments.scenarios {
        let barrier = Barrier::new(drivers.len());
        let results: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> =
                drivers.drain(..).map(|driver| scope.spawn(|| scenario.run(driver, &barrier))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a store's thread panicked")).collect()
        });
        let mut total = Measurement::default();
        for result in results {
            let (driver, measurement) = result?;
            drivers.push(driver);
            total.add_measurement(measurement)?;
        }
        println!("{scenario:?}: {total}");
    }
    Ok(())
}
