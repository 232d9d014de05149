//! Simulator tests. They are one binary so that they link once.

mod accepted_disks;
mod backfill;
mod bad_sectors;
mod catch_up_time;
mod cold_starts;
mod congestion;
mod demotion;
mod disk_loss;
mod fills;
mod forks;
mod gray_failures;
mod histories;
mod host_clones;
mod images;
mod link_failures;
mod low_redundancy;
mod noisy_fleet;
mod overload;
mod random;
mod restores;
mod safeguards;
mod salvage;
mod saturated_node;
mod scenarios;
mod script;
mod shedding;
mod silent_nodes;
mod silent_paths;
mod snapshots;
mod store_rollback;
mod unproven_advice;
mod wave_time;
mod wrong_disks;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
