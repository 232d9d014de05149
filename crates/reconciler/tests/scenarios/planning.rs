use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use voldrain_api::NodeState;
use voldrain_reconciler::planner::{Demand, NodeLoad, plan_targets};

use crate::model::Model;
use crate::operator::get_name;

/// Generates a wave with heavy-tailed load. A tenth of the volumes have one candidate, the rest two.
pub fn generate_wave(seed: u64, node_count: usize, move_count: usize) -> (Vec<NodeLoad>, Vec<Demand>) {
    let mut rng = StdRng::seed_from_u64(seed);
    let base_count = rng.random_range(0..150);
    let nodes = (0..node_count)
        .map(|_| NodeLoad { target_count: base_count + rng.random_range(0..4), load_iops: 0 })
        .collect();
    let demands = (0..move_count).map(|_| {
        let candidate_count = if rng.random_bool(0.1) { 1 } else { 2 };
        Demand {
            load_iops: (10.0 / rng.random_range(0.002..1.0_f64)) as u64,
            candidates: sample(&mut rng, node_count, candidate_count).into_iter().collect(),
            current: None,
        }
    });
    (nodes, demands.collect())
}

/// Computes the lowest feasible target count of the busiest receiving node, by bipartite matching.
pub fn compute_optimum(nodes: &[NodeLoad], demands: &[Demand]) -> u64 {
    fn augment(
        demand: usize,
        demands: &[Demand],
        room: &[usize],
        matched: &mut [Vec<usize>],
        visited: &mut [bool],
    ) -> bool {
        for &node in &demands[demand].candidates {
            if std::mem::replace(&mut visited[node], true) {
                continue;
            }
            if matched[node].len() < room[node] {
                matched[node].push(demand);
                return true;
            }
            for slot in 0..matched[node].len() {
                if augment(matched[node][slot], demands, room, matched, visited) {
                    matched[node][slot] = demand;
                    return true;
                }
            }
        }
        false
    }
    let is_feasible = |limit: &u64| {
        let room: Vec<usize> =
            nodes.iter().map(|node| limit.saturating_sub(node.target_count) as usize).collect();
        let mut matched = vec![Vec::new(); nodes.len()];
        (0..demands.len())
            .all(|demand| augment(demand, demands, &room, &mut matched, &mut vec![false; nodes.len()]))
    };
    (0..).find(is_feasible).unwrap()
}

/// Returns the highest target count and the highest load among the receiving nodes.
pub fn run_planner(nodes: &[NodeLoad], demands: &[Demand]) -> (u64, u64) {
    let mut nodes = nodes.to_vec();
    let assignments = plan_targets(&mut nodes, demands);
    assert!(assignments.iter().zip(demands).all(|(node, demand)| demand.candidates.contains(node)));
    let receivers = || assignments.iter().map(|&index| nodes[index]);
    (
        receivers().map(|node| node.target_count).max().unwrap(),
        receivers().map(|node| node.load_iops).max().unwrap(),
    )
}

#[test]
fn flow_planner_reaches_the_optimum() {
    for seed in 0..40 {
        let (node_count, move_count) = [(290, 1500), (27, 450), (5, 12), (100, 60)][seed as usize % 4];
        let (nodes, demands) = generate_wave(seed, node_count, move_count);
        assert_eq!(run_planner(&nodes, &demands).0, compute_optimum(&nodes, &demands), "seed {seed}");
    }
}

#[test]
fn hot_volumes_land_on_different_nodes() {
    let demand = |index| Demand {
        load_iops: if index % 10 == 0 { 10_000 } else { 10 },
        candidates: (0..10).collect(),
        current: None,
    };
    let demands: Vec<Demand> = (0..100).map(demand).collect();
    let mut nodes: Vec<_> = (0..10).map(|index| NodeLoad { target_count: index, load_iops: 0 }).collect();
    plan_targets(&mut nodes, &demands);
    assert!(
        nodes
            .iter()
            .all(|node| (10_000..11_000).contains(&node.load_iops) && (14..=15).contains(&node.target_count))
    );
}

/// Returns the highest load if each volume, busiest first, goes to its least loaded candidate.
fn compute_greedy_load(nodes: &[NodeLoad], demands: &[Demand]) -> u64 {
    let mut loads = Vec::from_iter(nodes.iter().map(|node| node.load_iops));
    let mut demands = demands.to_vec();
    demands.sort_by_key(|demand| std::cmp::Reverse(demand.load_iops));
    for demand in demands {
        let node = demand.candidates.iter().copied().min_by_key(|&node| loads[node]).unwrap();
        loads[node] += demand.load_iops;
    }
    loads.into_iter().max().unwrap()
}

#[test]
fn evening_out_counts_does_not_bring_very_hot_volumes_together() {
    for seed in 0..200 {
        let (mut nodes, mut demands) = generate_wave(seed, 27, 450);
        nodes.iter_mut().for_each(|node| node.load_iops = 1500);
        for (index, demand) in demands.iter_mut().enumerate() {
            demand.load_iops = if index % 40 == 0 { 5000 } else { 10 };
        }
        let (actual, expected) = (run_planner(&nodes, &demands).1, compute_greedy_load(&nodes, &demands));
        assert!(actual <= expected * 11 / 10, "seed {seed}: {actual} IOPS, against {expected}");
    }
}

/// Drains five nodes with commands `interval` apart. Returns the busiest receiver's target count,
/// its optimum, and the moves beyond one for each target of the wave.
pub fn drain_one_by_one(interval: Duration, seed: u64) -> (u64, u64, u64) {
    let mut model = Model::new(30, 30);
    model.create_uneven_fleet(3000, seed);
    let before: Vec<_> = (0..30)
        .map(|index| NodeLoad { target_count: model.get_node(index).target_count, load_iops: 0 })
        .collect();
    let mut demands = Vec::new();
    for volume in
        model.list_volumes().iter().filter(|volume| (0..5).any(|index| volume.target_node == get_name(index)))
    {
        let outside =
            (5..30).filter(|&index| volume.replicas.iter().any(|replica| replica.node == get_name(index)));
        let mut demand = Demand { load_iops: 0, candidates: outside.collect(), current: None };
        if demand.candidates.is_empty() {
            demand.candidates.extend(5..30);
        }
        demands.push(demand);
    }
    for index in 0..5 {
        model.drain(&[index], &format!("label-{index}"), false);
        model.run_for(interval);
    }
    model.wait_for_state(&[0, 1, 2, 3, 4], NodeState::Drained);
    let counts = (5..30).map(|index| (model.get_node(index).target_count, before[index].target_count));
    let busiest = counts.filter(|(after, before)| after > before).map(|(after, _)| after).max().unwrap();
    (
        busiest,
        compute_optimum(&before, &demands),
        model.get_counters().switchover_count - demands.len() as u64,
    )
}

#[test]
fn commands_moments_apart_are_planned_as_one_wave() {
    let (busiest, optimum, extra_move_count) = drain_one_by_one(Duration::from_millis(100), 1);
    assert!(busiest * 10 <= optimum * 11, "{busiest} targets, optimum {optimum}");
    assert_eq!(extra_move_count, 0);
}

#[test]
fn commands_a_second_apart_end_within_a_tenth_of_the_optimum() {
    let (busiest, optimum, _) = drain_one_by_one(Duration::from_secs(1), 2);
    assert!(busiest * 10 <= optimum * 11, "{busiest} targets, optimum {optimum}");
}
