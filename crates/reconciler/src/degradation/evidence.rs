//! A node's verdict, and its description for operators.

use std::fmt;

use voldrain_api::DiskFault;
use voldrain_types::Timestamp;
use voldrain_types::control::DiskHealth;
use voldrain_types::health::{LATE_DISK_LATENCY, LATE_ROUND_TRIP_TIME};

use crate::state::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    HungDisk,
    SlowDisk { percent: u8 },
    LateReplies { percent: u8 },
    OutboundLoss { percent: u8 },
    InboundLoss { percent: u8 },
    FailedLinks { peer_count: usize },
}

impl Evidence {
    /// Whether it comes from a comparison with the fleet, and so counts against the cap.
    pub fn is_statistical(self) -> bool {
        !matches!(self, Self::HungDisk | Self::FailedLinks { .. })
    }
}

impl fmt::Display for Evidence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::HungDisk => write!(formatter, "its disk hangs"),
            Self::SlowDisk { percent } => write!(
                formatter,
                "requests were over {LATE_DISK_LATENCY:?} late on its disk for {percent}% of the time"
            ),
            Self::LateReplies { percent } => write!(
                formatter,
                "{percent}% of the round trips to it took over {LATE_ROUND_TRIP_TIME:?} (CPU or network)"
            ),
            Self::OutboundLoss { percent } => {
                write!(formatter, "{percent}% of the packets from it were lost")
            }
            Self::InboundLoss { percent } => write!(formatter, "{percent}% of the packets to it were lost"),
            Self::FailedLinks { peer_count } => {
                write!(formatter, "its replication links fail with {peer_count} nodes")
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Its replicas are stale wherever `min_copies` allows.
    Excluded { until: Timestamp },
    /// Its replicas catch up and get every write, but no host waits for them.
    Probing { passes_at: Timestamp },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Degradation {
    pub evidence: Evidence,
    pub since: Timestamp,
    pub stage: Stage,
    /// Its replicas are rebuilt elsewhere, in either stage.
    pub is_rebuild_due: bool,
}

impl Node {
    pub fn is_degraded(&self) -> bool {
        self.degradation.is_some()
    }

    /// Whether volumes stop waiting for its replicas. Targets that still reach a node with failed links keep theirs.
    pub fn is_excluded(&self) -> bool {
        self.degradation
            .is_some_and(|degradation| !matches!(degradation.evidence, Evidence::FailedLinks { .. }))
    }

    pub fn is_probing(&self) -> bool {
        self.degradation.is_some_and(|degradation| matches!(degradation.stage, Stage::Probing { .. }))
    }

    /// An offline node's last report is outdated.
    pub fn get_disk_fault(&self) -> Option<DiskFault> {
        match self.observed.statistics.disk_health {
            _ if self.is_offline() => None,
            DiskHealth::Working => None,
            DiskHealth::Hung => Some(DiskFault::Hung),
            DiskHealth::Failed => Some(DiskFault::Failed),
        }
    }

    /// Returns a sentence with the name and the evidence of a node that is degraded or has a faulty disk.
    pub fn get_fault_description(&self) -> Option<String> {
        let name = &self.record.name;
        let effect =
            if self.is_rebuild_due() { "its replicas are rebuilt elsewhere" } else { "it gets no new work" };
        Some(match self.get_disk_fault() {
            Some(DiskFault::Failed) => format!(
                "the disk of node {name} has failed, so {effect}: repair the disk and restart the node"
            ),
            Some(DiskFault::Hung) => format!("the disk of node {name} hangs, so {effect}"),
            None => format!("node {name} is degraded, so {effect}: {}", self.degradation?.evidence),
        })
    }
}
