//! What is known about the links between nodes, and about the paths from hosts to nodes.

use std::collections::BTreeMap;
use std::fmt;

use voldrain_types::{HostId, NodeId, Timestamp};

use super::{ClusterState, Volume};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkEvidence {
    Cut,
    Loss { percent: u8 },
}

impl fmt::Display for LinkEvidence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Cut => write!(formatter, "it delivered nothing"),
            Self::Loss { percent } => write!(formatter, "{percent}% of its packets were lost"),
        }
    }
}

/// The evidence and the expiry time, by the ends of each link in ascending order.
#[derive(Default)]
pub(crate) struct DegradedLinks(pub BTreeMap<[NodeId; 2], (LinkEvidence, Timestamp)>);

pub fn sort_ends([first, second]: [NodeId; 2]) -> [NodeId; 2] {
    [first.min(second), first.max(second)]
}

impl DegradedLinks {
    /// Whether a target of `volume` on `node` would use a degraded link.
    pub fn affects_target(&self, volume: &Volume, node: NodeId) -> bool {
        !self.0.is_empty()
            && volume
                .get_record()
                .members
                .iter()
                .any(|member| self.0.contains_key(&sort_ends([node, member.node])))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReportState {
    Active,
    /// The host has since connected to that node or used it for a report. The node may be its only path.
    Withdrawn,
    /// The report cannot be withdrawn again, so that the bound on moves holds.
    Repeated,
}

/// A host's report that a node does not answer it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SilenceReport {
    pub expires_at: Timestamp,
    pub state: ReportState,
}

pub fn find_silence_report(cluster: &ClusterState, host: HostId, node: NodeId) -> Option<ReportState> {
    let report = cluster.nodes[&node].observed.silence_reports.get(&host)?;
    (cluster.now < report.expires_at).then_some(report.state)
}

/// `node` has heard from `host`. Returns whether that ends a report.
pub fn withdraw_silence_report(cluster: &mut ClusterState, host: HostId, node: NodeId) -> bool {
    let is_active = find_silence_report(cluster, host, node) == Some(ReportState::Active);
    if is_active {
        let reports = &mut cluster.observe_node(node).silence_reports;
        reports.entry(host).and_modify(|report| report.state = ReportState::Withdrawn);
    }
    is_active
}
