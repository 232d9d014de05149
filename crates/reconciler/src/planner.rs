//! Assigns targets to nodes, as a pure function. See journal/wave-planning.md.
//!
//! It first places the busiest volumes, hot ones by I/O load and the rest by target
//! count. It then shifts volumes along augmenting paths, from a node to one with at
//! least two fewer targets, until no such path exists. That minimizes the highest target count.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::RangeInclusive;

use smallvec::SmallVec;

/// A volume is hot if its load exceeds the mean of the planned volumes by this factor.
const HOT_LOAD_FACTOR: u64 = 3;
/// The most hot volumes that are redirected to lower one node's load.
const MAX_HOT_CHAIN_LENGTH: usize = 3;
/// The hot volumes of a node that are tried at each link of that chain.
const MAX_TRIED_HOT_COUNT: usize = 4;

/// The targets that a node has beside the planned ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeLoad {
    pub target_count: u64,
    pub load_iops: u64,
}

#[derive(Clone, Debug)]
pub struct Demand {
    pub load_iops: u64,
    /// Indexes of the nodes that can take the volume. Not empty.
    pub candidates: SmallVec<[usize; 4]>,
    /// The node on which the volume stays unless moving it improves the balance.
    pub current: Option<usize>,
}

/// Returns the node index for each demand, and adds the demands to `nodes`.
pub fn plan_targets(nodes: &mut [NodeLoad], demands: &[Demand]) -> Vec<usize> {
    let mut plan = Plan::new(nodes.to_vec(), demands.to_vec());
    plan.start_balancing(None);
    plan.advance(usize::MAX);
    nodes.copy_from_slice(&plan.nodes);
    plan.assignments
}

/// One pass of shifts away from the busiest nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    /// Single moves to nodes below the accepted counts, which no plan can avoid.
    DirectMoves,
    /// Paths that move no hot volume.
    ColdPaths,
    /// Any paths. Without accepted counts, only while they lower the maximum.
    AllPaths,
}

/// An assignment that is improved in bounded steps.
pub(crate) struct Plan {
    nodes: Vec<NodeLoad>,
    demands: Vec<Demand>,
    pub assignments: Vec<usize>,
    /// The demands on each node.
    assigned: Vec<Vec<usize>>,
    hot_threshold: u64,
    /// The highest load after the greedy placement. No shift of a hot volume takes a node above it.
    max_load_iops: u64,
    /// No shift is made between two nodes whose counts are in this range.
    accepted_counts: Option<RangeInclusive<u64>>,
    /// The current round is the last.
    rounds: Vec<Round>,
    busiest: BinaryHeap<(u64, usize)>,
    is_final: Vec<bool>,
    visited_demand_count: usize,
}

impl Plan {
    /// Places each demand on its current node, or else greedily.
    pub fn new(nodes: Vec<NodeLoad>, demands: Vec<Demand>) -> Self {
        let total_load: u64 = demands.iter().map(|demand| demand.load_iops).sum();
        let mut plan = Self {
            assignments: vec![0; demands.len()],
            assigned: vec![Vec::new(); nodes.len()],
            hot_threshold: HOT_LOAD_FACTOR * total_load / demands.len().max(1) as u64,
            accepted_counts: None,
            max_load_iops: 0,
            rounds: Vec::new(),
            busiest: BinaryHeap::new(),
            is_final: vec![false; nodes.len()],
            visited_demand_count: 0,
            nodes,
            demands,
        };
        let mut unplaced = Vec::new();
        for index in 0..plan.demands.len() {
            match plan.demands[index].current {
                Some(node) => plan.assign(index, node),
                None => unplaced.push(index),
            }
        }
        unplaced.sort_by_key(|&index| {
            (plan.demands[index].candidates.len() > 1, Reverse(plan.demands[index].load_iops))
        });
        for index in unplaced {
            let demand = &plan.demands[index];
            let best = demand.candidates.iter().copied().min_by_key(|&node| {
                let NodeLoad { target_count, load_iops } = plan.nodes[node];
                if demand.load_iops > plan.hot_threshold {
                    (load_iops, target_count)
                } else {
                    (target_count, load_iops)
                }
            });
            plan.assign(index, best.expect("a demand has a candidate"));
        }
        plan.spread_hot_volumes();
        plan
    }

    /// Lowers the highest load while it can. The greedy order may fill all candidates of a later hot volume.
    fn spread_hot_volumes(&mut self) {
        let hot_count = self.demands.iter().filter(|demand| demand.load_iops > self.hot_threshold).count();
        for _ in 0..hot_count {
            let busiest = self.assignments.iter().copied().max_by_key(|&node| self.nodes[node].load_iops);
            let Some(node) = busiest else { return };
            if !self.lower_load(node, self.nodes[node].load_iops, MAX_HOT_CHAIN_LENGTH) {
                return;
            }
        }
    }

    /// Brings `node` below `limit_iops` by redirecting a chain of hot volumes that move anyway, and takes no
    /// other node to that limit. Returns false, and changes nothing, if there is no such chain.
    fn lower_load(&mut self, node: usize, limit_iops: u64, chain_length: usize) -> bool {
        if self.nodes[node].load_iops < limit_iops || chain_length == 0 {
            return self.nodes[node].load_iops < limit_iops;
        }
        let mut movable = self.assigned[node].clone();
        movable.retain(|&index| {
            let Demand { load_iops, current, .. } = self.demands[index];
            let is_sufficient = self.nodes[node].load_iops - load_iops < limit_iops;
            current.is_none() && load_iops > self.hot_threshold && is_sufficient
        });
        for index in movable.into_iter().take(MAX_TRIED_HOT_COUNT) {
            for next in self.demands[index].candidates.clone().into_iter().filter(|&next| next != node) {
                self.reassign(index, next);
                if self.lower_load(next, limit_iops, chain_length - 1) {
                    return true;
                }
                self.reassign(index, node);
            }
        }
        false
    }

    /// With `tolerance_percent`, counts that close to the mean are left as they are.
    pub fn start_balancing(&mut self, tolerance_percent: Option<u64>) {
        let total_count: u64 = self.nodes.iter().map(|node| node.target_count).sum();
        self.max_load_iops = self.nodes.iter().map(|node| node.load_iops).max().unwrap_or_default();
        let divisor = 100 * self.nodes.len().max(1) as u64;
        self.accepted_counts = tolerance_percent.map(|percent| {
            (total_count * (100 - percent)).div_ceil(divisor)..=total_count * (100 + percent) / divisor
        });
        self.rounds = vec![Round::AllPaths, Round::ColdPaths];
        self.rounds.extend(tolerance_percent.map(|_| Round::DirectMoves));
        self.start_round();
    }

    pub fn get_current_node(&self, demand: usize) -> Option<usize> {
        self.demands[demand].current
    }

    fn assign(&mut self, demand: usize, node: usize) {
        self.assignments[demand] = node;
        self.assigned[node].push(demand);
        self.nodes[node].target_count += 1;
        self.nodes[node].load_iops += self.demands[demand].load_iops;
    }

    fn reassign(&mut self, demand: usize, node: usize) {
        let previous = self.assignments[demand];
        self.assigned[previous].retain(|&other| other != demand);
        self.nodes[previous].target_count -= 1;
        self.nodes[previous].load_iops -= self.demands[demand].load_iops;
        self.assign(demand, node);
    }

    fn start_round(&mut self) {
        self.is_final.fill(false);
        self.busiest =
            self.nodes.iter().enumerate().map(|(index, node)| (node.target_count, index)).collect();
    }

    /// Shifts demands until it has visited about `max_visit_count`. Returns whether the plan is complete.
    pub fn advance(&mut self, max_visit_count: usize) -> bool {
        self.visited_demand_count = 0;
        while let Some(&round) = self.rounds.last() {
            if self.visited_demand_count >= max_visit_count {
                return false;
            }
            let Some((count, source)) = self.busiest.pop() else {
                self.rounds.pop();
                self.start_round();
                continue;
            };
            if self.is_final[source]
                || count != self.nodes[source].target_count
                || self.assigned[source].is_empty()
            {
                continue;
            }
            match self.shift_one(source, round) {
                Some(sink) => {
                    self.busiest.extend([source, sink].map(|node| (self.nodes[node].target_count, node)))
                }
                // The count of the first node that cannot be relieved is the optimum.
                None if round == Round::AllPaths && self.accepted_counts.is_none() => self.busiest.clear(),
                None => {}
            }
        }
        true
    }

    fn is_improvement(&self, source_count: u64, sink_count: u64, round: Round) -> bool {
        sink_count + 2 <= source_count
            && self.accepted_counts.as_ref().is_none_or(|accepted| {
                (sink_count < *accepted.start() && source_count > *accepted.start())
                    || (source_count > *accepted.end()
                        && sink_count < *accepted.end()
                        && round != Round::DirectMoves)
            })
    }

    /// Finds the shortest augmenting path from `source`, applies it and returns its last node. If
    /// there is none, no node that the search reached has one either, and they become final.
    fn shift_one(&mut self, source: usize, round: Round) -> Option<usize> {
        let max_load = if round == Round::AllPaths { u64::MAX } else { self.hot_threshold };
        let source_count = self.nodes[source].target_count;
        // The demand that would move onto each reached node.
        let mut arrivals: Vec<Option<usize>> = vec![None; self.nodes.len()];
        let mut reached = vec![source];
        let mut queue = VecDeque::from([source]);
        while let Some(node) = queue.pop_front() {
            let mut best = None;
            self.visited_demand_count += self.assigned[node].len();
            for &index in &self.assigned[node] {
                let demand = &self.demands[index];
                let candidates = demand.candidates.iter().filter(|_| demand.load_iops <= max_load);
                for &next in
                    candidates.filter(|&&next| next != source && next != node && !self.is_final[next])
                {
                    if demand.load_iops > self.hot_threshold
                        && self.nodes[next].load_iops + demand.load_iops > self.max_load_iops
                    {
                        continue;
                    }
                    let count = self.nodes[next].target_count;
                    if self.is_improvement(source_count, count, round) {
                        // Redirecting a volume that moves anyway adds no switchover.
                        let option = (count, demand.current == Some(node), demand.load_iops, index, next);
                        best = Some(best.map_or(option, |best| option.min(best)));
                    } else if arrivals[next].is_none() && round != Round::DirectMoves {
                        arrivals[next] = Some(index);
                        reached.push(next);
                        queue.push_back(next);
                    }
                }
            }
            if let Some((.., index, sink)) = best {
                let mut step = Some((index, sink));
                while let Some((demand, destination)) = step {
                    let origin = self.assignments[demand];
                    self.reassign(demand, destination);
                    step = arrivals[origin].map(|arrival| (arrival, origin));
                }
                return Some(sink);
            }
        }
        // A source without a direct move stays available as a sink.
        for node in reached.into_iter().filter(|_| round != Round::DirectMoves) {
            self.is_final[node] = true;
        }
        None
    }
}
