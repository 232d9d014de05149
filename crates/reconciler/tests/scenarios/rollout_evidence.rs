//! The health gate needs evidence of health, and exempts only what an operator knows about.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use voldrain_api::RolloutNodePhase as Phase;
use voldrain_reconciler::{Command, FleetMeasurements};

use crate::model::Model;
use crate::operator::*;
use crate::rollout_gate::{build_request, create_model};

impl Model {
    /// Gives each disk request 30 ms with a probability of 20%, and always on `slow_node`.
    fn run_with_disk_noise(&mut self, rng: &mut StdRng, slow_node: Option<usize>, duration: Duration) {
        for _ in 0..duration.as_millis() / 100 {
            for (index, node) in self.nodes.iter_mut().enumerate() {
                let is_late = rng.random_bool(0.2) || slow_node == Some(index);
                node.disk_latency = Some(Duration::from_millis(if is_late { 30 } else { 1 }));
            }
            self.run_for(Duration::from_millis(100));
        }
    }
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
