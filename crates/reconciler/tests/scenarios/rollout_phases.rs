//! Every phase of a rollout's node against every event and operator action.
//!
//! A node stays retired until its command has provably ended, and is done only if it succeeded.

use std::time::Duration;

use voldrain_api::{
    self as api, ErrorKind, HoldReason, NodeState, RolloutAction, RolloutSettings, RolloutState,
};
use voldrain_reconciler::{Command, FleetMeasurements};
use voldrain_types::control::NodeMessage;

use crate::model::Model;
use crate::operator::*;
use crate::rollout::build_rollout;
use crate::rollout_gate::build_request;

pub const RUNNER: &str = "runner";

#[derive(Clone, Copy, Debug)]
enum Event {
    Start,
    Succeed,
    Fail,
    TimeOut,
    PassCheck,
    /// The runner renews its claim, so its command is still running.
    Renew,
    LoseRunner,
    Rerun,
    Crash,
    Boot,
    /// A crash and a boot at once.
    Restart,
    /// The same after SIGTERM.
    Reboot,
    Sigterm,
    ChangeLeader,
    Pause,
    Resume,
    Abort,
    Retry,
    Release,
    Skip,
}

use Event::*;

pub fn build_claim(window_ms: Option<u64>) -> Option<api::ClaimRequest> {
    Some(api::ClaimRequest {
        id: RUNNER.into(),
        description: RUNNER.into(),
        timeout_ms: 3_600_000,
        window_ms,
    })
}

/// A rollout whose first wave is node 0, which is the subject of all events.
struct Scenario {
    model: Model,
    request: api::RolloutRequest,
}

impl Scenario {
    fn new(request: api::RolloutRequest) -> Self {
        let mut model = Model::new(4, 4);
        model.create_volumes(vec![api::VolumeSpec {
            target_node: Some(get_name(2)),
            ..build_spec("volume", &[0, 2, 3])
        }]);
        let request = api::RolloutRequest { nodes: get_names(&[0, 1]), runner: build_claim(None), ..request };
        model.execute(Command::StartRollout(request.clone())).unwrap();
        assert_eq!(model.wait_for_wave(), [0]);
        Self { model, request }
    }

    fn with_events(settings: RolloutSettings, events: &[Event]) -> Self {
        let mut scenario = Self::new(build_request(1, settings));
        scenario.apply_events(events);
        scenario
    }

    #[track_caller]
    fn apply_events(&mut self, events: &[Event]) {
        for &event in events {
            assert!(self.apply_event(event), "{event:?} of {events:?} was refused");
        }
    }

    /// Returns whether the event was accepted, 1 s after it.
    fn apply_event(&mut self, event: Event) -> bool {
        let (model, node, runner) = (&mut self.model, get_name(0), Some(RUNNER.to_owned()));
        let action = match event {
            Start => Some(RolloutAction::CommandStarted { node, runner }),
            Succeed => Some(RolloutAction::CommandSucceeded { node, runner }),
            Fail => Some(RolloutAction::CommandFailed { node, runner, message: "exit code 100".into() }),
            TimeOut => Some(RolloutAction::CommandTimedOut { node, runner: RUNNER.into() }),
            PassCheck => Some(RolloutAction::CheckPassed { node, runner }),
            Renew => Some(RolloutAction::RenewClaim { runner: RUNNER.into() }),
            LoseRunner => Some(RolloutAction::ReleaseClaim { runner: RUNNER.into() }),
            Pause => Some(RolloutAction::Pause),
            Resume => Some(RolloutAction::Resume),
            Abort => Some(RolloutAction::Abort),
            Retry => Some(RolloutAction::Retry { node }),
            Release => Some(RolloutAction::Release { node }),
            Skip => Some(RolloutAction::Skip { node }),
            Rerun | Crash | Boot | Restart | Reboot | Sigterm | ChangeLeader => None,
        };
        let mut is_accepted = action.is_none_or(|action| model.update_rollout(action).is_ok());
        match event {
            Rerun => is_accepted = model.execute(Command::StartRollout(self.request.clone())).is_ok(),
            Crash => model.kill_node(0),
            Boot => model.start_node(0),
            Reboot => {
                model.terminate_node(0);
                model.start_node(0);
            }
            Restart => {
                model.kill_node(0);
                model.start_node(0);
            }
            Sigterm => model.send_message(0, NodeMessage::ShutdownRequested),
            ChangeLeader => model.restart_controller(),
            _ => {}
        }
        model.run_for(Duration::from_secs(1));
        is_accepted
    }

    /// Returns the node's phase, followed by `+` if the rollout's label retires it.
    fn describe_node(&self) -> String {
        let rollout = self.model.get_rollout();
        let phase = rollout.nodes.iter().find(|node| node.name == get_name(0)).unwrap().phase;
        let is_retired = self.model.get_node(0).retire_labels.contains(&rollout.label);
        format!("{phase}{}", if is_retired { "+" } else { "" })
    }

    fn describe_settled_node(&mut self) -> String {
        self.model.run_for(Duration::from_secs(10));
        self.describe_node()
    }
}

fn build_check_settings() -> RolloutSettings {
    RolloutSettings { check_command: Some("check".into()), ..Default::default() }
}

const COLUMNS: [Event; 16] = [
    Start,
    Succeed,
    Fail,
    LoseRunner,
    Rerun,
    Crash,
    Restart,
    Sigterm,
    ChangeLeader,
    Pause,
    Resume,
    Abort,
    Retry,
    Release,
    Skip,
    Reboot,
];

/// The events that lead to a phase, and the outcome of each of `COLUMNS` in it. `!` is a refusal and `=` an accepted
/// event, both without a change. Every rollout has a check, so `checking+` is the outcome of a restart that counts.
#[rustfmt::skip]
const ROWS: [(&[Event], &str, &str); 12] = [
    //                                      Start      Succeed     Fail    LoseRunner  Rerun  Crash   Restart   Sigterm     Leader Pause   Resume    Abort   Retry     Release Skip    Reboot
    (&[Pause],                "pending",   "!          !           !       =           =      =       =         =           =      =       ready+    =       =         =       skipped ="),
    (&[],                     "ready+",    "executing+ !           !       pending     =      pending =         pending     =      pending =         pending =         !       skipped ="),
    (&[Start],                "executing+", "=         restarting+ failed+ unresolved+ =      =       =         =           =      =       =         =       !         !       !       ="),
    (&[Start, Restart, Renew], "executing+", "=        checking+   failed+ unresolved+ =      =       =         =           =      =       =         =       !         !       !       ="),
    (&[Start, LoseRunner],    "unresolved+", "!        restarting+ failed+ =           executing+ =   =         =           =      =       =         =       draining+ pending !       checking+"),
    (&[Start, Restart, Renew, LoseRunner], "unresolved+",
                                           "!          checking+   failed+ =           executing+ =   =         =           =      =       =         =       draining+ done    !       checking+"),
    (&[Start, Fail, LoseRunner], "failed+", "!         !           =       =           ready+ =       =         =           =      =       draining+ failed  !         pending skipped ="),
    (&[Start, Fail, LoseRunner, Resume], "draining+",
                                           "!          !           !       =           ready+ =       =         =           =      =       =         pending =         pending skipped ="),
    (&[Start, Succeed],       "restarting+", "!        =           !       =           =      =       checking+ =           =      =       =         =       ready+    ready+  !       checking+"),
    (&[Start, Succeed, Crash], "restarting+", "!       =           !       =           =      =       checking+ -           =      =       =         restarting draining+ pending skipped -"),
    (&[Start, Succeed, Restart], "checking+", "!       =           failed+ =           =      =       =         restarting+ =      =       =         checking !        done    skipped ="),
    (&[Start, Succeed, Pause, Restart, PassCheck], "done",
                                           "!          =           failed+ =           =      =       =         =           =      =       =         =       !         =       =       ="),
];

#[test]
fn each_event_in_each_phase_has_the_outcome_of_the_table() {
    let mut mismatches = Vec::new();
    for (events, phase, outcomes) in ROWS {
        assert_eq!(outcomes.split_whitespace().count(), COLUMNS.len(), "{events:?}");
        for (event, expected) in COLUMNS.into_iter().zip(outcomes.split_whitespace()) {
            // A node that is down gets no signal.
            if expected == "-" {
                continue;
            }
            let mut scenario = Scenario::with_events(build_check_settings(), events);
            let before = scenario.describe_node();
            let outcome = match (scenario.apply_event(event), scenario.describe_settled_node()) {
                (true, after) if after == before => "=".to_owned(),
                (false, after) if after == before => "!".to_owned(),
                (is_accepted, after) => format!("{}{after}", if is_accepted { "" } else { "!" }),
            };
            if (before.as_str(), outcome.as_str()) != (phase, expected) {
                mismatches
                    .push(format!("{events:?} {event:?}: {before} {outcome}, expected {phase} {expected}"));
            }
        }
    }
    assert!(mismatches.is_empty(), "{mismatches:#?}");
}

#[test]
fn daemon_restart_inside_the_command_leaves_the_node_retired_for_the_reboot() {
    let mut scenario = Scenario::with_events(Default::default(), &[Start, Restart]);
    assert_eq!(scenario.describe_settled_node(), "executing+");
    scenario.apply_events(&[Succeed]);
    assert_eq!(scenario.model.get_node(0).state, NodeState::Retired);
    scenario.apply_events(&[Sigterm, Crash]);
    assert_eq!(scenario.describe_settled_node(), "restarting+");
    scenario.apply_events(&[Boot]);
    assert_eq!(scenario.describe_node(), "done");
}

#[test]
fn command_that_restarts_the_daemon_before_it_ends_needs_no_later_restart() {
    for daemon_only in [true, false] {
        let settings = RolloutSettings { daemon_only, ..Default::default() };
        let mut scenario = Scenario::with_events(settings, &[Start, Restart, Renew, Succeed]);
        assert_eq!(scenario.describe_node(), if daemon_only { "done" } else { "restarting+" });
        assert_eq!(scenario.describe_settled_node(), "done");
    }
}

#[test]
fn done_node_that_a_late_reboot_stops_returns_to_restarting() {
    let mut scenario = Scenario::new(build_request(1, build_check_settings()));
    scenario.model.core.set_measurements(FleetMeasurements { has_load: true, ..Default::default() });
    scenario.apply_events(&[Start, Restart, Succeed]);
    assert_eq!(scenario.describe_settled_node(), "checking+");
    scenario.apply_events(&[PassCheck]);
    assert_eq!(scenario.describe_node(), "done");
    scenario.apply_events(&[Sigterm, Crash]);
    assert_eq!(scenario.describe_settled_node(), "restarting+");
    scenario.apply_events(&[Boot]);
    assert_eq!(scenario.describe_node(), "checking+");
    scenario.apply_events(&[PassCheck]);
    assert_eq!(scenario.model.wait_for_wave(), [1]);
}

#[test]
fn wave_is_released_when_a_restarted_node_stops_before_its_commands_start() {
    let mut scenario = Scenario::with_events(Default::default(), &[Start, Succeed, Restart]);
    assert_eq!(scenario.model.wait_for_wave(), [1]);
    scenario.apply_events(&[Crash]);
    assert!(scenario.model.start_command(1, RUNNER).is_err());
    assert_eq!(scenario.model.expect_hold(HoldReason::UnhealthyNode).nodes, [get_name(0)]);
    scenario.apply_events(&[Boot]);
    assert_eq!(scenario.model.wait_for_wave(), [1]);
    scenario.model.start_command(1, RUNNER).unwrap();
}

#[test]
fn node_whose_command_failed_is_done_only_after_the_command_has_succeeded() {
    let mut scenario = Scenario::with_events(Default::default(), &[Start, Fail, LoseRunner, Restart]);
    assert_eq!(scenario.describe_settled_node(), "failed+");
    assert!(scenario.model.get_rollout().message.unwrap().contains("exit code 100"));
    scenario.apply_events(&[Resume, Pause, Resume]);
    assert_eq!(scenario.describe_settled_node(), "draining+");
    scenario.apply_events(&[Rerun, Start, Succeed, Restart]);
    assert_eq!(scenario.describe_node(), "done");
}

#[test]
fn pause_of_a_failed_rollout_lasts_until_it_is_resumed() {
    let mut scenario = Scenario::with_events(Default::default(), &[Start, Fail, Pause, Restart, Rerun]);
    assert_eq!(scenario.model.get_rollout().state, RolloutState::Paused);
    scenario.apply_events(&[Resume, Start]);
}

#[test]
fn abort_ends_the_rollout_once_no_command_can_stop_a_node() {
    for events in [&[Succeed, Restart][..], &[Fail], &[LoseRunner, Release], &[LoseRunner, Reboot]] {
        let mut scenario = Scenario::with_events(Default::default(), &[Start, Abort, ChangeLeader]);
        assert!(!scenario.apply_event(Resume) && !scenario.apply_event(Rerun));
        assert_eq!(scenario.model.get_node(0).state, NodeState::Retired);
        let rollout = scenario.model.get_rollout();
        assert!(rollout.state == RolloutState::Paused && rollout.message.unwrap().contains("node-0"));
        scenario.apply_events(events);
        assert_eq!(scenario.model.get_rollout().state, RolloutState::Aborted, "{events:?}");
        assert_eq!(scenario.model.core.list_drains(), []);
    }
}

#[test]
fn late_node_is_left_behind_only_once_it_is_down() {
    let request =
        api::RolloutRequest { late_node_timeout_ms: Some(2000), ..build_request(1, Default::default()) };
    let mut scenario = Scenario::new(request);
    scenario.apply_events(&[Start, Succeed]);
    assert_eq!(scenario.describe_settled_node(), "restarting+");
    assert!(scenario.model.get_rollout().message.unwrap().contains("rollout release"));
    scenario.apply_events(&[Crash]);
    assert_eq!(scenario.describe_settled_node(), "skipped");
}

#[test]
fn command_of_a_node_that_went_offline_in_its_drain_runs_after_its_return() {
    let mut scenario = Scenario::with_events(Default::default(), &[]);
    scenario.model.kill_node(0);
    assert!(!scenario.apply_event(Start));
    assert_eq!(scenario.describe_settled_node(), "pending");
    scenario.apply_events(&[Boot]);
    assert_eq!(scenario.model.wait_for_wave(), [0]);
    scenario.apply_events(&[Start]);
}

#[test]
fn command_of_a_control_plane_machine_does_not_start_while_the_quorum_is_at_risk() {
    let measure = |is_store_quorum_at_risk| FleetMeasurements {
        control_plane_hosts: get_names(&[0]),
        is_store_quorum_at_risk,
        ..Default::default()
    };
    for events in [&[][..], &[Start, Fail, Rerun], &[Start, Succeed, Retry]] {
        let mut scenario = Scenario::with_events(Default::default(), events);
        scenario.model.update_rollout(RolloutAction::Skip { node: get_name(1) }).unwrap();
        scenario.model.core.set_measurements(measure(true));
        assert!(!scenario.apply_event(Start), "{events:?}");
        let message = scenario.model.get_rollout().message.unwrap();
        assert!(message.contains("etcd cannot spare a member"), "{events:?}: {message}");
        scenario.model.core.set_measurements(measure(false));
        assert_eq!(scenario.model.wait_for_wave(), [0]);
        scenario.apply_events(&[Start]);
    }
}

#[test]
fn node_that_another_label_retires_is_done_only_after_its_catch_up() {
    for is_label_removed in [true, false] {
        let request = api::RolloutRequest {
            late_node_timeout_ms: Some(30_000),
            ..build_request(1, Default::default())
        };
        let mut scenario = Scenario::new(request);
        scenario.apply_events(&[Start, Succeed]);
        scenario.model.drain(&[0], "firmware", true);
        scenario.apply_events(&[Restart, ChangeLeader]);
        let model = &mut scenario.model;
        assert_eq!(
            (model.wait_for_wave(), model.get_node(0).drain_labels),
            (vec![1], vec!["firmware".into()])
        );
        model.start_command(1, RUNNER).unwrap();
        model.report_success(1, RUNNER).unwrap();
        model.kill_node(1);
        model.start_node(1);
        assert!(model.expect_hold(HoldReason::NodesUnavailable).message.contains("firmware"));
        if is_label_removed {
            model.uncordon(&[0], "firmware");
        }
        assert!(model.finish_rollout().is_empty());
        assert_eq!(scenario.describe_node(), if is_label_removed { "done" } else { "skipped" });
    }
}

fn create_small_model() -> Model {
    let mut model = Model::new(4, 4);
    model.create_fleet(20);
    model
}

#[test]
fn request_that_names_only_some_nodes_of_an_unfinished_rollout_is_refused() {
    let mut model = create_small_model();
    model.execute(build_rollout("patch", &[0, 1, 2])).unwrap();
    assert_eq!(model.restart_first_node_and_pause(), 0);
    let error = model.execute(build_rollout("patch", &[1])).unwrap_err();
    assert!(error.kind == ErrorKind::Conflict && error.message.contains("also restart node-2"), "{error}");
    model.execute(build_rollout("patch", &[1, 2])).unwrap();
}

#[test]
fn request_that_names_a_skipped_node_among_others_is_refused() {
    let mut model = create_small_model();
    model.execute(build_rollout("patch", &[0, 1])).unwrap();
    model.update_rollout(RolloutAction::Skip { node: get_name(1) }).unwrap();
    model.finish_rollout();
    for _ in 0..2 {
        let error = model.execute(build_rollout("patch", &[1, 2])).unwrap_err();
        assert!(error.kind == ErrorKind::Unsafe && error.message.contains("left behind node-1"), "{error}");
        model.execute(build_rollout("patch", &[0, 2])).unwrap();
    }
    assert_eq!(model.finish_rollout(), [[2]]);
}

#[test]
fn label_of_an_aborted_rollout_restarts_no_node_again() {
    let mut model = create_small_model();
    model.execute(build_rollout("patch", &[])).unwrap();
    let done_node = model.restart_first_node_and_pause();
    model.update_rollout(RolloutAction::Abort).unwrap();
    model.execute(build_rollout("patch", &[])).unwrap();
    let restarted_nodes = model.finish_rollout().concat();
    assert!(restarted_nodes.len() == 3 && !restarted_nodes.contains(&done_node), "{restarted_nodes:?}");

    let mut scenario = Scenario::with_events(build_check_settings(), &[Start, Succeed, Restart, Abort]);
    let error = scenario.model.execute(Command::StartRollout(scenario.request.clone())).unwrap_err();
    assert!(error.message.contains("left behind node-0"), "{error}");
}

#[test]
fn measured_wave_replaces_the_wave_time_until_another_is_given() {
    let mut scenario = Scenario::with_events(
        RolloutSettings { wave_time_ms: Some(1000), ..Default::default() },
        &[Start, Succeed, Crash, Renew, Renew, Renew, Boot],
    );
    for (wave_time_ms, expected_seconds) in [(None, 6), (Some(1000), 6), (Some(2000), 2), (None, 2)] {
        scenario.request.settings.wave_time_ms = wave_time_ms;
        scenario.apply_events(&[Rerun]);
        assert_eq!(scenario.model.get_rollout().expected_wave_duration_ms.unwrap() / 1000, expected_seconds);
    }
}

#[test]
fn window_of_over_365_days_is_refused() {
    let mut model = create_small_model();
    for (window_ms, is_accepted) in [((1 << 53) - 1, false), (365 * 86_400_000, true)] {
        let request = api::RolloutRequest {
            runner: build_claim(Some(window_ms)),
            ..build_request(1, Default::default())
        };
        assert_eq!(model.execute(Command::StartRollout(request)).is_ok(), is_accepted);
    }
}

#[test]
fn final_rebalance_names_the_nodes_that_it_waits_for_and_ignores_cordoned_ones() {
    let mut model = create_small_model();
    model.execute(build_rollout("patch", &[0])).unwrap();
    model.update_rollout(RolloutAction::Pause).unwrap();
    model.update_rollout(RolloutAction::Skip { node: get_name(0) }).unwrap();
    model.wait_until_healthy();
    model.nodes[3].is_cut_off = true;
    model.restart_controller();
    model.update_rollout(RolloutAction::Resume).unwrap();
    model.run_for(Duration::from_millis(300));
    let rollout = model.get_rollout();
    assert_eq!(rollout.state, RolloutState::Rebalancing);
    assert!(rollout.message.unwrap().ends_with("have yet to report: node-3"));
    model.cordon(&[3], "repair");
    model.run_for(Duration::from_millis(200));
    assert_eq!(model.get_rollout().message, None);
}

#[test]
fn restart_after_a_timeout_of_the_command_needs_an_operator() {
    for (event, expected) in [(Retry, "ready+"), (Release, "done")] {
        let mut scenario =
            Scenario::with_events(Default::default(), &[Start, TimeOut, LoseRunner, Reboot, Rerun]);
        assert_eq!(scenario.describe_settled_node(), "unresolved+");
        scenario.apply_events(&[event]);
        assert_eq!(scenario.describe_node(), expected);
    }
}

#[test]
fn crash_after_the_loss_of_the_runner_does_not_count_as_a_patch() {
    for (event, expected) in [(Retry, "draining+"), (Release, "done")] {
        let mut scenario = Scenario::with_events(Default::default(), &[Start, LoseRunner, Crash, Boot]);
        assert_eq!(
            scenario.describe_settled_node(),
            "unresolved+",
            "a crash counts as the command's success"
        );
        assert!(scenario.model.get_rollout().message.unwrap().contains("without SIGTERM"));
        scenario.apply_events(&[ChangeLeader, Reboot]);
        assert_eq!(scenario.describe_settled_node(), "unresolved+", "a later reboot hides the crash");
        scenario.apply_events(&[event]);
        assert_eq!(scenario.describe_settled_node(), expected);
    }
}

#[test]
fn reboot_after_the_loss_of_the_runner_counts_with_its_check_across_a_change_of_leader() {
    let events = [Start, LoseRunner, Sigterm, Crash, ChangeLeader, Boot];
    let mut scenario = Scenario::with_events(build_check_settings(), &events);
    assert_eq!(scenario.describe_settled_node(), "checking+");
    scenario.apply_events(&[Rerun, PassCheck]);
    assert_eq!(scenario.describe_settled_node(), "done");
}

/// The command has failed unseen, and somebody else reboots the node. The leader sees what it sees in the test above.
#[test]
fn reboot_by_somebody_else_after_the_loss_of_the_runner_does_not_count_as_a_patch() {
    for (event, expected) in [(Retry, "draining+"), (Release, "done"), (Succeed, "done"), (Fail, "failed+")] {
        let mut scenario = Scenario::with_events(Default::default(), &[Start, LoseRunner]);
        assert_eq!(scenario.describe_settled_node(), "unresolved+");
        scenario.apply_events(&[Reboot, ChangeLeader]);
        assert_eq!(
            scenario.describe_settled_node(),
            "unresolved+",
            "another reboot counts as the command's success"
        );
        assert!(scenario.model.get_rollout().message.unwrap().contains("`release` counts it as done"));
        scenario.apply_events(&[event]);
        assert_eq!(scenario.describe_settled_node(), expected, "{event:?}");
    }
}

#[test]
fn check_that_is_added_after_the_reboot_resolves_a_start_without_a_runner() {
    let mut scenario = Scenario::with_events(Default::default(), &[Start, LoseRunner, Reboot]);
    assert_eq!(scenario.describe_settled_node(), "unresolved+");
    *scenario.request.settings = build_check_settings();
    scenario.request.replace_commands = true;
    scenario.request.runner.as_mut().unwrap().id = "successor".into();
    scenario.apply_events(&[Rerun]);
    assert_eq!(scenario.describe_settled_node(), "checking+");
}

#[test]
fn control_plane_machine_waits_for_a_controller_that_has_stopped_during_the_rollout() {
    let measure = |names: &[&str]| FleetMeasurements {
        control_plane_hosts: get_names(&[0, 1]),
        controller_names: names.iter().map(|name| name.to_string()).collect(),
        ..Default::default()
    };
    for is_accepted in [false, true] {
        let mut scenario = Scenario::with_events(Default::default(), &[]);
        scenario.model.core.set_measurements(measure(&["first", "second", "third"]));
        scenario.apply_events(&[Start, Succeed, Crash, ChangeLeader]);
        scenario.model.core.set_measurements(measure(&["second", "third"]));
        scenario.apply_events(&[Boot]);
        let model = &mut scenario.model;
        model.expect_hold(HoldReason::NodesUnavailable);
        let message = model.get_rollout().message.unwrap();
        assert!(message.contains("controllers are down or cannot lead: first;"), "{message}");
        if is_accepted {
            model.update_rollout(RolloutAction::Accept).unwrap();
        } else {
            model.core.set_measurements(measure(&["replacement", "second", "third"]));
        }
        assert_eq!(model.wait_for_wave(), [1]);
    }
}
