//! Tests of the store on the crash model of a disk.

mod behaviour;
mod bypass;
mod corruption;
mod model;
mod read_errors;
mod real_files;
mod scheduling;
mod simulation;
mod slow_disk;
mod space;
#[allow(dead_code, reason = "no test uses some of the helpers yet")]
mod support;
