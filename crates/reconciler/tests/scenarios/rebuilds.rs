//! The rebuilds of a lost node use the whole fleet.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::Role;
use voldrain_reconciler::Config;

use crate::model::Model;
use crate::operator::{VOLUME_SIZE, build_spec};

#[test]
fn rebuilds_of_a_dead_node_all_start_at_once_and_do_not_crowd_on_an_empty_node() {
    const VOLUME_COUNT: usize = 450;
    let config = Config { rebuild_after: Duration::from_secs(5), upgrade_group_size: 1, ..Config::default() };
    let mut model = Model::with_config(300, 300, config);
    // Node 0 has a replica of each volume, and nodes 298 and 299 stay empty.
    let build =
        |index: usize| build_spec(&format!("volume-{index}"), &[1 + index % 297, 1 + (index + 1) % 297, 0]);
    model.create_volumes((0..VOLUME_COUNT).map(build).collect());
    let build_filler = |index: usize| voldrain_api::VolumeSpec {
        size: voldrain_api::Size(64 * VOLUME_SIZE),
        ..build_spec(&format!("filler-{index}"), &[3 * index + 1, 3 * index + 2, 3 * index + 3])
    };
    model.create_volumes((0..99).map(build_filler).collect());
    model.is_copying_stalled = true;
    model.kill_node(0);
    model.wait_until("all rebuilds have started", |model| {
        model.get_counters().rebuild_count == VOLUME_COUNT as u64
    });
    let mut rebuild_counts = BTreeMap::<String, usize>::new();
    for replica in model.list_volumes().into_iter().flat_map(|volume| volume.replicas) {
        *rebuild_counts.entry(replica.node).or_default() += usize::from(replica.role == Role::Syncing);
    }
    assert_eq!(rebuild_counts.values().sum::<usize>(), VOLUME_COUNT);
    assert!(rebuild_counts.values().all(|count| *count <= 3), "{rebuild_counts:?}");
}
