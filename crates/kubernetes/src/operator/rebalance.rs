//! Spreads the targets again after drains, which would otherwise leave them on the nodes drained first.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::Node;

use super::guard::DRAIN_LABEL_PREFIX;
use super::{Operator, repeat_pass};

const PASS_INTERVAL: Duration = Duration::from_secs(2);

fn is_drained(node: &Node) -> bool {
    node.drain_labels.iter().any(|label| label.starts_with(DRAIN_LABEL_PREFIX))
}

/// A replica takes a target only while it is in sync. Those that a node has shed may stay out of sync for long.
fn is_catching_up(node: &Node) -> bool {
    node.online
        && node.drain_labels.is_empty()
        && node.out_of_sync_replica_count > 0
        && node.shedding.is_none()
}

fn can_take_targets(node: &Node) -> bool {
    node.online && node.degradation.is_none() && node.shedding.is_none()
}

/// `pending_names` are the nodes that no rebalance could use since their drain. Kubernetes may uncordon a
/// machine long before its storage node has started.
fn is_rebalance_due(nodes: &[Node], pending_names: &BTreeSet<String>) -> bool {
    !nodes.iter().any(|node| is_drained(node) || is_catching_up(node))
        && nodes.iter().any(|node| pending_names.contains(&node.name) && can_take_targets(node))
}

/// Rebalances when the last drain has ended, and again for each drained node that returns later.
pub async fn rebalance_after_drains(operator: &Operator) {
    let mut pending_names = None;
    repeat_pass("rebalance the targets", PASS_INTERVAL, async || {
        let nodes = operator.voldrain.list_nodes(&Default::default()).await?;
        let get_name = |node: &Node| node.name.clone();
        // Any node's drain may have ended while the operator was down.
        let pending_names: &mut BTreeSet<String> =
            pending_names.get_or_insert_with(|| nodes.iter().map(get_name).collect());
        pending_names.extend(nodes.iter().filter(|node| is_drained(node)).map(get_name));
        if is_rebalance_due(&nodes, pending_names) {
            operator.voldrain.rebalance(&Default::default()).await?;
            pending_names
                .retain(|name| nodes.iter().any(|node| node.name == *name && !can_take_targets(node)));
        }
        Ok(())
    })
    .await;
}
