//! Upgrade groups keep a wave from taking two replicas of one volume.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{self as api, HoldReason, NodeState, RolloutSettings};
use voldrain_reconciler::{Command, Config, FleetMeasurements};

use crate::model::{Model, ModelNode};
use crate::operator::*;
use crate::rollout_gate::build_request;

fn list_groups(model: &Model) -> Vec<u32> {
    (0..model.nodes.len()).map(|index| model.get_node(index).upgrade_group.unwrap()).collect()
}

/// Returns the number of groups of each size.
fn count_group_sizes(model: &Model) -> Vec<(usize, usize)> {
    let mut groups = list_groups(model);
    groups.sort_unstable();
    let mut counts = BTreeMap::new();
    groups.chunk_by(u32::eq).for_each(|group| *counts.entry(group.len()).or_default() += 1);
    counts.into_iter().collect()
}

fn plan_waves(model: &Model, wave_size: u32, settings: RolloutSettings) -> Vec<api::PlannedWave> {
    model.core.plan_rollout(&build_request(wave_size, settings)).unwrap().waves
}

fn count_exposed(waves: &[api::PlannedWave]) -> usize {
    waves.iter().map(|wave| wave.exposed_volumes.len()).sum()
}

fn wait_until_repaired(model: &mut Model) {
    model.wait_until("no volume shares a group", |model| {
        let background = model.core.get_background();
        background.shared_group_volume_count + background.replica_move_count == 0
    });
}

/// Returns a fleet without declared domains whose replicas are spread at random, as release 0.4.0 leaves it.
fn create_ungrouped_fleet(node_count: usize, volume_count: usize) -> Model {
    let mut model =
        Model::with_config(node_count, node_count, Config { upgrade_group_size: 1, ..Config::default() });
    model.create_fleet(volume_count);
    for bytes in model.store.values_mut() {
        if let voldrain_reconciler::Record::Node(mut node) =
            voldrain_reconciler::Record::decode(bytes).unwrap()
        {
            node.upgrade_group = None;
            *bytes = voldrain_reconciler::Record::Node(node).encode();
        }
    }
    model
}

fn restart_with_group_size(model: &mut Model, upgrade_group_size: usize) {
    model.config.upgrade_group_size = upgrade_group_size;
    model.restart_controller();
    model.run_for(Duration::from_secs(5));
}

#[test]
fn groups_are_as_large_as_a_wave_and_contain_whole_failure_domains() {
    for (node_count, domain_count, expected) in [
        (6, 6, vec![(1, 6)]),
        (30, 30, vec![(3, 10)]),
        (120, 120, vec![(10, 12)]),
        (120, 24, vec![(10, 12)]),
        (120, 15, vec![(8, 15)]),
        (120, 3, vec![(40, 3)]),
    ] {
        let model = Model::new(node_count, domain_count);
        assert_eq!(count_group_sizes(&model), expected, "{node_count} nodes in {domain_count} domains");
        let groups = list_groups(&model);
        assert!((0..node_count).all(|index| groups[index] == groups[index % domain_count]));
    }
}

#[test]
fn rollout_of_a_new_fleet_exposes_no_volume() {
    let mut model = Model::new(300, 300);
    model.create_fleet(45_000);
    let waves = plan_waves(&model, 10, Default::default());
    assert_eq!((waves.len(), count_exposed(&waves)), (30, 0));
    // Two machines of the control plane in one group, and a canary, each cost a wave.
    let groups = list_groups(&model);
    let control_plane = Vec::from_iter((0..300).filter(|&index| groups[index] == groups[17]).take(2));
    let control_plane_hosts = get_names(&control_plane);
    model.core.set_measurements(FleetMeasurements { control_plane_hosts, ..Default::default() });
    let waves = plan_waves(&model, 10, RolloutSettings { canary: true, ..Default::default() });
    assert!(waves.len() <= 32 && count_exposed(&waves) == 0, "{} waves", waves.len());
    for wave_size in [3, 7, 20] {
        assert_eq!(count_exposed(&plan_waves(&model, wave_size, Default::default())), 0, "{wave_size}");
    }
}

#[test]
fn upgraded_fleet_is_repaired_in_the_background_unless_that_is_paused() {
    let mut model = create_ungrouped_fleet(30, 900);
    assert!(count_exposed(&plan_waves(&model, 3, Default::default())) > 0);
    model.execute(Command::SetBackground(api::BackgroundRequest { paused: true })).unwrap();
    restart_with_group_size(&mut model, 10);
    model.run_for(Duration::from_secs(20));
    let shared_count = model.core.get_background().shared_group_volume_count;
    assert!(shared_count > 0 && model.get_counters().replica_move_count == 0);

    model.execute(Command::SetBackground(api::BackgroundRequest { paused: false })).unwrap();
    wait_until_repaired(&mut model);
    let move_count = model.get_counters().replica_move_count;
    assert!((shared_count..shared_count * 11 / 10).contains(&move_count), "{move_count} for {shared_count}");
    let waves = plan_waves(&model, 3, Default::default());
    assert_eq!((waves.len(), count_exposed(&waves)), (10, 0));
    model.start_rollout(3);
    assert_eq!(model.finish_rollout().len(), 10);
    assert_eq!(model.get_counters().replica_move_count, move_count);
}

#[test]
fn new_nodes_and_a_new_leader_regroup_no_node() {
    let mut model = Model::new(25, 25);
    model.create_fleet(200);
    let groups = list_groups(&model);
    for index in 25..45 {
        let (name, failure_domain) = (get_name(index), format!("domain-{index}"));
        let mut node = ModelNode::default();
        (node.name, node.failure_domain) = (name, failure_domain);
        model.nodes.push(node);
        model.start_node(index);
        model.run_for(Duration::from_secs(1));
    }
    restart_with_group_size(&mut model, 10);
    model.run_for(Duration::from_secs(15));
    assert_eq!(list_groups(&model)[..25], groups);
    assert_eq!(count_group_sizes(&model), [(4, 5), (5, 5)]);
    assert_eq!(model.get_counters().replica_move_count, 0);
}

#[test]
fn groups_follow_a_change_of_their_size() {
    let mut model = Model::with_config(60, 60, Config { upgrade_group_size: 2, ..Config::default() });
    model.create_fleet(300);
    restart_with_group_size(&mut model, 4);
    assert_eq!(count_group_sizes(&model), [(4, 15)]);
    wait_until_repaired(&mut model);
    assert_eq!(count_exposed(&plan_waves(&model, 4, Default::default())), 0);
    restart_with_group_size(&mut model, 1);
    assert_eq!(count_group_sizes(&model), [(1, 60)]);
}

#[test]
fn limit_on_exposed_volumes_shrinks_the_waves() {
    let mut model = create_ungrouped_fleet(12, 60);
    let unlimited = plan_waves(&model, 4, Default::default());
    let settings = RolloutSettings { max_exposed_volumes: Some(2), ..Default::default() };
    let waves = plan_waves(&model, 4, settings.clone());
    assert!(unlimited.iter().any(|wave| wave.exposed_volumes.len() > 2));
    assert!(waves.iter().all(|wave| wave.exposed_volumes.len() <= 2) && waves.len() < 12, "{waves:?}");
    model.execute(Command::StartRollout(build_request(4, settings))).unwrap();
    for planned in &waves {
        model.wait_for_wave();
        let has_one_replica = |volume: &api::Volume| {
            volume.replicas.iter().filter(|replica| replica.role == api::Role::InSync).count() == 1
        };
        let volumes = model.list_volumes().into_iter().filter(has_one_replica);
        let mut names = Vec::from_iter(volumes.map(|volume| volume.name));
        names.sort();
        assert_eq!(names, planned.exposed_volumes);
        model.restart_wave();
    }
}

#[test]
fn limit_on_exposed_volumes_counts_the_nodes_that_others_have_retired() {
    let mut model = Model::new(6, 6);
    model.create_volume(&[0, 1, 2]);
    model.drain(&[0], "firmware", true);
    model.wait_for_state(&[0], NodeState::Retired);
    let drain =
        api::DrainRequest { nodes: get_names(&[1]), label: "patch".into(), retire: true, reason: None };
    assert_eq!(model.core.plan_drain(&drain).unwrap().exposed_volumes, ["volume"]);
    let settings = RolloutSettings { max_exposed_volumes: Some(0), ..Default::default() };
    let request = api::RolloutRequest { nodes: get_names(&[1, 5]), ..build_request(2, settings) };
    model.execute(Command::StartRollout(request)).unwrap();
    assert_eq!(model.restart_wave(), [5]);
    assert_eq!(model.expect_hold(HoldReason::Redundancy).volumes[0].volume, "volume");
    model.uncordon(&[0], "firmware");
    assert_eq!(model.finish_rollout(), [[1]]);
}
