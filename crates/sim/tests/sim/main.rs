//! Simulator tests. They are one binary so that they link once.

mod backfill;
mod bad_sectors;
mod cold_starts;
mod congestion;
mod demotion;
mod disk_loss;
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
mod scenarios;
mod script;
mod silent_nodes;
mod silent_paths;
mod store_rollback;
mod unproven_advice;
mod wrong_disks;
