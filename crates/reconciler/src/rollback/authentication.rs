//! Reduces a node's inventory to what a leader has written, so that one compromised node can forge no record.
//!
//! A lost history may have had another key, as after a rebuild, or a leader that wrote no tags. Its records must not be
//! ignored. So a node with such records counts as absent, until an operator accepts it, or a second one
//! makes the recovery trust all nodes.

use std::borrow::Cow;
use std::collections::BTreeSet;

use voldrain_types::Feature;
use voldrain_types::control::Inventory;

use super::adoption::is_from_lost_history;
use crate::DeletedId;
use crate::state::ClusterState;

#[derive(Default)]
pub(crate) struct InventoryAuthenticator {
    /// The nodes that have reported records of a lost history without valid tags.
    unauthenticated_nodes: BTreeSet<String>,
    /// Former `unauthenticated_nodes` for which an operator has vouched.
    accepted_nodes: BTreeSet<String>,
}

/// Whether the nodes may lack tags, or no node has another one's records.
pub(super) fn are_tags_optional(cluster: &ClusterState) -> bool {
    let recovery = cluster.record.history.recovery;
    cluster.record.common_feature_level < Feature::RecordTags.get_level()
        || cluster.nodes.len() <= 1
        || recovery.is_some_and(|recovery| recovery.has_unreported_nodes && recovery.trusts_nodes)
}

fn describe_refusal(name: &str) -> String {
    format!(
        "node {name} reports records that no leader of this control store has written, so it is refused. If the store was \
         rebuilt or led by release 0.4.0 since its backup, start a second node that has those records, or run `voldrain \
         recover store --accept-rollback`. Otherwise the node may be compromised: replace it"
    )
}

impl InventoryAuthenticator {
    pub fn describe_refused_node(&self) -> Option<String> {
        self.unauthenticated_nodes.first().map(|name| describe_refusal(name))
    }

    /// Adopts the records of the refused nodes when they connect again. Returns whether there was one.
    pub fn accept_refused_nodes(&mut self) -> bool {
        let has_refused_nodes = !self.unauthenticated_nodes.is_empty();
        self.accepted_nodes.append(&mut self.unauthenticated_nodes);
        has_refused_nodes
    }

    /// Ends the refusal or the acceptance of each node that has joined, as it does with a new disk or a snapshot.
    pub fn forget_joined_nodes(&mut self, cluster: &ClusterState) {
        for names in [&mut self.unauthenticated_nodes, &mut self.accepted_nodes] {
            names.retain(|name| {
                let node = cluster.index.node_names.get(name).map(|id| &cluster.nodes[id]);
                !node.is_some_and(|node| {
                    node.has_reported() && node.observed.connection.get_stream().is_some()
                })
            });
        }
    }

    /// Returns the part of the inventory of the node `name` that may be adopted, or why that node is refused.
    pub fn authenticate_inventory<'a>(
        &mut self,
        cluster: &mut ClusterState,
        name: &str,
        inventory: &'a Inventory,
    ) -> Result<Cow<'a, Inventory>, String> {
        if are_tags_optional(cluster) || self.accepted_nodes.contains(name) {
            return Ok(Cow::Borrowed(inventory));
        }
        let authentic = filter_inventory(cluster, name, inventory);
        let invalid_count = inventory.records.len() - authentic.records.len();
        // The caller refuses a deleted node with a better reason.
        let is_deleted = cluster.has_tombstone(DeletedId::Node(inventory.node));
        if invalid_count == 0 || is_deleted || !is_from_lost_history(cluster, inventory.revision) {
            return Ok(Cow::Owned(authentic));
        }
        let message = describe_refusal(name);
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
