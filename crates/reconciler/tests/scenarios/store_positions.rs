//! How old the store positions in the control store are, and what their writes cost.

use std::time::Duration;

use voldrain_reconciler::{Config, NodeRecord, Record, RecordKey};
use voldrain_types::StorePosition;
use voldrain_types::control::{NODE_HEARTBEAT_INTERVAL, NodeMessage, NodeStatistics};

use crate::model::Model;

fn list_node_records(model: &Model) -> Vec<NodeRecord> {
    let records = model.store.iter().filter(|(key, _)| matches!(key, RecordKey::Node(_)));
    Vec::from_iter(records.filter_map(|(_, bytes)| match Record::decode(bytes).unwrap() {
        Record::Node(record) => Some(*record),
        _ => None,
    }))
}

/// Lets node `sender` report the time in milliseconds as the position of each store of `record`.
fn report_positions(model: &mut Model, sender: usize, record: &NodeRecord) {
    let disk = record.disks.find_record(Default::default()).unwrap();
    let store_positions = Vec::from_iter((0..record.shard_count).map(|shard_index| StorePosition {
        node: record.id,
        disk: disk.id,
        shard_index,
        generation: disk.generation,
        frame_end: model.now.as_millis() as u64,
    }));
    let statistics = NodeStatistics { store_positions, ..Default::default() };
    model.send_message(sender, NodeMessage::Heartbeat(statistics));
}

/// Keeps every node busy for `duration`. Returns the highest age of a stored position.
fn run_busy_nodes(model: &mut Model, duration: Duration) -> Duration {
    let (start, mut max_age) = (model.now, Duration::ZERO);
    while model.now < start + duration {
        for record in list_node_records(model) {
            let stored_ms = record.store_positions.first().map_or(0, |position| position.frame_end);
            max_age = max_age.max(model.now - start.max(Duration::from_millis(stored_ms)));
            report_positions(model, 0, &record);
        }
        model.run_for(NODE_HEARTBEAT_INTERVAL);
    }
    max_age
}

#[test]
fn positions_of_all_busy_nodes_share_the_transactions_of_one_interval() {
    for (node_count, interval_ms) in [(3, 500), (30, 500), (300, 3000)] {
        let (mut model, interval) = (Model::new(node_count, 3), Duration::from_millis(interval_ms));
        run_busy_nodes(&mut model, interval);
        model.transaction_count = 0;
        let max_age = run_busy_nodes(&mut model, 2 * interval);
        assert!(max_age <= interval + 2 * NODE_HEARTBEAT_INTERVAL, "{node_count} nodes: {max_age:?}");
        assert!(model.transaction_count <= 4, "{node_count} nodes: {}", model.transaction_count);
    }
}

#[test]
fn node_whose_positions_advance_is_admitted_beside_a_store_that_is_slower_than_their_interval() {
    let mut model = Model::new(3, 3);
    model.store_latency = Duration::from_millis(1200);
    run_busy_nodes(&mut model, Duration::from_secs(2));
    model.nodes[1].snapshot_run = None;
    model.close_stream(1);
    run_busy_nodes(&mut model, Duration::from_secs(6));
    assert!(model.nodes[1].snapshot_run.is_some(), "node-1 has no snapshot");
}

#[test]
fn restored_leader_that_has_just_started_admits_no_node_while_others_may_still_reconnect() {
    let second = Duration::from_secs(1);
    for has_late_node_connected in [true, false] {
        let config = Config { remaining_reconnection_delay: 6 * second, ..Config::default() };
        let mut model = Model::with_config(3, 3, config);
        model.run_for(second);
        model.change_node(2, |node| node.is_cut_off = true);
        model.nodes[0].snapshot_run = None;
        model.restore_store(&model.store.clone());
        model.run_for(3 * second);
        assert!(model.nodes[0].snapshot_run.is_none(), "the snapshot lacks the positions that node-2 has");
        model.change_node(2, |node| node.is_cut_off = !has_late_node_connected);
        model.run_for(4 * second);
        assert!(model.nodes[0].snapshot_run.is_some(), "node-0 has no snapshot");
    }
}

#[test]
fn restored_leader_admits_no_node_while_one_that_joined_later_may_reconnect() {
    let second = Duration::from_secs(1);
    let config = Config { remaining_reconnection_delay: 6 * second, ..Config::default() };
    let mut model = Model::with_config(3, 3, config);
    model.run_for(second);
    let backup = model.store.clone();
    (0..3).for_each(|index| model.kill_node(index));
    model.nodes.push(Default::default());
    model.nodes[3].name = "node-3".into();
    model.start_node(3);
    model.run_for(second);
    model.change_node(3, |node| node.is_cut_off = true);
    model.nodes[0].snapshot_run = None;
    model.restore_store(&backup);
    (0..3).for_each(|index| model.start_node(index));
    model.run_for(3 * second);
    assert!(model.nodes[0].snapshot_run.is_none(), "the snapshot lacks the positions that node-3 has");
    model.run_for(4 * second);
    assert!(model.nodes[0].snapshot_run.is_some(), "node-0 has no snapshot");
}
