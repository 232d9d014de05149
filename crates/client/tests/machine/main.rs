//! The host state machine against the production target, on a simulated network and clock.

mod discovery;
mod failover;
mod fencing;
mod memory;
mod network;
mod random_faults;
mod setup;
mod switchover;
mod transfers;
