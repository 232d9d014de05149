//! Chooses waves, places replicas, and groups volumes by what a wave does to them.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use serde::Serialize;
use voldrain_api::Volume;

use super::args::Layout;

pub const REPLICA_COUNT: usize = 3;
/// In an uneven layout the fullest nodes get about twice the replicas of the emptiest.
const NODE_WEIGHTS: std::ops::Range<f64> = 0.65..1.35;
/// For each wave, one volume is placed with each of these numbers of replicas inside it.
const FORCED_OVERLAPS: [usize; 6] = [2, 2, 2, 2, 3, 3];

#[derive(Clone, Debug)]
pub struct NodeLocation {
    pub node: String,
    pub failure_domain: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Group {
    /// The volume's target is on a node that goes away.
    Moved,
    /// Another of its replicas is.
    Replica,
    Bystander,
    /// The volume has no full replica outside the victim and the wave. Only the stall and second-crash scenarios have
    /// this group.
    Dependent,
}

impl Group {
    pub const ALL: [Self; 4] = [Self::Moved, Self::Replica, Self::Bystander, Self::Dependent];

    pub fn get_name(self) -> &'static str {
        ["moved", "replica", "bystander", "dependent"][self as usize]
    }
}

/// Orders `node-9` before `node-10`.
fn get_natural_key(name: &str) -> (usize, &str) {
    (name.len(), name)
}

/// Returns the node indexes of each failure domain.
fn list_domains(locations: &[NodeLocation]) -> Vec<Vec<usize>> {
    let mut domains = BTreeMap::<_, Vec<_>>::new();
    for (index, location) in locations.iter().enumerate() {
        domains.entry(get_natural_key(&location.failure_domain)).or_default().push(index);
    }
    domains.into_values().collect()
}

pub fn sort_locations(locations: &mut [NodeLocation]) {
    locations.sort_by(|a, b| get_natural_key(&a.node).cmp(&get_natural_key(&b.node)));
}

/// Returns the node indexes of `wave_count` waves. After the last node they start again.
pub fn choose_waves(
    locations: &[NodeLocation],
    layout: Layout,
    wave_size: Option<usize>,
    wave_count: usize,
) -> Result<Vec<Vec<usize>>> {
    let waves = match (layout, wave_size) {
        (Layout::Domains, None) => list_domains(locations),
        (Layout::Domains, Some(size)) => {
            list_domains(locations).concat().chunks(size).map(Vec::from).collect()
        }
        (Layout::Uneven | Layout::Automatic, size) => {
            let size = size.unwrap_or((locations.len() / 10).clamp(1, 10));
            Vec::from_iter(0..locations.len()).chunks(size).map(Vec::from).collect()
        }
    };
    let largest_size = waves.iter().map(Vec::len).max().unwrap_or_default();
    ensure!(
        largest_size + REPLICA_COUNT <= locations.len(),
        "a wave of {largest_size} leaves fewer than {REPLICA_COUNT} of the {} nodes: lower --wave-size",
        locations.len()
    );
    Ok(waves.into_iter().cycle().take(wave_count).collect())
}

/// Returns each volume's node indexes, or none if the controller places it. The first is its target.
pub fn place_replicas(
    locations: &[NodeLocation],
    layout: Layout,
    waves: &[Vec<usize>],
    volume_count: usize,
    random: &mut impl Rng,
) -> Result<Vec<Vec<usize>>> {
    if layout == Layout::Automatic {
        return Ok(vec![Vec::new(); volume_count]);
    }
    let domain_count = list_domains(locations).len();
    ensure!(
        domain_count >= REPLICA_COUNT,
        "the nodes are in {domain_count} failure domains, fewer than {REPLICA_COUNT}"
    );
    let get_weight = |_| if layout == Layout::Uneven { random.random_range(NODE_WEIGHTS) } else { 1.0 };
    let weights = WeightedIndex::new(locations.iter().map(get_weight).collect::<Vec<_>>())?;
    let mut forced_overlaps = (waves.iter().filter(|_| layout == Layout::Uneven))
        .flat_map(|wave| FORCED_OVERLAPS.map(|overlap| (wave, overlap)))
        .take(volume_count / 2);
    let place_volume = |index: usize| {
        let mut nodes: Vec<usize> = match (forced_overlaps.next(), layout) {
            (Some((wave, overlap)), _) => wave.choose_multiple(random, overlap).copied().collect(),
            (None, Layout::Domains) => vec![index % locations.len()],
            (None, _) => Vec::new(),
        };
        while nodes.len() < REPLICA_COUNT {
            let node = weights.sample(random);
            if nodes.iter().all(|other| locations[*other].failure_domain != locations[node].failure_domain) {
                nodes.push(node);
            }
        }
        nodes
    };
    Ok((0..volume_count).map(place_volume).collect())
}

/// Returns the number of full replicas that `volume` has on `nodes`.
pub fn count_overlap(volume: &Volume, nodes: &HashSet<&str>) -> usize {
    volume.replicas.iter().filter(|replica| !replica.is_delta && nodes.contains(&*replica.node)).count()
}

pub fn classify_volume(volume: &Volume, nodes: &HashSet<&str>) -> Group {
    match count_overlap(volume, nodes) {
        _ if nodes.contains(&*volume.target_node) => Group::Moved,
        0 => Group::Bystander,
        _ => Group::Replica,
    }
}

/// Samples `count` volumes of each group. Up to a third are those that lose the most replicas,
/// because they are rare and take the longest path.
pub fn choose_probes(groups: &[Group], overlaps: &[usize], count: usize, random: &mut impl Rng) -> Vec<bool> {
    let mut probes = vec![false; groups.len()];
    for group in Group::ALL {
        let mut members: Vec<usize> = (0..groups.len()).filter(|index| groups[*index] == group).collect();
        members.shuffle(random);
        members.sort_by_key(|index| std::cmp::Reverse(overlaps[*index]));
        members.get_mut(count / 3..).unwrap_or_default().shuffle(random);
        members.into_iter().take(count).for_each(|index| probes[index] = true);
    }
    probes
}

/// Whether the daemon `name` holds a replica, unlike a controller or an etcd member.
pub fn is_storage_node(volumes: &[Volume], name: &str) -> bool {
    volumes.iter().flat_map(|volume| &volume.replicas).any(|replica| replica.node == name)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_locations(node_count: usize, domain_count: usize) -> Vec<NodeLocation> {
        let create_location = |index| NodeLocation {
            node: format!("n{index}"),
            failure_domain: format!("d{}", index % domain_count),
        };
        (0..node_count).map(create_location).collect()
    }

    /// Returns the number of volumes with 0, 1, 2 and 3 replicas in the first wave.
    fn count_overlaps(locations: &[NodeLocation], layout: Layout) -> [usize; 4] {
        let waves = choose_waves(locations, layout, None, 1).unwrap();
        let mut counts = [0; 4];
        for nodes in place_replicas(locations, layout, &waves, 900, &mut StdRng::seed_from_u64(3)).unwrap() {
            assert_eq!(HashSet::<_>::from_iter(&nodes).len(), REPLICA_COUNT);
            counts[nodes.iter().filter(|node| waves[0].contains(node)).count()] += 1;
        }
        counts
    }

    #[test]
    fn a_domain_wave_takes_at_most_one_replica_of_a_volume() {
        let counts = count_overlaps(&create_locations(30, 10), Layout::Domains);
        assert!(counts[1] > 0 && counts[2..] == [0, 0], "{counts:?}");
    }

    #[test]
    fn an_uneven_layout_has_two_and_three_replicas_inside_a_wave() {
        let counts = count_overlaps(&create_locations(300, 300), Layout::Uneven);
        assert!(counts[2] >= 4 && counts[3] >= 2, "{counts:?}");
    }

    #[test]
    fn a_wave_that_leaves_too_few_nodes_is_refused() {
        let error = choose_waves(&create_locations(5, 5), Layout::Uneven, Some(3), 1).unwrap_err();
        assert!(error.to_string().contains("--wave-size"), "{error}");
    }
}
