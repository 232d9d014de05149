//! Scenarios for the target state machine.

mod access;
mod buffers;
mod fixture;
mod io;
mod notices;
mod random_input;
mod scans;
mod shards;
mod sizes;
mod unauthenticated;
mod write_fencing;
