//! A deterministic simulation of a whole cluster.
//!
//! It runs the production replicator, disk store with its recovery, NVMe target, client and
//! reconciler on simulated clocks, disks and TCP. A seed fixes everything, so it replays a failure.

mod allowed_losses;
mod bandwidth;
mod catch_up_faults;
mod controller;
mod destroyed_blocks;
mod disks;
mod faults;
mod fills;
mod gray_faults;
mod healing;
mod host;
mod lag_monitor;
mod lifecycle;
mod monitor;
mod network;
mod node;
mod operator;
mod process;
mod recovery_commands;
mod replica_contents;
mod replica_moves;
mod restore_faults;
mod retirement;
mod scenario;
mod settings;
mod snapshots;
mod stalls;
mod store_rollback;
mod world;

pub use catch_up_faults::run_catch_up_faults;
pub use disks::additional::run_several_disks;
pub use fills::run_fill_faults;
pub use monitor::Coverage;
pub use network::Machine;
pub use operator::VolumeShape;
pub use recovery_commands::{run_recovery_commands, run_recovery_commands_after_fork};
pub use replica_moves::run_replica_moves;
pub use restore_faults::run_restore_faults;
pub use scenario::{run_cold_starts, run_disk_loss, run_patch_cycle, run_random_faults, run_store_rollbacks};
pub use settings::Settings;
pub use stalls::run_stalls;
pub use store_rollback::{RestoreKind, RollbackSafeguard};
pub use world::{Failure, World};

/// Prints the events that `RUST_LOG` selects, with their simulated times. Later calls do nothing.
pub fn init_logging() {
    let filter = tracing_subscriber::EnvFilter::builder()
        .with_default_directive(tracing::level_filters::LevelFilter::OFF.into());
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy());
    _ = subscriber.without_time().with_ansi(false).with_target(false).try_init();
}
