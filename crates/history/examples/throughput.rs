//! Measures what verification costs a load generator: `cargo run --release --example throughput`.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Instant;

use rand::prelude::*;
use voldrain_history::*;

const REQUEST_COUNT: u64 = 5_000_000;
const VOLUME_COUNT: u64 = 1000;
const VOLUME_BLOCKS: u64 = 4096;
const DEPTH: usize = 64;

fn measure_request(name: &str, mut run_request: impl FnMut(u64)) {
    let start_time = Instant::now();
    (1..=REQUEST_COUNT).for_each(&mut run_request);
    println!("{name}: {} ns a request", start_time.elapsed().as_nanos() / u128::from(REQUEST_COUNT));
}

fn main() {
    let mut data = vec![0; 4096];
    measure_request("fill 4 KiB", |id| fill_blocks(black_box(&mut data), 4096, 1, 1, id));
    measure_request("observe 4 KiB", |_| drop(black_box(observe_blocks(black_box(&data), 4096, 1, 1))));

    let (mut checker, mut random) = (Checker::default(), SmallRng::seed_from_u64(1));
    let mut values = vec![Observation::Zeros; (VOLUME_COUNT * VOLUME_BLOCKS) as usize];
    let mut in_flight = VecDeque::new();
    measure_request("check, 70% reads", |id| {
        let operation = if random.random_bool(0.7) { Operation::Read } else { Operation::Write };
        let (volume, first_block) =
            (random.random_range(0..VOLUME_COUNT), random.random_range(0..VOLUME_BLOCKS));
        let request = Request { volume, id, operation, first_block, block_count: 1 };
        checker.begin_request(request);
        in_flight.push_back(request);
        if in_flight.len() > DEPTH
            && let Some(Request { volume, id, operation, first_block, .. }) = in_flight.pop_front()
        {
            let value = &mut values[(volume * VOLUME_BLOCKS + first_block) as usize];
            if operation.is_read() {
                checker.complete_read(volume, id, &[*value]);
            } else {
                *value = Observation::Write(id);
                checker.complete_write(volume, id, WriteOutcome::Acknowledged);
            }
        }
    });
    assert_eq!(checker.get_summary().violation_count, 0);
}
