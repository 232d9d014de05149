//! Prints the figures in journal/wave-planning.md, journal/drain-pacing.md and journal/leader-load.md:
//! `cargo run --release -p voldrain-reconciler --example measure_core [planners|fleet|pacing|rollout|demotion]`

#![allow(dead_code, unused_imports, reason = "the model and its helpers are shared with the tests")]

#[path = "../tests/scenarios/model.rs"]
mod model;
#[path = "../tests/scenarios/operator.rs"]
mod operator;
#[path = "../tests/scenarios/planning.rs"]
mod planning;
#[path = "../tests/scenarios/rollout.rs"]
mod rollout;

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_api::NodeState;
use voldrain_reconciler::{Command, Config};
use voldrain_types::control::{NodeMessage, NodeStatistics};
use voldrain_types::health::{HealthSample, LinkSample};
use voldrain_types::{LagReport, NodeId};

use crate::model::Model;
use crate::planning::*;

fn measure_planners() {
    for (node_count, move_count) in [(27, 450), (290, 1500), (967, 4950)] {
        let (mut worst_excess, mut optimal_count, mut load_sum, mut slowest) = (0, 0, 0, Duration::ZERO);
        for seed in 100..120 {
            let (nodes, demands) = generate_wave(seed, node_count, move_count);
            let start = Instant::now();
            let (busiest, load) = run_planner(&nodes, &demands);
            slowest = slowest.max(start.elapsed());
            let excess = busiest - compute_optimum(&nodes, &demands);
            worst_excess = worst_excess.max(excess);
            optimal_count += u32::from(excess == 0);
            load_sum += load;
        }
        println!(
            "{move_count} moves: optimal in {optimal_count} of 20, worst excess {worst_excess}, mean peak load {}, slowest {slowest:?}",
            load_sum / 20
        );
    }
    for interval in [0, 100, 300, 1000].map(Duration::from_millis) {
        println!(
            "commands {interval:?} apart (busiest, optimum, extra moves): {:?}",
            [3, 4, 5].map(|seed| drain_one_by_one(interval, seed))
        );
    }
}

fn measure_fleet_sizes() {
    for (node_count, wave_size) in [(30, 3), (300, 10), (1000, 33)] {
        let mut model = Model::new(node_count, node_count);
        model.store_latency = Duration::from_millis(15);
        let mut measure = |name: &str, action: &dyn Fn(&mut Model)| {
            let (start, simulated_start, transaction_count) =
                (Instant::now(), model.now, model.transaction_count);
            action(&mut model);
            println!(
                "{node_count} nodes, {name}: {:?} simulated, {} transactions, {:?} of CPU with the model",
                model.now - simulated_start,
                model.transaction_count - transaction_count,
                start.elapsed()
            );
        };
        let wave: Vec<usize> = (0..wave_size).collect();
        measure("create", &|model| model.create_fleet(node_count * 150));
        measure("load", &|model| model.restart_controller());
        measure("first reports", &|model| _ = model.wait_until_healthy());
        measure("idle", &|model| model.run_for(Duration::from_secs(10)));
        measure("list", &|model| _ = model.list_volumes());
        measure("drain", &|model| {
            model.drain(&wave, "patch", false);
            model.wait_for_state(&wave, NodeState::Drained);
        });
        measure("retire", &|model| {
            model.drain(&wave, "patch", true);
            model.wait_for_state(&wave, NodeState::Retired);
        });
        measure("catch up", &|model| {
            model.uncordon(&wave, "patch");
            model.wait_until_healthy();
        });
        let id = model.submit(Command::Rebalance(voldrain_api::RebalanceRequest { dry_run: true }));
        let mut step_times = Vec::new();
        while !model.results.contains_key(&id) {
            let start = Instant::now();
            model.step();
            step_times.push(start.elapsed());
        }
        step_times.sort();
        println!(
            "{node_count} nodes, plan a rebalance: {} steps, median {:?}, longest {:?}",
            step_times.len(),
            step_times[step_times.len() / 2],
            step_times[step_times.len() - 1]
        );
    }
}

fn measure_pacing() {
    for (pause_ms, store_latency_ms) in [(2, 15), (50, 15), (2, 1), (2, 300)] {
        let mut model = Model::with_config(300, 30, Config::default());
        model.create_fleet(45_000);
        model.restart_controller();
        model.wait_until_healthy();
        model.set_pauses(Duration::from_millis(2), Duration::from_millis(pause_ms));
        model.store_latency = Duration::from_millis(store_latency_ms);
        let (wave, transaction_count) = (Vec::from_iter((0..300).step_by(30)), model.transaction_count);
        model.drain(&wave, "patch", false);
        let elapsed = model.wait_for_state(&wave, NodeState::Drained);
        println!(
            "pause {pause_ms} ms, store {store_latency_ms} ms: {elapsed:?}, {} transactions, largest batch {:?}",
            model.transaction_count - transaction_count,
            model.switchover_batches.iter().max()
        );
    }
}

fn measure_rollout() {
    for (node_count, wave_size, seed) in
        (11..21).map(|seed| (30, 3, seed)).chain([(30, 10, 13), (100, 5, 13), (300, 10, 14), (300, 10, 15)])
    {
        let mut model = Model::new(node_count, node_count);
        model.create_uneven_fleet(node_count * 150, seed);
        model.start_rollout(wave_size);
        model.finish_rollout();
        let counters = model.get_counters();
        let counts = (0..node_count).map(|index| model.get_node(index).target_count);
        println!(
            "{node_count} nodes, waves of {wave_size}: {:.3} moves a volume ({} in the rebalance), {} deltas, {} copies, targets from {:?} to {:?}, peak {}",
            counters.switchover_count as f64 / (node_count * 150) as f64,
            model
                .events
                .iter()
                .filter(|event| event.kind == "switchover" && event.message.ends_with("rebalance"))
                .count(),
            counters.delta_count,
            counters.rebuild_count,
            counts.clone().min(),
            counts.max(),
            model.peak_target_count
        );
    }
}

/// Returns the heartbeat of a node with two shards at 400,000 IOPS on 300 nodes: each has had traffic with 50 peers.
fn build_busy_heartbeat(rng: &mut SmallRng, node_count: usize) -> NodeMessage {
    let build_sample = |shard_index| {
        let mut sample = HealthSample {
            shard_index,
            duration_us: 100_000,
            work_bytes: 1 << 20,
            cpu_time_us: 20_000,
            disk_request_count: 100,
            common_round_trip_us: 20_000,
            ..Default::default()
        };
        sample.add_links((0..50).map(|_| LinkSample {
            peer: NodeId(rng.random_range(1..=node_count as u32)),
            round_trip_count: 2,
            late_round_trip_count: rng.random_bool(0.05).into(),
            segment_count: 4,
            ..Default::default()
        }));
        sample
    };
    let health_samples = Vec::from_iter((0..2).map(build_sample));
    NodeMessage::Heartbeat(NodeStatistics { health_samples, ..Default::default() })
}

/// For three seconds, every node sends the heartbeats of a busy fleet and its whole budget of demotions: 20 messages a
/// second, each with 10 requests and the 10 readmissions before them. The event loop makes one pass for each message.
fn measure_demotions() {
    const SECOND_COUNT: usize = 3;
    for node_count in [300, 1000] {
        let (mut model, mut rng) = (Model::new(node_count, node_count), SmallRng::seed_from_u64(1));
        model.create_fleet(node_count * 150);
        model.wait_until_healthy();
        model.run_for(Duration::from_secs(30));
        let mut requests = vec![Vec::new(); node_count];
        for (index, node) in model.nodes.iter().enumerate() {
            let records =
                node.inventory.volumes.values().filter(|record| record.target_node.0 as usize == index + 1);
            requests[index].extend(records.map(|record| {
                (
                    record.id,
                    record.members.iter().map(|member| member.node).find(|id| *id != record.target_node),
                )
            }));
        }
        let handle_message = |model: &mut Model, index: usize, message: NodeMessage| {
            let start = Instant::now();
            model.send_message(index, message);
            model.core.process(model.now);
            std::hint::black_box(model.core.get_next_deadline());
            start.elapsed()
        };
        let (mut report_time, mut heartbeat_time) = (Duration::ZERO, Duration::ZERO);
        let transaction_count = model.transaction_count;
        for round in 0..20 * SECOND_COUNT {
            for (index, requests) in requests.iter().enumerate() {
                let volumes = requests.iter().cycle().skip(10 * round).take(20).enumerate();
                let reports = Vec::from_iter(volumes.map(|(position, &(id, node))| LagReport {
                    requested_node: node.filter(|_| position >= 10),
                    ..model.build_lag_report(index, id)
                }));
                report_time += handle_message(&mut model, index, NodeMessage::LagReports { reports });
                if round % 2 == 0 {
                    heartbeat_time +=
                        handle_message(&mut model, index, build_busy_heartbeat(&mut rng, node_count));
                }
            }
            model.run_for(Duration::from_millis(50));
        }
        println!(
            "{node_count} nodes, in a second: {} grants in {:?} of the reconciler's thread, heartbeats in {:?}, {} transactions",
            model.demotion_verdicts.iter().filter(|verdict| verdict.is_granted).count() / SECOND_COUNT,
            report_time / SECOND_COUNT as u32,
            heartbeat_time / SECOND_COUNT as u32,
            (model.transaction_count - transaction_count) as f64 / SECOND_COUNT as f64
        );
    }
}

fn main() {
    let measurements: [(&str, fn()); 5] = [
        ("planners", measure_planners),
        ("fleet", measure_fleet_sizes),
        ("pacing", measure_pacing),
        ("rollout", measure_rollout),
        ("demotion", measure_demotions),
    ];
    let selection = std::env::args().nth(1);
    for (name, measure) in measurements {
        if selection.as_deref().is_none_or(|selection| selection == name) {
            measure();
        }
    }
}
