//! Lists the replicas that have neither a volume record nor a deletion order.

use std::ops::Bound;

use voldrain_api::{self as api, ApiError};
use voldrain_types::control::UnassignedReplica;

use crate::Reconciler;
use crate::state::ClusterState;
use crate::validation::find_node;

impl Reconciler {
    /// Returns the matching orphans by node name and replica. The caller applies `query.limit`.
    pub fn iter_orphans(
        &self,
        query: &api::OrphanQuery,
    ) -> Result<impl Iterator<Item = api::Orphan> + use<'_>, ApiError> {
        let cluster = &self.cluster;
        let only_node = query.node.as_deref().map(|name| find_node(cluster, name)).transpose()?;
        let after = query.after.as_deref().map(api::parse_orphan_name).transpose()?;
        let start = after.clone().map_or(Bound::Unbounded, |(name, _)| Bound::Included(name));
        let nodes = cluster.index.node_names.range((start, Bound::Unbounded));
        Ok(nodes
            .filter(move |(_, id)| only_node.is_none_or(|node| node == **id))
            .flat_map(|(name, id)| {
                cluster
                    .iter_node_orphans(&cluster.nodes[id])
                    .map(|orphan| build_orphan_view(cluster, name, orphan))
            })
            .filter(move |orphan| {
                after
                    .as_ref()
                    .is_none_or(|(node, replica)| (&orphan.node, orphan.replica_id) > (node, *replica))
            }))
    }
}

fn build_orphan_view(cluster: &ClusterState, node: &str, orphan: &UnassignedReplica) -> api::Orphan {
    api::Orphan {
        name: format!("{node}:{}", orphan.replica),
        node: node.to_owned(),
        replica_id: orphan.replica.0,
        volume_id: orphan.volume.0,
        volume: cluster.volumes.get(&orphan.volume).map(|volume| volume.get_record().name.clone()),
        is_delta: orphan.delta_start.is_some(),
        has_data: orphan.has_data,
    }
}

pub fn describe_orphans(cluster: &ClusterState) -> Option<String> {
    let counts = cluster.iter_nodes().map(|node| (node.record.id, cluster.iter_node_orphans(node).count()));
    let counts = Vec::from_iter(counts.filter(|(_, count)| *count > 0));
    let total_count: usize = counts.iter().map(|(_, count)| count).sum();
    (total_count > 0).then(|| {
        format!(
            "{total_count} orphan replicas that no volume record names are kept on {}; list them with \
             `voldrain get orphans`, and free their space with `voldrain delete orphan`",
            cluster.abbreviate_node_names(counts.iter().map(|(id, _)| *id))
        )
    })
}
