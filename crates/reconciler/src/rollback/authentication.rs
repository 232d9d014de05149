//! Reduces a node's inventory to what a leader has written, so that one compromised node can forge no record.
//!
//! A lost history may have had another key, as after a rebuild, or a leader that wrote no tags. Its records must not be
//! ignored. So a node with such records counts as absent, and a second one makes the recovery trust all nodes.

use std::borrow::Cow;
use std::collections::BTreeSet;

use voldrain_types::Feature;
use voldrain_types::control::Inventory;

use super::adoption::is_from_lost_history;
use crate::DeletedId;
use crate::state::ClusterState;

#[derive(Default)]
pub(super) struct InventoryAuthenticator {
    /// The nodes that have reported records of a lost history without valid tags.
    unauthenticated_nodes: BTreeSet<String>,
}

/// Whether the nodes may lack tags, or no node has another one's records.
pub(super) fn are_tags_optional(cluster: &ClusterState) -> bool {
    let recovery = cluster.record.history.recovery;
    cluster.record.common_feature_level < Feature::RecordTags.get_level()
        || cluster.nodes.len() <= 1
        || recovery.is_some_and(|recovery| recovery.has_unreported_nodes && recovery.trusts_nodes)
}

impl InventoryAuthenticator {
    /// Returns the part of the inventory of the node `name` that may be adopted, or why that node is refused.
    pub fn authenticate_inventory<'a>(
        &mut self,
        cluster: &mut ClusterState,
        name: &str,
        inventory: &'a Inventory,
    ) -> Result<Cow<'a, Inventory>, String> {
        if are_tags_optional(cluster) {
            return Ok(Cow::Borrowed(inventory));
        }
        let authentic = filter_inventory(cluster, name, inventory);
        let invalid_count = inventory.records.len() - authentic.records.len();
        // The caller refuses a deleted node with a better reason.
        let is_deleted = cluster.has_tombstone(DeletedId::Node(inventory.node));
        if invalid_count == 0 || is_deleted || !is_from_lost_history(cluster, inventory.revision) {
            return Ok(Cow::Owned(authentic));
        }
        let message = format!(
            "node {name} reports {invalid_count} records that no leader of this control store has written: it is \
             compromised, or the store was rebuilt or led by release 0.4.0 since the backup. Start a second node that \
             has those records, or rebuild the store"
        );
        if self.unauthenticated_nodes.insert(name.to_owned()) {
            let node = cluster.index.node_names.get(name).copied();
            cluster.log_event("records-refused", None, node, None, message.clone());
        }
        match &mut cluster.record.history.recovery {
            Some(recovery) if recovery.has_unreported_nodes && self.unauthenticated_nodes.len() > 1 => {
                recovery.trusts_nodes = true;
                self.unauthenticated_nodes.clear();
                cluster.writes.request_confirmation();
                Ok(Cow::Borrowed(inventory))
            }
            _ => Err(message),
        }
    }
}

/// Leaves out the volumes and the secrets' revisions, which the saved records repeat.
fn filter_inventory(cluster: &ClusterState, name: &str, inventory: &Inventory) -> Inventory {
    let tagger = &cluster.publisher.tagger;
    let mut authentic = Inventory { revision: inventory.revision, ..Inventory::new(inventory.node) };
    let records = inventory.records.iter().filter(|(_, saved)| tagger.is_record_authentic(saved));
    authentic.records.extend(records.map(|(key, saved)| (*key, saved.clone())));
    let peers = inventory.peers.values().filter(|peer| tagger.is_peer_authentic(peer));
    authentic.peers.extend(peers.map(|peer| (peer.id, peer.clone())));
    let hosts = inventory.hosts.values().filter(|entry| tagger.is_host_authentic(entry));
    authentic.hosts.extend(hosts.map(|entry| (entry.id, entry.clone())));
    // The adoption takes a deletion only from a member, so `node` must be the reporter's own identifier.
    if authentic.peers.get(&inventory.node).is_some_and(|peer| peer.name == name) {
        authentic.deleted_volumes.clone_from(&inventory.deleted_volumes);
    }
    authentic
}
