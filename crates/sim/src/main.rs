//! Runs ranges of seeds in parallel, or replays one with `RUST_LOG=debug`.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use voldrain_sim::{Coverage, Settings, init_logging, run_patch_cycle, run_random_faults};

const MAX_PRINTED_FAILURES: usize = 40;

/// Simulates clusters under random faults and checks every promise and invariant.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Run patch cycles without faults instead, and check the pauses.
    #[arg(long)]
    patch_cycle: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    init_logging();
    let run = if arguments.patch_cycle { run_patch_cycle } else { run_random_faults };
    let seeds = arguments.first_seed..arguments.first_seed + arguments.seed_count;
    let results: Vec<_> = seeds.into_par_iter().map(|seed| run(Settings::from_seed(seed))).collect();
    let mut coverage = Coverage::default();
    results.iter().flatten().for_each(|covered| coverage += *covered);
    let mut failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    failures.sort_by_key(|failure| !failure.is_safety_violation);
    failures.iter().take(MAX_PRINTED_FAILURES).for_each(|failure| println!("{failure}"));
    println!("{coverage:?}\n{} passed, {} failed", results.len() - failures.len(), failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
