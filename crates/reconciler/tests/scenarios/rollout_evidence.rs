//! The health gate needs evidence of health, and exempts only what an operator knows about.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use voldrain_api::{self as api, HoldReason, RolloutAction, RolloutNodePhase as Phase, VolumeHealth};
use voldrain_reconciler::{Command, FleetMeasurements};
use voldrain_types::control::{NodeMessage, NodeStatistics};

use crate::model::{Model, ModelNode};
use crate::operator::*;
use crate::rollout::build_rollout;
use crate::rollout_gate::{build_request, create_model, measure_slow_volume};
use crate::rollout_phases::{RUNNER, build_claim};

impl Model {
    /// Gives each disk request 30 ms with a probability of 20%, and always on `slow_node`.
    fn run_with_disk_noise(&mut self, rng: &mut StdRng, slow_node: Option<usize>, duration: Duration) {
        self.run_with_late_probability(rng, 0.2, slow_node, duration);
    }

    fn run_with_late_probability(
        &mut self,
        rng: &mut StdRng,
        probability: f64,
        slow_node: Option<usize>,
        duration: Duration,
    ) {
        for _ in 0..duration.as_millis() / 100 {
            for (index, node) in self.nodes.iter_mut().enumerate() {
                let is_late = rng.random_bool(probability) || slow_node == Some(index);
                node.disk_latency = Some(Duration::from_millis(if is_late { 30 } else { 1 }));
            }
            self.run_for(Duration::from_millis(100));
        }
    }

    /// Sends SIGTERM to the node, which exits once it is permitted to.
    pub fn shut_down_node(&mut self, index: usize) {
        self.send_message(index, NodeMessage::ShutdownRequested);
        self.wait_until("the shutdown is permitted", |model| model.nodes[index].is_shutdown_permitted);
        self.kill_node(index);
    }

    /// Restarts the first wave, which has one node, and leaves the rollout paused.
    pub fn restart_first_node_and_pause(&mut self) -> usize {
        let wave = self.wait_for_wave();
        self.stop_wave(&wave);
        self.update_rollout(RolloutAction::Pause).unwrap();
        self.start_node(wave[0]);
        self.wait_until("the node is done", |model| model.list_nodes_in_phase(Phase::Done) == wave);
        wave[0]
    }
}

fn unmount_disk(node: &mut ModelNode) {
    let disk = &mut node.additional_disks[0];
    (disk.claim, disk.error) = (None, Some("no such directory".into()));
}

#[test]
fn slow_disk_on_a_noisy_fleet_holds_the_rollout_until_it_is_fast() {
    for seed in 0..8 {
        let (mut model, mut rng) = (create_model(), StdRng::seed_from_u64(seed));
        model.run_with_disk_noise(&mut rng, None, Duration::from_secs(10));
        model.core.set_measurements(FleetMeasurements { has_load: true, ..Default::default() });
        model.execute(Command::StartRollout(build_request(1, Default::default()))).unwrap();
        let [index] = model.restart_wave()[..] else { panic!("the wave has several nodes") };
        model.run_with_disk_noise(&mut rng, Some(index), Duration::from_secs(60));
        let rollout = model.get_rollout();
        assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 5, "seed {seed}: {rollout:?}");
        let hold = rollout.hold.unwrap();
        assert!(hold.nodes == [get_name(index)] && hold.message.contains("disk"), "seed {seed}: {hold:?}");

        model.run_with_disk_noise(&mut rng, None, Duration::from_secs(60));
        assert_eq!(model.list_nodes_in_phase(Phase::Ready).len(), 1, "seed {seed}");
    }
}

/// Restarts the first node of a rollout on a fleet whose requests are late with `probability`. Returns its index.
fn restart_canary_under_noise(model: &mut Model, rng: &mut StdRng, probability: f64) -> usize {
    model.run_with_late_probability(rng, probability, None, Duration::from_secs(10));
    model.core.set_measurements(FleetMeasurements { has_load: true, ..Default::default() });
    model.execute(Command::StartRollout(build_request(1, Default::default()))).unwrap();
    model.restart_wave()[0]
}

#[test]
fn slow_disk_holds_the_rollout_while_the_others_are_late_for_two_fifths_of_the_time() {
    for seed in 0..8 {
        let (mut model, mut rng) = (create_model(), StdRng::seed_from_u64(seed));
        let index = restart_canary_under_noise(&mut model, &mut rng, 0.4);
        model.run_with_late_probability(&mut rng, 0.4, Some(index), Duration::from_secs(60));
        assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 5, "seed {seed}");
        model.run_with_late_probability(&mut rng, 0.4, None, Duration::from_secs(60));
        assert_eq!(model.list_nodes_in_phase(Phase::Ready).len(), 1, "seed {seed}");
    }
}

#[test]
fn stall_of_the_whole_fleet_does_not_clear_a_slow_disk() {
    for seed in 0..8 {
        let (mut model, mut rng) = (create_model(), StdRng::seed_from_u64(seed));
        let index = restart_canary_under_noise(&mut model, &mut rng, 0.2);
        for (probability, seconds) in [(0.2, 8), (1.0, 12), (0.2, 10)] {
            model.run_with_late_probability(&mut rng, probability, Some(index), Duration::from_secs(seconds));
        }
        assert_eq!(model.list_nodes_in_phase(Phase::Pending).len(), 5, "seed {seed}");
    }
}

#[test]
fn lasting_contention_on_every_disk_does_not_clear_a_slow_disk() {
    for seed in 0..8 {
        let (mut model, mut rng) = (create_model(), StdRng::seed_from_u64(seed));
        let slow_index = restart_canary_under_noise(&mut model, &mut rng, 0.2);
        model.run_with_disk_noise(&mut rng, Some(slow_index), Duration::from_secs(8));
        for (added_ms, expected_pending_count) in [(30, 5), (0, 4)] {
            for _ in 0..600 {
                for (index, node) in model.nodes.iter_mut().enumerate() {
                    let latency_ms =
                        rng.random_range(40..70) + if index == slow_index { added_ms } else { 0 };
                    node.disk_latency = Some(Duration::from_millis(latency_ms));
                }
                model.run_for(Duration::from_millis(100));
            }
            assert_eq!(
                model.list_nodes_in_phase(Phase::Pending).len(),
                expected_pending_count,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn heavy_noise_or_a_lasting_slowdown_of_every_disk_does_not_hold_the_rollout() {
    for (seed, probability) in (0..8).flat_map(|seed| [(seed, 0.4), (seed, 1.0)]) {
        let (mut model, mut rng) = (create_model(), StdRng::seed_from_u64(seed));
        restart_canary_under_noise(&mut model, &mut rng, 0.4);
        model.run_with_late_probability(&mut rng, probability, None, Duration::from_secs(15));
        assert_eq!(
            model.list_nodes_in_phase(Phase::Ready).len(),
            1,
            "seed {seed}, probability {probability}"
        );
    }
}

#[test]
fn noise_on_every_disk_does_not_delay_a_wave() {
    for seed in 0..8 {
        let (mut model, mut rng) = (create_model(), StdRng::seed_from_u64(seed));
        model.run_with_disk_noise(&mut rng, None, Duration::from_secs(10));
        model.core.set_measurements(FleetMeasurements { has_load: true, ..Default::default() });
        model.execute(Command::StartRollout(build_request(1, Default::default()))).unwrap();
        model.restart_wave();
        model.run_with_disk_noise(&mut rng, None, Duration::from_secs(15));
        assert_eq!(model.list_nodes_in_phase(Phase::Ready).len(), 1, "seed {seed}");
    }
}

#[test]
fn restart_after_a_lost_connection_counts_only_with_a_check_or_a_new_kernel_release() {
    for (releases, check_command, daemon_only, expected_phase) in [
        (["6.1", "6.12"], None, false, Phase::Done),
        (["6.1", "6.1"], None, false, Phase::Unresolved),
        (["", "6.1"], None, false, Phase::Unresolved),
        (["6.1", "6.12"], None, true, Phase::Unresolved),
        (["6.1", "6.1"], Some("true".to_owned()), false, Phase::Checking),
    ] {
        let mut model = create_model();
        model.restart_node_with(0, |node| node.kernel_release = releases[0].into());
        model.wait_until_healthy();
        let request =
            build_request(1, api::RolloutSettings { check_command, daemon_only, ..Default::default() });
        let request = api::RolloutRequest { nodes: get_names(&[0]), runner: build_claim(None), ..request };
        model.execute(Command::StartRollout(request)).unwrap();
        assert_eq!(model.wait_for_wave(), [0]);
        model.start_command(0, RUNNER).unwrap();
        model.shut_down_node(0);
        model
            .update_rollout(RolloutAction::CommandDisconnected { node: get_name(0), runner: RUNNER.into() })
            .unwrap();
        model.restart_controller();
        model.nodes[0].kernel_release = releases[1].into();
        model.start_node(0);
        model.run_for(Duration::from_secs(10));
        assert_eq!(model.list_nodes_in_phase(expected_phase), [0], "{releases:?}: {:?}", model.get_rollout());
        if expected_phase == Phase::Unresolved {
            assert_eq!(model.get_node(0).state, api::NodeState::Retired);
            model.update_rollout(RolloutAction::Release { node: get_name(0) }).unwrap();
            model.wait_until("the node is done", |model| model.list_nodes_in_phase(Phase::Done) == [0]);
        }
    }
}

#[test]
fn node_that_stays_down_after_a_sigterm_holds_the_rollout() {
    for is_restarted in [true, false] {
        let mut model = create_model();
        model.execute(build_rollout("patch", &[0, 1, 2])).unwrap();
        let restarted_node = model.restart_first_node_and_pause();
        let index = if is_restarted { restarted_node } else { 5 };
        model.shut_down_node(index);
        model.update_rollout(RolloutAction::Resume).unwrap();
        let reason = if is_restarted { HoldReason::UnhealthyNode } else { HoldReason::Redundancy };
        assert_eq!(model.expect_hold(reason).nodes, [get_name(index)]);
        model.start_node(index);
        assert_eq!(model.finish_rollout().len(), 2);
    }
}

#[test]
fn node_that_returns_without_one_of_its_disks_holds_the_rollout() {
    let mut model = create_model();
    model.add_disk(0);
    model.run_for(Duration::from_secs(2));
    model.execute(build_rollout("patch", &[0, 1])).unwrap();
    let wave = model.wait_for_wave();
    model.stop_wave(&wave);
    let disks = model.nodes[0].additional_disks.clone();
    unmount_disk(&mut model.nodes[0]);
    model.start_node(0);
    let hold = model.expect_hold(HoldReason::UnhealthyNode);
    assert!(hold.message.contains("of node node-0 does not work"), "{hold:?}");
    model.restart_node_with(0, |node| node.additional_disks = disks);
    assert_eq!(model.finish_rollout(), [[1]]);
}

#[test]
fn disk_that_was_missing_at_the_start_does_not_hold_the_rollout() {
    let mut model = create_model();
    model.add_disk(0);
    model.run_for(Duration::from_secs(2));
    model.restart_node_with(0, unmount_disk);
    model.run_for(Duration::from_secs(2));
    model.execute(build_rollout("patch", &[0, 1])).unwrap();
    model.restart_controller();
    assert_eq!(model.finish_rollout(), [[0], [1]]);
}

#[test]
fn volume_that_was_catching_up_at_the_start_holds_the_rollout_when_it_gets_worse() {
    for (has_recovered, failed_nodes) in [(true, &[5][..]), (true, &[3, 4, 5]), (false, &[3, 4, 5])] {
        let mut model = Model::new(6, 6);
        model.create_volume_without_demotion(&[3, 4, 5]);
        model.is_copying_stalled = true;
        model.kill_node(5);
        model.run_for(Duration::from_secs(5));
        model.start_node(5);
        model.run_for(Duration::from_secs(1));
        assert_eq!(model.get_volume().health, VolumeHealth::Degraded);
        model.execute(build_rollout("patch", &[0, 1])).unwrap();
        model.restart_first_node_and_pause();
        if has_recovered {
            model.resume_copying();
            model.run_for(Duration::from_secs(2));
        }
        failed_nodes.iter().for_each(|&index| model.kill_node(index));
        model.run_for(Duration::from_secs(60));
        model.update_rollout(RolloutAction::Resume).unwrap();
        assert_eq!(model.expect_hold(HoldReason::Redundancy).volumes[0].volume, "volume");
        model.update_rollout(RolloutAction::Accept).unwrap();
        assert_eq!(model.wait_for_wave(), [1]);
    }
}

#[test]
fn volume_that_paused_at_the_start_holds_the_rollout_when_it_pauses_again() {
    let mut model = create_model();
    model.core.set_measurements(measure_slow_volume(1, 5001));
    model.start_rollout(1);
    model.core.set_measurements(measure_slow_volume(1, 5001));
    model.restart_wave();
    model.core.set_measurements(FleetMeasurements::default());
    model.wait_for_wave();
    model.core.set_measurements(measure_slow_volume(1, 5001));
    model.restart_wave();
    model.expect_hold(HoldReason::Pause);
}

#[test]
fn outage_of_a_volume_under_load_counts_as_a_pause() {
    for (load_iops, outage_seconds, failed_nodes, is_held) in
        [(100, 12, [2, 3], true), (100, 12, [3, 4], true), (100, 3, [3, 4], false), (0, 12, [3, 4], false)]
    {
        let mut model = Model::new(5, 5);
        model.create_volumes(vec![api::VolumeSpec {
            target_node: Some(get_name(2)),
            ..build_spec("volume", &[2, 3, 4])
        }]);
        model.cordon(&[0, 1], "no-delta");
        let volume_loads = Vec::from_iter(model.nodes[2].assignments.keys().map(|id| (*id, load_iops)));
        model.send_message(2, NodeMessage::Heartbeat(NodeStatistics { volume_loads, ..Default::default() }));
        model.execute(build_rollout("patch", &[0, 1])).unwrap();
        model.restart_first_node_and_pause();
        failed_nodes.iter().for_each(|&index| model.kill_node(index));
        model.run_for(Duration::from_secs(outage_seconds));
        failed_nodes.iter().for_each(|&index| model.start_node(index));
        model.wait_until_healthy();
        model.update_rollout(RolloutAction::Resume).unwrap();
        let longest_wait = model.core.take_outage_waits().into_iter().map(|(_, wait)| wait.duration).max();
        let seconds = longest_wait.map(|duration| duration.as_secs_f64().round() as u64);
        assert_eq!(seconds, (load_iops > 0).then_some(outage_seconds));
        if is_held {
            let hold = model.expect_hold(HoldReason::Pause);
            assert!(hold.message.contains("paused for up to 12."), "{hold:?}");
            model.run_for(Duration::from_secs(290));
        }
        assert_eq!(model.finish_rollout().len(), 1);
    }
}
