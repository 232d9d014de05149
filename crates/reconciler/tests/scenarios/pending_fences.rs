//! The waits for a detach or a deletion that has not reached the volume's target.

use std::time::Duration;

use voldrain_api::{self as api, Condition, VolumeSpec};
use voldrain_nvme::auth::Secret;
use voldrain_reconciler::{Command, Reply};
use voldrain_types::control::{NodeMessage, Report};

use crate::model::Model;
use crate::operator::*;

fn set_cut_off(model: &mut Model, nodes: &[usize], is_cut_off: bool) {
    for &index in nodes {
        model.change_node(index, |node| node.is_cut_off = is_cut_off);
        model.close_stream(index);
    }
    model.run_for(Duration::from_secs(10));
}

/// Returns a cluster whose volume's nodes are all cut off from the controller.
fn create_cut_off_volume(nodes: &[usize], is_shared: bool) -> Model {
    let mut model = Model::new(6, 6);
    model.create_volumes(vec![VolumeSpec { shared: Some(is_shared), ..build_spec("volume", nodes) }]);
    set_cut_off(&mut model, nodes, true);
    model
}

fn delete_volume(model: &mut Model, force: bool) -> api::Deletion {
    match model.execute(Command::DeleteVolume { volume: "volume".into(), force }) {
        Ok(Reply::Deleted(deletion)) => deletion,
        other => panic!("expected a deletion, received {other:?}"),
    }
}

fn revoke_secret(model: &mut Model, host_index: usize) -> Condition {
    let secret = Some(api::HostSecret(Secret::from_key([1; 32]).to_text()));
    let request =
        api::HostSecretRequest { host_nqn: get_host_nqn(host_index), secret, revoke_previous: true };
    model.execute(Command::SetHostSecret(request)).unwrap();
    Condition::HostSecretApplied { host_nqn: get_host_nqn(host_index) }
}

fn is_satisfied(model: &Model, condition: &Condition) -> bool {
    model.core.check_condition(condition).unwrap().satisfied
}

#[track_caller]
fn assert_pending_under_two_leaders(model: &mut Model, condition: &Condition) {
    assert!(!is_satisfied(model, condition), "{condition:?} holds while the host reaches the volume");
    model.restart_controller();
    model.run_for(Duration::from_secs(30));
    assert!(!is_satisfied(model, condition), "{condition:?} holds after a change of leader");
}

#[test]
fn revocation_waits_for_a_volume_that_its_host_has_just_lost() {
    let delete_host = || Command::DeleteHost { host_nqn: get_host_nqn(0), force: true };
    let delete_volume = |force| Command::DeleteVolume { volume: "volume".into(), force };
    for (is_shared, commands) in [
        (false, vec![build_detach(true)]),
        (true, vec![build_detach(false)]),
        (false, vec![build_detach(false), delete_host()]),
        (false, vec![build_detach(false), delete_volume(false)]),
        (false, vec![delete_volume(true)]),
    ] {
        let mut model = create_cut_off_volume(&[0], is_shared);
        commands.into_iter().for_each(|command| drop(model.execute(command).unwrap()));
        let (condition, other_condition) = (revoke_secret(&mut model, 0), revoke_secret(&mut model, 1));
        assert_pending_under_two_leaders(&mut model, &condition);
        assert!(is_satisfied(&model, &other_condition));
        set_cut_off(&mut model, &[0], false);
        assert!(is_satisfied(&model, &condition));
    }
}

#[test]
fn revocation_does_not_wait_for_a_detach_that_was_applied_before_the_node_stopped() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0]);
    model.execute(build_detach(false)).unwrap();
    model.run_for(Duration::from_secs(2));
    model.kill_node(0);
    model.restart_controller();
    model.run_for(Duration::from_secs(30));
    let condition = revoke_secret(&mut model, 0);
    assert!(is_satisfied(&model, &condition));
}

#[test]
fn forced_deletion_is_pending_until_one_required_member_has_applied_it() {
    let condition = Condition::VolumeDeleted { volume: "volume".into() };
    let mut model = create_cut_off_volume(&[0, 1, 2], false);
    assert!(delete_volume(&mut model, true).is_fence_pending, "the deletion is reported as complete");
    assert_pending_under_two_leaders(&mut model, &condition);
    assert_eq!(delete_volume(&mut model, true), api::Deletion { existed: false, is_fence_pending: true });
    let blockers = model.core.check_condition(&condition).unwrap().blockers;
    assert!(blockers[0].message.contains("node-0, node-1, node-2"), "{blockers:?}");
    set_cut_off(&mut model, &[2], false);
    assert!(is_satisfied(&model, &condition));
    model.restart_controller();
    assert!(is_satisfied(&model, &condition));
}

#[test]
fn stale_member_does_not_complete_a_forced_deletion_and_the_removal_of_the_other_nodes_does() {
    let condition = Condition::VolumeDeleted { volume: "volume".into() };
    let mut model = Model::new(6, 6);
    model.create_volume(&[0, 1, 2]);
    model.kill_node(2);
    model.wait_until("the drop", |model| model.get_role(2) == Some(api::Role::Stale));
    set_cut_off(&mut model, &[0, 1], true);
    delete_volume(&mut model, true);
    model.start_node(2);
    model.wait_until("the deletion of the stale replica", |model| model.nodes[2].replicas.is_empty());
    model.run_for(Duration::from_secs(1));
    for index in 0..2 {
        assert!(!is_satisfied(&model, &condition));
        model.execute(Command::RemoveNode { node: get_name(index), force: true }).unwrap();
    }
    assert!(is_satisfied(&model, &condition));
}

#[test]
fn revocation_does_not_wait_for_an_applied_detach_from_a_shared_volume() {
    let mut model = Model::new(4, 4);
    model.create_volumes(vec![VolumeSpec { shared: Some(true), ..build_spec("volume", &[0]) }]);
    // An idle node reports only its revision, while the model's report would repeat the replica's status.
    model.nodes[0].is_inventory_stalled = true;
    model.run_for(Duration::from_secs(1));
    model.execute(build_detach(false)).unwrap();
    model.run_for(Duration::from_millis(500));
    let applied_revision = model.nodes[0].inventory.revision;
    model.send_message(0, NodeMessage::Report(Report { applied_revision, ..Default::default() }));
    model.run_for(Duration::from_millis(500));
    model.kill_node(0);
    model.restart_controller();
    model.run_for(Duration::from_secs(30));
    let condition = revoke_secret(&mut model, 0);
    assert!(is_satisfied(&model, &condition), "the applied detach is still pending");
}

#[test]
fn deletion_completes_once_a_node_that_cannot_erase_its_replica_has_applied_it() {
    let mut model = create_cut_off_volume(&[0], false);
    model.nodes[0].defers_deletions = true;
    delete_volume(&mut model, true);
    let conditions = [Condition::VolumeDeleted { volume: "volume".into() }, revoke_secret(&mut model, 0)];
    assert_pending_under_two_leaders(&mut model, &conditions[0]);
    set_cut_off(&mut model, &[0], false);
    assert_eq!(model.nodes[0].replicas.len(), 1);
    assert!(conditions.iter().all(|condition| is_satisfied(&model, condition)), "the fence is still pending");
}
