//! Groups the nodes of a rollout into waves. In order of priority, a wave has at most one machine of the control
//! plane, holds no volume wholly, and shares few volumes, so that few keep only one full replica. With replicas
//! spread over upgrade groups, a wave is part of one group.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use voldrain_types::NodeId;

use crate::state::{ClusterState, Volume};

/// Waves whose shares of targets differ by less than one step keep the order of their names.
const TARGET_SHARE_STEPS: u64 = 50;
/// Bounds the volumes that the search for swaps visits, because it runs on the reconciler's thread.
const MAX_SWAP_VISIT_COUNT: usize = 1_000_000;

pub struct WaveRules<'a> {
    pub wave_size: usize,
    pub has_canary: bool,
    /// Bounds the volumes that have several replicas in one wave.
    pub max_shared_count: Option<u64>,
    pub control_plane_nodes: &'a BTreeSet<NodeId>,
    /// The nodes of the control plane that get a wave of their own.
    pub isolated_nodes: BTreeSet<NodeId>,
}

pub fn iter_full_replica_nodes(volume: &Volume) -> impl Iterator<Item = NodeId> {
    volume.get_record().members.iter().filter(|member| member.is_full()).map(|member| member.node)
}

pub fn is_volume_inside(volume: &Volume, wave: &[NodeId]) -> bool {
    iter_full_replica_nodes(volume).all(|node| wave.contains(&node))
}

/// For each node, the nodes of the other full replicas of each of its volumes that has any. It is built in one pass,
/// because following every node's index would visit each volume several times, on the reconciler's thread.
type PeerSets = FxHashMap<NodeId, Vec<SmallVec<[NodeId; 4]>>>;

fn collect_peer_sets(cluster: &ClusterState, nodes: &[NodeId]) -> PeerSets {
    let mut peer_sets = PeerSets::from_iter(nodes.iter().map(|id| (*id, Vec::new())));
    for volume in
        cluster.volumes.values().filter(|volume| nodes.len() > 1 && volume.get_record().replica_count > 1)
    {
        for id in iter_full_replica_nodes(volume) {
            if let Some(sets) = peer_sets.get_mut(&id) {
                sets.push(iter_full_replica_nodes(volume).filter(|peer| *peer != id).collect());
            }
        }
    }
    peer_sets
}

pub fn choose_waves(cluster: &ClusterState, mut nodes: Vec<NodeId>, rules: &WaveRules) -> Vec<Vec<NodeId>> {
    // Numbers in names of equal length sort numerically.
    nodes.sort_by_key(|id| {
        let record = &cluster.nodes[id].record;
        (record.upgrade_group, &record.failure_domain, record.name.len(), &record.name)
    });
    // A canary proves something only if it has replicas, and its failure must not cost the control plane a machine.
    let rank_canary = |id: &NodeId| {
        let node = &cluster.nodes[id];
        (!node.is_schedulable(), node.index.volumes.is_empty(), rules.control_plane_nodes.contains(id))
    };
    let canary = nodes.iter().copied().min_by_key(rank_canary).filter(|_| rules.has_canary);
    nodes.retain(|id| Some(*id) != canary);
    let peer_sets = collect_peer_sets(cluster, &nodes);
    let split = |nodes: Vec<NodeId>| split_into_waves(cluster, &peer_sets, nodes, rules);
    let mut waves = split(nodes.clone());
    if waves.iter().any(|wave| shares_volume(&peer_sets, wave)) {
        // A group of at least half the wave size is not padded, so the waves at most double in number.
        let get_group = |id: &NodeId| cluster.nodes[id].record.upgrade_group;
        let (separate, others): (Vec<_>, Vec<_>) =
            nodes.chunk_by(|left, right| get_group(left) == get_group(right)).partition(|group| {
                group.len() >= rules.wave_size.div_ceil(2).max(2) && !shares_volume(&peer_sets, group)
            });
        if !separate.is_empty() {
            waves = separate.into_iter().map(Vec::from).chain([others.concat()]).flat_map(split).collect();
        }
    }
    // A target moves twice if none of its other replicas is patched before it. Starting with
    // the nodes that have the fewest targets for their replicas makes that rarer.
    waves.sort_by_cached_key(|wave| {
        let nodes = || wave.iter().map(|id| &cluster.nodes[id]);
        let replica_count: u64 = nodes().map(|node| node.index.volumes.len() as u64).sum();
        nodes().map(|node| TARGET_SHARE_STEPS * node.index.target_count).sum::<u64>() / replica_count.max(1)
    });
    canary.map(|id| vec![id]).into_iter().chain(waves).collect()
}

fn shares_volume(peer_sets: &PeerSets, nodes: &[NodeId]) -> bool {
    let node_set = FxHashSet::from_iter(nodes);
    nodes.iter().flat_map(|id| &peer_sets[id]).flatten().any(|peer| node_set.contains(peer))
}

fn split_into_waves(
    cluster: &ClusterState,
    peer_sets: &PeerSets,
    mut nodes: Vec<NodeId>,
    rules: &WaveRules,
) -> Vec<Vec<NodeId>> {
    let mut waves = Vec::new();
    while !nodes.is_empty() {
        waves.push(take_wave(cluster, peer_sets, &mut nodes, rules));
    }
    if rules.max_shared_count.is_none() {
        swap_nodes(peer_sets, &mut waves, rules);
    }
    waves
}

/// What adding a node to a wave costs.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    /// The volumes whose last full replica outside the wave is on the node.
    enclosed_count: usize,
    shared_count: usize,
}

fn take_wave(
    cluster: &ClusterState,
    peer_sets: &PeerSets,
    nodes: &mut Vec<NodeId>,
    rules: &WaveRules,
) -> Vec<NodeId> {
    let get_group = |id: &NodeId| cluster.nodes[id].record.upgrade_group;
    let is_control_plane = |id: &NodeId| rules.control_plane_nodes.contains(id);
    // Each machine of the control plane starts a wave, or they could be left over for one wave each.
    let first_index = nodes.iter().position(is_control_plane).unwrap_or(0);
    if rules.isolated_nodes.contains(&nodes[first_index]) {
        return vec![nodes.remove(first_index)];
    }
    let group = get_group(&nodes[first_index]);
    let (mut wave, mut costs) = (Vec::new(), FxHashMap::<NodeId, Cost>::default());
    let (mut next_index, mut shared_count) = (first_index, 0);
    loop {
        let id = nodes.remove(next_index);
        wave.push(id);
        for peers in &peer_sets[&id] {
            let outside: SmallVec<[NodeId; 4]> =
                peers.iter().copied().filter(|node| !wave.contains(node)).collect();
            for node in &outside {
                let cost = costs.entry(*node).or_default();
                cost.shared_count += 1;
                cost.enclosed_count += usize::from(outside.len() == 1);
            }
        }
        let candidates = nodes.iter().enumerate().filter(|(_, id)| !is_control_plane(id));
        let best = candidates
            .map(|(index, id)| (costs.get(id).copied().unwrap_or_default(), get_group(id) != group, index))
            .min();
        let Some((cost, _, index)) = best.filter(|_| wave.len() < rules.wave_size) else {
            return wave;
        };
        shared_count += cost.shared_count as u64;
        if rules.max_shared_count.is_some_and(|max_count| shared_count > max_count) {
            return wave;
        }
        next_index = index;
    }
}

/// The last waves get the nodes that no other took. This swaps nodes while that encloses fewer volumes.
fn swap_nodes(peer_sets: &PeerSets, waves: &mut [Vec<NodeId>], rules: &WaveRules) {
    let mut visit_count = 0;
    // The volumes with several replicas that `id` would enclose in `wave`, in place of the node at `index`.
    let mut count_enclosed = |id: NodeId, wave: &[NodeId], index: usize| {
        visit_count += peer_sets[&id].len();
        let is_inside = |peer: &NodeId| *peer != wave[index] && wave.contains(peer);
        (visit_count <= MAX_SWAP_VISIT_COUNT)
            .then(|| peer_sets[&id].iter().filter(|peers| peers.iter().all(is_inside)).count())
    };
    let slots =
        waves.iter().enumerate().flat_map(|(wave, nodes)| (0..nodes.len()).map(move |index| (wave, index)));
    let slots = Vec::from_iter(
        slots.filter(|&(wave, index)| !rules.control_plane_nodes.contains(&waves[wave][index])),
    );
    for &(wave, index) in slots.iter().rev() {
        let id = waves[wave][index];
        let Some(own_count) = count_enclosed(id, &waves[wave], index) else { return };
        for &(other_wave, other_index) in slots.iter().filter(|slot| own_count > 0 && slot.0 != wave) {
            let other = waves[other_wave][other_index];
            let (Some(other_count), Some(first_count), Some(second_count)) = (
                count_enclosed(other, &waves[other_wave], other_index),
                count_enclosed(other, &waves[wave], index),
                count_enclosed(id, &waves[other_wave], other_index),
            ) else {
                return;
            };
            if first_count + second_count < own_count + other_count {
                (waves[wave][index], waves[other_wave][other_index]) = (other, id);
                break;
            }
        }
    }
}
