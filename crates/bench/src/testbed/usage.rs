//! The CPU time and memory of a local cluster's daemons.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use serde::Serialize;
use voldrain_cluster::DaemonKind;

use super::Testbed;
use crate::machine::{ProcessUsage, read_process_usage};

/// Memory is resident and excludes the page cache.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct DaemonUsage {
    /// All nodes together.
    pub node_cores: f64,
    pub max_node_memory_bytes: u64,
    /// All controllers together.
    pub controller_cores: f64,
    pub max_controller_memory_bytes: u64,
}

impl std::fmt::Display for DaemonUsage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "nodes {:.2} cores in all and up to {} each, controllers {:.3} cores and up to {} each",
            self.node_cores,
            ByteSize(self.max_node_memory_bytes),
            self.controller_cores,
            ByteSize(self.max_controller_memory_bytes)
        )
    }
}

pub struct UsageMeter {
    start_time: Instant,
    /// The kind, pid and initial CPU time of each running daemon.
    processes: Vec<(DaemonKind, u32, Duration)>,
}

impl Testbed {
    /// Returns `None` unless the cluster is local.
    pub fn start_usage_meter(&self) -> Option<UsageMeter> {
        let statuses = self.local.as_ref()?.get_status().ok()?.into_iter();
        let processes = statuses
            .filter_map(|status| Some((status.kind, status.pid?, read_process_usage(status.pid?)?.cpu_time)));
        Some(UsageMeter { start_time: Instant::now(), processes: processes.collect() })
    }
}

impl UsageMeter {
    /// Returns the average CPU use since the start, and the current memory use.
    pub fn read_usage(&self) -> DaemonUsage {
        let elapsed = self.start_time.elapsed();
        let mut usage = DaemonUsage::default();
        for &(kind, pid, initial_cpu_time) in &self.processes {
            let (cores, max_memory_bytes) = match kind {
                DaemonKind::Node => (&mut usage.node_cores, &mut usage.max_node_memory_bytes),
                DaemonKind::Controller => {
                    (&mut usage.controller_cores, &mut usage.max_controller_memory_bytes)
                }
                DaemonKind::Etcd => continue,
            };
            let ProcessUsage { cpu_time, anonymous_bytes } = read_process_usage(pid).unwrap_or_default();
            *cores += cpu_time.saturating_sub(initial_cpu_time).div_duration_f64(elapsed);
            *max_memory_bytes = anonymous_bytes.max(*max_memory_bytes);
        }
        usage
    }
}
