//! Tests of `DiskStore` through its public interface.

mod behaviour;
mod bypass;
mod corruption;
mod model;
mod support;
mod threads;
