//! Scenarios for the controller core, on a model of the nodes and the store.

mod access;
mod commands;
mod deletions;
mod disks;
mod drain;
mod failover_cost;
mod failures;
mod fuzzed_records;
mod hosts;
mod hung_disks;
mod model;
mod older_releases;
mod operator;
mod planning;
mod random_commands;
mod random_faults;
mod random_rollouts;
mod replica_moves;
mod retirement;
mod rollout;
mod rollout_evidence;
mod rollout_gate;
mod rollout_waves;
mod saved_records;
mod store_rollback;
mod unconfirmed_volumes;
