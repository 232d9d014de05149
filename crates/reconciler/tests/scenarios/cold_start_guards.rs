//! No command acts on a record that the absent nodes of a cold start may still replace.

use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, NodeState};
use voldrain_reconciler::Command;

use crate::cold_start::{REMEDY, build_replacement, create_cluster};
use crate::model::Model;
use crate::operator::*;
use crate::saved_records::{kill_nodes, restart_nodes};
use crate::store_rollback::wait_for_recovery;

fn build_growth(size_bytes: u64) -> Command {
    Command::Grow { volume: "volume".into(), request: api::GrowRequest { size: api::Size(size_bytes) } }
}

#[track_caller]
fn assert_refusal(model: &mut Model, command: Command) {
    let description = format!("{command:?}");
    let error = model.execute(command).expect_err(&description);
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains(REMEDY), "{description}: {error}");
}

#[test]
fn volume_that_waits_does_not_change_and_gets_its_newer_record() {
    let mut model = create_cluster(6);
    model.run_for(Duration::from_secs(1));
    let backup = model.store.clone();
    model.execute(build_growth(4 * VOLUME_SIZE)).unwrap();
    model.run_for(Duration::from_secs(1));
    model.restart_on_store(backup, &[], &[]);
    let (volume, max_iops) = (String::from("volume"), Some(5000));
    let larger_spec = api::VolumeSpec { size: api::Size(2 * VOLUME_SIZE), ..build_spec("volume", &[]) };
    for command in [
        build_growth(2 * VOLUME_SIZE),
        Command::Apply(api::ApplyRequest { volumes: vec![larger_spec], dry_run: false }),
        Command::SetVolume {
            volume: volume.clone(),
            request: api::SetVolumeRequest { max_iops, ..Default::default() },
        },
        Command::SetVolume {
            volume: volume.clone(),
            request: api::SetVolumeRequest { replicas: Some(2), ..Default::default() },
        },
        build_detach(true),
        Command::DeleteVolume { volume, force: false },
    ] {
        assert_refusal(&mut model, command);
    }
    model.execute(build_attach()).expect("the volume is attached already");
    restart_nodes(&mut model, 0..6);
    wait_for_recovery(&mut model);
    assert_eq!(model.get_volume().size_bytes, 4 * VOLUME_SIZE);
    model.execute(build_detach(false)).unwrap();
}

#[test]
fn no_host_is_created_or_deleted_and_no_name_is_reported_absent() {
    let mut model = create_cluster(6);
    model.execute(build_detach(false)).unwrap();
    model.restart_on_store(model.store.clone(), &[], &[0]);
    let request = api::HostSecretRequest { host_nqn: get_host_nqn(1), secret: None, revoke_previous: false };
    let commands = [
        Command::DeleteHost { host_nqn: get_host_nqn(0), force: false },
        Command::SetHostSecret(request),
        Command::DeleteVolume { volume: "unknown".into(), force: true },
    ];
    commands.iter().for_each(|command| assert_refusal(&mut model, command.clone()));
    restart_nodes(&mut model, 1..6);
    commands.into_iter().for_each(|command| _ = model.execute(command).unwrap());
}

#[test]
fn volume_changes_as_soon_as_all_nodes_have_reported() {
    let mut model = create_cluster(3);
    model.start_cold_controller(&[]);
    model.wait_until("all nodes report", |model| model.core.count_awaited_reports() == 0);
    model.execute(build_growth(2 * VOLUME_SIZE)).unwrap();
}

#[test]
fn one_node_that_is_no_evidence_does_not_end_the_refusal_of_attachments() {
    for (node_count, first_node) in [(6, "retired"), (6, "cut off"), (6, "new"), (3, "new")] {
        let mut model = create_cluster(node_count);
        if first_node == "retired" {
            model.drain(&[5], "repair", true);
            model.wait_for_state(&[5], NodeState::Retired);
        }
        model.run_for(Duration::from_secs(1));
        kill_nodes(&mut model, 0..if first_node == "cut off" { 5 } else { node_count });
        model.start_cold_controller(&[]);
        match first_node {
            "retired" => model.start_node(5),
            "new" => model.add_node(),
            _ => {}
        }
        model.run_for(Duration::from_secs(10));
        let spec = api::VolumeSpec { replicas: Some(1), ..build_spec("new", &[]) };
        if first_node == "retired" {
            model.submit(Command::Uncordon(api::LabelRequest {
                nodes: get_names(&[5]),
                label: "repair".into(),
                reason: None,
            }));
        }
        let error = model.apply(vec![spec]).expect_err(first_node);
        assert!(error.message.contains("the control plane has restarted"), "{first_node}: {error}");
    }
}

#[test]
fn lost_node_with_a_stale_replica_of_a_waiting_volume_is_not_deleted() {
    let mut model = create_cluster(3);
    model.kill_node(1);
    model.run_for(Duration::from_secs(40));
    model.execute(build_replacement(1)).unwrap();
    // Without a spare node, the stale member stays in the record.
    model.restart_on_store(model.store.clone(), &[], &[]);
    let deletion = Command::RemoveNode { node: get_name(1), force: true };
    assert_refusal(&mut model, deletion.clone());
    restart_nodes(&mut model, [0, 2]);
    model.wait_until("the volume serves", |model| model.get_volume().ready);
    model.execute(deletion).unwrap();
}

/// Runs `command`, rolls one of two members back with the store, and changes the volume before the other starts.
fn roll_back_command_with_a_member(command: Command) -> api::Volume {
    let mut model = Model::new(7, 7);
    model.create_volume(&[5, 6]);
    // The model compares no logs, and would continue with a delta.
    model.cordon(&[0, 1, 2, 3, 4], "full");
    model.run_for(Duration::from_secs(1));
    let backup = model.store.clone();
    let inventories = Vec::from_iter(model.nodes[..6].iter().map(|node| node.inventory.clone()));
    model.execute(command).unwrap();
    model.run_for(Duration::from_secs(1));
    // Only the members save that command, but a node of the model keeps each revision that it has seen.
    inventories.into_iter().enumerate().for_each(|(index, saved)| model.roll_back_inventory(index, saved));
    model.restart_on_store(backup, &[], &[0, 1, 2, 3, 4, 5]);
    let request = api::SetVolumeRequest { max_iops: Some(5000), ..Default::default() };
    // A refusal would be correct too.
    _ = model.execute(Command::SetVolume { volume: "volume".into(), request });
    model.start_node(6);
    model.wait_until("the rollback is detected", |model| model.core.get_summary().store_rollback.is_some());
    wait_for_recovery(&mut model);
    model.get_volume()
}

#[test]
fn volume_that_awaits_a_comparison_beside_a_rolled_back_member_keeps_its_growth() {
    assert_eq!(roll_back_command_with_a_member(build_growth(2 * VOLUME_SIZE)).size_bytes, 2 * VOLUME_SIZE);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the detached host is attached again")]
fn volume_that_awaits_a_comparison_beside_a_rolled_back_member_keeps_its_detach() {
    let volume = roll_back_command_with_a_member(build_detach(false));
    assert!(volume.attachments.is_empty(), "the detached host is attached again");
}
