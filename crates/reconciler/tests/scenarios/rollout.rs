use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{
    self as api, ApiError, ErrorKind, NodeState, RolloutAction, RolloutNodePhase as Phase, RolloutState,
};
use voldrain_reconciler::{Command, Reply};

use crate::model::Model;
use crate::operator::*;

const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);

impl Model {
    pub fn start_rollout(&mut self, wave_size: u32) {
        let request = api::RolloutRequest {
            label: "patch".into(),
            wave_size,
            nodes: Vec::new(),
            late_node_timeout_ms: Some(10_000),
            ..Default::default()
        };
        self.execute(Command::StartRollout(request)).unwrap();
    }

    pub fn claim_rollout(&mut self, runner: &str) -> Result<Reply, ApiError> {
        let timeout_ms = CLAIM_TIMEOUT.as_millis() as u64;
        self.execute(Command::StartRollout(api::RolloutRequest {
            label: "patch".into(),
            wave_size: 2,
            runner: Some(api::ClaimRequest {
                id: runner.into(),
                description: runner.into(),
                timeout_ms,
                window_ms: None,
            }),
            ..Default::default()
        }))
    }

    pub fn start_command(&mut self, index: usize, runner: &str) -> Result<Reply, ApiError> {
        self.update_rollout(RolloutAction::CommandStarted {
            node: get_name(index),
            runner: Some(runner.into()),
        })
    }

    pub fn report_success(&mut self, index: usize, runner: &str) -> Result<Reply, ApiError> {
        self.update_rollout(RolloutAction::CommandSucceeded {
            node: get_name(index),
            runner: Some(runner.into()),
        })
    }

    pub fn wait_for_claim_expiry(&mut self) -> Duration {
        self.wait_until("the claim expires", |model| model.get_rollout().runner.is_none())
    }

    pub fn get_rollout(&self) -> api::Rollout {
        self.core.get_rollout("patch").unwrap()
    }

    pub fn update_rollout(&mut self, action: RolloutAction) -> Result<Reply, ApiError> {
        self.execute(Command::UpdateRollout { label: "patch".into(), action })
    }

    pub fn list_nodes_in_phase(&self, phase: Phase) -> Vec<usize> {
        let nodes = self.get_rollout().nodes.into_iter().filter(|node| node.phase == phase);
        nodes.map(|node| node.name["node-".len()..].parse().unwrap()).collect()
    }

    /// Returns the next nodes that are ready, or none once the rollout is complete.
    pub fn wait_for_wave(&mut self) -> Vec<usize> {
        self.wait_until("a wave is ready", |model| {
            let rollout = model.get_rollout();
            rollout.nodes.iter().any(|node| node.phase == Phase::Ready)
                || rollout.state == RolloutState::Completed
        });
        self.list_nodes_in_phase(Phase::Ready)
    }

    /// Stops a retired node as a reboot does.
    pub fn terminate_node(&mut self, index: usize) {
        self.send_message(index, voldrain_types::control::NodeMessage::ShutdownRequested);
        self.run_for(Duration::from_millis(100));
        self.kill_node(index);
    }

    pub fn stop_wave(&mut self, wave: &[usize]) {
        assert!(self.check_ok_to_stop(wave).ok);
        for &index in wave {
            self.update_rollout(RolloutAction::CommandStarted { node: get_name(index), runner: None })
                .unwrap();
            self.kill_node(index);
            self.update_rollout(RolloutAction::CommandSucceeded { node: get_name(index), runner: None })
                .unwrap();
        }
        self.run_for(Duration::from_millis(200));
        assert_eq!(self.count_unavailable(), 0);
    }

    /// Runs the remaining waves, and returns them.
    pub fn finish_rollout(&mut self) -> Vec<Vec<usize>> {
        let mut waves = Vec::new();
        loop {
            let wave = self.wait_for_wave();
            if wave.is_empty() {
                return waves;
            }
            let target_counts = (0..self.nodes.len()).map(|index| self.get_node(index).target_count);
            self.peak_target_count = target_counts.fold(self.peak_target_count, u64::max);
            self.stop_wave(&wave);
            wave.iter().for_each(|&index| self.start_node(index));
            waves.push(wave);
        }
    }
}

pub fn start_small_rollout() -> (Model, Vec<usize>) {
    let mut model = Model::new(6, 6);
    model.create_fleet(60);
    model.start_rollout(2);
    let wave = model.wait_for_wave();
    (model, wave)
}

/// Requires at most 1.5 switchovers a volume, the final rebalance included, and every target count
/// within `max_deviation` of the mean of 150.
fn check_rollout_moves(node_count: usize, wave_size: u32, max_deviation: u64) {
    let volume_count = 150 * node_count as u64;
    let mut model = Model::new(node_count, node_count);
    model.create_uneven_fleet(volume_count as usize, 7);
    model.start_rollout(wave_size);
    assert_eq!(model.finish_rollout().len(), node_count / wave_size as usize);
    model.wait_until_healthy();
    let counters = model.get_counters();
    assert!((volume_count..=volume_count * 3 / 2).contains(&counters.switchover_count), "{counters:?}");
    assert_eq!(counters.failover_count, 0);
    assert!(
        (0..node_count)
            .map(|index| model.get_node(index))
            .all(|node| node.state == NodeState::Schedulable
                && node.target_count.abs_diff(150) <= max_deviation)
    );
}

#[test]
fn rollout_of_30_uneven_nodes_needs_at_most_one_and_a_half_moves_a_volume() {
    check_rollout_moves(30, 3, 30);
}

#[test]
fn rollout_of_300_uneven_nodes_needs_at_most_one_and_a_half_moves_a_volume() {
    check_rollout_moves(300, 10, 15);
}

#[test]
fn waves_follow_failure_domains_and_need_no_delta() {
    let mut model = Model::new(12, 4);
    model.create_fleet(240);
    model.start_rollout(4);
    for wave in model.finish_rollout() {
        assert_eq!((wave.len(), BTreeSet::from_iter(wave.iter().map(|index| index % 4)).len()), (3, 1));
    }
    assert_eq!(model.get_counters().delta_count, 0);
}

#[test]
fn rollout_resumes_after_restarts_of_the_controller_and_the_client() {
    let (mut model, wave) = start_small_rollout();
    for &index in &wave {
        model.update_rollout(RolloutAction::CommandStarted { node: get_name(index), runner: None }).unwrap();
    }
    model.terminate_node(wave[0]);
    model.start_node(wave[0]);
    model.restart_controller();
    model.run_for(Duration::from_secs(1));
    model.claim_rollout("successor").unwrap();
    model.run_for(Duration::from_secs(2));
    assert_eq!(model.list_nodes_in_phase(Phase::Unresolved), wave);
    model.update_rollout(RolloutAction::Release { node: get_name(wave[0]) }).unwrap();
    model.run_for(Duration::from_secs(2));
    assert_eq!(
        (model.list_nodes_in_phase(Phase::Done), model.list_nodes_in_phase(Phase::Unresolved)),
        (vec![wave[0]], vec![wave[1]])
    );
    model.update_rollout(RolloutAction::ReleaseClaim { runner: "successor".into() }).unwrap();
    model.update_rollout(RolloutAction::Retry { node: get_name(wave[1]) }).unwrap();
    model.start_rollout(2);
    let remaining = model.finish_rollout().concat();
    assert!(remaining.len() == 5 && !remaining.contains(&wave[0]));
    model.start_rollout(2);
    assert_eq!(model.get_rollout().state, RolloutState::Completed);
}

#[test]
fn failed_command_stops_the_rollout_until_it_is_resumed() {
    let (mut model, wave) = start_small_rollout();
    model.update_rollout(RolloutAction::CommandStarted { node: get_name(wave[0]), runner: None }).unwrap();
    model
        .update_rollout(RolloutAction::CommandFailed {
            node: get_name(wave[0]),
            runner: None,
            message: "exit code 1".into(),
        })
        .unwrap();
    let error = model
        .update_rollout(RolloutAction::CommandStarted { node: get_name(wave[1]), runner: None })
        .unwrap_err();
    assert_eq!((error.kind, model.get_rollout().state), (ErrorKind::Conflict, RolloutState::Failed));
    model.update_rollout(RolloutAction::Resume).unwrap();
    assert_eq!(model.finish_rollout().concat().len(), 6);
}

#[test]
fn paused_rollout_finishes_its_wave_and_starts_no_other() {
    let (mut model, wave) = start_small_rollout();
    model.stop_wave(&wave);
    model.update_rollout(RolloutAction::Pause).unwrap();
    wave.iter().for_each(|&index| model.start_node(index));
    model.run_for(Duration::from_secs(10));
    assert_eq!((model.list_nodes_in_phase(Phase::Done), model.core.list_drains()), (wave, Vec::new()));
}

#[test]
fn abort_removes_the_labels() {
    let (mut model, _) = start_small_rollout();
    model.update_rollout(RolloutAction::Abort).unwrap();
    model.wait_until_healthy();
    assert!(model.core.list_drains().is_empty());
}

#[test]
fn withdrawn_label_pauses_the_rollout_and_revokes_the_offer() {
    let (mut model, wave) = start_small_rollout();
    model.uncordon(&wave[..1], "patch");
    assert_eq!(model.get_rollout().state, RolloutState::Paused);
    assert!(
        model
            .update_rollout(RolloutAction::CommandStarted { node: get_name(wave[0]), runner: None })
            .is_err()
    );
}

#[test]
fn late_node_is_left_behind() {
    let (mut model, wave) = start_small_rollout();
    model.stop_wave(&wave);
    model.start_node(wave[0]);
    assert_eq!(model.finish_rollout().len(), 2);
    assert_eq!(model.list_nodes_in_phase(Phase::Skipped), [wave[1]]);
}

pub fn build_rollout(label: &str, nodes: &[usize]) -> Command {
    let request = api::RolloutRequest {
        label: label.into(),
        wave_size: 1,
        nodes: get_names(nodes),
        ..Default::default()
    };
    Command::StartRollout(request)
}

#[test]
fn completed_label_restarts_only_further_nodes_that_are_named() {
    let mut model = Model::new(4, 4);
    model.create_fleet(20);
    for (nodes, expected) in [(&[0][..], &[0][..]), (&[1], &[1]), (&[0], &[]), (&[0, 1, 2], &[2])] {
        model.execute(build_rollout("patch", nodes)).unwrap();
        assert_eq!(model.finish_rollout().concat(), expected, "{nodes:?}");
    }
    let error = model.execute(build_rollout("patch", &[])).unwrap_err();
    assert!(error.kind == ErrorKind::Conflict && error.message.contains("include node-3;"), "{error}");
}

#[test]
fn label_that_no_url_can_address_is_refused() {
    let mut model = Model::new(1, 1);
    for label in [".", ".."] {
        assert_eq!(model.execute(build_rollout(label, &[])).unwrap_err().kind, ErrorKind::InvalidArgument);
    }
}

#[test]
fn claim_excludes_other_runners_and_lasts_its_whole_timeout_under_a_new_leader() {
    let (mut model, wave) = start_small_rollout();
    model.claim_rollout("first").unwrap();
    model.run_for(CLAIM_TIMEOUT - Duration::from_secs(1));
    model.restart_controller();
    model.run_for(Duration::from_secs(5));
    let anonymous_start = RolloutAction::CommandStarted { node: get_name(wave[0]), runner: None };
    for result in [
        model.claim_rollout("second"),
        model.start_command(wave[0], "second"),
        model.update_rollout(anonymous_start),
    ] {
        let error = result.unwrap_err();
        assert!(error.kind == ErrorKind::Conflict && error.message.contains("first"), "{error}");
    }
    assert!(model.wait_for_claim_expiry() >= CLAIM_TIMEOUT - Duration::from_secs(5));
    assert!(model.start_command(wave[0], "first").is_err());
    assert!(model.update_rollout(RolloutAction::RenewClaim { runner: "first".into() }).is_err());
    model.claim_rollout("second").unwrap();
    assert_eq!(model.wait_for_wave(), wave);
    model.start_command(wave[0], "second").unwrap();
}

#[test]
fn time_in_which_the_controller_did_not_run_does_not_expire_a_claim() {
    let (mut model, _) = start_small_rollout();
    model.claim_rollout("first").unwrap();
    model.now += 3 * CLAIM_TIMEOUT;
    model.run_for(Duration::from_secs(1));
    model.update_rollout(RolloutAction::RenewClaim { runner: "first".into() }).unwrap();
}

#[test]
fn unresolved_start_stays_retired_and_is_repeated_only_on_an_order() {
    let (mut model, wave) = start_small_rollout();
    model.claim_rollout("first").unwrap();
    model.start_command(wave[0], "first").unwrap();
    let retry = RolloutAction::Retry { node: get_name(wave[0]) };
    assert!(model.update_rollout(retry.clone()).is_err());
    model.wait_for_claim_expiry();
    model.claim_rollout("second").unwrap();
    model.update_rollout(RolloutAction::Resume).unwrap();
    assert!(model.start_command(wave[0], "second").is_err());
    assert_eq!(model.list_nodes_in_phase(Phase::Unresolved), [wave[0]]);
    assert_eq!(model.get_node(wave[0]).state, NodeState::Retired);

    model.update_rollout(retry).unwrap();
    model.start_command(wave[0], "second").unwrap();
    assert!(model.report_success(wave[0], "first").is_err());
}

#[test]
fn runner_reports_its_result_after_its_claim_has_expired() {
    let (mut model, wave) = start_small_rollout();
    model.claim_rollout("first").unwrap();
    model.start_command(wave[0], "first").unwrap();
    model.wait_for_claim_expiry();
    model.report_success(wave[0], "first").unwrap();
    assert_eq!(model.list_nodes_in_phase(Phase::Restarting), [wave[0]]);
}

#[test]
fn client_without_a_claim_gets_each_start_once() {
    let (mut model, wave) = start_small_rollout();
    let start = RolloutAction::CommandStarted { node: get_name(wave[0]), runner: None };
    model.update_rollout(start.clone()).unwrap();
    model.start_rollout(2);
    assert_eq!(model.update_rollout(start).unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn brief_disconnection_during_the_catch_up_does_not_make_a_node_late() {
    let (mut model, wave) = start_small_rollout();
    model.stop_wave(&wave);
    model.is_copying_stalled = true;
    wave.iter().for_each(|&index| model.start_node(index));
    for _ in 0..2 {
        model.run_for(Duration::from_secs(11));
        model.close_stream(wave[0]);
    }
    model.resume_copying();
    model.finish_rollout();
    assert_eq!(model.list_nodes_in_phase(Phase::Done).len(), 6);
}

#[test]
fn rollout_releases_only_its_own_retirement() {
    let (mut model, wave) = start_small_rollout();
    model.stop_wave(&wave);
    model.drain(&wave[..1], "firmware", true);
    model.drain(&wave[1..], "inspection", false);
    wave.iter().for_each(|&index| model.start_node(index));
    assert_eq!(model.finish_rollout().concat().len(), 4);
    // The other label keeps the first from catching up until the late node timeout.
    assert_eq!(
        (model.list_nodes_in_phase(Phase::Done).len(), model.list_nodes_in_phase(Phase::Skipped)),
        (5, vec![wave[0]])
    );
    assert_eq!(
        (model.get_node(wave[0]).state, model.get_node(wave[1]).state),
        (NodeState::Retired, NodeState::Drained)
    );
    assert_eq!(model.get_node(wave[0]).retire_labels, ["firmware"]);
}

#[test]
fn node_that_a_rollout_does_not_restart_is_never_answered_with_success() {
    let mut model = Model::new(4, 4);
    model.create_fleet(20);
    model.execute(build_rollout("patch", &[0])).unwrap();
    let error = model.execute(build_rollout("patch", &[1])).unwrap_err();
    assert!(error.message.contains("does not include node-1"), "{error}");
    model.update_rollout(RolloutAction::Skip { node: get_name(0) }).unwrap();
    model.finish_rollout();
    model.execute(build_rollout("patch", &[1])).unwrap();
    model.finish_rollout();
    let error = model.execute(build_rollout("patch", &[0])).unwrap_err();
    assert!(error.kind == ErrorKind::Unsafe && error.message.contains("left behind node-0"), "{error}");
}

#[test]
fn node_that_is_left_behind_is_named_although_it_runs() {
    let mut model = Model::new(4, 4);
    model.create_fleet(20);
    model.execute(build_rollout("patch", &[0])).unwrap();
    model.update_rollout(RolloutAction::Skip { node: get_name(0) }).unwrap();
    model.finish_rollout();
    model.run_for(Duration::from_secs(10));
    let get_state = |model: &Model| {
        let warnings = model.core.get_summary().warnings;
        (model.core.count_unpatched_nodes(), warnings.iter().any(|text| text.contains("left behind node-0")))
    };
    assert_eq!(model.get_node(0).state, NodeState::Schedulable);
    assert_eq!(get_state(&model), (1, true));
    model.restart_controller();
    assert_eq!(get_state(&model), (1, true));
}

#[test]
fn node_that_has_crashed_before_its_retirement_is_not_offline_for_maintenance() {
    let mut model = Model::new(6, 6);
    model.kill_node(0);
    model.run_for(Duration::from_secs(5));
    let request = voldrain_api::DrainRequest {
        nodes: get_names(&[0, 1]),
        label: "patch".into(),
        retire: true,
        reason: None,
    };
    model.execute(Command::Drain(request)).unwrap();
    model.kill_node(1);
    model.restart_controller();
    model.run_for(Duration::from_secs(60));
    let warnings = model.core.get_summary().warnings;
    for expected in ["node node-0 is offline", "node node-1 is offline for maintenance"] {
        assert!(warnings.iter().any(|text| text == expected), "{warnings:?}");
    }
}

#[test]
fn lost_runner_releases_only_the_nodes_whose_command_has_not_started() {
    let (mut model, wave) = start_small_rollout();
    model.claim_rollout("first").unwrap();
    model.start_command(wave[0], "first").unwrap();
    model.wait_for_claim_expiry();
    model.run_for(Duration::from_secs(1));
    assert_eq!(model.get_node(wave[0]).state, NodeState::Retired);
    assert_eq!(model.get_node(wave[1]).state, NodeState::Schedulable);
    model.terminate_node(wave[0]);
    model.start_node(wave[0]);
    model.restart_controller();
    model.run_for(Duration::from_secs(10));
    assert_eq!(model.get_node(wave[0]).state, NodeState::Retired);
    model.update_rollout(RolloutAction::Release { node: get_name(wave[0]) }).unwrap();
    model.run_for(Duration::from_secs(10));
    assert_eq!((model.list_nodes_in_phase(Phase::Done), model.core.list_drains()), (vec![wave[0]], vec![]));
    assert!(model.get_rollout().message.unwrap().contains("no runner"));
}

#[test]
fn rerun_keeps_a_pause_and_applies_its_wave_size() {
    let (mut model, _) = start_small_rollout();
    model.update_rollout(RolloutAction::Pause).unwrap();
    model.wait_until_healthy();
    model.start_rollout(1);
    assert_eq!((model.get_rollout().state, model.core.list_drains()), (RolloutState::Paused, vec![]));
    model.update_rollout(RolloutAction::Resume).unwrap();
    assert_eq!(model.finish_rollout().len(), 6);
}

#[test]
fn restarted_node_that_fails_holds_the_next_wave_until_it_returns() {
    let mut model = Model::new(6, 6);
    model.create_fleet(60);
    model.start_rollout(1);
    let first = model.wait_for_wave();
    model.stop_wave(&first);
    model.update_rollout(RolloutAction::Pause).unwrap();
    model.start_node(first[0]);
    model.wait_until("the node is done", |model| model.list_nodes_in_phase(Phase::Done) == first);
    model.kill_node(first[0]);
    model.run_for(Duration::from_secs(5));
    model.update_rollout(RolloutAction::Resume).unwrap();
    model.run_for(Duration::from_secs(5));
    assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 5);
    assert!(model.get_rollout().message.unwrap().ends_with(&get_name(first[0])));
    model.start_node(first[0]);
    assert_eq!(model.finish_rollout().len(), 5);
}
