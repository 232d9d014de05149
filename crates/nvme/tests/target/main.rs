//! Scenarios for the target state machine.

mod access;
mod buffers;
mod fixture;
mod io;
mod notices;
mod random_input;
mod shards;
mod unauthenticated;
mod write_fencing;
