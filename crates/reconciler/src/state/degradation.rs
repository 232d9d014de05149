//! A node's verdict, and its description for operators.

use std::fmt;

use voldrain_api::DiskFault;
use voldrain_types::control::DiskHealth;
use voldrain_types::health::{LATE_DISK_LATENCY, PeerDegradation};
use voldrain_types::{DiskKey, Timestamp};

use super::{Node, describe_disk};

const SEVERE_DISK_PERCENT: u8 = 70;
/// Neither the cap nor a catch-up may keep a node with such a backlog in service.
pub(crate) const CRITICAL_BACKLOG_MS: u32 = 1000;
const SEVERE_LOSS_PERCENT: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    HungDisk,
    SlowDisk { percent: u8, disk: DiskKey, backlog_ms: Option<u32> },
    DiskLatency { mean_ms: u32, disk: DiskKey },
    OutboundLoss { percent: u8 },
    InboundLoss { percent: u8 },
    FailedLinks { peer_count: usize },
}

impl Evidence {
    /// Whether requests pile up, so that a verdict cannot wait for long confirmation.
    pub fn is_severe(self) -> bool {
        match self {
            Self::HungDisk | Self::FailedLinks { .. } => true,
            Self::SlowDisk { percent, backlog_ms, .. } => {
                percent >= SEVERE_DISK_PERCENT || backlog_ms.is_some()
            }
            Self::DiskLatency { .. } => false,
            Self::OutboundLoss { percent } | Self::InboundLoss { percent } => percent >= SEVERE_LOSS_PERCENT,
        }
    }

    /// Whether requests would soon wait for longer than the promised 5 s.
    pub fn is_critical(self) -> bool {
        matches!(self, Self::SlowDisk { backlog_ms, .. }
            if backlog_ms >= Some(CRITICAL_BACKLOG_MS))
    }

    pub fn is_loss(self) -> bool {
        matches!(self, Self::OutboundLoss { .. } | Self::InboundLoss { .. })
    }

    pub fn get_slow_disk(self) -> Option<DiskKey> {
        if let Self::SlowDisk { disk, .. } | Self::DiskLatency { disk, .. } = self {
            Some(disk)
        } else {
            None
        }
    }

    /// Whether it comes from a comparison with the fleet, and so counts against the cap.
    pub fn is_statistical(self) -> bool {
        !matches!(self, Self::HungDisk | Self::FailedLinks { .. })
    }
}

impl fmt::Display for Evidence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::HungDisk => write!(formatter, "its disk hangs"),
            Self::SlowDisk { percent, backlog_ms, .. } => {
                write!(
                    formatter,
                    "requests were over {LATE_DISK_LATENCY:?} late on its disk for {percent}% of the time"
                )?;
                backlog_ms.map_or(Ok(()), |age_ms| write!(formatter, ", with a backlog of {age_ms} ms"))
            }
            Self::DiskLatency { mean_ms, .. } => {
                write!(formatter, "its disk takes {mean_ms} ms under a light load")
            }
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

/// Evidence that has led to no verdict. It holds a rollout that has restarted the node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Symptom {
    pub evidence: Evidence,
    pub is_confirmed: bool,
    pub since: Timestamp,
    pub until: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The node's replicas are stale wherever `min_copies` allows.
    Excluded { until: Timestamp },
    /// The node's replicas catch up and get every write, but no host waits for them.
    Probing { passes_at: Timestamp },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Degradation {
    pub evidence: Evidence,
    pub since: Timestamp,
    pub stage: Stage,
    /// The node's replicas are rebuilt elsewhere, in either stage.
    pub is_rebuild_due: bool,
    /// The additional disk to which the verdict is limited. A node cannot work without its data directory.
    pub single_disk: Option<DiskKey>,
    /// Until then its targets switch over. Without it they fail over.
    pub switchover_deadline: Option<Timestamp>,
    /// The requests a second from each shard that a slow disk must serve in its probe.
    pub probe_iops: u32,
}

impl Degradation {
    pub fn build_peer_view(self) -> PeerDegradation {
        let slow_disk = self.evidence.get_slow_disk();
        let is_probing = matches!(self.stage, Stage::Probing { .. });
        PeerDegradation {
            is_limited_to_disk: self.single_disk.is_some(),
            disk: slow_disk.unwrap_or_default(),
            probe_iops: if is_probing && slow_disk.is_some() { self.probe_iops } else { 0 },
        }
    }
}

impl Node {
    /// Whether a verdict covers the whole node.
    pub fn is_degraded(&self) -> bool {
        self.degradation.is_some_and(|degradation| degradation.single_disk.is_none())
    }

    /// Returns the verdict that covers `disk`, alone or with its node.
    pub fn get_disk_degradation(&self, disk: DiskKey) -> Option<Degradation> {
        self.degradation.filter(|degradation| degradation.single_disk.is_none_or(|single| single == disk))
    }

    /// Whether volumes stop waiting for its replicas on `disk`. Targets that still reach a node with failed links keep theirs.
    pub fn is_excluded(&self, disk: DiskKey) -> bool {
        self.get_disk_degradation(disk)
            .is_some_and(|degradation| !matches!(degradation.evidence, Evidence::FailedLinks { .. }))
    }

    pub fn is_probing(&self) -> bool {
        self.degradation.is_some_and(|degradation| matches!(degradation.stage, Stage::Probing { .. }))
    }

    /// Whether `disk` alone is degraded, and can be probed now.
    pub fn is_disk_probed(&self, disk: DiskKey) -> bool {
        self.is_probing()
            && self.degradation.is_some_and(|degradation| degradation.single_disk == Some(disk))
            && self.get_disk_health(disk) == Some(DiskHealth::Working)
            && !self.record.disks.is_disk_lost(disk)
    }

    /// Returns the data directory's fault if no other disk works. An offline node's last report is outdated.
    pub fn get_disk_fault(&self) -> Option<DiskFault> {
        match self.observed.statistics.disk_health {
            _ if self.is_offline() || self.has_working_disk() => None,
            DiskHealth::Working => None,
            DiskHealth::Hung => Some(DiskFault::Hung),
            DiskHealth::Failed => Some(DiskFault::Failed),
        }
    }

    /// Returns a sentence with the name and the evidence of a node that is degraded or has a faulty disk.
    pub fn get_fault_description(&self) -> Option<String> {
        let name = &self.record.name;
        let is_rebuilt =
            self.is_rebuild_due() || self.degradation.is_some_and(|verdict| verdict.is_rebuild_due);
        let effect = if is_rebuilt { "its replicas are rebuilt elsewhere" } else { "it gets no new work" };
        Some(match self.get_disk_fault() {
            Some(DiskFault::Failed) => format!(
                "the disk of node {name} has failed, so {effect}: repair the disk and restart the node"
            ),
            Some(DiskFault::Hung) => format!("the disk of node {name} hangs, so {effect}"),
            None if self.degradation.is_none() => {
                let evidence = self.observed.symptom.filter(|symptom| symptom.is_confirmed)?.evidence;
                format!(
                    "node {name} stays in service, although {evidence}: the cap on degraded nodes is reached, or no volume waits for it"
                )
            }
            None => {
                let Degradation { single_disk, evidence, .. } = self.degradation?;
                let subject = single_disk.map_or(format!("node {name}"), |disk| describe_disk(self, disk));
                format!("{subject} is degraded, so {effect}: {evidence}")
            }
        })
    }
}
