//! Assigns each node to an upgrade group: a set of whole failure domains that is at most as large as a wave, unless
//! one domain is larger. Placement keeps a volume's replicas in different groups and a rollout takes its waves by
//! group, so a wave takes at most one replica of any volume.
//!
//! Joining a group can cause replica moves, so a domain with replicas leaves its group only if the fleet has shrunk or
//! `upgrade_group_size` has changed. No promise depends on the groups.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use voldrain_types::NodeId;

use crate::state::ClusterState;

/// A smaller fleet gets smaller groups, so that placement always has a choice.
const MIN_GROUP_COUNT: usize = 10;
/// One step ends with the domain that exceeds this, because each of its replicas is visited and reconciled.
const MAX_REPLICAS_PER_STEP: usize = 4096;

#[derive(Default)]
pub(crate) struct UpgradeGroups {
    /// The number of nodes when a step last found nothing to change.
    settled_node_count: Option<usize>,
}

impl UpgradeGroups {
    pub fn advance(&mut self, cluster: &mut ClusterState) {
        if self.settled_node_count == Some(cluster.nodes.len())
            && cluster.nodes.values().all(|node| node.record.upgrade_group.is_some())
        {
            return;
        }
        let changes = Grouping::new(cluster).plan_changes();
        self.settled_node_count = changes.is_empty().then_some(cluster.nodes.len());
        changes.into_iter().for_each(|(node, group)| cluster.set_upgrade_group(node, group));
    }
}

/// A working copy of the assignment.
#[derive(Clone)]
struct Grouping<'a> {
    cluster: &'a ClusterState,
    /// The nodes of each failure domain, in the order of their identifiers.
    domains: Vec<Vec<NodeId>>,
    node_groups: FxHashMap<NodeId, u32>,
    /// No size is zero.
    group_sizes: BTreeMap<u32, usize>,
    desired_group_count: usize,
    max_group_size: usize,
}

impl<'a> Grouping<'a> {
    fn new(cluster: &'a ClusterState) -> Self {
        let mut domains = BTreeMap::<_, Vec<NodeId>>::new();
        for node in cluster.nodes.values() {
            domains.entry(node.get_domain_key()).or_default().push(node.record.id);
        }
        let mut domains = Vec::from_iter(domains.into_values());
        domains.iter_mut().for_each(|nodes| nodes.sort_unstable());
        domains.sort_unstable();
        let node_count = cluster.nodes.len();
        let desired_group_count = node_count.div_ceil(cluster.config.upgrade_group_size).max(MIN_GROUP_COUNT);
        let mut grouping = Self {
            cluster,
            domains,
            node_groups: FxHashMap::default(),
            group_sizes: BTreeMap::new(),
            desired_group_count,
            max_group_size: node_count.div_ceil(MIN_GROUP_COUNT).min(cluster.config.upgrade_group_size),
        };
        for index in 0..grouping.domains.len() {
            let nodes = grouping.domains[index].iter();
            let group = nodes.filter_map(|id| cluster.nodes[id].record.upgrade_group).next();
            // A full group releases its further domains.
            let has_room = |group: &u32| grouping.get_group_size(*group) < grouping.max_group_size;
            if let Some(group) = group.filter(has_room) {
                grouping.add_domain(index, group);
            }
        }
        grouping
    }

    fn get_group_size(&self, group: u32) -> usize {
        self.group_sizes.get(&group).copied().unwrap_or_default()
    }

    fn get_domain_group(&self, domain_index: usize) -> Option<u32> {
        self.node_groups.get(&self.domains[domain_index][0]).copied()
    }

    fn add_domain(&mut self, domain_index: usize, group: u32) {
        let nodes = &self.domains[domain_index];
        self.node_groups.extend(nodes.iter().map(|&id| (id, group)));
        *self.group_sizes.entry(group).or_default() += nodes.len();
    }

    /// Returns the group with room for the domain that shares the fewest volumes with it, and then the smallest.
    fn find_best_group(&self, domain_index: usize) -> Option<u32> {
        let (cluster, nodes) = (self.cluster, &self.domains[domain_index]);
        let volumes = nodes.iter().flat_map(|id| cluster.iter_node_volumes(&cluster.nodes[id]));
        let mut shared_counts = FxHashMap::<u32, usize>::default();
        for member in volumes.flat_map(|volume| &volume.get_record().members) {
            if let Some(&group) = self.node_groups.get(&member.node).filter(|_| member.is_full()) {
                *shared_counts.entry(group).or_default() += 1;
            }
        }
        let groups = self.group_sizes.iter().filter(|(_, size)| *size + nodes.len() <= self.max_group_size);
        groups.min_by_key(|(group, size)| (shared_counts.get(group), **size)).map(|(&group, _)| group)
    }

    /// Returns whether every domain has a group.
    fn assign_new_domains(&mut self) -> bool {
        let mut replica_count = 0;
        for index in 0..self.domains.len() {
            if self.get_domain_group(index).is_some() {
                continue;
            } else if replica_count >= MAX_REPLICAS_PER_STEP {
                return false;
            }
            let has_enough_groups = self.group_sizes.len() >= self.desired_group_count;
            let group = has_enough_groups.then(|| self.find_best_group(index)).flatten();
            let unused_group = || (1..).find(|group| !self.group_sizes.contains_key(group));
            self.add_domain(index, group.or_else(unused_group).expect("groups are fewer than numbers"));
            let nodes = self.domains[index].iter().map(|id| &self.cluster.nodes[id]);
            replica_count += nodes.map(|node| node.index.volumes.len()).sum::<usize>();
        }
        true
    }

    /// Returns the assignment without its smallest group, if that is surplus and its domains fit into the others.
    fn dissolve_surplus_group(&self) -> Option<Self> {
        let smallest = self.group_sizes.iter().min_by_key(|(_, size)| **size);
        let (&group, _) = smallest.filter(|_| self.group_sizes.len() > self.desired_group_count)?;
        let mut grouping = self.clone();
        grouping.group_sizes.remove(&group);
        for index in (0..self.domains.len()).filter(|&index| self.get_domain_group(index) == Some(group)) {
            grouping.add_domain(index, grouping.find_best_group(index)?);
        }
        Some(grouping)
    }

    /// Returns the nodes whose group changes in this step.
    fn plan_changes(mut self) -> Vec<(NodeId, u32)> {
        let is_complete = self.assign_new_domains();
        let grouping = is_complete.then(|| self.dissolve_surplus_group()).flatten().unwrap_or(self);
        let nodes = grouping.domains.iter().flatten();
        let assignments = nodes.filter_map(|id| Some((*id, *grouping.node_groups.get(id)?)));
        let is_changed =
            |(id, group): &(NodeId, u32)| grouping.cluster.nodes[id].record.upgrade_group != Some(*group);
        assignments.filter(is_changed).collect()
    }
}
