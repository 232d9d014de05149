//! Spreads the targets again after drains, which would otherwise leave them on the nodes drained first.

use std::time::Duration;

use voldrain_api::Node;

use super::guard::DRAIN_LABEL_PREFIX;
use super::{Operator, repeat_pass};

const PASS_INTERVAL: Duration = Duration::from_secs(2);

fn is_drained(node: &Node) -> bool {
    node.drain_labels.iter().any(|label| label.starts_with(DRAIN_LABEL_PREFIX))
}

/// A replica takes a target only while it is in sync.
fn is_catching_up(node: &Node) -> bool {
    node.online && node.drain_labels.is_empty() && node.out_of_sync_replica_count > 0
}

/// Rebalances once each time that the last drain has ended and its node has caught up.
pub async fn rebalance_after_drains(operator: &Operator) {
    // A drain may have ended while the operator was down.
    let mut is_due = true;
    repeat_pass("rebalance the targets", PASS_INTERVAL, async || {
        let nodes = operator.voldrain.list_nodes(&Default::default()).await?;
        if nodes.iter().any(is_drained) {
            is_due = true;
        } else if is_due && !nodes.iter().any(is_catching_up) {
            operator.voldrain.rebalance(&Default::default()).await?;
            is_due = false;
        }
        Ok(())
    })
    .await;
}
