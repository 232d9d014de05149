//! The health gate, checks and windows of a rollout.

use std::time::Duration;

use voldrain_api::{
    self as api, HoldReason, NodeState, RolloutAction, RolloutNodePhase as Phase, RolloutSettings,
    RolloutState,
};
use voldrain_reconciler::{Command, FleetMeasurements, SlowVolume};

use crate::model::Model;
use crate::operator::*;
use crate::rollout::start_small_rollout;

pub fn build_request(wave_size: u32, settings: RolloutSettings) -> api::RolloutRequest {
    api::RolloutRequest {
        label: "patch".into(),
        wave_size,
        settings: Box::new(settings),
        ..Default::default()
    }
}

pub fn create_model() -> Model {
    let mut model = Model::new(6, 6);
    model.create_fleet(60);
    model
}

pub fn measure_slow_volume(mean_latency_ms: u64, longest_wait_ms: u64) -> FleetMeasurements {
    let volume = SlowVolume {
        name: "volume-7".into(),
        mean_latency: Duration::from_millis(mean_latency_ms),
        longest_wait: Duration::from_millis(longest_wait_ms),
        node: get_name(3),
        message: "the disk of node-3 is slow".into(),
    };
    FleetMeasurements { slow_volumes: vec![volume], ..Default::default() }
}

impl Model {
    pub fn restart_wave(&mut self) -> Vec<usize> {
        let wave = self.wait_for_wave();
        self.stop_wave(&wave);
        wave.iter().for_each(|&index| self.start_node(index));
        wave
    }

    /// Returns the hold after it has lasted for 8 s, in which no node had the rollout's label.
    #[track_caller]
    pub fn expect_hold(&mut self, reason: HoldReason) -> api::RolloutHold {
        self.wait_until(reason.as_str(), |model| {
            model.get_rollout().hold.is_some_and(|hold| hold.reason == reason)
        });
        let started_count = self.events.iter().filter(|event| event.kind == "drain").count();
        self.run_for(Duration::from_secs(8));
        assert_eq!(self.events.iter().filter(|event| event.kind == "drain").count(), started_count);
        let hold = self.get_rollout().hold.unwrap();
        assert_eq!(hold.reason, reason, "{hold:?}");
        hold
    }

    fn claim_window(&mut self, window: Duration, settings: RolloutSettings) {
        let window_ms = Some(window.as_millis() as u64);
        let runner = api::ClaimRequest {
            id: "runner".into(),
            description: "runner".into(),
            timeout_ms: 3_600_000,
            window_ms,
        };
        self.execute(Command::StartRollout(api::RolloutRequest {
            runner: Some(runner),
            ..build_request(1, settings)
        }))
        .unwrap();
    }
}

#[test]
fn node_that_was_dead_at_the_start_holds_only_itself() {
    let mut model = create_model();
    model.kill_node(0);
    model.run_for(Duration::from_secs(5));
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    model.execute(Command::StartRollout(build_request(1, Default::default()))).unwrap();
    for _ in 0..5 {
        assert_ne!(model.restart_wave(), [0]);
    }
    assert_eq!(model.expect_hold(HoldReason::NodesUnavailable).nodes, [get_name(0)]);
    model.start_node(0);
    assert_eq!(model.finish_rollout(), [[0]]);
}

#[test]
fn node_that_dies_during_the_rollout_holds_it_until_an_operator_knows() {
    let cordon =
        Command::Cordon(api::LabelRequest { nodes: get_names(&[5]), label: "dead".into(), reason: None });
    for command in [cordon, Command::UpdateRollout { label: "patch".into(), action: RolloutAction::Accept }] {
        let mut model = create_model();
        let request =
            api::RolloutRequest { nodes: get_names(&[0, 1, 2]), ..build_request(1, Default::default()) };
        model.execute(Command::StartRollout(request)).unwrap();
        let wave = model.wait_for_wave();
        model.stop_wave(&wave);
        model.kill_node(5);
        model.start_node(wave[0]);
        let hold = model.expect_hold(HoldReason::Redundancy);
        assert_eq!((&hold.nodes, hold.volume_count), (&get_names(&[5]), model.get_node(5).replica_count));
        assert!(hold.volumes.iter().all(|volume| volume.message.contains("node-5")), "{hold:?}");
        assert_eq!(model.events.iter().filter(|event| event.message.contains("lost redundancy")).count(), 1);
        model.execute(command).unwrap();
        assert_eq!(model.finish_rollout().len(), 2);
    }
}

#[test]
fn latency_holds_while_it_exceeds_both_its_limit_and_twice_its_baseline() {
    let mut model = create_model();
    model.core.set_measurements(measure_slow_volume(150, 200));
    model.start_rollout(2);
    model.restart_wave();
    model.core.set_measurements(measure_slow_volume(301, 400));
    let hold = model.expect_hold(HoldReason::Latency);
    assert_eq!((hold.volumes[0].volume.as_str(), hold.nodes), ("volume-7", get_names(&[3])));
    model.core.set_measurements(measure_slow_volume(299, 400));
    assert_eq!(model.finish_rollout().len(), 2);
}

#[test]
fn pause_during_a_drain_holds_the_next_wave_for_five_minutes() {
    let (mut model, _) = start_small_rollout();
    model.core.set_measurements(measure_slow_volume(1, 5001));
    model.core.set_measurements(FleetMeasurements::default());
    model.restart_wave();
    model.run_for(Duration::from_secs(280));
    assert_eq!(model.expect_hold(HoldReason::Pause).volumes[0].message, "the disk of node-3 is slow");
    assert_eq!(model.finish_rollout().len(), 2);
}

#[test]
fn hold_for_a_pause_survives_an_election_and_does_not_return_after_it_has_ended() {
    for is_accepted in [false, true] {
        let (mut model, _) = start_small_rollout();
        model.core.set_measurements(measure_slow_volume(1, 5001));
        model.core.set_measurements(FleetMeasurements::default());
        model.restart_wave();
        model.restart_controller();
        assert_eq!(model.expect_hold(HoldReason::Pause).volumes[0].message, "the disk of node-3 is slow");
        if is_accepted {
            model.update_rollout(RolloutAction::Accept).unwrap();
        } else {
            model.run_for(Duration::from_secs(300));
        }
        model.restart_controller();
        assert_eq!(model.finish_rollout().len(), 2);
    }
}

#[test]
fn disabled_gate_holds_nothing_and_is_enabled_again_by_the_next_run() {
    let mut model = create_model();
    let settings = RolloutSettings { health_gate_disabled: true, ..Default::default() };
    model.execute(Command::StartRollout(build_request(1, settings))).unwrap();
    model.core.set_measurements(measure_slow_volume(500, 9000));
    model.restart_wave();
    model.restart_wave();
    model.start_rollout(1);
    model.expect_hold(HoldReason::Latency);
}

#[test]
fn canary_whose_disk_turns_slow_within_the_settle_time_holds_the_rollout() {
    let mut model = create_model();
    model.nodes.iter_mut().for_each(|node| node.disk_latency = Some(Duration::from_millis(1)));
    model.core.set_measurements(FleetMeasurements { has_load: true, ..Default::default() });
    let settings = RolloutSettings { canary: true, ..Default::default() };
    model.execute(Command::StartRollout(build_request(3, settings))).unwrap();
    let [canary] = model.restart_wave()[..] else { panic!("the first wave has several nodes") };
    model.expect_hold(HoldReason::Settling);
    model.nodes[canary].disk_latency = Some(Duration::from_millis(12));
    let hold = model.expect_hold(HoldReason::UnhealthyNode);
    assert!(hold.nodes == [get_name(canary)] && hold.message.contains("takes 12"), "{hold:?}");
    model.nodes[canary].disk_latency = Some(Duration::from_millis(1));
    assert_eq!(model.finish_rollout().concat().len(), 5);
}

#[test]
fn restarted_node_stays_retired_until_its_check_passes() {
    let mut model = create_model();
    let settings = RolloutSettings { check_command: Some("check".into()), ..Default::default() };
    model.execute(Command::StartRollout(build_request(2, settings))).unwrap();
    let wave = model.restart_wave();
    model.restart_controller();
    model.wait_until("both nodes wait", |model| model.list_nodes_in_phase(Phase::Checking) == wave);
    model.update_rollout(RolloutAction::CheckPassed { node: get_name(wave[0]), runner: None }).unwrap();
    let message = "exit code 1".into();
    model
        .update_rollout(RolloutAction::CheckFailed { node: get_name(wave[1]), runner: None, message })
        .unwrap();
    model.run_for(Duration::from_secs(10));
    assert_eq!(
        (model.get_rollout().state, model.get_node(wave[1]).state),
        (RolloutState::Failed, NodeState::Retired)
    );
    assert_eq!(model.list_nodes_in_phase(Phase::Done), [wave[0]]);

    // A rerun must not drop the check by omitting it, and must not restart the node again.
    let error = model.execute(Command::StartRollout(build_request(2, Default::default()))).unwrap_err();
    assert!(error.message.contains("has the check \"check\""), "{error}");
    let request = api::RolloutRequest { replace_commands: true, ..build_request(2, Default::default()) };
    model.execute(Command::StartRollout(request)).unwrap();
    assert_eq!(model.finish_rollout().concat().len(), 4);
}

#[test]
fn wave_starts_only_if_the_measured_duration_fits_the_window() {
    let mut model = create_model();
    model.claim_window(Duration::from_secs(50), Default::default());
    for _ in 0..2 {
        let [index] = model.wait_for_wave()[..] else { panic!("the wave has several nodes") };
        model.start_command(index, "runner").unwrap();
        model.kill_node(index);
        model.report_success(index, "runner").unwrap();
        model.run_for(Duration::from_secs(18));
        model.start_node(index);
    }
    assert!(model.expect_hold(HoldReason::Window).message.contains("expected to take 18."));
    model.restart_controller();
    model.expect_hold(HoldReason::Window);
    model.claim_window(Duration::from_secs(30), Default::default());
    assert_eq!(model.wait_for_wave().len(), 1);
}

#[test]
fn wave_that_has_not_started_its_commands_is_released_when_its_time_is_over() {
    for (wave_time_ms, expected_seconds) in [(None, 30), (Some(10_000), 20)] {
        let mut model = create_model();
        model.claim_window(Duration::from_secs(30), RolloutSettings { wave_time_ms, ..Default::default() });
        let duration =
            model.wait_until("the release", |model| model.list_nodes_in_phase(Phase::Pending).len() == 6);
        assert_eq!(duration.as_secs_f64().round(), f64::from(expected_seconds));
        model.expect_hold(HoldReason::Window);
        assert_eq!(model.core.list_drains(), []);
    }
}

#[test]
fn operator_releases_a_started_node_only_after_its_runner_is_gone() {
    let (mut model, wave) = start_small_rollout();
    model.claim_rollout("first").unwrap();
    model.start_command(wave[0], "first").unwrap();
    let release = RolloutAction::Release { node: get_name(wave[0]) };
    assert!(model.update_rollout(release.clone()).is_err());
    model.wait_for_claim_expiry();
    model.update_rollout(release).unwrap();
    model.wait_until_healthy();
    assert_eq!(model.core.list_drains(), []);
    model.start_rollout(2);
    assert_eq!(model.finish_rollout().concat().len(), 6);
}

#[test]
fn rerun_keeps_the_settings_that_it_omits() {
    let mut model = create_model();
    let settings =
        RolloutSettings { max_pause_ms: Some(700), command_timeout_ms: Some(9000), ..Default::default() };
    model.execute(Command::StartRollout(build_request(2, settings.clone()))).unwrap();
    model.restart_controller();
    model.start_rollout(2);
    assert_eq!(*model.get_rollout().settings, settings);
    let settings = RolloutSettings { max_latency_ms: Some(5), ..Default::default() };
    let error = model.execute(Command::StartRollout(build_request(2, settings))).unwrap_err();
    assert_eq!(error.message, "the latency limit is 5ms, expected at least 20ms");
}

#[test]
fn end_of_the_window_names_the_hold_that_used_it_up() {
    let mut model = create_model();
    model.drain(&[0, 1, 2, 3, 4, 5], "firmware", false);
    model.claim_window(Duration::from_secs(5), Default::default());
    let hold = model.expect_hold(HoldReason::Window);
    assert!(hold.nodes.len() == 6 && hold.message.contains("label firmware"), "{hold:?}");
}
