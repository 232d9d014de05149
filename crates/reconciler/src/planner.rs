//! Assigns targets to nodes, as a pure function. See journal/wave-planning.md.
//!
//! Both planners place the busiest volumes first, hot ones by I/O load and the rest by target
//! count. The flow planner then shifts volumes along augmenting paths, from a node to one with at
//! least two fewer targets, until no such path exists. That minimizes the highest target count.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use smallvec::SmallVec;

/// A volume is hot if its load exceeds the mean of the planned volumes by this factor.
const HOT_LOAD_FACTOR: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PlannerKind {
    /// One pass. It saves about a millisecond a wave, but its busiest node can exceed the optimum
    /// when volumes have few candidates, so it serves for comparison. See journal/wave-planning.md.
    Greedy,
    Flow,
}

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
pub fn plan_targets(kind: PlannerKind, nodes: &mut [NodeLoad], demands: &[Demand]) -> Vec<usize> {
    let total_load: u64 = demands.iter().map(|demand| demand.load_iops).sum();
    let hot_threshold = HOT_LOAD_FACTOR * total_load / demands.len().max(1) as u64;
    let mut plan =
        Plan { assignments: vec![0; demands.len()], assigned: vec![Vec::new(); nodes.len()], nodes, demands };
    let mut order: Vec<usize> = (0..demands.len()).collect();
    order.sort_by_key(|&index| {
        let demand = &demands[index];
        (demand.current.is_none(), demand.candidates.len() > 1, Reverse(demand.load_iops))
    });
    for index in order {
        let demand = &demands[index];
        let best = demand.candidates.iter().copied().min_by_key(|&node| {
            let NodeLoad { target_count, load_iops } = plan.nodes[node];
            if demand.load_iops > hot_threshold {
                (load_iops, target_count)
            } else {
                (target_count, load_iops)
            }
        });
        plan.assign(index, demand.current.or(best).expect("a demand has a candidate"));
    }
    if kind == PlannerKind::Flow {
        plan.balance_counts(hot_threshold, false);
        plan.balance_counts(u64::MAX, true);
    }
    plan.assignments
}

struct Plan<'a> {
    nodes: &'a mut [NodeLoad],
    demands: &'a [Demand],
    assignments: Vec<usize>,
    /// The demands on each node.
    assigned: Vec<Vec<usize>>,
}

impl Plan<'_> {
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

    /// Shifts demands of at most `max_load` away from the busiest nodes. With `only_maximum` it stops
    /// at the first node that cannot be relieved, because that node's count is then the optimum.
    fn balance_counts(&mut self, max_load: u64, only_maximum: bool) {
        let mut is_final = vec![false; self.nodes.len()];
        let mut busiest: BinaryHeap<_> =
            self.nodes.iter().enumerate().map(|(index, node)| (node.target_count, index)).collect();
        while let Some((count, source)) = busiest.pop() {
            if is_final[source]
                || count != self.nodes[source].target_count
                || self.assigned[source].is_empty()
            {
                continue;
            }
            match self.shift_one(source, max_load, &mut is_final) {
                Some(sink) => {
                    busiest.extend([source, sink].map(|node| (self.nodes[node].target_count, node)))
                }
                None if only_maximum => return,
                None => {}
            }
        }
    }

    /// Finds the shortest augmenting path from `source`, applies it and returns its last node. If
    /// there is none, no node that the search reached has one either, and they become final.
    fn shift_one(&mut self, source: usize, max_load: u64, is_final: &mut [bool]) -> Option<usize> {
        let source_count = self.nodes[source].target_count;
        // The demand that would move onto each reached node.
        let mut arrivals: Vec<Option<usize>> = vec![None; self.nodes.len()];
        let mut reached = vec![source];
        let mut queue = VecDeque::from([source]);
        while let Some(node) = queue.pop_front() {
            let mut best = None;
            for &index in &self.assigned[node] {
                let demand = &self.demands[index];
                let candidates = demand.candidates.iter().filter(|_| demand.load_iops <= max_load);
                for &next in candidates.filter(|&&next| next != source && next != node && !is_final[next]) {
                    let count = self.nodes[next].target_count;
                    if count + 2 <= source_count {
                        // Redirecting a volume that moves anyway adds no switchover.
                        let option = (count, demand.current == Some(node), demand.load_iops, index, next);
                        best = Some(best.map_or(option, |best| option.min(best)));
                    } else if arrivals[next].is_none() {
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
        for node in reached {
            is_final[node] = true;
        }
        None
    }
}
