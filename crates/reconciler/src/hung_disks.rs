//! Reacts to disks that their nodes report as hung.
//!
//! Such a node gets no new work from its first report on. Its targets leave after a moment, and its replicas are
//! rebuilt after `rebuild_after`. Many disks that hang together have a common cause, which failovers and rebuilds
//! would make worse, so both have a cap for the fleet.

use std::time::Duration;

use voldrain_api::DiskFault;
use voldrain_types::control::DiskHealth;

use crate::state::{ClusterState, DiskHang, HangStage, Node};

/// Lets the heartbeats of all nodes arrive before any of them is judged.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// One hung disk in this many nodes is rebuilt at a time, and at least one.
const NODES_PER_REBUILD: usize = 100;

pub fn check_hung_disks(cluster: &mut ClusterState) {
    let mut hangs =
        Vec::from_iter(cluster.nodes.values().filter_map(|node| Some((node.disk_hang?, node.record.id))));
    if hangs.len() > (cluster.nodes.len() / 3).max(1) {
        return;
    }
    hangs.sort_by_key(|(hang, id)| (hang.since, *id));
    let is_rebuilding =
        |node: &&Node| node.has_hang_stage(HangStage::Abandoned) && !node.index.volumes.is_empty();
    let rebuild_count = cluster.nodes.values().filter(is_rebuilding).count();
    let mut free_slot_count = cluster.nodes.len().div_ceil(NODES_PER_REBUILD).saturating_sub(rebuild_count);
    for (hang, id) in hangs {
        let (duration, rebuild_after) = (cluster.now - hang.since, cluster.config.rebuild_after);
        let stage = match hang.stage {
            HangStage::Reported if duration >= CONFIRMATION_DELAY => HangStage::Confirmed,
            HangStage::Confirmed if duration >= rebuild_after && free_slot_count > 0 => {
                free_slot_count -= 1;
                let message = format!("its disk has hung for {rebuild_after:?}: rebuilding its replicas");
                cluster.log_node_event("node-lost", id, message);
                HangStage::Abandoned
            }
            _ => continue,
        };
        cluster.set_disk_hang(id, Some(DiskHang { stage, ..hang }));
    }
}

/// An offline node's last report is outdated.
pub fn get_disk_fault(node: &Node) -> Option<DiskFault> {
    match node.observed.statistics.disk_health {
        _ if node.is_offline() => None,
        DiskHealth::Working => None,
        DiskHealth::Hung => Some(DiskFault::Hung),
        DiskHealth::Failed => Some(DiskFault::Failed),
    }
}

/// Returns the warning about a node whose disk hangs or has failed.
pub fn describe_disk_fault(node: &Node) -> Option<String> {
    let condition = match get_disk_fault(node)? {
        DiskFault::Failed => "has failed, so it gets no new work: repair the disk and restart the node",
        DiskFault::Hung if node.has_hang_stage(HangStage::Abandoned) => {
            "hangs, so its replicas are rebuilt elsewhere"
        }
        DiskFault::Hung => "hangs, so it gets no new work",
    };
    Some(format!("the disk of node {} {condition}", node.record.name))
}
