//! Chooses the nodes that crash or get a fault.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use voldrain_api::Volume;

use super::args::Scenario;
use super::run::Run;

/// The value of `--victim` that stands for the leading controller.
const LEADER_NAME: &str = "leader";
/// The value of `--victim` that stands for the node on which the most volumes depend alone.
const WORST_NAME: &str = "worst";

/// Returns the nodes of the full replicas of `volume` that are outside `wave`.
fn list_present_nodes<'a>(volume: &'a Volume, wave: &[String]) -> Vec<&'a String> {
    let replicas =
        volume.replicas.iter().filter(|replica| !replica.is_delta && !wave.contains(&replica.node));
    replicas.map(|replica| &replica.node).collect()
}

/// Whether `volume` has full replicas outside `wave`, all of them on `victims`.
pub fn is_dependent(volume: &Volume, wave: &[String], victims: &[String]) -> bool {
    let nodes = list_present_nodes(volume, wave);
    !nodes.is_empty() && nodes.iter().all(|node| victims.contains(node))
}

pub fn count_dependent_volumes(volumes: &[Volume], wave: &[String], victims: &[String]) -> usize {
    volumes.iter().filter(|volume| is_dependent(volume, wave, victims)).count()
}

/// Returns the nodes outside `wave`. First come those that are the last replica of the fewest volumes while `wave` is
/// away, or of the most if `is_worst_first`. Among those, the ones with the most targets come first.
fn rank_victims(volumes: &[Volume], wave: &[String], is_worst_first: bool) -> Vec<String> {
    let mut counts = BTreeMap::<&String, (isize, usize)>::new();
    for volume in volumes {
        let nodes = list_present_nodes(volume, wave);
        for &node in &nodes {
            let (dependent_count, target_count) = counts.entry(node).or_default();
            *dependent_count += isize::from(nodes.len() == 1);
            *target_count += usize::from(*node == volume.target_node);
        }
    }
    let mut counts = Vec::from_iter(counts);
    let sign = if is_worst_first { -1 } else { 1 };
    counts
        .sort_by_key(|&(_, (dependent_count, target_count))| (sign * dependent_count, Reverse(target_count)));
    counts.into_iter().map(|(node, _)| node.clone()).collect()
}

fn count_shared_volumes(volumes: &[Volume], nodes: [&str; 2]) -> usize {
    let has_replica =
        |volume: &Volume, node: &str| volume.replicas.iter().any(|replica| replica.node == node);
    volumes.iter().filter(|volume| nodes.iter().all(|node| has_replica(volume, node))).count()
}

impl Run<'_> {
    /// Returns the daemons that `--victim` names, or else `count` nodes outside `wave` and `spared_nodes`.
    pub async fn choose_victims(
        &self,
        volumes: &[Volume],
        wave: &[String],
        spared_nodes: &[String],
        count: usize,
    ) -> Result<Vec<String>> {
        let mut victims = self.args.victim.clone();
        let is_worst =
            victims == [WORST_NAME] || (victims.is_empty() && self.args.scenario == Scenario::SecondCrash);
        if victims.is_empty() || is_worst {
            let mut candidates = rank_victims(volumes, wave, is_worst);
            candidates.retain(|node| !spared_nodes.contains(node) && self.testbed.can_restart_node(node));
            // A cut between nodes that share no volume would affect no I/O.
            if let Some((first, others)) = candidates.split_first_mut().filter(|_| count > 1) {
                others.sort_by_cached_key(|node| Reverse(count_shared_volumes(volumes, [first, node])));
            }
            ensure!(
                candidates.len() >= count,
                "fewer than {count} nodes outside the wave {wave:?} can be a victim"
            );
            candidates.truncate(count);
            return Ok(candidates);
        }
        for victim in &mut victims {
            ensure!(!wave.contains(victim), "--victim {victim} is in the wave {wave:?}");
            if victim == LEADER_NAME {
                *victim = self.testbed.client.get_cluster().await?.leader;
            }
        }
        Ok(victims)
    }
}
