//! Seeded sequences of commands and faults. The model checks every commit, and the cluster must heal.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use voldrain_api::{self as api, NodeState, Role, VolumeHealth};
use voldrain_reconciler::Command;

use crate::model::Model;
use crate::operator::*;

const NODE_COUNT: usize = 7;

fn assert_retired_nodes_are_not_needed(model: &Model) {
    for index in (0..NODE_COUNT).filter(|&index| model.get_node(index).state == NodeState::Retired) {
        let query = api::VolumeQuery { node: Some(get_name(index)), ..Default::default() };
        for volume in model.core.iter_volumes(&query).unwrap() {
            assert!(
                volume
                    .replicas
                    .iter()
                    .all(|replica| replica.node != get_name(index) || replica.role == Role::Stale)
            );
        }
        assert!(model.check_ok_to_stop(&[index]).ok);
    }
}

/// With the faults still in place, whatever remains on a node for 10 s after a minute must be a blocker.
fn assert_remaining_volumes_are_named(model: &mut Model) {
    model.resume_copying();
    model.run_for(Duration::from_secs(60));
    let list_unnamed = |model: &Model| {
        let drains = model.core.list_drains().into_iter();
        Vec::from_iter(drains.filter(|drain| (drain.blockers.len() as u64) < drain.remaining_count))
    };
    let mut unnamed = list_unnamed(model);
    for _ in 0..10 {
        model.run_for(Duration::from_secs(1));
        let latest = list_unnamed(model);
        unnamed.retain(|drain| latest.iter().any(|other| other.node == drain.node));
    }
    assert_eq!(unnamed, []);
}

fn inject_faults(seed: u64) -> Model {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut model = Model::new(NODE_COUNT, NODE_COUNT);
    model.create_uneven_fleet(20, seed);
    for _ in 0..60 {
        let index = rng.random_range(0..NODE_COUNT);
        let (nodes, label, volume) =
            (get_names(&[index]), "patch".to_owned(), format!("volume-{}", rng.random_range(0..25)));
        let is_set = rng.random_bool(0.3);
        let command = match rng.random_range(0..16) {
            0 | 1 => Command::Drain(api::DrainRequest { nodes, label, retire: !is_set, reason: None }),
            2..=4 => Command::Uncordon(api::LabelRequest { nodes, label, reason: None }),
            5 => Command::Move { volume, request: api::MoveRequest { to: get_name(index) } },
            6 => Command::DeleteVolume { volume, force: true },
            7 => {
                let spec =
                    api::VolumeSpec { replicas: Some(rng.random_range(1..=4)), ..build_spec(&volume, &[]) };
                Command::Apply(api::ApplyRequest { volumes: vec![spec], dry_run: false })
            }
            8 => Command::Detach {
                volume,
                request: api::DetachRequest { host_nqn: get_host_nqn(0), force: true },
            },
            9 => Command::Evacuate(api::EvacuateRequest { nodes, cancel: !is_set }),
            choice => {
                match choice {
                    10 if is_set => model.restart_controller(),
                    10 => model.close_stream(index),
                    11 => model.change_node(index, |node| node.blocks_inbound_links = is_set),
                    12 if is_set => model.is_copying_stalled = true,
                    12 => model.resume_copying(),
                    _ if !model.nodes[index].is_running => model.start_node(index),
                    _ if is_set => model.kill_node(index),
                    _ => model.store_latency = Duration::from_millis(rng.random_range(1..100)),
                }
                Command::Rebalance(api::RebalanceRequest { dry_run: !is_set })
            }
        };
        model.submit(command);
        for _ in 0..rng.random_range(1..12_u32).pow(2) {
            model.step();
            assert_retired_nodes_are_not_needed(&model);
        }
    }
    model
}

fn run_seed(seed: u64) -> Model {
    let mut model = inject_faults(seed);
    model.resume_copying();
    for index in 0..NODE_COUNT {
        model.change_node(index, |node| node.blocks_inbound_links = false);
        if !model.nodes[index].is_running {
            model.start_node(index);
        }
    }
    let all_nodes: Vec<usize> = (0..NODE_COUNT).collect();
    model.uncordon(&all_nodes, "patch");
    model
        .execute(Command::Evacuate(api::EvacuateRequest { nodes: get_names(&all_nodes), cancel: true }))
        .unwrap();
    model.wait_until("every volume has its replica count", |model| {
        model.list_volumes().iter().all(|volume| {
            volume.ready
                && volume.health == VolumeHealth::Healthy
                && volume.replicas.len() == usize::from(volume.replica_count)
        })
    });
    model
}

/// `SEED_COUNT` in the environment runs more seeds.
pub fn run_seeds<T>(run_seed: fn(u64) -> T) {
    for seed in 0..std::env::var("SEED_COUNT").map_or(100, |count| count.parse().unwrap()) {
        assert!(std::panic::catch_unwind(|| run_seed(seed)).is_ok(), "seed {seed} failed");
    }
}

#[test]
fn cluster_heals_after_random_commands_and_faults() {
    run_seeds(run_seed);
}

#[test]
fn every_volume_that_remains_on_a_node_is_a_blocker() {
    run_seeds(|seed| assert_remaining_volumes_are_named(&mut inject_faults(seed)));
}

#[test]
fn same_inputs_give_the_same_decisions() {
    let (first, second) = (run_seed(1), run_seed(1));
    assert!(first.store == second.store && first.events == second.events);
}
