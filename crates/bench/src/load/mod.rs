//! The verifying load generator.
//!
//! A worker is one thread that owns some hosts, their volumes and a checker. It runs inside this
//! process, in a child process or on another machine, and a [`Load`] drives any mix of them. A run is
//! a sequence of phases that the coordinator announces, so no measurement compares two clocks.

mod background;
mod bulk;
mod coordinator;
mod generator;
mod link;
mod meter;
mod moderation;
mod protocol;
mod worker;
mod working_set;
mod workload;

pub use background::{LoadOptions, VerifiedLoad};
pub(crate) use coordinator::{Load, LoadPlan, list_endpoints};
pub(crate) use link::{WorkerLink, WorkerOptions};
pub(crate) use meter::{
    LatencyHistogram, PhaseResult, Quantiles, SlowRequest, TIMELINE_INTERVAL, TimelineBucket,
};
pub(crate) use protocol::{
    LOCAL_MACHINE_NAME, PROBE_INTERVAL, PhasePlan, Progress, Request, Response, VolumePhasePlan,
};
pub(crate) use worker::{WorkerArgs, run_worker};
pub(crate) use working_set::{MissedWriteOptions, WorkingSet, WorkingSetOptions};
pub(crate) use workload::{Mix, Pacing, Pattern, Workload, create_skewed_workloads};
