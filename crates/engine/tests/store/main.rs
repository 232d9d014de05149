//! Tests of the store on the crash model of a disk.

mod behaviour;
mod bypass;
mod corruption;
mod model;
mod scheduling;
mod simulation;
mod space;
mod support;
