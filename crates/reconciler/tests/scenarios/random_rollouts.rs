//! Rollouts under random pauses, windows, lost runners, leader changes and other teams' labels.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use voldrain_api::{
    self as api, NodeState, RolloutAction, RolloutNodePhase as Phase, RolloutSettings, RolloutState,
};
use voldrain_reconciler::Command;

use crate::model::Model;
use crate::operator::*;
use crate::rollout_gate::build_request;

const NODE_COUNT: usize = 9;
const CONTROL_PLANE_NODES: [usize; 3] = [0, 1, 2];
const DISTURBED_STEP_COUNT: usize = 150;
const MAX_STEP_COUNT: usize = 1000;

struct RandomRollout {
    model: Model,
    rng: StdRng,
    settings: RolloutSettings,
    runner: Option<String>,
    started_nodes: BTreeSet<usize>,
    /// The nodes that the rollout has released before their catch-up, because another label retired them.
    foreign_retirements: BTreeSet<String>,
}

impl RandomRollout {
    fn start_runner(&mut self, step: usize) {
        let id = format!("runner-{step}");
        let window_ms = (step < DISTURBED_STEP_COUNT).then(|| self.rng.random_range(500..20_000));
        let runner =
            api::ClaimRequest { id: id.clone(), description: id.clone(), timeout_ms: 3000, window_ms };
        let request = build_request(self.rng.random_range(1..=4), self.settings.clone());
        let result = self
            .model
            .execute(Command::StartRollout(api::RolloutRequest { runner: Some(runner), ..request }));
        self.runner = result.is_ok().then_some(id);
    }

    fn inject_fault(&mut self) {
        let (model, index) = (&mut self.model, self.rng.random_range(0..NODE_COUNT));
        match self.rng.random_range(0..24) {
            0 => self.runner = None,
            1 => model.restart_controller(),
            2 => _ = model.update_rollout(RolloutAction::Pause),
            3..=6 => _ = model.update_rollout(RolloutAction::Resume),
            7 | 8 => model.drain(&[index], "firmware", self.rng.random()),
            9 | 10 => model.uncordon(&Vec::from_iter(0..NODE_COUNT), "firmware"),
            _ => {}
        }
    }

    fn run_commands(&mut self, runner: String) {
        let model = &mut self.model;
        if model.update_rollout(RolloutAction::RenewClaim { runner: runner.clone() }).is_err() {
            return self.runner = None;
        }
        for index in model.list_nodes_in_phase(Phase::Ready) {
            if self.rng.random_bool(0.7) && model.start_command(index, &runner).is_ok() {
                assert!(self.started_nodes.insert(index), "node {index} is restarted twice");
                let node = model.get_node(index);
                assert!(node.state == NodeState::Retired && node.drain_labels == ["patch"], "{node:?}");
                if self.rng.random_bool(0.9) {
                    model.kill_node(index);
                    model.report_success(index, &runner).unwrap();
                } else {
                    // Without the command's result, only a stop on SIGTERM counts.
                    model.terminate_node(index);
                    return self.runner = None;
                }
            }
        }
        // Without a check, only the operator can tell that such a command has succeeded.
        for index in model.list_nodes_in_phase(Phase::Unresolved) {
            if self.settings.check_command.is_none() && model.get_node(index).online {
                model.update_rollout(RolloutAction::Release { node: get_name(index) }).unwrap();
            }
        }
        for index in model.list_nodes_in_phase(Phase::Checking) {
            let action = RolloutAction::CheckPassed { node: get_name(index), runner: Some(runner.clone()) };
            model.update_rollout(action).unwrap();
        }
        if model.get_rollout().hold.is_some_and(|hold| hold.reason == api::HoldReason::Window) {
            model.update_rollout(RolloutAction::ReleaseClaim { runner }).unwrap();
            self.runner = None;
        }
    }

    fn check_invariants(&mut self) {
        let (model, rollout) = (&self.model, self.model.get_rollout());
        assert!(CONTROL_PLANE_NODES.iter().filter(|index| !model.nodes[**index].is_running).count() <= 1);
        let is_suspended = rollout.runner.is_none() || rollout.state == RolloutState::Paused;
        for node in &rollout.nodes {
            let view = model.core.get_node(&node.name).unwrap();
            let has_label = view.drain_labels.contains(&rollout.label);
            let is_catching_up = node.phase == Phase::CatchingUp;
            if is_catching_up && !has_label && view.retire_labels.iter().any(|label| label == "firmware") {
                self.foreign_retirements.insert(node.name.clone());
            }
            let is_released = is_catching_up && self.foreign_retirements.contains(&node.name);
            assert_eq!(
                has_label,
                !(is_released || matches!(node.phase, Phase::Pending | Phase::Done)),
                "{node:?}"
            );
            assert!(!(is_suspended && matches!(node.phase, Phase::Draining | Phase::Ready)), "{node:?}");
        }
    }
}

#[test]
fn disturbed_rollout_restarts_each_node_once_and_fails_no_target_over() {
    for seed in 0..40 {
        eprintln!("seed {seed}");
        let (mut rng, mut model) = (StdRng::seed_from_u64(seed), Model::new(NODE_COUNT, NODE_COUNT));
        model.create_uneven_fleet(30, seed);
        let settings = RolloutSettings {
            canary: rng.random(),
            check_command: rng.random::<bool>().then(|| "check".into()),
            settle_time_ms: Some(1000),
            control_plane_hosts: get_names(&CONTROL_PLANE_NODES),
            ..Default::default()
        };
        let mut rollout = RandomRollout {
            model,
            rng,
            settings,
            runner: None,
            started_nodes: BTreeSet::new(),
            foreign_retirements: BTreeSet::new(),
        };
        rollout.start_runner(0);
        for step in 1.. {
            if rollout.model.get_rollout().state == RolloutState::Completed {
                break;
            }
            assert!(step < MAX_STEP_COUNT, "{:#?}", rollout.model.get_rollout());
            if step < DISTURBED_STEP_COUNT {
                rollout.inject_fault();
            } else if step == DISTURBED_STEP_COUNT {
                rollout.model.uncordon(&Vec::from_iter(0..NODE_COUNT), "firmware");
                _ = rollout.model.update_rollout(RolloutAction::Resume);
            }
            match rollout.runner.clone() {
                Some(runner) => rollout.run_commands(runner),
                None if rollout.rng.random_bool(0.3) => rollout.start_runner(step),
                None => {}
            }
            rollout.model.run_for(Duration::from_millis(rollout.rng.random_range(10..600)));
            rollout.check_invariants();
            for index in 0..NODE_COUNT {
                if !rollout.model.nodes[index].is_running && rollout.rng.random_bool(0.2) {
                    rollout.model.start_node(index);
                }
            }
        }
        assert_eq!(
            (rollout.started_nodes.len(), rollout.model.get_counters().failover_count),
            (NODE_COUNT, 0)
        );
    }
}
