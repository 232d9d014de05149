//! NVMe controller IDs.
//!
//! Linux rejects a new controller whose ID another controller of the subsystem has, even one that is reconnecting.
//! That is the controller of this node's former address, or of a node whose identifier has the same remainder. So each
//! node has a few IDs, and gives a host the next one after the host has rejected an association.

use voldrain_types::NodeId;

pub const MAX_CONTROLLER_ID: u32 = 0xFFEF;
const IDS_PER_NODE: u32 = 4;

/// Returns the node's port ID in the discovery log, which is also its first controller ID.
pub(super) fn get_port_id(node: NodeId) -> u16 {
    (node.0 % MAX_CONTROLLER_ID + 1) as u16
}

pub(super) fn get_controller_id(port_id: u16, rejection_count: u32) -> u16 {
    let offset = rejection_count % IDS_PER_NODE * (MAX_CONTROLLER_ID / IDS_PER_NODE);
    ((u32::from(port_id) + MAX_CONTROLLER_ID - 1 + offset) % MAX_CONTROLLER_ID + 1) as u16
}

/// Whether `controller_id` is one of the IDs of the node that has `port_id` in the discovery log.
pub fn is_controller_of_port(controller_id: u16, port_id: u16) -> bool {
    (0..IDS_PER_NODE).any(|index| get_controller_id(port_id, index) == controller_id)
}
