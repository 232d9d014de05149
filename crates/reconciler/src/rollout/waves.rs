//! Groups the nodes of a rollout into waves whose nodes share few volumes, so that few volumes
//! need a delta replica. With replicas spread over failure domains, a wave is part of one domain.

use rustc_hash::FxHashMap;
use voldrain_types::NodeId;

use crate::state::ClusterState;

/// Waves whose shares of targets differ by less than one step keep the order of their names.
const TARGET_SHARE_STEPS: u64 = 50;

pub fn choose_waves(cluster: &ClusterState, mut nodes: Vec<NodeId>, wave_size: usize) -> Vec<Vec<NodeId>> {
    let get_domain = |id: &NodeId| cluster.nodes[id].record.failure_domain.as_str();
    // Numbers in names of equal length sort numerically.
    nodes.sort_by_key(|id| (get_domain(id), cluster.get_node_name(*id).len(), cluster.get_node_name(*id)));
    let mut waves = Vec::new();
    while let Some(domain) = nodes.first().map(get_domain) {
        let mut wave: Vec<NodeId> = Vec::new();
        // The number of volumes that each node shares with the wave.
        let mut shared_counts: FxHashMap<NodeId, usize> = FxHashMap::default();
        let mut needs_no_delta = true;
        while wave.len() < wave_size {
            let costs = nodes
                .iter()
                .map(|id| (shared_counts.get(id).copied().unwrap_or(0), get_domain(id) != domain));
            let Some((index, (shared_count, is_other_domain))) =
                costs.enumerate().min_by_key(|&(_, cost)| cost)
            else {
                break;
            };
            // A wave of at least half the size that completes a domain is not padded with deltas.
            let completes_domain = is_other_domain
                && wave.len() >= wave_size.div_ceil(2).max(2)
                && wave.iter().all(|id| get_domain(id) == domain)
                && nodes.iter().all(|id| get_domain(id) != domain);
            if needs_no_delta && shared_count > 0 && completes_domain {
                break;
            }
            needs_no_delta &= shared_count == 0;
            let id = nodes.remove(index);
            for volume in &cluster.nodes[&id].index.volumes {
                for member in &cluster.volumes[volume].get_record().members {
                    *shared_counts.entry(member.node).or_default() += 1;
                }
            }
            wave.push(id);
        }
        waves.push(wave);
    }
    // A target moves twice if none of its other replicas is patched before it. Starting with
    // the nodes that have the fewest targets for their replicas makes that rarer.
    waves.sort_by_cached_key(|wave| {
        let nodes = || wave.iter().map(|id| &cluster.nodes[id]);
        let replica_count: u64 = nodes().map(|node| node.index.volumes.len() as u64).sum();
        nodes().map(|node| TARGET_SHARE_STEPS * node.index.target_count).sum::<u64>() / replica_count.max(1)
    });
    waves
}
