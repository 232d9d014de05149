//! Durable storage of a node's replicas.

mod state;
mod store;

pub use state::*;
pub use store::*;
