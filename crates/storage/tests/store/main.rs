//! Tests of `DiskStore` through its public interface.

mod behaviour;
mod corruption;
mod model;
mod support;
mod threads;
