//! The pause of a failover is the whole outage, and every view shows the same duration.

use std::time::Duration;

use voldrain_api as api;
use voldrain_reconciler::PauseKind;
use voldrain_types::VolumeId;
use voldrain_types::control::{HEARTBEAT_INTERVAL, NodeMessage, NodeStatistics};

use crate::model::Model;
use crate::operator::*;

const SECOND: Duration = Duration::from_secs(1);

/// Returns a model whose volume has its target on node 0.
fn create_model(replica_nodes: &[usize], load_iops: u32) -> Model {
    let mut model = Model::new(5, 5);
    model.create_volumes(vec![api::VolumeSpec {
        target_node: Some(get_name(0)),
        ..build_spec("volume", replica_nodes)
    }]);
    model.run_for(5 * SECOND);
    let statistics = NodeStatistics { volume_loads: vec![(VolumeId(1), load_iops)], ..Default::default() };
    model.send_message(0, NodeMessage::Heartbeat(statistics));
    model.run_for(SECOND);
    model.core.take_pauses();
    model
}

impl Model {
    /// Waits until the volume serves, and asserts that its pause is `earlier_duration` plus the time since `start_time`.
    #[track_caller]
    fn expect_failover_pause(&mut self, start_time: Duration, earlier_duration: Duration) -> Duration {
        self.wait_until("the outage", |model| model.count_unavailable() == 1);
        self.wait_until("the volume serves", |model| model.count_unavailable() == 0);
        let outage = self.now - start_time + earlier_duration;
        let pauses = self.core.take_pauses();
        let [pause] = &pauses[..] else { panic!("{pauses:?}") };
        assert_eq!(pause.kind, PauseKind::Failover);
        assert!(
            pause.duration.abs_diff(outage) <= HEARTBEAT_INTERVAL,
            "{pause:?} for an outage of {outage:?}"
        );
        pause.duration
    }

    fn take_wait_durations(&mut self) -> Vec<Duration> {
        self.core.take_outage_waits().into_iter().map(|(_, wait)| wait.duration).collect()
    }
}

#[test]
fn pause_after_a_frozen_target_includes_the_detection() {
    let mut model = create_model(&[0, 1, 2], 100);
    let start_time = model.now;
    model.change_node(0, |node| node.frozen_since = Some(start_time));
    let pause = model.expect_failover_pause(start_time, Duration::ZERO);
    assert!(pause >= Duration::from_millis(400), "{pause:?}");
    assert_eq!(model.take_wait_durations(), [pause]);
}

#[test]
fn pause_includes_the_time_in_which_all_replicas_were_down() {
    for (replica_nodes, load_iops) in [(&[0, 1, 2][..], 100), (&[0], 0)] {
        let mut model = create_model(replica_nodes, load_iops);
        let start_time = model.now;
        replica_nodes.iter().for_each(|&index| model.kill_node(index));
        model.run_for(20 * SECOND);
        replica_nodes.iter().for_each(|&index| model.start_node(index));
        let pause = model.expect_failover_pause(start_time, Duration::ZERO);
        assert_eq!(model.take_wait_durations(), Vec::from_iter((load_iops > 0).then_some(pause)));
    }
}

#[test]
fn pause_includes_the_time_without_a_leader() {
    let mut model = create_model(&[0, 1, 2], 100);
    model.kill_node(0);
    model.restart_controller();
    model.core.set_leaderless_duration(3 * SECOND);
    let pause = model.expect_failover_pause(model.now, 3 * SECOND);
    assert_eq!(model.take_wait_durations(), [pause]);
}

#[test]
fn change_of_leader_alone_is_no_outage() {
    let mut model = create_model(&[0, 1, 2], 100);
    model.restart_controller();
    model.core.set_leaderless_duration(3 * SECOND);
    model.run_for(10 * SECOND);
    assert_eq!(model.take_wait_durations(), Vec::<Duration>::new());
    assert!(model.core.take_pauses().iter().all(|pause| pause.duration <= model.activation_time));
}

#[test]
fn next_leader_knows_the_outage_before_an_inherited_failover() {
    let mut model = create_model(&[0], 100);
    model.kill_node(0);
    model.run_for(20 * SECOND);
    model.start_node(0);
    model.wait_until_healthy();
    model.restart_controller();
    model.wait_until_healthy();
    let pause = model.core.take_pauses().pop().unwrap();
    assert!(pause.kind == PauseKind::Inherited && pause.duration >= 20 * SECOND, "{pause:?}");
}
