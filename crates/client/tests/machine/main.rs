//! The host state machine against the production target, on a simulated network and clock.

mod discovery;
mod failover;
mod network;
mod random_faults;
mod switchover;
mod transfers;
