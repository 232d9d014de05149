//! Nothing gives up a disk or a node unless each write has a proven copy elsewhere, or an operator accepts the loss.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use uuid::Uuid;
use voldrain_api::{self as api, ApiError, ErrorKind, NodeState, Role};
use voldrain_reconciler::{Command, Reply, StoreHistory};
use voldrain_types::{DiskClaim, DiskId, ReplicaCondition};

use crate::model::{Model, build_disk};
use crate::older_releases::DISK_PATH;
use crate::operator::*;
use crate::saved_records::{create_volume_known_only_to, kill_nodes, lose_store, restart_nodes};

/// Long enough for every node that is down to be declared offline.
const OFFLINE_TIME: Duration = Duration::from_secs(40);
const INCOMPLETE: ReplicaCondition = ReplicaCondition::Incomplete { has_source: false };

fn build_replacement(index: usize, accept_data_loss: bool) -> Command {
    Command::ReplaceNode {
        node: get_name(index),
        request: api::ReplaceNodeRequest { accept_data_loss, powered_off: accept_data_loss },
    }
}

fn build_removal(index: usize) -> Command {
    Command::RemoveNode { node: get_name(index), force: true }
}

fn build_disk_deletion(index: usize) -> Command {
    let request = api::DiskRequest {
        disk: DISK_PATH.into(),
        action: api::DiskAction::Delete,
        accept_data_loss: false,
        powered_off: false,
    };
    Command::UpdateDisk { node: get_name(index), request }
}

pub fn build_empty_disk(index: usize) -> DiskClaim {
    DiskClaim { id: DiskId(Uuid::from_u128(500 + index as u128)), ..build_disk(index, None) }
}

#[track_caller]
fn assert_unsafe(result: Result<Reply, ApiError>, fragment: &str) {
    let error = result.expect_err("the command is refused");
    assert!(error.kind == ErrorKind::Unsafe && error.message.contains(fragment), "{error}");
}

#[test]
fn replica_that_has_not_reported_to_this_leader_is_no_copy() {
    for command in [build_replacement(0, false), build_disk_deletion(0)] {
        let mut model = Model::new(3, 3);
        model.add_disk(0);
        model.create_volume(&[0, 1, 2]);
        model.kill_node(2);
        model.run_for(OFFLINE_TIME);
        model.kill_node(0);
        model.restart_node_with(1, |node| node.replica_condition = Some(INCOMPLETE));
        model.run_for(OFFLINE_TIME);
        assert_unsafe(model.execute(command.clone()), "volume");
        model.kill_node(1);
        model.restart_controller();
        model.run_for(OFFLINE_TIME);
        assert_unsafe(model.execute(command.clone()), "node-1 has not reported");
        model.restart_node_with(1, |node| node.replica_condition = Some(ReplicaCondition::Untrusted));
        model.execute(command).unwrap();
    }
}

#[test]
fn disk_of_an_absent_node_with_a_last_copy_is_deleted_only_with_powered_off() {
    let mut model = Model::new(3, 3);
    model.add_disk(0);
    model.create_volume(&[0]);
    model.kill_node(0);
    model.run_for(OFFLINE_TIME);
    let mut delete_disk = |powered_off| {
        let (disk, action) = (DISK_PATH.into(), api::DiskAction::Delete);
        let request = api::DiskRequest { disk, action, accept_data_loss: true, powered_off };
        model.execute(Command::UpdateDisk { node: get_name(0), request })
    };
    // The repetition shows that a refusal has not given up the disk.
    (0..2).for_each(|_| assert_unsafe(delete_disk(false), "--powered-off"));
    delete_disk(true).unwrap();
}

#[test]
fn replica_of_a_node_that_returned_with_another_disk_is_no_copy_after_it_stops() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1]);
    kill_nodes(&mut model, 0..2);
    model.restart_node_with(1, |node| node.disk = Some(build_empty_disk(1)));
    model.kill_node(1);
    model.run_for(OFFLINE_TIME);
    assert_unsafe(model.execute(build_replacement(0, false)), "node-1");
    model.restart_node_with(1, |node| node.disk = None);
    model.execute(build_replacement(0, false)).unwrap();
}

#[test]
fn node_with_the_last_copy_is_not_deleted_while_its_disk_is_refused() {
    let mut model = Model::new(5, 5);
    model.create_volume(&[0, 1, 2]);
    for index in [1, 2] {
        model.drain(&[index], "patch", true);
        model.wait_for_state(&[index], NodeState::Retired);
    }
    kill_nodes(&mut model, 0..3);
    model.run_for(OFFLINE_TIME);
    model.execute(build_replacement(0, false)).unwrap();
    model.execute(build_removal(1)).unwrap();
    model.restart_node_with(2, |node| node.disk = Some(build_empty_disk(2)));
    assert_unsafe(model.execute(build_removal(2)), "--accept-data-loss");
}

#[test]
fn unreported_node_is_given_up_after_a_restore_only_with_consent() {
    let mut model = Model::new(5, 5);
    model.add_disk(4);
    let backup = model.store.clone();
    create_volume_known_only_to(&mut model, 4);
    model.kill_node(4);
    lose_store(&mut model, Some(&backup));
    let plain_removal = Command::RemoveNode { node: get_name(4), force: false };
    for command in [plain_removal, build_removal(4), build_disk_deletion(4), build_replacement(4, false)] {
        assert_unsafe(model.execute(command), "--accept-data-loss");
    }
    model.execute(build_replacement(4, true)).unwrap();
    model.execute(build_removal(4)).unwrap();
    model.wait_until("the recovery ends", |model| model.core.get_summary().unreported_nodes.is_empty());
}

#[test]
fn member_of_a_restored_record_is_no_copy_while_a_newer_record_may_exist() {
    for mark_history in [StoreHistory::mark_restored, StoreHistory::mark_suspected] {
        let mut model = Model::new(3, 3);
        model.create_volume(&[0, 1, 2]);
        let backup = model.store.clone();
        model.kill_node(2);
        model.run_for(OFFLINE_TIME);
        kill_nodes(&mut model, 0..2);
        model.store = backup;
        model.restart_with_verdict(mark_history);
        model.start_node(2);
        model.run_for(OFFLINE_TIME);
        for index in 0..2 {
            assert_unsafe(model.execute(build_replacement(index, false)), "--accept-data-loss");
        }
        // The consent for one node does not cover the writes that the other still holds.
        model.execute(build_replacement(0, true)).unwrap();
        model.restart_controller();
        model.run_for(OFFLINE_TIME);
        assert_unsafe(model.execute(build_replacement(1, false)), "--accept-data-loss");
        restart_nodes(&mut model, [1]);
        assert_eq!(model.get_role(1), Some(Role::InSync));
    }
}

#[test]
fn only_dead_node_after_a_power_loss_is_replaced_without_consent() {
    for is_suspected in [false, true] {
        let mut model = Model::new(5, 5);
        model.create_volume(&[0, 1, 2]);
        kill_nodes(&mut model, 0..5);
        model.restart_with_verdict(if is_suspected { StoreHistory::mark_suspected } else { |_| {} });
        restart_nodes(&mut model, 1..5);
        model.execute(build_replacement(0, false)).unwrap();
        model.wait_until_healthy();
    }
}

#[test]
fn replacement_of_a_data_directory_needs_no_consent_for_the_disks_that_it_keeps() {
    let mut model = Model::new(3, 3);
    model.add_disk(0);
    model.create_volume(&[0]);
    model.kill_node(0);
    model.run_for(OFFLINE_TIME);
    assert_unsafe(model.execute(build_replacement(0, false)), "volume");
    model.restart_node_with(0, |node| node.disk = Some(build_empty_disk(0)));
    model.execute(build_replacement(0, false)).unwrap();
    model.wait_until("the node joins", |model| model.get_node(0).online);
}

#[test]
fn empty_ephemeral_disk_is_accepted_only_while_its_volumes_serve_elsewhere() {
    let mut model = Model::new(3, 3);
    model.nodes[0].has_ephemeral_disks = true;
    model.add_disk(0);
    model.create_volume(&[0, 1, 2]);
    let count_replacements =
        |model: &Model| model.events.iter().filter(|event| event.kind == "disk-replaced").count();
    kill_nodes(&mut model, 0..3);
    model.run_for(OFFLINE_TIME);
    model.restart_node_with(0, |node| node.additional_disks[0].claim = Some(build_empty_disk(0)));
    assert_eq!(count_replacements(&model), 0);
    restart_nodes(&mut model, 1..3);
    assert_eq!(count_replacements(&model), 2, "one disk is superseded, and one is accepted");
}

#[test]
fn ephemeral_node_whose_replica_was_dropped_is_not_retired_while_it_holds_the_second_copy() {
    let mut model = Model::new(5, 5);
    (0..5).for_each(|index| model.restart_node_with(index, |node| node.has_ephemeral_disks = true));
    model.create_volume(&[2, 0, 1]);
    model.drain(&[0], "patch", true);
    model.wait_for_state(&[0], NodeState::Retired);
    model.drain(&[1], "patch", true);
    model.run_for(Duration::from_secs(5));
    model.nodes[1].frozen_since = Some(model.now);
    model.wait_until("the replica is dropped", |model| model.get_role(1) == Some(Role::Stale));
    model.run_for(Duration::from_secs(3));
    model.change_node(1, |node| node.frozen_since = None);
    for _ in 0..2 {
        model.run_for(Duration::from_secs(10));
        assert_ne!(model.get_node(1).state, NodeState::Retired);
        assert_eq!(model.list_blocker_reasons(1), ["ephemeral-disk"]);
        assert!(!model.check_ok_to_stop(&[0, 1]).ok);
        model.restart_controller();
    }
    model.uncordon(&[0], "patch");
    model.wait_for_state(&[1], NodeState::Retired);
}

/// Returns a cluster after random faults, and a command that gives something up.
fn run_random_faults(seed: u64) -> (Model, Command) {
    let (mut rng, mut model) = (StdRng::seed_from_u64(seed), Model::new(4, 4));
    model.checks_transitions = false;
    model.add_disk(0);
    let backup = model.store.clone();
    model.create_volume(&[0, 1, 2][..rng.random_range(2..=3)]);
    let backup = if rng.random() { backup } else { model.store.clone() };
    for _ in 0..rng.random_range(2..10) {
        let index = rng.random_range(0..3);
        match rng.random_range(0..10) {
            0..=3 => model.kill_node(index),
            4 | 5 => model.restart_node_with(index, |node| node.replica_condition = Some(INCOMPLETE)),
            6 => model.restart_node_with(index, |node| node.disk = Some(build_empty_disk(index))),
            7 => _ = model.execute(build_replacement(index, false)),
            8 => model.restore_store(&backup),
            _ => model.restart_node_with(index, |_| {}),
        }
        model.run_for(Duration::from_secs(rng.random_range(0..3)));
    }
    let index = rng.random_range(0..3);
    let command = match rng.random_range(0..3) {
        0 => build_disk_deletion(0),
        1 => build_removal(index),
        _ => build_replacement(index, false),
    };
    kill_nodes(&mut model, (0..3).filter(|_| rng.random_bool(0.7)));
    model.run_for(OFFLINE_TIME);
    (model, command)
}

#[test]
fn restart_of_the_leader_turns_no_refusal_into_a_success() {
    let (mut refusal_count, mut success_count) = (0, 0);
    for seed in 0..std::env::var("SEED_COUNT").map_or(150, |count| count.parse().unwrap()) {
        let (mut model, command) = run_random_faults(seed);
        match model.execute(command.clone()) {
            Err(error) if error.kind == ErrorKind::Unsafe => refusal_count += 1,
            result => {
                success_count += usize::from(result.is_ok());
                continue;
            }
        }
        model.restart_controller();
        for delay in [Duration::ZERO, Duration::from_millis(200), Duration::from_secs(3), OFFLINE_TIME] {
            model.run_for(delay);
            let result = model.execute(command.clone());
            assert!(result.is_err(), "seed {seed}: {command:?} succeeds {delay:?} after the restart");
        }
    }
    assert!(
        refusal_count >= 30 && success_count >= 15,
        "{refusal_count} refusals, {success_count} successes"
    );
}

#[test]
fn replica_that_waits_for_the_repair_of_lost_blocks_is_no_copy() {
    let mut model = Model::new(2, 2);
    model.create_volume(&[1, 0]);
    model.kill_node(0);
    model.change_node(1, |node| node.has_lost_blocks = true);
    model.run_for(OFFLINE_TIME);
    assert_unsafe(model.execute(build_replacement(0, false)), "node-1 has corrupt blocks");
    model.change_node(1, |node| node.has_lost_blocks = false);
    model.run_for(Duration::from_secs(1));
    model.execute(build_replacement(0, false)).unwrap();
}
