//! The loads. Rates and depths are those of the whole disk.

use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::LogNormal;
use voldrain_engine::Store;
use voldrain_storage::{Operation, ReplicaStore};
use voldrain_types::BLOCK_SIZE;

use crate::driver::{Arrival, BlockRange, Copy, Driver, Load, Measurement};

/// What a node with 6,700 IOPS of hosts asks of its disks: 4,700 reads and 6,000 replica writes a second.
const NODE_RATE: f64 = 10_700.0;
const NODE_READ_FRACTION: f64 = 0.44;
const BLOCKS_IN_1_MIB: u64 = 256;
const NIGHT_COUNT: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// A node's load on the thin volumes.
    Uncached,
    /// The same mix at depth 256.
    SaturatedMixed,
    /// Writes to the thin volumes at depth 256.
    SaturatedWrites,
    /// A node's load, beside a copy of scattered blocks at background priority.
    CatchUp,
    /// A node's load, while 1 TiB is discarded and its space is freed.
    Discard,
    /// A light writer, beside a volume that writes as fast as it can. Needs two stores.
    Neighbour,
    /// 4 KiB writes, one at a time, with a sleeping and with a polling event loop.
    Depth1,
    Depth1Polling,
    /// Skewed 4 KiB writes to 256 MiB at depth 128.
    SkewedWrites,
    /// 1 MiB overwrites at depth 8.
    LargeWrites,
    /// 4 KiB reads of 8 MiB at depth 128.
    CachedReads,
    /// Uncached sequential 1 MiB reads of 1 GiB at depth 8, before and after 30 temporary snapshots.
    NightlySnapshots,
    /// The time to open the stores after a clean stop, and after a crash with the largest log.
    CleanStart,
    CrashStart,
}

fn write_ranges(driver: &mut Driver, mut ranges: Vec<BlockRange>) -> Result<()> {
    let depth =
        if ranges.first().is_some_and(|range| range.block_count == BLOCKS_IN_1_MIB) { 8 } else { 512 };
    ranges.reverse();
    driver.run_load(Load {
        duration: Duration::MAX,
        ..build_load(driver, Arrival::Depth(depth), 0.0, &mut |_, _| ranges.pop())
    })?;
    driver.store.request_checkpoint();
    driver.run_until_idle();
    Ok(())
}

/// Returns a new volume's ranges, written.
fn create_dense_volume(driver: &mut Driver, range_count: u64, block_count: u64) -> Result<Vec<BlockRange>> {
    let replica = driver.create_replica();
    let ranges: Vec<_> = (0..range_count)
        .map(|index| BlockRange { replica, first_block: index * block_count, block_count })
        .collect();
    write_ranges(driver, ranges.clone())?;
    Ok(ranges)
}

/// Returns evenly spread ranges of a new volume, not written yet.
fn create_thin_volume(
    driver: &mut Driver,
    size_bytes: u64,
    range_count: u64,
    block_counts: &[u64],
) -> Vec<BlockRange> {
    let (replica, stride) = (driver.create_replica(), size_bytes / BLOCK_SIZE as u64 / range_count / 4);
    let build_range = |index| BlockRange {
        replica,
        first_block: 4 * (index * stride + driver.random.random_range(0..stride)),
        block_count: *block_counts.choose(&mut driver.random).expect("there are block counts"),
    };
    (0..range_count).map(build_range).collect()
}

/// Returns a function that chooses ranges of the thin volumes, with log-normal weights for the volumes.
fn prepare_thin_volumes(
    driver: &mut Driver,
) -> Result<impl FnMut(&mut SmallRng, &Store) -> Option<BlockRange> + use<>> {
    let arguments = driver.arguments;
    if driver.thin_volumes.is_empty() {
        let create_volume = |_| {
            create_thin_volume(
                driver,
                arguments.volume_size.0,
                arguments.ranges / arguments.volumes,
                &[1, 1, 2, 4],
            )
        };
        driver.thin_volumes = (0..arguments.volumes / arguments.stores).map(create_volume).collect();
        let mut ranges = driver.thin_volumes.concat();
        ranges.shuffle(&mut driver.random);
        write_ranges(driver, ranges.clone())?;
        for _ in 0..arguments.snapshots {
            let replicas = Vec::from_iter(driver.thin_volumes.iter().map(|ranges| ranges[0].replica));
            replicas.into_iter().for_each(|replica| _ = driver.create_snapshot(replica));
            let changed_ranges =
                ranges.choose_multiple(&mut driver.random, ranges.len() / 100).copied().collect();
            write_ranges(driver, changed_ranges)?;
        }
    }
    driver.store.evict_caches();
    let (volumes, distribution) = (driver.thin_volumes.clone(), LogNormal::new(0.0, 1.0)?);
    let weights = WeightedIndex::<f64>::new(volumes.iter().map(|_| driver.random.sample(distribution)))?;
    // Otherwise the allocator would return the memory of the preparation during the measurement.
    mimalloc::collect(true);
    Ok(move |random: &mut SmallRng, _: &Store| volumes[random.sample(&weights)].choose(random).copied())
}

fn build_load<'a>(
    driver: &Driver,
    arrival: Arrival,
    read_fraction: f64,
    choose_range: &'a mut dyn FnMut(&mut SmallRng, &Store) -> Option<BlockRange>,
) -> Load<'a> {
    let store_count = driver.arguments.stores;
    let arrival = match arrival {
        Arrival::Rate(rate) => Arrival::Rate(rate / store_count as f64),
        Arrival::Depth(depth) => Arrival::Depth(depth.div_ceil(store_count as usize)),
    };
    Load {
        arrival,
        read_fraction,
        is_polling: false,
        choose_range,
        copy: None,
        duration: driver.arguments.duration,
    }
}

fn run_thin_load(
    driver: &mut Driver,
    barrier: &Barrier,
    arrival: Arrival,
    read_fraction: f64,
    has_copy: bool,
) -> Result<Measurement> {
    let mut choose_range = prepare_thin_volumes(driver)?;
    let sources = driver.thin_volumes.iter().map(|ranges| ranges[0].replica).take(64).collect();
    let copy = has_copy.then(|| Copy { sources, destination: driver.create_replica() });
    barrier.wait();
    driver.run_load(Load { copy, ..build_load(driver, arrival, read_fraction, &mut choose_range) })
}

fn run_discard(driver: &mut Driver, barrier: &Barrier) -> Result<Measurement> {
    let (size_bytes, arguments) = (ByteSize::tib(1).0, driver.arguments);
    let mut ranges =
        create_thin_volume(driver, size_bytes, arguments.discarded_blocks / arguments.stores, &[1]);
    let replica = ranges[0].replica;
    ranges.shuffle(&mut driver.random);
    write_ranges(driver, ranges)?;
    let mut choose_thin_range = prepare_thin_volumes(driver)?;
    let discarded_bytes = driver.store.get_replica_bytes(replica).unwrap_or(0);
    let allocated_bytes = driver.store.get_statistics().space.allocated_bytes;
    barrier.wait();
    driver.commit_operation(
        replica,
        Operation::Zero { first_block: 0, block_count: size_bytes / BLOCK_SIZE as u64 },
    );
    let (start, mut free_time) = (Instant::now(), None);
    let mut choose_range = |random: &mut SmallRng, store: &Store| {
        if free_time.is_none()
            && random.random_ratio(1, 1000)
            && store.get_replica_bytes(replica) == Some(0)
            && store.get_statistics().space.reclaimable_bytes == 0
        {
            free_time = Some(start.elapsed());
        }
        choose_thin_range(random, store)
    };
    let mut measurement = driver.run_load(build_load(
        driver,
        Arrival::Rate(NODE_RATE),
        NODE_READ_FRACTION,
        &mut choose_range,
    ))?;
    let returned_bytes = allocated_bytes.saturating_sub(driver.store.get_statistics().space.allocated_bytes);
    measurement.notes.push(format!(
        "{} MiB freed in {free_time:.1?}, {} MiB given back",
        discarded_bytes >> 20,
        returned_bytes >> 20
    ));
    Ok(measurement)
}

/// The first store to arrive writes lightly and is reported. The others write heavily.
fn run_neighbour(driver: &mut Driver, barrier: &Barrier) -> Result<Measurement> {
    let mut choose_range = prepare_thin_volumes(driver)?;
    let is_light = barrier.wait().is_leader();
    let arrival = if is_light { Arrival::Rate(1000.0) } else { Arrival::Depth(512) };
    let measurement =
        driver.run_load(build_load(driver, arrival, if is_light { 0.5 } else { 0.0 }, &mut choose_range))?;
    Ok(if is_light { measurement } else { Measurement::default() })
}

fn run_dense_load(driver: &mut Driver, barrier: &Barrier, scenario: Scenario) -> Result<Measurement> {
    let (range_count, block_count, depth, read_fraction) = match scenario {
        Scenario::LargeWrites => (1024, BLOCKS_IN_1_MIB, 8, 0.0),
        Scenario::CachedReads => (2048, 1, 128, 1.0),
        Scenario::SkewedWrites => (65_536, 1, 128, 0.0),
        _ => (65_536, 1, 1, 0.0),
    };
    let mut ranges = create_dense_volume(driver, range_count / driver.arguments.stores, block_count)?;
    ranges.shuffle(&mut driver.random);
    // With the cube, a tenth of the ranges gets 46% of the requests.
    let exponent = if scenario == Scenario::SkewedWrites { 3 } else { 1 };
    let mut choose_range = |random: &mut SmallRng, _: &Store| {
        Some(ranges[(random.random::<f64>().powi(exponent) * ranges.len() as f64) as usize])
    };
    barrier.wait();
    let load = build_load(driver, Arrival::Depth(depth), read_fraction, &mut choose_range);
    let measurement = driver.run_load(Load { is_polling: scenario == Scenario::Depth1Polling, ..load })?;
    driver.store.delete_replica(ranges[0].replica);
    Ok(measurement)
}

fn read_sequentially(driver: &mut Driver, barrier: &Barrier, ranges: &[BlockRange]) -> Result<Measurement> {
    let mut cycle = ranges.iter().copied().cycle();
    driver.store.evict_caches();
    barrier.wait();
    driver.run_load(build_load(driver, Arrival::Depth(8), 1.0, &mut |_, _| cycle.next()))
}

fn run_nightly_snapshots(driver: &mut Driver, barrier: &Barrier) -> Result<Measurement> {
    let ranges = create_dense_volume(driver, 1024 / driver.arguments.stores, BLOCKS_IN_1_MIB)?;
    let (replica, before) = (ranges[0].replica, read_sequentially(driver, barrier, &ranges)?);
    // A write to the first block of a range would raise the version that reads expect of the whole range.
    let blocks = (0..ranges.len() as u64 * BLOCKS_IN_1_MIB).filter(|block| block % BLOCKS_IN_1_MIB != 0);
    let blocks =
        Vec::from_iter(blocks.map(|first_block| BlockRange { replica, first_block, block_count: 1 }));
    let changed_count = (blocks.len() as f64 * driver.arguments.nightly_change) as usize;
    for _ in 0..NIGHT_COUNT {
        let snapshot = driver.create_snapshot(replica);
        let changed_blocks = blocks.choose_multiple(&mut driver.random, changed_count).copied().collect();
        write_ranges(driver, changed_blocks)?;
        driver.commit_operation(replica, Operation::DeleteSnapshot(snapshot));
        // One checkpoint each stores the deletion, frees the versions, and stores the blocks that have moved back.
        for _ in 0..3 {
            driver.store.request_checkpoint();
            driver.finish_background_work();
        }
    }
    let mut after = read_sequentially(driver, barrier, &ranges)?;
    let moved_count = driver.store.get_statistics().relocated_block_count;
    after.notes.push(format!(
        "{moved_count} of {} blocks moved back; before: {before}",
        NIGHT_COUNT * changed_count
    ));
    driver.store.delete_replica(replica);
    Ok(after)
}

fn get_resident_bytes() -> Result<u64> {
    let page_count: u64 =
        std::fs::read_to_string("/proc/self/statm")?.split(' ').nth(1).unwrap_or_default().parse()?;
    Ok(page_count * 4096)
}

fn run_start<'a>(
    mut driver: Driver<'a>,
    barrier: &Barrier,
    is_clean: bool,
) -> Result<(Driver<'a>, Measurement)> {
    let mut choose_range = prepare_thin_volumes(&mut driver)?;
    driver.run_load(Load {
        duration: Duration::from_secs(5),
        ..build_load(&driver, Arrival::Depth(512), 0.0, &mut choose_range)
    })?;
    let (stop_time, dirty_bytes) = (Instant::now(), driver.store.get_statistics().dirty_bytes);
    if is_clean {
        driver.store.begin_shutdown();
        driver.run_until_idle();
    }
    let (stop_duration, should_drop_caches) = (stop_time.elapsed(), driver.arguments.drop_caches);
    let mut resident_bytes = 0;
    let (mut driver, duration) = driver.reopen_store(|| {
        if barrier.wait().is_leader() && should_drop_caches {
            std::fs::write("/proc/sys/vm/drop_caches", "3")?;
        }
        mimalloc::collect(true);
        barrier.wait();
        resident_bytes = get_resident_bytes()?;
        Ok(())
    })?;
    barrier.wait();
    let added_bytes = get_resident_bytes()?.saturating_sub(resident_bytes);
    // The reads check what was recovered.
    driver.run_load(Load {
        duration: Duration::from_secs(1),
        ..build_load(&driver, Arrival::Depth(64), 1.0, &mut choose_range)
    })?;
    let mut measurement = Measurement::default();
    let (dirty_mib, added_mib) = (dirty_bytes >> 20, added_bytes >> 20);
    measurement.notes.push(format!("{dirty_mib} MiB dirty, stop {stop_duration:.0?}, start {duration:.0?}, process grew by {added_mib} MiB"));
    Ok((driver, measurement))
}

impl Scenario {
    pub fn run<'a>(self, mut driver: Driver<'a>, barrier: &Barrier) -> Result<(Driver<'a>, Measurement)> {
        let measurement = match self {
            Self::Uncached | Self::CatchUp => run_thin_load(
                &mut driver,
                barrier,
                Arrival::Rate(NODE_RATE),
                NODE_READ_FRACTION,
                self == Self::CatchUp,
            )?,
            Self::SaturatedMixed => {
                run_thin_load(&mut driver, barrier, Arrival::Depth(256), NODE_READ_FRACTION, false)?
            }
            Self::SaturatedWrites => run_thin_load(&mut driver, barrier, Arrival::Depth(256), 0.0, false)?,
            Self::Discard => run_discard(&mut driver, barrier)?,
            Self::NightlySnapshots => run_nightly_snapshots(&mut driver, barrier)?,
            Self::Neighbour => run_neighbour(&mut driver, barrier)?,
            Self::CleanStart | Self::CrashStart => {
                return run_start(driver, barrier, self == Self::CleanStart);
            }
            Self::Depth1
            | Self::Depth1Polling
            | Self::SkewedWrites
            | Self::LargeWrites
            | Self::CachedReads => run_dense_load(&mut driver, barrier, self)?,
        };
        driver.store.request_checkpoint();
        driver.run_until_idle();
        Ok((driver, measurement))
    }
}
