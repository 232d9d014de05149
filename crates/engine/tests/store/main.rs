//! Tests of the store on the crash model of a disk.

mod behaviour;
mod bypass;
mod corruption;
mod discards;
mod lost_blocks;
mod model;
mod read_errors;
mod real_files;
mod relocation;
mod scheduling;
mod simulation;
mod slow_disk;
mod snapshots;
mod space;
mod support;
mod unreadable_pages;
mod weak_checksums;
