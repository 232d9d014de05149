//! The transactions and writes that I/O waits for after a node's failure.

use std::time::Duration;

use voldrain_api::Role;
use voldrain_types::control::{NodeMessage, NodeStatistics};
use voldrain_types::{NodeId, VolumeId};

use crate::model::Model;
use crate::operator::*;

/// Node 0 gets `target_count` targets and twice as many other replicas.
fn create_cluster(target_count: usize) -> Model {
    let mut model = Model::new(3, 3);
    let build = |index: usize| voldrain_api::VolumeSpec {
        hosts: vec![get_host_nqn(index / 30)],
        ..build_spec(&format!("volume-{index}"), &[0, 1, 2].map(|offset| (index + offset) % 3))
    };
    model.create_volumes((0..3 * target_count).map(build).collect());
    model.run_for(Duration::from_secs(3));
    model
}

/// Kills node 0, and returns the volumes of each transaction until all serve again.
fn kill_and_list_batches(model: &mut Model) -> Vec<Vec<VolumeId>> {
    model.volume_batches.clear();
    model.kill_node(0);
    model.wait_until("the volumes serve without the node", |model| {
        let node = model.get_node(0);
        node.out_of_sync_replica_count == node.replica_count && model.count_unavailable() == 0
    });
    model.run_for(3 * model.store_latency);
    std::mem::take(&mut model.volume_batches)
}

#[test]
fn failure_writes_each_volume_once_in_at_most_three_transactions_whatever_the_target_count() {
    for target_count in [1, 150, 1500] {
        let mut model = create_cluster(target_count);
        // A store that is slow beside the reconciler, whose time the model counts in steps.
        model.store_latency = Duration::from_millis(200);
        let sizes: Vec<_> = kill_and_list_batches(&mut model).iter().map(Vec::len).collect();
        assert!(sizes.len() <= 3, "{target_count} targets: {sizes:?}");
        assert_eq!(sizes.iter().sum::<usize>(), 3 * target_count);
        assert_eq!(model.get_counters().failover_count, target_count as u64);
    }
}

#[test]
fn busy_volume_is_in_the_first_transaction_after_a_failure() {
    let mut model = create_cluster(500);
    let mut records = model.nodes[1].assignments.values().map(|assignment| &assignment.record);
    let busy_volume = records.rfind(|record| record.target_node == NodeId(2)).unwrap().id;
    let statistics = NodeStatistics { volume_loads: vec![(busy_volume, 1000)], ..Default::default() };
    model.send_message(1, NodeMessage::Heartbeat(statistics));
    let batches = kill_and_list_batches(&mut model);
    assert!(batches[0].len() < 500, "the first transaction waited for {} decisions", batches[0].len());
    assert!(batches[0].contains(&busy_volume));
}

#[test]
fn failover_keeps_the_old_target_required_while_another_member_is_in_doubt() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    model.nodes[2].is_cut_off = true;
    model.run_for(Duration::from_secs(1));
    model.kill_node(0);
    model.wait_until("the failover", |model| model.get_counters().failover_count == 1);
    let volume = model.core.get_volume("volume").unwrap();
    assert_eq!(volume.target_node, get_name(1));
    assert!(volume.replicas.iter().all(|replica| replica.role == Role::InSync), "{volume:#?}");
}
