//! Target and replica state machines. They own no socket, file, clock or random source.
//!
//! One [`Replicator`] runs the targets and replicas of one shard. `docs/protocol.md` states the
//! invariants (I1 to I11) that the comments in this crate refer to.

mod block_limit;
mod block_source;
mod catch_up;
mod config;
mod context;
mod conversion;
mod copy_scheduler;
mod copy_window;
mod disk_monitor;
mod flow;
mod health_meter;
mod history_check;
mod late_sources;
mod lease;
mod link_silence;
mod links;
mod masking;
pub mod message;
mod output;
mod promotion_delay;
mod replica;
mod replicator;
mod round_trips;
mod snapshot_reader;
mod snapshot_repair;
mod snapshot_view;
mod target;
mod verify;
mod volume;
mod wait_log;
mod wire;

pub use config::{ReplicationConfig, Safeguard};
pub use flow::NodeEgress;
pub use link_silence::LinkSilence;
pub use message::{Reply, Request};
pub use output::{ConnectionId, LinkClass, LinkKey, Output, ReplicationStatistics};
pub use replicator::{ExplainedWait, FinishedRequest, Replicator};
pub use wire::{CodecError, MAX_FRAME_BYTES, MIN_PROTOCOL_VERSION, PROTOCOL_VERSION, WireMessage};
