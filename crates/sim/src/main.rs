//! Runs ranges of seeds in parallel, or replays one with `RUST_LOG=debug`.

use std::cell::Cell;
use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use voldrain_sim::{
    Coverage, Settings, init_logging, run_catch_up_faults, run_disk_loss, run_fill_faults, run_patch_cycle,
    run_random_faults, run_recovery_commands, run_replica_moves, run_restore_faults, run_several_disks,
    run_stalls, run_store_rollbacks,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_PRINTED_FAILURES: usize = 40;

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Simulates clusters under random faults and checks every promise and invariant.
#[derive(Parser)]
#[command(group = clap::ArgGroup::new("scenario"))]
struct Arguments {
    /// The lowest seed to run.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Run patch cycles without faults instead, and check the pauses.
    #[arg(long, group = "scenario")]
    patch_cycle: bool,
    /// Lose one disk for good amid the faults, and require every volume to heal without loss.
    #[arg(long, group = "scenario")]
    disk_loss: bool,
    /// Restore the control store from a backup in every phase, not in a quarter of them.
    #[arg(long, group = "scenario")]
    store_rollbacks: bool,
    /// In place of a restore that is detected, delete the store and rebuild it from the nodes.
    #[arg(long)]
    rebuilds: bool,
    /// Whether the volumes allow demotion. By default they do in four seeds of five.
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    demotion: Option<bool>,
    /// Also create and delete snapshots, and check them on every replica.
    #[arg(long)]
    snapshots: bool,
    /// Swap disks and issue recovery commands at random. Odd seeds accept the loss of data.
    #[arg(long, group = "scenario")]
    recovery_commands: bool,
    /// Move replicas and change replica counts amid the faults.
    #[arg(long, group = "scenario")]
    replica_moves: bool,
    /// Give each node several shards and disks, and fail, swap, evacuate and replace disks amid the faults.
    #[arg(long, group = "scenario")]
    several_disks: bool,
    /// Delay, restart and corrupt a replica while it catches up. Odd seeds roll back its sources instead.
    #[arg(long, group = "scenario")]
    catch_up_faults: bool,
    /// Apply faults while a volume serves during its restore. Odd seeds also lose a disk.
    #[arg(long, group = "scenario")]
    restore_faults: bool,
    /// Inject the faults while volumes are cloned and reverted.
    #[arg(long)]
    fill_faults: bool,
    /// Stall nodes, disks and links briefly, and crash nodes and leaders while a member is demoted.
    #[arg(long, group = "scenario")]
    stalls: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    init_logging();
    print_seed_on_panic();
    let run = match arguments {
        Arguments { patch_cycle: true, .. } => run_patch_cycle,
        Arguments { store_rollbacks: true, .. } => run_store_rollbacks,
        Arguments { disk_loss: true, .. } => run_disk_loss,
        Arguments { recovery_commands: true, .. } => run_recovery_commands,
        Arguments { replica_moves: true, .. } => {
            |settings| run_replica_moves(settings).map(|(coverage, _)| coverage)
        }
        Arguments { several_disks: true, .. } => run_several_disks,
        Arguments { catch_up_faults: true, .. } => run_catch_up_faults,
        Arguments { fill_faults: true, .. } => run_fill_faults,
        Arguments { restore_faults: true, .. } => run_restore_faults,
        Arguments { stalls: true, .. } => run_stalls,
        _ => run_random_faults,
    };
    let run_seed = |index| {
        let seed = arguments.first_seed.wrapping_add(index);
        CURRENT_SEED.set(Some(seed));
        let settings = Settings::from_seed(seed);
        run(Settings {
            rebuilds_store: arguments.rebuilds,
            allows_demotion: arguments.demotion.unwrap_or(settings.allows_demotion),
            snapshot_interval: arguments.snapshots.then_some(std::time::Duration::from_millis(300)),
            ..settings
        })
    };
    let results: Vec<_> = (0..arguments.seed_count).into_par_iter().map(run_seed).collect();
    let mut coverage = Coverage::default();
    results.iter().flatten().for_each(|covered| coverage += *covered);
    let mut failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    failures.sort_by_key(|failure| !failure.is_safety_violation);
    failures.iter().take(MAX_PRINTED_FAILURES).for_each(|failure| println!("{failure}"));
    println!("{coverage:?}\n{} passed, {} failed", results.len() - failures.len(), failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// A panic aborts a release build, so it cannot be returned as a failure of its seed.
fn print_seed_on_panic() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if let Some(seed) = CURRENT_SEED.get() {
            eprintln!("seed {seed} panicked");
        }
        default_hook(panic);
    }));
}
