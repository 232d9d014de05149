//! Shows a volume's lagging set.

use std::collections::BTreeMap;

use voldrain_api::{Lag, VolumeHealth};

use crate::Reconciler;
use crate::state::{ClusterState, Volume};

impl Reconciler {
    /// Returns the number of lagging replicas of each node that has any. A set of several members names no replica.
    pub fn count_lagging_replicas(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for volume in self.cluster.volumes.values() {
            if let Some(&[node]) = volume.get_quorum().lagging_nodes {
                *counts.entry(self.cluster.get_node_name(node).to_owned()).or_default() += 1;
            }
        }
        counts
    }
}

pub(super) fn build_lag(cluster: &ClusterState, volume: &Volume) -> Option<Lag> {
    let nodes = Vec::from_iter(
        volume.list_lagging_nodes().into_iter().map(|node| cluster.get_node_name(node).to_owned()),
    );
    let age = volume.observed.lag.as_ref().map(|lag| cluster.now.saturating_sub(lag.since));
    (!nodes.is_empty()).then(|| Lag { nodes, age_ms: age.map(|age| age.as_millis() as u64) })
}

/// Returns why an unavailable volume needs a second replica, as a suffix.
pub(super) fn describe_lag(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    if volume.health != VolumeHealth::Unavailable || cluster.is_unconfirmed(volume.get_record().id) {
        return None;
    }
    match volume.list_lagging_nodes()[..] {
        [] => None,
        [node] => Some(format!(
            "; the replica on {} lags, so it may lack the latest writes and cannot continue alone",
            cluster.get_node_name(node)
        )),
        _ => Some("; the leader does not know which replica may lag, so none can continue alone".to_owned()),
    }
}

/// Describes the wait of a retirement for a lagging member.
pub(super) fn describe_readmission(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    let names = cluster.join_node_names(volume.list_lagging_nodes().into_iter());
    (!names.is_empty()).then(|| format!("its target has yet to report that {names} holds the latest writes"))
}
